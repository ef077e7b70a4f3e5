//! A cluster forms once, on request, and erased nodes find it again.

use forklog_api::{ClusterFormation, execute_admin};
use forklog_simulator::Cluster;
use futures::future::try_join_all;

use super::*;

/// Far longer than a formation takes.
const OBSERVATION_DURATION: Duration = Duration::from_secs(20);

async fn initialize_cluster(node: &Node) -> Result<ClusterFormation> {
    execute_admin!(node, InitCluster)
}

async fn check_nodes_wait(nodes: &[Node]) -> Result<()> {
    sleep(OBSERVATION_DURATION).await;
    for node in nodes {
        let status = node.get_cluster_status().await?;
        assert!(status.shards.is_empty() && status.controller_leader.is_none(), "{status:?}");
        let error = node.check_readiness().unwrap_err();
        assert!(format!("{error:#}").contains("`forklog cluster init`"), "{error:#}");
    }
    Ok(())
}

fn run_uninitialized(test: impl AsyncFn(&mut Cluster) -> Result<()>) {
    for seed in 0..5 {
        let result = forklog_simenv::run_test(seed, async |simulation| {
            test(&mut Cluster::start_uninitialized(simulation, &create_settings(5, 0, 2))?).await
        });
        result.unwrap_or_else(|error| panic!("seed {seed}: {error:?}"));
    }
}

#[test]
fn concurrent_and_repeated_requests_form_one_cluster() {
    run_uninitialized(async |cluster| {
        check_nodes_wait(&cluster.nodes).await?;
        let formations = try_join_all(cluster.nodes.iter().map(initialize_cluster)).await?;
        assert!(formations.iter().any(|formation| formation.is_new));
        cluster.wait_until_healthy().await?;

        cluster.nodes[0].host.erase_disk();
        cluster.start_servers()?;
        for node in &cluster.nodes {
            let formation = wait_until(TIMEOUT, async || initialize_cluster(node).await).await?;
            assert_eq!(formation, ClusterFormation { is_new: false, node_ids: (1..=5).collect() });
        }
        cluster.wait_until_healthy().await
    });
}

#[test]
fn request_names_an_initial_node_that_is_down_or_has_other_settings() {
    run_uninitialized(async |cluster| {
        sleep(Duration::from_secs(1)).await;
        cluster.nodes[4].host.erase_disk();
        let error = initialize_cluster(&cluster.nodes[0]).await.unwrap_err();
        assert!(error.to_string().contains("but node 5 failed"), "{error}");

        cluster.nodes[4].config.initial_nodes.remove(3);
        cluster.start_servers()?;
        sleep(Duration::from_secs(2)).await;
        let error = initialize_cluster(&cluster.nodes[0]).await.unwrap_err();
        assert!(error.to_string().contains("[1, 2, 3, 5] on node 5"), "{error}");
        check_nodes_wait(&cluster.nodes).await
    });
}

#[test]
fn request_waits_for_the_seeds_of_every_initial_node() {
    let result = forklog_simenv::run_test(0, async |simulation| {
        let mut cluster = Cluster::start_uninitialized(simulation, &create_settings(3, 1, 2))?;
        for node in &mut cluster.nodes[..2] {
            node.host.kill_process();
            node.config.seed_addresses.clear();
        }
        cluster.start_servers()?;
        sleep(Duration::from_secs(2)).await;
        let error = initialize_cluster(&cluster.nodes[0]).await.unwrap_err().to_string();
        assert!(error.contains("node 3 failed: its seed node-4:9094 does not answer"), "{error}");
        check_nodes_wait(&cluster.nodes[..3]).await?;

        cluster.start_spare_node()?;
        sleep(Duration::from_secs(2)).await;
        assert!(initialize_cluster(&cluster.nodes[0]).await?.is_new);
        cluster.wait_until_healthy().await
    });
    result.unwrap();
}

#[test]
fn replay_node_among_the_seeds_does_not_block_the_request() {
    let result = forklog_simenv::run_test(0, async |simulation| {
        let settings = ClusterSettings { replay_node_count: 1, ..create_settings(3, 0, 2) };
        let mut cluster = Cluster::start_uninitialized(simulation, &settings)?;
        cluster.nodes[0].host.kill_process();
        cluster.nodes[0].config.seed_addresses =
            vec![cluster.replay_nodes[0].config.peer_address.clone()];
        cluster.start_servers()?;
        sleep(Duration::from_secs(2)).await;
        assert!(initialize_cluster(&cluster.nodes[0]).await?.is_new);
        cluster.wait_for_replay_nodes().await
    });
    result.unwrap();
}

#[test]
fn erased_first_node_that_is_cut_off_from_its_seeds_refuses_the_request() {
    run_scenario_with(&create_settings(1, 2, 1), async |scenario| {
        let (cluster, first) = (&scenario.cluster, scenario.cluster.get_node(1));
        scenario.join_spare_nodes().await?;
        scenario.append_records(TOPIC, 0..10).await?;
        cluster.isolate_node(first);
        first.host.erase_disk();
        first.start_server()?;
        sleep(Duration::from_secs(2)).await;
        let error = initialize_cluster(first).await.unwrap_err().to_string();
        assert!(error.contains("its seed node-2:9094 does not answer"), "{error}");

        cluster.get_network().heal_links(1.0);
        assert!(!wait_until(TIMEOUT, async || initialize_cluster(first).await).await?.is_new);
        cluster.wait_until_healthy().await?;
        scenario.check_records(TOPIC, 0..10).await
    });
}

/// The initial nodes have no seeds, so they know no address of a node that has the map.
#[test]
fn erased_initial_nodes_form_no_second_cluster_and_rejoin() {
    for (seed, initial_count) in (0..).zip([1, 3, 1, 3]) {
        let result = forklog_simenv::run_test(seed, async |simulation| {
            let mut cluster = Cluster::start(simulation, &create_settings(initial_count, 4, 2))?;
            while cluster.start_spare_node()?.is_some() {}
            cluster.wait_until_healthy().await?;
            let initial_count = initial_count as usize;
            cluster.nodes[..initial_count].iter_mut().for_each(|n| n.config.seed_addresses.clear());
            let scenario = Scenario::new(cluster);
            let cluster = &scenario.cluster;
            let (initial_nodes, joined_nodes) = cluster.nodes.split_at(initial_count);
            scenario.client.create_topic(TOPIC, 1, &[]).await?;
            scenario.append_records(TOPIC, 0..10).await?;
            for node_id in initial_nodes.iter().map(Node::get_id) {
                let request = AdminRequest::DrainNode { node_id };
                scenario.execute_until_accepted(&joined_nodes[0], request).await?;
                scenario.wait_until_vacant(&joined_nodes[0], node_id).await?;
            }

            cluster.isolate_nodes(initial_nodes);
            initial_nodes.iter().for_each(|node| node.host.erase_disk());
            cluster.start_servers()?;
            check_nodes_wait(initial_nodes).await?;
            cluster.get_network().heal_links(1.0);
            cluster.wait_until_healthy().await?;

            // This request arrives before any member has contacted the erased nodes.
            initial_nodes.iter().for_each(|node| node.host.erase_disk());
            cluster.start_servers()?;
            let initialize = async || initialize_cluster(&initial_nodes[0]).await;
            assert!(!wait_until(TIMEOUT, initialize).await?.is_new);
            cluster.wait_until_healthy().await?;
            scenario.check_records(TOPIC, 0..10).await
        });
        result.unwrap_or_else(|error| panic!("seed {seed}: {error:?}"));
    }
}
