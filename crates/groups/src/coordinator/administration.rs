//! ListGroups and DeleteGroups.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::try_join_all;
use kafka_protocol::ResponseError;
use kafka_protocol::messages::delete_groups_response::DeletableGroupResult;
use kafka_protocol::messages::list_groups_response::ListedGroup;
use kafka_protocol::messages::{
    DeleteGroupsRequest, DeleteGroupsResponse, GroupId, ListGroupsRequest, ListGroupsResponse,
};
use kafka_protocol::protocol::StrBytes;

use super::{Coordinator, get_error_code};
use crate::request_history::RequestEffects;
use crate::stored_group::Header;
use crate::{GroupBackend, GroupCommand, KafkaResult, RequestContext};

pub(super) const EMPTY_STATE: &str = "Empty";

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
            self.dependencies.backend.can_use_group(&context.principal, &group.group_id)
                && matches_filter(&request.states_filter, &group.group_state)
                && matches_filter(&request.types_filter, &group.group_type)
        });
        ListGroupsResponse::default().with_groups(groups.collect())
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
        DeleteGroupsResponse::default().with_results(self.serve_groups(context, results).await)
    }

    async fn list_shard_groups(
        &self,
        shard_id: u32,
        namespace: &str,
    ) -> KafkaResult<Vec<ListedGroup>> {
        let shard = self.load_shard(shard_id).await?;
        let stored_groups = shard.list_groups(namespace, |key| key.namespace == namespace).await?;
        let mut groups = BTreeMap::from_iter(stored_groups.into_iter().map(|(key, group)| {
            let Header { protocol_type, uses_consumer_protocol, .. } = &group.header;
            (key.group_id, create_listing(protocol_type, EMPTY_STATE, *uses_consumer_protocol))
        }));
        shard.lock_table(|table, _| {
            groups.extend(table.list_groups(namespace).filter_map(|(group_id, scopes)| {
                let group = scopes.list_visible().next()?;
                let listing = create_listing(
                    group.get_protocol_type(),
                    group.get_state_name(),
                    group.consumer.has_members(),
                );
                Some((group_id.to_owned(), listing))
            }));
            Ok(())
        })?;
        Ok(groups.into_iter().map(|(id, group)| group.with_group_id(GroupId(id.into()))).collect())
    }

    async fn delete_group(
        &self,
        context: &RequestContext<B::Principal>,
        group_id: &str,
    ) -> KafkaResult<()> {
        let (key, shard) = self.locate_group(context, group_id).await?;
        let is_stored = shard.read_header(&key).await?.is_some();
        let commit = shard.lock_table(|table, _| {
            let effects = RequestEffects::for_group_deletion(&key, context.tolerates_refusal());
            shard
                .admit_request(context.origin, &effects)
                .map_err(|error| context.select_refusal(error))?;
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

fn create_listing(
    protocol_type: &str,
    state: &'static str,
    uses_consumer_protocol: bool,
) -> ListedGroup {
    ListedGroup::default()
        .with_protocol_type(protocol_type.to_owned().into())
        .with_group_state(state.into())
        .with_group_type(if uses_consumer_protocol { "consumer" } else { "classic" }.into())
}

fn matches_filter(filter: &[StrBytes], value: &str) -> bool {
    filter.is_empty() || filter.iter().any(|entry| entry.trim().eq_ignore_ascii_case(value))
}

/// Keeps the order of `group_ids`.
pub(super) fn remove_duplicates(group_ids: Vec<GroupId>) -> impl Iterator<Item = GroupId> {
    let mut seen_ids = BTreeSet::new();
    group_ids.into_iter().filter(move |group_id| seen_ids.insert(group_id.clone()))
}
