//! Recovery of a replica that may have forgotten votes or entries. A new replica starts here too.
//!
//! It asks every other voter for its term and last log position. Any vote that it cast is known to
//! the candidate, and any entry that it acknowledged is known to the leader that sent it or was
//! never committed. So the highest term bounds its votes and the highest position bounds its
//! acknowledgements. It follows a leader once all have answered, and votes once it has caught up.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::log::LogPosition;
use crate::NodeId;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct RecoveryReport {
    pub term: u64,
    pub last: LogPosition,
    pub commit_index: u64,
    pub is_recovering: bool,
}

pub(super) struct Recovery {
    /// Tells answers to this recovery from delayed answers to an earlier one.
    pub nonce: u64,
    voter_count: usize,
    reports: BTreeMap<NodeId, RecoveryReport>,
}

impl Recovery {
    pub fn new(nonce: u64, voter_count: usize) -> Self {
        Self { nonce, voter_count, reports: BTreeMap::new() }
    }

    /// Any answer since recovery began is a valid bound. Keeping each voter's lowest position fixes
    /// the target under load, and lowers it if that voter loses an entry that it had not synced.
    pub fn add_report(&mut self, voter: NodeId, report: RecoveryReport) {
        let known = self.reports.entry(voter).or_insert(report);
        known.last = known.last.min(report.last);
        known.is_recovering = report.is_recovering;
    }

    pub fn has_all_reports(&self) -> bool {
        self.reports.len() + 1 == self.voter_count
    }

    pub fn get_highest_term(&self) -> u64 {
        self.reports.values().map(|report| report.term).max().unwrap_or(0)
    }

    /// Whether a log that ends at `last` has all that this replica can have acknowledged.
    pub fn is_covered_by(&self, last: LogPosition, own_commit_index: u64) -> bool {
        self.has_all_reports()
            && last.index >= own_commit_index
            && self.reports.values().all(|r| last >= r.last && last.index >= r.commit_index)
    }

    /// Whether too few voters are intact to elect a leader from which this one could catch up.
    pub fn is_vote_required(&self) -> bool {
        let intact_count = self.reports.values().filter(|report| !report.is_recovering).count();
        intact_count <= self.voter_count / 2
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_report(term: u64, index: u64, is_recovering: bool) -> RecoveryReport {
        RecoveryReport { term, last: LogPosition { term, index }, commit_index: 0, is_recovering }
    }

    #[test]
    fn requires_every_voter_and_the_most_recent_log() {
        let mut recovery = Recovery::new(1, 3);
        recovery.add_report(2, create_report(3, 50, false));
        assert!(!recovery.is_covered_by(LogPosition { term: 9, index: 99 }, 0));
        recovery.add_report(3, create_report(4, 40, false));
        assert_eq!(recovery.get_highest_term(), 4);
        assert!(!recovery.is_covered_by(LogPosition { term: 3, index: 60 }, 0));
        assert!(recovery.is_covered_by(LogPosition { term: 4, index: 40 }, 0));
        assert!(!recovery.is_covered_by(LogPosition { term: 4, index: 40 }, 41));
        assert!(!recovery.is_vote_required());
    }

    #[test]
    fn keeps_the_target_while_the_leader_appends() {
        let mut recovery = Recovery::new(1, 3);
        recovery.add_report(2, create_report(1, 10, false));
        recovery.add_report(3, create_report(0, 0, true));
        recovery.add_report(2, create_report(1, 500, false));
        assert!(recovery.is_covered_by(LogPosition { term: 1, index: 10 }, 0));
        assert!(recovery.is_vote_required());
    }
}
