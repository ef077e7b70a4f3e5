//! Requests to a shard's replica.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use forklog_api::CopyState;
use forklog_core::catalog::{PrefixClaim, ShardHoldings};
use forklog_core::fork::{CopiedOffset, Extent, Prefix};
use forklog_core::shard::{
    AppendAttempt, AppendCondition, AppendResult, BatchSummary, Chunk, CoordinatorCommand,
    CoordinatorState, EarlierBatch, LinkEntry, LogParticipant, LogSource, ObjectId, ObjectRange,
    ProducerDescription, SessionId, StopTable, TransactionCommand, TransactionError, TransactionId,
    TransactionKey, TransactionStatus, TransactionWrite,
};
use forklog_core::{LogId, ShardId, ShardSplit, TopicId};
use forklog_encoding::wire_format;
use forklog_groups::{GroupKey, PartitionId};
use forklog_storage::{SegmentId, SegmentManifest, TransferClass};

use super::objects::ObjectStatus;
use super::promotion::{PartitionAnswer, PromotionQuery};
use super::records::{PartitionAddress, PartitionRequest, RecordRequest};
use super::transactions::{
    CoordinatorClient, CoordinatorReply, CoordinatorSummary, HistoryPosition,
};
use super::typing::{PeerRequest, define_requests};
use crate::traffic_class::TrafficClass;

