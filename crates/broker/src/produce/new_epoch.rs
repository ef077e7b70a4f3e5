//! Compares the first batch of a producer's new epoch with the stored batches whose digests cannot
//! decide: those without one, and those that can contain the batch without its first or last record.
//!
//! When librdkafka gives up on a record, it sends the unacknowledged records of all its partitions
//! again in a new epoch, in new batches. Only their contents show whether they are stored.

use bytes::Bytes;
use forklog_admission::ForkWork;
use forklog_cluster::protocol::PartitionAddress;
use forklog_cluster::{Result, TrafficClass, convert_batch_error};
use forklog_core::shard::{AppendError, EarlierBatch, Location, SessionId};
use forklog_kafka::records::{BatchError, BatchHeader, Fingerprint, Record, StoredBatch};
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

impl Client {
    /// `batch` is validated, and `header` starts a later epoch.
    pub(super) async fn compare_new_epoch(
        &self,
        address: PartitionAddress,
        (header, batch): (BatchHeader, Bytes),
        session_id: SessionId,
        deadline: Instant,
    ) -> Result<EpochComparison> {
        // A replay node has no producer state, and joins no cluster that appends without digests.
        if self.access.cluster.config.is_replay_node() {
            return Ok(EpochComparison::default());
        }
        let (access, (sender, receiver)) = (self.access.clone(), oneshot::channel());
        // It goes on after the deadline, so that a retry finds its blocks in the cache.
        self.access.cluster.environment.spawn(address.class.get_worker_pool(), async move {
            let (reader, batch) =
                (access.open_partition(address), StoredBatch::from_encoded(batch));
            let _ = sender.send(compare_batches(reader, header, batch, session_id).await);
        });
        finish_fork_work(deadline, async { receiver.await.map_err(|_| create_delay_error())? })
            .await
    }
}

async fn compare_batches(
    reader: PartitionReader<'_>,
    header: BatchHeader,
    batch: StoredBatch,
    session_id: SessionId,
) -> Result<EpochComparison> {
    let record_count = i64::from(header.record_count);
    let list_batches = move |ShardAccess { shard, .. }: ShardAccess, log: &PartitionAddress| {
        let mut batches = shard.list_earlier_epoch_batches(log.source.log_id, &header, session_id);
        let compared_offset = batches.last().map(|stored| stored.offsets.end);
        batches.retain(|EarlierBatch { offsets, digest, may_be_unanswered }| {
            digest.is_none()
                || (*may_be_unanswered && offsets.end - offsets.start > record_count + 1)
        });
        let mut candidates = Vec::new();
        for stored in batches {
            // Deleted records cannot be read, and older ones need not be.
            let mut prefix = shard.get_contents(&log.source, log.catalog_index)?;
            if stored.offsets.end > prefix.start {
                prefix.restrict(stored.offsets.start.max(prefix.start)..stored.offsets.end);
                let (source, timestamp) = (&log.source, header.base_timestamp);
                let found =
                    shard.find_timestamp_candidate(source, &prefix, prefix.start, timestamp)?;
                // An append must not wait for the object store.
                let is_local = |(_, location): &(_, Location)| match location {
                    Location::Sealed { chunk, .. } => {
                        chunk.object.is_none() || shard.has_local_copy(chunk)
                    }
                    Location::Cached(_) => true,
                };
                candidates.extend(found.filter(is_local).map(|_| stored));
            }
        }
        Ok((compared_offset, candidates))
    };
    let (compared_offset, candidates) =
        reader.logs.query_shard(&reader.address, list_batches).await?;
    for EarlierBatch { offsets, digest, .. } in candidates {
        let Some(stored) = reader.read_offsets(offsets.end - 1..offsets.end, 0).await?.pop() else {
            continue;
        };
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
    let batch = batch.decode()?;
    let first = batch.iter().next().expect("a validated batch has a record")?;
    for record in stored.decode()?.iter() {
        let record = record?;
        if record == (Record { offset: record.offset, ..first.clone() }) {
            return Ok(Some(record.offset));
        }
    }
    Ok(None)
}
