//! Which objects are deleted, and when.

use std::time::Duration;

use forklog_api::{AdminRequest, RETENTION_MS};
use forklog_client::{ForkOptions, OffsetQuery};
use forklog_simenv::ObjectStoreFaults;
use tokio::time::sleep;

use super::*;

#[test]
fn a_pin_holds_objects_and_no_disk_space() {
    for manifest_chunks in [4, 128] {
        let settings = create_settings(|config| config.object_manifest_chunks = manifest_chunks);
        run_scenario_with(&settings, async |scenario| {
            for first_id in (0..4000).step_by(500) {
                scenario.append_evicted_records(first_id..first_id + 500).await?;
            }
            sleep(Duration::from_secs(30)).await;
            let options = ForkOptions { offsets: [(0, 700)].into(), ..ForkOptions::new(TOPIC) };
            scenario.client.create_fork(FORK, &options).await?;
            scenario.client.delete_topic(TOPIC).await?;
            sleep(2 * TIMEOUT).await;
            let stored_bytes: usize = scenario.cluster.list_objects().values().sum();
            assert!(
                stored_bytes < 1100 * STORED_RECORD_BYTES.end as usize,
                "{stored_bytes} bytes are stored"
            );
            scenario.restart_cluster().await?;
            scenario.check_records(FORK, 0..700).await?;
            scenario.client.delete_topic(FORK).await?;
            scenario.cluster.wait_until_objects_are_deleted().await
        });
    }
}

#[test]
fn an_unused_object_stays_for_the_grace_period_despite_a_wrong_clock() {
    let settings = create_settings(|config| config.object_deletion_delay_ms = 100_000);
    run_scenario_with(&settings, async |scenario| {
        scenario.append_evicted_records(0..500).await?;
        let (expected, (leader, _)) =
            (scenario.cluster.list_objects(), scenario.get_roles().await?);
        scenario.client.delete_topic(TOPIC).await?;
        sleep(Duration::from_secs(30)).await;
        leader.host.set_clock_offset_ms(3_600_000);
        sleep(Duration::from_secs(69)).await;
        let objects = scenario.cluster.list_objects();
        assert!(!expected.is_empty() && expected.keys().all(|url| objects.contains_key(url)));
        scenario.cluster.wait_until_objects_are_deleted().await
    });
}

#[test]
fn uploads_that_take_effect_after_their_timeout_are_swept() {
    run_store_scenario(async |scenario| {
        scenario.wait_until_uploaded().await?;
        scenario.get_store().set_faults(ObjectStoreFaults {
            late_effect_probability: 1.0,
            max_effect_delay: TIMEOUT,
            ..Default::default()
        });
        scenario.append_records(TOPIC, 0..500).await?;
        sleep(Duration::from_secs(10)).await;
        assert!(
            scenario.get_store().get_counts().written_bytes > 10 * 500 * STORED_RECORD_BYTES.start
        );
        assert!(scenario.cluster.nodes.iter().all(|node| node.get_segment_bytes() > 100_000));
        scenario.get_store().set_faults(Default::default());
        sleep(TIMEOUT + COLLECTION_TIMEOUT).await;
        assert!(
            scenario.cluster.list_objects().values().sum::<usize>()
                < 500 * STORED_RECORD_BYTES.end as usize
        );
        scenario.restart_cluster().await?;
        scenario.check_records(TOPIC, 0..500).await
    });
}

#[test]
fn retention_moves_the_start_inside_a_manifest() {
    let settings = create_settings(|config| config.object_manifest_chunks = 16);
    run_scenario_with(&settings, async |scenario| {
        scenario.append_records(TOPIC, 0..300).await?;
        sleep(5 * TIMEOUT).await;
        scenario.append_evicted_records(300..4000).await?;
        sleep(TIMEOUT).await;
        scenario.set_topic_config(RETENTION_MS, 240_000).await?;
        sleep(COLLECTION_TIMEOUT).await;
        let start =
            scenario.client.list_offset(&get_partition(TOPIC), OffsetQuery::Earliest).await?;
        // A chunk has at most 50 records.
        assert!((250..=300).contains(&start.offset), "the start is {}", start.offset);
        scenario.check_records(TOPIC, start.offset..4000).await
    });
}

