use std::sync::Arc;
use std::time::Duration;

use forklog_client::protocol::messages::ApiKey;
use forklog_client::*;
use futures::future::join_all;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tokio::time::sleep;

use crate::fake_cluster::{FakeCluster, Fault, Log, PARTITION_COUNT, TOPIC};

async fn send_value(producer: &Producer, partition: usize, value: &[u8]) -> Delivery {
    producer.send(ProducerRecord::new(TOPIC, value).with_partition(partition as i32)).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn appends_once_and_in_order_under_faults() {
    let faults = [
        Fault::LoseResponse,
        Fault::Hang,
        Fault::Refuse(ResponseError::ThrottlingQuotaExceeded),
        Fault::Refuse(ResponseError::RequestTimedOut),
    ];
    for seed in 0..40 {
        let (cluster, mut random) = (FakeCluster::new(seed), StdRng::seed_from_u64(seed));
        let (report_sender, reports) = std::sync::mpsc::channel();
        let config = ProducerConfig {
            on_delivery: Some(Arc::new(move |report| {
                report_sender
                    .send((report.partition.partition, report.result.clone().unwrap()))
                    .unwrap();
            })),
            batch_size: 150,
            buffer_memory: 4000,
            delivery_timeout: Duration::from_secs(3600),
            ..ProducerConfig::default()
        };
        let producer = Producer::new(&cluster.create_client(), config);
        let mut expected_values = vec![Vec::new(); PARTITION_COUNT];
        let mut deliveries = Vec::new();
        for value in (0..1000u32).map(u32::to_be_bytes) {
            let partition = random.random_range(0..PARTITION_COUNT);
            match random.random_range(0..100) {
                0..3 => cluster.inject_fault(ApiKey::Produce, *faults.choose(&mut random).unwrap()),
                3..5 => cluster.lock().logs[partition].leader = random.random_range(0..2),
                5..25 => sleep(Duration::from_millis(1)).await,
                _ => {}
            }
            let expected_offset = expected_values[partition].len() as i64;
            deliveries.push((send_value(&producer, partition, &value).await, expected_offset));
            expected_values[partition].push(value.to_vec());
            assert!(producer.get_buffered_byte_count() <= 4000);
        }
        assert_eq!(producer.flush().await, Ok(()), "seed {seed}");
        assert_eq!(producer.get_buffered_byte_count(), 0);
        for (delivery, expected_offset) in deliveries {
            assert_eq!(delivery.await, Ok(expected_offset), "seed {seed}");
        }
        let reports: Vec<_> = reports.try_iter().collect();
        for (partition, expected) in expected_values.iter().enumerate() {
            let base_offsets = reports.iter().filter(|report| report.0 == partition as i32);
            assert!(base_offsets.is_sorted(), "seed {seed}: batches completed out of order");
            assert_eq!(&cluster.read_values(partition), expected, "seed {seed}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn second_batch_does_not_overtake_refused_first_batch() {
    let cluster = FakeCluster::new(0);
    cluster.inject_fault(ApiKey::Produce, Fault::Refuse(ResponseError::NotEnoughReplicas));
    let config = ProducerConfig { batch_size: 1, ..ProducerConfig::default() };
    let producer = Producer::new(&cluster.create_client(), config);
    send_value(&producer, 0, b"a").await;
    send_value(&producer, 0, b"b").await;
    producer.flush().await.unwrap();
    assert_eq!(cluster.read_values(0), [b"a", b"b"]);
}

#[tokio::test(start_paused = true)]
async fn continues_in_new_epoch_after_failed_batch() {
    for (fault, is_appended) in
        [(Fault::Refuse(ResponseError::MessageTooLarge), false), (Fault::LoseResponse, true)]
    {
        let cluster = FakeCluster::new(0);
        let config =
            ProducerConfig { delivery_timeout: Duration::ZERO, ..ProducerConfig::default() };
        let producer = Producer::new(&cluster.create_client(), config);
        assert_eq!(send_value(&producer, 0, b"a").await.await, Ok(0));

        cluster.inject_fault(ApiKey::Produce, fault);
        let error = send_value(&producer, 0, b"b").await.await.unwrap_err();
        assert_eq!(error.is_outcome_unknown(), is_appended);
        assert_eq!(send_value(&producer, 0, b"c").await.await, Ok(1 + i64::from(is_appended)));
        assert_eq!(cluster.read_values(0).last().unwrap(), b"c");
        assert_eq!(producer.flush().await, Err(error));
        assert_eq!(producer.flush().await, Ok(()));
    }
}

#[tokio::test(start_paused = true)]
async fn restarts_sequence_in_log_that_lacks_producer() {
    let cluster = FakeCluster::new(0);
    let config = ProducerConfig { batch_size: 1, ..ProducerConfig::default() };
    let producer = Producer::new(&cluster.create_client(), config);
    assert_eq!(send_value(&producer, 0, b"old").await.await, Ok(0));

    cluster.lock().logs[0] = Log::default();
    let refusals = [ResponseError::UnknownProducerId; 3].map(Fault::Refuse);
    // The first renumbered batch is refused, and then appended without a response.
    let later_faults = [Fault::Refuse(ResponseError::NotEnoughReplicas), Fault::LoseResponse];
    for fault in refusals.into_iter().chain(later_faults) {
        cluster.inject_fault(ApiKey::Produce, fault);
    }
    let mut deliveries = Vec::new();
    for value in [b"a", b"b", b"c"] {
        deliveries.push(send_value(&producer, 0, value).await);
    }
    assert_eq!(join_all(deliveries).await, [Ok(0), Ok(1), Ok(2)]);
    assert_eq!(cluster.read_values(0), [b"a", b"b", b"c"]);
    let header = cluster.lock().logs[0].batches[0].parse_header().unwrap();
    assert_eq!((header.producer_epoch, header.base_sequence), (1, 0));
}

#[tokio::test(start_paused = true)]
async fn one_request_has_the_batches_of_all_partitions() {
    let cluster = FakeCluster::new(0);
    let producer = Producer::new(&cluster.create_client(), ProducerConfig::default());
    for index in 0..40 {
        send_value(&producer, index % PARTITION_COUNT, b"value").await;
    }
    producer.flush().await.unwrap();
    assert_eq!(cluster.lock().produce_requests.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn records_without_key_change_partition_for_each_batch() {
    let producer = Producer::new(&FakeCluster::new(0).create_client(), ProducerConfig::default());
    let mut partitions = Vec::new();
    for _ in 0..PARTITION_COUNT {
        let first = producer.send(ProducerRecord::new(TOPIC, b"a")).await.unwrap();
        let second = producer.send(ProducerRecord::new(TOPIC, b"b")).await.unwrap();
        assert_eq!(first.get_partition(), second.get_partition());
        partitions.push(first.get_partition());
        assert_eq!(second.await, Ok(1));
    }
    partitions.sort();
    assert_eq!(partitions, [0, 1, 2, 3]);
}

#[tokio::test(start_paused = true)]
async fn rejects_invalid_records() {
    let config = ProducerConfig { buffer_memory: 100, ..ProducerConfig::default() };
    let producer = Producer::new(&FakeCluster::new(0).create_client(), config);
    for (record, expected_text) in [
        (ProducerRecord::new("missing", b""), "topic missing does not exist"),
        (ProducerRecord::new(TOPIC, b"").with_partition(-1), "has no partition -1"),
        (ProducerRecord::new(TOPIC, &[0; 100]), "exceeds buffer_memory"),
    ] {
        let error = producer.send(record).await.err().unwrap();
        assert!(error.to_string().contains(expected_text), "{error}");
    }
    assert_eq!(producer.get_buffered_byte_count(), 0);
}

#[tokio::test(start_paused = true)]
async fn drop_fails_deliveries_and_closes_connections() {
    let cluster = FakeCluster::new(0);
    let config = ProducerConfig { linger: Duration::from_secs(1), ..ProducerConfig::default() };
    let producer = Producer::new(&cluster.create_client(), config);
    send_value(&producer, 0, b"a").await.await.unwrap();
    let delivery = send_value(&producer, 0, b"b").await;
    drop(producer);
    assert_eq!(delivery.await, Err(ClientError::Closed));
    sleep(Duration::from_millis(10)).await;
    assert_eq!(cluster.lock().connection_count, 0);
}

#[tokio::test(start_paused = true)]
async fn batch_that_has_waited_behind_others_is_still_retried() {
    let (cluster, delivery_timeout) = (FakeCluster::new(0), Duration::from_secs(3));
    for _ in 0..10 {
        cluster.inject_fault(ApiKey::Produce, Fault::Delay(delivery_timeout / 3));
    }
    cluster.inject_fault(ApiKey::Produce, Fault::LoseResponse);
    let config = ProducerConfig { batch_size: 1, delivery_timeout, ..ProducerConfig::default() };
    let producer = Producer::new(&cluster.create_client(), config);
    let values = Vec::from_iter((0..20).map(|value| vec![value]));
    for value in &values {
        send_value(&producer, 0, value).await;
    }
    producer.flush().await.unwrap();
    assert_eq!(cluster.read_values(0), values);
}
