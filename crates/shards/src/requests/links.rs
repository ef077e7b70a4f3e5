//! Commits the entries of links, and reads the state of their copies.

use forklog_admission::check_replica_capacity;
use forklog_api::CopyState;
use forklog_cluster::protocol::{CommitLinkEntry, GetCopyStates, ResponseTo};
use forklog_cluster::{RequestError, Result, TrafficClass};
use forklog_core::shard::{ReadError, ShardCommand, ShardOutput, encode_with_batches};
use forklog_replication::{Priority, ReplicaError};
use futures::future::try_join_all;

use crate::appender::propose_entry;
use crate::machine::ShardMachine;
use crate::service::ShardService;

/// Bounds one call on the shard host.
const LOGS_PER_READ: usize = 256;

pub(super) async fn commit_entry(
    service: &ShardService,
    CommitLinkEntry { shard_id, entry, batches }: CommitLinkEntry,
) -> ResponseTo<CommitLinkEntry> {
    let (cluster, class) = (&service.cluster, TrafficClass::Production);
    cluster.check_cluster_time()?;
    if !batches.is_empty() {
        check_replica_capacity(cluster, class, shard_id)?;
    }
    let time_ms = cluster.gossip.get_view().clock.get_append_time_ms();
    let command = ShardCommand::Link { time_ms, entry: Box::new(entry) };
    let entry = encode_with_batches(&command, &batches);
    drop(batches);
    let host = service.router.host_for(shard_id);
    let proposal = host.call(class.get_priority(), move |replicas| {
        propose_entry(replicas, class, shard_id, entry)
    });
    let output = proposal.await?.await.unwrap_or(Err(ReplicaError::OutcomeUnknown))?;
    cluster.wait_for_owner_read().await;
    match output {
        ShardOutput::Link(Some(results)) => Ok(results),
        ShardOutput::Moved => Err(ReadError::Moved.into()),
        _ => Err(RequestError::new(
            forklog_kafka::protocol::ResponseError::FencedLeaderEpoch,
            "a cut-over of the link has begun meanwhile; retry",
        )),
    }
}

pub(super) async fn read_copy_states(
    service: &ShardService,
    GetCopyStates { shard_id, log_ids }: GetCopyStates,
) -> ResponseTo<GetCopyStates> {
    let host = service.router.host_for(shard_id);
    let time_ms = service.cluster.gossip.get_view().clock.get_append_time_ms();
    let reads = Vec::from_iter(log_ids.chunks(LOGS_PER_READ).map(<[_]>::to_vec).map(|log_ids| {
        let read = move |machine: &mut ShardMachine, _, _| {
            let states = log_ids.iter().map(|id| Ok(machine.shard.get_copy_state(*id, time_ms)?));
            Some(states.collect::<Result<Vec<CopyState>>>())
        };
        host.read_leased_or_confirmed(Priority::Low, shard_id, read)
    }));
    Ok(try_join_all(reads).await?.into_iter().collect::<Result<Vec<_>>>()?.concat())
}
