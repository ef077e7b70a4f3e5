//! Deleted records leave every file of every node within the time that the manual states.

use std::cell::Cell;
use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use forklog_api::AdminRequest;
use forklog_client::FetchOptions;
use forklog_simulator::{ClusterSettings, Fault, FaultSettings, Nemesis, Node, NodeFault};
use serde_json::json;
use tokio::time::sleep;

use crate::scenario::*;

const ERASURE_TIMEOUT: Duration = Duration::from_secs(600);
const DROPPED_TOPIC: &str = "secrets";
/// The value of each of these records contains `MARKER`.
const MARKED_IDS: Range<i64> = 731_942_865_000..731_942_865_025;
const MARKER: &str = "731942865";

fn list_marked_files(node: &Node) -> Vec<String> {
    let disk = node.host.get_disk();
    let mut paths = disk.list_files(&node.config.data_dir);
    paths.retain(|path| {
        let content = disk.read_file(path).expect("the file was listed");
        content.windows(MARKER.len()).any(|window| window == MARKER.as_bytes())
    });
    paths.iter().map(|path| format!("node {}: {}", node.get_id(), path.display())).collect()
}

async fn check_erasure(scenario: &Scenario) {
    sleep(ERASURE_TIMEOUT).await;
    let paths = Vec::from_iter(scenario.cluster.iter_all_nodes().flat_map(list_marked_files));
    assert!(paths.is_empty(), "deleted records remain in {paths:#?}");
}

fn check_marked_file(node: &Node, suffix: &str) {
    let paths = list_marked_files(node);
    assert!(paths.iter().any(|path| path.ends_with(suffix)), "no {suffix} in {paths:?}");
}

/// An idle node takes over half an hour to fill a WAL file, and no segment is sealed for its size.
fn create_settings() -> ClusterSettings {
    let mut settings = ClusterSettings::default();
    settings.node_config.wal_file_size_kb = Some(8192);
    settings.node_config.segment_size_kb = Some(1024);
    // Heartbeats are most of the cost of simulating idle minutes.
    settings.node_config.election_timeout_ms = 2000;
    settings
}

/// The marked records share a segment, a blob file and their pages with `0..40` of [`TOPIC`].
async fn append_marked_records(scenario: &Scenario, name: &str) -> Result<()> {
    scenario.append_records(TOPIC, 0..20).await?;
    scenario.append_records(name, MARKED_IDS).await?;
    scenario.append_records(TOPIC, 20..40).await
}

/// Closing a topic makes its shard take a checkpoint.
async fn seal_segment(scenario: &Scenario) -> Result<()> {
    scenario.client.create_topic("empty", 1, &[]).await?;
    scenario.client.delete_topic("empty").await?;
    sleep(Duration::from_secs(5)).await;
    Ok(())
}

#[test]
fn dropped_topic_leaves_segments_blobs_and_wals() {
    for (blob_min_batch_bytes, suffix) in [(1 << 20, ".segment"), (64, ".blob")] {
        let mut settings = create_settings();
        settings.node_config.blob_min_batch_bytes = blob_min_batch_bytes;
        settings.node_config.blob_min_rate_mb_s = 0;
        run_scenario_with(&settings, async |scenario| {
            scenario.client.create_topic(DROPPED_TOPIC, 1, &[]).await?;
            append_marked_records(scenario, DROPPED_TOPIC).await?;
            // No segment refers to the blob of a retried batch.
            let batch = scenario.prepare_batch(MARKED_IDS).await?;
            for _ in 0..2 {
                scenario.append_batch(&get_partition(DROPPED_TOPIC), &batch).await?;
            }
            seal_segment(scenario).await?;
            check_marked_file(&scenario.cluster.nodes[0], suffix);
            scenario.client.delete_topic(DROPPED_TOPIC).await?;
            check_erasure(scenario).await;
            scenario.restart_cluster().await?;
            scenario.check_records(TOPIC, 0..40).await
        });
    }
}

