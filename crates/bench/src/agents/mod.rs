//! The agents of one process: their preparation, their schedule and their idle polling.

mod abuse;
mod continuous;
mod events;
mod interfaces;
mod retention;
mod task;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use forklog_client::{Client, Connection, FetchOptions, ResponseError, TopicPartition};
use futures::{StreamExt, TryStreamExt, stream};
use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::sync::Mutex;
use tokio::time::timeout_at;

use events::AgentEvents;

use crate::checker::{Digest, ExpectedLog, ReplayChecker, Violation};
use crate::drivers::{Driver, select_driver};
use crate::history::HistoryLayout;
use crate::measurements::{Counter, Latency, Recorder};
use crate::operations::{ForkRefusal, LogEnd, check_records, classify_read_error, create_client};
use crate::plan::{Plan, Share};
use crate::record::{RecordFormat, mix_bits};
use crate::timeline::{AgentPeriod, RunClock, Timeline};
use crate::workload::{Behavior, Workload};

/// Agents that prepare or clean up at the same time.
const SETUP_CONCURRENCY: usize = 32;
const POLL_INTERVAL: Duration = Duration::from_secs(5);

struct Shared {
    plan: Plan,
    /// Of the tasks.
    driver: &'static dyn Driver,
    format: RecordFormat,
    layout: HistoryLayout,
    recorder: Arc<Recorder>,
    partition_distribution: WeightedIndex<f64>,
}

impl Shared {
    fn create_client(&self, agent_index: u32) -> Client {
        let is_production = self.plan.workload.behavior == Behavior::Backfill;
        let client_id =
            format!("{}-{agent_index}", if is_production { "backfill" } else { "agent" });
        create_client(&self.plan.agent_bootstrap_servers, &client_id)
    }

    fn record_error(&self, error: anyhow::Error) {
        let mut measurements = self.recorder.lock();
        if error.is::<Violation>() {
            measurements.violations.add(error);
        } else if error.is::<ForkRefusal>() {
            measurements.fork_refusals.add(error);
        } else {
            measurements.agent_errors.add(error);
        }
    }
}

/// A fork and what its agent knows of it.
#[derive(Clone)]
struct ForkModel {
    name: String,
    is_wide: bool,
    /// The partition that is replayed.
    log: ExpectedLog,
    fork_offset: i64,
    is_nested: bool,
    replay_start_offset: i64,
    /// Of the production records from `replay_start_offset`, once they have been replayed.
    production_digest: Digest,
}

type IdleForks = Arc<Mutex<Vec<ForkModel>>>;

struct Agent {
    shared: Arc<Shared>,
    index: u32,
    random: SmallRng,
    fork_count: u32,
    active_fork: Option<ForkModel>,
    idle_forks: IdleForks,
    /// The other forks that can exist, the active one included.
    fork_names: Vec<String>,
    /// To the leader of the active fork. A whole client would hold its metadata too.
    poll_connection: Option<Connection>,
}

pub struct AgentLoad {
    agents: Vec<Agent>,
}

impl AgentLoad {
    /// Creates each agent's first fork and its share of the idle forks.
    pub async fn prepare(
        plan: Plan,
        share: Share,
        recorder: Arc<Recorder>,
    ) -> anyhow::Result<Self> {
        let behavior = plan.workload.behavior;
        ensure!(
            plan.supports_forks || !abuse::requires_forks(behavior),
            "the behavior {behavior:?} needs forks, which the cluster does not support"
        );
        ensure!(
            plan.supports_forks || !plan.workload.has_fork_scenario(),
            "--retention-ms, --burst-forks and --drop-idle-forks need forks, which the cluster does not support"
        );
        let indexes = share.select_items(plan.workload.agents);
        let (format, layout) = (plan.get_record_format(), plan.get_history_layout());
        let partition_distribution = retention::create_partition_distribution(&plan.workload);
        let driver = select_driver(plan.workload.client)?;
        let shared =
            Arc::new(Shared { plan, driver, format, layout, recorder, partition_distribution });
        let preparations = stream::iter(indexes).map(async |index| {
            let mut agent = Agent::new(shared.clone(), index);
            let preparation = async move { agent.prepare_forks().await.map(|()| agent) };
            tokio::spawn(preparation)
                .await?
                .with_context(|| format!("cannot prepare agent {index}"))
        });
        Ok(Self { agents: preparations.buffer_unordered(SETUP_CONCURRENCY).try_collect().await? })
    }

    pub async fn run(self, clock: RunClock) -> anyhow::Result<()> {
        let tasks = self.agents.into_iter().map(|agent| {
            let events = AgentEvents::new(&agent);
            tokio::spawn(async move {
                let (mut agent, burst_names) = tokio::join!(agent.run(clock), events.run(clock));
                agent.fork_names.extend(burst_names);
                agent
            })
        });
        let agents = futures::future::try_join_all(tasks).await?;
        stream::iter(agents).for_each_concurrent(SETUP_CONCURRENCY, Agent::clean_up).await;
        Ok(())
    }
}

impl Agent {
    fn new(shared: Arc<Shared>, index: u32) -> Self {
        let random =
            SmallRng::seed_from_u64(mix_bits(shared.plan.workload.seed) ^ u64::from(index));
        Self {
            shared,
            index,
            random,
            fork_count: 0,
            active_fork: None,
            idle_forks: IdleForks::default(),
            fork_names: Vec::new(),
            poll_connection: None,
        }
    }

    fn get_workload(&self) -> &Workload {
        &self.shared.plan.workload
    }

    fn uses_forks(&self) -> bool {
        self.shared.plan.supports_forks && self.get_workload().behavior != Behavior::Backfill
    }

