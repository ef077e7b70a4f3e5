//! Opens chunks through the chunk cache. A new real chunk is rebuilt from the cached provisional
//! chunks that it supersedes, so that its records do not cross the network again.

use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use forklog_cluster::Cluster;
use forklog_cluster::protocol::{ChunkAddress, HistoryId};
use forklog_core::shard::{Chunk, ChunkChanges};
use forklog_core::{LogId, ShardId};
use forklog_env::{HashMap, Pool};
use forklog_kafka::records::Compression;
use forklog_objects::{ObjectService, PeerChunk, PeerReader};
use forklog_storage::{
    BlockIndex, CachedChunk, ChunkBatch, ChunkCache, ChunkKey, ChunkReader, ChunkSource, Lifetime,
    ReadClass, SegmentError, SharedIndex, StoredSummaries, VerifiedBlock, encode_chunk,
};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::object_chunks::ObjectOrigin;
use crate::peer_chunks::{ProvisionalChunk, get_provisional_key};

const CONCURRENT_REBUILD_COUNT: usize = 4;
pub(crate) const PREFETCH_CLASS: ReadClass = ReadClass::Fork { principal: 0, fork_id: 0 };
/// A read that was planned before a provisional chunk was superseded would fetch it again.
const REMOVAL_DELAY: Duration = Duration::from_secs(3);

/// The codec that the `compression.type` of the log's topic names. A fork's own records keep theirs.
pub(crate) fn get_merge_codec(cluster: &Cluster, log_id: LogId) -> Option<Compression> {
    let codec = cluster.map.load().get_topic_by_id(log_id.owner_id)?.config.get_compression();
    codec.filter(|&codec| codec != Compression::None)
}

/// A log as one leader has it.
#[derive(Clone, Copy)]
pub(crate) struct LogHistory {
    pub shard_id: ShardId,
    pub log_id: LogId,
    pub history_id: HistoryId,
    pub is_topic: bool,
}

impl LogHistory {
    fn get_address(self, chunk: Chunk) -> ChunkAddress {
        ChunkAddress { shard_id: self.shard_id, log_id: self.log_id, chunk }
    }

    fn get_key(self, provisional_chunk: Chunk) -> ChunkKey {
        get_provisional_key(self.history_id, self.get_address(provisional_chunk))
    }
}

type Superseded = Arc<(LogHistory, Vec<Chunk>)>;

#[derive(Clone)]
pub(crate) struct ChunkStore {
    cluster: Arc<Cluster>,
    pub cache: ChunkCache,
    pub reader: Arc<ChunkReader>,
    peers: Arc<PeerReader>,
    /// Present with `object_store_url`.
    objects: Option<Arc<ObjectOrigin>>,
    /// By the key of each real chunk that waits to be rebuilt.
    superseded: Arc<Mutex<HashMap<ChunkKey, Superseded>>>,
    rebuild_permits: Arc<Semaphore>,
}

impl ChunkStore {
    pub fn new(
        cluster: Arc<Cluster>,
        cache: ChunkCache,
        reader: ChunkReader,
        objects: Option<&ObjectService>,
    ) -> Self {
        let objects = objects.map(|objects| {
            let reader = objects.get_reader(PREFETCH_CLASS).clone();
            Arc::new(ObjectOrigin::new(cluster.clone(), reader, cache.clone()))
        });
        let rebuild_permits = Arc::new(Semaphore::new(CONCURRENT_REBUILD_COUNT));
        Self {
            peers: objects.as_ref().map_or_else(
                || PeerReader::new(cluster.clone()),
                |objects| objects.reader.peers.clone(),
            ),
            cluster,
            cache,
            reader: reader.into(),
            objects,
            superseded: Arc::default(),
            rebuild_permits,
        }
    }

    fn open_peer_chunk(&self, address: ChunkAddress) -> PeerChunk {
        self.peers.open_chunk(address, None)
    }

    /// Without the store, or if that fails, a storage node reads the manifest.
    pub async fn read_manifest(&self, address: ChunkAddress) -> Result<Arc<[Chunk]>, SegmentError> {
        let store_reader = self.objects.as_ref().map(|objects| (&*objects.reader, &**objects as _));
        self.peers.read_manifest(store_reader, address).await
    }

    pub fn open_real_chunk(&self, class: ReadClass, address: ChunkAddress) -> CachedChunk {
        let (origin, log_id) = (self.open_origin(class, address).into(), address.log_id);
        self.cache.open_merged_chunk(
            origin,
            log_id.owner_id,
            get_merge_codec(&self.cluster, log_id),
        )
    }

    /// Returns a real chunk with the batches that its producers sent, which the disk does not cache.
    pub fn open_origin(&self, class: ReadClass, address: ChunkAddress) -> Box<dyn ChunkSource> {
        let peer = self.open_peer_chunk(address);
        let key = peer.get_key();
        match self.superseded.lock().get(&key).cloned() {
            Some(superseded) => Box::new(RebuiltChunk { store: self.clone(), peer, superseded }),
            None => match &self.objects {
                Some(objects) => {
                    let object = Box::new(objects.open_chunk(class, address));
                    Box::new(self.peers.open_chunk(address, Some(object)))
                }
                None => Box::new(peer),
            },
        }
    }

    pub fn open_provisional_chunk(
        &self,
        history_id: HistoryId,
        address: ChunkAddress,
    ) -> CachedChunk {
        let (peer, content) = (self.open_peer_chunk(address), OnceLock::new());
        self.cache.open_chunk(
            Arc::new(ProvisionalChunk { peer, history_id, content }),
            address.log_id.owner_id,
            Lifetime::Temporary,
        )
    }

