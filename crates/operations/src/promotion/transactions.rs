//! Keeps a promotion from taking a part of a transaction. Its ends are read at different instants, or
//! come from an earlier description. If no leader has seen an open transaction below its end, and no
//! log with transactions has grown since, each transaction lies wholly below the ends.

use forklog_cluster::Result;
use forklog_cluster::protocol::PointRequest;

use super::coordinator::Coordinator;
use crate::forks::query_prefixes;

impl Coordinator<'_> {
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
