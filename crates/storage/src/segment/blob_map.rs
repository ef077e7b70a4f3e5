//! Which batches of a segment are blobs on this replica.
//!
//! Positions in the index are *logical*: they are the same on every replica, and describe the
//! segment with all its batches. The local file omits the blobs, and this map says where they are.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::blob::BlobLocation;

/// A blob has the producer's base offset and leader epoch, which are among its first bytes.
pub(super) const PREFIX_LENGTH: usize = 16;

#[derive(Clone, Debug, Serialize, Deserialize)]
struct BlobExtent {
    #[serde(deserialize_with = "crate::format::deserialize_position")]
    logical_position: u64,
    /// Where the bytes after this blob are in the local file.
    #[serde(deserialize_with = "crate::format::deserialize_position")]
    local_position: u64,
    location: BlobLocation,
    prefix: [u8; PREFIX_LENGTH],
}

impl BlobExtent {
    fn get_logical_end(&self) -> u64 {
        self.logical_position + self.location.get_length() as u64
    }
}

/// A part of a logical range that one file holds.
pub(super) struct Piece<'a> {
    /// `None` for the local file.
    pub blob_file_id: Option<u64>,
    pub range: Range<u64>,
    /// Replaces the piece's first bytes.
    pub prefix: &'a [u8],
}

/// Sorted by position.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct BlobMap(Vec<BlobExtent>);

impl BlobMap {
    pub const EMPTY: &Self = &Self(Vec::new());

    /// Returns `None` unless each blob is where [`Self::push_blob`] would have put it.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let map: Self = postcard::from_bytes(bytes).ok()?;
        let (mut local_position, mut blob_bytes) = (0, 0);
        for extent in &map.0 {
            if extent.local_position < local_position
                || extent.logical_position != extent.local_position + blob_bytes
            {
                return None;
            }
            local_position = extent.local_position;
            blob_bytes += extent.location.get_length() as u64;
        }
        Some(map)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn get_memory_size(&self) -> usize {
        self.0.capacity() * size_of::<BlobExtent>()
    }

    /// Adds a blob that follows the first `local_position` bytes of the local file.
    pub fn push_blob(&mut self, local_position: u64, location: BlobLocation, encoded_batch: &[u8]) {
        let prefix = *encoded_batch.first_chunk().expect("a batch has a header");
        let logical_position = self.get_logical_end(local_position);
        self.0.push(BlobExtent { logical_position, local_position, location, prefix });
    }

    /// Returns the logical length of a segment whose local file has `local_length` bytes.
    pub fn get_logical_end(&self, local_length: u64) -> u64 {
        let last = self.0.last();
        last.map_or(local_length, |last| {
            last.get_logical_end() + local_length - last.local_position
        })
    }

    /// Returns the position in the local file of the first local byte from `logical_position`.
    pub fn get_local_position(&self, logical_position: u64) -> u64 {
        let count = self.0.partition_point(|extent| extent.logical_position <= logical_position);
        self.0[..count].last().map_or(logical_position, |extent| {
            extent.local_position + logical_position.saturating_sub(extent.get_logical_end())
        })
    }

    fn find_extents(&self, range: Range<u64>) -> impl Iterator<Item = &BlobExtent> {
        let first_index = self.0.partition_point(|extent| extent.get_logical_end() <= range.start);
        self.0[first_index..].iter().take_while(move |extent| extent.logical_position < range.end)
    }

    /// Returns the blobs that overlap the logical `range`.
    pub fn find_blobs(&self, range: Range<u64>) -> impl Iterator<Item = BlobLocation> {
        self.find_extents(range).map(|extent| extent.location)
    }

    /// Returns the pieces whose concatenation is the logical `range`.
    pub fn split_range(&self, range: Range<u64>) -> Vec<Piece<'_>> {
        let create_local_piece = |start: u64, end: u64| {
            let range = self.get_local_position(start)..self.get_local_position(end);
            (start < end).then_some(Piece { blob_file_id: None, range, prefix: &[] })
        };
        let mut pieces = Vec::new();
        let mut position = range.start;
        for extent in self.find_extents(range.clone()) {
            let BlobExtent { logical_position, location, prefix, .. } = extent;
            pieces.extend(create_local_piece(position, *logical_position));
            let start = position.saturating_sub(*logical_position);
            position = extent.get_logical_end().min(range.end);
            let end = position - logical_position;
            let get_prefix_index = |offset: u64| (offset as usize).min(PREFIX_LENGTH);
            pieces.push(Piece {
                blob_file_id: Some(location.file_id),
                range: location.position + start..location.position + end,
                prefix: &prefix[get_prefix_index(start)..get_prefix_index(end)],
            });
        }
        pieces.extend(create_local_piece(position, range.end));
        pieces
    }
}
