//! Rolling upgrades. `max_protocol_version` stands for the release of a node.

use std::rc::Rc;
use std::time::Duration;

use anyhow::{Result, ensure};
use forklog_client::{Client, ClientConfig};
use forklog_kafka::protocol::ResponseError;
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
        settings.node_config.max_protocol_version = Some(5);
        let cluster = Rc::new(Cluster::start(simulation, &settings)?);
        let config = ClientConfig::new(&cluster.list_kafka_addresses().join(","), "service");
        let mut scenario = Scenario { cluster, client: Client::new(environment, config) };
        scenario.cluster.wait_until_healthy().await?;
        scenario.client.create_topic(TOPIC, 1, &[]).await?;

        let gated_config = [("partitioner".into(), "crc32".into())];
        // The second step undoes the first.
        let steps = [(0, 6), (0, 5), (0, 6), (1, 6), (2, 6)];
        for (first_id, (index, max_version)) in (0..).step_by(10).zip(steps) {
            assert_eq!(get_cluster_version(&scenario).await?, 5);
            let error = scenario.client.create_topic("keyed", 1, &gated_config).await.unwrap_err();
            assert_eq!(error.get_code(), Some(ResponseError::UnsupportedVersion));
            restart_node(&mut scenario, index, max_version).await?;
            scenario.append_records(TOPIC, first_id..first_id + 10).await?;
        }
        assert_eq!(get_cluster_version(&scenario).await?, 6);
        scenario.client.create_topic("keyed", 1, &gated_config).await?;
        scenario.check_records(TOPIC, 0..50).await?;

        restart_node(&mut scenario, 1, 5).await?;
        wait_until(TIMEOUT, async || {
            let reason = scenario.cluster.nodes[1].host.get_stop_reason().unwrap_or_default();
            ensure!(reason.contains("the cluster uses protocol version 6"), "reason: {reason}");
            Ok(())
        })
        .await
    });
    result.unwrap();
}

#[test]
fn name_that_is_dropped_during_an_upgrade_is_refused_before_and_after_the_version_rises() {
    let result = forklog_simenv::run_test(0, async |simulation| {
        let mut settings = ClusterSettings::default();
        settings.node_config.max_protocol_version = Some(5);
        let mut scenario = Scenario::new(Cluster::start(simulation, &settings)?);
        scenario.cluster.wait_until_healthy().await?;
        scenario.client.create_topic(TOPIC, 1, &[]).await?;
        scenario.create_fork(FORK, TOPIC).await?;
        for name in [FORK, TOPIC] {
            scenario.client.delete_topic(name).await?;
        }
        for (index, expected_version) in [5, 5, 6].into_iter().enumerate() {
            restart_node(&mut scenario, index, 6).await?;
            assert_eq!(get_cluster_version(&scenario).await?, expected_version);
            for name in [FORK, TOPIC] {
                let error = scenario.client.create_topic(name, 1, &[]).await.unwrap_err();
                assert!(error.to_string().contains("the name is retired"), "{error}");
            }
        }
        let configs = [(forklog_api::NAME_REUSE.into(), true.to_string())];
        scenario.client.create_topic(TOPIC, 1, &configs).await?;
        anyhow::Ok(())
    });
    result.unwrap();
}

#[test]
fn version_waits_for_running_replay_nodes_and_not_for_failed_ones() {
    let result = forklog_simenv::run_test(0, async |simulation| {
        let mut settings = ClusterSettings { replay_node_count: 2, ..ClusterSettings::default() };
        settings.node_config.max_protocol_version = Some(5);
        let mut scenario = Scenario::new(Cluster::start(simulation, &settings)?);
        scenario.cluster.wait_for_replay_nodes().await?;
        scenario.cluster.replay_nodes[1].destroy();
        for index in 0..3 {
            restart_node(&mut scenario, index, 6).await?;
            assert_eq!(get_cluster_version(&scenario).await?, 5);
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
    assert_eq!(result.unwrap(), 6);
}

/// The bytes are spelled out, because every release must keep this encoding.
#[test]
fn handshake_selects_the_highest_common_version_or_names_both_ranges() {
    run_scenario(async |scenario| {
        let exchange_handshake = async |min: u8, max: u8| {
            let (from, to, fork_channel, later_field) = (2, 0, 3, 99);
            let hello = [&[0, min, max, 7][..], b"forklog", &[from, to, fork_channel]].concat();
            // Releases 0.1 and 0.2 send no process identity.
            let identity: &[u8] = if max < 5 { &[] } else { &[from, 1, 0, 0, later_field] };
            let hello = [&hello, identity].concat();
            let network = &scenario.client.get_environment().network;
            let mut stream =
                network.connect(&scenario.cluster.nodes[0].config.peer_address).await?;
            stream.write_all(&[&(hello.len() as u32).to_be_bytes()[..], &hello].concat()).await?;
            let mut answer = vec![0; stream.read_u32().await? as usize];
            stream.read_exact(&mut answer).await?;
            anyhow::Ok(answer)
        };
        assert_eq!(exchange_handshake(2, 5).await?[..3], [0, 0, 5]);
        assert_eq!(exchange_handshake(3, 90).await?[..3], [0, 0, 7]);
        for (min, max) in [(2, 4), (80, 90)] {
            let refusal =
                String::from_utf8_lossy(&exchange_handshake(min, max).await?).into_owned();
            let expected = format!("versions 5 to 7 and {min} to {max} have none in common");
            assert!(refusal.contains(&expected), "{refusal}");
        }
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
