//! Requests from other nodes to a shard's replica.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use forklog_core::shard::{ShardCommand, ShardOutput};
use forklog_core::{ShardId, TopicId, encode};
use forklog_replication::Priority;
use forklog_storage::{MAX_TRANSFER_LENGTH, SegmentId, SegmentManifest, TransferClass};
use serde::{Deserialize, Serialize};

use super::ShardMachine;
use super::moves::Direction;
use crate::error::{RequestError, Result};
use crate::forks::{PointQuery, answer_point_query};
use crate::kafka::{DirectAppend, handle_direct_append};
use crate::node::{Node, TrafficClass};
use crate::promotion::{PromotionQuery, answer_promotion_query};

/// Each variant's comment names the response.
#[derive(Serialize, Deserialize)]
pub(crate) enum ShardRequest {
    /// Each partition's prefix.
    QueryPoints(PointQuery),
    /// The producer ID.
    AllocateProducerId { shard_id: ShardId, class: TrafficClass },
    /// `()`
    CloseTopic { shard_id: ShardId, topic_id: TopicId },
    /// `ShardHoldings`, without the tails of other live forks if `fork_id` is given.
    GetHoldings { shard_id: ShardId, fork_id: Option<TopicId> },
    /// The group's committed offsets.
    GetGroupOffsets { shard_id: ShardId, key: forklog_groups::GroupKey },
    /// The `GroupOffsets` of `topic_ids` in the groups of `namespace` that match `patterns`.
    ListGroupOffsets {
        shard_id: ShardId,
        namespace: String,
        topic_ids: Vec<TopicId>,
        patterns: Vec<String>,
    },
    /// The checkpoint.
    GetSnapshot { shard_id: ShardId },
    /// The [`SegmentManifest`], or `None` if all of the segment was deleted.
    DescribeSegment { segment_id: SegmentId, class: TransferClass },
    /// The bytes, of which `paced_length` count against `move_rate_mb`.
    ReadSegment {
        segment_id: SegmentId,
        position: u64,
        length: u32,
        paced_length: u32,
        class: TransferClass,
    },
    /// The number of live segments from `first_index`.
    CountSegments { shard_id: ShardId, first_index: u64 },
    /// See `RecordRequest`.
    Records(crate::records::PartitionRequest),
    /// An answer for each partition.
    Promote(PromotionQuery),
    /// The `AppendResult`.
    Append(DirectAppend),
    /// `()`. Since protocol version 4.
    StopForks { shard_id: ShardId, topic_id: TopicId, stop_ids: Vec<TopicId> },
    /// The `StopTable`. Since protocol version 4.
    GetStops { shard_id: ShardId },
}

pub(crate) async fn handle_request(node: &Arc<Node>, request: ShardRequest) -> Bytes {
    match request {
        ShardRequest::QueryPoints(query) => encode(&answer_point_query(node, query).await),
        ShardRequest::Records(request) => crate::records::handle_request(node, request).await,
        ShardRequest::Promote(query) => encode(&answer_promotion_query(node, query).await),
        ShardRequest::Append(append) => encode(&handle_direct_append(node, append).await),
        ShardRequest::AllocateProducerId { shard_id, class } => {
            let command = ShardCommand::AllocateProducerId {
                time_ms: node.gossip.get_view().clock.get_time_ms(),
            };
            encode(&node.commit_to_shard(class.get_priority(), shard_id, &command).await.map(
                |output| match output {
                    ShardOutput::ProducerId(producer_id) => producer_id,
                    output => unreachable!("an allocation returned {output:?}"),
                },
            ))
        }
        ShardRequest::CloseTopic { shard_id, topic_id } => encode(
            &node
                .commit_to_shard(Priority::High, shard_id, &ShardCommand::CloseTopic { topic_id })
                .await
                .map(drop),
        ),
        ShardRequest::GetGroupOffsets { shard_id, key } => {
            encode(&crate::lag::read_group_offsets(node, shard_id, key).await)
        }
        ShardRequest::StopForks { shard_id, topic_id, stop_ids } => {
            encode(&crate::fork_stops::stop_forks(node, shard_id, topic_id, stop_ids).await)
        }
        ShardRequest::GetStops { shard_id } => {
            encode(&crate::fork_stops::get_stops(node, shard_id).await)
        }
        ShardRequest::GetHoldings { shard_id, fork_id } => {
            encode(&super::holdings::get_holdings(node, shard_id, fork_id).await)
        }
        ShardRequest::ListGroupOffsets { shard_id, namespace, topic_ids, patterns } => encode(
            &crate::branches::list_committed_offsets(
                node, shard_id, namespace, topic_ids, patterns,
            )
            .await,
        ),
        ShardRequest::GetSnapshot { shard_id } => encode(
            &node
                .shards
                .read_snapshot(shard_id)
                .await
                .ok_or_else(|| RequestError::timed_out("no checkpoint is readable")),
        ),
        ShardRequest::CountSegments { shard_id, first_index } => {
            let count_segments =
                move |machine: &mut ShardMachine| machine.shard.iter_segments(first_index).count();
            encode(&node.access_shard(Priority::Low, shard_id, count_segments).await)
        }
        ShardRequest::DescribeSegment { segment_id, class } => {
            encode(&describe_segment(node, class, segment_id).await)
        }
        ShardRequest::ReadSegment { segment_id, position, length, paced_length, class } => {
            node.files
                .moves
                .admit_transfer(Direction::Outbound, paced_length.min(MAX_TRANSFER_LENGTH))
                .await;
            if class == TransferClass::Repair {
                let rate_limit =
                    node.shards.get_statistics().copy_rate_limit.load(Ordering::Relaxed);
                node.files
                    .moves
                    .yield_to_congestion(length.min(MAX_TRANSFER_LENGTH), rate_limit)
                    .await;
            }
            let result =
                node.segments.read_segment_range(class, segment_id, position, length).await;
            encode(&result.map_err(|error| node.report_segment_error(segment_id, error)))
        }
    }
}

async fn describe_segment(
    node: &Node,
    class: TransferClass,
    segment_id: SegmentId,
) -> Result<Option<SegmentManifest>> {
    let ordinals = super::reclamation::get_live_ordinals(node, segment_id).await?;
    let ordinals = ordinals
        .ok_or_else(|| RequestError::timed_out("this replica has not written the segment yet"))?;
    if ordinals.is_empty() {
        return Ok(None);
    }
    let result = node.segments.describe_segment(class, segment_id, ordinals).await;
    // Its last chunk can have been deleted meanwhile.
    if result.is_err()
        && super::reclamation::get_live_ordinals(node, segment_id).await? == Some(Vec::new())
    {
        return Ok(None);
    }
    result.map(Some).map_err(|error| node.report_segment_error(segment_id, error))
}
