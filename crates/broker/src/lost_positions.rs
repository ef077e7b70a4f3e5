//! The readers' positions whose log is gone, which every node is told. The next log of that name can
//! have another leader, which would take such a position for a deliberate seek.

mod committed_offsets;
mod copy_replication;
mod foreign_epochs;
mod open_positions;
mod reader_states;

use std::collections::{BTreeMap, BTreeSet};
use std::future::poll_fn;
use std::ops::RangeInclusive;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::task::{Poll, Waker};
use std::time::Duration;

use forklog_access::Principal;
use forklog_cluster::protocol::{
    ExchangeOpenPositions, PositionChanges, PositionCopy, PositionKey, ReaderState,
};
use forklog_cluster::{Cluster, RequestError, Result};
use forklog_core::{TopicId, compute_digest};
use forklog_env::Pool;
use tokio::sync::{Mutex, mpsc, oneshot};
use tokio::time::timeout;

pub(crate) use self::committed_offsets::withdraw_superseded_positions;
use self::copy_replication::{Event, copy_open_positions};
pub(crate) use self::foreign_epochs::is_epoch_of_other_name;
pub(crate) use self::open_positions::{ReaderPositions, SharedPositions};
pub(crate) use self::reader_states::ReaderStates;

const MAX_POSITIONS_PER_NODE: usize = 65_536;
/// Equal to the retention of a group's offsets.
const MAX_AGE_HOURS: u8 = 7 * 24;
/// A request waits this long at most for other nodes to store or to report a position.
const PEER_TIMEOUT: Duration = Duration::from_millis(250);

/// The hash of a name, and a partition.
pub(crate) type PartitionKey = (u64, i32);

/// Clients with one principal, client ID and host count as one.
pub(crate) fn compute_client_digest(
    principal: &Principal,
    client_id: &str,
    remote_address: &str,
) -> u64 {
    let host = remote_address.rsplit_once(':').map(|(host, _)| host);
    u64::from_le_bytes(compute_digest(&(&*principal.name, client_id, host)))
}

/// The digest under which the nodes keep the copy of an open position.
pub(crate) fn compute_reader_digest(client_digest: u64, key: PartitionKey) -> u64 {
    u64::from_le_bytes(compute_digest(&(client_digest, key)))
}

/// The digest of a copy that holds a refused offset and the refusing log. It ends with the reader's
/// next OffsetFetch, which shows that the reader has discarded that offset.
pub(crate) fn compute_refusal_digest(reader_digest: u64) -> u64 {
    !reader_digest
}

pub(crate) fn select_keys(digest: u64) -> RangeInclusive<PositionKey> {
    PositionKey { digest, announcer_id: 0 }..=PositionKey { digest, announcer_id: u64::MAX }
}

fn change_table<T>(
    table: &mut BTreeMap<PositionKey, T>,
    changes: impl IntoIterator<Item = (PositionKey, Option<T>)>,
) {
    for (key, value) in changes {
        if value.is_some() && table.len() >= MAX_POSITIONS_PER_NODE && !table.contains_key(&key) {
            // Digests are uniform, so this evicts a random position.
            let next_key = table.range(key..).chain(table.range(..key)).next();
            let next_key = *next_key.expect("the table is full").0;
            table.remove(&next_key);
        }
        match value {
            Some(value) => table.insert(key, value),
            None => table.remove(&key),
        };
    }
}

#[derive(Default)]
pub struct LostPositions {
    /// The announcements of all nodes, each with its age in hours.
    log_ids: Mutex<BTreeMap<PositionKey, (TopicId, u8)>>,
    /// The copies of all nodes' positions, whether or not their logs exist.
    copies: Mutex<BTreeMap<PositionKey, PositionCopy>>,
    /// A peer has changed `copies` since they were last stored.
    has_unstored_copies: AtomicBool,
    events: Option<mpsc::UnboundedSender<Event>>,
    /// This node's fetching connections, by client digest and announcer ID. Each is sent the logs
    /// that another connection of its client has lost.
    listeners: Mutex<BTreeMap<(u64, u64), mpsc::Sender<TopicId>>>,
    /// Incremented before and after sending to `listeners`, so it is odd during a send.
    send_sequence: AtomicU64,
}

/// A listener's receiver. Every fetch waits on it, and polling an idle channel costs cache misses,
/// so it polls only after a send on this node. See `journal/measurements/correctness-cost.md`.
pub(crate) struct LostLogReceiver {
    log_ids: mpsc::Receiver<TopicId>,
    /// The `send_sequence` at which the channel was empty, and the waker that it then registered.
    empty_at: Option<(u64, Waker)>,
}

