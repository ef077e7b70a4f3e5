//! A copy deletes by the last retention that the link has read, which the source can have raised since.

use std::collections::BTreeMap;

use anyhow::Result;
use forklog_api::{CopyState, FORK_PROMOTE_ENABLE, Link, LinkedPartitionId};
use forklog_client::{Client, OffsetQuery, TopicPartition, check_error_code};
use forklog_kafka::protocol::messages::describe_log_dirs_request::DescribableLogDirTopic;
use forklog_kafka::protocol::messages::{DescribeLogDirsRequest, TopicName};

use crate::Clients;
use crate::administration::{read_copies, read_copy_states};
use crate::source_topics::select_configs;
use crate::start_offsets::read_starts;

const RETENTION_CONFIGS: [&str; 3] = ["cleanup.policy", "retention.bytes", "retention.ms"];
/// A chunk is sealed within 10 minutes, and `max_trimmed_time_ms` can be that of its last record.
const MAX_CHUNK_SPAN_MS: i64 = 11 * 60_000;

/// Returns the bytes of the leader's replica of `partition`.
async fn read_partition_size(target: &Client, partition: &TopicPartition) -> Result<i64> {
    let topic = DescribableLogDirTopic::default()
        .with_topic(TopicName(partition.topic.to_string().into()))
        .with_partitions(vec![partition.partition]);
    let request = DescribeLogDirsRequest::default().with_topics(Some(vec![topic]));
    let response = target.get_leader_connection(partition).await?.send(&request).await?;
    check_error_code(response.error_code, None)?;
    let topics = response.results.iter().flat_map(|directory| &directory.topics);
    Ok(topics.flat_map(|topic| &topic.partitions).map(|entry| entry.partition_size).sum())
}

/// The time of a record that `retention.ms` is compared with.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum RetentionTime {
    /// Kafka's. It deletes whole segments, so its earlier start alone shows nothing.
    Timestamp,
    /// That of forklog. No request shows it, but it precedes that of the copy. So under equal configs,
    /// the source deletes what the copy has deleted, in its next pass or with its evicted chunk.
    Append,
}

/// What the copies of `link` had deleted at one time.
pub(crate) struct DeletedRecords {
    link: Link,
    starts: BTreeMap<LinkedPartitionId, i64>,
    /// They were read after `starts`.
    copies: Vec<CopyState>,
}

impl DeletedRecords {
    pub async fn read(target: &Client, link: &Link, has_details: bool) -> Result<Self> {
        let starts = read_starts(target, link).await?;
        let copies = read_copy_states(target, link, has_details).await?;
        Ok(Self { link: link.clone(), starts, copies })
    }

    /// Whether `link` still has the same topics and configs.
    pub fn has_topics(&self, link: &Link) -> bool {
        self.link.topics == link.topics
    }

    /// Describes the records that a copy with its source's retention has deleted, and that the source's
    /// retention keeps by `time`.
    pub async fn find_retained_offsets(
        &self,
        Clients { source, target }: &Clients,
        time: RetentionTime,
    ) -> Result<Option<String>> {
        let Self { link, starts, copies } = self;
        let mut partitions = Vec::from_iter(link.iter_partitions().zip(copies));
        partitions.retain(|((_, id), copy)| starts.get(id) > Some(&copy.position.first_offset));
        if partitions.is_empty() {
            return Ok(None);
        }
        let current_copies = read_copies(target, link).await?;
        let now_ms = current_copies.iter().map(|copy| copy.read_time_ms).max().unwrap_or(0);
        for partitions in partitions.chunk_by(|left, right| left.0.1.topic_id == right.0.1.topic_id)
        {
            let topic = &partitions[0].0.0.source;
            let (name, configs) = (&topic.name, &topic.configs);
            let local_configs = select_configs(target.describe_configs(name).await?);
            let deletes =
                configs.get("cleanup.policy").is_none_or(|policy| policy.contains("delete"));
            let get_limit = |key: &str| {
                configs.get(key)?.parse::<i64>().ok().filter(|limit| deletes && *limit >= 0)
            };
            if RETENTION_CONFIGS.iter().any(|key| configs.get(*key) != local_configs.get(*key)) {
                continue;
            }
            let cutoff_ms = get_limit("retention.ms").map_or(0, |ms| (now_ms - ms).max(0));
            let (mut partitions, mut min_timestamp) = (partitions.to_vec(), cutoff_ms);
            if time == RetentionTime::Append {
                if !source.describe_configs(name).await?.contains_key(FORK_PROMOTE_ENABLE) {
                    continue;
                }
                // The time is unknown in a base, whose evicted chunk release 0.4 can keep for days.
                let min_ms = cutoff_ms + MAX_CHUNK_SPAN_MS;
                partitions.retain(|(_, c)| c.max_trimmed_time_ms.is_some_and(|ms| ms >= min_ms));
                min_timestamp = 0;
            }
            let queries = Vec::from_iter(partitions.iter().map(|((_, id), _)| {
                (
                    TopicPartition::new(name, id.partition as i32),
                    OffsetQuery::Timestamp(min_timestamp),
                )
            }));
            let first_retained = source.list_offsets(&queries).await?;
            let rows = partitions.iter().zip(&queries).zip(first_retained);
            for ((((_, id), _), (partition, _)), retained) in rows {
                if !(0..starts[id]).contains(&retained.offset) {
                    continue;
                }
                // `retention.bytes` deletes only records without which that many bytes remain.
                let is_deleted_by_size = match get_limit("retention.bytes") {
                    Some(limit) => read_partition_size(target, partition).await? >= limit,
                    None => false,
                };
                if !is_deleted_by_size {
                    return Ok(Some(format!(
                        "the copy has deleted the offsets {} to {} of partition {} of {name}, which the \
                         source retains: drop the topic here and link it again, or add \
                         --accept-deleted-records",
                        retained.offset,
                        starts[id] - 1,
                        id.partition
                    )));
                }
            }
        }
        Ok(None)
    }
}
