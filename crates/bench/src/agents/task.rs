//! An agent's task: fork, replay, write, read back, and release the previous fork.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::Context;
use forklog_client::{Client, Compression, ForkOptions, Producer, TopicPartition};
use rand::Rng;

use super::{Agent, ForkModel};
use crate::checker::{Digest, ExpectedLog, ReplayChecker, Violation};
use crate::drivers::{BuiltinDriver, Driver, create_agent_producer};
use crate::measurements::{Counter, Latency};
use crate::operations::{
    ForkRefusal, LogEnd, ReadProgress, check_records, create_fork, fetch_first_batch,
    get_end_offset,
};
use crate::record::{RecordIdentity, Source, select_compression};
use crate::timeline::RunClock;
use crate::workload::{Behavior, ClientLibrary};

/// The records that each agent's first fork gets, so that it has a tail.
const INITIAL_RECORD_COUNT: u32 = 10;
const INITIAL_REFUSAL_TIMEOUT: Duration = Duration::from_secs(60);
const INITIAL_RETRY_DELAY: Duration = Duration::from_millis(200);

/// A fork that is not created yet.
pub(super) struct ForkRequest {
    pub options: ForkOptions,
    /// Writes to the fork under this ID.
    pub source: Source,
    /// With `is_at_end`, its fork offset is only a lower bound.
    pub fork: ForkModel,
    is_at_end: bool,
}

struct TaskTimes {
    /// When the task was due.
    time: Duration,
    start_time: Duration,
    creation_time: Duration,
}

/// Repeats a refused creation, since the read that warms the caches can leave a backlog.
async fn create_initial_fork(client: &Client, request: &ForkRequest) -> anyhow::Result<()> {
    let deadline = Instant::now() + INITIAL_REFUSAL_TIMEOUT;
    loop {
        match create_fork(client, &request.fork.name, &request.options).await {
            Err(error) if error.is::<ForkRefusal>() && Instant::now() < deadline => {
                tokio::time::sleep(INITIAL_RETRY_DELAY).await;
            }
            result => return result,
        }
    }
}

impl Agent {
    pub(super) async fn prepare_forks(&mut self) -> anyhow::Result<()> {
        if !self.uses_forks() || super::continuous::is_continuous(self.get_workload().behavior) {
            return Ok(());
        }
        let (client, shared) = (self.create_client(), self.shared.clone());
        let workload = &shared.plan.workload;
        let mut request = self.choose_task_fork(&client).await?;
        // No poll renews it before the agents start.
        request.options.lease_ms = None;
        create_initial_fork(&client, &request).await?;
        self.resolve_fork_offset(&client, &mut request).await?;
        if workload.has_retention() {
            self.resolve_replay_start(&client, &mut request.fork).await?;
        }
        self.write_records(&BuiltinDriver, &client, &mut request, INITIAL_RECORD_COUNT).await?;
        self.activate_fork(&client, request.fork).await;

        let mut idle_forks = Vec::new();
        for _ in (self.index..workload.idle_forks).step_by(workload.agents as usize) {
            // With retention, only the idle forks inherit the preloaded history.
            let parent = if workload.has_retention() {
                idle_forks.last()
            } else {
                self.active_fork.as_ref()
            };
            let request = self.choose_fork_with_parent(parent.cloned());
            create_initial_fork(&client, &request).await?;
            self.fork_names.retain(|name| *name != request.fork.name);
            idle_forks.push(request.fork);
        }
        *self.idle_forks.lock().await = idle_forks;
        Ok(())
    }

