//! One machine's part of a run: it prepares the topic, starts the workers and collects results.

use std::time::Duration;

use anyhow::{anyhow, ensure};
use forklog_client::Client;
use futures::future::try_join_all;

use crate::credentials::{RunCredentials, SETUP_CLIENT_ID};
use crate::exchange::{Channel, create_exchange_topic, exchange_messages, get_exchange_topic};
use crate::measurements::{Counter, Measurements};
use crate::node_counters::sample_node_counters;
use crate::operations::create_client;
use crate::plan::{MachineShares, Plan, Share};
use crate::preload::preload_history;
use crate::report::RunResult;
use crate::resources::{ProcessSource, sample_resources};
use crate::series::sample_servers;
use crate::setup;
use crate::target::{LocalRequirements, Target};
use crate::timeline::{RunClock, Timeline, get_unix_time_ms};
use crate::worker::{Assignment, Role, WorkerProcess};
use crate::workload::{Behavior, ReplayCache, Workload};

/// The history is this many times the memory of all nodes, so that a replay is cold.
const HISTORY_TO_MEMORY_RATIO: f64 = 3.0;
const MIN_NODE_MEMORY_MB: u64 = 32;
/// Well below the usual hard limit on file descriptors, since the count is an estimate.
const CONNECTIONS_PER_PROCESS: u64 = 6000;
const INGEST_MB_S_PER_PROCESS: f64 = 200.0;
const REPLAY_MB_S_PER_PROCESS: f64 = 2500.0;
const START_DELAY_MS: i64 = 100;
/// It covers the delivery of the last machine's readiness, and the offsets between the clocks.
const DISTRIBUTED_START_DELAY_MS: i64 = 1000;

pub struct RunOptions {
    pub workload: Workload,
    pub shares: MachineShares,
    /// The earliest start, in epoch milliseconds. The run also waits for the workers of all machines.
    pub start_at: Option<i64>,
    /// Names a topic that outlasts the run.
    pub history_at: Option<i64>,
    /// For each role. `None` derives it from the load.
    pub process_count: Option<u32>,
}

pub fn get_local_requirements(workload: &Workload) -> LocalRequirements {
    let timeline = Timeline::new(workload);
    let history_mb = workload.history_mb as f64;
    // Compressed history counts as nothing, so the ratio holds whatever the codecs achieve.
    let stored_mb = history_mb * (1.0 - workload.compressed_share);
    let memory_mb = stored_mb / HISTORY_TO_MEMORY_RATIO;
    let node_memory_mb = (memory_mb / f64::from(workload.nodes)) as u64;
    let warning = (workload.agents > 0 && node_memory_mb < MIN_NODE_MEMORY_MB).then(|| {
        format!(
            "--history-mb {history_mb} is less than {HISTORY_TO_MEMORY_RATIO} times the \
             smallest memory of {} nodes, so replays may hit the caches",
            workload.nodes
        )
    });
    let divide_among_replay_nodes = |mb: f64| (mb / f64::from(workload.replay_nodes.max(1))) as u64;
    LocalRequirements {
        replay_node_count: workload.replay_nodes,
        replay_memory_limit_mb: Some(divide_among_replay_nodes(memory_mb).max(MIN_NODE_MEMORY_MB)),
        replay_disk_limit_mb: (workload.replay_cache == ReplayCache::Quarter)
            .then(|| divide_among_replay_nodes(stored_mb / 4.0).max(1)),
        warning,
        node_count: workload.nodes,
        has_full_size_nodes: false,
        memory_limit_mb: (workload.agents > 0).then_some(node_memory_mb.max(MIN_NODE_MEMORY_MB)),
        data_mb: history_mb + workload.ingest_mb_s * timeline.get_end().as_secs_f64(),
    }
}

