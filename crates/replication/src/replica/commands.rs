//! The commands that would precede a proposal, for a caller that must examine them first.

use bytes::Bytes;
use raft::eraftpb::Entry;

use super::Replica;
use crate::StateMachine;

/// The entries that the replication layer itself appends have a context, or no data.
fn get_command(entry: &Entry) -> Option<&Bytes> {
    (entry.context.is_empty() && !entry.data.is_empty()).then_some(&entry.data)
}

/// Commands in log order, committed or not.
pub struct CommandPage {
    pub commands: Vec<Bytes>,
    /// The next page starts after this index. It does not count staged commands, which have none.
    pub last_index: u64,
    /// A command that is proposed in the same call follows these directly, if it commits at all.
    pub is_complete: bool,
}

impl<M: StateMachine> Replica<M> {
    pub fn get_applied_index(&self) -> u64 {
        self.applied_index
    }

    /// On a leader, the commands of about `max_count` entries after `index`. Returns `None` if
    /// those entries have left memory. An index is valid only within the term that gave it.
    pub fn list_commands_after(&self, index: u64, max_count: usize) -> Option<CommandPage> {
        let (log, end_index) = (self.get_log(), self.get_last_position().index);
        if !(log.get_start().index..=log.get_last().index).contains(&index) {
            return None;
        }
        let entries = log.iter_after(index).take(max_count);
        let last_index = entries.clone().last().map_or(index, |entry| entry.index);
        let is_complete = last_index == end_index;
        let staged = self.staged_proposals.iter().map(|(entry, _)| entry).filter(|_| is_complete);
        let commands = entries.chain(staged).filter_map(get_command).cloned().collect();
        Some(CommandPage { commands, last_index, is_complete })
    }
}
