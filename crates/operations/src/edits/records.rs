//! Builds the batch of an edit. The fields that it lacks come from the parent's record.

use std::ops::Range;

use bytes::Bytes;
use forklog_api::{Edit, EditOperation, EditRecord, MAX_EDIT_BYTES, NewRecord, PageLimits, Record};
use forklog_cluster::Result;
use forklog_cluster::protocol::{Filter, Scan};
use forklog_kafka::protocol::ResponseError;
use forklog_kafka::records::create_gap_batches;

use super::{IndexedEdit, create_edit_error};
use crate::records::{MAX_SCAN_BYTES, TargetReader, build_batch};

/// Edits within this many offsets share their reads, each of which can decompress a large batch.
pub(super) const READ_AHEAD_LENGTH: i64 = 256;

/// Reads the parent's records for consecutive edits of one partition.
pub(super) struct OriginalReader<'a> {
    parent: TargetReader<'a>,
    /// Above the last edit's offset.
    read_ahead_end: i64,
    /// The offsets and the records of the last page without values, and of the last with them.
    pages: [(Range<i64>, Vec<Record>); 2],
}

impl<'a> OriginalReader<'a> {
    pub fn new(parent: TargetReader<'a>, read_ahead_end: i64) -> Self {
        Self { parent, read_ahead_end, pages: Default::default() }
    }
}

/// Returns the parent's first record in `offsets`, whose value is empty unless `needs_value`.
async fn read_first_record(
    OriginalReader { parent, read_ahead_end, pages }: &mut OriginalReader<'_>,
    (index, edit): IndexedEdit<'_>,
    mut offsets: Range<i64>,
    needs_value: bool,
) -> Result<Option<Record>> {
    let max_value_bytes = (!needs_value).then_some(0);
    let (page_offsets, records) = &mut pages[usize::from(needs_value)];
    while !offsets.is_empty() {
        if page_offsets.contains(&offsets.start) {
            if let Some(record) = records.iter().find(|record| offsets.contains(&record.offset)) {
                return Ok(Some(record.clone()));
            }
            offsets.start = page_offsets.end;
            continue;
        }
        let record_count = (*read_ahead_end - offsets.start).clamp(1, READ_AHEAD_LENGTH) as u32;
        let scan = Scan {
            offset: Some(offsets.start),
            end_offset: Some(offsets.end.max(*read_ahead_end)),
            filter: Filter::ALL,
            limits: PageLimits { record_count, byte_count: MAX_EDIT_BYTES as u32, max_value_bytes },
            max_scan_bytes: MAX_SCAN_BYTES,
            is_own_only: false,
        };
        let page =
            parent.scan_partition(edit.partition, scan).await.map_err(|error| {
                match error.is(ResponseError::OffsetOutOfRange) {
                    true => create_edit_error(index, error.message),
                    false => error,
                }
            })?;
        (*page_offsets, *records) = (offsets.start..page.next_offset, page.records);
        if page_offsets.is_empty() && offsets.start >= page.end_offset {
            let problem = format!(
                "it needs the record at offset {} of partition {}, which an open transaction hides; repeat the request after that transaction",
                offsets.start, edit.partition
            );
            return Err(create_edit_error(index, problem));
        }
    }
    Ok(None)
}

async fn complete_replacement(
    parent: &mut OriginalReader<'_>,
    (index, edit): IndexedEdit<'_>,
    mut fields: EditRecord,
) -> Result<EditRecord> {
    let EditRecord { key, value, headers, timestamp_ms } = &mut fields;
    let Edit { partition, offset, .. } = *edit;
    let read = read_first_record(parent, (index, edit), offset..offset + 1, value.is_none());
    let problem = match read.await? {
        None => format!("offset {offset} of partition {partition} has no record to replace"),
        Some(original) if original.is_placeholder() => format!(
            "the record to replace exceeds {MAX_EDIT_BYTES} bytes; omit it, and insert another"
        ),
        Some(original) => {
            key.get_or_insert(original.key);
            value.get_or_insert(original.value);
            headers.get_or_insert(original.headers);
            timestamp_ms.get_or_insert(original.timestamp_ms);
            return Ok(fields);
        }
    };
    Err(create_edit_error(index, problem))
}

/// The timestamp of the record that follows an insertion, or else of the one that precedes it.
async fn find_adjacent_timestamp(
    parent: &mut OriginalReader<'_>,
    (index, edit): IndexedEdit<'_>,
    inherited: Range<i64>,
) -> Result<Option<i64>> {
    let mut find_record =
        async |offsets| read_first_record(parent, (index, edit), offsets, false).await;
    if let Some(record) = find_record(edit.offset..inherited.end).await? {
        return Ok(Some(record.timestamp_ms));
    }
    // An offset need not have a record. The window doubles until it has one, and then halves.
    let (mut offsets, mut length, mut previous) = (inherited.start..edit.offset, 1, None);
    while !offsets.is_empty() {
        let start = match previous {
            Some(_) => offsets.start.midpoint(offsets.end),
            None => offsets.start.max(offsets.end - length),
        };
        match find_record(start..offsets.end).await? {
            Some(record) => (offsets.start, previous) = (record.offset + 1, Some(record)),
            None => (offsets.end, length) = (start, length.saturating_mul(2)),
        }
    }
    Ok(previous.map(|record| record.timestamp_ms))
}

/// Returns a batch of one offset. The fork inherits the offsets `inherited` of the edit's partition.
pub(super) async fn build_edit_batch(
    parent: &mut OriginalReader<'_>,
    (index, edit): IndexedEdit<'_>,
    inherited: Range<i64>,
    now_ms: i64,
) -> Result<Bytes> {
    let Some(mut fields) = edit.record.clone() else {
        return Ok(create_gap_batches(0..1, 0).next().expect("the range is not empty").bytes);
    };
    if edit.operation == EditOperation::Replace {
        fields = complete_replacement(parent, (index, edit), fields).await?;
    } else if fields.timestamp_ms.is_none() {
        fields.timestamp_ms = find_adjacent_timestamp(parent, (index, edit), inherited).await?;
    }
    let record = NewRecord {
        key: fields.key.flatten(),
        value: fields.value.flatten(),
        headers: fields.headers.unwrap_or_default(),
        timestamp_ms: fields.timestamp_ms,
    };
    Ok(build_batch([&record], now_ms))
}
