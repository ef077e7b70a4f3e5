//! Finds the records of a topic's or a fork's partition. It returns cached batches, or says which
//! chunk to read.

mod append_times;

use std::ops::Range;

use forklog_encoding::wire_format;
use forklog_kafka::records::{GAP_TIMESTAMP, StoredBatch};

use super::cache::{find_batch_by_timestamp, get_batches_from};
use super::log::LogState;
use super::view::Span;
use super::{CachedBatch, Chunk, Log, Shard};
use crate::fork::Prefix;
use crate::{LogId, TopicId};

/// These bound the time that one call takes. A continuous fork can have a million spans.
const MAX_SEARCHED_SPAN_COUNT: usize = 256;
const MAX_TIGHTENING_STEP_COUNT: usize = 16;

/// One partition of a topic or fork, as a client sees it.
#[wire_format]
#[derive(Clone, Debug)]
pub struct LogSource {
    pub log_id: LogId,
    pub root_id: TopicId,
    /// Empty at `first_offset` for a topic.
    pub prefix: Prefix,
    /// The first offset of the root topic, which is above 0 if that was recreated.
    #[tag(50)]
    pub first_offset: i64,
}

#[wire_format]
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    #[error("the topic or fork was dropped")]
    Dropped = 0,
    /// This replica is behind the request's view, or the view is behind a deletion.
    #[error("the records are not on this replica now; retry")]
    Unavailable = 1,
    #[error("the partition or the group has moved to another shard; retry")]
    Moved = 120,
}

/// Its offsets are those that the reader sees.
pub enum Location {
    Cached(Vec<StoredBatch>),
    /// The segment stores the batches at offsets that are lower by `shift`.
    Sealed {
        chunk: Chunk,
        shift: i64,
        /// The log that holds the chunk.
        log_id: LogId,
    },
}

impl Location {
    fn from_chunk(chunk: Chunk, shift: i64, log_id: LogId) -> Self {
        let (base_offset, end_offset) = (chunk.base_offset + shift, chunk.end_offset + shift);
        Self::Sealed { chunk: Chunk { base_offset, end_offset, ..chunk }, shift, log_id }
    }

    /// The offsets and the maximum timestamp of the chunk, or of the first batch.
    fn get_summary(&self) -> Option<(Range<i64>, i64)> {
        match self {
            Self::Sealed { chunk, .. } => {
                Some((chunk.base_offset..chunk.end_offset, chunk.max_timestamp))
            }
            Self::Cached(batches) => batches.first().map(|batch| {
                (batch.base_offset..batch.get_end_offset(), batch.get_max_timestamp())
            }),
        }
    }

    /// Whether a record in `offsets` is certain to have the maximum timestamp. That record can lie
    /// outside a part of a chunk, and a gap has a timestamp but no record.
    fn has_max_timestamp_in(&self, offsets: &Range<i64>) -> bool {
        self.get_summary().is_some_and(|(whole_offsets, max_timestamp)| {
            *offsets == whole_offsets && max_timestamp != GAP_TIMESTAMP
        })
    }
}

fn shift_batch(batch: &StoredBatch, shift: i64) -> StoredBatch {
    StoredBatch { base_offset: batch.base_offset + shift, ..batch.clone() }
}

impl LogSource {
    /// Reads what the log `log_id` itself holds, also where a base replaces it.
    pub fn from_stored_log(log_id: LogId) -> Self {
        // No topic has this ID, and no split covers it.
        Self::from_log(log_id, TopicId::MAX)
    }

    /// Reads a topic, or a tail without its prefix.
    pub fn from_log(log_id: LogId, root_id: TopicId) -> Self {
        Self { log_id, root_id, prefix: Prefix::default(), first_offset: 0 }
    }

