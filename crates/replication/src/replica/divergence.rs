//! Detects a leader that lacks an entry which this replica has committed. Raft rules that out, so
//! a voter's disk was rolled back undetected. The replica keeps its log, which may be the only copy.

use std::collections::VecDeque;

use bytes::Bytes;
use forklog_core::{decode, encode};
use raft::eraftpb::{Message, MessageType};

use super::log::LogPosition;
use super::{Context, Replica};
use crate::StateMachine;

const MAX_TERM_START_COUNT: usize = 128;

pub(super) struct DivergenceState {
    /// The first entry of each recent term. Checkpoints store them, and a leader offers them with
    /// a snapshot, whose position alone contradicts no earlier entry.
    pub term_starts: VecDeque<LogPosition>,
    /// The commit index when a leader last contradicted the committed entries.
    contradicted_commit_index: Option<u64>,
}

impl DivergenceState {
    pub fn new(term_starts: VecDeque<LogPosition>) -> Self {
        Self { term_starts, contradicted_commit_index: None }
    }

    pub fn record_applied_entry(&mut self, position: LogPosition) {
        if self.term_starts.back().is_none_or(|last| last.term < position.term) {
            if self.term_starts.len() == MAX_TERM_START_COUNT {
                self.term_starts.pop_front();
            }
            self.term_starts.push_back(position);
        }
    }

    pub fn encode_term_starts(&self) -> Bytes {
        encode(&self.term_starts)
    }
}

impl<M: StateMachine> Replica<M> {
    /// Whether no log that has this replica's committed entries can have `position`.
    fn contradicts_commit(&self, position: LogPosition) -> bool {
        let log = &self.raft.raft.raft_log;
        // The term of a compacted entry is unknown.
        let find_term = |index| log.term(index).ok().filter(|&term| term > 0);
        let Some(committed_term) = find_term(log.committed).filter(|_| position.term > 0) else {
            return false;
        };
        if position.index > log.committed {
            return position.term < committed_term;
        }
        find_term(position.index)
            .map_or(position.term > committed_term, |term| term != position.term)
    }

    /// `message` has no earlier term. Raft would acknowledge an append without comparing committed
    /// entries, and the leader would count this replica for entries that it does not have.
    pub(super) fn detect_divergence(&mut self, context: &mut Context, message: &Message) {
        let term_starts: Vec<LogPosition> = match message.msg_type {
            MessageType::MsgAppend => Vec::new(),
            // Release 0.1 sends none.
            MessageType::MsgSnapshot => decode(&message.context).unwrap_or_default(),
            _ => return,
        };
        let commit_index = self.raft.raft.raft_log.committed;
        let entries = message.entries.iter().take_while(|entry| entry.index <= commit_index);
        let is_diverged = entries
            .map(|entry| LogPosition { term: entry.term, index: entry.index })
            .chain([LogPosition { term: message.log_term, index: message.index }])
            .chain(term_starts)
            .any(|position| self.contradicts_commit(position));
        if is_diverged
            && self.divergence.contradicted_commit_index.replace(commit_index) != Some(commit_index)
        {
            tracing::error!(
                group_id = self.group_id,
                leader = message.from,
                commit_index,
                "the leader lacks committed entries; this replica keeps them and stops following"
            );
            context.has_status_changed = true;
        }
    }

    /// Whether this replica is the only voter by its log, but the map has later voters. A sole voter
    /// commits every configuration itself, so its disk is an old copy that has run without its peers.
    pub(super) fn is_superseded(&self) -> bool {
        let is_own = |node_id| node_id == self.options.node_id;
        let latest = self.membership.get_latest();
        self.recovery.is_none()
            && self.membership.assignment.as_ref().is_some_and(|assignment| {
                assignment.configuration.version > latest.version
                    && latest.has_quorum(is_own)
                    && !assignment.configuration.has_quorum(is_own)
            })
    }

    pub(super) fn is_diverged(&self) -> bool {
        self.divergence.contradicted_commit_index == Some(self.raft.raft.raft_log.committed)
            || self.is_superseded()
    }
}
