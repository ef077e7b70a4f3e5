//! The remote [`LogReader`]: decides how fresh a shard cache each read needs, and runs it there.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use forklog_cluster::protocol::{ChunkAddress, PartitionAddress};
use forklog_cluster::{Cluster, RequestError, Result, TrafficClass};
use forklog_core::ShardId;
use forklog_core::fork::Prefix;
use forklog_core::shard::Chunk;
use forklog_core::shard::Shard;
use forklog_env::Pool;
use forklog_logs::{
    FetchContext, LogReader, ReadLease, ReadPlan, ReadTicket, ReadableOffsets, ShardQuery,
    SlotRead, SlotResult, SlotState, WatchNotifier,
};
use forklog_objects::ObjectService;
use forklog_storage::{
    ChunkCache, ChunkCacheOptions, ChunkCacheStatistics, ChunkReader, ChunkSource, ReadClass,
    SegmentError,
};
use futures::future::join_all;
use prometheus_client::registry::Registry;

use crate::chunks::ChunkStore;
use crate::erasure::erase_dropped_records;
use crate::metrics::{HitCounter, ServedBytes, register_cache_metrics};
use crate::prefetch::Prefetcher;
use crate::shard_cache::{Freshness, Round, ShardCache, ShardCacheSize};
use crate::shard_caches::{ShardCaches, create_unconfirmed_error};
use crate::sync::Synchronizer;

const CACHE_DIRECTORY_NAME: &str = "chunk-cache";
/// Shares of `memory_limit_mb`, out of the one that a storage node gives its write cache.
const CACHE_METADATA_PERCENT: u64 = 15;
const CACHED_BATCH_PERCENT: u64 = 10;
const CACHED_METADATA_PERCENT: u64 = 10;

/// A shard cache notifies its watchers when its subscription ends, so no time limits a watch.
struct ShardCacheLease;

impl ReadLease for ShardCacheLease {
    fn is_valid(&self, _now: Duration) -> bool {
        true
    }
}

pub struct RemoteReader {
    shard_caches: ShardCaches,
    chunks: ChunkStore,
    objects: Option<Arc<ObjectService>>,
    notifier: WatchNotifier,
    lease: Arc<ShardCacheLease>,
    hits: HitCounter,
}

/// A read waits for a confirmation, with two exceptions for continuations. One at the end is confirmed
/// after its long poll. One that stays below the end of a severed fork can rely on a lease on that end.
fn choose_freshness(
    shard_cache: &mut ShardCache,
    next: Round,
    context: &FetchContext,
    read: &SlotRead,
) -> Freshness {
    let ticket = context.ticket.expect("a fetch takes a ticket");
    let PartitionAddress { source, catalog_index, .. } = &read.address;
    let confirmed = Freshness::Lease(ticket);
    let Ok(readable) = ReadableOffsets::read(&shard_cache.shard, source, *catalog_index) else {
        return confirmed;
    };
    let offsets = &readable.range;
    if !(offsets.start..=offsets.end).contains(&read.fetch_offset) {
        // A position above the end is usually only ahead of the shard cache.
        return if shard_cache.is_fresh(confirmed) { Freshness::Quorum(ticket) } else { confirmed };
    }
    if !read.is_continuation || context.is_final {
        return confirmed;
    }
    let (unread, max_bytes) = (
        read.fetch_offset..readable.get_end_offset(context.isolation),
        read.max_bytes.min(context.remaining_bytes),
    );
    if unread.is_empty() {
        return Freshness::Any;
    }
    // A marker does not wait for the end lease.
    let is_leased = source.is_fork()
        && readable.unstable_offset.is_none()
        && !source.prefix.is_continuous
        && (max_bytes == 0
            || ReadPlan::new(&shard_cache.shard, source, unread, max_bytes)
                .is_ok_and(|plan| plan.is_full))
        && shard_cache.end_leases.use_lease(source.log_id.owner_id, next.time_since_boot);
    if is_leased { Freshness::Any } else { confirmed }
}

/// Returns `None` while a demand is neither met nor refused.
fn find_outcome(is_met: Result<bool>) -> Option<Result<()>> {
    is_met.map(|is_met| is_met.then_some(())).transpose()
}

/// Demands what `read` needs, and returns whether the shard cache has it.
fn demand_slot(
    shard_cache: &mut ShardCache,
    next: Round,
    context: &FetchContext,
    read: &SlotRead,
) -> Result<bool> {
    Ok(shard_cache.demand_logs(&read.address.source, next)? && {
        let freshness = choose_freshness(shard_cache, next, context, read);
        shard_cache.demand_freshness(freshness)
    })
}

