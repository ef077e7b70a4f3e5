//! JoinGroup, SyncGroup, Heartbeat and LeaveGroup.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kafka_protocol::ResponseError;
use kafka_protocol::messages::leave_group_response::MemberResponse;
use kafka_protocol::messages::{
    GroupId, HeartbeatRequest, HeartbeatResponse, JoinGroupRequest, JoinGroupResponse,
    LeaveGroupRequest, LeaveGroupResponse, SyncGroupRequest, SyncGroupResponse,
};
use tokio::time::{Instant, timeout};

use super::{Coordinator, get_error_code, wait_for_reply};
use crate::classic::{JoinParameters, MemberIdentity, format_static_prefix};
use crate::consumer_protocol::{Assignment, PROTOCOL_TYPE, parse_subscription};
use crate::limits::{
    MAX_IDENTIFIER_BYTES, MAX_MEMBER_METADATA_BYTES, MAX_MEMBERS_PER_SCOPE,
    MAX_PROTOCOLS_PER_MEMBER, MAX_REBALANCE_TIMEOUT_MS, MEMBER_BYTES, SESSION_TIMEOUT_RANGE_MS,
};
use crate::request_history::RequestEffects;
use crate::scope::{
    has_outdated_fork_consumer, list_topics_of_fork_members, revoke_production_forks, select_scope,
};
use crate::shard::Shard;
use crate::table::GroupTable;
use crate::{GroupBackend, GroupKey, KafkaResult, MemberRecord, Protocol, RequestContext, Scope};

/// Half of the shortest session timeout.
const HEARTBEAT_CATALOG_TIMEOUT: Duration = Duration::from_millis(500);
/// Estimates from its metadata how many names a JoinGroup subscribes to.
const METADATA_BYTES_PER_NAME: usize = 8;

impl<B: GroupBackend> Coordinator<B> {
    pub async fn join_group(
        &self,
        context: &RequestContext<B::Principal>,
        request: JoinGroupRequest,
    ) -> JoinGroupResponse {
        let mut generated_id = None;
        let result = self.try_join_group(context, &request, &mut generated_id).await;
        let result = self.confirm_fencing(context, &request.group_id, result).await;
        result.unwrap_or_else(|error| {
            let (group_id, client_id) = (request.group_id.as_str(), &context.client_id);
            tracing::debug!(group_id, client_id, %error, "JoinGroup failed");
            let required_id = generated_id.filter(|_| error == ResponseError::MemberIdRequired);
            JoinGroupResponse::default()
                .with_error_code(error.code())
                .with_protocol_name((context.version < 7).then(Default::default))
                .with_member_id(required_id.map_or(request.member_id, Into::into))
        })
    }

    pub async fn sync_group(
        &self,
        context: &RequestContext<B::Principal>,
        mut request: SyncGroupRequest,
    ) -> SyncGroupResponse {
        let group_id = GroupId(request.group_id.to_string().into());
        let result = async {
            let (key, shard) = self.locate_joinable_group(context, &request.group_id).await?;
            let scope = Scope::from_member_id(&request.member_id);
            // A name was created after JoinGroup. Its consumers must rejoin to find their scope.
            let is_assignment_stale =
                scope == Scope::Unresolved && !list_assigned_names(&request).is_empty();
            if scope == Scope::Primary && key.is_production() {
                self.remove_assigned_forks(context, &mut request).await;
            }
            let reply = shard.lock_table(|table, now| {
                table.check_quota(&key, scope, &self.dependencies.backend, |group| {
                    let new_sizes = request.assignments.iter().map(|entry| entry.assignment.len());
                    let members = group.classic.list_members();
                    let old_bytes = members.map(|member| member.record.assignment.len()).sum();
                    new_sizes.sum::<usize>().saturating_sub(old_bytes)
                })?;
                let backend = &self.dependencies.backend;
                let withheld_topics =
                    list_topics_of_fork_members(&key, table.get_scopes(&key), scope, backend);
                table.update_group(&key, scope, |group| {
                    group.classic.handle_sync(&request, is_assignment_stale, &withheld_topics, now)
                })
            })?;
            // No quota covers the request's buffer.
            drop(request);
            wait_for_reply(reply).await
        };
        let result = result.await;
        let result = self.confirm_fencing(context, &group_id, result).await;
        result.unwrap_or_else(|error| SyncGroupResponse::default().with_error_code(error.code()))
    }

