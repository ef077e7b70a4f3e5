//! Finds the records of a topic's or a fork's partition. It returns cached batches, or says which
//! chunk to read.

use std::ops::Range;

use forklog_kafka::records::StoredBatch;
use serde::{Deserialize, Serialize};

use super::{Chunk, Log, Shard};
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

impl Log {
    fn get_chunk(&self, offset: i64) -> Result<&Chunk, ReadError> {
        self.get_chunks_from(offset)
            .first()
            .filter(|c| c.base_offset <= offset)
            .ok_or(ReadError::Unavailable)
    }

    /// Returns the first chunk or cached batch in `offsets` that may have a record at or after
    /// `timestamp`, and the part of `offsets` that it holds.
    fn find_timestamp_candidate(
        &self,
        offsets: Range<i64>,
        timestamp: i64,
    ) -> Result<Option<(Range<i64>, Location)>, ReadError> {
        if offsets.end > self.end_offset {
            return Err(ReadError::Unavailable);
        }
        let (mut offset, cached_offset) = (offsets.start, self.get_cached_offset());
        let mut chunks = self.get_chunks_from(offset).iter().peekable();
        while offset < offsets.end
            && let Some(chunk) = chunks.next_if(|chunk| chunk.base_offset <= offset)
        {
            if chunk.max_timestamp >= timestamp {
                if offset >= cached_offset {
                    break;
                }
                return Ok(Some((
                    offset..chunk.end_offset.min(offsets.end),
                    Location::Sealed(*chunk),
                )));
            }
            offset = chunk.end_offset;
        }
        if offset < cached_offset.min(offsets.end) {
            return Err(ReadError::Unavailable);
        }
        let mut batches =
            self.iter_cached_from(offset).take_while(|batch| batch.base_offset < offsets.end);
        Ok(batches
            .find(|batch| offset < offsets.end && batch.get_max_timestamp() >= timestamp)
            .map(|batch| {
                let batch_offsets =
                    batch.base_offset.max(offset)..batch.get_end_offset().min(offsets.end);
                (batch_offsets, Location::Cached(vec![batch.clone()]))
            }))
    }
}

impl Shard {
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
        let log =
            self.get_log(source.get_extent_log_id(&extent)).filter(|log| offset < log.end_offset);
        let (log, end_offset) = (log.ok_or(ReadError::Unavailable)?, extent.offsets.end);
        if offset < log.get_cached_offset() {
            return Ok((Location::Sealed(*log.get_chunk(offset)?), end_offset));
        }
        let mut byte_count = 0;
        let batches = log.iter_cached_from(offset).take_while(|batch| {
            let is_first = byte_count == 0;
            byte_count += batch.bytes.len();
            batch.base_offset < end_offset && (is_first || byte_count <= max_bytes)
        });
        Ok((Location::Cached(batches.cloned().collect()), end_offset))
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
            if let Some(candidate) = log.find_timestamp_candidate(extent.offsets, timestamp)? {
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
