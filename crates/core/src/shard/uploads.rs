//! Records the uploads of chunks, and folds old uploaded chunks into manifests. See
//! `journal/decisions/object-metadata.md`.

use std::collections::{BTreeMap, BTreeSet};

use forklog_encoding::wire_format;

use super::checkpoint::{Key, write_chunk};
use super::objects::{ObjectId, ObjectRange, ObjectState, ObjectTable};
use super::{Chunk, Log, Shard, find_log_mut};
use crate::LogId;

/// Logs and pages of chunks: about 100 microseconds on the replication thread.
const SHARED_PAGES_PER_CALL: usize = 2000;

/// A log keeps this many manifests' worth of chunks resident. Retention and pins work on whole
/// manifests, so this bounds the share of a log that they keep in excess.
const RESIDENT_MANIFEST_FACTOR: usize = 4;
/// A manifest with this many bytes of chunks takes no more.
const FULL_MANIFEST_BYTES: u64 = 2 << 30;

#[wire_format]
#[derive(Clone, Debug)]
pub enum ObjectCommand {
    /// Starts a new epoch, which forbids the commit of every upload that has begun.
    FenceUploads { time_ms: i64 } = 0,
    /// Gives each chunk that is still as listed its range in one new object.
    CommitUpload { chunks: Vec<(LogId, Chunk, ObjectRange)> } = 1,
    /// Replaces contiguous uploaded chunks, if all are still as listed, with the manifest at `range`.
    FoldChunks { log_id: LogId, chunks: Vec<Chunk>, range: ObjectRange } = 2,
    /// Starts the grace period of unused objects, and of fenced ones that a sweep found in neither
    /// the table nor a manifest. It also corrects a later start, which a wrong clock has given.
    QueueObjects { time_ms: i64, object_ids: Vec<ObjectId> } = 3,
    /// Removes objects from the queue: the store has deleted them, or a manifest lists them.
    ForgetObjects { object_ids: Vec<ObjectId> } = 4,
    /// Like `FenceUploads`, and records the epoch if it is the shard's first. Since protocol version 5.
    StartUploads { time_ms: i64 } = 5,
    /// Replaces `manifest`, if the log still has it, with the one at `range`. That lists the same chunks,
    /// all in objects of its own epoch or in none, since a sweep takes the old one's objects for unused.
    ReplaceManifest { log_id: LogId, manifest: Chunk, range: ObjectRange } = 6,
}

/// For each log that may have a chunk to upload, the offset below which it has none. It is derived
/// from the chunks, and is empty unless the shard uses an object store.
pub(super) type UploadCursors = BTreeMap<LogId, i64>;

/// Sealed chunks that no object holds, by log and offset.
pub struct PendingChunks {
    pub chunks: Vec<(LogId, Chunk)>,
    /// The log at which to go on, if a limit has ended the list.
    pub next_log_id: Option<LogId>,
}

impl Shard {
    pub fn get_objects(&self) -> &ObjectTable {
        &self.objects
    }

    /// The batch bytes of the live chunks that objects hold.
    pub fn get_uploaded_bytes(&self) -> u64 {
        self.uploaded_bytes
    }

    pub(super) fn apply_object_command(&mut self, command: ObjectCommand) {
        let (objects, changes) = (&mut self.objects, &mut self.changes);
        match command {
            ObjectCommand::FenceUploads { time_ms } | ObjectCommand::StartUploads { time_ms } => {
                let is_first = objects.fence.epoch == 0;
                objects.advance_fence(time_ms, changes);
                if is_first && matches!(command, ObjectCommand::StartUploads { .. }) {
                    objects.first_epoch = objects.fence.epoch;
                    changes.set(&Key::FirstEpoch, &objects.first_epoch);
                }
                if is_first {
                    self.upload_cursors = self.iter_log_ids().map(|log_id| (log_id, 0)).collect();
                }
            }
            ObjectCommand::CommitUpload { chunks } => self.commit_upload(chunks),
            ObjectCommand::FoldChunks { log_id, chunks, range } => {
                self.fold_chunks(log_id, &chunks, range)
            }
            ObjectCommand::ReplaceManifest { log_id, manifest, range } => {
                self.replace_manifest(log_id, manifest, range)
            }
            ObjectCommand::QueueObjects { time_ms, object_ids } => {
                object_ids.into_iter().for_each(|id| objects.queue_object(id, time_ms, changes))
            }
            ObjectCommand::ForgetObjects { object_ids } => {
                object_ids.into_iter().for_each(|id| objects.forget_object(id, changes))
            }
        }
    }

