//! The queries from which the server decides what to delete.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::cache::get_batches_from;
use super::deletion::{find_pins, iter_unpinned_ranges};
use super::{Chunk, Log, PinnedRanges, Shard};
use crate::{LogId, TopicId};

/// A packed tail with one producer and one chunk takes their sum.
const LOG_BYTES: u64 = 106;
const CHUNK_BYTES: u64 = 24;
const OBJECT_BYTES: usize = 48;
const LOCAL_COPY_BYTES: usize = 260;

/// Where retention by time puts a log's start.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RetentionPoint {
    pub start_offset: i64,
    /// The first chunk that has a record to keep, and its log. Its index can move the start further.
    pub boundary_chunk: Option<(LogId, Chunk)>,
}

/// A chunk that only pins keep.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HeldChunk {
    pub offsets: Range<i64>,
    pub byte_count: u32,
}

impl Log {
    /// Returns the highest start from `offset`, at a chunk or an unsealed batch, that keeps `byte_count` bytes.
    fn find_start_by_size(&self, offset: i64, byte_count: u64) -> i64 {
        let state = self.get_state();
        let sealed_bytes = state.chunks.count_bytes_from(offset);
        let mut kept_bytes = sealed_bytes + u64::from(state.open_chunk.byte_count);
        let mut try_skip =
            |size: u64| (kept_bytes - size >= byte_count).then(|| kept_bytes -= size).is_some();
        let chunk = state.chunks.skip_chunks(offset, |s| try_skip(s.byte_count));
        let start_offset = chunk.map(|chunk| chunk.base_offset).or_else(|| {
            let mut batches = state.open_chunk.batches.iter().map(|cached| &cached.batch);
            Some(batches.find(|batch| !try_skip(batch.bytes.len() as u64))?.base_offset)
        });
        start_offset.unwrap_or(self.end_offset).max(offset)
    }

    /// The bytes of the chunks and the unsealed batches that start at or above `offset`.
    fn count_whole_bytes_from(&self, offset: i64) -> u64 {
        let state = self.get_state();
        let first_chunk = state.chunks.skip_chunks(offset, |summary| summary.base_offset < offset);
        let batches = state.open_chunk.batches.iter().map(|cached| &cached.batch);
        let batches = batches.filter(|batch| batch.base_offset >= offset);
        first_chunk.map_or(0, |chunk| state.chunks.count_bytes_from(chunk.base_offset))
            + batches.map(|batch| batch.bytes.len() as u64).sum::<u64>()
    }

    /// The bytes of the readable chunks.
    pub fn count_retained_bytes(&self) -> u64 {
        self.get_state().chunks.count_bytes_from(self.start_offset)
    }

    /// The bytes from `offset`, above which no chunk is deleted, if a chunk's offsets have equal sizes.
    pub fn estimate_bytes_from(&self, offset: i64) -> u64 {
        let byte_count =
            self.get_state().chunks.count_bytes_from(offset) + self.count_unsealed_bytes();
        byte_count - self.find_held_remainder(offset).map_or(0, |part| part.byte_count.into())
    }

    pub fn count_unsealed_bytes(&self) -> u64 {
        self.get_state().open_chunk.byte_count.into()
    }

    /// The bytes of this log's own batches, sealed or not.
    pub fn count_bytes(&self) -> u64 {
        let state = self.get_state();
        state.chunks.byte_count + u64::from(state.open_chunk.byte_count)
    }

    pub fn has_deletable_chunks(&self, start_offset: i64, pins: &[Range<i64>]) -> bool {
        let state = self.get_state();
        iter_unpinned_ranges(start_offset, pins)
            .any(|offsets| state.chunks.find_chunk_within(&offsets).is_some())
    }

    /// Can be true of a producer that has appended since the last expiry of this log's producers.
    pub fn has_producers_idle_since(&self, time_ms: i64) -> bool {
        self.get_state().producers.has_history_before(time_ms)
    }

