//! Checks that a consumer's position does not outlive its log.

use kafka_protocol::ResponseError;

use super::names::Incarnation;
use super::report::{Findings, Promise};
use crate::history::{OMITTED_READ_MESSAGE, Operation, Request};

fn has_old_position(incarnation: &Incarnation, operation: &Operation) -> bool {
    operation.context.position_ns.is_some_and(|time_ns| time_ns < incarnation.creation.invoked_ns)
}

/// Whether `read` can continue a position from an earlier log, so that a node may refuse it as out of
/// range. A client without a position can still read where one of its reads ended, on any node.
pub fn can_continue_old_position(incarnation: &Incarnation, read: &Operation) -> bool {
    let is_continued = |earlier: &&Operation| {
        let Request::Read { partition, offset } = earlier.request else { return false };
        let end_offset = match earlier.outcome.get_records() {
            Some(records) => records.runs.last().map_or(offset, |run| run.get_end_offset()),
            // The client keeps the offset at which it waited for records when the log was dropped.
            None if earlier.outcome.has_error(ResponseError::UnknownTopicOrPartition) => offset,
            None if earlier
                .outcome
                .get_failure()
                .is_some_and(|failure| failure.message == OMITTED_READ_MESSAGE) =>
            {
                offset
            }
            None => return false,
        };
        earlier.client == read.client
            && earlier.invoked_ns < incarnation.created_before_ns
            && (offset..=end_offset)
                .any(|offset| read.request == Request::Read { partition, offset })
    };
    has_old_position(incarnation, read)
        || (incarnation.same_name.len() > 1 && incarnation.name_operations.iter().any(is_continued))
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
