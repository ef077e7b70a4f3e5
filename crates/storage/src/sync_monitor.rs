//! The WAL's recent sync latencies, readable from any thread without a lock.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tokio::time::Instant;

const HISTORY_LENGTH: u64 = 256;
const NO_SYNC_IN_PROGRESS: u64 = u64::MAX;

/// Has one writer, the WAL. A latency covers a group commit's write and its sync.
#[derive(Debug)]
pub struct SyncMonitor {
    creation_time: Instant,
    /// Microseconds since `creation_time`.
    start_time_us: AtomicU64,
    sync_count: AtomicU64,
    total_latency_us: AtomicU64,
    /// A ring buffer, indexed by sync number.
    latencies_us: [AtomicU64; HISTORY_LENGTH as usize],
}

impl Default for SyncMonitor {
    fn default() -> Self {
        Self::new()
    }
}

impl SyncMonitor {
    pub fn new() -> Self {
        Self {
            creation_time: Instant::now(),
            start_time_us: AtomicU64::new(NO_SYNC_IN_PROGRESS),
            sync_count: AtomicU64::new(0),
            total_latency_us: AtomicU64::new(0),
            latencies_us: [const { AtomicU64::new(0) }; _],
        }
    }

    pub fn record_sync_start(&self) {
        self.start_time_us.store(self.get_time_us(), Ordering::Relaxed);
    }

    pub fn record_sync_end(&self) {
        let start_time_us = self.start_time_us.swap(NO_SYNC_IN_PROGRESS, Ordering::Relaxed);
        let latency_us = self.get_time_us().saturating_sub(start_time_us);
        let sync_count = self.sync_count.load(Ordering::Relaxed);
        self.get_slot(sync_count).store(latency_us, Ordering::Relaxed);
        self.total_latency_us.fetch_add(latency_us, Ordering::Relaxed);
        self.sync_count.store(sync_count + 1, Ordering::Release);
    }

    /// Returns how long the sync in progress has taken so far.
    pub fn get_current_sync_duration(&self) -> Option<Duration> {
        let start_time_us = self.start_time_us.load(Ordering::Relaxed);
        (start_time_us != NO_SYNC_IN_PROGRESS)
            .then(|| Duration::from_micros(self.get_time_us().saturating_sub(start_time_us)))
    }

    pub fn get_sync_count(&self) -> u64 {
        self.sync_count.load(Ordering::Acquire)
    }

    pub fn get_total_latency(&self) -> Duration {
        Duration::from_micros(self.total_latency_us.load(Ordering::Relaxed))
    }

    /// Returns the latencies of the syncs from number `*cursor`, at most the last 256, and
    /// advances `cursor` past them.
    pub fn read_latencies(&self, cursor: &mut u64) -> impl Iterator<Item = Duration> + use<'_> {
        let sync_count = self.get_sync_count();
        let first_number =
            std::mem::replace(cursor, sync_count).max(sync_count.saturating_sub(HISTORY_LENGTH));
        (first_number..sync_count)
            .map(|number| Duration::from_micros(self.get_slot(number).load(Ordering::Relaxed)))
    }

    fn get_slot(&self, sync_number: u64) -> &AtomicU64 {
        &self.latencies_us[(sync_number % HISTORY_LENGTH) as usize]
    }

    fn get_time_us(&self) -> u64 {
        self.creation_time.elapsed().as_micros() as u64
    }
}
