//! Compares the first batch of a producer's new epoch with the stored batches whose digests cannot
//! decide: those without one, and those that can contain the batch without its first or last record.
//!
//! When librdkafka gives up on a record, it sends the unacknowledged records of all its partitions
//! again in a new epoch, in new batches. Only their contents show whether they are stored.

use bytes::Bytes;
use forklog_admission::ForkWork;
use forklog_cluster::protocol::{ListEarlierBatches, PartitionAddress};
use forklog_cluster::{Cluster, RequestError, Result, TrafficClass, convert_batch_error};
use forklog_core::shard::{AppendError, EarlierBatch, SessionId};
use forklog_kafka::protocol::ResponseError;
use forklog_kafka::records::{
    BATCH_HEADER_SIZE, BatchError, BatchHeader, Fingerprint, Record, StoredBatch,
};
use forklog_logs::{PartitionReader, ShardAccess};
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::client::Client;
use crate::deadlines::{create_delay_error, finish_fork_work};

#[derive(Default)]
pub(super) struct EpochComparison {
    /// The end of the producer's earlier batches.
    pub compared_offset: Option<i64>,
    /// That of the first record of a stored batch that contains the batch. With it the shard treats
    /// the batch like a leading part of that one.
    pub first_fingerprint: Option<Fingerprint>,
}

/// `batch` is validated, and `header` starts a later epoch.
pub(super) async fn compare_new_epoch(
    client: &Client,
    address: PartitionAddress,
    (header, batch): (BatchHeader, Bytes),
    session_id: SessionId,
    deadline: Instant,
) -> Result<EpochComparison> {
    let cluster = &client.access.cluster;
    let (access, (sender, receiver)) = (client.access.clone(), oneshot::channel());
    // It goes on after the deadline, so that a retry finds its blocks in the cache.
    cluster.environment.spawn(address.class.get_worker_pool(), async move {
        let reader = access.open_partition(address);
        let comparison = async {
            let earlier_batches =
                list_earlier_batches(&access.cluster, &reader, (header, &batch), session_id);
            let earlier_batches = earlier_batches.await?;
            compare_batches(&access.cluster, &reader, (header, batch), earlier_batches).await
        };
        let _ = sender.send(comparison.await);
    });
    finish_fork_work(deadline, async { receiver.await.map_err(|_| create_delay_error())? }).await
}

/// A replay node has no producer state, and asks the leader.
async fn list_earlier_batches(
    cluster: &Cluster,
    reader: &PartitionReader<'_>,
    (header, batch): (BatchHeader, &Bytes),
    session_id: SessionId,
) -> Result<Vec<EarlierBatch>> {
    let PartitionAddress { class, shard_id, .. } = reader.address;
    let log_id = reader.address.source.log_id;
    if cluster.config.is_replay_node() {
        let leader = cluster.gossip.get_view().get_shard(shard_id).leader;
        let leader = leader
            .ok_or_else(|| RequestError::not_leader(format!("shard {shard_id} has no leader")))?;
        let header = batch.slice(..BATCH_HEADER_SIZE);
        let request = ListEarlierBatches { shard_id, class, log_id, header, session_id };
        return cluster.call(leader, class, request).await;
    }
    let list_batches = move |access: ShardAccess, _: &PartitionAddress| {
        Ok(access.shard.list_earlier_epoch_batches(log_id, &header, session_id))
    };
    reader.logs.query_shard(&reader.address, list_batches).await
}

/// Storing the batch could duplicate records, and a success without storing it could lose them.
fn create_unchecked_error() -> RequestError {
    let message = "the batch starts a producer epoch and may repeat records of an earlier batch, which \
                   are deleted and cannot be compared; send new records through a new producer";
    RequestError::new(ResponseError::InvalidRecord, message)
}

