//! Copies the positions of readers that have no epoch to all nodes, while their log still exists. The
//! reader's connection, or its node, can be gone by the time that the name is reused.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use forklog_cluster::protocol::{
    ExchangeOpenPositions, OpenPosition, PositionKey, RELEASE_0_3_VERSION,
};
use forklog_cluster::{Cluster, Result, TrafficClass};
use forklog_core::NodeId;
use forklog_env::{HashMap, Pool};
use futures::FutureExt;
use futures::future::RemoteHandle;
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::sleep;

use super::{LostPositions, MAX_POSITIONS_PER_NODE, PartitionKey, compute_reader_digest};

/// A position is copied once it has lasted that long, so a reader that keeps moving costs no traffic.
const COPY_INTERVAL: Duration = Duration::from_millis(250);
const MAX_PARTITIONS_PER_CONNECTION: usize = 4096;

struct PartitionEntry {
    digest: u64,
    position: Option<OpenPosition>,
    /// It has changed since the last interval.
    is_moving: bool,
    is_copied: bool,
}

/// One connection's positions.
pub(crate) struct ReaderPositions {
    client_digest: u64,
    announcer_id: u64,
    entries: HashMap<PartitionKey, PartitionEntry>,
    /// The entries that differ from their copies.
    changed_keys: BTreeSet<PartitionKey>,
}

pub(crate) type SharedPositions = Arc<Mutex<ReaderPositions>>;

impl ReaderPositions {
    pub fn new(client_digest: u64, announcer_id: u64) -> Self {
        let (entries, changed_keys) = Default::default();
        Self { client_digest, announcer_id, entries, changed_keys }
    }

    pub fn set_position(&mut self, key: PartitionKey, position: Option<OpenPosition>) {
        let has_room = self.entries.len() < MAX_PARTITIONS_PER_CONNECTION;
        match self.entries.get_mut(&key) {
            Some(entry) if entry.position == position => return,
            Some(entry) => (entry.position, entry.is_moving) = (position, true),
            None if position.is_none() || !has_room => return,
            None => {
                let digest = compute_reader_digest(self.client_digest, key);
                let entry = PartitionEntry { digest, position, is_moving: true, is_copied: false };
                self.entries.insert(key, entry);
            }
        }
        self.changed_keys.insert(key);
    }

    /// Ends all positions, and returns the digests of their copies.
    pub fn withdraw_positions(&mut self) -> Vec<u64> {
        self.changed_keys.extend(self.entries.keys());
        self.entries.values_mut().for_each(|entry| entry.position = None);
        self.entries.values().filter(|entry| entry.is_copied).map(|entry| entry.digest).collect()
    }

    /// Call it once in each interval.
    fn collect_changes(&mut self, changes: &mut Vec<(PositionKey, Option<OpenPosition>)>) {
        let Self { announcer_id, entries, changed_keys, .. } = self;
        changed_keys.retain(|key| {
            let entry = entries.get_mut(key).expect("a changed key has an entry");
            let is_moving = std::mem::take(&mut entry.is_moving);
            let copy = entry.position.filter(|_| !is_moving);
            if std::mem::replace(&mut entry.is_copied, copy.is_some()) || copy.is_some() {
                changes.push((
                    PositionKey { digest: entry.digest, announcer_id: *announcer_id },
                    copy,
                ));
            }
            if entry.position.is_none() {
                entries.remove(key);
                return false;
            }
            is_moving
        });
    }
}

/// The keys that a request has sent, and the peer's response.
type Exchange = (BTreeSet<PositionKey>, Result<Vec<(PositionKey, OpenPosition)>>);

#[derive(Default)]
struct Peer {
    /// The positions that have changed since the peer was last told of them.
    unsent_keys: BTreeSet<PositionKey>,
    /// This process has the positions that the peer knew, including those of its own earlier run.
    is_imported: bool,
    exchange: Option<RemoteHandle<Exchange>>,
}

impl Peer {
    async fn finish_exchange(&mut self, positions: &LostPositions) {
        let Some((keys, result)) = self.exchange.as_mut().and_then(FutureExt::now_or_never) else {
            return;
        };
        self.exchange = None;
        match result {
            Ok(entries) => {
                let changes = entries.into_iter().map(|(key, position)| (key, Some(position)));
                positions.change_open_positions(changes).await;
                self.is_imported = true;
            }
            Err(_) => self.unsent_keys.extend(keys),
        }
    }

    async fn start_exchange(
        &mut self,
        cluster: &Arc<Cluster>,
        node_id: NodeId,
        positions: &LostPositions,
    ) {
        if self.exchange.is_some() || (self.is_imported && self.unsent_keys.is_empty()) {
            return;
        }
        let (keys, cluster_handle) = (std::mem::take(&mut self.unsent_keys), cluster.clone());
        let copies = positions.copies.lock().await;
        let changes = keys.iter().map(|key| (*key, copies.get(key).copied())).collect();
        let request = ExchangeOpenPositions { changes, needs_all: !self.is_imported };
        self.exchange = Some(cluster.environment.spawn_with_handle(Pool::Background, async move {
            (keys, cluster_handle.call(node_id, TrafficClass::Production, request).await)
        }));
    }
}

/// Runs for as long as the node. `new_readers` receives each connection that has such a position.
pub(super) async fn copy_open_positions(
    cluster: Arc<Cluster>,
    positions: Arc<LostPositions>,
    mut new_readers: mpsc::UnboundedReceiver<SharedPositions>,
) {
    let (mut readers, mut peers) = (Vec::new(), BTreeMap::<NodeId, Peer>::new());
    loop {
        sleep(COPY_INTERVAL).await;
        readers.extend(std::iter::from_fn(|| new_readers.try_recv().ok()));
        let mut changes = Vec::new();
        readers.retain(|reader| {
            let is_connected = Arc::strong_count(reader) > 1;
            // A starved fork thread can hold the lock.
            let Some(mut reader) = reader.try_lock() else { return true };
            reader.collect_changes(&mut changes);
            is_connected || !reader.changed_keys.is_empty()
        });
        positions.change_open_positions(changes.iter().copied()).await;

        let (map, view) = (cluster.map.load_full(), cluster.gossip.get_view());
        if map.protocol_version < RELEASE_0_3_VERSION {
            continue;
        }
        let node_ids = map
            .topology
            .iter_members()
            .map(|(id, _)| id)
            .chain(map.replay.iter_members().map(|(id, _)| id));
        let node_ids = BTreeSet::from_iter(node_ids.filter(|&id| id != cluster.config.node_id));
        peers.retain(|node_id, _| node_ids.contains(node_id));
        for node_id in node_ids {
            let peer = peers.entry(node_id).or_default();
            peer.finish_exchange(&positions).await;
            peer.unsent_keys.extend(changes.iter().map(|(key, _)| key));
            while peer.unsent_keys.len() > MAX_POSITIONS_PER_NODE {
                peer.unsent_keys.pop_first();
            }
            if view.live_nodes.contains_key(&node_id) || map.replay.nodes.contains_key(&node_id) {
                peer.start_exchange(&cluster, node_id, &positions).await;
            }
        }
    }
}
