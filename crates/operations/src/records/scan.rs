//! Reads one page of a partition on its leader, with a bounded amount of work.

use std::ops::Range;
use std::time::Duration;

use forklog_access::LogAccess;
use forklog_admission::{ForkWork, MemoryUse};
use forklog_api::{Blob, Header, MAX_PAGE_BYTES, MAX_PAGE_RECORD_COUNT, PageLimits, RecordPage};
use forklog_cluster::protocol::{Filter, PartitionAddress, Scan};
use forklog_cluster::{RequestError, Result, TrafficClass, convert_batch_error};
use forklog_kafka::protocol::ResponseError;
use forklog_kafka::records::{
    BatchError, DecodedBatch, MAX_DECOMPRESSED_BATCH_SIZE, MAX_SMALL_BATCH_SIZE, Record,
    StoredBatch,
};
use forklog_logs::{Isolation, PartitionReader, ReadableOffsets};
use forklog_storage::{BlockQuery, read_with_permit, release_permit_if_delayed};
use tokio::time::Instant;

/// A page ends once this many bytes of records were examined, or after [`MAX_SCAN_TIME`].
pub(crate) const MAX_SCAN_BYTES: u64 = 256 << 20;
pub(crate) const MAX_SCAN_TIME: Duration = Duration::from_secs(1);
/// A scan reads in steps, whose size doubles between these two.
const MIN_STEP_BYTES: usize = 64 << 10;
const MAX_STEP_BYTES: usize = 2 << 20;
/// The pacer delays all other fork work by the cost that it admits at once.
const MAX_ADMITTED_BYTES: usize = 256 << 10;
/// A copy of an empty header takes 32 times its encoded size.
const MAX_HEADER_COUNT: usize = 100_000;
/// A larger record that exceeds its page is sent only once its reader has memory for it.
const MAX_UNRESERVED_RECORD_BYTES: usize = 64 << 10;

pub(crate) fn check_limits(limits: &PageLimits) -> Result<()> {
    check_range("limit", limits.record_count, 1..=MAX_PAGE_RECORD_COUNT)?;
    check_range("max_bytes", limits.byte_count, 1..=MAX_PAGE_BYTES)
}

pub(crate) fn check_range(
    name: &str,
    value: u32,
    range: std::ops::RangeInclusive<u32>,
) -> Result<()> {
    if !range.contains(&value) {
        let (minimum, maximum) = range.into_inner();
        let message = format!("{name} must be from {minimum} to {maximum}, but is {value}");
        return Err(RequestError::invalid_request(message));
    }
    Ok(())
}

/// Takes the matching records instead of the page, and returns whether it is full.
pub(crate) type RecordSink<'a> = &'a mut (dyn FnMut(Record) -> bool + Send + Sync);

struct PageBuilder<'a> {
    sink: Option<RecordSink<'a>>,
    scan: Scan,
    partition: u32,
    /// The offsets that remain to be examined.
    offsets: Range<i64>,
    page: RecordPage,
    byte_count: usize,
    is_full: bool,
    /// See [`super::large_records`].
    uses_placeholders: bool,
}

