//! `forklog dev`: runs a cluster on loopback.

use std::io::{self, Write};
use std::path::PathBuf;
use std::process::{Command, Output};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::ensure;
use forklog_api::{CLUSTER_FILE_NAME, ClusterFile, NodeRole, UNCONFIRMED_DISK_MESSAGE};
use forklog_client::{CA_FILE_VARIABLE, TOKEN_FILE_VARIABLE};
use forklog_launcher::{
    ClusterOptions, LocalCluster, PortSelection, get_node_core_count, read_node_count,
    read_replay_node_count,
};
use signal_hook::consts::{SIGINT, SIGTERM};

use crate::connection::BOOTSTRAP_SERVER_VARIABLE;

const DEFAULT_NODE_COUNT: u16 = 3;
const POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  forklog dev
  forklog dev --replay-nodes 2
  forklog dev --nodes 6 --data-dir /var/tmp/forklog --base-port 19092 --set memory_limit_mb=256")]
pub struct DevArguments {
    /// The number of storage nodes [default: 3, or that of the cluster in --data-dir]
    #[arg(long = "nodes", value_name = "COUNT")]
    node_count: Option<u16>,
    /// The number of replay nodes, which serve agents [default: 0, or that of the cluster in --data-dir]
    #[arg(long = "replay-nodes", value_name = "COUNT")]
    replay_node_count: Option<u16>,
    /// The directory for data, configurations, logs and cluster.json; an existing one is reopened
    #[arg(long, value_name = "DIR", default_value = "forklog-dev")]
    data_dir: PathBuf,
    /// The first port; the Kafka ports come first, then the HTTP ports, then the peer ports
    #[arg(long, value_name = "PORT", default_value_t = 9092)]
    base_port: u16,
    /// A setting for every node; repeatable
    #[arg(long = "set", value_name = "KEY=VALUE")]
    settings: Vec<String>,
    /// Require TLS and authentication, with generated certificates and an administrator
    #[arg(long = "secure")]
    is_secure: bool,
    /// Continue from a --data-dir that was copied or moved here
    #[arg(long = "confirm-disks")]
    confirms_disks: bool,
}

/// Runs `forklog cluster confirm-disks`, which fails until the nodes have started.
fn confirm_disks(description: &ClusterFile) -> io::Result<Output> {
    let files = [
        (CA_FILE_VARIABLE, &description.ca_file),
        (TOKEN_FILE_VARIABLE, &description.admin_token_file),
    ];
    Command::new(std::env::current_exe()?)
        .args(["cluster", "confirm-disks", "--timeout=1s"])
        .env_clear()
        .env(BOOTSTRAP_SERVER_VARIABLE, &description.bootstrap_servers)
        .envs(files.into_iter().filter_map(|(name, path)| Some((name, path.as_ref()?))))
        .output()
}

pub fn run_dev(arguments: DevArguments) -> anyhow::Result<()> {
    let termination_flag = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM] {
        signal_hook::flag::register(signal, termination_flag.clone())?;
    }
    let is_terminated = || termination_flag.load(Ordering::Relaxed);

    let node_count = match arguments.node_count {
        Some(node_count) => node_count,
        None => read_node_count(&arguments.data_dir)?.unwrap_or(DEFAULT_NODE_COUNT),
    };
    let mut cluster = LocalCluster::spawn(&ClusterOptions {
        ports: PortSelection::Fixed(arguments.base_port),
        replay_node_count: (arguments.replay_node_count)
            .unwrap_or_else(|| read_replay_node_count(&arguments.data_dir)),
        node_core_count: get_node_core_count(node_count)?,
        settings: arguments.settings,
        is_secure: arguments.is_secure,
        ..ClusterOptions::new(arguments.data_dir, node_count)
    })?;
    let description = cluster.get_description().clone();
    cluster.wait_until_ready_or_cancelled(is_terminated, |reason| {
        if reason.contains(UNCONFIRMED_DISK_MESSAGE) {
            ensure!(
                arguments.confirms_disks,
                "--data-dir was copied or changed, so it can lack acknowledged records; to continue \
                 from it, add --confirm-disks"
            );
            confirm_disks(&description)?;
        }
        Ok(())
    })?;
    // A closed output stream is no reason to stop the cluster, so write errors are ignored.
    if !is_terminated() {
        let _ = io::stdout().write_all(format_instructions(&cluster).as_bytes());
    }
    loop {
        let exits = cluster.collect_exits();
        // Checked after collecting, because Ctrl-C in a terminal also ends the nodes.
        if is_terminated() {
            cluster.stop();
            return Ok(());
        }
        for exit in exits {
            let hint = format!("its command in {CLUSTER_FILE_NAME} restarts it");
            let _ = writeln!(io::stderr(), "{exit}; {hint}");
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}

fn format_instructions(cluster: &LocalCluster) -> String {
    let nodes = &cluster.get_description().nodes;
    let (kafka_address, http_address) = (&nodes[0].kafka_address, &nodes[0].http_address);
    let (scheme, variables) = match cluster.get_description() {
        ClusterFile { ca_file: Some(ca_file), admin_token_file: Some(token_file), .. } => (
            "https",
            format!(
                "\n  export FORKLOG_CA_FILE={} FORKLOG_TOKEN_FILE={}",
                ca_file.display(),
                token_file.display()
            ),
        ),
        _ => ("http", String::new()),
    };
    let agent_line = match nodes.iter().any(|node| node.role == NodeRole::Replay) {
        true => {
            format!("\n  For agents         {}", cluster.get_description().agent_bootstrap_servers)
        }
        false => String::new(),
    };
    let directory = cluster.get_directory().display();
    format!(
        "\
The {}-node cluster is ready. Ctrl-C stops it.

  Bootstrap servers  {}{agent_line}
  Metrics of node 1  {scheme}://{http_address}/metrics
  Data and logs      {directory}

Kafka producers must set enable.idempotence=true. To try it:

  export FORKLOG_BOOTSTRAP_SERVER={kafka_address}{variables}
  forklog topic create shipments
  printf 'loaded\\nin transit\\n' | forklog produce shipments
  forklog fork create what-if --parent shipments --offsets 0:1
  echo rerouted | forklog produce what-if
  forklog consume what-if --until-end
",
        nodes.len(),
        cluster.get_bootstrap_servers(),
    )
}
