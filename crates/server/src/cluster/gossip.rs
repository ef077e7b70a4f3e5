//! Each node tells every other what it leads, at once after a change and otherwise every second.
//! So clients find new leaders while the controller is down.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use arc_swap::{ArcSwap, Guard};
use forklog_core::{NodeId, encode};
use forklog_env::Environment;
use forklog_replication::Channel;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout_at};

use super::clock::ClusterClock;
use super::liveness::ReceivedReport;
use super::view::LedShard;
use super::{ClusterView, DiskReport, NodeReport, Request};
use crate::membership::is_only_node;
use crate::node::Node;

const REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// A failover changes several shards within this time.
const MIN_REPORT_INTERVAL: Duration = Duration::from_millis(10);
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
    // Other figures change with every report, and can wait for this node's own next one.
    let is_urgent = sender == node.config.node_id
        || node.gossip.get_view().live_nodes.get(&sender).is_none_or(|known| {
            (&known.led_shards, known.controller_term, known.map_version)
                != (&report.led_shards, report.controller_term, report.map_version)
        });
    node.gossip.reports.lock().insert(sender, ReceivedReport::new(report, wall_time_ms));
    if is_urgent {
        node.gossip.view_outdated.notify_one();
    }
}

/// The connection that carries a peer's reports ends as soon as its process does.
pub(super) fn handle_disconnection(node: &Node, peer: NodeId) {
    node.gossip.reports.lock().entry(peer).and_modify(ReceivedReport::mark_disconnected);
    node.gossip.view_outdated.notify_one();
}

/// Returns the next time at which a node would count as absent.
fn publish_view(node: &Node) -> Option<Instant> {
    let (now, own_time_ms) = (Instant::now(), node.environment.get_wall_time_ms());
    let mut reports = node.gossip.reports.lock();
    let (mut live_nodes, mut absent_nodes, mut clock_offsets_ms) =
        <(BTreeMap<_, _>, BTreeMap<_, _>, BTreeMap<_, _>)>::default();
    for (&node_id, received) in reports.iter() {
        let is_own = node_id == node.config.node_id;
        if let Some(absence) = received.find_absence(now).filter(|_| !is_own) {
            absent_nodes.insert(node_id, absence);
            continue;
        }
        live_nodes.insert(node_id, received.report.clone());
        if !is_own {
            clock_offsets_ms.insert(node_id, received.estimate_wall_time_ms(now) - own_time_ms);
        }
    }
    let (previous, has_peers) =
        (node.gossip.get_view(), !is_only_node(&node.config, &node.map.load().topology));
    let peer_times = clock_offsets_ms.values().map(|offset_ms| own_time_ms + offset_ms);
    let clock = previous.clock.update(own_time_ms, peer_times.collect(), has_peers);
    let mut view = ClusterView::new(Some(&previous), live_nodes, clock);
    (view.absent_nodes, view.clock_offsets_ms) = (absent_nodes, clock_offsets_ms);
    let deadlines = reports.iter_mut().map(|(&node_id, received)| {
        received.check_claims(node_id, &view, now);
        received.get_deadline()
    });
    let next_deadline = deadlines.filter(|deadline| *deadline > now).min();
    node.gossip.view.store(Arc::new(view));
    node.gossip.view_changed.notify_waiters();
    next_deadline
}

/// A view costs time in proportion to the cluster, and a new map makes every node report at once. So
/// reports that arrive together share one view.
pub(super) async fn publish_views(node: Arc<Node>) {
    loop {
        let deadline = publish_view(&node).unwrap_or_else(|| Instant::now() + REPORT_INTERVAL);
        let node_count = node.gossip.get_view().live_nodes.len() as u32;
        sleep(VIEW_INTERVAL_PER_NODE * node_count).await;
        let _ = timeout_at(deadline, node.gossip.view_outdated.notified()).await;
    }
}

fn create_report(node: &Node) -> NodeReport {
    let shards = node.shards.get_status();
    let controller =
        node.controller.get().map(|controller| controller.host.get_status()).unwrap_or_default();
    let led_shards = shards.iter().filter(|(_, status)| status.is_established_leader).map(
        |(&shard_id, status)| LedShard {
            shard_id,
            term: status.term,
            in_sync_replicas: status.in_sync_replicas.clone(),
        },
    );
    let map_version = node.map.load().version;
    NodeReport {
        kafka_address: node.config.get_advertised_kafka_address().to_owned(),
        rack: node.config.rack.clone(),
        release: env!("CARGO_PKG_VERSION").to_owned(),
        max_protocol_version: node.config.get_max_protocol_version(),
        damaged_segment_count: node.metrics.damaged_segments.get() as u32,
        led_shards: led_shards.collect(),
        controller_term: controller
            .values()
            .find(|status| status.is_established_leader)
            .map(|status| status.term),
        map_version,
        catalog_index: map_version.max(node.gossip.shard_catalog_index.load(Ordering::Relaxed)),
        recovering_replica_count: shards
            .values()
            .chain(controller.values())
            .filter(|s| s.is_recovering && s.configuration.is_voter(node.config.node_id))
            .count() as u32,
        disk: DiskReport::clone(&node.gossip.disk.load()),
        is_memory_exhausted: node.memory.is_exhausted(),
    }
}

pub(super) async fn send_reports(node: Arc<Node>) {
    // The report, and when the next one is due.
    let mut last_sent: Option<(Instant, NodeReport)> = None;
    loop {
        super::upgrade::check_protocol_version(&node).await;
        let (report, wall_time_ms) = (create_report(&node), node.environment.get_wall_time_ms());
        if last_sent
            .as_ref()
            .is_none_or(|(due_time, sent)| Instant::now() >= *due_time || *sent != report)
        {
            let previous = last_sent.as_ref().map_or(&[][..], |(_, sent)| &sent.led_shards);
            let is_new = |led: &&LedShard| {
                !previous.iter().any(|old| (old.shard_id, old.term) == (led.shard_id, led.term))
            };
            let gained_count = report.led_shards.iter().filter(is_new).count();
            node.metrics.gained_leaderships.inc_by(gained_count as u64);
            let request = encode(&Request::Report { report: report.clone(), wall_time_ms });
            node.peers.broadcast(Channel::ControlRpc, &request);
            handle_report(&node, node.config.node_id, report.clone(), wall_time_ms);
            // One change makes all nodes report. Without jitter they would stay in phase, and every
            // node would get all its reports in one burst.
            let jitter =
                REPORT_INTERVAL / 4096 * (node.environment.generate_random_u64() % 1024) as u32;
            last_sent = Some((Instant::now() + REPORT_INTERVAL - jitter, report));
            sleep(MIN_REPORT_INTERVAL).await;
        }
        let due_time = last_sent.as_ref().map_or_else(Instant::now, |(due_time, _)| *due_time);
        let _ = timeout_at(due_time, node.gossip.report_changed.notified()).await;
    }
}
