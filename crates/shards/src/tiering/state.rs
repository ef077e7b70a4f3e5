//! What the tasks that use the object store share.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use forklog_cluster::protocol::UploadProgress;
use forklog_cluster::{Cluster, DiskReport, RequestError, Result};
use forklog_core::shard::{Chunk, ObjectCommand, Shard, ShardCommand};
use forklog_core::{LogId, ShardId, encode};
use forklog_objects::ObjectService;
use forklog_replication::Priority;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::Instant;

use super::move_checks::MoveChecks;
use crate::router::ShardRouter;

/// Above this share of the disk, copies are evicted before `local.retention.ms`.
const DISK_PRESSURE_PERCENT: u64 = 75;
/// The uploads in progress take this fraction of `memory_limit_mb`, within [`UPLOAD_MEMORY_BYTES`].
const UPLOAD_MEMORY_DIVISOR: u64 = 16;
const UPLOAD_MEMORY_BYTES: [u64; 2] = [4 << 20, 256 << 20];

pub(crate) fn is_under_disk_pressure(disk: &DiskReport) -> bool {
    disk.is_full || disk.used_bytes > disk.limit_bytes / 100 * DISK_PRESSURE_PERCENT
}

pub(crate) struct Tiering {
    pub objects: Arc<ObjectService>,
    pub(super) cluster: Arc<Cluster>,
    pub(super) router: ShardRouter,
    pub(super) upload_memory_bytes: u64,
    pub(super) upload_memory: Semaphore,
    /// When the last complete scan of the data directory began.
    pub scan_time: Mutex<Instant>,
    pub(super) progress: Mutex<UploadProgress>,
    /// By shard, as its last sweep has found.
    pub(super) missing_counts: Mutex<BTreeMap<ShardId, u64>>,
    /// The led shards whose last two sweeps have failed.
    pub(super) failing_sweeps: Mutex<BTreeSet<ShardId>>,
    /// By shard: how many objects of a lost state its last sweep has kept, and its first epoch.
    pub(super) kept_objects: Mutex<BTreeMap<ShardId, (usize, u32)>>,
    pub(super) move_checks: MoveChecks,
    /// That of a deletion or a manifest that the store has refused, until a probe succeeds.
    pub(super) failed_change_shard_id: Mutex<Option<ShardId>>,
    pub(super) last_error: Mutex<Option<(Instant, String)>>,
}

impl Tiering {
    pub fn new(
        cluster: Arc<Cluster>,
        objects: Arc<ObjectService>,
        router: ShardRouter,
    ) -> Arc<Self> {
        let upload_memory_bytes = ((cluster.config.memory_limit_mb << 20) / UPLOAD_MEMORY_DIVISOR)
            .clamp(UPLOAD_MEMORY_BYTES[0], UPLOAD_MEMORY_BYTES[1]);
        Arc::new(Self {
            objects,
            cluster,
            router,
            upload_memory_bytes,
            upload_memory: Semaphore::new(upload_memory_bytes as usize),
            scan_time: Mutex::new(Instant::now()),
            progress: Mutex::default(),
            missing_counts: Mutex::default(),
            failing_sweeps: Mutex::default(),
            kept_objects: Mutex::default(),
            move_checks: MoveChecks::default(),
            failed_change_shard_id: Mutex::default(),
            last_error: Mutex::default(),
        })
    }

    pub fn get_incarnation(&self) -> u64 {
        self.router.get_incarnation()
    }

    pub(super) fn check_ownership(&self) -> Result<()> {
        self.objects
            .ownership
            .check_ownership(self.get_incarnation())
            .map_err(RequestError::timed_out)
    }

    /// The operator has given up every lost state's objects up to this epoch.
    pub(super) fn get_takeover_epoch(&self) -> u32 {
        let map = self.cluster.map.load();
        map.object_store.as_ref().map_or(0, |binding| binding.claim.get_takeover_epoch())
    }

    pub(super) fn record_error(&self, shard_id: ShardId, action: &str, error: RequestError) {
        tracing::debug!(shard_id, error.message, "cannot {action}");
        let message = format!("cannot {action}: {}", error.message);
        *self.last_error.lock() = Some((Instant::now(), message));
    }

    /// Runs `query` on the local replica, which has only committed state.
    pub(super) async fn query_shard<T: Send + 'static>(
        &self,
        shard_id: ShardId,
        query: impl FnOnce(&Shard) -> T + Send + 'static,
    ) -> Result<T> {
        let call = self.router.host_for(shard_id).call(Priority::Low, move |replicas| {
            Ok(query(&replicas.get_mut(shard_id)?.get_machine().shard))
        });
        call.await
    }

    /// Visits the shard's resident chunks in pages, between which the shard can change.
    pub(super) async fn visit_chunks(
        &self,
        shard_id: ShardId,
        mut visit: impl FnMut(LogId, Chunk),
    ) -> Result<()> {
        let mut cursor = Some((LogId { owner_id: 0, partition: 0 }, 0));
        while let Some(position) = cursor {
            let chunks;
            (chunks, cursor) =
                self.query_shard(shard_id, move |shard| shard.share_chunks_from(position)).await?;
            chunks.for_each(|(log_id, chunk)| visit(log_id, chunk));
        }
        Ok(())
    }

    pub(super) async fn commit_command(
        &self,
        shard_id: ShardId,
        command: ObjectCommand,
    ) -> Result<()> {
        let entry = encode(&ShardCommand::Object(command));
        Ok(self
            .router
            .host_for(shard_id)
            .propose(Priority::Low, shard_id, None, entry)
            .await
            .map(drop)?)
    }
}
