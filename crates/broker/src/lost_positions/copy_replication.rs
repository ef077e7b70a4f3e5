//! The task that sends the copies of this node's readers' positions to all peers, and stores all
//! copies in the node's data directory.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use forklog_cluster::protocol::{
    ExchangeOpenPositions, PositionCopy, PositionKey, RELEASE_0_3_VERSION, ReaderState,
};
use forklog_cluster::{
    Cluster, RequestError, Result, TrafficClass, load_position_copies, store_position_copies,
};
use forklog_core::NodeId;
use forklog_env::Pool;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, timeout_at};

use super::open_positions::{CopyChange, SharedPositions};
use super::reader_states::withdraw_resumed_copies;
use super::{LostPositions, MAX_POSITIONS_PER_NODE, PEER_TIMEOUT, change_table};

const COPY_INTERVAL: Duration = Duration::from_millis(250);
const AGING_INTERVAL: Duration = Duration::from_secs(3600);
/// The file is written whole. This delay limits its writes to about 8 MB/s.
const STORE_DELAY_PER_COPY: Duration = Duration::from_micros(5);

type Copies = Vec<(PositionKey, PositionCopy)>;

pub(super) enum Event {
    AddReader(u64, SharedPositions),
    /// Answered once all responsive replicas have the copies of the reader with this announcer ID.
    Flush(u64, oneshot::Sender<()>),
    /// Like `Flush`, for the exact positions of all readers.
    Stop(oneshot::Sender<()>),
    ChangeCopy(PositionKey, Option<PositionCopy>),
    GetStates(Vec<PositionKey>, oneshot::Sender<Vec<Option<ReaderState>>>),
    FinishExchange(NodeId, Result<Copies>),
}

struct Exchange {
    keys: BTreeSet<PositionKey>,
    round: u64,
    start_time: Instant,
}

/// A peer or, under this node's ID, its file.
#[derive(Default)]
struct Replica {
    /// The copies that have changed since the replica was last sent them.
    unsent_keys: BTreeSet<PositionKey>,
    /// This process has imported the peer's copies, or the file has those that peers have sent.
    is_synchronized: bool,
    /// It is live, and no exchange has failed in this interval.
    is_available: bool,
    exchange: Option<Exchange>,
    /// It has all changes up to this round.
    confirmed_round: u64,
}

impl Replica {
    fn is_responsive(&self) -> bool {
        let exchange = self.exchange.as_ref();
        self.is_available
            && exchange.is_none_or(|exchange| exchange.start_time.elapsed() < PEER_TIMEOUT)
    }
}

struct Replicator {
    cluster: Arc<Cluster>,
    positions: Arc<LostPositions>,
    /// By announcer ID.
    readers: BTreeMap<u64, SharedPositions>,
    replicas: BTreeMap<NodeId, Replica>,
    /// Incremented for each event and interval.
    round: u64,
    /// By round.
    waiters: BTreeMap<u64, oneshot::Sender<()>>,
}

fn is_connected(reader: &SharedPositions) -> bool {
    Arc::strong_count(reader) > 1
}

impl Replicator {
    async fn publish_changes(&mut self, changes: Vec<(PositionKey, Option<PositionCopy>)>) {
        if changes.is_empty() {
            return;
        }
        for replica in self.replicas.values_mut() {
            replica.unsent_keys.extend(changes.iter().map(|(key, _)| key));
            while replica.unsent_keys.len() > MAX_POSITIONS_PER_NODE {
                replica.unsent_keys.pop_first();
            }
        }
        change_table(&mut *self.positions.copies.lock().await, changes);
    }

    async fn publish_reader_changes(&mut self, changes: Vec<CopyChange>) {
        let first_changes = changes.iter().filter(|change| change.is_first);
        let first_positions =
            Vec::from_iter(first_changes.filter_map(|change| Some((change.key, change.position?))));
        let node_id = self.cluster.config.node_id;
        let create_copy = |position| PositionCopy { position, node_id, age_hours: 0 };
        let copies =
            changes.into_iter().map(|change| (change.key, change.position.map(create_copy)));
        self.publish_changes(copies.collect()).await;
        if !first_positions.is_empty() {
            let task = withdraw_resumed_copies(
                self.cluster.clone(),
                self.positions.clone(),
                first_positions,
            );
            self.cluster.environment.spawn(Pool::Background, task);
        }
    }

