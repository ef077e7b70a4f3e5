//! Shapes the results of the tools to suit a model's context.

use std::time::{Duration, UNIX_EPOCH};

use base64::prelude::{BASE64_STANDARD, Engine};
use forklog_api::{
    AdminError, ContentDiff, DiffSide, ForkSummary, PageLimits, PartitionPromotion,
    PromotionReport, Record,
};
use rmcp::model::{CallToolResult, ContentBlock};
use serde::Serialize;
use serde_json::{Value, json};

use crate::error::ErrorBody;

/// The records of one result take about 6,000 to 10,000 tokens.
pub(super) const MAX_RESULT_BYTES: u32 = 24_000;
pub(super) const DEFAULT_VALUE_BYTES: u32 = 2000;
pub(super) const DEFAULT_RECORD_LIMIT: u32 = 20;
/// For a key, and for each part of a header.
const MAX_FIELD_BYTES: usize = 256;
const MAX_LISTED_COUNT: usize = 20;
const MAX_HEADER_COUNT: usize = 16;
/// The year 10000, which RFC 3339 cannot express.
const MAX_TIME_MS: u64 = 253_402_300_800_000;

pub(super) type ToolResult = Result<CallToolResult, ToolError>;

/// An error that the model gets as the tool's result, so that it can correct its call.
pub(super) struct ToolError(AdminError);

impl From<AdminError> for ToolError {
    fn from(error: AdminError) -> Self {
        Self(error)
    }
}

impl rmcp::model::IntoContents for ToolError {
    fn into_contents(self) -> Vec<ContentBlock> {
        vec![ContentBlock::text(json!(ErrorBody::from(self.0)).to_string())]
    }
}

pub(super) fn create_result(value: impl Serialize) -> ToolResult {
    Ok(CallToolResult::structured(json!(value)))
}

pub(super) fn create_limits(limit: Option<u32>, max_value_bytes: Option<u32>) -> PageLimits {
    PageLimits {
        record_count: limit.unwrap_or(DEFAULT_RECORD_LIMIT),
        byte_count: MAX_RESULT_BYTES,
        max_value_bytes: Some(max_value_bytes.unwrap_or(DEFAULT_VALUE_BYTES).min(MAX_RESULT_BYTES)),
    }
}

/// Models compare dates more reliably than epoch milliseconds.
fn render_time(time_ms: i64) -> Value {
    match u64::try_from(time_ms) {
        Ok(time_ms @ ..MAX_TIME_MS) => {
            let time = UNIX_EPOCH + Duration::from_millis(time_ms);
            humantime::format_rfc3339_millis(time).to_string().into()
        }
        _ => time_ms.into(),
    }
}

/// Text with control characters counts as binary, since JSON takes six bytes for each.
fn render_bytes(bytes: &[u8]) -> Value {
    let is_control = |byte: &u8| *byte < b' ' && !b"\t\n\r".contains(byte);
    match str::from_utf8(bytes) {
        Ok(text) if !bytes.iter().any(is_control) => text.into(),
        _ => json!({"base64": BASE64_STANDARD.encode(bytes)}),
    }
}

fn render_record(record: &Record) -> Value {
    let mut is_truncated = record.headers.len() > MAX_HEADER_COUNT;
    let mut render_field = |field: &[u8]| {
        is_truncated |= field.len() > MAX_FIELD_BYTES;
        render_bytes(&forklog_api::Blob::copy_prefix(field, MAX_FIELD_BYTES))
    };
    let mut result = json!({
        "partition": record.partition,
        "offset": record.offset,
        "time": render_time(record.timestamp_ms),
        "key": record.key.as_deref().map(&mut render_field),
        "value": record.value.as_deref().map(render_bytes),
    });
    if !record.headers.is_empty() {
        let headers = record.headers.iter().take(MAX_HEADER_COUNT);
        result["headers"] = headers
            .map(|h| json!([render_field(&h.key), h.value.as_deref().map(&mut render_field)]))
            .collect();
    }
    if record.value.as_ref().is_some_and(|value| value.len() < record.value_size as usize) {
        (result["value_size"], is_truncated) = (record.value_size.into(), true);
    }
    if is_truncated {
        result["is_truncated"] = true.into();
    }
    result
}

pub(super) fn render_records(records: &[Record]) -> Value {
    records.iter().map(render_record).collect()
}

pub(super) fn render_diff_side(side: &DiffSide) -> Value {
    let DiffSide { offset_count, end_offset, records, .. } = side;
    json!({
        "offset_count": offset_count,
        "record_count": offset_count,
        "end_offset": end_offset,
        "records": render_records(records),
    })
}

pub(super) fn render_content_diff(mut diff: ContentDiff) -> Value {
    let differences = std::mem::take(&mut diff.differences).into_iter().map(|pair| {
        let [fork, parent] = [pair.fork, pair.parent].map(|side| side.as_ref().map(render_record));
        json!({"fork": fork, "parent": parent})
    });
    let mut result = json!(diff);
    result["differences"] = differences.collect();
    result
}

pub(super) fn render_fork(fork: &ForkSummary) -> Value {
    json!({
        "name": fork.name,
        "parent": fork.parent_name,
        "owner": fork.owner,
        "mode": fork.mode,
        "is_stopped": fork.is_stopped,
        "partition_count": fork.partition_count,
        "expires_at": fork.expires_at_ms.map(render_time),
    })
}

pub(super) fn render_promotion(report: &PromotionReport) -> Value {
    let list_conflicts = |entry: &PartitionPromotion| -> Vec<_> {
        let conflicts = entry.conflicts.iter().take(MAX_LISTED_COUNT);
        conflicts.map(|c| json!({"partition": entry.partition, "key": render_bytes(&c.key), "parent_offset": c.parent_offset})).collect()
    };
    json!({
        "status": report.status,
        "message": report.message,
        "fork_id": report.fork_id,
        "promoted_record_count": report.promoted_record_count,
        "pending_record_count": report.pending_record_count,
        "skipped_record_count": report.skipped_record_count,
        "record_limits": report.record_limits,
        "conflict_count": report.conflict_count,
        "conflicts": Value::from_iter(report.partitions.iter().flat_map(list_conflicts).take(MAX_LISTED_COUNT)),
    })
}
