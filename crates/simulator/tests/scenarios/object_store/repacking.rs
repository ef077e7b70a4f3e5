//! Objects that several logs share.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use forklog_client::{BatchBuilder, Compression, ForkOptions, OffsetQuery, TopicPartition};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::time::sleep;

use super::stalls::{read_record, start_replay_node};
use super::*;

#[test]
fn the_tail_of_a_dropped_fork_leaves_an_object_that_it_shares() {
    const DROPPED_ID: i64 = 7_654_321;
    const KEPT_ID: i64 = 8_765_439;
    let settings = create_settings(|config| config.segment_size_kb = Some(256));
    run_scenario_with(&settings, async |scenario| {
        for (name, record_id) in [("dropped", DROPPED_ID), ("kept", KEPT_ID)] {
            scenario.create_fork(name, TOPIC).await?;
            scenario.append_distinct_keys(name, record_id..record_id + 1).await?;
        }
        scenario.append_distinct_keys(TOPIC, 0..6000).await?;
        scenario.wait_until_uploaded().await?;
        let shared_url = scenario.find_object_with_key(DROPPED_ID);
        ensure!(shared_url.is_some() && shared_url == scenario.find_object_with_key(KEPT_ID));
        scenario.client.delete_topic("dropped").await?;
        sleep(TIMEOUT).await;
        ensure!(scenario.find_object_with_key(DROPPED_ID).is_none());
        let expected = scenario.cluster.list_objects();
        scenario.restart_cluster().await?;
        sleep(TIMEOUT / 4).await;
        ensure!(scenario.cluster.list_objects() == expected, "an object was repacked again");
        scenario.check_records("kept", [KEPT_ID]).await
    });
}

#[test]
fn a_replay_node_reads_a_chunk_that_was_repacked_after_it_was_listed() {
    const KEPT_ID: i64 = 8_765_439;
    let settings = create_settings(|config| config.segment_size_kb = Some(256));
    let settings = ClusterSettings { spare_replay_node_count: 1, ..settings };
    run_scenario_with(&settings, async |scenario| {
        for (name, record_id) in [("dropped", 7_654_321), ("kept", KEPT_ID)] {
            scenario.create_fork(name, TOPIC).await?;
            scenario.append_distinct_keys(name, record_id..record_id + 1).await?;
        }
        scenario.append_distinct_keys(TOPIC, 0..6000).await?;
        scenario.wait_until_uploaded().await?;
        let old_url = scenario.find_object_with_key(KEPT_ID);
        let node = start_replay_node(scenario).await?;
        let (connection, partition) = (scenario.connect(node).await?, get_partition("kept"));
        // Each lookup keeps the log in the shard cache, and reads no chunk.
        connection.list_offset(&partition, OffsetQuery::Latest).await?;
        scenario.client.delete_topic("dropped").await?;
        for _ in 0..TIMEOUT.as_secs() {
            connection.list_offset(&partition, OffsetQuery::Latest).await?;
            sleep(Duration::from_secs(1)).await;
        }
        ensure!(scenario.find_object_with_key(7_654_321).is_none());
        ensure!(scenario.find_object_with_key(KEPT_ID) != old_url);
        read_record(node, "kept", 0).await?;
        assert_eq!(node.get_metric("object_damaged_reads_total")?, 0);
        Ok(())
    });
}

