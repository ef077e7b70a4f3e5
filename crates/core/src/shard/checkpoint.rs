//! Sealing a shard's cached batches into a segment, and its checkpoint.

use std::collections::BTreeMap;
use std::io;

use bytes::Bytes;
use forklog_encoding::wire_format;
use serde::de::DeserializeOwned;
use smallvec::SmallVec;

use super::idempotency::{IdempotencyKeys, KeyDigest};
use super::log::LogHeader;
use super::merge_list::MergeLists;
use super::producer::{Producer, ProducerPage, SequenceOnlyProducer};
use super::{Chunk, LiveChunks, Log, ObjectId, SealedChunks, Shard, find_log_mut};
use crate::changes::ChangeList;
use crate::{LazyChanges, LogId, ShardId, TopicId, decode, encode};

/// Bounds the time of sealing tails, at about a microsecond for each. Logs with many chunks do not
/// count: a shard that keeps writing more of them would seal nearly each batch in a chunk of its own.
const MAX_UNPACKED_LOG_COUNT: usize = 16_384;
/// The memory of a new log until its checkpoint, without its batches.
const NEW_LOG_BYTES: u64 = 1 << 10;
/// This many never hasten a checkpoint, however short its interval is.
const MIN_CHARGED_LOG_COUNT: usize = 512;
/// Copying a list of this many changes, to grow it, takes about half a millisecond.
const MAX_CHANGE_COUNT: usize = 16_384;
/// Each chunk's deletion is a change. Below 1, the deletions of one checkpoint's chunks would cause
/// several further checkpoints, each with a chunk of every log.
const EXTRA_CHANGES_PER_DIRTY_LOG: usize = 4;

