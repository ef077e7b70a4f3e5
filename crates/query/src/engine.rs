//! An in-memory SQLite database without access to files, and with limits on memory and time.

use std::ffi::{c_char, c_int, c_void};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use rusqlite::config::DbConfig;
use rusqlite::functions::FunctionFlags;
use rusqlite::limits::Limit;
use rusqlite::types::ValueRef;
use rusqlite::{Connection, ErrorCode, ffi};

use crate::allocator::{install_allocator, run_with_budget, run_with_deferred_budget};
use crate::clock::set_current_time;
use crate::quadratic_functions::limit_quadratic_functions;

/// Returns null, and counts its argument unless that is null.
pub(crate) const INVALID_JSON_FUNCTION: &str = "count_invalid_json";
pub(crate) const MAX_VALUE_BYTES: usize = 2 << 20;
pub(crate) const MAX_EXPRESSION_DEPTH: i32 = 100;
const MAX_PATTERN_BYTES: i32 = 1000;
/// SQLite checks only at jumps, so the functions that can take seconds check too.
const INSTRUCTIONS_PER_CHECK: i32 = 16;

#[derive(Debug, thiserror::Error)]
pub enum QueryError {
    #[error("{0}")]
    Invalid(String),
    #[error("{0}")]
    LimitExceeded(String),
    /// It can pass with a higher `Limits::memory_bytes`.
    #[error("{0}")]
    MemoryExceeded(String),
}

pub(crate) type Result<T> = std::result::Result<T, QueryError>;

impl From<rusqlite::Error> for QueryError {
    fn from(error: rusqlite::Error) -> Self {
        match (error.sqlite_error_code(), error) {
            (Some(ErrorCode::OutOfMemory), _) => Self::MemoryExceeded(
                "the query exceeds its memory limit; use fewer groups, or filter and aggregate each \
                 log in a subquery before a join, a window or a sort"
                    .into(),
            ),
            (Some(ErrorCode::OperationInterrupted), _) => {
                Self::LimitExceeded("the query exceeds its time limit".into())
            }
            (Some(ErrorCode::TooBig), _) => {
                Self::LimitExceeded(format!("a value or a row exceeds {MAX_VALUE_BYTES} bytes"))
            }
            // Its position is in a generated statement.
            (_, rusqlite::Error::SqlInputError { msg, .. }) => Self::Invalid(msg),
            (_, error) => Self::Invalid(format!("{:.500}", error.to_string())),
        }
    }
}

#[derive(Clone)]
pub struct Limits {
    pub memory_bytes: usize,
    /// A statement fails soon after this returns true.
    pub is_expired: Arc<dyn Fn() -> bool + Send + Sync>,
}

pub(crate) struct Engine {
    connection: Connection,
    remaining_bytes: isize,
    now_ms: i64,
    invalid_json_count: Arc<AtomicU64>,
}

fn open_connection() -> rusqlite::Result<Connection> {
    let connection = Connection::open_in_memory()?;
    connection.set_limit(Limit::SQLITE_LIMIT_LENGTH, MAX_VALUE_BYTES as i32)?;
    connection.set_limit(Limit::SQLITE_LIMIT_EXPR_DEPTH, MAX_EXPRESSION_DEPTH)?;
    connection.set_limit(Limit::SQLITE_LIMIT_LIKE_PATTERN_LENGTH, MAX_PATTERN_BYTES)?;
    Ok(connection)
}

/// A pragma can take effect, for the whole process, as soon as it is prepared. The hook of `rusqlite`
/// panics on an argument that is no UTF-8, which a table such as `pragma_table_info(x)` can have.
extern "C" fn authorize_action(
    _: *mut c_void,
    action: c_int,
    _: *const c_char,
    _: *const c_char,
    _: *const c_char,
    _: *const c_char,
) -> c_int {
    match action {
        ffi::SQLITE_PRAGMA | ffi::SQLITE_ATTACH => ffi::SQLITE_DENY,
        _ => ffi::SQLITE_OK,
    }
}

impl Engine {
    pub fn open(Limits { memory_bytes, is_expired }: Limits, now_ms: i64) -> Result<Self> {
        install_allocator();
        let invalid_json_count = Arc::new(AtomicU64::new(0));
        let counter = invalid_json_count.clone();
        let mut remaining_bytes = memory_bytes as isize;
        let connection = run_with_budget(&mut remaining_bytes, || {
            let mut connection = open_connection()?;
            limit_quadratic_functions(&connection, open_connection, &is_expired)?;
            connection.execute_batch("PRAGMA temp_store = MEMORY")?;
            connection.query_row("PRAGMA journal_mode = OFF", [], |_| Ok(()))?;
            connection.set_db_config(DbConfig::SQLITE_DBCONFIG_DQS_DML, false)?;
            connection.progress_handler(INSTRUCTIONS_PER_CHECK, Some(move || is_expired()))?;
            // SAFETY: the connection is open, and the callback uses no argument but the action.
            unsafe {
                let data = std::ptr::null_mut();
                ffi::sqlite3_set_authorizer(connection.handle(), Some(authorize_action), data);
            }
            let flags = FunctionFlags::SQLITE_UTF8;
            connection.create_scalar_function(INVALID_JSON_FUNCTION, 1, flags, move |context| {
                let is_null =
                    run_with_deferred_budget(|| Ok(context.get_raw(0) == ValueRef::Null))?;
                counter.fetch_add((!is_null).into(), Ordering::Relaxed);
                Ok(rusqlite::types::Null)
            })?;
            Result::Ok(connection)
        })?;
        Ok(Self { connection, remaining_bytes, now_ms, invalid_json_count })
    }

    pub fn use_connection<T>(&mut self, work: impl FnOnce(&Connection) -> Result<T>) -> Result<T> {
        set_current_time(self.now_ms);
        run_with_budget(&mut self.remaining_bytes, || work(&self.connection))
    }

    pub fn get_invalid_json_count(&self) -> u64 {
        self.invalid_json_count.load(Ordering::Relaxed)
    }
}
