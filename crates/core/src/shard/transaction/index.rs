//! The transactions of each log as readers see them. All offsets are the log's own.

use std::ops::Range;

use forklog_encoding::wire_format;

use super::tracked_map::TrackedMap;
use super::{OpenTransaction, Outcome};
use crate::LogId;
use crate::changes::ChangeList;
use crate::shard::Shard;
use crate::shard::checkpoint::Key;

/// The producer's transactional batches within `offsets` are aborted.
#[wire_format]
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AbortedTransaction {
    pub producer_id: i64,
    pub offsets: Range<i64>,
}

#[derive(Default)]
pub(in crate::shard) struct TransactionIndex {
    /// By log and first offset.
    pub aborted: TrackedMap<(LogId, i64), AbortedTransaction>,
}

impl TransactionIndex {
    pub fn write_changes(&mut self, changes: &mut ChangeList) {
        self.aborted.write_changes(changes, |&(log_id, key)| Key::AbortedTransaction(log_id, key));
    }
}

impl Shard {
    /// Runs after the first batch of `open` was appended to `log_id`, at `open.first_offset`.
    pub(super) fn index_transaction_start(&mut self, _log_id: LogId, _open: &OpenTransaction) {}

    /// Runs after `ended` has left the open transactions of `log_id`, in which it has the records within
    /// `offsets`. The marker is at `offsets.end`. A dropped log gets none, and ends there.
    pub(super) fn index_transaction_end(
        &mut self,
        log_id: LogId,
        ended: &OpenTransaction,
        (offsets, outcome): (Range<i64>, Outcome),
    ) {
        if outcome == Outcome::Aborted {
            let (key, producer_id) = ((log_id, offsets.start), ended.transaction.id.producer_id);
            self.transactions
                .index
                .aborted
                .insert(key, AbortedTransaction { producer_id, offsets });
        }
    }

    /// The first offset of the earliest open transaction with records in `log_id`.
    pub fn find_first_unstable_offset(&self, log_id: LogId) -> Option<i64> {
        self.iter_open_transactions(log_id).filter_map(|open| open.first_offset).min()
    }

    /// The aborted transactions that overlap `offsets`, by first offset.
    pub fn iter_aborted_transactions(
        &self,
        log_id: LogId,
        offsets: Range<i64>,
    ) -> impl Iterator<Item = &AbortedTransaction> {
        let started = self.transactions.index.aborted.range((log_id, 0)..(log_id, offsets.end));
        started.map(|(_, aborted)| aborted).filter(move |a| a.offsets.end > offsets.start)
    }
}
