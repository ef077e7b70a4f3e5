//! One traffic class's reads from the object store.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use forklog_cluster::protocol::ChunkAddress;
use forklog_core::shard::Chunk;
use forklog_env::Pool;
use forklog_storage::{SegmentError, WeightedCache, create_cache};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::client::StoreClient;
use crate::peer_chunk::PeerReader;
use crate::range_buffer::{MAX_RANGE_LENGTH, ObjectKey, RangeBuffer};
use crate::read_ahead::ChunkLocator;
use crate::read_failures::{ReadPurpose, RedactedError};
use crate::streams::Streams;

const MAX_BUFFER_BYTES: u64 = 1 << 30;
/// The cache of manifests has this fraction of the buffer's capacity, in addition to it.
const MANIFEST_CACHE_DIVISOR: u64 = 4;
/// The minimum time between two log lines about failed reads.
const LAYOUT_CACHE_DIVISOR: u64 = 64;
const LAYOUT_OVERHEAD_BYTES: usize = 128;
const ERROR_LOG_INTERVAL: Duration = Duration::from_secs(10);

/// Use it only on the pool of its class.
pub struct ObjectReader {
    pub(crate) client: Arc<StoreClient>,
    pub peers: Arc<PeerReader>,
    pub(crate) pool: Pool,
    pub(crate) buffer: RangeBuffer,
    pub(crate) streams: Mutex<Streams>,
    manifests: WeightedCache<ObjectKey, Arc<[Chunk]>>,
    /// The stored lengths of the blocks of compressed chunks, by each chunk's object and position.
    pub(crate) layouts: WeightedCache<(ObjectKey, u32), Arc<[u32]>>,
    next_log_time: Mutex<Option<Instant>>,
}

impl ObjectReader {
    pub(crate) fn new(client: Arc<StoreClient>, pool: Pool, buffer_bytes: u64) -> Arc<Self> {
        let buffer = RangeBuffer::new(
            client.clone(),
            pool,
            buffer_bytes.clamp(2 * MAX_RANGE_LENGTH, MAX_BUFFER_BYTES),
        );
        let get_weight = |chunks: &Arc<[Chunk]>| size_of_val(&**chunks);
        let manifests = create_cache(buffer.capacity / MANIFEST_CACHE_DIVISOR, 8 << 10, get_weight);
        let get_weight = |lengths: &Arc<[u32]>| LAYOUT_OVERHEAD_BYTES + size_of_val(&**lengths);
        let layouts = create_cache(buffer.capacity / LAYOUT_CACHE_DIVISOR, 512, get_weight);
        let (streams, next_log_time) = (Mutex::new(Streams::new()), Mutex::default());
        let peers = PeerReader::new(client.cluster.clone());
        Arc::new(Self { client, peers, pool, buffer, streams, manifests, layouts, next_log_time })
    }

    /// The client gets only the kind of `error`, and the log gets the text.
    fn redact_error(&self, error: io::Error) -> io::Error {
        let (now, mut next_log_time) = (Instant::now(), self.next_log_time.lock());
        if next_log_time.is_none_or(|time| time <= now) {
            *next_log_time = Some(now + ERROR_LOG_INTERVAL);
            tracing::warn!(%error, "a read from the object store failed");
        }
        io::Error::new(error.kind(), RedactedError(error))
    }

    /// Runs `read`, and once more if its result is corrupt, which may be the fault of the network.
    /// Its argument is true for the first attempt.
    pub(crate) async fn read_verified<T, F: Future<Output = Result<T, SegmentError>>>(
        &self,
        locator: &dyn ChunkLocator,
        address: ChunkAddress,
        (shard_id, object_id): ObjectKey,
        read: impl Fn(bool) -> F,
    ) -> Result<T, SegmentError> {
        let mut result = read(true).await;
        if let Err(SegmentError::Corrupt(_)) = result {
            result = read(false).await;
        }
        let damage = match result {
            Err(SegmentError::Corrupt(message)) => format!("is corrupt: {message}"),
            Err(SegmentError::Io(error)) if error.kind() == io::ErrorKind::NotFound => {
                if locator.is_deleted(address).await {
                    return Err(SegmentError::Missing);
                }
                "is missing".into()
            }
            Err(SegmentError::Io(error)) => return Err(self.redact_error(error).into()),
            result => return result,
        };
        let message = format!("the object {} {damage}", self.client.get_key(shard_id, object_id));
        // Clients repeat the read several times a second.
        if (self.client.metrics.damaged_reads.inc() + 1).is_power_of_two() {
            tracing::error!("{message}");
        }
        Err(io::Error::new(io::ErrorKind::InvalidData, message).into())
    }

    /// Returns the chunks of the manifest at `address`, or `Missing` if its shard has deleted it.
    pub async fn read_manifest(
        &self,
        locator: &dyn ChunkLocator,
        address: ChunkAddress,
        purpose: ReadPurpose,
    ) -> Result<Arc<[Chunk]>, SegmentError> {
        let ChunkAddress { shard_id, log_id, chunk } = address;
        let range = chunk.object.ok_or(SegmentError::Missing)?;
        let read = |_| async move {
            let (stored_id, chunks) = self.client.read_manifest(shard_id, range.object_id).await?;
            if (stored_id, Chunk::create_manifest(&chunks, range)) != (log_id, Some(chunk)) {
                return Err(SegmentError::Corrupt("it lists other chunks".into()));
            }
            Ok(Arc::from(chunks))
        };
        let key = (shard_id, range.object_id);
        let read_and_record = async {
            let result = self.read_verified(locator, address, key, read).await;
            self.peers.failures.record_result(
                purpose,
                log_id,
                chunk.base_offset..chunk.base_offset + 1,
                &result,
            );
            result
        };
        self.manifests.get_or_insert_async(&key, read_and_record).await
    }
}
