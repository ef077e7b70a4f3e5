//! Reads a batch that a replay node has merged with others.

use forklog_cluster::Result;
use forklog_kafka::records::StoredBatch;

use crate::partition_reader::PartitionReader;

impl PartitionReader<'_> {
    /// Returns the batch that holds `offset`, as its producer sent it.
    pub async fn read_original_batch(&self, offset: i64) -> Result<Option<StoredBatch>> {
        let batch = self.read_offsets(offset..offset + 1, 0).await?.pop();
        if !batch.as_ref().is_some_and(StoredBatch::is_merged) {
            return Ok(batch);
        }
        let reader = Self { address: self.address.clone(), needs_original_batches: true, ..*self };
        Ok(reader.read_offsets(offset..offset + 1, 0).await?.pop())
    }
}
