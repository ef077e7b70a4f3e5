//! Measures the disk that forks hold. Measuring all forks takes time in proportion to their
//! partitions, so one fork is measured by itself, and a large cluster reuses its last measurement.

use std::sync::Arc;

use forklog_api::ForkUsage;
use forklog_cluster::protocol::{GetHoldings, GetStops, ListInheritedExtents};
use forklog_cluster::{Cluster, Result, TrafficClass};
use forklog_core::catalog::{Catalog, ForkBytes, ForkScope, ShardHoldings, UsageTable};
use forklog_core::fork::ForkDescriptor;
use forklog_core::{ShardId, TopicId};
use forklog_env::Pool;
use futures::{StreamExt, TryStreamExt};
use tokio::sync::Mutex;
use tokio::time::Instant;

use crate::replica::CatalogReplica;

const MAX_LISTED_FORK_COUNT: usize = 100_000;
/// Each response lists all held chunks of a shard, so this bounds the memory of a measurement.
const CONCURRENT_HOLDING_QUERIES: usize = 4;
/// With fewer forks, every request measures again.
const MIN_REUSED_FORK_COUNT: usize = 1000;
/// A measurement is reused for this many times as long as it took.
const REUSE_FACTOR: u32 = 20;

type Forks = Vec<Arc<ForkDescriptor>>;

/// Sorted by fork ID.
type Measurement = Arc<[(TopicId, ForkBytes)]>;

/// The last measurement, and until when it is reused. Only the fork pool takes the lock.
#[derive(Default)]
pub(crate) struct UsageCache(Mutex<Option<(Measurement, Instant)>>);

/// Returns `None` for a fork that is newer than `measurement`.
fn find_bytes(measurement: &Measurement, fork_id: TopicId) -> Option<ForkBytes> {
    let index = measurement.binary_search_by_key(&fork_id, |(id, _)| *id).ok()?;
    Some(measurement[index].1)
}

/// Reuses only a measurement that has `required_id`.
async fn measure_all(
    cluster: &Cluster,
    cache: &UsageCache,
    forks: &Forks,
    required_id: Option<TopicId>,
) -> Result<Measurement> {
    let mut cached = cache.0.lock().await;
    if let Some((measurement, expiry_time)) = &*cached
        && forks.len() >= MIN_REUSED_FORK_COUNT
        && Instant::now() < *expiry_time
        && required_id.is_none_or(|fork_id| find_bytes(measurement, fork_id).is_some())
    {
        return Ok(measurement.clone());
    }
    let (start_time, shard_ids) =
        (Instant::now(), cluster.map.load().iter_shards_in_use().collect());
    let usages = measure_forks(cluster, forks, shard_ids, None).await?;
    let mut usages: Vec<_> = forks.iter().map(|f| f.id).zip(usages).collect();
    usages.sort_unstable_by_key(|(fork_id, _)| *fork_id);
    let measurement = Measurement::from(usages);
    *cached = (forks.len() >= MIN_REUSED_FORK_COUNT)
        .then(|| (measurement.clone(), Instant::now() + start_time.elapsed() * REUSE_FACTOR));
    Ok(measurement)
}