impl PageBuilder<'_> {
    fn new(
        scan: Scan,
        partition: u32,
        readable: &ReadableOffsets,
        uses_placeholders: bool,
    ) -> Result<Self> {
        let Range { start: start_offset, end: end_offset } = readable.range;
        let stable_end = readable.get_end_offset(Isolation::ReadCommitted);
        let scan_end = scan.end_offset.unwrap_or(i64::MAX).min(stable_end);
        let offset = match scan.offset {
            None => start_offset,
            Some(distance @ ..0) => scan_end.saturating_add(distance).max(start_offset),
            Some(offset) => offset,
        };
        if !(start_offset..=end_offset).contains(&offset) {
            let message = format!(
                "offset {offset} is outside the range of partition {partition}, {start_offset} to \
                 {end_offset}"
            );
            return Err(RequestError::new(ResponseError::OffsetOutOfRange, message));
        }
        // A page that starts above the last stable offset is empty.
        let offsets = offset..scan_end.max(offset);
        let page = RecordPage { start_offset, end_offset: stable_end, ..RecordPage::default() };
        Ok(Self {
            sink: None,
            scan,
            partition,
            offsets,
            page,
            byte_count: 0,
            is_full: false,
            uses_placeholders,
        })
    }

    fn is_complete(&self) -> bool {
        self.is_full
            || self.offsets.is_empty()
            || self.page.scanned_bytes >= self.scan.max_scan_bytes
    }

    /// The work so far. A byte counts once for being examined, and once for being returned.
    fn get_cost(&self) -> usize {
        self.byte_count + self.page.scanned_bytes as usize
    }

    /// Measures `record` before it copies any of it.
    fn add_record(&mut self, record: Record) -> Result<()> {
        if let Some(sink) = &mut self.sink {
            self.offsets.start = record.offset + 1;
            self.is_full = sink(record);
            return Ok(());
        }
        let PageLimits { record_count, byte_count, max_value_bytes } = self.scan.limits;
        let max_value_length = max_value_bytes.map_or(usize::MAX, |length| length as usize);
        let get_length = |field: Option<&[u8]>| field.map_or(0, <[u8]>::len);
        let headers = record.headers.clone().take(MAX_HEADER_COUNT + 1);
        let size = forklog_api::Record::compute_size(
            get_length(record.key) + get_length(record.value).min(max_value_length),
            headers.clone().map(|header| header.key.len() + get_length(header.value)),
        );
        let has_excess_headers = headers.count() > MAX_HEADER_COUNT;
        self.is_full = has_excess_headers || self.byte_count + size > byte_count as usize;
        if self.is_full && !self.page.records.is_empty() {
            return Ok(());
        }
        if has_excess_headers {
            let message = format!(
                "the record at offset {} of partition {} has more than {MAX_HEADER_COUNT} headers: \
                 read it with a Kafka client, or continue after it",
                record.offset, self.partition
            );
            return Err(RequestError::new(ResponseError::MessageTooLarge, message));
        }
        let mut copy = forklog_api::Record {
            partition: self.partition,
            offset: record.offset,
            timestamp_ms: record.timestamp,
            key: None,
            value: None,
            value_size: size as u32,
            headers: Vec::new(),
        };
        if !(self.is_full && self.uses_placeholders && size > MAX_UNRESERVED_RECORD_BYTES) {
            let headers = record
                .headers
                .map(|h| Header { key: h.key.into(), value: h.value.map(Blob::from) });
            (copy.key, copy.headers) = (record.key.map(Blob::from), headers.collect());
            copy.value = record.value.map(|value| Blob::copy_prefix(value, max_value_length));
            copy.value_size = get_length(record.value) as u32;
            self.byte_count += size;
        }
        self.offsets.start = record.offset + 1;
        self.page.records.push(copy);
        self.is_full |= self.page.records.len() >= record_count as usize;
        Ok(())
    }

    fn examine_batch(&mut self, decoded: &DecodedBatch, end_offset: i64) -> Result<()> {
        self.page.scanned_bytes += decoded.get_size() as u64;
        for record in decoded.iter() {
            let record = record.map_err(convert_batch_error)?;
            if self.offsets.contains(&record.offset) && self.scan.filter.matches(&record) {
                self.offsets.start = record.offset;
                self.add_record(record)?;
                if self.is_full {
                    return Ok(());
                }
            }
        }
        self.skip_to(end_offset);
        Ok(())
    }

    fn skip_to(&mut self, offset: i64) {
        self.offsets.start = offset.clamp(self.offsets.start, self.offsets.end);
    }
}

struct Scanner<'a, 's> {
    reader: PartitionReader<'a>,
    has_object_store: bool,
    deadline: Instant,
    step_bytes: usize,
    /// Only the deadline bounds these, so that they cannot end a page before it has advanced.
    summarized_bytes: u64,
    builder: PageBuilder<'s>,
}

impl Scanner<'_, '_> {
    async fn admit_work(&self, mut cost: usize) {
        let PartitionAddress { class, principal_key, .. } = self.reader.address;
        while class == TrafficClass::Fork && cost > 0 {
            let byte_count = cost.min(MAX_ADMITTED_BYTES);
            self.reader
                .admission
                .pacer
                .admit_work(principal_key, ForkWork::Response { byte_count })
                .await;
            cost -= byte_count;
        }
    }

    async fn examine_batch(&mut self, batch: &StoredBatch) -> Result<()> {
        let PartitionAddress { class, principal_key, .. } = self.reader.address;
        let result = match class {
            TrafficClass::Production => batch.decode(),
            TrafficClass::Fork => batch.decode_within(MAX_SMALL_BATCH_SIZE),
        };
        let (_permit, result) = match result {
            Err(BatchError::TooLarge) if class == TrafficClass::Fork => {
                // The codec's buffer, and its copy.
                let (memory, size) =
                    (&self.reader.admission.memory, 2 * MAX_DECOMPRESSED_BATCH_SIZE);
                let permit = memory.reserve_bytes(principal_key, MemoryUse::LargeBatch, size).await;
                (Some(permit), batch.decode())
            }
            result => (None, result),
        };
        let decoded = result.map_err(convert_batch_error)?;
        self.builder.examine_batch(&decoded, batch.get_end_offset())
    }

    /// Every page advances, however slow its first step is.
    fn is_late(&self) -> bool {
        self.builder.page.scanned_bytes > 0 && Instant::now() >= self.deadline
    }

