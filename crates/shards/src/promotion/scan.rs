//! Checks a parent for conflicts up to the very position at which the promotion is proposed.
//!
//! A busy parent never ends where a scan of its committed records left off. So the scan goes on
//! through the leader's uncommitted entries, and the call that finds only a few small ones left
//! examines those and proposes. Raft then commits the entry directly after them, or not at all.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use forklog_api::ConflictCheck;
use forklog_cluster::protocol::PartitionAddress;
use forklog_cluster::{RequestError, Result};
use forklog_core::LogId;
use forklog_core::shard::{LogSource, list_appended_batches};
use forklog_kafka::records::{BatchHeader, Compression};
use forklog_logs::{PartitionReader, PendingOutput, ReadPlan};
use forklog_replication::{ReplicaError, Replicas};
use tokio::time::{Instant, sleep};

use super::conflicts::{ConflictFinder, skip_promoted_offsets};
use super::own_records::{READ_BYTES, read_paced};
use super::transactions::create_unknown_transaction_refusal;
use crate::appender::propose_entry;
use crate::machine::ShardMachine;
use crate::service::ShardService;

const ENTRIES_PER_PAGE: usize = 512;
/// These keep the last step within the time of one fork call on the replication thread. The cost of
/// a batch is its record count, plus one for each 16 bytes that must be decompressed.
const MAX_FINAL_COMMAND_COUNT: usize = 64;
const MAX_FINAL_COST: usize = 256;
/// An uncommitted batch with one of the keys is applied or refused after about this long.
const COMMIT_WAIT: Duration = Duration::from_millis(2);

/// The entries up to `index` of the leader of `term` hold no conflict.
#[derive(Clone, Copy)]
struct LogPosition {
    term: u64,
    index: u64,
}

enum Step {
    Proposed(PendingOutput),
    /// They are too many or too large for the last step.
    Commands(Vec<Bytes>, LogPosition),
    /// A batch has one of the keys, or the position is no longer usable.
    Restart,
}

pub(crate) struct ParentScan<'a> {
    pub service: &'a ShardService,

    /// Of the parent, with its prefix resolved.
    pub reader: PartitionReader<'a>,
    /// The fork, if it is continuous. It pins what retention has passed, up to where it was stopped.
    pub continuous_fork_id: Option<forklog_core::TopicId>,
    pub check: ConflictCheck,
    pub finder: ConflictFinder,
    /// Whether the first conflict ends the scan. Otherwise it counts them.
    pub stops_at_conflict: bool,
    /// The conflicts whose records the proposed entry leaves out.
    pub skipped_conflict_count: u64,
    /// The parent's committed records below it were examined.
    pub offset: i64,
    pub deadline: Instant,
}

/// Returns `None` if one of them promotes staged batches, which can be examined once it is applied.
fn list_batches(commands: &[Bytes], log_ids: &[LogId]) -> Option<Vec<Bytes>> {
    let list = |command| list_appended_batches(command, |log_id| log_ids.contains(&log_id));
    Some(commands.iter().map(list).collect::<Option<Vec<_>>>()?.concat())
}

fn get_cost(batch: &Bytes) -> usize {
    let header = BatchHeader::parse(batch).expect("the leader validated the batch");
    let compressed_size = if header.compression == Compression::None { 0 } else { batch.len() };
    header.record_count as usize + compressed_size / 16
}

