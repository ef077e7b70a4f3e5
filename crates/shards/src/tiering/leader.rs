//! A leader's decisions about its shard's objects: what to upload and on which replica, and when to
//! fold, sweep and delete.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use forklog_cluster::Result;
use forklog_cluster::protocol::UploadChunks;
use forklog_core::shard::{Chunk, ObjectCommand, PendingChunks, Shard};
use forklog_core::{LogId, ShardId, TopicId};
use forklog_env::Pool;
use forklog_replication::{Channel, Priority};
use futures::{StreamExt, future, stream};
use tokio::time::{Instant, sleep};

use super::deletion::{delete_unknown_shards, delete_unused_objects};
use super::folding::fold_old_chunks;
use super::planning::{PlannedObject, plan_objects};
use super::state::Tiering;
use super::sweep::{get_sweep_interval_ms, sweep_objects};
use super::upload::{THROTTLED, upload_chunks};
use crate::machine::ShardMachine;
use crate::service::ShardService;

const PASS_INTERVAL: Duration = Duration::from_secs(1);
const DELETION_INTERVAL: Duration = Duration::from_secs(2);
const FOLDING_INTERVAL: Duration = Duration::from_secs(10);
const MAX_SWEEP_RETRY_DELAY: Duration = Duration::from_secs(3600);
/// The longest mean delay between the rounds of a shard whose uploads are all throttled.
const MAX_THROTTLING_DELAY: Duration = Duration::from_secs(16);
/// For how long a chunk waits for others to fill its object, unless `local.retention.ms` is shorter.
const UPLOAD_DELAY_MS: i64 = 30_000;
/// Nothing waits once a replica's disk is this full.
const URGENT_DISK_PERCENT: u64 = 50;
/// An object takes five requests, so 1.5 GB/s takes 300 a second.
const TARGET_OBJECT_BYTES: u64 = 24 << 20;
/// Bounds one call on the replication thread, and one entry.
const MAX_PLANNED_CHUNKS: usize = 512;
const CONCURRENT_UPLOADS: usize = 4;
const FIRST_LOG_ID: LogId = LogId { owner_id: 0, partition: 0 };

fn is_throttled<T>(result: &Result<T>) -> bool {
    result.as_ref().is_err_and(|error| error.is(THROTTLED))
}

impl Tiering {
    pub(super) fn get_max_object_bytes(&self) -> u64 {
        TARGET_OBJECT_BYTES.min(self.upload_memory_bytes * 3 / 8)
    }
}

/// What one round of uploads passes to the next.
struct UploadState {
    next_log_id: LogId,
    target_bytes: u64,
    /// The mean delay after a throttled round.
    throttling_delay: Duration,
}

struct ShardLeader {
    service: Arc<ShardService>,
    tiering: Arc<Tiering>,
    shard_id: ShardId,
    /// No sweep has completed since this leader's last fence or its election. Only a sweep counts
    /// missing objects.
    is_sweep_due: AtomicBool,
}

impl ShardLeader {
    /// Returns the epoch. It starts a new one only between rounds, so a fence wastes no upload.
    async fn fence_if_due(&self) -> Result<u32> {
        let Self { tiering, shard_id, .. } = self;
        let inspect = |shard: &Shard| {
            (shard.get_objects().get_fence(), shard.get_objects().count_manifests())
        };
        let (fence, manifest_count) = tiering.query_shard(*shard_id, inspect).await?;
        let time_ms = tiering.cluster.get_current_time_ms();
        let interval_ms = get_sweep_interval_ms(&tiering.cluster.config, manifest_count);
        if fence.epoch > 0 && time_ms.abs_diff(fence.time_ms) < interval_ms {
            return Ok(fence.epoch);
        }
        let command = match fence.epoch {
            0 => ObjectCommand::StartUploads { time_ms },
            _ => ObjectCommand::FenceUploads { time_ms },
        };
        tiering.commit_command(*shard_id, command).await?;
        self.is_sweep_due.store(true, Relaxed);
        Ok(tiering.query_shard(*shard_id, inspect).await?.0.epoch)
    }

