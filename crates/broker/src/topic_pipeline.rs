//! Overlaps a connection's consecutive CreateTopics, DeleteTopics or ListOffsets requests. A change
//! waits for the earlier ones if it may name a topic or fork that one of them names.

use std::io;

use bytes::Bytes;
use forklog_cluster::protocol::TopicKey;
use forklog_kafka::protocol::messages::{
    ApiKey, CreateTopicsRequest, DeleteTopicsRequest, ListOffsetsRequest, RequestHeader,
};
use forklog_kafka::protocol::protocol::{Encodable, HeaderVersion};
use forklog_kafka::wire::{OutputBuffer, encode_response};

use crate::connection::{Connection, Outcome, TopicOutcome};
use crate::topics::find_parent;

/// Each can read a block.
const MAX_OVERLAPPING_LOOKUPS: usize = 64;

impl Connection {
    pub(crate) async fn start_creation(
        &mut self,
        header: RequestHeader,
        body: Bytes,
    ) -> io::Result<()> {
        let size = body.len();
        let request: CreateTopicsRequest =
            self.decode_call(ApiKey::CreateTopics, header.request_api_version, body).await?;
        let names: Vec<_> = request.topics.iter().map(|topic| topic.name.to_string()).collect();
        let parents = || request.topics.iter().filter_map(find_parent);
        if self.is_any_pipelined(names.iter().map(String::as_str).chain(parents())) {
            self.drain_pipeline().await?;
        }
        self.client.has_fork_traffic |= parents().next().is_some();
        let client = self.client.clone();
        let response = async move { client.create_topics(request).await };
        self.push_topic_request(ApiKey::CreateTopics, header, size, names, response);
        Ok(())
    }

    pub(crate) async fn start_deletion(
        &mut self,
        header: RequestHeader,
        body: Bytes,
    ) -> io::Result<()> {
        let size = body.len();
        let request: DeleteTopicsRequest =
            self.decode_call(ApiKey::DeleteTopics, header.request_api_version, body).await?;
        let names = request.topics.iter().filter_map(|topic| topic.name.as_ref());
        let names: Vec<_> =
            names.chain(&request.topic_names).map(|name| name.to_string()).collect();
        // An ID can denote any name.
        let has_ids = request.topics.iter().any(|topic| !topic.topic_id.is_nil());
        if has_ids || self.is_any_pipelined(names.iter().map(String::as_str)) {
            self.drain_pipeline().await?;
        }
        let is_topic = |name: &String| {
            self.client.access.directory.find_topic(&TopicKey::Name(name.clone())).is_some()
        };
        self.client.has_fork_traffic |= !names.iter().all(is_topic);
        let client = self.client.clone();
        let response = async move { client.delete_topics(request).await };
        self.push_topic_request(ApiKey::DeleteTopics, header, size, names, response);
        if has_ids {
            self.drain_pipeline().await?;
        }
        Ok(())
    }

    /// For fork work. librdkafka sends a request for each partition, and each waits for a quorum round.
    pub(crate) async fn start_offset_lookup(
        &mut self,
        header: RequestHeader,
        body: Bytes,
    ) -> io::Result<()> {
        let (key, size, version) = (ApiKey::ListOffsets, body.len(), header.request_api_version);
        let request: ListOffsetsRequest = self.decode_call(key, version, body).await?;
        let partition_count: usize =
            request.topics.iter().map(|topic| topic.partitions.len()).sum();
        if partition_count > 1 || self.pipeline.len() >= MAX_OVERLAPPING_LOOKUPS {
            self.drain_pipeline().await?;
        }
        let is_topic = |name: &str| {
            self.client.access.directory.find_topic(&TopicKey::Name(name.into())).is_some()
        };
        self.client.has_production_traffic |= !self.client.principal.is_agent()
            && request.topics.iter().any(|topic| is_topic(&topic.name));
        let mut client = self.client.clone();
        let response = async move { client.list_offsets(version, request).await };
        self.push_topic_request(key, header, size, Vec::new(), response);
        Ok(())
    }

    fn is_any_pipelined<'a>(&self, mut names: impl Iterator<Item = &'a str>) -> bool {
        names.any(|name| self.pipelined_names.contains(name))
    }

    fn push_topic_request<R: Encodable + HeaderVersion>(
        &mut self,
        key: ApiKey,
        header: RequestHeader,
        size: usize,
        names: Vec<String>,
        response: impl Future<Output = R> + Send + 'static,
    ) {
        // A later Produce request must not reach what these names denoted before.
        self.produce_state.forget_targets();
        self.pipelined_names.extend(names.iter().cloned());
        let outcome = async move {
            let (response, mut output) = (response.await, OutputBuffer::default());
            let RequestHeader { correlation_id, request_api_version: version, .. } = header;
            let result = encode_response(&mut output, correlation_id, version, &response);
            let response = result.map(|()| output).map_err(io::Error::other);
            Outcome::Topics(TopicOutcome { names, response })
        };
        self.push_request(key, size, Box::pin(outcome));
    }

    pub(crate) fn finish_topic_request(&mut self, outcome: TopicOutcome) -> io::Result<()> {
        for name in &outcome.names {
            self.pipelined_names.remove(name);
        }
        self.output.append(outcome.response?);
        Ok(())
    }
}
