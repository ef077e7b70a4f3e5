//! DescribeTransactions, ListTransactions and DescribeProducers.

use std::collections::{BTreeMap, BTreeSet};

use forklog_access::Permission;
use forklog_admission::{MemoryPermit, MemoryUse};
use forklog_cluster::protocol::{
    CoordinatorSummary, DescribeProducers, GetCoordinatorState, ListCoordinatorStates, TopicKey,
};
use forklog_cluster::{RequestError, Result, TrafficClass};
use forklog_core::Feature;
use forklog_core::shard::{LatestTransaction, Participant, ProducerDescription};
use forklog_kafka::protocol::ResponseError;
use forklog_kafka::protocol::messages::describe_producers_response::{
    PartitionResponse, ProducerState, TopicResponse,
};
use forklog_kafka::protocol::messages::describe_transactions_response::{
    TopicData, TransactionState,
};
use forklog_kafka::protocol::messages::{
    DescribeProducersRequest, DescribeProducersResponse, DescribeTransactionsRequest,
    DescribeTransactionsResponse, ListTransactionsRequest, ListTransactionsResponse, TopicName,
    TransactionalId, list_transactions_response,
};
use forklog_logs::Target;
use tokio::time::Instant;
use uuid::Uuid;

use super::coordinator::{
    authorize_key, create_log_participant, find_shard, get_class, get_error_code,
};
use crate::client::Client;
use crate::group_listing::has_old_coordinators;
use crate::responses::split_error;

const STATE_NAMES: [&str; 8] = [
    "Empty",
    "Ongoing",
    "PrepareCommit",
    "PrepareAbort",
    "CompleteCommit",
    "CompleteAbort",
    "Dead",
    "PrepareEpochFence",
];
/// The partitions of transactions, or the producers, after which a response describes nothing more.
const MAX_DESCRIBED_COUNT: usize = 100_000;

fn check_described_count(count: usize) -> Result<()> {
    if count >= MAX_DESCRIBED_COUNT {
        let message = format!(
            "the response has {MAX_DESCRIBED_COUNT} entries; ask for the rest in another request"
        );
        return Err(RequestError::refused(message));
    }
    Ok(())
}

/// Omits the logs that were dropped, or that the client may not see.
async fn list_topics(
    client: &Client,
    latest: Option<&LatestTransaction>,
) -> Result<Vec<TopicData>> {
    let mut partitions = BTreeMap::<_, Vec<_>>::new();
    for participant in latest.iter().flat_map(|latest| latest.participants.iter()) {
        if let Participant::Log(log) = participant {
            partitions.entry(log.log_id.owner_id).or_default().push(log.log_id.partition as i32);
        }
    }
    let mut topics = Vec::new();
    for (id, mut indexes) in partitions {
        indexes.dedup();
        match client
            .access
            .names
            .resolve(&client.principal, TopicKey::Id(id), Permission::Inspect)
            .await
        {
            Ok(target) => {
                let name = TopicName(client.principal.get_visible_name(&target).to_owned().into());
                topics.push(TopicData::default().with_topic(name).with_partitions(indexes));
            }
            Err(error) if error.is_not_found() => {}
            Err(error) => return Err(error),
        }
    }
    Ok(topics)
}

async fn describe_transaction(client: &Client, transactional_id: &str) -> Result<TransactionState> {
    let key = authorize_key(&client.access, &client.principal, transactional_id).await?;
    let (cluster, class) = (&client.access.cluster, get_class(&key));
    let shard_id = find_shard(cluster, &key)?;
    let state =
        cluster.call_shard_leader(class, shard_id, GetCoordinatorState { shard_id, key }).await?;
    let state = state.ok_or_else(|| {
        RequestError::new(ResponseError::TransactionalIdNotFound, transactional_id)
    })?;
    let summary = CoordinatorSummary::from(&state);
    Ok(TransactionState::default()
        .with_transaction_state(STATE_NAMES[summary.phase as usize].into())
        .with_transaction_timeout_ms(state.timeout_ms as i32)
        .with_transaction_start_time_ms(summary.start_time_ms.unwrap_or(-1))
        .with_producer_id(state.producer.producer_id.into())
        .with_producer_epoch(state.producer.epoch)
        .with_topics(list_topics(client, state.latest.as_ref()).await?))
}

pub(crate) async fn describe_transactions(
    client: &Client,
    request: DescribeTransactionsRequest,
) -> DescribeTransactionsResponse {
    let (mut states, mut partition_count) = (Vec::new(), 0);
    for transactional_id in BTreeSet::from_iter(request.transactional_ids) {
        let result = match check_described_count(partition_count) {
            Ok(()) => describe_transaction(client, &transactional_id).await,
            Err(error) => Err(error),
        };
        let error_code = get_error_code(&result, false);
        let state = result.unwrap_or_default();
        partition_count += state.topics.iter().map(|topic| topic.partitions.len()).sum::<usize>();
        states.push(state.with_transactional_id(transactional_id).with_error_code(error_code));
    }
    DescribeTransactionsResponse::default().with_transaction_states(states)
}

/// A listed state and its element of the response, without their copies of the transactional ID.
const LISTED_STATE_BYTES: usize = 192;

