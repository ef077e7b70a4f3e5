//! The part of a prefix that continuous forks contribute.
//!
//! A continuous fork interleaves its own records with its parent's, and only its shard knows how.
//! A prefix therefore names such a fork without offsets. A fork's ID is above its ancestors', so
//! IDs order the tails and merges of a prefix from the root upward.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::prefix::estimate_tail_end;
use super::{Column, Extent, Prefix};
use crate::TopicId;

/// A read takes one binary search for each continuous ancestor.
pub const MAX_CONTINUOUS_DEPTH: usize = 64;

/// A continuous fork or an edit layer, whose own records are interleaved with those of the logs below it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Merge {
    pub owner_id: TopicId,
    /// Its own records when the prefix was taken. It moves an offset up by at most this much.
    pub record_count: i64,
}

impl Prefix {
    /// How many of a fork's records are its own. `self` is its contents, and `inherited` its
    /// resolved prefix.
    pub fn count_own_records(&self, fork_id: TopicId, inherited: &Prefix) -> i64 {
        match self.merges.last() {
            Some(merge) if merge.owner_id == fork_id => merge.record_count,
            _ if inherited.is_continuous => 0,
            _ => self.end - inherited.end,
        }
    }

    /// The continuous child of the root topic through which the fork `fork_id`, whose prefix this
    /// is, receives the topic's records. It can be that fork.
    pub fn get_follower_id(&self, fork_id: TopicId) -> Option<TopicId> {
        (self.is_continuous && self.tails.is_empty())
            .then(|| self.merges.first().map_or(fork_id, |merge| merge.owner_id))
    }

    /// Whether only the shard's merge lists tell where the prefix's records are.
    pub fn has_merged_records(&self) -> bool {
        self.merges.iter().any(|merge| merge.record_count > 0)
    }

    /// What the prefix reads of its nearest continuous ancestor with own records, in the offsets of
    /// that ancestor. [`Self::list_pinned_extents`] is exact for the logs above it.
    pub(crate) fn find_merged_part(&self) -> Option<Prefix> {
        let index = self.merges.iter().rposition(|merge| merge.record_count > 0)?;
        let tail_count = self.tails.partition_point(|(_, id)| *id < self.merges[index].owner_id);
        let next_offset = self.tails.get(tail_count).map(|(first_offset, _)| *first_offset);
        Some(Prefix {
            start: self.start,
            end: next_offset.unwrap_or(self.end).min(self.end),
            tails: self.tails[..tail_count].to_vec(),
            merges: self.merges[..=index].to_vec(),
            is_continuous: self.is_continuous && next_offset.is_none(),
            base: self.base,
            ..Prefix::default()
        })
    }

    /// The part of `offsets` in each of the prefix's logs, the root last. It can be empty. `split_merge` divides a
    /// continuous ancestor's offsets into its own and its parent's. Without a result, both are bounds.
    pub(crate) fn split_offsets(
        &self,
        root_id: TopicId,
        mut offsets: Range<i64>,
        split_merge: impl Fn(&Merge, Range<i64>) -> Option<(Range<i64>, Range<i64>)>,
    ) -> Vec<Extent> {
        let (mut extents, mut merges) = (Vec::new(), self.merges.iter().rev().peekable());
        for &(first_offset, owner_id) in self.tails.iter().rev().chain(&[(0, root_id)]) {
            while let Some(merge) = merges.next_if(|merge| merge.owner_id > owner_id) {
                let bounds = (offsets.start - merge.record_count).max(0)..offsets.end;
                let own_offsets;
                (own_offsets, offsets) =
                    split_merge(merge, offsets).unwrap_or((0..i64::MAX, bounds));
                extents.push(Extent { owner_id: merge.owner_id, offsets: own_offsets });
            }
            if owner_id == root_id {
                extents.extend(self.base.split_off_extent(&mut offsets));
            }
            extents
                .push(Extent { owner_id, offsets: offsets.start.max(first_offset)..offsets.end });
            offsets.end = offsets.end.min(first_offset);
        }
        extents
    }

    /// A lower bound on the offsets that the prefix reads at the level of the log `owner_id`.
    pub(super) fn get_lowest_offset(&self, owner_id: TopicId) -> i64 {
        let merges = self.merges.iter().filter(|merge| merge.owner_id > owner_id);
        (self.start - merges.map(|merge| merge.record_count).sum::<i64>()).max(0)
    }

    /// For each log, offsets that include all that the prefix reads there, now or later. They end
    /// at `i64::MAX` in a log that it follows, and in a continuous fork's.
    pub fn list_pinned_extents(&self, root_id: TopicId) -> Vec<Extent> {
        let pin_all = |merge: &Merge| Extent { owner_id: merge.owner_id, offsets: 0..i64::MAX };
        let mut extents = Vec::from_iter(self.merges.iter().map(pin_all));
        let mut end = if self.is_continuous { i64::MAX } else { self.end };
        for &(first_offset, owner_id) in self.tails.iter().rev().chain(&[(0, root_id)]) {
            let mut offsets = self.get_lowest_offset(owner_id).max(first_offset)..end;
            if owner_id == root_id {
                extents.extend(self.base.split_off_extent(&mut offsets));
            }
            extents.extend((!offsets.is_empty()).then_some(Extent { owner_id, offsets }));
            end = end.min(first_offset);
        }
        extents
    }
}

/// The columns of a table that is continuous or has merges. Other tables lack them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct MergeColumns {
    pub is_continuous: bool,
    row_count: u32,
    pub merge_count: u32,
    /// Where each row's merges end in the next two columns, minus an estimate.
    row_ends: Column,
    pub owner_ids: Column,
    record_counts: Column,
}

impl MergeColumns {
    /// Either all `prefixes` are continuous, or none is.
    pub fn new<'a>(prefixes: impl Iterator<Item = &'a Prefix> + Clone) -> Option<Box<Self>> {
        let is_continuous = prefixes.clone().any(|prefix| prefix.is_continuous);
        let merges = prefixes.clone().flat_map(|prefix| &prefix.merges);
        let merge_count = merges.clone().count() as u32;
        if !is_continuous && merge_count == 0 {
            return None;
        }
        let row_count = prefixes.clone().count() as u32;
        let count_merges = |row_end: &mut i64, (row, prefix): (usize, &Prefix)| {
            *row_end += prefix.merges.len() as i64;
            Some(*row_end - estimate_tail_end(row, row_count, merge_count))
        };
        Some(Box::new(Self {
            is_continuous,
            row_count,
            merge_count,
            row_ends: Column::new(prefixes.enumerate().scan(0, count_merges)),
            owner_ids: Column::new(merges.clone().map(|merge| merge.owner_id as i64)),
            record_counts: Column::new(merges.map(|merge| merge.record_count)),
        }))
    }

    pub fn get_heap_size(&self) -> usize {
        let columns = [&self.row_ends, &self.owner_ids, &self.record_counts];
        columns.into_iter().map(Column::get_heap_size).sum()
    }

    fn get_row_end(&self, row: usize) -> usize {
        (self.row_ends.get(row) + estimate_tail_end(row, self.row_count, self.merge_count)) as usize
    }

    pub fn read_row(&self, row: usize, prefix: &mut Prefix) {
        let first_index = row.checked_sub(1).map_or(0, |previous| self.get_row_end(previous));
        let get_merge = |index| Merge {
            owner_id: self.owner_ids.get(index) as TopicId,
            record_count: self.record_counts.get(index),
        };
        prefix.is_continuous = self.is_continuous;
        prefix.merges.clear();
        prefix.merges.extend((first_index..self.get_row_end(row)).map(get_merge));
    }
}
