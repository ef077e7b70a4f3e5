//! Keeps a promotion from taking a part of a transaction. Its ends are read at different instants, or
//! come from an earlier description. If no leader has seen an open transaction below its end, and no
//! log with transactions has grown since, each transaction lies wholly below the ends.

use forklog_api::PartitionState;
use forklog_cluster::protocol::{PartitionResult, PointRequest};
use forklog_cluster::{RequestError, Result};

use super::coordinator::{Coordinator, Selection};
use crate::forks::query_prefixes;

impl Coordinator<'_> {
    /// If a refusal has stopped the promotion after a partition with transactions has entered the
    /// parent, returns the other partitions with transactions.
    fn select_split_partitions(&self) -> Selection {
        let results = self.results.values().filter(|result| result.report.has_transactions);
        let is_pending = |result: &&PartitionResult| result.report.pending_record_count > 0;
        let is_split = self.has_appended()
            && self.results.values().any(|result| result.report.reason.is_some())
            && !results.clone().all(|result| is_pending(&result));
        let pending = results.filter(is_pending).filter(|_| is_split);
        pending.map(|result| (result.report.partition, Some(result.own_end))).collect()
    }

    /// Whether an earlier request has left transactions split, and this one has no further records.
    pub(super) fn resumes_split_transactions(&self) -> bool {
        let pending = self.results.values().map(|result| result.report.pending_record_count);
        let record_count = self.count_promoted_records() + pending.sum::<i64>();
        self.is_resumption()
            && self.earlier_promotion.as_ref().is_some_and(|p| p.get_final_count() == record_count)
            && !self.select_split_partitions().is_empty()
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
