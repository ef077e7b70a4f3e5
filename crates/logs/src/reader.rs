//! The interface through which every read reaches a log.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use forklog_cluster::protocol::{ChunkAddress, PartitionAddress};
use forklog_cluster::{RequestError, Result, TrafficClass};
use forklog_core::ShardId;
use forklog_core::fork::Prefix;
use forklog_core::shard::Chunk;
use forklog_storage::{ChunkReader, ChunkSource, ReadClass, SegmentError};
use tokio::sync::oneshot;
use tokio::time::timeout;

use crate::fetch::{
    FetchContext, FollowerToken, ReadTicket, ReadableOffsets, SlotRead, SlotResult,
};
use crate::shard_access::ShardAccess;
use crate::watchers::{Subscriber, Watcher};

pub type ShardQuery = Box<dyn FnOnce(ShardAccess<'_>) + Send>;

/// What a shard's leader knows about its logs. `PartitionReader` builds reads, time lookups and
/// searches on it.
///
/// Only the methods that say so confirm leadership. The others describe committed records, which never change.
#[async_trait]
pub trait LogReader: Send + Sync {
    /// What keeps this node from maintaining its logs, for the cluster's status.
    fn list_problems(&self) -> Vec<String> {
        Vec::new()
    }

    /// Whether this node answers fetches for `shard_id`. It is only a hint.
    fn serves_shard(&self, shard_id: ShardId) -> bool;

    /// Marks the arrival of a request. Only a reader of shard caches, which serves every shard, returns one.
    fn create_ticket(&self) -> Option<ReadTicket> {
        None
    }

    /// Notifies the watchers in `shard_ids` of each append that was acknowledged before `ticket`.
    /// Returns the shards for which it could not.
    async fn confirm_watchers(
        &self,
        _ticket: ReadTicket,
        _shard_ids: Vec<ShardId>,
    ) -> Vec<ShardId> {
        Vec::new()
    }

    /// Returns once the local follower of `shard_id` has applied each append that was acknowledged
    /// before this call. Returns `None` if there is no such follower. Call it on the production pool.
    async fn confirm_follower(&self, _shard_id: ShardId) -> Option<Arc<FollowerToken>> {
        None
    }

    /// Plans each of `reads`, or watches its log if it is at the end. No answer is stale, except as
    /// [`FetchContext::ticket`] describes.
    async fn read_slots(
        &self,
        class: TrafficClass,
        context: &mut FetchContext,
        reads: Vec<SlotRead>,
    ) -> Vec<SlotResult>;

    /// Returns the records of each of `addresses`, in order. A quorum confirms them.
    async fn confirm_contents(
        &self,
        class: TrafficClass,
        addresses: Vec<PartitionAddress>,
    ) -> Vec<Result<Prefix>>;

    /// A quorum confirms them.
    async fn confirm_offsets(&self, address: &PartitionAddress) -> Result<ReadableOffsets>;

    /// Runs `query` on a state that has all records which `address` inherits, and all that an earlier
    /// call has confirmed. It can run on the replication thread, so its work must be bounded.
    async fn run_query(&self, address: &PartitionAddress, query: ShardQuery) -> Result<()>;

    /// Returns the chunks that the manifest at `address` stands for.
    async fn read_manifest(&self, class: ReadClass, address: ChunkAddress) -> Result<Arc<[Chunk]>>;

    /// `address` is not that of a manifest. On a replay node, its batches can be merged.
    fn open_chunk(
        &self,
        class: ReadClass,
        address: ChunkAddress,
    ) -> (&ChunkReader, Box<dyn ChunkSource + '_>);

    /// Like [`Self::open_chunk`], with the batches that the producers sent.
    fn open_original_chunk(
        &self,
        class: ReadClass,
        address: ChunkAddress,
    ) -> (&ChunkReader, Box<dyn ChunkSource + '_>) {
        self.open_chunk(class, address)
    }

    fn report_chunk_error(&self, address: ChunkAddress, error: SegmentError) -> RequestError;

    /// Reports the bytes of batches that a client or a scan has received.
    fn record_served_bytes(&self, _byte_count: usize) {}
}

impl dyn LogReader + '_ {
    /// See [`LogReader::run_query`].
    pub async fn query_shard<T: Send + 'static>(
        &self,
        address: &PartitionAddress,
        query: impl FnOnce(ShardAccess<'_>, &PartitionAddress) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let ((sender, mut receiver), owned_address) = (oneshot::channel(), address.clone());
        let query: ShardQuery =
            Box::new(move |access| drop(sender.send(query(access, &owned_address))));
        self.run_query(address, query).await?;
        receiver.try_recv().expect("the query has run")
    }

    /// Returns once the log may have a committed record at `offset`, and after `max_wait` at the latest.
    pub async fn wait_for_record(
        &self,
        address: &PartitionAddress,
        offset: i64,
        max_wait: Duration,
    ) -> Result<()> {
        let ((subscriber, mut changes), owned_token) = (Subscriber::new(), Arc::new(()));
        let token = Arc::downgrade(&owned_token);
        let watcher = Watcher { subscriber, slot_index: 0, token, is_sent_batches: false };
        // A watcher that is not added is dropped, which closes the channel and so ends the wait.
        self.query_shard(address, move |mut access, address| {
            access.watch_offset(address, offset, watcher)
        })
        .await?;
        let _ = timeout(max_wait, changes.recv()).await;
        Ok(())
    }
}
