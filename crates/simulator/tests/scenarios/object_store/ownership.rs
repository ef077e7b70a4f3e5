//! Which cluster may write to and delete from a prefix.

use std::time::Duration;

use anyhow::Context;
use forklog_api::{AdminRequest, LOCAL_RETENTION_MS};
use forklog_simenv::ObjectStoreFaults;
use tokio::time::sleep;

use super::*;

const OWNER_URL: &str = "s3://bucket/prefix/owner";

impl Scenario {
    /// Stops all nodes and copies their volumes. The result stops them again, and restores the copies.
    pub(super) fn take_volume_snapshots(&self) -> impl Fn() {
        let nodes = &self.cluster.nodes;
        nodes.iter().for_each(|node| node.host.cut_power());
        let images = Vec::from_iter(nodes.iter().map(|node| node.host.get_disk().take_snapshot()));
        move || nodes.iter().zip(&images).for_each(|(node, image)| node.host.restore_disk(image))
    }
}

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
        let restore_volumes = scenario.take_volume_snapshots();
        cluster.start_servers()?;
        scenario.append_evicted_records(300..600).await?;
        sleep(COLLECTION_TIMEOUT).await;
        restore_volumes();
        let expected = scenario.get_store().list_objects();
        cluster.start_servers()?;
        scenario.wait_for_problem("forklog cluster claim-objects").await?;
        scenario.check_records(TOPIC, 0..300).await?;
        scenario.append_records(TOPIC, 1000..1300).await?;
        sleep(TIMEOUT).await;
        let mut objects = scenario.get_store().list_objects();
        objects.remove("s3://bucket/prefix/suspended/owner");
        assert_eq!(objects, expected);

        cluster.nodes[0].execute_admin(AdminRequest::ClaimObjects).await?;
        cluster.wait_until_segments_are_deleted().await?;
        scenario.restart_cluster().await?;
        scenario.check_records(TOPIC, (0..300).chain(1000..1300)).await?;
        scenario.client.delete_topic(TOPIC).await?;
        cluster.wait_until_objects_are_deleted().await
    });
}

#[test]
fn a_volume_snapshot_is_recognized_once_its_original_has_uploaded() {
    let settings = create_settings(|config| config.object_deletion_delay_ms = 86_400_000);
    run_scenario_with(&settings, async |scenario| {
        scenario.wait_until_uploaded().await?;
        let restore_volumes = scenario.take_volume_snapshots();
        scenario.cluster.start_servers()?;
        scenario.append_evicted_records(0..300).await?;
        restore_volumes();
        scenario.cluster.start_servers()?;
        scenario.wait_for_problem("forklog cluster claim-objects").await
    });
}

#[test]
fn the_claim_is_renewed_while_the_first_node_cannot_write() {
    run_store_scenario(async |scenario| {
        scenario.wait_until_uploaded().await?;
        let read_only_hosts = [scenario.cluster.nodes[0].host.get_name().into()].into();
        scenario
            .get_store()
            .set_faults(ObjectStoreFaults { read_only_hosts, ..Default::default() });
        for _ in 0..3 {
            let previous = scenario.get_store().list_objects().remove(OWNER_URL);
            sleep(Duration::from_secs(25)).await;
            assert_ne!(scenario.get_store().list_objects().remove(OWNER_URL), previous);
        }
        scenario.restart_cluster().await?;
        scenario.append_evicted_records(0..300).await
    });
}

#[test]
fn a_backup_from_before_the_store_changes_no_object_until_it_claims_the_prefix() {
    run_scenario(async |scenario| {
        let cluster = &scenario.cluster;
        let start_with_store =
            || cluster.nodes.iter().try_for_each(|n| restart_with_url(n, Some(OBJECT_STORE_URL)));
        scenario.append_records(TOPIC, 0..300).await?;
        let restore_volumes = scenario.take_volume_snapshots();
        start_with_store()?;
        scenario.append_evicted_records(300..600).await?;
        restore_volumes();
        let expected = scenario.get_store().list_objects();
        start_with_store()?;
        sleep(COLLECTION_TIMEOUT).await;
        assert_eq!(scenario.get_store().list_objects(), expected);
        scenario.wait_for_problem("forklog cluster claim-objects").await?;
        cluster.nodes[0].execute_admin(AdminRequest::ClaimObjects).await?;
        cluster.wait_until_segments_are_deleted().await?;
        scenario.check_records(TOPIC, 0..300).await
    });
}

/// The owner cannot tell whether it or the suspended cluster is the original.
#[test]
fn nothing_is_deleted_while_a_suspended_copy_of_the_cluster_runs() {
    run_store_scenario(async |scenario| {
        let cluster = &scenario.cluster;
        scenario.wait_until_uploaded().await?;
        let restore_loser = scenario.take_volume_snapshots();
        cluster.start_servers()?;
        scenario.append_evicted_records(0..300).await?;
        sleep(COLLECTION_TIMEOUT).await;
        let (restore_owner, expected) = (scenario.take_volume_snapshots(), cluster.list_objects());
        restore_loser();
        cluster.start_servers()?;
        scenario.wait_for_problem("forklog cluster claim-objects").await?;
        sleep(Duration::from_secs(10)).await;
        restore_owner();
        cluster.start_servers()?;
        cluster.wait_until_healthy().await?;
        scenario.client.delete_topic(TOPIC).await?;
        sleep(COLLECTION_TIMEOUT).await;
        assert_eq!(cluster.list_objects(), expected);
        cluster.wait_until_objects_are_deleted().await
    });
}

