//! Batches that a link copies from another cluster.

use xxhash_rust::xxh3::Xxh3;

use super::header::{
    ATTRIBUTES, BASE_SEQUENCE, COMPRESSION_MASK, CONTROL_FLAG, LAST_OFFSET_DELTA,
    LOG_APPEND_TIME_FLAG, MAGIC, MAX_TIMESTAMP, PRODUCER_EPOCH, PRODUCER_ID, TRANSACTION_FLAGS,
    seal_batch,
};
use super::{BATCH_HEADER_SIZE, BatchError, Record, Records, StoredBatch, create_gap_batches};

/// The other attributes belong to the source's transactions and its compaction.
const COPIED_ATTRIBUTES: i16 = COMPRESSION_MASK | LOG_APPEND_TIME_FLAG;

impl Record<'_> {
    /// Covers the timestamp, key, value and headers. Checkpoints store it.
    pub fn compute_digest(&self) -> u64 {
        let mut hasher = Xxh3::new();
        hasher.update(&self.timestamp.to_le_bytes());
        let headers = self.headers.clone().flat_map(|header| [Some(header.key), header.value]);
        for field in [self.key, self.value].into_iter().chain(headers) {
            hasher.update(&field.map_or(-1, |bytes| bytes.len() as i64).to_le_bytes());
            hasher.update(field.unwrap_or_default());
        }
        hasher.digest()
    }
}

impl StoredBatch {
    pub fn is_transactional(&self) -> bool {
        ATTRIBUTES.get(&self.bytes) & TRANSACTION_FLAGS & !CONTROL_FLAG != 0
    }

    pub fn is_abort_marker(&self) -> Result<bool, BatchError> {
        if !self.is_control() {
            return Ok(false);
        }
        let header = self.parse_header()?;
        header.compression.with_decompressed(&self.bytes[BATCH_HEADER_SIZE..], |input| {
            let marker = Records::new(&header, None, input).next().transpose()?;
            // A marker's key is a version and a type.
            Ok(matches!(marker.and_then(|marker| marker.key), Some([_, _, 0, 0, ..])))
        })
    }

    /// Writes the batch without its producer, transaction and delete horizon, and with a new CRC.
    pub fn encode_copy(&self, output: &mut Vec<u8>) {
        let start = output.len();
        self.encode(output);
        let batch = &mut output[start..];
        ATTRIBUTES.set(batch, ATTRIBUTES.get(&self.bytes) & COPIED_ATTRIBUTES);
        PRODUCER_ID.set(batch, -1);
        PRODUCER_EPOCH.set(batch, -1);
        BASE_SEQUENCE.set(batch, -1);
        seal_batch(batch);
    }

    /// Checks that it is a gap batch, or a result of [`Self::encode_copy`] that ends at a record, so
    /// that no later slice, lookup or read can fail. It corrects a wrong maximum timestamp.
    ///
    /// Returns the offset and the digest of its last record.
    pub fn validate_copy(&mut self) -> Result<Option<(i64, u64)>, BatchError> {
        let header = self.parse_header()?;
        self.check_crc()?;
        let refuse_field = |field, value| Err(BatchError::InvalidHeaderField { field, value });
        let last_offset_delta = LAST_OFFSET_DELTA.get(&self.bytes);
        if !(0..i32::MAX).contains(&last_offset_delta) {
            return refuse_field("last_offset_delta", last_offset_delta.into());
        }
        // Forks and promotions add to offsets without overflow checks.
        if !(0..1 << 62).contains(&self.base_offset) {
            return refuse_field("base_offset", self.base_offset);
        }
        let offsets = self.base_offset..self.get_end_offset();
        let is_same_gap = |gap: Self| gap.bytes[MAGIC.0..] == self.bytes[MAGIC.0..];
        if self.is_control() && create_gap_batches(offsets.clone(), 0).all(is_same_gap) {
            return Ok(None);
        }
        let attributes = ATTRIBUTES.get(&self.bytes);
        if attributes & !COPIED_ATTRIBUTES != 0 {
            return refuse_field("attributes", attributes.into());
        }
        if header.producer_id != -1 {
            return refuse_field("producer_id", header.producer_id);
        }
        let check_records = |input: &[u8]| {
            let (mut index, mut max_timestamp, mut last) = (0, i64::MIN, None::<Record>);
            for record in Records::new(&header, self.get_log_append_time(), input) {
                let record = record?;
                let min_offset = last.map_or(offsets.start, |last| last.offset + 1);
                if !(min_offset..offsets.end).contains(&record.offset) {
                    let reason = "offset delta is out of order";
                    return Err(BatchError::MalformedRecord { index, reason });
                }
                max_timestamp = max_timestamp.max(record.timestamp);
                (index, last) = (index + 1, Some(record));
            }
            if index != header.record_count {
                let expected = header.record_count;
                return Err(BatchError::RecordCountMismatch { expected, actual: index });
            }
            let last = last.filter(|last| last.offset + 1 == offsets.end);
            let reason = "the batch's last offset has no record";
            let last = last.ok_or(BatchError::MalformedRecord { index, reason })?;
            Ok((max_timestamp, (last.offset, last.compute_digest())))
        };
        let payload = &self.bytes[BATCH_HEADER_SIZE..];
        let (max_timestamp, last_record) =
            header.compression.with_decompressed(payload, check_records)?;
        if max_timestamp != header.max_timestamp {
            let mut corrected = self.bytes.to_vec();
            MAX_TIMESTAMP.set(&mut corrected, max_timestamp);
            seal_batch(&mut corrected);
            self.bytes = corrected.into();
        }
        Ok(Some(last_record))
    }
}
