//! Entries whose blocks have their batches merged. A merged block has the offsets and records of its
//! source, so the chunk's index and summaries stay valid. Only its length and checksum differ, and a
//! table at the start of the entry has those.

use std::ops::Range;
use std::sync::Arc;

use bytes::{BufMut, Bytes};
use forklog_kafka::records::{Compression, merge_batches};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::format::get_digest_seed;
use super::store::EntryStore;
use crate::format::{compute_checksum, read_u32};
use crate::segment::MIN_UNCOPIED_BLOCK_LENGTH;
use crate::{ChunkKey, SegmentError, VerifiedBlock};

/// Up to this length, an entry is one piece without padding, and is read whole. A longer one has a
/// piece for the table and for each block.
const MAX_PACKED_LENGTH: usize = 256 << 10;
const DIGEST_LENGTH: usize = 8;
/// A block's length and checksum.
const ROW_LENGTH: usize = 8;

/// How the cache holds the batches of a chunk.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum BatchForm {
    Original,
    /// With the argument of [`merge_batches`].
    Merged(Option<Compression>),
}

impl BatchForm {
    pub fn derive_key(self, origin_key: ChunkKey) -> ChunkKey {
        match self {
            Self::Original => origin_key,
            Self::Merged(codec) => {
                ChunkKey::from_identity(&(origin_key, codec.map(|codec| codec as u8)))
            }
        }
    }

    pub async fn convert_blocks(self, blocks: &mut [VerifiedBlock]) {
        let Self::Merged(codec) = self else { return };
        for VerifiedBlock(block) in blocks {
            *block = merge_batches(block, codec);
            tokio::task::yield_now().await;
        }
    }
}

/// Encodes and reads one entry.
#[derive(Clone, Copy)]
pub(super) struct MergedEntry {
    seed: u64,
    block_count: usize,
}

struct BlockTable(Bytes);

impl BlockTable {
    fn iter_lengths(&self) -> impl Iterator<Item = usize> {
        self.0.chunks_exact(ROW_LENGTH).map(|row| read_u32(row, 0) as usize)
    }

    fn verify_block(
        &self,
        block_index: usize,
        bytes: Bytes,
    ) -> Result<VerifiedBlock, SegmentError> {
        let row = &self.0[block_index * ROW_LENGTH..];
        if (bytes.len(), compute_checksum(&bytes)) != (read_u32(row, 0) as usize, read_u32(row, 4))
        {
            return Err(SegmentError::Corrupt("a merged block has an invalid checksum".into()));
        }
        Ok(VerifiedBlock(bytes))
    }
}

impl MergedEntry {
    /// `part` is the range of its blocks in the chunk.
    pub fn new(chunk_key: ChunkKey, part: &Range<usize>) -> Self {
        Self { seed: get_digest_seed(chunk_key) ^ part.start as u64, block_count: part.len() }
    }

    fn get_table_length(self) -> usize {
        DIGEST_LENGTH + self.block_count * ROW_LENGTH
    }

    pub fn encode_pieces(self, blocks: &[VerifiedBlock]) -> Arc<[Bytes]> {
        let mut rows = Vec::new();
        for VerifiedBlock(block) in blocks {
            rows.put_u32_le(block.len() as u32);
            rows.put_u32_le(compute_checksum(block));
        }
        let table = [&xxh3_64_with_seed(&rows, self.seed).to_le_bytes(), &rows[..]].concat();
        let blocks = blocks.iter().map(|block| block.0.clone());
        let pieces: Arc<[Bytes]> = std::iter::once(table.into()).chain(blocks).collect();
        let is_packed = pieces.iter().map(Bytes::len).sum::<usize>() <= MAX_PACKED_LENGTH;
        if is_packed { [pieces.concat().into()].into() } else { pieces }
    }

    fn decode_table(self, bytes: &Bytes) -> Result<BlockTable, SegmentError> {
        let is_valid =
            |rows: &&[u8]| bytes.starts_with(&xxh3_64_with_seed(rows, self.seed).to_le_bytes());
        match bytes.get(DIGEST_LENGTH..self.get_table_length()).filter(is_valid) {
            Some(rows) => Ok(BlockTable(bytes.slice_ref(rows))),
            None => {
                Err(SegmentError::Corrupt("a table of merged blocks has an invalid digest".into()))
            }
        }
    }

    /// Returns the blocks of an entry of one piece, except for the first `skipped_count`.
    pub fn unpack_blocks(
        self,
        bytes: &Bytes,
        skipped_count: usize,
    ) -> Result<Vec<VerifiedBlock>, SegmentError> {
        let table = self.decode_table(bytes)?;
        let mut content = bytes.slice(self.get_table_length()..);
        let blocks = table.iter_lengths().map(|length| content.split_to(length.min(content.len())));
        let verify_block = |(block_index, block): (usize, Bytes)| {
            // A cached block must not keep the whole entry in memory. The reader copies the short ones.
            let is_copied = self.block_count > 1 && block.len() >= MIN_UNCOPIED_BLOCK_LENGTH;
            table.verify_block(
                block_index,
                if is_copied { Bytes::copy_from_slice(&block) } else { block },
            )
        };
        blocks.enumerate().skip(skipped_count).map(verify_block).collect()
    }

    /// Returns at least the blocks `range` of the entry, from the result of [`Self::encode_pieces`].
    pub fn select_blocks(
        self,
        pieces: &[Bytes],
        range: Range<usize>,
    ) -> Result<Vec<VerifiedBlock>, SegmentError> {
        match pieces {
            [packed] => self.unpack_blocks(packed, range.start),
            _ => Ok(pieces[1..][range].iter().cloned().map(VerifiedBlock).collect()),
        }
    }

    /// Like [`Self::select_blocks`], from `store`. Returns `None` if that lacks the entry.
    pub async fn read_blocks(
        self,
        store: &EntryStore,
        key: u64,
        range: Range<usize>,
    ) -> Option<Result<Vec<VerifiedBlock>, SegmentError>> {
        if store.get_entry_length(key)? <= MAX_PACKED_LENGTH {
            return Some(self.unpack_blocks(&store.read_entry(key).await?, range.start));
        }
        let mut lengths = vec![self.get_table_length()];
        let read_table = async {
            let pieces = store.read_pieces(key, &lengths, 0).await;
            pieces.map(|pieces| Bytes::copy_from_slice(&pieces[0])).ok_or(())
        };
        let table = store.block_tables.get_or_insert_async(&key, read_table).await.ok()?;
        let table = match self.decode_table(&table) {
            Ok(table) => table,
            Err(error) => return Some(Err(error)),
        };
        lengths.extend(table.iter_lengths().take(range.end));
        let pieces = store.read_pieces(key, &lengths, 1 + range.start).await?;
        Some(range.zip(pieces).map(|(index, piece)| table.verify_block(index, piece)).collect())
    }
}
