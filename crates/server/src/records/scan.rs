//! Reads one page of a partition on its leader, with a bounded amount of work.

use std::ops::Range;
use std::time::Duration;

use forklog_api::{Blob, Header, MAX_PAGE_BYTES, MAX_PAGE_RECORD_COUNT, PageLimits, RecordPage};
use forklog_core::shard::{LogSource, ReadError, Shard};
use forklog_kafka::protocol::ResponseError;
use forklog_kafka::records::{Record, StoredBatch};
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio::time::Instant;

use super::filter::Filter;
use super::routing::PartitionAddress;
use crate::error::{RequestError, Result};
use crate::node::Node;
use crate::shards::{ReadPlan, ShardMachine, convert_batch_error};

/// A page ends once this many bytes of records were examined, or after [`MAX_SCAN_TIME`].
pub(super) const MAX_SCAN_BYTES: u64 = 256 << 20;
pub(super) const MAX_SCAN_TIME: Duration = Duration::from_secs(1);
/// A scan reads in steps, whose size doubles between these two.
const MIN_STEP_BYTES: usize = 64 << 10;
const MAX_STEP_BYTES: usize = 2 << 20;
/// For each traffic class.
const CONCURRENT_STEP_COUNT: usize = 8;

/// Bounds the batches that scans hold in memory. A step waits in order, so a long scan delays a
/// short one by one step at most.
pub(crate) struct ScanPermits([Semaphore; 2]);

