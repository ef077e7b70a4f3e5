//! Parsing of the records in a decompressed batch.

use super::{BatchError, BatchHeader};
use crate::varint;

/// One record, borrowed from its batch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record<'a> {
    pub offset: i64,
    pub timestamp: i64,
    pub key: Option<&'a [u8]>,
    pub value: Option<&'a [u8]>,
    pub headers: RecordHeaders<'a>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RecordHeader<'a> {
    pub key: &'a [u8],
    pub value: Option<&'a [u8]>,
}

/// An iterator over the headers of a record.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RecordHeaders<'a> {
    input: &'a [u8],
}

impl<'a> Iterator for RecordHeaders<'a> {
    type Item = RecordHeader<'a>;

    #[inline]
    fn next(&mut self) -> Option<RecordHeader<'a>> {
        let key = read_nullable_bytes(&mut self.input)??;
        Some(RecordHeader { key, value: read_nullable_bytes(&mut self.input)? })
    }
}

/// An iterator over the records of a batch. It ends after the first error.
pub struct Records<'a> {
    input: &'a [u8],
    index: i32,
    base_offset: i64,
    base_timestamp: i64,
    /// Replaces each record's timestamp if a broker stamped the batch.
    log_append_time: Option<i64>,
    /// The encoded key, value and headers of the last record read.
    pub(super) last_content: &'a [u8],
}

impl<'a> Records<'a> {
    pub(super) fn new(header: &BatchHeader, log_append_time: Option<i64>, input: &'a [u8]) -> Self {
        let BatchHeader { base_offset, base_timestamp, .. } = *header;
        Self { input, index: 0, base_offset, base_timestamp, log_append_time, last_content: &[] }
    }

    /// Returns the number of bytes after the last record read.
    pub(super) fn get_remaining_size(&self) -> usize {
        self.input.len()
    }

    #[inline]
    fn read_record(&mut self) -> Result<Record<'a>, &'static str> {
        let mut body = read_nullable_bytes(&mut self.input).flatten().ok_or("invalid length")?;
        // No record attribute is defined, and Go clients read this byte as a varint.
        body.split_off_first().filter(|&&byte| byte < 0x80).ok_or("invalid attributes")?;
        // The sum wraps, as in Java: earlier releases stored such deltas in promoted batches.
        let timestamp = varint::read_signed::<64>(&mut body)
            .map(|delta| self.base_timestamp.wrapping_add(delta))
            .ok_or("invalid timestamp delta")?;
        let offset = varint::read_signed::<32>(&mut body)
            .and_then(|delta| self.base_offset.checked_add(delta))
            .ok_or("invalid offset delta")?;
        self.last_content = body;
        let key = read_nullable_bytes(&mut body).ok_or("invalid key length")?;
        let value = read_nullable_bytes(&mut body).ok_or("invalid value length")?;
        let header_count = varint::read_signed::<32>(&mut body)
            .filter(|&count| count >= 0)
            .ok_or("invalid header count")?;
        let headers = RecordHeaders { input: body };
        let mut unread_headers = headers.clone();
        for _ in 0..header_count {
            unread_headers.next().ok_or("invalid header")?;
        }
        if !unread_headers.input.is_empty() {
            return Err("length exceeds the size of its fields");
        }
        let timestamp = self.log_append_time.unwrap_or(timestamp);
        Ok(Record { offset, timestamp, key, value, headers })
    }
}

impl<'a> Iterator for Records<'a> {
    type Item = Result<Record<'a>, BatchError>;

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        if self.input.is_empty() {
            return None;
        }
        let index = self.index;
        self.index += 1;
        Some(self.read_record().map_err(|reason| {
            self.input = &[];
            BatchError::MalformedRecord { index, reason }
        }))
    }
}

/// Returns `None` for malformed input and `Some(None)` for null.
#[inline]
fn read_nullable_bytes<'a>(input: &mut &'a [u8]) -> Option<Option<&'a [u8]>> {
    match varint::read_signed::<32>(input)? {
        -1 => Some(None),
        length => input.split_off(..usize::try_from(length).ok()?).map(Some),
    }
}
