//! Compares a shard's objects in the store with those that its state refers to. That finds abandoned
//! uploads, the objects of deleted manifests, and lost objects. See `journal/decisions/object-deletion.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use forklog_api::NodeConfig;
use forklog_cluster::Result;
use forklog_cluster::protocol::Pins;
use forklog_core::fork::is_base_id;
use forklog_core::membership::TERM_AND_VERSION_STEP;
use forklog_core::shard::{Chunk, ObjectCommand, ObjectId, ObjectState, PinnedRanges, Shard};
use forklog_core::{LogId, ShardId};
use forklog_objects::get_extent;
use forklog_storage::SegmentError;
use futures::{StreamExt, stream};

use super::deletion::queue_objects;
use super::repacking::repack_objects;
use super::shared_objects::{keep_objects_of_descendants, list_child_ids, list_inherited_objects};
use super::state::Tiering;
use crate::collector::fetch_pins;
use crate::service::ShardService;

const SWEEPS_PER_GRACE_PERIOD: u64 = 4;
const SWEEP_INTERVALS_MS: [u64; 2] = [5000, 6 * 3_600_000];
/// Keeps the rate of a sweep's requests independent of the length of history.
const INTERVAL_MS_PER_FOLDED_CHUNK: u64 = 100;
const CONCURRENT_READS: usize = 4;
const MANIFEST_ATTEMPTS: usize = 3;
const OBJECTS_PER_QUERY: usize = 1024;
const MAX_LOGGED_OBJECTS: u64 = 100;

type LogRange = (LogId, Range<i64>);

pub(super) fn get_sweep_interval_ms(config: &NodeConfig, manifest_count: usize) -> u64 {
    let folded_count = (manifest_count * config.object_manifest_chunks) as u64;
    (config.object_deletion_delay_ms / SWEEPS_PER_GRACE_PERIOD)
        .clamp(SWEEP_INTERVALS_MS[0], SWEEP_INTERVALS_MS[1])
        .max(folded_count * INTERVAL_MS_PER_FOLDED_CHUNK)
}

/// Returns the object of an uploaded chunk or a manifest, and the length that the object needs for it.
fn get_required_length(chunk: &Chunk) -> Option<(ObjectId, u64)> {
    match chunk.is_manifest() {
        true => chunk.object.map(|range| (range.object_id, range.header_length.get().into())),
        false => get_extent(chunk).map(|(object_id, range)| (object_id, range.end)),
    }
}

/// Returns the length that each object needs for the shard's resident chunks.
async fn list_required_lengths(
    tiering: &Tiering,
    shard_id: ShardId,
) -> Result<BTreeMap<ObjectId, u64>> {
    let mut lengths = BTreeMap::new();
    let add_chunk = |_, chunk| {
        if let Some((object_id, length)) = get_required_length(&chunk) {
            let max_length = lengths.entry(object_id).or_default();
            *max_length = length.max(*max_length);
        }
    };
    tiering.visit_chunks(shard_id, add_chunk).await?;
    Ok(lengths)
}

/// Returns the chunks that a manifest lists, each with its object and the length that it needs, or none
/// if the shard has deleted the manifest meanwhile. It fails unless the store's response matches the
/// shard's summary of the manifest.
async fn read_manifest_objects(
    tiering: &Tiering,
    shard_id: ShardId,
    manifest_id: ObjectId,
) -> Result<Vec<((ObjectId, u64), LogRange)>> {
    let (log_id, chunks) = tiering.objects.client.read_manifest(shard_id, manifest_id).await?;
    let list_objects = move |shard: &Shard| {
        if shard.get_objects().get_state(manifest_id) != Some(ObjectState::Manifest) {
            return Some(Vec::new());
        }
        let summary = shard.find_chunk(log_id, chunks.first()?.base_offset)?;
        let range = summary.object.filter(|range| range.object_id == manifest_id)?;
        let locate_chunk = |chunk: &Chunk| {
            Some((get_required_length(chunk)?, (log_id, chunk.base_offset..chunk.end_offset)))
        };
        (Chunk::create_manifest(&chunks, range) == Some(summary))
            .then(|| chunks.iter().filter(|c| c.has_content()).filter_map(locate_chunk).collect())
    };
    tiering.query_shard(shard_id, list_objects).await?.ok_or_else(|| {
        let key = tiering.objects.client.get_key(shard_id, manifest_id);
        SegmentError::Corrupt(format!("the manifest {key} lists other chunks")).into()
    })
}

