//! Every batch that `validate_batch` accepts can be read, searched and sliced.

#![no_main]

use bytes::Bytes;
use forklog_kafka::records::*;

/// Returns a batch of `values`, or of `payload` if that is not empty, with `patches` applied and
/// then a correct length and CRC.
fn build_batch(codec: u8, values: &[(i8, &[u8])], patches: &[(u16, u8)], payload: &[u8]) -> Bytes {
    let mut builder = BatchBuilder::new();
    for &(timestamp, value) in values {
        let header = RecordHeader { key: value, value: None };
        builder.append_record(timestamp.into(), None, Some(value), &[header]);
    }
    let compression = Compression::ALL[usize::from(codec) % Compression::ALL.len()];
    let mut batch = builder.finish(compression, ProducerStamp::NONE).to_vec();
    if !payload.is_empty() {
        batch.splice(BATCH_HEADER_SIZE.., payload.iter().copied());
    }
    for &(index, byte) in patches {
        let index = usize::from(index) % batch.len();
        batch[index] = byte;
    }
    restamp_batch(batch.into(), ProducerStamp::NONE)
}

/// So can every batch that `validate_copy` accepts, and its slices are valid copies.
fn check_copy(mut batch: StoredBatch, distance: i64) {
    let _ = batch.is_abort_marker();
    let Ok(last_record) = batch.validate_copy() else { return };
    let found = batch.find_timestamp(0..i64::MAX, batch.get_max_timestamp()).unwrap();
    assert_eq!(found.is_some(), last_record.is_some());
    let offset = batch.base_offset + distance;
    let slices = [0..offset, offset..i64::MAX].map(|offsets| batch.slice_offsets(offsets).unwrap());
    let records = slices.into_iter().flatten().flat_map(|mut slice| slice.validate_copy().unwrap());
    assert_eq!(records.max(), last_record);
}

type Input<'a> = (u8, u8, Vec<(i8, &'a [u8])>, Vec<(u16, u8)>, &'a [u8]);

libfuzzer_sys::fuzz_target!(|input: Input<'_>| {
    let (codec, kept_count, values, patches, payload) = input;
    for batch in split_batches(Bytes::copy_from_slice(payload)).flatten() {
        let _ = batch.decode().map(|decoded| decoded.iter().count());
    }
    let bytes = build_batch(codec, &values, &patches, payload);
    let target = Compression::ALL.get(usize::from(kept_count) % 6).copied();
    for input in [Bytes::copy_from_slice(payload), bytes.clone()] {
        assert!(merge_batches(&input, target).len() <= input.len());
    }
    check_copy(StoredBatch::from_encoded(bytes.clone()), kept_count.into());
    let Ok((header, bytes)) = validate_batch(bytes) else { return };
    let batch = StoredBatch { base_offset: 100, leader_epoch: 1, bytes };
    let found = batch.find_timestamp(0..i64::MAX, header.max_timestamp).unwrap();
    assert_eq!(found.unwrap().timestamp, header.max_timestamp);

    let kept_count = 1 + usize::from(kept_count) % header.record_count as usize;
    let truncated = batch.slice_offsets(0..100 + kept_count as i64).unwrap().remove(0);
    assert_eq!(validate_batch(truncated.bytes.clone()).unwrap().1, truncated.bytes);
    let (original, truncated) = (batch.decode().unwrap(), truncated.decode().unwrap());
    assert!(original.iter().take(kept_count).eq(truncated.iter()));
    for suffix in batch.slice_offsets(100 + kept_count as i64..i64::MAX).unwrap() {
        assert!(original.iter().skip(kept_count).eq(suffix.decode().unwrap().iter()));
    }
});
