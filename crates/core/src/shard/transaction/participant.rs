//! A shard as a participant: which producers may write transactional batches to a log, and the markers.

use std::sync::Arc;

use forklog_encoding::wire_format;
use forklog_kafka::records::{BatchHeader, Fingerprint, GAP_TIMESTAMP, StoredBatch, create_marker};

use super::aborts::LastAbort;
use super::{Outcome, Participant, Transaction, TransactionId};
use crate::shard::append::create_batch;
use crate::shard::producer::{ProducedBatch, add_sequences, is_sequence_after};
use crate::shard::{
    AppendError, AppendItem, Appended, FollowedLogs, SessionId, Shard, ShardOutput,
};
use crate::{LogId, TopicId};

/// A transaction between its `Begin` and its `End` in one log.
#[wire_format]
#[derive(Clone, Debug)]
pub struct OpenTransaction {
    pub transaction: Arc<Transaction>,
    /// The own offset of its first batch in the log.
    pub first_offset: Option<i64>,
    pub root_id: TopicId,
    key_digest: u64,
    /// Present once it has records in a continuous fork, whose marker needs the parent's end offset.
    followed: Option<Box<FollowedLogs>>,
    /// Replaces the log's last abort if the shard has none. No eviction can restart its confirmation.
    #[tag(177)]
    pub(super) assumed_abort: Option<LastAbort>,
    /// See [`Shard::confirm_session`].
    #[tag(178)]
    pub(super) presumed_session_id: Option<SessionId>,
    /// That of its first batch.
    #[tag(191)]
    batch_timeout_ms: Option<u32>,
    /// That batch has a timeout, and skips sequences after an abort. Any other gap is refused.
    #[tag(192)]
    has_gap: bool,
    /// See [`Shard::record_refused_batch`].
    #[tag(194)]
    refused_end: Option<BatchEnd>,
}

/// The sequence and the fingerprint of a batch's last record.
type BatchEnd = (i32, Fingerprint);

fn find_batch_end(ProducedBatch { header, evidence, .. }: ProducedBatch) -> Option<BatchEnd> {
    let sequence = add_sequences(header.base_sequence, header.record_count - 1);
    Some((sequence, evidence?.content.digest.last_fingerprint))
}

/// What the logs of one shard know about the batches of an open transaction.
#[wire_format]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BatchSummary {
    pub term: u64,
    /// See [`AppendItem::batch_timeout_ms`].
    pub batch_timeout_ms: Option<u32>,
    /// A first batch with that timeout skips sequences.
    pub has_gap: bool,
}

impl Shard {
    /// Includes the transactions that have no record in the log yet.
    pub fn iter_open_transactions(&self, log_id: LogId) -> impl Iterator<Item = &OpenTransaction> {
        self.transactions.open.range((log_id, 0)..=(log_id, i64::MAX)).map(|(_, open)| open)
    }

    /// Returns `None` if a log that is not dropped has no batch of the open transaction `id`, or lacks
    /// the records of a refused one.
    pub fn summarize_batches(
        &self,
        id: TransactionId,
        log_ids: impl Iterator<Item = LogId>,
        term: u64,
    ) -> Option<BatchSummary> {
        let mut summary = BatchSummary { term, batch_timeout_ms: None, has_gap: false };
        for log_id in log_ids.filter(|log_id| !self.is_closed(log_id.owner_id)) {
            let open = self.transactions.open.get(&(log_id, id.producer_id));
            let open = open.filter(|o| o.transaction.id == id && o.first_offset.is_some());
            let open = open.filter(|open| open.refused_end.is_none())?;
            summary.batch_timeout_ms = summary.batch_timeout_ms.or(open.batch_timeout_ms);
            summary.has_gap |= open.has_gap;
        }
        Some(summary)
    }

    fn has_moved_participant(&self, participants: &[Participant]) -> bool {
        participants.iter().any(|participant| match participant {
            Participant::Log(log) => {
                self.check_partition(log.root_id, log.log_id.partition).is_err()
            }
            Participant::Group(key) => self.check_group(key).is_err(),
        })
    }

