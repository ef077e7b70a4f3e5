//! `forklog bench` and `forklog demo`: an open-loop load generator that speaks the Kafka protocol
//! and checks every record. `docs/reference/benchmark.md` describes the method.
//!
//! The `coordinator` preloads the `history` and starts `worker` processes, which run `production`
//! or `agents` through one of the `drivers`. They pass each record to a `checker`, and their
//! `measurements` merge into a `report`.

mod agents;
mod checker;
mod coordinator;
mod credentials;
mod demo;
mod drivers;
mod exchange;
mod fork_benchmarks;
mod histogram;
mod history;
mod http;
mod measurements;
mod node_counters;
mod node_load;
mod operations;
mod plan;
mod preload;
mod production;
mod record;
mod report;
mod resources;
mod series;
mod setup;
mod shipment;
mod target;
mod timeline;
mod worker;
mod workload;

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use clap::{Args, Subcommand, value_parser};
use serde::Deserialize;
use serde::de::DeserializeOwned;

pub use demo::{DemoArguments, run_demo};

use crate::coordinator::{RunOptions, get_local_requirements, run_workload};
use crate::fork_benchmarks::{ForkArguments, run_fork_benchmarks};
use crate::node_load::{NodeLoadArguments, run_node_load};
use crate::plan::{MachineShares, Share};
use crate::report::{Report, RunResult};
use crate::target::{TargetArguments, run_with_target};
use crate::workload::{Profile, WorkloadOverrides};

#[derive(Args, Clone, Debug)]
#[command(args_conflicts_with_subcommands = true)]
#[command(after_help = "\
Examples:
  forklog bench --profile small
  forklog bench --profile freight --nodes 6 --json")]
pub struct BenchArguments {
    #[command(subcommand)]
    command: Option<BenchCommand>,
    /// The workload's defaults
    #[arg(long, value_enum, default_value = "small")]
    profile: Profile,
    /// Print the report as JSON, with the histograms that `bench merge` needs
    #[arg(long)]
    json: bool,
    /// Keep the topic bench-<TIME in epoch milliseconds>, whose history ends an hour before TIME,
    /// and reuse it if an earlier run with the same history flags has written it
    #[arg(long, value_name = "TIME", value_parser = forklog_api::parse_timestamp)]
    history_at: Option<i64>,
    #[command(flatten)]
    target: TargetArguments,
    #[command(flatten)]
    distribution: DistributionArguments,
    #[command(flatten)]
    overrides: WorkloadOverrides,
}

#[derive(Args, Clone, Debug)]
#[command(next_help_heading = "Load generators")]
struct DistributionArguments {
    /// Machines that generate load; each runs this command with its own --worker-index
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u32).range(1..=10_000),
        requires_all = ["start_at", "bootstrap_server"])]
    worker_count: u32,
    /// This machine's index, from 0
    #[arg(long, default_value_t = 0)]
    worker_index: u32,
    /// The last N machines run only agents, and the others only production; with 0 each runs both
    #[arg(long, value_name = "N", default_value_t = 0)]
    agent_workers: u32,
    /// The earliest start of the warm-up, in epoch milliseconds or RFC 3339; it names the run, so it
    /// is the same on every machine
    #[arg(long, value_name = "TIME", value_parser = forklog_api::parse_timestamp)]
    start_at: Option<i64>,
    /// Processes on this machine for production, and as many for agents [default: by load]
    #[arg(long, value_parser = value_parser!(u32).range(1..=1000))]
    processes: Option<u32>,
}

#[derive(Subcommand, Clone, Debug)]
enum BenchCommand {
    /// Measure fork creation, deep forks and idle forks, without production load
    #[command(after_help = "Example:\n  forklog bench forks --only depth,rate")]
    Forks(Box<ForkArguments>),
    /// Give one node the production load, connections and peers that it has in a large cluster
    #[command(after_help = "\
Examples:
  forklog bench node-load
  forklog bench node-load --nodes 60 --records-per-s 50000")]
    NodeLoad(Box<NodeLoadArguments>),
    /// Combine the JSON reports of the machines of one run
    #[command(after_help = "Example:\n  forklog bench merge worker-0.json worker-1.json")]
    Merge {
        #[arg(required = true)]
        files: Vec<PathBuf>,
        /// Print the report as JSON
        #[arg(long)]
        json: bool,
    },
    #[command(hide = true)]
    Worker,
}

/// Runs `forklog bench`. It starts the current executable as `bench worker` and, without a given
/// cluster, as `server`. Any failed check is an error.
pub fn run_bench(arguments: BenchArguments) -> anyhow::Result<()> {
    match &arguments.command {
        None => run_profile(&arguments),
        Some(BenchCommand::Forks(arguments)) => run_fork_benchmarks(arguments),
        Some(BenchCommand::NodeLoad(arguments)) => run_node_load(arguments),
        Some(BenchCommand::Merge { files, json }) => merge_reports(files, *json),
        Some(BenchCommand::Worker) => worker::run_worker(),
    }
}

fn run_profile(arguments: &BenchArguments) -> anyhow::Result<()> {
    let workload = arguments.overrides.apply(arguments.profile.get_workload());
    workload.validate()?;
    let DistributionArguments {
        worker_count: count,
        worker_index: index,
        agent_workers,
        start_at,
        processes,
    } = arguments.distribution;
    ensure!(index < count, "--worker-index must be below --worker-count {count}, but is {index}");
    ensure!(
        agent_workers < count,
        "--agent-workers must be below --worker-count {count}, but is {agent_workers}"
    );
    let shares = MachineShares::new(Share { index, count }, agent_workers);
    let options = RunOptions {
        workload,
        shares,
        start_at,
        history_at: arguments.history_at,
        process_count: processes,
    };
    let requirements = get_local_requirements(&options.workload);
    run_with_target(&arguments.target, &requirements, async |target| {
        ensure!(
            options.workload.behavior != workload::Behavior::Stall || !target.is_secure(),
            "--behavior stall uses bare sockets, so it cannot run with TLS or authentication"
        );
        ensure!(
            options.workload.client == workload::ClientLibrary::Builtin || !target.is_secure(),
            "only --client builtin can run with TLS or authentication"
        );
        let indexes =
            shares.agents.iter().flat_map(|share| share.select_items(options.workload.agents));
        let agents = credentials::AgentUsers::OneEach(indexes.collect());
        let run = credentials::run_with_users(target, agents, run_workload(target, &options));
        let report = Report::new(run.await?);
        report.print(arguments.json)?;
        report.check_correctness()
    })
}

fn merge_reports(files: &[PathBuf], is_json: bool) -> anyhow::Result<()> {
    #[derive(Deserialize)]
    struct StoredReport {
        raw: RunResult,
    }
    let results = files.iter().map(|path| Ok(read_json_file::<StoredReport>(path)?.raw));
    let merged = RunResult::merge(results.collect::<anyhow::Result<_>>()?)?;
    merged.plan.workload.validate()?;
    let report = Report::new(merged);
    report.print(is_json)?;
    report.check_correctness()
}

fn read_json_file<T: DeserializeOwned>(path: &Path) -> anyhow::Result<T> {
    let parse_file = || anyhow::Ok(serde_json::from_slice(&std::fs::read(path)?)?);
    parse_file().with_context(|| format!("cannot read {}", path.display()))
}
