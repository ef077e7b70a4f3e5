//! The write-ahead log: opaque, atomic records with dense sequence numbers from 1.
//!
//! [`writer`] commits records into files that [`allocator`] has zero-filled or recycled ahead of
//! time, so a commit changes no file system metadata. [`manifest`] lists the files in order, and
//! [`recovery`] replays them. [`eraser`] removes released records from recycled files.

mod allocator;
mod eraser;
mod fragment;
#[cfg(fuzzing)]
pub mod fuzzing;
mod manifest;
mod recovery;
mod writer;

use std::collections::VecDeque;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use forklog_env::{Environment, File, OpenMode, Pool};
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::Notify;

use self::allocator::Allocator;
use self::manifest::FileEntry;
use self::writer::Writer;
use crate::SyncMonitor;
use crate::format::PAGE_SIZE;

const FIRST_COMMIT_POSITION: u64 = PAGE_SIZE as u64;
const LOCK_RETRY_DELAY: Duration = Duration::from_millis(10);
const DISK_FULL_RETRY_DELAY: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub struct WalOptions {
    /// A directory for the WAL alone.
    pub directory: PathBuf,
    /// A multiple of 4 KiB, at least 8 KiB. Recovery holds one file in memory at a time.
    pub file_size: u64,
    /// Released files are recycled while the log has at most this many files, and otherwise removed.
    /// Removing a file and zero-filling another both delay syncs, so it should cover the usual peak.
    pub retained_file_count: usize,
    /// Runs the commits, unless they would block it. The caller's own pool saves wake-ups.
    pub pool: Pool,
    pub sync_monitor: Option<Arc<SyncMonitor>>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WalRecovery {
    /// The next `append` returns this plus 1.
    pub last_sequence: u64,
    /// The wall time just before the last commit's write. Releases up to 0.3 leave it 0.
    pub last_commit_time_ms: i64,
    /// Set if synced records after `last_sequence` may have been lost. Each `open` reports it until
    /// a record is appended.
    pub corruption: Option<String>,
}

struct OpenFile {
    entry: FileEntry,
    path: PathBuf,
    file: Arc<dyn File>,
    /// That of the released records which remain where this use has not written yet.
    previous_generation: Option<u64>,
}

impl OpenFile {
    /// A write through io_uring can outlive its process, and would then overwrite a commit of the
    /// next one. It keeps its handle open, so the file's lock is free only once it has finished.
    async fn open(
        environment: &Environment,
        directory: &Path,
        entry: FileEntry,
        mode: OpenMode,
    ) -> io::Result<Self> {
        let path = entry.get_path(directory);
        let mut file = environment.disk.open(&path, mode).await?;
        if !file.try_lock()? {
            tracing::warn!(path = %path.display(), "waiting for a write of an earlier process");
            while !file.try_lock()? {
                tokio::time::sleep(LOCK_RETRY_DELAY).await;
            }
        }
        if file.has_other_links().await? {
            crate::files::replace_with_copy(environment, &*file, &path).await?;
            file = environment.disk.open(&path, mode).await?;
            file.try_lock()?;
        }
        // The manifest shows only whether the file was recycled.
        let previous_generation = (entry.id != entry.generation).then_some(entry.id);
        Ok(Self { entry, path, file, previous_generation })
    }
}

/// A full file that precedes the active one.
struct SealedFile {
    generation: u64,
    length: u64,
    /// The first sequence that has no fragment in this file or an earlier one.
    end_sequence: u64,
}

enum RecordParts {
    Ready(Vec<Bytes>),
    Deferred(BoxFuture<'static, Vec<Bytes>>),
}

struct QueuedRecord {
    sequence: u64,
    parts: RecordParts,
}

/// The manifest's files are, in order: released, sealed, active and spare.
#[derive(Default)]
struct State {
    queued_records: Vec<QueuedRecord>,
    durable_sequence: u64,
    released_files: Vec<SealedFile>,
    sealed_files: VecDeque<SealedFile>,
    active_file_position: u64,
    spare_files: VecDeque<OpenFile>,
    release_sequence: u64,
    /// See [`WalOptions::retained_file_count`].
    retained_file_count: usize,
    /// That of the newest file that the writer has taken.
    last_generation: u64,
    /// [`Wal::start_erasure`] has covered the generations below it.
    erasure_end_generation: u64,
    /// The argument of the last [`Wal::start_erasure`].
    reuse_timeout: Duration,
    /// Released records of the generations below it no longer wait for the reuse of their files.
    overdue_end_generation: u64,
    /// That of the spare file with a write of the eraser in progress.
    locked_generation: Option<u64>,
    is_closed: bool,
}

impl State {
    fn has_overdue_content(&self, file: &OpenFile) -> bool {
        file.previous_generation.is_some_and(|generation| generation < self.overdue_end_generation)
    }
}

#[derive(Default)]
struct Shared {
    /// Never held across I/O or a copy of record bytes.
    state: Mutex<State>,
    writer_event: Notify,
    allocator_event: Notify,
    eraser_event: Notify,
    sync_event: Notify,
}

impl Shared {
    fn release_sealed_files(&self, state: &mut State) {
        while let Some(file) =
            state.sealed_files.pop_front_if(|file| file.end_sequence <= state.release_sequence)
        {
            state.released_files.push(file);
            self.allocator_event.notify_one();
        }
    }
}

/// Dropping it stops its tasks; records that are not yet durable may be lost.
pub struct Wal {
    environment: Environment,
    shared: Arc<Shared>,
    last_sequence: u64,
    reported_sequence: u64,
    /// After corruption the allocator, which repairs the directory, starts at the first append.
    unstarted_allocator: Option<Allocator>,
}

impl Wal {
    /// Calls `on_record` with each durable record in order. Released records may be among them.
    pub async fn open(
        environment: &Environment,
        options: WalOptions,
        on_record: impl FnMut(u64, Bytes) + Send,
    ) -> io::Result<(Wal, WalRecovery)> {
        let WalOptions { directory, file_size, retained_file_count, pool, sync_monitor } = options;
        if file_size <= FIRST_COMMIT_POSITION || !file_size.is_multiple_of(PAGE_SIZE as u64) {
            let message = format!("file_size {file_size} is not a multiple of 4096 above 4096");
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        }
        let log = recovery::recover_log(environment, &directory, on_record).await?;
        let last_sequence = log.next_sequence - 1;
        let active_generation = log.active_file.as_ref().map(|file| file.file.entry.generation);
        let last_generation = active_generation.or(log.sealed_files.back().map(|f| f.generation));
        let state = State {
            last_generation: last_generation.unwrap_or(0),
            durable_sequence: last_sequence,
            sealed_files: log.sealed_files,
            active_file_position: log.active_file.as_ref().map_or(0, |file| file.position),
            spare_files: log.spare_files,
            retained_file_count,
            ..State::default()
        };
        let shared = Arc::new(Shared { state: Mutex::new(state), ..Shared::default() });
        let pool = if environment.disk.has_asynchronous_writes() { pool } else { Pool::Dedicated };
        let writer =
            Writer::new(environment.clone(), shared.clone(), sync_monitor, log.active_file);
        environment.spawn(pool, writer.run());
        environment.spawn(
            Pool::Background,
            eraser::erase_spare_files(environment.clone(), shared.clone()),
        );
        let allocator = Allocator {
            environment: environment.clone(),
            shared: shared.clone(),
            directory,
            file_size,
            manifest: log.manifest,
            is_manifest_durable: log.is_manifest_durable,
            earliest_removal_time: tokio::time::Instant::now(),
        };
        let mut wal = Wal {
            environment: environment.clone(),
            shared,
            last_sequence,
            reported_sequence: last_sequence,
            unstarted_allocator: Some(allocator),
        };
        if log.corruption.is_none() {
            wal.start_allocator();
        }
        let last_commit_time_ms = log.last_commit_time_ms;
        Ok((wal, WalRecovery { last_sequence, last_commit_time_ms, corruption: log.corruption }))
    }

    /// Queues one record, the concatenation of `parts`, and returns its sequence. The caller
    /// bounds the bytes that are not yet durable.
    pub fn append(&mut self, parts: Vec<Bytes>) -> u64 {
        self.enqueue_record(RecordParts::Ready(parts))
    }

    /// Like [`Self::append`]. This record and all later ones wait for `parts`, which runs in the
    /// writer's task.
    pub fn append_deferred(
        &mut self,
        parts: impl Future<Output = Vec<Bytes>> + Send + 'static,
    ) -> u64 {
        self.enqueue_record(RecordParts::Deferred(Box::pin(parts)))
    }

    fn enqueue_record(&mut self, parts: RecordParts) -> u64 {
        self.start_allocator();
        self.last_sequence += 1;
        let record = QueuedRecord { sequence: self.last_sequence, parts };
        self.shared.state.lock().queued_records.push(record);
        self.shared.writer_event.notify_one();
        self.last_sequence
    }

    /// Returns the durable sequence once it exceeds the last one returned. Cancel-safe.
    pub async fn wait_for_sync(&mut self) -> u64 {
        loop {
            let durable_sequence = self.shared.state.lock().durable_sequence;
            if durable_sequence > self.reported_sequence {
                self.reported_sequence = durable_sequence;
                return durable_sequence;
            }
            self.shared.sync_event.notified().await;
        }
    }

    /// Declares the records below `sequence` unneeded. Whole files are recycled, oldest first.
    pub fn release_before(&mut self, sequence: u64) {
        let mut state = self.shared.state.lock();
        state.release_sequence = state.release_sequence.max(sequence.min(self.last_sequence + 1));
        self.shared.release_sealed_files(&mut state);
    }

    /// Replaces [`WalOptions::retained_file_count`].
    pub fn set_retained_file_count(&mut self, file_count: usize) {
        if std::mem::replace(&mut self.shared.state.lock().retained_file_count, file_count)
            > file_count
        {
            self.shared.allocator_event.notify_one();
        }
    }

    /// Returns the bytes written to unreleased files.
    pub fn get_size(&self) -> u64 {
        let state = self.shared.state.lock();
        state.sealed_files.iter().map(|file| file.length).sum::<u64>() + state.active_file_position
    }

    /// Returns the bytes of the files that are ready for later commits.
    pub fn get_spare_size(&self) -> u64 {
        self.shared.state.lock().spare_files.iter().map(|file| file.entry.length).sum()
    }

    /// Returns the `release_before` argument that frees the oldest file, or `None` if only the
    /// active file exists.
    pub fn get_oldest_file_end_sequence(&self) -> Option<u64> {
        self.shared.state.lock().sealed_files.front().map(|file| file.end_sequence)
    }

    /// Has all records that are durable now overwritten once they are released. For that, the writer
    /// pads the active file to its end, within half a minute. Files that it has not reused after
    /// `reuse_timeout` are zero-filled.
    pub fn start_erasure(&mut self, reuse_timeout: Duration) {
        let mut state = self.shared.state.lock();
        state.reuse_timeout = reuse_timeout;
        state.erasure_end_generation = state.last_generation + 1;
        self.shared.writer_event.notify_one();
        self.shared.eraser_event.notify_one();
    }

    /// Whether [`Self::start_erasure`] waits for the release of the oldest file.
    pub fn is_erasure_blocked(&self) -> bool {
        let state = self.shared.state.lock();
        state.sealed_files.front().is_some_and(|f| f.generation < state.erasure_end_generation)
    }

    fn start_allocator(&mut self) {
        if let Some(allocator) = self.unstarted_allocator.take() {
            self.environment.spawn(Pool::Background, allocator.run());
        }
    }
}

impl Drop for Wal {
    fn drop(&mut self) {
        self.shared.state.lock().is_closed = true;
        self.shared.writer_event.notify_one();
        self.shared.allocator_event.notify_one();
        self.shared.eraser_event.notify_one();
    }
}
