//! Answers Produce requests, in their order.

use super::ProduceOutcome;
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

impl Connection {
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
            if let Some(header) = &append.header {
                self.produce_state.retries.record_result(
                    name,
                    append.partition,
                    header,
                    outcome.start_time,
                    &mut append.result,
                );
            }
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
