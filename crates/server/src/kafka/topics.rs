//! CreateTopics and DeleteTopics, for topics and forks. The entries of one request run concurrently.

use std::collections::BTreeMap;
use std::sync::Arc;

use forklog_api::{FORK_PARENT, REQUEST_ID_TAG};
use forklog_core::TopicId;
use forklog_core::catalog::CatalogError;
use forklog_env::Pool;
use forklog_kafka::protocol::ResponseError;
use forklog_kafka::protocol::messages::create_topics_request::CreatableTopic;
use forklog_kafka::protocol::messages::create_topics_response::CreatableTopicResult;
use forklog_kafka::protocol::messages::delete_topics_response::DeletableTopicResult;
use forklog_kafka::protocol::messages::{
    CreateTopicsRequest, CreateTopicsResponse, DeleteTopicsRequest, DeleteTopicsResponse, TopicName,
};
use futures::StreamExt;
use uuid::Uuid;

use super::configs::require_value;
use super::{Client, split_error};
use crate::error::{RequestError, Result};
use crate::forks::{Access, ForkWork, Principal, create_fork};
use crate::map_confirmation::MapDependence;
use crate::node::{Node, TrafficClass};
use crate::topics::{check_name, create_topic, drop_topic_or_fork};

const CONCURRENT_OPERATIONS: usize = 256;

pub(super) fn find_parent(topic: &CreatableTopic) -> Option<&str> {
    let configs = topic.configs.iter().filter(|config| config.name.as_str() == FORK_PARENT);
    configs.filter_map(|config| config.value.as_deref()).next_back().map(str::trim)
}

fn get_replication_factor(node: &Node) -> i16 {
    node.map.load().topology.iter_members().count().clamp(1, 3) as i16
}

/// Returns the ID and the partition count.
async fn create(
    node: Arc<Node>,
    principal: Principal,
    topic: CreatableTopic,
    is_dry_run: bool,
) -> Result<(TopicId, u32)> {
    check_name(&topic.name)?;
    if !topic.assignments.is_empty() {
        return Err(RequestError::new(
            ResponseError::InvalidReplicaAssignment,
            "manual replica assignment is not supported",
        ));
    }
    // A request for fewer replicas is met by more.
    if topic.replication_factor != -1
        && !(1..=get_replication_factor(&node)).contains(&topic.replication_factor)
    {
        let message = format!(
            "every partition has {} replicas, so {} is not possible",
            get_replication_factor(&node),
            topic.replication_factor
        );
        return Err(RequestError::new(ResponseError::InvalidReplicationFactor, message));
    }
    let partition_count =
        (topic.num_partitions != -1).then_some(topic.num_partitions.max(0) as u32);
    let mut configs = BTreeMap::new();
    for config in &topic.configs {
        let value =
            require_value(&config.name, config.value.as_deref(), ResponseError::InvalidConfig)?;
        configs.insert(config.name.to_string(), value.to_owned());
    }
    if is_dry_run && node.resolve_name(&principal, &topic.name, Access::Inspect).await.is_ok() {
        return Err(CatalogError::AlreadyExists.into());
    }
    if find_parent(&topic).is_some() {
        let created =
            create_fork(&node, &principal, &topic.name, partition_count, &configs, is_dry_run)
                .await?;
        node.metrics.created_forks.inc_by((!is_dry_run).into());
        return Ok(created);
    }
    let partition_count = partition_count.unwrap_or(1);
    Ok((
        Box::pin(create_topic(
            &node,
            &principal,
            &topic.name,
            partition_count,
            &configs,
            is_dry_run,
        ))
        .await?,
        partition_count,
    ))
}

/// Admin clients look for another node on NOT_CONTROLLER, and give up on NOT_LEADER_OR_FOLLOWER.
pub(super) fn split_admin_error<T>(
    result: &Result<T>,
) -> (i16, Option<forklog_kafka::protocol::protocol::StrBytes>) {
    let (code, message) = split_error(result);
    (
        if code == ResponseError::NotLeaderOrFollower.code() {
            ResponseError::NotController.code()
        } else {
            code
        },
        message,
    )
}

