//! A shard as the Raft host runs it: the replicated state, and the fetches that wait on it.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use forklog_core::LazyChanges;
use forklog_core::shard::{
    SealedChunks, Shard, ShardOutput, find_topic_batches, merge_append_entries,
};
use forklog_logs::{ContinuousWatchers, FollowerToken, ShardAccess, WatchNotifier, Watchers};
use forklog_replication::{GroupId, StateMachine};
use tokio::time::Instant;

use crate::recent_appends::RecentAppends;
use crate::subscriptions::Subscriptions;

pub struct ShardMachine {
    pub shard: Shard,
    /// The segments up to this seal index have been written.
    pub durable_index: u64,
    /// That of the latest checkpoint, which may not be durable yet.
    pub seal_index: u64,
    /// The index of the entry that imported a parent's state, until it has left memory.
    pub import_index: Option<u64>,
    /// The files on disk have not been compared with this state since it was restored.
    pub is_reconciliation_due: bool,
    /// See [`StateMachine::get_deleted_index`].
    deleted_index: u64,
    /// Since the last sample of the load.
    pub applied_bytes: u64,
    pub watchers: Watchers,
    pub continuous_watchers: ContinuousWatchers,
    pub(crate) follower_token: Arc<FollowerToken>,
    pub(crate) subscriptions: Subscriptions,
    pub(crate) recent_appends: RecentAppends,
}

impl ShardMachine {
    pub(crate) fn open_access<'a>(&'a mut self, notifier: &'a WatchNotifier) -> ShardAccess<'a> {
        let Self { shard, durable_index, watchers, continuous_watchers, .. } = self;
        ShardAccess {
            shard,
            durable_index: *durable_index,
            watchers,
            continuous_watchers,
            notifier,
        }
    }
}

impl StateMachine for ShardMachine {
    type Output = ShardOutput;
    /// The seal index and the batches of a segment.
    type Files = (u64, SealedChunks);

    const REQUIRES_RECORDED_FORMATION: bool = true;

    fn restore(shard_id: GroupId, entries: BTreeMap<Bytes, Bytes>) -> io::Result<Self> {
        let shard = Shard::restore(shard_id, entries)?;
        Ok(Self {
            shard,
            durable_index: 0,
            seal_index: 0,
            import_index: None,
            is_reconciliation_due: true,
            deleted_index: 0,
            applied_bytes: 0,
            watchers: Watchers::default(),
            continuous_watchers: ContinuousWatchers::default(),
            follower_token: Arc::new(FollowerToken),
            subscriptions: Subscriptions::default(),
            recent_appends: RecentAppends::new(Instant::now()),
        })
    }

    fn apply(&mut self, index: u64, term: u64, command: &Bytes) -> ShardOutput {
        self.applied_bytes += command.len() as u64;
        let (stop_count, split_count) =
            (self.shard.get_applied_stop_count(), self.shard.get_splits().len());
        let mut last_owner_id = None;
        let output = self.shard.apply(term, command, |(log_id, batch)| {
            if batch.is_some_and(|batch| !batch.is_control())
                && last_owner_id.replace(log_id.owner_id) != Some(log_id.owner_id)
            {
                self.recent_appends.record_append(log_id.owner_id, Instant::now());
            }
            self.watchers.notify(log_id, batch, command);
            self.continuous_watchers.notify(log_id);
            self.subscriptions.record_change(log_id);
        });
        let deleted_index =
            self.shard.take_deleted_index().saturating_sub(self.shard.get_seal_offset());
        self.deleted_index = self.deleted_index.max(deleted_index.min(index));
        let has_new_split = self.shard.get_splits().len() != split_count;
        if matches!(output, ShardOutput::Imported) {
            self.durable_index += self.shard.get_seal_offset();
            (self.import_index, self.is_reconciliation_due) = (Some(index), true);
            self.recent_appends = RecentAppends::new(Instant::now());
        }
        if matches!(output, ShardOutput::TopicClosed | ShardOutput::Imported) || has_new_split {
            self.watchers.remove_all();
            self.subscriptions.record_change_of_all();
        }
        // A partition without a record has no log whose change would wake its readers.
        if self.shard.get_applied_stop_count() != stop_count || has_new_split {
            self.continuous_watchers.remove_all();
            self.subscriptions.record_change_of_all();
        }
        output
    }

    fn merge_commands<'a>(
        commands: impl Iterator<Item = &'a Bytes> + Clone,
    ) -> Option<(Bytes, Vec<usize>)> {
        merge_append_entries(commands)
    }

    fn select_output(output: &ShardOutput, range: Range<usize>) -> ShardOutput {
        output.select_results(range)
    }

    /// A fork's batches are left out: production's records would wait for their extra sync.
    fn find_blob_ranges(command: &[u8]) -> Vec<Range<usize>> {
        find_topic_batches(command)
    }

    fn take_checkpoint(&mut self, index: u64) -> (LazyChanges, Self::Files) {
        self.seal_index = index + self.shard.get_seal_offset();
        let (changes, chunks) = self.shard.take_checkpoint(self.seal_index);
        (changes, (self.seal_index, chunks))
    }

    fn encode_all_entries(&mut self) -> LazyChanges {
        Box::new(self.shard.encode_all_entries().into_iter())
    }

    fn handle_durable_checkpoint(&mut self, index: u64) {
        self.durable_index = index + self.shard.get_seal_offset();
    }

    fn release_entries(&mut self, index: u64) -> Box<dyn Send> {
        self.import_index.take_if(|import_index| *import_index <= index);
        Box::new(self.shard.evict_batches(index + self.shard.get_seal_offset()))
    }

    fn is_checkpoint_due(&self) -> bool {
        self.shard.is_checkpoint_due()
    }

    fn get_overhead_bytes(&self) -> u64 {
        self.shard.get_unsealed_log_bytes()
    }

    fn get_transient_bytes(&self) -> u64 {
        self.shard.get_staged_bytes()
    }

    fn get_deleted_index(&self) -> u64 {
        self.deleted_index
    }

    fn has_entry_with_files(&self) -> bool {
        self.import_index.is_some()
    }

    fn handle_leadership_loss(&mut self) {
        self.watchers.remove_all();
        self.continuous_watchers.remove_all();
        self.subscriptions.remove_all();
    }
}
