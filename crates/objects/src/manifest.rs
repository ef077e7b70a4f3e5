//! Manifests: objects that list contiguous uploaded chunks of one log.

use std::io;
use std::num::NonZeroU32;

use forklog_core::shard::{Chunk, ObjectId, ObjectRange};
use forklog_core::{LogId, ShardId};
use forklog_storage::{ObjectFormat, SegmentError};

use crate::client::StoreClient;

impl StoreClient {
    pub async fn upload_manifest(
        &self,
        shard_id: ShardId,
        epoch: u32,
        log_id: LogId,
        chunks: &[Chunk],
    ) -> io::Result<ObjectRange> {
        let content = ObjectFormat::Manifest.encode_value(&(log_id, chunks));
        let header_length = NonZeroU32::new(content.len() as u32).expect("it has an envelope");
        let object_id = self.upload_object(shard_id, epoch, vec![content]).await?;
        Ok(ObjectRange { object_id, position: 0, header_length, compressed_length: None })
    }

    /// Returns the log and the chunks of a manifest.
    pub async fn read_manifest(
        &self,
        shard_id: ShardId,
        object_id: ObjectId,
    ) -> Result<(LogId, Vec<Chunk>), SegmentError> {
        ObjectFormat::Manifest.decode_value(&self.read_object(shard_id, object_id, None).await?)
    }
}
