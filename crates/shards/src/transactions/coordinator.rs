//! Commits a coordinator's command, and passes its effect on to the participants.

use forklog_cluster::protocol::{
    CoordinateTransaction, CoordinatorReply, CoordinatorSummary, GetCoordinatorState,
    GetTransactionStatuses, ListCoordinatorStates,
};
use forklog_cluster::{Result, TrafficClass};
use forklog_core::shard::{
    CoordinatorCommand, CoordinatorState, EndTarget, LatestTransaction, Outcome, Participant,
    ReadError, ShardCommand, ShardOutput, TransactionCommand, TransactionError, TransactionKey,
    TransactionStatus,
};
use forklog_core::{Feature, ShardId, encode};

use super::admission::{ClientRequest, admit_fork_work, pace_participants};
use super::delivery::deliver_command;
use super::recovery::may_have_lost_writes;
use crate::machine::ShardMachine;
use crate::producer_ids::wait_for_next_second;
use crate::service::ShardService;

/// The class of the work on `participants`, which are never topics and forks together.
pub(super) fn get_class<'a>(
    key: &TransactionKey,
    participants: impl IntoIterator<Item = &'a Participant>,
) -> TrafficClass {
    let is_fork_work = !key.is_production() || participants.into_iter().any(Participant::is_fork);
    if is_fork_work { TrafficClass::Fork } else { TrafficClass::Production }
}

/// Queues `command` before it returns.
pub(super) fn propose_command(
    service: &ShardService,
    (shard_id, key): (ShardId, &TransactionKey),
    command: CoordinatorCommand,
) -> impl Future<Output = Result<Result<CoordinatorState, TransactionError>>> + use<> {
    let cluster = &service.cluster;
    let (priority, cluster_uid) =
        (get_class(key, []).get_priority(), cluster.map.load().cluster_uid);
    let is_timeout = matches!(command, CoordinatorCommand::Expire { .. });
    let metrics = service.transaction_metrics.clone();
    let command = ShardCommand::Transaction {
        time_ms: cluster.gossip.get_view().clock.get_append_time_ms(),
        command: Box::new(TransactionCommand::Coordinate {
            key: key.clone(),
            cluster_uid,
            command,
            has_guards: cluster.supports(Feature::TransactionGuards),
        }),
    };
    let output =
        service.router.host_for(shard_id).propose(priority, shard_id, None, encode(&command));
    async move {
        match output.await? {
            ShardOutput::Coordinated(state, decision) => {
                if let Some(outcome) = decision {
                    metrics.record_decision(outcome, is_timeout);
                }
                Ok(Ok(*state))
            }
            ShardOutput::TransactionRefused(error) => Ok(Err(error)),
            ShardOutput::Moved => Err(ReadError::Moved.into()),
            output => unreachable!("a coordinator's command returned {output:?}"),
        }
    }
}

/// Returns once all participants have the outcome of `latest`, if it has one.
pub(super) async fn complete_transaction(
    service: &ShardService,
    shard_id: ShardId,
    latest: &LatestTransaction,
) -> Result<()> {
    let Some(outcome) = latest.outcome.filter(|_| latest.is_ending()) else { return Ok(()) };
    let (key, id) = (&latest.transaction.key, latest.transaction.id);
    let create_command = |participants| TransactionCommand::End { id, outcome, participants };
    let participants = Vec::from_iter(latest.participants.iter().cloned());
    pace_participants(service, key, &participants).await;
    deliver_command(&service.cluster, get_class(key, &participants), participants, create_command)
        .await?;
    // It precedes the producer's next command in the queue. If it is lost, `End` is repeated.
    drop(propose_command(service, (shard_id, key), CoordinatorCommand::Complete { id }));
    Ok(())
}

