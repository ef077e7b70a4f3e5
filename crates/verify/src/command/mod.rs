//! `forklog verify`: runs the workload against real processes and checks its history.

mod arguments;
mod disk_faults;
mod faults;
mod proxy;
mod summary;

use std::fs::File;
use std::io::BufWriter;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
pub use arguments::VerifyArguments;
use clap::ValueEnum;
use forklog_api::execute_admin;
use forklog_client::{Client, ClientConfig};
use forklog_env::system::create_client_environment;
use forklog_launcher::{ClusterOptions, LocalCluster, PortSelection};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use tokio::runtime::Runtime;
use tokio::sync::oneshot;

use self::arguments::VerifyCommand;
use self::faults::{FaultInjector, FaultKind, SCRUB_INTERVAL};
use self::proxy::PeerProxy;
use self::summary::{Summary, report_summaries};
use crate::{Generator, Workload, WorkloadOptions, generate_clock_offsets_ms};

const HISTORY_WRITE_INTERVAL: Duration = Duration::from_millis(500);
/// Bounds the wait for clients when the cluster is already known not to recover.
const FINISH_TIMEOUT_AFTER_ERROR: Duration = Duration::from_secs(10);
/// Small buffers and files, so that sealing, cold reads and WAL recycling happen within seconds.
const NODE_SETTINGS: [&str; 5] = [
    "memory_limit_mb=64",
    "segment_size_kb=64",
    "wal_file_size_kb=1024",
    "blob_min_batch_bytes=1024",
    "blob_min_rate_mb_s=0",
];

/// Fails if a guarantee was violated, a node exited by itself, or the cluster did not recover.
pub fn run_verify(arguments: VerifyArguments) -> anyhow::Result<()> {
    let seed = arguments.seed.unwrap_or_else(|| rand::random::<u32>().into());
    let summaries = match (&arguments.command, &arguments.bootstrap_server) {
        (Some(VerifyCommand::Check { files }), _) => {
            files.iter().map(|path| Summary::check_file(path)).collect::<anyhow::Result<_>>()?
        }
        (None, Some(servers)) => vec![verify_existing_cluster(&arguments, servers, seed)?],
        (None, None) => vec![verify_local_cluster(&arguments, seed)?],
    };
    report_summaries(&summaries, arguments.json)
}

fn create_workload_options(arguments: &VerifyArguments, seed: u64) -> WorkloadOptions {
    WorkloadOptions {
        // Not from the seed: recorders on one cluster can have the same seed.
        topic_prefix: format!("verify-{:08x}", rand::random::<u32>()),
        replay_node_count: arguments.replay_nodes.into(),
        step_interval: arguments.step_interval,
        generators: arguments
            .generators
            .clone()
            .unwrap_or_else(|| Generator::value_variants().into()),
        ..WorkloadOptions::new_heavy(seed)
    }
}

/// Runs the workload until `stop` gives the timeout for finishing it. Returns the liveness error.
async fn record_history(
    mut workload: Workload,
    file: File,
    stop: impl Future<Output = Duration>,
) -> anyhow::Result<Option<String>> {
    let mut writer = BufWriter::new(file);
    let mut stop = std::pin::pin!(stop);
    let finish_timeout = loop {
        match tokio::time::timeout(HISTORY_WRITE_INTERVAL, &mut stop).await {
            Ok(finish_timeout) => break finish_timeout,
            Err(_) => workload.take_history().write_json_lines(&mut writer)?,
        }
    };
    let (history, error) = match workload.finish_within(finish_timeout).await {
        Ok(history) => (history, workload.clean_up().await.err().map(|error| error.to_string())),
        Err(error) => (error.history, Some(error.message)),
    };
    history.write_json_lines(&mut writer)?;
    Ok(error)
}

fn create_history_file(path: &Path) -> anyhow::Result<File> {
    File::create(path).with_context(|| format!("cannot create {}", path.display()))
}

fn verify_existing_cluster(
    arguments: &VerifyArguments,
    servers: &str,
    seed: u64,
) -> anyhow::Result<Summary> {
    let runtime = Runtime::new()?;
    let _guard = runtime.enter();
    let client = Client::new(create_client_environment(), ClientConfig::new(servers, "verify"));
    let status = runtime.block_on(async { execute_admin!(client, ClusterStatus) })?;
    let replay_node_count = status.replay_nodes.len();

    let options = WorkloadOptions { replay_node_count, ..create_workload_options(arguments, seed) };
    let path = arguments
        .history
        .clone()
        .unwrap_or_else(|| format!("{}.jsonl", options.topic_prefix).into());
    eprintln!("Recording {} for {:?}; SIGINT ends it early", path.display(), arguments.duration);
    let finish_timeout = options.finish_timeout;
    let stop = async {
        _ = tokio::time::timeout(arguments.duration, tokio::signal::ctrl_c()).await;
        finish_timeout
    };
    let error = runtime.block_on(record_history(
        Workload::start(create_client_environment(), servers, options),
        create_history_file(&path)?,
        stop,
    ))?;
    let mut summary = Summary { seed: Some(seed), ..Summary::check_file(&path)? };
    summary.errors.extend(error);
    Ok(summary)
}

