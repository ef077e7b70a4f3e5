//! The control batches that end a transaction in a partition.

use bytes::Bytes;

use super::header::{ATTRIBUTES, TRANSACTION_FLAGS, seal_batch};
use super::{BatchBuilder, Compression, ProducerStamp};

/// Version 0, and coordinator epoch 0.
const MARKER_VALUE: &[u8] = &[0; 6];

/// Returns a COMMIT or an ABORT marker, which takes one offset.
pub fn create_marker(producer: (i64, i16), is_commit: bool, timestamp: i64) -> Bytes {
    finish_marker(BatchBuilder::new(), producer, is_commit, timestamp)
}

/// Adds the control record to `builder`, which has no other record.
pub(super) fn finish_marker(
    mut builder: BatchBuilder,
    (producer_id, producer_epoch): (i64, i16),
    is_commit: bool,
    timestamp: i64,
) -> Bytes {
    // Version 0, and the control type.
    let key = [0, 0, 0, u8::from(is_commit)];
    builder.append_record(timestamp, Some(&key), Some(MARKER_VALUE), &[]);
    let stamp = ProducerStamp { producer_id, producer_epoch, base_sequence: -1 };
    let mut batch = Vec::from(builder.finish(Compression::None, stamp));
    ATTRIBUTES.set(&mut batch, TRANSACTION_FLAGS);
    seal_batch(&mut batch);
    batch.into()
}
