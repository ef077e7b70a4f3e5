//! Reads one partition of a topic or fork. The shard says where the records are; the disk and the
//! codecs are then used away from the production threads.

use std::sync::Arc;

use forklog_core::ShardId;
use forklog_core::fork::Prefix;
use forklog_core::shard::{Chunk, Location, LogSource, ReadError, Shard};
use forklog_kafka::protocol::ResponseError;
use forklog_kafka::records::{BatchError, RecordPosition, StoredBatch};
use forklog_storage::{ChunkId, MAX_BLOCK_LENGTH, ReadClass, SegmentError, SegmentId};
use smallvec::SmallVec;
use tokio::time::Instant;

use super::ShardMachine;
use crate::error::{RequestError, Result};
use crate::forks::ForkWork;
use crate::node::{Node, TrafficClass};

/// Bounds the chunks and ancestors that one fetch of one partition touches.
const MAX_PLAN_PIECES: usize = 64;

pub(super) struct Piece {
    pub location: Location,
    pub offset: i64,
    /// Records from here on belong to a parent or a sibling.
    pub end_offset: i64,
    pub max_bytes: usize,
}

/// Where a run of batches is.
#[derive(Default)]
pub(crate) struct ReadPlan {
    pieces: SmallVec<[Piece; 1]>,
    /// Exact for cached batches, and an estimate for sealed ones.
    pub byte_count: usize,
    /// A limit ends it, so a later append would not extend it.
    pub is_full: bool,
}

impl ReadPlan {
    /// Plans a read of at least one batch, and about `max_bytes`, from the start of `offsets`.
    pub fn new(
        shard: &Shard,
        source: &LogSource,
        offsets: std::ops::Range<i64>,
        max_bytes: usize,
    ) -> Result<Self, ReadError> {
        let (mut plan, mut offset) = (Self::default(), offsets.start);
        while offset < offsets.end
            && plan.byte_count < max_bytes.max(1)
            && plan.pieces.len() < MAX_PLAN_PIECES
        {
            let max_bytes = max_bytes.saturating_sub(plan.byte_count);
            let (location, end_offset) = shard.locate_batches(source, offset, max_bytes)?;
            let (next_offset, byte_count) = match &location {
                Location::Cached(batches) => {
                    let last = batches.last().expect("a location has a batch");
                    (last.get_end_offset(), batches.iter().map(|batch| batch.bytes.len()).sum())
                }
                Location::Sealed { chunk, .. } => {
                    let share = (chunk.end_offset.min(end_offset) - offset) as f64
                        / (chunk.end_offset - chunk.base_offset) as f64;
                    let byte_count = (f64::from(chunk.byte_count) * share) as usize;
                    // A later piece is left for the next fetch if its first block might not fit.
                    let has_capacity = plan.pieces.is_empty() || max_bytes >= MAX_BLOCK_LENGTH;
                    (
                        chunk.end_offset,
                        if has_capacity { byte_count.min(max_bytes) } else { byte_count }.max(1),
                    )
                }
            };
            if !plan.pieces.is_empty() && byte_count > max_bytes {
                break;
            }
            plan.byte_count += byte_count;
            plan.pieces.push(Piece { location, offset, end_offset, max_bytes });
            offset = next_offset.min(end_offset);
        }
        plan.is_full = offset < offsets.end || plan.byte_count >= max_bytes;
        Ok(plan)
    }

    /// The memory that reading takes, if no batch exceeds `max_batch_bytes`. Cached batches take none.
    pub fn estimate_read_bytes(&self, max_batch_bytes: usize) -> usize {
        let chunk_sizes = self.pieces.iter().map(|piece| match &piece.location {
            Location::Sealed { chunk, .. } => chunk.byte_count as usize,
            Location::Cached(_) => 0,
        });
        chunk_sizes.sum::<usize>().min(self.byte_count.max(max_batch_bytes))
    }

    /// Returns the batches if they are all in memory and none needs re-encoding.
    pub fn take_cached(&mut self) -> Option<Vec<StoredBatch>> {
        match &mut self.pieces[..] {
            [Piece { location: Location::Cached(batches), end_offset, .. }]
                if batches.last().is_some_and(|batch| batch.get_end_offset() <= *end_offset) =>
            {
                Some(std::mem::take(batches))
            }
            _ => None,
        }
    }
}

pub(crate) fn convert_batch_error(error: BatchError) -> RequestError {
    RequestError::new(
        ResponseError::KafkaStorageError,
        format!("a stored batch is malformed: {error}"),
    )
}

/// Use it on the worker pool of its class.
pub(crate) struct LogReader<'a> {
    pub node: &'a Node,
    pub class: TrafficClass,
    pub principal_key: u64,
    pub shard_id: ShardId,
    pub source: Arc<LogSource>,
}

impl Node {
    /// Has the segment checked and repaired if the error suggests damage.
    pub fn report_segment_error(&self, segment_id: SegmentId, error: SegmentError) -> RequestError {
        if !matches!(error, SegmentError::Overloaded) {
            let _ = self.files.suspect_segments.send(segment_id);
        }
        error.into()
    }
}

