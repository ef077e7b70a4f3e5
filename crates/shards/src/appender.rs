//! The local [`LogAppender`]: admits an entry of batches, and proposes it to its shard.

use std::sync::Arc;

use async_trait::async_trait;
use forklog_admission::{BytePermit, check_replica_capacity};
use forklog_cluster::protocol::ForkUse;
use forklog_cluster::{Cluster, RequestError, Result, TrafficClass};
use forklog_core::ShardId;
use forklog_core::catalog::RequestGuard;
use forklog_core::shard::{ShardCommand, encode_with_batches};
use forklog_env::Pool;
use forklog_kafka::protocol::ResponseError;
use forklog_logs::{
    LogAppender, LogDirectory, MAX_VALIDATION_AGE, NewStarts, PendingAppend, PendingOutput,
    ShardAppend,
};
use forklog_replication::{Replica, ReplicaError, Replicas};
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout_at};

use crate::machine::ShardMachine;
use crate::retention::advance_starts;
use crate::service::ShardService;
use crate::tail_meter::TailAppend;

/// The share of the write cache that unflushed entries may take before appends of a class wait.
const MAX_UNFLUSHED_PERCENT: [u64; 2] = [120, 70];
/// The same for small fork-class entries that do not append.
const MAX_UNFLUSHED_PERCENT_FOR_SMALL_ENTRIES: u64 = 95;

impl ShardService {
    /// Whether a fork-class entry that does not pass [`propose_entry`] must wait.
    pub fn is_backlogged_for_forks(
        &self,
        shard_id: ShardId,
        is_small: bool,
    ) -> impl Future<Output = bool> + use<> {
        let percent = match is_small {
            true => MAX_UNFLUSHED_PERCENT_FOR_SMALL_ENTRIES,
            false => MAX_UNFLUSHED_PERCENT[TrafficClass::Fork as usize],
        };
        let priority = TrafficClass::Fork.get_priority();
        self.router
            .host_for(shard_id)
            .call(priority, move |replicas| replicas.is_backlogged(shard_id, percent))
    }
}

/// Runs on the replication thread. The entry is one that appends.
pub(crate) fn propose_entry(
    replicas: &mut Replicas<ShardMachine>,
    class: TrafficClass,
    shard_id: ShardId,
    entry: bytes::Bytes,
) -> Result<PendingOutput> {
    let (reply, output) = oneshot::channel();
    admit_entry(replicas, class, shard_id, entry.len())?.propose(entry, reply);
    Ok(output)
}

fn admit_entry(
    replicas: &mut Replicas<ShardMachine>,
    class: TrafficClass,
    shard_id: ShardId,
    entry_bytes: usize,
) -> Result<&mut Replica<ShardMachine>, ReplicaError> {
    let percent =
        replicas.subtract_transient_copies(MAX_UNFLUSHED_PERCENT[class as usize], entry_bytes);
    if replicas.is_backlogged(shard_id, percent) {
        return Err(ReplicaError::Backlogged);
    }
    replicas.get_mut(shard_id)
}

/// A shard refuses to create a tail for a fork that was validated before its last collection. Without
/// this, a queue longer than the collection interval would admit only appends that are then refused.
async fn revalidate_forks(
    directory: &LogDirectory,
    append: &mut ShardAppend,
    min_catalog_index: u64,
) {
    let tails = append
        .items
        .iter_mut()
        .filter_map(|item| Some((item.log_id.owner_id, item.tail_origin.as_mut()?)));
    let stale_tails = tails
        .filter(|(_, origin)| origin.catalog_index < min_catalog_index && origin.edit.is_none());
    let resolutions: Vec<_> =
        stale_tails.map(|(fork_id, origin)| (origin, directory.revalidate(fork_id))).collect();
    for (origin, resolution) in resolutions {
        if let Ok(target) = resolution.await {
            origin.catalog_index = target.get_catalog_index();
        }
    }
}

/// The controller's round precedes the permit. With the permit held, it would slow every append of a
/// backlog, to a rate at which the backlog never ends.
async fn admit_fork_append(
    service: Arc<ShardService>,
    principal_key: u64,
    mut append: ShardAppend,
) -> (ShardAppend, BytePermit) {
    let tails = append
        .items
        .iter()
        .filter(|item| item.tail_origin.is_some() && item.get_edit_position().is_none());
    let fork_ids = std::collections::BTreeSet::from_iter(tails.map(|item| item.log_id.owner_id));
    let track_use = |fork_id| service.directory.uses.track_request(ForkUse::from_id(fork_id));
    let _uses = Vec::from_iter(fork_ids.into_iter().map(track_use));
    let start_time = Instant::now();
    let staged = service
        .admission
        .stage_append(principal_key, append.batches.len(), append.byte_count)
        .await;
    let min_catalog_index = if start_time.elapsed() > MAX_VALIDATION_AGE {
        u64::MAX
    } else {
        service.get_catalog_index()
    };
    revalidate_forks(&service.directory, &mut append, min_catalog_index).await;
    let permit = service.admission.admit_append(staged).await;
    revalidate_forks(&service.directory, &mut append, service.get_catalog_index()).await;
    (append, permit)
}

