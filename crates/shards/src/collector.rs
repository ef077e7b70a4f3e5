//! Commits the deletion of what no topic retains and no fork pins, in the shards that this node
//! leads. Every deletion rests on a state that the catalog has committed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use forklog_cluster::protocol::{GetExactPins, GetPinTableIndex, Pins};
use forklog_cluster::{Result, TrafficClass};
use forklog_core::catalog::{MergedPin, add_pinned_range};
use forklog_core::fork::is_base_id;
use forklog_core::shard::{PinnedRanges, Shard, ShardCommand, ShardOutput};
use forklog_core::{LogId, ShardId, TopicId};
use forklog_groups::GroupCommand;
use forklog_replication::Priority;

use crate::compaction::collect_bases;
use crate::fork_stops::get_stops;
use crate::machine::ShardMachine;
use crate::paging::list_ids_in_pages;
use crate::service::ShardService;

const PASS_INTERVAL: Duration = Duration::from_secs(2);
/// These two bound the time that one call or one entry takes on the replication thread.
const OWNERS_PER_PAGE: usize = 2000;
/// An item is a log, a pinned range or a committed offset.
const ITEMS_PER_ENTRY: usize = 512;

pub(crate) async fn collect_garbage(service: Arc<ShardService>) {
    // The pin table and the shard's version at each shard's last complete pass.
    let mut collected_versions = BTreeMap::new();
    loop {
        service.wait_for_deletion_pass(PASS_INTERVAL).await;
        let shard_ids = service.list_led_complete_shards();
        collected_versions.retain(|shard_id, _| shard_ids.contains(shard_id));
        if shard_ids.is_empty() {
            continue;
        }
        for &shard_id in &shard_ids {
            let _ = sweep_watchers(&service, shard_id).await;
        }
        let table_index =
            service.cluster.call_controller(TrafficClass::Production, GetPinTableIndex);
        let Ok(table_index) = table_index.await else { continue };
        for shard_id in shard_ids {
            let get_version = |machine: &mut ShardMachine| machine.shard.get_collection_version();
            let Ok(shard_version) =
                service.access_shard(Priority::Low, shard_id, get_version).await
            else {
                continue;
            };
            if collected_versions.get(&shard_id) == Some(&(table_index, shard_version)) {
                continue;
            }
            match collect_shard(&service, shard_id).await {
                Ok(()) => collected_versions.extend([(shard_id, (table_index, shard_version))]),
                Err(error) => tracing::debug!(shard_id, error.message, "a collection pass failed"),
            }
        }
    }
}

/// `list_page` returns at most [`OWNERS_PER_PAGE`] ascending IDs, from the given one.
async fn list_ids(
    service: &ShardService,
    shard_id: ShardId,
    list_page: fn(&Shard, TopicId) -> Vec<TopicId>,
) -> Result<Vec<TopicId>> {
    let read_page = |first_id| {
        let list = move |machine: &mut ShardMachine| list_page(&machine.shard, first_id);
        service.access_shard(Priority::Low, shard_id, list)
    };
    list_ids_in_pages(0, OWNERS_PER_PAGE, read_page).await
}

/// Removes cancelled watchers and expired subscriptions.
async fn sweep_watchers(service: &ShardService, shard_id: ShardId) -> Result<()> {
    let mut has_pages = [true; 2];
    while has_pages.contains(&true) {
        let sweep_page = move |machine: &mut ShardMachine| {
            machine.subscriptions.remove_expired();
            [
                has_pages[0] && machine.watchers.sweep_page(),
                has_pages[1] && machine.continuous_watchers.sweep_page(),
            ]
        };
        has_pages = service.access_shard(Priority::Low, shard_id, sweep_page).await?;
    }
    Ok(())
}

/// Splits `pins` into lists of bounded length, which together leave the same offsets unpinned.
pub(crate) fn split_pins(pins: PinnedRanges) -> Vec<PinnedRanges> {
    if pins.len() <= ITEMS_PER_ENTRY {
        return vec![pins];
    }
    // Consecutive lists share a pin, which each extends over the gaps of the others.
    let create_list = |first_index: usize| {
        let end_index = pins.len().min(first_index + ITEMS_PER_ENTRY);
        let mut list = pins[first_index..end_index].to_vec();
        if first_index > 0 {
            list[0].start = 0;
        }
        if end_index < pins.len() {
            list[ITEMS_PER_ENTRY - 1].end = i64::MAX;
        }
        list
    };
    (0..pins.len()).step_by(ITEMS_PER_ENTRY - 1).map(create_list).collect()
}

