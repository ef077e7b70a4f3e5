//! An in-memory disk, and the faults that a test can inject into it.

mod content;
mod file_system;
mod handles;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use forklog_env::{DESCRIPTOR_SHORTAGE, Disk};
use parking_lot::Mutex;
use rand::Rng;
use tokio::sync::Notify;

use self::content::FileData;
use self::file_system::{FileSystem, InodeId, create_path_error};
use crate::context::{Context, Latency};
use crate::process::Process;

pub const DEFAULT_CAPACITY_BYTES: u64 = 1 << 40;
/// The message of the error that [`SimulatedDisk::set_sync_failure`] causes.
pub const INJECTED_SYNC_ERROR: &str = "injected sync failure (EIO)";

/// The files of a disk at an earlier time, for [`crate::Host::restore_disk`].
#[derive(Clone, Default)]
pub struct DiskImage(FileSystem);

struct DiskState {
    file_system: FileSystem,
    locked_directories: BTreeSet<PathBuf>,
    hung_directory: Option<PathBuf>,
    latency: Latency,
    capacity_bytes: u64,
    is_hung: bool,
    is_sync_failure_pending: bool,
    write_failure: Option<WriteFailure>,
    /// By inode: whether its reads hang instead of failing.
    unreadable_files: BTreeMap<InodeId, bool>,
    are_descriptors_exhausted: bool,
    /// See [`SimulatedDisk::track_write_times`].
    write_times_ms: Option<BTreeMap<PathBuf, i64>>,
    /// That of the host.
    clock_offset_ms: i64,
}

struct WriteFailure {
    directory: PathBuf,
    kind: io::ErrorKind,
    remaining_count: u64,
}

impl DiskState {
    fn check_write(&mut self, path: &Path) -> io::Result<()> {
        let failure = self.write_failure.as_mut();
        let failure = failure.filter(|f| f.remaining_count > 0 && path.starts_with(&f.directory));
        failure.map_or(Ok(()), |failure| {
            failure.remaining_count -= 1;
            Err(create_path_error(failure.kind, path))
        })
    }

    fn check_descriptors(&self, path: &Path) -> io::Result<()> {
        if self.are_descriptors_exhausted {
            return Err(create_path_error(DESCRIPTOR_SHORTAGE, path));
        }
        Ok(())
    }

    fn get_available_bytes(&self) -> u64 {
        self.capacity_bytes.saturating_sub(self.file_system.get_used_bytes(None))
    }
}

/// One host's disk. Its methods take effect at once, whatever the disk's latency or faults.
#[derive(Clone)]
pub struct SimulatedDisk {
    context: Arc<Context>,
    state: Arc<Mutex<DiskState>>,
    hang_end: Arc<Notify>,
}

impl SimulatedDisk {
    pub(crate) fn new(context: Arc<Context>) -> Self {
        let state = DiskState {
            file_system: FileSystem::default(),
            locked_directories: BTreeSet::new(),
            hung_directory: None,
            latency: Latency { delay_probability: 0.3, max_delay_ms: 2, ..Latency::default() },
            capacity_bytes: DEFAULT_CAPACITY_BYTES,
            is_hung: false,
            is_sync_failure_pending: false,
            write_failure: None,
            unreadable_files: BTreeMap::new(),
            are_descriptors_exhausted: false,
            write_times_ms: None,
            clock_offset_ms: 0,
        };
        Self { context, state: Arc::new(Mutex::new(state)), hang_end: Arc::default() }
    }

    pub(crate) fn attach_process(&self, process: Arc<Process>) -> Arc<dyn Disk> {
        Arc::new(handles::ProcessDisk { disk: self.clone(), process })
    }

    pub(crate) fn close_files(&self) {
        let mut state = self.state.lock();
        state.file_system.close_files();
        state.locked_directories.clear();
    }

    pub(crate) fn cut_power(&self) {
        self.state.lock().file_system.cut_power(&mut *self.context.lock_random());
    }

    pub(crate) fn restore_image(&self, image: &DiskImage) {
        self.state.lock().file_system = image.0.clone();
    }

    pub(crate) fn set_change_time_ms(&self, time_ms: i64) {
        self.state.lock().file_system.change_time_ms = time_ms;
    }

    pub(crate) fn set_clock_offset_ms(&self, offset_ms: i64) {
        self.state.lock().clock_offset_ms = offset_ms;
    }

    /// From now on, a write sets its file's change time to the wall time of its call.
    pub fn track_write_times(&self) {
        self.state.lock().write_times_ms.get_or_insert_default();
    }

    /// Each operation waits for one sample before it takes effect, and for another after.
    pub fn set_latency(&self, latency: Latency) {
        self.state.lock().latency = latency;
    }

    /// A write that would allocate past `capacity_bytes` fails with `StorageFull`.
    pub fn set_capacity_bytes(&self, capacity_bytes: u64) {
        self.state.lock().capacity_bytes = capacity_bytes;
    }

    /// While the disk is hung, no operation takes effect or returns.
    pub fn set_hung(&self, is_hung: bool) {
        self.state.lock().is_hung = is_hung;
        self.hang_end.notify_waiters();
    }

    /// Makes the next write to a file below `directory` never return.
    pub fn hang_next_write(&self, directory: PathBuf) {
        self.state.lock().hung_directory = Some(directory);
    }

