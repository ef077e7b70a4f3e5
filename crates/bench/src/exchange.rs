//! Messages between the machines and processes of a run, through a topic of the cluster under test.

use std::time::Duration;

use anyhow::Context;
use forklog_client::{
    Assignment, Client, Consumer, ConsumerConfig, Producer, ProducerConfig, ProducerRecord,
    StartOffset, TopicPartition,
};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::credentials::SETUP_CLIENT_ID;
use crate::operations::create_client;
use crate::plan::Plan;
use crate::setup::create_topic_if_missing;

/// How long the others can send nothing.
const RECEIVE_TIMEOUT: Duration = Duration::from_secs(900);

/// The discriminant is the partition.
#[derive(Clone, Copy, Debug)]
pub enum Channel {
    Readiness,
    SendLogs,
}

pub fn get_exchange_topic(plan: &Plan) -> String {
    format!("{}-exchange", plan.run_name)
}

pub async fn create_exchange_topic(client: &Client, plan: &Plan) -> anyhow::Result<()> {
    let partition_count = Channel::SendLogs as u32 + 1;
    create_topic_if_missing(client, &get_exchange_topic(plan), partition_count).await
}

/// Publishes `own_messages`, and returns the `total_count` messages of all participants.
pub async fn exchange_messages<T: Serialize + DeserializeOwned>(
    plan: &Plan,
    channel: Channel,
    own_messages: Vec<T>,
    total_count: usize,
) -> anyhow::Result<Vec<T>> {
    if own_messages.len() == total_count {
        return Ok(own_messages);
    }
    let client = create_client(&plan.bootstrap_servers, SETUP_CLIENT_ID);
    let topic = get_exchange_topic(plan);
    let producer = Producer::new(&client, ProducerConfig::default());
    for message in own_messages {
        let value = serde_json::to_vec(&message)?;
        producer.send(ProducerRecord::new(&topic, &value).with_partition(channel as i32)).await?;
    }
    producer.flush().await.with_context(|| format!("cannot write to {topic}"))?;

    let assignment =
        Assignment::new(TopicPartition::new(&topic, channel as i32), StartOffset::Offset(0));
    let mut consumer = Consumer::new(&client, ConsumerConfig::default(), vec![assignment]);
    let mut messages = Vec::new();
    while messages.len() < total_count {
        let records = tokio::time::timeout(RECEIVE_TIMEOUT, consumer.receive()).await;
        let records = records.ok().flatten().with_context(|| {
            format!(
                "received {} of {total_count} {channel:?} messages from {topic}",
                messages.len()
            )
        })??;
        records.for_each_record(|record| {
            messages.push(serde_json::from_slice(record.value.unwrap_or_default()));
        })?;
    }
    anyhow::ensure!(
        messages.len() == total_count,
        "{topic} has messages of another run; give each run its own --start-at"
    );
    let messages = messages.into_iter().collect::<Result<_, _>>();
    messages.with_context(|| format!("{topic} has a malformed {channel:?} message"))
}
