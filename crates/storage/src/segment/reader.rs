//! Local segments as a [`ChunkSource`], with cached file handles, roots and index groups.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use forklog_env::{File, Pool};

use super::cache::{IndexKey, WeightedCache, create_cache};
use super::directory::{Counters, SegmentDirectory};
use super::file::SegmentFile;
use super::index::{Extent, GroupEntry, Root, decode_group};
use super::summary_file::read_chunk_summaries;
use super::{
    ChunkId, ChunkKey, ChunkReader, ChunkSource, ReadClass, SegmentError, SegmentId, SharedIndex,
    StoredSummaries, VerifiedBlock,
};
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

/// A chunk of a local segment.
pub struct SegmentChunk<'a> {
    pub(super) reader: &'a CachedReader,
    pub(super) class: ReadClass,
    pub(super) id: ChunkId,
}

impl SegmentChunk<'_> {
    fn get_counters(&self) -> &Counters {
        self.reader.directory.get_counters(Requester::Reader(self.class).get_class())
    }
}

#[async_trait]
impl ChunkSource for SegmentChunk<'_> {
    fn get_key(&self) -> ChunkKey {
        ChunkKey::Local(self.id)
    }

    async fn read_index(&self) -> Result<SharedIndex, SegmentError> {
        self.reader.read_chunk_index(self.class, self.id).await
    }

    /// Reads one block, which takes one permit of the I/O scheduler.
    async fn read_blocks(
        &self,
        index: &SharedIndex,
        block_range: Range<usize>,
    ) -> Result<Vec<VerifiedBlock>, SegmentError> {
        self.get_counters().cache_miss_count.fetch_add(1, Ordering::Relaxed);
        let extent = index.blocks[block_range.start].extent;
        let block = self.reader.read_extent(self.class, self.id.segment_id, extent).await?;
        Ok(vec![VerifiedBlock(block)])
    }

    async fn read_summaries(&self) -> Result<StoredSummaries, SegmentError> {
        read_chunk_summaries(&self.reader.directory, self.class, self.id).await.map(StoredSummaries)
    }

    fn record_memory_hit(&self, _byte_count: usize) {
        self.get_counters().cache_hit_count.fetch_add(1, Ordering::Relaxed);
    }
}

pub(super) struct CachedReader {
    pub directory: Arc<SegmentDirectory>,
    pool: Pool,
    open_files: Arc<OpenFiles>,
    pub chunks: ChunkReader,
}

impl CachedReader {
    pub fn new(directory: Arc<SegmentDirectory>, pool: Pool, cache_bytes: u64) -> Self {
        let open_files = OpenFiles {
            cache: create_cache(MAX_OPEN_FILE_COUNT, 1, |_| 1),
            is_close_scheduled: AtomicBool::new(false),
        };
        let chunks = ChunkReader::new(&directory.environment, pool, cache_bytes);
        Self { directory, pool, open_files: Arc::new(open_files), chunks }
    }

    async fn read_chunk_index(
        &self,
        class: ReadClass,
        ChunkId { segment_id: id, ordinal }: ChunkId,
    ) -> Result<SharedIndex, SegmentError> {
        let root = self.read_root(class, id).await?;
        let GroupEntry { first_ordinal, extent } = root.find_group(ordinal)?;
        let load_group = async {
            let group = decode_group(id, &self.read_extent(class, id, extent).await?);
            group.map(|group| SharedIndex { group: group.into(), index_in_group: 0 })
        };
        let key = IndexKey::Group(id, extent);
        let group = self.chunks.cache.indexes.get_or_insert_async(&key, load_group).await?.group;
        let index_in_group = (ordinal - first_ordinal) as usize;
        if index_in_group >= group.len() {
            return Err(SegmentError::Corrupt(format!("{id}: the index lacks chunk {ordinal}")));
        }
        Ok(SharedIndex { group, index_in_group })
    }

    async fn read_root(&self, class: ReadClass, id: SegmentId) -> Result<Arc<Root>, SegmentError> {
        let load_root = async {
            let root =
                self.read_current_file(class, id, |file| async move { file.read_root().await });
            root.await.map(Arc::new)
        };
        let root_key = (id, self.directory.get_file_version(id));
        self.chunks.cache.roots.get_or_insert_async(&root_key, load_root).await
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
                    Some(self.chunks.cache.blob_maps.get_or_insert_async(&key, load_map).await?);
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
