//! The space that this node's replicas may still take. Entries and snapshots stop before the reserve,
//! from which a replica installs a state that frees space. See `journal/decisions/disk-account.md`.

use std::io;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use forklog_cluster::Cluster;
use forklog_core::ShardId;
use forklog_replication::{DiskCredit, Host, Priority};

use crate::machine::ShardMachine;

/// The reserve holds the entries of deletions, one checkpoint and the latest segments of one snapshot.
const RESERVE_PERCENT: u64 = 2;
const MAX_RESERVE_BYTES: u64 = 1 << 30;

pub(crate) fn get_reserve_bytes(limit_bytes: u64) -> u64 {
    (limit_bytes / 100 * RESERVE_PERCENT).min(MAX_RESERVE_BYTES)
}

pub(crate) struct DiskAccount {
    /// The free bytes above the reserve, at the last measurement.
    credit_bytes: AtomicU64,
    /// What the snapshots that are being copied were admitted with.
    admitted_bytes: AtomicU64,
}

/// Counts against other snapshots until it is dropped.
pub(crate) struct SnapshotAdmission<'a> {
    account: &'a DiskAccount,
    byte_count: u64,
}

impl Drop for SnapshotAdmission<'_> {
    fn drop(&mut self) {
        self.account.admitted_bytes.fetch_sub(self.byte_count, Relaxed);
    }
}

/// How much more `snapshot` has in segments than the local replica has in segments and entries.
pub(crate) async fn compute_growth(
    host: &Host<ShardMachine>,
    shard_id: ShardId,
    snapshot: &ShardMachine,
) -> u64 {
    let local_bytes = host.call(Priority::Low, move |replicas| {
        let replica = replicas.get_mut(shard_id).ok()?;
        let unsealed_bytes = replica.get_unflushed_bytes() - replica.get_flushing_bytes();
        Some(replica.get_machine().shard.get_segment_bytes() + unsealed_bytes)
    });
    snapshot.shard.get_segment_bytes().saturating_sub(local_bytes.await.unwrap_or(0))
}

/// Whether the shard's leader commits nothing without this node.
fn is_needed_for_quorum(cluster: &Cluster, shard_id: ShardId) -> bool {
    let (map, view) = (cluster.map.load(), cluster.gossip.get_view());
    let in_sync_ids = &view.get_shard(shard_id).in_sync_replicas;
    let is_other_in_sync = |id| id != cluster.config.node_id && in_sync_ids.contains(&id);
    let assignment = map.topology.shards.get(shard_id as usize);
    assignment.is_none_or(|shard| !shard.configuration.has_quorum(is_other_in_sync))
}

impl DiskAccount {
    pub fn new() -> Self {
        Self { credit_bytes: u64::MAX.into(), admitted_bytes: 0.into() }
    }

    pub fn record_measurement(&self, limit_bytes: u64, free_bytes: u64) -> DiskCredit {
        let remaining_bytes = free_bytes.saturating_sub(get_reserve_bytes(limit_bytes));
        self.credit_bytes.store(remaining_bytes, Relaxed);
        DiskCredit { limit_bytes, remaining_bytes }
    }

    /// Admits the copy of `missing_bytes`, after which the replica is `growth_bytes` larger than now.
    /// Only the volume limits a replica that does not grow, or that its quorum needs.
    pub async fn admit_snapshot(
        &self,
        cluster: &Cluster,
        shard_id: ShardId,
        (missing_bytes, growth_bytes): (u64, u64),
    ) -> io::Result<SnapshotAdmission<'_>> {
        let space = cluster.environment.disk.get_space(&cluster.config.data_dir).await?;
        let byte_count = growth_bytes.min(missing_bytes);
        let other_bytes = self.admitted_bytes.fetch_add(byte_count, Relaxed);
        let admission = SnapshotAdmission { account: self, byte_count };
        let credit_bytes = self.credit_bytes.load(Relaxed).saturating_sub(other_bytes);
        let (required_bytes, free_bytes) = if missing_bytes > space.available_bytes {
            (missing_bytes, space.available_bytes)
        } else if byte_count > credit_bytes && !is_needed_for_quorum(cluster, shard_id) {
            (byte_count, credit_bytes)
        } else {
            return Ok(admission);
        };
        let message =
            format!("its segments need {required_bytes} bytes, and {free_bytes} are free");
        Err(io::Error::new(io::ErrorKind::StorageFull, message))
    }
}
