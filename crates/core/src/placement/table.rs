//! The cluster map's table of the partitions and coordinator keys that have left their first shard.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use forklog_encoding::wire_format;

use super::Placement;
use crate::{ShardId, TopicId};

/// What a shard has passed to a new one. It selects by partition number, so it includes every log of
/// a partition.
#[wire_format]
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ShardSplit {
    pub child_id: ShardId,
    /// The partitions from this number have moved.
    pub first_partition: u32,
    /// No partition of a later topic has moved.
    pub last_root_id: TopicId,
    /// The coordinator keys from this mixed hash have moved.
    pub first_key_hash: Option<u32>,
    /// The child's objects of earlier epochs are in the directory of an ancestor.
    pub first_object_epoch: u32,
    /// Added to the child's term in leader epochs, so that those exceed the parent's.
    pub term_offset: u32,
}

impl ShardSplit {
    /// Returns this split with no partition and no coordinator key, which ends a pending split.
    pub fn abandon(self) -> Self {
        Self { first_partition: u32::MAX, first_key_hash: None, ..self }
    }

    pub fn is_abandoned(&self) -> bool {
        *self == self.abandon()
    }

    pub fn has_partition(&self, root_id: TopicId, partition: u32) -> bool {
        root_id <= self.last_root_id && partition >= self.first_partition
    }

    pub fn has_key(&self, key_hash: u32) -> bool {
        // The high bits of FNV-1a hardly depend on the last bytes of a key.
        let mixed_hash = key_hash.wrapping_mul(0x9e37_79b9);
        self.first_key_hash.is_some_and(|first_hash| mixed_hash >= first_hash)
    }
}

/// Its size follows the number of shards, and not that of partitions or forks. A clone shares its rows.
#[wire_format]
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ShardTable {
    /// By parent, oldest first.
    splits: Arc<BTreeMap<ShardId, Vec<ShardSplit>>>,
    /// By child.
    parent_ids: Arc<BTreeMap<ShardId, ShardId>>,
}

impl ShardTable {
    pub fn add_split(&mut self, parent_id: ShardId, split: ShardSplit) {
        Arc::make_mut(&mut self.splits).entry(parent_id).or_default().push(split);
        Arc::make_mut(&mut self.parent_ids).insert(split.child_id, parent_id);
    }

    pub(crate) fn remove_last_split(&mut self, parent_id: ShardId) -> ShardSplit {
        let splits = Arc::make_mut(&mut self.splits);
        let split = splits.get_mut(&parent_id).and_then(Vec::pop).expect("the shard has split");
        splits.retain(|_, splits| !splits.is_empty());
        Arc::make_mut(&mut self.parent_ids).remove(&split.child_id);
        split
    }

    pub fn get_splits(&self, parent_id: ShardId) -> &[ShardSplit] {
        self.splits.get(&parent_id).map_or(&[], Vec::as_slice)
    }

    /// A request for all that a shard holds carries this. See `Shard::check_split_count`.
    pub fn count_splits(&self, parent_id: ShardId) -> usize {
        self.get_splits(parent_id).len()
    }

    /// `shard_id`, its parent, and so on.
    pub fn iter_lineage(&self, shard_id: ShardId) -> impl Iterator<Item = ShardId> {
        std::iter::successors(Some(shard_id), |id| self.parent_ids.get(id).copied())
    }

    /// The parent of `child_id`, and the split that created it.
    pub fn find_origin(&self, child_id: ShardId) -> Option<(ShardId, &ShardSplit)> {
        let parent_id = *self.parent_ids.get(&child_id)?;
        Some((parent_id, self.get_splits(parent_id).iter().find(|s| s.child_id == child_id)?))
    }

    /// Returns `child_id`, the later children of `parent_id`, and the descendants of all those, each
    /// after its parent and its earlier siblings. It is empty unless `parent_id` has that child.
    pub fn list_dependent_children(&self, parent_id: ShardId, child_id: ShardId) -> Vec<ShardId> {
        let list_children = |id| self.get_splits(id).iter().map(|split| split.child_id);
        let mut ids = Vec::from_iter(list_children(parent_id).skip_while(|&id| id != child_id));
        let mut visited_count = 0;
        while let Some(&id) = ids.get(visited_count) {
            ids.extend(list_children(id));
            visited_count += 1;
        }
        ids
    }

    /// The shard that has uploaded those objects of `shard_id` that have `epoch`.
    pub fn find_uploader(&self, mut shard_id: ShardId, epoch: u32) -> ShardId {
        while let Some((parent_id, split)) = self.find_origin(shard_id)
            && epoch < split.first_object_epoch
        {
            shard_id = parent_id;
        }
        shard_id
    }

    pub fn get_term_offset(&self, shard_id: ShardId) -> u32 {
        self.find_origin(shard_id).map_or(0, |(_, split)| split.term_offset)
    }

    pub(crate) fn get_highest_term_offset(&self) -> u32 {
        self.splits.values().flatten().map(|split| split.term_offset).fold(0, u32::max)
    }

    /// The mixed hashes of the coordinator keys that `shard_id` can hold.
    pub(crate) fn get_key_hashes(
        &self,
        initial_shard_count: u32,
        shard_id: ShardId,
    ) -> Option<Range<u32>> {
        let start = match self.find_origin(shard_id) {
            Some((_, split)) => split.first_key_hash,
            None => (shard_id < initial_shard_count).then_some(0),
        };
        let ends = self.get_splits(shard_id).iter().filter_map(|split| split.first_key_hash);
        Some(start?..ends.fold(u32::MAX, u32::min))
    }

