//! Finds the summaries of a chunk's blocks: in its index, in the summary file, or by reading them.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use super::cache::{WeightedCache, create_cache};
use super::index::Extent;
use super::summary::{BlockQuery, BlockSummary, MIN_SUMMARIZED_LENGTH};
use super::{ChunkKey, ChunkReader, ChunkSource, SegmentError};

/// The cache has this fraction of the replay cache's capacity, in addition to it.
const CACHE_DIVISOR: u64 = 8;
const ENTRY_OVERHEAD_BYTES: usize = 128;
/// Once a part's records have this many bytes after decompression, its remaining blocks get a
/// summary that matches every query.
const MAX_DECODED_PART_BYTES: usize = 32 << 20;

#[derive(Clone)]
struct Block {
    block_index: usize,
    offsets: Range<i64>,
    extent: Extent,
    summary: Option<BlockSummary>,
}

/// Consecutive blocks of one chunk.
#[derive(Clone)]
pub(super) struct Blocks(Arc<[Block]>);

fn count_unsummarized_bytes(blocks: &[Block]) -> usize {
    let blocks = blocks.iter().filter(|block| block.summary.is_none());
    blocks.map(|block| block.extent.length as usize).sum()
}

impl Blocks {
    pub fn has_all_summaries(&self) -> bool {
        count_unsummarized_bytes(&self.0) == 0
    }

    pub fn select_offsets(&self, query: &BlockQuery) -> Vec<Range<i64>> {
        let may_match =
            |block: &&Block| block.summary.iter().all(|summary| summary.may_match(query));
        self.0.iter().filter(may_match).map(|block| block.offsets.clone()).collect()
    }

    fn get_weight(&self) -> usize {
        let summaries = self.0.iter().flat_map(|block| &block.summary);
        let filter_bytes: usize = summaries.map(BlockSummary::get_heap_size).sum();
        ENTRY_OVERHEAD_BYTES + size_of_val(&*self.0) + filter_bytes
    }
}

/// Reads the blocks that have no summary.
async fn build_summaries(
    reader: &ChunkReader,
    source: &dyn ChunkSource,
    blocks: &mut [Block],
) -> Result<(), SegmentError> {
    let mut remaining_bytes = MAX_DECODED_PART_BYTES;
    for block in blocks.iter_mut().filter(|block| block.summary.is_none()) {
        tokio::task::yield_now().await;
        let (index, start) = (reader.read_index(source).await?, block.block_index);
        if index.blocks.get(start).is_none_or(|indexed| indexed.extent != block.extent) {
            return Err(SegmentError::Corrupt("the chunk was replaced during a search".into()));
        }
        let bytes = reader.read_blocks(source, &index, start..start + 1).await?.remove(0);
        block.summary = Some(BlockSummary::from_block(bytes, &mut remaining_bytes)?);
    }
    Ok(())
}

/// A key without offsets denotes the whole chunk. Only the fork pool uses it.
pub(super) struct SummaryCache(WeightedCache<(ChunkKey, Option<Range<i64>>), Blocks>);

impl SummaryCache {
    pub fn new(replay_cache_bytes: u64) -> Self {
        Self(create_cache(replay_cache_bytes / CACHE_DIVISOR, 2 << 10, Blocks::get_weight))
    }

    /// Returns the chunk's blocks with their stored summaries. It reads the other blocks only if
    /// they are too short to have one, and then adds their length to `read_bytes`.
    pub async fn get_or_load(
        &self,
        reader: &ChunkReader,
        source: &dyn ChunkSource,
        read_bytes: &AtomicUsize,
    ) -> Result<Blocks, SegmentError> {
        let load_blocks = async {
            let index = reader.read_index(source).await?;
            let mut blocks =
                Vec::from_iter(index.blocks.iter().zip(0..).map(|(block, block_index)| Block {
                    block_index,
                    offsets: block.base_offset..block.end_offset,
                    extent: block.extent,
                    summary: block.summary.as_deref().cloned(),
                }));
            if count_unsummarized_bytes(&blocks) >= MIN_SUMMARIZED_LENGTH {
                let entries = match source.read_summaries().await {
                    Err(SegmentError::Overloaded) => return Err(SegmentError::Overloaded),
                    result => result.unwrap_or_default(),
                };
                for (block, entry) in blocks.iter_mut().zip(entries.0) {
                    if let Some((extent, summary)) = entry
                        && extent.has_same_content(&block.extent)
                    {
                        block.summary = Some(summary);
                    }
                }
            }
            if let byte_count @ ..MIN_SUMMARIZED_LENGTH = count_unsummarized_bytes(&blocks) {
                read_bytes.fetch_add(byte_count, Ordering::Relaxed);
                build_summaries(reader, source, &mut blocks).await?;
            }
            Ok(Blocks(blocks.into()))
        };
        self.0.get_or_insert_async(&(source.get_key(), None), load_blocks).await
    }

    /// Returns the blocks that overlap `part`, each with a summary.
    pub async fn get_or_build(
        &self,
        reader: &ChunkReader,
        source: &dyn ChunkSource,
        part: Range<i64>,
        read_bytes: &AtomicUsize,
    ) -> Result<Blocks, SegmentError> {
        let build_blocks = async {
            let stored = self.get_or_load(reader, source, read_bytes).await?;
            let is_in_part =
                |block: &&Block| block.offsets.start < part.end && block.offsets.end > part.start;
            let mut blocks = Vec::from_iter(stored.0.iter().filter(is_in_part).cloned());
            read_bytes.fetch_add(count_unsummarized_bytes(&blocks), Ordering::Relaxed);
            build_summaries(reader, source, &mut blocks).await?;
            Ok(Blocks(blocks.into()))
        };
        self.0.get_or_insert_async(&(source.get_key(), Some(part.clone())), build_blocks).await
    }
}
