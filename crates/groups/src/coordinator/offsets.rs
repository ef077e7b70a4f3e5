//! OffsetCommit, OffsetFetch and OffsetDelete.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::{OptionFuture, try_join_all};
use kafka_protocol::ResponseError;
use kafka_protocol::messages::offset_commit_request::OffsetCommitRequestPartition;
use kafka_protocol::messages::offset_commit_response::{
    OffsetCommitResponsePartition, OffsetCommitResponseTopic,
};
use kafka_protocol::messages::offset_delete_response::{
    OffsetDeleteResponsePartition, OffsetDeleteResponseTopic,
};
use kafka_protocol::messages::{
    OffsetCommitRequest, OffsetCommitResponse, OffsetDeleteRequest, OffsetDeleteResponse,
    OffsetFetchRequest, OffsetFetchResponse, TopicName,
};
use tokio::time::timeout;
use uuid::Uuid;

use super::offset_fetch_response::{
    FetchedOffset, FetchedOffsets, NO_OFFSET, RequestedPartitions, RequestedTopic, ResponseFormat,
};
use super::reset_offsets::{check_reset_offsets, is_aiokafka_commit};
use super::topic_ids::{
    FIRST_TOPIC_ID_VERSION, Resolution, check_resolved_id, get_missing_topic_error,
};
use super::{CATALOG_TIMEOUT, Coordinator, get_error_code};
use crate::classic::MemberIdentity;
use crate::consumer_protocol::PROTOCOL_TYPE;
use crate::limits::MAX_OFFSET_METADATA_BYTES;
use crate::request_history::RequestEffects;
use crate::scope::check_commit_topic;
use crate::shard::Shard;
use crate::store::OFFSET_RETENTION_MS;
use crate::{
    BackendError, CommittedOffset, GroupBackend, GroupCommand, GroupKey, GroupSnapshot,
    KafkaResult, LogEpoch, PartitionId, RequestContext, ResolvedLog, Scope, StoredGroup,
    TopicReference, TransactionalProducer,
};

/// Clients retry this error on the same connection, at the top level and for a partition.
const CATALOG_ERROR: ResponseError = ResponseError::CoordinatorLoadInProgress;
/// An offset is as much work for its replicas as this many bytes of records.
const OFFSET_BYTES: usize = 32;

impl<B: GroupBackend> Coordinator<B> {
    pub async fn commit_offsets(
        &self,
        context: &RequestContext<B::Principal>,
        mut request: OffsetCommitRequest,
    ) -> OffsetCommitResponse {
        let results = self.try_commit_offsets(context, &mut request, None).await;
        let results = self.confirm_fencing(context, &request.group_id, results).await;
        let mut error_codes = results.iter().flatten().map(get_error_code);
        let topics = request.topics.into_iter().map(|topic| {
            let partitions = topic.partitions.iter().map(|partition| {
                OffsetCommitResponsePartition::default()
                    .with_partition_index(partition.partition_index)
                    .with_error_code(error_codes.next().unwrap_or(get_error_code(&results)))
            });
            OffsetCommitResponseTopic::default()
                .with_partitions(partitions.collect())
                .with_name(topic.name)
                .with_topic_id(topic.topic_id)
        });
        OffsetCommitResponse::default().with_topics(topics.collect())
    }

    pub async fn fetch_offsets(
        &self,
        context: &RequestContext<B::Principal>,
        request: OffsetFetchRequest,
    ) -> OffsetFetchResponse {
        let format =
            ResponseFormat { version: context.version, requires_stable: request.require_stable };
        if context.version < 8 {
            let requested = request.topics.map(|topics| {
                merge_partitions(
                    topics.into_iter().map(|t| ((t.name, Uuid::nil()), t.partition_indexes)),
                )
            });
            let result = self.read_offsets(context, &request.group_id, requested.as_ref()).await;
            return format.build_single_group_response(requested, result);
        }
        let mut requests: BTreeMap<_, Option<Vec<_>>> = BTreeMap::new();
        for group in request.groups {
            let merged_topics = requests.entry(group.group_id).or_insert(Some(Vec::new()));
            match (merged_topics.as_mut(), group.topics) {
                (Some(merged_topics), Some(topics)) => merged_topics.extend(topics),
                _ => *merged_topics = None,
            }
        }
        let groups = requests.into_iter().map(|(group_id, topics)| async move {
            let requested = topics.map(|topics| {
                merge_partitions(
                    topics.into_iter().map(|t| ((t.name, t.topic_id), t.partition_indexes)),
                )
            });
            let result = self.read_offsets(context, &group_id, requested.as_ref()).await;
            format.build_group_response(requested, result).with_group_id(group_id)
        });
        OffsetFetchResponse::default().with_groups(self.serve_groups(context, groups).await)
    }

