//! Contiguous chunks in about a fifth of their size. A shard with many logs has a small chunk of each
//! in every segment, and their summaries stay in memory. The encoding is neither stored nor sent.

use std::num::NonZeroU32;
use std::sync::Arc;

use super::Chunk;
use super::objects::{ObjectId, ObjectRange};

/// The offset count, the timestamp against the append time, that time and the seal index against
/// those of the first chunk, the ordinal, the byte count and the object.
type Fields = (u64, i64, i64, i64, u32, u32, Option<ObjectFields>);
type ObjectFields = (u32, [u8; 8], u32, NonZeroU32, Option<NonZeroU32>);

const MAX_ENCODED_LENGTH: usize = 96;

/// Not empty. A clone shares the bytes, so that another thread can read them.
#[derive(Clone)]
pub(super) struct PackedChunks {
    /// Of the first chunk.
    base_offset: i64,
    append_time_ms: i64,
    seal_index: u64,
    count: usize,
    bytes: Arc<Vec<u8>>,
}

impl PackedChunks {
    pub fn new(chunks: &[Chunk]) -> Option<Self> {
        let &Chunk { base_offset, max_append_time_ms: append_time_ms, seal_index, .. } =
            chunks.first()?;
        let is_contiguous = |[first, next]: &[Chunk; 2]| first.end_offset == next.base_offset;
        assert!(
            chunks.array_windows().all(is_contiguous),
            "the chunks from {base_offset} have a hole"
        );
        let mut packed =
            Self { base_offset, append_time_ms, seal_index, count: 0, bytes: Arc::default() };
        chunks.iter().for_each(|chunk| packed.push(chunk));
        Some(packed)
    }

    pub fn count_chunks(&self) -> usize {
        self.count
    }

    /// `chunk` starts at the end of the last one.
    pub fn push(&mut self, chunk: &Chunk) {
        let pack_object = |range| {
            let ObjectRange { object_id, position, header_length, compressed_length } = range;
            (object_id.epoch, object_id.nonce, position, header_length, compressed_length)
        };
        let fields: Fields = (
            chunk.end_offset.wrapping_sub(chunk.base_offset) as u64,
            chunk.max_timestamp.wrapping_sub(chunk.max_append_time_ms),
            chunk.max_append_time_ms.wrapping_sub(self.append_time_ms),
            chunk.seal_index.wrapping_sub(self.seal_index) as i64,
            chunk.ordinal,
            chunk.byte_count,
            chunk.object.map(pack_object),
        );
        let mut buffer = [0; MAX_ENCODED_LENGTH];
        let encoded = postcard::to_slice(&fields, &mut buffer).expect("the buffer fits any chunk");
        let bytes = Arc::make_mut(&mut self.bytes);
        if bytes.capacity() - bytes.len() < encoded.len() {
            // Doubling would leave a third of the memory unused.
            bytes.reserve_exact(encoded.len() + bytes.len() / 4);
        }
        bytes.extend_from_slice(encoded);
        self.count += 1;
    }

    /// Decodes the chunk at `cursor`, which is a position in the bytes and an offset, and passes it.
    fn decode_next(&self, (position, base_offset): &mut (usize, i64)) -> Option<Chunk> {
        let bytes = self.bytes.get(*position..).filter(|bytes| !bytes.is_empty())?;
        let (fields, rest): (Fields, _) =
            postcard::take_from_bytes(bytes).expect("`push` wrote it");
        let (offset_count, timestamp_ms, time_ms, seal_index, ordinal, byte_count, object) = fields;
        let unpack_object =
            |(epoch, nonce, position, header_length, compressed_length)| ObjectRange {
                object_id: ObjectId { epoch, nonce },
                position,
                header_length,
                compressed_length,
            };
        let max_append_time_ms = self.append_time_ms.wrapping_add(time_ms);
        let chunk = Chunk {
            base_offset: *base_offset,
            end_offset: base_offset.wrapping_add(offset_count as i64),
            max_timestamp: max_append_time_ms.wrapping_add(timestamp_ms),
            max_append_time_ms,
            seal_index: self.seal_index.wrapping_add(seal_index as u64),
            ordinal,
            byte_count,
            object: object.map(unpack_object),
        };
        (*position, *base_offset) = (self.bytes.len() - rest.len(), chunk.end_offset);
        Some(chunk)
    }

    pub fn iter(&self) -> impl Iterator<Item = Chunk> + Clone {
        let mut cursor = (0, self.base_offset);
        std::iter::from_fn(move || self.decode_next(&mut cursor))
    }

    pub fn into_chunks(self) -> impl Iterator<Item = Chunk> + Send {
        let mut cursor = (0, self.base_offset);
        std::iter::from_fn(move || self.decode_next(&mut cursor))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_extreme_values() {
        let object_id = ObjectId { epoch: u32::MAX, nonce: [255; 8] };
        let (header_length, compressed_length) = (NonZeroU32::MAX, Some(NonZeroU32::MAX));
        let range = ObjectRange { object_id, position: u32::MAX, header_length, compressed_length };
        let create_chunk = |(base_offset, end_offset), time_ms: i64, seal_index, object| Chunk {
            base_offset,
            end_offset,
            max_timestamp: !time_ms,
            max_append_time_ms: time_ms,
            seal_index,
            ordinal: u32::MAX,
            byte_count: u32::MAX,
            object,
        };
        let chunks = [
            create_chunk((0, 1), i64::MAX, u64::MAX, None),
            create_chunk((1, i64::MAX - 1), -1, 1 << 63, Some(range)),
            create_chunk((i64::MAX - 1, i64::MAX), i64::MIN, 0, Some(range)),
        ];
        assert!(PackedChunks::new(&chunks).unwrap().iter().eq(chunks));
    }

    #[test]
    fn a_small_chunk_takes_at_most_16_bytes() {
        let chunks = Vec::from_iter((0..128).map(|index| Chunk {
            base_offset: 5_000_000_000 + 10 * index,
            end_offset: 5_000_000_010 + 10 * index,
            max_timestamp: 1_800_000_000_000 + 4000 * index,
            max_append_time_ms: 1_800_000_000_005 + 4000 * index,
            seal_index: 9_000_000_000 + 500 * index as u64,
            ordinal: 700,
            byte_count: 800,
            object: None,
        }));
        assert!(PackedChunks::new(&chunks).unwrap().bytes.capacity() <= 16 * chunks.len());
    }
}
