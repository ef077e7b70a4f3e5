//! The replay nodes' part of the cluster's status.

use forklog_api::{Health, NodeState, ReplayNodeStatus};
use forklog_cluster::protocol::ListReplayReports;
use forklog_cluster::{Cluster, TrafficClass};

/// Adds what the live nodes have last reported to the controller.
pub(super) async fn add_replay_reports(cluster: &Cluster, nodes: &mut [ReplayNodeStatus]) {
    if nodes.is_empty() {
        return;
    }
    let reports = cluster.call_controller(TrafficClass::Production, ListReplayReports).await;
    let mut reports = reports.unwrap_or_default();
    for node in nodes.iter_mut().filter(|node| node.is_alive) {
        if let Some(report) = reports.remove(&node.node_id) {
            (node.release, node.statistics) = (report.release, Some(report.statistics));
        }
    }
}

pub(super) fn find_replay_problems(nodes: &[ReplayNodeStatus]) -> Vec<(Health, String)> {
    let active_nodes = nodes.iter().filter(|node| node.state == NodeState::Active);
    let effect = match active_nodes.clone().any(|node| node.is_alive) {
        true => "the other replay nodes serve its clients",
        false => "agents are not served",
    };
    let explain_absence = |&ReplayNodeStatus { node_id, .. }: &ReplayNodeStatus| {
        let message = format!(
            "replay node {node_id} is down or cut off, and {effect}; start it, or run \
             `forklog cluster remove {node_id}`"
        );
        (Health::Degraded, message)
    };
    active_nodes.filter(|node| !node.is_alive).map(explain_absence).collect()
}
