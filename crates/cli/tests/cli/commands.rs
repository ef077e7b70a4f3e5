//! The client commands, against a running cluster.

use std::io::{BufRead, BufReader, read_to_string};
use std::process::Stdio;

use forklog_launcher::Signal;
use serde_json::{Value, json};

use crate::support::*;

fn create_numbered_lines(numbers: std::ops::Range<u32>) -> String {
    numbers.map(|number| format!("{number}\n")).collect()
}

fn list_field(values: &Value, field: &str) -> Value {
    values.as_array().unwrap().iter().map(|value| value[field].clone()).collect()
}

#[test]
fn administers_topics() {
    let cluster = TestCluster::start(&[]);
    let runner = &cluster.runner;
    runner.run_text("topic create orders --partitions 2 --retention 1d");
    runner.expect_error("topic create orders", "cannot create topic orders");
    assert_eq!(runner.run_json("topic create orders --if-not-exists")["is_created"], false);
    runner.expect_error("topic create other --config colour=red", "colour");
    assert_eq!(runner.run_json("topic list"), json!([{"name": "orders", "partition_count": 2}]));
    assert_eq!(runner.run_text("topic list"), "TOPIC   PARTITIONS\norders  2\n");
    assert_eq!(runner.run_json("topic describe orders")["configs"]["retention.ms"], "86400000");

    runner.run_text("topic alter orders --retention-size 1GiB --reset retention.ms");
    runner.produce_lines("orders --partition 1", "a\nb\nc\n");
    runner
        .expect_error("topic delete-records orders --before 1:2,0:1", "offset 1 is after the end");
    assert_eq!(runner.consume_lines("orders"), "a\nb\nc\n");
    let deletion = runner.run_json("topic delete-records orders --before 1:2");
    assert_eq!(deletion["start_offsets"], json!({"1": 2}));
    let description = runner.run_json("topic describe orders");
    assert_eq!(description["configs"]["retention.ms"], "604800000");
    assert_eq!(description["configs"]["retention.bytes"], "1073741824");
    assert_eq!(list_field(&description["partitions"], "start_offset"), json!([0, 2]));
    assert_eq!(list_field(&description["partitions"], "end_offset"), json!([0, 3]));
    assert_eq!(runner.consume_lines("orders"), "c\n");

    runner.run_text("topic drop orders");
    assert_eq!(runner.run_json("topic list"), json!([]));
    runner.expect_error("topic drop orders", "cannot drop orders");
    runner.expect_error("topic describe orders", "does not exist");
}

#[test]
fn administers_forks() {
    let cluster = TestCluster::start(&[]);
    let runner = &cluster.runner;
    runner.run_text("topic create orders --partitions 2");
    runner.produce_lines("orders --partition 0 --compression zstd", "a\nb\nc\n");
    runner.produce_lines("orders --partition 1", "x\n");

    runner.run_text("fork create first --parent orders --offsets 0:2 --partitions 0 --lease 10m");
    runner.produce_lines("first --partition 0", "d\n");
    runner.run_text("fork create second --parent first --client-id agent-7");
    runner.run_text("fork create early --parent orders --at -2h");
    assert_eq!(runner.consume_lines("second"), "a\nb\nd\n");
    assert_eq!(runner.consume_lines("early"), "");
    assert_eq!(runner.consume_lines("orders --partitions 0"), "a\nb\nc\n");
    runner
        .expect_error("fork create late --parent orders --offsets 0:4", "cannot create fork late");
    runner.expect_error("fork create orphan --parent absent", "absent");

    let expected = "+++ first, own offsets: 1\n--- orders, offsets since the fork point: 1\n\
                    @@ partition 0, from offset 2: +1 -1\n+ 2  (null)  d\n- 2  (null)  c\n";
    assert_eq!(runner.run_text("fork diff first"), expected);
    assert_eq!(runner.run_json("fork diff early --records 0")["parent_offset_count"], 4);
    let description = runner.run_json("fork describe first");
    assert_eq!(description["summary"]["lease_ms"], 600_000);
    let expected = json!({"partition": 0, "start_offset": 0, "fork_offset": 2, "end_offset": 3, "own_offset_count": 1, "own_record_count": 1});
    assert_eq!(description["partitions"][0], expected);
    assert!(runner.run_text("fork describe first").contains("1 of 2"));
    assert_eq!(runner.run_json("fork renew first --lease 2h")["lease_ms"], 7_200_000);
    let forks = runner.run_json("fork list --topic orders");
    assert_eq!(list_field(&forks, "name"), json!(["early", "first", "second"]));
    assert_eq!(forks[2]["owner"], "agent-7");
    assert_eq!(runner.run_json("topic list").as_array().unwrap().len(), 1);
    wait_until("the usage counts the tail", || {
        let usage = runner.run_json("fork usage --limit 1")[0].clone();
        (usage["name"] == "first" && usage["tail_bytes"].as_u64() > Some(0)).then_some(())
    });
    assert_eq!(runner.run_text("fork tree"), "orders\n├─ early\n└─ first\n   └─ second\n");

    runner.expect_error("fork drop early orders", "orders is a topic, not a fork");
    runner.expect_error("topic drop early", "early is a fork, not a topic");
    assert_eq!(runner.run_json("fork drop first early"), json!({"dropped": ["early", "first"]}));
    assert_eq!(runner.run_text("fork tree orders"), "orders\n└─ first (dropped)\n   └─ second\n");
    assert_eq!(runner.consume_lines("second"), "a\nb\nd\n");
    for command in ["describe", "renew", "tree", "drop"] {
        runner.expect_error(&format!("fork {command} first"), "first");
    }
}

