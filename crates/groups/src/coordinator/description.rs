//! DescribeGroups and ConsumerGroupDescribe.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::{BufMut, Bytes, BytesMut};
use kafka_protocol::ResponseError;
use kafka_protocol::messages::consumer_protocol_assignment::TopicPartition;
use kafka_protocol::messages::describe_groups_response::{DescribedGroup, DescribedGroupMember};
use kafka_protocol::messages::{
    ConsumerGroupDescribeRequest, ConsumerGroupDescribeResponse, ConsumerProtocolAssignment,
    ConsumerProtocolSubscription, DescribeGroupsRequest, DescribeGroupsResponse, TopicName,
    consumer_group_describe_response as consumer_response,
};
use kafka_protocol::protocol::Encodable;
use tokio::time::timeout;

use super::administration::{EMPTY_STATE, remove_duplicates};
use super::consumer::group_by_topic;
use super::{CATALOG_TIMEOUT, Coordinator, get_error_code};
use crate::classic::ClassicGroup;
use crate::consumer::{Consumer, ConsumerGroup};
use crate::group::Group;
use crate::shard::Shard;
use crate::table::GroupScopes;
use crate::{
    Assignor, ConsumerRecord, GroupBackend, GroupKey, KafkaResult, Partitions, RequestContext,
    Scope,
};

const MISSING_STATE: &str = "Dead";
/// The bits of Kafka's ACL operations READ, DELETE and DESCRIBE. One grant allows them all.
const GROUP_OPERATIONS: i32 = 1 << 3 | 1 << 6 | 1 << 8;
const CONSUMER_MEMBER_TYPE: i8 = 1;

/// The forks that a description may name. `None` is all.
struct VisibleForks(Option<BTreeSet<u64>>);

impl VisibleForks {
    /// Whether the subscriptions and assignments of `group`, a visible one of `scopes`, are omitted.
    /// A name that does not resolve can be that of a dropped fork.
    fn hides_topics(&self, scopes: GroupScopes<'_>, group: &Group) -> bool {
        let (Some(visible_ids), None) = (&self.0, scopes.get_active(Scope::Primary)) else {
            return false;
        };
        let fork_ids = BTreeSet::from_iter(group.list_consumed_ids());
        fork_ids.is_empty() || !fork_ids.is_subset(visible_ids)
    }
}

impl<B: GroupBackend> Coordinator<B> {
    /// Unlike Kafka, this also describes members of the consumer protocol, so that older admin
    /// clients see them.
    pub async fn describe_groups(
        &self,
        context: &RequestContext<B::Principal>,
        request: DescribeGroupsRequest,
    ) -> DescribeGroupsResponse {
        let groups = remove_duplicates(request.groups).map(|group_id| async move {
            let result = self.describe_group(context, &group_id).await;
            let error_code = get_error_code(&result);
            let mut group = result.unwrap_or_default();
            if request.include_authorized_operations && error_code == 0 {
                group.authorized_operations = GROUP_OPERATIONS;
            }
            group.with_error_code(error_code).with_group_id(group_id)
        });
        DescribeGroupsResponse::default().with_groups(self.serve_groups(context, groups).await)
    }

    /// A classic group gets GROUP_ID_NOT_FOUND, which makes clients send DescribeGroups.
    pub async fn describe_consumer_groups(
        &self,
        context: &RequestContext<B::Principal>,
        request: ConsumerGroupDescribeRequest,
    ) -> ConsumerGroupDescribeResponse {
        let groups = remove_duplicates(request.group_ids).map(|group_id| async move {
            let result = self.describe_consumer_group(context, &group_id).await;
            let error_code = get_error_code(&result);
            let mut group = result.unwrap_or_default();
            if request.include_authorized_operations && error_code == 0 {
                group.authorized_operations = GROUP_OPERATIONS;
            }
            group.with_error_code(error_code).with_group_id(group_id)
        });
        ConsumerGroupDescribeResponse::default()
            .with_groups(self.serve_groups(context, groups).await)
    }

