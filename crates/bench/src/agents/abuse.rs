//! Agents that try to disturb production. The server may delay or refuse anything that they do.

use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::{BufMut, BytesMut};
use forklog_client::protocol::messages::fetch_request::{FetchPartition, FetchTopic};
use forklog_client::protocol::messages::{FetchRequest, RequestHeader, TopicName};
use forklog_client::protocol::protocol::{Encodable, HeaderVersion, Request, StrBytes};
use forklog_client::{
    Client, Compression, ForkOptions, Producer, ProducerConfig, ProducerRecord, TopicPartition,
};
use rand::Rng;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;

use super::Agent;
use super::continuous::is_continuous;
use crate::checker::{ExpectedLog, ReplayChecker, Violation};
use crate::measurements::Counter;
use crate::operations::{LogEnd, classify_read_error, create_fork, fetch_first_batch, send_record};
use crate::record::RecordIdentity;
use crate::timeline::RunClock;
use crate::workload::Behavior;

const ERROR_DELAY: Duration = Duration::from_millis(10);
const STALLED_FETCH_COUNT: i32 = 8;
const STALLED_FETCH_BYTES: i32 = 16 << 20;
/// The last version that names a topic, not its ID.
const STALLED_FETCH_VERSION: i16 = 12;
const FLOOD_RECORD_COUNT: u64 = 100_000;
/// Only acknowledged records are counted, after each flush.
const FLOOD_FLUSH_RECORD_COUNT: u64 = 1000;
/// 1,024 such records make a batch of 16 MiB that compresses to a few KB.
const ZERO_VALUE: &[u8] = &[0; 16 << 10];
const ZERO_RECORD_COUNT: i64 = 1024;

pub(super) fn is_abusive(behavior: Behavior) -> bool {
    !matches!(behavior, Behavior::Replay | Behavior::HotPartition | Behavior::Backfill)
        && !is_continuous(behavior)
}

pub(super) fn requires_forks(behavior: Behavior) -> bool {
    matches!(
        behavior,
        Behavior::AppendFlood
            | Behavior::CompressedForkPoints
            | Behavior::CreateStorm
            | Behavior::Interfaces
    ) || is_continuous(behavior)
}

impl Agent {
    /// Continues after every error, and fails if there was one.
    pub(super) async fn repeat_abuse(
        &mut self,
        clock: RunClock,
        end_time: Duration,
    ) -> anyhow::Result<()> {
        let (client, mut error_count) = (self.create_client(), 0);
        let repetition = async {
            loop {
                match self.run_abuse(&client, clock).await {
                    Ok(()) => self.count_operation(clock),
                    Err(error) => {
                        error_count += 1;
                        self.shared.record_error(error);
                        tokio::time::sleep(ERROR_DELAY).await;
                    }
                }
            }
        };
        let _ = tokio::time::timeout_at(clock.to_instant(end_time).into(), repetition).await;
        ensure!(error_count == 0, "an abusive agent received errors");
        Ok(())
    }

    fn count_operation(&self, clock: RunClock) {
        self.shared.recorder.add_count(clock.get_time(), Counter::AbuseOperations, 1);
    }

    async fn run_abuse(&mut self, client: &Client, clock: RunClock) -> anyhow::Result<()> {
        match self.get_workload().behavior {
            Behavior::Scan => self.scan_topic(client, clock).await,
            Behavior::Stall => self.stall_reader(client, clock).await,
            Behavior::AppendFlood => self.flood_fork(client, clock).await,
            Behavior::CompressedForkPoints => self.fork_inside_batch(client, clock).await,
            Behavior::CreateStorm => {
                let request = self.choose_fork();
                create_fork(client, &request.fork.name, &request.options).await?;
                self.drop_fork(client, &request.fork.name).await
            }
            Behavior::GroupFlood => {
                let group_number = self.random.random();
                self.commit_all_partitions(client, group_number).await
            }
            Behavior::CommitLoop => self.commit_all_partitions(client, self.index.into()).await,
            Behavior::Interfaces => self.use_interfaces(clock).await,
            Behavior::Query => self.query_history(clock).await,
            Behavior::ConnectionStorm => Ok(self.create_client().list_topics().await.map(drop)?),
            behavior => {
                unreachable!("{behavior:?} is not abusive")
            }
        }
    }

    async fn commit_all_partitions(
        &mut self,
        client: &Client,
        group_number: u64,
    ) -> anyhow::Result<()> {
        let (plan, offset) = (&self.shared.plan, self.random.random_range(0..1000));
        let create_entry = |partition| (TopicPartition::new(&plan.topic, partition as i32), offset);
        let offsets = (0..plan.workload.partitions).map(create_entry).collect();
        let group_id = format!("{}-agent-group-{group_number}", plan.run_name);
        Ok(client.commit_group_offsets(&group_id, &offsets).await?)
    }

    /// Returns a new fork of all partitions, or without forks, the topic.
    async fn open_whole_topic(&mut self, client: &Client) -> anyhow::Result<String> {
        let topic = self.shared.plan.topic.clone();
        if !self.uses_forks() {
            return Ok(topic);
        }
        let (name, _) = self.allocate_fork_name();
        create_fork(client, &name, &ForkOptions::new(&topic)).await?;
        Ok(name)
    }

