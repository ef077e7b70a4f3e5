//! Erases the entries of dropped topics and forks from the cache's files.

use std::collections::BTreeSet;
use std::io;

use forklog_env::{OpenMode, read_file};

use super::ChunkCache;
use super::format::clear_table_records;
use super::store::{DATA_EXTENSION, TABLE_EXTENSION};
use crate::files::{OPEN_DIRECT, allow_not_found};

impl ChunkCache {
    /// Callers lock the entries for one region at a time, since every read needs that lock.
    fn list_region_ids(&self) -> Vec<u32> {
        self.store.entries.lock().regions.keys().copied().collect()
    }

    /// The topics and forks that have bytes in the cache's files.
    pub fn list_owner_ids(&self) -> BTreeSet<u64> {
        self.list_region_ids().into_iter().flat_map(|id| self.list_region_owners(id)).collect()
    }

    fn list_region_owners(&self, region_id: u32) -> BTreeSet<u64> {
        let entries = self.store.entries.lock();
        let records = entries.regions.get(&region_id).into_iter().flat_map(|r| &r.records);
        records.map(|record| record.owner_id).collect()
    }

    /// Keeps the next process from recovering the entries at `positions`.
    async fn erase_records(&self, region_id: u32, positions: BTreeSet<u64>) -> io::Result<()> {
        let disk = &*self.store.environment.disk;
        let path = self.store.get_path(region_id, TABLE_EXTENSION);
        let Some(table) = read_file(disk, &path).await? else { return Ok(()) };
        let file = disk.open(&path, OpenMode { create: false, direct: false }).await?;
        file.write_at(0, clear_table_records(&table, &positions).into()).await
    }

    /// A region that cannot be changed is removed.
    pub async fn erase_entries(&self, owner_ids: &BTreeSet<u64>) {
        let store = &self.store;
        for region_id in self.list_region_ids() {
            let ranges = store.entries.lock().remove_owned_entries(region_id, owner_ids);
            if ranges.is_empty() {
                continue;
            }
            let path = store.get_path(region_id, DATA_EXTENSION);
            let erase_ranges = async {
                let file = store.environment.disk.open(&path, OPEN_DIRECT).await?;
                for range in &ranges {
                    file.punch_hole(range.start, range.end - range.start).await?;
                }
                file.sync().await?;
                // No later erasure finds an entry without a record, so its bytes go first.
                self.erase_records(region_id, ranges.iter().map(|r| r.start).collect()).await
            };
            if let Err(error) = allow_not_found(erase_ranges.await) {
                store.report_error(&error);
                let other_ids = self.list_region_owners(region_id);
                store.entries.lock().remove_owned_entries(region_id, &other_ids);
            }
        }
        store.work_added.notify_one();
    }
}
