//! Tracks the retries of a connection's idempotent producers.
//!
//! A batch after a gap in its sequence usually only overtook the retry of its predecessor. An error
//! that names the gap makes librdkafka resend the batches of all its partitions in a new epoch,
//! which duplicates those that are stored. Accepting the batch makes librdkafka report the
//! predecessor as delivered. So the batch gets a retriable error until the gap is *confirmed*:
//! clients retry in order, so a batch that starts one round of retries after another has no
//! predecessor left in the client.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::time::Duration;

use forklog_core::shard::Appended;
use forklog_env::HashMap;
use forklog_kafka::protocol::ResponseError;
use forklog_kafka::records::BatchHeader;
use tokio::time::Instant;

use crate::error::{RequestError, Result};

/// The refusals of one batch that confirm a gap. sarama retries 3 times by default, 100 ms apart.
const CONFIRMATION_REFUSAL_COUNT: u8 = 3;
const MIN_CONFIRMATION_DURATION: Duration = Duration::from_millis(250);
/// A confirmed gap that the log does not accept is reported once it has lasted this long.
const GAP_REPORT_DELAY: Duration = Duration::from_secs(5);
/// A batch that arrives this long after a refusal was not sent before the client handled it.
const MAX_PIPELINE_DELAY: Duration = Duration::from_secs(1);
/// The table then takes about 500 KiB. A gap without an entry stays retriable.
const MAX_ROUND_COUNT: usize = 3500;
const ROUND_EXPIRY: Duration = Duration::from_secs(10);

/// One producer's batches for one partition. It has the name's hash and not the topic's ID, because
/// a batch can fail before its name is resolved.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct StreamKey {
    name_hash: u64,
    partition: i32,
    producer_id: i64,
    producer_epoch: i16,
}

impl StreamKey {
    fn new(name: &str, partition: i32, header: &BatchHeader) -> Self {
        let name_hash = BuildHasherDefault::<DefaultHasher>::new().hash_one(name);
        let BatchHeader { producer_id, producer_epoch, .. } = *header;
        Self { name_hash, partition, producer_id, producer_epoch }
    }
}

#[derive(Clone, Copy)]
struct Gap {
    start_time: Instant,
    refusal_count: u8,
}

impl Gap {
    fn is_confirmed(&self, arrival_time: Instant, min_duration: Duration) -> bool {
        self.refusal_count >= CONFIRMATION_REFUSAL_COUNT
            && arrival_time >= self.start_time + min_duration
    }
}

/// Batches with rising sequences, of which the first got a retriable error.
struct FailedRound {
    first_sequence: i32,
    last_sequence: i32,
    /// What the round's later batches get instead of a sequence error.
    error_code: i16,
    last_refusal_time: Instant,
    /// The gap before the first batch.
    gap: Option<Gap>,
}

/// Sequences wrap from 2^31 - 1 to 0.
fn is_after(sequence: i32, other_sequence: i32) -> bool {
    (1..1 << 30).contains(&(sequence.wrapping_sub(other_sequence) & i32::MAX))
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

    /// Returns whether the round goes on.
    fn add_successor(&mut self, arrival_time: Instant, result: &mut Result<Appended>) -> bool {
        match result {
            Ok(_) if arrival_time > self.last_refusal_time + MAX_PIPELINE_DELAY => return false,
            // On a success, librdkafka reports the refused batches as delivered, without offsets.
            Ok(_) => *result = Err(RequestError::timed_out("retry after the earlier batch")),
            Err(error) if is_gap(error) => self.make_retriable(error),
            Err(error) if error.is_retriable() => self.error_code = select_successor_code(error),
            Err(_) => {}
        }
        self.last_refusal_time = Instant::now();
        true
    }
}

#[derive(Default)]
pub(super) struct RetryTracker {
    rounds: HashMap<StreamKey, FailedRound>,
    last_expiry_time: Option<Instant>,
}

impl RetryTracker {
    /// Returns whether the batch follows a confirmed gap. Call it for each batch, in order.
    pub fn record_arrival(
        &mut self,
        name: &str,
        partition: i32,
        header: &BatchHeader,
        arrival_time: Instant,
    ) -> bool {
        if self.rounds.is_empty() {
            return false;
        }
        let Some(round) = self.rounds.get_mut(&StreamKey::new(name, partition, header)) else {
            return false;
        };
        if is_after(round.first_sequence, header.base_sequence) {
            round.gap = None;
        }
        round.first_sequence == header.base_sequence
            && round
                .gap
                .is_some_and(|gap| gap.is_confirmed(arrival_time, MIN_CONFIRMATION_DURATION))
    }

    /// Replaces a `result` that is unsafe to send with a retriable error. Call it for each batch,
    /// in order.
    pub fn record_result(
        &mut self,
        name: &str,
        partition: i32,
        header: &BatchHeader,
        arrival_time: Instant,
        result: &mut Result<Appended>,
    ) {
        if header.producer_id < 0 || (result.is_ok() && self.rounds.is_empty()) {
            return;
        }
        self.expire_rounds(arrival_time);
        let (key, sequence) = (StreamKey::new(name, partition, header), header.base_sequence);
        let round = match self.rounds.remove(&key) {
            Some(mut round) if is_after(sequence, round.last_sequence) => {
                round.last_sequence = sequence;
                round.add_successor(arrival_time, result).then_some(round)
            }
            previous => {
                let previous = previous.filter(|round| round.first_sequence == sequence);
                let gap = previous.and_then(|round| round.gap);
                let error = result.as_mut().err();
                error.and_then(|error| start_round(sequence, gap, arrival_time, error))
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

/// Handles the `error` of a round's first batch. `gap` is from the earlier rounds that it started.
fn start_round(
    sequence: i32,
    gap: Option<Gap>,
    arrival_time: Instant,
    error: &mut RequestError,
) -> Option<FailedRound> {
    let now = Instant::now();
    let mut round = FailedRound {
        first_sequence: sequence,
        last_sequence: sequence,
        error_code: select_successor_code(error),
        last_refusal_time: now,
        gap,
    };
    if is_gap(error) && !gap.is_some_and(|gap| gap.is_confirmed(arrival_time, GAP_REPORT_DELAY)) {
        let gap = round.gap.get_or_insert(Gap { start_time: now, refusal_count: 0 });
        gap.refusal_count = gap.refusal_count.saturating_add(1);
        round.make_retriable(error);
    }
    error.is_retriable().then_some(round)
}
