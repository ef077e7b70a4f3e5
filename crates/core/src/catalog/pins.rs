//! Derives from the live forks which offsets of expired and dropped logs must stay.
//!
//! Below a committed start, and in a dropped log, a new fork can only read what its parent already
//! pins. So the pinned set there never grows, and a table of any age is safe to act on.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use forklog_env::{HashMap, HashSet};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::Catalog;
use super::stops::ForkStops;
use crate::fork::{Extent, ForkDescriptor};
use crate::shard::{PinnedRanges, StopTable};
use crate::{LogId, Placement, ShardId, TopicId};

/// Sorted and disjoint. Most dropped logs have one range, which then takes no allocation.
type RangeSet = SmallVec<[Range<i64>; 1]>;

/// A consistent view of the catalog, for work that is too long for the controller's task.
pub struct CatalogSnapshot {
    catalog_index: u64,
    last_id: TopicId,
    start_offsets: BTreeMap<TopicId, Vec<i64>>,
    stops: ForkStops,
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
            stops: self.stops.clone(),
            forks: self.forks.values().map(|fork| fork.descriptor.clone()).collect(),
        }
    }
}

pub struct PinTable {
    pub catalog_index: u64,
    last_id: TopicId,
    fork_ids: HashSet<TopicId>,
    start_offsets: BTreeMap<TopicId, Vec<i64>>,
    /// By root, then by pinned partition, with the partition's shard.
    root_pins: BTreeMap<TopicId, HashMap<u32, (ShardId, RangeSet)>>,
    /// Of dropped forks.
    tail_pins: BTreeMap<(ShardId, LogId), RangeSet>,
    /// By dropped fork: the partitions in which its tail is pinned whole. A continuous child pins
    /// the tail in each of its partitions, written or not.
    whole_tail_pins: BTreeMap<TopicId, (Placement, RangeSet)>,
    stops: ForkStops,
    /// By topic log and stop: the lowest offset that a fork of that stop reads.
    stopped_pins: BTreeMap<ShardId, BTreeMap<(LogId, TopicId), i64>>,
}

/// What the forks of one stop pin in a topic's log. Only the shard knows where that ends.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct StoppedPin {
    pub log_id: LogId,
    stop_id: TopicId,
    start_offset: i64,
}

