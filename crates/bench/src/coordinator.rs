//! One machine's part of a run: it prepares the topic, starts the workers and collects results.

use std::time::Duration;

use anyhow::ensure;
use forklog_client::Client;
use futures::future::try_join_all;

use crate::credentials::{RunCredentials, SETUP_CLIENT_ID};
use crate::measurements::Counter;
use crate::operations::create_client;
use crate::plan::{MachineShares, Plan, Share};
use crate::report::RunResult;
use crate::resources::{ProcessSource, sample_resources};
use crate::series::sample_servers;
use crate::setup;
use crate::target::{LocalRequirements, Target};
use crate::timeline::{RunClock, Timeline, get_unix_time_ms};
use crate::worker::{Assignment, Role, WorkerProcess};
use crate::workload::Workload;

/// The history is this many times the memory of all nodes, so that a replay is cold.
const HISTORY_TO_MEMORY_RATIO: f64 = 3.0;
const MIN_NODE_MEMORY_MB: u64 = 32;
/// Well below the usual hard limit on file descriptors, since the count is an estimate.
const CONNECTIONS_PER_PROCESS: u64 = 6000;
const INGEST_MB_S_PER_PROCESS: f64 = 200.0;
const REPLAY_MB_S_PER_PROCESS: f64 = 2500.0;
const START_DELAY_MS: i64 = 100;

pub struct RunOptions {
    pub workload: Workload,
    pub shares: MachineShares,
    /// Epoch milliseconds. `None` starts as soon as the workers are ready.
    pub start_at: Option<i64>,
    /// For each role. `None` derives it from the load.
    pub process_count: Option<u32>,
}

pub fn get_local_requirements(workload: &Workload) -> LocalRequirements {
    let timeline = Timeline::new(workload);
    let history_mb = workload.history_mb as f64;
    // Compressed history counts as nothing, so the ratio holds whatever the codecs achieve.
    let memory_mb = history_mb * (1.0 - workload.compressed_share) / HISTORY_TO_MEMORY_RATIO;
    let node_memory_mb = (memory_mb / f64::from(workload.nodes)) as u64;
    let warning = (workload.agents > 0 && node_memory_mb < MIN_NODE_MEMORY_MB).then(|| {
        format!(
            "--history-mb {history_mb} is less than {HISTORY_TO_MEMORY_RATIO} times the \
             smallest memory of {} nodes, so replays may hit the caches",
            workload.nodes
        )
    });
    LocalRequirements {
        warning,
        node_count: workload.nodes,
        memory_limit_mb: (workload.agents > 0).then_some(node_memory_mb.max(MIN_NODE_MEMORY_MB)),
        data_mb: history_mb + workload.ingest_mb_s * timeline.get_end().as_secs_f64(),
    }
}

pub async fn run_workload(target: &Target, options: &RunOptions) -> anyhow::Result<RunResult> {
    let now_ms = get_unix_time_ms();
    let run_id = options.start_at.unwrap_or(now_ms);
    ensure!(run_id >= now_ms, "--start-at {run_id} is before the current time {now_ms}");
    let mut plan = Plan {
        workload: options.workload.clone(),
        bootstrap_servers: target.bootstrap_servers.clone(),
        http_addresses: target.metrics_endpoints.iter().map(|e| e.address.clone()).collect(),
        topic: format!("bench-{run_id}"),
        // An hour back, so that the history is not in the future while a distant start is prepared.
        history_end_timestamp: run_id - 3_600_000,
        supports_forks: false,
        needs_cleanup: !target.is_local(),
    };
    let client = create_client(&plan.bootstrap_servers, SETUP_CLIENT_ID);
    let node_count = setup::create_topic(&client, &plan).await?;
    let result = async {
        plan.supports_forks =
            setup::detect_fork_support(&client, &plan, options.shares.machine).await?;
        if plan.workload.history_mb > 0 {
            eprintln!("Writing {} MB of history", plan.workload.history_mb);
            setup::preload_history(&plan, options.shares.machine).await?;
        }
        setup::wait_for_history(&client, &plan).await?;
        run_workers(&client, target, options, &plan, node_count).await
    }
    .await;
    // With several machines, none knows when the others have finished.
    if plan.needs_cleanup && options.shares.machine == Share::ALL {
        setup::delete_topic_or_warn(&client, &plan.topic).await;
    }
    result
}

async fn run_workers(
    client: &Client,
    target: &Target,
    options: &RunOptions,
    plan: &Plan,
    node_count: usize,
) -> anyhow::Result<RunResult> {
    eprintln!("Connecting the consumer groups and the agents");
    let start_workers = |role, share: Option<Share>| {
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
    let mut workers = try_join_all(start_workers(Role::Agents, options.shares.agents)).await?;
    workers.extend(try_join_all(start_workers(Role::Production, options.shares.production)).await?);

    let earliest_start_ms = get_unix_time_ms() + START_DELAY_MS;
    let start_unix_ms = options.start_at.unwrap_or(earliest_start_ms);
    ensure!(
        start_unix_ms >= earliest_start_ms,
        "the preparation ended {} ms after --start-at; choose a later time",
        earliest_start_ms - start_unix_ms
    );
    let (timeline, clock) = (Timeline::new(&plan.workload), RunClock::new(start_unix_ms));
    let servers =
        target.server_processes.iter().map(|source| (Counter::ServerCpuMs, source.clone()));
    let generators = workers.iter().map(|worker| match worker.role {
        Role::Production => (Counter::ProductionGeneratorCpuMs, ProcessSource::Pid(worker.pid)),
        Role::Agents => (Counter::AgentGeneratorCpuMs, ProcessSource::Pid(worker.pid)),
    });
    let sources: Vec<_> = servers.chain(generators).collect();
    let sample_interval = Duration::from_secs(plan.workload.sample_interval_s.into());
    let (parts, mut measurements, server_samples, ()) = tokio::try_join!(
        try_join_all(workers.iter_mut().map(|worker| worker.run(start_unix_ms))),
        async { Ok(sample_resources(&sources, &timeline, clock).await) },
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
    parts.iter().for_each(|part| measurements.merge(part));
    let Share { index, count: worker_count } = options.shares.machine;
    let plan = plan.clone();
    Ok(RunResult { plan, node_count, worker_indexes: vec![index], worker_count, measurements })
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
