//! Keeps a promotion from taking a part of a transaction. Its ends are read at different instants, or
//! come from an earlier description. If no leader has seen an open transaction below its end, and no
//! log with transactions has grown since, each transaction lies wholly below the ends.
//!
//! The catalog stores those ends before the first append. While some partitions have reached them and
//! others have not, every request that selects the rest first promotes it, and none gets a final report.

use std::collections::BTreeMap;

use forklog_api::PartitionState;
use forklog_cluster::protocol::{GetStartedPromotion, PartitionResult, PointRequest};
use forklog_cluster::{RequestError, Result};
use forklog_core::catalog::{CatalogError, StartedPromotion, TransactionEnds};
use tokio::time::sleep;

use super::coordinator::{Coordinator, RETRY_DELAY, Selection};
use super::report::list_record_limits;
use crate::forks::query_prefixes;

/// A concurrent request can supersede or fence each one.
const MAX_COMPLETION_ATTEMPT_COUNT: usize = 10;

/// How the leaders promote the rest of a promotion's transactions. The stored ends replace the request's limits.
#[derive(Clone, Copy)]
pub(super) enum Completion {
    Checked,
    /// The shards store `final_count` as the `overwriting_count`.
    Unchecked {
        final_count: i64,
    },
}

type Results = BTreeMap<u32, PartitionResult>;

fn select_unreached_ends(ends: &TransactionEnds, results: &Results) -> Selection {
    let is_reached = |partition, end| {
        results.get(&partition).is_some_and(|result| result.get_promoted_end() >= end)
    };
    let unreached = ends.iter().filter(|(partition, end)| !is_reached(**partition, **end));
    unreached.map(|(partition, end)| (*partition, Some(*end))).collect()
}