impl LostLogReceiver {
    pub fn new(log_ids: mpsc::Receiver<TopicId>) -> Self {
        Self { log_ids, empty_at: None }
    }

    /// `positions` serves the channel's sender. Cancel-safe.
    pub async fn receive_log_id(&mut self, positions: &LostPositions) -> Option<TopicId> {
        poll_fn(|context| {
            let sequence = positions.send_sequence.load(Ordering::SeqCst);
            if let Some((empty_sequence, waker)) = &self.empty_at
                && *empty_sequence == sequence
                && waker.will_wake(context.waker())
            {
                return Poll::Pending;
            }
            // With an exhausted task budget, `Pending` would not mean that the channel is empty.
            let poll = pin!(tokio::task::unconstrained(self.log_ids.recv())).poll(context);
            self.empty_at = (poll.is_pending() && sequence.is_multiple_of(2))
                .then(|| (sequence, context.waker().clone()));
            poll
        })
        .await
    }
}

impl LostPositions {
    pub(crate) fn start(cluster: &Arc<Cluster>) -> Arc<Self> {
        let (sender, events) = mpsc::unbounded_channel();
        let positions = Arc::new(Self { events: Some(sender), ..Self::default() });
        let task = copy_open_positions(cluster.clone(), positions.clone(), events);
        cluster.environment.spawn(Pool::Background, task);
        positions
    }

    fn send_event(&self, event: Event) {
        if let Some(sender) = &self.events {
            let _ = sender.send(event);
        }
    }

    pub(crate) fn register_reader(&self, reader: ReaderPositions) -> SharedPositions {
        let (announcer_id, reader) = (reader.announcer_id, SharedPositions::new(reader.into()));
        self.send_event(Event::AddReader(announcer_id, reader.clone()));
        reader
    }

    /// Starts to copy a reader's eager positions. The future ends once they are on this node's disk
    /// and on all peers that respond.
    pub(crate) fn flush_reader(&self, announcer_id: u64) -> impl Future<Output = ()> + use<> {
        let (sender, receiver) = oneshot::channel();
        self.send_event(Event::Flush(announcer_id, sender));
        async { _ = timeout(PEER_TIMEOUT, receiver).await }
    }

    /// Call it before the process exits.
    pub async fn store_exact_positions(&self) {
        let (sender, receiver) = oneshot::channel();
        self.send_event(Event::Stop(sender));
        let _ = timeout(PEER_TIMEOUT, receiver).await;
    }

    /// Replaces or ends a copy on all nodes.
    pub(crate) fn change_copy(&self, key: PositionKey, copy: Option<PositionCopy>) {
        self.send_event(Event::ChangeCopy(key, copy));
    }

    pub async fn get_reader_states(
        &self,
        keys: Vec<PositionKey>,
    ) -> Result<Vec<Option<ReaderState>>> {
        let (sender, receiver) = oneshot::channel();
        self.send_event(Event::GetStates(keys, sender));
        receiver.await.map_err(RequestError::not_leader)
    }

    /// Call it once an hour.
    async fn expire_positions(&self) {
        let increment_age = |age_hours: &mut u8| {
            *age_hours = age_hours.saturating_add(1);
            *age_hours <= MAX_AGE_HOURS
        };
        self.log_ids.lock().await.retain(|_, (_, age_hours)| increment_age(age_hours));
        let mut copies = self.copies.lock().await;
        self.has_unstored_copies.fetch_or(!copies.is_empty(), Ordering::SeqCst);
        copies.retain(|_, copy| increment_age(&mut copy.age_hours));
    }

    async fn change_open_positions(
        &self,
        changes: impl IntoIterator<Item = (PositionKey, Option<PositionCopy>)>,
    ) {
        let mut changes = changes.into_iter().peekable();
        if changes.peek().is_some() {
            change_table(&mut *self.copies.lock().await, changes);
            self.has_unstored_copies.store(true, Ordering::SeqCst);
        }
    }

    pub async fn exchange_open_positions(
        &self,
        request: ExchangeOpenPositions,
    ) -> Vec<(PositionKey, PositionCopy)> {
        self.change_open_positions(request.changes).await;
        let copies = self.copies.lock().await;
        copies.iter().take_while(|_| request.needs_all).map(|(key, copy)| (*key, *copy)).collect()
    }

    /// Keeps `listener` registered until its receiver is dropped.
    pub async fn serve_listener(&self, key: (u64, u64), listener: mpsc::Sender<TopicId>) {
        self.listeners.lock().await.insert(key, listener.clone());
        listener.closed().await;
        self.listeners.lock().await.remove(&key);
    }

