//! Faults that make a node forget synced data. The promises hold while only one replica has
//! forgotten, so each fault starts on a healthy cluster and ends once the node has seen the loss.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use forklog_api::AdminRequest;
use rand::seq::SliceRandom;
use tokio::sync::RwLockWriteGuard;
use tokio::time::sleep;

use super::{FAILOVER_DURATION, Nemesis};
use crate::{Node, RECOVERY_TIMEOUT, wait_until};

/// A peer detects an old disk with unchanged file identities only if it has heard from the node
/// after the snapshot was taken.
const SNAPSHOT_DETECTION_DELAY: Duration = Duration::from_secs(3);
const SHARD_CREATION_DELAY: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum DataLossFault {
    EmptyDisk,
    /// A follower loses its disk when the leader stops, and the third replica is behind.
    EmptyDiskAtFailover,
    /// The files are restored from a copy that was made while the node ran.
    OldFileCopy,
    /// The disk is restored from a block snapshot, which keeps file identities.
    OldBlockSnapshot,
    /// All nodes stop, and restart from copies of their files, which the operator confirms.
    ClusterCopy,
    WalBitFlip,
    BlobBitFlip,
    CheckpointBitFlip,
    StateFileBitFlip,
    SegmentBitFlip,
    /// A spare node joins, and a machine is lost permanently and removed.
    LostMachine,
}

impl DataLossFault {
    pub const ALL: [Self; 11] = [
        Self::EmptyDisk,
        Self::EmptyDiskAtFailover,
        Self::OldFileCopy,
        Self::OldBlockSnapshot,
        Self::ClusterCopy,
        Self::WalBitFlip,
        Self::BlobBitFlip,
        Self::CheckpointBitFlip,
        Self::StateFileBitFlip,
        Self::SegmentBitFlip,
        Self::LostMachine,
    ];
}

