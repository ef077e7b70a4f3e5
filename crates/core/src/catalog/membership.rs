//! The catalog's commands that follow from changes of membership.

use std::sync::Arc;

use forklog_api::{AuditEvent, NodeRole, Secret};

use super::restore::ABANDONED_ID_COUNT;
use super::{Branch, BranchEntry, Catalog, CatalogError, ClusterMap, Key};
use crate::Feature;
use crate::membership::{TERM_AND_VERSION_STEP, TopologyCommand, TopologyError};
use crate::replay::{ReplayCommand, ReplaySet};

/// Far more than the entries by which one replica can lag, each of which takes one ID at most.
const SKIPPED_ENTRY_COUNT: u64 = 1 << 28;
const MAX_LINEAGE_LENGTH: usize = 1024;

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
            TopologyCommand::StartSplit { parent_id, first_partition } => {
                return self.start_split(parent_id, first_partition);
            }
            TopologyCommand::FinishSplit { parent_id, split } => {
                self.finish_split(parent_id, split)
            }
            TopologyCommand::ReopenSplit { parent_id, child_id } => {
                self.reopen_split(parent_id, child_id)
            }
            TopologyCommand::RecordLeader { boot_id } => {
                let previous_version = self.map.version;
                let lineage = &mut self.get_map_mut().lineage;
                lineage.push((previous_version, boot_id));
                lineage.drain(..lineage.len().saturating_sub(MAX_LINEAGE_LENGTH));
            }
            TopologyCommand::SetSlowNodes(ref nodes) => {
                self.get_map_mut().slow_nodes = nodes.clone()
            }
            TopologyCommand::RecordRestore {
                cluster_uid,
                predecessor_uids,
                time_ms,
                revokes_credentials,
            } => {
                self.record_restore(cluster_uid, predecessor_uids, revokes_credentials, time_ms);
                return Ok(());
            }
            TopologyCommand::SkipAbandonedIds { term, random_value }
                if term >= self.id_skip_term + TERM_AND_VERSION_STEP =>
            {
                self.id_skip_term = term;
                self.dirty_keys.insert(Key::IdSkipTerm);
                self.skip_abandoned_ids(random_value);
            }
            // The margin covers the lost forks of which no shard has a log.
            TopologyCommand::SkipUsedIds { last_id } if last_id > self.counters.last_id => {
                self.counters.last_id = last_id + ABANDONED_ID_COUNT;
                self.record_skipped_ids();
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
        if !self.map.supports(Feature::ReplayNodes) {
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

    /// Lost entries can have withdrawn any share and dropped any branch. Only the catalog recorded
    /// that, so none of them may give access any longer.
    pub(super) fn recover_controller(
        &mut self,
        seen_index: u64,
        map: Arc<ClusterMap>,
        time_ms: i64,
    ) {
        self.skip_lost_entries(seen_index, map);
        self.record_skipped_ids();
        // A reader of the audit log can be past the survivor's last event.
        self.counters.audit_sequence += SKIPPED_ENTRY_COUNT;
        self.revoke_shares_and_branches("the controller's recovery", time_ms);
    }

    /// A consumer can have a position in a lost topic whose name a new one takes.
    fn record_skipped_ids(&mut self) {
        if self.map.supports(Feature::TruncationEpochs) {
            self.get_map_mut().last_skipped_id = self.counters.last_id;
        }
    }

    /// `cause` is the subject of the audit events' details.
    pub(super) fn revoke_shares_and_branches(&mut self, cause: &str, time_ms: i64) {
        let create_event = |action: &str, resource, detail| AuditEvent {
            time_ms,
            action: action.into(),
            resource,
            detail,
            ..AuditEvent::default()
        };
        let forks = self.forks.values().map(|entry| &entry.descriptor);
        for fork in Vec::from_iter(forks.filter(|fork| !fork.shared_with.is_empty()).cloned()) {
            let names = Vec::from_iter(fork.shared_with.iter().map(|user| user.name.clone()));
            self.share_fork(fork.id, &[], &names).expect("the fork exists");
            let detail = format!("{cause} withdrew it from {}", names.join(","));
            self.append_audit_event(create_event("fork.revoke", fork.name.clone(), detail));
        }
        let mut branch_names = Vec::new();
        for BranchEntry { branch, .. } in self.branches.values_mut() {
            if !branch.password_hash.0.is_empty() {
                // No password matches an empty hash.
                *branch =
                    Arc::new(Branch { password_hash: Secret::default(), ..Branch::clone(branch) });
                self.dirty_keys.insert(Key::Branch(branch.id));
                branch_names.push(branch.name.clone());
            }
        }
        for name in branch_names {
            let detail = format!("{cause} revoked its credential");
            self.append_audit_event(create_event("branch.revoke", name, detail));
        }
    }

    /// Moves the index and the IDs past all that lost entries can have used. Topics and the
    /// topology come back from `map`. Forks that were created in lost entries count as dropped.
    pub(super) fn skip_lost_entries(&mut self, seen_index: u64, map: Arc<ClusterMap>) {
        let skipped_count = seen_index.saturating_sub(self.counters.index) + SKIPPED_ENTRY_COUNT;
        self.counters.skipped_entry_count += skipped_count;
        self.counters.index += skipped_count;
        self.counters.last_id = self.counters.last_id.max(map.last_skipped_id) + skipped_count;
        // A lost entry can itself have skipped IDs, and a fork's ID must exceed its ancestors'.
        if map.supports(Feature::MapLineage) {
            for topic in map.iter_topics().chain(&map.deleted_topics) {
                let min_id = topic.placement.root_id + ABANDONED_ID_COUNT;
                self.counters.last_id = self.counters.last_id.max(min_id);
            }
        }
        self.min_change_index = self.counters.index;
        self.release_index = self.counters.index;
        if map.version <= self.map.version {
            return;
        }
        let mut previous_starts = std::mem::take(&mut self.start_offsets);
        self.dirty_keys.extend(previous_starts.keys().copied().map(Key::StartOffsets));
        for topic in map.iter_topics().chain(&map.deleted_topics) {
            let mut starts = previous_starts.remove(&topic.placement.root_id).unwrap_or_default();
            starts.resize(topic.placement.partition_count as usize, topic.first_offset);
            self.start_offsets.insert(topic.placement.root_id, starts);
            self.dirty_keys.insert(Key::StartOffsets(topic.placement.root_id));
        }
        // A lost entry can have dropped a fork whose name a topic took next.
        let shadowed = map.iter_topics().filter_map(|topic| self.fork_ids.get(&topic.name));
        for fork_id in shadowed.copied().collect::<Vec<_>>() {
            self.drop_fork(fork_id);
        }
        // `map` is a node's. `FinishSplit` would add an announced split a second time.
        self.map = Arc::new(map.without_announced_splits());
        self.convert_tombstones();
        self.get_map_mut();
        self.recount_quota_usages();
    }
}
