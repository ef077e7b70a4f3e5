//! One read class's cache of blocks and indexes. Only the pool of that class takes its locks.

use std::hash::Hash;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use bytes::Bytes;
use foldhash::fast::FixedState;
use forklog_env::{Environment, Pool};
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, Weighter};
use tokio::time::{Instant, sleep};

use super::blob_map::BlobMap;
use super::index::{BlockIndex, ChunkIndex, Extent, GroupEntry, Root};
use super::{AppendMark, ChunkKey, SegmentId, SharedIndex};
use crate::format::PAGE_SIZE;

const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(250);
/// A cache that no read has used for this long is emptied.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
const MIN_CACHE_SHARD_BYTES: u64 = 32 << 20;
/// The rest holds entries that were not read twice yet, such as blocks that were read ahead.
const HOT_SHARE: f64 = 0.6;
const ENTRY_OVERHEAD_BYTES: usize = 128;
/// A shorter block is copied out of its read buffer, which is mostly alignment.
pub(crate) const MIN_UNCOPIED_BLOCK_LENGTH: usize = 32 << 10;

pub struct EntryWeighter<V>(fn(&V) -> usize);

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
pub type WeightedCache<K, V> = Cache<K, V, EntryWeighter<V>, FixedState>;

pub fn create_cache<K: Eq + Hash, V: Clone>(
    capacity: u64,
    typical_weight: u64,
    get_weight: fn(&V) -> usize,
) -> WeightedCache<K, V> {
    let options = OptionsBuilder::new()
        .shards((capacity / MIN_CACHE_SHARD_BYTES).clamp(1, 16) as usize)
        .weight_capacity(capacity)
        .hot_allocation(HOT_SHARE)
        .estimated_items_capacity((capacity / typical_weight).max(1) as usize)
        .build()
        .expect("all required options are set");
    let lifecycle = DefaultLifecycle::default();
    Cache::with_options(options, EntryWeighter(get_weight), FixedState::default(), lifecycle)
}

fn get_root_weight(root: &Arc<Root>) -> usize {
    ENTRY_OVERHEAD_BYTES + root.groups.capacity() * size_of::<GroupEntry>()
}

fn get_group_weight(SharedIndex { group, .. }: &SharedIndex) -> usize {
    let get_chunk_weight = |chunk: &ChunkIndex| {
        size_of::<ChunkIndex>()
            + chunk.blocks.capacity() * size_of::<BlockIndex>()
            + chunk
                .blocks
                .iter()
                .flat_map(|block| &block.summary)
                .map(|summary| size_of_val(&**summary) + summary.get_heap_size())
                .sum::<usize>()
            + chunk.marks.capacity() * size_of::<AppendMark>()
    };
    ENTRY_OVERHEAD_BYTES + group.iter().map(get_chunk_weight).sum::<usize>()
}

fn get_blob_map_weight(blob_map: &Arc<BlobMap>) -> usize {
    ENTRY_OVERHEAD_BYTES + blob_map.get_memory_size()
}

fn get_block_weight(block: &Bytes) -> usize {
    let alignment = if block.len() < MIN_UNCOPIED_BLOCK_LENGTH { 0 } else { 2 * PAGE_SIZE };
    ENTRY_OVERHEAD_BYTES + block.len() + alignment
}

/// Returns the capacities for roots, blob maps, groups and blocks. Below `max_capacity` the blocks
/// shrink first, to about a third of the cache: without its indexes, a small chunk takes three reads.
fn divide_capacity(capacity: u64, max_capacity: u64) -> [u64; 4] {
    let index_basis = max_capacity.min(4 * capacity);
    let [root_bytes, map_bytes, group_bytes] = [64, 32, 8].map(|divisor| index_basis / divisor);
    [root_bytes, map_bytes, group_bytes, capacity - root_bytes - map_bytes - group_bytes]
}

#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) enum IndexKey {
    Group(SegmentId, Extent),
    /// See [`ChunkKey::Content`].
    Chunk(u128),
}

pub(super) struct BlockCache {
    /// Keyed by file version.
    pub roots: WeightedCache<(SegmentId, u64), Arc<Root>>,
    /// An extent includes its checksum, so these three caches stay valid when a file is replaced.
    pub blob_maps: WeightedCache<(SegmentId, Extent), Arc<BlobMap>>,
    pub indexes: WeightedCache<IndexKey, SharedIndex>,
    pub blocks: WeightedCache<(ChunkKey, Extent), Bytes>,
    /// Any pool may use these two. They are exchanged with the caches at each maintenance.
    pub capacity: AtomicU64,
    pub used_bytes: AtomicU64,
    max_capacity: u64,
    was_used: AtomicBool,
    is_maintained: AtomicBool,
}

impl BlockCache {
    pub fn new(capacity: u64) -> Self {
        let [root_bytes, map_bytes, group_bytes, block_bytes] = divide_capacity(capacity, capacity);
        Self {
            roots: create_cache(root_bytes, 256, get_root_weight),
            blob_maps: create_cache(map_bytes, 8 << 10, get_blob_map_weight),
            indexes: create_cache(group_bytes, 16 << 10, get_group_weight),
            blocks: create_cache(block_bytes, 64 << 10, get_block_weight),
            capacity: capacity.into(),
            used_bytes: 0.into(),
            max_capacity: capacity,
            was_used: false.into(),
            is_maintained: false.into(),
        }
    }

    /// Call it for each read. An idle cache has no task.
    pub fn record_use(self: &Arc<Self>, environment: &Environment, pool: Pool) {
        self.was_used.store(true, Relaxed);
        if !self.is_maintained.swap(true, SeqCst) {
            environment.spawn(pool, self.clone().maintain_until_idle());
        }
    }

    async fn maintain_until_idle(self: Arc<Self>) {
        let mut last_use_time = Instant::now();
        while last_use_time.elapsed() < IDLE_TIMEOUT {
            let [root_bytes, map_bytes, group_bytes, block_bytes] =
                divide_capacity(self.capacity.load(Relaxed), self.max_capacity);
            self.roots.set_capacity(root_bytes);
            self.blob_maps.set_capacity(map_bytes);
            self.indexes.set_capacity(group_bytes);
            self.blocks.set_capacity(block_bytes);
            let used_bytes = self.roots.weight()
                + self.blob_maps.weight()
                + self.indexes.weight()
                + self.blocks.weight();
            self.used_bytes.store(used_bytes, Relaxed);
            sleep(MAINTENANCE_INTERVAL).await;
            if self.was_used.swap(false, Relaxed) {
                last_use_time = Instant::now();
            }
        }
        self.is_maintained.store(false, SeqCst);
        self.roots.clear();
        self.blob_maps.clear();
        self.indexes.clear();
        self.blocks.clear();
        self.used_bytes.store(0, Relaxed);
    }
}
