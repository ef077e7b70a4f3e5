//! Requests to a shard's replica.

use std::collections::BTreeMap;

use bytes::Bytes;
use forklog_core::catalog::{PrefixClaim, ShardHoldings};
use forklog_core::fork::{Extent, Prefix};
use forklog_core::shard::{
    AppendAttempt, AppendCondition, AppendResult, Chunk, EarlierBatch, LogSource, ObjectId,
    ObjectRange, SessionId, StopTable,
};
use forklog_core::{LogId, ShardId, TopicId};
use forklog_groups::{GroupKey, PartitionId};
use forklog_storage::{SegmentId, SegmentManifest, TransferClass};
use serde::{Deserialize, Serialize};

use super::objects::ObjectStatus;
use super::promotion::{PartitionAnswer, PromotionQuery};
use super::records::{PartitionAddress, PartitionRequest, RecordRequest};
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
        } -> Vec<(u32, Prefix)>;
        AllocateProducerId { shard_id: ShardId, class: TrafficClass } -> i64;
        CloseTopic { shard_id: ShardId, topic_id: TopicId } -> ();
        /// With `fork_id`, it leaves out the tails of other live forks.
        GetHoldings { shard_id: ShardId, fork_id: Option<TopicId> } -> ShardHoldings;
        GetGroupOffsets { shard_id: ShardId, key: GroupKey } -> CommittedOffsets;
        /// Reads the offsets of `topic_ids` in the groups of `namespace` that match `patterns`.
        ListGroupOffsets {
            shard_id: ShardId,
            namespace: String,
            topic_ids: Vec<TopicId>,
            patterns: Vec<String>,
        } -> GroupOffsets;
        GetShardSnapshot { shard_id: ShardId } -> Bytes;
        /// A segment whose chunks were all deleted has no manifest.
        DescribeSegment { segment_id: SegmentId, class: TransferClass } -> Option<SegmentManifest>;
        ReadSegment {
            segment_id: SegmentId,
            position: u64,
            length: u32,
            /// The bytes that count against `move_rate_mb`.
            paced_length: u32,
            class: TransferClass,
        } -> Bytes;
        /// Counts the live segments from `first_index`.
        CountSegments { shard_id: ShardId, first_index: u64 } -> usize;
        Records(Box<PartitionRequest<RecordRequest>>);
        Promote { query: PromotionQuery } -> Vec<PartitionAnswer>;
        /// Appends `batch` for a client that is not a Kafka producer.
        DirectAppend {
            address: PartitionAddress,
            batch: Bytes,
            condition: AppendCondition,
        } -> AppendResult;
        /// Since protocol version 4.
        StopForks { shard_id: ShardId, topic_id: TopicId, stop_ids: Vec<TopicId> } -> ();
        /// Since protocol version 4.
        GetStops { shard_id: ShardId } -> StopTable;
        /// This and the next three exist since protocol version 4.
        GetObjectStatus -> ObjectStatus;
        /// Takes the object store's prefix from any other copy of the cluster.
        ClaimPrefix -> ();
        /// Writes one object of `epoch` from the receiver's segments, and has it committed.
        UploadChunks { shard_id: ShardId, epoch: u32, chunks: Vec<(LogId, Chunk)> } -> ();
        CommitUpload { shard_id: ShardId, chunks: Vec<(LogId, Chunk, ObjectRange)> } -> ();
        /// Reads the object `owner`. `None` means that it is missing or corrupt. This and the next
        /// four exist since protocol version 5.
        ReadPrefixClaim -> Option<PrefixClaim>;
        /// A missing object has the length 0.
        ReadObjectLengths { shard_id: ShardId, object_ids: Vec<ObjectId> } -> Vec<u64>;
        /// The receiver's `object_deletion_delay_ms`.
        GetDeletionDelay -> u64;
        /// Whether the receiver has just found the objects of all its local copies of the shard's
        /// chunks. Otherwise it starts to look for them, and to replace lost ones.
        CheckLocalCopies { shard_id: ShardId } -> bool;
        ListObjectProblems -> Vec<String>;
        /// What each of `sources` reads in its ancestors' logs. Since protocol version 5.
        ListInheritedExtents { shard_id: ShardId, sources: Vec<LogSource> } -> Vec<Vec<Extent>>;
        /// The forks of `sources` that inherit records which are missing from the state that a forced
        /// recovery would continue from. Since protocol version 5.
        FindLostForks { shard_id: ShardId, sources: Vec<LogSource> } -> Vec<TopicId>;
        /// Replaces `Promote` and `PromoteWithFencing`. Since protocol version 5.
        PromoteWithKeyScope {
            query: PromotionQuery,
            fencing: Option<super::Fencing>,
            key_scope: super::KeyScope,
        } -> Vec<PartitionAnswer>;
        /// Stops the attempts that started up to `catalog_index`, also of a dropped fork. Since
        /// protocol version 5.
        FencePromotions { shard_id: ShardId, catalog_index: u64, fork_log_ids: Vec<LogId> } -> ();
        /// Deletes an object that never exists, to test the receiver's permission. Since protocol
        /// version 5.
        ProbeDeletion { shard_id: ShardId } -> ();
        /// The producer's latest batches, if `header` is that of a batch which starts a later epoch.
        /// Since protocol version 5.
        ListEarlierBatches {
            shard_id: ShardId,
            class: TrafficClass,
            log_id: LogId,
            header: Bytes,
            session_id: SessionId,
        } -> Vec<EarlierBatch>;
        /// Since protocol version 5.
        DirectAppendWithAttempt { append: DirectAppend, attempt: AppendAttempt } -> AppendResult;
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

/// One group's partitions and their committed offsets.
pub type CommittedOffsets = Vec<(PartitionId, i64)>;

/// By group ID.
pub type GroupOffsets = BTreeMap<String, CommittedOffsets>;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum PointRequest {
    End,
    Offset(i64),
    Timestamp(i64),
    /// All records, now and later.
    Continuous,
    /// All records, with any timestamps resolved.
    ResolvedEnd,
    /// The fork's own prefix, with any timestamps resolved.
    ResolvedForkPoint,
    /// Records that are certain to precede the fork point at this time. It reads none. Since
    /// protocol version 5.
    BeforeTimestamp(i64),
}

pub type PartitionQuery = (LogSource, PointRequest);
