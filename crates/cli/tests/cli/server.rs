//! `forklog server`: settings, startup errors, HTTP and signals.

use std::fs;
use std::net::TcpListener;
use std::path::Path;
use std::process::Command;

use forklog_api::NodeConfig;
use forklog_launcher::{Signal, fetch_http};

use crate::support::*;

/// The ports are Kafka, HTTP and peer, from `base_port` up.
fn create_server_command(data_dir: &Path, base_port: u16) -> Command {
    let mut command = create_command(&format!(
        "server --kafka-address 127.0.0.1:{base_port} --http-address 127.0.0.1:{} \
         --peer-address 127.0.0.1:{} --set {}",
        base_port + 1,
        base_port + 2,
        SMALL_NODE_SETTINGS.join(" --set ")
    ));
    command.arg("--data-dir").arg(data_dir);
    command
}

fn start_server(data_dir: &Path, base_port: u16) -> BackgroundProcess {
    let process = BackgroundProcess::spawn(&mut create_server_command(data_dir, base_port));
    let http_address = format!("127.0.0.1:{}", base_port + 1);
    wait_until("the node is ready", || fetch_http(&http_address, "/readyz").ok());
    process
}

fn create_check_command(directory: &Path, content: impl AsRef<[u8]>) -> Command {
    fs::write(directory.join("node.toml"), content).unwrap();
    let mut command = create_command("server --check --config node.toml");
    command.current_dir(directory);
    command
}

fn read_defaults() -> NodeConfig {
    NodeConfig::from_toml(&expect_success(&mut create_command("server --check"))).unwrap()
}

#[test]
fn default_thread_counts_follow_the_cores() {
    let core_count = std::thread::available_parallelism().unwrap().get();
    let NodeConfig { production_threads, fork_threads, .. } = read_defaults();
    assert_eq!((production_threads > 1, fork_threads > 2), (core_count >= 6, core_count >= 6));
}

#[test]
fn reads_a_file_with_a_byte_order_mark_and_crlf() {
    let directory = create_directory();
    let text = "\u{feff}node_id = 7\r\n# comment\r\nrack = \"Zürich\"\r\n";
    let expected = NodeConfig { node_id: 7, rack: Some("Zürich".into()), ..read_defaults() };
    for content in [text.into(), Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes))] {
        let output = expect_success(&mut create_check_command(directory.path(), content));
        assert_eq!(NodeConfig::from_toml(&output).unwrap(), expected);
    }
}

#[test]
fn overrides_the_file_with_variables_and_both_with_flags() {
    let directory = create_directory();
    let content = "node_id = 2\nfork_threads = 2\nproduction_threads = 2\nrack = \"file\"";
    let output = expect_success(
        create_check_command(directory.path(), content)
            .envs([("FORKLOG_FORK_THREADS", "3"), ("FORKLOG_PRODUCTION_THREADS", "3")])
            .envs([("FORKLOG_NODE_ID", "3"), ("FORKLOG_PORT", "ignored")])
            .args(["--node-id", "5", "--set", "node_id=4", "--set", "production_threads=4"]),
    );
    let config = NodeConfig::from_toml(&output).unwrap();
    assert_eq!(config.rack.as_deref(), Some("file"));
    assert_eq!((config.fork_threads, config.production_threads, config.node_id), (3, 4, 5));
}

#[test]
fn names_the_source_of_a_bad_setting() {
    let directory = create_directory();
    let create = |content: &[u8]| create_check_command(directory.path(), content);
    expect_error(&mut create(b"colour = 1"), "node.toml: unknown key \"colour\"");
    expect_error(&mut create(b"rack = \"\xff\""), "node.toml: the file is not valid UTF-8");
    expect_error(create(b"").args(["--set", "colour=1"]), "--set: unknown key \"colour\"");
    expect_error(create(b"").env("FORKLOG_NODE_ID", "x"), "FORKLOG_NODE_ID: invalid value");
    expect_error(create(b"").args(["--memory-limit-mb", "1"]), "memory_limit_mb must be from 32");
    expect_error(&mut create_command("server --check --config absent.toml"), "absent.toml");
}

