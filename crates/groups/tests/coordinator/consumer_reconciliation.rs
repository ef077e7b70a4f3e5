//! Assignment, fencing and failover under the consumer protocol.

use kafka_protocol::ResponseError::*;
use kafka_protocol::messages::{ConsumerGroupHeartbeatRequest, ListGroupsRequest};

use crate::client::*;
use crate::consumer::*;

#[tokio::test(start_paused = true)]
async fn partition_moves_only_after_its_owner_confirms_the_revocation() {
    let client = Client::start_production();
    let mut first = Consumer::new(&client, "first", &["orders"]);
    let mut second = Consumer::new(&client, "second", &["orders"]);
    assert_eq!(first.send_heartbeat().await, Ok(4));
    assert_eq!(second.send_heartbeat().await, Ok(0));
    assert_eq!(second.send_request().await.unwrap().heartbeat_interval_ms, 250);

    let old_epoch = first.get_epoch();
    assert_eq!(first.send_heartbeat().await, Ok(2));
    assert_eq!(second.send_heartbeat().await, Ok(0));
    assert_eq!(first.describe_group().await.unwrap().group_state.as_str(), "Reconciling");
    assert_eq!(first.commit_offset("orders", old_epoch).await, Ok(()));

    assert_eq!(first.send_heartbeat().await, Ok(2));
    assert_eq!(first.commit_offset("orders", old_epoch).await, Err(StaleMemberEpoch));
    assert_eq!(first.commit_offset("orders", first.get_epoch()).await, Ok(()));
    let waiting_epoch = second.get_epoch();
    assert_eq!(second.send_heartbeat().await, Ok(2));
    assert_eq!(second.commit_offset("orders", waiting_epoch).await, Ok(()));
    assert_eq!(client.commit_offset("orders", 1).await, Err(UnknownMemberId));

    let response = second.send_request().await.unwrap();
    assert_eq!((response.heartbeat_interval_ms, response.assignment), (3000, None));
    assert_eq!(first.describe_group().await.unwrap().group_state.as_str(), "Stable");
}

#[tokio::test(start_paused = true)]
async fn lost_response_is_repeated_and_an_older_epoch_is_fenced() {
    let (mut first, second) = start_consumer_pair().await;
    second.leave_group(-1).await.unwrap();
    assert_eq!(first.send_request().await, first.send_request().await);
    let zombie = first.clone();
    assert_eq!(first.send_heartbeat().await, Ok(4));

    first.subscribe(&["orders", "sensors"]);
    assert_eq!(first.send_heartbeat().await, Ok(8));
    assert_eq!(zombie.send_request().await.unwrap_err(), FencedMemberEpoch);
    assert_eq!(second.send_request().await.unwrap_err(), UnknownMemberId);
}

#[tokio::test(start_paused = true)]
async fn session_timeout_removes_a_member() {
    let (mut first, mut second) = start_consumer_pair().await;
    sleep_ms(SESSION_TIMEOUT_MS - 1).await;
    assert_eq!(first.send_heartbeat().await, Ok(2));
    sleep_ms(2).await;
    assert_eq!(first.send_heartbeat().await, Ok(4));
    assert_eq!(second.send_heartbeat().await, Err(UnknownMemberId));
    assert_eq!(second.commit_offset("orders", second.get_epoch()).await, Err(UnknownMemberId));
}

#[tokio::test(start_paused = true)]
async fn rebalance_timeout_removes_a_member_that_does_not_revoke() {
    let client = Client::start_production();
    let mut first = Consumer::new(&client, "first", &["orders"]);
    let mut second = Consumer::new(&client, "second", &["orders"]);
    first.send_heartbeat().await.unwrap();
    for _ in 0..REBALANCE_TIMEOUT_MS / 1000 {
        assert_eq!(second.send_heartbeat().await, Ok(0));
        first.send_request().await.unwrap();
        sleep_ms(1001).await;
    }
    assert_eq!(second.send_heartbeat().await, Ok(4));
    assert_eq!(first.send_heartbeat().await, Err(UnknownMemberId));
}

