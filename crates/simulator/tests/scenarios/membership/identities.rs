//! Other clusters with the same `cluster_id`, and second processes with a member's `node_id`.

use std::rc::Rc;

use anyhow::Context;
use forklog_api::{ClusterFormation, InitialNode, NodeConfig, execute_admin};
use forklog_simulator::Cluster;

use super::*;

const OBSERVATION_DURATION: Duration = Duration::from_secs(10);

/// Three nodes without seeds have 10 records. Three more hosts are unused.
fn run_with_spare_hosts(test: impl AsyncFn(&mut Scenario) -> Result<()>) {
    for seed in 0..3 {
        let result = forklog_simenv::run_test(seed, async |simulation| {
            let mut cluster = Cluster::start(simulation, &create_settings(3, 3, 2))?;
            cluster.wait_until_healthy().await?;
            for node in &mut cluster.nodes {
                node.host.kill_process();
                node.config.seed_addresses.clear();
                node.config.rebuild_timeout_ms = 3_600_000;
            }
            cluster.start_servers()?;
            let mut scenario = Scenario::new(cluster);
            scenario.cluster.wait_until_healthy().await?;
            scenario.client.create_topic(TOPIC, 1, &[]).await?;
            scenario.append_records(TOPIC, 0..10).await?;
            test(&mut scenario).await
        });
        result.unwrap_or_else(|error| panic!("seed {seed}: {error:?}"));
    }
}

fn get_config(scenario: &mut Scenario, index: usize) -> &mut NodeConfig {
    &mut Rc::get_mut(&mut scenario.cluster).expect("the scenario has one client").nodes[index]
        .config
}

async fn initialize_cluster(node: &Node) -> Result<ClusterFormation> {
    wait_until(TIMEOUT, async || execute_admin!(node, InitCluster)).await
}

async fn expect_stop_reason(node: &Node, expected: &str) -> Result<()> {
    let get_reason = async || node.host.get_stop_reason().context("the node still runs");
    let reason = wait_until(TIMEOUT, get_reason).await?;
    ensure!(reason.contains(expected), "{reason}");
    Ok(())
}

/// Makes the nodes at `indexes` the empty initial nodes of a new cluster, with IDs from 1.
fn start_second_cluster(scenario: &mut Scenario, indexes: &[usize]) -> Result<()> {
    let create_entry = |(node_id, &index): (u32, &usize)| InitialNode {
        node_id,
        peer_address: scenario.cluster.nodes[index].config.peer_address.clone(),
    };
    let initial_nodes = Vec::from_iter((1..).zip(indexes).map(create_entry));
    for (node_id, &index) in (1..).zip(indexes) {
        scenario.cluster.nodes[index].host.erase_disk();
        let config = get_config(scenario, index);
        (config.node_id, config.initial_nodes) = (node_id, initial_nodes.clone());
        if index >= 3 {
            scenario.cluster.start_spare_node()?;
        }
    }
    scenario.cluster.start_servers()
}

#[test]
fn node_on_the_directory_of_another_cluster_exits_and_changes_nothing() {
    for is_map_lost in [false, true] {
        run_with_spare_hosts(async |scenario| {
            let (cluster, node) = (&scenario.cluster, &scenario.cluster.nodes[2]);
            // Higher terms let the foreign replicas win elections.
            for first_id in [10, 20, 30] {
                scenario.restart_cluster().await?;
                scenario.append_records(TOPIC, first_id..first_id + 10).await?;
            }
            node.host.kill_process();
            if is_map_lost {
                node.host.get_disk().flip_bit(node.get_data_path("cluster-map"), 30, 0)?;
            }
            let foreign_image = node.host.get_disk().take_snapshot();
            cluster.nodes.iter().for_each(|node| node.host.erase_disk());
            cluster.start_servers()?;
            assert!(initialize_cluster(node).await?.is_new);
            cluster.wait_until_healthy().await?;
            let scenario = scenario.connect_only_to([0, 1]);
            scenario.client.create_topic(TOPIC, 1, &[]).await?;
            scenario.append_records(TOPIC, 0..5).await?;

            node.host.restore_disk(&foreign_image);
            node.start_server()?;
            expect_stop_reason(node, "belongs to another cluster").await?;
            scenario.append_records(TOPIC, 5..7).await?;
            scenario.check_records(TOPIC, 0..7).await
        });
    }
}

#[test]
fn new_cluster_on_the_address_of_a_stopped_node_stays_separate() {
    for (indexes, first_cluster_indexes) in [(&[3, 4, 2][..], [0, 1]), (&[0], [1, 2])] {
        run_with_spare_hosts(async |scenario| {
            start_second_cluster(scenario, indexes)?;
            sleep(OBSERVATION_DURATION).await;
            let nodes = &scenario.cluster.nodes;
            assert!(initialize_cluster(&nodes[indexes[0]]).await?.is_new);
            sleep(OBSERVATION_DURATION).await;
            indexes.iter().try_for_each(|&index| nodes[index].check_readiness())?;

            let scenario = scenario.connect_only_to(first_cluster_indexes);
            scenario.append_records(TOPIC, 10..20).await?;
            scenario.check_records(TOPIC, 0..20).await?;
            let status = nodes[first_cluster_indexes[0]].get_cluster_status().await?;
            assert_eq!(status.nodes.iter().filter(|node| node.is_alive).count(), 2);
            Ok(())
        });
    }
}

