//! The entries of the controller's Raft log, and their results.

use forklog_api::{AdminErrorKind, AuditEvent, Secret, UserSettings};
use forklog_encoding::wire_format;

use super::{
    ClusterMap, NameReuse, NewBranch, RequestGuard, StoreCommand, Subject, TailUsage, TopicConfig,
};
use crate::fork::PrefixTable;
use crate::membership::{Topology, TopologyCommand, TopologyError};
use crate::replay::ReplayCommand;
use crate::{LogId, TopicId};

#[wire_format]
#[derive(Clone, Debug)]
pub struct NewFork {
    pub name: String,
    pub parent_id: TopicId,
    /// If present, the fork is refused unless its parent topic still has this many partitions.
    pub expected_partition_count: Option<u32>,
    pub owner: String,
    /// Absent if `owner` has not authenticated.
    pub owner_id: Option<u64>,
    pub is_created_by_admin: bool,
    /// The quota of `owner`.
    pub max_live_forks: Option<u64>,
    /// A fork in a branch has the branch's lease instead of `lease_ms`.
    pub branch_id: Option<TopicId>,
    pub created_at_ms: i64,
    /// -1 for no expiry.
    pub lease_ms: i64,
    pub requires_idempotence: Option<bool>,
    pub request_digest: u64,
    pub configs: Vec<(String, String)>,
    /// Read from the parent's shards. Apply checks them against retention.
    pub prefixes: PrefixTable,
    /// The highest term of any shard.
    pub highest_term: u32,
    #[tag(50)]
    pub name_reuse: NameReuse,
    /// `prefixes` names it as the last merge of each edited partition.
    #[tag(160)]
    pub edit_layer: Option<super::EditLayer>,
    #[tag(252)]
    pub excluded_transactions: Option<Box<crate::fork::ExcludedTransactions>>,
    /// See [`crate::fork::ForkDescriptor::max_trimmed_time_ms`]. A fork of a fork gets its parent's.
    #[tag(255)]
    pub max_trimmed_time_ms: Option<i64>,
}

