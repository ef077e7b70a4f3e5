//! Admits an entry of batches, and proposes it to its shard.

use super::ShardAppend;
use crate::error::{RequestError, Result};
use crate::fork_uses::ForkUse;
use crate::forks::create_pin_budget_error;
use crate::memory::{BytePermit, check_fork_memory};
use crate::node::{Node, TrafficClass};
use crate::security::TailAppend;
use crate::shards::ShardMachine;
use forklog_core::ShardId;
use forklog_core::shard::{ShardCommand, ShardOutput, encode_with_batches};
use forklog_env::Pool;
use forklog_kafka::protocol::ResponseError;
use forklog_replication::{ReplicaError, Replicas};
use futures::TryFutureExt;
use futures::future::Either;
use smallvec::SmallVec;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout_at};

/// The share of the write cache that unflushed entries may take before appends of a class wait.
const MAX_UNFLUSHED_PERCENT: [u64; 2] = [120, 70];

pub(super) const MAX_VALIDATION_AGE: std::time::Duration = std::time::Duration::from_millis(200);

pub(crate) type PendingOutput = oneshot::Receiver<Result<ShardOutput, ReplicaError>>;

pub(crate) fn check_replica_capacity(
    node: &Node,
    class: TrafficClass,
    shard_id: ShardId,
) -> Result<()> {
    let (map, view) = (node.map.load(), node.gossip.get_view());
    let replicas = map.topology.get_replicas(shard_id);
    if class == TrafficClass::Fork
        && let Some(node_id) = view.find_node_over_fork_budget(replicas.iter().copied())
    {
        return Err(create_pin_budget_error(ResponseError::KafkaStorageError, node_id));
    }
    if class == TrafficClass::Fork {
        check_fork_memory(&view, replicas.iter().copied(), ResponseError::KafkaStorageError)?;
    }
    let full_replicas = || {
        replicas
            .iter()
            .filter(|id| view.live_nodes.get(id).is_some_and(|report| report.disk.is_full))
    };
    match full_replicas()
        .find(|&&node_id| node_id == node.config.node_id)
        .or(full_replicas().nth(1))
    {
        Some(node_id) => Err(RequestError::new(
            ResponseError::KafkaStorageError,
            format!("the disk of node {node_id} is full"),
        )),
        None => Ok(()),
    }
}

/// Runs on the replication thread. The entry is one that appends.
pub(crate) fn propose_entry(
    replicas: &mut Replicas<ShardMachine>,
    class: TrafficClass,
    shard_id: ShardId,
    entry: bytes::Bytes,
) -> Result<PendingOutput> {
    if replicas.is_backlogged(shard_id, MAX_UNFLUSHED_PERCENT[class as usize]) {
        return Err(RequestError::new(
            ResponseError::NotEnoughReplicas,
            "the replicas cannot keep up with appends; retry",
        ));
    }
    let (reply, output) = oneshot::channel();
    replicas.get_mut(shard_id)?.propose(entry, reply);
    Ok(output)
}

pub(crate) async fn wait_for_results(
    output: PendingOutput,
) -> Result<SmallVec<[forklog_core::shard::AppendResult; 2]>> {
    match output.await.unwrap_or(Err(ReplicaError::OutcomeUnknown))? {
        ShardOutput::Appended(results) => Ok(results),
        output => unreachable!("an append returned {output:?}"),
    }
}

/// A shard refuses to create a tail for a fork that was validated before its last collection. Without
/// this, a queue longer than the collection interval would admit only appends that are then refused.
async fn revalidate_forks(node: &Node, append: &mut ShardAppend, min_catalog_index: u64) {
    let tails = append
        .items
        .iter_mut()
        .filter_map(|item| Some((item.log_id.owner_id, item.tail_origin.as_mut()?)));
    let stale_tails = tails.filter(|(_, origin)| origin.catalog_index < min_catalog_index);
    let resolutions: Vec<_> =
        stale_tails.map(|(fork_id, origin)| (origin, node.revalidate(fork_id))).collect();
    for (origin, resolution) in resolutions {
        if let Ok(target) = resolution.await {
            origin.catalog_index = target.get_catalog_index();
        }
    }
}

