//! Merges consecutive small batches into large ones with the same records at the same offsets. See
//! `journal/decisions/compact-history.md`.

use std::cell::RefCell;
use std::io::Write;
use std::ops::Range;

use bytes::Bytes;
use zstd::bulk::Compressor;

use super::header::{ATTRIBUTES, BASE_OFFSET, COMPRESSION_MASK, LEADER_EPOCH, seal_batch};
use super::{
    BATCH_HEADER_SIZE, BatchBuilder, Compression, DecodedBatch, ProducerStamp, StoredBatch,
    split_batches,
};

/// Marks a merged batch inside a node. A Fetch response replaces every batch's epoch.
const MERGED_LEADER_EPOCH: i32 = -2;
/// A batch that has its codec already gains too little from this size or record count on.
const LARGE_BATCH_SIZE: usize = 16 << 10;
const LARGE_RECORD_COUNT: i32 = 64;
/// Before compression. The batch that reaches it is the last one of a merged batch.
const TARGET_MERGED_SIZE: usize = 256 << 10;
/// These two bound the work of decompression.
const MAX_EXPANSION_FACTOR: usize = 32;
const MAX_DECODED_SIZE: usize = 2 << 20;
/// Between the first timestamp of a merged batch and any other, so that each delta fits in 32 bits.
const MAX_TIMESTAMP_DISTANCE: u64 = i32::MAX as u64;
const ZSTD_LEVEL: i32 = 1;

thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> =
        RefCell::new(Compressor::new(ZSTD_LEVEL).expect("the level is valid"));
}

impl StoredBatch {
    /// Whether it is a result of [`merge_batches`], or a slice of one. No producer has sent it.
    pub fn is_merged(&self) -> bool {
        self.leader_epoch == MERGED_LEADER_EPOCH
    }
}

/// Like [`Compression::compress`] at the codec's fastest level, since a reader can be waiting.
fn compress_quickly(codec: Compression, records: &[u8], output: &mut Vec<u8>) {
    const INFALLIBLE: &str = "compression into memory succeeds";
    match codec {
        Compression::Gzip => {
            let mut encoder = flate2::write::GzEncoder::new(output, flate2::Compression::fast());
            encoder.write_all(records).and_then(|()| encoder.try_finish()).expect(INFALLIBLE);
        }
        Compression::Zstd => {
            output.extend(
                COMPRESSOR.with_borrow_mut(|zstd| zstd.compress(records)).expect(INFALLIBLE),
            );
        }
        _ => codec.compress(records, output),
    }
}

/// A batch whose records can move to another batch without a change that a consumer sees.
struct Candidate {
    records: DecodedBatch,
    /// That of the merged batch.
    codec: Compression,
    min_timestamp: i64,
}

impl Candidate {
    /// Any attribute besides the codec keeps a batch whole: those of transactions, control batches,
    /// log append times and delete horizons.
    fn from_batch(batch: &StoredBatch, codec: Option<Compression>) -> Option<Self> {
        let (header, size) = (batch.parse_header().ok()?, batch.bytes.len());
        let codec = codec.unwrap_or(header.compression);
        let is_large = size >= LARGE_BATCH_SIZE || header.record_count >= LARGE_RECORD_COUNT;
        if ATTRIBUTES.get(&batch.bytes) & !COMPRESSION_MASK != 0
            || is_large && codec == header.compression
        {
            return None;
        }
        // A new CRC must not hide corruption of the source.
        batch.check_crc().ok()?;
        let records =
            batch.decode_within((size * MAX_EXPANSION_FACTOR).min(MAX_DECODED_SIZE)).ok()?;
        let (mut end_offset, mut min_timestamp, mut max_timestamp) =
            (batch.base_offset, i64::MAX, i64::MIN);
        for record in records.iter() {
            let record = record.ok().filter(|record| record.offset >= end_offset)?;
            end_offset = record.offset.checked_add(1)?;
            min_timestamp = min_timestamp.min(record.timestamp);
            max_timestamp = max_timestamp.max(record.timestamp);
        }
        // Clients differ in how they add a delta to a negative timestamp, which means that there is none.
        let is_regular = end_offset == batch.get_end_offset()
            && end_offset.abs_diff(batch.base_offset) < i32::MAX as u64
            && max_timestamp == header.max_timestamp
            && (0..=max_timestamp).contains(&min_timestamp)
            && max_timestamp.abs_diff(min_timestamp) <= MAX_TIMESTAMP_DISTANCE;
        is_regular.then_some(Self { records, codec, min_timestamp })
    }
}

