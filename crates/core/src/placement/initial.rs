//! The shard in which each partition of a topic starts.

use std::collections::BTreeSet;
use std::ops::Range;

use forklog_encoding::wire_format;
use serde::{Deserialize, Serialize};

use super::blocks::Blocks;
use crate::membership::Topology;
use crate::{ShardId, TopicId};

/// Every fork's descriptor has a copy of the placement, so its size is fixed.
const MAX_RANGE_COUNT: usize = 4;

/// The partitions from `first_partition` go round the first `shard_count` shards.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct PartitionRange {
    first_partition: u32,
    /// 0 in an unused range.
    shard_count: u32,
}

/// Only a [`ShardTable`](super::ShardTable) knows where its partitions are now.
#[wire_format]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Placement {
    pub root_id: TopicId,
    pub partition_count: u32,
    first_shard_id: ShardId,
    /// One for the topic's creation, and one for each time that it grew after the cluster had.
    ranges: [PartitionRange; MAX_RANGE_COUNT],
    /// Overrides the first range for its partitions.
    #[tag(122)]
    blocks: Blocks,
}

impl Placement {
    pub fn new(
        root_id: TopicId,
        partition_count: u32,
        first_shard_id: ShardId,
        shard_count: u32,
    ) -> Self {
        let mut ranges = [PartitionRange::default(); MAX_RANGE_COUNT];
        ranges[0].shard_count = shard_count;
        Self { root_id, partition_count, first_shard_id, ranges, blocks: Blocks::default() }
    }

    /// Call it for a new topic, whose shards are the active ones of `topology`.
    pub(crate) fn keep_ranges_together(&mut self, topology: &Topology) {
        self.blocks = Blocks::new(self.partition_count, self.first_shard_id, topology);
    }

    fn get_used_ranges(&self) -> &[PartitionRange] {
        &self.ranges[..self.ranges.partition_point(|range| range.shard_count > 0)]
    }

    pub(super) fn get_shard_id(&self, partition: u32) -> ShardId {
        if partition < self.blocks.partition_count {
            return self.blocks.get_shard_id(self.first_shard_id, partition);
        }
        let ranges = self.get_used_ranges();
        let index = ranges.partition_point(|range| range.first_partition <= partition) - 1;
        // A later range starts at the first shard that the previous one could not use.
        let first_shard_id =
            if index == 0 { self.first_shard_id } else { ranges[index - 1].shard_count };
        (first_shard_id + (partition - ranges[index].first_partition)) % ranges[index].shard_count
    }

    pub(super) fn iter_shard_ids(self) -> impl Iterator<Item = ShardId> {
        let partitions = self.get_used_ranges().iter().flat_map(|range| {
            let start = range.first_partition.max(self.blocks.partition_count);
            (start..self.partition_count).take(range.shard_count as usize)
        });
        let shard_ids = partitions.map(|partition| self.get_shard_id(partition));
        BTreeSet::from_iter((0..self.blocks.get_shard_count()).chain(shard_ids)).into_iter()
    }

    /// Those of `partitions` that `shard_id` holds, ascending, without a visit of the others.
    pub(super) fn iter_shard_partitions(
        self,
        shard_id: ShardId,
        partitions: Range<u32>,
    ) -> impl Iterator<Item = u32> + Clone {
        let used_count = self.get_used_ranges().len();
        let block = self.blocks.iter_partitions(self.first_shard_id, shard_id, partitions.clone());
        let partitions = partitions.start.max(self.blocks.partition_count)..partitions.end;
        block.chain((0..used_count).flat_map(move |index| {
            let PartitionRange { first_partition, shard_count } = self.ranges[index];
            let next_range = self.get_used_ranges().get(index + 1);
            let end = next_range.map_or(self.partition_count, |next| next.first_partition);
            let (start, end) = (first_partition.max(partitions.start), end.min(partitions.end));
            let first = if start < end && shard_id < shard_count {
                start + (shard_id + shard_count - self.get_shard_id(start)) % shard_count
            } else {
                end
            };
            (first..end).step_by(shard_count as usize)
        }))
    }

    /// Adds partitions up to `partition_count`, in a cluster that now has `shard_count` shards. Once
    /// all ranges are used, they go to the shards of the last one.
    pub(crate) fn grow(&mut self, partition_count: u32, shard_count: u32) {
        let used_count = self.get_used_ranges().len();
        if shard_count > self.ranges[used_count - 1].shard_count
            && let Some(range) = self.ranges.get_mut(used_count)
        {
            *range = PartitionRange { first_partition: self.partition_count, shard_count };
        }
        self.partition_count = partition_count;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_shard_ids(placement: &Placement) -> Vec<ShardId> {
        (0..placement.partition_count).map(|partition| placement.get_shard_id(partition)).collect()
    }

    #[test]
    fn added_partitions_start_at_the_added_shards() {
        let mut placement = Placement::new(1, 3, 2, 4);
        placement.grow(5, 4);
        assert_eq!(list_shard_ids(&placement), [2, 3, 0, 1, 2]);
        placement.grow(8, 6);
        assert_eq!(list_shard_ids(&placement), [2, 3, 0, 1, 2, 4, 5, 0]);
    }

    #[test]
    fn growth_moves_no_partition_and_every_used_shard_is_listed() {
        check_growth(Placement::new(1, 2, 1, 3));
        let mut placement = Placement::new(1, 101, 1, 4);
        let shards = vec![vec![1], vec![2], vec![1], vec![2]];
        placement.keep_ranges_together(&Topology::new(Default::default(), vec![1], shards));
        assert_eq!(
            [0, 50, 52, 100, 1, 49, 51, 99].map(|partition| placement.get_shard_id(partition)),
            [2, 2, 1, 1, 3, 3, 0, 0]
        );
        check_growth(placement);
        for (partition_count, shard_count) in [(96, 2), (97, 2), (97, 3), (98, 5), (101, 9)] {
            let mut placement = Placement::new(1, partition_count, 1, shard_count);
            let shards = Vec::from_iter((0..shard_count).map(|id| vec![id % 3]));
            placement.keep_ranges_together(&Topology::new(Default::default(), vec![1], shards));
            check_growth(placement);
        }
    }

    fn check_growth(mut placement: Placement) {
        for step in 0..2 * MAX_RANGE_COUNT as u32 {
            let previous = list_shard_ids(&placement);
            placement.grow(placement.partition_count + 1 + 2 * step, 9 + 3 * step);
            let current = list_shard_ids(&placement);
            assert_eq!(current[..previous.len()], previous);
            for (shard_id, partitions) in (0..30).flat_map(|id| [(id, 0..u32::MAX), (id, 4..11)]) {
                let expected = (0..placement.partition_count)
                    .filter(|p| partitions.contains(p) && current[*p as usize] == shard_id);
                assert!(placement.iter_shard_partitions(shard_id, partitions.clone()).eq(expected));
            }
            assert!(placement.iter_shard_ids().eq(BTreeSet::from_iter(current)));
        }
    }
}
