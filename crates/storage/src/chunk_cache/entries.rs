//! The cache's resident metadata: where each entry is, and the entries that wait to be written.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use forklog_env::HashMap;

use super::admission::{BypassedEntries, WriteBudget};
use super::eviction::Usage;
use super::format::TableRecord;

/// A key and a [`Location`] in B-tree nodes that are two thirds full, and the record in its region.
const ENTRY_MEMORY_BYTES: u64 = 60;

/// Entries of different lifetimes are in different files.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lifetime {
    /// Until it is evicted.
    Persistent,
    /// Until it is removed or evicted, or the process ends.
    Temporary,
}

#[derive(Clone, Copy)]
pub(super) struct Location {
    pub region_id: u32,
    pub position: u32,
    pub length: u32,
}

/// One data file and its table. It is written in sequence, and is the unit of eviction.
#[derive(Default)]
pub(super) struct Region {
    /// Includes those of removed and replaced entries, until they are erased.
    pub records: Vec<TableRecord>,
    /// Includes the erased entries.
    entry_count: usize,
    live_count: usize,
    pub byte_count: u64,
    pub usage: Usage,
}

impl Region {
    pub fn get_live_share(&self) -> f64 {
        self.live_count as f64 / self.entry_count.max(1) as f64
    }
}

pub(super) fn count_bytes(pieces: &[Bytes]) -> usize {
    pieces.iter().map(Bytes::len).sum()
}

#[derive(Default)]
pub(super) struct Entries {
    /// A hash table of millions of entries would stall all readers whenever it grows.
    pub locations: BTreeMap<u64, Location>,
    /// IDs rise with time.
    pub regions: BTreeMap<u32, Region>,
    /// Regions whose last entry was removed.
    pub emptied_region_ids: Vec<u32>,
    key_count: u64,
    pub disk_bytes: u64,
    pub unwritten: HashMap<u64, Arc<[Bytes]>>,
    pub unwritten_bytes: usize,
    /// The part of them that readers have missed, by [`Lifetime`].
    pub unwritten_missed_bytes: [usize; 2],
    /// The keys of `unwritten` with their owner IDs, by [`Lifetime`].
    pub write_queues: [VecDeque<(u64, u64)>; 2],
    pub write_budget: WriteBudget,
    pub bypassed: BypassedEntries,
}

impl Entries {
    pub fn get_table_bytes(&self) -> u64 {
        self.key_count * ENTRY_MEMORY_BYTES
    }

    pub fn add_records(&mut self, region_id: u32, records: &[TableRecord], byte_count: u64) {
        let region = self.regions.entry(region_id).or_default();
        region.records.extend(records);
        region.entry_count += records.len();
        region.live_count += records.len();
        region.byte_count += byte_count;
        if region.live_count == 0 {
            self.emptied_region_ids.push(region_id);
        }
        self.key_count += records.len() as u64;
        self.disk_bytes += byte_count;
        for &TableRecord { key, position, length, .. } in records {
            self.remove_location(key);
            self.locations.insert(key, Location { region_id, position, length });
        }
    }

    /// Call it after `written_bytes` were added to the region.
    pub fn assign_misses(&mut self, region_id: u32, lifetime: Lifetime, written_bytes: usize) {
        let missed_bytes = self.unwritten_missed_bytes[lifetime as usize].min(written_bytes);
        self.unwritten_missed_bytes[lifetime as usize] -= missed_bytes;
        self.regions.entry(region_id).and_modify(|region| region.usage.record_read(missed_bytes));
    }

    pub fn remove_unwritten(&mut self, key: u64) -> bool {
        let pieces = self.unwritten.remove(&key);
        self.unwritten_bytes -= pieces.as_deref().map_or(0, count_bytes);
        pieces.is_some()
    }

    pub fn remove_location(&mut self, key: u64) {
        let Some(Location { region_id, .. }) = self.locations.remove(&key) else { return };
        let region = self.regions.get_mut(&region_id).expect("a location has a region");
        region.live_count -= 1;
        if region.live_count == 0 {
            self.emptied_region_ids.push(region_id);
        }
    }

    /// Forgets the region's entries of `owner_ids`, and returns their ranges in its data file.
    pub fn remove_owned_entries(
        &mut self,
        region_id: u32,
        owner_ids: &BTreeSet<u64>,
    ) -> Vec<Range<u64>> {
        let Some(region) = self.regions.get_mut(&region_id) else { return Vec::new() };
        let records =
            Vec::from_iter(region.records.extract_if(.., |r| owner_ids.contains(&r.owner_id)));
        self.remove_records(region_id, &records);
        let get_range = |&TableRecord { position, length, .. }| {
            u64::from(position)..u64::from(position) + u64::from(length)
        };
        records.iter().map(get_range).collect()
    }

    pub fn take_empty_region(&mut self) -> Option<u32> {
        std::iter::from_fn(|| self.emptied_region_ids.pop())
            .find(|id| self.regions.get(id).is_some_and(|region| region.live_count == 0))
    }

    pub fn remove_region(&mut self, region_id: u32) {
        let Some(region) = self.regions.remove(&region_id) else { return };
        self.disk_bytes -= region.byte_count;
        self.remove_records(region_id, &region.records);
    }

    fn remove_records(&mut self, region_id: u32, records: &[TableRecord]) {
        self.key_count -= records.len() as u64;
        for &TableRecord { key, .. } in records {
            if self.locations.get(&key).is_some_and(|location| location.region_id == region_id) {
                self.locations.remove(&key);
            }
        }
    }
}
