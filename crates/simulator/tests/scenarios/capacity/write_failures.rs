//! A node that cannot write repairs itself or hands over, and frees space without needing any.

use std::io::ErrorKind;
use std::ops::Range;

use anyhow::Result;
use forklog_api::RETENTION_BYTES;
use forklog_simenv::{DEFAULT_CAPACITY_BYTES, ObjectStoreFaults};
use forklog_simulator::{Node, OBJECT_STORE_URL};

use super::*;

/// The write cache is 1 MiB for each shard.
pub(super) fn create_settings(shard_count: u32) -> ClusterSettings {
    let mut settings = ClusterSettings::default();
    settings.node_config.initial_shard_count = Some(shard_count);
    settings.node_config.segment_size_kb = Some(256);
    settings.node_config.scrub_interval_ms = 3_600_000;
    settings
}

/// Appends about 400 kB/s to [`TOPIC`]. A thousand records take 210 kB.
pub(super) async fn append_paced_records(
    scenario: &Scenario,
    record_ids: Range<i64>,
) -> Result<()> {
    let producer = scenario.client.init_producer_id().await?;
    for first_id in record_ids.clone().step_by(100) {
        let sequence = (first_id - record_ids.start) as i32;
        let batch = create_batch(producer, sequence, first_id..first_id + 100);
        scenario.append_batch(&get_partition(TOPIC), &batch).await?;
        sleep(Duration::from_millis(50)).await;
    }
    Ok(())
}

pub(super) fn set_free_bytes(node: &Node, free_bytes: u64) {
    let disk = node.host.get_disk();
    disk.set_capacity_bytes(disk.get_used_bytes("/") + free_bytes);
}

#[test]
fn node_with_less_memory_than_its_peers_accepts_appends() {
    let mut settings = create_settings(3);
    (settings.node_config.memory_limit_mb, settings.node_config.segment_size_kb) = (256, None);
    run_scenario_with(&settings, async |scenario| {
        scenario.client.create_topic("other", 1, &[]).await?;
        scenario.cluster.wait_until_healthy().await?;
        let metadata = scenario.client.get_topic_metadata("other").await?;
        let mut small = scenario.cluster.get_node(metadata.get_leader(0)? as u32).clone();
        // Its write cache is 1 MiB.
        small.config.disk_limit_mb = Some(16);
        small.host.kill_process();
        small.start_server()?;
        ensure!(scenario.get_roles().await?.0.get_id() != small.get_id());
        append_paced_records(scenario, 0..10_000).await?;
        let batch = scenario.prepare_batch(0..10).await?;
        scenario.connect(&small).await?.produce(&get_partition("other"), batch).await?;
        Ok(())
    });
}

#[test]
fn deleted_directories_and_checkpoints_are_restored_on_a_running_node() {
    for entry in ["segments/0", "shards/checkpoints/0", "shards/checkpoints"] {
        run_scenario_with(&create_settings(1), async |scenario| {
            append_paced_records(scenario, 0..3000).await?;
            let (leader, followers) = scenario.get_roles().await?;
            leader.host.get_disk().remove_recursively(leader.get_data_path(entry))?;
            append_paced_records(scenario, 3000..12_000).await?;
            scenario.cluster.wait_until_healthy().await?;
            ensure!(!leader.host.get_disk().list_files(leader.get_data_path(entry)).is_empty());
            followers[0].host.kill_process();
            scenario.check_records(TOPIC, 0..12_000).await
        });
    }
}

#[test]
fn only_node_writes_its_deleted_checkpoint_again() {
    let mut settings = create_settings(1);
    settings.node_count = 1;
    for entry in ["shards/checkpoints/0", "shards/checkpoints"] {
        run_scenario_with(&settings, async |scenario| {
            let node = scenario.cluster.get_node(1);
            append_paced_records(scenario, 0..3000).await?;
            // The second deletion is of a file that an earlier process has created.
            for record_ids in [3000..12_000, 12_000..21_000] {
                node.host.get_disk().remove_recursively(node.get_data_path(entry))?;
                append_paced_records(scenario, record_ids.clone()).await?;
                scenario.restart_cluster().await?;
                scenario.check_records(TOPIC, 0..record_ids.end).await?;
            }
            Ok(())
        });
    }
}

