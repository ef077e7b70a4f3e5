//! The parsers of a segment's index, for the fuzz target.

use bytes::Bytes;

use super::blob_map::BlobMap;
use super::index::{Root, decode_group, split_into_runs};
use super::{ChunkHeader, SegmentId};
use crate::format::Format;

/// Decodes a root, an index group, a blob map and a chunk header whose checksums are valid, and
/// follows their extents.
pub fn decode_segment_index(root: &[u8], group: &[u8], ordinal: u32, offset: i64) {
    let id = SegmentId { shard_id: 0, seal_index: 0 };
    let _ = Root::decode_page(id, &Bytes::copy_from_slice(root));
    if let Some(blob_map) = BlobMap::decode(group) {
        let range = u64::from(offset as u32)..u64::from(offset as u32) + u64::from(ordinal);
        let lengths = blob_map
            .split_range(range)
            .into_iter()
            .map(|piece| piece.range.end - piece.range.start);
        assert_eq!(lengths.sum::<u64>(), u64::from(ordinal));
    }
    for chunk in decode_group(id, group).unwrap_or_default() {
        assert!(chunk.find_block_range(&(offset..i64::MAX)).end <= chunk.blocks.len());
    }
    let _ = ChunkHeader::<u64>::decode(&Bytes::copy_from_slice(group));
    if let Ok(header) = ChunkHeader::<u64>::decode(&Format::CHUNK_HEADER.encode_envelope(group)) {
        header.index.count_bytes(header.index.find_block_range(&(offset..i64::MAX)));
    }
    let Ok(root) = Root::decode_page(id, &Format::SEGMENT.encode_envelope(root)) else { return };
    let Ok(entry) = root.find_group(ordinal) else { return };
    let _ = (
        root.check_ordinals(&[0, ordinal]),
        root.get_data_end(),
        entry.extent.check_content(id, group),
    );
    let extents = entry.decode_live_extents(id, group, &[0, 1, ordinal.max(2)]).unwrap_or_default();
    for run in split_into_runs(&extents, 1 << 20) {
        run.split_content(&Bytes::copy_from_slice(group)).for_each(drop);
    }
}

/// Returns `payload` as a manifest and as a chunk header, each with valid checksums.
pub fn encode_object_envelopes(payload: &[u8]) -> [Bytes; 2] {
    [Format::MANIFEST, Format::CHUNK_HEADER].map(|format| format.encode_envelope(payload))
}
