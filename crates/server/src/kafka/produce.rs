//! Produce and InitProducerId. A request becomes one Raft entry in each shard that it touches.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use forklog_core::ShardId;
use forklog_core::shard::{AppendItem, Appended, ShardOutput, TailOrigin, encode_append};
use forklog_env::{HashMap, Pool};
use forklog_kafka::protocol::ResponseError;
use forklog_kafka::protocol::messages::produce_response::{
    LeaderIdAndEpoch, NodeEndpoint, PartitionProduceResponse, TopicProduceResponse,
};
use forklog_kafka::protocol::messages::{
    ApiKey, InitProducerIdRequest, InitProducerIdResponse, ProduceRequest, ProduceResponse,
    RequestHeader, TopicName,
};
use forklog_kafka::records::{BatchHeader, validate_batch};
use forklog_kafka::wire::encode_response;
use forklog_replication::{ReplicaError, Replicas};
use futures::future::BoxFuture;
use smallvec::SmallVec;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout_at};
use uuid::Uuid;

use super::connection::{Connection, Outcome, decode_supported};
use super::{Client, finish_fork_work, split_error};
use crate::error::{RequestError, Result};
use crate::forks::{Access, Target, create_pin_budget_error};
use crate::node::{Node, TrafficClass};
use crate::shards::{LogReader, ShardMachine, ShardRequest};

/// A fork's entry shares a group commit with production, so it has Kafka's default limit.
pub(super) fn get_max_batch_size(target: &Target) -> usize {
    if target.is_fork() { 1_048_588 } else { 16 << 20 }
}

/// A request's fork batches start a new entry past this size.
const MAX_FORK_ENTRY_SIZE: usize = 128 << 10;
const MAX_REMEMBERED_FAILURES: usize = 10_000;
/// The share of the write cache that unflushed entries may take before appends of a class wait.
const MAX_UNFLUSHED_PERCENT: [u64; 2] = [120, 70];

struct PartitionAppend {
    topic_index: usize,
    partition: i32,
    /// Present if the batch is well-formed.
    header: Option<BatchHeader>,
    result: Result<Appended>,
}

pub(super) struct ProduceOutcome {
    pub request_size: usize,
    header: RequestHeader,
    is_response_expected: bool,
    start_time: Instant,
    topics: Vec<(TopicName, Result<Target>)>,
    partitions: Vec<PartitionAppend>,
}

#[derive(Default)]
pub(super) struct ProduceState {
    /// Forks that were validated after all buffered requests had arrived.
    targets: HashMap<String, Target>,
    /// By topic, partition, producer ID and epoch: the base sequence and the retriable error of the
    /// first batch that awaits a retry.
    failures: HashMap<(String, i32, i64, i16), (i32, RequestError)>,
}

impl ProduceState {
    /// Call it before reading from the socket.
    pub fn forget_targets(&mut self) {
        self.targets.clear();
    }
}

/// The batches of one request that one shard appends in one entry.
#[derive(Default)]
struct ShardAppend {
    items: SmallVec<[AppendItem; 2]>,
    batches: SmallVec<[Bytes; 2]>,
    partition_indexes: SmallVec<[usize; 2]>,
    byte_count: usize,
}

type ProposalResult = Result<oneshot::Receiver<Result<ShardOutput, ReplicaError>>>;

