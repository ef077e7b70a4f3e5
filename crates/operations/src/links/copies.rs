//! Passes a link process's batches and group offsets to their shards, and reads where the copies end.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use forklog_access::{Direction, LogAccess, Principal};
use forklog_api::{
    CopyChange, CopyOrigin, CopyState, CopyStep, Link, LinkState, LinkedGroups, LinkedPartitionId,
    MAX_STOP_REASON_LENGTH, PartitionOffsets,
};
use forklog_cluster::protocol::{CommitLinkEntry, GetCopyStates, TopicKey};
use forklog_cluster::{Cluster, RequestError, Result, TrafficClass, find_group_shard};
use forklog_core::shard::{CopyItem, LinkChange, LinkEntry};
use forklog_core::{Feature, LogId, ShardId, TopicId};
use forklog_groups::GroupKey;
use forklog_kafka::records::split_batches;
use forklog_logs::{MAX_BATCH_BYTES, Target};
use futures::future::{join_all, try_join_all};
use tokio::time::timeout;

/// Above the time for which a node looks for a shard's leader.
pub(crate) const READ_TIMEOUT: Duration = Duration::from_secs(4);

fn convert_id(LinkedPartitionId { topic_id, partition }: LinkedPartitionId) -> LogId {
    LogId { owner_id: topic_id, partition }
}

fn find_topic(cluster: &Cluster, id: LinkedPartitionId) -> Result<Target> {
    let topic = cluster.map.load().get_topic_by_id(id.topic_id).cloned().map(Target::Topic);
    topic.ok_or_else(|| TopicKey::Id(id.topic_id).create_missing_error())
}

pub(super) fn find_shard(cluster: &Cluster, id: LinkedPartitionId) -> Result<ShardId> {
    let topic = find_topic(cluster, id)?;
    Ok(topic.get_shard_id(cluster, topic.check_partition(id.partition)?))
}

/// Calls each shard once with its items, and returns one result for each of `items`, in order.
async fn call_shards<I, O: Clone, F: Future<Output = Result<Vec<O>>>>(
    items: Vec<Result<(ShardId, I)>>,
    call_shard: impl Fn(ShardId, Vec<I>) -> F,
) -> Vec<Result<O>> {
    let mut items_by_shard = BTreeMap::<ShardId, Vec<I>>::new();
    let locations = Vec::from_iter(items.into_iter().map(|item| {
        item.map(|(shard_id, item)| {
            let items = items_by_shard.entry(shard_id).or_default();
            items.push(item);
            (shard_id, items.len() - 1)
        })
    }));
    let shard_ids = Vec::from_iter(items_by_shard.keys().copied());
    let calls = Vec::from_iter(items_by_shard.into_iter().map(|(id, items)| call_shard(id, items)));
    let outputs = join_all(calls).await;
    let outputs = BTreeMap::from_iter(shard_ids.into_iter().zip(outputs));
    let get_output = |(shard_id, index): (ShardId, usize)| {
        outputs[&shard_id].as_ref().map(|outputs| outputs[index].clone()).map_err(Clone::clone)
    };
    locations.into_iter().map(|location| location.and_then(get_output)).collect()
}

pub(super) async fn commit_entry(
    cluster: &Cluster,
    shard_id: ShardId,
    (link, epoch): (&Link, u64),
    change: LinkChange,
    batches: Vec<Bytes>,
) -> Result<Vec<bool>> {
    let entry = LinkEntry { link_name: link.settings.name.clone(), epoch, change };
    let request = CommitLinkEntry { shard_id, entry, batches };
    cluster.call_shard_leader(TrafficClass::Production, shard_id, request).await
}

/// A quorum or a lease confirms each state.
pub(crate) async fn read_copies(
    cluster: &Cluster,
    class: TrafficClass,
    ids: &[LinkedPartitionId],
    max_wait: Duration,
) -> Vec<Result<CopyState>> {
    let items = ids.iter().map(|id| Ok((find_shard(cluster, *id)?, convert_id(*id)))).collect();
    call_shards(items, |shard_id, log_ids| async move {
        let request = GetCopyStates { shard_id, log_ids };
        let mut copies =
            timeout(max_wait, cluster.call_shard_leader(class, shard_id, request)).await??;
        copies.iter_mut().for_each(|copy| copy.position.mark_unknown_transactions());
        Ok(copies)
    })
    .await
}

pub(crate) fn find_topic_link(cluster: &Cluster, topic_id: TopicId) -> Option<Arc<Link>> {
    let id = LinkedPartitionId { topic_id, partition: 0 };
    cluster.map.load().links.values().find(|link| link.has_partition(id)).cloned()
}

