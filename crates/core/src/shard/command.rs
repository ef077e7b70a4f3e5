//! The entries of a shard's Raft log, and their results.

use std::ops::Range;

use bytes::Bytes;
use forklog_encoding::wire_format;
use forklog_groups::GroupCommand;
use smallvec::SmallVec;

use super::{
    BatchEvidence, EntryOrigin, FollowedLogs, IdempotencyKey, LogSource, MAX_PROMOTION_COUNT,
    MAX_RUN_COUNT, ObjectCommand, PromotionCommand, SplitCommand,
};
use crate::catalog::ClusterMap;
use crate::{Feature, LogId, TopicId};

/// Sorted and disjoint.
pub type PinnedRanges = Vec<Range<i64>>;

/// What the first append to a tail needs, so that apply never consults the catalog.
#[wire_format]
#[derive(Clone, Debug)]
pub struct TailOrigin {
    /// The fork's resolved prefix. Its end is the tail's first offset.
    pub inherited: Range<i64>,
    /// The fork existed at this index of the catalog.
    pub catalog_index: u64,
    /// Present for a continuous fork. Each of its appends needs the parent's end offset.
    pub followed: Option<Box<FollowedLogs>>,
    /// Tells whether a split has moved the partition. With 0, it counts as older than all splits.
    #[tag(120)]
    pub root_id: TopicId,
    /// Present for a batch of an edit layer.
    #[tag(160)]
    pub edit: Option<Box<super::EditPosition>>,
}

/// The sequences that a log accepts from a producer for which it has no state.
#[wire_format]
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum FirstSequence {
    /// An earlier batch of the producer can still arrive.
    #[default]
    Zero = 0,
    /// Any, if the producer's state can have expired.
    AnyIfExpired = 1,
    /// The producer's earlier batches can be in a dropped log of the same name.
    Any = 2,
    /// None, also from a known producer: a limit refuses the batch unless it is the retry of a stored
    /// one. The entry holds only the batch's header. Since protocol version 5.
    RetryOnly = 3,
}

#[wire_format]
#[derive(Clone, Debug)]
pub struct AppendItem {
    pub log_id: LogId,
    /// `None` for a topic.
    pub tail_origin: Option<TailOrigin>,
    pub batch_size: u32,
    pub first_sequence: FirstSequence,
    /// In an `Append`, for the first batch of a producer's new epoch: the end of its earlier batches.
    pub compared_offset: Option<i64>,
    /// Where a topic's log starts, if this append creates it.
    #[tag(50)]
    pub first_offset: i64,
    /// For a transactional batch: [`TransactionKey::compute_digest`](super::TransactionKey).
    #[tag(130)]
    pub transaction_key_digest: u64,
    /// After an abort, a transaction's first session needs no confirmation, and a second one fails it.
    /// Needs [`Feature::TransactionGuards`].
    #[tag(175)]
    pub presumes_session: bool,
    /// The log records the sequences that the batch skips. A transactional one may skip those of an
    /// aborted transaction. Needs [`Feature::ProducerBounds`].
    #[tag(176)]
    pub records_gap: bool,
    /// The client fails a batch of this age if its partition has no leader, and still commits the
    /// transaction. Needs [`Feature::TransactionGuards`].
    #[tag(191)]
    pub batch_timeout_ms: Option<u32>,
    /// For an append with an idempotency key: the digest of that key in the other scope, the partition's
    /// or the shard's, which must be unused. Needs [`Feature::ExclusiveKeyScopes`].
    #[tag(350)]
    pub other_key_digest: Option<[u8; 16]>,
}

impl AppendItem {
    /// The offsets that the log inherits, if this append creates it.
    pub(super) fn get_initial_offsets(&self) -> Range<i64> {
        let inherited = self.tail_origin.as_ref().map(|origin| origin.inherited.clone());
        inherited.unwrap_or(self.first_offset..self.first_offset)
    }

    /// The prefix of `source` is resolved. A fork existed at `catalog_index`.
    pub fn new(source: &LogSource, catalog_index: u64, batch: &Bytes, map: &ClusterMap) -> Self {
        let tail_origin = source.is_fork().then(|| TailOrigin {
            inherited: source.prefix.start..source.prefix.end,
            catalog_index,
            followed: source.get_followed_logs().map(Box::new),
            root_id: if map.supports(Feature::ShardSplits) { source.root_id } else { 0 },
            edit: None,
        });
        let (batch_size, first_sequence) = (batch.len() as u32, FirstSequence::Zero);
        Self {
            log_id: source.log_id,
            tail_origin,
            batch_size,
            first_sequence,
            compared_offset: None,
            first_offset: source.first_offset,
            transaction_key_digest: 0,
            presumes_session: false,
            batch_timeout_ms: None,
            records_gap: false,
            other_key_digest: None,
        }
    }

