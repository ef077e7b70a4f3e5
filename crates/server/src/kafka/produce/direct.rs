//! Appends one batch for a client that is not a Kafka producer. Any node forwards it to the leader.

use std::sync::Arc;

use bytes::Bytes;
use forklog_core::ShardId;
use forklog_core::shard::{AppendCondition, AppendError, AppendItem, AppendResult, LogSource};
use forklog_kafka::records::validate_batch;
use serde::{Deserialize, Serialize};
use smallvec::smallvec;
use tokio::time::{Instant, timeout_at};

use super::{ShardAppend, propose_append};
use crate::error::{RequestError, Result};
use crate::forks::{Principal, Target};
use crate::kafka::FORK_WORK_TIMEOUT;
use crate::node::{Node, TrafficClass};
use crate::shards::{LogReader, ShardRequest};

#[derive(Serialize, Deserialize)]
pub(crate) struct DirectAppend {
    class: TrafficClass,
    principal_key: u64,
    shard_id: ShardId,
    source: LogSource,
    catalog_index: u64,
    batch: Bytes,
    condition: AppendCondition,
}

impl Node {
    /// Appends one encoded batch, if `condition` holds.
    /// A batch with a producer ID is also deduplicated. The caller has authorized the write.
    ///
    /// The inner error is the shard's decision, and nothing was appended. After the outer error
    /// REQUEST_TIMED_OUT the outcome is unknown.
    pub(crate) async fn append_batch(
        self: &Arc<Self>,
        principal: &Principal,
        target: &Target,
        partition: impl Into<i64>,
        batch: Bytes,
        condition: AppendCondition,
    ) -> Result<AppendResult> {
        let partition = target.check_partition(partition)?;
        target.check_batch_size(&batch)?;
        let (_, batch) = validate_batch(batch)
            .map_err(|error| RequestError::new(error.get_error_code(), error))?;
        let class = principal.get_class(target);
        let shard_id = target.get_placement().get_shard_id(partition);
        let append = DirectAppend {
            class,
            principal_key: principal.key,
            shard_id,
            source: target.get_source(partition),
            catalog_index: target.get_catalog_index(),
            batch,
            condition,
        };
        self.call_shard_leader(class, shard_id, ShardRequest::Append(append)).await
    }
}

pub(crate) async fn handle_direct_append(
    node: &Arc<Node>,
    append: DirectAppend,
) -> Result<AppendResult> {
    let DirectAppend { class, principal_key, shard_id, mut source, batch, .. } = append;
    let deadline = Instant::now() + FORK_WORK_TIMEOUT;
    if !source.prefix.is_resolved() {
        let reader = LogReader { node, class, principal_key, shard_id, source: Arc::new(source) };
        source = reader.resolve_source().await?;
    }
    let byte_count = batch.len();
    let shard_append = ShardAppend {
        items: smallvec![AppendItem::new(&source, append.catalog_index, &batch)],
        batches: smallvec![batch],
        byte_count,
        condition: Some(append.condition),
        ..ShardAppend::default()
    };
    let proposal =
        propose_append(node, class, principal_key, shard_id, shard_append, deadline).await?;
    match timeout_at(deadline + FORK_WORK_TIMEOUT, proposal).await??[0] {
        Err(error @ AppendError::StaleCatalog) => Err(error.into()),
        result => {
            let appended_bytes = if result.is_ok() { byte_count as u64 } else { 0 };
            node.metrics.get_class(class).appended_bytes.inc_by(appended_bytes);
            Ok(result)
        }
    }
}
