//! Deduplication of one idempotent producer's batches in one log.
//!
//! Stock clients reuse, rewind and skip sequences. So a sequence only selects the stored batches to
//! compare with, and digests decide. See `journal/decisions/content-deduplication.md`.

mod archive;
mod preload;
mod rewinds;
mod sequence_only;
mod table;

use std::num::{NonZeroI64, NonZeroU64};
use std::ops::Range;

use forklog_encoding::wire_format;
use forklog_kafka::records::{BatchContent, BatchDigest, BatchHeader, Fingerprint};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

pub(super) use self::archive::ProducerPage;
use self::rewinds::DisplacedBatches;
pub(super) use self::sequence_only::SequenceOnlyProducer;
pub(super) use self::table::{ProducedBatch, ProducerTable};
use super::{AppendError, ProducerDescription, ProducerEpoch};

/// Kafka clients have at most this many batches of a partition in flight on one connection.
const WINDOW_SIZE: usize = 5;
/// Bounds the window together with the older batches that the client may still retry.
const MAX_BATCH_COUNT: usize = 32;
/// How long those older batches are kept. It is above the clients' default delivery timeouts.
const OLDER_BATCH_LIFETIME_MS: i64 = 600_000;

/// Identifies a run of requests on one connection, whose client is sent each one's outcome. A client
/// closes a connection on which it misses a response, so it has received the earlier responses of
/// the session that it still uses.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SessionId(pub [u8; 4]);

/// What the leader knows about a producer's batch, beyond its header.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BatchEvidence {
    pub content: BatchContent,
    pub session_id: SessionId,
    /// The client has given up on the missing batches before this one, and starts no new epoch.
    pub may_skip_sequences: bool,
    /// That of the stored batch with this sequence, if it has none and the leader has read it.
    pub stored_digest: Option<BatchDigest>,
}

/// A stored batch whose records the first batch of a new epoch can repeat.
#[wire_format]
pub struct EarlierBatch {
    pub offsets: Range<i64>,
    /// `None` if it was appended without [`BatchEvidence`].
    pub digest: Option<BatchDigest>,
    /// The client may have missed its response.
    pub may_be_unanswered: bool,
    /// The lowest and the highest timestamp of its records, if they are known.
    #[tag(90)]
    pub timestamp_bounds: Option<(i64, i64)>,
    /// The batch has `LogAppendTime`, and both `timestamp_bounds` are nevertheless its producer's.
    #[tag(179)]
    pub has_create_time_bounds: bool,
}

/// Sequences wrap from 2^31 - 1 to 0.
pub(super) fn add_sequences(sequence: i32, count: i32) -> i32 {
    sequence.wrapping_add(count) & i32::MAX
}

pub fn is_sequence_after(sequence: i32, other_sequence: i32) -> bool {
    (1..1 << 30).contains(&add_sequences(sequence, other_sequence.wrapping_neg()))
}

#[wire_format]
#[derive(Clone, Copy)]
pub(super) struct RecentBatch {
    epoch: i16,
    base_sequence: i32,
    record_count: i32,
    pub base_offset: i64,
    /// `None` for a batch that was appended without [`BatchEvidence`].
    pub digest: Option<BatchDigest>,
    /// The session in which the client was last answered for these records.
    session_id: SessionId,
    /// They show that a record is not inside the batch, also once the batch cannot be read.
    #[tag(90)]
    pub timestamp_bounds: Option<(i64, i64)>,
    /// What the archive has kept of `digest`: its field `records`.
    #[tag(47)]
    archived_digest: Option<NonZeroU64>,
    /// Its producer has returned from the archive, at this batch or an earlier one.
    #[tag(48)]
    has_returned: bool,
    /// Of a batch with `LogAppendTime`, and -1 once it was archived. Before protocol 7 it is absent, and
    /// replaces the upper one of `timestamp_bounds`.
    #[tag(180)]
    log_append_time_ms: Option<NonZeroI64>,
    /// The sequences before the batch that the log lacked when it accepted it.
    #[tag(181)]
    skipped_count: i32,
}

impl RecentBatch {
    fn new(header: &BatchHeader, evidence: Option<&BatchEvidence>, base_offset: i64) -> Self {
        let max_create_time = evidence.and_then(|evidence| evidence.content.max_create_time);
        let max_timestamp = max_create_time.unwrap_or(header.max_timestamp);
        Self {
            epoch: header.producer_epoch,
            base_sequence: header.base_sequence,
            record_count: header.record_count,
            base_offset,
            digest: evidence.map(|evidence| evidence.content.digest),
            session_id: evidence.map(|evidence| evidence.session_id).unwrap_or_default(),
            timestamp_bounds: evidence
                .and_then(|evidence| Some((evidence.content.min_timestamp?, max_timestamp))),
            archived_digest: None,
            has_returned: false,
            log_append_time_ms: max_create_time.and(NonZeroI64::new(header.max_timestamp)),
            skipped_count: 0,
        }
    }

