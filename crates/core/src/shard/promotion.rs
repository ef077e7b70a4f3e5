//! Appends a fork's own records to its parent, and remembers which, so that it happens once.
//!
//! The leader checks for conflicts before it proposes the entry. Apply reads no record.

use std::ops::Range;

use bytes::Bytes;
use forklog_api::Conflict;
use forklog_encoding::wire_format;
use forklog_kafka::records::{StoredBatch, split_batches};

use super::append::create_batch;
use super::checkpoint::Key;
use super::command::decode_entry;
use super::{AppendError, AppendItem, AppendResult, Appended, Shard, ShardCommand};
use crate::LogId;

/// Of one partition of one fork. Each promotion writes the list again.
pub const MAX_PROMOTION_COUNT: usize = 1024;

/// A promotion that was applied.
#[wire_format]
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Promotion {
    /// The fork's own records below this own offset are in the parent.
    pub own_end: i64,
    /// Where the parent has the records of this promotion.
    pub parent_offsets: Range<i64>,
    #[tag(160)]
    pub skipped: Option<Box<SkippedRecords>>,
}

/// The offsets of a promotion that have no record in the parent.
#[wire_format]
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SkippedRecords {
    /// Records in conflict, markers, aborted records, and the fork's own holes.
    pub record_count: i64,
    pub key_count: u64,
    /// The first ones, for the report of a repeated request. Only the last promotion keeps them.
    pub conflicts: Vec<Conflict>,
    /// Present if the records entered without a check, to finish transactions after a conflict. It is
    /// the `final_record_count` of that promotion, whose repetition reports the conflict again.
    #[tag(227)]
    pub overwriting_count: Option<i64>,
}

/// Batches that were sent ahead of their promotion, since one large entry would delay production's
/// commits. A checkpoint or another attempt discards them, on every replica at the same entry.
#[derive(Default)]
pub(super) struct StagedBatches {
    attempt_id: u64,
    batches: Vec<Bytes>,
    byte_count: u64,
}

/// The staged batches and those that follow it hold the records of `own_offsets`, and have no
/// producer ID.
#[wire_format]
#[derive(Clone)]
pub struct PromotionCommand {
    pub append_time_ms: i64,
    pub fork_log_id: LogId,
    /// They start where the last promotion ended, or else at the fork point.
    pub own_offsets: Range<i64>,
    /// Its batch size is that of all the batches.
    pub parent: AppendItem,
    /// Refuses the promotion unless the parent ends here.
    pub expected_offset: Option<i64>,
    /// The ID of the attempt that staged batches, and their number.
    pub staged: Option<(u64, usize)>,
    #[tag(160)]
    pub skipped: Option<Box<SkippedRecords>>,
}

fn iter_batches(bytes: Bytes) -> impl Iterator<Item = Bytes> {
    split_batches(bytes).map(|batch| batch.expect("the leader built the batches").bytes)
}

/// The batches that a shard's entry would append to the logs that `is_selected` accepts, if apply
/// refused none of them. Returns `None` if they include staged ones.
pub fn list_appended_batches(
    entry: &Bytes,
    is_selected: impl Fn(LogId) -> bool,
) -> Option<Vec<Bytes>> {
    let (_, command, rest) = decode_entry(entry).expect("a proposed entry is a command");
    let mut bytes = entry.slice_ref(rest);
    Some(match command {
        ShardCommand::Append { items, .. }
        | ShardCommand::AppendOnce { items, .. }
        | ShardCommand::Produce { items, .. }
        | ShardCommand::ProduceKeepingFirstRecord { items, .. } => {
            let take_batch = |item: &AppendItem| {
                Some(bytes.split_to(item.batch_size as usize))
                    .filter(|_| is_selected(item.log_id) && !item.is_lookup())
            };
            items.iter().filter_map(take_batch).collect()
        }
        ShardCommand::AppendAt { item, .. } => {
            Vec::from_iter(is_selected(item.log_id).then_some(bytes))
        }
        ShardCommand::Promote(command) | ShardCommand::PromoteUnlessFenced { command, .. }
            if is_selected(command.parent.log_id) =>
        {
            command.staged.is_none().then(|| iter_batches(bytes).collect())?
        }
        // A link is fenced before its topics accept promotions.
        ShardCommand::Link { .. } => Vec::new(),
        // A new command that appends must be handled above, or promotions would miss conflicts.
        ShardCommand::Promote(_)
        | ShardCommand::Compaction { .. }
        | ShardCommand::PromoteUnlessFenced { .. }
        | ShardCommand::FencePromotions { .. }
        | ShardCommand::Object(_)
        | ShardCommand::Transaction { .. }
        | ShardCommand::Origin(_)
        | ShardCommand::Split(_)
        | ShardCommand::StageBatch { .. }
        | ShardCommand::AllocateProducerId { .. }
        | ShardCommand::Group { .. }
        | ShardCommand::CloseTopic { .. }
        | ShardCommand::CloseFork { .. }
        | ShardCommand::TrimLogs { .. }
        | ShardCommand::StopForks { .. }
        | ShardCommand::DropOwners { .. }
        | ShardCommand::ArchiveProducers { .. }
        | ShardCommand::TrimProducerHistory { .. }
        | ShardCommand::RecordTruncations { .. }
        | ShardCommand::ExpireProducers { .. } => Vec::new(),
    })
}

