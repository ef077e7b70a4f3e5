//! Deletion of a shard's data on committed decisions, and the queries that prepare them.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::checkpoint::Key;
use super::{Chunk, Log, PinnedRanges, Shard, find_log_mut};
use crate::{LogId, TopicId};

fn is_deletable(chunk: &Chunk, start_offset: i64, pins: &[Range<i64>]) -> bool {
    let next_pin = pins.get(pins.partition_point(|pin| pin.end <= chunk.base_offset));
    chunk.end_offset <= start_offset && next_pin.is_none_or(|pin| pin.start >= chunk.end_offset)
}

/// Where retention by time puts a log's start.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RetentionPoint {
    pub start_offset: i64,
    /// The first chunk that has a record to keep. Its index can move the start further.
    pub boundary_chunk: Option<Chunk>,
}

/// A chunk that only pins keep.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HeldChunk {
    pub offsets: Range<i64>,
    pub byte_count: u32,
}

impl Log {
    /// Skips the batches that were appended before `cutoff_ms`.
    pub fn find_start_by_time(&self, cutoff_ms: i64) -> RetentionPoint {
        let cached_offset = self.get_cached_offset();
        let chunks = self.get_chunks_from(self.start_offset).iter();
        let mut cold_chunks = chunks.take_while(|chunk| chunk.base_offset < cached_offset);
        let boundary_chunk =
            cold_chunks.find(|chunk| chunk.max_append_time_ms >= cutoff_ms).copied();
        let start_offset = boundary_chunk.map(|chunk| chunk.base_offset).unwrap_or_else(|| {
            let first_index =
                self.cached.partition_point(|cached| cached.batch.base_offset < self.start_offset);
            let mut batches = self.cached.range(first_index.saturating_sub(1)..);
            let kept = batches.find(|cached| cached.append_time_ms >= cutoff_ms);
            kept.map_or(self.end_offset, |cached| cached.batch.base_offset)
        });
        RetentionPoint { start_offset: start_offset.max(self.start_offset), boundary_chunk }
    }

    /// Returns the highest start, at a chunk or an unsealed batch, that keeps `byte_count` bytes.
    pub fn find_start_by_size(&self, byte_count: u64) -> i64 {
        let batches =
            self.iter_unsealed().rev().map(|c| (c.batch.base_offset, c.batch.bytes.len() as u64));
        let chunks = self.get_chunks_from(self.start_offset).iter().rev();
        let (mut start_offset, mut kept_bytes) = (self.end_offset, 0);
        for (base_offset, size) in
            batches.chain(chunks.map(|c| (c.base_offset, u64::from(c.byte_count))))
        {
            if kept_bytes >= byte_count {
                break;
            }
            (start_offset, kept_bytes) = (base_offset, kept_bytes + size);
        }
        start_offset.max(self.start_offset)
    }

    /// The bytes of the readable chunks whose last batch was appended before `time_ms`.
    pub fn count_retained_bytes(&self, time_ms: i64) -> u64 {
        let chunks = self.get_chunks_from(self.start_offset).iter();
        chunks
            .take_while(|chunk| chunk.max_append_time_ms < time_ms)
            .map(|c| u64::from(c.byte_count))
            .sum()
    }

    /// The bytes of this log's own batches, sealed or not.
    pub fn count_bytes(&self) -> u64 {
        let sealed_sizes = self.chunks.iter().map(|chunk| u64::from(chunk.byte_count));
        sealed_sizes.chain(self.iter_unsealed().map(|cached| cached.batch.bytes.len() as u64)).sum()
    }

    pub fn has_deletable_chunks(&self, start_offset: i64, pins: &[Range<i64>]) -> bool {
        let mut chunks = self.chunks.iter().take_while(|chunk| chunk.end_offset <= start_offset);
        chunks.any(|chunk| is_deletable(chunk, start_offset, pins))
    }

    pub fn has_producers_idle_since(&self, time_ms: i64) -> bool {
        self.producers.iter().any(|producer| producer.last_append_time_ms < time_ms)
    }

    /// The chunks that end at or below `offset`.
    pub fn list_held_chunks(&self, offset: i64) -> Vec<HeldChunk> {
        let chunks = self.chunks.iter().take_while(|chunk| chunk.end_offset <= offset);
        chunks
            .map(|c| HeldChunk { offsets: c.base_offset..c.end_offset, byte_count: c.byte_count })
            .collect()
    }
}

impl Shard {
    /// While this value and the catalog's pins stay the same, a collection pass finds nothing new.
    pub fn get_collection_version(&self) -> u64 {
        self.collection_version
    }

    /// The topics and forks that have logs here, ascending from `first_id`, and whether each is
    /// known to be dropped.
    pub fn iter_owners(&self, first_id: TopicId) -> impl Iterator<Item = (TopicId, bool)> {
        self.owners.range(first_id..).map(|(owner_id, owner)| (*owner_id, owner.is_dropped))
    }

