//! Measures what the planner balances. Every replica measures its shard, so that a new leader of the
//! shard or of the controller starts with the whole history.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use forklog_cluster::protocol::{LOAD_SAMPLE_INTERVAL, LoadReport, ShardLoad};
use forklog_core::ShardId;
use forklog_shards::ShardMachine;
use tokio::time::{Instant, sleep};

use crate::membership::Membership;

pub(crate) fn create_load_report(membership: &Membership) -> LoadReport {
    let (report, disk) = (membership.load.lock().clone(), membership.shards.disk_report.load());
    LoadReport {
        sync_latency: membership.sync_monitor.get_current_sync_duration().unwrap_or_default(),
        disk_used_bytes: disk.used_bytes,
        disk_capacity_bytes: disk.limit_bytes,
        ..report
    }
}

pub(crate) async fn measure_load(membership: Arc<Membership>) {
    let window = Duration::from_millis(membership.cluster.config.load_window_ms);
    let mut previous = BTreeMap::<ShardId, ShardLoad>::new();
    loop {
        let start_time = Instant::now();
        sleep(LOAD_SAMPLE_INTERVAL).await;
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
        membership.load.lock().shards = shards.clone();
        previous = shards;
    }
}
