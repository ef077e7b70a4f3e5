//! Shards that pass partitions and groups to new shards.

use std::collections::{BTreeMap, BTreeSet};

use forklog_client::{FetchOptions, OffsetQuery, ResponseError, TopicPartition};
use forklog_simulator::OBJECT_STORE_URL;

use super::*;

impl Scenario {
    pub async fn split_shard(&self, shard_id: u32, first_partition: u32) -> Result<()> {
        let request = AdminRequest::SplitShard { shard_id, first_partition };
        self.cluster.get_node(1).execute_admin(request).await?;
        self.cluster.wait_until_healthy().await
    }

    async fn check_first_batch(
        &self,
        partition: &TopicPartition,
        offset: i64,
        expected_id: i64,
    ) -> Result<()> {
        let fetch = async |leader: forklog_client::Connection| {
            leader.fetch(partition, offset, FetchOptions::default()).await
        };
        let record_ids = parse_record_ids(&self.retry_on_leader(partition, fetch).await?)?;
        assert_eq!(record_ids.first(), Some(&expected_id), "{partition:?}");
        Ok(())
    }
}

#[test]
fn growth_spreads_an_existing_topic_with_its_forks_producers_and_groups() {
    const PARTITION_COUNT: i32 = 36;
    run_scenario_with(&create_settings(3, 6, 6), async |scenario| {
        let client = &scenario.client;
        client.create_topic("wide", PARTITION_COUNT as _, &[]).await?;
        let mut batches = Vec::new();
        for (topic, first_id) in [("wide", 0), (FORK, 1000)] {
            if topic == FORK {
                scenario.create_fork(FORK, "wide").await?;
            }
            for index in 0..PARTITION_COUNT {
                let (partition, record_id) =
                    (TopicPartition::new(topic, index as _), first_id + 10 * i64::from(index));
                let batch = scenario.prepare_batch(record_id..record_id + 10).await?;
                let offset = scenario.append_batch(&partition, &batch).await?;
                batches.push((partition, batch, offset, record_id));
            }
        }
        let offsets = BTreeMap::from([(get_partition("wide"), 7)]);
        let groups = Vec::from_iter((0..40).map(|index| format!("group-{index}")));
        for group in &groups {
            client.commit_group_offsets(group, &offsets).await?;
        }

        scenario.join_spare_nodes().await?;
        wait_until(3 * TIMEOUT, async || {
            client.invalidate_topic_metadata("wide");
            let metadata = client.try_get_topic_metadata("wide").await?;
            let count_led =
                |id| metadata.partitions.iter().filter(|p| p.leader == Some(id)).count();
            let counts = Vec::from_iter((1..=9).map(count_led));
            ensure!(counts.iter().all(|count| (3..=5).contains(count)), "{counts:?}");
            Ok(())
        })
        .await?;
        for (partition, batch, offset, record_id) in &batches {
            assert_eq!(scenario.append_batch(partition, batch).await?, *offset, "a retry");
            scenario.check_first_batch(partition, *offset, *record_id).await?;
        }
        let mut coordinators = BTreeSet::new();
        for group in &groups {
            assert_eq!(client.fetch_group_offsets(group, None).await?, offsets);
            coordinators.insert(client.find_coordinator(group).await?);
        }
        assert!(coordinators.len() > 6, "{coordinators:?}");
        Ok(())
    });
}

const MAX_SPLIT_TAILS: u64 = 5;

async fn write_tails(scenario: &Scenario, indexes: std::ops::Range<i32>) -> Result<()> {
    for index in indexes {
        let batch = scenario.prepare_batch(0..1).await?;
        scenario.append_batch(&TopicPartition::new(FORK, index), &batch).await?;
    }
    Ok(())
}

/// Runs `test` with the topic `wide`, whose partitions are written, and its [`FORK`].
fn run_with_tail_limit(
    shard_count: u32,
    partition_count: i32,
    test: impl AsyncFn(&Scenario) -> Result<()>,
) {
    let mut settings = create_settings(3, 3, shard_count);
    settings.node_config.max_split_tails = MAX_SPLIT_TAILS;
    run_scenario_with(&settings, async |scenario| {
        scenario.client.create_topic("wide", partition_count, &[]).await?;
        for index in 0..partition_count {
            let batch = scenario.prepare_batch(0..1).await?;
            scenario.append_batch(&TopicPartition::new("wide", index), &batch).await?;
        }
        scenario.create_fork(FORK, "wide").await?;
        test(scenario).await
    });
}

#[test]
fn shard_with_too_many_tails_is_split_only_after_their_forks_are_dropped() {
    run_with_tail_limit(3, 36, async |scenario| {
        write_tails(scenario, 0..36).await?;
        let error = scenario.split_shard(0, 0).await.unwrap_err().to_string();
        ensure!(error.contains("max_split_tails is 5"), "{error}");
        scenario.join_spare_nodes().await?;
        sleep(TIMEOUT).await;
        let count_leaders = async || -> Result<usize> {
            scenario.client.invalidate_topic_metadata("wide");
            let metadata = scenario.client.get_topic_metadata("wide").await?;
            Ok(BTreeSet::from_iter(metadata.partitions.iter().map(|p| p.leader)).len())
        };
        ensure!(count_leaders().await? <= 3, "the controller has split a shard");
        scenario.client.delete_topic(FORK).await?;
        wait_until(TIMEOUT, async || {
            ensure!(count_leaders().await? > 3, "the controller has split no shard");
            Ok(())
        })
        .await
    });
}

