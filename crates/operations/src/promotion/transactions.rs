//! Keeps a promotion from taking a part of a transaction. Its ends are read at different instants, or
//! come from an earlier description. If no leader has seen an open transaction below its end, and no
//! log with transactions has grown since, each transaction lies wholly below the ends.

use forklog_access::fence_promotion;
use forklog_api::PartitionState;
use forklog_cluster::protocol::{GetStartedPromotion, PartitionResult, PointRequest};
use forklog_cluster::{RequestError, Result};

use super::coordinator::{Coordinator, Selection};
use crate::forks::query_prefixes;

impl Coordinator<'_> {
    /// If a refusal has stopped the promotion after it has put transactions into the parent, returns
    /// the partitions whose pending records have transactions.
    fn select_split_partitions(&self) -> Selection {
        let results = self.results.values().filter(|result| result.report.has_transactions);
        let is_pending = |result: &&PartitionResult| result.report.pending_record_count > 0;
        let has_entered = |result: &PartitionResult| {
            !is_pending(&result)
                && (self.is_resumption()
                    || self.pending_partitions.contains(&result.report.partition))
        };
        let is_split = self.results.values().any(|result| result.report.reason.is_some())
            && results.clone().any(has_entered);
        let pending = results.filter(is_pending).filter(|_| is_split);
        pending.map(|result| (result.report.partition, Some(result.own_end))).collect()
    }

    /// Whether an earlier request has left transactions split, and this one has no further records.
    pub(super) fn resumes_split_transactions(&self) -> bool {
        let record_count = self.count_final_records();
        self.is_resumption()
            && self.earlier_promotion.as_ref().is_some_and(|p| p.get_final_count() == record_count)
            && !self.select_split_partitions().is_empty()
    }

    /// Call it before a refusal. An unfinished attempt can still append a part of a transaction, so
    /// this stops the principal's last one. Returns whether the partitions need another check.
    pub(super) async fn fence_unfinished_transactions(&self) -> Result<bool> {
        let mut reports = self.results.values().map(|result| &result.report);
        if reports.clone().all(|report| report.reason.is_none())
            || !reports.any(|report| report.has_transactions && report.pending_record_count > 0)
        {
            return Ok(false);
        }
        let (cluster, fork_id) = (&self.access.cluster, self.fork.get_id());
        if let Some(promotion) = cluster.query_catalog(GetStartedPromotion { fork_id }).await?
            && promotion.get_final_count() > self.count_promoted_records()
            && let Some(start_index) = promotion.find_start_index(&self.principal.name)
        {
            fence_promotion(cluster, &promotion, start_index).await?;
            return Ok(true);
        }
        Ok(false)
    }

    /// If this request repeats or resumes a promotion that has finished transactions after a conflict,
    /// its report has that conflict too.
    pub(super) fn restore_overwritten_conflicts(&mut self) {
        let Some(earlier) = &self.earlier_promotion else { return };
        if self.has_appended() || earlier.is_search_pending {
            let final_count = Some(earlier.get_final_count());
            for result in self.results.values_mut().filter(|r| r.overwriting_count == final_count) {
                let reason = "the rest of a transaction entered the parent after a conflict";
                result.report.reason.get_or_insert(reason.into());
            }
        }
    }

    /// Promotes the rest of the transactions that have partly entered the parent, whatever conflicts
    /// have arrived since their check. The report keeps those. After an error, a repetition goes on.
    pub(super) async fn finish_transactions(&mut self) -> Result<()> {
        let selection = self.select_split_partitions();
        let get_report = |(partition, _): &(u32, _)| self.results[partition].report.clone();
        let checked_reports = Vec::from_iter(selection.iter().map(get_report));
        self.skips_checks = true;
        let mut result = self.query_with_retries(selection).await;
        self.skips_checks = false;
        for checked in checked_reports {
            let report = &mut self.results.get_mut(&checked.partition).expect("it stays").report;
            if matches!(report.state, PartitionState::Unchecked | PartitionState::Unknown) {
                result = result.and(Err(RequestError::timed_out("time ran out")));
            }
            report.reason = report.reason.take().or(checked.reason);
            (report.conflict_count, report.conflicts) = (checked.conflict_count, checked.conflicts);
        }
        result
    }

    /// Call it after the check of all partitions.
    pub(super) async fn find_transaction_refusal(&self) -> Result<Option<String>> {
        let Self { access, principal, fork, results, .. } = self;
        let reports = results.values().map(|result| &result.report);
        if !reports.clone().any(|report| report.has_transactions)
            || reports.clone().all(|report| report.pending_record_count == 0)
        {
            return Ok(None);
        }
        let partitions = 0..fork.get_placement().partition_count;
        let ends = query_prefixes(access, principal, fork, partitions, PointRequest::End).await?;
        let grown = ends.iter().find(|(partition, contents)| {
            let checked_end = results.get(partition).map(|result| result.own_end);
            let mut ends = contents.activity.iter().flat_map(|activity| &activity.end_offsets);
            ends.any(|&(owner_id, end)| owner_id == fork.get_id() && Some(end) != checked_end)
        });
        Ok(grown.map(|(partition, _)| {
            format!(
                "the fork has transactions, and partition {partition} has records after those to promote, so a transaction could be split; stop the fork's producers, and promote all its records"
            )
        }))
    }
}
