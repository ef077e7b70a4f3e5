//! Compares a parent with the local records of one fork, and with the reports of its promotions.

use forklog_api::{ConflictCheck, PartitionPromotion, PartitionState};

use super::Tree;
use super::model::{Entry, Model};
use crate::checker::report::Promise;
use crate::history::{Operation, Request, Response};

/// A fork's local record in the fork or in its parent.
#[derive(Clone, Copy)]
struct LocalRecord<'a> {
    entry: Entry<'a>,
    offset: i64,
    /// How many records below it are not local to the fork.
    foreign_count: usize,
}

/// One log, divided by whether a record is local to the fork.
#[derive(Default)]
struct SplitLog<'a> {
    local: Vec<LocalRecord<'a>>,
    foreign: Vec<(i64, Entry<'a>)>,
}

fn get_check(promotion: &Operation) -> Option<ConflictCheck> {
    match promotion.request {
        Request::Promote { check, .. } => Some(check),
        _ => None,
    }
}

impl<'a> Tree<'a, '_> {
    /// The member's promotions and dry runs that were not refused with an error.
    pub(super) fn iter_promotions(
        &self,
        number: usize,
    ) -> impl Iterator<Item = &'a Operation> + use<'a> {
        let operations = self.members[number].incarnation.get_operations(None).iter().copied();
        operations
            .filter(|operation| get_check(operation).is_some() && !operation.outcome.is_refused())
    }

    /// Returns `None` without a report, and a default if it does not list this partition.
    fn get_report(&self, promotion: &Operation) -> Option<PartitionPromotion> {
        let Response::Promotion(partitions) = promotion.outcome.get_response()? else {
            return None;
        };
        let report = partitions.iter().find(|report| report.partition as i32 == self.partition);
        Some(report.cloned().unwrap_or(PartitionPromotion {
            state: PartitionState::Promoted,
            ..Default::default()
        }))
    }

    /// The times by which reports show that a parent had reached end offsets.
    pub(super) fn list_promoted_ends(&self, number: usize) -> Vec<(u64, i64, &'a Operation)> {
        let children = self.members[number]
            .subtree
            .clone()
            .filter(|&n| self.members[n].parent == Some(number));
        let get_end = |promotion: &'a Operation| {
            Some((
                promotion.completed_ns,
                self.get_report(promotion)?.promoted_ranges.last()?.end_offset,
                promotion,
            ))
        };
        children.flat_map(|child| self.iter_promotions(child)).filter_map(get_end).collect()
    }

    fn split_log(&self, number: usize, model: &Model<'a>) -> SplitLog<'a> {
        let mut log = SplitLog::default();
        for (offset, &entry) in (0..).zip(&model.entries) {
            match self.is_local(number, &entry) {
                true => {
                    log.local.push(LocalRecord { entry, offset, foreign_count: log.foreign.len() })
                }
                false => log.foreign.push((offset, entry)),
            }
        }
        log
    }

    /// The requests that can have promoted the fork's local record number `index`.
    fn list_candidates(&self, number: usize, index: usize, promoted: &Entry) -> Vec<&'a Operation> {
        let can_cover = |promotion: &&Operation| {
            let report =
                self.get_report(promotion).filter(|report| report.state != PartitionState::Unknown);
            promotion.request.is_write()
                && promotion.invoked_ns < promoted.latest_ns
                && report.is_none_or(|report| (index as i64) < report.count_promoted_records())
        };
        self.iter_promotions(number).filter(can_cover).collect()
    }

    pub(super) fn check_promotions(
        &mut self,
        number: usize,
        fork: &Model<'a>,
        parent: &mut Model<'a>,
    ) {
        if self.iter_promotions(number).next().is_none() {
            return;
        }
        let (written, received) = (self.split_log(number, fork), self.split_log(number, parent));
        for (index, promoted) in received.local.iter().enumerate() {
            let LocalRecord { entry, offset, .. } = *promoted;
            let candidates = self.list_candidates(number, index, &entry);
            let Some(first_ns) = candidates.iter().map(|promotion| promotion.invoked_ns).min()
            else {
                let message = format!("by the reports, no request promoted record {}", entry.id);
                return self.add_violation(
                    Promise::PromotionReport,
                    offset,
                    &[entry.witness],
                    message,
                );
            };
            parent.entries[offset as usize].earliest_ns = entry.earliest_ns.max(first_ns);
            let Some(original) = written.local.get(index) else { continue };
            self.findings.report.checked_promoted_record_count += 1;
            if original.entry.id != entry.id {
                let message =
                    format!("the parent has record {}; expected {}", entry.id, original.entry.id);
                let operations = [entry.witness, original.entry.witness, candidates[0]];
                return self.add_violation(Promise::PromotionOrder, offset, &operations, message);
            }
            self.check_promoted_record(index, &candidates, (&written, &received), parent);
        }
        for promotion in self.iter_promotions(number) {
            let Some(report) = self.get_report(promotion) else { continue };
            self.check_report(promotion, &report, (&written, &received), parent);
            self.check_named_conflicts(
                promotion,
                &report,
                (&written, &received),
                parent.entries.len(),
            );
        }
    }

    /// One of `candidates` appended the fork's local record number `index` to the parent.
    fn check_promoted_record(
        &mut self,
        index: usize,
        candidates: &[&Operation],
        (written, received): (&SplitLog<'a>, &SplitLog<'a>),
        parent: &Model<'a>,
    ) {
        let (original, promoted) = (written.local[index], received.local[index]);
        let operations = [candidates[0], promoted.entry.witness, original.entry.witness];
        // Promotions with nothing between them look like one, which only weakens the checks.
        let run = received.local[index..]
            .iter()
            .take_while(|next| next.foreign_count == promoted.foreign_count);
        let run_end = index + run.count();
        let next_offset = received.local[run_end - 1].offset + 1;
        let is_run_complete = next_offset < parent.entries.len() as i64
            || parent.claims.iter().any(|claim| claim.end_offset == next_offset);
        if run_end == index + 1
            && is_run_complete
            && let Some(next) = written.local.get(run_end)
            && candidates.iter().all(|promotion| next.entry.latest_ns < promotion.invoked_ns)
        {
            let message =
                format!("the promotion lacks record {}, which the fork had", next.entry.id);
            self.add_violation(Promise::PromotionAtomicity, next_offset, &operations, message);
        }

        let has_checks = |checks: &[ConflictCheck]| {
            candidates
                .iter()
                .all(|promotion| get_check(promotion).is_some_and(|c| checks.contains(&c)))
        };
        // A later record of the promotion with the same key takes this one's part.
        let is_last_write = next_offset < parent.entries.len() as i64
            && received.local[index + 1..run_end]
                .iter()
                .all(|later| later.entry.key != promoted.entry.key);
        let unseen = received
            .foreign
            .get(original.foreign_count..promoted.foreign_count)
            .unwrap_or_default();
        let is_conflict = |(_, other): &&(i64, Entry)| {
            has_checks(&[ConflictCheck::Unchanged])
                || (is_last_write
                    && other.key == promoted.entry.key
                    && has_checks(&[ConflictCheck::Keys, ConflictCheck::Unchanged]))
        };
        if let Some((offset, other)) = unseen.iter().find(is_conflict) {
            let message = format!(
                "record {} was promoted past record {}, which the fork had not seen",
                promoted.entry.id, other.id
            );
            self.add_violation(Promise::PromotionConflict, *offset, &operations, message);
        }
    }

    fn check_report(
        &mut self,
        promotion: &Operation,
        report: &PartitionPromotion,
        (written, received): (&SplitLog<'a>, &SplitLog<'a>),
        parent: &Model<'a>,
    ) {
        let known_end = parent.entries.len() as i64;
        let ranges =
            report.promoted_ranges.iter().map(|range| range.start_offset..range.end_offset);
        let offsets = ranges.clone().flat_map(|range| range.start..range.end.min(known_end));
        let count_earlier = |records: &[LocalRecord]| {
            records.partition_point(|record| record.entry.latest_ns < promotion.invoked_ns) as i64
        };
        let promoted_count = report.count_promoted_records();
        let pending_count = if report.state == PartitionState::Promoted {
            0
        } else {
            report.pending_record_count + report.pending_hole_count
        };
        let mismatch = offsets.enumerate().find(|(index, offset)| {
            received.local.get(*index).is_none_or(|record| record.offset != *offset)
        });
        let error = match mismatch {
            Some((_, offset)) => Some((offset, "the parent has none of the fork's records there")),
            None if promoted_count < count_earlier(&received.local) => {
                Some((promoted_count, "it lacks an earlier promotion"))
            }
            None if promoted_count + pending_count < count_earlier(&written.local) => {
                Some((promoted_count, "it lacks records that the fork had"))
            }
            None => None,
        };
        if let Some((offset, cause)) = error {
            self.add_violation(
                Promise::PromotionReport,
                offset,
                &[promotion],
                format!("the report is wrong: {cause}"),
            );
        }
        for claim in &parent.claims {
            if ranges
                .clone()
                .any(|range| range.start < claim.end_offset && claim.end_offset < range.end)
            {
                let message = "the parent ended within a promotion".to_owned();
                self.add_violation(
                    Promise::PromotionAtomicity,
                    claim.end_offset,
                    &[claim.operation, promotion],
                    message,
                );
            }
        }
    }

    fn check_named_conflicts(
        &mut self,
        promotion: &Operation,
        report: &PartitionPromotion,
        (written, received): (&SplitLog<'a>, &SplitLog<'a>),
        known_parent_end: usize,
    ) {
        let known_fork_end = (written.local.len() + written.foreign.len()) as i64;
        for conflict in &report.conflicts {
            if conflict.fork_offset >= known_fork_end
                || conflict.parent_offset >= known_parent_end as i64
            {
                continue;
            }
            let key = <[u8; 4]>::try_from(&*conflict.key).ok().map(u32::from_be_bytes);
            let write = written.local.iter().find(|record| record.offset == conflict.fork_offset);
            let unseen = write
                .filter(|write| write.entry.key == key)
                .and_then(|write| received.foreign.get(write.foreign_count..));
            let mut unseen = unseen.unwrap_or_default().iter();
            if !unseen.any(|(offset, entry)| *offset == conflict.parent_offset && entry.key == key)
            {
                let message =
                    format!("the conflict with the fork's offset {} is none", conflict.fork_offset);
                self.add_violation(
                    Promise::PromotionConflict,
                    conflict.parent_offset,
                    &[promotion],
                    message,
                );
            }
        }
    }
}
