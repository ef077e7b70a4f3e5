//! Gives SQLite the process's allocator, and each connection a memory limit. SQLite's own limit
//! covers all connections together, and takes a global lock for each allocation.

use std::alloc::{Layout, alloc, dealloc, realloc};
use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::ptr::null_mut;
use std::sync::Once;

use rusqlite::ffi;

/// Each block starts with its length as a `usize`. This is also the alignment that SQLite needs.
const HEADER_BYTES: usize = 8;

thread_local! {
    /// Outside [`run_with_budget`], there is no limit.
    static REMAINING_BYTES: Cell<Option<isize>> = const { Cell::new(None) };
    static IS_ENFORCED: Cell<bool> = const { Cell::new(true) };
}

/// Charges SQLite's allocations during `work` to `remaining_bytes`, and fails those that exceed it.
pub(crate) fn run_with_budget<T>(remaining_bytes: &mut isize, work: impl FnOnce() -> T) -> T {
    REMAINING_BYTES.set(Some(*remaining_bytes));
    let result = work();
    *remaining_bytes = REMAINING_BYTES.take().expect("budgets are not nested");
    result
}

/// For the calls of `rusqlite` that panic if an allocation fails: reading a cell, an argument or a
/// column's name. Lets each allocation succeed, and fails afterwards if the budget is exceeded.
pub(crate) fn run_with_deferred_budget<T>(
    work: impl FnOnce() -> rusqlite::Result<T>,
) -> rusqlite::Result<T> {
    IS_ENFORCED.set(false);
    let result = work();
    IS_ENFORCED.set(true);
    match REMAINING_BYTES.get() {
        Some(..0) => Err(create_sqlite_error(ffi::SQLITE_NOMEM)),
        _ => result,
    }
}

pub(crate) fn create_sqlite_error(code: c_int) -> rusqlite::Error {
    rusqlite::Error::SqliteFailure(ffi::Error::new(code), None)
}

/// Returns whether the budget allows the change.
fn charge_bytes(old_length: usize, new_length: usize) -> bool {
    let Some(remaining_bytes) = REMAINING_BYTES.get() else { return true };
    let remaining_bytes = remaining_bytes + old_length as isize - new_length as isize;
    let can_fail = new_length > old_length && IS_ENFORCED.get();
    #[cfg(test)]
    if can_fail && tests::inject_failure() {
        return false;
    }
    if can_fail && remaining_bytes < 0 {
        return false;
    }
    REMAINING_BYTES.set(Some(remaining_bytes));
    true
}

fn get_layout(length: usize) -> Layout {
    Layout::from_size_align(HEADER_BYTES + length, HEADER_BYTES).expect("the length is a `c_int`")
}

/// # Safety
/// `block` is null, or an allocation with the layout of `length`.
unsafe fn initialize_block(block: *mut u8, length: usize) -> *mut c_void {
    if block.is_null() {
        return null_mut();
    }
    // SAFETY: the block is aligned, and at least as long as its header.
    unsafe {
        block.cast::<usize>().write(length);
        block.add(HEADER_BYTES).cast()
    }
}

/// # Safety
/// `pointer` is a live, non-null result of [`initialize_block`].
unsafe fn locate_block(pointer: *mut c_void) -> (*mut u8, usize) {
    // SAFETY: the header precedes `pointer` in the same allocation.
    unsafe {
        let block = pointer.cast::<u8>().sub(HEADER_BYTES);
        (block, block.cast::<usize>().read())
    }
}

unsafe extern "C" fn allocate_block(length: c_int) -> *mut c_void {
    let length = length as usize;
    if !charge_bytes(0, length) {
        return null_mut();
    }
    // SAFETY: the layout is not empty.
    unsafe { initialize_block(alloc(get_layout(length)), length) }
}

unsafe extern "C" fn free_block(pointer: *mut c_void) {
    // SAFETY: SQLite passes only live, non-null results of this allocator.
    unsafe {
        let (block, length) = locate_block(pointer);
        charge_bytes(length, 0);
        dealloc(block, get_layout(length));
    }
}

unsafe extern "C" fn resize_block(pointer: *mut c_void, length: c_int) -> *mut c_void {
    // SAFETY: as in `free_block`. After a failure, the old block stays valid.
    unsafe {
        let ((block, old_length), length) = (locate_block(pointer), length as usize);
        if !charge_bytes(old_length, length) {
            return null_mut();
        }
        initialize_block(realloc(block, get_layout(old_length), HEADER_BYTES + length), length)
    }
}

