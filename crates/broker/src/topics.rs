//! CreateTopics and DeleteTopics, for topics and forks. The entries of one request run concurrently.

use std::collections::BTreeMap;

use forklog_access::{MapDependence, Permission, Principal, check_name};
use forklog_admission::ForkWork;
use forklog_api::{FORK_PARENT, REQUEST_ID_TAG};
use forklog_cluster::{Cluster, RequestError, Result, TrafficClass};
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
use forklog_operations::{Operations, create_fork, create_topic, drop_topic_or_fork};
use futures::StreamExt;
use uuid::Uuid;

use crate::client::Client;
use crate::configs::require_value;
use crate::responses::{prevent_whole_retry, split_admin_error};

const CONCURRENT_OPERATIONS: usize = 256;

pub(crate) fn find_parent(topic: &CreatableTopic) -> Option<&str> {
    let configs = topic.configs.iter().filter(|config| config.name.as_str() == FORK_PARENT);
    configs.filter_map(|config| config.value.as_deref()).next_back().map(str::trim)
}

fn get_replication_factor(cluster: &Cluster) -> i16 {
    cluster.map.load().topology.iter_members().count().clamp(1, 3) as i16
}

/// Returns the ID and the partition count.
async fn create(
    operations: &Operations,
    principal: Principal,
    topic: CreatableTopic,
    is_dry_run: bool,
) -> Result<(TopicId, u32)> {
    let access = &operations.access;
    check_name(&topic.name)?;
    if !topic.assignments.is_empty() {
        return Err(RequestError::new(
            ResponseError::InvalidReplicaAssignment,
            "manual replica assignment is not supported",
        ));
    }
    // A request for fewer replicas is met by more.
    if topic.replication_factor != -1
        && !(1..=get_replication_factor(&access.cluster)).contains(&topic.replication_factor)
    {
        let message = format!(
            "every partition has {} replicas, so {} is not possible",
            get_replication_factor(&access.cluster),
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
    if is_dry_run
        && access.names.resolve_name(&principal, &topic.name, Permission::Inspect).await.is_ok()
    {
        return Err(CatalogError::AlreadyExists.into());
    }
    if find_parent(&topic).is_some() {
        return create_fork(
            operations,
            &principal,
            &topic.name,
            partition_count,
            &configs,
            is_dry_run,
        )
        .await;
    }
    let partition_count = partition_count.unwrap_or(1);
    Ok((
        Box::pin(create_topic(
            access,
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

pub(crate) async fn create_topics(
    client: &Client,
    request: CreateTopicsRequest,
) -> CreateTopicsResponse {
    let mut name_counts = BTreeMap::<_, usize>::new();
    for topic in &request.topics {
        *name_counts.entry(topic.name.clone()).or_default() += 1;
    }
    let name_counts = &name_counts;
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
        let operations = client.broker.operations.clone();
        let creation = async move {
            let access = &operations.access;
            if index > 0 && (class == TrafficClass::Fork || principal.is_agent()) {
                access.admit_fork_work(&principal, ForkWork::CatalogChange).await;
            }
            let is_dry_run = request.validate_only;
            let dependence =
                if is_dry_run { MapDependence::AnyOutcome } else { MapDependence::Refusal };
            let attempt =
                || Box::pin(create(&operations, principal.clone(), topic.clone(), is_dry_run));
            let result =
                access.confirmer.run_on_confirmed_map(&principal, dependence, attempt).await;
            Box::pin(access.guards.commit_refusal(&principal, class, None, result)).await
        };
        let result = client
            .access
            .cluster
            .environment
            .spawn_with_handle(class.get_worker_pool(), creation)
            .await;
        let result = client.handle_late_refusal(result);
        (entry.error_code, entry.error_message) = split_admin_error(&result);
        if let Ok((topic_id, partition_count)) = result {
            entry.topic_id =
                if topic_id == 0 { Uuid::nil() } else { client.encode_topic_id(topic_id) };
            (entry.num_partitions, entry.replication_factor) =
                (partition_count as i32, get_replication_factor(&client.access.cluster));
        }
        entry
    };
    let entries = futures::stream::iter(request.topics)
        .enumerate()
        .map(create_entry)
        .buffered(CONCURRENT_OPERATIONS);
    let mut response = CreateTopicsResponse::default().with_topics(entries.collect().await);
    prevent_whole_retry(response.topics.iter_mut().map(|entry| &mut entry.error_code));
    response
}

pub(crate) async fn delete_topics(
    client: &Client,
    request: DeleteTopicsRequest,
) -> DeleteTopicsResponse {
    let named = request.topic_names.into_iter().map(|name| (Some(name), Uuid::nil()));
    let topics: Vec<_> =
        request.topics.into_iter().map(|topic| (topic.name, topic.topic_id)).chain(named).collect();
    let request_id = request.unknown_tagged_fields.get(&REQUEST_ID_TAG);
    let delete_entry = |(index, (name, uuid)): (usize, (Option<TopicName>, Uuid))| async move {
        let key = match name.as_ref().map_or("", |name| name) {
            name if name.is_empty() != uuid.is_nil() => client.create_key(name, uuid),
            _ => Err(RequestError::invalid_request("specify either a name or a topic ID")),
        };
        let is_topic =
            key.as_ref().is_ok_and(|key| client.access.directory.find_topic(key).is_some());
        let identity = request_id.map(|id| ("delete", id, key.as_ref().ok()));
        let (access, mut principal) =
            (client.access.clone(), client.principal.for_attempt_of(identity));
        principal.attempt.origin.take_if(|_| !uuid.is_nil());
        let deletion = async move {
            if index > 0 && !is_topic {
                access.admit_fork_work(&principal, ForkWork::CatalogChange).await;
            }
            Box::pin(drop_topic_or_fork(&access, &principal, key?)).await
        };
        let result = client
            .access
            .cluster
            .environment
            .spawn_with_handle(if is_topic { Pool::Background } else { Pool::Fork }, deletion)
            .await;
        let mut entry = DeletableTopicResult::default().with_name(name).with_topic_id(uuid);
        let result = client.handle_late_refusal(result);
        (entry.error_code, entry.error_message) = split_admin_error(&result);
        if let Ok(target) = result {
            (entry.name, entry.topic_id) = (
                Some(TopicName(client.principal.get_visible_name(&target).to_owned().into())),
                client.encode_topic_id(target.get_id()),
            );
        }
        entry
    };
    let entries =
        futures::stream::iter(topics).enumerate().map(delete_entry).buffered(CONCURRENT_OPERATIONS);
    let mut response = DeleteTopicsResponse::default().with_responses(entries.collect().await);
    prevent_whole_retry(response.responses.iter_mut().map(|entry| &mut entry.error_code));
    response
}