    pub async fn delete_offsets(
        &self,
        context: &RequestContext<B::Principal>,
        request: OffsetDeleteRequest,
    ) -> OffsetDeleteResponse {
        let result = self.try_delete_offsets(context, &request).await;
        OffsetDeleteResponse::default()
            .with_error_code(get_error_code(&result))
            .with_topics(result.unwrap_or_default())
    }

    /// Returns one result for each partition, in the order of the request. With a `producer`, the
    /// offsets wait for its transaction.
    pub(super) async fn try_commit_offsets(
        &self,
        context: &RequestContext<B::Principal>,
        request: &mut OffsetCommitRequest,
        producer: Option<TransactionalProducer>,
    ) -> KafkaResult<Vec<KafkaResult<()>>> {
        let (key, shard) = self.locate_group(context, &request.group_id).await?;
        let topics = request.topics.iter_mut().map(|topic| {
            let max_index = topic.partitions.iter().map(|entry| entry.partition_index).max();
            (&mut topic.name, topic.topic_id, max_index)
        });
        let resolutions = self.resolve_requested_logs(context, &shard, topics.collect()).await?;
        let request = &*request;
        let member_id = request.member_id.as_str();
        let identity =
            MemberIdentity { member_id, instance_id: request.group_instance_id.as_deref() };
        let generation = request.generation_id_or_member_epoch;

        let fork_class_offsets = list_fork_class_offsets(&key, request, &resolutions);
        let (mut reservation, mut permit) = (Ok(None), None);
        if !fork_class_offsets.is_empty() {
            let sizes =
                fork_class_offsets.iter().map(|(_, offset)| OFFSET_BYTES + offset.metadata.len());
            let byte_count = sizes.sum();
            self.dependencies.backend.charge_write(&context.principal, byte_count);
            let admission = async {
                permit = Some(shard.admit_commit(&key, byte_count).await?);
                shard.reserve_offsets(&key, &context.owner, &fork_class_offsets).await
            };
            reservation = admission.await.map(Some);
        }

        let is_standalone = generation < 0 && producer.is_none();
        let is_former_member = is_standalone
            && is_aiokafka_commit(context)
            && context.connection_flags.is_former_member(&key.group_id);
        if is_standalone && !is_former_member {
            check_reset_offsets(context, (&key, &shard), request, &resolutions).await?;
        }
        let is_reset = is_standalone && !is_aiokafka_commit(context);

        let names = Vec::from_iter(request.topics.iter().map(|topic| topic.name.as_str()));
        let create_standalone_effects = |tolerates_refusal| {
            let partitions = request.topics.iter().flat_map(|topic| {
                topic.partitions.iter().map(|entry| (topic.name.as_str(), entry.partition_index))
            });
            RequestEffects::for_standalone_commit(&key, &names, partitions, tolerates_refusal)
        };
        // aiokafka commits its old position in this form before it joins again.
        let former_member_effects = is_former_member.then(|| create_standalone_effects(true));
        let effects = match (&producer, generation) {
            (Some(producer), _) => {
                RequestEffects::for_member_commit(&key, &producer.transactional_id, &names)
            }
            (None, ..0) => create_standalone_effects(context.tolerates_refusal()),
            _ => RequestEffects::for_member_commit(&key, member_id, &names),
        };
        let mut results = Vec::new();
        let commit = shard.lock_table(|table, now| {
            if let Some(effects) = &former_member_effects
                && !shard.is_unchanged_since_leave(&key, effects, context.origin)
            {
                return Err(ResponseError::UnknownMemberId);
            }
            shard.admit_request(context.origin, &effects)?;
            let consumer_scope = table.find_consumer(&key, member_id).map(|(scope, _)| scope);
            let scope = consumer_scope.unwrap_or_else(|| Scope::from_member_id(member_id));
            let group = table.get_scopes(&key).get_active(scope);
            // After its eviction, a member of kafka-python sends only its instance ID.
            let names_member =
                producer.is_some() && (!member_id.is_empty() || identity.instance_id.is_some());
            let is_simple_commit = generation < 0
                && group.is_none_or(|group| !names_member && !group.has_member(member_id));
            if !is_simple_commit {
                table.update_group(&key, scope, |group| match consumer_scope {
                    Some(_) => group.consumer.check_commit_epoch(member_id, generation),
                    None => group.classic.handle_commit(
                        context.origin.connection_id,
                        identity,
                        (generation, producer.is_some()),
                        now,
                    ),
                })?;
            }
            // Before version 3, TxnOffsetCommit cannot name the member.
            let needs_empty_group = is_simple_commit && producer.is_none();
            let mut offsets = BTreeMap::new();
            for (requested_topic, resolution) in request.topics.iter().zip(resolutions) {
                let (name, partitions) = (&requested_topic.name, &requested_topic.partitions);
                let uuid = requested_topic.topic_id;
                let log = self.require_log(context, (name, uuid), resolution).and_then(|log| {
                    let scopes = table.get_scopes(&key);
                    check_commit_topic(&key, scopes, scope, needs_empty_group, name, log.topic)?;
                    match reservation {
                        Err(error) if is_fork_class(&key, log) => Err(error),
                        _ => Ok(log),
                    }
                });
                let Ok(log) = log else {
                    results.extend(partitions.iter().map(|_| log.map(drop)));
                    continue;
                };
                results.extend(partitions.iter().map(|partition| {
                    // Before it joins again, a member repeats this commit until it succeeds.
                    if producer.is_none() && !is_reset && is_dropped_partition(log, partition) {
                        return Ok(());
                    }
                    let partition_id = require_partition(log.topic, partition.partition_index)?;
                    let offset = admit_offset(log, parse_offset(request, partition)?)?;
                    offsets.insert(partition_id, CommittedOffset { is_reset, ..offset });
                    Ok(())
                }));
            }
            if offsets.is_empty() {
                return Ok(None);
            }
            let offsets = Vec::from_iter(offsets);
            let commit = match (producer, request.retention_time_ms) {
                (Some(producer), _) => shard.stage_offsets(producer, (key, offsets)),
                (None, ..=OFFSET_RETENTION_MS) => {
                    shard.commit_command(GroupCommand::CommitOffsets { key, offsets })
                }
                (None, retention_ms) => shard.commit_command(GroupCommand::CommitRetainedOffsets {
                    key,
                    offsets,
                    retention_ms,
                }),
            };
            Ok(Some(shard.hold_permit(commit, permit)))
        })?;
        let commit_result = OptionFuture::from(commit).await;
        if is_former_member && commit_result == Some(Ok(())) && results.iter().all(Result::is_ok) {
            // The history of requests ends with the term. The marks of offsets protect later resets.
            context.connection_flags.set_former_member(&request.group_id, false);
        }
        if get_short_retention_ms(request).is_some() {
            shard.retention_shortened.notify_one();
        }
        Ok(results.into_iter().map(|result| result.and(commit_result.unwrap_or(Ok(())))).collect())
    }

