//! Writes one object from this replica's segments, and has the shard commit it.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use forklog_cluster::protocol::{CommitUpload, UploadChunks};
use forklog_cluster::{RequestError, Result, TrafficClass};
use forklog_core::shard::{Chunk, ObjectCommand};
use forklog_core::{LogId, ShardId};
use forklog_env::{Pool, STORE_THROTTLED};
use forklog_kafka::protocol::ResponseError;
use forklog_objects::ObjectBuilder;
use forklog_storage::{ChunkIndex, SegmentError, SegmentId, StoredSummaries, VerifiedBlock};
use tokio::time::{Instant, timeout, timeout_at};

use super::planning::count_bytes;
use super::state::Tiering;
use crate::reclamation::get_live_chunks;
use crate::service::ShardService;

const MAX_CONCURRENT_UPLOADS: u64 = 16;
const MEMORY_TIMEOUT: Duration = Duration::from_secs(3);
/// The fork threads can be starved. A search builds the summaries that an object lacks.
const SUMMARY_TIMEOUT: Duration = Duration::from_secs(3);
/// Below the timeout of the leader's call, after which it asks another replica.
const FOLLOWER_TIMEOUT: Duration = Duration::from_secs(28);

type ChunkContent = Arc<(ChunkIndex, Vec<VerifiedBlock>)>;

/// The code of an upload that the store has throttled.
pub(super) const THROTTLED: ResponseError = ResponseError::ThrottlingQuotaExceeded;

fn convert_upload_error(error: io::Error) -> RequestError {
    match error.kind() {
        STORE_THROTTLED => RequestError::new(THROTTLED, error),
        _ => SegmentError::Io(error).into(),
    }
}

/// The leader plans uploads from its own segments. One that this replica has not written yet is not
/// damaged.
async fn report_export_error(
    service: &ShardService,
    segment_id: SegmentId,
    error: SegmentError,
) -> RequestError {
    match get_live_chunks(service, segment_id).await {
        Ok(None) => RequestError::timed_out(format!("this replica has not written {segment_id}")),
        _ => service.report_segment_error(segment_id, error),
    }
}

/// Returns each chunk's content by its seal index and ordinal.
async fn read_chunks(
    service: &ShardService,
    shard_id: ShardId,
    chunks: &[(LogId, Chunk)],
) -> Result<BTreeMap<(u64, u32), ChunkContent>> {
    let (mut segments, mut contents) = (BTreeMap::<u64, Vec<u32>>::new(), BTreeMap::new());
    for (_, chunk) in chunks {
        segments.entry(chunk.seal_index).or_default().push(chunk.ordinal);
    }
    for (seal_index, mut ordinals) in segments {
        ordinals.sort_unstable();
        let segment_id = SegmentId { shard_id, seal_index };
        let exported = match service.segments.export_chunks(segment_id, &ordinals).await {
            Ok(exported) => exported,
            Err(error) => return Err(report_export_error(service, segment_id, error).await),
        };
        for (ordinal, content) in ordinals.into_iter().zip(exported) {
            contents.insert((seal_index, ordinal), Arc::new(content));
        }
    }
    Ok(contents)
}

async fn build_object(
    service: &ShardService,
    shard_id: ShardId,
    chunks: Vec<(LogId, Chunk)>,
) -> Result<ObjectBuilder> {
    let contents = read_chunks(service, shard_id, &chunks).await?;
    let (mut builder, deadline) =
        (ObjectBuilder::new(&service.cluster), Instant::now() + SUMMARY_TIMEOUT);
    for (log_id, chunk) in chunks {
        let (content, mut summaries) =
            (&contents[&(chunk.seal_index, chunk.ordinal)], StoredSummaries::default());
        if StoredSummaries::are_required(&content.0) && Instant::now() < deadline {
            let content = content.clone();
            let build = async move { StoredSummaries::build(&content.0, &content.1).await };
            let build = service.cluster.environment.spawn_with_handle(Pool::Fork, build);
            summaries = timeout_at(deadline, build).await.unwrap_or_default();
        }
        let segment_id = SegmentId { shard_id, seal_index: chunk.seal_index };
        if let Err(error) =
            builder.add_chunk((log_id, chunk), (&content.0, &content.1), &summaries).await
        {
            return Err(report_export_error(service, segment_id, error).await);
        }
    }
    Ok(builder)
}

pub(super) async fn reserve_upload_memory<'a>(
    tiering: &'a Tiering,
    chunks: &[(LogId, Chunk)],
) -> Result<impl Send + use<'a>> {
    let limit_bytes = tiering.upload_memory_bytes;
    let weight = count_bytes(chunks).clamp(limit_bytes / MAX_CONCURRENT_UPLOADS, limit_bytes);
    timeout(MEMORY_TIMEOUT, tiering.upload_memory.acquire_many(weight as u32))
        .await
        .map_err(|_| RequestError::timed_out("the store is slower than the uploads that are due"))
}

/// Writes the object, and returns the request that commits it.
pub(super) async fn write_chunks(
    service: &ShardService,
    UploadChunks { shard_id, epoch, chunks }: UploadChunks,
) -> Result<CommitUpload> {
    let tiering = service.get_tiering()?;
    tiering.check_ownership()?;
    let _memory = reserve_upload_memory(tiering, &chunks).await?;
    let builder = build_object(service, shard_id, chunks).await?;
    let chunks = builder.upload_object(&tiering.objects.client, shard_id, epoch).await;
    Ok(CommitUpload { shard_id, chunks: chunks.map_err(convert_upload_error)? })
}

pub(crate) async fn upload_chunks(service: &ShardService, request: UploadChunks) -> Result<()> {
    let request = write_chunks(service, request).await?;
    service.cluster.call_shard_leader(TrafficClass::Production, request.shard_id, request).await
}

/// The leader's own attempt has no such limit, so it completes a large object on a slow store.
pub(crate) async fn upload_for_leader(service: &ShardService, request: UploadChunks) -> Result<()> {
    timeout(FOLLOWER_TIMEOUT, upload_chunks(service, request)).await?
}

pub(crate) async fn commit_upload(
    service: &ShardService,
    CommitUpload { shard_id, chunks }: CommitUpload,
) -> Result<()> {
    service.get_tiering()?.commit_command(shard_id, ObjectCommand::CommitUpload { chunks }).await
}
