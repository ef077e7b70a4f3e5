//! The task that syncs the shard caches. One call to a storage node covers all shards that it leads, and
//! all reads that wait for them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use forklog_cluster::protocol::{AwaitChange, ConfirmLeadership, SyncShardCaches};
use forklog_cluster::{Cluster, TrafficClass};
use forklog_core::NodeId;
use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::chunks::ChunkStore;
use crate::shard_cache::{Round, ShardCacheSize};
use crate::shard_caches::{ShardCaches, SharedShardCache};

/// These are the intervals between the starts of two syncs with one node.
const DEMAND_INTERVAL: Duration = Duration::from_millis(2);
const CHANGE_INTERVAL: Duration = Duration::from_millis(5);
const IDLE_INTERVAL: Duration = Duration::from_millis(250);
const RETRY_DELAY: Duration = Duration::from_millis(20);
const CALL_TIMEOUT: Duration = Duration::from_secs(3);
/// Bounds the time that one sync takes on the replication thread of the leader.
const MAX_SUBSCRIPTION_CHANGE_COUNT: usize = 512;

#[derive(Default)]
struct Link {
    is_syncing: bool,
    is_awaiting_change: bool,
    has_change: bool,
    sync_time: Option<Instant>,
}

enum Completion {
    Sync,
    QuorumRound,
    Wait { has_change: bool },
}

#[derive(Clone, Copy)]
pub(crate) struct Synchronizer<'a> {
    pub cluster: &'a Cluster,
    pub shard_caches: &'a ShardCaches,
    pub chunks: &'a ChunkStore,
    pub max_size: ShardCacheSize,
}

type Call<'a> = BoxFuture<'a, (NodeId, Completion)>;

impl<'a> Synchronizer<'a> {
    fn start_sync(
        self,
        leader: NodeId,
        round: Round,
        mut led: Vec<Arc<SharedShardCache>>,
    ) -> Call<'a> {
        // The first shards get the most of a sync's budgets.
        let rotation = self.cluster.environment.generate_random_u64() as usize % led.len();
        led.rotate_left(rotation);
        let mut remaining_count = MAX_SUBSCRIPTION_CHANGE_COUNT;
        let shards = led
            .iter()
            .map(|shard_cache| shard_cache.state.lock().start_sync(round, &mut remaining_count));
        let request = SyncShardCaches { sync_id: round.ticket.0, shards: shards.collect() };
        Box::pin(async move {
            let result =
                timeout(CALL_TIMEOUT, self.cluster.call(leader, TrafficClass::Fork, request)).await;
            let mut deltas = result.ok().and_then(Result::ok).unwrap_or_default().into_iter();
            let has_failed = deltas.as_slice().iter().all(Option::is_none);
            let size = self.shard_caches.measure_shard_caches();
            let surplus = ShardCacheSize {
                batch_bytes: size.batch_bytes.saturating_sub(self.max_size.batch_bytes),
                metadata_bytes: size.metadata_bytes.saturating_sub(self.max_size.metadata_bytes),
            };
            for shard_cache in led {
                shard_cache.state.lock().finish_sync(
                    round,
                    deltas.next().flatten(),
                    self.chunks,
                    surplus,
                );
                shard_cache.updated.notify_waiters();
            }
            if has_failed {
                sleep(RETRY_DELAY).await;
            }
            (leader, Completion::Sync)
        })
    }

    fn start_quorum_round(
        self,
        leader: NodeId,
        round: Round,
        mut led: Vec<Arc<SharedShardCache>>,
    ) -> Option<Call<'a>> {
        led.retain(|shard_cache| shard_cache.state.lock().start_quorum_round(round));
        led.first()?;
        let shard_ids = led.iter().map(|shard_cache| shard_cache.state.lock().shard_id).collect();
        Some(Box::pin(async move {
            let call =
                self.cluster.call(leader, TrafficClass::Fork, ConfirmLeadership { shard_ids });
            let result = timeout(CALL_TIMEOUT, call).await;
            let mut history_ids = result.ok().and_then(Result::ok).into_iter().flatten();
            for shard_cache in led {
                shard_cache.state.lock().finish_quorum_round(round, history_ids.next().flatten());
                shard_cache.updated.notify_waiters();
            }
            (leader, Completion::QuorumRound)
        }))
    }

    fn await_change(self, leader: NodeId) -> Call<'a> {
        Box::pin(async move {
            let result = self.cluster.call(leader, TrafficClass::Fork, AwaitChange).await;
            if result.is_err() {
                sleep(IDLE_INTERVAL).await;
            }
            (leader, Completion::Wait { has_change: result.unwrap_or(false) })
        })
    }

    /// Returns the shard caches that are in use, by their leader.
    fn group_shard_caches(self) -> BTreeMap<Option<NodeId>, Vec<Arc<SharedShardCache>>> {
        let (view, mut groups) = (self.cluster.gossip.get_view(), BTreeMap::<_, Vec<_>>::new());
        for shared in self.shard_caches.list_shard_caches() {
            let shard_cache = &mut *shared.state.lock();
            let leader = view.get_shard(shard_cache.shard_id).leader;
            if std::mem::replace(&mut shard_cache.leader, leader)
                .is_some_and(|old| Some(old) != leader)
            {
                shard_cache.end_subscription();
                shared.updated.notify_waiters();
            }
            if !shard_cache.is_idle() {
                groups.entry(leader).or_default().push(shared.clone());
            }
        }
        groups
    }

    pub async fn sync_shard_caches(self) {
        let (mut links, mut calls) = (BTreeMap::<NodeId, Link>::new(), FuturesUnordered::new());
        loop {
            let now = Instant::now();
            let mut wake_time = now + IDLE_INTERVAL;
            for (leader, led) in self.group_shard_caches() {
                let link = leader.map(|leader| (leader, links.entry(leader).or_default()));
                let Some((leader, link)) = link.filter(|(_, link)| !link.is_syncing) else {
                    // Another node may become the leader meanwhile.
                    wake_time = wake_time.min(now + RETRY_DELAY);
                    continue;
                };
                let interval = match link.has_change {
                    _ if led.iter().any(|shard_cache| shard_cache.state.lock().has_demand()) => {
                        DEMAND_INTERVAL
                    }
                    true => CHANGE_INTERVAL,
                    false => IDLE_INTERVAL,
                };
                let due_time = link.sync_time.map_or(now, |time| time + interval);
                if due_time <= now {
                    let round = self.shard_caches.start_round();
                    calls.extend(self.start_quorum_round(leader, round, led.clone()));
                    calls.push(self.start_sync(leader, round, led));
                    (link.is_syncing, link.has_change, link.sync_time) = (true, false, Some(now));
                    continue;
                }
                wake_time = wake_time.min(due_time);
                if !link.has_change && !std::mem::replace(&mut link.is_awaiting_change, true) {
                    calls.push(self.await_change(leader));
                }
            }
            tokio::select! {
                biased;
                Some((leader, completion)) = calls.next() => {
                    let link = links.entry(leader).or_default();
                    match completion {
                        Completion::Sync => link.is_syncing = false,
                        Completion::QuorumRound => {}
                        Completion::Wait { has_change } => {
                            (link.is_awaiting_change, link.has_change) = (false, has_change);
                        }
                    }
                }
                () = self.shard_caches.demand_added.notified() => {}
                () = sleep_until(wake_time) => {}
            }
        }
    }
}