#[test]
fn a_dropped_partition_leaves_the_objects_of_a_pinned_manifest() {
    let mut settings = create_settings(|config| config.object_manifest_chunks = 2);
    settings.spare_replay_node_count = 1;
    run_scenario_with(&settings, async |scenario| {
        scenario.client.create_topic("wide", 2, &[]).await?;
        let producer = scenario.client.init_producer_id().await?;
        // No compression changes these bytes.
        let values: Vec<[u8; 128]> = StdRng::seed_from_u64(1).random_iter().take(200).collect();
        for (index, value) in (0..).zip(&values) {
            let batch =
                create_batch(producer, index * 5, i64::from(index * 5)..i64::from(index * 5 + 5));
            scenario.append_batch(&get_partition("wide"), &batch).await?;
            let mut builder = BatchBuilder::new();
            builder.append_record(0, None, Some(&value[..]), &[]);
            let batch = builder.finish(Compression::None, producer.create_stamp(index));
            scenario.append_batch(&TopicPartition::new("wide", 1), &batch).await?;
        }
        let count_stored_values = || {
            let objects = scenario.get_store().list_objects();
            let parts =
                BTreeSet::from_iter(objects.values().flat_map(|content| content.windows(16)));
            values.iter().filter(|value| parts.contains(&value[32..48])).count()
        };
        sleep(TIMEOUT).await;
        let objects = scenario.get_store().list_objects();
        ensure!(objects.values().any(|content| content.starts_with(b"FLOGMNFT")));
        ensure!(count_stored_values() > values.len() / 2);
        let options = ForkOptions { partitions: Some(vec![0]), ..ForkOptions::new("wide") };
        scenario.client.create_fork(FORK, &options).await?;
        let node = start_replay_node(scenario).await?;
        let connection = scenario.connect(node).await?;
        read_record(node, FORK, 999).await?;
        scenario.client.delete_topic("wide").await?;
        for _ in 0..2 * TIMEOUT.as_secs() {
            // It keeps the replaced manifests in the replay node's shard cache.
            connection.list_offset(&get_partition(FORK), OffsetQuery::Latest).await?;
            sleep(Duration::from_secs(1)).await;
        }
        let expected = scenario.cluster.list_objects();
        assert_eq!(count_stored_values(), 0);
        read_record(node, FORK, 0).await?;
        assert_eq!(node.get_metric("object_damaged_reads_total")?, 0);
        scenario.restart_cluster().await?;
        scenario.check_records(FORK, 0..1000).await?;
        sleep(TIMEOUT).await;
        ensure!(scenario.cluster.list_objects() == expected, "a manifest was repacked again");
        scenario.client.delete_topic(FORK).await?;
        scenario.cluster.wait_until_objects_are_deleted().await
    });
}

#[test]
fn a_dropped_topic_keeps_only_the_pinned_chunks_of_a_manifest() {
    const VALUE_COUNT: usize = 400;
    const INHERITED: std::ops::Range<usize> = 0..4;
    let mut settings = create_settings(|config| config.object_manifest_chunks = 8);
    settings.spare_replay_node_count = 1;
    run_scenario_with(&settings, async |scenario| {
        let (producer, partition) =
            (scenario.client.init_producer_id().await?, get_partition(TOPIC));
        // No compression changes these bytes.
        let values: Vec<[u8; 4096]> =
            StdRng::seed_from_u64(1).random_iter().take(VALUE_COUNT).collect();
        for (index, value) in (0..).zip(&values) {
            let mut builder = BatchBuilder::new();
            builder.append_record(0, None, Some(&value[..]), &[]);
            let batch = builder.finish(Compression::None, producer.create_stamp(index));
            scenario.append_batch(&partition, &batch).await?;
        }
        // By object: the indexes of its values.
        let list_stored_indexes = || {
            let indexes = BTreeMap::from_iter(values.iter().map(|value| &value[32..48]).zip(0..));
            let objects = scenario.get_store().list_objects();
            let list_indexes = |content: &[u8]| {
                Vec::<usize>::from_iter(content.windows(16).filter_map(|w| indexes.get(w).copied()))
            };
            Vec::from_iter(objects.values().map(|content| list_indexes(content)))
        };
        sleep(TIMEOUT).await;
        let objects = scenario.get_store().list_objects();
        ensure!(objects.values().any(|content| content.starts_with(b"FLOGMNFT")));
        let offsets = format!("0:{}", INHERITED.end);
        let configs = [("fork.parent", TOPIC), ("fork.offsets", &offsets)];
        let configs = configs.map(|(name, value)| (name.to_owned(), value.to_owned()));
        scenario.client.create_topic(FORK, -1, &configs).await?;
        let node = start_replay_node(scenario).await?;
        scenario.client.delete_topic(TOPIC).await?;
        sleep(2 * TIMEOUT).await;
        // A chunk has about four values, and the first manifest has eight chunks.
        let stored = BTreeSet::from_iter(list_stored_indexes().concat());
        ensure!(stored.last() < Some(&8), "the store has the values {stored:?}");
        let expected = scenario.cluster.list_objects();
        scenario.restart_cluster().await?;
        for offset in INHERITED {
            read_record(node, FORK, offset as i64).await?;
        }
        assert_eq!(node.get_metric("object_damaged_reads_total")?, 0);
        sleep(TIMEOUT).await;
        scenario.cluster.wait_until_healthy().await?;
        ensure!(scenario.cluster.list_objects() == expected, "a manifest was repacked again");
        scenario.client.delete_topic(FORK).await?;
        scenario.cluster.wait_until_objects_are_deleted().await
    });
}
