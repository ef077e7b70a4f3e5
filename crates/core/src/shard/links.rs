//! A shard's part in links: it appends copied batches, keeps each log's position in its source, and
//! stores copied group offsets. See `docs/internals/links.md`.

use std::ops::Range;

use bytes::Bytes;
use forklog_api::{
    CopiedTransactions, CopyState, CopyStep, LinkPosition, LinkedGroups, LinkedPartitionId,
    SourceReport,
};
use forklog_encoding::wire_format;
use forklog_groups::{CommittedOffset, GroupKey, PartitionId};
use forklog_kafka::records::StoredBatch;

use super::append::create_batch;
use super::checkpoint::Key;
use super::{AppendItem, Log, LogSource, ReadError, Shard, ShardOutput};
use crate::fork::Prefix;
use crate::membership::TERM_AND_VERSION_STEP;
use crate::{LogId, TopicId};

#[wire_format]
#[derive(Clone, Debug)]
pub struct CopyItem {
    pub log_id: LogId,
    pub expected_offset: i64,
    pub step: CopyStep,
    pub batch_sizes: Vec<u32>,
    /// The offset and the digest of the last record in the batches.
    pub last_record: Option<(i64, u64)>,
}

#[wire_format]
#[derive(Clone, Debug)]
pub enum LinkChange {
    /// The items' batches follow the command.
    Copies(Vec<CopyItem>) = 0,
    GroupOffsets {
        topic_ids: Vec<TopicId>,
        groups: LinkedGroups,
        /// See [`GroupStore::copy_offsets`](forklog_groups::GroupStore::copy_offsets).
        #[tag(1)]
        keeps_absent_offsets: bool,
        /// Deletes the placeholders that `groups` lack.
        #[tag(2)]
        is_final: bool,
        /// Only the offsets in these partitions change.
        #[tag(3)]
        partition_ids: Option<Range<LinkedPartitionId>>,
    } = 1,
    /// Refuses all later entries of the link that have a lower epoch.
    Fence { split_count: usize } = 2,
    /// Changes nothing. See [`GroupStore::has_absent_offsets`](forklog_groups::GroupStore::has_absent_offsets).
    /// It needs [`crate::Feature::LinkReadDetails`].
    FindAbsentOffsets { topic_ids: Vec<TopicId>, group_ids: Vec<String> } = 3,
    /// See [`GroupStore::activate_placeholders`](forklog_groups::GroupStore::activate_placeholders).
    /// It needs [`crate::Feature::LinkReadDetails`].
    ActivatePlaceholders { topic_ids: Vec<TopicId>, group_ids: Vec<String> } = 10,
}

#[wire_format]
#[derive(Clone, Debug)]
pub struct LinkEntry {
    pub link_name: String,
    pub epoch: u64,
    pub change: LinkChange,
}

impl LinkEntry {
    /// The ranges of its batches, the first of which is at `position`.
    pub(super) fn list_batch_ranges(&self, mut position: usize) -> Vec<Range<usize>> {
        let LinkChange::Copies(items) = &self.change else { return Vec::new() };
        let create_range = |size: &u32| {
            position += *size as usize;
            position - *size as usize..position
        };
        items.iter().flat_map(|item| &item.batch_sizes).map(create_range).collect()
    }
}

fn create_source(log_id: LogId) -> LogSource {
    LogSource { log_id, root_id: log_id.owner_id, prefix: Prefix::create_empty(0), first_offset: 0 }
}

/// Returns the lowest `delete.retention.ms` with which compaction can have made the holes of `report`.
fn find_hole_retention(position: &LinkPosition, report: &SourceReport) -> Option<i64> {
    let has_holes = report.details.as_ref().is_some_and(|details| details.has_holes);
    let earlier_ms = position.compaction.tombstone_retention_ms.filter(|_| has_holes);
    report.tombstone_retention_ms.into_iter().chain(earlier_ms).min()
}

