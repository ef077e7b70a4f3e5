//! Deletion of a shard's data on committed decisions.

use std::ops::Range;

use super::checkpoint::Key;
use super::producer::ProducerTable;
use super::{Chunk, PinnedRanges, Shard, ShardOutput, find_log_mut};
use crate::changes::ChangeList;
use crate::fork::is_base_id;
use crate::{LogId, TopicId};

const MAX_CLOSED_FORK_COUNT: usize = 1024;

/// How many more chunks and producers an entry may delete. All of a topic's would stall the thread.
pub(super) struct Budget(usize);

impl Budget {
    pub(super) fn new() -> Self {
        Self(1024)
    }
}

/// [`ProducerTable::expire_producers`] or [`ProducerTable::trim_history`].
type ProducerReduction = fn(&mut ProducerTable, i64, usize, (LogId, &mut ChangeList)) -> usize;

/// The ranges below `start_offset` between the pins. A chunk within one of them is garbage.
pub(super) fn iter_unpinned_ranges(
    start_offset: i64,
    pins: &[Range<i64>],
) -> impl Iterator<Item = Range<i64>> {
    let starts = [0].into_iter().chain(pins.iter().map(|pin| pin.end));
    let ends = pins.iter().map(|pin| pin.start).chain([i64::MAX]);
    let ranges = starts.zip(ends).map(move |(start, end)| start..end.min(start_offset));
    ranges.filter(|range| !range.is_empty())
}

pub(super) fn find_pins(pins: &[(u32, PinnedRanges)], partition: u32) -> Option<&[Range<i64>]> {
    let index = pins.binary_search_by_key(&partition, |(partition, _)| *partition).ok()?;
    Some(&pins[index].1)
}

impl Shard {
    /// Returns a segment up to `max_seal_index` whose file has chunks that are no longer live.
    pub fn pop_shrunk_segment(&mut self, max_seal_index: u64) -> Option<u64> {
        self.shrunk_segments.first().filter(|&&seal_index| seal_index <= max_seal_index)?;
        self.shrunk_segments.pop_first()
    }

    /// Returns the highest seal index of the records that were deleted since the last call. It is
    /// `u64::MAX` if some of them were not sealed.
    pub fn take_deleted_index(&mut self) -> u64 {
        std::mem::take(&mut self.deleted_index)
    }

    /// Call it when the records of `log_id` below `end_offset` leave its readable range.
    fn record_unsealed_deletion(&mut self, log_id: LogId, end_offset: i64) {
        let Some(log) = self.get_log(log_id) else { return };
        let base_offset = log.get_state().open_chunk.batches.first().map(|c| c.batch.base_offset);
        if base_offset.is_some_and(|offset| offset < end_offset) {
            self.deleted_index = u64::MAX;
        }
    }

    pub(super) fn close_topic(&mut self, topic_id: TopicId) {
        self.closed_topics.insert(topic_id);
        self.has_deleted_batches = true;
        self.changes.set(&Key::ClosedTopic(topic_id), &());
        self.remove_truncation_ends(topic_id);
        self.remove_unused_stops(topic_id);
    }

    pub(super) fn close_fork(&mut self, fork_id: TopicId, drop_index: u64) {
        self.closed_forks.insert(fork_id, drop_index);
        self.changes.set(&Key::ClosedFork(fork_id), &drop_index);
        // A shard with nothing to collect would keep every entry.
        if self.closed_forks.len() > MAX_CLOSED_FORK_COUNT {
            let oldest_index = self.closed_forks.values().copied().fold(drop_index, u64::min);
            self.counters.min_catalog_index = self.counters.min_catalog_index.max(oldest_index);
            self.remove_closed_forks();
        }
    }

