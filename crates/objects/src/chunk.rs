//! The layout of chunks in an object, and an uploaded chunk as a [`ChunkSource`].

use std::collections::VecDeque;
use std::io;
use std::num::NonZeroU32;
use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use forklog_cluster::Cluster;
use forklog_cluster::protocol::ChunkAddress;
use forklog_core::shard::{Chunk, ObjectId, ObjectRange};
use forklog_core::{Feature, LogId, ShardId};
use forklog_storage::{
    ChunkHeader, ChunkIndex, ChunkKey, ChunkSource, ReadClass, SegmentError, SharedIndex,
    StoredSummaries, VerifiedBlock,
};
use parking_lot::Mutex;

use crate::client::StoreClient;
use crate::range_buffer::{ObjectKey, take_bytes};
use crate::read_ahead::{ChunkLocator, get_extent};
use crate::reader::ObjectReader;

/// The request for the header of such a chunk also fetches its blocks, which saves a round trip.
const MAX_SHORT_CHUNK_BYTES: u64 = 256 << 10;
/// One fetch reads many tiny chunks at once, which are usually adjacent.
const MIN_REQUEST_BYTES: u64 = 64 << 10;

type Header = ChunkHeader<(LogId, Chunk)>;

/// Log IDs are never reused in a cluster. A forced recovery or a restore can reuse a seal index and
/// offsets, but for records that were appended at another time.
pub fn get_chunk_key(cluster: &Cluster, address: ChunkAddress) -> ChunkKey {
    let address = ChunkAddress { chunk: address.chunk.get_identity(), ..address };
    ChunkKey::from_identity(&(cluster.map.load().cluster_uid, address))
}

/// Returns the chunk that was sealed with `index`, unless that is empty.
pub fn describe_chunk(seal_index: u64, ordinal: u32, index: &ChunkIndex) -> Option<Chunk> {
    Some(Chunk {
        base_offset: index.blocks.first()?.base_offset,
        end_offset: index.blocks.last()?.end_offset,
        max_timestamp: index.blocks.iter().map(|block| block.max_timestamp).max()?,
        max_append_time_ms: index.marks.iter().map(|mark| mark.max_append_time_ms).max()?,
        seal_index,
        ordinal,
        byte_count: index.count_bytes(0..index.blocks.len()).try_into().ok()?,
        object: None,
    })
}

/// Fails unless `index` has the offsets, the length and the times of `chunk`.
pub fn check_index(chunk: &Chunk, index: &ChunkIndex) -> Result<(), SegmentError> {
    let actual = describe_chunk(chunk.seal_index, chunk.ordinal, index);
    if actual != Some(chunk.get_identity()) {
        return Err(SegmentError::Corrupt(format!("the index is of {actual:?}, not of {chunk:?}")));
    }
    Ok(())
}

/// An object is a sequence of chunks, each a header and then its blocks.
pub struct ObjectBuilder {
    compresses_blocks: bool,
    parts: Vec<Bytes>,
    /// The ranges lack their object's ID.
    chunks: Vec<(LogId, Chunk, ObjectRange)>,
    length: u64,
}

impl ObjectBuilder {
    pub fn new(cluster: &Cluster) -> Self {
        let compresses_blocks = cluster.supports(Feature::CompressedObjects);
        Self { compresses_blocks, parts: Vec::new(), chunks: Vec::new(), length: 0 }
    }

    /// Yields after each block that it compresses.
    pub async fn add_chunk(
        &mut self,
        (log_id, chunk): (LogId, Chunk),
        (index, blocks): (&ChunkIndex, &[VerifiedBlock]),
        summaries: &StoredSummaries,
    ) -> Result<(), SegmentError> {
        check_index(&chunk, index)?;
        let mut stored_blocks = Vec::with_capacity(blocks.len());
        for (entry, block) in index.blocks.iter().zip(blocks) {
            if self.compresses_blocks {
                stored_blocks.push(entry.compress_block(block));
                tokio::task::yield_now().await;
            } else {
                stored_blocks.push(block.clone().into_bytes());
            }
        }
        let lengths = Vec::from_iter(stored_blocks.iter().map(|block| block.len() as u32));
        let stored_length: u32 = lengths.iter().sum();
        let compressed_length =
            NonZeroU32::new(stored_length).filter(|_| stored_length < chunk.byte_count);
        let lengths = if compressed_length.is_some() { &lengths[..] } else { &[] };
        let header = Header::encode(&(log_id, chunk.get_identity()), index, summaries, lengths);
        let range = ObjectRange {
            object_id: ObjectId::new(0, 0),
            position: self.length.try_into().map_err(io::Error::other)?,
            header_length: NonZeroU32::new(header.len() as u32).expect("it has an envelope"),
            compressed_length,
        };
        self.chunks.push((log_id, chunk, range));
        self.length += header.len() as u64 + u64::from(stored_length);
        self.parts.push(header);
        self.parts.append(&mut stored_blocks);
        Ok(())
    }

    /// Returns what the shard must commit.
    pub async fn upload_object(
        mut self,
        client: &StoreClient,
        shard_id: ShardId,
        epoch: u32,
    ) -> io::Result<Vec<(LogId, Chunk, ObjectRange)>> {
        let object_id = client.upload_object(shard_id, epoch, self.parts).await?;
        self.chunks.iter_mut().for_each(|(.., range)| range.object_id = object_id);
        Ok(self.chunks)
    }
}