/// Yields often, since its thread also answers every node's resolution of fork names.
/// With `fork_id`, only that fork's tails are measured.
async fn measure_forks(
    cluster: &Cluster,
    forks: &Forks,
    shard_ids: Vec<ShardId>,
    fork_id: Option<TopicId>,
) -> Result<Vec<ForkBytes>> {
    let needs_stops = forks.iter().any(|fork| fork.prefixes.is_continuous());
    let get_holdings = |shard_id| async move {
        let request = GetHoldings { shard_id, fork_id };
        let mut holdings: ShardHoldings =
            cluster.call_shard_leader(TrafficClass::Fork, shard_id, request).await?;
        if needs_stops {
            let request = GetStops { shard_id };
            holdings.stops =
                cluster.call_shard_leader(TrafficClass::Fork, shard_id, request).await?;
        }
        Result::<_>::Ok((shard_id, holdings))
    };
    let mut shards =
        futures::stream::iter(shard_ids).map(get_holdings).buffered(CONCURRENT_HOLDING_QUERIES);
    let mut table = UsageTable::new(forks, cluster.map.load().shard_table.clone());
    while let Some((shard_id, holdings)) = shards.try_next().await? {
        let mut pass = table.start_shard(shard_id, holdings);
        pass.defer_merged_sources();
        while pass.add_next_forks() {
            let sources = pass.list_deferred_sources();
            if !sources.is_empty() {
                let request = ListInheritedExtents { shard_id, sources };
                let extents = cluster.call_shard_leader(TrafficClass::Fork, shard_id, request);
                pass.add_deferred_extents(extents.await?);
            }
            tokio::task::yield_now().await;
        }
    }
    Ok(table.into_usages())
}

/// Only the exclusive bytes of a fork with pinned history depend on all other forks.
async fn measure_one(
    cluster: &Cluster,
    cache: &UsageCache,
    forks: &Forks,
    fork: &Arc<ForkDescriptor>,
) -> Result<ForkBytes> {
    let may_inherit_tails = |other: &&Arc<ForkDescriptor>| {
        other.depth > fork.depth
            && other.id > fork.id
            && other.placement.root_id == fork.placement.root_id
    };
    let family: Forks =
        [fork].into_iter().chain(forks.iter().filter(may_inherit_tails)).cloned().collect();
    let shard_ids = cluster.map.load().shard_table.list_shard_ids(&fork.placement);
    let mut bytes = measure_forks(cluster, &family, shard_ids, Some(fork.id)).await?[0];
    if bytes.pinned_bytes > 0 {
        let measurement = measure_all(cluster, cache, forks, Some(fork.id)).await?;
        let overall = find_bytes(&measurement, fork.id).expect("`forks` has `fork`");
        bytes.exclusive_bytes = bytes.exclusive_bytes.min(overall.exclusive_bytes);
    }
    Ok(bytes)
}

/// Returns the usage of the fork, or of the `limit` largest, within `scope`.
pub(crate) async fn list_usage(
    replica: &CatalogReplica,
    cache: Arc<UsageCache>,
    scope: ForkScope,
    fork_id: Option<TopicId>,
    limit: u32,
) -> Result<Vec<ForkUsage>> {
    let forks = replica.read_confirmed(Catalog::take_snapshot).await?.forks;
    let cluster = replica.cluster.clone();
    // The requests of a peer connection share one task, which a measurement would hold up.
    let task = async move {
        let mut selected = forks
            .iter()
            .filter(|fork| fork_id.is_none_or(|id| id == fork.id) && scope.contains_fork(fork));
        let mut usages: Vec<_> = if fork_id.is_none() {
            let measurement = measure_all(&cluster, &cache, &forks, None).await?;
            selected.filter_map(|fork| Some((fork, find_bytes(&measurement, fork.id)?))).collect()
        } else if let Some(fork) = selected.next() {
            vec![(fork, measure_one(&cluster, &cache, &forks, fork).await?)]
        } else {
            Vec::new()
        };
        usages.sort_by_key(|(_, bytes)| {
            std::cmp::Reverse((bytes.exclusive_bytes, bytes.pinned_bytes + bytes.tail_bytes))
        });
        usages.truncate((limit as usize).min(MAX_LISTED_FORK_COUNT));
        let to_usage = |(fork, bytes): (&Arc<ForkDescriptor>, ForkBytes)| {
            let ForkBytes { pinned_bytes, exclusive_bytes, tail_bytes } = bytes;
            ForkUsage { name: fork.name.clone(), pinned_bytes, exclusive_bytes, tail_bytes }
        };
        Ok(usages.into_iter().map(to_usage).collect())
    };
    replica.cluster.environment.spawn_with_handle(Pool::Fork, task).await
}
