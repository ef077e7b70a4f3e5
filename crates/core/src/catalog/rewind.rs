//! The catalog's part in a shard's forced recovery. New records will take the offsets that the
//! survivor lacks. So retention must not count those as passed, and no fork may show them as its
//! prefix.

use std::collections::BTreeMap;
use std::sync::Arc;

use forklog_api::AuditEvent;
use serde::{Deserialize, Serialize};

use super::edit_layers::has_lost_edits;
use super::{Catalog, CatalogError, CatalogResult, ForkEntry, Key};
use crate::fork::{ForkDescriptor, Prefix};
use crate::shard::LogSource;
use crate::{Feature, LogId, Placement, ShardId, TopicId};

/// The audit action of a fork that a recovery drops.
pub const RECOVERY_DROP_ACTION: &str = "fork.lose";
/// Bounds the time and the size of one page of [`Catalog::list_inexact_sources`].
const ROWS_PER_PAGE: usize = 10_000;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShardRewind {
    pub shard_id: ShardId,
    /// The version that the shard's configuration gets next. If it has that, the rewind is outdated.
    pub forced_version: u64,
    /// Of the survivor's logs, as far as it knows them to be committed.
    pub end_offsets: Vec<(LogId, i64)>,
    /// The survivor has checked the inexact sources of the forks up to this ID.
    pub last_checked_id: TopicId,
    /// The forks in which it found lost records, ascending.
    pub lost_fork_ids: Vec<TopicId>,
    /// The wall time, for the audit log.
    pub time_ms: i64,
}

type EndOffsets = BTreeMap<LogId, i64>;

fn get_end_offset(end_offsets: &EndOffsets, owner_id: TopicId, partition: u32) -> i64 {
    end_offsets.get(&LogId { owner_id, partition }).copied().unwrap_or(0)
}

/// Whether the prefix has only bounds on the offsets that it reads.
fn is_inexact(prefix: &Prefix) -> bool {
    prefix.end_timestamp.is_some() || prefix.has_merged_records()
}

/// Whether the fork point of `prefix` may lie past the end of one of its logs.
fn may_exceed_ends(prefix: &Prefix, root_id: TopicId, get_end: impl Fn(TopicId) -> i64) -> bool {
    // A continuous fork needs its parent's end at its fork point, even if it inherits nothing below.
    let &(base_offset, base_id) = prefix.tails.last().unwrap_or(&(0, root_id));
    let extents = prefix.split_offsets(root_id, prefix.start..prefix.end, |merge, offsets| {
        (merge.record_count == 0).then_some((0..0, offsets))
    });
    (prefix.is_continuous && prefix.end > get_end(base_id).max(base_offset))
        || extents.iter().any(|e| !e.offsets.is_empty() && e.offsets.end > get_end(e.owner_id))
}

impl Catalog {
    /// The partitions in `shard_id` that only its survivor can check, of some forks after `after_id`.
    /// Also returns the ID of the last of those forks, or `None` if there is none.
    pub fn list_inexact_sources(
        &self,
        shard_id: ShardId,
        after_id: TopicId,
    ) -> (Vec<LogSource>, Option<TopicId>) {
        let (mut sources, mut last_id, mut row_count) = (Vec::new(), None, 0);
        let table = &self.map.shard_table;
        for (&owner_id, entry) in self.forks.range(after_id + 1..) {
            let (fork, ancestor_id) = (&entry.descriptor, entry.find_first_ancestor_id());
            fork.prefixes.visit_shard_rows(table, fork.placement, shard_id, |partition, prefix| {
                row_count += 1;
                if is_inexact(prefix) {
                    sources.push(fork.get_source(partition).with_follower(ancestor_id));
                }
            });
            (last_id, row_count) = (Some(owner_id), row_count + 1);
            if row_count >= ROWS_PER_PAGE {
                break;
            }
        }
        (sources, last_id)
    }

    /// Returns the audit sequence that precedes the events of the dropped forks. Fails with
    /// `Superseded` if the survivor must first check a fork after `last_checked_id`.
    pub(super) fn rewind_checked_shard(&mut self, rewind: ShardRewind) -> CatalogResult {
        let ShardRewind {
            shard_id,
            forced_version,
            end_offsets,
            last_checked_id,
            lost_fork_ids,
            time_ms,
        } = rewind;
        let assignment = self.map.topology.shards.get(shard_id as usize);
        if assignment.is_some_and(|shard| shard.configuration.version >= forced_version) {
            return Err(CatalogError::Conflict);
        }
        let (end_offsets, sequence) =
            (end_offsets.into_iter().collect(), self.counters.audit_sequence);
        let table = &self.map.shard_table.clone();
        let has_row_past_end = |fork: &ForkDescriptor, is_selected: fn(&Prefix) -> bool| {
            let mut is_past_end = false;
            fork.prefixes.visit_shard_rows(table, fork.placement, shard_id, |partition, prefix| {
                let get_end = |owner_id| {
                    let is_root = owner_id == fork.placement.root_id;
                    get_end_offset(&end_offsets, owner_id, partition).max(if is_root {
                        fork.first_offset
                    } else {
                        0
                    })
                };
                is_past_end |= has_lost_edits(fork, (partition, prefix), &end_offsets)
                    || is_selected(prefix)
                        && may_exceed_ends(prefix, fork.placement.root_id, get_end);
            });
            is_past_end
        };
        let mut unchecked_forks = self.forks.range(last_checked_id + 1..);
        if unchecked_forks.any(|(_, fork)| has_row_past_end(&fork.descriptor, is_inexact)) {
            return Err(CatalogError::Superseded);
        }
        let has_lost_records = |fork: &ForkDescriptor| {
            lost_fork_ids.binary_search(&fork.id).is_ok()
                || has_row_past_end(fork, |prefix| !is_inexact(prefix))
        };
        for resource in self.rewind_logs(shard_id, &end_offsets, has_lost_records) {
            self.append_audit_event(AuditEvent {
                time_ms,
                action: RECOVERY_DROP_ACTION.into(),
                resource,
                detail: format!("the recovery of shard {shard_id} lost records that it inherits"),
                ..AuditEvent::default()
            });
        }
        self.clear_lost_merges(shard_id, &end_offsets);
        if self.map.supports(Feature::TruncationEpochs) {
            self.counters.last_id += 1;
            let is_selected = |placement: &Placement| {
                (0..placement.partition_count).any(|p| table.get_shard_id(placement, p) == shard_id)
            };
            self.get_map_mut().record_truncation(is_selected);
            self.record_fork_truncation(is_selected);
        }
        Ok(sequence)
    }

