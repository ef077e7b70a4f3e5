//! Filters messages on their way into and out of raft-rs.

use std::time::Duration;

use bytes::Bytes;
use raft::SnapshotStatus;
use raft::eraftpb::{Message, MessageType};

use super::configurations::list_configurations;
use super::log::LogPosition;
use super::{Context, Replica};
use crate::transport::{GroupMessage, Lane};
use crate::{NodeId, StateMachine};

/// A batch of 16 MiB takes this long at 2.2 Mbit/s. The limit lets a group replace a leader that has
/// stepped down, while its node keeps sending slow frames for other groups.
const MAX_ELECTION_POSTPONEMENT: Duration = Duration::from_secs(60);
/// A larger entry takes the bulk lane. Stock clients send none by default, so their appends are never
/// reordered by a change of lane.
const MAX_MAIN_LANE_ENTRY_BYTES: usize = (1 << 20) + (4 << 10);
/// Election timeouts for which the appends that a new leader's first commit needs overtake other groups'.
const FIRST_COMMIT_PRIORITY_TIMEOUTS: u32 = 12;
/// In the `commit_term` of a heartbeat response that has overtaken the response to an append.
pub(super) const UNSYNCED_ENTRIES_MARK: u64 = 2;

impl<M: StateMachine> Replica<M> {
    /// Heartbeats or their responses are queued behind a slow frame to or from `peer`. That postpones
    /// elections and a leader's stepping down, but renews neither a promise nor a lease.
    pub(crate) fn handle_link_progress(&mut self, context: &Context, peer: NodeId) {
        if self.leadership.is_some() {
            if let Some(progress) = self.raft.raft.mut_prs().get_mut(peer.into()) {
                progress.recent_active = true;
            }
        } else if self.raft.raft.leader_id == u64::from(peer)
            && context.now < self.last_leader_contact + MAX_ELECTION_POSTPONEMENT
        {
            self.schedule_election(context, context.now);
        }
    }

