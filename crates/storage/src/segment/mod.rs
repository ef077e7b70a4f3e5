//! Segments: immutable files of committed batches, logically identical on each replica.

mod blob_map;
mod block_compression;
mod builder;
mod cache;
mod chunk_reader;
mod chunk_source;
mod directory;
mod export;
mod file;
#[cfg(fuzzing)]
pub mod fuzzing;
mod index;
mod orphans;
mod output;
mod reader;
mod reclaim;
mod summary;
mod summary_cache;
mod summary_file;
mod transfer;
mod types;

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;

use bytes::Bytes;
use forklog_env::{Environment, Pool};
use forklog_kafka::records::{RecordPosition, StoredBatch};
use parking_lot::Mutex;

pub use self::builder::{MAX_BLOCK_LENGTH, encode_chunk};
pub(crate) use self::cache::MIN_UNCOPIED_BLOCK_LENGTH;
pub use self::cache::{WeightedCache, create_cache};
pub use self::chunk_reader::ChunkReader;
pub use self::chunk_source::{ChunkKey, ChunkSource, SharedIndex, StoredSummaries, VerifiedBlock};
use self::directory::SegmentDirectory;
pub use self::export::{ChunkHeader, ObjectFormat};
use self::file::{MAX_STEP_LENGTH, SegmentFile};
pub use self::index::{BlockIndex, ChunkIndex};
use self::index::{Root, decode_group, split_into_runs};
use self::output::{OutputRegistry, SegmentOutput};
use self::reader::CachedReader;
pub use self::reader::SegmentChunk;
pub use self::summary::BlockQuery;
pub use self::summary_file::build_summary_file;
use self::transfer::Import;
pub use self::transfer::{MAX_TRANSFER_LENGTH, SegmentManifest, TransferClass};
pub use self::types::{
    AppendMark, ChunkBatch, ChunkId, ClassStatistics, ReadClass, SegmentError, SegmentId,
    SegmentStatistics, SegmentStoreOptions,
};
use crate::blob::{Blob, BlobStore};
use crate::files::allow_not_found;
use crate::format::PAGE_SIZE;
use crate::scheduler::{IoClass, Requester};

#[derive(Debug)]
pub struct VerifiedSegment {
    /// The length of the index and the live blocks.
    pub byte_count: u64,
    /// Otherwise [`SegmentStore::retain_chunks`] has nothing to free.
    pub has_dead_chunks: bool,
}

async fn read_indexes(
    file: &mut SegmentFile<'_>,
    ordinals: &[u32],
) -> Result<Vec<ChunkIndex>, SegmentError> {
    let id = file.id;
    let root = file.load_layout().await?;
    root.check_ordinals(ordinals)?;
    let mut indexes = Vec::with_capacity(ordinals.len());
    while let Some(&ordinal) = ordinals.get(indexes.len()) {
        let (group, previous_count) = (root.find_group(ordinal)?, indexes.len());
        let chunks = decode_group(id, &file.read_extent(group.extent).await?)?;
        let is_requested = |other: &u32| ordinals[previous_count..].binary_search(other).is_ok();
        let chunks = (group.first_ordinal..).zip(chunks).filter(|pair| is_requested(&pair.0));
        indexes.extend(chunks.map(|(_, index)| index));
        if indexes.len() == previous_count {
            return Err(SegmentError::Corrupt(format!("{id}: the index lacks chunk {ordinal}")));
        }
    }
    Ok(indexes)
}

/// All segments of a node. Only reads with [`ReadClass::Fork`] may run on `Pool::Fork`. Each list
/// of `live_ordinals` is sorted.
pub struct SegmentStore {
    directory: Arc<SegmentDirectory>,
    outputs: Mutex<OutputRegistry>,
    catch_up_reader: CachedReader,
    fork_reader: CachedReader,
}

impl SegmentStore {
    /// Removes temporary files. Each segment that is listed afterwards is durable.
    pub async fn open(environment: &Environment, options: SegmentStoreOptions) -> io::Result<Self> {
        let directory = Arc::new(SegmentDirectory::open(environment, &options).await?);
        let create_reader = |pool, bytes| CachedReader::new(directory.clone(), pool, bytes);
        Ok(Self {
            outputs: Mutex::default(),
            catch_up_reader: create_reader(Pool::Background, options.catch_up_cache_bytes),
            fork_reader: create_reader(Pool::Fork, options.fork_cache_bytes),
            directory,
        })
    }