    /// Removes the forks that can neither get a new tail nor append to an existing one.
    fn remove_closed_forks(&mut self) {
        let is_redundant = |fork_id: &TopicId, drop_index: &mut u64| {
            *drop_index <= self.counters.min_catalog_index
                && self.owners.get(fork_id).is_none_or(|owner| owner.is_dropped)
        };
        for (fork_id, _) in self.closed_forks.extract_if(.., is_redundant) {
            self.changes.remove(&Key::ClosedFork(fork_id));
        }
    }

    pub(super) fn delete_chunks(
        &mut self,
        log_id: LogId,
        start: i64,
        pins: &[Range<i64>],
        budget: &mut Budget,
    ) {
        let chunk_count = self.chunk_count;
        for offsets in iter_unpinned_ranges(start, pins) {
            let Some(log) = find_log_mut(&mut self.owners, log_id) else { return };
            for chunk in log.get_state_mut().chunks.remove_chunks_within(&offsets, budget.0) {
                budget.0 -= 1;
                self.deleted_index = self.deleted_index.max(chunk.seal_index);
                self.changes.remove(&Key::Chunk(log_id, chunk.base_offset));
                self.chunk_count -= 1;
                if let Some(range) = chunk.object {
                    self.uploaded_bytes -= u64::from(chunk.byte_count);
                    self.objects.release_object(range.object_id, false, &mut self.changes);
                    self.evict_local_copy(&chunk);
                } else {
                    self.remove_from_segment(&chunk);
                    self.shrunk_segments.insert(chunk.seal_index);
                }
            }
        }
        if self.chunk_count < chunk_count {
            self.prune_transaction_index(log_id, start);
        }
    }

    pub(super) fn remove_from_segment(&mut self, chunk: &Chunk) {
        self.segment_bytes -= u64::from(chunk.byte_count);
        let chunks = self.segments.get_mut(&chunk.seal_index).expect("a live chunk has a segment");
        chunks.remove_chunk(chunk);
        if chunks.get_ordinals().is_empty() {
            self.segments.remove(&chunk.seal_index);
        }
    }

    fn reduce_log_producers(
        &mut self,
        log_id: LogId,
        before_ms: i64,
        reduce: ProducerReduction,
        budget: &mut Budget,
    ) {
        let Some(log) = find_log_mut(&mut self.owners, log_id) else { return };
        let producers = &mut log.get_state_mut().producers;
        budget.0 -= reduce(producers, before_ms, budget.0, (log_id, &mut self.changes));
    }

    fn list_log_ids(&self, owner_id: TopicId) -> Vec<LogId> {
        self.get_logs(owner_id)
            .iter()
            .map(|(partition, _)| LogId { owner_id, partition: *partition })
            .collect()
    }

    pub(super) fn finish_deletion(&mut self, budget: Budget) -> ShardOutput {
        if budget.0 > 0 {
            return ShardOutput::None;
        }
        self.collection_version += 1;
        ShardOutput::DeletionIncomplete
    }

    pub(super) fn trim_logs(
        &mut self,
        logs: Vec<(LogId, i64, Option<PinnedRanges>)>,
    ) -> ShardOutput {
        let mut budget = Budget::new();
        for (log_id, start_offset, pins) in logs {
            let Some(log) = self.get_log_for_update(log_id) else { continue };
            if start_offset > log.end_offset {
                // All replicas were restored to a state older than the catalog's.
                continue;
            }
            log.advance_start(start_offset);
            self.record_unsealed_deletion(log_id, start_offset);
            if let Some(pins) = pins {
                self.delete_chunks(log_id, start_offset, &pins, &mut budget);
            }
        }
        self.finish_deletion(budget)
    }

    /// Returns whether the log itself is deleted.
    pub(super) fn drop_log(
        &mut self,
        log_id: LogId,
        pins: Option<&[Range<i64>]>,
        budget: &mut Budget,
    ) -> bool {
        self.record_unsealed_deletion(log_id, i64::MAX);
        self.delete_chunks(log_id, i64::MAX, pins.unwrap_or_default(), budget);
        self.reduce_log_producers(log_id, i64::MAX, ProducerTable::expire_producers, budget);
        let is_deleted = pins.is_none() && budget.0 > 0;
        if is_deleted {
            self.log_count -= 1;
            self.changes.remove(&Key::Log(log_id));
            self.merge_lists.remove(log_id, &mut self.changes);
            self.remove_promotions(log_id);
            self.remove_transaction_index(log_id);
        } else {
            self.get_log_for_update(log_id);
        }
        is_deleted
    }

