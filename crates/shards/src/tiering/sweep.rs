//! Compares a shard's objects in the store with those that its state refers to. That finds abandoned
//! uploads, the objects of deleted manifests, and lost objects. See `journal/object-deletion.md`.

use forklog_api::NodeConfig;
use forklog_cluster::Result;
use forklog_core::ShardId;
use forklog_core::shard::{ObjectId, ObjectState, Shard};
use forklog_storage::SegmentError;
use futures::{StreamExt, stream};

use super::deletion::queue_objects;
use super::state::Tiering;

const SWEEPS_PER_GRACE_PERIOD: u64 = 4;
const SWEEP_INTERVALS_MS: [u64; 2] = [5000, 6 * 3_600_000];
/// Keeps the rate of a sweep's requests independent of the length of history.
const INTERVAL_MS_PER_FOLDED_CHUNK: u64 = 100;
const CONCURRENT_READS: usize = 4;
const MANIFEST_ATTEMPTS: usize = 3;
const OBJECTS_PER_QUERY: usize = 1024;
const MAX_LOGGED_OBJECTS: u64 = 100;

pub(super) fn get_sweep_interval_ms(config: &NodeConfig, manifest_count: usize) -> u64 {
    let folded_count = (manifest_count * config.object_manifest_chunks) as u64;
    (config.object_deletion_delay_ms / SWEEPS_PER_GRACE_PERIOD)
        .clamp(SWEEP_INTERVALS_MS[0], SWEEP_INTERVALS_MS[1])
        .max(folded_count * INTERVAL_MS_PER_FOLDED_CHUNK)
}

async fn list_manifest_objects(
    tiering: &Tiering,
    shard_id: ShardId,
    manifest_id: ObjectId,
) -> Result<Vec<ObjectId>, SegmentError> {
    let mut result = Err(SegmentError::Missing);
    for _ in 0..MANIFEST_ATTEMPTS {
        if result.is_err() {
            result = tiering.objects.client.read_manifest(shard_id, manifest_id).await;
        }
    }
    Ok(result?.1.iter().filter_map(|chunk| Some(chunk.object?.object_id)).collect())
}

/// An object below the fence that nothing refers to now can never be referred to, so the state is
/// read once, and the result stays valid however long the sweep takes.
pub(super) async fn sweep_objects(tiering: &Tiering, shard_id: ShardId) -> Result<()> {
    let copy_table = |shard: &Shard| {
        (shard.get_objects().get_fence(), Vec::from_iter(shard.get_objects().iter_objects()))
    };
    let (fence, table) = tiering.query_shard(shard_id, copy_table).await?;
    let stored_ids =
        tiering.objects.client.list_objects(shard_id).await.map_err(SegmentError::Io)?;
    // Each missing object, with the entry of the table that needs it.
    let (mut is_known, mut missing) = (vec![false; stored_ids.len()], Vec::new());
    let mut mark_object = |object_id, holder_id| match stored_ids.binary_search(&object_id) {
        Ok(index) => is_known[index] = true,
        Err(_) => missing.push((object_id, holder_id)),
    };
    table.iter().for_each(|&(object_id, _)| mark_object(object_id, object_id));
    let manifests = table.into_iter().filter(|(_, state)| *state == ObjectState::Manifest);
    let mut reads = stream::iter(Vec::from_iter(manifests))
        .map(|(id, _)| async move { (id, list_manifest_objects(tiering, shard_id, id).await) })
        .buffer_unordered(CONCURRENT_READS);
    let mut result = Ok(());
    while let Some((manifest_id, object_ids)) = reads.next().await {
        match object_ids {
            Ok(ids) => ids.into_iter().for_each(|object_id| mark_object(object_id, manifest_id)),
            Err(error) => result = Err(error),
        }
    }
    missing.sort_unstable();
    missing.dedup_by_key(|(object_id, _)| *object_id);
    let mut missing_count = 0;
    for mut page in Vec::from_iter(missing.chunks(OBJECTS_PER_QUERY).map(<[_]>::to_vec)) {
        let retain_needed = move |shard: &Shard| {
            let get_state = |holder_id| shard.get_objects().get_state(holder_id);
            page.retain(|entry| get_state(entry.1).is_some_and(|state| !state.is_garbage()));
            page
        };
        for (object_id, _) in tiering.query_shard(shard_id, retain_needed).await? {
            missing_count += 1;
            if missing_count <= MAX_LOGGED_OBJECTS {
                let key = tiering.objects.client.get_key(shard_id, object_id);
                tracing::error!(key, "the object store lacks an object");
            }
        }
    }
    tiering.missing_counts.lock().insert(shard_id, missing_count);
    // Without every manifest, a live object would look unused.
    result?;
    let unknown = stored_ids.iter().zip(is_known).filter(|(_, is_known)| !is_known);
    let unused_ids = unknown.map(|(id, _)| *id).filter(|id| id.epoch < fence.epoch);
    let unused_ids = Vec::from_iter(unused_ids);
    queue_objects(tiering, shard_id, &unused_ids).await
}
