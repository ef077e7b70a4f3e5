//! Operations on the offsets of partitions and of consumer groups.

use std::collections::BTreeMap;

use forklog_kafka::protocol::messages::delete_records_request::{
    DeleteRecordsPartition, DeleteRecordsTopic,
};
use forklog_kafka::protocol::messages::offset_commit_request::{
    OffsetCommitRequestPartition, OffsetCommitRequestTopic,
};
use forklog_kafka::protocol::messages::offset_fetch_request::OffsetFetchRequestTopic;
use forklog_kafka::protocol::messages::{
    DeleteRecordsRequest, FindCoordinatorRequest, GroupId, OffsetCommitRequest, OffsetFetchRequest,
    TopicName,
};
use forklog_kafka::protocol::protocol::StrBytes;
use futures::future::join_all;

use super::{Client, Retry, format_address};
use crate::topic_partition::{copy_string, group_by_topic};
use crate::{
    ClientError, Connection, ListedOffset, OffsetQuery, Result, TopicPartition, check_error_code,
};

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
    /// Returns the shared connection to the cached leader of `partition`, with one attempt. Call
    /// [`invalidate_topic_metadata`](Self::invalidate_topic_metadata) if that node refuses a request.
    pub async fn get_leader_connection(&self, partition: &TopicPartition) -> Result<Connection> {
        let metadata = self.try_get_topic_metadata(&partition.topic).await?;
        let connect =
            async { self.get_connection(metadata.get_leader(partition.partition)?).await };
        connect.await.inspect_err(|_| self.invalidate_topic_metadata(&partition.topic))
    }

    pub async fn list_offset(
        &self,
        partition: &TopicPartition,
        query: OffsetQuery,
    ) -> Result<ListedOffset> {
        Ok(self.list_offsets(&[(partition.clone(), query)]).await?[0])
    }

    /// Returns one offset for each query, in order, with one request for each leader. The
    /// partitions must be distinct.
    pub async fn list_offsets(
        &self,
        queries: &[(TopicPartition, OffsetQuery)],
    ) -> Result<Vec<ListedOffset>> {
        let mut offsets = vec![None; queries.len()];
        let mut retry = Retry::new(self);
        while let Err(error) = self.try_list_offsets(queries, &mut offsets).await {
            for ((partition, _), _) in
                queries.iter().zip(&offsets).filter(|entry| entry.1.is_none())
            {
                self.invalidate_topic_metadata(&partition.topic);
            }
            retry.back_off(error).await?;
        }
        Ok(offsets.into_iter().flatten().collect())
    }

    /// Fills in the missing `offsets`.
    async fn try_list_offsets(
        &self,
        queries: &[(TopicPartition, OffsetQuery)],
        offsets: &mut [Option<ListedOffset>],
    ) -> Result<()> {
        let mut indexes_by_leader = BTreeMap::<i32, Vec<usize>>::new();
        for (index, (partition, _)) in queries.iter().enumerate() {
            if offsets[index].is_none() {
                let metadata = self.try_get_topic_metadata(&partition.topic).await?;
                let leader = metadata.get_leader(partition.partition)?;
                indexes_by_leader.entry(leader).or_default().push(index);
            }
        }
        let responses =
            join_all(indexes_by_leader.into_iter().map(|(leader, indexes)| async move {
                let queries: Vec<_> = indexes.iter().map(|index| queries[*index].clone()).collect();
                let results = self.get_connection(leader).await?.list_offsets(&queries).await?;
                Ok(indexes.into_iter().zip(results))
            }));
        let mut outcome = Ok(());
        for response in responses.await {
            match response {
                Ok(results) => results.for_each(|(index, result)| match result {
                    Ok(offset) => offsets[index] = Some(offset),
                    Err(error) => outcome = Err(error),
                }),
                Err(error) => outcome = Err(error),
            }
        }
        outcome
    }

    /// Deletes the records before `offset` (-1: the end), and returns the new log start offset.
    pub async fn delete_records(&self, partition: &TopicPartition, offset: i64) -> Result<i64> {
        let entry = DeleteRecordsPartition::default()
            .with_partition_index(partition.partition)
            .with_offset(offset);
        let topic = DeleteRecordsTopic::default()
            .with_name(TopicName(partition.topic.clone()))
            .with_partitions(vec![entry]);
        let request = DeleteRecordsRequest::default()
            .with_topics(vec![topic])
            .with_timeout_ms(self.get_config().get_broker_timeout_ms());
        let attempt = || async {
            let response = self.get_leader_connection(partition).await?.send(&request).await?;
            let entry = response.topics.first().and_then(|topic| topic.partitions.first());
            let entry = entry.ok_or_else(|| ClientError::from_missing_entry(partition))?;
            check_error_code(entry.error_code, None)?;
            Ok(entry.low_watermark)
        };
        Retry::new(self)
            .run(|| async {
                attempt().await.inspect_err(|_| self.invalidate_topic_metadata(&partition.topic))
            })
            .await
    }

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
        let address = self.0.selected_node.lock().address.clone();
        if let Some(address) = address.filter(|_| error.is_retriable()) {
            self.rotate_node(&address, false);
        }
    }

    /// Returns the committed offsets of `group_id` for `partitions`, or for all partitions if that
    /// is `None`. A partition without a commit is omitted.
    pub async fn fetch_group_offsets(
        &self,
        group_id: &str,
        partitions: Option<&[TopicPartition]>,
    ) -> Result<BTreeMap<TopicPartition, i64>> {
        let attempt =
            |connection| async move { fetch_offsets(&connection, group_id, partitions).await };
        self.retry_on_coordinator(group_id, attempt).await
    }

    /// Commits offsets for a group that has no members.
    pub async fn commit_group_offsets(
        &self,
        group_id: &str,
        offsets: &BTreeMap<TopicPartition, i64>,
    ) -> Result<()> {
        let membership = &Membership::new(group_id);
        let attempt =
            |connection| async move { commit_offsets(&connection, membership, offsets).await };
        self.retry_on_coordinator(group_id, attempt).await
    }
}

pub(crate) async fn fetch_offsets(
    connection: &Connection,
    group_id: &str,
    partitions: Option<&[TopicPartition]>,
) -> Result<BTreeMap<TopicPartition, i64>> {
    let topics = partitions.map(|partitions| {
        let indexes = partitions.iter().map(|partition| (partition, partition.partition));
        group_by_topic(BTreeMap::from_iter(indexes), |name, indexes| {
            OffsetFetchRequestTopic::default().with_name(name).with_partition_indexes(indexes)
        })
    });
    let request = OffsetFetchRequest::default()
        .with_group_id(GroupId(copy_string(group_id)))
        .with_topics(topics);
    let response = connection.send(&request).await?;
    check_error_code(response.error_code, None)?;
    let mut offsets = BTreeMap::new();
    for topic in &response.topics {
        for entry in &topic.partitions {
            check_error_code(entry.error_code, None)?;
            if entry.committed_offset >= 0 {
                let partition = TopicPartition::from_name(&topic.name, entry.partition_index);
                offsets.insert(partition, entry.committed_offset);
            }
        }
    }
    Ok(offsets)
}

pub(crate) async fn commit_offsets(
    connection: &Connection,
    membership: &Membership,
    offsets: &BTreeMap<TopicPartition, i64>,
) -> Result<()> {
    let partitions = offsets.iter().map(|(partition, offset)| {
        let entry =
            OffsetCommitRequestPartition::default().with_partition_index(partition.partition);
        (partition, entry.with_committed_offset(*offset))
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
