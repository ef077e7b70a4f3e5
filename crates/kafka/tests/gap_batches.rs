//! Gap batches and `slice_offsets`, with `kafka-protocol`'s record decoder as the reference.

use bytes::BytesMut;
use forklog_kafka::protocol::records as reference;
use forklog_kafka::records::*;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use proptest::test_runner::RngSeed;

const BASE_OFFSET: i64 = 5_000_000_000;
const LEADER_EPOCH: i32 = 7;
const STAMP: ProducerStamp = ProducerStamp { producer_id: 9, producer_epoch: 1, base_sequence: 40 };

/// Each record is the length of the hole before it, its timestamp and its value.
fn build_batch(
    records: &[(i32, i64, Vec<u8>)],
    compression: Compression,
    stamp: ProducerStamp,
) -> StoredBatch {
    let mut builder = BatchBuilder::new();
    for (hole_length, timestamp, value) in records {
        builder.skip_offsets(*hole_length);
        let header = RecordHeader { key: b"header", value: value.get(..2) };
        builder.append_record(*timestamp, value.get(..1), Some(value), &[header]);
    }
    let bytes = builder.finish(compression, stamp);
    StoredBatch { base_offset: BASE_OFFSET, leader_epoch: LEADER_EPOCH, bytes }
}

fn generate_batch() -> impl Strategy<Value = StoredBatch> {
    let hole_length = prop_oneof![3 => Just(0), 2 => 1..100, 1 => 1..100_000_000];
    let records = vec((hole_length, -1..5000i64, vec(0..4u8, 0..150)), 1..12);
    (records, select(Compression::ALL.to_vec()))
        .prop_map(|(records, compression)| build_batch(&records, compression, STAMP))
}

/// Includes control records, and checks the CRC.
fn decode_with_reference(batch: &StoredBatch) -> Vec<reference::Record> {
    let mut output = BytesMut::new();
    batch.encode(&mut output);
    reference::RecordBatchDecoder::decode(&mut output.freeze()).unwrap().records
}

fn list_data_records(batches: &[StoredBatch]) -> Vec<reference::Record> {
    batches.iter().flat_map(decode_with_reference).filter(|record| !record.control).collect()
}

/// Checks that `batches` cover exactly `start..end`, and that each ends at a record.
fn check_coverage(batches: &[StoredBatch], start: i64, end: i64) {
    let mut offset = start;
    for batch in batches {
        assert_eq!((batch.base_offset, batch.leader_epoch), (offset, LEADER_EPOCH));
        let records = decode_with_reference(batch);
        offset = batch.get_end_offset();
        assert_eq!(records.last().unwrap().offset, offset - 1);
        let max_timestamp = records.iter().map(|record| record.timestamp).max();
        assert_eq!(Some(batch.get_max_timestamp()), max_timestamp);
    }
    assert_eq!(offset, end.max(start));
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 1024,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn repeated_slices_have_exactly_the_offsets_and_records_of_their_range(
        batch in generate_batch(),
        ranges in vec([(any::<Index>(), -3..4i64), (any::<Index>(), -3..4i64)], 1..4),
    ) {
        let mut expected = decode_with_reference(&batch);
        let anchors = Vec::from_iter(expected.iter().map(|r| r.offset).chain([BASE_OFFSET]));
        let compression = batch.parse_header().unwrap().compression;
        let (mut start, mut end) = (batch.base_offset, batch.get_end_offset());
        let mut batches = vec![batch];
        for bounds in ranges {
            let [first, second] = bounds.map(|(index, distance)| index.get(&anchors) + distance);
            let offsets = first.min(second)..first.max(second);
            batches = batches.iter().flat_map(|b| b.slice_offsets(offsets.clone()).unwrap()).collect();
            (start, end) = (start.max(offsets.start), end.min(offsets.end));
            expected.retain(|record| offsets.contains(&record.offset));
            check_coverage(&batches, start, end);
            prop_assert_eq!(&list_data_records(&batches), &expected);
            for batch in batches.iter().filter(|batch| !batch.is_control()) {
                prop_assert_eq!(batch.parse_header().unwrap().compression, compression);
            }
        }
    }

    #[test]
    fn whole_slice_is_not_copied(batch in generate_batch()) {
        let slices = batch.slice_offsets(0..i64::MAX).unwrap();
        prop_assert_eq!(slices[0].bytes.as_ptr(), batch.bytes.as_ptr());
        prop_assert_eq!(slices, [batch]);
    }

    #[test]
    fn slice_of_a_gap_is_a_gap(first in 0..=MAX_GAP_LENGTH, second in 0..2 * MAX_GAP_LENGTH) {
        let gap = create_gap_batches(0..MAX_GAP_LENGTH, LEADER_EPOCH).next().unwrap();
        let expected = create_gap_batches(first..second.min(MAX_GAP_LENGTH), LEADER_EPOCH);
        prop_assert_eq!(gap.slice_offsets(first..second).unwrap(), Vec::from_iter(expected));
    }
}

#[test]
fn gaps_are_commit_markers_that_readers_skip() {
    for (length, batch_count) in [(0, 0), (1, 1), (MAX_GAP_LENGTH, 1), (1 << 31, 2), (1 << 33, 5)] {
        let end_offset = BASE_OFFSET + length;
        let gaps = Vec::from_iter(create_gap_batches(BASE_OFFSET..end_offset, LEADER_EPOCH));
        assert_eq!(gaps.len(), batch_count);
        check_coverage(&gaps, BASE_OFFSET, end_offset);
        for gap in gaps {
            let [marker] = &decode_with_reference(&gap)[..] else { panic!("expected one record") };
            assert!(marker.control && marker.transactional);
            assert_eq!(marker.producer_id, GAP_PRODUCER_ID);
            assert_eq!(marker.key.as_deref(), Some(&[0, 0, 0, 1][..]));
            assert_eq!(gap.decode().unwrap().iter().count(), 0);
            assert_eq!(gap.find_timestamp(0..i64::MAX, i64::MIN), Ok(None));
        }
    }
}

#[test]
fn trailing_hole_of_a_compacted_batch_becomes_a_gap() {
    const LAST_OFFSET_DELTA_LOW_BYTE: usize = 26;
    let dense = build_batch(&[(0, 1, vec![1])], Compression::Zstd, STAMP);
    let mut bytes = dense.bytes.to_vec();
    bytes[LAST_OFFSET_DELTA_LOW_BYTE] = 9;
    let compacted = StoredBatch { bytes: restamp_batch(bytes.into(), STAMP), ..dense };
    let slices = compacted.slice_offsets(0..i64::MAX).unwrap();
    check_coverage(&slices, BASE_OFFSET, BASE_OFFSET + 10);
    assert_eq!(slices[0], dense);
}

#[test]
fn base_sequence_of_a_slice_wraps() {
    let stamp = ProducerStamp { base_sequence: i32::MAX - 1, ..STAMP };
    let batch = build_batch(&[(5, 1, vec![1])], Compression::None, stamp);
    let slices = batch.slice_offsets(BASE_OFFSET + 3..i64::MAX).unwrap();
    assert_eq!(slices[0].parse_header().unwrap().base_sequence, 1);
}

#[test]
fn corrupt_batch_is_not_sliced() {
    let batch = build_batch(&[(5, 1, vec![1, 2, 3])], Compression::None, STAMP);
    let mut bytes = batch.bytes.to_vec();
    *bytes.last_mut().unwrap() ^= 1;
    let result = StoredBatch { bytes: bytes.into(), ..batch }.slice_offsets(0..BASE_OFFSET + 2);
    assert!(matches!(result, Err(BatchError::CrcMismatch { .. })));
}
