//! The catalog's commands that follow from changes of membership.

use std::sync::Arc;

use super::{Catalog, CatalogError, ClusterMap, Key};
use crate::membership::TopologyCommand;

/// Far more than the entries by which one replica can lag, each of which takes one ID at most.
const SKIPPED_ENTRY_COUNT: u64 = 1 << 28;

impl Catalog {
    pub(super) fn change_topology(&mut self, command: TopologyCommand) -> Result<(), CatalogError> {
        let is_outdated = matches!(&command,
            TopologyCommand::ApplyPlan { map_version, .. } if *map_version != self.map.version);
        if is_outdated || self.map.topology.shards.is_empty() {
            return Err(CatalogError::Conflict);
        }
        let mut topology = self.map.topology.clone();
        topology.apply(command)?;
        if topology != self.map.topology {
            self.get_map_mut().topology = topology;
        }
        Ok(())
    }

    /// Moves the index and the IDs past all that lost entries can have used. Topics and the
    /// topology come back from `map`. Forks that were created in lost entries count as dropped.
    pub(super) fn skip_lost_entries(&mut self, seen_index: u64, map: Arc<ClusterMap>) {
        let skipped_count = seen_index.saturating_sub(self.counters.index) + SKIPPED_ENTRY_COUNT;
        self.counters.skipped_entry_count += skipped_count;
        self.counters.index += skipped_count;
        self.counters.last_id += skipped_count;
        self.invalidations.clear();
        self.invalidation_floor_index = self.counters.index;
        self.release_index = self.counters.index;
        if map.version <= self.map.version {
            return;
        }
        let mut previous_starts = std::mem::take(&mut self.start_offsets);
        self.dirty_keys.extend(previous_starts.keys().copied().map(Key::StartOffsets));
        for topic in map.iter_topics().chain(&map.deleted_topics) {
            let mut starts = previous_starts.remove(&topic.placement.root_id).unwrap_or_default();
            starts.resize(topic.placement.partition_count as usize, 0);
            self.start_offsets.insert(topic.placement.root_id, starts);
            self.dirty_keys.insert(Key::StartOffsets(topic.placement.root_id));
        }
        // A lost entry can have dropped a fork whose name a topic took next.
        let shadowed = map.iter_topics().filter_map(|topic| self.fork_ids.get(&topic.name));
        for fork_id in shadowed.copied().collect::<Vec<_>>() {
            self.drop_fork(fork_id);
        }
        self.map = map;
        self.get_map_mut();
    }
}
