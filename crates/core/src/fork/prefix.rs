//! The records that a fork inherits in one partition, and a table of them for all partitions.

use std::collections::BTreeSet;
use std::ops::Range;

use forklog_encoding::wire_format;
use serde::{Deserialize, Serialize};

use super::base::BaseColumns;
use super::cuts::CutColumns;
use super::merges::MergeColumns;
use super::{Base, Column, Merge, TransactionActivity, TransactionCut};
use crate::{Placement, ShardId, ShardTable, TopicId};

/// Offsets that one log holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    pub owner_id: TopicId,
    pub offsets: Range<i64>,
}

/// An immutable run of records, spread over the root topic and ancestors' tails.
///
/// A timestamp stands for an offset that is looked up on first use, since creation must not read
/// history. `start..end` then bounds the run, and is what the fork pins.
#[wire_format]
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Prefix {
    pub start: i64,
    pub end: i64,
    /// The run starts at the first record at or after this time, or is empty at `end`.
    pub start_timestamp: Option<i64>,
    /// The run ends before its first record at or after this time.
    pub end_timestamp: Option<i64>,
    /// (first offset, fork), ascending. The root topic holds the offsets below the first.
    pub tails: Vec<(i64, TopicId)>,
    /// Ascending by ID. A tail's first offset does not count the records of the merges above it.
    pub merges: Vec<Merge>,
    /// The run goes on past `end`, as its last tail, or else the root topic, and the merges above
    /// that grow. It has no timestamps.
    pub is_continuous: bool,
    /// It holds the root topic's offsets below its horizon.
    #[tag(121)]
    pub base: Base,
    /// Sorted.
    #[tag(105)]
    pub cuts: Vec<TransactionCut>,
    #[tag(106)]
    pub activity: Option<Box<TransactionActivity>>,
    /// Only in the resolved end of a continuous fork: the offsets that its promotions have taken in
    /// its parent, which it does not show.
    #[tag(230)]
    pub promoted_offset_count: i64,
    /// Only in the resolved end of a topic: tombstones below this offset may have been removed.
    #[tag(236)]
    pub purged_offset: i64,
    /// Only in the point of a new fork that is continuous or has a history limit, if they are known:
    /// its [`super::ExcludedTransactions`].
    #[tag(250)]
    pub excluded_transactions: Option<Box<[TransactionCut]>>,
    /// Only in the point of a new fork of a topic, if it is known: no deleted record was appended later.
    #[tag(253)]
    pub max_trimmed_time_ms: Option<i64>,
}

impl Prefix {
    pub fn create_empty(offset: i64) -> Self {
        Self { start: offset, end: offset, ..Self::default() }
    }

    pub fn is_resolved(&self) -> bool {
        self.start_timestamp.is_none() && self.end_timestamp.is_none()
    }

    /// Shrinks the bounds, and forgets the tails that lie outside them.
    pub fn restrict(&mut self, offsets: Range<i64>) {
        (self.start, self.end) = (offsets.start, offsets.end);
        if !self.is_continuous {
            if offsets.is_empty() {
                *self = Self::create_empty(self.end);
                return;
            }
            self.tails.truncate(self.tails.partition_point(|(offset, _)| *offset < offsets.end));
            self.merges.retain(|merge| merge.record_count > 0);
        }
        if self.get_lowest_offset(0) >= self.base.horizon {
            self.base = Base::default();
        }
        let has_started = |&(offset, id): &(i64, TopicId)| offset <= self.get_lowest_offset(id);
        if let Some(index) = self.tails.iter().rposition(has_started) {
            self.tails.drain(..index);
            self.merges.retain(|merge| merge.owner_id > self.tails[0].1);
        }
    }

    /// Replaces the timestamps with the offsets that they were found to stand for.
    pub fn resolve_to(&mut self, offsets: Range<i64>) {
        (self.start_timestamp, self.end_timestamp) = (None, None);
        self.restrict(offsets);
    }

    /// Ends the run before its first record at or after `timestamp`, if that is earlier.
    pub fn end_at_timestamp(&mut self, timestamp: i64) {
        self.end_timestamp =
            Some(self.end_timestamp.map_or(timestamp, |other| other.min(timestamp)));
    }

    /// Starts the run at its first record at or after `timestamp`, or empties it at its end.
    pub fn start_at_timestamp(&mut self, timestamp: i64) {
        // The start is looked up first, so a later time could find a record past the run's end.
        let timestamp = timestamp.min(self.end_timestamp.unwrap_or(timestamp));
        self.start_timestamp = self.start_timestamp.max(Some(timestamp));
    }
}

