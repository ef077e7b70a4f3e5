//! Batches that cover offsets without records. See `docs/internals/gap-batches.md`.

use std::ops::Range;

use super::header::{ATTRIBUTES, TRANSACTION_FLAGS, seal_batch};
use super::{BatchBuilder, Compression, ProducerStamp, StoredBatch};

/// Negative, so no producer or transaction has it and producer tables ignore it.
pub const GAP_PRODUCER_ID: i64 = -2;
/// Kafka's value for a missing timestamp.
pub const GAP_TIMESTAMP: i64 = -1;
/// The most offsets that one gap batch covers, so that `last_offset_delta + 1` fits in an `i32`.
pub const MAX_GAP_LENGTH: i64 = i32::MAX as i64;

/// Version 0, and the control type COMMIT.
const COMMIT_KEY: &[u8] = &[0, 0, 0, 1];
/// Version 0, and coordinator epoch 0.
const COMMIT_VALUE: &[u8] = &[0; 6];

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
        builder.append_record(GAP_TIMESTAMP, Some(COMMIT_KEY), Some(COMMIT_VALUE), &[]);
        let stamp =
            ProducerStamp { producer_id: GAP_PRODUCER_ID, producer_epoch: 0, base_sequence: -1 };
        let mut batch = Vec::from(builder.finish(Compression::None, stamp));
        ATTRIBUTES.set(&mut batch, TRANSACTION_FLAGS);
        seal_batch(&mut batch);
        StoredBatch { base_offset, leader_epoch, bytes: batch.into() }
    })
}
