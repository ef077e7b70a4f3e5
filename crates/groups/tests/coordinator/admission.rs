//! Fork-class group work waits for admission by its size, and production's does not.

use std::time::Duration;

use forklog_env::Pool;
use kafka_protocol::ResponseError::*;
use kafka_protocol::messages::offset_fetch_request::OffsetFetchRequestGroup;
use kafka_protocol::messages::*;
use tokio::time::timeout;

use crate::client::*;
use crate::consumer::Consumer;

const ADMISSION_WAIT: Duration = Duration::from_secs(5);

#[tokio::test(start_paused = true)]
async fn backlog_refuses_only_commits_of_forks() {
    let client = Client::start_production();
    client.backend.state.lock().is_backlogged = true;
    assert_eq!(client.commit_offset("fork-a", 1).await, Err(CoordinatorLoadInProgress));
    assert_eq!(client.fetch_offset("fork-a").await, Ok(-1));
    assert_eq!(client.commit_offset("orders", 1).await, Ok(()));
    rebalance_clients(&mut [&mut client.clone()]).await;
}

#[tokio::test(start_paused = true)]
async fn static_rejoin_is_admitted_by_the_size_of_the_membership() {
    let mut member = Client::start_coordinator(Pool::Fork).with_instance_id("worker");
    member.join_group().await.unwrap();
    let mut request = member.create_sync_request();
    request.assignments[0].assignment = vec![0; 100_000].into();
    member.send_sync(request).await.unwrap();
    let backend = member.backend.clone();
    backend.state.lock().admitted_byte_counts.clear();
    backend.state.lock().is_backlogged = true;
    member.joined = Default::default();
    for _ in 0..3 {
        assert!(timeout(ADMISSION_WAIT, member.join_group()).await.is_err());
    }
    backend.state.lock().is_backlogged = false;
    assert_eq!(member.join_group().await, Ok(()));
    let byte_counts = backend.state.lock().admitted_byte_counts.clone();
    assert!(matches!(byte_counts[..], [100_000..102_000]), "{byte_counts:?}");
}

#[tokio::test(start_paused = true)]
async fn consumer_waits_for_admission_to_join_but_not_to_empty_its_group() {
    let client = Client::start_coordinator(Pool::Fork);
    let mut member = Consumer::new(&client, "member", &["fork-a"]);
    client.backend.state.lock().is_backlogged = true;
    assert!(timeout(ADMISSION_WAIT, member.send_heartbeat()).await.is_err());
    client.backend.state.lock().is_backlogged = false;
    assert_eq!(member.send_heartbeat().await, Ok(4));
    client.backend.state.lock().is_backlogged = true;
    assert_eq!(timeout(ADMISSION_WAIT, member.leave_group(-1)).await, Ok(Ok(())));
}

#[tokio::test(start_paused = true)]
async fn each_further_group_of_an_agent_request_is_admitted() {
    let client = Client::start_coordinator(Pool::Fork);
    let group_ids = Vec::from_iter((0..100).map(|index| GroupId(format!("g{index}").into())));
    let (coordinator, context) = (&client.coordinator, &client.create_context(8));
    let groups = group_ids.iter().cloned();
    let groups = groups.map(|id| OffsetFetchRequestGroup::default().with_group_id(id));
    let request = OffsetFetchRequest::default().with_groups(groups.collect());
    assert_eq!(coordinator.fetch_offsets(context, request).await.groups.len(), 100);
    let request = DescribeGroupsRequest::default().with_groups(group_ids.clone());
    coordinator.describe_groups(context, request).await;
    let request = ConsumerGroupDescribeRequest::default().with_group_ids(group_ids.clone());
    coordinator.describe_consumer_groups(context, request).await;
    let request = DeleteGroupsRequest::default().with_groups_names(group_ids);
    coordinator.delete_groups(context, request).await;
    assert_eq!(client.backend.state.lock().admitted_part_count, 4 * 99);
}

#[tokio::test(start_paused = true)]
async fn heartbeat_reserves_memory_for_the_names_that_it_resolves() {
    let names = ["missing-1", "missing-2", "missing-3"];
    let mut classic = Client::start_coordinator(Pool::Fork).create_peer(&names);
    rebalance_clients(&mut [&mut classic]).await;
    let mut consumer = Consumer::new(&classic, "member", &["fork-a", "fork-b"]);
    consumer.send_heartbeat().await.unwrap();
    classic.backend.state.lock().reserved_name_counts.clear();
    classic.send_heartbeat().await.unwrap();
    consumer.send_heartbeat().await.unwrap();
    assert_eq!(classic.backend.state.lock().reserved_name_counts, [3, 2]);
}
