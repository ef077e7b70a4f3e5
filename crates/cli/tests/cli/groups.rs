//! `forklog group`, against a running cluster.

use std::process::Stdio;

use forklog_launcher::Signal;
use serde_json::{Value, json};

use crate::support::*;

fn list_committed_offsets(runner: &CommandRunner) -> Vec<Value> {
    let offsets = runner.run_json("group describe billing")["offsets"].take();
    offsets.as_array().unwrap().iter().map(|entry| entry["committed_offset"].clone()).collect()
}

#[test]
fn resets_offsets() {
    let cluster = TestCluster::start(&[]);
    let runner = &cluster.runner;
    runner.run_text("topic create orders --partitions 2");
    runner.produce_lines("orders --partition 0", "a\nb\nc\n");
    runner.produce_lines("orders --partition 1", "x\n");
    let reset = "group reset-offsets billing --topic orders";
    runner.expect_error("group describe billing", "no group");
    runner.expect_error(&format!("{reset} --shift 1"), "no committed offset");

    let cases = [
        ("--to end", [3, 1]),
        ("--shift -2", [1, 0]),
        ("--to end --dry-run", [1, 0]),
        ("--to 1 --partitions 1", [1, 1]),
        ("--at -1h", [0, 0]),
        ("--at 2999-01-01T00:00:00Z", [3, 1]),
        ("--to start", [0, 0]),
        ("--offsets 0:2", [2, 0]),
    ];
    for (position, expected) in cases {
        runner.run_text(&format!("{reset} {position}"));
        assert_eq!(list_committed_offsets(runner), expected, "{position}");
    }
    runner.expect_error(&format!("{reset} --offsets 0:1,1:2"), "offset 2 is outside");
    runner.expect_error(&format!("{reset} --offsets 7:0"), "partition 7");
    assert!(runner.run_text("group describe billing").contains("Lag       2\n"));
    let mut lines = Vec::from_iter(runner.consume_lines("orders --group billing").chars());
    lines.sort_unstable();
    assert_eq!(lines, ['\n', '\n', 'c', 'x']);

    runner.run_text("group delete-offsets billing --topic orders --partitions 0");
    assert_eq!(list_committed_offsets(runner), [1]);
}

#[test]
fn changes_only_stopped_groups() {
    let cluster = TestCluster::start(&[]);
    let runner = &cluster.runner;
    runner.run_text("topic create orders --partitions 3");
    runner.run_text("group reset-offsets billing --topic orders --to start");
    let mut command = runner.create_command("consume orders --group billing");
    let mut consumer = BackgroundProcess::spawn(command.stdout(Stdio::null()));
    wait_until("the member has its partitions", || {
        let description = runner.run_json("group describe billing");
        (description["members"][0]["partitions"] == json!({"orders": [0, 1, 2]})).then_some(())
    });
    assert_eq!(
        runner.run_text("group list"),
        "GROUP    STATE   PROTOCOL\nbilling  Stable  classic\n"
    );
    assert_eq!(runner.run_json("group list --client-id agent-1"), json!([]));
    for arguments in [
        "drop billing",
        "delete-offsets billing --topic orders",
        "reset-offsets billing --topic orders --to end",
    ] {
        runner.expect_error(&format!("group {arguments}"), "active members");
    }

    send_signal(consumer.0.id(), Signal::TERM);
    consumer.wait_for_exit();
    runner.run_text("group drop billing");
    assert_eq!(runner.run_json("group list"), json!([]));
    runner.expect_error("group drop billing", "no group");
}