/// The controller's round precedes the permit. With the permit held, it would slow every append of a
/// backlog, to a rate at which the backlog never ends.
async fn admit_fork_append(
    node: Arc<Node>,
    principal_key: u64,
    mut append: ShardAppend,
) -> (ShardAppend, BytePermit) {
    let tails = append.items.iter().filter(|item| item.tail_origin.is_some());
    let fork_ids = std::collections::BTreeSet::from_iter(tails.map(|item| item.log_id.owner_id));
    let track_use = |fork_id| node.resolver.uses.track_request(ForkUse::from_id(fork_id));
    let _uses = Vec::from_iter(fork_ids.into_iter().map(track_use));
    let get_collected_index = || node.gossip.shard_catalog_index.load(Ordering::Relaxed);
    let start_time = Instant::now();
    let staged =
        node.admission.stage_append(principal_key, append.batches.len(), append.byte_count).await;
    let min_catalog_index =
        if start_time.elapsed() > MAX_VALIDATION_AGE { u64::MAX } else { get_collected_index() };
    revalidate_forks(&node, &mut append, min_catalog_index).await;
    let permit = node.admission.admit_append(staged).await;
    revalidate_forks(&node, &mut append, get_collected_index()).await;
    (append, permit)
}

/// Queues the entry, after admission if it is fork work, and returns a future of its results.
pub(super) async fn propose_append(
    node: &Arc<Node>,
    class: TrafficClass,
    principal_key: u64,
    shard_id: ShardId,
    mut append: ShardAppend,
    fork_deadline: Instant,
) -> Result<impl Future<Output = Result<SmallVec<[forklog_core::shard::AppendResult; 2]>>> + use<>>
{
    node.check_cluster_time()?;
    check_replica_capacity(node, class, shard_id)?;
    let (mut permit, mut tail_appends) = (None, Vec::new());
    if class == TrafficClass::Fork {
        tail_appends.extend(append.items.iter().map(TailAppend::from_item));
        // A connection that also carries production traffic is not on the fork pool.
        let admission = admit_fork_append(node.clone(), principal_key, append);
        let admission = node.environment.spawn_with_handle(Pool::Fork, admission);
        let admitted = timeout_at(fork_deadline, admission).await.map_err(|_| {
            RequestError::new(ResponseError::NotEnoughReplicas, "fork appends are throttled; retry")
        })?;
        (append, permit) = (admitted.0, Some(admitted.1));
    }
    let append_time_ms = node.gossip.get_view().clock.get_append_time_ms();
    let command = match append.condition {
        None if append.evidence.is_empty() => {
            ShardCommand::Append { append_time_ms, items: append.items }
        }
        None => {
            ShardCommand::Produce { append_time_ms, items: append.items, evidence: append.evidence }
        }
        Some(condition) => {
            ShardCommand::AppendAt { append_time_ms, item: append.items.remove(0), condition }
        }
    };
    let entry = encode_with_batches(&command, &append.batches);
    let propose = move |replicas: &mut _| propose_entry(replicas, class, shard_id, entry);
    let proposal = node.shards.call(class.get_priority(), propose);
    let results = async move { wait_for_results(proposal.await?).await };
    let Some(permit) = permit else {
        return Ok(Either::Left(results));
    };
    let meter_node = node.clone();
    // A task of its own returns the permit, even while this connection waits for its next one. It
    // outlives a caller that times out or disconnects, because the entry commits regardless.
    let (sender, receiver) = oneshot::channel();
    node.environment.spawn(Pool::Fork, async move {
        let results = results.await;
        if let Ok(results) = &results {
            meter_node.record_tail_appends(&tail_appends, results);
        }
        let _ = sender.send(results);
        drop(permit);
    });
    Ok(Either::Right(receiver.unwrap_or_else(|_| Err(ReplicaError::OutcomeUnknown.into()))))
}