#[test]
fn tail_that_no_checkpoint_covers_leaves_the_wals() {
    for is_restarted in [false, true] {
        run_scenario_with(&create_settings(), async |scenario| {
            // The drop follows the erasure after the start, and a periodic checkpoint.
            sleep(Duration::from_secs(if is_restarted { 0 } else { 610 })).await;
            scenario.create_fork(FORK, TOPIC).await?;
            append_marked_records(scenario, FORK).await?;
            check_marked_file(&scenario.cluster.nodes[0], ".wal");
            scenario.client.delete_topic(FORK).await?;
            if is_restarted {
                sleep(COLLECTION_TIMEOUT).await;
                scenario.restart_cluster().await?;
            }
            check_erasure(scenario).await;
            scenario.check_records(TOPIC, 0..40).await
        });
    }
}

#[test]
fn dropped_topic_and_fork_leave_the_cache_of_a_replay_node() {
    let settings = ClusterSettings { replay_node_count: 1, ..create_settings() };
    run_scenario_with(&settings, async |scenario| {
        let grants = json!({"role": "agent", "grants": {"read": ["*"]}});
        let agent = scenario.create_user("reviewer", grants).await?;
        scenario.client.create_topic(DROPPED_TOPIC, 1, &[]).await?;
        append_marked_records(scenario, DROPPED_TOPIC).await?;
        seal_segment(scenario).await?;
        let node = &scenario.cluster.replay_nodes[0];
        check_marked_file(node, ".data");
        // The next process learns from the cache's files which topic each entry belongs to.
        node.host.kill_process();
        node.start_server()?;
        scenario.cluster.wait_for_replay_nodes().await?;
        agent.create_fork(FORK, TOPIC).await?;
        agent.append_records(FORK, MARKED_IDS).await?;
        scenario.client.delete_topic(DROPPED_TOPIC).await?;
        sleep(Duration::from_secs(5)).await;
        agent.check_records(FORK, (0..40).chain(MARKED_IDS)).await?;
        agent.client.delete_topic(FORK).await?;
        check_erasure(scenario).await;

        let connection = agent.connect(node).await?;
        let records = connection.fetch(&get_partition(TOPIC), 0, FetchOptions::default()).await?;
        assert_eq!(parse_record_ids(&records)?, Vec::from_iter(0..40));
        assert!(!node.host.get_disk().list_files(node.get_data_path("chunk-cache")).is_empty());
        Ok(())
    });
}

#[test]
fn slow_shard_with_another_leader_does_not_delay_the_erasure() {
    let mut settings = create_settings();
    settings.node_config.initial_shard_count = Some(2);
    run_scenario_with(&settings, async |scenario| {
        scenario.client.create_topic(DROPPED_TOPIC, 1, &[]).await?;
        scenario.append_records(DROPPED_TOPIC, MARKED_IDS).await?;
        scenario.client.delete_topic(DROPPED_TOPIC).await?;
        // They are too many to be copied forward, and their periodic checkpoint is not due.
        scenario.append_records(TOPIC, 0..500).await?;
        let (leader, [follower, _]) = scenario.get_roles().await?;
        // The follower's erasure then starts long before the leader's.
        sleep(Duration::from_secs(200)).await;
        leader.host.kill_process();
        leader.start_server()?;
        check_marked_file(follower, ".wal");
        sleep(Duration::from_secs(200)).await;
        assert_eq!(list_marked_files(follower), [""; 0]);
        scenario.check_records(TOPIC, 0..500).await
    });
}

