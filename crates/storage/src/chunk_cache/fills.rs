//! Fetches entries from their origins: each once, however many readers wait for it.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use forklog_env::{HashMap, Pool};
use forklog_isolation::KeyedSemaphore;
use futures::FutureExt;
use futures::future::{OptionFuture, RemoteHandle, Shared};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use super::Lifetime;
use super::entries::count_bytes;
use super::format::{Head, MAX_PART_LENGTH, get_entry_key};
use super::merged::{BatchForm, MergedEntry};
use super::store::EntryStore;
use crate::{
    ChunkKey, ChunkSource, STORE_READ_TIMEOUT, SegmentError, SharedIndex, VerifiedBlock,
    release_permit_if_delayed,
};

/// A miss beyond these fails as overloaded.
const MAX_QUEUED_FILL_COUNT: usize = 16_384;
/// A fill reserves its bytes, within these bounds. The tails of one wide fork are thousands of tiny fills,
/// which wait for round trips, and must not hold up all other misses.
const MIN_RESERVED_BYTES: usize = 16 << 10;
const MAX_RESERVED_BYTES: usize = MAX_PART_LENGTH;
/// At least this many of the largest fills run at once.
const MIN_CONCURRENT_FILL_COUNT: usize = 16;
/// A read of a wide fork misses thousands of tails, and each fill takes about 12 KB on a storage node
/// while it is paced there. A fill keeps this permit while it waits for the store.
const MAX_FILLS_PER_FORK: u32 = 32;
const IDLE_POLL_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum FillCause {
    PointRead,
    SequentialRead,
    Prefetch,
}

#[derive(Clone)]
pub(super) struct Fill {
    pub origin: Arc<dyn ChunkSource>,
    pub form: BatchForm,
    /// That of the chunk in `form`.
    pub chunk_key: ChunkKey,
    pub owner_id: u64,
    pub lifetime: Lifetime,
    /// `None` for the head.
    pub part: Option<(SharedIndex, Range<usize>)>,
    pub cause: FillCause,
}

impl Fill {
    pub fn get_entry_key(&self) -> u64 {
        get_entry_key(self.chunk_key, self.part.as_ref().map(|(_, part)| part.start))
    }

    /// A head can need the whole chunk.
    fn compute_reserved_bytes(&self) -> u32 {
        let byte_count = match &self.part {
            Some((index, part)) => index.count_bytes(part.clone()),
            None => self.origin.get_byte_count().unwrap_or(u32::MAX) as usize,
        };
        byte_count.clamp(MIN_RESERVED_BYTES, MAX_RESERVED_BYTES) as u32
    }

    /// A prefetch adds the bytes that the origin has sent to `prefetched_bytes`.
    async fn fetch_blocks(
        &self,
        index: &SharedIndex,
        part: Range<usize>,
        prefetched_bytes: &AtomicU64,
    ) -> Result<Vec<VerifiedBlock>, SegmentError> {
        let mut blocks = Vec::with_capacity(part.len());
        while blocks.len() < part.len() {
            blocks
                .extend(self.origin.read_blocks(index, part.start + blocks.len()..part.end).await?);
        }
        if self.cause == FillCause::Prefetch {
            prefetched_bytes.fetch_add(index.count_bytes(part) as u64, Relaxed);
        }
        self.form.convert_blocks(&mut blocks).await;
        Ok(blocks)
    }

    async fn fetch_pieces(
        &self,
        prefetched_bytes: &AtomicU64,
    ) -> Result<Arc<[Bytes]>, SegmentError> {
        let Some((index, part)) = &self.part else {
            let index = self.origin.read_index().await?;
            let part = 0..usize::from(Head::has_block(&index));
            let block = self.fetch_blocks(&index, part, prefetched_bytes).await?.pop();
            return Ok([Head { index, block }.encode(self.chunk_key, self.form)].into());
        };
        let blocks = self.fetch_blocks(index, part.clone(), prefetched_bytes).await?;
        Ok(match self.form {
            BatchForm::Original => blocks.into_iter().map(VerifiedBlock::into_bytes).collect(),
            BatchForm::Merged(_) => MergedEntry::new(self.chunk_key, part).encode_pieces(&blocks),
        })
    }
}

type FillResult = Result<Arc<[Bytes]>, Arc<SegmentError>>;

fn clone_error(error: &SegmentError) -> SegmentError {
    match error {
        SegmentError::Missing => SegmentError::Missing,
        SegmentError::Overloaded => SegmentError::Overloaded,
        SegmentError::Corrupt(message) => SegmentError::Corrupt(message.clone()),
        SegmentError::Io(error) => io::Error::new(error.kind(), error.to_string()).into(),
    }
}