/// Like [`split_pins`]. Each result pins the whole of the partitions that it leaves to the others.
fn split_owner_pins(pins: Vec<(u32, PinnedRanges)>) -> Vec<Vec<(u32, PinnedRanges)>> {
    let range_count: usize = pins.iter().map(|(_, ranges)| ranges.len()).sum();
    if range_count <= pins.len() + ITEMS_PER_ENTRY {
        return vec![pins];
    }
    let whole_log = Vec::from_iter(Some(0..i64::MAX));
    let whole_pins =
        Vec::from_iter(pins.iter().map(|(partition, _)| (*partition, whole_log.clone())));
    // Each result names all partitions, so it takes as many ranges. That keeps their total size linear.
    let max_range_count = ITEMS_PER_ENTRY.max(pins.len());
    let (mut results, mut range_count) = (Vec::<Vec<_>>::new(), usize::MAX);
    for (index, (_, ranges)) in pins.into_iter().enumerate() {
        for (list_index, list) in split_pins(ranges).into_iter().enumerate() {
            range_count = range_count.saturating_add(list.len());
            if list_index > 0 || range_count > max_range_count {
                results.push(whole_pins.clone());
                range_count = list.len();
            }
            results.last_mut().expect("the first list adds one")[index].1 = list;
        }
    }
    results
}

