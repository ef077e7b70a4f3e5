//! The cluster's nodes and groups, and the committed commands that change them.

use std::collections::BTreeMap;

use forklog_api::NodeRole;
use forklog_encoding::wire_format;

use super::configuration::have_same_nodes;
use super::{Assignment, Configuration, Group, NodeEntry, NodeState, REPLICATION_FACTOR};
use crate::{NodeId, ShardId, ShardSplit};

#[wire_format]
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Topology {
    /// Every node that has ever been a member.
    pub nodes: BTreeMap<NodeId, NodeEntry>,
    pub controller: Assignment,
    /// By shard ID. Empty until the cluster has formed.
    pub shards: Vec<Assignment>,
    /// Each coordinator key starts in one of the shards below this ID.
    pub initial_shard_count: u32,
    /// The shards below this ID have elected a leader once, and take new partitions.
    pub active_shard_count: u32,
    /// Shards are added when there are fewer than this for each node.
    pub shards_per_node: u32,
    /// By parent. Nothing is routed to a child until its split is in the map's shard table.
    #[tag(121)]
    pub pending_splits: BTreeMap<ShardId, ShardSplit>,
    /// By parent, oldest first: the splits that wait for a reopened one of that parent or its ancestors.
    #[tag(237)]
    pub queued_splits: BTreeMap<ShardId, Vec<ShardSplit>>,
}

#[wire_format]
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum TopologyCommand {
    /// Adds a node, or updates it. With `is_new`, an ID that has another address is refused.
    RegisterNode {
        node_id: NodeId,
        peer_address: String,
        rack: Option<String>,
        is_new: bool,
    } = 0,
    /// An operator's request. [`NodeState::Removed`] declares the node's replicas lost.
    SetNodeState {
        node_id: NodeId,
        state: NodeState,
    } = 1,
    /// Configurations that their groups have committed.
    RecordConfigurations(Vec<(Group, Configuration)>) = 2,
    /// The planner's result. It is refused unless the cluster map still has `map_version`.
    ApplyPlan {
        map_version: u64,
        plan: Plan,
    } = 3,
    /// Only release 0.3 proposes this and the next, to infer restores.
    RecordLeader {
        boot_id: u64,
    } = 4,
    SkipAbandonedIds {
        term: u64,
        random_value: u64,
    } = 5,
    /// Skips the log IDs up to `last_id`, which a forced recovery has found in a shard. Since
    /// protocol version 5.
    SkipUsedIds {
        last_id: u64,
    } = 6,
    /// Gives the catalog the identity that `forklog restore` has given its nodes.
    RecordRestore {
        cluster_uid: u64,
        predecessor_uids: Vec<u64>,
        time_ms: i64,
        #[tag(1)]
        revokes_credentials: bool,
    } = 70,
    SetSlowNodes(BTreeMap<NodeId, super::SlowResource>) = 90,
    /// An operator's request. The child starts on the nodes of its parent.
    StartSplit {
        parent_id: ShardId,
        first_partition: u32,
    } = 120,
    /// The child has committed the state of its partitions and groups.
    FinishSplit {
        parent_id: ShardId,
        split: ShardSplit,
    } = 121,
    /// Makes the last split of `parent_id` pending again, for a forced recovery of both its shards.
    ReopenSplit {
        parent_id: ShardId,
        child_id: ShardId,
    } = 122,
}

#[wire_format]
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Plan {
    /// The new voters of each group that changes, preferred leader first.
    pub targets: Vec<(Group, Vec<NodeId>)>,
    /// The voters of each shard to add.
    pub new_shards: Vec<Vec<NodeId>>,
    pub active_shard_count: Option<u32>,
    /// By parent. Each child is one of `new_shards`.
    #[tag(121)]
    pub splits: BTreeMap<ShardId, ShardSplit>,
}

#[wire_format]
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TopologyError {
    #[error("the cluster has no node {0}")]
    UnknownNode(NodeId) = 0,
    #[error("node {0} was removed, and a node_id is never reused")]
    RemovedNode(NodeId) = 1,
    #[error("node_id {node_id} belongs to the node at {peer_address}; choose an unused node_id")]
    NodeIdInUse { node_id: NodeId, peer_address: String } = 2,
    #[error(
        "without node {node_id}, {remaining_count} active nodes would remain for \
         {replica_count} replicas; add a node first"
    )]
    TooFewNodes { node_id: NodeId, remaining_count: usize, replica_count: usize } = 3,
    #[error("node_id {node_id} belongs to a node with role={role}; choose an unused node_id")]
    OtherRole { node_id: NodeId, role: NodeRole } = 4,
    #[error(
        "node {0} is the last active replay node; add another first, or remove it to return the \
         agents to the storage nodes"
    )]
    LastReplayNode(NodeId) = 5,
    #[error(
        "shard {shard_id} holds no partition of a topic with the number {first_partition} or above"
    )]
    NothingToSplit { shard_id: ShardId, first_partition: u32 } = 120,
    #[error("shard {0} is already being split")]
    SplitInProgress(ShardId) = 121,
    #[error("shard {shard_id} was already split at partition {first_partition}")]
    AlreadySplit { shard_id: ShardId, first_partition: u32 } = 122,
}

