//! Small tails of different forks share an object, which would keep the records of a dropped fork
//! for as long as any of the others lives. So its live chunks move to a new object.

use std::collections::BTreeMap;

use forklog_cluster::Result;
use forklog_cluster::protocol::{ChunkAddress, CommitUpload};
use forklog_core::shard::{Chunk, ObjectId, ObjectState, Shard};
use forklog_core::{LogId, ShardId};
use forklog_logs::LogReader;
use forklog_objects::{ObjectBuilder, get_extent};
use forklog_storage::{ReadClass, SegmentError};

use super::replacement::commit_replacement;
use super::upload::reserve_upload_memory;
use crate::service::ShardService;

/// Every block is verified, since the commit releases the only other copy.
async fn repack_object(
    service: &ShardService,
    (shard_id, object_id): (ShardId, ObjectId),
    chunks: Vec<(LogId, Chunk)>,
) -> Result<()> {
    let tiering = service.get_tiering()?;
    tiering.check_ownership()?;
    let get_state = move |shard: &Shard| shard.get_objects().get_state(object_id);
    let state = tiering.query_shard(shard_id, get_state).await?;
    // A manifest would keep the old object.
    if !matches!(state, Some(ObjectState::Referenced { is_in_manifest: false, .. })) {
        return Ok(());
    }
    let _memory = reserve_upload_memory(tiering, &chunks).await?;
    let mut builder = ObjectBuilder::new(&service.cluster);
    for (log_id, chunk) in chunks {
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
    let chunks = builder.upload_object(&tiering.objects.client, shard_id, fence.epoch).await;
    commit_replacement(
        service,
        CommitUpload { shard_id, chunks: chunks.map_err(SegmentError::Io)? },
    )
    .await
}

/// Repacks each object that has chunks of forks and is longer than those. `lengths` are the store's.
pub(super) async fn repack_objects(
    service: &ShardService,
    shard_id: ShardId,
    lengths: &BTreeMap<ObjectId, u64>,
) -> Result<()> {
    let (tiering, map) = (service.get_tiering()?, service.cluster.map.load_full());
    let mut objects = BTreeMap::<_, (u64, Vec<_>)>::new();
    let add_chunk = |log_id: LogId, chunk: Chunk| {
        if map.get_topic_by_id(log_id.owner_id).is_none()
            && !chunk.is_manifest()
            && let Some((object_id, range)) = get_extent(&chunk)
        {
            let (live_bytes, chunks) = objects.entry(object_id).or_default();
            *live_bytes += range.end - range.start;
            chunks.push((log_id, chunk));
        }
    };
    tiering.visit_chunks(shard_id, add_chunk).await?;
    for (object_id, (live_bytes, chunks)) in objects {
        if lengths.get(&object_id).is_some_and(|&length| live_bytes < length)
            && let Err(error) = repack_object(service, (shard_id, object_id), chunks).await
        {
            // The next sweep repeats it.
            tiering.record_error(shard_id, "repack an object", error);
        }
    }
    Ok(())
}
