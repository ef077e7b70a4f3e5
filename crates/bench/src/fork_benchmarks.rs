//! `forklog bench forks`: the costs of forks on an otherwise idle cluster.

mod interfaces;
mod search;

use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use clap::{Args, ValueEnum, value_parser};
use forklog_client::{Client, ForkOptions, OffsetQuery, Producer, ProducerConfig, TopicPartition};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};

use crate::checker::{ExpectedLog, ReplayChecker};
use crate::credentials::{AgentUsers, SETUP_CLIENT_ID, run_with_users};
use crate::histogram::LatencyHistogram;
use crate::operations::{
    LogEnd, check_records, create_client, create_fork, fetch_first_batch, get_end_offset,
    read_and_check, send_record,
};
use crate::plan::{Plan, Share};
use crate::preload::preload_history;
use crate::record::{RecordIdentity, Source};
use crate::report::{format_columns, format_figure};
use crate::resources::read_total_usage;
use crate::series::read_server_sample;
use crate::setup;
use crate::target::{LocalRequirements, Target, TargetArguments, run_with_target};
use crate::timeline::get_unix_time_ms;
use crate::workload::{BYTES_PER_MB, Profile, Workload};

/// Alternatives are measured in turns, this many times each.
const ROUND_COUNT: u32 = 5;
const CLIENT_COUNT: usize = 8;
const WIDE_HISTORY_MB: u64 = 200;
const DEPTH_HISTORY_MB: u64 = 100;
const IDLE_PERIOD: Duration = Duration::from_secs(5);
const IDLE_RETENTION_MS: u64 = 1000;
const WAIT_TIMEOUT: Duration = Duration::from_secs(180);
/// Nodes pace fork work for this long after the last append to a topic.
const PACING_TIME: Duration = Duration::from_secs(5);
const MAX_FLUSH_WAIT_S: u32 = 30;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
enum ForkBenchmark {
    History,
    Width,
    Depth,
    Idle,
    Rate,
    Search,
    Interfaces,
}

#[derive(Args, Clone, Debug)]
pub struct ForkArguments {
    /// The benchmarks to run
    #[arg(
        long,
        value_enum,
        value_delimiter = ',',
        default_value = "history,width,depth,idle,rate"
    )]
    only: Vec<ForkBenchmark>,
    /// Nodes of the local cluster
    #[arg(long, default_value_t = 3)]
    nodes: u16,
    /// Replay nodes of the local cluster, in addition to --nodes
    #[arg(long, default_value_t = 0)]
    replay_nodes: u16,
    /// Forks created for each latency figure
    #[arg(long, default_value_t = 500, value_parser = value_parser!(u32).range(5..))]
    samples: u32,
    /// history: the size that is compared with 1 MB; search: that of 12 partitions
    #[arg(long, default_value_t = 5000, value_parser = value_parser!(u64).range(2..=1_000_000))]
    history_mb: u64,
    /// width, idle, rate: partitions of the topic
    #[arg(long, default_value_t = 2000, value_parser = value_parser!(u32).range(1..=100_000))]
    partitions: u32,
    /// depth: lengths of the chains of forks
    #[arg(long, value_delimiter = ',', default_value = "1,64,1000",
        value_parser = value_parser!(u32).range(1..))]
    depths: Vec<u32>,
    /// idle: forks of all partitions
    #[arg(long, default_value_t = 30_000)]
    idle_forks: usize,
    /// rate: forks of one partition
    #[arg(long, default_value_t = 50_000)]
    rate_forks: usize,
    /// idle, rate: outstanding requests, on 8 connections
    #[arg(long, default_value_t = 512, value_parser = value_parser!(u16).range(8..))]
    concurrency: u16,
    /// Print the figures as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    target: TargetArguments,
}

