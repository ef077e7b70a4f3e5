//! Batches that have an offset in a log.

use std::ops::Range;

use bytes::{BufMut, Bytes};

use super::header::{
    ATTRIBUTES, BASE_OFFSET, CONTROL_FLAG, LAST_OFFSET_DELTA, LEADER_EPOCH, LENGTH,
    LOG_APPEND_TIME_FLAG, MAGIC, MAX_TIMESTAMP, check_crc,
};
use super::{BATCH_HEADER_SIZE, BatchError, BatchHeader, Compression, Records};

/// A committed batch.
///
/// `bytes` is one whole batch. It still has the producer's base offset and leader epoch, because
/// it is shared with the Raft log; the other fields override them. The CRC covers neither.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredBatch {
    pub base_offset: i64,
    pub leader_epoch: i32,
    pub bytes: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RecordPosition {
    pub offset: i64,
    pub timestamp: i64,
}

impl StoredBatch {
    /// Takes the base offset and the leader epoch from the header.
    ///
    /// # Panics
    /// If `bytes` is shorter than a header. Use [`split_batches`] for unchecked input.
    pub fn from_encoded(bytes: Bytes) -> Self {
        Self { base_offset: BASE_OFFSET.get(&bytes), leader_epoch: LEADER_EPOCH.get(&bytes), bytes }
    }

    /// Returns the header, with this batch's base offset and leader epoch.
    pub fn parse_header(&self) -> Result<BatchHeader, BatchError> {
        let Self { base_offset, leader_epoch, .. } = *self;
        Ok(BatchHeader { base_offset, leader_epoch, ..BatchHeader::parse_exact(&self.bytes)? })
    }

    /// Returns the offset after the last record.
    pub fn get_end_offset(&self) -> i64 {
        self.base_offset.saturating_add(i64::from(LAST_OFFSET_DELTA.get(&self.bytes)) + 1)
    }

    pub fn get_max_timestamp(&self) -> i64 {
        MAX_TIMESTAMP.get(&self.bytes)
    }

    /// Whether it is a gap or a transaction marker, whose record is not a user's.
    pub fn is_control(&self) -> bool {
        ATTRIBUTES.get(&self.bytes) & CONTROL_FLAG != 0
    }

    pub fn check_crc(&self) -> Result<(), BatchError> {
        check_crc(&self.bytes)
    }

    /// Writes `bytes.len()` bytes: the batch as a consumer receives it.
    pub fn encode(&self, output: &mut impl BufMut) {
        let prefix_size = self.encode_prefix(output);
        output.put_slice(&self.bytes[prefix_size..]);
    }

    /// Writes the leading bytes that differ from `bytes`, and returns their number.
    pub(crate) fn encode_prefix(&self, output: &mut impl BufMut) -> usize {
        output.put_i64(self.base_offset);
        output.put_i32(LENGTH.get(&self.bytes));
        output.put_i32(self.leader_epoch);
        MAGIC.0
    }

    /// Returns the first record with an offset in `offsets` and a timestamp at or after `timestamp`.
    pub fn find_timestamp(
        &self,
        offsets: Range<i64>,
        timestamp: i64,
    ) -> Result<Option<RecordPosition>, BatchError> {
        let header = self.parse_header()?;
        let overlaps = offsets.start < self.get_end_offset() && self.base_offset < offsets.end;
        if !overlaps || header.max_timestamp < timestamp || self.is_control() {
            return Ok(None);
        }
        header.compression.with_decompressed(&self.bytes[BATCH_HEADER_SIZE..], |input| {
            for record in Records::new(&header, self.get_log_append_time(), input) {
                let record = record?;
                if offsets.contains(&record.offset) && record.timestamp >= timestamp {
                    let position =
                        RecordPosition { offset: record.offset, timestamp: record.timestamp };
                    return Ok(Some(position));
                }
            }
            Ok(None)
        })
    }

    /// Decompresses the records; an uncompressed batch is not copied. It does not check the CRC.
    pub fn decode(&self) -> Result<DecodedBatch, BatchError> {
        self.decode_within(super::MAX_DECOMPRESSED_BATCH_SIZE)
    }

    /// Fails with [`BatchError::TooLarge`] if decompression would allocate more than `max_size` bytes.
    pub fn decode_within(&self, max_size: usize) -> Result<DecodedBatch, BatchError> {
        let header = self.parse_header()?;
        let payload = self.bytes.slice(BATCH_HEADER_SIZE..);
        let records = match header.compression {
            Compression::None => payload,
            codec => codec.with_decompressed_within(&payload, max_size, |input| {
                Ok(Bytes::copy_from_slice(input))
            })?,
        };
        let (is_control, log_append_time) = (self.is_control(), self.get_log_append_time());
        Ok(DecodedBatch { header, is_control, log_append_time, records })
    }

    /// The timestamp of all records, if a broker has stamped the batch.
    pub fn get_log_append_time(&self) -> Option<i64> {
        (ATTRIBUTES.get(&self.bytes) & LOG_APPEND_TIME_FLAG != 0).then(|| self.get_max_timestamp())
    }
}

/// A batch whose records are decompressed.
#[derive(Clone, Debug)]
pub struct DecodedBatch {
    pub header: BatchHeader,
    is_control: bool,
    log_append_time: Option<i64>,
    records: Bytes,
}

impl DecodedBatch {
    /// Iterates over the users' records, of which a control batch has none. Their offsets can have
    /// holes, so continue a read at [`StoredBatch::get_end_offset`].
    pub fn iter(&self) -> Records<'_> {
        let input = if self.is_control { &[] } else { &self.records[..] };
        Records::new(&self.header, self.log_append_time, input)
    }

    /// Gives the records their producer's timestamps, also in a batch with `LogAppendTime`.
    pub fn with_create_times(self) -> Self {
        Self { log_append_time: None, ..self }
    }

    /// The bytes of the records after decompression.
    pub fn get_size(&self) -> usize {
        self.records.len()
    }
}

/// Splits concatenated batches without copying them or checking their CRCs. It ignores a partial
/// last batch, which a Fetch response can have, and ends after the first error.
pub fn split_batches(mut bytes: Bytes) -> impl Iterator<Item = Result<StoredBatch, BatchError>> {
    std::iter::from_fn(move || match BatchHeader::parse(&bytes) {
        Ok(header) if header.size <= bytes.len() => {
            Some(Ok(StoredBatch::from_encoded(bytes.split_to(header.size))))
        }
        Ok(_) | Err(BatchError::Truncated { .. }) => None,
        Err(error) => {
            bytes.clear();
            Some(Err(error))
        }
    })
}
