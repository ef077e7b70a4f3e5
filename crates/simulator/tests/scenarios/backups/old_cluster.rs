//! The nodes and producers of the cluster that was backed up, beside those of the restored one.

use forklog_api::AdminRequest;

use super::*;
use crate::membership::create_settings;

const SUPERSEDED_REASON: &str = "has replaced this node's cluster";

/// Backs up nodes 1 to 3 with ten records. Then it adds the spare nodes, removes `replaced_ids`, and
/// creates 100 topics.
async fn back_up_and_grow(scenario: &Scenario, replaced_ids: &[u32]) -> Result<Backup> {
    let (cluster, later_node) = (&scenario.cluster, scenario.cluster.get_node(4));
    scenario.append_records(TOPIC, 0..10).await?;
    let backup = scenario.back_up_cluster().await?;
    cluster.start_servers()?;
    scenario.join_spare_nodes().await?;
    for &node_id in replaced_ids {
        // The simulator does not restart a node that has exited as removed.
        cluster.get_node(node_id).host.kill_process();
        scenario.execute_until_accepted(later_node, AdminRequest::RemoveNode { node_id }).await?;
        scenario.wait_until_vacant(later_node, node_id).await?;
        sleep(Duration::from_secs(5)).await;
    }
    for index in 0..100 {
        scenario.client.create_topic(&format!("abandoned-{index}"), 1, &[]).await?;
    }
    sleep(Duration::from_secs(2)).await;
    Ok(backup)
}

async fn check_map_of_backup(node: &Node) -> Result<()> {
    let status = node.get_cluster_status().await?;
    let node_ids = Vec::from_iter(status.nodes.iter().map(|node| node.node_id));
    assert_eq!((node_ids, status.topic_count), (vec![1, 2, 3], 1));
    assert_eq!(node.get_metric("live_nodes")?, 3);
    Ok(())
}

/// Waits until `node` has stopped itself, and lets it start again.
pub async fn expect_superseded(node: &Node) -> Result<()> {
    wait_for_stop_reason(node, SUPERSEDED_REASON).await?;
    node.host.start_process();
    node.host.kill_process();
    Ok(())
}

#[test]
fn later_nodes_stop_before_they_answer_and_change_nothing_in_the_restored_cluster() {
    // Four later nodes are a majority of their cluster.
    for (later_count, replaced_ids) in [(1, &[][..]), (4, &[]), (2, &[2, 3])] {
        run_unsupervised(&create_settings(3, later_count, 3), async |scenario| {
            let (first_nodes, later_nodes) = scenario.cluster.nodes.split_at(3);
            scenario.restore_cluster(&back_up_and_grow(scenario, replaced_ids).await?).await?;
            first_nodes.iter().try_for_each(Node::start_server)?;
            let scenario = scenario.restart_client();
            scenario.append_records(TOPIC, 10..20).await?;

            later_nodes.iter().try_for_each(Node::start_server)?;
            for node in later_nodes.iter().cycle().take(200) {
                sleep(Duration::from_millis(10)).await;
                let request = AdminRequest::ListTopics { after_name: None, limit: 100 };
                let result = node.execute_admin(request).await;
                assert!(result.is_err(), "node {} answered {result:?}", node.get_id());
            }
            // The next start needs no peer to find that out.
            scenario.cluster.isolate_nodes(later_nodes);
            for node in later_nodes {
                expect_superseded(node).await?;
                node.start_server()?;
                expect_superseded(node).await?;
                node.host.erase_disk();
            }
            for node in first_nodes {
                check_map_of_backup(node).await?;
            }
            scenario.cluster.get_network().heal_links(1.0);
            scenario.cluster.start_servers()?;
            scenario.cluster.wait_until_healthy().await?;
            scenario.create_fork(FORK, TOPIC).await?;
            scenario.check_records(FORK, 0..20).await
        });
    }
}

#[test]
fn erased_node_or_one_without_a_backup_takes_no_map_from_a_later_node() {
    for is_erased in [false, true] {
        run_unsupervised(&create_settings(3, 1, 1), async |scenario| {
            scenario.restore_cluster_without(&back_up_and_grow(scenario, &[]).await?, &[3]).await?;
            let (cluster, mut empty) = (&scenario.cluster, scenario.cluster.get_node(3).clone());
            empty.config.seed_addresses.clear();
            if is_erased {
                empty.host.erase_disk();
            }
            [cluster.get_node(4), &empty].into_iter().try_for_each(Node::start_server)?;
            sleep(Duration::from_secs(10)).await;
            cluster.nodes[..2].iter().try_for_each(Node::start_server)?;
            sleep(Duration::from_secs(10)).await;
            for node in &cluster.nodes[..3] {
                check_map_of_backup(node).await?;
            }
            expect_superseded(cluster.get_node(4)).await
        });
    }
}

#[test]
fn restored_node_that_starts_before_its_peers_takes_no_map_from_a_later_node() {
    for replaced_ids in [&[][..], &[2, 3]] {
        run_unsupervised(&create_settings(3, 2, 1), async |scenario| {
            let (cluster, later_node) = (&scenario.cluster, scenario.cluster.get_node(4));
            scenario.restore_cluster(&back_up_and_grow(scenario, replaced_ids).await?).await?;
            let (scenario, image) =
                (scenario.restart_client(), later_node.host.get_disk().take_snapshot());
            for end_id in [20, 30] {
                later_node.host.start_process();
                later_node.host.restore_disk(&image);
                cluster.nodes.iter().for_each(|node| node.host.kill_process());
                // Node 4 is among the seeds of node 1.
                [later_node, cluster.get_node(1)].into_iter().try_for_each(Node::start_server)?;
                sleep(Duration::from_secs(15)).await;
                cluster.nodes[1..3].iter().try_for_each(Node::start_server)?;
                sleep(Duration::from_secs(10)).await;
                check_map_of_backup(cluster.get_node(1)).await?;
                scenario.append_records(TOPIC, end_id - 10..end_id).await?;
            }
            scenario.check_records(TOPIC, 0..30).await
        });
    }
}

#[test]
fn single_restored_node_at_the_address_of_a_member_stops_only_itself() {
    run_unsupervised(&create_settings(3, 0, 1), async |scenario| {
        scenario.append_records(TOPIC, 0..10).await?;
        let (backup, node) = (scenario.back_up_cluster().await?, scenario.cluster.get_node(3));
        scenario.restart_cluster().await?;
        restore_from_plan(node, &add_plan(node, &backup, &[]).await?.0).await?;
        node.start_server()?;
        wait_for_stop_reason(node, "belongs to another cluster").await?;
        scenario.append_records(TOPIC, 10..20).await?;
        scenario.check_records(TOPIC, 0..20).await
    });
}

#[test]
fn producer_of_an_earlier_cluster_is_refused_after_each_restore() {
    run_scenario(async |scenario| {
        scenario.append_records(TOPIC, 0..10).await?;
        let mut batches = vec![scenario.prepare_batch(10..20).await?];
        let backup = scenario.back_up_cluster().await?;
        for _ in 0..2 {
            scenario.restore_cluster(&backup).await?;
            scenario.restart_cluster().await?;
            for batch in &batches {
                let connection = scenario.connect(scenario.get_roles().await?.0).await?;
                ensure!(connection.produce(&get_partition(TOPIC), batch.clone()).await.is_err());
            }
            scenario.restart_client().check_records(TOPIC, 0..10).await?;
            batches.push(scenario.prepare_batch(10..20).await?);
        }
        Ok(())
    });
}
