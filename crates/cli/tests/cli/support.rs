//! Runs the binary and clusters of it.

use std::io::{Read, Seek, Write};
use std::process::{Child, Command, ExitStatus, Output, Stdio};
use std::time::{Duration, Instant};

use forklog_launcher::{ClusterOptions, LocalCluster, PortRange, PortSelection, Signal};
use rustix::process::{Pid, kill_process};
use serde_json::Value;
use tempfile::TempDir;

const BINARY: &str = env!("CARGO_BIN_EXE_forklog");
pub const TIMEOUT: Duration = Duration::from_secs(60);
pub const SMALL_NODE_SETTINGS: [&str; 2] = ["memory_limit_mb=32", "initial_shard_count=6"];

pub fn reserve_ports(port_count: u16) -> PortRange {
    PortRange::select(&PortSelection::default(), port_count).unwrap()
}

/// The temporary directory of the system can be a file system without direct I/O.
pub fn create_directory() -> TempDir {
    TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap()
}

/// Returns the command `forklog ARGUMENTS`, which are split at spaces.
pub fn create_command(arguments: &str) -> Command {
    let mut command = Command::new(BINARY);
    command.args(arguments.split_whitespace()).env_clear().stdin(Stdio::null());
    command
}

pub fn set_input(command: &mut Command, input: impl AsRef<[u8]>) -> &mut Command {
    let mut file = tempfile::tempfile().unwrap();
    file.write_all(input.as_ref()).unwrap();
    file.rewind().unwrap();
    command.stdin(file)
}

/// Returns the standard output.
#[track_caller]
pub fn expect_success(command: &mut Command) -> String {
    let Output { status, stdout, stderr } = command.output().unwrap();
    assert!(status.success(), "{command:?}: {status}: {}", String::from_utf8_lossy(&stderr));
    String::from_utf8(stdout).unwrap()
}

/// Asserts exit status 1 and one error line, which contains `expected`.
#[track_caller]
pub fn expect_error(command: &mut Command, expected: &str) {
    let mut process = BackgroundProcess::spawn(command.stderr(Stdio::piped()));
    let status = process.wait_for_exit();
    let mut stderr = String::new();
    process.0.stderr.take().unwrap().read_to_string(&mut stderr).unwrap();
    assert_eq!(status.code(), Some(1), "{command:?}: {stderr}");
    let errors: Vec<_> = stderr.lines().filter(|line| line.starts_with("error: ")).collect();
    assert!(matches!(errors[..], [error] if error.contains(expected)), "{expected:?}: {stderr}");
}

#[track_caller]
pub fn wait_until<T>(description: &str, mut poll: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        if let Some(value) = poll() {
            return value;
        }
        assert!(Instant::now() < deadline, "timeout while waiting until {description}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

pub fn send_signal(pid: u32, signal: Signal) {
    kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
}

/// A child that is killed on drop.
pub struct BackgroundProcess(pub Child);

impl BackgroundProcess {
    pub fn spawn(command: &mut Command) -> Self {
        Self(command.spawn().unwrap())
    }

    #[track_caller]
    pub fn wait_for_exit(&mut self) -> ExitStatus {
        wait_until("the process exits", || self.0.try_wait().unwrap())
    }

    #[track_caller]
    pub fn stop_with(&mut self, signal: Signal) -> ExitStatus {
        send_signal(self.0.id(), signal);
        self.wait_for_exit()
    }
}

impl Drop for BackgroundProcess {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// Runs client commands against one cluster.
pub struct CommandRunner {
    pub bootstrap_servers: String,
}

impl CommandRunner {
    pub fn create_command(&self, arguments: &str) -> Command {
        create_command(&format!("{arguments} --bootstrap-server {}", self.bootstrap_servers))
    }

    #[track_caller]
    pub fn run_text(&self, arguments: &str) -> String {
        expect_success(&mut self.create_command(arguments))
    }

    #[track_caller]
    pub fn run_json(&self, arguments: &str) -> Value {
        serde_json::from_str(&self.run_text(&format!("{arguments} --json"))).unwrap()
    }

    #[track_caller]
    pub fn produce_lines(&self, arguments: &str, input: impl AsRef<[u8]>) -> String {
        expect_success(set_input(&mut self.create_command(&format!("produce {arguments}")), input))
    }

    #[track_caller]
    pub fn consume_lines(&self, arguments: &str) -> String {
        self.run_text(&format!("consume {arguments} --until-end"))
    }

    #[track_caller]
    pub fn expect_error(&self, arguments: &str, expected: &str) {
        expect_error(&mut self.create_command(arguments), expected);
    }
}

/// Small nodes in a temporary directory.
pub struct TestCluster {
    pub nodes: LocalCluster,
    pub runner: CommandRunner,
    _directory: TempDir,
}

impl TestCluster {
    pub fn start(settings: &[&str]) -> Self {
        Self::start_nodes(3, false, settings)
    }

    /// With TLS and authentication, for which `runner` has no credential.
    pub fn start_secure(node_count: u16, settings: &[&str]) -> Self {
        Self::start_nodes(node_count, true, settings)
    }

    fn start_nodes(node_count: u16, is_secure: bool, settings: &[&str]) -> Self {
        let directory = create_directory();
        let nodes = LocalCluster::start(&ClusterOptions {
            binary: Some(BINARY.into()),
            settings: SMALL_NODE_SETTINGS.iter().chain(settings).map(|&text| text.into()).collect(),
            ready_timeout: TIMEOUT,
            is_secure,
            ..ClusterOptions::new(directory.path(), node_count)
        })
        .unwrap();
        let runner = CommandRunner { bootstrap_servers: nodes.get_bootstrap_servers().into() };
        Self { nodes, runner, _directory: directory }
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            for node in &self.nodes.get_description().nodes {
                let log = std::fs::read_to_string(self.nodes.get_log_path(node.node_id));
                eprintln!("Log of node {}:\n{}", node.node_id, log.unwrap_or_default());
            }
        }
    }
}
