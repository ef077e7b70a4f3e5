//! Streams a new segment file to disk in small direct writes, and installs it atomically.

use std::io;
use std::path::PathBuf;
use std::sync::atomic::Ordering;

use bytes::{BufMut, Bytes, BytesMut};
use forklog_env::{HashSet, allocate_aligned};
use parking_lot::Mutex;

use super::directory::SegmentDirectory;
use super::index::Root;
use super::{SegmentError, SegmentId};
use crate::blob::OrphanGuard;
use crate::files::{BULK_WRITE_SIZE, CREATE_DIRECT, TemporaryFile, sync_directory};
use crate::format::PAGE_SIZE;
use crate::scheduler::Requester;

/// What concurrent outputs share. The fork class never uses it.
#[derive(Default)]
pub(super) struct OutputRegistry {
    next_file_number: u64,
    /// The shards whose directory is known to be durable.
    durable_shard_ids: HashSet<u32>,
    /// The temporary files of cancelled outputs. The next output removes them.
    abandoned_paths: Vec<PathBuf>,
}

/// Registers a temporary file as abandoned unless `path` is taken first.
struct CancellationGuard<'a> {
    registry: &'a Mutex<OutputRegistry>,
    path: Option<PathBuf>,
}

impl Drop for CancellationGuard<'_> {
    fn drop(&mut self) {
        self.registry.lock().abandoned_paths.extend(self.path.take());
    }
}

pub(super) struct SegmentOutput<'a> {
    directory: &'a SegmentDirectory,
    requester: Requester,
    id: SegmentId,
    temporary: TemporaryFile,
    guard: CancellationGuard<'a>,
    buffer: BytesMut,
    /// The page-aligned file position of `buffer`.
    buffer_position: u64,
    /// Leaves the device idle between writes.
    pub is_paced: bool,
    /// The blob files that the new segment refers to.
    pub blob_files: OrphanGuard,
}

impl<'a> SegmentOutput<'a> {
    pub async fn create(
        directory: &'a SegmentDirectory,
        registry: &'a Mutex<OutputRegistry>,
        requester: Requester,
        id: SegmentId,
    ) -> io::Result<Self> {
        let environment = &directory.environment;
        let (file_number, is_shard_durable, abandoned_paths) = {
            let mut registry = registry.lock();
            registry.next_file_number += 1;
            let is_shard_durable = registry.durable_shard_ids.contains(&id.shard_id);
            let abandoned_paths = std::mem::take(&mut registry.abandoned_paths);
            (registry.next_file_number, is_shard_durable, abandoned_paths)
        };
        for path in abandoned_paths {
            // It can be of another shard, whose directory is not writable. The next start removes it.
            let _ = environment.disk.remove_file(&path).await;
        }
        if !is_shard_durable {
            environment.disk.create_directory(&directory.get_shard_path(id.shard_id)).await?;
            // A concurrent output may have created the directory and not yet synced it.
            sync_directory(environment, &directory.path).await;
            registry.lock().durable_shard_ids.insert(id.shard_id);
        }
        let prefix = directory.get_segment_path(id).with_extension(file_number.to_string());
        let guard = CancellationGuard { registry, path: Some(TemporaryFile::get_path(&prefix)) };
        let temporary = TemporaryFile::create(environment, &prefix, CREATE_DIRECT).await;
        if temporary.is_err() {
            // The directory can have been deleted. The next output creates it again.
            registry.lock().durable_shard_ids.remove(&id.shard_id);
        }
        Ok(Self {
            directory,
            requester,
            id,
            temporary: temporary?,
            guard,
            buffer: allocate_aligned(BULK_WRITE_SIZE),
            buffer_position: PAGE_SIZE as u64,
            is_paced: false,
            blob_files: OrphanGuard::default(),
        })
    }

    pub fn get_position(&self) -> u64 {
        self.buffer_position + self.buffer.len() as u64
    }

    pub async fn append_bytes(&mut self, mut bytes: &[u8]) -> Result<(), SegmentError> {
        while !bytes.is_empty() {
            let free_length = BULK_WRITE_SIZE - self.buffer.len();
            let (piece, remainder) = bytes.split_at(free_length.min(bytes.len()));
            self.buffer.extend_from_slice(piece);
            bytes = remainder;
            if self.buffer.len() == BULK_WRITE_SIZE {
                self.flush_buffer().await?;
            }
        }
        Ok(())
    }

    /// Leaves zeros up to `position`. Whole pages of them take no space.
    pub async fn skip_to(&mut self, position: u64) -> Result<(), SegmentError> {
        if position < self.get_position() {
            let message = format!("{}: the extent at position {position} overlaps", self.id);
            return Err(SegmentError::Corrupt(message));
        }
        let page_position = position - position % PAGE_SIZE as u64;
        if page_position > self.get_position().next_multiple_of(PAGE_SIZE as u64) {
            self.flush_buffer().await?;
            self.buffer_position = page_position;
        }
        let gap_length = (position - self.get_position()) as usize;
        self.append_bytes(&[0; 2 * PAGE_SIZE][..gap_length]).await
    }

    /// Writes the root and installs the file, or removes the file if `root` is an error.
    pub async fn finish(mut self, root: Result<Root, SegmentError>) -> Result<(), SegmentError> {
        let result = async {
            let root_page = root?.encode_page();
            self.flush_buffer().await?;
            self.write_pages(0, root_page).await
        }
        .await;
        let Self { directory, id, temporary, mut guard, mut blob_files, .. } = self;
        let path = directory.get_segment_path(id);
        let result = temporary.finish(&directory.environment, &path, result).await;
        directory.invalidate_file(id);
        if result.is_ok() {
            blob_files.0 = directory.set_blob_references(id, std::mem::take(&mut blob_files.0));
        }
        guard.path = None;
        result
    }

    async fn flush_buffer(&mut self) -> Result<(), SegmentError> {
        if self.buffer.is_empty() {
            return Ok(());
        }
        self.buffer.put_bytes(0, self.buffer.len().next_multiple_of(PAGE_SIZE) - self.buffer.len());
        let pages = std::mem::take(&mut self.buffer).freeze();
        self.write_pages(self.buffer_position, pages.clone()).await?;
        self.buffer_position += pages.len() as u64;
        self.buffer = pages.try_into_mut().unwrap_or_else(|_| allocate_aligned(BULK_WRITE_SIZE));
        self.buffer.clear();
        Ok(())
    }

    async fn write_pages(&self, position: u64, pages: Bytes) -> Result<(), SegmentError> {
        let length = pages.len() as u64;
        let permit = self.directory.scheduler.acquire_permit(self.requester).await?;
        self.temporary.file.write_at(position, pages).await?;
        drop(permit);
        if self.is_paced {
            tokio::time::sleep(crate::scheduler::PACED_FLUSH_PAUSE).await;
        }
        let counters = self.directory.get_counters(self.requester.get_class());
        counters.written_bytes.fetch_add(length, Ordering::Relaxed);
        Ok(())
    }
}
