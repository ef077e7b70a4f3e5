//! The planner's working copy of all targets, with the load that they put on each node.

use std::collections::BTreeMap;

use super::peers::{MIN_SPARSE_NODE_COUNT, PeerGraph};
use super::planner::{
    Health, MAX_INCOMING_REPLICAS, NodeObservation, Observation, ShardObservation,
};
use super::{Group, NodeState, Plan, Topology};
use crate::{NodeId, ShardId, ShardSplit, SplitProposal};

/// What a move may take of its destination.
#[derive(Clone, Copy)]
pub(super) struct MoveLimits {
    pub max_incoming_count: usize,
    max_disk_percent: u64,
}

impl MoveLimits {
    /// For a move that restores a replica or empties a node.
    pub const REQUIRED: Self =
        Self { max_incoming_count: MAX_INCOMING_REPLICAS, max_disk_percent: 93 };
    /// Moves that only improve the placement leave capacity for the required ones.
    pub const OPTIONAL: Self = Self { max_incoming_count: 2, max_disk_percent: 85 };
}

/// A shard count, appended bytes a second, bytes on disk, and a partition count.
pub(super) type Load = [f64; 4];

#[derive(Clone)]
pub(super) struct NodeLayout<'a> {
    pub state: NodeState,
    pub observation: NodeObservation,
    rack: Option<&'a str>,
    pub replica_load: Load,
    /// Of the shards whose first running voter it is. Leadership takes no disk.
    pub leader_load: Load,
    /// The replicas that it has yet to copy.
    pub incoming_count: usize,
    incoming_bytes: u64,
}

impl NodeLayout<'_> {
    pub fn is_available(&self) -> bool {
        self.state == NodeState::Active && self.observation.health == Health::Up
    }

    pub fn can_lead(&self) -> bool {
        self.is_available() && !self.observation.is_slow
    }
}

#[derive(Clone)]
pub(super) struct Layout<'a> {
    pub topology: &'a Topology,
    pub observation: &'a Observation,
    pub nodes: BTreeMap<NodeId, NodeLayout<'a>>,
    /// Includes the shards that the plan adds.
    pub targets: BTreeMap<Group, Vec<NodeId>>,
    /// `None` in a small cluster.
    pub peers: Option<PeerGraph>,
    /// By parent: the pending splits, and those that the plan adds.
    pub splits: BTreeMap<ShardId, ShardSplit>,
    /// By shard ID, with the load and the partition count that each has after `splits`.
    shards: Vec<(ShardObservation, u32)>,
}

impl<'a> Layout<'a> {
    pub fn new(topology: &'a Topology, observation: &'a Observation) -> Self {
        let create_node = |(&node_id, entry): (&NodeId, &'a super::NodeEntry)| {
            let node = NodeLayout {
                state: entry.state,
                observation: observation.nodes.get(&node_id).copied().unwrap_or_default(),
                rack: entry.rack.as_deref(),
                replica_load: Load::default(),
                leader_load: Load::default(),
                incoming_count: 0,
                incoming_bytes: 0,
            };
            (node_id, node)
        };
        let nodes = topology.nodes.iter().map(create_node).collect();
        let counts =
            observation.growth.partition_counts.iter().copied().chain(std::iter::repeat(0));
        let shards = observation.shards.iter().copied().zip(counts).collect();
        let (targets, splits) = (BTreeMap::new(), topology.pending_splits.clone());
        let peers =
            (topology.iter_members().count() >= MIN_SPARSE_NODE_COUNT).then(PeerGraph::default);
        let mut layout = Self { topology, observation, nodes, targets, peers, splits, shards };
        for (&parent_id, split) in &topology.pending_splits {
            layout.divide_load(parent_id, split.child_id);
        }
        for (group, assignment) in topology.iter_groups() {
            // After a forced recovery, a target can name a node that this catalog has not seen join.
            let voters = assignment.target.voters.iter().copied();
            layout.set_target(group, voters.filter(|id| topology.nodes.contains_key(id)).collect());
        }
        layout
    }

