//! What a log remembers of each producer's last abort, so that no delayed message undoes it.
//!
//! Before KIP-890 an abort keeps the epoch, and librdkafka then reuses the sequences of the batches
//! whose responses it has missed. So such a batch looks like one of the next transaction.

use forklog_encoding::wire_format;
use forklog_kafka::records::BatchHeader;

use super::{OpenTransaction, TransactionId};
use crate::shard::producer::ProducedBatch;
use crate::shard::{AppendError, SessionId, Shard, is_sequence_after};
use crate::{LogId, TopicId};

/// In one shard: for topics, and again for forks.
const MAX_ABORT_COUNT: usize = 2048;
const NO_EPOCH: i16 = -1;

#[wire_format]
#[derive(Clone, Copy)]
pub(in crate::shard) struct LastAbort {
    number: u64,
    epoch: i16,
    is_fork: bool,
    /// The session of the epoch's latest batch since the abort.
    session_id: Option<SessionId>,
    /// The lowest sequence that was refused in that session, until the client repeats it.
    refused_sequence: Option<i32>,
}

impl Shard {
    pub(super) fn record_abort(&mut self, log_id: LogId, open: &OpenTransaction) {
        self.insert_abort((log_id, open.root_id), open.transaction.id, open.transaction.epoch);
    }

    /// For an `End` that has overtaken its `Begin`. No batch was sent, so no session needs to be confirmed.
    pub(super) fn record_unopened_abort(&mut self, log: (LogId, TopicId), id: TransactionId) {
        match self.transactions.aborts.get_mut(&(log.0, id.producer_id)) {
            Some(abort) => abort.number = abort.number.max(id.number),
            None => self.insert_abort(log, id, NO_EPOCH),
        }
    }

    /// At the limit, forgets the abort of the oldest transaction.
    fn insert_abort(&mut self, (log_id, root_id): (LogId, TopicId), id: TransactionId, epoch: i16) {
        let (TransactionId { producer_id, number }, is_fork) = (id, log_id.owner_id != root_id);
        let aborts = &mut self.transactions.aborts;
        let abort = LastAbort { number, epoch, is_fork, session_id: None, refused_sequence: None };
        aborts.insert((log_id, producer_id), abort);
        let of_class = aborts.iter().filter(|(_, other)| other.is_fork == is_fork);
        if aborts.len() > MAX_ABORT_COUNT
            && of_class.clone().count() > MAX_ABORT_COUNT
            && let Some((&oldest_key, _)) = of_class.min_by_key(|(_, other)| other.number)
        {
            aborts.remove(&oldest_key);
        }
    }

    /// Whether the log has aborted this transaction, or a later one of its producer.
    pub(super) fn has_abort_since(&self, log_id: LogId, id: TransactionId) -> bool {
        let abort = self.transactions.aborts.get(&(log_id, id.producer_id));
        abort.is_some_and(|abort| abort.number >= id.number)
    }

    fn find_abort_in_epoch(&self, log_id: LogId, header: &BatchHeader) -> Option<LastAbort> {
        let abort = self.transactions.aborts.get(&(log_id, header.producer_id)).copied();
        abort.filter(|abort| header.is_transactional && abort.epoch == header.producer_epoch)
    }

    /// After an abort in its epoch, refuses a session's batches until it repeats the first. Only a
    /// client that has received the refusal does that, so all its later batches follow the abort.
    pub(in crate::shard) fn confirm_session(
        &mut self,
        log_id: LogId,
        ProducedBatch { header, evidence, .. }: ProducedBatch,
    ) -> Result<(), AppendError> {
        let Some((abort, evidence)) = self.find_abort_in_epoch(log_id, header).zip(evidence) else {
            return Ok(());
        };
        let session_id = evidence.session_id;
        let sequence = header.base_sequence;
        let refused_sequence = match abort.refused_sequence {
            _ if abort.session_id != Some(session_id) => Some(sequence),
            None => return Ok(()),
            Some(refused) if refused == sequence => None,
            Some(refused) if is_sequence_after(sequence, refused) => Some(refused),
            Some(_) => Some(sequence),
        };
        let abort = LastAbort { session_id: Some(session_id), refused_sequence, ..abort };
        self.transactions.aborts.insert((log_id, header.producer_id), abort);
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
