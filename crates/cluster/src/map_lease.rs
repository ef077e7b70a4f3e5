//! A replay node serves clients only under a lease on its cluster map. A storage node grants it by
//! showing that it has no later map, and has run since the previous lease.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::{sleep, timeout};

use crate::cluster::Cluster;
use crate::error::{RequestError, Result};
use crate::protocol::MapState;

/// From before the request to the storage node, on the time since boot.
pub const MAP_LEASE_DURATION: Duration = Duration::from_secs(2);
/// After a pause, the renewal takes less than this.
const RENEWAL_TIMEOUT: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(5);

impl Cluster {
    pub fn get_map_state(&self) -> MapState {
        MapState {
            version: self.map.load().version,
            stored_version: self.stored_map_version.load(Relaxed),
            uptime: self.environment.get_time_since_boot().saturating_sub(self.start_time),
            has_majority: self.gossip.get_view().has_majority,
        }
    }

    /// Call it once `version` of the map is durable.
    pub fn record_stored_map(&self, version: u64) {
        self.stored_map_version.store(version, Relaxed);
    }

    pub fn renew_map_lease(&self, request_time: Duration) {
        let end_time = request_time + MAP_LEASE_DURATION;
        self.map_lease_end_ms.store(end_time.as_millis() as u64, Relaxed);
    }

    pub fn has_map_lease(&self) -> bool {
        !self.config.is_replay_node()
            || self.map.load().version == 0
            || (self.environment.get_time_since_boot().as_millis() as u64)
                < self.map_lease_end_ms.load(Relaxed)
    }

    pub fn check_map_lease(&self) -> Result<()> {
        let message = "no storage node has confirmed this node's cluster map; retry";
        self.has_map_lease().then_some(()).ok_or_else(|| RequestError::not_leader(message))
    }

    pub async fn wait_for_map_lease(&self) -> Result<()> {
        if self.has_map_lease() {
            return Ok(());
        }
        let poll_lease = async {
            while !self.has_map_lease() {
                sleep(POLL_INTERVAL).await;
            }
        };
        let _ = Box::pin(timeout(RENEWAL_TIMEOUT, poll_lease)).await;
        self.check_map_lease()
    }
}
