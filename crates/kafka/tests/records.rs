//! Record batches, with `kafka-protocol`'s record codec as the reference.

use std::io::Write;

use bytes::{BufMut, Bytes, BytesMut};
use forklog_kafka::protocol::ResponseError;
use forklog_kafka::protocol::protocol::StrBytes;
use forklog_kafka::protocol::records as reference;
use forklog_kafka::records::*;
use lz4_flex::frame::{BlockMode, BlockSize, FrameEncoder, FrameInfo};
use proptest::collection::{btree_map, vec};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

const BASE_OFFSET: i64 = 5_000_000_000;
const LEADER_EPOCH: i32 = 7;
const STAMP: ProducerStamp = ProducerStamp { producer_id: 9, producer_epoch: 1, base_sequence: 40 };

fn generate_records() -> impl Strategy<Value = Vec<reference::Record>> {
    let field = || proptest::option::of(vec(0..4u8, 0..200).prop_map(Bytes::from));
    let record = (-1..50i64, field(), field(), btree_map("[a-z]{0,4}", field(), 0..3));
    vec(record, 1..20).prop_map(|records| {
        let convert = |(index, (timestamp, key, value, headers))| reference::Record {
            transactional: false,
            control: false,
            delete_horizon: false,
            partition_leader_epoch: LEADER_EPOCH,
            producer_id: STAMP.producer_id,
            producer_epoch: STAMP.producer_epoch,
            timestamp_type: reference::TimestampType::Creation,
            offset: BASE_OFFSET + i64::from(index),
            sequence: STAMP.base_sequence + index,
            timestamp,
            key,
            value,
            headers: std::collections::BTreeMap::into_iter(headers)
                .map(|(key, value)| (StrBytes::from_string(key), value))
                .collect(),
        };
        (0..).zip(records).map(convert).collect()
    })
}

fn encode_with_reference(records: &[reference::Record], compression: Compression) -> Bytes {
    use reference::Compression::*;
    let compression = [None, Gzip, Snappy, Lz4, Zstd][compression as usize];
    let options = reference::RecordEncodeOptions { version: 2, compression };
    let mut output = BytesMut::new();
    reference::RecordBatchEncoder::encode(&mut output, records, &options).unwrap();
    output.freeze()
}

fn encode_stored(batch: &StoredBatch) -> Bytes {
    let mut output = BytesMut::new();
    batch.encode(&mut output);
    output.freeze()
}

fn decode_with_reference(batch: &StoredBatch) -> Vec<reference::Record> {
    reference::RecordBatchDecoder::decode(&mut encode_stored(batch)).unwrap().records
}

