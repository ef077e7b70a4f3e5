//! Measures logs, and lists what a shard stores only for forks.

use std::collections::BTreeMap;
use std::sync::Arc;

use forklog_cluster::Result;
use forklog_core::catalog::ShardHoldings;
use forklog_core::fork::is_base_id;
use forklog_core::shard::Log;
use forklog_core::{LogId, ShardId, TopicId};
use forklog_replication::Priority;

use crate::machine::ShardMachine;
use crate::service::ShardService;

/// Owners, logs and pages of chunks: about 100 microseconds on the replication thread.
const ITEMS_PER_CALL: usize = 2000;

/// With `fork_id`, it leaves out the tails of other live forks.
pub(crate) async fn get_holdings(
    service: &ShardService,
    shard_id: ShardId,
    fork_id: Option<TopicId>,
) -> Result<ShardHoldings> {
    let (mut tail_bytes, mut held_chunks) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
    // The log and the offset at which the next call starts.
    let mut cursor = Some((LogId { owner_id: 0, partition: 0 }, 0));
    while let Some((first_log_id, first_offset)) = cursor {
        let map = service.cluster.map.load_full();
        let list_page = move |ShardMachine { shard, .. }: &mut ShardMachine| {
            let (mut budget, mut held_logs) = (ITEMS_PER_CALL, Vec::new());
            let topic_ids = shard.map_bases_to_topics();
            for (owner_id, mut is_dropped) in shard.iter_owners(first_log_id.owner_id) {
                // The log of the live topic whose current base this owner is.
                let mut topic_log = None;
                if let Some(&topic_id) = topic_ids.get(&owner_id) {
                    let Some(&(partition, _)) = shard.get_logs(owner_id).first() else { continue };
                    let log_id = LogId { owner_id: topic_id, partition };
                    let current_id = shard.get_base(log_id).id;
                    is_dropped |= map.get_topic_by_id(topic_id).is_none() || owner_id < current_id;
                    topic_log = shard.get_log(log_id).filter(|_| owner_id == current_id);
                }
                if is_base_id(owner_id) && !is_dropped && topic_log.is_none() {
                    continue;
                }
                if budget == 0 {
                    return (tail_bytes, held_logs, Some((LogId { owner_id, partition: 0 }, 0)));
                }
                budget -= 1;
                let logs = shard.get_logs(owner_id);
                if !is_dropped && topic_log.is_none() && map.get_topic_by_id(owner_id).is_none() {
                    if fork_id.is_none_or(|id| id == owner_id) {
                        budget = budget.saturating_sub(logs.len());
                        tail_bytes
                            .push((owner_id, logs.iter().map(|(_, log)| log.count_bytes()).sum()));
                    }
                    continue;
                }
                let logs =
                    logs.iter().map(|&(partition, ref log)| (LogId { owner_id, partition }, log));
                for (log_id, log) in logs.skip_while(|(log_id, _)| *log_id < first_log_id) {
                    let start = if log_id == first_log_id { first_offset } else { 0 };
                    let mut offsets = start..if is_dropped {
                        i64::MAX
                    } else if let Some(topic_log) = topic_log {
                        topic_log.get_start_offset()
                    } else {
                        shard.get_retained_start(log_id, log)
                    };
                    budget = budget.saturating_sub(1);
                    let chunks = log.list_held_chunks(&mut offsets, &mut budget);
                    let remainder =
                        log.find_held_remainder(offsets.end).filter(|_| offsets.is_empty());
                    held_logs.push((log_id, chunks.chain(remainder)));
                    if !offsets.is_empty() {
                        return (tail_bytes, held_logs, Some((log_id, offsets.start)));
                    }
                }
            }
            (tail_bytes, held_logs, None)
        };
        let held_logs;
        (tail_bytes, held_logs, cursor) =
            service.access_shard(Priority::Low, shard_id, list_page).await?;
        for (log_id, chunks) in held_logs {
            held_chunks.entry(log_id).or_default().extend(chunks);
        }
    }
    let held_chunks = held_chunks.into_iter().filter(|(_, chunks)| !chunks.is_empty()).collect();
    Ok(ShardHoldings { held_chunks, tail_bytes, ..ShardHoldings::default() })
}

/// Bounds the time that one call takes on the replication thread.
const OWNERS_PER_CALL: usize = 256;

/// The bytes of each log of `owner_ids` in this node's shards, by owner and partition.
pub async fn measure_logs(
    service: &ShardService,
    owner_ids: Arc<[TopicId]>,
) -> BTreeMap<(TopicId, u32), u64> {
    let mut sizes = BTreeMap::new();
    let shard_ids = Vec::from_iter(service.router.get_status().keys().copied());
    for page in owner_ids.chunks(OWNERS_PER_CALL) {
        for &shard_id in &shard_ids {
            let owner_ids = page.to_vec();
            let shard_sizes = service.access_shard(Priority::Low, shard_id, move |machine| {
                Vec::from_iter(owner_ids.iter().flat_map(|&owner_id| {
                    let shard = &machine.shard;
                    shard.get_logs(owner_id).iter().map(move |&(partition, ref log)| {
                        let base = shard.get_base_log(LogId { owner_id, partition });
                        (
                            (owner_id, partition),
                            log.count_bytes() + base.map_or(0, Log::count_bytes),
                        )
                    })
                }))
            });
            // A replica that has just left this node has no bytes here.
            sizes.extend(shard_sizes.await.unwrap_or_default());
        }
    }
    sizes
}
