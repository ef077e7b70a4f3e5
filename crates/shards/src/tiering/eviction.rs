//! Frees this replica's copies of uploaded chunks, each only after it has found the object. It
//! uploads a chunk again whose object is missing.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use forklog_cluster::Result;
use forklog_core::shard::{Chunk, ObjectId};
use forklog_core::{LogId, ShardId};
use forklog_replication::Priority;
use forklog_storage::SegmentError;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::object_lengths::{CONCURRENT_CHECKS, is_chunk_stored};
use super::replacement::{
    LocalCopy, ObjectKey, group_copies_by_object, plan_replacement, replace_object,
};
use super::state::{Tiering, is_under_disk_pressure};
use crate::machine::ShardMachine;
use crate::reclamation::has_shard_state;
use crate::service::ShardService;

const PASS_INTERVAL: Duration = Duration::from_secs(1);
/// Bounds one call on the replication thread.
const COPIES_PER_SHARD: usize = 512;
/// Under pressure, copies are evicted down to this share of the disk.
const RELIEVED_DISK_PERCENT: u64 = 65;
/// The evicted copies are freed within this time.
const RECLAMATION_DELAY: Duration = Duration::from_millis(1500);
/// An object's chunks expire within about this time of each other, and then share one request.
const LENGTH_LIFETIME: Duration = Duration::from_secs(60);

struct Evictor {
    service: Arc<ShardService>,
    tiering: Arc<Tiering>,
    /// The length that the store has reported for each object, and when.
    lengths: Mutex<BTreeMap<(ShardId, ObjectId), (u64, Instant)>>,
}

impl Evictor {
    async fn list_copies(
        &self,
        list: impl FnOnce(&mut ShardMachine) -> Vec<(LogId, Chunk)> + Clone + Send + 'static,
    ) -> Vec<LocalCopy> {
        let shards = self.service.access_local_shards(list).await.into_iter();
        let map = self.service.cluster.map.load();
        // Otherwise an inherited object is looked up in the child's directory, and seems missing.
        let shards = shards.filter(|(shard_id, _)| has_shard_state(&map, *shard_id));
        let add_shard_id = |(shard_id, copies): (ShardId, Vec<_>)| {
            copies.into_iter().map(move |(log_id, chunk)| (shard_id, log_id, chunk))
        };
        shards.flat_map(add_shard_id).collect()
    }

    /// Only what a topic retains stays on the disk, so neither pins nor tails do.
    async fn list_expired_copies(&self) -> Vec<LocalCopy> {
        let Some(now_ms) = self.tiering.cluster.gossip.get_view().clock.get_expiry_time_ms() else {
            return Vec::new();
        };
        let (cluster, map) = (self.tiering.cluster.clone(), self.tiering.cluster.map.load_full());
        let get_cutoff_ms = move |owner_id| {
            map.get_topic_by_id(owner_id).map_or(i64::MAX, |topic| {
                now_ms.saturating_sub(
                    topic.config.get_local_retention_ms(&cluster.config).unwrap_or(i64::MAX),
                )
            })
        };
        self.list_copies(move |machine| {
            let mut topic_ids = machine.shard.map_bases_to_topics();
            for (_, state) in machine.shard.iter_compactions() {
                state.retired.iter().for_each(|base| _ = topic_ids.remove(&base.id));
            }
            let get_cutoff_ms = |id| get_cutoff_ms(topic_ids.get(&id).copied().unwrap_or(id));
            machine.shard.list_expired_copies(get_cutoff_ms, COPIES_PER_SHARD)
        })
        .await
    }

    async fn list_oldest_copies(&self, mut byte_count: u64) -> Vec<LocalCopy> {
        let list_oldest = |machine: &mut ShardMachine| {
            machine.shard.iter_local_copies().take(COPIES_PER_SHARD).collect()
        };
        let mut copies = self.list_copies(list_oldest).await;
        copies.sort_by_key(|(_, _, chunk)| chunk.max_append_time_ms);
        copies.retain(|(_, _, chunk)| {
            let remaining_bytes = byte_count.saturating_sub(chunk.byte_count.into());
            std::mem::replace(&mut byte_count, remaining_bytes) > 0
        });
        copies
    }

    async fn read_length(&self, key: (ShardId, ObjectId)) -> Result<u64> {
        if let Some(&(length, _)) = self.lengths.lock().get(&key) {
            return Ok(length);
        }
        let length = self.tiering.objects.client.read_length(key.0, key.1).await;
        let length = length.map_err(SegmentError::Io)?;
        self.lengths.lock().insert(key, (length, Instant::now()));
        Ok(length)
    }

    /// `chunks` are in the object of `key`.
    async fn evict_copies(
        &self,
        key @ (shard_id, object_id): ObjectKey,
        chunks: Vec<(LogId, Chunk)>,
    ) -> Result<()> {
        let length = self.read_length(key).await?;
        let evict_stored = move |ShardMachine { shard, .. }: &mut ShardMachine| {
            for (log_id, chunk) in &chunks {
                if is_chunk_stored(chunk, length)
                    || shard.find_chunk(*log_id, chunk.base_offset).is_none()
                {
                    shard.evict_local_copy(chunk);
                }
            }
            plan_replacement((shard_id, shard), chunks, length)
        };
        let lost = self.service.access_shard(Priority::Low, shard_id, evict_stored).await?;
        let Some(upload) = lost else { return Ok(()) };
        // The next pass asks again, since the store's answer may have been wrong.
        self.lengths.lock().remove(&key);
        replace_object(&self.service, (object_id, length), upload).await
    }

    async fn evict_all(&self, copies: Vec<LocalCopy>) {
        self.lengths.lock().retain(|_, (_, time)| time.elapsed() < LENGTH_LIFETIME);
        let evict_object = |(key, chunks): (ObjectKey, _)| async move {
            if let Err(error) = self.evict_copies(key, chunks).await {
                self.tiering.record_error(key.0, "evict a local copy", error);
            }
        };
        let objects = group_copies_by_object(copies);
        stream::iter(objects).for_each_concurrent(CONCURRENT_CHECKS, evict_object).await;
    }
}

pub(crate) async fn evict_local_copies(service: Arc<ShardService>, tiering: Arc<Tiering>) {
    let evictor = Evictor { service, tiering, lengths: Mutex::default() };
    // An earlier scan of the disk still counts the copies that were last evicted under pressure.
    let mut min_scan_time = Instant::now();
    loop {
        // The disk report follows a scan within this interval.
        let scan_time = *evictor.tiering.scan_time.lock();
        sleep(PASS_INTERVAL).await;
        if evictor.tiering.check_ownership().is_err() {
            continue;
        }
        let mut copies = evictor.list_expired_copies().await;
        let disk = evictor.service.disk_report.load_full();
        let is_pressed = is_under_disk_pressure(&disk) && scan_time >= min_scan_time;
        if is_pressed {
            let target_bytes = disk.limit_bytes / 100 * RELIEVED_DISK_PERCENT;
            let byte_count =
                disk.used_bytes.saturating_sub(target_bytes).max(disk.limit_bytes / 10);
            copies.extend(evictor.list_oldest_copies(byte_count).await);
        }
        evictor.evict_all(copies).await;
        if is_pressed {
            min_scan_time = Instant::now() + RECLAMATION_DELAY;
        }
    }
}
