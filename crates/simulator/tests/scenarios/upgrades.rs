//! Rolling upgrades. `max_protocol_version` stands for the release of a node.

use std::rc::Rc;
use std::time::Duration;

use anyhow::{Result, ensure};
use forklog_client::{Client, ClientConfig, ResponseError};
use forklog_simulator::{Cluster, ClusterSettings, wait_until};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::sleep;

use crate::scenario::*;

async fn restart_node(scenario: &mut Scenario, index: usize, max_version: u32) -> Result<()> {
    let cluster = Rc::get_mut(&mut scenario.cluster).expect("the scenario has one client");
    let node = &mut cluster.nodes[index];
    node.shut_down().await;
    node.config.max_protocol_version = Some(max_version);
    node.start_server()
}

async fn get_cluster_version(scenario: &Scenario) -> Result<u32> {
    scenario.cluster.wait_until_healthy().await?;
    sleep(Duration::from_secs(2)).await;
    Ok(scenario.cluster.nodes[0].get_cluster_status().await?.protocol_version)
}

#[test]
fn version_rises_with_the_last_node_and_then_excludes_older_nodes() {
    let result = forklog_simenv::run_test(0, async |simulation| {
        let environment = simulation.add_host("client").start_process();
        let mut settings = ClusterSettings::default();
        settings.node_config.max_protocol_version = Some(2);
        let cluster = Rc::new(Cluster::start(simulation, &settings)?);
        let config = ClientConfig::new(&cluster.list_kafka_addresses().join(","), "service");
        let mut scenario = Scenario { cluster, client: Client::new(environment, config) };
        scenario.cluster.wait_until_healthy().await?;
        scenario.client.create_topic(TOPIC, 1, &[]).await?;

        // The second step undoes the first.
        let steps = [(0, 3), (0, 2), (0, 3), (1, 3), (2, 3)];
        for (first_id, (index, max_version)) in (0..).step_by(10).zip(steps) {
            assert_eq!(get_cluster_version(&scenario).await?, 2);
            let error = scenario.client.create_partitions(TOPIC, 2).await.unwrap_err();
            assert_eq!(error.get_code(), Some(ResponseError::UnsupportedVersion));
            restart_node(&mut scenario, index, max_version).await?;
            scenario.append_records(TOPIC, first_id..first_id + 10).await?;
        }
        assert_eq!(get_cluster_version(&scenario).await?, 3);
        scenario.client.create_partitions(TOPIC, 2).await?;
        scenario.check_records(TOPIC, 0..50).await?;

        restart_node(&mut scenario, 1, 2).await?;
        wait_until(TIMEOUT, async || {
            let reason = scenario.cluster.nodes[1].host.get_stop_reason().unwrap_or_default();
            ensure!(reason.contains("the cluster uses protocol version 3"), "reason: {reason}");
            Ok(())
        })
        .await
    });
    result.unwrap();
}

#[test]
fn version_waits_for_running_replay_nodes_and_not_for_failed_ones() {
    let result = forklog_simenv::run_test(0, async |simulation| {
        let mut settings = ClusterSettings { replay_node_count: 2, ..ClusterSettings::default() };
        settings.node_config.max_protocol_version = Some(4);
        let mut scenario = Scenario::new(Cluster::start(simulation, &settings)?);
        scenario.cluster.wait_for_replay_nodes().await?;
        scenario.cluster.replay_nodes[1].destroy();
        for index in 0..3 {
            restart_node(&mut scenario, index, 5).await?;
            assert_eq!(get_cluster_version(&scenario).await?, 4);
        }
        scenario.cluster.wait_for_replay_nodes().await?;

        let cluster = Rc::get_mut(&mut scenario.cluster).expect("the scenario has one client");
        let node = &mut cluster.replay_nodes[0];
        node.host.kill_process();
        node.config.max_protocol_version = None;
        node.start_server()?;
        scenario.cluster.wait_for_replay_nodes().await?;
        get_cluster_version(&scenario).await
    });
    assert_eq!(result.unwrap(), 5);
}

/// The bytes are spelled out, because every release must keep this encoding.
#[test]
fn handshake_selects_the_highest_common_version_or_names_both_ranges() {
    run_scenario(async |scenario| {
        let exchange_handshake = async |min: u8, max: u8| {
            let (from, to, fork_channel, later_field) = (2, 0, 3, 99);
            let hello = [&[0, min, max, 7][..], b"forklog", &[from, to, fork_channel, later_field]];
            let hello = hello.concat();
            let network = &scenario.client.get_environment().network;
            let mut stream =
                network.connect(&scenario.cluster.nodes[0].config.peer_address).await?;
            stream.write_all(&[&(hello.len() as u32).to_be_bytes()[..], &hello].concat()).await?;
            let mut answer = vec![0; stream.read_u32().await? as usize];
            stream.read_exact(&mut answer).await?;
            anyhow::Ok(answer)
        };
        assert_eq!(exchange_handshake(1, 2).await?, [0, 0, 2]);
        assert_eq!(exchange_handshake(3, 90).await?, [0, 0, 6]);
        let refusal = String::from_utf8_lossy(&exchange_handshake(80, 90).await?).into_owned();
        assert!(refusal.contains("versions 2 to 6 and 80 to 90 have none in common"), "{refusal}");
        Ok(())
    });
}

#[test]
fn first_map_of_a_new_cluster_has_its_final_version() {
    let result = forklog_simenv::run_test(0, async |simulation| {
        let cluster = Cluster::start(simulation, &ClusterSettings::default())?;
        loop {
            sleep(Duration::from_millis(1)).await;
            if let Ok(status) = cluster.nodes[0].get_cluster_status().await
                && !status.shards.is_empty()
            {
                return anyhow::Ok(status.protocol_version);
            }
        }
    });
    assert_eq!(result.unwrap(), *forklog_api::PROTOCOL_VERSION_RANGE.end());
}
