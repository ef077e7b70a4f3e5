//! A store that fails, loses objects or corrupts them.

use std::time::Duration;

use anyhow::Context;
use forklog_api::{AdminRequest, LOCAL_RETENTION_MS};
use forklog_client::{FetchOptions, ResponseError};
use forklog_simenv::ObjectStoreFaults;
use tokio::time::sleep;

use super::*;

#[test]
fn production_continues_and_nothing_is_evicted_while_uploads_fail() {
    let defaults = ObjectStoreFaults::default;
    for faults in [
        ObjectStoreFaults { hang_probability: 1.0, ..defaults() },
        ObjectStoreFaults { refusal_probability: 1.0, ..defaults() },
        ObjectStoreFaults { corrupt_write_probability: 1.0, ..defaults() },
    ] {
        run_store_scenario(async |scenario| {
            scenario.wait_until_uploaded().await?;
            scenario.get_store().set_faults(faults.clone());
            scenario.append_records(TOPIC, 0..200).await?;
            scenario.wait_for_problem("uploads to the object store lag").await?;
            assert!(scenario.cluster.nodes[0].get_metric("object_upload_lag_seconds")? >= 88);
            scenario.restart_cluster().await?;
            scenario.check_records(TOPIC, 0..200).await?;
            scenario.get_store().set_faults(defaults());
            scenario.append_evicted_records(200..400).await?;
            scenario.restart_cluster().await?;
            scenario.check_records(TOPIC, 0..400).await
        });
    }
}

#[test]
fn a_replica_with_expired_credentials_keeps_its_copies() {
    run_store_scenario(async |scenario| {
        // The first claim of the prefix needs a majority that reaches the store.
        scenario.wait_until_uploaded().await?;
        let (leader, followers) = scenario.get_roles().await?;
        let denied_hosts = followers.iter().map(|node| node.host.get_name().into()).collect();
        scenario.get_store().set_faults(ObjectStoreFaults { denied_hosts, ..Default::default() });
        scenario.append_records(TOPIC, 0..500).await?;
        scenario.wait_for_problem("ExpiredToken").await?;
        sleep(COLLECTION_TIMEOUT).await;
        assert_eq!(leader.get_segment_bytes(), 0);
        assert!(followers.iter().all(|node| node.get_segment_bytes() > 100_000));
        scenario.get_store().set_faults(Default::default());
        scenario.cluster.wait_until_segments_are_deleted().await
    });
}

#[test]
fn a_replica_that_loses_the_mount_of_the_store_replaces_no_object() {
    run_store_scenario(async |scenario| {
        scenario.set_topic_config(LOCAL_RETENTION_MS, -1).await?;
        scenario.append_records(TOPIC, 0..300).await?;
        scenario.wait_until_uploaded().await?;
        let (store, node) = (scenario.get_store(), &scenario.cluster.nodes[2]);
        let list_hosts = || [node.host.get_name().into()].into();
        // The other replicas evict their copies first.
        store.set_faults(ObjectStoreFaults { denied_hosts: list_hosts(), ..Default::default() });
        scenario.set_topic_config(LOCAL_RETENTION_MS, 0).await?;
        sleep(Duration::from_secs(2)).await;
        store.set_faults(ObjectStoreFaults { unmounted_hosts: list_hosts(), ..Default::default() });
        scenario.wait_for_problem("the prefix is not the one").await?;
        sleep(COLLECTION_TIMEOUT).await;
        assert!(node.get_segment_bytes() > 50_000);
        store.set_faults(Default::default());
        scenario.cluster.wait_until_segments_are_deleted().await?;
        scenario.restart_cluster().await?;
        scenario.check_records(TOPIC, 0..300).await
    });
}

#[test]
fn an_object_that_is_lost_before_the_eviction_is_uploaded_again() {
    run_store_scenario(async |scenario| {
        scenario.set_topic_config(LOCAL_RETENTION_MS, -1).await?;
        for first_id in [0, 300] {
            scenario.append_records(TOPIC, first_id..first_id + 300).await?;
            scenario.wait_until_uploaded().await?;
        }
        let store = scenario.get_store();
        for (index, (url, length)) in scenario.cluster.list_objects().into_iter().enumerate() {
            store.replace_object(
                &url,
                (index > 0).then(|| store.list_objects()[&url].slice(..length - 1)),
            );
        }
        scenario.set_topic_config(LOCAL_RETENTION_MS, 0).await?;
        scenario.cluster.wait_until_segments_are_deleted().await?;
        scenario.restart_cluster().await?;
        scenario.check_records(TOPIC, 0..600).await
    });
}