    /// `requested` is `None` for all offsets of the group.
    async fn read_offsets(
        &self,
        context: &RequestContext<B::Principal>,
        group_id: &str,
        requested: Option<&RequestedPartitions>,
    ) -> KafkaResult<FetchedOffsets> {
        let (key, shard) = self.locate_group(context, group_id).await?;
        let Some(requested) = requested else {
            return self.read_all_offsets(context, key, &shard).await;
        };
        let mut names = Vec::from_iter(requested.keys().cloned());
        // An unconfirmed name must fail: the offset -1 would make the consumer reset its position.
        let topics = names.iter_mut().map(|(name, uuid)| (name, *uuid, None)).collect();
        let logs: Result<Vec<_>, _> =
            self.resolve_requested_logs(context, &shard, topics).await?.into_iter().collect();
        let logs = logs.map_err(|_| CATALOG_ERROR)?;
        let grants = names.iter().zip(&logs).map(|((name, uuid), log)| match log {
            None if !uuid.is_nil() => Err(ResponseError::UnknownTopicId),
            _ => self.check_grant(context, name, *log),
        });
        let grants = Vec::from_iter(grants);
        let logs = logs.into_iter().map(|log| log.filter(|log| log.is_readable));
        let topics = requested.clone().into_iter().zip(logs.clone());
        let GroupSnapshot { group, unstable_partitions } = shard.read_group(key).await?;
        let group = group.as_deref();
        let indexes_by_id = logs
            .clone()
            .zip(requested.values())
            .filter_map(|(log, indexes)| Some((log?.topic.id, indexes)));
        let indexes_by_id = BTreeMap::from_iter(indexes_by_id);
        let is_requested = |partition: PartitionId| {
            (indexes_by_id.get(&partition.topic_id))
                .is_some_and(|indexes| indexes.contains(&partition.index.cast_signed()))
        };
        context.connection_flags.record_offset_fetch(group_id);
        let initial_offsets =
            self.get_initial_offsets(context, group_id, group, is_requested, true).await?;
        let offsets = topics.zip(grants).zip(&names).map(
            |((((name, indexes), log), grant), (stored_name, _))| {
                // sarama commits the epoch that it gets here, not that of its batches.
                let leader_epoch = log.and_then(|log| log.epoch).map_or(-1, LogEpoch::get_value);
                let no_offset = CommittedOffset { leader_epoch, ..NO_OFFSET };
                let first_offset = group
                    .zip(log)
                    .and_then(|(group, log)| group.find_initial_offset(stored_name, log))
                    .map(|offset| CommittedOffset { offset, ..no_offset.clone() });
                let find_offset = |index| {
                    // The store can have an offset of a partition that an old cluster map lacks.
                    let partition =
                        PartitionId { topic_id: log?.topic.id, index: u32::try_from(index).ok()? };
                    let offset = group
                        .and_then(|group| group.find_committed(partition))
                        .or_else(|| initial_offsets.get(&partition).cloned())
                        .or_else(|| first_offset.clone());
                    Some((offset, unstable_partitions.contains(&partition)))
                };
                let offsets = indexes.into_iter().map(|index| {
                    let (offset, is_unstable) = find_offset(index).unwrap_or_default();
                    let committed = offset.unwrap_or_else(|| no_offset.clone());
                    FetchedOffset { index, committed, is_unstable }
                });
                (name, get_error_code(&grant), offsets.collect())
            },
        );
        let mut fetched: FetchedOffsets = offsets.collect();
        let topics = logs.zip(&mut fetched);
        let topics = topics.filter_map(|(log, (_, _, offsets))| Some((log?.topic.id, offsets)));
        self.clamp_truncated_offsets(context, topics.collect()).await?;
        Ok(fetched)
    }

