//! One log's batches: recent ones in memory, and a summary of those in segments.

use std::collections::VecDeque;
use std::ops::Range;

use forklog_kafka::records::{BatchHeader, StoredBatch};
use serde::{Deserialize, Serialize};

use super::producer::Producer;
use super::{AppendError, AppendResult, Appended};

#[derive(Clone)]
pub struct CachedBatch {
    pub batch: StoredBatch,
    pub append_time_ms: i64,
}

/// A log's contiguous batches in one segment. It is the unit of deletion.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chunk {
    pub base_offset: i64,
    pub end_offset: i64,
    pub max_timestamp: i64,
    pub max_append_time_ms: i64,
    pub seal_index: u64,
    pub ordinal: u32,
    pub byte_count: u32,
}

/// The fields that serde skips have their own checkpoint keys, or are rebuilt from the Raft log.
#[derive(Serialize, Deserialize)]
pub struct Log {
    /// The first readable offset. For a tail, that of the fork's prefix.
    pub(super) start_offset: i64,
    /// The first offset that this log itself was given.
    pub(super) base_offset: i64,
    pub(super) end_offset: i64,
    /// The state of a producer with a higher ID cannot have expired.
    pub(super) max_expired_producer_id: i64,
    /// Sorted by offset. Below a topic's start, and in a dropped fork, there can be holes.
    #[serde(skip)]
    pub(super) chunks: Vec<Chunk>,
    /// Contiguous up to `end_offset`: all batches that are not sealed, and some that are.
    #[serde(skip)]
    pub(super) cached: VecDeque<CachedBatch>,
    #[serde(skip)]
    pub(super) unsealed_count: u32,
    /// Sorted by ID.
    #[serde(skip)]
    pub(super) producers: Vec<Producer>,
    #[serde(skip)]
    pub(super) is_dirty: bool,
}

impl Log {
    pub(super) fn new(inherited: Range<i64>) -> Self {
        Self {
            start_offset: inherited.start,
            base_offset: inherited.end,
            end_offset: inherited.end,
            max_expired_producer_id: -1,
            chunks: Vec::new(),
            cached: VecDeque::new(),
            unsealed_count: 0,
            producers: Vec::new(),
            is_dirty: false,
        }
    }

    pub fn get_start_offset(&self) -> i64 {
        self.start_offset
    }

    pub fn get_end_offset(&self) -> i64 {
        self.end_offset
    }

    /// The resolved prefix with which a tail was created.
    pub fn get_inherited_offsets(&self) -> Range<i64> {
        self.start_offset..self.base_offset
    }

    pub(super) fn append(&mut self, header: &BatchHeader, mut batch: CachedBatch) -> AppendResult {
        let (base_offset, start_offset) = (self.end_offset, self.start_offset);
        if header.producer_id >= 0 {
            let index = match self
                .producers
                .binary_search_by_key(&header.producer_id, |producer| producer.id)
            {
                Ok(index) => match self.producers[index].check_batch(header)? {
                    Some(base_offset) => return Ok(Appended { base_offset, start_offset }),
                    None => index,
                },
                Err(_)
                    if header.base_sequence != 0
                        && header.producer_id > self.max_expired_producer_id =>
                {
                    return Err(AppendError::UnknownProducer);
                }
                Err(index) => {
                    reserve_one(&mut self.producers);
                    self.producers.insert(index, Producer::new(header.producer_id));
                    index
                }
            };
            self.producers[index].record_batch(header, base_offset, batch.append_time_ms);
        }
        batch.batch.base_offset = base_offset;
        self.end_offset += i64::from(header.record_count);
        self.cached.push_back(batch);
        self.unsealed_count += 1;
        Ok(Appended { base_offset, start_offset })
    }

    pub(super) fn iter_unsealed(&self) -> impl DoubleEndedIterator<Item = &CachedBatch> + Clone {
        self.cached.range(self.cached.len() - self.unsealed_count as usize..)
    }

    /// The chunks that end after `offset`.
    pub(super) fn get_chunks_from(&self, offset: i64) -> &[Chunk] {
        &self.chunks[self.chunks.partition_point(|chunk| chunk.end_offset <= offset)..]
    }

    /// The cached batches that end after `offset`.
    pub(super) fn iter_cached_from(&self, offset: i64) -> impl Iterator<Item = &StoredBatch> {
        let started_count =
            self.cached.partition_point(|cached| cached.batch.base_offset <= offset);
        let first_index =
            if offset < self.end_offset { started_count.saturating_sub(1) } else { started_count };
        self.cached.range(first_index..).map(|cached| &cached.batch)
    }

    /// The offset from which batches are in memory.
    pub(super) fn get_cached_offset(&self) -> i64 {
        self.cached.front().map_or(self.end_offset, |cached| cached.batch.base_offset)
    }
}

/// Most tails have one chunk and one producer, and a `Vec` would otherwise start with room for four.
pub(super) fn reserve_one<T>(items: &mut Vec<T>) {
    if items.is_empty() {
        items.reserve_exact(1);
    }
}
