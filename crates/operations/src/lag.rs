//! Consumer lag: the records between a group's committed offsets and the ends of their logs.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use forklog_access::{LogAccess, Permission, Principal};
use forklog_api::PartitionLag;
use forklog_cluster::protocol::{CommittedOffsets, GetGroupOffsets, TopicKey};
use forklog_cluster::{RequestError, Result, TrafficClass, find_group_shard};
use forklog_core::TopicId;
use forklog_groups::GroupKey;
use forklog_kafka::protocol::ResponseError;
use forklog_logs::Target;

use crate::branches::get_initial_offsets;
use crate::forks::query_offsets;
use crate::lag_metrics::TopicLag;
use crate::operations::Operations;

fn count_unread_records(committed_offset: i64, offsets: &Range<i64>) -> u64 {
    (offsets.end - committed_offset.clamp(offsets.start, offsets.end)) as u64
}

/// A service's grant for a group covers the group's lag in every topic, as it does in the metrics.
async fn resolve_consumed_log(
    access: &LogAccess,
    principal: &Principal,
    id: TopicId,
) -> Result<Target> {
    let key = TopicKey::Id(id);
    let Some(topic) = access.directory.find_topic(&key) else {
        return access.names.resolve(principal, key, Permission::Inspect).await;
    };
    if principal.is_agent() {
        principal.authorize_topic(Permission::Inspect, &topic.name)?;
    }
    Ok(Target::Topic(topic))
}

/// Leaves out the topics and forks that were dropped, and the forks that `principal` may not see.
pub(crate) async fn get_group_lag(
    access: &LogAccess,
    principal: &Principal,
    group_id: String,
) -> Result<Vec<PartitionLag>> {
    principal.authorize_group(&group_id)?;
    let mut offsets = BTreeMap::new();
    if let Some(branch) = principal.get_branch() {
        let copied =
            get_initial_offsets(access, principal, branch.id, Some(group_id.clone())).await?;
        offsets.extend(copied.into_values().flatten().map(|c| (c.partition, c.offset)));
    }
    let key = GroupKey { namespace: principal.get_group_namespace(), group_id };
    let shard_id = find_group_shard(&access.cluster.map.load(), &key)
        .ok_or_else(|| RequestError::not_leader("the cluster has not formed"))?;
    let request = GetGroupOffsets { shard_id, key };
    offsets.extend(access.cluster.call_shard_leader(TrafficClass::Fork, shard_id, request).await?);
    let offsets = Vec::from_iter(offsets);
    let mut lags = Vec::new();
    for offsets in offsets.chunk_by(|(left, _), (right, _)| left.topic_id == right.topic_id) {
        let target = match resolve_consumed_log(access, principal, offsets[0].0.topic_id).await {
            Err(error) if error.is(ResponseError::UnknownTopicId) => continue,
            result => result?,
        };
        let partitions = offsets.iter().map(|(partition, _)| partition.index);
        let ranges = query_offsets(access, principal, &target, partitions).await?;
        lags.extend(offsets.iter().zip(ranges.values()).map(|((partition, offset), range)| {
            PartitionLag {
                topic: principal.get_visible_name(&target).to_owned(),
                partition: partition.index,
                committed_offset: *offset,
                start_offset: range.start,
                end_offset: range.end,
                lag: count_unread_records(*offset, range),
            }
        }));
    }
    lags.sort_by(|left, right| left.topic.cmp(&right.topic));
    Ok(lags)
}

/// By topic and group: the partitions' indexes and offsets.
type TopicOffsets = BTreeMap<TopicId, BTreeMap<String, Vec<(u32, i64)>>>;

fn group_offsets_by_topic(groups: Vec<(String, CommittedOffsets)>) -> TopicOffsets {
    let mut offsets_by_topic = TopicOffsets::new();
    // A split's parent and child both have a group for a while. The child is listed later, and is current.
    for (group_id, offsets) in BTreeMap::from_iter(groups) {
        for (partition, offset) in offsets {
            let groups = offsets_by_topic.entry(partition.topic_id).or_default();
            groups.entry(group_id.clone()).or_default().push((partition.index, offset));
        }
    }
    offsets_by_topic
}

/// Leaves out a topic whose end offsets are unavailable.
async fn measure_groups(
    access: &LogAccess,
    groups: Vec<(String, CommittedOffsets)>,
) -> Vec<TopicLag> {
    let (principal, mut lags) = (Principal::create_local_admin(), Vec::new());
    for (topic_id, groups) in group_offsets_by_topic(groups) {
        let Some(topic) = access.cluster.map.load().get_topic_by_id(topic_id).cloned() else {
            continue;
        };
        let target = Target::Topic(topic.clone());
        let ranges = query_offsets(access, &principal, &target, 0..topic.placement.partition_count);
        let Ok(ranges) = ranges.await else { continue };
        let count_records = |range: &Range<i64>| count_unread_records(range.start, range);
        let total_count: u64 = ranges.values().map(count_records).sum();
        lags.extend(groups.into_iter().filter_map(|(group_id, offsets)| {
            let (mut record_count, mut unknown_record_count) = (0, total_count);
            for (index, offset) in offsets {
                // An old map can lack the partition.
                let range = ranges.get(&index)?;
                record_count += count_unread_records(offset, range);
                unknown_record_count -= count_records(range);
            }
            Some(TopicLag {
                group_id,
                topic: topic.name.clone(),
                record_count,
                unknown_record_count,
            })
        }));
    }
    lags
}

impl Operations {
    /// `groups` are the production groups that this node coordinates.
    pub async fn update_lag_metrics(&self, groups: Vec<(String, CommittedOffsets)>) {
        let mut lags = measure_groups(&self.access, groups).await;
        lags.sort_by_key(|lag| std::cmp::Reverse(lag.record_count));
        self.consumer_lags.store(Arc::new(lags));
    }
}

#[cfg(test)]
mod tests {
    use forklog_groups::PartitionId;

    use super::*;

    #[test]
    fn group_in_both_shards_of_a_split_has_only_the_offsets_of_the_child() {
        let partition = PartitionId { topic_id: 1, index: 0 };
        let groups = [5, 7].map(|offset| ("billing".to_owned(), vec![(partition, offset)]));
        assert_eq!(group_offsets_by_topic(groups.into())[&1]["billing"], [(0, 7)]);
    }
}
