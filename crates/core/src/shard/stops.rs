//! The ends at which continuous forks have stopped receiving their topics' records.
//!
//! A *follower* is a continuous fork of a topic. Its continuous descendants receive the topic's
//! records through it, so they stop with it. IDs rise with time, so one [`Stop`] covers all
//! followers of a topic, and its cost does not depend on their number.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::checkpoint::Key;
use super::{LogSource, Shard};
use crate::{LogId, TopicId};

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Stop {
    follower_ids: RangeInclusive<TopicId>,
    /// By partition. One that is missing had no record.
    end_offsets: Arc<BTreeMap<u32, i64>>,
}

/// A shard's stops by topic, oldest first.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StopTable(pub(super) BTreeMap<TopicId, Vec<Stop>>);

impl StopTable {
    /// The offset of the topic's log `log_id` from which the follower receives nothing. It is 0 if
    /// the log had no record.
    pub fn find_end_offset(&self, log_id: LogId, follower_id: TopicId) -> Option<i64> {
        let mut stops = self.0.get(&log_id.owner_id)?.iter();
        let stop = stops.find(|stop| stop.follower_ids.contains(&follower_id))?;
        Some(stop.end_offsets.get(&log_id.partition).copied().unwrap_or(0))
    }

    /// The lowest result of [`Self::find_end_offset`] for any follower up to `max_follower_id`.
    pub(super) fn find_lowest_end_offset(
        &self,
        log_id: LogId,
        max_follower_id: TopicId,
    ) -> Option<i64> {
        let first_id = *self.0.get(&log_id.owner_id)?.first()?.follower_ids.start();
        self.find_end_offset(log_id, first_id.min(max_follower_id))
    }

    /// The topic's followers up to this ID are stopped. The ends of dropped ones can be deleted.
    pub fn get_last_stop_id(&self, topic_id: TopicId) -> TopicId {
        let last_stop = self.0.get(&topic_id).and_then(|stops| stops.last());
        last_stop.map_or(0, |stop| *stop.follower_ids.end())
    }
}

impl Shard {
    pub fn get_stops(&self) -> &StopTable {
        &self.stops
    }

    pub fn get_applied_stop_count(&self) -> u64 {
        self.applied_stop_count
    }

    /// The offset of its topic from which the continuous fork `source` receives nothing.
    pub fn find_stop_offset(&self, source: &LogSource) -> Option<i64> {
        let follower_id = source.prefix.get_follower_id(source.log_id.owner_id)?;
        self.stops.find_end_offset(LogId { owner_id: source.root_id, ..source.log_id }, follower_id)
    }

    pub(super) fn stop_forks(&mut self, topic_id: TopicId, stop_ids: &[TopicId]) {
        let follower_ids =
            self.stops.get_last_stop_id(topic_id) + 1..=stop_ids.last().copied().unwrap_or(0);
        if follower_ids.is_empty() || self.is_dropped(topic_id) {
            return;
        }
        let logs = self.get_logs(topic_id).iter();
        let end_offsets = logs.map(|(partition, log)| (*partition, log.end_offset)).collect();
        let stops = self.stops.0.entry(topic_id).or_default();
        stops.retain(|stop| stop_ids.iter().any(|id| stop.follower_ids.contains(id)));
        stops.push(Stop { follower_ids, end_offsets: Arc::new(end_offsets) });
        self.changes.set(&Key::Stops(topic_id), stops);
        self.close_transaction_sections(topic_id);
        self.applied_stop_count += 1;
    }

    /// Call it for a deleted topic. Its stops go with its last log.
    pub(super) fn remove_unused_stops(&mut self, topic_id: TopicId) {
        if self.get_logs(topic_id).is_empty() && self.stops.0.remove(&topic_id).is_some() {
            self.changes.remove(&Key::Stops(topic_id));
        }
    }
}
