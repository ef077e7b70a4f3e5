//! `forklog bench node-load`: the production load of one node of a large cluster, on one host.
//!
//! The `layout` selects the partitions that have a replica on a measured node. The built-in
//! `generator` or an external `driver` loads them, and `cpu` samples the nodes' threads.

mod connection;
mod consumer;
mod cpu;
mod driver;
mod generator;
mod layout;
mod producer;
mod report;

use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use clap::{Args, value_parser};
use forklog_client::{
    Assignment, Client, Consumer, ConsumerConfig, OffsetQuery, PartitionMetadata, StartOffset,
    TopicPartition,
};

use self::driver::Driver;
use self::generator::Generator;
use self::layout::Layout;
use self::report::Report;
use crate::credentials::SETUP_CLIENT_ID;
use crate::operations::create_client;
use crate::record::RecordFormat;
use crate::setup;
use crate::target::{LocalRequirements, Target, TargetArguments, run_with_target};
use crate::timeline::{RunClock, get_unix_time_ms};
use crate::workload::{BYTES_PER_MB, Profile, Workload};

const RECORD_FORMAT: RecordFormat = RecordFormat::Shipment;
/// The default of a cluster of at least six nodes.
const SHARDS_PER_NODE: u32 = 8;
const LEADER_TIMEOUT: Duration = Duration::from_secs(60);
/// For the acknowledgements and deliveries after the last scheduled send.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(60);
/// The end of the measured phase whose batches are read again and counted.
const BATCH_SAMPLE_DURATION: Duration = Duration::from_secs(2);

#[derive(Args, Clone, Debug)]
pub struct NodeLoadArguments {
    /// Nodes of the local cluster; with 60, the measured node has the Raft peers of full scale
    #[arg(long, default_value_t = 3, value_parser = value_parser!(u16).range(1..))]
    nodes: u16,
    /// Nodes that get the whole load: those with the highest IDs
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u16).range(1..))]
    measured_nodes: u16,
    /// Records a second in the partitions that one measured node leads
    #[arg(long, default_value_t = 25_000, value_parser = value_parser!(u32).range(10..=1_000_000))]
    records_per_s: u32,
    /// Partitions of the topic, divided by the nodes
    #[arg(long, default_value_t = 33, value_parser = value_parser!(u32).range(1..=1000))]
    partitions_per_node: u32,
    /// Producers; each has a connection to each leader
    #[arg(long, default_value_t = 160)]
    producers: u32,
    /// Fetch sessions of each partition that a measured node leads
    #[arg(long, default_value_t = 4)]
    fan_out: u32,
    /// Skew of the keys; 0 is uniform
    #[arg(long, default_value_t = 0.9)]
    zipf_exponent: f64,
    /// Share of the producers that compress
    #[arg(long, default_value_t = 0.0)]
    compressed_share: f64,
    /// Retention of the topic; 0 keeps the cluster's default
    #[arg(long, default_value_t = 0)]
    retention_ms: u64,
    /// Seconds of load before the measured phase
    #[arg(long, default_value_t = 5.0)]
    warmup_s: f64,
    /// Seconds of the measured phase
    #[arg(long, default_value_t = 20.0)]
    phase_s: f64,
    /// Threads of the built-in generator
    #[arg(long, default_value_t = 4, value_parser = value_parser!(u32).range(1..=256))]
    generator_threads: u32,
    /// Seed of the arrival times and the keys
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
    /// A program that replaces the built-in generator, such as benchmarks/StockClientDriver.java
    #[arg(last = true)]
    driver: Vec<String>,
    #[command(flatten)]
    target: TargetArguments,
}

/// What a generator or a driver needs to know.
struct LoadPlan {
    bootstrap_servers: String,
    topic: String,
    workload: Workload,
    layout: Layout,
    /// The scheduled times of the measured records. Sends end with it.
    phase: Range<Duration>,
}

pub fn run_node_load(arguments: &NodeLoadArguments) -> anyhow::Result<()> {
    let workload = Workload {
        producers: arguments.producers,
        fan_out: arguments.fan_out,
        zipf_exponent: arguments.zipf_exponent,
        compressed_share: arguments.compressed_share,
        retention_ms: arguments.retention_ms,
        warmup_s: arguments.warmup_s,
        phase_s: arguments.phase_s,
        seed: arguments.seed,
        agents: 0,
        ..Profile::Full.get_workload()
    };
    workload.validate()?;
    let mut stored_s = workload.warmup_s + workload.phase_s;
    if workload.has_retention() {
        stored_s = stored_s.min(2.0 * workload.retention_ms as f64 / 1000.0);
    }
    // A node follows twice as many records as it leads.
    let load_factor = arguments.nodes.min(arguments.measured_nodes.saturating_mul(3));
    let record_count = f64::from(load_factor) * f64::from(arguments.records_per_s) * stored_s;
    let requirements = LocalRequirements {
        node_count: arguments.nodes,
        has_full_size_nodes: true,
        data_mb: record_count * RECORD_FORMAT.get_mean_size() as f64 / BYTES_PER_MB,
        ..Default::default()
    };
    let mut target_arguments = arguments.target.clone();
    let shard_count = SHARDS_PER_NODE * u32::from(arguments.nodes);
    // Balancing would move the load away from the measured nodes.
    let defaults = [format!("initial_shard_count={shard_count}"), "balancing_enabled=false".into()];
    target_arguments.settings.splice(..0, defaults);
    run_with_target(&target_arguments, &requirements, async |target| {
        ensure!(!target.is_secure(), "bench node-load cannot run with TLS or authentication");
        let client = create_client(&target.bootstrap_servers, SETUP_CLIENT_ID);
        setup::check_reachable(&client).await?;
        let topic = format!("bench-{}", get_unix_time_ms());
        let result = async {
            let plan = create_plan(&client, target, &topic, workload, arguments).await?;
            measure_load(&client, target, plan, arguments).await
        };
        let result = result.await;
        if !target.is_local() {
            setup::delete_topic_or_warn(&client, &topic).await;
        }
        result?.print(arguments.json)
    })
}