/// Splits shard 0, whose tails rise from the limit to `tail_count` during the copies, and drops them.
async fn split_beside_new_tails(scenario: &Scenario, tail_count: i32) -> Result<()> {
    write_tails(scenario, 0..5).await?;
    let (leader, [follower, _]) = scenario.get_roles().await?;
    let (disk, directory) = (follower.host.get_disk(), follower.get_data_path("segments/1"));
    disk.set_write_failure(directory.clone(), std::io::ErrorKind::PermissionDenied, u64::MAX);
    let request = AdminRequest::SplitShard { shard_id: 0, first_partition: 6 };
    leader.execute_admin(request).await?;
    write_tails(scenario, 5..tail_count).await?;
    disk.set_write_failure(directory, std::io::ErrorKind::PermissionDenied, 0);
    scenario.cluster.wait_until_healthy().await?;
    scenario.check_first_batch(&TopicPartition::new(FORK, tail_count - 1), 1, 0).await?;
    Ok(scenario.client.delete_topic(FORK).await?)
}

#[test]
fn split_is_abandoned_if_its_parent_gains_too_many_tails_during_the_copies() {
    run_with_tail_limit(1, 21, async |scenario| {
        split_beside_new_tails(scenario, 21).await?;
        // A split that had moved those partitions could not be repeated.
        wait_until(TIMEOUT, async || scenario.split_shard(0, 6).await).await
    });
}

#[test]
fn started_split_finishes_with_four_times_the_tail_limit() {
    run_with_tail_limit(1, 21, async |scenario| {
        split_beside_new_tails(scenario, 20).await?;
        sleep(COLLECTION_TIMEOUT).await;
        let error = scenario.split_shard(0, 6).await.expect_err("the partitions have moved");
        ensure!(!error.to_string().contains("max_split_tails"), "{error}");
        Ok(())
    });
}

#[test]
fn child_keeps_what_a_fork_of_dropped_ancestors_pins() {
    run_scenario(async |scenario| {
        scenario.append_records(TOPIC, 0..300).await?;
        scenario.create_fork("middle", TOPIC).await?;
        scenario.append_records("middle", 300..600).await?;
        scenario.create_fork(FORK, "middle").await?;
        scenario.client.delete_topic("middle").await?;
        scenario.client.delete_topic(TOPIC).await?;
        scenario.client.create_topic("other", 1, &[]).await?;
        sleep(COLLECTION_TIMEOUT).await;
        scenario.split_shard(0, 0).await?;
        sleep(COLLECTION_TIMEOUT).await;
        scenario.restart_cluster().await?;
        scenario.check_records(FORK, 0..600).await?;
        scenario.wait_until_disks_hold_only(&[600]).await?;
        scenario.client.delete_topic(FORK).await?;
        scenario.cluster.wait_until_segments_are_deleted().await
    });
}

#[test]
fn parent_takes_the_partitions_of_later_topics_and_their_forks() {
    run_scenario(async |scenario| {
        scenario.split_shard(0, 0).await?;
        for name in ["first", "second"] {
            let fork = format!("{name}-fork");
            scenario.client.create_topic(name, 1, &[]).await?;
            scenario.append_records(name, 0..50).await?;
            scenario.create_fork(&fork, name).await?;
            scenario.append_records(&fork, 50..100).await?;
        }
        let error = scenario.split_shard(0, 0).await.unwrap_err();
        assert!(error.to_string().contains("was already split"), "{error}");
        scenario.restart_cluster().await?;
        scenario.check_records("first-fork", 0..100).await?;
        scenario.check_records("second-fork", 0..100).await
    });
}

#[test]
fn shared_objects_stay_until_no_descendant_needs_them() {
    let mut settings = ClusterSettings::default();
    let config = &mut settings.node_config;
    config.object_store_url = Some(OBJECT_STORE_URL.into());
    (config.local_retention_ms, config.object_deletion_delay_ms, config.object_manifest_chunks) =
        (0, 0, 2);
    run_scenario_with(&settings, async |scenario| {
        for (shard_id, record_ids) in [(0, 0..800), (1, 800..1600)] {
            scenario.append_records(TOPIC, record_ids).await?;
            sleep(COLLECTION_TIMEOUT).await;
            scenario.split_shard(shard_id, 0).await?;
        }
        scenario.cluster.wait_until_segments_are_deleted().await?;
        sleep(TIMEOUT).await;
        assert_eq!(scenario.cluster.get_node(1).get_cluster_status().await?.problems, [""; 0]);
        scenario.restart_cluster().await?;
        scenario.check_records(TOPIC, 0..1600).await?;
        scenario.client.delete_topic(TOPIC).await?;
        scenario.cluster.wait_until_objects_are_deleted().await
    });
}

#[test]
fn power_loss_at_any_step_of_a_split_loses_nothing() {
    run_scenario(async |scenario| {
        for shard_id in 0..12 {
            let end_id = 50 * (i64::from(shard_id) + 1);
            scenario.append_records(TOPIC, end_id - 50..end_id).await?;
            let (leader, _) = scenario.get_roles().await?;
            let (partition, connection) = (get_partition(TOPIC), scenario.connect(leader).await?);
            leader.execute_admin(AdminRequest::SplitShard { shard_id, first_partition: 0 }).await?;
            let error = loop {
                match connection.list_offset(&partition, OffsetQuery::Latest).await {
                    Ok(result) => assert_eq!(result.offset, end_id),
                    Err(error) => break error,
                }
                sleep(Duration::from_millis(1)).await;
            };
            assert_eq!(error.get_code(), Some(ResponseError::NotLeaderOrFollower));
            sleep(Duration::from_millis(10 * u64::from(shard_id))).await;
            scenario.restart_cluster().await?;
            scenario.check_records(TOPIC, 0..end_id).await?;
        }
        Ok(())
    });
}