    pub(super) fn begin_transaction(
        &mut self,
        transaction: &Arc<Transaction>,
        participants: &[Participant],
        entry_time: (u64, i64),
        on_change: &mut impl FnMut((LogId, Option<&StoredBatch>)),
    ) -> ShardOutput {
        if self.has_moved_participant(participants) {
            return ShardOutput::Moved;
        }
        let key_digest = transaction.key.compute_digest();
        for participant in participants {
            let log = match participant {
                Participant::Log(log) => log,
                Participant::Group(key) => {
                    self.begin_in_group(key, transaction);
                    continue;
                }
            };
            let key = (log.log_id, transaction.id.producer_id);
            if self.is_closed(log.log_id.owner_id)
                || self.has_abort_since(log.log_id, transaction.id)
                || self
                    .transactions
                    .open
                    .get(&key)
                    .is_some_and(|o| o.transaction.id >= transaction.id)
            {
                continue;
            }
            // The coordinator has ended the earlier transaction here, so a delayed `Begin` reopened it.
            self.end_in_log(key, Outcome::Aborted, entry_time, on_change);
            let open = OpenTransaction {
                transaction: transaction.clone(),
                first_offset: None,
                root_id: log.root_id,
                key_digest,
                followed: None,
                assumed_abort: None,
                presumed_session_id: None,
                batch_timeout_ms: None,
                has_gap: false,
                refused_end: None,
            };
            self.transactions.open.insert(key, open);
        }
        ShardOutput::None
    }

    pub(super) fn end_transaction(
        &mut self,
        (id, outcome): (TransactionId, Outcome),
        participants: &[Participant],
        entry_time: (u64, i64),
        on_change: &mut impl FnMut((LogId, Option<&StoredBatch>)),
    ) -> ShardOutput {
        if self.has_moved_participant(participants) {
            return ShardOutput::Moved;
        }
        for participant in participants {
            let log = match participant {
                Participant::Log(log) => log,
                Participant::Group(key) => {
                    self.end_in_group(key, (id, outcome), entry_time.1);
                    continue;
                }
            };
            let key = (log.log_id, id.producer_id);
            if self.transactions.open.get(&key).is_some_and(|open| open.transaction.id == id) {
                self.end_in_log(key, outcome, entry_time, on_change);
            } else if outcome == Outcome::Aborted && !self.is_closed(log.log_id.owner_id) {
                self.record_unopened_abort((log.log_id, log.root_id), id);
            }
        }
        ShardOutput::None
    }

    /// A dropped log gets its marker too, since forks can still read it.
    fn end_in_log(
        &mut self,
        key @ (log_id, producer_id): (LogId, i64),
        outcome: Outcome,
        (term, time_ms): (u64, i64),
        on_change: &mut impl FnMut((LogId, Option<&StoredBatch>)),
    ) {
        let Some(open) = self.transactions.open.remove(&key) else { return };
        match outcome {
            Outcome::Aborted => self.record_abort(log_id, &open),
            Outcome::Committed => self.keep_assumed_abort(log_id, &open),
        }
        let Some((first_offset, log)) = open.first_offset.zip(self.get_log(log_id)) else { return };
        let (own_offset, is_commit) = (log.end_offset, outcome == Outcome::Committed);
        let marker = create_marker((producer_id, open.transaction.epoch), is_commit, GAP_TIMESTAMP);
        let marker = create_batch(term, marker);
        let marker = self.append_marker(log_id, open.followed.as_deref(), marker, time_ms);
        let position = marker.is_some().then_some((own_offset, time_ms));
        self.index_transaction_end(log_id, (producer_id, outcome), position);
        if is_commit {
            self.record_log_commit(open.transaction.id, (log_id, first_offset), time_ms);
        }
        on_change((log_id, marker.as_ref()));
    }

