//! Paces all of a node's fork work by its effect on the tail latency of production's appends, and by
//! the capacity of the node's link. See `journal/decisions/tail-control.md`.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use forklog_api::AdminRequest;
use forklog_env::BulkTraffic;
use forklog_isolation::{
    FairQueue, FeedbackLimit, FeedbackOptions, IDLE_UTILIZATION, LatencyMonitor, LinkLimit, Pacer,
    ProbeSchedule,
};
use forklog_storage::SyncMonitor;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

/// The unit of cost is one byte that is sent to a client. Rates are in cost a second.
const MIN_RATE: f64 = 16e6;
const INITIAL_RATE: f64 = 240e6;
const MAX_RATE: f64 = 12.5e9;
/// 18 MB of appends a second. Their segments are written later, also during probes, so a flood would
/// raise the baseline that limits it. See `journal/measurements/agents-on-one-host.md`.
const MAX_APPEND_RATE: f64 = 360e6;
/// Covers a fork's creation and its first response.
const CREDIT: u64 = 512 << 10;
const REQUEST_COST: usize = 16 << 10;
/// Quorum rounds in every shard, and a commit of the controller.
const CATALOG_CHANGE_COST: usize = 128 << 10;
/// Three replicas each receive a byte, and write it twice, once in production's group commit.
const APPENDED_BYTE_COST: usize = 20;
/// A replay sends about this many bytes in a microsecond of CPU time.
const MICROSECOND_COST: usize = 256;
/// At the initial limit, fork work gets about a quarter of the replication thread.
const REPLICATION_MICROSECOND_COST: usize = 4 * MICROSECOND_COST;
/// Describing a partition or finding its fork point.
const PARTITION_COST: usize = MICROSECOND_COST;
/// At a low limit, one large append must not make all other fork requests time out.
const MAX_PAUSE: Duration = Duration::from_secs(1);
/// A measured duration includes any time for which the thread was preempted.
const MAX_CHARGED_COST: u64 = 8 << 20;
/// Principals whose keys collide can pay each other's charges.
const CHARGE_SLOT_COUNT: usize = 4096;

#[derive(Clone, Copy)]
pub enum ForkWork {
    Request,
    CatalogChange,
    Append { byte_count: usize },
    Response { byte_count: usize },
    Partitions { count: usize },
    Computation { duration: Duration },
    ReplicationCall { duration: Duration },
}

impl ForkWork {
    /// The cost that is known at admission. Records and partitions are charged as they are processed.
    /// The match has no wildcard, so that a new request does not compile without a cost.
    pub fn from_admin_request(request: &AdminRequest) -> Self {
        use AdminRequest::*;
        match request {
            CreateFork(_)
            | PromoteFork(_)
            | DropFork { .. }
            | DropForkTree { .. }
            | RenewFork { .. }
            | ShareFork { .. }
            | AcceptFork { .. }
            | CreateBranch(_)
            | RenewBranch { .. }
            | DropBranch { .. }
            | CreateUser { .. }
            | AlterUser { .. }
            | ResetPassword { .. }
            | DropUser { .. }
            | InitCluster
            | ClaimObjects
            | ConfirmDisks
            | MoveStore { .. }
            | DrainNode { .. }
            | ResumeNode { .. }
            | RemoveNode { .. }
            | SplitShard { .. }
            | RecoverCluster { .. } => Self::CatalogChange,
            // These ask every shard, or walk many forks on the controller's thread.
            DescribeTopic { .. }
            | DescribePartitions { .. }
            | DescribeFork { .. }
            | DiffContent(_)
            | QueryRecords(_)
            | DiffFork(_)
            | SearchRecords(_)
            | GetForkUsage { .. }
            | GetGroupLag { .. }
            | ListForks { .. }
            | ListBranches { .. }
            | ListAuditEvents { .. } => Self::CatalogChange,
            ClusterStatus
            | ListTopics { .. }
            | DescribeAppendConfigs { .. }
            | GetThroughput { .. }
            | GetTraffic { .. }
            | ReadRecords(_)
            | WaitForRecords { .. }
            | AppendRecords(_)
            | AppendKeyedRecords(_)
            | DescribeBranch { .. }
            | ListUsers
            | DescribeUser { .. } => Self::Request,
        }
    }

