use std::time::Duration;

use forklog_client::protocol::messages::{ApiKey, MetadataRequest};
use forklog_client::*;
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use crate::fake_cluster::{FakeCluster, Fault, TOPIC};

#[tokio::test(start_paused = true)]
async fn timeout_fails_pipelined_requests_and_closes_connection() {
    let cluster = FakeCluster::new(0);
    let connection = cluster.create_client().open_connection(0).await.unwrap();
    cluster.inject_fault(ApiKey::Metadata, Fault::Hang);
    let (request, timeout, start_time) =
        (MetadataRequest::default(), Duration::from_secs(1), Instant::now());
    let first = connection.send(&request);
    let second = connection.send_with_timeout(&request, timeout);

    assert!(matches!(second.await, Err(ClientError::TimedOut { .. })));
    assert_eq!(start_time.elapsed(), timeout);
    assert!(first.await.unwrap_err().is_outcome_unknown());
    let error = connection.send(&request).await.unwrap_err();
    assert!(error.is_retriable() && !error.is_outcome_unknown(), "{error}");
}

#[tokio::test(start_paused = true)]
async fn idle_connection_closes_and_reopens() {
    let cluster = FakeCluster::new(0);
    let client = cluster.create_client();
    for _ in 0..2 {
        client.list_nodes().await.unwrap();
        assert_eq!(cluster.lock().connection_count, 1);
        sleep(client.get_config().idle_timeout + Duration::from_secs(1)).await;
        assert_eq!(cluster.lock().connection_count, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn concurrent_lookups_share_one_request() {
    let cluster = FakeCluster::new(0);
    let client = cluster.create_client();
    for expected_count in 1..3 {
        let results = join_all((0..20).map(|_| client.get_topic_metadata(TOPIC))).await;
        assert!(results.iter().all(Result::is_ok));
        assert_eq!(cluster.count_requests(ApiKey::Metadata), expected_count);
        client.invalidate_topic_metadata(TOPIC);
    }
}

#[tokio::test(start_paused = true)]
async fn refusal_after_lost_response_is_unknown_outcome() {
    let cluster = FakeCluster::new(0);
    let client = cluster.create_client();
    cluster.inject_fault(ApiKey::CreateTopics, Fault::LoseResponse);
    for expected_unknown in [true, false] {
        let error = client.create_topic(TOPIC, 1, &[]).await.unwrap_err();
        assert_eq!(error.get_code(), Some(ResponseError::TopicAlreadyExists));
        assert_eq!(error.is_outcome_unknown(), expected_unknown);
    }
}

#[tokio::test(start_paused = true)]
async fn list_offsets_retries_and_keeps_query_order() {
    let cluster = FakeCluster::new(0);
    cluster.lock().logs[1].leader = 1;
    (0..3).for_each(|partition| cluster.append_batch(partition, partition + 1));
    cluster.inject_fault(ApiKey::ListOffsets, Fault::Refuse(ResponseError::OffsetNotAvailable));
    let queries = [2, 1, 0].map(|index| (TopicPartition::new(TOPIC, index), OffsetQuery::Latest));
    let offsets = cluster.create_client().list_offsets(&queries).await.unwrap();
    assert_eq!(offsets.iter().map(|entry| entry.offset).collect::<Vec<_>>(), [3, 2, 1]);
}
