//! Refuses a commit of kafkajs or aiokafka that can lack a batch which no node has seen.
//!
//! Each drops a batch only after a Metadata response during the transaction. kafkajs omits it from a
//! retry if that response names a new leader, which has answered another part of the send. aiokafka
//! fails it if that response names no leader, and the batch is older than its timeout.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use forklog_cluster::protocol::{DescribeTransactionBatches, GetCoordinatorState};
use forklog_cluster::{
    ClientRoutes, Cluster, Freshness, MetadataSlot, RequestError, Result, TrafficClass,
    find_participant_shard,
};
use forklog_core::shard::{
    BatchSummary, LatestTransaction, Participant, ProducerEpoch, TransactionId, TransactionKey,
};
use forklog_core::{Feature, ShardId};
use forklog_kafka::protocol::ResponseError;
use forklog_kafka::protocol::messages::metadata_response::MetadataResponseTopic;
use futures::future::try_join_all;
use tokio::time::Instant;

use super::coordinator::{find_shard, get_class};
use crate::client::Client;

/// Bounds a transactional ID's state. Further shards share the versions of the first ones.
const MAX_LEADER_VERSION_COUNT: usize = 128;

fn get_metadata_slot(client: &Client) -> MetadataSlot {
    MetadataSlot::new(client.principal.is_agent(), client.principal.key, &client.client_id)
}

fn get_version_index(shard_id: ShardId) -> usize {
    shard_id as usize % MAX_LEADER_VERSION_COUNT
}

/// The entry at a shard's [`get_version_index`] changes whenever Metadata can name a new leader for it.
pub(super) fn list_leader_versions(routes: &ClientRoutes) -> Vec<u32> {
    let shard_count = routes.map.topology.active_shard_count;
    let mut versions = vec![0u32; (shard_count as usize).min(MAX_LEADER_VERSION_COUNT)];
    for shard_id in 0..shard_count {
        let version = &mut versions[get_version_index(shard_id)];
        *version = version.wrapping_add(routes.get_leader_version(shard_id) as u32);
    }
    versions
}

/// Whether aiokafka keeps no leader for a topic that exists.
pub(crate) fn hides_leaders(topic: &MetadataResponseTopic) -> bool {
    use ResponseError::{InvalidTopicException, UnknownTopicOrPartition};
    ![0, UnknownTopicOrPartition.code(), InvalidTopicException.code()].contains(&topic.error_code)
}

/// Call it before a Metadata response is sent. `lacks_leader` tells whether it lacks one.
pub(crate) fn record_metadata(client: &Client, version: i16, lacks_leader: impl FnOnce() -> bool) {
    if client.profile.may_be_kafkajs_producer()
        || (client.profile.may_be_aiokafka_producer(version) && lacks_leader())
    {
        client.access.cluster.record_metadata_response(get_metadata_slot(client));
    }
}

/// What a connection has added to one transaction.
struct Additions {
    id: TransactionId,
    /// Of its first response.
    start_time: Instant,
    participants: BTreeSet<Participant>,
}

/// The additions of a connection to a coordinator, whose client can be kafkajs or aiokafka.
#[derive(Default)]
pub(super) struct AdditionHistory {
    latest: Option<Additions>,
    /// An addition has failed since the last end of a transaction.
    pub has_failure: bool,
    /// When the connection last ended a transaction, and that one's producer.
    last_end: Option<(ProducerEpoch, Instant)>,
}

impl AdditionHistory {
    pub fn record_addition(&mut self, id: TransactionId, participants: Vec<Participant>) {
        self.latest.take_if(|latest| latest.id != id);
        let create_empty =
            || Additions { id, start_time: Instant::now(), participants: BTreeSet::new() };
        self.latest.get_or_insert_with(create_empty).participants.extend(participants);
    }

    pub fn record_end(&mut self, producer: ProducerEpoch) {
        *self = Self { last_end: Some((producer, Instant::now())), ..Self::default() };
    }

    /// Returns an instant before the first batch of `open` was sent, if the connection has carried
    /// all its additions.
    fn find_start_time(&self, open: &LatestTransaction) -> Option<Instant> {
        let latest = self.latest.as_ref().filter(|latest| latest.id == open.transaction.id)?;
        (latest.participants.len() == open.participants.len()).then_some(latest.start_time)
    }
}

/// Also returns the versions of the leaders at the producer's initialization.
async fn find_open_transaction(
    cluster: &Cluster,
    key: &TransactionKey,
    producer: ProducerEpoch,
) -> Result<Option<(LatestTransaction, Vec<u32>)>> {
    let shard_id = find_shard(cluster, key)?;
    let request = GetCoordinatorState { shard_id, key: key.clone() };
    let state = cluster.call_shard_leader(get_class(key), shard_id, request).await?;
    let latest = state.and_then(|state| Some((state.latest?, state.leader_versions)));
    Ok(latest
        .filter(|(open, _)| open.outcome.is_none() && open.transaction.get_producer() == producer))
}

/// The evidence about an open transaction, each of whose logs has a batch.
struct CommitCheck<'a> {
    client: &'a Client,
    class: TrafficClass,
    open: &'a LatestTransaction,
    history: &'a AdditionHistory,
    summaries: Vec<(ShardId, BatchSummary)>,
}