/// `DropOwners` would delete all their committed offsets in one entry.
async fn delete_group_offsets(
    service: &ShardService,
    shard_id: ShardId,
    owner_ids: &[TopicId],
) -> Result<()> {
    loop {
        let owner_ids = owner_ids.to_vec();
        let list_page = move |machine: &mut ShardMachine| {
            let offsets =
                owner_ids.iter().flat_map(|&id| machine.shard.get_groups().iter_topic_offsets(id));
            let page = Vec::from_iter(offsets.take(ITEMS_PER_ENTRY));
            let commands =
                page.chunk_by(|a, b| a.0 == b.0).map(|offsets| GroupCommand::DeleteOffsets {
                    key: offsets[0].0.clone(),
                    partitions: offsets.iter().map(|(_, partition)| *partition).collect(),
                });
            (page.len() == ITEMS_PER_ENTRY).then(|| Vec::from_iter(commands))
        };
        let Some(commands) = service.access_shard(Priority::Low, shard_id, list_page).await? else {
            return Ok(());
        };
        let time_ms = service.cluster.gossip.get_view().clock.get_append_time_ms();
        let commit = |command| async move {
            service
                .commit_to_shard(Priority::Low, shard_id, &ShardCommand::Group { time_ms, command })
                .await
        };
        futures::future::try_join_all(commands.into_iter().map(commit)).await?;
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
pub(crate) async fn commit_deletion(
    service: &ShardService,
    shard_id: ShardId,
    command: ShardCommand,
) -> Result<()> {
    while let ShardOutput::DeletionIncomplete =
        service.commit_to_shard(Priority::Low, shard_id, &command).await?
    {}
    Ok(())
}

/// The reads are confirmed, since an incomplete merge list would misplace the ranges.
async fn resolve_merged_pins(
    service: &ShardService,
    shard_id: ShardId,
    pins: Vec<MergedPin>,
) -> Result<Vec<(LogId, std::ops::Range<i64>)>> {
    let mut pins = pins.into_iter().flat_map(MergedPin::split_ranges).peekable();
    let mut ranges = Vec::new();
    while pins.peek().is_some() {
        let page = Vec::from_iter(pins.by_ref().take(ITEMS_PER_ENTRY));
        let read = service.router.host_for(shard_id).read_confirmed(
            Priority::Low,
            shard_id,
            move |machine, _| {
                Vec::from_iter(page.iter().flat_map(|pin| pin.list_ranges(&machine.shard)))
            },
        );
        ranges.extend(read.await?);
    }
    ranges.sort_unstable_by_key(|(_, range)| range.start);
    Ok(ranges)
}

/// The pins of stopped forks end where this shard has committed, and its merge lists place those
/// below a continuous fork.
pub(crate) async fn fetch_pins(
    service: &ShardService,
    shard_id: ShardId,
    topic_logs: Vec<LogId>,
    owner_ids: Vec<TopicId>,
) -> Result<Pins> {
    let request = GetExactPins { shard_id, topic_logs, owner_ids };
    let (mut pins, stopped_pins, merged_pins) =
        service.cluster.call_controller(TrafficClass::Production, request).await?;
    if stopped_pins.is_empty() && merged_pins.is_empty() {
        return Ok(pins);
    }
    let merged_ranges = resolve_merged_pins(service, shard_id, merged_pins).await?;
    let stops = get_stops(service, shard_id).await?;
    let topic_ranges = pins.topic_logs.iter_mut().map(|(log_id, _, ranges)| (*log_id, ranges));
    let mut log_ranges = BTreeMap::from_iter(topic_ranges);
    for &mut (owner_id, ref mut partitions) in &mut pins.dropped_owners {
        let get_log_id = |partition| LogId { owner_id, partition };
        log_ranges
            .extend(partitions.iter_mut().map(|(index, ranges)| (get_log_id(*index), ranges)));
    }
    for (log_id, range) in merged_ranges {
        if let Some(ranges) = log_ranges.get_mut(&log_id) {
            add_pinned_range(ranges, range);
        }
    }
    for pin in stopped_pins {
        if let Some(ranges) = log_ranges.get_mut(&pin.log_id) {
            pin.add_to(ranges, &stops);
        }
    }
    Ok(pins)
}

async fn collect_shard(service: &ShardService, shard_id: ShardId) -> Result<()> {
    let map = service.cluster.map.load_full();
    let list_topic_logs = move |machine: &mut ShardMachine| {
        let owner_ids = map.iter_topics().map(|topic| topic.placement.root_id);
        let list_logs = |owner_id| {
            machine
                .shard
                .get_logs(owner_id)
                .iter()
                .map(move |(partition, _)| LogId { owner_id, partition: *partition })
        };
        let compacted_logs = Vec::from_iter(machine.shard.iter_compactions().map(|(id, _)| id));
        let log_ids =
            BTreeSet::from_iter(owner_ids.flat_map(list_logs).chain(compacted_logs.clone()));
        (Vec::from_iter(log_ids), compacted_logs)
    };
    let (topic_logs, compacted_logs) =
        service.access_shard(Priority::Low, shard_id, list_topic_logs).await?;
    let list_owners = |shard: &Shard, first_id| {
        shard.iter_owners(first_id).take(OWNERS_PER_PAGE).map(|(owner_id, _)| owner_id).collect()
    };
    let list_group_topics = |shard: &Shard, first_id| {
        shard.get_groups().iter_topic_ids(first_id).take(OWNERS_PER_PAGE).collect()
    };
    let group_topic_ids = list_ids(service, shard_id, list_group_topics).await?;
    let mut owner_ids = BTreeSet::from_iter(list_ids(service, shard_id, list_owners).await?);
    owner_ids.extend(&group_topic_ids);
    owner_ids.extend(compacted_logs.iter().map(|log_id| log_id.owner_id));
    owner_ids.retain(|&owner_id| !is_base_id(owner_id));
    let pins = fetch_pins(service, shard_id, topic_logs, Vec::from_iter(owner_ids)).await?;
    collect_bases(service, shard_id, compacted_logs, &pins).await?;
    let Pins { catalog_index, topic_logs, dropped_owners, .. } = pins;
    trim_logs(service, shard_id, topic_logs).await?;
    let dropped_ids = dropped_owners.iter().map(|(owner_id, _)| *owner_id);
    let consumed_ids =
        Vec::from_iter(dropped_ids.filter(|id| group_topic_ids.binary_search(id).is_ok()));
    for owner_ids in consumed_ids.chunks(ITEMS_PER_ENTRY) {
        delete_group_offsets(service, shard_id, owner_ids).await?;
    }
    drop_owners(service, shard_id, catalog_index, dropped_owners).await
}

async fn trim_logs(
    service: &ShardService,
    shard_id: ShardId,
    logs: Vec<(LogId, i64, PinnedRanges)>,
) -> Result<()> {
    let split_log =
        |(log_id, start, pins)| split_pins(pins).into_iter().map(move |pins| (log_id, start, pins));
    let mut pending = Vec::from_iter(logs.into_iter().flat_map(split_log));
    while !pending.is_empty() {
        let take_page = move |machine: &mut ShardMachine| {
            let (mut logs, mut item_count) = (Vec::new(), 0);
            while item_count < ITEMS_PER_ENTRY
                && let Some((log_id, start, pins)) = pending.pop()
            {
                item_count += 1 + pins.len();
                if is_trim_required(&machine.shard, log_id, start, &pins) {
                    logs.push((log_id, start, Some(pins)));
                }
            }
            (logs, pending)
        };
        let logs;
        (logs, pending) = service.access_shard(Priority::Low, shard_id, take_page).await?;
        if !logs.is_empty() {
            commit_deletion(service, shard_id, ShardCommand::TrimLogs { logs }).await?;
        }
    }
    Ok(())
}

async fn drop_owners(
    service: &ShardService,
    shard_id: ShardId,
    catalog_index: u64,
    owners: Vec<(TopicId, Vec<(u32, PinnedRanges)>)>,
) -> Result<()> {
    let split_owner =
        |(owner_id, pins)| split_owner_pins(pins).into_iter().map(move |pins| (owner_id, pins));
    let mut pending = Vec::from_iter(owners.into_iter().flat_map(split_owner));
    while !pending.is_empty() {
        let take_page = move |ShardMachine { shard, .. }: &mut ShardMachine| {
            let (mut owners, mut item_count) = (Vec::new(), 0);
            while item_count < ITEMS_PER_ENTRY
                && let Some((owner_id, pins)) = pending.pop()
            {
                let logs = shard.get_logs(owner_id);
                let offsets = shard.get_groups().iter_topic_offsets(owner_id);
                item_count += 1 + logs.len() + offsets.take(ITEMS_PER_ENTRY).count();
                item_count += pins.iter().map(|(_, ranges)| ranges.len()).sum::<usize>();
                // Without logs, the owner was listed for its group offsets.
                if logs.is_empty() || shard.is_drop_required(owner_id, &pins) {
                    owners.push((owner_id, pins));
                }
            }
            (owners, pending)
        };
        let owners;
        (owners, pending) = service.access_shard(Priority::Low, shard_id, take_page).await?;
        if !owners.is_empty() {
            commit_deletion(service, shard_id, ShardCommand::DropOwners { catalog_index, owners })
                .await?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// (partition, start, end) of each unpinned range.
    fn list_gaps(pins: &[(u32, PinnedRanges)]) -> BTreeSet<(u32, i64, i64)> {
        let mut gaps = BTreeSet::new();
        for (partition, ranges) in pins {
            let starts = [0].into_iter().chain(ranges.iter().map(|pin| pin.end));
            let ends = ranges.iter().map(|pin| pin.start).chain([i64::MAX]);
            let bounds = starts.zip(ends).filter(|(start, end)| start < end);
            gaps.extend(bounds.map(|(start, end)| (*partition, start, end)));
        }
        gaps
    }

    #[test]
    fn the_pins_of_a_wide_owner_are_split_in_linear_space() {
        let pins = Vec::from_iter((0..2000).map(|partition| (partition, vec![0..5, 10..15])));
        let results = split_owner_pins(pins.clone());
        assert_eq!(results.len(), 2);
        let gaps = BTreeSet::from_iter(results.iter().flat_map(|pins| list_gaps(pins)));
        assert_eq!(gaps, list_gaps(&pins));
    }

    #[test]
    fn split_pins_are_bounded_and_leave_the_same_gaps() {
        for pin_count in [0, 1, 511, 512, 513, 1022, 1023, 1024, 3000] {
            let ranges = Vec::from_iter((1..=pin_count).map(|index| 10 * index..10 * index + 5));
            let pins = vec![(0, ranges.clone()), (3, Vec::new()), (7, ranges)];
            let results = split_owner_pins(pins.clone());
            for result in &results {
                assert_eq!(result.len(), pins.len());
                assert!(
                    result.iter().flat_map(|(_, ranges)| ranges).count() <= ITEMS_PER_ENTRY + 3
                );
            }
            assert_eq!(
                BTreeSet::from_iter(results.iter().flat_map(|pins| list_gaps(pins))),
                list_gaps(&pins)
            );
        }
    }
}
