//! Tells another node when something happened, on that node's own monotonic clock.

use std::time::Duration;

use forklog_core::NodeId;
use forklog_replication::{Channel, LeaseDuration};
use serde::{Deserialize, Serialize};

use crate::cluster::Cluster;
use crate::error::Result;
use crate::protocol::GetProcessTime;

/// A reading of one process's monotonic clock.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct ProcessTime {
    boot_id: u64,
    time_since_boot: Duration,
}

impl Cluster {
    pub fn get_process_time(&self) -> ProcessTime {
        let boot_id = self.get_process_identity().boot_id;
        ProcessTime { boot_id, time_since_boot: self.environment.get_time_since_boot() }
    }

    /// Returns `None` if `time` is of another process.
    pub fn get_elapsed_time(&self, time: ProcessTime) -> Option<Duration> {
        let now = self.get_process_time();
        (now.boot_id == time.boot_id)
            .then(|| now.time_since_boot.saturating_sub(time.time_since_boot))
    }

    /// Returns a time of the node `node_id` that is not later than this node's `time_since_boot`.
    pub async fn convert_to_peer_time(
        &self,
        node_id: NodeId,
        channel: Channel,
        time_since_boot: Duration,
    ) -> Result<ProcessTime> {
        let time: ProcessTime = self.peers.call(node_id, channel, GetProcessTime).await?;
        let age = self.environment.get_time_since_boot() - time_since_boot;
        // The other clock can run faster, as a lease's grantor's can.
        let max_age = LeaseDuration::from_holder_duration(age).get_grantor_duration();
        Ok(ProcessTime { time_since_boot: time.time_since_boot.saturating_sub(max_age), ..time })
    }
}
