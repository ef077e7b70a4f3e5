use std::collections::BTreeMap;
use std::time::Duration;

use forklog_client::protocol::messages::offset_commit_request::{
    OffsetCommitRequestPartition, OffsetCommitRequestTopic,
};
use forklog_client::protocol::messages::{GroupId, OffsetCommitRequest};
use forklog_client::{Client, ClientConfig, GroupConfig, GroupConsumer, StartOffset};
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
