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
