//! A node's durable state: the write-ahead log, checkpoints, segments and blobs. Also a replay
//! node's chunk cache. `docs/internals/formats.md` specifies the files.

mod blob;
mod checkpoint;
mod chunk_cache;
mod commit;
mod deallocation;
mod delayed_read;
mod files;
mod format;
mod scheduler;
mod segment;
mod sync_monitor;
mod version_check;
mod wal;

pub use blob::{Blob, BlobLocation, BlobOptions, BlobReader, BlobStore};
pub use checkpoint::{Change, Checkpoint, CheckpointFile, CheckpointRecovery};
pub use chunk_cache::{CachedChunk, ChunkCache, ChunkCacheOptions, ChunkCacheStatistics, Lifetime};
pub use delayed_read::{
    DELAYED_READ_THRESHOLD, STORE_READ_TIMEOUT, SlowStoreReads, read_with_permit,
    release_permit_if_delayed,
};
pub use files::{
    raise_checked_file_version, read_checked_file, retry_while_full, write_checked_file,
};
pub use segment::{
    AppendMark, BlockIndex, BlockQuery, ChunkBatch, ChunkHeader, ChunkId, ChunkIndex, ChunkKey,
    ChunkReader, ChunkSource, ClassStatistics, MAX_BLOCK_LENGTH, MAX_TRANSFER_LENGTH, ObjectFormat,
    ReadClass, SegmentChunk, SegmentError, SegmentId, SegmentManifest, SegmentStatistics,
    SegmentStore, SegmentStoreOptions, SharedIndex, StoredSummaries, TransferClass, VerifiedBlock,
    VerifiedSegment, WeightedCache, build_summary_file, create_cache, encode_chunk,
};
pub use sync_monitor::SyncMonitor;
pub use version_check::check_format_versions;
pub use wal::{Wal, WalOptions, WalRecovery};
#[cfg(fuzzing)]
pub use {
    chunk_cache::decode_cache_files,
    segment::fuzzing::{decode_segment_index, encode_object_envelopes},
    wal::fuzzing::decode_wal_file,
};
