//! A producer's requests to its coordinator: InitProducerId, AddPartitionsToTxn, AddOffsetsToTxn and EndTxn.

use std::io;
use std::sync::atomic::Ordering;

use forklog_access::{LogAccess, OriginTracker, Permission, Principal};
use forklog_cluster::{RequestError, Result};
use forklog_core::Feature;
use forklog_core::shard::{
    CoordinatorCommand, EndTarget, Outcome, Participant, ProducerEpoch, TransactionError,
    TransactionId, TransactionKey,
};
use forklog_groups::{GroupKey, MAX_IDENTIFIER_BYTES};
use forklog_kafka::protocol::ResponseError;
use forklog_kafka::protocol::messages::add_partitions_to_txn_request::AddPartitionsToTxnTopic;
use forklog_kafka::protocol::messages::add_partitions_to_txn_response::{
    AddPartitionsToTxnPartitionResult, AddPartitionsToTxnTopicResult,
};
use forklog_kafka::protocol::messages::{
    AddOffsetsToTxnRequest, AddOffsetsToTxnResponse, AddPartitionsToTxnRequest,
    AddPartitionsToTxnResponse, EndTxnRequest, EndTxnResponse, InitProducerIdRequest,
    InitProducerIdResponse, ProducerId,
};
use tokio::time::Instant;
use uuid::Uuid;

use super::coordinator::{
    authorize_key, call_coordinator, create_log_participant, get_class, get_error_code,
};
use super::lost_requests::{record_checkpoint, record_failed_addition};
use super::omitted_batches::{AdditionHistory, check_batches, list_leader_versions};
use super::stalled_offsets::ExpectedOffsets;
use crate::client::Client;
use crate::client_profile::ClientLibrary;

/// Flink's default. Kafka's limit is 15 minutes.
const MAX_TIMEOUT_MS: i32 = 3_600_000;
/// The first version of InitProducerId with the error PRODUCER_FENCED, and that of the other requests.
const FIRST_FENCED_INIT_VERSION: i16 = 4;
const FIRST_FENCED_VERSION: i16 = 2;
/// From this version of EndTxn, each transaction has its own epoch.
const FIRST_EPOCH_PER_TRANSACTION_VERSION: i16 = 5;
const MAX_SEEN_COUNT: usize = 16;

/// The state of a connection to a coordinator.
#[derive(Default)]
pub(crate) struct TransactionSession {
    /// The latest transaction of each producer in the connection's responses, most recent last.
    ///
    /// Before KIP-890, EndTxn does not name its transaction, so a delayed one could end the next. It can
    /// end only the one in this list. If another is open and can have started after the request was sent,
    /// the request gets a retriable error that records it. Only a client that still waits then repeats it.
    seen_ids: Vec<TransactionId>,
    additions: Option<Box<AdditionHistory>>,
    pub expected_offsets: Option<Box<ExpectedOffsets>>,
}

impl TransactionSession {
    /// See [`ExpectedOffsets::check_arrival`].
    pub async fn check_expected_offsets(&mut self) -> io::Result<()> {
        if let Some(expected) = &self.expected_offsets {
            Box::pin(expected.check_arrival()).await?;
        }
        self.expected_offsets = None;
        Ok(())
    }

    fn count_request(&mut self, client: &Client, producer: ProducerEpoch) {
        if client.profile.may_be_kafkajs() {
            self.additions.get_or_insert_default().requests.count_request(client, producer);
        }
    }

    fn record_number(&mut self, producer_id: i64, number: u64) {
        self.seen_ids.retain(|id| id.producer_id != producer_id);
        if self.seen_ids.len() == MAX_SEEN_COUNT {
            self.seen_ids.remove(0);
        }
        self.seen_ids.push(TransactionId { producer_id, number });
    }

    fn find_number(&self, producer_id: i64) -> Option<u64> {
        self.seen_ids.iter().find(|id| id.producer_id == producer_id).map(|id| id.number)
    }
}

pub(super) fn create_producer(producer_id: ProducerId, epoch: i16) -> ProducerEpoch {
    ProducerEpoch { producer_id: producer_id.0, epoch }
}