impl Connection {
    async fn resolve_produce_targets(
        &mut self,
        request: &ProduceRequest,
    ) -> Vec<(TopicName, Result<Target>)> {
        let client = &mut self.client;
        let (map, known_forks) = (client.node.map.load_full(), &mut self.produce_state.targets);
        let find_known = |name: &str| {
            map.get_topic(name)
                .cloned()
                .map(Target::Topic)
                .or_else(|| known_forks.get(name).cloned())
        };
        let known: Vec<_> =
            request.topic_data.iter().map(|topic| find_known(&topic.name)).collect();
        for target in known.iter().flatten() {
            client.record_use(target);
        }
        let unknown = request.topic_data.iter().zip(&known).filter(|(_, target)| target.is_none());
        let keys: Vec<_> =
            unknown.map(|(topic, _)| client.create_key(&topic.name, Uuid::nil())).collect();
        let mut resolved = client.resolve_all(keys, Access::Use).await.into_iter();
        let targets = request.topic_data.iter().zip(known).map(|(topic, known)| {
            let target = known.map(Ok).unwrap_or_else(|| {
                let target = resolved.next().expect("each unknown name was resolved")?;
                known_forks.insert(topic.name.to_string(), target.clone());
                Ok(target)
            });
            (topic.name.clone(), target)
        });
        targets.collect()
    }

