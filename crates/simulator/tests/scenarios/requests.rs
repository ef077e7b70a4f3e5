//! The order of requests on one connection, and the limits on one request.

mod extreme_values;
mod late;
mod unresolved_metadata;

use std::time::Duration;

use anyhow::Context;
use forklog_client::protocol::messages::fetch_request::{FetchPartition, FetchTopic};
use forklog_client::protocol::messages::list_offsets_request::{
    ListOffsetsPartition, ListOffsetsTopic,
};
use forklog_client::protocol::messages::metadata_request::MetadataRequestTopic;
use forklog_client::protocol::messages::{FetchRequest, ListOffsetsRequest, MetadataRequest};
use forklog_client::{ForkOptions, ResponseError, TopicPartition};
use forklog_simulator::ClusterSettings;
use futures::future::{join_all, try_join4};
use tokio::time::{sleep, timeout};

use crate::scenario::*;

#[test]
fn pipelined_append_after_a_drop_and_creation_reaches_the_new_fork() {
    run_scenario_with_name_reuse(async |scenario| {
        let connection = scenario.connect(scenario.get_roles().await?.0).await?;
        let (partition, configs) = (get_partition(FORK), ForkOptions::new(TOPIC).to_configs());
        connection.create_topic(FORK, -1, &configs).await?;
        // This moves the connection to the fork threads, which would interrupt the pipeline.
        connection.produce(&partition, scenario.prepare_batch(0..1).await?).await?;
        let old_batch = scenario.prepare_batch(1..2).await?;
        let new_batch = scenario.prepare_batch(100..101).await?;

        let (old_offset, (), _, new_offset) = try_join4(
            connection.produce(&partition, old_batch),
            connection.delete_topic(FORK),
            connection.create_topic(FORK, -1, &configs),
            connection.produce(&partition, new_batch),
        )
        .await?;
        assert_eq!((old_offset, new_offset), (1, 0));
        scenario.check_records(FORK, [100]).await
    });
}

#[test]
fn pipelined_creations_see_the_earlier_requests_of_their_connection() {
    run_scenario(async |scenario| {
        let connection = scenario.connect(scenario.get_roles().await?.0).await?;
        let append =
            connection.produce(&get_partition(TOPIC), scenario.prepare_batch(0..10).await?);
        let create_fork = |name, parent| {
            connection.create_topic(name, -1, &ForkOptions::new(parent).to_configs())
        };
        let creations = [
            create_fork("child", TOPIC),
            create_fork("sibling", TOPIC),
            create_fork("grandchild", "child"),
            create_fork("grandchild", TOPIC),
            create_fork("orphan", "missing"),
            connection.create_topic("second", 1, &[]),
            create_fork("second-child", "second"),
        ];
        let first_append =
            connection.produce(&get_partition("second-child"), scenario.prepare_batch(7..8).await?);

        append.await?;
        let results = join_all(creations).await;
        let codes =
            results.iter().map(|result| result.as_ref().map(drop).map_err(|e| e.get_code()));
        let exists = Err(Some(ResponseError::TopicAlreadyExists));
        let is_missing = Err(Some(ResponseError::UnknownTopicOrPartition));
        let expected = [Ok(()), Ok(()), Ok(()), exists, is_missing, Ok(()), Ok(())];
        assert_eq!(Vec::from_iter(codes), expected, "{results:?}");
        assert_eq!(first_append.await?, 0);
        for name in ["child", "sibling", "grandchild"] {
            scenario.check_records(name, 0..10).await?;
        }
        let configs = scenario.client.describe_configs("grandchild").await?;
        assert_eq!(configs["fork.parent"].value.as_deref(), Some("child"));
        Ok(())
    });
}

#[test]
fn pipelined_drops_see_the_earlier_requests_of_their_connection() {
    run_scenario(async |scenario| {
        let connection = scenario.connect(scenario.get_roles().await?.0).await?;
        for name in ["first", "second", "kept"] {
            scenario.create_fork(name, TOPIC).await?;
        }
        let names = ["first", "missing", "second", "first", TOPIC, TOPIC];
        let results = join_all(names.map(|name| connection.delete_topic(name))).await;
        let codes = results.iter().map(|result| result.as_ref().err().map(|e| e.get_code()));
        let is_missing = Some(Some(ResponseError::UnknownTopicOrPartition));
        let expected = [None, is_missing, None, is_missing, None, is_missing];
        assert_eq!(Vec::from_iter(codes), expected, "{results:?}");
        scenario.check_records("kept", []).await
    });
}

