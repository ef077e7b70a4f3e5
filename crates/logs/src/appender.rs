//! The interface through which every append reaches a log.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use forklog_cluster::protocol::ForwardedAppend;
use forklog_cluster::{Cluster, Result, TrafficClass};
use forklog_core::catalog::RequestGuard;
use forklog_core::shard::{AppendCondition, AppendItem, AppendResult, BatchEvidence, ShardOutput};
use forklog_core::{LogId, ShardId};
use forklog_replication::ReplicaError;
use smallvec::SmallVec;
use tokio::sync::oneshot;
use tokio::time::Instant;

/// Below the request timeouts of clients.
pub const FORK_WORK_TIMEOUT: Duration = Duration::from_secs(8);
/// A fork that was resolved longer ago is resolved again before an append.
pub const MAX_VALIDATION_AGE: Duration = Duration::from_millis(200);
/// Fork batches start a new entry past this size.
pub const MAX_FORK_ENTRY_SIZE: usize = 128 << 10;

/// The batches that one shard appends in one entry.
#[derive(Clone, Default)]
pub struct ShardAppend {
    pub items: SmallVec<[AppendItem; 2]>,
    pub batches: SmallVec<[Bytes; 2]>,
    /// One element for each item, unless the append has a `condition`.
    pub evidence: SmallVec<[Option<BatchEvidence>; 2]>,
    pub byte_count: usize,
    /// See `ShardCommand::AppendAt` for one batch, and `ShardCommand::AppendOnce` for several.
    pub condition: Option<AppendCondition>,
    /// The client connection that sent the batches.
    pub connection_id: u64,
    /// If present, only the leader of this term proposes the entry.
    pub term: Option<u64>,
}

impl ShardAppend {
    /// Returns the entry for another node, which proposes it only as the leader of `term`.
    pub fn into_forwarded(
        self,
        shard_id: ShardId,
        term: u64,
        admission_timeout: Duration,
    ) -> ForwardedAppend {
        ForwardedAppend {
            shard_id,
            term,
            admission_timeout,
            items: self.items.into_vec(),
            batches: self.batches.into_vec(),
            evidence: self.evidence.into_vec(),
            byte_count: self.byte_count,
            condition: self.condition,
        }
    }
}

/// One for each batch of a [`ShardAppend`].
pub type AppendResults = SmallVec<[AppendResult; 2]>;

/// By shard: logs and their new start offsets.
pub type NewStarts = BTreeMap<ShardId, Vec<(LogId, i64)>>;

pub type PendingOutput = oneshot::Receiver<Result<ShardOutput, ReplicaError>>;

/// Call it on the shard's leader.
pub async fn wait_for_results(cluster: &Cluster, output: PendingOutput) -> Result<AppendResults> {
    let output = output.await.unwrap_or(Err(ReplicaError::OutcomeUnknown))?;
    cluster.wait_for_owner_read().await;
    match output {
        ShardOutput::Appended(results) => Ok(results),
        output => unreachable!("an append returned {output:?}"),
    }
}

/// An append whose order is fixed. It is an enum, so that production's appends box no future.
pub enum PendingAppend {
    /// It is in the queue of this node's Raft host.
    Queued(PendingOutput),
    /// Another task waits for its results.
    Delegated(oneshot::Receiver<Result<AppendResults>>),
}

impl PendingAppend {
    /// After the error REQUEST_TIMED_OUT the outcome is unknown.
    pub async fn wait_for_results(self, cluster: &Cluster) -> Result<AppendResults> {
        match self {
            Self::Queued(output) => wait_for_results(cluster, output).await,
            Self::Delegated(results) => results.await.map_err(|_| ReplicaError::OutcomeUnknown)?,
        }
    }
}

/// Changes logs. A shard applies the appends of one class and connection in the order in which their
/// calls return. An error of such a call means that nothing was appended.
#[async_trait]
pub trait LogAppender: Send + Sync {
    /// Production never waits for admission.
    fn start_production_append(
        &self,
        shard_id: ShardId,
        append: ShardAppend,
    ) -> Result<PendingAppend>;

    /// Waits for admission until `deadline`.
    async fn start_fork_append(
        self: Arc<Self>,
        principal_key: u64,
        shard_id: ShardId,
        append: ShardAppend,
        deadline: Instant,
    ) -> Result<PendingAppend>;

    /// Commits `starts`, which must not be past the committed ends. With a `guard`, the catalog
    /// refuses a late request.
    async fn delete_records(&self, guard: Option<RequestGuard>, starts: NewStarts) -> Result<()>;
}

impl dyn LogAppender {
    /// Queues `append`, after admission if it is fork work.
    pub async fn start_append(
        self: &Arc<Self>,
        class: TrafficClass,
        principal_key: u64,
        shard_id: ShardId,
        append: ShardAppend,
        fork_deadline: Instant,
    ) -> Result<PendingAppend> {
        match class {
            TrafficClass::Production => self.start_production_append(shard_id, append),
            TrafficClass::Fork => {
                self.clone().start_fork_append(principal_key, shard_id, append, fork_deadline).await
            }
        }
    }
}