impl ParentScan<'_> {
    /// Returns the parent's offsets, the position that they are of, a plan from `self.offset`, and the
    /// horizon of the base that it reads.
    async fn plan_read(&self) -> Result<(Range<i64>, LogPosition, ReadPlan, i64)> {
        let PartitionAddress { class, shard_id, ref source, catalog_index, .. } =
            self.reader.address;
        let Self { continuous_fork_id, offset, .. } = *self;
        let source = Arc::clone(source);
        let subject = if self.check == ConflictCheck::Keys { "the keys" } else { "the changes" };
        let is_unknown =
            self.check == ConflictCheck::Keys && self.finder.is_in_unknown_transaction(offset);
        let plan_read = move |replicas: &mut Replicas<ShardMachine>| {
            let replica = replicas.get_mut(shard_id)?;
            let term = replica.get_leader_term().ok_or(ReplicaError::NotLeader)?;
            let shard = &replica.get_machine().shard;
            let offsets = shard.get_offsets(&source, catalog_index)?;
            // A partition that the fork does not inherit has the fork point 0.
            let offset = source.find_read_offset(offset, offsets.start);
            let find_pinned_end =
                |id| shard.get_stops().find_end_offset(source.log_id, id).unwrap_or(i64::MAX);
            // It pins no record below its start.
            let pinning_id = continuous_fork_id.filter(|_| {
                source.is_fork() || shard.skip_deleted_offsets(source.log_id, offset) == offset
            });
            let unpinned_offset = offset.max(pinning_id.map_or(0, find_pinned_end));
            // A base keeps a later record of each key, until it drops that key's tombstone.
            let purged_offset = shard.get_compaction(source.log_id).map_or(0, |c| c.purged_offset);
            let complete_offset = offsets.start.max(purged_offset);
            if unpinned_offset < complete_offset {
                let loss = format!(
                    "the parent no longer has its offsets {unpinned_offset} to {}",
                    complete_offset - 1
                );
                return Err(match is_unknown {
                    true => create_unknown_transaction_refusal(&loss),
                    false => {
                        RequestError::refused(format!("{subject} cannot be checked, since {loss}"))
                    }
                });
            }
            let plan = match offset < complete_offset && !source.is_fork() {
                true => {
                    let (source, end) = (
                        LogSource::from_stored_log(source.log_id),
                        offsets.end.min(unpinned_offset),
                    );
                    ReadPlan::new(shard, &source, offset..end, READ_BYTES)?
                }
                false => ReadPlan::new(shard, &source, offset..offsets.end, READ_BYTES)?,
            };
            let horizon = shard.get_base(source.log_id).horizon.max(source.prefix.base.horizon);
            Ok((offsets, LogPosition { term, index: replica.get_applied_index() }, plan, horizon))
        };
        self.service.router.host_for(shard_id).call(class.get_priority(), plan_read).await
    }

    /// Returns the batches with records that the finder's fork inherits in `offsets`.
    async fn list_shown_offsets(&self, offsets: Range<i64>) -> Result<Vec<Range<i64>>> {
        let mut shown_offsets = Vec::new();
        let Some(address) = self.finder.fork_address.clone() else { return Ok(shown_offsets) };
        let prefix = &address.source.prefix;
        let mut unread = offsets.start.max(prefix.start)..offsets.end.min(prefix.end);
        let fork = PartitionReader { address, ..self.reader };
        while !unread.is_empty() {
            let plan = fork.plan_read(unread.clone(), READ_BYTES).await?;
            for batch in read_paced(&fork, plan).await? {
                unread.start = batch.get_end_offset();
                if !batch.is_control() {
                    shown_offsets.push(batch.base_offset..unread.start);
                }
            }
        }
        Ok(shown_offsets)
    }

    /// Examines all records that are committed now. Returns their position, or `None` at the deadline.
    async fn examine_committed(&mut self) -> Result<Option<LogPosition>> {
        let mut target = None;
        while Instant::now() < self.deadline {
            self.offset = skip_promoted_offsets(&self.finder.promoted_offsets, self.offset);
            let (offsets, position, plan, horizon) = self.plan_read().await?;
            self.offset = self.reader.address.source.find_read_offset(self.offset, offsets.start);
            let (end_offset, position) = *target.get_or_insert((offsets.end, position));
            let batches = read_paced(&self.reader, plan).await?;
            let read_end = batches.last().map_or(self.offset, |batch| batch.get_end_offset());
            let shown_offsets = Box::pin(self.list_shown_offsets(self.offset..read_end)).await?;
            for batch in batches {
                self.finder.examine_batch(&batch, self.offset, horizon, &shown_offsets)?;
                self.offset = batch.get_end_offset();
            }
            let is_stopped = self.stops_at_conflict && self.finder.conflict_count > 0;
            if self.offset >= end_offset || !self.finder.has_keys() || is_stopped {
                return Ok(Some(position));
            }
            tokio::task::yield_now().await;
        }
        Ok(None)
    }

    /// Returns whether all records that are committed now were examined before the deadline.
    pub async fn check_committed(&mut self) -> Result<bool> {
        Ok(self.examine_committed().await?.is_some())
    }

    /// Proposes `entry` at a position before which the parent has no conflict. Returns `None`,
    /// without a proposal, after a conflict or at the deadline.
    pub async fn propose_checked(&mut self, entry: &Bytes) -> Result<Option<PendingOutput>> {
        while let Some(mut position) = self.examine_committed().await?
            && self.finder.conflict_count == self.skipped_conflict_count
        {
            while Instant::now() < self.deadline {
                match self.take_step(position, entry.clone()).await? {
                    Step::Proposed(output) => return Ok(Some(output)),
                    Step::Commands(commands, next_position) => {
                        let log_ids = self.reader.address.source.list_growing_logs();
                        let Some(batches) = list_batches(&commands, &log_ids) else { break };
                        if self.finder.has_written_key(batches)? {
                            break;
                        }
                        position = next_position;
                    }
                    Step::Restart => break,
                }
            }
            sleep(COMMIT_WAIT).await;
        }
        Ok(None)
    }

    async fn take_step(&mut self, position: LogPosition, entry: Bytes) -> Result<Step> {
        let PartitionAddress { class, shard_id, .. } = self.reader.address;
        let source: Arc<LogSource> = self.reader.address.source.clone();
        let finder = std::mem::take(&mut self.finder);
        let take_step = move |replicas: &mut Replicas<ShardMachine>, finder: &ConflictFinder| {
            let replica = replicas.get_mut(shard_id)?;
            let page = replica.list_commands_after(position.index, ENTRIES_PER_PAGE);
            let Some(page) = page.filter(|_| replica.get_leader_term() == Some(position.term))
            else {
                return Ok(Step::Restart);
            };
            if page.is_complete && page.commands.len() <= MAX_FINAL_COMMAND_COUNT {
                let Some(batches) = list_batches(&page.commands, &source.list_growing_logs())
                else {
                    return Ok(Step::Restart);
                };
                if batches.iter().map(get_cost).sum::<usize>() <= MAX_FINAL_COST {
                    return Ok(match finder.has_written_key(batches)? {
                        true => Step::Restart,
                        false => Step::Proposed(propose_entry(replicas, class, shard_id, entry)?),
                    });
                }
            }
            // Staged commands have no index. Until their round, each step would list them again.
            replica.submit_proposals();
            Ok(Step::Commands(page.commands, LogPosition { index: page.last_index, ..position }))
        };
        // The finder comes back, so that the replication thread does not free it.
        let call = move |replicas: &mut _| (take_step(replicas, &finder), finder);
        let step;
        (step, self.finder) =
            self.service.router.host_for(shard_id).call(class.get_priority(), call).await;
        step
    }
}