    fn follow_splits(
        &self,
        mut shard_id: ShardId,
        is_match: impl Fn(&&ShardSplit) -> bool,
    ) -> ShardId {
        while let Some(split) = self.get_splits(shard_id).iter().find(&is_match) {
            shard_id = split.child_id;
        }
        shard_id
    }

    pub fn get_shard_id(&self, placement: &Placement, partition: u32) -> ShardId {
        self.follow_partition(placement.get_shard_id(partition), placement.root_id, partition)
    }

    /// The shard of a partition that `shard_id` has held.
    pub fn follow_partition(&self, shard_id: ShardId, root_id: TopicId, partition: u32) -> ShardId {
        self.follow_splits(shard_id, |split| split.has_partition(root_id, partition))
    }

    /// The shards that hold a partition of `placement`, ascending.
    pub fn list_shard_ids(&self, placement: &Placement) -> Vec<ShardId> {
        let has_topic = |split: &&ShardSplit| placement.root_id <= split.last_root_id;
        let mut shard_ids = self.add_descendants(placement.iter_shard_ids(), has_topic);
        shard_ids.retain(|&id| self.iter_partitions(*placement, id, 0..u32::MAX).next().is_some());
        shard_ids
    }

    fn add_descendants(
        &self,
        shard_ids: impl Iterator<Item = ShardId>,
        is_match: impl Fn(&&ShardSplit) -> bool,
    ) -> Vec<ShardId> {
        let (mut pending_ids, mut found_ids) = (Vec::from_iter(shard_ids), BTreeSet::new());
        while let Some(shard_id) = pending_ids.pop() {
            if found_ids.insert(shard_id) {
                let splits = self.get_splits(shard_id).iter().filter(&is_match);
                pending_ids.extend(splits.map(|split| split.child_id));
            }
        }
        Vec::from_iter(found_ids)
    }

    /// Those of `partitions` that `shard_id` holds, without a visit of the others. They ascend unless
    /// the topic started in several shards of that shard's lineage.
    pub fn iter_partitions(
        &self,
        placement: Placement,
        shard_id: ShardId,
        partitions: Range<u32>,
    ) -> impl Iterator<Item = u32> + Clone {
        let find_end = move |splits: &[ShardSplit], end: u32| {
            let splits = splits.iter().filter(|split| placement.root_id <= split.last_root_id);
            splits.map(|split| split.first_partition).fold(end, u32::min)
        };
        let find_parent_range = move |(child_id, range): &(ShardId, Range<u32>)| {
            let parent_id = *self.parent_ids.get(child_id)?;
            let splits = self.get_splits(parent_id);
            let index = splits.iter().position(|split| split.child_id == *child_id)?;
            let start = range.start.max(splits[index].first_partition);
            (placement.root_id <= splits[index].last_root_id)
                .then(|| (parent_id, start..find_end(&splits[..index], range.end)))
        };
        let own_range = partitions.start..find_end(self.get_splits(shard_id), partitions.end);
        std::iter::successors(Some((shard_id, own_range)), find_parent_range)
            .flat_map(move |(first_id, range)| placement.iter_shard_partitions(first_id, range))
    }

    /// A key starts in one of the first `initial_shard_count` shards.
    pub(crate) fn find_coordinator_shard(
        &self,
        initial_shard_count: u32,
        key_hash: u32,
    ) -> Option<ShardId> {
        let first_id = key_hash.checked_rem(initial_shard_count)?;
        Some(self.follow_splits(first_id, |split| split.has_key(key_hash)))
    }

    pub(crate) fn list_coordinator_shards(&self, initial_shard_count: u32) -> Vec<ShardId> {
        self.add_descendants(0..initial_shard_count, |split| split.first_key_hash.is_some())
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn listings_agree_with_lookups_after_random_splits() {
        let (mut random, mut table, mut placements) =
            (StdRng::seed_from_u64(1), ShardTable::default(), Vec::new());
        for child_id in 3..24 {
            let root_id = child_id.into();
            placements.push(Placement::new(root_id, random.random_range(1..90), 1, child_id));
            let split = ShardSplit {
                child_id,
                first_partition: random.random_range(0..90),
                last_root_id: root_id,
                first_key_hash: random.random_bool(0.5).then(|| random.random()),
                ..ShardSplit::default()
            };
            table.add_split(random.random_range(0..child_id), split);
        }
        for placement in placements {
            let partitions = 0..placement.partition_count;
            let shard_ids =
                Vec::from_iter(partitions.clone().map(|p| table.get_shard_id(&placement, p)));
            assert!(table.list_shard_ids(&placement).iter().eq(BTreeSet::from_iter(&shard_ids)));
            for shard_id in 0..24 {
                let mut listed = Vec::from_iter(table.iter_partitions(placement, shard_id, 5..70));
                listed.sort_unstable();
                let is_expected =
                    |p: &u32| (5..70).contains(p) && shard_ids[*p as usize] == shard_id;
                assert!(partitions.clone().filter(is_expected).eq(listed));
            }
        }
        let coordinator_ids = table.list_coordinator_shards(3);
        for _ in 0..1000 {
            assert!(
                coordinator_ids
                    .contains(&table.find_coordinator_shard(3, random.random()).unwrap())
            );
        }
    }
}
