//! A node whose cluster map is old gives no final answer from it.

use std::collections::BTreeSet;
use std::fmt::Debug;
use std::time::Duration;

use anyhow::Result;
use forklog_api::AdminErrorKind;
use forklog_client::protocol::messages::create_partitions_request::CreatePartitionsTopic;
use forklog_client::protocol::messages::describe_configs_request::DescribeConfigsResource;
use forklog_client::protocol::messages::metadata_request::MetadataRequestTopic;
use forklog_client::protocol::messages::{
    CreatePartitionsRequest, DescribeConfigsRequest, DescribeLogDirsRequest,
    FindCoordinatorRequest, GroupId, HeartbeatRequest, MetadataRequest,
};
use forklog_client::{ClientError, Connection, ForkOptions, ResponseError, TopicPartition};
use forklog_simulator::{ClusterSettings, wait_until};
use futures::future::{join, join_all};
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::scenario::*;

async fn execute_on(connection: &Connection, request: &Value) -> Result<Value> {
    Ok(json!(connection.execute_admin(&serde_json::from_value(request.clone())?).await?))
}

async fn check_error_kind(connection: &Connection, request: &Value, expected: AdminErrorKind) {
    let result = execute_on(connection, request).await;
    let kind = result.as_ref().err().and_then(get_error_kind);
    assert_eq!(kind, Some(expected), "{request} gave {result:?}");
}

#[track_caller]
fn check_retriable<T: Debug>(result: Result<T, ClientError>) {
    let error = result.unwrap_err();
    assert!(error.is_retriable() && !error.is_unknown_topic(), "{error}");
}

fn create_read(partition: u32) -> Value {
    json!({"read_records": {
        "name": TOPIC,
        "partition": partition,
        "offset": 0,
        "filter": {"headers": []},
        "limits": {"record_count": 99, "byte_count": 99_999},
        "is_low_priority": false,
    }})
}

fn create_search() -> Value {
    let limits = json!({"record_count": 99, "byte_count": 99_999});
    json!({"search_records": {"name": TOPIC, "filter": {"headers": []}, "limits": limits}})
}

fn create_append(partition: u32, value: &str, expected_offset: i64) -> Value {
    json!({"append_records": {
        "name": TOPIC,
        "partition": partition,
        "records": [{"value": value}],
        "expected_offset": expected_offset,
    }})
}

/// Nodes 1 to 3 are the controller's voters. The others hold a majority of some shards.
fn create_split_settings() -> ClusterSettings {
    let mut settings = ClusterSettings { node_count: 7, ..ClusterSettings::default() };
    settings.node_config.initial_shard_count = Some(7);
    settings
}

/// Creates [`TOPIC`] again until most replicas of its partition are not on controller voters.
async fn move_topic_off_the_voters(scenario: &Scenario) -> Result<()> {
    wait_until(TIMEOUT, async || {
        scenario.client.delete_topic(TOPIC).await?;
        scenario.client.create_topic(TOPIC, 1, &[]).await?;
        let metadata = scenario.client.get_topic_metadata(TOPIC).await?;
        let replicas = &metadata.partitions[0].replicas;
        anyhow::ensure!(replicas.iter().filter(|&&id| id > 3).count() >= 2, "{replicas:?}");
        Ok(())
    })
    .await
}

/// Raises the partition count of [`TOPIC`] to 8 in one attempt, and returns the error's message.
pub(super) async fn add_partitions(connection: &Connection) -> Result<String> {
    let topic = CreatePartitionsTopic::default()
        .with_name(create_topic_name(TOPIC))
        .with_count(8)
        .with_assignments(None);
    let request =
        CreatePartitionsRequest::default().with_topics(vec![topic]).with_timeout_ms(30_000);
    let result = connection.send(&request).await?.results.remove(0);
    Ok(result.error_message.unwrap_or_default().to_string())
}

#[test]
fn no_partition_is_added_while_nodes_that_are_cut_off_can_answer_metadata() {
    run_scenario_with(&create_split_settings(), async |scenario| {
        let nodes = &scenario.cluster.nodes;
        let voter = scenario.connect(&nodes[0]).await?;
        scenario.cluster.isolate_nodes(&nodes[3..]);
        let message = add_partitions(&voter).await?;
        assert!(
            message.contains("[4, 5, 6, 7]") && message.ends_with(" has 1 partitions"),
            "{message}"
        );
        scenario.cluster.get_network().heal_links(1.0);
        Ok(scenario.client.create_partitions(TOPIC, 8).await?)
    });
}

