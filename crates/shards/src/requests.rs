//! Requests from other nodes to a shard's replica.

use std::sync::atomic::Ordering;

use bytes::Bytes;
use forklog_cluster::protocol::{
    AllocateProducerId, CheckLocalCopies, CloseTopic, CountSegments, DescribeSegment,
    FencePromotions, FindLostForks, GetGroupOffsets, GetHoldings, GetShardSnapshot, GetStops,
    ListEarlierBatches, ListGroupOffsets, ListInheritedExtents, ProbeDeletion, Promote,
    PromoteWithKeyScope, RELEASE_0_3_VERSION, ReadObjectLengths, ReadSegment, ShardRequest,
    StopForks, encode_error, respond, respond_now,
};
use forklog_cluster::{RequestError, Result, convert_batch_error};
use forklog_core::shard::{EarlierBatch, ShardCommand, ShardOutput, tag_producer_id};
use forklog_kafka::records::BatchHeader;
use forklog_replication::Priority;
use forklog_storage::{MAX_TRANSFER_LENGTH, SegmentId, SegmentManifest, TransferClass};

use crate::fork_stops::{get_stops, stop_forks};
use crate::group_offsets::{list_committed_offsets, read_group_offsets};
use crate::holdings::get_holdings;
use crate::machine::ShardMachine;
use crate::moves::Direction;
use crate::points::answer_point_query;
use crate::promotion::{answer_promotion_query, fence_promotions};
use crate::reclamation::{get_live_chunks, get_live_ordinals, list_live_segments};
use crate::segment_identity::check_segment_identity;
use crate::service::ShardService;
use crate::tiering::{
    commit_upload, get_object_status, list_object_problems, request_move_check, upload_for_leader,
};

impl ShardService {
    /// `Records` and `DirectAppend` are answered by higher layers, through the reader and the appender.
    pub async fn handle_request(&self, request: ShardRequest) -> Bytes {
        match request {
            ShardRequest::QueryPoints(request) => {
                respond(request, |query| answer_point_query(self, query)).await
            }
            ShardRequest::AllocateProducerId(request) => {
                respond(request, |request| allocate_producer_id(self, request)).await
            }
            ShardRequest::ReadSegment(request) => {
                respond(request, |request| read_segment(self, request)).await
            }
            ShardRequest::Promote(request) => {
                respond(request, |Promote { query }| answer_promotion_query(self, query)).await
            }
            ShardRequest::PromoteWithKeyScope(request) => {
                respond(request, |PromoteWithKeyScope { mut query, fencing, key_scope }| {
                    (query.fencing, query.key_scope) = (fencing, Some(key_scope));
                    answer_promotion_query(self, query)
                })
                .await
            }
            ShardRequest::FencePromotions(request) => {
                respond(request, |FencePromotions { shard_id, catalog_index, fork_log_ids }| {
                    fence_promotions(self, shard_id, catalog_index, fork_log_ids)
                })
                .await
            }
            ShardRequest::ListEarlierBatches(request) => {
                respond(request, |request| list_earlier_batches(self, request)).await
            }
            ShardRequest::CloseTopic(request) => {
                respond(request, |CloseTopic { shard_id, topic_id }| async move {
                    let command = ShardCommand::CloseTopic { topic_id };
                    self.commit_to_shard(Priority::High, shard_id, &command).await.map(drop)
                })
                .await
            }
            ShardRequest::GetGroupOffsets(request) => {
                respond(request, |GetGroupOffsets { shard_id, key }| {
                    read_group_offsets(self, shard_id, key)
                })
                .await
            }
            ShardRequest::ListGroupOffsets(request) => {
                respond(request, |ListGroupOffsets { shard_id, namespace, topic_ids, patterns }| {
                    list_committed_offsets(self, shard_id, namespace, topic_ids, patterns)
                })
                .await
            }
            ShardRequest::StopForks(request) => {
                respond(request, |StopForks { shard_id, topic_id, stop_ids }| {
                    stop_forks(self, shard_id, topic_id, stop_ids)
                })
                .await
            }
            ShardRequest::GetStops(request) => {
                respond(request, |GetStops { shard_id }| get_stops(self, shard_id)).await
            }
            ShardRequest::GetHoldings(request) => {
                respond(request, |GetHoldings { shard_id, fork_id }| {
                    get_holdings(self, shard_id, fork_id)
                })
                .await
            }
            ShardRequest::ListInheritedExtents(request) => {
                respond(request, |ListInheritedExtents { shard_id, sources }| async move {
                    let read =
                        self.host.read_confirmed(Priority::Low, shard_id, move |machine, _| {
                            let list_extents =
                                |source| machine.shard.list_inherited_extents(source);
                            sources.iter().map(list_extents).collect()
                        });
                    Ok(read.await?)
                })
                .await
            }
            ShardRequest::FindLostForks(request) => {
                respond(request, |FindLostForks { shard_id, mut sources }| async move {
                    let read = self.host.read_forced_state(shard_id, move |machine| {
                        sources.retain(|source| machine.shard.lacks_inherited_records(source));
                        sources.iter().map(|source| source.log_id.owner_id).collect()
                    });
                    Ok(read.await?)
                })
                .await
            }
            ShardRequest::GetShardSnapshot(request) => {
                respond(request, |GetShardSnapshot { shard_id }| async move {
                    let snapshot = self.host.read_snapshot(shard_id).await;
                    snapshot.ok_or_else(|| RequestError::timed_out("no checkpoint is readable"))
                })
                .await
            }
            ShardRequest::CountSegments(request) => {
                respond(request, |CountSegments { shard_id, first_index }| async move {
                    Ok(list_live_segments(self, shard_id, first_index).await?.len())
                })
                .await
            }
            ShardRequest::DescribeSegment(request) => {
                respond(request, |DescribeSegment { segment_id, class }| {
                    describe_segment(self, class, segment_id)
                })
                .await
            }
            ShardRequest::GetObjectStatus(request) => {
                respond_now(request, |_| Ok(get_object_status(self.tiering.as_deref())))
            }
            ShardRequest::ClaimPrefix(request) => {
                respond(request, |_| async {
                    let tiering = self.tiering.as_ref().ok_or_else(|| {
                        RequestError::invalid_request("the cluster has no object store")
                    })?;
                    tiering.objects.ownership.claim_prefix(tiering.get_incarnation()).await
                })
                .await
            }
            ShardRequest::UploadChunks(request) => {
                respond(request, |request| upload_for_leader(self, request)).await
            }
            ShardRequest::CommitUpload(request) => {
                respond(request, |request| commit_upload(self, request)).await
            }
            ShardRequest::ReadPrefixClaim(request) => {
                respond(request, |_| async {
                    self.get_tiering()?.objects.ownership.read_claim().await
                })
                .await
            }
            ShardRequest::ReadObjectLengths(request) => {
                respond(request, |ReadObjectLengths { shard_id, object_ids }| async move {
                    self.get_tiering()?.read_object_lengths(shard_id, object_ids).await
                })
                .await
            }
            ShardRequest::ProbeDeletion(request) => {
                respond(request, |ProbeDeletion { shard_id }| async move {
                    self.get_tiering()?.probe_deletion(shard_id).await
                })
                .await
            }
            ShardRequest::GetDeletionDelay(request) => {
                respond_now(request, |_| Ok(self.cluster.config.object_deletion_delay_ms))
            }
            ShardRequest::CheckLocalCopies(request) => {
                respond(request, |CheckLocalCopies { shard_id }| request_move_check(self, shard_id))
                    .await
            }
            ShardRequest::ListObjectProblems(request) => {
                respond_now(request, |_| Ok(list_object_problems(self)))
            }
            ShardRequest::Records(_)
            | ShardRequest::DirectAppend(_)
            | ShardRequest::DirectAppendWithAttempt(_) => encode_error(
                RequestError::invalid_request("the request is not for the shard service"),
            ),
        }
    }
}