pub(crate) async fn initialize_producer(
    client: &Client,
    tracker: &OriginTracker,
    version: i16,
    transactional_id: &str,
    request: &InitProducerIdRequest,
) -> InitProducerIdResponse {
    let initialization = async {
        let key = authorize_key(&client.access, &client.principal, transactional_id).await?;
        let timeout_ms = request.transaction_timeout_ms;
        if !(1..=MAX_TIMEOUT_MS).contains(&timeout_ms) {
            let message = format!(
                "transaction.timeout.ms must be 1 to {MAX_TIMEOUT_MS}, but is {timeout_ms}"
            );
            return Err(RequestError::new(ResponseError::InvalidTransactionTimeout, message));
        }
        let expected = (request.producer_id.0 >= 0)
            .then(|| create_producer(request.producer_id, request.producer_epoch));
        let needs_versions = client.profile.may_be_kafkajs()
            && client.access.cluster.supports(Feature::TransactionGuards);
        let leader_versions =
            if needs_versions { list_leader_versions(&client.create_routes()) } else { Vec::new() };
        let timeout_ms = timeout_ms as u32;
        let command = CoordinatorCommand::Initialize { timeout_ms, expected, leader_versions };
        let arrival_time = Instant::now();
        let producer = call_coordinator(client, tracker, key, command).await??.producer;
        record_checkpoint(client, producer, arrival_time);
        Ok(producer)
    };
    let result = initialization.await;
    let error_code = get_error_code(&result, version >= FIRST_FENCED_INIT_VERSION);
    let producer = result.unwrap_or(ProducerEpoch { producer_id: -1, epoch: -1 });
    InitProducerIdResponse::default()
        .with_error_code(error_code)
        .with_producer_id(producer.producer_id.into())
        .with_producer_epoch(producer.epoch)
}

async fn register_participants(
    client: &Client,
    (session, tracker): (&mut TransactionSession, &OriginTracker),
    (key, producer): (TransactionKey, ProducerEpoch),
    participants: Vec<Participant>,
) -> Result<()> {
    let tracked = client.profile.may_drop_batches().then(|| participants.clone());
    let reply =
        call_coordinator(client, tracker, key, CoordinatorCommand::Add { producer, participants })
            .await??;
    if let Some(number) = reply.number {
        session.record_number(producer.producer_id, number);
        let id = TransactionId { producer_id: producer.producer_id, number };
        if let Some(participants) = tracked {
            session.additions.get_or_insert_default().record_addition(id, participants);
        }
        if client.profile.may_be_kafkajs() {
            client.min_idle_timeout_ms.store(MAX_TIMEOUT_MS as u64, Ordering::Relaxed);
        }
    }
    Ok(())
}

/// One result for each partition, in the order of `topics`.
async fn resolve_partitions(
    client: &mut Client,
    topics: &[AddPartitionsToTxnTopic],
) -> Vec<Result<Participant>> {
    let keys =
        Vec::from_iter(topics.iter().map(|topic| client.create_key(&topic.name, Uuid::nil())));
    let targets = client.resolve_all(keys, Permission::Write).await;
    let mut results = Vec::new();
    for (topic, target) in topics.iter().zip(targets) {
        results.extend(topic.partitions.iter().map(|&index| {
            let target = target.as_ref().map_err(Clone::clone)?;
            let partition = target.check_partition(index)?;
            Ok(Participant::Log(create_log_participant(&client.access.cluster, target, partition)))
        }));
    }
    results
}

/// Adds all partitions or none. Later versions are for Kafka's brokers only.
pub(crate) async fn add_partitions(
    client: &mut Client,
    (session, tracker): (&mut TransactionSession, &OriginTracker),
    version: i16,
    request: AddPartitionsToTxnRequest,
) -> AddPartitionsToTxnResponse {
    let (topics, transactional_id) =
        (request.v3_and_below_topics, request.v3_and_below_transactional_id);
    let producer =
        create_producer(request.v3_and_below_producer_id, request.v3_and_below_producer_epoch);
    session.count_request(client, producer);
    let mut resolutions = Vec::new();
    let addition = async {
        let key = authorize_key(&client.access, &client.principal, &transactional_id).await?;
        resolutions = resolve_partitions(client, &topics).await;
        match resolutions.iter().cloned().collect::<Result<Vec<_>>>() {
            Ok(participants) if participants.is_empty() => Ok(()),
            Ok(participants) => {
                register_participants(client, (session, tracker), (key, producer), participants)
                    .await
            }
            // librdkafka aborts after OPERATION_NOT_ATTEMPTED, whatever the other errors are.
            Err(error) if error.is_retriable() => Err(error),
            Err(_) => Err(RequestError::new(
                ResponseError::OperationNotAttempted,
                "another partition has an error",
            )),
        }
    };
    let shared_code = get_error_code(&addition.await, version >= FIRST_FENCED_VERSION);
    if shared_code != 0 {
        session.additions.get_or_insert_default().has_failure = true;
        record_failed_addition(client, producer);
        record_checkpoint(client, producer, Instant::now());
    }
    let mut resolutions = resolutions.iter();
    let results = topics.into_iter().map(|topic| {
        let partitions = topic.partitions.iter().map(|&index| {
            let failure = resolutions.next().filter(|result| result.is_err());
            AddPartitionsToTxnPartitionResult::default()
                .with_partition_index(index)
                .with_partition_error_code(
                    failure.map_or(shared_code, |result| get_error_code(result, false)),
                )
        });
        AddPartitionsToTxnTopicResult::default()
            .with_results_by_partition(partitions.collect())
            .with_name(topic.name)
    });
    AddPartitionsToTxnResponse::default().with_results_by_topic_v3_and_below(results.collect())
}

