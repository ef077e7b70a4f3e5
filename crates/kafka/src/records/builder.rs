//! Encoding of new batches.

use bytes::{BufMut, Bytes, BytesMut};

use super::header::{
    ATTRIBUTES, BASE_SEQUENCE, BASE_TIMESTAMP, LEADER_EPOCH, MAGIC, MAGIC_V2, PRODUCER_EPOCH,
    PRODUCER_ID, TRANSACTIONAL_FLAG, seal_batch, set_record_summary,
};
use super::{BATCH_HEADER_SIZE, Compression, RecordHeader};
use crate::varint;

/// The fields by which a broker recognizes the retry of a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ProducerStamp {
    pub producer_id: i64,
    pub producer_epoch: i16,
    pub base_sequence: i32,
}

impl ProducerStamp {
    /// The stamp of a producer without idempotence.
    pub const NONE: Self = Self { producer_id: -1, producer_epoch: -1, base_sequence: -1 };
}

/// Builds one batch with base offset 0.
#[derive(Clone, Debug)]
pub struct BatchBuilder {
    /// Space for the header, then the uncompressed records.
    buffer: Vec<u8>,
    record_count: i32,
    last_offset_delta: i32,
    next_offset_delta: i32,
    base_timestamp: i64,
    max_timestamp: i64,
}

impl Default for BatchBuilder {
    fn default() -> Self {
        Self::with_capacity(0)
    }
}

impl BatchBuilder {
    pub fn new() -> Self {
        Self::default()
    }

    /// Reserves `capacity` bytes for records.
    pub fn with_capacity(capacity: usize) -> Self {
        let mut buffer = Vec::with_capacity(BATCH_HEADER_SIZE + capacity);
        buffer.resize(BATCH_HEADER_SIZE, 0);
        Self {
            buffer,
            record_count: 0,
            last_offset_delta: -1,
            next_offset_delta: 0,
            base_timestamp: -1,
            max_timestamp: -1,
        }
    }

    pub fn get_record_count(&self) -> i32 {
        self.record_count
    }

    pub fn is_empty(&self) -> bool {
        self.record_count == 0
    }

    /// Returns the size of the batch before compression, header included.
    pub fn get_size(&self) -> usize {
        self.buffer.len()
    }

    /// Whether every client decodes `timestamp` from its delta to the first record's. A negative
    /// timestamp means that there is none, and clients differ in how they add a delta to it.
    pub fn accepts_timestamp(&self, timestamp: i64) -> bool {
        self.is_empty()
            || timestamp == self.base_timestamp
            || timestamp.min(self.base_timestamp) >= 0
    }

    /// Leaves `count` offsets without a record before the next one. A broker refuses a produced batch
    /// with such a hole.
    ///
    /// # Panics
    /// If `count` is negative, or the batch would cover more than `i32::MAX` offsets.
    pub fn skip_offsets(&mut self, count: i32) {
        let is_valid = (0..i32::MAX - self.next_offset_delta).contains(&count);
        assert!(is_valid, "cannot skip {count} offsets at offset delta {}", self.next_offset_delta);
        self.next_offset_delta += count;
    }

    /// Whether an offset before the last record has no record.
    pub fn has_holes(&self) -> bool {
        self.last_offset_delta != self.record_count - 1
    }

