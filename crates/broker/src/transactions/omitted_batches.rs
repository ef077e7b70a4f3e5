//! Refuses a commit of kafkajs or aiokafka that can lack a batch which no node has seen.
//!
//! Each drops a batch only after a Metadata response during the transaction. kafkajs partitions and
//! routes a failed send again, and omits the share of each node that has answered a part of it. aiokafka
//! fails a batch if that response names no leader, and the batch is older than its timeout.

use std::collections::BTreeMap;
use std::time::Duration;

use forklog_cluster::protocol::{DescribeTransactionBatches, GetCoordinatorState};
use forklog_cluster::{
    ClientRoutes, Cluster, Freshness, MetadataSlot, ProducerKey, RequestError, Result,
    TrafficClass, find_participant_shard,
};
use forklog_core::shard::{
    BatchSummary, LatestTransaction, LogParticipant, Participant, ProducerEpoch, TransactionId,
    TransactionKey,
};
use forklog_core::{Feature, ShardId};
use forklog_kafka::protocol::ResponseError;
use forklog_kafka::protocol::messages::metadata_response::MetadataResponseTopic;
use futures::future::{join_all, try_join_all};
use tokio::time::Instant;

use super::coordinator::{find_shard, get_class};
use super::lost_requests::RequestCounter;
use crate::client::Client;

/// Bounds a transactional ID's state. Further shards share the versions of the first ones.
const MAX_LEADER_VERSION_COUNT: usize = 128;
/// kafkajs's default `metadataMaxAge`, for which it can route batches to a lost node.
const MAX_METADATA_AGE: Duration = Duration::from_secs(300);
/// Exceeds kafkajs's first retry backoff of 300 ms. The retry omits only nodes that have answered by then.
const FAILED_ADDITION_MARGIN: Duration = Duration::from_secs(2);

pub(crate) fn create_producer_key(client: &Client, producer: ProducerEpoch) -> ProducerKey {
    ProducerKey::new(client.principal.is_agent(), client.principal.key, producer)
}

/// Returns the earliest instant of each key.
fn collect_earliest<K: Ord>(items: impl Iterator<Item = (K, Instant)>) -> BTreeMap<K, Instant> {
    let mut earliest = BTreeMap::new();
    for (key, time) in items {
        earliest.entry(key).and_modify(|first| *first = time.min(*first)).or_insert(time);
    }
    earliest
}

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
/// `named_count` is `None` if the request is for all topics.
pub(crate) fn record_metadata(
    client: &Client,
    version: i16,
    named_count: Option<usize>,
    lacks_leader: impl FnOnce() -> bool,
) {
    let (cluster, max_limit) = (&client.access.cluster, MetadataSlot::MAX_TOPIC_LIMIT);
    if client.profile.may_be_kafkajs_producer(version) {
        let slot = get_metadata_slot(client);
        cluster.record_metadata_response(slot);
        for limit in named_count.iter().flat_map(|&count| count.clamp(1, max_limit)..=max_limit) {
            cluster.record_metadata_response(slot.limit_topics(limit));
        }
        if named_count > Some(1) {
            cluster.record_metadata_response(slot.require_several_topics());
        }
    } else if client.profile.may_be_aiokafka_producer(version) && lacks_leader() {
        cluster.record_metadata_response(get_metadata_slot(client));
    }
}

/// What a connection has added to one transaction.
struct Additions {
    id: TransactionId,
    /// Of its first response.
    start_time: Instant,
    /// With the instant of the first response that has added each.
    participants: BTreeMap<Participant, Instant>,
}

impl Additions {
    fn iter_logs(&self) -> impl Iterator<Item = (&LogParticipant, Instant)> {
        self.participants.iter().filter_map(|(participant, &time)| match participant {
            Participant::Log(log) => Some((log, time)),
            Participant::Group(_) => None,
        })
    }
}

/// The additions of a connection to a coordinator, whose client can be kafkajs or aiokafka.
#[derive(Default)]
pub(super) struct AdditionHistory {
    latest: Option<Additions>,
    /// An addition has failed since the last end of a transaction.
    pub has_failure: bool,
    /// When the connection last ended a transaction, and that one's producer.
    last_end: Option<(ProducerEpoch, Instant)>,
    pub requests: RequestCounter,
}

impl AdditionHistory {
    pub fn record_addition(&mut self, id: TransactionId, participants: Vec<Participant>) {
        self.latest.take_if(|latest| latest.id != id);
        let now = Instant::now();
        let create_empty = || Additions { id, start_time: now, participants: BTreeMap::new() };
        let latest = self.latest.get_or_insert_with(create_empty);
        for participant in participants {
            latest.participants.entry(participant).or_insert(now);
        }
    }

    pub fn record_end(&mut self, producer: ProducerEpoch) {
        *self = Self { last_end: Some((producer, Instant::now())), ..Self::default() };
    }

