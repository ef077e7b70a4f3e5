//! Requests the bytes that a sequential reader will need next, across chunks and objects. The window
//! follows the reader's own rate, so a slow one holds no memory. See `journal/decisions/object-reads.md`.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use forklog_cluster::Result;
use forklog_cluster::protocol::ChunkAddress;
use forklog_core::shard::{Chunk, ObjectId};
use forklog_core::{LogId, ShardId};
use forklog_storage::{BlockIndex, MAX_BLOCK_LENGTH, ReadClass};
use tokio::time::Instant;

use crate::range_buffer::MIN_RANGE_WEIGHT;
use crate::reader::ObjectReader;

/// At the end of a log's uploaded chunks, the same list is requested at most this often.
const LISTING_INTERVAL: Duration = Duration::from_millis(500);

/// Knows which chunks follow an offset.
#[async_trait]
pub trait ChunkLocator: Send + Sync {
    /// Returns some of the contiguous uploaded chunks from the one that holds `offset`, and no
    /// manifest. It leaves out those that this node can read without the store.
    async fn list_remote_chunks(
        &self,
        class: ReadClass,
        shard_id: ShardId,
        log_id: LogId,
        offset: i64,
    ) -> Result<Vec<Chunk>>;

    /// Whether the chunk's shard is known to have deleted it.
    async fn is_deleted(&self, address: ChunkAddress) -> bool;
}

/// The object that holds an uploaded chunk, and the range of its header and blocks.
pub fn get_extent(chunk: &Chunk) -> Option<(ObjectId, Range<u64>)> {
    let object = chunk.object?;
    let block_bytes = object.compressed_length.map_or(chunk.byte_count, u32::from);
    let length = u64::from(object.header_length.get()) + u64::from(block_bytes);
    Some((object.object_id, object.position.into()..u64::from(object.position) + length))
}

/// Joins the extents of chunks that are adjacent in one object.
fn join_extents<'a>(chunks: impl Iterator<Item = &'a Chunk>) -> Vec<(ObjectId, Range<u64>)> {
    let mut runs = Vec::<(ObjectId, Range<u64>)>::new();
    for (object_id, range) in chunks.take_while(|chunk| chunk.has_content()).filter_map(get_extent)
    {
        match runs.last_mut() {
            Some(last) if last.0 == object_id && last.1.end == range.start => {
                last.1.end = range.end
            }
            _ => runs.push((object_id, range)),
        }
    }
    runs
}

impl ObjectReader {
    /// A reader is about to read `blocks`, which are at `range` in the object of `address`.
    pub(crate) fn read_ahead(
        self: &Arc<Self>,
        locator: &Arc<dyn ChunkLocator>,
        class: ReadClass,
        ChunkAddress { shard_id, log_id, chunk }: ChunkAddress,
        blocks: &[BlockIndex],
        range: &Range<u64>,
    ) {
        let key = (log_id, if let ReadClass::Fork { fork_id, .. } = class { fork_id } else { 0 });
        let offsets = blocks[0].base_offset..blocks[blocks.len() - 1].end_offset;
        let mut streams = self.streams.lock();
        let (stream, mut window) =
            streams.record_read(key, range.end - range.start, self.buffer.capacity);
        // A search or a time lookup reads single blocks that are far apart.
        let is_sequential = std::mem::replace(&mut stream.end_offset, offsets.end) == offsets.start
            || blocks.len() > 1
            || blocks[0].get_length() > MAX_BLOCK_LENGTH
            || offsets.end == chunk.end_offset;
        if !is_sequential || window < MIN_RANGE_WEIGHT {
            return;
        }
        if chunk.end_offset < stream.listed_offset {
            stream.upcoming.clear();
        }
        let upcoming = stream.upcoming.iter().filter(|next| next.base_offset >= chunk.end_offset);
        let next_offset = upcoming.clone().next_back().unwrap_or(&chunk).end_offset;
        let mut runs = join_extents([&chunk].into_iter().chain(upcoming));
        runs[0].1.start = range.end;
        for (object_id, run) in runs.into_iter().filter(|(_, run)| !run.is_empty()) {
            let part = run.start..run.end.min(run.start + window);
            window = window.saturating_sub((run.end - run.start).max(MIN_RANGE_WEIGHT));
            if !self.buffer.request_range((shard_id, object_id), part, run.end) || window == 0 {
                return;
            }
        }
        if stream.listing_time.is_some_and(|time| time.elapsed() < LISTING_INTERVAL) {
            return;
        }
        stream.listing_time = Some(Instant::now());
        let (reader, locator) = (self.clone(), locator.clone());
        self.client.cluster.environment.spawn(self.pool, async move {
            let chunks = locator.list_remote_chunks(class, shard_id, log_id, next_offset).await;
            if let Some(chunks) = chunks.ok().filter(|chunks| !chunks.is_empty())
                && let Some(stream) = reader.streams.lock().find_stream(key)
            {
                let kept_offsets = chunk.end_offset..next_offset;
                stream.upcoming.retain(|next| kept_offsets.contains(&next.base_offset));
                stream.upcoming.extend(chunks);
                (stream.listed_offset, stream.listing_time) = (chunk.end_offset, None);
            }
        });
    }
}
