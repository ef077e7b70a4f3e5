//! A move deletes a replica's local copies, and the new replica gets none. So the controller first has
//! the replica find their objects, and replace those that are lost.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use forklog_cluster::Result;
use forklog_core::shard::{Chunk, Shard};
use forklog_core::{LogId, ShardId};
use forklog_storage::SegmentError;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use super::object_lengths::CONCURRENT_CHECKS;
use super::replacement::{ObjectKey, group_copies_by_object, plan_replacement, replace_object};
use super::state::Tiering;
use crate::service::ShardService;

/// A result is valid for this long, and so is a request that the controller does not repeat.
const CHECK_LIFETIME: Duration = Duration::from_secs(10);
/// A move that has waited for this long is a problem.
const MAX_WAIT: Duration = Duration::from_secs(20);
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// Bounds one call on the replication thread.
const COPIES_PER_PAGE: usize = 512;

#[derive(Default)]
pub(super) struct MoveChecks {
    /// By shard: when its check was first and last requested.
    request_times: Mutex<BTreeMap<ShardId, (Instant, Instant)>>,
    success_times: Mutex<BTreeMap<ShardId, Instant>>,
    requested: Notify,
}

impl MoveChecks {
    /// Returns each shard with the time for which its move has waited.
    fn list_waiting_shards(&self) -> Vec<(ShardId, Duration)> {
        let mut times = self.request_times.lock();
        times.retain(|_, (_, last_time)| last_time.elapsed() < CHECK_LIFETIME);
        times.iter().map(|(shard_id, (first_time, _))| (*shard_id, first_time.elapsed())).collect()
    }

    pub fn count_blocked_shards(&self) -> usize {
        self.list_waiting_shards().iter().filter(|(_, duration)| *duration > MAX_WAIT).count()
    }
}

/// Answers `CheckLocalCopies`.
pub(crate) async fn request_move_check(service: &ShardService, shard_id: ShardId) -> Result<bool> {
    let Some(tiering) = &service.tiering else { return Ok(true) };
    let checks = &tiering.move_checks;
    let has_copies = |shard: &Shard| shard.get_local_copy_bytes() > 0;
    let success_time = checks.success_times.lock().get(&shard_id).copied();
    if success_time.is_some_and(|time| time.elapsed() < CHECK_LIFETIME)
        || !tiering.query_shard(shard_id, has_copies).await.unwrap_or(false)
    {
        return Ok(true);
    }
    let now = Instant::now();
    checks.request_times.lock().entry(shard_id).or_insert((now, now)).1 = now;
    checks.requested.notify_one();
    Ok(false)
}

/// A node for which the store fails must be able to leave, and so must one of a suspended cluster,
/// where no node passes the check of ownership.
async fn read_length_on_any_node(
    tiering: &Tiering,
    (shard_id, object_id): ObjectKey,
) -> Result<u64> {
    if let Ok(lengths) = tiering.read_object_lengths(shard_id, vec![object_id]).await {
        return Ok(lengths[0]);
    }
    if let Ok(lengths) = tiering.read_peer_lengths(shard_id, &[object_id], |_| true).await {
        return Ok(lengths[0]);
    }
    Ok(tiering.objects.client.read_length(shard_id, object_id).await.map_err(SegmentError::Io)?)
}

/// Returns whether the object holds `chunks`. Otherwise it replaces the object.
async fn check_object(
    service: &ShardService,
    (shard_id, object_id): ObjectKey,
    chunks: Vec<(LogId, Chunk)>,
) -> Result<bool> {
    let tiering = service.get_tiering()?;
    let length = read_length_on_any_node(tiering, (shard_id, object_id)).await?;
    let plan = move |shard: &Shard| plan_replacement((shard_id, shard), chunks, length);
    let Some(upload) = tiering.query_shard(shard_id, plan).await? else { return Ok(true) };
    replace_object(service, (object_id, length), upload).await.map(|()| false)
}

/// Returns whether it has found the object of every copy.
async fn check_shard(service: &ShardService, shard_id: ShardId) -> Result<bool> {
    let (mut previous, mut is_stored) = (None, true);
    loop {
        let list_page = move |shard: &Shard| {
            let copies = shard.iter_local_copies_after(previous).take(COPIES_PER_PAGE);
            Vec::from_iter(copies.map(|(log_id, chunk)| (shard_id, log_id, chunk)))
        };
        let copies = service.get_tiering()?.query_shard(shard_id, list_page).await?;
        let Some(&(_, _, last_chunk)) = copies.last() else { return Ok(is_stored) };
        previous = Some(last_chunk);
        let checks = stream::iter(group_copies_by_object(copies))
            .map(|(key, chunks)| check_object(service, key, chunks));
        let results: Vec<_> = checks.buffer_unordered(CONCURRENT_CHECKS).try_collect().await?;
        is_stored &= !results.contains(&false);
    }
}

pub(crate) async fn run_move_checks(service: Arc<ShardService>, tiering: Arc<Tiering>) {
    let checks = &tiering.move_checks;
    loop {
        checks.requested.notified().await;
        let mut has_failed = false;
        for (shard_id, _) in checks.list_waiting_shards() {
            match check_shard(&service, shard_id).await {
                Ok(true) => {
                    checks.success_times.lock().insert(shard_id, Instant::now());
                    checks.request_times.lock().remove(&shard_id);
                }
                Ok(false) => has_failed = true,
                Err(error) => {
                    has_failed = true;
                    tiering.record_error(shard_id, "check the objects of a replica to move", error);
                }
            }
        }
        if has_failed {
            sleep(RETRY_DELAY).await;
        }
    }
}