fn start_cluster(
    arguments: &VerifyArguments,
    directory: &Path,
    runtime: &Runtime,
    seed: u64,
) -> anyhow::Result<(LocalCluster, Arc<PeerProxy>)> {
    let select_ports = |skipped_count| {
        let fixed = arguments.base_port.map(|port| PortSelection::Fixed(port + skipped_count));
        fixed.unwrap_or_default()
    };
    let node_count = arguments.nodes + arguments.replay_nodes;
    let proxy = runtime.block_on(PeerProxy::start(&select_ports(0), node_count))?;
    let mut options = ClusterOptions::new(directory, arguments.nodes);
    options.replay_node_count = arguments.replay_nodes;
    options.ports = select_ports(node_count);
    options.binary.clone_from(&arguments.server_binary);
    options.settings = NODE_SETTINGS.map(String::from).into();
    options.settings.push(format!("scrub_interval_ms={}", SCRUB_INTERVAL.as_millis()));
    options.settings.extend(arguments.settings.iter().cloned());
    let redirector = proxy.clone();
    let clock_offsets_ms = (!arguments.same_clock)
        .then(|| generate_clock_offsets_ms(&mut SmallRng::seed_from_u64(seed), node_count.into()));
    options.customize_node = Some(Arc::new(move |config| {
        redirector.redirect_peers(config);
        if let Some(offsets_ms) = &clock_offsets_ms {
            config.clock_offset_ms = Some(offsets_ms[config.node_id as usize - 1] as i32);
        }
    }));
    Ok((LocalCluster::start(&options)?, proxy))
}

/// Each round has every kind of fault once, so that a short run covers them all.
fn inject_faults(injector: &mut FaultInjector, arguments: &VerifyArguments) -> anyhow::Result<()> {
    let kinds =
        if arguments.faults.is_empty() { FaultKind::value_variants() } else { &arguments.faults };
    loop {
        let mut round = kinds.to_vec();
        round.shuffle(&mut injector.random);
        for kind in round {
            if injector.start.elapsed() >= arguments.duration {
                return Ok(());
            }
            injector.inject_fault(kind)?;
        }
    }
}

fn verify_local_cluster(arguments: &VerifyArguments, seed: u64) -> anyhow::Result<Summary> {
    let parent = arguments.data_dir.clone().unwrap_or_else(std::env::temp_dir);
    std::fs::create_dir_all(&parent)
        .with_context(|| format!("cannot create {}", parent.display()))?;
    let directory = tempfile::TempDir::with_prefix_in("forklog-verify-", parent)?.keep();
    let path = arguments.history.clone().unwrap_or_else(|| directory.join("history.jsonl"));
    let file = create_history_file(&path)?;
    eprintln!(
        "Starting {} nodes in {}, with seed {seed}",
        arguments.nodes + arguments.replay_nodes,
        directory.display()
    );

    let runtime = Runtime::new()?;
    let _guard = runtime.enter();
    let (mut cluster, proxy) = start_cluster(arguments, &directory, &runtime, seed)?;
    let servers = cluster.get_bootstrap_servers().to_owned();
    let options = create_workload_options(arguments, seed);
    let finish_timeout = options.finish_timeout;
    let workload = Workload::start(create_client_environment(), &servers, options);
    let mut injector = FaultInjector {
        cluster: &mut cluster,
        proxy,
        link_cut_recorder: workload.create_link_cut_recorder(),
        client: Client::new(create_client_environment(), ClientConfig::new(&servers, "verify")),
        runtime: runtime.handle(),
        random: SmallRng::seed_from_u64(seed),
        start: Instant::now(),
        faults: Vec::new(),
    };
    let (stop_sender, stop_receiver) = oneshot::channel();
    let stop = async { stop_receiver.await.unwrap_or_default() };
    let recording = runtime.spawn(record_history(workload, file, stop));

    let fault_result = inject_faults(&mut injector, arguments);
    _ = stop_sender.send(if fault_result.is_ok() {
        finish_timeout
    } else {
        FINISH_TIMEOUT_AFTER_ERROR
    });
    let liveness_error = runtime.block_on(recording)??;
    let node_errors = [fault_result, injector.check_exits()].into_iter().filter_map(Result::err);
    let faults = injector.faults;
    cluster.stop();

    let mut summary = Summary { seed: Some(seed), faults, ..Summary::check_file(&path)? };
    summary.errors.extend(node_errors.map(|error| format!("{error:#}")).chain(liveness_error));
    if summary.is_success() {
        std::fs::remove_dir_all(directory)?;
        summary.history = arguments.history.clone();
    } else {
        eprintln!("The nodes' data and logs are kept in {}", directory.display());
    }
    Ok(summary)
}