/// Creates `topic`, and selects its loaded partitions.
async fn create_plan(
    client: &Client,
    target: &Target,
    topic: &str,
    workload: Workload,
    arguments: &NodeLoadArguments,
) -> anyhow::Result<LoadPlan> {
    let addresses = client.list_nodes().await?;
    let partition_count = arguments.partitions_per_node * addresses.len() as u32;
    setup::create_topic_if_missing(client, topic, partition_count).await?;
    if workload.has_retention() {
        setup::set_retention(client, topic, workload.retention_ms).await?;
    }
    let partitions = wait_for_preferred_leaders(client, topic).await?;
    let (measured_count, rate) = (arguments.measured_nodes.into(), arguments.records_per_s.into());
    let layout = Layout::new(&addresses, &partitions, measured_count, rate, &workload)?;
    let start = Duration::from_secs_f64(workload.warmup_s);
    Ok(LoadPlan {
        bootstrap_servers: target.bootstrap_servers.clone(),
        topic: topic.into(),
        phase: start..start + Duration::from_secs_f64(workload.phase_s),
        workload,
        layout,
    })
}

/// Waits until each partition is led by its first replica, and has all replicas in sync.
async fn wait_for_preferred_leaders(
    client: &Client,
    topic: &str,
) -> anyhow::Result<Vec<PartitionMetadata>> {
    let deadline = Instant::now() + LEADER_TIMEOUT;
    loop {
        let metadata = client.get_topic_metadata(topic).await?;
        let Some(index) = metadata.partitions.iter().position(|partition| {
            partition.leader.is_none_or(|leader| partition.replicas.first() != Some(&leader))
                || partition.in_sync_replicas.len() < partition.replicas.len()
        }) else {
            return Ok(metadata.partitions.clone());
        };
        ensure!(
            Instant::now() < deadline,
            "partition {index} lacks its preferred leader or a replica after {LEADER_TIMEOUT:?}: {:?}",
            metadata.partitions[index]
        );
        tokio::time::sleep(Duration::from_millis(200)).await;
        // After an error, `get_topic_metadata` retries.
        let _ = client.refresh_topic_metadata(topic).await;
    }
}

async fn measure_load(
    client: &Client,
    target: &Target,
    plan: LoadPlan,
    arguments: &NodeLoadArguments,
) -> anyhow::Result<Report> {
    let plan = std::sync::Arc::new(plan);
    let start_clock = || {
        eprintln!("Sending for {:?}", plan.phase.end);
        RunClock::new(get_unix_time_ms())
    };
    let sample_cpu = |pid, clock| cpu::sample_cpu(target, &plan, pid, clock);
    let (clock, (results, usage)) = if let [program, driver_arguments @ ..] = &arguments.driver[..]
    {
        let mut driver = Driver::start(program, driver_arguments, &plan).await?;
        let (pid, clock) = (driver.get_pid()?, start_clock());
        let outputs = tokio::try_join!(driver.run(), sample_cpu(pid, clock))?;
        driver.check_exit_status().await?;
        (clock, outputs)
    } else {
        let generator = Generator::connect(client, &plan, arguments.generator_threads).await?;
        let clock = start_clock();
        (clock, tokio::try_join!(generator.run(clock), sample_cpu(std::process::id(), clock))?)
    };
    let sample_start = plan.phase.end.saturating_sub(BATCH_SAMPLE_DURATION).max(plan.phase.start);
    let records_per_batch = read_records_per_batch(client, &plan, clock.to_unix_ms(sample_start));
    let records_per_batch = records_per_batch.await.context("cannot count the stored batches")?;
    Report::new(&plan, &results, &usage, records_per_batch)
}

/// Returns the mean length of the measured partitions' stored batches from `start_unix_ms` on.
async fn read_records_per_batch(
    client: &Client,
    plan: &LoadPlan,
    start_unix_ms: i64,
) -> anyhow::Result<f64> {
    let partitions = plan.layout.partitions.iter().filter(|partition| partition.is_measured);
    let queries = Vec::from_iter(partitions.map(|partition| {
        (TopicPartition::new(&plan.topic, partition.id as i32), OffsetQuery::Latest)
    }));
    let ends = client.list_offsets(&queries).await?;
    let assignments = queries.into_iter().zip(ends).map(|((partition, _), end)| {
        Assignment::new(partition, StartOffset::Timestamp(start_unix_ms))
            .with_end_offset(end.offset)
    });
    let mut consumer = Consumer::new(client, ConsumerConfig::default(), assignments.collect());
    let (mut record_count, mut batch_count) = (0, 0);
    while let Some(records) = consumer.receive().await {
        for batch in records?.batches {
            record_count += batch.get_end_offset() - batch.base_offset;
            batch_count += 1;
        }
    }
    Ok(record_count as f64 / f64::from(batch_count.max(1)))
}
