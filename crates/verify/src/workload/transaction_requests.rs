//! Translates the requests of [`TransactionalRequest`] into those of both protocol generations.

use std::sync::Arc;

use forklog_api::{AdminRequest, AdminResponse, BRANCH_SEPARATOR, BRANCH_USER_PREFIX, ReadRequest};
use forklog_client::{ClientConfig, ClientLogin, Connection, ProducerIdentity};
use forklog_kafka::records::{Compression, mark_transactional};
use kafka_protocol::messages::add_partitions_to_txn_request::AddPartitionsToTxnTopic;
use kafka_protocol::messages::produce_request::{PartitionProduceData, TopicProduceData};
use kafka_protocol::messages::txn_offset_commit_request::{
    TxnOffsetCommitRequestPartition, TxnOffsetCommitRequestTopic,
};
use kafka_protocol::messages::{
    AddOffsetsToTxnRequest, AddPartitionsToTxnRequest, EndTxnRequest, FindCoordinatorRequest,
    GroupId, InitProducerIdRequest, ProduceRequest, TransactionalId, TxnOffsetCommitRequest,
};
use kafka_protocol::protocol::Request as KafkaRequest;

use super::admin_requests::{PAGE_LIMITS, convert_records};
use super::client::Client;
use super::connection::{NodeConnection, Reply};
use super::payload::encode_batch;
use super::requests::{check_error, get_first, to_text, to_topic_name};
use super::shared::Topic;
use crate::history::{
    Batch, Failure, INPUT_PARTITION, Outcome, ProducerSession, Records, Request, Response,
    TransactionStep, TransactionalRequest,
};

const TRANSACTION_KEY_TYPE: i8 = 1;

/// What a producer knows from its coordinator.
#[derive(Clone)]
pub struct TransactionalProducer {
    pub session: ProducerSession,
    pub identity: ProducerIdentity,
    /// It follows KIP-890.
    pub has_epoch_per_transaction: bool,
}

impl TransactionalProducer {
    fn get_transactional_id(&self) -> TransactionalId {
        TransactionalId(to_text(&self.session.transactional_id))
    }

    fn select_version(&self, classic_version: i16, later_version: i16) -> i16 {
        if self.has_epoch_per_transaction { later_version } else { classic_version }
    }
}

impl NodeConnection {
    async fn send_version<R: KafkaRequest>(&self, request: R, version: i16) -> Reply<R::Response> {
        Ok(self.connection.send_with_version(&request, version, self.timeout).await?)
    }

    async fn send_initialization(
        &self,
        producer: &mut TransactionalProducer,
        timeout_ms: i32,
    ) -> Reply {
        let request = InitProducerIdRequest::default()
            .with_transactional_id(Some(producer.get_transactional_id()))
            .with_transaction_timeout_ms(timeout_ms);
        let response = self.send_version(request, 4).await?;
        check_error(response.error_code, None, None)?;
        let (producer_id, producer_epoch) = (response.producer_id.0, response.producer_epoch);
        producer.identity = ProducerIdentity { producer_id, producer_epoch };
        Ok(Response::Done)
    }

    /// Adds `partition` to the transaction, or without one the producer's group.
    async fn send_addition(
        &self,
        producer: &TransactionalProducer,
        topic: &Topic,
        partition: Option<i32>,
    ) -> Reply<()> {
        let ProducerIdentity { producer_id, producer_epoch } = producer.identity;
        let Some(partition) = partition else {
            let request = AddOffsetsToTxnRequest::default()
                .with_transactional_id(producer.get_transactional_id())
                .with_producer_id(producer_id.into())
                .with_producer_epoch(producer_epoch)
                .with_group_id(GroupId(to_text(&producer.session.transactional_id)));
            return check_error(self.send_version(request, 3).await?.error_code, None, None);
        };
        let topic = AddPartitionsToTxnTopic::default().with_name(to_topic_name(&topic.name));
        let request = AddPartitionsToTxnRequest::default()
            .with_v3_and_below_transactional_id(producer.get_transactional_id())
            .with_v3_and_below_producer_id(producer_id.into())
            .with_v3_and_below_producer_epoch(producer_epoch)
            .with_v3_and_below_topics(vec![topic.with_partitions(vec![partition])]);
        let response = self.send_version(request, 3).await?;
        let results = &get_first(&response.results_by_topic_v3_and_below)?.results_by_partition;
        check_error(get_first(results)?.partition_error_code, None, None)
    }

