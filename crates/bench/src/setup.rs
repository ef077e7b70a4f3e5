//! Creation of the production topic and its history.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use forklog_api::{FORK_PARENT, FORK_PROMOTE_ENABLE, RETENTION_MS};
use forklog_client::{Client, ForkOptions, OffsetQuery, ResponseError, TopicPartition};
use tokio::task::JoinSet;

use crate::checker::{ExpectedLog, ReplayChecker};
use crate::operations::{LogEnd, create_client, read_and_check};
use crate::plan::{Plan, Share};
use crate::workload::Behavior;

const REPLICA_COUNT: usize = 3;
const HISTORY_READER_COUNT: u32 = 4;
/// How long the other machines' history can make no progress.
const HISTORY_STALL_TIMEOUT: Duration = Duration::from_secs(300);

/// Fails at once for a wrong address, for which other operations retry for minutes.
pub async fn check_reachable(client: &Client) -> anyhow::Result<()> {
    let addresses = &client.get_config().bootstrap_servers;
    ensure!(!addresses.is_empty(), "--bootstrap-server is empty");
    let connections = addresses.iter().map(|address| Box::pin(client.get_connection_to(address)));
    futures::future::select_ok(connections).await?;
    Ok(())
}

/// Creates the topic unless another machine has, and returns the cluster's node count.
pub async fn create_topic(client: &Client, plan: &Plan) -> anyhow::Result<usize> {
    check_reachable(client).await?;
    create_topic_if_missing(client, &plan.topic, plan.workload.partitions).await?;
    if plan.workload.behavior == Behavior::Promotion {
        set_topic_config(client, &plan.topic, FORK_PROMOTE_ENABLE, true.to_string()).await?;
    }
    let node_count = client.list_nodes().await?.len();
    let replica_count = client.get_topic_metadata(&plan.topic).await?.partitions[0].replicas.len();
    if replica_count < node_count.min(REPLICA_COUNT) {
        eprintln!("warning: the cluster's default replication factor is only {replica_count}");
    }
    Ok(node_count)
}

pub async fn create_topic_if_missing(
    client: &Client,
    topic: &str,
    partition_count: u32,
) -> anyhow::Result<()> {
    match client.create_topic(topic, partition_count as i32, &[]).await {
        Err(error) if error.get_code() == Some(ResponseError::TopicAlreadyExists) => Ok(()),
        result => result.map(drop).with_context(|| format!("cannot create {topic}")),
    }
}

/// Kafka refuses the unknown config. Some other brokers ignore it and create an empty topic.
pub async fn detect_fork_support(
    client: &Client,
    plan: &Plan,
    share: Share,
) -> anyhow::Result<bool> {
    let name = format!("{}-probe-{}", plan.run_name, share.index);
    match client.create_fork(&name, &ForkOptions::new(&plan.topic)).await {
        Err(error) if error.get_code() == Some(ResponseError::InvalidConfig) => return Ok(false),
        result => result.context("cannot create a fork")?,
    };
    let configs = client.describe_configs(&name).await.context("cannot describe a fork")?;
    client.delete_topic(&name).await.context("cannot drop a fork")?;
    let has_forks = configs.contains_key(FORK_PARENT);
    let options = ForkOptions { reuse_name: Some(false), ..ForkOptions::new(&plan.topic) };
    if has_forks && client.create_fork(&name, &options).await.is_ok() {
        anyhow::bail!("a fork took the name {name} of a dropped one, in spite of name.reuse=false");
    }
    Ok(has_forks)
}

/// Returns the end offset of each partition of `share`.
pub async fn list_end_offsets(
    client: &Client,
    plan: &Plan,
    share: Share,
) -> anyhow::Result<BTreeMap<u32, i64>> {
    let partitions = share.select_items(plan.workload.partitions);
    let create_query =
        |index| (TopicPartition::new(&plan.topic, index as i32), OffsetQuery::Latest);
    let queries: Vec<_> = partitions.clone().map(create_query).collect();
    let ends = client.list_offsets(&queries).await.context("cannot list the end offsets")?;
    Ok(partitions.zip(ends.into_iter().map(|end| end.offset)).collect())
}

/// Returns whether an earlier run has written the history of this share's partitions.
pub async fn has_history(client: &Client, plan: &Plan, share: Share) -> anyhow::Result<bool> {
    let (layout, ends) = (plan.get_history_layout(), list_end_offsets(client, plan, share).await?);
    let is_complete = ends.iter().all(|(index, end)| *end >= layout.get_record_count(*index));
    ensure!(
        is_complete || ends.values().all(|end| *end == 0),
        "{} has an incomplete or a different history; delete it, or change --history-at",
        plan.topic
    );
    Ok(is_complete)
}

/// Reads and checks this share's partitions as an agent, which fills the replay nodes' caches.
pub async fn read_history(plan: &Plan, share: Share) -> anyhow::Result<()> {
    let Some(agent_index) = share.select_items(plan.workload.agents).next() else { return Ok(()) };
    let client = create_client(&plan.agent_bootstrap_servers, &format!("agent-{agent_index}"));
    let (format, layout) = (plan.get_record_format(), plan.get_history_layout());
    let create_checker = move |(partition, end_offset)| {
        let log = ExpectedLog::new(partition, layout.get_record_count(partition), end_offset);
        ReplayChecker::new(format, log, 0)
    };
    let mut tasks = JoinSet::new();
    for part in share.split(HISTORY_READER_COUNT) {
        let ends = list_end_offsets(&client, plan, part).await?;
        let mut checkers: Vec<_> = ends.into_iter().map(create_checker).collect();
        let (client, topic) = (client.clone(), plan.topic.clone());
        tasks.spawn(async move {
            read_and_check(&client, &topic, &mut checkers, LogEnd::Open, drop).await
        });
    }
    while let Some(result) = tasks.join_next().await {
        result?.context("cannot read the history")?;
    }
    Ok(())
}

/// Waits until every partition has a leader and its whole history, whichever machine writes it.
pub async fn wait_for_history(client: &Client, plan: &Plan) -> anyhow::Result<()> {
    let layout = plan.get_history_layout();
    let (mut previous_count, mut progress_time) = (0, Instant::now());
    loop {
        let ends = list_end_offsets(client, plan, Share::ALL).await?.into_iter();
        let missing = ends.map(|(partition, end)| layout.get_record_count(partition) - end);
        let missing_count: i64 = missing.filter(|count| *count > 0).sum();
        if missing_count == 0 {
            return Ok(());
        }
        if missing_count != previous_count {
            (previous_count, progress_time) = (missing_count, Instant::now());
        }
        ensure!(
            progress_time.elapsed() < HISTORY_STALL_TIMEOUT,
            "{missing_count} records of the history are missing after {HISTORY_STALL_TIMEOUT:?}"
        );
        tokio::time::sleep(Duration::from_millis(500)).await;
    }
}

pub async fn set_retention(client: &Client, topic: &str, retention_ms: u64) -> anyhow::Result<()> {
    set_topic_config(client, topic, RETENTION_MS, retention_ms.to_string()).await
}

async fn set_topic_config(
    client: &Client,
    topic: &str,
    key: &str,
    value: String,
) -> anyhow::Result<()> {
    let result = client.alter_configs(topic, &[(key.into(), Some(value))]).await;
    result.with_context(|| format!("cannot set {key} of {topic}"))
}

pub async fn delete_topic_or_warn(client: &Client, topic: &str) {
    if let Err(error) = client.delete_topic(topic).await {
        eprintln!("warning: cannot delete {topic}: {error}");
    }
}
