//! The memory of decompression on limited threads, and of many cuts of one batch.

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use forklog_kafka::records::{
    BatchBuilder, BatchSlicer, Compression, ProducerStamp, StoredBatch, limit_large_batches,
    validate_batch,
};

const RECORD_COUNT: i64 = 100;
const VALUE_BYTES: usize = 300_000;
const BATCH_BYTES: usize = RECORD_COUNT as usize * VALUE_BYTES;

static USED_BYTES: AtomicUsize = AtomicUsize::new(0);
static PEAK_BYTES: AtomicUsize = AtomicUsize::new(0);
static TOTAL_BYTES: AtomicUsize = AtomicUsize::new(0);

/// Counts only the blocks that a small batch never needs.
struct CountingAllocator;

fn count_bytes(layout: Layout) -> usize {
    if layout.size() > BATCH_BYTES / 2 { layout.size() } else { 0 }
}

// SAFETY: it passes each call on to `System`.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let size = count_bytes(layout);
        TOTAL_BYTES.fetch_add(size, Relaxed);
        PEAK_BYTES.fetch_max(USED_BYTES.fetch_add(size, Relaxed) + size, Relaxed);
        // SAFETY: the caller meets the same contract.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        USED_BYTES.fetch_sub(count_bytes(layout), Relaxed);
        // SAFETY: as above.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

/// Returns the peak and the sum of the large allocations of `work`.
fn measure_bytes(work: impl FnOnce()) -> (usize, usize) {
    [&PEAK_BYTES, &TOTAL_BYTES].into_iter().for_each(|counter| counter.store(0, Relaxed));
    work();
    (PEAK_BYTES.load(Relaxed), TOTAL_BYTES.load(Relaxed))
}

#[test]
fn large_batch_is_decompressed_by_one_thread_at_a_time_and_once_for_all_cuts() {
    limit_large_batches(|| true);
    let mut builder = BatchBuilder::new();
    (0..RECORD_COUNT).for_each(|_| builder.append_record(0, None, Some(&[0; VALUE_BYTES]), &[]));
    let batch = &StoredBatch::from_encoded(builder.finish(Compression::Zstd, ProducerStamp::NONE));
    let use_batch = || {
        validate_batch(batch.bytes.clone()).unwrap();
        batch.find_timestamp(0..RECORD_COUNT, 0).unwrap();
        batch.slice_offsets(1..RECORD_COUNT).unwrap();
    };
    let (single_bytes, _) = measure_bytes(use_batch);
    let (peak_bytes, _) = measure_bytes(|| {
        std::thread::scope(|scope| (0..8).for_each(|_| drop(scope.spawn(use_batch))))
    });
    assert_eq!(peak_bytes, single_bytes);

    let cut_records = |count: i64| {
        let mut slicer = BatchSlicer::default();
        for offset in 0..count {
            let slices = batch.slice_with(offset..offset + 1, &mut slicer).unwrap();
            assert_eq!((slices[0].base_offset, slices[0].get_end_offset()), (offset, offset + 1));
        }
    };
    assert_eq!(measure_bytes(|| cut_records(20)).1, measure_bytes(|| cut_records(1)).1);
}
