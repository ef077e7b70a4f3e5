//! Tells the controller that this replay node can serve, and how it is doing.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use forklog_api::ReplayStatistics;
use forklog_cluster::protocol::{ReplayHeartbeat, ReplayReport};
use forklog_cluster::{Cluster, TrafficClass, renew_replay_map_lease};
use forklog_core::replay::{HEARTBEAT_INTERVAL_MS, ReadLoad};
use forklog_env::Pool;
use forklog_kafka::protocol::ResponseError;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::registration::{check_readiness, is_registered, spawn_membership_tasks};

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(HEARTBEAT_INTERVAL_MS);
/// Well below the time that a new leader of the controller waits for its first heartbeat.
const CALL_TIMEOUT: Duration = Duration::from_millis(500);
/// The hit rate covers a minute.
const SAMPLE_COUNT: usize = (60_000 / HEARTBEAT_INTERVAL_MS) as usize;
/// For a heartbeat, a commit, and each client's next request.
const HANDOVER_DURATION: Duration = Duration::from_secs(1);

pub struct ReplayMembership {
    cluster: Arc<Cluster>,
    /// The controller has accepted the last heartbeat.
    is_connected: AtomicBool,
    is_stopping: AtomicBool,
    /// The first map version that routes clients to this process, and not to its predecessor.
    routed_version: AtomicU64,
    /// The storage nodes may have lost state that this process has seen.
    restart_required: Notify,
}

impl ReplayMembership {
    pub fn new(cluster: Arc<Cluster>) -> Self {
        Self {
            cluster,
            is_connected: false.into(),
            is_stopping: false.into(),
            routed_version: u64::MAX.into(),
            restart_required: Notify::new(),
        }
    }

    /// `take_sample` returns the statistics with the hits and misses since the start, and the load
    /// since its last call.
    pub fn spawn_tasks(
        self: &Arc<Self>,
        take_sample: impl Fn() -> (ReplayStatistics, ReadLoad) + Send + 'static,
    ) {
        let membership = self.clone();
        let is_connected = move || membership.is_connected.load(Relaxed);
        let membership = self.clone();
        spawn_membership_tasks(&self.cluster, is_connected, move |reason| {
            membership.require_restart(reason)
        });
        self.cluster.environment.spawn(Pool::Background, self.clone().send_heartbeats(take_sample));
        let membership = self.clone();
        self.cluster.environment.spawn(Pool::Background, async move {
            renew_replay_map_lease(&membership.cluster).await;
            membership.require_restart("no storage process from before the last contact answers");
        });
    }

    fn require_restart(&self, reason: &str) {
        tracing::warn!(reason, "restarting, since the storage nodes may have been restored");
        self.restart_required.notify_one();
    }

    /// The process must then start again, which discards its map, descriptors and shard caches.
    pub async fn wait_until_restart_is_required(&self) {
        self.restart_required.notified().await;
    }

    pub fn check_readiness(&self) -> Result<(), String> {
        check_readiness(&self.cluster, self.routed_version.load(Relaxed))
    }

    /// Lets the other replay nodes take this one's clients.
    pub async fn hand_over_clients(&self) {
        self.is_stopping.store(true, Relaxed);
        let node_id = self.cluster.config.node_id;
        if self.cluster.map.load().replay.iter_serving_ids().any(|other_id| other_id != node_id) {
            sleep(HANDOVER_DURATION).await;
        }
    }

    async fn send_heartbeats(
        self: Arc<Self>,
        take_sample: impl Fn() -> (ReplayStatistics, ReadLoad),
    ) {
        let (cluster, mut samples) = (&self.cluster, VecDeque::from([ReplayStatistics::default()]));
        loop {
            let (start_time, (totals, load)) = (Instant::now(), take_sample());
            samples.drain(..samples.len().saturating_sub(SAMPLE_COUNT));
            samples.push_back(totals);
            let statistics = ReplayStatistics {
                hit_bytes: totals.hit_bytes - samples[0].hit_bytes,
                miss_bytes: totals.miss_bytes - samples[0].miss_bytes,
                ..totals
            };
            let heartbeat = ReplayHeartbeat {
                cluster_uid: cluster.map.load().cluster_uid,
                node_id: cluster.config.node_id,
                requires_authentication: cluster.config.is_authentication_required(),
                catalog_index: cluster.get_catalog_index(),
                is_stopping: self.is_stopping.load(Relaxed),
                report: ReplayReport { release: env!("CARGO_PKG_VERSION").into(), statistics },
                load,
            };
            // As fork work it could be delayed by load, which would take a working node out.
            let call = cluster.call_controller(TrafficClass::Production, heartbeat);
            let can_serve = is_registered(cluster) && cluster.gossip.get_view().has_majority;
            let result = if can_serve { timeout(CALL_TIMEOUT, call).await.ok() } else { None };
            self.is_connected.store(matches!(result, Some(Ok(_))), Relaxed);
            if let Some(Ok(Some(version))) = result {
                self.routed_version.fetch_min(version, Relaxed);
            }
            if let Some(Err(error)) = result
                && !error.is_retriable()
            {
                if error.is(ResponseError::InconsistentClusterId) {
                    return self.require_restart(&error.message);
                }
                return cluster.environment.stop_node(&error.message).await;
            }
            sleep_until(start_time + HEARTBEAT_INTERVAL).await;
        }
    }
}
