//! Gives all requests of an unfinished promotion the same records. See
//! `journal/decisions/promotion-jobs.md`.

use std::time::Duration;

use forklog_api::{PartitionState, PromotionReport, PromotionStatus};
use forklog_cluster::protocol::GetPromotionJob;
use forklog_cluster::{Result, TrafficClass, commit_command};
use forklog_core::catalog::{CatalogCommand, OwnEnds, PromotionJobId};
use forklog_core::{Feature, compute_digest};
use tokio::time::timeout;

use super::coordinator::Coordinator;

/// With the coordinator's timeouts, it is below those of the clients.
const COMMIT_TIMEOUT: Duration = Duration::from_millis(900);

impl Coordinator<'_> {
    fn compute_job_id(&self) -> PromotionJobId {
        let identity = (&self.principal.name, serde_json::to_string(self.request).ok());
        (self.fork.get_id(), u64::from_le_bytes(compute_digest(&identity)))
    }

    async fn commit_job(&self, own_ends: Option<OwnEnds>) -> Result<()> {
        let command = CatalogCommand::SetPromotionJob { job_id: self.compute_job_id(), own_ends };
        let commit = commit_command(&self.access.cluster, TrafficClass::Fork, command);
        timeout(COMMIT_TIMEOUT, commit).await?.map(drop)
    }

    /// Continues the caller's job with the same options, or starts one if a check does not finish.
    pub(super) async fn run_job(&mut self) -> Result<PromotionReport> {
        if !self.access.cluster.supports(Feature::PromotionJobs) {
            return self.run().await;
        }
        let query = GetPromotionJob { job_id: self.compute_job_id() };
        self.job.own_ends = self.access.cluster.query_catalog(query).await?;
        self.job.skips_conflicts = self.request.skips_conflicts;
        let mut report = self.run().await?;
        if report.status == PromotionStatus::Incomplete {
            let is_checked = report.partitions.iter().all(|p| p.state != PartitionState::Unchecked);
            if !is_checked || self.job.own_ends.is_some() {
                // After a failure, the next request checks the fork's present records.
                let _ = self.commit_job(self.checked_ends.clone()).await;
            }
        } else if self.job.own_ends.is_some() {
            report.message += "; that covers the records at the promotion's first request";
            // The next promotion must not continue this job.
            if let Err(error) = self.commit_job(None).await {
                report.status = PromotionStatus::Incomplete;
                report.message =
                    format!("the outcome is not recorded; repeat the request: {}", error.message);
            }
        }
        Ok(report)
    }
}
