//! Checks the first batch of a producer's new epoch.
//!
//! When librdkafka gives up on a record, it sends the unacknowledged records of all its partitions
//! again in a new epoch, in new batches. Only their contents show whether they are stored.

use std::sync::Arc;

use bytes::Bytes;
use forklog_core::shard::{LogSource, ReadError};
use forklog_kafka::protocol::ResponseError;
use forklog_kafka::records::{BatchError, Record, StoredBatch};
use tokio::time::Instant;

use crate::error::{RequestError, Result};
use crate::forks::{ForkWork, Target};
use crate::kafka::{Client, create_delay_error};
use crate::node::TrafficClass;
use crate::shards::{LogReader, ReadPlan, ShardMachine, convert_batch_error};

impl Client {
    /// Refuses the validated `batch` if it starts with a record of the producer's latest batches.
    /// Acknowledging it instead would lose a record that was really produced twice.
    ///
    /// Returns the `compared_offset` of its append.
    pub(super) async fn check_new_epoch(
        &self,
        target: &Target,
        source: LogSource,
        batch: Bytes,
        fork_deadline: Instant,
    ) -> Result<Option<i64>> {
        let (node, principal_key) = (self.node.clone(), self.principal.key);
        let (class, catalog_index) = (self.principal.get_class(target), target.get_catalog_index());
        let shard_id = target.get_placement().get_shard_id(source.log_id.partition);
        let check = self.node.environment.spawn_with_handle(class.get_worker_pool(), async move {
            let source = Arc::new(source);
            let reader = LogReader { node: &node, class, principal_key, shard_id, source };
            compare_batches(&reader, catalog_index, StoredBatch::from_encoded(batch), fork_deadline)
                .await
        });
        self.join_reader((class, check), fork_deadline).await
    }
}

async fn compare_batches(
    reader: &LogReader<'_>,
    catalog_index: u64,
    batch: StoredBatch,
    fork_deadline: Instant,
) -> Result<Option<i64>> {
    let LogReader { node, class, principal_key, shard_id, .. } = *reader;
    let (header, source) =
        (batch.parse_header().map_err(convert_batch_error)?, reader.source.clone());
    let plan_reads = move |ShardMachine { shard, .. }: &mut ShardMachine| {
        let start_offset = shard.get_offsets(&source, catalog_index)?.start;
        let batches = shard.list_earlier_epoch_batches(source.log_id, &header);
        let plans = (batches.iter().filter(|offsets| offsets.end > start_offset))
            .map(|offsets| ReadPlan::new(shard, &source, offsets.end - 1..offsets.end, 0));
        let plans = plans.collect::<Result<Vec<_>, _>>()?;
        Ok::<_, ReadError>((plans, batches.last().map(|offsets| offsets.end)))
    };
    let (plans, compared_offset) =
        node.access_shard(class.get_priority(), shard_id, plan_reads).await??;
    let mut result = Ok(compared_offset);
    for plan in plans {
        let stored_batches = reader.read_batches(plan).await?;
        if class == TrafficClass::Fork && Instant::now() >= fork_deadline {
            // The remaining reads only fill the cache for the retry.
            result = Err(create_delay_error());
            continue;
        }
        for stored_batch in stored_batches {
            if class == TrafficClass::Fork {
                let work =
                    ForkWork::Response { byte_count: stored_batch.bytes.len() + header.size };
                node.admission.pacer.admit_work(principal_key, work).await;
            }
            if let Some(offset) =
                find_first_record(&batch, &stored_batch).map_err(convert_batch_error)?
            {
                let message = format!(
                    "the batch starts producer epoch {} with a record that an earlier epoch stored at offset {offset}",
                    header.producer_epoch
                );
                return Err(RequestError::new(ResponseError::InvalidRecord, message));
            }
        }
    }
    result
}

/// Returns the offset at which `stored_batch` has the first record of `batch`.
fn find_first_record(
    batch: &StoredBatch,
    stored_batch: &StoredBatch,
) -> Result<Option<i64>, BatchError> {
    let batch = batch.decode()?;
    let first = batch.iter().next().expect("a validated batch has a record")?;
    if first.timestamp > stored_batch.get_max_timestamp() {
        return Ok(None);
    }
    for record in stored_batch.decode()?.iter() {
        let record = record?;
        if record == (Record { offset: record.offset, ..first.clone() }) {
            return Ok(Some(record.offset));
        }
    }
    Ok(None)
}
