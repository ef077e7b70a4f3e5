//! Makes the survivor of a forced recovery agree with the splits in the cluster map.

use std::collections::BTreeMap;

use bytes::Bytes;
use forklog_cluster::protocol::GetStartOffsets;
use forklog_cluster::{Freshness, Result, TrafficClass};
use forklog_core::shard::{Chunk, LiveChunks, ShardCommand, SplitCommand, SplitExport};
use forklog_core::{Feature, ShardId, ShardSplit, TopicId, encode};
use forklog_replication::Priority;
use forklog_storage::{SegmentError, SegmentId, TransferClass};

use crate::machine::ShardMachine;
use crate::segment_identity::check_segment_identity;
use crate::service::ShardService;

impl ShardService {
    /// Whether this node has freed all sealed records that `parent_id` has passed to `child_id`, and has
    /// no copy of some that a topic retains. A full node frees them while its replica still lists them.
    pub async fn has_freed_moved_records(
        &self,
        parent_id: ShardId,
        child_id: ShardId,
    ) -> Result<bool> {
        let map = self.cluster.map.load_full();
        let Some((_, &split)) = map.shard_table.find_origin(child_id) else { return Ok(false) };
        let list_chunks = move |machine: &mut ShardMachine| {
            machine.shard.list_outer_moved_chunks(&split, machine.durable_index)
        };
        let has_chunk = async |shard_id, chunk: Chunk| {
            let (id, mut chunks) =
                (SegmentId { shard_id, seal_index: chunk.seal_index }, LiveChunks::default());
            chunks.add_chunk(&chunk);
            match check_segment_identity(&self.segments, TransferClass::Urgent, id, &chunks).await {
                Err(SegmentError::Missing | SegmentError::Corrupt(_)) => Ok(false),
                result => result.map(|()| true),
            }
        };
        let mut freed_ends = BTreeMap::new();
        for (log_id, chunk) in self.access_shard(Priority::Low, parent_id, list_chunks).await? {
            if has_chunk(parent_id, chunk).await? {
                return Ok(false);
            }
            if !has_chunk(child_id, chunk).await? {
                freed_ends.insert(log_id, chunk.end_offset);
            }
        }
        // The collector deletes the others from the parent's state, and the split then omits them.
        freed_ends.retain(|log_id, _| map.get_topic_by_id(log_id.owner_id).is_some());
        for (log_id, end_offset) in freed_ends {
            let request = GetStartOffsets { topic_id: log_id.owner_id };
            let starts = self.cluster.call_controller(TrafficClass::Production, request).await?;
            if starts.get(log_id.partition as usize).is_some_and(|start| *start < end_offset) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns the entry that the recovered shard must apply before it serves, if it takes part in a
    /// split. A parent without its freeze would acknowledge appends to logs that its release deletes,
    /// and a child without its origin would coordinate no group.
    pub async fn create_split_recovery(&self, shard_id: ShardId) -> Result<Option<Bytes>> {
        let map = self.cluster.read_map(Freshness::Linearizable(TrafficClass::Production)).await?;
        let queued = map.topology.queued_splits.get(&shard_id).into_iter().flatten();
        let unfinished = map.topology.pending_splits.get(&shard_id).into_iter().chain(queued);
        // A child can have imported topics that the survivor does not know. Only a reopened split has
        // its bound in the map.
        let add_bound = |split: &ShardSplit| match split.last_root_id {
            0 => ShardSplit { last_root_id: TopicId::MAX, ..*split },
            _ => *split,
        };
        let mut splits = map.get_recorded_splits(shard_id).to_vec();
        splits.extend(unfinished.map(add_bound));
        if map.supports(Feature::ReopenedSplits)
            && map.topology.find_pending_parent(shard_id).is_some()
        {
            return Ok(Some(encode(&ShardCommand::Split(SplitCommand::AwaitImport { splits }))));
        }
        let mut origin = None;
        if let Some((_, split)) = map.shard_table.find_origin(shard_id) {
            // The copies of the parent's segments then count as garbage.
            let stored = self.segments.list_segments(shard_id).await.map_err(SegmentError::Io)?;
            origin =
                Some(SplitExport::create_empty_state(*split, stored.into_iter().fold(0, u64::max)));
        }
        let is_required = origin.is_some() || !splits.is_empty();
        Ok(is_required
            .then(|| encode(&ShardCommand::Split(SplitCommand::Recover { origin, splits }))))
    }
}
