//! `forklog server`: runs one node.

use std::fs::File;
use std::io::Read;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use forklog_api::{NodeConfig, NodeRole, VARIABLE_PREFIX};
use forklog_client::{CA_FILE_VARIABLE, TOKEN_FILE_VARIABLE, TOKEN_VARIABLE};
use forklog_env::system::{ThreadCounts, create_client_environment, create_node_environment};
use forklog_env::{Environment, Pool};
use forklog_http::SharedNode;
use forklog_launcher::listen_for_termination;
use forklog_server::{NodeTls, TlsReloader};
use tokio::net::TcpListener;
use tokio::signal::unix::{SignalKind, signal};

use crate::allocator::ALLOCATOR_CONTROL;
use crate::connection::BOOTSTRAP_SERVER_VARIABLE;
use crate::output::Output;
use crate::process::{LOG_VARIABLE, block_on, fit_connections_to_descriptor_limit};
use crate::tls_reloading::reload_tls_files;

const BACKGROUND_THREAD_COUNT: usize = 2;
/// The time for handing over leadership. Exiting without that loses no data.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_CONFIG_BYTES: u64 = 1 << 20;
const CONFIG_VARIABLE: &str = "FORKLOG_CONFIG";

#[derive(clap::Args)]
#[command(after_help = "\
A later source overrides an earlier one: the file, FORKLOG_<KEY> variables, --set, other flags.

Examples:
  forklog server --data-dir data
  forklog server --config node-1.toml --set memory_limit_mb=4096
  FORKLOG_RACK=east forklog server --config node-1.toml --check")]
pub struct ServerArguments {
    /// The TOML configuration file
    #[arg(long, value_name = "FILE", env = CONFIG_VARIABLE)]
    config: Option<PathBuf>,
    /// Override any setting; repeatable
    #[arg(long = "set", value_name = "KEY=VALUE")]
    settings: Vec<String>,
    /// Validate and print the resolved configuration, test the object store, and exit
    #[arg(long)]
    check: bool,
    /// The node's ID, from 1 to 65535
    #[arg(long, value_name = "ID")]
    node_id: Option<String>,
    /// storage, or replay for a node that only serves agents
    #[arg(long, value_name = "ROLE")]
    role: Option<String>,
    /// The directory for the node's data
    #[arg(long, value_name = "DIR")]
    data_dir: Option<String>,
    /// The listener for Kafka clients
    #[arg(long, value_name = "HOST:PORT")]
    kafka_address: Option<String>,
    /// The address that Kafka clients are told to connect to
    #[arg(long, value_name = "HOST:PORT")]
    advertised_kafka_address: Option<String>,
    /// The listener for other nodes
    #[arg(long, value_name = "HOST:PORT")]
    peer_address: Option<String>,
    /// The listener for the HTTP API, MCP, the console, health checks and metrics
    #[arg(long, value_name = "HOST:PORT")]
    http_address: Option<String>,
    /// The nodes that form the cluster
    #[arg(long, value_name = "ID@HOST:PORT,...")]
    initial_nodes: Option<String>,
    /// Peer addresses of a running cluster, which this node joins
    #[arg(long, value_name = "HOST:PORT,...")]
    seed_addresses: Option<String>,
    /// The node's memory budget, in MiB
    #[arg(long, value_name = "MIB")]
    memory_limit_mb: Option<String>,
    /// The node's disk budget, in MiB
    #[arg(long, value_name = "MIB")]
    disk_limit_mb: Option<String>,
}