impl Nemesis<'_> {
    pub(super) async fn inject_data_loss(&self, fault: DataLossFault, node: &Node) -> Result<()> {
        let disk = node.host.get_disk();
        let guard = self.suspend_faults().await?;
        match fault {
            DataLossFault::EmptyDisk => {
                drop(guard);
                self.wait_for_fault_duration().await;
                node.host.erase_disk();
            }
            DataLossFault::EmptyDiskAtFailover => return self.erase_disk_at_failover().await,
            DataLossFault::OldFileCopy => {
                drop(guard);
                let image = disk.copy_files().await;
                self.wait_for_fault_duration().await;
                node.host.restore_disk(&image);
            }
            DataLossFault::OldBlockSnapshot => return self.restore_snapshot(node).await,
            DataLossFault::ClusterCopy => return self.restore_cluster().await,
            DataLossFault::WalBitFlip => {
                self.corrupt_file(node, &["shards/wal", "controller/wal"], guard).await;
            }
            DataLossFault::BlobBitFlip => return self.corrupt_blob(node, guard).await,
            DataLossFault::CheckpointBitFlip => {
                let entries = ["shards/checkpoints", "controller/checkpoints"];
                self.corrupt_file(node, &entries, guard).await;
            }
            DataLossFault::StateFileBitFlip => {
                let entries = ["shards/identity", "controller/identity", "cluster-map"];
                self.corrupt_file(node, &entries, guard).await;
            }
            DataLossFault::LostMachine => return self.replace_machine().await,
            DataLossFault::SegmentBitFlip => return self.corrupt_segment(node, guard).await,
        }
        self.wait_for_fault_duration().await;
        node.start_server()
    }

    /// Waits for the other faults to end and for the cluster to recover from them.
    async fn suspend_faults(&self) -> Result<RwLockWriteGuard<'_, ()>> {
        let guard = self.fault_lock.write().await;
        self.cluster.wait_until_healthy().await?;
        Ok(guard)
    }

    /// Runs without other faults, because they would heal the links and start the nodes.
    async fn erase_disk_at_failover(&self) -> Result<()> {
        let [leader, erased, lagging] =
            wait_until(RECOVERY_TIMEOUT, async || self.choose_replicas().await).await?;
        self.cluster.isolate_node(lagging);
        sleep(FAILOVER_DURATION).await;
        tracing::warn!(node_id = erased.get_id(), leader_id = leader.get_id(), "erasing the disk");
        leader.host.kill_process();
        erased.host.erase_disk();
        self.cluster.get_network().heal_links(1.0);
        erased.start_server()?;
        sleep(FAILOVER_DURATION).await;
        leader.start_server()
    }

    /// Runs without other faults, because one that makes a second disk suspect needs an operator.
    async fn replace_machine(&self) -> Result<()> {
        if self.cluster.start_spare_node()?.is_none() {
            return Ok(());
        }
        // A new shard needs all of its first replicas to form.
        sleep(SHARD_CREATION_DELAY).await;
        self.cluster.wait_until_healthy().await?;
        let node_id = self.choose_node().get_id();
        tracing::warn!(node_id, "destroying the machine");
        self.cluster.get_node(node_id).destroy();
        self.wait_for_fault_duration().await;
        let request = AdminRequest::RemoveNode { node_id };
        let remove_node = async || self.choose_node().execute_admin(request.clone()).await;
        wait_until(RECOVERY_TIMEOUT, remove_node).await?;
        self.cluster.wait_until_healthy().await
    }

    /// Returns the leader and the followers of a random shard.
    async fn choose_replicas(&self) -> Result<[&Node; 3]> {
        let shards = self.choose_node().get_cluster_status().await?.shards;
        let shard = self.choose_value(&Vec::from_iter(&shards));
        let leader_id = shard.leader.context("the shard has no leader")?;
        let mut node_ids = shard.replicas.clone();
        node_ids.shuffle(&mut *self.random.borrow_mut());
        node_ids.sort_by_key(|&node_id| node_id != leader_id);
        Ok(std::array::from_fn(|index| self.cluster.get_node(node_ids[index])))
    }

    /// Runs without other faults, because a peer that restarts can forget what it heard.
    async fn restore_snapshot(&self, node: &Node) -> Result<()> {
        let image = node.host.get_disk().take_snapshot();
        sleep(SNAPSHOT_DETECTION_DELAY).await;
        self.wait_for_fault_duration().await;
        tracing::warn!(node_id = node.get_id(), "restoring the snapshot");
        node.host.cut_power();
        node.host.restore_disk(&image);
        self.wait_for_fault_duration().await;
        node.start_server()?;
        self.cluster.wait_until_healthy().await
    }

    async fn restore_cluster(&self) -> Result<()> {
        self.cluster.nodes.iter().for_each(|node| node.host.kill_process());
        for node in &self.cluster.nodes {
            node.host.restore_disk(&node.host.get_disk().copy_files().await);
        }
        for node in &self.cluster.nodes {
            self.wait_for_fault_duration().await;
            node.start_server()?;
        }
        self.cluster.confirm_disks().await
    }

    /// Flips a bit below one of the data directory's `entries`, and then stops the node: these
    /// files are read in full only at startup.
    async fn corrupt_file(&self, node: &Node, entries: &[&str], guard: RwLockWriteGuard<'_, ()>) {
        drop(guard);
        self.wait_for_fault_duration().await;
        let path = node.get_data_path(self.choose_value(entries));
        let flipped_byte = node.host.get_disk().flip_random_bit(path);
        tracing::warn!(node_id = node.get_id(), ?flipped_byte, "bit flips");
        if self.choose_value(&[false, true]) {
            self.wait_for_fault_duration().await;
        }
        node.host.kill_process();
    }

    /// Waits for a scrub, or later flips could destroy the block's other two replicas. A repair leaves
    /// the blob's bytes as they are, so it cannot be observed.
    async fn corrupt_blob(&self, node: &Node, guard: RwLockWriteGuard<'_, ()>) -> Result<()> {
        self.corrupt_file(node, &["segments/blobs"], guard).await;
        self.wait_for_fault_duration().await;
        node.start_server()?;
        let _guard = self.suspend_faults().await?;
        sleep(2 * Duration::from_millis(node.config.scrub_interval_ms)).await;
        Ok(())
    }

    async fn corrupt_segment(&self, node: &Node, guard: RwLockWriteGuard<'_, ()>) -> Result<()> {
        drop(guard);
        let disk = node.host.get_disk();
        let Some((path, position)) = disk.flip_random_bit(node.get_data_path("segments")) else {
            return Ok(());
        };
        tracing::warn!(node_id = node.get_id(), ?path, position, "bit flips");
        let read_byte = || disk.read_file(&path).ok()?.get(position as usize).copied();
        let corrupt_byte = read_byte();
        self.wait_for_fault_duration().await;

        let _guard = self.suspend_faults().await?;
        let check_repaired = async || {
            ensure!(read_byte() != corrupt_byte, "{}:{position} is corrupt", path.display());
            Ok(())
        };
        // No scrub reads a range whose records were deleted, so a timeout is no violation.
        let scrub_timeout = 3 * Duration::from_millis(node.config.scrub_interval_ms);
        if let Err(error) = wait_until(scrub_timeout, check_repaired).await {
            tracing::warn!("{error:#}");
        }
        Ok(())
    }
}
