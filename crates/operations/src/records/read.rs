//! Reads a page of one partition, or waits for its next record.

use std::time::Duration;

use forklog_access::Direction;
use forklog_access::{LogAccess, Permission, Principal};
use forklog_api::{MAX_WAIT_MS, ReadRequest, RecordPage};
use forklog_cluster::protocol::{AwaitRecord, Filter, Scan, ScanContinuous, ScanPartition};
use forklog_cluster::{RequestError, Result, TrafficClass};
use forklog_core::shard::ReadError;

use super::completeness::describe_partition;
use super::large_records::load_large_records;
use super::routing::TargetReader;
use super::scan::{MAX_SCAN_BYTES, check_limits, check_range};

/// A longer wait ends early, so that the caller's next read renews a short lease.
const MAX_LEADER_WAIT_MS: u32 = 500;
pub(crate) const MAX_QUOTA_DELAY: Duration = Duration::from_secs(8);

impl TargetReader<'_> {
    pub async fn scan_partition(self, partition: u32, scan: Scan) -> Result<RecordPage> {
        let is_replay = self.class == TrafficClass::Fork;
        if is_replay {
            let deadline = tokio::time::Instant::now() + MAX_QUOTA_DELAY;
            self.access.security.admit_replay(self.principal, deadline).await?;
        }
        let page = self.scan_without_quota(partition, scan).await?;
        if is_replay {
            self.access.security.charge_replay(self.principal, page.scanned_bytes);
        }
        Ok(page)
    }

    async fn scan_without_quota(self, partition: u32, scan: Scan) -> Result<RecordPage> {
        let can_be_stopped = self.target.get_source(partition).prefix.is_continuous;
        let page: RecordPage = if can_be_stopped {
            let (page, is_stopped) =
                self.call_leader(partition, || ScanContinuous { scan: scan.clone() }).await?;
            RecordPage { is_stopped, ..page }
        } else {
            self.call_leader(partition, || ScanPartition { scan: scan.clone() }).await?
        };
        if !page.records.is_empty() {
            self.access.names.reauthorize_read(self.principal, self.target).await?;
        }
        let records = page.records.iter().filter(|record| !record.is_placeholder());
        let byte_count: usize = records.map(forklog_api::Record::get_size).sum();
        self.access.metrics.get_class(self.class).fetched_bytes.inc_by(byte_count as u64);
        let (meter, log) = (&self.access.metrics.throughput, (self.target, partition));
        meter.add_bytes(Direction::Fetch, self.principal, log, byte_count as u64);
        Ok(RecordPage { topic_id: self.target.get_id(), ..page })
    }
}

pub(crate) async fn read_records(
    access: &LogAccess,
    principal: &Principal,
    request: ReadRequest,
) -> Result<RecordPage> {
    let ReadRequest { name, partition, offset, end_offset, filter, limits, .. } = request;
    check_limits(&limits)?;
    let now_ms = access.cluster.read_current_time_ms(filter.has_relative_time()).await?;
    let filter = Filter::parse(filter, now_ms)?;
    let target = &access.names.resolve_request_target(principal, &name, Permission::Use).await?;
    if request.expected_id.is_some_and(|id| id != target.get_id()) {
        return Err(ReadError::Dropped.into());
    }
    // The console and MCP inspect forks with low priority, and an ID shows which log is meant.
    if !request.is_low_priority && request.expected_id.or(principal.attempt.expected_id).is_none() {
        principal.authorize_consumer(target)?;
    }
    target.check_partition(partition)?;
    if request.is_own_only && !target.get_source(partition).prefix.is_continuous {
        return Err(RequestError::invalid_request(format!(
            "own_only needs a continuous fork, but {name} is none; read from the fork point instead"
        )));
    }
    let class = match request.is_low_priority || filter != Filter::ALL {
        true => TrafficClass::Fork,
        false => principal.get_class(target),
    };
    let scan = Scan {
        offset,
        end_offset,
        filter,
        limits,
        max_scan_bytes: MAX_SCAN_BYTES,
        is_own_only: request.is_own_only,
    };
    let reader = TargetReader { access, principal, target, class, cuts: &[] };
    let mut page = reader.scan_partition(partition, scan).await?;
    let records = page.records.iter_mut().map(|record| (reader, record)).collect();
    load_large_records(records, limits.max_value_bytes).await?;
    if request.needs_bounds {
        page.bounds = reader.query_contents([partition]).await?.pop().map(describe_partition);
    }
    Ok(page)
}

/// Returns once the partition may have a record at `offset`, and after `wait_ms` at the latest.
pub(crate) async fn wait_for_records(
    access: &LogAccess,
    principal: &Principal,
    (name, partition): (&str, u32),
    offset: i64,
    wait_ms: u32,
) -> Result<()> {
    check_range("wait_ms", wait_ms, 0..=MAX_WAIT_MS)?;
    let target = &access.names.resolve_request_target(principal, name, Permission::Use).await?;
    target.check_partition(partition)?;
    let reader =
        TargetReader { access, principal, target, class: principal.get_class(target), cuts: &[] };
    let wait_ms = wait_ms.min(MAX_LEADER_WAIT_MS);
    reader.call_leader(partition, || AwaitRecord { offset, wait_ms }).await
}