    /// Makes the next sync of a file or directory fail. As on Linux, a retry succeeds without
    /// writing the file's lost data, which buffered reads still return until power is lost.
    pub fn set_sync_failure(&self, is_pending: bool) {
        self.state.lock().is_sync_failure_pending = is_pending;
    }

    /// Makes the next `count` writes to files below `directory` fail with `kind`.
    pub fn set_write_failure(&self, directory: PathBuf, kind: io::ErrorKind, count: u64) {
        self.state.lock().write_failure =
            Some(WriteFailure { directory, kind, remaining_count: count });
    }

    /// Makes all reads of the file that now has `path` fail, or with `is_hung` never return.
    pub fn set_read_failure(&self, path: &Path, is_hung: bool) -> io::Result<()> {
        let mut state = self.state.lock();
        let inode_id = state.file_system.find_file(path)?;
        state.unreadable_files.insert(inode_id, is_hung);
        Ok(())
    }

    /// While it holds, a file can be neither opened nor a directory synced, as after `EMFILE`.
    pub fn set_descriptors_exhausted(&self, are_exhausted: bool) {
        self.state.lock().are_descriptors_exhausted = are_exhausted;
    }

    /// Like `rm -r`.
    pub fn remove_recursively(&self, path: impl AsRef<Path>) -> io::Result<()> {
        let paths = self.list_files(&path);
        let file_system = &mut self.state.lock().file_system;
        file_system.directories.retain(|directory, _| !directory.starts_with(&path));
        paths.iter().try_for_each(|path| file_system.remove_file(path))
    }

    pub fn is_sync_failure_pending(&self) -> bool {
        self.state.lock().is_sync_failure_pending
    }

    /// Returns the allocated bytes below `directory`, including unlinked files that are still open.
    pub fn get_used_bytes(&self, directory: impl AsRef<Path>) -> u64 {
        self.state.lock().file_system.get_used_bytes(Some(directory.as_ref()))
    }

    /// Returns the sorted paths of all files below `directory`, at any depth.
    pub fn list_files(&self, directory: impl AsRef<Path>) -> Vec<PathBuf> {
        let state = self.state.lock();
        state
            .file_system
            .names
            .keys()
            .filter(|path| path.starts_with(&directory))
            .cloned()
            .collect()
    }

    fn access_file<T>(
        &self,
        path: &Path,
        access: impl FnOnce(&mut FileData) -> T,
    ) -> io::Result<T> {
        let file_system = &mut self.state.lock().file_system;
        let inode_id = file_system.find_file(path)?;
        Ok(access(&mut file_system.get_inode(inode_id).data))
    }

    pub fn read_file(&self, path: impl AsRef<Path>) -> io::Result<Bytes> {
        self.access_file(path.as_ref(), |data| data.visible.read_range(0, usize::MAX))
    }

    /// Flips bit `bit_index` (0 to 7) of the byte at `position`, if the file is that long.
    pub fn flip_bit(&self, path: impl AsRef<Path>, position: u64, bit_index: u8) -> io::Result<()> {
        self.access_file(path.as_ref(), |data| data.flip_bit(position, bit_index))
    }

    /// Flips a random allocated bit of a random file below `path`, or of the file `path`. Returns
    /// the file and the byte position, or `None` if no such file has data.
    pub fn flip_random_bit(&self, path: impl AsRef<Path>) -> Option<(PathBuf, u64)> {
        let mut paths = self.list_files(path);
        rand::seq::SliceRandom::shuffle(&mut paths[..], &mut *self.context.lock_random());
        paths.into_iter().find_map(|path| {
            let position = self.access_file(&path, |data| {
                let random = &mut *self.context.lock_random();
                let position = data.visible.choose_position(random)?;
                data.flip_bit(position, random.random_range(0..8));
                Some(position)
            });
            Some((path, position.ok()??))
        })
    }

    /// Like a block device snapshot: the result of a power loss now, with the same file identities.
    pub fn take_snapshot(&self) -> DiskImage {
        let mut file_system = self.state.lock().file_system.clone();
        file_system.cut_power(&mut *self.context.lock_random());
        DiskImage(file_system)
    }

    /// Like `cp -r`: copies one file at a time in random order, with new file identities. The
    /// copy of a running process's files is therefore not from one point in time.
    pub async fn copy_files(&self) -> DiskImage {
        const FILE_COPY_LATENCY: Latency = Latency {
            delay_probability: 0.5,
            max_delay_ms: 5,
            spike_probability: 0.05,
            max_spike_ms: 200,
        };
        let mut copy = FileSystem::default();
        for directory in self.state.lock().file_system.directories.keys() {
            copy.create_directory(directory, &mut *self.context.lock_random());
        }
        let mut paths = self.list_files("");
        rand::seq::SliceRandom::shuffle(&mut paths[..], &mut *self.context.lock_random());
        for path in paths {
            self.context.wait_for_latency(FILE_COPY_LATENCY).await;
            if let Ok(content) = self.access_file(&path, |data| data.visible.clone()) {
                let data = FileData::from_durable_content(content);
                copy.import_file(&path, data, &mut *self.context.lock_random());
            }
        }
        DiskImage(copy)
    }
}