pub fn run_server(arguments: ServerArguments) -> anyhow::Result<()> {
    let mut config = resolve_config(&arguments)?;
    let tls = forklog_server::load_tls(&config)?;
    if arguments.check {
        block_on(async {
            let result = forklog_server::check_store(&create_client_environment(), &config).await;
            result.map_err(|message| anyhow!(message))
        })?;
        let text = config.to_toml().map_err(|error| anyhow!(error))?;
        return Output::new(false).print_line(text.trim_end());
    }
    config.max_connections = fit_connections_to_descriptor_limit(config.max_connections);
    forklog_kafka::records::limit_large_batches(forklog_env::system::is_fork_thread);
    let thread_counts = ThreadCounts {
        production: config.production_threads,
        background: BACKGROUND_THREAD_COUNT,
        fork: config.fork_threads,
        is_fork_priority_idle: !config.is_replay_node(),
    };
    let clock_offset_ms = config.clock_offset_ms.unwrap_or(0).into();
    let environment = create_node_environment(thread_counts, ALLOCATOR_CONTROL, clock_offset_ms)
        .context("cannot start threads")?;
    // The main thread only waits for signals, so a node with stuck pools still ends on SIGTERM.
    block_on(async {
        let termination = listen_for_termination()?;
        // The handler outlives `hangups`, so SIGHUP does not end a node without TLS either.
        let hangups = signal(SignalKind::hangup())?;
        if let Some(tls) = tls.clone() {
            tokio::spawn(reload_tls_files(TlsReloader::new(tls, config.clone()), hangups));
        }
        let node = SharedNode::default();
        let task = run_node(environment.clone(), config, tls, node.clone());
        let mut task = environment.spawn_with_handle(Pool::Background, task);
        tokio::select! {
            result = &mut task => return match result? {
                NodeEnd::Removed => Ok(()),
                // On the main thread, whose parent-death signal the new image keeps.
                NodeEnd::RestartRequired => {
                    let mut arguments = std::env::args_os();
                    let program_name = arguments.next().unwrap_or_default();
                    let error = Command::new(find_own_executable()).arg0(program_name).args(arguments).exec();
                    Err(error).context("cannot restart this process")
                }
            },
            () = termination => {}
        }
        if let Some(node) = node.get().cloned() {
            tracing::info!("shutting down");
            let shutdown = async move { node.shut_down().await };
            let shutdown = environment.spawn_with_handle(Pool::Background, shutdown);
            if tokio::time::timeout(SHUTDOWN_TIMEOUT, shutdown).await.is_err() {
                tracing::warn!("leadership was not handed over within {SHUTDOWN_TIMEOUT:?}");
            }
        }
        // Cancelling a recovery in progress could fail its other tasks before the process exits.
        task.forget();
        Ok(())
    })
}

/// Returns a path of the running image. `/proc/self/exe` is valid after the file was removed or
/// replaced, but executing it changes the process's name to "exe".
fn find_own_executable() -> PathBuf {
    let path = std::env::current_exe().ok().filter(|path| path.exists());
    path.unwrap_or_else(|| "/proc/self/exe".into())
}

enum NodeEnd {
    Removed,
    RestartRequired,
}

async fn run_node(
    environment: Environment,
    config: NodeConfig,
    tls: Option<NodeTls>,
    node: SharedNode,
) -> anyhow::Result<NodeEnd> {
    let listener = TcpListener::bind(&config.http_address)
        .await
        .with_context(|| format!("cannot listen on http_address {}", config.http_address))?;
    let http_task = forklog_http::serve_http(
        environment.clone(),
        config.clone(),
        listener,
        tls.clone(),
        node.clone(),
    );
    let http_task = environment.spawn_with_handle(Pool::Background, http_task);
    let handle = forklog_server::start_node(environment, config.clone(), tls).await?;
    let handle = node.get_or_init(|| handle);
    tracing::info!(
        node_id = config.node_id,
        kafka_address = %config.kafka_address,
        http_address = %config.http_address,
        data_dir = %config.data_dir.display(),
        "started forklog {}",
        env!("CARGO_PKG_VERSION")
    );
    tokio::select! {
        never = http_task => match never {},
        () = handle.wait_until_restart_is_required() => Ok(NodeEnd::RestartRequired),
        () = handle.wait_until_removed() => {
            tracing::warn!("this node was removed from the cluster; its data_dir can be deleted");
            Ok(NodeEnd::Removed)
        }
    }
}

