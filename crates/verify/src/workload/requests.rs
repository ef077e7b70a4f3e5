//! Translates operations into single Kafka requests to one node, and records them.
//!
//! Requests name topics and do not use their IDs, because only a name can be stale.

use std::sync::Arc;

use bytes::Bytes;
use forklog_api::{
    AdminRequest, AdminResponse, CLEANUP_POLICY, ConflictCheck, DELETE_RETENTION_MS, FORK_OFFSETS,
    FORK_PROMOTE_ENABLE, ForkMode, MIN_CLEANABLE_DIRTY_RATIO, MIN_COMPACTION_LAG_MS, NAME_REUSE,
    PRODUCER_IDEMPOTENCE_REQUIRED, PromotionRequest, RETENTION_MS, SEGMENT_MS, parse_fork_offsets,
};
use forklog_client::{ClientError, ForkOptions};
use kafka_protocol::ResponseError;
use kafka_protocol::messages::delete_records_request::{
    DeleteRecordsPartition, DeleteRecordsTopic,
};
use kafka_protocol::messages::describe_configs_request::DescribeConfigsResource;
use kafka_protocol::messages::list_offsets_request::{ListOffsetsPartition, ListOffsetsTopic};
use kafka_protocol::messages::metadata_request::MetadataRequestTopic;
use kafka_protocol::messages::offset_commit_request::{
    OffsetCommitRequestPartition, OffsetCommitRequestTopic,
};
use kafka_protocol::messages::offset_fetch_request::OffsetFetchRequestTopic;
use kafka_protocol::messages::produce_request::{PartitionProduceData, TopicProduceData};
use kafka_protocol::messages::{
    DeleteRecordsRequest, DescribeConfigsRequest, FindCoordinatorRequest, GroupId,
    ListOffsetsRequest, MetadataRequest, MetadataResponse, OffsetCommitRequest, OffsetFetchRequest,
    ProduceRequest, TopicName,
};
use kafka_protocol::protocol::StrBytes;

use super::connection::{NodeConnection, Reply};
use super::shared::Topic;
use crate::history::{
    Batch, Failure, ForkSpecification, Outcome, Request, Response, is_librdkafka_client,
};

const EARLIEST_TIMESTAMP: i64 = -2;
const LATEST_TIMESTAMP: i64 = -1;
pub const TOPIC_RESOURCE_TYPE: i8 = 2;

/// The errors after which a write has no effect. After any other, such as NOT_LEADER_OR_FOLLOWER,
/// its entry can still commit.
const DEFINITE_ERRORS: [ResponseError; 14] = [
    ResponseError::InvalidPartitions,
    ResponseError::InvalidRecord,
    ResponseError::InvalidProducerEpoch,
    ResponseError::GroupIdNotFound,
    ResponseError::OffsetOutOfRange,
    ResponseError::UnknownTopicOrPartition,
    ResponseError::TopicAlreadyExists,
    ResponseError::InvalidConfig,
    ResponseError::InvalidRequest,
    ResponseError::PolicyViolation,
    ResponseError::OutOfOrderSequenceNumber,
    ResponseError::DuplicateSequenceNumber,
    ResponseError::UnknownProducerId,
    ResponseError::ThrottlingQuotaExceeded,
];

pub fn to_outcome(reply: Reply, is_write: bool) -> Outcome {
    let is_definite = |code| !is_write || DEFINITE_ERRORS.iter().any(|error| error.code() == code);
    match reply {
        Ok(response) => Outcome::Ok(response),
        Err(failure) if failure.error_code.is_some_and(is_definite) => Outcome::Refused(failure),
        Err(failure) => Outcome::Unknown(failure),
    }
}

pub fn check_error(error_code: i16, offset: Option<i64>, message: Option<&StrBytes>) -> Reply<()> {
    let message = message.map(StrBytes::to_string).unwrap_or_default();
    match error_code {
        0 => Ok(()),
        _ => Err(Failure { error_code: Some(error_code), offset, message }),
    }
}

fn check_offset(error_code: i16, offset: i64) -> Reply {
    check_error(error_code, Some(offset), None).map(|()| Response::Offset(offset))
}

pub fn get_first<T>(items: &[T]) -> Reply<&T> {
    items.first().ok_or_else(|| Failure::from_message("the response lacks the requested item"))
}

pub fn to_text(text: &str) -> StrBytes {
    StrBytes::from_string(text.to_owned())
}

pub fn to_topic_name(name: &str) -> TopicName {
    TopicName(to_text(name))
}

