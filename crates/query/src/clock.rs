//! Gives all statements of a query one `'now'`. SQLite reads the time from its VFS.

use std::cell::Cell;
use std::ffi::c_int;
use std::time::{SystemTime, UNIX_EPOCH};

use rusqlite::ffi;

/// The Julian day number of the Unix epoch, in milliseconds.
const UNIX_EPOCH_JULIAN_MS: i64 = 210_866_760_000_000;
/// A fragment starts with a comment that has the time, which release 0.4 ignores.
const COMMENT_START: &str = "/* now_ms=";
const COMMENT_END: &str = " */ ";

thread_local! {
    static NOW_MS: Cell<i64> = const { Cell::new(0) };
}

pub(crate) fn read_system_time_ms() -> i64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |time| time.as_millis() as i64)
}

/// Sets the time of the statements that this thread runs.
pub(crate) fn set_current_time(now_ms: i64) {
    NOW_MS.set(now_ms);
}

pub(crate) fn add_time_comment(sql: &str, now_ms: i64) -> String {
    format!("{COMMENT_START}{now_ms}{COMMENT_END}{sql}")
}

pub(crate) fn parse_time_comment(sql: &str) -> Option<i64> {
    sql.strip_prefix(COMMENT_START)?.split_once(COMMENT_END)?.0.parse().ok()
}

unsafe extern "C" fn get_current_time(_: *mut ffi::sqlite3_vfs, julian_ms: *mut i64) -> c_int {
    // SAFETY: SQLite passes a valid pointer.
    unsafe { julian_ms.write(UNIX_EPOCH_JULIAN_MS.saturating_add(NOW_MS.get())) };
    ffi::SQLITE_OK
}

/// Call it once. It initializes SQLite.
pub(crate) fn install_clock() {
    // SAFETY: the default VFS exists on each platform, and its copy is never freed.
    let code = unsafe {
        let vfs = ffi::sqlite3_vfs {
            zName: c"query".as_ptr(),
            xCurrentTimeInt64: Some(get_current_time),
            ..*ffi::sqlite3_vfs_find(std::ptr::null())
        };
        ffi::sqlite3_vfs_register(Box::leak(Box::new(vfs)), 1)
    };
    assert_eq!(code, ffi::SQLITE_OK, "SQLite could not be initialized");
}
