//! How much disk I/O each class may have in flight. All tuning values of the scheduler are here.
//!
//! The unit is depth: the mean number of operations in flight. A depth below 1 is one operation
//! followed by a pause. See `journal/io-scheduler.md`.

use std::time::Duration;

use tokio::time::Instant;

use super::IoClass;
use crate::SyncMonitor;

/// Longer reads are split. It holds a whole block and its alignment.
pub(crate) const MAX_READ_LENGTH: usize = 160 << 10;
/// A shard's replicas all write its segment at once. Unpaced, they take the whole device for about
/// 10 ms, and every sync waits. See `journal/tail-latency.md`.
pub(crate) const PACED_FLUSH_PAUSE: Duration = Duration::from_millis(6);
/// Bounds the pause after one operation, whose measured duration includes any descheduling.
pub(super) const MAX_PAUSE: Duration = Duration::from_millis(100);
/// Timers fire up to this late, and the following operations make up for it.
pub(super) const TIMER_SLACK: Duration = Duration::from_millis(2);
pub(super) const MAX_QUEUE_LENGTH_PER_PRINCIPAL: usize = 1024;

const ADJUSTMENT_INTERVAL: Duration = Duration::from_millis(50);
/// Production is idle after this long without a sync.
const PRODUCTION_IDLE_TIME: Duration = Duration::from_millis(250);
/// After this long without I/O of the class, recent sync latencies are the baseline.
const CLASS_IDLE_TIME: Duration = Duration::from_secs(2);
/// The target for the mean sync latency is `baseline * TARGET_RATIO + TARGET_MARGIN`.
const TARGET_RATIO: f64 = 1.25;
const TARGET_MARGIN: Duration = Duration::from_micros(300);
/// A sync in progress for this many times the target holds a class to its minimum depth.
const STALLED_SYNC_RATIO: u32 = 4;
/// One node's I/O at this depth or below is unlikely to be what makes syncs slow.
const LOW_DEPTH: f64 = 1.0 / 8.0;
const DEPTH_INCREMENT: f64 = 0.05;
const DEPTH_DECREASE_FACTOR: f64 = 0.7;
/// The weights of a new mean in the baseline. It rises quickly only at a low depth, where
/// the class cannot be the cause of a high latency.
const BASELINE_FALL_WEIGHT: f64 = 0.05;
const BASELINE_RISE_WEIGHT: f64 = 0.001;
const BASELINE_RISE_WEIGHT_AT_LOW_DEPTH: f64 = 0.1;

#[derive(Clone, Copy)]
pub(super) struct ClassLimits {
    pub max_queue_length: usize,
    /// Guaranteed.
    min_depth: f64,
    /// Applies while production is active.
    max_depth: f64,
    /// Applies while production is idle.
    idle_depth: f64,
}

pub(super) fn get_class_limits(class: IoClass) -> ClassLimits {
    let (max_queue_length, min_depth, max_depth, idle_depth) = match class {
        // Each segment write has one operation at a time, so its callers bound the queue.
        IoClass::Flush => (usize::MAX, 2.0, 4.0, 8.0),
        IoClass::CatchUp => (4096, 1.0, 2.0, 16.0),
        IoClass::Repair => (1024, 0.25, 1.0, 4.0),
        IoClass::Fork => (4096, 1.0 / 64.0, 2.0, 16.0),
    };
    ClassLimits { max_queue_length, min_depth, max_depth, idle_depth }
}

/// Additive increase and multiplicative decrease of one class's depth. It runs only when the class
/// has I/O to do, so it needs no timer.
pub(super) struct DepthController {
    limits: ClassLimits,
    /// Applies while production is active.
    depth: f64,
    baseline: Option<Duration>,
    sync_cursor: u64,
    adjustment_time: Instant,
    /// When a completed sync was last seen.
    sync_time: Option<Instant>,
}

impl DepthController {
    pub fn new(limits: ClassLimits) -> Self {
        Self {
            limits,
            depth: limits.min_depth.max(limits.max_depth / 4.0),
            baseline: None,
            sync_cursor: 0,
            adjustment_time: Instant::now(),
            sync_time: None,
        }
    }

    pub fn compute_depth(
        &mut self,
        now: Instant,
        monitor: &SyncMonitor,
        is_higher_class_active: bool,
    ) -> f64 {
        if now - self.adjustment_time >= ADJUSTMENT_INTERVAL {
            self.adjust_depth(now, monitor);
        }
        let sync_duration = monitor.get_current_sync_duration();
        let is_production_active = sync_duration.is_some()
            || monitor.get_sync_count() != self.sync_cursor
            || self.sync_time.is_some_and(|time| now - time < PRODUCTION_IDLE_TIME);
        let is_sync_stalled =
            sync_duration.zip(self.baseline).is_some_and(|(duration, baseline)| {
                duration > compute_target_latency(baseline) * STALLED_SYNC_RATIO
            });
        let depth = if is_production_active { self.depth } else { self.limits.idle_depth };
        if is_sync_stalled {
            self.limits.min_depth
        } else if is_higher_class_active {
            self.limits.min_depth.max(depth.min(2.0) / 2.0)
        } else {
            depth
        }
    }

    fn adjust_depth(&mut self, now: Instant, monitor: &SyncMonitor) {
        let was_class_idle = now - self.adjustment_time >= CLASS_IDLE_TIME;
        self.adjustment_time = now;
        let (total_latency, sync_count) = monitor
            .read_latencies(&mut self.sync_cursor)
            .fold((Duration::ZERO, 0), |(total, count), latency| (total + latency, count + 1));
        let Some(mean_latency) = total_latency.checked_div(sync_count) else { return };
        self.sync_time = Some(now);

        let baseline = self.baseline.filter(|_| !was_class_idle).unwrap_or(mean_latency);
        let weight = if mean_latency < baseline {
            BASELINE_FALL_WEIGHT
        } else if self.depth <= self.limits.min_depth.max(LOW_DEPTH) {
            BASELINE_RISE_WEIGHT_AT_LOW_DEPTH
        } else {
            BASELINE_RISE_WEIGHT
        };
        self.baseline = Some(baseline.mul_f64(1.0 - weight) + mean_latency.mul_f64(weight));
        let depth = if mean_latency > compute_target_latency(baseline) {
            self.depth * DEPTH_DECREASE_FACTOR
        } else {
            self.depth + DEPTH_INCREMENT
        };
        self.depth = depth.clamp(self.limits.min_depth, self.limits.max_depth);
    }
}

fn compute_target_latency(baseline: Duration) -> Duration {
    baseline.mul_f64(TARGET_RATIO) + TARGET_MARGIN
}
