//! Sealing a shard's cached batches into a segment, and its checkpoint.

use std::collections::BTreeMap;
use std::io;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::log::reserve_one;
use super::{CachedBatch, Chunk, Log, Shard, find_log_mut};
use crate::{Change, LogId, ShardId, TopicId, decode};

/// The batches of each chunk of a new segment, by ordinal.
pub type SealedChunks = Vec<Vec<CachedBatch>>;

/// A key starts with its variant's index, so a log is restored before its chunks and producers.
#[derive(Serialize, Deserialize)]
pub(super) enum Key<'a> {
    Counters,
    Log(LogId),
    Chunk(LogId, i64),
    Producer(LogId, i64),
    DroppedOwner(TopicId),
    ClosedTopic(TopicId),
    Group(&'a [u8]),
}

impl Log {
    fn seal(&mut self, seal_index: u64, ordinal: u32) -> Option<(Chunk, Vec<CachedBatch>)> {
        let batches: Vec<_> = self.iter_unsealed().cloned().collect();
        let chunk = Chunk {
            base_offset: batches.first()?.batch.base_offset,
            end_offset: self.end_offset,
            max_timestamp: batches.iter().map(|cached| cached.batch.get_max_timestamp()).max()?,
            max_append_time_ms: batches.iter().map(|cached| cached.append_time_ms).max()?,
            seal_index,
            ordinal,
            byte_count: batches.iter().map(|cached| cached.batch.bytes.len() as u32).sum(),
        };
        self.unsealed_count = 0;
        reserve_one(&mut self.chunks);
        self.chunks.push(chunk);
        Some((chunk, batches))
    }
}

impl Shard {
    /// Seals the batches appended since the last call. The result is the same on every replica.
    pub fn take_checkpoint(&mut self, seal_index: u64) -> (Vec<Change>, SealedChunks) {
        let mut dirty_logs = std::mem::take(&mut self.dirty_logs);
        dirty_logs.sort_unstable();
        let (mut chunks, mut sealed_logs) = (SealedChunks::new(), Vec::new());
        for log_id in dirty_logs {
            let Some(log) = find_log_mut(&mut self.owners, log_id) else { continue };
            log.is_dirty = false;
            self.changes.set(&Key::Log(log_id), log);
            for producer in log.producers.iter_mut().filter(|producer| producer.is_dirty) {
                producer.is_dirty = false;
                self.changes.set(&Key::Producer(log_id, producer.id), producer);
            }
            if let Some((chunk, batches)) = log.seal(seal_index, chunks.len() as u32) {
                self.changes.set(&Key::Chunk(log_id, chunk.base_offset), &chunk);
                self.segments.entry(seal_index).or_default().push(chunk.ordinal);
                self.segment_bytes += u64::from(chunk.byte_count);
                sealed_logs.push((log_id, chunk.end_offset));
                chunks.push(batches);
            }
        }
        self.cached_seals.push_back((seal_index, sealed_logs));
        self.collection_version += 1;
        self.changes.set(&Key::Counters, &self.counters);
        for (key, value) in self.groups.take_changes() {
            self.changes.set_encoded(&Key::Group(&key), value);
        }
        (self.changes.take(), chunks)
    }

    /// Evicts the batches that were sealed up to `seal_index`, whose segments are durable.
    pub fn evict_batches(&mut self, seal_index: u64) {
        while let Some((_, sealed_logs)) =
            self.cached_seals.pop_front_if(|(index, _)| *index <= seal_index)
        {
            for (log_id, end_offset) in sealed_logs {
                if let Some(log) = find_log_mut(&mut self.owners, log_id) {
                    let sealed_count =
                        log.cached.partition_point(|cached| cached.batch.base_offset < end_offset);
                    log.cached.drain(..sealed_count);
                    log.cached.shrink_to(log.cached.len() * 4);
                }
            }
        }
    }

    pub fn restore(shard_id: ShardId, entries: BTreeMap<Bytes, Bytes>) -> io::Result<Self> {
        let mut shard = Self { shard_id, ..Self::default() };
        let missing_log = |log_id| io::Error::other(format!("the checkpoint lacks {log_id:?}"));
        for (key, value) in entries {
            match postcard::from_bytes(&key).map_err(io::Error::other)? {
                Key::Counters => shard.counters = decode(&value)?,
                Key::Log(LogId { owner_id, partition }) => {
                    let logs = &mut shard.owners.entry(owner_id).or_default().logs;
                    logs.reserve_exact(1);
                    logs.insert(
                        logs.partition_point(|(other, _)| *other < partition),
                        (partition, decode(&value)?),
                    );
                }
                Key::Chunk(log_id, _) => {
                    let log = find_log_mut(&mut shard.owners, log_id)
                        .ok_or_else(|| missing_log(log_id))?;
                    let chunk: Chunk = decode(&value)?;
                    reserve_one(&mut log.chunks);
                    log.chunks.push(chunk);
                    shard.segments.entry(chunk.seal_index).or_default().push(chunk.ordinal);
                    shard.segment_bytes += u64::from(chunk.byte_count);
                }
                Key::Producer(log_id, _) => {
                    let log = find_log_mut(&mut shard.owners, log_id)
                        .ok_or_else(|| missing_log(log_id))?;
                    reserve_one(&mut log.producers);
                    log.producers.push(decode(&value)?);
                }
                Key::DroppedOwner(owner_id) => {
                    shard.owners.entry(owner_id).or_default().is_dropped = true
                }
                Key::ClosedTopic(topic_id) => drop(shard.closed_topics.insert(topic_id)),
                Key::Group(key) => {
                    shard.groups.restore_entry(key, value).map_err(io::Error::other)?
                }
            }
        }
        // Keys hold varints, whose byte order is not their numeric order.
        for (_, log) in shard.owners.values_mut().flat_map(|owner| &mut owner.logs) {
            log.chunks.sort_unstable_by_key(|chunk| chunk.base_offset);
            log.producers.sort_unstable_by_key(|producer| producer.id);
        }
        shard.segments.values_mut().for_each(|ordinals| ordinals.sort_unstable());
        Ok(shard)
    }
}
