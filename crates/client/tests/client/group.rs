use std::collections::BTreeMap;
use std::time::Duration;

use forklog_client::protocol::messages::ApiKey;
use forklog_client::*;
use tokio::time::{sleep, timeout};

use crate::fake_cluster::{FakeCluster, Fault, TOPIC};

/// Longer than the default heartbeat interval and shorter than the default commit interval.
const HEARTBEAT_WAIT: Duration = Duration::from_secs(4);

async fn join_group(cluster: &FakeCluster) -> GroupConsumer {
    let config = GroupConfig {
        partitions: Some(vec![0, 1]),
        ..GroupConfig::new("group", vec![TOPIC.into()])
    };
    let mut consumer = GroupConsumer::new(&cluster.create_client(), config);
    assert_eq!(consumer.wait_for_assignment().await.unwrap().len(), 2);
    consumer
}

#[tokio::test(start_paused = true)]
async fn commits_only_processed_records() {
    let cluster = FakeCluster::new(0);
    cluster.append_batch(1, 7);
    let mut consumer = join_group(&cluster).await;
    (0..3).for_each(|_| cluster.append_batch(0, 2));
    consumer.receive().await.unwrap();
    consumer.receive().await.unwrap();
    sleep(2 * HEARTBEAT_WAIT).await;
    assert_eq!(cluster.lock().committed_offsets, BTreeMap::from([(0, 2), (1, 7)]));

    consumer.close().await.unwrap();
    assert_eq!(cluster.lock().committed_offsets, BTreeMap::from([(0, 4), (1, 7)]));
    assert_eq!(cluster.count_requests(ApiKey::LeaveGroup), 1);
}

#[tokio::test(start_paused = true)]
async fn resumes_after_rebalance_or_coordinator_failure() {
    for (fault, expected_assignment_count) in [
        (Fault::Refuse(ResponseError::RebalanceInProgress), 2),
        (Fault::Refuse(ResponseError::NotCoordinator), 1),
        (Fault::LoseResponse, 1),
    ] {
        let cluster = FakeCluster::new(0);
        let mut consumer = join_group(&cluster).await;
        cluster.inject_fault(ApiKey::Heartbeat, fault);
        for expected_offset in [0, 2] {
            cluster.append_batch(0, 2);
            assert_eq!(consumer.receive().await.unwrap().start_offset, expected_offset);
            assert!(timeout(HEARTBEAT_WAIT, consumer.receive()).await.is_err());
        }
        assert_eq!(consumer.get_assignment_count(), expected_assignment_count, "{fault:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn expired_member_rejoins_at_committed_offset() {
    let cluster = FakeCluster::new(0);
    let mut consumer = join_group(&cluster).await;
    consumer.commit().await.unwrap();
    cluster.inject_fault(ApiKey::Heartbeat, Fault::Refuse(ResponseError::UnknownMemberId));
    cluster.append_batch(0, 2);
    for expected_assignment_count in [1, 2] {
        assert_eq!(consumer.receive().await.unwrap().start_offset, 0);
        assert_eq!(consumer.get_assignment_count(), expected_assignment_count);
    }
}

#[tokio::test(start_paused = true)]
async fn commit_does_not_cancel_join() {
    let cluster = FakeCluster::new(0);
    cluster.inject_fault(ApiKey::JoinGroup, Fault::Hang);
    let config = GroupConfig::new("group", vec![TOPIC.into()]);
    let mut consumer = GroupConsumer::new(&cluster.create_client(), config);
    for _ in 0..3 {
        sleep(Duration::from_secs(1)).await;
        let error = consumer.commit().await.unwrap_err();
        assert_eq!(error.get_code(), Some(ResponseError::RebalanceInProgress));
    }
    assert_eq!(cluster.count_requests(ApiKey::JoinGroup), 1);
    consumer.wait_for_assignment().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn unknown_topic_stops_consumer() {
    let config = GroupConfig::new("group", vec!["missing".into()]);
    let mut consumer = GroupConsumer::new(&FakeCluster::new(0).create_client(), config);
    assert!(consumer.wait_for_assignment().await.unwrap_err().is_unknown_topic());
    assert_eq!(consumer.receive().await.unwrap_err().partition, None);
}

#[tokio::test(start_paused = true)]
async fn frequent_commits_do_not_cancel_every_heartbeat() {
    let cluster = FakeCluster::new(0);
    let mut consumer = join_group(&cluster).await;
    for _ in 0..1000 {
        cluster.inject_fault(ApiKey::Heartbeat, Fault::Delay(Duration::from_millis(10)));
    }
    // Each commit arrives before the response to a heartbeat.
    let deadline = tokio::time::Instant::now() + HEARTBEAT_WAIT;
    while tokio::time::Instant::now() < deadline {
        consumer.commit().await.unwrap();
        sleep(Duration::from_millis(5)).await;
    }
    // A heartbeat whose response was not read is sent again at once.
    assert!((1..=2).contains(&cluster.count_requests(ApiKey::Heartbeat)));
}

#[tokio::test(start_paused = true)]
async fn leaves_through_the_new_coordinator() {
    let cluster = FakeCluster::new(0);
    let consumer = join_group(&cluster).await;
    cluster.inject_fault(ApiKey::LeaveGroup, Fault::Refuse(ResponseError::NotCoordinator));
    consumer.close().await.unwrap();
    assert_eq!(cluster.count_requests(ApiKey::LeaveGroup), 2);
}