impl<'a> CommitCheck<'a> {
    /// Returns `None` if a log is known to lack a batch.
    async fn read_summaries(
        client: &'a Client,
        open: &'a LatestTransaction,
        history: &'a AdditionHistory,
    ) -> Result<Option<Self>> {
        let cluster = &client.access.cluster;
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
        let calls = logs_by_shard.into_iter().map(|(shard_id, logs)| async move {
            let id = open.transaction.id;
            let request = DescribeTransactionBatches { shard_id, class, id, logs };
            let summary = cluster.call_shard_leader(class, shard_id, request).await?;
            Ok::<_, RequestError>(summary.map(|summary| (shard_id, summary)))
        });
        let summaries: Option<_> = try_join_all(calls).await?.into_iter().collect();
        Ok(summaries.map(|summaries| Self { client, class, open, history, summaries }))
    }

    async fn may_have_read_metadata(&self, start_time: Option<Instant>) -> bool {
        let Some(start_time) = start_time else { return true };
        let (routes, slot) = (self.client.create_routes(), get_metadata_slot(self.client));
        let cluster = &self.client.access.cluster;
        cluster.may_have_sent_metadata(&routes, self.class, slot, start_time).await
    }

    /// For kafkajs, whose Metadata is not older than `initial_versions`.
    async fn may_lack_rerouted_batch(&self, initial_versions: &[u32]) -> Result<bool> {
        let cluster = &self.client.access.cluster;
        let start_time =
            self.history.find_start_time(self.open).filter(|_| !self.history.has_failure);
        let is_log = |participant: &&Participant| matches!(participant, Participant::Log(_));
        let log_count = self.open.participants.iter().filter(is_log).count();
        if log_count == 0 || (log_count == 1 && start_time.is_some()) {
            return Ok(false);
        }
        if cluster.config.is_replay_node() {
            cluster.read_map(Freshness::Leased).await?;
        }
        let routes = self.client.create_routes();
        let versions = list_leader_versions(&routes);
        let has_new_leader = |&(shard_id, summary): &(ShardId, BatchSummary)| {
            let index = get_version_index(shard_id);
            summary.term > routes.find_shard_leader(shard_id).0
                || versions.get(index) != initial_versions.get(index)
        };
        // The partition of a lost addition is no participant, and can be in any shard.
        let has_move = self.summaries.iter().any(has_new_leader)
            || (start_time.is_none() && versions != initial_versions);
        Ok(has_move && self.may_have_read_metadata(start_time).await)
    }

    /// For aiokafka, which creates a partition's second batch only once its addition has succeeded.
    async fn may_lack_expired_batch(&self) -> bool {
        let summaries = || self.summaries.iter().map(|(_, summary)| summary);
        let timeouts = summaries().filter_map(|summary| summary.batch_timeout_ms);
        let Some(timeout) = timeouts.min().map(|ms| Duration::from_millis(ms.into())) else {
            return false;
        };
        let transaction = &self.open.transaction;
        // A first batch can be older than its transaction, but not than the previous one's end.
        let is_recent_end = |(producer, end_time): (ProducerEpoch, Instant)| {
            producer == transaction.get_producer() && end_time.elapsed() < timeout
        };
        if summaries().any(|summary| summary.has_gap) {
            return !self.history.last_end.is_some_and(is_recent_end);
        }
        let age = self.history.find_start_time(self.open).map_or_else(
            || {
                let now_ms =
                    self.client.access.cluster.gossip.get_view().clock.get_append_time_ms();
                // Half of the timeout allows for the difference between the clocks of two nodes.
                let age_ms = (now_ms - transaction.start_time_ms).max(0).cast_unsigned();
                Duration::from_millis(age_ms) + timeout / 2
            },
            |start_time| start_time.elapsed(),
        );
        age >= timeout && self.may_have_read_metadata(Instant::now().checked_sub(age)).await
    }
}

/// Call it before a commit. `may_omit_batches` selects the rule for kafkajs.
pub(super) async fn check_batches(
    client: &Client,
    (key, producer): (&TransactionKey, ProducerEpoch),
    may_omit_batches: bool,
    history: &AdditionHistory,
) -> Result<()> {
    let cluster = &client.access.cluster;
    if !cluster.supports(Feature::TransactionGuards) {
        return Ok(());
    }
    let Some((open, versions)) = find_open_transaction(cluster, key, producer).await? else {
        return Ok(());
    };
    let may_lack_batch = match CommitCheck::read_summaries(client, &open, history).await? {
        Some(check) if may_omit_batches => check.may_lack_rerouted_batch(&versions).await?,
        Some(check) => check.may_lack_expired_batch().await,
        None => true,
    };
    // An earlier attempt of the request can have ended the transaction meanwhile.
    let is_same =
        |(current, _): (LatestTransaction, _)| current.transaction.id == open.transaction.id;
    if may_lack_batch && find_open_transaction(cluster, key, producer).await?.is_some_and(is_same) {
        return Err(RequestError::new(
            ResponseError::InvalidTxnState,
            "a partition of the transaction lacks a batch, or the client can have dropped one after a change of leader",
        ));
    }
    Ok(())
}
