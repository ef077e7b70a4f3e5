//! The task that owns the cache's files: it recovers them, appends entries and evicts regions.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::{BufMut, Bytes};
use forklog_env::{DiskSpace, File, OpenMode, allocate_aligned, read_file};
use futures::{StreamExt, stream};
use tokio::time::{Instant, timeout, timeout_at};

use super::Lifetime;
use super::entries::count_bytes;
use super::eviction::EvictionPolicy;
use super::format::{TableRecord, decode_table, encode_table_records, pad_to_page};
use super::store::{DATA_EXTENSION, EntryStore, TABLE_EXTENSION};
use crate::files::{CREATE_DIRECT, OPEN_DIRECT, allow_not_found};
use crate::format::Format;

const WRITE_LENGTH: usize = 1 << 20;
/// A shorter write waits this long for more entries.
const WRITE_DELAY: Duration = Duration::from_millis(100);
const SPACE_CHECK_INTERVAL: Duration = Duration::from_secs(5);
const WRITE_FAILURE_DURATION: Duration = Duration::from_secs(30);
const TARGET_REGION_COUNT: u64 = 256;
/// Misses wait for the writer, which creates and removes two files for each region. So a small cache has
/// fewer regions, until they have this size.
const EFFICIENT_REGION_BYTES: u64 = 16 << 20;
const MIN_REGION_COUNT: u64 = 32;
const MIN_REGION_BYTES: u64 = 128 << 10;
const MAX_REGION_BYTES: u64 = 256 << 20;
/// Bounds the time for which an eviction holds the lock of the entries.
const MAX_REGION_ENTRY_COUNT: usize = 8192;
const CONCURRENT_TABLE_READS: usize = 16;

/// (key, owner ID, pieces)
type UnwrittenEntry = (u64, u64, Arc<[Bytes]>);

struct OpenRegion {
    id: u32,
    data_file: Arc<dyn File>,
    /// A region of temporary entries has none, so the next process removes it.
    table_file: Option<Arc<dyn File>>,
    data_length: usize,
    table_length: usize,
    entry_count: usize,
}

impl OpenRegion {
    /// Returns the entries' records, and the bytes by which the files have grown.
    async fn append_entries(
        &mut self,
        entries: &[UnwrittenEntry],
    ) -> io::Result<(Vec<TableRecord>, u64)> {
        let (mut records, mut placed_pieces, mut length) = (Vec::new(), Vec::new(), 0);
        for &(key, owner_id, ref pieces) in entries {
            let align = |position| if pieces.len() > 1 { pad_to_page(position) } else { position };
            let start = align(length);
            for piece in pieces.iter() {
                placed_pieces.push((align(length), piece));
                length = align(length) + piece.len();
            }
            let position = (self.data_length + start) as u32;
            records.push(TableRecord { key, owner_id, position, length: (length - start) as u32 });
        }
        let mut data = allocate_aligned(pad_to_page(length));
        for (position, piece) in placed_pieces {
            data.resize(position, 0);
            data.put_slice(piece);
        }
        data.resize(pad_to_page(length), 0);
        let earlier_bytes = self.data_length + pad_to_page(self.table_length);
        self.data_file.write_at(self.data_length as u64, data.freeze()).await?;
        self.data_length += pad_to_page(length);
        self.entry_count += records.len();
        if let Some(file) = &self.table_file {
            let mut table = Vec::new();
            if self.table_length == 0 {
                table.extend(Format::CACHE_TABLE.encode_header());
            }
            encode_table_records(&records, &mut table);
            let position = self.table_length as u64;
            self.table_length += table.len();
            file.write_at(position, table.into()).await?;
        }
        Ok((records, (self.data_length + pad_to_page(self.table_length) - earlier_bytes) as u64))
    }
}

pub(super) struct Writer {
    store: Arc<EntryStore>,
    /// By [`Lifetime`].
    open_regions: [Option<OpenRegion>; 2],
    next_region_id: u32,
    policy: EvictionPolicy,
    limit_bytes: u64,
    space_check_time: Instant,
}

