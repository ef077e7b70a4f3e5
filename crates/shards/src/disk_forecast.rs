//! Predicts the disk space that production needs, and so what forks may pin.

use std::collections::VecDeque;
use std::time::Duration;

use forklog_core::catalog::TopicConfig;
use tokio::time::Instant;

/// From the end of a record's retention until its space is free.
const DELETION_DELAY: Duration = Duration::from_secs(10);
/// Production can pause, so a topic's peak size counts until it has decayed over about this time.
const PEAK_DECAY_TIME: Duration = Duration::from_secs(600);
const WINDOW_COUNT: usize = 3;
const MIN_WINDOW: Duration = Duration::from_secs(1);
/// A new topic's rate is known once it has a tenth of its full size.
const WINDOWS_PER_RETENTION: u32 = 32;

/// The times and values of a byte counter at the bounds of the last windows.
#[derive(Default)]
struct RateMeter(VecDeque<(Instant, u64)>);

impl RateMeter {
    /// Returns the bytes per second of the slowest window, so a burst within one window counts as 0.
    fn measure_rate(&mut self, now: Instant, byte_count: u64, window: Duration) -> f64 {
        if self.0.back().is_none_or(|(time, _)| now - *time >= window.max(MIN_WINDOW)) {
            self.0.push_back((now, byte_count));
        }
        let Some(surplus_count) = self.0.len().checked_sub(WINDOW_COUNT + 1) else { return 0.0 };
        self.0.drain(..surplus_count);
        let windows = self.0.iter().zip(self.0.iter().skip(1));
        let rates =
            windows.map(|(start, end)| (end.1 - start.1) as f64 / (end.0 - start.0).as_secs_f64());
        rates.fold(f64::INFINITY, f64::min)
    }
}

struct PeakSize {
    byte_count: u64,
    time: Instant,
    /// The `retention.ms` and `retention.bytes` for which it holds.
    limits: (Option<i64>, Option<u64>),
}

/// One topic on this node.
#[derive(Default)]
pub(crate) struct TopicUsage {
    pub retained_bytes: u64,
    pub log_count: u64,
    /// With those that have no log yet. It is counted only for a topic with `retention.bytes`.
    pub partition_count: u64,
    /// Since this node started.
    pub appended_bytes: u64,
    recent_rate: RateMeter,
    sustained_rate: RateMeter,
    /// The window of `sustained_rate`.
    window: Duration,
    peak: Option<PeakSize>,
}

impl TopicUsage {
    /// What the topic will take once retention deletes as much as it receives.
    pub fn estimate_full_bytes(
        &mut self,
        config: &TopicConfig,
        limit_bytes: u64,
        now: Instant,
    ) -> u64 {
        let limits = (config.get_retention_ms(), config.get_retention_bytes());
        let peak_bytes =
            self.peak.as_ref().filter(|peak| peak.limits == limits).map_or(0, |peak| {
                let factor = (-(now - peak.time).div_duration_f64(PEAK_DECAY_TIME)).exp();
                (peak.byte_count as f64 * factor) as u64
            });
        let byte_count = self.extrapolate_size(config, limit_bytes, now);
        let is_short = limits.0.is_some_and(|ms| ms as u128 <= PEAK_DECAY_TIME.as_millis());
        if byte_count > peak_bytes && (is_short || byte_count > self.retained_bytes) {
            self.peak = Some(PeakSize { byte_count, time: now, limits });
        }
        byte_count.max(peak_bytes)
    }

    /// Returns the present size without a sustained rate or a `retention.bytes` within `limit_bytes`.
    fn extrapolate_size(&mut self, config: &TopicConfig, limit_bytes: u64, now: Instant) -> u64 {
        let recent_rate = self.recent_rate.measure_rate(now, self.appended_bytes, MIN_WINDOW);
        let bytes_by_time = config.get_retention_ms().map(|retention_ms| {
            let retention = Duration::from_millis(retention_ms as u64);
            let window = retention / WINDOWS_PER_RETENTION;
            // A rate that has lasted for a short retention says nothing about a longer one.
            if std::mem::replace(&mut self.window, window) < window {
                self.sustained_rate = RateMeter::default();
            }
            let rate = self.sustained_rate.measure_rate(now, self.appended_bytes, window);
            (rate * retention.as_secs_f64()) as u64
        });
        // If the limits of all partitions exceed the disk, those of the written ones still count.
        let bytes_by_size = config.get_retention_bytes().and_then(|bytes| {
            let log_counts = [self.partition_count.max(self.log_count), self.log_count];
            let sizes = log_counts.map(|log_count| bytes.saturating_mul(log_count));
            sizes.into_iter().find(|&bytes| bytes <= limit_bytes)
        });
        let limits = [bytes_by_time.filter(|&bytes| bytes > 0), bytes_by_size];
        limits.into_iter().flatten().min().map_or(self.retained_bytes, |bytes| {
            let undeleted_bytes = (recent_rate * DELETION_DELAY.as_secs_f64()) as u64;
            (bytes.min(limit_bytes) + undeleted_bytes).max(self.retained_bytes)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The estimate after `duration_s` seconds, of which the first `load_s` have 10 bytes each.
    fn estimate_after(config: &TopicConfig, load_s: u64, duration_s: u64) -> u64 {
        let (mut usage, start_time) =
            (TopicUsage { log_count: 2, ..Default::default() }, Instant::now());
        let mut full_bytes = 0;
        for second in 0..=duration_s {
            usage.appended_bytes = 10 * second.min(load_s);
            usage.retained_bytes = usage.appended_bytes;
            let now = start_time + Duration::from_secs(second);
            full_bytes = usage.estimate_full_bytes(config, 100_000, now);
        }
        full_bytes
    }

    #[test]
    fn extrapolates_a_sustained_rate_but_not_a_burst() {
        let config = TopicConfig { retention_ms: Some(3_200_000), ..Default::default() };
        assert_eq!(estimate_after(&config, 300, 300), 32_100);
        for duration_s in 90..500 {
            assert_eq!(estimate_after(&config, 90, duration_s), 900);
        }
    }

    #[test]
    fn rate_of_a_short_retention_is_not_extrapolated_to_a_raised_one() {
        let (mut usage, start_time) = (TopicUsage::default(), Instant::now());
        for (second, retention_ms) in (0..).zip([32_000; 8].into_iter().chain([3_200_000])) {
            usage.appended_bytes = 10 * second;
            let config = TopicConfig { retention_ms: Some(retention_ms), ..Default::default() };
            let now = start_time + Duration::from_secs(second);
            assert!(usage.estimate_full_bytes(&config, 100_000, now) <= 420);
        }
    }

    #[test]
    fn counts_a_size_limit_in_full_unless_it_exceeds_the_disk() {
        let create_config =
            |bytes| TopicConfig { retention_bytes: Some(bytes), ..Default::default() };
        assert_eq!(estimate_after(&create_config(20_000), 5, 60), 40_000);
        assert_eq!(estimate_after(&create_config(20_000), 60, 60), 40_100);
        assert_eq!(estimate_after(&create_config(i64::MAX), 5, 60), 50);
    }
}
