//! What a search needs to know to skip a block: a Bloom filter of its keys, and its time range.
//! See `journal/key-filters.md`.

use std::ops::RangeInclusive;

use forklog_kafka::records::{BatchError, StoredBatch};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// These two give one false positive in about 1,700 blocks.
const BITS_PER_KEY: usize = 16;
const PROBE_COUNT: u64 = 8;
/// A filter takes at most this fraction of its block, and is less selective if that limits it.
const BLOCK_LENGTH_DIVISOR: usize = 16;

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

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct BlockSummary {
    min_timestamp: i64,
    max_timestamp: i64,
    /// Empty if no record has a key.
    key_filter: Box<[u8]>,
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
    pub fn new(
        batches: impl Iterator<Item = Result<StoredBatch, BatchError>>,
    ) -> Result<Self, BatchError> {
        let (mut key_hashes, mut block_length) = (Vec::new(), 0);
        let (mut min_timestamp, mut max_timestamp) = (i64::MAX, i64::MIN);
        for batch in batches {
            let batch = batch?;
            block_length += batch.bytes.len();
            for record in batch.decode()?.iter() {
                let record = record?;
                key_hashes.extend(record.key.map(xxh3_64));
                min_timestamp = min_timestamp.min(record.timestamp);
                max_timestamp = max_timestamp.max(record.timestamp);
            }
        }
        key_hashes.sort_unstable();
        key_hashes.dedup();
        let length =
            (key_hashes.len() * BITS_PER_KEY / 8).min(block_length.div_ceil(BLOCK_LENGTH_DIVISOR));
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
