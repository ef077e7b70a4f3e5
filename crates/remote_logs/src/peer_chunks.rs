//! A shard's leader as the origin of the records that no segment has yet.

use std::ops::Range;
use std::sync::OnceLock;

use async_trait::async_trait;
use forklog_cluster::protocol::{ChunkAddress, HistoryId, ReadRecords};
use forklog_kafka::records::split_batches;
use forklog_objects::PeerChunk;
use forklog_storage::{
    ChunkBatch, ChunkKey, ChunkSource, SegmentError, SharedIndex, VerifiedBlock, encode_chunk,
};

/// Records that the leader had in no segment when it listed them.
pub(crate) struct ProvisionalChunk {
    pub peer: PeerChunk,
    pub history_id: HistoryId,
    pub content: OnceLock<(SharedIndex, Vec<VerifiedBlock>)>,
}

/// It leaves out `base_offset`, which rises if a real chunk supersedes the first records.
pub(crate) fn get_provisional_key(history_id: HistoryId, address: ChunkAddress) -> ChunkKey {
    let ChunkAddress { shard_id, log_id, chunk } = address;
    let offsets = chunk.get_provisional_offsets();
    ChunkKey::from_identity(&(history_id, shard_id, log_id, offsets, chunk.byte_count))
}

impl ProvisionalChunk {
    async fn fetch_content(&self) -> Result<&(SharedIndex, Vec<VerifiedBlock>), SegmentError> {
        if let Some(content) = self.content.get() {
            return Ok(content);
        }
        let ChunkAddress { shard_id, log_id, chunk } = self.peer.address;
        let offsets = chunk.get_provisional_offsets().expect("the chunk is provisional");
        let (byte_count, history_id) = (chunk.byte_count, Some(self.history_id));
        let request = ReadRecords { shard_id, log_id, offsets, byte_count, history_id };
        let mut batches = Vec::new();
        for batch in split_batches(self.peer.call_leader(request).await?) {
            let batch = batch?;
            batch.check_crc()?;
            batches.push(ChunkBatch { batch, append_time_ms: chunk.max_append_time_ms });
        }
        let (index, blocks) = encode_chunk(&batches);
        Ok(self.content.get_or_init(|| (index.into(), blocks)))
    }
}

#[async_trait]
impl ChunkSource for ProvisionalChunk {
    fn get_key(&self) -> ChunkKey {
        get_provisional_key(self.history_id, self.peer.address)
    }

    fn is_of_fork(&self) -> bool {
        self.peer.is_of_fork()
    }

    fn get_byte_count(&self) -> Option<u32> {
        self.peer.get_byte_count()
    }

    async fn read_index(&self) -> Result<SharedIndex, SegmentError> {
        Ok(self.fetch_content().await?.0.clone())
    }

    async fn read_blocks(
        &self,
        index: &SharedIndex,
        block_range: Range<usize>,
    ) -> Result<Vec<VerifiedBlock>, SegmentError> {
        let block = self.fetch_content().await?.1.get(block_range.start).cloned();
        let bytes = block.ok_or(SegmentError::Missing)?.into_bytes();
        Ok(vec![index.blocks[block_range.start].verify_content(bytes)?])
    }
}
