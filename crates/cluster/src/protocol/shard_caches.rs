//! What a replay node asks of storage nodes in order to read.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use forklog_core::shard::{Chunk, LogCursor, LogDelta, StopTable};
use forklog_core::{LogId, ShardId, ShardSplit, TopicId};
use forklog_encoding::wire_format;
use forklog_replication::LeaseDuration;
use forklog_storage::{ChunkId, SegmentId, StoredSummaries};
use serde::{Deserialize, Serialize};

use super::records::PartitionAddress;
use super::typing::define_requests;

/// See [`SubscriptionChanges::leased_fork_ids`].
pub const END_LEASE: LeaseDuration =
    LeaseDuration::from_grantor_duration(Duration::from_millis(50));

define_requests! {
    pub enum ShardCacheRequest {
        /// Changes the subscriptions, and returns what has changed in their logs. It waits for
        /// nothing. `None` is for a shard that the node does not lead, or whose subscription it lacks.
        SyncShardCaches { sync_id: u64, shards: Vec<SubscriptionChanges> } -> Vec<Option<ShardDelta>> = 0;
        /// Returns `true` once a watched log has changed since the last sync, or `false` after a timeout.
        AwaitChange -> bool = 1;
        /// Takes a quorum round in each shard.
        ConfirmLeadership { shard_ids: Vec<ShardId> } -> Vec<Option<HistoryId>> = 2;
        /// Returns the batches that start in `offsets` and are not deleted, as a segment stores them.
        /// With `history_id`, only that leader answers.
        ReadRecords {
            shard_id: ShardId,
            log_id: LogId,
            offsets: Range<i64>,
            byte_count: u32,
            history_id: Option<HistoryId>,
        } -> Bytes = 3;
        ReadChunkIndex { address: ChunkAddress } -> Bytes = 4;
        ReadChunkSummaries { address: ChunkAddress } -> StoredSummaries = 5;
        /// Returns some of the contiguous uploaded chunks from the one that holds `offset`. In a
        /// manifest, these are all of its remaining chunks.
        ListUploadedChunks { shard_id: ShardId, log_id: LogId, offset: i64 } -> Vec<Chunk> = 6;
    }
}

/// One process's leadership of a shard in one term. Within it an offset never denotes other
/// records, as it can after a forced recovery or a restore.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryId {
    pub process_id: u64,
    pub term: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ChunkAddress {
    pub shard_id: ShardId,
    pub log_id: LogId,
    /// With the offsets that it has in `log_id`.
    pub chunk: Chunk,
}

impl ChunkAddress {
    pub fn get_chunk_id(&self) -> ChunkId {
        let segment_id = SegmentId { shard_id: self.shard_id, seal_index: self.chunk.seal_index };
        ChunkId { segment_id, ordinal: self.chunk.ordinal }
    }
}

impl PartitionAddress {
    /// Takes the fields of a `Location::Sealed`.
    pub fn locate_chunk(&self, log_id: LogId, chunk: Chunk, shift: i64) -> ChunkAddress {
        let (base_offset, end_offset) = (chunk.base_offset - shift, chunk.end_offset - shift);
        ChunkAddress {
            shard_id: self.shard_id,
            log_id,
            chunk: Chunk { base_offset, end_offset, ..chunk },
        }
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct LogSubscription {
    pub cursor: LogCursor,
    /// A reader waits for the log's next record.
    pub is_watched: bool,
}

#[derive(Serialize, Deserialize)]
pub struct SubscriptionChanges {
    pub shard_id: ShardId,
    /// The sync whose delta the shard cache applied last. `None` starts a subscription without logs.
    pub previous_sync_id: Option<u64>,
    /// That of the cursors. A leader with another one ignores them.
    pub history_id: HistoryId,
    /// `None` removes the log.
    pub logs: Vec<(LogId, Option<LogSubscription>)>,
    /// If the delta has `has_lease`, no leader acknowledges a later append to these forks for
    /// [`END_LEASE`].
    pub leased_fork_ids: Vec<TopicId>,
}

/// Brings all subscribed logs of a shard to their state at one moment.
#[wire_format]
pub struct ShardDelta {
    pub history_id: HistoryId,
    /// The leader's lease was valid at that moment.
    pub has_lease: bool,
    pub min_catalog_index: u64,
    /// Present if it has changed.
    pub stops: Option<StopTable>,
    /// Empty unless they have changed.
    #[tag(120)]
    pub splits: Vec<ShardSplit>,
    pub logs: Vec<LogDelta>,
    /// Logs whose deltas are left for the next sync. They must not be read until then.
    pub deferred_log_ids: Vec<LogId>,
}
