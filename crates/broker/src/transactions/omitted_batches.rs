//! Refuses a commit of kafkajs or aiokafka that can lack a batch.
//!
//! kafkajs omits a batch only from a send to several nodes, whose partition has a new leader by the retry.
//! No node need have seen that batch. But its partition was added, and so it either has no batch in
//! the transaction, or got its first one from an earlier leader, or through another node than the
//! producer's previous one. aiokafka fails a batch only while its partition has no leader.

use std::collections::{BTreeMap, BTreeSet};

use forklog_cluster::protocol::{GetCoordinatorState, HasTransactionBatches};
use forklog_cluster::{
    Cluster, Freshness, RequestError, Result, TrafficClass, find_participant_shard,
};
use forklog_core::shard::{
    LatestTransaction, Participant, ProducerEpoch, TransactionId, TransactionKey,
};
use forklog_core::{Feature, LogId};
use forklog_kafka::protocol::ResponseError;
use futures::future::try_join_all;

use super::coordinator::{find_shard, get_class};

/// The logs that a connection has added to its latest transaction through a replay node. That client's
/// leaders also move with the set of replay nodes, which no shard records.
pub(super) struct ReplayAdditions {
    id: TransactionId,
    /// Of that set, at the first addition.
    replay_version: u32,
    log_ids: BTreeSet<LogId>,
}

impl ReplayAdditions {
    /// Continues `previous` if that is of the transaction `id`.
    pub fn extend_logs(
        previous: Option<Box<Self>>,
        (id, replay_version): (TransactionId, u32),
        log_ids: Vec<LogId>,
    ) -> Box<Self> {
        let create_empty = || Box::new(Self { id, replay_version, log_ids: BTreeSet::new() });
        let mut additions = previous.filter(|other| other.id == id).unwrap_or_else(create_empty);
        additions.log_ids.extend(log_ids);
        additions
    }
}

/// Whether the set of replay nodes is known to be the one with which all `log_count` logs were added.
async fn has_same_replay_nodes(
    cluster: &Cluster,
    (id, log_count): (TransactionId, usize),
    additions: Option<&ReplayAdditions>,
) -> Result<bool> {
    let version = cluster.read_map(Freshness::Leased).await?.replay.version;
    Ok(additions.is_some_and(|additions| {
        (additions.id, additions.replay_version, additions.log_ids.len())
            == (id, version, log_count)
    }))
}

async fn find_open_transaction(
    cluster: &Cluster,
    key: &TransactionKey,
    producer: ProducerEpoch,
) -> Result<Option<LatestTransaction>> {
    let shard_id = find_shard(cluster, key)?;
    let request = GetCoordinatorState { shard_id, key: key.clone() };
    let state = cluster.call_shard_leader(get_class(key), shard_id, request).await?;
    let latest = state.and_then(|state| state.latest);
    Ok(latest.filter(|open| open.outcome.is_none() && open.transaction.get_producer() == producer))
}

async fn has_all_batches(
    cluster: &Cluster,
    open: &LatestTransaction,
    may_omit_batches: bool,
    additions: Option<&ReplayAdditions>,
) -> Result<bool> {
    let (map, mut logs_by_shard) = (cluster.map.load_full(), BTreeMap::<_, Vec<_>>::new());
    for participant in open.participants.iter() {
        if let Participant::Log(log) = participant {
            let shard_id = find_participant_shard(&map, participant).unwrap_or(log.shard_id);
            logs_by_shard.entry(shard_id).or_default().push(*log);
        }
    }
    let class = match open.participants.iter().any(Participant::is_fork) {
        true => TrafficClass::Fork,
        false => get_class(&open.transaction.key),
    };
    let (id, log_count) = (open.transaction.id, logs_by_shard.values().flatten().count());
    let requires_one_term = may_omit_batches && log_count > 1;
    if requires_one_term
        && cluster.config.is_replay_node()
        && !has_same_replay_nodes(cluster, (id, log_count), additions).await?
    {
        return Ok(false);
    }
    let calls = logs_by_shard.into_iter().map(|(shard_id, logs)| {
        let request = HasTransactionBatches { shard_id, class, id, logs, requires_one_term };
        cluster.call_shard_leader(class, shard_id, request)
    });
    Ok(!try_join_all(calls).await?.contains(&false))
}

/// Call it before a commit.
pub(super) async fn check_batches(
    cluster: &Cluster,
    key: &TransactionKey,
    producer: ProducerEpoch,
    may_omit_batches: bool,
    additions: Option<&ReplayAdditions>,
) -> Result<()> {
    if !cluster.supports(Feature::TransactionGuards) {
        return Ok(());
    }
    let Some(open) = find_open_transaction(cluster, key, producer).await? else { return Ok(()) };
    if has_all_batches(cluster, &open, may_omit_batches, additions).await? {
        return Ok(());
    }
    // An earlier attempt of the request can have ended the transaction meanwhile.
    match find_open_transaction(cluster, key, producer).await? {
        Some(current) if current.transaction.id == open.transaction.id => Err(RequestError::new(
            ResponseError::InvalidTxnState,
            "a partition of the transaction has no batch or a new leader, so the commit could lack records",
        )),
        _ => Ok(()),
    }
}
