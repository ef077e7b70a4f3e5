//! A shard's state machine: it deduplicates batches, assigns offsets, and records where each batch
//! is. It holds partitions of many topics, the tails of their forks, and consumer groups.

mod append;
mod append_once;
mod apply;
mod cache;
mod checkpoint;
mod chunks;
mod command;
mod compaction;
mod complete_checkpoint;
mod deletion;
mod edits;
mod idempotency;
mod legacy_refusals;
mod links;
mod live_chunks;
mod local_copies;
mod log;
mod merge_list;
mod merged_appends;
mod objects;
mod packed_chunks;
mod postdated;
mod producer;
mod producer_ids;
mod promotion;
mod read;
mod retention;
mod shard_cache;
mod split;
mod stops;
mod transaction;
mod truncations;
mod uploads;
mod view;

use std::collections::{BTreeMap, BTreeSet};

use forklog_encoding::wire_format;
use forklog_groups::GroupStore;

use self::cache::SegmentCache;
pub use self::cache::{CachedBatch, SealedChunks};
pub use self::chunks::Chunk;
pub use self::command::{
    AppendCondition, AppendError, AppendItem, AppendResult, Appended, FirstSequence, PinnedRanges,
    ShardCommand, ShardOutput, TailOrigin, encode_with_batches, find_last_owner_id,
    find_topic_batches,
};
pub use self::compaction::{CompactionCommand, CompactionState, PassCompletion};
pub use self::edits::EditPosition;
pub use self::idempotency::{
    IDEMPOTENCY_KEY_LIFETIME_MS, IdempotencyKey, KeyOwner, KeyRouting, MAX_IDEMPOTENCY_KEY_COUNT,
    MIN_IDEMPOTENCY_KEY_LIFETIME_MS,
};
pub use self::legacy_refusals::{AppendAttempt, EntryOrigin, MAX_REFUSAL_COUNT};
pub use self::links::{CopyItem, LinkChange, LinkEntry};
pub use self::live_chunks::LiveChunks;
use self::local_copies::LocalCopies;
pub use self::log::Log;
use self::merge_list::MergeLists;
pub use self::merge_list::{MAX_RUN_COUNT, OwnRun};
pub use self::merged_appends::merge_append_entries;
pub use self::objects::{ObjectId, ObjectRange, ObjectState, ObjectTable, UploadFence};
pub use self::producer::{BatchEvidence, EarlierBatch, SessionId, is_sequence_after};
pub use self::producer_ids::{
    get_allocation_time_ms, have_same_producer_tag, is_foreign_producer_id, tag_producer_id,
};
pub use self::promotion::{
    MAX_PROMOTION_COUNT, Promotion, PromotionCommand, SkippedRecords, list_appended_batches,
};
pub use self::read::{Location, LogSource, ReadError};
pub use self::retention::{HeldChunk, RetentionPoint};
pub use self::shard_cache::{ChunkChanges, LogCursor, LogDelta};
pub use self::split::{ImportPage, SplitCommand, SplitExport};
pub use self::stops::StopTable;
pub use self::transaction::{
    BatchSummary, CoordinatorCommand, CoordinatorState, EndTarget, LatestTransaction, LogBoundary,
    LogParticipant, MAX_KEY_COUNTS, MAX_PARTICIPANT_COUNT, OffsetChange, OpenAtOffset,
    OpenTransaction, Outcome, Participant, ProducerDescription, ProducerEpoch, StagedOffsets,
    Transaction, TransactionCommand, TransactionError, TransactionId, TransactionKey,
    TransactionStart, TransactionStatus, TransactionWrite, WriteTarget,
};
use self::uploads::UploadCursors;
pub use self::uploads::{ObjectCommand, PendingChunks};
pub use self::view::FollowedLogs;
use crate::changes::ChangeList;
use crate::{LogId, ShardId, TopicId};

/// The logs of one topic or fork in this shard.
#[derive(Default)]
struct Owner {
    /// Sorted by partition.
    logs: Vec<(u32, Log)>,
    /// It was dropped, and only pins keep its logs.
    is_dropped: bool,
    /// Not replicated: the bytes that were sealed since this replica was restored.
    sealed_bytes: u64,
}

impl Owner {
    fn insert_log(&mut self, partition: u32, log: Log) {
        // Most forks have few tails in a shard, and spare capacity would double their memory.
        self.logs.reserve_exact(1);
        let index = self.logs.binary_search_by_key(&partition, |(partition, _)| *partition);
        self.logs.insert(index.expect_err("a log is created once"), (partition, log));
    }
}

#[wire_format]
#[derive(Default)]
struct Counters {
    /// Tails that were dropped up to this catalog index may have been deleted.
    min_catalog_index: u64,
    next_producer_sequence: i64,
}