unsafe extern "C" fn get_block_length(pointer: *mut c_void) -> c_int {
    // SAFETY: as in `free_block`.
    unsafe { locate_block(pointer).1 as c_int }
}

extern "C" fn round_length(length: c_int) -> c_int {
    (length + 7) & !7
}

extern "C" fn start_allocator(_: *mut c_void) -> c_int {
    ffi::SQLITE_OK
}

/// Call it before any other use of SQLite.
pub(crate) fn install_allocator() {
    static INSTALLATION: Once = Once::new();
    INSTALLATION.call_once(|| {
        let methods = ffi::sqlite3_mem_methods {
            xMalloc: Some(allocate_block),
            xFree: Some(free_block),
            xRealloc: Some(resize_block),
            xSize: Some(get_block_length),
            xRoundup: Some(round_length),
            xInit: Some(start_allocator),
            xShutdown: None,
            pAppData: null_mut(),
        };
        // SAFETY: no other thread uses SQLite yet, and it copies `methods`.
        let codes = unsafe {
            [
                ffi::sqlite3_config(ffi::SQLITE_CONFIG_MALLOC, &raw const methods),
                ffi::sqlite3_config(ffi::SQLITE_CONFIG_MEMSTATUS, 0),
            ]
        };
        assert_eq!(codes, [ffi::SQLITE_OK; 2], "SQLite was initialized before its allocator");
        crate::clock::install_clock();
    });
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::ops::Range;
    use std::sync::Arc;

    use crate::{Limits, Query, QueryError, RecordBuffer, evaluate_fragment};

    thread_local! {
        static ALLOCATION_COUNT: Cell<usize> = const { Cell::new(0) };
        static FAILING_INDEXES: Cell<(usize, usize)> = const { Cell::new((0, 0)) };
    }

    pub(super) fn inject_failure() -> bool {
        let (start, end) = FAILING_INDEXES.get();
        (start..end).contains(&ALLOCATION_COUNT.replace(ALLOCATION_COUNT.get() + 1))
    }

    fn run_query(sql: &str, failing_indexes: Range<usize>) -> Result<String, QueryError> {
        ALLOCATION_COUNT.set(0);
        FAILING_INDEXES.set((failing_indexes.start, failing_indexes.end));
        let limits = Limits { memory_bytes: 1 << 20, is_expired: Arc::new(|| false) };
        let (mut query, scans) = Query::plan_query(sql, limits.clone())?;
        let values = [format!(r#"{{"a":"{:2000}","n":[1,2.5]}}"#, "X"), "X".repeat(2000)];
        for (scan_index, scan) in scans.iter().enumerate() {
            let mut buffer = RecordBuffer::new(0, &scan.sql);
            for (offset, value) in (0..).zip(&values) {
                let headers = [(&b"h"[..], Some(&b"1"[..]))].into_iter();
                buffer.add_record((offset, 0), (Some(b"k"), Some(value.as_bytes())), headers);
            }
            query.add_output(scan_index, &evaluate_fragment(&scan.sql, buffer, limits.clone())?)?;
        }
        let table = query.compute_result((10, 0), |cell| (format!("{cell:?}"), 0))?;
        Ok(format!("{:?}", (table.columns, table.rows, table.invalid_json_count)))
    }

    #[test]
    fn each_failed_allocation_gives_the_result_or_a_refusal() {
        for sql in [
            "SELECT lower(value), zeroblob(2000), headers ->> 'h' FROM a WHERE key = lower('K')",
            "SELECT lower(value) ->> 'a', sum(value -> 'n' ->> 1), count(*) FROM a GROUP BY 1",
            "SELECT replace(value, 'X', offset), instr(1.5, offset) FROM a WHERE key LIKE 'K%'",
            "SELECT json_group_array(upper(b.value)), group_concat(a.key) FROM a JOIN b USING (key)",
            "SELECT n.value, lag(a.value) OVER () FROM a, json_each(a.value -> 'n') AS n ORDER BY 1",
        ] {
            let expected = run_query(sql, 0..0).unwrap();
            for index in 0..ALLOCATION_COUNT.get() {
                for end in [index + 1, usize::MAX] {
                    match run_query(sql, index..end) {
                        Ok(result) => assert!(result == expected, "{sql}: {index}..{end}"),
                        Err(QueryError::MemoryExceeded(_)) => {}
                        Err(error) => panic!("{sql}: {index}..{end}: {error}"),
                    }
                }
            }
        }
    }
}