/// Calls `mark_object` with the object, the manifest and the records of each chunk that a readable
/// manifest lists. It fails afterwards if any manifest was unreadable.
async fn mark_manifest_objects(
    tiering: &Tiering,
    shard_id: ShardId,
    manifest_ids: Vec<ObjectId>,
    mut mark_object: impl FnMut((ObjectId, u64), ObjectId, LogRange),
) -> Result<()> {
    let read_with_retries = |manifest_id| async move {
        let mut result = read_manifest_objects(tiering, shard_id, manifest_id).await;
        for _ in 1..MANIFEST_ATTEMPTS {
            if result.is_err() {
                result = read_manifest_objects(tiering, shard_id, manifest_id).await;
            }
        }
        (manifest_id, result)
    };
    let mut reads =
        stream::iter(manifest_ids).map(read_with_retries).buffer_unordered(CONCURRENT_READS);
    let mut result = Ok(());
    while let Some((manifest_id, object_ids)) = reads.next().await {
        match object_ids {
            Ok(ids) => ids.into_iter().for_each(|(id, range)| mark_object(id, manifest_id, range)),
            Err(error) => result = Err(error),
        }
    }
    result
}

/// A manifest is deleted as a whole, so it can list chunks that no topic retains and no fork pins.
/// This removes those from `missing`, unless the controller does not answer.
async fn remove_unreadable_chunks(
    service: &ShardService,
    shard_id: ShardId,
    missing: &mut Vec<(ObjectId, ObjectId, Option<LogRange>)>,
) {
    let log_ids = BTreeSet::from_iter(missing.iter().filter_map(|entry| Some(entry.2.as_ref()?.0)));
    if log_ids.is_empty() {
        return;
    }
    let (map, owner_ids) = (
        service.cluster.map.load_full(),
        BTreeSet::from_iter(log_ids.iter().map(|id| id.owner_id).filter(|&id| !is_base_id(id))),
    );
    let topic_logs = log_ids.into_iter().filter(|id| map.get_topic_by_id(id.owner_id).is_some());
    let pins = fetch_pins(service, shard_id, topic_logs.collect(), Vec::from_iter(owner_ids));
    let Ok(Pins { topic_logs, dropped_owners, .. }) = pins.await else { return };
    let topic_logs = BTreeMap::from_iter(topic_logs.iter().map(|log| (log.0, log)));
    let dropped_owners = BTreeMap::from_iter(dropped_owners);
    let is_readable = |(log_id, offsets): &LogRange| {
        let is_pinned = |pins: &PinnedRanges| {
            pins.iter().any(|pin| pin.start < offsets.end && offsets.start < pin.end)
        };
        match (topic_logs.get(log_id), dropped_owners.get(&log_id.owner_id)) {
            (Some((_, start, pins)), _) => offsets.end > *start || is_pinned(pins),
            (_, Some(logs)) => {
                logs.iter().any(|log| log.0 == log_id.partition && is_pinned(&log.1))
            }
            (None, None) => true,
        }
    };
    missing.retain(|(_, _, range)| range.as_ref().is_none_or(is_readable));
}

/// Returns the epochs whose objects can be of a lost state of the shard that no claim has given up.
/// `first_epoch` is that of its present state.
fn get_lost_epochs(tiering: &Tiering, shard_id: ShardId, first_epoch: u32) -> Range<u32> {
    let (takeover_epoch, statuses) = (tiering.get_takeover_epoch(), tiering.router.get_status());
    let can_be_forced = statuses
        .get(&shard_id)
        .is_none_or(|status| status.configuration.version >= TERM_AND_VERSION_STEP);
    if takeover_epoch >= first_epoch {
        0..0
    } else if can_be_forced {
        // The claim can precede the loss of the state that needed them.
        0..first_epoch
    } else {
        // The shard had uploaded nothing at the claim, or did not exist.
        takeover_epoch + 1..first_epoch
    }
}

