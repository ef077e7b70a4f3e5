//! Whether a replica's WAL records hold deleted data, and the checkpoints that release them.

use std::time::Duration;

use tokio::time::Instant;

use super::Replica;
use crate::StateMachine;

/// A group that takes no checkpoint within this time probably has no quorum, or no disk space.
const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct ErasureProgress {
    /// The durable checkpoint's index when the last erasure started.
    erased_index: Option<u64>,
    /// Since when an erasure waits for the next checkpoint.
    pub request_time: Option<Instant>,
}

impl<M: StateMachine> Replica<M> {
    /// It is true after a start or a snapshot, since earlier deletions are then unknown.
    pub(crate) fn needs_erasure(&self) -> bool {
        Some(self.machine.get_deleted_index()) > self.checkpoints.erasure.erased_index
    }

    pub(crate) fn start_erasure(&mut self) {
        let index = self.checkpoints.durable.index.max(self.machine.get_deleted_index());
        self.checkpoints.erasure =
            ErasureProgress { erased_index: Some(index), request_time: None };
    }

    pub(crate) fn has_unflushed_deleted_data(&self) -> bool {
        self.machine.get_deleted_index() > self.checkpoints.durable.index
    }

    /// No erasure in progress covers the copies of the entries after the durable checkpoint.
    pub(super) fn handle_copied_entries(&mut self) {
        let erased_index = &mut self.checkpoints.erasure.erased_index;
        *erased_index = (*erased_index).min(Some(self.checkpoints.durable.index));
    }

    /// Asks the leader for a checkpoint of the applied entries. Returns whether the request is new.
    pub(crate) fn request_checkpoint(&mut self, now: Instant) -> bool {
        let is_new = self.checkpoints.erasure.request_time.is_none();
        self.checkpoints.erasure.request_time.get_or_insert(now);
        if self.needs_erasure_checkpoint() {
            self.propose_checkpoint();
        }
        is_new
    }

    pub(super) fn needs_erasure_checkpoint(&self) -> bool {
        self.checkpoints.erasure.request_time.is_some() && self.get_flushing_bytes() == 0
    }

    pub(crate) fn has_checkpoint_request_timed_out(&self, now: Instant) -> bool {
        self.checkpoints.erasure.request_time.is_some_and(|time| now >= time + CHECKPOINT_TIMEOUT)
    }
}
