//! Finds a group's coordinator, and fetches and commits its offsets.

use std::collections::BTreeMap;

use forklog_kafka::protocol::messages::offset_commit_request::{
    OffsetCommitRequestPartition, OffsetCommitRequestTopic,
};
use forklog_kafka::protocol::messages::offset_fetch_request::OffsetFetchRequestTopic;
use forklog_kafka::protocol::messages::{
    FindCoordinatorRequest, GroupId, OffsetCommitRequest, OffsetFetchRequest,
};
use forklog_kafka::protocol::protocol::StrBytes;

use super::{Client, OffsetSnapshot, Retry, format_address};
use crate::topic_partition::{copy_string, group_by_topic};
use crate::{ClientError, Connection, Result, TopicPartition, check_error_code};

/// A consumer's identity in its group.
#[derive(Clone, Debug)]
pub(crate) struct Membership {
    pub group_id: GroupId,
    pub member_id: StrBytes,
    pub generation_id: i32,
}

impl Membership {
    /// Returns the identity of a client that has not joined the group.
    pub fn new(group_id: &str) -> Self {
        let group_id = GroupId(copy_string(group_id));
        Self { group_id, member_id: StrBytes::new(), generation_id: -1 }
    }
}

impl Client {
    /// Returns the `HOST:PORT` address of the coordinator of `group_id`, with one attempt.
    pub async fn find_coordinator(&self, group_id: &str) -> Result<String> {
        let request = FindCoordinatorRequest::default().with_key(copy_string(group_id));
        self.call_any_node(|connection| async move {
            let response = connection.send(&request).await?;
            check_error_code(response.error_code, response.error_message.as_ref())?;
            Ok(format_address(&response.host, response.port))
        })
        .await
    }

    /// Calls `attempt` with a connection to the coordinator of `group_id`, until it succeeds or
    /// fails with a final error.
    pub async fn retry_on_coordinator<T, F: Future<Output = Result<T>>>(
        &self,
        group_id: &str,
        attempt: impl Fn(Connection) -> F,
    ) -> Result<T> {
        Retry::new(self)
            .run(|| async {
                let result = async {
                    attempt(self.get_connection_to(&self.find_coordinator(group_id).await?).await?)
                        .await
                };
                result.await.inspect_err(|error| self.report_coordinator_error(error))
            })
            .await
    }

    /// The node that named a failing coordinator may itself be cut off from the cluster.
    pub(crate) fn report_coordinator_error(&self, error: &ClientError) {
        if error.is_retriable() {
            self.select_next_node();
        }
    }

    /// Returns the committed offsets of `group_id` for `partitions`, or for all partitions if that
    /// is `None`. A partition without a commit is omitted.
    pub async fn fetch_group_offsets(
        &self,
        group_id: &str,
        partitions: Option<&[TopicPartition]>,
    ) -> Result<BTreeMap<TopicPartition, i64>> {
        let attempt = |connection| async move {
            fetch_snapshot(&connection, group_id, partitions, false).await
        };
        Ok(self.retry_on_coordinator(group_id, attempt).await?.list_committed())
    }

    /// Commits offsets for a group that has no members.
    pub async fn commit_group_offsets(
        &self,
        group_id: &str,
        offsets: &BTreeMap<TopicPartition, i64>,
    ) -> Result<()> {
        let membership = &Membership::new(group_id);
        let attempt = |connection| async move {
            commit_offsets(&connection, membership, offsets, &BTreeMap::new()).await
        };
        self.retry_on_coordinator(group_id, attempt).await
    }
}

/// With `is_stable`, it fails with the retriable `UnstableOffsetCommit` while an open transaction has an
/// offset for one of `partitions`.
pub(crate) async fn fetch_snapshot(
    connection: &Connection,
    group_id: &str,
    partitions: Option<&[TopicPartition]>,
    is_stable: bool,
) -> Result<OffsetSnapshot> {
    let topics = partitions.map(|partitions| {
        let indexes = partitions.iter().map(|partition| (partition, partition.partition));
        group_by_topic(BTreeMap::from_iter(indexes), |name, indexes| {
            OffsetFetchRequestTopic::default().with_name(name).with_partition_indexes(indexes)
        })
    });
    let request = OffsetFetchRequest::default()
        .with_group_id(GroupId(copy_string(group_id)))
        .with_require_stable(is_stable)
        .with_topics(topics);
    let response = connection.send(&request).await?;
    check_error_code(response.error_code, None)?;
    let mut offsets = BTreeMap::new();
    for topic in &response.topics {
        for entry in &topic.partitions {
            check_error_code(entry.error_code, None)?;
            let partition = TopicPartition::from_name(&topic.name, entry.partition_index);
            offsets.insert(partition, (entry.committed_offset, entry.committed_leader_epoch));
        }
    }
    Ok(OffsetSnapshot { offsets, is_whole_group: partitions.is_none() })
}

pub(crate) async fn commit_offsets(
    connection: &Connection,
    membership: &Membership,
    offsets: &BTreeMap<TopicPartition, i64>,
    log_epochs: &BTreeMap<TopicPartition, i32>,
) -> Result<()> {
    let partitions = offsets.iter().map(|(partition, offset)| {
        let entry =
            OffsetCommitRequestPartition::default().with_partition_index(partition.partition);
        let epoch = log_epochs.get(partition).copied().unwrap_or(-1);
        (partition, entry.with_committed_offset(*offset).with_committed_leader_epoch(epoch))
    });
    let request = OffsetCommitRequest::default()
        .with_group_id(membership.group_id.clone())
        .with_member_id(membership.member_id.clone())
        .with_generation_id_or_member_epoch(membership.generation_id)
        .with_topics(group_by_topic(partitions, |name, partitions| {
            OffsetCommitRequestTopic::default().with_name(name).with_partitions(partitions)
        }));
    let response = connection.send(&request).await?;
    let mut entries = response.topics.iter().flat_map(|topic| &topic.partitions);
    entries.try_for_each(|entry| check_error_code(entry.error_code, None))
}
