//! Keeps the process within `memory_limit_mb`. It measures the whole process instead of adding up
//! estimates, so it also covers what no component accounts for.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::time::Duration;

use forklog_cluster::Cluster;
use tokio::time::sleep;

use super::budget::MemoryBudget;
use super::key_overflow::KeyOverflow;
use super::reservations::{ByteBudget, MemoryPermit};
use super::uses::MemoryUse;

/// Under memory pressure, fork responses get this part of their budget.
const PRESSURE_DIVISOR: usize = 3;

const MEASUREMENT_INTERVAL: Duration = Duration::from_millis(500);
const NEAR_TARGET_INTERVAL: Duration = Duration::from_millis(100);

/// A component whose size another task records.
#[derive(Clone, Copy)]
pub enum Component {
    Catalog,
    PinTable,
    ShardLogs,
    DescriptorCache,
}

impl Component {
    /// In the order of the variants.
    pub(crate) const NAMES: [&str; 4] = ["catalog", "pin_table", "shard_logs", "descriptor_cache"];
}

pub struct CacheUsage {
    pub write_bytes: u64,
    /// The part of `write_bytes` that is not in segments yet.
    pub unflushed_bytes: u64,
    pub replay_bytes: u64,
}

/// The caches that shrink when the rest of the process grows.
pub trait ElasticCaches: Send + Sync {
    fn get_usage(&self) -> CacheUsage;

    /// The write cache gives up `withheld_write_bytes` of its budget.
    fn set_limits(&self, withheld_write_bytes: u64, replay_capacity: u64);
}

pub struct Memory {
    pub budget: MemoryBudget,
    pub key_overflow: KeyOverflow,
    /// Indexed by [`Component`].
    pub(crate) component_bytes: [AtomicU64; Component::NAMES.len()],
    pub(crate) fork_connection_bytes: AtomicU64,
    /// Indexed by [`MemoryUse`].
    budgets: [ByteBudget; MemoryUse::ALL.len()],
    is_under_pressure: AtomicBool,
    /// The sum of all [`UnsentBytesGuard`]s. It can exceed its capacity.
    unsent_bytes: AtomicUsize,
    is_exhausted: AtomicBool,
}

impl Memory {
    pub fn new(budget: MemoryBudget) -> Self {
        Self {
            budget,
            key_overflow: KeyOverflow::new(budget.overflow_keys),
            component_bytes: Default::default(),
            fork_connection_bytes: 0.into(),
            budgets: MemoryUse::ALL.map(|memory_use| ByteBudget::for_use(memory_use, &budget)),
            is_under_pressure: false.into(),
            unsent_bytes: 0.into(),
            is_exhausted: false.into(),
        }
    }

    pub fn record(&self, component: Component, byte_count: u64) {
        self.component_bytes[component as usize].store(byte_count, Relaxed);
    }

    pub fn get_budget(&self, memory_use: MemoryUse) -> &ByteBudget {
        &self.budgets[memory_use as usize]
    }

    /// Waits until `byte_count` bytes may be allocated. Cancel-safe. Poll it on the fork pool if
    /// `memory_use` is of the fork class.
    pub fn reserve_bytes(
        self: &Arc<Self>,
        principal_key: u64,
        memory_use: MemoryUse,
        mut byte_count: usize,
    ) -> impl Future<Output = MemoryPermit> + use<> {
        if memory_use == MemoryUse::ForkResponse && self.is_under_pressure() {
            byte_count *= PRESSURE_DIVISOR;
        }
        let memory = self.clone();
        async move {
            let bytes =
                memory.get_budget(memory_use).reserve_bytes(principal_key, byte_count).await;
            MemoryPermit { memory_use, bytes }
        }
    }

    /// Counts the unreserved bytes of a production response, until the result is dropped. A response
    /// keeps its batches after the write cache has evicted them.
    pub fn track_unsent_bytes(&self, byte_count: usize) -> impl Drop {
        self.unsent_bytes.fetch_add(byte_count, Relaxed);
        UnsentBytesGuard { total: &self.unsent_bytes, byte_count }
    }

    /// The capacity that [`Self::track_unsent_bytes`] has left.
    pub fn get_available_unsent_bytes(&self) -> usize {
        let capacity = self.budget.get_unsent_capacity(self.is_under_pressure());
        capacity.saturating_sub(self.unsent_bytes.load(Relaxed))
    }

    /// Whether the caches cannot shrink enough for a burst of responses.
    fn is_under_pressure(&self) -> bool {
        self.is_under_pressure.load(Relaxed)
    }

    /// While it is, the cluster refuses work that would add fork metadata to this node.
    pub fn is_exhausted(&self) -> bool {
        self.is_exhausted.load(Relaxed)
    }
}

struct UnsentBytesGuard<'a> {
    total: &'a AtomicUsize,
    byte_count: usize,
}

impl Drop for UnsentBytesGuard<'_> {
    fn drop(&mut self) {
        self.total.fetch_sub(self.byte_count, Relaxed);
    }
}

pub async fn enforce_memory_limit(
    cluster: Arc<Cluster>,
    memory: Arc<Memory>,
    caches: Arc<dyn ElasticCaches>,
) {
    let mut is_near_target = false;
    loop {
        sleep(if is_near_target { NEAR_TARGET_INTERVAL } else { MEASUREMENT_INTERVAL }).await;
        let usage = cluster.environment.runtime.read_memory_usage().unwrap_or_default();
        is_near_target = memory.budget.is_near_target(usage.resident_bytes);
        if memory.budget.is_release_due(&usage) {
            cluster.environment.runtime.release_freed_pages();
        }
        let CacheUsage { write_bytes, unflushed_bytes, replay_bytes } = caches.get_usage();
        // The write cache passes its budget only for entries that it must keep.
        let shrinkable_bytes = write_bytes.min(memory.budget.write_cache) + replay_bytes;
        let allotment = memory.budget.allot_caches(
            usage.resident_bytes.saturating_sub(usage.freed_bytes + shrinkable_bytes),
            usage.file_bytes,
            unflushed_bytes.min(memory.budget.write_cache),
            memory.is_exhausted(),
        );
        let withheld_bytes = memory.budget.write_cache.saturating_sub(allotment.write_cache);
        memory.is_under_pressure.store(withheld_bytes > memory.budget.write_cache / 2, Relaxed);
        caches.set_limits(withheld_bytes, allotment.replay_cache);
        if memory.is_exhausted.swap(allotment.is_exhausted, Relaxed) != allotment.is_exhausted {
            tracing::warn!(
                are_forks_refused = allotment.is_exhausted,
                usage.resident_bytes,
                "the memory budget changed state"
            );
            cluster.gossip.report_changed.notify_one();
        }
    }
}
