//! One object store for all hosts, with latency and faults.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use forklog_env::{ObjectStore, ObjectStores, STORE_THROTTLED, WriteReceipt};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryFutureExt, TryStreamExt};
use parking_lot::{Mutex, MutexGuard};
use rand::Rng;
use tokio::time::{Instant, sleep};

use crate::Latency;
use crate::context::Context;

#[derive(Clone, Debug, Default)]
pub struct ObjectStoreFaults {
    /// Added to each request, besides `latency`.
    pub fixed_delay: Duration,
    pub latency: Latency,
    /// A request fails without an effect, as when it is throttled.
    pub refusal_probability: f64,
    /// Every unconditional write is throttled.
    pub throttles_uploads: bool,
    /// Listings are denied, as without `s3:ListBucket`.
    pub denies_listings: bool,
    /// A request has no effect and no response.
    pub hang_probability: f64,
    /// A write or a deletion fails, and takes effect within `max_effect_delay`.
    pub late_effect_probability: f64,
    pub max_effect_delay: Duration,
    /// A response is truncated or has a flipped bit.
    pub corrupt_read_probability: f64,
    /// A write of a new key succeeds, but stores nothing or corrupt content. Such a store confirms no
    /// checksum.
    pub corrupt_write_probability: f64,
    /// Their requests are denied, as with expired credentials.
    pub denied_hosts: BTreeSet<String>,
    /// Their writes are denied, as on a read-only mount.
    pub read_only_hosts: BTreeSet<String>,
    /// Each reaches a directory of its own instead, as below the mount point of a shared file system.
    pub unmounted_hosts: BTreeSet<String>,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct ObjectStoreCounts {
    pub request_count: u64,
    pub throttled_upload_count: u64,
    pub written_bytes: u64,
    pub read_bytes: u64,
}

/// `None` deletes the key.
type Change = (String, Option<Bytes>);

#[derive(Default)]
struct State {
    /// By URL.
    objects: BTreeMap<String, Bytes>,
    late_changes: Vec<(Instant, Change)>,
    faults: ObjectStoreFaults,
    counts: ObjectStoreCounts,
}

impl State {
    fn apply_change(&mut self, (url, content): Change) {
        match content {
            Some(content) => self.objects.insert(url, content),
            None => self.objects.remove(&url),
        };
    }
}

#[derive(Clone)]
pub struct SimulatedObjectStore {
    context: Arc<Context>,
    state: Arc<Mutex<State>>,
}

impl SimulatedObjectStore {
    pub(crate) fn new(context: Arc<Context>) -> Self {
        Self { context, state: Arc::default() }
    }

    pub(crate) fn attach_host(&self, host_name: &str) -> Arc<dyn ObjectStores> {
        Arc::new(Client { store: self.clone(), host_name: host_name.into(), prefix: String::new() })
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        let (mut state, now) = (self.state.lock(), Instant::now());
        let due_changes = Vec::from_iter(state.late_changes.extract_if(.., |late| late.0 <= now));
        due_changes.into_iter().for_each(|(_, change)| state.apply_change(change));
        state
    }

    pub fn set_faults(&self, faults: ObjectStoreFaults) {
        self.lock_state().faults = faults;
    }

    /// Returns each object's content by its URL.
    pub fn list_objects(&self) -> BTreeMap<String, Bytes> {
        self.lock_state().objects.clone()
    }

    /// A `content` of `None` removes the object.
    pub fn replace_object(&self, url: &str, content: Option<Bytes>) {
        self.lock_state().apply_change((url.into(), content));
    }

    pub fn get_counts(&self) -> ObjectStoreCounts {
        self.lock_state().counts
    }

    pub(crate) fn erase_objects(&self) {
        *self.state.lock() = State::default();
    }

    fn sample_fault(&self, probability: f64) -> bool {
        self.context.lock_random().random_bool(probability)
    }

    fn corrupt_content(&self, content: &[u8]) -> Bytes {
        let (mut bytes, mut random) = (content.to_vec(), self.context.lock_random());
        let position = random.random_range(0..bytes.len().max(1));
        match bytes.get_mut(position).filter(|_| random.random()) {
            Some(byte) => *byte ^= 1 << random.random_range(0..8),
            None => bytes.truncate(position),
        }
        bytes.into()
    }
}

#[derive(Clone)]
struct Client {
    store: SimulatedObjectStore,
    host_name: String,
    prefix: String,
}

impl ObjectStores for Client {
    fn open_store(&self, url: &str) -> io::Result<Arc<dyn ObjectStore>> {
        Ok(Arc::new(Self { prefix: format!("{}/", url.trim_end_matches('/')), ..self.clone() }))
    }
}

impl Client {
    /// Waits until the store serves the request.
    async fn send_request(&self) -> io::Result<ObjectStoreFaults> {
        let faults = self.store.lock_state().faults.clone();
        self.store.lock_state().counts.request_count += 1;
        sleep(faults.fixed_delay).await;
        self.store.context.wait_for_latency(faults.latency).await;
        if faults.denied_hosts.contains(&self.host_name) {
            return Err(io::Error::new(io::ErrorKind::PermissionDenied, "ExpiredToken"));
        }
        if self.store.sample_fault(faults.refusal_probability) {
            return Err(io::Error::new(STORE_THROTTLED, "503 SlowDown"));
        }
        if self.store.sample_fault(faults.hang_probability) {
            return std::future::pending().await;
        }
        Ok(faults)
    }

