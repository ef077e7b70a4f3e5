//! Answers Produce requests, in their order.

use super::{PartitionAppend, ProduceOutcome};
use crate::error::RequestError;
use crate::kafka::connection::Connection;
use crate::kafka::split_error;
use crate::node::TrafficClass;
use forklog_kafka::protocol::ResponseError;
use forklog_kafka::protocol::messages::produce_response::{
    LeaderIdAndEpoch, NodeEndpoint, PartitionProduceResponse, TopicProduceResponse,
};
use forklog_kafka::protocol::messages::{ProduceResponse, TopicName};
use forklog_kafka::wire::encode_response;
use std::io;
use std::time::Duration;
use tokio::time::Instant;

const MAX_REMEMBERED_FAILURES: usize = 10_000;
/// At a failover, a batch can reach the new leader before the retry of one that the old leader refused.
/// So a gap in a producer's sequence gets a retriable error until it has lasted this long.
const GAP_TIMEOUT: Duration = Duration::from_secs(5);

impl Connection {
    /// A gap in a producer's sequence that this connection caused is reported as the error that
    /// caused it. OUT_OF_ORDER_SEQUENCE_NUMBER would make a client bump its epoch and duplicate.
    fn carry_failure_forward(&mut self, name: &str, append: &mut PartitionAppend) {
        let failures = &mut self.produce_state.failures;
        let Some(header) = append.header.filter(|header| header.producer_id >= 0) else { return };
        let gap_times = &mut self.produce_state.gap_times;
        if append.result.is_ok() && failures.is_empty() && gap_times.is_empty() {
            return;
        }
        let key = (name.to_owned(), append.partition, header.producer_id, header.producer_epoch);
        let is_successor = |(sequence, _): &(i32, _)| {
            (1..1 << 30).contains(&(header.base_sequence.wrapping_sub(*sequence) & i32::MAX))
        };
        let earlier_failure = failures.remove(&key).filter(is_successor);
        let Err(error) = &mut append.result else {
            gap_times.remove(&key);
            return;
        };
        let is_gap = error.is(ResponseError::OutOfOrderSequenceNumber)
            || error.is(ResponseError::UnknownProducerId);
        if let Some((_, cause)) = earlier_failure.as_ref().filter(|_| is_gap) {
            *error = cause.clone();
            if error.is(ResponseError::UnknownTopicOrPartition) {
                // The name exists by now.
                *error = RequestError::new(
                    ResponseError::NotEnoughReplicas,
                    "an earlier batch was refused; retry",
                );
            }
        } else if error.is(ResponseError::OutOfOrderSequenceNumber) {
            // UNKNOWN_PRODUCER_ID is not delayed: after a retry, librdkafka takes it as fatal.
            if gap_times.len() >= MAX_REMEMBERED_FAILURES {
                gap_times.clear();
            }
            if gap_times.entry(key.clone()).or_insert_with(Instant::now).elapsed() < GAP_TIMEOUT {
                // It is no failure to carry forward: the batch that fills the gap precedes it.
                let message = format!("{}; retry after the earlier batch", error.message);
                *error = RequestError::new(ResponseError::NotEnoughReplicas, message);
                return;
            }
        }
        if failures.len() >= MAX_REMEMBERED_FAILURES {
            failures.clear();
        }
        let failure = earlier_failure
            .or_else(|| error.is_retriable().then(|| (header.base_sequence, error.clone())));
        failures.extend(failure.map(|failure| (key, failure)));
    }

    pub(in crate::kafka) fn finish_produce(&mut self, outcome: ProduceOutcome) -> io::Result<()> {
        let (header, topics) = (&outcome.header, &outcome.topics);
        let create_topic =
            |(name, _): &(TopicName, _)| TopicProduceResponse::default().with_name(name.clone());
        let mut response =
            ProduceResponse::default().with_responses(topics.iter().map(create_topic).collect());
        let (mut first_error, mut has_leader_hint, mut last_class) =
            (None, false, self.client.get_class());
        for mut append in outcome.partitions {
            let (name, target) = &topics[append.topic_index];
            self.carry_failure_forward(name, &mut append);
            last_class = target
                .as_ref()
                .map_or(last_class, |target| self.client.principal.get_class(target));
            let metrics = self.client.node.metrics.get_class(last_class);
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
                }
                Err(error) => {
                    metrics.append_errors.record_error(&error);
                    if error.is(ResponseError::UnknownProducerId) {
                        // Without a start offset, the Java client repeats the batch for ever.
                        partition.log_start_offset = 0;
                    }
                    if let (Ok(target), true) = (
                        target,
                        header.request_api_version >= 10
                            && error.is(ResponseError::NotLeaderOrFollower),
                    ) && let Some((leader, epoch)) = self.client.find_other_leader(
                        target,
                        target.get_placement().get_shard_id(append.partition as u32),
                    ) {
                        partition.current_leader = LeaderIdAndEpoch::default()
                            .with_leader_id(leader.into())
                            .with_leader_epoch(epoch);
                        has_leader_hint = true;
                    }
                    first_error.get_or_insert(error);
                }
            }
            response.responses[append.topic_index].partition_responses.push(partition);
        }
        let (node, latency) = (&self.client.node, outcome.start_time.elapsed());
        node.metrics.get_class(last_class).append_seconds.observe(latency.as_secs_f64());
        if last_class == TrafficClass::Production && first_error.is_none() {
            node.admission.pacer.record_production_append(outcome.start_time, latency);
        }
        if !outcome.is_response_expected {
            // Closing the connection is the only signal that such a client gets.
            return first_error.map_or(Ok(()), |error| Err(io::Error::other(error.message)));
        }
        if has_leader_hint {
            response.node_endpoints =
                crate::kafka::describe_brokers!(self.client, NodeEndpoint, with_node_id);
        }
        encode_response(
            &mut self.output,
            header.correlation_id,
            header.request_api_version,
            &response,
        )
        .map_err(io::Error::other)
    }
}
