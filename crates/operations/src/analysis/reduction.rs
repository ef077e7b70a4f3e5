//! Both ends of `ReduceRecords`.

use std::ops::Range;
use std::time::Duration;

use forklog_access::LogAccess;
use forklog_admission::MemoryUse;
use forklog_api::{MAX_PAGE_BYTES, MAX_PAGE_RECORD_COUNT, PageLimits, RecordPage};
use forklog_cluster::protocol::{
    Filter, PartitionAddress, ReduceRecords, ReducedPage, Reducer, Scan,
};
use forklog_cluster::{RequestError, Result};
use forklog_kafka::protocol::ResponseError;
use forklog_kafka::records::Record;
use forklog_query::{QueryError, RecordBuffer, evaluate_fragment};
use tokio::time::{Instant, timeout};

use super::evaluation::{CancellationGuard, convert_query_error, run_sql};
use super::unmatched::DigestWriter;
use crate::records::{MAX_QUOTA_DELAY, MAX_SCAN_BYTES, TargetReader, scan_partition};

/// The limits for one page on SQLite's memory, and as much on the output. The first is enough for an
/// aggregate, so that many run at once. A page that exceeds it is read again with the second.
const FRAGMENT_MEMORY_BYTES: [usize; 2] = [1 << 20, 4 * RecordBuffer::CAPACITY_BYTES];
const MAX_FRAGMENT_TIME: Duration = Duration::from_secs(20);

impl TargetReader<'_> {
    /// Reduces a first part of `offsets`. A retry repeats only the request, so nothing counts twice.
    pub(super) async fn reduce_page(
        self,
        partition: u32,
        offsets: Range<i64>,
        filter: &Filter,
        reducer: &Reducer,
    ) -> Result<ReducedPage> {
        let Self { access, principal, target, .. } = self;
        access.security.admit_replay(principal, Instant::now() + MAX_QUOTA_DELAY).await?;
        let create_request = || ReduceRecords {
            offsets: offsets.clone(),
            filter: filter.clone(),
            reducer: reducer.clone(),
        };
        let page = match self.call_leader(partition, create_request).await {
            Err(error) if error.is(ResponseError::OffsetOutOfRange) => {
                let name = principal.get_visible_name(target);
                let message =
                    format!("retention has deleted unread records of {name}: {}", error.message);
                return Err(RequestError { message, ..error });
            }
            page => page?,
        };
        if page.next_offset == offsets.start {
            self.wait_for_transactions(partition, offsets.start).await?;
        }
        access.security.charge_replay(principal, page.scanned_bytes);
        // It also renews a fork's lease.
        access.names.reauthorize_read(principal, target).await?;
        Ok(page)
    }
}

async fn evaluate_page(
    access: &LogAccess,
    address: PartitionAddress,
    scan: Scan,
    sql: String,
    memory_bytes: usize,
) -> Result<(RecordPage, Result<Vec<u8>, QueryError>)> {
    let (memory, byte_count) =
        (&access.admission.memory, RecordBuffer::CAPACITY_BYTES + 2 * memory_bytes);
    let permit =
        memory.reserve_bytes(address.principal_key, MemoryUse::QueryFragment, byte_count).await;
    let mut buffer = RecordBuffer::new(address.source.log_id.partition, &sql);
    let sink = &mut |Record { offset, timestamp, key, value, headers, .. }: Record| {
        buffer.add_record((offset, timestamp), (key, value), headers.map(|h| (h.key, h.value)))
    };
    let page = scan_partition(access, address, scan, Some(sink)).await?;
    let guard = CancellationGuard::default();
    let limits = guard.create_limits(memory_bytes, permit);
    let evaluation = run_sql(move || Ok(evaluate_fragment(&sql, buffer, limits)));
    let output = timeout(MAX_FRAGMENT_TIME, evaluation).await.map_err(|_| {
        RequestError::refused(format!("one page of records took over {MAX_FRAGMENT_TIME:?}"))
    })?;
    Ok((page, output?))
}

pub(crate) async fn reduce_records(
    access: &LogAccess,
    address: PartitionAddress,
    ReduceRecords { offsets, filter, reducer }: ReduceRecords,
) -> Result<ReducedPage> {
    let scan = Scan {
        offset: Some(offsets.start),
        end_offset: Some(offsets.end),
        filter,
        // With a sink, these only size the reads.
        limits: PageLimits {
            record_count: MAX_PAGE_RECORD_COUNT,
            byte_count: MAX_PAGE_BYTES,
            max_value_bytes: None,
        },
        max_scan_bytes: MAX_SCAN_BYTES,
        is_own_only: false,
    };
    let (page, output) = match reducer {
        Reducer::Digests => {
            let mut writer = DigestWriter::default();
            let sink = &mut |record: Record| writer.add_record(record);
            (scan_partition(access, address, scan, Some(sink)).await?, writer.output.into())
        }
        Reducer::Fragment { sql } => {
            let [small_bytes, large_bytes] = FRAGMENT_MEMORY_BYTES;
            let evaluate = |memory_bytes| {
                evaluate_page(access, address.clone(), scan.clone(), sql.clone(), memory_bytes)
            };
            let (page, output) = match evaluate(small_bytes).await? {
                (_, Err(QueryError::MemoryExceeded(_))) => evaluate(large_bytes).await?,
                result => result,
            };
            (page, output.map_err(convert_query_error)?.into())
        }
    };
    Ok(ReducedPage { next_offset: page.next_offset, scanned_bytes: page.scanned_bytes, output })
}
