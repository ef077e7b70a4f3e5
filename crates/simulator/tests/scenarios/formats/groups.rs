//! The consumer groups of a data set: one for each protocol, and one without members.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result};
use forklog_client::protocol::messages::{ConsumerGroupHeartbeatRequest, GroupId};
use forklog_client::{Connection, GroupConfig, GroupConsumer, check_error_code};
use serde_json::{Value, json};

use super::content::DataSet;
use crate::scenario::*;

/// Longer than the time from a member's join to the last check.
pub const SESSION_TIMEOUT_MS: u32 = 1_800_000;

impl DataSet<'_> {
    /// Returns the member of the classic group, which leaves it when it is dropped.
    pub async fn write_groups(&self) -> Result<GroupConsumer> {
        let client = &self.scenario.client;
        let [topic, fork] = ["orders", "severed"].map(|name| get_partition(&self.get_name(name)));
        for (name, offset) in [("classic", 3), ("consumer", 5), ("idle", 7), ("deleted", 9)] {
            let offsets = BTreeMap::from([(topic.clone(), offset), (fork.clone(), offset + 1)]);
            client.commit_group_offsets(&self.get_name(name), &offsets).await?;
        }
        client.delete_group_offsets(&self.get_name("idle"), &[fork]).await?;
        client.delete_group(&self.get_name("deleted")).await?;

        let group_id = self.get_name("consumer");
        let request = &ConsumerGroupHeartbeatRequest::default()
            .with_group_id(GroupId(group_id.clone().into()))
            .with_member_id("member-1".into())
            .with_instance_id(Some("instance-1".into()))
            .with_rebalance_timeout_ms(SESSION_TIMEOUT_MS as i32)
            .with_subscribed_topic_names(Some(vec![create_topic_name(&topic.topic)]));
        let join_group = |connection: Connection| async move {
            check_error_code(connection.send(request).await?.error_code, None)
        };
        client.retry_on_coordinator(&group_id, join_group).await?;

        let config = GroupConfig {
            session_timeout: Duration::from_millis(SESSION_TIMEOUT_MS.into()),
            commit_interval: None,
            ..GroupConfig::new(&self.get_name("classic"), vec![self.get_name("orders")])
        };
        let mut member = GroupConsumer::new(client, config);
        member.wait_for_assignment().await?;
        Ok(member)
    }

    pub async fn check_groups(&self) -> Result<()> {
        let client = &self.scenario.client;
        let expected_groups: [(_, &[i64], _); 4] = [
            ("classic", &[3, 4], 1),
            ("consumer", &[5, 6], 1),
            ("idle", &[7], 0),
            ("deleted", &[], 0),
        ];
        for (name, expected_offsets, member_count) in expected_groups {
            let group_id = self.get_name(name);
            let offsets = client.fetch_group_offsets(&group_id, None).await?;
            assert_eq!(Vec::from_iter(offsets.into_values()), expected_offsets, "{group_id}");
            let members = client.describe_group(&group_id).await?.into_iter();
            let assignments =
                members.flat_map(|group| group.members).map(|member| member.partitions);
            let expected = vec![vec![get_partition(&self.get_name("orders"))]; member_count];
            assert_eq!(Vec::from_iter(assignments), expected, "{group_id}");
        }
        Ok(())
    }
}

pub async fn describe_groups(scenario: &Scenario) -> Result<Value> {
    let mut groups = Vec::new();
    for (group_id, listing) in scenario.client.list_groups().await? {
        let group = scenario.client.describe_group(&group_id).await?.context("no such group")?;
        let members = Vec::from_iter(group.members.iter().map(|member| {
            json!([member.member_id, member.instance_id, member.client_id, member.client_host])
        }));
        groups.push(json!([group_id, listing.protocol, group.state, group.assignor, members]));
    }
    Ok(groups.into())
}
