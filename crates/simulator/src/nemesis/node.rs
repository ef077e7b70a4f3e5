//! Faults of a process or a disk that lose no synced data. Any number of nodes can have them.

use std::time::Duration;

use anyhow::{Result, ensure};
use tokio::time::sleep;

use super::Nemesis;
use crate::{Node, RECOVERY_TIMEOUT, wait_until};

const SYNC_POLL_INTERVAL: Duration = Duration::from_millis(10);
const SYNC_POLL_COUNT: usize = 300;
const MAX_UNSYNCED_DURATION_MS: u64 = 300;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum NodeFault {
    Pause,
    Kill,
    Shutdown,
    PowerLoss,
    /// Power fails again while the node recovers.
    RepeatedPowerLoss,
    ClusterPowerLoss,
    /// All disks hang briefly and then lose power, so that many writes are not synced.
    UnsyncedPowerLoss,
    FailedSync,
    HungDisk,
    FullDisk,
}

impl NodeFault {
    pub const ALL: [Self; 10] = [
        Self::Pause,
        Self::Kill,
        Self::Shutdown,
        Self::PowerLoss,
        Self::RepeatedPowerLoss,
        Self::ClusterPowerLoss,
        Self::UnsyncedPowerLoss,
        Self::FailedSync,
        Self::HungDisk,
        Self::FullDisk,
    ];
}

impl Nemesis<'_> {
    pub(super) async fn inject_node_fault(&self, fault: NodeFault, node: &Node) -> Result<()> {
        let (host, disk) = (&node.host, node.host.get_disk());
        match fault {
            NodeFault::Pause => host.set_paused(true),
            NodeFault::Kill => host.kill_process(),
            NodeFault::Shutdown => node.shut_down().await,
            NodeFault::PowerLoss => host.cut_power(),
            NodeFault::RepeatedPowerLoss => {
                host.kill_process();
                for _ in 0..3 {
                    node.start_server()?;
                    self.sleep_up_to(self.choose_value(&[20, 200, 1000])).await;
                    host.cut_power();
                }
            }
            NodeFault::ClusterPowerLoss => {
                self.cluster.nodes.iter().for_each(|node| node.host.cut_power());
            }
            NodeFault::UnsyncedPowerLoss => {
                self.cluster.nodes.iter().for_each(|node| node.host.get_disk().set_hung(true));
                self.sleep_up_to(MAX_UNSYNCED_DURATION_MS).await;
                for node in &self.cluster.nodes {
                    node.host.cut_power();
                    node.host.get_disk().set_hung(false);
                }
            }
            NodeFault::FailedSync => fail_sync(node).await?,
            NodeFault::HungDisk => disk.set_hung(true),
            NodeFault::FullDisk => {
                let free_bytes = self.choose_value(&[0, 16 << 10, 256 << 10]);
                disk.set_capacity_bytes(disk.get_used_bytes("/") + free_bytes);
            }
        }
        self.wait_for_fault_duration().await;
        match fault {
            NodeFault::Pause => host.set_paused(false),
            NodeFault::HungDisk => disk.set_hung(false),
            NodeFault::FullDisk => disk.set_capacity_bytes(forklog_simenv::DEFAULT_CAPACITY_BYTES),
            NodeFault::ClusterPowerLoss | NodeFault::UnsyncedPowerLoss => {
                for node in &self.cluster.nodes {
                    self.sleep_up_to(self.choose_value(&[1, 1000])).await;
                    node.start_server()?;
                }
            }
            _ => node.start_server()?,
        }
        Ok(())
    }
}

/// Fails the node's next sync, if one comes soon, and checks that the process that saw it ends.
async fn fail_sync(node: &Node) -> Result<()> {
    let disk = node.host.get_disk();
    if disk.is_sync_failure_pending() {
        return Ok(());
    }
    disk.set_sync_failure(true);
    for _ in 0..SYNC_POLL_COUNT {
        let process_id = node.get_process_id();
        sleep(SYNC_POLL_INTERVAL).await;
        if !disk.is_sync_failure_pending() {
            let check_stopped = async || {
                let is_running = process_id.is_some() && node.get_process_id() == process_id;
                ensure!(!is_running, "node {} still runs after a failed sync", node.get_id());
                Ok(())
            };
            return wait_until(RECOVERY_TIMEOUT, check_stopped).await;
        }
    }
    disk.set_sync_failure(false);
    Ok(())
}