    pub fn get_root_id(&self) -> TopicId {
        self.tail_origin.as_ref().map_or(self.log_id.owner_id, |origin| origin.root_id)
    }

    /// Whether it only looks up a stored batch.
    pub fn is_lookup(&self) -> bool {
        self.first_sequence == FirstSequence::RetryOnly
    }
}

#[wire_format]
pub enum ShardCommand {
    /// The items' batches follow the command. See [`encode_with_batches`].
    Append {
        append_time_ms: i64,
        items: SmallVec<[AppendItem; 2]>,
    } = 0,
    AllocateProducerId {
        time_ms: i64,
        /// The cluster supports [`Feature::TaggedProducerIds`].
        #[tag(174)]
        needs_tag: bool,
        /// It is false without `needs_tag`.
        #[tag(186)]
        is_fork_work: bool,
    } = 1,
    Group {
        time_ms: i64,
        command: GroupCommand,
    } = 2,
    /// Refuses all later appends to the topic and reads of it. Its forks can still read.
    CloseTopic {
        topic_id: TopicId,
    } = 3,
    /// For each topic log: advances its start to one that the catalog has committed and, if the
    /// pins below that offset are given, deletes the chunks there that they do not touch.
    TrimLogs {
        logs: Vec<(LogId, i64, Option<PinnedRanges>)>,
    } = 4,
    /// Deletes all that topics and forks hold, except the listed ranges of their partitions. The
    /// catalog had dropped them by `catalog_index`.
    DropOwners {
        catalog_index: u64,
        owners: Vec<(TopicId, Vec<(u32, PinnedRanges)>)>,
    } = 5,
    ExpireProducers {
        topic_ids: Vec<TopicId>,
        before_ms: i64,
    } = 6,
    /// Keeps the batch that follows the command for a later promotion.
    StageBatch {
        attempt_id: u64,
    } = 7,
    /// Appends the batches that follow the command to a fork's parent, all or none.
    Promote(Box<PromotionCommand>) = 8,
    /// Appends the batch that follows the command, if `condition` holds.
    AppendAt {
        append_time_ms: i64,
        item: AppendItem,
        condition: AppendCondition,
    } = 9,
    /// Appends all of the items' batches or none, once for the idempotency key of `condition`. Its
    /// `expected_offset` is absent or [`AppendCondition::LOOKUP_OFFSET`]. A retry gets no offsets.
    AppendOnce {
        append_time_ms: i64,
        items: SmallVec<[AppendItem; 2]>,
        condition: AppendCondition,
    } = 116,
    /// Like `Append`, but deduplicates by content. `evidence` has an element for each item, which is
    /// present if its batch has a producer ID.
    Produce {
        append_time_ms: i64,
        items: SmallVec<[AppendItem; 2]>,
        evidence: SmallVec<[Option<BatchEvidence>; 2]>,
    } = 10,
    /// Keeps only the last batch of each producer that has been idle since `before_ms`.
    TrimProducerHistory {
        topic_ids: Vec<TopicId>,
        before_ms: i64,
    } = 11,
    /// Stops the topic's followers up to the last of the ascending `stop_ids` at its present ends.
    /// Earlier stops that are not listed have no live fork. Since protocol version 4.
    StopForks {
        topic_id: TopicId,
        stop_ids: Vec<TopicId>,
    } = 12,
    /// Like `Promote`, for an attempt that started at the catalog index `start_index`. This and the
    /// next exist since protocol version 4.
    PromoteUnlessFenced {
        start_index: u64,
        command: Box<PromotionCommand>,
    } = 13,
    /// Refuses the promotions of these tails that started at or before `catalog_index`.
    FencePromotions {
        catalog_index: u64,
        fork_log_ids: Vec<LogId>,
    } = 14,
    /// Since protocol version 4.
    Object(ObjectCommand) = 15,
    /// Like `Produce`, and remembers an epoch's first record whichever batch is forgotten first, and
    /// the batches that a rewind has displaced. Since protocol version 5.
    ProduceKeepingFirstRecord {
        append_time_ms: i64,
        items: SmallVec<[AppendItem; 2]>,
        evidence: SmallVec<[Option<BatchEvidence>; 2]>,
    } = 16,
    /// Precedes an `AppendAt` or a `ProduceKeepingFirstRecord` in an entry of release 0.3.
    Origin(EntryOrigin) = 17,
    /// It needs [`crate::Feature::Links`].
    Link {
        time_ms: i64,
        entry: Box<super::LinkEntry>,
    } = 40,
    /// Archives the least recently used producers that have been idle since `before_ms`, while the
    /// log has more than `kept_count` others.
    ArchiveProducers {
        log_id: LogId,
        kept_count: usize,
        before_ms: i64,
    } = 47,
    /// Refuses all later appends to a fork that the catalog has dropped at `drop_index`.
    CloseFork {
        fork_id: TopicId,
        drop_index: u64,
    } = 50,
    Split(SplitCommand) = 120,
    /// Each leader's first command, with each topic whose `truncation_count` is not 0. It records the
    /// ends of the topic's logs once for each count.
    RecordTruncations {
        truncation_counts: Vec<(TopicId, u32)>,
        /// The cluster's count. For forks, the command records the ends of all logs once for it.
        #[tag(70)]
        cluster_count: u32,
    } = 70,
    /// Changes the bases of the topic's log `log_id`.
    Compaction {
        log_id: LogId,
        command: super::CompactionCommand,
    } = 90,
    Transaction {
        time_ms: i64,
        command: Box<super::TransactionCommand>,
    } = 100,
}