    pub fn get_blob_store(&self) -> Arc<BlobStore> {
        self.directory.blobs.clone()
    }

    /// Reads which blob files the existing segments refer to, and then lets the others be removed.
    /// Call it once, after the blobs of the WAL have been recovered.
    pub async fn recover_blob_references(&self) {
        reclaim::recover_blob_references(&self.directory).await;
    }

    /// Runs [`Self::recover_blob_references`], and then keeps erasing the blobs that no segment lists.
    pub async fn collect_blobs(&self) {
        self.recover_blob_references().await;
        orphans::erase_orphans(&self.directory).await
    }

    /// Writes or replaces a segment, atomically and durably. A chunk's ordinal is its index in
    /// `chunks`, and its batches are in offset order.
    pub async fn write_segment(&self, id: SegmentId, chunks: &[Vec<ChunkBatch>]) -> io::Result<()> {
        self.write_segment_at_pace(id, chunks, &[], false).await
    }

    /// A batch whose bytes were offered as one of `blobs` is referenced and not written again.
    /// With `is_paced`, it writes at about 35 MB/s, which WAL syncs do not notice.
    pub async fn write_segment_at_pace(
        &self,
        id: SegmentId,
        chunks: &[Vec<ChunkBatch>],
        blobs: &[Blob],
        is_paced: bool,
    ) -> io::Result<()> {
        let mut output =
            SegmentOutput::create(&self.directory, &self.outputs, Requester::Flush, id).await?;
        output.is_paced = is_paced;
        let root = builder::write_chunks(&mut output, id, chunks, blobs).await;
        Ok(output.finish(root).await?)
    }

    /// Returns the seal indexes of a shard's segments, sorted.
    pub async fn list_segments(&self, shard_id: u32) -> io::Result<Vec<u64>> {
        self.directory.list_segments(shard_id).await
    }

    /// Returns the bytes that a shard's files take on disk.
    pub async fn measure_shard(&self, shard_id: u32) -> io::Result<u64> {
        let path = self.directory.get_shard_path(shard_id);
        self.directory.environment.disk.measure_directory(&path).await
    }

    /// The length of the segment's file, without its blobs.
    pub async fn measure_segment(&self, id: SegmentId) -> io::Result<u64> {
        let path = self.directory.get_segment_path(id);
        self.directory.environment.disk.open_read_only(&path).await?.get_length().await
    }

    /// Returns the shards that have a directory, which can be empty.
    pub async fn list_shards(&self) -> io::Result<Vec<u32>> {
        let names = self.directory.environment.disk.list_directory(&self.directory.path).await?;
        Ok(names.iter().filter_map(|name| name.parse().ok()).collect())
    }

    /// Removes all files of a shard, including those of cancelled writes. None may be in progress.
    pub async fn remove_shard(&self, shard_id: u32) -> Result<(), SegmentError> {
        for seal_index in self.list_segments(shard_id).await? {
            reclaim::remove_segment(&self.directory, SegmentId { shard_id, seal_index }).await?;
        }
        let (disk, path) =
            (&self.directory.environment.disk, self.directory.get_shard_path(shard_id));
        for name in allow_not_found(disk.list_directory(&path).await)?.unwrap_or_default() {
            // A tombstone is removed once its blobs are free.
            if !name.ends_with(directory::TOMBSTONE_EXTENSION) {
                allow_not_found(disk.remove_file(&path.join(name)).await)?;
            }
        }
        Ok(())
    }

    /// Frees all other chunks, or removes the file if `live_ordinals` is empty. Idempotent.
    pub async fn retain_chunks(
        &self,
        id: SegmentId,
        live_ordinals: &[u32],
    ) -> Result<(), SegmentError> {
        if live_ordinals.is_empty() {
            reclaim::remove_segment(&self.directory, id).await
        } else {
            reclaim::free_dead_chunks(&self.directory, id, live_ordinals).await
        }
    }

