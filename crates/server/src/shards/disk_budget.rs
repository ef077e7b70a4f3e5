//! Measures this node's disk, and decides when forks, and last of all production, must be refused.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use forklog_core::catalog::ClusterMap;
use forklog_core::shard::Shard;
use tokio::time::sleep;

use crate::cluster::DiskReport;
use crate::node::Node;

const MEASUREMENT_INTERVAL: Duration = Duration::from_millis(500);
/// Forks are refused below this share of the limit, after their headroom.
const FORK_RESERVE_PERCENT: u64 = 10;
/// The WAL and checkpoints need space to commit the deletions that end a shortage.
const SYSTEM_RESERVE_PERCENT: u64 = 2;
const MAX_SYSTEM_RESERVE_BYTES: u64 = 1 << 30;

#[derive(Default)]
struct Usage {
    segment_bytes: u64,
    /// Readable in topics.
    retained_bytes: u64,
    /// What retention would free within the longest lease. Pins can delay no more than this.
    expiring_bytes: u64,
    catalog_index: u64,
}

impl Usage {
    fn merge(self, other: Self) -> Self {
        Self {
            segment_bytes: self.segment_bytes + other.segment_bytes,
            retained_bytes: self.retained_bytes + other.retained_bytes,
            expiring_bytes: self.expiring_bytes + other.expiring_bytes,
            catalog_index: self.catalog_index.max(other.catalog_index),
        }
    }

    fn measure_shard(shard: &Shard, map: &ClusterMap, horizon_ms: i64) -> Self {
        let mut usage = Self {
            segment_bytes: shard.get_segment_bytes(),
            catalog_index: shard.get_min_catalog_index(),
            ..Self::default()
        };
        for topic in map.iter_topics() {
            let expiry_ms =
                match (topic.config.get_retention_bytes(), topic.config.get_retention_ms()) {
                    (Some(_), _) => i64::MAX,
                    (None, Some(retention_ms)) => horizon_ms - retention_ms,
                    (None, None) => i64::MIN,
                };
            for (_, log) in shard.get_logs(topic.placement.root_id) {
                usage.retained_bytes += log.count_retained_bytes(i64::MAX);
                usage.expiring_bytes += log.count_retained_bytes(expiry_ms);
            }
        }
        usage
    }
}

async fn create_report(node: &Node) -> Option<DiskReport> {
    let horizon_ms = node.gossip.get_view().clock.get_time_ms() + node.config.max_fork_lease_ms;
    let map = node.map.load_full();
    let measure_shard = move |machine: &mut super::ShardMachine| {
        Usage::measure_shard(&machine.shard, &map, horizon_ms)
    };
    let usages = node.access_local_shards(measure_shard).await.into_iter();
    let usage = usages.map(|(_, usage)| usage).fold(Usage::default(), Usage::merge);
    node.gossip.shard_catalog_index.fetch_max(usage.catalog_index, Ordering::Relaxed);
    let statistics = node.shards.get_statistics();
    let used_bytes = usage.segment_bytes + statistics.wal_bytes.load(Ordering::Relaxed);
    let available_bytes =
        node.environment.disk.get_space(&node.config.data_dir).await.ok()?.available_bytes;
    let limit_bytes = node
        .config
        .disk_limit_mb
        .map_or(u64::MAX, |limit_mb| limit_mb << 20)
        .min(used_bytes + available_bytes);
    let free_bytes =
        limit_bytes.saturating_sub(used_bytes + statistics.unflushed_bytes.load(Ordering::Relaxed));
    Some(DiskReport {
        used_bytes,
        limit_bytes,
        fork_held_bytes: usage.segment_bytes - usage.retained_bytes,
        is_over_fork_budget: free_bytes
            <= usage.expiring_bytes + limit_bytes / 100 * FORK_RESERVE_PERCENT,
        is_full: free_bytes
            <= (limit_bytes / 100 * SYSTEM_RESERVE_PERCENT).min(MAX_SYSTEM_RESERVE_BYTES),
    })
}

pub(super) async fn measure_disk(node: Arc<Node>) {
    loop {
        if let Some(report) = create_report(&node).await {
            let state = (report.is_over_fork_budget, report.is_full);
            let previous = node.gossip.disk.swap(Arc::new(report));
            if state != (previous.is_over_fork_budget, previous.is_full) {
                tracing::warn!(
                    are_forks_refused = state.0,
                    are_appends_refused = state.1,
                    "the disk budget changed state"
                );
                node.gossip.report_changed.notify_one();
            }
        }
        sleep(MEASUREMENT_INTERVAL).await;
    }
}
