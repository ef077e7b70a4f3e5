//! How a continuous fork's own records are interleaved with its parent's, in one partition.
//!
//! The tail stores its records under dense *own offsets* from the fork point. A reader sees *fork
//! offsets*, which also count the parent's records. Only the fork's own appends change the list.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::checkpoint::Key;
use crate::LogId;
use crate::changes::ChangeList;

/// A full list takes 24 MiB.
pub const MAX_RUN_COUNT: usize = 1 << 20;
/// A checkpoint writes the last page again, and a drop removes each page.
const RUNS_PER_PAGE: usize = 256;

/// From `fork_offset` on come the own records from `own_offset` up to the next run's, and then the
/// parent's records from `parent_offset`. Below the first run, the offsets are the parent's.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Run {
    fork_offset: i64,
    own_offset: i64,
    parent_offset: i64,
}

/// A fork's own records that are contiguous for its readers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OwnRun {
    pub own_offsets: Range<i64>,
    /// Where readers see the first record.
    pub fork_offset: i64,
    /// The parent's records below this offset precede the run in the fork.
    pub parent_offset: i64,
}

/// Where the records from a fork offset on are, as far as they are contiguous there.
pub(super) enum Origin {
    Own(Range<i64>),
    Parent(Range<i64>),
}

/// It has a run once the tail has a record. Each `own_end` below is the tail's end offset.
#[derive(Default)]
pub(super) struct MergeList {
    runs: Vec<Run>,
    /// How many runs the last checkpoint has.
    stored_run_count: usize,
}

impl MergeList {
    fn get_own_offsets(&self, index: usize, own_end: i64) -> Range<i64> {
        self.runs[index].own_offset..self.runs.get(index + 1).map_or(own_end, |run| run.own_offset)
    }

    /// The fork's end offset, given its parent's.
    pub fn get_end_offset(&self, own_end: i64, parent_end: i64) -> i64 {
        self.runs.last().map_or(parent_end, |run| {
            run.fork_offset + (own_end - run.own_offset) + (parent_end - run.parent_offset)
        })
    }

    pub fn find_origin(&self, fork_offset: i64, own_end: i64) -> Origin {
        let started_count = self.runs.partition_point(|run| run.fork_offset <= fork_offset);
        let next_offset = self.runs.get(started_count).map_or(i64::MAX, |run| run.fork_offset);
        let Some(index) = started_count.checked_sub(1) else {
            return Origin::Parent(fork_offset..next_offset);
        };
        let (run, own_offsets) = (self.runs[index], self.get_own_offsets(index, own_end));
        let own_offset = run.own_offset + (fork_offset - run.fork_offset);
        if own_offset < own_offsets.end {
            return Origin::Own(own_offset..own_offsets.end);
        }
        let parent_offset = run.parent_offset + (own_offset - own_offsets.end);
        Origin::Parent(parent_offset..parent_offset.saturating_add(next_offset - fork_offset))
    }

    /// The fork offset of the parent's first record from `parent_offset` that the fork shows, or of own
    /// records that replace it.
    pub fn find_fork_offset(&self, parent_offset: i64, own_end: i64) -> i64 {
        let started_count = self.runs.partition_point(|run| run.parent_offset <= parent_offset);
        let offset = started_count.checked_sub(1).map_or(parent_offset, |index| {
            let (run, own) = (self.runs[index], self.get_own_offsets(index, own_end));
            run.fork_offset + (own.end - own.start) + (parent_offset - run.parent_offset)
        });
        offset.min(self.runs.get(started_count).map_or(i64::MAX, |run| run.fork_offset))
    }

    /// The own offsets and the parent's offsets of `fork_offsets`. An end of `i64::MAX` stays.
    pub fn split_offsets(
        &self,
        fork_offsets: Range<i64>,
        own_end: i64,
    ) -> (Range<i64>, Range<i64>) {
        let translate = |fork_offset: i64, started_count: usize| {
            let Some(index) = started_count.checked_sub(1) else {
                return (self.runs.first().map_or(own_end, |run| run.own_offset), fork_offset);
            };
            let (run, own_offsets) = (self.runs[index], self.get_own_offsets(index, own_end));
            let distance = fork_offset - run.fork_offset;
            let own_count = distance.min(own_offsets.end - own_offsets.start);
            (own_offsets.start + own_count, run.parent_offset + (distance - own_count))
        };
        let Range { start, end } = fork_offsets;
        if start >= end {
            return (0..0, 0..0);
        }
        let (own_start, parent_start) =
            translate(start, self.runs.partition_point(|run| run.fork_offset <= start));
        let (own_end, parent_end) = match end {
            i64::MAX => (end, end),
            _ => translate(end, self.runs.partition_point(|run| run.fork_offset < end)),
        };
        (own_start..own_end, parent_start..parent_end)
    }