    /// `time` is when the task was due.
    pub(super) async fn run_task(&mut self, clock: RunClock, time: Duration) -> anyhow::Result<()> {
        let shared = self.shared.clone();
        let (workload, recorder) = (&shared.plan.workload, &shared.recorder);
        let (client, start_time) = (self.create_client(), clock.get_time());
        let mut request = self.choose_task_fork(&client).await?;
        // This also connects the client, before anything is timed.
        let parent_end_offset =
            get_end_offset(&client, &request.options.parent, request.fork.log.partition).await?;
        if request.is_at_end {
            self.set_fork_offset(&mut request.fork, parent_end_offset);
        }
        if !self.uses_forks() {
            let start_offset = self.get_replay_start(request.fork.fork_offset);
            let checker = ReplayChecker::new(shared.format, request.fork.log, start_offset);
            return self
                .replay(&client, clock, &shared.plan.topic, &mut [checker], LogEnd::Open)
                .await;
        }

        let creation = shared.driver.create_fork(&client, &request.fork.name, &request.options);
        let latency = creation.await.inspect_err(|error| {
            if error.is::<ForkRefusal>() {
                self.fork_names.pop();
            }
        })?;
        let creation_time = clock.get_time().saturating_sub(latency);
        let name = match (request.fork.is_wide, request.options.timestamp) {
            (false, _) => Latency::NarrowForkCreation,
            (true, None) => Latency::WideForkCreation,
            (true, Some(_)) => Latency::TimestampForkCreation,
        };
        recorder.record_latency(time, name, latency);
        let renewals = self.renew_forks(&request.fork);
        let times = TaskTimes { time, start_time, creation_time };
        tokio::select! {
            result = renewals => result?,
            result = self.use_fork(&client, clock, &mut request, times) => result?,
        }

        let previous = self.activate_fork(&client, request.fork).await;
        if let Some(previous) =
            previous.filter(|_| !self.random.random_bool(workload.abandon_share))
        {
            self.drop_fork(&client, &previous.name).await?;
        }
        Ok(())
    }

    /// Replays a new fork, writes to it, and reads that back.
    async fn use_fork(
        &mut self,
        client: &Client,
        clock: RunClock,
        request: &mut ForkRequest,
        TaskTimes { time, start_time, creation_time }: TaskTimes,
    ) -> anyhow::Result<()> {
        let shared = self.shared.clone();
        let (workload, recorder) = (&shared.plan.workload, &shared.recorder);
        if workload.has_retention() {
            self.replay_recent_prefix(client, clock, request, start_time).await?;
            self.replay_pinned_prefixes(client, clock).await?;
        } else {
            let start_offset = self.get_replay_start(request.fork.fork_offset);
            let record_first_latency = || {
                let latency = clock.get_time() - creation_time;
                recorder.record_latency(time, Latency::ForkFirstRecord, latency);
            };
            // Only the built-in client can fetch one batch before the fork point is known.
            let mut first_records = None;
            if workload.client != ClientLibrary::Librdkafka {
                let partition =
                    TopicPartition::new(&request.fork.name, request.fork.log.partition as i32);
                first_records = Some(fetch_first_batch(client, &partition, start_offset).await?);
                record_first_latency();
            }
            let mut has_first_record = first_records.is_some();
            let mut on_progress = |progress| {
                if !std::mem::replace(&mut has_first_record, true) {
                    record_first_latency();
                }
                self.record_replay(clock, progress);
            };

            self.resolve_fork_offset(client, request).await?;
            let mut checkers =
                [ReplayChecker::new(shared.format, request.fork.log.clone(), start_offset)];
            if let Some(records) = first_records {
                on_progress(check_records(records, &mut checkers[0], LogEnd::Exact)?);
            }
            let name = &request.fork.name;
            shared
                .driver
                .read_and_check(client, name, &mut checkers, LogEnd::Exact, &mut on_progress)
                .await?;
            self.compare_with_topic(client, &request.fork.log, start_offset, &checkers[0]).await?;
        }

        let (mut checkers, byte_count) =
            self.write_records(shared.driver, client, request, workload.fork_records).await?;
        recorder.add_count(clock.get_time(), Counter::ForkAppendBytes, byte_count);
        shared
            .driver
            .read_and_check(client, &request.fork.name, &mut checkers, LogEnd::Exact, &mut drop)
            .await?;
        recorder.add_count(time, Counter::AgentRecordsChecked, workload.fork_records.into());
        Ok(())
    }

    /// Returns a new fork's name, which is registered for the cleanup, and its writer ID.
    pub(super) fn allocate_fork_name(&mut self) -> (String, Source) {
        self.fork_count += 1;
        let name =
            format!("{}-agent-{}-{}", self.shared.plan.run_name, self.index, self.fork_count);
        if self.uses_forks() {
            self.fork_names.push(name.clone());
        }
        (name, Source::Fork(u64::from(self.index) << 32 | u64::from(self.fork_count)))
    }

    pub(super) async fn drop_fork(&mut self, client: &Client, name: &str) -> anyhow::Result<()> {
        client.delete_topic(name).await.context("cannot drop a fork")?;
        self.fork_names.retain(|other| other != name);
        Ok(())
    }

