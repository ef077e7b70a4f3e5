//! Recovery of a replica that may have forgotten votes or entries. A new replica starts here too.
//!
//! It follows a leader once it has a bound for its forgotten terms and acknowledgements, and votes
//! once its log has reached that bound. Either of two kinds of evidence gives the bound:
//!
//! - A leader has committed, without this replica, an entry that it appended after the query. No
//!   election or commit that counts on something forgotten can succeed after that.
//! - Every other member has answered. Any vote that this replica cast is known to the candidate, and
//!   any entry that it acknowledged is known to the leader that sent it or was never committed. The
//!   members are those of the latest committed configuration that any answer names, and of later ones.
//!
//! The answers prove nothing if the recovering voters form a quorum, since they alone can have committed
//! entries. The replica then waits until they have recovered without it, or for the operator.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use forklog_core::membership::{Assignment, Configuration};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::log::LogPosition;
use crate::NodeId;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RecoveryReport {
    pub term: u64,
    /// The default on a learner, whose log no commit has counted on.
    pub last: LogPosition,
    pub commit_index: u64,
    pub is_recovering: bool,
    /// A committed entry that the sender, as the leader, appended after the query.
    pub barrier: Option<LogPosition>,
    /// The sender's latest committed configuration, and then the later ones in its log.
    pub configurations: Vec<Configuration>,
}

