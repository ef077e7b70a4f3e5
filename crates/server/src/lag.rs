//! Consumer lag: the records between a group's committed offsets and the ends of their logs.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use forklog_api::PartitionLag;
use forklog_core::{ShardId, TopicId};
use forklog_groups::{GroupKey, PartitionId, list_stored_groups};
use forklog_kafka::protocol::ResponseError;
use forklog_replication::Priority;
use tokio::time::sleep;

use crate::branches::get_initial_offsets;
use crate::controller::TopicKey;
use crate::error::{RequestError, Result};
use crate::forks::{Access, Target, query_offsets};
use crate::kafka::find_group_shard;
use crate::node::{Node, TrafficClass};
use crate::security::Principal;
use crate::shards::{ShardMachine, ShardRequest};

const MEASUREMENT_INTERVAL: Duration = Duration::from_secs(10);

type GroupOffsets = Vec<(PartitionId, i64)>;

/// The lag of one production group in all partitions of one topic.
pub(crate) struct TopicLag {
    pub group_id: String,
    pub topic: String,
    pub record_count: u64,
}

fn count_unread_records(committed_offset: i64, offsets: &Range<i64>) -> u64 {
    (offsets.end - committed_offset.clamp(offsets.start, offsets.end)) as u64
}

pub(crate) async fn read_group_offsets(
    node: &Node,
    shard_id: ShardId,
    key: GroupKey,
) -> Result<GroupOffsets> {
    let read =
        move |machine: &mut ShardMachine, _| machine.shard.get_groups().get_group(&key).cloned();
    let group = node.shards.read_confirmed(Priority::Low, shard_id, read).await?;
    Ok(group.unwrap_or_default().iter_offsets().collect())
}

/// A service's grant for a group covers the group's lag in every topic, as it does in the metrics.
async fn resolve_consumed_log(node: &Node, principal: &Principal, id: TopicId) -> Result<Target> {
    let key = TopicKey::Id(id);
    let Some(topic) = node.find_topic(&key) else {
        return node.resolve(principal, key, Access::Inspect).await;
    };
    if principal.is_agent() {
        principal.authorize_topic(Access::Inspect, &topic.name)?;
    }
    Ok(Target::Topic(topic))
}

/// Leaves out the topics and forks that were dropped, and the forks that `principal` may not see.
pub(crate) async fn get_group_lag(
    node: &Arc<Node>,
    principal: &Principal,
    group_id: String,
) -> Result<Vec<PartitionLag>> {
    principal.authorize_group(&group_id)?;
    let mut offsets = BTreeMap::new();
    if let Some(branch) = principal.get_branch() {
        let copied =
            get_initial_offsets(node, principal, branch.id, Some(group_id.clone())).await?;
        offsets.extend(copied.into_values().flatten());
    }
    let key = GroupKey { namespace: principal.get_group_namespace(), group_id };
    let shard_id = find_group_shard(node, &key)
        .ok_or_else(|| RequestError::not_leader("the cluster has not formed"))?;
    let request = ShardRequest::GetGroupOffsets { shard_id, key };
    offsets.extend(
        node.call_shard_leader::<GroupOffsets>(TrafficClass::Fork, shard_id, request).await?,
    );
    let offsets = Vec::from_iter(offsets);
    let mut lags = Vec::new();
    for offsets in offsets.chunk_by(|(left, _), (right, _)| left.topic_id == right.topic_id) {
        let target = match resolve_consumed_log(node, principal, offsets[0].0.topic_id).await {
            Err(error) if error.is(ResponseError::UnknownTopicId) => continue,
            result => result?,
        };
        let partitions = offsets.iter().map(|(partition, _)| partition.index);
        let ranges = query_offsets(node, principal, &target, partitions).await?;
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

/// Production's namespace is the empty string, which sorts first.
async fn list_production_groups(node: &Node, shard_id: ShardId) -> Vec<(String, GroupOffsets)> {
    let read_page = |key| {
        let list =
            move |machine: &mut ShardMachine| machine.shard.get_groups().list_groups_from(&key);
        node.access_shard(Priority::Low, shard_id, list)
    };
    let groups = list_stored_groups("", |key| key.namespace.is_empty(), read_page).await;
    groups
        .into_iter()
        .flatten()
        .map(|(key, group)| (key.group_id, group.iter_offsets().collect()))
        .collect()
}

/// Leaves out a topic whose end offsets are unavailable.
async fn measure_coordinated_groups(node: &Arc<Node>) -> Vec<TopicLag> {
    let mut offsets_by_topic = BTreeMap::<TopicId, BTreeMap<String, Vec<(u32, i64)>>>::new();
    for shard_id in node.list_led_shards() {
        for (group_id, offsets) in list_production_groups(node, shard_id).await {
            for (partition, offset) in offsets {
                let groups = offsets_by_topic.entry(partition.topic_id).or_default();
                groups.entry(group_id.clone()).or_default().push((partition.index, offset));
            }
        }
    }
    let (principal, mut lags) = (Principal::create_local_admin(), Vec::new());
    for (topic_id, groups) in offsets_by_topic {
        let Some(topic) = node.map.load().get_topic_by_id(topic_id).cloned() else { continue };
        let partitions = BTreeSet::from_iter(groups.values().flatten().map(|(index, _)| *index));
        let target = Target::Topic(topic.clone());
        let ranges = query_offsets(node, &principal, &target, partitions);
        let Ok(ranges) = ranges.await else { continue };
        lags.extend(groups.into_iter().map(|(group_id, offsets)| {
            let counts =
                offsets.iter().map(|(index, offset)| count_unread_records(*offset, &ranges[index]));
            TopicLag { group_id, topic: topic.name.clone(), record_count: counts.sum() }
        }));
    }
    lags
}

/// Keeps the lag metrics of the production groups that this node coordinates.
pub(crate) async fn update_lag_metrics(node: Arc<Node>) {
    loop {
        sleep(MEASUREMENT_INTERVAL).await;
        node.metrics.set_consumer_lags(measure_coordinated_groups(&node).await);
    }
}
