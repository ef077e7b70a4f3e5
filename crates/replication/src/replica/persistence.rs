//! A replica's path through the WAL, the state machine and its checkpoints.

use std::collections::VecDeque;
use std::time::Duration;

use raft::eraftpb::MessageType;
use tokio::time::Instant;

use super::blobs::EntryBlob;
use super::erasure::ErasureProgress;
use super::log::{EntryKind, LogPosition, create_checkpoint_entry, get_memory_size};
use super::recovery::RecoveryCause;
use super::{Context, Installation, PendingWrite, Replica, create_raft, trim_log};
use crate::checkpointer::{CheckpointWrite, Job, RestoredMachine};
use crate::wal_record::{
    DurableState, LOST_INCARNATION, SUSPECT_INCARNATION, encode_blob_record, encode_group_record,
};
use crate::{NodeId, StateMachine};

pub(super) struct CheckpointProgress {
    pub durable: LogPosition,
    pub erasure: ErasureProgress,
    /// Durable checkpoints whose entries are still in memory, with their bytes, oldest first.
    evictable: VecDeque<(Instant, LogPosition, u64)>,
    /// The bytes of each checkpoint that is being written, oldest first.
    bytes_in_progress: VecDeque<u64>,
    applied_bytes_since: u64,
    /// The next checkpoint has the whole state, since the file is damaged and no peer has a copy.
    is_rewrite_due: bool,
    /// Such a checkpoint is being written.
    rewrite_index: Option<u64>,
    last_time: Instant,
}

impl CheckpointProgress {
    pub fn new(durable: LogPosition, now: Instant) -> Self {
        let (erasure, evictable, bytes_in_progress) = Default::default();
        Self {
            durable,
            erasure,
            evictable,
            bytes_in_progress,
            applied_bytes_since: 0,
            is_rewrite_due: false,
            rewrite_index: None,
            last_time: now,
        }
    }
}

impl<M: StateMachine> Replica<M> {
    fn get_durable_state(&self, context: &Context) -> DurableState {
        DurableState {
            configuration: self.membership.committed.clone(),
            term: self.raft.raft.term,
            vote: self.raft.raft.vote as NodeId,
            commit_index: self.get_commit_index(),
            trusted_incarnation: match self.recovery.as_ref().map(|recovery| recovery.cause) {
                Some(RecoveryCause::DataLoss) => LOST_INCARNATION,
                Some(_) => SUSPECT_INCARNATION,
                None => context.incarnation,
            },
        }
    }

    /// Writes the replica's state and its entries after `index`, except for their `blobs`. Returns
    /// the WAL sequence.
    fn append_record(&mut self, context: &mut Context, index: u64, blobs: Vec<EntryBlob>) -> u64 {
        let log = self.get_log();
        let previous = log.get_position(index).expect("the index is in the log");
        let state = self.get_durable_state(context);
        let commit_index = state.commit_index;
        let (group_id, entries) = (self.group_id, log.iter_after(index));
        let sequence = if blobs.is_empty() {
            context.wal.append(encode_group_record(group_id, state, previous, entries))
        } else {
            let entries = entries.cloned().collect();
            context
                .wal
                .append_deferred(encode_blob_record(group_id, state, previous, entries, blobs))
        };
        context.last_appended_sequence = sequence;
        self.recorded_commit_index = commit_index;
        self.live_records.push_back((self.get_log().get_last().index, sequence));
        self.release_records();
        sequence
    }

    /// A forced recovery trusts only what the survivor knows to be committed, also after its restart.
    /// A busy group's next entries record that.
    pub(crate) fn has_unrecorded_commit(&self) -> bool {
        self.recorded_commit_index < self.get_commit_index()
    }

    pub(crate) fn record_commit_index(&mut self) {
        self.is_record_required |= self.has_unrecorded_commit();
    }

    /// The last record stays, for the state in it.
    fn release_records(&mut self) {
        while self.live_records.len() > 1
            && self.live_records[0].0 <= self.checkpoints.durable.index
        {
            self.live_records.pop_front();
        }
    }

