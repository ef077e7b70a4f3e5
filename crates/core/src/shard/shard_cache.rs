//! Copies some logs of a shard into a *shard cache*: a replay node's [`Shard`], on which every read runs
//! as it does on the leader. See `journal/decisions/replay-reads.md`.
//!
//! A shard cache holds few batches. It lists the other records that no segment has yet as *provisional*
//! chunks, until real chunks supersede them.

use std::ops::Range;

use bytes::Bytes;
use forklog_encoding::wire_format;
use forklog_kafka::records::{StoredBatch, split_batches};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::cache::{get_batches_from, summarize_batches};
use super::log::LogState;
use super::merge_list::Run;
use super::transaction::Section;
use super::{CachedBatch, Chunk, Log, LogSource, Shard, StopTable, find_log_mut};
use crate::LogId;
use crate::fork::Base;

/// In the `seal_index` of a provisional chunk. The other bits are its first offset.
const PROVISIONAL_FLAG: u64 = 1 << 63;
/// One block. Only a provisional chunk of one batch is longer.
const MAX_PROVISIONAL_BYTES: usize = 128 << 10;
/// These bound the time that one delta takes on the replication thread.
const MAX_DELTA_CHUNK_COUNT: usize = 4096;
const MAX_DELTA_RUN_COUNT: usize = 8192;
const MAX_DELTA_SECTION_COUNT: usize = 256;

impl Chunk {
    /// Returns `None` for a chunk in a segment. The range can start below `base_offset`, since a
    /// real chunk can supersede the first records.
    pub fn get_provisional_offsets(&self) -> Option<Range<i64>> {
        (self.seal_index & PROVISIONAL_FLAG != 0)
            .then_some((self.seal_index & !PROVISIONAL_FLAG) as i64..self.end_offset)
    }
}

impl LogSource {
    /// The logs that a read of this partition consults.
    pub fn iter_log_ids(&self) -> impl Iterator<Item = LogId> {
        let tail_ids = self.prefix.tails.iter().map(|(_, owner_id)| *owner_id);
        let merged_ids = self.prefix.merges.iter().map(|merge| merge.owner_id);
        let owner_ids = [self.root_id, self.log_id.owner_id].into_iter();
        owner_ids
            .chain(tail_ids)
            .chain(merged_ids)
            .map(|owner_id| LogId { owner_id, ..self.log_id })
            .chain(self.prefix.base.get_log_id(self.log_id.partition))
    }
}

/// How much of a log a shard cache has. It is valid within one term of one leader.
#[wire_format]
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LogCursor {
    sealed_end: i64,
    end_offset: i64,
    run_count: usize,
    /// The start of the last section of the transaction index, which can still change.
    #[tag(108)]
    section_offset: i64,
}

impl LogCursor {
    pub fn get_end_offset(&self) -> i64 {
        self.end_offset
    }

    /// The end of the log's last real chunk.
    pub fn get_sealed_end(&self) -> i64 {
        self.sealed_end
    }

    /// Whether a new segment can change the shard cache's chunks.
    pub fn has_unsealed_records(&self) -> bool {
        self.sealed_end < self.end_offset
    }
}

#[derive(Serialize, Deserialize)]
struct DeltaBatch {
    base_offset: i64,
    leader_epoch: i32,
    append_time_ms: i64,
    bytes: Bytes,
}

#[wire_format]
struct LogContent {
    inherited_offsets: Range<i64>,
    end_offset: i64,
    /// The chunks below it are deleted.
    first_held_offset: i64,
    runs: Vec<Run>,
    chunks: Vec<Chunk>,
    provisional_chunks: Vec<Chunk>,
    batches: Vec<DeltaBatch>,
    #[tag(120)]
    base: Base,
    #[tag(109)]
    sections: Vec<Section>,
}

/// What has changed in a log since a cursor.
#[derive(Serialize, Deserialize)]
pub struct LogDelta {
    pub log_id: LogId,
    /// After this delta.
    pub cursor: LogCursor,
    /// Otherwise the log must not be read before its next delta.
    pub is_complete: bool,
    is_dropped: bool,
    /// `None` if the log does not exist.
    content: Option<Box<LogContent>>,
}