    /// `topics` has each topic's ID and offsets.
    async fn clamp_truncated_offsets(
        &self,
        context: &RequestContext<B::Principal>,
        topics: Vec<(u64, &mut Vec<FetchedOffset>)>,
    ) -> KafkaResult<()> {
        let mut offsets = Vec::new();
        for (topic_id, fetched) in topics {
            for FetchedOffset { index, committed, .. } in fetched {
                offsets.push((PartitionId { topic_id, index: index.cast_unsigned() }, committed));
            }
        }
        let result =
            self.dependencies.backend.clamp_truncated_offsets(&context.principal, offsets).await;
        result.map_err(|_| CATALOG_ERROR)
    }

    /// Of the partitions that pass `is_requested` and have no offset in `group`.
    async fn get_initial_offsets(
        &self,
        context: &RequestContext<B::Principal>,
        group_id: &str,
        group: Option<&StoredGroup>,
        is_requested: impl Fn(PartitionId) -> bool + Sync,
        names_partitions: bool,
    ) -> KafkaResult<BTreeMap<PartitionId, CommittedOffset>> {
        let is_selected = |partition| {
            is_requested(partition)
                && group.is_none_or(|group| group.find_committed(partition).is_none())
        };
        let offsets = self.dependencies.backend.get_initial_offsets(
            &context.principal,
            group_id,
            &is_selected,
            names_partitions,
        );
        let Ok(Ok(offsets)) = timeout(CATALOG_TIMEOUT, offsets).await else {
            return Err(CATALOG_ERROR);
        };
        Ok(offsets
            .into_iter()
            .map(|(id, offset, metadata)| (id, CommittedOffset { offset, metadata, ..NO_OFFSET }))
            .collect())
    }

