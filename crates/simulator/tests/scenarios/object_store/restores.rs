//! A restored cluster, and the prefix of its original.

use std::time::Duration;

use forklog_api::{AdminRequest, CLAIM_TAKEOVER_DURATION, OWNER_READ_WAIT};
use forklog_simenv::{Latency, ObjectStoreFaults};
use tokio::time::sleep;

use super::*;
use crate::backups::old_cluster::expect_superseded;
use crate::transactions::{Generation, Producer};

const CLAIM_ADVICE: &str = "forklog cluster claim-objects";

impl Scenario {
    /// Starts a restored cluster with the records 0 to 299, and checks that it changes no object.
    async fn run_drill(&self) -> Result<()> {
        let expected = self.get_store().list_objects();
        self.cluster.nodes.iter().try_for_each(|n| restart_with_url(n, Some(OBJECT_STORE_URL)))?;
        self.wait_for_problem(CLAIM_ADVICE).await?;
        self.check_records(TOPIC, 0..300).await?;
        self.append_records(TOPIC, 1000..1300).await?;
        sleep(TIMEOUT).await;
        ensure!(self.get_store().list_objects() == expected, "the drill has changed the store");
        Ok(())
    }

    async fn claim_after_drill(&self) -> Result<()> {
        let claim = async || self.cluster.nodes[0].execute_admin(AdminRequest::ClaimObjects).await;
        wait_until(TIMEOUT, claim).await?;
        self.cluster.wait_until_segments_are_deleted().await?;
        self.check_records(TOPIC, (0..300).chain(1000..1300)).await
    }
}

#[test]
fn a_drill_that_starts_before_its_original_changes_no_object_and_suspends_nothing() {
    run_store_scenario(async |scenario| {
        scenario.append_evicted_records(0..300).await?;
        let backup = scenario.back_up_cluster().await?;
        let resume_original = scenario.take_volume_snapshots();
        scenario.restore_cluster(&backup).await?;
        scenario.run_drill().await?;

        resume_original();
        scenario.cluster.start_servers()?;
        scenario.append_evicted_records(300..600).await?;
        scenario.client.delete_topic(TOPIC).await?;
        sleep(COLLECTION_TIMEOUT).await;
        assert_eq!(scenario.cluster.list_objects(), [].into());
        Ok(())
    });
}

#[test]
fn each_restore_of_one_backup_needs_its_own_claim_which_excludes_the_previous_owner() {
    run_unsupervised(&create_settings(|_| ()), async |scenario| {
        scenario.append_evicted_records(0..300).await?;
        let backup = scenario.back_up_cluster().await?;
        let mut previous_owners = Vec::new();
        for _ in 0..2 {
            previous_owners.push(scenario.take_volume_snapshots());
            scenario.restore_cluster(&backup).await?;
            scenario.run_drill().await?;
            scenario.claim_after_drill().await?;
        }
        let resume_owner = scenario.take_volume_snapshots();
        for resume_previous_owner in previous_owners {
            resume_previous_owner();
            let expected = scenario.get_store().list_objects();
            scenario.cluster.start_servers()?;
            for node in &scenario.cluster.nodes {
                expect_superseded(node).await?;
            }
            assert_eq!(scenario.get_store().list_objects(), expected);
        }
        resume_owner();
        scenario.restart_cluster().await?;
        scenario.client.delete_topic(TOPIC).await?;
        scenario.cluster.wait_until_objects_are_deleted().await
    });
}

#[test]
fn a_restore_from_before_the_store_changes_no_object_until_it_claims_the_prefix() {
    for has_original_uploaded in [false, true] {
        run_scenario(async |scenario| {
            scenario.append_records(TOPIC, 0..300).await?;
            let (backup, nodes) = (scenario.back_up_cluster().await?, &scenario.cluster.nodes);
            if has_original_uploaded {
                nodes.iter().try_for_each(|n| restart_with_url(n, Some(OBJECT_STORE_URL)))?;
                scenario.append_evicted_records(300..600).await?;
            }
            scenario.restore_cluster(&backup).await?;
            scenario.run_drill().await?;
            scenario.claim_after_drill().await
        });
    }
}

