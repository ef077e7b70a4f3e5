//! This node's shard replicas, and calls to their Raft hosts.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use arc_swap::ArcSwap;
use forklog_admission::{Admission, BackgroundWrites};
use forklog_cluster::protocol::PartitionAddress;
use forklog_cluster::{Cluster, DiskReport, RequestError, Result};
use forklog_core::shard::{ReadError, ShardCommand, ShardOutput};
use forklog_core::{ShardId, encode};
use forklog_logs::{LogDirectory, PartitionReader, WatchNotifier};
use forklog_objects::MISSING_URL_MESSAGE;
use forklog_replication::Priority;
use forklog_storage::{SegmentError, SegmentId, SegmentStore};
use prometheus_client::metrics::counter::Counter;

use crate::compaction::CompactionStatus;
use crate::end_leases::EndLeases;
use crate::files::ShardFiles;
use crate::follower_reads::FollowerConfirmations;
use crate::machine::ShardMachine;
use crate::promotion_resources::PromotionResources;
use crate::router::ShardRouter;
use crate::split::ParentCopies;
use crate::subscriptions::ShardCacheClients;
use crate::tail_meter::TailMeter;
use crate::tiering::Tiering;
use crate::transactions::TransactionMetrics;

pub struct ShardService {
    pub router: ShardRouter,
    pub segments: Arc<SegmentStore>,
    pub disk_report: ArcSwap<DiskReport>,
    pub(crate) cluster: Arc<Cluster>,
    pub(crate) admission: Arc<Admission>,
    pub(crate) directory: Arc<LogDirectory>,
    pub(crate) files: ShardFiles,
    /// Present with `object_store_url`.
    pub(crate) tiering: Option<Arc<Tiering>>,
    pub(crate) promotions: PromotionResources,
    pub(crate) background_writes: BackgroundWrites,
    pub(crate) compaction: CompactionStatus,
    pub(crate) transaction_metrics: TransactionMetrics,
    /// The clients' requests for the transactional IDs that this node has coordinated.
    pub(crate) transaction_history: forklog_groups::RequestHistory,
    pub(crate) notifier: WatchNotifier,
    pub(crate) end_leases: Arc<EndLeases>,
    pub(crate) follower_confirmations: FollowerConfirmations,
    pub(crate) shard_caches: ShardCacheClients,
    pub(crate) parent_copies: ParentCopies,
    pub(crate) tail_meter: TailMeter,
    pub(crate) catalog_index: AtomicU64,
    pub(crate) repaired_segments: Counter,
}

impl ShardService {
    /// The shards whose local replica has the leader role, without the children that serve no client yet.
    pub fn list_led_shards(&self) -> Vec<ShardId> {
        let (status, map) = (self.router.get_status(), self.cluster.map.load());
        status
            .iter()
            .filter(|(_, status)| status.is_established_leader)
            .map(|(shard_id, _)| *shard_id)
            .filter(|&shard_id| !map.is_unannounced_child(shard_id))
            .collect()
    }

    /// Those of [`Self::list_led_shards`] that may delete records: the catalog lists their pins.
    pub(crate) fn list_led_complete_shards(&self) -> Vec<ShardId> {
        let (mut shard_ids, map) = (self.list_led_shards(), self.cluster.map.load());
        shard_ids.retain(|&shard_id| map.topology.find_pending_parent(shard_id).is_none());
        shard_ids
    }

    /// Waits for the next pass of a step of deletion. The steps' waits add up to seconds of appends,
    /// which a disk without room for forks may not hold.
    pub(crate) async fn wait_for_deletion_pass(&self, interval: Duration) {
        let divisor = if self.disk_report.load().is_over_fork_budget { 4 } else { 1 };
        tokio::time::sleep(interval / divisor).await;
    }

    pub fn count_damaged_segments(&self) -> u32 {
        self.files.damaged_segments.get() as u32
    }

    /// The highest catalog index that a local shard has acted on.
    pub fn get_catalog_index(&self) -> u64 {
        self.catalog_index.load(Ordering::Relaxed)
    }

    pub(crate) fn get_tiering(&self) -> Result<&Tiering> {
        self.tiering.as_deref().ok_or_else(|| RequestError::timed_out(MISSING_URL_MESSAGE))
    }

    pub(crate) fn open_partition(&self, address: PartitionAddress) -> PartitionReader<'_> {
        PartitionReader {
            logs: self,
            admission: &self.admission,
            address,
            needs_original_batches: false,
        }
    }

    /// Has the segment checked and repaired if the error suggests damage.
    pub fn report_segment_error(&self, segment_id: SegmentId, error: SegmentError) -> RequestError {
        if !matches!(error, SegmentError::Overloaded) {
            let _ = self.files.suspect_segments.send(segment_id);
        }
        error.into()
    }

    /// Runs `access` on the local replica, which may be behind its group.
    pub fn access_shard<T: Send + 'static, F: FnOnce(&mut ShardMachine) -> T + Send + 'static>(
        &self,
        priority: Priority,
        shard_id: ShardId,
        access: F,
    ) -> impl Future<Output = Result<T>> + use<T, F> {
        self.router.host_for(shard_id).call(priority, move |replicas| {
            Ok(access(replicas.get_mut(shard_id)?.get_machine_mut()))
        })
    }

    /// Runs `access` on each local replica at low priority. The calls are queued together, so a
    /// periodic task wakes each host once and not once for each shard.
    pub async fn access_local_shards<T: Send + 'static>(
        &self,
        access: impl FnOnce(&mut ShardMachine) -> T + Clone + Send + 'static,
    ) -> Vec<(ShardId, T)> {
        let start_call =
            |&shard_id| (shard_id, self.access_shard(Priority::Low, shard_id, access.clone()));
        let calls: Vec<_> = self.router.get_status().keys().map(start_call).collect();
        let mut results = Vec::with_capacity(calls.len());
        // A host finishes them in order, so waiting for the last one first saves this task's wake-ups too.
        for (shard_id, call) in calls.into_iter().rev() {
            results.extend(call.await.ok().map(|result| (shard_id, result)));
        }
        results.reverse();
        results
    }

    /// Call it before acknowledging a client's write.
    pub async fn wait_for_owner_read(&self) {
        self.cluster.wait_for_owner_read().await
    }

    /// Commits `command` in a shard that this node leads.
    pub async fn commit_to_shard(
        &self,
        priority: Priority,
        shard_id: ShardId,
        command: &ShardCommand,
    ) -> Result<ShardOutput> {
        match self
            .router
            .host_for(shard_id)
            .propose(priority, shard_id, None, encode(command))
            .await?
        {
            ShardOutput::Moved => Err(ReadError::Moved.into()),
            output => Ok(output),
        }
    }

    /// See [`forklog_core::shard::Shard::check_split_count`].
    pub(crate) async fn check_split_count(
        &self,
        priority: Priority,
        shard_id: ShardId,
        split_count: usize,
    ) -> Result<()> {
        let check = move |machine: &mut ShardMachine| machine.shard.check_split_count(split_count);
        Ok(self.access_shard(priority, shard_id, check).await??)
    }
}
