use forklog_verify::Promise;
use forklog_verify::history::{ForkSpecification, Outcome, Request, Response};
use kafka_protocol::ResponseError::{OffsetOutOfRange, UnknownTopicOrPartition};

use crate::builder::*;

#[test]
fn bounds_a_fork_point_at_the_end() {
    let mut base = Builder::new();
    base.append("main", 1, 4).fork("a", "main");
    base.clone().append("a", 2, 5).read("a", 3, &[103, 1, 2]).assert_legal();
    base.clone().append("a", 2, 4).assert_violates(Promise::ForkPoint);
    base.clone().overlap_previous(1).append("a", 2, 4).assert_legal();
    base.clone().overlap_previous(1).append("a", 2, 5).assert_legal();
    base.clone().append("main", 3, 5).read("a", 5, &[3]).assert_violates(Promise::ForkPoint);
    let described = Outcome::Ok(Response::ForkPoints(vec![(0, 4)]));
    base.add("a", Request::DescribeFork, described).assert_violates(Promise::ForkPoint);
}

#[test]
fn requires_an_exact_fork_point_inside_a_batch() {
    let mut base = Builder::new();
    base.fork_at("a", "main", 2);
    base.clone().append("a", 1, 2).read("a", 0, &[100, 101, 1]).assert_legal();
    base.clone().read("a", 0, &[100, 101, 102]).assert_violates(Promise::ForkPoint);
    base.clone().append("a", 1, 1).assert_violates(Promise::ForkPoint);
    base.clone().append("a", 1, 3).assert_violates(Promise::DenseOffsets);
    base.clone().read("a", 0, &[101]).assert_violates(Promise::ForkPrefix);
    Builder::new().fork_at("a", "main", 5).assert_violates(Promise::ForkPoint);
}

#[test]
fn resolves_unordered_timestamps() {
    for (start_offset, timestamp, expected) in [(0, 20, 1), (0, 31, 3), (0, 41, 4), (2, 20, 2)] {
        let specification =
            ForkSpecification { timestamp: Some(timestamp), ..create_specification("main") };
        let mut base = Builder::new();
        base.delete_records(start_offset).create_fork("a", specification, DONE);
        base.clone().get_end("a", expected).assert_legal();
        base.clone().get_end("a", expected - 1).assert_violates(Promise::FreshEndOffset);
        base.clone().get_end("a", expected + 1).assert_violates(Promise::DenseOffsets);
    }
}

#[test]
fn requires_other_partitions_to_start_empty() {
    let specification =
        ForkSpecification { partitions: Some(vec![1]), ..create_specification("main") };
    let mut base = Builder::new();
    base.create_fork("a", specification, DONE);
    base.clone().append("a", 1, 0).assert_legal();
    base.read("a", 0, &[100]).assert_violates(Promise::ForkIsolation);
}

#[test]
fn detects_leaks_to_parents_and_siblings() {
    let mut base = Builder::new();
    base.fork("a", "main").fork("b", "main").append("a", 1, 4);
    base.clone().fork("c", "a").read("c", 3, &[103, 1]).assert_legal();
    base.clone().read("main", 4, &[1]).assert_violates(Promise::ForkIsolation);
    base.clone().read("b", 4, &[1]).assert_violates(Promise::ForkIsolation);
}

#[test]
fn requires_children_to_survive_their_parents() {
    let mut base = Builder::new();
    base.fork("a", "main").append("a", 1, 4).fork("b", "a").drop_fork("a").drop_fork("main");
    base.clone().read("b", 3, &[103, 1]).assert_legal();
    base.clone().refuse_read("b", 4, OffsetOutOfRange).assert_violates(Promise::PinnedPrefix);
    base.clone().refuse_read("b", 4, UnknownTopicOrPartition).assert_violates(Promise::ForkExists);
    base.fork("c", "a").assert_violates(Promise::NoStaleName);
}

