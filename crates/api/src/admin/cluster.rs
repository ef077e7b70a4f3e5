//! The status of a cluster.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ClusterStatus {
    pub cluster_id: String,
    pub controller_leader: Option<u32>,
    pub nodes: Vec<NodeStatus>,
    pub shards: Vec<ShardStatus>,
    pub topic_count: u64,
    pub fork_count: u64,
    /// One sentence for each condition that needs an operator. Empty in a healthy cluster.
    pub problems: Vec<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NodeStatus {
    pub node_id: u32,
    pub kafka_address: String,
    pub rack: Option<String>,
    pub is_alive: bool,
    pub leader_count: u32,
    pub replica_count: u32,
    pub disk_used_bytes: u64,
    /// The part of `disk_used_bytes` that only pins and tails hold.
    pub fork_held_bytes: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ShardStatus {
    pub shard_id: u32,
    pub leader: Option<u32>,
    pub term: u64,
    pub replicas: Vec<u32>,
    pub in_sync_replicas: Vec<u32>,
}
