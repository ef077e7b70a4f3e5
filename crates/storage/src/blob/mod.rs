//! Blobs: large batches that are written once, to files that all shards share. The WAL record and
//! later the segment hold only a blob's location. See `journal/decisions/write-once.md`.
//!
//! A blob is synced before anything that refers to it is written, so it is never torn: one that
//! fails its checksum is corrupt. A file is removed once no [`Blob`] and no segment refers to it.

mod collector;
mod rate;
mod reader;
mod writer;

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use forklog_env::{Environment, File, HashMap, Pool};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{SetOnce, mpsc};

pub(crate) use self::collector::DeadBlobs;
use self::rate::RateDetector;
pub use self::reader::BlobReader;
use self::writer::Writer;
use crate::SegmentId;
use crate::files::{OPEN_DIRECT, allow_not_found};

const FILE_SUFFIX: &str = ".blob";

#[derive(Clone, Copy, Debug)]
pub struct BlobOptions {
    /// A shorter batch is never a blob.
    pub min_length: usize,
    /// Batches are blobs while those of `min_length` or more arrive faster than this. Below it the
    /// disk has the bandwidth for their second write, which saves a sync and makes replay sequential.
    pub min_bytes_per_second: u64,
    /// A file takes no more blobs once it is this long.
    pub file_size: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlobLocation {
    pub(crate) file_id: u64,
    #[serde(deserialize_with = "crate::format::deserialize_position")]
    pub(crate) position: u64,
    length: u32,
    checksum: u32,
}

impl BlobLocation {
    pub fn get_length(&self) -> usize {
        self.length as usize
    }

    pub(crate) fn get_range(&self) -> Range<u64> {
        self.position..self.position + u64::from(self.length)
    }
}

/// Keeps a file in existence.
pub(crate) struct FileReference {
    id: u64,
    unreferenced_ids: mpsc::UnboundedSender<u64>,
    /// The writer and each [`Blob`] in the file have a clone.
    users: Arc<()>,
    /// The file can have blobs that no segment lists and whose erasure nothing has requested.
    pub may_have_orphans: AtomicBool,
}

impl FileReference {
    pub fn get_id(&self) -> u64 {
        self.id
    }

    /// Whether a further segment can come to refer to the file. After the recovery, it never becomes true again.
    pub fn is_in_use(&self) -> bool {
        Arc::strong_count(&self.users) > 1
    }
}

/// References that a segment loses, or fails to get, without an erasure of its blobs.
#[derive(Default)]
pub(crate) struct OrphanGuard(pub Vec<Arc<FileReference>>);

impl Drop for OrphanGuard {
    fn drop(&mut self) {
        self.0.iter().for_each(|file| file.may_have_orphans.store(true, Ordering::SeqCst));
    }
}

impl Drop for FileReference {
    fn drop(&mut self) {
        let _ = self.unreferenced_ids.send(self.id);
    }
}

#[derive(Clone)]
pub(crate) struct StoredBlob {
    pub location: BlobLocation,
    pub file: Arc<FileReference>,
    _user: Arc<()>,
}

impl StoredBlob {
    fn new(location: BlobLocation, file: Arc<FileReference>) -> Self {
        Self { location, _user: file.users.clone(), file }
    }
}

/// Erases a blob that no segment has taken, such as a retried or refused batch, when it is dropped.
struct BlobState {
    /// `None` if the write failed.
    stored: SetOnce<Option<StoredBlob>>,
    may_be_in_segment: AtomicBool,
    dead_blobs: mpsc::UnboundedSender<DeadBlobs>,
}

impl Drop for BlobState {
    fn drop(&mut self) {
        if let Some(Some(StoredBlob { location, .. })) = self.stored.get()
            && !*self.may_be_in_segment.get_mut()
        {
            let blobs = DeadBlobs { locations: vec![*location], tombstone_path: None };
            let _ = self.dead_blobs.send(blobs);
        }
    }
}

/// Bytes that are written to a blob file, or queued for it. Keep it for as long as a WAL record
/// that recovery would need has its location.
#[derive(Clone)]
pub struct Blob {
    pub(crate) bytes: Bytes,
    state: Arc<BlobState>,
}

impl Blob {
    /// Returns once the blob is durable, or `None` if it could not be written, as on a full disk.
    pub async fn wait_for_location(&self) -> Option<BlobLocation> {
        self.state.stored.wait().await.as_ref().map(|stored| stored.location)
    }

    /// Afterwards, only the death of its chunk erases the blob.
    pub(crate) async fn transfer_to_segment(&self) -> Option<&StoredBlob> {
        self.state.may_be_in_segment.store(true, Ordering::Relaxed);
        self.state.stored.wait().await.as_ref()
    }
}

#[derive(Clone)]
struct BlobDirectory {
    environment: Environment,
    path: PathBuf,
    unreferenced_ids: mpsc::UnboundedSender<u64>,
}

impl BlobDirectory {
    fn get_file_path(&self, id: u64) -> PathBuf {
        self.path.join(format!("{id:016x}{FILE_SUFFIX}"))
    }

