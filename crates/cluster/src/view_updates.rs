//! Builds this node's view from the reports of all nodes. They come straight from each node, so
//! clients find new leaders while the controller is down.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use forklog_core::NodeId;
use tokio::time::{Instant, sleep, timeout_at};

use crate::cluster::Cluster;
use crate::liveness::ReceivedReport;
use crate::topology::is_only_node;
use crate::view::{ClusterView, NodeReport};

/// The cluster's clock is updated with each view.
const MAX_VIEW_AGE: Duration = Duration::from_secs(1);
/// Below the time for which the cluster's clock ignores a step.
const MAX_CLOCK_SAMPLE_AGE: Duration = Duration::from_secs(3);
/// About 25 times what a view takes to build.
const VIEW_INTERVAL_PER_NODE: Duration = Duration::from_micros(50);

/// Whether `sender` can be of a history that a forced recovery has abandoned. If it has only joined after this
/// node's map, it is probed once a later map arrives. A node whose map has no peer takes all reports,
/// since only those show that its cluster exists or has grown.
fn can_be_abandoned_node(cluster: &Cluster, sender: NodeId) -> bool {
    let map = cluster.map.load();
    sender != cluster.config.node_id
        && !map.topology.nodes.contains_key(&sender)
        && map.topology.iter_members().nth(1).is_some()
}

pub fn handle_report(cluster: &Cluster, sender: NodeId, report: NodeReport, wall_time_ms: i64) {
    if cluster.map.load().topology.is_removed(sender) || can_be_abandoned_node(cluster, sender) {
        return;
    }
    let received = ReceivedReport::new(report, wall_time_ms);
    // The disk figures change with every report, and can wait for the next periodic view.
    let view = cluster.gossip.get_view();
    let is_urgent = !view.has_majority
        || view.live_nodes.get(&sender).is_none_or(|known| {
            let report = &received.report;
            report.has_urgent_change(known) || report.has_minor_change(known)
        });
    cluster.gossip.reports.lock().insert(sender, received);
    if is_urgent {
        cluster.gossip.view_outdated.notify_one();
    }
}

/// The connection that carries a peer's reports ends as soon as its process does. If the process
/// still runs, it answers a probe.
pub fn handle_disconnection(cluster: &Cluster, peer: NodeId) {
    cluster.gossip.reports.lock().entry(peer).and_modify(ReceivedReport::mark_disconnected);
    cluster.gossip.view_outdated.notify_one();
    cluster.gossip.peer_disconnected.notify_one();
}

/// Returns when the next view is due, such as when a node would count as absent.
fn publish_view(cluster: &Cluster) -> Instant {
    let (now, own_time_ms) = (Instant::now(), cluster.environment.get_wall_time_ms());
    let time_since_boot = cluster.environment.get_time_since_boot();
    let mut reports = cluster.gossip.reports.lock();
    let (mut live_nodes, mut absent_nodes, mut clock_offsets_ms) =
        <(BTreeMap<_, _>, BTreeMap<_, _>, BTreeMap<_, _>)>::default();
    let mut peer_times_ms = Vec::new();
    for (&node_id, received) in reports.iter() {
        let is_own = node_id == cluster.config.node_id;
        if let Some(absence) = received.find_absence(now).filter(|_| !is_own) {
            absent_nodes.insert(node_id, absence);
            continue;
        }
        live_nodes.insert(node_id, received.report.clone());
        if !is_own {
            let time_ms = received.estimate_wall_time_ms(now);
            clock_offsets_ms.insert(node_id, time_ms - own_time_ms);
            peer_times_ms.extend((received.get_age(now) < MAX_CLOCK_SAMPLE_AGE).then_some(time_ms));
        }
    }
    let (previous, is_member) = (cluster.gossip.get_view(), !cluster.config.is_replay_node());
    let has_peers = !is_member || !is_only_node(&cluster.config, &cluster.map.load().topology);
    let clock = previous.clock.update(own_time_ms, time_since_boot, peer_times_ms, has_peers);
    let is_known =
        |node_id| node_id == cluster.config.node_id || cluster.peers.has_address(node_id);
    let mut view = ClusterView::new(Some(&previous), live_nodes, clock, is_known);
    (view.absent_nodes, view.clock_offsets_ms) = (absent_nodes, clock_offsets_ms);
    let find_relay = |&peer: &NodeId| Some((peer, cluster.peers.get_relay(peer)?));
    view.relays = view.live_nodes.keys().filter_map(find_relay).collect();
    let punctual = reports.values().filter(|received| !received.is_overdue(now));
    view.has_majority =
        2 * punctual.clone().count() > cluster.peers.list_ids().len() + usize::from(is_member);
    view.is_isolated = !view.has_majority
        && punctual.flat_map(|received| &received.report.led_shards).count() == 0;
    reports.iter_mut().for_each(|(&node_id, received)| received.check_claims(node_id, &view, now));
    if view.has_majority {
        let absent_reports = view.absent_nodes.keys().map(|node_id| &reports[node_id]);
        let loss_times = absent_reports.filter_map(ReceivedReport::get_silent_loss_time);
        view.silent_loss_time = loss_times.filter(|time| *time <= now).max();
    }
    let deadlines = reports.values().flat_map(|received| {
        let times = [received.get_overdue_time(), received.get_deadline()];
        times.into_iter().chain(received.get_silent_loss_time())
    });
    let next_deadline =
        deadlines.filter(|deadline| *deadline > now).fold(now + MAX_VIEW_AGE, Instant::min);
    cluster.gossip.view.store(Arc::new(view));
    cluster.gossip.view_changed.notify_waiters();
    next_deadline
}

/// A view costs time in proportion to the cluster, so reports that arrive together share one.
pub(crate) async fn publish_views(cluster: Arc<Cluster>) {
    loop {
        let deadline = publish_view(&cluster);
        let node_count = cluster.gossip.get_view().live_nodes.len() as u32;
        sleep(VIEW_INTERVAL_PER_NODE * node_count).await;
        let _ = timeout_at(deadline, cluster.gossip.view_outdated.notified()).await;
    }
}
