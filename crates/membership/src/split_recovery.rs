//! Repeats a finished split if, in a forced recovery, only its parent's survivor has what it moved.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use forklog_api::RecoveredGroup;
use forklog_cluster::protocol::{
    CheckMovedState, FindLostForks, GetExactPins, GetForcedEndOffsets,
};
use forklog_cluster::{
    Cluster, Result, TrafficClass, change_topology, wait_for_map, wait_for_map_everywhere,
};
use forklog_core::fork::is_base_id;
use forklog_core::membership::TopologyCommand;
use forklog_core::shard::LogSource;
use forklog_core::{Feature, LogId, NodeId, ShardId, TopicId};
use forklog_replication::{Priority, ReplicaError};
use forklog_shards::ShardService;
use tokio::time::{Instant, sleep};

const PIN_TABLE_TIMEOUT: Duration = Duration::from_secs(10);
const PIN_TABLE_POLL_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) async fn has_moved_state(
    shards: &ShardService,
    CheckMovedState { shard_id, child_id }: CheckMovedState,
) -> Result<bool> {
    let read = shards.router.host_for(shard_id).call(Priority::High, move |replicas| {
        let replica = replicas.get_mut(shard_id)?;
        if shard_id == child_id {
            return Ok::<_, ReplicaError>(replica.get_machine().shard.get_origin().is_some());
        }
        // The recovery commits these entries too.
        let page = replica.list_commands_after(replica.get_applied_index(), usize::MAX);
        let entries = page.map_or(Vec::new(), |page| page.commands);
        Ok(!replica.get_machine().shard.may_have_released(child_id, &entries))
    });
    Ok(read.await?
        && (shard_id == child_id || !shards.has_freed_moved_records(shard_id, child_id).await?))
}

/// `groups` are those that the recovery forces. It must precede that, since a
/// parent with a leader releases each finished split.
pub(crate) async fn reopen_splits(cluster: &Cluster, groups: &[RecoveredGroup]) -> Result<()> {
    // An announced split is pending in the catalog, which queues it behind a reopened one.
    let load_map = || cluster.map.load().without_announced_splits();
    let map = load_map();
    if !map.supports(Feature::ReopenedSplits) {
        return Ok(());
    }
    let find_survivor = |shard_id: ShardId| -> Option<NodeId> {
        Some(groups.iter().find(|group| group.shard_id == Some(shard_id))?.survivor_id)
    };
    let query_survivor = async |shard_id, child_id| {
        let Some(node_id) = find_survivor(shard_id) else { return Ok(None) };
        let request = CheckMovedState { shard_id, child_id };
        cluster.call(node_id, TrafficClass::Production, request).await.map(Some)
    };
    // Later splits have higher IDs. Each that its own survivors need is reopened first.
    for child_id in Vec::from_iter(groups.iter().rev().filter_map(|group| group.shard_id)) {
        let Some((parent_id, _)) = map.shard_table.find_origin(child_id) else { continue };
        if query_survivor(child_id, child_id).await? != Some(false)
            || query_survivor(parent_id, child_id).await? != Some(true)
        {
            continue;
        }
        // The others that depend on it finish again from the imports that their children have.
        let (map, mut is_reopened) = (load_map(), true);
        let dependent_ids = map.shard_table.list_dependent_children(parent_id, child_id);
        for &id in dependent_ids.iter().skip(1) {
            is_reopened &= query_survivor(id, id).await?.unwrap_or(true);
        }
        if is_reopened {
            let command = TopologyCommand::ReopenSplit { parent_id, child_id };
            let version = change_topology(cluster, command).await?;
            wait_for_map(cluster, version).await?;
            wait_for_map_everywhere(cluster, version).await;
        }
    }
    Ok(())
}

