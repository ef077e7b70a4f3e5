//! The sequenced, unacknowledged batches of one partition.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use forklog_kafka::protocol::ResponseError;
use forklog_kafka::records::{Compression, ProducerStamp, restamp_batch};

use super::accumulator::{Completion, OpenBatch};
use crate::{ClientError, ProducerIdentity, Result};

/// A broker recognizes the retries of this many latest batches of a producer.
const WINDOW_SIZE: usize = 5;

/// After any failure, the window sends nothing until all its requests have returned and the sender
/// has called [`restart`](Self::restart). It then resends in order, so a partition never has
/// requests on two connections.
#[derive(Default)]
pub(super) struct Window {
    /// In sequence order. A batch acknowledged ahead of an earlier one keeps its slot, so that the
    /// earlier one stays within the broker's memory and completes first.
    batches: VecDeque<SequencedBatch>,
    /// The number of leading `batches` sent since the last restart.
    sent_count: usize,
    in_flight_count: usize,
    next_sequence: i32,
    /// Added to the producer's epoch. A broker tracks the epoch for each partition.
    epoch_increment: i16,
    /// Kafka accepts any sequence from a producer that it does not know, so a second batch could
    /// overtake a refused first one. Until the first is acknowledged, it is sent alone.
    is_known_to_broker: bool,
    failure: Option<Failure>,
}

struct SequencedBatch {
    bytes: Bytes,
    completion: Completion,
    /// `Some` once acknowledged.
    base_offset: Option<i64>,
    was_outcome_unknown: bool,
}

pub(super) struct Failure {
    pub error: ClientError,
    pub recovery: Recovery,
}

pub(super) enum Recovery {
    Resend,
    ResendInNewEpoch,
    Abandon,
}

impl Window {
    pub fn is_empty(&self) -> bool {
        self.batches.is_empty()
    }

    pub fn has_requests_in_flight(&self) -> bool {
        self.in_flight_count > 0
    }

    pub fn has_failed(&self) -> bool {
        self.failure.is_some()
    }

    pub fn has_unsent_batches(&self) -> bool {
        self.sent_count < self.batches.len()
    }

    pub fn has_capacity(&self) -> bool {
        self.batches.len() < if self.is_known_to_broker { WINDOW_SIZE } else { 1 }
    }

    /// Gives `batch` the next sequence numbers and encodes it.
    pub fn push_batch(&mut self, batch: OpenBatch, identity: ProducerIdentity, codec: Compression) {
        let stamp = self.allocate_stamp(identity, batch.completion.record_count);
        self.batches.push_back(SequencedBatch {
            bytes: batch.builder.finish(codec, stamp),
            completion: batch.completion,
            base_offset: None,
            was_outcome_unknown: false,
        });
    }

    fn allocate_stamp(&mut self, identity: ProducerIdentity, record_count: i32) -> ProducerStamp {
        let mut stamp = identity.create_stamp(self.next_sequence);
        stamp.producer_epoch = stamp.producer_epoch.saturating_add(self.epoch_increment);
        self.next_sequence = self.next_sequence.wrapping_add(record_count) & i32::MAX;
        stamp
    }

    /// Returns the ID and the bytes of the next batch to send, and counts it as in flight.
    pub fn start_attempt(&mut self) -> Option<(u64, Bytes)> {
        if !self.is_known_to_broker && self.has_requests_in_flight() {
            return None;
        }
        while let Some(batch) = self.batches.get(self.sent_count) {
            self.sent_count += 1;
            if batch.base_offset.is_none() {
                self.in_flight_count += 1;
                return Some((batch.completion.batch_id, batch.bytes.clone()));
            }
        }
        None
    }

    /// Records the response for `batch_id`.
    pub fn finish_attempt(&mut self, batch_id: u64, result: Result<i64>) {
        self.in_flight_count -= 1;
        let index = self.batches.iter().position(|batch| batch.completion.batch_id == batch_id);
        let index = index.expect("a batch in flight stays in the window");
        let batch = &mut self.batches[index];
        let error = match result {
            Ok(base_offset) => {
                batch.base_offset = Some(base_offset);
                self.is_known_to_broker = true;
                return;
            }
            Err(error) => error,
        };
        batch.was_outcome_unknown |= error.is_outcome_unknown();
        // A later batch is classified only once it is first: its error, such as an out-of-order
        // sequence, can be a consequence of an earlier batch's.
        let recovery = if index == 0 { select_recovery(&error) } else { Recovery::Resend };
        if index == 0 || self.failure.is_none() {
            self.failure = Some(Failure { error, recovery });
        }
    }

    /// Removes the first batch if it is acknowledged, and returns its base offset too.
    pub fn take_acknowledged_batch(&mut self) -> Option<(Completion, i64)> {
        let base_offset = self.batches.front()?.base_offset?;
        self.sent_count = self.sent_count.saturating_sub(1);
        Some((self.batches.pop_front()?.completion, base_offset))
    }

    /// Returns the failure that stopped the window, and rewinds it to the first batch.
    pub fn restart(&mut self) -> Option<Failure> {
        self.sent_count = 0;
        self.failure.take()
    }

    pub fn has_batch_older_than(&self, min_age: Duration) -> bool {
        self.batches
            .front()
            .is_some_and(|batch| batch.completion.creation_time.elapsed() >= min_age)
    }

    /// Removes all batches, none of which is in flight, and fails those not acknowledged. The broker
    /// may or may not have their sequences, so later batches start a new epoch, which also fences
    /// any delayed request.
    pub fn abandon_batches(&mut self, error: &ClientError) -> Vec<(Completion, Result<i64>)> {
        if self.is_empty() {
            return Vec::new();
        }
        self.start_epoch()
            .into_iter()
            .map(|batch| {
                let error = error.clone().with_earlier_outcome(batch.was_outcome_unknown);
                (batch.completion, batch.base_offset.ok_or(error))
            })
            .collect()
    }

    /// Numbers the unacknowledged batches, none of which is in flight, from sequence 0 of a new
    /// epoch. The log has no batch of this producer, so none of them becomes a duplicate.
    pub fn renumber_batches(&mut self, identity: ProducerIdentity) {
        for mut batch in self.start_epoch() {
            if batch.base_offset.is_none() {
                let stamp = self.allocate_stamp(identity, batch.completion.record_count);
                batch.bytes = restamp_batch(batch.bytes, stamp);
            }
            self.batches.push_back(batch);
        }
    }

    /// Returns the batches of the previous epoch.
    fn start_epoch(&mut self) -> VecDeque<SequencedBatch> {
        let epoch_increment = self.epoch_increment.saturating_add(1);
        std::mem::replace(self, Self { epoch_increment, ..Self::default() }).batches
    }

    /// An exhausted window must not send: it would reuse sequences of its last epoch.
    pub fn has_exhausted_epochs(&self, identity: ProducerIdentity) -> bool {
        identity.producer_epoch.saturating_add(self.epoch_increment) == i16::MAX
    }
}

fn select_recovery(error: &ClientError) -> Recovery {
    match error.get_code() {
        // The name was dropped and created again.
        Some(ResponseError::UnknownProducerId) => Recovery::ResendInNewEpoch,
        // The batch would be resent with the same bytes.
        Some(ResponseError::CorruptMessage) => Recovery::Abandon,
        _ if error.is_retriable() => Recovery::Resend,
        _ => Recovery::Abandon,
    }
}