pub fn run_fork_benchmarks(arguments: &ForkArguments) -> anyhow::Result<()> {
    let has_history =
        [ForkBenchmark::History, ForkBenchmark::Search].iter().any(|b| arguments.only.contains(b));
    let history_mb = if has_history { arguments.history_mb } else { 0 };
    let data_mb = (history_mb + DEPTH_HISTORY_MB + 3 * WIDE_HISTORY_MB) as f64;
    let requirements = LocalRequirements {
        node_count: arguments.nodes,
        replay_node_count: arguments.replay_nodes,
        data_mb,
        ..Default::default()
    };
    let run_benchmarks = async |target: &Target| {
        let create_agent =
            |index| create_client(target.get_agent_bootstrap_servers(), &format!("agent-{index}"));
        let mut runner = Runner {
            arguments,
            target,
            administrator: create_client(&target.bootstrap_servers, SETUP_CLIENT_ID),
            agents: (0..CLIENT_COUNT).map(create_agent).collect(),
            prefix: format!("bench-{}", get_unix_time_ms()),
            name_count: 0,
            topics: Vec::new(),
            figures: Vec::new(),
        };
        let result = runner.run_all().await;
        for topic in runner.topics.iter().filter(|_| !target.is_local()) {
            setup::delete_topic_or_warn(&runner.administrator, topic).await;
        }
        runner.print_figures();
        result
    };
    run_with_target(&arguments.target, &requirements, async |target| {
        run_with_users(target, AgentUsers::Shared, run_benchmarks(target)).await
    })
}

struct Runner<'a> {
    arguments: &'a ForkArguments,
    target: &'a Target,
    administrator: Client,
    agents: Vec<Client>,
    prefix: String,
    name_count: u64,
    topics: Vec<String>,
    figures: Vec<(String, f64)>,
}

