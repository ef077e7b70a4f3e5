//! Finds the highest limit on lower-class work at which production's tail latency stays near its
//! baseline. See `journal/decisions/tail-control.md`.

use std::time::Duration;

use tokio::time::Instant;

use crate::LatencyMonitor;
use crate::monitor::{Baseline, SLOW_WINDOW_SHARE, WINDOW_DURATION};

/// Samples from before a gap this long say nothing of the work that starts now.
const MAX_SAMPLE_AGE: Duration = Duration::from_secs(2);
/// Work can delay production in its own window and in the next.
const AFFECTED_WINDOW_COUNT: u64 = 2;
/// A slow window lowers the limit by 11% at most, and another raises it by 3%. They balance at
/// [`SLOW_WINDOW_SHARE`], whatever the speed of the machine.
const GAIN: f64 = 0.15;
/// A long delay counts once for each window that it spans, up to this many.
const MAX_WINDOWS_PER_DELAY: f64 = 2.0;
/// After this many fast windows in a row the limit is far from its balance, and rises faster.
const FAST_RUN_LENGTH: u32 = 8;
const FAST_RUN_FACTOR: f64 = 3.0;
/// A low limit has a larger margin, so that nodes that share a device converge to equal limits.
const FAIRNESS_EXPONENT: f64 = -0.15;
/// Below the initial limit, ordinary work would form a backlog. The margin grows by this exponent
/// there, up to this factor.
const SCARCITY_EXPONENT: f64 = -1.5;
const MAX_SCARCITY_FACTOR: f64 = 2.0;
/// Above this baseline, the margin is proportional to it.
const PROPORTIONAL_BASELINE: Duration = Duration::from_millis(8);

#[derive(Clone, Copy, Debug)]
pub struct FeedbackOptions {
    /// Guaranteed between probes.
    pub min_limit: f64,
    /// The limit starts here, and passes it only while work uses most of it.
    pub initial_limit: f64,
    pub max_limit: f64,
    /// The tail latency may exceed its baseline by this much, and by more if the baseline is long.
    pub margin: Duration,
}

/// The share of the limit that work must use, on average over [`USAGE_TIME_CONSTANT`], for the limit to
/// grow. So a burst is spread over time, and only lasting demand spends the margin.
const MIN_UTILIZATION: f64 = 0.7;
/// Work that uses less than this share of the limit hardly affects a probe.
pub const IDLE_UTILIZATION: f64 = 1.0 / 16.0;
const USAGE_TIME_CONSTANT: Duration = Duration::from_millis(500);

/// A controller that tracks a quantile. It runs only when there is work to admit, so it needs no timer.
pub struct FeedbackLimit {
    options: FeedbackOptions,
    limit: f64,
    adjustment_time: Instant,
    /// For how long the work since `adjustment_time` would have lasted at the limit.
    usage: Duration,
    utilization: f64,
    fast_run_length: u32,
}

impl FeedbackLimit {
    pub fn new(options: FeedbackOptions) -> Self {
        Self {
            options,
            limit: options.initial_limit,
            adjustment_time: Instant::now(),
            usage: Duration::ZERO,
            utilization: 0.0,
            fast_run_length: 0,
        }
    }

    /// The limit between probes.
    pub fn get_limit(&self) -> f64 {
        self.limit
    }

    pub fn is_nearly_idle(&self) -> bool {
        self.utilization < IDLE_UTILIZATION
    }

    /// `amount` is in the unit of the limit times seconds.
    pub fn record_usage(&mut self, amount: f64) {
        self.usage += Duration::from_secs_f64(amount / self.limit);
    }

    /// The limit that applies at `now`. It is 0 during a probe, since one operation can set its peak.
    pub fn compute_limit(&mut self, now: Instant, monitor: &LatencyMonitor) -> f64 {
        if monitor.schedule.find_probe_end(now).is_some() {
            return 0.0;
        }
        let [first_window, window] =
            [self.adjustment_time, now].map(|time| monitor.schedule.locate_window(time));
        if window == first_window {
            return self.limit;
        }
        let elapsed = now - std::mem::replace(&mut self.adjustment_time, now);
        let weight = 1.0 - (-elapsed.div_duration_f64(USAGE_TIME_CONSTANT)).exp();
        self.utilization +=
            weight * (std::mem::take(&mut self.usage).div_duration_f64(elapsed) - self.utilization);
        if elapsed >= MAX_SAMPLE_AGE {
            self.limit = self.options.initial_limit;
        } else if let Some(baseline) = monitor.compute_baseline() {
            let windows = first_window..window.min(first_window + AFFECTED_WINDOW_COUNT);
            for peak in windows.filter_map(|window| monitor.get_peak(window)) {
                self.adjust_limit(peak, baseline);
            }
        }
        self.limit
    }

    fn compute_margin(&self, baseline: Duration) -> Duration {
        let relative_limit = self.limit / self.options.initial_limit;
        let scarcity = relative_limit.powf(SCARCITY_EXPONENT).clamp(1.0, MAX_SCARCITY_FACTOR);
        let scale = baseline.div_duration_f64(PROPORTIONAL_BASELINE).max(1.0);
        self.options.margin.mul_f64(scale * scarcity * relative_limit.powf(FAIRNESS_EXPONENT))
    }

    fn adjust_limit(&mut self, peak: Duration, baseline: Baseline) {
        let FeedbackOptions { min_limit, initial_limit, max_limit, .. } = self.options;
        let exceeds = |latency| peak > latency + self.compute_margin(latency);
        let step = if !exceeds(baseline.tail + baseline.spread / 2) {
            self.fast_run_length = (self.fast_run_length + 1).min(FAST_RUN_LENGTH);
            SLOW_WINDOW_SHARE
                * if self.fast_run_length == FAST_RUN_LENGTH { FAST_RUN_FACTOR } else { 1.0 }
        } else if exceeds(baseline.latest_peak) {
            self.fast_run_length = 0;
            let window_count = (peak - baseline.tail).div_duration_f64(WINDOW_DURATION);
            (SLOW_WINDOW_SHARE - 1.0) * window_count.clamp(1.0, MAX_WINDOWS_PER_DELAY)
        } else {
            // The latest probe was as slow, so the delay has another cause.
            0.0
        };
        // A limit far above the load would make probes and decreases ineffective.
        let ceiling = match self.utilization >= MIN_UTILIZATION {
            true => max_limit,
            false => (self.limit * (-GAIN * SLOW_WINDOW_SHARE).exp()).max(initial_limit),
        };
        self.limit = (self.limit * (GAIN * step).exp()).clamp(min_limit, ceiling);
    }
}
