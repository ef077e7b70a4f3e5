//! Stops the promotions that a principal started before it lost its access or its credential.

use std::collections::BTreeMap;

use forklog_cluster::protocol::{FencePromotions, ListRevokedPromotions};
use forklog_cluster::{Cluster, Result, TrafficClass};
use forklog_core::LogId;
use forklog_core::catalog::StartedPromotion;
use forklog_env::HashMap;
use futures::future::try_join_all;
use parking_lot::Mutex;

const MAX_SENDER_COUNT: usize = 4096;
const MAX_CONCURRENT_FENCES: usize = 64;

/// Stops the attempts of `promotion` that started at or before `catalog_index`.
pub async fn fence_promotion(
    cluster: &Cluster,
    promotion: &StartedPromotion,
    catalog_index: u64,
) -> Result<()> {
    let mut shards = BTreeMap::<_, Vec<_>>::new();
    let table = cluster.map.load().shard_table.clone();
    for partition in 0..promotion.placement.partition_count {
        let log_id = LogId { owner_id: promotion.fork_id, partition };
        shards.entry(table.get_shard_id(&promotion.placement, partition)).or_default().push(log_id);
    }
    let calls = shards.into_iter().map(|(shard_id, fork_log_ids)| {
        let split_count = table.count_splits(shard_id);
        let request = FencePromotions { shard_id, catalog_index, fork_log_ids, split_count };
        cluster.call_shard_leader(TrafficClass::Fork, shard_id, request)
    });
    try_join_all(Vec::from_iter(calls)).await.map(drop)
}

#[derive(Default)]
pub(crate) struct RevokedPromotions {
    /// By sender name, the catalog index up to which this node has fenced its attempts. So repeated
    /// failed logins write nothing to the shards.
    fenced_indexes: Mutex<HashMap<String, u64>>,
}

impl RevokedPromotions {
    /// Stops the attempts that `sender_name` started with a credential that has since changed.
    pub async fn fence_attempts(&self, cluster: &Cluster, sender_name: &str) -> Result<()> {
        let after_index = self.fenced_indexes.lock().get(sender_name).copied().unwrap_or(0);
        let query = ListRevokedPromotions { sender_name: sender_name.into(), after_index };
        let promotions: Vec<(u64, StartedPromotion)> = cluster.query_catalog(query).await?;
        for chunk in promotions.chunks(MAX_CONCURRENT_FENCES) {
            let fences =
                chunk.iter().map(|(index, promotion)| fence_promotion(cluster, promotion, *index));
            try_join_all(Vec::from_iter(fences)).await?;
            let mut fenced_indexes = self.fenced_indexes.lock();
            if fenced_indexes.len() >= MAX_SENDER_COUNT {
                fenced_indexes.clear();
            }
            fenced_indexes.insert(sender_name.into(), chunk[chunk.len() - 1].0);
        }
        Ok(())
    }
}
