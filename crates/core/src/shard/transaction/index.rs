//! Each log's transactions as readers need them: the open ones, the aborted ones, and those that were
//! open at the start of each *section*. A committed transaction leaves no entry. All offsets are the
//! log's own. See `docs/internals/committed-reads.md`.

use std::collections::BTreeMap;
use std::ops::Range;

use forklog_encoding::wire_format;
use serde::{Deserialize, Serialize};

use super::Outcome;
use crate::changes::ChangeList;
use crate::shard::Shard;
use crate::shard::checkpoint::Key;
use crate::{LogId, TopicId};

/// These bound what a fork point within a section takes to read.
const MAX_SECTION_BATCH_COUNT: u32 = 2048;
const MAX_SECTION_BYTES: usize = 2 << 20;
const MAX_SECTION_LENGTH: i64 = 1 << 16;
const MAX_SECTION_DURATION_MS: i64 = 600_000;

/// A transaction that has records in a log, and no marker yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransactionStart {
    pub producer_id: i64,
    pub first_offset: i64,
}

/// Consecutive batches of a log. No transactional batch or marker lies between two sections.
#[wire_format]
#[derive(Clone, Debug, PartialEq, Eq)]
pub(in crate::shard) struct Section {
    pub offsets: Range<i64>,
    /// The transactions that are open at its start, oldest first.
    initial: Vec<TransactionStart>,
    /// Those that are open now. Only the last section has any.
    open: Vec<TransactionStart>,
    /// The producer ID and the offsets, with the marker, of each transaction that is aborted in it.
    aborted: Vec<(i64, Range<i64>)>,
    batch_count: u32,
    byte_count: usize,
    start_time_ms: i64,
}

impl Section {
    /// No transaction that ends in this section or a later one starts below it.
    fn get_stable_offset(&self) -> i64 {
        self.initial.first().map_or(self.offsets.start, |start| start.first_offset)
    }

    fn is_full(&self, offset: i64, time_ms: i64) -> bool {
        self.batch_count >= MAX_SECTION_BATCH_COUNT
            || self.byte_count >= MAX_SECTION_BYTES
            || offset - self.offsets.start >= MAX_SECTION_LENGTH
            || time_ms - self.start_time_ms >= MAX_SECTION_DURATION_MS
    }
}

/// The transactions that are open at an offset, if the batches from `scan_offset` up to it change none.
#[derive(Debug, PartialEq, Eq)]
pub struct OpenAtOffset {
    pub scan_offset: i64,
    pub transactions: Vec<TransactionStart>,
}

#[derive(Default)]
pub(in crate::shard) struct TransactionIndex {
    /// Ascending, and never empty.
    logs: BTreeMap<LogId, Vec<Section>>,
    /// The sections from this offset have changes that no checkpoint has.
    dirty_offsets: BTreeMap<LogId, i64>,
}

impl TransactionIndex {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.logs.is_empty()
    }

    pub fn get_sections(&self, log_id: LogId) -> &[Section] {
        self.logs.get(&log_id).map_or(&[], Vec::as_slice)
    }

    /// The sections that end after `offset`.
    pub fn get_sections_after(&self, log_id: LogId, offset: i64) -> &[Section] {
        let sections = self.get_sections(log_id);
        &sections[sections.partition_point(|section| section.offsets.end <= offset)..]
    }

    /// Oldest first.
    pub fn get_open(&self, log_id: LogId) -> &[TransactionStart] {
        self.get_sections(log_id).last().map_or(&[], |section| &section.open)
    }

    /// It can lack transactions whose records below `offset` are all deleted.
    pub fn find_open_at(&self, log_id: LogId, offset: i64) -> OpenAtOffset {
        let (scan_offset, open) = match self.get_sections_after(log_id, offset).first() {
            Some(section) => (section.offsets.start.min(offset), &section.initial[..]),
            None => (offset, self.get_open(log_id)),
        };
        let transactions = open.iter().filter(|start| start.first_offset < offset).copied();
        OpenAtOffset { scan_offset, transactions: transactions.collect() }
    }

    /// The aborted transactions that overlap `offsets`. After `max_count`, it lowers the end of
    /// `offsets` to the next section.
    pub fn list_aborted(
        &self,
        log_id: LogId,
        offsets: &mut Range<i64>,
        max_count: usize,
    ) -> Vec<(i64, Range<i64>)> {
        let mut found = Vec::new();
        for section in self.get_sections_after(log_id, offsets.start) {
            if found.len() >= max_count {
                offsets.end = offsets.end.min(section.offsets.start);
            }
            if section.get_stable_offset() >= offsets.end {
                break;
            }
            let overlaps = |(_, range): &&(i64, Range<i64>)| {
                range.start < offsets.end && offsets.start < range.end
            };
            found.extend(section.aborted.iter().filter(overlaps).cloned());
        }
        found
    }

    fn update_last_section(&mut self, log_id: LogId) -> Option<&mut Section> {
        let section = self.logs.get_mut(&log_id)?.last_mut()?;
        self.dirty_offsets.entry(log_id).or_insert(section.offsets.start);
        Some(section)
    }

    /// Returns the section that now ends with the batch or marker at `offsets`.
    fn add_batch(&mut self, log_id: LogId, offsets: Range<i64>, time_ms: i64) -> &mut Section {
        let last = self.update_last_section(log_id);
        if last.as_ref().is_none_or(|last| last.is_full(offsets.start, time_ms)) {
            let open = last.map(|last| std::mem::take(&mut last.open)).unwrap_or_default();
            let section = Section {
                offsets: offsets.clone(),
                initial: open.clone(),
                open,
                aborted: Vec::new(),
                batch_count: 0,
                byte_count: 0,
                start_time_ms: time_ms,
            };
            // Most tails have one section.
            self.logs.entry(log_id).or_insert_with(|| Vec::with_capacity(1)).push(section);
        }
        let section = self.update_last_section(log_id).expect("the log has a section");
        section.offsets.end = offsets.end;
        section.batch_count += 1;
        section
    }

    /// Replaces the section with the same start. It changes no checkpoint.
    pub fn insert_section(&mut self, log_id: LogId, section: Section) {
        let sections = self.logs.entry(log_id).or_default();
        match sections.binary_search_by_key(&section.offsets.start, |other| other.offsets.start) {
            Ok(index) => sections[index] = section,
            Err(index) => sections.insert(index, section),
        }
    }

    /// Returns its sections. It changes no checkpoint.
    pub fn remove_log(&mut self, log_id: LogId) -> Vec<Section> {
        self.logs.remove(&log_id).unwrap_or_default()
    }

    /// Removes the sections that end by `offset`, except the last. It changes no checkpoint.
    pub fn remove_sections_below(&mut self, log_id: LogId, offset: i64) {
        let Some(sections) = self.logs.get_mut(&log_id) else { return };
        let count = sections.partition_point(|section| section.offsets.end <= offset);
        sections.drain(..count.min(sections.len() - 1));
    }

    pub fn write_all(&self, changes: &mut ChangeList) {
        for (&log_id, sections) in &self.logs {
            for section in sections {
                changes.set(&Key::TransactionSection(log_id, section.offsets.start), section);
            }
        }
    }

    pub fn write_changes(&mut self, changes: &mut ChangeList) {
        for (log_id, offset) in std::mem::take(&mut self.dirty_offsets) {
            for section in self.get_sections_after(log_id, offset) {
                changes.set(&Key::TransactionSection(log_id, section.offsets.start), section);
            }
        }
    }
}