    pub(super) fn handle_ready(&mut self, context: &mut Context) {
        if !self.raft.has_ready() && !self.is_record_required {
            return;
        }
        let mut ready = self.raft.ready();
        let (mut messages, mut deferred_messages) =
            (ready.take_messages(), ready.take_persisted_messages());
        // A sole voter leads before its term is durable. After a crash it would lead that term
        // again, with other entries than those that its learners had received.
        if self.durable_term < self.raft.raft.term {
            deferred_messages.append(&mut messages);
        }
        let entries = ready.take_entries();
        let raft_applied_index = ready.committed_entries().last().map(|entry| entry.index);
        let ready_number = ready.number();
        let is_record_required = std::mem::take(&mut self.is_record_required) || ready.must_sync();
        let previous_index =
            entries.first().map_or(self.get_log().get_last().index, |entry| entry.index - 1);
        self.raft.mut_store().replace_after(previous_index, entries);
        self.raft.advance_append_async(ready);
        if let Some(index) = raft_applied_index {
            self.raft.advance_apply_to(index);
        }
        // A leader replicates while it syncs, and a heartbeat response claims nothing of the disk.
        self.send_raft_messages(context, messages);
        let is_heartbeat_response =
            |m: &mut raft::eraftpb::Message| m.msg_type == MessageType::MsgHeartbeatResponse;
        let heartbeat_responses = deferred_messages.extract_if(.., is_heartbeat_response).collect();
        self.send_raft_messages(context, heartbeat_responses);

        if is_record_required {
            let _replaced_blobs = self.live_blobs.take_blobs_after(previous_index);
            let entries = self.raft.store().iter_after(previous_index);
            let store = context.blob_store.as_ref();
            let blobs = store.map(|store| self.live_blobs.add_entries::<M>(store, entries));
            let sequence = self.append_record(context, previous_index, blobs.unwrap_or_default());
            self.pending_writes.push_back(PendingWrite {
                sequence,
                ready_number,
                term: self.raft.raft.term,
                messages: deferred_messages,
                _replaced_blobs,
            });
        } else if let Some(write) = self.pending_writes.back_mut() {
            write.ready_number = ready_number;
            write.messages.append(&mut deferred_messages);
        } else {
            self.raft.on_persist_ready(ready_number);
            self.send_raft_messages(context, deferred_messages);
        }
    }

    pub(crate) fn handle_wal_sync(&mut self, context: &mut Context, durable_sequence: u64) {
        while let Some(write) = self.pending_writes.pop_front_if(|w| w.sequence <= durable_sequence)
        {
            if std::mem::replace(&mut self.durable_term, write.term) < write.term {
                self.restart_election_timer(context);
            }
            self.raft.on_persist_ready(write.ready_number);
            self.send_raft_messages(context, write.messages);
            self.is_poll_required = true;
        }
    }

    /// Applies up to the commit index, even past this replica's own sync: a majority has the
    /// entries, so one slow disk, the leader's included, delays nothing.
    pub(super) fn apply_committed_entries(&mut self, context: &mut Context) {
        if self.is_installing_snapshot() {
            return;
        }
        while self.applied_index < self.raft.raft.raft_log.committed {
            self.applied_index += 1;
            let entry = self
                .raft
                .store()
                .get_entry(self.applied_index)
                .expect("a committed entry is in the log");
            let position = LogPosition { term: entry.term, index: entry.index };
            self.divergence.record_applied_entry(position);
            self.checkpoints.applied_bytes_since += get_memory_size(entry);
            context.catch_up_limits.applied_bytes += entry.data.len() as u64;
            let kind = EntryKind::from_entry(entry);
            if kind == EntryKind::Configuration {
                self.membership.commit_through(entry.index);
                context.has_status_changed = true;
            } else if kind == EntryKind::Checkpoint {
                let configuration = self.membership.committed.clone();
                let (mut changes, files) = self.machine.take_checkpoint(entry.index);
                let is_complete = std::mem::take(&mut self.checkpoints.is_rewrite_due);
                if is_complete {
                    changes = self.machine.encode_all_entries();
                    self.checkpoints.rewrite_index = Some(entry.index);
                }
                let _ = self.jobs.send(Job::Write(CheckpointWrite {
                    position,
                    configuration,
                    term_starts: self.divergence.term_starts.clone(),
                    changes,
                    is_complete,
                    files,
                    blobs: self.live_blobs.get_blobs_through(entry.index),
                }));
                let byte_count = std::mem::take(&mut self.checkpoints.applied_bytes_since);
                self.checkpoints.bytes_in_progress.push_back(byte_count);
                self.checkpoints.last_time = context.now;
            } else if !entry.data.is_empty() {
                let output = self.machine.apply(entry.index, entry.term, &entry.data);
                // A leader never overwrites its own entries, and `leadership` ends with its term.
                if let Some(leadership) = &mut self.leadership
                    && leadership.proposals.send_replies(entry.index, output)
                {
                    assert_eq!(
                        entry.term, leadership.term,
                        "entry {} is of another leader",
                        entry.index
                    );
                }
            }
            if let Some(leadership) = &mut self.leadership
                && !leadership.has_applied_own_entry
                && leadership.term == position.term
            {
                leadership.has_applied_own_entry = true;
                context.has_status_changed = true;
            }
        }
        self.establish_leadership(context);
        if self.has_filled_checkpoint_interval(context) || self.machine.is_checkpoint_due() {
            self.propose_checkpoint();
        }
        self.advance_follower_reads(context.now);
    }