impl Client {
    pub(super) async fn create_topics(&self, request: CreateTopicsRequest) -> CreateTopicsResponse {
        let mut name_counts = BTreeMap::<_, usize>::new();
        for topic in &request.topics {
            *name_counts.entry(topic.name.clone()).or_default() += 1;
        }
        let (client, name_counts) = (self, &name_counts);
        let create_entry = |(index, topic): (usize, CreatableTopic)| async move {
            let mut entry = CreatableTopicResult::default().with_name(topic.name.clone());
            if name_counts[&topic.name] > 1 {
                return entry
                    .with_error_code(ResponseError::InvalidRequest.code())
                    .with_error_message(Some("the request repeats this name".into()));
            }
            let class = if find_parent(&topic).is_some() {
                TrafficClass::Fork
            } else {
                TrafficClass::Production
            };
            let request_id = topic.unknown_tagged_fields.get(&REQUEST_ID_TAG);
            let principal = client
                .principal
                .for_attempt_of(request_id.map(|id| ("create", id, topic.name.as_str())));
            let node = client.node.clone();
            let creation = async move {
                if index > 0 && (class == TrafficClass::Fork || principal.is_agent()) {
                    node.admit_fork_work(&principal, ForkWork::CatalogChange).await;
                }
                let is_dry_run = request.validate_only;
                let dependence =
                    if is_dry_run { MapDependence::AnyOutcome } else { MapDependence::Refusal };
                let attempt =
                    || Box::pin(create(node.clone(), principal.clone(), topic.clone(), is_dry_run));
                let result = node.run_on_confirmed_map(&principal, dependence, attempt).await;
                Box::pin(node.commit_refusal(&principal, class, None, result)).await
            };
            let result =
                client.node.environment.spawn_with_handle(class.get_worker_pool(), creation).await;
            (entry.error_code, entry.error_message) = split_admin_error(&result);
            if let Ok((topic_id, partition_count)) = result {
                entry.topic_id =
                    if topic_id == 0 { Uuid::nil() } else { client.encode_topic_id(topic_id) };
                (entry.num_partitions, entry.replication_factor) =
                    (partition_count as i32, get_replication_factor(&client.node));
            }
            entry
        };
        let entries = futures::stream::iter(request.topics)
            .enumerate()
            .map(create_entry)
            .buffered(CONCURRENT_OPERATIONS);
        CreateTopicsResponse::default().with_topics(entries.collect().await)
    }

    pub(super) async fn delete_topics(&self, request: DeleteTopicsRequest) -> DeleteTopicsResponse {
        let named = request.topic_names.into_iter().map(|name| (Some(name), Uuid::nil()));
        let topics: Vec<_> = request
            .topics
            .into_iter()
            .map(|topic| (topic.name, topic.topic_id))
            .chain(named)
            .collect();
        let (client, request_id) = (self, request.unknown_tagged_fields.get(&REQUEST_ID_TAG));
        let delete_entry = |(index, (name, uuid)): (usize, (Option<TopicName>, Uuid))| async move {
            let key = match name.as_ref().map_or("", |name| name) {
                name if name.is_empty() != uuid.is_nil() => client.create_key(name, uuid),
                _ => Err(RequestError::invalid_request("specify either a name or a topic ID")),
            };
            let is_topic = key.as_ref().is_ok_and(|key| client.node.find_topic(key).is_some());
            let identity = request_id.map(|id| ("delete", id, key.as_ref().ok()));
            let (node, mut principal) =
                (client.node.clone(), client.principal.for_attempt_of(identity));
            principal.attempt.origin.take_if(|_| !uuid.is_nil());
            let deletion = async move {
                if index > 0 && !is_topic {
                    node.admit_fork_work(&principal, ForkWork::CatalogChange).await;
                }
                Box::pin(drop_topic_or_fork(&node, &principal, key?)).await
            };
            let result = client
                .node
                .environment
                .spawn_with_handle(if is_topic { Pool::Background } else { Pool::Fork }, deletion)
                .await;
            let mut entry = DeletableTopicResult::default().with_name(name).with_topic_id(uuid);
            (entry.error_code, entry.error_message) = split_admin_error(&result);
            if let Ok(target) = result {
                (entry.name, entry.topic_id) = (
                    Some(TopicName(client.principal.get_visible_name(&target).to_owned().into())),
                    client.encode_topic_id(target.get_id()),
                );
            }
            entry
        };
        let entries = futures::stream::iter(topics)
            .enumerate()
            .map(delete_entry)
            .buffered(CONCURRENT_OPERATIONS);
        DeleteTopicsResponse::default().with_responses(entries.collect().await)
    }
}
