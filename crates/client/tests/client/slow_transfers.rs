use std::time::Duration;

use forklog_client::protocol::messages::ApiKey;
use forklog_client::*;
use tokio::time::timeout;

use crate::fake_cluster::{FakeCluster, Fault, TOPIC};

#[tokio::test(start_paused = true)]
async fn response_that_keeps_arriving_outlasts_the_request_timeout() {
    let cluster = FakeCluster::new(0);
    cluster.append_batch(0, 3);
    cluster.inject_fault(ApiKey::Fetch, Fault::SendSlowly(60));
    let client = cluster.create_client();
    let assignment = Assignment::new(TopicPartition::new(TOPIC, 0), StartOffset::Offset(0));
    let mut consumer =
        Consumer::new(&client, ConsumerConfig::default(), vec![assignment.with_end_offset(3)]);

    assert!(timeout(Duration::from_secs(45), consumer.receive()).await.is_err());
    assert!(client.is_receiving_records());
    assert_eq!(consumer.receive().await.unwrap().unwrap().next_offset, 3);
    assert_eq!(cluster.count_requests(ApiKey::Fetch), 1);
    assert!(!client.is_receiving_records());
}
