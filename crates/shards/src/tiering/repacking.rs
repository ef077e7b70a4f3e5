//! Small logs share an object, which would keep the records of a dropped one for as long as any of
//! the others lives. So its live chunks move to a new object.

use std::collections::BTreeMap;

use forklog_cluster::Result;
use forklog_cluster::protocol::{ChunkAddress, CommitUpload};
use forklog_core::shard::{Chunk, ObjectCommand, ObjectId, ObjectRange, ObjectState, Shard};
use forklog_core::{Feature, LogId, ShardId};
use forklog_logs::LogReader;
use forklog_objects::{ObjectBuilder, get_extent};
use forklog_storage::{ReadClass, SegmentError};

use super::planning::{MIN_UNPACKED_BYTES, split_chunks};
use super::replacement::{commit_replacement, confirm_upload};
use super::shared_objects::read_listed_chunks;
use super::upload::reserve_upload_memory;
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
        let (_, source) = service.open_chunk(ReadClass::CatchUp, address);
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

/// Copies all chunks that `manifest` lists, and replaces it. A fence in between abandons the copies.
async fn repack_manifest(
    service: &ShardService,
    shard_id: ShardId,
    (log_id, manifest): (LogId, Chunk),
) -> Result<()> {
    let tiering = service.get_tiering()?;
    let epoch = tiering.query_shard(shard_id, |s| s.get_objects().get_fence().epoch).await?;
    let chunks = read_listed_chunks(tiering, shard_id, (log_id, manifest)).await?;
    let chunks = Vec::from_iter(chunks.into_iter().map(|chunk| (log_id, chunk)));
    let mut new_chunks = Vec::new();
    for part in split_chunks(&chunks, tiering.get_max_object_bytes()) {
        let copies = copy_chunks(service, shard_id, part).await?;
        confirm_upload(tiering, shard_id, &copies).await?;
        new_chunks.extend(copies.iter().map(|&(_, c, range)| Chunk { object: Some(range), ..c }));
    }
    let upload = tiering.objects.client.upload_manifest(shard_id, epoch, log_id, &new_chunks);
    let range = upload.await.map_err(SegmentError::Io)?;
    tiering
        .confirm_lengths(shard_id, [(range.object_id, range.header_length.get().into())])
        .await?;
    let command = ObjectCommand::ReplaceManifest { log_id, manifest, range };
    tiering.commit_command(shard_id, command).await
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
        Some(_) if chunk.is_manifest() => manifests.push(((log_id, chunk), Vec::new())),
        Some(range) => objects.entry(range.object_id).or_default().push((log_id, chunk)),
        None => {}
    };
    tiering.visit_chunks(shard_id, add_chunk).await?;
    let mut live_bytes = count_stored_bytes(objects.values().flatten().map(|(_, chunk)| *chunk));
    for (manifest, shared_ids) in &mut manifests {
        let chunks = read_listed_chunks(tiering, shard_id, *manifest).await?;
        for (object_id, byte_count) in count_stored_bytes(chunks) {
            *live_bytes.entry(object_id).or_default() += byte_count;
            // An object with more of this log has no other log. The factor allows for headers.
            shared_ids.extend((byte_count < 2 * MIN_UNPACKED_BYTES).then_some(object_id));
        }
    }
    let has_dead_bytes = |id: &ObjectId| lengths.get(id).is_some_and(|&n| live_bytes[id] < n);
    for (&object_id, chunks) in objects.iter().filter(|(id, _)| has_dead_bytes(id)) {
        if let Err(error) = repack_object(service, (shard_id, object_id), chunks).await {
            tiering.record_error(shard_id, "repack an object", error);
        }
    }
    for (manifest, shared_ids) in manifests {
        if map.supports(Feature::RepackedManifests)
            && shared_ids.iter().any(has_dead_bytes)
            && let Err(error) = repack_manifest(service, shard_id, manifest).await
        {
            tiering.record_error(shard_id, "repack a manifest", error);
        }
    }
    Ok(())
}
