//! A transactional producer that retries each request, and can send it on a given connection.

use std::cell::{Cell, RefCell};
use std::ops::Range;

use bytes::Bytes;
use forklog_client::protocol::messages::add_partitions_to_txn_request::AddPartitionsToTxnTopic;
use forklog_client::protocol::messages::produce_request::{PartitionProduceData, TopicProduceData};
use forklog_client::protocol::messages::txn_offset_commit_request::{
    TxnOffsetCommitRequestPartition, TxnOffsetCommitRequestTopic,
};
use forklog_client::protocol::messages::*;
use forklog_client::protocol::protocol::Request;
use forklog_client::{ClientError, ProducerIdentity};
use forklog_kafka::records::mark_transactional;

use super::*;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Generation {
    Classic,
    /// KIP-890.
    EpochPerTransaction,
}

pub struct Producer<'a> {
    scenario: &'a Scenario,
    transactional_id: TransactionalId,
    generation: Generation,
    pub identity: Cell<ProducerIdentity>,
    sequences: RefCell<BTreeMap<TopicPartition, i32>>,
}

pub fn get_error_code<T>(result: Result<T>) -> Option<ResponseError> {
    result.err()?.downcast_ref::<ClientError>()?.get_code()
}

/// Repeats `attempt` until it succeeds or fails with a final error.
async fn retry_request<T>(attempt: impl AsyncFn() -> forklog_client::Result<T>) -> Result<T> {
    let result = wait_until(TIMEOUT, async || match attempt().await {
        Err(error) if error.get_code().is_none_or(|code| code.is_retriable()) => Err(error.into()),
        result => Ok(result),
    });
    Ok(result.await??)
}

impl<'a> Producer<'a> {
    pub async fn start(scenario: &'a Scenario, name: &str, generation: Generation) -> Result<Self> {
        Self::start_with_timeout(scenario, name, generation, 600_000).await
    }

    pub async fn start_with_timeout(
        scenario: &'a Scenario,
        name: &str,
        generation: Generation,
        timeout_ms: i32,
    ) -> Result<Self> {
        let transactional_id = TransactionalId(name.to_owned().into());
        let request = InitProducerIdRequest::default()
            .with_transactional_id(Some(transactional_id.clone()))
            .with_transaction_timeout_ms(timeout_ms);
        let identity = Cell::new(ProducerIdentity { producer_id: -1, producer_epoch: -1 });
        let producer = Self {
            scenario,
            transactional_id,
            generation,
            identity,
            sequences: RefCell::default(),
        };
        let response =
            producer.call_coordinator(&request, 4, |response| response.error_code).await?;
        producer.set_identity(response.producer_id, response.producer_epoch);
        Ok(producer)
    }

    fn set_identity(&self, ProducerId(producer_id): ProducerId, producer_epoch: i16) {
        self.identity.set(ProducerIdentity { producer_id, producer_epoch });
        self.sequences.take();
    }

    fn select_version(&self, classic: i16, later: i16) -> i16 {
        if self.generation == Generation::Classic { classic } else { later }
    }

    /// Returns the coordinator's ID and address.
    pub async fn find_coordinator(&self) -> forklog_client::Result<(u32, String)> {
        let request = FindCoordinatorRequest::default()
            .with_key_type(1)
            .with_key(self.transactional_id.0.clone());
        let (client, addresses) =
            (&self.scenario.client, self.scenario.cluster.list_kafka_addresses());
        let index = client.get_environment().generate_random_u64() as usize % addresses.len();
        let response = client.get_connection_to(&addresses[index]).await?.send(&request).await?;
        check_error_code(response.error_code, response.error_message.as_ref())?;
        Ok((response.node_id.0 as u32, format!("{}:{}", response.host.as_str(), response.port)))
    }

    pub async fn call_coordinator<R: Request>(
        &self,
        request: &R,
        version: i16,
        get_error_code: fn(&R::Response) -> i16,
    ) -> Result<R::Response> {
        retry_request(async || {
            let (_, address) = self.find_coordinator().await?;
            let connection = self.scenario.client.get_connection_to(&address).await?;
            let response = connection.send_with_version(request, version, REQUEST_TIMEOUT).await?;
            check_error_code(get_error_code(&response), None).map(|()| response)
        })
        .await
    }

    pub async fn add_partition(&self, partition: &TopicPartition) -> Result<()> {
        self.add_partitions(&partition.topic, vec![partition.partition]).await
    }

    pub async fn add_partitions(&self, topic: &str, indexes: Vec<i32>) -> Result<()> {
        let ProducerIdentity { producer_id, producer_epoch } = self.identity.get();
        let topic = AddPartitionsToTxnTopic::default().with_name(create_topic_name(topic));
        let request = AddPartitionsToTxnRequest::default()
            .with_v3_and_below_transactional_id(self.transactional_id.clone())
            .with_v3_and_below_producer_id(producer_id.into())
            .with_v3_and_below_producer_epoch(producer_epoch)
            .with_v3_and_below_topics(vec![topic.with_partitions(indexes)]);
        let get_code = |response: &AddPartitionsToTxnResponse| {
            response.results_by_topic_v3_and_below[0].results_by_partition[0].partition_error_code
        };
        self.call_coordinator(&request, 3, get_code).await.map(drop)
    }

