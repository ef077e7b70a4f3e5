//! No query makes the planner, a fragment or the final statement panic or overflow the stack.

#![no_main]

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use forklog_query::{Limits, Query, QueryError, RecordBuffer, evaluate_fragment};

fn run_query(sql: &str) -> Result<(), QueryError> {
    let check_count = AtomicU32::new(0);
    let is_expired = Arc::new(move || check_count.fetch_add(1, Ordering::Relaxed) > 1000);
    let limits = Limits { memory_bytes: 4 << 20, is_expired };
    let (mut query, scans) = Query::prepare(sql, limits.clone())?;
    for (index, scan) in scans.iter().enumerate() {
        let mut buffer = RecordBuffer::new(0, &scan.sql);
        buffer.add_record((0, 0), (None, Some(br#"{"a":[1]}"#)), std::iter::empty());
        buffer.add_record((1, 0), (Some(b"key"), Some(b"\xff")), std::iter::empty());
        query.add_output(index, &evaluate_fragment(&scan.sql, buffer, limits.clone())?)?;
    }
    query.compute_result((100, 0), |_| ((), 0)).map(drop)
}

libfuzzer_sys::fuzz_target!(|sql: &str| {
    let _ = run_query(sql);
});
