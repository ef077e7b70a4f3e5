//! Registers replay nodes, and commits which of them get clients and which partitions are hot.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use forklog_cluster::protocol::{
    ListReplayReports, RegisterReplayNode, ReplayHeartbeat, ReplayNodeRequest, ReplayReport,
    encode_error, respond, respond_now,
};
use forklog_cluster::{RequestError, Result};
use forklog_core::NodeId;
use forklog_core::catalog::{Catalog, CatalogCommand};
use forklog_core::membership::NodeState;
use forklog_core::replay::{AvailabilityDetector, HotPartitionDetector, ReplayCommand, ReplaySet};
use forklog_kafka::protocol::ResponseError;
use forklog_replication::ReplicaError;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::replica::CatalogReplica;

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// After a longer pause of this node, the heartbeats that seem to be missing may be in its sockets.
const MAX_CHECK_DELAY: Duration = Duration::from_millis(600);
/// A node that is being removed redirects its clients for this long.
const REMOVAL_DELAY_MS: u64 = 3000;

/// What one leader has observed.
#[derive(Default)]
struct Observations {
    availability: BTreeMap<NodeId, AvailabilityDetector>,
    hot_partitions: HotPartitionDetector,
    removal_start_ms: BTreeMap<NodeId, u64>,
    reports: BTreeMap<NodeId, ReplayReport>,
    /// A planned command is not in the map yet.
    is_committing: bool,
}

impl Observations {
    fn get_detector(&mut self, node_id: NodeId, now_ms: u64) -> &mut AvailabilityDetector {
        self.availability.entry(node_id).or_insert_with(|| AvailabilityDetector::new(now_ms))
    }

    fn plan_command(&mut self, set: &ReplaySet, now_ms: u64) -> Option<ReplayCommand> {
        let (serving_count, mut changes) = (set.iter_serving_ids().count(), Vec::new());
        self.removal_start_ms.retain(|node_id, _| {
            set.nodes.get(node_id).is_some_and(|node| node.state == NodeState::Removing)
        });
        for (node_id, node) in set.iter_members() {
            if node.state == NodeState::Removing
                && now_ms - *self.removal_start_ms.entry(node_id).or_insert(now_ms)
                    >= REMOVAL_DELAY_MS
            {
                return Some(ReplayCommand::FinishRemoval { node_id });
            }
            let detector = self.get_detector(node_id, now_ms);
            let is_available = detector.is_available(now_ms, node.is_available, serving_count > 0);
            changes.extend((is_available != node.is_available).then_some((node_id, is_available)));
        }
        if !changes.is_empty() {
            return Some(ReplayCommand::SetAvailability(changes));
        }
        let plan = self.hot_partitions.plan_node_counts(now_ms, serving_count, &set.hot_partitions);
        plan.map(ReplayCommand::SetHotPartitions)
    }
}

pub(crate) struct ReplayNodeMonitor {
    replica: Arc<CatalogReplica>,
    start_time: Instant,
    /// Only background threads take this lock.
    observations: Mutex<Observations>,
}

impl ReplayNodeMonitor {
    pub fn new(replica: Arc<CatalogReplica>) -> Self {
        Self { replica, start_time: Instant::now(), observations: Mutex::default() }
    }

    /// Call it with the lock held, so that the detectors' times never fall.
    fn read_clock_ms(&self) -> u64 {
        self.start_time.elapsed().as_millis() as u64
    }

    pub async fn handle_request(&self, request: ReplayNodeRequest) -> Bytes {
        match request {
            _ if !self.replica.is_leader() => encode_error(ReplicaError::NotLeader.into()),
            ReplayNodeRequest::RegisterReplayNode(request) => {
                respond(request, |request| self.register_node(request)).await
            }
            ReplayNodeRequest::ReplayHeartbeat(request) => {
                respond(request, |request| self.accept_heartbeat(request)).await
            }
            ReplayNodeRequest::ListReplayReports(request) => {
                respond_now(request, |ListReplayReports| {
                    Ok(self.observations.lock().reports.clone())
                })
            }
        }
    }

    async fn register_node(&self, request: RegisterReplayNode) -> Result<()> {
        let RegisterReplayNode { cluster_uid, node_id, addresses } = request;
        let cluster = &self.replica.cluster;
        if cluster_uid != cluster.map.load().cluster_uid {
            return Err(RequestError::refused("the controller is that of another cluster"));
        }
        if cluster.config.is_standalone() {
            return Err(RequestError::timed_out(format!(
                "node {} admits no other node until it runs with initial_nodes or seed_addresses",
                cluster.config.node_id
            )));
        }
        let command = CatalogCommand::Replay(ReplayCommand::RegisterNode { node_id, addresses });
        self.replica.commit(&command).await?.result?;
        Ok(())
    }

    /// Refuses a node whose state is not of this cluster's history.
    async fn check_history(&self, heartbeat: &ReplayHeartbeat) -> Result<()> {
        let (replica, seen_index) = (&self.replica, heartbeat.catalog_index);
        let cluster_uid = heartbeat.cluster_uid;
        let is_known = move |catalog: &Catalog| {
            catalog.get_map().cluster_uid == cluster_uid && catalog.get_index() >= seen_index
        };
        if replica.read_local(is_known).await || replica.read_confirmed(is_known).await? {
            return Ok(());
        }
        Err(RequestError::new(
            ResponseError::InconsistentClusterId,
            "the storage nodes were restored, recovered or replaced while this replay node ran",
        ))
    }

    async fn accept_heartbeat(&self, heartbeat: ReplayHeartbeat) -> Result<Option<u64>> {
        let cluster = &self.replica.cluster;
        cluster.check_replay_authentication(heartbeat.requires_authentication)?;
        self.check_history(&heartbeat).await?;
        let ReplayHeartbeat { node_id, is_stopping, report, load, .. } = heartbeat;
        if cluster.map.load().replay.iter_members().all(|(id, _)| id != node_id) {
            // The node then fetches the map, and learns of its removal.
            return Err(RequestError::timed_out(format!("node {node_id} is not a member")));
        }
        let mut observations = self.observations.lock();
        let now_ms = self.read_clock_ms();
        observations.get_detector(node_id, now_ms).record_heartbeat(now_ms, is_stopping);
        observations.hot_partitions.add_load(load);
        observations.reports.insert(node_id, report);
        let map = cluster.map.load();
        let is_available = map.replay.nodes.get(&node_id).is_some_and(|node| node.is_available);
        Ok((is_available && !observations.is_committing).then_some(map.version))
    }

    pub fn handle_disconnection(&self, peer: NodeId) {
        let detectors = &mut self.observations.lock().availability;
        detectors.entry(peer).and_modify(AvailabilityDetector::record_disconnection);
    }

    pub async fn maintain_set(self: Arc<Self>) {
        loop {
            let sleep_time = Instant::now();
            sleep(CHECK_INTERVAL).await;
            if !self.replica.is_leader() || sleep_time.elapsed() > MAX_CHECK_DELAY {
                *self.observations.lock() = Observations::default();
                continue;
            }
            let map = self.replica.cluster.map.load_full();
            let command = {
                let mut observations = self.observations.lock();
                let command = observations.plan_command(&map.replay, self.read_clock_ms());
                observations.is_committing = command.is_some();
                command
            };
            if let Some(command) = command {
                tracing::info!(?command, "changing the routing to replay nodes");
                let _ = self.replica.commit(&CatalogCommand::Replay(command)).await;
                self.observations.lock().is_committing = false;
            }
        }
    }
}
