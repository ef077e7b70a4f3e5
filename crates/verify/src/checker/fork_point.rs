//! Bounds a fork point from the request and the parent's model, without trusting the cluster.

use std::ops::RangeInclusive;

use super::log::{Log, LogChecker};
use super::report::Promise;
use super::start_offsets::StartOffset;
use super::timeline::Evidence;
use crate::history::{ForkSpecification, Operation, Response};

/// Inclusive bounds. Every later observation of the fork narrows them.
pub struct ForkPoint<'a> {
    pub lower: Evidence<'a, i64>,
    pub upper: Evidence<'a, i64>,
}

impl<'a> ForkPoint<'a> {
    pub fn from_bounds(bounds: &RangeInclusive<i64>, operation: &'a Operation) -> Self {
        let [lower, upper] =
            [*bounds.start(), *bounds.end()].map(|value| Evidence { value, operation });
        Self { lower, upper }
    }

    /// Returns the bound that `value` contradicts, if any.
    pub fn raise_lower(
        &mut self,
        value: i64,
        operation: &'a Operation,
    ) -> Option<Evidence<'a, i64>> {
        if value > self.upper.value {
            return Some(self.upper);
        }
        if value > self.lower.value {
            self.lower = Evidence { value, operation };
        }
        None
    }

    /// Returns the bound that `value` contradicts, if any.
    pub fn reduce_upper(
        &mut self,
        value: i64,
        operation: &'a Operation,
    ) -> Option<Evidence<'a, i64>> {
        if value < self.lower.value {
            return Some(self.lower);
        }
        if value < self.upper.value {
            self.upper = Evidence { value, operation };
        }
        None
    }
}

impl<'a> LogChecker<'a, '_> {
    pub fn bound_fork_point(
        &mut self,
        specification: &ForkSpecification,
        parent: &Log<'a>,
        start_offset: &StartOffset,
    ) -> ForkPoint<'a> {
        let creation = self.incarnation.creation;
        let mut point = self.bound_parent_end(parent);
        if let Some(offset) = self.find_partition_offset(&specification.offsets) {
            point.lower = Evidence { value: 0, operation: creation };
            self.fix_fork_point(&mut point, offset, creation);
        } else if let Some(timestamp) = specification.timestamp {
            // The search began at the parent's start offset, of which only bounds are known, and
            // any unobserved record can have matched.
            let lowest_start = start_offset.get_minimum(creation.invoked_ns);
            let highest_start = parent.get_maximum_start_offset(self.incarnation.created_before_ns);
            let first_unobserved = parent.slots.get_unobserved_offsets(lowest_start).first();
            let first_match = parent.slots.find_timestamp(lowest_start, timestamp);
            let lower = first_match.into_iter().chain(first_unobserved.copied()).min();
            let upper = parent.slots.find_timestamp(highest_start, timestamp);
            for (bound, offset) in [(&mut point.lower, lower), (&mut point.upper, upper)] {
                if let Some(value) = offset.filter(|offset| *offset < bound.value) {
                    let record = parent.slots.get_record(value);
                    *bound = Evidence {
                        value,
                        operation: record.map_or(creation, |record| record.witness),
                    };
                }
            }
        }
        for operation in self.incarnation.get_operations(None) {
            if let Some(Response::ForkPoints(offsets)) = operation.outcome.get_response()
                && let Some(offset) = self.find_partition_offset(offsets)
            {
                self.fix_fork_point(&mut point, offset, operation);
            }
        }
        point
    }

    /// The parent's end holds every append that was acknowledged before the creation's invocation,
    /// and none that was sent after its completion.
    fn bound_parent_end(&self, parent: &Log<'a>) -> ForkPoint<'a> {
        let creation = self.incarnation.creation;
        let lower = parent.reached_ends.get_maximum_before(creation.invoked_ns);
        let lower = lower.unwrap_or(Evidence { value: 0, operation: creation });
        // The bounds cross only if the parent has a violation of its own.
        let value =
            parent.get_maximum_end_offset(self.incarnation.created_before_ns).max(lower.value);
        let operation = parent.slots.get_record(value).map_or(creation, |record| record.witness);
        ForkPoint { lower, upper: Evidence { value, operation } }
    }

    fn find_partition_offset(&self, offsets: &[(i32, i64)]) -> Option<i64> {
        offsets
            .iter()
            .find(|(partition, _)| *partition == self.partition)
            .map(|(_, offset)| *offset)
    }

    fn fix_fork_point(&mut self, point: &mut ForkPoint<'a>, offset: i64, operation: &'a Operation) {
        let (lower, upper) = (point.lower.value, point.upper.value);
        let contradicted =
            point.raise_lower(offset, operation).or_else(|| point.reduce_upper(offset, operation));
        if let Some(bound) = contradicted {
            self.add_violation(
                Promise::ForkPoint,
                offset,
                &[operation, self.incarnation.creation, bound.operation],
                format!("the fork point is {offset}; expected {lower} to {upper}"),
            );
        }
    }
}
