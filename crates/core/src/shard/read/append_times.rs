//! Finds records by the time of their append, from what is in memory.

use std::ops::Range;

use super::{
    ChunkPart, Location, LogSource, MAX_SEARCHED_SPAN_COUNT, MAX_TIGHTENING_STEP_COUNT, ReadError,
    Shard, Span, shift_batch,
};
use crate::fork::{Prefix, is_postdated};

/// A chunk or a cached batch, and the time of its last append.
type AppendLocation = (Location, i64);

/// Offsets in one chunk, their location, and the end offset and append time of each cached batch.
type TimedLocation = (Range<i64>, Location, Vec<(i64, i64)>);

impl Shard {
    /// Locates about `max_bytes` from the start of `offsets`, which are readable in the topic `source`.
    pub fn locate_timed_batches(
        &self,
        source: &LogSource,
        offsets: Range<i64>,
        max_bytes: usize,
    ) -> Result<TimedLocation, ReadError> {
        let span = self.find_source_span(source, offsets.start)?;
        let log = self.get_log(span.log_id).ok_or(ReadError::Unavailable)?;
        let (state, Range { start, end }) = (log.get_state(), offsets);
        Ok(match self.find_chunk_part(log, &state, start).ok_or(ReadError::Unavailable)? {
            ChunkPart::Evicted(chunk) => {
                let location = Location::from_chunk(chunk, 0, span.log_id);
                (start..end.min(chunk.end_offset), location, Vec::new())
            }
            ChunkPart::Cached(part, end_offset) => {
                let (mut batches, mut times, mut byte_count) = (Vec::new(), Vec::new(), 0);
                for cached in part {
                    if cached.batch.base_offset >= end || byte_count >= max_bytes {
                        break;
                    }
                    byte_count += cached.batch.bytes.len();
                    times.push((cached.batch.get_end_offset(), cached.append_time_ms));
                    batches.push(cached.batch.clone());
                }
                (start..end.min(end_offset), Location::Cached(batches), times)
            }
        })
    }

    /// Returns the first chunk or cached batch of `prefix`, from `offset`, with an append at or after
    /// `time_ms`, and its offsets from there. Without one, the range is empty, at the end of `prefix`
    /// or at the offset from which to go on.
    pub fn find_append_candidate(
        &self,
        source: &LogSource,
        prefix: &Prefix,
        mut offset: i64,
        time_ms: i64,
    ) -> Result<(Range<i64>, Option<AppendLocation>), ReadError> {
        for _ in 0..MAX_SEARCHED_SPAN_COUNT {
            if offset >= prefix.end {
                break;
            }
            let span = self.find_span(source, prefix, None, offset..prefix.end)?;
            let (offsets, location) = self.find_append_in_log(&span, time_ms)?;
            let [start, end] = [offsets.start, offsets.end]
                .map(|bound| bound.clamp(span.offsets.start, span.offsets.end) + span.shift);
            if start < end {
                return Ok((start..end, location));
            }
            offset = end;
        }
        Ok((offset..offset, None))
    }

    /// The result has the log's own offsets, and can lie past the end of `span`.
    fn find_append_in_log(
        &self,
        span: &Span,
        time_ms: i64,
    ) -> Result<(Range<i64>, Option<AppendLocation>), ReadError> {
        let log = self.get_log(span.log_id).ok_or(ReadError::Unavailable)?;
        let state = log.get_state();
        let offset = state.chunks.skip_offsets(&span.offsets, |s| s.max_append_time_ms < time_ms);
        if offset >= span.offsets.end {
            return Ok((offset..offset, None));
        }
        Ok(match self.find_chunk_part(log, &state, offset).ok_or(ReadError::Unavailable)? {
            ChunkPart::Evicted(chunk) => {
                let location = Location::from_chunk(chunk, span.shift, span.log_id);
                (offset..chunk.end_offset, Some((location, chunk.max_append_time_ms)))
            }
            ChunkPart::Cached(batches, end_offset) => {
                let index = batches.partition_point(|cached| cached.append_time_ms < time_ms);
                batches.get(index).map_or((end_offset..end_offset, None), |cached| {
                    let location = Location::Cached(vec![shift_batch(&cached.batch, span.shift)]);
                    let offsets = cached.batch.base_offset..cached.batch.get_end_offset();
                    (offsets, Some((location, cached.append_time_ms)))
                })
            }
        })
    }

    /// For the chunk or cached batch that holds `offset` of `prefix`, and has `max_timestamp`.
    fn may_hold_postdated_record(
        &self,
        source: &LogSource,
        prefix: &Prefix,
        offset: i64,
        max_timestamp: i64,
    ) -> Result<bool, ReadError> {
        let Span { log_id, offsets, .. } =
            self.find_span(source, prefix, None, offset..prefix.end)?;
        let log = self.get_log(log_id).ok_or(ReadError::Unavailable)?;
        let state = log.get_state();
        Ok(
            match self.find_chunk_part(log, &state, offsets.start).ok_or(ReadError::Unavailable)? {
                ChunkPart::Cached(batches, _) => {
                    is_postdated(max_timestamp, batches[0].append_time_ms)
                }
                ChunkPart::Evicted(chunk) => {
                    // The chunk's first append follows the last one of its predecessor.
                    let previous = state.chunks.find_chunk(chunk.base_offset - 1);
                    log.may_have_postdated_records(&(offsets.start..chunk.end_offset))
                        && previous
                            .is_none_or(|c| is_postdated(max_timestamp, c.max_append_time_ms))
                }
            },
        )
    }

    /// Whether the first record at or after a timestamp of `prefix` can be a postdated one.
    pub fn may_resolve_to_postdated_record(
        &self,
        source: &LogSource,
        prefix: &Prefix,
    ) -> Result<bool, ReadError> {
        let may_find_postdated = |timestamp| {
            let mut offset = prefix.start;
            for _ in 0..MAX_TIGHTENING_STEP_COUNT {
                let candidate = self.find_timestamp_candidate(source, prefix, offset, timestamp)?;
                let Some((offsets, location)) = candidate else { return Ok(false) };
                let Some((_, max_timestamp)) = location.get_summary() else { break };
                if self.may_hold_postdated_record(source, prefix, offsets.start, max_timestamp)? {
                    break;
                }
                if location.has_max_timestamp_in(&offsets) {
                    return Ok(false);
                }
                offset = offsets.end;
            }
            Ok(true)
        };
        // The end is looked up from the start.
        let end_timestamp = prefix.end_timestamp.max(prefix.start_timestamp);
        Ok(prefix.start_timestamp.map_or(Ok(false), may_find_postdated)?
            || prefix.end_timestamp.and(end_timestamp).map_or(Ok(false), may_find_postdated)?)
    }
}
