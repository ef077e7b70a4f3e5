//! Finds the offsets that a search must read, from the summaries of blocks.

use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};

use forklog_cluster::Result;
use forklog_cluster::protocol::ChunkAddress;
use forklog_storage::BlockQuery;
use futures::{StreamExt, stream};
use tokio::time::Instant;

use crate::partition_reader::PartitionReader;
use crate::shard_access::Span;

/// A chunk is summarized in parts of about this size, which bounds the work of one step.
const PART_BYTES: u32 = 1 << 20;
const CONCURRENT_PARTS: usize = 8;
/// Each takes a blocking thread of idle priority. See `journal/decisions/key-filters.md`.
const CONCURRENT_CHUNKS: usize = 4;
/// The candidates in a span, and the span's end offset.
type SpanSelection = (Vec<Range<i64>>, i64);

pub struct Selection {
    /// The ascending ranges below `examined_end` that may have a record for the query.
    pub candidates: Vec<Range<i64>>,
    pub examined_end: i64,
    /// Of the blocks that had no summary.
    pub read_bytes: usize,
}

/// A span, and the stored offsets of the part of its chunk that holds it.
type Part = (Span, Range<i64>);

/// Splits a span at the bounds of its chunk's parts.
fn split_span((offsets, sealed): Span) -> Vec<Part> {
    let Some((ChunkAddress { chunk, .. }, shift)) = sealed else {
        return vec![((offsets, None), 0..0)];
    };
    let part_count = chunk.byte_count.div_ceil(PART_BYTES).max(1);
    let length = ((chunk.end_offset - chunk.base_offset) as u64).div_ceil(part_count.into());
    let create_part = |base_offset: i64| {
        let end_offset = (base_offset + length as i64).min(chunk.end_offset);
        let held_offsets =
            (base_offset + shift).max(offsets.start)..(end_offset + shift).min(offsets.end);
        ((held_offsets, sealed), base_offset..end_offset)
    };
    let parts = (chunk.base_offset..chunk.end_offset).step_by(length as usize).map(create_part);
    parts.filter(|((offsets, _), _)| !offsets.is_empty()).collect()
}

/// Shifts the stored offsets of `blocks`, and restricts them to `offsets`.
fn clip_blocks(blocks: Vec<Range<i64>>, shift: i64, offsets: &Range<i64>) -> Vec<Range<i64>> {
    let clip_block = |block: Range<i64>| {
        (block.start + shift).max(offsets.start)..(block.end + shift).min(offsets.end)
    };
    blocks.into_iter().map(clip_block).filter(|range| !range.is_empty()).collect()
}

impl Selection {
    fn add_span(&mut self, (ranges, end_offset): SpanSelection) {
        self.examined_end = end_offset;
        for range in ranges {
            match self.candidates.last_mut() {
                Some(last) if last.end == range.start => last.end = range.end,
                _ => self.candidates.push(range),
            }
        }
    }
}

impl PartitionReader<'_> {
    /// Returns `None` if the span's chunk lacks stored summaries.
    async fn select_in_summarized_span(
        &self,
        (offsets, sealed): Span,
        query: &BlockQuery,
        read_bytes: &AtomicUsize,
    ) -> Result<Option<SpanSelection>> {
        let Some((chunk, shift)) = sealed else { return Ok(None) };
        let (reader, source) = self.logs.open_chunk(self.get_read_class(), chunk);
        let blocks = reader.select_summarized_blocks(&*source, query, read_bytes).await;
        let blocks = self.check_chunk_read(chunk, blocks).await?;
        Ok(blocks.map(|blocks| (clip_blocks(blocks, shift, &offsets), offsets.end)))
    }

    async fn select_in_span(
        &self,
        ((offsets, sealed), part): Part,
        query: &BlockQuery,
        read_bytes: &AtomicUsize,
    ) -> Result<SpanSelection> {
        let Some((chunk, shift)) = sealed else { return Ok((vec![offsets.clone()], offsets.end)) };
        let (reader, source) = self.logs.open_chunk(self.get_read_class(), chunk);
        let blocks = reader.select_blocks(&*source, part, query, read_bytes).await;
        let blocks = self.check_chunk_read(chunk, blocks).await?;
        Ok((clip_blocks(blocks, shift, &offsets), offsets.end))
    }

    /// Examines a non-empty first part of `offsets`. It ends soon after it has had to read a part.
    pub async fn select_candidates(
        &self,
        offsets: Range<i64>,
        query: &BlockQuery,
        deadline: Instant,
    ) -> Result<Selection> {
        let read_bytes = AtomicUsize::new(0);
        let examined_end = offsets.start;
        let spans = self
            .logs
            .query_shard(&self.address, |access, log| access.list_spans(log, offsets))
            .await?;
        let spans = self.expand_spans(spans).await?;
        let mut selection = Selection { candidates: Vec::new(), examined_end, read_bytes: 0 };
        let get_read_bytes = || read_bytes.load(Ordering::Relaxed);

        let mut summarized_count = 0;
        let mut results = stream::iter(spans.clone())
            .map(|span| self.select_in_summarized_span(span, query, &read_bytes))
            .buffered(CONCURRENT_CHUNKS);
        let is_step_over = || Instant::now() >= deadline || get_read_bytes() >= PART_BYTES as usize;
        while let Some(result) = results.next().await.transpose()?.flatten() {
            selection.add_span(result);
            summarized_count += 1;
            if is_step_over() {
                return Ok(Selection { read_bytes: get_read_bytes(), ..selection });
            }
        }
        // Its unfinished reads hold permits of the I/O scheduler.
        drop(results);

        let earlier_bytes = get_read_bytes();
        let parts = spans.into_iter().skip(summarized_count).flat_map(split_span);
        let mut results = stream::iter(parts.take_while(|_| get_read_bytes() == earlier_bytes))
            .map(|span| self.select_in_span(span, query, &read_bytes))
            .buffered(CONCURRENT_PARTS);
        while let Some(result) = results.next().await {
            selection.add_span(result?);
            if Instant::now() >= deadline {
                break;
            }
        }
        Ok(Selection { read_bytes: get_read_bytes(), ..selection })
    }
}
