//! Sends a connection's announcements of lost positions, and receives those of its client.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use forklog_cluster::protocol::{
    ChangeLostPositions, OpenPosition, PositionChanges, PositionCopy, PositionKey,
    RELEASE_0_2_VERSION,
};
use forklog_cluster::{Cluster, TrafficClass};
use forklog_core::{NodeId, TopicId};
use futures::future::{RemoteHandle, join_all};
use tokio::sync::mpsc;
use tokio::time::Instant;

use crate::client::Client;
use crate::lost_positions::{
    LostLogReceiver, LostPositions, PartitionKey, ReaderPositions, SharedPositions,
    compute_client_digest,
};

const MAX_POSITIONS_PER_CONNECTION: usize = 4096;

const MAX_QUEUED_LOG_COUNT: usize = 64;
/// Libraries close a connection that has been idle for 9 minutes, and keep their positions.
const MIN_IDLE_DURATION: Duration = Duration::from_secs(300);

/// One connection's announcements.
pub(crate) struct Announcer {
    cluster: Arc<Cluster>,
    positions: Arc<LostPositions>,
    class: TrafficClass,
    pub id: u64,
    pub client_digest: u64,
    lost_log_ids: LostLogReceiver,
    /// Present once the client has had a position without an epoch.
    open_positions: Option<SharedPositions>,
    /// A position of the current response has no copy yet.
    needs_flush: bool,
    last_response_time: Instant,
    pub digests: BTreeSet<u64>,
    pub unsent_changes: Vec<(PositionKey, Option<TopicId>)>,
}

impl Announcer {
    pub fn new(client: &Client) -> Self {
        let client_digest =
            compute_client_digest(&client.principal, &client.client_id, &client.remote_address);
        let (cluster, class) = (client.access.cluster.clone(), client.get_class());
        let positions = client.broker.lost_positions.clone();
        let id = cluster.environment.generate_random_u64();
        let (listener, lost_log_ids) = mpsc::channel(MAX_QUEUED_LOG_COUNT);
        let lost_log_ids = LostLogReceiver::new(lost_log_ids);
        let task_positions = positions.clone();
        cluster.environment.spawn(class.get_worker_pool(), async move {
            task_positions.serve_listener((client_digest, id), listener).await
        });
        let (digests, unsent_changes) = (BTreeSet::new(), Vec::new());
        Self {
            cluster,
            positions,
            class,
            id,
            client_digest,
            lost_log_ids,
            open_positions: None,
            needs_flush: false,
            last_response_time: Instant::now(),
            digests,
            unsent_changes,
        }
    }

    pub async fn receive_log_id(&mut self) -> Option<TopicId> {
        self.lost_log_ids.receive_log_id(&self.positions).await
    }

    pub fn add_change(&mut self, digest: u64, log_id: Option<TopicId>) {
        self.unsent_changes.push((PositionKey { digest, announcer_id: self.id }, log_id));
    }

    pub fn set_open_position(
        &mut self,
        key: PartitionKey,
        position: Option<OpenPosition>,
        is_eager: bool,
    ) {
        if position.is_none() && self.open_positions.is_none() {
            return;
        }
        let register =
            || self.positions.register_reader(ReaderPositions::new(self.client_digest, self.id));
        let reader = self.open_positions.get_or_insert_with(register);
        self.needs_flush |= reader.lock().set_position(key, position, is_eager);
    }

    /// Sends `position` to all nodes before the current response.
    pub fn publish_refusal(&mut self, key: PositionKey, position: OpenPosition) {
        let copy = PositionCopy { position, node_id: self.cluster.config.node_id, age_hours: 0 };
        self.positions.change_copy(key, Some(copy));
        self.needs_flush = true;
    }

    /// Returns a future that the current response must wait for, if it has a position without a copy.
    pub fn flush_open_positions(&mut self) -> Option<impl Future<Output = ()> + use<>> {
        std::mem::take(&mut self.needs_flush).then(|| self.positions.flush_reader(self.id))
    }

    pub fn has_open_positions(&self) -> bool {
        self.open_positions.is_some()
    }

    pub fn record_response(&mut self) {
        if self.open_positions.is_some() {
            self.last_response_time = Instant::now();
        }
    }

    /// Call it when the client has closed the connection. After any other end, it can come back.
    pub fn withdraw_open_positions(&mut self) {
        if let Some(positions) = &self.open_positions
            && self.last_response_time.elapsed() < MIN_IDLE_DURATION
        {
            self.digests.extend(positions.lock().withdraw_positions());
            self.open_positions = None;
            drop(self.positions.flush_reader(self.id));
        }
    }

    /// Returns whether the position is new.
    pub fn add_position(&mut self, digest: u64, log_id: TopicId) -> bool {
        let is_new =
            self.digests.len() < MAX_POSITIONS_PER_CONNECTION && self.digests.insert(digest);
        if is_new {
            self.add_change(digest, Some(log_id));
        }
        is_new
    }

    pub fn send_changes(&mut self) -> Option<RemoteHandle<()>> {
        let (entries, class) = (std::mem::take(&mut self.unsent_changes), self.class);
        if entries.is_empty() || self.cluster.map.load().protocol_version < RELEASE_0_2_VERSION {
            return None;
        }
        let changes = PositionChanges { client_digest: self.client_digest, entries };
        Some(broadcast_position_changes(&self.cluster, class, changes))
    }
}

pub(crate) fn broadcast_position_changes(
    cluster: &Arc<Cluster>,
    class: TrafficClass,
    changes: PositionChanges,
) -> RemoteHandle<()> {
    let (environment, cluster) = (&cluster.environment, cluster.clone());
    environment.spawn_with_handle(class.get_worker_pool(), async move {
        let node_ids = list_receivers(&cluster, class);
        let send = |node_id| {
            cluster.call(node_id, class, ChangeLostPositions { changes: changes.clone() })
        };
        join_all(node_ids.into_iter().map(send)).await;
    })
}

/// The nodes that a client of `class` can turn to next.
fn list_receivers(cluster: &Cluster, class: TrafficClass) -> BTreeSet<NodeId> {
    let is_replay_node = cluster.config.is_replay_node();
    let mut node_ids = BTreeSet::from([cluster.config.node_id]);
    // On a storage node, a connection of the fork class may or may not be an agent's.
    for prefers_replay_nodes in [is_replay_node, is_replay_node || class == TrafficClass::Fork] {
        let routes = cluster.create_routes(prefers_replay_nodes);
        node_ids.extend(routes.list_brokers().iter().map(|broker| broker.node_id));
    }
    node_ids
}

impl Drop for Announcer {
    fn drop(&mut self) {
        // A withdrawal would also end the copies of the open positions.
        if self.open_positions.is_some() {
            self.digests.clear();
        }
        for digest in std::mem::take(&mut self.digests) {
            self.add_change(digest, None);
        }
        self.send_changes().into_iter().for_each(RemoteHandle::forget);
    }
}
