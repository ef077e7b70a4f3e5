use std::time::Duration;

use anyhow::{Context, Result, ensure};
use forklog_api::{Health, RETENTION_BYTES};
use forklog_client::OffsetQuery;
use forklog_server::Principal;
use forklog_simenv::{DEFAULT_CAPACITY_BYTES, DiskImage, INJECTED_SYNC_ERROR, Latency};
use forklog_simulator::{ClusterSettings, Node, wait_until};
use tokio::time::sleep;

use crate::scenario::*;

/// Commits a batch on the leader and one follower only, stops the leader, and makes that follower
/// forget the batch. If the follower then voted, the third node would lead without the batch.
async fn check_no_vote_after_data_loss(
    scenario: &Scenario,
    copy_disk: impl AsyncFn(&Node) -> DiskImage,
    lose_data: impl Fn(&Node, &DiskImage) -> Result<()>,
) -> Result<()> {
    scenario.append_records(TOPIC, 0..10).await?;
    let (leader, [damaged, lagging]) = scenario.get_roles().await?;
    let (partition, batch) = (get_partition(TOPIC), scenario.prepare_batch(10..20).await?);
    let image = copy_disk(damaged).await;
    sleep(Duration::from_secs(3)).await;
    scenario.cluster.isolate_node(lagging);
    assert_eq!(scenario.connect(leader).await?.produce(&partition, batch).await?, 10);

    leader.host.kill_process();
    damaged.host.kill_process();
    lose_data(damaged, &image)?;
    scenario.cluster.get_network().heal_links(1.0);
    damaged.start_server()?;
    for node in [damaged, lagging].into_iter().cycle().take(40) {
        sleep(Duration::from_millis(500)).await;
        if let Ok(connection) = scenario.connect(node).await {
            let result = connection.list_offset(&partition, OffsetQuery::Latest).await;
            assert!(result.is_err(), "node {} answered {result:?}", node.get_id());
        }
    }

    leader.start_server()?;
    scenario.cluster.wait_until_healthy().await?;
    // With the third node, the repaired node is the quorum.
    leader.host.kill_process();
    scenario.check_records(TOPIC, 0..20).await
}

fn restore_image(node: &Node, image: &DiskImage) -> Result<()> {
    node.host.restore_disk(image);
    Ok(())
}

pub fn flip_bit_in_record(node: &Node, directory: &str, record_id: i64) -> Result<()> {
    let (disk, value) = (node.host.get_disk(), create_value(record_id));
    let location = disk.list_files(node.get_data_path(directory)).into_iter().find_map(|path| {
        let content = disk.read_file(&path).ok()?;
        let suffix = &value.as_bytes()[value.len() - 8..];
        Some((path, content.windows(suffix.len()).position(|window| window == suffix)?))
    });
    let (path, position) =
        location.with_context(|| format!("no record {record_id} in {directory}"))?;
    Ok(disk.flip_bit(path, position as u64, 0)?)
}

/// Every batch is a blob.
fn create_blob_settings() -> ClusterSettings {
    let mut settings = ClusterSettings::default();
    settings.node_config.blob_min_batch_bytes = 64;
    settings.node_config.blob_min_rate_mb_s = 0;
    settings
}

async fn check_power_loss_at_acknowledgement(scenario: &Scenario) -> Result<()> {
    // A sync takes much longer than a round trip.
    let latency = Latency { delay_probability: 1.0, max_delay_ms: 20, ..Latency::default() };
    scenario.cluster.nodes.iter().for_each(|node| node.host.get_disk().set_latency(latency));
    for end_offset in [10, 20, 30] {
        scenario.append_records(TOPIC, end_offset - 10..end_offset).await?;
        scenario.restart_cluster().await?;
        scenario.check_records(TOPIC, 0..end_offset).await?;
    }
    Ok(())
}

#[test]
fn append_survives_a_power_loss_of_all_nodes_at_its_acknowledgement() {
    run_scenario(check_power_loss_at_acknowledgement);
}

#[test]
fn blob_survives_a_power_loss_of_all_nodes_at_its_acknowledgement() {
    run_scenario_with(&create_blob_settings(), check_power_loss_at_acknowledgement);
}