    /// Only production's namespace has members of several principals. Without the catalog, no fork
    /// is visible there.
    async fn find_visible_forks(
        &self,
        context: &RequestContext<B::Principal>,
        key: &GroupKey,
        shard: &Arc<Shard<B>>,
    ) -> KafkaResult<VisibleForks> {
        let backend = &self.dependencies.backend;
        if !key.is_production() || backend.can_see_all_forks(&context.principal) {
            return Ok(VisibleForks(None));
        }
        let fork_ids = shard.lock_table(|table, _| {
            let scopes = table.get_scopes(key);
            let groups = scopes.list_active().take_while(|(scope, _)| *scope != Scope::Primary);
            Ok(BTreeSet::from_iter(groups.flat_map(|(_, group)| group.list_consumed_ids())))
        })?;
        let fork_ids = Vec::from_iter(fork_ids);
        let resolution = backend.resolve_topic_names(&context.principal, &fork_ids);
        let names = timeout(CATALOG_TIMEOUT, resolution).await.ok().and_then(Result::ok);
        let forks = fork_ids.iter().zip(names.unwrap_or_default());
        Ok(VisibleForks(Some(forks.filter_map(|(id, name)| name.map(|_| *id)).collect())))
    }

    async fn describe_group(
        &self,
        context: &RequestContext<B::Principal>,
        group_id: &str,
    ) -> KafkaResult<DescribedGroup> {
        let (key, shard) = self.locate_group(context, group_id).await?;
        let header = shard.read_header(&key).await?;
        let visible_forks = self.find_visible_forks(context, &key, &shard).await?;
        shard.lock_table(|table, _| {
            let scopes = table.get_scopes(&key);
            let Some(group) = scopes.list_visible().next() else {
                let state = header.as_ref().map_or(MISSING_STATE, |_| EMPTY_STATE);
                return Ok(DescribedGroup::default()
                    .with_group_state(state.into())
                    .with_protocol_type(header.unwrap_or_default().protocol_type.into()));
            };
            let (state, protocol_name) = match group.consumer.has_members() {
                true => (
                    get_classic_state(&group.consumer),
                    group.consumer.select_assignor().get_name(),
                ),
                false => (
                    group.get_state_name(),
                    group.classic.get_stable_protocol_name().unwrap_or_default(),
                ),
            };
            let members = scopes.list_visible().flat_map(|group| {
                let consumers = group.consumer.list_members().map(describe_as_classic_member);
                let hides_topics = visible_forks.hides_topics(scopes, group);
                describe_classic_members(&group.classic).chain(consumers).map(move |mut member| {
                    if hides_topics {
                        (member.member_metadata, member.member_assignment) = Default::default();
                    }
                    member
                })
            });
            Ok(DescribedGroup::default()
                .with_group_state(state.into())
                .with_protocol_type(group.get_protocol_type().to_owned().into())
                .with_protocol_data(protocol_name.to_owned().into())
                .with_members(members.collect()))
        })
    }

    async fn describe_consumer_group(
        &self,
        context: &RequestContext<B::Principal>,
        group_id: &str,
    ) -> KafkaResult<consumer_response::DescribedGroup> {
        let (key, shard) = self.locate_group(context, group_id).await?;
        let header = shard.read_header(&key).await?;
        let visible_forks = self.find_visible_forks(context, &key, &shard).await?;
        shard.lock_table(|table, _| {
            let scopes = table.get_scopes(&key);
            let description = consumer_response::DescribedGroup::default();
            let group = match scopes.list_visible().next() {
                Some(group) if group.consumer.has_members() => &group.consumer,
                None if header.is_some_and(|header| header.uses_consumer_protocol) => {
                    return Ok(description
                        .with_group_state(EMPTY_STATE.into())
                        .with_assignor_name(Assignor::Uniform.get_name().into()));
                }
                _ => return Err(ResponseError::GroupIdNotFound),
            };
            let members = scopes.list_visible().flat_map(|group| {
                let hides_topics = visible_forks.hides_topics(scopes, group);
                group.consumer.list_members().map(move |member| {
                    let mut member = self.describe_consumer(member);
                    if hides_topics {
                        (
                            member.subscribed_topic_names,
                            member.assignment,
                            member.target_assignment,
                        ) = Default::default();
                    }
                    member
                })
            });
            Ok(description
                .with_group_state(group.get_state_name().into())
                .with_group_epoch(group.get_epoch())
                .with_assignment_epoch(group.get_epoch())
                .with_assignor_name(group.select_assignor().get_name().into())
                .with_members(members.collect()))
        })
    }

