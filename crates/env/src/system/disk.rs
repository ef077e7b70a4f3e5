//! Files on Linux. Direct reads and durable writes use io_uring. Other operations run on the calling
//! pool's blocking threads, which have its priority.

use std::any::Any;
use std::io::IoSliceMut;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::{Duration, UNIX_EPOCH};
use std::{fs, io};

use async_trait::async_trait;
use bytes::Bytes;
use io_uring::squeue;
use rustix::fs::FallocateFlags;

use super::durable_write::{IS_IO_URING_AVAILABLE, Ring, get_submission_flags, write_blocking};
use super::read_buffers::{ReadBuffer, allocate_read_buffers};
use super::ring_reads::read_through_ring;
use super::runtime::IS_DEDICATED_THREAD;
use crate::{ChangeTime, DESCRIPTOR_SHORTAGE, Disk, DiskSpace, File, OpenMode, allocate_aligned};

/// A shorter read would waste much of a pooled buffer for as long as its caller keeps the result.
const MIN_UNCOPIED_READ_LENGTH: usize = 32 << 10;

async fn run_blocking<T: Send + 'static>(
    operation: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    if IS_DEDICATED_THREAD.get() {
        return operation();
    }
    tokio::task::spawn_blocking(operation).await?
}

async fn run_on_path<T: Send + 'static>(
    path: &Path,
    operation: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    let path = path.to_owned();
    run_blocking(move || {
        operation(&path).map_err(|error| {
            let is_shortage = matches!(error.raw_os_error(), Some(libc::EMFILE | libc::ENFILE));
            let kind = if is_shortage { DESCRIPTOR_SHORTAGE } else { error.kind() };
            io::Error::new(kind, format!("{}: {error}", path.display()))
        })
    })
    .await
}

fn sync_directory(path: &Path) -> io::Result<()> {
    fs::File::open(path)?.sync_all()
}

/// `path` is absolute. Each directory is durable before the next is created, so only the last one
/// that exists can have been left unsynced, by `mkdir` or by a killed process.
fn create_directory_durably(
    path: &Path,
    sync_directory: &mut impl FnMut(&Path) -> io::Result<()>,
) -> io::Result<()> {
    let Some(parent) = path.parent() else { return Ok(()) };
    if path.is_dir() {
        use io::ErrorKind::{InvalidInput, PermissionDenied, ReadOnlyFilesystem};
        // The parent of a mount point can be unreadable, or on a file system without a sync.
        return sync_directory(parent).or_else(|error| match error.kind() {
            PermissionDenied | InvalidInput | ReadOnlyFilesystem => Ok(()),
            _ => Err(error),
        });
    }
    create_directory_durably(parent, sync_directory)?;
    fs::create_dir_all(path)?;
    sync_directory(parent)
}

/// A file that is removed meanwhile counts as empty.
fn count_allocated_bytes(path: &Path) -> io::Result<u64> {
    let count_entry = |entry: io::Result<fs::DirEntry>| {
        let entry = entry?;
        let result = entry.metadata().and_then(|metadata| match metadata.is_dir() {
            true => count_allocated_bytes(&entry.path()),
            false => Ok(metadata.blocks() * 512),
        });
        result.or_else(|error| match error.kind() {
            // The root of a volume has `lost+found`, which only root can list.
            io::ErrorKind::NotFound | io::ErrorKind::PermissionDenied => Ok(0),
            _ => Err(error),
        })
    };
    fs::read_dir(path)?.map(count_entry).sum()
}

/// Returns the time since the Unix epoch, if the file system records it.
fn get_birth_time(metadata: &fs::Metadata) -> Option<Duration> {
    metadata.created().ok()?.duration_since(UNIX_EPOCH).ok()
}

/// The link count is read first, so that a concurrent removal of `path` can only give `true`.
fn has_other_links(file: &fs::File, path: &Path) -> io::Result<bool> {
    let metadata = file.metadata()?;
    let has_own_link = fs::metadata(path).is_ok_and(|named| named.ino() == metadata.ino());
    Ok(metadata.nlink() > u64::from(has_own_link))
}

async fn open_for_reading(path: &Path, flags: i32) -> io::Result<Arc<dyn File>> {
    let open = move |path: &Path| fs::OpenOptions::new().read(true).custom_flags(flags).open(path);
    SystemFile::open(path, flags & libc::O_DIRECT != 0, open).await
}

pub(super) struct SystemDisk;

#[async_trait]
impl Disk for SystemDisk {
    async fn open(&self, path: &Path, mode: OpenMode) -> io::Result<Arc<dyn File>> {
        let mut options = fs::OpenOptions::new();
        options.read(true).write(true).create(mode.create).truncate(mode.create).mode(0o600);
        options.custom_flags(if mode.direct { libc::O_DIRECT } else { 0 });
        let open = move |path: &Path| {
            if mode.create && fs::metadata(path).is_ok_and(|metadata| metadata.nlink() > 1) {
                fs::remove_file(path)?;
            }
            options.open(path)
        };
        SystemFile::open(path, mode.direct, open).await
    }

