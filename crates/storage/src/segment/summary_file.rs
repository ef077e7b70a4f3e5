//! The optional file beside a segment with the summaries that its flush left out. It is neither
//! synced nor replicated: a search builds what is missing, damaged or outdated.

use std::io;

use bytes::{BufMut, Bytes};
use forklog_env::allocate_aligned;
use serde::de::DeserializeOwned;

use super::builder::split_into_blocks;
use super::directory::SegmentDirectory;
use super::file::SegmentFile;
use super::index::Extent;
use super::summary::{BlockSummary, MIN_SUMMARIZED_LENGTH, count_batch_bytes};
use super::{ChunkBatch, ChunkId, ReadClass, SegmentError, SegmentId};
use crate::files::{CREATE_DIRECT, allow_not_found, write_in_pieces};
use crate::format::{Format, HEADER_LENGTH, PAGE_SIZE, serialize_value};
use crate::scheduler::Requester;

/// An entry of the table takes at most 20 bytes, so the first read always includes the table.
const MAX_CHUNK_COUNT: usize = 1024;
const FIRST_READ_LENGTH: usize = 64 << 10;
/// Bounds the decompression of a block, as a multiple of its length.
const MAX_EXPANSION_FACTOR: usize = 64;

/// By block index. The extent identifies the content that was summarized; its position is 0.
pub(super) type ChunkSummaries = Vec<Option<(Extent, BlockSummary)>>;
/// The ordinal of each chunk, and its [`ChunkSummaries`] relative to the end of the table.
type Table = Vec<(u32, Extent)>;

fn summarize_block(batches: &[ChunkBatch]) -> Option<(Extent, BlockSummary)> {
    let mut block = Vec::with_capacity(count_batch_bytes(batches));
    batches.iter().for_each(|entry| entry.batch.encode(&mut block));
    summarize_block_content(block.into())
}

pub(super) fn summarize_block_content(block: Bytes) -> Option<(Extent, BlockSummary)> {
    let (extent, mut remaining_bytes) =
        (Extent::new(0, &block), MAX_EXPANSION_FACTOR * block.len());
    Some((extent, BlockSummary::from_block(block, &mut remaining_bytes).ok()?))
}

/// Returns the content of the summary file for the segment of `chunks`, if it needs one. Awaits
/// `admit_block` with the length of each block that it decodes. Call it on `Pool::Fork`.
pub async fn build_summary_file<F: Future<Output = ()>>(
    chunks: &[Vec<ChunkBatch>],
    admit_block: impl Fn(usize) -> F,
) -> Option<Bytes> {
    let (mut table, mut payload) = (Table::new(), Vec::new());
    for (ordinal, chunk) in (0..).zip(chunks) {
        let blocks = split_into_blocks(chunk);
        let blocks =
            Vec::from_iter(blocks.map(|block| (!BlockSummary::is_cheap(block)).then_some(block)));
        let byte_count: usize = blocks.iter().flatten().copied().map(count_batch_bytes).sum();
        if byte_count < MIN_SUMMARIZED_LENGTH || table.len() == MAX_CHUNK_COUNT {
            continue;
        }
        let mut summaries = ChunkSummaries::new();
        for block in blocks {
            admit_block(block.map_or(0, count_batch_bytes)).await;
            summaries.push(block.and_then(summarize_block));
        }
        let bytes = serialize_value(&summaries);
        table.push((ordinal, Extent::new(payload.len() as u64, &bytes)));
        payload.extend(bytes);
    }
    if table.is_empty() {
        return None;
    }
    let content =
        [&Format::SUMMARY.encode_header()[..], &serialize_value(&table), &payload].concat();
    let length = content.len().next_multiple_of(PAGE_SIZE);
    let mut pages = allocate_aligned(length);
    pages.put_slice(&content);
    pages.resize(length, 0);
    Some(pages.freeze())
}

pub(super) async fn write_file(
    directory: &SegmentDirectory,
    id: SegmentId,
    content: Bytes,
) -> Result<(), SegmentError> {
    let _permit = directory.scheduler.acquire_permit(Requester::Repair).await?;
    let file =
        directory.environment.disk.open(&directory.get_summary_path(id), CREATE_DIRECT).await?;
    let result = write_in_pieces(&*file, 0, content).await;
    // A removal deletes the segment first, so either it sees this file or this sees the removal.
    if result.is_err() || directory.open_file(&directory.get_segment_path(id)).await.is_err() {
        remove_file(directory, id).await?;
    }
    Ok(result?)
}

pub(super) async fn remove_file(directory: &SegmentDirectory, id: SegmentId) -> io::Result<()> {
    let result = directory.environment.disk.remove_file(&directory.get_summary_path(id)).await;
    allow_not_found(result).map(drop)
}

fn decode_prefix<T: DeserializeOwned>(bytes: &[u8]) -> Result<(T, &[u8]), SegmentError> {
    postcard::take_from_bytes(bytes)
        .map_err(|error| SegmentError::Corrupt(format!("malformed summary file: {error}")))
}

/// The table needs no checksum: a damaged entry matches neither its summaries nor their blocks.
pub(super) async fn read_chunk_summaries(
    directory: &SegmentDirectory,
    class: ReadClass,
    ChunkId { segment_id: id, ordinal }: ChunkId,
) -> Result<ChunkSummaries, SegmentError> {
    let file = directory.open_file(&directory.get_summary_path(id)).await?;
    let requester = Requester::Reader(class);
    let file = SegmentFile { directory, requester, id, file, blob_map: None, reader: None };
    let prefix = file.read_range(0, FIRST_READ_LENGTH).await?;
    Format::SUMMARY.check_header(&prefix)?;
    let (table, payload) = decode_prefix::<Table>(&prefix[HEADER_LENGTH..])?;
    let Some(&(_, extent)) = table.iter().find(|entry| entry.0 == ordinal) else {
        return Ok(Vec::new());
    };
    let bytes = match payload.get(extent.position as usize..extent.get_end() as usize) {
        Some(bytes) => prefix.slice_ref(bytes),
        None => {
            let position = (prefix.len() - payload.len()) as u64 + extent.position;
            file.read_range(position, extent.length as usize).await?
        }
    };
    extent.check_content(id, &bytes)?;
    Ok(decode_prefix(&bytes)?.0)
}
