//! Read-only SQL over records, on SQLite. It does no I/O, and each call can take long. See
//! `journal/decisions/sql-engine.md`.
//!
//! [`Query::prepare`] gives each use of a log a *fragment*: a statement that filters, projects and
//! partially aggregates one page of records. [`evaluate_fragment`] runs it where the records are.
//! The query collects the fragments' rows in tables, and runs its final statement on those.

mod allocator;
mod clock;
mod engine;
mod execution;
mod headers;
mod plan;
mod quadratic_functions;
mod record_table;
mod rows;

pub use self::engine::{Limits, QueryError};
pub use self::execution::{LogScan, Query, Table};
pub use self::plan::ScanBounds;
pub use self::record_table::{RecordBuffer, evaluate_fragment};
pub use self::rows::Cell;