/// Returns a region's records and the size of its files.
async fn read_region(store: &EntryStore, id: u32) -> io::Result<(Vec<TableRecord>, u64)> {
    let disk = &*store.environment.disk;
    let table = read_file(disk, &store.get_path(id, TABLE_EXTENSION)).await?.unwrap_or_default();
    let data_file = disk.open(&store.get_path(id, DATA_EXTENSION), OPEN_DIRECT).await?;
    let data_length = data_file.get_length().await?;
    let records = Vec::from_iter(decode_table(&table, data_length));
    // A crash can leave entries without a record, which no erasure would find.
    let ends = records.iter().map(|record| u64::from(record.position) + u64::from(record.length));
    let used_length = pad_to_page(ends.max().unwrap_or(0) as usize) as u64;
    if used_length < data_length {
        data_file.set_length(used_length).await?;
    }
    Ok((records, used_length + pad_to_page(table.len()) as u64))
}

impl Writer {
    pub async fn recover(store: Arc<EntryStore>) -> Self {
        let names = store.environment.disk.list_directory(&store.options.directory).await;
        let parse_id = |name: String| name.split_once('.')?.0.parse().ok();
        let mut ids: Vec<u32> = names.into_iter().flatten().filter_map(parse_id).collect();
        ids.dedup();
        let reads = stream::iter(ids.clone()).map(|id| read_region(&store, id));
        let mut regions = reads.buffered(CONCURRENT_TABLE_READS);
        for &id in &ids {
            let (records, byte_count) =
                regions.next().await.and_then(Result::ok).unwrap_or_default();
            store.entries.lock().add_records(id, &records, byte_count);
        }
        drop(regions);
        let mut writer = Self {
            open_regions: [None, None],
            next_region_id: ids.last().map_or(0, |id| id.wrapping_add(1)),
            policy: EvictionPolicy::default(),
            limit_bytes: 0,
            space_check_time: Instant::now(),
            store,
        };
        writer.update_limit().await;
        writer.evict_regions(0).await;
        writer
    }

    /// Leaves a tenth of the file system free, or a quarter of what other files leave if that is less.
    async fn update_limit(&mut self) {
        let (store, directory) = (&self.store, &self.store.options.directory);
        let mut space = store.environment.disk.get_space(directory).await;
        if space.is_err() && store.environment.disk.create_directory(directory).await.is_ok() {
            space = store.environment.disk.get_space(directory).await;
        }
        match space {
            Ok(DiskSpace { total_bytes, available_bytes }) => {
                let usable_bytes = available_bytes.saturating_add(store.entries.lock().disk_bytes);
                let reserved_bytes = (total_bytes / 10).min(usable_bytes / 4);
                self.limit_bytes = store.options.max_disk_bytes.min(usable_bytes - reserved_bytes);
            }
            Err(error) => store.report_error(&error),
        }
        store.counters.disk_limit_bytes.store(self.limit_bytes, Relaxed);
        self.space_check_time = Instant::now() + SPACE_CHECK_INTERVAL;
    }

    /// Removes empty regions, and others until `added_bytes` more fit.
    async fn evict_regions(&mut self, added_bytes: u64) {
        while let Some(id) = self.choose_victim(added_bytes) {
            self.open_regions.iter_mut().for_each(|open| drop(open.take_if(|open| open.id == id)));
            self.store.open_files.remove(&id);
            for extension in [TABLE_EXTENSION, DATA_EXTENSION] {
                let path = self.store.get_path(id, extension);
                let removal = self.store.environment.disk.remove_file(&path).await;
                if let Err(error) = allow_not_found(removal) {
                    self.store.report_error(&error);
                }
            }
        }
    }

    /// Forgets the entries of the region that it returns.
    fn choose_victim(&mut self, added_bytes: u64) -> Option<u32> {
        let (entries, counters) = (&mut *self.store.entries.lock(), &self.store.counters);
        let table_bytes = entries.get_table_bytes();
        counters.disk_bytes.store(entries.disk_bytes, Relaxed);
        let buffered_bytes = entries.unwritten_bytes + entries.bypassed.byte_count;
        counters.memory_bytes.store(table_bytes + buffered_bytes as u64, Relaxed);
        let is_full = entries.disk_bytes + added_bytes > self.limit_bytes
            || table_bytes > self.store.get_max_table_bytes();
        let id = match entries.take_empty_region() {
            None if is_full => self.policy.choose_victim(&entries.regions)?,
            id => id?,
        };
        entries.remove_region(id);
        Some(id)
    }

    fn get_region_bytes(&self) -> usize {
        let efficient_bytes = EFFICIENT_REGION_BYTES.min(self.limit_bytes / MIN_REGION_COUNT);
        let region_bytes = efficient_bytes.max(self.limit_bytes / TARGET_REGION_COUNT);
        region_bytes.clamp(MIN_REGION_BYTES, MAX_REGION_BYTES) as usize
    }

