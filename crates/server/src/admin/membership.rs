//! An operator's changes of the cluster's nodes.

use std::sync::Arc;

use forklog_api::{NodeState, ReplicaMove};
use forklog_core::membership::{Assignment, Group, Topology};

use crate::error::Result;
use crate::membership::commit_node_state;
use crate::node::Node;
use crate::security::Principal;

pub(super) fn list_moves(topology: &Topology) -> Vec<ReplicaMove> {
    let moving = topology.iter_groups().filter(|(_, assignment)| !assignment.is_settled());
    let describe_move = |(group, assignment): (Group, &Assignment)| ReplicaMove {
        shard_id: group.get_shard_id(),
        members: assignment.configuration.iter_members().collect(),
        target_replicas: assignment.target.voters.clone(),
    };
    moving.map(describe_move).collect()
}

/// Returns the resulting state, since a node that holds no replica is removed at once.
pub(super) async fn set_node_state(
    node: &Arc<Node>,
    principal: &Principal,
    node_id: u32,
    state: NodeState,
) -> Result<NodeState> {
    commit_node_state(node, principal, node_id, state).await?;
    let is_removed = node.map.load().topology.is_removed(node_id);
    Ok(if is_removed { NodeState::Removed } else { state })
}