#[wire_format]
#[derive(Clone, Debug)]
pub enum CatalogCommand {
    Bootstrap {
        cluster_uid: u64,
        topology: Topology,
    } = 0,
    Topology(TopologyCommand) = 1,
    /// Continues after a forced recovery, which may have lost entries that nodes have acted on.
    /// `seen_index` and `map` are the latest that any node has.
    SkipLostEntries {
        seen_index: u64,
        map: std::sync::Arc<ClusterMap>,
    } = 2,
    /// Prepares a shard's forced recovery from a replica whose logs have only these end offsets.
    /// The result is the number of forks that it drops. Only below protocol version 5.
    RewindShard {
        shard_id: crate::ShardId,
        end_offsets: Vec<(LogId, i64)>,
    } = 3,
    CreateTopic {
        name: String,
        partition_count: u32,
        config: TopicConfig,
        highest_term: u32,
        created_at_ms: i64,
        #[tag(50)]
        name_reuse: NameReuse,
    } = 4,
    AlterTopic {
        topic_id: TopicId,
        expected: TopicConfig,
        config: TopicConfig,
    } = 5,
    /// Raises a topic's partition count to `partition_count`. Since protocol version 3.
    AddPartitions {
        topic_id: TopicId,
        partition_count: u32,
        time_ms: i64,
        /// Earlier counts expire by this time instead of `time_ms`, which a fast clock can advance.
        /// It needs [`crate::Feature::PartitionCountExpiry`].
        #[tag(1)]
        expiry_time_ms: Option<i64>,
    } = 6,
    RaiseProtocolVersion {
        version: u32,
    } = 7,
    /// Drops a fork, or starts the deletion of a topic.
    Drop {
        name: String,
        expected_id: Option<TopicId>,
    } = 8,
    FinishTopicDeletion {
        topic_id: TopicId,
        /// The highest of its written partitions. Without it, the name is retired.
        #[tag(50)]
        end_offset: Option<i64>,
    } = 9,
    /// With a `map_version`, it is refused if topic configs have changed since.
    AdvanceStarts {
        map_version: Option<u64>,
        starts: Vec<(LogId, i64)>,
    } = 10,
    CreateFork(Box<NewFork>) = 11,
    /// The result is the ID of the layer. It needs [`crate::Feature::EditedForks`].
    ReserveEditLayer = 116,
    /// Restarts the leases of forks or branches, and changes their length if `lease_ms` is given.
    /// With `lease_ms`, `fork_ids` names a branch instead of any of its forks.
    RenewForks {
        fork_ids: Vec<TopicId>,
        lease_ms: Option<i64>,
    } = 12,
    /// Advances the catalog's clock, and drops the forks whose leases have ended.
    Tick {
        elapsed_ms: u64,
        /// The wall time, for the audit log.
        time_ms: i64,
    } = 13,
    ShareFork {
        fork_id: TopicId,
        added_users: Vec<String>,
        removed_users: Vec<String>,
    } = 14,
    AcceptFork {
        fork_id: TopicId,
        user_id: u64,
    } = 15,
    /// Adds to the usage of the forks that still exist.
    ChargeTails(Vec<(TopicId, TailUsage)>) = 16,
    CreateBranch(Box<NewBranch>) = 17,
    /// Creates a branch's private topic: a fork that inherits nothing. `fork.parent_id` is unused.
    CreatePrivateTopic {
        fork: Box<NewFork>,
        partition_count: u32,
    } = 18,
    DropBranch {
        branch_id: TopicId,
    } = 19,
    CreateUser {
        settings: UserSettings,
        password_hash: Secret,
    } = 20,
    AlterUser {
        settings: UserSettings,
        expected_version: Option<u64>,
    } = 21,
    SetPassword {
        name: String,
        password_hash: Secret,
    } = 22,
    DropUser {
        name: String,
    } = 23,
    /// Changes nothing. It carries the audit event of a change outside the catalog.
    NoChange = 24,
    /// Applies `command`, and appends `event` to the audit log if that succeeds.
    Audited {
        event: AuditEvent,
        /// If an earlier command with this digest has succeeded, this one only gets its result.
        request_digest: Option<u64>,
        command: Box<CatalogCommand>,
    } = 25,
    /// Applies a client's `command`, unless its request is late. This and the next two exist since
    /// protocol version 4.
    Guarded {
        guard: RequestGuard,
        command: Box<CatalogCommand>,
    } = 26,
    /// Records a request's final answer. `subject` is a name that it did not find, or the
    /// promotions of a fork.
    CloseRequest {
        guard: RequestGuard,
        subject: Option<Subject>,
        outcome: Result<(), AdminErrorKind>,
    } = 27,
    /// Precedes a promotion's appends. The result is its catalog index.
    StartPromotion {
        fork_id: TopicId,
    } = 28,
    /// Like `Tick`, but a lease ends only if it has by `reported_ms` on the catalog's clock, up to
    /// which every node has reported its uses. Since protocol version 4.
    AdvanceClock {
        elapsed_ms: u64,
        reported_ms: u64,
        time_ms: i64,
        /// The time for which the clock has waited instead.
        #[tag(80)]
        stalled_ms: u64,
        /// A lease also ends once it is overdue by this much, whatever `reported_ms` is.
        #[tag(81)]
        max_delay_ms: Option<u64>,
    } = 29,
    /// Restarts leases after a node has lost uses, except those that it has restarted since their
    /// last renewal.
    ExtendLeases {
        fork_ids: Vec<TopicId>,
    } = 80,
    ChangeBranchPoints(Box<crate::branch_point::BranchPointChange>) = 81,
    /// Decides that the live continuous forks stop receiving their topics' records. Since protocol
    /// version 4.
    StopForks = 30,
    /// Every shard has committed the stops up to `stop_id`. Since protocol version 4.
    FinishStop {
        stop_id: TopicId,
    } = 31,
    /// Since protocol version 4.
    Replay(ReplayCommand) = 32,
    /// Since protocol version 4.
    ObjectStore(StoreCommand) = 33,
    /// Replaces `RewindShard`, and audits each fork that it drops. The result is the sequence that
    /// precedes those events. Since protocol version 5.
    RewindCheckedShard(Box<super::ShardRewind>) = 34,
    /// `SkipLostEntries` after the controller itself has lost its majority. It also skips audit
    /// sequences, and revokes all shares and branch credentials. Since protocol version 5.
    RecoverController {
        seen_index: u64,
        map: std::sync::Arc<ClusterMap>,
        /// The wall time, for the audit log.
        time_ms: i64,
    } = 35,
    /// Replaces `StartPromotion`, and keeps the start. Since protocol version 5.
    RecordPromotionStart(Box<super::PromotionStart>) = 36,
    /// The search that follows the appends has finished for a promotion of up to `record_count`
    /// own records. Since protocol version 5.
    FinishPromotionSearch {
        fork_id: TopicId,
        record_count: i64,
        /// Sets `StartedPromotion::has_conflict`.
        #[tag(245)]
        has_conflict: bool,
    } = 37,
    /// Applies the creation `command`, also if retention has advanced within `bounds`. Since
    /// protocol version 5.
    WithForkPointBounds {
        bounds: Vec<super::ForkPointBounds>,
        command: Box<CatalogCommand>,
    } = 38,
    /// `AdvanceStarts` by retention. It is refused only if a topic no longer has its entry of
    /// `configs`. Since protocol version 5.
    ExpireRecords {
        configs: Vec<(TopicId, TopicConfig)>,
        starts: Vec<(LogId, i64)>,
    } = 39,
    /// It needs [`crate::Feature::Links`].
    Link(super::LinkCommand) = 140,
    /// Every shard has closed a deleted topic of a branch, at `end_offset` at most.
    FinishForkClosure {
        fork_id: TopicId,
        end_offset: i64,
    } = 50,
    /// Drops a fork and all of its descendants, unless one is outside `scope`. The result is their
    /// number. It needs [`crate::Feature::ForkTrees`].
    DropForkTree {
        fork_id: TopicId,
        scope: super::ForkScope,
    } = 100,
    /// For each compacted log: the ID of its present fence, and the base that replaces it.
    SetBaseFences(Vec<(LogId, TopicId, crate::fork::Base)>) = 93,
}

