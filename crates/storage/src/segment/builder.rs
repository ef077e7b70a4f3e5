//! Encodes chunks as a segment. The file depends only on the input.

use super::index::{BlockIndex, ChunkIndex, Extent, GroupEntry, Root, build_groups};
use super::output::SegmentOutput;
use super::{AppendMark, ChunkBatch, SegmentError, SegmentId};
use crate::format::serialize_value;

/// Only a block of one batch is longer.
const MAX_BLOCK_LENGTH: usize = 128 << 10;
const MARK_INTERVAL_MS: u64 = 4000;

pub(super) async fn write_chunks(
    output: &mut SegmentOutput<'_>,
    id: SegmentId,
    chunks: &[Vec<ChunkBatch>],
) -> Result<Root, SegmentError> {
    let mut chunk_indexes = Vec::with_capacity(chunks.len());
    let mut block_bytes = Vec::with_capacity(MAX_BLOCK_LENGTH);
    for chunk in chunks {
        let mut index = ChunkIndex::default();
        let mut remainder = &chunk[..];
        while !remainder.is_empty() {
            let batches;
            (batches, remainder) = remainder.split_at(count_block_batches(remainder));
            block_bytes.clear();
            let mut max_timestamp = i64::MIN;
            for ChunkBatch { batch, .. } in batches {
                batch.encode(&mut block_bytes);
                max_timestamp = max_timestamp.max(batch.get_max_timestamp());
            }
            index.blocks.push(BlockIndex {
                extent: Extent::new(output.get_position(), &block_bytes),
                base_offset: batches[0].batch.base_offset,
                end_offset: batches[batches.len() - 1].batch.get_end_offset(),
                max_timestamp,
            });
            index.marks.extend(build_marks(batches));
            output.append_bytes(&block_bytes).await?;
        }
        chunk_indexes.push(serialize_value(&index));
    }
    let mut groups = Vec::new();
    for (first_ordinal, bytes) in build_groups(&chunk_indexes) {
        groups
            .push(GroupEntry { first_ordinal, extent: Extent::new(output.get_position(), &bytes) });
        output.append_bytes(&bytes).await?;
    }
    Ok(Root { id, chunk_count: chunks.len() as u32, groups })
}

fn count_block_batches(batches: &[ChunkBatch]) -> usize {
    let mut length = 0;
    let fitting_batches = batches.iter().take_while(|ChunkBatch { batch, .. }| {
        length += batch.bytes.len();
        length <= MAX_BLOCK_LENGTH
    });
    fitting_batches.count().max(1)
}

fn build_marks(block: &[ChunkBatch]) -> Vec<AppendMark> {
    let mut marks: Vec<AppendMark> = Vec::new();
    let mut mark_start_time_ms = 0;
    for ChunkBatch { batch, append_time_ms } in block {
        let (end_offset, byte_count) = (batch.get_end_offset(), batch.bytes.len() as u64);
        match marks.last_mut() {
            Some(mark) if append_time_ms.abs_diff(mark_start_time_ms) < MARK_INTERVAL_MS => {
                mark.end_offset = end_offset;
                mark.max_append_time_ms = mark.max_append_time_ms.max(*append_time_ms);
                mark.byte_count += byte_count;
            }
            _ => {
                mark_start_time_ms = *append_time_ms;
                marks.push(AppendMark {
                    end_offset,
                    max_append_time_ms: *append_time_ms,
                    byte_count,
                });
            }
        }
    }
    marks
}
