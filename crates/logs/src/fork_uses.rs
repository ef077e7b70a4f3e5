//! Collects for the controller each use of a fork that has not renewed its lease by itself: one that
//! failed, was abandoned, or is still in progress. Leases wait a bounded time for each node's
//! report: see `controller/src/lease_clock.rs`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use forklog_cluster::Cluster;
use forklog_cluster::protocol::{ConfirmCleanStop, ForkUse, TopicKey, UseReport, UsedForks};
use forklog_core::catalog::ForkScope;
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, timeout};

/// The slack of a lease covers a request that is shorter than this.
const MIN_REPORTED_DURATION: Duration = Duration::from_secs(1);
const MAX_PENDING_USE_COUNT: usize = 32_768;
/// In a full report, a scope with more uses than this is reported as a whole.
const MAX_SCOPE_USE_COUNT: usize = 1024;
/// A request that uses at most this many forks is always reported exactly.
const MAX_UNCOUNTED_USE_COUNT: usize = 8;
/// It covers the interval between two reports.
const FINAL_REPORT_TIMEOUT: Duration = Duration::from_secs(1);
/// No stored name is longer.
const MAX_NAME_LENGTH: usize = 512;

fn has_oversized_name(fork_use: &ForkUse) -> bool {
    matches!(&fork_use.forks, UsedForks::One(TopicKey::Name(name))
            | UsedForks::ParentOf(TopicKey::Name(name))
            | UsedForks::OwnedBy(name)
            if name.len() > MAX_NAME_LENGTH)
}

fn create_use_of_scope(scope: ForkScope) -> ForkUse {
    let forks = match &scope {
        ForkScope::All => UsedForks::All,
        ForkScope::User(user) => UsedForks::OwnedBy(user.name.clone()),
        ForkScope::Branch(_) => UsedForks::OwnedBy(String::new()),
    };
    ForkUse { forks, scope }
}

/// At most [`MAX_PENDING_USE_COUNT`] uses, which cover every use that was inserted.
#[derive(Default)]
struct PendingUses {
    uses: BTreeSet<ForkUse>,
    /// `uses` covers all forks of these scopes.
    merged_scopes: BTreeSet<ForkScope>,
}

impl PendingUses {
    fn insert_use(&mut self, fork_use: &ForkUse) {
        if !self.merged_scopes.contains(&fork_use.scope) {
            self.uses.insert(fork_use.clone());
        }
        if self.uses.len() > MAX_PENDING_USE_COUNT {
            self.merge_largest_scopes();
        }
    }

    /// Replaces the uses of each large scope with one. If that frees less than half of the report,
    /// it replaces all uses.
    fn merge_largest_scopes(&mut self) {
        let mut use_counts = BTreeMap::<&ForkScope, usize>::new();
        self.uses.iter().for_each(|item| *use_counts.entry(&item.scope).or_default() += 1);
        use_counts.retain(|_, count| *count > MAX_SCOPE_USE_COUNT);
        self.merged_scopes.extend(use_counts.into_keys().cloned());
        self.uses.retain(|item| !self.merged_scopes.contains(&item.scope));
        if self.uses.len() + self.merged_scopes.len() > MAX_PENDING_USE_COUNT / 2 {
            (self.uses, self.merged_scopes) = (BTreeSet::new(), [ForkScope::All].into());
        }
        self.uses.extend(self.merged_scopes.iter().cloned().map(create_use_of_scope));
    }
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

/// Recording a use takes no lock and wakes no task, so any thread can do it.
pub struct UseTracker {
    sender: mpsc::UnboundedSender<Arc<TrackedUse>>,
    /// When the last acknowledged report was created.
    reported_time: watch::Receiver<Instant>,
    /// What [`Self::record_uses`] has queued since the last report.
    bulk_use_count: Arc<AtomicUsize>,
}

impl UseTracker {
    pub fn new() -> (Self, UseReporter) {
        let (sender, receiver) = mpsc::unbounded_channel();
        let (active_uses, pending_uses) = Default::default();
        let bulk_use_count = Arc::<AtomicUsize>::default();
        let report_time = Instant::now();
        let reported_time = watch::Sender::new(report_time);
        let tracker = Self {
            sender,
            bulk_use_count: bulk_use_count.clone(),
            reported_time: reported_time.subscribe(),
        };
        let reporter = UseReporter {
            receiver,
            bulk_use_count,
            active_uses,
            pending_uses,
            clock_ms: 0,
            report_time,
            reported_time,
        };
        (tracker, reporter)
    }

    fn add_use(&self, fork_use: ForkUse, due_time: Instant) -> UseGuard {
        let tracked = Arc::new(TrackedUse { fork_use, due_time, is_cancelled: false.into() });
        let _ = self.sender.send(tracked.clone());
        UseGuard(tracked)
    }

    /// Reports `fork_use` at least once, and for as long as the result is held.
    pub fn record_use(&self, fork_use: ForkUse) -> UseGuard {
        self.add_use(fork_use, Instant::now())
    }