    /// Examines each record below `end_offset`. Returns false if the page ends before that.
    async fn examine_records(&mut self, end_offset: i64) -> Result<bool> {
        while self.builder.offsets.start < end_offset {
            if self.builder.is_complete() || self.is_late() {
                return Ok(false);
            }
            let (offsets, max_bytes) = (self.builder.offsets.start..end_offset, self.step_bytes);
            let admit_step = || self.reader.admission.admit_scan_step(self.reader.address.class);
            let read = || self.reader.read_offsets(offsets.clone(), max_bytes);
            let (permit, batches) =
                read_with_permit(self.has_object_store, admit_step, read).await?;
            let earlier_cost = self.builder.get_cost();
            for batch in batches {
                if self.builder.is_complete() || batch.base_offset >= end_offset {
                    break;
                }
                self.examine_batch(&batch).await?;
            }
            drop(permit);
            self.admit_work(self.builder.get_cost() - earlier_cost).await;
            self.step_bytes = (2 * max_bytes).min(MAX_STEP_BYTES);
        }
        Ok(true)
    }

    async fn examine_own_records(&mut self) -> Result<()> {
        loop {
            let Range { start, end } = self.builder.offsets;
            let own_offsets = self.reader.find_own_records(start).await?;
            let own_offsets = own_offsets.unwrap_or(end..end);
            self.builder.skip_to(own_offsets.start);
            if self.builder.is_complete() || !self.examine_records(own_offsets.end.min(end)).await?
            {
                return Ok(());
            }
        }
    }

    /// Examines only the blocks whose summaries admit a match.
    async fn examine_candidates(&mut self, query: BlockQuery, min_timestamp: i64) -> Result<()> {
        loop {
            if min_timestamp > i64::MIN {
                let Range { start, end } = self.builder.offsets;
                let candidate =
                    self.reader.find_timestamp_candidate(None, start, min_timestamp).await?;
                self.builder.skip_to(candidate.map_or(end, |(offsets, _)| offsets.start));
            }
            if self.builder.is_complete() {
                return Ok(());
            }
            let permit = self.reader.admission.admit_scan_step(self.reader.address.class).await;
            let offsets = self.builder.offsets.clone();
            let select = self.reader.select_candidates(offsets, &query, self.deadline);
            let selection =
                release_permit_if_delayed(self.has_object_store, permit, select).await.1?;
            self.admit_work(selection.read_bytes).await;
            self.summarized_bytes += selection.read_bytes as u64;
            for candidate in selection.candidates {
                self.builder.skip_to(candidate.start);
                if !self.examine_records(candidate.end).await? {
                    return Ok(());
                }
            }
            self.builder.skip_to(selection.examined_end);
            if Instant::now() >= self.deadline {
                return Ok(());
            }
        }
    }
}

pub(crate) async fn scan_partition(
    access: &LogAccess,
    address: PartitionAddress,
    scan: Scan,
    sink: Option<RecordSink<'_>>,
) -> Result<RecordPage> {
    let deadline = Instant::now() + MAX_SCAN_TIME;
    let reader = access.open_partition(address).resolve_source().await?;
    let readable = reader.logs.confirm_offsets(&reader.address).await?;
    let step_bytes = match scan.filter == Filter::ALL {
        true => (scan.limits.record_count << 10).min(scan.limits.byte_count) as usize,
        false => MAX_STEP_BYTES,
    };
    let (query, min_timestamp) =
        (scan.filter.create_block_query(), *scan.filter.timestamps.start());
    let uses_placeholders = reader.address.class == TrafficClass::Fork;
    let partition = reader.address.source.log_id.partition;
    let offset = scan
        .offset
        .map(|offset| reader.address.source.find_read_offset(offset, readable.range.start));
    let builder =
        PageBuilder::new(Scan { offset, ..scan }, partition, &readable, uses_placeholders)?;
    let builder = PageBuilder { sink, ..builder };
    let (step_bytes, end_offset) =
        (step_bytes.clamp(MIN_STEP_BYTES, MAX_STEP_BYTES), builder.offsets.end);
    let has_object_store = access.cluster.has_object_store();
    let mut scanner =
        Scanner { reader, has_object_store, deadline, step_bytes, summarized_bytes: 0, builder };
    match query {
        _ if scanner.builder.scan.is_own_only
            && scanner.reader.address.source.prefix.is_continuous =>
        {
            scanner.examine_own_records().await?
        }
        Some(query) => scanner.examine_candidates(query, min_timestamp).await?,
        None => drop(scanner.examine_records(end_offset).await?),
    }
    scanner.builder.page.scanned_bytes += scanner.summarized_bytes;
    Ok(RecordPage {
        next_offset: scanner.builder.offsets.start,
        is_stopped: readable.is_stopped && readable.unstable_offset.is_none(),
        ..scanner.builder.page
    })
}
