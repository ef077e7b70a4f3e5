//! Records a promotion's start and its final answer, so that no attempt appends after that answer.

use forklog_access::{
    AuditedAction, LogAccess, Permission, Principal, check_admin_login, fence_promotion,
};
use forklog_api::{AdminError, AdminErrorKind, PartitionState, PromotionReport, PromotionStatus};
use forklog_cluster::protocol::{Fencing, ListStartedPromotions, PartitionResult};
use forklog_cluster::{RequestError, Result, TrafficClass, commit_command, wait_for_map};
use forklog_core::Feature;
use forklog_core::catalog::{
    CatalogCommand, CatalogError, CatalogResult, PromotionStart, StartedPromotion, Subject,
    TransactionEnds,
};

use super::coordinator::{Coordinator, resolve_parent};
use crate::forks::resolve_fork;

/// If `error` is a final denial of the fork `name` or its parent, stops the attempts that `principal`
/// started while it had access. No attempt that another principal has started since is affected.
pub(crate) async fn fence_own_attempts(
    access: &LogAccess,
    principal: &Principal,
    name: &str,
    error: &RequestError,
) -> Result<()> {
    let cluster = &access.cluster;
    let Some(Subject::LogName(fork_name)) = principal.create_log_subject(name) else {
        return Ok(());
    };
    if AdminError::from(error.clone()).kind.is_retriable() {
        return Ok(());
    }
    for promotion in cluster.query_catalog(ListStartedPromotions { fork_name }).await? {
        let Some(catalog_index) = promotion.find_start_index(&principal.name) else { continue };
        fence_promotion(cluster, &promotion, catalog_index).await?;
    }
    Ok(())
}