/// Sizes the node for its machine or its container.
fn create_machine_defaults(role: NodeRole) -> anyhow::Result<NodeConfig> {
    let mut system = sysinfo::System::new()?;
    system.refresh_memory();
    let total_mb =
        system.cgroup_limits().map_or(system.total_memory(), |limits| limits.total_memory) >> 20;
    let core_count = std::thread::available_parallelism()?.get();
    let mut config = NodeConfig::default();
    let memory_mb = match role {
        NodeRole::Storage => {
            config.size_storage_threads(core_count);
            (total_mb / 4).min(16_384)
        }
        NodeRole::Replay => {
            config.fork_threads = core_count.clamp(2, 1024);
            total_mb / 2
        }
    };
    Ok(NodeConfig { memory_limit_mb: memory_mb.max(1024).min(total_mb * 3 / 4), ..config })
}

fn resolve_config(arguments: &ServerArguments) -> anyhow::Result<NodeConfig> {
    let format_path = || arguments.config.clone().unwrap_or_default().display().to_string();
    let text = arguments.config.as_deref().map(read_config_file).transpose();
    let text = text.with_context(format_path)?.unwrap_or_default();
    warn_about_unknown_variables();
    let resolve_with_defaults = |role| {
        let mut config = create_machine_defaults(role)?;
        config.apply_toml(&text).map_err(|error| anyhow!(error)).with_context(format_path)?;
        apply_overrides(config, arguments)
    };
    // The defaults depend on the role, which any source can set.
    resolve_with_defaults(resolve_with_defaults(NodeRole::Storage)?.role)
}

fn apply_overrides(
    mut config: NodeConfig,
    arguments: &ServerArguments,
) -> anyhow::Result<NodeConfig> {
    config.apply_variables(|name| std::env::var_os(name)).map_err(|error| anyhow!(error))?;
    for assignment in &arguments.settings {
        config.apply_assignment(assignment).map_err(|error| anyhow!("--set: {error}"))?;
    }
    let flags = [
        ("node_id", &arguments.node_id),
        ("role", &arguments.role),
        ("data_dir", &arguments.data_dir),
        ("kafka_address", &arguments.kafka_address),
        ("advertised_kafka_address", &arguments.advertised_kafka_address),
        ("peer_address", &arguments.peer_address),
        ("http_address", &arguments.http_address),
        ("initial_nodes", &arguments.initial_nodes),
        ("seed_addresses", &arguments.seed_addresses),
        ("memory_limit_mb", &arguments.memory_limit_mb),
        ("disk_limit_mb", &arguments.disk_limit_mb),
    ];
    for (key, text) in flags {
        if let Some(text) = text {
            config.apply_setting(key, text).map_err(|error| anyhow!(error))?;
        }
    }
    config.validate().map_err(|error| anyhow!(error))?;
    Ok(config)
}

fn read_config_file(path: &Path) -> anyhow::Result<String> {
    let mut content = Vec::new();
    File::open(path)?.take(MAX_CONFIG_BYTES + 1).read_to_end(&mut content)?;
    ensure!(content.len() as u64 <= MAX_CONFIG_BYTES, "the file exceeds {MAX_CONFIG_BYTES} bytes");
    // A byte order mark selects UTF-8 or UTF-16, and is removed.
    let (text, encoding, is_malformed) = encoding_rs::UTF_8.decode(&content);
    ensure!(!is_malformed, "the file is not valid {}", encoding.name());
    Ok(text.into_owned())
}

/// Not an error, because Kubernetes sets variables such as `FORKLOG_PORT` for a service of that name.
fn warn_about_unknown_variables() {
    let mut known_names = NodeConfig::list_variable_names();
    known_names
        .extend([CONFIG_VARIABLE, LOG_VARIABLE, BOOTSTRAP_SERVER_VARIABLE].map(String::from));
    known_names.extend([TOKEN_VARIABLE, TOKEN_FILE_VARIABLE, CA_FILE_VARIABLE].map(String::from));
    for (name, _) in std::env::vars_os() {
        let name = name.to_string_lossy().into_owned();
        if name.starts_with(VARIABLE_PREFIX) && !known_names.contains(&name) {
            tracing::warn!("the variable {name} names no setting and is ignored");
        }
    }
}
