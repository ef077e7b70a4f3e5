//! What a search needs to know to skip a block: a Bloom filter of its keys, and its time range.
//! The first search builds it, as fork work, and a cache keeps it. See `journal/key-filters.md`.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use bytes::Bytes;
use forklog_kafka::records::{BatchError, split_batches};
use xxhash_rust::xxh3::xxh3_64;

use super::cache::{WeightedCache, create_cache};
use super::reader::CachedReader;
use super::{ChunkId, ReadClass, SegmentError};

/// These two give one false positive in about 1,700 blocks.
const BITS_PER_KEY: usize = 16;
const PROBE_COUNT: u64 = 8;
/// A filter takes at most this fraction of its block, and is less selective if that limits it.
const BLOCK_LENGTH_DIVISOR: usize = 16;
/// The cache has this fraction of the replay cache's capacity, in addition to it.
const CACHE_DIVISOR: u64 = 8;
const ENTRY_OVERHEAD_BYTES: usize = 128;
/// Once a part's records have this many bytes after decompression, its remaining blocks get a
/// summary that matches every query.
const MAX_DECODED_PART_BYTES: usize = 32 << 20;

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

pub(super) struct BlockSummary {
    offsets: Range<i64>,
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
    /// Subtracts the size of the records from `remaining_bytes`.
    fn new(
        offsets: Range<i64>,
        block: Bytes,
        remaining_bytes: &mut usize,
    ) -> Result<Self, BatchError> {
        let (mut key_hashes, max_length) = (Vec::new(), block.len().div_ceil(BLOCK_LENGTH_DIVISOR));
        let (mut min_timestamp, mut max_timestamp) = (i64::MAX, i64::MIN);
        for batch in split_batches(block) {
            if *remaining_bytes == 0 {
                let (min_timestamp, max_timestamp) = (i64::MIN, i64::MAX);
                return Ok(Self {
                    offsets,
                    min_timestamp,
                    max_timestamp,
                    key_filter: [u8::MAX].into(),
                });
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
        Ok(Self { offsets, min_timestamp, max_timestamp, key_filter })
    }

    /// Returns the block's offsets, if it may have a record for `query`.
    pub fn select_offsets(&self, query: &BlockQuery) -> Option<Range<i64>> {
        let has_bit =
            |(index, mask)| self.key_filter.get(index).is_some_and(|byte: &u8| byte & mask != 0);
        let may_match = self.min_timestamp <= *query.timestamps.end()
            && self.max_timestamp >= *query.timestamps.start()
            && query
                .key_hash
                .is_none_or(|hash| iter_probes(hash, self.key_filter.len()).all(has_bit));
        may_match.then(|| self.offsets.clone())
    }
}

/// The summaries of the blocks that overlap a part of a chunk. Only the fork pool uses it.
pub(super) struct SummaryCache(WeightedCache<(ChunkId, Range<i64>), Arc<[BlockSummary]>>);

impl SummaryCache {
    pub fn new(replay_cache_bytes: u64) -> Self {
        let get_weight = |blocks: &Arc<[BlockSummary]>| {
            let weights =
                blocks.iter().map(|block| size_of::<BlockSummary>() + block.key_filter.len());
            ENTRY_OVERHEAD_BYTES + weights.sum::<usize>()
        };
        Self(create_cache(replay_cache_bytes / CACHE_DIVISOR, 2 << 10, get_weight))
    }

    pub async fn get_or_build(
        &self,
        reader: &CachedReader,
        class: ReadClass,
        chunk: ChunkId,
        part: Range<i64>,
    ) -> Result<Arc<[BlockSummary]>, SegmentError> {
        let build_summaries = async {
            let index = reader.read_chunk_index(class, chunk).await?;
            let (mut summaries, mut remaining_bytes) = (Vec::new(), MAX_DECODED_PART_BYTES);
            for block in index.find_blocks(part.start, part.end) {
                let bytes = reader.read_block(class, chunk.segment_id, block.extent).await?;
                let offsets = block.base_offset..block.end_offset;
                summaries.push(BlockSummary::new(offsets, bytes, &mut remaining_bytes)?);
                tokio::task::yield_now().await;
            }
            Ok(summaries.into())
        };
        self.0.get_or_insert_async(&(chunk, part.clone()), build_summaries).await
    }
}