/// `offsets` are those that `report` has appended.
fn record_compaction(position: &mut LinkPosition, report: &SourceReport, offsets: Range<i64>) {
    let Some(details) = &report.details else { return };
    let has_compacted_range =
        details.is_compacted || find_hole_retention(position, report).is_some();
    let compaction = &mut position.compaction;
    compaction.leader_epoch = compaction.leader_epoch.max(details.leader_epoch);
    if position.last_record.is_none() {
        compaction.initial_horizon = details.initial_horizon;
    }
    if details.needs_key_comparison && position.last_record.is_some() {
        let earlier = compaction.uncompared_offsets.as_ref();
        compaction.uncompared_offsets = Some(earlier.unwrap_or(&offsets).start..offsets.end);
    }
    if has_compacted_range {
        let start =
            if compaction.offsets.is_empty() { offsets.start } else { compaction.offsets.start };
        compaction.offsets = start..compaction.offsets.end.max(details.stable_offset);
    }
    let earlier_ms = compaction.tombstone_retention_ms.filter(|_| offsets.end < report.end_offset);
    compaction.tombstone_retention_ms =
        details.tombstone_retention_ms.into_iter().chain(earlier_ms).min();
}

/// Without the last copied record, only the leader epoch shows a forced recovery of a forklog source.
/// That raises it by the step of a split, from that of a survivor which can have missed elections.
fn check_recovery(position: &LinkPosition, report: &SourceReport) -> Option<String> {
    let details = report.details.as_ref().filter(|details| details.lacks_last_record)?;
    let (previous, current) = position.compaction.leader_epoch.zip(details.leader_epoch)?;
    let splits = details.split_epochs.as_ref()?.iter();
    let split_count = splits.filter(|epoch| (previous + 1..=current).contains(epoch)).count();
    let step = TERM_AND_VERSION_STEP as i64;
    let increase = i64::from(current) - i64::from(previous) - step * split_count as i64;
    (increase >= step / 2 && !position.accepts_data_loss).then(|| {
        "the source may have been truncated: it has had a forced recovery, and has removed the last \
         copied record"
            .into()
    })
}

/// Compaction removes a record before its tombstone, which it then keeps for `delete.retention.ms`.
/// So a copy that is further behind can have the one and never receive the other.
fn check_tombstones(
    position: &LinkPosition,
    report: &SourceReport,
    end_offset: i64,
    time_ms: i64,
) -> Option<String> {
    if position.last_record.is_none() || position.accepts_data_loss {
        return None;
    }
    // The keys of the tombstones below that horizon had no earlier record when the copy began.
    let horizon = position.compaction.initial_horizon.or(position.has_first_copy.then_some(0));
    if let Some((horizon, details)) = horizon.zip(report.details.as_ref())
        && details.purged_offset > horizon.max(end_offset)
    {
        return Some(format!(
            "the source has removed tombstones below offset {}, and the copy ends at {end_offset}",
            details.purged_offset
        ));
    }
    let accepted_time_ms = position.compaction.accepted_loss_time_ms.unwrap_or(i64::MIN);
    let lag_ms = time_ms - position.complete_time_ms.max(accepted_time_ms);
    let Some(retention_ms) = find_hole_retention(position, report) else {
        // The holes of the first copy can precede the link, and an accepted loss covers its range.
        let is_new_range = position.has_first_copy && end_offset >= position.compaction.offsets.end;
        return (is_new_range && report.details.as_ref()?.has_unreported_purge).then(|| {
            "the source was compacted under configs that the link has not seen, so it may have \
             removed tombstones that the copy lacks"
                .into()
        });
    };
    (lag_ms > retention_ms).then(|| {
        format!(
            "the copy was {lag_ms} ms behind a source with delete.retention.ms={retention_ms}, \
             so compaction may have removed tombstones that it lacks"
        )
    })
}

/// Limits `accepts_data_loss` to the losses that `report` has shown, so that a later one stops the copy.
fn record_accepted_loss(
    position: &mut LinkPosition,
    report: &SourceReport,
    end_offset: i64,
    time_ms: i64,
) {
    let Some(details) = report.details.as_ref().filter(|_| position.accepts_data_loss) else {
        return;
    };
    position.accepts_data_loss = false;
    let compaction = &mut position.compaction;
    let purged_offset = Some(details.purged_offset).filter(|offset| *offset > 0);
    compaction.initial_horizon = compaction.initial_horizon.max(purged_offset);
    compaction.accepted_loss_time_ms = Some(time_ms);
    compaction.tombstone_retention_ms = details.tombstone_retention_ms;
    (compaction.uncompared_offsets, compaction.accepted_loss_offset) = (None, end_offset);
}

