//! Collects for the controller each use of a fork that has not renewed its lease by itself: one that
//! failed, was abandoned, or is still in progress. Leases run only as far as every node has
//! reported: see `controller/src/lease_clock.rs`.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use forklog_cluster::Cluster;
use forklog_cluster::protocol::{ForkUse, TopicKey, UseReport, UsedForks};
use tokio::sync::mpsc;
use tokio::time::Instant;

/// The slack of a lease covers a request that is shorter than this.
const MIN_REPORTED_DURATION: Duration = Duration::from_secs(1);
const MAX_PENDING_USE_COUNT: usize = 32_768;
/// No stored name is longer.
const MAX_NAME_LENGTH: usize = 512;

fn has_oversized_name(fork_use: &ForkUse) -> bool {
    matches!(&fork_use.forks, UsedForks::One(TopicKey::Name(name)) | UsedForks::OwnedBy(name)
            if name.len() > MAX_NAME_LENGTH)
}

struct TrackedUse {
    fork_use: ForkUse,
    /// The use is reported if it lasts until this time.
    due_time: Instant,
    is_cancelled: AtomicBool,
}

/// The use lasts until this is dropped.
pub struct UseGuard(Arc<TrackedUse>);

impl UseGuard {
    /// Call it once the lease is known to cover the use.
    pub fn cancel_report(&self) {
        self.0.is_cancelled.store(true, Ordering::Relaxed);
    }
}

impl Drop for UseGuard {
    fn drop(&mut self) {
        if Instant::now() < self.0.due_time {
            self.cancel_report();
        }
    }
}

/// Its methods take no lock and wake no task, so any thread can call them.
pub struct UseTracker(mpsc::UnboundedSender<Arc<TrackedUse>>);

impl UseTracker {
    pub fn new() -> (Self, UseReporter) {
        let (sender, receiver) = mpsc::unbounded_channel();
        let (active_uses, pending_uses) = Default::default();
        (Self(sender), UseReporter { receiver, active_uses, pending_uses, clock_ms: 0 })
    }

    fn add_use(&self, fork_use: ForkUse, due_time: Instant) -> UseGuard {
        let tracked = Arc::new(TrackedUse { fork_use, due_time, is_cancelled: false.into() });
        let _ = self.0.send(tracked.clone());
        UseGuard(tracked)
    }

    /// Reports `fork_use` at least once, and for as long as the result is held.
    pub fn record_use(&self, fork_use: ForkUse) -> UseGuard {
        self.add_use(fork_use, Instant::now())
    }

    /// Hold the result during a request that also resolves the fork, in case that it takes long.
    #[must_use]
    pub fn track_request(&self, fork_use: ForkUse) -> UseGuard {
        self.add_use(fork_use, Instant::now() + MIN_REPORTED_DURATION)
    }
}

pub struct UseReporter {
    receiver: mpsc::UnboundedReceiver<Arc<TrackedUse>>,
    active_uses: Vec<Arc<TrackedUse>>,
    /// No acknowledged report has these.
    pending_uses: BTreeSet<ForkUse>,
    /// The time of the lease clock in the last acknowledgement.
    clock_ms: u64,
}

impl UseReporter {
    fn collect_uses(&mut self) {
        let (now, queued_count) = (Instant::now(), self.receiver.len());
        self.active_uses.extend((0..queued_count).map_while(|_| self.receiver.try_recv().ok()));
        self.active_uses.retain(|tracked| {
            if tracked.is_cancelled.load(Ordering::Relaxed) || has_oversized_name(&tracked.fork_use)
            {
                return false;
            }
            if tracked.due_time <= now && self.pending_uses.len() < MAX_PENDING_USE_COUNT {
                self.pending_uses.insert(tracked.fork_use.clone());
            }
            tracked.due_time > now || Arc::strong_count(tracked) > 1
        });
    }

    pub fn create_report(&mut self, cluster: &Cluster) -> UseReport {
        self.collect_uses();
        let (map, view) = (cluster.map.load(), cluster.gossip.get_view());
        let member_ids = map.topology.iter_members().map(|(node_id, _)| node_id);
        UseReport {
            node_id: cluster.config.node_id,
            clock_ms: self.clock_ms,
            uses: self.pending_uses.iter().cloned().collect(),
            absent_node_ids: member_ids.filter(|id| !view.live_nodes.contains_key(id)).collect(),
        }
    }

    /// The controller has accepted the last report when its lease clock was at `clock_ms`.
    pub fn acknowledge_report(&mut self, clock_ms: u64) {
        self.clock_ms = clock_ms;
        self.pending_uses.clear();
    }
}
