//! The metrics of this node's shard replicas and their files.

use forklog_cluster::{Label, register_constants};
use forklog_storage::SyncMonitor;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

use crate::service::ShardService;
use crate::tiering::register_tiering_metrics;

fn register_segment_statistics(registry: &mut Registry, service: &ShardService) {
    let statistics = service.segments.get_statistics();
    let [read_bytes, written_bytes, hits, misses] =
        std::array::from_fn(|_| Family::<Label, Counter>::default());
    let queue_lengths = Family::<Label, Gauge>::default();
    let depth_limits = Family::<Label, Gauge<f64, std::sync::atomic::AtomicU64>>::default();
    for (name, class) in [
        ("flush", statistics.flush),
        ("catch_up", statistics.catch_up),
        ("repair", statistics.repair),
        ("fork", statistics.fork),
    ] {
        let label = [("class", name.to_owned())];
        read_bytes.get_or_create(&label).inc_by(class.disk_read_bytes);
        written_bytes.get_or_create(&label).inc_by(class.written_bytes);
        hits.get_or_create(&label).inc_by(class.cache_hit_count);
        misses.get_or_create(&label).inc_by(class.cache_miss_count);
        queue_lengths.get_or_create(&label).set(class.queue_length as i64);
        depth_limits.get_or_create(&label).set(class.depth_limit);
    }
    registry.register("segment_read_bytes", "Bytes read from segment files", read_bytes);
    registry.register("segment_written_bytes", "Bytes written to segment files", written_bytes);
    registry.register("block_cache_hits", "Block lookups that did not read the disk", hits);
    registry.register("block_cache_misses", "Block lookups that read the disk", misses);
    registry.register(
        "disk_queue_length",
        "Operations that wait for the I/O scheduler",
        queue_lengths,
    );
    registry.register(
        "disk_depth_limit",
        "Operations that the I/O scheduler allows in flight",
        depth_limits,
    );
}

fn register_gauges(registry: &mut Registry, service: &ShardService) {
    let (status, router, disk) =
        (service.router.get_status(), &service.router, service.disk_report.load());
    let gauges = [
        ("replicas", "Shard replicas on this node", status.len() as u64),
        ("leaders", "Shards that this node leads", service.list_led_shards().len() as u64),
        (
            "recovering_replicas",
            "Replicas that neither vote nor answer yet",
            status.values().filter(|s| s.is_recovering).count() as u64,
        ),
        (
            "write_cache_bytes",
            "Memory of recent entries",
            router.sum_statistic(|host| &host.memory_bytes),
        ),
        (
            "unflushed_bytes",
            "Applied entries that are not in segments yet",
            router.sum_statistic(|host| &host.unflushed_bytes),
        ),
        ("wal_bytes", "WAL files, spares included", router.sum_statistic(|host| &host.wal_bytes)),
        (
            "disk_used_bytes",
            "The files in data_dir, also those that wait to be freed",
            disk.used_bytes,
        ),
        ("fork_held_bytes", "Batches that only pins and tails hold", disk.fork_held_bytes),
        (
            "pin_budget_exhausted",
            "1 while forks are refused for disk space",
            disk.is_over_fork_budget.into(),
        ),
        ("disk_full", "1 while appends are refused for disk space", disk.is_full.into()),
    ];
    register_constants(registry, gauges);
}

pub fn register_shard_metrics(
    registry: &mut Registry,
    service: &ShardService,
    sync_monitor: &SyncMonitor,
) {
    registry.register(
        "repaired_segments",
        "Segments replaced with the copy of a peer",
        service.repaired_segments.clone(),
    );
    registry.register(
        "damaged_segments",
        "Segments that wait for repair",
        service.files.damaged_segments.clone(),
    );
    registry.register(
        "wal_syncs",
        "Group commits of the WAL",
        ConstCounter::new(sync_monitor.get_sync_count()),
    );
    registry.register(
        "wal_sync_seconds",
        "Time spent in group commits",
        ConstCounter::new(sync_monitor.get_total_latency().as_secs_f64()),
    );
    registry.register(
        "replay_sent_bytes",
        "Records sent to replay nodes",
        service.shard_caches.sent_bytes.clone(),
    );
    registry.register(
        "replay_requests",
        "Read requests from replay nodes",
        service.shard_caches.requests.clone(),
    );
    register_segment_statistics(registry, service);
    register_gauges(registry, service);
    service.compaction.register_metrics(registry);
    service.transaction_metrics.register_metrics(registry);
    register_tiering_metrics(registry, service.tiering.as_deref());
}
