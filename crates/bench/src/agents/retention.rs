//! What a task does differently when the topic has short retention: it forks recent history, and
//! reads prefixes that only pins still keep.

use std::time::Duration;

use anyhow::{Context, bail};
use forklog_client::{Client, ForkOptions, OffsetQuery, TopicPartition};
use rand::Rng;
use rand::distr::weighted::WeightedIndex;
use tokio::time::{Instant, sleep};

use super::task::ForkRequest;
use super::{Agent, ForkModel, POLL_INTERVAL};
use crate::checker::{ExpectedLog, ReplayChecker, Violation};
use crate::operations::LogEnd;
use crate::record::get_key_partition;
use crate::timeline::{RunClock, get_unix_time_ms};
use crate::workload::Workload;

/// A fork inherits `retention_ms` over this much, so that the topic still has the prefix when the
/// task compares the two.
const HISTORY_DIVISOR: i64 = 2;
/// A fork point is at most `retention_ms` over this much in the past.
const FORK_POINT_AGE_DIVISOR: i64 = 8;

/// Returns how long after the choice of a fork the topic must still have its whole prefix.
fn get_comparison_timeout(workload: &Workload) -> Duration {
    let retention_ms = workload.retention_ms as i64;
    let max_age_ms = retention_ms / HISTORY_DIVISOR + retention_ms / FORK_POINT_AGE_DIVISOR;
    Duration::from_millis((retention_ms - max_age_ms) as u64)
}

/// Weights each partition by its share of the production records.
pub(super) fn create_partition_distribution(workload: &Workload) -> WeightedIndex<f64> {
    let mut weights = vec![0.0; workload.partitions as usize];
    for key in 0..workload.keys {
        weights[get_key_partition(key, workload.partitions) as usize] +=
            workload.get_key_weight(key);
    }
    WeightedIndex::new(weights).expect("key 0 has a weight of 1")
}

async fn get_start_offset(client: &Client, topic: &str, partition: u32) -> anyhow::Result<i64> {
    let listed = client
        .list_offset(&TopicPartition::new(topic, partition as i32), OffsetQuery::Earliest)
        .await;
    Ok(listed.context("cannot list a start offset")?.offset)
}

/// Returns only if the fork is missing within `lease` of a use.
async fn renew_by_use(
    client: &Client,
    partition: &TopicPartition,
    lease: Duration,
) -> anyhow::Result<()> {
    let mut last_use_time = None::<Instant>;
    loop {
        sleep(POLL_INTERVAL.min(lease / 4)).await;
        let request_time = Instant::now();
        match (client.list_offset(partition, OffsetQuery::Latest).await, last_use_time) {
            (Ok(_), _) => last_use_time = Some(request_time),
            (Err(error), Some(time)) if error.is_unknown_topic() && time.elapsed() < lease => {
                let [lease_ms, unused_ms] =
                    [lease, time.elapsed()].map(|duration| duration.as_millis() as u64);
                return Err(Violation::ExpiredEarly { lease_ms, unused_ms })
                    .context(partition.to_string());
            }
            // The task's own next request reports it.
            (Err(_), _) => {}
        }
    }
}

impl Agent {
    /// Keeps `fork` and the active fork in use, since a slow replay of another fork can outlast their
    /// leases. It completes only with a failed check.
    pub(super) fn renew_forks(
        &self,
        fork: &ForkModel,
    ) -> impl Future<Output = anyhow::Result<()>> + use<> {
        let (shared, agent_index) = (self.shared.clone(), self.index);
        let get_partition =
            |fork: &ForkModel| TopicPartition::new(&fork.name, fork.log.partition as i32);
        let partitions = Vec::from_iter(self.active_fork.iter().chain([fork]).map(get_partition));
        async move {
            if !shared.plan.workload.has_retention() {
                return std::future::pending().await;
            }
            // On the task's connections, a renewal would wait behind its fetches.
            let client = shared.create_client(agent_index);
            let lease = Duration::from_millis(shared.plan.workload.retention_ms);
            let renewals =
                partitions.iter().map(|partition| renew_by_use(&client, partition, lease));
            futures::future::try_join_all(renewals).await.map(drop)
        }
    }