impl RemoteReader {
    /// Opens the cache, and starts the tasks.
    pub async fn start(
        cluster: Arc<Cluster>,
        objects: Option<Arc<ObjectService>>,
        block_cache_bytes: u64,
    ) -> Arc<Self> {
        let (environment, config) = (&cluster.environment, &cluster.config);
        let get_memory_share = |percent| (config.memory_limit_mb << 20) * percent / 100;
        let options = ChunkCacheOptions {
            directory: config.data_dir.join(CACHE_DIRECTORY_NAME),
            max_disk_bytes: config.disk_limit_mb.map_or(u64::MAX, |limit_mb| limit_mb << 20),
            max_memory_bytes: get_memory_share(CACHE_METADATA_PERCENT),
        };
        let cache = ChunkCache::open(environment, options).await;
        environment.spawn(Pool::Fork, erase_dropped_records(cluster.clone(), cache.clone()));
        let chunk_reader = ChunkReader::new(environment, Pool::Fork, block_cache_bytes);
        let reader = Arc::new(Self {
            shard_caches: ShardCaches::new(
                environment.clone(),
                get_memory_share(CACHED_METADATA_PERCENT) as usize,
            ),
            chunks: ChunkStore::new(cluster.clone(), cache, chunk_reader, objects.as_deref()),
            objects,
            notifier: WatchNotifier::spawn(environment),
            lease: Arc::new(ShardCacheLease),
            hits: HitCounter::default(),
        });
        let max_size = ShardCacheSize {
            batch_bytes: get_memory_share(CACHED_BATCH_PERCENT) as usize,
            metadata_bytes: get_memory_share(CACHED_METADATA_PERCENT) as usize,
        };
        let [sync_inputs, prefetch_inputs] = [(); 2].map(|()| (cluster.clone(), reader.clone()));
        environment.spawn(Pool::Fork, async move {
            let (cluster, Self { shard_caches, chunks, .. }) = (&*sync_inputs.0, &*sync_inputs.1);
            Synchronizer { cluster, shard_caches, chunks, max_size }.sync_shard_caches().await
        });
        environment.spawn(Pool::Fork, async move {
            let (cluster, Self { shard_caches, chunks, .. }) =
                (&*prefetch_inputs.0, &*prefetch_inputs.1);
            Prefetcher { cluster, shard_caches, chunks }.fill_cache().await
        });
        reader
    }

    pub fn get_cache_statistics(&self) -> (ServedBytes, ChunkCacheStatistics) {
        (self.hits.get_served_bytes(), self.chunks.cache.get_statistics())
    }

    pub fn get_block_cache(&self) -> &ChunkReader {
        &self.chunks.reader
    }

    /// Returns the name and the memory of each component.
    pub fn list_memory_components(&self) -> Vec<(&'static str, u64)> {
        let ShardCacheSize { batch_bytes, metadata_bytes } =
            self.shard_caches.measure_shard_caches();
        vec![
            ("replay_cache", self.chunks.reader.get_cache_bytes()),
            ("chunk_cache_metadata", self.chunks.cache.get_statistics().memory_bytes),
            ("shard_caches", (batch_bytes + metadata_bytes) as u64),
        ]
    }

    /// The memory of all components but the block cache.
    pub fn get_fixed_memory_bytes(&self) -> u64 {
        self.list_memory_components()[1..].iter().map(|(_, byte_count)| byte_count).sum()
    }

    pub fn register_metrics(&self, registry: &mut Registry) {
        let (served, cache) = self.get_cache_statistics();
        register_cache_metrics(registry, served, cache);
        self.objects.iter().for_each(|objects| objects.register_metrics(registry));
    }

    /// Returns `None` while the shard cache lacks what `read` needs.
    fn try_read_slot(
        &self,
        (shard_cache, next): (&mut ShardCache, Round),
        context: &mut FetchContext,
        read: &SlotRead,
    ) -> Option<Result<(ReadableOffsets, SlotState)>> {
        find_outcome(demand_slot(shard_cache, next, context, read)).map(|outcome| {
            outcome?;
            let mut result =
                shard_cache.access_shard(&read.address.source, &self.notifier, |mut access| {
                    access.read_slot(context, read, &self.lease)
                });
            if let (Ok((_, SlotState::Readable(plan))), Some(ticket)) =
                (&mut result, context.ticket)
            {
                plan.is_end_unconfirmed = !shard_cache.is_fresh(Freshness::Lease(ticket));
            }
            result
        })
    }

    /// Runs `read` on the shard cache, once a quorum has confirmed `ticket`.
    async fn read_confirmed<T>(
        &self,
        address: &PartitionAddress,
        ticket: ReadTicket,
        read: impl Fn(&Shard) -> T,
    ) -> Result<T> {
        let try_read = move |shard_cache: &mut ShardCache, next| {
            let is_fresh = shard_cache.demand_freshness(Freshness::Quorum(ticket));
            let is_met =
                shard_cache.demand_logs(&address.source, next).map(|is_met| is_met && is_fresh);
            Some(find_outcome(is_met)?.map(|()| read(&shard_cache.shard)))
        };
        self.shard_caches.wait_for_shard_cache(address.shard_id, try_read).await?
    }
}

#[async_trait]
impl LogReader for RemoteReader {
    fn serves_shard(&self, _: ShardId) -> bool {
        true
    }