pub(super) struct Fills {
    store: Arc<EntryStore>,
    /// By entry key. A fill outlives its readers, so that a retry finds the entry.
    active: Mutex<HashMap<u64, Shared<RemoteHandle<FillResult>>>>,
    /// In bytes. By [`Lifetime`], since the origin of a persistent chunk can wait for a temporary one.
    permits: [Semaphore; 2],
    permit_count: usize,
    /// By owner ID, and by [`Lifetime`] as above.
    fork_permits: KeyedSemaphore<(u64, usize)>,
    pub missed_bytes: AtomicU64,
    pub prefetched_bytes: AtomicU64,
}

impl Fills {
    pub fn new(store: Arc<EntryStore>, buffer_bytes: usize) -> Self {
        let permit_count = buffer_bytes.max(MIN_CONCURRENT_FILL_COUNT * MAX_RESERVED_BYTES);
        let (active, permits) = (Mutex::default(), [permit_count; 2].map(Semaphore::new));
        Self {
            store,
            active,
            permits,
            permit_count,
            fork_permits: KeyedSemaphore::new(MAX_FILLS_PER_FORK),
            missed_bytes: 0.into(),
            prefetched_bytes: 0.into(),
        }
    }

    pub fn is_busy(&self) -> bool {
        self.permits.iter().any(|permits| permits.available_permits() <= self.permit_count / 2)
    }

    pub async fn wait_until_idle(&self) {
        while self.is_busy() || self.store.is_write_queue_long() {
            tokio::time::sleep(IDLE_POLL_INTERVAL).await;
        }
    }

    /// Starts or joins the fetch of an entry. Unless `is_forced`, returns `None` for a stored one.
    pub fn start_fill(
        self: &Arc<Self>,
        fill: &Fill,
        is_forced: bool,
    ) -> Option<impl Future<Output = Result<Arc<[Bytes]>, SegmentError>> + use<>> {
        let key = fill.get_entry_key();
        let mut active = self.active.lock();
        if !is_forced && self.store.has_entry(key) {
            return None;
        }
        if !active.contains_key(&key) && active.len() < MAX_QUEUED_FILL_COUNT {
            let task = self.clone().run_fill(fill.clone());
            active.insert(key, self.store.environment.spawn_with_handle(Pool::Fork, task).shared());
        }
        let result = active.get(&key).cloned().ok_or(SegmentError::Overloaded);
        let may_need_store = fill.origin.may_need_store();
        Some(async move {
            let result = match may_need_store {
                true => timeout(STORE_READ_TIMEOUT, result?).await.map_err(io::Error::from)?,
                false => result?.await,
            };
            result.map_err(|error| clone_error(&error))
        })
    }

    async fn run_fill(self: Arc<Self>, fill: Fill) -> FillResult {
        let acquire_fork_permit =
            || self.fork_permits.acquire_permits((fill.owner_id, fill.lifetime as usize), 1);
        let _fork_permit =
            OptionFuture::from(fill.origin.is_of_fork().then(acquire_fork_permit)).await;
        let permit =
            self.permits[fill.lifetime as usize].acquire_many(fill.compute_reserved_bytes()).await;
        let (key, may_need_store) = (fill.get_entry_key(), fill.origin.may_need_store());
        let (permit, result) = release_permit_if_delayed(
            may_need_store,
            permit,
            fill.fetch_pieces(&self.prefetched_bytes),
        )
        .await;
        if let Ok(pieces) = &result {
            let is_miss = fill.cause != FillCause::Prefetch;
            if is_miss {
                self.missed_bytes.fetch_add(count_bytes(pieces) as u64, Relaxed);
            }
            // A temporary entry can have to be removed, and a bypassed one cannot be.
            let may_bypass = is_miss && fill.lifetime == Lifetime::Persistent;
            if !(may_bypass && self.store.try_bypass_disk(key, pieces)) {
                // Without a permit nothing bounds the waiting entries, so a full queue drops this one.
                if permit.is_some() {
                    self.store.wait_for_write_queue().await;
                }
                self.store.insert_entry(key, fill.owner_id, pieces.clone(), fill.lifetime);
                if is_miss {
                    self.store.record_miss(count_bytes(pieces), fill.lifetime);
                }
            }
        }
        self.active.lock().remove(&key);
        result.map_err(Arc::new)
    }
}