    /// Returns `None` unless the connection has carried all additions of `open`.
    fn find_additions(&self, open: &LatestTransaction) -> Option<&Additions> {
        let latest = self.latest.as_ref().filter(|latest| latest.id == open.transaction.id)?;
        (latest.participants.len() == open.participants.len()).then_some(latest)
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

    async fn may_have_read_metadata(&self, slot: MetadataSlot, start_time: Instant) -> bool {
        let (routes, cluster) = (self.client.create_routes(), &self.client.access.cluster);
        cluster.may_have_sent_metadata(&routes, self.class, slot, start_time).await
    }

    fn estimate_age(&self) -> Duration {
        let now_ms = self.client.access.cluster.gossip.get_view().clock.get_append_time_ms();
        Duration::from_millis((now_ms - self.open.transaction.start_time_ms).max(0).cast_unsigned())
    }

    /// Whether a live node has seen a failure of the producer, or a reconnection.
    async fn may_have_interruption(&self, routes: &ClientRoutes, additions: &Additions) -> bool {
        let addition_times = collect_earliest(additions.iter_logs().filter_map(|(log, time)| {
            let shard_id = find_participant_shard(&routes.map, &Participant::Log(*log))?;
            Some((routes.find_participant_leader(log, shard_id)?, time))
        }));
        let key = create_producer_key(self.client, self.open.transaction.get_producer());
        let (cluster, start_time) = (&self.client.access.cluster, additions.start_time);
        cluster
            .may_have_interrupted_producer((routes, self.class), key, start_time, &addition_times)
            .await
    }

    /// Whether a node that cannot be asked can have failed a send. The Metadata request for a further
    /// topic does not count, or no new producer could commit to two topics.
    async fn may_have_used_lost_node(&self, routes: &ClientRoutes, additions: &Additions) -> bool {
        let loss_time = self.client.access.cluster.find_last_loss_time(routes);
        if loss_time.is_none_or(|time| time + MAX_METADATA_AGE < additions.start_time) {
            return false;
        }
        let topics = additions.iter_logs().map(|(log, time)| (log.log_id.owner_id, time));
        let mut times = Vec::from_iter(collect_earliest(topics).into_values());
        times.sort_unstable();
        let max_limit = MetadataSlot::MAX_TOPIC_LIMIT;
        let last = times.pop().map(|time| (max_limit, time));
        let slot = get_metadata_slot(self.client);
        let checks = (1..max_limit).zip(times).chain(last);
        let calls =
            checks.map(|(limit, time)| self.may_have_read_metadata(slot.limit_topics(limit), time));
        join_all(Vec::from_iter(calls)).await.contains(&true)
    }

    /// The slot of the Metadata request before a retry that has omitted a partition which is no
    /// participant. That request names each topic of the send.
    fn select_lost_addition_slot(&self, routes: &ClientRoutes) -> MetadataSlot {
        let may_have_sibling = |participant: &Participant| match participant {
            Participant::Log(log) => (routes.map.get_topic_by_id(log.root_id))
                .is_none_or(|topic| topic.placement.partition_count > 1),
            Participant::Group(_) => false,
        };
        let slot = get_metadata_slot(self.client);
        match self.open.participants.iter().any(may_have_sibling) {
            true => slot,
            false => slot.require_several_topics(),
        }
    }

    /// Whether a retry can have followed an addition that was lost with the previous connection. This
    /// connection can still have carried each participant's addition.
    async fn may_have_lost_first_addition(&self, log_count: usize) -> bool {
        let (routes, requests) = (self.client.create_routes(), &self.history.requests);
        let search =
            requests.find_lost_request(self.client, (&routes, self.class), &self.open.transaction);
        let Some(start_time) = search.await else { return false };
        log_count > 1
            || self
                .may_have_read_metadata(self.select_lost_addition_slot(&routes), start_time)
                .await
    }

    /// Whether an addition can have failed at a former coordinator. Its partitions are then no participants.
    async fn may_have_failed_at_former_coordinator(
        &self,
        additions: &Additions,
        log_count: usize,
        initial_versions: &[u32],
    ) -> Result<bool> {
        let (cluster, routes) = (&self.client.access.cluster, self.client.create_routes());
        let index = get_version_index(find_shard(cluster, &self.open.transaction.key)?);
        if list_leader_versions(&routes).get(index) == initial_versions.get(index) {
            return Ok(false);
        }
        let (producer, time) = (self.open.transaction.get_producer(), additions.start_time);
        let time = time.checked_sub(FAILED_ADDITION_MARGIN).unwrap_or(time);
        let start_time = self.history.last_end.map_or(time, |(_, end_time)| end_time.max(time));
        let key = create_producer_key(self.client, producer);
        let slot = match log_count {
            1 => self.select_lost_addition_slot(&routes),
            _ => get_metadata_slot(self.client),
        };
        let has_lost_node = cluster.find_last_loss_time(&routes).is_some_and(|t| t >= start_time);
        Ok(self.may_have_read_metadata(slot, start_time).await
            && (has_lost_node
                || cluster.may_have_failed_addition((&routes, self.class), key, start_time).await))
    }

    /// For kafkajs. `initial_versions` are those of the leaders at its InitProducerId.
    async fn may_have_repeated_send(&self, initial_versions: &[u32]) -> Result<bool> {
        let cluster = &self.client.access.cluster;
        let additions =
            self.history.find_additions(self.open).filter(|_| !self.history.has_failure);
        let is_log = |participant: &&Participant| matches!(participant, Participant::Log(_));
        let log_count = self.open.participants.iter().filter(is_log).count();
        if log_count > 0
            && additions.is_some()
            && self.may_have_lost_first_addition(log_count).await
        {
            return Ok(true);
        }
        if let Some(additions) = additions.filter(|_| log_count > 0)
            && self
                .may_have_failed_at_former_coordinator(additions, log_count, initial_versions)
                .await?
        {
            return Ok(true);
        }
        if log_count == 0 || (log_count == 1 && additions.is_some()) {
            return Ok(false);
        }
        if cluster.config.is_replay_node() || log_count == 1 {
            cluster.read_map(Freshness::Leased).await?;
        }
        let routes = self.client.create_routes();
        let versions = list_leader_versions(&routes);
        let has_move = self.summaries.iter().any(|&(shard_id, summary)| {
            let index = get_version_index(shard_id);
            summary.term > routes.find_shard_leader(shard_id).0
                || versions.get(index) != initial_versions.get(index)
        });
        let has_several_logs = log_count > 1;
        let slot = get_metadata_slot(self.client);
        let Some(additions) = additions else {
            // The partition of a lost addition is no participant, and can be in any shard.
            if has_move
                || versions != initial_versions
                || (has_several_logs && self.history.has_failure)
            {
                return Ok(true);
            }
            let start_time = match self.history.find_additions(self.open) {
                Some(additions) => Some(additions.start_time),
                None if routes.are_to_replay_nodes() => None,
                // Without a move, a storage node has taken the start time from its own clock.
                None => Instant::now().checked_sub(self.estimate_age()),
            };
            let Some(start_time) = start_time else { return Ok(true) };
            let slot =
                if has_several_logs { slot } else { self.select_lost_addition_slot(&routes) };
            return Ok(self.may_have_read_metadata(slot, start_time).await);
        };
        Ok(self.may_have_read_metadata(slot, additions.start_time).await
            && (has_move
                || self.may_have_used_lost_node(&routes, additions).await
                || self.may_have_interruption(&routes, additions).await))
    }

    /// For aiokafka, which creates a partition's second batch only once its addition has succeeded.
    async fn may_lack_expired_batch(&self) -> bool {
        let summaries = || self.summaries.iter().map(|(_, summary)| summary);
        let timeouts = summaries().filter_map(|summary| summary.batch_timeout_ms);
        let Some(timeout) = timeouts.min().map(|ms| Duration::from_millis(ms.into())) else {
            return false;
        };
        let transaction = &self.open.transaction;
        let slot = get_metadata_slot(self.client);
        if summaries().any(|summary| summary.has_gap) {
            // A first batch can be older than its transaction, but not than the previous one's end.
            let last_end = self.history.last_end;
            let Some((_, end_time)) = last_end.filter(|end| end.0 == transaction.get_producer())
            else {
                return true;
            };
            return end_time.elapsed() >= timeout
                && self.may_have_read_metadata(slot, end_time).await;
        }
        let age = self.history.find_additions(self.open).map_or_else(
            // Half of the timeout allows for the difference between the clocks of two nodes.
            || self.estimate_age() + timeout / 2,
            |additions| additions.start_time.elapsed(),
        );
        match Instant::now().checked_sub(age) {
            _ if age < timeout => false,
            Some(start_time) => self.may_have_read_metadata(slot, start_time).await,
            None => true,
        }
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
        Some(check) if may_omit_batches => check.may_have_repeated_send(&versions).await?,
        Some(check) => check.may_lack_expired_batch().await,
        None => true,
    };
    // An earlier attempt of the request can have ended the transaction meanwhile.
    let is_same =
        |(current, _): (LatestTransaction, _)| current.transaction.id == open.transaction.id;
    if may_lack_batch && find_open_transaction(cluster, key, producer).await?.is_some_and(is_same) {
        return Err(RequestError::new(
            ResponseError::InvalidTxnState,
            "a partition of the transaction lacks a batch, or the client can have dropped one after a failed request",
        ));
    }
    Ok(())
}
