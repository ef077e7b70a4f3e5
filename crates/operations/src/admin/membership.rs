//! An operator's changes of the cluster's nodes.

use std::collections::BTreeSet;

use forklog_access::{AuditedAction, LogAccess, Principal};
use forklog_api::{NodeState, RecoveredGroup, RecoveryRequest};
use forklog_cluster::{
    RequestError, Result, check_split_size, commit_change, wait_for_map_everywhere,
    wait_for_map_on_replay_nodes,
};
use forklog_core::catalog::CatalogCommand;
use forklog_core::membership::TopologyCommand;
use forklog_core::{Feature, NodeId, ShardId};

use crate::operations::Operations;

/// Returns the resulting state, since a node that holds no replica is removed at once.
pub(crate) async fn set_node_state(
    access: &LogAccess,
    principal: &Principal,
    node_id: u32,
    state: NodeState,
) -> Result<NodeState> {
    commit_node_state(access, principal, node_id, state).await?;
    let is_removed = access.cluster.map.load().get_node_state(node_id) == Some(NodeState::Removed);
    Ok(if is_removed { NodeState::Removed } else { state })
}

/// Commits an operator's request with its audit event, and waits until the nodes have the new map.
async fn commit_node_state(
    access: &LogAccess,
    principal: &Principal,
    node_id: NodeId,
    state: NodeState,
) -> Result<()> {
    let action = match state {
        NodeState::Active => "node.resume",
        NodeState::Draining => "node.drain",
        NodeState::Removing => "node.remove",
        NodeState::Removed => "node.declare_lost",
    };
    let command = CatalogCommand::Topology(TopologyCommand::SetNodeState { node_id, state });
    let command = access.guards.audit_command(
        principal,
        AuditedAction::new(action, &node_id.to_string()),
        command,
    );
    wait_for_map_everywhere(&access.cluster, commit_change(&access.cluster, command).await?).await;
    if access.cluster.map.load().replay.nodes.contains_key(&node_id) {
        wait_for_map_on_replay_nodes(&access.cluster).await;
    }
    Ok(())
}

pub(crate) async fn split_shard(
    access: &LogAccess,
    principal: &Principal,
    parent_id: ShardId,
    first_partition: u32,
) -> Result<()> {
    let cluster = &access.cluster;
    cluster.require_feature(Feature::ShardSplits, "splitting a shard")?;
    // The child forms only once all its first replicas have started.
    let is_down = |node_id: &&NodeId| !cluster.gossip.get_view().live_nodes.contains_key(node_id);
    if let Some(node_id) = cluster.map.load().topology.get_replicas(parent_id).iter().find(is_down)
    {
        return Err(RequestError::refused(format!(
            "shard {parent_id} cannot be split while its node {node_id} is down"
        )));
    }
    // The catalog explains the refusal of any other shard.
    if cluster.map.load().topology.is_shard_complete(parent_id) {
        check_split_size(cluster, parent_id, false).await?;
    }
    let command =
        CatalogCommand::Topology(TopologyCommand::StartSplit { parent_id, first_partition });
    let command = access.guards.audit_command(
        principal,
        AuditedAction::new("shard.split", &parent_id.to_string()),
        command,
    );
    wait_for_map_everywhere(cluster, commit_change(cluster, command).await?).await;
    Ok(())
}

/// The controller can be among the groups that wait, so the audit event follows the confirmation.
pub(crate) async fn confirm_disks(
    operations: &Operations,
    principal: &Principal,
) -> Result<Vec<NodeId>> {
    let (access, node_ids) = (&operations.access, operations.control.confirm_disks().await?);
    let action = AuditedAction::new("cluster.confirm_disks", &access.cluster.config.cluster_id);
    let command = access.guards.audit_command(principal, action, CatalogCommand::NoChange);
    commit_change(&access.cluster, command).await?;
    Ok(node_ids)
}

/// With `accepts_data_loss`, it also removes the lost nodes.
pub(crate) async fn recover_cluster(
    operations: &Operations,
    principal: &Principal,
    request: RecoveryRequest,
) -> Result<Vec<RecoveredGroup>> {
    let groups = operations.control.recover_groups(&request).await?;
    let RecoveryRequest { lost_node_ids: lost_ids, accepts_data_loss, .. } = request;
    if accepts_data_loss && lost_ids.is_empty() {
        // No node is removed, so the audit events go with a command that changes nothing.
        for node_id in BTreeSet::from_iter(groups.iter().map(|group| group.survivor_id)) {
            let command = operations.access.guards.audit_command(
                principal,
                AuditedAction::new("node.recover", &node_id.to_string()),
                CatalogCommand::Topology(TopologyCommand::RecordConfigurations(Vec::new())),
            );
            commit_change(&operations.access.cluster, command).await?;
        }
    } else if accepts_data_loss {
        for node_id in lost_ids {
            commit_node_state(&operations.access, principal, node_id, NodeState::Removed).await?;
        }
    }
    Ok(groups)
}
