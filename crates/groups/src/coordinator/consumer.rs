//! ConsumerGroupHeartbeat: validates the request, and finds the scope of its sender.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::OptionFuture;
use kafka_protocol::ResponseError;
use kafka_protocol::messages::consumer_group_heartbeat_response::{Assignment, TopicPartitions};
use kafka_protocol::messages::{ConsumerGroupHeartbeatRequest, ConsumerGroupHeartbeatResponse};
use tokio::time::Instant;

use super::consumer_request::{
    JOIN_EPOCH, Rejection, STATIC_LEAVE_EPOCH, merge_profile, parse_owned_partitions,
    validate_heartbeat,
};
use super::subscription::ResolvedSubscription;
use super::{Coordinator, wait_for_reply};
use crate::consumer::{Heartbeat, HeartbeatOutcome, SubscriptionUpdate};
use crate::request_history::RequestEffects;
use crate::scope::{
    has_outdated_fork_consumer, list_topics_of_fork_members, revoke_production_forks, select_scope,
};
use crate::shard::Shard;
use crate::table::GroupTable;
use crate::{
    ConsumerProfile, ConsumerRecord, GroupBackend, GroupKey, HeldReply, KafkaResult, Partitions,
    RequestContext, Scope, SendOrigin,
};

/// The heartbeat interval of a member that waits for other members to release its partitions.
const WAITING_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);

/// A member that has passed the epoch check.
struct KnownMember {
    scope: Scope,
    record: Arc<ConsumerRecord>,
    topics_version: Option<u64>,
}

impl<B: GroupBackend> Coordinator<B> {
    pub async fn heartbeat_consumer(
        &self,
        context: &RequestContext<B::Principal>,
        request: ConsumerGroupHeartbeatRequest,
    ) -> ConsumerGroupHeartbeatResponse {
        let mut result = self.try_heartbeat_consumer(context, &request).await;
        if let Err(Rejection { error, .. }) = &mut result {
            let confirmed =
                self.confirm_fencing::<()>(context, &request.group_id, Err(*error)).await;
            *error = confirmed.expect_err("an error stays an error");
        }
        result.unwrap_or_else(|rejection| {
            let Rejection { error, message } = rejection;
            let (group_id, client_id) = (request.group_id.as_str(), &context.client_id);
            tracing::debug!(group_id, client_id, %error, "ConsumerGroupHeartbeat failed");
            ConsumerGroupHeartbeatResponse::default()
                .with_error_code(error.code())
                .with_error_message(message.map(Into::into))
        })
    }

    async fn try_heartbeat_consumer(
        &self,
        context: &RequestContext<B::Principal>,
        request: &ConsumerGroupHeartbeatRequest,
    ) -> Result<ConsumerGroupHeartbeatResponse, Rejection> {
        validate_heartbeat(context.version, request)?;
        let (key, shard) = self.locate_group(context, &request.group_id).await?;
        let epoch = request.member_epoch;
        // Since version 1 the client generates its member ID.
        let member_id = match request.member_id.as_str() {
            "" => format!("{:032x}", self.generate_nonce()),
            member_id => member_id.to_owned(),
        };
        let response = ConsumerGroupHeartbeatResponse::default()
            .with_member_id(Some(member_id.clone().into()));
        if epoch < JOIN_EPOCH {
            leave_group(&shard, context.origin, &key, &member_id, epoch).await?;
            return Ok(response.with_member_epoch(epoch));
        }

        let member = shard.lock_table(|table, _| find_member(table, &key, &member_id, epoch))?;
        let stored_count = member.as_ref().map_or(0, |m| m.record.profile.topic_names.len());
        let name_count = request.subscribed_topic_names.as_ref().map_or(stored_count, Vec::len);
        let permit = self.dependencies.backend.reserve_names(&context.principal, name_count).await;
        let profile = merge_profile(context, request, member.as_ref().map(|m| &m.record.profile))?;
        let subscription = self.refresh_subscription(context, &key, member, profile).await?;
        let owned_partitions = parse_owned_partitions(request);
        let settings = self.dependencies.settings;
        let admit_request = |scope| {
            let sent_id = request.member_id.as_str();
            let instance = request.instance_id.as_deref().map(|id| (scope, id));
            let client = (context.client_id.as_str(), context.client_host.as_str());
            let effects = match epoch {
                JOIN_EPOCH => RequestEffects::for_consumer_join(&key, sent_id, instance, client),
                _ => RequestEffects::for_member(&key, sent_id, None),
            };
            shard.admit_request(context.origin, &effects)
        };
        let (outcome, write) = shard.lock_table(|table, now| {
            let heartbeat = Heartbeat {
                member_id: &member_id,
                is_id_generated: request.member_id.is_empty(),
                epoch,
                is_joining: epoch == JOIN_EPOCH,
                owned_partitions,
                update: None,
            };
            Ok(self.route_heartbeat(table, &key, heartbeat, subscription, admit_request, now))
        })??;
        drop(permit);
        OptionFuture::from(write.map(wait_for_reply)).await.transpose()?;

        context.connection_flags.set_former_member(&key.group_id, false);
        let HeartbeatOutcome { record, is_waiting } = outcome;
        let interval = match is_waiting {
            true => settings.heartbeat_interval.min(WAITING_HEARTBEAT_INTERVAL),
            false => settings.heartbeat_interval,
        };
        // A client sends every field after an error, in case it has missed a response.
        let is_full_request = request.rebalance_timeout_ms >= 0;
        let may_be_new = is_full_request || record.epoch != epoch || !record.revoking.is_empty();
        Ok(response
            .with_member_epoch(record.epoch)
            .with_heartbeat_interval_ms(interval.as_millis().try_into().unwrap_or(i32::MAX))
            .with_assignment(may_be_new.then(|| self.encode_assignment(&record.assigned))))
    }

