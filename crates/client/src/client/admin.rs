//! Administration of topics and forks.

use std::collections::BTreeMap;

use forklog_api::{self as api, AdminRequest, AdminResponse, execute_admin};
use forklog_kafka::protocol::messages::create_partitions_request::CreatePartitionsTopic;
use forklog_kafka::protocol::messages::describe_configs_request::DescribeConfigsResource;
use forklog_kafka::protocol::messages::incremental_alter_configs_request::{
    AlterConfigsResource, AlterableConfig,
};
use forklog_kafka::protocol::messages::{
    CreatePartitionsRequest, DescribeConfigsRequest, IncrementalAlterConfigsRequest, TopicName,
};
use futures::future::Either;
use futures::future::join_all;

use super::{Client, Retry};
use crate::topic_partition::copy_string;
use crate::{ClientError, Connection, ProducerIdentity, Result, check_error_code};

const TOPIC_RESOURCE_TYPE: i8 = 2;
const DYNAMIC_TOPIC_CONFIG_SOURCE: i8 = 1;
const SET_OPERATION: i8 = 0;
const DELETE_OPERATION: i8 = 1;

/// The `fork.*` configs of a new fork. A field that is empty or `None` takes the server's default.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ForkOptions {
    pub parent: String,
    /// Fork points by partition.
    pub offsets: BTreeMap<i32, i64>,
    /// The fork point of the partitions not in `offsets`, in epoch milliseconds.
    pub timestamp: Option<i64>,
    /// The partitions to inherit.
    pub partitions: Option<Vec<i32>>,
    pub history_ms: Option<i64>,
    /// -1 means no expiry.
    pub lease_ms: Option<i64>,
    pub mode: Option<api::ForkMode>,
    /// Whether its own forks can be promoted into it.
    pub accepts_promotions: bool,
    /// Whether it may take the name of a dropped fork.
    pub reuse_name: Option<bool>,
}

impl ForkOptions {
    pub fn new(parent: &str) -> Self {
        Self { parent: parent.into(), ..Self::default() }
    }

