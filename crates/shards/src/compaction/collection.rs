//! The collector's part in compaction: commits each new base to the catalog as a fence, and deletes
//! what is behind a fence and not pinned.

use std::collections::{BTreeMap, BTreeSet};

use forklog_cluster::protocol::Pins;
use forklog_cluster::{Result, TrafficClass, commit_command};
use forklog_core::catalog::{BasePins, CatalogCommand};
use forklog_core::shard::{CompactionCommand, PinnedRanges, Shard, ShardCommand};
use forklog_core::{LogId, ShardId};
use forklog_replication::Priority;
use futures::future::try_join_all;

use crate::collector::{commit_deletion, split_pins};
use crate::machine::ShardMachine;
use crate::service::ShardService;

/// Bounds the time that one call takes on the replication thread.
const LOGS_PER_CALL: usize = 64;

/// What one pin table says of a topic's log.
struct LogPins {
    log_id: LogId,
    bases: BasePins,
    /// The committed start and the pins of the log itself, if the topic is live.
    topic: Option<(i64, PinnedRanges)>,
    is_topic_dropped: bool,
}

fn list_deletions(shard: &Shard, pins: LogPins) -> Vec<CompactionCommand> {
    let LogPins { log_id, bases: BasePins { fence, mut ranges }, topic, is_topic_dropped } = pins;
    let Some(state) = shard.get_compaction(log_id) else { return Vec::new() };
    let (mut commands, mut trims) = (Vec::new(), Vec::new());
    let start_offset = topic.as_ref().map_or(0, |(start_offset, _)| *start_offset);
    // A fence that this shard lacks is of a lost history.
    let fence = state.iter_bases().find(|base| *base == fence).unwrap_or_default();
    for base in state.iter_bases() {
        let is_fenced = is_topic_dropped || base.id < fence.id;
        match ranges.remove(&base.id) {
            None if is_fenced => {
                commands.push(CompactionCommand::DeleteBase { base_id: base.id, is_topic_dropped })
            }
            ranges => {
                let end_offset = if is_fenced { i64::MAX } else { start_offset };
                trims.push((base.id, end_offset, ranges.unwrap_or_default()))
            }
        }
    }
    trims.extend(topic.map(|(_, ranges)| (log_id.owner_id, fence.horizon, ranges)));
    for (owner_id, end_offset, ranges) in trims {
        let log = shard.get_log(LogId { owner_id, ..log_id });
        for pins in split_pins(ranges) {
            if log.is_some_and(|log| log.has_deletable_chunks(end_offset, &pins)) {
                commands.push(CompactionCommand::DeleteChunks { owner_id, end_offset, pins });
            }
        }
    }
    commands
}

/// `pins` were requested for `compacted_logs` and their topics, and for all logs of live topics.
pub(crate) async fn collect_bases(
    service: &ShardService,
    shard_id: ShardId,
    compacted_logs: Vec<LogId>,
    pins: &Pins,
) -> Result<()> {
    let log_ids = BTreeSet::from_iter(compacted_logs.into_iter().chain(pins.bases.keys().copied()));
    if log_ids.is_empty() {
        return Ok(());
    }
    let topic_logs = BTreeMap::from_iter(pins.topic_logs.iter().map(|log| (log.0, log)));
    let dropped_ids = BTreeSet::from_iter(pins.dropped_owners.iter().map(|(id, _)| *id));
    for log_ids in Vec::from_iter(log_ids).chunks(LOGS_PER_CALL) {
        let page = Vec::from_iter(log_ids.iter().map(|&log_id| LogPins {
            log_id,
            bases: pins.bases.get(&log_id).cloned().unwrap_or_default(),
            topic: topic_logs.get(&log_id).map(|(_, start, ranges)| (*start, ranges.clone())),
            is_topic_dropped: dropped_ids.contains(&log_id.owner_id),
        }));
        // The read is confirmed and follows the pin table, so no base that it returns precedes a fence.
        let inspect_shard = move |ShardMachine { shard, .. }: &mut ShardMachine, _| {
            let (mut fences, mut commands) = (Vec::new(), Vec::new());
            for pins in page {
                let (log_id, fence_id) = (pins.log_id, pins.bases.fence.id);
                let base = shard.get_base(log_id);
                if shard.check_partition(log_id.owner_id, log_id.partition).is_err() {
                    continue;
                }
                // The pin table can be older than the topic or the partition.
                if base.id != fence_id && !pins.is_topic_dropped {
                    fences.push((log_id, fence_id, base));
                }
                let deletions = list_deletions(shard, pins).into_iter();
                commands
                    .extend(deletions.map(|command| ShardCommand::Compaction { log_id, command }));
            }
            (fences, commands)
        };
        let host = service.router.host_for(shard_id);
        let (fences, commands) =
            host.read_confirmed(Priority::Low, shard_id, inspect_shard).await?;
        if !fences.is_empty() {
            let command = CatalogCommand::SetBaseFences(fences);
            commit_command(&service.cluster, TrafficClass::Production, command).await?.result?;
        }
        try_join_all(
            commands.into_iter().map(|command| commit_deletion(service, shard_id, command)),
        )
        .await?;
    }
    Ok(())
}
