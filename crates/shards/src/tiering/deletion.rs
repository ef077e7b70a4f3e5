//! Starts the grace period of unused objects, and deletes them after it.

use std::time::Duration;

use forklog_cluster::protocol::GetDeletionDelay;
use forklog_cluster::{Freshness, RequestError, Result, TrafficClass};
use forklog_core::shard::{ObjectCommand, ObjectId, ObjectState, ObjectTable, Shard};
use forklog_core::{NodeId, ShardId};
use forklog_storage::SegmentError;
use futures::future::join_all;
use futures::{StreamExt, TryFutureExt, stream};
use tokio::time::timeout;

use super::state::Tiering;

const OBJECTS_PER_ENTRY: usize = 512;
const CONCURRENT_DELETIONS: usize = 16;
/// Deletions wait for this fraction of the grace period more, so that each entry has many.
const BATCHING_DIVISOR: i64 = 64;
const MAX_CLOCK_ERROR_MS: i64 = 60_000;
const QUERY_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) async fn queue_objects(
    tiering: &Tiering,
    shard_id: ShardId,
    ids: &[ObjectId],
) -> Result<()> {
    for object_ids in ids.chunks(OBJECTS_PER_ENTRY) {
        let time_ms = tiering.cluster.gossip.get_view().clock.get_append_time_ms();
        let command = ObjectCommand::QueueObjects { time_ms, object_ids: object_ids.to_vec() };
        tiering.commit_command(shard_id, command).await?;
    }
    Ok(())
}

/// Lists the unused objects, and those that a wrong clock has queued at a time after `max_time_ms`.
fn list_undated_objects(table: &ObjectTable, max_time_ms: i64) -> Vec<ObjectId> {
    let max_state = ObjectState::Queued { time_ms: max_time_ms };
    let unused = table.iter_garbage().take_while(|(state, _)| *state == ObjectState::Unused);
    let postdated = table.iter_garbage().rev().take_while(|(state, _)| *state > max_state);
    unused.chain(postdated).take(OBJECTS_PER_ENTRY).map(|(_, object_id)| object_id).collect()
}

/// Lists the objects that were queued by `cutoff_ms`, once one of them is `slack_ms` older.
fn list_expired_objects(table: &ObjectTable, cutoff_ms: i64, slack_ms: i64) -> Vec<ObjectId> {
    let list_until = |time_ms| table.iter_queued_objects(time_ms);
    let max_count = list_until(cutoff_ms - slack_ms).next().map_or(0, |_| OBJECTS_PER_ENTRY);
    list_until(cutoff_ms).take(max_count).collect()
}

/// Returns the longest `object_deletion_delay_ms` of the shard's other replicas, with that node. It
/// fails if none of them answers.
async fn query_peer_delay(tiering: &Tiering, shard_id: ShardId) -> Result<Option<(i64, NodeId)>> {
    let cluster = &tiering.cluster;
    let mut peers = cluster.map.load().topology.get_replicas(shard_id).to_vec();
    peers.retain(|&node_id| node_id != cluster.config.node_id);
    if peers.is_empty() {
        return Ok(None);
    }
    let query_peer = |peer| async move {
        let call = cluster.call(peer, TrafficClass::Production, GetDeletionDelay);
        Some((timeout(QUERY_TIMEOUT, call).await.ok()?.ok()? as i64, peer))
    };
    let longest = join_all(peers.into_iter().map(query_peer)).await.into_iter().flatten().max();
    longest.map(Some).ok_or_else(|| RequestError::timed_out("no other replica answers"))
}

/// Adds each deleted object to `deleted_ids`, also if a later one fails.
async fn delete_objects(
    tiering: &Tiering,
    shard_id: ShardId,
    ids: &[ObjectId],
    deleted_ids: &mut Vec<ObjectId>,
) -> Result<()> {
    tiering.objects.ownership.check_no_suspended_copy().await?;
    tiering.objects.ownership.refresh_marker().await;
    tiering.check_ownership()?;
    let delete_object =
        |id| tiering.objects.client.delete_object(shard_id, id).map_ok(move |()| id);
    let mut results =
        stream::iter(ids.iter().copied()).map(delete_object).buffer_unordered(CONCURRENT_DELETIONS);
    while let Some(result) = results.next().await {
        deleted_ids.push(result.map_err(|error| {
            *tiering.failed_change_shard_id.lock() = Some(shard_id);
            SegmentError::Io(error)
        })?);
    }
    Ok(())
}