#[test]
fn node_that_has_missed_added_partitions_never_reports_the_old_count() {
    for is_restarted in [false, true] {
        run_scenario(async |scenario| {
            let (_, [node, _]) = scenario.get_roles().await?;
            scenario.cluster.isolate_node(node);
            scenario.client.create_partitions(TOPIC, 8).await?;
            if is_restarted {
                node.host.kill_process();
                node.start_server()?;
            }
            let get_count = async || {
                let topic =
                    MetadataRequestTopic::default().with_name(Some(create_topic_name(TOPIC)));
                let request = MetadataRequest::default().with_topics(Some(vec![topic]));
                let response = scenario.connect(node).await?.send(&request).await?;
                anyhow::Ok(response.topics[0].partitions.len())
            };
            assert!(get_count().await.is_err());
            scenario.cluster.get_network().heal_links(1.0);
            // Overlapping requests leave no interval untested.
            let requests = (0..3000).map(async |delay_ms| {
                sleep(Duration::from_millis(delay_ms)).await;
                get_count().await.ok()
            });
            let counts = BTreeSet::from_iter(join_all(requests).await.into_iter().flatten());
            assert_eq!(counts, [8].into());
            Ok(())
        });
    }
}

#[test]
fn side_without_the_controller_serves_production_but_denies_no_added_partition() {
    run_scenario_with(&create_split_settings(), async |scenario| {
        move_topic_off_the_voters(scenario).await?;
        scenario.set_topic_config("max.message.bytes", 5000).await?;
        let service = scenario.create_user("router", json!({"role": "service"})).await?;
        let nodes = &scenario.cluster.nodes;
        // The cut begins while the change waits for the voters' disks.
        let voter = scenario.connect(&nodes[0]).await?;
        let set_hung =
            |is_hung| nodes[..3].iter().for_each(|node| node.host.get_disk().set_hung(is_hung));
        sleep(Duration::from_secs(1)).await;
        set_hung(true);
        let cut_links = async {
            sleep(Duration::from_millis(100)).await;
            scenario.cluster.isolate_nodes(&nodes[..3]);
            set_hung(false);
        };
        let message = join(add_partitions(&voter), cut_links).await.0?;
        assert!(message.ends_with(" now has 8 partitions"), "{message}");
        sleep(Duration::from_secs(5)).await;

        let connection = scenario.connect(&nodes[6]).await?;
        let requests = [
            create_read(7),
            create_append(7, "value", 0),
            create_search(),
            json!({"describe_topic": {"name": TOPIC}}),
            json!({"list_topics": {"limit": 9}}),
            json!({"create_fork": {"name": FORK, "parent": TOPIC, "offsets": {"7": 0}}}),
            json!({"create_branch": {"name": "b", "topics": [TOPIC], "offsets": {TOPIC: {"7": 0}}}}),
        ];
        for request in &requests {
            check_error_kind(&connection, request, AdminErrorKind::Unavailable).await;
        }
        let configs = ForkOptions::new(TOPIC).to_configs();
        check_retriable(connection.create_topic("wide", 8, &configs).await);
        let search = FindCoordinatorRequest::default().with_key("group".into());
        let error_code = service.connect(&nodes[6]).await?.send(&search).await?.error_code;
        assert_eq!(error_code, ResponseError::CoordinatorNotAvailable.code());

        execute_on(&connection, &create_append(0, "value", 0)).await?;
        execute_on(&connection, &create_read(0)).await?;
        check_error_kind(&connection, &create_append(0, "value", 0), AdminErrorKind::Conflict)
            .await;
        let configs =
            execute_on(&connection, &json!({"describe_append_configs": {"name": TOPIC}})).await?;
        assert_eq!(configs["describe_append_configs"]["max_message_bytes"], 5000);
        let oversized_append = create_append(0, &"x".repeat(9000), 1);
        check_error_kind(&connection, &oversized_append, AdminErrorKind::TooLarge).await;

        scenario.cluster.get_network().heal_links(1.0);
        scenario.cluster.wait_until_healthy().await?;
        for request in &requests {
            execute_on(&connection, request).await?;
        }
        check_error_kind(&connection, &create_read(8), AdminErrorKind::NotFound).await;
        Ok(())
    });
}

#[test]
fn resumed_node_finds_the_records_of_a_recreated_topic() {
    run_scenario(async |scenario| {
        let (_, [node, _]) = scenario.get_roles().await?;
        let connections = [scenario.connect(node).await?, scenario.connect(node).await?];
        node.host.set_paused(true);
        sleep(Duration::from_secs(5)).await;
        scenario.client.delete_topic(TOPIC).await?;
        scenario.client.create_topic(TOPIC, 2, &[]).await?;
        let batch = scenario.prepare_batch(0..10).await?;
        scenario.append_batch(&TopicPartition::new(TOPIC, 1), &batch).await?;

        let resume_node = async {
            sleep(Duration::from_millis(50)).await;
            node.host.set_paused(false);
            Ok(())
        };
        let (read, search) = (create_read(1), create_search());
        let (read, search) =
            (execute_on(&connections[0], &read), execute_on(&connections[1], &search));
        let (read, search, ()) = futures::try_join!(read, search, resume_node)?;
        for page in [&read["read_records"], &search["search_records"]] {
            assert_eq!(page["records"].as_array().map(Vec::len), Some(10), "{page}");
        }
        Ok(())
    });
}