    /// Returns `None` if neither `profile` nor what it denotes can have changed.
    async fn refresh_subscription(
        &self,
        context: &RequestContext<B::Principal>,
        key: &GroupKey,
        member: Option<KnownMember>,
        profile: ConsumerProfile,
    ) -> Result<Option<ResolvedSubscription>, Rejection> {
        // A production member that keeps its subscription never waits for the controller.
        let production_member = member.filter(|KnownMember { scope, record, .. }| {
            key.is_production()
                && *scope == Scope::Primary
                && (!record.topics.is_empty() || profile.topic_names.is_empty())
                && record.profile.has_same_subscription(&profile)
        });
        let topics_version = self.dependencies.backend.get_topics_version();
        if production_member.as_ref().is_some_and(|member| {
            member.topics_version == Some(topics_version) && member.record.profile == profile
        }) {
            return Ok(None);
        }
        self.resolve_subscription(context, profile, production_member.is_some()).await.map(Some)
    }

    /// Passes `heartbeat` to the scope that `subscription` selects. A member changes its scope only
    /// after it has given up its partitions.
    fn route_heartbeat(
        &self,
        table: &mut GroupTable,
        key: &GroupKey,
        mut heartbeat: Heartbeat<'_>,
        subscription: Option<ResolvedSubscription>,
        admit_request: impl FnOnce(Scope) -> KafkaResult<()>,
        now: Instant,
    ) -> Result<(HeartbeatOutcome, Option<HeldReply<()>>), Rejection> {
        let member_id = heartbeat.member_id;
        let member = find_member(table, key, member_id, heartbeat.epoch)?;
        let previous_scope = table.find_consumer(key, member_id).map(|(scope, _)| scope);
        let mut scope = previous_scope.unwrap_or(Scope::Unresolved);
        if let Some(subscription) = subscription {
            let topics = subscription.list_resolutions();
            // A pattern that matches nothing yet can only come to match production topics.
            let selection = match topics.is_empty() && subscription.profile.topic_pattern.is_some()
            {
                true => Ok(Scope::Primary),
                false => {
                    select_scope(key, table.get_scopes(key), member_id, previous_scope, &topics)
                }
            };
            let is_uncertain = selection.is_err() || topics.iter().any(|(_, topic)| topic.is_err());
            let profile = subscription.profile.clone();
            let create_update =
                |profile, topics| SubscriptionUpdate { profile, topics, topics_version: None };
            heartbeat.update = Some(match member.map(|member| member.record) {
                Some(record) if is_uncertain && record.profile.has_same_subscription(&profile) => {
                    create_update(profile, record.topics.clone())
                }
                Some(record)
                    if selection.is_ok_and(|selected| selected != scope)
                        && record.list_owned().next().is_some() =>
                {
                    create_update(profile, Vec::new())
                }
                _ => {
                    scope = selection.map_err(Rejection::from_scope_error)?;
                    heartbeat.is_joining |= previous_scope != Some(scope);
                    revoke_production_forks(table, key, scope, &topics, now)?;
                    if heartbeat.is_joining
                        && has_outdated_fork_consumer(key, table.get_scopes(key), scope, &topics)
                    {
                        return Err(ResponseError::CoordinatorLoadInProgress.into());
                    }
                    let backend = &self.dependencies.backend;
                    let withheld_topics =
                        list_topics_of_fork_members(key, table.get_scopes(key), scope, backend);
                    let mut update = subscription.into_update(key, scope);
                    if update.topics.iter().any(|topic| withheld_topics.contains(&topic.name)) {
                        update.topics.retain(|topic| !withheld_topics.contains(&topic.name));
                        // The next heartbeat resolves the subscription again.
                        update.topics_version = None;
                    }
                    update
                }
            });
        }

        admit_request(scope)?;
        table.check_capacity(key, scope)?;
        table.check_quota(key, scope, &self.dependencies.backend, |group| {
            let change = heartbeat.update.as_ref().map(|update| (member_id, update));
            group.consumer.count_bytes(change).saturating_sub(group.consumer.count_bytes(None))
        })?;
        let result = table.update_group(key, scope, |group| {
            if group.classic.has_members() {
                let message = "the group has members that use the classic protocol; stop them \
                               before starting members with group.protocol=consumer";
                return Err(Rejection::new(ResponseError::GroupIdNotFound, message));
            } else if !group.classic.is_unused() {
                return Err(ResponseError::CoordinatorLoadInProgress.into());
            }
            let consumer = &mut group.consumer;
            let outcome =
                consumer.handle_heartbeat(heartbeat, scope, self.dependencies.settings, now)?;
            Ok((outcome, consumer.wait_for_write(member_id)))
        })?;
        if previous_scope != Some(scope) {
            table.index_consumer(key, member_id, scope);
            if let Some(previous_scope) = previous_scope {
                table.update_group(key, previous_scope, |group| {
                    group.consumer.remove_member(member_id)
                });
            }
        }
        Ok(result)
    }

