//! Uploads the chunks of a missing or truncated object again, from this replica's copies.

use std::collections::BTreeMap;

use forklog_cluster::protocol::{CommitUpload, UploadChunks};
use forklog_cluster::{Result, TrafficClass};
use forklog_core::shard::{Chunk, ObjectId, ObjectRange, Shard};
use forklog_core::{LogId, ShardId};
use forklog_objects::get_extent;

use super::object_lengths::is_chunk_stored;
use super::state::Tiering;
use super::upload::write_chunks;
use crate::service::ShardService;

pub(super) type ObjectKey = (ShardId, ObjectId);
pub(super) type LocalCopy = (ShardId, LogId, Chunk);

/// Removes duplicates, and sorts each object's chunks by log and offset.
pub(super) fn group_copies_by_object(
    copies: impl IntoIterator<Item = LocalCopy>,
) -> Vec<(ObjectKey, Vec<(LogId, Chunk)>)> {
    let mut objects = BTreeMap::<_, BTreeMap<_, _>>::new();
    for (shard_id, log_id, chunk) in copies {
        let key = (shard_id, chunk.object.expect("a copy is of an uploaded chunk").object_id);
        objects.entry(key).or_default().insert((log_id, chunk.base_offset), (log_id, chunk));
    }
    objects.into_iter().map(|(key, chunks)| (key, chunks.into_values().collect())).collect()
}

/// Returns the upload of those `chunks` that `shard` still has, and that their object lacks.
pub(super) fn plan_replacement(
    (shard_id, shard): (ShardId, &Shard),
    mut chunks: Vec<(LogId, Chunk)>,
    object_length: u64,
) -> Option<UploadChunks> {
    chunks.retain(|&(log_id, chunk)| {
        !is_chunk_stored(&chunk, object_length)
            && shard.find_chunk(log_id, chunk.base_offset) == Some(chunk)
    });
    let epoch = shard.get_objects().get_fence().epoch;
    (!chunks.is_empty()).then_some(UploadChunks { shard_id, epoch, chunks })
}

/// Fails unless another node finds the whole object that holds `chunks`.
pub(super) async fn confirm_upload(
    tiering: &Tiering,
    shard_id: ShardId,
    chunks: &[(LogId, Chunk, ObjectRange)],
) -> Result<()> {
    let extents = chunks.iter().filter_map(|&(_, chunk, range)| {
        get_extent(&Chunk { object: Some(range), ..chunk }).map(|(id, range)| (id, range.end))
    });
    tiering.confirm_lengths(shard_id, extents.max()).await
}

/// The commit releases the old object, so another node must find the new one.
pub(super) async fn commit_replacement(
    service: &ShardService,
    request: CommitUpload,
) -> Result<()> {
    confirm_upload(service.get_tiering()?, request.shard_id, &request.chunks).await?;
    service.cluster.call_shard_leader(TrafficClass::Production, request.shard_id, request).await
}

/// Another node must also miss the old object.
pub(super) async fn replace_object(
    service: &ShardService,
    (object_id, object_length): (ObjectId, u64),
    upload: UploadChunks,
) -> Result<()> {
    let (tiering, shard_id) = (service.get_tiering()?, upload.shard_id);
    tiering.confirm_lengths(shard_id, [(object_id, object_length)]).await?;
    commit_replacement(service, write_chunks(service, upload).await?).await?;
    let key = tiering.objects.client.get_key(shard_id, object_id);
    tracing::warn!(key, length = object_length, "replaced a missing or truncated object");
    Ok(())
}
