//! The exact offsets that a prefix reads in each log. Below a continuous ancestor, a descriptor gives
//! only bounds on them.

use std::cell::Cell;
use std::ops::Range;

use crate::fork::{Extent, Merge, Prefix};
use crate::shard::{LogSource, Shard};
use crate::{LogId, TopicId};

impl LogSource {
    /// A severed prefix omits a follower that had no own record, although the follower's stop
    /// applies to the merges above it. This makes the fork's ancestor at depth 1 the first merge.
    /// If `first_ancestor_id` is unknown, that merge has `root_id`.
    pub(crate) fn with_follower(mut self, first_ancestor_id: Option<TopicId>) -> Self {
        let owner_id = first_ancestor_id.unwrap_or(self.root_id);
        if let Some(merge) = self.prefix.merges.first()
            && owner_id < merge.owner_id
            && is_below_tails(&self.prefix, merge)
        {
            self.prefix.merges.insert(0, Merge { owner_id, record_count: 0 });
        }
        self
    }
}

fn is_below_tails(prefix: &Prefix, merge: &Merge) -> bool {
    prefix.tails.first().is_none_or(|(_, owner_id)| *owner_id > merge.owner_id)
}

impl Shard {
    fn split_merge(&self, log_id: LogId, offsets: Range<i64>) -> Option<(Range<i64>, Range<i64>)> {
        Some(self.merge_lists.get(log_id)?.split_offsets(offsets, self.get_log(log_id)?.end_offset))
    }

    fn has_all_records(&self, merge: &Merge, partition: u32) -> bool {
        let log = self.get_log(LogId { owner_id: merge.owner_id, partition });
        log.map_or(0, |log| log.end_offset - log.base_offset) >= merge.record_count
    }

    /// Whether a continuous ancestor has fewer own records here than at the creation of `source`.
    pub fn lacks_merged_records(&self, source: &LogSource) -> bool {
        let partition = source.log_id.partition;
        !source.prefix.merges.iter().all(|merge| self.has_all_records(merge, partition))
    }

    /// What `prefix` reads in `offsets`, in the partition of the topic's log `root_log_id`. The shard
    /// must have applied all that it had committed when the prefix was taken.
    pub(crate) fn list_exact_extents(
        &self,
        root_log_id: LogId,
        prefix: &Prefix,
        offsets: Range<i64>,
    ) -> Vec<Extent> {
        let LogId { owner_id: root_id, partition } = root_log_id;
        prefix.split_offsets(root_id, offsets, |merge, offsets| {
            let log_id = LogId { owner_id: merge.owner_id, partition };
            self.split_merge(log_id, offsets).filter(|_| self.has_all_records(merge, partition))
        })
    }

    /// What the fork `source` reads in its ancestors' logs, now or later. The shard must have applied
    /// all that it had committed when the fork was created.
    pub fn list_inherited_extents(&self, source: &LogSource) -> Vec<Extent> {
        let (prefix, root_log_id) =
            (&source.prefix, LogId { owner_id: source.root_id, ..source.log_id });
        let end = if prefix.is_continuous { i64::MAX } else { prefix.end };
        let mut extents = self.list_exact_extents(root_log_id, prefix, prefix.start..end);
        if let Some((root_extent, stop_offset)) =
            extents.last_mut().zip(self.find_stop_offset(source))
        {
            root_extent.offsets.end = stop_offset;
        }
        extents.retain(|extent| !extent.offsets.is_empty());
        extents
    }

    /// Whether the fork point of `source` depends on records that this replica lacks. Its state is
    /// that of some earlier point in the shard's log. `source` is from `Catalog::list_inexact_sources`.
    pub fn lacks_inherited_records(&self, source: &LogSource) -> bool {
        let LogSource { log_id, root_id, prefix, .. } = source;
        let partition = log_id.partition;
        if self.get_log(*log_id).is_some() {
            // The tail was created after all that the fork inherits.
            return false;
        }
        let followed = source.get_followed_logs();
        let parent_end = followed.and_then(|logs| self.get_followed_end(&logs, *log_id, u64::MAX));
        if parent_end.is_some_and(|end| end < prefix.end) {
            return true;
        }
        let mut tightened = prefix.clone();
        let is_tightened =
            prefix.end_timestamp.is_some() && self.tighten_bounds(source, &mut tightened).is_ok();
        let offsets = prefix.start..if is_tightened { tightened.end } else { prefix.end };
        // Offsets past an ancestor's end here map past its parent's end, unless a stop ended it.
        // Below both, they precede the own records that this replica lacks.
        let root_limit = Cell::new(i64::MAX);
        let extents = prefix.split_offsets(*root_id, offsets, |merge, offsets| {
            let log_id = LogId { owner_id: merge.owner_id, partition };
            let has_log =
                |&(_, owner_id): &_| self.get_log(LogId { owner_id, partition }).is_some();
            if is_below_tails(prefix, merge)
                && !prefix.tails.iter().any(has_log)
                && !self.has_all_records(merge, partition)
                && self.find_own_records(log_id, offsets.end - 1).is_none()
            {
                let root_log_id = LogId { owner_id: *root_id, partition };
                let stop_offset = match prefix.merges[0].owner_id {
                    follower_id if follower_id != *root_id => {
                        self.stops.find_end_offset(root_log_id, follower_id)
                    }
                    _ => self.stops.find_lowest_end_offset(root_log_id, merge.owner_id),
                };
                root_limit.update(|limit| limit.min(stop_offset.unwrap_or(limit)));
            }
            let is_unmerged =
                self.has_all_records(merge, partition) || self.get_log(log_id).is_none();
            self.split_merge(log_id, offsets.clone()).or(is_unmerged.then_some((0..0, offsets)))
        });
        extents.into_iter().any(|Extent { owner_id, offsets }| {
            let end_offset =
                self.get_log(LogId { owner_id, partition }).map_or(0, |log| log.end_offset);
            let limit = if owner_id == *root_id { root_limit.get() } else { i64::MAX };
            !offsets.is_empty() && offsets.end > end_offset.min(limit)
        })
    }
}
