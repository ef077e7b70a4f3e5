//! Admits segment I/O so that WAL syncs stay fast: WAL > flush > catch-up > repair > fork.
//!
//! Each class has its own queue and locks, and sees the WAL and the other classes only through
//! atomics. So a descheduled fork thread blocks no other class. The first waiter of a queue does
//! the waiting for it, so there is no dispatcher task, and no timer without a waiter.

mod policy;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::Duration;

use forklog_isolation::{FairQueue, FeedbackLimit, KeyedSemaphore, Pacer};
use tokio::sync::Notify;
use tokio::time::Instant;

use self::policy::{
    ClassLimits, DURATION_WEIGHT, MAX_PAUSE, MAX_QUEUE_LENGTH_PER_PRINCIPAL, READ_CREDIT,
    get_class_limits,
};
pub(crate) use self::policy::{MAX_READ_LENGTH, PACED_FLUSH_PAUSE};
use crate::{ReadClass, SyncMonitor};

/// In order of priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum IoClass {
    Flush,
    CatchUp,
    Repair,
    Fork,
}

/// For whom an operation runs.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Requester {
    Flush,
    Repair,
    Reader(ReadClass),
}

impl Requester {
    pub fn get_class(self) -> IoClass {
        match self {
            Self::Flush => IoClass::Flush,
            Self::Repair => IoClass::Repair,
            Self::Reader(ReadClass::CatchUp) => IoClass::CatchUp,
            Self::Reader(ReadClass::Fork { .. }) => IoClass::Fork,
        }
    }
}

#[derive(Debug)]
pub(crate) struct QueueFull;

struct Pacing {
    depth: FeedbackLimit,
    pacer: Pacer,
    mean_duration: Duration,
}

struct ClassQueue {
    limits: ClassLimits,
    turns: FairQueue,
    pacing: parking_lot::Mutex<Pacing>,
    completion_event: Notify,
    length: AtomicUsize,
    in_flight_count: AtomicUsize,
    /// The latest depth between probes, as the bits of an `f64`.
    depth_bits: AtomicU64,
}

impl ClassQueue {
    fn new(limits: ClassLimits) -> Self {
        let (depth, pacer) = (FeedbackLimit::new(limits.feedback), Pacer::default());
        Self {
            limits,
            turns: FairQueue::new(READ_CREDIT),
            pacing: parking_lot::Mutex::new(Pacing { depth, pacer, mean_duration: Duration::ZERO }),
            completion_event: Notify::new(),
            length: AtomicUsize::new(0),
            in_flight_count: AtomicUsize::new(0),
            depth_bits: limits.idle_depth.to_bits().into(),
        }
    }

    fn try_start_early(&self) -> bool {
        let (now, pacing) = (Instant::now(), &mut *self.pacing.lock());
        let interval = pacing.mean_duration.div_f64(pacing.depth.get_limit()).min(MAX_PAUSE);
        (self.in_flight_count.load(Relaxed) as f64) < self.limits.idle_depth
            && pacing.pacer.reserve_early_start(now, now, interval).is_some()
    }

    fn create_permit(&self, start_time: Instant) -> Permit<'_> {
        self.in_flight_count.fetch_add(1, Relaxed);
        Permit { queue: self, start_time }
    }
}

/// Counts one waiter in a queue's length until it is admitted or cancelled.
struct QueueEntry<'a>(&'a ClassQueue);

impl Drop for QueueEntry<'_> {
    fn drop(&mut self) {
        self.0.length.fetch_sub(1, Relaxed);
    }
}

/// Allows one operation. Drop it when the operation completes.
pub(crate) struct Permit<'a> {
    queue: &'a ClassQueue,
    start_time: Instant,
}

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        {
            let (pacing, duration) = (&mut *self.queue.pacing.lock(), self.start_time.elapsed());
            pacing.depth.record_usage(duration.as_secs_f64());
            let mean_duration = &mut pacing.mean_duration;
            *mean_duration =
                mean_duration.mul_f64(1.0 - DURATION_WEIGHT) + duration.mul_f64(DURATION_WEIGHT);
        }
        self.queue.in_flight_count.fetch_sub(1, Relaxed);
        self.queue.completion_event.notify_one();
    }
}

pub(crate) struct IoScheduler {
    monitor: Arc<SyncMonitor>,
    /// Indexed by [`IoClass`].
    queues: [ClassQueue; 4],
    /// Bounds each principal's queued reads.
    principal_reads: KeyedSemaphore<u64>,
    /// Two reads of each fork are in the fair queue, so a principal's forks take turns.
    fork_heads: KeyedSemaphore<(u64, u64)>,
}