    async fn create_region(&mut self, lifetime: Lifetime) -> io::Result<OpenRegion> {
        let (store, id) = (&self.store, self.next_region_id);
        self.next_region_id = id.wrapping_add(1);
        // If it stays empty, its files are removed.
        store.entries.lock().add_records(id, &[], 0);
        let (disk, path) = (&store.environment.disk, store.get_path(id, DATA_EXTENSION));
        let data_file = match allow_not_found(disk.open(&path, CREATE_DIRECT).await)? {
            Some(file) => file,
            None => {
                disk.create_directory(&store.options.directory).await?;
                disk.open(&path, CREATE_DIRECT).await?
            }
        };
        let (path, mode) =
            (store.get_path(id, TABLE_EXTENSION), OpenMode { create: true, direct: false });
        let table_file = match lifetime {
            Lifetime::Persistent => Some(disk.open(&path, mode).await?),
            Lifetime::Temporary => None,
        };
        Ok(OpenRegion {
            id,
            data_file,
            table_file,
            data_length: 0,
            table_length: 0,
            entry_count: 0,
        })
    }

    async fn write_batch(
        &mut self,
        lifetime: Lifetime,
        batch: &[UnwrittenEntry],
    ) -> io::Result<()> {
        let byte_count: usize = batch.iter().map(|(.., pieces)| count_bytes(pieces)).sum();
        if byte_count as u64 > self.limit_bytes {
            return Ok(());
        }
        self.evict_regions(byte_count as u64).await;
        let mut region = match self.open_regions[lifetime as usize].take() {
            Some(region) => region,
            None => self.create_region(lifetime).await?,
        };
        let (records, byte_count) = region.append_entries(batch).await?;
        self.store.counters.written_bytes.fetch_add(byte_count, Relaxed);
        let entries = &mut *self.store.entries.lock();
        entries.add_records(region.id, &records, byte_count);
        for key in BTreeSet::from_iter(records.iter().map(|record| record.key)) {
            if !entries.remove_unwritten(key) {
                entries.remove_location(key);
            }
        }
        entries.assign_misses(region.id, lifetime, byte_count as usize);
        if lifetime == Lifetime::Persistent {
            self.policy.record_write(&mut entries.regions, byte_count, self.limit_bytes);
        }
        if region.data_length < self.get_region_bytes()
            && region.entry_count < MAX_REGION_ENTRY_COUNT
        {
            self.open_regions[lifetime as usize] = Some(region);
        }
        Ok(())
    }

    fn take_batch(&self, lifetime: Lifetime) -> Vec<UnwrittenEntry> {
        let entries = &mut *self.store.entries.lock();
        let (mut batch, mut byte_count) = (Vec::new(), 0);
        while byte_count < (2 * WRITE_LENGTH).min(self.get_region_bytes())
            && let Some((key, owner_id)) = entries.write_queues[lifetime as usize].pop_front()
        {
            if let Some(pieces) = entries.unwritten.get(&key) {
                byte_count += count_bytes(pieces);
                batch.push((key, owner_id, pieces.clone()));
            }
        }
        batch
    }

    async fn wait_for_entries(&self) {
        let get_unwritten_bytes = || self.store.entries.lock().unwritten_bytes;
        if get_unwritten_bytes() == 0 {
            let _ = timeout(SPACE_CHECK_INTERVAL, self.store.work_added.notified()).await;
        }
        let deadline = Instant::now() + WRITE_DELAY;
        while (1..WRITE_LENGTH).contains(&get_unwritten_bytes())
            && timeout_at(deadline, self.store.work_added.notified()).await.is_ok()
        {}
    }

    pub async fn write_entries(mut self) {
        while Arc::strong_count(&self.store) > 1 {
            self.wait_for_entries().await;
            if Instant::now() >= self.space_check_time {
                self.update_limit().await;
            }
            for lifetime in [Lifetime::Persistent, Lifetime::Temporary] {
                let batch = self.take_batch(lifetime);
                if !batch.is_empty()
                    && let Err(error) = self.write_batch(lifetime, &batch).await
                {
                    self.store.report_error(&error);
                    self.space_check_time = Instant::now();
                    *self.store.write_failure_end.lock() =
                        Some(Instant::now() + WRITE_FAILURE_DURATION);
                }
                let mut entries = self.store.entries.lock();
                batch.iter().for_each(|(key, ..)| _ = entries.remove_unwritten(*key));
            }
            self.evict_regions(0).await;
            self.store.write_finished.notify_waiters();
        }
    }
}