/// A client asks every broker, so each lists the IDs whose coordinator it appears to be.
async fn list_own_states(client: &Client) -> Result<Vec<(String, CoordinatorSummary)>> {
    let (cluster, routes, arrival_time) =
        (&client.access.cluster, client.create_routes(), Instant::now());
    let mut states = Vec::new();
    if !cluster.supports(Feature::Transactions) {
        return Ok(states);
    }
    for shard_id in routes.map.list_coordinator_shards() {
        if routes.find_coordinator(shard_id) == Some(cluster.config.node_id) {
            let split_count = routes.map.shard_table.count_splits(shard_id);
            let namespace = client.principal.get_group_namespace();
            let request = ListCoordinatorStates { shard_id, split_count, namespace };
            states.extend(cluster.call_shard_leader(TrafficClass::Fork, shard_id, request).await?);
        }
    }
    match has_old_coordinators(cluster, arrival_time) {
        true => Ok(states),
        false => Err(RequestError::not_leader("a coordinator has moved; retry")),
    }
}

/// The size of a listing is unknown beforehand, so a node collects one at a time for each class.
async fn list_reserved_states(
    client: &Client,
    response_permit: &mut Option<MemoryPermit>,
) -> Result<Vec<(String, CoordinatorSummary)>> {
    let memory_use = match client.principal.is_agent() {
        true => MemoryUse::ForkResponse,
        false => MemoryUse::LargeProductionResponse,
    };
    let lock = &client.broker.transaction_listing_locks[memory_use.get_class() as usize];
    let _guard = lock.lock().await;
    let states = list_own_states(client).await?;
    let byte_count = states.iter().map(|(id, _)| LISTED_STATE_BYTES + 2 * id.len()).sum();
    *response_permit =
        client.access.reserve_memory_if_large(&client.principal, memory_use, byte_count).await;
    Ok(states)
}

pub(crate) async fn list_transactions(
    client: &Client,
    request: ListTransactionsRequest,
    response_permit: &mut Option<MemoryPermit>,
) -> ListTransactionsResponse {
    let response = ListTransactionsResponse::default();
    let Ok(states) = list_reserved_states(client, response_permit).await else {
        return response.with_error_code(ResponseError::CoordinatorLoadInProgress.code());
    };
    let names = BTreeSet::from_iter(request.state_filters.iter().map(|name| name.as_str()));
    let producer_ids = BTreeSet::from_iter(request.producer_id_filters.iter().map(|id| id.0));
    let max_start_time_ms = (request.duration_filter >= 0).then(|| {
        client.access.cluster.get_current_time_ms().saturating_sub(request.duration_filter)
    });
    let selected = states.into_iter().filter(|(transactional_id, summary)| {
        (names.is_empty() || names.contains(STATE_NAMES[summary.phase as usize]))
            && (producer_ids.is_empty() || producer_ids.contains(&summary.producer_id))
            && max_start_time_ms
                .is_none_or(|max| summary.start_time_ms.is_some_and(|time| time <= max))
            && client.principal.authorize_transactional_id(transactional_id).is_ok()
    });
    let listed = selected.map(|(transactional_id, summary)| {
        list_transactions_response::TransactionState::default()
            .with_transactional_id(TransactionalId(transactional_id.into()))
            .with_producer_id(summary.producer_id.into())
            .with_transaction_state(STATE_NAMES[summary.phase as usize].into())
    });
    let unknown_names =
        request.state_filters.iter().filter(|name| !STATE_NAMES.contains(&name.as_str()));
    response
        .with_transaction_states(listed.collect())
        .with_unknown_state_filters(unknown_names.cloned().collect())
}

async fn list_producers(
    client: &Client,
    target: &Result<Target>,
    index: i32,
) -> Result<Vec<ProducerDescription>> {
    let (cluster, target) = (&client.access.cluster, target.as_ref().map_err(Clone::clone)?);
    cluster.require_feature(Feature::Transactions, "DescribeProducers")?;
    let log = create_log_participant(cluster, target, target.check_partition(index)?);
    let class = client.principal.get_class(target);
    cluster.call_shard_leader(class, log.shard_id, DescribeProducers { class, log }).await
}

pub(crate) async fn describe_producers(
    client: &mut Client,
    request: DescribeProducersRequest,
) -> DescribeProducersResponse {
    let keys = Vec::from_iter(
        request.topics.iter().map(|topic| client.create_key(&topic.name, Uuid::nil())),
    );
    let targets = client.resolve_all(keys, Permission::Use).await;
    let (mut topics, mut producer_count) = (Vec::new(), 0);
    for (topic, target) in request.topics.into_iter().zip(targets) {
        let mut partitions = Vec::new();
        for index in topic.partition_indexes {
            let result = match check_described_count(producer_count) {
                Ok(()) => list_producers(client, &target, index).await,
                Err(error) => Err(error),
            };
            let mut partition = PartitionResponse::default().with_partition_index(index);
            (partition.error_code, partition.error_message) = split_error(&result);
            partition.active_producers.extend(result.into_iter().flatten().map(|description| {
                ProducerState::default()
                    .with_producer_id(description.producer.producer_id.into())
                    .with_producer_epoch(description.producer.epoch.into())
                    .with_last_sequence(description.last_sequence)
                    .with_last_timestamp(description.last_append_time_ms)
                    .with_current_txn_start_offset(description.transaction_offset.unwrap_or(-1))
            }));
            producer_count += partition.active_producers.len();
            partitions.push(partition);
        }
        topics.push(TopicResponse::default().with_name(topic.name).with_partitions(partitions));
    }
    DescribeProducersResponse::default().with_topics(topics)
}
