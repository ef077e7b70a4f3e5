//! Group commit of blobs: all that are queued are appended to one file, with one sync.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::BytesMut;
use forklog_env::{File, HUGE_PAGE_SIZE, allocate_huge};
use tokio::sync::mpsc;
use tokio::time::timeout;

use super::{Blob, BlobDirectory, BlobLocation, FileReference, StoredBlob};
use crate::files::{CREATE_DIRECT, sync_directory, sync_file};
use crate::format::{Format, PAGE_SIZE, compute_checksum};

/// Bounds the wait of the first blob in a backlog.
const MAX_COMMIT_LENGTH: usize = 4 << 20;
/// After this long without a blob, the writer releases its file and its buffer.
const IDLE_TIMEOUT: Duration = Duration::from_secs(2);

struct ActiveFile {
    reference: Arc<FileReference>,
    _user: Arc<()>,
    path: PathBuf,
    file: Arc<dyn File>,
    /// The page-aligned position of `buffer`.
    position: u64,
}

pub(super) struct Writer {
    directory: BlobDirectory,
    file_size: u64,
    active_file: Option<ActiveFile>,
    buffer: BytesMut,
    is_directory_durable: bool,
}

impl Writer {
    pub fn new(directory: BlobDirectory, file_size: u64) -> Self {
        Self {
            directory,
            file_size,
            active_file: None,
            buffer: BytesMut::new(),
            is_directory_durable: false,
        }
    }

    pub async fn run(mut self, mut queue: mpsc::UnboundedReceiver<Blob>) {
        let mut has_failed = false;
        while let Some(blobs) = self.receive_blobs(&mut queue).await {
            let mut stored_blobs = match self.commit_blobs(&blobs).await {
                Ok(stored_blobs) => stored_blobs,
                Err(error) if !has_failed => {
                    tracing::warn!(%error, "cannot write blobs; large batches go to the WAL");
                    Vec::new()
                }
                Err(_) => Vec::new(),
            };
            has_failed = stored_blobs.is_empty();
            // The WAL waits for the first blob, and then finds all others ready for the same commit.
            for blob in blobs.iter().rev() {
                let _ = blob.state.stored.set(stored_blobs.pop());
            }
        }
    }

    /// Returns `None` once the store is dropped.
    async fn receive_blobs(
        &mut self,
        queue: &mut mpsc::UnboundedReceiver<Blob>,
    ) -> Option<Vec<Blob>> {
        let first_blob = match timeout(IDLE_TIMEOUT, queue.recv()).await {
            Ok(blob) => blob?,
            Err(_) => {
                (self.active_file, self.buffer) = (None, BytesMut::new());
                queue.recv().await?
            }
        };
        let mut length = first_blob.bytes.len();
        let mut blobs = vec![first_blob];
        while length < MAX_COMMIT_LENGTH
            && let Ok(blob) = queue.try_recv()
        {
            length += blob.bytes.len();
            blobs.push(blob);
        }
        Some(blobs)
    }

    /// After an error, the next commit starts a new file.
    async fn commit_blobs(&mut self, blobs: &[Blob]) -> io::Result<Vec<StoredBlob>> {
        let mut active_file = match self.active_file.take() {
            Some(active_file) if active_file.position < self.file_size => active_file,
            _ => self.create_file().await?,
        };
        let mut stored_blobs = Vec::with_capacity(blobs.len());
        for Blob { bytes, .. } in blobs {
            let location = BlobLocation {
                file_id: active_file.reference.id,
                position: active_file.position + self.buffer.len() as u64,
                length: bytes.len().try_into().expect("a batch is below 4 GiB"),
                checksum: compute_checksum(bytes),
            };
            stored_blobs.push(StoredBlob::new(location, active_file.reference.clone()));
            self.append_bytes(&mut active_file, bytes).await?;
        }
        // A page that holds durable data is never rewritten.
        self.buffer.resize(self.buffer.len().next_multiple_of(PAGE_SIZE), 0);
        self.flush_buffer(&mut active_file).await?;
        sync_file(&self.directory.environment, &*active_file.file, &active_file.path).await;
        self.active_file = Some(active_file);
        Ok(stored_blobs)
    }

    /// The ID is random, so that no restore of old files makes a location name another file.
    async fn create_file(&mut self) -> io::Result<ActiveFile> {
        let BlobDirectory { environment, path: directory_path, .. } = &self.directory;
        let reference = self.directory.create_reference(environment.generate_random_u64(), false);
        let path = self.directory.get_file_path(reference.id);
        if !self.is_directory_durable {
            environment.disk.create_directory(directory_path).await?;
            self.is_directory_durable = true;
        }
        let file = environment.disk.open(&path, CREATE_DIRECT).await?;
        sync_directory(environment, directory_path).await;
        let mut active_file =
            ActiveFile { _user: reference.users.clone(), reference, path, file, position: 0 };
        self.append_bytes(&mut active_file, &Format::BLOB.encode_header()).await?;
        Ok(active_file)
    }

    async fn append_bytes(&mut self, file: &mut ActiveFile, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            if self.buffer.len() == HUGE_PAGE_SIZE {
                self.flush_buffer(file).await?;
            }
            if self.buffer.capacity() < HUGE_PAGE_SIZE {
                self.buffer = allocate_huge(HUGE_PAGE_SIZE);
            }
            let (piece, remainder) =
                bytes.split_at(bytes.len().min(HUGE_PAGE_SIZE - self.buffer.len()));
            self.buffer.extend_from_slice(piece);
            bytes = remainder;
        }
        Ok(())
    }

    /// Leaves the buffer empty, also after an error.
    async fn flush_buffer(&mut self, active_file: &mut ActiveFile) -> io::Result<()> {
        let pages = std::mem::take(&mut self.buffer).freeze();
        active_file.file.write_at(active_file.position, pages.clone()).await?;
        active_file.position += pages.len() as u64;
        self.buffer = pages.try_into_mut().unwrap_or_default();
        self.buffer.clear();
        Ok(())
    }
}