    fn create_ticket(&self) -> Option<ReadTicket> {
        Some(self.shard_caches.peek_next_round().ticket)
    }

    async fn confirm_watchers(&self, ticket: ReadTicket, shard_ids: Vec<ShardId>) -> Vec<ShardId> {
        let confirm_shard = |shard_id| async move {
            let demand = |shard_cache: &mut ShardCache, _| {
                shard_cache.demand_freshness(Freshness::Lease(ticket)).then_some(())
            };
            self.shard_caches.wait_for_shard_cache(shard_id, demand).await.err().map(|_| shard_id)
        };
        join_all(shard_ids.into_iter().map(confirm_shard)).await.into_iter().flatten().collect()
    }

    /// All demands are made first, so that they share syncs. The reads then run in order, as they
    /// share the byte budget.
    async fn read_slots(
        &self,
        _: TrafficClass,
        context: &mut FetchContext,
        reads: Vec<SlotRead>,
    ) -> Vec<SlotResult> {
        for read in reads.iter().skip(1) {
            self.shard_caches.access_shard_cache(read.address.shard_id, |shard_cache, next| {
                // A refusal is repeated below.
                _ = demand_slot(shard_cache, next, context, read)
            });
        }
        let (mut results, mut failed_shard_ids) =
            (Vec::with_capacity(reads.len()), BTreeSet::new());
        for read in reads {
            let shard_id = read.address.shard_id;
            let try_read = |shard_cache: &mut ShardCache, next| {
                self.try_read_slot((shard_cache, next), context, &read)
            };
            let result = match failed_shard_ids.contains(&shard_id) {
                true => Err(create_unconfirmed_error(shard_id)),
                false => self.shard_caches.wait_for_shard_cache(shard_id, try_read).await,
            };
            failed_shard_ids.extend(result.is_err().then_some(shard_id));
            results.push((read, result.flatten()));
        }
        results
    }

    async fn confirm_contents(
        &self,
        _: TrafficClass,
        addresses: Vec<PartitionAddress>,
    ) -> Vec<Result<Prefix>> {
        let ticket = self.shard_caches.peek_next_round().ticket;
        let confirm_log = |log: PartitionAddress| async move {
            let read = |shard: &Shard| shard.get_contents(&log.source, log.catalog_index);
            Ok(self.read_confirmed(&log, ticket, read).await??)
        };
        join_all(addresses.into_iter().map(confirm_log)).await
    }

    async fn confirm_offsets(&self, address: &PartitionAddress) -> Result<ReadableOffsets> {
        let PartitionAddress { source, catalog_index, .. } = address;
        let read = |shard: &Shard| Ok(ReadableOffsets::read(shard, source, *catalog_index)?);
        self.read_confirmed(address, self.shard_caches.peek_next_round().ticket, read).await?
    }

    async fn run_query(&self, address: &PartitionAddress, query: ShardQuery) -> Result<()> {
        let mut query = Some(query);
        let try_read = |shard_cache: &mut ShardCache, next| {
            let (outcome, query) =
                (find_outcome(shard_cache.demand_logs(&address.source, next))?, query.take()?);
            Some(outcome.map(|()| shard_cache.access_shard(&address.source, &self.notifier, query)))
        };
        self.shard_caches.wait_for_shard_cache(address.shard_id, try_read).await?
    }

    async fn read_manifest(&self, _: ReadClass, address: ChunkAddress) -> Result<Arc<[Chunk]>> {
        let chunks = self.chunks.read_manifest(address).await;
        chunks.map_err(|error| self.report_chunk_error(address, error))
    }

    fn open_chunk(
        &self,
        class: ReadClass,
        address: ChunkAddress,
    ) -> (&ChunkReader, Box<dyn ChunkSource + '_>) {
        let source = match address.chunk.get_provisional_offsets() {
            None => self.chunks.open_real_chunk(class, address),
            Some(_) => {
                let history_id =
                    self.shard_caches.get_shard_cache(address.shard_id).state.lock().history_id;
                self.chunks.open_provisional_chunk(history_id, address)
            }
        };
        (&self.chunks.reader, Box::new(source))
    }

    fn open_original_chunk(
        &self,
        class: ReadClass,
        address: ChunkAddress,
    ) -> (&ChunkReader, Box<dyn ChunkSource + '_>) {
        match address.chunk.get_provisional_offsets() {
            None => (&self.chunks.reader, self.chunks.open_origin(class, address)),
            Some(_) => self.open_chunk(class, address),
        }
    }

    /// Clients retry this error without telling the application.
    fn report_chunk_error(&self, _: ChunkAddress, error: SegmentError) -> RequestError {
        RequestError::not_leader(format!("the replay node cannot fetch a chunk: {error}"))
    }

    fn record_served_bytes(&self, byte_count: usize) {
        self.hits.record_served_bytes(byte_count as u64, self.chunks.cache.get_statistics());
    }
}
