//! Administration requests that the Kafka protocol has no message for.
//!
//! On the Kafka port they travel under [`ADMIN_API_KEY`], version 0, with request header v1 and
//! response header v0. The request body is the JSON of [`AdminRequest`], and the response body is
//! the JSON of `Result<AdminResponse, AdminError>`.

use serde::{Deserialize, Serialize};

pub const ADMIN_API_KEY: i16 = 10000;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AdminRequest {
    ClusterStatus,
    /// Lists at most `limit` forks whose names sort after `after_name`, in name order.
    ListForks {
        root_topic: Option<String>,
        after_name: Option<String>,
        limit: u32,
    },
    DescribeFork {
        name: String,
    },
    /// Lists the `limit` forks that hold the most disk, largest first.
    GetForkUsage {
        limit: u32,
    },
    /// Restarts the fork's lease. `lease_ms` also changes its length; -1 means no expiry.
    RenewFork {
        name: String,
        lease_ms: Option<i64>,
    },
}

/// Each variant answers the [`AdminRequest`] variant of the same name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AdminResponse {
    ClusterStatus(ClusterStatus),
    ListForks(ForkPage),
    DescribeFork(ForkDescription),
    GetForkUsage(Vec<ForkUsage>),
    RenewFork(ForkSummary),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct AdminError {
    pub kind: AdminErrorKind,
    pub message: String,
}

impl AdminError {
    pub fn new(kind: AdminErrorKind, message: impl Into<String>) -> Self {
        Self { kind, message: message.into() }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AdminErrorKind {
    NotFound,
    InvalidArgument,
    /// The cluster cannot answer now. A retry can succeed.
    Unavailable,
    /// A limit or a permission forbids the request.
    Refused,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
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

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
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

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardStatus {
    pub shard_id: u32,
    pub leader: Option<u32>,
    pub term: u64,
    pub replicas: Vec<u32>,
    pub in_sync_replicas: Vec<u32>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForkPage {
    pub forks: Vec<ForkSummary>,
    /// The `after_name` of the next page, or `None` on the last page.
    pub next_name: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForkSummary {
    pub name: String,
    pub id: u64,
    /// The parent can have been dropped, and its name reused: `parent_id` identifies it.
    pub parent_name: String,
    pub parent_id: u64,
    pub root_topic: String,
    /// The principal that created the fork.
    pub owner: String,
    /// 1 for a fork of a topic.
    pub depth: u32,
    pub partition_count: u32,
    pub inherited_partition_count: u32,
    pub created_at_ms: i64,
    /// -1 if the fork never expires.
    pub lease_ms: i64,
    pub expires_at_ms: Option<i64>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForkDescription {
    pub summary: ForkSummary,
    pub partitions: Vec<ForkPartition>,
    pub usage: ForkUsage,
}

/// A fork inherits `start_offset..fork_offset`, and its tail is `fork_offset..end_offset`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForkPartition {
    pub partition: u32,
    pub start_offset: i64,
    pub fork_offset: i64,
    pub end_offset: i64,
}

/// The disk that a fork holds, in bytes of one replica.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForkUsage {
    pub name: String,
    /// History that the fork can read and that retention has passed.
    pub pinned_bytes: u64,
    /// What dropping this fork alone would free.
    pub exclusive_bytes: u64,
    /// The fork's own records.
    pub tail_bytes: u64,
}
