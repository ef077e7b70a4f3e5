//! Measures what the planner balances. Every replica measures its shard, so that a new leader of the
//! shard or of the controller starts with the whole history.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use forklog_core::ShardId;
use forklog_replication::Priority;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep_until};

use crate::node::Node;
use crate::shards::ShardMachine;

pub(super) const SAMPLE_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct ShardLoad {
    pub disk_bytes: u64,
    /// The mean over `measured_time`, and then a moving average over `load_window_ms`.
    pub append_bytes_per_second: f64,
    pub measured_time: Duration,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct LoadReport {
    pub(super) shards: BTreeMap<ShardId, ShardLoad>,
    /// Includes the mean wait for the process to run.
    pub(super) sync_latency: Duration,
    pub(super) disk_used_bytes: u64,
    pub(super) disk_capacity_bytes: u64,
}

/// It takes as long as an append waits for the shard host, so the caller's clock measures that too.
pub(super) async fn create_report(node: &Node) -> LoadReport {
    node.shards.call(Priority::High, |_| ()).await;
    let (report, disk) = (node.membership.load.lock().clone(), node.gossip.disk.load());
    let pending = node.membership.sync_monitor.get_current_sync_duration().unwrap_or_default();
    LoadReport {
        sync_latency: report.sync_latency.max(pending),
        disk_used_bytes: disk.used_bytes,
        disk_capacity_bytes: disk.limit_bytes,
        ..report
    }
}

/// Takes one sample interval, and returns the mean time that a request in it would have waited for
/// the process to run. A caller's one round trip can fall between the pauses every time.
async fn measure_stall_delay() -> Duration {
    const STEP: Duration = Duration::from_millis(100);
    let (start_time, mut wait_area_s2) = (Instant::now(), 0.0);
    while start_time.elapsed() < SAMPLE_INTERVAL {
        let due_time = Instant::now() + STEP;
        sleep_until(due_time).await;
        wait_area_s2 += due_time.elapsed().min(SAMPLE_INTERVAL).as_secs_f64().powi(2) / 2.0;
    }
    Duration::from_secs_f64(wait_area_s2 / SAMPLE_INTERVAL.as_secs_f64())
}

pub(super) async fn measure_load(node: Arc<Node>) {
    let window = Duration::from_millis(node.config.load_window_ms);
    let (mut previous, monitor) =
        (BTreeMap::<ShardId, ShardLoad>::new(), &node.membership.sync_monitor);
    loop {
        let start_time = Instant::now();
        let (start_sync_count, start_latency) =
            (monitor.get_sync_count(), monitor.get_total_latency());
        let stall_delay = measure_stall_delay().await;
        let mut shards = BTreeMap::new();
        let take_sample = |machine: &mut ShardMachine| {
            (std::mem::take(&mut machine.applied_bytes), machine.shard.get_segment_bytes())
        };
        let status = node.shards.get_status();
        for (shard_id, (applied_bytes, disk_bytes)) in node.access_local_shards(take_sample).await {
            let is_recovering = status.get(&shard_id).is_none_or(|status| status.is_recovering);
            let mut load = ShardLoad::default();
            // A replica's first sample includes its replay or its catch-up.
            if let Some(known) = previous.get(&shard_id).filter(|_| !is_recovering) {
                let elapsed = start_time.elapsed();
                load.measured_time = known.measured_time + elapsed;
                let weight = elapsed.div_duration_f64(load.measured_time.min(window)).min(1.0);
                let rate = applied_bytes as f64 / elapsed.as_secs_f64();
                load.append_bytes_per_second =
                    known.append_bytes_per_second * (1.0 - weight) + rate * weight;
            }
            shards.insert(shard_id, ShardLoad { disk_bytes, ..load });
        }
        let sync_count = (monitor.get_sync_count() - start_sync_count).max(1) as u32;
        let mut report = node.membership.load.lock();
        report.sync_latency =
            (monitor.get_total_latency() - start_latency) / sync_count + stall_delay;
        report.shards = shards.clone();
        previous = shards;
    }
}