    /// Gives the child the share of its parent's load that it has of their partitions.
    fn divide_load(&mut self, parent_id: ShardId, child_id: ShardId) {
        let Ok([(parent, kept_count), (child, moved_count)]) =
            self.shards.get_disjoint_mut([parent_id as usize, child_id as usize])
        else {
            return;
        };
        let take_share = |value: &mut u64| {
            let share =
                *value / u64::from(*kept_count + *moved_count).max(1) * u64::from(*moved_count);
            *value -= share;
            share
        };
        child.disk_bytes = take_share(&mut parent.disk_bytes);
        child.append_bytes_per_second = take_share(&mut parent.append_bytes_per_second);
    }

    /// Returns the child, which has no voters yet.
    pub fn add_split(&mut self, proposal: &SplitProposal) -> Group {
        let SplitProposal { parent_id, split, partition_count } = *proposal;
        let (parent, child_id) = (Group::Shard(parent_id), self.shards.len() as ShardId);
        let voters = self.targets[&parent].clone();
        self.set_target(parent, Vec::new());
        self.shards[parent_id as usize].1 -= partition_count;
        self.shards.push((ShardObservation::default(), partition_count));
        self.divide_load(parent_id, child_id);
        self.set_target(parent, voters);
        self.splits.insert(parent_id, ShardSplit { child_id, ..split });
        self.set_target(Group::Shard(child_id), Vec::new());
        Group::Shard(child_id)
    }

    pub fn get_observation(&self, group: Group) -> ShardObservation {
        match group {
            Group::Controller => ShardObservation { has_leader: true, ..Default::default() },
            Group::Shard(shard_id) => {
                self.shards.get(shard_id as usize).copied().unwrap_or_default().0
            }
        }
    }

    pub fn get_load(&self, group: Group) -> Load {
        let ShardObservation { append_bytes_per_second, disk_bytes, .. } =
            self.get_observation(group);
        let shard_count = if group == Group::Controller { 0.0 } else { 1.0 };
        let shard = group.get_shard_id().and_then(|id| self.shards.get(id as usize));
        let partition_count = shard.map_or(0, |(_, count)| *count);
        [shard_count, append_bytes_per_second as f64, disk_bytes as f64, partition_count.into()]
    }

