use std::time::Duration;

use forklog_client::protocol::messages::ApiKey;
use forklog_client::*;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tokio::time::sleep;

use crate::fake_cluster::{FakeCluster, Fault, PARTITION_COUNT, TOPIC};

fn assign_all(start: StartOffset) -> impl Iterator<Item = Assignment> {
    (0..PARTITION_COUNT as i32)
        .map(move |index| Assignment::new(TopicPartition::new(TOPIC, index), start))
}

#[tokio::test(start_paused = true)]
async fn reads_each_offset_once_under_faults() {
    let faults =
        [Fault::LoseResponse, Fault::Hang, Fault::Refuse(ResponseError::FetchSessionIdNotFound)];
    for seed in 0..40 {
        let (cluster, mut random) = (FakeCluster::new(seed), StdRng::seed_from_u64(seed));
        (0..40 * PARTITION_COUNT)
            .for_each(|index| cluster.append_batch(index % PARTITION_COUNT, 3));
        let config = ConsumerConfig::default();
        // Both bounds are inside a batch.
        let assignments =
            assign_all(StartOffset::Offset(4)).map(|entry| entry.with_end_offset(110));
        let mut consumer = Consumer::new(&cluster.create_client(), config, assignments.collect());
        let mut offsets = vec![Vec::new(); PARTITION_COUNT];
        while let Some(records) = consumer.receive().await {
            let records = records.unwrap();
            let partition = records.partition.partition as usize;
            records.for_each_record(|record| offsets[partition].push(record.offset)).unwrap();
            match random.random_range(0..10) {
                0 => cluster.inject_fault(ApiKey::Fetch, *faults.choose(&mut random).unwrap()),
                1 => cluster.lock().logs[partition].leader ^= 1,
                _ => {}
            }
        }
        assert_eq!(offsets, vec![Vec::from_iter(4..110); PARTITION_COUNT], "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn session_names_only_changed_partitions() {
    let cluster = FakeCluster::new(0);
    (0..2).for_each(|_| cluster.append_batch(2, 1));
    let config = ConsumerConfig::default();
    let _consumer = Consumer::new(
        &cluster.create_client(),
        config,
        assign_all(StartOffset::Earliest).collect(),
    );
    sleep(Duration::from_millis(50)).await;
    let counts = [0, 1, 2, 3].map(|index| {
        let request = &cluster.lock().fetch_requests[index];
        request.topics.iter().map(|topic| topic.partitions.len()).sum::<usize>()
    });
    assert_eq!(counts, [4, 1, 1, 0]);
}

#[tokio::test(start_paused = true)]
async fn prefetch_stops_at_limit_and_drop_closes_connections() {
    let cluster = FakeCluster::new(0);
    (0..10).for_each(|_| cluster.append_batch(0, 1));
    let config = ConsumerConfig { max_buffered_bytes: 1, ..ConsumerConfig::default() };
    let mut consumer = Consumer::new(
        &cluster.create_client(),
        config,
        assign_all(StartOffset::Earliest).collect(),
    );
    for request_count in 1..4 {
        sleep(Duration::from_secs(1)).await;
        assert_eq!(cluster.count_requests(ApiKey::Fetch), request_count);
        consumer.receive().await.unwrap().unwrap();
    }
    drop(consumer);
    sleep(Duration::from_millis(10)).await;
    assert_eq!(cluster.lock().connection_count, 0);
}

#[tokio::test(start_paused = true)]
async fn timestamp_after_last_record_starts_at_end() {
    let cluster = FakeCluster::new(0);
    cluster.append_batch(1, 5);
    let assignments = assign_all(StartOffset::Timestamp(1)).collect();
    let consumer = Consumer::new(&cluster.create_client(), ConsumerConfig::default(), assignments);
    assert_eq!(Vec::from_iter(consumer.wait_for_positions().await.into_values()), [0, 5, 0, 0]);
}

#[tokio::test(start_paused = true)]
async fn final_error_stops_partition() {
    for (topic, expected_code) in [
        (TOPIC, ResponseError::OffsetOutOfRange),
        ("missing", ResponseError::UnknownTopicOrPartition),
    ] {
        let assignment = Assignment::new(TopicPartition::new(topic, 0), StartOffset::Offset(9));
        let client = FakeCluster::new(0).create_client();
        let mut consumer = Consumer::new(&client, ConsumerConfig::default(), vec![assignment]);
        let error = consumer.receive().await.unwrap().unwrap_err().error;
        assert_eq!(error.get_code(), Some(expected_code));
        assert!(consumer.receive().await.is_none());
    }
}

#[tokio::test(start_paused = true)]
async fn out_of_range_is_reported_before_reset() {
    let cluster = FakeCluster::new(0);
    cluster.append_batch(0, 2);
    let config = ConsumerConfig {
        out_of_range_reset: Some(StartOffset::Earliest),
        ..ConsumerConfig::default()
    };
    let assignments = assign_all(StartOffset::Offset(9)).take(1).collect();
    let mut consumer = Consumer::new(&cluster.create_client(), config, assignments);
    assert!(consumer.receive().await.unwrap().is_err());
    assert_eq!(consumer.receive().await.unwrap().unwrap().start_offset, 0);
}

#[tokio::test(start_paused = true)]
async fn record_that_arrives_during_a_search_by_time_is_received() {
    let (cluster, delay) = (FakeCluster::new(0), std::time::Duration::from_secs(2));
    cluster.inject_fault(ApiKey::ListOffsets, Fault::Delay(std::time::Duration::ZERO));
    cluster.inject_fault(ApiKey::ListOffsets, Fault::Delay(delay));
    let assignments = assign_all(StartOffset::Timestamp(0)).collect();
    let consumer = Consumer::new(&cluster.create_client(), ConsumerConfig::default(), assignments);
    tokio::time::sleep(delay / 2).await;
    cluster.append_batch(1, 5);
    assert_eq!(Vec::from_iter(consumer.wait_for_positions().await.into_values()), [0; 4]);
}
