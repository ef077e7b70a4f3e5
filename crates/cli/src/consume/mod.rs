//! `forklog consume`: records to standard output.

mod group;
mod printer;

use std::collections::BTreeMap;
use std::io::{self, IsTerminal};
use std::ops::Range;
use std::pin::pin;
use std::time::Duration;

use anyhow::{anyhow, ensure};
use forklog_api::{Time, execute_admin, parse_fork_offsets};
use forklog_client::{
    Assignment, Client, Consumer, ConsumerConfig, ConsumerError, FetchedRecords, ResponseError,
    StartOffset, TopicMetadata, TopicPartition,
};
use futures::stream::{self, LocalBoxStream, SelectAll};
use futures::{Stream, StreamExt};
use tokio::time::sleep;

use crate::output::{Output, OutputClosed};
use crate::partitions::{
    METADATA_INTERVAL, OffsetResolver, check_compaction, confirm_partitions, fetch_offset_ranges,
    select_partitions,
};
use crate::progress::Progress;
use crate::values::{parse_cluster_time, parse_start_offset, resolve_time_ms};
use printer::{PrintOptions, RecordPrinter};

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  forklog consume shipments --until-end
  forklog consume shipments --since -10m --key-separator =
  forklog consume what-if --partitions 0 --from 1200 --count 10 --print-offsets
  forklog consume shipments --group billing --json")]
pub struct ConsumeArguments {
    /// The topic or fork
    name: String,
    /// Where each partition starts; in a group, each partition without a committed offset
    #[arg(long = "from", value_name = "start|end|OFFSET", default_value = "start")]
    #[arg(value_parser = parse_start_offset)]
    start: StartOffset,
    /// Start at the first record at or after a time: -2h, 2030-01-31T08:00:00Z or epoch milliseconds
    #[arg(
        long = "since",
        value_name = "TIME",
        allow_hyphen_values = true,
        conflicts_with = "start"
    )]
    #[arg(value_parser = parse_cluster_time)]
    start_time: Option<Time>,
    /// `start_time` by the cluster's clock.
    #[arg(skip)]
    start_time_ms: Option<i64>,
    /// Start the named partitions at these offsets
    #[arg(long, value_name = "PARTITION:OFFSET,...", value_parser = parse_fork_offsets)]
    offsets: Option<BTreeMap<u32, i64>>,
    /// Read only these partitions, such as 0-9,42
    #[arg(long, alias = "partition", value_name = "PARTITIONS")]
    partitions: Option<String>,
    /// Join this consumer group, resume at its offsets, and commit what was printed
    #[arg(long = "group", value_name = "ID", conflicts_with_all = ["offsets", "partitions"])]
    group_id: Option<String>,
    /// Exit after the records that exist when the command starts. With --group, later ones can be
    /// printed too. Without it, fail if compaction passes that end
    #[arg(long)]
    until_end: bool,
    #[command(flatten)]
    print_options: PrintOptions,
}

impl ConsumeArguments {
    fn get_default_start(&self) -> StartOffset {
        self.start_time_ms.map_or(self.start, StartOffset::Timestamp)
    }
}

pub async fn run_consume(
    mut arguments: ConsumeArguments,
    client: &Client,
    output: &mut Output,
) -> anyhow::Result<()> {
    arguments.start_time_ms = resolve_time_ms(client, arguments.start_time.as_ref()).await?;
    // A command that follows the log finds added partitions later, and needs no controller.
    if arguments.until_end && arguments.partitions.is_none() {
        confirm_partitions(client, &arguments.name).await?;
    }
    let partitions =
        select_partitions(client, &arguments.name, arguments.partitions.as_deref()).await?;
    let topic = client.get_topic_metadata(&arguments.name).await?;
    let ranges = fetch_offset_ranges(client, &arguments.name, &partitions).await?;
    let mut printer = RecordPrinter::new(&arguments.print_options, output);
    let result = match &arguments.group_id {
        Some(group_id) => {
            group::consume_in_group(client, group_id, &arguments, &ranges, &mut printer).await
        }
        None => consume_partitions(client, &arguments, &ranges, &mut printer).await,
    };
    match result {
        Err(error) if !error.is::<OutputClosed>() => return Err(error),
        result => printer.check_no_skip().and(result)?,
    }
    // A group's next run prints the later records.
    if arguments.until_end && arguments.group_id.is_none() && !printer.is_complete() {
        check_compaction(client, &topic, &ranges).await?;
    }
    Ok(())
}