/// The cluster has one node, because a peer would repair what an erasure has destroyed.
#[test]
fn faults_during_erasures_destroy_no_live_record() {
    let mut settings = ClusterSettings { node_count: 1, ..ClusterSettings::default() };
    settings.node_config.erasure_deadline_ms = 1000;
    settings.node_config.segment_size_kb = Some(256);
    // A batch of 3 or more records is a blob.
    settings.node_config.blob_min_batch_bytes = 600;
    settings.node_config.blob_min_rate_mb_s = 0;
    let faults = FaultSettings {
        enabled_faults: NodeFault::ALL.map(Fault::Node).into(),
        injection_duration: Duration::from_secs(60),
        // A dead blob is punched after 4 s.
        max_interval_ms: 8000,
        max_fault_duration_ms: 3000,
        node_lane_count: 1,
    };
    run_scenario_with(&settings, async |scenario| {
        let is_injecting = Cell::new(true);
        let inject_faults = async {
            Nemesis::new(&scenario.cluster, &faults).inject_faults().await?;
            is_injecting.set(false);
            anyhow::Ok(())
        };
        let append_with_retries = async {
            let mut end_offset = 0;
            for record_count in (1..=5).cycle().take_while(|_| is_injecting.get()) {
                let batch = scenario.prepare_batch(end_offset..end_offset + record_count).await?;
                for _ in 0..2 {
                    let offset = scenario.append_batch(&get_partition(TOPIC), &batch).await?;
                    assert_eq!(offset, end_offset);
                }
                end_offset += record_count;
                sleep(Duration::from_millis(50)).await;
            }
            Ok(end_offset)
        };
        let drop_forks = async {
            for index in (0..).take_while(|_| is_injecting.get()) {
                let name = format!("{FORK}-{index}");
                // A full disk refuses forks.
                if scenario.create_fork(&name, TOPIC).await.is_ok() {
                    scenario.append_records(&name, MARKED_IDS).await?;
                    scenario.client.delete_topic(&name).await?;
                }
                sleep(Duration::from_millis(200)).await;
            }
            Ok(())
        };
        let ((), end_offset, ()) =
            futures::try_join!(inject_faults, append_with_retries, drop_forks)?;
        assert!(end_offset > 300, "only {end_offset} records were appended");
        sleep(Duration::from_secs(10)).await;
        scenario.restart_cluster().await?;
        scenario.check_records(TOPIC, 0..end_offset).await
    });
}

#[test]
fn drained_node_resumes_its_erasure_after_a_power_loss() {
    // The power loss is during the deletion of the replica's files, or after it.
    for (blob_min_batch_bytes, delay_ms) in [(1 << 20, 5000), (64, 0)] {
        let mut settings = ClusterSettings { node_count: 4, ..create_settings() };
        settings.node_config.erasure_deadline_ms = 90_000;
        settings.node_config.blob_min_batch_bytes = blob_min_batch_bytes;
        settings.node_config.blob_min_rate_mb_s = 0;
        run_scenario_with(&settings, async |scenario| {
            scenario.client.create_topic(DROPPED_TOPIC, 1, &[]).await?;
            append_marked_records(scenario, DROPPED_TOPIC).await?;
            seal_segment(scenario).await?;
            let mut nodes = scenario.cluster.nodes.iter();
            let node = nodes.find(|node| !list_marked_files(node).is_empty()).unwrap();
            let request = AdminRequest::DrainNode { node_id: node.get_id() };
            scenario.execute_until_accepted(node, request).await?;
            let checkpoint_directory = node.get_data_path("shards/checkpoints");
            while !node.host.get_disk().list_files(&checkpoint_directory).is_empty() {
                sleep(Duration::from_millis(1)).await;
            }
            sleep(Duration::from_millis(delay_ms)).await;
            node.host.cut_power();
            assert!(!list_marked_files(node).is_empty());
            node.start_server()?;
            scenario.client.delete_topic(DROPPED_TOPIC).await?;
            sleep(Duration::from_millis(node.config.erasure_deadline_ms)).await;
            assert_eq!(list_marked_files(node), [""; 0]);
            scenario.check_records(TOPIC, 0..40).await
        });
    }
}