    /// Returns once the batches are queued in their shards, which fixes their order.
    pub(super) async fn start_produce(
        &mut self,
        header: RequestHeader,
        body: Bytes,
    ) -> io::Result<BoxFuture<'static, Outcome>> {
        let (request_size, start_time) = (body.len(), Instant::now());
        let request: ProduceRequest = decode_supported(ApiKey::Produce, &header, body)?;
        let topics = self.resolve_produce_targets(&request).await;
        let (client, fork_deadline) = (&self.client, self.client.get_fork_deadline());
        let mut partitions = Vec::new();
        // Production sorts first, so it is queued before any wait for fork admission.
        let mut appends = BTreeMap::<(TrafficClass, ShardId), SmallVec<[ShardAppend; 1]>>::new();
        for (topic_index, topic) in request.topic_data.into_iter().enumerate() {
            for data in topic.partition_data {
                let result = Err(RequestError::timed_out(""));
                let mut append =
                    PartitionAppend { topic_index, partition: data.index, header: None, result };
                let prepare = async {
                    check_request(request.acks, request.transactional_id.is_some())?;
                    let target = &topics[topic_index].1;
                    let (key, item, batch) = client
                        .prepare_batch(
                            target,
                            data.records.unwrap_or_default(),
                            &mut append,
                            fork_deadline,
                        )
                        .await?;
                    let entries = appends.entry(key).or_default();
                    let is_full = |entry: &ShardAppend| {
                        key.0 == TrafficClass::Fork
                            && entry.byte_count + batch.len() > MAX_FORK_ENTRY_SIZE
                    };
                    if entries.last().is_none_or(is_full) {
                        entries.push(ShardAppend::default());
                    }
                    let shard_append = entries.last_mut().expect("an entry was just added");
                    shard_append.byte_count += batch.len();
                    shard_append.items.push(item);
                    shard_append.batches.push(batch);
                    shard_append.partition_indexes.push(partitions.len());
                    Ok(())
                };
                if let Err(error) = prepare.await {
                    append.result = Err(error);
                }
                partitions.push(append);
            }
        }
        let mut proposals = SmallVec::<[_; 1]>::new();
        for ((class, shard_id), mut append) in appends
            .into_iter()
            .flat_map(|(key, entries)| entries.into_iter().map(move |entry| (key, entry)))
        {
            let partition_indexes = std::mem::take(&mut append.partition_indexes);
            proposals.push((
                partition_indexes,
                propose_append(&client.node, class, shard_id, append, fork_deadline).await,
            ));
        }
        let deadline =
            start_time + Duration::from_millis(request.timeout_ms.clamp(1000, 60_000) as u64);
        let is_response_expected = request.acks != 0;
        Ok(Box::pin(async move {
            for (partition_indexes, proposal) in proposals {
                let results = async { timeout_at(deadline, proposal?).await? }.await;
                for (position, index) in partition_indexes.into_iter().enumerate() {
                    partitions[index].result = results
                        .as_ref()
                        .map_err(Clone::clone)
                        .and_then(|results| Ok(results[position]?));
                }
            }
            Outcome::Produce(ProduceOutcome {
                request_size,
                header,
                is_response_expected,
                start_time,
                topics,
                partitions,
            })
        }))
    }

    /// A gap in a producer's sequence that this connection caused is reported as the error that
    /// caused it. OUT_OF_ORDER_SEQUENCE_NUMBER would make a client bump its epoch and duplicate.
    fn carry_failure_forward(&mut self, name: &str, append: &mut PartitionAppend) {
        let failures = &mut self.produce_state.failures;
        let Some(header) = append.header.filter(|header| header.producer_id >= 0) else { return };
        if append.result.is_ok() && failures.is_empty() {
            return;
        }
        let key = (name.to_owned(), append.partition, header.producer_id, header.producer_epoch);
        let is_successor = |(sequence, _): &(i32, _)| {
            (1..1 << 30).contains(&(header.base_sequence.wrapping_sub(*sequence) & i32::MAX))
        };
        let earlier_failure = failures.remove(&key).filter(is_successor);
        let Err(error) = &mut append.result else { return };
        let is_gap = error.is(ResponseError::OutOfOrderSequenceNumber)
            || error.is(ResponseError::UnknownProducerId);
        if let Some((_, cause)) = earlier_failure.as_ref().filter(|_| is_gap) {
            *error = cause.clone();
            if error.is(ResponseError::UnknownTopicOrPartition) {
                // The name exists by now.
                *error = RequestError::new(
                    ResponseError::NotEnoughReplicas,
                    "an earlier batch was refused; retry",
                );
            }
        }
        if failures.len() >= MAX_REMEMBERED_FAILURES {
            failures.clear();
        }
        let failure = earlier_failure
            .or_else(|| error.is_retriable().then(|| (header.base_sequence, error.clone())));
        failures.extend(failure.map(|failure| (key, failure)));
    }

    pub(super) fn finish_produce(&mut self, outcome: ProduceOutcome) -> io::Result<()> {
        let (header, topics) = (&outcome.header, &outcome.topics);
        let create_topic =
            |(name, _): &(TopicName, _)| TopicProduceResponse::default().with_name(name.clone());
        let mut response =
            ProduceResponse::default().with_responses(topics.iter().map(create_topic).collect());
        let (mut first_error, mut has_leader_hint, mut last_class) =
            (None, false, self.client.get_class());
        for mut append in outcome.partitions {
            let (name, target) = &topics[append.topic_index];
            self.carry_failure_forward(name, &mut append);
            last_class = target
                .as_ref()
                .map_or(last_class, |target| self.client.principal.get_class(target));
            let metrics = self.client.node.metrics.get_class(last_class);
            let mut partition = PartitionProduceResponse::default()
                .with_index(append.partition)
                .with_base_offset(-1);
            (partition.error_code, partition.error_message) = split_error(&append.result);
            match append.result {
                Ok(appended) => {
                    metrics
                        .appended_bytes
                        .inc_by(append.header.map_or(0, |header| header.size as u64));
                    (partition.base_offset, partition.log_start_offset) =
                        (appended.base_offset, appended.start_offset);
                }
                Err(error) => {
                    metrics.append_errors.inc();
                    if error.is(ResponseError::UnknownProducerId) {
                        // Without a start offset, the Java client repeats the batch for ever.
                        partition.log_start_offset = 0;
                    }
                    if let (Ok(target), true) = (
                        target,
                        header.request_api_version >= 10
                            && error.is(ResponseError::NotLeaderOrFollower),
                    ) && let Some((leader, epoch)) = self.client.find_other_leader(
                        target,
                        target.get_placement().get_shard_id(append.partition as u32),
                    ) {
                        partition.current_leader = LeaderIdAndEpoch::default()
                            .with_leader_id(leader.into())
                            .with_leader_epoch(epoch);
                        has_leader_hint = true;
                    }
                    first_error.get_or_insert(error);
                }
            }
            response.responses[append.topic_index].partition_responses.push(partition);
        }
        self.client
            .node
            .metrics
            .get_class(last_class)
            .append_seconds
            .observe(outcome.start_time.elapsed().as_secs_f64());
        if !outcome.is_response_expected {
            // Closing the connection is the only signal that such a client gets.
            return first_error.map_or(Ok(()), |error| Err(io::Error::other(error.message)));
        }
        if has_leader_hint {
            let to_endpoint = |(id, host, port, rack): (i32, _, _, _)| {
                NodeEndpoint::default()
                    .with_node_id(id.into())
                    .with_host(host)
                    .with_port(port)
                    .with_rack(rack)
            };
            response.node_endpoints =
                self.client.list_brokers().into_iter().map(to_endpoint).collect();
        }
        encode_response(
            &mut self.output,
            header.correlation_id,
            header.request_api_version,
            &response,
        )
        .map_err(io::Error::other)
    }
}

