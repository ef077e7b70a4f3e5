//! The health of the cluster, as this node sees it.

use forklog_api::NodeState;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::metrics::info::Info;
use prometheus_client::registry::Registry;

use crate::cluster::Cluster;
use crate::status::describe_cluster;

/// That of a topic name.
const MAX_LABEL_LENGTH: usize = 249;

pub type Label = [(&'static str, String); 1];

pub fn register_cluster_metrics(registry: &mut Registry, cluster: &Cluster) {
    let view = cluster.gossip.get_view().clone();
    let status = describe_cluster(cluster, &view);
    let active_shards =
        status.shards.iter().filter(|shard| cluster.map.load().is_shard_in_use(shard.shard_id));
    let leaderless_shards = active_shards.filter(|shard| shard.leader.is_none());
    let required_count = cluster.map.load().topology.get_required_replica_count();
    let under_replicated_shards = status.shards.iter().filter(|shard| {
        shard.leader == Some(cluster.config.node_id)
            && (shard.is_under_replicated() || shard.replicas.len() < required_count)
    });
    let active_replay_nodes =
        status.replay_nodes.iter().filter(|node| node.state == NodeState::Active);
    register_constants(
        registry,
        [
            ("live_nodes", "Storage nodes that reported recently", view.live_nodes.len() as u64),
            ("member_nodes", "Storage nodes that belong to the cluster", status.nodes.len() as u64),
            (
                "active_replay_nodes",
                "Replay nodes that are not drained or removed",
                active_replay_nodes.clone().count() as u64,
            ),
            (
                "serving_replay_nodes",
                "Active replay nodes to which clients are routed",
                active_replay_nodes.filter(|node| node.is_alive).count() as u64,
            ),
            (
                "leaderless_shards",
                "Shards of which this node knows no leader",
                leaderless_shards.count() as u64,
            ),
            (
                "under_replicated_shards",
                "Shards that this node leads and that lack a replica, or have one out of sync",
                under_replicated_shards.count() as u64,
            ),
            (
                "controller_has_leader",
                "1 while this node knows the controller's leader",
                status.controller_leader.is_some().into(),
            ),
            (
                "protocol_version",
                "The peer protocol version that the cluster uses",
                status.protocol_version.into(),
            ),
        ],
    );
    registry.register(
        "clock_offset_seconds",
        "How far this node's wall clock is ahead of the cluster's median",
        ConstGauge::new(view.get_clock_error_ms(cluster.config.node_id) as f64 / 1000.0),
    );
    registry.register(
        "gained_leaderships",
        "Times that this node became a shard's leader, by election or transfer",
        cluster.gained_leaderships.clone(),
    );
    registry.register(
        "build",
        "The release of this node",
        Info::new([("version", env!("CARGO_PKG_VERSION"))]),
    );
}

pub fn register_constants<const N: usize>(registry: &mut Registry, gauges: [(&str, &str, u64); N]) {
    for (name, help, value) in gauges {
        registry.register(
            name,
            help,
            prometheus_client::metrics::gauge::ConstGauge::new(value as i64),
        );
    }
}

/// The encoder writes label values as they are.
pub fn escape_label_value(text: &str) -> String {
    let prefix: String = text.chars().take(MAX_LABEL_LENGTH).collect();
    prefix.replace('\\', "\\\\").replace('"', "\\\"").replace('\n', "\\n")
}