/// The prefixes of all partitions, by column. A fork of 2,000 partitions takes about 5 bytes for
/// each start and each end, until the catalog encodes them against those of similar forks.
#[wire_format]
#[derive(Clone, Debug, Default)]
pub struct PrefixTable {
    row_count: u32,
    /// The partition minus the row index, which is constant for a contiguous range.
    partition_gaps: Column,
    pub(crate) starts: Column,
    pub(crate) ends: Column,
    start_timestamps: Column,
    end_timestamps: Column,
    tail_count: u32,
    /// Where each row's tails end in the next two columns, minus the result of `estimate_tail_end`.
    tail_ends: Column,
    /// From each tail's first offset to its row's end.
    tail_distances: Column,
    tail_owners: Column,
    merges: Option<Box<MergeColumns>>,
    #[tag(122)]
    bases: Option<Box<BaseColumns>>,
    #[tag(107)]
    cuts: Option<Box<CutColumns>>,
}

/// A fork's timestamps are never negative.
const NO_TIMESTAMP: i64 = -1;

/// The number of tails up to and including `row`, if all rows had equally many.
pub(super) fn estimate_tail_end(row: usize, row_count: u32, tail_count: u32) -> i64 {
    if tail_count == 0 {
        0
    } else {
        (row as i64 + 1) * i64::from(tail_count) / i64::from(row_count)
    }
}

impl PrefixTable {
    /// `rows` is sorted by partition. A partition without a row starts empty at offset 0.
    pub fn new(rows: &[(u32, Prefix)]) -> Self {
        let rows = rows.iter().filter(|(_, prefix)| prefix.end > 0 || prefix.is_continuous);
        let prefixes = rows.clone().map(|(_, prefix)| prefix);
        let tails = prefixes.clone().flat_map(|prefix| &prefix.tails);
        let tail_distances = prefixes
            .clone()
            .flat_map(|prefix| prefix.tails.iter().map(|(offset, _)| prefix.end - offset));
        let (row_count, tail_count) = (rows.clone().count() as u32, tails.clone().count() as u32);
        let count_tails = |tail_end: &mut i64, (row, prefix): (usize, &Prefix)| {
            *tail_end += prefix.tails.len() as i64;
            Some(*tail_end - estimate_tail_end(row, row_count, tail_count))
        };
        Self {
            row_count,
            partition_gaps: Column::new(
                rows.zip(0..).map(|((partition, _), row)| i64::from(*partition) - row),
            ),
            starts: Column::new(prefixes.clone().map(|prefix| prefix.start)),
            ends: Column::new(prefixes.clone().map(|prefix| prefix.end)),
            start_timestamps: Column::new(
                prefixes.clone().map(|p| p.start_timestamp.unwrap_or(NO_TIMESTAMP)),
            ),
            end_timestamps: Column::new(
                prefixes.clone().map(|p| p.end_timestamp.unwrap_or(NO_TIMESTAMP)),
            ),
            merges: MergeColumns::new(prefixes.clone()),
            bases: BaseColumns::new(prefixes.clone()),
            cuts: CutColumns::new(prefixes.clone()),
            tail_count,
            tail_ends: Column::new(prefixes.enumerate().scan(0, count_tails)),
            tail_distances: Column::new(tail_distances),
            tail_owners: Column::new(tails.map(|(_, owner_id)| *owner_id as i64)),
        }
    }

    /// Needs `Feature::WideTransactionForks`.
    pub fn compact_cuts(&mut self) {
        let mut prefixes = Vec::new();
        if self.cuts.is_some() {
            self.visit_rows(|_, prefix| prefixes.push(prefix.clone()));
        }
        self.cuts.iter_mut().for_each(|cuts| cuts.compact(&prefixes));
    }

    /// The part of [`Self::get_heap_size`] that cuts take.
    pub fn get_cut_size(&self) -> usize {
        self.cuts.as_ref().map_or(0, |cuts| cuts.get_heap_size())
    }

    /// The number of partitions that do not start empty at offset 0.
    pub fn get_row_count(&self) -> u32 {
        self.row_count
    }

    /// Whether the fork keeps receiving its parent's records in the partitions that have a row.
    pub fn is_continuous(&self) -> bool {
        self.merges.as_ref().is_some_and(|merges| merges.is_continuous)
    }

    pub(crate) fn has_tails(&self) -> bool {
        self.tail_count > 0
    }

