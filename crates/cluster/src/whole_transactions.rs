//! The rounds around the reads of a fork's offsets that give it all of each transaction or none. See
//! `docs/internals/committed-reads.md`.

use std::collections::{BTreeMap, BTreeSet};

use forklog_core::fork::{DecidedTransactions, TransactionSelection};
use forklog_core::shard::{Outcome, TransactionStatus, TransactionWrite};
use forklog_core::{ShardId, TopicId};
use futures::future::try_join_all;

use crate::protocol::{
    GetHistoryPositions, GetTransactionStatuses, HistoryPosition, ListTransactionWrites,
};
use crate::{Cluster, RequestError, Result, TrafficClass};

/// Read the group offsets and then the end offsets between [`Self::start`] and [`Self::finish`].
pub struct TransactionObserver<'a> {
    cluster: &'a Cluster,
    owner_ids: BTreeSet<TopicId>,
    includes_groups: bool,
    positions: BTreeMap<ShardId, HistoryPosition>,
    decided: DecidedTransactions,
}

impl<'a> TransactionObserver<'a> {
    /// Observes the logs of `owner_ids` in `shard_ids`. Without those, it observes all shards, and the
    /// groups' offsets of `owner_ids` too.
    pub async fn start(
        cluster: &'a Cluster,
        owner_ids: BTreeSet<TopicId>,
        shard_ids: Option<BTreeSet<ShardId>>,
    ) -> Result<Self> {
        let (map, includes_groups) = (cluster.map.load_full(), shard_ids.is_none());
        let list_all = || map.iter_shards_in_use().chain(map.list_coordinator_shards()).collect();
        let shard_ids = shard_ids.unwrap_or_else(list_all).into_iter();
        let shards = Vec::from_iter(shard_ids.map(|id| (id, map.shard_table.count_splits(id))));
        let call = |leader, split_counts| {
            cluster.call(leader, TrafficClass::Fork, GetHistoryPositions { split_counts })
        };
        let positions = cluster.call_leaders(shards, call).await?.into_iter().flatten().collect();
        let decided = DecidedTransactions::default();
        let mut observer = Self { cluster, owner_ids, includes_groups, positions, decided };
        observer.find_decided_transactions().await?;
        Ok(observer)
    }

    async fn list_writes(&self, requires_quorum: bool) -> Result<Vec<TransactionWrite>> {
        let Self { cluster, includes_groups, .. } = *self;
        let call = |leader, positions| {
            let owner_ids = self.owner_ids.clone();
            let request =
                ListTransactionWrites { positions, owner_ids, includes_groups, requires_quorum };
            cluster.call(leader, TrafficClass::Fork, request)
        };
        Ok(cluster.call_leaders(self.positions.clone(), call).await?.concat())
    }

    /// A transaction with a marker before any of the positions is now complete in each shard, or
    /// committed since its position, or open there.
    async fn find_decided_transactions(&mut self) -> Result<()> {
        let (cluster, map) = (self.cluster, self.cluster.map.load_full());
        let mut open_by_shard = BTreeMap::<ShardId, BTreeSet<_>>::new();
        for TransactionWrite { id, open_key, .. } in self.list_writes(false).await? {
            match open_key {
                None => self.decided.insert(id, true),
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
                self.decided.insert(id, status == TransactionStatus::Decided(Outcome::Committed));
            }
        }
        Ok(())
    }

    /// After a retriable error, start again and repeat the reads.
    pub async fn finish(self) -> Result<TransactionSelection> {
        TransactionSelection::new(&self.decided, &self.list_writes(true).await?).ok_or_else(|| {
            RequestError::timed_out("a transaction has consumed one that was still ending; retry")
        })
    }
}