impl StoppedPin {
    /// It has no end while `stops` lacks its stop.
    pub fn add_to(&self, pins: &mut PinnedRanges, stops: &StopTable) {
        let end_offset = stops.find_end_offset(self.log_id, self.stop_id).unwrap_or(i64::MAX);
        if self.start_offset < end_offset {
            let mut ranges = RangeSet::from_vec(std::mem::take(pins));
            insert_range(&mut ranges, self.start_offset..end_offset);
            *pins = ranges.into_vec();
        }
    }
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
        let CatalogSnapshot { catalog_index, last_id, start_offsets, stops, forks } = snapshot;
        let fork_ids = forks.iter().map(|fork| fork.id).collect();
        let (root_pins, tail_pins, whole_tail_pins, stopped_pins) = Default::default();
        (
            Self {
                catalog_index,
                last_id,
                fork_ids,
                start_offsets,
                root_pins,
                tail_pins,
                whole_tail_pins,
                stops,
                stopped_pins,
            },
            forks,
        )
    }

    /// Takes time in proportion to the fork's rows, and no memory for a partition that pins nothing.
    pub fn add_fork(&mut self, fork: &ForkDescriptor) {
        let (placement, root_id, prefixes) =
            (fork.placement, fork.placement.root_id, &fork.prefixes);
        let stop_id = prefixes.find_follower_id(fork.id).and_then(|id| self.stops.find_stop_id(id));
        let start_offsets = self.start_offsets.get(&root_id);
        let root_pins = self.root_pins.entry(root_id).or_default();
        let mut add_extent = |partition: u32, Extent { owner_id, offsets }| {
            if let Some(stop_id) = stop_id
                && (owner_id, offsets.end) == (root_id, i64::MAX)
            {
                let pins = self.stopped_pins.entry(placement.get_shard_id(partition)).or_default();
                let start =
                    pins.entry((LogId { owner_id, partition }, stop_id)).or_insert(i64::MAX);
                *start = offsets.start.min(*start);
            } else if owner_id == root_id {
                let index = partition as usize;
                let end =
                    start_offsets.map_or(offsets.end, |starts| offsets.end.min(starts[index]));
                if offsets.start < end {
                    let create_entry = || (placement.get_shard_id(partition), RangeSet::new());
                    let (_, ranges) = root_pins.entry(partition).or_insert_with(create_entry);
                    add_range(ranges, offsets.start..end);
                }
            } else if self.fork_ids.contains(&owner_id) {
                // A live fork keeps its whole tail.
            } else if offsets == (0..i64::MAX) {
                let entry = self.whole_tail_pins.entry(owner_id);
                let (_, partitions) = entry.or_insert_with(|| (placement, RangeSet::new()));
                add_range(partitions, partition.into()..i64::from(partition) + 1);
            } else {
                let key = (placement.get_shard_id(partition), LogId { owner_id, partition });
                add_range(self.tail_pins.entry(key).or_default(), offsets);
            }
        };
        if !(prefixes.has_merges() || prefixes.is_continuous() && prefixes.has_tails()) {
            return prefixes.visit_extents(root_id, add_extent);
        }
        prefixes.visit_rows(|partition, prefix| {
            for Extent { owner_id, mut offsets } in prefix.list_pinned_extents(root_id) {
                // A tail has no records below its first offset.
                if offsets.end == i64::MAX
                    && prefix.tails.last() == Some(&(offsets.start, owner_id))
                {
                    offsets.start = 0;
                }
                add_extent(partition, Extent { owner_id, offsets });
            }
        });
    }

    pub fn estimate_memory_bytes(&self) -> u64 {
        let root_count: usize = self.root_pins.values().map(HashMap::capacity).sum();
        let root_bytes = root_count * size_of::<(u32, (ShardId, RangeSet))>();
        let tail_bytes = self.tail_pins.len() * size_of::<((ShardId, LogId), RangeSet)>()
            + self.whole_tail_pins.len() * size_of::<(TopicId, (Placement, RangeSet))>();
        let id_bytes = self.fork_ids.capacity() * size_of::<TopicId>();
        // A B-tree's nodes are about two thirds full.
        (root_bytes + tail_bytes * 3 / 2 + id_bytes) as u64
    }

    /// An ID that this table has never seen is of a newer topic or fork, not of a dropped one.
    pub fn is_dropped(&self, owner_id: TopicId) -> bool {
        owner_id <= self.last_id
            && !self.start_offsets.contains_key(&owner_id)
            && !self.fork_ids.contains(&owner_id)
    }

    /// The pins that [`Self::get_topic_pins`] and [`Self::get_dropped_pins`] leave out.
    pub fn iter_stopped_pins(&self, shard_id: ShardId) -> impl Iterator<Item = StoppedPin> {
        let pins = self.stopped_pins.get(&shard_id).into_iter().flatten();
        pins.map(|(&(log_id, stop_id), &start_offset)| StoppedPin { log_id, stop_id, start_offset })
    }

    /// The committed start of a live topic's log, and the pins below it.
    pub fn get_topic_pins(&self, log_id: LogId) -> Option<(i64, PinnedRanges)> {
        let start_offset =
            *self.start_offsets.get(&log_id.owner_id)?.get(log_id.partition as usize)?;
        let pins =
            self.root_pins.get(&log_id.owner_id).and_then(|pins| pins.get(&log_id.partition));
        Some((start_offset, pins.map_or_else(Vec::new, |(_, ranges)| ranges.to_vec())))
    }

    /// The pins of a dropped topic or fork in one shard, sorted by partition. A partition that only
    /// stopped forks pin is listed without a range.
    pub fn get_dropped_pins(
        &self,
        shard_id: ShardId,
        owner_id: TopicId,
    ) -> Vec<(u32, PinnedRanges)> {
        let root_pins = (self.root_pins.get(&owner_id).into_iter().flatten())
            .filter(|(_, (other_id, _))| *other_id == shard_id)
            .map(|(partition, (_, ranges))| (*partition, ranges.to_vec()));
        let get_key = |partition| (shard_id, LogId { owner_id, partition });
        let tail_pins = self.tail_pins.range(get_key(0)..=get_key(u32::MAX));
        let tail_pins = tail_pins.map(|((_, log_id), ranges)| (log_id.partition, ranges.to_vec()));
        let get_key = |partition| (LogId { owner_id, partition }, 0);
        let stopped_pins = self.stopped_pins.get(&shard_id).into_iter();
        let stopped_pins = stopped_pins.flat_map(|pins| pins.range(get_key(0)..get_key(u32::MAX)));
        let stopped_pins = stopped_pins.map(|((log_id, _), _)| (log_id.partition, Vec::new()));
        let mut pins = BTreeMap::from_iter(stopped_pins.chain(root_pins).chain(tail_pins));
        if let Some((placement, partitions)) = self.whole_tail_pins.get(&owner_id) {
            let partitions = partitions.iter().flat_map(|range| {
                placement.iter_shard_partitions(shard_id, range.start as u32..range.end as u32)
            });
            pins.extend(partitions.map(|partition| (partition, Vec::from_iter(Some(0..i64::MAX)))));
        }
        Vec::from_iter(pins)
    }
}
