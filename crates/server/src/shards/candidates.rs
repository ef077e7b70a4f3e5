//! Finds the offsets that a search must read, from the summaries of blocks.

use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};

use forklog_core::shard::{Chunk, Location, LogSource, ReadError, Shard};
use forklog_storage::BlockQuery;
use futures::{StreamExt, stream};
use tokio::time::Instant;

use super::{LogReader, ShardMachine};
use crate::error::Result;

/// It bounds one call on the replication thread.
const MAX_SPAN_COUNT: usize = 128;
/// A chunk is summarized in parts of about this size, which bounds the work of one step.
const PART_BYTES: u32 = 1 << 20;
const CONCURRENT_PARTS: usize = 8;

/// Consecutive offsets and, if they are sealed, their chunk and the shift of its offsets.
type Span = (Range<i64>, Option<(Chunk, i64)>);

pub(crate) struct Selection {
    /// The ascending ranges below `examined_end` that may have a record for the query.
    pub candidates: Vec<Range<i64>>,
    pub examined_end: i64,
    /// Of the blocks that had no summary.
    pub read_bytes: usize,
}

/// Lists spans from the start of `offsets`, up to the first that is in memory.
fn list_spans(
    shard: &Shard,
    source: &LogSource,
    mut offsets: Range<i64>,
) -> Result<Vec<Span>, ReadError> {
    let mut spans = Vec::new();
    while !offsets.is_empty() && spans.len() < MAX_SPAN_COUNT {
        let (location, log_end) = shard.locate_batches(source, offsets.start, 0)?;
        let (end_offset, chunk) = match location {
            Location::Sealed { chunk, shift } => (chunk.end_offset, Some((chunk, shift))),
            // All later records of that log are in memory too.
            Location::Cached(_) => (log_end, None),
        };
        let end_offset = end_offset.min(log_end).min(offsets.end);
        spans.push((std::mem::replace(&mut offsets.start, end_offset)..end_offset, chunk));
        if chunk.is_none() {
            break;
        }
    }
    Ok(spans)
}

/// Splits a span at the bounds of its chunk's parts, and narrows the chunk to each part.
fn split_span((offsets, sealed): Span) -> Vec<Span> {
    let Some((chunk, shift)) = sealed else { return vec![(offsets, None)] };
    let part_count = chunk.byte_count.div_ceil(PART_BYTES).max(1);
    let length = ((chunk.end_offset - chunk.base_offset) as u64).div_ceil(part_count.into());
    let create_part = |base_offset: i64| {
        let end_offset = (base_offset + length as i64).min(chunk.end_offset);
        let part = Chunk { base_offset, end_offset, ..chunk };
        (base_offset.max(offsets.start)..end_offset.min(offsets.end), Some((part, shift)))
    };
    let parts = (chunk.base_offset..chunk.end_offset).step_by(length as usize).map(create_part);
    parts.filter(|(offsets, _)| !offsets.is_empty()).collect()
}

impl LogReader<'_> {
    async fn select_in_span(
        &self,
        (offsets, sealed): Span,
        query: &BlockQuery,
        read_bytes: &AtomicUsize,
    ) -> Result<(Vec<Range<i64>>, i64)> {
        let Some((part, shift)) = sealed else { return Ok((vec![offsets.clone()], offsets.end)) };
        let (chunk_id, stored) =
            (self.get_chunk_id(&part), part.base_offset - shift..part.end_offset - shift);
        let blocks = self
            .node
            .segments
            .select_blocks(self.get_read_class(), chunk_id, stored, query, read_bytes)
            .await;
        let blocks =
            blocks.map_err(|error| self.node.report_segment_error(chunk_id.segment_id, error))?;
        let clip = |block: Range<i64>| {
            (block.start + shift).max(offsets.start)..(block.end + shift).min(offsets.end)
        };
        Ok((blocks.into_iter().map(clip).filter(|range| !range.is_empty()).collect(), offsets.end))
    }

    /// Examines a non-empty first part of `offsets`. It ends soon after it has had to read a block.
    pub async fn select_candidates(
        &self,
        offsets: Range<i64>,
        query: &BlockQuery,
        deadline: Instant,
    ) -> Result<Selection> {
        let read_bytes = AtomicUsize::new(0);
        let (source, mut examined_end) = (self.source.clone(), offsets.start);
        let list = move |machine: &mut ShardMachine| list_spans(&machine.shard, &source, offsets);
        let spans =
            self.node.access_shard(self.class.get_priority(), self.shard_id, list).await??;
        let mut selections = stream::iter(
            spans
                .into_iter()
                .flat_map(split_span)
                .take_while(|_| read_bytes.load(Ordering::Relaxed) == 0),
        )
        .map(|span| self.select_in_span(span, query, &read_bytes))
        .buffered(CONCURRENT_PARTS);
        let mut candidates = Vec::<Range<i64>>::new();
        while let Some(selection) = selections.next().await {
            let ranges;
            (ranges, examined_end) = selection?;
            for range in ranges {
                match candidates.last_mut() {
                    Some(last) if last.end == range.start => last.end = range.end,
                    _ => candidates.push(range),
                }
            }
            if Instant::now() >= deadline {
                break;
            }
        }
        Ok(Selection { candidates, examined_end, read_bytes: read_bytes.load(Ordering::Relaxed) })
    }
}
