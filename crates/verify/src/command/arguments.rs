//! The command line of `forklog verify`.

use std::path::PathBuf;
use std::time::Duration;

use super::faults::FaultKind;
use crate::Generator;

/// Runs clients while nodes fail, records what they send and receive, and checks each guarantee.
#[derive(Clone, Debug, clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
#[command(after_help = "\
Examples:
  forklog verify --duration 2m
  forklog verify --replay-nodes 2
  forklog verify --nodes 5 --faults kill,pause --seed 7")]
pub struct VerifyArguments {
    #[command(subcommand)]
    pub command: Option<VerifyCommand>,
    /// How long the workload runs, such as 90s or 20m.
    #[arg(long, default_value = "60s", value_parser = forklog_api::parse_duration)]
    pub duration: Duration,
    /// Selects the faults and the clients' choices [default: random].
    #[arg(long)]
    pub seed: Option<u64>,
    /// The mean time between two steps of a client. A lower value raises the load.
    #[arg(long, default_value = "20ms", value_parser = forklog_api::parse_duration)]
    pub step_interval: Duration,
    /// The clients that run beside the basic workload, separated by commas [default: all].
    #[arg(long, num_args = 0..=1, value_delimiter = ',')]
    pub generators: Option<Vec<Generator>>,
    /// Uses an existing cluster and injects no faults.
    #[arg(
        long,
        value_name = "HOST:PORT",
        conflicts_with_all = ["nodes", "replay_nodes", "faults", "data_dir", "base_port", "settings", "server_binary", "same_clock"]
    )]
    pub bootstrap_server: Option<String>,
    /// Keeps the history in this file [default: kept after a failure or with --bootstrap-server].
    #[arg(long, value_name = "FILE")]
    pub history: Option<PathBuf>,
    /// The number of local storage nodes.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(3..=15))]
    pub nodes: u16,
    /// The number of local replay nodes. They serve the agents and half of the other clients, and
    /// get half of the faults.
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u16).range(..=15))]
    pub replay_nodes: u16,
    /// The kinds of fault to inject, separated by commas [default: all].
    #[arg(long, value_delimiter = ',')]
    pub faults: Vec<FaultKind>,
    /// The parent of the cluster's temporary directory, which is kept after a failure.
    #[arg(long, value_name = "DIR")]
    pub data_dir: Option<PathBuf>,
    /// The first of the cluster's ports [default: any free ports].
    #[arg(long, value_name = "PORT", value_parser = clap::value_parser!(u16).range(1..=65_000))]
    pub base_port: Option<u16>,
    /// The `forklog` binary of the local nodes [default: this one].
    #[arg(long, value_name = "FILE")]
    pub server_binary: Option<PathBuf>,
    /// Gives the local nodes no clock offsets, as a --server-binary up to 0.3.0 requires.
    #[arg(long)]
    pub same_clock: bool,
    /// A setting for every local node.
    #[arg(long = "set", value_name = "KEY=VALUE")]
    pub settings: Vec<String>,
    /// Prints the summary as JSON.
    #[arg(long, global = true)]
    pub json: bool,
}

#[derive(Clone, Debug, clap::Subcommand)]
pub enum VerifyCommand {
    /// Checks recorded histories, each by itself.
    #[command(after_help = "Example:\n  forklog verify check history.jsonl")]
    Check {
        #[arg(required = true, value_name = "FILE")]
        files: Vec<PathBuf>,
    },
}