fn format_fork_configs(specification: &ForkSpecification) -> Vec<(String, String)> {
    let options = ForkOptions {
        offsets: specification.offsets.iter().copied().collect(),
        timestamp: specification.timestamp,
        partitions: specification.partitions.clone(),
        lease_ms: Some(specification.lease_ms as i64),
        mode: specification.is_continuous.then_some(ForkMode::Continuous),
        accepts_promotions: specification.accepts_promotions,
        ..ForkOptions::new(&specification.parent)
    };
    options.to_configs()
}

impl NodeConnection {
    /// `exchange` sends the request when it is first polled, which is after the invocation time.
    pub async fn record(
        &self,
        topic: &Topic,
        request: Request,
        exchange: impl Future<Output = Reply>,
    ) -> Outcome {
        let is_write = request.is_write();
        let is_creation = matches!(request, Request::CreateTopic { .. } | Request::CreateFork(_));
        let recorder = &self.shared.recorder;
        let id = recorder.invoke(&self.client_id, self.node_id, &topic.name, request, self.context);
        let outcome = to_outcome(exchange.await, is_write);
        if is_creation && matches!(outcome, Outcome::Unknown(_)) {
            self.shared.registry.lock().uncertain_names.insert(topic.name.clone());
        }
        recorder.complete(id, outcome.clone());
        outcome
    }

    /// Shorter than the client's timeout, so that the node's own timeout error arrives.
    pub fn get_timeout_ms(&self) -> i32 {
        self.timeout.mul_f64(0.9).as_millis() as i32
    }

    pub async fn create_topic(
        &self,
        topic: &Topic,
        partition_count: i32,
        retention_ms: u64,
        accepts_promotions: bool,
    ) -> Outcome {
        let mut configs = vec![
            (RETENTION_MS.into(), retention_ms.to_string()),
            (PRODUCER_IDEMPOTENCE_REQUIRED.into(), false.to_string()),
        ];
        configs.extend(accepts_promotions.then(|| (FORK_PROMOTE_ENABLE.into(), true.to_string())));
        let exchange = self.send_creation(topic, partition_count, configs);
        self.record(
            topic,
            Request::CreateTopic { partition_count, retention_ms, accepts_promotions },
            exchange,
        )
        .await
    }

    pub async fn create_compacted_topic(
        &self,
        topic: &Topic,
        min_lag_ms: u64,
        delete_retention_ms: u64,
    ) -> Outcome {
        let configs = vec![
            (CLEANUP_POLICY.into(), "compact".into()),
            (MIN_COMPACTION_LAG_MS.into(), min_lag_ms.to_string()),
            (MIN_CLEANABLE_DIRTY_RATIO.into(), "0".into()),
            (SEGMENT_MS.into(), "1".into()),
            (DELETE_RETENTION_MS.into(), delete_retention_ms.to_string()),
        ];
        let request = Request::CreateCompactedTopic { min_lag_ms, delete_retention_ms };
        self.record(topic, request, self.send_creation(topic, 1, configs)).await
    }

    pub async fn create_fork(&self, fork: &Topic, specification: ForkSpecification) -> Outcome {
        let exchange = self.send_creation(fork, -1, format_fork_configs(&specification));
        self.record(fork, Request::CreateFork(Box::new(specification)), exchange).await
    }

    async fn send_creation(
        &self,
        topic: &Topic,
        partition_count: i32,
        mut configs: Vec<(String, String)>,
    ) -> Reply {
        configs.extend(self.context.reuses_name.then(|| (NAME_REUSE.into(), true.to_string())));
        self.connection.create_topic(&topic.name, partition_count, &configs).await?;
        Ok(Response::Done)
    }

    pub async fn drop_topic(&self, topic: &Topic) -> Outcome {
        let exchange = async {
            self.connection.delete_topic(&topic.name).await?;
            Ok(Response::Done)
        };
        self.record(topic, Request::Drop, exchange).await
    }

    pub async fn promote_fork(
        &self,
        fork: &Topic,
        check: ConflictCheck,
        is_dry_run: bool,
    ) -> Outcome {
        let name = fork.name.to_string();
        let request = PromotionRequest { name, check, is_dry_run, ..Default::default() };
        let exchange = async {
            match self.connection.execute_admin(&AdminRequest::PromoteFork(request)).await {
                Ok(AdminResponse::PromoteFork(report)) => {
                    Ok(Response::Promotion(report.partitions))
                }
                Ok(response) => Ok(Response::Corrupt(format!("{response:?}"))),
                // The node promises that nothing was appended, as with this Kafka error.
                Err(ClientError::Admin(error)) => {
                    let error_code = Some(ResponseError::PolicyViolation.code());
                    Err(Failure { error_code, ..Failure::from_message(error) })
                }
                Err(error) => Err(error.into()),
            }
        };
        self.record(fork, Request::Promote { check, is_dry_run }, exchange).await
    }

