//! CreatePartitions, and what it means for forks and open fetch sessions.

use std::time::Duration;

use anyhow::Result;
use forklog_api::AdminErrorKind;
use forklog_client::protocol::messages::FetchRequest;
use forklog_client::protocol::messages::fetch_request::{FetchPartition, FetchTopic};
use forklog_client::{FetchOptions, ForkOptions, ResponseError, TopicPartition};
use futures::future::{join, try_join_all};
use serde_json::json;
use tokio::time::sleep;

use crate::scenario::*;

async fn count_partitions(scenario: &Scenario, topic: &str) -> Result<usize> {
    scenario.client.invalidate_topic_metadata(topic);
    Ok(scenario.client.get_topic_metadata(topic).await?.partitions.len())
}

async fn read_partition(scenario: &Scenario, topic: &str, index: i32) -> Result<Vec<i64>> {
    let partition = &TopicPartition::new(topic, index);
    let records = scenario.retry_on_leader(partition, async |leader| {
        leader.fetch(partition, 0, FetchOptions::default()).await
    });
    parse_record_ids(&records.await?)
}

#[test]
fn existing_forks_keep_their_partitions_and_later_forks_get_all() {
    run_scenario(async |scenario| {
        scenario.append_records(TOPIC, 0..10).await?;
        scenario.create_fork(FORK, TOPIC).await?;
        scenario.client.create_partitions(TOPIC, 3).await?;
        let batch = scenario.prepare_batch(50..60).await?;
        assert_eq!(scenario.append_batch(&TopicPartition::new(TOPIC, 2), &batch).await?, 0);
        scenario.create_fork("child", FORK).await?;
        scenario.create_fork("later", TOPIC).await?;
        scenario.restart_cluster().await?;

        for (name, expected) in [(TOPIC, 3), (FORK, 1), ("child", 1), ("later", 3)] {
            assert_eq!(count_partitions(scenario, name).await?, expected, "{name}");
            scenario.check_records(name, 0..10).await?;
        }
        let (leader, _) = scenario.get_roles().await?;
        let outside_fork = TopicPartition::new(FORK, 2);
        let result = scenario.connect(leader).await?.produce(&outside_fork, batch).await;
        assert!(result.unwrap_err().is_unknown_topic());

        // The later fork pins the added partition like any other.
        scenario.client.delete_topic(TOPIC).await?;
        sleep(COLLECTION_TIMEOUT).await;
        assert_eq!(read_partition(scenario, "later", 2).await?, Vec::from_iter(50..60));
        Ok(())
    });
}

#[test]
fn count_that_is_not_higher_or_of_a_fork_is_refused() {
    run_scenario(async |scenario| {
        scenario.create_fork(FORK, TOPIC).await?;
        let cases = [
            (TOPIC, 1, ResponseError::InvalidPartitions),
            (TOPIC, -5, ResponseError::InvalidPartitions),
            (TOPIC, i32::MAX, ResponseError::InvalidPartitions),
            (FORK, 2, ResponseError::InvalidPartitions),
            ("missing", 2, ResponseError::UnknownTopicOrPartition),
        ];
        for (name, count, expected) in cases {
            let error = scenario.client.create_partitions(name, count).await.unwrap_err();
            assert_eq!(error.get_code(), Some(expected), "{name} to {count}");
        }
        assert_eq!(count_partitions(scenario, TOPIC).await?, 1);
        Ok(())
    });
}

#[test]
fn fork_that_races_the_growth_inherits_every_partition_that_it_has() {
    run_scenario(async |scenario| {
        for count in 2..20 {
            let name = format!("fork-{count}");
            let options = ForkOptions::new(TOPIC);
            let grow_topic = async {
                sleep(Duration::from_millis(count as u64 / 2)).await;
                scenario.client.create_partitions(TOPIC, count).await
            };
            let connection = scenario.connect(&scenario.cluster.nodes[count as usize % 3]).await?;
            let creation = connection.create_topic(&name, count - 1, &options.to_configs());
            let (creation, growth) = join(creation, grow_topic).await;
            growth?;
            if creation.is_ok() {
                assert_eq!(count_partitions(scenario, &name).await?, count as usize - 1);
            }
        }
        Ok(())
    });
}

