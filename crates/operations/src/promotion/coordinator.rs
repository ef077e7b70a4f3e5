//! Runs a promotion on any node: first the check of all partitions, then their commits.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use forklog_access::{LogAccess, Permission, Principal, fence_promotion};
use forklog_admission::MemoryUse;
use forklog_api::{
    ConflictCheck, FORK_PROMOTE_ENABLE, PartitionPromotion, PartitionState, PromotionReport,
    PromotionRequest, PromotionStatus,
};
use forklog_cluster::protocol::{
    Fencing, GetStartedPromotion, KeyList, KeyScope, KeySearch, PartitionAnswer, PartitionCounts,
    PartitionResult, PartitionTask, PromoteWithKeyScope, PromotionQuery, RecordScope,
};
use forklog_cluster::{RequestError, Result, TrafficClass, commit_command};
use forklog_core::catalog::{CatalogCommand, CatalogError, StartedPromotion, TransactionEnds};
use forklog_core::{Feature, NodeId, ShardId, compute_digest};
use forklog_env::Pool;
use forklog_kafka::protocol::ResponseError;
use forklog_logs::{LogDirectory, Target};
use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout_at};

use super::closure::fence_own_attempts;
use super::report::{find_refusal, list_record_limits};
use super::skipped_keys::include_skipped_keys;
use super::transactions::Completion;
use crate::forks::resolve_fork;

/// Leaders start no step after this time. With the next, it is below the clients' timeouts.
const WORK_TIMEOUT: Duration = Duration::from_secs(6);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
/// The steps after the appends have at least this long.
const FINAL_STEPS_TIMEOUT: Duration = Duration::from_secs(1);
/// A superseded request waits this long for the other one to promote the same records.
const CONCURRENT_REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
pub(super) const RETRY_DELAY: Duration = Duration::from_millis(25);
/// More bytes of key hashes are sent only for partitions that have records to examine.
const MAX_UNREQUESTED_HASH_BYTES: usize = 256 << 10;
/// The copies of a partition's task and result, on this node and on the leader.
const QUERY_BYTES_PER_PARTITION: usize = 1024;

/// The partitions to ask about. With an own offset, the records below it are promoted.
pub(super) type Selection = Vec<(u32, Option<i64>)>;

pub(crate) struct Coordinator<'a> {
    pub access: &'a LogAccess,
    pub principal: &'a Principal,
    pub request: &'a PromotionRequest,
    pub fork: Target,
    pub parent: Target,
    deadline: Instant,
    /// Limits the extensions of `deadline` for the rest of a transaction.
    max_deadline: Instant,
    /// Present while the queries finish transactions.
    pub(super) completion: Option<Completion>,
    /// Whether the catalog has admitted this attempt to finish the stored promotion's transactions.
    pub has_started_completion: bool,
    /// Present if the request does not select the rest of those transactions. These limits do.
    pub(super) required_limits: Option<BTreeMap<u32, u64>>,
    /// The failed checks of the partitions that have entered the parent to finish transactions.
    pub overwritten_conflicts: BTreeMap<u32, PartitionPromotion>,
    /// [`StartedPromotion::has_conflict`] of a promotion that this request repeats or resumes.
    pub has_earlier_conflict: bool,
    /// Whether the catalog has admitted this attempt's appends.
    pub has_started: bool,
    pub fencing: Option<Fencing>,
    /// The partitions in which the fork has own records, or whose search has not passed.
    pub results: BTreeMap<u32, PartitionResult>,
    /// Present if this attempt searches for keys that an earlier one has promoted.
    pub results_before_repeated_search: Option<BTreeMap<u32, PartitionResult>>,
    /// The last promotion that had started when this attempt checked the partitions.
    pub earlier_promotion: Option<StartedPromotion>,
    /// The promoted records at that check.
    pub checked_promoted_count: i64,
    key_scope: KeyScope,
    /// Whether the current search sends the hashes of `key_scope`.
    sends_key_hashes: bool,
    /// The parent's partitions to search.
    planned_searches: BTreeSet<u32>,
    /// Those of them that the current search has no answer for.
    searches: BTreeSet<u32>,
}