impl Topology {
    pub fn new(
        nodes: BTreeMap<NodeId, NodeEntry>,
        controller_voters: Vec<NodeId>,
        shard_voters: Vec<Vec<NodeId>>,
    ) -> Self {
        let initial_share = (shard_voters.len() / nodes.len().max(1)) as u32;
        Self {
            shards_per_node: initial_share.min(super::MAX_SHARDS_PER_NODE),
            nodes,
            pending_splits: BTreeMap::new(),
            queued_splits: BTreeMap::new(),
            controller: Assignment::new(controller_voters),
            initial_shard_count: shard_voters.len() as u32,
            active_shard_count: shard_voters.len() as u32,
            shards: shard_voters.into_iter().map(Assignment::new).collect(),
        }
    }

    /// The number of shards that a cluster of `node_count` nodes should have.
    pub fn compute_shard_count(&self, node_count: usize) -> u32 {
        (self.shards_per_node * node_count as u32).min(super::MAX_SHARD_COUNT)
    }

    /// The parent and the child of each pending or queued split.
    pub fn iter_unfinished_splits(&self) -> impl Iterator<Item = (ShardId, ShardId)> {
        let queued = self.queued_splits.iter();
        let queued = queued.flat_map(|(id, splits)| splits.iter().map(move |split| (id, split)));
        self.pending_splits.iter().chain(queued).map(|(id, split)| (*id, split.child_id))
    }

    /// The parent of `child_id`, while its split is pending or queued.
    pub fn find_pending_parent(&self, child_id: ShardId) -> Option<ShardId> {
        self.iter_unfinished_splits().find(|(_, id)| *id == child_id).map(|(id, _)| id)
    }

    /// Whether `shard_id` is the parent or the child of a pending split.
    pub fn is_splitting(&self, shard_id: ShardId) -> bool {
        self.pending_splits.contains_key(&shard_id) || self.find_pending_parent(shard_id).is_some()
    }

    /// Whether `shard_id` exists, and waits for no state from a parent.
    pub fn is_shard_complete(&self, shard_id: ShardId) -> bool {
        shard_id < self.active_shard_count
            || (shard_id as usize) < self.shards.len()
                && self.find_pending_parent(shard_id).is_none()
    }

    /// The nodes that have not been removed.
    pub fn iter_members(&self) -> impl Iterator<Item = (NodeId, &NodeEntry)> {
        let members = self.nodes.iter().filter(|(_, node)| node.state != NodeState::Removed);
        members.map(|(node_id, node)| (*node_id, node))
    }

    pub fn is_removed(&self, node_id: NodeId) -> bool {
        self.nodes.get(&node_id).is_some_and(|node| node.state == NodeState::Removed)
    }

    /// The voters that every group needs: three, or one on each node of a smaller cluster.
    pub fn get_required_replica_count(&self) -> usize {
        self.iter_members().take(REPLICATION_FACTOR).count()
    }

    /// The groups with fewer voters than [`Self::get_required_replica_count`].
    pub fn iter_incomplete_groups(&self) -> impl Iterator<Item = (Group, &Assignment)> {
        let required_count = self.get_required_replica_count();
        self.iter_groups().filter(move |(_, group)| group.get_replicas().len() < required_count)
    }

    /// The controller, and then the shards.
    pub fn iter_groups(&self) -> impl Iterator<Item = (Group, &Assignment)> {
        let shards = (0..).map(Group::Shard).zip(&self.shards);
        [(Group::Controller, &self.controller)].into_iter().chain(shards)
    }

    pub fn get_assignment(&self, group: Group) -> Option<&Assignment> {
        match group {
            Group::Controller => Some(&self.controller),
            Group::Shard(shard_id) => self.shards.get(shard_id as usize),
        }
    }

    fn get_assignment_mut(&mut self, group: Group) -> Option<&mut Assignment> {
        match group {
            Group::Controller => Some(&mut self.controller),
            Group::Shard(shard_id) => self.shards.get_mut(shard_id as usize),
        }
    }

