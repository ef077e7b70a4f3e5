//! Hides the batches of aborted transactions from a `read_committed` reader.

use std::ops::Range;

use super::header::PRODUCER_ID;
use super::{StoredBatch, create_gap_batches};

/// For each producer ID, the offsets at which its transactional batches and markers are aborted.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct AbortedBatches {
    /// Sorted. The ranges of one producer do not overlap.
    ranges: Vec<(i64, Range<i64>)>,
}

impl From<Vec<(i64, Range<i64>)>> for AbortedBatches {
    fn from(mut ranges: Vec<(i64, Range<i64>)>) -> Self {
        ranges.sort_unstable_by_key(|(producer_id, offsets)| (*producer_id, offsets.start));
        ranges.dedup_by(|(producer_id, offsets), (kept_id, kept)| {
            let is_overlapping = producer_id == kept_id && offsets.start <= kept.end;
            if is_overlapping {
                kept.end = kept.end.max(offsets.end);
            }
            is_overlapping
        });
        Self { ranges }
    }
}

impl AbortedBatches {
    pub fn contains(&self, batch: &StoredBatch) -> bool {
        let key = (PRODUCER_ID.get(&batch.bytes), batch.base_offset);
        let count = self.ranges.partition_point(|(id, offsets)| (*id, offsets.start) <= key);
        batch.is_transactional()
            && self.ranges[..count]
                .last()
                .is_some_and(|(id, range)| *id == key.0 && key.1 < range.end)
    }

    /// Replaces each run of aborted batches with a gap. `batches` are contiguous.
    #[inline]
    pub fn replace_with_gaps(&self, batches: Vec<StoredBatch>) -> Vec<StoredBatch> {
        if self.ranges.is_empty() { batches } else { self.rebuild_batches(batches) }
    }

    fn rebuild_batches(&self, batches: Vec<StoredBatch>) -> Vec<StoredBatch> {
        let mut output = Vec::with_capacity(batches.len());
        let mut batches = batches.into_iter().peekable();
        while let Some(batch) = batches.next() {
            if !self.contains(&batch) {
                output.push(batch);
                continue;
            }
            let last = std::iter::from_fn(|| batches.next_if(|next| self.contains(next))).last();
            let end_offset = last.as_ref().unwrap_or(&batch).get_end_offset();
            output.extend(create_gap_batches(batch.base_offset..end_offset, batch.leader_epoch));
        }
        output
    }
}