#[test]
fn a_sweep_deletes_nothing_while_a_manifest_is_unreadable() {
    let settings = create_settings(|config| config.object_manifest_chunks = 4);
    run_scenario_with(&settings, async |scenario| {
        for first_id in (0..2000).step_by(200) {
            scenario.append_evicted_records(first_id..first_id + 200).await?;
        }
        sleep(COLLECTION_TIMEOUT).await;
        let (store, expected) = (scenario.get_store(), scenario.cluster.list_objects());
        let mut manifests = store.list_objects();
        manifests.retain(|_, content| content.starts_with(b"FLOGMNFT"));
        manifests.keys().for_each(|url| store.replace_object(url, None));
        scenario.wait_for_problem(&format!("lacks {} objects", manifests.len())).await?;
        sleep(TIMEOUT).await;
        manifests.into_iter().for_each(|(url, content)| store.replace_object(&url, Some(content)));
        assert_eq!(scenario.cluster.list_objects(), expected);
        scenario.wait_until_uploaded().await
    });
}

#[test]
fn a_sweep_deletes_nothing_while_a_manifest_has_the_content_of_another() {
    let settings = create_settings(|config| config.object_manifest_chunks = 4);
    run_scenario_with(&settings, async |scenario| {
        for first_id in (0..2000).step_by(200) {
            scenario.append_evicted_records(first_id..first_id + 200).await?;
        }
        sleep(COLLECTION_TIMEOUT).await;
        let (store, expected) = (scenario.get_store(), scenario.cluster.list_objects());
        let mut manifests = store.list_objects();
        manifests.retain(|_, content| content.starts_with(b"FLOGMNFT"));
        let other_content = manifests.pop_last().map(|(_, content)| content);
        manifests.keys().for_each(|url| store.replace_object(url, other_content.clone()));
        sleep(TIMEOUT).await;
        manifests.into_iter().for_each(|(url, content)| store.replace_object(&url, Some(content)));
        assert_eq!(scenario.cluster.list_objects(), expected);
        scenario.restart_cluster().await?;
        scenario.check_records(TOPIC, 0..2000).await
    });
}

#[test]
fn a_leader_with_a_shorter_grace_period_than_its_followers_deletes_nothing_early() {
    let settings = create_settings(|config| config.object_deletion_delay_ms = 100_000);
    run_scenario_with(&settings, async |scenario| {
        scenario.append_evicted_records(0..500).await?;
        let mut leader = scenario.get_roles().await?.0.clone();
        leader.config.object_deletion_delay_ms = 0;
        restart_with_url(&leader, Some(OBJECT_STORE_URL))?;
        sleep(COLLECTION_TIMEOUT).await;
        assert_eq!(scenario.get_roles().await?.0.get_id(), leader.get_id());
        let expected = scenario.cluster.list_objects();
        scenario.client.delete_topic(TOPIC).await?;
        sleep(Duration::from_secs(99)).await;
        assert_eq!(scenario.cluster.list_objects(), expected);
        scenario.cluster.wait_until_objects_are_deleted().await
    });
}

/// A shard whose replicas were all erased finds such objects.
#[test]
fn an_object_that_is_older_than_its_shard_stays_until_a_claim() {
    run_store_scenario(async |scenario| {
        scenario.append_evicted_records(0..300).await?;
        let (url, _) = scenario.cluster.list_objects().pop_first().expect("a chunk is uploaded");
        let (directory, _) = url.rsplit_once('/').expect("an object is in a shard's directory");
        let old_url = format!("{directory}/60000000-0000000000000001");
        scenario.get_store().replace_object(&old_url, Some("records".into()));
        sleep(TIMEOUT).await;
        assert!(scenario.cluster.list_objects().contains_key(&old_url));
        scenario.wait_for_problem("1 objects that are older than its state").await?;
        scenario.cluster.nodes[0].execute_admin(AdminRequest::ClaimObjects).await?;
        sleep(COLLECTION_TIMEOUT).await;
        assert!(!scenario.cluster.list_objects().contains_key(&old_url));
        scenario.wait_until_uploaded().await
    });
}

