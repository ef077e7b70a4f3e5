//! This node's replicas of both kinds, and the state of its membership.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use forklog_cluster::Cluster;
use forklog_cluster::protocol::LoadReport;
use forklog_controller::ControllerService;
use forklog_core::membership::Group;
use forklog_replication::GroupStatus;
use forklog_shards::ShardService;
use forklog_storage::SyncMonitor;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::latency::LatencyMeter;
use crate::offers::DeclinedOffers;

pub(crate) struct Formation {
    pub(crate) start_time: Instant,
    /// Random, so that no two processes of a node share it.
    pub(crate) boot_id: u64,
    /// The map in `data_dir` had only one member at the start.
    pub(crate) has_started_alone: bool,
    pub(crate) is_requested: AtomicBool,
    pub(crate) declined_offers: Mutex<DeclinedOffers>,
}

impl Formation {
    pub fn new(boot_id: u64, has_started_alone: bool) -> Self {
        Self {
            start_time: Instant::now(),
            boot_id,
            has_started_alone,
            is_requested: AtomicBool::new(false),
            declined_offers: Mutex::default(),
        }
    }

    pub fn is_requested(&self) -> bool {
        self.is_requested.load(Ordering::Relaxed)
    }
}

pub struct Membership {
    pub(crate) cluster: Arc<Cluster>,
    pub(crate) shards: Arc<ShardService>,
    pub(crate) controller: Arc<ControllerService>,
    pub(crate) sync_monitor: Arc<SyncMonitor>,
    pub(crate) load: Mutex<LoadReport>,
    pub(crate) latency_meter: Mutex<LatencyMeter>,
    pub(crate) formation: Formation,
}

impl Membership {
    pub fn new(
        cluster: Arc<Cluster>,
        shards: Arc<ShardService>,
        controller: Arc<ControllerService>,
        sync_monitor: Arc<SyncMonitor>,
    ) -> Self {
        let member_count = cluster.map.load().topology.iter_members().count();
        let formation = Formation::new(cluster.get_process_identity().boot_id, member_count == 1);
        Self {
            cluster,
            shards,
            controller,
            sync_monitor,
            load: Mutex::default(),
            latency_meter: Mutex::default(),
            formation,
        }
    }
}

pub(crate) fn list_replica_statuses(membership: &Membership) -> Vec<(Group, GroupStatus)> {
    let shards = membership.shards.router.get_status();
    let controller = membership.controller.get_status();
    (shards.iter().map(|(&shard_id, status)| (Group::Shard(shard_id), status.clone())))
        .chain(controller.values().map(|status| (Group::Controller, status.clone())))
        .collect()
}
