//! Compares a segment file with the chunks that the shard committed. A file of an abandoned history,
//! which a restore or a forced recovery leaves, has the same name and valid checksums.

use std::ops::Range;

use async_trait::async_trait;
use forklog_core::shard::{Chunk, LiveChunks};
use forklog_objects::{check_index, describe_chunk};
use forklog_storage::{
    ChunkKey, ChunkSource, SegmentChunk, SegmentError, SegmentId, SegmentStore, SharedIndex,
    StoredSummaries, TransferClass, VerifiedBlock,
};

/// Fails unless the index of the file describes `expected`. The index's checksums cover the blocks.
pub(crate) async fn check_segment_identity(
    segments: &SegmentStore,
    class: TransferClass,
    segment_id: SegmentId,
    expected: &LiveChunks,
) -> Result<(), SegmentError> {
    let indexes = segments.read_chunk_indexes(class, segment_id, expected.get_ordinals()).await?;
    let mut actual = LiveChunks::default();
    for (&ordinal, index) in expected.get_ordinals().iter().zip(&indexes) {
        describe_chunk(segment_id.seal_index, ordinal, index).inspect(|c| actual.add_chunk(c));
    }
    if actual != *expected {
        let message = format!("{segment_id} holds other records than the shard committed");
        return Err(SegmentError::Corrupt(message));
    }
    Ok(())
}

/// A chunk of a local segment, which is read only if its index describes `chunk`.
pub(crate) struct CommittedChunk<'a> {
    pub chunk: Chunk,
    pub source: SegmentChunk<'a>,
}

#[async_trait]
impl ChunkSource for CommittedChunk<'_> {
    fn get_key(&self) -> ChunkKey {
        self.source.get_key()
    }

    async fn read_index(&self) -> Result<SharedIndex, SegmentError> {
        let index = self.source.read_index().await?;
        check_index(&self.chunk, &index).map(|()| index)
    }

    async fn read_blocks(
        &self,
        index: &SharedIndex,
        block_range: Range<usize>,
    ) -> Result<Vec<VerifiedBlock>, SegmentError> {
        self.source.read_blocks(index, block_range).await
    }

    async fn read_summaries(&self) -> Result<StoredSummaries, SegmentError> {
        self.source.read_summaries().await
    }

    fn record_memory_hit(&self, byte_count: usize) {
        self.source.record_memory_hit(byte_count);
    }
}