    /// Whether dropping an owner down to `pins` would change anything.
    pub fn is_drop_required(&self, owner_id: TopicId, pins: &[(u32, PinnedRanges)]) -> bool {
        let has_garbage = |(partition, log): &(u32, Log)| {
            find_pins(pins, *partition)
                .is_none_or(|ranges| log.has_deletable_chunks(i64::MAX, ranges))
        };
        self.owners
            .get(&owner_id)
            .is_some_and(|owner| !owner.is_dropped || owner.logs.iter().any(has_garbage))
    }

    /// Returns a segment up to `max_seal_index` whose file has chunks that are no longer live.
    pub fn pop_shrunk_segment(&mut self, max_seal_index: u64) -> Option<u64> {
        self.shrunk_segments.first().filter(|&&seal_index| seal_index <= max_seal_index)?;
        self.shrunk_segments.pop_first()
    }

    pub(super) fn close_topic(&mut self, topic_id: TopicId) {
        self.closed_topics.insert(topic_id);
        self.changes.set(&Key::ClosedTopic(topic_id), &());
    }

    fn delete_chunks(&mut self, log_id: LogId, start_offset: i64, pins: &[Range<i64>]) {
        let Some(log) = find_log_mut(&mut self.owners, log_id) else { return };
        let candidate_count = log.chunks.partition_point(|chunk| chunk.end_offset <= start_offset);
        for chunk in log
            .chunks
            .extract_if(..candidate_count, |chunk| is_deletable(chunk, start_offset, pins))
        {
            self.changes.remove(&Key::Chunk(log_id, chunk.base_offset));
            self.segment_bytes -= u64::from(chunk.byte_count);
            self.shrunk_segments.insert(chunk.seal_index);
            let ordinals =
                self.segments.get_mut(&chunk.seal_index).expect("a live chunk has a segment");
            ordinals
                .remove(ordinals.binary_search(&chunk.ordinal).expect("a live chunk is listed"));
            if ordinals.is_empty() {
                self.segments.remove(&chunk.seal_index);
            }
        }
    }

    fn delete_producers(&mut self, log_id: LogId, before_ms: i64) {
        self.get_log_for_update(log_id);
        let Some(log) = find_log_mut(&mut self.owners, log_id) else { return };
        for producer in
            log.producers.extract_if(.., |producer| producer.last_append_time_ms < before_ms)
        {
            self.changes.remove(&Key::Producer(log_id, producer.id));
            log.max_expired_producer_id = log.max_expired_producer_id.max(producer.id);
        }
        log.producers.shrink_to_fit();
    }

    fn list_log_ids(&self, owner_id: TopicId) -> Vec<LogId> {
        self.get_logs(owner_id)
            .iter()
            .map(|(partition, _)| LogId { owner_id, partition: *partition })
            .collect()
    }

    pub(super) fn trim_logs(&mut self, logs: Vec<(LogId, i64, Option<PinnedRanges>)>) {
        for (log_id, start_offset, pins) in logs {
            let Some(log) = self.get_log_for_update(log_id) else { continue };
            if start_offset > log.end_offset {
                // All replicas were restored to a state older than the catalog's.
                continue;
            }
            log.start_offset = log.start_offset.max(start_offset);
            if let Some(pins) = pins {
                self.delete_chunks(log_id, start_offset, &pins);
            }
        }
    }

    pub(super) fn drop_owners(
        &mut self,
        catalog_index: u64,
        owners: Vec<(TopicId, Vec<(u32, PinnedRanges)>)>,
    ) {
        self.counters.min_catalog_index = self.counters.min_catalog_index.max(catalog_index);
        self.groups
            .remove_topics(&owners.iter().map(|(owner_id, _)| *owner_id).collect::<Vec<_>>());
        for (owner_id, pins) in owners {
            for log_id in self.list_log_ids(owner_id) {
                let ranges = find_pins(&pins, log_id.partition);
                self.delete_chunks(log_id, i64::MAX, ranges.unwrap_or_default());
                self.delete_producers(log_id, i64::MAX);
                if ranges.is_none() {
                    self.changes.remove(&Key::Log(log_id));
                }
            }
            let Some(owner) = self.owners.get_mut(&owner_id) else { continue };
            owner.logs.retain(|(partition, _)| find_pins(&pins, *partition).is_some());
            let was_dropped = std::mem::replace(&mut owner.is_dropped, true);
            if !owner.logs.is_empty() {
                self.changes.set(&Key::DroppedOwner(owner_id), &());
            } else if self.owners.remove(&owner_id).is_some() && was_dropped {
                self.changes.remove(&Key::DroppedOwner(owner_id));
            }
        }
    }

    pub(super) fn expire_producers(&mut self, topic_ids: &[TopicId], before_ms: i64) {
        for &topic_id in topic_ids {
            for log_id in self.list_log_ids(topic_id) {
                self.delete_producers(log_id, before_ms);
            }
        }
    }
}

fn find_pins(pins: &[(u32, PinnedRanges)], partition: u32) -> Option<&[Range<i64>]> {
    let index = pins.binary_search_by_key(&partition, |(partition, _)| *partition).ok()?;
    Some(&pins[index].1)
}
