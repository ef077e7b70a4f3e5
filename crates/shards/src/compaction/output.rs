//! Replicates the batches of a base in small entries, as fork work.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use forklog_admission::check_replica_capacity;
use forklog_cluster::{RequestError, Result, TrafficClass};
use forklog_core::shard::{CompactionCommand, PassCompletion, ShardCommand, encode_with_batches};
use forklog_core::{LogId, ShardId, TopicId};
use forklog_env::Pool;
use forklog_kafka::protocol::ResponseError;
use forklog_logs::{MAX_BATCH_BYTES, MAX_FORK_ENTRY_SIZE, wait_for_results};
use forklog_replication::Priority;
use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::time::sleep;

use super::PRINCIPAL_KEY;
use super::input::TimedBatches;
use crate::appender::propose_entry;
use crate::service::ShardService;

const MAX_ENTRIES_IN_FLIGHT: usize = 8;
const BACKLOG_RETRY_DELAY: Duration = Duration::from_millis(20);

pub(super) struct BaseWriter<'a> {
    service: &'a ShardService,
    shard_id: ShardId,
    log_id: LogId,
    base_id: TopicId,
    /// Those of the next entry.
    batches: TimedBatches,
    byte_count: usize,
    /// Of the proposed entries.
    written_bytes: u64,
    commits: VecDeque<BoxFuture<'static, Result<()>>>,
}

impl<'a> BaseWriter<'a> {
    pub fn new(
        service: &'a ShardService,
        shard_id: ShardId,
        log_id: LogId,
        base_id: TopicId,
    ) -> Self {
        let (batches, commits) = Default::default();
        Self {
            service,
            shard_id,
            log_id,
            base_id,
            batches,
            byte_count: 0,
            written_bytes: 0,
            commits,
        }
    }

    /// The last batch stays buffered for [`Self::complete_base`].
    pub async fn write_batches(&mut self, batches: TimedBatches) -> Result<()> {
        for (batch, append_time_ms) in batches {
            if batch.bytes.len() > MAX_BATCH_BYTES as usize {
                return Err(RequestError::refused(format!(
                    "the record at offset {} would take {} bytes after its recompression, above the \
                     limit of {MAX_BATCH_BYTES}; overwrite or delete its key",
                    batch.get_end_offset() - 1,
                    batch.bytes.len()
                )));
            }
            if self.byte_count > 0 && self.byte_count + batch.bytes.len() > MAX_FORK_ENTRY_SIZE {
                self.propose_batches(None).await?;
            }
            self.byte_count += batch.bytes.len();
            self.batches.push((batch, append_time_ms));
        }
        Ok(())
    }

    pub async fn complete_base(mut self, completion: PassCompletion) -> Result<()> {
        self.propose_batches(Some(completion)).await?;
        self.wait_for_commits(0).await
    }

    async fn wait_for_commits(&mut self, max_remaining_count: usize) -> Result<()> {
        while self.commits.len() > max_remaining_count {
            self.commits.pop_front().expect("the queue is not empty").await?;
        }
        Ok(())
    }

    async fn propose_batches(&mut self, completion: Option<PassCompletion>) -> Result<()> {
        self.wait_for_commits(MAX_ENTRIES_IN_FLIGHT - 1).await?;
        let Self { service, shard_id, log_id, base_id, .. } = *self;
        let (offset, byte_count) =
            (self.batches[0].0.base_offset, std::mem::take(&mut self.byte_count));
        let (batches, append_times_ms): (Vec<Bytes>, _) =
            self.batches.drain(..).map(|(batch, time_ms)| (batch.bytes, time_ms)).unzip();
        let command =
            CompactionCommand::AppendToBase { base_id, offset, append_times_ms, completion };
        let entry = encode_with_batches(&ShardCommand::Compaction { log_id, command }, &batches);
        let replicas = service.cluster.map.load().topology.get_replicas(shard_id).to_vec();
        self.written_bytes += byte_count as u64;
        (service.background_writes)
            .admit_write(&service.cluster, &replicas, byte_count as u64, self.written_bytes)
            .await?;
        let (output, permit) = loop {
            // A pass frees space, so it goes on when the budget of forks is used up.
            check_replica_capacity(&service.cluster, TrafficClass::Production, shard_id)?;
            let admission = &service.admission;
            let staged = admission.stage_append(PRINCIPAL_KEY, batches.len(), byte_count).await;
            let (permit, entry) = (admission.admit_append(staged).await, entry.clone());
            let proposal = service.router.host_for(shard_id).call(Priority::Low, move |replicas| {
                propose_entry(replicas, TrafficClass::Fork, shard_id, entry)
            });
            match proposal.await {
                Err(error) if error.is(ResponseError::NotEnoughReplicas) => drop(permit),
                result => break (result?, permit),
            }
            sleep(BACKLOG_RETRY_DELAY).await;
        };
        service.compaction.written_bytes.inc_by(byte_count as u64);
        let cluster = service.cluster.clone();
        // A task of its own returns the permit, also while this one waits for the next.
        let commit = service.cluster.environment.spawn_with_handle(Pool::Fork, async move {
            let results = wait_for_results(&cluster, output).await;
            drop(permit);
            Ok(results?[0].map(drop)?)
        });
        self.commits.push_back(commit.boxed());
        Ok(())
    }
}
