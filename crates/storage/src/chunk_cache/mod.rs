//! A replay node's cache of chunks on disk. It wraps any [`ChunkSource`], and verifies whatever it
//! reads, so a damaged, erased or full disk only causes another fetch. See
//! `journal/decisions/replay-cache.md`.

mod admission;
mod entries;
mod erasure;
mod eviction;
mod fills;
mod format;
mod merged;
mod store;
mod writer;

use std::ops::Range;
use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use async_trait::async_trait;
use bytes::Bytes;
use forklog_env::Environment;
use forklog_kafka::records::Compression;

pub use self::entries::Lifetime;
use self::fills::{Fill, FillCause, Fills};
#[cfg(fuzzing)]
pub use self::format::decode_cache_files;
use self::format::{Head, get_entry_key, iter_parts};
use self::merged::{BatchForm, MergedEntry};
use self::store::EntryStore;
use crate::{
    ChunkIndex, ChunkKey, ChunkSource, SegmentError, SharedIndex, StoredSummaries, VerifiedBlock,
};

/// A miss also fetches this many later parts of its chunk, if the fill queue is short.
const READ_AHEAD_PART_COUNT: usize = 2;

pub struct ChunkCacheOptions {
    pub directory: PathBuf,
    /// The cache also leaves a part of its file system free.
    pub max_disk_bytes: u64,
    /// Bounds the table of entries, the unwritten entries and the fetches in progress together.
    pub max_memory_bytes: u64,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct ChunkCacheStatistics {
    pub disk_bytes: u64,
    pub disk_limit_bytes: u64,
    pub memory_bytes: u64,
    /// Fetched for readers, read-ahead included.
    pub missed_bytes: u64,
    pub prefetched_bytes: u64,
    pub disk_read_bytes: u64,
    pub written_bytes: u64,
    /// Failed or corrupt reads, and failed writes.
    pub disk_error_count: u64,
}

/// Use it on `Pool::Fork`.
#[derive(Clone)]
pub struct ChunkCache {
    store: Arc<EntryStore>,
    fills: Arc<Fills>,
}

impl ChunkCache {
    /// Keeps what an earlier process has cached in the directory. It cannot fail: without a usable
    /// disk, every read is a miss.
    pub async fn open(environment: &Environment, options: ChunkCacheOptions) -> Self {
        let buffer_bytes = (options.max_memory_bytes / 4).clamp(4 << 20, 64 << 20) as usize;
        let store = EntryStore::open(environment, options, buffer_bytes).await;
        Self { fills: Arc::new(Fills::new(store.clone(), buffer_bytes)), store }
    }

    /// Returns the chunk of `origin`, whose key is a [`ChunkKey::Content`], as read through the cache.
    /// `owner_id` is that of its topic or fork.
    pub fn open_chunk(
        &self,
        origin: Arc<dyn ChunkSource>,
        owner_id: u64,
        lifetime: Lifetime,
    ) -> CachedChunk {
        let (cache, key, form) = (self.clone(), origin.get_key(), BatchForm::Original);
        CachedChunk { cache, origin, form, key, owner_id, lifetime, head_block: OnceLock::new() }
    }

    /// Like [`Self::open_chunk`] for a persistent chunk, but its blocks are the results of
    /// [`merge_batches`](forklog_kafka::records::merge_batches) with `codec`. A chunk that an earlier
    /// release has cached stays as it is.
    pub fn open_merged_chunk(
        &self,
        origin: Arc<dyn ChunkSource>,
        owner_id: u64,
        codec: Option<Compression>,
    ) -> CachedChunk {
        let mut chunk = self.open_chunk(origin, owner_id, Lifetime::Persistent);
        if !self.has_chunk(chunk.key) {
            chunk.form = BatchForm::Merged(codec);
            chunk.key = chunk.form.derive_key(chunk.key);
        }
        chunk
    }

    /// Like [`Self::has_chunk`], for the result of [`Self::open_merged_chunk`].
    pub fn has_merged_chunk(&self, origin_key: ChunkKey, codec: Option<Compression>) -> bool {
        self.has_chunk(BatchForm::Merged(codec).derive_key(origin_key))
            || self.has_chunk(origin_key)
    }

