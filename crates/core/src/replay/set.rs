//! The committed set of replay nodes. It is apart from the topology, so that no majority and no
//! placement can count one.

use std::collections::BTreeMap;

use forklog_encoding::wire_format;
use serde::{Deserialize, Serialize};

use super::ReplayRouter;
use crate::membership::{NodeState, TopologyError};
use crate::{LogId, NodeId};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplayAddresses {
    pub peer_address: String,
    pub kafka_address: String,
    pub http_address: String,
    pub rack: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplayNode {
    pub addresses: ReplayAddresses,
    pub state: NodeState,
    /// The controller gets its heartbeats.
    pub is_available: bool,
}

impl ReplayNode {
    /// Whether clients are routed to it.
    pub fn is_serving(&self) -> bool {
        self.is_available && self.state == NodeState::Active
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplaySet {
    /// Rises with each change. It is added to the leader epochs that the replay nodes' clients see.
    pub version: u32,
    /// The `version` at which clients last returned to the storage nodes. It is added to the leader
    /// epochs that those show, which therefore do not change when a replay node fails.
    pub storage_version: u32,
    /// Every replay node that has ever been a member.
    pub nodes: BTreeMap<NodeId, ReplayNode>,
    /// For each hot partition of a topic, the number of nodes that share its forks.
    pub hot_partitions: BTreeMap<LogId, u32>,
}

#[wire_format]
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ReplayCommand {
    /// Adds a node, or updates it. It is refused while a node of that ID is available at another
    /// peer address.
    RegisterNode {
        node_id: NodeId,
        addresses: ReplayAddresses,
    } = 0,
    SetAvailability(Vec<(NodeId, bool)>) = 1,
    /// Removes the node if it is still [`NodeState::Removing`].
    FinishRemoval {
        node_id: NodeId,
    } = 2,
    SetHotPartitions(BTreeMap<LogId, u32>) = 3,
}

impl ReplaySet {
    /// The nodes that have not been removed.
    pub fn iter_members(&self) -> impl Iterator<Item = (NodeId, &ReplayNode)> {
        let members = self.nodes.iter().filter(|(_, node)| node.state != NodeState::Removed);
        members.map(|(node_id, node)| (*node_id, node))
    }

    pub fn iter_serving_ids(&self) -> impl Iterator<Item = NodeId> {
        self.nodes.iter().filter(|(_, node)| node.is_serving()).map(|(node_id, _)| *node_id)
    }

    /// The members that have registered with this cluster, and not only with its predecessor.
    pub fn iter_registered_members(&self) -> impl Iterator<Item = (NodeId, &ReplayNode)> {
        self.iter_members().filter(|(_, node)| node.addresses != ReplayAddresses::default())
    }

    /// For a restored cluster: the nodes at the stored addresses can still serve the original.
    pub(crate) fn clear_addresses(&mut self) {
        let previous = self.clone();
        for node in self.nodes.values_mut() {
            *node = ReplayNode { state: node.state, ..ReplayNode::default() };
        }
        self.advance_versions(&previous);
    }

    /// Includes the nodes that are drained.
    pub fn iter_available_ids(&self) -> impl Iterator<Item = NodeId> {
        self.iter_members().filter(|(_, node)| node.is_available).map(|(node_id, _)| node_id)
    }

    fn is_removed(&self, node_id: NodeId) -> bool {
        self.nodes.get(&node_id).is_some_and(|node| node.state == NodeState::Removed)
    }

    /// Whether agents belong to the replay nodes, even while none is available.
    pub fn is_in_use(&self) -> bool {
        self.nodes.values().any(|node| node.state == NodeState::Active)
    }

    pub fn create_router(&self) -> ReplayRouter {
        ReplayRouter::new(self.iter_serving_ids(), self.hot_partitions.clone())
    }

    fn check_registration(&self, node_id: NodeId, peer_address: &str) -> Result<(), TopologyError> {
        match self.nodes.get(&node_id) {
            _ if self.is_removed(node_id) => Err(TopologyError::RemovedNode(node_id)),
            Some(ReplayNode { addresses, is_available: true, .. })
                if addresses.peer_address != peer_address =>
            {
                let peer_address = addresses.peer_address.clone();
                Err(TopologyError::NodeIdInUse { node_id, peer_address })
            }
            _ => Ok(()),
        }
    }

    /// A refused command changes nothing.
    pub fn apply(&mut self, command: ReplayCommand) -> Result<(), TopologyError> {
        let previous = self.clone();
        match command {
            ReplayCommand::RegisterNode { node_id, addresses } => {
                self.check_registration(node_id, &addresses.peer_address)?;
                self.nodes.entry(node_id).or_default().addresses = addresses;
            }
            ReplayCommand::SetAvailability(changes) => {
                for (node_id, is_available) in changes {
                    self.nodes.entry(node_id).and_modify(|node| node.is_available = is_available);
                }
            }
            ReplayCommand::FinishRemoval { node_id } => {
                let node = self.nodes.get_mut(&node_id);
                if let Some(node) = node.filter(|node| node.state == NodeState::Removing) {
                    node.state = NodeState::Removed;
                }
            }
            ReplayCommand::SetHotPartitions(hot_partitions) => self.hot_partitions = hot_partitions,
        }
        self.advance_versions(&previous);
        Ok(())
    }

    /// An operator's request.
    pub fn set_node_state(
        &mut self,
        node_id: NodeId,
        state: NodeState,
    ) -> Result<(), TopologyError> {
        let previous = self.clone();
        let active_count = self.nodes.values().filter(|n| n.state == NodeState::Active).count();
        let node = self.nodes.get_mut(&node_id).ok_or(TopologyError::UnknownNode(node_id))?;
        match (node.state, state) {
            (NodeState::Removed, NodeState::Removing | NodeState::Removed) => {}
            (NodeState::Removed, _) => return Err(TopologyError::RemovedNode(node_id)),
            (NodeState::Active, NodeState::Draining) if active_count == 1 => {
                return Err(TopologyError::LastReplayNode(node_id));
            }
            _ => node.state = state,
        }
        self.advance_versions(&previous);
        Ok(())
    }

    fn advance_versions(&mut self, previous: &Self) {
        self.version += u32::from(self != previous);
        if previous.is_in_use() && !self.is_in_use() {
            self.storage_version = self.version;
        }
    }
}