/// A restored cluster lacks the shards that were added after its backup. The operator's claim gives
/// their objects up, and starts their grace period. The leader of shard 0 calls it.
/// `cleared_epoch` is that of the last claim for which it has finished.
pub(super) async fn delete_unknown_shards(
    tiering: &Tiering,
    cleared_epoch: &mut u32,
) -> Result<()> {
    let (cluster, client) = (&tiering.cluster, &tiering.objects.client);
    let takeover_epoch = tiering.get_takeover_epoch();
    let now_ms = cluster.gossip.get_view().clock.get_expiry_time_ms().unwrap_or(0);
    let age_ms = now_ms - (i64::from(takeover_epoch) + 1) * 1000;
    if takeover_epoch == *cleared_epoch
        || age_ms < cluster.config.object_deletion_delay_ms as i64
        || query_peer_delay(tiering, 0).await?.is_some_and(|(delay_ms, _)| age_ms < delay_ms)
    {
        return Ok(());
    }
    let is_unknown = |shard_id| shard_id as usize >= cluster.map.load().topology.shards.len();
    let shard_ids = client.list_shards().await.map_err(SegmentError::Io)?;
    for shard_id in shard_ids.into_iter().filter(|&shard_id| is_unknown(shard_id)) {
        let objects = client.list_objects(shard_id).await.map_err(SegmentError::Io)?;
        let mut object_ids = Vec::from_iter(objects.into_iter().map(|(object_id, _)| object_id));
        object_ids.retain(|object_id| object_id.epoch <= takeover_epoch);
        if object_ids.is_empty() {
            continue;
        }
        // A shard that does not exist after the listing has uploaded none of these.
        cluster.read_map(Freshness::Linearizable(TrafficClass::Production)).await?;
        if is_unknown(shard_id) {
            for object_ids in object_ids.chunks(OBJECTS_PER_ENTRY) {
                delete_objects(tiering, shard_id, object_ids, &mut Vec::new()).await?;
            }
        }
    }
    *cleared_epoch = takeover_epoch;
    Ok(())
}

pub(super) async fn delete_unused_objects(tiering: &Tiering, shard_id: ShardId) -> Result<()> {
    let mut delay_ms = tiering.cluster.config.object_deletion_delay_ms as i64;
    loop {
        let clock = tiering.cluster.gossip.get_view().clock;
        let Some(now_ms) = clock.get_expiry_time_ms() else { return Ok(()) };
        let max_time_ms = clock.get_append_time_ms() + MAX_CLOCK_ERROR_MS;
        let list_objects = move |shard: &Shard| {
            let (table, slack_ms) = (shard.get_objects(), delay_ms / BATCHING_DIVISOR);
            (
                list_undated_objects(table, max_time_ms),
                list_expired_objects(table, now_ms - delay_ms, slack_ms),
            )
        };
        let (unused_ids, object_ids) = tiering.query_shard(shard_id, list_objects).await?;
        let is_complete = unused_ids.len().max(object_ids.len()) < OBJECTS_PER_ENTRY;
        queue_objects(tiering, shard_id, &unused_ids).await?;
        if !object_ids.is_empty() {
            if let Some((peer_delay_ms, peer)) = query_peer_delay(tiering, shard_id).await?
                && peer_delay_ms > delay_ms
            {
                let message = format!("node {peer} has object_deletion_delay_ms={peer_delay_ms}");
                tiering.record_error(shard_id, "delete objects", RequestError::refused(message));
                delay_ms = peer_delay_ms;
                continue;
            }
            let mut deleted_ids = Vec::new();
            let result = delete_objects(tiering, shard_id, &object_ids, &mut deleted_ids).await;
            if !deleted_ids.is_empty() {
                let command = ObjectCommand::ForgetObjects { object_ids: deleted_ids };
                tiering.commit_command(shard_id, command).await?;
            }
            result?;
        }
        if is_complete {
            return Ok(());
        }
    }
}
