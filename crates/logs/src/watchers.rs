//! Tells fetch sessions about appends. A production session that keeps up is sent each batch, so
//! that delivery needs no call to the Raft host.

use std::sync::atomic::{AtomicIsize, AtomicUsize, Ordering};
use std::sync::{Arc, Weak};

use forklog_core::LogId;
use forklog_env::IndexMap;
use forklog_kafka::records::StoredBatch;
use tokio::sync::mpsc;

use crate::watcher_sweep::SweepCursor;

/// Bounds the entries that the batches in a session's queue keep in memory.
const MAX_QUEUED_BYTES: isize = 2 << 20;

pub struct LogChange {
    pub slot_index: u32,
    pub log_id: LogId,
    /// Without a batch, the watcher is gone and the log must be read again.
    pub batch: Option<StoredBatch>,
    /// The size of the entry that `batch` is a slice of, or 0 if the previous change has counted it.
    entry_size: isize,
}

/// One session's side of its watchers.
pub struct Subscriber {
    sender: mpsc::UnboundedSender<LogChange>,
    queued_bytes: AtomicIsize,
    /// That of the entry of the latest change.
    entry_address: AtomicUsize,
}

impl Subscriber {
    pub fn new() -> (Arc<Self>, mpsc::UnboundedReceiver<LogChange>) {
        let (sender, receiver) = mpsc::unbounded_channel();
        let (queued_bytes, entry_address) = Default::default();
        (Arc::new(Self { sender, queued_bytes, entry_address }), receiver)
    }

    /// Call it for each change that the session receives.
    pub fn release_change(&self, change: &LogChange) {
        self.queued_bytes.fetch_sub(change.entry_size, Ordering::Relaxed);
    }
}

#[derive(Clone)]
pub struct Watcher {
    pub subscriber: Arc<Subscriber>,
    pub slot_index: u32,
    /// The slot cancels the watcher by dropping this token.
    pub token: Weak<()>,
    /// Otherwise it is notified once. Fork readers must not extend the life of cached batches.
    pub is_sent_batches: bool,
}

impl Watcher {
    /// Returns whether the watcher stays.
    pub fn notify(&self, log_id: LogId, batch: Option<&StoredBatch>, entry: &[u8]) -> bool {
        if self.is_cancelled() {
            return false;
        }
        let Subscriber { sender, queued_bytes, entry_address } = &*self.subscriber;
        let has_capacity = queued_bytes.load(Ordering::Relaxed) < MAX_QUEUED_BYTES;
        let batch = batch.filter(|_| self.is_sent_batches && has_capacity).cloned();
        let address = entry.as_ptr().addr();
        let is_counted = entry_address.swap(address, Ordering::Relaxed) == address;
        let (is_kept, entry_size) =
            (batch.is_some(), if is_counted { 0 } else { entry.len() as isize });
        queued_bytes.fetch_add(entry_size, Ordering::Relaxed);
        let _ = sender.send(LogChange { slot_index: self.slot_index, log_id, batch, entry_size });
        is_kept
    }

    pub(crate) fn is_cancelled(&self) -> bool {
        self.token.strong_count() == 0
    }
}

/// A watcher is notified before an append to its log is acknowledged, when the log's start moves,
/// and when this replica loses leadership.
#[derive(Default)]
pub struct Watchers {
    logs: IndexMap<LogId, Vec<Watcher>>,
    sweep_cursor: SweepCursor,
}

impl Watchers {
    pub fn add(&mut self, log_id: LogId, watcher: Watcher) {
        self.logs.entry(log_id).or_default().push(watcher);
    }

    pub fn is_watched(&self, log_id: LogId) -> bool {
        self.logs
            .get(&log_id)
            .is_some_and(|watchers| watchers.iter().rev().any(|w| !w.is_cancelled()))
    }

    /// Does bounded work. Call it until it returns false.
    #[must_use]
    pub fn sweep_page(&mut self) -> bool {
        self.sweep_cursor.sweep_page(&mut self.logs, |watchers| watchers, Watcher::is_cancelled)
    }

    pub fn notify(&mut self, log_id: LogId, batch: Option<&StoredBatch>, entry: &[u8]) {
        if let Some(watchers) = self.logs.get_mut(&log_id) {
            watchers.retain(|watcher| watcher.notify(log_id, batch, entry));
        }
    }

    pub fn remove_all(&mut self) {
        for (log_id, mut watchers) in self.logs.drain(..) {
            watchers.retain(|watcher| watcher.notify(log_id, None, &[]));
        }
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;

    #[test]
    fn queue_limit_counts_each_entry_once() {
        let ((subscriber, _changes), token) = (Subscriber::new(), Arc::new(()));
        let watcher = Watcher {
            subscriber,
            slot_index: 0,
            token: Arc::downgrade(&token),
            is_sent_batches: true,
        };
        let entries = [0, 1].map(|byte| Bytes::from(vec![byte; MAX_QUEUED_BYTES as usize / 2]));
        let push_batch = |entry: &Bytes| {
            let batch = StoredBatch { base_offset: 0, leader_epoch: 0, bytes: entry.slice(..100) };
            watcher.notify(LogId { owner_id: 1, partition: 0 }, Some(&batch), entry)
        };
        let are_pushed = [0, 0, 0, 1, 1].map(|index| push_batch(&entries[index]));
        assert_eq!(are_pushed, [true, true, true, true, false]);
    }
}