async fn allocate_producer_id(
    service: &ShardService,
    AllocateProducerId { shard_id, class }: AllocateProducerId,
) -> Result<i64> {
    let command = ShardCommand::AllocateProducerId {
        time_ms: service.cluster.gossip.get_view().clock.get_time_ms(),
    };
    match service.commit_to_shard(class.get_priority(), shard_id, &command).await? {
        ShardOutput::ProducerId(plain_id) => {
            let map = service.cluster.map.load();
            // Earlier releases read the allocation time only from a plain ID.
            let can_tag = map.protocol_version >= RELEASE_0_3_VERSION && map.cluster_uid != 0;
            Ok(if can_tag { tag_producer_id(plain_id, map.cluster_uid) } else { plain_id })
        }
        output => unreachable!("an allocation returned {output:?}"),
    }
}

async fn list_earlier_batches(
    service: &ShardService,
    ListEarlierBatches { shard_id, class, log_id, header, session_id }: ListEarlierBatches,
) -> Result<Vec<EarlierBatch>> {
    let header = BatchHeader::parse(&header).map_err(convert_batch_error)?;
    let list_batches = move |machine: &mut ShardMachine| {
        machine.shard.list_earlier_epoch_batches(log_id, &header, session_id)
    };
    service.access_shard(class.get_priority(), shard_id, list_batches).await
}

async fn read_segment(service: &ShardService, request: ReadSegment) -> Result<Bytes> {
    let ReadSegment { segment_id, position, length, paced_length, class } = request;
    let moves = &service.files.moves;
    moves.admit_transfer(Direction::Outbound, paced_length.min(MAX_TRANSFER_LENGTH)).await;
    if class == TransferClass::Repair {
        let rate_limit = service.host.get_statistics().copy_rate_limit.load(Ordering::Relaxed);
        moves.yield_to_congestion(length.min(MAX_TRANSFER_LENGTH), rate_limit).await;
    }
    let result = service.segments.read_segment_range(class, segment_id, position, length).await;
    result.map_err(|error| service.report_segment_error(segment_id, error))
}

async fn describe_segment(
    service: &ShardService,
    class: TransferClass,
    segment_id: SegmentId,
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
