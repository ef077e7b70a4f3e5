//! Reads what the transactions of the last seconds have written to the shards that this node leads.

use std::sync::Arc;

use forklog_cluster::protocol::{
    GetHistoryPositions, HistoryPosition, ListTransactionWrites, ResponseTo,
};
use forklog_cluster::{RequestError, Result};
use forklog_core::Feature;
use forklog_replication::Priority;
use futures::future::try_join_all;

use crate::machine::ShardMachine;
use crate::service::ShardService;

pub(crate) async fn read_positions(
    service: &ShardService,
    GetHistoryPositions { split_counts }: GetHistoryPositions,
) -> ResponseTo<GetHistoryPositions> {
    let reads = split_counts.into_iter().map(|(shard_id, split_count)| {
        let read = move |ShardMachine { shard, .. }: &mut ShardMachine, term, _| {
            let index = shard.get_history_position();
            Some((shard_id, HistoryPosition { term, index, split_count }))
        };
        service.router.host_for(shard_id).read_leased_or_confirmed(Priority::Low, shard_id, read)
    });
    Ok(try_join_all(Vec::from_iter(reads)).await?)
}

pub(crate) async fn list_writes(
    service: &ShardService,
    request: ListTransactionWrites,
) -> ResponseTo<ListTransactionWrites> {
    let ListTransactionWrites {
        positions,
        owner_ids,
        includes_groups,
        requires_quorum,
        partitions,
    } = request;
    let logs = Arc::new((owner_ids, partitions));
    let includes_metadata = service.cluster.supports(Feature::CompleteCopiedOffsets);
    let reads = positions.into_iter().map(|(shard_id, position)| {
        let logs = logs.clone();
        let read = move |ShardMachine { shard, .. }: &mut ShardMachine, term, is_confirmed: bool| {
            (is_confirmed || !requires_quorum).then(|| {
                shard.check_split_count(position.split_count)?;
                let logs = (&logs.0, logs.1.as_ref());
                let writes = shard.list_transaction_writes(position.index, logs, includes_groups, includes_metadata);
                writes.filter(|_| term == position.term).ok_or_else(|| {
                    RequestError::not_leader(format!(
                        "shard {shard_id} has had an election or too many transactions meanwhile; retry"
                    ))
                })
            })
        };
        service.router.host_for(shard_id).read_leased_or_confirmed(Priority::Low, shard_id, read)
    });
    let results = try_join_all(Vec::from_iter(reads)).await?;
    Ok(results.into_iter().collect::<Result<Vec<_>>>()?.concat())
}
