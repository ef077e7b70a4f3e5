//! Makes the survivor of a forced recovery agree with the splits in the cluster map.

use bytes::Bytes;
use forklog_cluster::{Freshness, Result, TrafficClass};
use forklog_core::shard::{ShardCommand, SplitCommand, SplitExport};
use forklog_core::{Feature, ShardId, ShardSplit, TopicId, encode};
use forklog_storage::SegmentError;

use crate::service::ShardService;

impl ShardService {
    /// Returns the entry that the recovered shard must apply before it serves, if it takes part in a
    /// split. A parent without its freeze would acknowledge appends to logs that its release deletes,
    /// and a child without its origin would coordinate no group.
    pub async fn create_split_recovery(&self, shard_id: ShardId) -> Result<Option<Bytes>> {
        let map = self.cluster.read_map(Freshness::Linearizable(TrafficClass::Production)).await?;
        if map.supports(Feature::ReopenedSplits)
            && map.topology.find_pending_parent(shard_id).is_some()
        {
            return Ok(Some(encode(&ShardCommand::Split(SplitCommand::AwaitImport))));
        }
        let pending = map.topology.pending_splits.get(&shard_id);
        // The child can have imported topics that the survivor does not know.
        let pending = pending.map(|split| ShardSplit { last_root_id: TopicId::MAX, ..*split });
        let mut splits = map.get_recorded_splits(shard_id).to_vec();
        splits.extend(pending);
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
