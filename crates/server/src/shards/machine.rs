//! A shard as the Raft host runs it: the replicated state, and the fetches that wait on it.

use std::collections::BTreeMap;
use std::io;

use bytes::Bytes;
use forklog_core::shard::{SealedChunks, Shard, ShardOutput};
use forklog_core::{Change, LogId};
use forklog_env::HashMap;
use forklog_replication::{GroupId, StateMachine};
use tokio::sync::mpsc;

/// Tells a fetch session, once, that a log may have changed.
pub(crate) struct Watcher {
    pub sender: mpsc::UnboundedSender<u32>,
    pub slot_index: u32,
}

impl Watcher {
    fn notify(self) {
        let _ = self.sender.send(self.slot_index);
    }
}

pub(crate) struct ShardMachine {
    pub shard: Shard,
    /// The segments up to this seal index have been written.
    pub durable_index: u64,
    /// The files on disk have not been compared with this state since it was restored.
    pub is_reconciliation_due: bool,
    watchers: HashMap<LogId, Vec<Watcher>>,
}

impl ShardMachine {
    /// The watcher is notified before the next append to the log is acknowledged, or when this
    /// replica loses leadership.
    pub fn add_watcher(&mut self, log_id: LogId, watcher: Watcher) {
        self.watchers.entry(log_id).or_default().push(watcher);
    }

    pub fn remove_closed_watchers(&mut self) {
        self.watchers.retain(|_, watchers| {
            watchers.retain(|watcher| !watcher.sender.is_closed());
            !watchers.is_empty()
        });
    }

    fn notify_all_watchers(&mut self) {
        self.watchers.drain().flat_map(|(_, watchers)| watchers).for_each(Watcher::notify);
    }
}

impl StateMachine for ShardMachine {
    type Output = ShardOutput;
    type Files = SealedChunks;

    fn restore(shard_id: GroupId, entries: BTreeMap<Bytes, Bytes>) -> io::Result<Self> {
        let shard = Shard::restore(shard_id, entries)?;
        Ok(Self {
            shard,
            durable_index: 0,
            is_reconciliation_due: true,
            watchers: HashMap::default(),
        })
    }

    fn apply(&mut self, _index: u64, term: u64, command: &Bytes) -> ShardOutput {
        let output = self.shard.apply(term, command, |log_id| {
            if let Some(watchers) = self.watchers.get_mut(&log_id) {
                watchers.drain(..).for_each(Watcher::notify);
            }
        });
        if matches!(output, ShardOutput::TopicClosed) {
            self.notify_all_watchers();
        }
        output
    }

    fn take_checkpoint(&mut self, index: u64) -> (Vec<Change>, SealedChunks) {
        self.shard.take_checkpoint(index)
    }

    fn handle_durable_checkpoint(&mut self, index: u64) {
        self.durable_index = index;
    }

    fn release_entries(&mut self, index: u64) {
        self.shard.evict_batches(index);
    }

    fn handle_leadership_loss(&mut self) {
        self.notify_all_watchers();
    }
}
