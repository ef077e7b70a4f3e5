//! The `LogReader` of a replay node. It caches the metadata of the logs that are being read, and
//! caches their chunks on disk. See `journal/decisions/replay-reads.md`.

mod chunks;
mod end_leases;
mod erasure;
mod metrics;
mod object_chunks;
mod peer_chunks;
mod prefetch;
mod reader;
mod shard_cache;
mod shard_caches;
mod sync;

pub use self::metrics::ServedBytes;
pub use self::reader::RemoteReader;