pub(crate) async fn resolve_parent(
    directory: &LogDirectory,
    principal: &Principal,
    fork: &Target,
    is_dry_run: bool,
) -> Result<Target> {
    let Target::Fork { descriptor, .. } = fork else { unreachable!("the target is a fork") };
    let create_refusal = |cause: String| {
        let name = principal.get_visible_name(fork);
        RequestError::new(ResponseError::PolicyViolation, format!("cannot promote {name}: {cause}"))
    };
    let parent_name = principal.strip_branch_name(&descriptor.parent_name);
    let parent = directory.revalidate(descriptor.parent_id).await.map_err(|error| {
        match error.is_not_found() {
            true if principal.is_sharee_of(descriptor.id, &descriptor.owner) => {
                create_refusal("its parent was dropped".into())
            }
            true => create_refusal(format!("its parent {parent_name} was dropped")),
            false => error,
        }
    })?;
    // The errors below name the parent.
    if principal.is_sharee_of(descriptor.id, &descriptor.owner)
        && let Err(error) = principal.authorize(Permission::Inspect, &parent)
    {
        let name = principal.get_visible_name(fork);
        let message = format!("{} has no access to the parent of {name}", principal.name);
        return Err(RequestError { message, ..error });
    }
    if !is_dry_run {
        principal.authorize(Permission::Write, &parent)?;
    }
    // A conflict shows which keys the parent has received.
    principal.authorize(Permission::Use, &parent)?;
    principal.authorize_followed_sources(directory, &parent).await?;
    parent.check_writable()?;
    if descriptor.has_own_edits() {
        return Err(create_refusal("it has edits, so its history is not its parent's".into()));
    }
    if !parent.accepts_promotions() {
        return Err(create_refusal(format!(
            "its parent {parent_name} lacks {FORK_PROMOTE_ENABLE}=true"
        )));
    }
    Ok(parent)
}

/// After an error, this attempt has appended nothing. After a final one, no other attempt appends.
pub(crate) async fn promote_fork(
    access: &Arc<LogAccess>,
    principal: &Principal,
    request: PromotionRequest,
) -> Result<PromotionReport> {
    let deadline = Instant::now() + WORK_TIMEOUT;
    let (task_access, mut principal) = (access.clone(), principal.clone());
    if request.expected_fork_id.zip(principal.attempt.expected_id).is_some_and(|(a, b)| a != b) {
        let message = "expected_fork_id differs from the header Forklog-Expected-Id";
        return Err(RequestError::invalid_request(message));
    }
    if request.skips_conflicts {
        access.cluster.require_feature(Feature::PromotionScopes, "skip_conflicts")?;
        if request.check != ConflictCheck::Keys {
            return Err(RequestError::invalid_request("skip_conflicts needs the check `keys`"));
        }
    }
    principal.attempt.expected_id = request.expected_fork_id.or(principal.attempt.expected_id);
    let promote = async move {
        let access = &task_access;
        let fork = resolve_fork(&access.names, &principal, &request.name, Permission::Use).await;
        if let Err(error) = &fork
            && !request.is_dry_run
        {
            fence_own_attempts(access, &principal, &request.name, error).await?;
        }
        let fork = fork?;
        let parent = resolve_parent(&access.directory, &principal, &fork, request.is_dry_run).await;
        let partition_count = parent.as_ref().unwrap_or(&fork).get_placement().partition_count;
        let byte_count = partition_count as usize * QUERY_BYTES_PER_PARTITION;
        let reservation =
            access.reserve_memory_if_large(&principal, MemoryUse::PartitionQuery, byte_count);
        let _permit = timeout_at(deadline, reservation).await?;
        let mut coordinator = Coordinator {
            access,
            principal: &principal,
            request: &request,
            // A fence needs only the placement, which the fork shares.
            parent: parent.as_ref().unwrap_or(&fork).clone(),
            fork,
            deadline,
            max_deadline: deadline + ANSWER_TIMEOUT,
            completion: None,
            has_started_completion: false,
            required_limits: None,
            overwritten_conflicts: BTreeMap::new(),
            has_earlier_conflict: false,
            has_started: false,
            fencing: None,
            results: BTreeMap::new(),
            results_before_repeated_search: None,
            earlier_promotion: None,
            checked_promoted_count: 0,
            key_scope: KeyScope::default(),
            sends_key_hashes: false,
            planned_searches: BTreeSet::new(),
            searches: BTreeSet::new(),
        };
        // A caller without access to the parent must not stop the attempts of others.
        if let Err(error) = &parent
            && !request.is_dry_run
            && !error.is(ResponseError::PolicyViolation)
        {
            fence_own_attempts(access, &principal, &request.name, error).await?;
            return Err(error.clone());
        }
        let result = async {
            parent?;
            match coordinator.run().await {
                Err(error)
                    if coordinator.has_started_completion
                        || coordinator.required_limits.is_some() =>
                {
                    Ok(coordinator.create_interrupted_report(&error))
                }
                result => result,
            }
        }
        .await;
        if let Err(error) = &result
            && !request.is_dry_run
        {
            coordinator.close_after_error(error).await?;
        }
        result
    };
    access.cluster.environment.spawn_with_handle(Pool::Fork, promote).await
}

