//! Batches that cover offsets without records. See `docs/internals/gap-batches.md`.

use std::ops::Range;

use super::marker::finish_marker;
use super::{BatchBuilder, StoredBatch};

/// Negative, so no producer or transaction has it and producer tables ignore it.
pub const GAP_PRODUCER_ID: i64 = -2;
/// Kafka's value for a missing timestamp.
pub const GAP_TIMESTAMP: i64 = -1;
/// The most offsets that one gap batch covers, so that `last_offset_delta + 1` fits in an `i32`.
pub const MAX_GAP_LENGTH: i64 = i32::MAX as i64;

/// Returns the fewest gap batches that cover `offsets` exactly.
pub fn create_gap_batches(
    offsets: Range<i64>,
    leader_epoch: i32,
) -> impl Iterator<Item = StoredBatch> {
    let end_offset = offsets.end;
    offsets.step_by(MAX_GAP_LENGTH as usize).map(move |base_offset| {
        let length = (end_offset - base_offset).min(MAX_GAP_LENGTH) as i32;
        let mut builder = BatchBuilder::new();
        builder.skip_offsets(length - 1);
        let bytes = finish_marker(builder, (GAP_PRODUCER_ID, 0), true, GAP_TIMESTAMP);
        StoredBatch { base_offset, leader_epoch, bytes }
    })
}
