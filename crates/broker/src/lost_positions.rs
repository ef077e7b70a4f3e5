//! The readers' positions whose log is gone, which every node is told. The next log of that name can
//! have another leader, which would take such a position for a deliberate seek.

use std::collections::{BTreeMap, BTreeSet};
use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Poll, Waker};

use forklog_cluster::protocol::{PositionChanges, PositionKey};
use forklog_cluster::{RequestError, Result};
use forklog_core::TopicId;
use tokio::sync::{Mutex, mpsc};

const MAX_POSITIONS_PER_NODE: usize = 65_536;

#[derive(Default)]
pub struct LostPositions {
    /// The announcements of all nodes.
    log_ids: Mutex<BTreeMap<PositionKey, TopicId>>,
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
        let mut log_ids = self.log_ids.lock().await;
        for (key, log_id) in entries {
            if log_id.is_some() && log_ids.len() >= MAX_POSITIONS_PER_NODE {
                // Digests are uniform, so this evicts a random position.
                let next_key = log_ids.range(key..).chain(log_ids.range(..key)).next();
                let next_key = *next_key.expect("the table is full").0;
                log_ids.remove(&next_key);
            }
            match log_id {
                Some(log_id) => log_ids.insert(key, log_id),
                None => log_ids.remove(&key),
            };
        }
    }

    /// Removes and returns an announcement of a position in a log before `log_id`.
    pub fn claim_position(&self, digest: u64, log_id: TopicId) -> Result<Option<PositionKey>> {
        // A production thread must not wait for a fork thread.
        let mut log_ids = self.log_ids.try_lock().map_err(RequestError::not_leader)?;
        let keys = PositionKey { digest, announcer_id: 0 }..=PositionKey {
            digest,
            announcer_id: u64::MAX,
        };
        Ok(log_ids.extract_if(keys, |_, id| *id < log_id).next().map(|(key, _)| key))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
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
