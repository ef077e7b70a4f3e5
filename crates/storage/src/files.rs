//! File operations that all formats share. A failed sync stops the node.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::{Buf, Bytes};
use forklog_env::{DESCRIPTOR_SHORTAGE, Environment, File, OpenMode, read_file};

use crate::format::{Format, PAGE_SIZE, read_u32};

/// The size of one bulk write: a WAL sync that queues behind it waits well under a millisecond.
pub(crate) const BULK_WRITE_SIZE: usize = 256 << 10;
pub(crate) const OPEN_DIRECT: OpenMode = OpenMode { create: false, direct: true };
pub(crate) const CREATE_DIRECT: OpenMode = OpenMode { create: true, direct: true };
pub(crate) const TEMPORARY_EXTENSION: &str = "tmp";
const DESCRIPTOR_RETRY_DELAY: std::time::Duration = std::time::Duration::from_millis(50);

pub(crate) fn add_path_to_error(path: &Path, error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}

pub(crate) fn is_disk_full(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

/// Turns `NotFound` into `None`.
pub(crate) fn allow_not_found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

pub(crate) async fn sync_file(environment: &Environment, file: &dyn File, path: &Path) {
    stop_on_sync_error(environment, path, file.sync().await).await;
}

pub(crate) async fn sync_directory(environment: &Environment, path: &Path) {
    loop {
        match environment.disk.sync_directory(path).await {
            // The directory was not opened, so no sync has failed.
            Err(error) if error.kind() == DESCRIPTOR_SHORTAGE => {
                tokio::time::sleep(DESCRIPTOR_RETRY_DELAY).await
            }
            result => return stop_on_sync_error(environment, path, result).await,
        }
    }
}

pub(crate) async fn sync_parent_directory(environment: &Environment, path: &Path) {
    let parent = path.parent().filter(|parent| !parent.as_os_str().is_empty());
    sync_directory(environment, parent.unwrap_or(Path::new("."))).await;
}

async fn stop_on_sync_error(environment: &Environment, path: &Path, result: io::Result<()>) {
    if let Err(error) = result {
        environment.stop_node(&format!("sync of {} failed: {error}", path.display())).await
    }
}

/// Reads the first `length` bytes of a file opened with `direct`, or all of a shorter file.
pub(crate) async fn read_prefix(file: &dyn File, length: u64) -> io::Result<Bytes> {
    let length = length.min(file.get_length().await?) as usize;
    let mut bytes = file.read_at(0, length.next_multiple_of(PAGE_SIZE)).await?;
    bytes.truncate(length);
    Ok(bytes)
}

/// Reads any range of a file opened with `direct`, or less at its end.
pub(crate) async fn read_unaligned(
    file: &dyn File,
    position: u64,
    length: usize,
) -> io::Result<Bytes> {
    let padding = (position % PAGE_SIZE as u64) as usize;
    let aligned_length = (padding + length).next_multiple_of(PAGE_SIZE);
    let mut bytes = file.read_at(position - padding as u64, aligned_length).await?;
    bytes.advance(padding.min(bytes.len()));
    bytes.truncate(length);
    Ok(bytes)
}

pub(crate) async fn write_in_pieces(
    file: &dyn File,
    mut position: u64,
    mut bytes: Bytes,
) -> io::Result<()> {
    while !bytes.is_empty() {
        let piece = bytes.split_to(bytes.len().min(BULK_WRITE_SIZE));
        file.write_at(position, piece).await?;
        position += BULK_WRITE_SIZE as u64;
    }
    Ok(())
}

/// Gives `path` a copy of `file`, whose length is whole pages, so that its other links never change.
pub(crate) async fn replace_with_copy(
    environment: &Environment,
    file: &dyn File,
    path: &Path,
) -> io::Result<()> {
    let temporary = TemporaryFile::create(environment, path, CREATE_DIRECT).await?;
    let result = async {
        for position in (0..file.get_length().await?).step_by(BULK_WRITE_SIZE) {
            temporary
                .file
                .write_at(position, file.read_at(position, BULK_WRITE_SIZE).await?)
                .await?;
        }
        Ok(())
    }
    .await;
    temporary.finish(environment, path, result).await
}

/// A file that takes its final name only when it is complete and durable.
pub(crate) struct TemporaryFile {
    pub file: Arc<dyn File>,
    path: PathBuf,
}

impl TemporaryFile {
    pub fn get_path(path_prefix: &Path) -> PathBuf {
        path_prefix.with_added_extension(TEMPORARY_EXTENSION)
    }

    pub async fn create(
        environment: &Environment,
        path_prefix: &Path,
        mode: OpenMode,
    ) -> io::Result<Self> {
        let path = Self::get_path(path_prefix);
        Ok(Self { file: environment.disk.open(&path, mode).await?, path })
    }

    /// Replaces `destination` if `write_result` is a success, and frees the file's space if not.
    pub async fn finish<E: From<io::Error>>(
        self,
        environment: &Environment,
        destination: &Path,
        mut write_result: Result<(), E>,
    ) -> Result<(), E> {
        if write_result.is_ok() {
            sync_file(environment, &*self.file, &self.path).await;
            write_result = environment.disk.rename(&self.path, destination).await.map_err(E::from);
        }
        if write_result.is_ok() {
            sync_parent_directory(environment, destination).await;
        } else if let Err(error) = environment.disk.remove_file(&self.path).await {
            tracing::warn!(%error, "cannot remove a temporary file");
        }
        write_result
    }
}

/// Replaces a small state file atomically and durably, with a version and a checksum.
pub async fn write_checked_file(
    environment: &Environment,
    path: &Path,
    payload: &[u8],
) -> io::Result<()> {
    replace_file(environment, path, Format::STATE_FILE_V1.encode_envelope(payload)).await
}

/// Gives a state file at least `version`, so that earlier releases refuse its data directory.
pub async fn raise_checked_file_version(
    environment: &Environment,
    path: &Path,
    version: u32,
) -> io::Result<()> {
    let bytes = read_file(&*environment.disk, path).await?.ok_or(io::ErrorKind::NotFound)?;
    let payload = Format::STATE_FILE.decode_envelope(&bytes)?;
    if read_u32(&bytes, 8) >= version {
        return Ok(());
    }
    let format = Format { version, ..Format::STATE_FILE };
    replace_file(environment, path, format.encode_envelope(&payload)).await
}

async fn replace_file(environment: &Environment, path: &Path, content: Bytes) -> io::Result<()> {
    let mode = OpenMode { create: true, direct: false };
    let temporary = TemporaryFile::create(environment, path, mode).await?;
    let result = temporary.file.write_at(0, content).await;
    temporary.finish(environment, path, result).await
}

/// Returns the payload of [`write_checked_file`], or `None` if the file does not exist. Fails with
/// `InvalidData` if the file is corrupt and `Unsupported` if its version is newer.
pub async fn read_checked_file(
    environment: &Environment,
    path: &Path,
) -> io::Result<Option<Bytes>> {
    let Some(bytes) = read_file(&*environment.disk, path).await? else { return Ok(None) };
    // A process that was killed after its rename may have left the name unsynced.
    sync_parent_directory(environment, path).await;
    let payload = Format::STATE_FILE.decode_envelope(&bytes);
    payload.map(Some).map_err(|error| add_path_to_error(path, error))
}

/// Repeats an idempotent `operation` until the disk has space for it, and the process a descriptor.
pub async fn retry_while_full<T, F: Future<Output = io::Result<T>>>(
    operation: impl Fn() -> F,
) -> io::Result<T> {
    loop {
        match operation().await {
            Err(error) if is_disk_full(&error) || error.kind() == DESCRIPTOR_SHORTAGE => {
                tracing::error!(%error, "waiting for disk space or a file descriptor");
                tokio::time::sleep(std::time::Duration::from_secs(1)).await;
            }
            result => return result,
        }
    }
}
