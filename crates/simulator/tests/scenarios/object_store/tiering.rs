//! Uploads, eviction, and reads of what only the store has.

use std::time::Duration;

use forklog_api::LOCAL_RETENTION_MS;
use forklog_client::{FetchOptions, ForkOptions, OffsetQuery};
use forklog_simenv::ObjectStoreFaults;
use tokio::time::{Instant, sleep};

use super::*;

#[test]
fn followers_write_each_byte_once() {
    run_store_scenario(async |scenario| {
        let (leader, _) = scenario.get_roles().await?;
        scenario.append_evicted_records(0..2000).await?;
        let stored_bytes = scenario.cluster.list_objects().values().sum::<usize>() as u64;
        assert!(
            STORED_RECORD_BYTES.contains(&(stored_bytes / 2000)),
            "{stored_bytes} bytes are stored"
        );
        // The rest is the owner object.
        assert!(scenario.get_store().get_counts().written_bytes < stored_bytes + 2000);
        assert_eq!(leader.get_metric("object_written_bytes_total")?, 0);
        scenario.restart_cluster().await?;
        scenario.check_records(TOPIC, 0..2000).await
    });
}

#[test]
fn local_copies_serve_reads_until_their_retention_ends() {
    run_store_scenario(async |scenario| {
        scenario.set_topic_config(LOCAL_RETENTION_MS, 200_000).await?;
        let start_time = Instant::now();
        scenario.append_records(TOPIC, 0..1000).await?;
        scenario.wait_until_uploaded().await?;
        scenario.restart_cluster().await?;
        let faults = ObjectStoreFaults { hang_probability: 1.0, ..Default::default() };
        scenario.get_store().set_faults(faults);
        scenario.check_records(TOPIC, 0..1000).await?;
        scenario.get_store().set_faults(Default::default());
        tokio::time::sleep_until(start_time + Duration::from_secs(195)).await;
        assert!(scenario.cluster.nodes.iter().all(|node| node.get_segment_bytes() > 200_000));
        scenario.cluster.wait_until_segments_are_deleted().await
    });
}

#[test]
fn a_snapshot_carries_no_uploaded_chunk() {
    let settings = create_settings(|config| config.local_retention_ms = 3_600_000);
    run_scenario_with(&settings, async |scenario| {
        scenario.append_records(TOPIC, 0..2000).await?;
        for node in &scenario.cluster.nodes {
            scenario.wait_until_uploaded().await?;
            assert!(node.get_segment_bytes() > 400_000);
            node.host.erase_disk();
            node.start_server()?;
            scenario.cluster.wait_until_healthy().await?;
            assert!(node.get_segment_bytes() < 50_000);
        }
        // Each new disk has inherited the ownership of the prefix.
        scenario.wait_until_uploaded().await?;
        scenario.check_records(TOPIC, 0..2000).await
    });
}

#[test]
fn disk_pressure_evicts_before_local_retention_ends() {
    let settings = create_settings(|config| {
        (config.local_retention_ms, config.disk_limit_mb) = (3_600_000, Some(4));
        config.segment_size_kb = Some(64);
    });
    run_scenario_with(&settings, async |scenario| {
        // 7.5 MB in all.
        for first_id in (0..35_000).step_by(100) {
            let batch = scenario.prepare_batch(first_id..first_id + 100).await?;
            scenario.append_batch(&get_partition(TOPIC), &batch).await?;
            sleep(Duration::from_millis(300)).await;
            for node in &scenario.cluster.nodes {
                assert_eq!(node.get_metric("disk_full")?, 0, "at record {first_id}");
            }
        }
        assert!(scenario.cluster.nodes.iter().all(|node| node.get_segment_bytes() > 100_000));
        scenario.create_fork(FORK, TOPIC).await?;
        scenario.check_records(FORK, 0..35_000).await
    });
}

