//! The count of missing objects, and the objects of shards that the cluster does not have.

use std::time::Duration;

use forklog_api::{AdminRequest, PageLimits, ReadRequest};
use forklog_client::{ForkOptions, OffsetQuery, ResponseError};
use forklog_simenv::ObjectStoreFaults;
use tokio::time::sleep;

use super::*;

#[test]
fn a_new_leader_reports_a_lost_object() {
    let settings = create_settings(|config| config.object_deletion_delay_ms = 86_400_000);
    run_scenario_with(&settings, async |scenario| {
        scenario.append_evicted_records(0..300).await?;
        let (url, _) = scenario.cluster.list_objects().pop_first().expect("a chunk is uploaded");
        scenario.get_store().replace_object(&url, None);
        scenario.restart_cluster().await?;
        scenario.wait_for_problem("the object store lacks 1 objects").await
    });
}

#[test]
fn a_lost_object_of_a_manifest_is_reported_until_no_log_can_read_it() {
    let settings = create_settings(|config| config.object_manifest_chunks = 16);
    run_scenario_with(&settings, async |scenario| {
        scenario.append_evicted_records(0..50).await?;
        sleep(Duration::from_secs(10)).await;
        let (url, _) = scenario.cluster.list_objects().pop_first().expect("a chunk is uploaded");
        scenario.append_evicted_records(50..4000).await?;
        sleep(TIMEOUT).await;
        let options = ForkOptions { offsets: [(0, 700)].into(), ..ForkOptions::new(TOPIC) };
        scenario.client.create_fork(FORK, &options).await?;
        scenario.get_store().replace_object(&url, None);
        scenario.client.delete_records(&get_partition(TOPIC), 100).await?;
        sleep(TIMEOUT).await;
        scenario.wait_for_problem("the object store lacks 1 objects").await?;
        scenario.client.delete_topic(FORK).await?;
        scenario.wait_until_uploaded().await?;
        scenario.check_records(TOPIC, 100..4000).await
    });
}

/// A backup from before the cluster grew lacks such a shard.
#[test]
fn the_objects_of_an_unknown_shard_are_deleted_a_grace_period_after_a_claim() {
    let settings = create_settings(|config| config.object_deletion_delay_ms = 100_000);
    run_scenario_with(&settings, async |scenario| {
        scenario.append_evicted_records(0..300).await?;
        let (url, _) = scenario.cluster.list_objects().pop_first().expect("a chunk is uploaded");
        let shards_url = url.rsplitn(3, '/').last().expect("an object is in a shard's directory");
        let old_url = format!("{shards_url}/7/60000000-0000000000000001");
        scenario.get_store().replace_object(&old_url, Some("records".into()));
        let is_stored = || scenario.get_store().list_objects().contains_key(&old_url);
        sleep(3 * TIMEOUT).await;
        scenario.cluster.nodes[0].execute_admin(AdminRequest::ClaimObjects).await?;
        sleep(Duration::from_secs(99)).await;
        assert!(is_stored());
        sleep(TIMEOUT).await;
        assert!(!is_stored());
        scenario.check_records(TOPIC, 0..300).await
    });
}

#[test]
fn a_search_and_a_lookup_by_time_that_outlast_their_topic_report_no_damage() {
    run_store_scenario(async |scenario| {
        scenario.append_evicted_records(0..300).await?;
        scenario.restart_cluster().await?;
        let (store, (leader, _)) = (scenario.get_store(), scenario.get_roles().await?);
        let (connection, partition) = (scenario.connect(leader).await?, get_partition(TOPIC));
        let fixed_delay = Duration::from_secs(9);
        store.set_faults(ObjectStoreFaults { fixed_delay, ..Default::default() });
        let limits = PageLimits { record_count: 1, byte_count: 1000, max_value_bytes: None };
        let mut search = ReadRequest::new(TOPIC.into(), 0, limits);
        search.filter.key = Some(b"key"[..].into());
        let delete_topic = async {
            sleep(Duration::from_millis(100)).await;
            store.set_faults(Default::default());
            scenario.client.delete_topic(TOPIC).await?;
            scenario.cluster.list_objects().keys().for_each(|url| store.replace_object(url, None));
            anyhow::Ok(())
        };
        let (page, position, deletion) = futures::join!(
            leader.execute_admin(AdminRequest::ReadRecords(search)),
            connection.list_offset(&partition, OffsetQuery::Timestamp(150)),
            delete_topic
        );
        let page_error = page.expect_err("the topic is deleted").to_string();
        assert!(!page_error.contains("missing"), "{page_error}");
        let code = position.expect_err("the topic is deleted").get_code();
        assert_eq!(code, Some(ResponseError::NotLeaderOrFollower));
        assert_eq!(leader.get_metric("object_damaged_reads_total")?, 0);
        deletion
    });
}

#[test]
fn a_read_of_a_manifest_that_outlasts_its_topic_reports_no_damage() {
    let settings = create_settings(|config| config.object_manifest_chunks = 8);
    run_scenario_with(&settings, async |scenario| {
        scenario.append_evicted_records(0..8000).await?;
        sleep(Duration::from_secs(40)).await;
        scenario.restart_cluster().await?;
        let (store, (leader, _)) = (scenario.get_store(), scenario.get_roles().await?);
        let (connection, partition) = (scenario.connect(leader).await?, get_partition(TOPIC));
        let fixed_delay = Duration::from_secs(9);
        store.set_faults(ObjectStoreFaults { fixed_delay, ..Default::default() });
        let delete_topic = async {
            sleep(Duration::from_millis(100)).await;
            store.set_faults(Default::default());
            scenario.client.delete_topic(TOPIC).await?;
            scenario.cluster.list_objects().keys().for_each(|url| store.replace_object(url, None));
            anyhow::Ok(())
        };
        let lookup = connection.list_offset(&partition, OffsetQuery::Timestamp(1500));
        let (position, deletion) = futures::join!(lookup, delete_topic);
        let code = position.expect_err("the topic is deleted").get_code();
        assert_eq!(code, Some(ResponseError::NotLeaderOrFollower));
        assert_eq!(leader.get_metric("object_damaged_reads_total")?, 0);
        deletion
    });
}