    /// The forks whose tails any row reads.
    pub(crate) fn list_read_forks(&self) -> BTreeSet<TopicId> {
        let mut fork_ids = BTreeSet::new();
        let mut add_fork = |fork_id: i64| _ = fork_ids.insert(fork_id as TopicId);
        self.tail_owners.visit_runs(self.tail_count, &mut add_fork);
        if let Some(merges) = &self.merges {
            merges.owner_ids.visit_runs(merges.merge_count, add_fork);
        }
        fork_ids
    }

    /// Sets `record_count` to 0 in the merges for whose owner and partition `is_lost` holds.
    pub(crate) fn clear_record_counts(&mut self, is_lost: impl Fn(TopicId, u32) -> bool) {
        let mut prefixes = Vec::new();
        self.visit_rows(|partition, prefix| {
            let mut prefix = prefix.clone();
            for merge in prefix.merges.iter_mut().filter(|m| is_lost(m.owner_id, partition)) {
                merge.record_count = 0;
            }
            prefixes.push(prefix);
        });
        self.merges = MergeColumns::new(prefixes.iter());
    }

    pub(crate) fn has_merges(&self) -> bool {
        self.merges.as_ref().is_some_and(|merges| merges.merge_count > 0)
    }

    /// Whether any start is still to be looked up by its timestamp.
    pub(crate) fn has_start_timestamps(&self) -> bool {
        self.start_timestamps.get_width() > 0 || self.start_timestamps.get(0) != NO_TIMESTAMP
    }

    /// Without what the table shares with others.
    pub fn get_heap_size(&self) -> usize {
        let Self {
            row_count: _,
            tail_count: _,
            partition_gaps,
            starts,
            ends,
            start_timestamps,
            end_timestamps,
            tail_ends,
            tail_distances,
            tail_owners,
            merges,
            bases,
            cuts: _,
        } = self;
        [
            partition_gaps,
            starts,
            ends,
            start_timestamps,
            end_timestamps,
            tail_ends,
            tail_distances,
            tail_owners,
        ]
        .map(Column::get_heap_size)
        .iter()
        .sum::<usize>()
            + merges.as_ref().map_or(0, |merges| merges.get_heap_size())
            + bases.as_ref().map_or(0, |bases| bases.get_heap_size())
            + self.get_cut_size()
    }

    /// The baselines, which only the catalog shares among forks.
    pub fn get_baseline_heap_size(&self) -> usize {
        let baselines = [&self.starts, &self.ends].into_iter().filter_map(Column::get_baseline);
        baselines.map(|baseline| baseline.values.get_heap_size()).sum()
    }

    fn get_partition(&self, row: usize) -> u32 {
        (self.partition_gaps.get(row) + row as i64) as u32
    }

    fn read_row(&self, row: usize, prefix: &mut Prefix) {
        let get_timestamp =
            |column: &Column| Some(column.get(row)).filter(|&time| time != NO_TIMESTAMP);
        (prefix.start, prefix.end) = (self.starts.get(row), self.ends.get(row));
        prefix.start_timestamp = get_timestamp(&self.start_timestamps);
        prefix.end_timestamp = get_timestamp(&self.end_timestamps);
        let first_tail = row.checked_sub(1).map_or(0, |previous| self.get_tail_end(previous));
        let (end, tails) = (prefix.end, first_tail..self.get_tail_end(row));
        prefix.tails.clear();
        prefix.tails.extend(tails.map(|index| self.get_tail(index, end)));
        if let Some(merges) = &self.merges {
            merges.read_row(row, prefix);
        }
        if let Some(bases) = &self.bases {
            prefix.base = bases.get_base(row);
        }
        if let Some(cuts) = &self.cuts {
            cuts.read_row(row, prefix);
        }
    }

    fn get_tail_end(&self, row: usize) -> usize {
        (self.tail_ends.get(row) + estimate_tail_end(row, self.row_count, self.tail_count)) as usize
    }

    fn get_tail(&self, index: usize, row_end: i64) -> (i64, TopicId) {
        (row_end - self.tail_distances.get(index), self.tail_owners.get(index) as TopicId)
    }

    fn find_row(&self, partition: u32) -> Option<usize> {
        // No partition is below its row, and in a fork of all partitions each equals it.
        let (mut low, mut high) = (0, (self.row_count as usize).min(partition as usize + 1));
        if high > 0 && self.get_partition(high - 1) == partition {
            return Some(high - 1);
        }
        while low < high {
            let middle = low.midpoint(high);
            if self.get_partition(middle) < partition { low = middle + 1 } else { high = middle }
        }
        (low < self.row_count as usize && self.get_partition(low) == partition).then_some(low)
    }