impl LogReader<'_> {
    pub(super) fn get_read_class(&self) -> ReadClass {
        match self.class {
            TrafficClass::Production => ReadClass::CatchUp,
            TrafficClass::Fork => ReadClass::Fork {
                principal: self.principal_key,
                fork_id: self.source.log_id.owner_id,
            },
        }
    }

    pub(super) fn get_chunk_id(&self, chunk: &Chunk) -> ChunkId {
        ChunkId {
            segment_id: SegmentId { shard_id: self.shard_id, seal_index: chunk.seal_index },
            ordinal: chunk.ordinal,
        }
    }

    pub(super) async fn read_piece(&self, piece: Piece) -> Result<Vec<StoredBatch>> {
        let mut batches = match piece.location {
            Location::Cached(batches) => batches,
            Location::Sealed { chunk, shift } => {
                let chunk_id = self.get_chunk_id(&chunk);
                let read = self.node.segments.read_batches(
                    self.get_read_class(),
                    chunk_id,
                    piece.offset - shift,
                    piece.end_offset - shift,
                    piece.max_bytes,
                );
                let mut batches = read
                    .await
                    .map_err(|error| self.node.report_segment_error(chunk_id.segment_id, error))?;
                batches.iter_mut().for_each(|batch| batch.base_offset += shift);
                batches
            }
        };
        if let Some(last) =
            batches.last_mut().filter(|batch| batch.get_end_offset() > piece.end_offset)
        {
            let start_time = Instant::now();
            *last = last.truncate(piece.end_offset).map_err(convert_batch_error)?;
            let work = ForkWork::Computation { duration: start_time.elapsed() };
            self.node.admission.pacer.charge_work(self.principal_key, work);
        }
        Ok(batches)
    }

    /// Returns contiguous batches: at least one, and within the plan's limit beyond that.
    pub async fn read_batches(&self, plan: ReadPlan) -> Result<Vec<StoredBatch>> {
        let max_bytes = plan.pieces.first().map_or(0, |piece| piece.max_bytes);
        let reads = plan.pieces.into_iter().map(|piece| self.read_piece(piece));
        let (mut batches, mut byte_count) = (Vec::<StoredBatch>::new(), 0);
        for result in futures::future::join_all(reads).await {
            let piece_batches = match result {
                Err(_) if !batches.is_empty() => break,
                result => result?,
            };
            for batch in piece_batches {
                byte_count += batch.bytes.len();
                if batches.last().is_some_and(|last| {
                    last.get_end_offset() != batch.base_offset || byte_count > max_bytes
                }) {
                    return Ok(batches);
                }
                batches.push(batch);
            }
        }
        Ok(batches)
    }

    /// Finds the first record of `prefix`, from `offset`, whose time is at or after `timestamp`.
    pub async fn find_timestamp(
        &self,
        prefix: &Prefix,
        mut offset: i64,
        timestamp: i64,
    ) -> Result<Option<RecordPosition>> {
        loop {
            let (source, prefix) = (self.source.clone(), prefix.clone());
            let find = move |machine: &mut ShardMachine| {
                machine.shard.find_timestamp_candidate(&source, &prefix, offset, timestamp)
            };
            let candidate =
                self.node.access_shard(self.class.get_priority(), self.shard_id, find).await??;
            let Some((offsets, location)) = candidate else { return Ok(None) };
            offset = offsets.end;
            let record = match location {
                Location::Cached(batches) => {
                    let Some(batch) = batches.first() else { continue };
                    batch.find_timestamp(offsets, timestamp).map_err(convert_batch_error)?
                }
                Location::Sealed { chunk, shift } => {
                    let chunk_id = self.get_chunk_id(&chunk);
                    let find = self.node.segments.find_timestamp(
                        self.get_read_class(),
                        chunk_id,
                        offsets.start - shift..offsets.end - shift,
                        timestamp,
                    );
                    let record = find.await.map_err(|error| {
                        self.node.report_segment_error(chunk_id.segment_id, error)
                    })?;
                    record.map(|record| RecordPosition { offset: record.offset + shift, ..record })
                }
            };
            if record.is_some() {
                return Ok(record);
            }
        }
    }

    /// Replaces the timestamps of `prefix` with offsets. The records are immutable, so every replica
    /// finds the same ones at any time.
    pub async fn resolve_prefix(&self, mut prefix: Prefix) -> Result<Prefix> {
        let (start_timestamp, end_timestamp) =
            (prefix.start_timestamp.take(), prefix.end_timestamp.take());
        if let Some(timestamp) = start_timestamp {
            let record = self.find_timestamp(&prefix, prefix.start, timestamp).await?;
            prefix.restrict(record.map_or(prefix.end, |record| record.offset)..prefix.end);
        }
        if let Some(timestamp) = end_timestamp
            && let Some(record) = self.find_timestamp(&prefix, prefix.start, timestamp).await?
        {
            prefix.restrict(prefix.start..record.offset);
        }
        Ok(prefix)
    }

    /// Returns `source` with its prefix resolved. A tail remembers the result; without one it is
    /// looked up.
    pub async fn resolve_source(&self) -> Result<LogSource> {
        let mut source = LogSource::clone(&self.source);
        let log_id = source.log_id;
        let get_inherited = move |machine: &mut ShardMachine| {
            machine.shard.get_log(log_id).map(|log| log.get_inherited_offsets())
        };
        match self
            .node
            .access_shard(self.class.get_priority(), self.shard_id, get_inherited)
            .await?
        {
            Some(offsets) => source.prefix.resolve_to(offsets),
            None => source.prefix = self.resolve_prefix(source.prefix).await?,
        }
        Ok(source)
    }
}
