//! Changes to the records that a new fork inherits.

use serde::{Deserialize, Deserializer, Serialize};
use utoipa::ToSchema;

use crate::{Blob, Header};

/// Of one fork or branch.
pub const MAX_EDIT_COUNT: usize = 1000;
/// The encoded records of all edits of one fork or branch.
pub const MAX_EDIT_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum EditOperation {
    /// Shows `record` instead of the parent's.
    Replace,
    /// Shows `record` before the parent's, which raises the later offsets by 1.
    Insert,
    /// Leaves the offset without a record.
    Omit,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Edit {
    /// Required for a branch.
    pub topic: Option<String>,
    #[schema(maximum = 4294967295_u32)]
    pub partition: u32,
    /// The parent's offset, whatever other edits insert.
    #[schema(minimum = 0)]
    pub offset: i64,
    pub operation: EditOperation,
    /// Required, except for `omit`.
    pub record: Option<EditRecord>,
}

/// A replacement keeps the parent's value of each field that is missing. Null is a null key or value.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct EditRecord {
    #[serde(deserialize_with = "deserialize_present", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Blob>)]
    pub key: Option<Option<Blob>>,
    #[serde(deserialize_with = "deserialize_present", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Blob>)]
    pub value: Option<Option<Blob>>,
    pub headers: Option<Vec<Header>>,
    /// Epoch milliseconds. The default of an insertion is that of the record that follows it.
    #[schema(minimum = 0)]
    pub timestamp_ms: Option<i64>,
}

/// With `#[serde(default)]`, it distinguishes a null field from a missing one.
pub fn deserialize_present<'de, T: Deserialize<'de>, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<T>, D::Error> {
    T::deserialize(deserializer).map(Some)
}

/// The error message for `problem` in the edit with the zero-based `index`.
pub fn format_edit_error(index: usize, problem: impl std::fmt::Display) -> String {
    format!("edits[{index}]: {problem}")
}

/// The inverse of [`format_edit_error`].
pub fn parse_edit_error(message: &str) -> Option<(usize, &str)> {
    let (index, problem) = message.strip_prefix("edits[")?.split_once("]: ")?;
    Some((index.parse().ok()?, problem))
}
