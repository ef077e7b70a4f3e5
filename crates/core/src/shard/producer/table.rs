//! The producers of one log, their checkpoint entries and their expiry.

use forklog_kafka::records::BatchHeader;
use smallvec::SmallVec;

use super::{
    BatchEvidence, EarlierBatch, Producer, RecentBatch, SessionId, WINDOW_SIZE, is_sequence_after,
};
use crate::LogId;
use crate::changes::ChangeList;
use crate::shard::checkpoint::Key;
use crate::shard::{AppendError, FirstSequence};

/// A log keeps this many trimmed producers, which take about 100 KB.
const MAX_TRIMMED_COUNT: usize = 1024;

#[derive(Clone, Copy)]
pub(in crate::shard) struct ProducedBatch<'a> {
    pub header: &'a BatchHeader,
    pub first_sequence: FirstSequence,
    pub evidence: Option<&'a BatchEvidence>,
    /// The command is `ProduceKeepingFirstRecord`.
    pub keeps_first_record: bool,
}

#[derive(Clone)]
pub(in crate::shard) struct ProducerTable {
    /// Sorted by ID.
    producers: Vec<Producer>,
    dirty_ids: SmallVec<[i64; 2]>,
    /// The state of a producer with a higher ID cannot have expired.
    pub max_expired_id: i64,
    /// A lower bound on the last append times of the producers that are not trimmed. Each expiry
    /// makes it exact.
    pub min_append_time_ms: i64,
}

impl Default for ProducerTable {
    fn default() -> Self {
        Self::new(Vec::new(), -1)
    }
}

fn find_min_append_time_ms(producers: &[Producer]) -> i64 {
    let producers = producers.iter().filter(|producer| !producer.is_trimmed);
    producers.map(|producer| producer.last_append_time_ms).min().unwrap_or(i64::MAX)
}

impl Producer {
    fn mark_dirty(&mut self, dirty_ids: &mut SmallVec<[i64; 2]>) {
        if !std::mem::replace(&mut self.is_dirty, true) {
            dirty_ids.push(self.id);
        }
    }
}

impl ProducerTable {
    /// `producers` is sorted by ID.
    pub fn new(producers: Vec<Producer>, max_expired_id: i64) -> Self {
        let min_append_time_ms = find_min_append_time_ms(&producers);
        Self { producers, dirty_ids: SmallVec::new(), max_expired_id, min_append_time_ms }
    }

    pub fn as_slice(&self) -> &[Producer] {
        &self.producers
    }

    fn find_index(&self, id: i64) -> Result<usize, usize> {
        self.producers.binary_search_by_key(&id, |producer| producer.id)
    }

    fn get_producer(&self, id: i64) -> Option<&Producer> {
        Some(&self.producers[self.find_index(id).ok()?])
    }

    /// The producer's window at its own offsets, if `header` has a newer epoch.
    pub fn list_earlier_epoch_batches(
        &self,
        header: &BatchHeader,
        session_id: SessionId,
    ) -> Vec<EarlierBatch> {
        let is_earlier =
            |producer: &&Producer| producer.get_last_batch().epoch < header.producer_epoch;
        let Some(producer) = self.get_producer(header.producer_id).filter(is_earlier) else {
            return Vec::new();
        };
        let describe_batch = |batch: &RecentBatch| EarlierBatch {
            offsets: batch.base_offset..batch.base_offset + i64::from(batch.record_count),
            digest: batch.digest,
            may_be_unanswered: producer.may_be_unanswered(batch, session_id),
            timestamp_bounds: batch.timestamp_bounds,
        };
        producer.batches[producer.get_window_start()..].iter().map(describe_batch).collect()
    }

    /// The stored batch of which `produced` is a retry.
    pub fn find_original(&self, produced: ProducedBatch) -> Option<RecentBatch> {
        let ProducedBatch { header, evidence, .. } = produced;
        let batch = RecentBatch::new(header, evidence, 0);
        let stored_digest = evidence.and_then(|evidence| evidence.stored_digest);
        let batches = self.get_producer(header.producer_id)?.batches.iter();
        batches
            .map(|stored| RecentBatch { digest: stored.digest.or(stored_digest), ..*stored })
            .find(|stored| batch.is_retry_of(stored))
    }

