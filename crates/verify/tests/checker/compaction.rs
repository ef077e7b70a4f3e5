//! Each planted bug of compaction, as the reads that it would cause.

use forklog_verify::history::{
    Batch, FIRST_DELETABLE_KEY, ForkSpecification, Outcome, RecordRun, Records, Request, Response,
};
use forklog_verify::{Promise, check_history};

use crate::builder::*;

const ALL: &[i64] = &[0, 1, 2, 3, 4];

/// The topic has the keys a, b, a, b and c, and the second b is a tombstone. `past` is a fork at
/// offset 2, and `end` one at the end. Each read has a name and the offsets of its records.
fn check_reads(delay_ms: u64, reads: &[(&str, &[i64])]) -> Option<Promise> {
    let mut builder = Builder::new();
    let request = Request::CreateCompactedTopic { min_lag_ms: 1000, delete_retention_ms: 5000 };
    let keys = [0, 1, 0, 1, 2].map(|key| FIRST_DELETABLE_KEY + key).into();
    let batch = Batch { first_record_id: 202, keys, ..Batch::default() };
    builder
        .add("state", request, DONE)
        .send("state", batch, create_offset(0))
        .advance_time(delay_ms);
    for (name, offsets) in [("past", vec![(0, 2)]), ("end", Vec::new())] {
        let specification = ForkSpecification { offsets, ..create_specification("state") };
        builder.add(name, Request::CreateFork(Box::new(specification)), DONE);
    }
    for (name, offsets) in reads {
        let create_run =
            |&offset| RecordRun { offset, first_record_id: 202 + offset as u64, count: 1 };
        let records =
            Records { runs: offsets.iter().map(create_run).collect(), ..Records::default() };
        let outcome = Outcome::Ok(Response::Records(Box::new(records)));
        builder.add(name, Request::Read { partition: 0, offset: 0 }, outcome);
    }
    check_history(&builder.history).violations.first().map(|violation| violation.promise)
}

#[test]
fn accepts_correct_passes() {
    let reads = [("state", ALL), ("past", &[0, 1]), ("end", &[2, 3, 4]), ("state", &[2, 4])];
    assert_eq!(check_reads(7000, &reads), None);
}

#[test]
fn finds_each_planted_bug() {
    let expected = Some(Promise::Compaction);
    assert_eq!(check_reads(7000, &[("state", &[0, 3, 4])]), expected, "keeps the first value");
    assert_eq!(check_reads(100, &[("state", &[2, 3, 4])]), expected, "ignores the lag");
    assert_eq!(check_reads(2000, &[("state", &[2, 4])]), expected, "purges a tombstone early");
    assert_eq!(check_reads(7000, &[("state", &[1, 2, 4])]), expected, "resurrects a deleted key");
    let reads = [("state", &[2, 4][..]), ("state", ALL)];
    assert_eq!(check_reads(7000, &reads), expected, "a replica has missed the pass");
    assert_eq!(check_reads(7000, &[("past", &[1])]), expected, "forks below the horizon");
    let reads = [("end", ALL), ("end", &[2, 3, 4])];
    assert_eq!(check_reads(7000, &reads), Some(Promise::PinnedPrefix), "changes a fork");
}
