//! A node's prediction of its disk space, from which the controller admits forks.

use std::collections::BTreeMap;

use forklog_core::TopicId;
use serde::{Deserialize, Serialize};

/// Forks leave 10% of the limit free, and continuous ones take 3% more before they are stopped.
const FORK_RESERVE_PERCENT: u64 = 13;

/// Forks may hold this share whatever the forecast is. Topics' limits often add up to more than the
/// disk, and would otherwise forbid the smallest fork.
const FORK_ALLOWANCE_PERCENT: u64 = 8;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct DiskForecast {
    pub limit_bytes: u64,
    pub free_bytes: u64,
    /// What only pins and tails hold now.
    pub held_bytes: u64,
    /// What the topics lack of their full retention.
    pub growth_bytes: u64,
    /// For each topic that has a retention limit.
    pub retained_bytes: BTreeMap<TopicId, u64>,
}

impl DiskForecast {
    /// Whether production's full retention fits even if all that `topic_ids` now retain stays pinned.
    pub fn can_pin<'a>(&self, topic_ids: impl Iterator<Item = &'a TopicId>) -> bool {
        self.free_bytes > self.get_required_bytes(topic_ids)
    }

    /// The free space that [`Self::can_pin`] must exceed.
    pub fn get_required_bytes<'a>(&self, topic_ids: impl Iterator<Item = &'a TopicId>) -> u64 {
        let prefix_bytes = self.count_prefix_bytes(topic_ids);
        let is_small = self.is_within_allowance(self.held_bytes + prefix_bytes);
        let headroom_bytes = if is_small { 0 } else { prefix_bytes + self.growth_bytes };
        headroom_bytes + self.limit_bytes / 100 * FORK_RESERVE_PERCENT
    }

    pub fn is_within_allowance(&self, fork_bytes: u64) -> bool {
        fork_bytes <= self.limit_bytes / 100 * FORK_ALLOWANCE_PERCENT
    }

    pub fn count_prefix_bytes<'a>(&self, topic_ids: impl Iterator<Item = &'a TopicId>) -> u64 {
        topic_ids.filter_map(|id| self.retained_bytes.get(id)).sum()
    }
}
