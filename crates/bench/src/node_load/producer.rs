//! One idempotent producer's connection to one leader. Each request has one record.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use anyhow::Context;
use forklog_client::{BatchBuilder, Compression, ProducerIdentity, check_error_code};
use forklog_kafka::protocol::messages::produce_request::{PartitionProduceData, TopicProduceData};
use forklog_kafka::protocol::messages::{ProduceRequest, ProduceResponse, TopicName};

use super::connection::Connection;
use super::layout::LoadedPartition;
use super::report::LoadResults;
use super::{DRAIN_TIMEOUT, LoadPlan, RECORD_FORMAT};
use crate::checker::SendLog;
use crate::record::{RecordIdentity, Source, select_compression};
use crate::timeline::RunClock;

const PRODUCE_VERSION: i16 = 9;
/// The limit of an idempotent Kafka producer.
const MAX_IN_FLIGHT_COUNT: usize = 5;
/// An upper bound on a record's key and framing.
const RECORD_OVERHEAD: usize = 40;

#[derive(Default)]
pub struct PartitionProgress {
    next_sequence: u64,
    pub send_log: SendLog,
}

struct PendingRecord {
    identity: RecordIdentity,
    is_timed: bool,
}

pub struct ProducerConnection {
    pub connection: Connection,
    pub producer_index: u32,
    /// By partition ID.
    pub partitions: BTreeMap<u32, PartitionProgress>,
    identity: ProducerIdentity,
    compression: Compression,
    /// The records in flight, and then those that wait for a response to one of them.
    pending: VecDeque<PendingRecord>,
    /// Reused, like `value`.
    request: ProduceRequest,
    value: Vec<u8>,
}

impl ProducerConnection {
    pub fn open(
        plan: &LoadPlan,
        address: &str,
        producer_index: u32,
        identity: ProducerIdentity,
    ) -> anyhow::Result<Self> {
        let topic = TopicProduceData::default()
            .with_name(TopicName(plan.topic.clone().into()))
            .with_partition_data(vec![PartitionProduceData::default()]);
        Ok(Self {
            connection: Connection::open(
                address,
                format!("producer-{producer_index}"),
                PRODUCE_VERSION,
            )?,
            producer_index,
            partitions: BTreeMap::new(),
            identity,
            compression: select_compression(producer_index, plan.workload.compressed_share),
            pending: VecDeque::new(),
            request: ProduceRequest::default()
                .with_acks(-1)
                .with_timeout_ms(DRAIN_TIMEOUT.as_millis() as i32)
                .with_topic_data(vec![topic]),
            value: Vec::new(),
        })
    }

    pub fn has_pending_records(&self) -> bool {
        !self.pending.is_empty()
    }

    pub fn add_record(
        &mut self,
        plan: &LoadPlan,
        partition: &LoadedPartition,
        key_index: u32,
        time: Duration,
    ) {
        let progress = self.partitions.entry(partition.id).or_default();
        let identity = RecordIdentity {
            source: Source::Producer(self.producer_index),
            partition: partition.id,
            sequence: progress.next_sequence,
            key_index,
            scheduled_ns: time.as_nanos() as u64,
        };
        progress.next_sequence += 1;
        let is_timed = partition.is_measured && plan.phase.contains(&time);
        self.pending.push_back(PendingRecord { identity, is_timed });
    }

    pub fn send_requests(&mut self, clock: RunClock) -> anyhow::Result<()> {
        let window = self.pending.iter().take(MAX_IN_FLIGHT_COUNT);
        for PendingRecord { identity, .. } in window.skip(self.connection.get_in_flight_count()) {
            let key = RECORD_FORMAT.encode(identity, &mut self.value);
            let timestamp = clock.to_unix_ms(Duration::from_nanos(identity.scheduled_ns));
            let mut builder = BatchBuilder::with_capacity(self.value.len() + RECORD_OVERHEAD);
            builder.append_record(timestamp, Some(&key), Some(&self.value), &[]);
            let stamp = self.identity.create_stamp(identity.sequence.try_into()?);
            let data = &mut self.request.topic_data[0].partition_data[0];
            data.index = identity.partition as i32;
            data.records = Some(builder.finish(self.compression, stamp));
            self.connection.queue_request(&self.request)?;
        }
        self.connection.write_output()
    }

    pub fn handle_event(
        &mut self,
        buffer: &mut [u8],
        clock: RunClock,
        results: &mut LoadResults,
    ) -> anyhow::Result<()> {
        self.connection.read_input(buffer)?;
        let now = clock.get_time();
        while let Some(response) = self.connection.take_response::<ProduceResponse>()? {
            let PendingRecord { identity, is_timed } =
                self.pending.pop_front().context("a response has no request")?;
            let entry =
                response.responses.first().and_then(|topic| topic.partition_responses.first());
            let entry = entry.context("a response has no partition")?;
            check_error_code(entry.error_code, entry.error_message.as_ref())?;
            let progress = self.partitions.entry(identity.partition).or_default();
            progress.send_log.add_acknowledgement(entry.base_offset);
            if is_timed {
                results.acknowledgement.record(now - Duration::from_nanos(identity.scheduled_ns));
            }
        }
        self.send_requests(clock)
    }
}
