//! Where a run of batches is: in the write cache or in sealed chunks.

use forklog_cluster::{Cluster, Result};
use forklog_core::shard::{Chunk, Location, LogSource, ReadError, Shard};
use forklog_kafka::records::{AbortedBatches, StoredBatch, create_gap_batches};
use forklog_storage::MAX_BLOCK_LENGTH;
use smallvec::SmallVec;

/// Bounds the chunks and ancestors that one fetch of one partition touches.
pub(crate) const MAX_PLAN_PIECES: usize = 64;

/// The bytes of `offsets`, which are in `chunk`, if all its records have one size.
pub(crate) fn estimate_bytes(chunk: &Chunk, offsets: &std::ops::Range<i64>) -> usize {
    let share =
        (offsets.end - offsets.start) as f64 / (chunk.end_offset - chunk.base_offset) as f64;
    (f64::from(chunk.byte_count) * share) as usize
}

fn estimate_slice_bytes(batch: &StoredBatch, offsets: std::ops::Range<i64>) -> usize {
    let (start, end) = (batch.base_offset, batch.get_end_offset());
    let offset_count = (offsets.end.min(end) - offsets.start.max(start)).max(1) as usize;
    (batch.bytes.len() * offset_count).div_ceil((end - start) as usize)
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Isolation {
    #[default]
    ReadUncommitted,
    /// The reader stops at the last stable offset, and gets gaps in place of aborted batches.
    ReadCommitted,
}

impl Isolation {
    /// From the field `isolation_level` of a Kafka request.
    pub fn from_level(level: i8) -> Self {
        if level == 0 { Self::ReadUncommitted } else { Self::ReadCommitted }
    }
}

pub struct Piece {
    pub location: Location,
    pub offset: i64,
    /// Records from here on belong to a parent or a sibling.
    pub end_offset: i64,
    pub max_bytes: usize,
    /// These become gaps.
    pub aborted: AbortedBatches,
}

impl Piece {
    /// Reads the batches as they are stored.
    pub fn new(location: Location, offsets: std::ops::Range<i64>, max_bytes: usize) -> Self {
        let (offset, end_offset, aborted) = (offsets.start, offsets.end, AbortedBatches::default());
        Self { location, offset, end_offset, max_bytes, aborted }
    }

    /// Ends it at `end_offset` at the latest, which is above its first offset.
    fn limit_to(&mut self, end_offset: i64) {
        if end_offset < self.end_offset {
            self.end_offset = end_offset;
            if let Location::Cached(batches) = &mut self.location {
                batches.truncate(batches.partition_point(|batch| batch.base_offset < end_offset));
            }
        }
    }

    /// The end of its last batch or of its chunk.
    fn get_location_end(&self) -> i64 {
        match &self.location {
            Location::Cached(batches) => {
                batches.last().expect("a location has a batch").get_end_offset()
            }
            Location::Sealed { chunk, .. } => chunk.end_offset,
        }
    }

    #[inline]
    pub fn hide_aborted_batches(
        &mut self,
        shard: &Shard,
        source: &LogSource,
    ) -> Result<(), ReadError> {
        let end_offset = self.get_location_end().min(self.end_offset);
        let mut offsets = self.offset..end_offset;
        self.aborted = shard.list_aborted_batches(source, &mut offsets)?;
        if offsets.end < end_offset {
            self.limit_to(offsets.end);
        }
        Ok(())
    }
}

/// Where a run of batches is.
#[derive(Default)]
pub struct ReadPlan {
    pub(crate) pieces: SmallVec<[Piece; 1]>,
    /// Exact for whole cached batches, and an estimate for sealed ones.
    pub byte_count: usize,
    /// A limit ends it, so a later append would not extend it.
    pub is_full: bool,
    /// The end offset that came with it rests on a lease of a replay node.
    pub is_end_unconfirmed: bool,
    /// The shard has no local copy of one of its uploaded chunks.
    has_evicted_chunk: bool,
    /// A run of its source can start inside a batch.
    has_merged_records: bool,
}

impl ReadPlan {
    /// Plans a read of at least one batch, and about `max_bytes`, from the start of `offsets`. Aborted
    /// batches become gaps. It can go on past `offsets`, and has the records of open transactions.
    pub fn new(
        shard: &Shard,
        source: &LogSource,
        offsets: std::ops::Range<i64>,
        max_bytes: usize,
    ) -> Result<Self, ReadError> {
        Self::plan_pieces(shard, source, (offsets, i64::MAX), max_bytes, Isolation::ReadCommitted)
    }

    /// Like [`Self::new`], but it ends with `offsets`, and has aborted batches if `isolation` allows.
    pub fn with_isolation(
        shard: &Shard,
        source: &LogSource,
        offsets: std::ops::Range<i64>,
        max_bytes: usize,
        isolation: Isolation,
    ) -> Result<Self, ReadError> {
        Self::plan_pieces(shard, source, (offsets.clone(), offsets.end), max_bytes, isolation)
    }

    /// Has only a gap batch that ends at `end_offset`.
    pub(crate) fn create_gap(end_offset: i64) -> Self {
        let offsets = end_offset - 1..end_offset;
        let batches = Vec::from_iter(create_gap_batches(offsets.clone(), 0));
        let byte_count = batches[0].bytes.len();
        let pieces = [Piece::new(Location::Cached(batches), offsets, byte_count)].into();
        Self { pieces, byte_count, is_full: true, ..Self::default() }
    }

    fn plan_pieces(
        shard: &Shard,
        source: &LogSource,
        (offsets, max_end_offset): (std::ops::Range<i64>, i64),
        max_bytes: usize,
        isolation: Isolation,
    ) -> Result<Self, ReadError> {
        let (mut plan, mut offset) = (Self::default(), offsets.start);
        plan.has_merged_records = source.prefix.has_merged_records();
        while offset < offsets.end
            && plan.byte_count < max_bytes.max(1)
            && plan.pieces.len() < MAX_PLAN_PIECES
        {
            let max_bytes = max_bytes.saturating_sub(plan.byte_count);
            let (location, end_offset) = shard.locate_batches(source, offset, max_bytes)?;
            let mut piece = Piece::new(location, offset..end_offset, max_bytes);
            piece.limit_to(max_end_offset);
            if isolation == Isolation::ReadCommitted {
                piece.hide_aborted_batches(shard, source)?;
            }
            let next_offset = piece.get_location_end().min(piece.end_offset);
            let byte_count = match &piece.location {
                // Many pieces can be parts of one batch, which the reader then decompresses once.
                Location::Cached(batches) if plan.has_merged_records => {
                    batches.iter().map(|b| estimate_slice_bytes(b, offset..next_offset)).sum()
                }
                Location::Cached(batches) => batches.iter().map(|batch| batch.bytes.len()).sum(),
                Location::Sealed { chunk, .. } => {
                    let byte_count = estimate_bytes(chunk, &(offset..next_offset));
                    // A later piece is left for the next fetch if its first block might not fit.
                    let has_capacity = plan.pieces.is_empty() || max_bytes >= MAX_BLOCK_LENGTH;
                    if has_capacity { byte_count.min(max_bytes) } else { byte_count }.max(1)
                }
            };
            if !plan.pieces.is_empty() && byte_count > max_bytes {
                break;
            }
            plan.byte_count += byte_count;
            plan.has_evicted_chunk |= matches!(&piece.location, Location::Sealed { chunk, .. }
                if chunk.object.is_some() && !shard.has_local_copy(chunk));
            plan.pieces.push(piece);
            offset = next_offset;
        }
        plan.is_full = offset < offsets.end || plan.byte_count >= max_bytes;
        Ok(plan)
    }

    /// Such a chunk is read from the store if its local copy fails. After a restart, the shard also
    /// lists copies that were evicted before.
    pub fn has_uploaded_chunk(&self) -> bool {
        self.pieces.iter().any(|piece| {
            matches!(&piece.location, Location::Sealed { chunk, .. } if chunk.object.is_some())
        })
    }

    /// Whether reading it is expected to need the object store. A shard cache does not know of every upload.
    pub fn may_need_store(&self, cluster: &Cluster) -> bool {
        let is_sealed = |piece: &Piece| {
            matches!(&piece.location, Location::Sealed { chunk, .. }
                if chunk.get_provisional_offsets().is_none())
        };
        self.has_evicted_chunk
            || cluster.config.is_replay_node()
                && cluster.has_object_store()
                && self.pieces.iter().any(is_sealed)
    }

    pub fn limit_to_first_batch(&mut self) {
        self.pieces.truncate(1);
        self.pieces.iter_mut().for_each(|piece| piece.max_bytes = 1);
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
            [Piece { location: Location::Cached(batches), offset, end_offset, aborted, .. }]
                if batches.last().is_some_and(|batch| batch.get_end_offset() <= *end_offset)
                    && !(self.has_merged_records && batches[0].base_offset < *offset) =>
            {
                Some(aborted.replace_with_gaps(std::mem::take(batches)))
            }
            _ => None,
        }
    }
}