    async fn read_all_offsets(
        &self,
        context: &RequestContext<B::Principal>,
        key: GroupKey,
        shard: &Shard<B>,
    ) -> KafkaResult<FetchedOffsets> {
        let group_id = key.group_id.clone();
        let GroupSnapshot { group: committed, unstable_partitions } = shard.read_group(key).await?;
        let mut offsets = self
            .get_initial_offsets(context, &group_id, committed.as_deref(), |_| true, false)
            .await?;
        let committed = committed.unwrap_or_default();
        offsets.extend(
            committed
                .iter_offsets()
                .filter_map(|(id, _)| Some((id, committed.find_committed(id)?))),
        );
        let mut offsets_by_topic: BTreeMap<u64, Vec<_>> = BTreeMap::new();
        for (partition, committed) in offsets {
            let is_unstable = unstable_partitions.contains(&partition);
            let topic_offsets = offsets_by_topic.entry(partition.topic_id).or_default();
            topic_offsets.push(FetchedOffset {
                index: partition.index.cast_signed(),
                committed,
                is_unstable,
            });
        }
        let topic_ids: Vec<_> = offsets_by_topic.keys().copied().collect();
        let backend = &self.dependencies.backend;
        if !shard.filter_closed_topics(topic_ids.clone()).await?.is_empty() {
            backend.confirm_grants(&context.principal).await.map_err(|_| CATALOG_ERROR)?;
        }
        let resolve = backend.resolve_topic_names(&context.principal, &topic_ids);
        let Ok(Ok(names)) = timeout(CATALOG_TIMEOUT, resolve).await else {
            return Err(CATALOG_ERROR);
        };
        let topics = offsets_by_topic.iter_mut().map(|(id, offsets)| (*id, offsets));
        self.clamp_truncated_offsets(context, topics.collect()).await?;
        let topics = names.into_iter().zip(offsets_by_topic);
        Ok(topics
            .filter_map(|(name, (id, offsets))| {
                Some(((TopicName(name?.into()), backend.encode_topic_id(id)), 0, offsets))
            })
            .collect())
    }

    async fn try_delete_offsets(
        &self,
        context: &RequestContext<B::Principal>,
        request: &OffsetDeleteRequest,
    ) -> KafkaResult<Vec<OffsetDeleteResponseTopic>> {
        let (key, shard) = self.locate_group(context, &request.group_id).await?;
        let topics = request.topics.iter().map(|topic| {
            (topic.name.as_str(), topic.partitions.iter().map(|entry| entry.partition_index).max())
        });
        let resolutions = self.resolve_current_logs(context, &shard, topics).await?;
        if resolutions.iter().any(Result::is_err) {
            return Err(CATALOG_ERROR);
        }
        let stored_group = shard.read_group(key.clone()).await?.group;
        let names = Vec::from_iter(request.topics.iter().map(|topic| topic.name.as_str()));
        let partitions = request.topics.iter().flat_map(|topic| {
            topic.partitions.iter().map(|entry| (topic.name.as_str(), entry.partition_index))
        });
        let effects = RequestEffects::for_offset_deletion(
            &key,
            &names,
            partitions,
            context.tolerates_refusal(),
        );
        let (commit, topics) = shard.lock_table(|table, _| {
            shard
                .admit_request(context.origin, &effects)
                .map_err(|error| context.select_refusal(error))?;
            let list_groups = || table.get_scopes(&key).list_active().map(|(_, group)| group);
            if stored_group.is_none() && list_groups().next().is_none() {
                return Err(ResponseError::GroupIdNotFound);
            }
            if list_groups().any(|group| group.get_protocol_type() != PROTOCOL_TYPE) {
                return Err(ResponseError::NonEmptyGroup);
            }
            let mut partitions = BTreeSet::new();
            let (mut topics, mut cleared_names) = (Vec::new(), Vec::new());
            for (requested_topic, resolution) in request.topics.iter().zip(resolutions) {
                let topic = self
                    .require_log(context, (&requested_topic.name, Uuid::nil()), resolution)
                    .and_then(|log| {
                        let is_consumed =
                            list_groups().any(|g| g.may_consume(&requested_topic.name));
                        (!is_consumed)
                            .then_some(log.topic)
                            .ok_or(ResponseError::GroupSubscribedToTopic)
                    });
                let name = requested_topic.name.as_str();
                if topic.is_ok() && stored_group.iter().any(|g| g.deleted_topics.contains_key(name))
                {
                    cleared_names.push(name.to_owned());
                }
                let responses = requested_topic.partitions.iter().map(|partition| {
                    let index = partition.partition_index;
                    let result = topic.and_then(|topic| require_partition(topic, index));
                    partitions.extend(result);
                    OffsetDeleteResponsePartition::default()
                        .with_partition_index(index)
                        .with_error_code(get_error_code(&result))
                });
                topics.push(
                    OffsetDeleteResponseTopic::default()
                        .with_name(requested_topic.name.clone())
                        .with_partitions(responses.collect()),
                );
            }
            let clearing = (!cleared_names.is_empty()).then(|| GroupCommand::ClearTopicDeletions {
                key: key.clone(),
                names: cleared_names,
            });
            let deletion =
                GroupCommand::DeleteOffsets { key, partitions: Vec::from_iter(partitions) };
            let commands = clearing.into_iter().chain([deletion]);
            Ok((try_join_all(commands.map(|command| shard.commit_command(command))), topics))
        })?;
        commit.await.map(|_| topics)
    }