struct Bound {
    term: u64,
    last: LogPosition,
    commit_index: u64,
    is_recovering: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Evidence {
    Incomplete,
    AllMembers,
    Barrier,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum RecoveryCause {
    /// The disk can be an old copy, but nothing shows that it lacks anything.
    SuspectDisk,
    /// The disk is empty or corrupt, or a peer has seen a later state of it.
    DataLoss,
    /// A suspect disk that the operator has confirmed to be current.
    ConfirmedDisk,
    /// `forklog restore` has written the disk. Nothing was committed under its new identity.
    Restore,
}

pub(super) struct Recovery {
    /// Tells answers to this recovery from delayed answers to an earlier one.
    pub nonce: u64,
    pub cause: RecoveryCause,
    node_id: NodeId,
    /// A member that has not answered for this long counts as down.
    answer_timeout: Duration,
    /// The latest committed configuration, and then all later ones that any replica has.
    configurations: Vec<Configuration>,
    bounds: BTreeMap<NodeId, Bound>,
    evidence: Evidence,
    /// When each member that is not itself recovering last answered.
    intact_members: BTreeMap<NodeId, Instant>,
    /// The members whose last answer says that they are recovering.
    recovering_members: BTreeSet<NodeId>,
    /// This replica or another one has had an entry.
    has_seen_entries: bool,
    /// `None` until the first assignment.
    target_voters: Option<Vec<NodeId>>,
    start_time: Instant,
}

impl Recovery {
    pub fn new(
        nonce: u64,
        cause: RecoveryCause,
        node_id: NodeId,
        configurations: Vec<Configuration>,
        has_entries: bool,
        answer_timeout: Duration,
    ) -> Self {
        Self {
            nonce,
            cause,
            node_id,
            answer_timeout,
            configurations,
            bounds: BTreeMap::new(),
            evidence: Evidence::Incomplete,
            intact_members: BTreeMap::new(),
            recovering_members: BTreeSet::new(),
            has_seen_entries: has_entries,
            target_voters: None,
            start_time: Instant::now(),
        }
    }

    pub fn is_sole_voter(&self) -> bool {
        self.configurations.iter().all(|c| c.has_quorum(|voter| voter == self.node_id))
    }

    /// Whether the group has had a leader. The first one commits a configuration above version 0.
    fn is_group_formed(&self) -> bool {
        self.has_seen_entries || self.configurations[0].version > 0
    }

    fn is_quorum_lost(&self) -> bool {
        let is_recovering = |id| id == self.node_id || self.recovering_members.contains(&id);
        matches!(self.cause, RecoveryCause::DataLoss | RecoveryCause::SuspectDisk)
            && self.is_group_formed()
            && self.configurations.iter().any(|c| c.has_quorum(is_recovering))
    }

    pub fn list_peers(&self) -> BTreeSet<NodeId> {
        let members = self.configurations.iter().flat_map(Configuration::iter_members);
        // The map can lack the configurations that have made them voters.
        let candidates = self.target_voters.iter().flatten().filter(|_| self.is_sole_voter());
        members.chain(candidates.copied()).filter(|&member| member != self.node_id).collect()
    }

    pub fn add_assignment(&mut self, assignment: &Assignment, new_nonce: u64) {
        self.add_committed_configuration(&assignment.configuration, new_nonce);
        self.target_voters = Some(assignment.target.voters.clone());
        self.check_completeness();
    }

    pub fn needs_confirmation(&self) -> bool {
        self.cause == RecoveryCause::SuspectDisk && self.is_stalled()
    }

    pub fn confirm_disk(&mut self) {
        if self.cause == RecoveryCause::SuspectDisk {
            self.cause = RecoveryCause::ConfirmedDisk;
            self.check_completeness();
        }
    }

    /// Earlier answers may predate `committed`, and then lack entries that only its former members
    /// have reported. So an incomplete recovery starts again.
    fn add_committed_configuration(&mut self, committed: &Configuration, new_nonce: u64) {
        if committed.version <= self.configurations[0].version {
            return;
        }
        self.configurations.retain(|later| later.version > committed.version);
        self.configurations.insert(0, committed.clone());
        if !self.is_bounded() {
            self.nonce = new_nonce;
            self.bounds.clear();
        }
    }

    /// `report` answers a query with the current nonce.
    pub fn add_report(&mut self, from: NodeId, report: RecoveryReport, new_nonce: u64) {
        let RecoveryReport { term, last, commit_index, is_recovering, .. } = report;
        if let Some(last) = report.barrier.filter(|_| !self.is_bounded()) {
            self.bounds =
                [(from, Bound { term, last, commit_index: last.index, is_recovering })].into();
            self.evidence = Evidence::Barrier;
        }
        self.has_seen_entries |= last.index > 0 || commit_index > 0;
        if is_recovering {
            self.intact_members.remove(&from);
            self.recovering_members.insert(from);
        } else {
            self.recovering_members.remove(&from);
            self.intact_members.insert(from, Instant::now());
        }
        let (nonce, mut configurations) = (self.nonce, report.configurations.into_iter());
        let Some(committed) = configurations.next() else { return };
        self.add_committed_configuration(&committed, new_nonce);
        for later in configurations {
            if later.version > self.configurations[0].version
                && !self.configurations.contains(&later)
            {
                self.configurations.push(later);
            }
        }
        if self.evidence == Evidence::Incomplete && self.nonce == nonce {
            self.bounds.entry(from).or_insert(Bound { term, last, commit_index, is_recovering });
        }
        self.check_completeness();
        // Any answer to the nonce is a valid bound. Keeping each member's lowest position fixes the
        // target under load, and lowers it if that member loses an entry that it had not synced.
        if let Some(bound) = self.bounds.get_mut(&from)
            && self.evidence != Evidence::Barrier
        {
            bound.last = bound.last.min(last);
        }
    }

    fn check_completeness(&mut self) {
        // A learner whose voters have lost data could never reach the bound that they gave it.
        let is_voter = self.configurations.iter().any(|c| c.is_voter(self.node_id));
        if self.evidence == Evidence::Barrier && (is_voter || !self.is_quorum_lost()) {
            return;
        }
        if self.is_quorum_lost() {
            self.evidence = Evidence::Incomplete;
            // Such a member can return on its earlier disk, which has a longer log.
            self.bounds.retain(|member, _| !self.recovering_members.contains(member));
        } else if (!self.is_sole_voter() || self.target_voters.is_some())
            && self.list_peers().iter().all(|peer| self.bounds.contains_key(peer))
        {
            self.evidence = Evidence::AllMembers;
        }
    }

    /// Whether no answer and no leader can end this recovery while the voters stay as they are. A
    /// sole voter that has its bound and still recovers lacks entries that a learner has.
    pub fn is_stalled(&self) -> bool {
        if self.is_bounded() { self.is_sole_voter() } else { self.is_quorum_lost() }
    }

    /// Whether the group needs this voter's previous disk, or the members have not yet had the time
    /// to show that it does.
    pub fn may_need_previous_disk(&self, now: Instant) -> bool {
        self.cause == RecoveryCause::DataLoss
            && self.is_group_formed()
            && self.configurations[0].is_voter(self.node_id)
            && (self.is_stalled() || now < self.start_time + self.answer_timeout)
    }

    /// Whether the replica can act on its own configuration, which has `version`. A forced recovery
    /// puts none in the log, and the voters that it has replaced could elect a second leader.
    pub fn allows_configuration(&self, version: u64) -> bool {
        version >= self.configurations[0].version
            || self.configurations.iter().any(|c| c.is_voter(self.node_id))
    }

    pub fn is_bounded(&self) -> bool {
        self.evidence != Evidence::Incomplete
    }

    pub fn get_highest_term(&self) -> u64 {
        self.bounds.values().map(|bound| bound.term).max().unwrap_or(0)
    }

    /// Whether no replica has raised its term yet, above those that clients have seen since the backup.
    pub fn is_first_after_restore(&self) -> bool {
        self.cause == RecoveryCause::Restore
            && self.is_group_formed()
            && self.bounds.values().all(|bound| bound.is_recovering)
    }

    /// Whether a log that ends at `last` has all that this replica can have acknowledged.
    pub fn is_covered_by(&self, last: LogPosition, own_commit_index: u64) -> bool {
        self.is_bounded()
            && last.index >= own_commit_index
            && self.bounds.values().all(|b| last >= b.last && last.index >= b.commit_index)
    }

    /// Whether too few voters are up and intact to elect a leader from which this one could catch up.
    pub fn is_vote_required(&self, now: Instant) -> bool {
        let is_intact = |member| {
            self.intact_members.get(&member).is_some_and(|time| now < *time + self.answer_timeout)
        };
        !self.configurations.iter().all(|configuration| configuration.has_quorum(is_intact))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(60);

    fn create_configuration(version: u64, voters: &[NodeId]) -> Configuration {
        Configuration { version, voters: voters.to_vec(), ..Configuration::default() }
    }

    fn create_recovery(voters: &[NodeId]) -> Recovery {
        create_recovery_after(RecoveryCause::SuspectDisk, create_configuration(0, voters))
    }

    fn create_recovery_after(cause: RecoveryCause, configuration: Configuration) -> Recovery {
        Recovery::new(1, cause, 1, vec![configuration], false, TIMEOUT)
    }

    fn create_empty_report() -> RecoveryReport {
        RecoveryReport { is_recovering: true, ..create_report(0, 0) }
    }

    #[test]
    fn empty_replicas_start_only_a_group_that_has_had_no_leader() {
        for (version, expected_bounded) in [(0, true), (1, false)] {
            let configuration = create_configuration(version, &[1, 2, 3]);
            let mut recovery = create_recovery_after(RecoveryCause::DataLoss, configuration);
            (2..=3).for_each(|member| recovery.add_report(member, create_empty_report(), 2));
            assert_eq!(recovery.is_bounded(), expected_bounded);
            assert_eq!(recovery.is_stalled(), !expected_bounded);
        }
    }

    #[test]
    fn second_loss_voids_the_bound_until_a_quorum_is_intact() {
        let configuration = create_configuration(0, &[1, 2, 3]);
        let mut recovery = create_recovery_after(RecoveryCause::DataLoss, configuration);
        recovery.add_report(2, create_report(1, 70), 2);
        recovery.add_report(3, create_report(1, 20), 2);
        assert!(recovery.is_bounded());
        recovery.add_report(2, create_empty_report(), 2);
        assert!(recovery.is_stalled() && !recovery.is_bounded());
        recovery.add_report(2, create_report(2, 71), 2);
        assert!(recovery.is_bounded());
    }

    #[test]
    fn sole_voter_needs_a_confirmed_disk_and_the_voters_of_its_target() {
        let configuration = create_configuration(1, &[1]);
        for (target_voters, expected_bounded) in [(vec![1], true), (vec![1, 2, 3], false)] {
            let mut recovery =
                create_recovery_after(RecoveryCause::SuspectDisk, configuration.clone());
            let assignment = Assignment {
                configuration: configuration.clone(),
                ..Assignment::new(target_voters)
            };
            recovery.add_assignment(&assignment, 2);
            assert!(!recovery.is_bounded());
            recovery.confirm_disk();
            assert_eq!(recovery.is_bounded(), expected_bounded);
        }
    }

    #[test]
    fn voter_that_a_forced_recovery_replaced_does_not_use_its_old_configuration() {
        let mut recovery = create_recovery(&[1, 2, 3]);
        let configurations = vec![create_configuration(1000, &[2])];
        recovery.add_report(2, RecoveryReport { configurations, ..create_report(1000, 0) }, 2);
        assert!(!recovery.allows_configuration(0));
        assert!(recovery.allows_configuration(1001));
    }

    fn create_report(term: u64, index: u64) -> RecoveryReport {
        RecoveryReport {
            term,
            last: LogPosition { term, index },
            commit_index: 0,
            is_recovering: false,
            barrier: None,
            configurations: vec![create_configuration(0, &[1, 2, 3])],
        }
    }

    #[test]
    fn requires_every_member_and_the_most_recent_log() {
        let mut recovery = create_recovery(&[1, 2, 3]);
        recovery.add_report(2, create_report(3, 50), 2);
        assert!(!recovery.is_covered_by(LogPosition { term: 9, index: 99 }, 0));
        recovery.add_report(3, create_report(4, 40), 2);
        assert_eq!(recovery.get_highest_term(), 4);
        assert!(!recovery.is_covered_by(LogPosition { term: 3, index: 60 }, 0));
        assert!(recovery.is_covered_by(LogPosition { term: 4, index: 40 }, 0));
        assert!(!recovery.is_covered_by(LogPosition { term: 4, index: 40 }, 41));
        assert!(!recovery.is_vote_required(Instant::now()));
        assert!(recovery.is_vote_required(Instant::now() + TIMEOUT), "the members are down");
    }

    #[test]
    fn keeps_the_target_while_the_leader_appends() {
        let mut recovery = create_recovery(&[1, 2, 3]);
        recovery.confirm_disk();
        recovery.add_report(2, create_report(1, 10), 2);
        recovery.add_report(3, RecoveryReport { is_recovering: true, ..create_report(0, 0) }, 2);
        recovery.add_report(2, create_report(1, 500), 2);
        assert!(recovery.is_covered_by(LogPosition { term: 1, index: 10 }, 0));
        assert!(recovery.is_vote_required(Instant::now()));
    }

    #[test]
    fn barrier_replaces_the_answer_of_a_member_that_is_down() {
        let mut recovery = create_recovery(&[1, 2, 3, 4, 5]);
        (2..=4).for_each(|member| recovery.add_report(member, create_report(7, 10), 2));
        assert!(!recovery.is_bounded());
        let barrier = LogPosition { term: 7, index: 11 };
        recovery.add_report(
            2,
            RecoveryReport { barrier: Some(barrier), ..create_report(7, 12) },
            2,
        );
        assert!(!recovery.is_covered_by(LogPosition { term: 7, index: 10 }, 0));
        assert!(recovery.is_covered_by(barrier, 0));
    }

    #[test]
    fn learner_drops_the_barrier_of_a_sole_voter_that_has_lost_data() {
        let configuration = Configuration { learners: vec![1], ..create_configuration(2, &[2]) };
        let mut recovery = create_recovery_after(RecoveryCause::DataLoss, configuration.clone());
        let (configurations, barrier) =
            (vec![configuration], Some(LogPosition { term: 1, index: 9 }));
        let report = RecoveryReport { configurations, ..create_report(1, 9) };
        recovery.add_report(2, RecoveryReport { barrier, ..report.clone() }, 2);
        assert!(recovery.is_bounded());
        recovery.add_report(2, RecoveryReport { is_recovering: true, ..report }, 2);
        assert!(!recovery.is_bounded());
    }

    #[test]
    fn later_committed_configuration_voids_earlier_answers() {
        let mut recovery = create_recovery(&[1, 2, 3]);
        recovery.add_report(3, create_report(1, 10), 2);
        let configurations = vec![create_configuration(3, &[1, 3, 4])];
        let report = RecoveryReport { configurations, ..create_report(2, 90) };
        recovery.add_report(2, report.clone(), 2);
        assert_eq!((recovery.nonce, recovery.list_peers()), (2, [3, 4].into()));
        recovery.add_report(4, report.clone(), 3);
        assert!(!recovery.is_bounded(), "the answer of node 3 predates the configuration");
        recovery.add_report(3, report, 3);
        assert!(recovery.is_bounded());
    }

    #[test]
    fn asks_the_members_of_an_uncommitted_configuration() {
        let mut recovery = create_recovery(&[1, 2, 3]);
        let mut report = create_report(1, 10);
        report.configurations.push(create_configuration(1, &[1, 2, 4]));
        recovery.add_report(2, report, 2);
        recovery.add_report(3, create_report(1, 9), 2);
        assert!(!recovery.is_bounded());
        recovery.add_report(4, create_report(1, 10), 2);
        assert!(recovery.is_bounded());
    }
}