impl Shard {
    /// Call it after a transactional batch was appended to `log_id` at `offset`.
    pub(super) fn index_transactional_batch(
        &mut self,
        (log_id, offset): (LogId, i64),
        producer_id: i64,
        (byte_count, time_ms): (usize, i64),
    ) {
        let end_offset = self.get_log(log_id).expect("the log has the batch").end_offset;
        let section = self.transactions.index.add_batch(log_id, offset..end_offset, time_ms);
        section.byte_count += byte_count;
        if section.open.iter().all(|start| start.producer_id != producer_id) {
            section.open.push(TransactionStart { producer_id, first_offset: offset });
        }
    }

    /// Call it when the producer's transaction has ended in `log_id`, with its marker's offset and time.
    pub(super) fn index_transaction_end(
        &mut self,
        log_id: LogId,
        (producer_id, outcome): (i64, Outcome),
        marker: Option<(i64, i64)>,
    ) {
        let index = &mut self.transactions.index;
        let section = match marker {
            Some((offset, time_ms)) => Some(index.add_batch(log_id, offset..offset + 1, time_ms)),
            None => index.update_last_section(log_id),
        };
        let Some(section) = section else { return };
        let position = section.open.iter().position(|start| start.producer_id == producer_id);
        if let Some(start) = position.map(|position| section.open.remove(position))
            && outcome == Outcome::Aborted
        {
            section.aborted.push((producer_id, start.first_offset..section.offsets.end));
        }
    }

    /// Keeps the transactions that are open now known at the present end of each log of `owner_id`.
    pub(in crate::shard) fn close_transaction_sections(&mut self, owner_id: TopicId) {
        for partition in Vec::from_iter(self.get_logs(owner_id).iter().map(|log| log.0)) {
            let log_id = LogId { owner_id, partition };
            if let Some(section) = self.transactions.index.update_last_section(log_id) {
                section.batch_count = MAX_SECTION_BATCH_COUNT;
            }
        }
    }

    /// Deletes the sections below `end_offset` whose transactions have no record left. The last
    /// section stays, since it has the open ones.
    pub(in crate::shard) fn prune_transaction_index(&mut self, log_id: LogId, end_offset: i64) {
        let Some(mut sections) = self.transactions.index.logs.remove(&log_id) else { return };
        let count = sections.partition_point(|section| section.offsets.start < end_offset);
        let is_garbage = |section: &mut Section| {
            self.skip_deleted_offsets(log_id, section.get_stable_offset()) >= section.offsets.end
        };
        let candidates = ..count.min(sections.len() - 1);
        for section in Vec::from_iter(sections.extract_if(candidates, is_garbage)) {
            self.changes.remove(&Key::TransactionSection(log_id, section.offsets.start));
        }
        self.transactions.index.logs.insert(log_id, sections);
    }

    pub(in crate::shard) fn remove_transaction_index(&mut self, log_id: LogId) {
        for section in self.transactions.index.remove_log(log_id) {
            self.changes.remove(&Key::TransactionSection(log_id, section.offsets.start));
        }
    }
}
