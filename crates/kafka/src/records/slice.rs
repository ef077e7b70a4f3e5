//! Cuts a batch to a range of offsets.

use std::ops::Range;

use bytes::Bytes;

use super::header::{BASE_SEQUENCE, seal_batch, set_record_summary};
use super::large_batches::{LargeBatchGuard, MAX_SMALL_BATCH_SIZE, lock_large_batches};
use super::{
    BATCH_HEADER_SIZE, BatchError, BatchHeader, Compression, Records, StoredBatch,
    create_gap_batches,
};
use crate::varint;

/// The records of a batch that have their offsets in a range.
struct Selection {
    /// In the decompressed payload.
    byte_range: Range<usize>,
    record_count: i32,
    last_offset: i64,
    max_timestamp: i64,
}

/// Subtracts `distance` from the offset delta of each record in `input`, which was parsed before.
fn rebase_records(mut input: &[u8], distance: i64) -> Vec<u8> {
    const PARSED: &str = "the record was parsed before";
    let mut output = Vec::with_capacity(input.len());
    while !input.is_empty() {
        let size = varint::read_signed::<32>(&mut input).expect(PARSED);
        let body = input.split_off(..size as usize).expect(PARSED);
        // The attributes and the timestamp delta precede the offset delta.
        let mut content = &body[1..];
        varint::read_signed::<64>(&mut content).expect(PARSED);
        let prefix = &body[..body.len() - content.len()];
        let offset_delta = varint::read_signed::<32>(&mut content).expect(PARSED) - distance;
        let size = prefix.len() + varint::get_signed_size(offset_delta) + content.len();
        varint::put_signed(&mut output, size as i64);
        output.extend_from_slice(prefix);
        varint::put_signed(&mut output, offset_delta);
        output.extend_from_slice(content);
    }
    output
}

/// Cuts batches, and decompresses one only once for consecutive cuts of it.
#[derive(Default)]
pub struct BatchSlicer {
    /// The last batch, and its records.
    last_batch: Option<(Bytes, Bytes)>,
    guard: Option<LargeBatchGuard>,
}

impl BatchSlicer {
    fn decode_batch(
        &mut self,
        batch: &StoredBatch,
        codec: Compression,
    ) -> Result<Bytes, BatchError> {
        if let Some((_, records)) = self.last_batch.as_ref().filter(|last| last.0 == batch.bytes) {
            return Ok(records.clone());
        }
        *self = Self::default();
        // A new CRC must not hide corruption of the source.
        batch.check_crc()?;
        let payload = batch.bytes.slice(BATCH_HEADER_SIZE..);
        let records = match codec {
            Compression::None => payload,
            _ => codec.with_decompressed(&payload, |input| {
                self.guard =
                    (input.len() > MAX_SMALL_BATCH_SIZE).then(lock_large_batches).flatten();
                Ok(Bytes::copy_from_slice(input))
            })?,
        };
        self.last_batch = Some((batch.bytes.clone(), records.clone()));
        Ok(records)
    }
}

impl StoredBatch {
    /// Returns batches that cover exactly this batch's part of `offsets`: one with the records in
    /// that part, if it has any, and then a gap, unless the part ends at a record.
    ///
    /// The records keep their codec, timestamps and sequence numbers.
    pub fn slice_offsets(&self, offsets: Range<i64>) -> Result<Vec<StoredBatch>, BatchError> {
        self.slice_with(offsets, &mut BatchSlicer::default())
    }

    /// Like [`Self::slice_offsets`].
    pub fn slice_with(
        &self,
        offsets: Range<i64>,
        slicer: &mut BatchSlicer,
    ) -> Result<Vec<StoredBatch>, BatchError> {
        let header = self.parse_header()?;
        let all_offsets = self.base_offset..self.get_end_offset();
        let offsets = offsets.start.max(all_offsets.start)..offsets.end.min(all_offsets.end);
        if offsets.is_empty() {
            return Ok(Vec::new());
        }
        let is_whole = offsets == all_offsets;
        if is_whole && offsets.end - offsets.start == i64::from(header.record_count) {
            return Ok(vec![self.clone()]);
        }
        let input = &slicer.decode_batch(self, header.compression)?;
        let batch = self.select_records(&header, input, &offsets)?.map(|selection| {
            match is_whole && selection.last_offset == offsets.end - 1 {
                true => self.clone(),
                false => self.encode_selection(&header, input, selection, offsets.start),
            }
        });
        let gap_start = batch.as_ref().map_or(offsets.start, Self::get_end_offset);
        let gaps = create_gap_batches(gap_start..offsets.end, self.leader_epoch);
        Ok(batch.into_iter().chain(gaps).collect())
    }

    fn select_records(
        &self,
        header: &BatchHeader,
        input: &[u8],
        offsets: &Range<i64>,
    ) -> Result<Option<Selection>, BatchError> {
        let mut records = Records::new(header, self.get_log_append_time(), input);
        let (mut selection, mut position) = (None, 0);
        while let Some(record) = records.next().transpose()?
            && record.offset < offsets.end
        {
            let end_position = input.len() - records.get_remaining_size();
            if record.offset >= offsets.start {
                let selection = selection.get_or_insert(Selection {
                    byte_range: position..position,
                    record_count: 0,
                    last_offset: record.offset,
                    max_timestamp: record.timestamp,
                });
                selection.byte_range.end = end_position;
                selection.record_count += 1;
                selection.last_offset = record.offset;
                selection.max_timestamp = selection.max_timestamp.max(record.timestamp);
            }
            position = end_position;
        }
        Ok(selection)
    }

    fn encode_selection(
        &self,
        header: &BatchHeader,
        input: &[u8],
        Selection { byte_range, record_count, last_offset, max_timestamp }: Selection,
        base_offset: i64,
    ) -> Self {
        let mut batch = self.bytes[..BATCH_HEADER_SIZE].to_vec();
        let (records, distance) = (&input[byte_range], base_offset - self.base_offset);
        match distance {
            0 => header.compression.compress(records, &mut batch),
            _ => header.compression.compress(&rebase_records(records, distance), &mut batch),
        }
        if header.base_sequence >= 0 {
            // The sequence number after `i32::MAX` is 0.
            let base_sequence = header.base_sequence.wrapping_add(distance as i32) & i32::MAX;
            BASE_SEQUENCE.set(&mut batch, base_sequence);
        }
        let last_offset_delta = (last_offset - base_offset) as i32;
        set_record_summary(&mut batch, record_count, last_offset_delta, max_timestamp);
        seal_batch(&mut batch);
        Self { base_offset, leader_epoch: self.leader_epoch, bytes: batch.into() }
    }
}
