//! Builds the report of a promotion from the results of its partitions.

use std::collections::BTreeMap;

use forklog_api::{
    MAX_PROMOTED_BYTES, PartitionPromotion, PartitionState, PromotionReport, PromotionRequest,
    PromotionStatus,
};
use forklog_cluster::RequestError;
use forklog_cluster::protocol::{PartitionResult, truncate_conflicts};

/// Returns what forbids the promotion although no single partition does.
pub(crate) fn find_refusal(
    request: &PromotionRequest,
    results: &BTreeMap<u32, PartitionResult>,
) -> Option<String> {
    let partitions = results.values().map(|result| &result.report);
    let count_records =
        |p: &PartitionPromotion| p.count_promoted_records() + p.pending_record_count;
    let record_count: i64 = partitions.clone().map(count_records).sum();
    if let Some(expected) = request.expected_record_count.filter(|&count| count != record_count) {
        return Some(format!(
            "expected_record_count is {expected}, but the fork has {record_count} own offsets"
        ));
    }
    let byte_count: u64 = partitions.map(|partition| partition.pending_bytes).sum();
    (byte_count > MAX_PROMOTED_BYTES).then(|| {
        format!("the records have {byte_count} bytes, above the limit of {MAX_PROMOTED_BYTES}")
    })
}

/// The limits that select the records of `results`.
pub(crate) fn list_record_limits(results: &BTreeMap<u32, PartitionResult>) -> BTreeMap<u32, u64> {
    let limits = results.iter().map(|(partition, PartitionResult { report, .. })| {
        (*partition, (report.count_promoted_records() + report.pending_record_count) as u64)
    });
    limits.filter(|(_, limit)| *limit > 0).collect()
}

fn describe_failure(
    cause: &str,
    progress: &str,
    has_appended: bool,
    pending_offset_count: i64,
) -> (PromotionStatus, String) {
    match (has_appended, pending_offset_count) {
        (false, _) => (PromotionStatus::Refused, format!("{cause}; {progress}")),
        (true, 0) => (
            PromotionStatus::PromotedWithConflict,
            format!("{cause}; all own records of the fork had already entered the parent"),
        ),
        (true, _) => (PromotionStatus::Partial, format!("{cause}; {progress}")),
    }
}

/// `interruption` is why some partition has no answer to the order to promote it. `has_appended` is
/// whether this promotion, which earlier requests can have begun, has put records into the parent.
pub(crate) fn create_report(
    request: &PromotionRequest,
    fork_id: u64,
    parent_name: String,
    results: &BTreeMap<u32, PartitionResult>,
    refusal: Option<String>,
    interruption: Option<RequestError>,
    has_appended: bool,
) -> PromotionReport {
    let mut partitions = Vec::from_iter(results.values().map(|result| result.report.clone()));
    truncate_conflicts(partitions.iter_mut());
    partitions.iter_mut().for_each(|p| p.pending_record_count -= p.pending_hole_count);
    let pending_hole_count: i64 = partitions.iter().map(|p| p.pending_hole_count).sum();
    let count_partitions = |state| partitions.iter().filter(|p| p.state == state).count();
    let (done_count, total_count) = (count_partitions(PartitionState::Promoted), partitions.len());
    let skipped_record_count: i64 = partitions.iter().map(|p| p.skipped_record_count).sum();
    let promoted_record_count =
        partitions.iter().map(|p| p.count_promoted_records()).sum::<i64>() - skipped_record_count;
    let conflict_count = partitions.iter().map(|partition| partition.conflict_count).sum();
    let pending_record_count: i64 = partitions.iter().map(|p| p.pending_record_count).sum();
    let progress = format!("{done_count} of {total_count} partitions are promoted");
    let describe_refusal = |p: &PartitionPromotion| {
        Some(format!("in partition {}, {}", p.partition, p.reason.as_ref()?))
    };
    let (status, message) = match refusal.or_else(|| partitions.iter().find_map(describe_refusal)) {
        Some(cause) => describe_failure(
            &cause,
            &progress,
            has_appended,
            pending_record_count + pending_hole_count,
        ),
        None if done_count == total_count && skipped_record_count > 0 => (
            PromotionStatus::Promoted,
            format!(
                "{promoted_record_count} own records of the fork are in {parent_name}, and {skipped_record_count} offsets without a record or in conflict were skipped"
            ),
        ),
        None if done_count == total_count && request.record_limits.is_some() => (
            PromotionStatus::Promoted,
            format!(
                "all {promoted_record_count} requested records of the fork are in {parent_name}"
            ),
        ),
        None if done_count == total_count => (
            PromotionStatus::Promoted,
            format!("all {promoted_record_count} own records of the fork are in {parent_name}"),
        ),
        None if request.is_dry_run && count_partitions(PartitionState::Unchecked) == 0 => {
            let mut message =
                format!("{pending_record_count} records can be promoted to {parent_name}");
            if conflict_count > 0 {
                message += &format!(", except those of {conflict_count} keys in conflict");
            }
            (PromotionStatus::Ready, message)
        }
        None => {
            let cause = interruption.map_or("time ran out".into(), |error| error.message);
            let mut message =
                format!("{progress}, and the same request resumes the others: {cause}");
            if count_partitions(PartitionState::Unchecked) > 0 && request.record_limits.is_none() {
                message += "; new keys in the fork restart the check, unless each further request has this report's record_limits";
            }
            (PromotionStatus::Incomplete, message)
        }
    };
    let is_limited = request.record_limits.is_some() || request.expected_record_count.is_some();
    let record_limits =
        (status == PromotionStatus::Incomplete && !is_limited).then(|| list_record_limits(results));
    PromotionReport {
        record_limits,
        name: request.name.clone(),
        fork_id,
        parent_name,
        status,
        message,
        promoted_record_count,
        pending_record_count,
        pending_hole_count,
        skipped_record_count,
        conflict_count,
        partitions,
    }
}
