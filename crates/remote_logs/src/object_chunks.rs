//! The object store as the origin of uncached chunks. A shard cache does not learn of the
//! upload of a chunk that it already lists, so a miss asks a storage node where the chunks are.

use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use forklog_cluster::protocol::ChunkAddress;
use forklog_cluster::{Cluster, Result};
use forklog_core::shard::Chunk;
use forklog_core::{LogId, ShardId};
use forklog_objects::{ChunkLocator, ObjectChunk, ObjectReader, get_chunk_key};
use forklog_storage::{
    ChunkCache, ChunkKey, ChunkSource, ReadClass, SegmentError, SharedIndex, StoredSummaries,
    VerifiedBlock, WeightedCache, create_cache,
};
use tokio::sync::OnceCell;

use crate::chunks::get_merge_codec;

const CACHED_LOCATION_COUNT: u64 = 65_536;

pub(crate) struct ObjectOrigin {
    cluster: Arc<Cluster>,
    pub reader: Arc<ObjectReader>,
    cache: ChunkCache,
    /// Uploaded chunks, by their keys.
    locations: WeightedCache<ChunkKey, Chunk>,
}

impl ObjectOrigin {
    pub fn new(cluster: Arc<Cluster>, reader: Arc<ObjectReader>, cache: ChunkCache) -> Self {
        Self { cluster, reader, cache, locations: create_cache(CACHED_LOCATION_COUNT, 1, |_| 1) }
    }

    /// Returns uploaded chunks from the one that holds `offset`, and remembers them.
    async fn fetch_locations(
        &self,
        shard_id: ShardId,
        log_id: LogId,
        offset: i64,
    ) -> Result<Vec<(ChunkKey, Chunk)>, SegmentError> {
        let chunks = self.reader.peers.list_uploaded_chunks(shard_id, log_id, offset).await?;
        let remember_chunk = |chunk| {
            let key = get_chunk_key(&self.cluster, ChunkAddress { shard_id, log_id, chunk });
            self.locations.insert(key, chunk);
            (key, chunk)
        };
        Ok(chunks.into_iter().map(remember_chunk).collect())
    }

    pub fn open_chunk(self: &Arc<Self>, class: ReadClass, address: ChunkAddress) -> LocatedChunk {
        LocatedChunk { origin: self.clone(), class, address, source: OnceCell::new() }
    }
}

#[async_trait]
impl ChunkLocator for ObjectOrigin {
    async fn list_remote_chunks(
        &self,
        _: ReadClass,
        shard_id: ShardId,
        log_id: LogId,
        offset: i64,
    ) -> Result<Vec<Chunk>> {
        let chunks = self.fetch_locations(shard_id, log_id, offset).await?.into_iter();
        let codec = get_merge_codec(&self.cluster, log_id);
        Ok(chunks
            .take_while(|(key, _)| !self.cache.has_merged_chunk(*key, codec))
            .map(|entry| entry.1)
            .collect())
    }

    /// A chunk that has moved to another object is deleted from the one in its address.
    async fn is_deleted(&self, ChunkAddress { shard_id, log_id, chunk }: ChunkAddress) -> bool {
        let chunks = self.fetch_locations(shard_id, log_id, chunk.base_offset).await;
        let get_epoch = |chunk: &Chunk| chunk.object.map(|range| range.object_id.epoch);
        let is_repacked = |next: &Chunk| match chunk.is_manifest() {
            // Its replacement lists only objects that are newer than it.
            true => get_epoch(next) >= get_epoch(&chunk),
            false => next.get_identity() == chunk.get_identity() && next.object != chunk.object,
        };
        chunks.is_ok_and(|chunks| {
            chunks.iter().all(|(_, next)| next.base_offset > chunk.base_offset || is_repacked(next))
        })
    }
}

/// It fails with `Missing` unless the chunk is uploaded.
pub(crate) struct LocatedChunk {
    origin: Arc<ObjectOrigin>,
    class: ReadClass,
    address: ChunkAddress,
    source: OnceCell<ObjectChunk>,
}

impl LocatedChunk {
    async fn locate_object(&self) -> Result<ObjectChunk, SegmentError> {
        let Self { origin, class, address, .. } = self;
        let (ChunkAddress { shard_id, log_id, chunk }, key) = (*address, self.get_key());
        let mut chunk = origin.locations.get(&key).unwrap_or(chunk);
        if chunk.object.is_none() {
            let chunks = origin.fetch_locations(shard_id, log_id, chunk.base_offset).await?;
            chunk = chunks.first().filter(|first| first.0 == key).map_or(chunk, |first| first.1);
        }
        let address = ChunkAddress { chunk, ..*address };
        ObjectChunk::open(origin.reader.clone(), origin.clone(), *class, address)
            .ok_or(SegmentError::Missing)
    }

    async fn get_source(&self) -> Result<&ObjectChunk, SegmentError> {
        self.source.get_or_try_init(|| self.locate_object()).await
    }
}

#[async_trait]
impl ChunkSource for LocatedChunk {
    fn get_key(&self) -> ChunkKey {
        get_chunk_key(&self.origin.cluster, self.address)
    }

    async fn read_index(&self) -> Result<SharedIndex, SegmentError> {
        self.get_source().await?.read_index().await
    }

    async fn read_blocks(
        &self,
        index: &SharedIndex,
        block_range: Range<usize>,
    ) -> Result<Vec<VerifiedBlock>, SegmentError> {
        self.get_source().await?.read_blocks(index, block_range).await
    }

    async fn read_summaries(&self) -> Result<StoredSummaries, SegmentError> {
        self.get_source().await?.read_summaries().await
    }
}
