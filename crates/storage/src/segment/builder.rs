//! Encodes chunks as a segment. Its logical bytes depend only on the chunks.

use std::sync::Arc;

use bytes::Bytes;
use forklog_env::HashMap;

use super::blob_map::BlobMap;
use super::index::{BlockIndex, ChunkIndex, Extent, GroupEntry, Root, build_groups};
use super::output::SegmentOutput;
use super::summary::{BlockSummary, count_batch_bytes};
use super::{AppendMark, ChunkBatch, SegmentError, SegmentId, VerifiedBlock};
use crate::blob::{Blob, StoredBlob};
use crate::format::serialize_value;

/// Only a block of one batch is longer.
pub const MAX_BLOCK_LENGTH: usize = 128 << 10;
const MARK_INTERVAL_MS: u64 = 4000;

/// Two live `Bytes` with the same address and length are the same immutable bytes.
fn get_identity(bytes: &Bytes) -> (usize, usize) {
    (bytes.as_ptr().addr(), bytes.len())
}

/// Writes a block, except for its batches that are in `blobs`.
async fn write_block(
    output: &mut SegmentOutput<'_>,
    blob_map: &mut BlobMap,
    blobs: &HashMap<(usize, usize), &Blob>,
    batches: &[ChunkBatch],
    mut block_bytes: &[u8],
) -> Result<(), SegmentError> {
    for ChunkBatch { batch, .. } in batches {
        let encoded_batch;
        (encoded_batch, block_bytes) = block_bytes.split_at(batch.bytes.len());
        if let Some(blob) = blobs.get(&get_identity(&batch.bytes))
            && let Some(StoredBlob { location, file, .. }) = blob.transfer_to_segment().await
        {
            blob_map.push_blob(output.get_position(), *location, encoded_batch);
            if !output.blob_files.0.iter().any(|known| Arc::ptr_eq(known, file)) {
                output.blob_files.0.push(file.clone());
            }
        } else {
            output.append_bytes(encoded_batch).await?;
        }
    }
    Ok(())
}

impl ChunkIndex {
    /// Encodes `batches` into `block_bytes`, and indexes them as a block at `position`.
    fn add_block(&mut self, position: u64, batches: &[ChunkBatch], block_bytes: &mut Vec<u8>) {
        block_bytes.clear();
        let mut max_timestamp = i64::MIN;
        for ChunkBatch { batch, .. } in batches {
            batch.encode(block_bytes);
            max_timestamp = max_timestamp.max(batch.get_max_timestamp());
        }
        self.blocks.push(BlockIndex {
            extent: Extent::new(position, block_bytes),
            base_offset: batches[0].batch.base_offset,
            end_offset: batches[batches.len() - 1].batch.get_end_offset(),
            max_timestamp,
            summary: BlockSummary::create_if_cheap(batches, block_bytes.len()).map(Box::new),
        });
        self.marks.extend(build_marks(batches));
    }
}

/// Encodes consecutive batches as a chunk outside any segment.
pub fn encode_chunk(chunk: &[ChunkBatch]) -> (ChunkIndex, Vec<VerifiedBlock>) {
    let (mut index, mut blocks, mut position) = (ChunkIndex::default(), Vec::new(), 0);
    for batches in split_into_blocks(chunk) {
        let mut block_bytes = Vec::with_capacity(count_batch_bytes(batches));
        index.add_block(position, batches, &mut block_bytes);
        position += block_bytes.len() as u64;
        blocks.push(VerifiedBlock(block_bytes.into()));
    }
    (index, blocks)
}

pub(super) async fn write_chunks(
    output: &mut SegmentOutput<'_>,
    id: SegmentId,
    chunks: &[Vec<ChunkBatch>],
    blobs: &[Blob],
) -> Result<Root, SegmentError> {
    let blobs = HashMap::from_iter(blobs.iter().map(|blob| (get_identity(&blob.bytes), blob)));
    let mut blob_map = BlobMap::default();
    let mut chunk_indexes = Vec::with_capacity(chunks.len());
    let mut block_bytes = Vec::with_capacity(MAX_BLOCK_LENGTH);
    for chunk in chunks {
        let mut index = ChunkIndex::default();
        for batches in split_into_blocks(chunk) {
            let position = blob_map.get_logical_end(output.get_position());
            index.add_block(position, batches, &mut block_bytes);
            write_block(output, &mut blob_map, &blobs, batches, &block_bytes).await?;
        }
        chunk_indexes.push(serialize_value(&index));
    }
    let mut groups = Vec::new();
    for (first_ordinal, bytes) in build_groups(&chunk_indexes) {
        let extent = Extent::new(blob_map.get_logical_end(output.get_position()), &bytes);
        groups.push(GroupEntry { first_ordinal, extent });
        output.append_bytes(&bytes).await?;
    }
    let mut root = Root { id, chunk_count: chunks.len() as u32, groups, blob_map: None };
    if !blob_map.is_empty() {
        let bytes = serialize_value(&blob_map);
        root.blob_map = Some(Extent::new(output.get_position(), &bytes));
        output.append_bytes(&bytes).await?;
    }
    Ok(root)
}

pub(super) fn split_into_blocks(mut batches: &[ChunkBatch]) -> impl Iterator<Item = &[ChunkBatch]> {
    std::iter::from_fn(move || batches.split_off(..count_block_batches(batches)))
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
