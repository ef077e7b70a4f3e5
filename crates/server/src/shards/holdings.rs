//! Lists what a shard stores only for forks.

use std::collections::BTreeMap;

use forklog_core::catalog::ShardHoldings;
use forklog_core::{LogId, ShardId, TopicId};
use forklog_replication::Priority;

use super::ShardMachine;
use crate::error::Result;
use crate::node::Node;

/// Owners, logs and pages of chunks: about 100 microseconds on the replication thread.
const ITEMS_PER_CALL: usize = 2000;

/// With `fork_id`, it leaves out the tails of other live forks.
pub(super) async fn get_holdings(
    node: &Node,
    shard_id: ShardId,
    fork_id: Option<TopicId>,
) -> Result<ShardHoldings> {
    let (mut tail_bytes, mut held_chunks) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
    // The log and the offset at which the next call starts.
    let mut cursor = Some((LogId { owner_id: 0, partition: 0 }, 0));
    while let Some((first_log_id, first_offset)) = cursor {
        let map = node.map.load_full();
        let list_page = move |ShardMachine { shard, .. }: &mut ShardMachine| {
            let (mut budget, mut held_logs) = (ITEMS_PER_CALL, Vec::new());
            for (owner_id, is_dropped) in shard.iter_owners(first_log_id.owner_id) {
                if budget == 0 {
                    return (tail_bytes, held_logs, Some((LogId { owner_id, partition: 0 }, 0)));
                }
                budget -= 1;
                let logs = shard.get_logs(owner_id);
                if !is_dropped && map.get_topic_by_id(owner_id).is_none() {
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
                    let mut offsets =
                        start..if is_dropped { i64::MAX } else { log.get_start_offset() };
                    budget = budget.saturating_sub(1);
                    held_logs.push((log_id, log.list_held_chunks(&mut offsets, &mut budget)));
                    if !offsets.is_empty() {
                        return (tail_bytes, held_logs, Some((log_id, offsets.start)));
                    }
                }
            }
            (tail_bytes, held_logs, None)
        };
        let held_logs;
        (tail_bytes, held_logs, cursor) =
            node.access_shard(Priority::Low, shard_id, list_page).await?;
        for (log_id, chunks) in held_logs {
            held_chunks.entry(log_id).or_default().extend(chunks);
        }
    }
    let held_chunks = held_chunks.into_iter().filter(|(_, chunks)| !chunks.is_empty()).collect();
    Ok(ShardHoldings { held_chunks, tail_bytes, ..ShardHoldings::default() })
}
