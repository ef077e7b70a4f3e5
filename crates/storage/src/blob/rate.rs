//! Tells whether bytes arrive faster than a limit.

use std::time::Duration;

use tokio::time::Instant;

/// A burst of this duration at the limit does not count, nor does a pause of this duration.
const TOLERANCE: Duration = Duration::from_millis(100);

/// A leaky bucket that drains at the limit, and reports a high rate from half full.
pub(super) struct RateDetector {
    bytes_per_second: f64,
    level_bytes: f64,
    update_time: Instant,
}

impl RateDetector {
    pub fn new(bytes_per_second: u64) -> Self {
        let bytes_per_second = bytes_per_second as f64;
        Self { bytes_per_second, level_bytes: 0.0, update_time: Instant::now() }
    }

    /// Returns whether the rate, with `byte_count`, is above the limit.
    pub fn add_bytes(&mut self, byte_count: u64) -> bool {
        let now = Instant::now();
        let elapsed = now - std::mem::replace(&mut self.update_time, now);
        let threshold = self.bytes_per_second * TOLERANCE.as_secs_f64();
        let remainder = (self.level_bytes - self.bytes_per_second * elapsed.as_secs_f64()).max(0.0);
        self.level_bytes = (remainder + byte_count as f64).min(2.0 * threshold);
        self.level_bytes >= threshold
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn follows_the_rate_in_both_directions() {
        let mut detector = RateDetector::new(1_000_000);
        for (bytes_per_ms, is_high_expected) in [(900, false), (1500, true), (500, false)] {
            for elapsed_ms in 0..1000 {
                tokio::time::advance(Duration::from_millis(1)).await;
                let is_high = detector.add_bytes(bytes_per_ms);
                assert!(elapsed_ms < 250 || is_high == is_high_expected, "at {bytes_per_ms} B/ms");
            }
        }
        assert!(RateDetector::new(0).add_bytes(1));
    }
}