/// Returns those of `batches` that can have a record with `timestamp`. Fails if one is deleted.
async fn select_candidates(
    reader: &PartitionReader<'_>,
    batches: Vec<EarlierBatch>,
    timestamp: i64,
) -> Result<Vec<EarlierBatch>> {
    let select_batches = move |ShardAccess { shard, .. }: ShardAccess, log: &PartitionAddress| {
        let mut candidates = Vec::new();
        for stored in batches {
            let mut prefix = shard.get_contents(&log.source, log.catalog_index)?;
            // Compaction can have removed the records below the horizon.
            if stored.offsets.end <= prefix.start.max(prefix.base.horizon) {
                return Err(create_unchecked_error());
            }
            // The search by timestamp would skip a deleted leading part.
            let is_partly_deleted = stored.offsets.start < prefix.start;
            prefix.restrict(stored.offsets.start.max(prefix.start)..stored.offsets.end);
            if is_partly_deleted
                || shard
                    .find_timestamp_candidate(&log.source, &prefix, prefix.start, timestamp)?
                    .is_some()
            {
                candidates.push(stored);
            }
        }
        Ok(candidates)
    };
    reader.logs.query_shard(&reader.address, select_batches).await
}

async fn compare_batches(
    cluster: &Cluster,
    reader: &PartitionReader<'_>,
    (header, batch): (BatchHeader, Bytes),
    mut earlier_batches: Vec<EarlierBatch>,
) -> Result<EpochComparison> {
    let (record_count, batch) = (i64::from(header.record_count), StoredBatch::from_encoded(batch));
    let compared_offset = earlier_batches.last().map(|stored| stored.offsets.end);
    // Then the stored batches' headers do not bound their producer's timestamps.
    let is_stamped = batch.get_log_append_time().is_some();
    earlier_batches.retain(|stored| {
        let bounds =
            stored.timestamp_bounds.filter(|_| !is_stamped || stored.has_create_time_bounds);
        let can_have = |timestamp| bounds.is_none_or(|(min, max)| (min..=max).contains(&timestamp));
        match stored.digest {
            None => can_have(header.base_timestamp),
            Some(_) => {
                stored.may_be_unanswered
                    && stored.offsets.end - stored.offsets.start > record_count + 1
                    && can_have(header.max_timestamp)
            }
        }
    });
    if earlier_batches.is_empty() {
        return Ok(EpochComparison { compared_offset, first_fingerprint: None });
    }
    if cluster.config.is_replay_node() {
        // The shard cache then has those batches.
        reader.logs.confirm_offsets(&reader.address).await?;
    }
    let timestamp = if is_stamped { 0 } else { header.base_timestamp };
    let candidates = select_candidates(reader, earlier_batches, timestamp).await?;
    for EarlierBatch { offsets, digest, .. } in candidates {
        let stored = reader.read_original_batch(offsets.end - 1).await?;
        let stored = stored
            .filter(|stored| stored.base_offset <= offsets.start)
            .ok_or_else(create_unchecked_error)?;
        let start_time = Instant::now();
        let offset = find_first_record(&batch, &stored).map_err(convert_batch_error)?;
        if reader.address.class == TrafficClass::Fork {
            let work = ForkWork::Computation { duration: start_time.elapsed() };
            reader.admission.pacer.charge_work(reader.address.principal_key, work);
        }
        match (offset, digest) {
            // A success instead would lose a record that was really produced twice.
            (Some(_), None) => {
                return Err(AppendError::ResentInNewEpoch { epoch: header.producer_epoch }.into());
            }
            (Some(offset), Some(digest)) if offset + record_count < offsets.end => {
                let first_fingerprint = Some(digest.first_fingerprint);
                return Ok(EpochComparison { compared_offset, first_fingerprint });
            }
            _ => {}
        }
    }
    Ok(EpochComparison { compared_offset, first_fingerprint: None })
}

/// Returns the offset at which `stored` has the first record of `batch`.
fn find_first_record(batch: &StoredBatch, stored: &StoredBatch) -> Result<Option<i64>, BatchError> {
    let batch = batch.decode()?.with_create_times();
    let first = batch.iter().next().expect("a validated batch has a record")?;
    for record in stored.decode()?.with_create_times().iter() {
        let record = record?;
        if record == (Record { offset: record.offset, ..first.clone() }) {
            return Ok(Some(record.offset));
        }
    }
    Ok(None)
}
