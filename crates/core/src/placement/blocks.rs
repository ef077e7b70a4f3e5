//! Gives each shard consecutive partitions of a large topic, and each leader consecutive shards, so that a
//! consumer of a range fetches from few nodes. See `journal/decisions/partition-locality.md`.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::ShardId;
use crate::membership::Topology;

/// A smaller topic goes round the shards, and so does one with fewer than two partitions for each.
const MIN_PARTITION_COUNT: u32 = 96;

/// Divides the first `partition_count` partitions into one block for each shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Blocks {
    pub partition_count: u32,
    /// Consecutive blocks are in shards whose IDs differ by this divisor of the shard count.
    stride: u16,
    /// The shard count divided by `stride`.
    run_length: u16,
}

impl Blocks {
    /// Chooses the stride with which consecutive blocks most often have the same preferred leader.
    pub fn new(partition_count: u32, topology: &Topology) -> Self {
        let shard_count = topology.active_shard_count;
        if partition_count < MIN_PARTITION_COUNT.max(2 * shard_count) {
            return Self::default();
        }
        let strides = (1..=shard_count).filter(|&stride| shard_count.is_multiple_of(stride));
        let candidates = strides.map(|stride| Self {
            partition_count,
            stride: stride as u16,
            run_length: (shard_count / stride) as u16,
        });
        let count_leader_changes = |blocks: &Self| {
            let get_leader =
                |position| topology.get_replicas(blocks.get_shard_at(position)).first();
            (1..shard_count)
                .filter(|&position| get_leader(position - 1) != get_leader(position))
                .count()
        };
        candidates.min_by_key(count_leader_changes).unwrap_or_default()
    }

    pub fn get_shard_count(self) -> u32 {
        u32::from(self.stride) * u32::from(self.run_length)
    }

    fn get_shard_at(self, position: u32) -> ShardId {
        let run_length = u32::from(self.run_length);
        position % run_length * u32::from(self.stride) + position / run_length
    }

    /// The first block is at `first_position` in the order of the shards.
    pub fn get_shard_id(self, first_position: u32, partition: u32) -> ShardId {
        let shard_count = self.get_shard_count();
        let index = u64::from(partition) * u64::from(shard_count) / u64::from(self.partition_count);
        self.get_shard_at((first_position + index as u32) % shard_count)
    }

    pub fn get_partitions(self, first_position: u32, shard_id: ShardId) -> Range<u32> {
        let (shard_count, stride) = (self.get_shard_count(), u32::from(self.stride));
        if shard_id >= shard_count {
            return 0..0;
        }
        let position = shard_id % stride * u32::from(self.run_length) + shard_id / stride;
        let index = u64::from((position + shard_count - first_position) % shard_count);
        let get_start = |index: u64| {
            (index * u64::from(self.partition_count)).div_ceil(shard_count.into()) as u32
        };
        get_start(index)..get_start(index + 1)
    }
}