    /// `topic_ids` has the topic of each base.
    fn plan_round(
        &self,
        pending: &PendingChunks,
        topic_ids: &BTreeMap<TopicId, TopicId>,
        target_bytes: u64,
    ) -> Vec<PlannedObject> {
        let (map, view) = (self.tiering.cluster.map.load(), self.tiering.cluster.gossip.get_view());
        let replicas = map.topology.get_replicas(self.shard_id).iter();
        let mut disks =
            replicas.filter_map(|id| view.live_nodes.get(id)).map(|report| &report.disk);
        let is_urgent = pending.next_log_id.is_some()
            || disks.any(|disk| disk.used_bytes > disk.limit_bytes / 100 * URGENT_DISK_PERCENT)
                && self.tiering.progress.lock().pending_bytes
                    > self.service.disk_report.load().limit_bytes / 20;
        let now_ms = view.clock.get_append_time_ms();
        let get_topic_id = |id| topic_ids.get(&id).copied().or(map.get_topic_by_id(id).map(|_| id));
        let is_due = |(log_id, chunk): &(LogId, Chunk)| {
            let topic = get_topic_id(log_id.owner_id).and_then(|id| map.get_topic_by_id(id));
            let retention_ms = topic.and_then(|topic| {
                topic.config.get_local_retention_ms(&self.tiering.cluster.config)
            });
            let delay_ms = retention_ms.unwrap_or(i64::MAX).min(UPLOAD_DELAY_MS);
            is_urgent || now_ms.abs_diff(chunk.max_append_time_ms) >= delay_ms as u64
        };
        plan_objects(&pending.chunks, target_bytes, get_topic_id, is_due)
    }

    /// Tries the followers that are in sync, and then this node, whose link also serves the clients.
    /// The store throttles the shard's prefix and not a node, so no other replica is tried then.
    async fn upload_on_any_replica(&self, epoch: u32, chunks: PlannedObject) -> Result<()> {
        let (cluster, shard_id) = (&self.tiering.cluster, self.shard_id);
        let status = self.tiering.router.host_for(shard_id).get_status().get(&shard_id).cloned();
        let mut followers = status.map_or(Vec::new(), |status| status.in_sync_replicas);
        followers.retain(|&node_id| node_id != cluster.config.node_id);
        let rotation = cluster.environment.generate_random_u64() as usize % followers.len().max(1);
        followers.rotate_left(rotation);
        for follower in followers {
            let request = UploadChunks { shard_id, epoch, chunks: chunks.clone() };
            let result = cluster.peers.call(follower, Channel::RepairRpc, request).await;
            if result.is_ok() || is_throttled(&result) {
                return result;
            }
        }
        upload_chunks(&self.service, UploadChunks { shard_id, epoch, chunks }).await
    }

    /// Returns whether more is due. It halves `target_bytes` if all uploads fail, since a slow store
    /// may finish smaller ones in time. Throttling needs fewer requests instead, so it ends the round.
    async fn upload_round(&self, state: &mut UploadState) -> Result<bool> {
        let UploadState { next_log_id, target_bytes, throttling_delay } = state;
        let (epoch, first_log_id) = (self.fence_if_due().await?, *next_log_id);
        let list_chunks = move |ShardMachine { shard, durable_index, .. }: &mut ShardMachine| {
            let pending =
                shard.list_pending_chunks(first_log_id, *durable_index, MAX_PLANNED_CHUNKS);
            (pending, shard.map_bases_to_topics())
        };
        let (pending, topic_ids) =
            self.service.access_shard(Priority::Low, self.shard_id, list_chunks).await?;
        *next_log_id = pending.next_log_id.unwrap_or(FIRST_LOG_ID);
        let was_throttled = AtomicBool::new(false);
        let uploads = stream::iter(self.plan_round(&pending, &topic_ids, *target_bytes))
            .take_while(|_| future::ready(!was_throttled.load(Relaxed)))
            .map(|chunks| self.upload_on_any_replica(epoch, chunks))
            .buffer_unordered(CONCURRENT_UPLOADS)
            .inspect(|result| _ = was_throttled.fetch_or(is_throttled(result), Relaxed));
        let results: Vec<_> = uploads.collect().await;
        let has_progress = results.iter().any(Result::is_ok);
        if has_progress {
            *target_bytes = self.tiering.get_max_object_bytes().min(*target_bytes * 4);
            *throttling_delay = PASS_INTERVAL;
        } else if was_throttled.into_inner() {
            *throttling_delay = MAX_THROTTLING_DELAY.min(*throttling_delay * 2);
        } else if !results.is_empty() {
            *target_bytes = (*target_bytes / 2).max(TARGET_OBJECT_BYTES / 64);
        }
        results.into_iter().collect::<Result<()>>()?;
        Ok(pending.next_log_id.map_or(first_log_id != FIRST_LOG_ID, |_| has_progress))
    }

