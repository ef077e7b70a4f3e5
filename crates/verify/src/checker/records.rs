//! Checks which record is at which offset.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use forklog_env::{HashMap, HashSet};

use super::batches::SentBatch;
use super::fork_point::ForkPoint;
use super::log::{Log, LogChecker};
use super::report::Promise;
use super::slots::{Record, Slots};
use super::timeline::Timeline;
use crate::history::{Batch, Operation, Request};

/// Where one of the log's own batches is.
#[derive(Clone, Copy)]
pub struct Placement<'a> {
    pub batch: &'a Batch,
    pub offset: i64,
    pub first_attempt: &'a Operation,
    pub witness: &'a Operation,
}

impl Placement<'_> {
    pub fn get_end_offset(&self) -> i64 {
        self.offset + self.batch.timestamps.len() as i64
    }
}

/// The state of [`LogChecker::locate_records`].
struct Observations<'a, 'p> {
    parent: Option<&'p Log<'a>>,
    point: &'p mut ForkPoint<'a>,
    /// By the first record's ID.
    placements: BTreeMap<u64, Placement<'a>>,
    /// Inherited records that the parent's model lacks: a record ID and its witness, by offset.
    newly_inherited: HashMap<i64, (u64, &'a Operation)>,
}

fn is_append(operation: &Operation) -> bool {
    matches!(operation.request, Request::Append { .. })
}

impl<'a> LogChecker<'a, '_> {
    /// Returns the log's own batches in offset order, and compares inherited records with `parent`.
    pub fn locate_records(
        &mut self,
        parent: Option<&Log<'a>>,
        point: &mut ForkPoint<'a>,
    ) -> Vec<Placement<'a>> {
        let mut observations = Observations {
            parent,
            point,
            placements: BTreeMap::new(),
            newly_inherited: HashMap::default(),
        };
        for operation in self.operations {
            if let Request::Append { batch, .. } = &operation.request
                && let Some(offset) = operation.outcome.get_offset()
            {
                self.observe_record(&mut observations, batch.first_record_id, offset, operation);
            } else if let Request::Read { offset, .. } = operation.request {
                self.observe_read(&mut observations, offset, operation);
            }
        }
        let mut placements: Vec<_> = observations.placements.into_values().collect();
        placements.sort_by_key(|placement| (placement.offset, placement.witness.completed_ns));
        placements
    }

    fn observe_read(
        &mut self,
        observations: &mut Observations<'a, '_>,
        requested_offset: i64,
        read: &'a Operation,
    ) {
        let Some(records) = read.outcome.get_records() else { return };
        for gap in &records.gaps {
            let message = format!("a read has no record at the offsets {gap:?}");
            self.add_violation(Promise::DenseOffsets, gap.start, &[read], message);
        }
        let Some(first_run) = records.runs.first() else { return };
        // A read below the first offset is served from it.
        let highest_offset = requested_offset.max(*self.incarnation.first_offsets.end());
        let mut expected_offset = first_run.offset.min(highest_offset);
        for run in &records.runs {
            if run.offset != expected_offset {
                let message =
                    format!("a read has offset {}; expected {expected_offset}", run.offset);
                self.add_violation(Promise::DenseOffsets, expected_offset, &[read], message);
            }
            expected_offset = run.get_end_offset();
            let offsets = run.offset..expected_offset.min(self.batches.offset_limit);
            for (index, offset) in offsets.take(self.batches.offset_limit as usize).enumerate() {
                let record_id = run.first_record_id.wrapping_add(index as u64);
                self.observe_record(observations, record_id, offset, read);
                self.findings.report.checked_record_count += 1;
            }
        }
        if expected_offset <= requested_offset {
            let message = format!("a read returned only records below offset {expected_offset}");
            self.add_violation(Promise::DenseOffsets, requested_offset, &[read], message);
        }
    }

    fn observe_record(
        &mut self,
        observations: &mut Observations<'a, '_>,
        record_id: u64,
        offset: i64,
        witness: &'a Operation,
    ) {
        let in_parent = observations.parent.and_then(|parent| parent.slots.get_record(offset));
        if !is_append(witness) && in_parent.is_some_and(|record| record.id == record_id) {
            return self.observe_inherited(observations.point, offset, witness);
        }
        let Some((sent, index)) = self.batches.find_record(record_id) else {
            let message = format!("record {record_id} was never sent");
            return self.add_violation(Promise::NoUnsentRecord, offset, &[witness], message);
        };
        let base_offset = offset.saturating_sub(index as i64);
        if let Entry::Occupied(entry) = observations.placements.entry(sent.batch.first_record_id) {
            return self.check_same_offset(entry.get(), base_offset, witness);
        }
        if let Some(first_attempt) = sent.find_first_attempt(self.incarnation, self.partition) {
            let placement =
                Placement { batch: sent.batch, offset: base_offset, first_attempt, witness };
            return self.observe_own(observations, placement);
        }
        if observations.parent.is_none() || !self.is_sent_to_ancestor(sent) {
            return self.report_foreign_record(sent, record_id, offset, witness);
        }
        let (expected_id, other_witness) = match in_parent {
            Some(record) => (record.id, record.witness),
            None => *observations.newly_inherited.entry(offset).or_insert((record_id, witness)),
        };
        if expected_id == record_id {
            self.observe_inherited(observations.point, offset, witness);
        } else {
            let message = format!("the fork has record {record_id}; expected {expected_id}");
            self.add_violation(Promise::ForkPrefix, offset, &[witness, other_witness], message);
        }
    }

    fn observe_inherited(&mut self, point: &mut ForkPoint<'a>, offset: i64, read: &'a Operation) {
        if let Some(bound) = point.raise_lower(offset + 1, read) {
            self.add_violation(
                Promise::ForkPoint,
                offset,
                &[read, self.incarnation.creation, bound.operation],
                format!(
                    "the fork shows a parent's record; its fork point is at most {}",
                    bound.value
                ),
            );
        }
    }

    fn observe_own(&mut self, observations: &mut Observations<'a, '_>, placement: Placement<'a>) {
        let Placement { offset, witness, .. } = placement;
        if !(0..self.batches.offset_limit).contains(&offset) {
            let message = "the offset exceeds the number of records sent".to_owned();
            return self.add_violation(Promise::DenseOffsets, offset, &[witness], message);
        }
        if let Some(bound) = observations.point.reduce_upper(offset, witness) {
            return self.add_violation(
                Promise::ForkPoint,
                offset,
                &[witness, self.incarnation.creation, bound.operation],
                format!("the fork has its own record; its fork point is at least {}", bound.value),
            );
        }
        observations.placements.insert(placement.batch.first_record_id, placement);
    }

    fn check_same_offset(&mut self, placement: &Placement, base_offset: i64, witness: &Operation) {
        if placement.offset != base_offset {
            let is_retry = is_append(witness) && is_append(placement.witness);
            self.add_violation(
                if is_retry { Promise::RetryOffset } else { Promise::NoDuplicate },
                base_offset,
                &[witness, placement.witness],
                format!(
                    "the batch of record {} is also at offset {}",
                    placement.batch.first_record_id, placement.offset
                ),
            );
        }
    }

    fn is_sent_to_ancestor(&self, sent: &SentBatch) -> bool {
        let mut ancestors = self.incarnation.get_ancestors(self.incarnations);
        ancestors.any(|ancestor| sent.find_first_attempt(ancestor, self.partition).is_some())
    }

    fn report_foreign_record(
        &mut self,
        sent: &SentBatch,
        record_id: u64,
        offset: i64,
        witness: &Operation,
    ) {
        let effective = sent.attempts.iter().find(|attempt| !attempt.outcome.is_refused());
        let attempt = effective.unwrap_or(&sent.attempts[0]);
        let is_same_partition = attempt.request.get_partition() == Some(self.partition);
        let (promise, cause) = if effective.is_none() {
            (Promise::NoUnsentRecord, "was refused")
        } else if attempt.topic == witness.topic && is_same_partition {
            (Promise::NoStaleName, "was sent to another log of this name")
        } else {
            (Promise::ForkIsolation, "was sent to a log that this log does not inherit")
        };
        self.add_violation(
            promise,
            offset,
            &[witness, attempt],
            format!("record {record_id} {cause}"),
        );
    }

    /// Copies the parent's prefix and adds the log's own batches. Also returns the highest possible
    /// end offset.
    pub fn build_slots(
        &mut self,
        parent: Option<&Log<'a>>,
        point: &ForkPoint,
        placements: &[Placement<'a>],
        reached_ends: &Timeline<'a, i64>,
    ) -> (Slots<'a>, i64) {
        let mut slots =
            parent.map(|parent| parent.slots.copy_prefix(point.lower.value)).unwrap_or_default();
        for placement in placements {
            let Placement { batch, offset, first_attempt, witness } = *placement;
            if let Some(record) = slots.get_record(offset) {
                let is_acknowledged = is_append(witness) || is_append(record.witness);
                self.add_violation(
                    if is_acknowledged { Promise::Durability } else { Promise::TotalOrder },
                    offset,
                    &[witness, record.witness],
                    format!("records {} and {} have one offset", batch.first_record_id, record.id),
                );
                continue;
            }
            slots.extend_unobserved(offset);
            for (index, timestamp) in batch.timestamps.iter().copied().enumerate() {
                let id = batch.first_record_id.wrapping_add(index as u64);
                let sent_ns = first_attempt.invoked_ns;
                slots.push_record(Some(Record { id, timestamp, sent_ns, witness }));
            }
        }
        let own_record_count = self.count_sent_records();
        let maximum_end_offset = point.upper.value + own_record_count;
        if let Some(end) = reached_ends.get_maximum_before(u64::MAX) {
            slots.extend_unobserved(end.value.min(self.batches.offset_limit));
            if end.value > maximum_end_offset {
                let unobserved = slots.get_unobserved_offsets(point.upper.value).first();
                self.add_violation(
                    Promise::DenseOffsets,
                    unobserved.copied().unwrap_or(maximum_end_offset),
                    &[end.operation, point.upper.operation],
                    format!(
                        "the log ends at {}, but its own records begin at {} or lower and only \
                         {own_record_count} were sent",
                        end.value, point.upper.value
                    ),
                );
            }
        }
        let maximum_end_offset = maximum_end_offset.max(slots.get_end_offset());
        (slots, maximum_end_offset)
    }

    pub fn get_sent_batches(&self) -> impl Iterator<Item = (&'a Batch, &'a Operation)> + use<'a> {
        let writes = self.incarnation.get_writes(self.partition).iter();
        writes.filter_map(|operation| match &operation.request {
            Request::Append { batch, .. } => Some((&**batch, *operation)),
            _ => None,
        })
    }

    fn count_sent_records(&self) -> i64 {
        let mut counted = HashSet::default();
        let batches = self.get_sent_batches().map(|(batch, _)| batch);
        let distinct = batches.filter(|batch| counted.insert(batch.first_record_id));
        distinct.map(|batch| batch.timestamps.len() as i64).sum()
    }
}
