//! What forks keep on disk, and what dropping them frees.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use forklog_api::RETENTION_MS;
use forklog_client::ForkOptions;
use forklog_client::protocol::messages::ListGroupsRequest;
use forklog_simulator::{Node, wait_until};
use tokio::time::sleep;

use crate::scenario::*;

/// Returns the number of segment files and their allocated bytes.
fn measure_segments(node: &Node) -> (usize, u64) {
    let paths = node.host.get_disk().list_files(node.get_data_path("segments"));
    (paths.len(), node.get_segment_bytes())
}

async fn check_disk_returns_to_level_without_forks(
    scenario: &Scenario,
    stopped_node: Option<&Node>,
) -> Result<()> {
    let measure_nodes = || Vec::from_iter(scenario.cluster.nodes.iter().map(measure_segments));
    scenario.client.create_topic("archive", 1, &[]).await?;
    scenario.append_records("archive", 0..300).await?;
    scenario.set_topic_config(RETENTION_MS, 10_000).await?;
    scenario.append_records(TOPIC, 0..1000).await?;
    sleep(2 * COLLECTION_TIMEOUT).await;
    let expected_levels = measure_nodes();

    let names = Vec::from_iter((0..10).map(|index| format!("fork-{index}")));
    for (index, name) in names.iter().enumerate() {
        let first_id = 1000 + 100 * index as i64;
        scenario.append_records(TOPIC, first_id..first_id + 100).await?;
        scenario.create_fork(name, if index % 2 == 0 { TOPIC } else { &names[index - 1] }).await?;
        scenario.append_records(name, 0..100).await?;
    }
    sleep(2 * COLLECTION_TIMEOUT).await;
    scenario.check_records(TOPIC, []).await?;
    let levels = measure_nodes();
    assert!(levels.iter().zip(&expected_levels).all(|(level, expected)| level.1 > 2 * expected.1));

    stopped_node.inspect(|node| node.host.cut_power());
    for name in &names {
        scenario.client.delete_topic(name).await?;
    }
    if let Some(node) = stopped_node {
        sleep(2 * COLLECTION_TIMEOUT).await;
        node.start_server()?;
    }
    wait_until(COLLECTION_TIMEOUT, async || {
        let levels = measure_nodes();
        ensure!(levels == expected_levels, "expected {expected_levels:?}, but got {levels:?}");
        Ok(())
    })
    .await?;
    scenario.check_records("archive", 0..300).await
}

#[test]
fn disk_returns_to_the_level_without_forks_after_all_are_dropped() {
    run_scenario(async |scenario| check_disk_returns_to_level_without_forks(scenario, None).await);
}

#[test]
fn node_that_was_down_during_the_drops_frees_its_disk() {
    run_scenario(async |scenario| {
        let (leader, _) = scenario.get_roles().await?;
        check_disk_returns_to_level_without_forks(scenario, Some(leader)).await
    });
}

#[test]
fn old_fork_keeps_only_its_own_prefix() {
    run_scenario(async |scenario| {
        for (name, start) in [("older", 0), ("newer", 2000)] {
            scenario.append_records(TOPIC, start..start + 205).await?;
            scenario.create_fork(name, TOPIC).await?;
            scenario.append_records(TOPIC, start + 205..start + 2000).await?;
            scenario.client.delete_records(&get_partition(TOPIC), start + 2000).await?;
        }
        scenario.wait_until_disks_hold_only(&[205, 205]).await?;
        sleep(COLLECTION_TIMEOUT).await;
        scenario.restart_cluster().await?;
        scenario.check_records("older", 0..205).await?;
        scenario.check_records("newer", 2000..2205).await
    });
}

#[test]
fn dropped_ancestor_keeps_only_what_descendants_read() {
    run_scenario(async |scenario| {
        scenario.append_records(TOPIC, 0..100).await?;
        scenario.create_fork("parent", TOPIC).await?;
        scenario.append_records("parent", 100..2000).await?;
        for (name, parent, offset) in [("child", "parent", 1005), ("grandchild", "child", 255)] {
            let mut options = ForkOptions::new(parent);
            options.offsets.insert(0, offset);
            scenario.client.create_fork(name, &options).await?;
        }
        scenario.client.delete_records(&get_partition(TOPIC), 100).await?;

        for (dropped, reader, end_offset) in
            [("parent", "child", 1005), ("child", "grandchild", 255)]
        {
            scenario.client.delete_topic(dropped).await?;
            scenario.wait_until_disks_hold_only(&[end_offset]).await?;
            sleep(COLLECTION_TIMEOUT).await;
            scenario.restart_cluster().await?;
            scenario.check_records(reader, 0..end_offset).await?;
        }
        scenario.client.delete_topic("grandchild").await?;
        scenario.wait_until_disks_hold_only(&[]).await
    });
}

