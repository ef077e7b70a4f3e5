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

    /// It reopens the later splits of both shards too, and those wait for it.
    pub(super) fn reopen_split(&mut self, parent_id: ShardId, child_id: ShardId) {
        let child_ids = self.map.shard_table.list_dependent_children(parent_id, child_id);
        for child_id in child_ids.into_iter().rev() {
            let map = self.get_map_mut();
            let (parent_id, _) = map.shard_table.find_origin(child_id).expect("the table lists it");
            for shard_id in [parent_id, child_id] {
                if let Some(later) = map.topology.pending_splits.remove(&shard_id) {
                    map.topology.queued_splits.entry(shard_id).or_default().insert(0, later);
                }
            }
            let split = map.shard_table.remove_last_split(parent_id);
            let pending = ShardSplit { first_object_epoch: 0, term_offset: 0, ..split };
            map.topology.pending_splits.insert(parent_id, pending);
            self.release_index = self.counters.index;
        }
    }

    pub(super) fn finish_split(&mut self, parent_id: ShardId, split: ShardSplit) {
        let pending = self.map.topology.pending_splits.get(&parent_id);
        if pending.is_some_and(|pending| pending.child_id == split.child_id) {
            let map = self.get_map_mut();
            map.topology.pending_splits.remove(&parent_id);
            map.shard_table.add_split(parent_id, split);
            for shard_id in [parent_id, split.child_id] {
                if let Some(queued) = map.topology.queued_splits.get_mut(&shard_id) {
                    map.topology.pending_splits.insert(shard_id, queued.remove(0));
                }
            }
            map.topology.queued_splits.retain(|_, queued| !queued.is_empty());
            // The pin table lists its pins by shard.
            self.release_index = self.counters.index;
        }
    }
}