    pub fn remove_provisional_chunks(
        &self,
        log: LogHistory,
        chunks: impl IntoIterator<Item = Chunk>,
    ) {
        chunks.into_iter().for_each(|chunk| self.cache.remove_short_chunk(log.get_key(chunk)));
    }

    pub fn apply_changes(&self, log: LogHistory, changes: ChunkChanges) {
        for (chunk, batches) in changes.released {
            let batches = Vec::from_iter(batches.into_iter().map(|cached| ChunkBatch {
                batch: cached.batch,
                append_time_ms: cached.append_time_ms,
            }));
            self.cache.insert_chunk(
                log.get_key(chunk),
                log.log_id.owner_id,
                encode_chunk(&batches),
                Lifetime::Temporary,
            );
        }
        for (chunk, provisional_chunks) in &changes.superseding {
            let key = self.open_peer_chunk(log.get_address(*chunk)).get_key();
            self.superseded.lock().insert(key, Arc::new((log, provisional_chunks.clone())));
        }
        if !changes.superseding.is_empty() {
            let task = self.clone().supersede_chunks(log, changes.superseding);
            self.cluster.environment.spawn(Pool::Fork, task);
        }
    }

    /// Leaves the chunk to its readers if none of it is cached, or less than half in a full cache.
    async fn rebuild_chunk(&self, log: LogHistory, chunk: Chunk, parts: &[Chunk]) {
        let _permit = self.rebuild_permits.acquire().await;
        let cached = parts.iter().filter(|&&part| self.cache.has_chunk(log.get_key(part)));
        let cached_bytes: u64 = cached.map(|part| u64::from(part.byte_count)).sum();
        let min_bytes = if self.cache.has_spare_capacity() { 1 } else { chunk.byte_count / 2 };
        let source = self.open_real_chunk(PREFETCH_CLASS, log.get_address(chunk));
        if !chunk.is_manifest()
            && cached_bytes >= min_bytes.into()
            && let Err(error) = source.prefetch(false).await
        {
            tracing::debug!(?chunk, %error, "cannot rebuild a chunk");
        }
    }

    /// Most chunks of forks are tiny and never read again, so only a read rebuilds one.
    async fn supersede_chunks(self, log: LogHistory, superseding: Vec<(Chunk, Vec<Chunk>)>) {
        for (chunk, parts) in if log.is_topic { &superseding[..] } else { &[] } {
            self.rebuild_chunk(log, *chunk, parts).await;
        }
        tokio::time::sleep(REMOVAL_DELAY).await;
        for (chunk, mut parts) in superseding {
            let key = self.open_peer_chunk(log.get_address(chunk)).get_key();
            self.superseded.lock().remove(&key);
            parts.retain(|part| part.end_offset <= chunk.end_offset);
            self.remove_provisional_chunks(log, parts);
        }
    }
}

struct RebuiltChunk {
    store: ChunkStore,
    peer: PeerChunk,
    superseded: Superseded,
}

impl RebuiltChunk {
    /// The provisional chunks with the records of `block`, if any of them is cached.
    fn find_parts(&self, block: &BlockIndex) -> Option<&[Chunk]> {
        let (log, chunks) = &*self.superseded;
        let parts = &chunks[chunks.partition_point(|part| part.end_offset <= block.base_offset)..];
        let parts = &parts[..parts.partition_point(|part| part.base_offset < block.end_offset)];
        parts.iter().any(|&part| self.store.cache.has_chunk(log.get_key(part))).then_some(parts)
    }

    async fn rebuild_block(&self, block: &BlockIndex) -> Option<VerifiedBlock> {
        let (log, parts) = (self.superseded.0, self.find_parts(block)?);
        let mut bytes = Vec::with_capacity(block.get_length());
        for &part in parts {
            let source = self.store.open_provisional_chunk(log.history_id, log.get_address(part));
            let offsets = block.base_offset..block.end_offset;
            let batches =
                self.store.reader.read_batches(&source, offsets, usize::MAX).await.ok()?;
            batches.iter().for_each(|batch| batch.encode(&mut bytes));
        }
        block.verify_content(bytes.into()).ok()
    }
}

#[async_trait]
impl ChunkSource for RebuiltChunk {
    fn get_key(&self) -> ChunkKey {
        self.peer.get_key()
    }

    async fn read_index(&self) -> Result<SharedIndex, SegmentError> {
        self.peer.read_index().await
    }

    async fn read_blocks(
        &self,
        index: &SharedIndex,
        Range { start, end }: Range<usize>,
    ) -> Result<Vec<VerifiedBlock>, SegmentError> {
        if let Some(block) = self.rebuild_block(&index.blocks[start]).await {
            return Ok(vec![block]);
        }
        let is_cached = |&next: &usize| self.find_parts(&index.blocks[next]).is_some();
        self.peer.read_blocks(index, start..(start + 1..end).find(is_cached).unwrap_or(end)).await
    }

    async fn read_summaries(&self) -> Result<StoredSummaries, SegmentError> {
        self.peer.read_summaries().await
    }

    fn may_need_store(&self) -> bool {
        self.peer.may_need_store()
    }

    fn is_of_fork(&self) -> bool {
        self.peer.is_of_fork()
    }

    fn get_byte_count(&self) -> Option<u32> {
        self.peer.get_byte_count()
    }
}
