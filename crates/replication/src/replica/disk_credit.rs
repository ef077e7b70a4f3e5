//! Keeps the entries that a follower receives within its node's disk account. See
//! `journal/decisions/disk-account.md`.
//!
//! A follower without credit says so in its heartbeat responses, and its leader then suspends it.

use raft::eraftpb::Message;

use super::impairments::NO_CREDIT_MASK;
use super::{Context, Replica};
use crate::{NodeId, StateMachine};

/// An entry is written to the WAL, and then to a segment.
const COPIES_PER_ENTRY: u64 = 2;

/// The host's part of the last measurement of the disk.
#[derive(Clone, Copy, Debug)]
pub struct DiskCredit {
    /// What the node's files may take in all.
    pub limit_bytes: u64,
    /// What new entries may take until the next measurement.
    pub remaining_bytes: u64,
}

impl DiskCredit {
    pub(crate) const UNLIMITED: Self = Self { limit_bytes: u64::MAX, remaining_bytes: u64::MAX };

    fn is_exhausted(self) -> bool {
        self.remaining_bytes == 0
    }
}

impl<M: StateMachine> Replica<M> {
    /// Returns whether Raft may see the append `message`. Without credit it is dropped, unless its
    /// leader has been told: Raft then rejects those in flight, and the leader decides on the next.
    /// The message ends with the entry that exhausts the credit, since the rest would take the reserve.
    pub(super) fn charge_entries(&mut self, context: &mut Context, message: &mut Message) -> bool {
        self.set_snapshot_too_large(false);
        let credit = &mut context.disk_credit;
        if credit.is_exhausted() {
            return message.entries.is_empty() || self.exhaustion_term == Some(message.term);
        }
        let last_position = message.entries.iter().position(|entry| {
            let byte_count = COPIES_PER_ENTRY * entry.data.len() as u64;
            credit.remaining_bytes = credit.remaining_bytes.saturating_sub(byte_count);
            credit.is_exhausted()
        });
        if let Some(position) = last_position {
            message.entries.truncate(position + 1);
        }
        true
    }

    /// Returns the credit's part of the impairment mask in a heartbeat response of `term`.
    pub(super) fn report_credit(&mut self, context: &Context, term: u64) -> u64 {
        self.exhaustion_term = context.disk_credit.is_exhausted().then_some(term);
        self.exhaustion_term.map_or(0, |_| NO_CREDIT_MASK)
    }

    /// Replaces the state with the leader's checkpoint, if that is later. A follower that gets no
    /// entries would otherwise wait until they have left the leader's memory.
    pub(crate) fn skip_to_leader_checkpoint(&mut self, context: &mut Context) {
        let leader = self.raft.raft.leader_id as NodeId;
        if !self.is_installing_snapshot() && ![0, self.options.node_id].contains(&leader) {
            self.start_installation(context, leader, self.applied_index + 1);
        }
    }
}
