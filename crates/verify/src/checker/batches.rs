//! Finds the batch that a record ID belongs to.

use std::collections::BTreeMap;

use super::names::Incarnation;
use crate::history::{Batch, Operation, Request};

pub struct SentBatch<'a> {
    pub batch: &'a Batch,
    /// Not empty.
    pub attempts: Vec<&'a Operation>,
}

impl<'a> SentBatch<'a> {
    /// The first attempt that can have appended this batch to the given log.
    pub fn find_first_attempt(
        &self,
        incarnation: &Incarnation,
        partition: i32,
    ) -> Option<&'a Operation> {
        let attempts = self.attempts.iter().copied().filter(|attempt| {
            attempt.request.get_partition() == Some(partition)
                && incarnation.can_be_changed_by(attempt)
        });
        attempts.min_by_key(|attempt| attempt.invoked_ns)
    }
}

pub struct BatchIndex<'a> {
    by_first_record_id: BTreeMap<u64, SentBatch<'a>>,
    /// Twice the number of records sent. Higher offsets are reported without being modelled, so
    /// that a wrong offset cannot cause a large allocation.
    pub offset_limit: i64,
}

impl<'a> BatchIndex<'a> {
    pub fn new(operations: &[&'a Operation]) -> Self {
        let mut by_first_record_id = BTreeMap::new();
        let mut record_count = 0;
        for operation in operations {
            if let Request::Append { batch, .. } = &operation.request {
                let sent = by_first_record_id.entry(batch.first_record_id).or_insert_with(|| {
                    record_count += batch.timestamps.len() as i64;
                    SentBatch { batch, attempts: Vec::new() }
                });
                sent.attempts.push(operation);
            }
        }
        Self { by_first_record_id, offset_limit: 2 * record_count }
    }

    /// Returns the batch and the record's index in it.
    pub fn find_record(&self, record_id: u64) -> Option<(&SentBatch<'a>, usize)> {
        let (first_record_id, sent) = self.by_first_record_id.range(..=record_id).next_back()?;
        let index = usize::try_from(record_id - first_record_id).ok()?;
        (index < sent.batch.timestamps.len()).then_some((sent, index))
    }
}
