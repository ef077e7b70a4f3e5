//! Objects that the tails of several forks share.

use std::time::Duration;

use forklog_client::OffsetQuery;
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
