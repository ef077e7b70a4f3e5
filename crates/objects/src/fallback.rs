//! Two sources of one chunk.

use std::ops::Range;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use async_trait::async_trait;
use forklog_core::shard::Chunk;
use forklog_storage::{
    ChunkKey, ChunkSource, SegmentError, SharedIndex, StoredSummaries, VerifiedBlock,
};

use crate::chunk::check_index;

/// Reads from `preferred` until that fails, and then from `fallback`, whose key it has.
pub struct FallbackChunk<P, F> {
    chunk: Chunk,
    preferred: P,
    fallback: F,
    has_failed: AtomicBool,
}

impl<P: ChunkSource, F: ChunkSource> FallbackChunk<P, F> {
    pub fn new(chunk: Chunk, preferred: P, fallback: F) -> Self {
        Self { chunk, preferred, fallback, has_failed: false.into() }
    }

    async fn read_either<T>(
        &self,
        preferred: impl Future<Output = Result<T, SegmentError>>,
        fallback: impl Future<Output = Result<T, SegmentError>>,
    ) -> Result<T, SegmentError> {
        if !self.has_failed.load(Relaxed) {
            match preferred.await {
                result @ (Ok(_) | Err(SegmentError::Overloaded)) => return result,
                Err(_) => self.has_failed.store(true, Relaxed),
            }
        }
        fallback.await
    }
}

#[async_trait]
impl<P: ChunkSource, F: ChunkSource> ChunkSource for FallbackChunk<P, F> {
    fn get_key(&self) -> ChunkKey {
        self.fallback.get_key()
    }

    async fn read_index(&self) -> Result<SharedIndex, SegmentError> {
        let read_preferred = async {
            let index = self.preferred.read_index().await?;
            check_index(&self.chunk, &index).map(|()| index)
        };
        self.read_either(read_preferred, self.fallback.read_index()).await
    }

    async fn read_blocks(
        &self,
        index: &SharedIndex,
        block_range: Range<usize>,
    ) -> Result<Vec<VerifiedBlock>, SegmentError> {
        let preferred = self.preferred.read_blocks(index, block_range.clone());
        self.read_either(preferred, self.fallback.read_blocks(index, block_range)).await
    }

    /// A source can lack the summaries and still have the blocks.
    async fn read_summaries(&self) -> Result<StoredSummaries, SegmentError> {
        match self.preferred.read_summaries().await {
            Ok(summaries) => Ok(summaries),
            Err(_) => self.fallback.read_summaries().await,
        }
    }

    fn record_memory_hit(&self, byte_count: usize) {
        self.preferred.record_memory_hit(byte_count);
    }
}