    async fn wait_until_owner(&self, min_duration: Duration) {
        sleep(min_duration).await;
        while self.tiering.check_ownership().is_err() {
            sleep(PASS_INTERVAL).await;
        }
    }

    async fn repeat_uploads(&self) {
        let mut state = UploadState {
            next_log_id: FIRST_LOG_ID,
            target_bytes: self.tiering.get_max_object_bytes(),
            throttling_delay: PASS_INTERVAL,
        };
        let mut delay = Duration::ZERO;
        loop {
            self.wait_until_owner(delay).await;
            let result = self.upload_round(&mut state).await;
            delay = match result {
                Ok(true) => Duration::ZERO,
                _ if is_throttled(&result) => {
                    let percent = 50 + self.tiering.cluster.environment.generate_random_u64() % 100;
                    state.throttling_delay * percent as u32 / 100
                }
                _ => PASS_INTERVAL,
            };
            if let Err(error) = result {
                self.tiering.record_error(self.shard_id, "upload chunks", error);
            }
        }
    }

    /// A sweep reads every manifest, so one that keeps failing is repeated less and less often.
    async fn repeat_sweeps(&self) {
        let mut delay = PASS_INTERVAL;
        loop {
            self.wait_until_owner(delay).await;
            if !self.is_sweep_due.swap(false, Relaxed) {
                continue;
            }
            let Err(error) = sweep_objects(&self.service, &self.tiering, self.shard_id).await
            else {
                delay = PASS_INTERVAL;
                self.tiering.failing_sweeps.lock().remove(&self.shard_id);
                continue;
            };
            if delay > PASS_INTERVAL && self.tiering.failing_sweeps.lock().insert(self.shard_id) {
                tracing::warn!(self.shard_id, error.message, "cannot sweep objects");
            }
            self.tiering.record_error(self.shard_id, "sweep objects", error);
            self.is_sweep_due.store(true, Relaxed);
            let interval_ms = get_sweep_interval_ms(&self.tiering.cluster.config, 0);
            delay = (delay * 2).min(MAX_SWEEP_RETRY_DELAY).min(Duration::from_millis(interval_ms));
        }
    }

    async fn repeat_deletion_and_folding(&self) {
        let (tiering, shard_id, mut folding_time) = (&self.tiering, self.shard_id, Instant::now());
        let (mut lost_ids, mut cleared_epoch) = (Arc::default(), 0);
        loop {
            self.wait_until_owner(DELETION_INTERVAL).await;
            if let Err(error) = delete_unused_objects(tiering, shard_id).await {
                tiering.record_error(shard_id, "delete objects", error);
            }
            if shard_id == 0
                && let Err(error) = delete_unknown_shards(tiering, &mut cleared_epoch).await
            {
                tiering.record_error(shard_id, "delete the objects of unknown shards", error);
            }
            if folding_time.elapsed() >= FOLDING_INTERVAL {
                folding_time = Instant::now();
                if let Err(error) = fold_old_chunks(tiering, shard_id, &mut lost_ids).await {
                    tiering.record_error(shard_id, "write a manifest", error);
                }
            }
        }
    }
}

pub(crate) async fn lead_shards(service: Arc<ShardService>, tiering: Arc<Tiering>) {
    let mut tasks = BTreeMap::new();
    loop {
        sleep(PASS_INTERVAL).await;
        let shard_ids = service.list_led_shards();
        tasks.retain(|shard_id, _| shard_ids.contains(shard_id));
        tiering.missing_counts.lock().retain(|shard_id, _| shard_ids.contains(shard_id));
        tiering.failing_sweeps.lock().retain(|shard_id| shard_ids.contains(shard_id));
        for shard_id in shard_ids {
            tasks.entry(shard_id).or_insert_with(|| {
                let (service, is_sweep_due) = (service.clone(), true.into());
                let leader =
                    ShardLeader { service, tiering: tiering.clone(), shard_id, is_sweep_due };
                tiering.cluster.environment.spawn_with_handle(Pool::Background, async move {
                    let deletion = leader.repeat_deletion_and_folding();
                    futures::join!(leader.repeat_uploads(), leader.repeat_sweeps(), deletion);
                })
            });
        }
    }
}
