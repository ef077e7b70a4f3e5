//! Checks that a consumer's position does not outlive its log.

use super::names::Incarnation;
use super::report::{Findings, Promise};
use crate::history::{Operation, Request};

fn has_old_position(incarnation: &Incarnation, operation: &Operation) -> bool {
    operation.context.position_ns.is_some_and(|time_ns| time_ns < incarnation.creation.invoked_ns)
}

/// Two forks of one name can share a prefix, so only a log's own records count as skipped.
pub fn check_positions(incarnation: &Incarnation, findings: &mut Findings) {
    for read in incarnation.get_all_operations() {
        if let Request::Read { partition, offset } = read.request
            && has_old_position(incarnation, read)
            && read.outcome.get_records().is_some_and(|records| !records.runs.is_empty())
            && let Some(skipped) =
                incarnation.get_operations(Some(partition)).iter().find(|other| {
                    matches!(other.request, Request::Append { .. })
                        && other
                            .outcome
                            .get_offset()
                            .is_some_and(|base_offset| base_offset < offset)
                })
        {
            findings.add_violation(
                Promise::NoStalePosition,
                Some(partition),
                Some(offset),
                &[read, skipped, incarnation.creation],
                "a consumer of an earlier log of this name skipped records without an error".into(),
            );
        }
    }
}
