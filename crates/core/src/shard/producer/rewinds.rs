//! Refuses a retry that comes under another sequence than its stored attempt.
//!
//! After any error kafkajs takes the batch's sequences back. A concurrent send gets them, and the retry
//! gets later ones. So a rewind shows that a stored batch may come again.

use std::num::NonZeroU64;

use serde::{Deserialize, Serialize};

use super::{OLDER_BATCH_LIFETIME_MS, Producer, RecentBatch, SessionId, is_sequence_after};
use crate::shard::AppendError;

const MAX_DISPLACED_COUNT: usize = 128;

/// A stored batch that the client may have taken for failed.
#[derive(Clone, Serialize, Deserialize)]
struct DisplacedBatch {
    records_digest: NonZeroU64,
    expiry_ms: i64,
    /// The session in which its records were last refused.
    refusal_session_id: Option<SessionId>,
}

/// Oldest first.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct DisplacedBatches(Vec<DisplacedBatch>);

impl DisplacedBatches {
    fn find_index(&self, batch: &RecentBatch) -> Option<usize> {
        self.0
            .iter()
            .position(|entry| Some(entry.records_digest) == batch.digest.map(|d| d.records))
    }

    fn insert_batch(&mut self, batch: &RecentBatch, time_ms: i64) {
        let Some(digest) = batch.digest.filter(|_| self.find_index(batch).is_none()) else {
            return;
        };
        if self.0.len() == MAX_DISPLACED_COUNT {
            self.0.remove(0);
        }
        let expiry_ms = time_ms.saturating_add(OLDER_BATCH_LIFETIME_MS);
        self.0.push(DisplacedBatch {
            records_digest: digest.records,
            expiry_ms,
            refusal_session_id: None,
        });
    }

    /// A success would lose records that were really sent twice.
    fn check_batch(&mut self, batch: &RecentBatch) -> Result<(), AppendError> {
        let Some(index) = self.find_index(batch) else { return Ok(()) };
        if self.0[index].refusal_session_id.replace(batch.session_id) != Some(batch.session_id) {
            return Err(AppendError::Resequenced);
        }
        // The client has had the refusal, so its application has sent the records again.
        self.0.remove(index);
        Ok(())
    }
}

impl Producer {
    /// Call it for a retry of `original`. The client has then taken back its rivals' sequence too.
    pub(super) fn displace_rivals(&mut self, original: &RecentBatch, time_ms: i64) {
        let is_rival = |stored: &&RecentBatch| {
            stored.epoch == 0
                && stored.has_sequence_of(original)
                && stored.base_offset != original.base_offset
        };
        for rival in self.batches.iter().filter(is_rival) {
            self.displaced_batches.get_or_insert_default().insert_batch(rival, time_ms);
        }
    }

    /// Call it for a batch that its sequence admits as a new one.
    pub(super) fn check_rewind(
        &mut self,
        batch: &RecentBatch,
        time_ms: i64,
    ) -> Result<(), AppendError> {
        let Some(last_batch) = self.batches.last() else { return Ok(()) };
        // A client that starts epochs keeps the sequence of a retry.
        if batch.epoch > 0 {
            self.displaced_batches = None;
            return Ok(());
        }
        let is_rewind = is_sequence_after(last_batch.get_end_sequence(), batch.base_sequence);
        if !is_rewind && self.displaced_batches.is_none() {
            return Ok(());
        }
        let displaced = self.displaced_batches.get_or_insert_default();
        displaced.0.retain(|entry| entry.expiry_ms >= time_ms);
        if is_rewind {
            let successors = self.batches.iter().skip(1).chain([batch]);
            for (stored, successor) in self.batches.iter().zip(successors) {
                // The last batch on a former leader can fail after later ones have succeeded.
                if is_sequence_after(stored.get_end_sequence(), batch.base_sequence)
                    || stored.session_id != successor.session_id
                {
                    displaced.insert_batch(stored, time_ms);
                }
            }
        }
        let result = displaced.check_batch(batch);
        // It can itself be a late attempt, whose retry is still to come.
        if result.is_ok() && is_rewind && batch.session_id != last_batch.session_id {
            displaced.insert_batch(batch, time_ms);
        }
        self.displaced_batches.take_if(|displaced| displaced.0.is_empty());
        result
    }
}