#[test]
fn a_missing_corrupt_or_misplaced_object_is_an_error_until_it_is_restored() {
    run_store_scenario(async |scenario| {
        scenario.append_evicted_records(0..50).await?;
        sleep(Duration::from_secs(10)).await;
        let (store, url) = (scenario.get_store(), scenario.cluster.list_objects().pop_first());
        let url = url.expect("the first chunk is uploaded").0;
        scenario.append_evicted_records(50..300).await?;
        let mut objects = store.list_objects();
        let intact = objects.remove(&url).expect("it is retained");
        let flip_bit = |position: usize| {
            let mut bytes = intact.to_vec();
            bytes[position] ^= 1;
            Some(bytes.into())
        };
        let other = objects.into_values().find(|content| content.starts_with(b"FLOGCHNK"));
        for content in [
            flip_bit(30),
            flip_bit(intact.len() - 20),
            Some(intact.slice(..intact.len() - 1)),
            other,
            None,
        ] {
            store.replace_object(&url, content);
            scenario.restart_cluster().await?;
            let leader = scenario.connect(scenario.get_roles().await?.0).await?;
            let result = leader.fetch(&get_partition(TOPIC), 0, FetchOptions::default()).await;
            let code = result.err().and_then(|error| error.get_code());
            assert_eq!(code, Some(ResponseError::KafkaStorageError));
        }
        scenario.wait_for_problem("the object store lacks 1 objects").await?;
        store.replace_object(&url, Some(intact));
        scenario.check_records(TOPIC, 0..300).await
    });
}

#[test]
fn nothing_is_evicted_before_the_upload_is_committed() {
    run_store_scenario(async |scenario| {
        let cluster = &scenario.cluster;
        scenario.wait_until_uploaded().await?;
        let fixed_delay = Duration::from_millis(500);
        scenario.get_store().set_faults(ObjectStoreFaults { fixed_delay, ..Default::default() });
        scenario.append_records(TOPIC, 0..200).await?;
        let has_object = async || cluster.list_objects().pop_first().context("no object exists");
        wait_until(TIMEOUT, has_object).await?;
        // The uploader is reading the object back.
        cluster.nodes.iter().for_each(|node| cluster.isolate_node(node));
        let measure_segments = || Vec::from_iter(cluster.nodes.iter().map(Node::get_segment_bytes));
        let expected = measure_segments();
        sleep(COLLECTION_TIMEOUT).await;
        assert_eq!(measure_segments(), expected);
        cluster.get_network().heal_links(0.0);
        cluster.wait_until_segments_are_deleted().await
    });
}

#[test]
fn a_chunk_whose_object_is_lost_is_not_folded() {
    let settings = create_settings(|config| config.object_manifest_chunks = 4);
    run_scenario_with(&settings, async |scenario| {
        scenario.set_topic_config(LOCAL_RETENTION_MS, -1).await?;
        scenario.append_records(TOPIC, 0..2000).await?;
        scenario.wait_until_uploaded().await?;
        // A rebuilt leader has no copies, so only its followers can replace the objects.
        let (store, (leader, followers)) = (scenario.get_store(), scenario.get_roles().await?);
        leader.host.erase_disk();
        leader.start_server()?;
        sleep(COLLECTION_TIMEOUT).await;
        assert_eq!(scenario.get_roles().await?.0.get_id(), leader.get_id());
        let read_only_hosts = followers.iter().map(|node| node.host.get_name().into()).collect();
        store.set_faults(ObjectStoreFaults { read_only_hosts, ..Default::default() });
        scenario.cluster.list_objects().keys().for_each(|url| store.replace_object(url, None));
        scenario.set_topic_config(LOCAL_RETENTION_MS, 0).await?;
        sleep(COLLECTION_TIMEOUT).await;
        store.set_faults(Default::default());
        scenario.append_evicted_records(2000..2200).await?;
        scenario.restart_cluster().await?;
        scenario.check_records(TOPIC, 0..2200).await
    });
}

#[test]
fn a_drain_waits_until_lost_objects_are_uploaded_again() {
    let mut settings = create_settings(|config| config.local_retention_ms = 3_600_000);
    settings.spare_node_count = 3;
    settings.node_config.balancing_enabled = false;
    run_scenario_with(&settings, async |scenario| {
        let (cluster, store) = (&scenario.cluster, scenario.get_store());
        scenario.append_records(TOPIC, 0..600).await?;
        scenario.wait_until_uploaded().await?;
        while cluster.start_spare_node()?.is_some() {}
        cluster.wait_until_healthy().await?;
        cluster.list_objects().keys().for_each(|url| store.replace_object(url, None));
        let old_nodes = &cluster.nodes[..3];
        let read_only_hosts = old_nodes.iter().map(|node| node.host.get_name().into()).collect();
        store.set_faults(ObjectStoreFaults { read_only_hosts, ..Default::default() });
        for node in old_nodes {
            node.execute_admin(AdminRequest::DrainNode { node_id: node.get_id() }).await?;
        }
        sleep(COLLECTION_TIMEOUT).await;
        assert!(old_nodes.iter().all(|node| node.get_segment_bytes() > 100_000));
        scenario.wait_for_problem("cannot leave").await?;
        store.set_faults(Default::default());
        cluster.wait_until_segments_are_deleted().await?;
        scenario.check_records(TOPIC, 0..600).await
    });
}
