use forklog_env::Pool;
use kafka_protocol::ResponseError::*;
use kafka_protocol::messages::consumer_protocol_assignment::TopicPartition;
use kafka_protocol::messages::{ConsumerProtocolAssignment, TopicName};

use crate::client::*;

async fn start_production_member(topics: &[&'static str]) -> Client {
    let mut member = Client::start_production().create_peer(topics).with_instance_id("worker");
    rebalance_clients(&mut [&mut member]).await;
    member.commit_offset("orders", 7).await.unwrap();
    member
}

fn encode_assignment(names: &[&'static str]) -> bytes::Bytes {
    let topics = names.iter().map(|&name| {
        TopicPartition::default().with_topic(TopicName(name.into())).with_partitions(vec![0])
    });
    encode_payload(
        &ConsumerProtocolAssignment::default().with_assigned_partitions(topics.collect()),
    )
}

async fn assert_undisturbed(production: &Client) {
    assert_eq!(production.send_heartbeat().await, Ok(()));
    assert_eq!(production.fetch_offset("orders").await, Ok(7));
    assert_eq!(production.describe_group().await.members.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn fork_consumer_with_the_production_identity_is_isolated() {
    let production = start_production_member(&["orders"]).await;
    let mut agent = production.create_peer(&["fork-a"]).with_instance_id("worker");
    rebalance_clients(&mut [&mut agent]).await;
    for term in [1, 2] {
        production.backend.set_term(Some(term));
        assert_eq!(agent.commit_offset("fork-a", 99).await, Ok(()));
        assert_eq!(agent.commit_offset("orders", 99).await, Err(TopicAuthorizationFailed));
        assert_eq!(agent.fetch_offset("fork-a").await, Ok(99));
        assert_undisturbed(&production).await;
    }
    agent.leave_group().await.unwrap();
    assert_undisturbed(&production).await;

    production.leave_group().await.unwrap();
    agent.joined.generation_id = -1;
    assert_eq!(agent.commit_offset("orders", 99).await, Err(TopicAuthorizationFailed));
}

#[tokio::test(start_paused = true)]
async fn consumers_share_a_scope_exactly_if_they_share_a_fork() {
    let mut first = Client::start_production().create_peer(&["fork-a"]);
    let mut second = first.create_peer(&["fork-b"]);
    rebalance_clients(&mut [&mut first, &mut second]).await;
    assert_eq!((first.joined.members.len(), second.joined.members.len()), (1, 1));
    assert_eq!(first.describe_group().await.members.len(), 2);

    let mut both = first.create_peer(&["fork-a", "fork-b"]);
    assert_eq!(both.join_group().await, Err(InconsistentGroupProtocol));
    first.leave_group().await.unwrap();
    rebalance_clients(&mut [&mut both, &mut second]).await;
    assert_eq!(second.joined.members.len(), 2);
}

#[tokio::test(start_paused = true)]
async fn mixed_subscription_is_refused_in_production_only() {
    let production = start_production_member(&["orders"]).await;
    let mixed_topics = ["orders", "fork-a"];
    assert_eq!(
        production.create_peer(&mixed_topics).join_group().await,
        Err(InconsistentGroupProtocol)
    );
    let mut agent = production.create_peer(&["fork-a"]);
    rebalance_clients(&mut [&mut agent]).await;
    agent.topics.push("orders");
    assert_eq!(agent.join_group().await, Err(InconsistentGroupProtocol));
    assert_undisturbed(&production).await;

    let mut agent = Client::start_coordinator(Pool::Fork).create_peer(&mixed_topics);
    rebalance_clients(&mut [&mut agent]).await;
    assert_eq!(agent.commit_offset("orders", 1).await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn consumer_of_a_missing_name_moves_when_the_fork_is_created_and_dropped() {
    let production = start_production_member(&["orders"]).await;
    let mut agent = production.create_peer(&["later"]);
    rebalance_clients(&mut [&mut agent]).await;
    production.backend.create_topic("later", 9, true);
    assert_eq!(agent.join_group().await, Err(UnknownMemberId));
    rebalance_clients(&mut [&mut agent]).await;
    assert_eq!(agent.commit_offset("later", 1).await, Ok(()));

    production.backend.state.lock().topics.remove("later");
    assert_eq!(agent.join_group().await, Err(UnknownMemberId));
    rebalance_clients(&mut [&mut agent, &mut production.create_peer(&[])]).await;
    assert_undisturbed(&production).await;
}

#[tokio::test(start_paused = true)]
async fn topic_created_between_join_and_sync_is_assigned_only_in_the_primary_scope() {
    let mut client = Client::start_production().create_peer(&["later"]);
    client.join_group().await.unwrap();
    client.backend.create_topic("later", 9, false);
    let mut request = client.create_sync_request();
    request.assignments[0].assignment = encode_assignment(&["later"]);
    assert_eq!(client.send_sync(request).await, Err(RebalanceInProgress));
    assert_eq!(client.join_group().await, Err(UnknownMemberId));
    rebalance_clients(&mut [&mut client]).await;
    assert_eq!(client.commit_offset("later", 1).await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn production_member_that_switches_to_a_fork_leaves_the_primary_scope() {
    let (mut leader, mut follower) = start_stable_pair().await;
    follower.topics = vec!["fork-a"];
    assert_eq!(follower.join_group().await, Err(UnknownMemberId));
    rebalance_clients(&mut [&mut leader, &mut follower]).await;
    assert_eq!((leader.joined.members.len(), follower.joined.members.len()), (1, 1));
}

#[tokio::test(start_paused = true)]
async fn production_group_works_without_the_controller() {
    let topics = ["orders", "missing"];
    let mut production = start_production_member(&topics).await;
    production.backend.state.lock().is_controller_down = true;
    for other_topics in [&["fork-a"][..], &["orders", "fork-a"]] {
        assert_eq!(
            production.create_peer(other_topics).join_group().await,
            Err(CoordinatorLoadInProgress)
        );
    }
    assert_eq!(production.fetch_offset("fork-a").await, Err(CoordinatorLoadInProgress));
    assert_undisturbed(&production).await;

    let mut request = production.create_commit_request("missing", 8);
    request.topics.extend(production.create_commit_request("orders", 8).topics);
    assert_eq!(production.send_commit(request).await, [Err(CoordinatorLoadInProgress), Ok(())]);

    let mut added = production.create_peer(&topics).with_instance_id("added");
    let (join, ()) = tokio::join!(added.join_group(), async {
        assert_eq!(production.send_heartbeats(3000).await, Err(RebalanceInProgress));
        production.join_group().await.unwrap();
    });
    assert_eq!((join, production.joined.members.len()), (Ok(()), 2));
}

#[tokio::test(start_paused = true)]
async fn simple_commit_checks_the_scope_of_each_topic() {
    let production = start_production_member(&["orders"]).await;
    let standalone = production.create_peer(&[]);
    assert_eq!(standalone.commit_offset("fork-a", 1).await, Ok(()));
    assert_eq!(standalone.commit_offset("orders", 1).await, Err(UnknownMemberId));
    rebalance_clients(&mut [&mut production.create_peer(&["fork-a"])]).await;
    assert_eq!(standalone.commit_offset("fork-a", 2).await, Err(UnknownMemberId));
    assert_undisturbed(&production).await;
}

#[tokio::test(start_paused = true)]
async fn production_member_may_add_a_missing_name_and_is_not_assigned_a_fork_under_it() {
    let mut production = start_production_member(&["orders"]).await;
    let mut added = production.create_peer(&["orders", "later"]);
    join_clients(&mut [&mut added, &mut production]).await;
    production.backend.create_topic("later", 9, true);
    let mut request = production.create_sync_request();
    for entry in &mut request.assignments {
        entry.assignment = encode_assignment(&["later", "orders"]);
    }
    assert_eq!(production.send_sync(request).await, Ok(encode_assignment(&["orders"])));
}

#[tokio::test(start_paused = true)]
async fn member_that_continues_on_a_recreated_fork_shares_its_scope() {
    let mut first = Client::start_production().create_peer(&["fork-a"]);
    rebalance_clients(&mut [&mut first]).await;
    first.backend.create_topic("fork-a", 9, true);
    assert_eq!(first.create_peer(&[]).commit_offset("fork-a", 1).await, Err(UnknownMemberId));
    let mut second = first.create_peer(&["fork-a"]);
    rebalance_clients(&mut [&mut second, &mut first]).await;
    assert_eq!(first.joined.members.len(), 2);
}

#[tokio::test(start_paused = true)]
async fn member_whose_fork_is_replaced_by_a_topic_moves_to_the_primary_scope() {
    let mut first = Client::start_production().create_peer(&["fork-a"]);
    rebalance_clients(&mut [&mut first]).await;
    first.backend.create_topic("fork-a", 9, false);
    assert_eq!(first.send_heartbeat().await, Err(UnknownMemberId));
    let (mut first, mut second) = (first.create_peer(&["fork-a"]), first.create_peer(&["fork-a"]));
    rebalance_clients(&mut [&mut first, &mut second]).await;
    assert_eq!(first.send_heartbeat().await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn topic_that_replaces_a_fork_gets_no_second_owner() {
    let mut first = Client::start_production().create_peer(&["fork-a"]);
    let mut second = first.clone();
    rebalance_clients(&mut [&mut first, &mut second]).await;
    first.backend.create_topic("fork-a", 9, false);
    let mut production = first.create_peer(&["fork-a"]);
    assert_eq!(production.join_group().await, Err(NotCoordinator));
    let mut consumer = crate::consumer::Consumer::new(&first, "consumer", &["fork-a"]);
    assert_eq!(consumer.send_heartbeat().await, Err(CoordinatorLoadInProgress));
    assert_eq!(first.join_group().await, Err(UnknownMemberId));
    assert_eq!(second.join_group().await, Err(UnknownMemberId));
    rebalance_clients(&mut [&mut production, &mut first, &mut second]).await;
}

/// Returns a member of the fork `late`, whose name a topic has just taken.
async fn replace_fork_under_member(production: &Client) -> Client {
    production.backend.create_topic("late", 8, true);
    let mut member = production.create_peer(&["late"]);
    rebalance_clients(&mut [&mut member]).await;
    production.backend.create_topic("late", 9, false);
    member
}

#[tokio::test(start_paused = true)]
async fn subscribed_topic_is_withheld_from_production_until_the_member_of_its_fork_has_left() {
    for has_failover in [false, true] {
        let mut production = Client::start_production().create_peer(&["late", "orders"]);
        rebalance_clients(&mut [&mut production]).await;
        let member = replace_fork_under_member(&production).await;
        let assign_both = async |production: &mut Client| {
            production.join_group().await.unwrap();
            let mut request = production.create_sync_request();
            request.assignments[0].assignment = encode_assignment(&["late", "orders"]);
            production.send_sync(request).await.unwrap()
        };
        assert_eq!(assign_both(&mut production).await, encode_assignment(&["orders"]));
        if has_failover {
            production.backend.set_term(Some(2));
        }
        assert_eq!(production.send_heartbeat().await, Ok(()));
        assert_eq!(member.send_heartbeat().await, Err(UnknownMemberId));
        assert_eq!(production.send_heartbeat().await, Err(RebalanceInProgress));
        assert_eq!(assign_both(&mut production).await, encode_assignment(&["late", "orders"]));
        assert_eq!(production.send_heartbeat().await, Ok(()));
        assert_eq!(production.commit_offset("late", 1).await, Ok(()));
    }
}

#[tokio::test(start_paused = true)]
async fn subscribed_topic_is_withheld_under_the_consumer_protocol_too() {
    let client = Client::start_production();
    let mut production = crate::consumer::Consumer::new(&client, "consumer", &["late", "orders"]);
    assert_eq!(production.send_heartbeat().await, Ok(4));
    let member = replace_fork_under_member(&client).await;
    for _ in 0..2 {
        assert_eq!(production.send_heartbeat().await, Ok(4));
    }
    assert_eq!(member.send_heartbeat().await, Err(UnknownMemberId));
    assert_eq!(production.send_heartbeat().await, Ok(8));
}

#[tokio::test(start_paused = true)]
async fn removal_by_an_instance_id_that_two_scopes_have_is_refused() {
    let mut production = Client::start_production().with_instance_id("worker");
    let mut replay = production.create_peer(&["fork-a"]).with_instance_id("worker");
    rebalance_clients(&mut [&mut production, &mut replay]).await;
    let admin = production.create_peer(&[]).with_instance_id("worker");
    assert_eq!(admin.leave_group().await, Err(InvalidRequest));
    assert_eq!(production.send_heartbeat().await, Ok(()));
    assert_eq!(replay.leave_group().await, Ok(()));
    assert_eq!(admin.leave_group().await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn fork_that_replaces_a_topic_is_revoked_from_production_before_another_scope_gets_it() {
    let mut production = Client::start_production().create_peer(&["orders", "sensors"]);
    let assign_both = async |production: &mut Client| {
        production.join_group().await.unwrap();
        let mut request = production.create_sync_request();
        request.assignments[0].assignment = encode_assignment(&["orders", "sensors"]);
        production.send_sync(request).await.unwrap()
    };
    assign_both(&mut production).await;
    production.backend.create_topic("sensors", 9, true);
    let mut other = production.create_peer(&["sensors"]);
    assert_eq!(other.commit_offset("sensors", 1).await, Err(UnknownMemberId));
    assert_eq!(other.join_group().await, Err(CoordinatorLoadInProgress));
    assert_eq!(production.send_heartbeat().await, Err(RebalanceInProgress));
    assert_eq!(assign_both(&mut production).await, encode_assignment(&["orders"]));
    rebalance_clients(&mut [&mut other]).await;
    assert_eq!(production.send_heartbeat().await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn agents_members_that_share_a_topic_or_a_fork_share_a_scope() {
    let subscriptions: [&[_]; 4] =
        [&["orders"], &["orders", "fork-a"], &["orders", "fork-b"], &["fork-a"]];
    for (first_index, second_index) in [(0, 1), (1, 0), (1, 2), (1, 3), (3, 1)] {
        let mut first =
            Client::start_coordinator(Pool::Fork).create_peer(subscriptions[first_index]);
        rebalance_clients(&mut [&mut first]).await;
        let mut second = first.create_peer(subscriptions[second_index]);
        rebalance_clients(&mut [&mut second, &mut first]).await;
        assert_eq!(first.joined.members.len(), 2, "subscriptions {first_index}, {second_index}");
        for name in ["orders", "fork-a"] {
            assert_eq!(first.create_peer(&[]).commit_offset(name, 0).await, Err(UnknownMemberId));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn unconfirmed_name_does_not_enter_an_empty_production_group() {
    let mut mixed = Client::start_production().create_peer(&["orders", "fork-a"]);
    mixed.backend.state.lock().is_controller_down = true;
    assert_eq!(mixed.join_group().await, Err(CoordinatorLoadInProgress));
    rebalance_clients(&mut [&mut mixed.create_peer(&["orders"])]).await;
}

#[tokio::test(start_paused = true)]
async fn follower_without_an_existing_name_rejoins_when_its_fork_is_created() {
    let mut leader = Client::start_production().create_peer(&["dropped"]);
    let mut follower = leader.create_peer(&["later"]);
    rebalance_clients(&mut [&mut leader, &mut follower]).await;
    leader.backend.state.lock().is_controller_down = true;
    assert_eq!(follower.send_heartbeat().await, Ok(()));
    leader.backend.state.lock().is_controller_down = false;
    leader.backend.create_topic("later", 9, true);
    assert_eq!(leader.send_heartbeat().await, Ok(()));
    assert_eq!(follower.send_heartbeat().await, Err(UnknownMemberId));
}

#[tokio::test(start_paused = true)]
async fn static_members_of_different_missing_names_do_not_fence_each_other() {
    let mut first = Client::start_production().create_peer(&["plan-a"]).with_instance_id("worker");
    let mut second = first.create_peer(&["plan-b"]).with_instance_id("worker");
    rebalance_clients(&mut [&mut first, &mut second]).await;
    first.backend.create_topic("plan-a", 9, true);
    for _ in 0..2 {
        assert_eq!(first.send_heartbeat().await, Err(UnknownMemberId));
    }
    let client = Client::start_production();
    for (member_id, name) in [("first", "plan-a"), ("second", "plan-b")] {
        let member = crate::consumer::Consumer::new(&client, member_id, &[name]);
        assert_eq!(member.with_instance_id("worker").send_heartbeat().await, Ok(0));
    }
}

#[tokio::test(start_paused = true)]
async fn consumer_of_a_previous_fork_does_not_fence_the_member_that_left_it() {
    let mut first = Client::start_production().create_peer(&["fork-a"]).with_instance_id("worker");
    rebalance_clients(&mut [&mut first]).await;
    first.topics = vec!["fork-b"];
    rebalance_clients(&mut [&mut first]).await;
    let mut second = first.create_peer(&["fork-a"]).with_instance_id("worker");
    rebalance_clients(&mut [&mut second]).await;
    assert_eq!((first.send_heartbeat().await, second.send_heartbeat().await), (Ok(()), Ok(())));
    assert_eq!(second.commit_offset("fork-a", 1).await, Ok(()));

    rebalance_clients(&mut [&mut first.create_peer(&["fork-a"]), &mut second]).await;
    assert_eq!(second.joined.members.len(), 2);
    assert_eq!(first.send_heartbeat().await, Ok(()));
}
