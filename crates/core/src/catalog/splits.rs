//! The catalog's part in the split of a shard.

use super::{Catalog, CatalogError};
use crate::membership::{Assignment, TopologyError};
use crate::placement::create_split;
use crate::{ShardId, ShardSplit};

impl Catalog {
    pub(super) fn start_split(
        &mut self,
        parent_id: ShardId,
        first_partition: u32,
    ) -> Result<(), CatalogError> {
        if self.map.topology.is_splitting(parent_id) {
            return Err(TopologyError::SplitInProgress(parent_id).into());
        }
        let table = &self.map.shard_table;
        // So a late or repeated request has no effect, also after new topics have filled the shard.
        if table.get_splits(parent_id).iter().any(|split| split.first_partition == first_partition)
        {
            return Err(TopologyError::AlreadySplit { shard_id: parent_id, first_partition }.into());
        }
        let has_partition = self.map.iter_topics().any(|topic| {
            table
                .iter_partitions(topic.placement, parent_id, first_partition..u32::MAX)
                .next()
                .is_some()
        });
        if !has_partition {
            return Err(
                TopologyError::NothingToSplit { shard_id: parent_id, first_partition }.into()
            );
        }
        let split = create_split(&self.map, parent_id, first_partition, 0.5);
        let topology = &mut self.get_map_mut().topology;
        let child_id = topology.shards.len() as ShardId;
        topology.shards.push(Assignment::new(topology.get_replicas(parent_id).to_vec()));
        topology.pending_splits.insert(parent_id, ShardSplit { child_id, ..split });
        Ok(())
    }

    /// Has no effect if either shard has taken part in a later split.
    pub(super) fn reopen_split(&mut self, parent_id: ShardId, child_id: ShardId) {
        let (table, topology) = (&self.map.shard_table, &self.map.topology);
        if table.get_splits(parent_id).last().is_some_and(|split| split.child_id == child_id)
            && table.count_splits(child_id) == 0
            && !topology.is_splitting(parent_id)
            && !topology.is_splitting(child_id)
        {
            let map = self.get_map_mut();
            let split = map.shard_table.remove_last_split(parent_id);
            let pending = ShardSplit { first_object_epoch: 0, term_offset: 0, ..split };
            map.topology.pending_splits.insert(parent_id, pending);
            self.release_index = self.counters.index;
        }
    }

    pub(super) fn finish_split(&mut self, parent_id: ShardId, split: ShardSplit) {
        if self.map.topology.find_pending_parent(split.child_id) == Some(parent_id) {
            let map = self.get_map_mut();
            map.topology.pending_splits.remove(&parent_id);
            map.shard_table.add_split(parent_id, split);
            // The pin table lists its pins by shard.
            self.release_index = self.counters.index;
        }
    }
}
