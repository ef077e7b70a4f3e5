//! Finds the highest limit on lower-class work at which production's latency stays near its baseline.

use std::time::Duration;

use tokio::time::Instant;

use crate::LatencyMonitor;

const ADJUSTMENT_INTERVAL: Duration = Duration::from_millis(50);
const MIN_SAMPLE_COUNT: u64 = 4;
/// Samples from before a gap this long say nothing of the work that starts now.
const MAX_SAMPLE_AGE: Duration = Duration::from_secs(2);
/// One adjustment multiplies the limit by `exp(GAIN * error)`. The error is the unused share of the
/// allowance. Its bounds make the limit rise by 6% at most, and fall by 17% at most.
const GAIN: f64 = 0.06;
const ERROR_RANGE: (f64, f64) = (-3.0, 1.0);
/// A low limit has a larger allowance, so that nodes that share a device converge to equal limits.
const FAIRNESS_EXPONENT: f64 = -0.15;
/// How fast the allowance falls to `surplus_margin_share` above the initial limit.
const SURPLUS_EXPONENT: i32 = -2;
/// On slow hardware the margin tends to a share of the baseline.
const MARGIN_DOUBLING_BASELINE: Duration = Duration::from_millis(5);
/// The share of the limit that applies during a probe.
const PROBE_SHARE: f64 = 1.0 / 16.0;

#[derive(Clone, Copy, Debug)]
pub struct FeedbackOptions {
    /// Guaranteed between probes.
    pub min_limit: f64,
    /// The limit starts here, and passes it only while work uses half of it.
    pub initial_limit: f64,
    pub max_limit: f64,
    /// The mean latency may exceed its baseline by this much, and by more if the baseline is long.
    pub margin: Duration,
    /// The share of `margin` that applies far above `initial_limit`. Below 1, work beyond the
    /// expected load runs only where it costs production little.
    pub surplus_margin_share: f64,
}

impl FeedbackOptions {
    fn compute_margin_share(&self, limit: f64) -> f64 {
        let relative_limit = limit / self.initial_limit;
        let surplus_share = relative_limit.powi(SURPLUS_EXPONENT).max(self.surplus_margin_share);
        relative_limit.powf(FAIRNESS_EXPONENT).min(surplus_share)
    }
}

/// An integral controller. It runs only when there is work to admit, so it needs no timer.
pub struct FeedbackLimit {
    options: FeedbackOptions,
    limit: f64,
    adjustment_time: Instant,
    /// The monitor's totals at `adjustment_time`.
    totals: (u64, u64),
    /// For how long the work since `adjustment_time` would have lasted at the limit.
    usage: Duration,
}

impl FeedbackLimit {
    pub fn new(options: FeedbackOptions) -> Self {
        let (limit, adjustment_time) = (options.initial_limit, Instant::now());
        Self { options, limit, adjustment_time, totals: (0, 0), usage: Duration::ZERO }
    }

    /// The limit between probes.
    pub fn get_limit(&self) -> f64 {
        self.limit
    }

    /// `amount` is in the unit of the limit times seconds.
    pub fn record_usage(&mut self, amount: f64) {
        self.usage += Duration::from_secs_f64(amount / self.limit);
    }

    /// The limit that applies at `now`.
    pub fn compute_limit(&mut self, now: Instant, monitor: &LatencyMonitor) -> f64 {
        if monitor.schedule.find_probe_end(now).is_some() {
            return self.limit * PROBE_SHARE;
        }
        if now - self.adjustment_time >= ADJUSTMENT_INTERVAL {
            self.adjust_limit(now, monitor);
        }
        self.limit
    }

    fn adjust_limit(&mut self, now: Instant, monitor: &LatencyMonitor) {
        let FeedbackOptions { min_limit, initial_limit, max_limit, margin, .. } = self.options;
        let totals = monitor.get_totals();
        let (count, sum_us) = (totals.0 - self.totals.0, totals.1 - self.totals.1);
        if now - self.adjustment_time >= MAX_SAMPLE_AGE {
            self.limit = initial_limit;
        } else if count < MIN_SAMPLE_COUNT {
            return;
        } else if let Some(baseline) = monitor.compute_baseline() {
            let allowance = margin.as_secs_f64()
                * (1.0 + baseline.div_duration_f64(MARGIN_DOUBLING_BASELINE))
                * self.options.compute_margin_share(self.limit);
            let excess = sum_us as f64 / count as f64 / 1e6 - baseline.as_secs_f64();
            let error = (1.0 - excess / allowance).clamp(ERROR_RANGE.0, ERROR_RANGE.1);
            // A limit far above the load would make probes and decreases ineffective.
            let is_in_use = 2 * self.usage >= now - self.adjustment_time;
            let ceiling = if is_in_use { max_limit } else { self.limit.max(initial_limit) };
            self.limit = (self.limit * (GAIN * error).exp()).clamp(min_limit, ceiling);
        }
        (self.adjustment_time, self.totals, self.usage) = (now, totals, Duration::ZERO);
    }
}