impl Coordinator<'_> {
    pub(super) fn list_transaction_ends(&self) -> TransactionEnds {
        let pending = self.results.iter().filter(|(_, PartitionResult { report, .. })| {
            report.has_transactions && report.pending_record_count > 0
        });
        pending.map(|(partition, result)| (*partition, result.own_end)).collect()
    }

    /// Whether the check has found a part of the last promotion's transactions in the parent.
    pub(super) fn has_split_transactions(&self) -> bool {
        self.earlier_promotion.as_ref().is_some_and(
            |StartedPromotion { transaction_ends: ends, .. }| {
                (1..ends.len()).contains(&select_unreached_ends(ends, &self.results).len())
            },
        )
    }

    /// Returns the leaders' answers, and adds what they have promoted to `results`.
    async fn query_completion(
        &mut self,
        selection: Selection,
        completion: Completion,
    ) -> Result<Results> {
        let results = std::mem::take(&mut self.results);
        self.completion = Some(completion);
        let result = self.query_with_retries(selection).await;
        self.completion = None;
        let answers = std::mem::replace(&mut self.results, results);
        answers.values().for_each(|answer| self.accept_progress(answer.clone()));
        result.map(|()| answers)
    }

    /// Promotes `selection`, and repeats it without a check where that fails. The report keeps those
    /// conflicts. Returns the reason why a partition remains, if one does.
    async fn promote_rest(
        &mut self,
        selection: Selection,
        final_count: i64,
    ) -> Result<Option<String>> {
        self.extend_deadline();
        let mut answers = self.query_completion(selection, Completion::Checked).await?;
        let refused = answers.extract_if(.., |_, r| r.report.state == PartitionState::Refused);
        let mut refused = Results::from_iter(refused);
        let selection = refused.iter().map(|(partition, r)| (*partition, Some(r.own_end)));
        self.extend_deadline();
        let completion = Completion::Unchecked { final_count };
        answers.extend(self.query_completion(selection.collect(), completion).await?);
        refused.retain(|partition, result| {
            !result.is_fenced()
                && answers
                    .get(partition)
                    .is_some_and(|r| r.report.state == PartitionState::Promoted)
        });
        self.overwritten_conflicts.extend(refused.into_iter().map(|(i, r)| (i, r.report)));
        let remaining = answers.into_values().find(|r| r.report.state != PartitionState::Promoted);
        Ok(remaining.map(|result| result.report.reason.unwrap_or("time ran out".into())))
    }

    /// Call it after this attempt's appends, with the `ends` that it has started.
    pub(super) async fn finish_own_transactions(&mut self, ends: &TransactionEnds) -> Result<()> {
        let selection = select_unreached_ends(ends, &self.results);
        if (1..ends.len()).contains(&selection.len())
            && self.results.values().any(|result| result.report.reason.is_some())
            && let Some(reason) = self.promote_rest(selection, self.count_final_records()).await?
        {
            // After a fence, the rest needs a new start.
            return match self.finish_stored_transactions().await? {
                Some(_) => Ok(()),
                None => Err(RequestError::timed_out(reason)),
            };
        }
        Ok(())
    }

    /// Finishes the transactions of the fork's last promotion, if a part of them is in the parent.
    /// Returns that promotion if it has transactions, and whether they are in the parent. If they are
    /// not, an attempt that is not fenced can still append them.
    pub(super) async fn finish_stored_transactions(
        &mut self,
    ) -> Result<Option<(StartedPromotion, bool)>> {
        let fencing = self.fencing.take();
        let result = self.repeat_completion().await;
        self.fencing = fencing;
        result
    }

    /// Fails, and sets `required_limits`, if `selection`, the rest of `promotion`, can have a record that
    /// was appended after this request was sent.
    async fn check_rest_is_requested(
        &mut self,
        promotion: &StartedPromotion,
        selection: &Selection,
    ) -> Result<()> {
        let digest = self.principal.attempt.get_digest();
        let is_started = |(partition, own_end): &(u32, Option<i64>)| {
            self.has_started && self.results.get(partition).map(|r| r.own_end) >= *own_end
        };
        if selection.iter().all(is_started)
            || digest.is_some_and(|digest| promotion.has_appended_for(digest, i64::MAX))
        {
            return Ok(());
        }
        // Without own ends, the leaders only count the records.
        let partitions = 0..self.fork.get_placement().partition_count;
        let completion = Completion::Unchecked { final_count: promotion.get_final_count() };
        let all_partitions = partitions.map(|partition| (partition, None)).collect();
        let results = self.query_completion(all_partitions, completion).await?;
        let (request, all_limits) = (self.request, list_record_limits(&results));
        // The limit with which a request selects the rest of a partition.
        let get_limit = |&(partition, own_end): &(u32, Option<i64>)| {
            let (result, own_end) = results.get(&partition).zip(own_end)?;
            let rest_count = own_end - result.get_promoted_end();
            Some((partition, (result.report.count_promoted_records() + rest_count) as u64))
        };
        let is_requested = |(partition, limit): (u32, u64)| match (
            &request.record_limits,
            request.expected_record_count,
        ) {
            (Some(limits), _) => limits.get(&partition).is_some_and(|n| *n >= limit),
            (None, Some(expected)) => {
                (expected == promotion.get_final_count() && !promotion.has_limited_ends)
                    || all_limits.values().sum::<u64>() == expected as u64
            }
            (None, None) => !results[&partition].has_later_records,
        };
        if selection.iter().all(|item| get_limit(item).is_some_and(is_requested)) {
            return Ok(());
        }
        // These add only the rest to what the request selects.
        let mut limits = match (&request.record_limits, request.expected_record_count) {
            (Some(limits), _) => limits.clone(),
            (None, Some(_)) => BTreeMap::from_iter(results.iter().map(|(partition, result)| {
                (*partition, result.report.count_promoted_records() as u64)
            })),
            (None, None) => all_limits,
        };
        for (partition, limit) in selection.iter().filter_map(get_limit) {
            limits.entry(partition).and_modify(|n| *n = limit.max(*n)).or_insert(limit);
        }
        self.required_limits = Some(limits);
        if self.results.is_empty() {
            self.results = results;
        }
        Err(RequestError::timed_out(
            "a transaction has partly entered the parent, and this request does not select its rest",
        ))
    }

    async fn repeat_completion(&mut self) -> Result<Option<(StartedPromotion, bool)>> {
        let mut cause = String::new();
        for _ in 0..MAX_COMPLETION_ATTEMPT_COUNT {
            let query = GetStartedPromotion { fork_id: self.fork.get_id() };
            let promotion = self.access.cluster.query_catalog(query).await?;
            let Some(promotion) = promotion.filter(|p| !p.transaction_ends.is_empty()) else {
                return Ok(None);
            };
            let ends = &promotion.transaction_ends;
            // An own end of 0 promotes nothing, and reads no record.
            let selection = ends.keys().map(|partition| (*partition, Some(0))).collect();
            let progress = self.query_completion(selection, Completion::Checked).await?;
            let selection = select_unreached_ends(ends, &progress);
            if selection.is_empty() || selection.len() == ends.len() {
                return Ok(Some((promotion, selection.is_empty())));
            }
            Box::pin(self.check_rest_is_requested(&promotion, &selection)).await?;
            cause = match self.start_completion(&promotion).await? {
                Ok(_) => {
                    self.has_started_completion = true;
                    match self.promote_rest(selection, promotion.get_final_count()).await? {
                        None => return Ok(Some((promotion, true))),
                        Some(reason) => reason,
                    }
                }
                Err(error @ (CatalogError::Superseded | CatalogError::Conflict)) => {
                    error.to_string()
                }
                Err(error) => return Err(error.into()),
            };
            if self.is_past_deadline() {
                break;
            }
            sleep(4 * RETRY_DELAY).await;
        }
        Err(RequestError::timed_out(format!("the rest of a transaction is pending: {cause}")))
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
