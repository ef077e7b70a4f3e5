//! After a split, the parent and its child refer to the same objects. Only the shard that has uploaded
//! one deletes it, after its sweep has asked all its descendants.

use std::collections::{BTreeMap, BTreeSet};

use forklog_cluster::protocol::{ListObjectUses, ObjectUses};
use forklog_cluster::{RequestError, Result, TrafficClass};
use forklog_core::shard::{Chunk, ObjectId, Shard};
use forklog_core::{LogId, ShardId};
use forklog_replication::Priority;
use forklog_storage::SegmentError;

use super::state::Tiering;
use crate::machine::ShardMachine;
use crate::service::ShardService;

/// Fails during a freeze, when a reference can have left `shard` and be in no child yet.
pub(super) fn list_child_ids(shard: &Shard) -> Result<Vec<ShardId>> {
    match shard.is_frozen() {
        true => Err(RequestError::timed_out("a shard is being split")),
        false => Ok(shard.get_splits().iter().map(|split| split.child_id).collect()),
    }
}

pub(crate) async fn list_object_uses(
    service: &ShardService,
    ListObjectUses { shard_id }: ListObjectUses,
) -> Result<ObjectUses> {
    let list_uses = |ShardMachine { shard, .. }: &mut ShardMachine, _| {
        let objects = shard.get_objects();
        Ok(ObjectUses {
            child_ids: list_child_ids(shard)?,
            object_ids: objects.iter_objects().map(|(object_id, _)| object_id).collect(),
            manifests: if objects.count_manifests() > 0 {
                shard.list_manifests()
            } else {
                Vec::new()
            },
        })
    };
    service.router.host_for(shard_id).read_confirmed(Priority::Low, shard_id, list_uses).await?
}

/// Returns the lengths of the ancestors' stored objects to which `shard_id` can refer.
pub(super) async fn list_inherited_objects(
    tiering: &Tiering,
    shard_id: ShardId,
) -> Result<BTreeMap<ObjectId, u64>> {
    let (table, mut lengths) = (tiering.cluster.map.load().shard_table.clone(), BTreeMap::new());
    for ancestor_id in Vec::from_iter(table.iter_lineage(shard_id).skip(1)) {
        let stored =
            tiering.objects.client.list_objects(ancestor_id).await.map_err(SegmentError::Io)?;
        lengths.extend(
            stored
                .into_iter()
                .filter(|(id, _)| table.find_uploader(shard_id, id.epoch) == ancestor_id),
        );
    }
    Ok(lengths)
}

pub(super) async fn read_listed_chunks(
    tiering: &Tiering,
    shard_id: ShardId,
    (log_id, manifest): (LogId, Chunk),
) -> Result<Vec<Chunk>> {
    let (client, range) =
        (&tiering.objects.client, manifest.object.expect("a manifest has an object"));
    let (listed_id, chunks) = client.read_manifest(shard_id, range.object_id).await?;
    if (listed_id, Chunk::create_manifest(&chunks, range)) != (log_id, Some(manifest)) {
        let key = client.get_key(shard_id, range.object_id);
        return Err(SegmentError::Corrupt(format!("the manifest {key} lists other chunks")).into());
    }
    Ok(chunks)
}

/// Removes from `unused_ids` each object that a descendant of `shard_id` refers to. References move only
/// from a parent to its child, so each shard is asked after its parent. `child_ids` are from the state
/// in which `shard_id` itself had no reference.
pub(super) async fn keep_objects_of_descendants(
    tiering: &Tiering,
    shard_id: ShardId,
    child_ids: Vec<ShardId>,
    unused_ids: &mut BTreeSet<ObjectId>,
) -> Result<()> {
    let table = tiering.cluster.map.load().shard_table.clone();
    // After a forced recovery, a shard's state can lack children that the map has.
    let list_known_children = |id| Vec::from_iter(table.get_splits(id).iter().map(|s| s.child_id));
    let mut pending_ids =
        BTreeSet::from_iter(child_ids.into_iter().chain(list_known_children(shard_id)));
    while !unused_ids.is_empty()
        && let Some(shard_id) = pending_ids.pop_first()
    {
        let uses = tiering
            .cluster
            .call_shard_leader(TrafficClass::Fork, shard_id, ListObjectUses { shard_id })
            .await?;
        uses.object_ids.iter().for_each(|id| _ = unused_ids.remove(id));
        // As in the shard's own sweep, one wrong response of the store must not delete an object.
        for manifest in uses.manifests.repeat(2) {
            let chunks = read_listed_chunks(tiering, shard_id, manifest).await?;
            for range in chunks.iter().filter_map(|chunk| chunk.object) {
                unused_ids.remove(&range.object_id);
            }
        }
        pending_ids.extend(uses.child_ids.into_iter().chain(list_known_children(shard_id)));
    }
    Ok(())
}