/// See [`CopyStep::FinishKeyComparison`]. The comparison has covered the holes below `end_offset`.
fn record_key_comparison(position: &mut LinkPosition, end_offset: i64, stale_offset: Option<i64>) {
    let compaction = &mut position.compaction;
    match stale_offset {
        None => {
            let offsets = compaction.uncompared_offsets.take();
            let offsets = offsets.map(|offsets| offsets.start.max(end_offset)..offsets.end);
            compaction.uncompared_offsets = offsets.filter(|offsets| !offsets.is_empty());
        }
        Some(offset) if offset >= compaction.accepted_loss_offset => {
            position.stop_reason = Some(format!(
                "the source has removed tombstones that the copy lacks: it has no record with the key \
                 of offset {offset}"
            ));
        }
        Some(_) => {}
    }
}

/// The copy ends at `end_offset` after the append of `report`.
fn record_report(position: &mut LinkPosition, report: SourceReport, end_offset: i64, now_ms: i64) {
    let start_time_ms = report.details.as_ref().map_or(i64::MAX, |details| details.start_time_ms);
    let time_ms = start_time_ms.min(now_ms - i64::from(report.age_ms));
    if position.last_record.is_none() {
        position.first_offset = position.first_offset.max(report.start_offset.min(end_offset));
    }
    if position.report_time_ms.replace(time_ms).is_none() {
        position.complete_time_ms = time_ms;
    }
    (position.source_end_offset, position.source_epoch) = (report.end_offset, report.epoch);
    let current_end = Some((report.end_offset, time_ms));
    for (source_end, time_ms) in [position.pending_end.take(), current_end].into_iter().flatten() {
        if source_end > end_offset {
            position.pending_end = Some((source_end, time_ms));
            return;
        }
        position.complete_time_ms = position.complete_time_ms.max(time_ms);
        if !position.has_first_copy && report.details.is_some() {
            position.first_copy_end_offset = source_end;
        }
        (position.has_first_copy, position.accepts_data_loss) = (true, false);
    }
}

impl Log {
    /// A linked log has only a gap below this offset.
    pub fn get_first_linked_offset(&self) -> i64 {
        self.get_state().link_position.as_ref().map_or(0, |position| position.first_offset)
    }
}

impl Shard {
    /// The offsets of `source` among which a fork would lack keys, because the source of its topic's
    /// link had compacted them. The first and the end are complete points.
    pub fn get_source_compacted_offsets(&self, source: &LogSource) -> Range<i64> {
        let log = self.get_log(LogId { owner_id: source.root_id, ..source.log_id });
        let get_offsets =
            |log: &Log| Some(log.get_state().link_position.as_ref()?.compaction.offsets.clone());
        let offsets = log.and_then(get_offsets).unwrap_or_default();
        // A fork's point was complete, and its own records do not have the topic's offsets.
        let is_bounded = source.log_id.owner_id != source.root_id && !source.prefix.is_continuous;
        let inherited_end = source.prefix.tails.first().map_or(source.prefix.end, |tail| tail.0);
        offsets.start..if is_bounded { offsets.end.min(inherited_end) } else { offsets.end }
    }

    pub fn get_copy_state(&self, log_id: LogId, read_time_ms: i64) -> Result<CopyState, ReadError> {
        let end_offset = self.get_offsets(&create_source(log_id), 0)?.end;
        let position = self.get_log(log_id).and_then(|log| log.get_state().link_position.clone());
        let position = *position.unwrap_or_default();
        // Only a report at protocol version 7 sets that epoch, so no node of release 0.4 gets the time.
        let log = position.compaction.leader_epoch.and(self.get_log(log_id));
        let max_trimmed_time_ms = log.and_then(Log::get_max_trimmed_time_ms);
        Ok(CopyState { end_offset, position, read_time_ms, max_trimmed_time_ms })
    }

