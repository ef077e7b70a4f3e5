//! The `LogReader` of a replay node. It mirrors the metadata of the logs that are being read, and
//! caches their chunks on disk. See `journal/decisions/replay-reads.md`.

mod chunks;
mod end_leases;
mod metrics;
mod mirror;
mod mirrors;
mod object_chunks;
mod peer_chunks;
mod prefetch;
mod reader;
mod sync;

pub use self::metrics::ServedBytes;
pub use self::reader::RemoteReader;
