//! Checks a history against a reference model in which a fork is a copy of its parent's prefix.
//!
//! [`names`] assigns each operation to one creation of its name. [`log`] then builds the model of
//! each partition, parents first, and compares every reply with it. [`lineage`] does that
//! for the topics whose forks are continuous or promoted.

mod batches;
mod compaction;
mod end_offsets;
mod first_offsets;
mod fork_point;
mod leases;
mod lineage;
mod log;
mod names;
mod positions;
mod producers;
mod records;
mod registers;
mod report;
mod retries;
mod searches;
mod slots;
mod start_offsets;
mod timeline;
mod transactions;

use std::rc::Rc;

pub use report::{Promise, Report, Violation};

use self::batches::BatchIndex;
use self::log::{Log, LogChecker};
use self::names::Incarnation;
use self::report::Findings;
use crate::history::{History, Operation, Request, Response};

/// Allows for the millisecond resolution and the rate error of the nodes' clocks.
fn get_minimum_duration_ns(duration_ms: u64) -> u64 {
    duration_ms.saturating_sub(duration_ms / 100 + 10).saturating_mul(1_000_000)
}

/// Takes time proportional to the operations plus the records that they read.
pub fn check_history(history: &History) -> Report {
    let merged = retries::merge_attempts(&history.operations);
    let others = history.operations.iter().filter(|other| other.context.request_id.is_none());
    let mut operations: Vec<&Operation> = others.chain(&merged).collect();
    operations.sort_by_key(|operation| operation.completed_ns);
    let mut findings = Findings::default();
    for operation in &operations {
        check_reply(operation, &mut findings);
    }
    compaction::check_compacted_logs(&mut operations, &mut findings);
    transactions::check_transactional_logs(&mut operations, &mut findings);
    let batches = BatchIndex::new(&operations);
    let incarnations = names::resolve_names(&operations, &mut findings);
    for (index, incarnation) in incarnations.iter().enumerate() {
        registers::check_registers(incarnation, &incarnations, &mut findings);
        positions::check_positions(incarnation, &mut findings);
        searches::check_searches(incarnation, &batches, &mut findings);
        if let Request::CreateTopic { accepts_promotions, .. } = incarnation.creation.request {
            let partition_count = incarnation.count_partitions(|_| true);
            for partition in 0..partition_count.min(MAXIMUM_PARTITION_COUNT) {
                if accepts_promotions {
                    lineage::check_tree(index, partition, &incarnations, &batches, &mut findings);
                } else {
                    check_fork_tree(incarnation, partition, &incarnations, &batches, &mut findings);
                }
            }
        }
    }
    let mut report = findings.report;
    report.violations.sort_by_key(|violation| violation.operations[0].completed_ns);
    report
}

/// Bounds the work that one line of a malformed history can cause.
const MAXIMUM_PARTITION_COUNT: i32 = 1_000_000;

/// The checks that need no other operation.
fn check_reply(operation: &Operation, findings: &mut Findings) {
    let partition = operation.request.get_partition();
    let error_offset = operation.outcome.get_failure().and_then(|failure| failure.offset);
    if let Some(offset) = error_offset.filter(|offset| *offset != -1) {
        let message = format!("an error reply has offset {offset}; expected -1");
        findings.add_violation(Promise::ErrorOffset, partition, None, &[operation], message);
    }
    if let Some(Response::Corrupt(cause)) = operation.outcome.get_response() {
        let message = format!("a read returned corrupt data: {cause}");
        findings.add_violation(Promise::NoUnsentRecord, partition, None, &[operation], message);
    }
}

/// Depth first, so that only the models of one chain of ancestors are in memory.
fn check_fork_tree<'a>(
    topic: &'a Incarnation<'a>,
    partition: i32,
    incarnations: &'a [Incarnation<'a>],
    batches: &'a BatchIndex<'a>,
    findings: &mut Findings,
) {
    let mut stack: Vec<(&Incarnation, Option<Rc<Log>>)> = vec![(topic, None)];
    while let Some((incarnation, parent)) = stack.pop() {
        if incarnation.shares_writes_with_ancestor(partition, incarnations) {
            let operations = incarnation.get_operations(Some(partition));
            findings.report.ambiguous_operation_count += operations.len() as u64;
            continue;
        }
        findings.report.checked_log_count += 1;
        let checker = LogChecker::new(incarnation, partition, incarnations, batches, findings);
        let log = Rc::new(checker.check_log(parent.as_deref()));
        let children = incarnation.children.iter();
        stack.extend(children.map(|index| (&incarnations[*index], Some(log.clone()))));
    }
}