    fn describe_consumer(
        &self,
        (member_id, member): (&str, &Consumer),
    ) -> consumer_response::Member {
        let (record, profile) = (&member.record, &member.record.profile);
        let describe_assignment = |partitions| {
            let topics = list_named_partitions(record, partitions).map(|(id, name, indexes)| {
                consumer_response::TopicPartitions::default()
                    .with_topic_id(self.dependencies.backend.encode_topic_id(id))
                    .with_topic_name(name)
                    .with_partitions(indexes)
            });
            consumer_response::Assignment::default().with_topic_partitions(topics.collect())
        };
        let topic_names = profile.topic_names.iter().map(|name| TopicName(name.clone().into()));
        consumer_response::Member::default()
            .with_member_id(member_id.to_owned().into())
            .with_instance_id(profile.instance_id.clone().map(Into::into))
            .with_rack_id(profile.rack_id.clone().map(Into::into))
            .with_member_epoch(record.epoch)
            .with_client_id(profile.client_id.clone().into())
            .with_client_host(profile.client_host.clone().into())
            .with_subscribed_topic_names(topic_names.collect())
            .with_subscribed_topic_regex(profile.topic_pattern.clone().map(Into::into))
            .with_assignment(describe_assignment(&record.assigned))
            .with_target_assignment(describe_assignment(&member.target))
            .with_member_type(CONSUMER_MEMBER_TYPE)
    }
}

/// Older clients know only the classic states.
fn get_classic_state(group: &ConsumerGroup) -> &'static str {
    match group.get_state_name() {
        "Stable" => "Stable",
        _ => "CompletingRebalance",
    }
}

/// The ID, the name and the indexes of each topic in `partitions` that `record` subscribes to.
fn list_named_partitions(
    record: &ConsumerRecord,
    partitions: &Partitions,
) -> impl Iterator<Item = (u64, TopicName, Vec<i32>)> {
    let mut indexes_by_topic = group_by_topic(partitions);
    record.topics.iter().filter_map(move |topic| {
        let indexes = indexes_by_topic.remove(&topic.reference.id)?;
        Some((topic.reference.id, TopicName(topic.name.clone().into()), indexes))
    })
}

/// As in Kafka, metadata and assignments are omitted during a rebalance.
fn describe_classic_members(group: &ClassicGroup) -> impl Iterator<Item = DescribedGroupMember> {
    group.list_members().map(|member| {
        let record = &member.record;
        let description = DescribedGroupMember::default()
            .with_member_id(record.member_id.clone().into())
            .with_group_instance_id(record.instance_id.clone().map(Into::into))
            .with_client_id(record.client_id.clone().into())
            .with_client_host(record.client_host.clone().into());
        match group.get_stable_protocol_name().and_then(|name| member.get_metadata(name)) {
            Some(metadata) => description
                .with_member_metadata(metadata.clone())
                .with_member_assignment(record.assignment.clone()),
            None => description,
        }
    })
}

fn describe_as_classic_member((member_id, member): (&str, &Consumer)) -> DescribedGroupMember {
    let (record, profile) = (&member.record, &member.record.profile);
    let topic_names = record.topics.iter().map(|topic| topic.name.clone().into());
    let subscription = ConsumerProtocolSubscription::default().with_topics(topic_names.collect());
    let topics = list_named_partitions(record, &record.assigned).map(|(_, name, indexes)| {
        TopicPartition::default().with_topic(name).with_partitions(indexes)
    });
    let assignment =
        ConsumerProtocolAssignment::default().with_assigned_partitions(topics.collect());
    DescribedGroupMember::default()
        .with_member_id(member_id.to_owned().into())
        .with_group_instance_id(profile.instance_id.clone().map(Into::into))
        .with_client_id(profile.client_id.clone().into())
        .with_client_host(profile.client_host.clone().into())
        .with_member_metadata(encode_payload(&subscription))
        .with_member_assignment(encode_payload(&assignment))
}

fn encode_payload(payload: &impl Encodable) -> Bytes {
    const VERSION: i16 = 0;
    let mut buffer = BytesMut::new();
    buffer.put_i16(VERSION);
    payload.encode(&mut buffer, VERSION).expect("the names of existing topics are short");
    buffer.freeze()
}