/// Sets the `copy_origin` of `partitions`, if a link has copied their topic.
pub(crate) async fn add_copy_origins(
    cluster: &Cluster,
    principal: &Principal,
    topic_id: TopicId,
    partitions: &mut [PartitionOffsets],
) -> Result<()> {
    let Some(link) = find_topic_link(cluster, topic_id) else { return Ok(()) };
    let link_epoch = (link.state != LinkState::CutOver).then_some(link.epoch);
    let ids = partitions.iter().map(|p| LinkedPartitionId { topic_id, partition: p.partition });
    let class = if principal.is_agent() { TrafficClass::Fork } else { TrafficClass::Production };
    let copies = read_copies(cluster, class, &Vec::from_iter(ids), READ_TIMEOUT).await;
    for (offsets, copy) in partitions.iter_mut().zip(copies) {
        let position = copy?.position;
        offsets.copy_origin = Some(CopyOrigin {
            link_epoch,
            has_first_copy: position.has_first_copy,
            compacted_offset: position.compaction.offsets.end,
            transactions: position.transactions,
        });
    }
    Ok(())
}

fn validate_change(change: &CopyChange) -> Result<(CopyItem, Vec<Bytes>)> {
    let (mut batches, mut last_record) = (Vec::new(), None);
    let (mut offset, mut byte_count) = (change.expected_offset, 0);
    for batch in split_batches(change.batches.clone()) {
        let create_error = |reason: String| {
            RequestError::invalid_request(format!("the batch at offset {offset}: {reason}"))
        };
        let mut batch = batch.map_err(|error| create_error(error.to_string()))?;
        let size = batch.bytes.len();
        if size > MAX_BATCH_BYTES as usize {
            return Err(create_error(format!(
                "{size} bytes exceed the limit of {MAX_BATCH_BYTES}"
            )));
        }
        if batch.base_offset != offset {
            return Err(create_error(format!("its base offset is {}", batch.base_offset)));
        }
        let record = batch.validate_copy().map_err(|error| create_error(error.to_string()))?;
        (last_record, offset) = (record.or(last_record), batch.get_end_offset());
        byte_count += size;
        batches.push(batch.bytes);
    }
    let is_valid = match &change.step {
        CopyStep::Append(_) => byte_count == change.batches.len(),
        CopyStep::Stop { reason } | CopyStep::SetOffsetsError { error: Some(reason) } => {
            batches.is_empty() && reason.len() <= MAX_STOP_REASON_LENGTH
        }
        CopyStep::Resume { .. }
        | CopyStep::ConfirmTransactions
        | CopyStep::SetSample(_)
        | CopyStep::SetWriter { .. }
        | CopyStep::FinishKeyComparison { .. }
        | CopyStep::SetOffsetsError { error: None } => batches.is_empty(),
    };
    if !is_valid {
        return Err(RequestError::invalid_request("the change has excess bytes"));
    }
    let item = CopyItem {
        log_id: convert_id(change.partition_id),
        expected_offset: change.expected_offset,
        step: change.step.clone(),
        batch_sizes: batches.iter().map(|batch| batch.len() as u32).collect(),
        last_record,
    };
    Ok((item, batches))
}

fn create_old_map_error() -> RequestError {
    RequestError::not_leader("this node's map has an earlier protocol version")
}

pub(super) async fn change_copies(
    access: &LogAccess,
    principal: &Principal,
    link: &Link,
    changes: &[CopyChange],
) -> Result<Vec<Result<bool>>> {
    let cluster = &*access.cluster;
    if link.state != LinkState::Following {
        return Err(RequestError::refused("the cut-over of the link has begun"));
    }
    let prepare_item = |change: &CopyChange| {
        if !link.has_partition(change.partition_id) {
            return Err(RequestError::not_leader(
                "this node's map of the link lacks the partition",
            ));
        }
        if change.step.has_details() && !cluster.supports(Feature::LinkReadDetails) {
            return Err(create_old_map_error());
        }
        Ok((find_shard(cluster, change.partition_id)?, validate_change(change)?))
    };
    let items = changes.iter().map(prepare_item).collect();
    let results = call_shards(items, |shard_id, items| async move {
        let (items, batches): (Vec<_>, Vec<_>) = items.into_iter().unzip();
        let (change, batches) =
            (LinkChange::Copies(items), batches.into_iter().flatten().collect());
        commit_entry(cluster, shard_id, (link, link.epoch), change, batches).await
    });
    let results = results.await;
    for (change, _) in changes.iter().zip(&results).filter(|(_, result)| **result == Ok(true)) {
        record_append(access, principal, change);
    }
    Ok(results)
}