    /// A fork can take a missing name that production subscribes to, and the leader then assigns it.
    async fn remove_assigned_forks(
        &self,
        context: &RequestContext<B::Principal>,
        request: &mut SyncGroupRequest,
    ) {
        let mut names = Vec::from_iter(list_assigned_names(request));
        names.retain(|name| self.dependencies.backend.find_topic_id(name).is_none());
        let mut fork_names = BTreeSet::new();
        for (name, log) in names.iter().zip(self.resolve_logs(context, &names).await) {
            // Production does not depend on the controller, so an unconfirmed name stays.
            if log.is_ok_and(|log| log.is_some_and(|log| log.topic.is_fork)) {
                fork_names.insert((*name).to_owned());
            }
        }
        for entry in request.assignments.iter_mut().filter(|_| !fork_names.is_empty()) {
            if let Some(assignment) = Assignment::parse(&entry.assignment) {
                entry.assignment = assignment.encode_without(&fork_names);
            }
        }
    }

    pub async fn heartbeat(
        &self,
        context: &RequestContext<B::Principal>,
        request: HeartbeatRequest,
    ) -> HeartbeatResponse {
        let member_id = request.member_id.as_str();
        let identity =
            MemberIdentity { member_id, instance_id: request.group_instance_id.as_deref() };
        let location = self.locate_joinable_group(context, &request.group_id).await;
        let mut result = location.clone().and_then(|(key, shard)| {
            shard.lock_table(|table, now| {
                let (scope, backend) =
                    (Scope::from_member_id(member_id), &self.dependencies.backend);
                release_withheld_topics(table, &key, member_id, backend, now);
                table.update_group(&key, scope, |group| {
                    group.classic.handle_heartbeat(identity, request.generation_id, now)?;
                    let may_have_forks = scope != Scope::Primary || !key.is_production();
                    let member = group.classic.get_member(member_id).filter(|_| may_have_forks);
                    if let Some(names) = member.and_then(|member| member.subscription.as_ref()) {
                        backend.record_uses(&context.principal, names);
                    }
                    // The client would consume a topic that has taken its fork's name, and so share
                    // its partitions with the primary scope.
                    let is_topic_now = |(name, log_id)| backend.find_topic_id(name) > Some(log_id);
                    if key.is_production()
                        && matches!(scope, Scope::Fork(_))
                        && member.is_some_and(|member| member.list_bound_logs().any(is_topic_now))
                    {
                        group.classic.evict_member(member_id, now);
                        return Err(ResponseError::UnknownMemberId);
                    }
                    Ok(())
                })
            })
        });
        if let (Ok(()), Ok((key, shard)), Scope::Unresolved) =
            (result, &location, Scope::from_member_id(member_id))
        {
            result = self.check_names_are_missing(context, key, shard, member_id).await;
        }
        let result = self.confirm_fencing(context, &request.group_id, result).await;
        HeartbeatResponse::default().with_error_code(get_error_code(&result))
    }

    /// Evicts a member of the unresolved scope if one of its names exists, so that it joins again. Some
    /// clients leave that to the scope's leader, which may be a user that cannot see the new fork.
    async fn check_names_are_missing(
        &self,
        context: &RequestContext<B::Principal>,
        key: &GroupKey,
        shard: &Arc<Shard<B>>,
        member_id: &str,
    ) -> KafkaResult<()> {
        let backend = &self.dependencies.backend;
        let has_existing_name = async {
            let subscription = shard.lock_table(|table, _| {
                let group = table.get_scopes(key).get_active(Scope::Unresolved);
                Ok(group
                    .and_then(|group| group.classic.get_member(member_id)?.subscription.clone()))
            });
            let subscription = subscription.ok()??;
            let _permit = backend.reserve_names(&context.principal, subscription.len()).await;
            let names = Vec::from_iter(subscription.iter().map(String::as_str));
            let logs = backend.resolve_topics(&context.principal, &names).await.ok()?;
            Some(logs.iter().any(Option::is_some))
        };
        if timeout(HEARTBEAT_CATALOG_TIMEOUT, has_existing_name).await != Ok(Some(true)) {
            return Ok(());
        }
        shard.lock_table(|table, now| {
            table.update_group(key, Scope::Unresolved, |group| {
                group.classic.evict_member(member_id, now);
            });
            Err(ResponseError::UnknownMemberId)
        })
    }

