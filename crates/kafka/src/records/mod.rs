//! Record batches in Kafka's v2 format.
//!
//! A server calls [`validate_batch`] once for each produced batch and keeps it as a
//! [`StoredBatch`]. A client writes batches with [`BatchBuilder`], and reads them with
//! [`split_batches`] and [`StoredBatch::decode`].

mod aborted;
mod append_time;
mod builder;
mod compression;
mod copy;
mod digest;
mod error;
mod gap;
mod header;
mod large_batches;
mod lz4;
mod marker;
mod merge;
mod record;
mod slice;
mod stored;
mod validate;

pub use aborted::AbortedBatches;
pub use append_time::stamp_append_time;
pub use builder::{BatchBuilder, ProducerStamp, mark_transactional, restamp_batch};
pub use compression::Compression;
pub use digest::{BatchContent, BatchDigest, Fingerprint};
pub use error::BatchError;
pub use gap::{GAP_PRODUCER_ID, GAP_TIMESTAMP, MAX_GAP_LENGTH, create_gap_batches};
pub use header::BatchHeader;
pub use large_batches::{MAX_SMALL_BATCH_SIZE, limit_large_batches};
pub use marker::create_marker;
pub use merge::merge_batches;
pub use record::{Record, RecordHeader, RecordHeaders, Records};
pub use slice::BatchSlicer;
pub use stored::{DecodedBatch, RecordPosition, StoredBatch, split_batches};
pub use validate::{validate_and_visit_batch, validate_batch, validate_produced_batch};

/// Bytes in a batch before its first record.
pub const BATCH_HEADER_SIZE: usize = 61;
/// Limit on the total size of a batch's records after decompression.
pub const MAX_DECOMPRESSED_BATCH_SIZE: usize = 64 << 20;
