use kafka_protocol::ResponseError::*;
use kafka_protocol::messages::{
    ConsumerProtocolAssignment, ConsumerProtocolSubscription, TopicName,
    consumer_protocol_assignment, consumer_protocol_subscription,
};
use kafka_protocol::protocol::Encodable;
use tokio::join;

use crate::client::*;

async fn start_static_pair() -> (Client, Client) {
    let mut leader = Client::start_production().with_instance_id("first");
    let mut follower = leader.clone().with_instance_id("second");
    rebalance_clients(&mut [&mut leader, &mut follower]).await;
    (leader, follower)
}

#[tokio::test(start_paused = true)]
async fn restart_keeps_the_assignment_and_fences_the_old_member_across_failover() {
    let (leader, follower) = start_static_pair().await;
    let mut restarted = follower.create_peer(&["orders"]).with_instance_id("second");
    restarted.join_group().await.unwrap();
    for term in [1, 2] {
        leader.backend.set_term(Some(term));
        assert_eq!(restarted.sync_group().await.unwrap(), follower.joined.member_id.as_bytes());
        assert_eq!(leader.send_heartbeat().await, Ok(()));
        assert_eq!(follower.send_heartbeat().await, Err(FencedInstanceId));
        assert_eq!(follower.commit_offset("orders", 1).await, Err(FencedInstanceId));
        assert_eq!(follower.clone().join_group().await, Err(FencedInstanceId));
        assert_eq!(follower.leave_group().await, Err(FencedInstanceId));
    }
}

#[tokio::test(start_paused = true)]
async fn restarted_leader_does_not_assign() {
    for join_version in [8, 9] {
        let (leader, _) = start_static_pair().await;
        let mut restarted =
            Client { join_version, ..leader.create_peer(&["orders"]).with_instance_id("first") };
        restarted.join_group().await.unwrap();
        let response = &restarted.joined;
        assert_eq!(response.generation_id, 1);
        assert_eq!(response.leader == response.member_id, join_version == 9);
        assert_eq!(response.skip_assignment, join_version == 9);
        assert_eq!(restarted.sync_group().await.unwrap(), leader.joined.member_id.as_bytes());
    }
}

#[tokio::test(start_paused = true)]
async fn restart_with_another_subscription_rebalances() {
    let (mut leader, follower) = start_static_pair().await;
    let mut restarted = follower.create_peer(&["sensors"]).with_instance_id("second");
    let (join, heartbeat) = join!(restarted.join_group(), async {
        sleep_ms(1).await;
        let heartbeat = leader.send_heartbeat().await;
        leader.join_group().await.unwrap();
        heartbeat
    });
    assert_eq!((join, heartbeat), (Ok(()), Err(RebalanceInProgress)));
}

#[tokio::test(start_paused = true)]
async fn restart_rebalances_only_if_the_old_member_had_partitions_to_revoke() {
    for (owned_indexes, expected_generation_id) in [(vec![0], 2), (vec![0, 1], 3)] {
        let mut member = Client::start_production().with_instance_id("first");
        rebalance_clients(&mut [&mut member]).await;
        let name = TopicName("orders".into());
        let owned = consumer_protocol_subscription::TopicPartition::default()
            .with_topic(name.clone())
            .with_partitions(owned_indexes);
        let subscription = ConsumerProtocolSubscription::default()
            .with_topics(vec![name.0.clone()])
            .with_owned_partitions(vec![owned]);
        let mut metadata = bytes::BytesMut::from(&1i16.to_be_bytes()[..]);
        subscription.encode(&mut metadata, 1).unwrap();
        let mut request = member.create_join_request();
        request.protocols[0].metadata = metadata.freeze();
        member.joined = member.send_join(request).await;
        let assigned = consumer_protocol_assignment::TopicPartition::default()
            .with_topic(name)
            .with_partitions(vec![0]);
        let mut request = member.create_sync_request();
        request.assignments[0].assignment = encode_payload(
            &ConsumerProtocolAssignment::default().with_assigned_partitions(vec![assigned]),
        );
        member.send_sync(request).await.unwrap();

        let mut restarted = member.create_peer(&["orders"]).with_instance_id("first");
        restarted.join_group().await.unwrap();
        assert_eq!(restarted.joined.generation_id, expected_generation_id);
    }
}

#[tokio::test(start_paused = true)]
async fn restart_during_a_rebalance_rebalances_again() {
    let (mut leader, mut follower) = start_static_pair().await;
    join_clients(&mut [&mut leader, &mut follower]).await;
    let mut restarted = follower.create_peer(&["orders"]).with_instance_id("second");
    let (held_sync, join, ()) = join!(
        follower.sync_group(),
        async {
            sleep_ms(1).await;
            restarted.join_group().await
        },
        async {
            sleep_ms(2).await;
            assert_eq!(leader.sync_group().await, Err(RebalanceInProgress));
            leader.join_group().await.unwrap();
        }
    );
    assert_eq!((held_sync, join), (Err(FencedInstanceId), Ok(())));
    assert_eq!(restarted.joined.generation_id, 3);
}

#[tokio::test(start_paused = true)]
async fn rebalance_timeout_keeps_a_static_member_but_moves_leadership() {
    let (leader, mut follower) = start_static_pair().await;
    follower.topics.push("sensors");
    let (join, _) =
        join!(follower.join_group(), leader.send_heartbeats(REBALANCE_TIMEOUT_MS - 1000));
    join.unwrap();
    assert_eq!(follower.joined.members.len(), 2);
}

#[tokio::test(start_paused = true)]
async fn instance_id_alone_removes_a_member() {
    let (leader, _) = start_static_pair().await;
    let administrator = leader.create_peer(&[]).with_instance_id("second");
    assert_eq!(administrator.leave_group().await, Ok(()));
    assert_eq!(administrator.leave_group().await, Err(UnknownMemberId));
    assert_eq!(leader.send_heartbeat().await, Err(RebalanceInProgress));
}

#[tokio::test(start_paused = true)]
async fn failover_before_sync_does_not_fence_a_restarted_member() {
    let mut original = Client::start_production().with_instance_id("worker");
    rebalance_clients(&mut [&mut original]).await;
    let mut restarted = original.create_peer(&["sensors"]).with_instance_id("worker");
    restarted.join_group().await.unwrap();
    original.backend.set_term(Some(2));
    assert_eq!(restarted.join_group().await, Err(UnknownMemberId));
    rebalance_clients(&mut [&mut restarted]).await;
    assert_eq!(original.send_heartbeat().await, Err(FencedInstanceId));
}