    pub fn get(&self, partition: u32) -> Prefix {
        let mut prefix = Prefix::default();
        if let Some(row) = self.find_row(partition) {
            self.read_row(row, &mut prefix);
        }
        prefix
    }

    /// Visits what [`Prefix::list_pinned_extents`] returns for each row, several times faster.
    pub(crate) fn visit_extents(&self, root_id: TopicId, visit: impl FnMut(u32, Extent)) {
        self.visit_row_extents(root_id, 0..self.row_count as usize, visit);
    }

    /// The same for the rows in one shard. Returns the number of rows or partitions that it examined.
    pub(crate) fn visit_shard_extents(
        &self,
        table: &ShardTable,
        placement: Placement,
        shard_id: ShardId,
        visit: impl FnMut(u32, Extent),
    ) -> usize {
        let (rows, examined_count) = self.iter_shard_rows(table, placement, shard_id);
        self.visit_row_extents(placement.root_id, rows, visit);
        examined_count
    }

    pub(crate) fn visit_shard_rows(
        &self,
        table: &ShardTable,
        placement: Placement,
        shard_id: ShardId,
        mut visit: impl FnMut(u32, &Prefix),
    ) {
        let mut prefix = Prefix::default();
        for row in self.iter_shard_rows(table, placement, shard_id).0 {
            self.read_row(row, &mut prefix);
            visit(self.get_partition(row), &prefix);
        }
    }

    /// Scans the shorter list of the table's rows and the shard's partitions, and returns its length.
    fn iter_shard_rows(
        &self,
        table: &ShardTable,
        placement: Placement,
        shard_id: ShardId,
    ) -> (impl Iterator<Item = usize>, usize) {
        let partitions = table.iter_partitions(placement, shard_id, 0..u32::MAX);
        let row_count = self.row_count as usize;
        let examined_count = partitions.clone().take(row_count).count();
        let (partition_count, row_count) =
            if examined_count < row_count { (examined_count, 0) } else { (0, row_count) };
        let found_rows = partitions.take(partition_count).filter_map(|index| self.find_row(index));
        let is_in_shard =
            move |row: &usize| table.get_shard_id(&placement, self.get_partition(*row)) == shard_id;
        (found_rows.chain((0..row_count).filter(is_in_shard)), examined_count)
    }

    /// The first result of [`Prefix::get_follower_id`] among the rows.
    pub(crate) fn find_follower_id(&self, fork_id: TopicId) -> Option<TopicId> {
        let mut rows = self.is_continuous().then_some(0..self.row_count as usize)?;
        let row = rows.find(|&row| {
            self.get_tail_end(row) == row.checked_sub(1).map_or(0, |row| self.get_tail_end(row))
        })?;
        self.get(self.get_partition(row)).get_follower_id(fork_id)
    }

    fn visit_row_extents(
        &self,
        root_id: TopicId,
        rows: impl Iterator<Item = usize>,
        mut visit: impl FnMut(u32, Extent),
    ) {
        if self.has_merges() || self.bases.is_some() {
            let mut prefix = Prefix::default();
            return rows.for_each(|row| {
                self.read_row(row, &mut prefix);
                let extents = prefix.list_pinned_extents(root_id).into_iter();
                extents.for_each(|extent| visit(self.get_partition(row), extent));
            });
        }
        let (mut next_row, mut first_tail, is_continuous) = (0, 0, self.is_continuous());
        for row in rows {
            if std::mem::replace(&mut next_row, row + 1) != row {
                first_tail = self.get_tail_end(row - 1);
            }
            let (partition, end) = (self.get_partition(row), self.ends.get(row));
            let (mut offset, mut owner_id) = (self.starts.get(row), root_id);
            let tail_end = self.get_tail_end(row);
            for index in std::mem::replace(&mut first_tail, tail_end)..tail_end {
                let (tail_offset, tail_owner_id) = self.get_tail(index, end);
                if offset < tail_offset {
                    visit(partition, Extent { owner_id, offsets: offset..tail_offset });
                }
                (offset, owner_id) = (offset.max(tail_offset), tail_owner_id);
            }
            let end = if is_continuous { i64::MAX } else { end };
            if offset < end {
                visit(partition, Extent { owner_id, offsets: offset..end });
            }
        }
    }

    /// Visits each row in partition order, without allocating for each.
    pub fn visit_rows(&self, mut visit: impl FnMut(u32, &Prefix)) {
        let mut prefix = Prefix::default();
        for row in 0..self.row_count as usize {
            self.read_row(row, &mut prefix);
            visit(self.get_partition(row), &prefix);
        }
    }
}
