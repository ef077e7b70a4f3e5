//! Every Kafka request that changes something, without a request ID.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result};
use forklog_client::protocol::messages::*;
use forklog_client::{Connection, ForkOptions, ProducerIdentity, check_error_code};
use forklog_simulator::{ClusterSettings, Node};
use futures::future::join;
use tokio::time::sleep;

use super::{Sender, read_state};
use crate::scenario::*;

const GROUP: &str = "billing";
const LOG_CHANGES: [ApiKey; 6] = [
    ApiKey::Produce,
    ApiKey::DeleteRecords,
    ApiKey::AlterConfigs,
    ApiKey::IncrementalAlterConfigs,
    ApiKey::CreatePartitions,
    ApiKey::DeleteTopics,
];
const GROUP_CHANGES: [ApiKey; 3] =
    [ApiKey::OffsetCommit, ApiKey::OffsetDelete, ApiKey::DeleteGroups];

/// Makes one attempt of a request that changes [`TOPIC`] or [`GROUP`].
pub(super) async fn send_change(
    connection: &Connection,
    key: ApiKey,
) -> forklog_client::Result<()> {
    let (name, group_id) = (create_topic_name(TOPIC), GroupId(GROUP.into()));
    let error_code = match key {
        ApiKey::CreateTopics => return connection.create_topic(TOPIC, 1, &[]).await.map(drop),
        ApiKey::DeleteTopics => return connection.delete_topic(TOPIC).await,
        ApiKey::Produce => {
            let batch =
                create_batch(ProducerIdentity { producer_id: 1, producer_epoch: 0 }, 0, 0..1);
            return connection.produce(&get_partition(TOPIC), batch).await.map(drop);
        }
        ApiKey::DeleteRecords => {
            use delete_records_request::*;
            let partitions = vec![DeleteRecordsPartition::default().with_offset(-1)];
            let topic = DeleteRecordsTopic::default().with_name(name).with_partitions(partitions);
            let request = DeleteRecordsRequest::default().with_topics(vec![topic]);
            connection.send(&request).await?.topics[0].partitions[0].error_code
        }
        ApiKey::AlterConfigs => {
            let resource = alter_configs_request::AlterConfigsResource::default();
            let resources = vec![resource.with_resource_type(2).with_resource_name(name.0)];
            let request = AlterConfigsRequest::default().with_resources(resources);
            connection.send(&request).await?.responses[0].error_code
        }
        ApiKey::IncrementalAlterConfigs => {
            let resource = incremental_alter_configs_request::AlterConfigsResource::default();
            let resources = vec![resource.with_resource_type(2).with_resource_name(name.0)];
            let request = IncrementalAlterConfigsRequest::default().with_resources(resources);
            connection.send(&request).await?.responses[0].error_code
        }
        ApiKey::CreatePartitions => {
            let topic = create_partitions_request::CreatePartitionsTopic::default();
            let topics = vec![topic.with_name(name).with_count(100)];
            let request = CreatePartitionsRequest::default().with_topics(topics);
            connection.send(&request).await?.results[0].error_code
        }
        ApiKey::OffsetCommit => {
            use offset_commit_request::*;
            let partitions = vec![OffsetCommitRequestPartition::default()];
            let topic =
                OffsetCommitRequestTopic::default().with_name(name).with_partitions(partitions);
            let request =
                OffsetCommitRequest::default().with_group_id(group_id).with_topics(vec![topic]);
            connection.send(&request).await?.topics[0].partitions[0].error_code
        }
        ApiKey::OffsetDelete => {
            use offset_delete_request::*;
            let partitions = vec![OffsetDeleteRequestPartition::default()];
            let topic =
                OffsetDeleteRequestTopic::default().with_name(name).with_partitions(partitions);
            let request =
                OffsetDeleteRequest::default().with_group_id(group_id).with_topics(vec![topic]);
            let response = connection.send(&request).await?;
            response.topics.first().map_or(response.error_code, |t| t.partitions[0].error_code)
        }
        ApiKey::DeleteGroups => {
            let request = DeleteGroupsRequest::default().with_groups_names(vec![group_id]);
            connection.send(&request).await?.results[0].error_code
        }
        _ => unreachable!("{key:?} changes nothing"),
    };
    check_error_code(error_code, None)
}

