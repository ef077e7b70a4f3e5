//! The segment files' names, versions and references to blob files. All classes share this, so
//! what the fork class uses here takes no lock.

use std::hash::BuildHasher;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use forklog_env::{Environment, File};
use parking_lot::Mutex;

use super::file::SegmentFile;
use super::{
    ClassStatistics, SegmentError, SegmentId, SegmentStoreOptions, WeightedCache, create_cache,
};
use crate::blob::{BlobStore, FileReference};
use crate::files::{OPEN_DIRECT, TEMPORARY_EXTENSION, allow_not_found, sync_directory};
use crate::scheduler::{IoClass, IoScheduler, Requester};

const SEGMENT_SUFFIX: &str = ".segment";
/// Of a removed segment whose blobs are not yet free.
pub(super) const TOMBSTONE_EXTENSION: &str = "removed";
const SUMMARY_EXTENSION: &str = "summary";
const BLOB_DIRECTORY_NAME: &str = "blobs";
const VERSION_SLOT_COUNT: usize = 4096;
const ERASED_RANGE_CACHE_BYTES: u64 = 1 << 20;

/// (start, end)
type RangeList = Arc<[(u64, u64)]>;

#[derive(Default)]
pub(super) struct Counters {
    pub disk_read_bytes: AtomicU64,
    pub written_bytes: AtomicU64,
    pub cache_hit_count: AtomicU64,
    pub cache_miss_count: AtomicU64,
}

pub(super) struct SegmentDirectory {
    pub environment: Environment,
    pub path: PathBuf,
    pub scheduler: IoScheduler,
    pub blobs: Arc<BlobStore>,
    /// By segment and file version: the sorted logical ranges that need not be erased again.
    pub erased_ranges: WeightedCache<(SegmentId, u64), RangeList>,
    /// The segments found at startup, if there were blob files, and the tombstones.
    recovered_ids: Mutex<(Vec<SegmentId>, Vec<SegmentId>)>,
    /// Indexed by [`IoClass`].
    counters: [Counters; 4],
    /// Indexed by a hash of the segment ID. Cached handles and roots are keyed by the version, so
    /// an increment invalidates them without touching a cache's lock.
    file_versions: Vec<AtomicU64>,
}

impl SegmentDirectory {
    /// Removes temporary files, and syncs the names that a killed process left unsynced.
    pub async fn open(
        environment: &Environment,
        options: &SegmentStoreOptions,
    ) -> io::Result<Self> {
        let path = options.directory.clone();
        let disk = &environment.disk;
        disk.create_directory(&path).await?;
        sync_directory(environment, &path).await;
        let blobs =
            BlobStore::open(environment, path.join(BLOB_DIRECTORY_NAME), options.blobs).await?;
        let (mut segment_ids, mut tombstone_ids) = (Vec::new(), Vec::new());
        for shard_name in disk.list_directory(&path).await? {
            let Ok(shard_id) = shard_name.parse() else { continue };
            let shard_path = path.join(shard_name);
            let names = disk.list_directory(&shard_path).await?;
            for name in &names {
                let Some((stem, extension)) = name.rsplit_once('.') else { continue };
                let id = stem.parse().ok().map(|seal_index| SegmentId { shard_id, seal_index });
                let has_segment =
                    || names.binary_search(&format!("{stem}{SEGMENT_SUFFIX}")).is_ok();
                match extension {
                    TEMPORARY_EXTENSION => disk.remove_file(&shard_path.join(name)).await?,
                    SUMMARY_EXTENSION if has_segment() => {}
                    SUMMARY_EXTENSION => disk.remove_file(&shard_path.join(name)).await?,
                    TOMBSTONE_EXTENSION => tombstone_ids.extend(id),
                    _ if blobs.has_recovered_files() => segment_ids.extend(id),
                    _ => {}
                }
            }
            sync_directory(environment, &shard_path).await;
        }
        Ok(Self {
            environment: environment.clone(),
            path,
            scheduler: IoScheduler::new(options.sync_monitor.clone()),
            blobs,
            erased_ranges: create_cache(ERASED_RANGE_CACHE_BYTES, 256, |ranges| {
                128 + size_of_val(&**ranges)
            }),
            recovered_ids: Mutex::new((segment_ids, tombstone_ids)),
            counters: Default::default(),
            file_versions: (0..VERSION_SLOT_COUNT).map(|_| AtomicU64::new(0)).collect(),
        })
    }

