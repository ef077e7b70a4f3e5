//! Where a replica that catches up copies its segments from, and how fast. A copy yields to
//! production unless it is urgent. See `journal/decisions/catch-up.md`.

use std::sync::Arc;
use std::time::Duration;

use forklog_admission::RateLimiter;
use forklog_cluster::Cluster;
use forklog_core::{NodeId, ShardId};
use forklog_storage::{MAX_TRANSFER_LENGTH, TransferClass};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::rebuild_rate::RebuildRate;

/// The segments that one replica copies at a time.
const MIN_CONCURRENT_COPIES: usize = 3;
/// Urgent copies and those of small segments share this many.
const MAX_CONCURRENT_COPIES: usize = 48;
/// Up to this size, syncs and round trips limit the rate of copies. All of them together take no
/// more memory and network than the [`MIN_CONCURRENT_COPIES`] of large segments.
pub(crate) const MAX_SMALL_SEGMENT_BYTES: u64 =
    (MAX_TRANSFER_LENGTH as usize * MIN_CONCURRENT_COPIES / MAX_CONCURRENT_COPIES) as u64;
/// A copy is urgent while it is not this many times as fast as its shard grows.
const MIN_SPEED_RATIO: usize = 3;

/// A replica has begun to copy `started_count` segments while its leader wrote `new_count`. The
/// first of those was partly filled before.
pub(crate) fn choose_transfer_class(started_count: usize, new_count: usize) -> TransferClass {
    if started_count < MIN_SPEED_RATIO * new_count.saturating_sub(1) {
        TransferClass::Urgent
    } else {
        TransferClass::Repair
    }
}

/// Each replica holds a clone while it copies.
#[derive(Clone, Default)]
pub(crate) struct CopyShare(Arc<()>);

impl CopyShare {
    /// The copy of a segment of `byte_count` bytes starts once fewer than this many are running.
    pub fn get_concurrency(&self, class: TransferClass, byte_count: u64) -> usize {
        if class == TransferClass::Repair && byte_count > MAX_SMALL_SEGMENT_BYTES {
            return MIN_CONCURRENT_COPIES;
        }
        let replica_count = Arc::strong_count(&self.0) - 1;
        (MAX_CONCURRENT_COPIES / replica_count).max(MIN_CONCURRENT_COPIES)
    }
}

pub(crate) struct MoveTransfers {
    cluster: Arc<Cluster>,
    bytes_per_second: u64,
    inbound_limiter: RateLimiter,
    outbound_limiter: RateLimiter,
    rebuild_rate: Mutex<RebuildRate>,
    congestion_limiter: RateLimiter,
    pub copy_share: CopyShare,
}

impl MoveTransfers {
    pub fn new(cluster: Arc<Cluster>) -> Self {
        Self {
            bytes_per_second: cluster.config.move_rate_mb << 20,
            cluster,
            inbound_limiter: RateLimiter::default(),
            outbound_limiter: RateLimiter::default(),
            rebuild_rate: Mutex::default(),
            congestion_limiter: RateLimiter::default(),
            copy_share: CopyShare::default(),
        }
    }

    /// Waits until this node may request `byte_count` bytes of a move.
    pub async fn admit_inbound(&self, byte_count: u32) {
        let (limiter, rate) = (&self.inbound_limiter, self.bytes_per_second);
        limiter.pace_amount(byte_count.into(), rate, Duration::from_secs(1)).await;
    }

    /// Waits until this node may send `byte_count` bytes of a move of `shard_id`.
    pub async fn admit_outbound(&self, shard_id: ShardId, byte_count: u32, is_congested: bool) {
        let mut rate = self.bytes_per_second;
        if byte_count > 0 && self.has_dead_voter(shard_id) {
            let factor = self.rebuild_rate.lock().update_factor(is_congested, Instant::now());
            rate = (rate as f64 * factor) as u64;
        }
        self.outbound_limiter.pace_amount(byte_count.into(), rate, Duration::from_secs(1)).await;
    }

    /// Whether this node is a voter of `shard_id`, which commits nothing for lack of voters in sync.
    /// Such a shard does not grow, so [`choose_transfer_class`] would let its copies yield.
    pub fn is_awaited_by_quorum(&self, shard_id: ShardId) -> bool {
        let (map, view) = (self.cluster.map.load(), self.cluster.gossip.get_view());
        let voters = map.topology.get_replicas(shard_id);
        voters.contains(&self.cluster.config.node_id)
            && 2 * view.get_shard(shard_id).in_sync_replicas.len() <= voters.len()
    }

    fn has_dead_voter(&self, shard_id: ShardId) -> bool {
        let (map, view) = (self.cluster.map.load(), self.cluster.gossip.get_view());
        map.topology.get_replicas(shard_id).iter().any(|id| !view.live_nodes.contains_key(id))
    }

    /// Waits until this node may send `byte_count` bytes. A `rate_limit` of 0 means no congestion.
    pub async fn yield_to_congestion(&self, byte_count: u32, rate_limit: u64) {
        if rate_limit > 0 {
            let limiter = &self.congestion_limiter;
            limiter.pace_amount(byte_count.into(), rate_limit, Duration::from_secs(1)).await;
        }
    }

    /// Returns `leader`, and then the shard's other voters.
    pub fn list_sources(&self, shard_id: ShardId, leader: NodeId) -> Vec<NodeId> {
        let map = self.cluster.map.load();
        let others = map.topology.get_replicas(shard_id).iter().copied();
        [leader]
            .into_iter()
            .chain(others.filter(|&id| id != leader && id != self.cluster.config.node_id))
            .collect()
    }

    /// Whether a copy counts against `move_rate_mb`. A voter's restores redundancy, so it does not.
    pub fn is_paced(&self, shard_id: ShardId, class: TransferClass) -> bool {
        let (map, node_id) = (self.cluster.map.load(), self.cluster.config.node_id);
        class == TransferClass::Repair && !map.topology.get_replicas(shard_id).contains(&node_id)
    }
}