/// Connects to the node that takes `key`.
async fn connect_sender(scenario: &Scenario, key: ApiKey) -> Result<Sender<'_>> {
    let mut node = &scenario.cluster.nodes[0];
    if !matches!(key, ApiKey::CreateTopics | ApiKey::DeleteTopics) {
        node = scenario.get_roles().await?.0;
    }
    if GROUP_CHANGES.contains(&key) {
        let address = scenario.client.find_coordinator(GROUP).await?;
        let mut nodes = scenario.cluster.nodes.iter();
        node = nodes.find(|node| node.config.kafka_address == address).context("no coordinator")?;
    }
    Sender::connect(scenario, node).await
}

async fn send_on_new_connections(scenario: &Scenario, keys: &[ApiKey]) -> Result<()> {
    for &key in keys {
        send_change(&connect_sender(scenario, key).await?.connection, key).await?;
    }
    Ok(())
}

/// Creates [`TOPIC`] again, with ten records and the same leader.
async fn recreate_topic(scenario: &Scenario) -> Result<()> {
    let observer = &scenario.cluster.nodes[0];
    let leader_id = scenario.query_leader(observer).await?.0.get_id();
    loop {
        scenario.client.delete_topic(TOPIC).await?;
        scenario.client.create_topic(TOPIC, 1, &[]).await?;
        if scenario.query_leader(observer).await?.0.get_id() == leader_id {
            return scenario.append_records(TOPIC, 0..10).await;
        }
    }
}

#[test]
fn every_advertised_api_is_read_only_fenced_or_has_a_case() {
    use ApiKey::*;
    let read_only = [
        Fetch,
        ListOffsets,
        Metadata,
        OffsetFetch,
        FindCoordinator,
        DescribeGroups,
        ListGroups,
        ApiVersions,
        SaslHandshake,
        SaslAuthenticate,
        OffsetForLeaderEpoch,
        DescribeConfigs,
        DescribeCluster,
        DescribeLogDirs,
        ConsumerGroupDescribe,
        DescribeProducers,
        DescribeTransactions,
        ListTransactions,
    ];
    // These allocate an ID, or carry a member's ID and epoch.
    let fenced =
        [InitProducerId, JoinGroup, SyncGroup, Heartbeat, LeaveGroup, ConsumerGroupHeartbeat];
    // These carry a producer's ID and epoch. `transactions::protocol` tests their fencing.
    let transactional = [AddPartitionsToTxn, AddOffsetsToTxn, TxnOffsetCommit, EndTxn];
    let classified =
        [&read_only[..], &fenced, &transactional, &LOG_CHANGES, &GROUP_CHANGES, &[CreateTopics]]
            .concat();
    run_scenario(async |scenario| {
        let connection = scenario.connect(&scenario.cluster.nodes[0]).await?;
        let advertised = connection.send(&ApiVersionsRequest::default()).await?.api_keys;
        let advertised = BTreeSet::from_iter(advertised.iter().map(|api| api.api_key));
        assert_eq!(advertised, classified.iter().map(|&key| key as i16).collect());
        Ok(())
    });
}

#[test]
fn late_kafka_request_of_any_kind_does_not_reach_a_newer_topic() {
    run_scenario(async |scenario| {
        for key in [ApiKey::OffsetCommit, ApiKey::OffsetDelete].into_iter().chain(LOG_CHANGES) {
            let later_steps = async {
                recreate_topic(scenario).await?;
                let commit = (key == ApiKey::OffsetDelete).then_some(ApiKey::OffsetCommit);
                send_on_new_connections(scenario, commit.as_slice()).await
            };
            let sender = connect_sender(scenario, key).await?;
            let result =
                sender.expect_one_refusal(async |c| send_change(c, key).await, later_steps);
            result.await.with_context(|| format!("{key:?}"))?;
        }
        Ok(())
    });
}

