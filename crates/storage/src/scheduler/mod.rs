//! Admits segment I/O so that WAL syncs stay fast: WAL > flush > catch-up > repair > fork.
//!
//! Each class has its own queue and locks, and sees the WAL and the other classes only through
//! atomics. So a descheduled fork thread blocks no other class. The first waiter of a queue does
//! the waiting for it, so there is no dispatcher task, and no timer without a waiter.

mod fairness;
mod policy;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};

use tokio::sync::Notify;
use tokio::time::Instant;

use self::fairness::FairQueue;
use self::policy::{DepthController, MAX_PAUSE, TIMER_SLACK, get_class_limits};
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
    controller: DepthController,
    next_start_time: Instant,
}

struct ClassQueue {
    /// Held by the first waiter. It is FIFO.
    head: tokio::sync::Mutex<()>,
    pacing: parking_lot::Mutex<Pacing>,
    completion_event: Notify,
    length: AtomicUsize,
    in_flight_count: AtomicUsize,
    /// The latest depth, as the bits of an `f64`.
    depth_bits: AtomicU64,
}

impl ClassQueue {
    fn new(class: IoClass, monitor: &SyncMonitor) -> Self {
        let now = Instant::now();
        let mut controller = DepthController::new(get_class_limits(class));
        Self {
            depth_bits: controller.compute_depth(now, monitor, false).to_bits().into(),
            head: tokio::sync::Mutex::default(),
            pacing: parking_lot::Mutex::new(Pacing { controller, next_start_time: now }),
            completion_event: Notify::new(),
            length: AtomicUsize::new(0),
            in_flight_count: AtomicUsize::new(0),
        }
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
    depth: f64,
}

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        if self.depth < 1.0 {
            let duration = self.start_time.elapsed();
            let interval = duration.div_f64(self.depth).min(duration + MAX_PAUSE);
            let mut pacing = self.queue.pacing.lock();
            let lateness = (self.start_time - pacing.next_start_time).min(TIMER_SLACK);
            pacing.next_start_time = self.start_time + interval - lateness;
        }
        self.queue.in_flight_count.fetch_sub(1, Relaxed);
        self.queue.completion_event.notify_one();
    }
}

pub(crate) struct IoScheduler {
    monitor: Arc<SyncMonitor>,
    /// Indexed by [`IoClass`].
    queues: [ClassQueue; 4],
    fork_turns: FairQueue,
}

impl IoScheduler {
    pub fn new(monitor: Arc<SyncMonitor>) -> Self {
        let queues = [IoClass::Flush, IoClass::CatchUp, IoClass::Repair, IoClass::Fork]
            .map(|class| ClassQueue::new(class, &monitor));
        Self { monitor, queues, fork_turns: FairQueue::default() }
    }

    /// Waits until `requester` may start one small operation. Cancel-safe.
    pub async fn acquire_permit(&self, requester: Requester) -> Result<Permit<'_>, QueueFull> {
        let class = requester.get_class();
        let (higher_queues, queue) = (&self.queues[..class as usize], &self.queues[class as usize]);
        let length = queue.length.fetch_add(1, Relaxed);
        let _entry = QueueEntry(queue);
        if length >= get_class_limits(class).max_queue_length {
            return Err(QueueFull);
        }
        let _turn = match requester {
            Requester::Reader(ReadClass::Fork { principal, fork_id }) => {
                Some(self.fork_turns.wait_for_turn(principal, fork_id).await?)
            }
            _ => None,
        };
        let _head = queue.head.lock().await;
        loop {
            let now = Instant::now();
            let is_higher_class_active =
                higher_queues.iter().any(|queue| queue.in_flight_count.load(Relaxed) > 0);
            // Read before `next_start_time`, which a permit sets before it leaves the count.
            let in_flight_count = queue.in_flight_count.load(Relaxed);
            let (depth, next_start_time) = {
                let Pacing { controller, next_start_time } = &mut *queue.pacing.lock();
                let depth = controller.compute_depth(now, &self.monitor, is_higher_class_active);
                (depth, *next_start_time)
            };
            queue.depth_bits.store(depth.to_bits(), Relaxed);
            if in_flight_count >= (depth as usize).max(1) {
                queue.completion_event.notified().await;
            } else if now < next_start_time {
                tokio::time::sleep_until(next_start_time).await;
            } else {
                queue.in_flight_count.fetch_add(1, Relaxed);
                return Ok(Permit { queue, start_time: now, depth });
            }
        }
    }

    pub fn get_queue_length(&self, class: IoClass) -> usize {
        self.queues[class as usize].length.load(Relaxed)
    }

    pub fn get_depth(&self, class: IoClass) -> f64 {
        f64::from_bits(self.queues[class as usize].depth_bits.load(Relaxed))
    }
}