#[test]
fn retention_frees_blobs_that_the_wal_still_names_and_a_restart_needs_no_peer() {
    let settings = ClusterSettings { node_count: 1, ..create_blob_settings() };
    run_scenario_with(&settings, async |scenario| {
        scenario.append_records(TOPIC, 0..2000).await?;
        scenario.restart_cluster().await?;
        let node = &scenario.cluster.nodes[0];
        let blob_bytes = node.host.get_disk().get_used_bytes(node.get_data_path("segments/blobs"));
        ensure!(blob_bytes > 2000 * 200, "blob files have only {blob_bytes} bytes");
        scenario.set_topic_config(RETENTION_BYTES, 20_000).await?;
        sleep(COLLECTION_TIMEOUT).await;
        scenario.restart_cluster().await?;
        let query = scenario.client.list_offset(&get_partition(TOPIC), OffsetQuery::Earliest).await;
        let start_offset = query?.offset;
        scenario.check_records(TOPIC, start_offset..2000).await?;
        // Each sync of a blob takes a page here, and a file stays while any of its blobs lives.
        let used_bytes = node.get_segment_bytes();
        ensure!(used_bytes < blob_bytes / 4, "{used_bytes} bytes remain, of {blob_bytes}");
        Ok(())
    });
}

#[test]
fn wiped_node_does_not_vote_until_it_has_caught_up() {
    run_scenario(async |scenario| {
        check_no_vote_after_data_loss(scenario, async |_| DiskImage::default(), restore_image).await
    });
}

#[test]
fn node_restored_from_a_file_copy_does_not_vote_until_it_has_caught_up() {
    run_scenario(async |scenario| {
        let copy_disk = async |node: &Node| node.host.get_disk().copy_files().await;
        check_no_vote_after_data_loss(scenario, copy_disk, restore_image).await
    });
}

#[test]
fn node_restored_from_a_block_snapshot_does_not_vote_until_it_has_caught_up() {
    run_scenario(async |scenario| {
        let copy_disk = async |node: &Node| node.host.get_disk().take_snapshot();
        check_no_vote_after_data_loss(scenario, copy_disk, restore_image).await
    });
}

#[test]
fn node_restored_in_place_does_not_vote_although_no_reachable_peer_can_detect_it() {
    run_scenario(async |scenario| {
        let (_, [_, lagging]) = scenario.get_roles().await?;
        // The third node hears nothing after the copy, and the files keep their identities.
        let copy_disk = async |node: &Node| {
            scenario.cluster.isolate_node(lagging);
            sleep(Duration::from_secs(1)).await;
            node.host.get_disk().take_snapshot()
        };
        let restore_in_place = |node: &Node, image: &DiskImage| {
            node.host.restore_disk_in_place(image);
            Ok(())
        };
        check_no_vote_after_data_loss(scenario, copy_disk, restore_in_place).await
    });
}

#[test]
fn flipped_bit_in_the_last_acknowledged_wal_entry_is_not_taken_for_a_torn_tail() {
    let flip_bit = |node: &Node, _: &DiskImage| flip_bit_in_record(node, "shards/wal", 15);
    run_scenario(async |scenario| {
        check_no_vote_after_data_loss(scenario, async |_| DiskImage::default(), flip_bit).await
    });
}

#[test]
fn node_with_a_corrupt_blob_does_not_vote_until_it_has_caught_up() {
    let flip_bit = |node: &Node, _: &DiskImage| {
        ensure!(flip_bit_in_record(node, "shards/wal", 15).is_err(), "the WAL has the record too");
        flip_bit_in_record(node, "segments/blobs", 15)
    };
    let mut settings = create_blob_settings();
    // A full WAL file would have the entry copied forward, after which its blob is not needed.
    settings.node_config.wal_file_size_kb = Some(1024);
    run_scenario_with(&settings, async |scenario| {
        check_no_vote_after_data_loss(scenario, async |_| DiskImage::default(), flip_bit).await
    });
}

#[test]
fn single_node_with_a_corrupt_wal_refuses_to_start_and_changes_no_file() {
    let settings = ClusterSettings { node_count: 1, ..ClusterSettings::default() };
    run_scenario_with(&settings, async |scenario| {
        scenario.append_records(TOPIC, 0..30).await?;
        let node = &scenario.cluster.nodes[0];
        node.host.kill_process();
        flip_bit_in_record(node, "shards/wal", 15)?;
        let disk = node.host.get_disk();
        let read_wal = || {
            let paths = disk.list_files(node.get_data_path("shards/wal")).into_iter();
            paths.map(|path| disk.read_file(path)).collect::<Result<Vec<_>, _>>()
        };
        let wal_files = read_wal()?;

        // `Node::start_server` would report the refusal as a failure of the scenario.
        for _ in 0..2 {
            let start =
                forklog_server::start_node(node.host.start_process(), node.config.clone(), None);
            let error = start.await.err().context("the node started")?;
            assert!(format!("{error:#}").contains("no peer has a copy"), "{error:#}");
            sleep(Duration::from_secs(1)).await;
        }
        assert!(read_wal()? == wal_files, "a WAL file was changed");
        Ok(())
    });
}

