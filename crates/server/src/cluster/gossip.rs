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
use tokio::time::{Instant, sleep, timeout};

use super::clock::ClusterClock;
use super::view::LedShard;
use super::{ClusterView, DiskReport, NodeReport, Request};
use crate::node::Node;

const REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// A failover changes several shards within this time.
const MIN_REPORT_INTERVAL: Duration = Duration::from_millis(10);
const LIVENESS_TIMEOUT: Duration = Duration::from_secs(3);

struct ReceivedReport {
    report: Arc<NodeReport>,
    wall_time_ms: i64,
    received_at: Instant,
    is_connected: bool,
}

pub(crate) struct Gossip {
    view: ArcSwap<ClusterView>,
    /// Only background threads take this lock.
    reports: Mutex<BTreeMap<NodeId, ReceivedReport>>,
    /// Notify it when this node's report has changed.
    pub report_changed: Arc<Notify>,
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
    let now = Instant::now();
    let mut reports = node.gossip.reports.lock();
    let is_own = sender == node.config.node_id;
    // Disk figures change with every report, and can wait for this node's own next one.
    let is_urgent = node.gossip.get_view().live_nodes.get(&sender).is_none_or(|known| {
        (&known.led_shards, known.controller_term, known.map_version)
            != (&report.led_shards, report.controller_term, report.map_version)
    });
    reports.insert(
        sender,
        ReceivedReport {
            report: Arc::new(report),
            wall_time_ms,
            received_at: now,
            is_connected: true,
        },
    );
    if is_own || is_urgent {
        publish_view(node, &reports);
    }
}

/// The connection that carries a peer's reports ends as soon as its process does.
pub(super) fn handle_disconnection(node: &Node, peer: NodeId) {
    let mut reports = node.gossip.reports.lock();
    reports.entry(peer).and_modify(|received| received.is_connected = false);
    publish_view(node, &reports);
}

fn publish_view(node: &Node, reports: &BTreeMap<NodeId, ReceivedReport>) {
    let now = Instant::now();
    let is_live = |received: &ReceivedReport| {
        received.is_connected && now < received.received_at + LIVENESS_TIMEOUT
    };
    let live_nodes = reports
        .iter()
        .filter(|(_, r)| is_live(r))
        .map(|(node_id, r)| (*node_id, r.report.clone()))
        .collect();
    let peer_reports = reports.iter().filter(|(node_id, _)| **node_id != node.config.node_id);
    let peer_times = peer_reports
        .filter(|(_, received)| is_live(received))
        .map(|(_, r)| r.wall_time_ms + (now - r.received_at).as_millis() as i64);
    let (previous, has_peers) = (node.gossip.get_view(), node.config.initial_nodes.len() > 1);
    let clock =
        previous.clock.update(node.environment.get_wall_time_ms(), peer_times.collect(), has_peers);
    let view = ClusterView::new(Some(&previous), live_nodes, clock);
    node.gossip.view.store(Arc::new(view));
    node.gossip.view_changed.notify_waiters();
}

fn create_report(node: &Node) -> NodeReport {
    let shards = node.shards.get_status();
    let controller =
        node.controller.as_ref().map(|controller| controller.host.get_status()).unwrap_or_default();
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
            .filter(|s| s.is_recovering)
            .count() as u32,
        disk: DiskReport::clone(&node.gossip.disk.load()),
        is_memory_exhausted: node.memory.is_exhausted(),
    }
}

pub(super) async fn send_reports(node: Arc<Node>) {
    let mut last_sent = None;
    loop {
        let (report, wall_time_ms) = (create_report(&node), node.environment.get_wall_time_ms());
        if last_sent.as_ref().is_none_or(|(time, sent): &(Instant, _)| {
            time.elapsed() >= REPORT_INTERVAL || *sent != report
        }) {
            let request = encode(&Request::Report { report: report.clone(), wall_time_ms });
            node.peers.broadcast(Channel::ControlRpc, &request);
            handle_report(&node, node.config.node_id, report.clone(), wall_time_ms);
            last_sent = Some((Instant::now(), report));
            sleep(MIN_REPORT_INTERVAL).await;
        }
        let age = last_sent.as_ref().map_or(REPORT_INTERVAL, |(time, _)| time.elapsed());
        let _ = timeout(REPORT_INTERVAL.saturating_sub(age), node.gossip.report_changed.notified())
            .await;
    }
}
