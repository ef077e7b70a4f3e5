//! Resolves a negative offset by counting records, since an offset need not have one.

use std::collections::VecDeque;
use std::ops::Range;

use forklog_access::LogAccess;
use forklog_api::{MAX_PAGE_RECORD_COUNT, RecordPage};
use forklog_cluster::Result;
use forklog_cluster::protocol::{Filter, PartitionAddress, Scan};
use forklog_kafka::records::Record;

use super::scan::scan_partition;

/// Returns the offsets of the last `count` records in `offsets`, and the examined bytes.
async fn list_last_offsets(
    access: &LogAccess,
    (address, scan): (&PartitionAddress, &Scan),
    mut offsets: Range<i64>,
    count: usize,
) -> Result<(VecDeque<i64>, u64)> {
    let (mut last_offsets, mut scanned_bytes) = (VecDeque::new(), 0);
    while !offsets.is_empty() {
        let sink = &mut |record: Record| {
            last_offsets.push_back(record.offset);
            last_offsets.drain(..last_offsets.len().saturating_sub(count));
            false
        };
        let (offset, end_offset) = (Some(offsets.start), Some(offsets.end));
        let scan = Scan { offset, end_offset, filter: Filter::ALL, ..scan.clone() };
        let page = scan_partition(access, address.clone(), scan, Some(sink)).await?;
        offsets = page.next_offset..offsets.end.min(page.end_offset);
        scanned_bytes += page.scanned_bytes;
    }
    Ok((last_offsets, scanned_bytes))
}

/// Like [`scan_partition`]. An offset of `-n` selects the last `n` records below the scan's end, if
/// one page can have that many.
pub(super) async fn scan_page(
    access: &LogAccess,
    address: PartitionAddress,
    scan: Scan,
) -> Result<RecordPage> {
    let distances = -i64::from(MAX_PAGE_RECORD_COUNT)..0;
    let Some(distance) = scan.offset.filter(|offset| distances.contains(offset)) else {
        return scan_partition(access, address, scan, None).await;
    };
    let empty_scan = Scan { offset: None, end_offset: Some(0), ..scan.clone() };
    let bounds = Box::pin(scan_partition(access, address.clone(), empty_scan, None)).await?;
    let end_offset =
        scan.end_offset.unwrap_or(i64::MAX).min(bounds.end_offset).max(bounds.start_offset);
    let (mut offset, mut window_length) = (end_offset, -distance);
    let (mut missing_count, mut scanned_bytes) = (-distance as usize, 0);
    while missing_count > 0 && offset > bounds.start_offset {
        let window = offset.saturating_sub(window_length).max(bounds.start_offset)..offset;
        let listing = list_last_offsets(access, (&address, &scan), window.clone(), missing_count);
        let (offsets, byte_count) = Box::pin(listing).await?;
        missing_count -= offsets.len();
        offset = if missing_count == 0 { offsets[0] } else { window.start };
        window_length = window_length.saturating_mul(2);
        scanned_bytes += byte_count;
    }
    // Retention can advance the start meanwhile.
    let offset = (offset > bounds.start_offset).then_some(offset);
    let scan = Scan { offset, end_offset: Some(end_offset), ..scan };
    let page = Box::pin(scan_partition(access, address, scan, None)).await?;
    Ok(RecordPage { scanned_bytes: page.scanned_bytes + scanned_bytes, ..page })
}