    async fn choose_task_fork(&mut self, client: &Client) -> anyhow::Result<ForkRequest> {
        if self.get_workload().has_retention() {
            self.choose_recent_fork(client).await
        } else {
            Ok(self.choose_fork())
        }
    }

    pub(super) fn choose_fork(&mut self) -> ForkRequest {
        self.choose_fork_with_parent(self.active_fork.clone())
    }

    /// Returns a fork of `parent` or of the preloaded history.
    fn choose_fork_with_parent(&mut self, parent: Option<ForkModel>) -> ForkRequest {
        let (plan, layout, random) = (&self.shared.plan, self.shared.layout, &mut self.random);
        if let Some(parent) = parent.filter(|_| random.random_bool(plan.workload.nested_share)) {
            return self.choose_nested_fork(&parent);
        }
        let (mut options, mut is_at_end) = (ForkOptions::new(&plan.topic), false);
        let partition = match plan.workload.behavior {
            Behavior::HotPartition => 0,
            _ => layout.choose_deep_partition(random),
        };
        let record_count = layout.deep_record_count;
        let mut offset = random.random_range(layout.replay_record_count..=record_count);
        match random.random_range(0..3) {
            0 => (offset, is_at_end) = (record_count, true),
            1 if offset < record_count => {
                options.timestamp = Some(layout.get_timestamp(partition, offset));
            }
            _ => options.offsets = [(partition as i32, offset)].into(),
        }
        let log = ExpectedLog::new(partition, record_count, offset);
        let is_wide = random.random_bool(plan.workload.wide_share);
        self.create_fork_request(options, log, is_wide, is_at_end)
    }

    /// The fork point is inside the tail of `parent`.
    pub(super) fn choose_nested_fork(&mut self, parent: &ForkModel) -> ForkRequest {
        let offset = self.random.random_range(parent.fork_offset..=parent.log.get_end_offset());
        let offsets = [(parent.log.partition as i32, offset)].into();
        let options = ForkOptions { offsets, ..ForkOptions::new(&parent.name) };
        let mut request =
            self.create_fork_request(options, parent.log.fork_at(offset), parent.is_wide, false);
        request.fork.is_nested = true;
        request.fork.replay_start_offset = parent.replay_start_offset;
        request.fork.production_digest = parent.production_digest;
        request
    }

    pub(super) fn create_fork_request(
        &mut self,
        mut options: ForkOptions,
        log: ExpectedLog,
        is_wide: bool,
        is_at_end: bool,
    ) -> ForkRequest {
        let (name, source) = self.allocate_fork_name();
        options.partitions = (!is_wide).then(|| vec![log.partition as i32]);
        let fork_offset = log.get_end_offset();
        let fork = ForkModel {
            name,
            is_wide,
            log,
            fork_offset,
            is_nested: false,
            replay_start_offset: self.get_replay_start(fork_offset),
            production_digest: Digest::default(),
        };
        ForkRequest { options, source, fork, is_at_end }
    }

    pub(super) fn get_replay_start(&self, fork_offset: i64) -> i64 {
        (fork_offset - self.shared.layout.replay_record_count).max(0)
    }

    /// For a fork of the topic itself.
    fn set_fork_offset(&self, fork: &mut ForkModel, offset: i64) {
        fork.log = ExpectedLog::new(
            fork.log.partition,
            self.shared.layout.get_record_count(fork.log.partition),
            offset,
        );
        fork.fork_offset = offset;
    }

    pub(super) async fn create_requested_fork(
        &self,
        client: &Client,
        request: &mut ForkRequest,
    ) -> anyhow::Result<()> {
        create_fork(client, &request.fork.name, &request.options).await?;
        self.resolve_fork_offset(client, request).await
    }

    /// Checks the new fork's end offset. "The end" lies between the parent's end offsets before
    /// and after the creation.
    pub(super) async fn resolve_fork_offset(
        &self,
        client: &Client,
        request: &mut ForkRequest,
    ) -> anyhow::Result<()> {
        let (minimum, partition) = (request.fork.fork_offset, request.fork.log.partition);
        let actual = get_end_offset(client, &request.fork.name, partition).await?;
        let mut maximum = minimum;
        if request.is_at_end {
            maximum = get_end_offset(client, &request.options.parent, partition).await?;
            self.set_fork_offset(&mut request.fork, actual);
        }
        Violation::check_end_offset(minimum..=maximum, actual)
            .with_context(|| format!("partition {partition} of the new fork {}", request.fork.name))
    }

