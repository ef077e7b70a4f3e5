//! What all agents do at one instant: a burst of creations, and the drop of the idle forks.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use forklog_client::{Client, ForkOptions};
use futures::future::join_all;

use super::{Agent, IdleForks, Shared};
use crate::measurements::Latency;
use crate::operations::create_fork;
use crate::record::mix_bits;
use crate::timeline::{RunClock, Timeline};

/// One agent's part. It runs beside the agent's tasks, on a connection of its own.
pub(super) struct AgentEvents {
    shared: Arc<Shared>,
    index: u32,
    idle_forks: IdleForks,
}

impl AgentEvents {
    pub(super) fn new(agent: &Agent) -> Self {
        Self {
            shared: agent.shared.clone(),
            index: agent.index,
            idle_forks: agent.idle_forks.clone(),
        }
    }

    /// Returns the names of the burst's forks that still exist.
    pub(super) async fn run(self, clock: RunClock) -> Vec<String> {
        let timeline = Timeline::new(&self.shared.plan.workload);
        let mut names = Vec::new();
        if let Some(time) = timeline.burst_time {
            clock.sleep_until(time).await;
            let (client, requests) = (self.create_client(), self.list_burst_forks());
            let creations = requests.iter().map(async |(name, options)| {
                let result = create_fork(&client, name, options).await;
                self.record_result(clock, time, Latency::BurstCreation, result);
            });
            join_all(creations).await;
            names.extend(requests.into_iter().map(|(name, _)| name));
        }
        if let Some(time) = timeline.drop_time {
            clock.sleep_until(time).await;
            names.extend(self.idle_forks.lock().await.drain(..).map(|fork| fork.name));
            let client = self.create_client();
            let deletions = names.drain(..).map(async |name| {
                let result = client.delete_topic(&name).await.context("cannot drop an idle fork");
                self.record_result(clock, time, Latency::IdleForkDrop, result);
            });
            join_all(deletions).await;
        }
        names
    }

    fn create_client(&self) -> Client {
        self.shared.create_client(self.index)
    }

    /// The forks are at the end of the topic.
    fn list_burst_forks(&self) -> Vec<(String, ForkOptions)> {
        let (topic, workload) = (&self.shared.plan.topic, &self.shared.plan.workload);
        let describe_fork = |number: u32| {
            let is_wide = mix_bits(number.into()) as f64 / (u64::MAX as f64) < workload.wide_share;
            let partitions = (!is_wide).then(|| vec![(number % workload.partitions) as i32]);
            let options = ForkOptions { partitions, ..ForkOptions::new(topic) };
            (format!("{}-burst-{number}", self.shared.plan.run_name), options)
        };
        let numbers = (self.index..workload.burst_forks).step_by(workload.agents as usize);
        numbers.map(describe_fork).collect()
    }

    /// `time` is when the event was due.
    fn record_result(
        &self,
        clock: RunClock,
        time: Duration,
        name: Latency,
        result: anyhow::Result<()>,
    ) {
        match result {
            Ok(()) => self.shared.recorder.record_latency(time, name, clock.get_time() - time),
            Err(error) => self.shared.record_error(error),
        }
    }
}
