//! The rounds around the reads of a fork's offsets that give it all of each transaction or none. See
//! `docs/internals/committed-reads.md`.

use std::collections::{BTreeMap, BTreeSet};

use forklog_core::catalog::ClusterMap;
use forklog_core::fork::{DecidedTransactions, TransactionSelection};
use forklog_core::shard::{Outcome, TransactionStatus, TransactionWrite};
use forklog_core::{Feature, ShardId, TopicId};
use futures::future::try_join_all;

use crate::protocol::{
    GetHistoryPositions, GetTransactionStatuses, HistoryPosition, ListTransactionWrites,
};
use crate::{Cluster, RequestError, Result, TrafficClass};

/// What a [`TransactionObserver`] observes.
#[derive(Default)]
pub struct ObservedLogs {
    pub owner_ids: BTreeSet<TopicId>,
    /// `None` selects all.
    pub partitions: Option<BTreeSet<u32>>,
    /// `None` selects all, and the groups' offsets of `owner_ids` too.
    pub shard_ids: Option<BTreeSet<ShardId>>,
}

/// The order is [`Self::start`], the group offsets, [`Self::find_decided_transactions`], the end
/// offsets, and [`Self::finish`]. So each commit that precedes a group's offset counts as decided.
pub struct TransactionObserver<'a> {
    cluster: &'a Cluster,
    logs: ObservedLogs,
    positions: BTreeMap<ShardId, HistoryPosition>,
}

impl<'a> TransactionObserver<'a> {
    /// `logs.shard_ids` are those of `map`.
    pub async fn start(cluster: &'a Cluster, map: &ClusterMap, logs: ObservedLogs) -> Result<Self> {
        let list_all = || map.iter_shards_in_use().chain(map.list_coordinator_shards()).collect();
        let shard_ids = logs.shard_ids.clone().unwrap_or_else(list_all).into_iter();
        let shards = Vec::from_iter(shard_ids.map(|id| (id, map.shard_table.count_splits(id))));
        let call = |leader, split_counts| {
            cluster.call(leader, TrafficClass::Fork, GetHistoryPositions { split_counts })
        };
        let positions = cluster.call_leaders(shards, call).await?.into_iter().flatten().collect();
        Ok(Self { cluster, logs, positions })
    }

    async fn list_writes(&self, requires_quorum: bool) -> Result<Vec<TransactionWrite>> {
        let Self { cluster, logs: ObservedLogs { owner_ids, partitions, shard_ids }, .. } = self;
        let partitions =
            partitions.as_ref().filter(|_| cluster.supports(Feature::WideTransactionForks));
        let call = |leader, positions| {
            let request = ListTransactionWrites {
                positions,
                owner_ids: owner_ids.clone(),
                includes_groups: shard_ids.is_none(),
                requires_quorum,
                partitions: partitions.cloned(),
            };
            cluster.call(leader, TrafficClass::Fork, request)
        };
        Ok(cluster.call_leaders(self.positions.clone(), call).await?.concat())
    }

    /// A transaction with a marker before any of the positions is now complete in each shard, or
    /// committed since its position, or open there.
    pub async fn find_decided_transactions(&self) -> Result<DecidedTransactions> {
        let mut decided = DecidedTransactions::default();
        let (cluster, map) = (self.cluster, self.cluster.map.load_full());
        let mut open_by_shard = BTreeMap::<ShardId, BTreeSet<_>>::new();
        for TransactionWrite { id, open_key, .. } in self.list_writes(false).await? {
            match open_key {
                None => decided.insert(id, true),
                Some(key) => {
                    let shard_id = map.find_coordinator_shard(key.compute_hash()).unwrap_or(0);
                    open_by_shard.entry(shard_id).or_default().insert((*key, id));
                }
            }
        }
        let calls = open_by_shard.iter().map(|(&shard_id, open)| {
            let (class, transactions) = (TrafficClass::Fork, open.iter().cloned().collect());
            let request = GetTransactionStatuses { shard_id, class, transactions };
            cluster.call_shard_leader(class, shard_id, request)
        });
        let statuses = try_join_all(Vec::from_iter(calls)).await?.concat();
        for ((_, id), status) in open_by_shard.into_values().flatten().zip(statuses) {
            if status != TransactionStatus::Open {
                decided.insert(id, status == TransactionStatus::Decided(Outcome::Committed));
            }
        }
        Ok(decided)
    }

    /// After a retriable error, start again and repeat the reads.
    pub async fn finish(self, decided: &DecidedTransactions) -> Result<TransactionSelection> {
        TransactionSelection::new(decided, &self.list_writes(true).await?).ok_or_else(|| {
            RequestError::timed_out("a transaction has consumed one that was still ending; retry")
        })
    }
}