    /// Returns the topic configs for `CreateTopics`.
    pub fn to_configs(&self) -> Vec<(String, String)> {
        let offsets =
            self.offsets.iter().map(|(partition, offset)| (partition.cast_unsigned(), *offset));
        let select_partitions = |partitions: &Vec<i32>| {
            api::PartitionSelection::List(
                partitions.iter().map(|index| index.cast_unsigned()).collect(),
            )
        };
        let request = api::ForkRequest {
            edits: Vec::new(),
            name: String::new(),
            parent: self.parent.clone(),
            offsets: (!self.offsets.is_empty()).then(|| offsets.collect()),
            timestamp: self.timestamp.map(api::Time::from),
            partitions: self.partitions.as_ref().map(select_partitions),
            history_ms: self.history_ms,
            lease_ms: self.lease_ms,
            mode: self.mode.map(|mode| mode.to_string()),
            reuse_name: self.reuse_name,
            configs: None,
        };
        request.with_promotions(self.accepts_promotions).to_configs().into_iter().collect()
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ConfigEntry {
    pub value: Option<String>,
    /// Whether the value is inherited, not set on the topic.
    pub is_default: bool,
}

impl Client {
    async fn retry_on_any_node<T, F: Future<Output = Result<T>>>(
        &self,
        attempt: impl Fn(Connection) -> F,
    ) -> Result<T> {
        Retry::new(self).without_unknown_topic_retries().run(|| self.call_any_node(&attempt)).await
    }

    /// Creates a topic and returns the configs that the response lists. A `partition_count` of -1
    /// selects the default.
    pub async fn create_topic(
        &self,
        name: &str,
        partition_count: i32,
        configs: &[(String, String)],
    ) -> Result<BTreeMap<String, String>> {
        let request_id = self.get_environment().generate_random_u64();
        let attempt = |connection: Connection| {
            connection.with_request_id(request_id).create_topic(name, partition_count, configs)
        };
        let result = self.retry_on_any_node(attempt).await;
        self.remove_topic_metadata(name);
        result
    }

    /// Creates a fork, as [`create_topic`](Self::create_topic) creates a topic. For a fork of one
    /// partition, it first asks that partition's leader if it is connected, which saves a round trip.
    pub async fn create_fork(
        &self,
        name: &str,
        options: &ForkOptions,
    ) -> Result<BTreeMap<String, String>> {
        let leader = match options.partitions.as_deref() {
            Some(&[partition]) => self.find_cached_leader(&options.parent, partition),
            _ => None,
        };
        let mut leader = leader.and_then(|node_id| self.find_open_connection(node_id));
        let configs = options.to_configs();
        let request_id = self.get_environment().generate_random_u64();
        let attempt = |connection: Connection| {
            connection.with_request_id(request_id).create_topic(name, -1, &configs)
        };
        let attempt_on_any_node = || match leader.take() {
            Some(connection) => Either::Left(attempt(connection)),
            None => Either::Right(self.call_any_node(&attempt)),
        };
        let result = Retry::new(self)
            .without_unknown_topic_retries()
            .without_throttling_retries()
            .run(attempt_on_any_node)
            .await;
        self.remove_topic_metadata(name);
        result
    }

    /// Raises the partition count of `topic` to `partition_count`. If a response is lost, the retry
    /// can fail with `InvalidPartitions` inside [`ClientError::AfterUnknownOutcome`].
    pub async fn create_partitions(&self, topic: &str, partition_count: i32) -> Result<()> {
        let request_id = self.get_environment().generate_random_u64();
        let attempt = |connection: Connection| async move {
            let connection = connection.with_request_id(request_id);
            let entry = CreatePartitionsTopic::default()
                .with_name(TopicName(copy_string(topic)))
                .with_count(partition_count)
                .with_assignments(None)
                .with_unknown_tagged_fields(connection.encode_request_id());
            let request = CreatePartitionsRequest::default()
                .with_topics(vec![entry])
                .with_timeout_ms(self.get_config().get_broker_timeout_ms());
            let entry = connection.send(&request).await?.results.pop();
            let entry = entry.ok_or_else(|| ClientError::from_missing_entry(topic))?;
            check_error_code(entry.error_code, entry.error_message.as_ref())
        };
        let result = self.retry_on_any_node(attempt).await;
        self.remove_topic_metadata(topic);
        result
    }

    /// Deletes a topic or drops a fork. It also succeeds if a retry after a lost response finds
    /// no such topic.
    pub async fn delete_topic(&self, name: &str) -> Result<()> {
        let request_id = self.get_environment().generate_random_u64();
        let result = self
            .retry_on_any_node(|connection| {
                connection.with_request_id(request_id).delete_topic(name)
            })
            .await;
        self.remove_topic_metadata(name);
        match result {
            Err(ClientError::AfterUnknownOutcome(error)) if error.is_unknown_topic() => Ok(()),
            result => result,
        }
    }

    /// Deletes topics concurrently, and returns one result for each name, in order.
    pub async fn delete_topics(&self, names: &[impl AsRef<str>]) -> Vec<Result<()>> {
        let deletions: Vec<_> = names.iter().map(|name| self.delete_topic(name.as_ref())).collect();
        join_all(deletions).await
    }

    /// Returns the configs of a topic or fork, by name.
    pub async fn describe_configs(&self, topic: &str) -> Result<BTreeMap<String, ConfigEntry>> {
        self.request_configs(topic, None).await
    }

    /// Returns the value of one config, if the topic or fork has it.
    pub async fn describe_config(&self, topic: &str, name: &str) -> Result<Option<String>> {
        let mut configs = self.request_configs(topic, Some(name)).await?;
        Ok(configs.remove(name).and_then(|entry| entry.value))
    }

    async fn request_configs(
        &self,
        topic: &str,
        name: Option<&str>,
    ) -> Result<BTreeMap<String, ConfigEntry>> {
        let resource = DescribeConfigsResource::default()
            .with_resource_type(TOPIC_RESOURCE_TYPE)
            .with_resource_name(copy_string(topic))
            .with_configuration_keys(name.map(|name| vec![copy_string(name)]));
        let request = &DescribeConfigsRequest::default().with_resources(vec![resource]);
        self.retry_on_any_node(|connection| async move {
            let entry = connection.send(request).await?.results.pop();
            let entry = entry.ok_or_else(|| ClientError::from_missing_entry(topic))?;
            check_error_code(entry.error_code, entry.error_message.as_ref())?;
            let configs = entry.configs.into_iter().map(|config| {
                let entry = ConfigEntry {
                    value: config.value.map(|value| value.to_string()),
                    is_default: config.config_source != DYNAMIC_TOPIC_CONFIG_SOURCE,
                };
                (config.name.to_string(), entry)
            });
            Ok(configs.collect())
        })
        .await
    }

    /// Changes only the named configs. A value of `None` restores the default.
    pub async fn alter_configs(
        &self,
        topic: &str,
        changes: &[(String, Option<String>)],
    ) -> Result<()> {
        let configs = changes.iter().map(|(name, value)| {
            AlterableConfig::default()
                .with_name(copy_string(name))
                .with_config_operation(if value.is_some() {
                    SET_OPERATION
                } else {
                    DELETE_OPERATION
                })
                .with_value(value.as_deref().map(copy_string))
        });
        let resource = &AlterConfigsResource::default()
            .with_resource_type(TOPIC_RESOURCE_TYPE)
            .with_resource_name(copy_string(topic))
            .with_configs(configs.collect());
        let request_id = self.get_environment().generate_random_u64();
        self.retry_on_any_node(|connection| async move {
            let connection = connection.with_request_id(request_id);
            let resource =
                resource.clone().with_unknown_tagged_fields(connection.encode_request_id());
            let request = IncrementalAlterConfigsRequest::default().with_resources(vec![resource]);
            let entry = connection.send(&request).await?.responses.pop();
            let entry = entry.ok_or_else(|| ClientError::from_missing_entry(topic))?;
            check_error_code(entry.error_code, entry.error_message.as_ref())
        })
        .await
    }

    pub async fn init_producer_id(&self) -> Result<ProducerIdentity> {
        self.retry_on_any_node(|connection| async move { connection.init_producer_id().await })
            .await
    }

    /// Sends a forklog administration request. A refusal is [`ClientError::Admin`].
    pub async fn execute_admin(&self, request: AdminRequest) -> Result<AdminResponse> {
        let (request, request_id) = (&request, self.get_environment().generate_random_u64());
        self.retry_on_any_node(|connection| async move {
            connection.with_request_id(request_id).execute_admin(request).await
        })
        .await
    }

    pub async fn execute_link(&self, request: &api::LinkRequest) -> Result<api::LinkResponse> {
        self.retry_on_any_node(|connection| async move { connection.execute_link(request).await })
            .await
    }

    /// Repeats the request while the promotion is incomplete, until `operation_timeout`.
    pub async fn promote_fork(
        &self,
        request: &api::PromotionRequest,
    ) -> Result<api::PromotionReport> {
        let deadline = tokio::time::Instant::now() + self.get_config().operation_timeout;
        let mut last_report: Option<api::PromotionReport> = None;
        loop {
            let report = match (execute_admin!(self, PromoteFork(request.clone())), last_report) {
                (Ok(report), _) => report,
                (Err(error), None) => return Err(error),
                // What is known to be promoted matters more to the caller than the last error.
                (Err(error), Some(mut report)) => {
                    let unfinished = report
                        .partitions
                        .iter_mut()
                        .filter(|p| p.pending_record_count + p.pending_hole_count > 0);
                    for partition in unfinished.filter(|_| error.is_outcome_unknown()) {
                        partition.state = api::PartitionState::Unknown;
                    }
                    report.message =
                        format!("{}; the next attempt failed: {error}", report.message);
                    return Ok(report);
                }
            };
            if report.status != api::PromotionStatus::Incomplete
                || tokio::time::Instant::now() >= deadline
            {
                return Ok(report);
            }
            last_report = Some(report);
            tokio::time::sleep(self.compute_backoff(0)).await;
        }
    }
}
