//! Creation of the production topic and its history.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use forklog_api::{FORK_PARENT, RETENTION_MS};
use forklog_client::{
    Client, Compression, ForkOptions, OffsetQuery, Producer, ProducerConfig, ResponseError,
    TopicPartition,
};
use tokio::task::JoinSet;

use crate::operations::{create_client, send_record};
use crate::plan::{Plan, Share};
use crate::record::{RecordIdentity, Source, select_compression};
use crate::workload::Behavior;

const REPLICA_COUNT: usize = 3;
const PRELOAD_PRODUCERS_PER_CODEC: u32 = 5;
/// How long the other machines' history can make no progress.
const HISTORY_STALL_TIMEOUT: Duration = Duration::from_secs(300);

/// Creates the topic unless another machine has, and returns the cluster's node count.
pub async fn create_topic(client: &Client, plan: &Plan) -> anyhow::Result<usize> {
    // The operations below retry for minutes; a wrong address should fail at once.
    let addresses = &client.get_config().bootstrap_servers;
    ensure!(!addresses.is_empty(), "--bootstrap-server is empty");
    let connections = addresses.iter().map(|address| Box::pin(client.get_connection_to(address)));
    futures::future::select_ok(connections).await?;

    let accepts_promotions = plan.workload.behavior == Behavior::Promotion;
    let configs =
        accepts_promotions.then(|| (forklog_api::FORK_PROMOTE_ENABLE.into(), true.to_string()));
    match client
        .create_topic(&plan.topic, plan.workload.partitions as i32, configs.as_slice())
        .await
    {
        Err(error) if error.get_code() == Some(ResponseError::TopicAlreadyExists) => {}
        result => drop(result.with_context(|| format!("cannot create {}", plan.topic))?),
    }
    let node_count = client.list_nodes().await?.len();
    let replica_count = client.get_topic_metadata(&plan.topic).await?.partitions[0].replicas.len();
    if replica_count < node_count.min(REPLICA_COUNT) {
        eprintln!("warning: the cluster's default replication factor is only {replica_count}");
    }
    Ok(node_count)
}

/// Kafka refuses the unknown config. Some other brokers ignore it and create an empty topic.
pub async fn detect_fork_support(
    client: &Client,
    plan: &Plan,
    share: Share,
) -> anyhow::Result<bool> {
    let name = format!("{}-probe-{}", plan.topic, share.index);
    match client.create_fork(&name, &ForkOptions::new(&plan.topic)).await {
        Err(error) if error.get_code() == Some(ResponseError::InvalidConfig) => return Ok(false),
        result => result.context("cannot create a fork")?,
    };
    let configs = client.describe_configs(&name).await.context("cannot describe a fork")?;
    client.delete_topic(&name).await.context("cannot drop a fork")?;
    Ok(configs.contains_key(FORK_PARENT))
}

/// Writes the history of this share's partitions.
pub async fn preload_history(plan: &Plan, share: Share) -> anyhow::Result<()> {
    let mut partitions_by_producer = BTreeMap::<_, (Compression, Vec<u32>)>::new();
    for (index, partition) in (0..).zip(share.select_items(plan.workload.partitions)) {
        let compression = select_compression(partition, plan.workload.compressed_share);
        let key = (compression as i16, index % PRELOAD_PRODUCERS_PER_CODEC);
        partitions_by_producer.entry(key).or_insert((compression, Vec::new())).1.push(partition);
    }
    let mut tasks = JoinSet::new();
    for (compression, partitions) in partitions_by_producer.into_values() {
        tasks.spawn(write_partitions(plan.clone(), compression, partitions));
    }
    while let Some(result) = tasks.join_next().await {
        result?.context("cannot write the history")?;
    }
    Ok(())
}

/// Advances the partitions together, so that they interleave on disk as live traffic does.
async fn write_partitions(
    plan: Plan,
    compression: Compression,
    mut partitions: Vec<u32>,
) -> anyhow::Result<()> {
    let (format, layout) = (plan.get_record_format(), plan.get_history_layout());
    let batch_size = plan.workload.history_batch_kb << 10;
    let config = ProducerConfig {
        linger: Duration::from_millis(100),
        batch_size,
        compression,
        buffer_memory: 8 << 20,
        ..Default::default()
    };
    let producer = Producer::new(&create_client(&plan.bootstrap_servers, "bench-history"), config);
    let round_length = batch_size.div_ceil(format.get_mean_size());
    let mut value = Vec::new();
    for start in (0..layout.deep_record_count).step_by(round_length) {
        partitions.retain(|partition| layout.get_record_count(*partition) > start);
        for &partition in &partitions {
            for offset in (start..layout.get_record_count(partition)).take(round_length) {
                let identity = RecordIdentity::new(Source::History, partition, offset as u64);
                let timestamp = Some(layout.get_timestamp(partition, offset));
                send_record(&producer, &plan.topic, format, &identity, timestamp, &mut value)
                    .await?;
            }
        }
        tokio::task::yield_now().await;
    }
    Ok(producer.flush().await?)
}

/// Waits until every partition has a leader and its whole history, whichever machine writes it.
pub async fn wait_for_history(client: &Client, plan: &Plan) -> anyhow::Result<()> {
    let layout = plan.get_history_layout();
    let create_query = |index| (TopicPartition::new(&plan.topic, index), OffsetQuery::Latest);
    let queries: Vec<_> = (0..plan.workload.partitions as i32).map(create_query).collect();
    let (mut previous_count, mut progress_time) = (0, Instant::now());
    loop {
        let ends = client.list_offsets(&queries).await.context("cannot list the end offsets")?;
        let missing =
            (0..).zip(ends).map(|(index, end)| layout.get_record_count(index) - end.offset);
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
    let changes = [(RETENTION_MS.into(), Some(retention_ms.to_string()))];
    let result = client.alter_configs(topic, &changes).await;
    result.with_context(|| format!("cannot set {RETENTION_MS} of {topic}"))
}

pub async fn delete_topic_or_warn(client: &Client, topic: &str) {
    if let Err(error) = client.delete_topic(topic).await {
        eprintln!("warning: cannot delete {topic}: {error}");
    }
}
