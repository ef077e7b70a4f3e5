//! Reads one partition of a topic or fork. The shard says where the records are; the disk and the
//! codecs are then used away from the production threads.

use std::ops::Range;
use std::sync::Arc;

use forklog_admission::{Admission, ForkWork};
use forklog_cluster::protocol::{ChunkAddress, PartitionAddress};
use forklog_cluster::{Result, TrafficClass, convert_batch_error};
use forklog_core::fork::Prefix;
use forklog_core::shard::{Location, LogSource, ReadError};
use forklog_kafka::records::{BatchSlicer, RecordPosition, StoredBatch};
use forklog_storage::{ReadClass, SegmentError};
use futures::future::join_all;
use tokio::time::Instant;

use crate::read_plan::{Piece, ReadPlan};
use crate::reader::LogReader;
use crate::shard_access::ShardAccess;

/// Use it on the worker pool of its class.
pub struct PartitionReader<'a> {
    pub logs: &'a dyn LogReader,
    pub admission: &'a Admission,
    pub address: PartitionAddress,
    /// It reads no merged batch, and so bypasses a replay node's cache on disk.
    pub needs_original_batches: bool,
}

/// The batches of a piece before they are cut to its offsets.
type LoadedPiece = (Vec<StoredBatch>, Range<i64>);

/// Returns the first contiguous batches of `results`: at least one, and within `max_bytes` beyond that.
fn join_batches(
    results: impl Iterator<Item = Result<Vec<StoredBatch>>>,
    max_bytes: usize,
) -> Result<Vec<StoredBatch>> {
    let (mut batches, mut byte_count) = (Vec::<StoredBatch>::new(), 0);
    for result in results {
        let mut piece_batches = match result {
            Err(_) if !batches.is_empty() => break,
            result => result?,
        };
        let mut end_offset = batches.last().map(StoredBatch::get_end_offset);
        let cut_index = piece_batches.iter().position(|batch| {
            byte_count += batch.bytes.len();
            let previous_end = end_offset.replace(batch.get_end_offset());
            previous_end.is_some_and(|end| end != batch.base_offset || byte_count > max_bytes)
        });
        piece_batches.truncate(cut_index.unwrap_or(usize::MAX));
        if batches.is_empty() {
            batches = piece_batches;
        } else {
            batches.append(&mut piece_batches);
        }
        if cut_index.is_some() {
            break;
        }
    }
    Ok(batches)
}