impl Runner<'_> {
    async fn run_all(&mut self) -> anyhow::Result<()> {
        for benchmark in &self.arguments.only {
            eprintln!("Running the benchmark {benchmark:?}");
            match benchmark {
                ForkBenchmark::History => self.compare_history_sizes().await?,
                ForkBenchmark::Width => self.compare_widths().await?,
                ForkBenchmark::Depth => self.compare_depths().await?,
                ForkBenchmark::Idle => self.measure_idle_forks().await?,
                ForkBenchmark::Search => self.compare_search_with_replay().await?,
                ForkBenchmark::Interfaces => self.time_interfaces().await?,
                ForkBenchmark::Rate => self.measure_creation_rate().await?,
            }
        }
        Ok(())
    }

    fn print_figures(&self) {
        let figures = self.figures.iter().cloned();
        if self.arguments.json {
            println!("{}", serde_json::Value::from_iter(figures));
        } else {
            let rows = figures.map(|(name, value)| vec![name, format_figure(Some(value))]);
            println!("{}", format_columns(&rows.collect::<Vec<_>>()));
        }
    }

    fn allocate_names(&mut self, count: usize) -> Vec<String> {
        let first = self.name_count;
        self.name_count += count as u64;
        (first..self.name_count).map(|index| format!("{}-{index}", self.prefix)).collect()
    }

    /// Creates a topic whose partitions hold equal parts of `history_mb`.
    async fn create_topic(&mut self, partitions: u32, history_mb: u64) -> anyhow::Result<Plan> {
        let topic = self.allocate_names(1).remove(0);
        let plan = Plan {
            workload: Workload {
                partitions,
                history_mb,
                replay_mb: 0.001,
                ..Profile::Freight.get_workload()
            },
            bootstrap_servers: self.target.bootstrap_servers.clone(),
            agent_bootstrap_servers: self.target.get_agent_bootstrap_servers().into(),
            http_addresses: Vec::new(),
            // `detect_fork_support` retires a name that it derives from this one.
            run_name: topic.clone(),
            topic,
            history_end_timestamp: get_unix_time_ms(),
            supports_forks: true,
            needs_cleanup: !self.target.is_local(),
        };
        setup::create_topic(&self.administrator, &plan).await?;
        self.topics.push(plan.topic.clone());
        let supports_forks =
            setup::detect_fork_support(&self.administrator, &plan, Share::ALL).await?;
        ensure!(supports_forks, "the cluster does not support forks");
        preload_history(&plan, Share::ALL).await?;
        tokio::time::sleep(PACING_TIME).await;
        Ok(plan)
    }

    /// Returns the bytes that the servers have written, if that is known.
    fn read_written_bytes(&self) -> anyhow::Result<Option<u64>> {
        let sources = &self.target.server_processes;
        Ok(read_total_usage(sources)?.written_bytes.filter(|_| !sources.is_empty()))
    }

    /// Waits until the servers have flushed the history, so that those writes are not counted.
    async fn wait_for_flushes(&self) -> anyhow::Result<()> {
        for _ in 0..MAX_FLUSH_WAIT_S {
            let before = self.read_written_bytes()?.unwrap_or(0);
            tokio::time::sleep(Duration::from_secs(1)).await;
            if self.read_written_bytes()?.unwrap_or(0) - before < 1 << 20 {
                break;
            }
        }
        Ok(())
    }

    async fn compare_history_sizes(&mut self) -> anyhow::Result<()> {
        let mut variants = Vec::new();
        for history_mb in [1, self.arguments.history_mb] {
            let plan = self.create_topic(1, history_mb).await?;
            let end_offset = plan.get_history_layout().deep_record_count;
            let options = ForkOptions::new(&plan.topic);
            variants.push(Variant {
                label: format!("history_{history_mb}_mb"),
                plan,
                options,
                end_offset,
            });
        }
        self.compare_creation(&variants).await
    }

    async fn compare_widths(&mut self) -> anyhow::Result<()> {
        let partition_count = self.arguments.partitions;
        let plan = self.create_topic(partition_count, WIDE_HISTORY_MB).await?;
        let layout = plan.get_history_layout();
        let (end_offset, middle_offset) = (layout.deep_record_count, layout.deep_record_count / 2);
        let middle_timestamp = Some(layout.get_timestamp(0, middle_offset));
        let mut variants = Vec::new();
        for (width, partitions) in [(1, Some(vec![0])), (partition_count, None)] {
            let points =
                [("end", None, end_offset), ("timestamp", middle_timestamp, middle_offset)];
            for (point, timestamp, end_offset) in points {
                let partitions = partitions.clone();
                let options =
                    ForkOptions { partitions, timestamp, ..ForkOptions::new(&plan.topic) };
                let label = format!("width_{width}_at_{point}");
                variants.push(Variant { label, plan: plan.clone(), options, end_offset });
            }
        }
        self.compare_creation(&variants).await
    }

    /// Creates forks one at a time.
    async fn compare_creation(&mut self, variants: &[Variant]) -> anyhow::Result<()> {
        self.wait_for_flushes().await?;
        let client = self.agents[0].clone();
        // As in an agent's task, the client has used the parent and is connected to its leader.
        for variant in variants.iter() {
            get_end_offset(&client, &variant.options.parent, 0).await?;
        }
        let round_length = self.arguments.samples / ROUND_COUNT;
        let mut results = vec![(LatencyHistogram::default(), Some(0)); variants.len()];
        let mut all_names = Vec::new();
        for _ in 0..ROUND_COUNT {
            for (variant, (latencies, written_bytes)) in variants.iter().zip(&mut results) {
                let names = self.allocate_names(round_length as usize);
                let before = self.read_written_bytes()?;
                for name in &names {
                    let start_time = Instant::now();
                    create_fork(&client, name, &variant.options).await?;
                    latencies.record(start_time.elapsed());
                }
                let after = self.read_written_bytes()?;
                *written_bytes = (|| Some((*written_bytes)? + after? - before?))();
                variant.check_last_record(&client, &names[0]).await?;
                all_names.extend(names);
            }
        }
        for (Variant { label, .. }, (latencies, written_bytes)) in variants.iter().zip(results) {
            let summary = latencies.summarize().expect("every round has a sample");
            self.figures.push((format!("{label}_create_p50_ms"), summary.p50_ms));
            self.figures.push((format!("{label}_create_p99_ms"), summary.p99_ms));
            let bytes_per_fork = written_bytes.map(|bytes| (bytes / summary.count) as f64);
            self.figures
                .extend(bytes_per_fork.map(|bytes| (format!("{label}_bytes_per_fork"), bytes)));
        }
        self.drop_forks(&client, &all_names).await
    }

    /// Each fork in the chain owns one record, so that no ancestor can be skipped.
    async fn compare_depths(&mut self) -> anyhow::Result<()> {
        let depths = &self.arguments.depths;
        let plan = self.create_topic(1, DEPTH_HISTORY_MB).await?;
        let (format, record_count) =
            (plan.get_record_format(), plan.get_history_layout().deep_record_count);
        let names = self.allocate_names(depths.iter().copied().max().unwrap_or(0) as usize);
        let client = self.agents[0].clone();
        let producer = Producer::new(&client, ProducerConfig::default());
        let mut log = ExpectedLog::new(0, record_count, record_count);
        let (mut parent, mut forks) = (&plan.topic, Vec::new());
        for (depth, name) in (1..).zip(&names) {
            create_fork(&client, name, &ForkOptions::new(parent)).await?;
            let identity = RecordIdentity::new(Source::Fork(depth.into()), 0, 0);
            send_record(&producer, name, format, &identity, None, &mut Vec::new()).await?.await?;
            log.append_tail(identity.source, 1);
            forks.extend(depths.contains(&depth).then(|| (depth, name, log.clone(), Vec::new())));
            parent = name;
        }
        for _ in 0..ROUND_COUNT {
            for (_, name, log, rates) in &mut forks {
                let mut checkers = [ReplayChecker::new(format, log.clone(), 0)];
                let (start_time, mut byte_count) = (Instant::now(), 0);
                read_and_check(&client, name, &mut checkers, LogEnd::Exact, |progress| {
                    byte_count += progress.payload_bytes;
                })
                .await?;
                rates.push(byte_count as f64 / BYTES_PER_MB / start_time.elapsed().as_secs_f64());
            }
        }
        for (depth, _, _, rates) in forks {
            self.figures.push((format!("depth_{depth}_median_read_mb_s"), compute_median(rates)));
        }
        self.drop_forks(&client, &names).await
    }

    async fn measure_idle_forks(&mut self) -> anyhow::Result<()> {
        let plan = self.create_topic(self.arguments.partitions, WIDE_HISTORY_MB).await?;
        let fork_count = self.arguments.idle_forks;
        self.measure_idle_servers("idle_0_forks").await?;
        let (label, start_time) = (format!("idle_{fork_count}_forks"), Instant::now());
        let names = self.create_forks(fork_count, &ForkOptions::new(&plan.topic)).await?;
        self.figures.push((format!("{label}_create_s"), start_time.elapsed().as_secs_f64()));
        setup::set_retention(&self.administrator, &plan.topic, IDLE_RETENTION_MS).await?;
        wait_for_retention(&self.administrator, &plan).await?;
        self.measure_idle_servers(&label).await?;

        let (options, end_offset) =
            (ForkOptions::new(&plan.topic), plan.get_history_layout().deep_record_count);
        let variant = Variant { label: label.clone(), plan, options, end_offset };
        for (client, names) in self.agents.iter().zip(&names) {
            variant.check_last_record(client, &names[0]).await?;
        }
        let held_bytes = self.read_fork_held_bytes().await;
        let start_time = Instant::now();
        self.drop_fork_groups(&names).await?;
        self.figures.push((format!("{label}_drop_s"), start_time.elapsed().as_secs_f64()));
        if let Some(held_bytes) = held_bytes {
            self.figures.push((format!("{label}_held_mb"), held_bytes as f64 / BYTES_PER_MB));
            let start_time = Instant::now();
            let is_released = async || Ok(self.read_fork_held_bytes().await == Some(0));
            wait_until("forklog_fork_held_bytes is 0", is_released).await?;
            self.figures.push((format!("{label}_release_s"), start_time.elapsed().as_secs_f64()));
        }
        self.measure_idle_servers("idle_after_drop").await
    }

    /// Returns `None` without the metrics of every node.
    async fn read_fork_held_bytes(&self) -> Option<u64> {
        let endpoints = &self.target.metrics_endpoints;
        let sample = read_server_sample(endpoints).await;
        (!endpoints.is_empty() && sample.node_count == endpoints.len())
            .then_some(sample.fork_held_bytes)
    }

    async fn measure_idle_servers(&mut self, label: &str) -> anyhow::Result<()> {
        let sources = &self.target.server_processes;
        ensure!(!sources.is_empty(), "the benchmark idle needs --server-pids or --metrics-urls");
        self.wait_for_flushes().await?;
        let before = read_total_usage(sources)?;
        tokio::time::sleep(IDLE_PERIOD).await;
        let after = read_total_usage(sources)?;
        let mut max_node_bytes = 0;
        for source in sources {
            max_node_bytes = source.read_usage()?.resident_bytes.max(max_node_bytes);
        }
        let figures = [
            ("cpu_cores", (after.cpu_seconds - before.cpu_seconds) / IDLE_PERIOD.as_secs_f64()),
            ("total_memory_mb", after.resident_bytes as f64 / BYTES_PER_MB),
            ("max_node_memory_mb", max_node_bytes as f64 / BYTES_PER_MB),
        ];
        self.figures.extend(figures.map(|(name, value)| (format!("{label}_{name}"), value)));
        Ok(())
    }

    async fn measure_creation_rate(&mut self) -> anyhow::Result<()> {
        let plan = self.create_topic(self.arguments.partitions, WIDE_HISTORY_MB).await?;
        let options = ForkOptions { partitions: Some(vec![0]), ..ForkOptions::new(&plan.topic) };
        self.wait_for_flushes().await?;
        let start_time = Instant::now();
        let names = self.create_forks(self.arguments.rate_forks, &options).await?;
        let rate = self.arguments.rate_forks as f64 / start_time.elapsed().as_secs_f64();
        self.figures.push(("rate_forks_per_s".into(), rate));
        self.drop_fork_groups(&names).await
    }

    /// Creates forks with pipelined requests, and returns each agent's names.
    async fn create_forks(
        &mut self,
        count: usize,
        options: &ForkOptions,
    ) -> anyhow::Result<Vec<Vec<String>>> {
        let names = self.allocate_names(count);
        let concurrency = usize::from(self.arguments.concurrency) / CLIENT_COUNT;
        let groups = names.chunks(count.div_ceil(CLIENT_COUNT).max(1)).zip(&self.agents);
        let tasks = groups.map(|(names, client)| {
            let (names, client, options) = (names.to_vec(), client.clone(), options.clone());
            tokio::spawn(async move {
                let creations: Vec<_> =
                    names.iter().map(|name| create_fork(&client, name, &options)).collect();
                stream::iter(creations).buffer_unordered(concurrency).try_collect::<()>().await?;
                Ok(names)
            })
        });
        try_join_all(tasks).await?.into_iter().collect()
    }

    async fn drop_fork_groups(&self, groups: &[Vec<String>]) -> anyhow::Result<()> {
        let groups = self.agents.iter().zip(groups);
        try_join_all(groups.map(|(client, names)| self.drop_forks(client, names))).await.map(drop)
    }

    async fn drop_forks(&self, client: &Client, names: &[String]) -> anyhow::Result<()> {
        let deletions = stream::iter(names).map(|name| client.delete_topic(name));
        let concurrency = usize::from(self.arguments.concurrency) / CLIENT_COUNT;
        deletions.buffer_unordered(concurrency).try_collect().await.context("cannot drop a fork")
    }
}