pub struct ObjectChunk {
    reader: Arc<ObjectReader>,
    locator: Arc<dyn ChunkLocator>,
    class: ReadClass,
    address: ChunkAddress,
    range: ObjectRange,
    /// From the header, so that a search reads that once.
    summaries: Mutex<Option<StoredSummaries>>,
}

impl ObjectChunk {
    /// Returns `None` unless the chunk is uploaded. `reader` is that of `class`.
    pub fn open(
        reader: Arc<ObjectReader>,
        locator: Arc<dyn ChunkLocator>,
        class: ReadClass,
        address: ChunkAddress,
    ) -> Option<Self> {
        let range = address.chunk.object?;
        Some(Self { reader, locator, class, address, range, summaries: Mutex::default() })
    }

    fn get_object_key(&self) -> ObjectKey {
        (self.address.shard_id, self.range.object_id)
    }

    fn get_header_range(&self) -> Range<u64> {
        let position = u64::from(self.range.position);
        position..position + u64::from(self.range.header_length.get())
    }

    async fn read_range<T>(
        &self,
        range: Range<u64>,
        decode: impl Fn(VecDeque<Bytes>) -> Result<T, SegmentError>,
    ) -> Result<T, SegmentError> {
        let (key, range, decode) = (self.get_object_key(), &range, &decode);
        let read = |is_first| async move {
            decode(self.reader.buffer.read_range(key, range.clone(), is_first).await?)
        };
        self.reader.read_verified(&*self.locator, self.address, key, read).await
    }

    async fn read_header(&self) -> Result<Header, SegmentError> {
        let (ChunkAddress { log_id, chunk, .. }, range) = (self.address, self.get_header_range());
        let end = get_extent(&chunk).expect("the chunk is uploaded").1.end;
        if end - range.end <= MAX_SHORT_CHUNK_BYTES {
            let max_end = end.max(range.start + MIN_REQUEST_BYTES);
            self.reader.buffer.request_range(self.get_object_key(), range.start..end, max_end);
        }
        let decode = |mut parts| {
            let length = self.range.header_length.get() as usize;
            let header = Header::decode(&take_bytes(&mut parts, length))?;
            if header.label != (log_id, chunk.get_identity()) {
                return Err(SegmentError::Corrupt(format!("it holds {:?}", header.label)));
            }
            Ok(header)
        };
        self.read_range(range, decode).await
    }

    fn get_layout_key(&self) -> (ObjectKey, u32) {
        (self.get_object_key(), self.range.position)
    }

    /// Returns the length of each block in the object. `index` can come from another source, so that
    /// can take a read of the header.
    async fn read_stored_lengths(&self, index: &ChunkIndex) -> Result<Arc<[u32]>, SegmentError> {
        if self.range.compressed_length.is_none() {
            return Ok(index.blocks.iter().map(|block| block.get_length() as u32).collect());
        }
        let read = async { self.read_header().await.map(|header| header.stored_lengths.into()) };
        let lengths = self.reader.layouts.get_or_insert_async(&self.get_layout_key(), read).await?;
        if lengths.len() != index.blocks.len() {
            let message =
                format!("the object has {} of {} blocks", lengths.len(), index.blocks.len());
            return Err(SegmentError::Corrupt(message));
        }
        Ok(lengths)
    }
}

#[async_trait]
impl ChunkSource for ObjectChunk {
    fn get_key(&self) -> ChunkKey {
        get_chunk_key(&self.reader.client.cluster, self.address)
    }

    async fn read_index(&self) -> Result<SharedIndex, SegmentError> {
        let header = self.read_header().await?;
        *self.summaries.lock() = Some(header.summaries);
        if !header.stored_lengths.is_empty() {
            self.reader.layouts.insert(self.get_layout_key(), header.stored_lengths.into());
        }
        Ok(header.index.into())
    }

    async fn read_blocks(
        &self,
        index: &SharedIndex,
        block_range: Range<usize>,
    ) -> Result<Vec<VerifiedBlock>, SegmentError> {
        let lengths = self.read_stored_lengths(index).await?;
        let sum_lengths =
            |range: Range<usize>| lengths[range].iter().copied().map(u64::from).sum::<u64>();
        let start = self.get_header_range().end + sum_lengths(0..block_range.start);
        let range = start..start + sum_lengths(block_range.clone());
        let (blocks, lengths) = (&index.blocks[block_range.clone()], &lengths[block_range]);
        self.reader.read_ahead(&self.locator, self.class, self.address, blocks, &range);
        let decode = |mut parts| {
            let stored = lengths.iter().map(|&length| take_bytes(&mut parts, length as usize));
            blocks.iter().zip(stored).map(|(block, stored)| block.restore_block(stored)).collect()
        };
        self.read_range(range, decode).await
    }

    async fn read_summaries(&self) -> Result<StoredSummaries, SegmentError> {
        let summaries = self.summaries.lock().take();
        match summaries {
            Some(summaries) => Ok(summaries),
            None => Ok(self.read_header().await?.summaries),
        }
    }
}
