//! Repeats a finished split if, in a forced recovery, only its parent's survivor has what it moved.

use forklog_api::RecoveredGroup;
use forklog_cluster::protocol::CheckMovedState;
use forklog_cluster::{
    Cluster, Result, TrafficClass, change_topology, wait_for_map, wait_for_map_everywhere,
};
use forklog_core::membership::TopologyCommand;
use forklog_core::{Feature, NodeId, ShardId};
use forklog_replication::Priority;
use forklog_shards::ShardService;

pub(crate) async fn has_moved_state(
    shards: &ShardService,
    CheckMovedState { shard_id, child_id }: CheckMovedState,
) -> Result<bool> {
    let read = shards.router.host_for(shard_id).call(Priority::High, move |replicas| {
        let replica = replicas.get_mut(shard_id)?;
        if shard_id == child_id {
            return Ok(replica.get_machine().shard.get_origin().is_some());
        }
        // The recovery commits these entries too.
        let page = replica.list_commands_after(replica.get_applied_index(), usize::MAX);
        let entries = page.map_or(Vec::new(), |page| page.commands);
        Ok(!replica.get_machine().shard.may_have_released(child_id, &entries))
    });
    read.await
}

/// `groups` are those that the recovery forces. It must precede that, since a
/// parent with a leader releases each finished split.
pub(crate) async fn reopen_splits(cluster: &Cluster, groups: &[RecoveredGroup]) -> Result<()> {
    let map = cluster.map.load_full();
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
    // Later splits have higher IDs, and are reopened first.
    for child_id in Vec::from_iter(groups.iter().rev().filter_map(|group| group.shard_id)) {
        let Some((parent_id, _)) = map.shard_table.find_origin(child_id) else { continue };
        let mut is_reopened = query_survivor(child_id, child_id).await? == Some(false)
            && query_survivor(parent_id, child_id).await? == Some(true);
        // The parent of a queued split serves its partitions, so its child must have no copy of them.
        let topology = &cluster.map.load_full().topology;
        let later = topology.iter_unfinished_splits();
        for (_, id) in Vec::from_iter(later.filter(|(id, _)| [parent_id, child_id].contains(id))) {
            let is_formed = topology.shards[id as usize].configuration.version > 0;
            is_reopened &= !query_survivor(id, id).await?.unwrap_or(is_formed);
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
