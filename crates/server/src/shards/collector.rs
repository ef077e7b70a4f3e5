//! Commits the deletion of what no topic retains and no fork pins, in the shards that this node
//! leads. Every deletion rests on a state that the catalog has committed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use forklog_core::catalog::StoppedPin;
use forklog_core::shard::{Shard, ShardCommand, ShardOutput};
use forklog_core::{LogId, ShardId, TopicId};
use forklog_replication::Priority;
use tokio::time::sleep;

use super::ShardMachine;
use crate::cluster::RELEASE_0_2_VERSION;
use crate::controller::{ControllerRequest, Pins};
use crate::error::Result;
use crate::node::{Node, TrafficClass};

const PASS_INTERVAL: Duration = Duration::from_secs(2);
/// These two bound the time that one call or one entry takes on the replication thread.
const OWNERS_PER_PAGE: usize = 2000;
const LOGS_PER_ENTRY: usize = 256;

pub(super) async fn collect_garbage(node: Arc<Node>) {
    // The pin table and the shard's version at each shard's last complete pass.
    let mut collected_versions = BTreeMap::new();
    loop {
        sleep(PASS_INTERVAL).await;
        let shard_ids = node.list_led_shards();
        collected_versions.retain(|shard_id, _| shard_ids.contains(shard_id));
        if shard_ids.is_empty() {
            continue;
        }
        for &shard_id in &shard_ids {
            let _ = node
                .access_shard(Priority::Low, shard_id, |machine| {
                    machine.watchers.remove_cancelled();
                    machine.followers.remove_cancelled();
                })
                .await;
        }
        let table_index = node
            .call_controller::<u64>(TrafficClass::Production, ControllerRequest::GetPinTableIndex);
        let Ok(table_index) = table_index.await else { continue };
        for shard_id in shard_ids {
            let get_version = |machine: &mut ShardMachine| machine.shard.get_collection_version();
            let Ok(shard_version) = node.access_shard(Priority::Low, shard_id, get_version).await
            else {
                continue;
            };
            if collected_versions.get(&shard_id) == Some(&(table_index, shard_version)) {
                continue;
            }
            match collect_shard(&node, shard_id).await {
                Ok(()) => collected_versions.extend([(shard_id, (table_index, shard_version))]),
                Err(error) => tracing::debug!(shard_id, error.message, "a collection pass failed"),
            }
        }
    }
}

async fn list_owners(node: &Node, shard_id: ShardId) -> Result<Vec<TopicId>> {
    let list_group_topics =
        |machine: &mut ShardMachine| machine.shard.get_groups().list_topic_ids();
    let mut owner_ids: BTreeSet<_> =
        node.access_shard(Priority::Low, shard_id, list_group_topics).await?.into_iter().collect();
    let mut first_id = 0;
    loop {
        let list_page = move |machine: &mut ShardMachine| {
            machine
                .shard
                .iter_owners(first_id)
                .take(OWNERS_PER_PAGE)
                .map(|(owner_id, _)| owner_id)
                .collect::<Vec<_>>()
        };
        let page = node.access_shard(Priority::Low, shard_id, list_page).await?;
        owner_ids.extend(&page);
        match page.get(OWNERS_PER_PAGE - 1) {
            Some(last_id) => first_id = last_id + 1,
            None => return Ok(owner_ids.into_iter().collect()),
        }
    }
}

fn is_trim_required(
    shard: &Shard,
    log_id: LogId,
    start: i64,
    pins: &[std::ops::Range<i64>],
) -> bool {
    shard.get_log(log_id).is_some_and(|log| {
        start <= log.get_end_offset()
            && (log.get_start_offset() < start || log.has_deletable_chunks(start, pins))
    })
}

/// One entry deletes a bounded amount, so the command is repeated until nothing is left.
async fn commit_deletion(node: &Arc<Node>, shard_id: ShardId, command: ShardCommand) -> Result<()> {
    while let ShardOutput::DeletionIncomplete =
        node.commit_to_shard(Priority::Low, shard_id, &command).await?
    {}
    Ok(())
}

