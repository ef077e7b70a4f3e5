//! Makes the survivor of a forced recovery agree with the splits in the cluster map.

use std::collections::BTreeSet;

use bytes::Bytes;
use forklog_cluster::protocol::{GetStartOffsets, ListSegmentFiles};
use forklog_cluster::{Freshness, Result, TrafficClass};
use forklog_core::shard::{LiveChunks, ShardCommand, SplitCommand, SplitExport};
use forklog_core::{Feature, LogId, ShardId, ShardSplit, TopicId, encode};
use forklog_replication::Priority;
use forklog_storage::{SegmentError, SegmentId, TransferClass};

use crate::machine::ShardMachine;
use crate::segment_identity::check_segment_identity;
use crate::service::ShardService;

impl ShardService {
    /// The seal indexes of the segments that the live replicas of `child_id` have.
    async fn list_copied_indexes(&self, child_id: ShardId) -> Result<BTreeSet<u64>> {
        let (map, mut copied_indexes) = (self.cluster.map.load_full(), BTreeSet::new());
        for &node_id in map.topology.get_replicas(child_id) {
            if self.cluster.gossip.get_view().live_nodes.contains_key(&node_id) {
                let request = ListSegmentFiles { shard_id: child_id };
                let call = self.cluster.call(node_id, TrafficClass::Production, request);
                copied_indexes.extend(call.await?);
            }
        }
        Ok(copied_indexes)
    }

    /// Whether the first chunk of `log_id` after `offset` that no object holds is neither on this node
    /// nor in a segment of `copied_indexes`.
    async fn is_chunk_freed(
        &self,
        parent_id: ShardId,
        (log_id, offset): (LogId, i64),
        copied_indexes: &BTreeSet<u64>,
    ) -> Result<bool> {
        let find_chunk = move |machine: &mut ShardMachine| {
            machine.shard.find_segment_chunk(log_id, offset, machine.durable_index)
        };
        let chunk = self.access_shard(Priority::Low, parent_id, find_chunk).await?;
        let Some(chunk) = chunk else { return Ok(false) };
        let mut chunks = LiveChunks::default();
        chunks.add_chunk(&chunk);
        let id = SegmentId { shard_id: parent_id, seal_index: chunk.seal_index };
        match check_segment_identity(&self.segments, TransferClass::Urgent, id, &chunks).await {
            Err(SegmentError::Missing | SegmentError::Corrupt(_)) => {
                Ok(!copied_indexes.contains(&chunk.seal_index))
            }
            result => Ok(result.map(|()| false)?),
        }
    }

    /// The owners of the stored `logs` whose chunk at the given offset this node has freed, and of which
    /// no unfinished split of `parent_id` has a copy.
    pub(crate) async fn list_freed_owners(
        &self,
        parent_id: ShardId,
        logs: Vec<(LogId, i64)>,
    ) -> Result<Vec<TopicId>> {
        let (map, mut copied_indexes) = (self.cluster.map.load_full(), BTreeSet::new());
        let splits = Vec::from_iter(map.topology.iter_unfinished_splits());
        for (_, child_id) in splits.into_iter().filter(|&(id, _)| id == parent_id) {
            copied_indexes.extend(self.list_copied_indexes(child_id).await?);
        }
        let mut owner_ids = Vec::new();
        for log in logs {
            if self.is_chunk_freed(parent_id, log, &copied_indexes).await? {
                owner_ids.push(log.0.owner_id);
            }
        }
        Ok(owner_ids)
    }

    /// Whether this node has freed the first retained chunk of a partition that `parent_id` has passed to
    /// `child_id`, and no replica of that has a copy, so that the split could not finish again. A full
    /// node frees what its leader has released, while its own replica still lists it.
    pub async fn has_freed_moved_records(
        &self,
        parent_id: ShardId,
        child_id: ShardId,
    ) -> Result<bool> {
        let map = self.cluster.map.load_full();
        let Some((_, &split)) = map.shard_table.find_origin(child_id) else { return Ok(false) };
        let copied_indexes = self.list_copied_indexes(child_id).await?;
        let is_freed =
            |log_id, offset| self.is_chunk_freed(parent_id, (log_id, offset), &copied_indexes);
        for placement in Vec::from_iter(map.iter_topics().map(|topic| topic.placement)) {
            let topic_id = placement.root_id;
            for partition in split.first_partition..placement.partition_count {
                let log_id = LogId { owner_id: topic_id, partition };
                if !split.has_partition(topic_id, partition) || !is_freed(log_id, 0).await? {
                    continue;
                }
                // The collector deletes the chunks below the start, and the split then omits them.
                let request = GetStartOffsets { topic_id };
                let starts =
                    self.cluster.call_controller(TrafficClass::Production, request).await?;
                if is_freed(log_id, starts.get(partition as usize).copied().unwrap_or(0)).await? {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Returns the entry that the recovered shard must apply before it serves. A parent without its
    /// freeze would acknowledge appends to logs that its release deletes, a child without its origin
    /// would coordinate no group, and a coordinator could commit a transaction whose start is lost.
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
        let has_guards = map.supports(Feature::TransactionGuards);
        let is_required = has_guards || origin.is_some() || !splits.is_empty();
        let command = SplitCommand::Recover { origin, splits, has_guards };
        Ok(is_required.then(|| encode(&ShardCommand::Split(command))))
    }
}
