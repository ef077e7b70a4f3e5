//! An intact coordinator's part in the forced recovery of other shards, which can lose records and
//! offsets of its unfinished transactions.

use forklog_cluster::protocol::{GetCoordinatorState, RecordForcedRecovery};
use forklog_cluster::{Result, find_participant_shard};
use forklog_core::ShardId;
use forklog_core::shard::{
    CoordinatorCommand, CoordinatorState, Outcome, Participant, ReadError, Transaction,
};
use forklog_replication::Priority;
use futures::future::try_join_all;

use super::coordinator::{get_class, propose_command};
use crate::machine::ShardMachine;
use crate::service::ShardService;

/// Fails while a split moves such a transaction to a shard that runs.
pub(crate) async fn record_forced_recovery(
    service: &ShardService,
    RecordForcedRecovery { shard_id, stopped_shard_ids }: RecordForcedRecovery,
) -> Result<()> {
    let map = service.cluster.map.load_full();
    // Such a split ends only after the recovery, whose term then refuses the commit in the child.
    let has_stopped_child = stopped_shard_ids.iter().any(|&id| {
        let parent_id = map.shard_table.find_origin(id).map(|(parent_id, _)| parent_id);
        parent_id.or(map.topology.find_pending_parent(id)) == Some(shard_id)
    });
    let read = move |ShardMachine { shard, .. }: &mut ShardMachine, _| {
        let states = shard.iter_coordinator_states().filter(|(key, _)| {
            !has_stopped_child || shard.check_key_hash(key.compute_hash()).is_ok()
        });
        let transactions = states.filter_map(|(_, state)| state.get_unfinished_transaction());
        Vec::from_iter(transactions.filter(|l| l.outcome != Some(Outcome::Aborted)).cloned())
    };
    let host = service.router.host_for(shard_id);
    let mut transactions = host.read_confirmed(Priority::High, shard_id, read).await?;
    let is_stopped = |participant: &Participant| {
        find_participant_shard(&map, participant).is_none_or(|id| stopped_shard_ids.contains(&id))
    };
    transactions.retain(|latest| latest.participants.iter().any(is_stopped));
    let proposals = Vec::from_iter(transactions.iter().map(|latest| {
        let command = CoordinatorCommand::RecordRecovery { id: latest.transaction.id };
        propose_command(service, (shard_id, &latest.transaction.key), command)
    }));
    // Only a key that the shard has evicted is refused, and it has no unfinished transaction.
    try_join_all(proposals).await.map(drop)
}

/// Whether a forced recovery can have lost a part of `transaction`. Call it after all participants have
/// the outcome: a recovery is recorded here before the recovered shard accepts a marker.
pub(super) async fn may_have_lost_writes(
    service: &ShardService,
    shard_id: ShardId,
    Transaction { key, id, .. }: &Transaction,
) -> Result<bool> {
    let (class, id) = (get_class(key, []), *id);
    let is_current = move |state: &CoordinatorState| {
        state.latest.as_ref().is_some_and(|latest| latest.transaction.id == id)
    };
    let local_key = key.clone();
    let read = move |ShardMachine { shard, .. }: &mut ShardMachine, term, _| {
        let state = shard.get_coordinator_state(&local_key).filter(|state| is_current(state));
        let state =
            shard.check_key_hash(local_key.compute_hash()).and(state.ok_or(ReadError::Unavailable));
        Some(state.map(|state| state.may_have_lost_writes(term)))
    };
    let host = service.router.host_for(shard_id);
    let result = host.read_leased_or_confirmed(class.get_priority(), shard_id, read).await;
    if let Ok(Ok(is_recovered)) = result {
        return Ok(is_recovered);
    }
    // The transaction has committed, and kafkajs does not repeat EndTxn after NOT_COORDINATOR.
    let cluster = &service.cluster;
    let shard_id =
        cluster.map.load().find_coordinator_shard(key.compute_hash()).unwrap_or(shard_id);
    let request = GetCoordinatorState { shard_id, key: key.clone() };
    let state = cluster.call_shard_leader(class, shard_id, request).await?.filter(is_current);
    let term = cluster.gossip.get_view().get_shard(shard_id).term;
    Ok(state.ok_or(ReadError::Unavailable)?.may_have_lost_writes(term))
}
