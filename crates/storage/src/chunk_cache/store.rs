//! A bounded, log-structured store of immutable entries. It syncs and verifies nothing, and can lose
//! any entry at any time.

use std::fmt::Display;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use forklog_env::{Environment, File, Pool};
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};
use tokio::time::{Instant, timeout};

use super::entries::{Entries, Location, count_bytes};
use super::format::pad_to_page;
use super::writer::Writer;
use super::{ChunkCacheOptions, Lifetime};
use crate::files::{OPEN_DIRECT, read_unaligned};
use crate::segment::{WeightedCache, create_cache};

pub(super) const DATA_EXTENSION: &str = "data";
pub(super) const TABLE_EXTENSION: &str = "table";
const MAX_OPEN_FILE_COUNT: u64 = 256;
const MAX_BLOCK_TABLE_COUNT: u64 = 4096;
const MAX_CONCURRENT_READS: usize = 32;
/// After an operation that takes this long, the disk is bypassed for as long.
const STALL_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Counters {
    pub disk_bytes: AtomicU64,
    pub disk_limit_bytes: AtomicU64,
    pub memory_bytes: AtomicU64,
    pub disk_read_bytes: AtomicU64,
    pub written_bytes: AtomicU64,
    pub disk_error_count: AtomicU64,
}

enum Found {
    Unwritten(Arc<[Bytes]>),
    Written(Location),
}

pub(super) struct EntryStore {
    pub environment: Environment,
    pub options: ChunkCacheOptions,
    pub entries: Mutex<Entries>,
    pub open_files: WeightedCache<u32, Arc<dyn File>>,
    /// The first pieces of recently read merged entries. A sequential reader reads most entries twice.
    pub block_tables: WeightedCache<u64, Bytes>,
    pub counters: Counters,
    pub work_added: Notify,
    pub write_finished: Notify,
    max_unwritten_bytes: usize,
    read_permits: Semaphore,
    stall_end: Mutex<Option<Instant>>,
    /// Until then, the cache takes only what readers ask for.
    pub write_failure_end: Mutex<Option<Instant>>,
}

impl EntryStore {
    pub async fn open(
        environment: &Environment,
        options: ChunkCacheOptions,
        max_unwritten_bytes: usize,
    ) -> Arc<Self> {
        let store = Arc::new(Self {
            environment: environment.clone(),
            options,
            entries: Mutex::default(),
            open_files: create_cache(MAX_OPEN_FILE_COUNT, 1, |_| 1),
            block_tables: create_cache(MAX_BLOCK_TABLE_COUNT, 1, |table| table.len().div_ceil(128)),
            counters: Counters::default(),
            work_added: Notify::new(),
            write_finished: Notify::new(),
            max_unwritten_bytes,
            read_permits: Semaphore::new(MAX_CONCURRENT_READS),
            stall_end: Mutex::default(),
            write_failure_end: Mutex::default(),
        });
        environment.spawn(Pool::Fork, Writer::recover(store.clone()).await.write_entries());
        store
    }

    pub fn get_path(&self, region_id: u32, extension: &str) -> PathBuf {
        self.options.directory.join(format!("{region_id:010}.{extension}"))
    }

    pub fn get_max_table_bytes(&self) -> u64 {
        let memory_bytes = self.options.max_memory_bytes;
        memory_bytes.saturating_sub(2 * self.max_unwritten_bytes as u64).max(memory_bytes / 2)
    }

    pub fn has_spare_capacity(&self) -> bool {
        let entries = self.entries.lock();
        entries.disk_bytes + (entries.unwritten_bytes as u64)
            < self.counters.disk_limit_bytes.load(Relaxed) / 16 * 15
            && entries.get_table_bytes() < self.get_max_table_bytes() / 2
            && !self.is_stalled()
            && *self.write_failure_end.lock() < Some(Instant::now())
    }

    pub fn report_error(&self, error: &dyn Display) {
        let error_count = self.counters.disk_error_count.fetch_add(1, Relaxed) + 1;
        if error_count.is_power_of_two() {
            tracing::warn!(%error, error_count, "an operation on the chunk cache's disk failed");
        }
    }

    fn is_stalled(&self) -> bool {
        self.stall_end.lock().is_some_and(|end| Instant::now() < end)
    }

    /// Returns `None` if the disk is stalled.
    async fn run_unless_stalled<T>(&self, operation: impl Future<Output = T>) -> Option<T> {
        if self.is_stalled() {
            return None;
        }
        let result = timeout(STALL_TIMEOUT, operation).await;
        if let Err(error) = &result {
            self.report_error(error);
            *self.stall_end.lock() = Some(Instant::now() + STALL_TIMEOUT);
        }
        result.ok()
    }

    pub fn has_entry(&self, key: u64) -> bool {
        let entries = self.entries.lock();
        entries.locations.contains_key(&key)
            || entries.unwritten.contains_key(&key)
            || entries.bypassed.get_entry(key).is_some()
    }

    pub fn get_entry_length(&self, key: u64) -> Option<usize> {
        Some(match self.find_entry(key, Some(0))? {
            Found::Unwritten(pieces) => count_bytes(&pieces),
            Found::Written(location) => location.length as usize,
        })
    }

    pub fn is_write_queue_long(&self) -> bool {
        self.entries.lock().unwritten_bytes >= self.max_unwritten_bytes / 2
    }

    pub async fn wait_for_write_queue(&self) {
        loop {
            let write_finished = self.write_finished.notified();
            if !self.is_write_queue_long()
                || self.run_unless_stalled(write_finished).await.is_none()
            {
                return;
            }
        }
    }