impl LogDelta {
    pub fn count_record_bytes(&self) -> usize {
        self.content.iter().flat_map(|log| &log.batches).map(|batch| batch.bytes.len()).sum()
    }

    /// A measure of the work that it took.
    pub fn count_items(&self) -> usize {
        1 + self.content.as_ref().map_or(0, |log| {
            (log.runs.len() + log.chunks.len() + log.sections.len()) / 16
                + log.provisional_chunks.len()
        })
    }
}

/// What a change of a shard cache means for the cache that holds its chunks.
#[derive(Default)]
pub struct ChunkChanges {
    /// New provisional chunks, whose batches the shard cache no longer holds.
    pub released: Vec<(Chunk, Vec<CachedBatch>)>,
    /// Each new real chunk that has records of provisional ones, with those.
    pub superseding: Vec<(Chunk, Vec<Chunk>)>,
}

fn get_provisional_index(batches: &[CachedBatch]) -> u64 {
    PROVISIONAL_FLAG | batches[0].batch.base_offset as u64
}

/// `batches` are consecutive in one chunk.
fn split_into_provisional_chunks(mut batches: &[CachedBatch]) -> impl Iterator<Item = Chunk> {
    std::iter::from_fn(move || {
        let mut byte_count = 0;
        let fitting_batches = batches.iter().take_while(|cached| {
            byte_count += cached.batch.bytes.len();
            byte_count <= MAX_PROVISIONAL_BYTES
        });
        let part = batches.split_off(..fitting_batches.count().max(1))?;
        Some(summarize_batches(part, get_provisional_index(part)))
    })
}

impl LogState {
    fn release_open_chunk(&mut self, changes: &mut ChunkChanges) {
        let Some(last) = self.open_chunk.batches.last() else { return };
        let (end_offset, index) =
            (last.batch.get_end_offset(), get_provisional_index(&self.open_chunk.batches));
        if let Some((chunk, batches)) = self.open_chunk.seal(end_offset, index, 0) {
            self.chunks.push(chunk);
            changes.released.push((chunk, batches));
        }
    }

    fn add_real_chunks(&mut self, sealed_end: i64, chunks: Vec<Chunk>, changes: &mut ChunkChanges) {
        let Some(&Chunk { end_offset: new_end, .. }) = chunks.last() else { return };
        self.release_open_chunk(changes);
        let provisional = self.chunks.remove_chunks_within(&(sealed_end..i64::MAX), usize::MAX);
        // A manifest can also stand for chunks that the shard cache has.
        self.chunks.remove_chunks_within(&(chunks[0].base_offset..i64::MAX), usize::MAX);
        for chunk in chunks {
            self.chunks.push(chunk);
            let overlapping = provisional.iter().copied().filter(|other| {
                other.base_offset < chunk.end_offset && chunk.base_offset < other.end_offset
            });
            let overlapping = Vec::from_iter(overlapping);
            changes.superseding.extend((!overlapping.is_empty()).then_some((chunk, overlapping)));
        }
        for chunk in provisional.into_iter().filter(|chunk| chunk.end_offset > new_end) {
            self.chunks.push(Chunk { base_offset: chunk.base_offset.max(new_end), ..chunk });
        }
    }

    fn add_batch(&mut self, batch: DeltaBatch, changes: &mut ChunkChanges) {
        let DeltaBatch { base_offset, leader_epoch, append_time_ms, bytes } = batch;
        // Without a malformed batch, its offsets are unavailable.
        let Some(Ok(StoredBatch { bytes, .. })) = split_batches(bytes).next() else { return };
        if self.open_chunk.byte_count as usize + bytes.len() > MAX_PROVISIONAL_BYTES {
            self.release_open_chunk(changes);
        }
        self.release_unless_ending_at(base_offset, changes);
        self.open_chunk.push(StoredBatch { base_offset, leader_epoch, bytes }, append_time_ms);
    }

    /// The open chunk has no hole, and ends where its log does.
    fn release_unless_ending_at(&mut self, offset: i64, changes: &mut ChunkChanges) {
        if self.open_chunk.batches.last().is_some_and(|last| last.batch.get_end_offset() != offset)
        {
            self.release_open_chunk(changes);
        }
    }
}

