//! A member of group `GROUP_ID` under the consumer protocol.

use kafka_protocol::messages::consumer_group_describe_response::DescribedGroup;
use kafka_protocol::messages::consumer_group_heartbeat_request::TopicPartitions;
use kafka_protocol::messages::*;

use crate::client::{Client, GROUP_ID, KafkaResult, REBALANCE_TIMEOUT_MS, check_code};

#[derive(Clone)]
pub struct Consumer {
    pub client: Client,
    /// The next heartbeat, with the member's epoch and the partitions that it owns.
    pub request: ConsumerGroupHeartbeatRequest,
}

impl Consumer {
    pub fn new(client: &Client, member_id: &'static str, topics: &[&'static str]) -> Self {
        let request = ConsumerGroupHeartbeatRequest::default()
            .with_group_id(GROUP_ID)
            .with_member_id(member_id.into())
            .with_rebalance_timeout_ms(REBALANCE_TIMEOUT_MS as i32);
        let mut consumer = Self { client: client.clone(), request };
        consumer.subscribe(topics);
        consumer
    }

    pub fn with_instance_id(mut self, instance_id: &'static str) -> Self {
        self.request.instance_id = Some(instance_id.into());
        self
    }

    pub fn subscribe(&mut self, topics: &[&'static str]) {
        let names = topics.iter().map(|name| TopicName((*name).into()));
        self.request.subscribed_topic_names = Some(names.collect());
    }

    pub fn get_epoch(&self) -> i32 {
        self.request.member_epoch
    }

    /// Topic IDs with partition indexes.
    pub fn list_owned(&self) -> Vec<(u64, i32)> {
        let topics = self.request.topic_partitions.iter().flatten();
        topics.flat_map(|t| t.partitions.iter().map(|i| (t.topic_id.as_u64_pair().1, *i))).collect()
    }

    /// Sends the next heartbeat, and leaves the member as if the response were lost.
    pub async fn send_request(&self) -> KafkaResult<ConsumerGroupHeartbeatResponse> {
        let context = self.client.create_context(1);
        let response = self.client.coordinator.heartbeat_consumer(&context, self.request.clone());
        let response = response.await;
        check_code(response.error_code).map(|()| response)
    }

    /// Adopts the response, and returns the number of partitions that the member then owns.
    pub async fn send_heartbeat(&mut self) -> KafkaResult<usize> {
        let response = self.send_request().await?;
        self.request.member_epoch = response.member_epoch;
        self.request.rebalance_timeout_ms = -1;
        self.request.subscribed_topic_names = None;
        self.request.subscribed_topic_regex = None;
        if let Some(assignment) = response.assignment {
            let topics = assignment.topic_partitions.into_iter().map(|topic| {
                TopicPartitions::default()
                    .with_topic_id(topic.topic_id)
                    .with_partitions(topic.partitions)
            });
            self.request.topic_partitions = Some(topics.collect());
        }
        Ok(self.list_owned().len())
    }

    /// `epoch` is -1, or -2 for a static member that will return.
    pub async fn leave_group(&self, epoch: i32) -> KafkaResult<()> {
        let request = self.request.clone().with_member_epoch(epoch);
        Self { request, ..self.clone() }.send_request().await.map(drop)
    }

    pub async fn commit_offset(&self, topic: &'static str, epoch: i32) -> KafkaResult<()> {
        let request = (self.client.create_commit_request(topic, 7))
            .with_member_id(self.request.member_id.clone())
            .with_generation_id_or_member_epoch(epoch);
        self.client.send_commit(request).await[0]
    }

    pub async fn describe_group(&self) -> KafkaResult<DescribedGroup> {
        let request = ConsumerGroupDescribeRequest::default().with_group_ids(vec![GROUP_ID]);
        let context = self.client.create_context(1);
        let mut response =
            self.client.coordinator.describe_consumer_groups(&context, request).await;
        let group = response.groups.remove(0);
        check_code(group.error_code).map(|()| group)
    }
}

/// Sends enough heartbeats for a revocation, its confirmation and a change of scope. Returns the
/// number of partitions of each member.
pub async fn reconcile_consumers(consumers: &mut [&mut Consumer]) -> Vec<usize> {
    for _ in 0..5 {
        for consumer in consumers.iter_mut() {
            consumer.send_heartbeat().await.unwrap();
        }
    }
    consumers.iter().map(|consumer| consumer.list_owned().len()).collect()
}

/// Two members with two partitions of `orders` each.
pub async fn start_consumer_pair() -> (Consumer, Consumer) {
    let client = Client::start_production();
    let mut first = Consumer::new(&client, "first", &["orders"]);
    let mut second = Consumer::new(&client, "second", &["orders"]);
    assert_eq!(reconcile_consumers(&mut [&mut first, &mut second]).await, [2, 2]);
    (first, second)
}