    fn create_client(&self) -> Client {
        self.shared.create_client(self.index)
    }

    /// Returns at the end of the timeline, so that no cleanup disturbs a control phase.
    async fn run(mut self, clock: RunClock) -> Self {
        let shared = self.shared.clone();
        let (workload, recorder) = (&shared.plan.workload, &shared.recorder);
        let timeline = Timeline::new(workload);
        let is_abusive = abuse::is_abusive(workload.behavior);
        for period in timeline.list_agent_periods() {
            clock.sleep_until(period.arrivals.start).await;
            let is_lasting =
                matches!(workload.behavior, Behavior::ContinuousIdle | Behavior::ContinuousRead);
            let task_limit = if is_abusive || is_lasting { 1 } else { usize::MAX };
            for time in list_task_times(workload, &period, self.index).take(task_limit) {
                self.poll_until(clock, time).await;
                recorder.add_count(time, Counter::TasksStarted, 1);
                let task = async {
                    if is_abusive {
                        self.repeat_abuse(clock, period.arrivals.end).await
                    } else if continuous::is_continuous(workload.behavior) {
                        self.run_continuous_task(clock, time, period.arrivals.end).await
                    } else {
                        self.run_task(clock, time).await
                    }
                };
                let result = timeout_at(clock.to_instant(period.deadline).into(), task).await;
                match result.context("a task was not done when the drain ended").flatten() {
                    Ok(()) => {
                        recorder.add_count(time, Counter::TasksDone, 1);
                        recorder.add_count(clock.get_time(), Counter::TaskCompletions, 1);
                        recorder.record_latency(time, Latency::Task, clock.get_time() - time);
                    }
                    Err(error) => {
                        if error.is::<ForkRefusal>() {
                            recorder.add_count(time, Counter::TasksRefused, 1);
                        }
                        self.shared.record_error(error);
                        if workload.has_retention() {
                            // Its lease can end during a slow task, and then every later task
                            // of this agent would fail on it.
                            self.active_fork = None;
                        }
                    }
                }
            }
            self.poll_until(clock, period.arrivals.end).await;
        }
        clock.sleep_until(timeline.get_end()).await;
        self
    }

    /// Keeps the fork in use, and checks that no record appears on it.
    async fn poll_until(&mut self, clock: RunClock, end_time: Duration) {
        let mut time = clock.get_time() + POLL_INTERVAL.mul_f64(self.random.random());
        while time < end_time && self.active_fork.is_some() {
            clock.sleep_until(time).await;
            if let Ok(Err(error)) =
                timeout_at(clock.to_instant(end_time).into(), self.poll_fork()).await
            {
                self.shared.record_error(error.context("cannot poll a fork"));
            }
            time += POLL_INTERVAL;
        }
        clock.sleep_until(end_time).await;
    }

    async fn poll_fork(&mut self) -> anyhow::Result<()> {
        let Some(fork) = &self.active_fork else { return Ok(()) };
        let partition = TopicPartition::new(&fork.name, fork.log.partition as i32);
        let end_offset = fork.log.get_end_offset();
        let options = FetchOptions { max_wait: Duration::ZERO, ..Default::default() };
        let (connection, records) = loop {
            let is_leader_cached = self.poll_connection.is_some();
            let connection = match self.poll_connection.take() {
                Some(connection) => connection,
                None => self.create_client().get_leader_connection(&partition).await?,
            };
            match connection.fetch(&partition, end_offset, options).await {
                // The forks of a hot partition move between replay nodes.
                Err(error)
                    if is_leader_cached
                        && error.get_code() == Some(ResponseError::NotLeaderOrFollower) => {}
                records => break (connection, records),
            }
        };
        let mut checker = ReplayChecker::new(self.shared.format, fork.log.clone(), end_offset);
        check_records(records.map_err(classify_read_error)?, &mut checker, LogEnd::Exact)?;
        self.poll_connection = Some(connection);
        Ok(())
    }

    async fn clean_up(mut self) {
        if self.shared.plan.needs_cleanup {
            self.fork_names.extend(self.idle_forks.lock().await.drain(..).map(|fork| fork.name));
            // A fork that is not dropped here ends with its lease.
            self.create_client().delete_topics(&self.fork_names).await;
        }
    }
}

/// Time is divided into slots that go to the agents in turn, each with one task at a random time.
/// Unlike Poisson arrivals, that gives a short phase exactly the configured demand.
fn list_task_times(
    workload: &Workload,
    period: &AgentPeriod,
    agent_index: u32,
) -> impl Iterator<Item = Duration> + use<> {
    let Workload { agents, seed, forks_per_minute, .. } = *workload;
    let slot_seconds = 60.0 / forks_per_minute;
    let arrivals = period.arrivals.clone();
    let get_slot_time = move |slot: u64| {
        let fraction = mix_bits(mix_bits(seed) ^ slot) as f64 / u64::MAX as f64;
        Duration::from_secs_f64((slot as f64 + fraction) * slot_seconds)
    };
    let times = (u64::from(agent_index)..).step_by(agents as usize).map(get_slot_time);
    times
        .skip_while(move |time| *time < arrivals.start)
        .take_while(move |time| *time < arrivals.end)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::Profile;

    #[test]
    fn agents_together_start_the_configured_number_of_tasks() {
        let workload = Profile::Overload.get_workload();
        let arrivals = Duration::from_secs(60)..Duration::from_secs(120);
        let period = AgentPeriod { deadline: arrivals.end, arrivals };
        let count_tasks = |index| list_task_times(&workload, &period, index).count();
        assert_eq!((0..workload.agents).map(count_tasks).sum::<usize>(), 5000);
    }
}
