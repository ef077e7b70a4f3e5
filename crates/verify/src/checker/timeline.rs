//! The maximum of a rising quantity over time.

use crate::history::Operation;

/// A value and the operation that showed it.
#[derive(Clone, Copy)]
pub struct Evidence<'a, T> {
    pub value: T,
    pub operation: &'a Operation,
}

pub struct Timeline<'a, T> {
    /// Times and values both rise.
    steps: Vec<(u64, Evidence<'a, T>)>,
}

impl<'a, T: Copy + Ord> Timeline<'a, T> {
    pub fn new(samples: impl IntoIterator<Item = (u64, T, &'a Operation)>) -> Self {
        let mut steps: Vec<_> = samples
            .into_iter()
            .map(|(time_ns, value, operation)| (time_ns, Evidence { value, operation }))
            .collect();
        steps.sort_by_key(|(time_ns, _)| *time_ns);
        steps.dedup_by(|(_, next), (_, previous)| next.value <= previous.value);
        Self { steps }
    }

    pub fn get_maximum_before(&self, time_ns: u64) -> Option<Evidence<'a, T>> {
        let count = self.steps.partition_point(|(step_ns, _)| *step_ns < time_ns);
        self.steps[..count].last().map(|(_, evidence)| *evidence)
    }
}

impl Timeline<'_, i64> {
    pub fn get_offset_before(&self, time_ns: u64) -> i64 {
        self.get_maximum_before(time_ns).map_or(0, |evidence| evidence.value)
    }
}
