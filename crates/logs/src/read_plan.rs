//! Where a run of batches is: in the write cache or in sealed chunks.

use forklog_cluster::{Cluster, Result};
use forklog_core::shard::{Chunk, Location, LogSource, ReadError, Shard};
use forklog_kafka::records::StoredBatch;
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

pub struct Piece {
    pub location: Location,
    pub offset: i64,
    /// Records from here on belong to a parent or a sibling.
    pub end_offset: i64,
    pub max_bytes: usize,
}

/// Where a run of batches is.
#[derive(Default)]
pub struct ReadPlan {
    pub(crate) pieces: SmallVec<[Piece; 1]>,
    /// Exact for cached batches, and an estimate for sealed ones.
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
    /// Plans a read of at least one batch, and about `max_bytes`, from the start of `offsets`.
    pub fn new(
        shard: &Shard,
        source: &LogSource,
        offsets: std::ops::Range<i64>,
        max_bytes: usize,
    ) -> Result<Self, ReadError> {
        let (mut plan, mut offset) = (Self::default(), offsets.start);
        plan.has_merged_records = source.prefix.has_merged_records();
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
                    let byte_count =
                        estimate_bytes(chunk, &(offset..chunk.end_offset.min(end_offset)));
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
            plan.has_evicted_chunk |= matches!(&location, Location::Sealed { chunk, .. }
                if chunk.object.is_some() && !shard.has_local_copy(chunk));
            plan.pieces.push(Piece { location, offset, end_offset, max_bytes });
            offset = next_offset.min(end_offset);
        }
        plan.is_full = offset < offsets.end || plan.byte_count >= max_bytes;
        Ok(plan)
    }

    /// Whether reading it can wait for the object store. A shard cache does not know of every upload.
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
            [Piece { location: Location::Cached(batches), offset, end_offset, .. }]
                if batches.last().is_some_and(|batch| batch.get_end_offset() <= *end_offset)
                    && !(self.has_merged_records && batches[0].base_offset < *offset) =>
            {
                Some(std::mem::take(batches))
            }
            _ => None,
        }
    }
}
