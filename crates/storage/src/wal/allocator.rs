//! Keeps spare files ready for the writer, by recycling released files or zero-filling new ones.
//! It is the only task that changes the WAL's directory.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use forklog_env::{Environment, File, allocate_aligned};
use futures::future::try_join_all;
use tokio::time::{Instant, timeout_at};

use super::manifest::{FILE_SUFFIX, FileEntry, Manifest};
use super::{DISK_FULL_RETRY_DELAY, FIRST_COMMIT_POSITION, OpenFile, Shared};
use crate::deallocation::remove_file_gradually;
use crate::files::{
    BULK_WRITE_SIZE, CREATE_DIRECT, OPEN_DIRECT, allow_not_found, sync_directory, sync_file,
};
use crate::format::Format;

const MIN_SPARE_COUNT: usize = 2;
/// A new log starts with small files, so that many nodes can start at once on one disk.
const FIRST_FILE_SIZE: u64 = 1 << 20;
const FILE_SIZE_GROWTH_FACTOR: u64 = 4;
/// The pause after each zero-filling write, unless the writer has no spare file.
pub(super) const ZERO_FILL_PAUSE: Duration = Duration::from_millis(4);
/// No spare file is removed for this long after a file had to be created. A backlog needs more than
/// `retained_file_count` files, and never drains if they are removed and zero-filled in turn.
const SURPLUS_DELAY: Duration = Duration::from_secs(5);

/// The position and the bytes of each write that zero-fills a file of `length` after its header.
pub(super) fn iter_zero_writes(length: u64) -> impl Iterator<Item = (u64, Bytes)> {
    let piece_size = BULK_WRITE_SIZE.min(length as usize);
    let mut zeros = allocate_aligned(piece_size);
    zeros.resize(piece_size, 0);
    let zeros = zeros.freeze();
    let positions = (FIRST_COMMIT_POSITION..length).step_by(piece_size);
    positions.map(move |start| (start, zeros.slice(..piece_size.min((length - start) as usize))))
}

pub(super) struct Allocator {
    pub environment: Environment,
    pub shared: Arc<Shared>,
    pub directory: PathBuf,
    pub file_size: u64,
    pub manifest: Manifest,
    /// False for a new log, and for one whose corrupt suffix `manifest` omits.
    pub is_manifest_durable: bool,
    /// See [`SURPLUS_DELAY`].
    pub earliest_removal_time: Instant,
}

impl Allocator {
    pub async fn run(mut self) {
        let mut has_failed = false;
        while !self.shared.state.lock().is_closed {
            match self.maintain_files().await {
                Ok(()) => {
                    has_failed = false;
                    let event = self.shared.allocator_event.notified();
                    match self.get_surplus_time() {
                        Some(time) => drop(timeout_at(time, event).await),
                        None => event.await,
                    }
                }
                Err(error) => {
                    if !std::mem::replace(&mut has_failed, true) {
                        tracing::warn!(%error, "cannot prepare a WAL file; retrying");
                    }
                    // This frees a partly filled file. The next attempt reports a lasting error.
                    let _ = self.remove_unlisted_files().await;
                    tokio::time::sleep(DISK_FULL_RETRY_DELAY).await;
                }
            }
        }
    }

    async fn maintain_files(&mut self) -> io::Result<()> {
        if !self.is_manifest_durable {
            self.commit_manifest(self.manifest.clone()).await?;
        }
        loop {
            self.recycle_released_files().await?;
            self.unlist_surplus_file().await?;
            self.remove_unlisted_files().await?;
            if self.get_spare_count() >= MIN_SPARE_COUNT || self.shared.state.lock().is_closed {
                return Ok(());
            }
            self.create_spare_file().await?;
        }
    }

    async fn recycle_released_files(&mut self) -> io::Result<()> {
        let mut manifest = self.manifest.clone();
        let released_count = {
            let state = self.shared.state.lock();
            let Some(last_file) = state.released_files.last() else { return Ok(()) };
            manifest.first_sequence = manifest.first_sequence.max(last_file.end_sequence);
            state.released_files.len()
        };
        let reopen_file = async |entry| {
            allow_not_found(
                OpenFile::open(&self.environment, &self.directory, entry, OPEN_DIRECT).await,
            )
        };
        let entries = manifest.files.drain(..released_count).filter(|e| e.length == self.file_size);
        let files = try_join_all(Vec::from_iter(entries.map(reopen_file))).await?;
        let mut spare_files = Vec::from_iter(files.into_iter().flatten());
        for OpenFile { entry, previous_generation, .. } in &mut spare_files {
            *previous_generation = Some(entry.generation);
            *entry = manifest.push_file(entry.id, entry.length);
        }
        self.commit_manifest(manifest).await?;
        self.shared.state.lock().released_files.drain(..released_count);
        self.publish_spare_files(spare_files);
        Ok(())
    }

