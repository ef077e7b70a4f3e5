//! Authorizes a `transactional.id`, and calls its coordinator.

use forklog_access::{LogAccess, OriginTracker, Principal};
use forklog_cluster::protocol::{CoordinateTransaction, CoordinatorClient, CoordinatorReply};
use forklog_cluster::{Cluster, RequestError, Result, TrafficClass};
use forklog_core::shard::{
    CoordinatorCommand, LogParticipant, Participant, ProducerEpoch, TransactionError,
    TransactionKey, is_foreign_producer_id,
};
use forklog_core::{Feature, LogId, ShardId};
use forklog_kafka::protocol::ResponseError;
use forklog_logs::Target;

use crate::client::Client;
use crate::discovery::check_route;

const MAX_TRANSACTIONAL_ID_BYTES: usize = 1024;

pub(crate) async fn authorize_key(
    access: &LogAccess,
    principal: &Principal,
    transactional_id: &str,
) -> Result<TransactionKey> {
    access.cluster.wait_for_first_map().await?;
    if !(1..=MAX_TRANSACTIONAL_ID_BYTES).contains(&transactional_id.len()) {
        return Err(RequestError::invalid_request(format!(
            "transactional.id must have 1 to {MAX_TRANSACTIONAL_ID_BYTES} bytes, but has {}",
            transactional_id.len()
        )));
    }
    let check_access = || {
        // Clients retry most errors of FindCoordinator indefinitely, and treat this code as fatal.
        let code = ResponseError::TransactionalIdAuthorizationFailed.code();
        let support = access.cluster.require_feature(Feature::Transactions, "a transaction");
        support.map_err(|error| RequestError { code, ..error })?;
        principal.authorize_transactional_id(transactional_id)
    };
    if check_access().is_err() {
        Box::pin(access.confirmer.confirm_grants(principal)).await?;
        check_access()?;
    }
    let namespace = principal.get_group_namespace();
    Ok(TransactionKey { namespace, transactional_id: transactional_id.to_owned() })
}

/// A restored cluster has only a prefix of what its predecessor's producers have written.
pub(super) fn check_producer_cluster(cluster: &Cluster, producer: ProducerEpoch) -> Result<()> {
    match is_foreign_producer_id(producer.producer_id, cluster.map.load().cluster_uid) {
        true => Err(TransactionError::Fenced.into()),
        false => Ok(()),
    }
}

pub(super) fn find_shard(cluster: &Cluster, key: &TransactionKey) -> Result<ShardId> {
    let shard_id = cluster.map.load().find_coordinator_shard(key.compute_hash());
    shard_id.ok_or_else(|| RequestError::not_leader("the cluster has not formed yet; retry"))
}

pub(super) fn get_class(key: &TransactionKey) -> TrafficClass {
    if key.is_production() { TrafficClass::Production } else { TrafficClass::Fork }
}

pub(crate) fn create_log_participant(
    cluster: &Cluster,
    target: &Target,
    partition: u32,
) -> LogParticipant {
    LogParticipant {
        log_id: LogId { owner_id: target.get_id(), partition },
        root_id: target.get_placement().root_id,
        shard_id: target.get_shard_id(cluster, partition),
    }
}

/// For a request that the client addresses to the coordinator. A storage node does not pass it on: a
/// former leader would deliver the requests that have waited in its sockets during a pause.
pub(super) async fn call_coordinator(
    client: &Client,
    tracker: &OriginTracker,
    key: TransactionKey,
    command: CoordinatorCommand,
) -> Result<Result<CoordinatorReply, TransactionError>> {
    check_route(client)?;
    let (cluster, class) = (&client.access.cluster, get_class(&key));
    if let CoordinatorCommand::Add { producer, .. } | CoordinatorCommand::Decide { producer, .. } =
        command
    {
        check_producer_cluster(cluster, producer)?;
    }
    let shard_id = find_shard(cluster, &key)?;
    let time_since_boot = tracker.get_send_bound().time_since_boot;
    let create_sender = |min_send_time| CoordinatorClient {
        connection_id: tracker.get_connection_id(),
        min_send_time,
        tolerates_refusal: !client.profile.may_be_kafkajs(),
    };
    let call = |node_id, time: Option<_>| {
        let (key, command, sender) = (key.clone(), command.clone(), time.map(create_sender));
        cluster.call(node_id, class, CoordinateTransaction { shard_id, key, command, sender })
    };
    if !cluster.config.is_replay_node() {
        return call(cluster.config.node_id, Some(cluster.create_process_time(time_since_boot)))
            .await;
    }
    let call_leader = |leader| async move {
        let mut time = None;
        if cluster.supports(Feature::TransactionGuards) {
            let (readings, channel) = (&client.peer_clock_readings, class.get_rpc_channel());
            time = Some(
                cluster.convert_to_peer_time(readings, leader, channel, time_since_boot).await?,
            );
        }
        call(leader, time).await
    };
    cluster.retry_on_leader("a shard", |view| view.get_shard(shard_id).leader, call_leader).await
}

/// For a command that any node can send on a client's behalf.
async fn send_command(
    cluster: &Cluster,
    key: TransactionKey,
    command: CoordinatorCommand,
) -> Result<Result<CoordinatorReply, TransactionError>> {
    let (shard_id, class) = (find_shard(cluster, &key)?, get_class(&key));
    let request = CoordinateTransaction { shard_id, key, command, sender: None };
    cluster.call_shard_leader(class, shard_id, request).await
}

/// Returns whether `producer` has an open transaction, which can now only be aborted.
pub(crate) async fn record_refusal(
    cluster: &Cluster,
    key: TransactionKey,
    producer: ProducerEpoch,
) -> Result<bool> {
    Ok(send_command(cluster, key, CoordinatorCommand::RecordRefusal { producer }).await?.is_ok())
}

/// KIP-890: a Produce or TxnOffsetCommit request adds its own participants, from any node.
pub(crate) async fn add_participants(
    cluster: &Cluster,
    key: TransactionKey,
    producer: ProducerEpoch,
    participants: Vec<Participant>,
) -> Result<()> {
    let command = CoordinatorCommand::Add { producer, participants };
    Ok(send_command(cluster, key, command).await?.map(drop)?)
}

/// Replaces each retriable error with one that all clients retry in a request to a coordinator.
pub(super) fn get_error_code<T>(result: &Result<T>, knows_producer_fenced: bool) -> i16 {
    let Err(error) = result else { return 0 };
    if error.is(ResponseError::NotLeaderOrFollower) {
        ResponseError::NotCoordinator.code()
    } else if error.is(ResponseError::InvalidProducerEpoch) && knows_producer_fenced {
        ResponseError::ProducerFenced.code()
    } else if error.is_retriable() && !error.is_not_found() {
        ResponseError::CoordinatorLoadInProgress.code()
    } else {
        // These responses have no message.
        tracing::debug!(error.message, "a transaction's request was refused");
        error.code
    }
}