    pub fn get_shard_path(&self, shard_id: u32) -> PathBuf {
        self.path.join(shard_id.to_string())
    }

    pub fn get_segment_path(&self, id: SegmentId) -> PathBuf {
        self.get_shard_path(id.shard_id).join(format!("{:020}{SEGMENT_SUFFIX}", id.seal_index))
    }

    pub fn get_summary_path(&self, id: SegmentId) -> PathBuf {
        self.get_segment_path(id).with_extension(SUMMARY_EXTENSION)
    }

    pub async fn list_segments(&self, shard_id: u32) -> io::Result<Vec<u64>> {
        let names = self.environment.disk.list_directory(&self.get_shard_path(shard_id)).await;
        let names = allow_not_found(names)?.unwrap_or_default();
        Ok(names
            .iter()
            .filter_map(|name| name.strip_suffix(SEGMENT_SUFFIX)?.parse().ok())
            .collect())
    }

    /// Returns the IDs of segments and of tombstones.
    pub fn take_recovered_ids(&self) -> (Vec<SegmentId>, Vec<SegmentId>) {
        std::mem::take(&mut self.recovered_ids.lock())
    }

    /// Call after the segment's file is durably replaced or removed, and after `invalidate_file`.
    /// Returns the previous references.
    pub fn set_blob_references(
        &self,
        id: SegmentId,
        files: Vec<Arc<FileReference>>,
    ) -> Vec<Arc<FileReference>> {
        let mut references = self.blobs.segment_references.lock();
        let previous =
            if files.is_empty() { references.remove(&id) } else { references.insert(id, files) };
        previous.unwrap_or_default()
    }

    pub fn get_file_version(&self, id: SegmentId) -> u64 {
        self.get_version_slot(id).load(Ordering::SeqCst)
    }

    /// Call after the segment's file is replaced or removed.
    pub fn invalidate_file(&self, id: SegmentId) {
        self.get_version_slot(id).fetch_add(1, Ordering::SeqCst);
    }

    fn get_version_slot(&self, id: SegmentId) -> &AtomicU64 {
        let hash = foldhash::fast::FixedState::default().hash_one(id);
        &self.file_versions[hash as usize % VERSION_SLOT_COUNT]
    }

    pub fn get_counters(&self, class: IoClass) -> &Counters {
        &self.counters[class as usize]
    }

    pub fn get_statistics(&self, class: IoClass) -> ClassStatistics {
        let counters = self.get_counters(class);
        ClassStatistics {
            disk_read_bytes: counters.disk_read_bytes.load(Ordering::Relaxed),
            written_bytes: counters.written_bytes.load(Ordering::Relaxed),
            cache_hit_count: counters.cache_hit_count.load(Ordering::Relaxed),
            cache_miss_count: counters.cache_miss_count.load(Ordering::Relaxed),
            queue_length: self.scheduler.get_queue_length(class),
            depth_limit: self.scheduler.get_depth(class),
        }
    }

    pub async fn open_file(&self, path: &Path) -> Result<Arc<dyn File>, SegmentError> {
        allow_not_found(self.environment.disk.open_read_only(path).await)?
            .ok_or(SegmentError::Missing)
    }

    /// Like [`Self::open_for_repair`], with a file in which holes can be punched.
    pub async fn open_for_deallocation(
        &self,
        id: SegmentId,
    ) -> Result<SegmentFile<'_>, SegmentError> {
        let file = self.environment.disk.open(&self.get_segment_path(id), OPEN_DIRECT).await;
        Ok(self.wrap_file(id, allow_not_found(file)?.ok_or(SegmentError::Missing)?))
    }

    fn wrap_file(&self, id: SegmentId, file: Arc<dyn File>) -> SegmentFile<'_> {
        let requester = Requester::Repair;
        SegmentFile { directory: self, requester, id, file, blob_map: None, reader: None }
    }

    pub async fn open_for_repair(&self, id: SegmentId) -> Result<SegmentFile<'_>, SegmentError> {
        self.open_path_for_repair(id, &self.get_segment_path(id)).await
    }

    pub async fn open_path_for_repair(
        &self,
        id: SegmentId,
        path: &Path,
    ) -> Result<SegmentFile<'_>, SegmentError> {
        Ok(self.wrap_file(id, self.open_file(path).await?))
    }
}
