//! Confirms that a follower's state is current, so that it can serve a fetch. The fetches that wait at
//! the same time share one request to the leader.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use forklog_cluster::TrafficClass;
use forklog_cluster::protocol::{GetReadIndex, ResponseTo};
use forklog_core::{Feature, ShardId};
use forklog_logs::FollowerToken;
use forklog_replication::{Priority, ReplicaError};
use tokio::time::timeout;

use crate::service::ShardService;

/// After it, the client is better served by the leader.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Default)]
struct Rounds {
    started_count: AtomicU64,
    /// The number and the result of the last finished round. A running round holds the lock.
    last_result: tokio::sync::Mutex<(u64, Option<Arc<FollowerToken>>)>,
}

/// Only production's threads take its locks.
#[derive(Default)]
pub(crate) struct FollowerConfirmations(parking_lot::Mutex<BTreeMap<ShardId, Arc<Rounds>>>);

pub(crate) async fn get_read_index(
    service: &ShardService,
    GetReadIndex { shard_id }: GetReadIndex,
) -> ResponseTo<GetReadIndex> {
    let host = service.router.host_for(shard_id);
    let read_position = host.call(Priority::High, move |replicas| {
        let now = replicas.get_time_since_boot();
        let replica = replicas.get_mut(shard_id).ok()?;
        replica.extend_commit_broadcast();
        let has_lease = replica.get_lease()?.is_valid(now);
        Some((replica.get_leader_term()?, replica.get_applied_index(), has_lease))
    });
    let (term, index, has_lease) = read_position.await.ok_or(ReplicaError::NotLeader)?;
    if has_lease || host.read_confirmed(Priority::High, shard_id, |_, term| term).await? == term {
        return Ok((term, index));
    }
    Err(ReplicaError::NotLeader.into())
}

async fn run_round(service: &ShardService, shard_id: ShardId) -> Option<Arc<FollowerToken>> {
    let host = service.router.host_for(shard_id);
    let leader = host.get_status().get(&shard_id).filter(|status| !status.is_recovering)?.leader?;
    let response =
        service.cluster.call(leader, TrafficClass::Production, GetReadIndex { shard_id });
    let (term, index) = response.await.ok()?;
    loop {
        let attempt = host.call(Priority::High, move |replicas| {
            let replica = replicas.get_mut(shard_id).ok()?;
            if replica.get_applied_index() < index {
                return Some(Err(replica.wait_for_applied_index(index)));
            }
            let token = &replica.get_machine().follower_token;
            replica.has_applied_entry(term, index).then(|| Ok(token.clone()))
        });
        match attempt.await? {
            Ok(token) => return Some(token),
            Err(applied) => applied.await.ok()?,
        }
    }
}

/// See `LogReader::confirm_follower`.
pub(crate) async fn confirm_follower(
    service: &ShardService,
    shard_id: ShardId,
) -> Option<Arc<FollowerToken>> {
    if !service.cluster.supports(Feature::FollowerReads) {
        return None;
    }
    let rounds = service.follower_confirmations.0.lock().entry(shard_id).or_default().clone();
    let earlier_count = rounds.started_count.load(SeqCst);
    let confirmation = async {
        let mut last_result = rounds.last_result.lock().await;
        if last_result.0 <= earlier_count {
            let number = rounds.started_count.fetch_add(1, SeqCst) + 1;
            *last_result = (number, run_round(service, shard_id).await);
        }
        last_result.1.clone()
    };
    timeout(CONFIRMATION_TIMEOUT, confirmation).await.ok()?
}
