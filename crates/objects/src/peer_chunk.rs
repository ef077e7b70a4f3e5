//! A chunk that this node has no copy of: in its object, or in the segments of its shard's replicas.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use async_trait::async_trait;
use bytes::Bytes;
use forklog_cluster::Cluster;
use forklog_cluster::protocol::{
    ChunkAddress, ListUploadedChunks, PeerRequest, ReadChunkIndex, ReadChunkSummaries, ReadRecords,
    ShardCacheRequest,
};
use forklog_core::fork::is_base_id;
use forklog_core::shard::Chunk;
use forklog_core::{LogId, NodeId, ShardId};
use forklog_replication::Channel;
use forklog_storage::{
    BlockIndex, ChunkIndex, ChunkKey, ChunkSource, STORE_READ_TIMEOUT, SegmentError, SharedIndex,
    StoredSummaries, VerifiedBlock,
};
use tokio::time::timeout;

use crate::chunk::{check_index, get_chunk_key};
use crate::hedging::{Hedger, Origin};
use crate::read_ahead::ChunkLocator;
use crate::read_failures::{ReadFailures, ReadPurpose};
use crate::reader::ObjectReader;

/// Use it only on the pool of one traffic class.
pub struct PeerReader {
    cluster: Arc<Cluster>,
    hedger: Hedger,
    pub failures: ReadFailures,
}

impl PeerReader {
    pub fn new(cluster: Arc<Cluster>) -> Arc<Self> {
        Arc::new(Self { cluster, hedger: Hedger::default(), failures: ReadFailures::default() })
    }

    async fn call_node<R: PeerRequest<Service = ShardCacheRequest>>(
        &self,
        node_id: NodeId,
        request: R,
    ) -> Result<R::Response, SegmentError> {
        let response = self.cluster.peers.call(node_id, Channel::ChunkRpc, request).await;
        Ok(response
            .map_err(|error| io::Error::other(format!("node {node_id}: {}", error.message)))?)
    }

    /// The store, the followers, the leader, and then the replicas that seem to be down.
    fn list_origins(&self, shard_id: ShardId, rotation: u64, uses_store: bool) -> Vec<Origin> {
        let mut node_ids = self.cluster.map.load().topology.get_replicas(shard_id).to_vec();
        node_ids.retain(|&node_id| node_id != self.cluster.config.node_id);
        let rotation = (rotation as usize).checked_rem(node_ids.len()).unwrap_or(0);
        node_ids.rotate_left(rotation);
        let view = self.cluster.gossip.get_view().clone();
        node_ids.sort_by_key(|id| {
            (!view.live_nodes.contains_key(id), view.get_shard(shard_id).leader == Some(*id))
        });
        let nodes = node_ids.into_iter().map(Origin::Node);
        uses_store.then_some(Origin::Store).into_iter().chain(nodes).collect()
    }

    pub async fn list_uploaded_chunks(
        &self,
        shard_id: ShardId,
        log_id: LogId,
        offset: i64,
    ) -> Result<Vec<Chunk>, SegmentError> {
        let list = |origin| async move {
            let Origin::Node(node_id) = origin else { return Err(SegmentError::Missing) };
            self.call_node(node_id, ListUploadedChunks { shard_id, log_id, offset }).await
        };
        self.hedger.read_any(self.list_origins(shard_id, offset as u64, false), list).await
    }

    /// Reads a manifest with `store_reader`, or has a storage node read it.
    pub async fn read_manifest(
        &self,
        store_reader: Option<(&ObjectReader, &dyn ChunkLocator)>,
        address: ChunkAddress,
    ) -> Result<Arc<[Chunk]>, SegmentError> {
        let ChunkAddress { shard_id, log_id, chunk } = address;
        let read = |origin| async move {
            let Origin::Node(node_id) = origin else {
                let (reader, locator) = store_reader.ok_or(SegmentError::Missing)?;
                return reader.read_manifest(locator, address, ReadPurpose::Request).await;
            };
            let request = ListUploadedChunks { shard_id, log_id, offset: chunk.base_offset };
            let chunks = self.call_node(node_id, request).await?;
            let manifest = chunk.object.and_then(|range| Chunk::create_manifest(&chunks, range));
            if manifest == Some(chunk) { Ok(chunks.into()) } else { Err(SegmentError::Missing) }
        };
        let origins = self.list_origins(shard_id, chunk.base_offset as u64, store_reader.is_some());
        let result = timeout(STORE_READ_TIMEOUT, self.hedger.read_any(origins, read)).await;
        result.map_err(io::Error::from)?
    }

    /// `object` reads the chunk from the store, which is then preferred to the replicas.
    pub fn open_chunk(
        self: &Arc<Self>,
        address: ChunkAddress,
        object: Option<Box<dyn ChunkSource>>,
    ) -> PeerChunk {
        PeerChunk {
            reader: self.clone(),
            address,
            purpose: ReadPurpose::Request,
            object,
            is_object_unknown: false.into(),
        }
    }
}

pub struct PeerChunk {
    reader: Arc<PeerReader>,
    pub address: ChunkAddress,
    purpose: ReadPurpose,
    object: Option<Box<dyn ChunkSource>>,
    /// `object` has found that the chunk is not uploaded.
    is_object_unknown: AtomicBool,
}