struct MergedBatch {
    builder: BatchBuilder,
    codec: Compression,
    offsets: Range<i64>,
    base_timestamp: Option<i64>,
    /// Where its sources are in the input.
    positions: Range<usize>,
}

impl MergedBatch {
    fn accepts_batch(&self, batch: &StoredBatch, candidate: &Candidate) -> bool {
        let is_near = |timestamp: i64| {
            self.base_timestamp
                .is_none_or(|base| base.abs_diff(timestamp) <= MAX_TIMESTAMP_DISTANCE)
        };
        candidate.codec == self.codec
            && batch.base_offset == self.offsets.end
            && batch.get_end_offset().abs_diff(self.offsets.start) < i32::MAX as u64
            && self.builder.get_size() < TARGET_MERGED_SIZE
            && is_near(candidate.min_timestamp)
            && is_near(batch.get_max_timestamp())
    }

    fn add_batch(&mut self, Candidate { records, .. }: &Candidate) {
        for record in records.iter() {
            let record = record.expect("a candidate's records were parsed before");
            self.builder.skip_offsets((record.offset - self.offsets.end) as i32);
            self.builder.append_record_from(
                record.timestamp,
                record.key,
                record.value,
                record.headers,
            );
            self.base_timestamp.get_or_insert(record.timestamp);
            self.offsets.end = record.offset + 1;
        }
        self.positions.end += records.header.size;
    }

    /// Appends the sources instead if they are no longer.
    fn encode(self, input: &[u8], output: &mut Vec<u8>) {
        let (start, plain) =
            (output.len(), self.builder.finish(Compression::None, ProducerStamp::NONE));
        output.extend_from_slice(&plain[..BATCH_HEADER_SIZE]);
        compress_quickly(self.codec, &plain[BATCH_HEADER_SIZE..], output);
        let batch = &mut output[start..];
        if batch.len() >= self.positions.len() {
            output.truncate(start);
            return output.extend_from_slice(&input[self.positions]);
        }
        BASE_OFFSET.set(batch, self.offsets.start);
        LEADER_EPOCH.set(batch, MERGED_LEADER_EPOCH);
        if self.codec != Compression::None {
            ATTRIBUTES.set(batch, self.codec as i16);
            seal_batch(batch);
        }
    }
}

/// Returns the concatenated batches of `input` in at most as many bytes. Each record keeps its offset,
/// timestamp, key, value and headers, but a merged batch has no producer ID. It has `codec`, or else
/// the one that all its sources had. A batch that cannot be merged, or is malformed, stays unchanged.
pub fn merge_batches(input: &Bytes, codec: Option<Compression>) -> Bytes {
    let (mut output, mut position, mut open) =
        (Vec::with_capacity(input.len()), 0, None::<MergedBatch>);
    for batch in split_batches(input.clone()).map_while(Result::ok) {
        let candidate = Candidate::from_batch(&batch, codec);
        let is_complete = |merged: &mut MergedBatch| {
            candidate.as_ref().is_none_or(|candidate| !merged.accepts_batch(&batch, candidate))
        };
        if let Some(merged) = open.take_if(is_complete) {
            merged.encode(input, &mut output);
        }
        match candidate {
            Some(candidate) => {
                let start_batch = || MergedBatch {
                    builder: BatchBuilder::with_capacity(input.len() - position),
                    codec: candidate.codec,
                    offsets: batch.base_offset..batch.base_offset,
                    base_timestamp: None,
                    positions: position..position,
                };
                open.get_or_insert_with(start_batch).add_batch(&candidate);
            }
            None => output.extend_from_slice(&batch.bytes),
        }
        position += batch.bytes.len();
    }
    if let Some(merged) = open {
        merged.encode(input, &mut output);
    }
    output.extend_from_slice(&input[position..]);
    output.into_boxed_slice().into()
}
