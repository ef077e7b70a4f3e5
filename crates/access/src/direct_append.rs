//! Appends batches for a client that is not a Kafka producer. Any node forwards them to the leader.

use bytes::Bytes;
use forklog_admission::name_largest_forks;
use forklog_cluster::protocol::{AppendToShard, DirectAppend, PartitionAddress};
use forklog_cluster::{RequestError, Result};
use forklog_core::catalog::ForkScope;
use forklog_core::shard::{AppendCondition, AppendError, AppendItem, AppendResult};
use forklog_kafka::records::{stamp_append_time, validate_and_visit_batch};
use forklog_logs::{FORK_WORK_TIMEOUT, RecordSummary, ShardAppend, Target};
use smallvec::smallvec;
use tokio::time::{Instant, timeout_at};

use crate::log_access::LogAccess;
use crate::principal::Principal;

impl LogAccess {
    /// Adds the largest forks to a refusal for disk space, if `principal` can see all forks. The names
    /// are cached, so a refused append waits for no controller.
    pub fn explain_append_error(&self, principal: &Principal, error: RequestError) -> RequestError {
        match principal.get_fork_scope() {
            ForkScope::All => name_largest_forks(error, &self.cluster.gossip.largest_forks.load()),
            _ => error,
        }
    }

    /// Checks `batch` against the rules of `target`, and gives it the append time if they say so.
    pub fn prepare_batch(&self, target: &Target, batch: Bytes) -> Result<Bytes> {
        target.check_writable()?;
        target.check_batch_size(&batch)?;
        let mut summary = RecordSummary::default();
        let (_, mut batch, _) =
            validate_and_visit_batch(batch, |record| summary.add_record(record))
                .map_err(|error| RequestError::new(error.get_error_code(), error))?;
        target.check_records(&self.cluster, &summary)?;
        if let Some(time_ms) = target.get_log_append_time(&self.cluster) {
            batch = stamp_append_time(batch, time_ms);
        }
        Ok(batch)
    }

    /// Appends a batch that the node has built, which can be sparse or a gap, if `condition` holds.
    /// The caller has authorized the write, and has checked `batch` and `partition`.
    ///
    /// The inner error is the shard's decision, and nothing was appended. After the outer error
    /// REQUEST_TIMED_OUT the outcome is unknown.
    pub async fn append_trusted_batch(
        &self,
        principal: &Principal,
        target: &Target,
        partition: u32,
        batch: Bytes,
        condition: AppendCondition,
        other_key_digest: Option<[u8; 16]>,
    ) -> Result<AppendResult> {
        let shard_id = target.get_shard_id(&self.cluster, partition);
        let address =
            principal.create_address(target, shard_id, target.get_source(partition).into());
        let PartitionAddress { class, shard_id, .. } = address;
        let byte_count = batch.len() as u64;
        let append = DirectAppend { address, batch, condition, other_key_digest };
        let result = self.cluster.call_shard_leader(class, shard_id, append).await;
        let result = result.map_err(|error| self.explain_append_error(principal, error))?;
        let meter = &self.metrics.throughput;
        Ok(result.inspect(|_| {
            meter.add_bytes(crate::Direction::Append, principal, (target, partition), byte_count)
        }))
    }
}

pub async fn handle_direct_append(
    access: &LogAccess,
    append: DirectAppend,
) -> Result<AppendResult> {
    let DirectAppend { address, batch, condition, other_key_digest } = append;
    let start_time = Instant::now();
    let deadline = start_time + FORK_WORK_TIMEOUT;
    let PartitionAddress { class, principal_key, shard_id, source, catalog_index } =
        access.open_partition(address).resolve_source().await?.address;
    let byte_count = batch.len();
    let item = AppendItem::new(&source, catalog_index, &batch, &access.cluster.map.load());
    let shard_append = ShardAppend {
        items: smallvec![AppendItem { other_key_digest, ..item }],
        batches: smallvec![batch],
        byte_count,
        condition: Some(condition),
        ..ShardAppend::default()
    };
    let pending = access
        .appender
        .start_append(class, principal_key, shard_id, shard_append, deadline)
        .await?;
    let results = pending.wait_for_results(&access.cluster);
    match timeout_at(deadline + FORK_WORK_TIMEOUT, results).await??[0] {
        Err(error @ AppendError::StaleCatalog) => Err(error.into()),
        result => {
            let appended_bytes = if result.is_ok() { byte_count as u64 } else { 0 };
            access.metrics.get_class(class).appended_bytes.inc_by(appended_bytes);
            access.record_append_latency(class, start_time, result.is_ok());
            Ok(result)
        }
    }
}

pub async fn handle_shard_append(
    access: &LogAccess,
    AppendToShard { shard_id, class, principal_key, items, condition }: AppendToShard,
) -> Result<Vec<AppendResult>> {
    let start_time = Instant::now();
    let deadline = start_time + FORK_WORK_TIMEOUT;
    let sizes = Vec::from_iter(items.iter().map(|(_, batch)| batch.len()));
    let (items, batches) = items.into_iter().unzip();
    let append = ShardAppend {
        items,
        batches,
        evidence: sizes.iter().map(|_| None).collect(),
        byte_count: sizes.iter().sum(),
        condition,
        ..ShardAppend::default()
    };
    let pending =
        access.appender.start_append(class, principal_key, shard_id, append, deadline).await?;
    let results = pending.wait_for_results(&access.cluster);
    let results = timeout_at(deadline + FORK_WORK_TIMEOUT, results).await??;
    let appended_sizes = results.iter().zip(sizes).filter(|(result, _)| result.is_ok());
    let appended_bytes = appended_sizes.map(|(_, size)| size as u64).sum();
    access.metrics.get_class(class).appended_bytes.inc_by(appended_bytes);
    access.record_append_latency(class, start_time, results.iter().all(|result| result.is_ok()));
    Ok(results.into_vec())
}