impl Default for ScanPermits {
    fn default() -> Self {
        Self(std::array::from_fn(|_| Semaphore::new(CONCURRENT_STEP_COUNT)))
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Scan {
    /// `None` is the partition's start. A negative offset counts from its end.
    pub offset: Option<i64>,
    pub end_offset: Option<i64>,
    pub filter: Filter,
    pub limits: PageLimits,
    pub max_scan_bytes: u64,
}

pub(super) fn check_limits(limits: &PageLimits) -> Result<()> {
    check_range("limit", limits.record_count, 1..=MAX_PAGE_RECORD_COUNT)?;
    check_range("max_bytes", limits.byte_count, 1..=MAX_PAGE_BYTES)
}

pub(super) fn check_range(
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

struct PageBuilder {
    scan: Scan,
    partition: u32,
    /// The offsets that remain to be examined.
    offsets: Range<i64>,
    page: RecordPage,
    byte_count: usize,
    is_full: bool,
}

impl PageBuilder {
    fn new(scan: Scan, partition: u32, readable: Range<i64>) -> Result<Self> {
        let Range { start: start_offset, end: end_offset } = readable;
        let offset = match scan.offset {
            None => start_offset,
            Some(distance @ ..0) => end_offset.saturating_add(distance).max(start_offset),
            Some(offset) => offset,
        };
        if !(start_offset..=end_offset).contains(&offset) {
            let message = format!(
                "offset {offset} is outside the range of partition {partition}, {start_offset} to \
                 {end_offset}"
            );
            return Err(RequestError::new(ResponseError::OffsetOutOfRange, message));
        }
        let offsets = offset..scan.end_offset.unwrap_or(i64::MAX).clamp(offset, end_offset);
        let page = RecordPage { start_offset, end_offset, ..RecordPage::default() };
        Ok(Self { scan, partition, offsets, page, byte_count: 0, is_full: false })
    }

    fn is_complete(&self) -> bool {
        self.is_full
            || self.offsets.is_empty()
            || self.page.scanned_bytes >= self.scan.max_scan_bytes
    }

    fn add_record(&mut self, record: Record) {
        let PageLimits { record_count, byte_count, max_value_bytes } = self.scan.limits;
        let max_value_length = max_value_bytes.map_or(usize::MAX, |length| length as usize);
        let headers =
            record.headers.map(|h| Header { key: h.key.into(), value: h.value.map(Blob::from) });
        let record = forklog_api::Record {
            partition: self.partition,
            offset: record.offset,
            timestamp_ms: record.timestamp,
            key: record.key.map(Blob::from),
            value: record.value.map(|value| Blob::copy_prefix(value, max_value_length)),
            value_size: record.value.map_or(0, |value| value.len() as u32),
            headers: headers.collect(),
        };
        self.byte_count += record.get_size();
        self.is_full = self.byte_count > byte_count as usize;
        if !self.is_full || self.page.records.is_empty() {
            self.offsets.start = record.offset + 1;
            self.page.records.push(record);
            self.is_full |= self.page.records.len() >= record_count as usize;
        }
    }

    fn examine_batch(&mut self, batch: &StoredBatch) -> Result<()> {
        let decoded = batch.decode().map_err(convert_batch_error)?;
        self.page.scanned_bytes += decoded.get_size() as u64;
        for record in decoded.iter() {
            let record = record.map_err(convert_batch_error)?;
            if self.offsets.contains(&record.offset) && self.scan.filter.matches(&record) {
                self.offsets.start = record.offset;
                self.add_record(record);
                if self.is_full {
                    return Ok(());
                }
            }
        }
        self.skip_to(batch.get_end_offset());
        Ok(())
    }

    fn skip_to(&mut self, offset: i64) {
        self.offsets.start = offset.clamp(self.offsets.start, self.offsets.end);
    }
}

/// Returns the first offset that may have a record at or after `min_timestamp`, and a plan from it.
fn plan_step(
    shard: &Shard,
    (source, catalog_index): (&LogSource, u64),
    mut offsets: Range<i64>,
    min_timestamp: i64,
    max_bytes: usize,
) -> Result<(i64, ReadPlan), ReadError> {
    if min_timestamp > i64::MIN {
        let contents = shard.get_contents(source, catalog_index)?;
        let candidate =
            shard.find_timestamp_candidate(source, &contents, offsets.start, min_timestamp)?;
        offsets.start = candidate.map_or(offsets.end, |(held, _)| held.start.min(offsets.end));
    }
    Ok((offsets.start, ReadPlan::new(shard, source, offsets, max_bytes)?))
}

pub(super) async fn scan_partition(
    node: &Node,
    address: PartitionAddress,
    scan: Scan,
) -> Result<RecordPage> {
    let (deadline, catalog_index) = (Instant::now() + MAX_SCAN_TIME, address.catalog_index);
    let reader = address.create_reader(node).await?;
    let (priority, source) = (reader.class.get_priority(), reader.source.clone());
    let get_offsets =
        move |machine: &mut ShardMachine, _| machine.shard.get_offsets(&source, catalog_index);
    let readable = node.shards.read_confirmed(priority, reader.shard_id, get_offsets).await??;
    let mut step_bytes = match scan.filter == Filter::ALL {
        true => (scan.limits.record_count << 10).min(scan.limits.byte_count) as usize,
        false => MAX_STEP_BYTES,
    };
    let mut builder = PageBuilder::new(scan, reader.source.log_id.partition, readable)?;
    while !builder.is_complete() {
        let _permit = node.scan_permits.0[reader.class as usize].acquire().await;
        step_bytes = step_bytes.clamp(MIN_STEP_BYTES, MAX_STEP_BYTES);
        let (source, offsets) = (reader.source.clone(), builder.offsets.clone());
        let min_timestamp = *builder.scan.filter.timestamps.start();
        let plan = move |machine: &mut ShardMachine| {
            plan_step(&machine.shard, (&source, catalog_index), offsets, min_timestamp, step_bytes)
        };
        let (offset, plan) = node.access_shard(priority, reader.shard_id, plan).await??;
        builder.skip_to(offset);
        for batch in reader.read_batches(plan).await? {
            builder.examine_batch(&batch)?;
            if builder.is_complete() {
                break;
            }
        }
        if Instant::now() >= deadline {
            break;
        }
        step_bytes *= 2;
        tokio::task::yield_now().await;
    }
    Ok(RecordPage { next_offset: builder.offsets.start, ..builder.page })
}
