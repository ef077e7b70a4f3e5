//! The public values of the segment store.

use std::path::PathBuf;
use std::sync::Arc;
use std::{fmt, io};

use forklog_kafka::records::{BatchError, StoredBatch};
use serde::{Deserialize, Serialize};

use crate::scheduler::QueueFull;
use crate::{BlobOptions, SyncMonitor};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SegmentId {
    pub shard_id: u32,
    pub seal_index: u64,
}

impl fmt::Display for SegmentId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "segment {} of shard {}", self.seal_index, self.shard_id)
    }
}

/// One log's contiguous batches in a segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ChunkId {
    pub segment_id: SegmentId,
    pub ordinal: u32,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ChunkBatch {
    pub batch: StoredBatch,
    pub append_time_ms: i64,
}

/// Summarizes a chunk's batches since the previous mark, for retention. There is one at the end of
/// each block, and at least one for each 4 s of append time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AppendMark {
    pub end_offset: i64,
    pub max_append_time_ms: i64,
    pub byte_count: u64,
}

/// Call with `Fork` only from `Pool::Fork`, and with `CatchUp` only from other pools.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadClass {
    CatchUp,
    Fork { principal: u64, fork_id: u64 },
}

#[derive(Debug, thiserror::Error)]
pub enum SegmentError {
    #[error("the segment file is missing")]
    Missing,
    /// Also the result of reading a chunk that `retain_chunks` has freed.
    #[error("segment corruption: {0}")]
    Corrupt(String),
    #[error("the disk queue is full")]
    Overloaded,
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl SegmentError {
    pub(super) fn from_invalid_input(message: String) -> Self {
        Self::Io(io::Error::new(io::ErrorKind::InvalidInput, message))
    }
}

impl From<QueueFull> for SegmentError {
    fn from(_: QueueFull) -> Self {
        Self::Overloaded
    }
}

impl From<BatchError> for SegmentError {
    fn from(error: BatchError) -> Self {
        Self::Corrupt(error.to_string())
    }
}

impl From<SegmentError> for io::Error {
    fn from(error: SegmentError) -> Self {
        let kind = match error {
            SegmentError::Io(error) => return error,
            SegmentError::Missing => io::ErrorKind::NotFound,
            SegmentError::Corrupt(_) => io::ErrorKind::InvalidData,
            SegmentError::Overloaded => io::ErrorKind::ResourceBusy,
        };
        Self::new(kind, error)
    }
}

#[derive(Clone)]
pub struct SegmentStoreOptions {
    pub directory: PathBuf,
    /// Blocks and indexes together.
    pub fork_cache_bytes: u64,
    /// Blocks and indexes together.
    pub catch_up_cache_bytes: u64,
    pub blobs: BlobOptions,
    pub sync_monitor: Arc<SyncMonitor>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct ClassStatistics {
    pub disk_read_bytes: u64,
    pub written_bytes: u64,
    /// Block lookups that did not read the disk.
    pub cache_hit_count: u64,
    pub cache_miss_count: u64,
    pub queue_length: usize,
    /// The allowed mean number of operations in flight. Below 1, operations are paced.
    pub depth_limit: f64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct SegmentStatistics {
    pub flush: ClassStatistics,
    pub catch_up: ClassStatistics,
    pub repair: ClassStatistics,
    pub fork: ClassStatistics,
}
