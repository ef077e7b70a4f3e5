//! The nodes and shards of the cluster, as this node sees them.

use forklog_api::{ClusterStatus, NodeStatus, ReplayNodeStatus, ReplicaMove, ShardStatus};
use forklog_core::NodeId;
use forklog_core::membership::{Assignment, Group, Topology};
use forklog_core::replay::ReplayNode;

use crate::cluster::Cluster;
use crate::error::Result;
use crate::protocol::{GetReplicaHealth, ReplicaHealth};
use crate::topology::list_peer_addresses;
use crate::traffic_class::TrafficClass;
use crate::view::ClusterView;

/// Returns `None` if the node is down.
pub async fn query_replica_health(
    cluster: &Cluster,
    node_id: NodeId,
) -> Result<Option<ReplicaHealth>> {
    if !cluster.gossip.get_view().live_nodes.contains_key(&node_id) {
        return Ok(None);
    }
    cluster.call(node_id, TrafficClass::Production, GetReplicaHealth).await.map(Some)
}

pub(crate) fn list_moves(topology: &Topology) -> Vec<ReplicaMove> {
    let moving = topology.iter_groups().filter(|(group, assignment)| {
        !assignment.is_settled()
            || group.get_shard_id().is_some_and(|id| !topology.is_shard_complete(id))
    });
    let describe_move = |(group, assignment): (Group, &Assignment)| ReplicaMove {
        shard_id: group.get_shard_id(),
        members: assignment.configuration.iter_members().collect(),
        target_replicas: assignment.target.voters.clone(),
    };
    moving.map(describe_move).collect()
}

fn describe_replay_node((node_id, node): (NodeId, &ReplayNode)) -> ReplayNodeStatus {
    ReplayNodeStatus {
        node_id,
        kafka_address: node.addresses.kafka_address.clone(),
        http_address: node.addresses.http_address.clone(),
        rack: node.addresses.rack.clone(),
        state: node.state,
        is_alive: node.is_available,
        ..ReplayNodeStatus::default()
    }
}

/// Returns what this node knows without a request to another, and no problems.
pub fn describe_cluster(cluster: &Cluster, view: &ClusterView) -> ClusterStatus {
    let map = cluster.map.load_full();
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
    for node_id in list_peer_addresses(&cluster.config, &map.topology).into_keys() {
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
            status.http_address = report.http_address.clone();
            (status.disk_used_bytes, status.fork_held_bytes) =
                (report.disk.used_bytes, report.disk.fork_held_bytes);
            (status.is_alive, status.release) = (last_report.is_none(), report.release.clone());
        }
        nodes.push(status);
    }
    ClusterStatus {
        cluster_id: cluster.config.cluster_id.clone(),
        reporting_node: cluster.config.node_id,
        time_ms: Some(cluster.get_current_time_ms()),
        protocol_version: map.protocol_version,
        controller_leader: view.controller_leader,
        nodes,
        replay_nodes: map.replay.iter_members().map(describe_replay_node).collect(),
        shards,
        controller_replicas: map.topology.controller.get_replicas().to_vec(),
        moves: list_moves(&map.topology),
        topic_count: map.iter_topics().len() as u64,
        ..ClusterStatus::default()
    }
}
