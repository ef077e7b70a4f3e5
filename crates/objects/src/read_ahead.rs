//! Requests the bytes that a sequential reader will need next, across chunks and objects. The window
//! follows the reader's own rate, so a slow one holds no memory. See `journal/object-reads.md`.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use forklog_cluster::Result;
use forklog_cluster::protocol::ChunkAddress;
use forklog_core::shard::{Chunk, ObjectId};
use forklog_core::{LogId, ShardId, TopicId};
use forklog_env::HashMap;
use forklog_storage::{MAX_BLOCK_LENGTH, ReadClass};
use tokio::time::Instant;

use crate::range_buffer::MIN_RANGE_WEIGHT;
use crate::reader::ObjectReader;

/// A reader's rate is averaged over this time.
const RATE_DURATION: Duration = Duration::from_millis(150);
/// The window holds what the reader consumes in this time.
const WINDOW_DURATION: Duration = Duration::from_millis(600);
const MAX_WINDOW_BYTES: u64 = 96 << 20;
const STREAM_TIMEOUT: Duration = Duration::from_secs(2);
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
}

struct Stream {
    read_time: Instant,
    end_offset: i64,
    /// The bytes read, with exponential decay.
    recent_bytes: f64,
    /// Follows `listed_offset`.
    upcoming: Vec<Chunk>,
    listed_offset: i64,
    listing_time: Option<Instant>,
}

/// By log and by the fork that reads it.
pub(crate) struct Streams {
    streams: HashMap<(LogId, TopicId), Stream>,
    cleanup_time: Instant,
}

impl Streams {
    pub fn new() -> Self {
        Self { streams: HashMap::default(), cleanup_time: Instant::now() }
    }

    /// Returns the stream, and its window in bytes.
    fn record_read(
        &mut self,
        key: (LogId, TopicId),
        byte_count: u64,
        capacity: u64,
    ) -> (&mut Stream, u64) {
        let now = Instant::now();
        if now - self.cleanup_time > STREAM_TIMEOUT / 2 {
            self.streams.retain(|_, stream| now - stream.read_time < STREAM_TIMEOUT);
            self.cleanup_time = now;
        }
        let share_bytes = capacity * 3 / 4 / self.streams.len().max(1) as u64;
        let stream = self.streams.entry(key).or_insert(Stream {
            read_time: now,
            end_offset: -1,
            recent_bytes: 0.0,
            upcoming: Vec::new(),
            listed_offset: 0,
            listing_time: None,
        });
        let idle_time = now - std::mem::replace(&mut stream.read_time, now);
        stream.recent_bytes *= (-idle_time.div_duration_f64(RATE_DURATION)).exp();
        let window = stream.recent_bytes * WINDOW_DURATION.div_duration_f64(RATE_DURATION);
        stream.recent_bytes += byte_count.max(MIN_RANGE_WEIGHT) as f64;
        (stream, (window as u64).min(share_bytes).min(MAX_WINDOW_BYTES))
    }
}

/// The object that holds an uploaded chunk, and the range of its header and blocks.
pub fn get_extent(chunk: &Chunk) -> Option<(ObjectId, Range<u64>)> {
    let object = chunk.object?;
    let length = u64::from(object.header_length.get()) + u64::from(chunk.byte_count);
    Some((object.object_id, object.position.into()..u64::from(object.position) + length))
}

/// Joins the extents of chunks that are adjacent in one object.
fn join_extents<'a>(chunks: impl Iterator<Item = &'a Chunk>) -> Vec<(ObjectId, Range<u64>)> {
    let mut runs = Vec::<(ObjectId, Range<u64>)>::new();
    for (object_id, range) in chunks.filter_map(get_extent) {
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
    /// A reader is about to read `offsets`, which are at `range` in the object of `address`.
    pub(crate) fn read_ahead(
        self: &Arc<Self>,
        locator: &Arc<dyn ChunkLocator>,
        class: ReadClass,
        ChunkAddress { shard_id, log_id, chunk }: ChunkAddress,
        offsets: Range<i64>,
        range: &Range<u64>,
    ) {
        let key = (log_id, if let ReadClass::Fork { fork_id, .. } = class { fork_id } else { 0 });
        let mut streams = self.streams.lock();
        let (stream, mut window) =
            streams.record_read(key, range.end - range.start, self.buffer.capacity);
        // A search or a time lookup reads single blocks that are far apart.
        let is_sequential = std::mem::replace(&mut stream.end_offset, offsets.end) == offsets.start
            || range.end - range.start > MAX_BLOCK_LENGTH as u64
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
                && let Some(stream) = reader.streams.lock().streams.get_mut(&key)
            {
                let kept_offsets = chunk.end_offset..next_offset;
                stream.upcoming.retain(|next| kept_offsets.contains(&next.base_offset));
                stream.upcoming.extend(chunks);
                (stream.listed_offset, stream.listing_time) = (chunk.end_offset, None);
            }
        });
    }
}
