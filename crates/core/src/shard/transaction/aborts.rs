//! What a log remembers of each producer's last abort, so that no delayed message undoes it.
//!
//! Before KIP-890 an abort keeps the epoch, and librdkafka then reuses the sequences of the batches
//! whose responses it has missed. So such a batch looks like one of the next transaction.

use forklog_encoding::wire_format;
use forklog_kafka::records::BatchHeader;

use super::{OpenTransaction, TransactionId};
use crate::shard::producer::ProducedBatch;
use crate::shard::{AppendError, AppendItem, SessionId, Shard, is_sequence_after};
use crate::{LogId, TopicId};

const NO_EPOCH: i16 = -1;

#[wire_format]
#[derive(Clone, Copy, Debug, PartialEq)]
pub(in crate::shard) struct LastAbort {
    pub number: u64,
    epoch: i16,
    pub is_fork: bool,
    /// The session of the epoch's latest batch since the abort.
    session_id: Option<SessionId>,
    /// The lowest sequence that was refused in that session, until the client repeats it.
    refused_sequence: Option<i32>,
}

impl LastAbort {
    pub(super) fn new((log_id, root_id): (LogId, TopicId), number: u64, epoch: i16) -> Self {
        let is_fork = log_id.owner_id != root_id;
        Self { number, epoch, is_fork, session_id: None, refused_sequence: None }
    }

    fn for_transaction(log_id: LogId, open: &OpenTransaction) -> Self {
        Self::new((log_id, open.root_id), open.transaction.id.number, open.transaction.epoch)
    }
}

impl Shard {
    pub(super) fn record_abort(&mut self, log_id: LogId, open: &OpenTransaction) {
        let key = (log_id, open.transaction.id.producer_id);
        self.transactions.aborts.insert_abort(key, LastAbort::for_transaction(log_id, open));
    }

    /// After a commit, spares the producer's next transactions the confirmation of its session.
    pub(super) fn keep_assumed_abort(&mut self, log_id: LogId, open: &OpenTransaction) {
        if let Some(abort) = open.assumed_abort {
            self.transactions.aborts.insert_abort((log_id, open.transaction.id.producer_id), abort);
        }
    }

    /// For an `End` that has overtaken its `Begin`. No batch was sent, so no session needs to be confirmed.
    pub(super) fn record_unopened_abort(&mut self, log: (LogId, TopicId), id: TransactionId) {
        let (aborts, key) = (&mut self.transactions.aborts, (log.0, id.producer_id));
        match aborts.get_abort(key) {
            Some(abort) => aborts
                .replace_abort(key, LastAbort { number: abort.number.max(id.number), ..abort }),
            None => aborts.insert_abort(key, LastAbort::new(log, id.number, NO_EPOCH)),
        }
    }

    /// Whether the log has aborted this transaction, or a later one of its producer.
    pub(super) fn has_abort_since(&self, log_id: LogId, id: TransactionId) -> bool {
        let abort = self.transactions.aborts.get_abort((log_id, id.producer_id));
        abort.is_some_and(|abort| abort.number >= id.number)
    }

    fn find_recorded_abort(&self, log_id: LogId, header: &BatchHeader) -> Option<LastAbort> {
        let abort = self.transactions.aborts.get_abort((log_id, header.producer_id));
        abort.filter(|abort| abort.epoch == header.producer_epoch)
    }

    /// The table can have evicted an abort, so any of the epoch counts as one in this log.
    fn find_abort_in_epoch(&self, log_id: LogId, header: &BatchHeader) -> Option<LastAbort> {
        let open = self.transactions.open.get(&(log_id, header.producer_id));
        let open = open.filter(|_| header.is_transactional)?;
        let assume_abort = || LastAbort::for_transaction(log_id, open);
        (self.find_recorded_abort(log_id, header).or(open.assumed_abort))
            .or_else(|| open.transaction.follows_abort.then(assume_abort))
    }

    /// Whether the batch would be the first of its transaction in the log, after an abort in its epoch.
    pub(in crate::shard) fn is_first_after_abort(
        &self,
        log_id: LogId,
        header: &BatchHeader,
    ) -> bool {
        self.find_abort_in_epoch(log_id, header).is_some()
            && self.transactions.open[&(log_id, header.producer_id)].first_offset.is_none()
    }

    /// After an abort in its epoch, refuses a session's batches until it repeats the first. Only a
    /// client that has received the refusal does that, so all its later batches follow the abort.
    ///
    /// With [`AppendItem::presumes_session`], it accepts the transaction's first session instead. The
    /// client writes to each log that it adds, so if that session is an abandoned one, a second follows.
    /// One that repeats the last batch takes over, since the stored records are then the client's own.
    pub(in crate::shard) fn confirm_session(
        &mut self,
        item: &AppendItem,
        produced @ ProducedBatch { header, evidence, .. }: ProducedBatch,
    ) -> Result<(), AppendError> {
        let key @ (log_id, _) = (item.log_id, header.producer_id);
        let Some((abort, evidence)) = self.find_abort_in_epoch(log_id, header).zip(evidence) else {
            return Ok(());
        };
        let (session_id, sequence) = (evidence.session_id, header.base_sequence);
        let open = &self.transactions.open[&key];
        let is_empty = open.first_offset.is_none();
        if !is_empty && let Some(presumed_id) = open.presumed_session_id {
            if presumed_id != session_id {
                let log = self.get_log(log_id);
                if !log.is_some_and(|log| log.get_state().producers.repeats_last_batch(produced)) {
                    return Err(AppendError::AmbiguousAfterAbort);
                }
                let open = self.transactions.open.get_mut(&key).expect("the transaction is open");
                open.presumed_session_id = Some(session_id);
            }
            return Ok(());
        }
        let is_new = abort.session_id != Some(session_id);
        let is_presumed = is_new && is_empty && item.presumes_session;
        let refused_sequence = match abort.refused_sequence {
            _ if is_new => Some(sequence).filter(|_| !is_presumed),
            None => return Ok(()),
            Some(refused) if refused == sequence => None,
            Some(refused) if is_sequence_after(sequence, refused) => Some(refused),
            Some(_) => Some(sequence),
        };
        let abort = LastAbort { session_id: Some(session_id), refused_sequence, ..abort };
        let is_recorded = self.find_recorded_abort(log_id, header).is_some();
        if is_recorded {
            self.transactions.aborts.replace_abort(key, abort);
        }
        let open = self.transactions.open.get_mut(&key).expect("the transaction is open");
        open.assumed_abort = Some(abort).filter(|_| !is_recorded);
        open.presumed_session_id = Some(session_id).filter(|_| is_presumed);
        refused_sequence.map_or(Ok(()), |_| Err(AppendError::UnconfirmedAfterAbort))
    }

    /// Replaces the error for a used sequence, which is fatal for librdkafka, if an abort explains it.
    pub(in crate::shard) fn convert_sequence_error(
        &self,
        log_id: LogId,
        header: &BatchHeader,
        error: AppendError,
    ) -> AppendError {
        let is_used = match error {
            AppendError::OutOfOrderSequence { expected_sequence } => {
                is_sequence_after(expected_sequence, header.base_sequence)
            }
            error => error == AppendError::DuplicateSequence,
        };
        match is_used && self.find_abort_in_epoch(log_id, header).is_some() {
            true => AppendError::SequenceOfAbortedBatch,
            false => error,
        }
    }
}
