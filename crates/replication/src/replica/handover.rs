//! Makes a change of leader cheap for clients: the former leader has an answer for each of its
//! proposals, and can name its successor as soon as that serves. See `journal/decisions/handover.md`.

use raft::eraftpb::Message;

use super::{Context, Replica};
use crate::{NodeId, StateMachine};

impl<M: StateMachine> Replica<M> {
    /// Returns `message`, which starts the successor's election, if no proposal is pending. The
    /// outcome of such a proposal would be unknown.
    pub(super) fn defer_transfer(&mut self, message: Message) -> Option<Message> {
        let is_committing = self.has_uncommitted_proposals();
        let Some(leadership) = self.leadership.as_mut().filter(|_| is_committing) else {
            return Some(message);
        };
        leadership.deferred_transfer = Some(message);
        None
    }

    /// Call it after entries have been applied.
    pub(super) fn advance_handover(&mut self, context: &mut Context) {
        if !self.has_uncommitted_proposals()
            && let Some(leadership) = &mut self.leadership
            && let Some(message) = leadership.deferred_transfer.take()
            && self.raft.raft.lead_transferee == Some(message.to)
        {
            self.send_raft_messages(context, vec![message]);
        }
        let raft = &self.raft.raft;
        let (term, leader) = (raft.term, raft.leader_id as NodeId);
        if term > self.announced_term
            && leader != 0
            && raft.commit_to_current_term()
            && self.is_formation_recorded
        {
            self.announced_term = term;
            context.known_leaders.record_leader(self.group_id, term, leader);
            if self.leadership.is_some() && term > 1 {
                context.known_leaders.record_takeover(context.now);
            }
        }
    }
}
