//! How much disk I/O each class may have in flight. All tuning values of the scheduler are here.
//!
//! The unit is depth: the mean number of operations in flight. A depth below 1 is one operation
//! followed by a pause. See `journal/decisions/isolation-control.md`.

use std::time::Duration;

use forklog_isolation::FeedbackOptions;

use super::IoClass;

/// Longer reads are split. It holds a whole block and its alignment.
pub(crate) const MAX_READ_LENGTH: usize = 160 << 10;
/// A shard's replicas all write its segment at once. Unpaced, they take the whole device for about
/// 10 ms, and every sync waits. See `journal/measurements/tail-latency.md`.
pub(crate) const PACED_FLUSH_PAUSE: Duration = Duration::from_millis(6);
/// Bounds the pause after one operation, whose measured duration includes any descheduling.
pub(super) const MAX_PAUSE: Duration = Duration::from_millis(100);
pub(super) const MAX_QUEUE_LENGTH_PER_PRINCIPAL: u32 = 1024;
/// A first read takes a segment's root, an index group and a block.
pub(super) const READ_CREDIT: u64 = 6;
/// The weight of each operation in the mean duration.
pub(super) const DURATION_WEIGHT: f64 = 1.0 / 8.0;

#[derive(Clone, Copy)]
pub(super) struct ClassLimits {
    pub max_queue_length: usize,
    /// Applies while production is active.
    pub feedback: FeedbackOptions,
    /// Applies while production is idle.
    pub idle_depth: f64,
}

/// An append waits for one and a half syncs on average, so forks may add two thirds of
/// `max_fork_delay` to one. A higher class has a larger margin, so it grows while a lower one shrinks.
pub(super) fn get_class_limits(class: IoClass, max_fork_delay: Duration) -> ClassLimits {
    let (max_queue_length, [min_limit, initial_limit, max_limit, idle_depth], margin_share) =
        match class {
            // Each segment write has one operation at a time, so its callers bound the queue.
            IoClass::Flush => (usize::MAX, [2.0, 2.0, 4.0, 8.0], 2.0),
            IoClass::CatchUp => (4096, [1.0, 1.0, 8.0, 16.0], 1.0),
            IoClass::Repair => (1024, [0.25, 0.5, 4.0, 4.0], 0.83),
            IoClass::Fork => (4096, [1.0 / 64.0, 1.0, 8.0, 16.0], 0.67),
        };
    let margin = max_fork_delay.mul_f64(margin_share);
    let feedback = FeedbackOptions { min_limit, initial_limit, max_limit, margin };
    ClassLimits { max_queue_length, feedback, idle_depth }
}
