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
    static REMAINING_BYTES: Cell<Option<usize>> = const { Cell::new(None) };
}

/// Charges SQLite's allocations during `work` to `remaining_bytes`, and fails those that exceed it.
pub(crate) fn run_with_budget<T>(remaining_bytes: &mut usize, work: impl FnOnce() -> T) -> T {
    REMAINING_BYTES.set(Some(*remaining_bytes));
    let result = work();
    *remaining_bytes = REMAINING_BYTES.take().expect("budgets are not nested");
    result
}

/// Returns whether the budget allows the change.
fn charge_bytes(old_length: usize, new_length: usize) -> bool {
    let Some(remaining_bytes) = REMAINING_BYTES.get() else { return true };
    let remaining_bytes = (remaining_bytes + old_length).checked_sub(new_length);
    remaining_bytes.inspect(|_| REMAINING_BYTES.set(remaining_bytes)).is_some()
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
    });
}
