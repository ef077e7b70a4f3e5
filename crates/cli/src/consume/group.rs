//! `forklog consume --group`. It commits an offset only after the records before it were printed.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use forklog_client::{
    Client, GroupConfig, GroupConsumer, ResponseError, StartOffset, TopicMetadata, TopicPartition,
};
use forklog_launcher::listen_for_termination;
use tokio::sync::oneshot;
use tokio::time::{MissedTickBehavior, interval, sleep};

use super::ConsumeArguments;
use super::printer::RecordPrinter;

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
    config.initial_offset = match arguments.get_default_start() {
        StartOffset::Offset(_) => bail!("with --group, --from takes start or end, not an offset"),
        start => start,
    };
    // The client would commit whole fetches, also the part that was not printed.
    config.commit_interval = None;
    config.consumer.out_of_range_reset = Some(StartOffset::Earliest);
    let topic = client.get_topic_metadata(&arguments.name).await?;
    let termination = listen_with_exit_timeout()?;
    let mut consumer = GroupConsumer::new(client, config);
    let end_ranges = arguments.until_end.then_some(ranges);
    let print_result = tokio::select! {
        result = print_group_records(&mut consumer, end_ranges, printer) => result,
        _ = termination => Ok(()),
    };
    let leave_result = commit_and_leave(client, group_id, &topic, consumer, printer).await;
    leave_result.context(format!("cannot commit the offsets of group {group_id}")).and(print_result)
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
    consumer: &mut GroupConsumer,
    end_ranges: Option<&BTreeMap<u32, Range<i64>>>,
    printer: &mut RecordPrinter<'_>,
) -> anyhow::Result<()> {
    let mut commit_timer = interval(COMMIT_INTERVAL);
    commit_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
    while !printer.is_complete() {
        tokio::select! {
            records = consumer.receive() => match records {
                Err(error) if error.error.get_code() == Some(ResponseError::OffsetOutOfRange) => {
                    tracing::warn!("{error}; continuing at the partition's start");
                }
                records => _ = printer.print_records(&records?)?,
            },
            _ = commit_timer.tick() => {
                // A commit would cancel a join in progress.
                let positions = consumer.wait_for_assignment().await?;
                // If a rebalance fails the commit, the records are delivered again.
                let _ = consumer.commit().await;
                if end_ranges.is_some_and(|ranges| is_at_end(&positions, ranges)) {
                    break;
                }
            }
        }
    }
    Ok(())
}

fn is_at_end(
    positions: &BTreeMap<TopicPartition, i64>,
    ranges: &BTreeMap<u32, Range<i64>>,
) -> bool {
    positions.iter().all(|(partition, position)| {
        let range = ranges.get(&(partition.partition as u32));
        range.is_none_or(|range| range.is_empty() || *position >= range.end)
    })
}

async fn commit_and_leave(
    client: &Client,
    group_id: &str,
    topic: &TopicMetadata,
    mut consumer: GroupConsumer,
    printer: &RecordPrinter<'_>,
) -> anyhow::Result<()> {
    let is_committed = !printer.has_unprinted_records && consumer.commit().await.is_ok();
    // If leaving fails, the coordinator removes the member after its session timeout.
    let _ = consumer.close().await;
    if is_committed || printer.next_offsets.is_empty() {
        return Ok(());
    }
    // A member can commit only whole fetches, and a group without members accepts any offsets.
    // Another member can have committed further meanwhile.
    let partitions = Vec::from_iter(printer.next_offsets.keys().cloned());
    let committed = client.fetch_group_offsets(group_id, Some(&partitions)).await?;
    // The coordinator refuses the commit if the name is reused after that fetch.
    client.invalidate_topic_metadata(&topic.name);
    let current_id = client.get_topic_metadata(&topic.name).await?.topic_id;
    ensure!(current_id == topic.topic_id, "{} was dropped and created again", topic.name);
    let mut offsets = printer.next_offsets.clone();
    offsets.retain(|partition, offset| committed.get(partition) < Some(&*offset));
    match client.commit_group_offsets(group_id, &offsets).await {
        Err(error) if error.get_code() == Some(ResponseError::UnknownMemberId) => {
            tracing::warn!("another member of {group_id} receives the last printed records again");
            Ok(())
        }
        result => Ok(result?),
    }
}
