//! The reference model of one partition of a topic or fork.

use super::batches::BatchIndex;
use super::fork_point::ForkPoint;
use super::names::Incarnation;
use super::report::{Findings, Promise};
use super::slots::Slots;
use super::start_offsets::StartOffset;
use super::timeline::Timeline;
use crate::history::Operation;

pub struct Log<'a> {
    pub slots: Slots<'a>,
    /// End offsets that the log is known to have reached, by time.
    pub reached_ends: Timeline<'a, i64>,
    /// The end offset if every append of unknown outcome took effect.
    pub maximum_end_offset: i64,
    pub start_offset: StartOffset<'a>,
}

impl Log<'_> {
    /// An upper bound of the end offset: the log holds nothing that was sent later.
    pub fn get_maximum_end_offset(&self, time_ns: u64) -> i64 {
        self.slots.find_first_sent_after(time_ns).unwrap_or(self.maximum_end_offset)
    }
}

/// Builds a [`Log`] from the operations on it. Its steps are in the sibling modules.
pub struct LogChecker<'a, 'f> {
    pub incarnation: &'a Incarnation<'a>,
    pub partition: i32,
    pub operations: &'a [&'a Operation],
    pub incarnations: &'a [Incarnation<'a>],
    pub batches: &'a BatchIndex<'a>,
    pub findings: &'f mut Findings,
}

impl<'a, 'f> LogChecker<'a, 'f> {
    pub fn new(
        incarnation: &'a Incarnation<'a>,
        partition: i32,
        incarnations: &'a [Incarnation<'a>],
        batches: &'a BatchIndex<'a>,
        findings: &'f mut Findings,
    ) -> Self {
        let operations = incarnation.get_operations(Some(partition));
        Self { incarnation, partition, operations, incarnations, batches, findings }
    }

    pub fn add_violation(
        &mut self,
        promise: Promise,
        offset: i64,
        operations: &[&Operation],
        message: String,
    ) {
        let partition = Some(self.partition);
        self.findings.add_violation(promise, partition, Some(offset), operations, message);
    }

    pub fn check_log(mut self, parent: Option<&Log<'a>>) -> Log<'a> {
        let specification = self.incarnation.get_fork_specification();
        let parent = parent.filter(|_| {
            specification
                .is_some_and(|specification| specification.inherits_partition(self.partition))
        });
        let start_offset = self.resolve_start_offset(parent);
        let mut point = match specification.zip(parent) {
            Some((specification, parent)) => {
                self.bound_fork_point(specification, parent, &start_offset)
            }
            None => {
                ForkPoint::from_bounds(&self.incarnation.first_offsets, self.incarnation.creation)
            }
        };
        let placements = self.locate_records(parent, &mut point);
        let reached_ends = self.collect_reached_ends(&point);
        self.check_negative_answers(&reached_ends, &mut point);
        let (slots, maximum_end_offset) =
            self.build_slots(parent, &point, &placements, &reached_ends);
        self.check_real_time_order(&placements, &reached_ends);
        self.check_producers(&placements, slots.get_unobserved_offsets(point.lower.value).len());
        self.check_duplicate_answers();
        let log = Log { slots, reached_ends, maximum_end_offset, start_offset };
        self.check_readable_range(&log, &point);
        log
    }
}
