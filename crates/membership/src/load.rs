//! Measures what the planner balances. Every replica measures its shard, so that a new leader of the
//! shard or of the controller starts with the whole history.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use forklog_cluster::protocol::{LOAD_SAMPLE_INTERVAL, LoadReport, ShardLoad};
use forklog_core::ShardId;
use forklog_replication::Priority;
use forklog_shards::ShardMachine;
use futures::future::join_all;
use tokio::time::{Instant, sleep_until};

use crate::membership::Membership;

/// It takes as long as an append waits for the slowest shard host, so the caller's clock measures that too.
pub(crate) async fn create_load_report(membership: &Membership) -> LoadReport {
    let hosts = membership.shards.router.iter_hosts();
    join_all(hosts.map(|host| host.call(Priority::High, |_| ()))).await;
    let (report, disk) = (membership.load.lock().clone(), membership.shards.disk_report.load());
    let pending = membership.sync_monitor.get_current_sync_duration().unwrap_or_default();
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
    while start_time.elapsed() < LOAD_SAMPLE_INTERVAL {
        let due_time = Instant::now() + STEP;
        sleep_until(due_time).await;
        wait_area_s2 += due_time.elapsed().min(LOAD_SAMPLE_INTERVAL).as_secs_f64().powi(2) / 2.0;
    }
    Duration::from_secs_f64(wait_area_s2 / LOAD_SAMPLE_INTERVAL.as_secs_f64())
}

pub(crate) async fn measure_load(membership: Arc<Membership>) {
    let window = Duration::from_millis(membership.cluster.config.load_window_ms);
    let (mut previous, monitor) = (BTreeMap::<ShardId, ShardLoad>::new(), &membership.sync_monitor);
    loop {
        let start_time = Instant::now();
        let (start_sync_count, start_latency) =
            (monitor.get_sync_count(), monitor.get_total_latency());
        let stall_delay = measure_stall_delay().await;
        let mut shards = BTreeMap::new();
        let take_sample = |machine: &mut ShardMachine| {
            (std::mem::take(&mut machine.applied_bytes), machine.shard.get_segment_bytes())
        };
        let status = membership.shards.router.get_status();
        for (shard_id, (applied_bytes, disk_bytes)) in
            membership.shards.access_local_shards(take_sample).await
        {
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
        let mut report = membership.load.lock();
        report.sync_latency =
            (monitor.get_total_latency() - start_latency) / sync_count + stall_delay;
        report.shards = shards.clone();
        previous = shards;
    }
}
