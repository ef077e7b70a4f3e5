//! Builds the batches of a base from the surviving records. Each batch starts at its predecessor's end
//! and ends at a record, so a fetch at any offset returns a record at or after it.

use std::iter::Peekable;

use bytes::Bytes;
use forklog_core::catalog::TopicConfig;
use forklog_kafka::records::{
    BatchBuilder, BatchError, Compression, MAX_GAP_LENGTH, ProducerStamp, Record, StoredBatch,
    create_gap_batches, restamp_batch, stamp_append_time,
};

/// A batch of several records has about this size at most, before compression.
const BATCH_BYTES: usize = 64 << 10;
/// From this size, a batch whose records all survive is copied without decompression.
const MIN_COPIED_BYTES: usize = 8 << 10;
/// From this size it is also copied after a hole, and with its own codec.
const LARGE_BATCH_BYTES: usize = 1 << 20;
/// Records share a batch only if they were appended in the same interval of 1% of `retention.ms`,
/// within these bounds, since a batch expires with its last record.
const MIN_INTERVAL_MS: i64 = 1000;
const MAX_INTERVAL_MS: i64 = 3_600_000;

/// What the records of one batch have in common.
#[derive(Clone, Copy, Default, PartialEq)]
struct BatchKind {
    compression: Compression,
    log_append_time_ms: Option<i64>,
    interval_index: i64,
}

pub(super) struct Rewriter<I: Iterator<Item = u64>> {
    survivors: Peekable<I>,
    compression: Option<Compression>,
    max_batch_bytes: usize,
    interval_ms: i64,
    builder: BatchBuilder,
    kind: BatchKind,
    /// The first offset of `builder`.
    base_offset: i64,
    /// The offset after its last record.
    next_offset: i64,
    append_time_ms: i64,
    /// The append time of the latest input batch, with or without survivors.
    input_time_ms: i64,
    /// Finished batches, with their append times.
    pub output: Vec<(StoredBatch, i64)>,
}

impl<I: Iterator<Item = u64>> Rewriter<I> {
    /// `survivors` are ascending offsets, from `start_offset`.
    pub fn new(survivors: I, start_offset: i64, config: &TopicConfig) -> Self {
        let interval_ms = config.get_retention_ms().unwrap_or(i64::MAX) / 100;
        Self {
            survivors: survivors.peekable(),
            compression: config.get_compression(),
            max_batch_bytes: BATCH_BYTES.min(config.max_batch_bytes.unwrap_or(u32::MAX) as usize),
            interval_ms: interval_ms.clamp(MIN_INTERVAL_MS, MAX_INTERVAL_MS),
            builder: BatchBuilder::new(),
            kind: BatchKind::default(),
            base_offset: start_offset,
            next_offset: start_offset,
            append_time_ms: 0,
            input_time_ms: 0,
            output: Vec::new(),
        }
    }

    fn push_batch(&mut self, bytes: Bytes) {
        let batch = StoredBatch { base_offset: self.base_offset, leader_epoch: 0, bytes };
        (self.base_offset, self.next_offset) = (batch.get_end_offset(), batch.get_end_offset());
        self.output.push((batch, self.append_time_ms));
    }

    /// Finishes the open batch, and covers the offsets from its end to `end_offset` with gaps.
    pub fn flush_to(&mut self, end_offset: i64) {
        if !self.builder.is_empty() {
            let next_builder =
                BatchBuilder::with_capacity(self.builder.get_size().min(BATCH_BYTES));
            let builder = std::mem::replace(&mut self.builder, next_builder);
            let bytes = builder.finish(self.kind.compression, ProducerStamp::NONE);
            self.push_batch(
                self.kind.log_append_time_ms.into_iter().fold(bytes, stamp_append_time),
            );
        }
        for gap in create_gap_batches(self.base_offset..end_offset, 0) {
            // A consumer's offset in the gap must stay in range until the replaced records expire.
            self.append_time_ms = self.input_time_ms;
            self.push_batch(gap.bytes);
        }
    }

    fn add_record(&mut self, record: Record, mut kind: BatchKind, append_time_ms: i64) {
        let Record { offset, timestamp, key, value, headers } = record;
        let get_length = |field: Option<&[u8]>| field.map_or(0, <[u8]>::len);
        let header_lengths =
            headers.clone().map(|header| header.key.len() + get_length(header.value));
        let size = get_length(key) + get_length(value) + header_lengths.sum::<usize>();
        // In another codec, a large record could exceed the limit of a batch.
        if size < LARGE_BATCH_BYTES {
            kind.compression = self.compression.unwrap_or(kind.compression);
        }
        if offset - self.base_offset >= MAX_GAP_LENGTH - 1 {
            self.flush_to(offset);
        } else if kind != self.kind
            || self.builder.get_size() + size > self.max_batch_bytes
            || !self.builder.accepts_timestamp(timestamp)
        {
            self.flush_to(self.next_offset);
        }
        self.builder.skip_offsets((offset - self.next_offset) as i32);
        self.builder.append_record_from(timestamp, key, value, headers);
        (self.kind, self.next_offset) = (kind, offset + 1);
        self.append_time_ms = self.append_time_ms.max(append_time_ms);
    }

    /// Batches are added in order. Returns the bytes that it has decoded.
    pub fn add_batch(&mut self, batch: StoredBatch, time_ms: i64) -> Result<usize, BatchError> {
        self.input_time_ms = self.input_time_ms.max(time_ms);
        // Retention has deleted the survivors below the batch.
        while self.survivors.next_if(|&offset| offset < batch.base_offset as u64).is_some() {}
        let end_offset = batch.get_end_offset() as u64;
        let take_offset = || self.survivors.next_if(|&offset| offset < end_offset);
        let offsets = Vec::from_iter(std::iter::from_fn(take_offset));
        if offsets.is_empty() {
            return Ok(0);
        }
        // A new CRC must not hide corruption of the source.
        batch.check_crc()?;
        let header = batch.parse_header()?;
        let is_unchanged = header.size >= MIN_COPIED_BYTES
            && header.base_offset == self.next_offset
            && self.compression.is_none_or(|codec| codec == header.compression);
        let is_large = header.size >= LARGE_BATCH_BYTES && header.base_offset >= self.next_offset;
        if offsets.len() == header.record_count as usize && (is_unchanged || is_large) {
            self.flush_to(header.base_offset);
            self.append_time_ms = self.append_time_ms.max(time_ms);
            self.push_batch(restamp_batch(batch.bytes, ProducerStamp::NONE));
            return Ok(0);
        }
        let kind = BatchKind {
            compression: header.compression,
            log_append_time_ms: batch.get_log_append_time(),
            interval_index: time_ms / self.interval_ms,
        };
        let (decoded, mut offsets) = (batch.decode()?, offsets.into_iter().peekable());
        for record in decoded.iter() {
            let record = record?;
            if offsets.next_if_eq(&(record.offset as u64)).is_some() {
                self.add_record(record, kind, time_ms);
            }
        }
        Ok(decoded.get_size())
    }
}
