//! The chunks of one segment that the shard's state still refers to.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use smallvec::SmallVec;

use super::{Chunk, Shard};

/// Two values are equal only if they have the same chunks. A restore or a forced recovery can reuse
/// a seal index and offsets, but for records that were appended at another time.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LiveChunks {
    ordinals: SmallVec<[u32; 4]>,
    byte_count: u64,
    /// The XOR of the chunks' digests. It is neither stored nor sent.
    digest: u64,
}

fn compute_digest(chunk: &Chunk) -> u64 {
    let Chunk { base_offset, end_offset, max_timestamp, max_append_time_ms, .. } = *chunk;
    let fields = (
        chunk.ordinal,
        chunk.byte_count,
        base_offset,
        end_offset,
        max_timestamp,
        max_append_time_ms,
    );
    BuildHasherDefault::<DefaultHasher>::default().hash_one(fields)
}

impl LiveChunks {
    /// Sorted.
    pub fn get_ordinals(&self) -> &[u32] {
        &self.ordinals
    }

    /// Chunks are added by ascending ordinal, or sorted afterwards.
    pub fn add_chunk(&mut self, chunk: &Chunk) {
        self.ordinals.push(chunk.ordinal);
        self.byte_count += u64::from(chunk.byte_count);
        self.digest ^= compute_digest(chunk);
    }

    pub(super) fn sort_ordinals(&mut self) {
        self.ordinals.sort_unstable();
        self.ordinals.shrink_to_fit();
    }

    pub(super) fn remove_chunk(&mut self, chunk: &Chunk) {
        let index = self.ordinals.binary_search(&chunk.ordinal).expect("a live chunk is listed");
        self.ordinals.remove(index);
        self.byte_count -= u64::from(chunk.byte_count);
        self.digest ^= compute_digest(chunk);
        if self.ordinals.len() < self.ordinals.capacity() / 4 {
            self.ordinals.shrink_to_fit();
        }
    }
}

impl Shard {
    /// The batch bytes of the live chunks in the segments `seal_indexes`.
    pub fn count_live_bytes(&self, seal_indexes: &[u64]) -> u64 {
        let segments = seal_indexes.iter().filter_map(|index| self.segments.get(index));
        segments.map(|chunks| chunks.byte_count).sum()
    }
}
