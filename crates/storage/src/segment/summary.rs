//! What a search needs to know to skip a block: a Bloom filter of its keys, and its time range.
//! A flush stores it in the index if that is cheap. Otherwise it is built as fork work: for the
//! summary file, or by the first search. See `journal/decisions/key-filters.md`.

use std::ops::RangeInclusive;

use bytes::Bytes;
use forklog_kafka::records::{BatchError, Compression, StoredBatch, split_batches};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::ChunkBatch;

/// These two give one false positive in about 1,700 blocks.
const BITS_PER_KEY: usize = 16;
const PROBE_COUNT: u64 = 8;
/// A filter takes at most this fraction of its block, and is less selective if that limits it.
const BUILT_FILTER_DIVISOR: usize = 16;
/// The same in the index, which production's cold reads load too. A flush summarizes only blocks
/// whose mean record has this many bytes, so that each key gets at least 8 bits.
const STORED_FILTER_DIVISOR: usize = 128;
/// A shorter block, such as most tails of forks, costs no more to read than its index.
pub(super) const MIN_SUMMARIZED_LENGTH: usize = 16 << 10;

/// The records that a search looks for.
pub struct BlockQuery {
    key_hash: Option<u64>,
    timestamps: RangeInclusive<i64>,
}

impl BlockQuery {
    pub fn new(key: Option<&[u8]>, timestamps: RangeInclusive<i64>) -> Self {
        Self { key_hash: key.map(xxh3_64), timestamps }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct BlockSummary {
    min_timestamp: i64,
    max_timestamp: i64,
    /// Empty if no record has a key.
    key_filter: Box<[u8]>,
}

pub(super) fn count_batch_bytes(batches: &[ChunkBatch]) -> usize {
    batches.iter().map(|entry| entry.batch.bytes.len()).sum()
}

/// Returns the byte index and the mask of each bit of a key.
fn iter_probes(key_hash: u64, filter_length: usize) -> impl Iterator<Item = (usize, u8)> {
    (0..PROBE_COUNT).map(move |index| {
        let hash = key_hash.wrapping_add(index.wrapping_mul(key_hash.rotate_left(32) | 1));
        let bit = ((u128::from(hash) * (8 * filter_length as u128)) >> 64) as usize;
        (bit / 8, 1 << (bit % 8))
    })
}

impl BlockSummary {
    /// False where a flush would decompress, or spend much for each byte.
    pub fn is_cheap(batches: &[ChunkBatch]) -> bool {
        let block_length = count_batch_bytes(batches);
        let count_records = |ChunkBatch { batch, .. }: &ChunkBatch| {
            let header = batch.parse_header().ok()?;
            (header.compression == Compression::None).then_some(header.record_count as usize)
        };
        block_length >= MIN_SUMMARIZED_LENGTH
            && (batches.iter().map(count_records).sum::<Option<usize>>())
                .is_some_and(|record_count| record_count <= block_length / STORED_FILTER_DIVISOR)
    }

    pub fn create_if_cheap(batches: &[ChunkBatch], block_length: usize) -> Option<Self> {
        let batches = Self::is_cheap(batches).then_some(batches)?;
        let batches = batches.iter().map(|entry| Ok(entry.batch.clone()));
        Self::new(batches, block_length / STORED_FILTER_DIVISOR, &mut { usize::MAX }).ok()
    }

    /// Subtracts the size of the records from `remaining_bytes`. Once that is 0, the summary matches
    /// every query.
    pub fn from_block(block: Bytes, remaining_bytes: &mut usize) -> Result<Self, BatchError> {
        let max_length = block.len().div_ceil(BUILT_FILTER_DIVISOR);
        Self::new(split_batches(block), max_length, remaining_bytes)
    }

    fn new(
        batches: impl Iterator<Item = Result<StoredBatch, BatchError>>,
        max_length: usize,
        remaining_bytes: &mut usize,
    ) -> Result<Self, BatchError> {
        let mut key_hashes = Vec::new();
        let (mut min_timestamp, mut max_timestamp) = (i64::MAX, i64::MIN);
        for batch in batches {
            if *remaining_bytes == 0 {
                let (min_timestamp, max_timestamp) = (i64::MIN, i64::MAX);
                return Ok(Self { min_timestamp, max_timestamp, key_filter: [u8::MAX].into() });
            }
            let batch = batch?.decode()?;
            *remaining_bytes = remaining_bytes.saturating_sub(batch.get_size());
            for record in batch.iter() {
                let record = record?;
                key_hashes.extend(record.key.map(xxh3_64));
                min_timestamp = min_timestamp.min(record.timestamp);
                max_timestamp = max_timestamp.max(record.timestamp);
            }
        }
        key_hashes.sort_unstable();
        key_hashes.dedup();
        let length = (key_hashes.len() * BITS_PER_KEY / 8).min(max_length);
        let mut key_filter = vec![0; length].into_boxed_slice();
        for (index, mask) in key_hashes.into_iter().flat_map(|hash| iter_probes(hash, length)) {
            key_filter[index] |= mask;
        }
        Ok(Self { min_timestamp, max_timestamp, key_filter })
    }

    pub fn may_match(&self, query: &BlockQuery) -> bool {
        let has_bit =
            |(index, mask)| self.key_filter.get(index).is_some_and(|byte: &u8| byte & mask != 0);
        self.min_timestamp <= *query.timestamps.end()
            && self.max_timestamp >= *query.timestamps.start()
            && query
                .key_hash
                .is_none_or(|hash| iter_probes(hash, self.key_filter.len()).all(has_bit))
    }

    pub fn get_heap_size(&self) -> usize {
        self.key_filter.len()
    }
}
