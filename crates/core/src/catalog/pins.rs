//! Derives from the live forks which offsets of expired and dropped logs must stay.
//!
//! Below a committed start, and in a dropped log, a new fork can only read what its parent already
//! pins. So the pinned set there never grows, and a table of any age is safe to act on.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use forklog_env::HashSet;
use smallvec::SmallVec;

use super::Catalog;
use crate::fork::{Extent, ForkDescriptor};
use crate::shard::PinnedRanges;
use crate::{LogId, ShardId, TopicId};

/// Sorted and disjoint. Most dropped logs have one range, which then takes no allocation.
type RangeSet = SmallVec<[Range<i64>; 1]>;

/// A consistent view of the catalog, for work that is too long for the controller's task.
pub struct CatalogSnapshot {
    catalog_index: u64,
    last_id: TopicId,
    start_offsets: BTreeMap<TopicId, Vec<i64>>,
    /// Sorted by ID.
    pub forks: Vec<Arc<ForkDescriptor>>,
}

impl Catalog {
    /// While this is unchanged, an earlier [`PinTable`] frees as much as a new one would.
    pub fn get_release_index(&self) -> u64 {
        self.release_index
    }

    pub fn take_snapshot(&self) -> CatalogSnapshot {
        CatalogSnapshot {
            catalog_index: self.counters.index,
            last_id: self.counters.last_id,
            start_offsets: self.start_offsets.clone(),
            forks: self.forks.values().map(|fork| fork.descriptor.clone()).collect(),
        }
    }
}

pub struct PinTable {
    pub catalog_index: u64,
    last_id: TopicId,
    fork_ids: HashSet<TopicId>,
    start_offsets: BTreeMap<TopicId, Vec<i64>>,
    /// By root, then by partition, with the partition's shard.
    root_pins: BTreeMap<TopicId, Vec<(ShardId, RangeSet)>>,
    /// Of dropped forks.
    tail_pins: BTreeMap<(ShardId, LogId), RangeSet>,
}

#[inline]
fn add_range(ranges: &mut RangeSet, range: Range<i64>) {
    // Forks are added in order of creation, so most ranges extend the last.
    if let Some(last) =
        ranges.last_mut().filter(|last| (last.start..=last.end).contains(&range.start))
    {
        last.end = last.end.max(range.end);
    } else {
        insert_range(ranges, range);
    }
}

fn insert_range(ranges: &mut RangeSet, range: Range<i64>) {
    let overlap = ranges.partition_point(|r| r.end < range.start)
        ..ranges.partition_point(|r| r.start <= range.end);
    let merged =
        ranges[overlap.clone()].iter().fold(range, |a, b| a.start.min(b.start)..a.end.max(b.end));
    ranges.drain(overlap.clone());
    ranges.insert(overlap.start, merged);
}

impl PinTable {
    /// Returns a table without pins, and the forks that must all be added before it is used.
    pub fn new(snapshot: CatalogSnapshot) -> (Self, Vec<Arc<ForkDescriptor>>) {
        let CatalogSnapshot { catalog_index, last_id, start_offsets, forks } = snapshot;
        let fork_ids = forks.iter().map(|fork| fork.id).collect();
        let (root_pins, tail_pins) = Default::default();
        (Self { catalog_index, last_id, fork_ids, start_offsets, root_pins, tail_pins }, forks)
    }

    pub fn add_fork(&mut self, fork: &ForkDescriptor) {
        let (placement, root_id) = (fork.placement, fork.placement.root_id);
        let start_offsets = self.start_offsets.get(&root_id);
        let root_pins = self.root_pins.entry(root_id).or_default();
        let new_partitions = root_pins.len() as u32..placement.partition_count;
        root_pins.extend(new_partitions.map(|p| (placement.get_shard_id(p), RangeSet::new())));
        fork.prefixes.visit_extents(root_id, |partition, Extent { owner_id, offsets }| {
            if owner_id == root_id {
                let index = partition as usize;
                let end =
                    start_offsets.map_or(offsets.end, |starts| offsets.end.min(starts[index]));
                if offsets.start < end {
                    add_range(&mut root_pins[index].1, offsets.start..end);
                }
            } else if !self.fork_ids.contains(&owner_id) {
                let key = (placement.get_shard_id(partition), LogId { owner_id, partition });
                add_range(self.tail_pins.entry(key).or_default(), offsets);
            }
        });
    }

    pub fn estimate_memory_bytes(&self) -> u64 {
        let root_count: usize = self.root_pins.values().map(Vec::len).sum();
        // A B-tree's nodes are about two thirds full.
        let tail_bytes = self.tail_pins.len() * size_of::<((ShardId, LogId), RangeSet)>() * 3 / 2;
        let id_bytes = self.fork_ids.capacity() * size_of::<TopicId>();
        (root_count * size_of::<(ShardId, RangeSet)>() + tail_bytes + id_bytes) as u64
    }

    /// An ID that this table has never seen is of a newer topic or fork, not of a dropped one.
    pub fn is_dropped(&self, owner_id: TopicId) -> bool {
        owner_id <= self.last_id
            && !self.start_offsets.contains_key(&owner_id)
            && !self.fork_ids.contains(&owner_id)
    }

    /// The committed start of a live topic's log, and the pins below it.
    pub fn get_topic_pins(&self, log_id: LogId) -> Option<(i64, PinnedRanges)> {
        let start_offset =
            *self.start_offsets.get(&log_id.owner_id)?.get(log_id.partition as usize)?;
        let pins = self
            .root_pins
            .get(&log_id.owner_id)
            .and_then(|pins| pins.get(log_id.partition as usize));
        Some((start_offset, pins.map_or_else(Vec::new, |(_, ranges)| ranges.to_vec())))
    }

    /// The pins of a dropped topic or fork in one shard, sorted by partition.
    pub fn get_dropped_pins(
        &self,
        shard_id: ShardId,
        owner_id: TopicId,
    ) -> Vec<(u32, PinnedRanges)> {
        let root_pins = (0..).zip(self.root_pins.get(&owner_id).into_iter().flatten());
        let root_pins = root_pins
            .filter(|(_, (other_id, ranges))| *other_id == shard_id && !ranges.is_empty())
            .map(|(partition, (_, ranges))| (partition, ranges.to_vec()));
        let get_key = |partition| (shard_id, LogId { owner_id, partition });
        let tail_pins = self.tail_pins.range(get_key(0)..=get_key(u32::MAX));
        let tail_pins = tail_pins.map(|((_, log_id), ranges)| (log_id.partition, ranges.to_vec()));
        root_pins.chain(tail_pins).collect()
    }
}
