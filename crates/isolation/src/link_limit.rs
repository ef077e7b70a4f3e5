//! Keeps a node's bulk traffic just below the capacity of its link, so that no queue forms in which
//! production's packets wait or are dropped. See `journal/decisions/link-limit.md`.

use std::time::Duration;

use forklog_env::BulkTraffic;
use tokio::time::Instant;

const ADJUSTMENT_INTERVAL: Duration = Duration::from_millis(25);
/// After a gap this long in the traffic, an interval shows neither its rate nor a queue.
const MAX_INTERVAL: Duration = Duration::from_secs(1);
const MIN_SAMPLE_COUNT: u64 = 4;
/// In bytes a second.
const MIN_RATE: f64 = 1e6;
/// The share of the capacity that is left free after congestion.
const BACKOFF_SHARE: f64 = 0.2;
/// The limit then returns to the capacity in this time, along a cubic curve, and passes it ever faster.
const RECOVERY_DURATION: Duration = Duration::from_secs(4);

pub struct LinkLimit {
    /// The rate in bytes a second at which the link was last congested, and that time.
    congestion: Option<(f64, Instant)>,
    adjustment_time: Instant,
    /// The totals at `adjustment_time`.
    traffic: BulkTraffic,
    /// Since `adjustment_time`.
    admitted_bytes: u64,
    /// The rate and the mean queueing delay of the last interval, if that was congested.
    congested_interval: Option<(f64, u64)>,
}

impl Default for LinkLimit {
    fn default() -> Self {
        Self {
            congestion: None,
            adjustment_time: Instant::now(),
            traffic: BulkTraffic::default(),
            admitted_bytes: 0,
            congested_interval: None,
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

    /// Records that `byte_count` bytes are admitted at `now`.
    pub fn record_bytes(
        &mut self,
        now: Instant,
        byte_count: u64,
        read_traffic: impl FnOnce() -> BulkTraffic,
    ) {
        if now - self.adjustment_time >= ADJUSTMENT_INTERVAL {
            self.adjust_limit(now, read_traffic());
        }
        self.admitted_bytes += byte_count;
    }

    fn adjust_limit(&mut self, now: Instant, traffic: BulkTraffic) {
        let (elapsed, sample_count) =
            (now - self.adjustment_time, traffic.sample_count - self.traffic.sample_count);
        if sample_count < MIN_SAMPLE_COUNT && elapsed < MAX_INTERVAL {
            return;
        }
        // A client behind a slow link of its own has few of the samples.
        let congested_count = traffic.congested_count - self.traffic.congested_count;
        let interval =
            (elapsed < MAX_INTERVAL && 2 * congested_count > sample_count.max(1)).then(|| {
                let delay_us =
                    (traffic.total_delay_us - self.traffic.total_delay_us) / sample_count.max(1);
                (self.admitted_bytes as f64 / elapsed.as_secs_f64(), delay_us)
            });
        // A queue lasts for two intervals, unlike a late acknowledgement.
        if let Some(((rate, delay_us), (earlier_rate, earlier_delay_us))) =
            interval.zip(self.congested_interval)
        {
            let limit = self.get_limit(now);
            let capacity = match self.congestion {
                Some((capacity, _)) if delay_us < earlier_delay_us && limit < capacity => capacity,
                _ => limit.min(rate.max(earlier_rate)),
            };
            self.congestion = Some((capacity, now));
            self.congested_interval = None;
        } else {
            self.congested_interval = interval;
        }
        (self.adjustment_time, self.traffic, self.admitted_bytes) = (now, traffic, 0);
    }
}
