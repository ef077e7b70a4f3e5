//! ListGroups, DescribeGroups and DeleteGroups.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::{join_all, try_join_all};
use kafka_protocol::ResponseError;
use kafka_protocol::messages::delete_groups_response::DeletableGroupResult;
use kafka_protocol::messages::describe_groups_response::{DescribedGroup, DescribedGroupMember};
use kafka_protocol::messages::list_groups_response::ListedGroup;
use kafka_protocol::messages::{
    DeleteGroupsRequest, DeleteGroupsResponse, DescribeGroupsRequest, DescribeGroupsResponse,
    GroupId, ListGroupsRequest, ListGroupsResponse,
};
use kafka_protocol::protocol::StrBytes;

use super::{Coordinator, get_error_code};
use crate::classic::ClassicGroup;
use crate::table::GroupScopes;
use crate::{GroupBackend, GroupCommand, KafkaResult, RequestContext, Scope};

const GROUP_TYPE: &str = "classic";
const EMPTY_STATE: &str = "Empty";
const MISSING_STATE: &str = "Dead";

impl<B: GroupBackend> Coordinator<B> {
    /// Lists the groups of the sender's namespace in the shards that this node leads.
    pub async fn list_groups(
        &self,
        context: &RequestContext<B::Principal>,
        request: ListGroupsRequest,
    ) -> ListGroupsResponse {
        let shard_ids = self.dependencies.backend.list_led_shards().into_iter();
        let listings = shard_ids.map(|id| self.list_shard_groups(id, &context.namespace));
        let Ok(listings) = try_join_all(listings).await else {
            // Clients do not retry ListGroups after NOT_COORDINATOR.
            let error = ResponseError::CoordinatorLoadInProgress;
            return ListGroupsResponse::default().with_error_code(error.code());
        };
        let groups = listings.into_iter().flatten().filter(|group| {
            matches_filter(&request.states_filter, &group.group_state)
                && matches_filter(&request.types_filter, &group.group_type)
        });
        ListGroupsResponse::default().with_groups(groups.collect())
    }

    pub async fn describe_groups(
        &self,
        context: &RequestContext<B::Principal>,
        request: DescribeGroupsRequest,
    ) -> DescribeGroupsResponse {
        let groups = remove_duplicates(request.groups).map(|group_id| async move {
            let result = self.describe_group(context, &group_id).await;
            let error_code = get_error_code(&result);
            result.unwrap_or_default().with_error_code(error_code).with_group_id(group_id)
        });
        DescribeGroupsResponse::default().with_groups(join_all(groups).await)
    }

    pub async fn delete_groups(
        &self,
        context: &RequestContext<B::Principal>,
        request: DeleteGroupsRequest,
    ) -> DeleteGroupsResponse {
        let results = remove_duplicates(request.groups_names).map(|group_id| async move {
            let error_code = get_error_code(&self.delete_group(context, &group_id).await);
            DeletableGroupResult::default().with_error_code(error_code).with_group_id(group_id)
        });
        DeleteGroupsResponse::default().with_results(join_all(results).await)
    }

    async fn list_shard_groups(
        &self,
        shard_id: u32,
        namespace: &str,
    ) -> KafkaResult<Vec<ListedGroup>> {
        let shard = self.load_shard(shard_id).await?;
        let owned_namespace = namespace.to_owned();
        let read = shard.read_store(move |store| {
            let groups = (store.list_groups_from(&owned_namespace))
                .take_while(|(key, _)| key.namespace == owned_namespace);
            BTreeMap::from_iter(groups.map(|(key, group)| {
                (key.group_id.clone(), (group.get_protocol_type().to_owned(), EMPTY_STATE))
            }))
        });
        let mut groups = read.await?;
        shard.lock_table(|table, _| {
            groups.extend(table.list_groups(namespace).filter_map(|(group_id, scopes)| {
                let group = list_visible_scopes(scopes).next()?;
                let protocol_type = group.get_protocol_type().to_owned();
                Some((group_id.to_owned(), (protocol_type, group.get_state_name())))
            }));
            Ok(())
        })?;
        let groups = groups.into_iter().map(|(group_id, (protocol_type, state))| {
            ListedGroup::default()
                .with_group_id(GroupId(group_id.into()))
                .with_protocol_type(protocol_type.into())
                .with_group_state(state.into())
                .with_group_type(GROUP_TYPE.into())
        });
        Ok(groups.collect())
    }

    async fn describe_group(
        &self,
        context: &RequestContext<B::Principal>,
        group_id: &str,
    ) -> KafkaResult<DescribedGroup> {
        let (key, shard) = self.locate_group(context, group_id).await?;
        let stored_protocol_type = shard.read_protocol_type(&key).await?;
        shard.lock_table(|table, _| {
            let scopes = table.get_scopes(&key);
            let Some(group) = list_visible_scopes(scopes).next() else {
                let state = stored_protocol_type.as_ref().map_or(MISSING_STATE, |_| EMPTY_STATE);
                return Ok(DescribedGroup::default()
                    .with_group_state(state.into())
                    .with_protocol_type(stored_protocol_type.unwrap_or_default().into()));
            };
            let protocol_name = group.get_stable_protocol_name().unwrap_or_default();
            Ok(DescribedGroup::default()
                .with_group_state(group.get_state_name().into())
                .with_protocol_type(group.get_protocol_type().to_owned().into())
                .with_protocol_data(protocol_name.to_owned().into())
                .with_members(list_visible_scopes(scopes).flat_map(describe_members).collect()))
        })
    }

    async fn delete_group(
        &self,
        context: &RequestContext<B::Principal>,
        group_id: &str,
    ) -> KafkaResult<()> {
        let (key, shard) = self.locate_group(context, group_id).await?;
        let is_stored = shard.read_protocol_type(&key).await?.is_some();
        let commit = shard.lock_table(|table, _| {
            if table.get_scopes(&key).list_active().next().is_some() {
                Err(ResponseError::NonEmptyGroup)
            } else if is_stored {
                Ok(shard.commit_command(GroupCommand::DeleteGroup { key }))
            } else {
                Err(ResponseError::GroupIdNotFound)
            }
        })?;
        commit.await
    }
}

/// The primary scope hides the others, so that forks do not change how a production group looks.
fn list_visible_scopes(scopes: GroupScopes<'_>) -> impl Iterator<Item = &ClassicGroup> {
    let visible_count = if scopes.get_active(Scope::Primary).is_some() { 1 } else { usize::MAX };
    scopes.list_active().take(visible_count).map(|(_, group)| group)
}

/// As in Kafka, metadata and assignments are omitted during a rebalance.
fn describe_members(group: &ClassicGroup) -> impl Iterator<Item = DescribedGroupMember> {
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

fn matches_filter(filter: &[StrBytes], value: &str) -> bool {
    filter.is_empty() || filter.iter().any(|entry| entry.trim().eq_ignore_ascii_case(value))
}

/// Keeps the order of `group_ids`.
fn remove_duplicates(group_ids: Vec<GroupId>) -> impl Iterator<Item = GroupId> {
    let mut seen_ids = BTreeSet::new();
    group_ids.into_iter().filter(move |group_id| seen_ids.insert(group_id.clone()))
}
