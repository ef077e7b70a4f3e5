//! How a chunk is divided into cache entries, and the table that lists the entries of a file.

use std::collections::BTreeSet;
use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::merged::{BatchForm, MergedEntry};
use crate::format::{Format, PAGE_SIZE};
use crate::{ChunkIndex, ChunkKey, MAX_BLOCK_LENGTH, SegmentError, SharedIndex, VerifiedBlock};

/// Only a part of one block is longer.
pub(super) const MAX_PART_LENGTH: usize = 1 << 20;
const TABLE_RECORD_LENGTH: usize = 24;

fn get_digest(chunk_key: ChunkKey) -> u128 {
    match chunk_key {
        ChunkKey::Content(digest) => digest,
        ChunkKey::Local(id) => panic!("{id:?} does not identify its content"),
    }
}

pub(super) fn get_digest_seed(chunk_key: ChunkKey) -> u64 {
    (get_digest(chunk_key) >> 64) as u64
}

/// Returns the key of the part that starts with `first_block`, or of the head. A collision is
/// detected like corruption.
pub(super) fn get_entry_key(chunk_key: ChunkKey, first_block: Option<usize>) -> u64 {
    let seed = first_block.map_or(0, |block_index| block_index as u64 + 1);
    xxh3_64_with_seed(&get_digest(chunk_key).to_le_bytes(), seed)
}

/// Returns the block ranges that are fetched and stored together.
pub(super) fn iter_parts(index: &ChunkIndex) -> impl Iterator<Item = Range<usize>> {
    let mut remaining = usize::from(Head::has_block(index))..index.blocks.len();
    std::iter::from_fn(move || {
        let part = (!remaining.is_empty())
            .then(|| index.limit_block_range(remaining.clone(), MAX_PART_LENGTH))?;
        remaining.start = part.end;
        Some(part)
    })
}

/// The entry with a chunk's index. A short chunk has no other, and so takes one disk read.
pub(super) struct Head {
    pub index: SharedIndex,
    pub block: Option<VerifiedBlock>,
}

impl Head {
    pub fn has_block(index: &ChunkIndex) -> bool {
        matches!(&index.blocks[..], [block] if block.get_length() <= MAX_BLOCK_LENGTH)
    }

    pub fn encode(self, chunk_key: ChunkKey, form: BatchForm) -> Bytes {
        let encode_block = |block: VerifiedBlock| match form {
            BatchForm::Original => block.0,
            BatchForm::Merged(_) => {
                MergedEntry::new(chunk_key, &(0..1)).encode_pieces(&[block])[0].clone()
            }
        };
        let (index, block) =
            (self.index.encode(), self.block.map(encode_block).unwrap_or_default());
        let digest = xxh3_64_with_seed(&index, get_digest_seed(chunk_key));
        [&digest.to_le_bytes()[..], &(index.len() as u32).to_le_bytes(), &index, &block]
            .concat()
            .into()
    }

    pub fn decode(
        chunk_key: ChunkKey,
        form: BatchForm,
        mut bytes: Bytes,
    ) -> Result<Self, SegmentError> {
        let (digest, index_length) = (bytes.try_get_u64_le(), bytes.try_get_u32_le());
        let index = bytes.split_to((index_length.unwrap_or(0) as usize).min(bytes.len()));
        if digest != Ok(xxh3_64_with_seed(&index, get_digest_seed(chunk_key))) {
            return Err(SegmentError::Corrupt("a cached index has an invalid digest".into()));
        }
        let index = ChunkIndex::decode(&index)?;
        let block = Self::has_block(&index).then(|| match form {
            BatchForm::Original => index.blocks[0].verify_content(bytes),
            BatchForm::Merged(_) => {
                Ok(MergedEntry::new(chunk_key, &(0..1)).unpack_blocks(&bytes, 0)?.remove(0))
            }
        });
        Ok(Self { block: block.transpose()?, index: index.into() })
    }
}

/// In an entry of several pieces, each starts at a page boundary and is padded to one.
pub(super) fn pad_to_page(length: usize) -> usize {
    length.next_multiple_of(PAGE_SIZE)
}

#[derive(Clone, Copy, Default)]
pub(super) struct TableRecord {
    pub key: u64,
    pub owner_id: u64,
    pub position: u32,
    pub length: u32,
}

pub(super) fn encode_table_records(records: &[TableRecord], output: &mut Vec<u8>) {
    for record in records {
        output.put_u64_le(record.key);
        output.put_u64_le(record.owner_id);
        output.put_u32_le(record.position);
        output.put_u32_le(record.length);
    }
}

/// A record needs no checksum: a damaged one matches no key, or leads to bytes that fail theirs.
/// A table of another version has no records.
fn decode_records(table: &[u8]) -> impl Iterator<Item = TableRecord> {
    let records = table.strip_prefix(&Format::CACHE_TABLE.encode_header());
    let decode_record = |mut record: &[u8]| TableRecord {
        key: record.get_u64_le(),
        owner_id: record.get_u64_le(),
        position: record.get_u32_le(),
        length: record.get_u32_le(),
    };
    records.unwrap_or_default().chunks_exact(TABLE_RECORD_LENGTH).map(decode_record)
}

/// Omits the records of erased entries, which are zeros.
pub(super) fn decode_table(table: &[u8], data_length: u64) -> impl Iterator<Item = TableRecord> {
    decode_records(table).filter(move |record| {
        record.length > 0 && u64::from(record.position) + u64::from(record.length) <= data_length
    })
}

/// Returns `table` with zeros for the records of the entries at `positions`. It ends with the last
/// of those, so that writing it back overwrites no record that is being appended.
pub(super) fn clear_table_records(table: &[u8], positions: &BTreeSet<u64>) -> Vec<u8> {
    let is_erased = |record: &TableRecord| positions.contains(&record.position.into());
    let mut records = Vec::from_iter(decode_records(table));
    records.truncate(records.iter().rposition(is_erased).map_or(0, |index| index + 1));
    for record in records.iter_mut().filter(|record| is_erased(record)) {
        *record = TableRecord::default();
    }
    let mut output = Format::CACHE_TABLE.encode_header().to_vec();
    encode_table_records(&records, &mut output);
    output
}

/// The parsers of the cache, for the fuzz target.
#[cfg(fuzzing)]
pub fn decode_cache_files(bytes: &[u8]) {
    let chunk_key = ChunkKey::Content(0);
    assert!(decode_table(bytes, 1 << 20).all(|record| record.length <= 1 << 20));
    let (form, input) = (BatchForm::Original, Bytes::copy_from_slice(bytes));
    let _ = MergedEntry::new(chunk_key, &(0..2)).unpack_blocks(&input, 1);
    let _ = Head::decode(chunk_key, form, input);
    let Ok(index) = ChunkIndex::decode(&Format::CHUNK_INDEX.encode_envelope(bytes)) else { return };
    let (has_block, block_count) = (Head::has_block(&index), index.blocks.len());
    assert!(iter_parts(&index).flatten().eq(usize::from(has_block)..block_count));
    let head = Head { index: index.into(), block: None }.encode(chunk_key, form);
    assert!(Head::decode(chunk_key, form, head).is_ok() || has_block);
}
