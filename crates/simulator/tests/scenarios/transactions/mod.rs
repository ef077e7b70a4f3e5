//! Transactions of both protocol generations, driven request by request.

mod availability;
mod evicted_aborts;
mod faults;
mod forks;
mod pipeline;
mod producer;
mod promotions;
mod protocol;
mod reads;

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, ensure};
use forklog_client::protocol::messages::fetch_request::{FetchPartition, FetchTopic};
use forklog_client::protocol::messages::offset_fetch_request::OffsetFetchRequestTopic;
use forklog_client::protocol::messages::{FetchRequest, GroupId, OffsetFetchRequest, TopicName};
use forklog_client::{Connection, FetchedRecords, ResponseError, TopicPartition, check_error_code};
use forklog_kafka::records::split_batches;
use forklog_simulator::{ClusterSettings, wait_until};
use tokio::time::sleep;

use self::producer::get_error_code;
pub use self::producer::{Generation, Producer};
use crate::membership::create_settings;
use crate::scenario::*;

const GROUP: &str = "billing";
const GENERATIONS: [Generation; 2] = [Generation::Classic, Generation::EpochPerTransaction];

impl Scenario {
    /// The records below the last stable offset that a `read_committed` consumer gets.
    async fn read_committed(&self, partition: &TopicPartition) -> Result<Vec<i64>> {
        Ok(self.read_committed_from(partition, 0).await?.0)
    }

    /// Also returns the offset at which the read has ended.
    async fn read_committed_from(
        &self,
        partition: &TopicPartition,
        offset: i64,
    ) -> Result<(Vec<i64>, i64)> {
        let read = async |leader: Connection| {
            let (mut record_ids, mut start_offset) = (Vec::new(), offset);
            loop {
                let entry = FetchPartition::default()
                    .with_partition(partition.partition)
                    .with_fetch_offset(start_offset)
                    .with_partition_max_bytes(1 << 20);
                let topic = FetchTopic::default().with_topic(TopicName(partition.topic.clone()));
                let request = FetchRequest::default()
                    .with_isolation_level(1)
                    .with_topics(vec![topic.with_partitions(vec![entry])]);
                let data = leader.send(&request).await?.responses.remove(0).partitions.remove(0);
                check_error_code(data.error_code, None)?;
                let batches = split_batches(data.records.unwrap_or_default());
                let batches: Vec<_> = batches.collect::<Result<_, _>>()?;
                let next_offset =
                    batches.last().map_or(start_offset, |batch| batch.get_end_offset());
                let (partition, high_watermark) = (partition.clone(), data.high_watermark);
                let records = FetchedRecords {
                    partition,
                    start_offset,
                    next_offset,
                    high_watermark,
                    batches,
                };
                record_ids.extend(parse_record_ids(&records).expect("served records are intact"));
                if next_offset >= data.last_stable_offset {
                    return Ok((record_ids, next_offset));
                }
                start_offset = next_offset;
            }
        };
        self.retry_on_leader(partition, read).await
    }

    /// The offset of [`GROUP`] in partition 0 of [`TOPIC`], or `None` while it is unstable.
    async fn fetch_stable_offset(&self) -> Result<Option<i64>> {
        let topic = OffsetFetchRequestTopic::default().with_name(create_topic_name(TOPIC));
        let request = OffsetFetchRequest::default()
            .with_group_id(GroupId(GROUP.into()))
            .with_require_stable(true)
            .with_topics(Some(vec![topic.with_partition_indexes(vec![0])]));
        let fetch = async |coordinator: Connection| {
            let response = coordinator.send(&request).await?;
            check_error_code(response.error_code, None)?;
            let partition = &response.topics[0].partitions[0];
            let is_unstable = partition.error_code == ResponseError::UnstableOffsetCommit.code();
            Ok((!is_unstable).then_some(partition.committed_offset))
        };
        Ok(self.client.retry_on_coordinator(GROUP, fetch).await?)
    }

    pub async fn check_committed(
        &self,
        topic: &str,
        expected: impl IntoIterator<Item = i64>,
    ) -> Result<()> {
        assert_eq!(
            self.read_committed(&get_partition(topic)).await?,
            Vec::from_iter(expected),
            "{topic}"
        );
        Ok(())
    }
}