    async fn open_read_only(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        open_for_reading(path, libc::O_DIRECT).await
    }

    async fn open_buffered_read_only(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        open_for_reading(path, 0).await
    }

    async fn create_directory(&self, path: &Path) -> io::Result<()> {
        let path = std::path::absolute(path)?;
        run_on_path(&path, |path| create_directory_durably(path, &mut sync_directory)).await
    }

    async fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        run_on_path(path, |path| {
            let mut names = fs::read_dir(path)?
                .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
                .collect::<io::Result<Vec<_>>>()?;
            names.sort_unstable();
            Ok(names)
        })
        .await
    }

    async fn sync_directory(&self, path: &Path) -> io::Result<()> {
        run_on_path(path, sync_directory).await
    }

    async fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        let to = to.to_owned();
        run_on_path(from, move |from| fs::rename(from, to)).await
    }

    async fn remove_file(&self, path: &Path) -> io::Result<()> {
        run_on_path(path, |path| fs::remove_file(path)).await
    }

    async fn remove_directory(&self, path: &Path) -> io::Result<()> {
        run_on_path(path, |path| fs::remove_dir(path)).await
    }

    async fn get_birth_time(&self, path: &Path) -> io::Result<Option<Duration>> {
        Ok(get_birth_time(&run_on_path(path, |path| fs::metadata(path)).await?))
    }

    async fn get_file_identity(&self, path: &Path) -> io::Result<u64> {
        let metadata = run_on_path(path, |path| fs::metadata(path)).await?;
        // File systems reuse inode numbers; the birth time tells such files apart.
        Ok(metadata.ino().rotate_left(32)
            ^ get_birth_time(&metadata).unwrap_or_default().as_nanos() as u64)
    }

    async fn get_change_time(&self, path: &Path) -> io::Result<ChangeTime> {
        let metadata = run_on_path(path, |path| fs::metadata(path)).await?;
        let with_links_ms = metadata.ctime() * 1000 + metadata.ctime_nsec() / 1_000_000;
        let without_links_ms = if metadata.is_file() && metadata.nlink() > 1 {
            get_birth_time(&metadata).unwrap_or_default().as_millis() as i64
        } else {
            with_links_ms
        };
        Ok(ChangeTime { with_links_ms, without_links_ms })
    }

    async fn get_space(&self, path: &Path) -> io::Result<DiskSpace> {
        let status = run_on_path(path, |path| Ok(rustix::fs::statvfs(path)?)).await?;
        Ok(DiskSpace {
            total_bytes: status.f_blocks * status.f_frsize,
            available_bytes: status.f_bavail * status.f_frsize,
        })
    }

    async fn measure_directory(&self, path: &Path) -> io::Result<u64> {
        run_on_path(path, count_allocated_bytes).await
    }

    fn has_asynchronous_writes(&self) -> bool {
        *IS_IO_URING_AVAILABLE
    }

    async fn lock_directory(&self, path: &Path) -> io::Result<Box<dyn Any + Send + Sync>> {
        let directory = run_on_path(path, |path| fs::File::open(path)).await?;
        directory.try_lock()?;
        Ok(Box::new(directory))
    }
}

struct SystemFile {
    file: Arc<fs::File>,
    path: PathBuf,
    is_direct: bool,
    submission_flags: squeue::Flags,
    idle_ring: Mutex<Option<Ring>>,
}

impl SystemFile {
    async fn open(
        path: &Path,
        is_direct: bool,
        open: impl FnOnce(&Path) -> io::Result<fs::File> + Send + 'static,
    ) -> io::Result<Arc<dyn File>> {
        let file = run_on_path(path, move |path| {
            let file = Arc::new(open(path)?);
            let (submission_flags, idle_ring) = (get_submission_flags(&file)?, Mutex::default());
            Ok(Self { file, path: path.into(), is_direct, submission_flags, idle_ring })
        });
        Ok(Arc::new(file.await?))
    }

    async fn run<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&fs::File) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let file = self.file.clone();
        run_blocking(move || operation(&file)).await
    }

    /// Reads consecutive ranges into huge pages, with one request. If it returns `None`, an ordinary
    /// read finds the error or the end of the file.
    async fn read_pooled(&self, position: u64, lengths: &[usize]) -> Option<Vec<Bytes>> {
        let buffers = self.is_direct.then(|| allocate_read_buffers(lengths))??;
        let buffers = if *IS_IO_URING_AVAILABLE && !IS_DEDICATED_THREAD.get() {
            read_through_ring(&self.file, self.submission_flags, position, buffers).await?
        } else {
            self.run(move |file| Ok(fill_buffers(file, position, buffers))).await.ok()??
        };
        let freeze_buffer = |buffer: ReadBuffer| match buffer.as_ref().len() {
            ..MIN_UNCOPIED_READ_LENGTH => {
                let mut copy = allocate_aligned(buffer.as_ref().len());
                copy.extend_from_slice(buffer.as_ref());
                copy.freeze()
            }
            _ => Bytes::from_owner(buffer),
        };
        Some(buffers.into_iter().map(freeze_buffer).collect())
    }
}

