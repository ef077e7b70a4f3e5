//! Traffic through `forklog-client`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::ensure;
use async_trait::async_trait;
use forklog_client::{
    Client, Compression, ForkOptions, GroupConfig, GroupConsumer, Producer, ProducerConfig,
    StartOffset,
};

use super::{
    Driver, GroupMember, GroupOptions, ProducerOptions, ReceiveError, RecordSender, RecordVisitor,
    SendOutcome,
};
use crate::checker::{ReplayChecker, Violation};
use crate::operations::{self, LogEnd, ReadProgress, create_client, send_record};
use crate::plan::Plan;
use crate::record::{RecordFormat, RecordIdentity};

const DELIVERY_TIMEOUT: Duration = Duration::from_secs(60);

pub struct BuiltinDriver;

pub fn create_agent_producer(client: &Client, compression: Compression) -> Producer {
    let linger = Duration::from_millis(5);
    let config =
        ProducerConfig { compression, linger, buffer_memory: 4 << 20, ..Default::default() };
    Producer::new(client, config)
}

#[async_trait]
impl Driver for BuiltinDriver {
    async fn start_producer(
        &self,
        plan: &Plan,
        ProducerOptions { client_id, compression, on_outcome }: ProducerOptions,
    ) -> anyhow::Result<Box<dyn RecordSender>> {
        let config = ProducerConfig {
            linger: Duration::from_millis(plan.workload.linger_ms),
            compression,
            delivery_timeout: DELIVERY_TIMEOUT,
            on_delivery: Some(Arc::new(move |report| {
                on_outcome(SendOutcome {
                    partition: report.partition.partition as u32,
                    record_count: report.record_count,
                    result: report.result.clone().map_err(|error| error.to_string()),
                })
            })),
            ..Default::default()
        };
        let producer = Producer::new(&create_client(&plan.bootstrap_servers, &client_id), config);
        producer.prepare_topic(&plan.topic).await?;
        let (topic, format) = (plan.topic.clone(), plan.get_record_format());
        Ok(Box::new(Sender { producer, topic, format, value: Vec::new() }))
    }

    async fn join_group(
        &self,
        plan: &Plan,
        GroupOptions { client_id, group_id, partitions }: &GroupOptions,
    ) -> anyhow::Result<(Box<dyn GroupMember>, BTreeMap<u32, i64>)> {
        let config = GroupConfig {
            partitions: Some(partitions.clone().map(|partition| partition as i32).collect()),
            initial_offset: StartOffset::Latest,
            commit_interval: Some(Duration::from_millis(plan.workload.commit_interval_ms)),
            ..GroupConfig::new(group_id, vec![plan.topic.clone()])
        };
        let client = create_client(&plan.bootstrap_servers, client_id);
        let mut consumer = GroupConsumer::new(&client, config);
        let assignment = consumer.wait_for_assignment().await?.into_iter();
        let positions: BTreeMap<_, _> =
            assignment.map(|(partition, offset)| (partition.partition as u32, offset)).collect();
        let (expected, actual) = (partitions.len(), positions.len());
        ensure!(actual == expected, "expected {expected} readable partitions, but got {actual}");
        // Without a commit, a member that must rejoin would start at the end again.
        while consumer.commit().await.is_err() {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        client.close_connections();
        Ok((Box::new(Member { consumer, positions: positions.clone() }), positions))
    }

    async fn create_fork(
        &self,
        client: &Client,
        name: &str,
        options: &ForkOptions,
    ) -> anyhow::Result<Duration> {
        let start_time = Instant::now();
        operations::create_fork(client, name, options).await?;
        Ok(start_time.elapsed())
    }

    async fn read_and_check(
        &self,
        client: &Client,
        topic: &str,
        checkers: &mut [ReplayChecker],
        log_end: LogEnd,
        on_progress: &mut (dyn FnMut(ReadProgress) + Send),
    ) -> anyhow::Result<()> {
        operations::read_and_check(client, topic, checkers, log_end, on_progress).await
    }

    async fn append_records(
        &self,
        client: &Client,
        topic: &str,
        compression: Compression,
        format: RecordFormat,
        identities: &[RecordIdentity],
    ) -> anyhow::Result<Vec<i64>> {
        let producer = create_agent_producer(client, compression);
        let (mut value, mut deliveries, mut offsets) = (Vec::new(), Vec::new(), Vec::new());
        for identity in identities {
            deliveries
                .push(send_record(&producer, topic, format, identity, None, &mut value).await?);
        }
        producer.flush().await?;
        for delivery in deliveries {
            offsets.push(delivery.await?);
        }
        Ok(offsets)
    }
}

struct Sender {
    producer: Producer,
    topic: String,
    format: RecordFormat,
    value: Vec<u8>,
}

#[async_trait]
impl RecordSender for Sender {
    async fn send_record(
        &mut self,
        identity: &RecordIdentity,
        timestamp: i64,
    ) -> anyhow::Result<()> {
        let Self { producer, topic, format, value } = self;
        send_record(producer, topic, *format, identity, Some(timestamp), value).await?;
        Ok(())
    }

    async fn wait_for_outcomes(&self) {
        // `on_outcome` has received each error.
        let _ = self.producer.flush().await;
    }
}

struct Member {
    consumer: GroupConsumer,
    /// The next offset of each partition.
    positions: BTreeMap<u32, i64>,
}

#[async_trait]
impl GroupMember for Member {
    async fn receive_records(&mut self, visit: &mut RecordVisitor<'_>) -> Result<(), ReceiveError> {
        let mut records = self.consumer.receive().await.map_err(|error| match error.partition {
            Some(_) => ReceiveError::Transient(error.to_string()),
            None => ReceiveError::Fatal(error.to_string()),
        })?;
        let partition = records.partition.partition as u32;
        let position = self.positions.get_mut(&partition).expect("the group assigned its block");
        // After a rebalance, delivery restarts at the committed offset.
        if self.consumer.get_assignment_count() > 1 {
            records.start_offset = records.start_offset.max(*position);
        }
        *position = records.next_offset.max(*position);
        records.for_each_record(|record| visit(partition, &record)).map_err(|error| {
            ReceiveError::Violation(Violation::Unreadable(format!(
                "partition {partition}: {error}"
            )))
        })
    }

    async fn commit_and_close(self: Box<Self>) -> anyhow::Result<()> {
        Ok(self.consumer.close().await?)
    }
}