    /// Adds a chunk that the caller has built, unless the write queue is full.
    pub fn insert_chunk(
        &self,
        chunk_key: ChunkKey,
        owner_id: u64,
        (index, blocks): (ChunkIndex, Vec<VerifiedBlock>),
        lifetime: Lifetime,
    ) {
        for part in iter_parts(&index) {
            let pieces = blocks[part.clone()].iter().map(|block| block.0.clone()).collect();
            self.store.insert_entry(
                get_entry_key(chunk_key, Some(part.start)),
                owner_id,
                pieces,
                lifetime,
            );
        }
        let block = Head::has_block(&index).then(|| blocks[0].clone());
        let head = Head { index: index.into(), block }.encode(chunk_key, BatchForm::Original);
        self.store.insert_entry(get_entry_key(chunk_key, None), owner_id, [head].into(), lifetime);
    }

    /// Frees a chunk of one block.
    pub fn remove_short_chunk(&self, chunk_key: ChunkKey) {
        for first_block in [None, Some(0)] {
            self.store.remove_entry(get_entry_key(chunk_key, first_block));
        }
    }

    /// Whether the cache holds the chunk's index, and so all of a short chunk.
    pub fn has_chunk(&self, chunk_key: ChunkKey) -> bool {
        self.store.has_entry(get_entry_key(chunk_key, None))
    }

    /// Whether a chunk that no reader has asked for can be added without an eviction.
    pub fn has_spare_capacity(&self) -> bool {
        self.store.has_spare_capacity()
    }

    /// Takes no lock.
    pub fn get_statistics(&self) -> ChunkCacheStatistics {
        let counters = &self.store.counters;
        ChunkCacheStatistics {
            disk_bytes: counters.disk_bytes.load(Relaxed),
            disk_limit_bytes: counters.disk_limit_bytes.load(Relaxed),
            memory_bytes: counters.memory_bytes.load(Relaxed),
            prefetched_bytes: self.fills.prefetched_bytes.load(Relaxed),
            missed_bytes: self.fills.missed_bytes.load(Relaxed),
            disk_read_bytes: counters.disk_read_bytes.load(Relaxed),
            written_bytes: counters.written_bytes.load(Relaxed),
            disk_error_count: counters.disk_error_count.load(Relaxed),
        }
    }
}

pub struct CachedChunk {
    cache: ChunkCache,
    origin: Arc<dyn ChunkSource>,
    form: BatchForm,
    key: ChunkKey,
    owner_id: u64,
    lifetime: Lifetime,
    /// The only block of a short chunk, once its index has been read.
    head_block: OnceLock<VerifiedBlock>,
}

impl CachedChunk {
    fn create_fill(&self, part: Option<(SharedIndex, Range<usize>)>, cause: FillCause) -> Fill {
        Fill {
            origin: self.origin.clone(),
            form: self.form,
            chunk_key: self.key,
            owner_id: self.owner_id,
            lifetime: self.lifetime,
            part,
            cause,
        }
    }

    /// Returns the result of `read_stored`, or else of `convert_fetched` for the entry of `fill`.
    async fn read_or_fetch<T, F: Future<Output = Option<Result<T, SegmentError>>>>(
        &self,
        fill: Fill,
        read_stored: impl FnOnce(u64) -> F,
        convert_fetched: impl FnOnce(&[Bytes]) -> Result<T, SegmentError>,
    ) -> Result<T, SegmentError> {
        let ChunkCache { store, fills } = &self.cache;
        let fetch = match fills.start_fill(&fill, false) {
            Some(fetch) => fetch,
            None => {
                match read_stored(fill.get_entry_key()).await {
                    Some(Ok(value)) => return Ok(value),
                    Some(Err(error)) => store.discard_entry(fill.get_entry_key(), &error),
                    None => {}
                }
                fills.start_fill(&fill, true).expect("a forced fill starts")
            }
        };
        self.start_read_ahead(&fill);
        convert_fetched(&fetch.await?)
    }

