//! Implements the interfaces through which the upper layers reach a storage node's own services.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use forklog_admission::{CacheUsage, ElasticCaches};
use forklog_api::{ClusterFormation, RecoveredGroup, RecoveryRequest};
use forklog_broker::{GroupRead, GroupStorage, LocalReplicas};
use forklog_cluster::{Result, TrafficClass, get_transaction_error_code};
use forklog_core::shard::{ShardCommand, ShardOutput};
use forklog_core::{NodeId, ShardId, TopicId, encode};
use forklog_groups::BackendError;
use forklog_membership::{confirm_disks, explain_missing_map, initialize_cluster, recover_groups};
use forklog_operations::ClusterControl;
use forklog_replication::ReplicaError;
use forklog_shards::{ShardMachine, ShardService, measure_logs};
use futures::future::BoxFuture;
use tokio::time::{Instant, sleep};

use crate::services::StorageServices;

impl ElasticCaches for StorageServices {
    fn get_usage(&self) -> CacheUsage {
        let router = &self.shards.router;
        let [_, replay_bytes] = self.shards.segments.get_cache_bytes();
        CacheUsage {
            write_bytes: router.sum_statistic(|host| &host.memory_bytes),
            unflushed_bytes: router.sum_statistic(|host| &host.unflushed_bytes),
            replay_bytes,
        }
    }

    fn set_limits(&self, withheld_write_bytes: u64, replay_capacity: u64) {
        self.shards.router.set_withheld_bytes(withheld_write_bytes);
        self.shards.segments.set_fork_cache_capacity(replay_capacity);
    }
}

#[async_trait]
impl ClusterControl for StorageServices {
    fn explain_missing_map(&self) -> &'static str {
        explain_missing_map(&self.membership)
    }

    async fn initialize_cluster(&self) -> Result<ClusterFormation> {
        initialize_cluster(&self.cluster).await
    }

    async fn confirm_disks(&self) -> Result<Vec<NodeId>> {
        confirm_disks(&self.cluster).await
    }

    async fn recover_groups(&self, request: &RecoveryRequest) -> Result<Vec<RecoveredGroup>> {
        recover_groups(&self.membership, request).await
    }
}

#[async_trait]
impl LocalReplicas for StorageServices {
    fn has_replica(&self, shard_id: ShardId) -> bool {
        self.shards.router.host_for(shard_id).get_status().contains_key(&shard_id)
    }

    fn list_led_shards(&self) -> Vec<ShardId> {
        self.shards.list_led_shards()
    }

    async fn measure_logs(&self, owner_ids: Arc<[TopicId]>) -> BTreeMap<(TopicId, u32), u64> {
        measure_logs(&self.shards, owner_ids).await
    }
}

/// A coordinator's term is the Raft term, with the number of splits in which the shard has taken part
/// above these bits. So it loads its groups again after a split, as after an election.
const RAFT_TERM_BITS: u32 = 40;
/// It is below the shortest session timeout, since a heartbeat can wait behind the request.
const MAX_RELEASE_DELAY: Duration = Duration::from_secs(5);
const RELEASE_POLL_INTERVAL: Duration = Duration::from_millis(20);

fn create_coordinator_term(raft_term: u64, is_child: bool, split_count: usize) -> u64 {
    (u64::from(is_child) + split_count as u64) << RAFT_TERM_BITS | raft_term
}

/// Runs `read` if the coordinator's `term` is current. If it precedes a freeze, `on_freeze` gets it.
fn read_groups(
    shards: &ShardService,
    (class, shard_id, term): (TrafficClass, ShardId, u64),
    read: GroupRead,
    on_freeze: impl FnOnce(GroupRead) + Send + 'static,
) {
    shards.router.host_for(shard_id).run(class.get_priority(), move |replicas| {
        if let Ok(replica) = replicas.get_mut(shard_id) {
            replica.read_confirmed(move |ShardMachine { shard, .. }, raft_term| {
                let (is_child, split_count) =
                    (shard.get_origin().is_some(), shard.get_splits().len());
                if create_coordinator_term(raft_term, is_child, split_count) == term {
                    read(shard);
                } else if shard.is_frozen() {
                    on_freeze(read);
                }
            });
        }
    });
}

