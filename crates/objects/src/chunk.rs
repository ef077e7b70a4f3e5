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
use forklog_core::shard::{Chunk, ObjectRange};
use forklog_core::{LogId, ShardId};
use forklog_storage::{
    ChunkHeader, ChunkIndex, ChunkKey, ChunkSource, ReadClass, SegmentError, SharedIndex,
    StoredSummaries, VerifiedBlock,
};
use parking_lot::Mutex;

use crate::client::StoreClient;
use crate::range_buffer::{ObjectKey, take_bytes};
use crate::read_ahead::ChunkLocator;
use crate::reader::ObjectReader;

/// The request for the header of such a chunk also fetches its blocks, which saves a round trip.
const MAX_SHORT_CHUNK_BYTES: u32 = 256 << 10;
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
#[derive(Default)]
pub struct ObjectBuilder {
    parts: Vec<Bytes>,
    /// Each with its position and the length of its header.
    chunks: Vec<(LogId, Chunk, u32, NonZeroU32)>,
    length: u64,
}

impl ObjectBuilder {
    pub fn add_chunk(
        &mut self,
        (log_id, chunk): (LogId, Chunk),
        (index, blocks): &(ChunkIndex, Vec<VerifiedBlock>),
        summaries: &StoredSummaries,
    ) -> Result<(), SegmentError> {
        check_index(&chunk, index)?;
        let header = Header::encode(&(log_id, chunk.get_identity()), index, summaries);
        let header_length = NonZeroU32::new(header.len() as u32).expect("it has an envelope");
        let position = self.length.try_into().map_err(io::Error::other)?;
        self.chunks.push((log_id, chunk, position, header_length));
        self.length += header.len() as u64 + u64::from(chunk.byte_count);
        self.parts.push(header);
        self.parts.extend(blocks.iter().cloned().map(VerifiedBlock::into_bytes));
        Ok(())
    }

    /// Returns what the shard must commit.
    pub async fn upload_object(
        self,
        client: &StoreClient,
        shard_id: ShardId,
        epoch: u32,
    ) -> io::Result<Vec<(LogId, Chunk, ObjectRange)>> {
        let object_id = client.upload_object(shard_id, epoch, self.parts).await?;
        let locate_chunk = |(log_id, chunk, position, header_length)| {
            (log_id, chunk, ObjectRange { object_id, position, header_length })
        };
        Ok(self.chunks.into_iter().map(locate_chunk).collect())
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
        if chunk.byte_count <= MAX_SHORT_CHUNK_BYTES {
            let end = range.end + u64::from(chunk.byte_count);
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
}

#[async_trait]
impl ChunkSource for ObjectChunk {
    fn get_key(&self) -> ChunkKey {
        get_chunk_key(&self.reader.client.cluster, self.address)
    }

    async fn read_index(&self) -> Result<SharedIndex, SegmentError> {
        let header = self.read_header().await?;
        *self.summaries.lock() = Some(header.summaries);
        Ok(header.index.into())
    }

    async fn read_blocks(
        &self,
        index: &SharedIndex,
        block_range: Range<usize>,
    ) -> Result<Vec<VerifiedBlock>, SegmentError> {
        let start = self.get_header_range().end + index.count_bytes(0..block_range.start) as u64;
        let range = start..start + index.count_bytes(block_range.clone()) as u64;
        let offsets = index.blocks[block_range.start].base_offset
            ..index.blocks[block_range.end - 1].end_offset;
        self.reader.read_ahead(&self.locator, self.class, self.address, offsets, &range);
        let decode = |mut parts| {
            let blocks = index.blocks[block_range.clone()].iter();
            blocks
                .map(|block| block.verify_content(take_bytes(&mut parts, block.get_length())))
                .collect()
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
