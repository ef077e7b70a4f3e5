//! Reads batches, timestamps and search summaries from any [`ChunkSource`], through a memory cache.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use forklog_env::{Environment, Pool};
use forklog_kafka::records::{RecordPosition, StoredBatch, split_batches};

use super::cache::{BlockCache, IndexKey, MIN_UNCOPIED_BLOCK_LENGTH};
use super::summary_cache::SummaryCache;
use super::{BlockQuery, ChunkKey, ChunkSource, SegmentError, SharedIndex, VerifiedBlock};

/// The first batch predicts the number of a read's batches, up to this.
const MAX_RESERVED_BATCH_COUNT: usize = 1024;

/// Each read class has its own, so the classes share no lock.
pub struct ChunkReader {
    environment: Environment,
    pool: Pool,
    pub(super) cache: Arc<BlockCache>,
    summaries: SummaryCache,
}

fn detach_short_block(VerifiedBlock(block): VerifiedBlock) -> Bytes {
    if block.len() < MIN_UNCOPIED_BLOCK_LENGTH { Bytes::copy_from_slice(&block) } else { block }
}

/// Returns the first blocks of `block_range` for a read that has `byte_count` of `max_bytes`. Only its
/// first block may pass that limit. A merged block is shorter than `index` says, and leaves room for more.
fn plan_next_blocks(
    index: &SharedIndex,
    block_range: &Range<usize>,
    byte_count: usize,
    max_bytes: usize,
) -> Option<Range<usize>> {
    let remaining_bytes = max_bytes.saturating_sub(byte_count);
    let run = (!block_range.is_empty())
        .then(|| index.limit_block_range(block_range.clone(), remaining_bytes));
    run.filter(|run| byte_count == 0 || index.count_bytes(run.clone()) <= remaining_bytes)
}

impl ChunkReader {
    /// `cache_bytes` covers blocks and indexes. The cache is maintained on `pool`.
    pub fn new(environment: &Environment, pool: Pool, cache_bytes: u64) -> Self {
        Self {
            environment: environment.clone(),
            pool,
            cache: Arc::new(BlockCache::new(cache_bytes)),
            summaries: SummaryCache::new(cache_bytes),
        }
    }

    /// Takes no lock.
    pub fn get_cache_bytes(&self) -> u64 {
        self.cache.used_bytes.load(Ordering::Relaxed)
    }

    /// Takes effect within a second, and takes no lock.
    pub fn set_cache_capacity(&self, byte_count: u64) {
        self.cache.capacity.store(byte_count, Ordering::Relaxed);
    }

    pub async fn read_index(&self, source: &dyn ChunkSource) -> Result<SharedIndex, SegmentError> {
        self.cache.record_use(&self.environment, self.pool);
        let ChunkKey::Content(digest) = source.get_key() else {
            // A segment caches whole index groups.
            return source.read_index().await;
        };
        self.cache.indexes.get_or_insert_async(&IndexKey::Chunk(digest), source.read_index()).await
    }

    /// Returns the first blocks of the non-empty `block_range`, and at least one.
    pub async fn read_blocks(
        &self,
        source: &dyn ChunkSource,
        index: &SharedIndex,
        block_range: Range<usize>,
    ) -> Result<Vec<Bytes>, SegmentError> {
        let (cache, chunk_key) = (&self.cache.blocks, source.get_key());
        let get_key = |block_index: usize| (chunk_key, index.blocks[block_index].extent);
        let Range { start, end } = block_range;
        let placeholder = match cache.get_value_or_guard_async(&get_key(start)).await {
            Ok(block) => {
                source.record_memory_hit(block.len());
                return Ok(vec![block]);
            }
            Err(placeholder) => placeholder,
        };
        let end = (start + 1..end).find(|&next| cache.contains_key(&get_key(next))).unwrap_or(end);
        let blocks = source.read_blocks(index, start..end).await?;
        let mut blocks = Vec::from_iter(blocks.into_iter().map(detach_short_block));
        // Readers that wait for the first block then find the others.
        for (block_index, block) in (start..).zip(&blocks).skip(1) {
            cache.insert(get_key(block_index), block.clone());
        }
        // The insertion fails only if the placeholder was removed; the block is valid either way.
        let _ = placeholder.insert(blocks[0].clone());
        blocks.truncate(end - start);
        Ok(blocks)
    }

