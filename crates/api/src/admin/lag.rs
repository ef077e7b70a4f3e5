//! How far a consumer group is behind.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartitionLag {
    pub topic: String,
    pub partition: u32,
    pub committed_offset: i64,
    /// If it is above `committed_offset`, retention has deleted records that the group had not read.
    pub start_offset: i64,
    pub end_offset: i64,
    /// The readable records from `committed_offset` on.
    pub lag: u64,
}
