//! Cached reads. Each read class has its own [`CachedReader`], so the classes share no lock.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use forklog_env::{File, Pool};
use forklog_kafka::records::{RecordPosition, StoredBatch, split_batches};

use super::cache::{BlockCache, MIN_UNCOPIED_BLOCK_LENGTH, WeightedCache, create_cache};
use super::directory::SegmentDirectory;
use super::file::SegmentFile;
use super::index::{ChunkIndex, Extent, GroupEntry, Root, decode_group};
use super::{ChunkId, ReadClass, SegmentError, SegmentId};
use crate::scheduler::Requester;

const MAX_OPEN_FILE_COUNT: u64 = 128;
/// No handle is cached for longer, so the space of a removed or replaced file is soon freed.
const OPEN_FILE_LIFETIME: Duration = Duration::from_secs(1);

#[derive(Clone, PartialEq, Eq, Hash)]
enum FileKey {
    Segment { id: SegmentId, version: u64 },
    Blob { file_id: u64 },
}

struct OpenFiles {
    cache: WeightedCache<FileKey, Arc<dyn File>>,
    is_close_scheduled: AtomicBool,
}

/// One chunk's index, inside its cached group.
pub(super) struct ChunkIndexHandle {
    group: Arc<[ChunkIndex]>,
    index_in_group: usize,
}

impl std::ops::Deref for ChunkIndexHandle {
    type Target = ChunkIndex;

    fn deref(&self) -> &ChunkIndex {
        &self.group[self.index_in_group]
    }
}

pub(super) struct CachedReader {
    pub directory: Arc<SegmentDirectory>,
    pool: Pool,
    open_files: Arc<OpenFiles>,
    pub cache: Arc<BlockCache>,
}

impl CachedReader {
    pub fn new(directory: Arc<SegmentDirectory>, pool: Pool, cache_bytes: u64) -> Self {
        let open_files = OpenFiles {
            cache: create_cache(MAX_OPEN_FILE_COUNT, 1, |_| 1),
            is_close_scheduled: AtomicBool::new(false),
        };
        Self {
            directory,
            pool,
            open_files: Arc::new(open_files),
            cache: Arc::new(BlockCache::new(cache_bytes)),
        }
    }

    pub async fn read_batches(
        &self,
        class: ReadClass,
        chunk: ChunkId,
        offsets: Range<i64>,
        max_bytes: usize,
    ) -> Result<Vec<StoredBatch>, SegmentError> {
        let index = self.read_chunk_index(class, chunk).await?;
        let mut batches = Vec::new();
        let mut byte_count = 0;
        for block in index.find_blocks(offsets.start, offsets.end) {
            // The caller's next read would need this block again, and the cache may not keep it.
            if !batches.is_empty() && byte_count + index.count_batch_bytes(block) > max_bytes {
                break;
            }
            let bytes = match self.read_block(class, chunk.segment_id, block.extent).await {
                // The caller's next read starts at this block, and gets the error.
                Err(_) if !batches.is_empty() => break,
                result => result?,
            };
            for batch in split_batches(bytes) {
                let batch = batch?;
                if batch.get_end_offset() <= offsets.start {
                    continue;
                }
                byte_count += batch.bytes.len();
                if batch.base_offset >= offsets.end
                    || (byte_count > max_bytes && !batches.is_empty())
                {
                    return Ok(batches);
                }
                batches.push(batch);
            }
        }
        Ok(batches)
    }

    pub async fn find_timestamp(
        &self,
        class: ReadClass,
        chunk: ChunkId,
        offsets: Range<i64>,
        timestamp: i64,
    ) -> Result<Option<RecordPosition>, SegmentError> {
        let index = self.read_chunk_index(class, chunk).await?;
        for block in index.find_blocks(offsets.start, offsets.end) {
            if block.max_timestamp < timestamp {
                continue;
            }
            let bytes = self.read_block(class, chunk.segment_id, block.extent).await?;
            for batch in split_batches(bytes) {
                if let Some(position) = batch?.find_timestamp(offsets.clone(), timestamp)? {
                    return Ok(Some(position));
                }
            }
        }
        Ok(None)
    }

    pub async fn read_chunk_index(
        &self,
        class: ReadClass,
        ChunkId { segment_id: id, ordinal }: ChunkId,
    ) -> Result<ChunkIndexHandle, SegmentError> {
        self.cache.record_use(&self.directory.environment, self.pool);
        let root = self.read_root(class, id).await?;
        let GroupEntry { first_ordinal, extent } = root.find_group(ordinal)?;
        let load_group =
            async { decode_group(id, &self.read_extent(class, id, extent).await?).map(Arc::from) };
        let group = self.cache.groups.get_or_insert_async(&(id, extent), load_group).await?;
        let index_in_group = (ordinal - first_ordinal) as usize;
        if index_in_group >= group.len() {
            return Err(SegmentError::Corrupt(format!("{id}: the index lacks chunk {ordinal}")));
        }
        Ok(ChunkIndexHandle { group, index_in_group })
    }

