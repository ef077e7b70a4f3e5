//! Coordinates a query: sends its fragments to the partitions, and collects their rows.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use base64::prelude::{BASE64_STANDARD, Engine};
use forklog_access::{LogAccess, Permission, Principal};
use forklog_admission::MemoryPermit;
use forklog_api::{MAX_PAGE_BYTES, MAX_QUERY_ROW_COUNT, QueryRequest, QueryResult, RecordFilter};
use forklog_cluster::protocol::{Filter, Reducer};
use forklog_cluster::{Result, TrafficClass};
use forklog_core::fork::Prefix;
use forklog_query::{Cell, LogScan, Query, ScanBounds, Table};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, TryStreamExt};
use serde_json::{Value, json};

use super::evaluation::{CancellationGuard, run_sql};
use super::run_within_limits;
use crate::records::{TargetReader, check_range, list_cuts};

const MAX_CONCURRENT_PAGES: usize = 24;
/// The outputs in flight take about this much memory.
const MAX_PENDING_OUTPUT_BYTES: usize = 8 << 20;
/// A range is divided only if each half has this many offsets.
const MIN_RANGE_LENGTH: i64 = 16_384;
/// The least that a cell counts against `max_bytes`, which bounds the memory of many short cells.
const MIN_CELL_BYTES: usize = 16;

fn select_ranges(readable: &[(u32, Prefix)], bounds: &ScanBounds) -> VecDeque<(u32, Range<i64>)> {
    let (start, end) = (*bounds.offsets.start(), bounds.offsets.end().saturating_add(1));
    let ranges =
        readable.iter().map(|(index, range)| (*index, range.start.max(start)..range.end.min(end)));
    ranges.filter(|(index, range)| bounds.has_partition(*index) && !range.is_empty()).collect()
}

