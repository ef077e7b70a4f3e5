//! The catalog's commands that follow from changes of membership.

use std::collections::BTreeMap;
use std::sync::Arc;

use forklog_api::{NodeRole, REPLAY_PROTOCOL_VERSION};

use super::{Catalog, CatalogError, ClusterMap, ForkEntry, Key};
use crate::membership::{TopologyCommand, TopologyError};
use crate::replay::{ReplayCommand, ReplaySet};
use crate::{LogId, ShardId};

/// Far more than the entries by which one replica can lag, each of which takes one ID at most.
const SKIPPED_ENTRY_COUNT: u64 = 1 << 28;

impl Catalog {
    pub(super) fn change_topology(&mut self, command: TopologyCommand) -> Result<(), CatalogError> {
        let is_outdated = matches!(&command,
            TopologyCommand::ApplyPlan { map_version, .. } if *map_version != self.map.version);
        if is_outdated || self.map.topology.shards.is_empty() {
            return Err(CatalogError::Conflict);
        }
        match command {
            TopologyCommand::RegisterNode { node_id, .. } => {
                self.map.check_node_role(node_id, NodeRole::Storage)?
            }
            TopologyCommand::SetNodeState { node_id, state }
                if self.map.replay.nodes.contains_key(&node_id) =>
            {
                return self.change_replay_set(|set| set.set_node_state(node_id, state));
            }
            _ => {}
        }
        let mut topology = self.map.topology.clone();
        topology.apply(command)?;
        if topology != self.map.topology {
            self.get_map_mut().topology = topology;
        }
        Ok(())
    }

    pub(super) fn apply_replay_command(
        &mut self,
        command: ReplayCommand,
    ) -> Result<(), CatalogError> {
        if self.map.protocol_version < REPLAY_PROTOCOL_VERSION {
            return Err(CatalogError::Conflict);
        }
        if let ReplayCommand::RegisterNode { node_id, .. } = command {
            self.map.check_node_role(node_id, NodeRole::Replay)?;
        }
        self.change_replay_set(|set| set.apply(command))
    }

    fn change_replay_set(
        &mut self,
        change: impl FnOnce(&mut ReplaySet) -> Result<(), TopologyError>,
    ) -> Result<(), CatalogError> {
        let mut set = self.map.replay.clone();
        change(&mut set)?;
        if set != self.map.replay {
            self.get_map_mut().replay = set;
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
        self.min_change_index = self.counters.index;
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

    /// New records will take the offsets from `end_offsets` on. So retention must not count those as
    /// passed, and no fork may show them as its prefix. Returns the number of dropped forks.
    pub(super) fn rewind_shard(
        &mut self,
        shard_id: ShardId,
        end_offsets: &BTreeMap<LogId, i64>,
    ) -> u64 {
        let get_end = |owner_id, partition| {
            end_offsets.get(&LogId { owner_id, partition }).copied().unwrap_or(0)
        };
        for topic in self.map.iter_topics() {
            let root_id = topic.placement.root_id;
            let starts = self.start_offsets.get_mut(&root_id).into_iter().flatten();
            for (partition, start) in (0..).zip(starts) {
                if topic.placement.get_shard_id(partition) == shard_id {
                    *start = get_end(root_id, partition).min(*start);
                }
            }
            self.dirty_keys.insert(Key::StartOffsets(root_id));
        }
        let has_lost_records = |ForkEntry { descriptor: fork, .. }: &&ForkEntry| {
            let mut has_lost_records = false;
            fork.prefixes.visit_extents(fork.placement.root_id, |partition, extent| {
                let is_followed = extent.offsets.end == i64::MAX && fork.prefixes.is_continuous();
                has_lost_records |= fork.placement.get_shard_id(partition) == shard_id
                    && !is_followed
                    && extent.offsets.end > get_end(extent.owner_id, partition);
            });
            has_lost_records
        };
        let forks = self.forks.values().filter(has_lost_records);
        let fork_ids: Vec<_> = forks.map(|fork| fork.descriptor.id).collect();
        fork_ids.iter().for_each(|&fork_id| drop(self.drop_fork(fork_id)));
        self.release_index = self.counters.index;
        self.rewind_index = self.counters.index;
        fork_ids.len() as u64
    }

    /// A pin table from before this index can have start offsets that would trim new records.
    pub fn get_rewind_index(&self) -> u64 {
        self.rewind_index
    }
}
