//! Puts configurations into effect, and changes them on the leader.
//!
//! As in the Raft paper, a configuration takes effect when it is appended, and voters change through
//! a joint one. So the configuration in effect depends on the log alone. raft-rs, which would wait
//! for the entry to be applied, never sees a configuration entry: its tracker is replaced instead.

use std::time::Duration;

use bytes::Bytes;
use forklog_core::membership::{Assignment, Configuration};
use raft::eraftpb::{ConfChangeSingle, ConfChangeType, Entry};
use raft::{Changer, ProgressTracker};
use serde::{Deserialize, Serialize};

use super::catch_up::MAX_CATCH_UP_WINDOW;
use super::configurations::{LoggedConfiguration, Membership};
use super::log::{LogPosition, create_configuration_entry};
use super::{Context, MAX_INFLIGHT_MESSAGES, Replica};
use crate::{NodeId, StateMachine};

/// Election timeouts after which a joint configuration whose new voter is not in sync is undone.
const JOINT_CONFIGURATION_TIMEOUTS: u32 = 5;

/// What decides from which replica a group without a quorum can continue.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplicaSummary {
    pub term: u64,
    /// (term, index)
    pub last_position: (u64, u64),
    /// The configuration in effect.
    pub configuration: Configuration,
    /// It may have forgotten entries.
    pub is_recovering: bool,
}

/// Replaces the entries that are not known to be committed, since a later leader can have committed
/// others at their indexes.
#[derive(Clone, Serialize, Deserialize)]
pub struct SuffixReplacement {
    /// The highest commit index of any remaining replica.
    pub commit_index: u64,
    /// The group applies it before it serves anything.
    pub command: Bytes,
}

/// Members that `previous` also has keep their progress.
fn create_tracker(
    configuration: &Configuration,
    previous: &ProgressTracker,
    last_index: u64,
) -> raft::Result<ProgressTracker> {
    let list_changes = |change_type, node_ids: &[NodeId]| {
        let create_change = |&node_id: &NodeId| ConfChangeSingle {
            change_type,
            node_id: node_id.into(),
            ..ConfChangeSingle::default()
        };
        node_ids.iter().map(create_change).collect::<Vec<_>>()
    };
    let Configuration { voters, outgoing_voters, learners, .. } = configuration;
    let mut tracker = ProgressTracker::new(MAX_INFLIGHT_MESSAGES);
    let first_voters = if configuration.is_joint() { outgoing_voters } else { voters };
    let additions = list_changes(ConfChangeType::AddNode, first_voters);
    for change in
        additions.into_iter().chain(list_changes(ConfChangeType::AddLearnerNode, learners))
    {
        let (result, changes) = Changer::new(&tracker).simple(&[change])?;
        tracker.apply_conf(result, changes, last_index);
    }
    if configuration.is_joint() {
        let mut changes = list_changes(ConfChangeType::RemoveNode, outgoing_voters);
        changes.extend(list_changes(ConfChangeType::AddNode, voters));
        let (result, changes) = Changer::new(&tracker).enter_joint(false, &changes)?;
        tracker.apply_conf(result, changes, last_index);
    }
    for (&node_id, progress) in tracker.iter_mut() {
        match previous.get(node_id) {
            Some(known) => *progress = known.clone(),
            None if learners.contains(&(node_id as NodeId)) => {
                progress.ins.set_cap(MAX_CATCH_UP_WINDOW)
            }
            None => {}
        }
    }
    Ok(tracker)
}

impl<M: StateMachine> Replica<M> {
    /// Puts the latest configuration into effect.
    pub(super) fn install_configuration(&mut self, context: &mut Context) {
        let (configuration, raft) = (self.membership.get_latest(), &mut self.raft.raft);
        let last_index = raft.raft_log.last_index();
        *raft.mut_prs() = create_tracker(configuration, raft.prs(), last_index)
            .unwrap_or_else(|error| panic!("{configuration:?} is invalid: {error}"));
        raft.post_conf_change();
        if let Some(leadership) = &mut self.leadership {
            leadership.set_configuration(configuration, last_index);
        }
        configuration.iter_members().for_each(|member| context.outbox.add_peer(member));
    }

    /// Call it after each change of the log, with the configurations that may have been appended.
    pub(super) fn track_configurations(
        &mut self,
        context: &mut Context,
        candidates: Vec<LoggedConfiguration>,
    ) {
        let log = &self.raft.raft.raft_log;
        if self
            .membership
            .follow_log(candidates, |position| log.match_term(position.index, position.term))
        {
            self.install_configuration(context);
        }
    }

    pub(crate) fn update_assignment(&mut self, context: &mut Context, assignment: &Assignment) {
        self.membership.assignment = Some(assignment.clone());
        self.is_formation_recorded |= assignment.configuration.version > 0;
        self.establish_leadership(context);
        if self.recovery.is_some() {
            let nonce = context.environment.generate_random_u64();
            self.update_recovery(context, |recovery| recovery.add_assignment(assignment, nonce));
        } else if self.is_superseded() {
            tracing::error!(
                group_id = self.group_id,
                "the group has continued without this sole voter, which keeps its log and stops"
            );
            self.step_down(context);
            context.has_status_changed = true;
        }
    }