pub async fn run_workload(target: &Target, options: &RunOptions) -> anyhow::Result<RunResult> {
    let (workload, machine) = (&options.workload, options.shares.machine);
    ensure!(
        target.is_local()
            || matches!(workload.replay_cache, ReplayCache::Warm | ReplayCache::Unchanged),
        "--replay-cache cold and quarter need a temporary cluster; on another, erase the replay \
         nodes and pass unchanged, or set their disk_limit_mb and pass warm"
    );
    ensure!(
        options.history_at.is_none()
            || !(workload.has_retention() || workload.behavior == Behavior::Promotion),
        "--history-at cannot be used with --retention-ms or --behavior promotion, which change \
         what later runs would read"
    );
    let run_id = options.start_at.unwrap_or_else(get_unix_time_ms);
    let history_id = options.history_at.unwrap_or(run_id);
    let mut plan = Plan {
        workload: workload.clone(),
        bootstrap_servers: target.bootstrap_servers.clone(),
        agent_bootstrap_servers: target.get_agent_bootstrap_servers().into(),
        http_addresses: target.list_agent_http_addresses(),
        run_name: format!("bench-{run_id}"),
        topic: format!("bench-{history_id}"),
        // An hour back, so that the history is not in the future while a distant start is prepared.
        history_end_timestamp: history_id - 3_600_000,
        supports_forks: false,
        needs_cleanup: !target.is_local(),
    };
    let client = create_client(&plan.bootstrap_servers, SETUP_CLIENT_ID);
    let node_count = setup::create_topic(&client, &plan).await?;
    let result = async {
        create_exchange_topic(&client, &plan).await?;
        let workers = async {
            plan.supports_forks = setup::detect_fork_support(&client, &plan, machine).await?;
            prepare_history(&client, target, options, &plan).await?;
            start_workers(options, &plan, node_count).await
        }
        .await;
        let start_unix_ms = agree_on_start(options, &plan, workers.as_ref().err()).await;
        let (workers, start_unix_ms) = (workers?, start_unix_ms?);
        let measurements =
            run_workers(&client, target, &plan, machine, workers, start_unix_ms).await?;
        let (plan, worker_indexes) = (plan.clone(), vec![machine.index]);
        Ok(RunResult {
            plan,
            start_unix_ms,
            node_count,
            worker_indexes,
            worker_count: machine.count,
            measurements,
        })
    }
    .await;
    // With several machines, none knows when the others have finished.
    if plan.needs_cleanup && machine == Share::ALL {
        setup::delete_topic_or_warn(&client, &get_exchange_topic(&plan)).await;
        if options.history_at.is_none() {
            setup::delete_topic_or_warn(&client, &plan.topic).await;
        }
    }
    result
}

/// Writes this machine's part of the history, and brings the replay nodes' caches to their state.
async fn prepare_history(
    client: &Client,
    target: &Target,
    options: &RunOptions,
    plan: &Plan,
) -> anyhow::Result<()> {
    let machine = options.shares.machine;
    if plan.workload.history_mb > 0 && !setup::has_history(client, plan, machine).await? {
        eprintln!("Writing {} MB of history", plan.workload.history_mb);
        preload_history(plan, machine).await?;
    }
    setup::wait_for_history(client, plan).await?;
    let has_replay_nodes = target.replay_bootstrap_servers.is_some();
    let Some(share) = options.shares.agents.filter(|_| has_replay_nodes) else { return Ok(()) };
    match plan.workload.replay_cache {
        ReplayCache::Warm | ReplayCache::Quarter => {
            eprintln!("Reading the history through the replay nodes");
            setup::read_history(plan, share).await
        }
        ReplayCache::Cold => target.erase_replay_nodes(),
        ReplayCache::Unchanged => Ok(()),
    }
}

/// Waits for the preparation of every machine, and returns the start in epoch milliseconds.
/// `failure` is this machine's, and ends the run on all.
async fn agree_on_start(
    options: &RunOptions,
    plan: &Plan,
    failure: Option<&anyhow::Error>,
) -> anyhow::Result<i64> {
    let Share { index, count } = options.shares.machine;
    let delay_ms = if count == 1 { START_DELAY_MS } else { DISTRIBUTED_START_DELAY_MS };
    let readiness = match failure {
        Some(error) => Err(format!("the preparation of worker {index} failed: {error:#}")),
        None => Ok(get_unix_time_ms() + delay_ms),
    };
    let messages = exchange_messages(plan, Channel::Readiness, vec![readiness], count as usize);
    let mut start_unix_ms = options.start_at.unwrap_or(0);
    for message in messages.await? {
        start_unix_ms = start_unix_ms.max(message.map_err(|message| anyhow!(message))?);
    }
    Ok(start_unix_ms)
}

