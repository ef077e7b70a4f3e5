//! Kafka's timestamp type `LogAppendTime`.

use bytes::{Bytes, BytesMut};

use super::header::{ATTRIBUTES, LOG_APPEND_TIME_FLAG, MAX_TIMESTAMP, seal_batch};

/// Gives all records of `batch` the timestamp `time_ms`. Only its header changes.
///
/// # Panics
/// If `batch` is shorter than a header.
pub fn stamp_append_time(batch: Bytes, time_ms: i64) -> Bytes {
    let mut batch = BytesMut::from(batch);
    let attributes = ATTRIBUTES.get(&batch) | LOG_APPEND_TIME_FLAG;
    ATTRIBUTES.set(&mut batch, attributes);
    MAX_TIMESTAMP.set(&mut batch, time_ms);
    seal_batch(&mut batch);
    batch.freeze()
}
