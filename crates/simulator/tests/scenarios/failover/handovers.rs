//! What a planned change of leader costs a client. Times are virtual.

use std::time::Duration;

use anyhow::{Result, ensure};
use forklog_client::{
    Assignment, Consumer, ConsumerConfig, Producer, ProducerConfig, ProducerRecord, ResponseError,
    StartOffset, TopicPartition,
};
use forklog_simenv::Latency;
use futures::future::join;
use tokio::time::{Instant, sleep};

use crate::scenario::*;

const WIDE_TOPIC: &str = "wide";
const PARTITION_COUNT: i32 = 12;

#[test]
fn restart_delays_no_delivery_by_a_backoff_or_a_long_poll() {
    run_scenario(async |scenario| {
        scenario.client.create_topic(WIDE_TOPIC, PARTITION_COUNT, &[]).await?;
        scenario.get_roles().await?;
        let producer = Producer::new(&scenario.client, ProducerConfig::default());
        // The idle partitions keep a long poll open at every node.
        let assign_partition =
            |index| Assignment::new(TopicPartition::new(WIDE_TOPIC, index), StartOffset::Earliest);
        let assignments = (0..PARTITION_COUNT).map(assign_partition).collect();
        let mut consumer = Consumer::new(&scenario.client, ConsumerConfig::default(), assignments);
        let mut measure_delivery = async || -> Result<Duration> {
            let start_time = Instant::now();
            producer.send(ProducerRecord::new(WIDE_TOPIC, b"value").with_partition(0)).await?;
            consumer.receive().await.expect("the consumer has no end offset")?;
            Ok(start_time.elapsed())
        };
        measure_delivery().await?;
        let leader_id = scenario.client.get_topic_metadata(WIDE_TOPIC).await?.get_leader(0)?;
        let leader = scenario.cluster.get_node(leader_id as u32);
        let restart_leader = async {
            sleep(Duration::from_secs(2)).await;
            leader.shut_down().await;
            leader.start_server()
        };
        let deliver_records = async {
            let end_time = Instant::now() + Duration::from_secs(10);
            while Instant::now() < end_time {
                let latency = measure_delivery().await?;
                ensure!(latency < Duration::from_millis(60), "a delivery took {latency:?}");
                sleep(Duration::from_millis(20)).await;
            }
            Ok(())
        };
        let (restart, deliveries) = join(restart_leader, deliver_records).await;
        restart.and(deliveries)?;
        let metadata = scenario.client.refresh_topic_metadata(WIDE_TOPIC).await?;
        assert_eq!(metadata.get_leader(0)?, leader_id, "the leadership has not returned");
        Ok(())
    });
}

#[test]
fn append_that_is_forwarded_to_a_silent_leader_ends_with_the_election() {
    run_scenario(async |scenario| {
        let (leader, followers) = scenario.get_roles().await?;
        let client = scenario.with_client_id("rdkafka").client;
        let connection = client.get_connection(followers[0].get_id() as i32).await?;
        let batch = scenario.prepare_batch(0..1).await?;
        leader.host.set_paused(true);
        let start_time = Instant::now();
        let error = connection.produce(&get_partition(TOPIC), batch.clone()).await.unwrap_err();
        assert!(start_time.elapsed() < Duration::from_millis(1500), "{:?}", start_time.elapsed());
        assert_eq!(error.get_code(), Some(ResponseError::RequestTimedOut));
        assert_eq!(scenario.append_batch(&get_partition(TOPIC), &batch).await?, 0);
        leader.host.set_paused(false);
        scenario.check_records(TOPIC, 0..1).await
    });
}

#[test]
fn metadata_has_a_leader_throughout_a_handover() {
    run_scenario(async |scenario| {
        let (leader, followers) = scenario.get_roles().await?;
        let latency = Latency { delay_probability: 1.0, max_delay_ms: 20, ..Latency::default() };
        followers.iter().for_each(|node| node.host.get_disk().set_latency(latency));
        let poll_metadata = async {
            while scenario.query_leader(followers[0]).await?.0.get_id() == leader.get_id() {}
            Ok(())
        };
        join(leader.shut_down(), poll_metadata).await.1
    });
}

#[test]
fn handover_leaves_no_append_with_an_unknown_outcome() {
    run_scenario(async |scenario| {
        let (leader, followers) = scenario.get_roles().await?;
        let (connection, batch) =
            (scenario.connect(leader).await?, scenario.prepare_batch(0..1).await?);
        // The successor has each entry before it is committed.
        let latency = Latency { delay_probability: 1.0, max_delay_ms: 100, ..Latency::default() };
        [leader, followers[1]].iter().for_each(|node| node.host.get_disk().set_latency(latency));
        let append = connection.produce(&get_partition(TOPIC), batch);
        sleep(Duration::from_millis(2)).await;
        if let Err(error) = join(leader.shut_down(), append).await.1 {
            assert_eq!(error.get_code(), Some(ResponseError::NotLeaderOrFollower));
        }
        Ok(())
    });
}
