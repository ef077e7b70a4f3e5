//! Agents that hold or read continuous forks, or have their forks promoted.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, ensure};
use forklog_api::{ForkMode, PromotionRequest, PromotionStatus};
use forklog_client::{
    Assignment, Client, Consumer, ConsumerConfig, ForkOptions, StartOffset, TopicPartition,
};
use rand::Rng;
use tokio::time::timeout_at;

use super::Agent;
use crate::checker::{FollowerChecker, Violation};
use crate::credentials::SETUP_CLIENT_ID;
use crate::measurements::{Counter, Latency};
use crate::operations::{
    classify_read_error, create_client, create_fork, get_end_offset, send_record,
};
use crate::record::{RecordIdentity, Source, get_payload_size};
use crate::timeline::RunClock;
use crate::workload::Behavior;

const OWN_APPEND_INTERVAL: Duration = Duration::from_secs(1);

pub(super) fn is_continuous(behavior: Behavior) -> bool {
    matches!(behavior, Behavior::ContinuousIdle | Behavior::ContinuousRead | Behavior::Promotion)
}

impl Agent {
    /// The task was due at `time`. One that lasts ends at `end_time`. Each drops its forks.
    pub(super) async fn run_continuous_task(
        &mut self,
        clock: RunClock,
        time: Duration,
        end_time: Duration,
    ) -> anyhow::Result<()> {
        let client = self.create_client();
        let result = match self.get_workload().behavior {
            Behavior::ContinuousIdle => self.hold_idle_forks(&client, clock, end_time).await,
            Behavior::ContinuousRead => {
                let reading = self.follow_fork(&client, clock);
                timeout_at(clock.to_instant(end_time).into(), reading).await.unwrap_or(Ok(()))
            }
            _ => self.promote_records(&client, clock, time).await,
        };
        let mut drops = client.delete_topics(&self.fork_names).await.into_iter();
        self.fork_names.retain(|_| drops.next().is_some_and(|drop| drop.is_err()));
        result
    }

    async fn create_topic_fork(
        &mut self,
        client: &Client,
        mode: ForkMode,
        partition: Option<u32>,
    ) -> anyhow::Result<(String, Source)> {
        let (name, source) = self.allocate_fork_name();
        let partitions = partition.map(|partition| vec![partition as i32]);
        let options = ForkOptions {
            mode: Some(mode),
            partitions,
            ..ForkOptions::new(&self.shared.plan.topic)
        };
        create_fork(client, &name, &options).await?;
        Ok((name, source))
    }

    async fn hold_idle_forks(
        &mut self,
        client: &Client,
        clock: RunClock,
        end_time: Duration,
    ) -> anyhow::Result<()> {
        let workload = self.get_workload();
        for _ in (self.index..workload.idle_forks).step_by(workload.agents as usize) {
            let start_time = clock.get_time();
            self.create_topic_fork(client, ForkMode::Continuous, None).await?;
            // A creation in the report's column of the agents' phase means that the ramp was too short.
            let now = clock.get_time();
            self.shared.recorder.record_latency(now, Latency::WideForkCreation, now - start_time);
        }
        clock.sleep_until(end_time).await;
        Ok(())
    }