    /// The voters that hold the group's data now. A new shard has no data to copy.
    pub fn get_current_voters(&self, group: Group) -> Option<&'a [NodeId]> {
        Some(&self.topology.get_assignment(group)?.configuration.voters)
    }

    pub fn is_copy_required(&self, group: Group, node_id: NodeId) -> bool {
        self.get_current_voters(group).is_some_and(|voters| !voters.contains(&node_id))
    }

    /// Like [`Self::is_copy_required`], and also true of each replica of a split's child.
    pub fn lacks_data(&self, group: Group, node_id: NodeId) -> bool {
        self.is_copy_required(group, node_id)
            || self.splits.values().any(|split| group == Group::Shard(split.child_id))
    }

    /// Whether `group` takes part in a split, or waits for one.
    pub fn is_splitting(&self, group: Group) -> bool {
        let proposed_ids =
            self.observation.growth.proposals.iter().map(|proposal| proposal.parent_id);
        let pending_ids =
            self.splits.iter().flat_map(|(parent_id, split)| [*parent_id, split.child_id]);
        proposed_ids.chain(pending_ids).any(|id| group == Group::Shard(id))
    }

    pub fn set_target(&mut self, group: Group, voters: Vec<NodeId>) {
        let previous = self.targets.insert(group, voters.clone()).unwrap_or_default();
        let (load, disk_bytes) = (self.get_load(group), self.get_observation(group).disk_bytes);
        for (voters, sign) in [(previous, -1), (voters, 1)] {
            if let Some(peers) = self.peers.as_mut().filter(|_| group != Group::Controller) {
                peers.count_shard(&voters, sign as i32);
            }
            let leader = voters.iter().copied().find(|&voter| self.is_up(voter));
            for node_id in voters {
                let is_incoming = self.lacks_data(group, node_id);
                let node = self.nodes.get_mut(&node_id).expect("a target has known nodes");
                for (dimension, value) in load.into_iter().enumerate() {
                    node.replica_load[dimension] += sign as f64 * value;
                    if Some(node_id) == leader && dimension != 2 {
                        node.leader_load[dimension] += sign as f64 * value;
                    }
                }
                if is_incoming {
                    node.incoming_count = node.incoming_count.strict_add_signed(sign as isize);
                    node.incoming_bytes =
                        node.incoming_bytes.strict_add_signed(sign * disk_bytes as i64);
                }
            }
        }
    }

    /// The new voter takes the rank of the one that it replaces.
    pub fn replace_voter(&mut self, group: Group, from: NodeId, to: NodeId) {
        let voters = self.targets[&group].iter().map(|&id| if id == from { to } else { id });
        self.set_target(group, voters.collect());
    }

    pub fn is_up(&self, node_id: NodeId) -> bool {
        self.nodes[&node_id].observation.health == Health::Up
    }

    /// In their order of preference, so the first one leads.
    pub fn iter_running_voters(&self, group: Group) -> impl Iterator<Item = NodeId> {
        self.targets[&group].iter().copied().filter(|&voter| self.is_up(voter))
    }

    /// A node that is down keeps its rank, since elections pass it over and it may return.
    pub fn set_preferred_leader(&mut self, group: Group, leader: NodeId) {
        let mut running = Vec::from_iter(self.iter_running_voters(group));
        running.sort_by_key(|&voter| voter != leader);
        let mut voters = self.targets[&group].clone();
        let ranks = voters.iter_mut().filter(|voter| self.is_up(**voter));
        ranks.zip(running).for_each(|(rank, voter)| *rank = voter);
        self.set_target(group, voters);
    }

    /// Whether the group has a leader, and no replica that is moving.
    pub fn is_stable(&self, group: Group) -> bool {
        self.get_observation(group).has_leader
            && self.topology.get_assignment(group).is_some_and(|assignment| {
                assignment.is_settled() && assignment.target.voters == self.targets[&group]
            })
    }

    /// Whether `node_id` could take a replica of `group`, once it has few enough incoming ones.
    pub fn can_hold(&self, group: Group, node_id: NodeId, limits: MoveLimits) -> bool {
        self.nodes[&node_id].is_available()
            && self.targets.get(&group).is_none_or(|voters| !voters.contains(&node_id))
            && self.has_space(group, node_id, limits, 0)
    }

    fn has_space(
        &self,
        group: Group,
        node_id: NodeId,
        limits: MoveLimits,
        headroom_bytes: u64,
    ) -> bool {
        let node = &self.nodes[&node_id];
        let NodeObservation { disk_used_bytes, disk_capacity_bytes, .. } = node.observation;
        let projected_bytes =
            disk_used_bytes + node.incoming_bytes + self.get_observation(group).disk_bytes;
        !self.lacks_data(group, node_id)
            || projected_bytes + headroom_bytes
                <= disk_capacity_bytes / 100 * limits.max_disk_percent
    }

    /// Whether a replica of `group` would leave `node_id` within its pin budget.
    pub fn has_pin_headroom(&self, group: Group, node_id: NodeId) -> bool {
        let stored_bytes =
            self.nodes[&node_id].replica_load[2] as u64 + self.get_observation(group).disk_bytes;
        let headroom_bytes = stored_bytes / 100 * self.observation.pin_headroom_percent;
        self.has_space(group, node_id, MoveLimits::OPTIONAL, headroom_bytes)
    }

    /// Counts the voters of `group`, other than `excluded`, that share the rack of `node_id`.
    pub fn count_rack_peers(
        &self,
        group: Group,
        node_id: NodeId,
        excluded: Option<NodeId>,
    ) -> usize {
        let rack = self.nodes[&node_id].rack;
        let is_peer =
            |&&voter: &&NodeId| Some(voter) != excluded && self.nodes[&voter].rack == rack;
        rack.and(self.targets.get(&group)).map_or(0, |voters| voters.iter().filter(is_peer).count())
    }

    /// Counts the pairs of `voters` that share a rack.
    pub fn count_rack_pairs(&self, voters: &[NodeId]) -> usize {
        let racks = || voters.iter().filter_map(|voter| self.nodes[voter].rack);
        racks()
            .enumerate()
            .map(|(index, rack)| racks().take(index).filter(|other| *other == rack).count())
            .sum()
    }

    pub fn into_plan(self) -> Plan {
        let mut plan = Plan { splits: self.splits, ..Plan::default() };
        plan.splits.retain(|parent_id, _| !self.topology.pending_splits.contains_key(parent_id));
        for (group, voters) in self.targets {
            match self.topology.get_assignment(group) {
                Some(assignment) if assignment.target.voters == voters || voters.is_empty() => {}
                Some(_) => plan.targets.push((group, voters)),
                None => plan.new_shards.push(voters),
            }
        }
        plan
    }
}
