//! Finds the records of a topic's or a fork's partition. It returns cached batches, or says which
//! chunk to read.

use std::ops::Range;

use forklog_kafka::records::StoredBatch;
use serde::{Deserialize, Serialize};

use super::cache::{find_batch_by_timestamp, get_batches_from};
use super::log::LogState;
use super::{CachedBatch, Chunk, Log, Shard};
use crate::fork::{Extent, Prefix};
use crate::{LogId, TopicId};

/// One partition of a topic or fork, as a client sees it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LogSource {
    pub log_id: LogId,
    pub root_id: TopicId,
    /// Empty for a topic.
    pub prefix: Prefix,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum ReadError {
    #[error("the topic or fork was dropped")]
    Dropped,
    /// This replica is behind the request's view, or the view is behind a deletion.
    #[error("the records are not on this replica now; retry")]
    Unavailable,
}

pub enum Location {
    Cached(Vec<StoredBatch>),
    Sealed(Chunk),
}

impl LogSource {
    pub fn is_fork(&self) -> bool {
        self.log_id.owner_id != self.root_id
    }

    fn get_extent_log_id(&self, extent: &Extent) -> LogId {
        LogId { owner_id: extent.owner_id, partition: self.log_id.partition }
    }
}

/// The chunk, sealed or open, that holds an offset.
enum ChunkPart<'a> {
    /// Its batches from the one that holds the offset, and their end offset.
    Cached(&'a [CachedBatch], i64),
    Evicted(Chunk),
}

