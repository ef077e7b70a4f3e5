//! The status of the cluster, as this node sees it.

use std::sync::Arc;

use forklog_api::{ClusterStatus, NodeStatus, ShardStatus};

use crate::controller::ControllerRequest;
use crate::error::RequestError;
use crate::node::{Node, TrafficClass};

pub(super) async fn get_cluster_status(node: &Arc<Node>) -> ClusterStatus {
    let (map, view) = (node.map.load_full(), node.gossip.get_view().clone());
    let to_status = |(shard_id, replicas): (u32, &Vec<u32>)| {
        let shard = view.get_shard(shard_id);
        let in_sync_replicas = shard.in_sync_replicas.clone();
        ShardStatus {
            shard_id,
            leader: shard.leader,
            term: shard.term,
            replicas: replicas.clone(),
            in_sync_replicas,
        }
    };
    let shards: Vec<_> = (0..).zip(&map.shards).map(to_status).collect();
    let (mut nodes, mut problems) = (Vec::new(), Vec::new());
    for node_id in node.config.get_initial_nodes().iter().map(|node| node.node_id) {
        let mut status = NodeStatus {
            node_id,
            leader_count: shards.iter().filter(|shard| shard.leader == Some(node_id)).count()
                as u32,
            replica_count: shards.iter().filter(|shard| shard.replicas.contains(&node_id)).count()
                as u32,
            ..NodeStatus::default()
        };
        match view.live_nodes.get(&node_id) {
            None => problems.push(format!("node {node_id} is down or unreachable")),
            Some(report) => {
                (status.kafka_address, status.rack) =
                    (report.kafka_address.clone(), report.rack.clone());
                (status.disk_used_bytes, status.fork_held_bytes) =
                    (report.disk.used_bytes, report.disk.fork_held_bytes);
                status.is_alive = true;
                if report.recovering_replica_count > 0 {
                    problems.push(format!(
                        "node {node_id} has {} replicas that are catching up",
                        report.recovering_replica_count
                    ));
                }
                if report.disk.is_full {
                    problems
                        .push(format!("the disk of node {node_id} is full: appends are refused"));
                } else if report.disk.is_over_fork_budget {
                    problems.push(format!(
                        "the pin budget of node {node_id} is exhausted: forks are refused"
                    ));
                }
            }
        }
        nodes.push(status);
    }
    let leaderless_count = shards.iter().filter(|shard| shard.leader.is_none()).count();
    let degraded_count =
        shards.iter().filter(|shard| shard.in_sync_replicas.len() < shard.replicas.len()).count()
            - leaderless_count;
    problems.extend(
        shards
            .is_empty()
            .then(|| "the cluster has not formed: it waits for all initial nodes".to_owned()),
    );
    problems.extend(
        (leaderless_count > 0).then(|| format!("{leaderless_count} shards have no leader")),
    );
    problems.extend(
        (degraded_count > 0)
            .then(|| format!("{degraded_count} shards have a replica that is not in sync")),
    );
    let fork_count = match view.controller_leader {
        Some(_) => {
            node.call_controller(TrafficClass::Production, ControllerRequest::CountForks).await
        }
        None => Err(RequestError::not_leader("it has no leader")),
    };
    let fork_count = fork_count.unwrap_or_else(|error| {
        problems.push(format!("the controller is unavailable: {}", error.message));
        0
    });
    ClusterStatus {
        cluster_id: node.config.cluster_id.clone(),
        controller_leader: view.controller_leader,
        nodes,
        shards,
        topic_count: map.iter_topics().len() as u64,
        fork_count,
        problems,
    }
}