/// Encodes `records` with the builder, whose base offset and leader epoch are then overridden.
fn build_stored(records: &[reference::Record], compression: Compression) -> StoredBatch {
    let mut builder = BatchBuilder::new();
    for record in records {
        let headers: Vec<_> = (record.headers.iter())
            .map(|(key, value)| RecordHeader { key: key.as_bytes(), value: value.as_deref() })
            .collect();
        let (key, value) = (record.key.as_deref(), record.value.as_deref());
        builder.append_record(record.timestamp, key, value, &headers);
    }
    let bytes = restamp_batch(builder.finish(compression, ProducerStamp::NONE), STAMP);
    StoredBatch { base_offset: BASE_OFFSET, leader_epoch: LEADER_EPOCH, bytes }
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 64,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn reads_reference_batches(records in generate_records()) {
        for compression in Compression::ALL {
            let encoded = encode_with_reference(&records, compression);
            let (header, validated) = validate_batch(encoded.clone()).unwrap();
            prop_assert_eq!(validated.as_ptr(), encoded.as_ptr());
            prop_assert_eq!((header.base_offset, header.record_count), (BASE_OFFSET, records.len() as i32));
            let decoded = StoredBatch::from_encoded(encoded).decode().unwrap();
            prop_assert_eq!(decoded.iter().count(), records.len());
            for (actual, expected) in decoded.iter().map(Result::unwrap).zip(&records) {
                prop_assert_eq!((actual.offset, actual.timestamp), (expected.offset, expected.timestamp));
                prop_assert_eq!(actual.key, expected.key.as_deref());
                prop_assert_eq!(actual.value, expected.value.as_deref());
                let expected_headers = expected.headers.iter()
                    .map(|(key, value)| RecordHeader { key: key.as_bytes(), value: value.as_deref() });
                prop_assert!(actual.headers.eq(expected_headers));
            }
        }
    }

    #[test]
    fn truncates_at_each_offset(records in generate_records()) {
        for compression in Compression::ALL {
            let batch = build_stored(&records, compression);
            prop_assert!(batch.slice_offsets(0..BASE_OFFSET).unwrap().is_empty());
            for count in 1..=records.len() {
                let end_offset = BASE_OFFSET + count as i64;
                let [truncated] = <[_; 1]>::try_from(batch.slice_offsets(0..end_offset).unwrap()).unwrap();
                prop_assert_eq!(&decode_with_reference(&truncated)[..], &records[..count]);
                prop_assert_eq!(truncated.get_end_offset(), end_offset);
                let max_timestamp = records[..count].iter().map(|record| record.timestamp).max();
                prop_assert_eq!(Some(truncated.get_max_timestamp()), max_timestamp);
                prop_assert_eq!(validate_batch(truncated.bytes).unwrap().0.compression, compression);
            }
        }
    }

    #[test]
    fn finds_first_record_at_or_after_timestamp(
        records in generate_records(),
        (start, end) in (-2..22i64, -2..22i64),
    ) {
        let offsets = BASE_OFFSET + start.min(end)..BASE_OFFSET + start.max(end);
        for compression in Compression::ALL {
            let batch = build_stored(&records, compression);
            for timestamp in -1..=50 {
                let expected = records.iter()
                    .find(|record| offsets.contains(&record.offset) && record.timestamp >= timestamp)
                    .map(|record| RecordPosition { offset: record.offset, timestamp: record.timestamp });
                prop_assert_eq!(batch.find_timestamp(offsets.clone(), timestamp).unwrap(), expected);
            }
        }
    }

    #[test]
    fn refuses_every_prefix_of_a_payload(records in generate_records()) {
        for compression in Compression::ALL {
            let batch = encode_with_reference(&records[..1], compression);
            for size in BATCH_HEADER_SIZE..batch.len() {
                let prefix = edit_batch(&batch, |bytes| bytes.truncate(size));
                prop_assert!(validate_batch(prefix).is_err(), "{compression}, size {size}");
            }
            prop_assert!(validate_batch(edit_batch(&batch, |bytes| bytes.push(0))).is_err());
            // The errors have left nothing behind in this thread's decoder state.
            prop_assert!(validate_batch(batch).is_ok());
        }
    }
}

fn build_batch(record_count: i64, value: &[u8], compression: Compression) -> Bytes {
    let mut builder = BatchBuilder::new();
    (0..record_count).for_each(|index| builder.append_record(index, None, Some(value), &[]));
    builder.finish(compression, STAMP)
}

/// Applies `edit`, then corrects the length and the CRC.
fn edit_batch(batch: &[u8], edit: impl FnOnce(&mut Vec<u8>)) -> Bytes {
    let mut bytes = batch.to_vec();
    edit(&mut bytes);
    restamp_batch(bytes.into(), STAMP)
}

fn replace_payload(batch: &[u8], compression: Compression, payload: &[u8]) -> Bytes {
    edit_batch(batch, |bytes| {
        bytes[22] = compression as u8;
        bytes.truncate(BATCH_HEADER_SIZE);
        bytes.put_slice(payload);
    })
}