    /// Whether the producer's batches here can have started at another sequence than 0.
    pub fn may_lack_first_batch(&self, id: i64) -> bool {
        self.get_producer(id).is_some_and(Producer::may_lack_first_batch)
    }

    /// Whether the client may have missed the response to a batch that can be in flight together
    /// with `produced`, and precedes it.
    pub fn has_unanswered_predecessor(&self, produced: ProducedBatch) -> bool {
        let ProducedBatch { header, evidence, .. } = produced;
        let Some((producer, evidence)) = self.get_producer(header.producer_id).zip(evidence) else {
            return false;
        };
        let predecessors = producer.batches.iter().rev().filter(|stored| {
            stored.epoch == header.producer_epoch
                && is_sequence_after(header.base_sequence, stored.base_sequence)
        });
        predecessors
            .take(WINDOW_SIZE - 1)
            .any(|stored| producer.may_be_unanswered(stored, evidence.session_id))
    }

    /// Checks the batch of a producer that is not in the table.
    pub fn check_first_batch(&self, produced: ProducedBatch) -> Result<(), AppendError> {
        let ProducedBatch { header, first_sequence, evidence, .. } = produced;
        let accepts_any_sequence = match first_sequence {
            _ if evidence.is_some_and(|evidence| evidence.may_skip_sequences) => true,
            FirstSequence::Zero | FirstSequence::RetryOnly => false,
            FirstSequence::AnyIfExpired => header.producer_id <= self.max_expired_id,
            FirstSequence::Any => true,
        };
        if header.producer_id < 0 || header.base_sequence == 0 || accepts_any_sequence {
            return Ok(());
        }
        Err(AppendError::OutOfOrderSequence { expected_sequence: 0 })
    }

    /// Returns the original of a retry, or else records the batch at `base_offset`.
    pub fn accept_batch(
        &mut self,
        produced: ProducedBatch,
        base_offset: i64,
        append_time_ms: i64,
    ) -> Result<Option<RecentBatch>, AppendError> {
        let ProducedBatch { header, evidence, .. } = produced;
        let id = header.producer_id;
        if id < 0 {
            return Ok(None);
        }
        let batch = RecentBatch::new(header, evidence, base_offset);
        let producer = match self.find_index(id) {
            Ok(index) => {
                let producer = &mut self.producers[index];
                let original = match evidence {
                    Some(evidence) => {
                        // A retry and a refusal change the producer too.
                        producer.mark_dirty(&mut self.dirty_ids);
                        producer.check_batch(batch, evidence)?
                    }
                    None => producer.check_by_sequence(batch)?,
                };
                if let Some(original) = original {
                    if produced.keeps_first_record {
                        producer.displace_rivals(&original, append_time_ms);
                    }
                    return Ok(Some(original));
                }
                if produced.keeps_first_record {
                    producer.check_rewind(&batch, append_time_ms)?;
                }
                producer
            }
            Err(index) => {
                self.check_first_batch(produced)?;
                self.producers.insert_mut(index, Producer { id, ..Producer::default() })
            }
        };
        match evidence {
            Some(_) => {
                let first_record = producer.find_epoch_first_record(batch.epoch);
                producer.record_batch(batch, append_time_ms);
                if produced.keeps_first_record && first_record.is_some() {
                    producer.epoch_first_record = first_record;
                }
            }
            None => producer.record_by_sequence(batch),
        }
        producer.last_append_time_ms = append_time_ms;
        producer.mark_dirty(&mut self.dirty_ids);
        self.min_append_time_ms = self.min_append_time_ms.min(append_time_ms);
        Ok(None)
    }

