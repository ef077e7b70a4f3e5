//! Compacts the topic partitions that this node leads. See `docs/internals/compaction.md`.

mod aborts;
mod collection;
mod input;
mod key_map;
mod output;
mod pass;
mod planning;
mod rewriter;
mod scheduler;
mod selection;

pub(crate) use self::aborts::abort_passes;
pub(crate) use self::collection::collect_bases;
pub(crate) use self::scheduler::{CompactionStatus, compact_logs};

/// Compaction gets the share of fork work that one principal does.
const PRINCIPAL_KEY: u64 = u64::from_be_bytes(*b"compacts");