fn check_request(acks: i16, is_transactional: bool) -> Result<()> {
    if is_transactional {
        return Err(RequestError::new(
            ResponseError::TransactionalIdAuthorizationFailed,
            "transactions are not supported",
        ));
    }
    if !(-1..=1).contains(&acks) {
        return Err(RequestError::new(
            ResponseError::InvalidRequiredAcks,
            format!("acks must be -1, 0 or 1, but is {acks}"),
        ));
    }
    Ok(())
}

fn check_disk_space(node: &Node, class: TrafficClass, shard_id: ShardId) -> Result<()> {
    let (map, view) = (node.map.load(), node.gossip.get_view());
    let replicas = map.shards.get(shard_id as usize).map_or(&[][..], Vec::as_slice);
    if class == TrafficClass::Fork
        && let Some(node_id) = view.find_node_over_fork_budget(replicas.iter().copied())
    {
        return Err(create_pin_budget_error(ResponseError::KafkaStorageError, node_id));
    }
    let full_replicas = || {
        replicas
            .iter()
            .filter(|id| view.live_nodes.get(id).is_some_and(|report| report.disk.is_full))
    };
    match full_replicas()
        .find(|&&node_id| node_id == node.config.node_id)
        .or(full_replicas().nth(1))
    {
        Some(node_id) => Err(RequestError::new(
            ResponseError::KafkaStorageError,
            format!("the disk of node {node_id} is full"),
        )),
        None => Ok(()),
    }
}

/// Queues the entry, after admission if it is fork work, and returns a future of its results.
async fn propose_append(
    node: &Arc<Node>,
    class: TrafficClass,
    shard_id: ShardId,
    append: ShardAppend,
    fork_deadline: Instant,
) -> Result<impl Future<Output = Result<SmallVec<[forklog_core::shard::AppendResult; 2]>>> + use<>>
{
    node.check_cluster_time()?;
    check_disk_space(node, class, shard_id)?;
    let mut permit = None;
    if class == TrafficClass::Fork {
        let admission = node.admission.admit_append(append.batches.len(), append.byte_count);
        let refusal = |_| {
            RequestError::new(ResponseError::NotEnoughReplicas, "fork appends are throttled; retry")
        };
        permit = Some(timeout_at(fork_deadline, admission).await.map_err(refusal)?);
    }
    let entry =
        encode_append(node.gossip.get_view().get_append_time_ms(), append.items, &append.batches);
    let proposal = node.shards.call(
        class.get_priority(),
        move |replicas: &mut Replicas<ShardMachine>| -> ProposalResult {
            if replicas.is_backlogged(shard_id, MAX_UNFLUSHED_PERCENT[class as usize]) {
                return Err(RequestError::new(
                    ResponseError::NotEnoughReplicas,
                    "the replicas cannot keep up with appends; retry",
                ));
            }
            let (reply, output) = oneshot::channel();
            replicas.get_mut(shard_id)?.propose(entry, reply);
            Ok(output)
        },
    );
    let results = async move {
        let _permit = permit;
        match proposal.await?.await.unwrap_or(Err(ReplicaError::OutcomeUnknown))? {
            ShardOutput::Appended(results) => Ok(results),
            output => unreachable!("an append returned {output:?}"),
        }
    };
    // The permit must return even while this connection waits for its next one.
    Ok(match class {
        TrafficClass::Production => futures::future::Either::Left(results),
        TrafficClass::Fork => {
            futures::future::Either::Right(node.environment.spawn_with_handle(Pool::Fork, results))
        }
    })
}