pub(super) async fn authorize_group(
    access: &LogAccess,
    principal: &Principal,
    group_id: &str,
) -> Result<GroupKey> {
    if group_id.len() > MAX_IDENTIFIER_BYTES {
        let message = format!("group.id has more than {MAX_IDENTIFIER_BYTES} bytes");
        return Err(RequestError::new(ResponseError::InvalidGroupId, message));
    }
    if let Err(error) = principal.authorize_group(group_id) {
        return Box::pin(access.confirmer.confirm_grants(principal)).await.and(Err(error));
    }
    let namespace = principal.get_group_namespace();
    Ok(GroupKey { namespace, group_id: group_id.to_owned() })
}

pub(crate) async fn add_group(
    client: &Client,
    (session, tracker): (&mut TransactionSession, &OriginTracker),
    version: i16,
    request: AddOffsetsToTxnRequest,
) -> AddOffsetsToTxnResponse {
    let producer = create_producer(request.producer_id, request.producer_epoch);
    session.count_request(client, producer);
    record_checkpoint(client, producer, Instant::now());
    let addition = async {
        let key =
            authorize_key(&client.access, &client.principal, &request.transactional_id).await?;
        let group = authorize_group(&client.access, &client.principal, &request.group_id).await?;
        let class = get_class(&key);
        register_participants(
            client,
            (session, tracker),
            (key, producer),
            vec![Participant::Group(group.clone())],
        )
        .await?;
        if client.profile.get_library() == ClientLibrary::Librdkafka {
            let (access, producer_id) = (client.access.clone(), producer.producer_id);
            session.expected_offsets =
                Some(Box::new(ExpectedOffsets { access, class, key: group, producer_id }));
        }
        Ok(())
    };
    let error_code = get_error_code(&addition.await, version >= FIRST_FENCED_VERSION);
    AddOffsetsToTxnResponse::default().with_error_code(error_code)
}

/// It succeeds only once all participants have the outcome.
pub(crate) async fn end_transaction(
    client: &Client,
    (session, tracker): (&mut TransactionSession, &OriginTracker),
    version: i16,
    request: EndTxnRequest,
) -> EndTxnResponse {
    session.expected_offsets = None;
    let producer = create_producer(request.producer_id, request.producer_epoch);
    session.count_request(client, producer);
    record_checkpoint(client, producer, Instant::now());
    let outcome = if request.committed { Outcome::Committed } else { Outcome::Aborted };
    let target = match version {
        FIRST_EPOCH_PER_TRANSACTION_VERSION.. => EndTarget::Epoch,
        _ => EndTarget::Number(session.find_number(producer.producer_id)),
    };
    let decision = async {
        let key =
            authorize_key(&client.access, &client.principal, &request.transactional_id).await?;
        let may_omit_batches = client.profile.may_omit_batches(version, &client.client_id);
        if request.committed
            && (may_omit_batches || client.profile.may_commit_expired_batches(version))
        {
            let history = session.additions.get_or_insert_default();
            Box::pin(check_batches(client, (&key, producer), may_omit_batches, history)).await?;
        }
        let result = call_coordinator(
            client,
            tracker,
            key,
            CoordinatorCommand::Decide { producer, outcome, target },
        )
        .await?;
        if let Err(TransactionError::Unconfirmed { number }) = result {
            session.record_number(producer.producer_id, number);
        }
        Ok(result?.producer)
    };
    let result = decision.await;
    client.min_idle_timeout_ms.store(0, Ordering::Relaxed);
    if let Some(history) = session.additions.as_mut().filter(|_| result.is_ok()) {
        history.record_end(producer);
    }
    let response = EndTxnResponse::default()
        .with_error_code(get_error_code(&result, version >= FIRST_FENCED_VERSION));
    match (result, target) {
        (Ok(next), EndTarget::Epoch) => {
            response.with_producer_id(next.producer_id.into()).with_producer_epoch(next.epoch)
        }
        // A new epoch fences the transaction's delayed requests. In the old one, each log would refuse
        // the next batch once, and librdkafka's next abort blocks if it overlaps such a refusal.
        (Ok(_), _) if !request.committed && client.profile.bumps_epoch_on_abort_error() => {
            response.with_error_code(ResponseError::UnknownProducerId.code())
        }
        _ => response,
    }
}