#[test]
fn fetch_of_many_sealed_batches_respects_max_bytes_and_serves_each_partition() {
    const PARTITION_COUNT: usize = 40;
    const BATCHES_PER_RESPONSE: usize = 3;
    run_scenario(async |scenario| {
        scenario.client.create_topic("wide", PARTITION_COUNT as i32, &[]).await?;
        // The batch is larger than a segment, so each append is sealed.
        let batch = scenario.prepare_batch(0..50).await?;
        for index in 0..PARTITION_COUNT as i32 {
            scenario.append_batch(&TopicPartition::new("wide", index), &batch).await?;
        }
        scenario.create_fork(FORK, "wide").await?;
        sleep(Duration::from_secs(2)).await;
        scenario.restart_cluster().await?;
        let (leader, _) = scenario.get_roles().await?;

        for name in ["wide", FORK] {
            let (connection, mut offsets) = (scenario.connect(leader).await?, [0; PARTITION_COUNT]);
            while offsets.contains(&0) {
                let partitions = (0..).zip(offsets).map(|(index, offset)| {
                    let partition = FetchPartition::default().with_partition(index);
                    partition.with_fetch_offset(offset).with_partition_max_bytes(1)
                });
                let topic = FetchTopic::default().with_topic(create_topic_name(name));
                let request = FetchRequest::default()
                    .with_max_bytes((BATCHES_PER_RESPONSE * batch.len()) as i32)
                    .with_topics(vec![topic.with_partitions(partitions.collect())]);
                let mut batch_count = 0;
                for partition in &connection.send(&request).await?.responses[0].partitions {
                    assert_eq!(partition.error_code, 0);
                    if let Some(records) = partition.records.as_ref().filter(|r| !r.is_empty()) {
                        assert_eq!(records.len(), batch.len());
                        offsets[partition.partition_index as usize] = 50;
                        batch_count += 1;
                    }
                }
                assert!((1..=BATCHES_PER_RESPONSE).contains(&batch_count), "{batch_count} batches");
            }
        }
        Ok(())
    });
}

#[test]
fn duplicate_partition_in_list_offsets_is_refused() {
    run_scenario(async |scenario| {
        scenario.append_records(TOPIC, 0..10).await?;
        scenario.create_fork(FORK, TOPIC).await?;
        let connection = scenario.connect(scenario.get_roles().await?.0).await?;
        for name in [TOPIC, FORK] {
            // The partition repeats within a topic entry, and in a second entry.
            let partitions = vec![ListOffsetsPartition::default().with_timestamp(-1); 2];
            let topic = ListOffsetsTopic::default().with_name(create_topic_name(name));
            let topics = vec![topic.with_partitions(partitions); 2];
            let response =
                connection.send(&ListOffsetsRequest::default().with_topics(topics)).await?;
            let partitions = response.topics.iter().flat_map(|topic| &topic.partitions);
            let results = Vec::from_iter(partitions.map(|entry| (entry.error_code, entry.offset)));
            let refusal = (ResponseError::InvalidRequest.code(), -1);
            assert_eq!(results, [(0, 10), refusal, refusal, refusal]);
        }
        Ok(())
    });
}

#[test]
fn fork_refuses_a_batch_above_one_mebibyte_that_its_topic_accepts() {
    run_scenario(async |scenario| {
        scenario.create_fork(FORK, TOPIC).await?;
        let (small_batch, large_batch) =
            (scenario.prepare_batch(0..4900).await?, scenario.prepare_batch(0..5100).await?);
        assert!(small_batch.len() < 1 << 20 && large_batch.len() > (1 << 20) + 12);
        let connection = scenario.connect(scenario.get_roles().await?.0).await?;
        let result = connection.produce(&get_partition(FORK), large_batch.clone()).await;
        assert_eq!(result.unwrap_err().get_code(), Some(ResponseError::MessageTooLarge));
        assert_eq!(scenario.append_batch(&get_partition(FORK), &small_batch).await?, 0);
        assert_eq!(scenario.append_batch(&get_partition(TOPIC), &large_batch).await?, 0);
        scenario.check_records(FORK, 0..4900).await
    });
}

#[test]
fn metadata_of_a_topic_does_not_wait_for_the_controller_to_resolve_another_name() {
    let settings = ClusterSettings { node_count: 5, ..ClusterSettings::default() };
    run_scenario_with(&settings, async |scenario| {
        scenario.create_fork(FORK, TOPIC).await?;
        sleep(Duration::from_secs(3)).await;
        // These are two of the controller's three voters.
        scenario.cluster.nodes[..2].iter().for_each(|node| node.host.kill_process());
        for node in &scenario.cluster.nodes[2..] {
            let topics = ["missing", TOPIC, FORK].map(|name| {
                MetadataRequestTopic::default().with_name(Some(create_topic_name(name)))
            });
            let request = MetadataRequest::default().with_topics(Some(topics.into()));
            let response = scenario.connect(node).await?.send(&request);
            // In virtual time. A wait for the controller takes at least 3 s.
            let response = timeout(Duration::from_millis(500), response).await;
            let [missing, topic, fork] = &response.context("no Metadata response")??.topics[..]
            else {
                panic!("expected three topics");
            };
            assert_eq!((topic.error_code, topic.partitions.len()), (0, 1));
            // UNKNOWN_TOPIC_OR_PARTITION would tell a client that its fork was dropped.
            let unavailable = ResponseError::LeaderNotAvailable.code();
            assert_eq!([missing.error_code, fork.error_code], [unavailable; 2]);
        }
        Ok(())
    });
}