    /// The fork offsets of the first own records at or after `fork_offset`, as far as they are
    /// contiguous.
    pub fn find_own_records(&self, mut fork_offset: i64, own_end: i64) -> Option<Range<i64>> {
        loop {
            match self.find_origin(fork_offset, own_end) {
                Origin::Own(own) => return Some(fork_offset..fork_offset + (own.end - own.start)),
                // A run without own records follows a promotion, and those are limited.
                Origin::Parent(_) => {
                    let index = self.runs.partition_point(|run| run.fork_offset <= fork_offset);
                    fork_offset = self.runs.get(index)?.fork_offset;
                }
            }
        }
    }

    /// The non-empty runs from `own_offset`, which is at or above the fork point.
    pub fn iter_own_runs(&self, own_offset: i64, own_end: i64) -> impl Iterator<Item = OwnRun> {
        let started_count = self.runs.partition_point(|run| run.own_offset <= own_offset);
        let describe_run = move |index: usize| {
            let (run, offsets) = (self.runs[index], self.get_own_offsets(index, own_end));
            let own_offsets = offsets.start.max(own_offset)..offsets.end;
            let fork_offset = run.fork_offset + (own_offsets.start - run.own_offset);
            OwnRun { own_offsets, fork_offset, parent_offset: run.parent_offset }
        };
        let runs = (started_count.saturating_sub(1)..self.runs.len()).map(describe_run);
        runs.filter(|run| !run.own_offsets.is_empty())
    }

    /// Whether an own append would need one run too many.
    pub fn is_full(&self, parent_end: i64) -> bool {
        self.runs.len() >= MAX_RUN_COUNT && !self.is_last_run_at(parent_end)
    }

    fn is_last_run_at(&self, parent_end: i64) -> bool {
        self.runs.last().is_some_and(|run| run.parent_offset == parent_end)
    }
}

/// The merge lists of a shard. Severed forks and topics have none.
#[derive(Default)]
pub(super) struct MergeLists {
    lists: BTreeMap<LogId, MergeList>,
    /// The lists with runs that no checkpoint has.
    dirty_log_ids: Vec<LogId>,
}

impl MergeLists {
    pub fn get(&self, log_id: LogId) -> Option<&MergeList> {
        self.lists.get(&log_id)
    }

    pub fn get_runs_from(&self, log_id: LogId, first_index: usize) -> &[Run] {
        self.get(log_id).and_then(|list| list.runs.get(first_index..)).unwrap_or_default()
    }

    /// For a shard cache, which takes no checkpoints.
    pub fn append_runs(&mut self, log_id: LogId, runs: &[Run]) {
        if !runs.is_empty() {
            self.lists.entry(log_id).or_default().runs.extend(runs);
        }
    }

    /// Places the own records from `own_offset` after the parent's below `omitted_offsets`. The
    /// fork never shows the parent's records within that range, which is empty for an append.
    pub fn start_run(&mut self, log_id: LogId, own_offset: i64, omitted_offsets: Range<i64>) {
        let list = self.lists.entry(log_id).or_default();
        if list.is_last_run_at(omitted_offsets.end) {
            return;
        }
        if list.runs.len() == list.stored_run_count {
            self.dirty_log_ids.push(log_id);
        }
        let fork_offset = list.get_end_offset(own_offset, omitted_offsets.start);
        if list.runs.is_empty() {
            // Most tails are written once.
            list.runs.reserve_exact(1);
        }
        list.runs.push(Run { fork_offset, own_offset, parent_offset: omitted_offsets.end });
    }

    /// A partial list would misplace records, so it goes at once.
    pub fn remove(&mut self, log_id: LogId, changes: &mut ChangeList) {
        let stored_run_count = self.lists.remove(&log_id).map_or(0, |list| list.stored_run_count);
        for page_index in 0..stored_run_count.div_ceil(RUNS_PER_PAGE) {
            changes.remove(&Key::MergePage(log_id, page_index));
        }
    }

    pub fn write_changes(&mut self, changes: &mut ChangeList) {
        for log_id in self.dirty_log_ids.drain(..) {
            let Some(list) = self.lists.get_mut(&log_id) else { continue };
            let pages = list.runs.chunks(RUNS_PER_PAGE).enumerate();
            for (page_index, page) in pages.skip(list.stored_run_count / RUNS_PER_PAGE) {
                changes.set(&Key::MergePage(log_id, page_index), &page);
            }
            list.stored_run_count = list.runs.len();
        }
    }

    pub fn write_all(&self, changes: &mut ChangeList) {
        for (&log_id, list) in &self.lists {
            for (page_index, page) in list.runs.chunks(RUNS_PER_PAGE).enumerate() {
                changes.set(&Key::MergePage(log_id, page_index), &page);
            }
        }
    }

    /// `pages` is keyed by log and page index.
    pub fn restore(pages: BTreeMap<(LogId, usize), Vec<Run>>) -> Self {
        let mut lists = BTreeMap::<LogId, MergeList>::new();
        for ((log_id, _), mut page) in pages {
            let list = lists.entry(log_id).or_default();
            list.runs.append(&mut page);
            list.stored_run_count = list.runs.len();
        }
        lists.values_mut().for_each(|list| list.runs.shrink_to_fit());
        Self { lists, dirty_log_ids: Vec::new() }
    }
}