    /// When a spare file may be removed, if there are more files than are retained.
    fn get_surplus_time(&self) -> Option<Instant> {
        let state = self.shared.state.lock();
        let has_surplus = self.manifest.files.len() > state.retained_file_count
            && state.spare_files.len() > MIN_SPARE_COUNT;
        has_surplus.then_some(self.earliest_removal_time)
    }

    /// Unlists one file at a time, so that no released file waits for a series of removals.
    async fn unlist_surplus_file(&mut self) -> io::Result<()> {
        if self.get_surplus_time().is_none_or(|time| Instant::now() < time) {
            return Ok(());
        }
        let Some(file) = self.shared.state.lock().spare_files.pop_back() else { return Ok(()) };
        let mut manifest = self.manifest.clone();
        manifest.files.pop_back();
        self.commit_manifest(manifest).await.inspect_err(|_| self.publish_spare_files([file]))
    }

    async fn create_spare_file(&mut self) -> io::Result<()> {
        let mut manifest = self.manifest.clone();
        let largest_length = manifest.files.iter().map(|entry| entry.length).max().unwrap_or(0);
        let length =
            (largest_length * FILE_SIZE_GROWTH_FACTOR).max(FIRST_FILE_SIZE).min(self.file_size);
        // An attempt that must fail would take the last free space from checkpoints.
        let available_bytes =
            self.environment.disk.get_space(&self.directory).await?.available_bytes;
        if available_bytes < length {
            let message = format!("{available_bytes} bytes are free; a WAL file needs {length}");
            return Err(io::Error::new(io::ErrorKind::StorageFull, message));
        }
        let entry = manifest.push_file(manifest.next_generation, length);
        let spare =
            OpenFile::open(&self.environment, &self.directory, entry, CREATE_DIRECT).await?;
        self.fill_file(&*spare.file, length).await?;
        sync_file(&self.environment, &*spare.file, &spare.path).await;
        sync_directory(&self.environment, &self.directory).await;
        self.commit_manifest(manifest).await?;
        self.publish_spare_files([spare]);
        self.earliest_removal_time = Instant::now() + SURPLUS_DELAY;
        Ok(())
    }

    /// Writes real zeros: the first write to a range from `fallocate` needs a metadata sync.
    async fn fill_file(&self, file: &dyn File, length: u64) -> io::Result<()> {
        file.write_at(0, Format::WAL.encode_header_page()).await?;
        for (position, piece) in iter_zero_writes(length) {
            file.write_at(position, piece).await?;
            if self.get_spare_count() > 0 {
                tokio::time::sleep(ZERO_FILL_PAUSE).await;
            }
        }
        Ok(())
    }

    async fn commit_manifest(&mut self, manifest: Manifest) -> io::Result<()> {
        manifest.write(&self.environment, &self.directory).await?;
        self.manifest = manifest;
        self.is_manifest_durable = true;
        Ok(())
    }

    async fn remove_unlisted_files(&self) -> io::Result<()> {
        if !self.is_manifest_durable {
            return Ok(());
        }
        let listed_names: Vec<_> = self.manifest.files.iter().map(FileEntry::get_name).collect();
        for name in self.environment.disk.list_directory(&self.directory).await? {
            if name.ends_with(FILE_SUFFIX) && !listed_names.contains(&name) {
                remove_file_gradually(&self.environment, &self.directory.join(name), || ()).await?;
            }
        }
        Ok(())
    }

    fn get_spare_count(&self) -> usize {
        self.shared.state.lock().spare_files.len()
    }

    fn publish_spare_files(&self, files: impl IntoIterator<Item = OpenFile>) {
        self.shared.state.lock().spare_files.extend(files);
        self.shared.writer_event.notify_one();
        self.shared.eraser_event.notify_one();
    }
}