async fn consume_partitions(
    client: &Client,
    arguments: &ConsumeArguments,
    ranges: &BTreeMap<u32, Range<i64>>,
    printer: &mut RecordPrinter<'_>,
) -> anyhow::Result<()> {
    let assignments = create_assignments(client, arguments, ranges).await?;
    // Records on a terminal show the progress themselves.
    let progress = (arguments.until_end && !io::stdout().is_terminal())
        .then(|| Progress::start("records read", count_records(&assignments, ranges)));
    let topic = client.get_topic_metadata(&arguments.name).await?;
    let mut consumers = SelectAll::from_iter([start_consumer(client, assignments)]);
    let mut added_partitions = pin!(watch_added_partitions(client, &topic, ranges.len()));
    let follows_all_partitions = !arguments.until_end && arguments.partitions.is_none();
    let (progress_timeout, mut stop_error) = (client.get_config().operation_timeout, None);
    while !printer.is_complete() {
        let records = tokio::select! {
            biased;
            Some(indexes) = added_partitions.next(), if follows_all_partitions => {
                let start = arguments.start_time_ms.map_or(StartOffset::Earliest, StartOffset::Timestamp);
                let assign = |index| Assignment::new(TopicPartition::new(&topic.name, index), start);
                consumers.push(start_consumer(client, indexes.map(assign).collect()));
                continue;
            }
            records = consumers.next() => records,
            // The consumer retries without limit, which only suits a command that follows the log.
            () = sleep(progress_timeout), if arguments.until_end => {
                ensure!(client.is_receiving_records(), create_progress_error(progress_timeout));
                continue;
            }
        };
        match records {
            None => return stop_error.map_or(Ok(()), Err),
            // The other partitions of a stopped fork still have records.
            Some(Err(error)) if is_end_of_stopped_fork(&error) => stop_error = Some(error.into()),
            Some(Err(error)) => {
                check_same_log(client, &topic, &error).await?;
                printer.record_skip(&error);
            }
            Some(Ok(records)) => {
                printer.print_records(&records)?;
                // Like the total, this includes the offsets without records.
                let offset_count = (records.next_offset - records.start_offset) as usize;
                progress.iter().for_each(|progress| progress.add_items(offset_count));
            }
        }
    }
    Ok(())
}

fn start_consumer(
    client: &Client,
    assignments: Vec<Assignment>,
) -> LocalBoxStream<'static, Result<FetchedRecords, ConsumerError>> {
    let mut config =
        ConsumerConfig { out_of_range_reset: Some(StartOffset::Earliest), ..Default::default() };
    config.fetch.is_committed = true;
    let consumer = Consumer::new(client, config, assignments);
    stream::unfold(consumer, async |mut consumer| Some((consumer.receive().await?, consumer)))
        .boxed_local()
}

/// Yields the indexes of the partitions that `topic` has or gains beyond `initial_count`.
fn watch_added_partitions(
    client: &Client,
    topic: &TopicMetadata,
    initial_count: usize,
) -> impl Stream<Item = Range<i32>> {
    stream::unfold(initial_count as i32, async |known_count| {
        loop {
            sleep(METADATA_INTERVAL).await;
            if let Ok(current) = client.refresh_topic_metadata(&topic.name).await
                && current.topic_id == topic.topic_id
                && let count = current.partitions.len() as i32
                && count > known_count
            {
                return Some((known_count..count, count));
            }
        }
    })
}

fn create_progress_error(timeout: Duration) -> anyhow::Error {
    anyhow!("no record arrived within {timeout:?}, before the end was reached")
}

fn is_end_of_stopped_fork(error: &ConsumerError) -> bool {
    error.partition.is_some() && error.error.get_code() == Some(ResponseError::PolicyViolation)
}

/// Returns `error` unless it means that retention has passed the position.
async fn check_same_log(
    client: &Client,
    topic: &TopicMetadata,
    error: &ConsumerError,
) -> anyhow::Result<()> {
    ensure!(error.error.get_code() == Some(ResponseError::OffsetOutOfRange), error.clone());
    let current_id = fetch_log_id(client, &topic.name).await;
    ensure!(current_id == Some(topic.topic_id.as_u64_pair().1), error.clone());
    Ok(())
}

/// Unlike Metadata, the result is confirmed. It is `None` after any error.
async fn fetch_log_id(client: &Client, name: &str) -> Option<u64> {
    let description = execute_admin!(client, DescribeTopic { name: name.into() });
    description.ok().map(|description| description.topic_id)
}

/// `None` if a partition starts at a time.
fn count_records(assignments: &[Assignment], ranges: &BTreeMap<u32, Range<i64>>) -> Option<u64> {
    let counts =
        assignments.iter().zip(ranges.values()).map(|(assignment, range)| match assignment.start {
            StartOffset::Earliest => Some(range.end.abs_diff(range.start)),
            StartOffset::Offset(offset) => Some(range.end.abs_diff(offset)),
            _ => None,
        });
    counts.sum()
}

async fn create_assignments(
    client: &Client,
    arguments: &ConsumeArguments,
    ranges: &BTreeMap<u32, Range<i64>>,
) -> anyhow::Result<Vec<Assignment>> {
    let offsets = arguments.offsets.clone().unwrap_or_default();
    for index in offsets.keys() {
        ensure!(ranges.contains_key(index), "--offsets names partition {index}, which is not read");
    }
    let (mut resolver, mut assignments) =
        (OffsetResolver::new(client, &arguments.name), Vec::new());
    for (index, range) in ranges {
        let partition = TopicPartition::new(&arguments.name, *index as i32);
        let mut start =
            offsets.get(index).copied().map_or(arguments.get_default_start(), StartOffset::Offset);
        if let StartOffset::Offset(offset) = start {
            start = StartOffset::Offset(resolver.resolve_offset(&partition, offset, range).await?);
        }
        let end_offset = arguments.until_end.then_some(range.end);
        assignments.push(Assignment { partition, start, end_offset });
    }
    Ok(assignments)
}