    /// Writes the producers that changed since the last call.
    pub fn write_changes(&mut self, log_id: LogId, changes: &mut ChangeList) {
        for id in std::mem::take(&mut self.dirty_ids) {
            let Ok(index) = self.find_index(id) else { continue };
            let producer = &mut self.producers[index];
            producer.is_dirty = false;
            if std::mem::take(&mut producer.is_converted) {
                changes.remove(&Key::SequenceOnlyProducer(log_id, id));
            }
            match producer.to_sequence_only() {
                Some(value) => changes.set(&Key::SequenceOnlyProducer(log_id, id), &value),
                None => {
                    // Without its last field, the value has the encoding of release 0.2.
                    let mut value = changes.serialize(&*producer);
                    value.truncate(value.len() - usize::from(producer.displaced_batches.is_none()));
                    changes.set_encoded(&Key::Producer(log_id, id), Some(value));
                }
            }
        }
    }

    /// Removes up to `max_count` producers, and returns their number.
    fn remove_producers(
        &mut self,
        is_expired: impl FnMut(&mut Producer) -> bool,
        max_count: usize,
        (log_id, changes): (LogId, &mut ChangeList),
    ) -> usize {
        let previous_count = self.producers.len();
        for producer in self.producers.extract_if(.., is_expired).take(max_count) {
            self.max_expired_id = self.max_expired_id.max(producer.id);
            if producer.sequence_only_count.is_some() || producer.is_converted {
                changes.remove(&Key::SequenceOnlyProducer(log_id, producer.id));
            }
            if producer.sequence_only_count.is_none() {
                changes.remove(&Key::Producer(log_id, producer.id));
            }
        }
        self.producers.shrink_to(2 * self.producers.len());
        self.min_append_time_ms = find_min_append_time_ms(&self.producers);
        previous_count - self.producers.len()
    }

    /// Removes up to `max_count` producers whose last append was before `before_ms`, and returns
    /// their number.
    pub fn expire_producers(
        &mut self,
        before_ms: i64,
        max_count: usize,
        checkpoint: (LogId, &mut ChangeList),
    ) -> usize {
        let is_expired = |producer: &mut Producer| producer.last_append_time_ms < before_ms;
        if max_count == 0 { 0 } else { self.remove_producers(is_expired, max_count, checkpoint) }
    }

    /// Trims the producers whose last append was before `before_ms`, and removes the oldest
    /// trimmed ones above their limit. Returns how many it has trimmed, at most `max_count`.
    pub fn trim_history(
        &mut self,
        before_ms: i64,
        max_count: usize,
        checkpoint: (LogId, &mut ChangeList),
    ) -> usize {
        if self.min_append_time_ms >= before_ms || max_count == 0 {
            return 0;
        }
        let is_idle = |producer: &&mut Producer| {
            !producer.is_trimmed && producer.last_append_time_ms < before_ms
        };
        let mut trimmed_count = 0;
        for producer in self.producers.iter_mut().filter(is_idle).take(max_count) {
            producer.convert_from_sequence_only();
            producer.forget_batches(0..producer.batches.len() - 1);
            producer.batches.shrink_to_fit();
            (producer.refused_batch, producer.is_trimmed) = (None, true);
            producer.displaced_batches = None;
            producer.mark_dirty(&mut self.dirty_ids);
            trimmed_count += 1;
        }
        let get_rank = |producer: &Producer| {
            producer.is_trimmed.then_some((producer.last_append_time_ms, producer.id))
        };
        let mut ranks: Vec<_> = self.producers.iter().filter_map(get_rank).collect();
        let excess_count = ranks.len().checked_sub(MAX_TRIMMED_COUNT);
        let min_rank = excess_count.map(|count| *ranks.select_nth_unstable(count).1);
        // Each producer that was trimmed displaces at most one.
        let is_displaced =
            |producer: &mut Producer| producer.is_trimmed && get_rank(producer) < min_rank;
        self.remove_producers(is_displaced, trimmed_count, checkpoint);
        trimmed_count
    }
}
