//! Checks that a complete search misses no acknowledged record.

use super::batches::BatchIndex;
use super::names::Incarnation;
use super::report::{Findings, Promise};
use crate::history::Request;

/// The workload searches only logs that lose no record to retention or DeleteRecords.
pub fn check_searches(incarnation: &Incarnation, batches: &BatchIndex, findings: &mut Findings) {
    for search in incarnation.get_operations(None) {
        if let Request::Search { record_id } = search.request
            && search.outcome.get_offset() == Some(-1)
            && incarnation.must_exist_throughout(search)
            && let Some((sent, _)) = batches.find_record(record_id)
            && let Some(append) = sent.attempts.iter().find(|append| {
                append.outcome.is_ok()
                    && append.topic == search.topic
                    && append.completed_ns < search.invoked_ns
                    && incarnation.must_exist_throughout(append)
            })
        {
            let message = format!("a complete search did not find record {record_id}");
            findings.add_violation(Promise::FreshSearch, None, None, &[search, append], message);
        }
    }
}