/// Delays a refusal until a split has its new coordinator. librdkafka repeats a commit only twice.
async fn wait_for_release(shards: &ShardService, class: TrafficClass, shard_id: ShardId) {
    let deadline = Instant::now() + MAX_RELEASE_DELAY;
    let is_frozen = |machine: &mut ShardMachine| machine.shard.is_frozen();
    while Instant::now() < deadline
        && shards.access_shard(class.get_priority(), shard_id, is_frozen).await.unwrap_or(false)
    {
        sleep(RELEASE_POLL_INTERVAL).await;
    }
}

impl GroupStorage for StorageServices {
    fn get_leader_term(&self, shard_id: ShardId) -> Option<u64> {
        let statuses = self.shards.router.host_for(shard_id).get_status();
        let term = statuses.get(&shard_id).filter(|status| status.is_established_leader)?.term;
        let map = self.cluster.map.load();
        let table = &map.shard_table;
        (!map.is_unannounced_child(shard_id)).then(|| {
            create_coordinator_term(
                term,
                table.find_origin(shard_id).is_some(),
                table.count_splits(shard_id),
            )
        })
    }

    fn get_term_start(&self, shard_id: ShardId, term: u64) -> Option<Instant> {
        let statuses = self.shards.router.host_for(shard_id).get_status();
        let raft_term = term % (1 << RAFT_TERM_BITS);
        let status = statuses.get(&shard_id).filter(|status| status.term == raft_term)?;
        Some(status.election_instant?).max(self.cluster.get_last_split_time())
    }

    fn read_confirmed(&self, class: TrafficClass, shard_id: ShardId, term: u64, read: GroupRead) {
        let (shards, cluster) = (self.shards.clone(), self.cluster.clone());
        let defer_read = move |read| {
            cluster.environment.spawn(class.get_worker_pool(), async move {
                wait_for_release(&shards, class, shard_id).await;
                read_groups(&shards, (class, shard_id, term), read, drop);
            });
        };
        read_groups(&self.shards, (class, shard_id, term), read, defer_read);
    }

    fn read_local(&self, class: TrafficClass, shard_id: ShardId, read: GroupRead) {
        self.shards.router.host_for(shard_id).run(class.get_priority(), move |replicas| {
            if let Ok(replica) = replicas.get_mut(shard_id) {
                read(&replica.get_machine().shard);
            }
        });
    }

    fn is_backlogged(&self, shard_id: ShardId, is_small: bool) -> BoxFuture<'static, bool> {
        Box::pin(self.shards.is_backlogged_for_forks(shard_id, is_small))
    }

    fn commit_command(
        &self,
        class: TrafficClass,
        shard_id: ShardId,
        term: u64,
        command: &ShardCommand,
    ) -> BoxFuture<'static, Result<(), BackendError>> {
        let result = self.shards.router.host_for(shard_id).propose(
            class.get_priority(),
            shard_id,
            Some(term % (1 << RAFT_TERM_BITS)),
            encode(command),
        );
        let shards = self.shards.clone();
        Box::pin(async move {
            match result.await {
                Ok(ShardOutput::Moved) => {
                    wait_for_release(&shards, class, shard_id).await;
                    Err(BackendError::NotCoordinator)
                }
                Err(ReplicaError::NotLeader) => Err(BackendError::NotCoordinator),
                Err(ReplicaError::OutcomeUnknown | ReplicaError::Backlogged) => {
                    Err(BackendError::Unavailable)
                }
                Ok(ShardOutput::TransactionRefused(error)) => {
                    Err(BackendError::Refused(get_transaction_error_code(error)))
                }
                Ok(_) => {
                    shards.wait_for_owner_read().await;
                    Ok(())
                }
            }
        })
    }
}
