//! Both ends of `ReduceRecords`.

use std::ops::Range;

use forklog_access::LogAccess;
use forklog_api::{MAX_PAGE_BYTES, MAX_PAGE_RECORD_COUNT, PageLimits};
use forklog_cluster::protocol::{
    Filter, PartitionAddress, ReduceRecords, ReducedPage, Reducer, Scan,
};
use forklog_cluster::{RequestError, Result};
use forklog_kafka::protocol::ResponseError;
use forklog_kafka::records::Record;
use tokio::time::Instant;

use super::unmatched::DigestWriter;
use crate::records::{MAX_QUOTA_DELAY, MAX_SCAN_BYTES, TargetReader, scan_partition};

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
    };
    Ok(ReducedPage { next_offset: page.next_offset, scanned_bytes: page.scanned_bytes, output })
}