    /// Returns only after an error.
    async fn follow_fork(&mut self, client: &Client, clock: RunClock) -> anyhow::Result<()> {
        let shared = self.shared.clone();
        let (workload, recorder, format) = (&shared.plan.workload, &shared.recorder, shared.format);
        let (name, source) = self.create_topic_fork(client, ForkMode::Continuous, None).await?;
        let first_partition =
            self.random.random_range(0..=workload.partitions - workload.followed_partitions);
        let (mut checkers, mut assignments) = (BTreeMap::new(), Vec::new());
        for partition in first_partition..first_partition + workload.followed_partitions {
            let offset = get_end_offset(client, &name, partition).await?;
            checkers
                .insert(partition as i32, FollowerChecker::new(format, partition, offset, source));
            assignments.push(Assignment::new(
                TopicPartition::new(&name, partition as i32),
                StartOffset::Offset(offset),
            ));
        }
        let mut consumer = Consumer::new(client, ConsumerConfig::default(), assignments);
        let read_records = async {
            while let Some(records) = consumer.receive().await {
                let records = records.map_err(|failure| classify_read_error(failure.error))?;
                let checker =
                    checkers.get_mut(&records.partition.partition).expect("it was assigned");
                let (now, mut violation) = (clock.get_time(), None);
                let decoding =
                    records.for_each_record(|record| match checker.check_record(&record) {
                        Ok(RecordIdentity {
                            source: Source::Producer(_), scheduled_ns, ..
                        }) => {
                            let latency = now.saturating_sub(Duration::from_nanos(scheduled_ns));
                            recorder.record_latency(now, Latency::ContinuousDelivery, latency);
                            recorder.add_count(
                                now,
                                Counter::ReplayBytes,
                                get_payload_size(&record),
                            );
                            recorder.add_count(now, Counter::AgentRecordsChecked, 1);
                        }
                        result => violation = violation.take().or(result.err()),
                    });
                decoding.map_err(classify_read_error)?;
                violation.map_or(Ok(()), Err).with_context(|| records.partition.to_string())?;
            }
            Ok(())
        };
        let (producer, mut value) = (self.create_producer(client), Vec::new());
        let write_records = async {
            for sequence in 0.. {
                tokio::time::sleep(OWN_APPEND_INTERVAL).await;
                let identity = RecordIdentity::new(source, first_partition, sequence);
                send_record(&producer, &name, format, &identity, None, &mut value).await?.await?;
                recorder.add_count(
                    clock.get_time(),
                    Counter::ForkAppendBytes,
                    format.get_size(&identity),
                );
            }
            anyhow::Ok(())
        };
        tokio::try_join!(read_records, write_records).map(drop)
    }

    /// The records have keys that no other client uses, so each check scans all that it must and passes.
    async fn promote_records(
        &mut self,
        client: &Client,
        clock: RunClock,
        time: Duration,
    ) -> anyhow::Result<()> {
        let shared = self.shared.clone();
        let (workload, recorder, format) = (&shared.plan.workload, &shared.recorder, shared.format);
        let mode = if self.random.random() { ForkMode::Continuous } else { ForkMode::Severed };
        let is_wide = self.random.random_bool(workload.wide_share);
        let only_partition = (!is_wide).then(|| self.choose_busy_partition());
        let (name, source) = self.create_topic_fork(client, mode, only_partition).await?;

        let (producer, mut value) = (self.create_producer(client), Vec::new());
        let mut sequences = BTreeMap::<u32, u64>::new();
        let task_number =
            (self.fork_count - 1).wrapping_mul(workload.agents).wrapping_add(self.index);
        let first_key_index =
            task_number.wrapping_mul(workload.fork_records).wrapping_add(workload.keys);
        for index in 0..workload.fork_records {
            let partition =
                only_partition.unwrap_or_else(|| self.random.random_range(0..workload.partitions));
            let sequence = sequences.entry(partition).or_default();
            let key_index = first_key_index.wrapping_add(index);
            let identity =
                RecordIdentity { key_index, ..RecordIdentity::new(source, partition, *sequence) };
            *sequence += 1;
            send_record(&producer, &name, format, &identity, None, &mut value).await?;
            recorder.add_count(
                clock.get_time(),
                Counter::ForkAppendBytes,
                format.get_size(&identity),
            );
        }
        producer.flush().await.context("cannot write to a fork")?;

        let administrator = create_client(&shared.plan.bootstrap_servers, SETUP_CLIENT_ID);
        let (request, start_time) =
            (PromotionRequest { name, ..Default::default() }, clock.get_time());
        let report = administrator.promote_fork(&request).await.context("cannot promote a fork")?;
        ensure!(
            report.status == PromotionStatus::Promoted,
            "a promotion failed: {}",
            report.message
        );
        recorder.record_latency(time, Latency::Promotion, clock.get_time() - start_time);
        let (expected, actual) = (workload.fork_records.into(), report.promoted_record_count);
        ensure!(expected == actual, Violation::WrongPromotion { expected, actual });
        Ok(())
    }

    /// In proportion to its production traffic.
    fn choose_busy_partition(&mut self) -> u32 {
        self.random.sample(&self.shared.partition_distribution) as u32
    }
}
