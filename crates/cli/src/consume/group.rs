//! `forklog consume --group`. It commits an offset only after the records before it were printed.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use forklog_api::execute_admin;
use forklog_client::{
    Client, GroupConfig, GroupConsumer, OffsetQuery, ResponseError, StartOffset, TopicMetadata,
    TopicPartition,
};
use forklog_launcher::listen_for_termination;
use tokio::sync::oneshot;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, timeout};

use super::printer::RecordPrinter;
use super::{ConsumeArguments, create_progress_error, is_end_of_stopped_fork};
use crate::output::OutputClosed;
use crate::partitions::{METADATA_INTERVAL, OffsetResolver};

const COMMIT_INTERVAL: Duration = Duration::from_millis(250);
/// The time after a signal for committing and leaving the group.
const EXIT_TIMEOUT: Duration = Duration::from_secs(5);

pub async fn consume_in_group(
    client: &Client,
    group_id: &str,
    arguments: &ConsumeArguments,
    ranges: &BTreeMap<u32, Range<i64>>,
    printer: &mut RecordPrinter<'_>,
) -> anyhow::Result<()> {
    let mut config = GroupConfig::new(group_id, vec![arguments.name.clone()]);
    config.consumer.fetch.is_committed = true;
    config.initial_offset = match arguments.get_default_start() {
        StartOffset::Offset(_) => bail!("with --group, --from takes start or end, not an offset"),
        start => start,
    };
    config.initial_partition_count = Some(ranges.len());
    config.commit_interval = Some(COMMIT_INTERVAL);
    config.metadata_interval = METADATA_INTERVAL;
    config.consumer.out_of_range_reset = Some(StartOffset::Earliest);
    let progress_timeout = client.get_config().operation_timeout;
    config.stable_offset_timeout = arguments.until_end.then_some(progress_timeout);
    // A join can wait for the session of a member that was killed.
    let timeouts = (progress_timeout, progress_timeout + config.rebalance_timeout);
    let topic = client.get_topic_metadata(&arguments.name).await?;
    let termination = listen_with_exit_timeout()?;
    let mut consumer = GroupConsumer::new(client, config);
    let end_ranges = arguments.until_end.then_some(ranges);
    let print_result = tokio::select! {
        result = print_group_records(client, topic, &mut consumer, end_ranges, timeouts, printer) => result,
        _ = termination => Ok(()),
    };
    let leave_result = commit_and_leave(client, group_id, consumer, printer).await;
    let leave_result =
        leave_result.context(format!("cannot commit the offsets of group {group_id}"));
    match print_result {
        Err(error) if !error.is::<OutputClosed>() => Err(error),
        _ => leave_result,
    }
}

/// The main thread can be blocked on standard output, so another thread enforces the exit.
fn listen_with_exit_timeout() -> anyhow::Result<oneshot::Receiver<()>> {
    let termination = listen_for_termination()?;
    let (sender, receiver) = oneshot::channel();
    tokio::spawn(async move {
        termination.await;
        let _ = sender.send(());
        sleep(EXIT_TIMEOUT).await;
        eprintln!("error: the group's offsets were not committed within {EXIT_TIMEOUT:?}");
        std::process::exit(1);
    });
    Ok(receiver)
}

