//! Requests for a shard's objects, each with a timeout.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use crc_fast::{CrcAlgorithm, Digest};
use forklog_cluster::Cluster;
use forklog_core::ShardId;
use forklog_core::shard::ObjectId;
use forklog_env::ObjectStore;
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};

use crate::marker::{COPY_MESSAGE, Marker, check_location, check_marker, read_marker, trim_url};
use crate::metrics::{RequestKind, StoreMetrics};
use crate::read_window::ReadWindow;

const MAX_CONCURRENT_REQUESTS: usize = 128;
const REQUEST_TIMEOUT: Duration = forklog_storage::STORE_READ_TIMEOUT;
/// An upload and its verification each have this much longer for each byte: 1 MB/s.
const TIMEOUT_PER_BYTE: Duration = Duration::from_micros(1);
/// While the store answers nothing, requests fail at once for this long after each timeout. A fetch
/// then still serves its other partitions.
const OUTAGE_PAUSE: Duration = Duration::from_secs(5);
const MAX_TIMER_DELAY: Duration = Duration::from_millis(500);
/// That of S3.
const LIST_PAGE_LENGTH: usize = 1000;
const CHECKSUM_STEP_LENGTH: usize = 1 << 20;

#[derive(Default)]
struct Availability {
    success_count: u64,
    paused_until: Option<Instant>,
}

/// Each traffic class has its own.
pub struct StoreClient {
    pub(crate) cluster: Arc<Cluster>,
    pub(crate) url: String,
    pub(crate) store: Arc<dyn ObjectStore>,
    pub(crate) metrics: StoreMetrics,
    permits: Semaphore,
    read_window: ReadWindow,
    availability: Mutex<Availability>,
}

/// Returns the length and the checksum of the concatenated `parts`.
async fn compute_checksum(parts: Vec<Bytes>) -> (u64, u64) {
    let mut digest = Digest::new(CrcAlgorithm::Crc64Nvme);
    for part in parts {
        for step in part.chunks(CHECKSUM_STEP_LENGTH) {
            digest.update(step);
            tokio::task::yield_now().await;
        }
    }
    (digest.get_amount(), digest.finalize())
}

impl StoreClient {
    pub(crate) fn open(
        cluster: Arc<Cluster>,
        url: &str,
        metrics: StoreMetrics,
    ) -> io::Result<Self> {
        let store = cluster.environment.object_stores.open_store(url)?;
        let permits = Semaphore::new(MAX_CONCURRENT_REQUESTS);
        let read_window = ReadWindow::new(MAX_CONCURRENT_REQUESTS, REQUEST_TIMEOUT);
        let url = trim_url(url).into();
        Ok(Self {
            cluster,
            url,
            store,
            metrics,
            permits,
            read_window,
            availability: Mutex::default(),
        })
    }

    pub(crate) async fn send_request<T>(
        &self,
        kind: RequestKind,
        request: impl Future<Output = io::Result<T>>,
    ) -> io::Result<T> {
        self.send_request_within(REQUEST_TIMEOUT, kind, request).await
    }

    async fn send_request_within<T>(
        &self,
        max_duration: Duration,
        kind: RequestKind,
        request: impl Future<Output = io::Result<T>>,
    ) -> io::Result<T> {
        let create_timeout_error = || {
            let message = format!("the object store sent no response within {max_duration:.0?}");
            io::Error::new(io::ErrorKind::TimedOut, message)
        };
        let Availability { success_count, paused_until } = *self.availability.lock();
        if paused_until.is_some_and(|time| Instant::now() < time) {
            return Err(create_timeout_error());
        }
        self.metrics.requests[kind as usize].inc();
        let start_time = Instant::now();
        let response = timeout(max_duration, async {
            let _permit = self.permits.acquire().await;
            request.await
        });
        let (response, mut availability) = (response.await, self.availability.lock());
        match response {
            Ok(Ok(_)) => availability.success_count += 1,
            // A timeout that fires this late shows a pause of the process, not of the store.
            Err(_) if start_time.elapsed() > max_duration + MAX_TIMER_DELAY => {}
            Err(_) if availability.success_count == success_count => {
                availability.paused_until = Some(Instant::now() + OUTAGE_PAUSE)
            }
            _ => {}
        }
        let result = response.unwrap_or_else(|_| Err(create_timeout_error()));
        result.inspect_err(|_| _ = self.metrics.errors[kind as usize].inc())
    }

    /// Two clusters on one prefix share no key, even in a store that ignores write conditions.
    fn get_cluster_directory(&self) -> String {
        format!("{:016x}", self.cluster.map.load().get_origin_uid())
    }

    fn get_directory(&self, shard_id: ShardId) -> String {
        format!("{}/{shard_id}", self.get_cluster_directory())
    }

    /// The key of an object to which `shard_id` refers. An ancestor can have uploaded it.
    pub fn get_key(&self, shard_id: ShardId, object_id: ObjectId) -> String {
        let uploader_id =
            self.cluster.map.load().shard_table.find_uploader(shard_id, object_id.epoch);
        self.get_own_key(uploader_id, object_id)
    }