    /// Like [`Self::resolve_current_logs`]. If the request's version has IDs, it sets their names.
    async fn resolve_requested_logs(
        &self,
        context: &RequestContext<B::Principal>,
        shard: &Shard<B>,
        mut topics: Vec<(&mut TopicName, Uuid, Option<i32>)>,
    ) -> KafkaResult<Vec<Resolution>> {
        let mut resolutions = vec![Ok(None); topics.len()];
        let mut named_indexes = Vec::from_iter(0..topics.len());
        if context.version >= FIRST_TOPIC_ID_VERSION {
            let uuids = Vec::from_iter(topics.iter().map(|(_, uuid, _)| *uuid));
            named_indexes.clear();
            for (index, name) in self.look_up_names(context, &uuids).await.into_iter().enumerate() {
                match name {
                    Ok(Some(name)) => {
                        *topics[index].0 = name;
                        named_indexes.push(index);
                    }
                    missing => resolutions[index] = missing.map(|_| None),
                }
            }
        }
        let named = named_indexes.iter().map(|&index| (topics[index].0.as_str(), topics[index].2));
        let logs =
            self.resolve_current_logs(context, shard, Vec::from_iter(named).into_iter()).await?;
        for (index, log) in named_indexes.into_iter().zip(logs) {
            resolutions[index] = check_resolved_id(topics[index].1, log);
        }
        Ok(resolutions)
    }

    /// Like [`Self::resolve_logs`], for names that each have the highest partition index that the
    /// request changes. The controller must confirm a topic that `shard` has closed, or that lacks
    /// that partition. The caller's commit or confirmed read proves that `shard` was current.
    async fn resolve_current_logs(
        &self,
        context: &RequestContext<B::Principal>,
        shard: &Shard<B>,
        topics: impl Iterator<Item = (&str, Option<i32>)>,
    ) -> KafkaResult<Vec<Resolution>> {
        let (names, max_indexes): (Vec<_>, Vec<_>) = topics.unzip();
        let mut logs = self.resolve_logs(context, &names).await;
        let topics = logs.iter().flatten().flatten().filter(|log| !log.topic.is_fork);
        let closed_ids =
            shard.filter_closed_topics(topics.map(|log| log.topic.id).collect()).await?;
        let mut needs_confirmation = false;
        for (log, max_index) in logs.iter_mut().zip(max_indexes) {
            if let Ok(Some(ResolvedLog { topic, .. })) = *log
                && !topic.is_fork
                && (closed_ids.contains(&topic.id)
                    || max_index >= Some(topic.partition_count.cast_signed()))
            {
                (*log, needs_confirmation) = (Err(BackendError::Unavailable), true);
            }
        }
        if needs_confirmation
            && self.dependencies.backend.confirm_grants(&context.principal).await.is_ok()
        {
            logs = self.resolve_logs(context, &names).await;
        }
        Ok(logs)
    }

    /// Refuses the offsets of a log exactly if Fetch refuses its records.
    fn check_grant(
        &self,
        context: &RequestContext<B::Principal>,
        name: &str,
        log: Option<ResolvedLog>,
    ) -> KafkaResult<()> {
        let is_allowed = match log {
            Some(log) => log.is_readable,
            None => !self.dependencies.backend.is_topic_forbidden(&context.principal, name),
        };
        is_allowed.then_some(()).ok_or(ResponseError::TopicAuthorizationFailed)
    }

