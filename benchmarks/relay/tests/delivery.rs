//! Runs six servers and a generator on loopback.

use std::process::{Child, Command, Output};

use forklog_launcher::{PortRange, PortSelection};
use serde_json::Value;
use tempfile::{NamedTempFile, TempDir};

const NODE_COUNT: u16 = 6;

/// It is killed on drop.
struct Server(Child);

impl Drop for Server {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

fn create_command(arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_relay"));
    command.args(arguments.split_whitespace());
    command
}

/// Returns the generator's report.
fn run_relay(server_flags: &str, generator_flags: &str) -> Value {
    let directory = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let ports = PortRange::select(&PortSelection::default(), NODE_COUNT).unwrap();
    let addresses = Vec::from_iter(
        (0..NODE_COUNT).map(|index| format!("127.0.0.1:{}", ports.base_port + index)),
    );
    let servers = addresses.join(",");
    let _servers = Vec::from_iter(addresses.iter().enumerate().map(|(index, address)| {
        let arguments = format!(
            "server --servers {servers} --index {index} --listen-address {address} \
             --wal-file {index}.wal --wal-mb 8 --duration-s 120 {server_flags}"
        );
        Server(create_command(&arguments).current_dir(&directory).spawn().unwrap())
    }));
    let arguments = format!(
        "generator --servers {servers} --partitions 50 --producers 2 --ingest-mb-s 2 \
         --warmup-s 0 --phase-s 1 --drain-s 60 {generator_flags}"
    );
    let output = create_command(&arguments).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    serde_json::from_slice(&output.stdout).unwrap()
}

fn merge_report(report: &Value) -> Output {
    let file = NamedTempFile::new().unwrap();
    std::fs::write(&file, report.to_string()).unwrap();
    create_command("merge").arg(file.path()).output().unwrap()
}

#[test]
fn each_record_is_delivered_four_times_with_each_option() {
    for (server_flags, generator_flags) in [
        ("", "--request-pattern librdkafka"),
        ("--fixed-followers", ""),
        ("--tick-us 1000", "--request-pattern librdkafka --brokers-per-node 3"),
        ("--fetch-interval-us 5000", ""),
    ] {
        let mut report = run_relay(server_flags, generator_flags);
        let sent_count = report["sent_records"].as_u64().unwrap();
        assert!(sent_count > 1000, "{server_flags}: {sent_count} records");
        assert_eq!(report["received_records"], 4 * sent_count, "{server_flags}");
        assert!(merge_report(&report).status.success());
        report["received_records"] = (4 * sent_count - 1).into();
        assert!(!merge_report(&report).status.success());
    }
}
