//! Client operations that agents and the fork benchmarks share. A failed check is an error whose
//! cause is a [`Violation`].

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Context;
use forklog_client::{
    Assignment, Client, ClientConfig, ClientError, Consumer, ConsumerConfig, Delivery,
    FetchOptions, FetchedRecords, ForkOptions, OffsetQuery, Producer, ProducerRecord,
    ResponseError, StartOffset, TopicPartition,
};

use crate::checker::{ReplayChecker, Violation};
use crate::record::{RecordFormat, RecordIdentity, get_payload_size};

const RETRY_DELAY: Duration = Duration::from_millis(5);

pub fn create_client(bootstrap_servers: &str, client_id: &str) -> Client {
    let defaults = ClientConfig::new(bootstrap_servers, client_id);
    let mut config = ClientConfig {
        // An agent's requests are late whenever it is throttled, and the checks would add load.
        liveness_check_interval: defaults
            .liveness_check_interval
            .filter(|_| !client_id.starts_with("agent-")),
        // Connections last from the preparation through phases in which they are not used.
        idle_timeout: Duration::from_secs(3600),
        operation_timeout: Duration::from_secs(120),
        unknown_topic_timeout: Duration::from_secs(10),
        ..defaults
    };
    crate::credentials::apply_credentials(&mut config);
    Client::new(forklog_env::system::create_client_environment(), config)
}

/// No other client uses `name`, so if a retry finds the fork, an earlier attempt created it.
pub async fn create_fork(client: &Client, name: &str, options: &ForkOptions) -> anyhow::Result<()> {
    match client.create_fork(name, options).await {
        Err(ClientError::AfterUnknownOutcome(error))
            if error.get_code() == Some(ResponseError::TopicAlreadyExists) =>
        {
            Ok(())
        }
        result => result
            .map(drop)
            .map_err(|error| classify_creation_error(error.get_code(), error.into())),
    }
}

/// The context of an error with which the cluster explicitly refused a new fork.
#[derive(Debug, thiserror::Error)]
#[error("the cluster refused a fork")]
pub struct ForkRefusal;

pub fn classify_creation_error(code: Option<ResponseError>, error: anyhow::Error) -> anyhow::Error {
    match code {
        Some(ResponseError::PolicyViolation | ResponseError::ThrottlingQuotaExceeded) => {
            error.context(ForkRefusal)
        }
        _ => error.context("cannot create a fork"),
    }
}

pub async fn get_end_offset(client: &Client, topic: &str, partition: u32) -> anyhow::Result<i64> {
    let partition = TopicPartition::new(topic, partition as i32);
    let listed = client.list_offset(&partition, OffsetQuery::Latest).await;
    Ok(listed.context("cannot list an end offset")?.offset)
}

/// `value` is scratch space.
pub async fn send_record(
    producer: &Producer,
    topic: &str,
    format: RecordFormat,
    identity: &RecordIdentity,
    timestamp: Option<i64>,
    value: &mut Vec<u8>,
) -> Result<Delivery, ClientError> {
    let key = format.encode(identity, value);
    let record = ProducerRecord { timestamp, ..ProducerRecord::new(topic, value) };
    producer.send(record.with_key(&key).with_partition(identity.partition as i32)).await
}

/// Fetches on the client's shared connection, until there is at least one batch.
pub async fn fetch_first_batch(
    client: &Client,
    partition: &TopicPartition,
    offset: i64,
) -> anyhow::Result<FetchedRecords> {
    let options = FetchOptions { partition_max_bytes: 1, ..Default::default() };
    let fetch_with_retries = async {
        loop {
            let fetch = async {
                client
                    .get_leader_connection(partition)
                    .await?
                    .fetch(partition, offset, options)
                    .await
            };
            match fetch.await {
                Ok(records) if !records.batches.is_empty() => return Ok(records),
                Ok(_) => {}
                Err(error) if error.is_retriable() => {
                    client.invalidate_topic_metadata(&partition.topic)
                }
                Err(error) => return Err(classify_read_error(error)),
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    };
    let timeout = client.get_config().operation_timeout;
    let result = tokio::time::timeout(timeout, fetch_with_retries).await;
    result.with_context(|| format!("no record at offset {offset} within {timeout:?}"))?
}

/// Every read is of offsets that must exist, so some errors are violations.
pub fn classify_read_error(error: ClientError) -> anyhow::Error {
    if matches!(error, ClientError::InvalidBatch(_)) {
        Violation::Unreadable(error.to_string()).into()
    } else if error.get_code() == Some(ResponseError::OffsetOutOfRange) {
        Violation::OutOfRange(error.to_string()).into()
    } else {
        error.into()
    }
}

/// The amount that one fetch returned for one partition.
#[derive(Clone, Copy, Debug, Default)]
pub struct ReadProgress {
    pub record_count: u64,
    pub payload_bytes: u64,
    pub wire_bytes: u64,
}

/// Whether a log can have records after the end of its model.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LogEnd {
    Exact,
    Open,
}

pub fn check_records(
    mut records: FetchedRecords,
    checker: &mut ReplayChecker,
    log_end: LogEnd,
) -> anyhow::Result<ReadProgress> {
    let end_offset = checker.get_end_offset();
    // With an exact end, a batch that straddles a fork point must not hide the parent's records.
    records.next_offset = if log_end == LogEnd::Exact { i64::MAX } else { end_offset };
    let wire_bytes = records.get_byte_count() as u64;
    let (mut progress, mut result) = (ReadProgress { wire_bytes, ..Default::default() }, Ok(()));
    let decoding = records.for_each_record(|record| {
        progress.record_count += 1;
        progress.payload_bytes += get_payload_size(&record);
        if result.is_ok() {
            result = checker.check_record(&record);
        }
    });
    if result.is_ok() && log_end == LogEnd::Exact {
        result = Violation::check_end_offset(0..=end_offset, records.high_watermark);
    }
    let checks = decoding.map_err(classify_read_error).and(result.map_err(Into::into));
    checks.with_context(|| records.partition.to_string())?;
    Ok(progress)
}

/// Reads each checker's partition from its next offset to the end of its model.
pub async fn read_and_check(
    client: &Client,
    topic: &str,
    checkers: &mut [ReplayChecker],
    log_end: LogEnd,
    mut on_progress: impl FnMut(ReadProgress),
) -> anyhow::Result<()> {
    let assign_partition = |checker: &ReplayChecker| {
        let partition = TopicPartition::new(topic, checker.get_partition() as i32);
        let start = StartOffset::Offset(checker.get_next_offset());
        Assignment::new(partition, start).with_end_offset(checker.get_end_offset())
    };
    let assignments = checkers.iter().map(assign_partition).collect();
    let config = ConsumerConfig { max_buffered_bytes: 2 << 20, ..Default::default() };
    let mut consumer = Consumer::new(client, config, assignments);
    let mut checkers: BTreeMap<_, _> =
        checkers.iter_mut().map(|checker| (checker.get_partition() as i32, checker)).collect();
    while let Some(records) = consumer.receive().await {
        let records = records.map_err(|failure| classify_read_error(failure.error));
        let records = records.with_context(|| format!("cannot read {topic}"))?;
        let checker = checkers.get_mut(&records.partition.partition).expect("it was assigned");
        on_progress(check_records(records, checker, log_end)?);
    }
    for (partition, checker) in checkers {
        let completeness = checker.check_completeness();
        completeness.with_context(|| format!("partition {partition} of {topic}"))?;
    }
    Ok(())
}
