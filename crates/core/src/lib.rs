//! The replicated state machines and the fork logic. Nothing here performs I/O, reads a clock or
//! draws a random number.

pub mod branch_point;
pub mod catalog;
mod changes;
mod feature;
pub mod fork;
pub mod membership;
mod placement;
pub mod replay;
pub mod shard;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

pub use changes::{Change, LazyChanges};
pub use feature::Feature;
pub use placement::{Growth, Placement, ShardSplit, ShardTable, SplitProposal};

pub type NodeId = u32;
pub type ShardId = u32;
/// Identifies a topic or a fork. IDs are never reused.
pub type TopicId = u64;

/// One partition of a topic, or a fork's tail of one partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LogId {
    pub owner_id: TopicId,
    pub partition: u32,
}

/// Serializes a command, a checkpoint value or a message between nodes.
pub fn encode(value: &impl Serialize) -> bytes::Bytes {
    forklog_encoding::encode(value).into()
}

pub fn compute_digest<const LENGTH: usize>(value: &impl Serialize) -> [u8; LENGTH] {
    *Sha256::digest(encode(value)).first_chunk().expect("LENGTH is at most 32")
}

pub fn decode<T: serde::de::DeserializeOwned>(bytes: &[u8]) -> std::io::Result<T> {
    forklog_encoding::decode(bytes).map_err(std::io::Error::other)
}