#[test]
fn reads_each_form_of_a_multi_block_payload() {
    let batch = build_batch(3000, &[b'x'; 100], Compression::None);
    let records = &batch[BATCH_HEADER_SIZE..];
    let linked_lz4 = FrameInfo::new()
        .block_size(BlockSize::Max64KB)
        .block_mode(BlockMode::Linked)
        .block_checksums(true)
        .content_checksum(true)
        .content_size(Some(records.len() as u64));
    let mut lz4_encoder = FrameEncoder::with_frame_info(linked_lz4, Vec::new());
    lz4_encoder.write_all(records).unwrap();
    let foreign_batches = [
        (Compression::Snappy, snap::raw::Encoder::new().compress_vec(records).unwrap()),
        (Compression::Lz4, lz4_encoder.finish().unwrap()),
        (Compression::Zstd, zstd::stream::encode_all(records, 3).unwrap()),
    ]
    .map(|(compression, payload)| replace_payload(&batch, compression, &payload));
    let own_batches = Compression::ALL.map(|codec| build_batch(3000, &[b'x'; 100], codec));

    let expected = decode_with_reference(&StoredBatch::from_encoded(batch.clone()));
    for bytes in foreign_batches.into_iter().chain(own_batches) {
        let stored = StoredBatch::from_encoded(validate_batch(bytes).unwrap().1);
        assert!(
            decode_with_reference(&stored.slice_offsets(0..2999).unwrap()[0]) == expected[..2999]
        );
    }
}

#[test]
fn corrects_missing_max_timestamp() {
    let batch = build_batch(3, b"value", Compression::Zstd);
    let (header, corrected) =
        validate_batch(edit_batch(&batch, |bytes| bytes[35..43].fill(0xff))).unwrap();
    assert_eq!((header.max_timestamp, corrected), (2, batch));
}

#[test]
fn refuses_invalid_batches() {
    let batch = build_batch(3, b"value", Compression::None);
    let set_byte = |index: usize, byte| edit_batch(&batch, |bytes| bytes[index] = byte);
    let mut corrupt = batch.to_vec();
    corrupt[70] ^= 1;
    let fewer_records = edit_batch(&batch, |bytes| (bytes[26], bytes[60]) = (3, 4));
    let no_sequence = restamp_batch(batch.clone(), ProducerStamp { base_sequence: -1, ..STAMP });
    use ResponseError::*;
    let cases = [
        (Bytes::new(), CorruptMessage, "truncated"),
        (batch.slice(..batch.len() - 1), CorruptMessage, "truncated"),
        (corrupt.into(), CorruptMessage, "CRC"),
        (batch.repeat(2).into(), InvalidRecord, "exactly one batch"),
        (set_byte(16, 1).slice(..30), UnsupportedForMessageFormat, "format v1"),
        (set_byte(22, 5), UnsupportedCompressionType, "codec 5"),
        (set_byte(22, 0x08), InvalidRecord, "attributes"),
        (set_byte(22, 0x10), InvalidRecord, "transactional"),
        (set_byte(22, 0x20), InvalidRecord, "control batch"),
        (set_byte(26, 9), InvalidRecord, "last_offset_delta is 9"),
        (set_byte(64, 2), InvalidRecord, "offset delta"),
        (set_byte(66, 100), InvalidRecord, "value length"),
        (fewer_records, InvalidRecord, "states 4 records"),
        (no_sequence, InvalidRecord, "base_sequence is -1"),
        (build_batch(0, b"", Compression::None), InvalidRecord, "record_count is 0"),
    ];
    for (bytes, expected_code, expected_text) in cases {
        let error = validate_batch(bytes).unwrap_err();
        assert_eq!(error.get_error_code(), expected_code, "{error}");
        assert!(error.to_string().contains(expected_text), "{error} lacks {expected_text:?}");
    }
}

#[test]
fn bounds_decompression() {
    let value = vec![0; MAX_DECOMPRESSED_BATCH_SIZE];
    for compression in Compression::ALL {
        let error = validate_batch(build_batch(1, &value, compression)).unwrap_err();
        assert_eq!(error, BatchError::TooLarge, "{compression}");
    }
}

#[test]
fn truncation_does_not_hide_corruption() {
    let mut bytes = build_batch(3, b"value", Compression::None).to_vec();
    bytes[70] ^= 1;
    let result = StoredBatch::from_encoded(bytes.into()).slice_offsets(0..2);
    assert!(matches!(result, Err(BatchError::CrcMismatch { .. })), "{result:?}");
}

