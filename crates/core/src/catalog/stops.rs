//! The catalog's part in stopping continuous forks. It decides which forks stop, and each shard
//! decides where: see `shard/stops.rs`.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::checkpoint::Key;
use super::{Catalog, ForkEntry};
use crate::{Placement, TopicId};

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct ForkStops {
    /// A stop's ID is that of the newest follower that it stopped.
    stop_ids: BTreeSet<TopicId>,
    /// Every shard has committed the stops up to this one.
    finished_stop_id: TopicId,
}

impl ForkStops {
    pub fn get_last_stop_id(&self) -> TopicId {
        self.stop_ids.last().copied().unwrap_or(0).max(self.finished_stop_id)
    }

    pub fn find_stop_id(&self, follower_id: TopicId) -> Option<TopicId> {
        self.stop_ids.range(follower_id..).next().copied()
    }
}

/// The number of live forks, by their root and by the follower through which they receive its
/// records.
#[derive(Default)]
pub(super) struct ForkCounts(BTreeMap<(TopicId, Option<TopicId>), u32>);

impl ForkCounts {
    pub fn change_count(&mut self, fork: &ForkEntry, change: i32) {
        let key = (fork.descriptor.placement.root_id, fork.follower_id);
        let count = self.0.entry(key).or_default();
        *count = count.checked_add_signed(change).expect("a dropped fork was counted");
        if *count == 0 {
            self.0.remove(&key);
        }
    }

    /// Ascending.
    fn iter_followers(&self, root_id: TopicId) -> impl DoubleEndedIterator<Item = Option<TopicId>> {
        self.0.range((root_id, None)..(root_id + 1, None)).map(|((_, follower_id), _)| *follower_id)
    }
}

impl Catalog {
    /// The topics that have live forks.
    pub fn list_forked_topic_ids(&self) -> Vec<TopicId> {
        let topic_ids = self.start_offsets.keys().copied();
        topic_ids.filter(|&id| self.fork_counts.iter_followers(id).next().is_some()).collect()
    }

    /// The newest follower that still receives the records of a live topic.
    pub fn find_running_follower_id(&self) -> Option<TopicId> {
        let find_last =
            |topic_id: &TopicId| self.fork_counts.iter_followers(*topic_id).next_back()?;
        let follower_id = self.start_offsets.keys().filter_map(find_last).max();
        follower_id.filter(|&id| self.stops.find_stop_id(id).is_none())
    }

    /// It is true before any shard commits the stop, so a fork that lacks records never counts as running.
    pub fn is_stopped(&self, fork: &ForkEntry) -> bool {
        fork.follower_id.and_then(|id| self.stops.find_stop_id(id)).is_some()
    }

    /// Whether `fork` is stopped, and a shard may still give it records of its topic.
    pub fn is_stop_unfinished(&self, fork: &ForkEntry) -> bool {
        let stop_id = fork.follower_id.and_then(|id| self.stops.find_stop_id(id));
        stop_id.is_some_and(|stop_id| stop_id > self.stops.finished_stop_id)
    }

    /// Returns the last stop if it is unfinished, and for each topic the stops of its live forks.
    #[expect(clippy::type_complexity)]
    pub fn find_unfinished_stop(&self) -> Option<(TopicId, Vec<(Placement, Vec<TopicId>)>)> {
        let stop_id =
            *self.stops.stop_ids.last().filter(|&&id| id > self.stops.finished_stop_id)?;
        let list_stop_ids = |placement: Placement| {
            let follower_ids = self.fork_counts.iter_followers(placement.root_id);
            let mut ids =
                Vec::from_iter(follower_ids.filter_map(|id| self.stops.find_stop_id(id?)));
            ids.dedup();
            (!ids.is_empty()).then_some((placement, ids))
        };
        let placements = self.map.iter_topics().map(|topic| topic.placement);
        Some((stop_id, placements.filter_map(list_stop_ids).collect()))
    }

    pub(super) fn stop_forks(&mut self) {
        let follower_ids = self.fork_counts.0.keys().filter_map(|(_, follower_id)| *follower_id);
        let live_stop_ids = follower_ids.filter_map(|id| self.stops.find_stop_id(id));
        self.stops.stop_ids = live_stop_ids.chain(self.find_running_follower_id()).collect();
        self.dirty_keys.insert(Key::Stops);
    }

    pub(super) fn finish_stop(&mut self, stop_id: TopicId) {
        self.stops.finished_stop_id = self.stops.finished_stop_id.max(stop_id);
        self.dirty_keys.insert(Key::Stops);
        self.release_index = self.counters.index;
    }
}
