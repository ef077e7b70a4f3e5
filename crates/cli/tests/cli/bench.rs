//! `forklog bench` with several generators.

use serde_json::Value;

use crate::support::*;

const WORKLOAD: &str = "bench --json --history-mb 2 --replay-mb 0.2 --agents 4 --idle-forks 0 \
    --fork-records 20 --warmup-s 0 --phase-s 1 --ramp-s 0 --drain-s 2 --history-at 1700000000000";

/// Runs two generators at once, and returns their merged report.
fn run_generators(cluster: &TestCluster, flags: &str) -> Value {
    let directory = create_directory();
    let paths = [0, 1].map(|index| directory.path().join(format!("{index}.json")));
    std::thread::scope(|scope| {
        for (index, path) in paths.iter().enumerate() {
            let arguments = format!("{WORKLOAD} {flags} --worker-count 2 --worker-index {index}");
            let runner = &cluster.runner;
            scope.spawn(move || std::fs::write(path, runner.run_text(&arguments)).unwrap());
        }
    });
    serde_json::from_str(&expect_success(create_command("bench merge --json").args(paths))).unwrap()
}

fn count_untimed_deliveries(report: &Value) -> u64 {
    let phases = report["raw"]["measurements"]["phases"].as_array().unwrap();
    phases.iter().filter_map(|phase| phase["counters"]["untimed_deliveries"].as_u64()).sum()
}

#[test]
fn generators_check_each_others_records_and_reuse_a_history() {
    let cluster = TestCluster::start(&[]);
    let report = run_generators(&cluster, "--start-at 1700000000001");
    assert!(count_untimed_deliveries(&report) > 0);
    assert!(report["control"]["latencies"]["delivery"]["count"].as_u64().unwrap() > 0);

    let report = run_generators(&cluster, "--start-at 1700000000002 --producer-scope process");
    assert_eq!(count_untimed_deliveries(&report), 0);
    assert!(report["records_checked"].as_u64().unwrap() > 0);
}

#[test]
fn failed_preparation_ends_the_run_on_every_generator() {
    let cluster = TestCluster::start(&[]);
    let arguments = format!(
        "{WORKLOAD} --start-at 1700000000001 --worker-count 2 --producers 2 --partitions-per-group 5"
    );
    std::thread::scope(|scope| {
        for flags in ["--worker-index 0", "--worker-index 1 --processes 2"] {
            let (runner, arguments) = (&cluster.runner, format!("{arguments} {flags}"));
            scope.spawn(move || {
                let output = runner.create_command(&arguments).output().unwrap();
                let stderr = String::from_utf8_lossy(&output.stderr);
                assert!(
                    !output.status.success() && stderr.contains("role Production ended"),
                    "{stderr}"
                );
            });
        }
    });
}

#[test]
#[cfg(feature = "librdkafka")]
fn librdkafka_passes_the_checks() {
    let cluster = TestCluster::start(&[]);
    let report = run_generators(&cluster, "--start-at 1700000000001 --client librdkafka");
    assert!(count_untimed_deliveries(&report) > 0);
}

#[test]
#[cfg(not(feature = "librdkafka"))]
fn missing_librdkafka_names_the_build_flag() {
    expect_error(&mut create_command("bench --client librdkafka"), "--features librdkafka");
}

#[test]
fn cold_replay_node_fetches_the_history_from_storage_nodes() {
    let directory = create_directory();
    let arguments = format!(
        "{WORKLOAD} --replay-nodes 1 --replay-cache cold --set initial_shard_count=6 --data-dir"
    );
    let output = expect_success(create_command(&arguments).arg(directory.path()));
    let report: Value = serde_json::from_str(&output).unwrap();
    let phases = report["phases"].as_array().unwrap();
    assert!(phases.iter().any(|phase| phase["storage_agent_mb_s"].as_f64() > Some(0.0)));
    let mut hit_percents =
        phases.iter().filter_map(|phase| phase["replay_node_hit_percent"].as_f64());
    assert!(hit_percents.any(|percent| percent < 100.0));
}

#[test]
fn node_load_has_one_record_batches_and_the_peers_of_its_cluster() {
    let directory = create_directory();
    // The generator does not retry, so a busy host must not cause an election.
    let arguments = "bench node-load --json --nodes 5 --records-per-s 300 --producers 6 \
        --partitions-per-node 8 --compressed-share 0.5 --warmup-s 0 --phase-s 1 \
        --set memory_limit_mb=128 --set election_timeout_ms=3000 --data-dir";
    let output = expect_success(create_command(arguments).arg(directory.path()));
    let report: Value = serde_json::from_str(&output).unwrap();
    let get_figure = |name: &str| report[name].as_f64().unwrap();
    assert_eq!(
        ["raft_peers", "fetch_sessions", "records_per_batch"].map(get_figure),
        [4.0, 32.0, 1.0]
    );
    assert!((200.0..400.0).contains(&get_figure("records_per_s")), "{report}");
    // Four deliveries of each record that the node leads, and one of each that it follows.
    assert!(get_figure("records_checked") > 5.0 * get_figure("records_per_s"), "{report}");
    for pool in ["production", "replication", "background"] {
        assert!(report["pools"][pool]["cpu_us_per_record"].is_number(), "{report}");
    }
}
