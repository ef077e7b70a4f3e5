//! `forklog demo`: the `small` profile, with a short explanation of the result.

use std::path::PathBuf;

use clap::Args;
use forklog_api::NodeRole;

use crate::coordinator::{RunOptions, get_local_requirements, run_workload};
use crate::measurements::Latency;
use crate::plan::{MachineShares, Share};
use crate::report::{Report, format_figure};
use crate::target::{TargetArguments, run_with_target};
use crate::workload::{Profile, Workload};

#[derive(Args, Clone, Debug)]
#[command(after_help = "Example:\n  forklog demo")]
pub struct DemoArguments {
    /// Where the cluster's temporary directory is created [default: $TMPDIR]
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    /// First of the cluster's ports [default: any free ports]
    #[arg(long)]
    base_port: Option<u16>,
    /// Replay nodes, in addition to the three storage nodes
    #[arg(long, value_name = "COUNT", default_value_t = 1)]
    replay_nodes: u16,
    /// Print the benchmark's report as JSON
    #[arg(long)]
    json: bool,
}

/// Runs `forklog demo`. Any failed check is an error.
pub fn run_demo(arguments: DemoArguments) -> anyhow::Result<()> {
    let DemoArguments { data_dir, base_port, replay_nodes, json } = arguments;
    let workload = Workload { replay_nodes, phase_s: 8.0, ..Profile::Small.get_workload() };
    let role = if replay_nodes == 0 { NodeRole::Storage } else { NodeRole::Replay };
    eprintln!(
        "Producers send freight events to consumer groups, on three replicas. Then {} agents fork \
         the live log,\nreplay its history from the {role} nodes, write what-if records and drop \
         their forks.\nThis takes about 30 seconds.\n",
        workload.agents
    );
    let requirements = get_local_requirements(&workload);
    let options = RunOptions {
        workload,
        shares: MachineShares::new(Share::ALL, 0),
        start_at: None,
        history_at: None,
        process_count: None,
    };
    let target_arguments = TargetArguments { data_dir, base_port, ..Default::default() };
    run_with_target(&target_arguments, &requirements, async |target| {
        let report = Report::new(run_workload(target, &options).await?);
        if json {
            report.print(true)?;
        } else {
            print_summary(&report);
        }
        report.check_correctness()
    })
}

fn print_summary(report: &Report) {
    let agents = report.agents.as_ref().expect("the demo has agents");
    let measurements = &report.raw.measurements;
    let creation = agents.latencies.get(&Latency::NarrowForkCreation);
    println!();
    for (label, phase) in [("without", &report.control), ("with", agents)] {
        let label = format!("Production p99 {label} agents:");
        println!("{label:30} {} ms", format_figure(phase.get_delivery_p99_ms()));
    }
    println!(
        "Agents finished {} of {} tasks and replayed {:.1} MB/s. The median fork took {} ms to create.",
        agents.tasks_done,
        agents.tasks_started,
        agents.replay_mb_s,
        format_figure(creation.map(|summary| summary.p50_ms))
    );
    for log in [&measurements.production_errors, &measurements.agent_errors] {
        log.messages.iter().for_each(|message| println!("warning: {message}"));
    }
    if measurements.violations.count == 0 {
        println!(
            "Checked {} records: none was lost, duplicated, reordered, corrupt or leaked from a fork.",
            report.records_checked
        );
        println!("\nNext: `forklog dev` runs a cluster for your own Kafka clients.");
    }
}