    /// The append time of the unsealed batch at `offset`, or the latest one of its chunk.
    pub fn find_append_time_ms(&self, offset: i64) -> Option<i64> {
        let state = self.get_state();
        match state.chunks.find_chunk(offset) {
            Some(chunk) => Some(chunk.max_append_time_ms),
            None => {
                Some(get_batches_from(&state.open_chunk.batches, offset).first()?.append_time_ms)
            }
        }
    }

    /// Without the archived ones.
    pub fn count_producers(&self) -> usize {
        self.get_state().producers.as_slice().len()
    }

    pub fn can_archive_producers(&self, kept_count: usize, before_ms: i64) -> bool {
        self.get_state().producers.has_archivable_page(kept_count, before_ms)
    }

    /// The first chunks that end within `offsets`, whose start it moves past them. Iterate on another
    /// thread: each unit of `page_budget` gives up to 128.
    pub fn list_held_chunks(
        &self,
        offsets: &mut Range<i64>,
        page_budget: &mut usize,
    ) -> impl Iterator<Item = HeldChunk> + Send + use<> {
        let chunks = self.get_state().chunks.share_chunks(offsets, page_budget);
        chunks.map(|c| HeldChunk { offsets: c.base_offset..c.end_offset, byte_count: c.byte_count })
    }

    /// The records below `end_offset` that [`Self::list_held_chunks`] omits, since they are unsealed or
    /// their chunk ends later. Its size assumes that a chunk's records have equal sizes.
    pub fn find_held_remainder(&self, end_offset: i64) -> Option<HeldChunk> {
        let state = self.get_state();
        let (offsets, byte_count) = match state.chunks.find_chunk(end_offset) {
            Some(chunk) => (chunk.base_offset..chunk.end_offset, chunk.byte_count),
            None => {
                let base_offset = state.open_chunk.batches.first()?.batch.base_offset;
                (base_offset..self.end_offset, state.open_chunk.byte_count)
            }
        };
        let held = offsets.start..end_offset.min(offsets.end);
        let share = (held.end - held.start) as f64 / (offsets.end - offsets.start) as f64;
        let byte_count = (f64::from(byte_count) * share).ceil() as u32;
        (!held.is_empty()).then_some(HeldChunk { offsets: held, byte_count })
    }
}

impl Shard {
    /// The logs of `topic_id` whose start this shard decides. A split's release deletes a moved log in
    /// several entries, and between those its records would look expired.
    pub fn iter_unmoved_logs(&self, topic_id: TopicId) -> impl Iterator<Item = &(u32, Log)> {
        let logs = self.get_logs(topic_id).iter();
        logs.filter(move |(partition, _)| self.check_partition(topic_id, *partition).is_ok())
    }

    /// Skips the batches of one log, from `offset`, that were appended before `cutoff_ms`.
    pub fn skip_older_batches(
        &self,
        (log_id, log): (LogId, &Log),
        offset: i64,
        cutoff_ms: i64,
    ) -> RetentionPoint {
        let state = log.get_state();
        let create_point = |start_offset: i64, boundary_chunk| RetentionPoint {
            start_offset: start_offset.max(offset),
            boundary_chunk,
        };
        let (batches, end_offset) =
            match state.chunks.skip_chunks(offset, |s| s.max_append_time_ms < cutoff_ms) {
                None => (&state.open_chunk.batches[..], log.end_offset),
                Some(chunk) => match self.cache.get_batches(&chunk) {
                    Some(batches) => (batches, chunk.end_offset),
                    None => return create_point(chunk.base_offset, Some((log_id, chunk))),
                },
            };
        let mut batches = get_batches_from(batches, offset).iter();
        let kept = batches.find(|cached| cached.append_time_ms >= cutoff_ms);
        create_point(kept.map_or(end_offset, |cached| cached.batch.base_offset), None)
    }

    /// The base of the topic's log `log`, if that has readable offsets.
    fn find_retained_base(&self, log_id: LogId, log: &Log) -> Option<(LogId, &Log)> {
        let base = Some(self.get_base(log_id)).filter(|base| base.horizon > log.start_offset)?;
        let base_id = base.get_log_id(log_id.partition)?;
        Some((base_id, self.get_log(base_id)?))
    }

