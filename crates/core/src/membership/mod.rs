//! Which nodes form the cluster, and which of them hold each Raft group.
//!
//! The catalog holds each group's [`Target`]. The group's leader reaches it by a series of
//! [`Configuration`] entries in its own log, and the catalog records each one that has committed.

mod balancing;
mod configuration;
mod layout;
mod leaders;
mod peers;
mod placement;
mod planner;
mod scale;
mod slowness;
mod topology;

use std::fmt::{self, Display};

pub use forklog_api::NodeState;
use forklog_encoding::wire_format;
use serde::{Deserialize, Serialize};

pub use self::configuration::{Configuration, TERM_AND_VERSION_STEP, Target};
pub use self::placement::{assign_replicas, get_controller_size};
pub use self::planner::{
    Health, MAX_INCOMING_REPLICAS, NodeObservation, Observation, ShardObservation, create_plan,
};
pub use self::slowness::{LATENCY_ROUND_INTERVAL, LatencyReport, SlowResource, SlownessDetector};
pub use self::topology::{Plan, Topology, TopologyCommand, TopologyError};
use crate::{NodeId, ShardId};

pub const REPLICATION_FACTOR: usize = 3;
const MAX_SHARDS_PER_NODE: u32 = 8;
/// A plain producer ID of a further shard would look like one with a tag from 2038 on.
pub(crate) const MAX_SHARD_COUNT: u32 = 32_768;

#[wire_format]
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Group {
    Controller = 0,
    Shard(ShardId) = 1,
}

impl Group {
    pub fn get_shard_id(self) -> Option<ShardId> {
        match self {
            Self::Controller => None,
            Self::Shard(shard_id) => Some(shard_id),
        }
    }
}

impl Display for Group {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Controller => write!(formatter, "the controller"),
            Self::Shard(shard_id) => write!(formatter, "shard {shard_id}"),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeEntry {
    pub peer_address: String,
    pub rack: Option<String>,
    pub state: NodeState,
}

/// Where a group's replicas are, and where they should be.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assignment {
    /// Committed in the group, which may since have committed later ones.
    pub configuration: Configuration,
    pub target: Target,
}

impl Assignment {
    /// The assignment of a new group.
    pub fn new(voters: Vec<NodeId>) -> Self {
        let configuration = Configuration { voters: voters.clone(), ..Configuration::default() };
        Self { configuration, target: Target { epoch: 0, voters } }
    }

    /// Whether `node_id` has a replica, or is to get one.
    pub fn includes(&self, node_id: NodeId) -> bool {
        self.configuration.is_member(node_id) || self.target.voters.contains(&node_id)
    }

    /// Whether the group has reached its target, and can no longer act on an earlier one.
    pub fn is_settled(&self) -> bool {
        self.configuration.has_reached(&self.target)
    }

    /// The voters. Unless a replica is moving, the first is the preferred leader.
    pub fn get_replicas(&self) -> &[NodeId] {
        if self.is_settled() { &self.target.voters } else { &self.configuration.voters }
    }
}