#[wire_format]
#[derive(Clone, Copy, Debug, Default)]
pub struct AppendCondition {
    /// The offset at which the log must end.
    pub expected_offset: Option<i64>,
    /// A retry with the same key gets its original offset.
    pub idempotency_key: Option<IdempotencyKey>,
}

impl AppendCondition {
    /// The `expected_offset` of a request that a limit refuses. The shard checks the key first, and no
    /// log ends at this offset.
    pub const LOOKUP_OFFSET: i64 = -1;
}

/// Encodes a command that is followed by its batches. The cache keeps slices of this buffer.
pub fn encode_with_batches(command: &ShardCommand, batches: &[impl AsRef<[u8]>]) -> Bytes {
    let header_size =
        postcard::experimental::serialized_size(command).expect("a command is serializable");
    let batches = batches.iter().map(AsRef::as_ref);
    let entry = Vec::with_capacity(header_size + batches.clone().map(<[u8]>::len).sum::<usize>());
    let mut entry = postcard::to_extend(command, entry).expect("a command is serializable");
    batches.for_each(|batch| entry.extend_from_slice(batch));
    entry.into()
}

/// Returns an entry's origin, its command and its batches.
pub(super) fn decode_entry(
    entry: &[u8],
) -> Result<(Option<EntryOrigin>, ShardCommand, &[u8]), forklog_encoding::DecodeError> {
    match forklog_encoding::decode_prefix(entry)? {
        (ShardCommand::Origin(origin), rest) => {
            let (command, batches) = forklog_encoding::decode_prefix(rest)?;
            Ok((Some(origin), command, batches))
        }
        (command, batches) => Ok((None, command, batches)),
    }
}

/// Returns the highest ID among the topics and forks for which `entry` can create a log.
pub fn find_last_owner_id(entry: &[u8]) -> Option<TopicId> {
    match decode_entry(entry).ok()?.1 {
        ShardCommand::Append { items, .. }
        | ShardCommand::Produce { items, .. }
        | ShardCommand::ProduceKeepingFirstRecord { items, .. } => {
            items.iter().map(|item| item.log_id.owner_id).max()
        }
        ShardCommand::AppendAt { item, .. } => Some(item.log_id.owner_id),
        ShardCommand::Promote(command) | ShardCommand::PromoteUnlessFenced { command, .. } => {
            Some(command.parent.log_id.owner_id)
        }
        _ => None,
    }
}

/// Returns the ranges of `entry` that are batches of topics, and not of forks.
pub fn find_topic_batches(entry: &[u8]) -> Vec<Range<usize>> {
    let Ok((_, command, batches)) = decode_entry(entry) else { return Vec::new() };
    let mut end = entry.len() - batches.len();
    let items = match command {
        ShardCommand::Append { items, .. }
        | ShardCommand::Produce { items, .. }
        | ShardCommand::ProduceKeepingFirstRecord { items, .. } => items,
        ShardCommand::Link { entry, .. } => return entry.list_batch_ranges(end),
        _ => return Vec::new(),
    };
    let find_range = |item: &AppendItem| {
        let start = end;
        end += item.batch_size as usize;
        (item.tail_origin.is_none() && !item.is_lookup()).then_some(start..end)
    };
    items.iter().filter_map(find_range).collect()
}

