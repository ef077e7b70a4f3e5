use std::collections::BTreeMap;
use std::pin::pin;
use std::time::Duration;

use forklog_client::protocol::messages::offset_commit_request::{
    OffsetCommitRequestPartition, OffsetCommitRequestTopic,
};
use forklog_client::protocol::messages::{
    ApiVersionsRequest, ConsumerGroupDescribeRequest, ConsumerGroupHeartbeatRequest,
    DescribeGroupsRequest, GroupId, ListGroupsRequest, OffsetCommitRequest,
};
use forklog_client::{
    Client, ClientConfig, Connection, GroupConfig, GroupConsumer, ResponseError, StartOffset,
    check_error_code,
};
use forklog_simenv::Latency;
use futures::future::select_all;
use serde_json::json;
use tokio::time::{sleep, timeout};

use crate::scenario::*;

const GROUP: &str = "billing";

fn create_commit_request(group_id: &'static str) -> OffsetCommitRequest {
    let partition = OffsetCommitRequestPartition::default().with_committed_offset(9);
    let topic = OffsetCommitRequestTopic::default()
        .with_name(create_topic_name(TOPIC))
        .with_partitions(vec![partition]);
    OffsetCommitRequest::default()
        .with_group_id(GroupId(group_id.into()))
        .with_generation_id_or_member_epoch(-1)
        .with_topics(vec![topic])
}

#[test]
fn pending_offset_commit_fails_when_the_coordinator_loses_leadership() {
    run_scenario(async |scenario| {
        let offsets = BTreeMap::from([(get_partition(TOPIC), 5)]);
        scenario.client.commit_group_offsets(GROUP, &offsets).await?;
        let (coordinator, _) = scenario.get_roles().await?;
        let connection = scenario.connect(coordinator).await?;
        let request = create_commit_request(GROUP);

        scenario.cluster.isolate_node(coordinator);
        let pending_commit = connection.send(&request);
        scenario.wait_for_successor(coordinator).await?;
        scenario.cluster.get_network().heal_links(1.0);

        assert_ne!(pending_commit.await?.topics[0].partitions[0].error_code, 0);
        assert_eq!(scenario.client.fetch_group_offsets(GROUP, None).await?, offsets);
        Ok(())
    });
}