    fn get_own_key(&self, shard_id: ShardId, object_id: ObjectId) -> String {
        format!("{}/{object_id}", self.get_directory(shard_id))
    }

    pub(crate) async fn fetch_marker(&self) -> io::Result<Option<Marker>> {
        self.send_request(RequestKind::Get, read_marker(&*self.store)).await
    }

    /// Fails if `marker`, which passes [`check_marker`], is of another restore or of a moved prefix.
    pub(crate) fn check_use(&self, marker: &Marker) -> Result<(), String> {
        let map = self.cluster.map.load();
        check_location(Some(marker), &map, &self.url)?;
        if marker.get_owner_uid() == map.cluster_uid { Ok(()) } else { Err(COPY_MESSAGE.into()) }
    }

    /// Writes a new object of `epoch`, and reads it back unless the store has confirmed its checksum.
    /// After an error, a sweep removes whatever was or will be written.
    pub async fn upload_object(
        &self,
        shard_id: ShardId,
        epoch: u32,
        parts: Vec<Bytes>,
    ) -> io::Result<ObjectId> {
        let object_id = ObjectId::new(epoch, self.cluster.environment.generate_random_u64());
        let (key, length) =
            (self.get_key(shard_id, object_id), parts.iter().map(Bytes::len).sum::<usize>());
        let max_duration = REQUEST_TIMEOUT + TIMEOUT_PER_BYTE.mul_f64(length as f64);
        let write = self.store.write_object(&key, parts.clone());
        let receipt = self.send_request_within(max_duration, RequestKind::Put, write).await?;
        self.metrics.written_bytes.inc_by(length as u64);
        // The directory below a lost mount also accepts the object and returns it.
        let marker = self.fetch_marker().await?;
        check_marker(marker.as_ref(), &self.cluster.map.load()).map_err(io::Error::other)?;
        marker.iter().try_for_each(|marker| self.check_use(marker)).map_err(io::Error::other)?;
        if receipt.is_verified {
            return Ok(object_id);
        }
        let expected = compute_checksum(parts).await;
        let read = self.store.read_object(&key, None);
        let content = self.send_request_within(max_duration, RequestKind::Get, read).await?;
        self.metrics.read_bytes.inc_by(content.len() as u64);
        if compute_checksum(vec![content]).await != expected {
            let message = format!("the object {key} differs from what was written");
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        Ok(object_id)
    }

    pub(crate) async fn read_object(
        &self,
        shard_id: ShardId,
        object_id: ObjectId,
        range: Option<Range<u64>>,
    ) -> io::Result<Bytes> {
        let key = self.get_key(shard_id, object_id);
        let read = self.send_request(RequestKind::Get, async {
            let mut slot = self.read_window.acquire_slot().await.ok_or_else(|| {
                io::Error::new(
                    io::ErrorKind::TimedOut,
                    "earlier reads of the object store are slow",
                )
            })?;
            let result = self.store.read_object(&key, range).await;
            slot.is_complete = result.is_ok();
            result
        });
        let bytes = self.cluster.slow_store_reads.track_read(read).await?;
        self.metrics.read_bytes.inc_by(bytes.len() as u64);
        Ok(bytes)
    }

    /// Returns 0 for a missing object.
    pub async fn read_length(&self, shard_id: ShardId, object_id: ObjectId) -> io::Result<u64> {
        let key = self.get_key(shard_id, object_id);
        match self.send_request(RequestKind::Head, self.store.read_length(&key)).await {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(0),
            result => result,
        }
    }

    pub async fn delete_object(&self, shard_id: ShardId, object_id: ObjectId) -> io::Result<()> {
        let key = self.get_own_key(shard_id, object_id);
        self.send_request(RequestKind::Delete, self.store.delete_object(&key)).await
    }

    /// Returns the shards that have a directory.
    pub async fn list_shards(&self) -> io::Result<Vec<ShardId>> {
        let directory = self.get_cluster_directory();
        let names = self.send_request(RequestKind::List, self.store.list_directories(&directory));
        Ok(names.await?.iter().filter_map(|name| name.parse().ok()).collect())
    }

    /// Returns the sorted IDs of a shard's objects, with their lengths. It ignores a key that no upload
    /// can have.
    pub async fn list_objects(&self, shard_id: ShardId) -> io::Result<Vec<(ObjectId, u64)>> {
        let (mut names, mut objects) =
            (self.store.list_names(&self.get_directory(shard_id)), Vec::new());
        loop {
            let page = names.by_ref().take(LIST_PAGE_LENGTH).try_collect::<Vec<_>>();
            let page = self.send_request(RequestKind::List, page).await?;
            let parse_entry =
                |(name, length): &(String, u64)| Some((ObjectId::parse_name(name)?, *length));
            objects.extend(page.iter().filter_map(parse_entry));
            if page.len() < LIST_PAGE_LENGTH {
                objects.sort_unstable();
                return Ok(objects);
            }
        }
    }
}