    /// Takes the partition's next sequences.
    pub fn prepare_batch(&self, partition: &TopicPartition, record_ids: Range<i64>) -> Bytes {
        let mut sequences = self.sequences.borrow_mut();
        let next_sequence = sequences.entry(partition.clone()).or_default();
        let sequence =
            std::mem::replace(next_sequence, *next_sequence + record_ids.clone().count() as i32);
        mark_transactional(&create_batch(self.identity.get(), sequence, record_ids))
    }

    /// Makes one attempt. Returns the batch's offset.
    pub async fn send_batch_on(
        &self,
        leader: &Connection,
        partition: &TopicPartition,
        batch: Bytes,
    ) -> forklog_client::Result<i64> {
        let data = PartitionProduceData::default()
            .with_index(partition.partition)
            .with_records(Some(batch));
        let topic = TopicProduceData::default().with_name(TopicName(partition.topic.clone()));
        let request = ProduceRequest::default()
            .with_transactional_id(Some(self.transactional_id.clone()))
            .with_acks(-1)
            .with_timeout_ms(8000)
            .with_topic_data(vec![topic.with_partition_data(vec![data])]);
        let version = self.select_version(11, 12);
        let response = leader.send_with_version(&request, version, REQUEST_TIMEOUT).await?;
        let result = &response.responses[0].partition_responses[0];
        check_error_code(result.error_code, result.error_message.as_ref())
            .map(|()| result.base_offset)
    }

    /// Returns the batch's offset.
    pub async fn send_batch(&self, partition: &TopicPartition, batch: Bytes) -> Result<i64> {
        let client = &self.scenario.client;
        retry_request(async || {
            client.invalidate_topic_metadata(&partition.topic);
            let metadata = client.try_get_topic_metadata(&partition.topic).await?;
            let leader = client.get_connection(metadata.get_leader(partition.partition)?).await?;
            self.send_batch_on(&leader, partition, batch.clone()).await
        })
        .await
    }

    pub async fn write_records(
        &self,
        partition: &TopicPartition,
        record_ids: Range<i64>,
    ) -> Result<i64> {
        if self.generation == Generation::Classic {
            self.add_partition(partition).await?;
        }
        self.send_batch(partition, self.prepare_batch(partition, record_ids)).await
    }

    /// For [`GROUP`] and partition 0 of [`TOPIC`].
    pub async fn write_offset(&self, offset: i64) -> Result<()> {
        if self.generation == Generation::Classic {
            let ProducerIdentity { producer_id, producer_epoch } = self.identity.get();
            let request = AddOffsetsToTxnRequest::default()
                .with_transactional_id(self.transactional_id.clone())
                .with_producer_id(producer_id.into())
                .with_producer_epoch(producer_epoch)
                .with_group_id(GroupId(GROUP.into()));
            self.call_coordinator(&request, 3, |response| response.error_code).await?;
        }
        self.send_offset(offset).await
    }

    /// Sends only TxnOffsetCommit.
    pub async fn send_offset(&self, offset: i64) -> Result<()> {
        self.send_group_offset((GROUP, &get_partition(TOPIC)), offset).await
    }

    pub async fn send_group_offset(
        &self,
        (group, input): (&str, &TopicPartition),
        offset: i64,
    ) -> Result<()> {
        let ProducerIdentity { producer_id, producer_epoch } = self.identity.get();
        let partition = TxnOffsetCommitRequestPartition::default()
            .with_partition_index(input.partition)
            .with_committed_offset(offset);
        let topic =
            TxnOffsetCommitRequestTopic::default().with_name(create_topic_name(&input.topic));
        let request = TxnOffsetCommitRequest::default()
            .with_transactional_id(self.transactional_id.clone())
            .with_producer_id(producer_id.into())
            .with_producer_epoch(producer_epoch)
            .with_group_id(GroupId(group.to_owned().into()))
            .with_topics(vec![topic.with_partitions(vec![partition])]);
        let client = &self.scenario.client;
        retry_request(async || {
            let coordinator =
                client.get_connection_to(&client.find_coordinator(group).await?).await?;
            let response = coordinator
                .send_with_version(&request, self.select_version(3, 5), REQUEST_TIMEOUT)
                .await?;
            check_error_code(response.topics[0].partitions[0].error_code, None)
        })
        .await
    }

    /// Returns EndTxn and its version.
    pub fn prepare_end(&self, is_commit: bool) -> (EndTxnRequest, i16) {
        let ProducerIdentity { producer_id, producer_epoch } = self.identity.get();
        let request = EndTxnRequest::default()
            .with_transactional_id(self.transactional_id.clone())
            .with_producer_id(producer_id.into())
            .with_producer_epoch(producer_epoch)
            .with_committed(is_commit);
        (request, self.select_version(3, 5))
    }

    pub async fn end_transaction(&self, is_commit: bool) -> Result<()> {
        let (request, version) = self.prepare_end(is_commit);
        let response =
            self.call_coordinator(&request, version, |response| response.error_code).await?;
        if self.generation == Generation::EpochPerTransaction {
            self.set_identity(response.producer_id, response.producer_epoch);
        }
        Ok(())
    }
}
