//! The fork catalog when its voters stop or lose their disks.

mod descriptor_leases;
mod expiry_delay;
mod leases;
mod map_leases;
mod stale_maps;

use std::time::Duration;

use anyhow::{Result, ensure};
use forklog_api::AdminRequest;
use forklog_client::ForkOptions;
use forklog_simulator::{ClusterSettings, Node, wait_until};
use tokio::time::{Instant, sleep};

use crate::scenario::*;

type StopNode = fn(&Node);

#[test]
fn downtime_of_the_cluster_uses_up_no_lease() {
    const LEASE: Duration = Duration::from_secs(20);
    run_scenario(async |scenario| {
        let lease_ms = Some(LEASE.as_millis() as i64);
        let nodes = &scenario.cluster.nodes;
        let creation_time = Instant::now();
        scenario
            .client
            .create_fork(FORK, &ForkOptions { lease_ms, ..ForkOptions::new(TOPIC) })
            .await?;

        // The cluster has no power, is paused, and has no quorum.
        let stop_nodes: [(&[Node], StopNode); 3] = [
            (nodes, |node| node.host.cut_power()),
            (nodes, |node| node.host.set_paused(true)),
            (&nodes[1..], |node| node.host.kill_process()),
        ];
        let mut downtime = Duration::ZERO;
        for (stopped_nodes, stop_node) in stop_nodes {
            sleep(Duration::from_secs(2)).await;
            stopped_nodes.iter().for_each(stop_node);
            sleep(3 * LEASE).await;
            downtime += 3 * LEASE;
            nodes.iter().for_each(|node| node.host.set_paused(false));
            scenario.cluster.start_servers()?;
            scenario.cluster.wait_until_healthy().await?;
        }

        // Describing a fork does not renew its lease.
        wait_until(2 * LEASE, async || {
            let request = AdminRequest::DescribeFork { name: FORK.into() };
            let result = scenario.client.execute_admin(request).await;
            let has_expired = result.as_ref().is_err_and(|e| e.to_string().contains("expired"));
            ensure!(has_expired, "expected an expired fork, but got {result:?}");
            Ok(())
        })
        .await?;
        let uptime = creation_time.elapsed() - downtime;
        assert!(uptime >= LEASE, "the fork expired after {uptime:?} of uptime");
        Ok(())
    });
}

/// A new catalog would reuse IDs, and would release the data that the remaining replicas hold.
async fn check_no_service_after_catalog_loss(
    scenario: &Scenario,
    stop_other_node: StopNode,
) -> Result<()> {
    scenario.client.create_topic("wide", 10, &[]).await?;
    for partition in 0..10 {
        let partition = forklog_client::TopicPartition::new("wide", partition);
        scenario.append_batch(&partition, &scenario.prepare_batch(0..100).await?).await?;
    }
    scenario.create_fork(FORK, "wide").await?;
    sleep(Duration::from_secs(5)).await;
    let (voters, others) = scenario.cluster.nodes.split_at(3);
    let measure_segments = || Vec::from_iter(others.iter().map(Node::get_segment_bytes));
    let segment_bytes = measure_segments();
    assert!(!segment_bytes.contains(&0));

    voters.iter().for_each(|node| node.host.erase_disk());
    others.iter().for_each(stop_other_node);
    scenario.cluster.start_servers()?;
    let end_time = Instant::now() + 2 * COLLECTION_TIMEOUT;
    for node in scenario.cluster.nodes.iter().cycle().take_while(|_| Instant::now() < end_time) {
        sleep(Duration::from_millis(100)).await;
        let Ok(connection) = scenario.connect(node).await else { continue };
        for configs in [Vec::new(), ForkOptions::new("wide").to_configs()] {
            let result = connection.create_topic("new", -1, &configs).await;
            assert!(result.is_err(), "node {} created {configs:?}", node.get_id());
        }
        let request = AdminRequest::ListForks { root_topic: None, after_name: None, limit: 10 };
        let result = connection.execute_admin(&request).await;
        assert!(result.is_err(), "node {} answered {result:?}", node.get_id());
    }
    assert_eq!(measure_segments(), segment_bytes);
    Ok(())
}

#[test]
fn controller_whose_voters_all_lost_their_disks_refuses_service() {
    let mut settings = ClusterSettings { node_count: 5, ..ClusterSettings::default() };
    settings.node_config.initial_shard_count = Some(10);
    let stop_functions: [StopNode; 2] = [|_| {}, |node| node.host.cut_power()];
    for stop_other_node in stop_functions {
        run_scenario_with(&settings, async |scenario| {
            check_no_service_after_catalog_loss(scenario, stop_other_node).await
        });
    }
}
