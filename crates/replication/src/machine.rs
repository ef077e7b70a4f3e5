//! What the host requires of a replicated state machine.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use async_trait::async_trait;
use bytes::Bytes;
use forklog_core::LazyChanges;
pub use forklog_core::NodeId;
use forklog_storage::Blob;

use crate::Host;

pub type GroupId = u32;

/// Returns the command that a new leader appends before any proposal of its term.
pub type LeaderCommandSource = std::sync::Arc<dyn Fn() -> Option<Bytes> + Send + Sync>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReplicaError {
    /// The request was refused and has no effect.
    #[error("this node does not lead the group")]
    NotLeader,
    /// The proposal may still commit under another leader.
    #[error("leadership was lost before the commit; the outcome is unknown")]
    OutcomeUnknown,
    /// See [`Replicas::is_backlogged`](crate::Replicas::is_backlogged).
    #[error("the replicas cannot keep up with appends; retry")]
    Backlogged,
}

/// A deterministic state machine whose checkpoint is a key-value map.
pub trait StateMachine: Sized + Send + Sync + 'static {
    type Output: Send + 'static;
    /// Data that must be on disk before the checkpoint that refers to it.
    type Files: Send + Sync + 'static;

    /// Whether a leader serves only once its assignment shows that the group has formed. Until then,
    /// erased replicas would start the group again. It is false for the group that stores assignments.
    const REQUIRES_RECORDED_FORMATION: bool = false;

    /// Builds the state from a checkpoint, which is empty for a new group.
    fn restore(group_id: GroupId, entries: BTreeMap<Bytes, Bytes>) -> io::Result<Self>;

    fn apply(&mut self, index: u64, term: u64, command: &Bytes) -> Self::Output;

    /// Returns one command with the effect of two or more of the leading `commands`, and the length
    /// of the part of its output that each of them gets.
    fn merge_commands<'a>(
        _commands: impl Iterator<Item = &'a Bytes> + Clone,
    ) -> Option<(Bytes, Vec<usize>)> {
        None
    }

    /// Returns a part of the output of a command from [`Self::merge_commands`].
    fn select_output(_output: &Self::Output, range: Range<usize>) -> Self::Output {
        unreachable!("no command was merged, so none has the output range {range:?}")
    }

    /// Returns the ascending, disjoint ranges of `command` that [`GroupFiles::write_files`] would
    /// write again, and can refer to instead if they are blobs.
    fn find_blob_ranges(_command: &[u8]) -> Vec<Range<usize>> {
        Vec::new()
    }

    /// Returns what changed since the last call. All replicas call it at the same `index`.
    fn take_checkpoint(&mut self, index: u64) -> (LazyChanges, Self::Files);

    /// Returns all entries of the checkpoint that was just taken.
    fn encode_all_entries(&mut self) -> LazyChanges;

    /// The checkpoint at `index` and its files are durable.
    fn handle_durable_checkpoint(&mut self, _index: u64) {}

    /// The entries up to `index`, a durable checkpoint, left memory. Drop references to them.
    /// The result is dropped on a background thread.
    fn release_entries(&mut self, _index: u64) -> Box<dyn Send> {
        Box::new(())
    }

    /// Whether so much has changed that a later checkpoint would take too long.
    fn is_checkpoint_due(&self) -> bool {
        false
    }

    /// The memory beside the applied entries that a checkpoint would free. It counts like them.
    fn get_overhead_bytes(&self) -> u64 {
        0
    }

    /// The applied bytes that a checkpoint would discard. Without memory pressure, they delay it.
    fn get_transient_bytes(&self) -> u64 {
        0
    }

    /// No entry after this index has data that was deleted since the state was restored.
    fn get_deleted_index(&self) -> u64 {
        0
    }

    /// Whether an entry that [`Self::release_entries`] has not released refers to files that it does
    /// not hold. It leaves memory with its checkpoint, so that a new replica copies those files.
    fn has_entry_with_files(&self) -> bool {
        false
    }

    fn handle_leadership_loss(&mut self) {}
}

/// Stores and transfers the files that checkpoints refer to.
#[async_trait]
pub trait GroupFiles<M: StateMachine>: Send + Sync + 'static {
    /// Unless `is_urgent`, no later checkpoint waits and there is no memory pressure.
    async fn write_files(
        &self,
        group_id: GroupId,
        index: u64,
        files: &M::Files,
        blobs: &[Blob],
        is_urgent: bool,
    ) -> io::Result<()>;

    /// Returns the result of [`crate::Host::read_snapshot`] on the node `source`.
    async fn fetch_snapshot(&self, source: NodeId, group_id: GroupId) -> io::Result<Bytes>;

    /// Copies from `source` the files that `machine` refers to and this node lacks.
    /// `durable_index` is that of the checkpoint that `machine` replaces.
    async fn fetch_files(
        &self,
        host: &Host<M>,
        source: NodeId,
        group_id: GroupId,
        machine: &M,
        durable_index: u64,
    ) -> io::Result<()>;

    /// Precedes [`Self::fetch_files`]. If space is scarce, it frees what `machine` shows to be
    /// deleted, except in the files of `logged_indexes`, whose blobs the WAL can still need.
    async fn free_deleted_files(
        &self,
        _: &Host<M>,
        _: GroupId,
        _machine: &M,
        _logged_indexes: Range<u64>,
    ) {
    }

    /// Deletes all files of a group of which this node has no replica.
    async fn remove_files(&self, group_id: GroupId) -> io::Result<()>;
}