    /// Returns an empty text if the topic lacks the config.
    pub async fn describe_config(&self, topic: &Topic, name: &str) -> Reply<String> {
        let resource = DescribeConfigsResource::default()
            .with_resource_type(TOPIC_RESOURCE_TYPE)
            .with_resource_name(to_text(&topic.name))
            .with_configuration_keys(None);
        let response =
            self.send(DescribeConfigsRequest::default().with_resources(vec![resource])).await?;
        let result = get_first(&response.results)?;
        check_error(result.error_code, None, result.error_message.as_ref())?;
        let config = result.configs.iter().find(|config| config.name.as_str() == name);
        Ok(config.and_then(|config| config.value.as_deref()).unwrap_or_default().into())
    }

    pub async fn describe_fork(&self, fork: &Topic) -> Outcome {
        let exchange = async {
            let text = self.describe_config(fork, FORK_OFFSETS).await?;
            Ok(parse_fork_offsets(&text).map_or_else(Response::Corrupt, |offsets| {
                let points =
                    offsets.into_iter().map(|(partition, offset)| (partition as i32, offset));
                Response::ForkPoints(points.collect())
            }))
        };
        self.record(fork, Request::DescribeFork, exchange).await
    }

    /// Updates the node addresses and the routes of `topic`.
    pub async fn get_metadata(&self, topic: &Topic) -> Outcome {
        let exchange = async {
            let response = self.send_metadata(Some(topic)).await?;
            let result = get_first(&response.topics)?;
            check_error(result.error_code, None, None)?;
            let mut routes = topic.lock_routes(self.node_role);
            for partition in result.partitions.iter().filter(|partition| partition.leader_id.0 >= 0)
            {
                if let Some(route) = routes.get_mut(partition.partition_index as usize) {
                    route.set_leader(partition.leader_id.0);
                }
            }
            Ok(Response::Done)
        };
        self.record(topic, Request::GetMetadata, exchange).await
    }

    pub async fn send_metadata(&self, topic: Option<&Topic>) -> Reply<MetadataResponse> {
        let topics = topic.map(|topic| {
            MetadataRequestTopic::default().with_name(Some(to_topic_name(&topic.name)))
        });
        let request = MetadataRequest::default()
            .with_topics(Some(topics.into_iter().collect()))
            .with_allow_auto_topic_creation(false);
        let response = self.send(request).await?;
        let brokers = response.brokers.iter();
        let nodes =
            brokers.map(|broker| (broker.node_id.0, format!("{}:{}", broker.host, broker.port)));
        self.shared.registry.lock().add_nodes(self.node_role, nodes.collect());
        Ok(response)
    }

    pub async fn allocate_producer_id(&self) -> Reply<i64> {
        Ok(self.connection.init_producer_id().await?.producer_id)
    }

    pub async fn append(
        &self,
        topic: &Topic,
        partition: i32,
        batch: Arc<Batch>,
        bytes: Bytes,
    ) -> Outcome {
        let data = PartitionProduceData::default().with_index(partition).with_records(Some(bytes));
        let topic_data = TopicProduceData::default()
            .with_name(to_topic_name(&topic.name))
            .with_partition_data(vec![data]);
        let request = ProduceRequest::default()
            .with_acks(-1)
            .with_timeout_ms(self.get_timeout_ms())
            .with_topic_data(vec![topic_data]);
        let exchange = async {
            let response = self.send(request).await?;
            let result = get_first(&get_first(&response.responses)?.partition_responses)?;
            // librdkafka takes that code for a success at the response's offset.
            if !is_librdkafka_client(&self.client_id)
                || result.error_code != ResponseError::DuplicateSequenceNumber.code()
                || result.base_offset < 0
            {
                let message = result.error_message.as_ref();
                check_error(result.error_code, Some(result.base_offset), message)?;
            }
            if result.current_leader.leader_id.0 >= 0 {
                self.shared.recorder.count_forwarded_append();
            }
            Ok(Response::Offset(result.base_offset))
        };
        self.record(topic, Request::Append { partition, batch }, exchange).await
    }

