//! The members of one Raft group, and the steps by which its leader changes them.
//!
//! A move takes three entries: one adds the learner, one makes the configuration joint, and one
//! leaves it. No step lowers the number of complete replicas.

use serde::{Deserialize, Serialize};

use crate::NodeId;

/// A forced recovery adds this to a group's term and configuration version, since the lost replicas
/// can have reached values that no survivor has seen. Leader epochs follow the term, and clients
/// ignore a leader whose epoch is below one that they know. A restore adds it to the terms too.
pub const TERM_AND_VERSION_STEP: u64 = 1000;

/// The voters that a group should have.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Target {
    /// Rises whenever the set of voters changes.
    pub epoch: u64,
    /// In their order of preference for leadership.
    pub voters: Vec<NodeId>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Configuration {
    /// Rises with each change. Committed configurations of one version are equal.
    pub version: u64,
    /// The latest [`Target::epoch`] that the group has acted on. It ignores earlier targets.
    pub target_epoch: u64,
    pub voters: Vec<NodeId>,
    /// The previous voters, while the configuration is joint.
    pub outgoing_voters: Vec<NodeId>,
    pub learners: Vec<NodeId>,
}

pub(super) fn have_same_nodes(left: &[NodeId], right: &[NodeId]) -> bool {
    left.len() == right.len() && left.iter().all(|node_id| right.contains(node_id))
}

fn subtract_nodes(nodes: &[NodeId], excluded: &[NodeId]) -> Vec<NodeId> {
    nodes.iter().copied().filter(|node_id| !excluded.contains(node_id)).collect()
}

fn has_majority(voters: &[NodeId], is_counted: impl Fn(NodeId) -> bool) -> bool {
    voters.iter().filter(|&&voter| is_counted(voter)).count() > voters.len() / 2
}

impl Configuration {
    pub fn is_joint(&self) -> bool {
        !self.outgoing_voters.is_empty()
    }

    pub fn is_voter(&self, node_id: NodeId) -> bool {
        self.voters.contains(&node_id) || self.outgoing_voters.contains(&node_id)
    }

    pub fn is_member(&self, node_id: NodeId) -> bool {
        self.is_voter(node_id) || self.learners.contains(&node_id)
    }

    /// Returns each voter and learner once.
    pub fn iter_members(&self) -> impl Iterator<Item = NodeId> + '_ {
        let departing = self.outgoing_voters.iter().filter(|voter| !self.voters.contains(voter));
        self.voters.iter().chain(departing).chain(&self.learners).copied()
    }

    /// Whether the nodes for which `is_counted` holds can elect a leader and commit.
    pub fn has_quorum(&self, is_counted: impl Fn(NodeId) -> bool) -> bool {
        has_majority(&self.voters, &is_counted)
            && (!self.is_joint() || has_majority(&self.outgoing_voters, &is_counted))
    }

    /// Whether it has a voter, and names no node twice and none with the ID 0.
    pub fn is_valid(&self) -> bool {
        let mut members: Vec<_> = self.iter_members().collect();
        members.sort_unstable();
        !self.voters.is_empty() && members[0] != 0 && members.is_sorted_by(|a, b| a < b)
    }

    pub fn has_reached(&self, target: &Target) -> bool {
        self.target_epoch == target.epoch
            && have_same_nodes(&self.voters, &target.voters)
            && !self.is_joint()
            && self.learners.is_empty()
    }

    /// Returns the successor of this committed configuration on the way to `target`, or `None` if
    /// there is nothing to do yet. `is_caught_up` tells which members are in sync and hold this
    /// configuration. With `is_overdue`, a promotion that cannot finish is undone.
    pub fn plan_next(
        &self,
        target: &Target,
        is_caught_up: impl Fn(NodeId) -> bool,
        is_overdue: bool,
    ) -> Option<Self> {
        let successor = Self { version: self.version + 1, ..self.clone() };
        let can_take_over = |voters: &[NodeId], previous: &[NodeId]| {
            has_majority(voters, &is_caught_up)
                && subtract_nodes(voters, previous).into_iter().all(&is_caught_up)
        };
        if self.is_joint() {
            let successor = Self { outgoing_voters: Vec::new(), ..successor };
            if can_take_over(&self.voters, &self.outgoing_voters) {
                return Some(successor);
            }
            let voters = self.outgoing_voters.clone();
            return (is_overdue && has_majority(&voters, &is_caught_up)).then(|| Self {
                learners: subtract_nodes(&self.voters, &voters),
                voters,
                ..successor
            });
        }
        if target.epoch < self.target_epoch || self.has_reached(target) {
            return None;
        }
        let learners = subtract_nodes(&target.voters, &self.voters);
        if target.epoch > self.target_epoch || !have_same_nodes(&learners, &self.learners) {
            return Some(Self { target_epoch: target.epoch, learners, ..successor });
        }
        can_take_over(&target.voters, &self.voters).then(|| Self {
            voters: target.voters.clone(),
            outgoing_voters: self.voters.clone(),
            learners: Vec::new(),
            ..successor
        })
    }
}
