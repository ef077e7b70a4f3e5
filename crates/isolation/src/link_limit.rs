//! Keeps a node's bulk traffic below the rate at which its link drops packets, since each packet that
//! production loses costs it a retransmission timeout. See `journal/decisions/link-limit.md`.

use std::time::Duration;

use forklog_env::BulkTraffic;
use tokio::time::Instant;

const ADJUSTMENT_INTERVAL: Duration = Duration::from_millis(100);
/// A longer interval had a gap in its traffic, and so does not show the rate that caused a loss.
const MAX_INTERVAL: Duration = Duration::from_millis(200);
/// An interval is congested if one of this many samples is lossy.
const SAMPLES_PER_LOSS: u64 = 64;
/// For this long after a decrease, samples still show the losses from before it.
const SETTLING_DURATION: Duration = Duration::from_millis(500);
/// In bytes a second.
const MIN_RATE: f64 = 4e6;
/// The share of the capacity that is left free after congestion.
const BACKOFF_SHARE: f64 = 0.3;
/// The limit then returns to the capacity in this time, along a cubic curve, and passes it ever faster.
const RECOVERY_DURATION: Duration = Duration::from_secs(30);

pub struct LinkLimit {
    /// The rate in bytes a second at which the link was last congested, and that time.
    congestion: Option<(f64, Instant)>,
    adjustment_time: Instant,
    /// The totals at `adjustment_time`.
    traffic: BulkTraffic,
    /// Since `adjustment_time`.
    admitted_bytes: u64,
    /// The rate of the previous interval, whose losses a sample can show in this one.
    previous_rate: f64,
}

impl Default for LinkLimit {
    fn default() -> Self {
        Self {
            congestion: None,
            adjustment_time: Instant::now(),
            traffic: BulkTraffic::default(),
            admitted_bytes: 0,
            previous_rate: 0.0,
        }
    }
}

impl LinkLimit {
    /// In bytes a second. It is infinite until the link is first congested.
    pub fn get_limit(&self, now: Instant) -> f64 {
        let Some((capacity, time)) = self.congestion else { return f64::INFINITY };
        let progress = (now - time).div_duration_f64(RECOVERY_DURATION);
        (capacity * (1.0 + BACKOFF_SHARE * (progress - 1.0).powi(3))).max(MIN_RATE)
    }

    /// Records that `byte_count` bytes are admitted at `now`. `pace_traffic` is
    /// [`Network::pace_bulk_traffic`](forklog_env::Network::pace_bulk_traffic).
    pub fn record_bytes(
        &mut self,
        now: Instant,
        byte_count: u64,
        pace_traffic: impl Fn(f64) -> BulkTraffic,
    ) {
        if now - self.adjustment_time >= ADJUSTMENT_INTERVAL {
            self.adjust_limit(now, pace_traffic(self.get_limit(now)));
            pace_traffic(self.get_limit(now));
        }
        self.admitted_bytes += byte_count;
    }

    fn adjust_limit(&mut self, now: Instant, traffic: BulkTraffic) {
        let elapsed = now - self.adjustment_time;
        let rate = self.admitted_bytes as f64 / elapsed.as_secs_f64();
        let sample_count = traffic.sample_count - self.traffic.sample_count;
        let is_congested =
            (traffic.lossy_count - self.traffic.lossy_count) * SAMPLES_PER_LOSS > sample_count;
        let follows_decrease =
            self.congestion.is_some_and(|(_, time)| now - time < SETTLING_DURATION);
        if is_congested && elapsed <= MAX_INTERVAL && !follows_decrease {
            let capacity = self.get_limit(now).min(rate.max(self.previous_rate));
            self.congestion = Some((capacity.max(MIN_RATE), now));
        }
        (self.adjustment_time, self.traffic, self.admitted_bytes, self.previous_rate) =
            (now, traffic, 0, rate);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limit_follows_the_capacity_with_rare_losses() {
        const STEP: Duration = Duration::from_millis(10);
        let (mut link, mut traffic) = (LinkLimit::default(), BulkTraffic::default());
        let mut now = Instant::now();
        for capacity in [100e6, 20e6, 200e6] {
            let (mut total_rate, mut loss_count) = (0.0, 0);
            for step in 0..60_000 {
                let rate = link.get_limit(now).min(500e6);
                traffic.sample_count += 1;
                traffic.lossy_count += u64::from(rate > capacity);
                link.record_bytes(now, (rate * STEP.as_secs_f64()) as u64, |_| traffic);
                now += STEP;
                if step >= 30_000 {
                    total_rate += rate;
                    loss_count += u32::from(rate > capacity);
                }
            }
            let share = total_rate / 30_000.0 / capacity;
            assert!(share > 0.8 && loss_count < 200, "{capacity}: {share}, {loss_count} losses");
        }
    }
}