fn record_append(access: &LogAccess, principal: &Principal, change: &CopyChange) {
    let (id, byte_count) = (change.partition_id, change.batches.len() as u64);
    access.metrics.get_class(TrafficClass::Production).appended_bytes.inc_by(byte_count);
    if let Ok(topic) = find_topic(&access.cluster, id) {
        let partition = (&topic, id.partition);
        access.metrics.throughput.add_bytes(Direction::Append, principal, partition, byte_count);
    }
}

/// Returns the groups that keep an offset which the source does not have.
pub(super) async fn copy_offsets(
    cluster: &Cluster,
    link: &Link,
    epoch: u64,
    groups: &LinkedGroups,
    partition_ids: &Option<Range<LinkedPartitionId>>,
) -> Result<Vec<String>> {
    if link.epoch != epoch || link.state == LinkState::CutOver {
        return Err(RequestError::refused("the link changed while its offsets were read"));
    }
    let keeps_absent_offsets = cluster.supports(Feature::LinkReadDetails);
    let is_final = keeps_absent_offsets && link.state == LinkState::Closed;
    let has_placeholders = groups.values().flatten().any(|offset| offset.is_placeholder);
    if !keeps_absent_offsets && (has_placeholders || partition_ids.is_some()) {
        return Err(create_old_map_error());
    }
    let create_change = |topic_ids, group_ids: Vec<String>| {
        let select_offsets = |group_id: String| {
            let offsets = groups[&group_id].iter();
            let offsets = offsets.filter(|offset| link.has_partition(offset.partition_id));
            (group_id, offsets.cloned().collect())
        };
        let groups = group_ids.into_iter().map(select_offsets).collect();
        let partition_ids = partition_ids.clone();
        LinkChange::GroupOffsets {
            topic_ids,
            groups,
            keeps_absent_offsets,
            is_final,
            partition_ids,
        }
    };
    commit_to_groups(cluster, link, groups.keys(), create_change).await
}

pub(super) async fn list_absent_groups(
    cluster: &Cluster,
    link: &Link,
    group_ids: &[String],
) -> Result<Vec<String>> {
    cluster.require_feature(Feature::LinkReadDetails, "a list of absent groups")?;
    let create_change =
        |topic_ids, group_ids| LinkChange::FindAbsentOffsets { topic_ids, group_ids };
    commit_to_groups(cluster, link, group_ids.iter(), create_change).await
}

pub(super) async fn activate_placeholders(
    cluster: &Cluster,
    link: &Link,
    group_ids: &[String],
) -> Result<()> {
    cluster.require_feature(Feature::LinkReadDetails, "an activation of placeholders")?;
    if link.state != LinkState::Closed {
        return Err(RequestError::refused("the link changed during its failover; repeat it"));
    }
    let create_change =
        |topic_ids, group_ids| LinkChange::ActivatePlaceholders { topic_ids, group_ids };
    commit_to_groups(cluster, link, group_ids.iter(), create_change).await.map(drop)
}

/// Commits one change in each shard of `group_ids`, and returns the groups whose flags it has set.
/// `create_change` takes the link's topics and the shard's groups, in the order of `group_ids`.
async fn commit_to_groups(
    cluster: &Cluster,
    link: &Link,
    group_ids: impl Iterator<Item = &String>,
    create_change: impl Fn(Vec<TopicId>, Vec<String>) -> LinkChange,
) -> Result<Vec<String>> {
    let mut groups_by_shard = BTreeMap::<ShardId, Vec<String>>::new();
    for group_id in group_ids {
        let key = GroupKey { namespace: String::new(), group_id: group_id.clone() };
        let shard_id = find_group_shard(&cluster.map.load(), &key)
            .ok_or_else(|| RequestError::not_leader("the cluster has not formed"))?;
        groups_by_shard.entry(shard_id).or_default().push(key.group_id);
    }
    let commit_groups = |(shard_id, group_ids): (ShardId, Vec<String>)| {
        let topic_ids = link.topics.iter().map(|topic| topic.topic_id).collect();
        let change = create_change(topic_ids, group_ids.clone());
        async move {
            let flags =
                commit_entry(cluster, shard_id, (link, link.epoch), change, Vec::new()).await?;
            let groups = group_ids.into_iter().zip(flags).filter(|(_, is_set)| *is_set);
            Result::<_>::Ok(Vec::from_iter(groups.map(|(group_id, _)| group_id)))
        }
    };
    let commits = Vec::from_iter(groups_by_shard.into_iter().map(commit_groups));
    Ok(try_join_all(commits).await?.concat())
}
