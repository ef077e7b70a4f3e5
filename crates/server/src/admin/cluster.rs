//! The status of the cluster, as this node sees it.

use std::sync::Arc;

use forklog_api::{ClusterStatus, NodeStatus, ShardStatus};

use super::membership::list_moves;
use super::problems::{find_divergences, find_problems};
use crate::cluster::ClusterView;
use crate::controller::ControllerRequest;
use crate::error::RequestError;
use crate::node::{Node, TrafficClass};
use crate::security::Principal;

/// Returns what this node knows without a request to another, and no problems.
pub(crate) fn describe_cluster(node: &Node, view: &ClusterView) -> ClusterStatus {
    let map = node.map.load_full();
    let to_status = |shard_id: u32| {
        let shard = view.get_shard(shard_id);
        let in_sync_replicas = shard.in_sync_replicas.clone();
        ShardStatus {
            shard_id,
            leader: shard.leader,
            term: shard.term,
            replicas: map.topology.get_replicas(shard_id).to_vec(),
            in_sync_replicas,
        }
    };
    let shards: Vec<_> = (0..map.topology.shards.len() as u32).map(to_status).collect();
    let mut nodes = Vec::new();
    for node_id in crate::membership::list_peer_addresses(&node.config, &map.topology).into_keys() {
        let mut status = NodeStatus {
            node_id,
            state: map.topology.nodes.get(&node_id).map(|n| n.state).unwrap_or_default(),
            leader_count: shards.iter().filter(|shard| shard.leader == Some(node_id)).count()
                as u32,
            replica_count: shards.iter().filter(|shard| shard.replicas.contains(&node_id)).count()
                as u32,
            ..NodeStatus::default()
        };
        let last_report = view.absent_nodes.get(&node_id).map(|absence| &absence.last_report);
        if let Some(report) = view.live_nodes.get(&node_id).or(last_report) {
            (status.kafka_address, status.rack) =
                (report.kafka_address.clone(), report.rack.clone());
            (status.disk_used_bytes, status.fork_held_bytes) =
                (report.disk.used_bytes, report.disk.fork_held_bytes);
            (status.is_alive, status.release) = (last_report.is_none(), report.release.clone());
        }
        nodes.push(status);
    }
    ClusterStatus {
        cluster_id: node.config.cluster_id.clone(),
        reporting_node: node.config.node_id,
        protocol_version: map.protocol_version,
        controller_leader: view.controller_leader,
        nodes,
        shards,
        controller_replicas: map.topology.controller.get_replicas().to_vec(),
        moves: list_moves(&map.topology),
        topic_count: map.iter_topics().len() as u64,
        ..ClusterStatus::default()
    }
}

pub(super) async fn get_cluster_status(node: &Arc<Node>, principal: &Principal) -> ClusterStatus {
    let view = node.gossip.get_view().clone();
    let mut status = describe_cluster(node, &view);
    let fork_count = match view.controller_leader {
        Some(_) => {
            node.call_controller(TrafficClass::Production, ControllerRequest::CountForks).await
        }
        None => Err(RequestError::not_leader("it has no leader")),
    };
    let mut problems = find_divergences(node, &status).await;
    problems.extend(find_problems(
        &status,
        &view,
        &node.map.load_full(),
        principal,
        fork_count.as_ref().err(),
    ));
    problems.sort_by_key(|(health, _)| std::cmp::Reverse(*health));
    status.fork_count = fork_count.ok();
    status.health = problems.first().map(|(health, _)| *health).unwrap_or_default();
    status.problems = problems.into_iter().map(|(_, message)| message).collect();
    status
}
