//! Tracks the retries of a connection's idempotent producers.
//!
//! A batch that is out of sequence usually only overtook the retry of its predecessor. An error that
//! names the gap makes librdkafka start a new epoch for all its partitions, and accepting the batch
//! makes it report the predecessor as delivered. So the batch gets a retriable error until the gap is
//! *confirmed*: clients retry in order, so a batch that starts one round of retries after another has
//! no predecessor left in the client. That is a guess, so librdkafka never gets a plain success after
//! a gap.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::time::Duration;

use forklog_cluster::{RequestError, Result};
use forklog_core::shard::{Appended, is_sequence_after};
use forklog_env::HashMap;
use forklog_kafka::protocol::ResponseError;
use forklog_kafka::records::{BatchDigest, BatchHeader};
use tokio::time::Instant;

use super::outcome::RequestedTopic;
use crate::client_profile::{ClientLibrary, ClientProfile};

/// The refused rounds that confirm a gap. sarama retries 3 times by default.
const CONFIRMATION_REFUSAL_COUNT: u8 = 3;
/// With at most 5 batches in flight, a client that sends more in one round has given up on the first.
const MAX_SUCCESSOR_COUNT: u8 = 4;
/// For a client that starts epochs. The others can spend their retries without any backoff.
const MIN_CONFIRMATION_DURATION: Duration = Duration::from_millis(250);
/// A batch that arrives this long after a refusal was not sent before the client handled it.
const MAX_PIPELINE_DELAY: Duration = Duration::from_secs(1);
/// The table then takes about 600 KiB. A gap without an entry stays retriable.
const MAX_ROUND_COUNT: usize = 3500;
const ROUND_EXPIRY: Duration = Duration::from_secs(10);

/// One producer's batches for one partition. It hashes the request's name or ID, because
/// a batch can fail before that is resolved.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct StreamKey {
    topic_hash: u64,
    partition: i32,
    producer_id: i64,
    producer_epoch: i16,
}

#[derive(Clone, Copy)]
pub(super) struct TrackedBatch<'a> {
    pub topic: &'a RequestedTopic,
    pub partition: i32,
    pub header: BatchHeader,
    pub api_version: i16,
    pub arrival_time: Instant,
}

impl TrackedBatch<'_> {
    fn compute_key(&self) -> StreamKey {
        let topic_hash = BuildHasherDefault::<DefaultHasher>::new().hash_one(self.topic);
        let BatchHeader { producer_id, producer_epoch, .. } = self.header;
        StreamKey { topic_hash, partition: self.partition, producer_id, producer_epoch }
    }

    fn can_start_epoch(&self) -> bool {
        ClientProfile::starts_new_epochs(self.api_version)
    }
}

/// What the earlier attempts with a batch's sequence have shown.
#[derive(Clone, Copy, Default)]
pub(super) struct RetryHistory {
    pub is_gap_confirmed: bool,
    pub may_skip_sequences: bool,
    pub stored_digest: Option<BatchDigest>,
}

#[derive(Clone, Copy)]
struct Gap {
    start_time: Instant,
    refusal_count: u8,
    /// The first batch that got OUT_OF_ORDER_SEQUENCE_NUMBER.
    reported_sequence: Option<i32>,
}

impl Gap {
    fn is_confirmed(&self, batch: TrackedBatch) -> bool {
        self.refusal_count >= CONFIRMATION_REFUSAL_COUNT
            && (!batch.can_start_epoch()
                || batch.arrival_time >= self.start_time + MIN_CONFIRMATION_DURATION)
    }
}

/// Batches with rising sequences, of which the first got a retriable error.
struct FailedRound {
    first_sequence: i32,
    last_sequence: i32,
    successor_count: u8,
    /// What the round's later batches get instead of a sequence error.
    error_code: i16,
    last_refusal_time: Instant,
    /// The gap before the first batch.
    gap: Option<Gap>,
    /// That of the stored batch with `first_sequence`, if the shard has none.
    stored_digest: Option<BatchDigest>,
}

fn is_gap(error: &RequestError) -> bool {
    error.is(ResponseError::OutOfOrderSequenceNumber)
}

/// The code for the batches that reach the log after a batch failed with `error`.
fn select_successor_code(error: &RequestError) -> i16 {
    // Not every client retries the other codes.
    match error.is(ResponseError::NotLeaderOrFollower) || error.is(ResponseError::KafkaStorageError)
    {
        true => error.code,
        false => ResponseError::NotEnoughReplicas.code(),
    }
}

impl FailedRound {
    fn make_retriable(&self, gap_error: &mut RequestError) {
        gap_error.code = self.error_code;
        gap_error.message.push_str("; retry after the earlier batch");
    }

    /// After an error, sarama 1.22 can have no retries left for the batches that follow.
    fn is_abandoned(&self, successor: TrackedBatch) -> bool {
        !successor.can_start_epoch() && self.successor_count > MAX_SUCCESSOR_COUNT
    }

