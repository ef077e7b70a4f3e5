//! Delays appends, and a shard leader's acknowledgements, on a node that can have missed a restored
//! cluster's claim of its object store, because it was paused or stopped.
//! See `journal/bugs/restores/old-cluster-acknowledges-after-claim.md`.

use std::time::Duration;

use forklog_api::CLAIM_TAKEOVER_DURATION;
use forklog_replication::LeaseDuration;
use tokio::time::sleep;

use crate::cluster::Cluster;
use crate::map_freshness::RETRY_DELAY;

/// `claim-objects` waits for the grantor's duration.
const OWNER_READ_LEASE: LeaseDuration =
    LeaseDuration::from_grantor_duration(CLAIM_TAKEOVER_DURATION);

impl Cluster {
    /// Call it once a read of the prefix's owner that began at `start_time`, a time since boot, has
    /// found no successor, has failed, or has taken `OWNER_READ_WAIT`.
    pub fn record_owner_read(&self, start_time: Duration) {
        self.freshness.owner_read_lease.extend(start_time, OWNER_READ_LEASE);
    }

    pub fn has_recent_owner_read(&self) -> bool {
        self.config.object_store_url.is_none()
            || self.config.is_replay_node()
            || self.freshness.owner_read_lease.is_valid(self.environment.get_time_since_boot())
    }

    pub async fn wait_for_owner_read(&self) {
        while !self.has_recent_owner_read() {
            // Each append's future contains this one.
            Box::pin(sleep(RETRY_DELAY)).await;
        }
    }
}
