//! A segment's index: a tree of checksums from the root in the first page, through index groups
//! that each describe consecutive chunks, to blocks of batches.

use std::fmt::Display;
use std::io;
use std::ops::Range;

use bytes::{BufMut, Bytes};
use forklog_env::allocate_aligned;
use serde::{Deserialize, Serialize};

use super::summary::BlockSummary;
use super::{AppendMark, SegmentError, SegmentId};
use crate::format::{Format, HEADER_LENGTH, PAGE_SIZE, compute_checksum, serialize_value};

const MIN_GROUP_LENGTH: usize = 16 << 10;
/// A [`GroupEntry`] takes at most 25 bytes, so the root always fits in its page.
const MAX_FULL_GROUP_COUNT: usize = 128;

/// A checksummed range of a segment file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Extent {
    #[serde(deserialize_with = "crate::format::deserialize_position")]
    pub position: u64,
    pub length: u32,
    checksum: u32,
}

impl Extent {
    pub fn new(position: u64, bytes: &[u8]) -> Self {
        let length = bytes.len().try_into().expect("a batch or index group is below 4 GiB");
        Self { position, length, checksum: compute_checksum(bytes) }
    }

    pub fn get_end(&self) -> u64 {
        self.position + u64::from(self.length)
    }

    pub fn has_same_content(&self, other: &Self) -> bool {
        (self.length, self.checksum) == (other.length, other.checksum)
    }

    pub fn check_content(&self, id: impl Display, bytes: &[u8]) -> Result<(), SegmentError> {
        if bytes.len() == self.length as usize && compute_checksum(bytes) == self.checksum {
            return Ok(());
        }
        let Self { position, length, .. } = self;
        Err(SegmentError::Corrupt(format!(
            "{id}: the {length} bytes at position {position} have an invalid checksum"
        )))
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct BlockIndex {
    pub(super) extent: Extent,
    pub base_offset: i64,
    pub end_offset: i64,
    pub max_timestamp: i64,
    pub(super) summary: Option<Box<BlockSummary>>,
}

impl BlockIndex {
    pub fn get_length(&self) -> usize {
        self.extent.length as usize
    }
}

/// A chunk's content is its blocks, concatenated without padding.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct ChunkIndex {
    pub blocks: Vec<BlockIndex>,
    pub marks: Vec<AppendMark>,
}

impl ChunkIndex {
    /// Returns the index with a version and a checksum, for use outside its segment.
    pub fn encode(&self) -> Bytes {
        Format::CHUNK_INDEX.encode_envelope(&serialize_value(self))
    }

    pub fn decode(bytes: &Bytes) -> Result<Self, SegmentError> {
        let payload = Format::CHUNK_INDEX.decode_envelope(bytes);
        postcard::from_bytes(&payload.map_err(|error| SegmentError::Corrupt(error.to_string()))?)
            .map_err(|error| SegmentError::Corrupt(format!("malformed chunk index: {error}")))
    }

    /// Returns the indexes of the blocks that end after the start of `offsets` and start before
    /// their end.
    pub fn find_block_range(&self, offsets: &Range<i64>) -> Range<usize> {
        let start = self.blocks.partition_point(|block| block.end_offset <= offsets.start);
        start..start + self.blocks[start..].partition_point(|block| block.base_offset < offsets.end)
    }

    /// With `0..block_index`, it is the position of that block in the chunk's content.
    pub fn count_bytes(&self, block_range: Range<usize>) -> usize {
        self.blocks[block_range].iter().map(BlockIndex::get_length).sum()
    }