    /// Returns whether the round goes on.
    fn add_successor(&mut self, batch: TrackedBatch, result: &mut Result<Appended>) -> bool {
        match result {
            Ok(_)
                if self.is_abandoned(batch)
                    || batch.arrival_time > self.last_refusal_time + MAX_PIPELINE_DELAY =>
            {
                return false;
            }
            // On a success, librdkafka reports the refused batches as delivered, without offsets.
            Ok(_) => *result = Err(RequestError::timed_out("retry after the earlier batch")),
            Err(error) if is_gap(error) => self.make_retriable(error),
            Err(error) if error.is_retriable() => self.error_code = select_successor_code(error),
            Err(_) => {}
        }
        self.last_refusal_time = Instant::now();
        self.successor_count = self.successor_count.saturating_add(1);
        true
    }
}

#[derive(Default)]
pub(super) struct RetryTracker {
    rounds: HashMap<StreamKey, FailedRound>,
    last_expiry_time: Option<Instant>,
}

impl RetryTracker {
    /// Call it for each batch, in order.
    pub fn record_arrival(&mut self, batch: TrackedBatch, library: ClientLibrary) -> RetryHistory {
        let mut history = self.inspect_round(batch).unwrap_or_default();
        match library {
            ClientLibrary::Librdkafka => history.may_skip_sequences = false,
            ClientLibrary::Sarama => history.may_skip_sequences |= batch.header.producer_epoch > 0,
            ClientLibrary::Java | ClientLibrary::Other => {}
        }
        history
    }

    fn inspect_round(&mut self, batch: TrackedBatch) -> Option<RetryHistory> {
        if self.rounds.is_empty() {
            return None;
        }
        let round = self.rounds.get_mut(&batch.compute_key())?;
        let sequence = batch.header.base_sequence;
        if is_sequence_after(round.first_sequence, sequence) {
            round.gap = None;
        }
        if round.first_sequence != sequence {
            let may_skip_sequences =
                round.is_abandoned(batch) && is_sequence_after(sequence, round.last_sequence);
            return Some(RetryHistory { may_skip_sequences, ..RetryHistory::default() });
        }
        let gap = round.gap.filter(|gap| gap.is_confirmed(batch));
        // A client that goes on in its epoch after the gap was reported starts no epochs either.
        let keeps_epoch = |gap: Gap| {
            !batch.can_start_epoch() || gap.reported_sequence.is_some_and(|other| other != sequence)
        };
        Some(RetryHistory {
            is_gap_confirmed: gap.is_some(),
            may_skip_sequences: gap.is_some_and(keeps_epoch),
            stored_digest: round.stored_digest,
        })
    }

    /// Replaces a `result` that is unsafe to send with a retriable error. Call it for each batch,
    /// in order.
    pub fn record_result(
        &mut self,
        batch: TrackedBatch,
        stored_digest: Option<BatchDigest>,
        result: &mut Result<Appended>,
    ) {
        if batch.header.producer_id < 0 || (result.is_ok() && self.rounds.is_empty()) {
            return;
        }
        self.expire_rounds(batch.arrival_time);
        let (key, sequence) = (batch.compute_key(), batch.header.base_sequence);
        let round = match self.rounds.remove(&key) {
            Some(mut round) if is_sequence_after(sequence, round.last_sequence) => {
                round.last_sequence = sequence;
                round.add_successor(batch, result).then_some(round)
            }
            previous => {
                // A round that starts later has a wider gap: the client gave up on more batches.
                let previous =
                    previous.filter(|round| !is_sequence_after(round.first_sequence, sequence));
                let round =
                    result.as_mut().err().and_then(|error| start_round(batch, previous, error));
                round.map(|round| FailedRound { stored_digest, ..round })
            }
        };
        if self.rounds.len() < MAX_ROUND_COUNT {
            self.rounds.extend(round.map(|round| (key, round)));
        }
    }

    /// Removes the rounds whose retries went to another node.
    fn expire_rounds(&mut self, now: Instant) {
        if now >= *self.last_expiry_time.get_or_insert(now) + ROUND_EXPIRY {
            self.last_expiry_time = Some(now);
            let is_full = self.rounds.len() == MAX_ROUND_COUNT;
            // A client with a long retry backoff must be able to confirm a gap.
            self.rounds.retain(|_, round| {
                now < round.last_refusal_time + ROUND_EXPIRY || (round.gap.is_some() && !is_full)
            });
            self.rounds.shrink_to_fit();
        }
    }
}

/// Handles the `error` of a round's first batch.
fn start_round(
    batch: TrackedBatch,
    previous: Option<FailedRound>,
    error: &mut RequestError,
) -> Option<FailedRound> {
    let (now, sequence) = (Instant::now(), batch.header.base_sequence);
    let is_repeated = previous.as_ref().is_some_and(|round| round.first_sequence == sequence);
    let mut round = FailedRound {
        first_sequence: sequence,
        last_sequence: sequence,
        successor_count: 0,
        error_code: select_successor_code(error),
        last_refusal_time: now,
        gap: previous.and_then(|round| round.gap),
        stored_digest: None,
    };
    if !is_gap(error) {
        return error.is_retriable().then_some(round);
    }
    let gap =
        round.gap.get_or_insert(Gap { start_time: now, refusal_count: 0, reported_sequence: None });
    if is_repeated && gap.is_confirmed(batch) {
        gap.reported_sequence.get_or_insert(sequence);
    } else {
        gap.refusal_count = gap.refusal_count.saturating_add(1);
        round.make_retriable(error);
    }
    Some(round)
}