    async fn send_write(
        &self,
        producer: &TransactionalProducer,
        (topic, partition): (&Topic, i32),
        batch: &Batch,
    ) -> Reply {
        let codec = Compression::ALL[batch.first_record_id as usize % Compression::ALL.len()];
        let bytes = mark_transactional(&encode_batch(batch, codec));
        let data = PartitionProduceData::default().with_index(partition).with_records(Some(bytes));
        let topic = TopicProduceData::default().with_name(to_topic_name(&topic.name));
        let request = ProduceRequest::default()
            .with_transactional_id(Some(producer.get_transactional_id()))
            .with_acks(-1)
            .with_timeout_ms(self.get_timeout_ms())
            .with_topic_data(vec![topic.with_partition_data(vec![data])]);
        let response = self.send_version(request, producer.select_version(11, 12)).await?;
        let result = get_first(&get_first(&response.responses)?.partition_responses)?;
        check_error(result.error_code, Some(result.base_offset), result.error_message.as_ref())?;
        Ok(Response::Offset(result.base_offset))
    }

    async fn send_offset(
        &self,
        producer: &TransactionalProducer,
        topic: &Topic,
        offset: i64,
    ) -> Reply {
        let partition = TxnOffsetCommitRequestPartition::default()
            .with_partition_index(INPUT_PARTITION)
            .with_committed_offset(offset);
        let topic = TxnOffsetCommitRequestTopic::default().with_name(to_topic_name(&topic.name));
        let request = TxnOffsetCommitRequest::default()
            .with_transactional_id(producer.get_transactional_id())
            .with_producer_id(producer.identity.producer_id.into())
            .with_producer_epoch(producer.identity.producer_epoch)
            .with_group_id(GroupId(to_text(&producer.session.transactional_id)))
            .with_topics(vec![topic.with_partitions(vec![partition])]);
        let response = self.send_version(request, producer.select_version(3, 5)).await?;
        let result = get_first(&get_first(&response.topics)?.partitions)?;
        check_error(result.error_code, None, None).map(|()| Response::Done)
    }

    async fn send_end(&self, producer: &mut TransactionalProducer, is_commit: bool) -> Reply {
        let request = EndTxnRequest::default()
            .with_transactional_id(producer.get_transactional_id())
            .with_producer_id(producer.identity.producer_id.into())
            .with_producer_epoch(producer.identity.producer_epoch)
            .with_committed(is_commit);
        let response = self.send_version(request, producer.select_version(3, 5)).await?;
        check_error(response.error_code, None, None)?;
        if producer.has_epoch_per_transaction {
            let (producer_id, producer_epoch) = (response.producer_id.0, response.producer_epoch);
            producer.identity = ProducerIdentity { producer_id, producer_epoch };
        }
        Ok(Response::Done)
    }

    /// Reads committed records through the administration API, as HTTP and MCP do.
    pub async fn read_page(&self, topic: &Topic, partition: i32, offset: i64) -> Outcome {
        let request = ReadRequest::new(topic.name.to_string(), partition as u32, PAGE_LIMITS);
        let request = AdminRequest::ReadRecords(ReadRequest { offset: Some(offset), ..request });
        let exchange = async {
            let AdminResponse::ReadRecords(page) = self.connection.execute_admin(&request).await?
            else {
                return Ok(Response::Corrupt("the response is no page".into()));
            };
            Ok(match convert_records(&page.records) {
                Ok(runs) => Response::Records(Box::new(Records {
                    runs,
                    // Only its end counts.
                    gaps: Vec::from_iter(Some(offset..page.next_offset)),
                    stable_offset: Some(page.end_offset),
                    ..Records::default()
                })),
                Err(error) => Response::Corrupt(error.to_string()),
            })
        };
        let request = TransactionalRequest::Read { partition, offset, is_committed: true };
        self.record(topic, Request::Transactional(Box::new(request)), exchange).await
    }

    /// Returns a connection to `address` with the credential of the branch of `fork`.
    async fn log_in(&self, address: &str, (fork, password): (&Topic, &str)) -> Reply<Self> {
        let branch = fork.name.split(BRANCH_SEPARATOR).next().unwrap_or_default();
        let login = ClientLogin::new(&format!("{BRANCH_USER_PREFIX}{branch}"), password);
        let config = ClientConfig {
            login: Some(login),
            request_timeout: self.timeout,
            ..ClientConfig::new(address, &self.client_id)
        };
        let connection = Connection::open(&self.shared.environment, address, Arc::new(config));
        Ok(Self { connection: connection.await?, ..self.clone() })
    }
}

