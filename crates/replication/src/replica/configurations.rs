//! The configurations in one replica's log, and its group's target.

use forklog_core::membership::{Assignment, Configuration};
use raft::eraftpb::Entry;

use super::log::{LogPosition, ReplicaLog, decode_configuration};
use crate::NodeId;

pub(super) type LoggedConfiguration = (LogPosition, Configuration);

pub(super) fn list_configurations<'a>(
    entries: impl Iterator<Item = &'a Entry>,
) -> Vec<LoggedConfiguration> {
    let decode_entry = |entry: &Entry| {
        Some((LogPosition { term: entry.term, index: entry.index }, decode_configuration(entry)?))
    };
    entries.filter_map(decode_entry).collect()
}

pub(super) struct Membership {
    /// The latest one known to be committed. A new replica has it from its assignment, before its log.
    pub committed: Configuration,
    /// The later ones in the log.
    pending: Vec<LoggedConfiguration>,
    /// The latest from the cluster map.
    pub assignment: Option<Assignment>,
}

impl Membership {
    pub fn new(committed: Configuration) -> Self {
        Self { committed, pending: Vec::new(), assignment: None }
    }

    /// Continues from a checkpoint's configuration and the `log` that follows it.
    pub fn restore(&mut self, checkpointed: Configuration, log: &ReplicaLog) {
        if checkpointed.version > self.committed.version {
            self.committed = checkpointed;
        }
        self.pending = list_configurations(log.iter_after(log.get_start().index));
        self.pending.retain(|(_, configuration)| configuration.version > self.committed.version);
    }

    /// The configuration in effect.
    pub fn get_latest(&self) -> &Configuration {
        self.pending.last().map_or(&self.committed, |(_, configuration)| configuration)
    }

    pub fn is_change_pending(&self) -> bool {
        !self.pending.is_empty()
    }

    /// The committed configuration, and then the later ones.
    pub fn list_all(&self) -> Vec<Configuration> {
        let pending = self.pending.iter().map(|(_, configuration)| configuration);
        [&self.committed].into_iter().chain(pending).cloned().collect()
    }

    /// Forgets the configurations that were overwritten, and adds those of `candidates` that were
    /// appended. Returns whether anything changed.
    pub fn follow_log(
        &mut self,
        candidates: Vec<LoggedConfiguration>,
        is_in_log: impl Fn(LogPosition) -> bool,
    ) -> bool {
        let previous_count = self.pending.len();
        self.pending.retain(|(position, _)| is_in_log(*position));
        let mut has_changed = self.pending.len() != previous_count;
        for (position, configuration) in candidates {
            if is_in_log(position) && configuration.version > self.get_latest().version {
                self.pending.push((position, configuration));
                has_changed = true;
            }
        }
        has_changed
    }

    pub fn commit_through(&mut self, index: u64) {
        let committed = self.pending.extract_if(.., |(position, _)| position.index <= index);
        if let Some((_, configuration)) = committed.last() {
            self.committed = configuration;
        }
    }

    fn get_preferences(&self) -> &[NodeId] {
        let target = self.assignment.as_ref().map(|assignment| &assignment.target);
        let target = target.filter(|target| target.epoch >= self.get_latest().target_epoch);
        target.map_or(&[], |target| &target.voters)
    }

    /// The voters that stay, in their order of preference for leadership.
    pub fn iter_candidates(&self) -> impl Iterator<Item = NodeId> + '_ {
        let (preferences, voters) = (self.get_preferences(), &self.get_latest().voters);
        let preferred = preferences.iter().filter(|node_id| voters.contains(node_id));
        preferred.chain(voters.iter().filter(|voter| !preferences.contains(voter))).copied()
    }

    /// A leader keeps its role during a joint configuration, which it may have to undo.
    pub fn iter_preferred_leaders(&self) -> impl Iterator<Item = NodeId> + '_ {
        let has_preference = !self.get_preferences().is_empty() && !self.get_latest().is_joint();
        self.iter_candidates().filter(move |_| has_preference)
    }

    pub fn get_preferred_leader(&self) -> Option<NodeId> {
        self.iter_preferred_leaders().next()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_entry(term: u64, index: u64, version: u64, learner: NodeId) -> LoggedConfiguration {
        let (voters, learners) = (vec![1, 2, 3], vec![learner]);
        (
            LogPosition { term, index },
            Configuration { version, voters, learners, ..Default::default() },
        )
    }

    #[test]
    fn configuration_in_effect_follows_appends_and_truncations() {
        let committed = create_entry(1, 5, 3, 7);
        let (overwritten, successor) = (create_entry(1, 10, 4, 8), create_entry(2, 11, 4, 9));
        let mut membership = Membership::new(committed.1.clone());
        assert!(!membership.follow_log(vec![create_entry(1, 2, 1, 6)], |_| true), "a replay");
        assert!(!membership.follow_log(vec![overwritten.clone()], |_| false), "a refused append");
        assert!(membership.follow_log(vec![overwritten.clone()], |_| true));
        assert_eq!(membership.get_latest(), &overwritten.1);

        let is_of_new_leader = |position: LogPosition| position.term == 2;
        assert!(membership.follow_log(Vec::new(), is_of_new_leader));
        assert_eq!(membership.get_latest(), &committed.1);
        assert!(membership.follow_log(vec![successor.clone()], is_of_new_leader));
        assert!(!membership.follow_log(vec![successor.clone()], is_of_new_leader), "a duplicate");
        membership.commit_through(11);
        assert_eq!(membership.list_all(), [successor.1]);
    }
}