    pub async fn leave_group(
        &self,
        context: &RequestContext<B::Principal>,
        request: LeaveGroupRequest,
    ) -> LeaveGroupResponse {
        let location = self.locate_joinable_group(context, &request.group_id).await;
        let result = location.and_then(|(key, shard)| {
            if request.members.len() > MAX_MEMBERS_PER_SCOPE {
                return Err(ResponseError::InvalidRequest);
            }
            let handle_leave = |table: &mut GroupTable, identity: MemberIdentity<'_>, now| {
                let result = remove_member(table, &key, identity, now);
                if !identity.member_id.is_empty() {
                    context.connection_flags.set_former_member(&key.group_id, true);
                    result.inspect(|()| shard.record_leave(&key, context.origin))?;
                }
                result
            };
            shard.lock_table(|table, now| {
                if context.version < 3 {
                    let identity =
                        MemberIdentity { member_id: &request.member_id, instance_id: None };
                    return handle_leave(table, identity, now).map(|()| Vec::new());
                }
                if context.tolerates_refusal() {
                    let members = request.members.iter().filter(|m| m.member_id.is_empty());
                    let instances = (members.filter_map(|m| m.group_instance_id.as_deref()))
                        .flat_map(|id| {
                            find_instances(table, &key, id).map(move |(scope, _)| (scope, id))
                        });
                    let effects = RequestEffects::for_instance_removal(&key, instances);
                    shard
                        .admit_request(context.origin, &effects)
                        .map_err(|error| context.select_refusal(error))?;
                }
                let responses = request.members.into_iter().map(|member| {
                    let instance_id = member.group_instance_id.as_deref();
                    let identity = MemberIdentity { member_id: &member.member_id, instance_id };
                    MemberResponse::default()
                        .with_error_code(get_error_code(&handle_leave(table, identity, now)))
                        .with_member_id(member.member_id)
                        .with_group_instance_id(member.group_instance_id)
                });
                Ok(responses.collect())
            })
        });
        LeaveGroupResponse::default()
            .with_error_code(get_error_code(&result))
            .with_members(result.unwrap_or_default())
    }

    /// As in Kafka, the empty group ID can hold offsets but no members.
    async fn locate_joinable_group(
        &self,
        context: &RequestContext<B::Principal>,
        group_id: &str,
    ) -> KafkaResult<(GroupKey, Arc<Shard<B>>)> {
        if group_id.is_empty() {
            return Err(ResponseError::InvalidGroupId);
        }
        self.locate_group(context, group_id).await
    }

    /// Sets `generated_id` if the request has no member ID.
    async fn try_join_group(
        &self,
        context: &RequestContext<B::Principal>,
        request: &JoinGroupRequest,
        generated_id: &mut Option<String>,
    ) -> KafkaResult<JoinGroupResponse> {
        let (key, shard) = self.locate_joinable_group(context, &request.group_id).await?;
        if context.origin.is_abandoned {
            return Err(ResponseError::NotCoordinator);
        }
        let metadata_bytes = request.protocols.iter().map(|protocol| protocol.metadata.len()).max();
        let name_count =
            metadata_bytes.unwrap_or(0).min(MAX_MEMBER_METADATA_BYTES) / METADATA_BYTES_PER_NAME;
        let permit = self.dependencies.backend.reserve_names(&context.principal, name_count).await;
        let mut join = parse_join_request(context, request)?;
        let member_id = request.member_id.as_str();

        // A production member that keeps its subscription never waits for the controller.
        let is_known_primary = shard.lock_table(|table, _| {
            let primary = table.get_scopes(&key).get_active(Scope::Primary);
            let member = primary.and_then(|group| group.classic.get_member(member_id));
            Ok(key.is_production()
                && member.is_some_and(|member| member.subscription == join.subscription))
        })?;
        let subscription = join.subscription.clone().filter(|_| !is_known_primary);
        let mut topics = None;
        if let Some(subscription) = &subscription {
            let names: Vec<_> = subscription.iter().map(String::as_str).collect();
            let resolutions = self.resolve_topics(context, &names).await;
            join.record.set_log_ids(resolutions.iter().map(|topic| Some(topic.ok()??.id)));
            topics = Some(Vec::from_iter(names.into_iter().zip(resolutions)));
        } else {
            let names = join.subscription.as_deref().into_iter().flatten();
            join.record
                .set_log_ids(names.map(|name| self.dependencies.backend.find_topic_id(name)));
        }

        let reply = shard.lock_table(|table, now| {
            let mut scope = Scope::Primary;
            if let Some(topics) = &topics {
                let current_scope = Some(Scope::from_member_id(member_id));
                scope =
                    select_scope(&key, table.get_scopes(&key), member_id, current_scope, topics)?;
                revoke_production_forks(table, &key, scope, topics, now)?;
            }
            let instance = request.group_instance_id.as_deref().map(|id| (scope, id));
            // sarama 1.22 does not retry JoinGroup after COORDINATOR_LOAD_IN_PROGRESS.
            (shard.admit_request(
                context.origin,
                &RequestEffects::for_member(&key, member_id, instance),
            ))
            .map_err(|_| ResponseError::NotCoordinator)?;
            if join.is_first_join {
                table.check_capacity(&key, scope)?;
                join.record.member_id = self.generate_member_id(&shard, &join.record, scope);
                *generated_id = Some(join.record.member_id.clone());
            } else if Scope::from_member_id(member_id) != scope {
                // The error makes the client join again, for a member ID of the new scope.
                let instance_id = request.group_instance_id.as_deref();
                remove_member(table, &key, MemberIdentity { member_id, instance_id }, now)?;
                return Err(ResponseError::UnknownMemberId);
            }
            let topics = topics.as_deref().unwrap_or_default();
            if has_outdated_fork_consumer(&key, table.get_scopes(&key), scope, topics) {
                return Err(ResponseError::NotCoordinator);
            }
            table.check_quota(&key, scope, &self.dependencies.backend, |group| {
                let new_bytes = join.record.count_bytes();
                match group.classic.get_member(member_id) {
                    Some(member) => new_bytes.saturating_sub(member.record.count_bytes()),
                    None => MEMBER_BYTES + new_bytes,
                }
            })?;
            table.update_group(&key, scope, |group| {
                if group.consumer.has_members() {
                    Err(ResponseError::InconsistentGroupProtocol)
                } else if !group.consumer.is_unused() {
                    Err(ResponseError::CoordinatorLoadInProgress)
                } else {
                    group.classic.handle_join(join, now)
                }
            })
        })?;
        drop(topics);
        drop((subscription, permit));
        let response = wait_for_reply(reply).await?;
        context.connection_flags.set_former_member(&key.group_id, false);
        Ok(response)
    }

    fn generate_member_id(&self, shard: &Shard<B>, record: &MemberRecord, scope: Scope) -> String {
        let prefix = match &record.instance_id {
            Some(instance_id) => format_static_prefix(instance_id, shard.allocate_join_order()),
            None => record.client_id.clone(),
        };
        scope.format_member_id(&prefix, self.generate_nonce())
    }
}

