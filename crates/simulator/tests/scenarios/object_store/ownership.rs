//! Which cluster may write to and delete from a prefix.

use anyhow::Context;
use forklog_api::AdminRequest;
use tokio::time::sleep;

use super::*;

#[test]
fn uploads_start_once_every_node_has_the_same_store() {
    run_scenario(async |scenario| {
        let nodes = &scenario.cluster.nodes;
        scenario.append_records(TOPIC, 0..1000).await?;
        for (node, url) in nodes.iter().zip([OBJECT_STORE_URL, OBJECT_STORE_URL, "s3://other/x"]) {
            restart_with_url(node, Some(url))?;
            sleep(COLLECTION_TIMEOUT).await;
            scenario.wait_for_problem("the same object_store_url").await?;
            assert!(scenario.cluster.list_objects().is_empty());
        }
        restart_with_url(&nodes[2], Some(OBJECT_STORE_URL))?;
        scenario.cluster.wait_until_segments_are_deleted().await?;
        scenario.check_records(TOPIC, 0..1000).await
    });
}

#[test]
fn a_node_without_the_url_stops() {
    forklog_simenv::run_test(0, async |simulation| {
        let cluster = forklog_simulator::Cluster::start(simulation, &create_settings(|_| ()))?;
        let scenario = Scenario::new(cluster);
        scenario.wait_until_uploaded().await?;
        let node = &scenario.cluster.nodes[1];
        restart_with_url(node, None)?;
        let reason = wait_until(TIMEOUT, async || node.host.get_stop_reason().context("it runs"));
        assert!(reason.await?.contains("needs object_store_url"));
        anyhow::Ok(())
    })
    .unwrap();
}

#[test]
fn a_second_cluster_leaves_the_prefix_unchanged() {
    run_store_scenario(async |scenario| {
        let cluster = &scenario.cluster;
        scenario.append_evicted_records(0..300).await?;
        cluster.nodes.iter().for_each(|node| node.host.erase_disk());
        let expected = scenario.get_store().list_objects();
        cluster.start_servers()?;
        let initialize = async || cluster.nodes[0].execute_admin(AdminRequest::InitCluster).await;
        wait_until(TIMEOUT, initialize).await?;
        cluster.wait_until_healthy().await?;
        scenario.client.create_topic("second", 1, &[]).await?;
        scenario.append_records("second", 0..300).await?;
        scenario.wait_for_problem("belongs to another cluster").await?;
        assert!(cluster.nodes[0].execute_admin(AdminRequest::ClaimObjects).await.is_err());
        sleep(TIMEOUT).await;
        assert_eq!(scenario.get_store().list_objects(), expected);
        scenario.check_records("second", 0..300).await
    });
}

/// A restore of disk images is invisible to the nodes, so only the claim in the store reveals it.
#[test]
fn a_restored_cluster_changes_no_object_until_it_claims_the_prefix() {
    run_store_scenario(async |scenario| {
        let cluster = &scenario.cluster;
        scenario.append_evicted_records(0..300).await?;
        cluster.nodes.iter().for_each(|node| node.host.cut_power());
        let images =
            Vec::from_iter(cluster.nodes.iter().map(|node| node.host.get_disk().take_snapshot()));
        cluster.start_servers()?;
        scenario.append_evicted_records(300..600).await?;
        sleep(COLLECTION_TIMEOUT).await;
        for (node, image) in cluster.nodes.iter().zip(&images) {
            node.host.restore_disk(image);
        }
        let expected = scenario.get_store().list_objects();
        cluster.start_servers()?;
        scenario.wait_for_problem("forklog cluster claim-objects").await?;
        scenario.check_records(TOPIC, 0..300).await?;
        scenario.append_records(TOPIC, 1000..1300).await?;
        sleep(TIMEOUT).await;
        assert_eq!(scenario.get_store().list_objects(), expected);

        cluster.nodes[0].execute_admin(AdminRequest::ClaimObjects).await?;
        cluster.wait_until_segments_are_deleted().await?;
        scenario.restart_cluster().await?;
        scenario.check_records(TOPIC, (0..300).chain(1000..1300)).await?;
        scenario.client.delete_topic(TOPIC).await?;
        cluster.wait_until_objects_are_deleted().await
    });
}