    /// Returns the chunk as a source for [`Self::get_chunk_reader`] of the same `class`.
    pub fn open_chunk(&self, class: ReadClass, id: ChunkId) -> SegmentChunk<'_> {
        SegmentChunk { reader: self.get_reader(class), class, id }
    }

    pub fn get_chunk_reader(&self, class: ReadClass) -> &ChunkReader {
        &self.get_reader(class).chunks
    }

    /// See [`ChunkReader::read_batches`].
    pub async fn read_batches(
        &self,
        class: ReadClass,
        chunk: ChunkId,
        offset: i64,
        end_offset: i64,
        max_bytes: usize,
    ) -> Result<Vec<StoredBatch>, SegmentError> {
        let source = self.open_chunk(class, chunk);
        self.get_chunk_reader(class).read_batches(&source, offset..end_offset, max_bytes).await
    }

    /// See [`ChunkReader::find_timestamp`].
    pub async fn find_timestamp(
        &self,
        class: ReadClass,
        chunk: ChunkId,
        offsets: Range<i64>,
        timestamp: i64,
    ) -> Result<Option<RecordPosition>, SegmentError> {
        let source = self.open_chunk(class, chunk);
        self.get_chunk_reader(class).find_timestamp(&source, offsets, timestamp).await
    }

    /// See [`ChunkReader::select_blocks`]. `class` must be [`ReadClass::Fork`].
    pub async fn select_blocks(
        &self,
        class: ReadClass,
        chunk: ChunkId,
        part: Range<i64>,
        query: &BlockQuery,
        read_bytes: &AtomicUsize,
    ) -> Result<Vec<Range<i64>>, SegmentError> {
        let source = self.open_chunk(class, chunk);
        self.get_chunk_reader(class).select_blocks(&source, part, query, read_bytes).await
    }

    /// See [`ChunkReader::select_summarized_blocks`].
    pub async fn select_summarized_blocks(
        &self,
        class: ReadClass,
        chunk: ChunkId,
        query: &BlockQuery,
        read_bytes: &AtomicUsize,
    ) -> Result<Option<Vec<Range<i64>>>, SegmentError> {
        let source = self.open_chunk(class, chunk);
        self.get_chunk_reader(class).select_summarized_blocks(&source, query, read_bytes).await
    }

    /// Stores the result of [`build_summary_file`] until the segment is removed.
    pub async fn write_summary_file(
        &self,
        id: SegmentId,
        content: Bytes,
    ) -> Result<(), SegmentError> {
        summary_file::write_file(&self.directory, id, content).await
    }

    /// Verifies the index, the live blocks and the padding on disk.
    pub async fn verify_segment(
        &self,
        id: SegmentId,
        live_ordinals: &[u32],
    ) -> Result<VerifiedSegment, SegmentError> {
        let mut file = self.directory.open_for_repair(id).await?;
        let (root, live_extents) = file.read_live_extents(live_ordinals).await?;
        let index_length: u64 =
            root.groups.iter().map(|group| u64::from(group.extent.length)).sum();
        let mut byte_count = PAGE_SIZE as u64 + index_length;
        for run in split_into_runs(&live_extents, MAX_STEP_LENGTH) {
            let run_bytes = file.read_range(run.position, run.length).await?;
            run.split_content(&run_bytes)
                .try_for_each(|(extent, bytes)| extent.check_content(id, &bytes))?;
            byte_count += run.length as u64;
        }
        file.check_padding(&root).await?;
        Ok(VerifiedSegment {
            byte_count,
            has_dead_chunks: live_ordinals.len() < root.chunk_count as usize,
        })
    }

    /// Reads past the caches. `ordinals` are sorted.
    pub async fn read_chunk_indexes(
        &self,
        class: TransferClass,
        id: SegmentId,
        ordinals: &[u32],
    ) -> Result<Vec<ChunkIndex>, SegmentError> {
        read_indexes(&mut self.open_for_transfer(class, id).await?, ordinals).await
    }

    /// Reads whole chunks for an upload, past the caches. `ordinals` are sorted.
    pub async fn export_chunks(
        &self,
        id: SegmentId,
        ordinals: &[u32],
    ) -> Result<Vec<(ChunkIndex, Vec<VerifiedBlock>)>, SegmentError> {
        let mut file = self.directory.open_for_repair(id).await?;
        let indexes = read_indexes(&mut file, ordinals).await?;
        let extents = indexes.iter().flat_map(|index| &index.blocks).map(|block| block.extent);
        let (extents, mut blocks) = (Vec::from_iter(extents), Vec::new());
        for run in split_into_runs(&extents, MAX_STEP_LENGTH) {
            let run_bytes = file.read_range(run.position, run.length).await?;
            for (extent, bytes) in run.split_content(&run_bytes) {
                extent.check_content(id, &bytes)?;
                blocks.push(VerifiedBlock(bytes));
            }
        }
        let mut blocks = blocks.into_iter();
        let attach_blocks = |index: ChunkIndex| {
            let blocks = blocks.by_ref().take(index.blocks.len()).collect();
            (index, blocks)
        };
        Ok(indexes.into_iter().map(attach_blocks).collect())
    }

    async fn open_for_transfer(
        &self,
        class: TransferClass,
        id: SegmentId,
    ) -> Result<SegmentFile<'_>, SegmentError> {
        let file = self.directory.open_for_repair(id).await?;
        Ok(SegmentFile { requester: class.get_reader(), ..file })
    }

    /// Returns what a peer passes to [`Self::import_segment`] to copy `live_ordinals`.
    pub async fn describe_segment(
        &self,
        class: TransferClass,
        id: SegmentId,
        live_ordinals: Vec<u32>,
    ) -> Result<SegmentManifest, SegmentError> {
        let root = self.open_for_transfer(class, id).await?.read_root().await?;
        root.check_ordinals(&live_ordinals)?;
        let root_page = Root { blob_map: None, ..root }.encode_page();
        Ok(SegmentManifest { root_page, live_ordinals })
    }

    /// Serves a peer's import, which verifies the bytes. `length` is at most
    /// [`MAX_TRANSFER_LENGTH`].
    pub async fn read_segment_range(
        &self,
        class: TransferClass,
        id: SegmentId,
        position: u64,
        length: u32,
    ) -> Result<Bytes, SegmentError> {
        if length > MAX_TRANSFER_LENGTH || position > i64::MAX as u64 / 2 {
            return Err(SegmentError::from_invalid_input(format!(
                "position {position} is out of range, or length {length} exceeds \
                 {MAX_TRANSFER_LENGTH}"
            )));
        }
        let mut file = self.open_for_transfer(class, id).await?;
        file.load_layout().await?;
        file.read_range(position, length as usize).await
    }

    /// Copies a segment through `read_range(position, length)`, verifies its index and each live
    /// block, and installs it atomically. A block that is damaged on the peer is taken from the
    /// existing local file, if it is intact there.
    pub async fn import_segment<F: Future<Output = io::Result<Bytes>> + Send>(
        &self,
        class: TransferClass,
        id: SegmentId,
        manifest: SegmentManifest,
        read_range: impl Fn(u64, u32) -> F + Send + Sync,
    ) -> Result<(), SegmentError> {
        let mut local_file = self.directory.open_for_repair(id).await.ok();
        if let Some(file) = &mut local_file {
            // Without its root, the file still has the blocks that precede its first blob.
            let _ = file.load_layout().await;
        }
        let mut output =
            SegmentOutput::create(&self.directory, &self.outputs, class.get_writer(), id).await?;
        let root = Import { id, read_range, local_file }.copy_segment(&manifest, &mut output).await;
        output.finish(root).await
    }

    /// Takes no lock.
    pub fn get_statistics(&self) -> SegmentStatistics {
        SegmentStatistics {
            flush: self.directory.get_statistics(IoClass::Flush),
            catch_up: self.directory.get_statistics(IoClass::CatchUp),
            repair: self.directory.get_statistics(IoClass::Repair),
            fork: self.directory.get_statistics(IoClass::Fork),
        }
    }

    /// Returns the memory of the catch-up cache and of the fork cache. Takes no lock.
    pub fn get_cache_bytes(&self) -> [u64; 2] {
        [&self.catch_up_reader, &self.fork_reader].map(|reader| reader.chunks.get_cache_bytes())
    }

    /// Takes effect within a second, and takes no lock.
    pub fn set_fork_cache_capacity(&self, byte_count: u64) {
        self.fork_reader.chunks.set_cache_capacity(byte_count);
    }

    fn get_reader(&self, class: ReadClass) -> &CachedReader {
        match class {
            ReadClass::CatchUp => &self.catch_up_reader,
            ReadClass::Fork { .. } => &self.fork_reader,
        }
    }
}