/// An object below the fence that nothing refers to now can never be referred to, so the state is
/// read once, and the result stays valid however long the sweep takes.
pub(super) async fn sweep_objects(
    service: &ShardService,
    tiering: &Tiering,
    shard_id: ShardId,
) -> Result<()> {
    let copy_table = |shard: &Shard| {
        let table = shard.get_objects();
        (
            table.get_first_epoch(),
            table.get_fence(),
            Vec::from_iter(table.iter_objects()),
            list_child_ids(shard),
        )
    };
    let (first_epoch, fence, table, child_ids) = tiering.query_shard(shard_id, copy_table).await?;
    let required_lengths = list_required_lengths(tiering, shard_id).await?;
    let stored = tiering.objects.client.list_objects(shard_id).await.map_err(SegmentError::Io)?;
    let inherited_lengths = list_inherited_objects(tiering, shard_id).await?;
    // Each missing or truncated object, with the entry of the table that needs it, and its records in
    // a manifest.
    let (mut is_known, mut missing) = (vec![false; stored.len()], Vec::new());
    let mut mark_object = |(object_id, required_length): (ObjectId, u64), holder_id, range| {
        let length = match stored.binary_search_by_key(&object_id, |(id, _)| *id) {
            Ok(index) => {
                is_known[index] = true;
                Some(stored[index].1)
            }
            Err(_) => inherited_lengths.get(&object_id).copied(),
        };
        if length.is_none_or(|length| length < required_length) {
            missing.push((object_id, holder_id, range));
        }
    };
    for &(object_id, _) in &table {
        let required_length = required_lengths.get(&object_id).copied().unwrap_or(0);
        mark_object((object_id, required_length), object_id, None);
    }
    let manifests = table.iter().filter(|(_, state)| *state == ObjectState::Manifest);
    let manifest_ids = Vec::from_iter(manifests.map(|(object_id, _)| *object_id));
    // A sweep of release 0.2 can have queued an object that a manifest lists.
    let mut live_queued_ids = BTreeSet::new();
    let mark_listed_object = |object @ (object_id, _), manifest_id, range| {
        mark_object(object, manifest_id, Some(range));
        let index = table.binary_search_by_key(&object_id, |(id, _)| *id);
        if index.is_ok_and(|index| table[index].1.is_garbage()) {
            live_queued_ids.insert(object_id);
        }
    };
    let result =
        mark_manifest_objects(tiering, shard_id, manifest_ids.clone(), mark_listed_object).await;
    for object_ids in Vec::from_iter(live_queued_ids).chunks(OBJECTS_PER_QUERY) {
        let command = ObjectCommand::ForgetObjects { object_ids: object_ids.to_vec() };
        tiering.commit_command(shard_id, command).await?;
    }
    remove_unreadable_chunks(service, shard_id, &mut missing).await;
    let mut missing = Vec::from_iter(missing.into_iter().map(|(id, holder_id, _)| (id, holder_id)));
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
                tracing::error!(key, "the object store lacks an object, or its end");
            }
        }
    }
    if result.is_ok() || missing_count > 0 {
        tiering.missing_counts.lock().insert(shard_id, missing_count);
    }
    // Without every manifest, a live object would look unused.
    result?;
    let unknown = stored.iter().zip(is_known).filter(|(_, is_known)| !is_known);
    let unused_ids = unknown.map(|((id, _), _)| *id).filter(|id| id.epoch < fence.epoch);
    let lost_epochs = get_lost_epochs(tiering, shard_id, first_epoch);
    let (kept_ids, mut unused_ids): (BTreeSet<_>, BTreeSet<_>) =
        unused_ids.partition(|id| lost_epochs.contains(&id.epoch));
    tiering.kept_objects.lock().insert(shard_id, (kept_ids.len(), first_epoch));
    if !unused_ids.is_empty() {
        // An abandoned manifest of the same chunks matches the summary too, but can list other objects.
        let keep_object = |(object_id, _), _, _| _ = unused_ids.remove(&object_id);
        mark_manifest_objects(tiering, shard_id, manifest_ids, keep_object).await?;
    }
    keep_objects_of_descendants(tiering, shard_id, child_ids?, &mut unused_ids).await?;
    queue_objects(tiering, shard_id, &Vec::from_iter(unused_ids)).await?;
    let lengths = BTreeMap::from_iter(stored.into_iter().chain(inherited_lengths));
    repack_objects(service, shard_id, &lengths).await
}
