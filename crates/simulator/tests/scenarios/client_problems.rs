//! Every node's status names what keeps clients from using any node.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use forklog_api::Health;
use forklog_client::{ClientConfig, Connection, ProducerIdentity};
use forklog_simulator::{ClusterSettings, Node};
use serde_json::json;
use tokio::time::sleep;

use crate::scenario::*;

async fn produce_without_idempotence(scenario: &Scenario, node: &Node, id: &str) -> Result<()> {
    let (environment, config) = (scenario.client.get_environment(), ClientConfig::new("", id));
    let connection =
        Connection::open(environment, &node.config.kafka_address, Arc::new(config)).await?;
    let batch = create_batch(ProducerIdentity { producer_id: -1, producer_epoch: -1 }, -1, 0..1);
    assert!(connection.produce(&get_partition(TOPIC), batch).await.is_err());
    Ok(())
}

#[test]
fn refused_producers_are_listed_for_those_who_may_see_them() {
    run_scenario(async |scenario| {
        let agent = scenario.create_user("planner", json!({"role": "agent"})).await?;
        let (leader, [follower, _]) = scenario.get_roles().await?;
        for _ in 0..2 {
            produce_without_idempotence(scenario, leader, "rsyslog").await?;
        }
        let problems = follower.get_cluster_status().await?.problems;
        assert_eq!(problems.len(), 1, "{problems:?}");
        for expected in [
            "\"rsyslog\" at client",
            TOPIC,
            "batches: 2",
            "enable.idempotence=true",
            "producer.idempotence.required=false",
        ] {
            assert!(problems[0].contains(expected), "{problems:?}");
        }
        assert_eq!(agent.execute_json(json!("cluster_status")).await?["problems"], json!([]));
        sleep(Duration::from_secs(600)).await;
        assert_eq!(follower.get_cluster_status().await?.problems, [""; 0]);

        for index in 0..200 {
            produce_without_idempotence(scenario, leader, &format!("{index:x<3000}")).await?;
        }
        let problems = follower.get_cluster_status().await?.problems;
        assert!(problems.len() == 11 && problems.concat().len() < 8192, "{problems:?}");
        let config = ("producer.idempotence.required".into(), Some("false".into()));
        scenario.client.alter_configs(TOPIC, &[config]).await?;
        assert_eq!(follower.get_cluster_status().await?.problems, [""; 0]);
        Ok(())
    });
}

#[test]
fn node_at_its_connection_limit_makes_the_cluster_unavailable() {
    let mut settings = ClusterSettings::default();
    settings.node_config.max_connections = 16;
    run_scenario_with(&settings, async |scenario| {
        let (nodes, mut connections) = (&scenario.cluster.nodes, Vec::new());
        while let Ok(connection) = scenario.connect(&nodes[1]).await {
            connections.push(connection);
        }
        let status = nodes[0].get_cluster_status().await?;
        assert_eq!(status.health, Health::Unavailable);
        assert!(status.problems[0].contains("node 2, clients have all of max_connections=16"));
        drop(connections);
        scenario.cluster.wait_until_healthy().await
    });
}