    /// The bytes that the node sends for it.
    fn count_link_bytes(self) -> u64 {
        match self {
            Self::Response { byte_count } => byte_count as u64,
            // To two followers.
            Self::Append { byte_count } => 2 * byte_count as u64,
            _ => 0,
        }
    }

    /// The shortest share of the pacer's time that it takes, whatever the limit is.
    fn get_min_interval(self) -> Duration {
        match self {
            Self::Append { byte_count } => {
                compute_interval((byte_count * APPENDED_BYTE_COST) as u64, MAX_APPEND_RATE)
            }
            _ => Duration::ZERO,
        }
    }

    fn get_cost(self) -> u64 {
        let cost = match self {
            Self::Request => REQUEST_COST,
            Self::CatalogChange => CATALOG_CHANGE_COST,
            Self::Append { byte_count } => REQUEST_COST + byte_count * APPENDED_BYTE_COST,
            Self::Response { byte_count } => byte_count,
            Self::Partitions { count } => count * PARTITION_COST,
            Self::Computation { duration } => duration.as_micros() as usize * MICROSECOND_COST,
            Self::ReplicationCall { duration } => {
                duration.as_micros() as usize * REPLICATION_MICROSECOND_COST
            }
        };
        cost as u64
    }
}

fn compute_interval(cost: u64, rate: f64) -> Duration {
    Duration::from_secs_f64(cost as f64 / rate).min(MAX_PAUSE)
}

struct Pacing {
    rate: FeedbackLimit,
    link: LinkLimit,
    pacer: Pacer,
}

pub struct WorkPacer {
    pace_traffic: Box<dyn Fn(f64) -> BulkTraffic + Send + Sync>,
    sync_monitor: Arc<SyncMonitor>,
    append_latencies: LatencyMonitor,
    turns: FairQueue,
    pacing: Mutex<Pacing>,
    /// The unpaid cost of each principal, indexed by its key.
    charges: Box<[AtomicU64]>,
    rate: AtomicU64,
    link_rate: AtomicU64,
    delay_us: AtomicU64,
    admitted_cost: AtomicU64,
}

impl WorkPacer {
    pub fn new(
        sync_monitor: Arc<SyncMonitor>,
        schedule: ProbeSchedule,
        pace_traffic: impl Fn(f64) -> BulkTraffic + Send + Sync + 'static,
    ) -> Self {
        let options = FeedbackOptions {
            min_limit: MIN_RATE,
            initial_limit: INITIAL_RATE,
            max_limit: MAX_RATE,
            margin: sync_monitor.max_fork_delay,
        };
        Self {
            pace_traffic: Box::new(pace_traffic),
            sync_monitor,
            append_latencies: LatencyMonitor::new(schedule),
            turns: FairQueue::new(CREDIT),
            charges: (0..CHARGE_SLOT_COUNT).map(|_| AtomicU64::new(0)).collect(),
            rate: AtomicU64::new(INITIAL_RATE as u64),
            link_rate: AtomicU64::new(MAX_RATE as u64),
            delay_us: AtomicU64::new(0),
            admitted_cost: AtomicU64::new(0),
            pacing: Mutex::new(Pacing {
                rate: FeedbackLimit::new(options),
                link: LinkLimit::default(),
                pacer: Pacer::default(),
            }),
        }
    }

    /// Takes no lock.
    pub fn record_production_activity(&self) {
        self.sync_monitor.production.record_activity(Instant::now());
    }