    pub async fn get_start_offset(&self, topic: &Topic, partition: i32) -> Outcome {
        let exchange = self.send_list_offsets(topic, partition, EARLIEST_TIMESTAMP);
        let outcome = self.record(topic, Request::GetStartOffset { partition }, exchange).await;
        topic.observe_range(partition, outcome.get_offset(), None);
        outcome
    }

    pub async fn get_end_offset(&self, topic: &Topic, partition: i32) -> Outcome {
        let exchange = self.send_list_offsets(topic, partition, LATEST_TIMESTAMP);
        let outcome = self.record(topic, Request::GetEndOffset { partition }, exchange).await;
        topic.observe_range(partition, None, outcome.get_offset());
        outcome
    }

    async fn send_list_offsets(&self, topic: &Topic, partition: i32, timestamp: i64) -> Reply {
        let query = ListOffsetsPartition::default()
            .with_partition_index(partition)
            .with_timestamp(timestamp);
        let topic = ListOffsetsTopic::default()
            .with_name(to_topic_name(&topic.name))
            .with_partitions(vec![query]);
        let request =
            ListOffsetsRequest::default().with_replica_id((-1).into()).with_topics(vec![topic]);
        let response = self.send(request).await?;
        let result = get_first(&get_first(&response.topics)?.partitions)?;
        check_offset(result.error_code, result.offset)
    }

    pub async fn delete_records(&self, topic: &Topic, partition: i32, offset: i64) -> Outcome {
        let deletion =
            DeleteRecordsPartition::default().with_partition_index(partition).with_offset(offset);
        let deletions = DeleteRecordsTopic::default()
            .with_name(to_topic_name(&topic.name))
            .with_partitions(vec![deletion]);
        let request = DeleteRecordsRequest::default()
            .with_topics(vec![deletions])
            .with_timeout_ms(self.get_timeout_ms());
        let exchange = async {
            let response = self.send(request).await?;
            let result = get_first(&get_first(&response.topics)?.partitions)?;
            check_offset(result.error_code, result.low_watermark)
        };
        let outcome =
            self.record(topic, Request::DeleteRecords { partition, offset }, exchange).await;
        topic.observe_range(partition, outcome.get_offset(), None);
        outcome
    }

    /// Returns the coordinator's node ID and address.
    pub async fn find_coordinator(&self, group: &str) -> Reply<(i32, String)> {
        let response =
            self.send(FindCoordinatorRequest::default().with_key(to_text(group))).await?;
        check_error(response.error_code, None, None)?;
        Ok((response.node_id.0, format!("{}:{}", response.host, response.port)))
    }

    pub async fn commit_offset(
        &self,
        topic: &Topic,
        partition: i32,
        group: &str,
        offset: i64,
    ) -> Outcome {
        let commit = OffsetCommitRequestPartition::default()
            .with_partition_index(partition)
            .with_committed_leader_epoch(self.context.leader_epoch.unwrap_or(-1))
            .with_committed_offset(offset);
        let commits = OffsetCommitRequestTopic::default()
            .with_name(to_topic_name(&topic.name))
            .with_partitions(vec![commit]);
        let request = OffsetCommitRequest::default()
            .with_group_id(GroupId(to_text(group)))
            .with_topics(vec![commits]);
        let exchange = async {
            let response = self.send(request).await?;
            let result = get_first(&get_first(&response.topics)?.partitions)?;
            check_error(result.error_code, None, None).map(|()| Response::Done)
        };
        self.record(
            topic,
            Request::CommitOffset { partition, group: group.into(), offset },
            exchange,
        )
        .await
    }

    pub async fn send_offset_fetch(&self, topic: &Topic, partition: i32, group: &str) -> Reply {
        let query = OffsetFetchRequestTopic::default()
            .with_name(to_topic_name(&topic.name))
            .with_partition_indexes(vec![partition]);
        let request = OffsetFetchRequest::default()
            .with_group_id(GroupId(to_text(group)))
            .with_topics(Some(vec![query]));
        let response = self.send(request).await?;
        check_error(response.error_code, None, None)?;
        let result = get_first(&get_first(&response.topics)?.partitions)?;
        check_offset(result.error_code, result.committed_offset)
    }

    pub async fn fetch_offset(&self, topic: &Topic, partition: i32, group: &str) -> Outcome {
        let exchange = self.send_offset_fetch(topic, partition, group);
        self.record(topic, Request::FetchOffset { partition, group: group.into() }, exchange).await
    }
}