    /// A reader's copies become exact when its connection has ended, or if `is_stopping`.
    async fn scan_readers(&mut self, is_stopping: bool) {
        let mut changes = Vec::new();
        self.readers.retain(|_, reader| {
            let is_connected = is_connected(reader);
            // A starved fork thread can hold the lock.
            let Some(mut reader) = reader.try_lock() else { return true };
            reader.collect_changes(true, &mut changes);
            if is_stopping || !is_connected {
                // The positions that were still moving are final.
                reader.collect_changes(true, &mut changes);
            }
            is_connected
        });
        self.publish_reader_changes(changes).await;
    }

    async fn get_states(&self, keys: Vec<PositionKey>) -> Vec<Option<ReaderState>> {
        let copies = self.positions.copies.lock().await;
        let get_state = |key: PositionKey| {
            let reader = self.readers.get(&key.announcer_id);
            let mut copy = *copies.get(&key)?;
            if let Some(reader) = reader.and_then(|reader| reader.try_lock()) {
                let mut position = reader.find_position(key.digest)?;
                // Another node can have shrunk a copy that is current.
                if (position.log_id, position.max_offset)
                    == (copy.position.log_id, copy.position.max_offset)
                {
                    position.min_offset = position.min_offset.max(copy.position.min_offset);
                }
                copy.position = position;
            }
            Some(ReaderState { copy, is_connected: reader.is_some_and(is_connected) })
        };
        keys.into_iter().map(get_state).collect()
    }

    async fn handle_event(&mut self, event: Event) {
        match event {
            Event::AddReader(announcer_id, reader) => {
                drop(self.readers.insert(announcer_id, reader))
            }
            Event::Flush(announcer_id, waiter) => {
                let mut changes = Vec::new();
                if let Some(mut reader) =
                    self.readers.get(&announcer_id).and_then(|reader| reader.try_lock())
                {
                    reader.collect_changes(false, &mut changes);
                }
                self.update_replicas();
                self.publish_reader_changes(changes).await;
                self.waiters.insert(self.round, waiter);
            }
            Event::Stop(waiter) => {
                self.update_replicas();
                self.scan_readers(true).await;
                self.waiters.insert(self.round, waiter);
            }
            Event::ChangeCopy(key, copy) => self.publish_changes(vec![(key, copy)]).await,
            Event::GetStates(keys, sender) => drop(sender.send(self.get_states(keys).await)),
            Event::FinishExchange(node_id, result) => self.finish_exchange(node_id, result).await,
        }
    }

    async fn finish_exchange(&mut self, node_id: NodeId, result: Result<Copies>) {
        let Some(replica) = self.replicas.get_mut(&node_id) else { return };
        let Some(exchange) = replica.exchange.take() else { return };
        let Ok(mut imported) = result else {
            replica.unsent_keys.extend(exchange.keys);
            replica.is_available = false;
            return;
        };
        (replica.is_synchronized, replica.confirmed_round) = (true, exchange.round);
        if !imported.is_empty() {
            let copies = self.positions.copies.lock().await;
            imported.retain(|(key, copy)| copy.node_id == node_id || !copies.contains_key(key));
        }
        let changes = Vec::from_iter(imported.into_iter().map(|(key, copy)| (key, Some(copy))));
        self.positions.change_open_positions(changes).await;
    }

    fn update_replicas(&mut self) {
        let (map, view) = (self.cluster.map.load(), self.cluster.gossip.get_view());
        if map.protocol_version < RELEASE_0_3_VERSION {
            return;
        }
        let own_id = self.cluster.config.node_id;
        let storage_ids = map.topology.iter_members().map(|(id, _)| id);
        let node_ids =
            BTreeSet::from_iter(storage_ids.chain(map.replay.iter_members().map(|(id, _)| id)));
        self.replicas.retain(|node_id, _| node_ids.contains(node_id));
        for node_id in node_ids {
            let replica = self.replicas.entry(node_id).or_default();
            replica.is_available = node_id == own_id
                || view.live_nodes.contains_key(&node_id)
                || map.replay.nodes.contains_key(&node_id);
            if node_id == own_id && replica.exchange.is_none() {
                replica.is_synchronized &=
                    !self.positions.has_unstored_copies.swap(false, Ordering::SeqCst);
            }
        }
    }