    /// Skips the batches of a topic's partition that were appended before `cutoff_ms`. Below the
    /// horizon they are the base's, and `log` has holes there.
    pub fn find_start_by_time(&self, log_id: LogId, log: &Log, cutoff_ms: i64) -> RetentionPoint {
        let own_start = self.get_retained_start(log_id, log);
        let point = (self.find_retained_base(log_id, log))
            .map(|base| self.skip_older_batches(base, log.start_offset, cutoff_ms));
        let point = point.filter(|point| point.start_offset < own_start);
        point.unwrap_or_else(|| self.skip_older_batches((log_id, log), own_start, cutoff_ms))
    }

    /// Returns the highest start of a topic's partition that keeps `byte_count` bytes of its base and `log`.
    pub fn find_start_by_size(&self, log_id: LogId, log: &Log, byte_count: u64) -> i64 {
        let own_start = self.get_retained_start(log_id, log);
        if let Some((_, base)) = self.find_retained_base(log_id, log)
            && let base_bytes @ 1.. =
                byte_count.saturating_sub(log.count_whole_bytes_from(own_start))
        {
            return base.find_start_by_size(log.start_offset, base_bytes);
        }
        log.find_start_by_size(own_start, byte_count)
    }

    /// The first offset of its own log `log` that a topic shows.
    pub fn get_retained_start(&self, log_id: LogId, log: &Log) -> i64 {
        log.start_offset.max(self.get_base(log_id).horizon)
    }

    /// While this value and the catalog's pins stay the same, a collection pass finds nothing new.
    pub fn get_collection_version(&self) -> u64 {
        self.collection_version
    }

    /// The topics and forks that have logs here, ascending from `first_id`, and whether each is
    /// known to be dropped.
    pub fn iter_owners(
        &self,
        first_id: TopicId,
    ) -> impl DoubleEndedIterator<Item = (TopicId, bool)> {
        self.owners.range(first_id..).map(|(owner_id, owner)| (*owner_id, owner.is_dropped))
    }

    /// The memory of the logs and their chunk summaries, without batches.
    pub fn estimate_log_bytes(&self) -> u64 {
        let object_count = self.objects.iter_objects().len() + self.objects.iter_garbage().len();
        let upload_bytes =
            object_count * OBJECT_BYTES + self.local_copies.count_copies() * LOCAL_COPY_BYTES;
        self.log_count * LOG_BYTES + self.chunk_count * CHUNK_BYTES + upload_bytes as u64
    }

    /// The batch bytes of all logs that no segment has yet.
    pub fn count_unsealed_bytes(&self) -> u64 {
        let logs = self.dirty_logs.iter().filter_map(|&log_id| self.get_log(log_id));
        logs.map(Log::count_unsealed_bytes).sum()
    }

    /// A counter of the bytes appended to a topic. It starts again when the replica is restored.
    pub fn count_appended_bytes(&self, topic_id: TopicId) -> u64 {
        let logs = self.get_logs(topic_id).iter();
        let open_bytes = logs.map(|(_, log)| log.count_unsealed_bytes());
        open_bytes.sum::<u64>() + self.owners.get(&topic_id).map_or(0, |owner| owner.sealed_bytes)
    }

    /// Whether dropping an owner down to `pins` would change anything.
    pub fn is_drop_required(&self, owner_id: TopicId, pins: &[(u32, PinnedRanges)]) -> bool {
        let has_garbage = |(partition, log): &(u32, Log)| {
            find_pins(pins, *partition).is_none_or(|ranges| {
                log.has_deletable_chunks(i64::MAX, ranges)
                    || !log.get_state().producers.as_slice().is_empty()
            })
        };
        self.owners
            .get(&owner_id)
            .is_some_and(|owner| !owner.is_dropped || owner.logs.iter().any(has_garbage))
    }
}
