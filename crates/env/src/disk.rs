//! The disk interface. A write is durable after [`File::sync`]; a creation, rename or removal is
//! durable after [`Disk::sync_directory`] of the parent.

use std::any::Any;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::{Buf, Bytes, BytesMut};
use rustix::mm::Advice;

/// The alignment of the buffer address, position and length in a file opened with `direct`.
pub const DIRECT_IO_ALIGNMENT: usize = 4096;
pub const HUGE_PAGE_SIZE: usize = 2 << 20;
/// The kind of `EMFILE` and `ENFILE`. The operation had no effect, and may be repeated.
pub const DESCRIPTOR_SHORTAGE: io::ErrorKind = io::ErrorKind::ResourceBusy;

#[derive(Clone, Copy, Debug, Default)]
pub struct OpenMode {
    /// Creates the file, or truncates an existing one.
    pub create: bool,
    /// Bypasses the page cache.
    pub direct: bool,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct ChangeTime {
    /// A new hard link counts as a change.
    pub with_links_ms: i64,
    /// The creation time of a file that has several links, and otherwise the same.
    pub without_links_ms: i64,
}

#[derive(Clone, Copy, Debug)]
pub struct DiskSpace {
    pub total_bytes: u64,
    pub available_bytes: u64,
}

#[async_trait]
pub trait Disk: Send + Sync {
    /// Opens a file for reading and writing.
    async fn open(&self, path: &Path, mode: OpenMode) -> io::Result<Arc<dyn File>>;
    /// Opens an existing file for direct reads, also on a read-only file system.
    async fn open_read_only(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        self.open(path, OpenMode { create: false, direct: true }).await
    }
    /// Like [`Self::open_read_only`], through the page cache.
    async fn open_buffered_read_only(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        self.open(path, OpenMode::default()).await
    }
    /// Creates a directory and its missing ancestors, durably.
    async fn create_directory(&self, path: &Path) -> io::Result<()>;
    /// Returns the names of a directory's entries, sorted.
    async fn list_directory(&self, path: &Path) -> io::Result<Vec<String>>;
    async fn sync_directory(&self, path: &Path) -> io::Result<()>;
    async fn rename(&self, from: &Path, to: &Path) -> io::Result<()>;
    async fn remove_file(&self, path: &Path) -> io::Result<()>;
    /// Removes an empty directory.
    async fn remove_directory(&self, _path: &Path) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
    /// Returns when a file or directory was created, since the Unix epoch, or `None` if the file
    /// system does not record that. No tool can set it.
    async fn get_birth_time(&self, _path: &Path) -> io::Result<Option<Duration>> {
        Ok(None)
    }
    /// Returns a value that a copy of the file or directory does not share with the original.
    async fn get_file_identity(&self, path: &Path) -> io::Result<u64>;
    /// Returns the wall time of a file's or directory's last change, which a tool that restores it
    /// cannot set.
    async fn get_change_time(&self, path: &Path) -> io::Result<ChangeTime>;
    async fn get_space(&self, path: &Path) -> io::Result<DiskSpace>;
    /// Returns the allocated bytes of all files below a directory. It visits each of them.
    async fn measure_directory(&self, path: &Path) -> io::Result<u64>;
    /// Whether [`File::write_durably`] runs without a thread that waits for it.
    fn has_asynchronous_writes(&self) -> bool {
        false
    }
    /// Locks a directory until the guard is dropped. Fails with `WouldBlock` if it is locked.
    async fn lock_directory(&self, path: &Path) -> io::Result<Box<dyn Any + Send + Sync>>;
}

#[async_trait]
pub trait File: Send + Sync {
    /// Reads `length` bytes, or fewer at the end of the file.
    async fn read_at(&self, position: u64, length: usize) -> io::Result<Bytes>;
    /// Reads consecutive ranges of `lengths`, each into a buffer of its own. Those past the end of
    /// the file are short or empty.
    async fn read_vectored_at(&self, position: u64, lengths: Vec<usize>) -> io::Result<Vec<Bytes>> {
        let mut bytes = self.read_at(position, lengths.iter().sum()).await?;
        Ok(lengths.into_iter().map(|length| bytes.split_to(length.min(bytes.len()))).collect())
    }
    async fn write_at(&self, position: u64, data: Bytes) -> io::Result<()>;
    /// After an error, durability is unknown: stop the node without retrying.
    async fn sync(&self) -> io::Result<()>;
    /// Writes `data` and makes it durable. It may be repeated after `StorageFull` or
    /// `Interrupted`; any other error is a failed sync.
    async fn write_durably(&self, position: u64, data: Bytes) -> io::Result<()> {
        self.write_at(position, data).await?;
        self.sync().await.map_err(io::Error::other)
    }
    /// Returns `false` if another handle has the lock. It lasts until this handle is closed and its
    /// writes have finished, which can be after its process has ended.
    fn try_lock(&self) -> io::Result<bool> {
        Ok(true)
    }
    /// Whether the file has a name other than the one that opened it, as in a backup by `cp -al`.
    /// Such a file must be replaced, not written.
    async fn has_other_links(&self) -> io::Result<bool> {
        Ok(false)
    }
    async fn get_length(&self) -> io::Result<u64>;
    async fn set_length(&self, length: u64) -> io::Result<()>;
    /// Frees a range, which then reads as zeros. It does nothing to a file that has other links.
    async fn punch_hole(&self, position: u64, length: u64) -> io::Result<()>;
}

/// Returns an empty buffer that is aligned for direct I/O until it grows past `capacity`.
pub fn allocate_aligned(capacity: usize) -> BytesMut {
    let mut buffer = BytesMut::with_capacity(capacity + DIRECT_IO_ALIGNMENT);
    let padding = buffer.as_ptr().align_offset(DIRECT_IO_ALIGNMENT);
    buffer.resize(padding, 0);
    buffer.advance(padding);
    buffer
}

/// Like [`allocate_aligned`], for a long-lived buffer of large writes. It asks the kernel for huge
/// pages, which a direct write pins and passes to the device as one segment instead of 512.
pub fn allocate_huge(capacity: usize) -> BytesMut {
    let capacity = capacity.next_multiple_of(HUGE_PAGE_SIZE);
    let mut allocation = BytesMut::with_capacity(capacity + HUGE_PAGE_SIZE);
    let mut buffer = allocation.split_off(allocation.as_ptr().align_offset(HUGE_PAGE_SIZE));
    let address = buffer.spare_capacity_mut().as_mut_ptr().cast();
    // Pages that the allocator has used before are small, and stay so until they are dropped.
    for advice in [Advice::LinuxHugepage, Advice::LinuxDontNeed] {
        // SAFETY: the range is whole pages of `buffer`'s uninitialized capacity. A kernel that
        // refuses the advice leaves ordinary pages.
        let _ = unsafe { rustix::mm::madvise(address, capacity, advice) };
    }
    buffer
}

/// Reads a whole file. Returns `None` if it does not exist.
pub async fn read_file(disk: &dyn Disk, path: &Path) -> io::Result<Option<Bytes>> {
    let file = match disk.open_buffered_read_only(path).await {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        result => result?,
    };
    let length = file.get_length().await?;
    file.read_at(0, length as usize).await.map(Some)
}

/// Replaces a file atomically and durably.
pub async fn replace_file(disk: &dyn Disk, path: &Path, content: Bytes) -> io::Result<()> {
    let temporary_path = path.with_added_extension("tmp");
    let file = disk.open(&temporary_path, OpenMode { create: true, direct: false }).await?;
    file.write_at(0, content).await?;
    file.sync().await?;
    disk.rename(&temporary_path, path).await?;
    disk.sync_directory(path.parent().expect("a file path has a parent")).await
}
