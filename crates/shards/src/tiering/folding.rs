//! Moves the descriptions of old chunks from memory to manifests.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use forklog_cluster::Result;
use forklog_core::shard::{Chunk, ObjectCommand, ObjectId, Shard};
use forklog_core::{LogId, ShardId};
use forklog_env::STORE_THROTTLED;
use forklog_storage::SegmentError;

use super::object_lengths::is_chunk_stored;
use super::state::Tiering;

/// Replicas evict their copies within this time, and a restart forgets the copies of folded chunks.
const EVICTION_SLACK_MS: i64 = 10_000;
const MANIFESTS_PER_PASS: usize = 32;

/// Returns the objects that lack one of `chunks`. If none does, it fails unless another node agrees.
async fn find_lost_objects(
    tiering: &Tiering,
    shard_id: ShardId,
    chunks: &[Chunk],
) -> Result<Vec<ObjectId>> {
    let get_object_id = |chunk: &Chunk| chunk.object.expect("it is uploaded").object_id;
    let object_ids = Vec::from_iter(BTreeSet::from_iter(chunks.iter().map(get_object_id)));
    let lengths = tiering.read_object_lengths(shard_id, object_ids.clone()).await?;
    let lengths = BTreeMap::from_iter(object_ids.into_iter().zip(lengths));
    let lost =
        chunks.iter().filter(|chunk| !is_chunk_stored(chunk, lengths[&get_object_id(chunk)]));
    let lost_ids = Vec::from_iter(lost.map(get_object_id));
    if lost_ids.is_empty() {
        tiering.confirm_lengths(shard_id, lengths).await?;
    }
    Ok(lost_ids)
}

/// No replica can replace the object of a folded chunk, so chunks in the objects `lost_ids` stay
/// resident. It adds those that it finds lost.
pub(super) async fn fold_old_chunks(
    tiering: &Tiering,
    shard_id: ShardId,
    lost_ids: &mut Arc<BTreeSet<ObjectId>>,
) -> Result<()> {
    let Some(now_ms) = tiering.cluster.gossip.get_view().clock.get_expiry_time_ms() else {
        return Ok(());
    };
    let chunk_count = tiering.cluster.config.object_manifest_chunks;
    for _ in 0..MANIFESTS_PER_PASS {
        let (cluster, map) = (tiering.cluster.clone(), tiering.cluster.map.load_full());
        let skipped_ids = lost_ids.clone();
        let find_chunks = move |shard: &Shard| {
            map.iter_topics().find_map(|topic| {
                let owner_id = topic.placement.root_id;
                let retention_ms =
                    topic.config.get_local_retention_ms(&cluster.config).unwrap_or(i64::MAX);
                let cutoff_ms = (now_ms - EVICTION_SLACK_MS).saturating_sub(retention_ms);
                shard.get_logs(owner_id).iter().find_map(|&(partition, _)| {
                    let log_id = LogId { owner_id, partition };
                    let chunks =
                        shard.find_foldable_chunks(log_id, cutoff_ms, chunk_count, &skipped_ids)?;
                    Some((shard.get_objects().get_fence().epoch, log_id, chunks))
                })
            })
        };
        let Some((epoch, log_id, chunks)) = tiering.query_shard(shard_id, find_chunks).await?
        else {
            break;
        };
        let new_lost_ids = find_lost_objects(tiering, shard_id, &chunks).await?;
        if !new_lost_ids.is_empty() {
            Arc::make_mut(lost_ids).extend(new_lost_ids);
            continue;
        }
        let upload = tiering.objects.client.upload_manifest(shard_id, epoch, log_id, &chunks);
        let range = upload.await.map_err(|error| {
            if error.kind() != STORE_THROTTLED {
                *tiering.failed_change_shard_id.lock() = Some(shard_id);
            }
            SegmentError::Io(error)
        })?;
        let manifest = (range.object_id, range.header_length.get().into());
        tiering.confirm_lengths(shard_id, [manifest]).await?;
        tiering
            .commit_command(shard_id, ObjectCommand::FoldChunks { log_id, chunks, range })
            .await?;
    }
    Ok(())
}