    async fn scan_topic(&mut self, client: &Client, clock: RunClock) -> anyhow::Result<()> {
        let name = self.open_whole_topic(client).await?;
        let create_checker = |partition| {
            let record_count = self.shared.layout.get_record_count(partition);
            let log = ExpectedLog::new(partition, record_count, record_count);
            ReplayChecker::new(self.shared.format, log, 0)
        };
        let mut checkers: Vec<_> =
            (0..self.get_workload().partitions).map(create_checker).collect();
        self.replay(client, clock, &name, &mut checkers, LogEnd::Open).await
    }

    /// Uses a bare socket, because a client reads every response.
    async fn stall_reader(&mut self, client: &Client, clock: RunClock) -> anyhow::Result<()> {
        let name = self.open_whole_topic(client).await?;
        let layout = self.shared.layout;
        let partition = layout.choose_deep_partition(&mut self.random) as i32;
        let leader = client.get_topic_metadata(&name).await?.get_leader(partition)?;
        let mut stream =
            TcpStream::connect(client.get_connection(leader).await?.get_address()).await?;
        for correlation_id in 0..STALLED_FETCH_COUNT {
            let entry = FetchPartition::default()
                .with_partition(partition)
                .with_fetch_offset(self.random.random_range(0..=layout.deep_record_count / 2))
                .with_partition_max_bytes(STALLED_FETCH_BYTES);
            let topic = FetchTopic::default()
                .with_topic(TopicName(StrBytes::from_string(name.clone())))
                .with_partitions(vec![entry]);
            let request = FetchRequest::default()
                .with_max_bytes(STALLED_FETCH_BYTES)
                .with_topics(vec![topic]);
            let header = RequestHeader::default()
                .with_request_api_key(FetchRequest::KEY)
                .with_request_api_version(STALLED_FETCH_VERSION)
                .with_correlation_id(correlation_id)
                .with_client_id(Some(StrBytes::from_string(client.get_config().client_id.clone())));
            let mut frame = BytesMut::zeroed(size_of::<i32>());
            header.encode(&mut frame, FetchRequest::header_version(STALLED_FETCH_VERSION))?;
            request.encode(&mut frame, STALLED_FETCH_VERSION)?;
            let frame_size = (frame.len() - size_of::<i32>()) as i32;
            (&mut frame[..]).put_i32(frame_size);
            stream.write_all(&frame).await?;
        }
        self.count_operation(clock);
        std::future::pending().await
    }

    /// Drops each fork after `FLOOD_RECORD_COUNT` records, which bounds the disk space.
    async fn flood_fork(&mut self, client: &Client, clock: RunClock) -> anyhow::Result<()> {
        let mut request = self.choose_fork();
        self.create_requested_fork(client, &mut request).await?;
        let (name, partition) = (&request.fork.name, request.fork.log.partition);
        let (format, recorder) = (self.shared.format, &self.shared.recorder);
        let (producer, mut value) = (self.create_producer(client), Vec::new());
        let mut byte_count = 0;
        for sequence in 0..FLOOD_RECORD_COUNT {
            let identity = RecordIdentity::new(request.source, partition, sequence);
            send_record(&producer, name, format, &identity, None, &mut value).await?;
            byte_count += format.get_size(&identity);
            if (sequence + 1).is_multiple_of(FLOOD_FLUSH_RECORD_COUNT) {
                producer.flush().await.context("cannot write to a fork")?;
                recorder.add_count(clock.get_time(), Counter::ForkAppendBytes, byte_count);
                byte_count = 0;
            }
        }
        self.drop_fork(client, name).await
    }

    /// Makes the server decompress and re-encode 16 MiB for each small request.
    async fn fork_inside_batch(&mut self, client: &Client, clock: RunClock) -> anyhow::Result<()> {
        let mut request = self.choose_fork();
        self.create_requested_fork(client, &mut request).await?;
        let parent = request.fork;
        let (partition, start_offset) = (parent.log.partition as i32, parent.fork_offset);
        write_zero_batch(client, &parent.name, partition).await?;
        loop {
            let end_offset = start_offset + self.random.random_range(1..ZERO_RECORD_COUNT);
            let (name, _) = self.allocate_fork_name();
            let options = ForkOptions {
                offsets: [(partition, end_offset)].into(),
                partitions: Some(vec![partition]),
                ..ForkOptions::new(&parent.name)
            };
            create_fork(client, &name, &options).await?;
            let partition = TopicPartition::new(&name, partition);
            let records = fetch_first_batch(client, &partition, start_offset).await?;
            let mut intact_count = 0;
            records
                .for_each_record(|record| {
                    intact_count += i64::from(record.value == Some(ZERO_VALUE))
                })
                .map_err(classify_read_error)?;
            Violation::check_end_offset(end_offset..=end_offset, start_offset + intact_count)
                .with_context(|| partition.to_string())?;
            self.drop_fork(client, &name).await?;
            self.count_operation(clock);
        }
    }
}

async fn write_zero_batch(client: &Client, topic: &str, partition: i32) -> anyhow::Result<()> {
    let config = ProducerConfig {
        linger: Duration::from_secs(3600),
        batch_size: 2 * ZERO_VALUE.len() * ZERO_RECORD_COUNT as usize,
        compression: Compression::Zstd,
        ..Default::default()
    };
    let producer = Producer::new(client, config);
    for _ in 0..ZERO_RECORD_COUNT {
        producer.send(ProducerRecord::new(topic, ZERO_VALUE).with_partition(partition)).await?;
    }
    producer.flush().await.context("cannot write to a fork")
}