    pub async fn apply_changes(&self, PositionChanges { client_digest, entries }: PositionChanges) {
        let lost_ids = BTreeSet::from_iter(entries.iter().filter_map(|(_, log_id)| *log_id));
        let keys = (client_digest, 0)..=(client_digest, u64::MAX);
        for (_, listener) in self.listeners.lock().await.range(keys) {
            self.send_sequence.fetch_add(1, Ordering::SeqCst);
            lost_ids.iter().for_each(|&log_id| _ = listener.try_send(log_id));
            self.send_sequence.fetch_add(1, Ordering::SeqCst);
        }
        let withdrawals = entries.iter().filter(|(_, log_id)| log_id.is_none());
        self.change_open_positions(Vec::from_iter(withdrawals.map(|(key, _)| (*key, None)))).await;
        let mut log_ids = self.log_ids.lock().await;
        change_table(
            &mut log_ids,
            entries.into_iter().map(|(key, log_id)| (key, log_id.map(|id| (id, 0)))),
        );
    }

    pub(crate) fn find_copy(&self, key: PositionKey) -> Result<Option<PositionCopy>> {
        // A production thread must not wait for a fork thread.
        Ok(self.copies.try_lock().map_err(RequestError::not_leader)?.get(&key).copied())
    }

    /// Removes a position that is announced under `digest` in a log before `log_id`, and returns the
    /// ID of its announcer.
    pub(crate) fn claim_position(&self, digest: u64, log_id: TopicId) -> Result<Option<u64>> {
        // A production thread must not wait for a fork thread.
        let mut log_ids = self.log_ids.try_lock().map_err(RequestError::not_leader)?;
        let entry = log_ids.extract_if(select_keys(digest), |_, (id, _)| *id < log_id).next();
        Ok(entry.map(|(key, _)| key.announcer_id))
    }
}

#[cfg(test)]
mod tests {
    use std::task::{Context, Wake};

    use forklog_cluster::protocol::OpenPosition;
    use futures::FutureExt;

    use super::*;

    #[derive(Default)]
    struct WakeCounter(AtomicU64);

    impl Wake for WakeCounter {
        fn wake(self: Arc<Self>) {
            self.0.fetch_add(1, Ordering::SeqCst);
        }
    }

    #[test]
    fn copies_and_announcements_expire_after_the_maximum_age() {
        let (positions, key) =
            (LostPositions::default(), PositionKey { digest: 1, announcer_id: 1 });
        let position = OpenPosition { log_id: 3, min_offset: 0, max_offset: 5, fork_origin: None };
        positions
            .copies
            .try_lock()
            .unwrap()
            .insert(key, PositionCopy { position, node_id: 1, age_hours: 0 });
        positions.log_ids.try_lock().unwrap().insert(key, (3, 0));
        for age_hours in 1..=MAX_AGE_HOURS + 1 {
            positions.expire_positions().now_or_never().unwrap();
            let counts = [
                positions.copies.try_lock().unwrap().len(),
                positions.log_ids.try_lock().unwrap().len(),
            ];
            assert_eq!(counts, [usize::from(age_hours <= MAX_AGE_HOURS); 2]);
        }
    }

    #[test]
    fn idle_receiver_wakes_its_latest_task_and_returns_each_log_id() {
        let (positions, (sender, log_ids)) = (LostPositions::default(), mpsc::channel(4));
        positions.listeners.try_lock().unwrap().insert((7, 0), sender);
        let mut receiver = LostLogReceiver::new(log_ids);
        let mut poll_receiver = |task: &Arc<WakeCounter>| {
            let waker = Waker::from(task.clone());
            pin!(receiver.receive_log_id(&positions)).poll(&mut Context::from_waker(&waker))
        };
        let tasks: [Arc<WakeCounter>; 2] = Default::default();
        for round in 1..=2 {
            for task_index in [0, 0, 1, 1] {
                assert_eq!(poll_receiver(&tasks[task_index]), Poll::Pending);
            }
            let key = PositionKey { digest: 1, announcer_id: 1 };
            let entries = vec![(key, Some(3)), (key, Some(4))];
            let changes = PositionChanges { client_digest: 7, entries };
            positions.apply_changes(changes).now_or_never().unwrap();
            assert_eq!(tasks.each_ref().map(|task| task.0.load(Ordering::SeqCst)), [0, round]);
            for expected in [Poll::Ready(Some(3)), Poll::Ready(Some(4)), Poll::Pending] {
                assert_eq!(poll_receiver(&tasks[1]), expected);
            }
        }
    }
}
