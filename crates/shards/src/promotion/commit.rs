//! Commits one partition's promotion. Its batches go ahead in small entries, each through fork
//! admission, and the entry that appends them all has only the last.

use std::time::Duration;

use bytes::Bytes;
use forklog_admission::check_replica_capacity;
use forklog_cluster::protocol::Fencing;
use forklog_cluster::{Cluster, RequestError, Result, TrafficClass};
use forklog_core::ShardId;
use forklog_core::shard::{
    AppendError, AppendResult, PromotionCommand, ShardCommand, encode_with_batches,
};
use forklog_logs::{PendingOutput, wait_for_results};
use tokio::time::{Instant, timeout_at};

use super::leader::check_not_promoted_since;
use super::own_records::BATCH_BYTES;
use super::scan::ParentScan;
use crate::appender::propose_entry;
use crate::service::ShardService;
use crate::tail_meter::TailAppend;

/// A shard that checkpoints faster than the batches are staged then gets them in one entry.
const MAX_STAGING_ATTEMPT_COUNT: usize = 2;
/// With slow commits, up to this many times [`BATCH_BYTES`] are in flight.
const MAX_PIPELINE_DEPTH: usize = 16;

/// Staging that has begun may outlast its request by this long. Later requests find the outcome.
const STAGING_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Copy)]
pub(crate) struct Committer<'a> {
    pub service: &'a ShardService,
    pub shard_id: ShardId,
    pub principal_key: u64,
    pub deadline: Instant,
    /// A topic's records are production's data, so the pin budget does not apply to them. A stopped
    /// fork can keep that budget exhausted for as long as it exists.
    pub parent_class: TrafficClass,
    pub fencing: Option<Fencing>,
}

async fn wait_until_staged(cluster: &Cluster, outputs: Vec<PendingOutput>) -> Result<()> {
    for output in outputs {
        // Whatever became of this entry, the parent is unchanged.
        wait_for_results(cluster, output)
            .await
            .map_err(|error| RequestError::not_leader(error.message))?;
    }
    Ok(())
}