    pub(super) fn iter_log_ids(&self) -> impl Iterator<Item = LogId> {
        self.owners.iter().flat_map(|(&owner_id, owner)| {
            owner.logs.iter().map(move |&(partition, _)| LogId { owner_id, partition })
        })
    }

    fn commit_upload(&mut self, chunks: Vec<(LogId, Chunk, ObjectRange)>) {
        let Some(&(_, _, ObjectRange { object_id, .. })) = chunks.first() else { return };
        if !self.objects.can_commit(object_id) {
            return;
        }
        let mut chunk_count = 0;
        for (log_id, expected, range) in chunks {
            assert_eq!(range.object_id, object_id, "an upload has one object");
            if expected.is_manifest()
                || self.find_chunk(log_id, expected.base_offset) != Some(expected)
            {
                continue;
            }
            let chunk = Chunk { object: Some(range), ..expected };
            self.replace_chunks(log_id, chunk);
            chunk_count += 1;
            if let Some(previous) = expected.object {
                self.objects.release_object(previous.object_id, false, &mut self.changes);
                self.local_copies.update_copy(chunk);
            } else {
                self.remove_from_segment(&chunk);
                self.uploaded_bytes += u64::from(chunk.byte_count);
                self.local_copies.insert_copy(log_id, chunk);
                self.advance_upload_cursor(log_id);
            }
        }
        if chunk_count > 0 {
            let state = ObjectState::Referenced { chunk_count, is_in_manifest: false };
            self.objects.set_state(object_id, Some(state), &mut self.changes);
        }
    }

    /// Replaces the contiguous chunks whose offsets `chunk` has.
    fn replace_chunks(&mut self, log_id: LogId, chunk: Chunk) {
        let log = find_log_mut(&mut self.owners, log_id).expect("the log has the chunks");
        log.get_state_mut().chunks.replace_chunks(chunk);
        log.pack_if_small();
        write_chunk(&mut self.changes, log_id, &chunk);
    }

    fn advance_upload_cursor(&mut self, log_id: LogId) {
        let Some(&offset) = self.upload_cursors.get(&log_id) else { return };
        let next_offset = self.get_log(log_id).and_then(|log| {
            let state = log.get_state();
            let mut chunks = state.chunks.iter_from(offset);
            chunks.find(|chunk| chunk.object.is_none()).map(|chunk| chunk.base_offset)
        });
        match next_offset {
            Some(offset) => self.upload_cursors.insert(log_id, offset),
            None => self.upload_cursors.remove(&log_id),
        };
    }

    /// Lists about `max_count` chunks and logs, from `first_log_id`, of the segments up to
    /// `max_seal_index`.
    pub fn list_pending_chunks(
        &mut self,
        first_log_id: LogId,
        max_seal_index: u64,
        max_count: usize,
    ) -> PendingChunks {
        let (mut chunks, mut log_count, mut next_log_id) = (Vec::new(), 0, first_log_id);
        while let Some((&log_id, &offset)) = self.upload_cursors.range(next_log_id..).next() {
            let previous_count = chunks.len();
            if let Some(log) = self.get_log(log_id) {
                let state = log.get_state();
                let written = state.chunks.iter_from(offset);
                let written = written.take_while(|chunk| chunk.seal_index <= max_seal_index);
                let pending = written.filter(|chunk| chunk.object.is_none());
                chunks.extend(pending.take(max_count - previous_count).map(|c| (log_id, c)));
            }
            if chunks.len() == previous_count {
                self.advance_upload_cursor(log_id);
            }
            log_count += 1;
            next_log_id = LogId { partition: log_id.partition + 1, ..log_id };
            if chunks.len().max(log_count) == max_count {
                return PendingChunks { chunks, next_log_id: Some(next_log_id) };
            }
        }
        PendingChunks { chunks, next_log_id: None }
    }

