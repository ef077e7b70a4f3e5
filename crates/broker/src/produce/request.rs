//! Produce. A request becomes one Raft entry in each shard that it touches.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use bytes::Bytes;
use forklog_access::Permission;
use forklog_cluster::{RequestError, Result, TrafficClass};
use forklog_core::shard::{
    AppendError, AppendItem, Appended, BatchEvidence, FirstSequence, SessionId,
    is_foreign_producer_id,
};
use forklog_core::{Feature, ShardId, TopicId};
use forklog_kafka::protocol::ResponseError;
use forklog_kafka::protocol::messages::produce_request::TopicProduceData;
use forklog_kafka::protocol::messages::{ApiKey, ProduceRequest, RequestHeader, TopicName};
use forklog_kafka::records::{
    BATCH_HEADER_SIZE, BatchContent, BatchHeader, validate_produced_batch,
};
use forklog_logs::{MAX_BATCH_BYTES, MAX_FORK_ENTRY_SIZE, MAX_VALIDATION_AGE, ShardAppend, Target};
use futures::future::BoxFuture;
use smallvec::SmallVec;
use tokio::time::{Instant, timeout_at};
use uuid::Uuid;

use super::sources::ResolvedSources;
use crate::client::Client;
use crate::connection::{Connection, Outcome};
use crate::session::{PartitionAppend, ProduceOutcome, RetryHistory, TrackedBatch};

const MAX_CHECKED_ID_COUNT: usize = 256;

/// The batches of one request that one shard appends in one entry.
#[derive(Default)]
struct ShardEntry {
    append: ShardAppend,
    /// For each batch, the index of its [`PartitionAppend`].
    partition_indexes: SmallVec<[usize; 2]>,
}

/// What the batches of one request share.
struct BatchContext<'a> {
    sources: &'a ResolvedSources,
    has_batch_timestamps: bool,
    session_id: SessionId,
    is_response_expected: bool,
    /// By [`TrafficClass`].
    deadlines: [Instant; 2],
}

struct PreparedBatch {
    key: (TrafficClass, ShardId),
    item: AppendItem,
    batch: Bytes,
    content: Option<BatchContent>,
    /// The answer unless the shard has stored the batch, which `item` then only looks up.
    refusal: Option<RequestError>,
}

impl Connection {
    async fn resolve_produce_targets(
        &mut self,
        request: &ProduceRequest,
    ) -> Vec<(TopicName, Result<Target>)> {
        let client = &mut self.client;
        let (map, known_forks) =
            (client.access.cluster.map.load_full(), &mut self.produce_state.targets);
        let find_known = |name: &str| {
            let topic = map.get_topic(name).cloned().map(Target::Topic);
            topic
                .filter(|topic| client.principal.authorize(Permission::Write, topic).is_ok())
                .or_else(|| known_forks.get(name).cloned())
                .filter(|_| client.access.cluster.has_map_lease())
        };
        let known: Vec<_> =
            request.topic_data.iter().map(|topic| find_known(&topic.name)).collect();
        for target in known.iter().flatten() {
            client.record_use(target);
        }
        let unknown = request.topic_data.iter().zip(&known).filter(|(_, target)| target.is_none());
        let keys: Vec<_> =
            unknown.map(|(topic, _)| client.create_key(&topic.name, Uuid::nil())).collect();
        let mut resolved = client.resolve_all(keys, Permission::Write).await.into_iter();
        let targets = request.topic_data.iter().zip(known).map(|(topic, known)| {
            let target = known.map(Ok).unwrap_or_else(|| {
                let target = resolved.next().expect("each unknown name was resolved")?;
                known_forks.insert(topic.name.to_string(), target.clone());
                Ok(target)
            });
            (topic.name.clone(), target)
        });
        let mut targets: Vec<_> = targets.collect();
        for (name, result) in &mut targets {
            if let (Ok(target), Some(fork_id)) = (&*result, self.produce_state.bound_fork_id)
                && let Err(error) = check_bound_fork(name, target, fork_id)
            {
                *result = Err(error);
            }
            if let Ok(target) = &*result
                && let Err(error) = self.check_name_not_reused(target).await
            {
                *result = Err(error);
            }
        }
        targets
    }