    /// For the response to a retry that has `LogAppendTime`. It is -1 if the archive has dropped it.
    pub fn get_log_append_time_ms(&self) -> Option<i64> {
        if self.was_archived() || self.archived_digest.is_some() {
            return Some(-1);
        }
        (self.log_append_time_ms.map(i64::from)).or(self.timestamp_bounds.map(|(_, max)| max))
    }

    /// Whether `late` is from the gap before this batch, and can have been sent before it.
    fn has_overtaken(&self, late: &Self) -> bool {
        let distance = add_sequences(self.base_sequence, late.base_sequence.wrapping_neg());
        self.epoch == late.epoch
            && (1..=self.skipped_count).contains(&distance)
            && self.session_id != late.session_id
    }

    fn get_end_sequence(&self) -> i32 {
        add_sequences(self.base_sequence, self.record_count)
    }

    fn get_first_record(&self) -> Option<[u8; 4]> {
        self.digest.map(|digest| digest.first_record)
    }

    fn has_sequence_of(&self, other: &Self) -> bool {
        (self.epoch, self.base_sequence) == (other.epoch, other.base_sequence)
    }

    /// Whether neither batch can be the other, or its leading part.
    fn contradicts(&self, other: &Self) -> bool {
        self.digest.zip(other.digest).is_some_and(|(digest, other_digest)| {
            digest.first_record != other_digest.first_record
                || (self.record_count == other.record_count
                    && digest.records != other_digest.records)
        })
    }

    fn is_retry_of(&self, other: &Self) -> bool {
        self.has_sequence_of(other)
            && self.record_count == other.record_count
            && !self.contradicts(other)
    }

    fn ends_with(&self, fingerprint: Fingerprint) -> bool {
        self.digest.is_some_and(|digest| digest.last_fingerprint == fingerprint)
    }
}

