//! Copies of data directories on which nodes start without `forklog restore`.

use forklog_api::{AdminRequest, UNCONFIRMED_DISK_MESSAGE};

use super::*;

#[test]
fn cluster_on_copied_disks_serves_all_records_only_after_a_confirmation() {
    for node_count in [1, 3] {
        let settings = ClusterSettings { node_count, ..ClusterSettings::default() };
        run_scenario_with(&settings, async |scenario| {
            let nodes = &scenario.cluster.nodes;
            scenario.append_records(TOPIC, 0..305).await?;
            let batch = scenario.prepare_batch(305..310).await?;
            nodes.iter().for_each(|node| node.host.kill_process());
            for node in nodes {
                node.host.restore_disk(&node.host.get_disk().copy_files().await);
            }
            // A restart is no confirmation.
            for _ in 0..2 {
                nodes.iter().for_each(|node| node.host.cut_power());
                scenario.cluster.start_servers()?;
                scenario.check_no_service(TOPIC).await;
                expect_error(nodes[0].check_readiness(), UNCONFIRMED_DISK_MESSAGE);
            }
            scenario.cluster.confirm_disks().await?;
            scenario.append_batch(&get_partition(TOPIC), &batch).await?;
            scenario.check_records(TOPIC, 0..310).await
        });
    }
}

#[test]
fn two_old_copies_and_a_lagging_replica_wait_for_the_current_disks() {
    for is_restored in [false, true] {
        run_scenario(async |scenario| {
            scenario.append_records(TOPIC, 0..10).await?;
            if is_restored {
                scenario.restore_cluster(&scenario.back_up_cluster().await?).await?;
                scenario.restart_cluster().await?;
            }
            let (first, [second, lagging]) = scenario.get_roles().await?;
            lagging.host.cut_power();
            sleep(Duration::from_secs(3)).await;
            let (nodes, mut old_images) = ([first, second], Vec::new());
            for node in nodes {
                old_images.push(node.host.get_disk().copy_files().await);
            }
            scenario.append_records(TOPIC, 10..30).await?;
            first.host.cut_power();
            let current_image = first.host.get_disk().take_snapshot();
            nodes.iter().zip(&old_images).for_each(|(node, image)| node.host.restore_disk(image));
            scenario.cluster.start_servers()?;
            scenario.check_no_service(TOPIC).await;

            first.host.restore_disk(&current_image);
            first.start_server()?;
            scenario.restart_client().check_records(TOPIC, 0..30).await
        });
    }
}

#[test]
fn confirmation_survives_a_power_loss() {
    run_scenario(async |scenario| {
        scenario.append_records(TOPIC, 0..10).await?;
        let nodes = &scenario.cluster.nodes;
        nodes.iter().for_each(|node| node.host.kill_process());
        for node in nodes {
            node.host.restore_disk(&node.host.get_disk().copy_files().await);
            node.start_server()?;
            sleep(Duration::from_secs(3)).await;
            // Only its audit event fails, since the controller has no majority.
            assert!(node.execute_admin(AdminRequest::ConfirmDisks).await.is_err());
            node.host.cut_power();
        }
        scenario.restart_cluster().await?;
        scenario.check_records(TOPIC, 0..10).await
    });
}