pub(crate) async fn coordinate_transaction(
    service: &ShardService,
    request: CoordinateTransaction,
) -> Result<Result<CoordinatorReply, TransactionError>> {
    service.cluster.check_cluster_time()?;
    admit_fork_work(service, &request).await?;
    let client_request = ClientRequest::new(service, &request)?;
    let CoordinateTransaction { shard_id, key, command, .. } = request;
    let Some(client_request) = client_request else {
        return run_command(service, (shard_id, &key), command).await;
    };
    let CoordinatorCommand::Decide { producer, outcome, .. } = command else {
        loop {
            client_request.admit_request()?;
            match run_command(service, (shard_id, &key), command.clone()).await? {
                Err(TransactionError::NoProducerId) => wait_for_next_second(&service.cluster).await,
                result => return Ok(result),
            }
        }
    };
    let mut result = run_command(service, (shard_id, &key), command).await?;
    if let Err(TransactionError::Unconfirmed { number }) = result
        && client_request.is_latest()
    {
        let target = EndTarget::Number(Some(number));
        let command = CoordinatorCommand::Decide { producer, outcome, target };
        result = run_command(service, (shard_id, &key), command).await?;
    }
    if result.is_ok() {
        // The decision stands. This only makes the delayed additions of its transaction late.
        let _ = client_request.admit_request();
    }
    Ok(result)
}

async fn run_command(
    service: &ShardService,
    (shard_id, key): (ShardId, &TransactionKey),
    command: CoordinatorCommand,
) -> Result<Result<CoordinatorReply, TransactionError>> {
    loop {
        let state = match propose_command(service, (shard_id, key), command.clone()).await? {
            Ok(state) => state,
            Err(error) => return Ok(Err(error)),
        };
        let number = state.latest.as_ref().map(|latest| latest.transaction.id.number);
        match (state.latest, &command) {
            (Some(open), CoordinatorCommand::Add { participants, .. })
                if open.outcome.is_none() =>
            {
                let create_command = |participants| TransactionCommand::Begin {
                    transaction: open.transaction.clone(),
                    participants,
                };
                let class = get_class(key, participants);
                deliver_command(&service.cluster, class, participants.clone(), create_command)
                    .await?;
            }
            (Some(latest), _) => {
                complete_transaction(service, shard_id, &latest).await?;
                if matches!(command, CoordinatorCommand::Add { .. }) {
                    continue;
                }
                if matches!(command, CoordinatorCommand::Decide { outcome: Outcome::Committed, .. })
                    && latest.is_ending()
                    && may_have_lost_writes(service, shard_id, &latest.transaction).await?
                {
                    // Readers can have seen the other parts, and `Recovered` would report an abort.
                    return Ok(Err(TransactionError::Fenced));
                }
            }
            (None, _) => {}
        }
        service.cluster.wait_for_owner_read().await;
        return Ok(Ok(CoordinatorReply { producer: state.producer, number }));
    }
}

pub(crate) async fn read_statuses(
    service: &ShardService,
    GetTransactionStatuses { shard_id, class, transactions }: GetTransactionStatuses,
) -> Result<Vec<TransactionStatus>> {
    let read = move |ShardMachine { shard, .. }: &mut ShardMachine, _| {
        let get_status = |(key, id): &(TransactionKey, _)| {
            shard.check_key_hash(key.compute_hash())?;
            Ok(shard.get_transaction_status(key, *id))
        };
        transactions.iter().map(get_status).collect()
    };
    service.router.host_for(shard_id).read_confirmed(class.get_priority(), shard_id, read).await?
}

pub(crate) async fn read_state(
    service: &ShardService,
    GetCoordinatorState { shard_id, key }: GetCoordinatorState,
) -> Result<Option<CoordinatorState>> {
    let priority = get_class(&key, []).get_priority();
    let read = move |ShardMachine { shard, .. }: &mut ShardMachine, _| {
        shard.check_key_hash(key.compute_hash())?;
        Ok(shard.get_coordinator_state(&key).cloned())
    };
    service.router.host_for(shard_id).read_confirmed(priority, shard_id, read).await?
}

pub(crate) async fn list_states(
    service: &ShardService,
    ListCoordinatorStates { shard_id, split_count, namespace }: ListCoordinatorStates,
) -> Result<Vec<(String, CoordinatorSummary)>> {
    let read = move |ShardMachine { shard, .. }: &mut ShardMachine, _| {
        shard.check_split_count(split_count)?;
        let states = shard.iter_coordinator_states().filter(|(key, _)| {
            key.namespace == namespace && shard.check_key_hash(key.compute_hash()).is_ok()
        });
        Ok(states.map(|(key, state)| (key.transactional_id.clone(), state.into())).collect())
    };
    let priority = TrafficClass::Fork.get_priority();
    service.router.host_for(shard_id).read_confirmed(priority, shard_id, read).await?
}
