//! The status of a cluster.

use std::time::Duration;

use forklog_encoding::wire_format;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{NodeState, ReplicaMove};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ClusterStatus {
    pub cluster_id: String,
    pub health: Health,
    /// The node whose knowledge this is.
    pub reporting_node: u32,
    /// The cluster's time, in epoch milliseconds. Release 0.4 omits it.
    #[serde(default)]
    pub time_ms: Option<i64>,
    /// The version of the peer protocol that the cluster uses.
    pub protocol_version: u32,
    pub controller_leader: Option<u32>,
    /// The storage nodes.
    pub nodes: Vec<NodeStatus>,
    #[serde(default)]
    pub replay_nodes: Vec<ReplayNodeStatus>,
    pub shards: Vec<ShardStatus>,
    pub controller_replicas: Vec<u32>,
    pub moves: Vec<ReplicaMove>,
    pub topic_count: u64,
    /// Null while the controller is unavailable.
    pub fork_count: Option<u64>,
    /// Null without an object store.
    #[serde(default)]
    pub object_store: Option<ObjectStoreStatus>,
    /// The links that are not cut over. Only an administrator sees them.
    #[serde(default)]
    pub links: Vec<crate::LinkStatus>,
    /// What is wrong, why, and what to do, worst first. A healthy cluster lists only the problems of
    /// links, and the producers that it refuses for lack of idempotence.
    pub problems: Vec<String>,
    /// It is degraded only until its storage nodes have restarted after `cluster move-store`.
    #[serde(default)]
    pub awaits_restarts: bool,
}

/// It covers the storage nodes that have answered.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ObjectStoreStatus {
    /// The longest time for which a node has held a segment that is not wholly uploaded.
    pub upload_lag_ms: u64,
    /// Sealed records that no object holds yet.
    pub pending_bytes: u64,
    /// Uploaded records that a topic retains or a fork holds.
    pub stored_bytes: u64,
    /// The objects that the last sweeps have not found.
    pub missing_object_count: u64,
}

/// Ordered from best to worst.
#[wire_format(json)]
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Health {
    #[default]
    Healthy = 0,
    /// All production traffic is served, but redundancy or forks are affected.
    Degraded = 1,
    /// Some production traffic is refused.
    Unavailable = 2,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NodeStatus {
    pub node_id: u32,
    pub kafka_address: String,
    /// Empty if it has not reported, and until all nodes run release 0.4.
    #[serde(default)]
    pub http_address: String,
    pub rack: Option<String>,
    pub state: NodeState,
    pub is_alive: bool,
    /// The version of its binary. Empty if it has not reported; its disk figures are then unknown.
    pub release: String,
    pub leader_count: u32,
    pub replica_count: u32,
    pub disk_used_bytes: u64,
    /// The part of `disk_used_bytes` that only pins and tails hold.
    pub fork_held_bytes: u64,
    /// The replays that wait to be served.
    #[serde(default)]
    pub waiting_replay_count: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReplayNodeStatus {
    pub node_id: u32,
    pub kafka_address: String,
    pub http_address: String,
    pub rack: Option<String>,
    pub state: NodeState,
    /// The controller gets its heartbeats. Clients are routed to it if it is also active.
    pub is_alive: bool,
    /// The version of its binary. Empty if it has not reported.
    pub release: String,
    /// Null unless it is alive and the controller is available.
    pub statistics: Option<ReplayStatistics>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReplayStatistics {
    /// The bytes of about the last minute that readers got from the cache.
    pub hit_bytes: u64,
    /// The bytes of the same time for which they waited for a storage node.
    pub miss_bytes: u64,
    /// The size of the cache on disk.
    pub cache_bytes: u64,
    /// The replays that wait to be served.
    pub waiting_replay_count: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ShardStatus {
    pub shard_id: u32,
    pub leader: Option<u32>,
    pub term: u64,
    pub replicas: Vec<u32>,
    pub in_sync_replicas: Vec<u32>,
}

impl ShardStatus {
    /// Whether it has a leader, and a replica that is not in sync.
    pub fn is_under_replicated(&self) -> bool {
        self.leader.is_some() && self.iter_lagging_replicas().next().is_some()
    }

    /// Whether it has a leader, and all replicas are in sync.
    pub fn is_healthy(&self) -> bool {
        self.leader.is_some() && self.in_sync_replicas.len() == self.replicas.len()
    }

    pub fn iter_lagging_replicas(&self) -> impl Iterator<Item = u32> {
        self.replicas.iter().copied().filter(|node_id| !self.in_sync_replicas.contains(node_id))
    }
}

/// Each storage node reads the owner of its prefix in the object store at least this often.
pub const OWNER_READ_INTERVAL: Duration = Duration::from_secs(5);
/// This long after a restored cluster's claim, each node of the previous owner that reaches the store has
/// stopped. It leaves as much time again for the read and the stop.
pub const CLAIM_TAKEOVER_DURATION: Duration = OWNER_READ_INTERVAL.saturating_mul(2);
/// After its start or a pause, a storage node delays appends for at most this long while it reads the
/// owner of its prefix.
pub const OWNER_READ_WAIT: Duration = Duration::from_secs(2);
