//! The readers' positions whose log is gone, which every node is told. The next log of that name can
//! have another leader, which would take such a position for a deliberate seek.

mod committed_offsets;
mod foreign_epochs;
mod open_positions;

use std::collections::{BTreeMap, BTreeSet};
use std::future::poll_fn;
use std::ops::RangeInclusive;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Poll, Waker};

use forklog_access::Principal;
use forklog_cluster::protocol::{
    ExchangeOpenPositions, OpenPosition, PositionChanges, PositionKey,
};
use forklog_cluster::{Cluster, RequestError, Result};
use forklog_core::{TopicId, compute_digest};
use forklog_env::Pool;
use tokio::sync::{Mutex, mpsc};

pub(crate) use self::committed_offsets::withdraw_superseded_positions;
pub(crate) use self::foreign_epochs::is_epoch_of_other_name;
use self::open_positions::copy_open_positions;
pub(crate) use self::open_positions::{ReaderPositions, SharedPositions};

const MAX_POSITIONS_PER_NODE: usize = 65_536;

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

fn select_keys(digest: u64) -> RangeInclusive<PositionKey> {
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
    /// The announcements of all nodes.
    log_ids: Mutex<BTreeMap<PositionKey, TopicId>>,
    /// The copies of all nodes' positions, whether or not their logs exist.
    copies: Mutex<BTreeMap<PositionKey, OpenPosition>>,
    new_readers: Option<mpsc::UnboundedSender<SharedPositions>>,
    /// This node's fetching connections, by client digest and announcer ID. Each is sent the logs
    /// that another connection of its client has lost.
    listeners: Mutex<BTreeMap<(u64, u64), mpsc::Sender<TopicId>>>,
    /// Incremented before and after sending to `listeners`, so it is odd during a send.
    send_sequence: AtomicU64,
}

/// A listener's receiver. Every fetch waits on it, and polling an idle channel costs cache misses,
/// so it polls only after a send on this node. See `journal/correctness-cost.md`.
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
        let (sender, new_readers) = mpsc::unbounded_channel();
        let positions = Arc::new(Self { new_readers: Some(sender), ..Self::default() });
        let task = copy_open_positions(cluster.clone(), positions.clone(), new_readers);
        cluster.environment.spawn(Pool::Background, task);
        positions
    }

    pub(crate) fn register_reader(&self, reader: ReaderPositions) -> SharedPositions {
        let reader = SharedPositions::new(reader.into());
        self.new_readers.iter().for_each(|sender| _ = sender.send(reader.clone()));
        reader
    }

    async fn change_open_positions(
        &self,
        changes: impl IntoIterator<Item = (PositionKey, Option<OpenPosition>)>,
    ) {
        let mut changes = changes.into_iter().peekable();
        if changes.peek().is_some() {
            change_table(&mut *self.copies.lock().await, changes);
        }
    }

    pub async fn exchange_open_positions(
        &self,
        request: ExchangeOpenPositions,
    ) -> Vec<(PositionKey, OpenPosition)> {
        let mut copies = self.copies.lock().await;
        change_table(&mut copies, request.changes);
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
        change_table(&mut *self.log_ids.lock().await, entries);
    }

    /// Removes a position in a log before `log_id`, and returns the ID of its announcer. It is either
    /// announced under `lost_digest`, or has a copy under `reader_digest` that `is_continued`.
    pub(crate) fn claim_position(
        &self,
        digests @ [lost_digest, reader_digest]: [u64; 2],
        log_id: TopicId,
        is_continued: impl Fn(&PositionKey, &OpenPosition) -> bool,
    ) -> Result<Option<u64>> {
        // A production thread must not wait for a fork thread.
        let mut log_ids = self.log_ids.try_lock().map_err(RequestError::not_leader)?;
        let mut copies = self.copies.try_lock().map_err(RequestError::not_leader)?;
        let lost = log_ids.range(select_keys(lost_digest)).find(|&(_, &id)| id < log_id);
        let copy =
            copies.range(select_keys(reader_digest)).find(|(key, copy)| is_continued(key, copy));
        let key = lost.map(|(key, _)| key).or(copy.map(|(key, _)| key));
        let Some(announcer_id) = key.map(|key| key.announcer_id) else { return Ok(None) };
        for key in digests.map(|digest| PositionKey { digest, announcer_id }) {
            log_ids.remove(&key);
            copies.remove(&key);
        }
        Ok(Some(announcer_id))
    }

    /// The reader's copies in logs before `log_id`. Empty while another thread has the table.
    pub(crate) fn list_earlier_copies(
        &self,
        reader_digest: u64,
        log_id: TopicId,
    ) -> Vec<PositionKey> {
        let Ok(copies) = self.copies.try_lock() else { return Vec::new() };
        let copies = copies.range(select_keys(reader_digest));
        copies.filter(|(_, copy)| copy.log_id < log_id).map(|(key, _)| *key).collect()
    }

    /// The latest log in which the reader is known to be at `offset`.
    pub(crate) async fn find_log_id(&self, reader_digest: u64, offset: i64) -> Option<TopicId> {
        let copies = self.copies.lock().await;
        let copies = copies.range(select_keys(reader_digest)).map(|(_, copy)| copy);
        copies.filter(|copy| copy.contains_offset(offset)).map(|copy| copy.log_id).max()
    }
}

#[cfg(test)]
mod tests {
    use std::task::{Context, Wake};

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
