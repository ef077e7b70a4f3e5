//! Batches in memory. Sealing and eviction move whole lists, so neither does work for each batch.

use std::collections::VecDeque;
use std::sync::Arc;

use forklog_kafka::records::StoredBatch;

use super::Chunk;

#[derive(Clone)]
pub struct CachedBatch {
    pub batch: StoredBatch,
    pub append_time_ms: i64,
    /// Of this batch and those before it in its chunk.
    running_max_timestamp: i64,
}

/// The batches of each chunk of a segment, by ordinal.
pub type SealedChunks = Arc<Vec<Vec<CachedBatch>>>;

/// A log's batches since its last seal.
#[derive(Clone, Default)]
pub(super) struct OpenChunk {
    pub batches: Vec<CachedBatch>,
    pub byte_count: u32,
    /// That of the last batch, whose header has left the CPU's cache by the next append.
    pub end_offset: i64,
    max_append_time_ms: Option<i64>,
    /// Reserved at the first push, so that a busy log does not copy a long list to grow it.
    expected_batch_count: usize,
}

impl OpenChunk {
    pub fn push(&mut self, batch: StoredBatch, append_time_ms: i64) {
        let previous_max = self.batches.last().map_or(i64::MIN, |last| last.running_max_timestamp);
        let running_max_timestamp = previous_max.max(batch.get_max_timestamp());
        self.end_offset = batch.get_end_offset();
        self.byte_count += batch.bytes.len() as u32;
        self.max_append_time_ms = self.max_append_time_ms.max(Some(append_time_ms));
        self.batches.reserve(std::mem::take(&mut self.expected_batch_count));
        self.batches.push(CachedBatch { batch, append_time_ms, running_max_timestamp });
    }

    pub fn seal(
        &mut self,
        end_offset: i64,
        seal_index: u64,
        ordinal: u32,
    ) -> Option<(Chunk, Vec<CachedBatch>)> {
        let chunk = Chunk {
            base_offset: self.batches.first()?.batch.base_offset,
            end_offset,
            max_timestamp: self.batches.last()?.running_max_timestamp,
            max_append_time_ms: self.max_append_time_ms?,
            seal_index,
            ordinal,
            byte_count: self.byte_count,
            object: None,
        };
        let next = Self { expected_batch_count: self.batches.len() * 5 / 4, ..Self::default() };
        Some((chunk, std::mem::replace(self, next).batches))
    }
}

/// Describes a non-empty part of one chunk. `max_timestamp` also covers the batches before the part.
pub(super) fn summarize_batches(batches: &[CachedBatch], seal_index: u64) -> Chunk {
    let last = &batches[batches.len() - 1];
    Chunk {
        base_offset: batches[0].batch.base_offset,
        end_offset: last.batch.get_end_offset(),
        max_timestamp: last.running_max_timestamp,
        max_append_time_ms: batches.iter().map(|cached| cached.append_time_ms).fold(0, i64::max),
        seal_index,
        ordinal: 0,
        byte_count: batches.iter().map(|cached| cached.batch.bytes.len() as u32).sum(),
        object: None,
    }
}

/// The batches of a chunk from the one that holds `offset`.
pub(super) fn get_batches_from(batches: &[CachedBatch], offset: i64) -> &[CachedBatch] {
    let started_count = batches.partition_point(|cached| cached.batch.base_offset <= offset);
    &batches[started_count.saturating_sub(1)..]
}

/// The first batch, in a part of one chunk, that has a record at or after `timestamp`.
pub(super) fn find_batch_by_timestamp(
    batches: &[CachedBatch],
    timestamp: i64,
) -> Option<&StoredBatch> {
    let older_count = batches.partition_point(|cached| cached.running_max_timestamp < timestamp);
    let mut candidates = batches[older_count..].iter().map(|cached| &cached.batch);
    candidates.find(|batch| batch.get_max_timestamp() >= timestamp)
}

/// The newest segments' batches, ascending by seal index.
#[derive(Default)]
pub(super) struct SegmentCache(VecDeque<(u64, SealedChunks)>);

impl SegmentCache {
    pub fn push(&mut self, seal_index: u64, chunks: SealedChunks) {
        self.0.push_back((seal_index, chunks));
    }

    pub fn get_batches(&self, chunk: &Chunk) -> Option<&[CachedBatch]> {
        let index = self.0.binary_search_by_key(&chunk.seal_index, |(index, _)| *index).ok()?;
        Some(&self.0[index].1[chunk.ordinal as usize])
    }

    pub fn evict(&mut self, seal_index: u64) -> Vec<SealedChunks> {
        let count = self.0.partition_point(|(index, _)| *index <= seal_index);
        self.0.drain(..count).map(|(_, chunks)| chunks).collect()
    }
}
