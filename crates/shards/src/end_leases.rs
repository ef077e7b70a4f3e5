//! Leases on the end offsets of severed forks. While a replay node holds one, no append to the fork is
//! acknowledged, so the high watermarks of its replay need no round trip. Production never waits here.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use forklog_cluster::protocol::END_LEASE_DURATION;
use forklog_core::TopicId;
use forklog_env::Environment;

/// Forks whose IDs collide wait for each other's leases.
const SLOT_COUNT: usize = 8192;

/// Expiry times, in microseconds since boot. It takes no lock.
pub(crate) struct EndLeases {
    by_fork: Vec<AtomicU64>,
    /// Of any lease that an earlier leader of a shard can have granted.
    inherited: AtomicU64,
}

fn extend_expiry(expiry: &AtomicU64, start_time: Duration) {
    expiry.fetch_max((start_time + END_LEASE_DURATION).as_micros() as u64, SeqCst);
}

impl EndLeases {
    pub fn new() -> Self {
        Self { by_fork: (0..SLOT_COUNT).map(|_| AtomicU64::new(0)).collect(), inherited: 0.into() }
    }

    fn get_slot(&self, fork_id: TopicId) -> &AtomicU64 {
        &self.by_fork[fork_id as usize % SLOT_COUNT]
    }

    /// Call it before reading the end offsets that the lease covers.
    pub fn grant_lease(&self, fork_id: TopicId, time_since_boot: Duration) {
        extend_expiry(self.get_slot(fork_id), time_since_boot);
    }

    /// Call it before proposing a change of a fork's end.
    pub fn record_leadership_start(&self, time_since_boot: Duration) {
        extend_expiry(&self.inherited, time_since_boot);
    }

    /// Call it between applying a change of `fork_ids` and acknowledging it.
    pub async fn wait_for_expiry(&self, environment: &Environment, fork_ids: Vec<TopicId>) {
        let expiries = fork_ids.into_iter().map(|fork_id| self.get_slot(fork_id).load(SeqCst));
        let expiry = Duration::from_micros(expiries.fold(self.inherited.load(SeqCst), u64::max));
        if let Some(delay) = expiry.checked_sub(environment.get_time_since_boot()) {
            tokio::time::sleep(delay).await;
        }
    }
}