#[test]
fn a_node_with_the_old_url_after_a_move_changes_no_object() {
    const NEW_URL: &str = "s3://new-bucket/prefix";
    for stale_index in [0, 2] {
        run_store_scenario(async |scenario| {
            let (nodes, store) = (&scenario.cluster.nodes, scenario.get_store());
            scenario.append_evicted_records(0..300).await?;
            sleep(Duration::from_secs(3)).await;
            let old_objects = store.list_objects();
            for (url, content) in &old_objects {
                store
                    .replace_object(&url.replace(OBJECT_STORE_URL, NEW_URL), Some(content.clone()));
            }
            for (index, node) in nodes.iter().enumerate() {
                let url = if index == stale_index { OBJECT_STORE_URL } else { NEW_URL };
                restart_with_url(node, Some(url))?;
            }
            scenario.append_records(TOPIC, 300..900).await?;
            sleep(TIMEOUT).await;
            let mut objects = store.list_objects();
            objects.retain(|url, _| url.starts_with(OBJECT_STORE_URL));
            assert!(objects.keys().eq(old_objects.keys()), "{:?}", objects.keys());
            scenario.wait_for_problem("check that object_store_url is the same").await?;
            objects.keys().for_each(|url| store.replace_object(url, None));
            restart_with_url(&nodes[stale_index], Some(NEW_URL))?;
            scenario.cluster.wait_until_segments_are_deleted().await?;
            scenario.check_records(TOPIC, 0..900).await
        });
    }
}

#[test]
fn a_claim_writes_nothing_below_a_lost_mount() {
    run_store_scenario(async |scenario| {
        let (cluster, store) = (&scenario.cluster, scenario.get_store());
        scenario.wait_until_uploaded().await?;
        let leader_id = cluster.nodes[0].get_cluster_status().await?.controller_leader;
        let leader = cluster.get_node(leader_id.context("the controller has no leader")?);
        let unmounted_hosts = [leader.host.get_name().into()].into();
        store.set_faults(ObjectStoreFaults { unmounted_hosts, ..Default::default() });
        scenario.wait_for_problem("the prefix is not the one").await?;
        leader.execute_admin(AdminRequest::ClaimObjects).await?;
        assert_eq!(Vec::from_iter(store.list_objects().into_keys()), [OWNER_URL]);

        let unmounted_hosts = cluster.nodes.iter().map(|n| n.host.get_name().into()).collect();
        store.set_faults(ObjectStoreFaults { unmounted_hosts, ..Default::default() });
        let error = leader.execute_admin(AdminRequest::ClaimObjects).await.unwrap_err();
        assert!(error.to_string().contains("object_store_url is the same"), "{error}");
        Ok(())
    });
}

/// A renewal leaves that object if the mount is lost between its read and its write.
#[test]
fn a_replica_with_a_valid_owner_object_below_a_lost_mount_replaces_no_object() {
    run_store_scenario(async |scenario| {
        scenario.set_topic_config(LOCAL_RETENTION_MS, -1).await?;
        scenario.append_records(TOPIC, 0..300).await?;
        scenario.wait_until_uploaded().await?;
        let (store, node) = (scenario.get_store(), &scenario.cluster.nodes[2]);
        let list_hosts = || [node.host.get_name().into()].into();
        // The other replicas evict their copies first.
        store.set_faults(ObjectStoreFaults { denied_hosts: list_hosts(), ..Default::default() });
        scenario.set_topic_config(LOCAL_RETENTION_MS, 0).await?;
        sleep(Duration::from_secs(3)).await;
        let marker = store.list_objects().remove(OWNER_URL);
        store.replace_object(&format!("{}{OWNER_URL}", node.host.get_name()), marker);
        store.set_faults(ObjectStoreFaults { unmounted_hosts: list_hosts(), ..Default::default() });
        sleep(TIMEOUT).await;
        assert!(node.get_segment_bytes() > 50_000);
        scenario.wait_for_problem("check that object_store_url is the same").await?;
        store.set_faults(Default::default());
        scenario.cluster.wait_until_segments_are_deleted().await?;
        scenario.restart_cluster().await?;
        scenario.check_records(TOPIC, 0..300).await
    });
}

#[test]
fn a_claim_replaces_a_deleted_or_corrupt_owner_object() {
    run_store_scenario(async |scenario| {
        scenario.wait_until_uploaded().await?;
        for content in [None, Some("corrupt".into())] {
            scenario.get_store().replace_object(OWNER_URL, content);
            scenario.wait_for_problem("object \"owner\"").await?;
            scenario.cluster.nodes[0].execute_admin(AdminRequest::ClaimObjects).await?;
            scenario.wait_until_uploaded().await?;
        }
        scenario.append_evicted_records(0..300).await
    });
}

