//! Repeats a finished split if, in a forced recovery, only its parent's survivor has what it moved.

use forklog_api::RecoveredGroup;
use forklog_cluster::protocol::{CheckMovedState, GetForcedEndOffsets};
use forklog_cluster::{
    Cluster, Result, TrafficClass, change_topology, wait_for_map, wait_for_map_everywhere,
};
use forklog_core::membership::TopologyCommand;
use forklog_core::{Feature, LogId, NodeId, ShardId};
use forklog_replication::{Priority, ReplicaError};
use forklog_shards::ShardService;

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
