//! Derives from the live forks which offsets of expired and dropped logs must stay.
//!
//! Below a committed start, behind a base fence, and in a dropped log, a new fork can only read what
//! its parent already pins. So the pinned set there never grows, and a table of any age is safe to
//! act on.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use forklog_env::{HashMap, HashSet};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::Catalog;
use super::base_fences::BaseFences;
use super::stops::ForkStops;
use crate::fork::{Base, Extent, ForkDescriptor, Prefix, is_base_id};
use crate::shard::{PinnedRanges, Shard, StopTable};
use crate::{LogId, Placement, ShardId, ShardTable, TopicId};

/// Sorted and disjoint. Most dropped logs have one range, which then takes no allocation.
type RangeSet = SmallVec<[Range<i64>; 1]>;
/// Those of one continuous ancestor's log.
type MergedPins = SmallVec<[MergedPin; 1]>;

/// A consistent view of the catalog, for work that is too long for the controller's task.
pub struct CatalogSnapshot {
    catalog_index: u64,
    last_id: TopicId,
    shard_table: ShardTable,
    start_offsets: BTreeMap<TopicId, Vec<i64>>,
    base_fences: BaseFences,
    stops: ForkStops,
    /// Their logs stay until the shards have reported their end offsets.
    closing_forks: Vec<Arc<ForkDescriptor>>,
    /// The edit layers that are being written.
    reserved_layer_ids: Vec<TopicId>,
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
            shard_table: self.map.shard_table.clone(),
            start_offsets: self.start_offsets.clone(),
            base_fences: self.base_fences.clone(),
            stops: self.stops.clone(),
            closing_forks: self.iter_closing_forks().map(|fork| fork.descriptor.clone()).collect(),
            reserved_layer_ids: self.edit_reservations.keys().copied().collect(),
            forks: self.forks.values().map(|fork| fork.descriptor.clone()).collect(),
        }
    }
}

pub struct PinTable {
    pub catalog_index: u64,
    last_id: TopicId,
    shard_table: ShardTable,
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
    /// By the log of the continuous ancestor.
    merged_pins: BTreeMap<(ShardId, LogId), MergedPins>,
    base_fences: BaseFences,
    fence_ids: HashSet<TopicId>,
    /// By topic log and base.
    base_pins: BTreeMap<(LogId, TopicId), RangeSet>,
}

/// The fence of a compacted log, and what forks read of its bases.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct BasePins {
    pub fence: Base,
    pub ranges: BTreeMap<TopicId, PinnedRanges>,
}

/// What forks read of a continuous ancestor that has own records. Only the shard knows which logs
/// hold those offsets.
#[derive(Clone, Serialize, Deserialize)]
pub struct MergedPin {
    root_log_id: LogId,
    stop_id: Option<TopicId>,
    /// Names the logs, with the ancestor as its last merge. `ranges` replaces its offsets.
    prefix: Prefix,
    ranges: Vec<Range<i64>>,
}

impl MergedPin {
    fn has_same_logs(&self, prefix: &Prefix) -> bool {
        let merge_ids = prefix.merges.iter().map(|merge| merge.owner_id);
        self.prefix.tails == prefix.tails
            && self.prefix.base == prefix.base
            && self.prefix.merges.iter().map(|merge| merge.owner_id).eq(merge_ids)
    }

    /// Pins of one range each, whose resolution takes a bounded time.
    pub fn split_ranges(mut self) -> impl Iterator<Item = Self> {
        let ranges = std::mem::take(&mut self.ranges);
        ranges.into_iter().map(move |range| Self { ranges: vec![range], ..self.clone() })
    }

    /// `shard` must have applied all that it had committed when the pin table was built.
    pub fn list_ranges(&self, shard: &Shard) -> Vec<(LogId, Range<i64>)> {
        let list_extents = |offsets: &Range<i64>| {
            shard.list_exact_extents(self.root_log_id, &self.prefix, offsets.clone())
        };
        let stop_offset =
            self.stop_id.and_then(|id| shard.get_stops().find_end_offset(self.root_log_id, id));
        let to_range = |Extent { owner_id, mut offsets }| {
            if (owner_id, offsets.end) == (self.root_log_id.owner_id, i64::MAX) {
                offsets.end = stop_offset.unwrap_or(i64::MAX);
            }
            (!offsets.is_empty()).then_some((LogId { owner_id, ..self.root_log_id }, offsets))
        };
        self.ranges.iter().flat_map(list_extents).filter_map(to_range).collect()
    }
}

