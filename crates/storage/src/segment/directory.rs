//! The segment files' names, and scheduled, verified reads of them. All classes share this, so
//! what the fork class uses here takes no lock.

use std::hash::BuildHasher;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use forklog_env::{Environment, File};

use super::index::{Extent, Root};
use super::{ClassStatistics, SegmentError, SegmentId};
use crate::SyncMonitor;
use crate::files::{OPEN_DIRECT, TEMPORARY_EXTENSION, allow_not_found, sync_directory};
use crate::format::PAGE_SIZE;
use crate::scheduler::{IoClass, IoScheduler, MAX_READ_LENGTH, Requester};

const SEGMENT_SUFFIX: &str = ".segment";
const VERSION_SLOT_COUNT: usize = 4096;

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
        path: PathBuf,
        sync_monitor: Arc<SyncMonitor>,
    ) -> io::Result<Self> {
        let disk = &environment.disk;
        disk.create_directory(&path).await?;
        sync_directory(environment, &path).await;
        for shard_name in disk.list_directory(&path).await? {
            if shard_name.parse::<u32>().is_err() {
                continue;
            }
            let shard_path = path.join(shard_name);
            for name in disk.list_directory(&shard_path).await? {
                let file_path = shard_path.join(name);
                if file_path.extension().is_some_and(|extension| extension == TEMPORARY_EXTENSION) {
                    disk.remove_file(&file_path).await?;
                }
            }
            sync_directory(environment, &shard_path).await;
        }
        Ok(Self {
            environment: environment.clone(),
            path,
            scheduler: IoScheduler::new(sync_monitor),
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

    pub async fn list_segments(&self, shard_id: u32) -> io::Result<Vec<u64>> {
        let names = self.environment.disk.list_directory(&self.get_shard_path(shard_id)).await;
        let names = allow_not_found(names)?.unwrap_or_default();
        Ok(names
            .iter()
            .filter_map(|name| name.strip_suffix(SEGMENT_SUFFIX)?.parse().ok())
            .collect())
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

    pub async fn open_file(&self, id: SegmentId) -> Result<Arc<dyn File>, SegmentError> {
        let file = self.environment.disk.open(&self.get_segment_path(id), OPEN_DIRECT).await;
        allow_not_found(file)?.ok_or(SegmentError::Missing)
    }

    pub async fn open_for_repair(&self, id: SegmentId) -> Result<SegmentFile<'_>, SegmentError> {
        let file = self.open_file(id).await?;
        Ok(SegmentFile { directory: self, requester: Requester::Repair, id, file })
    }
}

/// An open segment file whose reads go through the scheduler.
pub(super) struct SegmentFile<'a> {
    pub directory: &'a SegmentDirectory,
    pub requester: Requester,
    pub id: SegmentId,
    pub file: Arc<dyn File>,
}

impl SegmentFile<'_> {
    /// Reads an unaligned range, or less at the end of the file. It verifies nothing.
    pub async fn read_range(&self, position: u64, length: usize) -> Result<Bytes, SegmentError> {
        let padding = (position % PAGE_SIZE as u64) as usize;
        let aligned_length = (padding + length).next_multiple_of(PAGE_SIZE);
        let counters = self.directory.get_counters(self.requester.get_class());
        let mut pieces = Vec::new();
        for piece_start in (0..aligned_length).step_by(MAX_READ_LENGTH) {
            let piece_length = MAX_READ_LENGTH.min(aligned_length - piece_start);
            let piece_position = position - padding as u64 + piece_start as u64;
            let _permit = self.directory.scheduler.acquire_permit(self.requester).await?;
            let piece = self.file.read_at(piece_position, piece_length).await?;
            counters.disk_read_bytes.fetch_add(piece.len() as u64, Ordering::Relaxed);
            let is_end_of_file = piece.len() < piece_length;
            pieces.push(piece);
            if is_end_of_file {
                break;
            }
        }
        let bytes = if pieces.len() == 1 { pieces.remove(0) } else { pieces.concat().into() };
        Ok(bytes.slice(padding.min(bytes.len())..(padding + length).min(bytes.len())))
    }

    pub async fn read_extent(&self, extent: Extent) -> Result<Bytes, SegmentError> {
        let bytes = self.read_range(extent.position, extent.length as usize).await?;
        extent.check_content(self.id, &bytes)?;
        Ok(bytes)
    }

    pub async fn read_root(&self) -> Result<Root, SegmentError> {
        Root::decode_page(self.id, &self.read_range(0, PAGE_SIZE).await?)
    }

    /// Verifies the whole index, and returns the blocks of `live_ordinals` in file order.
    pub async fn read_live_extents(
        &self,
        live_ordinals: &[u32],
    ) -> Result<(Root, Vec<Extent>), SegmentError> {
        let root = self.read_root().await?;
        root.check_ordinals(live_ordinals)?;
        let mut extents = Vec::new();
        for group in &root.groups {
            let bytes = self.read_extent(group.extent).await?;
            extents.extend(group.decode_live_extents(self.id, &bytes, live_ordinals)?);
        }
        Ok((root, extents))
    }
}