    fn start_read_ahead(&self, missed: &Fill) {
        let Some((index, missed_part)) = &missed.part else { return };
        let later_parts = iter_parts(index).filter(|part| part.start >= missed_part.end);
        for part in later_parts.take(READ_AHEAD_PART_COUNT) {
            if missed.cause == FillCause::SequentialRead && !self.cache.fills.is_busy() {
                let fill = self.create_fill(Some((index.clone(), part)), missed.cause);
                drop(self.cache.fills.start_fill(&fill, false));
            }
        }
    }

    async fn read_head(&self, cause: FillCause) -> Result<Head, SegmentError> {
        let (store, chunk_key) = (&self.cache.store, self.get_key());
        let read_stored = |key| async move {
            Some(Head::decode(chunk_key, self.form, store.read_entry(key).await?))
        };
        let convert_fetched =
            |pieces: &[Bytes]| Head::decode(chunk_key, self.form, pieces[0].clone());
        self.read_or_fetch(self.create_fill(None, cause), read_stored, convert_fetched).await
    }

    /// Fetches what the cache lacks of the chunk, one part at a time. If `is_deferrable`, each part
    /// first waits while readers or the disk are busy.
    pub async fn prefetch(&self, is_deferrable: bool) -> Result<(), SegmentError> {
        let fills = &self.cache.fills;
        if is_deferrable {
            fills.wait_until_idle().await;
        }
        let index = self.read_head(FillCause::Prefetch).await?.index;
        for part in iter_parts(&index) {
            if is_deferrable {
                fills.wait_until_idle().await;
            }
            let fill = self.create_fill(Some((index.clone(), part)), FillCause::Prefetch);
            if let Some(fetch) = fills.start_fill(&fill, false) {
                fetch.await?;
            }
        }
        Ok(())
    }
}

#[async_trait]
impl ChunkSource for CachedChunk {
    fn get_key(&self) -> ChunkKey {
        self.key
    }

    async fn read_index(&self) -> Result<SharedIndex, SegmentError> {
        let Head { index, block } = self.read_head(FillCause::PointRead).await?;
        if let Some(block) = block {
            self.head_block.get_or_init(|| block);
        }
        Ok(index)
    }

    async fn read_blocks(
        &self,
        index: &SharedIndex,
        block_range: Range<usize>,
    ) -> Result<Vec<VerifiedBlock>, SegmentError> {
        let Some(part) = iter_parts(index).find(|part| part.contains(&block_range.start)) else {
            let block = match self.head_block.get() {
                Some(block) => Some(block.clone()),
                None => self.read_head(FillCause::PointRead).await?.block,
            };
            let create_error = || SegmentError::Corrupt("a chunk key has two indexes".into());
            return Ok(vec![block.ok_or_else(create_error)?]);
        };
        let cause =
            if block_range.len() > 1 { FillCause::SequentialRead } else { FillCause::PointRead };
        let blocks = &index.blocks[part.start..block_range.end.min(part.end)];
        let skipped_count = block_range.start - part.start;
        let fill = self.create_fill(Some((index.clone(), part.clone())), cause);
        if self.form != BatchForm::Original {
            let (entry, range) = (MergedEntry::new(self.key, &part), skipped_count..blocks.len());
            let read_stored = |key| entry.read_blocks(&self.cache.store, key, range.clone());
            let convert_fetched = |pieces: &[Bytes]| entry.select_blocks(pieces, range.clone());
            return self.read_or_fetch(fill, read_stored, convert_fetched).await;
        }
        let read_stored = |key| async move {
            let lengths = Vec::from_iter(blocks.iter().map(|block| block.get_length()));
            let pieces = self.cache.store.read_pieces(key, &lengths, skipped_count).await?;
            let pairs = blocks[skipped_count..].iter().zip(pieces);
            Some(pairs.map(|(block, bytes)| block.verify_content(bytes)).collect())
        };
        let convert_fetched = |pieces: &[Bytes]| {
            Ok(pieces[skipped_count..blocks.len()].iter().cloned().map(VerifiedBlock).collect())
        };
        self.read_or_fetch(fill, read_stored, convert_fetched).await
    }

    async fn read_summaries(&self) -> Result<StoredSummaries, SegmentError> {
        self.origin.read_summaries().await
    }
}
