//! Removes the records of dropped topics and forks from the cache on disk.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use forklog_cluster::protocol::GetExactPins;
use forklog_cluster::{Cluster, Result, TrafficClass};
use forklog_core::TopicId;
use forklog_storage::ChunkCache;
use tokio::time::sleep;

/// Of `erasure_deadline_ms`. A fork that reads the records of a dropped ancestor fetches them again
/// after each pass.
const PASS_INTERVAL_PERCENT: u64 = 40;
const RETRY_DELAY: Duration = Duration::from_secs(10);
const OWNERS_PER_REQUEST: usize = 16_384;

async fn find_dropped_owners(cluster: &Cluster, cache: &ChunkCache) -> Result<BTreeSet<TopicId>> {
    let mut dropped_ids = BTreeSet::new();
    for owner_ids in Vec::from_iter(cache.list_owner_ids()).chunks(OWNERS_PER_REQUEST) {
        // The response lists all dropped owners, also those without a log in the shard.
        let (shard_id, owner_ids) = (0, owner_ids.to_vec());
        let request = GetExactPins { shard_id, topic_logs: Vec::new(), owner_ids };
        let (pins, ..) = cluster.call_controller(TrafficClass::Fork, request).await?;
        dropped_ids.extend(pins.dropped_owners.iter().map(|(owner_id, _)| owner_id));
    }
    Ok(dropped_ids)
}

pub(crate) async fn erase_dropped_records(cluster: Arc<Cluster>, cache: ChunkCache) {
    let pass_interval_ms = cluster.config.erasure_deadline_ms * PASS_INTERVAL_PERCENT / 100;
    loop {
        match find_dropped_owners(&cluster, &cache).await {
            Ok(owner_ids) => {
                cache.erase_entries(&owner_ids).await;
                sleep(Duration::from_millis(pass_interval_ms)).await;
            }
            Err(_) => sleep(RETRY_DELAY).await,
        }
    }
}