    fn has_filled_checkpoint_interval(&self, context: &Context) -> bool {
        // Groups of equal load would otherwise all flush at the same moment.
        let spread_percent = 75 + u64::from(self.group_id.wrapping_mul(37) % 50);
        let (mut max_bytes, transient_bytes) =
            (context.checkpoint_bytes * spread_percent / 100, self.machine.get_transient_bytes());
        if transient_bytes > 0 && context.has_spare_memory {
            max_bytes = 2 * max_bytes + transient_bytes;
        }
        self.checkpoints.applied_bytes_since + self.machine.get_overhead_bytes() >= max_bytes
    }

    /// Returns the index that a follower asks the leader's next checkpoint to cover, or 0. The
    /// leader's own interval follows its memory budget, which can be larger than this node's.
    pub(super) fn get_checkpoint_request(&self, context: &Context) -> u64 {
        let is_due = self.needs_erasure_checkpoint()
            || !context.has_spare_memory && self.has_filled_checkpoint_interval(context);
        if is_due && !self.is_flush_blocked() { self.applied_index } else { 0 }
    }

    pub(super) fn handle_checkpoint_request(&mut self, index: u64) {
        if self.leadership.as_ref().is_some_and(|l| l.checkpoint_proposal_index < index) {
            self.propose_checkpoint();
        }
    }

    /// Has an effect only on a leader that has none pending.
    pub(crate) fn propose_checkpoint(&mut self) {
        if self
            .leadership
            .as_ref()
            .is_some_and(|l| l.checkpoint_proposal_index <= self.applied_index)
            && self.raft.raft.lead_transferee.is_none()
            && (self.checkpoints.applied_bytes_since > 0 || self.checkpoints.is_rewrite_due)
            && self.staged_proposals.iter().all(|(_, reply)| reply.is_some())
        {
            self.staged_proposals.push((create_checkpoint_entry(), None));
            self.new_proposal_count += 1;
        }
    }

    pub(super) fn propose_checkpoint_if_older(&mut self, context: &Context, max_age: Duration) {
        if context.now >= self.checkpoints.last_time + max_age {
            self.propose_checkpoint();
        }
    }

    pub(crate) fn handle_durable_checkpoint(&mut self, position: LogPosition) {
        self.checkpoints.durable = position;
        if self.checkpoints.rewrite_index.take_if(|index| *index <= position.index).is_some() {
            self.is_checkpoint_damaged = false;
        }
        self.checkpoints.erasure.request_time = None;
        let byte_count =
            self.checkpoints.bytes_in_progress.pop_front().expect("checkpoints finish in order");
        self.checkpoints.evictable.push_back((Instant::now(), position, byte_count));
        self.release_records();
        self.live_blobs.release_through(position.index);
        self.machine.handle_durable_checkpoint(position.index);
    }

    pub(crate) fn get_memory_bytes(&self) -> u64 {
        self.get_log().get_memory_bytes()
    }

    pub(crate) fn get_large_entry_bytes(&self) -> u64 {
        self.get_log().get_large_entry_bytes()
    }

    /// The bytes of entries that no durable checkpoint covers yet.
    pub fn get_unflushed_bytes(&self) -> u64 {
        self.get_memory_bytes()
            - self.checkpoints.evictable.iter().map(|(.., byte_count)| byte_count).sum::<u64>()
    }

    /// They grow without limit on a leader whose followers answer heartbeats but sync nothing.
    pub(crate) fn get_uncommitted_bytes(&self) -> u64 {
        self.get_unflushed_bytes()
            - self.checkpoints.applied_bytes_since
            - self.get_flushing_bytes()
    }

    pub fn get_flushing_bytes(&self) -> u64 {
        self.checkpoints.bytes_in_progress.iter().sum()
    }

    /// When the oldest entries that can leave memory were flushed.
    pub(crate) fn get_oldest_evictable_time(&self) -> Option<Instant> {
        let (time, position, _) = self.checkpoints.evictable.front()?;
        (position.index <= self.raft.raft.raft_log.applied && !self.is_checkpoint_damaged)
            .then_some(*time)
    }

    /// Whether a responsive follower lacks entries that the next eviction would remove.
    pub(crate) fn is_follower_behind_checkpoint(&self) -> bool {
        let (Some(leadership), Some((_, position, _))) =
            (&self.leadership, self.checkpoints.evictable.front())
        else {
            return false;
        };
        leadership.followers.iter().any(|(&node_id, follower)| {
            leadership.is_stamp_younger_than(follower.echoed_stamp, self.options.election_timeout)
                && self
                    .raft
                    .raft
                    .prs()
                    .get(node_id.into())
                    .is_some_and(|progress| progress.matched < position.index)
        })
    }