    fn create_reference(&self, id: u64, is_recovered: bool) -> Arc<FileReference> {
        Arc::new(FileReference {
            id,
            unreferenced_ids: self.unreferenced_ids.clone(),
            users: Arc::default(),
            may_have_orphans: is_recovered.into(),
        })
    }
}

/// The blob files of a node. Nothing is removed after the store is dropped.
pub struct BlobStore {
    directory: BlobDirectory,
    min_length: usize,
    rate: Mutex<RateDetector>,
    queued_blobs: mpsc::UnboundedSender<Blob>,
    dead_blobs: mpsc::UnboundedSender<DeadBlobs>,
    /// The files found at startup, until the references of the WAL and the segments are known.
    recovered_files: Mutex<BTreeMap<u64, Arc<FileReference>>>,
    pub(crate) segment_references: Mutex<HashMap<SegmentId, Vec<Arc<FileReference>>>>,
}

impl BlobStore {
    pub(crate) async fn open(
        environment: &Environment,
        path: PathBuf,
        options: BlobOptions,
    ) -> io::Result<Arc<Self>> {
        let names = allow_not_found(environment.disk.list_directory(&path).await)?;
        let (unreferenced_ids, unreferenced_receiver) = mpsc::unbounded_channel();
        let directory = BlobDirectory { environment: environment.clone(), path, unreferenced_ids };
        let recovered_files = names
            .iter()
            .flatten()
            .filter_map(|name| u64::from_str_radix(name.strip_suffix(FILE_SUFFIX)?, 16).ok())
            .map(|id| (id, directory.create_reference(id, true)))
            .collect();
        let (queued_blobs, queued_receiver) = mpsc::unbounded_channel();
        let (dead_blobs, dead_receiver) = mpsc::unbounded_channel();
        let writer = Writer::new(directory.clone(), options.file_size);
        environment.spawn(Pool::Dedicated, writer.run(queued_receiver));
        let store = Arc::new(Self {
            directory,
            min_length: options.min_length,
            rate: Mutex::new(RateDetector::new(options.min_bytes_per_second)),
            queued_blobs,
            dead_blobs,
            recovered_files: Mutex::new(recovered_files),
            segment_references: Mutex::default(),
        });
        let removal = collector::remove_files(Arc::downgrade(&store), unreferenced_receiver);
        environment.spawn(Pool::Background, removal);
        let punching = collector::punch_dead_blobs(Arc::downgrade(&store), dead_receiver);
        environment.spawn(Pool::Background, punching);
        Ok(store)
    }

    pub fn get_min_length(&self) -> usize {
        self.min_length
    }

    /// Queues `bytes` for writing, if [`BlobOptions`] makes them a blob. The caller bounds the bytes
    /// that are not yet durable.
    pub fn offer_bytes(&self, bytes: Bytes) -> Option<Blob> {
        if bytes.len() < self.min_length || !self.rate.lock().add_bytes(bytes.len() as u64) {
            return None;
        }
        let blob = self.create_blob(bytes, None);
        self.queued_blobs.send(blob.clone()).ok().map(|()| blob)
    }

    /// Returns the blob whose `bytes` [`BlobReader::read_blob`] returned. Call it before
    /// [`crate::SegmentStore::recover_blob_references`].
    pub fn recover_blob(&self, location: BlobLocation, bytes: Bytes) -> Blob {
        let stored = self.find_recovered_file(location.file_id);
        let stored = stored.map(|file| StoredBlob::new(location, file));
        self.create_blob(bytes, Some(stored))
    }

    /// A segment of an earlier process can refer to a `recovered` blob.
    fn create_blob(&self, bytes: Bytes, recovered: Option<Option<StoredBlob>>) -> Blob {
        let state = BlobState {
            may_be_in_segment: recovered.is_some().into(),
            stored: SetOnce::new_with(recovered),
            dead_blobs: self.dead_blobs.clone(),
        };
        Blob { bytes, state: Arc::new(state) }
    }

    /// Returns `None` if the file does not exist.
    pub(crate) async fn open_file(&self, id: u64) -> io::Result<Option<Arc<dyn File>>> {
        let path = self.directory.get_file_path(id);
        allow_not_found(self.directory.environment.disk.open(&path, OPEN_DIRECT).await)
    }

    pub(crate) fn find_recovered_file(&self, id: u64) -> Option<Arc<FileReference>> {
        self.recovered_files.lock().get(&id).cloned()
    }

    pub(crate) fn has_recovered_files(&self) -> bool {
        !self.recovered_files.lock().is_empty()
    }

    pub(crate) fn release_recovered_files(&self) {
        self.recovered_files.lock().clear();
    }

    pub(crate) fn free_blobs(&self, blobs: DeadBlobs) {
        let _ = self.dead_blobs.send(blobs);
    }
}