    /// Lists the contiguous uploaded chunks from the one that holds `offset`, or only its manifest.
    pub fn list_uploaded_chunks(
        &self,
        log_id: LogId,
        mut offset: i64,
        max_count: usize,
    ) -> Vec<Chunk> {
        let Some(state) = self.get_log(log_id).map(Log::get_state) else { return Vec::new() };
        let mut chunks = Vec::new();
        for chunk in state.chunks.iter_from(offset).take(max_count) {
            if chunk.base_offset > offset || chunk.object.is_none() {
                break;
            }
            if chunk.is_manifest() {
                return if chunks.is_empty() { vec![chunk] } else { chunks };
            }
            chunks.push(chunk);
            offset = chunk.end_offset;
        }
        chunks
    }

    pub fn list_manifests(&self) -> Vec<(LogId, Chunk)> {
        let mut manifests = Vec::new();
        for log_id in self.iter_log_ids() {
            let Some(state) = self.get_log(log_id).map(Log::get_state) else { continue };
            let chunks = state.chunks.iter().filter(|chunk| chunk.is_manifest());
            manifests.extend(chunks.map(|chunk| (log_id, chunk)));
        }
        manifests
    }

    /// Returns a bounded number of the resident chunks from a log and an offset, and the position at
    /// which to go on. Iterate on another thread.
    pub fn share_chunks_from(
        &self,
        (first_id, first_offset): (LogId, i64),
    ) -> (impl Iterator<Item = (LogId, Chunk)> + Send + use<>, Option<(LogId, i64)>) {
        let (mut budget, mut pages) = (SHARED_PAGES_PER_CALL, Vec::new());
        let logs = self.owners.range(first_id.owner_id..).flat_map(|(&owner_id, owner)| {
            owner.logs.iter().map(move |&(partition, ref log)| (LogId { owner_id, partition }, log))
        });
        let mut next_position = None;
        for (log_id, log) in logs.skip_while(|(log_id, _)| *log_id < first_id) {
            let mut offsets = if log_id == first_id { first_offset } else { 0 }..i64::MAX;
            if budget > 0 {
                budget -= 1;
                let chunks = log.get_state().chunks.share_chunks(&mut offsets, &mut budget);
                pages.push(std::iter::repeat(log_id).zip(chunks));
            }
            if !offsets.is_empty() {
                next_position = Some((log_id, offsets.start));
                break;
            }
        }
        (pages.into_iter().flatten(), next_position)
    }

    /// The bytes of a topic log's readable chunks and of its base's, from the first that no object holds.
    pub fn count_pending_retained_bytes(&self, log_id: LogId) -> u64 {
        let Some(log) = self.get_log(log_id) else { return 0 };
        let base_log_id = self.get_base(log_id).get_log_id(log_id.partition);
        self.count_pending_bytes_from(log_id, self.get_retained_start(log_id, log))
            + base_log_id.map_or(0, |id| self.count_pending_bytes_from(id, log.start_offset))
    }

    /// The bytes that no object holds of the bases that compaction passes are writing or have abandoned.
    pub fn count_incomplete_base_bytes(&self) -> u64 {
        let log_ids = (self.iter_compactions())
            .filter_map(|(log_id, state)| state.pending?.get_log_id(log_id.partition));
        let count_bytes = |log_id| {
            self.count_pending_bytes_from(log_id, 0)
                + self.get_log(log_id).map_or(0, |log| log.count_unsealed_bytes())
        };
        log_ids.map(count_bytes).sum()
    }

