//! Builds this node's view from the reports of all nodes. They come straight from each node, so
//! clients find new leaders while the controller is down.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use arc_swap::{ArcSwap, Guard};
use forklog_core::NodeId;
use forklog_env::{Environment, Pool};
use forklog_replication::Channel;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout_at};

use super::clock::ClusterClock;
use super::liveness::ReceivedReport;
use super::{ClusterView, DiskReport, NodeReport, Request};
use crate::membership::is_only_node;
use crate::node::Node;

/// The cluster's clock is updated with each view.
const MAX_VIEW_AGE: Duration = Duration::from_secs(1);
/// Below the time for which the cluster's clock ignores a step.
const MAX_CLOCK_SAMPLE_AGE: Duration = Duration::from_secs(3);
/// About 25 times what a view takes to build.
const VIEW_INTERVAL_PER_NODE: Duration = Duration::from_micros(50);

pub(crate) struct Gossip {
    view: ArcSwap<ClusterView>,
    /// Only background threads take this lock.
    reports: Mutex<BTreeMap<NodeId, ReceivedReport>>,
    /// Notify it when this node's report has changed.
    pub report_changed: Arc<Notify>,
    view_outdated: Notify,
    /// Wakes all waiters after each new view.
    pub view_changed: Notify,
    pub map_changed: Notify,
    pub disk: ArcSwap<DiskReport>,
    /// The highest catalog index that a local shard has acted on.
    pub shard_catalog_index: AtomicU64,
    /// The highest catalog index that the controller has returned for a client's request.
    pub request_catalog_index: AtomicU64,
}

impl Gossip {
    pub fn new(environment: &Environment, report_changed: Arc<Notify>) -> Self {
        Self {
            view: ArcSwap::from_pointee(ClusterView::new(
                None,
                BTreeMap::new(),
                ClusterClock::new(environment.get_wall_time_ms()),
            )),
            reports: Mutex::default(),
            report_changed,
            view_outdated: Notify::new(),
            view_changed: Notify::new(),
            map_changed: Notify::new(),
            disk: ArcSwap::default(),
            shard_catalog_index: AtomicU64::new(0),
            request_catalog_index: AtomicU64::new(0),
        }
    }

    pub fn get_view(&self) -> Guard<Arc<ClusterView>> {
        self.view.load()
    }
}

pub(super) fn handle_report(node: &Node, sender: NodeId, report: NodeReport, wall_time_ms: i64) {
    if node.map.load().topology.is_removed(sender) {
        return;
    }
    let received = ReceivedReport::new(report, wall_time_ms);
    // The disk figures change with every report, and can wait for the next periodic view.
    let is_urgent = node.gossip.get_view().live_nodes.get(&sender).is_none_or(|known| {
        let report = &received.report;
        report.has_urgent_change(known) || report.has_minor_change(known)
    });
    node.gossip.reports.lock().insert(sender, received);
    if is_urgent {
        node.gossip.view_outdated.notify_one();
    }
}

/// Asks `peer` for its report, if this node has none or has lost the connection that carries them.
pub(super) fn request_missing_report(node: &Arc<Node>, peer: NodeId) {
    let is_missing = move |node: &Node| {
        node.gossip.reports.lock().get(&peer).is_none_or(ReceivedReport::is_disconnected)
    };
    if !is_missing(node) {
        return;
    }
    let node = node.clone();
    node.environment.clone().spawn(Pool::Background, async move {
        let response = node.peers.call(peer, Channel::ControlRpc, &Request::GetReport).await;
        // A report that the peer has sent meanwhile can be newer.
        if let Ok((report, wall_time_ms)) = response
            && is_missing(&node)
        {
            handle_report(&node, peer, report, wall_time_ms);
        }
    });
}

/// The connection that carries a peer's reports ends as soon as its process does. If the process
/// still runs, it answers the request.
pub(super) fn handle_disconnection(node: &Arc<Node>, peer: NodeId) {
    node.gossip.reports.lock().entry(peer).and_modify(ReceivedReport::mark_disconnected);
    node.gossip.view_outdated.notify_one();
    request_missing_report(node, peer);
}

/// Returns when the next view is due, such as when a node would count as absent.
fn publish_view(node: &Node) -> Instant {
    let (now, own_time_ms) = (Instant::now(), node.environment.get_wall_time_ms());
    let mut reports = node.gossip.reports.lock();
    let (mut live_nodes, mut absent_nodes, mut clock_offsets_ms) =
        <(BTreeMap<_, _>, BTreeMap<_, _>, BTreeMap<_, _>)>::default();
    let mut peer_times_ms = Vec::new();
    for (&node_id, received) in reports.iter() {
        let is_own = node_id == node.config.node_id;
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
    let (previous, has_peers) =
        (node.gossip.get_view(), !is_only_node(&node.config, &node.map.load().topology));
    let clock = previous.clock.update(own_time_ms, peer_times_ms, has_peers);
    let mut view = ClusterView::new(Some(&previous), live_nodes, clock);
    (view.absent_nodes, view.clock_offsets_ms) = (absent_nodes, clock_offsets_ms);
    let deadlines = reports.iter_mut().map(|(&node_id, received)| {
        received.check_claims(node_id, &view, now);
        received.get_deadline()
    });
    let next_deadline =
        deadlines.filter(|deadline| *deadline > now).fold(now + MAX_VIEW_AGE, Instant::min);
    node.gossip.view.store(Arc::new(view));
    node.gossip.view_changed.notify_waiters();
    next_deadline
}

/// A view costs time in proportion to the cluster, so reports that arrive together share one.
pub(super) async fn publish_views(node: Arc<Node>) {
    loop {
        let deadline = publish_view(&node);
        let node_count = node.gossip.get_view().live_nodes.len() as u32;
        sleep(VIEW_INTERVAL_PER_NODE * node_count).await;
        let _ = timeout_at(deadline, node.gossip.view_outdated.notified()).await;
    }
}
