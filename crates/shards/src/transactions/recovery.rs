//! An intact coordinator's part in the forced recovery of other shards, which can lose records and
//! offsets of its open transactions.

use forklog_cluster::protocol::RecordForcedRecovery;
use forklog_cluster::{Result, find_participant_shard};
use forklog_core::shard::{CoordinatorCommand, Participant};
use forklog_replication::Priority;
use futures::future::try_join_all;

use super::coordinator::propose_command;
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
        let transactions = states.filter_map(|(_, state)| state.latest.as_ref());
        Vec::from_iter(transactions.filter(|latest| latest.outcome.is_none()).cloned())
    };
    let host = service.router.host_for(shard_id);
    let mut transactions = host.read_confirmed(Priority::High, shard_id, read).await?;
    let is_stopped = |participant: &Participant| {
        find_participant_shard(&map, participant).is_none_or(|id| stopped_shard_ids.contains(&id))
    };
    transactions.retain(|open| open.participants.iter().any(is_stopped));
    let proposals = Vec::from_iter(transactions.iter().map(|open| {
        let command = CoordinatorCommand::RecordRecovery { id: open.transaction.id };
        propose_command(service, (shard_id, &open.transaction.key), command)
    }));
    // Only a key that the shard has evicted is refused, and it has no open transaction.
    try_join_all(proposals).await.map(drop)
}
