//! Finds the offset of a time in a log that can have postdated records.
//!
//! A postdated record counts with the time of its append, or with the timestamp of the next record
//! that is not postdated if that is earlier. See `journal/decisions/postdated-records.md`.

use std::ops::Range;

use forklog_api::{FORK_HISTORY_MS, FORK_OFFSETS, FORK_TIMESTAMP};
use forklog_cluster::protocol::PartitionAddress;
use forklog_cluster::{RequestError, Result, convert_batch_error};
use forklog_core::LogId;
use forklog_core::fork::{MAX_TIMESTAMP_LEAD_MS, Prefix, is_postdated};
use forklog_core::shard::{Chunk, Location, ReadError};
use forklog_logs::{PartitionReader, Piece, ShardAccess};
use forklog_storage::{AppendMark, MAX_BLOCK_LENGTH};

/// A search fails once it has decoded this much of the windows that have a postdated record. A
/// producer with a fast clock can make a whole log one run of those.
const MAX_SCANNED_BYTES: usize = 64 << 20;
/// A smaller window counts as this much, for its call on the shard host.
const MIN_WINDOW_BYTES: usize = 1 << 10;
const MAX_WINDOW_LENGTH: usize = 65_536;

#[derive(Clone, Copy)]
struct RecordTime {
    offset: i64,
    timestamp: i64,
    /// For a record in a segment, up to 4 s late.
    append_time_ms: i64,
}

impl RecordTime {
    fn is_postdated(&self) -> bool {
        is_postdated(self.timestamp, self.append_time_ms)
    }
}

/// All records in a range of offsets.
#[derive(Default)]
struct Window {
    offsets: Range<i64>,
    records: Vec<RecordTime>,
}

/// The marks have the offsets that the reader sees.
pub(crate) async fn read_append_marks(
    reader: &PartitionReader<'_>,
    log_id: LogId,
    chunk: Chunk,
    shift: i64,
) -> Result<Vec<AppendMark>> {
    let (logs, chunk) = (reader.logs, reader.address.locate_chunk(log_id, chunk, shift));
    let (reader, source) = logs.open_chunk(reader.get_read_class(), chunk);
    let index = reader.read_index(&*source).await;
    let mut marks = index.map_err(|error| logs.report_chunk_error(chunk, error))?.marks.clone();
    marks.iter_mut().for_each(|mark| mark.end_offset += shift);
    Ok(marks)
}

pub(crate) struct TimeSearch<'a> {
    reader: &'a PartitionReader<'a>,
    prefix: &'a Prefix,
    scanned_bytes: usize,
    /// The records that were read last.
    window: Window,
}

impl<'a> TimeSearch<'a> {
    /// `prefix` is resolved.
    pub fn new(reader: &'a PartitionReader<'a>, prefix: &'a Prefix) -> Self {
        Self { reader, prefix, scanned_bytes: 0, window: Window::default() }
    }

    /// Returns the offset of the first record that counts as at or after `time_ms`, or the end.
    pub async fn find_offset(&mut self, time_ms: i64) -> Result<i64> {
        let min_append_time_ms = time_ms.saturating_sub(MAX_TIMESTAMP_LEAD_MS);
        let mut offset = self.find_append(self.prefix.start, min_append_time_ms).await?;
        while let Some(first_offset) = self.find_timestamp(offset, time_ms).await? {
            match self.skip_postdated_records(first_offset).await? {
                Some(record) if record.timestamp < time_ms => offset = record.offset,
                record => {
                    let run_end = record.map_or(self.prefix.end, |record| record.offset);
                    return Ok(self.find_append(first_offset, time_ms).await?.min(run_end));
                }
            }
        }
        Ok(self.prefix.end)
    }

    /// Returns the offset of the first record that has a timestamp, or the end.
    pub async fn find_first_record(&self) -> Result<i64> {
        Ok(self.find_timestamp(self.prefix.start, 0).await?.unwrap_or(self.prefix.end))
    }

    /// Returns the time with which the first record from `offset` that has a timestamp counts.
    pub async fn find_time(&mut self, offset: i64) -> Result<Option<i64>> {
        let Some(offset) = self.find_timestamp(offset, 0).await? else { return Ok(None) };
        let record = self.read_next_record(offset).await?.ok_or(ReadError::Unavailable)?;
        if !record.is_postdated() {
            return Ok(Some(record.timestamp));
        }
        let next = self.skip_postdated_records(offset).await?;
        Ok(Some(next.map_or(i64::MAX, |next| next.timestamp).min(record.append_time_ms)))
    }

    /// Returns the first record from `offset` that is not postdated.
    async fn skip_postdated_records(&mut self, mut offset: i64) -> Result<Option<RecordTime>> {
        while let Some(record) = self.read_next_record(offset).await? {
            if !record.is_postdated() {
                return Ok(Some(record));
            }
            offset = record.offset + 1;
        }
        Ok(None)
    }

    fn get_window_from(&self, offset: i64) -> &[RecordTime] {
        let Window { offsets, records } = &self.window;
        match offsets.contains(&offset) {
            true => &records[records.partition_point(|record| record.offset < offset)..],
            false => &[],
        }
    }