    /// Where a read at `offset` starts. An offset of an earlier topic continues at the first record,
    /// unless the partition no longer starts there.
    pub fn find_read_offset(&self, offset: i64, start_offset: i64) -> i64 {
        let is_raised = start_offset == self.first_offset && (0..start_offset).contains(&offset);
        if is_raised { start_offset } else { offset }
    }

    /// No record of the partition has ever had a lower offset. A partition that a fork does not
    /// inherit starts at 0.
    pub fn get_lowest_offset(&self) -> i64 {
        self.first_offset.min(self.prefix.start)
    }

    pub fn is_fork(&self) -> bool {
        self.log_id.owner_id != self.root_id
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
                let Some(batches) = self.cache.get_batches(&chunk) else {
                    return Some(ChunkPart::Evicted(chunk));
                };
                (batches, chunk.end_offset)
            };
        (offset < end_offset)
            .then(|| ChunkPart::Cached(get_batches_from(batches, offset), end_offset))
    }

    /// Returns the first chunk or cached batch in `span` that may have a record at or after
    /// `timestamp`, and the part of the span that it holds.
    fn find_candidate_in_span(
        &self,
        span: Span,
        timestamp: i64,
    ) -> Result<Option<(Range<i64>, Location)>, ReadError> {
        let Span { log_id, offsets, shift } = span;
        let log = self.get_log(log_id).ok_or(ReadError::Unavailable)?;
        let (state, mut offset) = (log.get_state(), offsets.start);
        loop {
            offset =
                state.chunks.skip_offsets(&(offset..offsets.end), |s| s.max_timestamp < timestamp);
            if offset >= offsets.end {
                return Ok(None);
            }
            let (held_offsets, location) =
                match self.find_chunk_part(log, &state, offset).ok_or(ReadError::Unavailable)? {
                    ChunkPart::Evicted(chunk) => {
                        (offset..chunk.end_offset, Location::from_chunk(chunk, shift, log_id))
                    }
                    ChunkPart::Cached(batches, end_offset) => {
                        let Some(batch) = find_batch_by_timestamp(batches, timestamp) else {
                            offset = end_offset;
                            continue;
                        };
                        let batch_offsets = batch.base_offset.max(offset)..batch.get_end_offset();
                        (batch_offsets, Location::Cached(vec![shift_batch(batch, shift)]))
                    }
                };
            let searched_offsets =
                held_offsets.start + shift..held_offsets.end.min(offsets.end) + shift;
            return Ok((!searched_offsets.is_empty()).then_some((searched_offsets, location)));
        }
    }

    /// Whether this shard has applied `CloseTopic` for `topic_id`.
    pub fn is_topic_closed(&self, topic_id: TopicId) -> bool {
        self.closed_topics.contains(&topic_id)
    }

    /// Returns the partition's own log, if it has been written. `catalog_index` is one at which a
    /// fork was known to exist: without it, a deleted tail would look like one never written.
    fn get_own_log(
        &self,
        source: &LogSource,
        catalog_index: u64,
    ) -> Result<Option<&Log>, ReadError> {
        self.check_partition(source.root_id, source.log_id.partition)?;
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
        if let Some(followed) = source.get_followed_logs() {
            let parent_end = self.get_followed_end(&followed, source.log_id, catalog_index);
            let parent_end = parent_end.ok_or(ReadError::Unavailable)?;
            return Ok(source.prefix.start..self.get_merged_end(source.log_id, parent_end));
        }
        Ok(log
            .map_or(source.prefix.start..source.prefix.end, |log| log.start_offset..log.end_offset))
    }

    /// All records that the partition has now. A fork at its end inherits exactly these.
    pub fn get_contents(
        &self,
        source: &LogSource,
        catalog_index: u64,
    ) -> Result<Prefix, ReadError> {
        if source.prefix.is_continuous {
            let mut contents = self.get_continuous_prefix(source, catalog_index)?;
            contents.is_continuous = false;
            contents.restrict(contents.start..contents.end);
            self.cut_open_transactions(source, &mut contents);
            return Ok(contents);
        }
        let mut contents = source.prefix.clone();
        if let Some(log) = self.get_own_log(source, catalog_index)? {
            if source.is_fork() {
                contents.resolve_to(log.get_inherited_offsets());
                contents.tails.push((log.base_offset, source.log_id.owner_id));
            } else {
                contents.base = self.get_base(source.log_id);
            }
            contents.restrict(log.start_offset..log.end_offset);
            self.cut_open_transactions(source, &mut contents);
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
        let Span { log_id, offsets, shift } = self.find_source_span(source, offset)?;
        if offsets.is_empty() {
            // `offset` is past a stop, in own records that this replica has not applied yet.
            return Err(ReadError::Unavailable);
        }
        let log = self.get_log(log_id).ok_or(ReadError::Unavailable)?;
        let (state, end_offset) = (log.get_state(), offsets.end.saturating_add(shift));
        let first_part =
            self.find_chunk_part(log, &state, offsets.start).ok_or(ReadError::Unavailable)?;
        if let ChunkPart::Evicted(chunk) = first_part {
            return Ok((Location::from_chunk(chunk, shift, log_id), end_offset));
        }
        let (mut next_part, mut batches, mut byte_count) = (Some(first_part), Vec::new(), 0);
        'parts: while let Some(ChunkPart::Cached(part, next_offset)) = next_part {
            for CachedBatch { batch, .. } in part {
                byte_count += batch.bytes.len();
                if batch.base_offset >= offsets.end
                    || (byte_count > max_bytes && !batches.is_empty())
                {
                    break 'parts;
                }
                batches.push(shift_batch(batch, shift));
            }
            next_part = self.find_chunk_part(log, &state, next_offset);
        }
        Ok((Location::Cached(batches), end_offset))
    }

    /// Returns the chunk that holds `offset`, whether or not its batches are cached.
    pub fn locate_chunk(&self, source: &LogSource, offset: i64) -> Option<Location> {
        let Span { log_id, offsets, shift } = self.find_source_span(source, offset).ok()?;
        let chunk = self.get_log(log_id)?.get_state().chunks.find_chunk(offsets.start)?;
        Some(Location::from_chunk(chunk, shift, log_id))
    }

    /// Returns the first chunk or cached batch of `prefix`, from `offset`, that may have a record
    /// at or after `timestamp`, and the offsets to search in it. It uses resident summaries only.
    /// After many spans without one, it returns no batch and the empty range at which to go on.
    pub fn find_timestamp_candidate(
        &self,
        source: &LogSource,
        prefix: &Prefix,
        offset: i64,
        timestamp: i64,
    ) -> Result<Option<(Range<i64>, Location)>, ReadError> {
        let mut offset = offset.max(prefix.start);
        for _ in 0..MAX_SEARCHED_SPAN_COUNT {
            if offset >= prefix.end {
                return Ok(None);
            }
            let span = self.find_span(source, prefix, None, offset..prefix.end)?;
            offset = span.offsets.end + span.shift;
            if let Some(candidate) = self.find_candidate_in_span(span, timestamp)? {
                return Ok(Some(candidate));
            }
        }
        Ok(Some((offset..offset, Location::Cached(Vec::new()))))
    }

    /// Tightens the bounds of `prefix` around its timestamps, so that it pins at most a chunk more
    /// at each end than it reads, unless it has very many spans. It denotes the same records.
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
        for _ in 0..MAX_TIGHTENING_STEP_COUNT {
            let Some((offsets, location)) =
                self.find_timestamp_candidate(source, prefix, offset, timestamp)?
            else {
                break;
            };
            if offsets.is_empty() {
                break;
            }
            if location.has_max_timestamp_in(&offsets) {
                prefix.restrict(prefix.start..offsets.end);
                break;
            }
            offset = offsets.end;
        }
        Ok(())
    }
}
