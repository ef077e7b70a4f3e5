//! Leases on the end offsets of severed forks. While a replay node holds one, no append to the fork is
//! acknowledged, so the high watermarks of its replay need no round trip. Production never waits here.

use std::time::Duration;

use forklog_cluster::protocol::END_LEASE;
use forklog_core::TopicId;
use forklog_env::Environment;
use forklog_replication::GrantedLease;

/// Forks whose IDs collide wait for each other's leases.
const SLOT_COUNT: usize = 8192;

/// It takes no lock.
pub(crate) struct EndLeases {
    by_fork: Vec<GrantedLease>,
    /// Of any lease that an earlier leader of a shard can have granted.
    inherited: GrantedLease,
}

impl EndLeases {
    pub fn new() -> Self {
        Self {
            by_fork: (0..SLOT_COUNT).map(|_| GrantedLease::default()).collect(),
            inherited: GrantedLease::default(),
        }
    }

    fn get_slot(&self, fork_id: TopicId) -> &GrantedLease {
        &self.by_fork[fork_id as usize % SLOT_COUNT]
    }

    /// Call it before reading the end offsets that the lease covers.
    pub fn grant_lease(&self, fork_id: TopicId, time_since_boot: Duration) {
        self.get_slot(fork_id).extend(time_since_boot, END_LEASE);
    }

    /// Call it before proposing a change of a fork's end.
    pub fn record_leadership_start(&self, time_since_boot: Duration) {
        self.inherited.extend(time_since_boot, END_LEASE);
    }

    /// Call it between applying a change of `fork_ids` and acknowledging it.
    pub async fn wait_for_expiry(&self, environment: &Environment, fork_ids: Vec<TopicId>) {
        let leases = fork_ids.into_iter().map(|fork_id| self.get_slot(fork_id));
        let latest = leases.chain([&self.inherited]).map(GrantedLease::get_expiry_time).max();
        if let Some(delay) =
            latest.and_then(|time| time.checked_sub(environment.get_time_since_boot()))
        {
            tokio::time::sleep(delay).await;
        }
    }
}
