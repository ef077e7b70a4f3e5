//! What a read does about the batches that a replay node has merged.

use forklog_admission::ForkWork;
use forklog_cluster::{Result, convert_batch_error};
use forklog_kafka::records::StoredBatch;
use tokio::time::Instant;

use crate::partition_reader::PartitionReader;

impl PartitionReader<'_> {
    /// Removes the records below `offset` from a merged first batch. They can be deleted, below a fork's
    /// start, or at the offsets of a continuous fork's own records.
    pub(crate) fn cut_merged_start(
        &self,
        mut batches: Vec<StoredBatch>,
        offset: i64,
    ) -> Result<Vec<StoredBatch>> {
        if let Some(first) =
            batches.first().filter(|first| first.is_merged() && first.base_offset < offset)
        {
            let start_time = Instant::now();
            let slices = first.slice_offsets(offset..i64::MAX).map_err(convert_batch_error)?;
            batches.splice(..1, slices);
            let work = ForkWork::Computation { duration: start_time.elapsed() };
            self.admission.pacer.charge_work(self.address.principal_key, work);
        }
        Ok(batches)
    }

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