#[test]
fn late_kafka_request_of_any_kind_undoes_nothing_that_followed_its_retry() {
    use ApiKey::*;
    run_scenario(async |scenario| {
        for (key, later_key) in [
            (AlterConfigs, IncrementalAlterConfigs),
            (IncrementalAlterConfigs, AlterConfigs),
            (DeleteRecords, Produce),
            (OffsetCommit, OffsetCommit),
            (OffsetDelete, OffsetCommit),
            (DeleteGroups, OffsetCommit),
            (DeleteTopics, CreateTopics),
            (CreateTopics, DeleteTopics),
        ] {
            if GROUP_CHANGES.contains(&key) {
                send_on_new_connections(scenario, &[OffsetCommit]).await?;
            }
            let (sender, later_keys) = (connect_sender(scenario, key).await?, [key, later_key]);
            let later_steps = send_on_new_connections(scenario, &later_keys);
            let result =
                sender.expect_one_refusal(async |c| send_change(c, key).await, later_steps);
            result.await.with_context(|| format!("{key:?}"))?;
        }
        Ok(())
    });
}

#[test]
fn refused_creation_closes_the_attempts_with_its_request_id_and_no_others() {
    run_scenario(async |scenario| {
        let configs = [("fork.parent".to_owned(), "later".to_owned())];
        let send = async |c: &Connection| c.create_topic(FORK, -1, &configs).await.map(drop);
        let connect = async |index: usize| {
            anyhow::Ok(Sender::connect(scenario, &scenario.cluster.nodes[index]).await?.connection)
        };
        let (attempt, other_client) = (connect(0).await?.with_request_id(1), connect(0).await?);
        for retry in [connect(1).await?.with_request_id(1), connect(1).await?] {
            assert!(send(&retry).await.unwrap_err().is_unknown_topic());
        }
        scenario.client.create_topic("later", 1, &[]).await?;
        assert!(send(&attempt).await.unwrap_err().is_unknown_topic());
        Ok(send(&other_client).await?)
    });
}

#[test]
fn late_group_deletion_is_refused_if_another_coordinator_took_its_retry() {
    run_scenario(async |scenario| {
        send_on_new_connections(scenario, &[ApiKey::OffsetCommit]).await?;
        let sender = connect_sender(scenario, ApiKey::DeleteGroups).await?;
        let later_steps = async {
            sender.node.host.set_paused(true);
            sleep(Duration::from_secs(5)).await;
            scenario.client.delete_group(GROUP).await?;
            sender.node.host.set_paused(false);
            sleep(TIMEOUT).await;
            send_on_new_connections(scenario, &[ApiKey::OffsetCommit]).await
        };
        let send = async |connection: &_| send_change(connection, ApiKey::DeleteGroups).await;
        sender.expect_one_refusal(send, later_steps).await
    });
}

#[test]
fn late_group_deletion_through_a_replay_node_is_refused_by_the_next_coordinator() {
    check_forwarded_deletion_after(async |_, coordinator| {
        coordinator.shut_down().await;
        Ok(())
    });
}

#[test]
fn late_group_deletion_through_a_replay_node_is_refused_by_a_restarted_coordinator() {
    check_forwarded_deletion_after(async |scenario, coordinator| {
        // Without any remaining storage process, the replay node would restart and drop the request.
        let cluster = &scenario.cluster;
        [coordinator, cluster.list_other_nodes(coordinator)[0]]
            .iter()
            .for_each(|node| node.host.cut_power());
        cluster.start_servers()?;
        cluster.wait_until_healthy().await
    });
}

/// `replace_coordinator` ends the process that has taken the retry.
fn check_forwarded_deletion_after(
    replace_coordinator: impl AsyncFn(&Scenario, &Node) -> Result<()>,
) {
    let settings = ClusterSettings { replay_node_count: 1, ..ClusterSettings::default() };
    run_scenario_with(&settings, async |scenario| {
        let (coordinator, _) = scenario.get_roles().await?;
        send_on_new_connections(scenario, &[ApiKey::OffsetCommit]).await?;
        let sender = Sender::connect(scenario, &scenario.cluster.replay_nodes[0]).await?;
        let later_steps = async {
            scenario.client.delete_group(GROUP).await?;
            send_on_new_connections(scenario, &[ApiKey::OffsetCommit]).await?;
            replace_coordinator(scenario, coordinator).await?;
            sleep(Duration::from_secs(5)).await;
            Ok(())
        };
        let send = async |connection: &_| send_change(connection, ApiKey::DeleteGroups).await;
        sender.expect_one_refusal(send, later_steps).await
    });
}

