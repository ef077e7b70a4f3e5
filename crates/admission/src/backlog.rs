//! Refuses new forks while the nodes that would serve them have a long backlog. Any node can
//! create a fork, so all nodes exchange their backlogs through the controller's leader.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use arc_swap::ArcSwap;
use forklog_cluster::protocol::{ExchangeBacklogs, ReplayBacklog};
use forklog_cluster::{Cluster, RequestError, Result, TrafficClass};
use forklog_core::NodeId;
use forklog_isolation::{QueueSample, ReplayQueue};
use forklog_kafka::protocol::ResponseError;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use tokio::time::{Instant, sleep, timeout};

use crate::rate_limiter::RateLimiter;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// While no node is known to have a backlog, one of this many samples is exchanged.
const IDLE_SAMPLE_COUNT: u64 = 10;
const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(2);
/// Without a newer exchange, backlogs refuse forks for this long.
const MAX_BACKLOG_AGE: Duration = MAX_DRAIN_TIME;
/// A backlog is long if it has more replays than this and than the node's limit of turns, and takes
/// more than [`MAX_DRAIN_TIME`]. It must keep the node busy until the next forks start to read.
const MAX_SHORT_BACKLOG: usize = 8;
/// Half of the time after which fork work fails.
const MAX_DRAIN_TIME: Duration = Duration::from_secs(4);
/// An append or a response that waits this long shows a backlog that the node cannot serve.
const MIN_LONG_WAIT: Duration = Duration::from_millis(500);
/// Also the time constant of the rate of admissions.
const RECOVERY_DURATION: Duration = Duration::from_secs(10);

/// A few principals with many replays do not keep the others from creating forks.
fn assess_backlog(
    QueueSample { turn_limit, drain_time, waiter_counts }: QueueSample,
) -> ReplayBacklog {
    let max_count =
        if drain_time > MAX_DRAIN_TIME { turn_limit.max(MAX_SHORT_BACKLOG) } else { usize::MAX };
    let replay_count = waiter_counts.values().sum::<usize>();
    let refuses_all = waiter_counts.len() > max_count;
    let refuses_some = replay_count > max_count && !refuses_all;
    let refused = waiter_counts.into_iter().filter(|&(_, count)| refuses_some && count > 1);
    ReplayBacklog {
        replay_count: replay_count as u64,
        refuses_all,
        refused_principal_keys: refused.map(|(key, _)| key).collect(),
    }
}

/// A fork adds to a backlog only seconds after its creation, for example when it appends after a replay.
/// So after a long backlog, forks are admitted at twice the recent rate at most.
#[derive(Default)]
struct Recovery {
    /// Each node's last long backlog, and its time.
    long_backlogs: BTreeMap<NodeId, (ReplayBacklog, Instant)>,
    forks_per_second: f64,
    update_time: Option<Instant>,
    /// Of the last exchange that succeeded.
    exchange_time: Option<Instant>,
}

impl Recovery {
    /// Returns the limit in forks a second.
    fn update_limit(
        &mut self,
        backlogs: &BTreeMap<NodeId, ReplayBacklog>,
        admitted_count: u64,
    ) -> u64 {
        let now = Instant::now();
        let long = backlogs.iter().filter(|(_, backlog)| {
            backlog.refuses_all || !backlog.refused_principal_keys.is_empty()
        });
        self.long_backlogs.extend(long.map(|(&id, backlog)| (id, (backlog.clone(), now))));
        self.long_backlogs.retain(|_, (_, time)| now - *time < RECOVERY_DURATION);
        let elapsed = now - self.update_time.replace(now).unwrap_or(now);
        self.forks_per_second *= (-elapsed.div_duration_f64(RECOVERY_DURATION)).exp();
        self.forks_per_second += admitted_count as f64 / RECOVERY_DURATION.as_secs_f64();
        (2.0 * self.forks_per_second) as u64 + 1
    }
}

/// An entry of [`ReplayBacklogs::long_waits`], until it is dropped.
struct LongWait<'a> {
    counts: &'a Mutex<BTreeMap<u64, usize>>,
    principal_key: u64,
}

impl Drop for LongWait<'_> {
    fn drop(&mut self) {
        self.counts.lock().entry(self.principal_key).and_modify(|count| *count -= 1);
    }
}

/// Only the methods that run on the fork pool take a lock.
#[derive(Default)]
pub struct ReplayBacklogs {
    /// Their number, by principal key.
    long_waits: Mutex<BTreeMap<u64, usize>>,
    local_replay_count: AtomicU64,
    /// Has only the nodes with a backlog.
    by_node: ArcSwap<BTreeMap<NodeId, ReplayBacklog>>,
    recent_long_backlogs: ArcSwap<BTreeMap<NodeId, ReplayBacklog>>,
    /// The forks a second that this node creates for the nodes in `recent_long_backlogs`.
    admission_limit: AtomicU64,
    admissions: RateLimiter,
    /// Since the last exchange.
    admitted_count: AtomicU64,
    refusals: Counter,
}