    /// See [`Assignment::get_replicas`]. An unknown shard has none.
    pub fn get_replicas(&self, shard_id: ShardId) -> &[NodeId] {
        self.shards.get(shard_id as usize).map_or(&[], Assignment::get_replicas)
    }

    /// A refused command changes nothing.
    pub fn apply(&mut self, command: TopologyCommand) -> Result<(), TopologyError> {
        match command {
            TopologyCommand::RegisterNode { node_id, peer_address, rack, is_new } => {
                self.check_registration(node_id, &peer_address, is_new)?;
                let node = self.nodes.entry(node_id).or_default();
                (node.peer_address, node.rack) = (peer_address, rack);
            }
            TopologyCommand::SetNodeState { node_id, state } => {
                self.set_node_state(node_id, state)?
            }
            TopologyCommand::RecordConfigurations(configurations) => {
                for (group, configuration) in configurations {
                    if let Some(assignment) = self.get_assignment_mut(group)
                        && configuration.version > assignment.configuration.version
                    {
                        // A catalog that was recovered from one replica can be behind the group.
                        let target = &mut assignment.target;
                        if configuration.target_epoch > target.epoch {
                            target.epoch = configuration.target_epoch + 1;
                        }
                        assignment.configuration = configuration;
                    }
                }
            }
            TopologyCommand::ApplyPlan { plan, .. } => self.apply_plan(plan),
            TopologyCommand::RecordLeader { .. }
            | TopologyCommand::RecordRestore { .. }
            | TopologyCommand::SetSlowNodes(_)
            | TopologyCommand::StartSplit { .. }
            | TopologyCommand::FinishSplit { .. }
            | TopologyCommand::ReopenSplit { .. }
            | TopologyCommand::SkipAbandonedIds { .. }
            | TopologyCommand::SkipUsedIds { .. } => {}
        }
        self.finish_removals();
        Ok(())
    }

    pub fn check_registration(
        &self,
        node_id: NodeId,
        peer_address: &str,
        is_new: bool,
    ) -> Result<(), TopologyError> {
        if self.is_removed(node_id) {
            return Err(TopologyError::RemovedNode(node_id));
        }
        match self.nodes.get(&node_id) {
            Some(node) if is_new && node.peer_address != peer_address => {
                let peer_address = node.peer_address.clone();
                Err(TopologyError::NodeIdInUse { node_id, peer_address })
            }
            _ => Ok(()),
        }
    }

    fn set_node_state(&mut self, node_id: NodeId, state: NodeState) -> Result<(), TopologyError> {
        let current = self.nodes.get(&node_id).ok_or(TopologyError::UnknownNode(node_id))?.state;
        match (current, state) {
            (NodeState::Removed, NodeState::Removing | NodeState::Removed) => return Ok(()),
            (NodeState::Removed, _) => return Err(TopologyError::RemovedNode(node_id)),
            (NodeState::Active, NodeState::Draining | NodeState::Removing) => {
                let active = self.nodes.values().filter(|node| node.state == NodeState::Active);
                let remaining_count = active.count() - 1;
                let replica_count = self.get_required_replica_count();
                if remaining_count < replica_count {
                    let error =
                        TopologyError::TooFewNodes { node_id, remaining_count, replica_count };
                    return Err(error);
                }
            }
            _ => {}
        }
        self.nodes.entry(node_id).or_default().state = state;
        Ok(())
    }

    fn apply_plan(&mut self, plan: Plan) {
        for (group, voters) in plan.targets {
            if let Some(Assignment { target, .. }) = self.get_assignment_mut(group) {
                target.epoch += u64::from(!have_same_nodes(&target.voters, &voters));
                target.voters = voters;
            }
        }
        self.shards.extend(plan.new_shards.into_iter().map(Assignment::new));
        self.pending_splits.extend(plan.splits);
        self.active_shard_count = plan.active_shard_count.unwrap_or(self.active_shard_count);
    }

    /// A group that has not acted on its latest target may still promote a node of an earlier one.
    fn finish_removals(&mut self) {
        let is_vacant = |node_id| {
            self.iter_groups().all(|(_, assignment)| {
                assignment.configuration.target_epoch == assignment.target.epoch
                    && !assignment.includes(node_id)
            })
        };
        let removing = self.iter_members().filter(|(_, node)| node.state == NodeState::Removing);
        let vacant_ids: Vec<_> = removing.map(|(id, _)| id).filter(|&id| is_vacant(id)).collect();
        for node_id in vacant_ids {
            self.nodes.entry(node_id).or_default().state = NodeState::Removed;
        }
    }
}
