//! Handles the batches that release 0.1 has stored without a digest.

use std::sync::Arc;

use forklog_access::LogAccess;
use forklog_cluster::protocol::PartitionAddress;
use forklog_cluster::{RequestError, Result, TrafficClass, convert_batch_error};
use forklog_core::shard::Appended;
use forklog_kafka::protocol::ResponseError;
use forklog_kafka::records::{BatchDigest, validate_and_visit_batch};
use forklog_logs::{PartitionReader, Target};
use tokio::time::Instant;

use super::outcome::PartitionAppend;
use crate::deadlines::finish_fork_work;

async fn read_digest(reader: PartitionReader<'_>, offset: i64) -> Result<Option<BatchDigest>> {
    let Some(batch) = reader.read_original_batch(offset).await? else {
        return Ok(None);
    };
    let (.., content) =
        validate_and_visit_batch(batch.bytes, |_| ()).map_err(convert_batch_error)?;
    Ok(content.map(|content| content.digest))
}

impl PartitionAppend {
    /// Succeeds if the records at `appended`, which the shard matched by sequence, are the batch's.
    /// Otherwise sets `stored_digest`, with which the shard decides the next attempt.
    pub async fn compare_with_original(
        &mut self,
        access: &Arc<LogAccess>,
        (class, principal_key): (TrafficClass, u64),
        (target, appended): (&Target, Appended),
        deadline: Instant,
    ) -> Result<Appended> {
        let (header, digest) = self.header.zip(self.digest).expect("the batch was validated");
        let last_offset = appended.base_offset + i64::from(header.record_count) - 1;
        if last_offset >= appended.start_offset {
            let (task_access, partition) = (access.clone(), self.partition as u32);
            let shard_id = target.get_shard_id(&access.cluster, partition);
            let source = Arc::new(target.get_source(partition));
            let catalog_index = target.get_catalog_index();
            let address =
                PartitionAddress { class, principal_key, shard_id, source, catalog_index };
            let read =
                access.cluster.environment.spawn_with_handle(class.get_worker_pool(), async move {
                    let reader = task_access.open_partition(address).resolve_source().await?;
                    read_digest(reader, last_offset).await
                });
            self.stored_digest = finish_fork_work(deadline, read).await?;
        }
        if self.stored_digest.is_some_and(|stored| stored.records == digest.records) {
            return Ok(appended);
        }
        let message = format!(
            "the log has other or deleted records for the sequence {}",
            header.base_sequence
        );
        Err(RequestError::new(ResponseError::OutOfOrderSequenceNumber, message))
    }
}