impl Client {
    async fn prepare_batch(
        &self,
        target: &Result<Target>,
        records: Bytes,
        append: &mut PartitionAppend,
        fork_deadline: Instant,
    ) -> Result<((TrafficClass, ShardId), AppendItem, Bytes)> {
        if let Some(max_size) = target
            .as_ref()
            .ok()
            .map(get_max_batch_size)
            .filter(|&max_size| records.len() > max_size)
        {
            let message =
                format!("the batch has {} bytes, above the limit of {max_size}", records.len());
            return Err(RequestError::new(ResponseError::MessageTooLarge, message));
        }
        let (header, batch) = validate_batch(records)
            .map_err(|error| RequestError::new(error.get_error_code(), error))?;
        append.header = Some(header);
        let target = target.as_ref().map_err(Clone::clone)?;
        let partition = target.check_partition(append.partition)?;
        if header.producer_id < 0
            && target
                .get_idempotence_override()
                .unwrap_or(self.node.config.producer_idempotence_required)
        {
            self.node.metrics.record_non_idempotent_batch(&self.principal.name);
            let message = "a batch without a producer ID could be duplicated by a retry: set enable.idempotence=true on the \
                           producer, or producer.idempotence.required=false on the topic";
            return Err(RequestError::new(ResponseError::PolicyViolation, message));
        }
        let (shard_id, mut source) =
            (target.get_placement().get_shard_id(partition), target.get_source(partition));
        if !target.is_fork() {
            self.principal.check_production_access(target.get_name())?;
        } else if !source.prefix.is_resolved() {
            let (node, principal_key) = (self.node.clone(), self.principal.key);
            let resolution = self.node.environment.spawn_with_handle(Pool::Fork, async move {
                LogReader {
                    node: &node,
                    class: TrafficClass::Fork,
                    principal_key,
                    shard_id,
                    source: Arc::new(source),
                }
                .resolve_source()
                .await
            });
            source = finish_fork_work(fork_deadline, resolution).await?;
        }
        let tail_origin = target.is_fork().then(|| TailOrigin {
            inherited: source.prefix.start..source.prefix.end,
            catalog_index: target.get_catalog_index(),
        });
        let item =
            AppendItem { log_id: source.log_id, tail_origin, batch_size: batch.len() as u32 };
        Ok(((self.principal.get_class(target), shard_id), item, batch))
    }

    /// Any shard can issue an ID, so this needs no controller.
    pub(super) async fn allocate_producer_id(
        &self,
        request: InitProducerIdRequest,
    ) -> InitProducerIdResponse {
        let response = InitProducerIdResponse::default().with_producer_epoch(-1);
        if request.transactional_id.is_some() {
            return response
                .with_error_code(ResponseError::TransactionalIdAuthorizationFailed.code());
        }
        let (node, view) = (&self.node, self.node.gossip.get_view().clone());
        let mut shard_ids = node.list_led_shards();
        if shard_ids.is_empty() {
            shard_ids.extend(
                (0..node.map.load().shards.len() as ShardId)
                    .filter(|&id| view.get_shard(id).leader.is_some()),
            );
        }
        let choice = node.environment.generate_random_u64() as usize % shard_ids.len().max(1);
        let shard_id = shard_ids.get(choice).copied().unwrap_or(0);
        match node
            .call_shard_leader::<i64>(
                self.get_class(),
                shard_id,
                ShardRequest::AllocateProducerId { shard_id, class: self.get_class() },
            )
            .await
        {
            Ok(producer_id) => response.with_producer_id(producer_id.into()).with_producer_epoch(0),
            Err(_) => response.with_error_code(ResponseError::CoordinatorLoadInProgress.code()),
        }
    }
}