/// Starts a rebalance if a topic is withheld from the member, and no fork's member consumes it any more.
fn release_withheld_topics(
    table: &mut GroupTable,
    key: &GroupKey,
    member_id: &str,
    backend: &impl GroupBackend,
    now: Instant,
) {
    let (scopes, scope) = (table.get_scopes(key), Scope::Primary);
    let member = scopes.get_active(scope).and_then(|group| group.classic.get_member(member_id));
    let is_released =
        |name: &str| !list_topics_of_fork_members(key, scopes, scope, backend).contains(name);
    if member.is_some_and(|member| member.list_withheld_topics().any(is_released)) {
        table.update_group(key, scope, |group| group.classic.start_rebalance(now));
    }
}

fn list_assigned_names(request: &SyncGroupRequest) -> BTreeSet<&str> {
    let is_consumer = request.protocol_type.as_deref().is_none_or(|name| name == PROTOCOL_TYPE);
    let entries = request.assignments.iter().filter(|_| is_consumer);
    entries
        .filter_map(|entry| Assignment::parse(&entry.assignment))
        .flat_map(Assignment::into_names)
        .collect()
}

/// Validates the request and copies it out of the connection's receive buffer.
fn parse_join_request(
    context: &RequestContext<impl Sized>,
    request: &JoinGroupRequest,
) -> KafkaResult<JoinParameters> {
    let session_timeout_ms = u32::try_from(request.session_timeout_ms)
        .ok()
        .filter(|timeout_ms| SESSION_TIMEOUT_RANGE_MS.contains(timeout_ms))
        .ok_or(ResponseError::InvalidSessionTimeout)?;
    let rebalance_timeout_ms = match u32::try_from(request.rebalance_timeout_ms) {
        Ok(timeout_ms @ 1..) => timeout_ms.min(MAX_REBALANCE_TIMEOUT_MS),
        _ => session_timeout_ms,
    };
    if request.protocol_type.is_empty() || request.protocols.is_empty() {
        return Err(ResponseError::InconsistentGroupProtocol);
    }
    let mut identifiers = (request.protocols.iter().map(|protocol| &protocol.name))
        .chain([&request.protocol_type])
        .chain(&request.group_instance_id);
    if request.protocols.len() > MAX_PROTOCOLS_PER_MEMBER
        || identifiers.any(|identifier| identifier.len() > MAX_IDENTIFIER_BYTES)
    {
        return Err(ResponseError::InvalidRequest);
    }
    let metadata_sizes = request.protocols.iter().map(|protocol| protocol.metadata.len());
    if metadata_sizes.sum::<usize>() > MAX_MEMBER_METADATA_BYTES {
        return Err(ResponseError::MessageTooLarge);
    }

    let protocols = request.protocols.iter().map(|protocol| Protocol {
        name: protocol.name.to_string(),
        metadata: Bytes::copy_from_slice(&protocol.metadata),
    });
    let record = MemberRecord {
        member_id: request.member_id.to_string(),
        instance_id: request.group_instance_id.as_deref().map(str::to_owned),
        client_id: context.get_stored_client_id().to_owned(),
        client_host: context.client_host.clone(),
        session_timeout_ms,
        rebalance_timeout_ms,
        protocols: protocols.collect(),
        ..MemberRecord::default()
    };
    Ok(JoinParameters {
        connection_id: context.origin.connection_id,
        is_first_join: request.member_id.is_empty(),
        protocol_type: request.protocol_type.to_string(),
        subscription: parse_subscription(&request.protocol_type, &record.protocols),
        supports_member_id_required: context.version >= 4,
        supports_skip_assignment: context.version >= 9,
        record,
    })
}