impl CatalogCommand {
    /// The forks that the command creates.
    pub fn list_new_forks(&self) -> &[NewFork] {
        match self {
            Self::CreateFork(fork) | Self::CreatePrivateTopic { fork, .. } => {
                std::slice::from_ref(fork)
            }
            Self::CreateBranch(branch) => &branch.forks,
            Self::Audited { command, .. }
            | Self::Guarded { command, .. }
            | Self::WithForkPointBounds { command, .. } => command.list_new_forks(),
            _ => &[],
        }
    }
}

#[wire_format]
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CatalogError {
    #[error("a topic or fork of that name exists")]
    AlreadyExists = 0,
    #[error("a topic of that name is still being deleted")]
    BeingDeleted = 1,
    #[error("the name is that of a deleted topic, which only an administrator can give to a fork")]
    NameReserved = 2,
    #[error("no topic or fork has that name")]
    NotFound = 3,
    #[error("the parent was dropped")]
    ParentNotFound = 4,
    #[error(
        "retention has passed the fork point {offset} of partition {partition}, which now starts at {start_offset}"
    )]
    BelowStart { partition: u32, offset: i64, start_offset: i64 } = 5,
    #[error(
        "the topic has {current_count} partitions, so the new count must be higher, but is {partition_count}"
    )]
    PartitionCountNotHigher { current_count: u32, partition_count: u32 } = 6,
    #[error("the catalog changed concurrently; retry")]
    Conflict = 7,
    #[error(transparent)]
    Topology(#[from] TopologyError) = 8,
    #[error("a branch of that name exists")]
    BranchExists = 9,
    #[error("no branch has that name")]
    BranchNotFound = 10,
    #[error("a user of that name exists")]
    UserExists = 11,
    #[error("no user has that name")]
    UserNotFound = 12,
    #[error("the user was changed after expected_version")]
    UserChanged = 13,
    #[error("{0}")]
    LimitExceeded(String) = 14,
    #[error(
        "the request may be outdated: since this connection's last response, another request has reused the name or made a change that this one would replace; send it again to confirm"
    )]
    Superseded = 15,
    #[error("an earlier attempt with this request ID has had the final answer")]
    RequestClosed { outcome: Result<(), AdminErrorKind> } = 16,
    #[error(
        "the name is retired for 7 days after a drop or expiry, so that no consumer continues at its old offsets: choose a new name, or set name.reuse=true (--reuse-name, reuse_name) once no client of the old log runs"
    )]
    NameRetired = 50,
    #[error(
        "the name is retired by another owner, so only that owner or an administrator can set name.reuse=true: choose a new name"
    )]
    NameOfOtherOwner = 51,
    #[error(
        "the name is retired for forks, which cannot continue the offsets of its deleted topic: choose a new name, or set name.reuse=true (--reuse-name, reuse_name) once no client of that topic runs"
    )]
    NameOfDeletedTopic = 52,
    #[error(
        "the parent has records that this user may no longer read: a new fork or branch needs the read grant for the root topic, or a share from a user who still has access"
    )]
    SourceNotReadable = 100,
    #[error(
        "nothing was dropped, because a descendant belongs to another user or branch; an administrator can drop the whole tree"
    )]
    DescendantOutOfScope = 101,
}

/// The ID of the topic, fork, branch or user that was created, changed or dropped, and 0 for other commands.
pub type CatalogResult = Result<TopicId, CatalogError>;