#[test]
fn flipped_bit_anywhere_in_a_segment_is_never_served_and_is_repaired() {
    run_scenario(async |scenario| {
        scenario.append_records(TOPIC, 0..300).await?;
        let (leader, _) = scenario.get_roles().await?;
        let disk = leader.host.get_disk();
        let path = disk.list_files(leader.get_data_path("segments")).remove(0);
        let original = disk.read_file(&path)?;
        for position in (0..8).map(|index| index * (original.len() - 1) / 7) {
            disk.flip_bit(&path, position as u64, 3)?;
            scenario.restart_cluster().await?;
            scenario.check_records(TOPIC, 0..300).await?;
            wait_until(TIMEOUT, async || {
                ensure!(disk.read_file(&path)? == original, "{path:?}:{position} is corrupt");
                Ok(())
            })
            .await?;
        }
        Ok(())
    });
}

#[test]
fn corrupt_checkpoint_does_not_make_live_data_look_unreferenced() {
    run_scenario(async |scenario| {
        scenario.append_records(TOPIC, 0..1000).await?;
        scenario.create_fork(FORK, TOPIC).await?;
        scenario.client.delete_records(&get_partition(TOPIC), 500).await?;
        for node in &scenario.cluster.nodes {
            for directory in ["shards/checkpoints", "controller/checkpoints"] {
                let (disk, path) = (node.host.get_disk(), node.get_data_path(directory));
                let flip_bit = async || disk.flip_random_bit(&path).context("no checkpoint");
                wait_until(10 * TIMEOUT, flip_bit).await?;
            }
            let segment_bytes = node.get_segment_bytes();
            node.host.kill_process();
            scenario.cluster.isolate_node(node);
            node.start_server()?;
            sleep(Duration::from_secs(10)).await;
            assert!(node.get_segment_bytes() >= segment_bytes, "segments were deleted");
            scenario.cluster.get_network().heal_links(1.0);
            scenario.cluster.wait_until_healthy().await?;
        }
        scenario.restart_cluster().await?;
        scenario.check_records(TOPIC, 500..1000).await?;
        scenario.check_records(FORK, 0..1000).await
    });
}

#[test]
fn failed_sync_stops_the_node() {
    run_scenario(async |scenario| {
        let (leader, _) = scenario.get_roles().await?;
        leader.host.get_disk().set_sync_failure(true);
        scenario.append_records(TOPIC, 0..100).await?;
        assert!(leader.host.get_stop_reason().context("no stop")?.contains(INJECTED_SYNC_ERROR));
        scenario.restart_cluster().await?;
        scenario.check_records(TOPIC, 0..100).await
    });
}

#[test]
fn full_disks_give_an_explicit_error_and_recover_when_space_returns() {
    run_scenario(async |scenario| {
        let connection = scenario.connect(scenario.get_roles().await?.0).await?;
        let (partition, producer) =
            (get_partition(TOPIC), scenario.client.init_producer_id().await?);
        let disks = Vec::from_iter(scenario.cluster.nodes.iter().map(|node| node.host.get_disk()));
        disks.iter().for_each(|disk| disk.set_capacity_bytes(disk.get_used_bytes("/") + 100_000));
        let mut offset = 0;
        let (batch, error) = loop {
            ensure!(offset < 100_000, "{offset} records were acknowledged on full disks");
            let batch = create_batch(producer, offset as i32, offset..offset + 10);
            offset += 10;
            if let Err(error) = connection.produce(&partition, batch.clone()).await {
                break (batch, error);
            }
        };
        assert!(error.get_code().is_some() && error.is_retriable(), "{error}");

        disks.iter().for_each(|disk| disk.set_capacity_bytes(DEFAULT_CAPACITY_BYTES));
        scenario.append_batch(&partition, &batch).await?;
        scenario.check_records(TOPIC, 0..offset).await
    });
}