/// The leader's side.
impl Shard {
    /// Like [`Self::find_chunk`], if the chunk's segment has been written.
    pub fn find_durable_chunk(
        &self,
        log_id: LogId,
        offset: i64,
        durable_index: u64,
    ) -> Option<Chunk> {
        self.find_chunk(log_id, offset).filter(|chunk| self.is_durable(chunk, durable_index))
    }

    /// The first offset from `offset` that is not in a deleted chunk of the log `log_id`.
    pub fn skip_deleted_offsets(&self, log_id: LogId, offset: i64) -> i64 {
        let Some(log) = self.get_log(log_id) else { return offset };
        let state = log.get_state();
        let sealed_offset = state.chunks.iter_from(offset).next().map(|chunk| chunk.base_offset);
        let open_offset = state.open_chunk.batches.first().map(|first| first.batch.base_offset);
        sealed_offset.or(open_offset).unwrap_or(log.end_offset).max(offset)
    }

    fn is_durable(&self, chunk: &Chunk, durable_index: u64) -> bool {
        chunk.seal_index <= durable_index || self.cache.get_batches(chunk).is_none()
    }

    /// The segments up to `durable_index` have been written. Later records are sent as batches if they
    /// make one provisional chunk of at most `max_record_bytes`.
    pub fn create_log_delta(
        &self,
        log_id: LogId,
        mut cursor: LogCursor,
        durable_index: u64,
        max_record_bytes: usize,
    ) -> LogDelta {
        let is_dropped = self.is_dropped(log_id.owner_id);
        let Some(log) = self.get_log(log_id) else {
            let cursor = LogCursor::default();
            return LogDelta { log_id, cursor, is_complete: true, is_dropped, content: None };
        };
        let state = log.get_state();
        let runs = self.merge_lists.get_runs_from(log_id, cursor.run_count);
        let sections = self.transactions.index.get_sections_after(log_id, cursor.section_offset);
        let durable_chunks = state.chunks.iter_from(cursor.sealed_end);
        let durable_chunks =
            durable_chunks.take_while(|chunk| self.is_durable(chunk, durable_index));
        let mut content = LogContent {
            inherited_offsets: log.get_inherited_offsets(),
            end_offset: log.end_offset,
            first_held_offset: self.skip_deleted_offsets(log_id, 0),
            runs: runs.iter().take(MAX_DELTA_RUN_COUNT).copied().collect(),
            chunks: durable_chunks.take(MAX_DELTA_CHUNK_COUNT).collect(),
            provisional_chunks: Vec::new(),
            batches: Vec::new(),
            base: self.get_base(log_id),
            sections: sections.iter().take(MAX_DELTA_SECTION_COUNT).cloned().collect(),
        };
        cursor.section_offset = content.sections.last().map_or(0, |last| last.offsets.start);
        cursor.run_count += content.runs.len();
        cursor.sealed_end = content.chunks.last().map_or(cursor.sealed_end, |last| last.end_offset);
        let is_complete = content.runs.len() == runs.len()
            && content.sections.len() == sections.len()
            && content.chunks.len() < MAX_DELTA_CHUNK_COUNT;
        if is_complete {
            let offset = cursor.end_offset.max(cursor.sealed_end);
            let sealed = state.chunks.iter_from(offset).filter_map(|c| self.cache.get_batches(&c));
            let open = (offset < log.end_offset).then_some(&state.open_chunk.batches[..]);
            let parts: SmallVec<[_; 2]> =
                sealed.chain(open).map(|batches| get_batches_from(batches, offset)).collect();
            let chunks = parts.iter().copied().flat_map(split_into_provisional_chunks);
            content.provisional_chunks.extend(chunks);
            if let [chunk] = content.provisional_chunks[..]
                && chunk.byte_count as usize <= max_record_bytes
            {
                content.provisional_chunks.clear();
                content.batches.extend(parts.into_iter().flatten().map(|cached| {
                    let StoredBatch { base_offset, leader_epoch, bytes } = cached.batch.clone();
                    let append_time_ms = cached.append_time_ms;
                    DeltaBatch { base_offset, leader_epoch, append_time_ms, bytes }
                }));
            }
            cursor.end_offset = log.end_offset;
        }
        LogDelta { log_id, cursor, is_complete, is_dropped, content: Some(Box::new(content)) }
    }
}

