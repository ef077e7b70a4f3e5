//! Which transactions of its logs a topic or fork shows. See `docs/internals/committed-reads.md`.

use std::ops::Range;

use forklog_kafka::records::AbortedBatches;

use super::index::{OpenAtOffset, TransactionStart};
use crate::fork::{Extent, Prefix, TransactionActivity, TransactionCut};
use crate::shard::view::Span;
use crate::shard::{LogSource, ReadError, Shard};
use crate::{LogId, TopicId};

/// With the size of a section, it bounds the time that the plan of one read takes.
const MAX_LISTED_ABORT_COUNT: usize = 1024;

/// Where a fork point lies in one of the logs that its prefix reads.
pub struct LogBoundary {
    pub log_id: LogId,
    /// The log's own offsets that the fork reads.
    pub offsets: Range<i64>,
    pub open: OpenAtOffset,
}

impl TransactionStart {
    pub fn create_cut(self, owner_id: TopicId) -> TransactionCut {
        TransactionCut { owner_id, producer_id: self.producer_id, first_offset: self.first_offset }
    }
}

impl Shard {
    /// The own offset of the first record of the earliest open transaction in `log_id`.
    pub fn find_first_unstable_offset(&self, log_id: LogId) -> Option<i64> {
        self.transactions.index.get_open(log_id).first().map(|start| start.first_offset)
    }

    /// Whether a log that `source` reads has had a transaction.
    pub fn has_transactions(&self, source: &LogSource) -> bool {
        let index = &self.transactions.index;
        source.iter_log_ids().any(|log_id| !index.get_sections(log_id).is_empty())
    }

    /// Whether `log_id` has a transactional batch or a marker at or above the own `offset`.
    pub fn has_transactions_from(&self, log_id: LogId, offset: i64) -> bool {
        !self.transactions.index.get_sections_after(log_id, offset).is_empty()
    }

    /// The logs of `source` that have had a transaction, and whose later markers it receives.
    fn iter_active_logs(&self, source: &LogSource) -> impl Iterator<Item = LogId> {
        let is_stopped = self.find_stop_offset(source).is_some();
        source.list_growing_logs().into_iter().filter(move |&log_id| {
            (!is_stopped || log_id.owner_id != source.root_id)
                && !self.transactions.index.get_sections(log_id).is_empty()
        })
    }

    /// Where readers of `source` see the own offset `offset` of `log_id`, one of its growing logs.
    pub fn translate_own_offset(&self, source: &LogSource, log_id: LogId, mut offset: i64) -> i64 {
        if self.merge_lists.get(log_id).is_some() {
            offset = self.get_visible_offset(log_id, offset);
        }
        for upper_id in source.list_growing_logs().into_iter().filter(|id| *id > log_id) {
            if let Some((list, log)) = self.merge_lists.get(upper_id).zip(self.get_log(upper_id)) {
                offset = list.find_fork_offset(offset, log.end_offset);
            }
        }
        offset
    }

    /// The last stable offset of `source`, which has the readable `offsets`, unless it is their end.
    /// A transaction that `source` cuts delays nothing, since its batches are hidden.
    #[inline]
    pub fn find_unstable_offset(&self, source: &LogSource, offsets: &Range<i64>) -> Option<i64> {
        if self.transactions.index.is_empty() {
            return None;
        }
        let find_offset = |log_id: LogId| {
            let is_cut = |start: &TransactionStart| {
                source.prefix.cuts.iter().any(|cut| {
                    (cut.owner_id, cut.producer_id) == (log_id.owner_id, start.producer_id)
                        && cut.first_offset <= start.first_offset
                })
            };
            let start = self.transactions.index.get_open(log_id).iter().find(|s| !is_cut(s))?;
            Some(self.translate_own_offset(source, log_id, start.first_offset))
        };
        let offset = self.iter_active_logs(source).filter_map(find_offset).min()?;
        Some(offset.max(offsets.start)).filter(|offset| *offset < offsets.end)
    }

    /// The open transactions of the logs that `source` follows, each with the offset at which readers
    /// of `source` see its first record.
    pub fn list_open_transactions(&self, source: &LogSource) -> Vec<(TransactionCut, i64)> {
        let list_open = |log_id: LogId| {
            self.transactions.index.get_open(log_id).iter().map(move |start| {
                let offset = self.translate_own_offset(source, log_id, start.first_offset);
                (start.create_cut(log_id.owner_id), offset)
            })
        };
        self.iter_active_logs(source).flat_map(list_open).collect()
    }

    /// A stop acts as a fork point.
    fn list_stop_cuts(&self, source: &LogSource) -> Vec<TransactionCut> {
        let Some(stop_offset) = self.find_stop_offset(source) else { return Vec::new() };
        let log_id = LogId { owner_id: source.root_id, ..source.log_id };
        let open = self.transactions.index.find_open_at(log_id, stop_offset).transactions;
        open.into_iter().map(|start| start.create_cut(source.root_id)).collect()
    }

    /// Cuts the open transactions off `contents`, which are all records that `source` has now.
    pub(in crate::shard) fn cut_open_transactions(
        &self,
        source: &LogSource,
        contents: &mut Prefix,
    ) {
        if self.transactions.index.is_empty() || contents.start == contents.end {
            return;
        }
        let (mut cuts, mut end_offsets) = (self.list_stop_cuts(source), Vec::new());
        for log_id in self.iter_active_logs(source) {
            let open = self.transactions.index.get_open(log_id).iter();
            cuts.extend(open.map(|start| start.create_cut(log_id.owner_id)));
            end_offsets.extend(self.get_log(log_id).map(|log| (log_id.owner_id, log.end_offset)));
        }
        contents.add_cuts(cuts);
        let unstable_offset = self.find_unstable_offset(source, &(contents.start..contents.end));
        contents.activity = (!end_offsets.is_empty())
            .then(|| Box::new(TransactionActivity { unstable_offset, end_offsets }));
    }