/// Waits until retention has passed the history of partition 0.
async fn wait_for_retention(client: &Client, plan: &Plan) -> anyhow::Result<()> {
    let (partition, layout) = (TopicPartition::new(&plan.topic, 0), plan.get_history_layout());
    let has_passed = async || {
        let listed = client.list_offset(&partition, OffsetQuery::Earliest).await?;
        Ok(listed.offset == layout.deep_record_count)
    };
    wait_until("retention has passed the history", has_passed).await
}

async fn wait_until(
    condition: &str,
    is_met: impl AsyncFn() -> anyhow::Result<bool>,
) -> anyhow::Result<()> {
    let start_time = Instant::now();
    while !is_met().await? {
        ensure!(
            start_time.elapsed() < WAIT_TIMEOUT,
            "timed out after {WAIT_TIMEOUT:?} waiting until {condition}"
        );
        tokio::time::sleep(Duration::from_millis(250)).await;
    }
    Ok(())
}

/// One kind of fork whose creation is timed.
struct Variant {
    label: String,
    plan: Plan,
    options: ForkOptions,
    /// The expected fork point of partition 0.
    end_offset: i64,
}

impl Variant {
    async fn check_last_record(&self, client: &Client, name: &str) -> anyhow::Result<()> {
        let last_offset = self.end_offset - 1;
        let records = fetch_first_batch(client, &TopicPartition::new(name, 0), last_offset).await?;
        let log = ExpectedLog::new(0, self.end_offset, self.end_offset);
        let mut checker = ReplayChecker::new(self.plan.get_record_format(), log, last_offset);
        check_records(records, &mut checker, LogEnd::Exact)?;
        Ok(checker.check_completeness()?)
    }
}

fn compute_median(mut samples: Vec<f64>) -> f64 {
    samples.sort_by(f64::total_cmp);
    samples[samples.len() / 2]
}
