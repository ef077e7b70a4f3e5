//! The WAL's sync latencies, readable from any thread without a lock.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use forklog_isolation::{ActivityMonitor, LatencyMonitor, ProbeSchedule};
use tokio::time::Instant;

const NO_SYNC_IN_PROGRESS: u64 = u64::MAX;

/// Has one writer, the WAL. A latency covers a group commit's write and its sync.
#[derive(Debug)]
pub struct SyncMonitor {
    /// The WAL also syncs for forks, so its owner reports when production appends.
    pub production: ActivityMonitor,
    /// How much fork work may add to the tail latency of production appends.
    pub max_fork_delay: Duration,
    pub(crate) latencies: LatencyMonitor,
    creation_time: Instant,
    /// Microseconds since `creation_time`.
    start_time_us: AtomicU64,
    sync_count: AtomicU64,
    total_latency_us: AtomicU64,
}

impl Default for SyncMonitor {
    fn default() -> Self {
        Self::new(ProbeSchedule::new(0), Duration::from_micros(600))
    }
}

impl SyncMonitor {
    pub fn new(schedule: ProbeSchedule, max_fork_delay: Duration) -> Self {
        Self {
            max_fork_delay,
            production: ActivityMonitor::default(),
            latencies: LatencyMonitor::new(schedule),
            creation_time: Instant::now(),
            start_time_us: AtomicU64::new(NO_SYNC_IN_PROGRESS),
            sync_count: AtomicU64::new(0),
            total_latency_us: AtomicU64::new(0),
        }
    }

    pub fn record_sync_start(&self) {
        self.start_time_us.store(self.get_time_us(), Ordering::Relaxed);
    }

    pub fn record_sync_end(&self) {
        let start_time_us = self.start_time_us.swap(NO_SYNC_IN_PROGRESS, Ordering::Relaxed);
        let latency_us = self.get_time_us().saturating_sub(start_time_us);
        let start_time = self.creation_time + Duration::from_micros(start_time_us);
        self.latencies.record_latency(start_time, Duration::from_micros(latency_us));
        self.total_latency_us.fetch_add(latency_us, Ordering::Relaxed);
        self.sync_count.fetch_add(1, Ordering::Relaxed);
    }

    /// Returns how long the sync in progress has taken so far.
    pub fn get_current_sync_duration(&self) -> Option<Duration> {
        let start_time_us = self.start_time_us.load(Ordering::Relaxed);
        (start_time_us != NO_SYNC_IN_PROGRESS)
            .then(|| Duration::from_micros(self.get_time_us().saturating_sub(start_time_us)))
    }

    pub fn get_sync_count(&self) -> u64 {
        self.sync_count.load(Ordering::Relaxed)
    }

    pub fn get_total_latency(&self) -> Duration {
        Duration::from_micros(self.total_latency_us.load(Ordering::Relaxed))
    }

    fn get_time_us(&self) -> u64 {
        self.creation_time.elapsed().as_micros() as u64
    }
}