#[test]
fn only_node_writes_its_corrupt_checkpoints_again() {
    let mut settings = create_settings(1);
    (settings.node_count, settings.node_config.scrub_interval_ms) = (1, 5000);
    run_scenario_with(&settings, async |scenario| {
        let node = scenario.cluster.get_node(1);
        let offsets = std::collections::BTreeMap::from([(get_partition(TOPIC), 7)]);
        append_paced_records(scenario, 0..3000).await?;
        scenario.create_fork(FORK, TOPIC).await?;
        scenario.append_records(FORK, 3000..3100).await?;
        scenario.client.commit_group_offsets("group", &offsets).await?;
        // Each group takes a checkpoint by then.
        sleep(Duration::from_secs(700)).await;
        // The second corruption is of an idle node.
        for record_ids in [3000..12_000, 12_000..12_000] {
            for path in ["shards/checkpoints/0", "controller/checkpoints/0"] {
                let (disk, path) = (node.host.get_disk(), node.get_data_path(path));
                for position in (0..disk.read_file(&path)?.len() as u64).step_by(64) {
                    disk.flip_bit(&path, position, 0)?;
                }
            }
            append_paced_records(scenario, record_ids.clone()).await?;
            sleep(Duration::from_secs(20)).await;
            scenario.restart_cluster().await?;
            scenario.check_records(TOPIC, 0..record_ids.end).await?;
            scenario.check_records(FORK, 0..3100).await?;
            assert_eq!(scenario.client.fetch_group_offsets("group", None).await?, offsets);
        }
        Ok(())
    });
}

#[test]
fn replica_that_cannot_write_hands_over_and_blocks_no_other_shard() {
    run_scenario_with(&create_settings(6), async |scenario| {
        scenario.client.create_topic("wide", 6, &[]).await?;
        let (leader, _) = scenario.get_roles().await?;
        let (disk, directory) = (leader.host.get_disk(), leader.get_data_path("segments/0"));
        disk.set_write_failure(directory.clone(), ErrorKind::ReadOnlyFilesystem, u64::MAX);
        append_paced_records(scenario, 0..50_000).await?;
        let successor = scenario.wait_for_successor(leader).await?;
        for index in 0..6 {
            let batch = scenario.prepare_batch(0..10).await?;
            scenario.append_batch(&TopicPartition::new("wide", index), &batch).await?;
        }
        let problems = successor.get_cluster_status().await?.problems;
        ensure!(problems.iter().any(|text| text.contains("not in sync")), "{problems:?}");

        disk.set_write_failure(directory, ErrorKind::ReadOnlyFilesystem, 0);
        scenario.cluster.wait_until_healthy().await?;
        successor.host.kill_process();
        scenario.check_records(TOPIC, 0..50_000).await
    });
}

#[test]
fn write_failure_of_all_replicas_leaves_a_leader_for_reads_and_deletions() {
    run_scenario_with(&create_settings(1), async |scenario| {
        for node in &scenario.cluster.nodes {
            let directory = node.get_data_path("segments");
            node.host.get_disk().set_write_failure(directory, ErrorKind::StorageFull, u64::MAX);
        }
        append_paced_records(scenario, 0..2000).await?;
        let (leader, _) = scenario.query_leader(&scenario.cluster.nodes[0]).await?;
        sleep(Duration::from_secs(10)).await;
        leader.host.kill_process();
        scenario.client.delete_records(&get_partition(TOPIC), 100).await?;
        scenario.check_records(TOPIC, 100..2000).await
    });
}

#[test]
fn full_leader_hands_over_and_frees_its_volume_after_a_deletion() {
    // The write cache is a 16th of the volume, as a node that starts on it would choose.
    let mut settings = create_settings(1);
    settings.node_config.segment_size_kb = Some(64);
    run_scenario_with(&settings, async |scenario| {
        append_paced_records(scenario, 0..13_000).await?;
        let (leader, _) = scenario.get_roles().await?;
        set_free_bytes(leader, 1 << 20);
        append_paced_records(scenario, 13_000..35_000).await?;
        scenario.client.delete_records(&get_partition(TOPIC), 34_000).await?;
        scenario.cluster.wait_until_healthy().await?;
        wait_until(COLLECTION_TIMEOUT, async || {
            ensure!(leader.get_segment_bytes() < 1 << 20, "{} bytes", leader.get_segment_bytes());
            Ok(())
        })
        .await?;
        scenario.check_records(TOPIC, 34_000..35_000).await
    });
}

#[test]
fn returning_node_frees_expired_segments_before_it_copies_new_ones() {
    run_scenario_with(&create_settings(1), async |scenario| {
        scenario.set_topic_config(RETENTION_BYTES, 4_000_000).await?;
        append_paced_records(scenario, 0..20_000).await?;
        let (_, [node, _]) = scenario.get_roles().await?;
        node.shut_down().await;
        set_free_bytes(node, 2 << 20);
        append_paced_records(scenario, 20_000..40_000).await?;
        sleep(COLLECTION_TIMEOUT).await;
        append_paced_records(scenario, 40_000..42_000).await?;
        node.start_server()?;
        scenario.cluster.wait_until_healthy().await?;
        node.host.get_disk().set_capacity_bytes(DEFAULT_CAPACITY_BYTES);
        Ok(())
    });
}