    /// Fails if a split has moved what `change` concerns.
    fn check_routing(&self, change: &LinkChange) -> Result<(), ReadError> {
        let check_group = |group_id: &String| {
            self.check_group(&GroupKey { namespace: String::new(), group_id: group_id.clone() })
        };
        match change {
            LinkChange::Copies(items) => items.iter().try_for_each(|item| {
                self.check_partition(item.log_id.owner_id, item.log_id.partition)
            }),
            LinkChange::GroupOffsets { groups, .. } => groups.keys().try_for_each(check_group),
            LinkChange::FindAbsentOffsets { group_ids, .. }
            | LinkChange::ActivatePlaceholders { group_ids, .. } => {
                group_ids.iter().try_for_each(check_group)
            }
            LinkChange::Fence { split_count } => self.check_split_count(*split_count),
        }
    }

    pub(super) fn apply_link_entry(
        &mut self,
        LinkEntry { link_name, epoch, change }: LinkEntry,
        (term, mut batches): (u64, Bytes),
        time_ms: i64,
        on_change: &mut impl FnMut((LogId, Option<&StoredBatch>)),
    ) -> ShardOutput {
        if self.link_fences.get(&link_name) > Some(&epoch) {
            return ShardOutput::Link(None);
        }
        if self.check_routing(&change).is_err() {
            return ShardOutput::Moved;
        }
        ShardOutput::Link(Some(match change {
            LinkChange::Copies(items) => Vec::from_iter(items.into_iter().map(|item| {
                let split = |size: &u32| create_batch(term, batches.split_to(*size as usize));
                let batches = item.batch_sizes.iter().map(split).collect();
                self.change_copy(item, batches, time_ms, on_change)
            })),
            LinkChange::GroupOffsets {
                mut topic_ids,
                groups,
                keeps_absent_offsets,
                is_final,
                partition_ids,
            } => {
                topic_ids.retain(|topic_id| !self.is_dropped(*topic_id));
                let is_linked = |&PartitionId { topic_id, index: partition }: &PartitionId| {
                    let id = LinkedPartitionId { topic_id, partition };
                    topic_ids.binary_search(&topic_id).is_ok()
                        && partition_ids.as_ref().is_none_or(|ids| ids.contains(&id))
                };
                Vec::from_iter(groups.into_iter().map(|(group_id, offsets)| {
                    let offsets = offsets.into_iter().map(|linked| {
                        let id = linked.partition_id;
                        let offset = CommittedOffset::create_copy(
                            linked.offset,
                            linked.metadata,
                            linked.is_placeholder,
                        );
                        (PartitionId { topic_id: id.topic_id, index: id.partition }, offset)
                    });
                    self.groups.copy_offsets(
                        group_id,
                        is_linked,
                        offsets.collect(),
                        (keeps_absent_offsets, is_final),
                        time_ms,
                    )
                }))
            }
            LinkChange::FindAbsentOffsets { topic_ids, group_ids } => Vec::from_iter(
                group_ids.into_iter().map(|id| self.groups.has_absent_offsets(id, &topic_ids)),
            ),
            LinkChange::ActivatePlaceholders { topic_ids, group_ids } => {
                for group_id in group_ids {
                    self.groups.activate_placeholders(group_id, &topic_ids, time_ms);
                }
                Vec::new()
            }
            LinkChange::Fence { .. } => {
                self.changes.set(&Key::LinkFence(&link_name), &epoch);
                self.link_fences.insert(link_name, epoch);
                Vec::new()
            }
        }))
    }