#[test]
fn old_nodes_stop_before_a_claim_is_complete_and_start_again_only_on_another_prefix() {
    const INTACT_URL: &str = "s3://intact-bucket/prefix";
    // The claim appears at different times between two reads.
    for delay_s in [30, 34, 38, 42] {
        run_unsupervised(&create_settings(|_| ()), async |scenario| {
            let (store, nodes) = (scenario.get_store(), &scenario.cluster.nodes);
            scenario.append_evicted_records(0..300).await?;
            let backup = scenario.back_up_cluster().await?;
            let (resume_original, objects) =
                (scenario.take_volume_snapshots(), store.list_objects());
            scenario.restore_cluster(&backup).await?;
            scenario.run_drill().await?;
            scenario.claim_after_drill().await?;
            let owner_url = format!("{OBJECT_STORE_URL}/owner");
            let claim = store.list_objects().remove(&owner_url);
            resume_original();
            for (url, content) in objects {
                store.replace_object(&url, Some(content));
            }
            scenario.cluster.start_servers()?;
            sleep(Duration::from_secs(delay_s)).await;
            scenario.cluster.wait_until_healthy().await?;

            for (url, content) in store.list_objects() {
                store.replace_object(&url.replace(OBJECT_STORE_URL, INTACT_URL), Some(content));
            }
            scenario.cluster.isolate_node(&nodes[0]);
            store.replace_object(&owner_url, claim);
            sleep(CLAIM_TAKEOVER_DURATION).await;
            for node in nodes {
                ensure!(node.host.get_stop_reason().is_some(), "node {} runs", node.get_id());
                expect_superseded(node).await?;
                node.start_server()?;
                expect_superseded(node).await?;
            }

            scenario.cluster.get_network().heal_links(1.0);
            nodes.iter().try_for_each(|node| restart_with_url(node, Some(INTACT_URL)))?;
            scenario.restart_client().append_evicted_records(300..600).await
        });
    }
}

#[test]
fn old_node_that_was_paused_or_stopped_during_a_claim_acknowledges_nothing() {
    let latency = Latency { delay_probability: 1.0, max_delay_ms: 1500, ..Latency::default() };
    check_old_node_acknowledges_nothing(ObjectStoreFaults { latency, ..Default::default() });
}

/// See docs/known-issues.md.
#[test]
#[should_panic(expected = "the node gave Ok(Ok(300))")]
fn old_node_that_cannot_read_the_store_acknowledges_nothing() {
    let faults = ObjectStoreFaults { hang_probability: 1.0, ..Default::default() };
    check_old_node_acknowledges_nothing(faults);
}

fn check_old_node_acknowledges_nothing(faults: ObjectStoreFaults) {
    for is_paused in [true, false] {
        let settings = ClusterSettings { node_count: 1, ..create_settings(|_| ()) };
        run_unsupervised(&settings, async |scenario| {
            let (store, node) = (scenario.get_store(), &scenario.cluster.nodes[0]);
            scenario.append_evicted_records(0..300).await?;
            let backup = scenario.back_up_cluster().await?;
            let (resume_original, objects) =
                (scenario.take_volume_snapshots(), store.list_objects());
            scenario.restore_cluster(&backup).await?;
            scenario.run_drill().await?;
            scenario.claim_after_drill().await?;
            let owner_url = format!("{OBJECT_STORE_URL}/owner");
            let claim = store.list_objects().remove(&owner_url);
            resume_original();
            objects
                .into_iter()
                .for_each(|(url, content)| store.replace_object(&url, Some(content)));
            node.start_server()?;
            scenario.cluster.wait_until_healthy().await?;
            let scenario = scenario.restart_client();
            let batch = scenario.prepare_batch(300..301).await?;

            if is_paused {
                node.host.set_paused(true)
            } else {
                node.host.kill_process()
            }
            store.replace_object(&owner_url, claim);
            sleep(CLAIM_TAKEOVER_DURATION).await;
            store.set_faults(faults.clone());
            if is_paused {
                node.host.set_paused(false)
            } else {
                node.start_server()?
            }
            let partition = get_partition(TOPIC);
            let result =
                tokio::time::timeout(TIMEOUT, scenario.append_batch(&partition, &batch)).await;
            ensure!(
                !matches!(result, Ok(Ok(_))),
                "is_paused={is_paused}: the node gave {result:?}"
            );
            expect_superseded(node).await
        });
    }
}

