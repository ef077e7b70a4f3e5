//! Ranges of objects that were requested ahead of their readers.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use forklog_core::ShardId;
use forklog_core::shard::ObjectId;
use forklog_env::Pool;
use futures::FutureExt;
use futures::future::{RemoteHandle, Shared};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::client::StoreClient;

/// One stream of S3 takes about as long for this many bytes as for its first byte.
pub(crate) const MAX_RANGE_LENGTH: u64 = 2 << 20;
/// So that short ranges are bounded in number.
pub(crate) const MIN_RANGE_WEIGHT: u64 = 128 << 10;
const RANGE_LIFETIME: Duration = Duration::from_secs(5);
/// Concurrent reads of one fetch can still need a range whose end one of them has reached.
const PARTIAL_READ_LIFETIME: Duration = Duration::from_millis(100);

pub(crate) type ObjectKey = (ShardId, ObjectId);

#[derive(Clone)]
struct Entry {
    range: Range<u64>,
    creation_time: Instant,
    read_bytes: u64,
    /// `None` if the request failed. It is shorter than `range` at the end of the object.
    content: Shared<RemoteHandle<Option<Bytes>>>,
}

fn get_weight(range: &Range<u64>) -> u64 {
    (range.end - range.start).max(MIN_RANGE_WEIGHT)
}

#[derive(Default)]
struct Entries {
    /// Disjoint, by their ends.
    by_end: BTreeMap<(ObjectKey, u64), Entry>,
    /// The entries that have been read, each with the time from which a new one may replace it.
    consumed: VecDeque<((ObjectKey, u64), Instant)>,
    weight: u64,
    has_expiry_task: bool,
}

impl Entries {
    /// The first entry that ends after `position`.
    fn find_entry(&self, key: ObjectKey, position: u64) -> Option<&Entry> {
        self.by_end.range((key, position + 1)..=(key, u64::MAX)).map(|(_, entry)| entry).next()
    }

    /// `part` of the entry's `length` bytes has been read.
    fn record_read(&mut self, key: (ObjectKey, u64), part: Range<u64>, length: u64) {
        let Some(entry) = self.by_end.get_mut(&key) else { return };
        let was_consumed = entry.read_bytes >= length.max(1);
        entry.read_bytes += part.end - part.start;
        if entry.read_bytes >= length && !was_consumed {
            self.consumed.push_front((key, Instant::now()));
        } else if part.end >= length && !was_consumed {
            self.consumed.push_back((key, Instant::now() + PARTIAL_READ_LIFETIME));
        }
    }

    fn reserve_weight(&mut self, weight: u64, capacity: u64) -> bool {
        while self.weight + weight > capacity {
            let Some((key, _)) = self.consumed.pop_front_if(|(_, time)| *time <= Instant::now())
            else {
                return false;
            };
            self.weight -= self.by_end.remove(&key).map_or(0, |entry| get_weight(&entry.range));
        }
        self.weight += weight;
        true
    }
}

pub(crate) struct RangeBuffer {
    client: Arc<StoreClient>,
    pool: Pool,
    pub capacity: u64,
    entries: Arc<Mutex<Entries>>,
}

async fn expire_entries(entries: Arc<Mutex<Entries>>) {
    loop {
        sleep(RANGE_LIFETIME / 4).await;
        let Entries { by_end, consumed, weight, has_expiry_task } = &mut *entries.lock();
        by_end.retain(|_, entry| entry.creation_time.elapsed() < RANGE_LIFETIME);
        consumed.retain(|(key, _)| by_end.contains_key(key));
        *weight = by_end.values().map(|entry| get_weight(&entry.range)).sum();
        if by_end.is_empty() {
            return *has_expiry_task = false;
        }
    }
}

impl RangeBuffer {
    pub fn new(client: Arc<StoreClient>, pool: Pool, capacity: u64) -> Self {
        Self { client, pool, capacity, entries: Arc::default() }
    }

    /// Requests what the buffer lacks of `range`. The last request can extend to `max_end`. Returns
    /// `false` if the buffer is full.
    pub fn request_range(&self, key: ObjectKey, mut range: Range<u64>, max_end: u64) -> bool {
        let (mut entries, environment) = (self.entries.lock(), &self.client.cluster.environment);
        while !range.is_empty() {
            let next = entries.find_entry(key, range.start).map(|entry| entry.range.clone());
            let next = next.unwrap_or(max_end..max_end);
            if next.start <= range.start {
                range.start = next.end;
                continue;
            }
            let part = range.start..next.start.min(max_end).min(range.start + MAX_RANGE_LENGTH);
            if !entries.reserve_weight(get_weight(&part), self.capacity) {
                return false;
            }
            let (client, requested) = (self.client.clone(), part.clone());
            let read = async move { client.read_object(key.0, key.1, Some(requested)).await.ok() };
            let content = environment.spawn_with_handle(self.pool, read).shared();
            range.start = part.end;
            let entry =
                Entry { range: part, creation_time: Instant::now(), read_bytes: 0, content };
            entries.by_end.insert((key, range.start), entry);
            if !std::mem::replace(&mut entries.has_expiry_task, true) {
                environment.spawn(self.pool, expire_entries(self.entries.clone()));
            }
        }
        true
    }

    /// Returns the start of `range`, if it was requested and that request has succeeded.
    async fn read_buffered_part(&self, key: ObjectKey, range: &Range<u64>) -> Option<Bytes> {
        let entry = self.entries.lock().find_entry(key, range.start).cloned();
        let Entry { range: held, content, .. } = entry.filter(|e| e.range.start <= range.start)?;
        let content = content.await;
        let [start, end] = [range.start, range.end.min(held.end)].map(|bound| bound - held.start);
        let length = content.as_ref().map_or(0, |content| content.len() as u64);
        self.entries.lock().record_read((key, held.end), start..end, length);
        Some(
            content
                .filter(|content| end <= content.len() as u64)?
                .slice(start as usize..end as usize),
        )
    }

    /// Returns `range` in consecutive parts. They are unverified, and can be too short.
    pub async fn read_range(
        &self,
        key: ObjectKey,
        mut range: Range<u64>,
        uses_buffer: bool,
    ) -> io::Result<VecDeque<Bytes>> {
        let mut parts = VecDeque::new();
        while uses_buffer
            && !range.is_empty()
            && let Some(part) = self.read_buffered_part(key, &range).await
        {
            range.start += part.len() as u64;
            parts.push_back(part);
        }
        if !range.is_empty() {
            parts.push_back(self.client.read_object(key.0, key.1, Some(range)).await?);
        }
        Ok(parts)
    }
}

/// Removes up to `length` bytes from `parts`. They are copied, so that a cached block does not keep
/// its whole range in memory.
pub(crate) fn take_bytes(parts: &mut VecDeque<Bytes>, length: usize) -> Bytes {
    let mut bytes = Vec::with_capacity(length);
    while bytes.len() < length
        && let Some(part) = parts.front_mut()
    {
        bytes.extend_from_slice(&part.split_to(part.len().min(length - bytes.len())));
        parts.pop_front_if(|part| part.is_empty());
    }
    bytes.into()
}