    /// The end of the own `offsets` of `log_id`.
    pub fn find_boundary(&self, log_id: LogId, offsets: Range<i64>) -> LogBoundary {
        let open = self.transactions.index.find_open_at(log_id, offsets.end);
        LogBoundary { log_id, offsets, open }
    }

    /// Extends `offsets` of `log_id` to the end of their section, if the log retains that part, and each
    /// transaction that starts below them has ended there.
    pub fn extend_boundary(&self, log_id: LogId, offsets: Range<i64>) -> Option<LogBoundary> {
        let index = &self.transactions.index;
        let section_end = index.get_sections_after(log_id, offsets.end).first()?.offsets.end;
        let open = index.find_open_at(log_id, section_end).transactions;
        // A pass and a drop delete the chunks that no fork pins.
        (self.get_log(log_id)?.start_offset.max(self.get_base(log_id).horizon) <= offsets.end
            && !self.is_dropped(log_id.owner_id)
            && open.iter().all(|start| start.first_offset >= offsets.start))
        .then(|| LogBoundary {
            offsets: offsets.start..section_end,
            ..self.find_boundary(log_id, offsets)
        })
    }

    /// Whether the index can have pruned the section with the transactions that were open at the own
    /// `offset` of `log_id`. Such a section loses the records on both sides of `offset` first.
    fn may_lack_section(&self, log_id: LogId, offset: i64) -> bool {
        let next = self.transactions.index.get_sections_after(log_id, offset).first();
        next.is_some_and(|section| section.offsets.start > offset)
            && self.skip_deleted_offsets(log_id, offset - 1) > offset
    }

    /// Where `offset` of `contents` lies in each of their logs that has had transactions. If its section
    /// can be pruned, the scan starts at 0, since any earlier batch can be of an open transaction.
    pub fn list_boundaries(
        &self,
        source: &LogSource,
        contents: &Prefix,
        offset: i64,
    ) -> Vec<LogBoundary> {
        let root_log_id = LogId { owner_id: source.root_id, ..source.log_id };
        let offsets = contents.start.min(offset)..offset;
        let find_boundary = |Extent { owner_id, offsets }| {
            let log_id = LogId { owner_id, ..root_log_id };
            self.transactions.index.get_sections(log_id).first()?;
            let mut boundary = self.find_boundary(log_id, offsets);
            // At an earlier end of a log that does not grow, `contents` have exact cuts.
            let end = boundary.offsets.end;
            if (end == offset || source.list_growing_logs().contains(&log_id))
                && self.may_lack_section(log_id, end)
            {
                boundary.open = OpenAtOffset { scan_offset: 0, transactions: Vec::new() };
            }
            Some(boundary)
        };
        let extents = self.list_exact_extents(root_log_id, contents, offsets);
        extents.into_iter().filter_map(find_boundary).collect()
    }

    /// The logs with transactions in which `offsets` of `contents` end earlier than `contents` do.
    pub fn list_new_boundaries(
        &self,
        source: &LogSource,
        contents: &Prefix,
        offsets: Range<i64>,
    ) -> Vec<LogBoundary> {
        let root_log_id = LogId { owner_id: source.root_id, ..source.log_id };
        let list_extents = |offsets| self.list_exact_extents(root_log_id, contents, offsets);
        let all_extents = list_extents(offsets.start..contents.end);
        let create_boundary = |Extent { owner_id, offsets }| {
            let (log_id, index) = (LogId { owner_id, ..root_log_id }, &self.transactions.index);
            let is_earlier =
                |all: &Extent| all.owner_id == owner_id && offsets.end < all.offsets.end;
            // A fork point at the horizon reads nothing of the topic's own log.
            let is_read = !offsets.is_empty()
                || owner_id == source.root_id && offsets.end == contents.base.horizon;
            (is_read
                && all_extents.iter().any(is_earlier)
                && !index.get_sections(log_id).is_empty())
            .then(|| self.find_boundary(log_id, offsets))
        };
        list_extents(offsets).into_iter().filter_map(create_boundary).collect()
    }

    /// The batches in `offsets` that a `read_committed` reader of `source` must not see. `offsets` are
    /// contiguous in one log. If they have very many, this lowers their end.
    #[inline]
    pub fn list_aborted_batches(
        &self,
        source: &LogSource,
        offsets: &mut Range<i64>,
    ) -> Result<AbortedBatches, ReadError> {
        let index = &self.transactions.index;
        if index.is_empty() {
            return Ok(AbortedBatches::default());
        }
        let Span { log_id, shift, .. } = self.find_source_span(source, offsets.start)?;
        let mut own_offsets = offsets.start - shift..offsets.end - shift;
        let mut aborted = index.list_aborted(log_id, &mut own_offsets, MAX_LISTED_ABORT_COUNT);
        offsets.end = own_offsets.end + shift;
        let cuts = source.prefix.cuts.iter().copied().chain(self.list_stop_cuts(source));
        let cuts = cuts.filter(|cut| cut.owner_id == log_id.owner_id);
        let cuts = cuts.filter(|cut| cut.first_offset < own_offsets.end);
        aborted.extend(cuts.map(|cut| (cut.producer_id, cut.first_offset..own_offsets.end)));
        for (_, range) in &mut aborted {
            *range = range.start + shift..range.end + shift;
        }
        Ok(aborted.into())
    }
}