/// The pins of stopped forks end where this shard has committed.
async fn fetch_pins(
    node: &Arc<Node>,
    shard_id: ShardId,
    topic_logs: Vec<LogId>,
    owner_ids: Vec<TopicId>,
) -> Result<Pins> {
    if node.map.load().protocol_version < RELEASE_0_2_VERSION {
        let request = ControllerRequest::GetPins { shard_id, topic_logs, owner_ids };
        return node.call_controller(TrafficClass::Production, request).await;
    }
    let request = ControllerRequest::GetPinsAndStops { shard_id, topic_logs, owner_ids };
    let (mut pins, stopped_pins): (Pins, Vec<StoppedPin>) =
        node.call_controller(TrafficClass::Production, request).await?;
    if stopped_pins.is_empty() {
        return Ok(pins);
    }
    let stops = crate::fork_stops::get_stops(node, shard_id).await?;
    let topic_ranges = pins.topic_logs.iter_mut().map(|(log_id, _, ranges)| (*log_id, ranges));
    let mut log_ranges = BTreeMap::from_iter(topic_ranges);
    for &mut (owner_id, ref mut partitions) in &mut pins.dropped_owners {
        let get_log_id = |partition| LogId { owner_id, partition };
        log_ranges
            .extend(partitions.iter_mut().map(|(index, ranges)| (get_log_id(*index), ranges)));
    }
    for pin in stopped_pins {
        if let Some(ranges) = log_ranges.get_mut(&pin.log_id) {
            pin.add_to(ranges, &stops);
        }
    }
    Ok(pins)
}

async fn collect_shard(node: &Arc<Node>, shard_id: ShardId) -> Result<()> {
    let map = node.map.load_full();
    let list_topic_logs = move |machine: &mut ShardMachine| {
        let owner_ids = map.iter_topics().map(|topic| topic.placement.root_id);
        let list_logs = |owner_id| {
            machine
                .shard
                .get_logs(owner_id)
                .iter()
                .map(move |(partition, _)| LogId { owner_id, partition: *partition })
        };
        owner_ids.flat_map(list_logs).collect()
    };
    let topic_logs = node.access_shard(Priority::Low, shard_id, list_topic_logs).await?;
    let owner_ids = list_owners(node, shard_id).await?;
    let Pins { catalog_index, topic_logs, mut dropped_owners } =
        fetch_pins(node, shard_id, topic_logs, owner_ids).await?;

    for logs in topic_logs.chunks(LOGS_PER_ENTRY).map(<[_]>::to_vec) {
        let select_logs = move |machine: &mut ShardMachine| {
            let required = logs.into_iter().filter(|(log_id, start, pins)| {
                is_trim_required(&machine.shard, *log_id, *start, pins)
            });
            required.map(|(log_id, start, pins)| (log_id, start, Some(pins))).collect::<Vec<_>>()
        };
        let logs = node.access_shard(Priority::Low, shard_id, select_logs).await?;
        if !logs.is_empty() {
            commit_deletion(node, shard_id, ShardCommand::TrimLogs { logs }).await?;
        }
    }

    while !dropped_owners.is_empty() {
        let take_page = move |machine: &mut ShardMachine| {
            let (mut owners, mut log_count) = (Vec::new(), 0);
            while log_count < LOGS_PER_ENTRY
                && let Some((owner_id, pins)) = dropped_owners.pop()
            {
                let logs = machine.shard.get_logs(owner_id);
                log_count += logs.len().max(1);
                // Without logs, the owner was listed for its group offsets.
                if logs.is_empty() || machine.shard.is_drop_required(owner_id, &pins) {
                    owners.push((owner_id, pins));
                }
            }
            (owners, dropped_owners)
        };
        let owners;
        (owners, dropped_owners) = node.access_shard(Priority::Low, shard_id, take_page).await?;
        if !owners.is_empty() {
            commit_deletion(node, shard_id, ShardCommand::DropOwners { catalog_index, owners })
                .await?;
        }
    }
    Ok(())
}
