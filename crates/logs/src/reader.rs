//! The interface through which every read reaches a log.

use std::ops::Range;
use std::sync::atomic::AtomicUsize;
use std::time::Duration;

use async_trait::async_trait;
use forklog_cluster::protocol::PartitionAddress;
use forklog_cluster::{Result, TrafficClass};
use forklog_core::ShardId;
use forklog_core::fork::Prefix;
use forklog_core::shard::{Chunk, Location};
use forklog_kafka::records::{RecordPosition, StoredBatch};
use forklog_storage::{BlockQuery, ChunkId, ReadClass};

use crate::fetch::{FetchContext, SlotRead, SlotResult};
use crate::read_plan::ReadPlan;

/// Consecutive offsets and, if they are sealed, their chunk and the shift of its offsets.
pub type Span = (Range<i64>, Option<(Chunk, i64)>);

/// Reads sealed chunks, which are immutable. Its offsets are those stored in the chunk.
#[async_trait]
pub trait SealedChunkReader: Send + Sync {
    /// Returns whole batches from the start of `offsets`: at least one, and up to `max_bytes`.
    async fn read_chunk(
        &self,
        class: ReadClass,
        chunk_id: ChunkId,
        offsets: Range<i64>,
        max_bytes: usize,
    ) -> Result<Vec<StoredBatch>>;

    /// Finds the first record of `offsets` whose time is at or after `timestamp`.
    async fn find_timestamp_in_chunk(
        &self,
        class: ReadClass,
        chunk_id: ChunkId,
        offsets: Range<i64>,
        timestamp: i64,
    ) -> Result<Option<RecordPosition>>;

    /// Returns the offsets of the blocks that may match `query`, or `None` without stored summaries.
    /// It adds the bytes that it reads to `read_bytes`.
    async fn select_summarized_blocks(
        &self,
        class: ReadClass,
        chunk_id: ChunkId,
        query: &BlockQuery,
        read_bytes: &AtomicUsize,
    ) -> Result<Option<Vec<Range<i64>>>>;

    /// Like [`Self::select_summarized_blocks`], but computes the summaries that `offsets` lack.
    async fn select_blocks(
        &self,
        class: ReadClass,
        chunk_id: ChunkId,
        offsets: Range<i64>,
        query: &BlockQuery,
        read_bytes: &AtomicUsize,
    ) -> Result<Vec<Range<i64>>>;
}

/// What a shard's leader knows about its logs. `PartitionReader` builds reads, time lookups and
/// searches on it.
///
/// Only the methods that say so confirm leadership. The others describe committed records, which never change.
#[async_trait]
pub trait LogReader: SealedChunkReader {
    /// Whether this node answers fetches for `shard_id`. It is only a hint.
    fn serves_shard(&self, shard_id: ShardId) -> bool;

    /// Plans each of `reads`, or watches its log if it is at the end. Leadership is confirmed at a
    /// time after the call, so no answer is stale.
    async fn read_slots(
        &self,
        class: TrafficClass,
        context: &mut FetchContext,
        reads: Vec<SlotRead>,
    ) -> Vec<SlotResult>;

    /// Returns the records of each of `addresses`, in order. A quorum confirms them.
    async fn confirm_contents(
        &self,
        class: TrafficClass,
        addresses: Vec<PartitionAddress>,
    ) -> Vec<Result<Prefix>>;

    /// Returns the readable offsets, and whether the log is a stopped fork. A quorum confirms them.
    async fn confirm_offsets(&self, address: &PartitionAddress) -> Result<(Range<i64>, bool)>;

    /// Returns once the log may have a record at `offset`, and after `max_wait` at the latest.
    async fn wait_for_record(
        &self,
        address: &PartitionAddress,
        offset: i64,
        max_wait: Duration,
    ) -> Result<()>;

    /// Plans a read of at least one batch, and about `max_bytes`, from the start of `offsets`.
    async fn plan_read(
        &self,
        address: &PartitionAddress,
        offsets: Range<i64>,
        max_bytes: usize,
    ) -> Result<ReadPlan>;

    /// Returns the offsets that a fork's tail inherits, or `None` if it has no tail.
    async fn get_inherited_offsets(&self, address: &PartitionAddress)
    -> Result<Option<Range<i64>>>;

    /// Locates the first records from `offset` that may have a time at or after `timestamp`, within
    /// `prefix` or else the whole log. It reads no chunk.
    async fn find_timestamp_candidate(
        &self,
        address: &PartitionAddress,
        prefix: Option<Prefix>,
        offset: i64,
        timestamp: i64,
    ) -> Result<Option<(Range<i64>, Location)>>;

    /// Returns the next run of a continuous fork's own records from `offset`.
    async fn find_own_records(
        &self,
        address: &PartitionAddress,
        offset: i64,
    ) -> Result<Option<Range<i64>>>;

    /// Lists spans from the start of `offsets`, up to the first that is examined in memory.
    async fn list_spans(
        &self,
        address: &PartitionAddress,
        offsets: Range<i64>,
    ) -> Result<Vec<Span>>;
}