#[wire_format]
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Appended {
    pub base_offset: i64,
    pub start_offset: i64,
    /// The append created the log.
    pub is_first: bool,
    /// An earlier attempt has stored the batch. Only the leader knows this.
    #[serde(skip)]
    pub is_retry: bool,
    /// That attempt has no digest, so only its sequence and record count are known to be the same.
    #[serde(skip)]
    pub is_unverified: bool,
    /// The log may have accepted the producer without its earlier batches.
    #[serde(skip)]
    pub may_follow_gap: bool,
    /// The client may still wait for the outcome of an earlier batch.
    #[serde(skip)]
    pub may_follow_unanswered_batch: bool,
    /// The timestamp of the stored batch, if the log has `LogAppendTime`.
    #[tag(120)]
    pub log_append_time_ms: Option<std::num::NonZeroI64>,
}

#[wire_format]
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AppendError {
    #[error("the topic or fork was dropped")]
    Dropped = 0,
    #[error("the fork must be validated again; retry")]
    StaleCatalog = 1,
    #[error("the producer epoch is older than {current_epoch}")]
    StaleEpoch { current_epoch: i16 } = 2,
    #[error("a batch of the producer's earlier epoch was appended meanwhile; retry")]
    UncomparedEpoch = 3,
    #[error("expected the sequence {expected_sequence}")]
    OutOfOrderSequence { expected_sequence: i32 } = 4,
    #[error("the sequence is older than the producer's latest batches")]
    DuplicateSequence = 5,
    #[error(
        "the continuous fork's records alternate with its parent's {MAX_RUN_COUNT} times in this partition, which is the limit"
    )]
    TooManyRuns = 6,
    #[error("another promotion of the fork has already appended these records")]
    AlreadyPromoted = 7,
    #[error("a checkpoint discarded the batches that the promotion had sent ahead; retry")]
    StagedBatchesDiscarded = 8,
    #[error(
        "this partition of the fork was promoted {MAX_PROMOTION_COUNT} times, which is the limit"
    )]
    TooManyPromotions = 9,
    #[error("expected_offset is {expected_offset}, but the partition ends at {end_offset}")]
    UnexpectedOffset { expected_offset: i64, end_offset: i64 } = 10,
    #[error("the idempotency key was used for other records or another expected_offset")]
    IdempotencyKeyReused = 11,
    #[error(
        "the caller has too many recent idempotency keys in this shard; retry, or use expected_offset"
    )]
    TooManyIdempotencyKeys = 12,
    #[error("the topic has gained partitions, and the records' keys now select another; retry")]
    KeyFenced = 13,
    #[error("the cluster's protocol version rose after the batch was proposed; retry")]
    MissingDigest = 14,
    #[error(
        "the batch starts producer epoch {epoch} with records that an earlier epoch has stored"
    )]
    ResentInNewEpoch { epoch: i16 } = 15,
    #[error("another promotion of the fork was refused meanwhile")]
    PromotionFenced = 16,
    #[error("the batch is no retry of a stored one")]
    NotStored = 17,
    #[error("the batch repeats stored records whose sequence the producer has taken back")]
    Resequenced = 18,
    #[error(
        "the append may be outdated: since this connection's last response, another attempt of it \
         was refused; send it again to confirm"
    )]
    PossiblyOutdated = 19,
    #[error("the partition has moved to another shard; retry")]
    Moved = 120,
    #[error(
        "the producer has no open transaction with this epoch in the partition; it was fenced, or \
         the transaction has timed out"
    )]
    NoOpenTransaction = 100,
    #[error("the batch may be of an aborted transaction; send it again to confirm")]
    UnconfirmedAfterAbort = 101,
    #[error("an aborted batch has this sequence; abort the transaction, and start a new epoch")]
    SequenceOfAbortedBatch = 102,
    #[error(
        "another connection has written to the transaction, possibly records of an aborted one; \
         abort the transaction"
    )]
    AmbiguousAfterAbort = 103,
}

pub type AppendResult = Result<Appended, AppendError>;

#[derive(Debug)]
pub enum ShardOutput {
    None,
    /// One result for each item.
    Appended(SmallVec<[AppendResult; 2]>),
    ProducerId(i64),
    TopicClosed,
    /// The command names a partition or a group that a split has moved.
    Moved,
    /// The shard now has the state from its parent.
    Imported,
    /// Whether each item was applied, or each group has a conflict. `None` if the entry was fenced.
    Link(Option<Vec<bool>>),
    /// The entry deleted as much as one entry may. The same command deletes more.
    DeletionIncomplete,
    /// The state of a transactional ID after the command, and the outcome if this command decided it.
    Coordinated(Box<super::CoordinatorState>, Option<super::Outcome>),
    TransactionRefused(super::TransactionError),
}
