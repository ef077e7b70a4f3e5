//! Places a large topic so that a consumer of a range fetches from few nodes, but not from only one: a stock
//! client learns of a silent node only from another that it fetches from.
//! See `journal/decisions/partition-locality.md`.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::ShardId;
use crate::membership::Topology;

/// A smaller topic goes round the shards, and so does one with fewer than two partitions for each.
const MIN_PARTITION_COUNT: u32 = 96;
/// With three or four racks, one of these rotations separates nearly all neighbouring partitions.
const ROTATION_CANDIDATE_COUNT: u32 = 4;

/// Orders the first `partition_count` partitions with the even ones before the odd ones, and divides
/// that order into one block for each shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Blocks {
    pub partition_count: u32,
    /// Consecutive blocks are in shards whose IDs differ by this divisor of the shard count.
    stride: u16,
    /// The shard count divided by `stride`.
    run_length: u16,
    /// The blocks of the second half, which has the odd partitions, are rotated by this many positions.
    rotation: u16,
}

impl Blocks {
    /// Chooses the stride with which consecutive blocks most often have the same preferred leader, and
    /// the rotation with which neighbouring partitions least often have the same leader or rack.
    pub fn new(partition_count: u32, first_position: u32, topology: &Topology) -> Self {
        let shard_count = topology.active_shard_count;
        if shard_count < 2 || partition_count < MIN_PARTITION_COUNT.max(2 * shard_count) {
            return Self::default();
        }
        let strides = (1..=shard_count).filter(|&stride| shard_count.is_multiple_of(stride));
        let candidates = strides.map(|stride| Self {
            partition_count,
            stride: stride as u16,
            run_length: (shard_count / stride) as u16,
            rotation: 0,
        });
        let get_leader = |shard_id| topology.get_replicas(shard_id).first();
        let count_leader_changes = |blocks: &Self| {
            let get_leader = |position| get_leader(blocks.get_shard_at(position));
            (1..shard_count)
                .filter(|&position| get_leader(position - 1) != get_leader(position))
                .count()
        };
        let blocks = candidates.min_by_key(count_leader_changes).unwrap_or_default();
        let half_count = shard_count / 2;
        let candidates = (0..ROTATION_CANDIDATE_COUNT).map(|run_count| Self {
            rotation: (run_count * u32::from(blocks.run_length) % half_count) as u16,
            ..blocks
        });
        let count_shared_failure_domains = |blocks: &Self| {
            let get_leader = |index| get_leader(blocks.get_block_shard(first_position, index));
            let get_rack = |node_id| topology.nodes.get(node_id?)?.rack.as_ref();
            let pairs = (0..half_count)
                .map(|index| (get_leader(index), get_leader(shard_count - half_count + index)));
            (
                pairs.clone().filter(|(even, odd)| even == odd).count(),
                pairs.filter(|&(even, odd)| get_rack(even) == get_rack(odd)).count(),
            )
        };
        candidates.min_by_key(count_shared_failure_domains).unwrap_or_default()
    }

    pub fn get_shard_count(self) -> u32 {
        u32::from(self.stride) * u32::from(self.run_length)
    }

    fn get_shard_at(self, position: u32) -> ShardId {
        let run_length = u32::from(self.run_length);
        position % run_length * u32::from(self.stride) + position / run_length
    }

    /// Moves a block of the second half forward by `rotation`, within that half.
    fn rotate_index(self, index: u32, rotation: u32) -> u32 {
        let shard_count = self.get_shard_count();
        let start = shard_count.div_ceil(2);
        index.checked_sub(start).map_or(index, |rest| start + (rest + rotation) % (shard_count / 2))
    }

    /// The first block is at `first_position` in the order of the shards.
    fn get_block_shard(self, first_position: u32, index: u32) -> ShardId {
        let position = first_position + self.rotate_index(index, self.rotation.into());
        self.get_shard_at(position % self.get_shard_count())
    }

    pub fn get_shard_id(self, first_position: u32, partition: u32) -> ShardId {
        let rank = partition / 2 + partition % 2 * self.partition_count.div_ceil(2);
        let index =
            u64::from(rank) * u64::from(self.get_shard_count()) / u64::from(self.partition_count);
        self.get_block_shard(first_position, index as u32)
    }

    /// Those of `partitions` that `shard_id` holds, ascending.
    pub fn iter_partitions(
        self,
        first_position: u32,
        shard_id: ShardId,
        partitions: Range<u32>,
    ) -> impl Iterator<Item = u32> + Clone {
        let (ranks, even_count) =
            (self.get_ranks(first_position, shard_id), self.partition_count.div_ceil(2));
        // A block with both parities has the first odd partitions and the last even ones.
        [1, 0].into_iter().flat_map(move |parity| {
            let get_partition =
                |rank: u32| 2 * rank.saturating_sub(parity * even_count).min(even_count) + parity;
            let start = get_partition(ranks.start).max(partitions.start);
            let end = (get_partition(ranks.end) - parity).min(partitions.end);
            (start.saturating_add((start ^ parity) & 1)..end).step_by(2)
        })
    }

    /// The part of the order of the partitions that `shard_id` holds.
    fn get_ranks(self, first_position: u32, shard_id: ShardId) -> Range<u32> {
        let (shard_count, stride) = (self.get_shard_count(), u32::from(self.stride));
        if shard_id >= shard_count {
            return 0..0;
        }
        let position = shard_id % stride * u32::from(self.run_length) + shard_id / stride;
        let index = u64::from(self.rotate_index(
            (position + shard_count - first_position) % shard_count,
            shard_count / 2 - u32::from(self.rotation),
        ));
        let get_start = |index: u64| {
            (index * u64::from(self.partition_count)).div_ceil(shard_count.into()) as u32
        };
        get_start(index)..get_start(index + 1)
    }
}