#[test]
fn detects_a_reused_name_that_reaches_the_old_fork() {
    let mut base = Builder::new();
    base.fork("a", "main").append("a", 1, 4).commit_offset("a", 9, DONE).drop_fork("a");
    base.clone().append("a", 2, 5).assert_violates(Promise::NoStaleName);
    base.fork("a", "main");
    base.clone().append("a", 2, 4).fetch_offset("a", -1).assert_legal();
    base.clone().read("a", 4, &[1]).assert_violates(Promise::NoStaleName);
    base.clone().fetch_offset("a", 9).assert_violates(Promise::NoStaleName);
    base.clone().append("a", 2, 5).assert_violates(Promise::DenseOffsets);
    let report = base.append("a", 2, 5).overlap_previous(2).assert_legal();
    assert_eq!(report.ambiguous_operation_count, 1);
}

#[test]
fn checks_a_creation_of_unknown_outcome_once_it_is_observed() {
    let mut base = Builder::new();
    base.create_fork("a", create_specification("main"), create_timeout());
    base.refuse_read("a", 0, UnknownTopicOrPartition).append("main", 1, 4).read("a", 0, &[100]);
    base.append("main", 2, 5);
    base.clone().read("a", 4, &[1]).assert_legal();
    base.clone().read("a", 4, &[1, 2]).assert_violates(Promise::ForkPoint);
    base.clone().refuse_read("a", 0, UnknownTopicOrPartition).assert_violates(Promise::ForkExists);
}

#[test]
fn allows_a_drop_of_unknown_outcome_to_take_effect_once() {
    let mut builder = Builder::new();
    builder.fork("a", "main").add("a", Request::Drop, create_timeout()).read("a", 0, &[100]);
    builder.refuse_read("a", 0, UnknownTopicOrPartition).assert_legal();
    builder.read("a", 0, &[100]).assert_violates(Promise::NoStaleName);
}

#[test]
fn requires_a_pinned_prefix() {
    let mut base = Builder::new();
    base.delete_records(1).fork("a", "main").delete_records(4).advance_time(2 * RETENTION_MS);
    base.clone().get_start("a", 1).refuse_read("a", 0, OffsetOutOfRange).assert_legal();
    base.clone().get_start("a", 4).assert_violates(Promise::PinnedPrefix);
    base.clone().refuse_read("a", 1, OffsetOutOfRange).assert_violates(Promise::PinnedPrefix);
    base.clone().fork_at("b", "main", 2).assert_violates(Promise::PinnedPrefix);

    let mut racing = Builder::new();
    racing.delete_records(2).fork("a", "main").overlap_previous(1);
    racing.clone().get_start("a", 2).assert_legal();
    racing.get_start("a", 0).assert_legal();
    racing.get_start("a", 2).assert_violates(Promise::PinnedPrefix);
}

#[test]
fn detects_a_lease_that_expires_early() {
    let mut base = Builder::new();
    base.fork("a", "main").advance_time(LEASE_MS * 9 / 10);
    base.clone().refuse_read("a", 0, UnknownTopicOrPartition).assert_violates(Promise::ForkExists);
    for is_used in [false, true] {
        let mut builder = base.clone();
        if is_used {
            builder.read("a", 0, &[100]);
        }
        builder.advance_time(LEASE_MS * 9 / 10).refuse_read("a", 0, UnknownTopicOrPartition);
        if is_used {
            builder.assert_violates(Promise::ForkExists);
        } else {
            builder.assert_legal();
        }
    }
}

#[test]
fn copies_long_prefixes_through_a_deep_chain() {
    let mut builder = Builder::new();
    let mut parent = "main".to_owned();
    let mut record_ids = vec![100, 101, 102, 103];
    for depth in 0..1000 {
        let name = format!("fork-{depth}");
        builder.fork(&name, &parent).append(&name, 1000 + depth, record_ids.len() as i64);
        record_ids.push(1000 + depth);
        parent = name;
    }
    builder.clone().read(&parent, 0, &record_ids).assert_legal();
    record_ids.swap(255, 256);
    builder.read(&parent, 0, &record_ids).assert_violates(Promise::ForkPrefix);
}
