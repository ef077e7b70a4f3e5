//! Administration of consumer groups.

use std::collections::BTreeMap;

use forklog_api::ALL_GROUPS_TAG;
use forklog_kafka::protocol::messages::offset_delete_request::{
    OffsetDeleteRequestPartition, OffsetDeleteRequestTopic,
};
use forklog_kafka::protocol::messages::{
    DeleteGroupsRequest, DescribeGroupsRequest, GroupId, ListGroupsRequest, OffsetDeleteRequest,
};
use futures::future::{join_all, try_join_all};

use super::{Client, Retry};
use crate::group::decode_assignment;
use crate::topic_partition::{copy_string, group_by_topic};
use crate::{ClientError, Connection, Result, TopicPartition, check_error_code};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GroupListing {
    pub state: String,
    /// The value of the members' `group.protocol`: `classic` or `consumer`.
    pub protocol: String,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GroupDescription {
    pub state: String,
    /// Empty without members, and during a classic rebalance.
    pub assignor: String,
    pub members: Vec<GroupMember>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GroupMember {
    pub member_id: String,
    pub instance_id: Option<String>,
    pub client_id: String,
    pub client_host: String,
    /// Empty if the member is not a consumer.
    pub partitions: Vec<TopicPartition>,
}

impl Client {
    /// Returns the groups of this client's namespace, by group ID.
    pub async fn list_groups(&self) -> Result<BTreeMap<String, GroupListing>> {
        // The list of nodes can lack a coordinator, so the first node returns the groups of all.
        // Release 0.3 ignores that tag, so the other nodes are asked too.
        let list_node_groups = |(index, connection): (usize, Connection)| async move {
            let tags = (index == 0).then(|| (ALL_GROUPS_TAG, Default::default()));
            let request =
                ListGroupsRequest::default().with_unknown_tagged_fields(BTreeMap::from_iter(tags));
            let response = connection.send(&request).await?;
            check_error_code(response.error_code, None).map(|()| response.groups)
        };
        // A node refuses the request if a coordinator has changed since the connection's last
        // response. With all connections open first, no group moves unnoticed between two requests.
        let attempt = || async {
            let node_ids = self.list_nodes().await?.into_keys();
            let connections = try_join_all(node_ids.map(|id| self.get_connection(id))).await?;
            let responses =
                join_all(connections.into_iter().enumerate().map(list_node_groups)).await;
            responses.into_iter().collect::<Result<Vec<_>>>()
        };
        let groups = Retry::new(self).run(attempt).await?.into_iter().flatten().map(|group| {
            let (state, protocol) = (group.group_state.to_string(), group.group_type.to_string());
            (group.group_id.to_string(), GroupListing { state, protocol })
        });
        Ok(groups.collect())
    }

    /// Returns `None` if the group has neither members nor offsets.
    pub async fn describe_group(&self, group_id: &str) -> Result<Option<GroupDescription>> {
        let request =
            &DescribeGroupsRequest::default().with_groups(vec![GroupId(copy_string(group_id))]);
        let attempt = |connection: Connection| async move {
            let group = connection.send(request).await?.groups.pop();
            let group = group.ok_or_else(|| ClientError::from_missing_entry(group_id))?;
            check_error_code(group.error_code, None).map(|()| group)
        };
        let group = self.retry_on_coordinator(group_id, attempt).await?;
        let is_consumer_group = group.protocol_type.as_str() == "consumer";
        let members = group.members.into_iter().map(|member| GroupMember {
            member_id: member.member_id.to_string(),
            instance_id: member.group_instance_id.as_deref().map(str::to_owned),
            client_id: member.client_id.to_string(),
            client_host: member.client_host.trim_start_matches('/').to_owned(),
            partitions: (decode_assignment(member.member_assignment).ok())
                .filter(|_| is_consumer_group)
                .unwrap_or_default(),
        });
        let (state, assignor) = (group.group_state.to_string(), group.protocol_data.to_string());
        Ok((state != "Dead").then(|| GroupDescription {
            state,
            assignor,
            members: members.collect(),
        }))
    }

    /// Deletes a group that has no members, with its offsets.
    pub async fn delete_group(&self, group_id: &str) -> Result<()> {
        let request =
            &DeleteGroupsRequest::default().with_groups_names(vec![GroupId(copy_string(group_id))]);
        let attempt = |connection: Connection| async move {
            let result = connection.send(request).await?.results.pop();
            let result = result.ok_or_else(|| ClientError::from_missing_entry(group_id))?;
            check_error_code(result.error_code, None)
        };
        let previous = self.fetch_offset_snapshot(group_id, None).await?;
        self.change_offsets(group_id, &previous, &BTreeMap::new(), attempt).await
    }

    /// Deletes committed offsets of topics that no member of the group subscribes to.
    pub async fn delete_group_offsets(
        &self,
        group_id: &str,
        partitions: &[TopicPartition],
    ) -> Result<()> {
        let entries = partitions.iter().map(|partition| {
            (
                partition,
                OffsetDeleteRequestPartition::default().with_partition_index(partition.partition),
            )
        });
        let request = &OffsetDeleteRequest::default()
            .with_group_id(GroupId(copy_string(group_id)))
            .with_topics(group_by_topic(entries, |name, partitions| {
                OffsetDeleteRequestTopic::default().with_name(name).with_partitions(partitions)
            }));
        let attempt = |connection: Connection| async move {
            let response = connection.send(request).await?;
            check_error_code(response.error_code, None)?;
            let mut entries = response.topics.iter().flat_map(|topic| &topic.partitions);
            entries.try_for_each(|entry| check_error_code(entry.error_code, None))
        };
        let previous = self.fetch_offset_snapshot(group_id, Some(partitions)).await?;
        self.change_offsets(group_id, &previous, &BTreeMap::new(), attempt).await
    }
}
