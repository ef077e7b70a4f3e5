//! The partitions that a response's size limit leaves out.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::Result;
use forklog_client::protocol::messages::FetchRequest;
use forklog_client::protocol::messages::fetch_request::{FetchPartition, FetchTopic};
use forklog_client::{Connection, TopicPartition};
use forklog_simulator::ClusterSettings;
use tokio::time::sleep;

use crate::scenario::*;

const WIDE_TOPIC: &str = "wide";
const PARTITION_COUNT: i32 = 24;
/// A batch of about 740 KB. No response holds one for each partition.
const BATCH_RECORD_COUNT: i64 = 3500;

/// Fetches the first `partition_count` partitions from offset 0, without a session.
fn create_request(topic: &str, partition_count: i32) -> FetchRequest {
    let create_partition =
        |index| FetchPartition::default().with_partition(index).with_partition_max_bytes(1 << 20);
    let topic = FetchTopic::default()
        .with_topic(create_topic_name(topic))
        .with_partitions((0..partition_count).map(create_partition).collect());
    let request = FetchRequest::default().with_max_wait_ms(500).with_min_bytes(1);
    request.with_topics(vec![topic]).with_session_epoch(-1)
}

/// No offset advances, so each partition has an endless backlog.
async fn check_each_partition_is_served(
    connection: &Connection,
    topic: &str,
    uses_session: bool,
) -> Result<()> {
    let mut request = create_request(topic, PARTITION_COUNT);
    request.session_epoch += i32::from(uses_session);
    let mut unserved = BTreeSet::from_iter(0..PARTITION_COUNT);
    while !unserved.is_empty() {
        let (response, unserved_count) = (connection.send(&request).await?, unserved.len());
        for partition in response.responses.iter().flat_map(|topic| &topic.partitions) {
            if partition.records.as_ref().is_some_and(|records| !records.is_empty()) {
                unserved.remove(&partition.partition_index);
            }
        }
        assert!(
            unserved.len() < unserved_count,
            "{topic}, uses_session={uses_session}: a response has none of {unserved:?}"
        );
        if uses_session {
            (request.session_id, request.topics) = (response.session_id, Vec::new());
            request.session_epoch += 1;
        }
    }
    Ok(())
}

#[test]
fn response_limit_starves_no_partition() {
    let mut settings = ClusterSettings { spare_replay_node_count: 1, ..ClusterSettings::default() };
    let config = &mut settings.node_config;
    (config.memory_limit_mb, config.segment_size_kb, config.wal_file_size_kb) =
        (256, Some(4096), Some(4096));
    run_scenario_with(&settings, async |scenario| {
        scenario.client.create_topic(WIDE_TOPIC, PARTITION_COUNT, &[]).await?;
        for index in 0..PARTITION_COUNT {
            let batch = scenario.prepare_batch(0..BATCH_RECORD_COUNT).await?;
            scenario.append_batch(&TopicPartition::new(WIDE_TOPIC, index), &batch).await?;
        }
        scenario.create_fork(FORK, WIDE_TOPIC).await?;
        let check_node = async |node, topic| {
            check_each_partition_is_served(&scenario.connect(node).await?, topic, true).await?;
            check_each_partition_is_served(&scenario.connect(node).await?, topic, false).await
        };
        let (leader, _) = scenario.get_roles().await?;
        check_node(leader, WIDE_TOPIC).await?;
        check_node(leader, FORK).await?;
        let replay_node = scenario.cluster.start_spare_replay_node()?.expect("it has a spare");
        scenario.cluster.wait_for_replay_nodes().await?;
        check_node(replay_node, FORK).await
    });
}

#[test]
fn deferred_partition_is_not_empty_in_a_response_without_records() {
    for uses_session in [false, true] {
        run_scenario(async |scenario| {
            scenario.client.create_topic(WIDE_TOPIC, 2, &[]).await?;
            for index in 0..2 {
                let batch = scenario.prepare_batch(0..10).await?;
                scenario.append_batch(&TopicPartition::new(WIDE_TOPIC, index), &batch).await?;
            }
            let (leader, [follower, _]) = scenario.get_roles().await?;
            let connection = scenario.connect(leader).await?;
            let mut request = create_request(WIDE_TOPIC, 2).with_max_bytes(1);
            if uses_session {
                let response = connection.send(&request.clone().with_session_epoch(0)).await?;
                request = request.with_session_id(response.session_id).with_session_epoch(1);
            }
            // After the silent loss of a node, an error replaces the only records of the response.
            follower.host.set_paused(true);
            sleep(Duration::from_secs(5)).await;
            let response = connection.send(&request).await?;
            follower.host.set_paused(false);
            let partitions = response.responses[0].partitions.iter();
            let has_error = partitions.map(|entry| (entry.partition_index, entry.error_code != 0));
            assert_eq!(BTreeMap::from_iter(has_error), [(0, true), (1, true)].into());
            Ok(())
        });
    }
}