#[tokio::test(start_paused = true)]
async fn static_member_keeps_its_partitions_across_a_restart_and_a_failover() {
    let client = Client::start_production();
    let mut original = Consumer::new(&client, "original", &["orders"]).with_instance_id("pod-0");
    let mut other = Consumer::new(&client, "other", &["orders"]);
    reconcile_consumers(&mut [&mut original, &mut other]).await;
    let mut restarted = Consumer::new(&client, "restarted", &["orders"]).with_instance_id("pod-0");
    assert_eq!(restarted.send_heartbeat().await, Err(UnreleasedInstanceId));

    let other_epoch = other.get_epoch();
    original.leave_group(-2).await.unwrap();
    client.backend.set_term(Some(2));
    assert_eq!(other.send_heartbeat().await, Ok(2));
    assert_eq!(original.commit_offset("orders", original.get_epoch()).await, Err(StaleMemberEpoch));
    assert_eq!(restarted.send_heartbeat().await, Ok(2));
    assert_eq!(restarted.list_owned(), original.list_owned());
    assert_eq!(other.send_heartbeat().await, Ok(2));
    assert_eq!(other.get_epoch(), other_epoch);

    // An administrator removes it by its instance ID.
    client.clone().with_instance_id("pod-0").leave_group().await.unwrap();
    assert_eq!(other.send_heartbeat().await, Ok(4));
}

#[tokio::test(start_paused = true)]
async fn failover_changes_no_assignment_and_resumes_a_revocation() {
    let (mut first, mut second) = start_consumer_pair().await;
    let backend = first.client.backend.clone();
    let before = [first.request.clone(), second.request.clone()];
    backend.set_term(Some(2));
    reconcile_consumers(&mut [&mut first, &mut second]).await;
    assert_eq!([first.request.clone(), second.request.clone()], before);

    let mut third = Consumer::new(&first.client, "third", &["orders"]);
    second.leave_group(-1).await.unwrap();
    assert_eq!(first.send_heartbeat().await, Ok(4));
    assert_eq!(third.send_heartbeat().await, Ok(0));
    assert_eq!(first.send_heartbeat().await, Ok(2));
    backend.set_term(Some(3));
    assert_eq!(third.send_heartbeat().await, Ok(0));
    assert_eq!(reconcile_consumers(&mut [&mut first, &mut third]).await, [2, 2]);
}

#[tokio::test(start_paused = true)]
async fn assignment_is_sent_only_after_it_is_replicated() {
    let (mut first, second) = start_consumer_pair().await;
    let backend = first.client.backend.clone();
    backend.state.lock().is_replication_paused = true;
    let fail_over = async {
        sleep_ms(1000).await;
        backend.set_term(Some(2));
    };
    let (leave, heartbeat, ()) =
        tokio::join!(biased; second.leave_group(-1), first.send_heartbeat(), fail_over);
    assert_eq!((leave, heartbeat), (Err(NotCoordinator), Err(NotCoordinator)));
    assert_eq!(first.send_heartbeat().await, Ok(2));
}

#[tokio::test(start_paused = true)]
async fn failed_write_is_repeated_with_the_later_changes() {
    let (mut first, mut second) = start_consumer_pair().await;
    let backend = first.client.backend.clone();
    backend.state.lock().is_quorum_lost = true;
    assert_eq!(second.leave_group(-1).await, Err(CoordinatorNotAvailable));
    backend.state.lock().is_quorum_lost = false;
    assert_eq!(second.leave_group(-1).await, Err(CoordinatorLoadInProgress));
    assert_eq!(first.send_heartbeat().await, Ok(4));
    assert_eq!(second.leave_group(-1).await, Err(UnknownMemberId));
    backend.set_term(Some(2));
    assert_eq!(second.send_heartbeat().await, Err(UnknownMemberId));
}

#[tokio::test(start_paused = true)]
async fn pattern_follows_topics_and_partition_counts_but_matches_no_fork() {
    let client = Client::start_production();
    let mut consumer = Consumer::new(&client, "first", &[]);
    consumer.request.subscribed_topic_regex = Some("(ord|fork).*|sensor".into());
    assert_eq!(consumer.send_heartbeat().await, Ok(4));
    client.backend.create_topic("orders-eu", 9, false);
    assert_eq!(consumer.send_heartbeat().await, Ok(8));
    client.backend.state.lock().topics.get_mut("orders").unwrap().partition_count = 6;
    assert_eq!(consumer.send_heartbeat().await, Ok(10));
    client.backend.state.lock().topics.remove("orders");
    assert_eq!(consumer.send_heartbeat().await, Ok(4));
}