    /// Returns whether `item` was applied.
    fn change_copy(
        &mut self,
        CopyItem { log_id, expected_offset, step, last_record, .. }: CopyItem,
        batches: Vec<StoredBatch>,
        time_ms: i64,
        on_change: &mut impl FnMut((LogId, Option<&StoredBatch>)),
    ) -> bool {
        let mut copy = self.get_copy_state(log_id, time_ms).ok();
        if let Some(copy) = copy.as_mut().filter(|_| step.has_details()) {
            copy.position.mark_unknown_transactions();
        }
        let is_expected = |copy: &CopyState| {
            let CopiedTransactions { end_offset, whole_offset, .. } = copy.position.transactions;
            let is_applicable = match &step {
                CopyStep::SetOffsetsError { error } => copy.position.offsets_error != *error,
                CopyStep::SetSample(_) => true,
                CopyStep::FinishKeyComparison { .. } => {
                    copy.position.stop_reason.is_none() && !copy.position.accepts_data_loss
                }
                CopyStep::SetWriter { writer } => {
                    copy.position.transactions.writer != *writer || whole_offset < end_offset
                }
                CopyStep::ConfirmTransactions => whole_offset < end_offset.min(expected_offset),
                _ => {
                    let is_resume = matches!(step, CopyStep::Resume { .. });
                    copy.end_offset == expected_offset
                        && copy.position.stop_reason.is_some() == is_resume
                }
            };
            is_applicable && !self.is_dropped(log_id.owner_id)
        };
        let Some(CopyState { mut position, .. }) = copy.filter(is_expected) else { return false };
        if self.get_log(log_id).is_none() {
            let owner = self.owners.entry(log_id.owner_id).or_default();
            owner.insert_log(log_id.partition, Log::new(0..0));
            self.log_count += 1;
            self.collection_version += 1;
        }
        let mut is_applied = true;
        match step {
            CopyStep::Stop { reason } => position.stop_reason = Some(reason),
            CopyStep::Resume { accepts_data_loss } => {
                (position.stop_reason, position.pending_end) = (None, None);
                position.accepts_data_loss = accepts_data_loss;
            }
            CopyStep::ConfirmTransactions => position.transactions.whole_offset = expected_offset,
            CopyStep::SetSample(sample) => position.transactions.sample = Some(sample),
            CopyStep::SetWriter { writer } => {
                position.transactions.writer = writer;
                is_applied = position.transactions.whole_offset < position.transactions.end_offset;
            }
            CopyStep::SetOffsetsError { error } => position.offsets_error = error,
            CopyStep::FinishKeyComparison { stale_offset } => {
                record_key_comparison(&mut position, expected_offset, stale_offset);
            }
            CopyStep::Append(report) => {
                position.stop_reason = check_recovery(&position, &report)
                    .or_else(|| check_tombstones(&position, &report, expected_offset, time_ms));
                is_applied = position.stop_reason.is_none();
                if is_applied {
                    let end_offset = self.append_copies(log_id, batches, time_ms, on_change);
                    record_compaction(&mut position, &report, expected_offset..end_offset);
                    record_accepted_loss(&mut position, &report, end_offset, time_ms);
                    // A process of release 0.4 sends no details, also after another process has.
                    let has_transactions = match &report.details {
                        Some(details) => details.has_transactions,
                        None => last_record.and(position.compaction.leader_epoch).is_some(),
                    };
                    if has_transactions {
                        position.transactions.end_offset = end_offset;
                    }
                    record_report(&mut position, report, end_offset, time_ms);
                    position.last_record = last_record.or(position.last_record);
                }
            }
        }
        let log = self.get_log_for_update(log_id).expect("the log exists");
        log.get_state_mut().link_position = Some(Box::new(position));
        is_applied
    }

    /// Returns the log's new end offset.
    fn append_copies(
        &mut self,
        log_id: LogId,
        batches: Vec<StoredBatch>,
        time_ms: i64,
        on_change: &mut impl FnMut((LogId, Option<&StoredBatch>)),
    ) -> i64 {
        for batch in batches {
            self.has_topic_activity = true;
            let item = AppendItem {
                log_id,
                tail_origin: None,
                batch_size: batch.bytes.len() as u32,
                first_sequence: Default::default(),
                compared_offset: None,
                transaction_key_digest: 0,
                presumes_session: false,
                batch_timeout_ms: None,
                records_gap: false,
                other_key_digest: None,
                first_offset: 0,
            };
            self.append_batch(&item, (None, false), batch, time_ms, on_change)
                .expect("a live topic accepts each batch without a producer");
        }
        self.get_log(log_id).expect("the log exists").get_end_offset()
    }
}
