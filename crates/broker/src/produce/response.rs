//! Answers Produce requests, in their order.

use std::io;
use std::time::Duration;

use forklog_cluster::{RequestError, TrafficClass};
use forklog_core::shard::{AppendError, Appended, is_sequence_after};
use forklog_kafka::protocol::ResponseError;
use forklog_kafka::protocol::messages::produce_response::{
    LeaderIdAndEpoch, NodeEndpoint, PartitionProduceResponse, TopicProduceResponse,
};
use forklog_kafka::protocol::messages::{ProduceResponse, TopicName};
use forklog_kafka::records::BatchHeader;
use forklog_kafka::wire::encode_response;
use tokio::time::Instant;

use crate::connection::Connection;
use crate::responses::{describe_brokers, split_error};
use crate::session::{ClientLibrary, ProduceOutcome, TrackedBatch};

/// A client that never reads does not notice a shutdown of the node's direction.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(1);

/// After OUT_OF_ORDER_SEQUENCE_NUMBER for such a batch, librdkafka sends it again in a new epoch.
fn is_ahead_of_log(header: BatchHeader, shard_error: Option<AppendError>) -> bool {
    matches!(shard_error, Some(AppendError::OutOfOrderSequence { expected_sequence })
        if is_sequence_after(header.base_sequence, expected_sequence))
}

impl Connection {
    /// The end of its connection is the only signal that a client with `acks=0` gets, and makes it
    /// refresh its metadata. That cannot cure a fork's final refusal, which therefore ends no
    /// connection that a topic has used. The node reads on, because records for other topics can be
    /// among those already sent.
    fn signal_refusal(&mut self, error: RequestError, needs_reconnection: bool) -> io::Result<()> {
        let is_closed = (needs_reconnection || !self.client.has_production_traffic)
            && self.shutdown_time.get_or_insert_with(Instant::now).elapsed() > SHUTDOWN_TIMEOUT;
        if is_closed { Err(io::Error::other(error.message)) } else { Ok(()) }
    }

    /// After the error code 0, librdkafka reports all earlier batches as delivered, without offsets.
    /// After DUPLICATE_SEQUENCE_NUMBER it reports only that batch, with the response's offset.
    fn could_imply_missing_batch(&self, header: BatchHeader, appended: Appended) -> bool {
        self.produce_state.retries.library == ClientLibrary::Librdkafka
            && header.producer_id >= 0
            && (appended.may_follow_gap
                || appended.may_follow_unanswered_batch
                // A forwarded result lacks both flags.
                || self.client.access.cluster.config.is_replay_node())
    }

    pub(crate) fn finish_produce(&mut self, outcome: ProduceOutcome) -> io::Result<()> {
        let (header, topics) = (&outcome.header, &outcome.topics);
        let api_version = header.request_api_version;
        let create_topic =
            |(name, _): &(TopicName, _)| TopicProduceResponse::default().with_name(name.clone());
        let mut response =
            ProduceResponse::default().with_responses(topics.iter().map(create_topic).collect());
        let (mut first_error, mut needs_reconnection, mut has_leader_hint) = (None, false, false);
        let mut last_class = self.client.get_class();
        for mut append in outcome.partitions {
            let (name, target) = &topics[append.topic_index];
            if let Some(header) = append.header {
                let (partition, arrival_time) = (append.partition, outcome.start_time);
                let batch = TrackedBatch { name, partition, header, api_version, arrival_time };
                self.produce_state.retries.record_result(
                    batch,
                    append.stored_digest,
                    &mut append.result,
                );
            }
            if let (Ok(target), Some(header), Err(error)) =
                (target, append.header, &mut append.result)
                && self.produce_state.retries.library == ClientLibrary::Librdkafka
                && error.is(ResponseError::OutOfOrderSequenceNumber)
                && target.may_have_replaced_log_of(header.producer_id)
                && !is_ahead_of_log(header, append.shard_error)
            {
                // The log has accepted a successor first. That code would be fatal for the producer.
                error.code = ResponseError::InvalidRecord.code();
            }
            last_class = target
                .as_ref()
                .map_or(last_class, |target| self.client.principal.get_class(target));
            let metrics = self.client.access.metrics.get_class(last_class);
            let mut partition = PartitionProduceResponse::default()
                .with_index(append.partition)
                .with_base_offset(-1);
            (partition.error_code, partition.error_message) = split_error(&append.result);
            match append.result {
                Ok(appended) => {
                    metrics
                        .appended_bytes
                        .inc_by(append.header.map_or(0, |header| header.size as u64));
                    (partition.base_offset, partition.log_start_offset) =
                        (appended.base_offset, appended.start_offset);
                    if let Some(header) = append.header
                        && self.could_imply_missing_batch(header, appended)
                    {
                        partition.error_code = ResponseError::DuplicateSequenceNumber.code();
                    }
                }
                Err(error) => {
                    metrics.append_errors.record_error(&error);
                    if error.is(ResponseError::RequestTimedOut) {
                        self.produce_state.session_id = None;
                    }
                    if let Ok(target) = target
                        && api_version >= 10
                        && error.is(ResponseError::NotLeaderOrFollower)
                        && let Ok(index) = target.check_partition(append.partition)
                        && let shard_id = target.get_placement().get_shard_id(index)
                        && let Some((leader, epoch)) =
                            self.client.find_other_leader(target, shard_id)
                    {
                        partition.current_leader = LeaderIdAndEpoch::default()
                            .with_leader_id(leader.into())
                            .with_leader_epoch(epoch);
                        has_leader_hint = true;
                    }
                    needs_reconnection |= error.is_retriable()
                        || (target.is_ok() && last_class == TrafficClass::Production);
                    first_error.get_or_insert(error);
                }
            }
            response.responses[append.topic_index].partition_responses.push(partition);
        }
        let (access, latency) = (&self.client.access, outcome.start_time.elapsed());
        access.metrics.get_class(last_class).append_seconds.observe(latency.as_secs_f64());
        // On a replay node, one production client must not throttle all agents.
        if last_class == TrafficClass::Production
            && first_error.is_none()
            && !access.cluster.config.is_replay_node()
        {
            access.admission.pacer.record_production_append(outcome.start_time, latency);
        }
        if !outcome.is_response_expected {
            return first_error
                .map_or(Ok(()), |error| self.signal_refusal(error, needs_reconnection));
        }
        if topics.is_empty() {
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
        if has_leader_hint {
            response.node_endpoints =
                describe_brokers!(self.client.create_routes(), NodeEndpoint, with_node_id);
        }
        encode_response(&mut self.output, header.correlation_id, api_version, &response)
            .map_err(io::Error::other)
    }
}