#[tokio::test(start_paused = true)]
async fn first_member_to_notice_a_new_topic_gets_only_its_share() {
    let client = Client::start_production();
    let mut consumers = ["first", "second"].map(|id| Consumer::new(&client, id, &[]));
    for consumer in &mut consumers {
        consumer.request.subscribed_topic_regex = Some("invoices-.*".into());
        assert_eq!(consumer.send_heartbeat().await, Ok(0));
    }
    client.backend.create_topic("invoices-eu", 9, false);
    for consumer in &mut consumers {
        assert_eq!(consumer.send_heartbeat().await, Ok(2));
    }
}

#[tokio::test(start_paused = true)]
async fn range_assignor_is_used_if_members_name_it() {
    let client = Client::start_production();
    let mut first = Consumer::new(&client, "first", &["orders", "sensors"]);
    let mut second = Consumer::new(&client, "second", &["orders", "sensors"]);
    first.request.server_assignor = Some("range".into());
    reconcile_consumers(&mut [&mut first, &mut second]).await;
    assert_eq!(second.list_owned(), [(1, 2), (1, 3), (2, 2), (2, 3)]);
    assert_eq!(first.describe_group().await.unwrap().assignor_name.as_str(), "range");
}

#[tokio::test(start_paused = true)]
async fn invalid_heartbeats_are_refused() {
    let client = Client::start_production();
    client.backend.create_topic("wide", 9, false);
    client.backend.state.lock().topics.get_mut("wide").unwrap().partition_count = 200_001;
    type Request = ConsumerGroupHeartbeatRequest;
    type Modification = fn(Request) -> Request;
    let cases: [(Modification, _); 9] = [
        (|r| r.with_group_id(Default::default()), InvalidRequest),
        (|r| r.with_member_id("".into()), InvalidRequest),
        (|r| r.with_instance_id(Some("x".repeat(1025).into())), InvalidRequest),
        (|r| r.with_member_epoch(-3), InvalidRequest),
        (|r| r.with_rebalance_timeout_ms(-1), InvalidRequest),
        (|r| r.with_subscribed_topic_names(None), InvalidRequest),
        (|r| r.with_server_assignor(Some("sticky".into())), UnsupportedAssignor),
        (|r| r.with_subscribed_topic_regex(Some("a)|(b".into())), InvalidRegularExpression),
        (|r| r.with_subscribed_topic_regex(Some("wide".into())), GroupMaxSizeReached),
    ];
    for (modify_request, expected) in cases {
        let mut consumer = Consumer::new(&client, "first", &["orders"]);
        consumer.request = modify_request(consumer.request);
        assert_eq!(consumer.send_heartbeat().await, Err(expected), "{:?}", consumer.request);
    }
    assert_eq!(client.describe_group().await.group_state.as_str(), "Dead");
}

#[tokio::test(start_paused = true)]
async fn group_changes_its_protocol_only_while_empty_and_keeps_its_offsets() {
    let mut classic = Client::start_production();
    let mut consumer = Consumer::new(&classic, "first", &["orders"]);
    let get_listing = async |client: &Client| {
        let context = client.create_context(5);
        let response = client.coordinator.list_groups(&context, ListGroupsRequest::default()).await;
        format!("{} {}", response.groups[0].group_type, response.groups[0].group_state)
    };
    rebalance_clients(&mut [&mut classic]).await;
    classic.commit_offset("orders", 5).await.unwrap();
    assert_eq!(consumer.send_heartbeat().await, Err(GroupIdNotFound));
    assert_eq!(consumer.describe_group().await.unwrap_err(), GroupIdNotFound);
    assert_eq!(get_listing(&classic).await, "classic Stable");

    classic.leave_group().await.unwrap();
    sleep_ms(1).await;
    assert_eq!(consumer.send_heartbeat().await, Ok(4));
    assert_eq!(classic.create_peer(&["orders"]).join_group().await, Err(InconsistentGroupProtocol));
    assert_eq!(classic.describe_group().await.members[0].member_id.as_str(), "first");
    assert_eq!(get_listing(&classic).await, "consumer Stable");

    consumer.leave_group(-1).await.unwrap();
    assert_eq!(get_listing(&classic).await, "consumer Empty");
    assert_eq!(classic.fetch_offset("orders").await, Ok(5));
}