#[test]
fn isolated_node_refuses_nothing_for_an_old_config_or_grant() {
    run_scenario(async |scenario| {
        scenario.set_topic_config("max.message.bytes", 1100).await?;
        let service = scenario.create_user("router", json!({"role": "service"})).await?;
        let (partition, batch) = (get_partition(TOPIC), scenario.prepare_batch(0..10).await?);
        let (_, [node, _]) = scenario.get_roles().await?;
        scenario.cluster.isolate_node(node);
        scenario.set_topic_config("max.message.bytes", 100_000).await?;
        let grants = json!({"read": [TOPIC], "write": [TOPIC], "groups": ["*"]});
        let settings = json!({"name": "router", "role": "service", "grants": grants});
        scenario.execute_json(json!({"alter_user": {"settings": settings}})).await?;

        let (admin, router) = (scenario.connect(node).await?, service.connect(node).await?);
        check_retriable(admin.produce(&partition, batch.clone()).await);
        check_retriable(router.produce(&partition, batch).await);
        let large_append = create_append(0, &"x".repeat(2000), 0);
        check_error_kind(&admin, &large_append, AdminErrorKind::Unavailable).await;
        check_error_kind(&router, &create_read(0), AdminErrorKind::Unavailable).await;

        let resource = DescribeConfigsResource::default()
            .with_resource_type(2)
            .with_resource_name(TOPIC.into());
        let description = DescribeConfigsRequest::default().with_resources(vec![resource]);
        let heartbeat = HeartbeatRequest::default().with_group_id(GroupId("group".into()));
        let codes = [
            admin.send(&description).await?.results[0].error_code,
            router.send(&heartbeat).await?.error_code,
        ];
        let errors = codes.map(ResponseError::try_from_code);
        assert!(errors.iter().all(|error| error.is_some_and(|e| e.is_retriable())), "{errors:?}");
        Ok(())
    });
}

#[test]
fn isolated_node_refuses_no_log_dirs_for_an_old_role() {
    run_scenario(async |scenario| {
        let user = scenario.create_user("router", json!({"role": "service"})).await?;
        let (_, [node, _]) = scenario.get_roles().await?;
        let (connection, request) = (user.connect(node).await?, DescribeLogDirsRequest::default());
        let refusal_code = ResponseError::ClusterAuthorizationFailed.code();
        assert_eq!(connection.send(&request).await?.error_code, refusal_code);
        // The role can change now without the node's knowledge.
        scenario.cluster.isolate_node(node);
        let error = ResponseError::try_from_code(connection.send(&request).await?.error_code);
        assert!(error.is_some_and(|error| error.is_retriable()), "{error:?}");
        Ok(())
    });
}

#[test]
fn erased_node_reports_no_empty_list_of_topics() {
    run_scenario(async |scenario| {
        let node = &scenario.cluster.nodes[2];
        scenario.cluster.isolate_node(node);
        node.host.erase_disk();
        node.start_server()?;
        let connection = wait_until(TIMEOUT, async || scenario.connect(node).await).await?;
        let listing = json!({"list_topics": {"limit": 9}});
        check_error_kind(&connection, &listing, AdminErrorKind::Unavailable).await;
        check_retriable(connection.send(&MetadataRequest::default().with_topics(None)).await);
        Ok(())
    });
}

#[test]
fn topic_that_is_being_deleted_is_not_reported_as_existing() {
    run_scenario_with(&create_split_settings(), async |scenario| {
        move_topic_off_the_voters(scenario).await?;
        scenario.cluster.isolate_nodes(&scenario.cluster.nodes[..3]);
        let connection = scenario.connect(&scenario.cluster.nodes[0]).await?;
        check_retriable(connection.delete_topic(TOPIC).await);
        let connection = scenario.connect(&scenario.cluster.nodes[0]).await?;
        let create_topic = async || {
            let error = connection.create_topic(TOPIC, 1, &[]).await.unwrap_err();
            anyhow::ensure!(error.to_string().contains("still being deleted"), "{error}");
            Ok(error)
        };
        assert!(wait_until(TIMEOUT, create_topic).await?.is_retriable());
        Ok(())
    });
}

#[test]
fn name_is_not_reused_while_a_coordinator_has_the_offsets_of_its_deleted_topic() {
    run_scenario_with(&create_split_settings(), async |scenario| {
        // The topic's own shard can close it on the side of the controller.
        wait_until(TIMEOUT, async || {
            scenario.client.delete_topic(TOPIC).await?;
            scenario.client.create_topic(TOPIC, 1, &[]).await?;
            let metadata = scenario.client.get_topic_metadata(TOPIC).await?;
            let replicas = &metadata.partitions[0].replicas;
            anyhow::ensure!(replicas.iter().filter(|&&id| id <= 3).count() >= 2, "{replicas:?}");
            Ok(())
        })
        .await?;
        let nodes = &scenario.cluster.nodes;
        scenario.cluster.isolate_nodes(&nodes[..3]);
        sleep(Duration::from_secs(5)).await;
        let connection = scenario.connect(&nodes[0]).await?;
        check_retriable(connection.delete_topic(TOPIC).await);
        check_retriable(scenario.connect(&nodes[0]).await?.create_topic(TOPIC, 1, &[]).await);

        scenario.cluster.get_network().heal_links(1.0);
        scenario.client.create_topic(TOPIC, 1, &[]).await?;
        Ok(())
    });
}
