//! The reports that this node has received, and the view that it has built from them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use arc_swap::{ArcSwap, Guard};
use forklog_core::NodeId;
use forklog_env::Environment;
use forklog_replication::KnownLeaders;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::catalog_index::CatalogIndexHistory;
use crate::clock::ClusterClock;
use crate::liveness::ReceivedReport;
use crate::view::ClusterView;

pub struct Gossip {
    pub(crate) view: ArcSwap<ClusterView>,
    /// Only background threads take this lock.
    pub(crate) reports: Mutex<BTreeMap<NodeId, ReceivedReport>>,
    /// Notify it when this node's report has changed.
    pub report_changed: Arc<Notify>,
    /// Of the shards of which this node has a replica.
    pub known_leaders: Arc<KnownLeaders>,
    pub(crate) view_outdated: Notify,
    pub(crate) peer_disconnected: Notify,
    /// Wakes all waiters after each new view.
    pub view_changed: Notify,
    pub map_changed: Notify,
    /// The highest catalog index that this node has had from the controller itself.
    pub request_catalog_index: AtomicU64,
    pub(crate) catalog_index_history: CatalogIndexHistory,
    /// On a storage node, while a disk is short of space: the forks that hold most.
    pub largest_forks: ArcSwap<Vec<forklog_api::ForkUsage>>,
}

impl Gossip {
    pub fn new(environment: &Environment) -> Self {
        Self {
            view: ArcSwap::from_pointee(ClusterView::new(
                None,
                BTreeMap::new(),
                ClusterClock::new(environment.get_wall_time_ms()),
                |_| true,
            )),
            reports: Mutex::default(),
            report_changed: Arc::default(),
            known_leaders: Arc::default(),
            view_outdated: Notify::new(),
            peer_disconnected: Notify::new(),
            view_changed: Notify::new(),
            map_changed: Notify::new(),
            request_catalog_index: AtomicU64::new(0),
            catalog_index_history: CatalogIndexHistory::default(),
            largest_forks: ArcSwap::default(),
        }
    }

    pub fn get_view(&self) -> Guard<Arc<ClusterView>> {
        self.view.load()
    }

    pub(crate) fn has_current_report(&self, peer: NodeId) -> bool {
        self.reports.lock().get(&peer).is_some_and(|received| received.is_current(Instant::now()))
    }

    pub(crate) fn has_report_since(&self, peer: NodeId, time: Instant) -> bool {
        let now = Instant::now();
        self.reports.lock().get(&peer).is_some_and(|received| received.get_age(now) < now - time)
    }
}