#[test]
fn manifests_serve_reads_time_lookups_and_fork_points() {
    let settings = create_settings(|config| config.object_manifest_chunks = 8);
    run_scenario_with(&settings, async |scenario| {
        scenario.append_evicted_records(0..8000).await?;
        sleep(Duration::from_secs(40)).await;
        let objects = scenario.get_store().list_objects().into_values();
        assert!(objects.filter(|content| content.starts_with(b"FLOGMNFT")).count() > 15);
        scenario.restart_cluster().await?;
        scenario.check_records(TOPIC, 0..8000).await?;
        // A record's timestamp is its ID.
        for timestamp in [0, 319, 320, 1234, 5555] {
            let query = OffsetQuery::Timestamp(timestamp);
            let found = scenario.client.list_offset(&get_partition(TOPIC), query).await?;
            assert_eq!(found.offset, timestamp);
        }
        let options = ForkOptions { timestamp: Some(1234), ..ForkOptions::new(TOPIC) };
        scenario.client.create_fork(FORK, &options).await?;
        scenario.append_records(FORK, 9000..9200).await?;
        scenario.cluster.wait_until_segments_are_deleted().await?;
        scenario.check_records(FORK, (0..1234).chain(9000..9200)).await
    });
}

#[test]
fn read_ahead_of_a_fork_reports_no_manifest_as_corrupt() {
    let settings = create_settings(|config| config.object_manifest_chunks = 8);
    run_scenario_with(&settings, async |scenario| {
        scenario.append_evicted_records(0..8000).await?;
        sleep(Duration::from_secs(40)).await;
        scenario.restart_cluster().await?;
        scenario.create_fork(FORK, TOPIC).await?;
        scenario.check_records(FORK, 0..8000).await?;
        sleep(Duration::from_secs(1)).await;
        for node in &scenario.cluster.nodes {
            assert_eq!(node.get_metric("object_damaged_reads_total")?, 0);
        }
        Ok(())
    });
}

#[test]
fn a_follower_reports_no_damage_for_a_segment_that_it_has_not_written_yet() {
    run_store_scenario(async |scenario| {
        scenario.wait_until_uploaded().await?;
        let (_, followers) = scenario.get_roles().await?;
        // The leader and the other follower are the quorum.
        for (first_id, follower) in (0..).step_by(200).zip(followers.iter().cycle().take(8)) {
            follower.host.get_disk().set_hung(true);
            scenario.append_records(TOPIC, first_id..first_id + 200).await?;
            for step in 0..300 {
                follower.host.get_disk().set_hung(step < 100);
                sleep(Duration::from_millis(10)).await;
                assert_eq!(follower.get_metric("damaged_segments")?, 0);
            }
        }
        scenario.cluster.wait_until_segments_are_deleted().await
    });
}

#[test]
fn read_ahead_joins_the_requests_for_small_chunks() {
    run_store_scenario(async |scenario| {
        // 200 chunks.
        scenario.append_evicted_records(0..8000).await?;
        scenario.restart_cluster().await?;
        let (leader, _) = scenario.get_roles().await?;
        let fixed_delay = Duration::from_millis(30);
        scenario.get_store().set_faults(ObjectStoreFaults { fixed_delay, ..Default::default() });
        scenario.check_records(TOPIC, 0..8000).await?;
        let request_count = leader.get_metric("object_requests_total{kind=\"get\"}")?;
        assert!(request_count < 100, "{request_count} requests");
        assert!(leader.get_metric("object_read_bytes_total")? < 8000 * 230);
        Ok(())
    });
}

#[test]
fn read_ahead_serves_a_reader_of_single_blocks() {
    let settings = create_settings(|config| {
        (config.segment_size_kb, config.memory_limit_mb) = (Some(2048), 256)
    });
    run_scenario_with(&settings, async |scenario| {
        // 30 batches of one block each.
        let partition = get_partition(TOPIC);
        for first_id in (0..15_000).step_by(500) {
            scenario
                .append_batch(&partition, &scenario.prepare_batch(first_id..first_id + 500).await?)
                .await?;
        }
        scenario.append_evicted_records(15_000..21_000).await?;
        scenario.restart_cluster().await?;
        let (leader, _) = scenario.get_roles().await?;
        let count_requests = || leader.get_metric("object_requests_total{kind=\"get\"}");
        let (connection, earlier_count) = (scenario.connect(leader).await?, count_requests()?);
        for offset in (0..15_000).step_by(500) {
            let options = FetchOptions { max_bytes: 1, ..FetchOptions::default() };
            assert_eq!(
                connection.fetch(&partition, offset, options).await?.next_offset,
                offset + 500
            );
        }
        let request_count = count_requests()? - earlier_count;
        assert!(request_count < 12, "{request_count} requests");
        Ok(())
    });
}