    /// Ends the connection of a producer that has reached this node at a former address of its own
    /// cluster. After an error code it would ask this node for metadata.
    fn check_producer_cluster(&self, request: &ProduceRequest) -> io::Result<()> {
        let Client { access, remote_address, .. } = &self.client;
        let cluster_uid = access.cluster.map.load().cluster_uid;
        let mut headers = request.topic_data.iter().flat_map(iter_batch_headers);
        if headers.any(|header| is_foreign_producer_id(header.producer_id, cluster_uid)) {
            let reason = format!(
                "the producer at {remote_address} has its producer ID from another cluster: \
                 restart it if it is meant for this one"
            );
            access.security.metrics.record_refused_connection(&reason);
            return Err(io::Error::other(reason));
        }
        Ok(())
    }

    /// A target is checked once, since the connection's later requests are no older.
    async fn check_name_not_reused(&mut self, target: &Target) -> Result<()> {
        let checked_ids = &mut self.produce_state.checked_ids;
        if !target.may_have_predecessor() || checked_ids.contains(&target.get_id()) {
            return Ok(());
        }
        self.client.check_name_not_reused(target).await?;
        if checked_ids.len() >= MAX_CHECKED_ID_COUNT {
            checked_ids.clear();
        }
        checked_ids.insert(target.get_id());
        Ok(())
    }

    /// Returns once the batches are queued in their shards, which fixes their order.
    pub(crate) async fn start_produce(
        &mut self,
        header: RequestHeader,
        body: Bytes,
    ) -> io::Result<BoxFuture<'static, Outcome>> {
        let start_time = Instant::now();
        let request: ProduceRequest =
            self.decode_call(ApiKey::Produce, header.request_api_version, body).await?;
        let map_version = self.client.access.cluster.map.load().version;
        let topics = self.resolve_produce_targets(&request).await;
        self.check_producer_cluster(&request)?;
        if !self.client.has_production_traffic {
            self.release_production_memory();
        }
        // Without a response, a refusal would lose the records.
        let route_check = (request.acks != 0).then(|| self.client.check_route());
        let mut metadata_check = (request.acks != 0).then(|| self.client.check_metadata_age());
        let (client, fork_deadline) = (&self.client, self.client.get_fork_deadline());
        let fork_timeout = fork_deadline - Instant::now();
        // The appends need the other half of the time, or each retry would only repeat the reads.
        let read_deadline = fork_deadline - fork_timeout / 2;
        let sources = ResolvedSources::look_up(client, &request, &topics, read_deadline).await;
        let (mut partitions, api_version) = (Vec::new(), header.request_api_version);
        let session_id = *self.produce_state.session_id.get_or_insert_with(|| {
            SessionId(
                (client.access.cluster.environment.generate_random_u64() as u32).to_le_bytes(),
            )
        });
        let deadline =
            start_time + Duration::from_millis(request.timeout_ms.clamp(1000, 60_000) as u64);
        let is_response_expected = request.acks != 0;
        let context = BatchContext {
            sources: &sources,
            has_batch_timestamps: client.access.cluster.supports(Feature::BatchTimestamps),
            session_id,
            is_response_expected,
            deadlines: [deadline, fork_deadline],
        };
        // Production sorts first, so it is queued before any wait for fork admission.
        let mut appends = BTreeMap::<(TrafficClass, ShardId), SmallVec<[ShardEntry; 1]>>::new();
        for (topic_index, topic) in request.topic_data.into_iter().enumerate() {
            for data in topic.partition_data {
                let result = Err(RequestError::timed_out(""));
                let (partition, records) = (data.index, data.records.unwrap_or_default());
                let header = BatchHeader::parse(&records).ok();
                let retries = &mut self.produce_state.retries;
                let history = header.map_or_else(RetryHistory::default, |header| {
                    retries.record_arrival(TrackedBatch {
                        name: &topic.name,
                        partition,
                        header,
                        api_version,
                        arrival_time: start_time,
                    })
                });
                let (digest, stored_digest) = (None, None);
                let mut append = PartitionAppend {
                    topic_index,
                    partition,
                    header,
                    digest,
                    stored_digest,
                    shard_error: None,
                    result,
                };
                let preparation = async {
                    check_request(request.acks, request.transactional_id.is_some())?;
                    route_check.clone().transpose()?;
                    // Only an idempotent producer keeps its order across a retry.
                    if header.is_some_and(|header| header.producer_id >= 0) {
                        metadata_check.take().transpose()?;
                    }
                    let target = &topics[topic_index].1;
                    let PreparedBatch { key, item, batch, content, refusal } = client
                        .prepare_batch((target, partition), records, history, &context)
                        .await?;
                    if let Some(refusal) = refusal {
                        append.result = Err(refusal);
                    }
                    let ShardEntry { append: shard_append, partition_indexes } =
                        select_entry(appends.entry(key).or_default(), key.0, &batch);
                    let evidence = content.map(|content| {
                        append.digest = Some(content.digest);
                        shard_append.byte_count += size_of_val(&content.fingerprints[..]);
                        let RetryHistory { may_skip_sequences, stored_digest, .. } = history;
                        BatchEvidence { content, session_id, may_skip_sequences, stored_digest }
                    });
                    shard_append.evidence.push(evidence);
                    shard_append.byte_count += batch.len();
                    shard_append.items.push(item);
                    shard_append.batches.push(batch);
                    partition_indexes.push(partitions.len());
                    Ok(())
                };
                if let Err(error) = preparation.await {
                    append.result = Err(error);
                }
                partitions.push(append);
            }
        }
        let mut proposals = SmallVec::<[_; 1]>::new();
        for ((class, shard_id), ShardEntry { mut append, partition_indexes }) in appends
            .into_iter()
            .flat_map(|(key, entries)| entries.into_iter().map(move |entry| (key, entry)))
        {
            append.connection_id = self.origin_tracker.get_connection_id();
            let proposal = client
                .access
                .appender
                .start_append(class, client.principal.key, shard_id, append, fork_deadline)
                .await;
            proposals.push((class, shard_id, partition_indexes, proposal));
        }
        if start_time.elapsed() > MAX_VALIDATION_AGE {
            // Resolving is what renews a lease, and the buffered requests can each wait as long.
            self.produce_state.forget_targets();
        }
        let (access, principal_key) = (self.client.access.clone(), self.client.principal.key);
        let refused_principal = (is_response_expected
            && partitions.iter().any(|append| append.breaks_topic_config(&topics)))
        .then(|| Box::new(self.client.principal.clone()));
        Ok(Box::pin(async move {
            if let Some(principal) = refused_principal
                && let Err(error) =
                    Box::pin(access.confirmer.confirm_configs(&principal, map_version)).await
            {
                let refused =
                    partitions.iter_mut().filter(|append| append.breaks_topic_config(&topics));
                refused.for_each(|append| append.result = Err(error.clone()));
            }
            for (class, shard_id, partition_indexes, proposal) in proposals {
                let results =
                    async { timeout_at(deadline, proposal?.wait_for_results()).await? }.await;
                if let Err(error) = &results {
                    Box::pin(access.cluster.delay_refusal(class, shard_id, error)).await;
                }
                for (position, index) in partition_indexes.into_iter().enumerate() {
                    let append = &mut partitions[index];
                    append.shard_error = results.as_ref().ok().and_then(|all| all[position].err());
                    if append.shard_error == Some(AppendError::NotStored) {
                        continue;
                    }
                    append.result = results
                        .as_ref()
                        .map_err(Clone::clone)
                        .and_then(|results| Ok(results[position]?));
                    if let Ok(appended @ Appended { is_unverified: true, .. }) = append.result
                        && let Ok(target) = &topics[append.topic_index].1
                    {
                        let deadline = if class == TrafficClass::Fork {
                            Instant::now() + fork_timeout
                        } else {
                            deadline
                        };
                        let comparison = append.compare_with_original(
                            &access,
                            (class, principal_key),
                            (target, appended),
                            deadline,
                        );
                        append.result = Box::pin(comparison).await;
                    }
                }
            }
            Outcome::Produce(ProduceOutcome {
                header,
                is_response_expected,
                start_time,
                topics,
                partitions,
            })
        }))
    }
}

