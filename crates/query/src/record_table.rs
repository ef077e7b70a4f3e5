//! Runs a fragment on one page of records, which it sees as the virtual table `records`.

use std::borrow::Cow;
use std::ffi::{CStr, CString, c_int};
use std::ops::Range;
use std::sync::Arc;

use rusqlite::ffi;
use rusqlite::types::ValueRef;
use rusqlite::vtab::{Context, Filters, IndexInfo, Module, VTab, VTabConnection, VTabCursor};

use crate::allocator::create_sqlite_error;
use crate::clock::{parse_time_comment, read_system_time_ms};
use crate::engine::{Engine, Limits, MAX_VALUE_BYTES, QueryError, Result};
use crate::headers::encode_headers;
use crate::plan::format_record_table;
use crate::rows::read_cell;

enum Field {
    Null,
    /// Where the buffer has it.
    Bytes(Range<u32>),
    /// It exceeds [`MAX_VALUE_BYTES`], which fails a query that reads it.
    Oversized,
}

struct BufferedRecord {
    offset: i64,
    timestamp: i64,
    /// The key, the value and the JSON of the headers.
    fields: [Field; 3],
}

/// Consecutive records of one partition.
pub struct RecordBuffer {
    partition: u32,
    records: Vec<BufferedRecord>,
    bytes: Vec<u8>,
    has_values: bool,
    has_headers: bool,
}

impl RecordBuffer {
    /// The last record can exceed it.
    pub const CAPACITY_BYTES: usize = 2 << 20;

    /// It omits the large columns that the fragment `sql` does not name.
    pub fn new(partition: u32, sql: &str) -> Self {
        let text = sql.to_ascii_lowercase();
        let (has_values, has_headers) = (text.contains("value"), text.contains("headers"));
        Self { partition, records: Vec::new(), bytes: Vec::new(), has_values, has_headers }
    }

    /// Returns whether the buffer is full.
    pub fn add_record<'a>(
        &mut self,
        (offset, timestamp): (i64, i64),
        (key, value): (Option<&[u8]>, Option<&[u8]>),
        headers: impl Iterator<Item = (&'a [u8], Option<&'a [u8]>)>,
    ) -> bool {
        let (key, value) = (self.add_field(key), self.add_field(value.filter(|_| self.has_values)));
        let headers = match self.has_headers.then(|| encode_headers(headers)) {
            Some(None) => Field::Oversized,
            json => self.add_field(json.flatten().as_deref()),
        };
        let fields = [key, value, headers];
        self.records.push(BufferedRecord { offset, timestamp, fields });
        self.bytes.len() + size_of_val(&self.records[..]) >= Self::CAPACITY_BYTES
    }

    fn add_field(&mut self, field: Option<&[u8]>) -> Field {
        let Some(bytes) = field else { return Field::Null };
        if bytes.len() > MAX_VALUE_BYTES {
            return Field::Oversized;
        }
        let start = self.bytes.len() as u32;
        self.bytes.extend_from_slice(bytes);
        Field::Bytes(start..self.bytes.len() as u32)
    }

    fn get_cell(&self, row_index: usize, column_index: usize) -> rusqlite::Result<ValueRef<'_>> {
        let record = &self.records[row_index];
        Ok(match column_index {
            0 => ValueRef::Integer(self.partition.into()),
            1 => ValueRef::Integer(record.offset),
            2 => ValueRef::Integer(record.timestamp),
            _ => match &record.fields[column_index - 3] {
                Field::Null => ValueRef::Null,
                Field::Bytes(range) => {
                    let bytes = &self.bytes[range.start as usize..range.end as usize];
                    str::from_utf8(bytes).map_or(ValueRef::Blob(bytes), |_| ValueRef::Text(bytes))
                }
                Field::Oversized => return Err(create_sqlite_error(ffi::SQLITE_TOOBIG)),
            },
        })
    }
}

#[repr(C)]
struct RecordTable {
    base: ffi::sqlite3_vtab,
    buffer: Arc<RecordBuffer>,
}

#[repr(C)]
struct RecordCursor<'a> {
    base: ffi::sqlite3_vtab_cursor,
    buffer: &'a RecordBuffer,
    row_index: usize,
}

// SAFETY: only the table's connection uses the pointers in `base`.
unsafe impl Send for RecordTable {}

// SAFETY: the struct is `repr(C)`, and starts with the base that SQLite requires.
unsafe impl VTab for RecordTable {
    type Aux = Arc<RecordBuffer>;
    type Cursor<'a> = RecordCursor<'a>;

    fn connect(
        _: &mut VTabConnection,
        buffer: Option<&Self::Aux>,
        _module_name: &str,
        _database_name: &str,
        _table_name: &str,
        _arguments: &[&str],
    ) -> rusqlite::Result<(Cow<'static, CStr>, Self)> {
        let buffer = buffer.expect("the module has a buffer").clone();
        let definition = CString::new(format_record_table("records"))?;
        Ok((definition.into(), Self { base: Default::default(), buffer }))
    }

    fn best_index(&self, _: &mut IndexInfo) -> rusqlite::Result<bool> {
        Ok(true)
    }

    fn open(&self) -> rusqlite::Result<RecordCursor<'_>> {
        Ok(RecordCursor { base: Default::default(), buffer: &self.buffer, row_index: 0 })
    }
}

// SAFETY: as for the table.
unsafe impl VTabCursor for RecordCursor<'_> {
    fn filter(&mut self, _: c_int, _: Option<&CStr>, _: &Filters) -> rusqlite::Result<()> {
        self.row_index = 0;
        Ok(())
    }

    fn next(&mut self) -> rusqlite::Result<()> {
        self.row_index += 1;
        Ok(())
    }

    fn eof(&self) -> bool {
        self.row_index >= self.buffer.records.len()
    }

    fn column(&self, context: &mut Context, column_index: c_int) -> rusqlite::Result<()> {
        context.set_result(self.buffer.get_cell(self.row_index, column_index as usize)?)
    }

    fn rowid(&self) -> rusqlite::Result<i64> {
        Ok(self.row_index as i64)
    }
}

/// Returns the input of [`crate::Query::add_output`], which has at most `limits.memory_bytes`.
pub fn evaluate_fragment(sql: &str, buffer: RecordBuffer, limits: Limits) -> Result<Vec<u8>> {
    const MODULE: Module<RecordTable> = Module::eponymous_only_module();
    let max_output_bytes = limits.memory_bytes;
    let now_ms = parse_time_comment(sql).unwrap_or_else(read_system_time_ms);
    let mut engine = Engine::open(limits, now_ms)?;
    let mut output = engine.use_connection(|connection| {
        connection.create_module(c"records", &MODULE, Some(Arc::new(buffer)))?;
        let (mut statement, mut output) = (connection.prepare(sql)?, Vec::new());
        let column_count = statement.column_count();
        let mut rows = statement.raw_query();
        while let Some(row) = rows.next()? {
            for index in 0..column_count {
                let cell = read_cell(row, index)?;
                output = postcard::to_extend(&cell, output).expect("a cell is serializable");
                if output.len() > max_output_bytes {
                    return Err(QueryError::MemoryExceeded(format!(
                        "the columns computed from one page of records exceed {max_output_bytes} bytes"
                    )));
                }
            }
        }
        Ok(output)
    })?;
    output.extend(engine.get_invalid_json_count().to_le_bytes());
    Ok(output)
}
