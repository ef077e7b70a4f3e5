//! Each planted bug of transactions, as the replies that it would cause.

use std::sync::Arc;

use forklog_verify::history::{
    Batch, ForkSpecification, Marker, Outcome, ProducerSession, RecordRun, Records, Request,
    Response, TransactionStep, TransactionalRequest,
};
use forklog_verify::{Promise, check_history};

use crate::builder::*;

const TOPIC: &str = "payments";

fn create_session(number: u32) -> ProducerSession {
    ProducerSession { transactional_id: "billing".into(), number }
}

/// The record at each offset has this ID.
fn get_record_id(partition: i32, offset: i64) -> u64 {
    1000 + 100 * partition as u64 + offset as u64
}

impl Builder {
    fn add_request(&mut self, name: &str, request: TransactionalRequest, outcome: Outcome) {
        self.add(name, Request::Transactional(Box::new(request)), outcome);
    }

    fn add_step(&mut self, transaction_id: u64, step: TransactionStep, outcome: Outcome) {
        let step = TransactionalRequest::Step { session: create_session(1), transaction_id, step };
        self.add_request(TOPIC, step, outcome);
    }

    fn add_write(&mut self, transaction_id: u64, partition: i32, offset: i64) {
        let first_record_id = get_record_id(partition, offset);
        let batch =
            Batch { producer_id: 7, first_record_id, timestamps: vec![0], ..Batch::default() };
        let step = TransactionStep::Write { partition, batch: Arc::new(batch) };
        self.add_step(transaction_id, step, create_offset(offset));
    }

    fn add_fork(&mut self, name: &str, offsets: Vec<(i32, i64)>) {
        let specification = ForkSpecification { offsets, ..create_specification(TOPIC) };
        self.add(name, Request::CreateFork(Box::new(specification)), DONE);
    }

    /// The read covers the offsets up to `end_offset`.
    fn add_transactional_read(
        &mut self,
        (name, partition): (&str, i32),
        is_committed: bool,
        offsets: &[i64],
        end_offset: i64,
    ) {
        let create_run = |&offset| RecordRun {
            offset,
            first_record_id: get_record_id(partition, offset),
            count: 1,
        };
        let markers =
            [(1, false), (3, true)].into_iter().filter(|(offset, _)| *offset < end_offset);
        let records = Records {
            runs: offsets.iter().map(create_run).collect(),
            gaps: Vec::from_iter(Some(0..end_offset)),
            high_watermark: Some(end_offset),
            stable_offset: Some(end_offset),
            markers: markers
                .map(|(offset, is_commit)| Marker { offset, producer_id: 7, is_commit })
                .collect(),
            ..Records::default()
        };
        let read = TransactionalRequest::Read { partition, offset: 0, is_committed };
        self.add_request(name, read, Outcome::Ok(Response::Records(Box::new(records))));
    }

    fn add_offset_fetch(&mut self, name: &str, offset: i64) {
        let request = TransactionalRequest::FetchOffset { group: "billing".into() };
        self.add_request(name, request, create_offset(offset));
    }
}

/// Both partitions have an aborted record at offset 0, and a committed one at offset 2, whose
/// transaction has the group offset 9. The fork `racing` is created during its commit, `later`
/// afterwards, and `past` at offset 3. `before_commit` runs while it is open.
fn check_replies(
    before_commit: fn(&mut Builder),
    add_replies: fn(&mut Builder),
) -> Option<Promise> {
    let builder = &mut Builder::new();
    builder.add_request(TOPIC, TransactionalRequest::Initialize(create_session(1)), DONE);
    [0, 1].into_iter().for_each(|partition| builder.add_write(0, partition, 0));
    builder.add_step(0, TransactionStep::End { is_commit: false }, DONE);
    [0, 1].into_iter().for_each(|partition| builder.add_write(1, partition, 2));
    builder.add_step(1, TransactionStep::CommitOffset { offset: 9 }, DONE);
    before_commit(builder);
    builder.add_step(1, TransactionStep::End { is_commit: true }, create_timeout());
    builder.add_fork("racing", Vec::new());
    builder.add_step(1, TransactionStep::End { is_commit: true }, DONE);
    builder.add_fork("later", Vec::new());
    builder.add_fork("past", vec![(0, 3)]);
    for partition in [0, 1] {
        builder.add_transactional_read((TOPIC, partition), false, &[0, 2], 4);
        builder.add_transactional_read(("later", partition), false, &[0, 2], 4);
    }
    builder.add_transactional_read(("racing", 0), false, &[0, 2], 4);
    add_replies(builder);
    check_history(&builder.history).violations.first().map(|violation| violation.promise)
}

