//! Keeps the conflicts that did not stop a promotion's records, for each request that repeats or
//! resumes it. They stop no further record.

use forklog_api::{PartitionPromotion, PromotionReport, PromotionStatus};
use forklog_cluster::RequestError;

use super::coordinator::Coordinator;
use super::report::create_report;

impl Coordinator<'_> {
    /// The partitions whose last records entered without a check, in a promotion that has passed
    /// `promoted_count` records.
    fn list_overwrites(&self, promoted_count: i64) -> Vec<(u32, PartitionPromotion)> {
        let reason = Some("the rest of a transaction entered the parent after a conflict".into());
        let report = PartitionPromotion { reason, ..PartitionPromotion::default() };
        let marked =
            self.results.iter().filter(|(_, r)| r.overwriting_count > Some(promoted_count));
        marked.map(|(partition, _)| (*partition, report.clone())).collect()
    }

    /// Call it after the check of all partitions.
    pub(super) fn restore_late_conflicts(&mut self) {
        let Some(earlier) = &self.earlier_promotion else { return };
        if self.has_appended()
            || earlier.is_search_pending
            || self.count_final_records() == self.checked_promoted_count
        {
            self.has_earlier_conflict |= earlier.has_conflict;
            for (partition, report) in self.list_overwrites(earlier.get_first_count()) {
                self.overwritten_conflicts.entry(partition).or_insert(report);
            }
        }
    }

    pub(super) fn has_late_conflicts(&self) -> bool {
        self.has_earlier_conflict || !self.overwritten_conflicts.is_empty()
    }

    pub(super) fn create_report(
        &self,
        refusal: Option<String>,
        interruption: Option<RequestError>,
    ) -> PromotionReport {
        use PromotionStatus::*;
        let (request, fork_id) = (self.request, self.fork.get_id());
        let parent_name = self.principal.get_visible_name(&self.parent);
        let create = |results, refusal, interruption, has_appended| {
            let name = parent_name.to_owned();
            create_report(request, fork_id, name, results, refusal, interruption, has_appended)
        };
        let report = create(&self.results, refusal.clone(), interruption, self.has_appended());
        // A concurrent request can have finished this one's transactions.
        let overwrites = self.list_overwrites(self.checked_promoted_count);
        if !matches!(report.status, Promoted | Partial | PromotedWithConflict)
            || (overwrites.is_empty() && !self.has_late_conflicts())
        {
            return report;
        }
        let mut results = self.results.clone();
        for (partition, late) in self.overwritten_conflicts.clone().into_iter().chain(overwrites) {
            if let Some(report) = results.get_mut(&partition).map(|result| &mut result.report)
                && report.reason.is_none()
            {
                report.reason = late.reason;
                (report.conflict_count, report.conflicts) = (late.conflict_count, late.conflicts);
            }
        }
        let lacks_reason = results.values().all(|result| result.report.reason.is_none());
        let cause = lacks_reason.then(|| "a check failed during this promotion's appends".into());
        create(&results, refusal.or(cause), None, true)
    }
}