/// `range` is not empty.
pub fn add_pinned_range(pins: &mut PinnedRanges, range: Range<i64>) {
    let mut ranges = RangeSet::from_vec(std::mem::take(pins));
    add_range(&mut ranges, range);
    *pins = ranges.into_vec();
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
            add_pinned_range(pins, self.start_offset..end_offset);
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

/// Forks that read the same logs share a pin, so there are few for each continuous ancestor's log.
fn add_merged_pin(
    pins: &mut MergedPins,
    root_log_id: LogId,
    stop_id: Option<TopicId>,
    prefix: Prefix,
) {
    let range = prefix.start..if prefix.is_continuous { i64::MAX } else { prefix.end };
    match pins.iter_mut().find(|pin| pin.stop_id == stop_id && pin.has_same_logs(&prefix)) {
        Some(pin) => {
            for (merge, other) in pin.prefix.merges.iter_mut().zip(&prefix.merges) {
                merge.record_count = merge.record_count.max(other.record_count);
            }
            if !range.is_empty() {
                add_pinned_range(&mut pin.ranges, range);
            }
        }
        None => {
            let ranges = Vec::from_iter(Some(range).filter(|range| !range.is_empty()));
            pins.push(MergedPin { root_log_id, stop_id, prefix, ranges });
        }
    }
}

impl PinTable {
    /// Returns a table without pins, and the forks that must all be added before it is used. Its
    /// users must add [`Self::iter_merged_pins`].
    pub fn new(snapshot: CatalogSnapshot) -> (Self, Vec<Arc<ForkDescriptor>>) {
        let CatalogSnapshot {
            catalog_index,
            last_id,
            shard_table,
            start_offsets,
            base_fences,
            stops,
            closing_forks,
            reserved_layer_ids,
            mut forks,
        } = snapshot;
        forks.extend(closing_forks);
        let fork_ids = forks.iter().map(|fork| fork.id).chain(reserved_layer_ids).collect();
        let (root_pins, tail_pins, whole_tail_pins, stopped_pins) = Default::default();
        (
            Self {
                catalog_index,
                last_id,
                shard_table,
                fork_ids,
                start_offsets,
                root_pins,
                tail_pins,
                whole_tail_pins,
                stops,
                stopped_pins,
                merged_pins: BTreeMap::new(),
                fence_ids: base_fences.0.values().flatten().map(|base| base.id).collect(),
                base_fences,
                base_pins: BTreeMap::new(),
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
        let get_shard_id = |partition| self.shard_table.get_shard_id(&placement, partition);
        let fences = self.base_fences.0.get(&root_id).map_or(&[][..], Vec::as_slice);
        // Below it, only pins keep the topic's own log.
        let get_retained_start = |partition: u32| {
            let horizon = fences.get(partition as usize).map_or(0, |fence| fence.horizon);
            start_offsets.map_or(i64::MAX, |starts| starts[partition as usize].max(horizon))
        };
        let is_collectable = |partition: u32, Extent { owner_id, offsets }: &Extent| {
            if *owner_id == root_id {
                offsets.start < get_retained_start(partition)
            } else {
                !self.fork_ids.contains(owner_id) && !is_base_id(*owner_id)
            }
        };
        // The logs that must stay, although the table has no range for them.
        let mut merged_log_ids = Vec::new();
        let mut add_extent = |partition: u32, Extent { owner_id, offsets }| {
            if let Some(stop_id) = stop_id
                && (owner_id, offsets.end) == (root_id, i64::MAX)
            {
                let pins = self.stopped_pins.entry(get_shard_id(partition)).or_default();
                let start =
                    pins.entry((LogId { owner_id, partition }, stop_id)).or_insert(i64::MAX);
                *start = offsets.start.min(*start);
            } else if owner_id == root_id {
                let end = offsets.end.min(get_retained_start(partition));
                if offsets.start < end {
                    let create_entry = || (get_shard_id(partition), RangeSet::new());
                    let (_, ranges) = root_pins.entry(partition).or_insert_with(create_entry);
                    add_range(ranges, offsets.start..end);
                }
            } else if is_base_id(owner_id) {
                let key = (LogId { owner_id: root_id, partition }, owner_id);
                add_range(self.base_pins.entry(key).or_default(), offsets);
            } else if self.fork_ids.contains(&owner_id) {
                // A live fork keeps its whole tail.
            } else if offsets == (0..i64::MAX) {
                let entry = self.whole_tail_pins.entry(owner_id);
                let (_, partitions) = entry.or_insert_with(|| (placement, RangeSet::new()));
                add_range(partitions, partition.into()..i64::from(partition) + 1);
            } else {
                let key = (get_shard_id(partition), LogId { owner_id, partition });
                add_range(self.tail_pins.entry(key).or_default(), offsets);
            }
        };
        if !(prefixes.has_merges() || prefixes.is_continuous() && prefixes.has_tails()) {
            return prefixes.visit_extents(root_id, add_extent);
        }
        prefixes.visit_rows(|partition, prefix| {
            let mut extents = prefix.list_pinned_extents(root_id);
            if extents.iter().any(|extent| is_collectable(partition, extent))
                && let Some(part) = prefix.find_merged_part()
            {
                let owner_id = part.merges[part.merges.len() - 1].owner_id;
                let get_log_id = |owner_id| LogId { owner_id, partition };
                let lower_extents = extents.extract_if(.., |extent| extent.owner_id <= owner_id);
                merged_log_ids.extend(lower_extents.map(|extent| get_log_id(extent.owner_id)));
                let key = (get_shard_id(partition), get_log_id(owner_id));
                add_merged_pin(
                    self.merged_pins.entry(key).or_default(),
                    get_log_id(root_id),
                    stop_id,
                    part,
                );
            }
            for Extent { owner_id, mut offsets } in extents {
                // A tail has no records below its first offset.
                if offsets.end == i64::MAX
                    && prefix.tails.last() == Some(&(offsets.start, owner_id))
                {
                    offsets.start = 0;
                }
                add_extent(partition, Extent { owner_id, offsets });
            }
        });
        for log_id in merged_log_ids {
            let shard_id = get_shard_id(log_id.partition);
            if log_id.owner_id == root_id {
                root_pins.entry(log_id.partition).or_insert((shard_id, RangeSet::new()));
            } else if !self.fork_ids.contains(&log_id.owner_id) {
                self.tail_pins.entry((shard_id, log_id)).or_default();
            }
        }
    }

    pub fn estimate_memory_bytes(&self) -> u64 {
        let root_count: usize = self.root_pins.values().map(HashMap::capacity).sum();
        let root_bytes = root_count * size_of::<(u32, (ShardId, RangeSet))>();
        let tail_bytes = self.tail_pins.len() * size_of::<((ShardId, LogId), RangeSet)>()
            + self.whole_tail_pins.len() * size_of::<(TopicId, (Placement, RangeSet))>();
        let tail_bytes =
            tail_bytes + self.base_pins.len() * size_of::<((LogId, TopicId), RangeSet)>();
        let id_bytes = self.fork_ids.capacity() * size_of::<TopicId>();
        let merged_pins = self.merged_pins.values().flatten();
        let measure_pin = |MergedPin { prefix, ranges, .. }: &MergedPin| {
            size_of::<MergedPin>()
                + size_of_val(&prefix.tails[..])
                + size_of_val(&prefix.merges[..])
                + size_of_val(&ranges[..])
        };
        let merged_bytes: usize = merged_pins.map(measure_pin).sum();
        // A B-tree's nodes are about two thirds full.
        (root_bytes + (tail_bytes + merged_bytes) * 3 / 2 + id_bytes) as u64
    }

    /// The table that assigned the pins to shards. It has none for the child of a later split.
    pub fn get_shard_table(&self) -> &ShardTable {
        &self.shard_table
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

    /// They are left out like [`Self::iter_stopped_pins`].
    pub fn iter_merged_pins(&self, shard_id: ShardId) -> impl Iterator<Item = &MergedPin> {
        let get_key = move |shard_id| (shard_id, LogId { owner_id: 0, partition: 0 });
        let pins = self.merged_pins.range(get_key(shard_id)..get_key(shard_id + 1));
        pins.flat_map(|(_, pins)| pins)
    }

    /// Returns `None` if the topic's log `log_id` has neither a fence nor a pinned base.
    pub fn get_base_pins(&self, log_id: LogId) -> Option<BasePins> {
        let ranges = self.base_pins.range((log_id, 0)..=(log_id, TopicId::MAX));
        let ranges = ranges.map(|((_, base_id), ranges)| (*base_id, ranges.to_vec())).collect();
        Some(BasePins { fence: self.base_fences.get_fence(log_id), ranges })
            .filter(|pins| *pins != BasePins::default())
    }

    /// Whether `owner_id` is a base that no live topic is known to show. A cache can drop its records.
    pub fn is_superseded_base(&self, owner_id: TopicId) -> bool {
        is_base_id(owner_id) && !self.fence_ids.contains(&owner_id)
    }

    /// The committed start of a live topic's log, and the pins below it or below its fence's horizon.
    pub fn get_topic_pins(&self, log_id: LogId) -> Option<(i64, PinnedRanges)> {
        let start_offset =
            *self.start_offsets.get(&log_id.owner_id)?.get(log_id.partition as usize)?;
        let pins =
            self.root_pins.get(&log_id.owner_id).and_then(|pins| pins.get(&log_id.partition));
        Some((start_offset, pins.map_or_else(Vec::new, |(_, ranges)| ranges.to_vec())))
    }

    /// The pins of a dropped topic or fork in one shard, sorted by partition. A partition that only
    /// stopped or merged pins keep is listed without a range.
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
                self.shard_table.iter_partitions(
                    *placement,
                    shard_id,
                    range.start as u32..range.end as u32,
                )
            });
            pins.extend(partitions.map(|partition| (partition, Vec::from_iter(Some(0..i64::MAX)))));
        }
        Vec::from_iter(pins)
    }
}