#[test]
fn produces_and_consumes_lines() {
    let cluster = TestCluster::start(&[]);
    let runner = &cluster.runner;
    runner.run_text("topic create orders --partitions 2 --partitioner murmur2");
    let arguments = "orders --partition 1 --key-separator = --json";
    let summary = runner.produce_lines(arguments, b"\xef\xbb\xbfk=a=b\r\n\r\n  \n=\nk=\xff");
    assert_eq!(summary, "{\"record_count\":3,\"last_offsets\":{\"1\":2}}\n");

    let text = runner.consume_lines("orders --count 2 --key-separator / --print-offsets");
    assert_eq!(text, "1:0\tk/a=b\n1:1\t/\n");
    let record = runner.run_json("consume orders --offsets 1:2 --until-end");
    assert_eq!((&record["key"], &record["value"]), (&json!("k"), &json!({"base64": "/w=="})));
    assert_eq!(runner.consume_lines("orders --since -1h --count 1"), "a=b\n");
    assert_eq!(runner.consume_lines("orders --from end"), "");

    runner.expect_error("consume orders --partitions 1 --from 4", "starts at 0 and ends at 3");
    runner.expect_error("consume orders --partitions 2", "the partition count is 2");
    runner.expect_error("produce orders --partition 2", "no partition 2");
    runner.expect_error("produce absent", "absent does not exist");
    let mut command = runner.create_command("produce orders --key-separator =");
    expect_error(set_input(&mut command, "k=v\nv\n"), "(1 record acknowledged): line 2 has no");
}

#[test]
fn ends_with_success_when_the_pipe_closes() {
    let cluster = TestCluster::start(&[]);
    cluster.runner.run_text("topic create orders");
    cluster.runner.produce_lines("orders", create_numbered_lines(0..100_000));
    let mut command = cluster.runner.create_command("consume orders");
    let mut consumer =
        BackgroundProcess::spawn(command.stdout(Stdio::piped()).stderr(Stdio::piped()));
    let first_line = BufReader::new(consumer.0.stdout.take().unwrap()).lines().next();
    assert_eq!(first_line.unwrap().unwrap(), "0");
    assert!(consumer.wait_for_exit().success());
    assert_eq!(read_to_string(consumer.0.stderr.take().unwrap()).unwrap(), "");
}

#[test]
fn resumes_a_group_after_the_last_printed_record() {
    let cluster = TestCluster::start(&[]);
    let runner = &cluster.runner;
    runner.run_text("topic create orders");
    runner.produce_lines("orders", create_numbered_lines(0..10));
    assert_eq!(
        runner.consume_lines("orders --group billing --count 3"),
        create_numbered_lines(0..3)
    );
    assert_eq!(runner.consume_lines("orders --group billing"), create_numbered_lines(3..10));

    let mut command = runner.create_command("consume orders --group billing");
    let mut consumer = BackgroundProcess::spawn(command.stdout(Stdio::piped()));
    runner.produce_lines("orders", "10\n");
    let mut lines = BufReader::new(consumer.0.stdout.take().unwrap()).lines();
    assert_eq!(lines.next().unwrap().unwrap(), "10");
    assert!(consumer.stop_with(Signal::INT).success());
    assert_eq!(runner.consume_lines("orders --group billing"), "");
}

#[test]
fn shows_a_dead_node_in_the_cluster_status() {
    let mut cluster = TestCluster::start(&[]);
    // A node answers with its own view, so each surviving node is checked.
    let runners = [0, 2].map(|index| CommandRunner {
        bootstrap_servers: cluster.nodes.get_description().nodes[index].kafka_address.clone(),
    });
    let wait_for_status = |runner: &CommandRunner, liveness: Value, has_problems: bool| {
        wait_until("the status shows the expected nodes and problems", || {
            let status = runner.run_json("cluster status");
            let is_expected = list_field(&status["nodes"], "is_alive") == liveness
                && (status["problems"] != json!([])) == has_problems;
            is_expected.then_some(status)
        })
    };
    for runner in &runners {
        let status = wait_for_status(runner, json!([true, true, true]), false);
        assert_eq!(list_field(&status["nodes"], "node_id"), json!([1, 2, 3]));
    }
    cluster.nodes.kill_node(2).unwrap();
    for runner in &runners {
        wait_for_status(runner, json!([true, false, true]), true);
        assert!(runner.run_text("cluster status --shards").contains("2 of 3 alive"));
    }
}

#[test]
fn names_a_bootstrap_server_that_is_unusable() {
    let ports = reserve_ports(1);
    let runner = CommandRunner { bootstrap_servers: format!("127.0.0.1:{}", ports.base_port) };
    runner.expect_error("topic list --timeout 100ms", &runner.bootstrap_servers);
    let runner = CommandRunner { bootstrap_servers: "9092".into() };
    runner.expect_error("topic list", "expected HOST:PORT");
}
