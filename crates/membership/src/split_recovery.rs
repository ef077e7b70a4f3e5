//! Repeats a finished split if, in a forced recovery, only its parent's survivor has what it moved.

use forklog_api::RecoveredGroup;
use forklog_cluster::protocol::CheckMovedState;
use forklog_cluster::{Cluster, Result, TrafficClass, change_topology, wait_for_map_everywhere};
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
    for child_id in Vec::from_iter(groups.iter().filter_map(|group| group.shard_id)) {
        let Some((parent_id, _)) = map.shard_table.find_origin(child_id) else { continue };
        let query_survivor = async |shard_id| {
            let Some(node_id) = find_survivor(shard_id) else { return Ok(false) };
            let request = CheckMovedState { shard_id, child_id };
            cluster.call(node_id, TrafficClass::Production, request).await
        };
        if !query_survivor(child_id).await? && query_survivor(parent_id).await? {
            let command = TopologyCommand::ReopenSplit { parent_id, child_id };
            wait_for_map_everywhere(cluster, change_topology(cluster, command).await?).await;
        }
    }
    Ok(())
}