impl Coordinator<'_> {
    /// Call it after the records to promote are chosen. They then precede any answer to a retry.
    pub(crate) async fn start_promotion(
        &mut self,
        transaction_ends: TransactionEnds,
        settled_index: Option<u64>,
    ) -> Result<CatalogResult> {
        let counts = self.results.iter().map(|(i, r)| (*i, r.report.promoted_ranges.len()));
        let mut start = PromotionStart {
            fork_id: self.fork.get_id(),
            sender_name: self.principal.name.to_string(),
            request_digest: self.principal.attempt.get_digest(),
            promoted_record_count: self.count_promoted_records(),
            final_record_count: self.count_final_records(),
            promotion_counts: self
                .needs_last_search(&transaction_ends)
                .then(|| counts.filter(|(_, count)| *count > 0).collect()),
            ..PromotionStart::default()
        };
        if self.access.cluster.supports(Feature::StoredPromotionEnds) {
            start.has_limited_ends =
                self.request.record_limits.is_some() && !transaction_ends.is_empty();
            (start.transaction_ends, start.settled_index) = (transaction_ends, settled_index);
            start.has_conflict = self.has_late_conflicts();
        }
        self.commit_start(self.principal, start).await
    }

    /// Admits the appends that finish the transactions of `promotion`.
    pub(crate) async fn start_completion(
        &mut self,
        promotion: &StartedPromotion,
    ) -> Result<CatalogResult> {
        let mut principal = self.principal.clone();
        let start = promotion.repeat_start(&principal.name, principal.attempt.get_digest());
        // A refusal closes its request before its fence, which can then split the transactions.
        principal.attempt.clear_digest();
        self.commit_start(&principal, start).await
    }

    async fn commit_start(
        &mut self,
        principal: &Principal,
        start: PromotionStart,
    ) -> Result<CatalogResult> {
        let command = CatalogCommand::RecordPromotionStart(Box::new(start));
        let action = AuditedAction::new("fork.promote", self.fork.get_name())
            .with_detail(format!("parent={}", self.parent.get_name()));
        let command = self.access.guards.audit_command(principal, action, command);
        let committed = commit_command(&self.access.cluster, TrafficClass::Fork, command).await?;
        let result = committed.result;
        if result.is_ok() {
            self.authorize_again(committed.map_version).await?;
        }
        self.fencing = result.as_ref().ok().map(|&start_index| Fencing::Check { start_index });
        Ok(result)
    }

    /// A retry that lost its access before this attempt started has found nothing to fence.
    async fn authorize_again(&self, map_version: u64) -> Result<()> {
        let Self { access, principal, .. } = *self;
        wait_for_map(&access.cluster, map_version).await?;
        if principal.identity.is_revoked(&access.cluster) {
            return Err(RequestError::not_leader(format!("{} has changed; retry", principal.name)));
        }
        check_admin_login(&access.cluster, principal).await?;
        let fork =
            resolve_fork(&access.names, principal, &self.request.name, Permission::Use).await?;
        resolve_parent(&access.directory, principal, &fork, false).await.map(drop)
    }

    pub(crate) async fn finish_request(
        &mut self,
        refusal: Option<String>,
        interruption: Option<RequestError>,
    ) -> Result<PromotionReport> {
        let report = self.create_report(refusal.clone(), interruption);
        let outcome = match report.status {
            PromotionStatus::Promoted => Ok(()),
            PromotionStatus::Refused
            | PromotionStatus::Partial
            | PromotionStatus::PromotedWithConflict => Err(AdminErrorKind::Refused),
            PromotionStatus::Ready | PromotionStatus::Incomplete => return Ok(report),
        };
        let is_recorded = self.has_started && outcome.is_ok();
        let subject = (!is_recorded).then(|| Subject::Promotions(self.fork.get_id()));
        let closure =
            self.access.guards.close_request(self.principal, TrafficClass::Fork, subject, outcome);
        match closure.await? {
            Err(CatalogError::RequestClosed { outcome: earlier_outcome })
                if earlier_outcome != outcome && !self.has_started =>
            {
                self.repeat_answer(earlier_outcome).await
            }
            // With `Ok(0)`, no attempt to promote this fork has started.
            result if outcome.is_ok() || result == Ok(0) => Ok(report),
            _ => self.fence_attempts().await.map(|()| self.create_report(refusal, None)),
        }
    }

    /// If `error` is final, stops the other attempts in all partitions, as a refused report does.
    pub(crate) async fn close_after_error(&mut self, error: &RequestError) -> Result<()> {
        let kind = AdminError::from(error.clone()).kind;
        if kind.is_retriable() {
            return Ok(());
        }
        let subject = Some(Subject::Promotions(self.fork.get_id()));
        let closure = self.access.guards.close_request(
            self.principal,
            TrafficClass::Fork,
            subject,
            Err(kind),
        );
        // With `Ok(0)`, no attempt to promote this fork has started.
        if closure.await? == Ok(0) {
            return Ok(());
        }
        // The parent can be dropped, or closed to the principal.
        self.parent = self.fork.clone();
        let partitions = 0..self.fork.get_placement().partition_count;
        self.fence_partitions(partitions.collect()).await
    }

    /// Answers an attempt of a request that has already ended with `outcome`.
    pub(crate) async fn repeat_answer(
        &mut self,
        outcome: Result<(), AdminErrorKind>,
    ) -> Result<PromotionReport> {
        if outcome.is_err() {
            self.fence_attempts().await?;
            let cause = "an earlier attempt with this request ID met a conflict or a limit";
            return Ok(self.create_report(Some(cause.into()), None));
        }
        // That attempt's last search has passed, so what this one has found is later.
        if let Some(results) = self.results_before_repeated_search.take() {
            self.results = results;
        }
        let message =
            "an earlier attempt with this request ID promoted the records that the fork had then";
        let (status, message) = (PromotionStatus::Promoted, message.into());
        Ok(PromotionReport { status, message, ..self.create_report(None, None) })
    }

    /// Stops the attempts that have started, learns what they have promoted, and finishes the
    /// transactions that this splits.
    async fn fence_attempts(&mut self) -> Result<()> {
        let pending = self.results.values().filter(|result| result.report.pending_record_count > 0);
        self.fence_partitions(pending.map(|result| result.report.partition).collect()).await?;
        Box::pin(self.finish_stored_transactions()).await.map(drop)
    }

    async fn fence_partitions(&mut self, partitions: Vec<u32>) -> Result<()> {
        self.fencing =
            Some(Fencing::Raise { catalog_index: self.access.cluster.get_catalog_index() });
        // An own end of 0 promotes nothing, and reads no record.
        let selection = partitions.into_iter().map(|partition| (partition, Some(0))).collect();
        self.query_with_retries(selection).await
    }

    /// Takes only the promoted records from `answer`.
    pub(crate) fn accept_progress(&mut self, answer: PartitionResult) {
        let Some(result) = self.results.get_mut(&answer.report.partition) else { return };
        let pending_count = (result.own_end - answer.get_promoted_end()).max(0);
        if pending_count == 0 && result.is_fenced() {
            result.report.reason = None;
        }
        let report = &mut result.report;
        if std::mem::replace(&mut report.pending_record_count, pending_count) != pending_count {
            report.pending_hole_count = 0;
        }
        report.promoted_ranges = answer.report.promoted_ranges;
        report.skipped_record_count = answer.report.skipped_record_count;
        result.overwriting_count = answer.overwriting_count;
        if report.pending_record_count == 0 {
            (report.state, report.pending_bytes) = (PartitionState::Promoted, 0);
        } else if report.state == PartitionState::Unknown {
            report.state = PartitionState::Ready;
        }
    }
}