    /// See [`StateMachine::has_entry_with_files`]. After a restart, a checkpoint can be durable before
    /// it is evictable, so each tick calls this too.
    pub(crate) fn evict_entries_with_files(&mut self, environment: &forklog_env::Environment) {
        while self.machine.has_entry_with_files() && self.get_oldest_evictable_time().is_some() {
            self.evict_oldest_entries(environment);
        }
    }

    pub(crate) fn evict_oldest_entries(&mut self, environment: &forklog_env::Environment) {
        if let Some((_, position, _)) = self.checkpoints.evictable.pop_front() {
            let garbage = (
                self.raft.mut_store().remove_through(position),
                self.machine.release_entries(position.index),
            );
            environment.spawn(forklog_env::Pool::Background, async move { drop(garbage) });
        }
    }

    pub(crate) fn get_oldest_needed_sequence(&self) -> Option<u64> {
        self.live_records.front().map(|(_, sequence)| *sequence)
    }

    pub(crate) fn are_live_entries_smaller_than(&self, byte_count: u64) -> bool {
        let mut total_size = 0;
        self.get_log().iter_after(self.checkpoints.durable.index).all(|entry| {
            total_size += get_memory_size(entry);
            total_size < byte_count
        })
    }

    /// Writes all live entries to the WAL again, so that their old records can be released. Call it
    /// only after a poll, when the log and the stored state agree. It writes no blob: a group
    /// without a quorum would accumulate them.
    pub(crate) fn copy_records_forward(&mut self, context: &mut Context) {
        self.live_records.clear();
        self.handle_copied_entries();
        self.append_record(context, self.checkpoints.durable.index, Vec::new());
    }

    pub(crate) fn handle_damaged_checkpoint(&mut self) {
        self.is_checkpoint_damaged = true;
    }

    /// Replaces a damaged checkpoint with a peer's, from which this log can be applied again. A group's
    /// only member writes its state instead.
    pub(super) fn repair_checkpoint(&mut self, context: &mut Context) {
        if self.is_checkpoint_damaged
            && self.checkpoints.rewrite_index.is_none()
            && self.membership.get_latest().iter_members().eq([self.options.node_id])
        {
            self.checkpoints.is_rewrite_due = true;
            self.propose_checkpoint();
        }
        let leader = self.raft.raft.leader_id as NodeId;
        if self.is_checkpoint_damaged
            && !self.is_installing_snapshot()
            && ![0, self.options.node_id].contains(&leader)
        {
            self.start_installation(context, leader, self.get_log().get_start().index);
        }
    }

    pub(super) fn start_installation(
        &mut self,
        context: &mut Context,
        source: NodeId,
        min_index: u64,
    ) {
        // A candidate must not win an election with a frozen state machine.
        if self.raft.raft.state != raft::StateRole::Follower {
            self.step_down(context);
        }
        self.installation = Installation::Fetching;
        context.has_status_changed = true;
        let last_index = self.get_last_position().index;
        let _ = self.jobs.send(Job::Install { source, min_index, last_index });
    }

    pub(crate) fn handle_install_result(&mut self, restored: Option<RestoredMachine<M>>) {
        self.installation = restored.map_or(Installation::None, Installation::Fetched);
        self.is_poll_required = true;
    }

    /// Restarts the replica from the new checkpoint, exactly as after a crash at this point. A new
    /// Raft instance takes its whole log to be durable, so pending writes finish first.
    pub(super) fn finish_installation(&mut self, context: &mut Context) {
        if !matches!(self.installation, Installation::Fetched(_)) {
            return;
        }
        self.handle_ready(context);
        if !self.pending_writes.is_empty() {
            return;
        }
        let Installation::Fetched(restored) =
            std::mem::replace(&mut self.installation, Installation::None)
        else {
            return;
        };
        let state = self.get_durable_state(context);
        let log = trim_log(std::mem::take(self.raft.mut_store()), restored.position);
        self.membership.restore(restored.configuration, &log);
        self.raft = create_raft(self.options.node_id, &state, log);
        self.install_configuration(context);
        let previous_machine = std::mem::replace(&mut self.machine, restored.machine);
        context
            .environment
            .spawn(forklog_env::Pool::Background, async move { drop(previous_machine) });
        self.applied_index = restored.position.index;
        self.divergence.term_starts = restored.term_starts;
        self.known_commit_index = state.commit_index;
        self.checkpoints = CheckpointProgress::new(restored.position, context.now);
        self.live_blobs.release_through(restored.position.index);
        self.is_checkpoint_damaged = false;
        // A repair can go back to a checkpoint whose WAL records were released.
        self.copy_records_forward(context);
        self.is_record_required = true;
        context.has_status_changed = true;
    }
}