/// Returns the end offsets of the children and their descendants that wait for an unfinished split of
/// `parent_id`. Until it finishes, the map has their partitions in that shard.
pub(crate) async fn list_descendant_ends(
    cluster: &Cluster,
    parent_id: ShardId,
    groups: &[RecoveredGroup],
) -> Result<Vec<(LogId, i64)>> {
    let (map, mut parent_ids, mut ends) = (cluster.map.load_full(), vec![parent_id], Vec::new());
    while let Some(parent_id) = parent_ids.pop() {
        let splits = map.topology.iter_unfinished_splits().filter(|(id, _)| *id == parent_id);
        for shard_id in Vec::from_iter(splits.map(|(_, child_id)| child_id)) {
            let group = groups.iter().find(|group| group.shard_id == Some(shard_id));
            let leader_id = cluster.gossip.get_view().get_shard(shard_id).leader;
            if let Some(node_id) = group.map(|group| group.survivor_id).or(leader_id) {
                let request = GetForcedEndOffsets { shard_id };
                ends.extend(cluster.call(node_id, TrafficClass::Production, request).await?);
            }
            parent_ids.push(shard_id);
        }
    }
    Ok(ends)
}

/// Returns the forks and dropped topics of which `survivor_id` has freed records that a reopened split of
/// `parent_id` must copy again. That split can finish only once no fork reads them.
pub(crate) async fn find_freed_owners(
    cluster: &Cluster,
    (parent_id, survivor_id): (ShardId, NodeId),
    groups: &[RecoveredGroup],
) -> Result<BTreeSet<TopicId>> {
    let (map, class, mut splits) = (cluster.map.load_full(), TrafficClass::Production, Vec::new());
    let queued = map.topology.queued_splits.get(&parent_id).into_iter().flatten();
    let unfinished = map.topology.pending_splits.get(&parent_id).into_iter().chain(queued);
    // Only a reopened split has its bound in the map.
    for split in Vec::from_iter(unfinished.filter(|split| split.last_root_id != 0).copied()) {
        let child_id = split.child_id;
        if let Some(group) = groups.iter().find(|group| group.shard_id == Some(child_id)) {
            let request = CheckMovedState { shard_id: child_id, child_id };
            splits.push((split, cluster.call(group.survivor_id, class, request).await?));
        }
    }
    if splits.iter().all(|&(_, has_import)| has_import) {
        return Ok(BTreeSet::new());
    }
    let topic_ids = BTreeSet::from_iter(map.iter_topics().map(|topic| topic.placement.root_id));
    let is_copied_again = |&LogId { owner_id, partition }: &LogId| {
        let split = splits.iter().find(|(split, _)| split.has_partition(owner_id, partition));
        split.is_some_and(|&(_, has_import)| !has_import)
            && !topic_ids.contains(&owner_id)
            && !is_base_id(owner_id)
    };
    let ends =
        cluster.call(survivor_id, class, GetForcedEndOffsets { shard_id: parent_id }).await?;
    let log_ids = Vec::from_iter(ends.into_iter().map(|(id, _)| id).filter(is_copied_again));
    let owner_ids = Vec::from_iter(BTreeSet::from_iter(log_ids.iter().map(|id| id.owner_id)));
    if owner_ids.is_empty() {
        return Ok(BTreeSet::new());
    }
    // The controller builds its pin table again after its own recovery, and after each rewind.
    let deadline = Instant::now() + PIN_TABLE_TIMEOUT;
    let dropped_owners = loop {
        let (topic_logs, owner_ids) = (Vec::new(), owner_ids.clone());
        let request = GetExactPins { shard_id: parent_id, topic_logs, owner_ids };
        match cluster.call_controller(class, request).await {
            Err(error) if error.is_retriable() && Instant::now() < deadline => {}
            result => break BTreeMap::from_iter(result?.0.dropped_owners),
        }
        sleep(PIN_TABLE_POLL_INTERVAL).await;
    };
    let mut sources = Vec::new();
    for log_id in log_ids {
        // The collector deletes the unpinned chunks of a dropped owner, and the split then omits them.
        let offsets = dropped_owners.get(&log_id.owner_id).map_or(vec![0], |partitions| {
            let pins = partitions.iter().filter(|(partition, _)| *partition == log_id.partition);
            pins.flat_map(|(_, ranges)| ranges).map(|range| range.start).collect()
        });
        for offset in offsets {
            let mut source = LogSource::from_stored_log(log_id);
            source.prefix.start = offset;
            sources.push(source);
        }
    }
    let request = FindLostForks { shard_id: parent_id, sources };
    Ok(BTreeSet::from_iter(cluster.call(survivor_id, class, request).await?))
}
