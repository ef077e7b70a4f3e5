//! Filters messages on their way into and out of raft-rs, and runs the recovery exchange.

use bytes::Bytes;
use raft::SnapshotStatus;
use raft::eraftpb::{Message, MessageType};

use super::log::LogPosition;
use super::recovery::{Recovery, RecoveryReport};
use super::{Context, Replica};
use crate::transport::GroupMessage;
use crate::{NodeId, StateMachine};

impl<M: StateMachine> Replica<M> {
    pub(crate) fn handle_message(
        &mut self,
        context: &mut Context,
        from: NodeId,
        message: GroupMessage,
    ) {
        if !self.voters.contains(&from) {
            return;
        }
        self.is_poll_required = true;
        match message {
            GroupMessage::Raft(mut message) => {
                (message.from, message.to) = (from.into(), self.options.node_id.into());
                if self.admit_raft_message(context, &mut message) {
                    self.step_raft(context, *message);
                }
            }
            GroupMessage::RecoveryQuery { nonce } => {
                self.answer_recovery_query(context, from, nonce)
            }
            GroupMessage::RecoveryReply { nonce, report } => {
                self.add_recovery_report(context, from, nonce, report);
            }
        }
    }

    /// Returns whether Raft may see `message`, which this can rewrite.
    fn admit_raft_message(&mut self, context: &mut Context, message: &mut Message) -> bool {
        if self.recovery.as_ref().is_some_and(|recovery| !recovery.has_all_reports()) {
            return false;
        }
        let is_current = message.term >= self.raft.raft.term;
        match message.msg_type {
            MessageType::MsgRequestVote | MessageType::MsgRequestPreVote => {
                let is_transfer = !message.context.is_empty();
                let promise_end = self.last_leader_contact + self.get_promise_duration();
                let last = LogPosition { term: message.log_term, index: message.index };
                (is_transfer || context.now >= promise_end)
                    && self.recovery.as_ref().is_none_or(|recovery| {
                        recovery.is_vote_required()
                            && recovery.is_covered_by(last, self.get_commit_index())
                    })
            }
            MessageType::MsgTimeoutNow => self.is_fit_to_lead(context),
            MessageType::MsgAppend => !self.is_installing_snapshot(),
            MessageType::MsgSnapshot => is_current && self.handle_compacted_log(context, message),
            MessageType::MsgHeartbeat if is_current => {
                // A heartbeat's commit index relies on what this replica acknowledged earlier.
                if self.recovery.is_some() || self.is_installing_snapshot() {
                    message.commit = 0;
                }
                let has_forgotten = message.commit > self.get_last_position().index;
                context.has_evidence_of_loss |= has_forgotten;
                !has_forgotten
            }
            MessageType::MsgHeartbeatResponse => {
                let leadership = self.leadership.as_mut().filter(|l| l.term == message.term);
                if let (Some(leadership), Ok(stamp)) = (leadership, message.context[..].try_into())
                {
                    leadership.record_echo(
                        message.from as NodeId,
                        u64::from_le_bytes(stamp),
                        !message.reject,
                    );
                }
                message.context.clear();
                true
            }
            _ => true,
        }
    }

    /// The leader's log starts after the position in `message`. If this log reaches it, the message
    /// becomes an empty append; otherwise this replica pulls a snapshot.
    fn handle_compacted_log(&mut self, context: &mut Context, message: &mut Message) -> bool {
        if self.is_installing_snapshot() || self.leadership.is_some() {
            return false;
        }
        let log = &self.raft.raft.raft_log;
        if message.index <= log.committed || log.match_term(message.index, message.log_term) {
            message.msg_type = MessageType::MsgAppend;
            return true;
        }
        self.start_installation(context, message.from as NodeId, message.index);
        false
    }