    /// Returns the first blocks of the non-empty `block_range` that fit in `max_bytes`, or the first.
    pub fn limit_block_range(&self, block_range: Range<usize>, max_bytes: usize) -> Range<usize> {
        let (start, mut byte_count) = (block_range.start, 0);
        let fitting_blocks = self.blocks[block_range].iter().take_while(|block| {
            byte_count += block.get_length();
            byte_count <= max_bytes
        });
        start..start + fitting_blocks.count().max(1)
    }
}

/// Concatenates serialized [`ChunkIndex`]es into groups, each with its first ordinal.
pub(super) fn build_groups(chunk_indexes: &[Vec<u8>]) -> Vec<(u32, Vec<u8>)> {
    let total_length: usize = chunk_indexes.iter().map(Vec::len).sum();
    let group_length = total_length.div_ceil(MAX_FULL_GROUP_COUNT).max(MIN_GROUP_LENGTH);
    let mut groups: Vec<(u32, Vec<u8>)> = Vec::new();
    for (ordinal, chunk_index) in (0..).zip(chunk_indexes) {
        match groups.last_mut() {
            Some((_, group)) if group.len() < group_length => group.extend_from_slice(chunk_index),
            _ => groups.push((ordinal, chunk_index.clone())),
        }
    }
    groups
}

pub(super) fn decode_group(
    id: SegmentId,
    mut bytes: &[u8],
) -> Result<Vec<ChunkIndex>, SegmentError> {
    let mut chunks = Vec::new();
    while !bytes.is_empty() {
        let (chunk, remainder) = postcard::take_from_bytes(bytes)
            .map_err(|error| SegmentError::Corrupt(format!("{id}: malformed index: {error}")))?;
        chunks.push(chunk);
        bytes = remainder;
    }
    Ok(chunks)
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct GroupEntry {
    pub first_ordinal: u32,
    pub extent: Extent,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Root {
    pub id: SegmentId,
    pub chunk_count: u32,
    pub groups: Vec<GroupEntry>,
    /// The only field that differs between replicas. Its position is in the local file.
    pub blob_map: Option<Extent>,
}

impl Root {
    pub fn encode_page(&self) -> Bytes {
        let mut payload = serialize_value(self);
        let payload_length = PAGE_SIZE - HEADER_LENGTH - 4;
        assert!(payload.len() <= payload_length, "the root has {} groups", self.groups.len());
        payload.resize(payload_length, 0);
        let mut page = allocate_aligned(PAGE_SIZE);
        page.put(Format::SEGMENT.encode_envelope(&payload));
        page.freeze()
    }

    pub fn decode_page(id: SegmentId, page: &Bytes) -> Result<Self, SegmentError> {
        let payload =
            Format::SEGMENT.decode_envelope(page).map_err(|error| match error.kind() {
                io::ErrorKind::InvalidData => SegmentError::Corrupt(format!("{id}: {error}")),
                kind => SegmentError::Io(io::Error::new(kind, format!("{id}: {error}"))),
            })?;
        let root: Self = postcard::from_bytes(&payload)
            .map_err(|error| SegmentError::Corrupt(format!("{id}: malformed root: {error}")))?;
        if root.id != id {
            return Err(SegmentError::Corrupt(format!("the file of {id} holds {}", root.id)));
        }
        Ok(root)
    }

    pub fn find_group(&self, ordinal: u32) -> Result<GroupEntry, SegmentError> {
        let Self { id, chunk_count, groups, .. } = self;
        let group_count = groups.partition_point(|group| group.first_ordinal <= ordinal);
        groups[..group_count].last().filter(|_| ordinal < *chunk_count).copied().ok_or_else(|| {
            SegmentError::from_invalid_input(format!(
                "{id} has {chunk_count} chunks, and none with ordinal {ordinal}"
            ))
        })
    }

    pub fn check_ordinals(&self, ordinals: &[u32]) -> Result<(), SegmentError> {
        if !ordinals.is_sorted() {
            let message = format!("the live ordinals of {} are not sorted", self.id);
            return Err(SegmentError::from_invalid_input(message));
        }
        ordinals.last().map_or(Ok(()), |ordinal| self.find_group(*ordinal).map(drop))
    }

    /// Returns the position at which the blocks end and the index groups start.
    pub fn get_data_end(&self) -> u64 {
        self.groups.first().map_or(PAGE_SIZE as u64, |group| group.extent.position)
    }
}

impl GroupEntry {
    /// Returns the extents of this group's blocks that belong to the sorted `live_ordinals`.
    pub fn decode_live_extents(
        &self,
        id: SegmentId,
        group_bytes: &[u8],
        live_ordinals: &[u32],
    ) -> Result<Vec<Extent>, SegmentError> {
        Ok((self.first_ordinal..=u32::MAX)
            .zip(decode_group(id, group_bytes)?)
            .filter(|(ordinal, _)| live_ordinals.binary_search(ordinal).is_ok())
            .flat_map(|(_, chunk)| chunk.blocks)
            .map(|block| block.extent)
            .collect())
    }
}

/// Consecutive extents that one read fetches.
pub(super) struct ExtentRun<'a> {
    pub position: u64,
    pub length: usize,
    extents: &'a [Extent],
}

impl ExtentRun<'_> {
    /// Returns each extent with its part of the run's `bytes`, which can be too short.
    pub fn split_content(&self, bytes: &Bytes) -> impl Iterator<Item = (Extent, Bytes)> {
        let get_index = |position: u64| ((position - self.position) as usize).min(bytes.len());
        self.extents.iter().map(move |extent| {
            (*extent, bytes.slice(get_index(extent.position)..get_index(extent.get_end())))
        })
    }
}

/// Joins nearly adjacent extents into runs of at most `max_length` bytes, or one longer extent.
pub(super) fn split_into_runs(mut extents: &[Extent], max_length: usize) -> Vec<ExtentRun<'_>> {
    let mut runs = Vec::new();
    while let Some(&Extent { position, .. }) = extents.first() {
        let is_joined = |[previous, next]: &[Extent; 2]| {
            next.position.checked_sub(previous.get_end()).is_some_and(|gap| gap < PAGE_SIZE as u64)
                && next.get_end() - position <= max_length as u64
        };
        let count = 1 + extents.array_windows().take_while(|pair| is_joined(pair)).count();
        let length = (extents[count - 1].get_end() - position) as usize;
        runs.push(ExtentRun { position, length, extents: &extents[..count] });
        extents = &extents[count..];
    }
    runs
}
