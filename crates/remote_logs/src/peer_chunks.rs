//! Storage nodes as the origin of the chunks that the cache lacks.

use std::io;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use async_trait::async_trait;
use bytes::Bytes;
use forklog_cluster::Cluster;
use forklog_cluster::protocol::{
    ChunkAddress, HistoryId, ListUploadedChunks, MirrorRequest, PeerRequest, ReadChunkIndex,
    ReadChunkSummaries, ReadRecords,
};
use forklog_core::shard::Chunk;
use forklog_core::{LogId, NodeId, ShardId};
use forklog_kafka::records::split_batches;
use forklog_objects::get_chunk_key;
use forklog_replication::Channel;
use forklog_storage::{
    ChunkBatch, ChunkIndex, ChunkKey, ChunkSource, SegmentError, SharedIndex, StoredSummaries,
    VerifiedBlock, encode_chunk,
};

/// A chunk in the segments of its shard's replicas.
pub(crate) struct PeerChunk {
    pub cluster: Arc<Cluster>,
    pub address: ChunkAddress,
}

async fn call_node<R: PeerRequest<Service = MirrorRequest>>(
    cluster: &Cluster,
    node_id: NodeId,
    request: R,
) -> Result<R::Response, SegmentError> {
    let response = cluster.peers.call(node_id, Channel::ChunkRpc, request).await;
    Ok(response.map_err(|error| io::Error::other(format!("node {node_id}: {}", error.message)))?)
}

/// Tries the followers, then the leader, and then the replicas that seem to be down.
async fn call_any_replica<T, F: Future<Output = Result<T, SegmentError>>>(
    cluster: &Cluster,
    shard_id: ShardId,
    rotation: u64,
    read: impl Fn(NodeId) -> F,
) -> Result<T, SegmentError> {
    let mut node_ids = cluster.map.load().topology.get_replicas(shard_id).to_vec();
    let rotation = (rotation as usize).checked_rem(node_ids.len()).unwrap_or(0);
    node_ids.rotate_left(rotation);
    let view = cluster.gossip.get_view().clone();
    node_ids.sort_by_key(|id| {
        (!view.live_nodes.contains_key(id), view.get_shard(shard_id).leader == Some(*id))
    });
    let mut result = Err(SegmentError::Missing);
    for node_id in node_ids {
        result = read(node_id).await;
        if result.is_ok() {
            break;
        }
    }
    result
}

pub(crate) async fn list_uploaded_chunks(
    cluster: &Cluster,
    shard_id: ShardId,
    log_id: LogId,
    offset: i64,
) -> Result<Vec<Chunk>, SegmentError> {
    let list =
        |node_id| call_node(cluster, node_id, ListUploadedChunks { shard_id, log_id, offset });
    call_any_replica(cluster, shard_id, offset as u64, list).await
}

impl PeerChunk {
    fn get_leader(&self) -> Result<NodeId, SegmentError> {
        let shard_id = self.address.shard_id;
        let leader = self.cluster.gossip.get_view().get_shard(shard_id).leader;
        Ok(leader.ok_or_else(|| io::Error::other(format!("shard {shard_id} has no leader")))?)
    }

    async fn read_any_replica<T, F: Future<Output = Result<T, SegmentError>>>(
        &self,
        read: impl Fn(NodeId) -> F,
    ) -> Result<T, SegmentError> {
        let ChunkAddress { shard_id, chunk, .. } = self.address;
        call_any_replica(&self.cluster, shard_id, chunk.seal_index, read).await
    }
}

#[async_trait]
impl ChunkSource for PeerChunk {
    fn get_key(&self) -> ChunkKey {
        get_chunk_key(&self.cluster, self.address)
    }

    async fn read_index(&self) -> Result<SharedIndex, SegmentError> {
        let read = |node_id| async move {
            ChunkIndex::decode(
                &call_node(&self.cluster, node_id, ReadChunkIndex { address: self.address })
                    .await?,
            )
        };
        Ok(self.read_any_replica(read).await?.into())
    }

    async fn read_blocks(
        &self,
        index: &SharedIndex,
        block_range: Range<usize>,
    ) -> Result<Vec<VerifiedBlock>, SegmentError> {
        let ChunkAddress { shard_id, log_id, .. } = self.address;
        let byte_count = index.count_bytes(block_range.clone()) as u32;
        let blocks = &index.blocks[block_range];
        let read = |node_id| async move {
            let offsets = blocks[0].base_offset..blocks[blocks.len() - 1].end_offset;
            let request = ReadRecords { shard_id, log_id, offsets, byte_count, history_id: None };
            let mut bytes = call_node(&self.cluster, node_id, request).await?;
            let verify_block = |block: &forklog_storage::BlockIndex| {
                // A copy, so that one cached block does not keep the whole response in memory.
                let content = bytes.split_to(block.get_length().min(bytes.len()));
                block.verify_content(Bytes::copy_from_slice(&content))
            };
            blocks.iter().map(verify_block).collect()
        };
        self.read_any_replica(read).await
    }

    /// Only the leader at the time of the seal has a summary file.
    async fn read_summaries(&self) -> Result<StoredSummaries, SegmentError> {
        call_node(&self.cluster, self.get_leader()?, ReadChunkSummaries { address: self.address })
            .await
    }
}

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
        for batch in
            split_batches(call_node(&self.peer.cluster, self.peer.get_leader()?, request).await?)
        {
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
