//! `forklog consume`: records to standard output.

mod group;
mod printer;

use std::collections::BTreeMap;
use std::io::{self, IsTerminal};
use std::ops::Range;

use anyhow::{Context, ensure};
use forklog_api::parse_fork_offsets;
use forklog_client::{Assignment, Client, Consumer, ConsumerConfig, StartOffset, TopicPartition};
use tokio::time::timeout;

use crate::output::Output;
use crate::partitions::{check_offset_range, fetch_offset_ranges, select_partitions};
use crate::progress::Progress;
use crate::values::{parse_start_offset, parse_time_ms};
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
    #[arg(value_parser = parse_time_ms)]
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
    /// Exit after the records that exist when the command starts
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
    arguments: ConsumeArguments,
    client: &Client,
    output: &mut Output,
) -> anyhow::Result<()> {
    let partitions =
        select_partitions(client, &arguments.name, arguments.partitions.as_deref()).await?;
    let ranges = fetch_offset_ranges(client, &arguments.name, &partitions).await?;
    let mut printer = RecordPrinter::new(&arguments.print_options, output);
    match &arguments.group_id {
        Some(group_id) => {
            group::consume_in_group(client, group_id, &arguments, &ranges, &mut printer).await
        }
        None => consume_partitions(client, &arguments, &ranges, &mut printer).await,
    }
}

async fn consume_partitions(
    client: &Client,
    arguments: &ConsumeArguments,
    ranges: &BTreeMap<u32, Range<i64>>,
    printer: &mut RecordPrinter<'_>,
) -> anyhow::Result<()> {
    let assignments = create_assignments(arguments, ranges)?;
    // Records on a terminal show the progress themselves.
    let progress = (arguments.until_end && !io::stdout().is_terminal())
        .then(|| Progress::start("records read", count_records(&assignments, ranges)));
    let mut consumer = Consumer::new(client, ConsumerConfig::default(), assignments);
    let progress_timeout = client.get_config().operation_timeout;
    while !printer.is_complete() {
        // The consumer retries without limit, which only suits a command that follows the log.
        let records = match arguments.until_end {
            true => {
                timeout(progress_timeout, consumer.receive()).await.ok().with_context(|| {
                    format!(
                        "no record arrived within {progress_timeout:?}, before the end was reached"
                    )
                })?
            }
            false => consumer.receive().await,
        };
        let Some(records) = records else { break };
        let printed_count = printer.print_records(&records?)?;
        progress.iter().for_each(|progress| progress.add_items(printed_count));
    }
    Ok(())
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

fn create_assignments(
    arguments: &ConsumeArguments,
    ranges: &BTreeMap<u32, Range<i64>>,
) -> anyhow::Result<Vec<Assignment>> {
    let offsets = arguments.offsets.clone().unwrap_or_default();
    for index in offsets.keys() {
        ensure!(ranges.contains_key(index), "--offsets names partition {index}, which is not read");
    }
    let create_assignment = |(index, range): (&u32, &Range<i64>)| {
        let partition = TopicPartition::new(&arguments.name, *index as i32);
        let start =
            offsets.get(index).copied().map_or(arguments.get_default_start(), StartOffset::Offset);
        if let StartOffset::Offset(offset) = start {
            check_offset_range(&partition, offset, range)?;
        }
        Ok(Assignment { partition, start, end_offset: arguments.until_end.then_some(range.end) })
    };
    ranges.iter().map(create_assignment).collect()
}
