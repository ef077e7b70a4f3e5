//! Small logs share an object, which would keep the records of a dropped one for as long as any of
//! the others lives. So its live chunks move to a new object. So do the pinned chunks of a dropped
//! topic's manifest, which would keep all its others.

use std::collections::{BTreeMap, BTreeSet};

use forklog_cluster::Result;
use forklog_cluster::protocol::{ChunkAddress, CommitUpload};
use forklog_core::fork::is_base_id;
use forklog_core::shard::{
    Chunk, ObjectCommand, ObjectId, ObjectRange, ObjectState, PinnedRanges, Shard,
};
use forklog_core::{Feature, LogId, ShardId, TopicId};
use forklog_objects::{ObjectBuilder, ReadPurpose, get_extent};
use forklog_storage::{ReadClass, SegmentError};

use super::planning::{MIN_UNPACKED_BYTES, split_chunks};
use super::replacement::{commit_replacement, confirm_upload};
use super::shared_objects::read_listed_chunks;
use super::upload::reserve_upload_memory;
use crate::collector::fetch_pins;
use crate::service::ShardService;

/// Every block is verified, since the commit releases the only other copy.
async fn copy_chunks(
    service: &ShardService,
    shard_id: ShardId,
    chunks: &[(LogId, Chunk)],
) -> Result<Vec<(LogId, Chunk, ObjectRange)>> {
    let tiering = service.get_tiering()?;
    tiering.check_ownership()?;
    let _memory = reserve_upload_memory(tiering, chunks).await?;
    let mut builder = ObjectBuilder::new(&service.cluster);
    for &(log_id, chunk) in chunks {
        let address = ChunkAddress { shard_id, log_id, chunk };
        let (_, source) =
            service.open_chunk_for(ReadPurpose::Maintenance, ReadClass::CatchUp, address);
        let (index, mut blocks) = (source.read_index().await?, Vec::new());
        while blocks.len() < index.blocks.len() {
            blocks.extend(source.read_blocks(&index, blocks.len()..index.blocks.len()).await?);
        }
        let summaries = source.read_summaries().await.unwrap_or_default();
        builder.add_chunk((log_id, chunk), (&index, &blocks), &summaries).await?;
    }
    let fence = tiering.query_shard(shard_id, |shard| shard.get_objects().get_fence()).await?;
    let copies = builder.upload_object(&tiering.objects.client, shard_id, fence.epoch).await;
    Ok(copies.map_err(SegmentError::Io)?)
}

async fn repack_object(
    service: &ShardService,
    (shard_id, object_id): (ShardId, ObjectId),
    chunks: &[(LogId, Chunk)],
) -> Result<()> {
    let get_state = move |shard: &Shard| shard.get_objects().get_state(object_id);
    let state = service.get_tiering()?.query_shard(shard_id, get_state).await?;
    if !matches!(state, Some(ObjectState::Referenced { .. })) {
        return Ok(());
    }
    let chunks = copy_chunks(service, shard_id, chunks).await?;
    commit_replacement(service, CommitUpload { shard_id, chunks }).await
}

/// Copies the chunks of `manifest` that `pins` overlap, and replaces it. A fence in between abandons
/// the copies.
async fn repack_manifest(
    service: &ShardService,
    shard_id: ShardId,
    (log_id, manifest): (LogId, Chunk),
    pins: &PinnedRanges,
) -> Result<()> {
    let tiering = service.get_tiering()?;
    let epoch = tiering.query_shard(shard_id, |s| s.get_objects().get_fence().epoch).await?;
    let chunks = read_listed_chunks(tiering, shard_id, (log_id, manifest)).await?;
    let (chunks, unpinned): (Vec<_>, Vec<_>) = chunks.into_iter().partition(|c| is_kept(c, pins));
    let chunks = Vec::from_iter(chunks.into_iter().map(|chunk| (log_id, chunk)));
    let mut new_chunks = Vec::from_iter(unpinned.into_iter().map(Chunk::without_content));
    for part in split_chunks(&chunks, tiering.get_max_object_bytes()) {
        let copies = copy_chunks(service, shard_id, part).await?;
        confirm_upload(tiering, shard_id, &copies).await?;
        new_chunks.extend(copies.iter().map(|&(_, c, range)| Chunk { object: Some(range), ..c }));
    }
    new_chunks.sort_unstable_by_key(|chunk| chunk.base_offset);
    let upload = tiering.objects.client.upload_manifest(shard_id, epoch, log_id, &new_chunks);
    let range = upload.await.map_err(SegmentError::Io)?;
    tiering
        .confirm_lengths(shard_id, [(range.object_id, range.header_length.get().into())])
        .await?;
    let command = ObjectCommand::ReplaceManifest { log_id, manifest, range };
    tiering.commit_command(shard_id, command).await
}

