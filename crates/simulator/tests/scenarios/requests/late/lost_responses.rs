//! The client's automatic retries of a request that has taken effect.

use std::time::Duration;

use anyhow::Result;
use forklog_api::RETENTION_MS;
use forklog_client::{Client, ClientConfig};
use futures::future::join;
use tokio::time::sleep;

use crate::scenario::*;

/// Loses the response to `request`, and creates [`TOPIC`] again, with ten records, before the retry.
async fn recreate_topic_before_retry(
    scenario: &Scenario,
    request: impl AsyncFnOnce(&Client),
) -> Result<()> {
    scenario.append_records(TOPIC, 0..10).await?;
    let (cluster, host) = (&scenario.cluster, scenario.cluster.simulation.add_host("operator"));
    let config = ClientConfig::new(&cluster.list_kafka_addresses().join(","), "service");
    let client = Client::new(host.start_process(), config);
    client.get_leader_connection(&get_partition(TOPIC)).await?;
    client.describe_configs(TOPIC).await?;
    let recreate_topic = async {
        // The request then waits for the controller's followers.
        cluster.isolate_nodes(&cluster.nodes[..1]);
        cluster.isolate_nodes(&cluster.nodes[1..2]);
        sleep(Duration::from_millis(50)).await;
        cluster.get_network().heal_links(0.0);
        cluster.nodes.iter().for_each(|node| cluster.get_network().block_link(&node.host, &host));
        sleep(Duration::from_millis(500)).await;
        cluster.nodes.iter().for_each(|node| cluster.get_network().block_link(&host, &node.host));
        scenario.client.delete_topic(TOPIC).await?;
        scenario.client.create_topic(TOPIC, 1, &[]).await?;
        scenario.append_records(TOPIC, 10..20).await?;
        cluster.get_network().reset_connections(&host, 1.0);
        cluster.get_network().heal_links(0.0);
        anyhow::Ok(())
    };
    join(recreate_topic, request(&client)).await.0
}

#[test]
fn retry_of_a_record_deletion_spares_a_newer_topic() {
    run_scenario(async |scenario| {
        let delete_records = async |client: &Client| {
            assert!(client.delete_records(&get_partition(TOPIC), 5).await.is_err());
        };
        recreate_topic_before_retry(scenario, delete_records).await?;
        scenario.check_records(TOPIC, 10..20).await
    });
}

#[test]
fn retry_of_a_config_change_spares_a_newer_topic() {
    run_scenario(async |scenario| {
        let changes = [(RETENTION_MS.into(), Some("3600000".into()))];
        let alter = async |client: &Client| client.alter_configs(TOPIC, &changes).await.unwrap();
        recreate_topic_before_retry(scenario, alter).await?;
        assert!(scenario.client.describe_configs(TOPIC).await?[RETENTION_MS].is_default);
        Ok(())
    });
}

#[test]
fn retry_of_a_partition_increase_spares_a_newer_topic() {
    run_scenario(async |scenario| {
        let grow = async |client: &Client| client.create_partitions(TOPIC, 2).await.unwrap();
        recreate_topic_before_retry(scenario, grow).await?;
        scenario.client.invalidate_topic_metadata(TOPIC);
        assert_eq!(scenario.client.get_topic_metadata(TOPIC).await?.partitions.len(), 1);
        Ok(())
    });
}