impl Committer<'_> {
    /// Returns `None` if nothing was appended, because of the deadline or a conflict in `scan`.
    pub async fn commit_promotion(
        &self,
        mut command: PromotionCommand,
        batches: &[Bytes],
        mut scan: Option<&mut ParentScan<'_>>,
    ) -> Result<Option<AppendResult>> {
        command.parent.batch_size = batches.iter().map(|batch| batch.len() as u32).sum();
        let (earlier_batches, last_batch) = batches.split_at(batches.len() - 1);
        if !earlier_batches.is_empty() {
            // A shard keeps the batches of one attempt.
            let turn = timeout_at(self.deadline, self.service.promotions.staging_turn.lock()).await;
            let Ok(_turn) = turn else { return Ok(None) };
            // The previous holder of the turn can have promoted the same records.
            let fork =
                (command.fork_log_id, command.parent.get_root_id(), command.own_offsets.start);
            check_not_promoted_since(self.service, self.shard_id, fork).await?;
            let committer = Committer { deadline: self.deadline + STAGING_TIMEOUT, ..*self };
            scan.iter_mut().for_each(|scan| scan.deadline = committer.deadline);
            for _ in 0..MAX_STAGING_ATTEMPT_COUNT {
                let Some(attempt_id) =
                    committer.stage_batches(earlier_batches, self.deadline).await?
                else {
                    return Ok(None);
                };
                command.staged = Some((attempt_id, earlier_batches.len()));
                match committer.commit_entry(&command, last_batch, scan.as_deref_mut()).await? {
                    Some(Err(AppendError::StagedBatchesDiscarded)) => {}
                    result => return Ok(result),
                }
            }
            command.staged = None;
            return committer.commit_entry(&command, batches, scan).await;
        }
        self.commit_entry(&command, batches, scan).await
    }

    /// Returns a permit to hold until the entry is applied, or `None` at the deadline.
    async fn admit_bytes(&self, byte_count: usize) -> Result<Option<impl Send + use<>>> {
        // A retry would find an entry that awaits its acknowledgement, and report the promotion.
        self.service.cluster.wait_for_owner_read().await;
        self.service.cluster.check_cluster_time()?;
        check_replica_capacity(&self.service.cluster, self.parent_class, self.shard_id)?;
        let admission = async {
            let staged =
                self.service.admission.stage_append(self.principal_key, 1, byte_count).await;
            self.service.admission.admit_append(staged).await
        };
        Ok(timeout_at(self.deadline, admission)
            .await
            .ok()
            .filter(|_| Instant::now() < self.deadline))
    }

    async fn propose_unchecked(&self, entry: Bytes) -> Result<PendingOutput> {
        let (class, shard_id) = (TrafficClass::Fork, self.shard_id);
        let propose = move |replicas: &mut _| propose_entry(replicas, class, shard_id, entry);
        self.service.router.host_for(shard_id).call(class.get_priority(), propose).await
    }

    /// Returns the attempt's ID, or `None` at the deadline.
    async fn stage_batches(
        &self,
        batches: &[Bytes],
        request_deadline: Instant,
    ) -> Result<Option<u64>> {
        let attempt_id = self.service.cluster.environment.generate_random_u64();
        // A parent with a low size limit gets small batches, which must not take a round trip each.
        let max_size = batches.iter().map(Bytes::len).max().unwrap_or(1);
        let min_group_length = (BATCH_BYTES / max_size).max(1);
        // The rest of the time is for a second attempt and for the last entry.
        let target_time =
            Instant::now() + request_deadline.saturating_duration_since(Instant::now()) / 3;
        let (mut remaining, mut pipeline_depth, mut min_duration) = (batches, 1, Duration::MAX);
        while !remaining.is_empty() {
            let group;
            (group, remaining) =
                remaining.split_at(remaining.len().min(min_group_length * pipeline_depth));
            let byte_count = group.iter().map(Bytes::len).sum();
            let Some(_permit) = self.admit_bytes(byte_count).await? else { return Ok(None) };
            let (mut outputs, start_time) = (Vec::new(), Instant::now());
            for batch in group.chunks(1) {
                let entry = encode_with_batches(&ShardCommand::StageBatch { attempt_id }, batch);
                let mut proposal = self.propose_unchecked(entry.clone()).await;
                // The group's earlier entries can have filled the shard's backlog.
                if proposal.is_err() && !outputs.is_empty() {
                    wait_until_staged(&self.service.cluster, std::mem::take(&mut outputs)).await?;
                    proposal = self.propose_unchecked(entry).await;
                }
                outputs.push(proposal?);
            }
            wait_until_staged(&self.service.cluster, outputs).await?;
            let group_count = remaining.len().div_ceil(group.len()) as u32;
            let duration = start_time.elapsed();
            min_duration = min_duration.min(duration);
            // If bandwidth is the limit, more batches in flight only delay production's entries.
            let is_queued = duration > min_duration.mul_f32(1.5);
            pipeline_depth =
                match Instant::now() + duration * group_count > target_time && !is_queued {
                    true => (pipeline_depth * 2).min(MAX_PIPELINE_DEPTH),
                    false => (pipeline_depth - 1).max(1),
                };
        }
        Ok(Some(attempt_id))
    }

    async fn commit_entry(
        &self,
        command: &PromotionCommand,
        batches: &[Bytes],
        scan: Option<&mut ParentScan<'_>>,
    ) -> Result<Option<AppendResult>> {
        let promotion = match (self.fencing, Box::new(command.clone())) {
            (Some(Fencing::Check { start_index }), command) => {
                ShardCommand::PromoteUnlessFenced { start_index, command }
            }
            (_, command) => ShardCommand::Promote(command),
        };
        let entry = encode_with_batches(&promotion, batches);
        let Some(_permit) = self.admit_bytes(entry.len()).await? else { return Ok(None) };
        // A retry that finds the fork dropped cannot fence this attempt, and a child keeps the tail.
        self.service.directory.revalidate(command.fork_log_id.owner_id).await?;
        let output = match scan {
            Some(scan) => scan.propose_checked(&entry).await?,
            None => Some(self.propose_unchecked(entry).await?),
        };
        let Some(output) = output else { return Ok(None) };
        let results = wait_for_results(&self.service.cluster, output).await?;
        self.service
            .tail_meter
            .record_tail_appends(&[TailAppend::from_item(&command.parent)], &results);
        Ok(Some(results[0]))
    }
}