#[test]
fn paused_node_acknowledges_appends_although_its_store_hangs() {
    let settings = ClusterSettings { node_count: 1, ..create_settings(|_| ()) };
    run_scenario_with(&settings, async |scenario| {
        let host = &scenario.cluster.nodes[0].host;
        scenario.append_evicted_records(0..300).await?;
        let faults = ObjectStoreFaults { hang_probability: 1.0, ..ObjectStoreFaults::default() };
        scenario.get_store().set_faults(faults);
        host.set_paused(true);
        sleep(2 * CLAIM_TAKEOVER_DURATION).await;
        host.set_paused(false);
        for record_id in 300..400 {
            let start_time = tokio::time::Instant::now();
            scenario.append_records(TOPIC, record_id..record_id + 1).await?;
            let wait = if record_id == 300 { OWNER_READ_WAIT } else { Duration::ZERO };
            let duration = start_time.elapsed();
            ensure!(duration < wait + Duration::from_millis(500), "{record_id} took {duration:?}");
            sleep(Duration::from_millis(300)).await;
        }
        scenario.get_store().set_faults(ObjectStoreFaults::default());
        Ok(())
    });
}

#[test]
fn resumed_leader_acknowledges_no_write_before_it_has_tried_to_read_the_owner() {
    for is_commit in [false, true] {
        let settings =
            ClusterSettings { node_count: 1, replay_node_count: 1, ..create_settings(|_| ()) };
        run_scenario_with(&settings, async |scenario| {
            let (cluster, partition) = (&scenario.cluster, get_partition(TOPIC));
            scenario.append_evicted_records(0..300).await?;
            cluster.wait_for_replay_nodes().await?;
            let batch = scenario.prepare_batch(300..301).await?;
            let producer = Producer::start(scenario, "orders", Generation::Classic).await?;
            if is_commit {
                producer.write_records(&partition, 300..301).await?;
            }
            let faults = ObjectStoreFaults { hang_probability: 1.0, ..Default::default() };
            scenario.get_store().set_faults(faults);
            cluster.nodes[0].host.set_paused(true);
            sleep(CLAIM_TAKEOVER_DURATION).await;
            cluster.nodes[0].host.set_paused(false);
            let start_time = tokio::time::Instant::now();
            if is_commit {
                producer.end_transaction(true).await?;
            } else {
                let forward_batch = async || {
                    let connection = scenario.connect(&cluster.replay_nodes[0]).await?;
                    Ok(connection.produce(&partition, batch.clone()).await?)
                };
                wait_until(TIMEOUT, forward_batch).await?;
            }
            let duration = start_time.elapsed();
            ensure!(duration >= OWNER_READ_WAIT, "is_commit={is_commit}: it took {duration:?}");
            scenario.get_store().set_faults(ObjectStoreFaults::default());
            Ok(())
        });
    }
}

#[test]
fn a_cancelled_move_does_not_hide_a_successor() {
    let settings = create_settings(|config| config.object_deletion_delay_ms = 86_400_000);
    run_unsupervised(&settings, async |scenario| {
        scenario.append_evicted_records(0..300).await?;
        let nodes = &scenario.cluster.nodes;
        let backup = scenario.back_up_cluster().await?;
        scenario.restart_cluster().await?;
        scenario.wait_until_uploaded().await?;
        for url in ["s3://new-bucket/prefix", OBJECT_STORE_URL] {
            nodes[0].execute_admin(AdminRequest::MoveStore { url: url.into() }).await?;
        }
        let resume_original = scenario.take_volume_snapshots();
        scenario.restore_cluster(&backup).await?;
        scenario.run_drill().await?;
        scenario.claim_after_drill().await?;
        resume_original();
        scenario.cluster.start_servers()?;
        for node in nodes {
            expect_superseded(node).await?;
        }
        Ok(())
    });
}
