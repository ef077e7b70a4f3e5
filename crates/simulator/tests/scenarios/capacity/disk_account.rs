//! A follower that runs out of space keeps its reserve, and catches up once its shard is smaller.

use anyhow::Result;
use forklog_simenv::ObjectStoreFaults;
use forklog_simulator::{Node, OBJECT_STORE_URL};

use super::write_failures::{append_paced_records, create_settings, set_free_bytes};
use super::*;

const LIMIT_MB: u64 = 8;

/// Restarts a follower with `disk_limit_mb`. Returns it and the other follower.
async fn limit_follower(scenario: &Scenario) -> Result<(Node, &Node)> {
    let (_, [follower, other]) = scenario.get_roles().await?;
    let mut follower = follower.clone();
    follower.config.disk_limit_mb = Some(LIMIT_MB);
    follower.host.kill_process();
    follower.start_server()?;
    scenario.cluster.wait_until_healthy().await?;
    Ok((follower, other))
}

fn check_limit(node: &Node) -> Result<()> {
    let used_bytes = node.host.get_disk().get_used_bytes(&node.config.data_dir);
    ensure!(used_bytes <= LIMIT_MB << 20, "node {} uses {used_bytes} bytes", node.get_id());
    Ok(())
}

#[test]
fn follower_stays_within_its_limit_and_catches_up_after_a_deletion() {
    run_scenario_with(&create_settings(1), async |scenario| {
        let (follower, other) = limit_follower(scenario).await?;
        for first_id in (0..60_000).step_by(2000) {
            append_paced_records(scenario, first_id..first_id + 2000).await?;
            check_limit(&follower)?;
        }
        scenario.client.delete_records(&get_partition(TOPIC), 50_000).await?;
        scenario.cluster.wait_until_healthy().await?;
        check_limit(&follower)?;
        other.host.kill_process();
        append_paced_records(scenario, 60_000..61_000).await?;
        scenario.check_records(TOPIC, 50_000..61_000).await
    });
}

#[test]
fn returning_follower_copies_its_shard_only_once_that_fits() {
    run_scenario_with(&create_settings(1), async |scenario| {
        let (follower, _) = limit_follower(scenario).await?;
        follower.shut_down().await;
        append_paced_records(scenario, 0..45_000).await?;
        follower.start_server()?;
        sleep(Duration::from_secs(10)).await;
        check_limit(&follower)?;
        scenario.client.delete_records(&get_partition(TOPIC), 40_000).await?;
        scenario.cluster.wait_until_healthy().await?;
        check_limit(&follower)
    });
}

#[test]
fn follower_passes_its_limit_if_the_quorum_needs_it() {
    run_scenario_with(&create_settings(1), async |scenario| {
        let (follower, other) = limit_follower(scenario).await?;
        append_paced_records(scenario, 0..50_000).await?;
        check_limit(&follower)?;
        other.host.kill_process();
        append_paced_records(scenario, 50_000..52_000).await?;
        scenario.check_records(TOPIC, 0..52_000).await
    });
}

#[test]
fn wal_leaves_space_for_segments_on_a_volume_that_has_shrunk() {
    // The write cache is 4 MiB.
    let mut settings = create_settings(1);
    settings.node_config.segment_size_kb = Some(1024);
    run_scenario_with(&settings, async |scenario| {
        let (_, [follower, _]) = scenario.get_roles().await?;
        set_free_bytes(follower, 3 << 20);
        append_paced_records(scenario, 0..40_000).await?;
        scenario.client.delete_records(&get_partition(TOPIC), 40_000).await?;
        scenario.cluster.wait_until_healthy().await?;
        append_paced_records(scenario, 40_000..45_000).await?;
        scenario.cluster.wait_until_healthy().await?;
        scenario.check_records(TOPIC, 40_000..45_000).await
    });
}

#[test]
fn follower_that_an_outage_of_the_store_has_filled_evicts_after_it() {
    check_eviction_after_outage(|_| ());
}

#[test]
fn follower_whose_reserve_other_programs_have_taken_evicts_after_an_outage() {
    check_eviction_after_outage(|follower| set_free_bytes(follower, 0));
}

/// A known issue: the follower has no space for the checkpoint that records the uploads.
#[test]
#[should_panic(expected = "the replica of shard 0 is catching up")]
fn follower_whose_released_space_other_programs_take_evicts_after_an_outage() {
    check_eviction_after_outage(|follower| {
        let disk = follower.host.get_disk();
        let reserve_bytes = disk.get_used_bytes(follower.get_data_path("reserve.tmp"));
        disk.set_capacity_bytes(disk.get_used_bytes("/") - reserve_bytes);
    });
}

/// Fills a follower during an outage of the store, and calls `change_disk` before the outage ends.
fn check_eviction_after_outage(change_disk: impl Fn(&Node)) {
    let mut settings = create_settings(1);
    settings.node_config.segment_size_kb = Some(64);
    settings.node_config.object_store_url = Some(OBJECT_STORE_URL.into());
    (settings.node_config.local_retention_ms, settings.node_config.object_manifest_chunks) = (0, 4);
    run_scenario_with(&settings, async |scenario| {
        let store = scenario.cluster.simulation.get_object_store();
        sleep(Duration::from_secs(5)).await;
        store.set_faults(ObjectStoreFaults { refusal_probability: 1.0, ..Default::default() });
        let (_, [follower, other]) = scenario.get_roles().await?;
        set_free_bytes(follower, 4 << 20);
        append_paced_records(scenario, 0..30_000).await?;
        change_disk(follower);
        store.set_faults(Default::default());
        sleep(TIMEOUT).await;
        scenario.cluster.wait_until_healthy().await?;
        let byte_count = follower.get_segment_bytes();
        ensure!(byte_count < 1 << 20, "the follower keeps {byte_count} bytes");
        other.host.kill_process();
        scenario.check_records(TOPIC, 0..30_000).await
    });
}
