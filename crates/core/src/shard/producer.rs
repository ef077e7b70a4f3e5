//! Deduplication of one idempotent producer's batches in one log.

use forklog_kafka::records::BatchHeader;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::AppendError;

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

#[derive(Serialize, Deserialize)]
pub(super) struct Producer {
    pub id: i64,
    epoch: i16,
    pub last_append_time_ms: i64,
    recent_batches: SmallVec<[RecentBatch; 1]>,
    /// How many sequences before the expected one are known to be in the log. After an expiry the
    /// first of them need not be 0.
    appended_count: i32,
    #[serde(skip)]
    pub is_dirty: bool,
}

/// Sequences wrap from 2^31 - 1 to 0.
fn add_sequences(sequence: i32, count: i32) -> i32 {
    sequence.wrapping_add(count) & i32::MAX
}

impl Producer {
    pub fn new(id: i64) -> Self {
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
    pub fn check_batch(&self, header: &BatchHeader) -> Result<Option<i64>, AppendError> {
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

    pub fn record_batch(&mut self, header: &BatchHeader, base_offset: i64, append_time_ms: i64) {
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
        self.is_dirty = true;
    }
}
