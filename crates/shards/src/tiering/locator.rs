//! Lists a log's uploaded chunks, for read-ahead and for replay nodes.

use async_trait::async_trait;
use forklog_cluster::Result;
use forklog_cluster::protocol::ChunkAddress;
use forklog_core::shard::{Chunk, Shard};
use forklog_core::{LogId, ShardId};
use forklog_objects::{ChunkLocator, ReadPurpose};
use forklog_storage::ReadClass;

use super::state::Tiering;

const MAX_LISTED_CHUNKS: usize = 128;

impl Tiering {
    /// See `ListUploadedChunks`. With `is_for_local_reader`, the list ends at the first local copy.
    pub async fn list_uploaded_chunks(
        &self,
        class: ReadClass,
        shard_id: ShardId,
        log_id: LogId,
        offset: i64,
        is_for_local_reader: bool,
    ) -> Result<Vec<Chunk>> {
        let list = move |shard: &Shard| {
            let chunks = shard.list_uploaded_chunks(log_id, offset, MAX_LISTED_CHUNKS).into_iter();
            Vec::from_iter(
                chunks.take_while(|chunk| !(is_for_local_reader && shard.has_local_copy(chunk))),
            )
        };
        match self.query_shard(shard_id, list).await?[..] {
            [chunk] if chunk.is_manifest() => {
                let address = ChunkAddress { shard_id, log_id, chunk };
                let reader = self.objects.get_reader(class);
                let chunks = reader.read_manifest(self, address, ReadPurpose::Maintenance).await?;
                Ok(chunks.iter().copied().filter(|chunk| chunk.end_offset > offset).collect())
            }
            ref chunks => Ok(chunks.to_vec()),
        }
    }
}

#[async_trait]
impl ChunkLocator for Tiering {
    async fn list_remote_chunks(
        &self,
        class: ReadClass,
        shard_id: ShardId,
        log_id: LogId,
        offset: i64,
    ) -> Result<Vec<Chunk>> {
        self.list_uploaded_chunks(class, shard_id, log_id, offset, true).await
    }

    async fn is_deleted(&self, ChunkAddress { shard_id, log_id, chunk }: ChunkAddress) -> bool {
        let find_chunk = move |shard: &Shard| shard.find_chunk(log_id, chunk.base_offset);
        matches!(self.query_shard(shard_id, find_chunk).await, Ok(None))
    }
}
