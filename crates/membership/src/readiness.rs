//! Whether a node can serve its share of production.

use forklog_api::UNCONFIRMED_DISK_MESSAGE;
use forklog_core::NodeId;
use forklog_core::membership::{Assignment, Group, NodeState, REPLICATION_FACTOR, Topology};

use crate::formation::explain_missing_map;
use crate::membership::{Membership, list_replica_statuses};

/// Returns a group that has too few replicas until `node_id` has copied it. A node with the only
/// replica of a group stays ready, so that some node is.
fn find_awaited_replica(topology: &Topology, node_id: NodeId) -> Option<Group> {
    if topology.iter_groups().any(|(_, assignment)| assignment.get_replicas() == [node_id]) {
        return None;
    }
    let is_in_every_group = topology.iter_members().count() <= REPLICATION_FACTOR
        && topology.nodes.get(&node_id).is_some_and(|node| node.state == NodeState::Active);
    let (group, _) = topology.iter_incomplete_groups().find(|(_, assignment)| {
        !assignment.configuration.is_voter(node_id)
            && (is_in_every_group || assignment.includes(node_id))
    })?;
    Some(group)
}

pub(crate) fn is_awaiting_confirmation(membership: &Membership) -> bool {
    list_replica_statuses(membership).iter().any(|(_, status)| status.needs_confirmation)
}

/// The controller's leader is not required, since production does not need it.
pub fn check_readiness(membership: &Membership) -> Result<(), String> {
    let (map, view, status) = (
        membership.cluster.map.load(),
        membership.cluster.gossip.get_view(),
        membership.shards.router.get_status(),
    );
    if map.topology.shards.is_empty() {
        return Err(explain_missing_map(membership).into());
    }
    if map.topology.is_removed(membership.cluster.config.node_id) {
        return Err("the node was removed from the cluster".into());
    }
    if is_awaiting_confirmation(membership) {
        return Err(UNCONFIRMED_DISK_MESSAGE.into());
    }
    let node_id = membership.cluster.config.node_id;
    // A replica that is moving out keeps its vote until its successor has one.
    let is_voter = |assignment: &Assignment| assignment.configuration.voters.contains(&node_id);
    for shard_id in map.iter_shards_in_use() {
        let (shard, assignment) =
            (view.get_shard(shard_id), &map.topology.shards[shard_id as usize]);
        if shard.leader.is_none() {
            return Err(format!("shard {shard_id} has no known leader"));
        }
        if shard.leader == Some(node_id) && shard.lacks_quorum(assignment.get_replicas().len()) {
            return Err(format!("no majority of the replicas of shard {shard_id} is in sync"));
        }
        // The leader reports only its voters, and the map can still name one that has left them.
        let is_leaving = !assignment.target.voters.contains(&node_id);
        let is_replaced = is_leaving && shard.in_sync_replicas.len() >= REPLICATION_FACTOR;
        let is_caught_up = || {
            status.get(&shard_id).is_some_and(|s| !s.is_recovering)
                && (shard.in_sync_replicas.contains(&node_id) || is_replaced)
        };
        if is_voter(assignment) && !is_caught_up() {
            return Err(format!("the replica of shard {shard_id} is catching up"));
        }
    }
    if membership.shards.count_damaged_segments() > 0 {
        return Err("segments wait for repair".into());
    }
    let controller = membership.controller.get_status();
    if is_voter(&map.topology.controller) && controller.values().all(|s| s.is_recovering) {
        return Err("the replica of the controller is catching up".into());
    }
    if let Some(group) = find_awaited_replica(&map.topology, node_id) {
        return Err(format!("{group} has too few replicas until this node has copied it"));
    }
    Ok(())
}