fn is_kept(chunk: &Chunk, pins: &PinnedRanges) -> bool {
    chunk.has_content()
        && pins.iter().any(|pin| pin.start < chunk.end_offset && chunk.base_offset < pin.end)
}

/// Returns the pinned ranges of the logs whose owners the catalog has dropped. Those never grow.
async fn fetch_dropped_pins(
    service: &ShardService,
    shard_id: ShardId,
    owner_ids: BTreeSet<TopicId>,
) -> Result<BTreeMap<LogId, PinnedRanges>> {
    let mut logs = BTreeMap::new();
    if !owner_ids.is_empty() {
        let pins = fetch_pins(service, shard_id, Vec::new(), Vec::from_iter(owner_ids)).await?;
        for (owner_id, partitions) in pins.dropped_owners {
            let get_log_id = |partition| LogId { owner_id, partition };
            logs.extend(partitions.into_iter().map(|(index, ranges)| (get_log_id(index), ranges)));
        }
    }
    Ok(logs)
}

/// Returns the bytes that `chunks` take in each object.
fn count_stored_bytes(chunks: impl IntoIterator<Item = Chunk>) -> BTreeMap<ObjectId, u64> {
    let mut byte_counts = BTreeMap::new();
    for (object_id, range) in chunks.into_iter().filter_map(|chunk| get_extent(&chunk)) {
        *byte_counts.entry(object_id).or_default() += range.end - range.start;
    }
    byte_counts
}

/// Repacks each object that has chunks of forks, bases or dropped topics, and is longer than those.
/// `lengths` are the store's. The next sweep repeats what fails.
pub(super) async fn repack_objects(
    service: &ShardService,
    shard_id: ShardId,
    lengths: &BTreeMap<ObjectId, u64>,
) -> Result<()> {
    let (tiering, map) = (service.get_tiering()?, service.cluster.map.load_full());
    let (mut objects, mut manifests) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
    let add_chunk = |log_id: LogId, chunk: Chunk| match chunk.object {
        _ if map.get_topic_by_id(log_id.owner_id).is_some() => {}
        Some(_) if chunk.is_manifest() => manifests.push((log_id, chunk)),
        Some(range) => objects.entry(range.object_id).or_default().push((log_id, chunk)),
        None => {}
    };
    tiering.visit_chunks(shard_id, add_chunk).await?;
    let mut live_bytes = count_stored_bytes(objects.values().flatten().map(|(_, chunk)| *chunk));
    let owner_ids = manifests.iter().map(|(log_id, _)| log_id.owner_id);
    let owner_ids = owner_ids.filter(|&owner_id| !is_base_id(owner_id)).collect();
    let (dropped_pins, mut candidates) =
        (fetch_dropped_pins(service, shard_id, owner_ids).await?, Vec::new());
    for manifest @ (log_id, Chunk { base_offset, end_offset, .. }) in manifests {
        let mut chunks = read_listed_chunks(tiering, shard_id, manifest).await?;
        chunks.retain(Chunk::has_content);
        let pins = dropped_pins.get(&log_id).cloned();
        let pins = pins.unwrap_or_else(|| std::iter::once(base_offset..end_offset).collect());
        // The collector deletes a manifest without a pin.
        let kept_count = chunks.iter().filter(|chunk| is_kept(chunk, &pins)).count();
        let (has_unpinned_chunk, mut shared_ids) =
            ((1..chunks.len()).contains(&kept_count), vec![]);
        for (object_id, byte_count) in count_stored_bytes(chunks) {
            *live_bytes.entry(object_id).or_default() += byte_count;
            // An object with more of this log has no other log. The factor allows for headers.
            shared_ids.extend((byte_count < 2 * MIN_UNPACKED_BYTES).then_some(object_id));
        }
        candidates.push((manifest, pins, has_unpinned_chunk, shared_ids));
    }
    let has_dead_bytes = |id: &ObjectId| lengths.get(id).is_some_and(|&n| live_bytes[id] < n);
    for (&object_id, chunks) in objects.iter().filter(|(id, _)| has_dead_bytes(id)) {
        if let Err(error) = repack_object(service, (shard_id, object_id), chunks).await {
            tiering.record_error(shard_id, "repack an object", error);
        }
    }
    for (manifest, pins, has_unpinned_chunk, shared_ids) in candidates {
        if map.supports(Feature::RepackedManifests)
            && (has_unpinned_chunk || shared_ids.iter().any(has_dead_bytes))
            && let Err(error) = repack_manifest(service, shard_id, manifest, &pins).await
        {
            tiering.record_error(shard_id, "repack a manifest", error);
        }
    }
    Ok(())
}