    /// Reports `uses`, which all have `scope`, or the whole scope if they would overfill the next report.
    pub fn record_uses(&self, scope: ForkScope, uses: impl Iterator<Item = ForkUse>) {
        let count = uses.size_hint().1.unwrap_or(usize::MAX);
        let add_count = |total: usize| {
            Some(total.saturating_add(count)).filter(|&total| total <= MAX_PENDING_USE_COUNT)
        };
        let order = Ordering::Relaxed;
        if count <= MAX_UNCOUNTED_USE_COUNT
            || self.bulk_use_count.fetch_update(order, order, add_count).is_ok()
        {
            uses.for_each(|fork_use| drop(self.record_use(fork_use)));
        } else {
            self.record_use(create_use_of_scope(scope));
        }
    }

    /// Hold the result during a request that also resolves the fork, in case that it takes long.
    #[must_use]
    pub fn track_request(&self, fork_use: ForkUse) -> UseGuard {
        self.add_use(fork_use, Instant::now() + MIN_REPORTED_DURATION)
    }

    /// Call it just before the process exits. Unless it succeeds, the node's next start extends all leases.
    pub async fn report_final_uses(&self, cluster: &Cluster) {
        let (node_id, start_time) = (cluster.config.node_id, Instant::now());
        let leader = cluster.gossip.get_view().controller_leader;
        if leader.is_none_or(|leader| leader == node_id) {
            return;
        }
        let confirm_stop = async {
            self.reported_time.clone().wait_for(|time| *time >= start_time).await.map(drop).ok()?;
            cluster.query_catalog(ConfirmCleanStop { node_id }).await.ok()
        };
        let _ = timeout(FINAL_REPORT_TIMEOUT, confirm_stop).await;
    }
}

pub struct UseReporter {
    receiver: mpsc::UnboundedReceiver<Arc<TrackedUse>>,
    bulk_use_count: Arc<AtomicUsize>,
    active_uses: Vec<Arc<TrackedUse>>,
    /// No acknowledged report has these.
    pending_uses: PendingUses,
    /// The time of the lease clock in the last acknowledgement.
    clock_ms: u64,
    /// When the last report was created.
    report_time: Instant,
    reported_time: watch::Sender<Instant>,
}

impl UseReporter {
    fn collect_uses(&mut self) {
        self.bulk_use_count.store(0, Ordering::Relaxed);
        let (now, queued_count) = (Instant::now(), self.receiver.len());
        self.active_uses.extend((0..queued_count).map_while(|_| self.receiver.try_recv().ok()));
        self.active_uses.retain(|tracked| {
            if tracked.is_cancelled.load(Ordering::Relaxed) || has_oversized_name(&tracked.fork_use)
            {
                return false;
            }
            if tracked.due_time <= now {
                self.pending_uses.insert_use(&tracked.fork_use);
            }
            tracked.due_time > now || Arc::strong_count(tracked) > 1
        });
    }

    pub fn create_report(&mut self, cluster: &Cluster) -> UseReport {
        self.report_time = Instant::now();
        self.collect_uses();
        UseReport {
            node_id: cluster.config.node_id,
            clock_ms: self.clock_ms,
            uses: self.pending_uses.uses.iter().cloned().collect(),
            absent_node_ids: Vec::new(),
        }
    }

    /// The controller has accepted the last report when its lease clock was at `clock_ms`.
    pub fn acknowledge_report(&mut self, clock_ms: u64) {
        self.clock_ms = clock_ms;
        self.pending_uses = PendingUses::default();
        self.reported_time.send_replace(self.report_time);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_use(fork_id: usize, branch_id: usize) -> ForkUse {
        ForkUse { scope: ForkScope::Branch(branch_id as u64), ..ForkUse::from_id(fork_id as u64) }
    }

    #[test]
    fn overflow_merges_only_the_scope_that_caused_it() {
        let mut pending = PendingUses::default();
        pending.insert_use(&create_use(0, 1));
        (0..3 * MAX_PENDING_USE_COUNT).for_each(|id| pending.insert_use(&create_use(id, 2)));
        pending.insert_use(&create_use(1, 1));
        let merged_use = create_use_of_scope(ForkScope::Branch(2));
        assert!(pending.uses == [create_use(0, 1), create_use(1, 1), merged_use].into());
    }

    #[test]
    fn wide_requests_queue_at_most_one_report_of_uses() {
        let (tracker, mut reporter) = UseTracker::new();
        let record_uses = |count, branch_id| {
            let uses = (0..count).map(|id| create_use(id, branch_id));
            tracker.record_uses(ForkScope::Branch(branch_id as u64), uses);
        };
        (0..100).for_each(|_| record_uses(1024, 1));
        record_uses(1, 2);
        assert_eq!(reporter.receiver.len(), MAX_PENDING_USE_COUNT + (100 - 32) + 1);
        reporter.collect_uses();
        assert!(reporter.pending_uses.uses.contains(&create_use_of_scope(ForkScope::Branch(1))));
        assert!(reporter.pending_uses.uses.contains(&create_use(0, 2)));
        record_uses(1024, 1);
        assert_eq!(reporter.receiver.len(), 1024);
    }

    #[test]
    fn overflow_by_many_scopes_uses_all_forks() {
        let mut pending = PendingUses::default();
        (0..3 * MAX_PENDING_USE_COUNT).for_each(|id| pending.insert_use(&create_use(id, id)));
        assert!(pending.uses.len() <= MAX_PENDING_USE_COUNT);
        assert!(pending.uses.contains(&create_use_of_scope(ForkScope::All)));
    }
}