/// A follower lags while the leader uploads and folds its chunks, and deletes another topic.
/// `start_lag` must keep it from applying that. It is then the only survivor.
fn check_survivor_of_space_recovery(start_lag: impl AsyncFn(&Node) -> Result<()>) {
    let mut settings = create_settings(1);
    settings.node_config.segment_size_kb = Some(16);
    settings.node_config.object_store_url = Some(OBJECT_STORE_URL.into());
    settings.node_config.object_manifest_chunks = 2;
    settings.node_config.local_retention_ms = 0;
    settings.node_config.disk_limit_mb = Some(64);
    run_scenario_with(&settings, async |scenario| {
        let store = scenario.cluster.simulation.get_object_store();
        sleep(Duration::from_secs(5)).await;
        store.set_faults(ObjectStoreFaults { refusal_probability: 1.0, ..Default::default() });
        scenario.client.create_topic("deleted", 1, &[]).await?;
        scenario.append_records("deleted", 0..3000).await?;
        append_paced_records(scenario, 0..1000).await?;
        sleep(Duration::from_secs(2)).await;
        let (leader, [survivor, other]) = scenario.get_roles().await?;
        let stored_bytes = survivor.get_segment_bytes();
        start_lag(survivor).await?;
        append_paced_records(scenario, 1000..30_000).await?;
        scenario.client.delete_topic("deleted").await?;
        store.set_faults(Default::default());
        sleep(3 * TIMEOUT).await;
        ensure!(store.list_objects().values().any(|content| content.starts_with(b"FLOGMNFT")));
        if survivor.get_process_id().is_none() {
            survivor.start_server()?;
        }
        sleep(TIMEOUT).await;
        let kept_bytes = survivor.get_segment_bytes();
        ensure!(kept_bytes < stored_bytes / 2, "{kept_bytes} of {stored_bytes} bytes are kept");

        [leader, other].iter().for_each(|node| node.host.erase_disk());
        let disk = survivor.host.get_disk();
        disk.set_write_failure(survivor.get_data_path("shards"), ErrorKind::StorageFull, 0);
        disk.set_capacity_bytes(DEFAULT_CAPACITY_BYTES);
        scenario.cluster.start_servers()?;
        scenario.accept_data_loss().await?;
        let record_ids = scenario.read_records(TOPIC).await?;
        ensure!(record_ids.starts_with(&Vec::from_iter(0..1000)), "{} records", record_ids.len());
        Ok(())
    });
}

#[test]
fn full_follower_frees_deleted_chunks_and_keeps_folded_ones() {
    check_survivor_of_space_recovery(async |node| {
        // Space that the node frees does not become available.
        node.host.get_disk().set_capacity_bytes(0);
        Ok(())
    });
}

#[test]
fn failed_snapshot_installation_frees_deleted_chunks_and_keeps_folded_ones() {
    check_survivor_of_space_recovery(async |node| {
        node.shut_down().await;
        let directory = node.get_data_path("shards/checkpoints");
        node.host.get_disk().set_write_failure(directory, ErrorKind::StorageFull, u64::MAX);
        Ok(())
    });
}

#[test]
fn shortage_of_descriptors_stops_no_node() {
    run_scenario(async |scenario| {
        let disk = scenario.get_roles().await?.0.host.get_disk();
        let toggle_shortage = async {
            for index in 0..400 {
                disk.set_descriptors_exhausted(index % 20 == 0);
                sleep(Duration::from_millis(10)).await;
            }
            Ok(())
        };
        tokio::try_join!(biased; scenario.append_records(TOPIC, 0..3000), toggle_shortage)?;
        scenario.cluster.wait_until_healthy().await?;
        scenario.check_records(TOPIC, 0..3000).await
    });
}

#[test]
fn interrupted_wal_write_is_repeated() {
    run_scenario(async |scenario| {
        let (leader, _) = scenario.get_roles().await?;
        let directory = leader.get_data_path("shards/wal");
        leader.host.get_disk().set_write_failure(directory, ErrorKind::Interrupted, 3);
        scenario.append_records(TOPIC, 0..100).await?;
        scenario.cluster.wait_until_healthy().await?;
        scenario.check_records(TOPIC, 0..100).await
    });
}
