//! The planner's memory, which SQLite's budget does not cover, at the limits of a query's text.

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use forklog_query::{Limits, Query};

/// The least that a node reserves for a query.
const MEMORY_BYTES: usize = 12 << 20;

static USED_BYTES: AtomicUsize = AtomicUsize::new(0);
static PEAK_BYTES: AtomicUsize = AtomicUsize::new(0);

struct CountingAllocator;

// SAFETY: it passes each call on to `System`.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        PEAK_BYTES.fetch_max(USED_BYTES.fetch_add(layout.size(), Relaxed) + layout.size(), Relaxed);
        // SAFETY: the caller meets the same contract.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        USED_BYTES.fetch_sub(layout.size(), Relaxed);
        // SAFETY: as above.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

#[test]
fn planning_stays_within_the_reservation() {
    let mut failures = Vec::new();
    for (start, item, end) in [
        ("SELECT *", ",*", " FROM a"),
        ("SELECT 1", ",1", " FROM a"),
        ("SELECT 1", ",key", " FROM a"),
        ("SELECT 1", ",avg(key)", " FROM a"),
        ("SELECT 1", ",key->1", " FROM a"),
        ("SELECT 1 FROM a", ",a", ""),
        ("SELECT 1 FROM a WHERE key IN (1", ",1", ")"),
        ("SELECT 1 FROM a ORDER BY key", ",1", ""),
        ("SELECT max(1", ",1", ") FROM a"),
        ("SELECT CASE", " WHEN 1 THEN key", " END FROM a"),
        ("SELECT 1 FROM a WHERE key IN (1", ",key->1", ")"),
        ("VALUES (1)", ",(1)", ""),
    ] {
        let max_count = 16_000 / item.len();
        for count in (0..12).map(|step| max_count * 3_usize.pow(step) / 4_usize.pow(step)) {
            let sql = format!("WITH u AS ({start}{}{end}) SELECT 1", item.repeat(count));
            PEAK_BYTES.store(0, Relaxed);
            let limits = Limits { memory_bytes: MEMORY_BYTES, is_expired: Arc::new(|| false) };
            drop(Query::prepare(&sql, limits));
            let peak_bytes = PEAK_BYTES.load(Relaxed);
            if peak_bytes > MEMORY_BYTES {
                failures.push(format!("{start} with {count} of {item}: {peak_bytes} bytes"));
            }
        }
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}
