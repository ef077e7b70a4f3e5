//! Runs one seed, or a range of seeds on many threads.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroUsize;
use std::ops::Range;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use forklog_simulator::{Fault, RunOptions, RunSummary, run_seed};
use forklog_verify::Generator;
use parking_lot::Mutex;

const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);

/// Runs a simulated forklog cluster under faults, and checks its promises.
#[derive(Parser)]
struct Arguments {
    /// A seed, such as 42, or a range without its end, such as 0..10000.
    #[arg(value_parser = parse_seeds)]
    seeds: Range<u64>,
    /// [default: the number of cores]
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// Prints the log with virtual time and host. Example: info,forklog_replication=debug
    #[arg(long, value_name = "FILTER", num_args = 0..=1, default_missing_value = "debug")]
    trace: Option<String>,
    /// Enables exactly these faults, or none, instead of those that the seed selects.
    #[arg(long, num_args = 0..=1, value_delimiter = ',', value_parser = parse_fault)]
    faults: Option<Vec<Fault>>,
    /// Enables exactly these generators, or none, instead of those that the seed selects.
    #[arg(long, num_args = 0..=1, value_delimiter = ',')]
    generators: Option<Vec<Generator>>,
    /// Keeps history in an object store, which has faults of its own.
    #[arg(long = "object-store")]
    has_object_store: bool,
    /// Starts this many replay nodes, instead of the number that the seed selects.
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(..=16))]
    replay_nodes: Option<u32>,
    /// Writes every request and reply of one seed to this file, as JSON lines.
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    /// Runs each seed twice, and fails if the two runs differ.
    #[arg(long)]
    check_replay: bool,
}

fn parse_seeds(text: &str) -> Result<Range<u64>> {
    let seeds = match text.split_once("..") {
        Some((start, end)) => start.parse()?..end.parse()?,
        None => text.parse().map(|seed: u64| seed..seed.saturating_add(1))?,
    };
    ensure!(!seeds.is_empty(), "the range {seeds:?} is empty");
    Ok(seeds)
}

fn parse_fault(name: &str) -> Result<Fault> {
    Fault::list_all().find(|fault| fault.to_string().eq_ignore_ascii_case(name)).with_context(
        || {
            let names: Vec<_> = Fault::list_all().map(|fault| fault.to_string()).collect();
            format!("expected one of {}", names.join(", "))
        },
    )
}

#[derive(Default)]
struct Totals {
    passed_count: u64,
    failed_seeds: BTreeSet<u64>,
    virtual_time: Duration,
    fault_counts: BTreeMap<String, u64>,
    operation_counts: BTreeMap<&'static str, u64>,
    delayed_counts: BTreeMap<&'static str, u64>,
}

impl Totals {
    fn add_summary(&mut self, summary: &RunSummary) {
        self.passed_count += 1;
        self.virtual_time += summary.virtual_time;
        for fault in &summary.injected_faults {
            *self.fault_counts.entry(fault.to_string()).or_default() += 1;
        }
        for (kind, count) in &summary.progress.delayed_requests {
            *self.delayed_counts.entry(kind).or_default() += count;
        }
        for (kind, counts) in &summary.progress.operations {
            *self.operation_counts.entry(kind).or_default() += counts.ok;
        }
    }
}

fn check_seed(seed: u64, options: &RunOptions, check_replay: bool) -> Result<RunSummary> {
    let summary = run_seed(seed, options)?;
    if check_replay {
        let replay = run_seed(seed, options).context("only the replay failed")?;
        ensure!(summary == replay, "the replay differs: {summary:?} != {replay:?}");
    }
    Ok(summary)
}

fn run_seeds(
    seeds: Range<u64>,
    thread_count: usize,
    check: impl Fn(u64) -> Result<RunSummary> + Sync,
) -> Totals {
    let (remaining_seeds, running_seeds) = (Mutex::new(seeds), Mutex::new(BTreeSet::new()));
    let take_seed = || remaining_seeds.lock().next();
    let (sender, results) = mpsc::channel();
    let mut totals = Totals::default();
    thread::scope(|scope| {
        for sender in std::iter::repeat_n(sender, thread_count) {
            let (check, running_seeds) = (&check, &running_seeds);
            scope.spawn(move || {
                while let Some(seed) = take_seed() {
                    running_seeds.lock().insert(seed);
                    sender.send((seed, check(seed))).expect("the receiver outlives the threads");
                    running_seeds.lock().remove(&seed);
                }
            });
        }
        let mut progress_time = Instant::now() + PROGRESS_INTERVAL;
        loop {
            match results.recv_timeout(progress_time.saturating_duration_since(Instant::now())) {
                Ok((_, Ok(summary))) => totals.add_summary(&summary),
                Ok((seed, Err(error))) => {
                    println!("seed {seed} failed: {error:#}");
                    totals.failed_seeds.insert(seed);
                }
                Err(RecvTimeoutError::Timeout) => {
                    let (passed, failed) = (totals.passed_count, totals.failed_seeds.len());
                    eprintln!(
                        "{passed} passed, {failed} failed, running {:?}",
                        running_seeds.lock()
                    );
                    progress_time += PROGRESS_INTERVAL;
                }
                Err(RecvTimeoutError::Disconnected) => break,
            }
        }
    });
    totals
}

fn main() -> Result<ExitCode> {
    let Arguments {
        replay_nodes,
        seeds,
        threads,
        trace,
        faults,
        generators,
        has_object_store,
        history,
        check_replay,
    } = Arguments::parse();
    let is_single_seed = seeds.end - seeds.start == 1;
    ensure!(is_single_seed || trace.is_none(), "--trace requires a single seed");
    ensure!(is_single_seed || history.is_none(), "--history requires a single seed");
    let options = RunOptions {
        faults,
        generators,
        has_object_store,
        replay_node_count: replay_nodes,
        trace_filter: trace,
        history_path: history,
    };
    let thread_count = threads.map_or_else(thread::available_parallelism, Ok)?.get();

    let start_time = Instant::now();
    let totals = run_seeds(seeds, thread_count, |seed| check_seed(seed, &options, check_replay));
    println!("faults: {:?}", totals.fault_counts);
    println!("successful operations: {:?}", totals.operation_counts);
    println!("delayed requests: {:?}", totals.delayed_counts);
    println!(
        "{} passed with {:.0?} of virtual time in {:.1?}; {} failed: {:?}",
        totals.passed_count,
        totals.virtual_time,
        start_time.elapsed(),
        totals.failed_seeds.len(),
        totals.failed_seeds,
    );
    Ok(if totals.failed_seeds.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