#[test]
fn creation_that_timed_out_between_nodes_does_not_follow_its_retry_on_the_same_connection() {
    run_scenario(async |scenario| {
        let status = scenario.get_roles().await?.0.get_cluster_status().await?;
        let (cluster, network) = (&scenario.cluster, scenario.cluster.get_network());
        let controller = cluster.get_node(status.controller_leader.expect("it is healthy"));
        let node = cluster.list_other_nodes(controller)[0];
        let connection = Sender::connect(scenario, node).await?.connection;
        network.block_link(&node.host, &controller.host);
        assert!(connection.create_topic("late", 1, &[]).await.is_err());
        // A third node then relays the calls.
        sleep(Duration::from_secs(5)).await;
        connection.create_topic("late", 1, &[]).await?;
        scenario.client.delete_topic("late").await?;
        sleep(Duration::from_secs(1)).await;
        let expected_state = read_state(scenario).await?;

        network.heal_links(0.0);
        sleep(Duration::from_secs(5)).await;
        assert_eq!(read_state(scenario).await?, expected_state);
        Ok(())
    });
}

#[test]
fn late_drop_spares_a_fork_that_was_created_after_its_retry_found_none() {
    run_scenario(async |scenario| {
        let sender = Sender::connect(scenario, &scenario.cluster.nodes[0]).await?;
        let later_steps = async {
            let retry = scenario.connect(&scenario.cluster.nodes[1]).await?.delete_topic(FORK);
            assert!(retry.await.unwrap_err().is_unknown_topic());
            scenario.create_fork(FORK, TOPIC).await
        };
        sender.expect_one_refusal(async |c| c.delete_topic(FORK).await, later_steps).await
    });
}

#[test]
fn deletions_in_the_socket_of_a_paused_node_spare_a_newer_fork() {
    run_scenario_with_name_reuse(async |scenario| {
        let (node, [other_node, _]) = scenario.get_roles().await?;
        scenario.create_fork(FORK, TOPIC).await?;
        let connection = Sender::connect(scenario, node).await?.connection;
        node.host.set_paused(true);
        // The response to the first must not make the second look recent.
        let deletions = join(connection.delete_topic(FORK), connection.delete_topic(FORK));
        sleep(Duration::from_secs(5)).await;
        let retry = scenario.connect(other_node).await?;
        retry.delete_topic(FORK).await?;
        retry.create_topic(FORK, 1, &ForkOptions::new(TOPIC).to_configs()).await?;
        node.host.set_paused(false);
        assert!(matches!(deletions.await, (Err(_), Err(_))));
        scenario.check_records(FORK, []).await
    });
}

#[test]
fn idle_connection_changes_a_topic_that_another_created_for_the_first_time() {
    run_scenario(async |scenario| {
        let mut connections = Vec::new();
        for _ in 0..3 {
            connections
                .push(Sender::connect(scenario, &scenario.cluster.nodes[0]).await?.connection);
        }
        sleep(Duration::from_secs(30)).await;
        scenario.client.create_topic("invoices", 1, &[]).await?;
        scenario.create_fork(FORK, TOPIC).await?;
        scenario.client.delete_topic(TOPIC).await?;
        connections[0].delete_topic("invoices").await?;
        connections[1].delete_topic(FORK).await?;
        Ok(send_change(&connections[2], ApiKey::CreateTopics).await?)
    });
}

#[test]
fn node_that_starts_isolated_with_a_clock_ahead_refuses_a_late_deletion() {
    run_scenario(async |scenario| {
        let node = &scenario.cluster.nodes[2];
        node.host.kill_process();
        node.host.set_clock_offset_ms(3_600_000);
        scenario.cluster.isolate_node(node);
        node.start_server()?;
        sleep(Duration::from_secs(3)).await;
        let sender = Sender::connect(scenario, node).await?;
        node.host.set_clock_offset_ms(0);
        scenario.cluster.get_network().heal_links(0.0);
        scenario.cluster.wait_until_healthy().await?;
        let delete = async |connection: &Connection| connection.delete_topic(TOPIC).await;
        sender.expect_one_refusal(delete, recreate_topic(scenario)).await
    });
}
