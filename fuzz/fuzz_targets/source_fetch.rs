//! No fetch response of a link's source panics the link, and the copy's batches are contiguous.

#![no_main]

// The module is private, and needs nothing else from its crate.
#[allow(dead_code)]
#[rustfmt::skip]
#[path = "../../crates/link/src/batches.rs"]
mod batches;

use bytes::Bytes;
use forklog_kafka::protocol::messages::fetch_response::{AbortedTransaction, PartitionData};
use forklog_kafka::records::*;

const CRC_RANGE: std::ops::Range<usize> = 17..21;

/// The base offset, the values, and the bytes to replace before the CRC is computed.
type BatchInput<'a> = (u8, Vec<&'a [u8]>, Vec<(u8, u8)>);

fn build_batch((base_offset, values, patches): BatchInput) -> Vec<u8> {
    let mut builder = BatchBuilder::new();
    values.iter().for_each(|value| builder.append_record(0, Some(value), Some(value), &[]));
    let mut batch = builder.finish(Compression::None, ProducerStamp::NONE).to_vec();
    batch[..8].copy_from_slice(&i64::from(base_offset).to_be_bytes());
    for (index, byte) in patches {
        let index = usize::from(index) % batch.len();
        batch[index] = byte;
    }
    let crc = crc_fast::checksum(crc_fast::CrcAlgorithm::Crc32Iscsi, &batch[CRC_RANGE.end..]);
    batch[CRC_RANGE].copy_from_slice(&(crc as u32).to_be_bytes());
    batch
}

libfuzzer_sys::fuzz_target!(|input: (u8, Vec<(i8, u8)>, Vec<BatchInput<'_>>)| {
    let (copy_end, aborts, inputs) = input;
    let aborts = aborts.into_iter().map(|(producer_id, first_offset)| {
        AbortedTransaction::default()
            .with_producer_id(i64::from(producer_id).into())
            .with_first_offset(first_offset.into())
    });
    let data = PartitionData::default()
        .with_aborted_transactions(Some(aborts.collect()))
        .with_records(Some(Bytes::from_iter(inputs.into_iter().flat_map(build_batch))));
    let mut offset = i64::from(copy_end);
    let copy = batches::classify_batches(&data)
        .and_then(|batches| batches::copy_batches(&batches, offset, offset));
    let Ok(copy) = copy else { return };
    for batch in split_batches(copy.bytes.into()) {
        // The target refuses an invalid batch, which stops the partition.
        let Ok(mut batch) = batch else { return };
        if batch.validate_copy().is_err() {
            return;
        }
        assert_eq!(batch.base_offset, offset);
        offset = batch.get_end_offset();
    }
    assert_eq!(offset, copy.end_offset);
});
