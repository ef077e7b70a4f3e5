//! Reads the source's topics, and makes their copies follow added partitions and changed configs.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use forklog_api::{
    Link, LinkedTopic, MAX_MESSAGE_BYTES, READ_DETAILS_PROTOCOL_VERSION, SourceTopic,
};
use forklog_client::{Client, ClientError, ConfigEntry, TopicMetadata};
use tokio::sync::OnceCell;

use crate::Clients;
use crate::administration::read_protocol_version;

/// The highest `max.message.bytes` of forklog, which is also its default.
const MAX_BATCH_BYTES: u64 = 16 << 20;

/// For the configs that decide which records a topic has, it also takes the source's defaults.
pub(crate) fn select_configs(configs: BTreeMap<String, ConfigEntry>) -> BTreeMap<String, String> {
    let selected = configs.iter().filter_map(|(name, ConfigEntry { value, is_default })| {
        let value = value.as_ref().filter(|value| !value.is_empty())?;
        let is_selected = match name.as_str() {
            "retention.ms"
            | "retention.bytes"
            | "cleanup.policy"
            | "delete.retention.ms"
            | "message.timestamp.type" => true,
            MAX_MESSAGE_BYTES => {
                !is_default && value.parse().is_ok_and(|n: u64| n <= MAX_BATCH_BYTES)
            }
            "max.compaction.lag.ms"
            | "min.compaction.lag.ms"
            | "partitioner"
            | "producer.idempotence.required" => !is_default,
            _ => false,
        };
        is_selected.then(|| (name.clone(), value.clone()))
    });
    selected.collect()
}

/// `None` unless the source compacts the topic.
pub(crate) fn get_tombstone_retention_ms(configs: &BTreeMap<String, String>) -> Option<i64> {
    configs.get("cleanup.policy").filter(|policy| policy.contains("compact"))?;
    configs.get("delete.retention.ms")?.parse().ok()
}

pub(crate) fn is_recreated(topic: &LinkedTopic, metadata: &TopicMetadata) -> bool {
    topic.source.uuid != [0; 16] && topic.source.uuid != *metadata.topic_id.as_bytes()
}

pub(crate) async fn describe_source_topic(
    source: &Client,
    metadata: &TopicMetadata,
) -> Result<SourceTopic, ClientError> {
    Ok(SourceTopic {
        name: metadata.name.clone(),
        uuid: metadata.topic_id.into_bytes(),
        partition_count: metadata.partitions.len() as u32,
        configs: select_configs(source.describe_configs(&metadata.name).await?),
    })
}

pub(crate) fn list_topic_names(link: &Link) -> Vec<&str> {
    link.topics.iter().map(|topic| topic.source.name.as_str()).collect()
}

/// Returns the source's metadata for each of the link's topics, with one attempt.
pub(crate) async fn read_source_metadata(
    source: &Client,
    link: &Link,
) -> Result<Vec<Result<TopicMetadata, ClientError>>> {
    let metadata = source.describe_topics(&list_topic_names(link)).await;
    let metadata = metadata.context("cannot read the source's metadata")?;
    let (actual, expected) = (metadata.cluster_id, &link.settings.source_cluster_id);
    // A cluster that has replaced the source stops the partitions, as any recreated topic does.
    let pairs = link.topics.iter().zip(&metadata.topics);
    let found = pairs.filter_map(|(topic, found)| Some(is_recreated(topic, found.as_ref().ok()?)));
    ensure!(
        actual == *expected || found.min() == Some(true),
        "the source is the cluster {actual}, but the link follows {expected}"
    );
    Ok(metadata.topics)
}

/// Returns whether a topic has changed. The error of one topic does not hold up the others.
pub(crate) async fn follow_topics(clients: &Clients, link: &Link) -> Result<bool> {
    let (mut outcome, target_version) = (Ok(false), OnceCell::new());
    for (topic, metadata) in
        link.topics.iter().zip(read_source_metadata(&clients.source, link).await?)
    {
        let result =
            async { follow_topic(clients, link, topic, &metadata?, &target_version).await }.await;
        let result = result.with_context(|| format!("cannot follow {}", topic.source.name));
        outcome = outcome.and_then(|has_changed| Ok(result? || has_changed));
    }
    outcome
}

/// Returns `current` with the placeholders of `previous`, unless the policy has changed.
fn keep_placeholders(previous: &SourceTopic, mut current: SourceTopic) -> SourceTopic {
    if previous.configs.get("cleanup.policy") == current.configs.get("cleanup.policy") {
        current.configs.retain(|name, _| !previous.may_have_placeholder(name));
        let configs =
            previous.configs.iter().filter(|(name, _)| previous.may_have_placeholder(name));
        current.configs.extend(configs.map(|(name, value)| (name.clone(), value.clone())));
    }
    current
}

async fn follow_topic(
    Clients { source, target }: &Clients,
    link: &Link,
    topic: &LinkedTopic,
    metadata: &TopicMetadata,
    target_version: &OnceCell<u32>,
) -> Result<bool> {
    ensure!(
        !is_recreated(topic, metadata),
        "the source's topic has another ID than the copied one"
    );
    let mut current = describe_source_topic(source, metadata).await?;
    let unchanged = keep_placeholders(&topic.source, current.clone());
    // A node of release 0.4 would take the real value for a change, and replace the copy's own.
    if unchanged != current
        && *target_version.get_or_try_init(|| read_protocol_version(target)).await?
            < READ_DETAILS_PROTOCOL_VERSION
    {
        current = unchanged;
    }
    ensure!(current.partition_count >= topic.source.partition_count, "its metadata is old");
    if current == topic.source {
        return Ok(false);
    }
    let (name, previous) = (link.settings.name.clone(), topic.clone());
    execute_link!(target, UpdateTopic { name, previous, current })?;
    Ok(true)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn placeholder_stays_until_the_policy_changes() {
        let create_topic = |policy: &str, retention_ms: &str| {
            let configs = [("cleanup.policy", policy), ("retention.ms", retention_ms)];
            let configs = configs.map(|(name, value)| (name.to_owned(), value.to_owned())).into();
            SourceTopic { configs, ..SourceTopic::default() }
        };
        let (previous, deleting) = (create_topic("compact", "-1"), create_topic("delete", "5"));
        assert_eq!(keep_placeholders(&previous, create_topic("compact", "5")), previous);
        assert_eq!(keep_placeholders(&previous, deleting.clone()), deleting);
    }
}
