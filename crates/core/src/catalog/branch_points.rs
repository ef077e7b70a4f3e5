//! Keeps the catalog's branch points consistent with deletions, retention and forced recoveries.

use std::collections::BTreeMap;

use forklog_groups::PartitionId;

use super::{Catalog, CatalogError, CopiedOffsets};
use crate::branch_point::{BranchPointChange, BranchPointTable};
use crate::fork::CopiedOffset;
use crate::{LogId, ShardId, TopicId, decode};

/// Whether the topic was deleted, or one of its partitions starts above its entry of `end_offsets`.
fn is_obsolete(
    start_offsets: &BTreeMap<TopicId, Vec<i64>>,
    topic_id: TopicId,
    end_offsets: &[i64],
) -> bool {
    let starts = start_offsets.get(&topic_id);
    starts.is_none_or(|starts| starts.iter().zip(end_offsets).any(|(start, end)| start > end))
}

impl Catalog {
    pub fn get_branch_points(&self) -> &BranchPointTable {
        &self.branch_points
    }

    /// Whether the point of `time_ms` has a topic that can no longer be forked there.
    pub fn can_prune_branch_point(&self, time_ms: i64) -> bool {
        self.branch_points.has_topic(time_ms, |id, ends| is_obsolete(&self.start_offsets, id, ends))
    }

    pub(super) fn change_branch_points(&mut self, change: BranchPointChange) {
        let table = &mut self.branch_points;
        if let Some(point) = &change.added_point {
            table.insert_point(point, self.counters.index);
        }
        change.removed_times_ms.into_iter().for_each(|time_ms| table.remove_point(time_ms));
        for time_ms in change.pruned_times_ms {
            table.remove_topics(time_ms, |id, ends| is_obsolete(&self.start_offsets, id, ends));
        }
    }

    /// Removes from each point the topics that end above the shard's remaining `end_offsets`, since
    /// other records will get those offsets.
    pub(super) fn rewind_branch_points(
        &mut self,
        shard_id: ShardId,
        end_offsets: &BTreeMap<LogId, i64>,
    ) {
        let has_lost_records = |owner_id, ends: &[i64]| {
            let Some(topic) = self.map.get_topic_by_id(owner_id) else { return true };
            let table = &self.map.shard_table;
            table.iter_partitions(topic.placement, shard_id, 0..ends.len() as u32).any(
                |partition| {
                    let start = &self.start_offsets[&owner_id][partition as usize];
                    let remaining_end =
                        end_offsets.get(&LogId { owner_id, partition }).unwrap_or(start);
                    ends[partition as usize] > *remaining_end
                },
            )
        };
        for point in self.branch_points.list_sizes() {
            self.branch_points.remove_topics(point.time_ms, has_lost_records);
        }
    }

    /// Fails if a new fork would start above one of `copied_offsets`.
    pub(super) fn check_offsets_are_retained(
        &self,
        copied_offsets: &CopiedOffsets,
    ) -> Result<(), CatalogError> {
        let offsets = copied_offsets.values().flat_map(|offsets| {
            decode::<Vec<CopiedOffset>>(offsets).expect("copied offsets are valid")
        });
        for CopiedOffset {
            partition: PartitionId { topic_id, index: partition }, offset, ..
        } in offsets
        {
            let start_offset = self.get_start_offsets(topic_id).get(partition as usize);
            // A lower offset is from an earlier topic of the name, and continues at the first record.
            let first_offset =
                self.map.get_topic_by_id(topic_id).map_or(0, |topic| topic.first_offset);
            if let Some(&start_offset) =
                start_offset.filter(|start| offset.max(first_offset) < **start)
            {
                return Err(CatalogError::BelowStart { partition, offset, start_offset });
            }
        }
        Ok(())
    }
}
