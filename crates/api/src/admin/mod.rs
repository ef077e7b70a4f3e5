//! Administration requests that the Kafka protocol has no message for.
//!
//! On the Kafka port they travel under [`ADMIN_API_KEY`], version 0, with request header v1 and
//! response header v0. The request body is the JSON of [`AdminRequest`], and the response body is
//! the JSON of `Result<AdminResponse, AdminError>`.

mod cluster;
mod fork_request;
mod forks;
mod lag;
mod membership;
mod promotion;
mod records;
mod topics;
mod users;

use serde::{Deserialize, Serialize};

pub use self::cluster::*;
pub use self::fork_request::*;
pub use self::forks::*;
pub use self::lag::*;
pub use self::membership::*;
pub use self::promotion::*;
pub use self::records::*;
pub use self::topics::*;
pub use self::users::*;

pub const ADMIN_API_KEY: i16 = 10000;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AdminRequest {
    ClusterStatus,
    /// Starts to move all replicas off a node. The node stays a member.
    DrainNode {
        node_id: u32,
    },
    /// Ends a drain or an unfinished removal.
    ResumeNode {
        node_id: u32,
    },
    /// Starts a drain, after which the node leaves the cluster for good.
    RemoveNode {
        node_id: u32,
    },
    /// Lists the groups that have no majority without `lost_node_ids`. With `accepts_data_loss`, each
    /// continues from its best remaining replica, and those nodes are removed.
    RecoverCluster {
        lost_node_ids: Vec<u32>,
        accepts_data_loss: bool,
    },
    /// Lists at most `limit` topics whose names sort after `after_name`, in name order.
    ListTopics {
        after_name: Option<String>,
        limit: u32,
    },
    /// Returns the offsets of a topic or fork.
    DescribeTopic {
        name: String,
    },
    ReadRecords(ReadRequest),
    /// Returns once the partition may have a record at `offset`, after `wait_ms` at the latest.
    WaitForRecords {
        name: String,
        partition: u32,
        offset: i64,
        wait_ms: u32,
    },
    SearchRecords(SearchRequest),
    AppendRecords(AppendRequest),
    CreateFork(ForkRequest),
    DiffFork(DiffRequest),
    PromoteFork(PromotionRequest),
    DropFork {
        name: String,
    },
    /// Lists the partitions in which the caller's group of that ID has committed an offset.
    GetGroupLag {
        group_id: String,
    },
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
    ListTopics(TopicPage),
    DescribeTopic(TopicDescription),
    ReadRecords(RecordPage),
    WaitForRecords(()),
    SearchRecords(SearchPage),
    AppendRecords(AppendReceipt),
    CreateFork(CreatedFork),
    DiffFork(ForkDiff),
    PromoteFork(PromotionReport),
    DropFork(()),
    GetGroupLag(Vec<PartitionLag>),
    DrainNode(NodeState),
    ResumeNode(NodeState),
    RemoveNode(NodeState),
    RecoverCluster(Vec<RecoveredGroup>),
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
    /// After a conflict with an `expected_offset`: where the partition ends.
    pub end_offset: Option<i64>,
}

impl AdminError {
    pub fn new(kind: AdminErrorKind, message: impl Into<String>) -> Self {
        Self { kind, message: message.into(), end_offset: None }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum AdminErrorKind {
    NotFound,
    InvalidArgument,
    /// The cluster cannot answer now. A retry can succeed.
    Unavailable,
    /// A limit or a policy forbids the request.
    Refused,
    /// The credential is missing, wrong or revoked.
    Unauthenticated,
    /// The principal lacks a permission.
    Forbidden,
    AlreadyExists,
    /// The state differs from what the request expects.
    Conflict,
    /// The key was used for another request.
    IdempotencyKeyReused,
    /// The offset is outside the partition's readable range.
    OutOfRange,
    TooLarge,
    /// Load delays the request. A retry can succeed.
    Throttled,
}

impl AdminErrorKind {
    pub fn is_retriable(self) -> bool {
        matches!(self, Self::Unavailable | Self::Throttled)
    }
}