#[test]
fn status_names_the_replica_that_an_undetected_rollback_leaves_diverged() {
    // The new leader's log ends before, and far after, the end of the intact one.
    for (end_id, is_restarted) in [(100, false), (600, false), (600, true)] {
        run_scenario(async |scenario| {
            scenario.append_records(TOPIC, 0..10).await?;
            let (intact, [restored, lagging]) = scenario.get_roles().await?;
            scenario.cluster.isolate_node(lagging);
            sleep(Duration::from_secs(1)).await;
            let image = restored.host.get_disk().take_snapshot();
            scenario.append_records(TOPIC, 10..100).await?;

            intact.host.kill_process();
            restored.host.restore_disk(&image);
            // The frames that wait for the third node would expose the rollback.
            lagging.host.cut_power();
            scenario.cluster.get_network().heal_links(1.0);
            [restored, lagging].into_iter().try_for_each(Node::start_server)?;
            scenario.check_records(TOPIC, 0..10).await?;
            scenario.append_records(TOPIC, 100..end_id).await?;
            if is_restarted {
                sleep(Duration::from_secs(1)).await;
                [restored, lagging].iter().for_each(|node| node.host.kill_process());
                [restored, lagging].into_iter().try_for_each(Node::start_server)?;
                scenario.append_records(TOPIC, end_id..end_id + 10).await?;
            }
            intact.start_server()?;

            let expected = format!("node {} has diverged", intact.get_id());
            wait_until(TIMEOUT, async || {
                let problems = lagging.get_cluster_status().await?.problems;
                let is_named = |text: &String| text.contains(&expected) && text.contains("shard 0");
                ensure!(problems.iter().any(is_named), "{problems:?}");
                Ok(())
            })
            .await
        });
    }
}

#[test]
fn hung_disks_make_the_status_unavailable_and_the_leader_not_ready() {
    for node_count in [1, 3] {
        let settings = ClusterSettings { node_count, ..ClusterSettings::default() };
        run_scenario_with(&settings, async |scenario| {
            sleep(Duration::from_secs(5)).await;
            let (leader, _) = scenario.query_leader(&scenario.cluster.nodes[0]).await?;
            let hung_nodes = if node_count == 1 {
                vec![leader]
            } else {
                scenario.cluster.list_other_nodes(leader)
            };
            hung_nodes.iter().for_each(|node| node.host.get_disk().set_hung(true));
            sleep(Duration::from_secs(5)).await;
            let status = leader.get_cluster_status().await?;
            assert_eq!(status.health, Health::Unavailable, "{status:?}");
            assert!(leader.check_readiness().is_err());
            let is_controller = |text: &String| text.contains("the controller is");
            assert!(status.problems.iter().any(is_controller), "{status:?}");
            hung_nodes.iter().for_each(|node| node.host.get_disk().set_hung(false));
            scenario.cluster.wait_until_healthy().await
        });
    }
}

#[test]
fn survivor_with_a_slow_disk_elects_a_leader() {
    run_scenario(async |scenario| {
        let (leader, followers) = scenario.get_roles().await?;
        let latency = Latency { delay_probability: 1.0, max_delay_ms: 1000, ..Latency::default() };
        followers.iter().for_each(|node| node.host.get_disk().set_latency(latency));
        leader.host.kill_process();
        scenario.wait_for_successor(leader).await.map(drop)
    });
}

#[test]
fn chunks_that_are_deleted_during_a_rebuild_are_not_taken_for_damage() {
    let mut settings = ClusterSettings::default();
    settings.node_config.segment_size_kb = Some(64);
    run_scenario_with(&settings, async |scenario| {
        let names = Vec::from_iter((0..12).map(|index| format!("fork-{index}")));
        for name in &names {
            scenario.create_fork(name, TOPIC).await?;
            scenario.append_records(name, 0..150).await?;
            scenario.append_records(TOPIC, 0..150).await?;
        }
        // The peers then have no entries in memory, and send a snapshot.
        scenario.restart_cluster().await?;
        let (_, [node, other_source]) = scenario.get_roles().await?;
        node.host.erase_disk();
        node.start_server()?;
        while node.host.get_disk().list_files(node.get_data_path("segments")).is_empty() {
            sleep(Duration::from_millis(1)).await;
        }
        node.host.set_paused(true);
        for name in &names {
            scenario.client.delete_topic(name).await?;
        }
        sleep(Duration::from_secs(15)).await;
        other_source.host.kill_process();
        node.host.set_paused(false);

        for _ in 0..500 {
            sleep(Duration::from_millis(10)).await;
            let metrics = node.get_server()?.1.encode_metrics(&Principal::create_local_admin());
            assert!(metrics.contains("\nforklog_damaged_segments 0\n"));
        }
        other_source.start_server()?;
        scenario.cluster.wait_until_healthy().await
    });
}