fn read_aligned(file: &fs::File, position: u64, length: usize) -> io::Result<Bytes> {
    let mut buffer = allocate_aligned(length);
    while buffer.len() < length {
        let filled_length = buffer.len();
        let unfilled = &mut buffer.spare_capacity_mut()[..length - filled_length];
        let (filled, _) = rustix::io::pread(file, unfilled, position + filled_length as u64)?;
        let read_length = filled.len();
        if read_length == 0 {
            break;
        }
        // SAFETY: `pread` initialized `read_length` bytes after the first `filled_length`.
        unsafe { buffer.set_len(filled_length + read_length) };
    }
    Ok(buffer.freeze())
}

fn fill_buffers(
    file: &fs::File,
    position: u64,
    mut buffers: Vec<ReadBuffer>,
) -> Option<Vec<ReadBuffer>> {
    let mut slices =
        Vec::from_iter(buffers.iter_mut().map(|buffer| IoSliceMut::new(buffer.as_mut())));
    let length = slices.iter().map(|slice| slice.len()).sum();
    (rustix::io::preadv(file, &mut slices, position) == Ok(length)).then_some(buffers)
}

#[async_trait]
impl File for SystemFile {
    async fn read_at(&self, position: u64, length: usize) -> io::Result<Bytes> {
        Ok(self.read_vectored_at(position, vec![length]).await?.remove(0))
    }

    async fn read_vectored_at(
        &self,
        mut position: u64,
        lengths: Vec<usize>,
    ) -> io::Result<Vec<Bytes>> {
        if let Some(pieces) = self.read_pooled(position, &lengths).await {
            return Ok(pieces);
        }
        let read_pieces = move |file: &fs::File| {
            let read_piece = |length| {
                position += length as u64;
                read_aligned(file, position - length as u64, length)
            };
            lengths.into_iter().map(read_piece).collect()
        };
        self.run(read_pieces).await
    }

    async fn write_at(&self, position: u64, data: Bytes) -> io::Result<()> {
        self.run(move |file| file.write_all_at(&data, position)).await
    }

    async fn sync(&self) -> io::Result<()> {
        self.run(fs::File::sync_data).await
    }

    async fn write_durably(&self, position: u64, data: Bytes) -> io::Result<()> {
        let idle_ring = self.idle_ring.lock().expect("no holder panics").take();
        let ring = if IS_DEDICATED_THREAD.get() { None } else { idle_ring.or_else(Ring::create) };
        let Some(ring) = ring else {
            return self.run(move |file| write_blocking(file, position, &data)).await;
        };
        let ring = ring.write_durably(&self.file, self.submission_flags, position, data).await?;
        *self.idle_ring.lock().expect("no holder panics") = Some(ring);
        Ok(())
    }

    fn try_lock(&self) -> io::Result<bool> {
        match self.file.try_lock() {
            Err(fs::TryLockError::WouldBlock) => Ok(false),
            result => Ok(result.map(|()| true)?),
        }
    }

    async fn has_other_links(&self) -> io::Result<bool> {
        let path = self.path.clone();
        self.run(move |file| has_other_links(file, &path)).await
    }

    async fn get_length(&self) -> io::Result<u64> {
        self.run(|file| Ok(file.metadata()?.len())).await
    }

    async fn set_length(&self, length: u64) -> io::Result<()> {
        self.run(move |file| file.set_len(length)).await
    }

    async fn punch_hole(&self, position: u64, length: u64) -> io::Result<()> {
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        let path = self.path.clone();
        self.run(move |file| {
            if !has_other_links(file, &path)? {
                rustix::fs::fallocate(file, flags, position, length)?;
            }
            Ok(())
        })
        .await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn syncs_the_entry_of_an_existing_directory_before_those_of_new_ones() {
        let root = tempfile::tempdir().unwrap();
        let [existing, middle, last] = ["a", "a/b", "a/b/c"].map(|name| root.path().join(name));
        fs::create_dir(&existing).unwrap();
        let mut synced_paths = Vec::new();
        let mut record_sync = |path: &Path| {
            synced_paths.push(path.to_owned());
            Ok(())
        };
        create_directory_durably(&last, &mut record_sync).unwrap();
        assert_eq!(synced_paths, [root.path(), &existing, &middle]);
        assert!(last.is_dir());

        let mut refuse_sync = |_: &Path| Err(io::ErrorKind::PermissionDenied.into());
        create_directory_durably(&last, &mut refuse_sync).unwrap();
        create_directory_durably(&last.join("new"), &mut refuse_sync).unwrap_err();
    }
}
