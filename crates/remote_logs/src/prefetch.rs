//! While the cache has spare capacity, fills it with the topic partitions that are routed to this
//! node: each chunk as it is sealed, and then their history, newest first.

use std::collections::{BTreeMap, BinaryHeap};
use std::ops::Range;
use std::time::Duration;

use forklog_cluster::Cluster;
use forklog_cluster::protocol::ChunkAddress;
use forklog_core::{LogId, ShardId};
use futures::{StreamExt, stream};
use tokio::time::{Instant, sleep_until};

use crate::chunks::{ChunkStore, PREFETCH_CLASS};
use crate::shard_caches::ShardCaches;

const ROUND_DURATION: Duration = Duration::from_secs(1);
const SUBSCRIPTION_DURATION: Duration = Duration::from_secs(10);
const CONCURRENT_LOG_COUNT: usize = 4;
/// No reader waits for the backfill, and it takes production's disks and links.
const BACKFILL_BYTES_PER_SECOND: f64 = 50e6;

type LogKey = (ShardId, LogId);

pub(crate) struct Prefetcher<'a> {
    pub cluster: &'a Cluster,
    pub shard_caches: &'a ShardCaches,
    pub chunks: &'a ChunkStore,
}

impl Prefetcher<'_> {
    fn list_routed_logs(&self) -> Vec<LogKey> {
        let map = self.cluster.map.load();
        let (router, node_id, mut logs) =
            (map.replay.create_router(), self.cluster.config.node_id, Vec::new());
        for placement in map.iter_topics().map(|topic| &topic.placement) {
            let owner_id = placement.root_id;
            let partitions = (0..placement.partition_count).filter(|&partition| {
                router.find_primary_node(owner_id, partition) == Some(node_id)
            });
            logs.extend(partitions.map(|partition| {
                (map.shard_table.get_shard_id(placement, partition), LogId { owner_id, partition })
            }));
        }
        logs
    }

    /// Returns the real chunk that holds `offset`, unless it is in a manifest or retention has passed it.
    fn find_chunk(&self, (shard_id, log_id): LogKey, offset: i64) -> Option<ChunkAddress> {
        self.shard_caches.access_shard_cache(shard_id, |shard_cache, _| {
            let start_offset = shard_cache.shard.get_log(log_id)?.get_start_offset();
            let chunk = shard_cache.shard.find_chunk(log_id, offset)?;
            (chunk.end_offset > start_offset
                && !chunk.is_manifest()
                && chunk.get_provisional_offsets().is_none())
            .then_some(ChunkAddress { shard_id, log_id, chunk })
        })
    }

    /// A chunk that fails is left to its first reader.
    async fn fetch_chunk(&self, address: ChunkAddress) {
        if self.chunks.cache.has_spare_capacity()
            && let Err(error) =
                self.chunks.open_real_chunk(PREFETCH_CLASS, address).prefetch(true).await
        {
            tracing::debug!(?address, %error, "cannot prefetch a chunk");
        }
    }

    async fn fetch_offsets(&self, log: LogKey, mut offsets: Range<i64>) {
        while !offsets.is_empty()
            && let Some(address) = self.find_chunk(log, offsets.end - 1)
        {
            self.fetch_chunk(address).await;
            offsets.end = address.chunk.base_offset;
        }
    }

    /// Extends the ranges of `fetched` downward until `deadline`.
    async fn backfill_history(
        &self,
        fetched: &mut BTreeMap<LogKey, Range<i64>>,
        deadline: Instant,
    ) {
        let create_entry = |log, offsets: &Range<i64>| {
            Some((self.find_chunk(log, offsets.start - 1)?.chunk.max_append_time_ms, log))
        };
        let mut queue = BinaryHeap::from_iter(
            fetched.iter().filter_map(|(log, offsets)| create_entry(*log, offsets)),
        );
        let take_chunk = || {
            let (_, log) = queue.pop().filter(|_| Instant::now() < deadline)?;
            let offsets =
                fetched.get_mut(&log).filter(|_| self.chunks.cache.has_spare_capacity())?;
            let address = self.find_chunk(log, offsets.start - 1)?;
            offsets.start = address.chunk.base_offset;
            queue.extend(create_entry(log, offsets));
            Some(address)
        };
        let get_fetched_bytes = || self.chunks.cache.get_statistics().prefetched_bytes;
        let (start_time, start_bytes) = (Instant::now(), get_fetched_bytes());
        let fetch_at_pace = |address| async move {
            self.fetch_chunk(address).await;
            let seconds = (get_fetched_bytes() - start_bytes) as f64 / BACKFILL_BYTES_PER_SECOND;
            sleep_until(start_time + Duration::from_secs_f64(seconds)).await;
        };
        stream::iter(std::iter::from_fn(take_chunk))
            .for_each_concurrent(CONCURRENT_LOG_COUNT, fetch_at_pace)
            .await;
    }

    pub async fn fill_cache(self) {
        let (mut map_version, mut routed_logs) = (0, Vec::new());
        let mut fetched = BTreeMap::<LogKey, Range<i64>>::new();
        loop {
            let deadline = Instant::now() + ROUND_DURATION;
            if map_version != self.cluster.map.load().version {
                map_version = self.cluster.map.load().version;
                routed_logs = self.list_routed_logs();
                fetched = routed_logs.iter().filter_map(|log| fetched.remove_entry(log)).collect();
            }
            if self.chunks.cache.has_spare_capacity() {
                let mut new_offsets = Vec::new();
                for &(shard_id, log_id) in &routed_logs {
                    let sealed_end =
                        self.shard_caches.access_shard_cache(shard_id, |shard_cache, next| {
                            shard_cache.retain_log(log_id, next, SUBSCRIPTION_DURATION)
                        });
                    if let Some(end) = sealed_end {
                        let offsets = fetched.entry((shard_id, log_id)).or_insert(end..end);
                        let start = std::mem::replace(&mut offsets.end, end);
                        new_offsets
                            .extend((start < end).then_some(((shard_id, log_id), start..end)));
                    }
                }
                let fetch = |(log, offsets)| self.fetch_offsets(log, offsets);
                stream::iter(new_offsets).for_each_concurrent(CONCURRENT_LOG_COUNT, fetch).await;
                self.backfill_history(&mut fetched, deadline).await;
            }
            sleep_until(deadline).await;
        }
    }
}
