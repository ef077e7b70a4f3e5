//! Overlaps a connection's consecutive CreateTopics, DeleteTopics or ListOffsets requests. A change
//! waits for the earlier ones if it may name a topic or fork that one of them names.

use std::io;

use forklog_cluster::protocol::TopicKey;
use forklog_env::HashSet;
use forklog_kafka::protocol::messages::{
    ApiKey, CreateTopicsRequest, DeleteTopicsRequest, ListOffsetsRequest, RequestHeader,
};
use forklog_kafka::protocol::protocol::Request;
use forklog_kafka::wire::{OutputBuffer, encode_response};

use crate::client::Client;
use crate::offsets::list_offsets;
use crate::topics::{create_topics, delete_topics, find_parent};
use crate::transport::Output;

/// Each can read a block.
const MAX_OVERLAPPING_LOOKUPS: usize = 64;

pub(crate) trait TopicRequest: Request + Send + 'static {
    const API_KEY: ApiKey;

    /// The topics and forks that it creates or deletes.
    fn list_changed_names(&self) -> Vec<String>;

    /// Whether it overlaps neither earlier nor later requests.
    fn is_exclusive(&self) -> bool {
        false
    }

    /// Whether it waits for the pending requests, although it changes none of their names.
    fn must_wait(&self, _pending_names: &PendingNames, _pending_count: usize) -> bool {
        false
    }

    /// Records its class in the connection's `client`, since [`Self::answer`] gets a copy.
    fn record_traffic(&self, client: &mut Client, changed_names: &[String]);

    fn answer(self, client: Client, version: i16) -> impl Future<Output = Self::Response> + Send;
}

fn is_topic(client: &Client, name: &str) -> bool {
    client.access.directory.find_topic(&TopicKey::Name(name.into())).is_some()
}

impl TopicRequest for CreateTopicsRequest {
    const API_KEY: ApiKey = ApiKey::CreateTopics;

    fn list_changed_names(&self) -> Vec<String> {
        self.topics.iter().map(|topic| topic.name.to_string()).collect()
    }

    fn must_wait(&self, pending_names: &PendingNames, _: usize) -> bool {
        self.topics.iter().filter_map(find_parent).any(|parent| pending_names.contains(parent))
    }

    fn record_traffic(&self, client: &mut Client, _: &[String]) {
        client.has_fork_traffic |= self.topics.iter().any(|topic| find_parent(topic).is_some());
    }

    async fn answer(self, client: Client, _: i16) -> Self::Response {
        create_topics(&client, self).await
    }
}

impl TopicRequest for DeleteTopicsRequest {
    const API_KEY: ApiKey = ApiKey::DeleteTopics;

    fn list_changed_names(&self) -> Vec<String> {
        let names = self.topics.iter().filter_map(|topic| topic.name.as_ref());
        names.chain(&self.topic_names).map(|name| name.to_string()).collect()
    }

    /// An ID can denote any name.
    fn is_exclusive(&self) -> bool {
        self.topics.iter().any(|topic| !topic.topic_id.is_nil())
    }

    fn record_traffic(&self, client: &mut Client, changed_names: &[String]) {
        client.has_fork_traffic |= !changed_names.iter().all(|name| is_topic(client, name));
    }

    async fn answer(self, client: Client, _: i16) -> Self::Response {
        delete_topics(&client, self).await
    }
}

/// For fork work. librdkafka sends a request for each partition, and each waits for a quorum round.
impl TopicRequest for ListOffsetsRequest {
    const API_KEY: ApiKey = ApiKey::ListOffsets;

    fn list_changed_names(&self) -> Vec<String> {
        Vec::new()
    }

    fn must_wait(&self, _: &PendingNames, pending_count: usize) -> bool {
        let partition_count: usize = self.topics.iter().map(|topic| topic.partitions.len()).sum();
        partition_count > 1 || pending_count >= MAX_OVERLAPPING_LOOKUPS
    }

    fn record_traffic(&self, client: &mut Client, _: &[String]) {
        client.has_production_traffic |= !client.principal.is_agent()
            && self.topics.iter().any(|topic| is_topic(client, &topic.name));
    }

    async fn answer(self, mut client: Client, version: i16) -> Self::Response {
        list_offsets(&mut client, version, self).await
    }
}

pub(crate) struct TopicOutcome {
    names: Vec<String>,
    response: io::Result<OutputBuffer>,
}

/// The topics and forks that a connection's pipelined requests are creating or deleting.
#[derive(Default)]
pub(crate) struct PendingNames(HashSet<String>);

impl PendingNames {
    pub fn count_names(&self) -> usize {
        self.0.len()
    }

    pub fn contains(&self, name: &str) -> bool {
        self.0.contains(name)
    }

    /// `names` are those that `request` changes. They stay pending until [`Self::finish_request`].
    pub fn start_request<R: TopicRequest>(
        &mut self,
        client: Client,
        header: RequestHeader,
        request: R,
        names: Vec<String>,
    ) -> impl Future<Output = TopicOutcome> + Send + use<R> {
        self.0.extend(names.iter().cloned());
        let RequestHeader { correlation_id, request_api_version: version, .. } = header;
        async move {
            let response = request.answer(client, version).await;
            let mut output = OutputBuffer::default();
            let result = encode_response(&mut output, correlation_id, version, &response);
            TopicOutcome { names, response: result.map(|()| output).map_err(io::Error::other) }
        }
    }

    pub fn finish_request(&mut self, outcome: TopicOutcome, output: &mut Output) -> io::Result<()> {
        for name in &outcome.names {
            self.0.remove(name);
        }
        output.buffer.append(outcome.response?);
        Ok(())
    }
}
