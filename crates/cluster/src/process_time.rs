//! Tells another node when something happened, on that node's own monotonic clock.

use std::collections::BTreeMap;
use std::time::Duration;

use forklog_core::NodeId;
use forklog_replication::{Channel, LeaseDuration};
use parking_lot::Mutex;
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

/// The last reading of each peer's clock, and this node's time since boot when it arrived.
#[derive(Default)]
pub struct PeerClockReadings(Mutex<BTreeMap<NodeId, (ProcessTime, Duration)>>);

impl Cluster {
    pub fn get_process_time(&self) -> ProcessTime {
        self.create_process_time(self.environment.get_time_since_boot())
    }

    pub fn create_process_time(&self, time_since_boot: Duration) -> ProcessTime {
        ProcessTime { boot_id: self.get_process_identity().boot_id, time_since_boot }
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
        readings: &PeerClockReadings,
        node_id: NodeId,
        channel: Channel,
        time_since_boot: Duration,
    ) -> Result<ProcessTime> {
        let time: ProcessTime = self.peers.call(node_id, channel, GetProcessTime).await?;
        let now = self.environment.get_time_since_boot();
        // The other clock can run faster, as a lease's grantor's can.
        let max_age =
            LeaseDuration::from_holder_duration(now - time_since_boot).get_grantor_duration();
        let mut lower_bound = time.time_since_boot.saturating_sub(max_age);
        // A reading that arrived before `time_since_boot` is a bound that needs no drift margin.
        if let Some((earlier_time, arrival_time)) = readings.0.lock().insert(node_id, (time, now))
            && earlier_time.boot_id == time.boot_id
            && arrival_time < time_since_boot
        {
            lower_bound = lower_bound.max(earlier_time.time_since_boot);
        }
        Ok(ProcessTime { time_since_boot: lower_bound, ..time })
    }
}