#[test]
fn accepts_either_choice_of_a_fork_during_a_commit() {
    let includes = |builder: &mut Builder| {
        builder.add_transactional_read((TOPIC, 0), true, &[2], 4);
        builder.add_transactional_read(("past", 0), true, &[], 3);
        builder.add_transactional_read(("racing", 0), true, &[2], 4);
        builder.add_transactional_read(("racing", 1), true, &[2], 3);
        builder.add_offset_fetch("racing", 9);
    };
    assert_eq!(
        check_replies(|b| b.add_transactional_read((TOPIC, 0), true, &[], 2), includes),
        None
    );
    let excludes = |builder: &mut Builder| {
        builder.add_transactional_read(("racing", 0), true, &[], 4);
        builder.add_offset_fetch("racing", -1);
    };
    assert_eq!(check_replies(|_| (), excludes), None);
}

#[test]
fn finds_each_planted_bug() {
    let is_dirty = check_replies(|b| b.add_transactional_read((TOPIC, 0), true, &[2], 3), |_| ());
    assert_eq!(is_dirty, Some(Promise::NoAbortedRead), "reads an open transaction");
    type PlantBug = fn(&mut Builder);
    let cases: [(&str, Promise, PlantBug); 10] = [
        ("shows an aborted record", Promise::NoAbortedRead, |b| {
            b.add_transactional_read((TOPIC, 0), true, &[0, 2], 4)
        }),
        ("hides a committed record", Promise::TransactionAtomicity, |b| {
            b.add_transactional_read((TOPIC, 1), true, &[], 4)
        }),
        ("leaves a transaction hanging", Promise::FreshStableOffset, |b| {
            b.add_transactional_read((TOPIC, 0), true, &[], 2)
        }),
        ("ignores a fork's cut", Promise::ForkedTransaction, |b| {
            b.add_transactional_read(("past", 0), true, &[2], 3)
        }),
        ("cuts an acknowledged commit", Promise::ForkedTransaction, |b| {
            b.add_transactional_read(("later", 0), true, &[], 4)
        }),
        ("applies the marker rule at the end", Promise::TransactionAtomicity, |b| {
            b.add_transactional_read(("racing", 0), true, &[2], 4);
            b.add_transactional_read(("racing", 1), false, &[0, 2], 3);
            b.add_transactional_read(("racing", 1), true, &[], 3);
        }),
        ("reads an end before the decision", Promise::TransactionAtomicity, |b| {
            b.add_transactional_read(("racing", 0), true, &[2], 4);
            b.add_transactional_read(("racing", 1), true, &[], 2);
        }),
        ("copies offsets without their records", Promise::TransactionAtomicity, |b| {
            b.add_transactional_read(("racing", 0), true, &[], 4);
            b.add_offset_fetch("racing", 9);
        }),
        ("loses a committed offset", Promise::TransactionAtomicity, |b| {
            b.add_offset_fetch(TOPIC, -1)
        }),
        ("accepts a zombie's write", Promise::Fencing, |b| {
            b.add_request(TOPIC, TransactionalRequest::Initialize(create_session(2)), DONE);
            b.add_write(2, 0, 4);
        }),
    ];
    for (bug, expected, add_replies) in cases {
        assert_eq!(check_replies(|_| (), add_replies), Some(expected), "{bug}");
    }
}
