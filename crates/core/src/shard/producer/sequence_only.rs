//! Deduplication by sequence alone, for `ShardCommand::Append`. Release 0.1 has written such entries
//! and applies them in a mixed cluster, so these rules and layouts must not change.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::{Producer, RecentBatch, SessionId, WINDOW_SIZE, add_sequences};
use crate::shard::AppendError;

/// A sequence that is further behind is taken to be ahead.
const MAX_APPENDED_COUNT: i32 = 1 << 30;

/// The checkpoint value of a producer that has a `sequence_only_count`.
#[derive(Serialize, Deserialize)]
pub(in crate::shard) struct SequenceOnlyProducer {
    id: i64,
    epoch: i16,
    last_append_time_ms: i64,
    /// (base sequence, record count, base offset)
    batches: SmallVec<[(i32, i32, i64); WINDOW_SIZE]>,
    appended_count: i32,
}

impl From<SequenceOnlyProducer> for Producer {
    fn from(value: SequenceOnlyProducer) -> Self {
        let SequenceOnlyProducer { id, epoch, last_append_time_ms, .. } = value;
        let create_batch = |(base_sequence, record_count, base_offset)| {
            let (digest, session_id) = (None, SessionId::default());
            RecentBatch {
                epoch,
                base_sequence,
                record_count,
                base_offset,
                digest,
                session_id,
                timestamp_bounds: None,
                archived_digest: None,
                has_returned: false,
                log_append_time_ms: None,
                skipped_count: 0,
            }
        };
        let batches = value.batches.into_iter().map(create_batch).collect();
        let sequence_only_count = Some(value.appended_count);
        Self { id, last_append_time_ms, batches, sequence_only_count, ..Self::default() }
    }
}

impl Producer {
    pub(super) fn to_sequence_only(&self) -> Option<SequenceOnlyProducer> {
        let list_fields = |b: &RecentBatch| (b.base_sequence, b.record_count, b.base_offset);
        Some(SequenceOnlyProducer {
            appended_count: self.sequence_only_count?,
            id: self.id,
            epoch: self.get_last_batch().epoch,
            last_append_time_ms: self.last_append_time_ms,
            batches: self.batches.iter().map(list_fields).collect(),
        })
    }

    pub(super) fn convert_from_sequence_only(&mut self) {
        if self.sequence_only_count.take().is_some() {
            let RecentBatch { epoch, base_sequence, .. } = self.batches[0];
            self.max_forgotten = Some((epoch, add_sequences(base_sequence, -1)));
            self.is_converted = true;
        }
    }

    /// Returns the original of a retry, or `None` for the next batch in sequence.
    pub(super) fn check_by_sequence(
        &self,
        batch: RecentBatch,
    ) -> Result<Option<RecentBatch>, AppendError> {
        let appended_count = self.sequence_only_count.ok_or(AppendError::MissingDigest)?;
        let current_epoch = self.get_last_batch().epoch;
        if batch.epoch < current_epoch {
            return Err(AppendError::StaleEpoch { current_epoch });
        }
        let batches = if batch.epoch == current_epoch { &self.batches[..] } else { &[] };
        if let Some(original) = batches.iter().find(|stored| batch.is_retry_of(stored)) {
            return Ok(Some(*original));
        }
        let expected_sequence = batches.last().map_or(0, RecentBatch::get_end_sequence);
        if batch.base_sequence == expected_sequence {
            return Ok(None);
        }
        let distance = add_sequences(expected_sequence, -batch.base_sequence);
        let remembered_count: i32 = batches.iter().map(|stored| stored.record_count).sum();
        if !batches.is_empty()
            && (remembered_count + batch.record_count..=appended_count).contains(&distance)
        {
            return Err(AppendError::DuplicateSequence);
        }
        Err(AppendError::OutOfOrderSequence { expected_sequence })
    }

    pub(super) fn record_by_sequence(&mut self, batch: RecentBatch) {
        let count = self.sequence_only_count.get_or_insert(0);
        if self.batches.last().is_some_and(|last_batch| last_batch.epoch != batch.epoch) {
            self.batches.clear();
            *count = 0;
        } else if self.batches.len() == WINDOW_SIZE {
            self.batches.remove(0);
        }
        self.batches.push(batch);
        *count = (*count + batch.record_count).min(MAX_APPENDED_COUNT);
    }
}
