//! Bounds the functions whose time is the product of two arguments' lengths. SQLite checks for a
//! timeout only between calls, so one call of `instr` could keep a core for minutes.
//!
//! Each is replaced by a function that checks the lengths, and then calls the original on a second
//! connection. So the results are exactly SQLite's.

use std::ffi::{CStr, CString, c_int, c_void};
use std::ptr::null_mut;
use std::sync::Arc;

use rusqlite::{Connection, ffi};

use crate::allocator::create_sqlite_error;
use crate::engine::Result;

/// `ltrim`, the slowest, takes a few seconds at this product.
const MAX_LENGTH_PRODUCT: i64 = 1 << 30;
/// Each name and argument count. The first two arguments set the time.
const FUNCTIONS: [(&CStr, usize); 11] = [
    (c"glob", 2),
    (c"instr", 2),
    (c"json_patch", 2),
    (c"jsonb_patch", 2),
    (c"like", 2),
    (c"like", 3),
    (c"ltrim", 2),
    (c"replace", 3),
    (c"rtrim", 2),
    (c"trim", 2),
    (c"unhex", 2),
];

type OpenConnection = fn() -> rusqlite::Result<Connection>;

struct Original {
    name: &'static CStr,
    open_connection: OpenConnection,
    is_expired: Arc<dyn Fn() -> bool + Send + Sync>,
    /// Both are absent until the first call.
    statement: *mut ffi::sqlite3_stmt,
    connection: Option<Connection>,
}

impl Drop for Original {
    fn drop(&mut self) {
        // SAFETY: the statement is null or live, and its connection is still open.
        unsafe { ffi::sqlite3_finalize(self.statement) };
    }
}

impl Original {
    /// Returns `None` without memory.
    fn get_statement(&mut self, argument_count: usize) -> Option<*mut ffi::sqlite3_stmt> {
        if self.statement.is_null() {
            let connection = self.connection.insert((self.open_connection)().ok()?);
            let parameters = vec!["?"; argument_count].join(", ");
            let sql = format!("SELECT {}({parameters})", self.name.to_string_lossy());
            let sql = CString::new(sql).ok()?;
            // SAFETY: the connection is open, and `sql` ends with a null byte.
            unsafe {
                let (handle, statement) = (connection.handle(), &raw mut self.statement);
                ffi::sqlite3_prepare_v2(handle, sql.as_ptr(), -1, statement, null_mut());
            }
        }
        (!self.statement.is_null()).then_some(self.statement)
    }
}

unsafe extern "C" fn call_original(
    context: *mut ffi::sqlite3_context,
    argument_count: c_int,
    arguments: *mut *mut ffi::sqlite3_value,
) {
    // SAFETY: SQLite passes the registered `Original` and argument count, which is at least 2. It
    // copies a bound value, a result and an error message.
    unsafe {
        let original = &mut *ffi::sqlite3_user_data(context).cast::<Original>();
        if (original.is_expired)() {
            return ffi::sqlite3_result_error_code(context, ffi::SQLITE_INTERRUPT);
        }
        let arguments = std::slice::from_raw_parts(arguments, argument_count as usize);
        let lengths = [0, 1].map(|index| i64::from(ffi::sqlite3_value_bytes(arguments[index])));
        if lengths[0] * lengths[1] > MAX_LENGTH_PRODUCT {
            let message = format!(
                "{} has arguments of {} and {} bytes, whose product exceeds {MAX_LENGTH_PRODUCT}",
                original.name.to_string_lossy(),
                lengths[0],
                lengths[1]
            );
            return ffi::sqlite3_result_error(context, message.as_ptr().cast(), message.len() as _);
        }
        let Some(statement) = original.get_statement(arguments.len()) else {
            return ffi::sqlite3_result_error_nomem(context);
        };
        let bind =
            |(index, value): (c_int, &*mut _)| ffi::sqlite3_bind_value(statement, index, *value);
        let error_code = (1..).zip(arguments).map(bind).find(|code| *code != ffi::SQLITE_OK);
        match error_code.unwrap_or_else(|| ffi::sqlite3_step(statement)) {
            ffi::SQLITE_ROW => {
                ffi::sqlite3_result_value(context, ffi::sqlite3_column_value(statement, 0))
            }
            code => {
                let message = ffi::sqlite3_errmsg(ffi::sqlite3_db_handle(statement));
                ffi::sqlite3_result_error(context, message, -1);
                ffi::sqlite3_result_error_code(context, code);
            }
        }
        ffi::sqlite3_reset(statement);
        ffi::sqlite3_clear_bindings(statement);
    }
}

unsafe extern "C" fn drop_original(original: *mut c_void) {
    // SAFETY: it is from `Box::into_raw`, and SQLite calls this once.
    drop(unsafe { Box::from_raw(original.cast::<Original>()) });
}

/// `open_connection` returns a connection with the same limits as `connection`.
pub(crate) fn limit_quadratic_functions(
    connection: &Connection,
    open_connection: OpenConnection,
    is_expired: &Arc<dyn Fn() -> bool + Send + Sync>,
) -> Result<()> {
    for (name, argument_count) in FUNCTIONS {
        let original = Original {
            name,
            open_connection,
            is_expired: is_expired.clone(),
            statement: null_mut(),
            connection: None,
        };
        // SAFETY: the connection is open. SQLite owns `original` from here, also after a failure.
        let code = unsafe {
            ffi::sqlite3_create_function_v2(
                connection.handle(),
                name.as_ptr(),
                argument_count as c_int,
                ffi::SQLITE_UTF8 | ffi::SQLITE_DETERMINISTIC | ffi::SQLITE_RESULT_SUBTYPE,
                Box::into_raw(Box::new(original)).cast(),
                Some(call_original),
                None,
                None,
                Some(drop_original),
            )
        };
        if code != ffi::SQLITE_OK {
            return Err(create_sqlite_error(code).into());
        }
    }
    Ok(())
}