#[derive(Default)]
pub struct Shard {
    shard_id: ShardId,
    owners: BTreeMap<TopicId, Owner>,
    /// Deleted topics. A node with an old cluster map may still send appends for them.
    closed_topics: BTreeSet<TopicId>,
    /// The catalog index of the drop of each closed fork, until the collection has passed that.
    closed_forks: BTreeMap<TopicId, u64>,
    /// By link name: the lowest epoch whose entries are applied.
    link_fences: BTreeMap<String, u64>,
    counters: Counters,
    groups: GroupStore,
    idempotency_keys: idempotency::IdempotencyKeys,
    refusals: legacy_refusals::Refusals,
    merge_lists: MergeLists,
    /// By the topic's log.
    compactions: BTreeMap<LogId, CompactionState>,
    stops: StopTable,
    transactions: transaction::Transactions,
    split_state: split::SplitState,
    truncation_ends: truncations::TruncationEnds,
    cluster_truncation_ends: truncations::ClusterTruncationEnds,
    /// Since the shard was restored.
    applied_stop_count: u64,
    staged: promotion::StagedBatches,
    /// By the fork's log, oldest first.
    promotions: BTreeMap<LogId, Vec<Promotion>>,
    /// By the fork's log: the catalog index after which a promotion must have started.
    promotion_fences: BTreeMap<LogId, u64>,
    /// By seal index. An uploaded chunk is no longer live in its segment.
    segments: BTreeMap<u64, LiveChunks>,
    segment_bytes: u64,
    objects: ObjectTable,
    uploaded_bytes: u64,
    upload_cursors: UploadCursors,
    local_copies: LocalCopies,
    chunk_count: u64,
    log_count: u64,
    /// Logs with changes that no checkpoint has.
    dirty_logs: Vec<LogId>,
    /// Those of `dirty_logs` that had no chunk.
    new_dirty_log_count: usize,
    /// Those of `dirty_logs` that had no chunk or were packed. They shrink after the checkpoint.
    unpacked_log_count: usize,
    changes: ChangeList,
    /// Logs that a checkpoint cleaned. Each later update packs one, which spreads that work.
    packable_logs: Vec<LogId>,
    cache: SegmentCache,
    /// Segments that have lost chunks since their files were last updated.
    shrunk_segments: BTreeSet<u64>,
    /// Changes whenever there may be something new to delete.
    collection_version: u64,
    /// Entries since the last checkpoint may have batches of a deleted topic. Large ones are blobs,
    /// whose files stay until a checkpoint.
    has_deleted_batches: bool,
    /// Not replicated. See [`Self::take_deleted_index`].
    deleted_index: u64,
    /// Not replicated. See [`Self::take_topic_activity`].
    has_topic_activity: bool,
}

impl Shard {
    fn is_dropped(&self, owner_id: TopicId) -> bool {
        self.closed_topics.contains(&owner_id)
            || self.owners.get(&owner_id).is_some_and(|owner| owner.is_dropped)
    }

    /// Whether the topic or fork refuses appends.
    fn is_closed(&self, owner_id: TopicId) -> bool {
        self.is_dropped(owner_id) || self.closed_forks.contains_key(&owner_id)
    }

    pub fn get_log(&self, log_id: LogId) -> Option<&Log> {
        let logs = &self.owners.get(&log_id.owner_id)?.logs;
        let index =
            logs.binary_search_by_key(&log_id.partition, |(partition, _)| *partition).ok()?;
        Some(&logs[index].1)
    }

    /// The logs of a topic or fork that exist here, by partition.
    pub fn get_logs(&self, owner_id: TopicId) -> &[(u32, Log)] {
        self.owners.get(&owner_id).map_or(&[], |owner| &owner.logs)
    }

    fn get_log_for_update(&mut self, log_id: LogId) -> Option<&mut Log> {
        if let Some(log) =
            self.packable_logs.pop().and_then(|id| find_log_mut(&mut self.owners, id))
        {
            log.pack_if_small();
        }
        let log = find_log_mut(&mut self.owners, log_id)?;
        let was_packed = log.get_unpacked_state().is_none();
        if !std::mem::replace(&mut log.get_state_mut().is_dirty, true) {
            self.dirty_logs.push(log_id);
            let is_new = log.get_state_mut().chunks.byte_count == 0;
            self.new_dirty_log_count += usize::from(is_new);
            self.unpacked_log_count += usize::from(is_new || was_packed);
        }
        Some(log)
    }

    /// Whether an append to a topic was applied since the previous call.
    pub fn take_topic_activity(&mut self) -> bool {
        std::mem::take(&mut self.has_topic_activity)
    }

    /// The idempotency keys beyond the capacity of production's table, and of that of fork work.
    pub fn count_overflow_keys(&self) -> [usize; 2] {
        self.idempotency_keys.count_overflow_keys()
    }

    pub fn get_groups(&self) -> &GroupStore {
        &self.groups
    }

    pub fn get_min_catalog_index(&self) -> u64 {
        self.counters.min_catalog_index
    }

    /// The batch bytes of the live chunks that only segments hold.
    pub fn get_segment_bytes(&self) -> u64 {
        self.segment_bytes
    }

    /// The seal indexes of the segments that have live chunks, ascending from `first_index`.
    pub fn iter_segments(&self, first_index: u64) -> impl Iterator<Item = u64> {
        self.segments.range(first_index..).map(|(seal_index, _)| *seal_index)
    }

    pub fn get_live_ordinals(&self, seal_index: u64) -> &[u32] {
        self.segments.get(&seal_index).map_or(&[], LiveChunks::get_ordinals)
    }

    pub fn get_live_chunks(&self, seal_index: u64) -> LiveChunks {
        self.segments.get(&seal_index).cloned().unwrap_or_default()
    }
}

fn find_log_mut(owners: &mut BTreeMap<TopicId, Owner>, log_id: LogId) -> Option<&mut Log> {
    let logs = &mut owners.get_mut(&log_id.owner_id)?.logs;
    let index = logs.binary_search_by_key(&log_id.partition, |(partition, _)| *partition).ok()?;
    Some(&mut logs[index].1)
}
