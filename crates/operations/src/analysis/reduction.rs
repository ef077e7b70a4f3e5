//! Both ends of `ReduceRecords`.

use std::ops::Range;
use std::time::Duration;

use forklog_access::LogAccess;
use forklog_admission::MemoryUse;
use forklog_api::{MAX_PAGE_BYTES, MAX_PAGE_RECORD_COUNT, PageLimits};
use forklog_cluster::protocol::{
    Filter, PartitionAddress, ReduceRecords, ReducedPage, Reducer, Scan,
};
use forklog_cluster::{RequestError, Result};
use forklog_kafka::protocol::ResponseError;
use forklog_kafka::records::Record;
use forklog_query::{RecordBuffer, evaluate_fragment};
use tokio::time::{Instant, timeout};

use super::evaluation::{CancellationGuard, run_sql};
use super::unmatched::DigestWriter;
use crate::records::{MAX_QUOTA_DELAY, MAX_SCAN_BYTES, TargetReader, scan_partition};

/// SQLite's limit for one page. The reservation is twice this, for the records and the output.
const FRAGMENT_MEMORY_BYTES: usize = 4 * RecordBuffer::CAPACITY_BYTES;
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
        access.security.charge_replay(principal, page.scanned_bytes);
        // It also renews a fork's lease.
        access.names.reauthorize_read(principal, target).await?;
        Ok(page)
    }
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
            let (memory, byte_count) = (&access.admission.memory, 2 * FRAGMENT_MEMORY_BYTES);
            let permit = memory
                .reserve_bytes(address.principal_key, MemoryUse::QueryFragment, byte_count)
                .await;
            let mut buffer = RecordBuffer::new(address.source.log_id.partition, &sql);
            let sink = &mut |Record { offset, timestamp, key, value, headers, .. }: Record| {
                buffer.add_record(
                    (offset, timestamp),
                    (key, value),
                    headers.map(|h| (h.key, h.value)),
                )
            };
            let page = scan_partition(access, address, scan, Some(sink)).await?;
            let guard = CancellationGuard::default();
            let limits = guard.create_limits(FRAGMENT_MEMORY_BYTES);
            let evaluation = run_sql(move || {
                let _permit = permit;
                evaluate_fragment(&sql, buffer, limits)
            });
            let output = timeout(MAX_FRAGMENT_TIME, evaluation).await.map_err(|_| {
                RequestError::refused(format!(
                    "one page of records took over {MAX_FRAGMENT_TIME:?}"
                ))
            })?;
            (page, output?.into())
        }
    };
    Ok(ReducedPage { next_offset: page.next_offset, scanned_bytes: page.scanned_bytes, output })
}
