//! Deduplication of idempotent producers' batches in one log.

use std::ops::Range;

use forklog_kafka::records::BatchHeader;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::{AppendError, FirstSequence};

/// Kafka clients have at most this many batches in flight for a partition.
const REMEMBERED_BATCH_COUNT: usize = 5;
/// A sequence that is further behind is taken to be ahead.
const MAX_APPENDED_COUNT: i32 = 1 << 30;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct RecentBatch {
    base_sequence: i32,
    record_count: i32,
    base_offset: i64,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Producer {
    pub id: i64,
    epoch: i16,
    last_append_time_ms: i64,
    recent_batches: SmallVec<[RecentBatch; 1]>,
    /// How many sequences before the expected one are known to be in the log. After an expiry the
    /// first of them need not be 0.
    appended_count: i32,
    #[serde(skip)]
    is_dirty: bool,
}

/// Sequences wrap from 2^31 - 1 to 0.
fn add_sequences(sequence: i32, count: i32) -> i32 {
    sequence.wrapping_add(count) & i32::MAX
}

impl Producer {
    fn new(id: i64) -> Self {
        Self {
            id,
            epoch: -1,
            last_append_time_ms: 0,
            recent_batches: SmallVec::new(),
            appended_count: 0,
            is_dirty: false,
        }
    }

    /// Returns the original offset of a retry, or `None` for the next batch in sequence.
    fn check_batch(&self, header: &BatchHeader) -> Result<Option<i64>, AppendError> {
        if header.producer_epoch < self.epoch {
            return Err(AppendError::StaleEpoch { current_epoch: self.epoch });
        }
        let recent_batches =
            if header.producer_epoch == self.epoch { &self.recent_batches[..] } else { &[] };
        let is_same = |b: &&RecentBatch| {
            (b.base_sequence, b.record_count) == (header.base_sequence, header.record_count)
        };
        if let Some(original) = recent_batches.iter().find(is_same) {
            return Ok(Some(original.base_offset));
        }
        let expected_sequence =
            recent_batches.last().map_or(0, |b| add_sequences(b.base_sequence, b.record_count));
        if header.base_sequence == expected_sequence {
            return Ok(None);
        }
        // Clients report this error as success, so the whole batch must be known to be in the log.
        let distance = add_sequences(expected_sequence, -header.base_sequence);
        let remembered_count: i32 = recent_batches.iter().map(|b| b.record_count).sum();
        if !recent_batches.is_empty()
            && (remembered_count + header.record_count..=self.appended_count).contains(&distance)
        {
            return Err(AppendError::DuplicateSequence);
        }
        Err(AppendError::OutOfOrderSequence { expected_sequence })
    }

    fn record_batch(&mut self, header: &BatchHeader, base_offset: i64, append_time_ms: i64) {
        if std::mem::replace(&mut self.epoch, header.producer_epoch) != header.producer_epoch {
            self.recent_batches.clear();
            self.appended_count = 0;
        } else if self.recent_batches.len() == REMEMBERED_BATCH_COUNT {
            self.recent_batches.remove(0);
        }
        let (base_sequence, record_count) = (header.base_sequence, header.record_count);
        self.recent_batches.push(RecentBatch { base_sequence, record_count, base_offset });
        self.appended_count = (self.appended_count + record_count).min(MAX_APPENDED_COUNT);
        self.last_append_time_ms = append_time_ms;
    }
}

#[derive(Clone)]
pub(super) struct ProducerTable {
    /// Sorted by ID.
    producers: Vec<Producer>,
    dirty_ids: SmallVec<[i64; 2]>,
    /// The state of a producer with a higher ID cannot have expired.
    pub max_expired_id: i64,
    /// A lower bound on the producers' last append times, which each expiry makes exact.
    pub min_append_time_ms: i64,
}

impl Default for ProducerTable {
    fn default() -> Self {
        Self::new(Vec::new(), -1)
    }
}

fn find_min_append_time_ms(producers: &[Producer]) -> i64 {
    producers.iter().map(|producer| producer.last_append_time_ms).min().unwrap_or(i64::MAX)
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

    /// The own offsets of the producer's latest batches, if `header` has a newer epoch.
    pub fn iter_earlier_epoch_batches(
        &self,
        header: &BatchHeader,
    ) -> impl Iterator<Item = Range<i64>> {
        let index =
            self.producers.binary_search_by_key(&header.producer_id, |producer| producer.id);
        let producer = index.ok().map(|index| &self.producers[index]);
        let producer = producer.filter(|producer| producer.epoch < header.producer_epoch);
        let batches = producer.into_iter().flat_map(|producer| &producer.recent_batches);
        batches.map(|batch| batch.base_offset..batch.base_offset + i64::from(batch.record_count))
    }

    /// Checks the batch of a producer that is not in the table.
    pub fn check_first_batch(
        &self,
        header: &BatchHeader,
        first_sequence: FirstSequence,
    ) -> Result<(), AppendError> {
        let accepts_any_sequence = match first_sequence {
            FirstSequence::Zero => false,
            FirstSequence::AnyIfExpired => header.producer_id <= self.max_expired_id,
            FirstSequence::Any => true,
        };
        if header.producer_id < 0 || header.base_sequence == 0 || accepts_any_sequence {
            return Ok(());
        }
        Err(AppendError::OutOfOrderSequence { expected_sequence: 0 })
    }

    /// Returns the original offset of a retry, or else records the batch at `base_offset`.
    pub fn accept_batch(
        &mut self,
        header: &BatchHeader,
        first_sequence: FirstSequence,
        base_offset: i64,
        append_time_ms: i64,
    ) -> Result<Option<i64>, AppendError> {
        let id = header.producer_id;
        if id < 0 {
            return Ok(None);
        }
        let producer = match self.producers.binary_search_by_key(&id, |producer| producer.id) {
            Ok(index) => match self.producers[index].check_batch(header)? {
                None => &mut self.producers[index],
                original_offset => return Ok(original_offset),
            },
            Err(index) => {
                self.check_first_batch(header, first_sequence)?;
                self.producers.insert_mut(index, Producer::new(id))
            }
        };
        producer.record_batch(header, base_offset, append_time_ms);
        if !std::mem::replace(&mut producer.is_dirty, true) {
            self.dirty_ids.push(id);
        }
        self.min_append_time_ms = self.min_append_time_ms.min(append_time_ms);
        Ok(None)
    }

    /// Visits the producers that changed since the last call.
    pub fn drain_dirty(&mut self, mut visit: impl FnMut(&Producer)) {
        for id in self.dirty_ids.drain(..) {
            if let Ok(index) = self.producers.binary_search_by_key(&id, |producer| producer.id) {
                self.producers[index].is_dirty = false;
                visit(&self.producers[index]);
            }
        }
    }

    /// Removes up to `max_count` producers whose last append was before `before_ms`.
    pub fn expire(&mut self, before_ms: i64, max_count: usize, mut on_expiry: impl FnMut(i64)) {
        if self.min_append_time_ms >= before_ms || max_count == 0 {
            return;
        }
        let is_expired = |producer: &mut Producer| producer.last_append_time_ms < before_ms;
        for Producer { id, .. } in self.producers.extract_if(.., is_expired).take(max_count) {
            self.max_expired_id = self.max_expired_id.max(id);
            on_expiry(id);
        }
        self.producers.shrink_to(2 * self.producers.len());
        self.min_append_time_ms = find_min_append_time_ms(&self.producers);
    }
}