async fn start_workers(
    options: &RunOptions,
    plan: &Plan,
    node_count: usize,
) -> anyhow::Result<Vec<WorkerProcess>> {
    eprintln!("Connecting the consumer groups and the agents");
    let start_role = |role, share: Option<Share>| {
        let split_share = move |share: Share| {
            share.split(count_processes(options, role, share, node_count as u64))
        };
        let shares = share.into_iter().flat_map(split_share);
        shares.map(move |share| {
            WorkerProcess::start(Assignment {
                plan: plan.clone(),
                role,
                share,
                credentials: RunCredentials::get_installed().cloned(),
            })
        })
    };
    // Agents come first, so that the groups do not idle through the creation of the forks.
    let mut workers = try_join_all(start_role(Role::Agents, options.shares.agents)).await?;
    workers.extend(try_join_all(start_role(Role::Production, options.shares.production)).await?);
    Ok(workers)
}

async fn run_workers(
    client: &Client,
    target: &Target,
    plan: &Plan,
    machine: Share,
    mut workers: Vec<WorkerProcess>,
    start_unix_ms: i64,
) -> anyhow::Result<Measurements> {
    let (timeline, clock) = (Timeline::new(&plan.workload), RunClock::new(start_unix_ms));
    // The merged report adds the machines' samples, so only the first samples the servers.
    let target = if machine.index == 0 { target } else { &Target::default() };
    let storage_nodes =
        target.server_processes.iter().map(|source| (Counter::ServerCpuMs, source.clone()));
    let replay_nodes =
        target.replay_processes.iter().map(|source| (Counter::ReplayNodeCpuMs, source.clone()));
    let generators = workers.iter().map(|worker| match worker.role {
        Role::Production => (Counter::ProductionGeneratorCpuMs, ProcessSource::Pid(worker.pid)),
        Role::Agents => (Counter::AgentGeneratorCpuMs, ProcessSource::Pid(worker.pid)),
    });
    let sources: Vec<_> = storage_nodes.chain(replay_nodes).chain(generators).collect();
    let sample_interval = Duration::from_secs(plan.workload.sample_interval_s.into());
    let (parts, mut measurements, node_counters, server_samples, ()) = tokio::try_join!(
        try_join_all(workers.iter_mut().map(|worker| worker.run(start_unix_ms))),
        async { Ok(sample_resources(&sources, &timeline, clock).await) },
        async { Ok(sample_node_counters(target, &timeline, clock).await) },
        async {
            Ok(sample_servers(
                &target.metrics_endpoints,
                sample_interval,
                timeline.get_end(),
                clock,
            )
            .await)
        },
        async {
            if plan.workload.has_retention() {
                // Only at the start have all machines forked the history.
                clock.sleep_until(Duration::ZERO).await;
                setup::set_retention(client, &plan.topic, plan.workload.retention_ms).await?;
            }
            for phase in &timeline.phases {
                clock.sleep_until(phase.span.start).await;
                let length = phase.span.end - phase.span.start;
                eprintln!("{} ({length:?})", phase.kind.get_description());
            }
            Ok(())
        },
    )?;
    measurements.server_samples = server_samples;
    parts.iter().chain([&node_counters]).for_each(|part| measurements.merge(part));
    Ok(measurements)
}

fn count_processes(options: &RunOptions, role: Role, share: Share, node_count: u64) -> u32 {
    let workload = &options.workload;
    // A client connects to its bootstrap node or coordinator, and to the leaders that it uses.
    let (item_count, connections_per_item, processes_for_rate) = match role {
        Role::Production => (
            workload.get_block_count(),
            u64::from(workload.fan_out)
                * (2 + node_count.min(workload.partitions_per_group.into())),
            workload.ingest_mb_s / INGEST_MB_S_PER_PROCESS,
        ),
        Role::Agents => (
            workload.agents,
            3 + node_count / 8,
            workload.get_replay_demand_mb_s() / REPLAY_MB_S_PER_PROCESS,
        ),
    };
    let local_item_count = share.select_items(item_count).count() as u32;
    let connection_count = u64::from(local_item_count) * connections_per_item;
    let for_connections = connection_count.div_ceil(CONNECTIONS_PER_PROCESS) as u32;
    let for_rate = (processes_for_rate / f64::from(share.count)).ceil() as u32;
    options.process_count.unwrap_or(for_connections.max(for_rate)).min(local_item_count)
}