/// The shard cache's side. The logs of a source must be of one moment on the leader when it is read.
impl Shard {
    pub fn set_min_catalog_index(&mut self, min_catalog_index: u64) {
        self.counters.min_catalog_index = min_catalog_index;
    }

    pub fn set_stops(&mut self, stops: StopTable) {
        self.stops = stops;
    }

    /// `cursor` is the one from which `delta` was created.
    pub fn apply_log_delta(&mut self, cursor: LogCursor, delta: LogDelta) -> ChunkChanges {
        let (log_id, mut changes) = (delta.log_id, ChunkChanges::default());
        let Some(content) = delta.content else {
            self.remove_cached_log(log_id);
            if delta.is_dropped {
                self.closed_topics.insert(log_id.owner_id);
            }
            return changes;
        };
        let is_new = self.get_log(log_id).is_none();
        let owner = self.owners.entry(log_id.owner_id).or_default();
        owner.is_dropped = delta.is_dropped;
        if is_new {
            owner.insert_log(log_id.partition, Log::new(content.inherited_offsets.clone()));
        }
        if content.base.id != 0 {
            self.compactions.entry(log_id).or_default().current = content.base;
        }
        self.merge_lists.append_runs(log_id, &content.runs);
        for section in content.sections {
            self.transactions.index.insert_section(log_id, section);
        }
        self.transactions.index.remove_sections_below(log_id, content.first_held_offset);
        let log = find_log_mut(&mut self.owners, log_id).expect("the log was just inserted");
        (log.start_offset, log.end_offset) = (content.inherited_offsets.start, content.end_offset);
        let state = log.get_state_mut();
        state.add_real_chunks(cursor.sealed_end, content.chunks, &mut changes);
        for chunk in content.provisional_chunks {
            state.release_open_chunk(&mut changes);
            state.chunks.push(chunk);
        }
        content.batches.into_iter().for_each(|batch| state.add_batch(batch, &mut changes));
        state.release_unless_ending_at(content.end_offset, &mut changes);
        state.chunks.remove_chunks_within(&(0..content.first_held_offset), usize::MAX);
        changes
    }

    pub fn remove_cached_log(&mut self, log_id: LogId) {
        self.compactions.remove(&log_id);
        self.transactions.index.remove_log(log_id);
        self.merge_lists.remove(log_id, &mut self.changes);
        let Some(owner) = self.owners.get_mut(&log_id.owner_id) else { return };
        owner.logs.retain(|(partition, _)| *partition != log_id.partition);
        if owner.logs.is_empty() {
            self.owners.remove(&log_id.owner_id);
        }
    }

    /// Turns the batches that the shard cache holds of a log into a provisional chunk.
    pub fn release_batches(&mut self, log_id: LogId) -> ChunkChanges {
        let mut changes = ChunkChanges::default();
        if let Some(log) = find_log_mut(&mut self.owners, log_id) {
            log.get_state_mut().release_open_chunk(&mut changes);
        }
        changes
    }

    /// Returns the memory of a log's batches, and that of its chunk list and merge list.
    pub fn measure_cached_log(&self, log_id: LogId) -> (usize, usize) {
        let Some(state) = self.get_log(log_id).map(Log::get_state) else { return (0, 0) };
        let open_chunk = &state.open_chunk;
        let list_bytes = state.chunks.count_chunks() * size_of::<Chunk>()
            + size_of_val(self.merge_lists.get_runs_from(log_id, 0))
            + size_of_val(self.transactions.index.get_sections(log_id));
        (open_chunk.byte_count as usize + size_of_val(&open_chunk.batches[..]), list_bytes)
    }

    pub fn list_provisional_chunks(&self, log_id: LogId, cursor: LogCursor) -> Vec<Chunk> {
        let list_chunks = |log: &Log| log.get_state().chunks.iter_from(cursor.sealed_end).collect();
        self.get_log(log_id).map(list_chunks).unwrap_or_default()
    }

    /// The chunk of the log `log_id` that holds `offset`.
    pub fn find_chunk(&self, log_id: LogId, offset: i64) -> Option<Chunk> {
        self.get_log(log_id)?.get_state().chunks.find_chunk(offset)
    }
}