/// The scope and the member ID of each member with `instance_id`.
fn find_instances<'a>(
    table: &'a GroupTable,
    key: &GroupKey,
    instance_id: &'a str,
) -> impl Iterator<Item = (Scope, &'a str)> + use<'a> {
    let scopes = table.get_scopes(key).list_active();
    scopes.filter_map(|(scope, group)| Some((scope, group.find_static_member(instance_id)?)))
}

/// An administrator names a static member by its instance ID alone, which must be unique among the scopes.
fn remove_member(
    table: &mut GroupTable,
    key: &GroupKey,
    identity: MemberIdentity<'_>,
    now: Instant,
) -> KafkaResult<()> {
    let member_id = match identity {
        MemberIdentity { member_id: "", instance_id: Some(instance_id) } => {
            match Vec::from_iter(find_instances(table, key, instance_id))[..] {
                [] => return Err(ResponseError::UnknownMemberId),
                [(_, member_id)] => member_id.to_owned(),
                _ => return Err(ResponseError::InvalidRequest),
            }
        }
        MemberIdentity { member_id, .. } => member_id.to_owned(),
    };
    if let Some((scope, _)) = table.find_consumer(key, &member_id) {
        table.update_group(key, scope, |group| group.consumer.remove_member(&member_id));
        return Ok(());
    }
    table.update_group(key, Scope::from_member_id(&member_id), |group| {
        group.classic.handle_leave(MemberIdentity { member_id: &member_id, ..identity }, now)
    })
}