/// librdkafka repeats a commit only twice, so it has no attempt to spare for a needless refusal.
#[test]
fn commit_sent_after_the_election_is_not_refused_as_late() {
    run_scenario(async |scenario| {
        let (coordinator, others) = scenario.get_roles().await?;
        let send_commit = async |connection: &Connection, group_id| {
            let response = connection.send(&create_commit_request(group_id)).await?;
            let error_code = response.topics[0].partitions[0].error_code;
            anyhow::Ok(ResponseError::try_from_code(error_code))
        };
        let idle_connections =
            [scenario.connect(others[0]).await?, scenario.connect(others[1]).await?];
        // The successor serves only after a sync, so it answers some commits after its election.
        let latency = Latency { delay_probability: 1.0, max_delay_ms: 40, ..Latency::default() };
        others.iter().for_each(|node| node.host.get_disk().set_latency(latency));
        coordinator.host.kill_process();

        let repeat_commit = async |node| {
            let connection = scenario.connect(node).await?;
            loop {
                match send_commit(&connection, GROUP).await? {
                    Some(ResponseError::NotCoordinator) => sleep(Duration::from_millis(1)).await,
                    error => return anyhow::Ok(error),
                }
            }
        };
        let attempts = select_all(others.map(|node| Box::pin(repeat_commit(node))));
        let (result, successor_index, _) = timeout(TIMEOUT, attempts).await?;
        assert_eq!(result?, None);
        // This one can have been sent before the election.
        let error = send_commit(&idle_connections[successor_index], "unchanged").await?;
        assert_eq!(error, Some(ResponseError::CoordinatorLoadInProgress));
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

#[test]
fn change_whose_response_is_lost_does_not_undo_a_later_commit() {
    run_scenario(async |scenario| {
        let (coordinator, _) = scenario.get_roles().await?;
        let (cluster, partitions) = (&scenario.cluster, [get_partition(TOPIC)]);
        let create_offsets = |offset| BTreeMap::from([(get_partition(TOPIC), offset)]);
        let host = cluster.simulation.add_host("operator");
        let config = ClientConfig::new(&coordinator.config.kafka_address, "operator");
        let operator = Client::new(host.start_process(), config);
        for (kind, has_later_commit) in
            ["drop", "delete", "reset"].into_iter().flat_map(|kind| [(kind, false), (kind, true)])
        {
            let change_offsets = async || match kind {
                "drop" => operator.delete_group(GROUP).await,
                "delete" => operator.delete_group_offsets(GROUP, &partitions).await,
                _ => {
                    let previous = operator.fetch_offset_snapshot(GROUP, Some(&partitions)).await?;
                    operator.reset_group_offsets(GROUP, &previous, &create_offsets(0)).await
                }
            };
            // Finds the first delay after which the link holds only the response to the change.
            let mut first_attempt = 0;
            for attempt in 0.. {
                assert!(attempt < 500, "no response to {kind} was lost");
                let delay_ms = attempt - first_attempt;
                scenario.client.commit_group_offsets(GROUP, &create_offsets(50)).await?;
                let mut change = pin!(change_offsets());
                if timeout(Duration::from_millis(delay_ms), &mut change).await.is_ok() {
                    // Latencies vary, so the search can pass that delay.
                    first_attempt = attempt + 1;
                    continue;
                }
                cluster.get_network().block_link(&coordinator.host, &host);
                if timeout(Duration::from_millis(200), &mut change).await.is_ok() {
                    cluster.get_network().heal_links(0.0);
                    continue;
                }
                let mut expected = scenario.client.fetch_group_offsets(GROUP, None).await?;
                let is_lost = expected != create_offsets(50);
                if is_lost && has_later_commit {
                    expected = create_offsets(100);
                    scenario.client.commit_group_offsets(GROUP, &expected).await?;
                }
                cluster.get_network().reset_connections(&host, 1.0);
                cluster.get_network().heal_links(0.0);
                let result = change.await;
                if is_lost {
                    assert_eq!(scenario.client.fetch_group_offsets(GROUP, None).await?, expected);
                    let outcome = result.map_err(|error| error.is_outcome_unknown());
                    assert_eq!(
                        outcome,
                        if has_later_commit { Err(true) } else { Ok(()) },
                        "{kind}"
                    );
                    break;
                }
            }
        }
        Ok(())
    });
}

#[test]
fn group_list_is_complete_while_its_coordinator_is_replaced() {
    run_scenario(async |scenario| {
        let offsets = BTreeMap::from([(get_partition(TOPIC), 5)]);
        scenario.client.commit_group_offsets(GROUP, &offsets).await?;
        let (coordinator, others) = scenario.get_roles().await?;
        let connection = scenario.connect(others[0]).await?;
        coordinator.host.kill_process();
        // Without a majority there is no successor.
        others[1].host.set_paused(true);
        sleep(Duration::from_secs(3)).await;
        let response = connection.send(&ListGroupsRequest::default()).await?;
        assert!(check_error_code(response.error_code, None).is_err_and(|e| e.is_retriable()));

        others[1].host.set_paused(false);
        for _ in 0..100 {
            assert_eq!(Vec::from_iter(scenario.client.list_groups().await?.into_keys()), [GROUP]);
            sleep(Duration::from_millis(20)).await;
        }
        Ok(())
    });
}

/// Java's Admin repeats only the request that failed, so it can ask the nodes at different times.
#[test]
fn each_node_lists_all_groups_for_java() {
    run_scenario(async |scenario| {
        let offsets = BTreeMap::from([(get_partition(TOPIC), 5)]);
        let names = Vec::from_iter((10..22).map(|index| format!("group-{index}")));
        for name in &names {
            scenario.client.commit_group_offsets(name, &offsets).await?;
        }
        let (stopped_node, others) = scenario.get_roles().await?;
        stopped_node.host.kill_process();
        // The listings span the elections.
        let mut listing_count = 0;
        for node in others.into_iter().cycle().take(100) {
            let connection = scenario.connect(node).await?;
            let handshake =
                ApiVersionsRequest::default().with_client_software_name("apache-kafka-java".into());
            connection.send_with_version(&handshake, 3, TIMEOUT).await?;
            if let Ok(response) = connection.send(&ListGroupsRequest::default()).await
                && response.error_code == 0
            {
                let mut listed =
                    Vec::from_iter(response.groups.iter().map(|g| g.group_id.to_string()));
                listed.sort();
                assert_eq!(listed, names);
                listing_count += 1;
            }
            sleep(Duration::from_millis(100)).await;
        }
        assert!(listing_count >= 10, "{listing_count} listings succeeded");
        Ok(())
    });
}

/// librdkafka refreshes its list of brokers only on a new connection, and after its next listing has begun.
#[test]
fn stock_client_must_reconnect_to_list_groups_after_an_election() {
    run_scenario(async |scenario| {
        let (coordinator, [node, _]) = scenario.get_roles().await?;
        let connect_as_stock_client = async || {
            let connection = scenario.connect(node).await?;
            // Only `forklog-client` sends version 0 last.
            connection.send(&ApiVersionsRequest::default()).await?;
            anyhow::Ok(connection)
        };
        let old_connection = connect_as_stock_client().await?;
        coordinator.host.kill_process();
        scenario.wait_for_successor(coordinator).await?;
        sleep(Duration::from_secs(5)).await;
        let request = ListGroupsRequest::default();
        assert!(old_connection.send(&request).await.is_err());

        let connection = connect_as_stock_client().await?;
        assert_ne!(connection.send(&request).await?.error_code, 0);
        sleep(Duration::from_secs(2)).await;
        assert_eq!(connection.send(&request).await?.error_code, 0);
        Ok(())
    });
}

#[test]
fn cluster_that_has_just_started_lists_its_groups() {
    run_scenario(async |scenario| {
        scenario.restart_cluster().await?;
        for node in &scenario.cluster.nodes {
            let response =
                scenario.connect(node).await?.send(&ListGroupsRequest::default()).await?;
            assert_eq!(response.error_code, 0);
        }
        Ok(())
    });
}