impl Shard {
    /// Returns `None` for an offset that was deleted, or that is not in `log` yet.
    fn find_chunk_part<'a>(
        &'a self,
        log: &Log,
        state: &'a LogState,
        offset: i64,
    ) -> Option<ChunkPart<'a>> {
        let unsealed = &state.open_chunk.batches[..];
        let (batches, end_offset) =
            if unsealed.first().is_some_and(|first| first.batch.base_offset <= offset) {
                (unsealed, log.end_offset)
            } else {
                let chunk = state.chunks.find_chunk(offset)?;
                let Some(batches) = self.cache.get_batches(chunk) else {
                    return Some(ChunkPart::Evicted(*chunk));
                };
                (batches, chunk.end_offset)
            };
        (offset < end_offset)
            .then(|| ChunkPart::Cached(get_batches_from(batches, offset), end_offset))
    }

    /// Returns the first chunk or cached batch in `offsets` that may have a record at or after
    /// `timestamp`, and the part of `offsets` that it holds.
    fn find_candidate_in_log(
        &self,
        log: &Log,
        offsets: Range<i64>,
        timestamp: i64,
    ) -> Result<Option<(Range<i64>, Location)>, ReadError> {
        let (state, mut offset) = (log.get_state(), offsets.start);
        loop {
            state.chunks.skip_chunks(offset, |summary| {
                let is_next = offset < offsets.end && summary.base_offset <= offset;
                (is_next && summary.max_timestamp < timestamp)
                    .then(|| offset = summary.end_offset)
                    .is_some()
            });
            if offset >= offsets.end {
                return Ok(None);
            }
            let (held_offsets, location) = match self
                .find_chunk_part(log, &state, offset)
                .ok_or(ReadError::Unavailable)?
            {
                ChunkPart::Evicted(chunk) => (offset..chunk.end_offset, Location::Sealed(chunk)),
                ChunkPart::Cached(batches, end_offset) => {
                    let Some(batch) = find_batch_by_timestamp(batches, timestamp) else {
                        offset = end_offset;
                        continue;
                    };
                    let batch_offsets = batch.base_offset.max(offset)..batch.get_end_offset();
                    (batch_offsets, Location::Cached(vec![batch.clone()]))
                }
            };
            let searched_offsets = held_offsets.start..held_offsets.end.min(offsets.end);
            return Ok((!searched_offsets.is_empty()).then_some((searched_offsets, location)));
        }
    }

    /// Returns the partition's own log, if it has been written. `catalog_index` is one at which a
    /// fork was known to exist: without it, a deleted tail would look like one never written.
    fn get_own_log(
        &self,
        source: &LogSource,
        catalog_index: u64,
    ) -> Result<Option<&Log>, ReadError> {
        if self.is_dropped(source.log_id.owner_id) {
            return Err(ReadError::Dropped);
        }
        match self.get_log(source.log_id) {
            None if source.is_fork() && catalog_index < self.counters.min_catalog_index => {
                Err(ReadError::Unavailable)
            }
            log => Ok(log),
        }
    }

    /// The readable offsets of a partition whose prefix is resolved.
    pub fn get_offsets(
        &self,
        source: &LogSource,
        catalog_index: u64,
    ) -> Result<Range<i64>, ReadError> {
        let log = self.get_own_log(source, catalog_index)?;
        Ok(log
            .map_or(source.prefix.start..source.prefix.end, |log| log.start_offset..log.end_offset))
    }

    /// All records that the partition has now. A fork at its end inherits exactly these.
    pub fn get_contents(
        &self,
        source: &LogSource,
        catalog_index: u64,
    ) -> Result<Prefix, ReadError> {
        let mut contents = source.prefix.clone();
        if let Some(log) = self.get_own_log(source, catalog_index)? {
            if source.is_fork() {
                contents.resolve_to(log.get_inherited_offsets());
                contents.tails.push((log.base_offset, source.log_id.owner_id));
            }
            contents.restrict(log.start_offset..log.end_offset);
        }
        Ok(contents)
    }

    /// Locates the batch with `offset`, which is readable, and cached successors up to `max_bytes`.
    /// Also returns the offset at which the log that holds them stops belonging to `source`.
    pub fn locate_batches(
        &self,
        source: &LogSource,
        offset: i64,
        max_bytes: usize,
    ) -> Result<(Location, i64), ReadError> {
        let own_extent = Extent { owner_id: source.log_id.owner_id, offsets: offset..i64::MAX };
        let extent =
            source.prefix.iter_extents(source.root_id, offset).next().unwrap_or(own_extent);
        let log = self.get_log(source.get_extent_log_id(&extent)).ok_or(ReadError::Unavailable)?;
        let (state, end_offset) = (log.get_state(), extent.offsets.end);
        let first_part = self.find_chunk_part(log, &state, offset).ok_or(ReadError::Unavailable)?;
        if let ChunkPart::Evicted(chunk) = first_part {
            return Ok((Location::Sealed(chunk), end_offset));
        }
        let (mut next_part, mut batches, mut byte_count) = (Some(first_part), Vec::new(), 0);
        'parts: while let Some(ChunkPart::Cached(part, next_offset)) = next_part {
            for CachedBatch { batch, .. } in part {
                byte_count += batch.bytes.len();
                if batch.base_offset >= end_offset
                    || (byte_count > max_bytes && !batches.is_empty())
                {
                    break 'parts;
                }
                batches.push(batch.clone());
            }
            next_part = self.find_chunk_part(log, &state, next_offset);
        }
        Ok((Location::Cached(batches), end_offset))
    }

    /// Returns the first chunk or cached batch of `prefix`, from `offset`, that may have a record
    /// at or after `timestamp`, and the offsets to search in it. It uses resident summaries only.
    pub fn find_timestamp_candidate(
        &self,
        source: &LogSource,
        prefix: &Prefix,
        offset: i64,
        timestamp: i64,
    ) -> Result<Option<(Range<i64>, Location)>, ReadError> {
        for extent in prefix.iter_extents(source.root_id, offset) {
            let log =
                self.get_log(source.get_extent_log_id(&extent)).ok_or(ReadError::Unavailable)?;
            if let Some(candidate) = self.find_candidate_in_log(log, extent.offsets, timestamp)? {
                return Ok(Some(candidate));
            }
        }
        Ok(None)
    }

    /// Tightens the bounds of `prefix` around its timestamps, so that it pins at most a chunk more
    /// at each end than it reads. The records that it denotes stay the same.
    pub fn tighten_bounds(&self, source: &LogSource, prefix: &mut Prefix) -> Result<(), ReadError> {
        if let Some(timestamp) = prefix.start_timestamp {
            let candidate =
                self.find_timestamp_candidate(source, prefix, prefix.start, timestamp)?;
            prefix.restrict(candidate.map_or(prefix.end, |(offsets, _)| offsets.start)..prefix.end);
        }
        // A record at or after both times is certain to lie at or after the start.
        let Some(timestamp) =
            prefix.end_timestamp.map(|end| end.max(prefix.start_timestamp.unwrap_or(end)))
        else {
            return Ok(());
        };
        let mut offset = prefix.start;
        while let Some((offsets, location)) =
            self.find_timestamp_candidate(source, prefix, offset, timestamp)?
        {
            let whole_offsets = match location {
                Location::Sealed(chunk) => chunk.base_offset..chunk.end_offset,
                Location::Cached(batches) => batches[0].base_offset..batches[0].get_end_offset(),
            };
            // In a chunk that the prefix covers in part, the matching record may lie outside it.
            if offsets == whole_offsets {
                prefix.restrict(prefix.start..offsets.end);
                break;
            }
            offset = offsets.end;
        }
        Ok(())
    }
}