#[test]
fn a_node_of_a_suspended_cluster_is_drained() {
    let mut settings = create_settings(|config| config.local_retention_ms = 3_600_000);
    settings.spare_node_count = 1;
    run_scenario_with(&settings, async |scenario| {
        let cluster = &scenario.cluster;
        scenario.append_records(TOPIC, 0..300).await?;
        scenario.wait_until_uploaded().await?;
        let restore_volumes = scenario.take_volume_snapshots();
        scenario.restart_cluster().await?;
        scenario.wait_until_uploaded().await?;
        restore_volumes();
        cluster.start_servers()?;
        cluster.start_spare_node()?;
        scenario.wait_for_problem("forklog cluster claim-objects").await?;
        let node = &cluster.nodes[0];
        let drain = async || node.execute_admin(AdminRequest::DrainNode { node_id: 1 }).await;
        wait_until(TIMEOUT, drain).await?;
        sleep(TIMEOUT).await;
        assert_eq!(node.get_segment_bytes(), 0);
        scenario.check_records(TOPIC, 0..300).await
    });
}

#[test]
fn dead_members_without_replicas_stop_no_upload_after_a_restart() {
    let settings = create_settings(|config| config.rebuild_timeout_ms = 5000);
    run_scenario_with(&ClusterSettings { node_count: 6, ..settings }, async |scenario| {
        scenario.append_evicted_records(0..300).await?;
        let (survivors, dead_nodes) = scenario.cluster.nodes.split_at(3);
        for node in dead_nodes {
            node.host.kill_process();
            sleep(TIMEOUT).await;
        }
        for node in survivors {
            node.host.kill_process();
            node.start_server()?;
            sleep(Duration::from_secs(10)).await;
        }
        let object_count = scenario.cluster.list_objects().len();
        scenario.append_records(TOPIC, 300..600).await?;
        wait_until(TIMEOUT, async || {
            let problems = survivors[0].get_cluster_status().await?.problems;
            anyhow::ensure!(scenario.cluster.list_objects().len() > object_count, "{problems:?}");
            Ok(())
        })
        .await
    });
}

#[test]
fn a_majority_with_the_old_url_changes_no_object_while_a_moved_node_runs() {
    const NEW_URL: &str = "s3://new-bucket/prefix";
    for (moved_index, is_late) in [(0, false), (2, false), (0, true), (2, true)] {
        run_store_scenario(async |scenario| {
            let (nodes, store) = (&scenario.cluster.nodes, scenario.get_store());
            scenario.append_evicted_records(0..300).await?;
            sleep(Duration::from_secs(3)).await;
            nodes.iter().for_each(|node| node.host.kill_process());
            let old_objects = store.list_objects();
            for (url, content) in &old_objects {
                store
                    .replace_object(&url.replace(OBJECT_STORE_URL, NEW_URL), Some(content.clone()));
            }
            for index in (0..3).filter(|&index| index != moved_index) {
                nodes[index].start_server()?;
            }
            if is_late {
                sleep(Duration::from_secs(8)).await;
            }
            restart_with_url(&nodes[moved_index], Some(NEW_URL))?;
            if is_late {
                sleep(Duration::from_secs(8)).await;
            }
            scenario.append_records(TOPIC, 300..900).await?;
            sleep(TIMEOUT).await;
            let mut objects = store.list_objects();
            objects.retain(|url, _| url.starts_with(OBJECT_STORE_URL));
            assert!(objects.keys().eq(old_objects.keys()), "{:?}", objects.keys());
            scenario.wait_for_problem("use another copy of the prefix").await?;

            nodes.iter().try_for_each(|node| restart_with_url(node, Some(NEW_URL)))?;
            objects.keys().for_each(|url| store.replace_object(url, None));
            scenario.cluster.wait_until_segments_are_deleted().await?;
            scenario.check_records(TOPIC, 0..900).await
        });
    }
}

#[test]
fn uploads_resume_once_the_node_with_a_copy_of_the_prefix_is_corrected_or_stopped() {
    for is_corrected in [false, true] {
        run_store_scenario(async |scenario| {
            let (nodes, store) = (&scenario.cluster.nodes, scenario.get_store());
            scenario.wait_until_uploaded().await?;
            store.replace_object("s3://copy/prefix/owner", store.list_objects().remove(OWNER_URL));
            restart_with_url(&nodes[2], Some("s3://copy/prefix"))?;
            scenario.wait_for_problem("the nodes [3] use another copy").await?;
            sleep(Duration::from_secs(6)).await;
            scenario.append_records(TOPIC, 0..300).await?;
            sleep(TIMEOUT).await;
            assert!(scenario.cluster.list_objects().is_empty());
            nodes[2].host.kill_process();
            if is_corrected {
                nodes[2].start_server()?;
            }
            wait_until(TIMEOUT, async || {
                ensure!(!scenario.cluster.list_objects().is_empty(), "no object was uploaded");
                Ok(())
            })
            .await?;
            scenario.check_records(TOPIC, 0..300).await
        });
    }
}
