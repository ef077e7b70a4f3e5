//! `forklog dev`: the cluster file, restarts, and the lifetime of the nodes.

use std::fs;
use std::io::read_to_string;
use std::net::TcpListener;
use std::path::Path;
use std::process::{Command, Stdio};

use forklog_api::{CLUSTER_FILE_NAME, ClusterFile};
use forklog_launcher::{Signal, fetch_http};

use crate::support::*;

fn create_dev_command(directory: &Path, base_port: u16) -> Command {
    let settings = SMALL_NODE_SETTINGS.join(" --set ");
    let mut command = create_command(&format!("dev --base-port {base_port} --set {settings}"));
    command.arg("--data-dir").arg(directory).stdout(Stdio::piped());
    command
}

fn start_dev(directory: &Path, base_port: u16) -> (BackgroundProcess, ClusterFile, CommandRunner) {
    let mut dev = BackgroundProcess::spawn(&mut create_dev_command(directory, base_port));
    let content = wait_until("the cluster file exists", || {
        assert_eq!(dev.0.try_wait().unwrap(), None);
        fs::read(directory.join(CLUSTER_FILE_NAME)).ok()
    });
    let cluster: ClusterFile = serde_json::from_slice(&content).unwrap();
    let runner = CommandRunner { bootstrap_servers: cluster.bootstrap_servers.clone() };
    (dev, cluster, runner)
}

/// A zombie has an empty command line.
fn is_running(pid: u32) -> bool {
    fs::read(format!("/proc/{pid}/cmdline")).is_ok_and(|command_line| !command_line.is_empty())
}

#[test]
fn nodes_have_the_thread_counts_of_a_server() {
    let (directory, ports) = (create_directory(), reserve_ports(9));
    let _dev = start_dev(directory.path(), ports.base_port);
    let parse_counts = |text: String| {
        let config = forklog_api::NodeConfig::from_toml(&text).unwrap();
        (config.production_threads, config.fork_threads)
    };
    assert_eq!(
        parse_counts(fs::read_to_string(directory.path().join("node-1.toml")).unwrap()),
        parse_counts(expect_success(&mut create_command("server --check")))
    );
}

#[test]
fn describes_the_cluster_and_reopens_it() {
    let (directory, ports) = (create_directory(), reserve_ports(12));
    let (mut dev, cluster, runner) = start_dev(directory.path(), ports.base_port);
    assert_eq!(cluster.nodes.len(), 3);
    for (index, node) in (0..).zip(&cluster.nodes) {
        assert_eq!(node.node_id, u32::from(index) + 1);
        assert_eq!(node.kafka_address, format!("127.0.0.1:{}", ports.base_port + index));
        assert_eq!(node.http_address, format!("127.0.0.1:{}", ports.base_port + 3 + index));
        assert!(node.data_dir.is_absolute() && node.data_dir.is_dir());
        assert!(is_running(node.pid));
        fetch_http(&node.http_address, "/readyz").unwrap();
    }
    runner.run_text("topic create orders");
    runner.produce_lines("orders", "a\nb\n");
    let create_command = || create_dev_command(directory.path(), ports.base_port);
    expect_error(&mut create_command(), "is in use by another cluster");
    assert!(directory.path().join(CLUSTER_FILE_NAME).exists());

    assert!(dev.stop_with(Signal::TERM).success());
    let instructions = read_to_string(dev.0.stdout.take().unwrap()).unwrap();
    assert!(instructions.contains("enable.idempotence=true"));
    assert!(!cluster.nodes.iter().any(|node| is_running(node.pid)));
    assert!(!directory.path().join(CLUSTER_FILE_NAME).exists());

    expect_error(create_command().args(["--nodes", "4"]), "a cluster of 3 nodes, not 4");
    let (_dev, _, runner) = start_dev(directory.path(), ports.base_port);
    assert_eq!(runner.consume_lines("orders"), "a\nb\n");
}

#[test]
fn keeps_running_while_a_node_is_erased_and_restarted() {
    let (directory, ports) = (create_directory(), reserve_ports(9));
    let (mut dev, cluster, runner) = start_dev(directory.path(), ports.base_port);
    runner.run_text("topic create orders");
    runner.produce_lines("orders", "a\n");

    let node = &cluster.nodes[0];
    send_signal(node.pid, Signal::KILL);
    let process_directory = format!("/proc/{}", node.pid);
    wait_until("the node is reaped", || (!Path::new(&process_directory).exists()).then_some(()));
    runner.produce_lines("orders", "b\n");
    assert!(fetch_http(&node.http_address, "/healthz").is_err());

    fs::remove_dir_all(&node.data_dir).unwrap();
    let _node = BackgroundProcess::spawn(Command::new(&node.command[0]).args(&node.command[1..]));
    wait_until("the node is ready", || fetch_http(&node.http_address, "/readyz").ok());
    assert_eq!(runner.consume_lines("orders"), "a\nb\n");
    assert!(dev.stop_with(Signal::INT).success());
}

#[test]
fn ends_its_nodes_when_it_is_killed() {
    let (directory, ports) = (create_directory(), reserve_ports(9));
    let (mut dev, cluster, _) = start_dev(directory.path(), ports.base_port);
    dev.stop_with(Signal::KILL);
    for node in &cluster.nodes {
        wait_until("the node exits", || (!is_running(node.pid)).then_some(()));
    }
}

#[test]
fn reports_each_startup_error_once() {
    let (directory, ports) = (create_directory(), reserve_ports(9));
    let create_command = || create_dev_command(directory.path(), ports.base_port);
    expect_error(create_command().args(["--set", "colour=1"]), "unknown key \"colour\"");
    expect_error(create_command().args(["--set", "node_id=2"]), "node_id cannot be set");
    expect_error(create_command().args(["--nodes", "0"]), "the node count must be from 1");
    expect_error(&mut create_dev_command(directory.path(), 65_530), "base port 65530");

    let address = format!("127.0.0.1:{}", ports.base_port + 8);
    let listener = TcpListener::bind(&address).unwrap();
    expect_error(&mut create_command(), &address);
    drop(listener);

    for node_id in 1..=3 {
        fs::write(directory.path().join(format!("node-{node_id}")), "not a directory").unwrap();
    }
    expect_error(&mut create_command(), directory.path().to_str().unwrap());
    assert!(!directory.path().join(CLUSTER_FILE_NAME).exists());
}
