//! Operations on the offsets of partitions.

use std::collections::BTreeMap;

use forklog_api::TOPIC_ID_TAG;
use forklog_kafka::protocol::messages::delete_records_request::{
    DeleteRecordsPartition, DeleteRecordsTopic,
};
use forklog_kafka::protocol::messages::{DeleteRecordsRequest, TopicName};
use futures::future::join_all;

use super::{Client, Retry};
use crate::{
    ClientError, Connection, ListedOffset, OffsetQuery, Result, TopicPartition, check_error_code,
};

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
    /// It fails if the topic is dropped and created again meanwhile.
    pub async fn delete_records(&self, partition: &TopicPartition, offset: i64) -> Result<i64> {
        self.invalidate_topic_metadata(&partition.topic);
        let topic_id = self.get_topic_metadata(&partition.topic).await?.topic_id;
        let entry = DeleteRecordsPartition::default()
            .with_partition_index(partition.partition)
            .with_offset(offset);
        let topic = DeleteRecordsTopic::default()
            .with_name(TopicName(partition.topic.clone()))
            .with_partitions(vec![entry])
            .with_unknown_tagged_field(TOPIC_ID_TAG, topic_id.as_bytes().to_vec().into());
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
}