impl IoScheduler {
    pub fn new(monitor: Arc<SyncMonitor>) -> Self {
        Self {
            queues: [IoClass::Flush, IoClass::CatchUp, IoClass::Repair, IoClass::Fork]
                .map(|class| ClassQueue::new(get_class_limits(class, monitor.max_fork_delay))),
            monitor,
            principal_reads: KeyedSemaphore::new(MAX_QUEUE_LENGTH_PER_PRINCIPAL),
            fork_heads: KeyedSemaphore::new(2),
        }
    }

    /// Waits until `requester` may start one small operation. Cancel-safe.
    pub async fn acquire_permit(&self, requester: Requester) -> Result<Permit<'_>, QueueFull> {
        let class = requester.get_class();
        let queue = &self.queues[class as usize];
        let length = queue.length.fetch_add(1, Relaxed);
        let _entry = QueueEntry(queue);
        if length >= queue.limits.max_queue_length {
            return Err(QueueFull);
        }
        let (principal, _permits) = match requester {
            Requester::Reader(ReadClass::Fork { principal, fork_id }) => {
                if queue.turns.try_bypass(principal, 1, || queue.try_start_early()) {
                    return Ok(queue.create_permit(Instant::now()));
                }
                let read = self.principal_reads.try_acquire_permit(principal).ok_or(QueueFull)?;
                let head = self.fork_heads.acquire_permits((principal, fork_id), 1).await;
                (principal, Some((read, head)))
            }
            _ => (0, None),
        };
        let _turn = queue.turns.wait_for_turn(principal, 1).await;
        loop {
            match self.try_start(class) {
                Ok(permit) => return Ok(permit),
                Err(Some(start_time)) => tokio::time::sleep_until(start_time).await,
                Err(None) => queue.completion_event.notified().await,
            }
        }
    }

    /// The error is the time at which to try again, or `None` for after the next completion.
    fn try_start(&self, class: IoClass) -> Result<Permit<'_>, Option<Instant>> {
        let (now, queue) = (Instant::now(), &self.queues[class as usize]);
        let pacing = &mut *queue.pacing.lock();
        let depth = self.compute_depth(class, &mut pacing.depth, now);
        if depth == 0.0 {
            return Err(self.monitor.latencies.schedule.find_probe_end(now).or(Some(now)));
        }
        let is_full = queue.in_flight_count.load(Relaxed) as f64 >= depth;
        let start_time = pacing.pacer.get_next_start_time();
        if is_full || now < start_time {
            return Err((!is_full).then_some(start_time));
        }
        // From a depth of 2, the bound in flight is fine enough by itself.
        if depth < 2.0 {
            let interval = pacing.mean_duration.div_f64(depth).min(MAX_PAUSE);
            pacing.pacer.record_start(now, interval, &self.monitor.latencies.schedule);
        }
        Ok(queue.create_permit(now))
    }

    fn compute_depth(&self, class: IoClass, feedback: &mut FeedbackLimit, now: Instant) -> f64 {
        let (monitor, queue) = (&self.monitor, &self.queues[class as usize]);
        let min_depth = queue.limits.feedback.min_limit;
        let (mut depth, mut reported_depth) = (queue.limits.idle_depth, queue.limits.idle_depth);
        if monitor.production.is_active(now) {
            depth = feedback.compute_limit(now, &monitor.latencies);
            reported_depth = feedback.get_limit();
            depth = match class {
                // It is production's own work, and so part of the baseline.
                IoClass::Flush => reported_depth,
                // Their guaranteed depths also hold during a probe.
                IoClass::CatchUp | IoClass::Repair => depth.max(min_depth),
                IoClass::Fork => depth,
            };
        }
        queue.depth_bits.store(reported_depth.to_bits(), Relaxed);
        let higher_queues = &self.queues[..class as usize];
        if higher_queues.iter().any(|queue| queue.in_flight_count.load(Relaxed) > 0) {
            depth.min(min_depth.max(depth.min(2.0) / 2.0))
        } else {
            depth
        }
    }

    pub fn get_queue_length(&self, class: IoClass) -> usize {
        self.queues[class as usize].length.load(Relaxed)
    }

    pub fn get_depth(&self, class: IoClass) -> f64 {
        f64::from_bits(self.queues[class as usize].depth_bits.load(Relaxed))
    }
}
