//! Handles the batches that a cluster has stored without a digest, below protocol version 4.

use std::sync::Arc;

use forklog_core::LogId;
use forklog_core::shard::Appended;
use forklog_kafka::protocol::ResponseError;
use forklog_kafka::records::{BatchDigest, BatchHeader, validate_produced_batch};
use tokio::time::Instant;

use super::PartitionAppend;
use crate::error::{RequestError, Result};
use crate::forks::Target;
use crate::kafka::finish_fork_work;
use crate::node::{Node, TrafficClass};
use crate::shards::{LogReader, ReadPlan, ShardMachine, convert_batch_error};

/// Returns the `compared_offset` without which `ShardCommand::Append` starts no new epoch.
pub(super) async fn find_earlier_epoch_end(
    node: &Node,
    class: TrafficClass,
    (target, log_id): (&Target, LogId),
    header: BatchHeader,
) -> Result<Option<i64>> {
    let shard_id = target.get_placement().get_shard_id(log_id.partition);
    let find_end =
        move |machine: &mut ShardMachine| machine.shard.find_earlier_epoch_end(log_id, &header);
    node.access_shard(class.get_priority(), shard_id, find_end).await
}

async fn read_digest(reader: LogReader<'_>, offset: i64) -> Result<Option<BatchDigest>> {
    let source = reader.source.clone();
    let plan_read = move |machine: &mut ShardMachine| {
        ReadPlan::new(&machine.shard, &source, offset..offset + 1, 0)
    };
    let plan = reader.node.access_shard(reader.class.get_priority(), reader.shard_id, plan_read);
    let Some(batch) = reader.read_batches(plan.await??).await?.pop() else { return Ok(None) };
    let (.., content) = validate_produced_batch(batch.bytes).map_err(convert_batch_error)?;
    Ok(content.map(|content| content.digest))
}

impl PartitionAppend {
    /// Succeeds if the records at `appended`, which the shard matched by sequence, are the batch's.
    /// Otherwise sets `stored_digest`, with which the shard decides the next attempt.
    pub(super) async fn compare_with_original(
        &mut self,
        node: &Arc<Node>,
        (class, principal_key): (TrafficClass, u64),
        (target, appended): (&Target, Appended),
        deadline: Instant,
    ) -> Result<Appended> {
        let (header, digest) = self.header.zip(self.digest).expect("the batch was validated");
        let last_offset = appended.base_offset + i64::from(header.record_count) - 1;
        if last_offset >= appended.start_offset {
            let (reader_node, partition) = (node.clone(), self.partition as u32);
            let shard_id = target.get_placement().get_shard_id(partition);
            let source = Arc::new(target.get_source(partition));
            let read = node.environment.spawn_with_handle(class.get_worker_pool(), async move {
                let mut reader =
                    LogReader { node: &reader_node, class, principal_key, shard_id, source };
                reader.source = Arc::new(reader.resolve_source().await?);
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
