//! Checks that a name, a partition and an offset denote one record, unless a creation has `name.reuse`.

use std::ops::RangeInclusive;

use forklog_env::HashMap;

use super::end_offsets::get_reached_end;
use super::names::Incarnation;
use super::report::{Findings, Promise};
use super::start_offsets::get_observed_start;
use crate::history::{Operation, Request};

/// The most records that one of its partitions can have.
fn count_most_records(incarnation: &Incarnation) -> i64 {
    let mut batch_sizes = HashMap::<_, HashMap<_, _>>::default();
    for write in incarnation.get_all_writes() {
        if let Request::Append { partition, batch } = &write.request {
            let sizes = batch_sizes.entry(partition).or_default();
            sizes.insert(batch.first_record_id, batch.timestamps.len() as i64);
        }
    }
    batch_sizes.values().map(|sizes| sizes.values().sum()).max().unwrap_or(0)
}

/// An offset that `operation` shows to be at or above its log's first offset.
fn get_lowest_shown_offset(operation: &Operation) -> Option<i64> {
    match operation.request {
        Request::Append { .. } | Request::GetEndOffset { .. } => operation.outcome.get_offset(),
        _ => get_observed_start(operation),
    }
}

/// Returns the bounds of the offset at which `incarnation` starts all partitions that inherit nothing.
pub fn bound_first_offset(
    incarnation: &Incarnation,
    incarnations: &[Incarnation],
    findings: &mut Findings,
) -> RangeInclusive<i64> {
    let Incarnation { creation, created_before_ns, .. } = *incarnation;
    if creation.context.reuses_name || created_before_ns == u64::MAX {
        return 0..=0;
    }
    let same_name = incarnations[incarnation.same_name.clone()].iter();
    let others = same_name.filter(|other| !std::ptr::eq(*other, incarnation));
    let mut predecessors =
        others.clone().filter(|other| other.created_before_ns < creation.invoked_ns);
    if incarnation.get_fork_specification().is_some() {
        if let Some(predecessor) = predecessors.next() {
            let message = "a fork took the name of an earlier log without name.reuse".into();
            findings.add_violation(
                Promise::UniqueOffsets,
                None,
                None,
                &[creation, predecessor.creation],
                message,
            );
        }
        return 0..=0;
    }
    let has_restarted = others.clone().any(|other| other.creation.context.reuses_name);
    let earlier_operations =
        predecessors.filter(|_| !has_restarted).flat_map(Incarnation::get_all_operations);
    let ends =
        earlier_operations.filter_map(|operation| Some((get_reached_end(operation)?, operation)));
    let (lower, witness) = ends.max_by_key(|(end, _)| *end).unwrap_or((0, creation));
    let possible_predecessors = others
        .filter(|other| other.creation.invoked_ns.max(other.first_drop_ns) < created_before_ns);
    let mut upper: i64 = possible_predecessors.map(count_most_records).sum();
    for operation in incarnation.get_all_operations() {
        let Some(offset) = get_lowest_shown_offset(operation).filter(|offset| *offset >= 0) else {
            continue;
        };
        upper = upper.min(offset);
        if offset < lower {
            findings.add_violation(
                Promise::UniqueOffsets,
                operation.request.get_partition(),
                Some(offset),
                &[operation, witness, creation],
                format!(
                    "the topic has offset {offset}; an earlier one of its name reached {lower}"
                ),
            );
        }
    }
    lower.clamp(0, upper)..=upper
}
