//! Single attempts of common requests, with the response's error code converted to an error.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use forklog_kafka::protocol::messages::create_topics_request::{
    CreatableTopic, CreatableTopicConfig,
};
use forklog_kafka::protocol::messages::fetch_request::{FetchPartition, FetchTopic};
use forklog_kafka::protocol::messages::fetch_response::PartitionData;
use forklog_kafka::protocol::messages::list_offsets_request::{
    ListOffsetsPartition, ListOffsetsTopic,
};
use forklog_kafka::protocol::messages::offset_for_leader_epoch_request::{
    OffsetForLeaderPartition, OffsetForLeaderTopic,
};
use forklog_kafka::protocol::messages::produce_request::{PartitionProduceData, TopicProduceData};
use forklog_kafka::protocol::messages::{
    CreateTopicsRequest, DeleteTopicsRequest, FetchRequest, InitProducerIdRequest,
    ListOffsetsRequest, OffsetForLeaderEpochRequest, ProduceRequest, TopicName,
};
use forklog_kafka::records::{ProducerStamp, Record, StoredBatch, split_batches};

use super::Connection;
use crate::topic_partition::{convert_to_ms, copy_string, group_by_topic};
use crate::{ClientConfig, ClientError, Result, TopicPartition, check_error_code};

/// The result of `InitProducerId`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ProducerIdentity {
    pub producer_id: i64,
    pub producer_epoch: i16,
}