#[test]
fn second_process_with_a_running_nodes_id_exits() {
    for (has_copied_disk, has_initial_nodes) in [(false, true), (true, true), (true, false)] {
        run_with_spare_hosts(async |scenario| {
            let initial_nodes = get_config(scenario, 2).initial_nodes.clone();
            let config = get_config(scenario, 3);
            config.node_id = 3;
            match has_initial_nodes {
                true => config.initial_nodes = initial_nodes,
                false => config.seed_addresses = vec![initial_nodes[0].peer_address.clone()],
            }
            let nodes = &scenario.cluster.nodes;
            if has_copied_disk {
                nodes[3].host.restore_disk(&nodes[2].host.get_disk().take_snapshot());
            }
            scenario.cluster.start_spare_node()?;
            let check_original = async {
                while nodes[3].host.is_running() {
                    nodes[2].check_readiness()?;
                    sleep(Duration::from_millis(5)).await;
                }
                Ok(())
            };
            let exit = expect_stop_reason(&nodes[3], "node_id 3 belongs to the node at");
            try_join(exit, check_original).await?;
            nodes[1].host.kill_process();
            scenario.append_records(TOPIC, 10..20).await?;
            scenario.check_records(TOPIC, 0..20).await
        });
    }
}

#[test]
fn new_node_waits_while_its_seeds_are_in_different_clusters() {
    run_with_spare_hosts(async |scenario| {
        start_second_cluster(scenario, &[3])?;
        initialize_cluster(&scenario.cluster.nodes[3]).await?;
        let seeds = [3, 0].map(|index| get_config(scenario, index).peer_address.clone());
        get_config(scenario, 4).seed_addresses = seeds.into();
        let node = scenario.cluster.start_spare_node()?.context("no node is spare")?;
        sleep(OBSERVATION_DURATION).await;
        assert!(node.get_cluster_status().await?.shards.is_empty());

        scenario.cluster.nodes[3].destroy();
        scenario.cluster.wait_until_healthy().await
    });
}

#[test]
fn member_of_a_larger_cluster_does_not_start_without_the_address_of_a_peer() {
    run_with_spare_hosts(async |scenario| {
        get_config(scenario, 3).seed_addresses = vec![get_config(scenario, 4).peer_address.clone()];
        start_second_cluster(scenario, &[3])?;
        let seed = get_config(scenario, 3).peer_address.clone();
        get_config(scenario, 4).seed_addresses = vec![seed];
        scenario.cluster.start_spare_node()?;
        initialize_cluster(&scenario.cluster.nodes[3]).await?;
        scenario.cluster.wait_until_healthy().await?;
        sleep(Duration::from_secs(2)).await;

        get_config(scenario, 3).initial_nodes.clear();
        get_config(scenario, 3).seed_addresses.clear();
        let node = &scenario.cluster.nodes[3];
        node.host.kill_process();
        node.start_server()?;
        expect_stop_reason(node, "set seed_addresses").await
    });
}

/// Nodes 4 and 5 are the controller's majority, and no setting has their addresses.
#[test]
fn cluster_with_joined_voters_restarts_on_new_addresses() {
    run_with_spare_hosts(async |scenario| {
        for index in [3, 4] {
            let seed_address = get_config(scenario, 0).peer_address.clone();
            get_config(scenario, index).seed_addresses = vec![seed_address];
            scenario.cluster.start_spare_node()?;
            scenario.cluster.wait_until_healthy().await?;
        }
        for node_id in [2, 3] {
            let request = AdminRequest::RemoveNode { node_id };
            scenario.execute_until_accepted(&scenario.cluster.nodes[0], request).await?;
            expect_stop_reason(scenario.cluster.get_node(node_id), "removed").await?;
        }
        scenario.cluster.wait_until_healthy().await?;

        for index in [0, 3, 4] {
            let host = &scenario.cluster.nodes[index].host;
            host.kill_process();
            host.restore_disk(&host.get_disk().take_snapshot());
            let config = get_config(scenario, index);
            let initial_addresses = config.initial_nodes.iter_mut().map(|n| &mut n.peer_address);
            let addresses = initial_addresses.chain(&mut config.seed_addresses);
            addresses
                .chain([&mut config.peer_address])
                .for_each(|address| *address = address.replace(":9", ":8"));
        }
        scenario.cluster.start_servers()?;
        scenario.cluster.wait_until_healthy().await?;
        scenario.append_records(TOPIC, 10..20).await?;
        scenario.check_records(TOPIC, 0..20).await
    });
}

impl Scenario {
    /// Returns a new client, which has no metadata and no producer ID.
    fn connect_only_to(&self, indexes: [usize; 2]) -> Self {
        let addresses = indexes.map(|index| self.cluster.nodes[index].config.kafka_address.clone());
        let config = forklog_client::ClientConfig::new(&addresses.join(","), "service");
        let client = forklog_client::Client::new(self.client.get_environment().clone(), config);
        Self { cluster: self.cluster.clone(), client }
    }
}
