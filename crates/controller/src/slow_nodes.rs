//! On the controller's leader: compares the nodes' latencies, and records the slow ones in the map.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use forklog_cluster::protocol::TakeLatencyReport;
use forklog_cluster::{Cluster, TrafficClass, change_topology};
use forklog_core::membership::{
    LATENCY_ROUND_INTERVAL, LatencyReport, SlownessDetector, TopologyCommand,
};
use forklog_core::{Feature, NodeId};
use tokio::sync::watch;
use tokio::time::{MissedTickBehavior, interval, timeout};

use crate::replica::CatalogReplica;

/// The nodes that must not lead. `None` until this leader has compared the nodes once.
pub(crate) type DemotedNodes = Option<BTreeSet<NodeId>>;

async fn collect_reports(
    cluster: &Cluster,
    node_ids: &BTreeSet<NodeId>,
) -> BTreeMap<NodeId, LatencyReport> {
    if !cluster.supports(Feature::SlowNodes) {
        return BTreeMap::new();
    }
    let poll_node = async |node_id| {
        let call = cluster.call(node_id, TrafficClass::Production, TakeLatencyReport);
        Some((node_id, timeout(LATENCY_ROUND_INTERVAL, call).await.ok()?.ok()?))
    };
    let reports = futures::future::join_all(node_ids.iter().copied().map(poll_node)).await;
    reports.into_iter().flatten().collect()
}

pub(crate) async fn find_slow_nodes(
    replica: Arc<CatalogReplica>,
    demoted_nodes: watch::Sender<DemotedNodes>,
) {
    let (cluster, mut detector) = (&*replica.cluster, None);
    let mut rounds = interval(LATENCY_ROUND_INTERVAL);
    rounds.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        rounds.tick().await;
        let map = cluster.map.load_full();
        if !replica.is_leader() || map.version == 0 {
            detector = None;
            demoted_nodes.send_replace(None);
            continue;
        }
        let detector = detector.get_or_insert_with(|| SlownessDetector::new(&map.slow_nodes));
        let up_ids = BTreeSet::from_iter(cluster.gossip.get_view().live_nodes.keys().copied());
        let reports = collect_reports(cluster, &up_ids).await;
        detector.add_round(&reports, &cluster.gossip.get_view().list_saturated_links());
        let shards = map.topology.shards.iter();
        let voter_sets = Vec::from_iter(shards.map(|shard| &shard.configuration.voters[..]));
        let member_count = map.topology.iter_members().count();
        let selected_ids = detector.select_demoted_nodes(&up_ids, member_count, &voter_sets);
        demoted_nodes.send_replace(Some(selected_ids.clone()));
        let slow_nodes = detector.list_slow_nodes();
        if slow_nodes != map.slow_nodes {
            tracing::warn!(?slow_nodes, "the slow nodes have changed");
            let command = TopologyCommand::SetSlowNodes(slow_nodes);
            if let Err(error) = change_topology(cluster, command).await {
                tracing::debug!(error.message, "cannot commit the slow nodes");
            }
        }
    }
}