    async fn find_timestamp(&self, offset: i64, timestamp: i64) -> Result<Option<i64>> {
        let mut records = self.get_window_from(offset).iter();
        if let Some(record) = records.find(|record| record.timestamp >= timestamp) {
            return Ok(Some(record.offset));
        }
        let record = self.reader.find_timestamp(self.prefix, offset, timestamp).await?;
        Ok(record.map(|record| record.offset))
    }

    async fn find_candidate(
        &self,
        offset: i64,
        time_ms: i64,
    ) -> Result<(Range<i64>, Option<(Location, i64)>)> {
        let prefix = self.prefix.clone();
        let find = move |access: ShardAccess, log: &PartitionAddress| {
            Ok(access.shard.find_append_candidate(&log.source, &prefix, offset, time_ms)?)
        };
        match self.reader.logs.query_shard(&self.reader.address, find).await? {
            (offsets, Some((location @ Location::Sealed { .. }, _))) => {
                let (end_offset, is_match) =
                    (offsets.end, |c: &Chunk| c.max_append_time_ms >= time_ms);
                Ok(match self.reader.narrow_candidate((offsets, location), is_match).await? {
                    Some((offsets, location @ Location::Sealed { chunk, .. })) => {
                        (offsets, Some((location, chunk.max_append_time_ms)))
                    }
                    _ => (end_offset..end_offset, None),
                })
            }
            candidate => Ok(candidate),
        }
    }

    /// Returns the first offset from `offset` that was appended at or after `time_ms`, or the end.
    async fn find_append(&self, mut offset: i64, time_ms: i64) -> Result<i64> {
        loop {
            let (offsets, candidate) = self.find_candidate(offset, time_ms).await?;
            offset = offsets.start;
            match candidate {
                Some((Location::Sealed { chunk, shift, log_id }, _)) => {
                    let marks =
                        read_append_marks(self.reader, log_id, chunk, shift).await?.into_iter();
                    let earlier = marks.take_while(|mark| mark.max_append_time_ms < time_ms);
                    offset =
                        earlier.map(|mark| mark.end_offset).fold(offset, i64::max).min(offsets.end);
                    if offset < offsets.end {
                        return Ok(offset);
                    }
                }
                None if offset < self.prefix.end => {}
                _ => return Ok(offset),
            }
        }
    }

    /// Returns the first record of the prefix from `offset`.
    async fn read_next_record(&mut self, mut offset: i64) -> Result<Option<RecordTime>> {
        while offset < self.prefix.end {
            if !self.window.offsets.contains(&offset) {
                self.load_window(offset).await?;
            }
            if let Some(record) = self.get_window_from(offset).first() {
                return Ok(Some(*record));
            }
            offset = self.window.offsets.end;
        }
        Ok(None)
    }

    async fn load_window(&mut self, offset: i64) -> Result<()> {
        if self.scanned_bytes >= MAX_SCANNED_BYTES {
            return Err(self.create_limit_error());
        }
        let byte_count;
        (self.window, byte_count) = self.read_window(offset).await?;
        let Window { offsets, records } = &self.window;
        if offsets.is_empty() {
            return Err(ReadError::Unavailable.into());
        }
        if records.is_empty() || records.iter().any(RecordTime::is_postdated) {
            self.scanned_bytes += byte_count.max(MIN_WINDOW_BYTES);
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    fn create_limit_error(&self) -> RequestError {
        RequestError::refused(format!(
            "partition {} has over {} MiB of records to search that are dated more than a minute after their append; use {FORK_OFFSETS} without {FORK_TIMESTAMP} and {FORK_HISTORY_MS}, and correct the producer's timestamps",
            self.reader.address.source.log_id.partition,
            MAX_SCANNED_BYTES >> 20
        ))
    }

    /// Reads the records from `offset` in one cached batch, or in about one block. Also returns their
    /// size after decompression.
    async fn read_window(&self, offset: i64) -> Result<(Window, usize)> {
        let (offsets, candidate) = self.find_candidate(offset, i64::MIN).await?;
        let (location, last_append_time_ms) = candidate.ok_or(ReadError::Unavailable)?;
        let marks = match &location {
            Location::Sealed { chunk, shift, log_id } => {
                read_append_marks(self.reader, *log_id, *chunk, *shift).await?
            }
            Location::Cached(_) => Vec::new(),
        };
        let piece = Piece::new(location, offset..offsets.end, MAX_BLOCK_LENGTH);
        let mut window = Window { offsets: offset..offset, records: Vec::new() };
        let mut byte_count = 0;
        for batch in self.reader.read_piece(piece).await? {
            let mark = marks.get(marks.partition_point(|m| m.end_offset <= batch.base_offset));
            let append_time_ms = mark.map_or(last_append_time_ms, |mark| mark.max_append_time_ms);
            let records = batch.decode().map_err(convert_batch_error)?;
            byte_count += records.get_size();
            for record in records.iter() {
                let record = record.map_err(convert_batch_error)?;
                if record.offset >= offset {
                    let (offset, timestamp) = (record.offset, record.timestamp);
                    window.records.push(RecordTime { offset, timestamp, append_time_ms });
                }
                if window.records.len() == MAX_WINDOW_LENGTH {
                    window.offsets.end = record.offset + 1;
                    return Ok((window, byte_count));
                }
            }
            window.offsets.end = batch.get_end_offset();
            if byte_count >= MAX_BLOCK_LENGTH && !window.offsets.is_empty() {
                break;
            }
        }
        Ok((window, byte_count))
    }
}
