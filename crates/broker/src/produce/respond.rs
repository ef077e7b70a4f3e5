//! The last stage: builds the response to a request from the results of its batches.

use std::io;

use forklog_access::Direction;
use forklog_cluster::{RequestError, TrafficClass};
use forklog_core::shard::{AppendError, Appended, is_sequence_after};
use forklog_kafka::protocol::ResponseError;
use forklog_kafka::protocol::messages::ProduceResponse;
use forklog_kafka::protocol::messages::produce_response::{
    LeaderIdAndEpoch, NodeEndpoint, PartitionProduceResponse, TopicProduceResponse,
};
use forklog_kafka::records::BatchHeader;
use forklog_logs::Target;

use super::outcome::{PartitionAppend, ProduceOutcome, ResolvedTopic};
use crate::broker_aliases::{get_alias_count, get_alias_id, select_alias};
use crate::client::Client;
use crate::client_profile::ClientLibrary;
use crate::responses::{describe_brokers, split_error};
use crate::transport::{Output, Shutdown};

const MIN_LEADER_HINT_VERSION: i16 = 10;

/// Whether the client moves to a leader that a successful response names.
pub(super) fn takes_leader_from_success(client: &Client, outcome: &ProduceOutcome) -> bool {
    client.profile.get_library() == ClientLibrary::Librdkafka
        && outcome.header.request_api_version >= MIN_LEADER_HINT_VERSION
        && outcome.is_response_expected
        && !client.access.cluster.config.is_replay_node()
}

/// After OUT_OF_ORDER_SEQUENCE_NUMBER for such a batch, librdkafka sends it again in a new epoch.
fn is_ahead_of_log(header: BatchHeader, shard_error: Option<AppendError>) -> bool {
    matches!(shard_error, Some(AppendError::OutOfOrderSequence { expected_sequence })
        if is_sequence_after(header.base_sequence, expected_sequence))
}

/// After the error code 0, librdkafka reports all earlier batches as delivered, without offsets.
/// After DUPLICATE_SEQUENCE_NUMBER it reports only that batch, with the response's offset.
/// A transaction's earlier batches are never missing.
fn could_imply_missing_batch(client: &Client, header: BatchHeader, appended: Appended) -> bool {
    client.profile.get_library() == ClientLibrary::Librdkafka
        && header.producer_id >= 0
        && !header.is_transactional
        && (appended.may_follow_gap
            || appended.may_follow_unanswered_batch
            // A forwarded result lacks both flags.
            || client.access.cluster.config.is_replay_node())
}

pub(super) struct ResponseBuilder<'a> {
    client: &'a Client,
    outcome: &'a ProduceOutcome,
    response: ProduceResponse,
    first_error: Option<RequestError>,
    /// A new connection, and the metadata that comes with it, can cure one of the errors.
    needs_reconnection: bool,
    has_leader_hint: bool,
    /// A node and one of its aliases. Their client has one partition in a request.
    hinted_alias: Option<(i32, i32)>,
    /// That of the last partition with a target.
    last_class: TrafficClass,
}

impl<'a> ResponseBuilder<'a> {
    pub fn new(client: &'a Client, outcome: &'a ProduceOutcome) -> Self {
        let create_topic = |(topic, _): &ResolvedTopic| {
            TopicProduceResponse::default().with_name(topic.name.clone()).with_topic_id(topic.uuid)
        };
        let topics = outcome.topics.iter().map(create_topic).collect();
        Self {
            client,
            outcome,
            response: ProduceResponse::default().with_responses(topics),
            first_error: None,
            needs_reconnection: false,
            has_leader_hint: false,
            hinted_alias: None,
            last_class: client.get_class(),
        }
    }

