//! Generates records from their IDs, so that a reader can verify every byte and record only IDs.

use std::borrow::Cow;

use bytes::Bytes;
use forklog_kafka::records::{
    BatchBuilder, Compression, ProducerStamp, RecordHeader, split_batches,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::history::{Batch, Marker, RecordRun, Records, is_tombstone};

/// Years in the past, so that retention by record timestamp would remove records at once.
const BASE_TIMESTAMP: i64 = 1_600_000_000_000;

/// Rises with the ID, but is unordered among about 30 neighbours.
pub fn compute_timestamp(record_id: u64) -> i64 {
    let jitter = SmallRng::seed_from_u64(record_id).random_range(0..300);
    BASE_TIMESTAMP.wrapping_add(record_id.wrapping_mul(10) as i64).wrapping_add(jitter)
}

/// One value in 50 has several kilobytes, so that batches span storage blocks.
pub fn generate_value(record_id: u64) -> Vec<u8> {
    let mut random = SmallRng::seed_from_u64(!record_id);
    let maximum_length = if random.random_ratio(1, 50) { 8000 } else { 200 };
    let mut value = vec![0; random.random_range(0..maximum_length)];
    random.fill(&mut value[..]);
    value.iter_mut().for_each(|byte| *byte = b'a' + *byte % 16);
    value
}

pub fn encode_batch(batch: &Batch, compression: Compression) -> Bytes {
    let mut builder = BatchBuilder::new();
    for (record_id, timestamp) in (batch.first_record_id..).zip(&batch.timestamps) {
        let value = generate_value(record_id);
        let id = record_id.to_be_bytes();
        match batch.keys.get(builder.get_record_count() as usize).map(|key| key.to_be_bytes()) {
            None => builder.append_record(*timestamp, Some(&id), Some(&value), &[]),
            Some(key) => {
                // The header holds the ID, and a copy of the key against which a reader checks it.
                let header = RecordHeader { key: &key, value: Some(&id) };
                let value =
                    (!is_tombstone(u32::from_be_bytes(key), record_id)).then_some(&value[..]);
                builder.append_record(*timestamp, Some(&key), value, &[header]);
            }
        }
    }
    let Batch { producer_id, producer_epoch, sequence: base_sequence, .. } = *batch;
    let stamp = ProducerStamp { producer_id, producer_epoch, base_sequence };
    builder.finish(compression, if batch.is_unsequenced { ProducerStamp::NONE } else { stamp })
}

/// Fails if the record differs from the one that its `id` generates.
pub fn add_record(
    runs: &mut Vec<RecordRun>,
    offset: i64,
    id: Option<&[u8]>,
    timestamp: i64,
    value: Option<&[u8]>,
) -> anyhow::Result<()> {
    let id = u64::from_be_bytes(id.unwrap_or_default().try_into()?);
    anyhow::ensure!(
        timestamp == compute_timestamp(id) && value == Some(&generate_value(id)),
        "record {id} at offset {offset} has a wrong timestamp or value"
    );
    match runs.last_mut() {
        Some(run)
            if run.get_end_offset() == offset
                && run.first_record_id.wrapping_add(run.count.into()) == id =>
        {
            run.count += 1;
        }
        _ => runs.push(RecordRun { offset, first_record_id: id, count: 1 }),
    }
    Ok(())
}

/// Gives a tombstone the value that its `id` generates, and none if it wrongly has one.
fn restore_value<'a>(
    key: Option<&[u8]>,
    id: Option<&[u8]>,
    value: Option<&'a [u8]>,
) -> Option<Cow<'a, [u8]>> {
    let key = key.unwrap_or_default().try_into().map(u32::from_be_bytes);
    match (key, id.unwrap_or_default().try_into().map(u64::from_be_bytes)) {
        (Ok(key), Ok(id)) if is_tombstone(key, id) => {
            value.is_none().then(|| generate_value(id).into())
        }
        _ => value.map(Cow::Borrowed),
    }
}

/// Fails if a batch is malformed or a record differs from the one that its ID generates.
pub fn decode_records(bytes: Bytes) -> anyhow::Result<Records> {
    let (mut runs, mut gaps, mut markers) = (Vec::new(), Vec::new(), Vec::new());
    for batch in split_batches(bytes) {
        let batch = batch?;
        batch.check_crc()?;
        if batch.is_control() {
            gaps.push(batch.base_offset..batch.get_end_offset());
            if let producer_id @ 0.. = batch.parse_header()?.producer_id {
                let is_commit = !batch.is_abort_marker()?;
                markers.push(Marker { offset: batch.base_offset, producer_id, is_commit });
            }
            continue;
        }
        let decoded = batch.decode()?;
        let (mut end_offset, mut maximum_timestamp) = (batch.base_offset, i64::MIN);
        for record in decoded.iter() {
            let record = record?;
            let header = record.headers.clone().next().filter(|h| Some(h.key) == record.key);
            let id = header.map_or(record.key, |header| header.value);
            let value = restore_value(record.key, id, record.value);
            add_record(&mut runs, record.offset, id, record.timestamp, value.as_deref())?;
            gaps.extend((end_offset < record.offset).then_some(end_offset..record.offset));
            end_offset = record.offset.saturating_add(1);
            maximum_timestamp = maximum_timestamp.max(record.timestamp);
        }
        anyhow::ensure!(
            (batch.get_end_offset(), batch.get_max_timestamp()) == (end_offset, maximum_timestamp),
            "the header of the batch at offset {} has a wrong last offset or maximum timestamp",
            batch.base_offset
        );
    }
    Ok(Records { runs, gaps, markers, ..Records::default() })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_batch() -> Batch {
        let timestamps = (7..12).map(compute_timestamp).collect();
        Batch { producer_id: 1, first_record_id: 7, timestamps, ..Batch::default() }
    }

    #[test]
    fn decodes_record_ids_in_every_codec() {
        for compression in Compression::ALL {
            let runs = decode_records(encode_batch(&create_batch(), compression)).unwrap().runs;
            assert_eq!(runs, [RecordRun { offset: 0, first_record_id: 7, count: 5 }]);
        }
    }

    #[test]
    fn lists_holes_and_gap_batches() {
        let mut builder = BatchBuilder::new();
        builder.skip_offsets(2);
        let (key, value) = (7u64.to_be_bytes(), generate_value(7));
        builder.append_record(compute_timestamp(7), Some(&key), Some(&value), &[]);
        let mut bytes = builder.finish(Compression::None, ProducerStamp::NONE).to_vec();
        forklog_kafka::records::create_gap_batches(3..9, 0).for_each(|gap| gap.encode(&mut bytes));
        let records = decode_records(bytes.into()).unwrap();
        assert_eq!(records.runs, [RecordRun { offset: 2, first_record_id: 7, count: 1 }]);
        assert_eq!((records.get_end_offset(), records.gaps), (Some(9), vec![0..2, 3..9]));
    }

    #[test]
    fn refuses_changed_records() {
        let mut bytes = encode_batch(&create_batch(), Compression::None).to_vec();
        *bytes.last_mut().unwrap() ^= 1;
        assert!(decode_records(bytes.into()).is_err());
        let mut batch = create_batch();
        batch.timestamps[2] += 1;
        assert!(decode_records(encode_batch(&batch, Compression::Zstd)).is_err());
    }
}
