//! Merging changes nothing that a consumer sees.

use bytes::Bytes;
use forklog_kafka::records::*;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

const ATTRIBUTES_LOW_BYTE: usize = 22;
const TRANSACTIONAL_FLAG: u8 = 0x10;
const STAMP: ProducerStamp = ProducerStamp { producer_id: 7, producer_epoch: 0, base_sequence: 0 };

/// The offsets that it skips, its timestamp and its length.
type RecordShape = (i32, i64, usize);

fn build_batch(
    base_offset: i64,
    codec: Compression,
    flags: u8,
    records: &[RecordShape],
) -> StoredBatch {
    let mut builder = BatchBuilder::new();
    for &(skipped_count, timestamp, length) in records {
        let (key, value) = (base_offset.to_string(), vec![b'v'; length]);
        let headers = [RecordHeader { key: b"trace", value: None }; 2];
        builder.skip_offsets(skipped_count);
        let (key, value) =
            ((length % 2 == 0).then_some(key.as_bytes()), (length != 1).then_some(&value[..]));
        builder.append_record(timestamp, key, value, &headers[..length % 3]);
    }
    let mut bytes = Vec::from(builder.finish(codec, STAMP));
    bytes[ATTRIBUTES_LOW_BYTE] |= flags;
    StoredBatch { base_offset, leader_epoch: 3, bytes: restamp_batch(bytes.into(), STAMP) }
}

fn merge_all(batches: &[StoredBatch], codec: Option<Compression>) -> Vec<StoredBatch> {
    let mut input = Vec::new();
    batches.iter().for_each(|batch| batch.encode(&mut input));
    let output = merge_batches(&input.clone().into(), codec);
    assert!(output.len() <= input.len());
    split_batches(output).map(Result::unwrap).collect()
}

fn describe_records(batches: &[StoredBatch]) -> Vec<String> {
    let describe_batch = |batch: &StoredBatch| {
        Vec::from_iter(
            batch.decode().unwrap().iter().map(|record| format!("{:?}", record.unwrap())),
        )
    };
    batches.iter().flat_map(describe_batch).collect()
}

/// Returns the base offset, and the bytes from the CRC on, of each batch with more than a codec.
fn list_flagged_batches(batches: &[StoredBatch]) -> Vec<(i64, Bytes)> {
    let flagged = batches.iter().filter(|batch| batch.bytes[ATTRIBUTES_LOW_BYTE] > 7);
    flagged.map(|batch| (batch.base_offset, batch.bytes.slice(17..))).collect()
}

fn generate_batches() -> impl Strategy<Value = Vec<StoredBatch>> {
    let timestamp =
        prop_oneof![30 => 1000..2000_i64, 1 => Just(-1), 1 => 0..1_i64 << 33, 1 => Just(i64::MAX)];
    let skipped_count = prop_oneof![8 => Just(0), 1 => 1..5, 1 => Just(i32::MAX / 4)];
    let records = prop::collection::vec((skipped_count, timestamp, 0..40_usize), 1..4);
    let codec =
        prop_oneof![3 => Just(Compression::None), 1 => prop::sample::select(&Compression::ALL)];
    // `None` is a gap. The flags are those of a log append time, a transaction and a delete horizon.
    let flags = prop::sample::select(&[None, Some(0x08), Some(TRANSACTIONAL_FLAG), Some(0x40)]);
    let shape = (codec, prop_oneof![8 => Just(Some(0)), 1 => flags], records);
    prop::collection::vec(shape, 1..30).prop_map(|shapes| {
        let mut batches = Vec::new();
        for (codec, flags, records) in shapes {
            let offset = batches.last().map_or(100, StoredBatch::get_end_offset);
            match flags {
                Some(flags) => batches.push(build_batch(offset, codec, flags, &records)),
                None => batches.extend(create_gap_batches(offset..offset + 9, 3)),
            }
        }
        batches
    })
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn merging_keeps_records_offsets_and_flagged_batches(
        batches in generate_batches(),
        codec in prop::option::of(prop::sample::select(&Compression::ALL)),
        timestamp in 1000..2000_i64,
    ) {
        let merged = merge_all(&batches, codec);
        prop_assert_eq!(describe_records(&merged), describe_records(&batches));
        prop_assert_eq!(list_flagged_batches(&merged), list_flagged_batches(&batches));
        let mut end_offset = batches[0].base_offset;
        for batch in &merged {
            prop_assert!(batch.check_crc().is_ok());
            prop_assert_eq!(std::mem::replace(&mut end_offset, batch.get_end_offset()), batch.base_offset);
        }
        prop_assert_eq!(Some(end_offset), batches.last().map(StoredBatch::get_end_offset));
        let find_timestamp = |batches: &[StoredBatch]| {
            batches.iter().find_map(|batch| batch.find_timestamp(105..i64::MAX, timestamp).unwrap())
        };
        prop_assert_eq!(find_timestamp(&merged), find_timestamp(&batches));
    }
}

#[test]
fn records_keep_their_codec_unless_one_is_given() {
    let codecs = [Compression::None, Compression::Zstd, Compression::Gzip];
    let build = |offset| build_batch(offset, codecs[offset as usize / 10], 0, &[(0, 5, 500)]);
    let batches = Vec::from_iter((0..30).map(build));
    let list_codecs = |codec| {
        let merged = merge_all(&batches, codec);
        assert!(merged.iter().all(StoredBatch::is_merged));
        Vec::from_iter(merged.iter().map(|batch| batch.parse_header().unwrap().compression))
    };
    assert_eq!(list_codecs(None), codecs);
    assert_eq!(list_codecs(Some(Compression::Lz4)), [Compression::Lz4]);
}

#[test]
fn corrupt_batch_gets_no_new_crc() {
    let mut batches = Vec::from_iter(
        (0..5).map(|offset| build_batch(offset, Compression::None, 0, &[(0, 5, 99)])),
    );
    let mut bytes = batches[2].bytes.to_vec();
    bytes[100] ^= 1;
    batches[2].bytes = bytes.into();
    let merged = merge_all(&batches, Some(Compression::Zstd));
    assert!(merged.iter().map(|batch| batch.check_crc().is_ok()).eq([true, false, true]));
}