    fn get_url(&self, key: &str) -> String {
        let is_unmounted = self.store.lock_state().faults.unmounted_hosts.contains(&self.host_name);
        format!("{}{}{key}", if is_unmounted { &self.host_name } else { "" }, self.prefix)
    }

    fn get_content(&self, key: &str) -> io::Result<Bytes> {
        let url = self.get_url(key);
        let content = self.store.lock_state().objects.get(&url).cloned();
        content.ok_or_else(|| io::Error::new(io::ErrorKind::NotFound, format!("NoSuchKey {key}")))
    }

    fn change_object(
        &self,
        faults: &ObjectStoreFaults,
        key: &str,
        content: Option<Bytes>,
    ) -> io::Result<()> {
        if faults.read_only_hosts.contains(&self.host_name) {
            return Err(io::ErrorKind::ReadOnlyFilesystem.into());
        }
        let (url, mut state) = (self.get_url(key), self.store.lock_state());
        state.counts.written_bytes += content.as_ref().map_or(0, |content| content.len() as u64);
        let change = (url, content);
        self.store.context.record_event(&change);
        if self.store.sample_fault(faults.late_effect_probability) {
            let delay = faults.max_effect_delay.mul_f64(self.store.context.lock_random().random());
            state.late_changes.push((Instant::now() + delay, change));
            return Err(io::ErrorKind::TimedOut.into());
        }
        state.apply_change(change);
        Ok(())
    }
}

#[async_trait]
impl ObjectStore for Client {
    async fn write_object(&self, key: &str, parts: Vec<Bytes>) -> io::Result<WriteReceipt> {
        let faults = self.send_request().await?;
        if faults.throttles_uploads {
            self.store.lock_state().counts.throttled_upload_count += 1;
            return Err(io::Error::new(STORE_THROTTLED, "503 SlowDown"));
        }
        let mut content = Some(Bytes::from(parts.concat()));
        if self.get_content(key).is_err()
            && self.store.sample_fault(faults.corrupt_write_probability)
        {
            let stored = content.filter(|_| self.store.sample_fault(0.7));
            content = stored.map(|content| self.store.corrupt_content(&content));
        }
        self.change_object(&faults, key, content)?;
        Ok(WriteReceipt { is_verified: faults.corrupt_write_probability == 0.0 })
    }

    async fn create_object(&self, key: &str, content: Bytes) -> io::Result<()> {
        let faults = self.send_request().await?;
        if self.get_content(key).is_ok() {
            return Err(io::ErrorKind::AlreadyExists.into());
        }
        // The store checks the condition and writes atomically.
        let faults = ObjectStoreFaults { max_effect_delay: Duration::ZERO, ..faults };
        self.change_object(&faults, key, Some(content))
    }

    async fn replace_object(&self, key: &str, expected: Bytes, content: Bytes) -> io::Result<()> {
        let faults = self.send_request().await?;
        if self.get_content(key)? != expected {
            return Err(io::ErrorKind::AlreadyExists.into());
        }
        let faults = ObjectStoreFaults { max_effect_delay: Duration::ZERO, ..faults };
        self.change_object(&faults, key, Some(content))
    }

    async fn read_object(&self, key: &str, range: Option<Range<u64>>) -> io::Result<Bytes> {
        let faults = self.send_request().await?;
        let mut content = self.get_content(key)?;
        if let Some(Range { start, end }) = range {
            if start >= end.min(content.len() as u64) {
                return Err(io::Error::other("416 InvalidRange"));
            }
            content = content.slice(start as usize..content.len().min(end as usize));
        }
        self.store.lock_state().counts.read_bytes += content.len() as u64;
        let is_corrupt = self.store.sample_fault(faults.corrupt_read_probability);
        Ok(if is_corrupt { self.store.corrupt_content(&content) } else { content })
    }

    async fn read_length(&self, key: &str) -> io::Result<u64> {
        self.send_request().await?;
        Ok(self.get_content(key)?.len() as u64)
    }

    async fn delete_object(&self, key: &str) -> io::Result<()> {
        let faults = self.send_request().await?;
        self.change_object(&faults, key, None)
    }

    fn list_names(&self, directory: &str) -> BoxStream<'static, io::Result<(String, u64)>> {
        let (client, prefix) = (self.clone(), self.get_url(directory) + "/");
        let list = async move {
            if client.send_request().await?.denies_listings {
                return Err(io::ErrorKind::PermissionDenied.into());
            }
            let state = client.store.lock_state();
            let names = state.objects.range(prefix.clone()..).map_while(|(url, content)| {
                Some(Ok((url.strip_prefix(&prefix)?.to_owned(), content.len() as u64)))
            });
            Ok(stream::iter(Vec::from_iter(names)))
        };
        list.try_flatten_stream().boxed()
    }

    async fn list_directories(&self, directory: &str) -> io::Result<Vec<String>> {
        let keys: Vec<_> = self.list_names(directory).try_collect().await?;
        let names = keys.iter().filter_map(|(key, _)| Some(key.split_once('/')?.0.to_owned()));
        Ok(BTreeSet::from_iter(names).into_iter().collect())
    }
}