impl Coordinator<'_> {
    /// Returns what forbids the promotion although no single partition does.
    async fn check_partitions(&mut self) -> Result<Option<String>> {
        self.results.clear();
        self.results_before_repeated_search = None;
        self.fencing = None;
        let partitions = 0..self.fork.get_placement().partition_count;
        self.query_with_retries(partitions.map(|partition| (partition, None)).collect()).await?;
        self.checked_promoted_count = self.count_promoted_records();
        if self.checked_promoted_count > 0 {
            let query = GetStartedPromotion { fork_id: self.fork.get_id() };
            self.earlier_promotion = self.access.cluster.query_catalog(query).await?;
        }
        let refusal =
            find_refusal(self.request, &self.results).or_else(|| self.find_quota_refusal());
        if refusal.is_none() && !self.is_stopped() {
            Box::pin(self.repeat_last_search()).await?;
            if !self.is_stopped() {
                self.plan_searches(&[]);
                self.search_other_partitions().await?;
            }
        }
        self.exclude_later_records();
        self.restore_late_conflicts();
        if refusal.is_some() || self.is_stopped() {
            return Ok(refusal);
        }
        timeout_at(self.deadline + ANSWER_TIMEOUT, Box::pin(self.find_transaction_refusal()))
            .await?
    }

    /// With the limits, appends to the fork cannot restart a long check. A count needs all records.
    fn create_record_scope(&self) -> RecordScope {
        let is_limited = self.request.expected_record_count.is_none()
            && self.completion.is_none()
            && self.access.cluster.supports(Feature::PromotionScopes);
        let PromotionRequest { record_limits, expected_record_count, is_dry_run, .. } =
            self.request;
        let takes_all_records = record_limits.is_none() && expected_record_count.is_none();
        let cluster = &self.access.cluster;
        let min_send_time = self.principal.attempt.min_send_time.filter(|_| {
            takes_all_records && !is_dry_run && cluster.supports(Feature::PromotionAge)
        });
        let overwriting_count = match self.completion {
            Some(Completion::Unchecked { final_count }) => Some(final_count),
            _ => None,
        };
        RecordScope {
            record_limits: record_limits.as_ref().filter(|_| is_limited).cloned(),
            skips_conflicts: self.request.skips_conflicts && overwriting_count.is_none(),
            max_request_age: min_send_time
                .map(|time| cluster.environment.get_time_since_boot().saturating_sub(time)),
            overwriting_count: overwriting_count
                .filter(|_| cluster.supports(Feature::RecordedOverwrites)),
        }
    }

    /// Treats the checked records above `record_limits` like those that are appended after the check.
    fn exclude_later_records(&mut self) {
        let Some(limits) = &self.request.record_limits else { return };
        self.results.retain(|partition, PartitionResult { report, own_end, .. }| {
            if report.state != PartitionState::Ready {
                return true;
            }
            let limit = limits.get(partition).copied().unwrap_or(0);
            let remaining_count = limit.saturating_sub(report.count_promoted_records() as u64);
            let excess =
                (report.pending_record_count as u64).saturating_sub(remaining_count) as i64;
            *own_end -= excess;
            report.pending_record_count -= excess;
            if excess > 0 {
                report.pending_hole_count = 0;
            }
            if report.pending_record_count == 0 {
                (report.state, report.pending_bytes) = (PartitionState::Promoted, 0);
            }
            report.pending_record_count > 0 || !report.promoted_ranges.is_empty()
        });
    }

    /// The previous attempt can have ended between its appends and its last search. This searches
    /// as if the records that it has promoted were pending, and changes `results` only if that fails.
    async fn repeat_last_search(&mut self) -> Result<()> {
        let digest = self.principal.attempt.get_digest();
        let earlier = self.earlier_promotion.as_ref().filter(|p| {
            // A retry of a finished request reports that request's conflict again.
            p.is_search_pending
                || digest.is_some_and(|d| p.has_appended_for(d, self.checked_promoted_count))
        });
        let earlier = earlier.filter(|_| self.request.check != ConflictCheck::None);
        let Some(promotion_counts) = earlier.and_then(|p| p.promotion_counts.as_ref()) else {
            return Ok(());
        };
        let first_promotion_indexes =
            BTreeMap::from_iter(self.results.iter().filter_map(|(partition, result)| {
                let index = promotion_counts.get(partition).copied().unwrap_or(0);
                (index < result.report.promoted_ranges.len()).then_some((*partition, index))
            }));
        let partitions = Vec::from_iter(first_promotion_indexes.keys().copied());
        if partitions.is_empty() {
            return Ok(());
        }
        let results = self.results.clone();
        self.results_before_repeated_search = Some(results.clone());
        if self.request.check == ConflictCheck::Keys {
            self.results.retain(|partition, _| !first_promotion_indexes.contains_key(partition));
            self.key_scope = KeyScope { first_promotion_indexes, ..KeyScope::default() };
            let selection = partitions.iter().map(|partition| (*partition, None)).collect();
            let result = self.query_with_retries(selection).await;
            self.key_scope = KeyScope::default();
            result?;
        }
        if !self.is_stopped() {
            self.plan_searches(&partitions);
            self.search_other_partitions().await?;
        }
        if !self.is_stopped() {
            self.results = results;
        }
        Ok(())
    }

    /// Call it after the last search. If the commit fails, the next request repeats the search.
    async fn record_last_search(&self, report: &PromotionReport) {
        if report.status != PromotionStatus::Incomplete {
            let command = CatalogCommand::FinishPromotionSearch {
                fork_id: report.fork_id,
                record_count: self.count_final_records(),
                has_conflict: report.status == PromotionStatus::PromotedWithConflict
                    && report.partitions.iter().any(|partition| partition.reason.is_some())
                    && self.access.cluster.supports(Feature::StoredPromotionEnds),
            };
            let commit = commit_command(&self.access.cluster, TrafficClass::Fork, command);
            let _ = timeout_at(Instant::now() + FINAL_STEPS_TIMEOUT, commit).await;
        }
    }

    /// Whether the next request must repeat the last search, and report the late conflicts, unless
    /// this one records its end. The rest of a transaction enters without a search, also if the parent
    /// has gained partitions by then.
    pub(super) fn needs_last_search(&self, transaction_ends: &TransactionEnds) -> bool {
        !self.planned_searches.is_empty()
            || self.has_late_conflicts()
            || (transaction_ends.len() > 1 && self.request.check != ConflictCheck::None)
    }

    pub(crate) fn count_promoted_records(&self) -> i64 {
        self.results.values().map(|result| result.report.count_promoted_records()).sum()
    }

    /// The promoted records once this attempt has finished.
    pub(super) fn count_final_records(&self) -> i64 {
        let pending = self.results.values().map(|result| result.report.pending_record_count);
        self.count_promoted_records() + pending.sum::<i64>()
    }

    /// Whether an earlier request has left its promotion partial.
    pub(super) fn is_resumption(&self) -> bool {
        self.earlier_promotion.as_ref().is_some_and(|p| p.is_partial(self.checked_promoted_count))
    }

    /// Whether this request, or one that it repeats or resumes, has put records into the parent.
    pub(super) fn has_appended(&self) -> bool {
        let promoted_count = self.count_promoted_records();
        let earlier = self.earlier_promotion.as_ref().zip(self.principal.attempt.get_digest());
        promoted_count > self.checked_promoted_count
            || self.has_started_completion
            || self.is_resumption()
            || self.results_before_repeated_search.is_some()
            || earlier.is_some_and(|(p, digest)| p.has_appended_for(digest, promoted_count))
    }

    /// A promotion that has begun can finish, since its own records can have filled the quota.
    fn find_quota_refusal(&self) -> Option<String> {
        let error = self.access.directory.owners_over_quota.check_append(&self.parent).err()?;
        let mut reports = self.results.values().map(|result| &result.report);
        let has_pending_records = reports.any(|report| report.state != PartitionState::Promoted);
        (has_pending_records && !self.is_resumption()).then_some(error.message)
    }

    fn plan_searches(&mut self, promoted_partitions: &[u32]) {
        let counts = self.get_partition_counts();
        let own_ends = Vec::from_iter(self.results.iter().map(|(index, r)| (*index, r.own_end)));
        let keyed = self.results.iter().filter(|(_, result)| result.keys.get_byte_count() > 0);
        let lists = BTreeMap::from_iter(keyed.map(|(index, result)| (*index, result.keys.clone())));
        let has_other_keys = |partition: &u32| lists.keys().any(|other| other != partition);
        // Under a new partition count, the keys of any partition can map to any other.
        let ready = self.results.iter().filter(|(index, r)| {
            r.report.state == PartitionState::Ready
                || promoted_partitions.binary_search(index).is_ok()
        });
        let pending_partitions = Vec::from_iter(ready.map(|(index, _)| *index));
        let checks_all_partitions = self.request.check == ConflictCheck::Unchanged
            && counts.parent > counts.fork
            && !pending_partitions.is_empty();
        let partitions = (0..counts.parent).filter(|partition| {
            has_other_keys(partition)
                || (checks_all_partitions && pending_partitions.binary_search(partition).is_err())
        });
        self.planned_searches = partitions.collect();
        // The pending keys shrink during a partial promotion, which must not restart the search.
        let digest =
            u64::from_le_bytes(match self.is_resumption() || !promoted_partitions.is_empty() {
                // A search for the pending keys alone can have passed a record with a promoted key.
                true => compute_digest(&(own_ends, promoted_partitions.is_empty())),
                false => compute_digest(&lists),
            });
        self.key_scope = KeyScope { digest, key_hashes: Some(lists), ..KeyScope::default() };
    }

    async fn run(&mut self) -> Result<PromotionReport> {
        let wait_deadline = Instant::now() + CONCURRENT_REQUEST_TIMEOUT;
        let mut fenced_index = None;
        loop {
            let stored = match self.request.is_dry_run {
                true => None,
                false => Box::pin(self.finish_stored_transactions()).await?,
            };
            let refusal = self.check_partitions().await?;
            if self.request.is_dry_run {
                let mut report = self.create_report(refusal, None);
                if self.has_split_transactions() {
                    report.message += "; a transaction has partly entered the parent, so a request that selects its rest first promotes that, despite conflicts";
                }
                return Ok(report);
            }
            let ready = self.results.values().filter(|r| r.report.state == PartitionState::Ready);
            let selection: Selection =
                ready.map(|r| (r.report.partition, Some(r.own_end))).collect();
            if refusal.is_some() || self.is_stopped() || selection.is_empty() {
                let has_searched = self.results_before_repeated_search.is_some();
                let report = self.finish_request(refusal, None).await?;
                if has_searched {
                    self.record_last_search(&report).await;
                }
                return Ok(report);
            }
            if self.results.values().any(|result| result.has_later_records) {
                return Ok(self.create_late_report());
            }
            let (ends, mut settled_index) = (self.list_transaction_ends(), None);
            if let Some((promotion, has_entered)) = stored {
                let start_index = promotion.get_last_start_index();
                if has_entered || fenced_index == Some(start_index) {
                    settled_index = Some(start_index);
                } else if !ends.is_empty() && ends != promotion.transaction_ends {
                    fence_promotion(&self.access.cluster, &promotion, start_index).await?;
                    fenced_index = Some(start_index);
                    continue;
                }
            }
            match self.start_promotion(ends.clone(), settled_index).await? {
                Err(CatalogError::RequestClosed { outcome }) => {
                    return self.repeat_answer(outcome).await;
                }
                Err(CatalogError::Superseded | CatalogError::Conflict)
                    if Instant::now() < wait_deadline =>
                {
                    sleep(4 * RETRY_DELAY).await
                }
                Err(error) => return Err(error.into()),
                Ok(_) => return self.append_and_finish(selection, &ends).await,
            }
        }
    }

    /// Only a sender that still waits can repeat the request, so a delayed one takes no later record.
    fn create_late_report(&self) -> PromotionReport {
        PromotionReport {
            status: PromotionStatus::Incomplete,
            message: "the fork can have gained records since this request was sent, so it has appended none of the pending ones; repeat it with this report's record_limits".into(),
            record_limits: Some(list_record_limits(&self.results)),
            ..self.create_report(None, None)
        }
    }

    fn create_interrupted_report(&self, error: &RequestError) -> PromotionReport {
        let remedy = match self.required_limits {
            Some(_) => "a request with this report's record_limits",
            None => "the same request",
        };
        let report = self.create_report(None, None);
        PromotionReport {
            status: PromotionStatus::Incomplete,
            message: format!("{remedy} resumes the promotion: {}", error.message),
            record_limits: self.required_limits.clone().or(report.record_limits.clone()),
            ..report
        }
    }

    pub(super) fn extend_deadline(&mut self) {
        let deadline = self.max_deadline.min(Instant::now() + FINAL_STEPS_TIMEOUT);
        self.deadline = self.deadline.max(deadline);
    }

    pub(super) fn is_past_deadline(&self) -> bool {
        Instant::now() >= self.deadline
    }

    async fn append_and_finish(
        &mut self,
        selection: Selection,
        transaction_ends: &TransactionEnds,
    ) -> Result<PromotionReport> {
        self.has_started = true;
        let interruption = self.promote_partitions(selection).await.err();
        if let Err(error) = Box::pin(self.finish_own_transactions(transaction_ends)).await {
            return Ok(self.create_interrupted_report(&error));
        }
        // No entry can be atomic with another shard, so this finds what the last search has missed.
        self.deadline = self.deadline.max(Instant::now() + FINAL_STEPS_TIMEOUT);
        let search_error = self.search_other_partitions().await.err();
        let is_verified = search_error.is_none();
        if let Some(error) = search_error.filter(|e| e.is_retriable() && !e.is_not_found())
            && let report = self.create_report(None, None)
            && report.status == PromotionStatus::Promoted
        {
            let message = format!(
                "{}, and the same request resumes the last search of other partitions: {}",
                report.message, error.message
            );
            return Ok(PromotionReport { status: PromotionStatus::Incomplete, message, ..report });
        }
        let result = self.finish_request(None, interruption).await;
        let mut report = result.unwrap_or_else(|error| PromotionReport {
            status: PromotionStatus::Incomplete,
            message: format!("the outcome is not recorded; repeat the request: {}", error.message),
            ..self.create_report(None, None)
        });
        if !is_verified {
            report.message += "; other partitions could not be searched again after the appends";
        } else if self.needs_last_search(transaction_ends) {
            self.record_last_search(&report).await;
        }
        Ok(report)
    }

    fn is_stopped(&self) -> bool {
        self.results.values().any(|PartitionResult { report, .. }| {
            report.reason.is_some() || report.state == PartitionState::Unchecked
        })
    }

    fn get_partition_counts(&self) -> PartitionCounts {
        PartitionCounts {
            fork: self.fork.get_placement().partition_count,
            parent: self.parent.get_placement().partition_count,
        }
    }

    /// Searches for the fork's keys in the parent's other partitions. A repetition reads only the
    /// records since the last search.
    async fn search_other_partitions(&mut self) -> Result<()> {
        self.searches = self.planned_searches.clone();
        if self.request.skips_conflicts {
            include_skipped_keys(&mut self.key_scope, &self.results);
        }
        let lists = self.key_scope.key_hashes.iter().flatten();
        let hash_bytes: usize = lists.map(|(_, list)| list.get_byte_count()).sum();
        self.sends_key_hashes = hash_bytes <= MAX_UNREQUESTED_HASH_BYTES;
        let mut result = Ok(());
        while !self.searches.is_empty() && result.is_ok() {
            let selection = self.searches.iter().map(|partition| (*partition, None)).collect();
            result = self.query_with_retries(selection).await;
            self.sends_key_hashes = true;
        }
        self.searches.clear();
        self.sends_key_hashes = false;
        result
    }

    /// The first partition goes alone, so that of two promotions of the same keys one gets none.
    async fn promote_partitions(&mut self, mut selection: Selection) -> Result<()> {
        let (others, first_partition) = (selection.split_off(1), selection[0].0);
        self.promote_selection(selection).await?;
        if self.results[&first_partition].report.state == PartitionState::Promoted {
            self.promote_selection(others).await?;
        }
        Ok(())
    }

    async fn promote_selection(&mut self, mut selection: Selection) -> Result<()> {
        while !selection.is_empty() {
            self.search_other_partitions().await?;
            if self.is_stopped() {
                break;
            }
            if let Some(error) = self.query_leaders(&mut selection).await {
                self.prepare_retry(error).await?;
            }
        }
        Ok(())
    }

    /// Returns an error if a selected partition has no answer by the deadline.
    pub(crate) async fn query_with_retries(&mut self, mut selection: Selection) -> Result<()> {
        while let Some(error) = self.query_leaders(&mut selection).await {
            self.prepare_retry(error).await?;
        }
        Ok(())
    }

    async fn prepare_retry(&mut self, error: RequestError) -> Result<()> {
        let is_outdated = error.is(ResponseError::NotController);
        if !error.is_retriable()
            || error.is_not_found()
            || is_outdated
            || Instant::now() >= self.deadline
        {
            return Err(error);
        }
        sleep(RETRY_DELAY).await;
        // A shard refuses a fork that was validated before its last collection.
        for target in [&mut self.fork, &mut self.parent] {
            match timeout_at(self.deadline, self.access.directory.revalidate(target.get_id())).await
            {
                Ok(Ok(validated)) => *target = validated,
                Ok(Err(error)) if error.is_not_found() => {
                    let message =
                        format!("{} was dropped", self.principal.get_visible_name(target));
                    return Err(RequestError::new(ResponseError::UnknownTopicOrPartition, message));
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// Removes the answered partitions from `selection`, and returns an error of one that remains.
    async fn query_leaders(&mut self, selection: &mut Selection) -> Option<RequestError> {
        let view = self.access.cluster.gossip.get_view().clone();
        let mut selections = BTreeMap::<Option<NodeId>, BTreeMap<ShardId, Selection>>::new();
        for (partition, own_end) in selection.drain(..) {
            let shard_id = self.parent.get_shard_id(&self.access.cluster, partition);
            let shards = selections.entry(view.get_shard(shard_id).leader).or_default();
            shards.entry(shard_id).or_default().push((partition, own_end));
        }
        let calls = selections.iter().map(|(leader, shards)| self.query_leader(*leader, shards));
        let (responses, mut first_error) = (join_all(calls).await, None);
        for (shards, response) in selections.into_values().zip(responses) {
            let selected: Selection = shards.into_values().flatten().collect();
            let answers = response.unwrap_or_else(|error| vec![Err(error); selected.len()]);
            for ((partition, own_end), answer) in selected.into_iter().zip(answers) {
                if let Err(error) = self.accept_answer(partition, answer) {
                    selection.push((partition, own_end));
                    first_error.get_or_insert(error);
                }
            }
        }
        first_error
    }

    async fn query_leader(
        &self,
        leader: Option<NodeId>,
        shards: &BTreeMap<ShardId, Selection>,
    ) -> Result<Vec<PartitionAnswer>> {
        let leader = leader.ok_or_else(|| RequestError::not_leader("a partition has no leader"))?;
        let create_task = |&(partition, own_end): &(u32, Option<i64>)| PartitionTask {
            parent: self.parent.get_source(partition),
            is_continuous: self.fork.get_source(partition).prefix.is_continuous,
            own_end,
            search: self.searches.contains(&partition).then(|| KeySearch {
                keys: KeyList::default(),
                partition_counts: self.get_partition_counts(),
                fork: self.fork.get_source(partition),
            }),
        };
        let create_tasks = |(shard_id, selection): (&ShardId, &Selection)| {
            (*shard_id, selection.iter().map(create_task).collect())
        };
        let query = PromotionQuery {
            fork_id: self.fork.get_id(),
            fork_catalog_index: self.fork.get_catalog_index(),
            parent_catalog_index: self.parent.get_catalog_index(),
            principal_key: self.principal.key,
            check: match self.completion {
                Some(Completion::Unchecked { .. }) => ConflictCheck::None,
                _ => self.request.check,
            },
            timeout: self.deadline.saturating_duration_since(Instant::now()),
            fencing: self.fencing,
            key_scope: KeyScope::default(),
            record_scope: RecordScope::default(),
            shards: shards.iter().map(create_tasks).collect(),
        };
        let scope = &self.key_scope;
        let key_scope = KeyScope {
            digest: scope.digest,
            key_hashes: scope.key_hashes.as_ref().filter(|_| self.sends_key_hashes).cloned(),
            first_promotion_indexes: scope.first_promotion_indexes.clone(),
        };
        let request = PromoteWithKeyScope {
            query,
            fencing: self.fencing,
            key_scope,
            record_scope: self.create_record_scope(),
        };
        let call = self.access.cluster.call(leader, TrafficClass::Fork, request);
        timeout_at(self.deadline + ANSWER_TIMEOUT, call).await?
    }

    fn accept_answer(&mut self, partition: u32, answer: PartitionAnswer) -> Result<()> {
        if let Some(Fencing::Raise { .. }) = self.fencing {
            return answer.map(|result| result.into_iter().for_each(|r| self.accept_progress(r)));
        }
        if self.searches.contains(&partition) {
            if let Some(search) = answer?.filter(|s| s.report.state != PartitionState::Ready) {
                if !self.sends_key_hashes && search.report.state == PartitionState::Unchecked {
                    return Ok(());
                }
                if self.has_started && search.report.state == PartitionState::Unchecked {
                    return Err(RequestError::timed_out("a search for keys did not finish"));
                }
                let report = &mut self.results.entry(partition).or_insert(search.clone()).report;
                let is_late_conflict = self.results_before_repeated_search.is_some()
                    && search.report.state == PartitionState::Refused;
                let may_have_appended =
                    (self.has_started || is_late_conflict) && report.state != PartitionState::Ready;
                report.state = if may_have_appended { report.state } else { search.report.state };
                report.reason = search.report.reason;
                report.conflict_count = search.report.conflict_count;
            }
            self.searches.remove(&partition);
            return Ok(());
        }
        // Only a partition that has passed the first round is sent to be promoted.
        let earlier = self.results.get_mut(&partition).map(|result| &mut result.report.state);
        match (answer, earlier) {
            (Err(error), Some(state)) if error.is(ResponseError::RequestTimedOut) => {
                *state = PartitionState::Unknown;
                Err(error)
            }
            (Err(error), _) => Err(error),
            // The proposal of an earlier call can still commit.
            (Ok(Some(result)), Some(PartitionState::Unknown))
                if result.report.state == PartitionState::Unchecked =>
            {
                Ok(())
            }
            (Ok(result), _) => {
                self.results.extend(result.map(|result| (partition, result)));
                Ok(())
            }
        }
    }
}