/// Adds the outputs of the scan `scan_index` to `query`. The concurrency grows with each page, so a
/// query with a `LIMIT` reads little.
async fn collect_outputs(
    mut query: Box<Query>,
    (scan_index, LogScan { sql, bounds, .. }): (usize, LogScan),
    (reader, readable): (TargetReader<'_>, &[(u32, Prefix)]),
    scanned_bytes: &mut u64,
) -> Result<Box<Query>> {
    let mut ranges = select_ranges(readable, &bounds);
    let key = bounds.key.as_deref().map(Into::into);
    let mut filter = Filter::parse(RecordFilter { key, ..RecordFilter::default() }, 0)?;
    filter.timestamps = bounds.timestamps;
    let (filter, reducer) = (&filter, &Reducer::Fragment { sql });
    let (mut pages, mut concurrency) = (FuturesUnordered::new(), 4);
    loop {
        while pages.len() < concurrency
            && let Some((partition, offsets)) = ranges.pop_front()
        {
            let end_offset = offsets.end;
            let page = reader.reduce_page(partition, offsets, filter, reducer);
            pages
                .push(async move { Result::<_>::Ok((partition, end_offset, page.await?)) }.boxed());
        }
        let Some(first_page) = pages.try_next().await? else { return Ok(query) };
        let (mut next_page, mut outputs) = (Some(first_page), Vec::new());
        while let Some((partition, end_offset, page)) = next_page {
            *scanned_bytes += page.scanned_bytes;
            let output_limit = MAX_PENDING_OUTPUT_BYTES / page.output.len().max(1);
            concurrency = (2 * concurrency).min(output_limit).clamp(1, MAX_CONCURRENT_PAGES);
            let half_count = (end_offset - page.next_offset) / 2;
            let is_divided =
                ranges.len() + pages.len() + 1 < concurrency && half_count >= MIN_RANGE_LENGTH;
            let middle = page.next_offset + if is_divided { half_count } else { 0 };
            let halves = [page.next_offset..middle, middle..end_offset].into_iter();
            ranges.extend(halves.filter(|half| !half.is_empty()).map(|half| (partition, half)));
            outputs.push(page.output);
            next_page = pages.try_next().now_or_never().transpose()?.flatten();
        }
        let is_complete;
        (query, is_complete) = run_sql(move || {
            let is_complete =
                outputs.iter().try_fold(false, |_, output| query.add_output(scan_index, output))?;
            Ok((query, is_complete))
        })
        .await?;
        if is_complete {
            return Ok(query);
        }
    }
}

/// Also returns what the cell counts against `max_bytes`.
fn convert_cell(cell: Cell) -> (Value, usize) {
    let value: Value = match cell {
        Cell::Null => Value::Null,
        Cell::Integer(number) => number.into(),
        // JSON has no such number. SQLite has no NaN.
        Cell::Real(f64::INFINITY) => "Infinity".into(),
        Cell::Real(f64::NEG_INFINITY) => "-Infinity".into(),
        Cell::Real(number) => number.into(),
        Cell::Text(bytes) | Cell::Blob(bytes) => str::from_utf8(bytes)
            .map_or_else(|_| json!({"base64": BASE64_STANDARD.encode(bytes)}), Into::into),
    };
    let byte_count = (value.to_string().len() + 1).max(MIN_CELL_BYTES);
    (value, byte_count)
}

async fn run_query(
    access: &LogAccess,
    principal: &Principal,
    QueryRequest { sql, row_limit, max_bytes, is_inspection }: QueryRequest,
    (memory_bytes, permit): (usize, MemoryPermit),
) -> Result<QueryResult> {
    let guard = CancellationGuard::default();
    let limits = guard.create_limits(memory_bytes, permit);
    let (query, scans) = run_sql(move || Query::prepare(&sql, limits)).await?;
    // All ends are fixed before the first read, and each use of a name sees the same records.
    let (mut logs, mut is_map_confirmed) = (BTreeMap::new(), false);
    for LogScan { log_name, .. } in &scans {
        if !logs.contains_key(log_name) {
            let fork_use = access.track_fork(principal, log_name);
            let resolve =
                || access.names.resolve_request_target(principal, log_name, Permission::Use);
            let mut target = resolve().await?;
            let partition_count = target.get_placement().partition_count;
            // The map can lack an added partition.
            let can_read_more = |scan: &LogScan| {
                scan.log_name == *log_name && scan.bounds.has_partition_from(partition_count)
            };
            if !is_map_confirmed && scans.iter().any(can_read_more) {
                access.confirmer.confirm_map(principal).await?;
                (target, is_map_confirmed) = (resolve().await?, true);
            }
            if !is_inspection {
                principal.authorize_consumer(&target)?;
            }
            let is_read = |partition: &u32| {
                scans
                    .iter()
                    .any(|scan| scan.log_name == *log_name && scan.bounds.has_partition(*partition))
            };
            let partitions =
                Vec::from_iter((0..target.get_placement().partition_count).filter(is_read));
            let reader = TargetReader {
                access,
                principal,
                target: &target,
                class: TrafficClass::Fork,
                cuts: &[],
            };
            let readable = reader.query_contents(partitions).await?;
            logs.insert(log_name.clone(), (target, readable, fork_use));
        }
    }
    let (mut query, mut scanned_bytes) = (Box::new(query), 0);
    for (index, scan) in scans.into_iter().enumerate() {
        let (target, readable, _) = &logs[&scan.log_name];
        let cuts = &list_cuts(readable);
        let reader = TargetReader { access, principal, target, class: TrafficClass::Fork, cuts };
        let stable_ends =
            readable.iter().filter(|(partition, _)| scan.bounds.has_partition(*partition));
        let end_offsets = Vec::from_iter(
            stable_ends.map(|(partition, prefix)| (*partition, prefix.get_stable_end())),
        );
        query =
            collect_outputs(query, (index, scan), (reader, readable), &mut scanned_bytes).await?;
        reader.check_compaction(&end_offsets).await?;
    }
    let limits = (row_limit as usize, max_bytes as usize);
    let Table { columns, rows, is_truncated, invalid_json_count } =
        run_sql(move || query.compute_result(limits, convert_cell)).await?;
    Ok(QueryResult { columns, rows, is_truncated, invalid_json_count, scanned_bytes })
}

pub(crate) async fn query_records(
    access: &LogAccess,
    principal: &Principal,
    request: QueryRequest,
) -> Result<QueryResult> {
    check_range("row_limit", request.row_limit, 1..=MAX_QUERY_ROW_COUNT)?;
    check_range("max_bytes", request.max_bytes, 1..=MAX_PAGE_BYTES)?;
    let remedy = "restrict the partition, offset, timestamp or key in the WHERE clause";
    let run = |memory| run_query(access, principal, request, memory);
    run_within_limits(access, principal, remedy, run).await
}