    /// Takes no lock.
    pub fn record_production_append(&self, start_time: Instant, latency: Duration) {
        self.sync_monitor.production.record_activity(start_time + latency);
        self.append_latencies.record_latency(start_time, latency);
    }

    /// Otherwise work is admitted at once.
    pub fn is_pacing(&self) -> bool {
        self.sync_monitor.production.is_active(Instant::now())
    }

    /// The latest limit in sent bytes a second. Takes no lock.
    pub fn get_link_rate(&self) -> u64 {
        self.link_rate.load(Ordering::Relaxed)
    }

    /// The latest limit in cost a second. Takes no lock.
    pub fn get_rate(&self) -> u64 {
        self.rate.load(Ordering::Relaxed)
    }

    /// The total time for which work has waited for the limit. Takes no lock.
    pub fn get_delay_us(&self) -> u64 {
        self.delay_us.load(Ordering::Relaxed)
    }

    /// The total cost of the work that has asked for admission. Takes no lock.
    pub fn get_admitted_cost(&self) -> u64 {
        self.admitted_cost.load(Ordering::Relaxed)
    }

    fn get_charges(&self, principal_key: u64) -> &AtomicU64 {
        &self.charges[principal_key as usize % CHARGE_SLOT_COUNT]
    }

    /// For work whose size is unknown at admission. The principal's next work that has no credit
    /// pays for it, so an occasional large request is not delayed. Takes no lock.
    pub fn charge_work(&self, principal_key: u64, work: ForkWork) {
        if self.sync_monitor.production.is_active(Instant::now()) {
            self.get_charges(principal_key).fetch_add(work.get_cost(), Ordering::Relaxed);
        }
    }

    /// Waits until the principal may do `work`. Cancel-safe. Call it on the fork pool.
    pub async fn admit_work(&self, principal_key: u64, work: ForkWork) {
        let (cost, link_bytes) = (work.get_cost(), work.count_link_bytes());
        self.admitted_cost.fetch_add(cost, Ordering::Relaxed);
        if !self.sync_monitor.production.is_active(Instant::now()) {
            return;
        }
        let mut early_start_time = None;
        let try_start_early = || {
            let (now, Pacing { rate, link, pacer }) = (Instant::now(), &mut *self.pacing.lock());
            let interval = compute_interval(cost, rate.get_limit())
                .max(compute_interval(link_bytes, link.get_limit(now)))
                .max(work.get_min_interval());
            // The pause after a large append can be much longer than the wait for an early start.
            early_start_time =
                pacer.reserve_early_start(now, pacer.get_next_start_time(), interval);
            if early_start_time.is_some() {
                link.record_bytes(now, link_bytes, &self.pace_traffic);
            }
            early_start_time.is_some()
        };
        if self.turns.try_bypass(principal_key, cost, try_start_early) {
            if let Some(start_time) = early_start_time.filter(|&time| time > Instant::now()) {
                sleep_until(start_time).await;
            }
            return;
        }
        let charged_cost = self.get_charges(principal_key).swap(0, Ordering::Relaxed);
        let cost = cost + charged_cost.min(MAX_CHARGED_COST);
        let _turn = self.turns.wait_for_turn(principal_key, cost).await;
        while let Some(start_time) = self.try_start(cost, work) {
            self.delay_us
                .fetch_add((start_time - Instant::now()).as_micros() as u64, Ordering::Relaxed);
            sleep_until(start_time).await;
        }
    }

