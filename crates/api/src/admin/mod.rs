//! Administration requests that the Kafka protocol has no message for.
//!
//! On the Kafka port they travel under [`ADMIN_API_KEY`], version 0, with request header v1 and
//! response header v0. The request body is the JSON of [`AdminRequest`], and the response body is
//! the JSON of `Result<AdminResponse, AdminError>`.
//! In version 1, a request ID of 8 bytes precedes the JSON. It is the same for all attempts.

mod analysis;
mod audit;
mod branches;
mod cluster;
mod edits;
mod fork_request;
mod forks;
mod lag;
mod membership;
mod promotion;
mod records;
mod throughput;
mod topics;
mod traffic;
mod users;

use std::collections::BTreeSet;

use forklog_encoding::wire_format;
use serde::{Deserialize, Serialize};

pub use self::analysis::*;
pub use self::audit::*;
pub use self::branches::*;
pub use self::cluster::*;
pub use self::edits::*;
pub use self::fork_request::*;
pub use self::forks::*;
pub use self::lag::*;
pub use self::membership::*;
pub use self::promotion::*;
pub use self::records::*;
pub use self::throughput::*;
pub use self::topics::*;
pub use self::traffic::*;
pub use self::users::*;

pub const ADMIN_API_KEY: i16 = 10000;
/// The tagged field with a request ID: in DeleteTopics, in each topic of CreateTopics and
/// CreatePartitions, and in each resource of IncrementalAlterConfigs.
pub const REQUEST_ID_TAG: i32 = 10000;
/// The tagged field with the UUID that a topic of DeleteRecords must have.
pub const TOPIC_ID_TAG: i32 = 10001;
/// An empty tagged field of a partition in an OffsetForLeaderEpoch response: the same log had the
/// requested epoch, before a restore or a forced recovery.
pub const EARLIER_EPOCH_TAG: i32 = 10070;
/// The empty tagged field with which a ListGroups also requests the groups of all other nodes.
pub const ALL_GROUPS_TAG: i32 = 10170;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AdminRequest {
    ClusterStatus,
    /// Forms a new cluster of the receiver's `initial_nodes`, unless one of them knows of a cluster.
    InitCluster,
    /// Confirms that this cluster, and no copy of it, owns its prefix in the object store.
    ClaimObjects,
    /// Starts to move all replicas off a node. The node stays a member.
    DrainNode {
        node_id: u32,
    },
    /// Ends a drain or an unfinished removal.
    ResumeNode {
        node_id: u32,
    },
    /// Starts a drain, after which the node leaves the cluster permanently.
    RemoveNode {
        node_id: u32,
    },
    /// Starts to move a shard's partitions from the number `first_partition`, and half of its groups, to a new shard.
    SplitShard {
        shard_id: u32,
        first_partition: u32,
    },
    /// Lists the groups that have no majority without `lost_node_ids`. With `accepts_data_loss`, each
    /// continues from its best remaining replica, and those nodes are removed.
    RecoverCluster(RecoveryRequest),
    /// States that the data directories of the live storage nodes are current, although they are copies.
    ConfirmDisks,
    /// Freezes the cluster's prefix in the object store, so that a copy of it can continue at `url`.
    MoveStore {
        url: String,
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
    /// Like `DescribeTopic`, but it needs only the shards of `partitions`. Release 0.4 refuses it.
    DescribePartitions {
        name: String,
        partitions: BTreeSet<u32>,
    },
    /// Returns the configs that a producer must follow. Like an append, it needs no controller.
    DescribeAppendConfigs {
        name: String,
    },
    /// Returns the `limit` busiest topics, partitions and principals.
    GetThroughput {
        limit: usize,
    },
    /// Returns the samples after `after_ms`.
    GetTraffic {
        after_ms: i64,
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
    /// Appends each record to the partition of its key. It is atomic in each shard.
    AppendKeyedRecords(AppendRequest),
    CreateFork(ForkRequest),
    DiffFork(DiffRequest),
    DiffContent(ContentDiffRequest),
    QueryRecords(QueryRequest),
    PromoteFork(PromotionRequest),
    DropFork {
        name: String,
    },
    /// Drops a fork and all of its descendants, or nothing. Returns the number of dropped forks.
    DropForkTree {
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
    /// Changes the users who can reach the fork like its owner.
    ShareFork {
        name: String,
        added_users: Vec<String>,
        removed_users: Vec<String>,
    },
    /// Confirms that the sender means this fork of `owner` by `name`, so that it can append to it.
    AcceptFork {
        name: String,
        owner: String,
    },
    CreateBranch(BranchOptions),
    /// Lists at most `limit` branches whose names sort after `after_name`, in name order.
    ListBranches {
        after_name: Option<String>,
        limit: u32,
    },
    DescribeBranch {
        name: String,
    },
    /// Like `RenewFork`.
    RenewBranch {
        name: String,
        lease_ms: Option<i64>,
    },
    DropBranch {
        name: String,
    },
    /// `password` is generated by default. A request with a password can be repeated.
    CreateUser {
        settings: UserSettings,
        password: Option<Secret>,
    },
    ListUsers,
    /// Describes the sender if `name` is absent.
    DescribeUser {
        name: Option<String>,
    },
    /// Replaces the user's settings, unless `expected_version` is given and is not the user's.
    AlterUser {
        settings: UserSettings,
        expected_version: Option<u64>,
    },
    /// `password` is generated by default.
    ResetPassword {
        name: String,
        password: Option<Secret>,
    },
    DropUser {
        name: String,
    },
    /// Lists the first `limit` retained events after `after_sequence`.
    ListAuditEvents {
        after_sequence: u64,
        limit: u32,
    },
}

/// Each variant answers the [`AdminRequest`] variant of the same name.
impl AdminRequest {
    /// What a client must add to its timeout for the response.
    pub fn get_max_work_time(&self) -> std::time::Duration {
        match self {
            Self::DiffContent(_) | Self::QueryRecords(_) => MAX_ANALYSIS_TIME,
            _ => std::time::Duration::ZERO,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AdminResponse {
    ClusterStatus(ClusterStatus),
    InitCluster(ClusterFormation),
    ClaimObjects(()),
    ListTopics(TopicPage),
    DescribeTopic(TopicDescription),
    DescribePartitions(Vec<PartitionOffsets>),
    DescribeAppendConfigs(AppendConfigs),
    GetThroughput(ThroughputReport),
    GetTraffic(TrafficHistory),
    ReadRecords(RecordPage),
    WaitForRecords(()),
    SearchRecords(SearchPage),
    AppendRecords(AppendReceipt),
    AppendKeyedRecords(KeyedAppendReceipt),
    CreateFork(CreatedFork),
    DiffFork(ForkDiff),
    DiffContent(ContentDiff),
    QueryRecords(QueryResult),
    PromoteFork(PromotionReport),
    DropFork(()),
    DropForkTree(u64),
    GetGroupLag(Vec<PartitionLag>),
    DrainNode(NodeState),
    ResumeNode(NodeState),
    RemoveNode(NodeState),
    SplitShard(()),
    RecoverCluster(Vec<RecoveredGroup>),
    /// The IDs of the confirmed nodes.
    ConfirmDisks(Vec<u32>),
    MoveStore(()),
    ListForks(ForkPage),
    DescribeFork(ForkDescription),
    GetForkUsage(Vec<ForkUsage>),
    RenewFork(ForkSummary),
    ShareFork(ForkSummary),
    AcceptFork(ForkSummary),
    CreateBranch(CreatedBranch),
    ListBranches(BranchPage),
    DescribeBranch(BranchSummary),
    RenewBranch(BranchSummary),
    DropBranch(BranchSummary),
    CreateUser(Credential),
    ListUsers(Vec<UserSettings>),
    DescribeUser(UserDescription),
    AlterUser(UserSettings),
    ResetPassword(PasswordReset),
    /// The user's name.
    DropUser(String),
    ListAuditEvents(Vec<AuditEvent>),
}

/// Passes an [`AdminRequest`] to the method `execute_admin` of `$executor`, and returns the content of
/// the [`AdminResponse`] of the same name.
#[macro_export]
macro_rules! execute_admin {
    ($executor:expr, $variant:ident $($fields:tt)?) => {
        match $executor.execute_admin($crate::AdminRequest::$variant $($fields)?).await {
            Err(error) => Err(error),
            Ok($crate::AdminResponse::$variant(content)) => Ok(content),
            Ok(_) => {
                let message = concat!("the response does not match the request ", stringify!($variant));
                Err($crate::AdminError::new($crate::AdminErrorKind::Unavailable, message).into())
            }
        }
    };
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

#[wire_format(json)]
#[derive(Clone, Copy, Debug, PartialEq, Eq, utoipa::ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum AdminErrorKind {
    NotFound = 0,
    InvalidArgument = 1,
    /// The cluster cannot answer now. A retry can succeed.
    Unavailable = 2,
    /// A limit or a policy forbids the request.
    Refused = 3,
    /// The credential is missing, wrong or revoked.
    Unauthenticated = 4,
    /// The principal lacks a permission.
    Forbidden = 5,
    AlreadyExists = 6,
    /// The state differs from what the request expects.
    Conflict = 7,
    /// The key was used for another request.
    IdempotencyKeyReused = 8,
    /// The offset is outside the partition's readable range.
    OutOfRange = 9,
    TooLarge = 10,
    /// Load delays the request. A retry can succeed.
    Throttled = 11,
}

impl AdminErrorKind {
    pub fn is_retriable(self) -> bool {
        matches!(self, Self::Unavailable | Self::Throttled)
    }
}
