//! Finds the shards that hold too many partitions for a cluster that has grown.

use super::ShardSplit;
use crate::catalog::ClusterMap;
use crate::{Feature, ShardId, TopicId};

/// A shard with this multiple of its share of the partitions is split.
const SPLIT_LEVEL: f64 = 1.5;
/// Creations and deletions of topics alone often leave two partitions in one shard.
const MIN_PARTITION_COUNT: f64 = 3.0;
/// Shards are never merged, so splits end at this multiple of the target shard count.
const MAX_SHARD_SURPLUS: usize = 2;

#[derive(Clone, Copy, Debug)]
pub struct SplitProposal {
    pub parent_id: ShardId,
    /// It has no `child_id` yet.
    pub split: ShardSplit,
    pub partition_count: u32,
}

#[derive(Clone, Debug, Default)]
pub struct Growth {
    /// By shard: its partitions of topics, once the pending splits have finished.
    pub partition_counts: Vec<u32>,
    /// The largest shard is first.
    pub proposals: Vec<SplitProposal>,
}

/// Returns the split of `parent_id` at `first_partition` that also moves `key_share` of its keys.
pub(crate) fn create_split(
    map: &ClusterMap,
    parent_id: ShardId,
    first_partition: u32,
    key_share: f64,
) -> ShardSplit {
    let hashes = map.shard_table.get_key_hashes(map.topology.initial_shard_count, parent_id);
    let first_key_hash = hashes.map(|hashes| hashes.end - (hashes.len() as f64 * key_share) as u32);
    ShardSplit { first_partition, first_key_hash, ..ShardSplit::default() }
}

impl Growth {
    /// `node_count` is the number of nodes that can take replicas.
    pub fn new(map: &ClusterMap, node_count: usize) -> Self {
        Self::from_topics_before(map, node_count, TopicId::MAX)
    }

    /// Counts only the partitions of the topics whose IDs are below `end_id`.
    pub fn from_topics_before(map: &ClusterMap, node_count: usize, end_id: TopicId) -> Self {
        let (topology, mut table) = (&map.topology, map.shard_table.clone());
        for (&parent_id, split) in &topology.pending_splits {
            table.add_split(parent_id, ShardSplit { last_root_id: TopicId::MAX, ..*split });
        }
        let mut shards = vec![Vec::new(); topology.shards.len()];
        let placements = map.iter_topics().map(|topic| &topic.placement);
        for placement in placements.filter(|placement| placement.root_id < end_id) {
            for partition in 0..placement.partition_count {
                shards[table.get_shard_id(placement, partition) as usize].push(partition);
            }
        }
        let partition_counts = Vec::from_iter(shards.iter().map(|shard| shard.len() as u32));
        let target_count = topology.compute_shard_count(node_count);
        if !map.supports(Feature::ShardSplits) || target_count <= topology.initial_shard_count {
            return Self { partition_counts, proposals: Vec::new() };
        }
        let total_count: f64 = partition_counts.iter().map(|&count| f64::from(count)).sum();
        let share = (total_count / f64::from(target_count)).max(1.0);
        let propose_split = |(parent_id, mut partitions): (ShardId, Vec<u32>)| {
            let count = partitions.len() as f64;
            if count < (SPLIT_LEVEL * share).max(MIN_PARTITION_COUNT) {
                return None;
            }
            // Each split takes one share from the top, so a partition is copied only once.
            let kept_count = partitions.len() - (count / (count / share).round()).round() as usize;
            partitions.sort_unstable();
            let indexes = (1..partitions.len()).filter(|&i| partitions[i - 1] < partitions[i]);
            let index = indexes.min_by_key(|index| index.abs_diff(kept_count))?;
            let partition_count = (partitions.len() - index) as u32;
            let split =
                create_split(map, parent_id, partitions[index], f64::from(partition_count) / count);
            Some(SplitProposal { parent_id, split, partition_count })
        };
        let mut proposals = Vec::from_iter((0..).zip(shards).filter_map(propose_split));
        proposals.retain(|proposal| !topology.is_splitting(proposal.parent_id));
        // Each attempt that does not fit leaves an empty shard, so only an operator repeats it.
        let find_last_split = |parent_id| map.shard_table.get_splits(parent_id).last();
        proposals.retain(|p| !find_last_split(p.parent_id).is_some_and(ShardSplit::is_abandoned));
        proposals.sort_by_key(|p| std::cmp::Reverse(partition_counts[p.parent_id as usize]));
        let max_count = (MAX_SHARD_SURPLUS * target_count as usize)
            .min(crate::membership::MAX_SHARD_COUNT as usize);
        proposals.truncate(max_count.saturating_sub(topology.shards.len()));
        Self { partition_counts, proposals }
    }
}
