//! Reports each partition's outcomes in the order of the sends. A stock client can report the timeout
//! of a queued record before the outcome of an earlier one that is in flight.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use parking_lot::Mutex;

use super::SendOutcome;

pub struct OutcomeSorter {
    partitions: Mutex<HashMap<u32, PartitionOutcomes>>,
    on_outcome: Arc<dyn Fn(SendOutcome) + Send + Sync>,
}

#[derive(Default)]
struct PartitionOutcomes {
    next_sequence: usize,
    results_by_sequence: BTreeMap<usize, Result<i64, String>>,
}

impl OutcomeSorter {
    pub fn new(on_outcome: Arc<dyn Fn(SendOutcome) + Send + Sync>) -> Self {
        Self { partitions: Mutex::default(), on_outcome }
    }

    pub fn add_result(&self, partition: u32, sequence: usize, result: Result<i64, String>) {
        let mut partitions = self.partitions.lock();
        let outcomes = partitions.entry(partition).or_default();
        outcomes.results_by_sequence.insert(sequence, result);
        while let Some(result) = outcomes.results_by_sequence.remove(&outcomes.next_sequence) {
            outcomes.next_sequence += 1;
            (self.on_outcome)(SendOutcome { partition, record_count: 1, result });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn early_outcome_waits_for_the_earlier_records_of_its_partition() {
        let outcomes = Arc::new(Mutex::new(Vec::new()));
        let output = outcomes.clone();
        let sorter =
            OutcomeSorter::new(Arc::new(move |outcome| output.lock().push(outcome.result)));
        sorter.add_result(0, 1, Err("timeout".into()));
        sorter.add_result(1, 0, Ok(5));
        sorter.add_result(0, 0, Ok(7));
        assert_eq!(*outcomes.lock(), [Ok(5), Ok(7), Err("timeout".into())]);
    }
}