define_requests! {
    pub enum ShardRequest {
        /// Names the partitions that one node leads, by shard.
        QueryPoints {
            catalog_index: u64,
            principal_key: u64,
            history_ms: Option<i64>,
            shards: BTreeMap<ShardId, Vec<PartitionQuery>>,
            /// Refuses a point that lacks keys. It needs `Feature::LinkReadDetails`.
            #[tag(40)]
            is_for_new_fork: bool,
        } -> Vec<(u32, Prefix)> = 0;
        AllocateProducerId { shard_id: ShardId, class: TrafficClass } -> i64 = 1;
        /// For each `split_count`, see `Shard::check_split_count`.
        CloseTopic {
            shard_id: ShardId,
            topic_id: TopicId,
            #[tag(120)] split_count: usize,
            #[tag(220)] name: Option<String>,
        } -> () = 2;
        /// See the `GroupCommand` of this name. It needs `Feature::RecreatedTopicOffsets`.
        RecordBranchTopicDeletion {
            shard_id: ShardId,
            split_count: usize,
            namespace: String,
            topic_id: TopicId,
            name: String,
        } -> () = 186;
        /// With `fork_id`, it leaves out the tails of other live forks.
        GetHoldings { shard_id: ShardId, fork_id: Option<TopicId> } -> ShardHoldings = 3;
        /// Commits `command`, and then the `Begin` or `End` that it causes. This and the next six
        /// need `Feature::Transactions`.
        CoordinateTransaction {
            shard_id: ShardId,
            key: TransactionKey,
            command: CoordinatorCommand,
            /// Present for a client's own request. Between nodes it needs `Feature::TransactionGuards`.
            #[tag(184)] sender: Option<CoordinatorClient>,
        } -> Result<CoordinatorReply, TransactionError> = 100;
        /// Returns the shards that have committed their command.
        CommitToParticipants {
            class: TrafficClass,
            commands: Vec<(ShardId, TransactionCommand)>,
        } -> Vec<ShardId> = 101;
        GetTransactionStatuses {
            shard_id: ShardId,
            class: TrafficClass,
            transactions: Vec<(TransactionKey, TransactionId)>,
        } -> Vec<TransactionStatus> = 102;
        GetCoordinatorState { shard_id: ShardId, key: TransactionKey } -> Option<CoordinatorState> = 103;
        /// Lists the transactional IDs of `namespace`.
        ListCoordinatorStates {
            shard_id: ShardId,
            split_count: usize,
            namespace: String,
        } -> Vec<(String, CoordinatorSummary)> = 104;
        /// Prevents the commit of the shard's open transactions that have a participant in one of
        /// `stopped_shard_ids`. It needs `Feature::TransactionGuards`.
        RecordForcedRecovery { shard_id: ShardId, stopped_shard_ids: Vec<ShardId> } -> () = 247;
        DescribeProducers { class: TrafficClass, log: LogParticipant } -> Vec<ProducerDescription> = 105;
        /// Whether the producer's open transaction has offsets of the group. The answer can be outdated.
        HasStagedOffsets { shard_id: ShardId, class: TrafficClass, key: GroupKey, producer_id: i64 } -> bool = 106;
        /// See `Shard::summarize_batches`. It needs `Feature::TransactionGuards`.
        DescribeTransactionBatches {
            shard_id: ShardId,
            class: TrafficClass,
            id: TransactionId,
            logs: Vec<LogParticipant>,
        } -> Option<BatchSummary> = 187;
        /// This and the next need `Feature::Transactions`.
        GetHistoryPositions {
            split_counts: BTreeMap<ShardId, usize>,
        } -> Vec<(ShardId, HistoryPosition)> = 108;
        /// See `Shard::list_transaction_writes`. Without `requires_quorum`, a lease suffices.
        ListTransactionWrites {
            positions: BTreeMap<ShardId, HistoryPosition>,
            owner_ids: BTreeSet<TopicId>,
            includes_groups: bool,
            requires_quorum: bool,
            #[tag(223)] partitions: Option<BTreeSet<u32>>,
        } -> Vec<TransactionWrite> = 109;
        GetGroupOffsets { shard_id: ShardId, key: GroupKey } -> CommittedOffsets = 4;
        /// Reads the offsets of `topic_ids` in the groups of `namespace` that match `patterns`.
        /// `includes_epochs` needs `Feature::TruncationEpochs`.
        ListGroupOffsets {
            shard_id: ShardId,
            namespace: String,
            topic_ids: Vec<TopicId>,
            patterns: Vec<String>,
            #[tag(120)] split_count: usize,
            #[tag(460)] includes_epochs: bool,
        } -> GroupOffsets = 5;
        /// Reads the offsets that production's groups have committed for `topic_ids`.
        ListProductionOffsets {
            split_counts: BTreeMap<ShardId, usize>,
            topic_ids: BTreeSet<TopicId>,
        } -> GroupOffsets = 80;
        /// It omits logs that were never written. Without `requires_quorum`, a lease suffices.
        GetEndOffsets {
            shards: BTreeMap<ShardId, Vec<LogId>>,
            requires_quorum: bool,
        } -> Vec<(LogId, i64)> = 81;
        /// The leader's term, and an applied index that covers every acknowledged command.
        GetReadIndex { shard_id: ShardId } -> (u64, u64) = 110;
        GetShardSnapshot { shard_id: ShardId } -> Bytes = 6;
        /// A segment whose chunks were all deleted has no manifest.
        DescribeSegment { segment_id: SegmentId, class: TransferClass } -> Option<SegmentManifest> = 7;
        ReadSegment {
            segment_id: SegmentId,
            position: u64,
            length: u32,
            /// The bytes that count against `move_rate_mb`.
            paced_length: u32,
            class: TransferClass,
        } -> Bytes = 8;
        /// Counts the live segments from `first_index`.
        CountSegments { shard_id: ShardId, first_index: u64 } -> usize = 9;
        Records(Box<PartitionRequest<RecordRequest>>) = 10;
        /// Appends `batch` for a client that is not a Kafka producer.
        DirectAppend {
            address: PartitionAddress,
            batch: Bytes,
            condition: AppendCondition,
            /// See `AppendItem::other_key_digest`.
            #[tag(351)]
            other_key_digest: Option<[u8; 16]>,
        } -> AppendResult = 12;
        StopForks {
            shard_id: ShardId,
            topic_id: TopicId,
            stop_ids: Vec<TopicId>,
            #[tag(120)] split_count: usize,
        } -> () = 13;
        /// Appends the batch of each item in one entry. The sender has built or validated them.
        AppendToShard {
            shard_id: ShardId,
            class: TrafficClass,
            principal_key: u64,
            items: Vec<(forklog_core::shard::AppendItem, Bytes)>,
            condition: Option<AppendCondition>,
        } -> Vec<AppendResult> = 116;
        GetStops { shard_id: ShardId } -> StopTable = 14;
        GetObjectStatus -> ObjectStatus = 15;
        /// Takes the object store's prefix from any other copy of the cluster.
        ClaimPrefix -> () = 16;
        MoveStore { destination_url: String } -> () = 70;
        /// Writes one object of `epoch` from the receiver's segments, and has it committed.
        UploadChunks { shard_id: ShardId, epoch: u32, chunks: Vec<(LogId, Chunk)> } -> () = 17;
        CommitUpload { shard_id: ShardId, chunks: Vec<(LogId, Chunk, ObjectRange)> } -> () = 18;
        /// Reads the object `owner`. `None` means that it is missing or corrupt.
        ReadPrefixClaim -> Option<PrefixClaim> = 19;
        /// A missing object has the length 0.
        ReadObjectLengths { shard_id: ShardId, object_ids: Vec<ObjectId> } -> Vec<u64> = 20;
        /// The receiver's `object_deletion_delay_ms`.
        GetDeletionDelay -> u64 = 21;
        /// Whether the receiver has just found the objects of all its local copies of the shard's
        /// chunks. Otherwise it starts to look for them, and to replace lost ones.
        CheckLocalCopies { shard_id: ShardId } -> bool = 22;
        ListObjectProblems -> Vec<String> = 23;
        /// What each of `sources` reads in its ancestors' logs.
        ListInheritedExtents { shard_id: ShardId, sources: Vec<LogSource> } -> Vec<Vec<Extent>> = 24;
        /// The forks of `sources` that inherit records which are missing from the state that a forced
        /// recovery would continue from. For a stored log, its own records from its prefix's start count.
        FindLostForks { shard_id: ShardId, sources: Vec<LogSource> } -> Vec<TopicId> = 25;
        PromoteWithKeyScope {
            query: PromotionQuery,
            fencing: Option<super::Fencing>,
            key_scope: super::KeyScope,
            #[tag(160)]
            record_scope: super::RecordScope,
        } -> Vec<PartitionAnswer> = 26;
        /// Stops the attempts that started up to `catalog_index`, also of a dropped fork.
        FencePromotions {
            shard_id: ShardId,
            catalog_index: u64,
            fork_log_ids: Vec<LogId>,
            #[tag(120)] split_count: usize,
        } -> () = 27;
        /// Tests the receiver's permissions to delete and to write. Release 0.3 tests only the first.
        ProbeStore { shard_id: ShardId } -> () = 28;
        /// The producer's latest batches, if `header` is that of a batch which starts a later epoch.
        ListEarlierBatches {
            shard_id: ShardId,
            class: TrafficClass,
            log_id: LogId,
            header: Bytes,
            session_id: SessionId,
        } -> Vec<EarlierBatch> = 29;
        /// Only release 0.3 sends it. `attempt` is ignored.
        DirectAppendWithAttempt { append: DirectAppend, attempt: AppendAttempt } -> AppendResult = 30;
        /// Returns the flags of `ShardOutput::Link`. This and the next need `Feature::Links`.
        CommitLinkEntry { shard_id: ShardId, entry: LinkEntry, batches: Vec<Bytes> } -> Vec<bool> = 140;
        GetCopyStates { shard_id: ShardId, log_ids: Vec<LogId> } -> Vec<CopyState> = 141;
        /// Aborts the topic's compaction passes, except one that runs with `kafka_configs`. It needs
        /// `Feature::PassAborts`.
        AbortPasses {
            shard_id: ShardId,
            topic_id: TopicId,
            kafka_configs: BTreeMap<String, String>,
        } -> () = 90;
        /// Whether the shard refuses what moves to `child_id`. It needs `Feature::ReopenedSplits`.
        IsSplitFrozen { shard_id: ShardId, child_id: ShardId } -> bool = 72;
        /// See [`crate::check_split_size`].
        CheckSplitSize { shard_id: ShardId, is_started: bool } -> () = 73;
        /// See `Shard::find_truncation_end`. It needs `Feature::TruncationEpochs`.
        FindTruncationEnd {
            shard_id: ShardId,
            source: LogSource,
            truncation_count: Option<u32>,
            /// If set, any replica that has recorded this many truncations answers, with a lower bound.
            recorded_count: Option<u32>,
            /// Only for a fork, whose counts are the cluster's: a catalog index at which it existed.
            catalog_index: Option<u64>,
        } -> i64 = 71;
        /// The highest end offset of a closed topic's written partitions, or 0.
        GetTopicEnd { shard_id: ShardId, topic_id: TopicId, #[tag(120)] split_count: usize } -> i64 = 50;
        /// Commits `ShardCommand::CloseFork`, and returns the highest end offset of `sources`.
        CloseFork {
            shard_id: ShardId,
            fork_id: TopicId,
            drop_index: u64,
            sources: Vec<LogSource>,
        } -> i64 = 51;
        /// Returns a new checkpoint of the parent. With `is_final`, it first freezes `split`.
        ExportSplit { parent_id: ShardId, split: ShardSplit, is_final: bool } -> Bytes = 120;
        /// The seal indexes of the receiver's files, sorted.
        ListSegmentFiles { shard_id: ShardId } -> Vec<u64> = 121;
        /// Has the receiver copy `chunks`, which are of one segment of the pending child's parent.
        /// Returns `None` while the copy is running, and `false` if the parent has since deleted or uploaded one.
        CopyParentSegment { child_id: ShardId, chunks: Vec<Chunk>, class: TransferClass } -> Option<bool> = 122;
        /// What the shard refers to, for the sweep of an ancestor.
        ListObjectUses { shard_id: ShardId } -> ObjectUses = 123;
    }
}

impl<R: PeerRequest<Service = RecordRequest>> PeerRequest for PartitionRequest<R> {
    type Service = ShardRequest;
    type Response = R::Response;
}

impl<R: PeerRequest<Service = RecordRequest>> From<PartitionRequest<R>> for ShardRequest {
    fn from(PartitionRequest { address, request }: PartitionRequest<R>) -> Self {
        Self::Records(Box::new(PartitionRequest { address, request: request.into() }))
    }
}

#[wire_format]
pub struct ObjectUses {
    /// Those that hold resident chunks, and the manifests.
    pub object_ids: Vec<ObjectId>,
    pub manifests: Vec<(LogId, Chunk)>,
    pub child_ids: Vec<ShardId>,
}

/// One group's partitions and their committed offsets.
pub type CommittedOffsets = Vec<(PartitionId, i64)>;

/// By group ID.
pub type GroupOffsets = BTreeMap<String, Vec<CopiedOffset>>;

#[wire_format]
#[derive(Clone, Copy)]
pub enum PointRequest {
    End = 0,
    Offset(i64) = 1,
    Timestamp(i64) = 2,
    /// All records, now and later.
    Continuous = 3,
    /// All records, with any timestamps resolved.
    ResolvedEnd = 4,
    /// The fork's own prefix, with any timestamps resolved.
    ResolvedForkPoint = 5,
    /// Records that are certain to precede the fork point at this time. It reads none.
    BeforeTimestamp(i64) = 6,
    /// Like `Timestamp`, with any timestamps resolved. It needs `Feature::EditedForks`.
    ResolvedTimestamp(i64) = 116,
    /// The end offset at `time_ms`, from which a history is measured. Without one, the partition did
    /// not exist yet, and has no records.
    BranchPoint {
        offset: Option<i64>,
        time_ms: i64,
    } = 80,
}

pub type PartitionQuery = (LogSource, PointRequest);
