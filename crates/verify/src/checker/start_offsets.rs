//! Checks the readable range of a log: retention on topics, pinned prefixes on forks.

use kafka_protocol::ResponseError;

use super::fork_point::ForkPoint;
use super::get_minimum_duration_ns;
use super::log::{Log, LogChecker};
use super::report::Promise;
use super::timeline::Timeline;
use crate::history::{Operation, Request};

pub enum StartOffset<'a> {
    Topic {
        observed: Timeline<'a, i64>,
        deletions: Timeline<'a, i64>,
        retention_ns: u64,
        maximum_first_offset: i64,
    },
    /// Inclusive bounds of a constant.
    Fork { lower: i64, upper: i64, witness: &'a Operation },
}

impl StartOffset<'_> {
    pub fn get_minimum(&self, time_ns: u64) -> i64 {
        match self {
            Self::Topic { observed, .. } => observed.get_offset_before(time_ns),
            Self::Fork { lower, .. } => *lower,
        }
    }
}

impl Log<'_> {
    /// A record is appended after it is sent, so its send time bounds its expiry from below.
    pub fn get_maximum_start_offset(&self, time_ns: u64) -> i64 {
        match &self.start_offset {
            StartOffset::Topic { deletions, retention_ns, maximum_first_offset, .. } => {
                let cutoff_ns = time_ns.checked_sub(*retention_ns);
                let expired =
                    cutoff_ns.map_or(0, |cutoff_ns| self.get_maximum_end_offset(cutoff_ns));
                expired.max(deletions.get_offset_before(time_ns)).max(*maximum_first_offset)
            }
            StartOffset::Fork { upper, .. } => *upper,
        }
    }
}

/// The start offsets that the DeleteRecords among `writes` requested, by invocation time.
pub fn collect_deletions<'a>(writes: &[&'a Operation]) -> Timeline<'a, i64> {
    Timeline::new(writes.iter().filter_map(|write| match write.request {
        Request::DeleteRecords { offset, .. } => Some((write.invoked_ns, offset, *write)),
        _ => None,
    }))
}

pub fn get_observed_start(operation: &Operation) -> Option<i64> {
    match operation.request {
        Request::GetStartOffset { .. } | Request::DeleteRecords { .. } => {
            operation.outcome.get_offset()
        }
        _ => operation.outcome.get_records()?.start_offset,
    }
}

impl<'a> LogChecker<'a, '_> {
    /// Observations of a deleted topic are void: it may discard its records at once.
    fn get_observed_starts(&self) -> impl Iterator<Item = (i64, &'a Operation)> + use<'a> {
        self.get_binding_operations()
            .filter_map(|operation| Some((get_observed_start(operation)?, operation)))
    }

    fn get_binding_operations(&self) -> impl Iterator<Item = &'a Operation> + use<'a> {
        let is_fork = self.incarnation.get_fork_specification().is_some();
        let end_ns = if is_fork { u64::MAX } else { self.incarnation.first_drop_ns };
        self.operations.iter().copied().take_while(move |operation| operation.completed_ns < end_ns)
    }

    pub fn resolve_start_offset(&mut self, parent: Option<&Log<'a>>) -> StartOffset<'a> {
        let creation = self.incarnation.creation;
        if let Request::CreateTopic { retention_ms, .. } = creation.request {
            let starts = self.get_observed_starts();
            return StartOffset::Topic {
                observed: Timeline::new(
                    starts.map(|(start, operation)| (operation.completed_ns, start, operation)),
                ),
                deletions: collect_deletions(self.incarnation.get_writes(self.partition)),
                retention_ns: get_minimum_duration_ns(retention_ms),
                maximum_first_offset: *self.incarnation.first_offsets.end(),
            };
        }
        let (mut lower, mut upper) = parent.map_or((0, 0), |parent| {
            let upper = parent.get_maximum_start_offset(self.incarnation.created_before_ns);
            (parent.start_offset.get_minimum(creation.invoked_ns).min(upper), upper)
        });
        let mut witness = creation;
        for (start, operation) in self.get_observed_starts() {
            if !(lower..=upper).contains(&start) {
                let message = format!("the fork starts at {start}; expected {lower} to {upper}");
                self.add_violation(Promise::PinnedPrefix, start, &[operation, witness], message);
            } else if lower < upper {
                (lower, upper, witness) = (start, start, operation);
            }
        }
        StartOffset::Fork { lower, upper, witness }
    }

    pub fn check_readable_range(&mut self, log: &Log<'a>, point: &ForkPoint<'a>) {
        match log.start_offset {
            StartOffset::Topic { .. } => self.check_retention(log),
            StartOffset::Fork { lower, witness, .. } if point.upper.value < lower => {
                let message = format!("the fork point is below the start offset {lower}");
                let operations = [witness, point.upper.operation];
                self.add_violation(Promise::PinnedPrefix, point.upper.value, &operations, message);
            }
            StartOffset::Fork { .. } => {}
        }
        for operation in self.get_binding_operations() {
            if let Request::Read { offset, .. } = operation.request
                && operation.outcome.has_error(ResponseError::OffsetOutOfRange)
            {
                self.check_out_of_range(log, point, offset, operation);
            }
        }
    }

    fn check_retention(&mut self, log: &Log<'a>) {
        for (start, operation) in self.get_observed_starts() {
            let maximum = log.get_maximum_start_offset(operation.completed_ns);
            if !(0..=maximum).contains(&start) {
                let append = log.slots.get_record(maximum).map(|record| record.witness);
                self.add_violation(
                    Promise::Retention,
                    maximum,
                    &[operation, append.unwrap_or(operation), self.incarnation.creation],
                    format!("the topic starts at {start}; expected at most {maximum}"),
                );
            }
        }
    }

    fn check_out_of_range(
        &mut self,
        log: &Log<'a>,
        point: &ForkPoint,
        offset: i64,
        read: &Operation,
    ) {
        let mut start = log.get_maximum_start_offset(read.completed_ns);
        if let StartOffset::Fork { .. } = log.start_offset {
            start = start.min(point.upper.value);
        } else if start <= *self.incarnation.first_offsets.start() {
            // The topic has all its records, so it serves any lower offset from the first.
            start = 0;
        }
        if let Some(end) = log.reached_ends.get_maximum_before(read.invoked_ns)
            && (start..=end.value).contains(&offset)
        {
            let is_inherited =
                (*self.incarnation.first_offsets.end()..point.lower.value).contains(&offset);
            self.add_violation(
                if is_inherited { Promise::PinnedPrefix } else { Promise::FreshOutOfRange },
                offset,
                &[read, end.operation],
                format!("a read was out of range; the range includes {start} to {}", end.value),
            );
        }
    }
}