#[test]
fn disk_is_freed_within_30_seconds_of_the_last_pin() {
    run_scenario(async |scenario| {
        scenario.append_records(TOPIC, 0..1000).await?;
        scenario.create_fork("first", TOPIC).await?;
        scenario.create_fork("last", TOPIC).await?;
        scenario.client.delete_records(&get_partition(TOPIC), 1000).await?;
        scenario.client.delete_topic("first").await?;
        sleep(2 * COLLECTION_TIMEOUT).await;
        scenario.restart_cluster().await?;
        scenario.check_records("last", 0..1000).await?;

        scenario.client.delete_topic("last").await?;
        scenario.wait_until_disks_hold_only(&[]).await
    });
}

#[test]
fn deleted_topic_keeps_only_what_its_live_forks_read() {
    run_scenario(async |scenario| {
        scenario.append_records(TOPIC, 0..205).await?;
        scenario.create_fork(FORK, TOPIC).await?;
        scenario.append_records(TOPIC, 205..2000).await?;
        scenario.client.delete_topic(TOPIC).await?;
        scenario.wait_until_disks_hold_only(&[205]).await?;

        scenario.client.create_topic(TOPIC, 1, &[]).await?;
        scenario.append_records(TOPIC, 5000..5100).await?;
        scenario.append_records(FORK, 205..300).await?;
        scenario.create_fork("child", FORK).await?;
        sleep(COLLECTION_TIMEOUT).await;
        scenario.restart_cluster().await?;
        scenario.check_records(TOPIC, 5000..5100).await?;
        scenario.check_records(FORK, 0..300).await?;
        scenario.check_records("child", 0..300).await?;

        for name in [TOPIC, FORK, "child"] {
            scenario.client.delete_topic(name).await?;
        }
        scenario.wait_until_disks_hold_only(&[]).await
    });
}

#[test]
fn fork_history_ms_limits_what_a_fork_reads_and_pins() {
    run_scenario(async |scenario| {
        // A record's timestamp equals its ID.
        scenario.append_records(TOPIC, 0..4000).await?;
        let options = ForkOptions { history_ms: Some(200), ..ForkOptions::new(TOPIC) };
        let at_offset = ForkOptions { offsets: BTreeMap::from([(0, 1005)]), ..options.clone() };
        scenario.client.create_fork("at-offset", &at_offset).await?;
        let at_timestamp = ForkOptions { timestamp: Some(3005), ..options };
        scenario.client.create_fork("at-timestamp", &at_timestamp).await?;

        scenario.client.delete_records(&get_partition(TOPIC), 4000).await?;
        scenario.wait_until_disks_hold_only(&[200, 200]).await?;
        sleep(COLLECTION_TIMEOUT).await;
        scenario.restart_cluster().await?;
        scenario.check_records("at-offset", 805..1005).await?;
        scenario.check_records("at-timestamp", 2805..3005).await
    });
}

#[test]
fn group_offsets_of_a_dropped_fork_are_freed() {
    run_scenario_with_name_reuse(async |scenario| {
        scenario.create_fork(FORK, TOPIC).await?;
        for (group, topic) in [("both", TOPIC), ("both", FORK), ("fork-only", FORK)] {
            let offsets = BTreeMap::from([(get_partition(topic), 7)]);
            scenario.client.commit_group_offsets(group, &offsets).await?;
        }
        // A group is stored for as long as it has an offset.
        let check_groups = async |expected: &[&str]| {
            let coordinator = scenario.client.get_leader_connection(&get_partition(TOPIC)).await?;
            let groups = coordinator.send(&ListGroupsRequest::default()).await?.groups;
            let names = Vec::from_iter(groups.iter().map(|group| group.group_id.as_str()));
            ensure!(names == expected, "expected the groups {expected:?}, but got {names:?}");
            Ok(())
        };
        wait_until(TIMEOUT, async || check_groups(&["both", "fork-only"]).await).await?;

        scenario.client.delete_topic(FORK).await?;
        wait_until(COLLECTION_TIMEOUT, async || check_groups(&["both"]).await).await?;
        scenario.create_fork(FORK, TOPIC).await?;
        scenario.restart_cluster().await?;
        let offsets = scenario.client.fetch_group_offsets("both", None).await?;
        assert_eq!(offsets, BTreeMap::from([(get_partition(TOPIC), 7)]));
        assert_eq!(scenario.client.fetch_group_offsets("fork-only", None).await?, BTreeMap::new());
        Ok(())
    });
}
