//! The metrics of the cache.

use forklog_cluster::register_constants;
use forklog_storage::ChunkCacheStatistics;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::registry::Registry;

#[derive(Clone, Copy, Default)]
pub struct ServedBytes {
    pub hit_bytes: u64,
    pub miss_bytes: u64,
}

/// Each byte that is fetched for a reader makes one served byte a miss, also if it was read ahead.
#[derive(Default)]
pub(crate) struct HitCounter(Mutex<ServedBytes>);

impl HitCounter {
    pub fn record_served_bytes(&self, byte_count: u64, cache: ChunkCacheStatistics) {
        let served = &mut *self.0.lock();
        let miss_bytes = cache.missed_bytes.saturating_sub(served.miss_bytes).min(byte_count);
        served.miss_bytes += miss_bytes;
        served.hit_bytes += byte_count - miss_bytes;
    }

    pub fn get_served_bytes(&self) -> ServedBytes {
        *self.0.lock()
    }
}

pub(crate) fn register_cache_metrics(
    registry: &mut Registry,
    served: ServedBytes,
    cache: ChunkCacheStatistics,
) {
    let counters = [
        ("replay_cache_hit_bytes", "Records served without a fetch", served.hit_bytes),
        ("replay_cache_miss_bytes", "Records served after a fetch", served.miss_bytes),
        ("replay_cache_prefetched_bytes", "Chunks cached before any read", cache.prefetched_bytes),
        ("replay_cache_disk_read_bytes", "Reads of the cache's disk", cache.disk_read_bytes),
        ("replay_cache_written_bytes", "Writes to the cache's disk", cache.written_bytes),
        ("replay_cache_disk_errors", "Failed or corrupt disk operations", cache.disk_error_count),
    ];
    for (name, help, value) in counters {
        registry.register(name, help, ConstCounter::new(value));
    }
    let gauges = [
        ("replay_cache_bytes", "Size of the cache on disk", cache.disk_bytes),
        ("replay_cache_limit_bytes", "Capacity of the cache on disk", cache.disk_limit_bytes),
    ];
    register_constants(registry, gauges);
}
