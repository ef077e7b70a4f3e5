//! Requests that examine many records and return a small result.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Record;

/// The longest time that a node spends on one of these requests.
pub const MAX_ANALYSIS_TIME: Duration = Duration::from_secs(60);
pub const MAX_DIFFERENCE_COUNT: u32 = 1000;
pub const DEFAULT_QUERY_ROW_COUNT: u32 = 1000;
pub const MAX_QUERY_ROW_COUNT: u32 = 10_000;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ContentDiffRequest {
    pub name: String,
    /// The most differences to list, up to [`MAX_DIFFERENCE_COUNT`]. It can be 0.
    pub record_limit: u32,
    /// The list ends once its records have this many bytes.
    pub max_bytes: u32,
    pub max_value_bytes: Option<u32>,
}

/// The records from the fork points on, or from the first edits. Two records are equal if their keys,
/// values and headers are, wherever and whenever they were appended.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ContentDiff {
    pub name: String,
    pub parent_name: String,
    /// Pairs of equal records.
    pub equal_record_count: u64,
    /// Pairs of other records with the same key.
    pub changed_record_count: u64,
    /// The remaining records of the fork.
    pub added_record_count: u64,
    /// The remaining records of the parent.
    pub removed_record_count: u64,
    /// Whether the counts include differences that are not listed.
    pub is_truncated: bool,
    /// The changed, the added and then the removed records, each in partition and offset order.
    pub differences: Vec<RecordDifference>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RecordDifference {
    /// Null for a removed record.
    pub fork: Option<Record>,
    /// Null for an added record.
    pub parent: Option<Record>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QueryRequest {
    pub sql: String,
    /// The most rows to return, up to [`MAX_QUERY_ROW_COUNT`].
    pub row_limit: u32,
    /// The rows end before their JSON exceeds this size.
    pub max_bytes: u32,
    /// Whether an administrator also means the forks that it has not accepted, as in MCP.
    #[serde(default, with = "crate::json_only")]
    pub is_inspection: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct QueryResult {
    pub columns: Vec<String>,
    /// A cell is null, a number, a string, or `{"base64": ...}` for bytes that are no UTF-8.
    pub rows: Vec<Vec<serde_json::Value>>,
    /// Whether the result has further rows, which exceed `row_limit` or `max_bytes`.
    pub is_truncated: bool,
    /// How often `json_extract`, `->` or `->>` returned null because its operand is no JSON.
    pub invalid_json_count: u64,
    pub scanned_bytes: u64,
}
