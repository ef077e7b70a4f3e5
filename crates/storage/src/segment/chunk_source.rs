//! The interface between the logic that reads a sealed chunk and the storage that holds it.

use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use super::index::{BlockIndex, ChunkIndex};
use super::summary_file::ChunkSummaries;
use super::{ChunkId, SegmentError};
use crate::format::serialize_value;

/// Identifies a chunk in caches.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize)]
pub enum ChunkKey {
    /// In a segment of this node, which a repair can replace.
    Local(ChunkId),
    /// It never denotes other content, in any cluster and at any time.
    Content(u128),
}

impl ChunkKey {
    /// `identity` must differ for any two chunks whose content differs.
    pub fn from_identity(identity: &impl Serialize) -> Self {
        Self::Content(xxh3_128(&serialize_value(identity)))
    }
}

/// A block that matches the checksum in its chunk's index, or the merged form of such a block.
#[derive(Clone)]
pub struct VerifiedBlock(pub(crate) Bytes);

impl VerifiedBlock {
    pub fn into_bytes(self) -> Bytes {
        self.0
    }
}

impl BlockIndex {
    pub fn verify_content(&self, bytes: Bytes) -> Result<VerifiedBlock, SegmentError> {
        self.extent.check_content(format_args!("block at offset {}", self.base_offset), &bytes)?;
        Ok(VerifiedBlock(bytes))
    }
}

/// One chunk's index, which can share its allocation with those of other chunks.
#[derive(Clone)]
pub struct SharedIndex {
    pub(super) group: Arc<[ChunkIndex]>,
    pub(super) index_in_group: usize,
}

impl From<ChunkIndex> for SharedIndex {
    fn from(index: ChunkIndex) -> Self {
        Self { group: Arc::new([index]), index_in_group: 0 }
    }
}

impl std::ops::Deref for SharedIndex {
    type Target = ChunkIndex;

    fn deref(&self) -> &ChunkIndex {
        &self.group[self.index_in_group]
    }
}

/// Search summaries that a chunk's index lacks.
#[derive(Default, Serialize, Deserialize)]
pub struct StoredSummaries(pub(super) ChunkSummaries);

/// One sealed chunk: in a local segment, in a replay node's cache, on a peer or in an object.
/// [`super::ChunkReader`] caches what it returns.
#[async_trait]
pub trait ChunkSource: Send + Sync {
    fn get_key(&self) -> ChunkKey;

    async fn read_index(&self) -> Result<SharedIndex, SegmentError>;

    /// Returns the first blocks of the non-empty `block_range` of `index.blocks`: at least one, and as
    /// many as one read of the source yields, which can pass the end of the range.
    async fn read_blocks(
        &self,
        index: &SharedIndex,
        block_range: Range<usize>,
    ) -> Result<Vec<VerifiedBlock>, SegmentError>;

    async fn read_summaries(&self) -> Result<StoredSummaries, SegmentError> {
        Ok(StoredSummaries::default())
    }

    /// Whether a read can wait for the object store, here or on another node.
    fn may_need_store(&self) -> bool {
        false
    }

    /// Whether it has a fork's own records.
    fn is_of_fork(&self) -> bool {
        false
    }

    /// The length of all blocks, if that is known without the index.
    fn get_byte_count(&self) -> Option<u32> {
        None
    }

    /// Reports a block that the reader found in memory.
    fn record_memory_hit(&self, _byte_count: usize) {}
}