async fn print_group_records(
    client: &Client,
    mut topic: Arc<TopicMetadata>,
    consumer: &mut GroupConsumer,
    end_ranges: Option<&BTreeMap<u32, Range<i64>>>,
    (progress_timeout, join_timeout): (Duration, Duration),
    printer: &mut RecordPrinter<'_>,
) -> anyhow::Result<()> {
    let mut end_timer = interval(COMMIT_INTERVAL);
    end_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let (mut progress_time, mut assignment_count) = (Instant::now(), 0);
    // The ID of the log in which each partition was last reset. The others are in `topic`.
    let mut reset_log_ids = BTreeMap::new();
    // An assignment can precede the recreation that its refresh of `topic` shows.
    let mut may_have_old_positions = false;
    while !printer.is_complete() {
        let records = tokio::select! {
            records = consumer.receive() => Some(records),
            // It also notices an assignment that has no records.
            _ = end_timer.tick() => None,
        };
        let positions = match records {
            Some(_) => BTreeMap::new(),
            None if end_ranges.is_none() => BTreeMap::new(),
            None => timeout(join_timeout, consumer.wait_for_assignment()).await.with_context(
                || format!("the group assigned no partitions within {join_timeout:?}"),
            )??,
        };
        // `records` count as processed from here on, so no `await` may precede their printing.
        let is_reassigned = assignment_count != consumer.get_assignment_count();
        if is_reassigned {
            (progress_time, assignment_count) = (Instant::now(), consumer.get_assignment_count());
            // Each partition restarts at its committed offset, perhaps on another member.
            printer.next_offsets.clear();
        }
        let is_finished = match end_ranges.filter(|_| records.is_none()) {
            // A partition without a position has failed, and the next `receive` says why.
            Some(ranges) => {
                positions.len() == consumer.get_assigned_partitions().len()
                    && is_at_end(client, &topic.name, &positions, ranges).await?
                    && !has_position_above_end(client, &positions, ranges).await?
            }
            None => false,
        };
        match records {
            None if end_ranges.is_none() => {}
            None if is_finished => break,
            None if client.is_receiving_records()
                && progress_time.elapsed() >= progress_timeout =>
            {
                progress_time = Instant::now();
            }
            None => ensure!(
                progress_time.elapsed() < progress_timeout,
                create_progress_error(progress_timeout)
            ),
            Some(Err(error)) if error.error.get_code() == Some(ResponseError::OffsetOutOfRange) => {
                // With `--until-end`, the dropped log's records are a part of the expected output.
                let current = match end_ranges {
                    None => execute_admin!(client, DescribeTopic { name: topic.name.clone() }).ok(),
                    Some(_) => None,
                };
                let is_recreated = current.is_some_and(|current| {
                    let id = current.topic_id;
                    let index = error.partition.as_ref().map(|key| key.partition as u32);
                    let has_all_records = current.partitions.iter().any(|offsets| {
                        Some(offsets.partition) == index
                            && offsets.start_offset == current.first_offset
                    });
                    match reset_log_ids.insert(error.partition.clone(), id) {
                        Some(reset_id) => reset_id != id,
                        None => {
                            topic.topic_id.as_u64_pair().1 != id
                                || (may_have_old_positions && has_all_records)
                        }
                    }
                });
                if is_recreated {
                    tracing::warn!("{error}; continuing at the new log's start");
                } else {
                    printer.record_skip(&error);
                }
                // The committed offset can now go back, or belong to another log.
                printer.next_offsets.retain(|key, _| Some(key) != error.partition.as_ref());
            }
            Some(Err(error)) if end_ranges.is_some() && is_end_of_stopped_fork(&error) => {}
            Some(records) => {
                let records = records?;
                let result = printer.print_records(&records);
                let printed_end =
                    printer.next_offsets.get(&records.partition).filter(|_| result.is_ok());
                consumer.limit_processing(*printed_end.unwrap_or(&records.start_offset));
                result?;
                progress_time = Instant::now();
            }
        }
        if is_reassigned
            && let Ok(current) = client.refresh_topic_metadata(&topic.name).await
            && current.topic_id != topic.topic_id
        {
            tracing::warn!("{} was dropped and created again", topic.name);
            (topic, may_have_old_positions) = (current, true);
            reset_log_ids.clear();
        }
    }
    Ok(())
}

/// Whether a position is above the present end of its partition. Its next fetch fails.
async fn has_position_above_end(
    client: &Client,
    positions: &BTreeMap<TopicPartition, i64>,
    ranges: &BTreeMap<u32, Range<i64>>,
) -> anyhow::Result<bool> {
    let is_suspect = |(partition, position): &(&TopicPartition, &i64)| {
        let range = ranges.get(&(partition.partition as u32));
        range.is_some_and(|range| **position > range.end)
    };
    let (queries, positions): (Vec<_>, Vec<i64>) = (positions.iter().filter(is_suspect))
        .map(|(partition, position)| ((partition.clone(), OffsetQuery::Latest), *position))
        .unzip();
    let ends = client.list_offsets(&queries).await?;
    Ok(positions.into_iter().zip(ends).any(|(position, end)| position > end.offset))
}

async fn is_at_end(
    client: &Client,
    name: &str,
    positions: &BTreeMap<TopicPartition, i64>,
    ranges: &BTreeMap<u32, Range<i64>>,
) -> anyhow::Result<bool> {
    let entries = positions.iter().filter_map(|(partition, position)| {
        ranges.get(&(partition.partition as u32)).map(|range| (*position, range))
    });
    let unfinished = Vec::from_iter(entries.filter(|(position, range)| *position < range.end));
    if unfinished.iter().any(|(_, range)| !range.is_empty()) {
        return Ok(false);
    }
    // Unless the topic is recreated and has had no record, the next fetch reports deleted ones.
    let mut resolver = OffsetResolver::new(client, name);
    for (position, range) in unfinished {
        if resolver.find_read_offset(position, range).await? < range.end {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Only a member commits: after an eviction, the offsets belong to a reset or to other members.
async fn commit_and_leave(
    client: &Client,
    group_id: &str,
    consumer: GroupConsumer,
    printer: &RecordPrinter<'_>,
) -> anyhow::Result<()> {
    let close_result = consumer.close().await;
    if printer.next_offsets.is_empty() {
        return Ok(());
    }
    close_result?;
    // A member that is rejoining has nothing to commit.
    let partitions = Vec::from_iter(printer.next_offsets.keys().cloned());
    let committed = client.fetch_group_offsets(group_id, Some(&partitions)).await?;
    for (partition, offset) in &printer.next_offsets {
        ensure!(
            committed.get(partition) >= Some(offset),
            "the membership ended, so the last printed records of {partition} will be delivered again"
        );
    }
    Ok(())
}
