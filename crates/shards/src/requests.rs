//! Passes each request to a shard's replica to the handler of its feature.

mod branch_points;
mod closure;
mod groups;
mod links;
mod logs;
mod objects;
mod producers;
mod promotions;
mod transfers;

use std::sync::Arc;

use bytes::Bytes;
use forklog_cluster::protocol::{ShardRequest, encode_error};
use forklog_cluster::{RequestError, dispatch_request};

use crate::service::ShardService;
use crate::{compaction, follower_reads, points, split, tiering, transactions, truncations};

impl ShardService {
    /// `Records` and `DirectAppend` are answered by higher layers, through the reader and the appender.
    pub async fn handle_request(self: &Arc<Self>, request: ShardRequest) -> Bytes {
        dispatch_request! {
            self, request, ShardRequest {
                AllocateProducerId => producers::allocate_producer_id,
                ListEarlierBatches => producers::list_earlier_batches,

                CoordinateTransaction => transactions::coordinate_transaction,
                CommitToParticipants => transactions::commit_commands,
                GetTransactionStatuses => transactions::read_statuses,
                GetCoordinatorState => transactions::read_state,
                ListCoordinatorStates => transactions::list_states,
                RecordForcedRecovery => transactions::record_forced_recovery,
                HasStagedOffsets => transactions::has_staged_offsets,
                DescribeTransactionBatches => transactions::describe_batches,
                DescribeProducers => transactions::describe_producers,
                GetHistoryPositions => transactions::read_positions,
                ListTransactionWrites => transactions::list_writes,

                GetGroupOffsets => groups::get_offsets,
                ListGroupOffsets => groups::list_offsets,
                RecordBranchTopicDeletion => groups::record_branch_topic_deletion,

                ListProductionOffsets => branch_points::list_production_offsets,
                GetEndOffsets => branch_points::read_end_offsets,

                GetReadIndex => follower_reads::get_read_index,
                QueryPoints => points::answer_point_query,
                CloseTopic => logs::close_topic,
                GetTopicEnd => closure::read_topic_end,
                FindTruncationEnd => truncations::find_truncation_end,
                CloseFork => closure::close_fork,
                StopForks => logs::stop_forks,
                GetStops => logs::get_stops,
                GetHoldings => logs::get_holdings,
                ListInheritedExtents => logs::list_inherited_extents,
                FindLostForks => logs::find_lost_forks,

                AbortPasses => compaction::abort_passes,

                CommitLinkEntry => links::commit_entry,
                GetCopyStates => links::read_copy_states,

                PromoteWithKeyScope => promotions::promote_partitions,
                FencePromotions => promotions::fence_promotions,

                GetShardSnapshot => transfers::read_snapshot,
                CountSegments => transfers::count_segments,
                DescribeSegment => transfers::describe_segment,
                ReadSegment => transfers::read_segment,

                IsSplitFrozen => split::is_split_frozen,
                CheckSplitSize => split::check_tail_count,
                ExportSplit => split::export_split,
                ListSegmentFiles => split::list_segment_files,
                CopyParentSegment => split::copy_parent_segment,
                ListObjectUses => tiering::list_object_uses,

                UploadChunks => tiering::upload_for_leader,
                CommitUpload => tiering::commit_upload,
                GetObjectStatus => objects::get_status,
                ListObjectProblems => objects::list_problems,
                ClaimPrefix => objects::claim_prefix,
                MoveStore => objects::move_store,
                ReadPrefixClaim => objects::read_prefix_claim,
                ReadObjectLengths => objects::read_lengths,
                ProbeStore => objects::probe_store,
                GetDeletionDelay => objects::get_deletion_delay,
                CheckLocalCopies => objects::check_local_copies,
            }
            ShardRequest::Records(_)
            | ShardRequest::DirectAppend(_)
            | ShardRequest::AppendToShard(_)
            | ShardRequest::DirectAppendWithAttempt(_) => encode_error(
                RequestError::invalid_request("the request is not for the shard service"),
            ),
        }
    }
}