impl ReplayBacklogs {
    /// Counts an append or a response as a waiting replay while `admission` takes long. Poll it on the
    /// fork pool.
    pub async fn track_wait<T>(&self, principal_key: u64, admission: impl Future<Output = T>) -> T {
        let mut admission = pin!(admission);
        if let Ok(output) = timeout(MIN_LONG_WAIT, &mut admission).await {
            return output;
        }
        *self.long_waits.lock().entry(principal_key).or_default() += 1;
        let _wait = LongWait { counts: &self.long_waits, principal_key };
        admission.await
    }

    fn take_sample(&self, queue: &ReplayQueue) -> QueueSample {
        let (mut sample, mut long_waits) = (queue.take_sample(), self.long_waits.lock());
        long_waits.retain(|_, count| *count > 0);
        for (&principal_key, count) in &*long_waits {
            *sample.waiter_counts.entry(principal_key).or_default() += count;
            sample.drain_time = sample.drain_time.saturating_add(MIN_LONG_WAIT * *count as u32);
        }
        sample
    }

    /// The replays that wait on this node.
    pub fn get_local_count(&self) -> u64 {
        self.local_replay_count.load(Relaxed)
    }

    /// The replays that wait on any node, as of the last exchange.
    pub fn get_node_count(&self, node_id: NodeId) -> u64 {
        self.by_node.load().get(&node_id).map_or(0, |backlog| backlog.replay_count)
    }

    /// `node_ids` has the nodes that would serve the reads and the appends of each partition of a new
    /// fork. Fails if, for at least half of the partitions, one of them refuses the principal.
    pub fn admit_fork(
        &self,
        principal_key: u64,
        node_ids: impl Iterator<Item = [Option<NodeId>; 2]>,
    ) -> Result<()> {
        let (current, recent) = (self.by_node.load(), self.recent_long_backlogs.load());
        let node_ids = if recent.is_empty() { Vec::new() } else { node_ids.collect() };
        let find_refusing_node = |backlogs: &BTreeMap<NodeId, ReplayBacklog>| {
            let is_refusing = |node_id: &NodeId| {
                backlogs.get(node_id).is_some_and(|backlog| {
                    backlog.refuses_all || backlog.refused_principal_keys.contains(&principal_key)
                })
            };
            let refusing_ids = Vec::from_iter(
                node_ids.iter().filter_map(|ids| ids.iter().flatten().copied().find(is_refusing)),
            );
            refusing_ids.first().copied().filter(|_| 2 * refusing_ids.len() >= node_ids.len())
        };
        let limit = self.admission_limit.load(Relaxed);
        let (node_id, cause) = if let Some(node_id) = find_refusing_node(&current) {
            (
                node_id,
                format!("has a backlog of {} replays and appends", current[&node_id].replay_count),
            )
        } else if let Some(node_id) = find_refusing_node(&recent)
            && self.admissions.try_acquire(1, limit, Duration::from_secs(1)).is_err()
        {
            (node_id, "is recovering from a backlog".into())
        } else {
            self.admitted_count.fetch_add(1, Relaxed);
            return Ok(());
        };
        self.refusals.inc();
        let message = format!(
            "node {node_id}, which would serve the fork, {cause}; retry in a few seconds. Existing forks are still served"
        );
        Err(RequestError::new(ResponseError::ThrottlingQuotaExceeded, message))
    }

    fn accept_backlogs(&self, recovery: &mut Recovery, backlogs: BTreeMap<NodeId, ReplayBacklog>) {
        let limit = recovery.update_limit(&backlogs, self.admitted_count.swap(0, Relaxed));
        self.admission_limit.store(limit, Relaxed);
        let recent = recovery.long_backlogs.iter().map(|(&id, (backlog, _))| (id, backlog.clone()));
        self.recent_long_backlogs.store(Arc::new(recent.collect()));
        self.by_node.store(Arc::new(backlogs));
    }

    /// `backlogs` is `None` after a failure, which overload makes likely, so the known ones stay for a time.
    fn accept_exchange(
        &self,
        recovery: &mut Recovery,
        backlogs: Option<BTreeMap<NodeId, ReplayBacklog>>,
    ) {
        let is_recent = |time: Instant| time.elapsed() < MAX_BACKLOG_AGE;
        if backlogs.is_some() {
            recovery.exchange_time = Some(Instant::now());
        } else if recovery.exchange_time.is_some_and(is_recent) {
            return;
        }
        self.accept_backlogs(recovery, backlogs.unwrap_or_default());
    }

    /// Runs forever. Call it on the fork pool.
    pub(crate) async fn exchange_samples(&self, cluster: &Cluster, queue: &ReplayQueue) {
        let mut recovery = Recovery::default();
        for sample_index in 1_u64.. {
            sleep(SAMPLE_INTERVAL).await;
            let backlog = assess_backlog(self.take_sample(queue));
            self.local_replay_count.store(backlog.replay_count, Relaxed);
            let is_due = backlog.replay_count > 0
                || !self.by_node.load().is_empty()
                || sample_index.is_multiple_of(IDLE_SAMPLE_COUNT);
            if is_due && cluster.map.load().version > 0 {
                let request = ExchangeBacklogs { node_id: cluster.config.node_id, backlog };
                let call = cluster.call_controller(TrafficClass::Fork, request);
                let backlogs = timeout(EXCHANGE_TIMEOUT, call).await.ok().and_then(Result::ok);
                self.accept_exchange(&mut recovery, backlogs);
            }
        }
    }

