//! What a search needs to know to skip a block: a Bloom filter of its keys, and its time range.
//! A flush stores it in the index if that is cheap. Otherwise the first search builds it, as fork
//! work. See `journal/key-filters.md`.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use forklog_kafka::records::{BatchError, Compression, StoredBatch, split_batches};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::cache::{WeightedCache, create_cache};
use super::reader::CachedReader;
use super::{ChunkBatch, ChunkId, ReadClass, SegmentError};

/// These two give one false positive in about 1,700 blocks.
const BITS_PER_KEY: usize = 16;
const PROBE_COUNT: u64 = 8;
/// A filter takes at most this fraction of its block, and is less selective if that limits it.
const BUILT_FILTER_DIVISOR: usize = 16;
/// The same in the index, which production's cold reads load too. A flush summarizes only blocks
/// whose mean record has this many bytes, so that each key gets at least 8 bits.
const STORED_FILTER_DIVISOR: usize = 128;
/// A shorter block, such as most tails of forks, costs no more to read than its index.
const MIN_SUMMARIZED_BLOCK_LENGTH: usize = 16 << 10;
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

#[derive(Clone, Debug, Serialize, Deserialize)]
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
    /// Returns `None` where a flush would decompress, or spend much for each byte.
    pub fn create_if_cheap(batches: &[ChunkBatch], block_length: usize) -> Option<Self> {
        let max_length = block_length / STORED_FILTER_DIVISOR;
        let count_records = |ChunkBatch { batch, .. }: &ChunkBatch| {
            let header = batch.parse_header().ok()?;
            (header.compression == Compression::None).then_some(header.record_count as usize)
        };
        if block_length < MIN_SUMMARIZED_BLOCK_LENGTH
            || batches.iter().map(count_records).sum::<Option<usize>>()? > max_length
        {
            return None;
        }
        let batches = batches.iter().map(|entry| Ok(entry.batch.clone()));
        Self::new(batches, max_length, &mut { usize::MAX }).ok()
    }

    /// Subtracts the size of the records from `remaining_bytes`.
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

/// The offsets and the summary of each block that overlaps a part of a chunk.
type PartSummary = Arc<[(Range<i64>, BlockSummary)]>;

/// Only the fork pool uses it.
pub(super) struct SummaryCache(WeightedCache<(ChunkId, Range<i64>), PartSummary>);

impl SummaryCache {
    pub fn new(replay_cache_bytes: u64) -> Self {
        let get_weight = |blocks: &PartSummary| {
            let weights = blocks.iter().map(|block| size_of_val(block) + block.1.get_heap_size());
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
        read_bytes: &AtomicUsize,
    ) -> Result<PartSummary, SegmentError> {
        let build_summaries = async {
            let index = reader.read_chunk_index(class, chunk).await?;
            let (mut summaries, mut remaining_bytes) = (Vec::new(), MAX_DECODED_PART_BYTES);
            for block in index.find_blocks(part.start, part.end) {
                let summary = match &block.summary {
                    Some(summary) => BlockSummary::clone(summary),
                    None => {
                        tokio::task::yield_now().await;
                        let bytes =
                            reader.read_block(class, chunk.segment_id, block.extent).await?;
                        read_bytes.fetch_add(bytes.len(), Ordering::Relaxed);
                        let max_length = bytes.len().div_ceil(BUILT_FILTER_DIVISOR);
                        BlockSummary::new(split_batches(bytes), max_length, &mut remaining_bytes)?
                    }
                };
                summaries.push((block.base_offset..block.end_offset, summary));
            }
            Ok(summaries.into())
        };
        self.0.get_or_insert_async(&(chunk, part.clone()), build_summaries).await
    }
}