    fn count_pending_bytes_from(&self, log_id: LogId, start_offset: i64) -> u64 {
        let offset = match self.objects.fence.epoch {
            0 => Some(0),
            _ => self.upload_cursors.get(&log_id).copied(),
        };
        self.get_log(log_id).zip(offset).map_or(0, |(log, offset)| {
            log.get_state().chunks.count_bytes_from(offset.max(start_offset))
        })
    }

    /// Returns the oldest full manifest of `chunk_count` chunks, if enough chunks follow it. Each
    /// is below the log's start, or was appended before `cutoff_ms`, and none is in an object of
    /// `lost_ids`.
    pub fn find_foldable_chunks(
        &self,
        log_id: LogId,
        cutoff_ms: i64,
        chunk_count: usize,
        lost_ids: &BTreeSet<ObjectId>,
    ) -> Option<Vec<Chunk>> {
        let log = self.get_log(log_id)?;
        let state = log.get_state();
        let older_count =
            state.chunks.count_chunks().checked_sub(RESIDENT_MANIFEST_FACTOR * chunk_count)?;
        let is_old = |chunk: &Chunk| {
            chunk.is_manifest()
                || chunk.end_offset <= log.start_offset
                || chunk.max_append_time_ms < cutoff_ms
        };
        let (mut run, mut byte_count) = (Vec::<Chunk>::new(), 0);
        let chunks = state.chunks.iter().take(older_count).take_while(is_old);
        for chunk in chunks.take_while(|chunk| chunk.object.is_some()) {
            if chunk.is_manifest()
                || u64::from(chunk.byte_count) >= FULL_MANIFEST_BYTES
                || chunk.object.is_some_and(|range| lost_ids.contains(&range.object_id))
            {
                continue;
            }
            if run.last().is_some_and(|last| last.end_offset != chunk.base_offset) {
                (run, byte_count) = (Vec::new(), 0);
            }
            run.push(chunk);
            byte_count += u64::from(chunk.byte_count);
            if run.len() == chunk_count || byte_count >= FULL_MANIFEST_BYTES {
                return Some(run);
            }
        }
        None
    }

    fn replace_manifest(&mut self, log_id: LogId, manifest: Chunk, range: ObjectRange) {
        if let Some(previous) = manifest.object.filter(|_| manifest.is_manifest())
            && self.objects.can_commit(range.object_id)
            && self.find_chunk(log_id, manifest.base_offset) == Some(manifest)
        {
            self.replace_chunks(log_id, Chunk { object: Some(range), ..manifest });
            self.objects.release_object(previous.object_id, false, &mut self.changes);
            self.objects.set_state(range.object_id, Some(ObjectState::Manifest), &mut self.changes);
        }
    }

    fn fold_chunks(&mut self, log_id: LogId, chunks: &[Chunk], range: ObjectRange) {
        let Some(manifest) = Chunk::create_manifest(chunks, range) else { return };
        let is_unchanged =
            |chunk: &Chunk| self.find_chunk(log_id, chunk.base_offset) == Some(*chunk);
        if !self.objects.can_commit(range.object_id) || !chunks.iter().all(is_unchanged) {
            return;
        }
        for chunk in chunks {
            self.changes.remove(&Key::Chunk(log_id, chunk.base_offset));
            let object_id = chunk.object.expect("a manifest lists uploaded chunks").object_id;
            self.objects.release_object(object_id, true, &mut self.changes);
        }
        self.chunk_count -= chunks.len() as u64 - 1;
        self.replace_chunks(log_id, manifest);
        self.objects.set_state(range.object_id, Some(ObjectState::Manifest), &mut self.changes);
    }
}
