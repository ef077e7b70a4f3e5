//! Orders the creation of forks against the deletion of what compaction has replaced.
//!
//! A shard switches to a new base by itself. Its leader then commits that base here as the partition's
//! *fence*: no later fork of the topic reads an earlier base, or the topic's log below the horizon.

use std::collections::BTreeMap;

use super::{Catalog, CatalogError, Key, NewFork};
use crate::fork::Base;
use crate::{Feature, LogId, TopicId};

/// By topic, then by partition. A missing entry is the default.
#[derive(Clone, Default)]
pub(super) struct BaseFences(pub BTreeMap<TopicId, Vec<Base>>);

impl BaseFences {
    pub fn get_fence(&self, log_id: LogId) -> Base {
        let fences = self.0.get(&log_id.owner_id);
        fences.and_then(|fences| fences.get(log_id.partition as usize).copied()).unwrap_or_default()
    }
}

impl Catalog {
    /// Each change has a log, the ID of its present fence, and the new one. A fence goes back if its
    /// shard has lost that base.
    pub(super) fn set_base_fences(&mut self, changes: Vec<(LogId, TopicId, Base)>) {
        for (log_id, expected_id, base) in changes {
            let (partition_count, index) =
                (self.get_start_offsets(log_id.owner_id).len(), log_id.partition as usize);
            if index < partition_count && self.base_fences.get_fence(log_id).id == expected_id {
                let fences = self.base_fences.0.entry(log_id.owner_id).or_default();
                fences.resize(partition_count, Base::default());
                fences[index] = base;
                self.dirty_keys.insert(Key::BaseFences(log_id.owner_id));
                self.release_index = self.counters.index;
            }
        }
    }

    pub(super) fn remove_base_fences(&mut self, topic_id: TopicId) {
        if self.base_fences.0.remove(&topic_id).is_some() {
            self.dirty_keys.insert(Key::BaseFences(topic_id));
        }
    }

    /// Fails if the prefixes of a topic's new `fork` were queried before a fence's pass.
    pub(super) fn check_base_fences(&self, fork: &NewFork) -> Result<(), CatalogError> {
        let (topic_id, prefixes) = (fork.parent_id, &fork.prefixes);
        let layer =
            fork.edit_layer.iter().filter(|_| self.map.supports(Feature::UnfencedInsertions));
        let edited = layer.flat_map(|layer| &layer.partitions);
        let inserted_counts = BTreeMap::from_iter(edited.map(|p| (p.partition, p.inserted_count)));
        let mut result = Ok(());
        if self.base_fences.0.contains_key(&topic_id) {
            prefixes.visit_rows(|partition, prefix| {
                let fence = self.base_fences.get_fence(LogId { owner_id: topic_id, partition });
                let inserted_count = inserted_counts.get(&partition).map_or(0, |n| i64::from(*n));
                if prefix.base.id < fence.id
                    && prefix.start < fence.horizon
                    && (prefix.is_continuous || prefix.start < prefix.end - inserted_count)
                {
                    let (offset, start_offset) = (prefix.start, fence.horizon);
                    result = Err(CatalogError::BelowStart { partition, offset, start_offset });
                }
            });
        }
        result
    }
}
