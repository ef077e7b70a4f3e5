//! Validation of produced batches.

use bytes::Bytes;

use super::digest::ContentHasher;
use super::header::{
    ATTRIBUTES, COMPRESSION_MASK, CONTROL_FLAG, LAST_OFFSET_DELTA, MAX_TIMESTAMP,
    TRANSACTIONAL_FLAG, check_crc, seal_batch,
};
use super::{BATCH_HEADER_SIZE, BatchContent, BatchError, BatchHeader, Record, Records};

/// Checks one partition's `records` of a Produce request, so that no later slice, lookup or
/// read of the batch can fail.
///
/// `records` must be exactly one v2 batch with a correct CRC, outside any transaction, with at
/// least one record, dense offset deltas and the stated record count.
///
/// Returns `records` itself, or a corrected copy if the header's maximum timestamp differs from
/// the records' (sarama sends -1).
pub fn validate_batch(records: Bytes) -> Result<(BatchHeader, Bytes), BatchError> {
    validate_produced_batch(records).map(|(header, batch, _)| (header, batch))
}

/// Like [`validate_batch`], and also returns the digests of a batch that has a producer ID.
pub fn validate_produced_batch(
    records: Bytes,
) -> Result<(BatchHeader, Bytes, Option<BatchContent>), BatchError> {
    let validated = validate_and_visit_batch(records, |_| ())?;
    if validated.0.is_transactional { Err(BatchError::Transactional) } else { Ok(validated) }
}

/// Like [`validate_produced_batch`], but accepts the records of a transaction, and calls `visit` with
/// each record.
pub fn validate_and_visit_batch(
    records: Bytes,
    visit: impl FnMut(&Record),
) -> Result<(BatchHeader, Bytes, Option<BatchContent>), BatchError> {
    let header = BatchHeader::parse_exact(&records)?;
    check_crc(&records)?;
    check_header_fields(&header, &records)?;
    let (max_timestamp, content) =
        header.compression.with_decompressed(&records[BATCH_HEADER_SIZE..], |input| {
            check_records(&header, input, visit)
        })?;
    if max_timestamp == header.max_timestamp {
        return Ok((header, records, content));
    }
    let mut corrected = records.to_vec();
    MAX_TIMESTAMP.set(&mut corrected, max_timestamp);
    seal_batch(&mut corrected);
    Ok((BatchHeader { max_timestamp, ..header }, corrected.into(), content))
}

fn check_header_fields(header: &BatchHeader, batch: &[u8]) -> Result<(), BatchError> {
    let attributes = ATTRIBUTES.get(batch);
    if attributes & CONTROL_FLAG != 0 {
        return Err(BatchError::Transactional);
    }
    let last_offset_delta = LAST_OFFSET_DELTA.get(batch);
    let (field, value) = if attributes & !(COMPRESSION_MASK | TRANSACTIONAL_FLAG) != 0 {
        // The other flags (log append time, delete horizon) are a broker's to set.
        ("attributes", attributes.into())
    } else if header.record_count < 1 {
        ("record_count", header.record_count.into())
    } else if last_offset_delta != header.record_count - 1 {
        ("last_offset_delta", last_offset_delta.into())
    } else if header.is_transactional && header.producer_id < 0 {
        ("producer_id", header.producer_id)
    } else if header.producer_id >= 0 && header.producer_epoch < 0 {
        ("producer_epoch", header.producer_epoch.into())
    } else if header.producer_id >= 0 && header.base_sequence < 0 {
        ("base_sequence", header.base_sequence.into())
    } else {
        return Ok(());
    };
    Err(BatchError::InvalidHeaderField { field, value })
}

/// Returns the maximum timestamp and the digests of the records in `input`.
fn check_records(
    header: &BatchHeader,
    input: &[u8],
    mut visit: impl FnMut(&Record),
) -> Result<(i64, Option<BatchContent>), BatchError> {
    let mut hasher = ContentHasher::default();
    let mut index = 0;
    let mut max_timestamp = i64::MIN;
    let mut records = Records::new(&BatchHeader { base_offset: 0, ..*header }, None, input);
    while let Some(record) = records.next() {
        let record = record?;
        if record.offset != i64::from(index) {
            let reason = "offset delta differs from its index";
            return Err(BatchError::MalformedRecord { index, reason });
        }
        if record.timestamp.checked_sub(header.base_timestamp).is_none() {
            return Err(BatchError::MalformedRecord { index, reason: "invalid timestamp delta" });
        }
        max_timestamp = max_timestamp.max(record.timestamp);
        hasher.add_record(header, record.timestamp, records.last_content);
        visit(&record);
        index += 1;
    }
    if index != header.record_count {
        return Err(BatchError::RecordCountMismatch {
            expected: header.record_count,
            actual: index,
        });
    }
    Ok((max_timestamp, hasher.finish()))
}