#[test]
fn split_ignores_partial_last_batch() {
    let batch = build_batch(3, b"value", Compression::Lz4);
    let concatenated = Bytes::from(batch.repeat(3));
    for size in 0..=concatenated.len() {
        let batches: Vec<_> =
            split_batches(concatenated.slice(..size)).map(|batch| batch.unwrap().bytes).collect();
        assert_eq!(batches, vec![batch.clone(); size / batch.len()]);
    }
    let errors: Vec<_> = split_batches(vec![0; 200].into()).collect();
    assert_eq!(errors, [Err(BatchError::UnsupportedMagic(0))]);
}

#[test]
fn digest_covers_keys_values_headers_and_order_but_neither_timestamps_nor_the_codec() {
    type Fields<'a> = (Option<&'a [u8]>, Option<&'a [u8]>, &'a [RecordHeader<'a>]);
    let compute_digest = |records: &[Fields], timestamp, compression| {
        let mut builder = BatchBuilder::new();
        for (key, value, headers) in records {
            builder.append_record(timestamp, *key, *value, headers);
        }
        let stamp = ProducerStamp { producer_id: 1, producer_epoch: 0, base_sequence: 0 };
        validate_produced_batch(builder.finish(compression, stamp)).unwrap().2.unwrap().digest
    };
    let variants: [Fields; 7] = [
        (None, None, &[]),
        (None, Some(b""), &[]),
        (None, Some(b"ab"), &[]),
        (Some(b"ab"), None, &[]),
        (Some(b"a"), Some(b"b"), &[]),
        (None, None, &[RecordHeader { key: b"a", value: None }]),
        (None, None, &[RecordHeader { key: b"a", value: Some(b"b") }]),
    ];
    let mut digests = std::collections::BTreeSet::new();
    for records in variants.iter().flat_map(|first| variants.map(|second| [*first, second])) {
        let digest = compute_digest(&records, 1, Compression::None);
        assert!(digests.insert(digest.records), "{records:?}");
        let restamped = compute_digest(&records, 2, Compression::Gzip);
        assert_eq!(
            (restamped.records, restamped.first_record),
            (digest.records, digest.first_record)
        );
        assert_ne!(restamped.last_fingerprint, digest.last_fingerprint);
    }
    // Checkpoints hold digests, so their definition must not change.
    let digest = compute_digest(&variants, 1, Compression::None);
    assert_eq!(
        (digest.records.get(), digest.first_record, digest.last_fingerprint),
        (8959627834768726854, [175, 161, 247, 255], [238, 222, 23, 76])
    );
}

#[test]
fn wrapped_timestamp_delta_is_refused_but_readable_once_stored() {
    let mut builder = BatchBuilder::new();
    builder.append_record(-1, None, None, &[]);
    assert!(builder.accepts_timestamp(-1));
    for timestamp in [-2, 0, i64::MAX - 1, i64::MAX] {
        assert!(!builder.accepts_timestamp(timestamp), "{timestamp} follows -1");
    }
    builder.append_record(i64::MAX, None, None, &[]);
    let bytes = builder.finish(Compression::None, ProducerStamp::NONE);
    let error = validate_batch(bytes.clone()).unwrap_err();
    assert!(matches!(error, BatchError::MalformedRecord { index: 1, .. }), "{error}");

    let batch = StoredBatch::from_encoded(bytes);
    let timestamps = Vec::from_iter(batch.decode().unwrap().iter().map(|r| r.unwrap().timestamp));
    assert_eq!(timestamps, [-1, i64::MAX]);
    assert_eq!(batch.find_timestamp(0..2, 0).unwrap().map(|position| position.offset), Some(1));
}

#[test]
fn a_large_zstd_batch_keeps_its_distant_repetitions_compressed() {
    let mut state = 1u64;
    let generate_byte = |_| {
        state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        (state >> 56) as u8
    };
    let value = Vec::from_iter((0..2_500_000).map(generate_byte)).repeat(8);
    let mut builder = BatchBuilder::new();
    builder.append_record(0, None, Some(&value), &[]);
    let bytes = builder.finish(Compression::Zstd, ProducerStamp::NONE);
    assert!(bytes.len() < 3_000_000, "the batch has {} bytes", bytes.len());
    validate_batch(bytes).unwrap();
}
