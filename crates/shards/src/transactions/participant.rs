//! Requests to the leader of a transaction's participants.

use forklog_cluster::protocol::{
    CommitToParticipants, DescribeProducers, DescribeTransactionBatches, HasStagedOffsets,
};
use forklog_cluster::{Cluster, Result, TrafficClass};
use forklog_core::shard::{
    BatchSummary, Outcome, Participant, ProducerDescription, Shard, ShardCommand, ShardOutput,
    TransactionCommand, TransactionId,
};
use forklog_core::{ShardId, TopicId, encode};
use forklog_groups::{GroupKey, RequestEffects};
use futures::future::join_all;
use tokio::sync::oneshot;

use crate::machine::ShardMachine;
use crate::service::ShardService;

/// The forks in which `command` can append a marker.
fn list_marked_forks(command: &TransactionCommand) -> Vec<TopicId> {
    let TransactionCommand::End { participants, .. } = command else { return Vec::new() };
    let get_fork_id = |participant: &Participant| match participant {
        Participant::Log(log) if participant.is_fork() => Some(log.log_id.owner_id),
        _ => None,
    };
    participants.iter().filter_map(get_fork_id).collect()
}

/// The groups in which `command` aborts a transaction.
fn list_aborted_groups(command: &TransactionCommand) -> Vec<(GroupKey, TransactionId)> {
    let TransactionCommand::End { id, outcome: Outcome::Aborted, participants } = command else {
        return Vec::new();
    };
    let get_group = |participant: &Participant| match participant {
        Participant::Group(key) => Some((key.clone(), *id)),
        Participant::Log(_) => None,
    };
    participants.iter().filter_map(get_group).collect()
}

/// Makes each TxnOffsetCommit late that can be of the transaction `id`, and could join the next.
fn record_group_abort(cluster: &Cluster, shard: &Shard, (key, id): (GroupKey, TransactionId)) {
    if let Some(staged) = shard.iter_staged_offsets(&key).find(|open| open.transaction.id == id) {
        let producer = Some((id.producer_id, staged.transaction.epoch));
        cluster.group_aborts.record_change(&RequestEffects::for_transaction(&key, producer));
    }
}

/// It passes no admission and no disk budget: a transaction that could not end would block readers.
async fn commit_command(
    service: &ShardService,
    class: TrafficClass,
    (shard_id, command): (ShardId, TransactionCommand),
) -> Option<ShardId> {
    let (fork_ids, cluster) = (list_marked_forks(&command), &service.cluster);
    let (aborted_groups, owned_cluster) = (list_aborted_groups(&command), cluster.clone());
    let time_ms = cluster.gossip.get_view().clock.get_append_time_ms();
    let entry = encode(&ShardCommand::Transaction { time_ms, command: Box::new(command) });
    let end_leases = (!fork_ids.is_empty()).then(|| service.end_leases.clone());
    let (reply, output) = oneshot::channel();
    service.router.host_for(shard_id).run_before_round(class.get_priority(), move |replicas| {
        let Ok(replica) = replicas.get_mut(shard_id) else { return };
        if let Some((end_leases, lease)) = end_leases.zip(replica.get_lease()) {
            end_leases.record_leadership_start(lease.get_start_time());
        }
        for group in aborted_groups {
            record_group_abort(&owned_cluster, &replica.get_machine().shard, group);
        }
        replica.propose(entry, reply);
    });
    if matches!(output.await.ok()?.ok()?, ShardOutput::Moved) {
        return None;
    }
    cluster.wait_for_owner_read().await;
    if !fork_ids.is_empty() {
        service.end_leases.wait_for_expiry(&cluster.environment, fork_ids).await;
    }
    Some(shard_id)
}

pub(crate) async fn commit_commands(
    service: &ShardService,
    CommitToParticipants { class, commands }: CommitToParticipants,
) -> Result<Vec<ShardId>> {
    service.cluster.check_cluster_time()?;
    let commits = commands.into_iter().map(|command| commit_command(service, class, command));
    Ok(join_all(commits).await.into_iter().flatten().collect())
}

pub(crate) async fn has_staged_offsets(
    service: &ShardService,
    HasStagedOffsets { shard_id, class, key, producer_id }: HasStagedOffsets,
) -> Result<bool> {
    let read = move |machine: &mut ShardMachine, _| {
        let mut staged = machine.shard.iter_staged_offsets(&key);
        staged
            .any(|open| open.transaction.id.producer_id == producer_id && !open.is_awaiting_offsets)
    };
    Ok(service
        .router
        .host_for(shard_id)
        .read_confirmed(class.get_priority(), shard_id, read)
        .await?)
}

pub(crate) async fn describe_batches(
    service: &ShardService,
    DescribeTransactionBatches { shard_id, class, id, logs }: DescribeTransactionBatches,
) -> Result<Option<BatchSummary>> {
    let read = move |ShardMachine { shard, .. }: &mut ShardMachine, term| {
        logs.iter().try_for_each(|log| shard.check_partition(log.root_id, log.log_id.partition))?;
        Ok(shard.summarize_batches(id, logs.iter().map(|log| log.log_id), term))
    };
    service.router.host_for(shard_id).read_confirmed(class.get_priority(), shard_id, read).await?
}

pub(crate) async fn describe_producers(
    service: &ShardService,
    DescribeProducers { class, log }: DescribeProducers,
) -> Result<Vec<ProducerDescription>> {
    let read = move |ShardMachine { shard, .. }: &mut ShardMachine, _| {
        shard.check_partition(log.root_id, log.log_id.partition)?;
        Ok(shard.describe_producers(log.log_id))
    };
    service
        .router
        .host_for(log.shard_id)
        .read_confirmed(class.get_priority(), log.shard_id, read)
        .await?
}
