//! A split is *announced* if a node's map has it both in the shard table and as pending: its child has
//! the import, and the catalog has not recorded that yet. Clients then use the child, and all that
//! deletes data waits for the catalog. The catalog's own map has no such split.

use super::ClusterMap;
use crate::{ShardId, ShardSplit};

impl ClusterMap {
    /// Whether `shard_id` is the child of a pending split that is not announced.
    pub fn is_unannounced_child(&self, shard_id: ShardId) -> bool {
        self.topology.find_pending_parent(shard_id).is_some()
            && self.shard_table.find_origin(shard_id).is_none()
    }

    /// The splits of `parent_id` that the catalog has recorded, oldest first.
    pub fn get_recorded_splits(&self, parent_id: ShardId) -> &[ShardSplit] {
        let splits = self.shard_table.get_splits(parent_id);
        &splits[..splits.len() - usize::from(self.find_announced_split(parent_id).is_some())]
    }

    fn find_announced_split(&self, parent_id: ShardId) -> Option<ShardSplit> {
        let pending = self.topology.pending_splits.get(&parent_id)?;
        Some(*self.shard_table.find_origin(pending.child_id)?.1)
    }

    /// Yields each with its parent.
    pub fn iter_announced_splits(&self) -> impl Iterator<Item = (ShardId, ShardSplit)> {
        let parent_ids = self.topology.pending_splits.keys();
        parent_ids.filter_map(|&id| Some((id, self.find_announced_split(id)?)))
    }

    /// Returns this map with `split` announced, unless it is not pending, or is announced with at least
    /// its `term_offset`.
    pub fn with_announced_split(&self, parent_id: ShardId, split: ShardSplit) -> Option<Self> {
        let announced = self.find_announced_split(parent_id);
        let pending = self.topology.pending_splits.get(&parent_id);
        if pending.is_none_or(|pending| pending.child_id != split.child_id)
            || announced.is_some_and(|announced| announced.term_offset >= split.term_offset)
        {
            return None;
        }
        let mut map = self.clone();
        if announced.is_some() {
            map.shard_table.remove_last_split(parent_id);
        }
        map.shard_table.add_split(parent_id, split);
        Some(map)
    }

    /// Returns the catalog's map of this version.
    pub fn without_announced_splits(&self) -> Self {
        let mut map = self.clone();
        for (parent_id, _) in self.iter_announced_splits() {
            map.shard_table.remove_last_split(parent_id);
        }
        map
    }
}
