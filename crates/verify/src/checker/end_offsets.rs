//! Checks that a log's end offset is a linearizable counter.
//!
//! A reply either shows that the end has reached some offset by its completion, or claims that the
//! end was at most some offset after its invocation. No claim may be below an earlier such offset.

use super::fork_point::ForkPoint;
use super::log::LogChecker;
use super::records::Placement;
use super::report::Promise;
use super::timeline::Timeline;
use crate::history::{Operation, Request};

pub fn get_reached_end(operation: &Operation) -> Option<i64> {
    match &operation.request {
        Request::Append { batch, .. } => {
            Some(operation.outcome.get_offset()?.saturating_add(batch.timestamps.len() as i64))
        }
        Request::GetEndOffset { .. } => operation.outcome.get_offset(),
        Request::Read { .. } => {
            let records = operation.outcome.get_records()?;
            records.high_watermark.max(records.runs.last().map(|run| run.get_end_offset()))
        }
        _ => None,
    }
}

pub fn get_claimed_ends(operation: &Operation) -> impl Iterator<Item = (Promise, i64)> {
    let records = operation.outcome.get_records();
    let claims = match operation.request {
        Request::GetEndOffset { .. } => {
            [operation.outcome.get_offset().map(|end| (Promise::FreshEndOffset, end)), None]
        }
        Request::Read { offset, .. } => [
            records
                .filter(|records| records.runs.is_empty())
                .map(|_| (Promise::FreshEmptyFetch, offset)),
            records
                .and_then(|records| Some((Promise::FreshHighWatermark, records.high_watermark?))),
        ],
        _ => [None, None],
    };
    claims.into_iter().flatten()
}

impl<'a> LogChecker<'a, '_> {
    pub fn collect_reached_ends(&self, point: &ForkPoint<'a>) -> Timeline<'a, i64> {
        let ends = self.operations.iter().filter_map(|operation| {
            Some((operation.completed_ns, get_reached_end(operation)?, *operation))
        });
        Timeline::new(ends.chain([(0, point.lower.value, point.lower.operation)]))
    }

    pub fn check_negative_answers(
        &mut self,
        reached_ends: &Timeline<'a, i64>,
        point: &mut ForkPoint<'a>,
    ) {
        for operation in self.operations {
            let Some(reached) = reached_ends.get_maximum_before(operation.invoked_ns) else {
                continue;
            };
            for (promise, mut end) in get_claimed_ends(operation) {
                if promise == Promise::FreshEmptyFetch && end >= 0 {
                    // A read below the first offset is served from it.
                    end = end.max(*self.incarnation.first_offsets.end());
                }
                if end < reached.value {
                    self.add_violation(
                        promise,
                        end,
                        &[operation, reached.operation],
                        format!("the log had reached end offset {} earlier", reached.value),
                    );
                    break;
                }
                point.reduce_upper(end, operation);
            }
        }
    }

    pub fn check_real_time_order(
        &mut self,
        placements: &[Placement<'a>],
        reached_ends: &Timeline<'a, i64>,
    ) {
        for Placement { offset, first_attempt, witness, .. } in placements {
            if let Some(reached) = reached_ends.get_maximum_before(first_attempt.invoked_ns)
                && *offset < reached.value
            {
                self.add_violation(
                    Promise::RealTimeOrder,
                    *offset,
                    &[witness, first_attempt, reached.operation],
                    format!("the batch was sent after the log had reached {}", reached.value),
                );
            }
        }
    }
}
