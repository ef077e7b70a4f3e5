//! Answers the requests with which replay nodes keep their shard caches current.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use forklog_cluster::Result;
use forklog_cluster::protocol::{
    AwaitChange, ConfirmLeadership, HistoryId, ShardCacheRequest, ShardDelta, SubscriptionChanges,
    SyncShardCaches, respond,
};
use forklog_core::NodeId;
use forklog_env::Pool;
use forklog_replication::{Priority, Replicas};
use futures::future::join_all;
use tokio::time::timeout;

use crate::machine::ShardMachine;
use crate::service::ShardService;
use crate::shard_cache_reads::{
    list_uploaded_chunks, read_chunk_index, read_chunk_summaries, read_records,
};
use crate::subscriptions::SyncContext;

/// Bounds the time that one sync takes on the replication thread.
const MAX_SYNC_ITEM_COUNT: usize = 1024;
/// Bounds the time for which one sync occupies the link.
const MAX_SYNC_RECORD_BYTES: usize = 512 << 10;
const CHANGE_TIMEOUT: Duration = Duration::from_secs(10);
const QUORUM_TIMEOUT: Duration = Duration::from_secs(1);

async fn sync_shard_caches(
    service: &ShardService,
    node_id: NodeId,
    SyncShardCaches { sync_id, shards }: SyncShardCaches,
) -> Result<Vec<Option<ShardDelta>>> {
    let mut context = SyncContext {
        node_id,
        sync_id,
        signal: service.shard_caches.get_signal(node_id),
        remaining_items: MAX_SYNC_ITEM_COUNT,
        remaining_record_bytes: MAX_SYNC_RECORD_BYTES,
    };
    if shards.is_empty() {
        context.signal.set_raised(false);
    }
    let mut deltas = Vec::from_iter(shards.iter().map(|_| None));
    let shards = Vec::from_iter(shards.into_iter().enumerate());
    for (host, shards) in service.router.group_by_host(shards, |(_, changes)| changes.shard_id) {
        let (process_id, end_leases) =
            (service.shard_caches.process_id, service.end_leases.clone());
        let create_deltas = move |replicas: &mut Replicas<ShardMachine>| {
            // Only the first host clears it, or a later one would hide a change since the first one's deltas.
            if matches!(shards.first(), Some((0, _))) {
                context.signal.set_raised(false);
            }
            let now = replicas.get_time_since_boot();
            let mut create_delta = |changes: SubscriptionChanges| {
                let replica = replicas.get_mut(changes.shard_id).ok()?;
                let history_id = HistoryId { process_id, term: replica.get_leader_term()? };
                changes.leased_fork_ids.iter().for_each(|&id| end_leases.grant_lease(id, now));
                let leadership = (history_id, replica.get_lease()?.is_valid(now));
                let ShardMachine { shard, durable_index, subscriptions, .. } =
                    replica.get_machine_mut();
                subscriptions.create_delta(
                    (shard, *durable_index),
                    leadership,
                    &mut context,
                    changes,
                )
            };
            for (position, changes) in shards {
                deltas[position] = create_delta(changes);
            }
            (context, deltas)
        };
        (context, deltas) = host.call(Priority::Low, create_deltas).await;
    }
    let sent_bytes = MAX_SYNC_RECORD_BYTES - context.remaining_record_bytes;
    service.shard_caches.sent_bytes.inc_by(sent_bytes as u64);
    Ok(deltas)
}

async fn confirm_leadership(
    service: &ShardService,
    ConfirmLeadership { shard_ids }: ConfirmLeadership,
) -> Result<Vec<Option<HistoryId>>> {
    let process_id = service.shard_caches.process_id;
    let confirm_shard = |shard_id| async move {
        let round =
            service
                .router
                .host_for(shard_id)
                .read_confirmed(Priority::Low, shard_id, |_, term| term);
        Some(HistoryId { process_id, term: timeout(QUORUM_TIMEOUT, round).await.ok()?.ok()? })
    };
    Ok(join_all(shard_ids.into_iter().map(confirm_shard)).await)
}

/// Returns the response, and the request's label in the metrics.
async fn answer_request(
    service: &ShardService,
    peer: NodeId,
    request: ShardCacheRequest,
) -> (Bytes, &'static str) {
    match request {
        ShardCacheRequest::SyncShardCaches(request) => {
            (respond(request, |request| sync_shard_caches(service, peer, request)).await, "sync")
        }
        ShardCacheRequest::AwaitChange(request) => {
            let signal = service.shard_caches.get_signal(peer);
            let change = timeout(CHANGE_TIMEOUT, signal.wait_until_raised());
            (respond(request, |AwaitChange| async { Ok(change.await.is_ok()) }).await, "wait")
        }
        ShardCacheRequest::ConfirmLeadership(request) => {
            (respond(request, |request| confirm_leadership(service, request)).await, "quorum")
        }
        ShardCacheRequest::ReadRecords(request) => {
            (respond(request, |request| read_records(service, peer, request)).await, "records")
        }
        ShardCacheRequest::ReadChunkIndex(request) => {
            (respond(request, |request| read_chunk_index(service, peer, request)).await, "index")
        }
        ShardCacheRequest::ListUploadedChunks(request) => {
            let list = |request| list_uploaded_chunks(service, peer, request);
            (respond(request, list).await, "locations")
        }
        ShardCacheRequest::ReadChunkSummaries(request) => {
            let read = |request| read_chunk_summaries(service, peer, request);
            (respond(request, read).await, "summaries")
        }
    }
}

impl ShardService {
    pub async fn handle_shard_cache_request(
        self: Arc<Self>,
        peer: NodeId,
        request: ShardCacheRequest,
    ) -> Bytes {
        let (is_slow, environment) = (
            matches!(request, ShardCacheRequest::ReadRecords(_)),
            self.cluster.environment.clone(),
        );
        let answer = async move {
            let (response, kind) = answer_request(&self, peer, request).await;
            self.shard_caches.requests.get_or_create(&[("kind", kind)]).inc();
            response
        };
        // The requests of a peer connection share one task.
        if is_slow { environment.spawn_with_handle(Pool::Fork, answer).await } else { answer.await }
    }
}