    pub(crate) fn register_metrics(&self, registry: &mut Registry) {
        registry.register(
            "replay_backlog",
            "Replays and appends that wait for their turn",
            ConstGauge::new(self.get_local_count() as i64),
        );
        registry.register(
            "overload_refusals",
            "New forks that were refused for a backlog of replays",
            self.refusals.clone(),
        );
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Node 1 has these waiting replays, by principal key.
    fn create_backlogs(waiter_counts: impl IntoIterator<Item = (u64, usize)>) -> ReplayBacklogs {
        let sample = QueueSample {
            turn_limit: 4,
            drain_time: Duration::MAX,
            waiter_counts: BTreeMap::from_iter(waiter_counts),
        };
        let backlogs = ReplayBacklogs::default();
        backlogs.accept_backlogs(&mut Recovery::default(), [(1, assess_backlog(sample))].into());
        backlogs
    }

    fn list_partitions(node_ids: &[NodeId]) -> impl Iterator<Item = [Option<NodeId>; 2]> {
        node_ids.iter().map(|&node_id| [Some(100), Some(node_id)])
    }

    #[test]
    fn admissions_are_limited_for_a_time_after_a_long_backlog() {
        forklog_simenv::run_test(1, async |_| {
            let (backlogs, mut recovery) = (ReplayBacklogs::default(), Recovery::default());
            let count_admissions = |node_id| {
                (0..50)
                    .filter(|_| backlogs.admit_fork(7, list_partitions(&[node_id])).is_ok())
                    .count()
            };
            assert_eq!(count_admissions(1), 50);
            let sample = QueueSample {
                turn_limit: 4,
                drain_time: Duration::MAX,
                waiter_counts: [(7, 9)].into(),
            };
            backlogs.accept_backlogs(&mut recovery, [(1, assess_backlog(sample))].into());
            assert_eq!(count_admissions(1), 0);
            backlogs.accept_backlogs(&mut recovery, BTreeMap::new());
            assert_eq!([1, 2].map(count_admissions), [11, 50]);
            sleep(RECOVERY_DURATION).await;
            backlogs.accept_backlogs(&mut recovery, BTreeMap::new());
            assert_eq!(count_admissions(1), 50);
        });
    }

    #[test]
    fn failed_exchange_keeps_the_known_backlogs_for_a_time() {
        forklog_simenv::run_test(1, async |_| {
            let (backlogs, mut recovery) = (ReplayBacklogs::default(), Recovery::default());
            let backlog = ReplayBacklog {
                replay_count: 20,
                refuses_all: true,
                refused_principal_keys: Default::default(),
            };
            backlogs.accept_exchange(&mut recovery, Some([(1, backlog)].into()));
            sleep(EXCHANGE_TIMEOUT).await;
            backlogs.accept_exchange(&mut recovery, None);
            assert!(backlogs.admit_fork(7, list_partitions(&[1])).is_err());
            sleep(MAX_BACKLOG_AGE).await;
            backlogs.accept_exchange(&mut recovery, None);
            assert!(backlogs.admit_fork(7, list_partitions(&[1])).is_ok());
        });
    }

    #[test]
    fn long_backlog_refuses_only_the_forks_that_its_node_would_serve() {
        let backlogs = create_backlogs((0..9).map(|key| (key, 1)));
        let error = backlogs.admit_fork(100, list_partitions(&[1])).unwrap_err();
        assert!(error.is(ResponseError::ThrottlingQuotaExceeded));
        assert!(error.message.contains("a backlog of 9 replays and appends; retry"), "{error:?}");
        assert!(backlogs.admit_fork(100, list_partitions(&[1, 2])).is_err());
        assert!(backlogs.admit_fork(100, list_partitions(&[1, 2, 3])).is_ok());
        assert!(backlogs.admit_fork(100, list_partitions(&[2])).is_ok());
        assert!(
            create_backlogs((0..4).map(|key| (key, 2)))
                .admit_fork(0, list_partitions(&[1]))
                .is_ok()
        );
    }

    #[test]
    fn backlog_that_drains_soon_refuses_nobody() {
        let waiter_counts = BTreeMap::from_iter((0..100).map(|key| (key, 2)));
        let backlog = assess_backlog(QueueSample {
            turn_limit: 4,
            drain_time: MAX_DRAIN_TIME,
            waiter_counts,
        });
        assert_eq!(backlog.replay_count, 200);
        assert!(!backlog.refuses_all && backlog.refused_principal_keys.is_empty());
    }

    #[test]
    fn backlog_of_one_principal_refuses_only_that_principal() {
        let backlogs = create_backlogs([(7, 500), (8, 1)]);
        let is_admitted = |key| backlogs.admit_fork(key, list_partitions(&[1])).is_ok();
        assert_eq!([7, 8, 9].map(is_admitted), [false, true, true]);
    }
}
