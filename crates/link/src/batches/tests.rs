use forklog_kafka::protocol::messages::fetch_response::AbortedTransaction;
use forklog_kafka::records::{
    BatchBuilder, Compression, ProducerStamp, mark_transactional, restamp_batch,
};

use super::*;

const TRANSACTIONAL: u8 = 0x10;
const MARKER: u8 = 0x30;
const DELETE_HORIZON: u8 = 0x40;
const ABORT_KEY: &[u8] = &[0; 4];
const COMMIT_KEY: &[u8] = &[0, 0, 0, 1];

/// A batch as a Kafka broker stores it. It covers `offsets`, and has records at `record_offsets`.
pub(crate) fn create_batch(
    offsets: std::ops::Range<i64>,
    record_offsets: &[i64],
    key: &[u8],
    (producer_id, attributes): (i64, u8),
) -> StoredBatch {
    let (mut builder, mut next_offset) = (BatchBuilder::new(), offsets.start);
    for &offset in record_offsets {
        builder.skip_offsets((offset - next_offset) as i32);
        builder.append_record(100 + offset, Some(key), Some(b"value"), &[]);
        next_offset = offset + 1;
    }
    let stamp = ProducerStamp { producer_id, producer_epoch: 0, base_sequence: 0 };
    let codec = if record_offsets.len() > 1 { Compression::Lz4 } else { Compression::None };
    let mut bytes = builder.finish(codec, stamp).to_vec();
    bytes[22] |= attributes;
    bytes[23..27].copy_from_slice(&((offsets.end - offsets.start - 1) as i32).to_be_bytes());
    let mut bytes = restamp_batch(bytes.into(), stamp);
    // Restamping without a producer clears the flag.
    if attributes & TRANSACTIONAL != 0 {
        bytes = mark_transactional(&bytes);
    }
    StoredBatch { base_offset: offsets.start, leader_epoch: 3, bytes }
}

pub(crate) fn create_response(batches: &[StoredBatch]) -> PartitionData {
    let mut records = Vec::new();
    batches.iter().for_each(|batch| batch.encode(&mut records));
    let end_offset = batches.last().map_or(0, StoredBatch::get_end_offset);
    PartitionData::default()
        .with_log_start_offset(0)
        .with_high_watermark(end_offset)
        .with_last_stable_offset(end_offset)
        .with_records(Some(records.into()))
}

/// Checks the copy as the target does. Returns its records' offsets, its end and `has_holes`.
fn copy_response(data: &PartitionData, offset: i64) -> (Vec<i64>, i64, bool) {
    let copy = copy_batches(&classify_batches(data).unwrap(), offset, offset).unwrap();
    let (mut record_offsets, mut end_offset) = (Vec::new(), offset);
    for mut batch in split_batches(copy.bytes.into()).map(Result::unwrap) {
        batch.validate_copy().unwrap();
        assert_eq!(batch.base_offset, end_offset);
        end_offset = batch.get_end_offset();
        for record in batch.decode().unwrap().iter().map(Result::unwrap) {
            assert_eq!(record.timestamp, 100 + record.offset);
            record_offsets.push(record.offset);
        }
    }
    assert_eq!(end_offset, copy.end_offset);
    (record_offsets, end_offset, copy.has_holes)
}

#[test]
fn omits_aborted_transactions_and_markers_from_any_offset() {
    let log = [
        create_batch(0..2, &[0, 1], b"aborted", (7, TRANSACTIONAL)),
        create_batch(2..3, &[2], b"committed", (8, TRANSACTIONAL)),
        create_batch(3..4, &[3], b"plain", (7, 0)),
        create_batch(4..5, &[4], b"aborted", (7, TRANSACTIONAL)),
        create_batch(5..6, &[5], ABORT_KEY, (7, MARKER)),
        create_batch(6..7, &[6], ABORT_KEY, (7, TRANSACTIONAL)),
        create_batch(7..8, &[7], COMMIT_KEY, (8, MARKER)),
        create_batch(8..9, &[8], b"aborted", (8, TRANSACTIONAL)),
        create_batch(9..10, &[9], COMMIT_KEY, (7, MARKER)),
        create_batch(10..11, &[10], ABORT_KEY, (8, MARKER)),
    ];
    for (index, first) in log.iter().enumerate() {
        let offset = first.base_offset;
        let aborts = [(8, 8, 10), (7, 0, 5)].into_iter().filter(|(.., last)| *last >= offset);
        let aborts = aborts.map(|(producer_id, first_offset, _): (i64, i64, i64)| {
            let abort = AbortedTransaction::default().with_producer_id(producer_id.into());
            abort.with_first_offset(first_offset)
        });
        let data = create_response(&log[index..]).with_aborted_transactions(Some(aborts.collect()));
        let expected = [2, 3, 6].into_iter().filter(|record| *record >= offset).collect();
        assert_eq!(copy_response(&data, offset), (expected, 11, false), "from {offset}");
    }
}

#[test]
fn resumes_at_any_offset_of_compacted_batches() {
    let data = create_response(&[
        create_batch(2..10, &[3, 6], b"key", (7, DELETE_HORIZON)),
        create_batch(14..17, &[14, 15, 16], b"key", (7, 0)),
        create_batch(20..25, &[], b"key", (7, 0)),
    ]);
    for offset in 0..25 {
        let expected = [3, 6, 14, 15, 16].into_iter().filter(|record| *record >= offset).collect();
        assert_eq!(copy_response(&data, offset), (expected, 25, true), "from {offset}");
    }
}

#[test]
fn refuses_corruption_and_endless_gaps() {
    let batch = create_batch(0..1, &[0], b"key", (7, 0));
    let mut bytes = batch.bytes.to_vec();
    *bytes.last_mut().unwrap() ^= 1;
    let data = create_response(&[StoredBatch { bytes: bytes.into(), ..batch.clone() }]);
    assert!(matches!(classify_batches(&data), Err(BatchError::CrcMismatch { .. })));
    let data = create_response(&[StoredBatch { base_offset: 1 << 60, ..batch }]);
    assert!(copy_batches(&classify_batches(&data).unwrap(), 0, 0).is_err());
}

#[test]
fn target_refuses_batches_that_are_not_copies() {
    let batches = [
        create_batch(0..1, &[0], b"key", (7, 0)),
        create_batch(0..1, &[0], b"key", (-1, TRANSACTIONAL)),
        create_batch(0..1, &[0], ABORT_KEY, (GAP_PRODUCER_ID, MARKER)),
        create_batch(0..3, &[0, 1], b"key", (-1, 0)),
        create_batch(0..1, &[0, 1], b"key", (-1, 0)),
        create_batch(0..3, &[], b"key", (-1, 0)),
    ];
    for mut batch in batches {
        assert!(batch.validate_copy().is_err(), "{:?}", batch.parse_header());
    }
}