    pub(super) async fn replay(
        &self,
        client: &Client,
        clock: RunClock,
        topic: &str,
        checkers: &mut [ReplayChecker],
        log_end: LogEnd,
    ) -> anyhow::Result<()> {
        let mut on_progress = |progress| self.record_replay(clock, progress);
        self.shared.driver.read_and_check(client, topic, checkers, log_end, &mut on_progress).await
    }

    fn record_replay(&self, clock: RunClock, progress: ReadProgress) {
        let (recorder, now) = (&self.shared.recorder, clock.get_time());
        recorder.add_count(now, Counter::AgentRecordsChecked, progress.record_count);
        recorder.add_count(now, Counter::ReplayBytes, progress.payload_bytes);
        recorder.add_count(now, Counter::ReplayWireBytes, progress.wire_bytes);
    }

    /// Checks that the production records that `replayed` saw are those of the topic.
    pub(super) async fn compare_with_topic(
        &self,
        client: &Client,
        log: &ExpectedLog,
        start_offset: i64,
        replayed: &ReplayChecker,
    ) -> anyhow::Result<()> {
        let (start_offset, end_offset) =
            (start_offset.max(log.history_end_offset), log.root_end_offset);
        if start_offset >= end_offset {
            return Ok(());
        }
        let mut checkers =
            [ReplayChecker::new(self.shared.format, log.fork_at(end_offset), start_offset)];
        let (driver, topic) = (self.shared.driver, &self.shared.plan.topic);
        driver.read_and_check(client, topic, &mut checkers, LogEnd::Open, &mut drop).await?;
        if checkers[0].production_digest != replayed.production_digest {
            let context = format!("partition {} of a fork and of its topic", log.partition);
            return Err(Violation::Diverged { end_offset }).context(context);
        }
        Ok(())
    }

    fn get_compression(&self) -> Compression {
        select_compression(self.index, self.get_workload().compressed_share)
    }

    pub(super) fn create_producer(&self, client: &Client) -> Producer {
        create_agent_producer(client, self.get_compression())
    }

    /// Writes to the inherited partitions and extends the fork's model. Returns a checker of each
    /// new tail, and the payload size.
    async fn write_records(
        &mut self,
        driver: &dyn Driver,
        client: &Client,
        request: &mut ForkRequest,
        record_count: u32,
    ) -> anyhow::Result<(Vec<ReplayChecker>, u64)> {
        let (format, partition_count) = (self.shared.format, self.get_workload().partitions);
        let (compression, fork) = (self.get_compression(), &mut request.fork);
        // The indexes in `identities` of each partition's records.
        let (mut identities, mut indexes) = (Vec::new(), BTreeMap::<u32, Vec<usize>>::new());
        for _ in 0..record_count {
            let partition = if fork.is_wide {
                self.random.random_range(0..partition_count)
            } else {
                fork.log.partition
            };
            let indexes = indexes.entry(partition).or_default();
            let identity = RecordIdentity::new(request.source, partition, indexes.len() as u64);
            indexes.push(identities.len());
            identities.push(identity);
        }
        let byte_count = identities.iter().map(|identity| format.get_size(identity)).sum();
        let offsets = driver.append_records(client, &fork.name, compression, format, &identities);
        let offsets = offsets.await.context("cannot write to a fork")?;

        let mut checkers = Vec::new();
        for (partition, indexes) in indexes {
            let mut other_log;
            let log = if partition == fork.log.partition {
                &mut fork.log
            } else {
                other_log = ExpectedLog::new(partition, 0, offsets[indexes[0]]);
                &mut other_log
            };
            let start_offset = log.get_end_offset();
            log.append_tail(request.source, indexes.len() as i64);
            for (expected, index) in (start_offset..).zip(indexes) {
                let actual = offsets[index];
                if actual != expected {
                    let context = format!("an append to partition {partition} of {}", fork.name);
                    return Err(Violation::WrongOffset { expected, actual }).context(context);
                }
            }
            checkers.push(ReplayChecker::new(format, log.clone(), start_offset));
        }
        Ok((checkers, byte_count))
    }

    /// Returns the previous fork.
    async fn activate_fork(&mut self, client: &Client, fork: ForkModel) -> Option<ForkModel> {
        let partition = TopicPartition::new(&fork.name, fork.log.partition as i32);
        self.poll_connection = client.get_leader_connection(&partition).await.ok();
        self.active_fork.replace(fork)
    }
}
