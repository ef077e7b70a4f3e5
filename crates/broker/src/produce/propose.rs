//! The fourth stage: groups a request's batches into Raft entries, queues them in their shards, and
//! waits for their results.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use forklog_access::LogAccess;
use forklog_cluster::{Result, TrafficClass};
use forklog_core::ShardId;
use forklog_core::shard::{AppendError, Appended};
use forklog_kafka::protocol::ResponseError;
use forklog_logs::{MAX_FORK_ENTRY_SIZE, PendingAppend, ShardAppend};
use smallvec::SmallVec;
use tokio::time::{Instant, timeout_at};

use super::forwarding::{ForwardableEntry, ForwardingOrder};
use super::outcome::{PartitionAppend, ProduceOutcome};
use super::validate::PreparedBatch;
use crate::client::Client;

/// For each batch of an entry, the index of its [`PartitionAppend`].
type PartitionIndexes = SmallVec<[usize; 2]>;

/// The batches of one request that one shard appends in one entry.
#[derive(Default)]
struct ShardEntry {
    append: ShardAppend,
    partition_indexes: PartitionIndexes,
}

/// Production sorts first, so it is queued before any wait for fork admission.
#[derive(Default)]
pub(super) struct ShardEntries(BTreeMap<(TrafficClass, ShardId), SmallVec<[ShardEntry; 1]>>);

impl ShardEntries {
    /// `append` belongs to `prepared`, and has `partition_index` in the request's outcome.
    pub fn add_batch(
        &mut self,
        prepared: PreparedBatch,
        partition_index: usize,
        append: &mut PartitionAppend,
    ) {
        let PreparedBatch { key, item, batch, evidence, refusal, may_be_repartitioned } = prepared;
        append.may_be_repartitioned = may_be_repartitioned;
        if let Some(refusal) = refusal {
            append.result = Err(refusal);
        }
        let entry = select_entry(self.0.entry(key).or_default(), key.0, &batch);
        if let Some(evidence) = &evidence {
            append.digest = Some(evidence.content.digest);
            entry.append.byte_count += size_of_val(&evidence.content.fingerprints[..]);
        }
        entry.append.evidence.push(evidence);
        entry.append.byte_count += batch.len();
        entry.append.items.push(item);
        entry.append.batches.push(batch);
        entry.partition_indexes.push(partition_index);
    }

    /// Returns once the entries are queued in their shards, which fixes their order.
    pub async fn propose(
        self,
        client: &Client,
        connection_id: u64,
        fork_deadline: Instant,
        mut forwarding: Option<&mut ForwardingOrder>,
    ) -> SmallVec<[Proposal; 1]> {
        let (appender, principal_key) = (&client.access.appender, client.principal.key);
        let mut proposals = SmallVec::new();
        for ((class, shard_id), entries) in self.0 {
            for ShardEntry { mut append, partition_indexes } in entries {
                append.connection_id = connection_id;
                let order = forwarding.as_mut().filter(|_| class == TrafficClass::Production);
                let copy = order.and_then(|order| order.copy_entry(shard_id, &append));
                let pending = appender
                    .start_append(class, principal_key, shard_id, append, fork_deadline)
                    .await
                    .map_err(|error| client.access.explain_append_error(&client.principal, error));
                proposals.push(Proposal { class, shard_id, partition_indexes, pending, copy });
            }
        }
        proposals
    }
}

/// Returns the last of a shard's `entries`, or a new one if `batch` would make that too large.
fn select_entry<'a>(
    entries: &'a mut SmallVec<[ShardEntry; 1]>,
    class: TrafficClass,
    batch: &Bytes,
) -> &'a mut ShardEntry {
    let is_full = |entry: &ShardEntry| {
        class == TrafficClass::Fork && entry.append.byte_count + batch.len() > MAX_FORK_ENTRY_SIZE
    };
    if entries.last().is_none_or(is_full) {
        entries.push(ShardEntry::default());
    }
    entries.last_mut().expect("an entry was just added")
}

/// One entry that is queued in its shard, or has been refused.
pub(super) struct Proposal {
    class: TrafficClass,
    shard_id: ShardId,
    partition_indexes: PartitionIndexes,
    pending: Result<PendingAppend>,
    copy: Option<Box<ForwardableEntry>>,
}

impl Proposal {
    /// Sets the results of the entry's batches in `outcome`. A fork's comparison with a stored batch
    /// gets `fork_timeout` instead of `deadline`.
    pub async fn collect_results(
        self,
        (access, principal_key): (&Arc<LogAccess>, u64),
        outcome: &mut ProduceOutcome,
        (deadline, fork_timeout): (Instant, Duration),
    ) {
        let Self { class, shard_id, partition_indexes, pending, mut copy } = self;
        let mut results =
            async { timeout_at(deadline, pending?.wait_for_results(&access.cluster)).await? }.await;
        let mut is_forwarded = false;
        if let Err(error) = &results {
            Box::pin(access.cluster.delay_refusal(class, shard_id, error)).await;
            if let Some(copy) = copy.as_mut()
                && error.is(ResponseError::NotLeaderOrFollower)
                && let Some(answer) = Box::pin(copy.send_to_leader(&access.cluster, shard_id)).await
            {
                (results, is_forwarded) = (answer, true);
            }
        }
        if let Some(copy) = copy
            && results.as_ref().is_ok_and(|results| results.iter().all(|result| result.is_ok()))
        {
            copy.report_success();
        }
        for (position, index) in partition_indexes.into_iter().enumerate() {
            let append = &mut outcome.partitions[index];
            append.is_forwarded = is_forwarded;
            append.shard_error = results.as_ref().ok().and_then(|all| all[position].err());
            if append.shard_error == Some(AppendError::NotStored) {
                continue;
            }
            append.result =
                results.as_ref().map_err(Clone::clone).and_then(|results| Ok(results[position]?));
            if let Ok(appended @ Appended { is_unverified: true, .. }) = append.result
                && let Ok(target) = &outcome.topics[append.topic_index].1
            {
                let deadline = if class == TrafficClass::Fork {
                    Instant::now() + fork_timeout
                } else {
                    deadline
                };
                let comparison = append.compare_with_original(
                    access,
                    (class, principal_key),
                    (target, appended),
                    deadline,
                );
                append.result = Box::pin(comparison).await;
            }
        }
    }
}
