//! Traffic through librdkafka. Every property that this file does not set has its default.

use std::collections::BTreeMap;
use std::ops::{Deref, Range};
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow};
use async_trait::async_trait;
use forklog_client::{
    Client, Compression, ForkOptions, OffsetQuery, ResponseError, TopicPartition,
};
use forklog_kafka::records::Record;
use rdkafka::admin::{AdminClient, AdminOptions, NewTopic, TopicReplication};
use rdkafka::consumer::{CommitMode, Consumer, ConsumerContext};
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use rdkafka::message::BorrowedMessage;
use rdkafka::producer::{
    BaseRecord, DeliveryResult, FutureProducer, FutureRecord, Producer, ProducerContext,
    ThreadedProducer,
};
use rdkafka::{ClientConfig, ClientContext, Message, Offset, TopicPartitionList};
use tokio::task::spawn_blocking;

use super::outcome_sorter::OutcomeSorter;
use super::{
    Driver, GroupMember, GroupOptions, ProducerOptions, ReceiveError, RecordSender, RecordVisitor,
};
use crate::checker::{ReplayChecker, Violation};
use crate::operations::{LogEnd, ReadProgress, classify_creation_error, create_client};
use crate::plan::Plan;
use crate::record::{RecordFormat, RecordIdentity, get_payload_size};

const METADATA_TIMEOUT: Duration = Duration::from_secs(60);
const QUEUE_POLL_INTERVAL: Duration = Duration::from_millis(1);

pub struct LibrdkafkaDriver;

fn create_config(bootstrap_servers: &str, client_id: &str) -> ClientConfig {
    let mut config = ClientConfig::new();
    config.set("bootstrap.servers", bootstrap_servers).set("client.id", client_id);
    config
}

fn create_agent_config(client: &Client) -> ClientConfig {
    let config = client.get_config();
    create_config(&config.bootstrap_servers.join(","), &config.client_id)
}

fn configure_producer(mut config: ClientConfig, compression: Compression) -> ClientConfig {
    let codec = format!("{compression:?}").to_lowercase();
    config.set("enable.idempotence", "true").set("compression.type", codec);
    config
}

/// A client whose creation and destruction, which block, run outside the runtime's workers.
struct Handle<T: Send + 'static>(Option<T>);

impl<T: Send + 'static> Handle<T> {
    async fn create(
        create_client: impl FnOnce() -> Result<T, KafkaError> + Send + 'static,
    ) -> anyhow::Result<Self> {
        Ok(spawn_blocking(|| create_client().map(|client| Self(Some(client)))).await??)
    }
}

impl<T: Send + 'static> Deref for Handle<T> {
    type Target = T;

    fn deref(&self) -> &T {
        self.0.as_ref().expect("only the destructor takes the client")
    }
}

impl<T: Send + 'static> Drop for Handle<T> {
    fn drop(&mut self) {
        let client = self.0.take();
        std::thread::spawn(move || drop(client));
    }
}

/// Does not log the errors that `recv` also returns, such as the end of each partition.
struct SilentContext;

impl ClientContext for SilentContext {
    fn error(&self, _error: KafkaError, _reason: &str) {}
}

impl ConsumerContext for SilentContext {}

type StreamConsumer = rdkafka::consumer::StreamConsumer<SilentContext>;

async fn start_consumer(
    mut config: ClientConfig,
    topic: &str,
    positions: &BTreeMap<u32, i64>,
) -> anyhow::Result<Handle<StreamConsumer>> {
    config.set("auto.offset.reset", "error");
    let mut assignment = TopicPartitionList::new();
    for (partition, offset) in positions {
        assignment.add_partition(topic, *partition as i32).set_offset(Offset::Offset(*offset))?;
    }
    Handle::create(move || {
        let consumer: StreamConsumer = config.create_with_context(SilentContext)?;
        consumer.assign(&assignment).map(|()| consumer)
    })
    .await
}

/// After an assignment, librdkafka's main thread allocates an object for every partition of `topic`, and passes
/// each to its leader's thread. With 400 consumers that takes seconds, and stalls all threads of the process. These
/// requests pass through the same threads. See `journal/measurements/librdkafka-latency.md`.
fn wait_for_initialization(
    consumer: &StreamConsumer,
    topic: &str,
    partitions: Range<u32>,
) -> Result<(), KafkaError> {
    let metadata = consumer.fetch_metadata(Some(topic), METADATA_TIMEOUT)?;
    // Each query can wait for a long poll, so each leader gets only one.
    let partitions_by_leader: BTreeMap<_, _> = (metadata.topics().iter())
        .flat_map(|topic| topic.partitions())
        .filter(|partition| partitions.contains(&(partition.id() as u32)))
        .map(|partition| (partition.leader(), partition.id()))
        .collect();
    for partition in partitions_by_leader.into_values() {
        // The error of a former leader has passed through its thread too.
        let _ = consumer.fetch_watermarks(topic, partition, METADATA_TIMEOUT);
    }
    Ok(())
}

