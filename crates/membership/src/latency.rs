//! Measures the latencies from which the controller finds slow nodes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use forklog_core::membership::LatencyReport;
use tokio::time::{Instant, sleep_until};

use crate::membership::Membership;

/// It divides no common period of CPU throttling, so the probes cannot all fall between the pauses.
const PROBE_INTERVAL: Duration = Duration::from_millis(21);

#[derive(Default)]
pub(crate) struct LatencyMeter {
    /// The WAL's counters at the last report.
    sync_count: u64,
    total_sync_latency: Duration,
    max_scheduling_delay: Duration,
}

/// Runs on the production pool.
pub(crate) async fn measure_scheduling_delay(membership: Arc<Membership>) {
    loop {
        let due_time = Instant::now() + PROBE_INTERVAL;
        sleep_until(due_time).await;
        let mut meter = membership.latency_meter.lock();
        meter.max_scheduling_delay = meter.max_scheduling_delay.max(due_time.elapsed());
    }
}

pub(crate) async fn take_latency_report(membership: &Membership) -> LatencyReport {
    let mut round_trips = BTreeMap::new();
    for host in membership.shards.router.iter_hosts() {
        round_trips.extend(host.take_round_trips().await);
    }
    let (monitor, mut meter) = (&membership.sync_monitor, membership.latency_meter.lock());
    let previous = std::mem::take(&mut *meter);
    meter.sync_count = monitor.get_sync_count();
    meter.total_sync_latency = monitor.get_total_latency();
    let sync_count = (meter.sync_count - previous.sync_count).max(1);
    let mean = (meter.total_sync_latency - previous.total_sync_latency).div_f64(sync_count as f64);
    LatencyReport {
        round_trips,
        mean_sync_latency: mean.max(monitor.get_current_sync_duration().unwrap_or_default()),
        max_scheduling_delay: previous.max_scheduling_delay,
    }
}
