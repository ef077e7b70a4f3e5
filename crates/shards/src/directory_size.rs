//! Bounds the size of the data directory between its scans, which take long with many files.

use std::sync::atomic::{AtomicI64, AtomicU64, Ordering};
use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::service::ShardService;
use crate::tiering::is_under_disk_pressure;

pub(crate) const MEASUREMENT_INTERVAL: Duration = Duration::from_millis(500);

/// The pause after a scan of the files is this many times as long as the scan. It ends early if the
/// disk is full, if eviction waits for the result, or after appends of 1% of the limit.
const SCAN_PAUSE_FACTOR: u32 = 100;
const MIN_SCAN_PAUSE: Duration = Duration::from_millis(100);
const MAX_SCAN_PAUSE: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct DirectorySize {
    pub appended_bytes: AtomicU64,
    /// At the last measurement. No segment file, not even an unfinished one, has the part that
    /// exceeds the present `ShardFiles::submitted_bytes`.
    pub submitted_and_unsealed_bytes: AtomicU64,
    /// The last scan's result, plus the unwritten bytes and minus `appended_bytes` at its start.
    base_bytes: AtomicI64,
}

impl DirectorySize {
    pub async fn repeat_scans(&self, service: &ShardService) {
        loop {
            let (start_time, appended_bytes) =
                (Instant::now(), self.appended_bytes.load(Ordering::Relaxed));
            let unflushed_bytes = service.router.sum_statistic(|host| &host.unflushed_bytes);
            let sampled_bytes = self.submitted_and_unsealed_bytes.load(Ordering::Relaxed);
            match service
                .cluster
                .environment
                .disk
                .measure_directory(&service.cluster.config.data_dir)
                .await
            {
                Ok(bytes) => {
                    // The scan has seen an unknown part of the segments that are being written.
                    // Counting them twice would make each flush look like a burst of appends.
                    let submitted_bytes = service.files.submitted_bytes.load(Ordering::Relaxed);
                    let unsealed_bytes =
                        sampled_bytes.saturating_sub(submitted_bytes).min(unflushed_bytes);
                    let [min_bytes, max_bytes] = [unsealed_bytes, unflushed_bytes]
                        .map(|unwritten| (bytes + unwritten) as i64 - appended_bytes as i64);
                    let base_bytes = self.base_bytes.load(Ordering::Relaxed);
                    self.base_bytes
                        .store(base_bytes.clamp(min_bytes, max_bytes), Ordering::Relaxed);
                }
                Err(error) => tracing::warn!(%error, "cannot measure the data directory"),
            }
            if let Some(tiering) = &service.tiering {
                *tiering.scan_time.lock() = start_time;
            }
            let next_time = Instant::now()
                + (start_time.elapsed() * SCAN_PAUSE_FACTOR)
                    .clamp(MEASUREMENT_INTERVAL, MAX_SCAN_PAUSE);
            let min_pause = MIN_SCAN_PAUSE + start_time.elapsed();
            let pressure_time = Instant::now() + MEASUREMENT_INTERVAL + start_time.elapsed() * 4;
            loop {
                sleep(min_pause).await;
                let report = service.disk_report.load();
                let error_bytes = self.appended_bytes.load(Ordering::Relaxed) - appended_bytes;
                if Instant::now() >= next_time
                    || report.is_full
                    || (service.tiering.is_some()
                        && is_under_disk_pressure(&report)
                        && Instant::now() >= pressure_time)
                    || error_bytes > report.limit_bytes / 100
                {
                    break;
                }
            }
        }
    }

    /// The size once all entries are in segments, if no file is freed after the last scan.
    pub fn estimate_flushed_size(&self) -> u64 {
        let base_bytes = self.base_bytes.load(Ordering::Relaxed);
        self.appended_bytes.load(Ordering::Relaxed).saturating_add_signed(base_bytes)
    }
}