fn convert_message<'a>(message: &'a BorrowedMessage<'_>) -> Record<'a> {
    Record {
        offset: message.offset(),
        timestamp: message.timestamp().to_millis().unwrap_or(-1),
        key: message.key(),
        value: message.payload(),
        headers: Default::default(),
    }
}

/// Every read is of offsets that must exist, so some errors are violations.
fn classify_consumer_error(error: KafkaError) -> ReceiveError {
    use RDKafkaErrorCode::*;
    let message = error.to_string();
    match error {
        KafkaError::MessageConsumption(AutoOffsetReset | OffsetOutOfRange) => {
            ReceiveError::Violation(Violation::OutOfRange(message))
        }
        KafkaError::MessageConsumption(BadMessage | BadCompression) => {
            ReceiveError::Violation(Violation::Unreadable(message))
        }
        KafkaError::MessageConsumption(BrokerTransportFailure | AllBrokersDown) => {
            ReceiveError::Transient(message)
        }
        _ => ReceiveError::Fatal(message),
    }
}

#[async_trait]
impl Driver for LibrdkafkaDriver {
    async fn start_producer(
        &self,
        plan: &Plan,
        ProducerOptions { client_id, compression, on_outcome }: ProducerOptions,
    ) -> anyhow::Result<Box<dyn RecordSender>> {
        let mut config =
            configure_producer(create_config(&plan.bootstrap_servers, &client_id), compression);
        config.set("linger.ms", plan.workload.linger_ms.to_string());
        let context = OutcomeSorter::new(on_outcome);
        let topic = plan.topic.clone();
        let producer = Handle::create(move || {
            let producer: ThreadedProducer<_> = config.create_with_context(context)?;
            producer.client().fetch_metadata(Some(&topic), METADATA_TIMEOUT)?;
            Ok(producer)
        })
        .await?;
        let (topic, format) = (plan.topic.clone(), plan.get_record_format());
        Ok(Box::new(Sender { producer, topic, format, value: Vec::new() }))
    }

    /// A subscription cannot select partitions, so the member assigns them itself. It commits its
    /// offsets, but sends no heartbeat.
    async fn join_group(
        &self,
        plan: &Plan,
        GroupOptions { client_id, group_id, partitions }: &GroupOptions,
    ) -> anyhow::Result<(Box<dyn GroupMember>, BTreeMap<u32, i64>)> {
        let create_query =
            |index| (TopicPartition::new(&plan.topic, index as i32), OffsetQuery::Latest);
        let queries: Vec<_> = partitions.clone().map(create_query).collect();
        let ends = create_client(&plan.bootstrap_servers, client_id).list_offsets(&queries).await?;
        let positions = partitions.clone().zip(ends.into_iter().map(|end| end.offset)).collect();
        let mut config = create_config(&plan.bootstrap_servers, client_id);
        config.set("group.id", group_id);
        config.set("auto.commit.interval.ms", plan.workload.commit_interval_ms.to_string());
        let consumer = start_consumer(config, &plan.topic, &positions).await?;
        let (topic, partitions) = (plan.topic.clone(), partitions.clone());
        let consumer = spawn_blocking(move || {
            wait_for_initialization(&consumer, &topic, partitions).map(|()| consumer)
        })
        .await??;
        Ok((Box::new(Member { consumer }), positions))
    }

    async fn create_fork(
        &self,
        client: &Client,
        name: &str,
        options: &ForkOptions,
    ) -> anyhow::Result<Duration> {
        let config = create_agent_config(client);
        let admin = Handle::create(move || {
            let admin: AdminClient<_> = config.create()?;
            admin.inner().fetch_cluster_id(METADATA_TIMEOUT);
            Ok(admin)
        })
        .await?;
        let configs = options.to_configs();
        let mut topic = NewTopic::new(name, -1, TopicReplication::Fixed(-1));
        topic.config = configs.iter().map(|(key, value)| (key.as_str(), value.as_str())).collect();
        let start_time = Instant::now();
        let mut results = admin.create_topics([&topic], &AdminOptions::new()).await?;
        results.pop().context("the CreateTopics response has no entry")?.map_err(|(_, code)| {
            classify_creation_error(ResponseError::try_from_code(code as i16), code.into())
        })?;
        Ok(start_time.elapsed())
    }