    fn start_exchanges(&mut self) {
        for (&node_id, replica) in
            self.replicas.iter_mut().filter(|(_, replica)| replica.exchange.is_none())
        {
            if replica.is_synchronized && replica.unsent_keys.is_empty() {
                replica.confirmed_round = self.round;
            } else if replica.is_available {
                let (keys, needs_all) =
                    (std::mem::take(&mut replica.unsent_keys), !replica.is_synchronized);
                replica.exchange = Some(Exchange {
                    keys: keys.clone(),
                    round: self.round,
                    start_time: Instant::now(),
                });
                let (cluster, positions) = (self.cluster.clone(), self.positions.clone());
                self.cluster.environment.spawn(Pool::Background, async move {
                    let result =
                        exchange_copies(&cluster, &positions, node_id, keys, needs_all).await;
                    positions.send_event(Event::FinishExchange(node_id, result));
                });
            }
        }
    }

    fn answer_waiters(&mut self) {
        let replicas = self.replicas.values().filter(|replica| replica.is_responsive());
        let round = replicas.map(|replica| replica.confirmed_round).min().unwrap_or(self.round);
        self.waiters.extract_if(..=round, |_, _| true).for_each(|(_, waiter)| _ = waiter.send(()));
    }

    /// Resets the age of the copies whose connection is open.
    async fn renew_copies(&mut self) {
        let mut copies = self.positions.copies.lock().await.clone();
        copies.retain(|key, _| self.readers.contains_key(&key.announcer_id));
        let renew_copy = |(key, copy)| (key, Some(PositionCopy { age_hours: 0, ..copy }));
        self.publish_changes(copies.into_iter().map(renew_copy).collect()).await;
    }
}

async fn exchange_copies(
    cluster: &Cluster,
    positions: &LostPositions,
    node_id: NodeId,
    keys: BTreeSet<PositionKey>,
    needs_all: bool,
) -> Result<Copies> {
    if node_id == cluster.config.node_id {
        let copies = positions.copies.lock().await.clone();
        sleep(STORE_DELAY_PER_COPY * copies.len() as u32).await;
        store_position_copies(&cluster.environment, &cluster.config, &copies)
            .await
            .map_err(RequestError::not_leader)?;
        return Ok(Vec::new());
    }
    let copies = positions.copies.lock().await;
    let changes = keys.into_iter().map(|key| (key, copies.get(&key).copied())).collect();
    drop(copies);
    cluster
        .call(node_id, TrafficClass::Production, ExchangeOpenPositions { changes, needs_all })
        .await
}

/// Runs for as long as the node.
pub(super) async fn copy_open_positions(
    cluster: Arc<Cluster>,
    positions: Arc<LostPositions>,
    mut events: mpsc::UnboundedReceiver<Event>,
) {
    {
        // Fetches wait for the lock until the file is loaded.
        let mut copies = positions.copies.lock().await;
        copies.extend(load_position_copies(&cluster.environment, &cluster.config).await);
    }
    let (readers, waiters) = Default::default();
    let file = Replica { is_synchronized: true, ..Replica::default() };
    let replicas = [(cluster.config.node_id, file)].into();
    let mut replicator = Replicator { cluster, positions, readers, replicas, round: 0, waiters };
    let (mut scan_time, mut aging_time) = (Instant::now(), Instant::now() + AGING_INTERVAL);
    loop {
        replicator.round += 1;
        if let Ok(Some(event)) = timeout_at(scan_time, events.recv()).await {
            replicator.handle_event(event).await;
        }
        let now = Instant::now();
        if now >= scan_time {
            scan_time = now + COPY_INTERVAL;
            replicator.update_replicas();
            replicator.scan_readers(false).await;
        }
        if now >= aging_time {
            aging_time = now + AGING_INTERVAL;
            replicator.positions.expire_positions().await;
            replicator.renew_copies().await;
        }
        replicator.start_exchanges();
        replicator.answer_waiters();
    }
}