    /// Raises the epochs of the selected forks, after the map has counted the truncation. From its first
    /// truncation on, a fork counts each one, since its epoch must denote the cluster's current count.
    pub(super) fn record_fork_truncation(&mut self, is_selected: impl Fn(&Placement) -> bool) {
        let forks = self.forks.values().map(|entry| &entry.descriptor);
        let forks = forks.filter(|fork| fork.truncation_count > 0 || is_selected(&fork.placement));
        for fork in Vec::from_iter(forks.cloned()) {
            let mut fork = Arc::unwrap_or_clone(fork);
            if fork.truncation_count == 0 {
                fork.preceding_truncation_count = self.map.truncation_count - 1;
            }
            fork.truncation_count = self.map.truncation_count - fork.preceding_truncation_count;
            let _ = self.replace_descriptor(fork);
        }
    }

    /// A read waits for the merge list of each ancestor that its prefix counts own records of. The
    /// remaining forks precede all own records of an ancestor that has no log in `end_offsets`.
    fn clear_lost_merges(&mut self, shard_id: ShardId, end_offsets: &EndOffsets) {
        let (table, mut changed_forks) = (&self.map.shard_table, Vec::new());
        for ForkEntry { descriptor: fork, .. } in self.forks.values() {
            let is_lost = |owner_id, partition| {
                table.get_shard_id(&fork.placement, partition) == shard_id
                    && !end_offsets.contains_key(&LogId { owner_id, partition })
            };
            let mut has_lost_merge = false;
            fork.prefixes.visit_shard_rows(table, fork.placement, shard_id, |partition, prefix| {
                let mut merges = prefix.merges.iter().filter(|merge| merge.record_count > 0);
                has_lost_merge |= merges.any(|merge| is_lost(merge.owner_id, partition));
            });
            if has_lost_merge {
                let mut changed_fork = ForkDescriptor::clone(fork);
                changed_fork.prefixes.clear_record_counts(is_lost);
                self.fork_bytes += changed_fork.estimate_memory_bytes();
                self.fork_bytes -= fork.estimate_memory_bytes();
                changed_forks.push(changed_fork);
            }
        }
        for fork in changed_forks {
            let _ = self.replace_descriptor(fork);
        }
    }

    /// The apply of `RewindShard`, which takes bounds for exact ranges. Returns the number of
    /// dropped forks.
    pub(super) fn rewind_shard(&mut self, shard_id: ShardId, end_offsets: &EndOffsets) -> u64 {
        let table = &self.map.shard_table.clone();
        let has_lost_records = |fork: &ForkDescriptor| {
            let mut has_lost_records = false;
            fork.prefixes.visit_extents(fork.placement.root_id, |partition, extent| {
                let is_followed = extent.offsets.end == i64::MAX && fork.prefixes.is_continuous();
                has_lost_records |= table.get_shard_id(&fork.placement, partition) == shard_id
                    && !is_followed
                    && extent.offsets.end > get_end_offset(end_offsets, extent.owner_id, partition);
            });
            has_lost_records
        };
        self.rewind_logs(shard_id, end_offsets, has_lost_records).len() as u64
    }

    /// Returns the names of the dropped forks.
    fn rewind_logs(
        &mut self,
        shard_id: ShardId,
        end_offsets: &EndOffsets,
        has_lost_records: impl Fn(&ForkDescriptor) -> bool,
    ) -> Vec<String> {
        for topic in self.map.iter_topics() {
            let root_id = topic.placement.root_id;
            let starts = self.start_offsets.get_mut(&root_id).into_iter().flatten();
            for (partition, start) in (0..).zip(starts) {
                if self.map.shard_table.get_shard_id(&topic.placement, partition) == shard_id {
                    *start = get_end_offset(end_offsets, root_id, partition)
                        .max(topic.first_offset)
                        .min(*start);
                }
            }
            self.dirty_keys.insert(Key::StartOffsets(root_id));
        }
        // A layer that is being written can have lost acknowledged edits.
        self.expire_edit_reservations(u64::MAX);
        self.rewind_branch_points(shard_id, end_offsets);
        let forks = self.forks.values().filter(|fork| has_lost_records(&fork.descriptor));
        let fork_ids: Vec<_> = forks.map(|fork| fork.descriptor.id).collect();
        self.release_index = self.counters.index;
        self.rewind_index = self.counters.index;
        fork_ids.into_iter().map(|fork_id| self.drop_fork(fork_id)).collect()
    }

    /// A pin table from before this index can have start offsets that would trim new records.
    pub fn get_rewind_index(&self) -> u64 {
        self.rewind_index
    }
}
