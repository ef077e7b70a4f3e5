//! Collects the rows of a query's fragments, and computes its result.

use rusqlite::Connection;
use rusqlite::types::ValueRef;

use crate::clock::{add_time_comment, read_system_time_ms};
use crate::engine::{Engine, Limits, QueryError, Result};
use crate::plan::{Fragment, Plan, ScanBounds, create_plan};
use crate::rows::{Cell, read_cell};

/// A fragment's rows are merged once they have doubled, and exceed this fraction of the memory limit.
const MERGE_THRESHOLD_DIVISOR: usize = 64;
/// `sqlparser` recurses with large frames. Only the touched pages become resident.
const PLANNER_STACK_BYTES: usize = 64 << 20;

/// The records on which one fragment must run.
pub struct LogScan {
    pub log_name: String,
    pub sql: String,
    pub bounds: ScanBounds,
}

pub struct Table<T> {
    pub columns: Vec<String>,
    pub rows: Vec<Vec<T>>,
    pub is_truncated: bool,
    /// The extractions from a value that is no JSON.
    pub invalid_json_count: u64,
}

struct FragmentTable {
    fragment: Fragment,
    row_count: usize,
    /// Estimates of the rows' size, now and after the last merge.
    byte_count: usize,
    merged_bytes: usize,
}

impl FragmentTable {
    fn insert_rows(&mut self, connection: &Connection, mut cells: &[u8]) -> Result<()> {
        let Fragment { table_name, columns, .. } = &self.fragment;
        let parameters = vec!["?"; columns.len()].join(", ");
        let mut insertion =
            connection.prepare(&format!("INSERT INTO {table_name} VALUES ({parameters})"))?;
        self.byte_count += cells.len();
        while !cells.is_empty() {
            for index in 1..=columns.len() {
                let cell: Cell;
                (cell, cells) =
                    postcard::take_from_bytes(cells).map_err(|_| create_output_error())?;
                insertion.raw_bind_parameter(index, ValueRef::from(cell))?;
            }
            self.row_count += insertion.raw_execute()?;
        }
        Ok(())
    }

    fn merge_rows(&mut self, connection: &Connection) -> Result<()> {
        let Fragment { table_name, merge_sql: Some(merge_sql), .. } = &self.fragment else {
            return Ok(());
        };
        let last_row_id = connection.last_insert_rowid();
        let row_count = connection.execute(&format!("INSERT INTO {table_name} {merge_sql}"), [])?;
        connection
            .execute(&format!("DELETE FROM {table_name} WHERE rowid <= {last_row_id}"), [])?;
        self.merged_bytes = self.byte_count / self.row_count * row_count;
        (self.row_count, self.byte_count) = (row_count, self.merged_bytes);
        Ok(())
    }
}

fn create_output_error() -> QueryError {
    QueryError::Invalid("a peer has sent malformed rows".into())
}

pub struct Query {
    engine: Engine,
    columns: Vec<String>,
    final_sql: String,
    tables: Vec<FragmentTable>,
    min_merge_bytes: usize,
    /// In the fragments.
    invalid_json_count: u64,
}

impl Query {
    pub fn prepare(sql: &str, limits: Limits) -> Result<(Self, Vec<LogScan>)> {
        std::thread::scope(|scope| {
            let builder = std::thread::Builder::new().stack_size(PLANNER_STACK_BYTES);
            let planner =
                builder.spawn_scoped(scope, || Self::plan_query(sql, limits)).map_err(|error| {
                    QueryError::LimitExceeded(format!("cannot start the planner's thread: {error}"))
                })?;
            planner.join().expect("the planner does not panic")
        })
    }

    pub(crate) fn plan_query(sql: &str, limits: Limits) -> Result<(Self, Vec<LogScan>)> {
        let now_ms = read_system_time_ms();
        let Plan { columns, final_sql, fragments } = Engine::open(limits.clone(), now_ms)?
            .use_connection(|connection| create_plan(connection, sql))?;
        let min_merge_bytes = limits.memory_bytes / MERGE_THRESHOLD_DIVISOR;
        let (mut engine, mut scans, mut tables) =
            (Engine::open(limits, now_ms)?, Vec::new(), Vec::new());
        engine.use_connection(|connection| {
            // Otherwise each inserted row would be a transaction.
            connection.execute_batch("BEGIN")?;
            for fragment in fragments {
                let Fragment { table_name, columns, log_name, sql, conditions, .. } = &fragment;
                connection
                    .execute(&format!("CREATE TABLE {table_name} ({})", columns.join(", ")), [])?;
                let bounds = ScanBounds::evaluate_conditions(connection, conditions)?;
                scans.push(LogScan {
                    log_name: log_name.clone(),
                    sql: add_time_comment(sql, now_ms),
                    bounds,
                });
                tables.push(FragmentTable {
                    fragment,
                    row_count: 0,
                    byte_count: 0,
                    merged_bytes: 0,
                });
            }
            Ok(connection.prepare(&final_sql).map(drop)?)
        })?;
        Ok((
            Self { engine, columns, final_sql, tables, min_merge_bytes, invalid_json_count: 0 },
            scans,
        ))
    }

    /// Takes the output for one page of the scan `scan_index`. Returns whether it needs no other page.
    pub fn add_output(&mut self, scan_index: usize, output: &[u8]) -> Result<bool> {
        let (cells, invalid_json_count) =
            output.split_last_chunk().ok_or_else(create_output_error)?;
        self.invalid_json_count += u64::from_le_bytes(*invalid_json_count);
        let table = &mut self.tables[scan_index];
        if !cells.is_empty() {
            self.engine.use_connection(|connection| {
                table.insert_rows(connection, cells)?;
                match table.byte_count > self.min_merge_bytes.max(2 * table.merged_bytes) {
                    true => table.merge_rows(connection),
                    false => Ok(()),
                }
            })?;
        }
        Ok(table.fragment.sufficient_row_count.is_some_and(|count| table.row_count as u64 >= count))
    }

    /// Returns the first rows that fit in both limits. `convert_cell` also returns a cell's size.
    pub fn compute_result<T>(
        &mut self,
        (max_row_count, max_bytes): (usize, usize),
        convert_cell: impl Fn(Cell) -> (T, usize),
    ) -> Result<Table<T>> {
        let (mut rows, mut byte_count) = (Vec::new(), 0);
        let is_truncated = self.engine.use_connection(|connection| {
            let mut statement = connection.prepare(&self.final_sql)?;
            let mut cursor = statement.raw_query();
            while let Some(row) = cursor.next()? {
                let mut cells = Vec::new();
                for index in 0..self.columns.len() {
                    let (cell, size) = convert_cell(read_cell(row, index)?);
                    byte_count += size;
                    if rows.len() == max_row_count || byte_count > max_bytes {
                        return Ok(true);
                    }
                    cells.push(cell);
                }
                rows.push(cells);
            }
            Ok(false)
        })?;
        let invalid_json_count = self.invalid_json_count + self.engine.get_invalid_json_count();
        Ok(Table { columns: self.columns.clone(), rows, is_truncated, invalid_json_count })
    }
}