    /// Returns the marker at the offset that readers see. Returns `None` for a continuous fork whose
    /// parent was collected, which happens only after the fork's own drop.
    fn append_marker(
        &mut self,
        log_id: LogId,
        followed: Option<&FollowedLogs>,
        marker: StoredBatch,
        time_ms: i64,
    ) -> Option<StoredBatch> {
        let own_offset = self.get_log(log_id)?.end_offset;
        if let Some(followed) = followed {
            let parent_end = self.get_followed_end(followed, log_id, u64::MAX)?;
            if parent_end < self.iter_own_runs(log_id, own_offset - 1).next()?.parent_offset {
                return None;
            }
            self.merge_lists.start_run(log_id, own_offset, parent_end..parent_end);
        }
        self.get_log_for_update(log_id)?.push_batch(marker.clone(), time_ms);
        Some(StoredBatch { base_offset: self.get_visible_offset(log_id, own_offset), ..marker })
    }

    /// Fails unless the transaction of a transactional batch is open in the item's log.
    pub(in crate::shard) fn check_open_transaction(
        &self,
        item: &AppendItem,
        header: &BatchHeader,
    ) -> Result<(), AppendError> {
        let open = self.transactions.open.get(&(item.log_id, header.producer_id));
        let is_match = |open: &&OpenTransaction| {
            (open.transaction.epoch, open.key_digest)
                == (header.producer_epoch, item.transaction_key_digest)
        };
        open.filter(is_match).map(drop).ok_or(AppendError::NoOpenTransaction)
    }

    /// With [`AppendItem::presumes_session`], records that the transaction lacks the batch. Sequences have
    /// no gap, so it has all parts of that batch once it has the last record under the same sequence.
    pub(in crate::shard) fn record_refused_batch(
        &mut self,
        item: &AppendItem,
        produced: ProducedBatch,
    ) {
        let Some(end) = find_batch_end(produced).filter(|_| item.presumes_session) else { return };
        let open = self.transactions.open.get_mut(&(item.log_id, produced.header.producer_id));
        let open = open.expect("the transaction is open");
        if open.refused_end.is_none_or(|(sequence, _)| is_sequence_after(end.0, sequence)) {
            open.refused_end = Some(end);
        }
    }

    /// Fails for the retry of a batch that an earlier transaction has stored, and may have aborted.
    #[inline]
    pub(in crate::shard) fn check_transactional_retry(
        &self,
        item: &AppendItem,
        header: &BatchHeader,
        appended: Appended,
    ) -> Result<(), AppendError> {
        if !(header.is_transactional && appended.is_retry) {
            return Ok(());
        }
        match self.transactions.open[&(item.log_id, header.producer_id)].first_offset {
            Some(first) if self.get_visible_offset(item.log_id, first) <= appended.base_offset => {
                Ok(())
            }
            _ => Err(self.convert_sequence_error(
                item.log_id,
                header,
                AppendError::DuplicateSequence,
            )),
        }
    }

    /// Call it after a batch that passed [`Self::check_open_transaction`] was appended at `own_offset`.
    pub(in crate::shard) fn record_transactional_batch(
        &mut self,
        item: &AppendItem,
        produced: ProducedBatch,
        own_offset: i64,
        time_ms: i64,
    ) {
        let (producer_id, size) = (produced.header.producer_id, item.batch_size as usize);
        self.index_transactional_batch((item.log_id, own_offset), producer_id, (size, time_ms));
        let key = (item.log_id, producer_id);
        let refused_end = self.transactions.open[&key].refused_end;
        if refused_end.is_some() && refused_end == find_batch_end(produced) {
            self.transactions.open.get_mut(&key).expect("the transaction is open").refused_end =
                None;
        }
        if self.transactions.open[&key].first_offset.is_none() {
            let open = self.transactions.open.get_mut(&key).expect("the transaction is open");
            open.first_offset = Some(own_offset);
            open.batch_timeout_ms = item.batch_timeout_ms;
            open.has_gap = item.records_gap && item.batch_timeout_ms.is_some();
            open.followed = item.tail_origin.as_ref().and_then(|origin| origin.followed.clone());
        }
    }
}