#[test]
fn open_fetch_session_reads_an_added_partition() {
    run_scenario(async |scenario| {
        let connection = scenario.connect(scenario.get_roles().await?.0).await?;
        let create_request = |index| {
            let partition =
                FetchPartition::default().with_partition(index).with_partition_max_bytes(1 << 20);
            let topic = FetchTopic::default().with_topic(create_topic_name(TOPIC));
            FetchRequest::default().with_topics(vec![topic.with_partitions(vec![partition])])
        };
        let session_id =
            connection.send(&create_request(0).with_session_epoch(0)).await?.session_id;
        scenario.client.create_partitions(TOPIC, 2).await?;
        let batch = scenario.prepare_batch(0..10).await?;
        scenario.append_batch(&TopicPartition::new(TOPIC, 1), &batch).await?;

        let request = create_request(1).with_session_id(session_id).with_session_epoch(1);
        let response = connection.send(&request).await?;
        let partition = &response.responses[0].partitions[0];
        assert_eq!((partition.partition_index, partition.error_code), (1, 0));
        assert_eq!(partition.high_watermark, 10);
        Ok(())
    });
}

#[test]
fn keyed_retry_after_added_partitions_returns_the_first_receipt() {
    run_scenario(async |scenario| {
        let append_keys = async |idempotency_key: &str, keys: &[&str]| {
            let records = Vec::from_iter(keys.iter().map(|key| json!({"key": key})));
            let request = json!({
                "name": TOPIC,
                "partitioner": "murmur2",
                "records": records,
                "idempotency_key": idempotency_key,
            });
            scenario.execute_json(json!({"append_records": request})).await
        };
        let keys = ["a", "b", "c", "d", "e", "f"];
        // These keys select one partition only while the topic has no other.
        let batch_receipt = append_keys("batch", &keys).await?;
        scenario.client.create_partitions(TOPIC, 2).await?;
        let mut receipts = Vec::new();
        for key in keys {
            receipts.push(append_keys(key, &[key]).await?);
        }
        assert!(receipts.iter().any(|receipt| receipt["partition"] == 1));
        for partition_count in [5, 7] {
            scenario.client.create_partitions(TOPIC, partition_count).await?;
        }
        scenario.restart_cluster().await?;

        for (key, receipt) in keys.into_iter().zip(receipts) {
            assert_eq!(append_keys(key, &[key]).await?, receipt);
        }
        assert_eq!(append_keys("batch", &keys).await?, batch_receipt);
        let error = append_keys("batch", &["a"]).await.unwrap_err();
        assert_eq!(get_error_kind(&error), Some(AdminErrorKind::IdempotencyKeyReused));
        let topic = scenario.execute_json(json!({"describe_topic": {"name": TOPIC}})).await?;
        assert_eq!(topic["record_count"], 2 * keys.len());
        Ok(())
    });
}

#[test]
fn keyed_attempts_that_race_added_partitions_append_once() {
    const KEYS: [&str; 8] = ["a", "b", "c", "d", "e", "f", "g", "h"];
    const WAVE_COUNT: u64 = 12;
    run_scenario(async |scenario| {
        let mut expected_count = 0;
        for count in 2..8 {
            // The nodes learn the new count at different times.
            let append_on_all_nodes = async |wave: u64| {
                sleep(Duration::from_millis(wave)).await;
                let request = serde_json::from_value(json!({"append_records": {
                    "name": TOPIC,
                    "partitioner": "murmur2",
                    "records": [{"key": KEYS[wave as usize % KEYS.len()]}],
                    "idempotency_key": format!("{count}-{wave}"),
                }}))?;
                let append = async |node| {
                    anyhow::Ok(json!(scenario.connect(node).await?.execute_admin(&request).await?))
                };
                let receipts = try_join_all(scenario.cluster.nodes.iter().map(append)).await?;
                assert!(receipts.iter().all(|receipt| *receipt == receipts[0]), "{receipts:?}");
                anyhow::Ok(())
            };
            let grow_topic = async {
                sleep(Duration::from_millis(2)).await;
                scenario.client.create_partitions(TOPIC, count).await
            };
            let appends = try_join_all((0..WAVE_COUNT).map(append_on_all_nodes));
            let (appends, growth) = join(appends, grow_topic).await;
            growth?;
            expected_count += appends?.len();
        }
        let topic = scenario.execute_json(json!({"describe_topic": {"name": TOPIC}})).await?;
        assert_eq!(topic["record_count"], expected_count);
        Ok(())
    });
}