    /// The fork's lease is `retention_ms`. A parent is never itself nested: a chain of forks would
    /// keep its first prefix for an unbounded time, and the disk would have no steady state.
    pub(super) async fn choose_recent_fork(
        &mut self,
        client: &Client,
    ) -> anyhow::Result<ForkRequest> {
        let shared = self.shared.clone();
        let (topic, workload) = (&shared.plan.topic, &shared.plan.workload);
        let retention_ms = workload.retention_ms as i64;
        let nested_probability = (workload.nested_share / (1.0 - workload.nested_share)).min(1.0);
        let parent = self.active_fork.clone().filter(|parent| !parent.is_nested);
        if let Some(parent) = parent.filter(|_| self.random.random_bool(nested_probability)) {
            let mut request = self.choose_nested_fork(&parent);
            request.options.lease_ms = Some(retention_ms);
            return Ok(request);
        }

        let partition = self.random.sample(&shared.partition_distribution) as u32;
        let age_ms = self.random.random_range(0..=retention_ms / FORK_POINT_AGE_DIVISOR);
        let timestamp = get_unix_time_ms() - age_ms;
        let query = OffsetQuery::Timestamp(timestamp);
        let listed = client.list_offset(&TopicPartition::new(topic, partition as i32), query).await;
        let offset = listed.context("cannot list an offset by timestamp")?.offset;
        let mut options = ForkOptions {
            history_ms: Some(retention_ms / HISTORY_DIVISOR),
            lease_ms: Some(retention_ms),
            ..ForkOptions::new(topic)
        };
        let history_record_count = shared.layout.get_record_count(partition);
        // A negative offset means that the partition has no record that recent.
        let is_at_end = offset < 0 || self.random.random_ratio(1, 3);
        match (is_at_end, self.random.random()) {
            (true, _) => {}
            (false, true) => options.timestamp = Some(timestamp),
            (false, false) => options.offsets = [(partition as i32, offset)].into(),
        }
        let fork_offset = offset.max(history_record_count);
        let log = ExpectedLog::new(partition, history_record_count, fork_offset);
        let is_wide = self.random.random_bool(workload.wide_share);
        Ok(self.create_fork_request(options, log, is_wide, is_at_end))
    }

    /// Sets where the replays of a new fork of the topic start.
    pub(super) async fn resolve_replay_start(
        &self,
        client: &Client,
        fork: &mut ForkModel,
    ) -> anyhow::Result<()> {
        let start_offset = get_start_offset(client, &fork.name, fork.log.partition).await?;
        fork.replay_start_offset = self.get_replay_start(fork.fork_offset).max(start_offset);
        Ok(())
    }

    /// Replays a new fork. A nested one is compared with its parent, because the topic may no
    /// longer have the prefix. `start_time` is before the choice of the fork.
    pub(super) async fn replay_recent_prefix(
        &self,
        client: &Client,
        clock: RunClock,
        request: &mut ForkRequest,
        start_time: Duration,
    ) -> anyhow::Result<()> {
        self.resolve_fork_offset(client, request).await?;
        let fork = &mut request.fork;
        if fork.is_nested {
            return self.replay_again(client, clock, fork).await;
        }
        self.resolve_replay_start(client, fork).await?;
        let checker = self.replay_fork(client, clock, fork).await?;
        fork.production_digest = checker.production_digest;
        let result =
            self.compare_with_topic(client, &fork.log, fork.replay_start_offset, &checker).await;
        let elapsed = clock.get_time() - start_time;
        let is_out_of_range =
            |error: &anyhow::Error| matches!(error.downcast_ref(), Some(Violation::OutOfRange(_)));
        if result.as_ref().is_err_and(is_out_of_range)
            && elapsed > get_comparison_timeout(self.get_workload())
            && get_start_offset(client, &self.shared.plan.topic, fork.log.partition).await?
                > fork.replay_start_offset
        {
            bail!("a replay was so slow that retention passed its prefix in the topic");
        }
        result
    }

    /// Replays the active fork again, and one of the idle forks.
    pub(super) async fn replay_pinned_prefixes(
        &mut self,
        client: &Client,
        clock: RunClock,
    ) -> anyhow::Result<()> {
        if let Some(fork) = &self.active_fork {
            self.replay_again(client, clock, fork).await?;
        }
        // The lock keeps the drop of the idle forks from ending this one.
        let idle_forks = self.idle_forks.lock().await;
        if !idle_forks.is_empty() {
            let index = self.random.random_range(0..idle_forks.len());
            self.replay_again(client, clock, &idle_forks[index]).await?;
        }
        Ok(())
    }

    /// Checks that the production records are those of the first replay of the prefix.
    async fn replay_again(
        &self,
        client: &Client,
        clock: RunClock,
        fork: &ForkModel,
    ) -> anyhow::Result<()> {
        if self.replay_fork(client, clock, fork).await?.production_digest != fork.production_digest
        {
            let context = format!("partition {} of the fork {}", fork.log.partition, fork.name);
            let end_offset = fork.log.root_end_offset;
            return Err(Violation::Diverged { end_offset }).context(context);
        }
        Ok(())
    }

    async fn replay_fork(
        &self,
        client: &Client,
        clock: RunClock,
        fork: &ForkModel,
    ) -> anyhow::Result<ReplayChecker> {
        let mut checker =
            ReplayChecker::new(self.shared.format, fork.log.clone(), fork.replay_start_offset);
        // A recent prefix of a quiet partition can be empty.
        if fork.replay_start_offset < fork.log.get_end_offset() {
            self.replay(
                client,
                clock,
                &fork.name,
                std::slice::from_mut(&mut checker),
                LogEnd::Exact,
            )
            .await?;
        }
        Ok(checker)
    }
}