    pub fn add_partition(&mut self, mut append: PartitionAppend) {
        let (client, target) = (self.client, &self.outcome.topics[append.topic_index].1);
        if let (Ok(target), Some(header), Err(error)) = (target, append.header, &mut append.result)
            && client.profile.get_library() == ClientLibrary::Librdkafka
            && error.is(ResponseError::OutOfOrderSequenceNumber)
            && target.may_have_replaced_log_of(header.producer_id)
            && !is_ahead_of_log(header, append.shard_error)
        {
            // The log has accepted a successor first. That code would be fatal for the producer.
            error.code = ResponseError::InvalidRecord.code();
        }
        if let Ok(target) = target {
            self.last_class = client.principal.get_class(target);
        }
        let metrics = client.access.metrics.get_class(self.last_class);
        let mut partition =
            PartitionProduceResponse::default().with_index(append.partition).with_base_offset(-1);
        (partition.error_code, partition.error_message) = split_error(&append.result);
        match append.result {
            Ok(appended) => {
                let byte_count = append.header.map_or(0, |header| header.size as u64);
                metrics.appended_bytes.inc_by(byte_count);
                if let Ok(target) = target {
                    let (meter, log) =
                        (&client.access.metrics.throughput, (target, append.partition as u32));
                    meter.add_bytes(Direction::Append, &client.principal, log, byte_count);
                }
                (partition.base_offset, partition.log_start_offset) =
                    (appended.base_offset, appended.start_offset);
                partition.log_append_time_ms = appended.log_append_time_ms.map_or(-1, i64::from);
                if let Some(header) = append.header
                    && could_imply_missing_batch(client, header, appended)
                {
                    partition.error_code = ResponseError::DuplicateSequenceNumber.code();
                }
                if let Ok(target) = target
                    && append.is_forwarded
                {
                    self.add_leader_hint(target, &mut partition);
                }
            }
            Err(error) => {
                metrics.append_errors.record_error(&error);
                if let Ok(target) = target
                    && error.is(ResponseError::NotLeaderOrFollower)
                {
                    self.add_leader_hint(target, &mut partition);
                }
                let is_throttled = error.is(ResponseError::NotEnoughReplicas);
                self.needs_reconnection |= (error.is_retriable() && !is_throttled)
                    || (target.is_ok() && self.last_class == TrafficClass::Production);
                self.first_error.get_or_insert(error);
            }
        }
        self.response.responses[append.topic_index].partition_responses.push(partition);
    }

    fn add_leader_hint(&mut self, target: &Target, partition: &mut PartitionProduceResponse) {
        if self.outcome.header.request_api_version >= MIN_LEADER_HINT_VERSION
            && let Ok(index) = target.check_partition(partition.index)
            && let shard_id = target.get_shard_id(&self.client.access.cluster, index)
            && let Some((leader, epoch)) = self.client.find_other_leader(target, shard_id)
        {
            let alias_count = if target.is_fork() { 1 } else { get_alias_count(self.client) };
            let alias_index = select_alias(target.get_id(), partition.index, alias_count);
            self.hinted_alias = Some((leader, alias_index)).filter(|_| alias_index > 0);
            let leader = get_alias_id(leader, alias_index);
            partition.current_leader =
                LeaderIdAndEpoch::default().with_leader_id(leader.into()).with_leader_epoch(epoch);
            self.has_leader_hint = true;
        }
    }

    /// Call it after the last partition.
    pub fn record_latency(&self) {
        let (start_time, is_ok) = (self.outcome.start_time, self.first_error.is_none());
        self.client.access.record_append_latency(self.last_class, start_time, is_ok);
    }

    /// The end of its connection is the only signal that a client with `acks=0` gets, and makes it
    /// refresh its metadata. That cannot cure a fork's throttling or final refusal, which end no
    /// connection that a topic has used. The node reads on, because records for other topics can be
    /// among those already sent.
    pub fn signal_refusal(self, shutdown: &mut Shutdown) -> io::Result<()> {
        if let Some(error) = self.first_error
            && (self.needs_reconnection || !self.client.has_production_traffic)
        {
            shutdown.start();
            if shutdown.has_timed_out() {
                return Err(io::Error::other(error.message));
            }
        }
        Ok(())
    }

    pub fn push_response(self, output: &mut Output) -> io::Result<()> {
        let mut response = self.response;
        if response.responses.is_empty() {
            // kafkajs sends such a request after confusing two brokers, and takes a response without
            // an error as the success of the records that it left out.
            let partition = PartitionProduceResponse::default()
                .with_index(-1)
                .with_base_offset(-1)
                .with_error_code(ResponseError::InvalidRequest.code())
                .with_error_message(Some("the Produce request names no topic".into()));
            response
                .responses
                .push(TopicProduceResponse::default().with_partition_responses(vec![partition]));
        }
        if self.has_leader_hint {
            response.node_endpoints =
                describe_brokers!(self.client.create_routes(), NodeEndpoint, with_node_id);
        }
        if let Some((node_id, alias_index)) = self.hinted_alias
            && let Some(node) = response.node_endpoints.iter().find(|node| node.node_id == node_id)
        {
            let alias = node.clone().with_node_id(get_alias_id(node_id, alias_index).into());
            response.node_endpoints.push(alias);
        }
        output.push_response(&self.outcome.header, &response)
    }
}