    /// Returns the time at which to try again, if the work cannot start.
    fn try_start(&self, cost: u64, work: ForkWork) -> Option<Instant> {
        let link_bytes = work.count_link_bytes();
        let (now, Pacing { rate, link, pacer }) = (Instant::now(), &mut *self.pacing.lock());
        if now < pacer.get_next_start_time() {
            return Some(pacer.get_next_start_time());
        }
        let limit = match self.append_latencies.schedule.find_probe_end(now) {
            None => rate.compute_limit(now, &self.append_latencies),
            // A pause would fail requests that share a connection with production.
            Some(_) if rate.is_nearly_idle() => rate.get_limit() * IDLE_UTILIZATION,
            probe_end => return probe_end,
        };
        let interval = compute_interval(cost, limit).max(work.get_min_interval());
        self.rate.store(rate.get_limit() as u64, Ordering::Relaxed);
        rate.record_usage(cost as f64);
        link.record_bytes(now, link_bytes, &self.pace_traffic);
        let link_rate = link.get_limit(now).min(MAX_RATE);
        self.link_rate.store(link_rate as u64, Ordering::Relaxed);
        let interval = interval.max(compute_interval(link_bytes, link_rate));
        pacer.record_start(now, interval, &self.append_latencies.schedule);
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn periodic_small_requests_do_not_wait_for_large_appends() {
        forklog_simenv::run_test(1, async |_| {
            let pacer =
                WorkPacer::new(Arc::default(), ProbeSchedule::new(500), |_| BulkTraffic::default());
            let append_batches = async |principal_key| loop {
                pacer.record_production_activity();
                pacer.admit_work(principal_key, ForkWork::Append { byte_count: 12 << 20 }).await;
            };
            let send_small_requests = async {
                let mut max_delay = Duration::ZERO;
                for _ in 0..20 {
                    tokio::time::sleep(Duration::from_millis(500)).await;
                    let start_time = Instant::now();
                    pacer.admit_work(0, ForkWork::CatalogChange).await;
                    pacer.admit_work(0, ForkWork::Append { byte_count: 100 }).await;
                    max_delay = max_delay.max(start_time.elapsed());
                }
                max_delay
            };
            tokio::select! {
                biased;
                _ = append_batches(1) => {}
                _ = append_batches(2) => {}
                _ = append_batches(3) => {}
                max_delay = send_small_requests => assert_eq!(max_delay, Duration::ZERO),
            }
        });
    }

    #[test]
    fn appends_stay_limited_while_production_shows_no_delay() {
        forklog_simenv::run_test(1, async |_| {
            let pacer =
                WorkPacer::new(Arc::default(), ProbeSchedule::new(500), |_| BulkTraffic::default());
            let record_fast_appends = async {
                for _ in 0..5000 {
                    pacer.record_production_append(Instant::now(), Duration::from_millis(1));
                    tokio::time::sleep(Duration::from_millis(1)).await;
                }
            };
            let mut appended_bytes = 0;
            let append_batches = async {
                loop {
                    pacer.admit_work(1, ForkWork::Append { byte_count: 100_000 }).await;
                    appended_bytes += 100_000;
                }
            };
            tokio::select! {
                biased;
                () = record_fast_appends => {}
                _ = append_batches => {}
            }
            assert!((60_000_000..=91_000_000).contains(&appended_bytes), "{appended_bytes}");
        });
    }

    #[test]
    fn charge_delays_work_only_after_the_credit_is_used() {
        forklog_simenv::run_test(1, async |_| {
            let pacer =
                WorkPacer::new(Arc::default(), ProbeSchedule::new(500), |_| BulkTraffic::default());
            pacer.record_production_activity();
            pacer.charge_work(1, ForkWork::Computation { duration: Duration::from_secs(60) });
            let start_time = Instant::now();
            for _ in 0..CREDIT / REQUEST_COST as u64 {
                pacer.admit_work(1, ForkWork::Request).await;
            }
            assert_eq!(start_time.elapsed(), Duration::ZERO);
            for _ in 0..3 {
                pacer.admit_work(1, ForkWork::Request).await;
            }
            let expected_delay = compute_interval(MAX_CHARGED_COST, INITIAL_RATE);
            let delay = start_time.elapsed();
            assert!((expected_delay..expected_delay * 5 / 4).contains(&delay), "{delay:?}");
        });
    }
}
