//! Sends and answers the queries of [`Recovery`].

use forklog_core::membership::TERM_AND_VERSION_STEP;
use raft::eraftpb::Entry;

use super::log::LogPosition;
use super::recovery::{Recovery, RecoveryCause, RecoveryReport};
use super::{Context, Replica};
use crate::{NodeId, StateMachine};

/// Election timeouts without an answer after which a member counts as down.
const ANSWER_TIMEOUTS: u32 = 2;

impl<M: StateMachine> Replica<M> {
    pub(crate) fn start_recovery(&mut self, context: &mut Context, cause: RecoveryCause) {
        self.recovery = Some(Recovery::new(
            context.environment.generate_random_u64(),
            cause,
            self.options.node_id,
            self.membership.list_all(),
            self.get_last_position().index > 0 || self.get_commit_index() > 0,
            self.options.election_timeout * ANSWER_TIMEOUTS,
        ));
        // All members that this disk names can have left, so that only the map names others.
        if let Some(assignment) = self.membership.assignment.take() {
            self.update_assignment(context, &assignment);
        }
        self.step_down(context);
        for write in &mut self.pending_writes {
            write.messages.clear();
        }
        self.raft.raft.msgs.clear();
        self.is_record_required = true;
        self.is_poll_required = true;
        context.has_status_changed = true;
    }

    pub(crate) fn may_need_previous_disk(&self, context: &Context) -> bool {
        self.recovery.as_ref().is_some_and(|recovery| recovery.may_need_previous_disk(context.now))
    }

    pub(super) fn send_recovery_queries(&self, context: &mut Context) {
        if let Some(recovery) = &self.recovery {
            for peer in recovery.list_peers() {
                context.outbox.add_peer(peer);
                context.outbox.send_recovery_query(peer, self.group_id, recovery.nonce);
            }
        }
    }

    /// A leader forgets what the follower `from` has acknowledged, and appends a barrier, once for
    /// each `nonce`. Returns the barrier if it has committed.
    fn prepare_recovery_of(&mut self, from: NodeId, nonce: u64) -> Option<LogPosition> {
        let raft = &mut self.raft.raft;
        let follower = self.leadership.as_mut()?.followers.get_mut(&from)?;
        if follower.recovery_nonce.replace(nonce) != Some(nonce) {
            (follower.is_healthy, follower.recovery_barrier) = (false, None);
            // Raft never probes below what a follower once acknowledged.
            let next_index = raft.raft_log.last_index() + 1;
            let progress = raft.mut_prs().get_mut(from.into())?;
            progress.matched = 0;
            progress.become_probe();
            progress.next_idx = next_index;
        }
        if follower.recovery_barrier.is_some() || raft.lead_transferee.is_some() {
            return follower.recovery_barrier.filter(|b| b.index <= raft.raft_log.committed);
        }
        let barrier = self.append_internal_entry(Entry::default());
        self.raft.raft.bcast_append();
        self.leadership.as_mut()?.followers.get_mut(&from)?.recovery_barrier = Some(barrier);
        None
    }

    pub(super) fn answer_recovery_query(
        &mut self,
        context: &mut Context,
        from: NodeId,
        nonce: u64,
    ) {
        let is_voter = self.membership.get_latest().is_voter(self.options.node_id);
        let report = RecoveryReport {
            term: self.raft.raft.term,
            last: if is_voter { self.get_last_position() } else { LogPosition::default() },
            commit_index: self.get_commit_index(),
            is_recovering: self.recovery.is_some(),
            barrier: self.prepare_recovery_of(from, nonce),
            configurations: self.membership.list_all(),
        };
        context.outbox.send_recovery_reply(from, self.group_id, nonce, report);
    }

    pub(super) fn add_recovery_report(
        &mut self,
        context: &mut Context,
        from: NodeId,
        nonce: u64,
        report: RecoveryReport,
    ) {
        if self.recovery.as_ref().is_some_and(|recovery| recovery.nonce == nonce) {
            let new_nonce = context.environment.generate_random_u64();
            self.update_recovery(context, |recovery| recovery.add_report(from, report, new_nonce));
        }
    }

    pub(crate) fn confirm_disk(&mut self, context: &mut Context) {
        self.update_recovery(context, Recovery::confirm_disk);
    }

    pub(super) fn update_recovery(
        &mut self,
        context: &mut Context,
        update: impl FnOnce(&mut Recovery),
    ) {
        let Some(recovery) = &mut self.recovery else { return };
        let was_bounded = recovery.is_bounded();
        update(recovery);
        self.is_poll_required = true;
        let mut term = recovery.get_highest_term();
        if recovery.is_first_after_restore() {
            term = term.max(self.raft.raft.term) + TERM_AND_VERSION_STEP;
        }
        if !was_bounded && recovery.is_bounded() && term >= self.raft.raft.term {
            // It may have voted in that term. A vote for itself prevents a second one.
            self.raft.raft.become_follower(term, raft::INVALID_ID);
            self.raft.raft.vote = self.options.node_id.into();
            self.schedule_election(
                context,
                self.last_leader_contact.max(context.now - self.options.election_timeout),
            );
        }
    }

    /// The record that marks the replica as trusted follows its entries in the WAL, and precedes
    /// any vote, so the log need not be durable yet.
    pub(super) fn finish_recovery(&mut self, context: &mut Context) {
        let (last, commit_index) = (self.get_last_position(), self.get_commit_index());
        let version = self.membership.get_latest().version;
        let is_complete = |recovery: &mut Recovery| {
            recovery.is_covered_by(last, commit_index) && recovery.allows_configuration(version)
        };
        if self.recovery.take_if(is_complete).is_some() {
            tracing::debug!(group_id = self.group_id, last.index, "caught up; the replica votes");
            self.is_record_required = true;
            context.has_status_changed = true;
        }
    }
}
