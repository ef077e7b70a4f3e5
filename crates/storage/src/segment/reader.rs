//! Cached reads. Each read class has its own [`CachedReader`], so the classes share no lock.

use std::hash::Hash;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use foldhash::fast::FixedState;
use forklog_env::{File, Pool};
use forklog_kafka::records::{RecordPosition, StoredBatch, split_batches};
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, Weighter};

use super::directory::{SegmentDirectory, SegmentFile};
use super::index::{BlockIndex, ChunkIndex, Extent, GroupEntry, Root, decode_group};
use super::{AppendMark, ChunkId, ReadClass, SegmentError, SegmentId};
use crate::format::PAGE_SIZE;
use crate::scheduler::Requester;

const MAX_OPEN_FILE_COUNT: u64 = 128;
/// No handle is cached for longer, so the space of a removed or replaced file is soon freed.
const OPEN_FILE_LIFETIME: Duration = Duration::from_secs(1);
const MIN_CACHE_SHARD_BYTES: u64 = 32 << 20;
const ENTRY_OVERHEAD_BYTES: usize = 128;
/// A shorter block is copied out of its read buffer, which is mostly alignment.
const MIN_UNCOPIED_BLOCK_LENGTH: usize = 32 << 10;

struct EntryWeighter<V>(fn(&V) -> usize);

impl<V> Clone for EntryWeighter<V> {
    fn clone(&self) -> Self {
        Self(self.0)
    }
}

impl<K, V> Weighter<K, V> for EntryWeighter<V> {
    fn weight(&self, _: &K, value: &V) -> u64 {
        self.0(value) as u64
    }
}

/// Concurrent misses share one load. If its caller is cancelled or fails, another waiter loads.
type WeightedCache<K, V> = Cache<K, V, EntryWeighter<V>, FixedState>;

fn create_cache<K: Eq + Hash, V: Clone>(
    capacity: u64,
    typical_weight: u64,
    get_weight: fn(&V) -> usize,
) -> WeightedCache<K, V> {
    let options = OptionsBuilder::new()
        .shards((capacity / MIN_CACHE_SHARD_BYTES).clamp(1, 16) as usize)
        .weight_capacity(capacity)
        .estimated_items_capacity((capacity / typical_weight).max(1) as usize)
        .build()
        .expect("all required options are set");
    let lifecycle = DefaultLifecycle::default();
    Cache::with_options(options, EntryWeighter(get_weight), FixedState::default(), lifecycle)
}

fn get_root_weight(root: &Arc<Root>) -> usize {
    ENTRY_OVERHEAD_BYTES + root.groups.capacity() * size_of::<GroupEntry>()
}

fn get_group_weight(group: &Arc<[ChunkIndex]>) -> usize {
    let get_chunk_weight = |chunk: &ChunkIndex| {
        size_of::<ChunkIndex>()
            + chunk.blocks.capacity() * size_of::<BlockIndex>()
            + chunk.marks.capacity() * size_of::<AppendMark>()
    };
    ENTRY_OVERHEAD_BYTES + group.iter().map(get_chunk_weight).sum::<usize>()
}

fn get_block_weight(block: &Bytes) -> usize {
    let alignment = if block.len() < MIN_UNCOPIED_BLOCK_LENGTH { 0 } else { 2 * PAGE_SIZE };
    ENTRY_OVERHEAD_BYTES + block.len() + alignment
}

struct OpenFiles {
    /// Keyed by file version.
    cache: WeightedCache<(SegmentId, u64), Arc<dyn File>>,
    is_close_scheduled: AtomicBool,
}

/// One chunk's index, inside its cached group.
pub(super) struct ChunkIndexHandle {
    group: Arc<[ChunkIndex]>,
    index_in_group: usize,
}

impl std::ops::Deref for ChunkIndexHandle {
    type Target = ChunkIndex;

    fn deref(&self) -> &ChunkIndex {
        &self.group[self.index_in_group]
    }
}

pub(super) struct CachedReader {
    directory: Arc<SegmentDirectory>,
    pool: Pool,
    open_files: Arc<OpenFiles>,
    /// Keyed by file version.
    roots: WeightedCache<(SegmentId, u64), Arc<Root>>,
    /// An extent includes its checksum, so these two caches stay valid when a file is replaced.
    groups: WeightedCache<(SegmentId, Extent), Arc<[ChunkIndex]>>,
    blocks: WeightedCache<(SegmentId, Extent), Bytes>,
}

impl CachedReader {
    pub fn new(directory: Arc<SegmentDirectory>, pool: Pool, cache_bytes: u64) -> Self {
        let (root_bytes, group_bytes) = (cache_bytes / 64, cache_bytes / 8);
        let open_files = OpenFiles {
            cache: create_cache(MAX_OPEN_FILE_COUNT, 1, |_| 1),
            is_close_scheduled: AtomicBool::new(false),
        };
        Self {
            directory,
            pool,
            open_files: Arc::new(open_files),
            roots: create_cache(root_bytes, 256, get_root_weight),
            groups: create_cache(group_bytes, 16 << 10, get_group_weight),
            blocks: create_cache(
                cache_bytes - root_bytes - group_bytes,
                64 << 10,
                get_block_weight,
            ),
        }
    }