    pub(crate) fn handle_message(
        &mut self,
        context: &mut Context,
        from: NodeId,
        message: GroupMessage,
    ) {
        // The sender can be a member by an entry that this log lacks, so any node is accepted.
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
        if self.recovery.as_ref().is_some_and(|recovery| !recovery.is_bounded())
            || self.is_superseded()
        {
            return false;
        }
        let is_current = message.term >= self.raft.raft.term;
        if is_current {
            self.detect_divergence(context, message);
        }
        match message.msg_type {
            MessageType::MsgRequestVote | MessageType::MsgRequestPreVote => {
                let is_transfer = !message.context.is_empty();
                let last = LogPosition { term: message.log_term, index: message.index };
                (is_transfer || !self.is_bound_by_promise(context))
                    && self.recovery.as_ref().is_none_or(|recovery| {
                        recovery.is_vote_required(context.now)
                            && recovery.allows_configuration(self.membership.get_latest().version)
                            && recovery.is_covered_by(last, self.get_commit_index())
                    })
            }
            MessageType::MsgTimeoutNow => self.can_lead(context),
            MessageType::MsgAppend | MessageType::MsgSnapshot if self.is_diverged() => false,
            MessageType::MsgAppend => {
                !self.is_installing_snapshot() && self.charge_entries(context, message)
            }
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
            MessageType::MsgHeartbeatResponse => self.admit_heartbeat_response(context, message),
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
        let previous = (self.raft.raft.leader_id, self.raft.raft.vote, self.raft.raft.term);
        let configurations = list_configurations(message.entries.iter());
        let _ = self.raft.step(message);
        self.track_configurations(context, configurations);
        let raft = &self.raft.raft;
        context.has_status_changed |= raft.leader_id != previous.0;
        let has_voted = raft.vote != 0 && (raft.vote, raft.term) != (previous.1, previous.2);
        if is_from_leader && term == raft.term {
            (self.last_leader_contact, self.election_count) = (context.now, 0);
            self.schedule_election(context, context.now);
        } else if raft.vote == from && raft.vote != previous.1 {
            self.schedule_election(context, context.now);
        }
        if has_voted {
            self.back_off_election();
        }
        self.update_leadership(context);
    }

    /// All messages to a follower stay behind a large entry until it has acknowledged that. An append
    /// or a heartbeat that overtook the entry would make Raft send it again.
    fn select_lane(&mut self, message: &Message) -> Lane {
        let followers = self.leadership.as_mut().map(|leadership| &mut leadership.followers);
        let Some(follower) = followers.and_then(|all| all.get_mut(&(message.to as NodeId))) else {
            return Lane::Main;
        };
        if let Some(entry) =
            message.entries.iter().rfind(|entry| entry.data.len() > MAX_MAIN_LANE_ENTRY_BYTES)
        {
            follower.large_entry_index = follower.large_entry_index.max(entry.index);
        }
        let matched_index =
            self.raft.raft.prs().get(message.to).map_or(0, |progress| progress.matched);
        if matched_index < follower.large_entry_index { Lane::Bulk } else { Lane::Main }
    }

    pub(super) fn send_raft_messages(&mut self, context: &mut Context, messages: Vec<Message>) {
        let mut stamp = None;
        context.has_participated |= !messages.is_empty();
        for mut message in messages {
            match message.msg_type {
                MessageType::MsgHeartbeat => {
                    if let Some(leadership) =
                        self.leadership.as_mut().filter(|l| l.term == message.term)
                    {
                        let stamp = stamp.get_or_insert_with(|| leadership.create_stamp());
                        message.context = Bytes::copy_from_slice(&stamp.to_le_bytes());
                        // The heartbeat overtakes them, so its response does not show their loss.
                        if context.outbox.has_queued_appends(message.to as NodeId, self.group_id) {
                            leadership.record_sent_entries(message.to as NodeId);
                        }
                    }
                }
                MessageType::MsgAppend
                    if self.is_follower_suspended(context, message.to as NodeId) =>
                {
                    continue;
                }
                MessageType::MsgAppend if !message.entries.is_empty() => {
                    if let Some(leadership) = &mut self.leadership {
                        leadership.record_sent_entries(message.to as NodeId);
                    }
                    // A new leader's empty entry finds the end of the follower's log.
                    if message.entries.iter().all(|entry| entry.data.is_empty())
                        && self.raft.raft.prs().get(message.to).is_some_and(|p| p.matched == 0)
                    {
                        context.outbox.bypass_full_window(self.group_id, &message);
                    }
                }
                MessageType::MsgTimeoutNow => match self.defer_transfer(message) {
                    Some(due_message) => message = due_message,
                    None => continue,
                },
                // Raft uses none of these fields in this message. Releases 0.1 and 0.2 use `reject`.
                MessageType::MsgHeartbeatResponse => {
                    message.reject = !self.can_lead(context);
                    message.log_term = self.get_impairment_mask(context)
                        | self.report_credit(context, message.term);
                    message.index = self.get_checkpoint_request(context);
                    let log = &self.raft.raft.raft_log;
                    if log.persisted < log.last_index() {
                        message.commit_term = UNSYNCED_ENTRIES_MARK;
                    }
                }
                MessageType::MsgSnapshot => {
                    let metadata = message.take_snapshot().take_metadata();
                    (message.index, message.log_term) = (metadata.index, metadata.term);
                    message.context = self.divergence.encode_term_starts();
                    // Raft then repeats the message after each heartbeat, until it is acknowledged.
                    self.raft.report_snapshot(message.to, SnapshotStatus::Failure);
                }
                _ => {}
            }
            let lane = self.select_lane(&message);
            let (peer, is_append) =
                (message.to as NodeId, message.msg_type == MessageType::MsgAppend);
            context.outbox.send_raft_message(self.group_id, message, lane);
            let max_age = self.options.election_timeout * FIRST_COMMIT_PRIORITY_TIMEOUTS;
            if is_append
                && let Some(leadership) = &self.leadership
                && !leadership.has_applied_own_entry
                && leadership.get_time_since_election() < max_age
                && let Some((window, _)) = context.outbox.get_window_mut(peer)
            {
                window.prioritize_group(self.group_id);
            }
        }
    }
}
