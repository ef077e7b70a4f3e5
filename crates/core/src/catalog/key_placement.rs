//! How a log's keys map to its partitions.

use forklog_api::Partitioner;
use forklog_kafka::partitioner::{
    select_crc32_partition, select_fnv1a_partition, select_partition,
};
use serde::{Deserialize, Serialize};

use super::cluster_map::is_routing_change_recent;

/// The config `partitioner`, and what the retry of an append must know about its earlier values.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyPlacement {
    pub partitioner: Option<Partitioner>,
    /// How often it was set, replaced or removed after the creation. Without a value, each request
    /// names its own, so the first value is a change too.
    pub change_count: u32,
    /// When that last happened.
    pub change_time_ms: i64,
}

impl KeyPlacement {
    pub fn with_partitioner(self, partitioner: Option<Partitioner>, now_ms: i64) -> Self {
        match self.partitioner != partitioner {
            true => {
                Self { partitioner, change_count: self.change_count + 1, change_time_ms: now_ms }
            }
            false => self,
        }
    }

    /// Rises whenever keys can select other partitions than before.
    pub fn get_version(self, partition_count: u32) -> u32 {
        partition_count + self.change_count
    }

    /// Whether an idempotency key that was stored under another partitioner can still be valid.
    pub fn has_recent_change(self, now_ms: i64) -> bool {
        self.change_count > 0 && is_routing_change_recent(self.change_time_ms, now_ms)
    }
}

/// # Panics
/// If `partition_count` is 0.
pub fn select_key_partition(partitioner: Partitioner, key: &[u8], partition_count: u32) -> u32 {
    let select = match partitioner {
        Partitioner::Murmur2 => select_partition,
        Partitioner::Crc32 => select_crc32_partition,
        Partitioner::Fnv1a => select_fnv1a_partition,
    };
    select(key, partition_count as usize) as u32
}
