//! The encoding of a fragment's output: the cells of all rows, and then a count of 8 bytes.

use rusqlite::Row;
use rusqlite::types::ValueRef;
use serde::{Deserialize, Serialize, Serializer};

use crate::allocator::run_with_deferred_budget;

/// The order of the variants is part of the peer protocol.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Cell<'a> {
    Null,
    Integer(i64),
    Real(f64),
    /// A cast can make it invalid UTF-8.
    Text(#[serde(serialize_with = "serialize_bytes")] &'a [u8]),
    Blob(#[serde(serialize_with = "serialize_bytes")] &'a [u8]),
}

/// SQLite can allocate the cell's bytes only now.
pub(crate) fn read_cell<'a>(row: &'a Row, index: usize) -> rusqlite::Result<Cell<'a>> {
    run_with_deferred_budget(|| row.get_ref(index)).map(Cell::from)
}

fn serialize_bytes<S: Serializer>(bytes: &&[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

impl<'a> From<ValueRef<'a>> for Cell<'a> {
    fn from(value: ValueRef<'a>) -> Self {
        match value {
            ValueRef::Null => Self::Null,
            ValueRef::Integer(number) => Self::Integer(number),
            ValueRef::Real(number) => Self::Real(number),
            ValueRef::Text(bytes) => Self::Text(bytes),
            ValueRef::Blob(bytes) => Self::Blob(bytes),
        }
    }
}

impl<'a> From<Cell<'a>> for ValueRef<'a> {
    fn from(cell: Cell<'a>) -> Self {
        match cell {
            Cell::Null => Self::Null,
            Cell::Integer(number) => Self::Integer(number),
            Cell::Real(number) => Self::Real(number),
            Cell::Text(bytes) => Self::Text(bytes),
            Cell::Blob(bytes) => Self::Blob(bytes),
        }
    }
}