    /// A broker can refuse the batch unless it [accepts](Self::accepts_timestamp) `timestamp`.
    pub fn append_record(
        &mut self,
        timestamp: i64,
        key: Option<&[u8]>,
        value: Option<&[u8]>,
        headers: &[RecordHeader<'_>],
    ) {
        self.append_record_from(timestamp, key, value, headers.iter().copied());
    }

    /// Like [`Self::append_record`], without a list of the headers in memory.
    #[inline]
    pub fn append_record_from<'a>(
        &mut self,
        timestamp: i64,
        key: Option<&[u8]>,
        value: Option<&[u8]>,
        headers: impl Iterator<Item = RecordHeader<'a>> + Clone,
    ) {
        if self.is_empty() {
            (self.base_timestamp, self.max_timestamp) = (timestamp, timestamp);
        }
        let timestamp_delta = timestamp.wrapping_sub(self.base_timestamp);
        let (header_count, headers_size) = headers.clone().fold((0, 0), |(count, size), header| {
            (count + 1, size + get_field_size(Some(header.key)) + get_field_size(header.value))
        });
        let size = 1
            + varint::get_signed_size(timestamp_delta)
            + varint::get_signed_size(self.next_offset_delta.into())
            + get_field_size(key)
            + get_field_size(value)
            + varint::get_signed_size(header_count)
            + headers_size;

        let output = &mut self.buffer;
        output.reserve(varint::get_signed_size(size as i64) + size);
        varint::put_signed(output, size as i64);
        output.put_u8(0); // attributes
        varint::put_signed(output, timestamp_delta);
        varint::put_signed(output, self.next_offset_delta.into());
        put_field(output, key);
        put_field(output, value);
        varint::put_signed(output, header_count);
        for header in headers {
            put_field(output, Some(header.key));
            put_field(output, header.value);
        }
        self.record_count += 1;
        self.last_offset_delta = self.next_offset_delta;
        self.next_offset_delta += 1;
        self.max_timestamp = self.max_timestamp.max(timestamp);
    }

    /// Returns the encoded batch. A broker refuses one without records.
    pub fn finish(self, compression: Compression, stamp: ProducerStamp) -> Bytes {
        let mut batch = self.buffer;
        if compression != Compression::None {
            let uncompressed = std::mem::replace(&mut batch, vec![0; BATCH_HEADER_SIZE]);
            compression.compress(&uncompressed[BATCH_HEADER_SIZE..], &mut batch);
        }
        LEADER_EPOCH.set(&mut batch, -1);
        MAGIC.set(&mut batch, MAGIC_V2);
        ATTRIBUTES.set(&mut batch, compression as i16);
        BASE_TIMESTAMP.set(&mut batch, self.base_timestamp);
        set_record_summary(
            &mut batch,
            self.record_count,
            self.last_offset_delta,
            self.max_timestamp,
        );
        write_stamp(&mut batch, stamp);
        batch.into()
    }
}

/// Replaces the producer fields of an encoded batch and recomputes its CRC. The batch is copied
/// only if `batch` is not its only reference.
///
/// # Panics
/// If `batch` is shorter than a header.
pub fn restamp_batch(batch: Bytes, stamp: ProducerStamp) -> Bytes {
    let mut batch = BytesMut::from(batch);
    if stamp.producer_id < 0 {
        let attributes = ATTRIBUTES.get(&batch) & !TRANSACTIONAL_FLAG;
        ATTRIBUTES.set(&mut batch, attributes);
    }
    write_stamp(&mut batch, stamp);
    batch.freeze()
}

/// Returns a copy of the encoded `batch` with the transactional flag.
pub fn mark_transactional(batch: &[u8]) -> Bytes {
    let mut marked = batch.to_vec();
    ATTRIBUTES.set(&mut marked, ATTRIBUTES.get(batch) | TRANSACTIONAL_FLAG);
    seal_batch(&mut marked);
    marked.into()
}

fn write_stamp(batch: &mut [u8], stamp: ProducerStamp) {
    PRODUCER_ID.set(batch, stamp.producer_id);
    PRODUCER_EPOCH.set(batch, stamp.producer_epoch);
    BASE_SEQUENCE.set(batch, stamp.base_sequence);
    seal_batch(batch);
}

fn get_field_size(field: Option<&[u8]>) -> usize {
    field.map_or(1, |bytes| varint::get_signed_size(bytes.len() as i64) + bytes.len())
}

fn put_field(output: &mut Vec<u8>, field: Option<&[u8]>) {
    varint::put_signed(output, field.map_or(-1, |bytes| bytes.len() as i64));
    output.extend_from_slice(field.unwrap_or_default());
}