impl PeerChunk {
    pub fn with_purpose(self, purpose: ReadPurpose) -> Self {
        Self { purpose, ..self }
    }

    pub async fn call_leader<R: PeerRequest<Service = ShardCacheRequest>>(
        &self,
        request: R,
    ) -> Result<R::Response, SegmentError> {
        let shard_id = self.address.shard_id;
        let leader = self.reader.cluster.gossip.get_view().get_shard(shard_id).leader;
        let create_error = || io::Error::other(format!("shard {shard_id} has no leader"));
        self.reader.call_node(leader.ok_or_else(create_error)?, request).await
    }

    async fn read_any_origin<'a, T, S, N>(
        &'a self,
        offsets: Range<i64>,
        read_object: impl Fn(&'a dyn ChunkSource) -> S,
        read_node: impl Fn(NodeId) -> N,
    ) -> Result<T, SegmentError>
    where
        S: Future<Output = Result<T, SegmentError>>,
        N: Future<Output = Result<T, SegmentError>>,
    {
        let ChunkAddress { shard_id, log_id, chunk } = self.address;
        let object = self.object.as_deref().filter(|_| !self.is_object_unknown.load(Relaxed));
        let (read_object, read_node) = (&read_object, &read_node);
        let read = |origin| async move {
            if let Origin::Node(node_id) = origin {
                return read_node(node_id).await;
            }
            let result = read_object(object.ok_or(SegmentError::Missing)?).await;
            self.is_object_unknown.store(matches!(result, Err(SegmentError::Missing)), Relaxed);
            result
        };
        let origins = self.reader.list_origins(shard_id, chunk.seal_index, object.is_some());
        let result = self.reader.hedger.read_any(origins, read).await;
        if object.is_some() {
            self.reader.failures.record_result(self.purpose, log_id, offsets, &result);
        }
        result
    }
}

#[async_trait]
impl ChunkSource for PeerChunk {
    fn get_key(&self) -> ChunkKey {
        get_chunk_key(&self.reader.cluster, self.address)
    }

    async fn read_index(&self) -> Result<SharedIndex, SegmentError> {
        let address = self.address;
        let read_object = |object| async move {
            let index = <dyn ChunkSource>::read_index(object).await?;
            check_index(&address.chunk, &index).map(|()| index)
        };
        let read_node = |node_id| async move {
            let bytes = self.reader.call_node(node_id, ReadChunkIndex { address }).await?;
            Ok(ChunkIndex::decode(&bytes)?.into())
        };
        let offset = address.chunk.base_offset;
        self.read_any_origin(offset..offset + 1, read_object, read_node).await
    }

    async fn read_blocks(
        &self,
        index: &SharedIndex,
        block_range: Range<usize>,
    ) -> Result<Vec<VerifiedBlock>, SegmentError> {
        let ChunkAddress { shard_id, log_id, .. } = self.address;
        let byte_count = index.count_bytes(block_range.clone()) as u32;
        let blocks = &index.blocks[block_range.clone()];
        let get_offsets = || blocks[0].base_offset..blocks[blocks.len() - 1].end_offset;
        let read_node = |node_id| async move {
            let offsets = get_offsets();
            let request = ReadRecords { shard_id, log_id, offsets, byte_count, history_id: None };
            let mut bytes = self.reader.call_node(node_id, request).await?;
            let verify_block = |block: &BlockIndex| {
                // A copy, so that one cached block does not keep the whole response in memory.
                let content = bytes.split_to(block.get_length().min(bytes.len()));
                block.verify_content(Bytes::copy_from_slice(&content))
            };
            blocks.iter().map(verify_block).collect()
        };
        self.read_any_origin(
            get_offsets(),
            |object| object.read_blocks(index, block_range.clone()),
            read_node,
        )
        .await
    }

    /// Of the replicas, only the leader at the time of the seal has a summary file.
    async fn read_summaries(&self) -> Result<StoredSummaries, SegmentError> {
        let (cluster, address) = (&self.reader.cluster, self.address);
        let leader = cluster.gossip.get_view().get_shard(address.shard_id).leader;
        let leader = leader.filter(|&leader| leader != cluster.config.node_id).map(Origin::Node);
        let origins = self.object.iter().map(|_| Origin::Store).chain(leader).collect();
        let read = |origin| async move {
            match origin {
                Origin::Node(id) => self.reader.call_node(id, ReadChunkSummaries { address }).await,
                Origin::Store => {
                    self.object.as_ref().ok_or(SegmentError::Missing)?.read_summaries().await
                }
            }
        };
        self.reader.hedger.read_any(origins, read).await
    }

    fn may_need_store(&self) -> bool {
        self.reader.cluster.has_object_store()
    }

    fn is_of_fork(&self) -> bool {
        let owner_id = self.address.log_id.owner_id;
        !is_base_id(owner_id) && self.reader.cluster.map.load().get_topic_by_id(owner_id).is_none()
    }

    fn get_byte_count(&self) -> Option<u32> {
        Some(self.address.chunk.byte_count)
    }
}
