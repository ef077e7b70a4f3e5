//! One run: a workload under faults, then the checks of safety, liveness and reclamation.

use std::fs::File;
use std::io::BufWriter;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use forklog_simenv::{Simulation, run_simulation};
use forklog_verify::{Generator, History, Progress, Workload, WorkloadOptions, check_history};
use rand::Rng;

use crate::nemesis::Nemesis;
use crate::object_store::enable_object_store;
use crate::settings::choose_value;
use crate::{
    Cluster, ClusterSettings, DataLossFault, Fault, FaultSettings, NodeFault, RECOVERY_TIMEOUT,
    enable_tracing,
};

const UNCONFIRMED_MAP_MESSAGE: &str =
    "too few storage nodes have confirmed this node's cluster map";

#[derive(Clone, Debug, Default)]
pub struct RunOptions {
    /// Replaces the faults that the seed enables.
    pub faults: Option<Vec<Fault>>,
    /// Replaces the generators that the seed enables.
    pub generators: Option<Vec<Generator>>,
    /// Adds an object store, which has faults of its own.
    pub has_object_store: bool,
    /// Replaces the number of replay nodes that the seed selects.
    pub replay_node_count: Option<u32>,
    /// See [`enable_tracing`].
    pub trace_filter: Option<String>,
    /// Receives the history as JSON lines.
    pub history_path: Option<PathBuf>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RunSummary {
    pub trace_hash: u64,
    pub virtual_time: Duration,
    pub injected_faults: Vec<Fault>,
    pub progress: Progress,
}

/// Returns an error for any violation, including a panic.
pub fn run_seed(seed: u64, options: &RunOptions) -> Result<RunSummary> {
    run_simulation(seed, async |simulation| run_cluster(simulation, options).await)
        .map_err(|panic| anyhow::Error::msg(panic.message))?
}

fn generate_workload_options(random: &mut impl Rng) -> WorkloadOptions {
    WorkloadOptions {
        partition_count: random.random_range(1..=4),
        producer_count: random.random_range(1..=4),
        forker_count: random.random_range(1..=4),
        promoter_count: random.random_range(1..=2),
        step_interval: Duration::from_millis(choose_value(random, &[30, 100, 100, 300])),
        request_timeout: Duration::from_secs(choose_value(random, &[2, 2, 10])),
        finish_timeout: RECOVERY_TIMEOUT,
        ..WorkloadOptions::new_light(random.random())
    }
}

/// Leases wait for a node that is cut off only for `rebuild_timeout_ms`, so if a fault can last longer,
/// the requests that it refuses for lack of a confirmed cluster map renew nothing.
fn ignore_uses_of_dead_nodes(history: &mut History, rebuild_timeout_ms: u64) {
    if Duration::from_millis(rebuild_timeout_ms) > RECOVERY_TIMEOUT {
        return;
    }
    for operation in &mut history.operations {
        let failure = operation.outcome.get_failure();
        if failure.is_some_and(|failure| failure.message.contains(UNCONFIRMED_MAP_MESSAGE)) {
            operation.context.is_continuous_use = false;
        }
    }
}

async fn run_cluster(simulation: Simulation, options: &RunOptions) -> Result<RunSummary> {
    let _guard = options.trace_filter.as_deref().map(enable_tracing).transpose()?;
    let mut random = simulation.create_random_generator();
    let mut cluster_settings = ClusterSettings::generate(&mut random);
    let mut workload_options = generate_workload_options(&mut random);
    let mut fault_settings = FaultSettings::generate(&mut random);
    match &options.generators {
        Some(generators) => workload_options.generators.clone_from(generators),
        None => workload_options.generators.retain(|_| random.random()),
    }
    if let Some(faults) = &options.faults {
        fault_settings.enabled_faults.clone_from(faults);
    }
    if options.has_object_store {
        enable_object_store(&mut cluster_settings.node_config, &mut random);
    }
    cluster_settings.node_config.erasure_deadline_ms =
        choose_value(&mut random, &[1000, 4000, 15_000, 600_000]);
    if let Some(replay_node_count) = options.replay_node_count {
        cluster_settings.replay_node_count = replay_node_count;
        cluster_settings.spare_replay_node_count = replay_node_count.min(2);
    }
    workload_options.replay_node_count =
        (cluster_settings.replay_node_count + cluster_settings.spare_replay_node_count) as usize;
    if workload_options.replay_node_count == 0 {
        fault_settings.enabled_faults.retain(|fault| !matches!(fault, Fault::Replay(_)));
    }
    tracing::warn!("{cluster_settings:?}\n{workload_options:?}\n{fault_settings:?}");

    let cluster = Cluster::start(simulation.clone(), &cluster_settings)?;
    let environment = simulation.add_host("clients").start_process();
    let bootstrap_servers = cluster.list_kafka_addresses().join(",");
    let mut workload = Workload::start(environment, &bootstrap_servers, workload_options);

    let mut final_history = None;
    let run_phases = async {
        let nemesis = Nemesis::new(&cluster, &fault_settings);
        let mut injected_faults = cluster.run_with_store_faults(nemesis.inject_faults()).await?;
        let recorder = workload.create_link_cut_recorder();
        injected_faults.extend(nemesis.inject_long_faults(&recorder).await?);
        tracing::warn!("all faults have ended");
        cluster.wait_until_healthy().await?;
        cluster.wait_for_replay_nodes().await?;
        match workload.finish().await {
            Ok(history) => final_history = Some(history),
            Err(error) => {
                final_history = Some(error.history);
                bail!(error.message);
            }
        }
        tracing::warn!("dropping all topics and forks");
        if injected_faults.contains(&Fault::DataLoss(DataLossFault::ClusterCopy)) {
            cluster.claim_objects().await?;
        }
        workload.clean_up().await?;
        cluster.wait_until_segments_are_deleted().await?;
        cluster.wait_until_objects_are_deleted().await?;
        cluster.wait_until_memory_is_freed(&["catalog", "pin_table", "shard_logs"]).await?;
        Ok(injected_faults)
    };
    let result = cluster.supervise(run_phases).await;

    // A safety violation is often the cause of a later failure, so it is reported first.
    let mut history = match final_history {
        Some(history) => history,
        None => workload.finish_within(Duration::ZERO).await.unwrap_or_else(|error| error.history),
    };
    ignore_uses_of_dead_nodes(&mut history, cluster_settings.node_config.rebuild_timeout_ms);
    save_history(&history, options)?;
    let report = check_history(&history);
    if let Some((first, others)) = report.violations.split_first() {
        bail!("{first}{}", String::from_iter(others.iter().map(|other| format!("\n  {other:#}"))));
    }
    let has_full_disks = fault_settings.enabled_faults.contains(&Fault::Node(NodeFault::FullDisk));
    let stop = history.operations.iter().find(|other| other.get_stop_state() == Some(true));
    if let Some(description) = stop.filter(|_| !has_full_disks) {
        bail!("fork {} was stopped, although no disk was full", description.topic);
    }
    let virtual_time = simulation.get_elapsed_time();
    Ok(RunSummary {
        injected_faults: result.with_context(|| format!("at {virtual_time:?}"))?,
        trace_hash: simulation.get_trace_hash(),
        virtual_time,
        progress: workload.get_progress(),
    })
}

fn save_history(history: &History, options: &RunOptions) -> Result<()> {
    let Some(path) = &options.history_path else { return Ok(()) };
    (File::create(path).and_then(|file| history.write_json_lines(BufWriter::new(file))))
        .with_context(|| format!("cannot write {}", path.display()))
}