    fn require_log(
        &self,
        context: &RequestContext<B::Principal>,
        (name, uuid): (&str, Uuid),
        resolution: Resolution,
    ) -> KafkaResult<ResolvedLog> {
        let log = resolution.map_err(|_| CATALOG_ERROR)?;
        self.check_grant(context, name, log)?;
        log.ok_or(get_missing_topic_error(uuid))
    }
}

fn is_fork_class(key: &GroupKey, log: ResolvedLog) -> bool {
    !key.is_production() || log.topic.is_fork
}

/// The valid offsets of `request` that count against the quota, in partition order.
fn list_fork_class_offsets(
    key: &GroupKey,
    request: &OffsetCommitRequest,
    logs: &[Resolution],
) -> Vec<(PartitionId, CommittedOffset)> {
    let mut offsets = Vec::new();
    for (topic, log) in request.topics.iter().zip(logs) {
        let Some(log) = log.ok().flatten().filter(|&log| is_fork_class(key, log)) else { continue };
        offsets.extend(topic.partitions.iter().filter_map(|partition| {
            let partition_id = require_partition(log.topic, partition.partition_index);
            partition_id.ok().zip(parse_offset(request, partition).ok())
        }));
    }
    offsets.sort_by_key(|(partition, _)| *partition);
    offsets
}

fn require_partition(topic: TopicReference, index: i32) -> KafkaResult<PartitionId> {
    match u32::try_from(index) {
        Ok(index) if index < topic.partition_count => Ok(PartitionId { topic_id: topic.id, index }),
        _ => Err(ResponseError::UnknownTopicOrPartition),
    }
}

/// Whether `partition` has a position in a dropped topic, at an index that its successor `log` lacks.
/// The position covers no record of `log`, even if the partition is added later. The controller has
/// confirmed the partition count, except that of a fork.
fn is_dropped_partition(log: ResolvedLog, partition: &OffsetCommitRequestPartition) -> bool {
    log.may_have_predecessor
        && !log.topic.is_fork
        && partition.partition_index >= log.topic.partition_count.cast_signed()
        && partition.committed_offset <= log.first_offset
}

/// Returns `offset` as `log` stores it. Fails if it is from before a reuse of the name.
fn admit_offset(log: ResolvedLog, mut offset: CommittedOffset) -> KafkaResult<CommittedOffset> {
    if let Some(epoch) = log.epoch.filter(|_| LogEpoch::identifies_log(offset.leader_epoch)) {
        // A client sees no truncation at offset 0, and so keeps its epoch until a record arrives.
        if offset.offset > 0 && epoch.supersedes(offset.leader_epoch) {
            // No client retries this error.
            return Err(ResponseError::OffsetOutOfRange);
        }
        // After a higher epoch than the batches have, librdkafka would commit no later position. An
        // epoch from before a truncation stays, so that OffsetFetch clamps the offset.
        if !epoch.may_be_truncated(offset.leader_epoch) {
            offset.leader_epoch = epoch.get_value();
        }
    } else if let Some(epoch) = log.epoch.filter(|e| e.get_first_value() < e.get_value()) {
        // OffsetFetch takes an offset without an epoch for one from before the first truncation.
        offset.leader_epoch = epoch.get_value();
    }
    Ok(offset)
}

/// A negative `retention_time_ms` requests the default.
fn get_short_retention_ms(request: &OffsetCommitRequest) -> Option<u32> {
    u32::try_from(request.retention_time_ms).ok().filter(|&ms| i64::from(ms) < OFFSET_RETENTION_MS)
}

fn parse_offset(
    request: &OffsetCommitRequest,
    partition: &OffsetCommitRequestPartition,
) -> KafkaResult<CommittedOffset> {
    let metadata = partition.committed_metadata.as_deref().unwrap_or_default();
    if metadata.len() > MAX_OFFSET_METADATA_BYTES {
        return Err(ResponseError::OffsetMetadataTooLarge);
    }
    Ok(CommittedOffset {
        offset: partition.committed_offset,
        leader_epoch: partition.committed_leader_epoch,
        metadata: metadata.to_owned(),
        retention_ms: get_short_retention_ms(request),
        is_reset: false,
    })
}

fn merge_partitions(
    topics: impl Iterator<Item = (RequestedTopic, Vec<i32>)>,
) -> RequestedPartitions {
    let mut requested = RequestedPartitions::new();
    for (topic, indexes) in topics {
        requested.entry(topic).or_default().extend(indexes);
    }
    requested
}
