use std::collections::BTreeMap;
use std::time::Duration;

use forklog_client::protocol::messages::offset_commit_request::{
    OffsetCommitRequestPartition, OffsetCommitRequestTopic,
};
use forklog_client::protocol::messages::{
    ConsumerGroupDescribeRequest, ConsumerGroupHeartbeatRequest, DescribeGroupsRequest, GroupId,
    OffsetCommitRequest,
};
use forklog_client::{
    Client, ClientConfig, Connection, GroupConfig, GroupConsumer, StartOffset, check_error_code,
};
use serde_json::json;
use tokio::time::timeout;

use crate::scenario::*;

const GROUP: &str = "billing";

#[test]
fn pending_offset_commit_fails_when_the_coordinator_loses_leadership() {
    run_scenario(async |scenario| {
        let offsets = BTreeMap::from([(get_partition(TOPIC), 5)]);
        scenario.client.commit_group_offsets(GROUP, &offsets).await?;
        let (coordinator, _) = scenario.get_roles().await?;
        let connection = scenario.connect(coordinator).await?;
        let partition = OffsetCommitRequestPartition::default().with_committed_offset(9);
        let topic = OffsetCommitRequestTopic::default()
            .with_name(create_topic_name(TOPIC))
            .with_partitions(vec![partition]);
        let request = OffsetCommitRequest::default()
            .with_group_id(GroupId(GROUP.into()))
            .with_generation_id_or_member_epoch(-1)
            .with_topics(vec![topic]);

        scenario.cluster.isolate_node(coordinator);
        let pending_commit = connection.send(&request);
        scenario.wait_for_successor(coordinator).await?;
        scenario.cluster.get_network().heal_links(1.0);

        assert_ne!(pending_commit.await?.topics[0].partitions[0].error_code, 0);
        assert_eq!(scenario.client.fetch_group_offsets(GROUP, None).await?, offsets);
        Ok(())
    });
}

async fn consume_and_commit(client: &Client, topic: &str) -> anyhow::Result<GroupConsumer> {
    let mut config = GroupConfig::new(GROUP, vec![topic.into()]);
    config.initial_offset = StartOffset::Earliest;
    let mut consumer = GroupConsumer::new(client, config);
    timeout(TIMEOUT, consumer.receive()).await??;
    consumer.commit().await?;
    Ok(consumer)
}

#[test]
fn agent_with_a_production_group_id_neither_rebalances_it_nor_moves_its_offsets() {
    run_scenario(async |scenario| {
        scenario.append_records(TOPIC, 0..10).await?;
        let mut production = consume_and_commit(&scenario.client, TOPIC).await?;

        let config = ClientConfig::new(&scenario.cluster.list_kafka_addresses()[0], "agent-1");
        let agent = Client::new(scenario.client.get_environment().clone(), config);
        agent.create_fork(FORK, &forklog_client::ForkOptions::new(TOPIC)).await?;
        let agent_consumer = consume_and_commit(&agent, FORK).await?;
        agent_consumer.close().await?;
        agent.commit_group_offsets(GROUP, &BTreeMap::from([(get_partition(TOPIC), 3)])).await?;

        assert!(timeout(Duration::from_secs(10), production.receive()).await.is_err());
        assert_eq!(production.get_assignment_count(), 1);
        let offsets = scenario.client.fetch_group_offsets(GROUP, None).await?;
        assert_eq!(offsets, BTreeMap::from([(get_partition(TOPIC), 10)]));
        Ok(())
    });
}

#[test]
fn description_of_a_production_group_names_only_forks_that_the_sender_can_see() {
    run_scenario(async |scenario| {
        scenario.append_records(TOPIC, 0..10).await?;
        let settings = json!({"role": "service", "grants": {"read": [TOPIC], "groups": ["*"]}});
        let owner = scenario.create_user("router", settings.clone()).await?;
        let other = scenario.create_user("auditor", settings).await?;
        owner.create_fork(FORK, TOPIC).await?;
        let _classic_member = consume_and_commit(&owner.client, FORK).await?;
        let subscriptions = [(GROUP, FORK), ("modern", FORK), ("late", "dropped-fork")];
        for (group_id, name) in &subscriptions[1..] {
            let request = &ConsumerGroupHeartbeatRequest::default()
                .with_group_id(GroupId((*group_id).into()))
                .with_member_id("member".into())
                .with_rebalance_timeout_ms(60_000)
                .with_subscribed_topic_names(Some(vec![create_topic_name(name)]));
            let join_group = |connection: Connection| async move {
                check_error_code(connection.send(request).await?.error_code, None)
            };
            owner.client.retry_on_coordinator(group_id, join_group).await?;
        }

        for (group_id, name) in subscriptions {
            let describe_group = |connection: Connection| async move {
                let group_ids = vec![GroupId(group_id.into())];
                let request = DescribeGroupsRequest::default().with_groups(group_ids.clone());
                let classic = connection.send(&request).await?;
                check_error_code(classic.groups[0].error_code, None)?;
                assert_eq!(classic.groups[0].members.len(), 1);
                let request = ConsumerGroupDescribeRequest::default().with_group_ids(group_ids);
                Ok(format!("{classic:?} {:?}", connection.send(&request).await?))
            };
            for (sender, expected) in [(scenario, true), (&owner, name == FORK), (&other, false)] {
                let text = sender.client.retry_on_coordinator(group_id, describe_group).await?;
                assert_eq!(text.contains(name), expected, "{text}");
            }
        }
        Ok(())
    });
}