    /// Deletes a bounded part of the logs that `is_selected` accepts. Returns whether none remains.
    pub(super) fn delete_logs(&mut self, is_selected: impl Fn(LogId) -> bool) -> bool {
        let mut budget = Budget::new();
        for log_id in
            Vec::from_iter(self.iter_log_ids().filter(|&id| is_selected(id)).take(budget.0))
        {
            if !self.drop_log(log_id, None, &mut budget) {
                return false;
            }
            budget.0 -= 1;
            let LogId { owner_id, partition } = log_id;
            let owner = self.owners.get_mut(&owner_id).expect("the log has an owner");
            owner.logs.retain(|log| log.0 != partition);
            if owner.logs.is_empty() && self.owners.remove(&owner_id).is_some_and(|o| o.is_dropped)
            {
                self.changes.remove(&Key::DroppedOwner(owner_id));
                self.remove_unused_stops(owner_id);
            }
        }
        budget.0 > 0
    }

    pub(super) fn drop_owners(
        &mut self,
        catalog_index: u64,
        owners: Vec<(TopicId, Vec<(u32, PinnedRanges)>)>,
    ) -> ShardOutput {
        self.counters.min_catalog_index = self.counters.min_catalog_index.max(catalog_index);
        self.groups
            .remove_topics(&owners.iter().map(|(owner_id, _)| *owner_id).collect::<Vec<_>>());
        let mut budget = Budget::new();
        // The catalog does not know which bases are in use.
        for (owner_id, pins) in owners.into_iter().filter(|(id, _)| !is_base_id(*id)) {
            let mut kept_ids = self.list_log_ids(owner_id);
            kept_ids.retain(|&id| !self.drop_log(id, find_pins(&pins, id.partition), &mut budget));
            let Some(owner) = self.owners.get_mut(&owner_id) else { continue };
            owner.logs.retain(|&(partition, _)| {
                kept_ids.binary_search(&LogId { owner_id, partition }).is_ok()
            });
            let was_dropped = std::mem::replace(&mut owner.is_dropped, true);
            if !owner.logs.is_empty() {
                self.changes.set(&Key::DroppedOwner(owner_id), &());
            } else if self.owners.remove(&owner_id).is_some() && was_dropped {
                self.changes.remove(&Key::DroppedOwner(owner_id));
            }
            self.remove_unused_stops(owner_id);
        }
        self.remove_closed_forks();
        self.finish_deletion(budget)
    }

    pub(super) fn archive_producers(
        &mut self,
        log_id: LogId,
        kept_count: usize,
        before_ms: i64,
    ) -> ShardOutput {
        let Some(log) = find_log_mut(&mut self.owners, log_id) else { return ShardOutput::None };
        let (producers, Budget(max_count)) = (&mut log.get_state_mut().producers, Budget::new());
        match producers.archive_producers(
            (kept_count, max_count),
            before_ms,
            (log_id, &mut self.changes),
        ) {
            true => ShardOutput::DeletionIncomplete,
            false => ShardOutput::None,
        }
    }

    pub(super) fn reduce_producers(
        &mut self,
        topic_ids: &[TopicId],
        before_ms: i64,
        reduce: ProducerReduction,
    ) -> ShardOutput {
        let mut budget = Budget::new();
        for &topic_id in topic_ids {
            for log_id in self.list_log_ids(topic_id) {
                self.get_log_for_update(log_id);
                self.reduce_log_producers(log_id, before_ms, reduce, &mut budget);
            }
        }
        self.finish_deletion(budget)
    }
}