    pub async fn read_batches(
        &self,
        class: ReadClass,
        chunk: ChunkId,
        offsets: Range<i64>,
        max_bytes: usize,
    ) -> Result<Vec<StoredBatch>, SegmentError> {
        let index = self.read_chunk_index(class, chunk).await?;
        let mut batches = Vec::new();
        let mut byte_count = 0;
        for block in index.find_blocks(offsets.start, offsets.end) {
            let bytes = match self.read_block(class, chunk.segment_id, block.extent).await {
                // The caller's next read starts at this block, and gets the error.
                Err(_) if !batches.is_empty() => break,
                result => result?,
            };
            for batch in split_batches(bytes) {
                let batch = batch?;
                if batch.get_end_offset() <= offsets.start {
                    continue;
                }
                byte_count += batch.bytes.len();
                if batch.base_offset >= offsets.end
                    || (byte_count > max_bytes && !batches.is_empty())
                {
                    return Ok(batches);
                }
                batches.push(batch);
            }
            if byte_count >= max_bytes {
                break;
            }
        }
        Ok(batches)
    }

    pub async fn find_timestamp(
        &self,
        class: ReadClass,
        chunk: ChunkId,
        offsets: Range<i64>,
        timestamp: i64,
    ) -> Result<Option<RecordPosition>, SegmentError> {
        let index = self.read_chunk_index(class, chunk).await?;
        for block in index.find_blocks(offsets.start, offsets.end) {
            if block.max_timestamp < timestamp {
                continue;
            }
            let bytes = self.read_block(class, chunk.segment_id, block.extent).await?;
            for batch in split_batches(bytes) {
                if let Some(position) = batch?.find_timestamp(offsets.clone(), timestamp)? {
                    return Ok(Some(position));
                }
            }
        }
        Ok(None)
    }

    pub async fn read_chunk_index(
        &self,
        class: ReadClass,
        ChunkId { segment_id: id, ordinal }: ChunkId,
    ) -> Result<ChunkIndexHandle, SegmentError> {
        let load_root = async {
            let root =
                self.read_current_file(class, id, |file| async move { file.read_root().await });
            root.await.map(Arc::new)
        };
        let root_key = (id, self.directory.get_file_version(id));
        let root = self.roots.get_or_insert_async(&root_key, load_root).await?;
        let GroupEntry { first_ordinal, extent } = root.find_group(ordinal)?;
        let load_group =
            async { decode_group(id, &self.read_extent(class, id, extent).await?).map(Arc::from) };
        let group = self.groups.get_or_insert_async(&(id, extent), load_group).await?;
        let index_in_group = (ordinal - first_ordinal) as usize;
        if index_in_group >= group.len() {
            return Err(SegmentError::Corrupt(format!("{id}: the index lacks chunk {ordinal}")));
        }
        Ok(ChunkIndexHandle { group, index_in_group })
    }

    async fn read_block(
        &self,
        class: ReadClass,
        id: SegmentId,
        extent: Extent,
    ) -> Result<Bytes, SegmentError> {
        let counters = self.directory.get_counters(Requester::Reader(class).get_class());
        let placeholder = match self.blocks.get_value_or_guard_async(&(id, extent)).await {
            Ok(block) => {
                counters.cache_hit_count.fetch_add(1, Ordering::Relaxed);
                return Ok(block);
            }
            Err(placeholder) => placeholder,
        };
        counters.cache_miss_count.fetch_add(1, Ordering::Relaxed);
        let mut block = self.read_extent(class, id, extent).await?;
        if block.len() < MIN_UNCOPIED_BLOCK_LENGTH {
            block = Bytes::copy_from_slice(&block);
        }
        // The insertion fails only if the placeholder was removed; the block is valid either way.
        let _ = placeholder.insert(block.clone());
        Ok(block)
    }

    async fn read_extent(
        &self,
        class: ReadClass,
        id: SegmentId,
        extent: Extent,
    ) -> Result<Bytes, SegmentError> {
        self.read_current_file(class, id, |file| async move { file.read_extent(extent).await })
            .await
    }

    /// Runs `read` again if it fails on a file that has meanwhile been repaired or removed.
    async fn read_current_file<'a, T, F: Future<Output = Result<T, SegmentError>>>(
        &'a self,
        class: ReadClass,
        id: SegmentId,
        read: impl Fn(SegmentFile<'a>) -> F,
    ) -> Result<T, SegmentError> {
        let directory = &*self.directory;
        loop {
            let version = directory.get_file_version(id);
            let open_file = directory.open_file(id);
            let file = self.open_files.cache.get_or_insert_async(&(id, version), open_file).await?;
            self.schedule_close();
            let requester = Requester::Reader(class);
            match read(SegmentFile { directory, requester, id, file }).await {
                Err(SegmentError::Corrupt(_)) if directory.get_file_version(id) != version => {}
                result => return result,
            }
        }
    }

    fn schedule_close(&self) {
        if self.open_files.is_close_scheduled.swap(true, Ordering::SeqCst) {
            return;
        }
        let open_files = self.open_files.clone();
        self.directory.environment.spawn(self.pool, async move {
            tokio::time::sleep(OPEN_FILE_LIFETIME).await;
            open_files.is_close_scheduled.store(false, Ordering::SeqCst);
            // Draining closes each file outside the cache's lock.
            open_files.cache.drain().for_each(drop);
        });
    }
}