impl PartitionReader<'_> {
    pub fn get_read_class(&self) -> ReadClass {
        match self.address.class {
            TrafficClass::Production => ReadClass::CatchUp,
            TrafficClass::Fork => ReadClass::Fork {
                principal: self.address.principal_key,
                fork_id: self.address.source.log_id.owner_id,
            },
        }
    }

    pub async fn read_piece(&self, piece: Piece) -> Result<Vec<StoredBatch>> {
        let max_bytes = piece.max_bytes;
        self.cut_pieces(self.load_pieces(piece).await, max_bytes)
    }

    async fn load_pieces(&self, piece: Piece) -> Vec<Result<LoadedPiece>> {
        match self.expand_piece(&piece).await {
            Ok(None) => vec![self.load_plain_piece(piece).await],
            Ok(Some(pieces)) => {
                join_all(pieces.into_iter().map(|p| self.load_plain_piece(p))).await
            }
            Err(error) => vec![Err(error)],
        }
    }

    /// Edits divide a batch into many pieces, which share one decompression.
    fn cut_pieces(
        &self,
        pieces: impl IntoIterator<Item = Result<LoadedPiece>>,
        max_bytes: usize,
    ) -> Result<Vec<StoredBatch>> {
        let mut slicer = BatchSlicer::default();
        join_batches(pieces.into_iter().map(|piece| self.cut_piece(piece?, &mut slicer)), max_bytes)
    }

    /// A chunk or manifest that is deleted during a read looks missing or corrupt. So after a failed
    /// read, this fails with a retriable error if the shard no longer has `address`.
    pub(crate) async fn check_not_deleted(&self, address: ChunkAddress) -> Result<()> {
        let find_chunk = move |access: ShardAccess, _: &PartitionAddress| {
            let chunk = access.shard.find_chunk(address.log_id, address.chunk.base_offset);
            Ok(chunk.map(drop).ok_or(ReadError::Unavailable)?)
        };
        Box::pin(self.logs.query_shard(&self.address, find_chunk)).await
    }

    pub(crate) async fn check_chunk_read<T>(
        &self,
        chunk: ChunkAddress,
        result: std::result::Result<T, SegmentError>,
    ) -> Result<T> {
        if result.as_ref().is_err_and(|error| !matches!(error, SegmentError::Overloaded)) {
            self.check_not_deleted(chunk).await?;
        }
        result.map_err(|error| self.logs.report_chunk_error(chunk, error))
    }

    /// `piece` is not in a manifest.
    async fn load_plain_piece(&self, piece: Piece) -> Result<LoadedPiece> {
        let batches = match piece.location {
            Location::Cached(batches) => batches,
            Location::Sealed { chunk, shift, log_id } => {
                let chunk = self.address.locate_chunk(log_id, chunk, shift);
                let (reader, source) = match self.needs_original_batches {
                    true => self.logs.open_original_chunk(self.get_read_class(), chunk),
                    false => self.logs.open_chunk(self.get_read_class(), chunk),
                };
                let offsets = piece.offset - shift..piece.end_offset - shift;
                let batches = reader.read_batches(&*source, offsets, piece.max_bytes).await;
                let mut batches = self.check_chunk_read(chunk, batches).await?;
                batches.iter_mut().for_each(|batch| batch.base_offset += shift);
                // A provisional chunk lacks the records that were deleted before it was fetched.
                if batches.first().is_none_or(|first| first.base_offset > piece.offset) {
                    return Err(ReadError::Unavailable.into());
                }
                batches
            }
        };
        Ok((piece.aborted.replace_with_gaps(batches), piece.offset..piece.end_offset))
    }

    fn cut_piece(
        &self,
        (mut batches, offsets): LoadedPiece,
        slicer: &mut BatchSlicer,
    ) -> Result<Vec<StoredBatch>> {
        // An edit can have replaced the batch's earlier records. Those of a merged batch can be deleted,
        // or below a fork's start.
        if let Some(first) = batches.first().filter(|batch| batch.base_offset < offsets.start)
            && (first.is_merged() || self.address.source.prefix.has_merged_records())
        {
            let start_time = Instant::now();
            let slices = first.slice_with(offsets.clone(), slicer);
            batches.splice(..1, slices.map_err(convert_batch_error)?);
            let work = ForkWork::Computation { duration: start_time.elapsed() };
            self.admission.pacer.charge_work(self.address.principal_key, work);
        }
        if let Some(last) = batches.pop_if(|batch| batch.get_end_offset() > offsets.end) {
            let start_time = Instant::now();
            let slices = last.slice_with(last.base_offset..offsets.end, slicer);
            let slices = slices.map_err(convert_batch_error)?.into_iter();
            // A read that starts after the last remaining record must begin with the gap, or a limit
            // of one batch would keep it from advancing.
            batches.extend(slices.filter(|batch| batch.get_end_offset() > offsets.start));
            let work = ForkWork::Computation { duration: start_time.elapsed() };
            self.admission.pacer.charge_work(self.address.principal_key, work);
        }
        Ok(batches)
    }

    /// Returns contiguous batches: at least one, and within the plan's limit beyond that.
    pub async fn read_batches(&self, plan: ReadPlan) -> Result<Vec<StoredBatch>> {
        let max_bytes = plan.pieces.first().map_or(0, |piece| piece.max_bytes);
        let reads = plan.pieces.into_iter().map(|piece| self.load_pieces(piece));
        self.cut_pieces(join_all(reads).await.into_iter().flatten(), max_bytes)
    }

    /// Locates the first records from `offset` that may have a time at or after `timestamp`, within
    /// `prefix` or else the whole log. It reads no chunk.
    pub async fn find_timestamp_candidate(
        &self,
        prefix: Option<Prefix>,
        offset: i64,
        timestamp: i64,
    ) -> Result<Option<(Range<i64>, Location)>> {
        let find = move |ShardAccess { shard, .. }: ShardAccess, log: &PartitionAddress| {
            let prefix =
                prefix.map_or_else(|| shard.get_contents(&log.source, log.catalog_index), Ok)?;
            Ok(shard.find_timestamp_candidate(&log.source, &prefix, offset, timestamp)?)
        };
        let Some(candidate) = self.logs.query_shard(&self.address, find).await? else {
            return Ok(None);
        };
        let end_offset = candidate.0.end;
        let candidate = self.narrow_candidate(candidate, |chunk| chunk.max_timestamp >= timestamp);
        Ok(candidate.await?.or(Some((end_offset..end_offset, Location::Cached(Vec::new())))))
    }

    /// Returns the next run of a continuous fork's own records from `offset`.
    pub async fn find_own_records(&self, offset: i64) -> Result<Option<Range<i64>>> {
        let find = move |access: ShardAccess, log: &PartitionAddress| {
            Ok(access.shard.find_own_records(log.source.log_id, offset))
        };
        self.logs.query_shard(&self.address, find).await
    }

    /// Finds the first record of `prefix`, from `offset`, whose time is at or after `timestamp`.
    pub async fn find_timestamp(
        &self,
        prefix: &Prefix,
        mut offset: i64,
        timestamp: i64,
    ) -> Result<Option<RecordPosition>> {
        loop {
            let candidate =
                self.find_timestamp_candidate(Some(prefix.clone()), offset, timestamp).await?;
            let Some((offsets, location)) = candidate else { return Ok(None) };
            offset = offsets.end;
            let record = match location {
                Location::Cached(batches) => {
                    let Some(batch) = batches.first() else { continue };
                    batch.find_timestamp(offsets, timestamp).map_err(convert_batch_error)?
                }
                Location::Sealed { chunk, shift, log_id } => {
                    let chunk = self.address.locate_chunk(log_id, chunk, shift);
                    let (reader, source) = self.logs.open_chunk(self.get_read_class(), chunk);
                    let offsets = offsets.start - shift..offsets.end - shift;
                    let record = reader.find_timestamp(&*source, offsets, timestamp).await;
                    let record = self.check_chunk_read(chunk, record).await?;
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

    /// Resolves the timestamps of the source's prefix, which every read and append needs. A tail
    /// remembers the result; without one it is looked up.
    pub async fn resolve_source(mut self) -> Result<Self> {
        if self.address.source.prefix.is_resolved() {
            return Ok(self);
        }
        let mut source = LogSource::clone(&self.address.source);
        let inspect_replica = |ShardAccess { shard, .. }: ShardAccess, log: &PartitionAddress| {
            let offsets = shard.get_log(log.source.log_id).map(|tail| tail.get_inherited_offsets());
            Ok((offsets, shard.lacks_merged_records(&log.source)))
        };
        let (offsets, may_lag) = self.logs.query_shard(&self.address, inspect_replica).await?;
        if offsets.is_none() && may_lag {
            // The search would take the topic's records after a stop for the missing ones.
            self.logs.confirm_offsets(&self.address).await?;
        }
        match offsets {
            Some(offsets) => source.prefix.resolve_to(offsets),
            None => source.prefix = self.resolve_prefix(source.prefix).await?,
        }
        self.address.source = Arc::new(source);
        Ok(self)
    }

    /// Plans a read of at least one batch, and about `max_bytes`, from the start of `offsets`.
    pub async fn plan_read(&self, offsets: Range<i64>, max_bytes: usize) -> Result<ReadPlan> {
        let plan_read = move |access: ShardAccess, log: &PartitionAddress| {
            Ok(ReadPlan::new(access.shard, &log.source, offsets, max_bytes)?)
        };
        self.logs.query_shard(&self.address, plan_read).await
    }

    /// Brings the blocks of `plan` into the block cache. It leaves any error to the read that follows.
    pub async fn load_blocks(&self, plan: ReadPlan) {
        let load_piece = |piece: Piece| async move {
            if let Location::Sealed { chunk, shift, log_id } = piece.location {
                let chunk = self.address.locate_chunk(log_id, chunk, shift);
                let (reader, source) = self.logs.open_chunk(self.get_read_class(), chunk);
                let offsets = piece.offset - shift..piece.end_offset - shift;
                let _ = reader.load_blocks(&*source, offsets, piece.max_bytes).await;
            }
        };
        let expand_and_load = |piece: Piece| async move {
            match self.expand_piece(&piece).await {
                Ok(None) => load_piece(piece).await,
                Ok(Some(pieces)) => _ = join_all(pieces.into_iter().map(load_piece)).await,
                Err(_) => {}
            }
        };
        join_all(plan.pieces.into_iter().map(expand_and_load)).await;
    }

    /// Reads what [`Self::plan_read`] plans.
    pub async fn read_offsets(
        &self,
        offsets: Range<i64>,
        max_bytes: usize,
    ) -> Result<Vec<StoredBatch>> {
        let batches = self.read_batches(self.plan_read(offsets, max_bytes).await?).await?;
        self.logs.record_served_bytes(batches.iter().map(|batch| batch.bytes.len()).sum());
        Ok(batches)
    }
}