#[test]
fn names_the_port_that_is_in_use() {
    let (directory, ports) = (create_directory(), reserve_ports(3));
    for port in ports.base_port..ports.base_port + 3 {
        let address = format!("127.0.0.1:{port}");
        let _listener = TcpListener::bind(&address).unwrap();
        expect_error(&mut create_server_command(directory.path(), ports.base_port), &address);
    }
}

#[test]
fn names_the_data_directory_that_is_in_use() {
    let (directory, ports) = (create_directory(), reserve_ports(6));
    let _server = start_server(directory.path(), ports.base_port);
    let mut command = create_server_command(directory.path(), ports.base_port + 3);
    expect_error(&mut command, directory.path().to_str().unwrap());
}

#[test]
fn serves_http_and_keeps_records_across_a_signal() {
    let (directory, ports) = (create_directory(), reserve_ports(3));
    let mut server = start_server(directory.path(), ports.base_port);
    let http_address = format!("127.0.0.1:{}", ports.base_port + 1);
    assert_eq!(fetch_http(&http_address, "/healthz").unwrap(), "ok\n");
    let metrics = fetch_http(&http_address, "/metrics").unwrap();
    for name in ["process_cpu_seconds_total", "process_resident_memory_bytes", "process_open_fds"] {
        assert!(metrics.contains(&format!("\n{name} ")), "{name} is missing: {metrics}");
    }
    assert_eq!(metrics.find("# EOF\n"), Some(metrics.len() - "# EOF\n".len()));

    let runner = CommandRunner { bootstrap_servers: format!("127.0.0.1:{}", ports.base_port) };
    runner.run_text("topic create orders");
    runner.produce_lines("orders", "a\n");
    assert!(server.stop_with(Signal::TERM).success());

    let mut server = start_server(directory.path(), ports.base_port);
    assert_eq!(runner.consume_lines("orders"), "a\n");
    assert!(server.stop_with(Signal::INT).success());
}

#[test]
fn only_node_admits_another_only_once_its_settings_name_one() {
    let (directory, ports) = (create_directory(), reserve_ports(6));
    let (data_dir, log_path) = (directory.path().join("first"), directory.path().join("log"));
    let [first_address, second_address] =
        [2, 5].map(|index| format!("127.0.0.1:{}", ports.base_port + index));
    let start_first_node = |arguments: &[&str]| {
        BackgroundProcess::spawn(create_server_command(&data_dir, ports.base_port).args(arguments))
    };
    let start_second_node = || {
        BackgroundProcess::spawn(
            create_server_command(&directory.path().join("second"), ports.base_port + 3)
                .args(["--node-id", "2", "--seed-addresses", &first_address])
                .stderr(fs::File::create(&log_path).unwrap()),
        )
    };
    let runner = CommandRunner { bootstrap_servers: format!("127.0.0.1:{}", ports.base_port) };
    for arguments in [&[][..], &["--initial-nodes", &format!("1@{first_address}")]] {
        let (mut first, _second) = (start_first_node(arguments), start_second_node());
        wait_until("the second node is refused", || {
            let expected = format!("until it runs with seed_addresses={second_address}");
            fs::read_to_string(&log_path).unwrap().find(&expected)
        });
        assert_eq!(runner.run_json("cluster status")["nodes"].as_array().unwrap().len(), 1);
        assert!(first.stop_with(Signal::TERM).success());
    }

    let _nodes = (start_first_node(&["--seed-addresses", &second_address]), start_second_node());
    let http_address = format!("127.0.0.1:{}", ports.base_port + 4);
    wait_until("the second node is ready", || fetch_http(&http_address, "/readyz").ok());
}
