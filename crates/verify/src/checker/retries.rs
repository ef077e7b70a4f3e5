//! Merges the attempts that share a request ID.

use std::collections::BTreeMap;

use crate::history::Operation;

/// Returns the operations that have a request ID. A success can report the effect of any earlier
/// attempt, and none takes effect after it. So it replaces the failed attempts, and gets the
/// invocation time of the first.
pub fn merge_attempts(operations: &[Operation]) -> Vec<Operation> {
    let mut attempts_by_id = BTreeMap::<u64, Vec<Operation>>::new();
    for operation in operations {
        if let Some(request_id) = operation.context.request_id {
            attempts_by_id.entry(request_id).or_default().push(operation.clone());
        }
    }
    for attempts in attempts_by_id.values_mut() {
        if attempts.iter().any(|attempt| attempt.outcome.is_ok()) {
            let invoked_ns = attempts.iter().map(|attempt| attempt.invoked_ns).min().unwrap_or(0);
            attempts.retain(|attempt| attempt.outcome.is_ok());
            attempts.iter_mut().for_each(|attempt| attempt.invoked_ns = invoked_ns);
        }
    }
    attempts_by_id.into_values().flatten().collect()
}
