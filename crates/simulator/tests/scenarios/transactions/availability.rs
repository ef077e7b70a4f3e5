//! What a producer gets from a node that lacks disk space or peers.

use forklog_client::protocol::messages::FindCoordinatorRequest;

use super::*;
use crate::capacity::disk_pressure::fill_follower_disk;

#[test]
fn agent_ends_its_transaction_but_adds_nothing_while_forks_lack_disk_space() {
    let mut settings = ClusterSettings::default();
    (settings.node_config.disk_limit_mb, settings.node_config.segment_size_kb) =
        (Some(4), Some(128));
    run_scenario_with(&settings, async |scenario| {
        scenario.create_fork(FORK, TOPIC).await?;
        let agent = &scenario.with_client_id("agent-planner");
        let producer = Producer::start(agent, "orders", Generation::Classic).await?;
        producer.write_records(&get_partition(FORK), 0..10).await?;
        fill_follower_disk(scenario, 4 << 20).await?;
        sleep(Duration::from_secs(10)).await;

        let addition = tokio::time::timeout(Duration::from_secs(10), producer.write_offset(1));
        ensure!(addition.await.is_err(), "the agent has added a group");
        producer.end_transaction(true).await?;
        let service = Producer::start(scenario, "orders", Generation::Classic).await?;
        service.write_records(&get_partition(TOPIC), 0..10).await?;
        service.end_transaction(true).await
    });
}

/// Like aiokafka, the client starts with version 0 of ApiVersions.
#[test]
fn isolated_node_answers_the_coordinator_lookup_of_aiokafka() {
    run_scenario(async |scenario| {
        let node = scenario.cluster.get_node(3);
        scenario.cluster.isolate_node(node);
        sleep(Duration::from_secs(20)).await;
        let connection = scenario.connect(node).await?;
        let request = FindCoordinatorRequest::default().with_key_type(1).with_key("orders".into());
        let response = connection.send_with_version(&request, 1, TIMEOUT).await?;
        assert_eq!(response.error_code, ResponseError::CoordinatorNotAvailable.code());
        ensure!(connection.send_with_version(&request, 3, TIMEOUT).await.is_err());
        Ok(())
    });
}