impl Client {
    async fn connect_to_transaction_coordinator(
        &mut self,
        producer: &TransactionalProducer,
    ) -> Reply<NodeConnection> {
        let request = FindCoordinatorRequest::default()
            .with_key_type(TRANSACTION_KEY_TYPE)
            .with_key(to_text(&producer.session.transactional_id));
        let response = self.connect_to_any_node().await.send(request).await?;
        check_error(response.error_code, None, None)?;
        let (node_id, address) =
            (response.node_id.0, format!("{}:{}", response.host, response.port));
        self.shared.registry.lock().get_nodes(self.node_role).insert(node_id, address);
        let node = self.connect_to_node(node_id).await;
        node.ok_or_else(|| Failure::from_message("the coordinator is unreachable"))
    }

    /// Makes one attempt to start the session of `producer`.
    pub async fn attempt_initialization(
        &mut self,
        topic: &Topic,
        producer: &mut TransactionalProducer,
        timeout_ms: i32,
    ) -> Outcome {
        let node = match self.connect_to_transaction_coordinator(producer).await {
            Ok(node) => node,
            Err(failure) => return Outcome::Unknown(failure),
        };
        let request = Box::new(TransactionalRequest::Initialize(producer.session.clone()));
        let exchange = node.send_initialization(producer, timeout_ms);
        node.record(topic, Request::Transactional(request), exchange).await
    }

    /// Makes one attempt of `step`. With `adds_participant`, a producer before KIP-890 first adds the
    /// partition or the group to its transaction.
    pub async fn attempt_step(
        &mut self,
        (topic, producer): (&Topic, &mut TransactionalProducer),
        (transaction_id, step): (u64, &TransactionStep),
        adds_participant: bool,
    ) -> Reply<Outcome> {
        let session = producer.session.clone();
        let group = session.transactional_id.clone();
        let request = TransactionalRequest::Step { session, transaction_id, step: step.clone() };
        let (partition, request) =
            (request.get_partition(), Request::Transactional(request.into()));
        if adds_participant
            && !producer.has_epoch_per_transaction
            && !matches!(step, TransactionStep::End { .. })
        {
            let node = self.connect_to_transaction_coordinator(producer).await?;
            node.send_addition(producer, topic, partition).await?;
        }
        Ok(match *step {
            TransactionStep::Write { partition, ref batch } => {
                let node = self.connect_to_leader(topic, partition).await;
                let exchange = node.send_write(producer, (topic, partition), batch);
                let outcome = node.record(topic, request, exchange).await;
                topic.update_route(node.node_role, partition, node.node_id, &outcome);
                outcome
            }
            TransactionStep::CommitOffset { offset } => {
                let node = self.connect_to_coordinator(&group).await;
                let node = node.ok_or_else(|| Failure::from_message("no coordinator"))?;
                node.record(topic, request, node.send_offset(producer, topic, offset)).await
            }
            TransactionStep::End { is_commit } => {
                let node = self.connect_to_transaction_coordinator(producer).await?;
                node.record(topic, request, node.send_end(producer, is_commit)).await
            }
        })
    }

    /// Makes one attempt to fetch the offset of `group` for `topic`, or with `branch`, which is a fork
    /// of `topic` and the password of its branch, the offset in that branch.
    pub async fn attempt_offset_fetch(
        &mut self,
        topic: &Topic,
        group: &Arc<str>,
        branch: Option<(&Topic, &str)>,
    ) -> Reply<Outcome> {
        let node = self.connect_to_coordinator(group).await;
        let mut node = node.ok_or_else(|| Failure::from_message("no coordinator"))?;
        if let Some(branch) = branch {
            let (_, address) = node.find_coordinator(group).await?;
            let (_, address) = node.log_in(&address, branch).await?.find_coordinator(group).await?;
            node = node.log_in(&address, branch).await?;
        }
        let request = TransactionalRequest::FetchOffset { group: group.clone() };
        let exchange = node.send_offset_fetch(topic, INPUT_PARTITION, group);
        let log = branch.map_or(topic, |(fork, _)| fork);
        Ok(node.record(log, Request::Transactional(request.into()), exchange).await)
    }
}