    fn encode_assignment(&self, partitions: &Partitions) -> Assignment {
        let topics = group_by_topic(partitions).into_iter().map(|(topic_id, indexes)| {
            TopicPartitions::default()
                .with_topic_id(self.dependencies.backend.encode_topic_id(topic_id))
                .with_partitions(indexes)
        });
        Assignment::default().with_topic_partitions(topics.collect())
    }
}

/// The partition indexes of each topic ID.
pub(super) fn group_by_topic(partitions: &Partitions) -> BTreeMap<u64, Vec<i32>> {
    let mut indexes_by_topic = BTreeMap::<_, Vec<_>>::new();
    for partition in partitions {
        indexes_by_topic.entry(partition.topic_id).or_default().push(partition.index.cast_signed());
    }
    indexes_by_topic
}

/// `None` for a join.
fn find_member(
    table: &GroupTable,
    key: &GroupKey,
    member_id: &str,
    epoch: i32,
) -> KafkaResult<Option<KnownMember>> {
    if epoch == JOIN_EPOCH {
        return Ok(None);
    }
    let (scope, member) =
        table.find_consumer(key, member_id).ok_or(ResponseError::UnknownMemberId)?;
    member.record.check_heartbeat_epoch(epoch)?;
    let (record, topics_version) = (member.record.clone(), member.topics_version);
    Ok(Some(KnownMember { scope, record, topics_version }))
}

async fn leave_group<B: GroupBackend>(
    shard: &Arc<Shard<B>>,
    origin: SendOrigin,
    key: &GroupKey,
    member_id: &str,
    epoch: i32,
) -> KafkaResult<()> {
    let removal = shard.lock_table(|table, now| {
        let mut effects = RequestEffects::for_member(key, member_id, None);
        // No client repeats a leave, and its replacement would get a fatal error. A late departure
        // gives no assigned partition to another instance, and only makes a live member join again.
        effects.checks_earlier_terms = epoch != STATIC_LEAVE_EPOCH || origin.is_abandoned;
        shard.admit_request(origin, &effects)?;
        let Some((scope, member)) = table.find_consumer(key, member_id) else { return Ok(None) };
        let is_static = member.record.profile.instance_id.is_some();
        Ok(table.update_group(key, scope, |group| {
            if is_static && epoch == STATIC_LEAVE_EPOCH {
                group.consumer.handle_departure(member_id, now);
            } else {
                group.consumer.remove_member(member_id);
            }
            group.consumer.wait_for_write(member_id)
        }))
    })?;
    if let Some(write) = removal {
        return wait_for_reply(write).await;
    }
    // The write of an earlier attempt may have failed. If the client stopped retrying now, a
    // failover would restore the member, whose partitions would stall for a session timeout.
    let (key, member_id) = (key.clone(), member_id.to_owned());
    let is_stored = shard.read_store(move |store| {
        store
            .get_group(&key)
            .is_some_and(|group| group.consumers.keys().any(|(_, id)| *id == member_id))
    });
    match is_stored.await? {
        true => Err(ResponseError::CoordinatorLoadInProgress),
        false => Err(ResponseError::UnknownMemberId),
    }
}