#[test]
fn a_claim_that_is_older_than_the_loss_of_a_shard_gives_up_none_of_its_objects() {
    let settings = create_settings(|config| config.initial_shard_count = Some(7));
    run_scenario_with(&ClusterSettings { node_count: 7, ..settings }, async |scenario| {
        let (topic, replica_ids) = scenario.create_topic_outside_controller().await?;
        scenario.append_records(&topic, 0..300).await?;
        scenario.cluster.wait_until_segments_are_deleted().await?;
        let expected = scenario.cluster.list_objects();
        assert!(!expected.is_empty());
        scenario.cluster.nodes[0].execute_admin(AdminRequest::ClaimObjects).await?;
        sleep(Duration::from_secs(5)).await;
        replica_ids.iter().for_each(|&id| scenario.cluster.get_node(id).host.erase_disk());
        scenario.cluster.start_servers()?;
        scenario.accept_data_loss().await?;
        scenario.wait_for_problem("objects that are older than its state").await?;
        sleep(TIMEOUT).await;
        assert_eq!(scenario.cluster.list_objects(), expected);
        Ok(())
    });
}

/// A restored cluster adds the shards again that its backup lacks.
#[test]
fn a_claim_gives_up_the_earlier_objects_of_a_shard_that_is_added_later() {
    let settings = create_settings(|config| {
        (config.initial_shard_count, config.object_deletion_delay_ms) = (Some(3), 100_000);
    });
    run_scenario_with(&ClusterSettings { spare_node_count: 1, ..settings }, async |scenario| {
        scenario.append_evicted_records(0..300).await?;
        let (url, _) = scenario.cluster.list_objects().pop_first().expect("a chunk is uploaded");
        let shards_url = url.rsplitn(3, '/').last().expect("an object is in a shard's directory");
        let old_url = format!("{shards_url}/3/60000000-0000000000000001");
        scenario.get_store().replace_object(&old_url, Some("records".into()));
        let is_stored = || scenario.get_store().list_objects().contains_key(&old_url);
        scenario.cluster.nodes[0].execute_admin(AdminRequest::ClaimObjects).await?;
        sleep(Duration::from_secs(5)).await;
        // The fourth node adds shard 3, which starts without a state.
        scenario.cluster.start_spare_node()?;
        sleep(Duration::from_secs(94)).await;
        assert!(is_stored());
        sleep(Duration::from_secs(200)).await;
        assert!(!is_stored());
        scenario.wait_until_uploaded().await?;
        scenario.check_records(TOPIC, 0..300).await
    });
}

#[test]
fn an_added_shard_keeps_the_earlier_objects_in_its_directory_without_a_claim() {
    let settings = create_settings(|config| config.initial_shard_count = Some(3));
    run_scenario_with(&ClusterSettings { spare_node_count: 1, ..settings }, async |scenario| {
        scenario.append_evicted_records(0..300).await?;
        let (url, _) = scenario.cluster.list_objects().pop_first().expect("a chunk is uploaded");
        let shards_url = url.rsplitn(3, '/').last().expect("an object is in a shard's directory");
        let old_url = format!("{shards_url}/3/60000000-0000000000000001");
        scenario.get_store().replace_object(&old_url, Some("records".into()));
        scenario.cluster.start_spare_node()?;
        scenario.wait_for_problem("shard 3 has 1 objects that are older than its state").await?;
        sleep(TIMEOUT).await;
        assert!(scenario.cluster.list_objects().contains_key(&old_url));
        Ok(())
    });
}