    /// Keeps a missed entry only in memory if the cache is full and its write budget is spent. Returns
    /// whether it has.
    pub fn try_bypass_disk(&self, key: u64, pieces: &Arc<[Bytes]>) -> bool {
        if self.has_spare_capacity() {
            return false;
        }
        let (entries, byte_count) = (&mut *self.entries.lock(), count_bytes(pieces));
        entries.write_budget.record_read(byte_count);
        let capacity_bytes = self.counters.disk_limit_bytes.load(Relaxed);
        let is_bypassed = !entries.write_budget.try_spend(byte_count, capacity_bytes);
        if is_bypassed {
            entries.bypassed.insert_entry(key, pieces.clone(), self.max_unwritten_bytes);
        }
        is_bypassed
    }

    /// The entry is readable at once. It is dropped if the write queue is full.
    pub fn insert_entry(&self, key: u64, owner_id: u64, pieces: Arc<[Bytes]>, lifetime: Lifetime) {
        let entries = &mut *self.entries.lock();
        if entries.unwritten_bytes < self.max_unwritten_bytes
            && !entries.unwritten.contains_key(&key)
        {
            entries.unwritten_bytes += count_bytes(&pieces);
            entries.unwritten.insert(key, pieces);
            entries.write_queues[lifetime as usize].push_back((key, owner_id));
            self.work_added.notify_one();
        }
    }

    /// Counts an entry that was just inserted as read.
    pub fn record_miss(&self, byte_count: usize, lifetime: Lifetime) {
        let Entries { unwritten_missed_bytes, unwritten_bytes, .. } = &mut *self.entries.lock();
        let missed_bytes = &mut unwritten_missed_bytes[lifetime as usize];
        *missed_bytes = (*missed_bytes + byte_count).min(*unwritten_bytes);
    }

    pub fn remove_entry(&self, key: u64) {
        let entries = &mut *self.entries.lock();
        entries.remove_unwritten(key);
        entries.remove_location(key);
        if !entries.emptied_region_ids.is_empty() {
            self.work_added.notify_one();
        }
    }

    pub fn discard_entry(&self, key: u64, error: &dyn Display) {
        self.report_error(error);
        self.entries.lock().remove_location(key);
        self.block_tables.remove(&key);
    }

    /// `read_length` is `None` for the whole entry.
    fn find_entry(&self, key: u64, read_length: Option<usize>) -> Option<Found> {
        let entries = &mut *self.entries.lock();
        if let Some(pieces) = entries.unwritten.get(&key).or(entries.bypassed.get_entry(key)) {
            return Some(Found::Unwritten(pieces.clone()));
        }
        let location = *entries.locations.get(&key)?;
        let region = entries.regions.get_mut(&location.region_id)?;
        let byte_count = read_length.unwrap_or(location.length as usize);
        region.usage.record_read(byte_count);
        entries.write_budget.record_read(byte_count);
        Some(Found::Written(location))
    }

    async fn read_file<T, F: Future<Output = io::Result<T>>>(
        &self,
        (key, region_id): (u64, u32),
        byte_count: usize,
        read: impl FnOnce(Arc<dyn File>) -> F,
    ) -> Option<T> {
        let _permit = self.read_permits.acquire().await;
        let open_file = async {
            self.environment.disk.open(&self.get_path(region_id, DATA_EXTENSION), OPEN_DIRECT).await
        };
        let operation =
            async { read(self.open_files.get_or_insert_async(&region_id, open_file).await?).await };
        let result = self.run_unless_stalled(operation).await?;
        self.counters.disk_read_bytes.fetch_add(byte_count as u64, Relaxed);
        if !self.entries.lock().regions.contains_key(&region_id) {
            // An open handle would keep the space of the evicted file.
            self.open_files.remove(&region_id);
        } else if let Err(error) = &result {
            self.discard_entry(key, error);
        }
        result.ok()
    }

    /// Reads an entry of one piece.
    pub async fn read_entry(&self, key: u64) -> Option<Bytes> {
        let Location { region_id, position, length } = match self.find_entry(key, None)? {
            Found::Unwritten(pieces) => return pieces.first().cloned(),
            Found::Written(location) => location,
        };
        let read = |file: Arc<dyn File>| async move {
            read_unaligned(&*file, position.into(), length as usize).await
        };
        self.read_file((key, region_id), length as usize, read).await
    }

    /// Returns one buffer for each of the entry's first pieces, which have `lengths`, except for the
    /// first `skipped_count`.
    pub async fn read_pieces(
        &self,
        key: u64,
        lengths: &[usize],
        skipped_count: usize,
    ) -> Option<Vec<Bytes>> {
        let (skipped_lengths, read_lengths) = lengths.split_at(skipped_count);
        let byte_count = read_lengths.iter().sum();
        let location = match self.find_entry(key, Some(byte_count))? {
            Found::Unwritten(pieces) => {
                return pieces.get(skipped_count..lengths.len()).map(Vec::from);
            }
            Found::Written(location) => location,
        };
        let skipped_bytes: usize = skipped_lengths.iter().copied().map(pad_to_page).sum();
        let position = u64::from(location.position) + skipped_bytes as u64;
        let read = |file: Arc<dyn File>| async move {
            if let [length] = read_lengths {
                return Ok(vec![read_unaligned(&*file, position, *length).await?]);
            }
            let padded_lengths = read_lengths.iter().copied().map(pad_to_page).collect();
            let mut pieces = file.read_vectored_at(position, padded_lengths).await?;
            pieces.iter_mut().zip(read_lengths).for_each(|(piece, &length)| piece.truncate(length));
            Ok(pieces)
        };
        self.read_file((key, location.region_id), byte_count, read).await
    }
}