    fn step_raft(&mut self, context: &mut Context, message: Message) {
        let (from, term) = (message.from, message.term);
        let is_from_leader =
            matches!(message.msg_type, MessageType::MsgAppend | MessageType::MsgHeartbeat);
        let previous = (self.raft.raft.leader_id, self.raft.raft.vote);
        let _ = self.raft.step(message);
        let raft = &self.raft.raft;
        context.has_status_changed |= raft.leader_id != previous.0;
        if is_from_leader && term == raft.term {
            self.last_leader_contact = context.now;
            self.schedule_election(context, context.now);
        } else if raft.vote == from && raft.vote != previous.1 {
            self.schedule_election(context, context.now);
        }
        self.update_leadership(context);
    }

    pub(super) fn send_raft_messages(&mut self, context: &mut Context, messages: Vec<Message>) {
        let mut stamp = None;
        for mut message in messages {
            match message.msg_type {
                MessageType::MsgHeartbeat => {
                    if let Some(leadership) =
                        self.leadership.as_mut().filter(|l| l.term == message.term)
                    {
                        let stamp =
                            stamp.get_or_insert_with(|| leadership.create_stamp(context.now));
                        message.context = Bytes::copy_from_slice(&stamp.to_le_bytes());
                    }
                }
                // Raft does not use `reject` in this message.
                MessageType::MsgHeartbeatResponse => message.reject = !self.is_fit_to_lead(context),
                MessageType::MsgSnapshot => {
                    let metadata = message.take_snapshot().take_metadata();
                    (message.index, message.log_term) = (metadata.index, metadata.term);
                    // Raft then repeats the message after each heartbeat, until it is acknowledged.
                    self.raft.report_snapshot(message.to, SnapshotStatus::Failure);
                }
                _ => {}
            }
            context.outbox.send_raft_message(self.group_id, &message);
        }
    }

    pub(crate) fn start_recovery(&mut self, context: &mut Context) {
        let nonce = context.environment.generate_random_u64();
        self.recovery = Some(Recovery::new(nonce, self.voters.len()));
        self.step_down(context);
        for write in &mut self.pending_writes {
            write.messages.clear();
        }
        self.raft.raft.msgs.clear();
        self.is_record_required = true;
        self.is_poll_required = true;
        context.has_status_changed = true;
    }

    pub(super) fn send_recovery_queries(&self, context: &mut Context) {
        if let Some(recovery) = &self.recovery {
            for peer in self.iter_peers() {
                context.outbox.send_recovery_query(peer, self.group_id, recovery.nonce);
            }
        }
    }

    fn answer_recovery_query(&mut self, context: &mut Context, from: NodeId, nonce: u64) {
        let last = self.get_last_position();
        let follower = self.leadership.as_mut().and_then(|l| l.followers.get_mut(&from));
        if let Some(follower) = follower
            && follower.recovery_nonce.replace(nonce) != Some(nonce)
            && let Some(progress) = self.raft.raft.mut_prs().get_mut(from.into())
        {
            // Raft never probes below what a follower once acknowledged.
            follower.is_healthy = false;
            progress.matched = 0;
            progress.become_probe();
            progress.next_idx = last.index + 1;
        }
        let report = RecoveryReport {
            term: self.raft.raft.term,
            last,
            commit_index: self.get_commit_index(),
            is_recovering: self.recovery.is_some(),
        };
        context.outbox.send_recovery_reply(from, self.group_id, nonce, report);
    }

    fn add_recovery_report(
        &mut self,
        context: &mut Context,
        from: NodeId,
        nonce: u64,
        report: RecoveryReport,
    ) {
        let Some(recovery) = self.recovery.as_mut().filter(|recovery| recovery.nonce == nonce)
        else {
            return;
        };
        let had_all_reports = recovery.has_all_reports();
        recovery.add_report(from, report);
        let term = recovery.get_highest_term();
        if !had_all_reports && recovery.has_all_reports() && term >= self.raft.raft.term {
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
        if self.recovery.take_if(|recovery| recovery.is_covered_by(last, commit_index)).is_some() {
            tracing::debug!(group_id = self.group_id, last.index, "caught up; the replica votes");
            self.is_record_required = true;
            context.has_status_changed = true;
        }
    }
}
