//! Reads a page of one partition, or waits for its next record.

use std::sync::Arc;
use std::time::Duration;

use forklog_api::{MAX_WAIT_MS, ReadRequest, RecordPage};
use forklog_core::shard::ReadError;
use tokio::time::timeout;

use super::RecordRequest;
use super::filter::Filter;
use super::routing::{PartitionAddress, TargetReader};
use super::scan::{MAX_SCAN_BYTES, Scan, check_limits, check_range};
use crate::error::Result;
use crate::forks::{Access, Principal};
use crate::node::{Node, TrafficClass};
use crate::shards::{ShardMachine, Subscriber, Watcher};

/// A longer wait ends early, so that the caller's next read renews a short lease.
const MAX_LEADER_WAIT_MS: u32 = 500;
const MAX_QUOTA_DELAY: Duration = Duration::from_secs(8);

impl TargetReader<'_> {
    pub async fn scan_partition(self, partition: u32, scan: Scan) -> Result<RecordPage> {
        let is_replay = self.class == TrafficClass::Fork;
        if is_replay {
            let deadline = tokio::time::Instant::now() + MAX_QUOTA_DELAY;
            self.node.admit_replay(self.principal, deadline).await?;
        }
        let can_be_stopped = self.node.map.load().protocol_version
            >= crate::cluster::RELEASE_0_2_VERSION
            && self.target.get_source(partition).prefix.is_continuous;
        let page: RecordPage = if can_be_stopped {
            let (page, is_stopped) =
                self.call_leader(partition, RecordRequest::ScanContinuous(scan)).await?;
            RecordPage { is_stopped, ..page }
        } else {
            self.call_leader(partition, RecordRequest::Scan(scan)).await?
        };
        if is_replay {
            self.node.charge_replay(self.principal, page.scanned_bytes);
        }
        let byte_count: usize = page.records.iter().map(forklog_api::Record::get_size).sum();
        self.node.metrics.get_class(self.class).fetched_bytes.inc_by(byte_count as u64);
        Ok(RecordPage { topic_id: self.target.get_id(), ..page })
    }
}

pub(crate) async fn read_records(
    node: &Arc<Node>,
    principal: &Principal,
    request: ReadRequest,
) -> Result<RecordPage> {
    let ReadRequest { name, partition, offset, end_offset, filter, limits, .. } = request;
    check_limits(&limits)?;
    let filter = Filter::parse(filter, node.gossip.get_view().clock.get_time_ms())?;
    let target = &node.resolve_name(principal, &name, Access::Use).await?;
    if request.expected_id.is_some_and(|id| id != target.get_id()) {
        return Err(ReadError::Dropped.into());
    }
    target.check_partition(partition)?;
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
        is_own_only: false,
    };
    TargetReader { node, principal, target, class }.scan_partition(partition, scan).await
}

/// Returns once the partition may have a record at `offset`, and after `wait_ms` at the latest.
pub(crate) async fn wait_for_records(
    node: &Arc<Node>,
    principal: &Principal,
    (name, partition): (&str, u32),
    offset: i64,
    wait_ms: u32,
) -> Result<()> {
    check_range("wait_ms", wait_ms, 0..=MAX_WAIT_MS)?;
    let target = &node.resolve_name(principal, name, Access::Use).await?;
    target.check_partition(partition)?;
    let reader = TargetReader { node, principal, target, class: principal.get_class(target) };
    let wait_ms = wait_ms.min(MAX_LEADER_WAIT_MS);
    reader.call_leader(partition, RecordRequest::Wait { offset, wait_ms }).await
}

pub(super) async fn wait_on_leader(
    node: &Node,
    address: PartitionAddress,
    offset: i64,
    wait_ms: u32,
) -> Result<()> {
    let reader = address.create_reader(node).await?;
    let ((subscriber, mut changes), token) = (Subscriber::new(), Arc::new(()));
    let watcher = Watcher {
        subscriber,
        slot_index: 0,
        token: Arc::downgrade(&token),
        is_sent_batches: false,
    };
    let (source, relay) = (reader.source.clone(), node.follower_relay.clone());
    // A watcher that is not added is dropped, which closes the channel and so ends the wait.
    let watch = move |machine: &mut ShardMachine| {
        let offsets = machine.shard.get_offsets(&source, address.catalog_index);
        if offsets.is_ok_and(|offsets| offsets.end <= offset) {
            if machine.shard.find_stop_offset(&source).is_some() {
                return Err(crate::fork_stops::create_stopped_error());
            }
            match source.prefix.is_continuous {
                true => drop(machine.followers.add(&source, watcher, &relay)),
                false => machine.watchers.add(source.log_id, watcher),
            }
        }
        Ok(())
    };
    node.access_shard(reader.class.get_priority(), reader.shard_id, watch).await??;
    let _ = timeout(Duration::from_millis(wait_ms.into()), changes.recv()).await;
    Ok(())
}
