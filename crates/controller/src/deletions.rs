//! Frees the name of a deleted topic, also of one in a branch, once every shard refuses its appends and
//! has reported its end offset.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use forklog_cluster::protocol::{CloseFork, CloseTopic, GetTopicEnd};
use forklog_cluster::{Result, TrafficClass};
use forklog_core::catalog::{Catalog, CatalogCommand, ClosingFork, ClusterMap};
use forklog_core::{Feature, Placement, ShardId, ShardTable, TopicId};
use futures::StreamExt;
use futures::future::{join_all, try_join_all};
use tokio::time::sleep;

use crate::replica::CatalogReplica;

const CLOSURE_INTERVAL: Duration = Duration::from_millis(100);
const MAX_CONCURRENT_CLOSURES: usize = 32;

#[derive(Default)]
pub(crate) struct TopicDeletions {
    table: ShardTable,
    /// For each deleted topic, the shards of `table` that have not closed it yet.
    open_shard_ids: BTreeMap<TopicId, BTreeSet<ShardId>>,
}

impl TopicDeletions {
    pub async fn finish_deletions(&mut self, replica: &CatalogReplica, map: &ClusterMap) {
        let table = &map.shard_table;
        if self.table != *table {
            *self = Self { table: table.clone(), open_shard_ids: BTreeMap::new() };
        }
        let deletions = map.deleted_topics.iter().map(|topic| {
            let placement = topic.placement;
            // A group coordinator with an old map would use this ID for the name's next topic.
            let list_shards = || {
                let shard_ids = map.shard_table.list_shard_ids(&placement).into_iter();
                shard_ids.chain(map.list_coordinator_shards()).collect()
            };
            let shard_ids =
                self.open_shard_ids.remove(&placement.root_id).unwrap_or_else(list_shards);
            async move {
                let open_shard_ids =
                    close_topic(replica, table, (placement.root_id, &topic.name), shard_ids).await;
                if open_shard_ids.is_empty() {
                    let _ = finish_topic_deletion(replica, table, placement).await;
                }
                (placement.root_id, open_shard_ids)
            }
        });
        self.open_shard_ids = join_all(deletions).await.into_iter().collect();
    }
}

/// Returns those of `shard_ids` that have not closed the topic.
async fn close_topic(
    replica: &CatalogReplica,
    table: &ShardTable,
    (topic_id, name): (TopicId, &str),
    shard_ids: BTreeSet<ShardId>,
) -> BTreeSet<ShardId> {
    let close_in_shard = |shard_id| async move {
        let name = replica.cluster.supports(Feature::RecreatedTopicOffsets).then(|| name.into());
        let request =
            CloseTopic { shard_id, topic_id, split_count: table.count_splits(shard_id), name };
        let call = replica.cluster.call_shard_leader(TrafficClass::Production, shard_id, request);
        call.await.is_err().then_some(shard_id)
    };
    join_all(shard_ids.into_iter().map(close_in_shard)).await.into_iter().flatten().collect()
}

async fn query_highest_end<F: Future<Output = Result<i64>>>(
    table: &ShardTable,
    placement: Placement,
    query_shard: impl Fn(ShardId) -> F,
) -> Result<i64> {
    let shard_ids = table.list_shard_ids(&placement);
    Ok(try_join_all(shard_ids.into_iter().map(query_shard)).await?.into_iter().fold(0, i64::max))
}

async fn finish_topic_deletion(
    replica: &CatalogReplica,
    table: &ShardTable,
    placement: Placement,
) -> Result<()> {
    let (cluster, topic_id) = (&replica.cluster, placement.root_id);
    let query_shard = |shard_id| {
        cluster.call_shard_leader(
            TrafficClass::Production,
            shard_id,
            GetTopicEnd { shard_id, topic_id, split_count: table.count_splits(shard_id) },
        )
    };
    let end_offset = match cluster.supports(Feature::RetiredNames) {
        true => Some(query_highest_end(table, placement, query_shard).await?),
        false => None,
    };
    replica.commit(&CatalogCommand::FinishTopicDeletion { topic_id, end_offset }).await.map(drop)
}

async fn close_fork(replica: &CatalogReplica, fork: ClosingFork) -> Result<()> {
    let ClosingFork { descriptor, drop_index } = fork;
    let (fork_id, placement) = (descriptor.id, descriptor.placement);
    let table = replica.cluster.map.load().shard_table.clone();
    let close_in_shard = |shard_id| {
        let partitions = table.iter_partitions(placement, shard_id, 0..u32::MAX);
        let sources = partitions.map(|partition| descriptor.get_source(partition)).collect();
        let request = CloseFork { shard_id, fork_id, drop_index, sources };
        replica.cluster.call_shard_leader(TrafficClass::Fork, shard_id, request)
    };
    let end_offset = query_highest_end(&table, placement, close_in_shard).await?;
    replica.commit(&CatalogCommand::FinishForkClosure { fork_id, end_offset }).await.map(drop)
}

/// It has a task of its own, since the deletion of a topic must not wait for fork work.
pub(crate) async fn close_forks(replica: Arc<CatalogReplica>) {
    loop {
        sleep(CLOSURE_INTERVAL).await;
        if replica.is_leader() {
            let list_forks =
                |catalog: &Catalog| Vec::from_iter(catalog.iter_closing_forks().cloned());
            let forks = futures::stream::iter(replica.read_local(list_forks).await);
            let close = |fork| async { _ = close_fork(&replica, fork).await };
            forks.for_each_concurrent(MAX_CONCURRENT_CLOSURES, close).await;
        }
    }
}
