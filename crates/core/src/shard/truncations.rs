//! The offsets at which logs ended after a restore or a forced recovery. New records reuse the
//! offsets from there, so a consumer's position from before it is valid only up to that end.

use std::collections::BTreeMap;

use super::checkpoint::Key;
use super::{LogSource, ReadError, Shard};
use crate::{LogId, TopicId};

/// By topic and `truncation_count`: the end offset of each written partition.
pub(super) type TruncationEnds = BTreeMap<(TopicId, u32), Vec<(u32, i64)>>;
/// By the cluster's `truncation_count`: the end offset of each log, sorted. A fork's end follows from
/// those of its tail and of the logs that it follows, which can be those of a deleted topic.
pub(super) type ClusterTruncationEnds = BTreeMap<u32, Vec<(LogId, i64)>>;

impl Shard {
    /// A shard that a truncation has spared records later ends, which no earlier position exceeds.
    pub(super) fn record_truncations(&mut self, truncation_counts: Vec<(TopicId, u32)>) {
        let previous_count = self.truncation_ends.len();
        for key @ (topic_id, _) in truncation_counts {
            if !self.is_topic_closed(topic_id) && !self.truncation_ends.contains_key(&key) {
                let logs = self.get_logs(topic_id).iter();
                let ends = logs.map(|(partition, log)| (*partition, log.end_offset)).collect();
                self.truncation_ends.insert(key, ends);
            }
        }
        self.write_truncation_ends(previous_count);
    }

    /// It also removes the earlier ends of the logs that no longer exist.
    pub(super) fn record_cluster_truncation(&mut self, cluster_count: u32) {
        if cluster_count == 0 || self.cluster_truncation_ends.contains_key(&cluster_count) {
            return;
        }
        let mut all_ends = std::mem::take(&mut self.cluster_truncation_ends);
        let previous_count = all_ends.len();
        all_ends.values_mut().for_each(|ends| ends.retain(|(id, _)| self.get_log(*id).is_some()));
        let ends = self.iter_log_ids().filter_map(|id| Some((id, self.get_log(id)?.end_offset)));
        all_ends.insert(cluster_count, ends.collect());
        self.cluster_truncation_ends = all_ends;
        self.write_cluster_truncation_ends(previous_count);
    }

    pub(super) fn write_cluster_truncation_ends(&mut self, previous_count: usize) {
        if self.cluster_truncation_ends.len() != previous_count {
            self.changes.set(&Key::ClusterTruncationEnds, &self.cluster_truncation_ends);
        }
    }

    pub fn has_recorded_cluster_truncations(&self, cluster_count: u32) -> bool {
        self.cluster_truncation_ends.range(cluster_count..).next().is_some()
    }

    /// Like [`Self::find_truncation_end`], for a fork whose prefix is resolved, and the truncations
    /// after the cluster's first `cluster_count`.
    pub fn find_fork_truncation_end(
        &self,
        source: &LogSource,
        catalog_index: u64,
        cluster_count: u32,
    ) -> Result<i64, ReadError> {
        let offsets = self.get_offsets(source, catalog_index)?;
        let find_log_end = |log_id: LogId| {
            let find_end = |(_, ends): (_, &Vec<(LogId, i64)>)| {
                ends.binary_search_by_key(&log_id, |(id, _)| *id).map_or(0, |index| ends[index].1)
            };
            let log = self.get_log(log_id)?;
            let end = self.cluster_truncation_ends.range(cluster_count + 1..).map(find_end).min();
            Some(end.unwrap_or(log.end_offset).max(log.base_offset))
        };
        let end = match source.get_followed_logs() {
            Some(followed) => self.find_earlier_end(&followed, source.log_id, find_log_end),
            None => find_log_end(source.log_id).unwrap_or(offsets.end),
        };
        Ok(end.min(offsets.end).max(offsets.start))
    }

    pub(super) fn remove_truncation_ends(&mut self, topic_id: TopicId) {
        let previous_count = self.truncation_ends.len();
        self.truncation_ends.retain(|(id, _), _| *id != topic_id);
        self.write_truncation_ends(previous_count);
    }

    /// Release 0.4 cannot read the key, so a shard without a truncation never writes it.
    pub(super) fn write_truncation_ends(&mut self, previous_count: usize) {
        if self.truncation_ends.len() != previous_count {
            self.changes.set(&Key::TruncationEnds, &self.truncation_ends);
        }
    }

    /// Whether this replica has the ends of the first `truncation_count` truncations of a topic.
    pub fn has_recorded_truncations(&self, topic_id: TopicId, truncation_count: u32) -> bool {
        truncation_count == 0 || self.truncation_ends.contains_key(&(topic_id, truncation_count))
    }

    /// Returns the lowest end of a topic's log at a truncation after the first `truncation_count`, but
    /// at least its start. `None` denotes an earlier log, which ends at that start. A leader that has
    /// not recorded the truncation yet has appended nothing after it, so the current end counts too.
    pub fn find_truncation_end(
        &self,
        source: &LogSource,
        truncation_count: Option<u32>,
    ) -> Result<i64, ReadError> {
        let LogId { owner_id, partition } = source.log_id;
        self.check_partition(owner_id, partition)?;
        let contents = self.get_contents(source, 0)?;
        let Some(truncation_count) = truncation_count else { return Ok(contents.start) };
        let keys = (owner_id, truncation_count.saturating_add(1))..=(owner_id, u32::MAX);
        let find_end = |(_, ends): (_, &Vec<(u32, i64)>)| {
            ends.iter().find(|(index, _)| *index == partition).map_or(0, |(_, end)| *end)
        };
        let end = self.truncation_ends.range(keys).map(find_end).min();
        Ok(end.unwrap_or(contents.end).max(contents.start))
    }
}
