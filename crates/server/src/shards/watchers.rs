//! Tells fetch sessions about appends. A production session that keeps up is sent each batch, so
//! that delivery needs no call to the Raft host.

use std::sync::Arc;
use std::sync::atomic::{AtomicIsize, Ordering};

use forklog_core::LogId;
use forklog_env::HashMap;
use forklog_kafka::records::StoredBatch;
use tokio::sync::mpsc;

/// Batches that were sent to a session and that it has not taken yet.
const MAX_QUEUED_BYTES: isize = 512 << 10;

pub(crate) struct LogChange {
    pub slot_index: u32,
    pub log_id: LogId,
    /// Without a batch, the watcher is gone and the log must be read again.
    pub batch: Option<StoredBatch>,
}

/// One session's side of its watchers.
pub(crate) struct Subscriber {
    sender: mpsc::UnboundedSender<LogChange>,
    queued_bytes: AtomicIsize,
}

impl Subscriber {
    pub fn new() -> (Arc<Self>, mpsc::UnboundedReceiver<LogChange>) {
        let (sender, receiver) = mpsc::unbounded_channel();
        (Arc::new(Self { sender, queued_bytes: AtomicIsize::new(0) }), receiver)
    }

    /// Call it for each batch that the session receives.
    pub fn release_batch(&self, batch: &StoredBatch) {
        self.queued_bytes.fetch_sub(batch.bytes.len() as isize, Ordering::Relaxed);
    }
}

pub(crate) struct Watcher {
    pub subscriber: Arc<Subscriber>,
    pub slot_index: u32,
    /// Otherwise it is notified once. Fork readers must not extend the life of cached batches.
    pub is_sent_batches: bool,
}

impl Watcher {
    /// Returns whether the watcher stays.
    fn notify(&self, log_id: LogId, batch: Option<&StoredBatch>) -> bool {
        let Subscriber { sender, queued_bytes } = &*self.subscriber;
        let batch = batch.filter(|_| {
            self.is_sent_batches && queued_bytes.load(Ordering::Relaxed) < MAX_QUEUED_BYTES
        });
        queued_bytes
            .fetch_add(batch.map_or(0, |batch| batch.bytes.len() as isize), Ordering::Relaxed);
        sender
            .send(LogChange { slot_index: self.slot_index, log_id, batch: batch.cloned() })
            .is_ok()
            && batch.is_some()
    }
}

/// A watcher is notified before an append to its log is acknowledged, when the log's start moves,
/// and when this replica loses leadership.
#[derive(Default)]
pub(crate) struct Watchers(HashMap<LogId, Vec<Watcher>>);

impl Watchers {
    pub fn add(&mut self, log_id: LogId, watcher: Watcher) {
        self.0.entry(log_id).or_default().push(watcher);
    }

    pub fn remove_closed(&mut self) {
        self.0.retain(|_, watchers| {
            watchers.retain(|watcher| !watcher.subscriber.sender.is_closed());
            !watchers.is_empty()
        });
    }

    pub(super) fn notify(&mut self, log_id: LogId, batch: Option<&StoredBatch>) {
        if let Some(watchers) = self.0.get_mut(&log_id) {
            watchers.retain(|watcher| watcher.notify(log_id, batch));
        }
    }

    pub(super) fn remove_all(&mut self) {
        for (log_id, mut watchers) in self.0.drain() {
            watchers.retain(|watcher| watcher.notify(log_id, None));
        }
    }
}