fn check_append(cluster: &Cluster, class: TrafficClass, shard_id: ShardId) -> Result<()> {
    cluster.check_cluster_time()?;
    check_replica_capacity(cluster, class, shard_id)
}

fn queue_append(
    service: &ShardService,
    class: TrafficClass,
    shard_id: ShardId,
    mut append: ShardAppend,
) -> PendingAppend {
    let append_time_ms = service.cluster.gossip.get_view().clock.get_append_time_ms();
    let command = match append.condition {
        None => {
            let (items, evidence) = (append.items, append.evidence);
            ShardCommand::ProduceKeepingFirstRecord { append_time_ms, items, evidence }
        }
        Some(condition) if append.items.len() > 1 => {
            ShardCommand::AppendOnce { append_time_ms, items: append.items, condition }
        }
        Some(condition) => {
            ShardCommand::AppendAt { append_time_ms, item: append.items.remove(0), condition }
        }
    };
    let entry = encode_with_batches(&command, &append.batches);
    let (reply, output) = oneshot::channel();
    let end_leases = (class == TrafficClass::Fork).then(|| service.end_leases.clone());
    service.router.host_for(shard_id).run_before_round(class.get_priority(), move |replicas| {
        if let Some(end_leases) = end_leases
            && let Some(lease) =
                replicas.get_mut(shard_id).ok().and_then(|replica| replica.get_lease())
        {
            end_leases.record_leadership_start(lease.get_start_time());
        }
        match admit_entry(replicas, class, shard_id, entry.len()) {
            Ok(replica) if append.term.is_none() || append.term == replica.get_leader_term() => {
                replica.propose(entry, reply)
            }
            result => drop(reply.send(Err(result.err().unwrap_or(ReplicaError::NotLeader)))),
        }
    });
    PendingAppend::Queued(output)
}

#[async_trait]
impl LogAppender for ShardService {
    fn start_production_append(
        &self,
        shard_id: ShardId,
        append: ShardAppend,
    ) -> Result<PendingAppend> {
        check_append(&self.cluster, TrafficClass::Production, shard_id)?;
        Ok(queue_append(self, TrafficClass::Production, shard_id, append))
    }

    async fn start_fork_append(
        self: Arc<Self>,
        principal_key: u64,
        shard_id: ShardId,
        append: ShardAppend,
        deadline: Instant,
    ) -> Result<PendingAppend> {
        check_append(&self.cluster, TrafficClass::Fork, shard_id)?;
        let environment = &self.cluster.environment;
        let tail_appends = Vec::from_iter(append.items.iter().map(TailAppend::from_item));
        // A connection that also carries production traffic is not on the fork pool.
        let admission = admit_fork_append(self.clone(), principal_key, append);
        let admission = environment.spawn_with_handle(Pool::Fork, admission);
        let (append, permit) = timeout_at(deadline, admission).await.map_err(|_| {
            RequestError::new(ResponseError::NotEnoughReplicas, "fork appends are throttled; retry")
        })?;
        let fork_ids = append.items.iter().map(|item| item.log_id.owner_id).collect();
        let pending = queue_append(&self, TrafficClass::Fork, shard_id, append);
        // A task of its own returns the permit, even while this connection waits for its next one. It
        // outlives a caller that times out or disconnects, because the entry commits regardless.
        let (service, (sender, receiver)) = (self.clone(), oneshot::channel());
        environment.spawn(Pool::Fork, async move {
            let results = pending.wait_for_results(&service.cluster).await;
            if let Ok(results) = &results {
                service.tail_meter.record_tail_appends(&tail_appends, results);
            }
            drop(permit);
            service.end_leases.wait_for_expiry(&service.cluster.environment, fork_ids).await;
            let _ = sender.send(results);
        });
        Ok(PendingAppend::Delegated(receiver))
    }

    async fn delete_records(&self, guard: Option<RequestGuard>, starts: NewStarts) -> Result<()> {
        advance_starts(self, None, guard, starts).await
    }
}