impl ProducerIdentity {
    pub fn create_stamp(self, base_sequence: i32) -> ProducerStamp {
        let Self { producer_id, producer_epoch } = self;
        ProducerStamp { producer_id, producer_epoch, base_sequence }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OffsetQuery {
    /// The log start offset.
    Earliest,
    /// The offset after the last committed record.
    Latest,
    /// The first offset of an open transaction, else [`Self::Latest`]. The other queries of its call then
    /// end at that offset too.
    Stable,
    /// The first record with a timestamp at or after these epoch milliseconds.
    Timestamp(i64),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ListedOffset {
    /// -1 if no record matches an [`OffsetQuery::Timestamp`].
    pub offset: i64,
    /// The matching record's timestamp, or -1.
    pub timestamp: i64,
    pub leader_epoch: i32,
}

/// The limits of one Fetch request.
#[derive(Clone, Copy, Debug)]
pub struct FetchOptions {
    /// How long the broker waits for `min_bytes`. Default: 500 ms.
    pub max_wait: Duration,
    /// Default: 1.
    pub min_bytes: i32,
    /// Default: 8 MiB.
    pub max_bytes: i32,
    /// Default: 1 MiB.
    pub partition_max_bytes: i32,
    /// Selects `read_committed`. Only forklog then omits aborted records. Default: false.
    pub is_committed: bool,
}

impl Default for FetchOptions {
    fn default() -> Self {
        Self {
            max_wait: Duration::from_millis(500),
            min_bytes: 1,
            max_bytes: 8 << 20,
            partition_max_bytes: 1 << 20,
            is_committed: false,
        }
    }
}

impl FetchOptions {
    pub(crate) fn build_request<'a>(
        &self,
        offsets: impl IntoIterator<Item = (&'a TopicPartition, i64)>,
    ) -> FetchRequest {
        let partitions = offsets.into_iter().map(|(partition, offset)| {
            let entry = FetchPartition::default()
                .with_partition(partition.partition)
                .with_fetch_offset(offset)
                .with_partition_max_bytes(self.partition_max_bytes);
            (partition, entry)
        });
        FetchRequest::default()
            .with_max_wait_ms(convert_to_ms(self.max_wait))
            .with_min_bytes(self.min_bytes)
            .with_isolation_level(self.is_committed.into())
            .with_max_bytes(self.max_bytes)
            .with_topics(group_by_topic(partitions, |name, partitions| {
                FetchTopic::default().with_topic(name).with_partitions(partitions)
            }))
    }
}

/// Consecutive records of one partition, in the batches that the broker sent.
#[derive(Clone, Debug)]
pub struct FetchedRecords {
    pub partition: TopicPartition,
    /// The requested offset. The first batch can start before it.
    pub start_offset: i64,
    /// The offset to read next. The last batch can end after it if an assignment's `end_offset`
    /// is inside that batch.
    pub next_offset: i64,
    pub high_watermark: i64,
    /// Whole batches, which refer to the response's buffer. Their CRCs are not checked.
    pub batches: Vec<StoredBatch>,
}

impl FetchedRecords {
    pub(crate) fn from_response(
        partition: TopicPartition,
        start_offset: i64,
        data: PartitionData,
    ) -> Result<Self> {
        check_error_code(data.error_code, None)?;
        let batches: Vec<_> =
            split_batches(data.records.unwrap_or_default()).collect::<Result<_, _>>()?;
        let end_offset = batches.last().map_or(start_offset, StoredBatch::get_end_offset);
        Ok(Self {
            partition,
            start_offset,
            next_offset: end_offset.max(start_offset),
            high_watermark: data.high_watermark,
            batches,
        })
    }

    /// Returns the total size of `batches` as transferred.
    pub fn get_byte_count(&self) -> usize {
        self.batches.iter().map(|batch| batch.bytes.len()).sum()
    }

    /// Checks each batch's CRC, decompresses it, and calls `visit` for each record from
    /// `start_offset` up to `next_offset`.
    pub fn for_each_record(&self, mut visit: impl FnMut(Record<'_>)) -> Result<()> {
        for batch in &self.batches {
            batch.check_crc()?;
            for record in batch.decode()?.iter() {
                let record = record?;
                if (self.start_offset..self.next_offset).contains(&record.offset) {
                    visit(record);
                }
            }
        }
        Ok(())
    }
}

/// Builds a request with `acks=all`. Batches of one topic must be adjacent.
pub(crate) fn build_produce_request<'a>(
    config: &ClientConfig,
    batches: impl IntoIterator<Item = (&'a TopicPartition, Bytes)>,
) -> ProduceRequest {
    let partitions = batches.into_iter().map(|(partition, batch)| {
        let entry = PartitionProduceData::default().with_index(partition.partition);
        (partition, entry.with_records(Some(batch)))
    });
    ProduceRequest::default()
        .with_acks(-1)
        .with_timeout_ms(config.get_broker_timeout_ms())
        .with_topic_data(group_by_topic(partitions, |name, partitions| {
            TopicProduceData::default().with_name(name).with_partition_data(partitions)
        }))
}

impl Connection {
    /// Appends one batch with `acks=all` and returns its base offset. The batch carries the
    /// producer ID, epoch and sequence: see [`BatchBuilder::finish`](crate::BatchBuilder::finish).
    pub fn produce(
        &self,
        partition: &TopicPartition,
        batch: Bytes,
    ) -> impl Future<Output = Result<i64>> + Send + use<> {
        let response = self.send(&build_produce_request(&self.config, [(partition, batch)]));
        let partition = partition.clone();
        async move {
            let topics = response.await?.responses;
            let entry = topics.first().and_then(|topic| topic.partition_responses.first());
            let entry = entry.ok_or_else(|| ClientError::from_missing_entry(&partition))?;
            check_error_code(entry.error_code, entry.error_message.as_ref())?;
            Ok(entry.base_offset)
        }
    }

    /// Fetches one partition from `offset`, without a session. The result can have no batches.
    pub fn fetch(
        &self,
        partition: &TopicPartition,
        offset: i64,
        options: FetchOptions,
    ) -> impl Future<Output = Result<FetchedRecords>> + Send + use<> {
        let timeout = self.config.request_timeout + options.max_wait;
        let response =
            self.send_with_timeout(&options.build_request([(partition, offset)]), timeout);
        let partition = partition.clone();
        async move {
            let response = response.await?;
            check_error_code(response.error_code, None)?;
            let entry = response.responses.into_iter().flat_map(|topic| topic.partitions).next();
            let entry = entry.ok_or_else(|| ClientError::from_missing_entry(&partition))?;
            FetchedRecords::from_response(partition, offset, entry)
        }
    }

    pub async fn list_offset(
        &self,
        partition: &TopicPartition,
        query: OffsetQuery,
    ) -> Result<ListedOffset> {
        self.list_offsets(&[(partition.clone(), query)]).await?.remove(0)
    }

    /// Returns one result for each query, in order. The partitions must be distinct.
    pub async fn list_offsets(
        &self,
        queries: &[(TopicPartition, OffsetQuery)],
    ) -> Result<Vec<Result<ListedOffset>>> {
        let partitions = queries.iter().map(|(partition, query)| {
            let timestamp = match query {
                OffsetQuery::Earliest => -2,
                OffsetQuery::Latest | OffsetQuery::Stable => -1,
                OffsetQuery::Timestamp(timestamp) => (*timestamp).max(0),
            };
            let entry = ListOffsetsPartition::default().with_partition_index(partition.partition);
            (partition, entry.with_timestamp(timestamp))
        });
        let topics = group_by_topic(BTreeMap::from_iter(partitions), |name, partitions| {
            ListOffsetsTopic::default().with_name(name).with_partitions(partitions)
        });
        let is_committed = queries.iter().any(|(_, query)| *query == OffsetQuery::Stable);
        let request = ListOffsetsRequest::default()
            .with_replica_id((-1).into())
            .with_isolation_level(is_committed.into())
            .with_topics(topics);
        let response = self.send(&request).await?;

        let mut entries = BTreeMap::new();
        for topic in &response.topics {
            for entry in &topic.partitions {
                entries
                    .insert(TopicPartition::from_name(&topic.name, entry.partition_index), entry);
            }
        }
        let results = queries.iter().map(|(partition, _)| {
            let entry = entries.get(partition);
            let entry = entry.ok_or_else(|| ClientError::from_missing_entry(partition))?;
            check_error_code(entry.error_code, None)?;
            let (offset, timestamp) = (entry.offset, entry.timestamp);
            Ok(ListedOffset { offset, timestamp, leader_epoch: entry.leader_epoch })
        });
        Ok(results.collect())
    }

    /// Returns the offset at which a restore or a forced recovery has ended `epoch`, or `None` if that
    /// is no earlier epoch of the partition's log.
    pub(crate) async fn find_truncation_end(
        &self,
        partition: &TopicPartition,
        epoch: i32,
    ) -> Result<Option<i64>> {
        let entry = OffsetForLeaderPartition::default()
            .with_partition(partition.partition)
            .with_leader_epoch(epoch);
        let topics = group_by_topic(BTreeMap::from([(partition, entry)]), |name, partitions| {
            OffsetForLeaderTopic::default().with_topic(name).with_partitions(partitions)
        });
        let request = OffsetForLeaderEpochRequest::default().with_topics(topics);
        let response = self.send(&request).await?;
        let entry = response.topics.iter().flat_map(|topic| &topic.partitions).next();
        let entry = entry.ok_or_else(|| ClientError::from_missing_entry(partition))?;
        check_error_code(entry.error_code, None)?;
        let is_earlier = entry.unknown_tagged_fields.contains_key(&forklog_api::EARLIER_EPOCH_TAG);
        Ok(is_earlier.then_some(entry.end_offset))
    }

    /// Creates a topic with the broker's default replication factor, and returns the configs that
    /// the response lists. For a fork, pass -1 and
    /// [`ForkOptions::to_configs`](crate::ForkOptions::to_configs).
    pub fn create_topic(
        &self,
        name: &str,
        partition_count: i32,
        configs: &[(String, String)],
    ) -> impl Future<Output = Result<BTreeMap<String, String>>> + Send + use<> {
        let configs = configs.iter().map(|(name, value)| {
            let config = CreatableTopicConfig::default().with_name(copy_string(name));
            config.with_value(Some(copy_string(value)))
        });
        let name = copy_string(name);
        let topic = CreatableTopic::default()
            .with_name(TopicName(name.clone()))
            .with_num_partitions(partition_count)
            .with_replication_factor(-1)
            .with_configs(configs.collect())
            .with_unknown_tagged_fields(self.encode_request_id());
        let request = CreateTopicsRequest::default()
            .with_topics(vec![topic])
            .with_timeout_ms(self.config.get_broker_timeout_ms());
        let response = self.send(&request);
        async move {
            let entry = response.await?.topics.pop();
            let entry = entry.ok_or_else(|| ClientError::from_missing_entry(&name))?;
            check_error_code(entry.error_code, entry.error_message.as_ref())?;
            let configs = entry.configs.into_iter().flatten();
            Ok(configs
                .filter_map(|config| Some((config.name.to_string(), config.value?.to_string())))
                .collect())
        }
    }

    pub(crate) fn encode_request_id(&self) -> BTreeMap<i32, Bytes> {
        let encode_field =
            |id: u64| (forklog_api::REQUEST_ID_TAG, id.to_be_bytes().to_vec().into());
        self.request_id.into_iter().map(encode_field).collect()
    }

    /// Deletes a topic or drops a fork.
    pub fn delete_topic(&self, name: &str) -> impl Future<Output = Result<()>> + Send + use<> {
        let name = copy_string(name);
        let request = DeleteTopicsRequest::default()
            .with_topic_names(vec![TopicName(name.clone())])
            .with_unknown_tagged_fields(self.encode_request_id())
            .with_timeout_ms(self.config.get_broker_timeout_ms());
        let response = self.send(&request);
        async move {
            let entry = response.await?.responses.pop();
            let entry = entry.ok_or_else(|| ClientError::from_missing_entry(&name))?;
            check_error_code(entry.error_code, entry.error_message.as_ref())
        }
    }

    pub async fn init_producer_id(&self) -> Result<ProducerIdentity> {
        let request = InitProducerIdRequest::default()
            .with_transactional_id(None)
            .with_transaction_timeout_ms(i32::MAX);
        let response = self.send(&request).await?;
        check_error_code(response.error_code, None)?;
        let (producer_id, producer_epoch) = (response.producer_id.0, response.producer_epoch);
        Ok(ProducerIdentity { producer_id, producer_epoch })
    }
}
