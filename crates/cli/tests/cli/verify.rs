//! `forklog verify`: a local run with faults, and the check of its history.

use std::fs;
use std::process::Stdio;

use serde_json::{Value, json};

use crate::support::*;

#[test]
fn records_a_history_under_faults_and_detects_a_changed_offset() {
    let directory = create_directory();
    let create_verify_command = |arguments: &str| {
        let mut command = create_command(&format!("verify {arguments} --json"));
        command.current_dir(directory.path());
        command
    };
    let run_verify = |arguments: &str| -> Value {
        serde_json::from_str(&expect_success(&mut create_verify_command(arguments))).unwrap()
    };
    let summary = run_verify(
        "--duration 5s --seed 1 --faults kill,isolate --step-interval 100ms --data-dir . \
         --history history.jsonl --set initial_shard_count=6",
    );
    assert_eq!(summary["violations"], json!([]));
    assert_ne!(summary["faults"], json!([]));
    for kind in ["append", "read", "create_fork"] {
        assert!(summary["operations"][kind]["ok"].as_u64() > Some(0), "no {kind}: {summary}");
    }
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 1, "only the history remains");
    assert_eq!(run_verify("check history.jsonl")["operations"], summary["operations"]);

    let history = fs::read_to_string(directory.path().join("history.jsonl")).unwrap();
    let mut operations: Vec<Value> =
        history.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    let append = operations.iter_mut().find(|operation| {
        operation["request"]["append"].is_object() && operation["outcome"]["ok"].is_object()
    });
    append.unwrap()["outcome"]["ok"]["offset"] = json!(1_000_000);
    let changed: String = operations.iter().map(|operation| format!("{operation}\n")).collect();
    fs::write(directory.path().join("changed.jsonl"), changed).unwrap();
    let mut command = create_verify_command("check changed.jsonl");
    expect_error(command.stdout(Stdio::null()), "verification failed");
}