/// If the records of `fingerprints` start inside `batches[0]` and go on as `batches` do, returns the
/// number of batches whose last record they include.
fn count_resent_batches(batches: &[RecentBatch], fingerprints: &[Fingerprint]) -> Option<usize> {
    let count_from = |mut index: usize| {
        for (count, batch) in batches.iter().enumerate().skip(1) {
            index += batch.record_count as usize;
            match fingerprints.get(index) {
                None => return Some(count),
                Some(&fingerprint) if !batch.ends_with(fingerprint) => return None,
                Some(_) => {}
            }
        }
        Some(batches.len())
    };
    let indexes = 0..fingerprints.len().min(batches[0].record_count as usize);
    let is_leading_part = fingerprints.len() < batches[0].record_count as usize
        && batches[0]
            .digest
            .is_some_and(|digest| fingerprints.first() == Some(&digest.first_fingerprint));
    let mut end_indexes = indexes.filter(|&index| batches[0].ends_with(fingerprints[index]));
    end_indexes.find_map(count_from).or(is_leading_part.then_some(0))
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Producer {
    pub id: i64,
    last_append_time_ms: i64,
    /// In the log's order. The last [`WINDOW_SIZE`] are the producer's latest, without omissions.
    batches: SmallVec<[RecentBatch; 1]>,
    /// The highest epoch and base sequence of the batches that were removed from `batches`.
    max_forgotten: Option<(i16, i32)>,
    /// The digest of the first record of the latest epoch whose first batch can have been removed.
    epoch_first_record: Option<[u8; 4]>,
    /// When the batches before the window are removed.
    older_batch_expiry_ms: i64,
    /// The latest batch that was refused because its records may be stored.
    refused_batch: Option<Box<RecentBatch>>,
    /// The latest session in which the client has repeated a batch, and so has missed a response.
    unreliable_session_id: Option<SessionId>,
    /// It has been idle for long, and only its last batch is kept.
    is_trimmed: bool,
    /// Present until a batch comes with [`BatchEvidence`]: how many sequences before the expected
    /// one are in the log.
    sequence_only_count: Option<i32>,
    /// Since protocol version 5. A checkpoint omits it if it is absent, so it must be the last field.
    displaced_batches: Option<Box<DisplacedBatches>>,
    #[serde(skip)]
    is_dirty: bool,
    /// It has lost its `sequence_only_count` since the last checkpoint.
    #[serde(skip)]
    is_converted: bool,
}

impl Producer {
    fn get_window_start(&self) -> usize {
        self.batches.len().saturating_sub(WINDOW_SIZE)
    }

    fn get_last_batch(&self) -> RecentBatch {
        *self.batches.last().expect("a producer has appended a batch")
    }

    pub fn describe_state(&self, transaction_offset: Option<i64>) -> ProducerDescription {
        let last_batch = self.get_last_batch();
        ProducerDescription {
            producer: ProducerEpoch { producer_id: self.id, epoch: last_batch.epoch },
            last_sequence: add_sequences(last_batch.get_end_sequence(), -1),
            last_append_time_ms: self.last_append_time_ms,
            transaction_offset,
        }
    }

    fn may_be_unanswered(&self, stored: &RecentBatch, session_id: SessionId) -> bool {
        stored.session_id != session_id || self.unreliable_session_id == Some(session_id)
    }

    fn may_lack_first_batch(&self) -> bool {
        match self.sequence_only_count {
            Some(count) => count < self.get_last_batch().get_end_sequence(),
            None => {
                self.epoch_first_record.is_none()
                    && self.batches.iter().all(|batch| batch.base_sequence != 0)
            }
        }
    }

    /// The first record of `epoch`, unless `epoch_first_record` has it already. `forget_batches`
    /// misses it if the batch outlives its successors.
    fn find_epoch_first_record(&self, epoch: i16) -> Option<[u8; 4]> {
        let batch = self.batches.iter().find(|b| (b.epoch, b.base_sequence) == (epoch, 0))?;
        let is_recorded = self.epoch_first_record.is_some() && self.can_be_forgotten(batch);
        batch.get_first_record().filter(|_| !is_recorded)
    }

    /// Returns the original of a retry, or `None` for a batch that is known not to be stored.
    fn check_batch(
        &mut self,
        batch: RecentBatch,
        evidence: &BatchEvidence,
    ) -> Result<Option<RecentBatch>, AppendError> {
        self.convert_from_sequence_only();
        if let Some(digest) = evidence.stored_digest
            && let Some(stored) = self.batches.iter_mut().find(|b| b.has_sequence_of(&batch))
        {
            stored.digest.get_or_insert(digest);
        }
        if let Some(original) = self.batches.iter_mut().find(|stored| batch.is_retry_of(stored)) {
            if std::mem::replace(&mut original.session_id, batch.session_id) == batch.session_id {
                self.unreliable_session_id = Some(batch.session_id);
            }
            return Ok(Some(original.verify_retry(&batch)));
        }
        let last_batch = self.get_last_batch();
        if batch.epoch < last_batch.epoch {
            return Err(AppendError::StaleEpoch { current_epoch: last_batch.epoch });
        }
        let is_new_epoch = batch.epoch > last_batch.epoch;
        let expected_sequence = if is_new_epoch { 0 } else { last_batch.get_end_sequence() };
        let is_accepted = if is_new_epoch {
            self.check_resend(batch, &evidence.content.fingerprints)?;
            batch.base_sequence == 0 || evidence.may_skip_sequences
        } else {
            self.check_sequence(batch, evidence.may_skip_sequences)
        };
        is_accepted.then_some(None).ok_or(AppendError::OutOfOrderSequence { expected_sequence })
    }

    /// Like [`Self::check_batch`], by Kafka's strict rules: a transaction must lack no batch, and can
    /// repeat the records of an aborted one. Its epoch is that of the open transaction.
    fn check_transactional_batch(
        &self,
        batch: RecentBatch,
        may_skip_sequences: bool,
    ) -> Result<Option<RecentBatch>, AppendError> {
        if let Some(original) = self.batches.iter().find(|stored| batch.is_retry_of(stored)) {
            return Ok(Some(*original));
        }
        let expected_sequence = self.get_expected_sequence(batch.epoch);
        (batch.base_sequence == expected_sequence
            || (may_skip_sequences && self.count_skipped_sequences(&batch) > 0))
            .then_some(None)
            .ok_or(AppendError::OutOfOrderSequence { expected_sequence })
    }

    fn get_expected_sequence(&self, epoch: i16) -> i32 {
        let last_batch = self.batches.last().filter(|last| last.epoch == epoch);
        last_batch.map_or(0, RecentBatch::get_end_sequence)
    }

    fn count_skipped_sequences(&self, batch: &RecentBatch) -> i32 {
        let expected_sequence = self.get_expected_sequence(batch.epoch);
        match is_sequence_after(batch.base_sequence, expected_sequence) {
            true => add_sequences(batch.base_sequence, expected_sequence.wrapping_neg()),
            false => 0,
        }
    }

    fn can_be_forgotten(&self, batch: &RecentBatch) -> bool {
        self.max_forgotten.is_some_and(|(epoch, sequence)| {
            batch.epoch < epoch
                || (batch.epoch == epoch && !is_sequence_after(batch.base_sequence, sequence))
        })
    }

    fn forget_batches(&mut self, indexes: Range<usize>) {
        for _ in indexes.clone() {
            let batch = self.batches.remove(indexes.start);
            if !self.can_be_forgotten(&batch) {
                self.max_forgotten = Some((batch.epoch, batch.base_sequence));
                if batch.base_sequence == 0 && !batch.was_archived() {
                    self.epoch_first_record = batch.get_first_record();
                }
            }
        }
    }

    /// Returns whether to append `batch`, which has the current epoch and is no known retry.
    fn check_sequence(&mut self, batch: RecentBatch, may_skip_sequences: bool) -> bool {
        let (window, last_batch) =
            (&self.batches[self.get_window_start()..], self.get_last_batch());
        let precedes_batch = |stored: &RecentBatch| {
            (stored.epoch, stored.get_end_sequence()) == (batch.epoch, batch.base_sequence)
        };
        // kafkajs gives a failed batch's sequence to other records. sarama splits and merges the
        // records that it retries, and those must not be appended again.
        let contradicts_all = || {
            self.batches
                .iter()
                .all(|stored| !stored.has_sequence_of(&batch) || stored.contradicts(&batch))
        };
        let is_new = if window.iter().any(|stored| stored.has_sequence_of(&batch)) {
            contradicts_all()
        } else if window.iter().any(precedes_batch) {
            true
        } else if is_sequence_after(batch.base_sequence, last_batch.get_end_sequence()) {
            return may_skip_sequences;
        } else {
            // sarama sends the first record of its next epoch in the current one.
            batch.base_sequence == 0
                && batch.get_first_record() != self.epoch_first_record
                && contradicts_all()
        };
        let is_overtaken = batch.base_sequence != last_batch.get_end_sequence()
            && self.batches.iter().any(|stored| stored.has_overtaken(&batch));
        // After a rewind, a request that was delayed on an earlier connection can repeat a forgotten batch.
        if is_new
            && !is_overtaken
            && (batch.session_id == last_batch.session_id || !self.can_be_forgotten(&batch))
        {
            return true;
        }
        // No digest tells whether the records are stored. A client that has now sent two different
        // batches with this sequence reuses sequences, and would never get past a refusal.
        self.refused_batch.replace(Box::new(batch)).is_some_and(|refused| {
            refused.session_id == batch.session_id
                && refused.has_sequence_of(&batch)
                && refused.contradicts(&batch)
        })
    }

    /// Refuses the first batch of a new epoch if it starts with stored records whose response the
    /// client may have missed. A success would lose records that were really produced twice.
    fn check_resend(
        &mut self,
        batch: RecentBatch,
        fingerprints: &[Fingerprint],
    ) -> Result<(), AppendError> {
        let session_id = batch.session_id;
        let refused = self.refused_batch.as_deref();
        if refused
            .is_some_and(|refused| refused.session_id == session_id && batch.is_retry_of(refused))
        {
            self.unreliable_session_id = Some(session_id);
        }
        let is_candidate =
            |&index: &usize| self.may_be_unanswered(&self.batches[index], session_id);
        let mut indexes = (self.get_window_start()..self.batches.len()).filter(is_candidate);
        let Some(resent_indexes) = indexes.find_map(|index| {
            Some(index..index + count_resent_batches(&self.batches[index..], fingerprints)?)
        }) else {
            return Ok(());
        };
        // The refusal answers for these records. If they come again, the application has sent them.
        self.batches[resent_indexes].iter_mut().for_each(|stored| stored.session_id = session_id);
        self.refused_batch = Some(Box::new(batch));
        Err(AppendError::ResentInNewEpoch { epoch: batch.epoch })
    }

    fn record_batch(&mut self, mut batch: RecentBatch, append_time_ms: i64) {
        batch.has_returned = self.has_returned();
        if append_time_ms > self.older_batch_expiry_ms {
            self.forget_batches(0..self.get_window_start());
        }
        if let Some(index) = self.batches.len().checked_sub(WINDOW_SIZE) {
            let oldest = &self.batches[index];
            if oldest.session_id == batch.session_id && !oldest.has_sequence_of(&batch) {
                self.forget_batches(index..index + 1);
            } else {
                // The Java client goes on with a new leader while the old one's responses are due.
                self.older_batch_expiry_ms = append_time_ms.saturating_add(OLDER_BATCH_LIFETIME_MS);
            }
        }
        if self.batches.len() == MAX_BATCH_COUNT {
            self.forget_batches(0..1);
        }
        self.batches.push(batch);
        (self.refused_batch, self.is_trimmed) = (None, false);
    }
}
