//! Links between nodes fail, while every node runs and reaches its clients.

use std::time::Duration;

use anyhow::ensure;
use forklog_client::protocol::messages::MetadataRequest;
use forklog_simulator::wait_until;
use tokio::time::sleep;

use crate::scenario::*;

#[test]
fn every_node_serves_forks_across_any_one_cut_link() {
    run_scenario(async |scenario| {
        let (nodes, network) = (&scenario.cluster.nodes, scenario.cluster.get_network());
        for (index, (left, right)) in [(0, 1), (0, 2), (1, 2)].into_iter().enumerate() {
            scenario.get_roles().await?;
            let [left_hosts, right_hosts] = [left, right].map(|end| [nodes[end].host.clone()]);
            network.partition_hosts(&left_hosts, &right_hosts);
            sleep(Duration::from_secs(5)).await;
            for node in nodes {
                let (name, connection) =
                    (format!("fork-{index}-{}", node.get_id()), scenario.connect(node).await?);
                assert_eq!(connection.send(&MetadataRequest::default()).await?.brokers.len(), 3);
                connection.create_topic(&name, -1, &[("fork.parent".into(), TOPIC.into())]).await?;
                let batch = create_batch(connection.init_producer_id().await?, 0, 0..10);
                let leader = scenario.connect(scenario.query_leader(node).await?.0).await?;
                assert_eq!(leader.produce(&get_partition(&name), batch).await?, 0);
            }
            let expected = format!("reaches node {} only through", nodes[right].get_id());
            let problems = nodes[left].get_cluster_status().await?.problems;
            assert!(problems.iter().any(|problem| problem.contains(&expected)), "{problems:?}");

            network.heal_links(0.0);
            wait_until(TIMEOUT, async || {
                let problems = nodes[left].get_cluster_status().await?.problems;
                ensure!(problems.is_empty(), "{problems:?}");
                Ok(())
            })
            .await?;
        }
        Ok(())
    });
}

#[test]
fn node_that_reaches_both_ends_of_a_cut_link_leads_until_it_is_repaired() {
    run_scenario(async |scenario| {
        let (leader, [follower, third]) = scenario.get_roles().await?;
        let network = scenario.cluster.get_network();
        let [left_hosts, right_hosts] = [leader, follower].map(|node| [node.host.clone()]);
        network.partition_hosts(&left_hosts, &right_hosts);
        sleep(Duration::from_secs(25)).await;
        scenario.append_records(TOPIC, 0..100).await?;
        let expected = third.get_cluster_status().await?.shards;
        assert!(expected.iter().all(|shard| shard.is_healthy()), "{expected:?}");
        sleep(Duration::from_secs(60)).await;
        assert_eq!(third.get_cluster_status().await?.shards, expected);

        network.heal_links(0.0);
        sleep(Duration::from_secs(60)).await;
        assert_eq!(scenario.get_roles().await?.0.get_id(), leader.get_id());
        scenario.check_records(TOPIC, 0..100).await
    });
}

#[test]
fn node_that_is_cut_off_from_its_peers_closes_connections_instead_of_listing_only_itself() {
    run_scenario(async |scenario| {
        let (node, _) = scenario.get_roles().await?;
        let connection = scenario.connect(node).await?;
        scenario.cluster.isolate_node(node);
        wait_until(TIMEOUT, async || {
            let Ok(response) = connection.send(&MetadataRequest::default()).await else {
                return Ok(());
            };
            assert_eq!(response.brokers.len(), 3);
            anyhow::bail!("the node still responds")
        })
        .await?;
        // After a restart it does not even know the other nodes' Kafka addresses.
        node.host.kill_process();
        node.start_server()?;
        sleep(Duration::from_secs(5)).await;
        let connection = scenario.connect(node).await?;
        connection.execute_admin(&forklog_api::AdminRequest::ClusterStatus).await?;
        assert!(connection.send(&MetadataRequest::default()).await.is_err());

        scenario.cluster.get_network().heal_links(0.0);
        scenario.cluster.wait_until_healthy().await?;
        scenario.query_leader(node).await.map(drop)
    });
}
