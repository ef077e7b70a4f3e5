//! Copies of checkpoints and segments for other replicas.

use std::sync::atomic::Ordering;

use bytes::Bytes;
use forklog_cluster::protocol::{
    CountSegments, DescribeSegment, GetShardSnapshot, ReadSegment, ResponseTo,
};
use forklog_cluster::{RequestError, Result};
use forklog_storage::{MAX_TRANSFER_LENGTH, SegmentManifest, TransferClass};

use crate::reclamation::{get_live_chunks, get_live_ordinals, list_live_segments};
use crate::segment_identity::check_segment_identity;
use crate::service::ShardService;

pub(super) async fn read_snapshot(
    service: &ShardService,
    GetShardSnapshot { shard_id }: GetShardSnapshot,
) -> ResponseTo<GetShardSnapshot> {
    let snapshot = service.router.host_for(shard_id).read_snapshot(shard_id).await;
    snapshot.ok_or_else(|| RequestError::timed_out("no checkpoint is readable"))
}

pub(super) async fn count_segments(
    service: &ShardService,
    CountSegments { shard_id, first_index }: CountSegments,
) -> ResponseTo<CountSegments> {
    Ok(list_live_segments(service, shard_id, first_index).await?.len())
}

pub(super) async fn read_segment(service: &ShardService, request: ReadSegment) -> Result<Bytes> {
    let ReadSegment { segment_id, position, length, paced_length, class } = request;
    let moves = &service.files.moves;
    let statistics = service.router.host_for(segment_id.shard_id).get_statistics();
    let is_congested = statistics.copy_rate_limit.load(Ordering::Relaxed) > 0;
    let paced_length = paced_length.min(MAX_TRANSFER_LENGTH);
    moves.admit_outbound(segment_id.shard_id, paced_length, is_congested).await;
    if class == TransferClass::Repair {
        let rate_limit = statistics.copy_rate_limit.load(Ordering::Relaxed);
        moves.yield_to_congestion(length.min(MAX_TRANSFER_LENGTH), rate_limit).await;
    }
    let result = service.segments.read_segment_range(class, segment_id, position, length).await;
    result.map_err(|error| service.report_segment_error(segment_id, error))
}

pub(super) async fn describe_segment(
    service: &ShardService,
    DescribeSegment { segment_id, class }: DescribeSegment,
) -> Result<Option<SegmentManifest>> {
    let chunks = get_live_chunks(service, segment_id).await?;
    let chunks = chunks
        .ok_or_else(|| RequestError::timed_out("this replica has not written the segment yet"))?;
    if chunks.get_ordinals().is_empty() {
        return Ok(None);
    }
    let describe = async {
        check_segment_identity(&service.segments, class, segment_id, &chunks).await?;
        service.segments.describe_segment(class, segment_id, chunks.get_ordinals().to_vec()).await
    };
    let result = describe.await;
    // Its last chunk can have been deleted meanwhile.
    if result.is_err() && get_live_ordinals(service, segment_id).await? == Some(Vec::new()) {
        return Ok(None);
    }
    result.map(Some).map_err(|error| service.report_segment_error(segment_id, error))
}