/// A key starts with its variant number, so a log is restored before its chunks and producers.
#[wire_format]
pub(super) enum Key<'a> {
    Counters = 0,
    Log(LogId) = 1,
    Chunk(LogId, i64) = 2,
    SequenceOnlyProducer(LogId, i64) = 3,
    DroppedOwner(TopicId) = 4,
    ClosedTopic(TopicId) = 5,
    Group(&'a [u8]) = 6,
    /// The flag selects the table of fork work.
    Idempotency(bool, KeyDigest) = 7,
    MergePage(LogId, usize) = 8,
    Promotions(LogId) = 9,
    Producer(LogId, i64) = 10,
    Stops(TopicId) = 11,
    PromotionFence(LogId) = 12,
    UploadFence = 13,
    Object(ObjectId) = 14,
    FirstEpoch = 15,
    /// The flag selects the table of fork work. Since protocol version 5.
    Refusal(bool, u64) = 16,
    LinkFence(&'a str) = 40,
    ProducerPage(LogId, u64) = 47,
    ClosedFork(TopicId) = 50,
    TruncationEnds = 70,
    ClusterTruncationEnds = 71,
    SplitState = 120,
    ImportPage(u32) = 121,
    SharedEpoch = 122,
    /// By the topic's log.
    Compaction(LogId) = 90,
    /// By producer ID.
    OpenTransaction(LogId, i64) = 100,
    /// By producer ID.
    StagedOffsets(forklog_groups::GroupKey, i64) = 101,
    Coordinator(super::TransactionKey) = 102,
    /// By producer ID.
    LastAbort(LogId, i64) = 103,
    /// By first offset.
    TransactionSection(LogId, i64) = 105,
}

type LogEntries = BTreeMap<LogId, (LogHeader, Vec<Chunk>, Vec<Producer>)>;

/// Without an object, the value has the encoding of release 0.1, which lacks that last field.
pub(super) fn write_chunk(changes: &mut ChangeList, log_id: LogId, chunk: &Chunk) {
    let mut value = changes.serialize(chunk);
    value.truncate(value.len() - usize::from(chunk.object.is_none()));
    changes.set_encoded(&Key::Chunk(log_id, chunk.base_offset), Some(value));
}

/// Decodes a value that can lack its last field, which is an `Option`.
pub(super) fn decode_extended<T: DeserializeOwned>(value: &[u8]) -> io::Result<T> {
    let mut bytes = SmallVec::<[u8; 128]>::from_slice(value);
    bytes.push(0);
    decode(&bytes)
}

impl Shard {
    /// Whether so much has changed that a later checkpoint would stall its thread, or whether a
    /// checkpoint would free the space of a deleted topic.
    pub fn is_checkpoint_due(&self) -> bool {
        self.has_deleted_batches
            || self.is_checkpoint_requested()
            || self.unpacked_log_count >= MAX_UNPACKED_LOG_COUNT
            || self.changes.len() + self.transactions.count_changes()
                >= MAX_CHANGE_COUNT + EXTRA_CHANGES_PER_DIRTY_LOG * self.dirty_logs.len()
            || self.groups.is_checkpoint_due()
    }

    /// The memory beside the entries that a checkpoint would free. New tails thus seal production's
    /// logs only as often as appends of that size would.
    pub fn get_unsealed_log_bytes(&self) -> u64 {
        match self.new_dirty_log_count {
            ..MIN_CHARGED_LOG_COUNT => 0,
            log_count => log_count as u64 * NEW_LOG_BYTES,
        }
    }

    /// Seals the batches appended since the last call. The result is the same on every replica.
    pub fn take_checkpoint(&mut self, seal_index: u64) -> (LazyChanges, SealedChunks) {
        (self.has_deleted_batches, self.new_dirty_log_count, self.unpacked_log_count) =
            (false, 0, 0);
        self.staged = Default::default();
        self.dirty_logs.sort_unstable();
        self.changes.reserve(3 * self.dirty_logs.len() + 1);
        let mut chunks = Vec::with_capacity(self.dirty_logs.len());
        for &log_id in &self.dirty_logs {
            let Some(log) = find_log_mut(&mut self.owners, log_id) else { continue };
            self.changes.set(&Key::Log(log_id), &log.get_header());
            let (end_offset, state) = (log.end_offset, log.get_state_mut());
            state.is_dirty = false;
            state.producers.write_changes(log_id, &mut self.changes);
            if let Some((chunk, batches)) =
                state.open_chunk.seal(end_offset, seal_index, chunks.len() as u32)
            {
                write_chunk(&mut self.changes, log_id, &chunk);
                if self.objects.fence.epoch > 0 {
                    self.upload_cursors.entry(log_id).or_insert(chunk.base_offset);
                }
                self.segment_bytes += u64::from(chunk.byte_count);
                self.segments.entry(seal_index).or_default().add_chunk(&chunk);
                state.chunks.push(chunk);
                chunks.push(batches);
                self.chunk_count += 1;
                let owner = self.owners.get_mut(&log_id.owner_id).expect("the log has an owner");
                owner.sealed_bytes += u64::from(chunk.byte_count);
            }
        }
        self.packable_logs.append(&mut self.dirty_logs);
        let chunks = SealedChunks::new(chunks);
        if !chunks.is_empty() {
            self.segments.entry(seal_index).and_modify(LiveChunks::sort_ordinals);
            self.cache.push(seal_index, chunks.clone());
        }
        self.collection_version += 1;
        self.merge_lists.write_changes(&mut self.changes);
        self.transactions.write_changes(&mut self.changes);
        self.write_split_state(seal_index);
        self.changes.set(&Key::Counters, &self.counters);
        let group_changes =
            self.groups.take_changes().map(|(key, value)| (encode(&Key::Group(&key)), value));
        (Box::new(self.changes.take().into_iter().chain(group_changes)), chunks)
    }

    /// Evicts the batches that were sealed up to `seal_index`, whose segments are durable. Dropping
    /// the result frees them one by one, which is work for another thread.
    pub fn evict_batches(&mut self, seal_index: u64) -> Vec<SealedChunks> {
        self.cache.evict(seal_index)
    }

    pub fn restore(shard_id: ShardId, entries: BTreeMap<Bytes, Bytes>) -> io::Result<Self> {
        let (mut shard, mut logs) = (Self { shard_id, ..Self::default() }, LogEntries::new());
        let mut dropped_ids = Vec::new();
        let mut idempotency_keys = Vec::new();
        let (mut merge_pages, mut sections) = (BTreeMap::new(), BTreeMap::new());
        let missing_log = |log_id| io::Error::other(format!("the checkpoint lacks {log_id:?}"));
        let mut pages = Vec::new();
        for (key, value) in entries {
            match forklog_encoding::decode(&key).map_err(io::Error::other)? {
                Key::Counters => shard.counters = decode(&value)?,
                Key::Log(log_id) => logs.extend([(log_id, (decode(&value)?, vec![], vec![]))]),
                Key::Chunk(log_id, _) => {
                    let chunk: Chunk = decode_extended(&value)?;
                    logs.get_mut(&log_id).ok_or_else(|| missing_log(log_id))?.1.push(chunk);
                    shard.chunk_count += 1;
                    if chunk.object.is_none() {
                        shard.segments.entry(chunk.seal_index).or_default().add_chunk(&chunk);
                        shard.segment_bytes += u64::from(chunk.byte_count);
                    } else {
                        shard.uploaded_bytes += u64::from(chunk.byte_count);
                        if !chunk.is_manifest() {
                            shard.local_copies.insert_copy(log_id, chunk);
                        }
                    }
                }
                Key::UploadFence => shard.objects.fence = decode(&value)?,
                Key::FirstEpoch => shard.objects.first_epoch = decode(&value)?,
                Key::SharedEpoch => shard.objects.shared_epoch = decode(&value)?,
                Key::TruncationEnds => shard.truncation_ends = decode(&value)?,
                Key::ClusterTruncationEnds => shard.cluster_truncation_ends = decode(&value)?,
                Key::SplitState => shard.split_state = decode(&value)?,
                Key::ImportPage(index) => {
                    shard.split_state.import_pages.extend([(index, decode(&value)?)])
                }
                Key::Object(id) => shard.objects.restore_state(id, Some(decode(&value)?)),
                key @ (Key::Producer(log_id, _) | Key::SequenceOnlyProducer(log_id, _)) => {
                    let producer = match key {
                        Key::Producer(..) => decode_extended(&value)?,
                        _ => decode::<SequenceOnlyProducer>(&value)?.into(),
                    };
                    logs.get_mut(&log_id).ok_or_else(|| missing_log(log_id))?.2.push(producer);
                }
                Key::ProducerPage(log_id, number) => {
                    pages.push((log_id, number, decode::<ProducerPage>(&value)?))
                }
                Key::Idempotency(is_fork_work, digest) => {
                    idempotency_keys.push((is_fork_work, digest, decode(&value)?))
                }
                Key::Refusal(is_fork_work, digest) => {
                    shard.refusals.insert_refusal(is_fork_work, digest, decode(&value)?)
                }
                Key::LinkFence(name) => {
                    shard.link_fences.insert(name.into(), decode(&value)?);
                }
                Key::DroppedOwner(owner_id) => dropped_ids.push(owner_id),
                Key::ClosedFork(id) => shard.closed_forks.extend([(id, decode::<u64>(&value)?)]),
                Key::ClosedTopic(topic_id) => drop(shard.closed_topics.insert(topic_id)),
                Key::MergePage(log_id, index) => {
                    merge_pages.extend([((log_id, index), decode(&value)?)])
                }
                Key::Compaction(log_id) => shard.compactions.extend([(log_id, decode(&value)?)]),
                Key::StagedOffsets(key, id) => {
                    shard.transactions.staged.restore_entry((key, id), decode(&value)?)
                }
                Key::Coordinator(key) => {
                    shard.transactions.coordinated.restore_entry(key, decode(&value)?)
                }
                Key::LastAbort(log_id, id) => {
                    shard.transactions.aborts.restore_entry((log_id, id), decode(&value)?)
                }
                Key::OpenTransaction(log_id, id) => {
                    shard.transactions.open.restore_entry((log_id, id), decode(&value)?)
                }
                Key::TransactionSection(log_id, offset) => {
                    sections.extend([((log_id, offset), decode(&value)?)])
                }
                Key::Stops(topic_id) => shard.stops.0.extend([(topic_id, decode(&value)?)]),
                Key::Promotions(log_id) => shard.promotions.extend([(log_id, decode(&value)?)]),
                Key::PromotionFence(log_id) => {
                    shard.promotion_fences.extend([(log_id, decode(&value)?)])
                }
                Key::Group(key) => {
                    shard.groups.restore_entry(key, value).map_err(io::Error::other)?
                }
            }
        }
        shard.log_count = logs.len() as u64;
        for (log_id @ LogId { owner_id, partition }, (header, chunks, producers)) in logs {
            if shard.objects.fence.epoch > 0 {
                let pending = chunks.iter().filter(|chunk| chunk.object.is_none());
                shard.upload_cursors.extend(pending.map(|chunk| (log_id, chunk.base_offset)).min());
            }
            let log = Log::restore(header, chunks, producers);
            shard.owners.entry(owner_id).or_default().insert_log(partition, log);
        }
        for (log_id, number, page) in pages {
            let log = find_log_mut(&mut shard.owners, log_id).ok_or_else(|| missing_log(log_id))?;
            log.get_state_mut().producers.archive.restore_page(number, page);
        }
        for ((log_id, _), section) in sections {
            shard.transactions.index.insert_section(log_id, section);
        }
        for owner_id in dropped_ids {
            shard.owners.entry(owner_id).or_default().is_dropped = true;
        }
        shard.idempotency_keys = IdempotencyKeys::restore(idempotency_keys);
        shard.merge_lists = MergeLists::restore(merge_pages);
        shard.segments.values_mut().for_each(LiveChunks::sort_ordinals);
        Ok(shard)
    }
}