    async fn read_root(&self, class: ReadClass, id: SegmentId) -> Result<Arc<Root>, SegmentError> {
        let load_root = async {
            let root =
                self.read_current_file(class, id, |file| async move { file.read_root().await });
            root.await.map(Arc::new)
        };
        let root_key = (id, self.directory.get_file_version(id));
        self.cache.roots.get_or_insert_async(&root_key, load_root).await
    }

    pub async fn read_block(
        &self,
        class: ReadClass,
        id: SegmentId,
        extent: Extent,
    ) -> Result<Bytes, SegmentError> {
        let counters = self.directory.get_counters(Requester::Reader(class).get_class());
        let placeholder = match self.cache.blocks.get_value_or_guard_async(&(id, extent)).await {
            Ok(block) => {
                counters.cache_hit_count.fetch_add(1, Ordering::Relaxed);
                return Ok(block);
            }
            Err(placeholder) => placeholder,
        };
        counters.cache_miss_count.fetch_add(1, Ordering::Relaxed);
        let mut block = self.read_extent(class, id, extent).await?;
        if block.len() < MIN_UNCOPIED_BLOCK_LENGTH {
            block = Bytes::copy_from_slice(&block);
        }
        // The insertion fails only if the placeholder was removed; the block is valid either way.
        let _ = placeholder.insert(block.clone());
        Ok(block)
    }

    async fn read_extent(
        &self,
        class: ReadClass,
        id: SegmentId,
        extent: Extent,
    ) -> Result<Bytes, SegmentError> {
        self.read_current_file(class, id, |mut file| async move {
            if let Some(map_extent) = self.read_root(class, id).await?.blob_map {
                let (key, load_map) = ((id, map_extent), file.read_blob_map(map_extent));
                file.blob_map =
                    Some(self.cache.blob_maps.get_or_insert_async(&key, load_map).await?);
            }
            file.read_extent(extent).await
        })
        .await
    }

    /// Returns `None` if the file does not exist.
    pub async fn open_blob_file(
        &self,
        file_id: u64,
    ) -> Result<Option<Arc<dyn File>>, SegmentError> {
        let open_file =
            async { self.directory.blobs.open_file(file_id).await?.ok_or(SegmentError::Missing) };
        match self.open_cached_file(FileKey::Blob { file_id }, open_file).await {
            Err(SegmentError::Missing) => Ok(None),
            result => result.map(Some),
        }
    }

    async fn open_cached_file(
        &self,
        key: FileKey,
        open_file: impl Future<Output = Result<Arc<dyn File>, SegmentError>>,
    ) -> Result<Arc<dyn File>, SegmentError> {
        let file = self.open_files.cache.get_or_insert_async(&key, open_file).await?;
        self.schedule_close();
        Ok(file)
    }

    /// Runs `read` again if it fails on a file that has meanwhile been repaired or removed.
    async fn read_current_file<'a, T, F: Future<Output = Result<T, SegmentError>>>(
        &'a self,
        class: ReadClass,
        id: SegmentId,
        read: impl Fn(SegmentFile<'a>) -> F,
    ) -> Result<T, SegmentError> {
        let directory = &*self.directory;
        loop {
            let version = directory.get_file_version(id);
            let open_file = async { directory.open_file(&directory.get_segment_path(id)).await };
            let file = self.open_cached_file(FileKey::Segment { id, version }, open_file).await?;
            let (requester, reader) = (Requester::Reader(class), Some(self));
            match read(SegmentFile { directory, requester, id, file, blob_map: None, reader }).await
            {
                Err(SegmentError::Corrupt(_)) if directory.get_file_version(id) != version => {}
                result => return result,
            }
        }
    }

    fn schedule_close(&self) {
        if self.open_files.is_close_scheduled.swap(true, Ordering::SeqCst) {
            return;
        }
        let open_files = self.open_files.clone();
        self.directory.environment.spawn(self.pool, async move {
            tokio::time::sleep(OPEN_FILE_LIFETIME).await;
            open_files.is_close_scheduled.store(false, Ordering::SeqCst);
            // Draining closes each file outside the cache's lock.
            open_files.cache.drain().for_each(drop);
        });
    }
}