    pub(super) fn establish_leadership(&mut self, context: &mut Context) {
        if let Some(leadership) = &mut self.leadership
            && !leadership.is_established
            && leadership.has_applied_own_entry
            && self.is_formation_recorded
        {
            leadership.is_established = true;
            leadership.extend_lease();
            context.has_status_changed = true;
        }
    }

    /// Whether a configuration above `version` may count on this replica's log.
    pub(crate) fn is_voter_after(&self, version: u64) -> bool {
        self.membership.list_all().iter().any(|configuration| {
            configuration.version > version && configuration.is_voter(self.options.node_id)
        })
    }

    /// A leader takes the next step to its target. It must have committed an entry of its term, so
    /// that no configuration of an earlier leader that it lacks can still commit.
    pub(super) fn advance_configuration(&mut self, context: &mut Context) {
        let (Some(leadership), Some(Assignment { target, .. })) =
            (&self.leadership, &self.membership.assignment)
        else {
            return;
        };
        let (raft, node_id) = (&self.raft.raft, self.options.node_id);
        if !leadership.has_applied_own_entry
            || leadership.is_lease_revoked
            || self.membership.is_change_pending()
            || !self.can_lead(context)
        {
            return;
        }
        let is_caught_up = |member: NodeId| {
            let matched_index = raft.prs().get(member.into()).map_or(0, |p| p.matched);
            member == node_id
                || (matched_index >= leadership.configuration_index
                    && leadership.followers.get(&member).is_some_and(|f| f.in_sync_since.is_some()))
        };
        let timeout = self.options.election_timeout * JOINT_CONFIGURATION_TIMEOUTS;
        let is_overdue = context.now >= leadership.configuration_time + timeout;
        let committed = &self.membership.committed;
        // The map records this version, so that erased replicas do not take the group for a new one.
        let mark_formed =
            || (committed.version == 0).then(|| Configuration { version: 1, ..committed.clone() });
        let Some(next) = committed.plan_next(target, is_caught_up, is_overdue).or_else(mark_formed)
        else {
            return;
        };
        if !next.is_voter(node_id) {
            // A leader never appends its own removal, so it always has a vote.
            let preferred = target.voters.iter().filter(|voter| next.voters.contains(voter));
            let candidates = preferred.chain(&next.voters).copied();
            let successor = self.find_successor(context, candidates, Duration::ZERO);
            return self.transfer_leadership(successor);
        }
        tracing::info!(group_id = self.group_id, ?next, "changing the configuration");
        let position = self.append_internal_entry(create_configuration_entry(&next));
        self.track_configurations(context, vec![(position, next)]);
        self.raft.raft.bcast_append();
    }

    /// Appends an entry that has no reply. The replica must be the leader.
    pub(super) fn append_internal_entry(&mut self, entry: Entry) -> LogPosition {
        assert!(self.raft.raft.append_entry(&mut [entry]), "uncommitted entries have no limit");
        self.get_last_position()
    }

    pub fn get_summary(&self) -> ReplicaSummary {
        let last = self.get_last_position();
        ReplicaSummary {
            term: self.raft.raft.term,
            last_position: (last.term, last.index),
            configuration: self.membership.get_latest().clone(),
            is_recovering: self.recovery.is_some(),
        }
    }

    /// The index up to which this replica's log is known to be committed.
    pub(crate) fn get_committed_log_index(&self) -> u64 {
        self.raft.raft.raft_log.committed
    }

    fn replace_uncommitted_entries(
        &mut self,
        SuffixReplacement { commit_index, command }: SuffixReplacement,
    ) {
        let (term, log) = (self.raft.raft.term, &mut self.raft.raft.raft_log);
        let index = commit_index.clamp(log.committed, log.last_index());
        let previous_term = log.term(index).expect("the log has its commit index");
        let entry = Entry { term, index: index + 1, data: command, ..Entry::default() };
        log.maybe_append(index, previous_term, index, &[entry]).expect("the term matches");
    }

    /// Returns false, and changes nothing, if the group has reached `version` by another recovery.
    pub(crate) fn force_sole_voter(
        &mut self,
        context: &mut Context,
        (version, term): (u64, u64),
        replacement: Option<SuffixReplacement>,
    ) -> bool {
        let latest = self.membership.get_latest();
        if latest.version >= version {
            return false;
        }
        let configuration = Configuration {
            version,
            target_epoch: latest.target_epoch,
            voters: vec![self.options.node_id],
            ..Configuration::default()
        };
        tracing::warn!(group_id = self.group_id, ?latest, "forced to be the only voter");
        self.raft.raft.become_follower(term.max(self.raft.raft.term + 1), raft::INVALID_ID);
        self.update_leadership(context);
        // One WAL record holds the replacement and the configuration.
        if let Some(replacement) = replacement {
            self.replace_uncommitted_entries(replacement);
        }
        let assignment = self.membership.assignment.take();
        self.membership = Membership::new(configuration);
        self.membership.assignment = assignment;
        self.install_configuration(context);
        (self.recovery, self.known_commit_index) = (None, 0);
        self.election_deadline = context.now;
        self.is_record_required = true;
        self.is_poll_required = true;
        context.has_status_changed = true;
        true
    }
}