impl PartitionAppend {
    /// Whether a config in the cluster map has refused the batch. A fork's configs never change.
    fn breaks_topic_config(&self, topics: &[(TopicName, Result<Target>)]) -> bool {
        self.result.as_ref().is_err_and(|error| {
            error.is(ResponseError::MessageTooLarge)
                || error.is(ResponseError::InvalidTimestamp)
                || error.is(ResponseError::PolicyViolation)
        }) && matches!(topics[self.topic_index].1, Ok(Target::Topic(_)))
    }
}

fn iter_batch_headers(topic: &TopicProduceData) -> impl Iterator<Item = BatchHeader> {
    let batches = topic.partition_data.iter().filter_map(|data| data.records.as_ref());
    batches.flat_map(|batch| BatchHeader::parse(batch))
}

/// IDs only rise, so a lower one is from an outdated lookup.
fn check_bound_fork(name: &str, target: &Target, fork_id: TopicId) -> Result<()> {
    let code = match target.get_id().cmp(&fork_id) {
        Ordering::Equal => return Ok(()),
        Ordering::Less => ResponseError::UnknownTopicOrPartition,
        Ordering::Greater => ResponseError::PolicyViolation,
    };
    let message =
        format!("{name} is not the fork with the ID {fork_id}, which this producer appends to");
    Err(RequestError::new(code, message))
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

impl Client {
    async fn prepare_batch(
        &self,
        (target, partition): (&Result<Target>, i32),
        records: Bytes,
        history: RetryHistory,
        context: &BatchContext<'_>,
    ) -> Result<PreparedBatch> {
        let refusal = match target {
            Ok(target) => self.check_limits(target, &records, context)?,
            Err(_) => None,
        };
        let (header, mut batch, mut content) =
            validate_produced_batch(records).map_err(|error| {
                refusal.clone().unwrap_or_else(|| RequestError::new(error.get_error_code(), error))
            })?;
        let target = target.as_ref().map_err(Clone::clone)?;
        let partition = target.check_partition(partition)?;
        if header.producer_id < 0
            && target
                .get_idempotence_override()
                .unwrap_or(self.access.cluster.config.producer_idempotence_required)
        {
            self.broker.metrics.record_non_idempotent_batch(&self.client_id);
            let Self { access, principal, client_id, remote_address, .. } = self;
            access.refused_producers.record_refusal(principal, client_id, remote_address, target);
            let message = "a batch without a producer ID could be duplicated by a retry: set enable.idempotence=true on the \
                           producer, or producer.idempotence.required=false on the topic";
            return Err(RequestError::new(ResponseError::PolicyViolation, message));
        }
        let refusal = match target.check_timestamp(&self.access.cluster, header.max_timestamp) {
            Err(error) if header.producer_id < 0 || !context.is_response_expected => {
                return Err(error);
            }
            result => refusal.or(result.err()),
        };
        if let Some(content) = content.as_mut().filter(|_| !context.has_batch_timestamps) {
            content.min_timestamp = None;
        }
        let shard_id = target.get_placement().get_shard_id(partition);
        let source = context.sources.get_source(target, partition)?;
        if refusal.is_some() {
            batch.truncate(BATCH_HEADER_SIZE);
        }
        let mut item = AppendItem::new(&source, target.get_catalog_index(), &batch);
        if refusal.is_some() {
            item.first_sequence = FirstSequence::RetryOnly;
        } else if history.is_gap_confirmed {
            item.first_sequence = match target.may_have_replaced_log_of(header.producer_id) {
                true => FirstSequence::Any,
                false => FirstSequence::AnyIfExpired,
            };
        }
        let class = self.principal.get_class(target);
        if refusal.is_none() && header.starts_later_epoch() {
            let comparison = self.compare_new_epoch(
                self.principal.create_address(target, source.into()),
                (header, batch.clone()),
                context.session_id,
                context.deadlines[class as usize],
            );
            let comparison = Box::pin(comparison).await?;
            item.compared_offset = comparison.compared_offset;
            if let Some((content, fingerprint)) = content.as_mut().zip(comparison.first_fingerprint)
            {
                content.fingerprints[0] = fingerprint;
            }
        }
        Ok(PreparedBatch { key: (class, shard_id), item, batch, content, refusal })
    }

    /// Returns the refusal of a batch that an earlier attempt can have stored, under other limits.
    /// Fails for any other batch that exceeds a limit.
    fn check_limits(
        &self,
        target: &Target,
        records: &[u8],
        context: &BatchContext,
    ) -> Result<Option<RequestError>> {
        let Err(refusal) = self.access.directory.check_append_limits(target, records) else {
            return Ok(None);
        };
        // A fork's configs never change.
        let max_stored_size =
            if target.is_fork() { target.get_max_batch_size() } else { MAX_BATCH_BYTES as usize };
        let may_be_retry = context.is_response_expected
            && records.len() <= max_stored_size
            && BatchHeader::parse(records).is_ok_and(|header| header.producer_id >= 0);
        if may_be_retry { Ok(Some(refusal)) } else { Err(refusal) }
    }
}

/// Returns the last of a shard's `entries`, or a new one if `batch` would make that too large.
fn select_entry<'a>(
    entries: &'a mut SmallVec<[ShardEntry; 1]>,
    class: TrafficClass,
    batch: &Bytes,
) -> &'a mut ShardEntry {
    let is_full = |entry: &ShardEntry| {
        class == TrafficClass::Fork && entry.append.byte_count + batch.len() > MAX_FORK_ENTRY_SIZE
    };
    if entries.last().is_none_or(is_full) {
        entries.push(ShardEntry::default());
    }
    entries.last_mut().expect("an entry was just added")
}