impl Shard {
    pub fn get_promotions(&self, fork_log_id: LogId) -> &[Promotion] {
        self.promotions.get(&fork_log_id).map_or(&[], Vec::as_slice)
    }

    /// The own offsets of a fork's records that are not promoted yet, or `None` without a tail.
    pub fn get_unpromoted_offsets(&self, fork_log_id: LogId) -> Option<Range<i64>> {
        let log = self.get_log(fork_log_id)?;
        let last = self.get_promotions(fork_log_id).last();
        Some(last.map_or(log.base_offset, |promotion| promotion.own_end)..log.end_offset)
    }

    fn check_promotion_count(&self, fork_log_id: LogId) -> Result<(), AppendError> {
        match self.get_promotions(fork_log_id).len() < MAX_PROMOTION_COUNT {
            true => Ok(()),
            false => Err(AppendError::TooManyPromotions),
        }
    }

    /// Checks the limits at which apply would now refuse a promotion into `parent`.
    pub fn check_promotion_limits(
        &self,
        fork_log_id: LogId,
        parent: &AppendItem,
    ) -> Result<(), AppendError> {
        self.check_promotion_count(fork_log_id)?;
        self.check_run_count(parent.log_id, self.get_parent_end(parent)?)
    }

    pub(super) fn remove_promotions(&mut self, fork_log_id: LogId) {
        if self.promotions.remove(&fork_log_id).is_some() {
            self.changes.remove(&Key::Promotions(fork_log_id));
        }
        if self.promotion_fences.remove(&fork_log_id).is_some() {
            self.changes.remove(&Key::PromotionFence(fork_log_id));
        }
    }

    pub(super) fn fence_promotions(&mut self, catalog_index: u64, mut fork_log_ids: Vec<LogId>) {
        fork_log_ids.retain(|log_id| self.get_log(*log_id).is_some());
        for log_id in fork_log_ids {
            let fence = self.promotion_fences.entry(log_id).or_default();
            *fence = catalog_index.max(*fence);
            self.changes.set(&Key::PromotionFence(log_id), fence);
        }
    }

    pub(super) fn stage_batch(&mut self, attempt_id: u64, batch: Bytes) {
        if self.staged.attempt_id != attempt_id {
            self.staged = StagedBatches { attempt_id, ..StagedBatches::default() };
        }
        self.staged.byte_count += batch.len() as u64;
        self.staged.batches.push(batch);
    }

    /// What a checkpoint would discard.
    pub fn get_staged_bytes(&self) -> u64 {
        self.staged.byte_count
    }

    fn take_staged_batches(
        &mut self,
        command: &PromotionCommand,
    ) -> Result<Vec<Bytes>, AppendError> {
        match command.staged {
            None => Ok(Vec::new()),
            Some(staged) if staged == (self.staged.attempt_id, self.staged.batches.len()) => {
                Ok(std::mem::take(&mut self.staged).batches)
            }
            Some(_) => Err(AppendError::StagedBatchesDiscarded),
        }
    }

    /// Returns the parent's offset of the first record.
    pub(super) fn promote(
        &mut self,
        command: &PromotionCommand,
        term: u64,
        batches: Bytes,
        on_change: &mut impl FnMut((LogId, Option<&StoredBatch>)),
    ) -> AppendResult {
        let PromotionCommand { fork_log_id, ref own_offsets, ref parent, .. } = *command;
        if self.has_moved_log(parent) {
            return Err(AppendError::Moved);
        }
        let staged_batches = self.take_staged_batches(command)?;
        let unpromoted = self.get_unpromoted_offsets(fork_log_id);
        let unpromoted = unpromoted.filter(|_| !self.is_dropped(fork_log_id.owner_id));
        let unpromoted = unpromoted.ok_or(AppendError::Dropped)?;
        if unpromoted.start != own_offsets.start {
            return Err(AppendError::AlreadyPromoted);
        }
        self.check_promotion_count(fork_log_id)?;
        if let Some(expected_offset) = command.expected_offset {
            self.check_end_offset(parent, expected_offset)?;
        }
        let mut first: Option<Appended> = None;
        for bytes in staged_batches.into_iter().chain(iter_batches(batches)) {
            let batch = create_batch(term, bytes);
            // Without a producer ID, whatever accepts the first batch accepts the others.
            first = first.or(Some(self.append_batch(
                parent,
                (None, false),
                batch,
                command.append_time_ms,
                on_change,
            )?));
        }
        let appended = first.expect("a promotion has a record");
        let record_count = own_offsets.end - own_offsets.start;
        let parent_offsets = appended.base_offset..appended.base_offset + record_count;
        let is_stopped =
            fork_log_id.owner_id <= self.stops.get_last_stop_id(parent.log_id.owner_id);
        if self.merge_lists.get(fork_log_id).is_some() && !is_stopped {
            // The fork has these records already.
            self.merge_lists.start_run(fork_log_id, unpromoted.end, parent_offsets.clone());
            on_change((fork_log_id, None));
        }
        let promotions = self.promotions.entry(fork_log_id).or_default();
        promotions.reserve_exact(1);
        if let Some(skipped) = promotions.last_mut().and_then(|last| last.skipped.as_mut()) {
            skipped.conflicts = Vec::new();
        }
        let skipped = command.skipped.clone();
        promotions.push(Promotion { own_end: own_offsets.end, parent_offsets, skipped });
        self.changes.set(&Key::Promotions(fork_log_id), promotions);
        Ok(appended)
    }
}