    /// Caches the blocks that [`Self::read_batches`] needs for the same arguments.
    pub async fn load_blocks(
        &self,
        source: &dyn ChunkSource,
        offsets: Range<i64>,
        max_bytes: usize,
    ) -> Result<(), SegmentError> {
        let index = self.read_index(source).await?;
        let mut block_range = index.find_block_range(&offsets);
        let mut byte_count = 0;
        while let Some(run) = plan_next_blocks(&index, &block_range, byte_count, max_bytes) {
            let blocks = self.read_blocks(source, &index, run).await?;
            block_range.start += blocks.len();
            byte_count += blocks.iter().map(Bytes::len).sum::<usize>();
        }
        Ok(())
    }

    /// Returns whole batches from the one that holds the start of `offsets`, up to `max_bytes` but at
    /// least one, and none whose base offset is at or above their end. They are slices of cached
    /// blocks. After the first block, it returns only blocks that fit whole: the caller's next read
    /// would need such a block again, and the cache may not keep it.
    pub async fn read_batches(
        &self,
        source: &dyn ChunkSource,
        offsets: Range<i64>,
        max_bytes: usize,
    ) -> Result<Vec<StoredBatch>, SegmentError> {
        let index = self.read_index(source).await?;
        let mut block_range = index.find_block_range(&offsets);
        let (mut batches, mut byte_count) = (Vec::new(), 0);
        while let Some(run) = plan_next_blocks(&index, &block_range, byte_count, max_bytes) {
            let run_bytes = index.count_bytes(run.clone());
            let blocks = match self.read_blocks(source, &index, run).await {
                // The caller's next read starts at this block, and gets the error.
                Err(_) if !batches.is_empty() => break,
                result => result?,
            };
            block_range.start += blocks.len();
            for batch in blocks.into_iter().flat_map(split_batches) {
                let batch = batch?;
                if batch.get_end_offset() <= offsets.start {
                    continue;
                }
                byte_count += batch.bytes.len();
                let is_over_limit = byte_count > max_bytes;
                if batch.base_offset >= offsets.end || (is_over_limit && !batches.is_empty()) {
                    return Ok(batches);
                }
                if batches.is_empty() {
                    batches
                        .reserve((run_bytes / batch.bytes.len() + 1).min(MAX_RESERVED_BATCH_COUNT));
                }
                batches.push(batch);
                if is_over_limit {
                    return Ok(batches);
                }
            }
        }
        Ok(batches)
    }

    /// Returns the first record in `offsets` whose timestamp is at or after `timestamp`.
    pub async fn find_timestamp(
        &self,
        source: &dyn ChunkSource,
        offsets: Range<i64>,
        timestamp: i64,
    ) -> Result<Option<RecordPosition>, SegmentError> {
        let index = self.read_index(source).await?;
        for block_index in index.find_block_range(&offsets) {
            if index.blocks[block_index].max_timestamp < timestamp {
                continue;
            }
            let blocks = self.read_blocks(source, &index, block_index..block_index + 1).await?;
            for batch in blocks.into_iter().flat_map(split_batches) {
                if let Some(position) = batch?.find_timestamp(offsets.clone(), timestamp)? {
                    return Ok(Some(position));
                }
            }
        }
        Ok(None)
    }

    /// Returns the offsets of each block that overlaps `part` and may have a record for `query`. The
    /// first call for a `part` reads its blocks that have no stored summary, and adds their
    /// length to `read_bytes`.
    pub async fn select_blocks(
        &self,
        source: &dyn ChunkSource,
        part: Range<i64>,
        query: &BlockQuery,
        read_bytes: &AtomicUsize,
    ) -> Result<Vec<Range<i64>>, SegmentError> {
        Ok(self.summaries.get_or_build(self, source, part, read_bytes).await?.select_offsets(query))
    }

    /// Like [`Self::select_blocks`] for a whole chunk, but returns `None` instead of reading 16 KiB
    /// of its blocks or more.
    pub async fn select_summarized_blocks(
        &self,
        source: &dyn ChunkSource,
        query: &BlockQuery,
        read_bytes: &AtomicUsize,
    ) -> Result<Option<Vec<Range<i64>>>, SegmentError> {
        let blocks = self.summaries.get_or_load(self, source, read_bytes).await?;
        Ok(blocks.has_all_summaries().then(|| blocks.select_offsets(query)))
    }
}