    /// With `LogEnd::Exact`, a partition is read until librdkafka reports its end.
    async fn read_and_check(
        &self,
        client: &Client,
        topic: &str,
        checkers: &mut [ReplayChecker],
        log_end: LogEnd,
        on_progress: &mut (dyn FnMut(ReadProgress) + Send),
    ) -> anyhow::Result<()> {
        let is_finished = |checker: &ReplayChecker| {
            log_end == LogEnd::Open && checker.get_next_offset() >= checker.get_end_offset()
        };
        let (mut unfinished, mut positions) = (BTreeMap::new(), BTreeMap::new());
        for checker in checkers.iter_mut().filter(|checker| !is_finished(checker)) {
            positions.insert(checker.get_partition(), checker.get_next_offset());
            unfinished.insert(checker.get_partition() as i32, checker);
        }
        let mut config = create_agent_config(client);
        // An assignment needs a group ID, although this consumer never commits.
        config.set("group.id", topic).set("enable.auto.commit", "false");
        config.set("enable.partition.eof", "true");
        let consumer = start_consumer(config, topic, &positions).await?;
        let describe_partition = |partition| format!("partition {partition} of {topic}");
        while !unfinished.is_empty() {
            match consumer.recv().await {
                Ok(message) => {
                    let (partition, record) = (message.partition(), convert_message(&message));
                    let Some(checker) = unfinished.get_mut(&partition) else { continue };
                    checker.check_record(&record).with_context(|| describe_partition(partition))?;
                    let payload_bytes = get_payload_size(&record);
                    on_progress(ReadProgress { record_count: 1, payload_bytes, wire_bytes: 0 });
                    if is_finished(checker) {
                        unfinished.remove(&partition);
                    }
                }
                Err(KafkaError::PartitionEOF(partition)) => {
                    if let Some(checker) = unfinished.remove(&partition) {
                        checker
                            .check_completeness()
                            .with_context(|| describe_partition(partition))?;
                    }
                }
                Err(error) => match classify_consumer_error(error) {
                    ReceiveError::Transient(_) => {}
                    ReceiveError::Fatal(message) => {
                        return Err(anyhow!("cannot read {topic}: {message}"));
                    }
                    ReceiveError::Violation(violation) => {
                        return Err(violation).with_context(|| format!("cannot read {topic}"));
                    }
                },
            }
            // A receive from a filled queue never yields.
            tokio::task::consume_budget().await;
        }
        Ok(())
    }

    async fn append_records(
        &self,
        client: &Client,
        topic: &str,
        compression: Compression,
        format: RecordFormat,
        identities: &[RecordIdentity],
    ) -> anyhow::Result<Vec<i64>> {
        /// The default of `queue.buffering.max.messages`.
        const QUEUE_CAPACITY: usize = 100_000;
        let config = configure_producer(create_agent_config(client), compression);
        let producer = Handle::create(move || config.create::<FutureProducer>()).await?;
        let (mut value, mut offsets) = (Vec::new(), Vec::new());
        for identities in identities.chunks(QUEUE_CAPACITY) {
            let mut deliveries = Vec::new();
            for identity in identities {
                let key = format.encode(identity, &mut value);
                let record = FutureRecord::to(topic).key(&key).payload(&value);
                let delivery = producer.send_result(record.partition(identity.partition as i32));
                deliveries.push(delivery.map_err(|(error, _)| error)?);
            }
            for delivery in deliveries {
                offsets.push(delivery.await?.map_err(|(error, _)| error)?.offset);
            }
        }
        Ok(offsets)
    }
}

impl ClientContext for OutcomeSorter {}

impl ProducerContext for OutcomeSorter {
    /// The record's sequence number.
    type DeliveryOpaque = usize;

    fn delivery(&self, result: &DeliveryResult<'_>, sequence: usize) {
        let (message, result) = match result {
            Ok(message) => (message, Ok(message.offset())),
            Err((error, message)) => (message, Err(error.to_string())),
        };
        self.add_result(message.partition() as u32, sequence, result);
    }
}

struct Sender {
    producer: Handle<ThreadedProducer<OutcomeSorter>>,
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
        let key = self.format.encode(identity, &mut self.value);
        loop {
            let record = BaseRecord::with_opaque_to(&self.topic, identity.sequence as usize)
                .partition(identity.partition as i32)
                .timestamp(timestamp);
            let result = self.producer.send(record.key(&key).payload(&self.value));
            match result.map_err(|(error, _)| error) {
                Err(KafkaError::MessageProduction(RDKafkaErrorCode::QueueFull)) => {}
                result => return Ok(result?),
            }
            tokio::time::sleep(QUEUE_POLL_INTERVAL).await;
        }
    }

    async fn wait_for_outcomes(&self) {
        while self.producer.in_flight_count() > 0 {
            tokio::time::sleep(QUEUE_POLL_INTERVAL).await;
        }
    }
}

struct Member {
    consumer: Handle<StreamConsumer>,
}

#[async_trait]
impl GroupMember for Member {
    async fn receive_records(&mut self, visit: &mut RecordVisitor<'_>) -> Result<(), ReceiveError> {
        let message = self.consumer.recv().await.map_err(classify_consumer_error)?;
        visit(message.partition() as u32, &convert_message(&message));
        Ok(())
    }

    async fn commit_and_close(self: Box<Self>) -> anyhow::Result<()> {
        match spawn_blocking(move || self.consumer.commit_consumer_state(CommitMode::Sync)).await? {
            // No record has arrived since the last commit.
            Err(KafkaError::ConsumerCommit(RDKafkaErrorCode::NoOffset)) => Ok(()),
            result => Ok(result?),
        }
    }
}
