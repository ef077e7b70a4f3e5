//! Requests of a client whose membership has ended, or whose coordinator has changed.

use forklog_groups::GroupCommand;
use kafka_protocol::ResponseError::*;

use crate::client::*;
use crate::consumer::*;
use crate::offsets::{delete_group, delete_offset};

/// As aiokafka does before it joins again.
async fn commit_without_generation(member: &Client, offset: i64) -> KafkaResult<()> {
    let client = Client { joined: Default::default(), retries_refusals: true, ..member.clone() };
    commit_as_aiokafka(&client, "orders", offset).await
}

async fn reset_offset(member: &Client) {
    sleep_ms(1).await;
    let admin = Client { delayed_origin: Some(create_origin(1)), ..member.create_peer(&[]) };
    admin.commit_offset("orders", 0).await.unwrap();
    sleep_ms(1).await;
}

#[tokio::test(start_paused = true)]
async fn former_member_does_not_undo_a_reset() {
    for (is_evicted, has_failover) in [(true, false), (true, true), (false, false), (false, true)] {
        let mut member = Client::start_production();
        rebalance_clients(&mut [&mut member]).await;
        match is_evicted {
            true => sleep_ms(2 * SESSION_TIMEOUT_MS).await,
            false => member.leave_group().await.unwrap(),
        }
        reset_offset(&member).await;
        if is_evicted {
            assert_eq!(member.send_heartbeat().await, Err(UnknownMemberId));
        }
        if has_failover {
            member.backend.set_term(Some(2));
            assert_eq!(member.create_peer(&[]).fetch_offset("orders").await, Ok(0));
        }
        for _ in 0..2 {
            assert_eq!(commit_without_generation(&member, 100).await, Err(UnknownMemberId));
        }
        assert_eq!(member.fetch_offset("orders").await, Ok(0));
        assert_eq!(commit_without_generation(&member, 5).await, Ok(()));
    }
}

#[tokio::test(start_paused = true)]
async fn member_that_has_left_commits_until_another_client_does() {
    let mut member = Client::start_production();
    rebalance_clients(&mut [&mut member]).await;
    member.commit_offset("orders", 1).await.unwrap();
    member.leave_group().await.unwrap();
    for offset in [2, 3] {
        assert_eq!(commit_without_generation(&member, offset).await, Ok(()));
    }
}

#[tokio::test(start_paused = true)]
async fn member_that_has_left_commits_after_a_change_of_other_offsets() {
    let mut member = Client::start_production();
    rebalance_clients(&mut [&mut member]).await;
    member.leave_group().await.unwrap();
    sleep_ms(1).await;
    let other = Client { delayed_origin: Some(create_origin(1)), ..member.create_peer(&[]) };
    other.commit_offset("sensors", 7).await.unwrap();
    sleep_ms(1).await;
    assert_eq!(commit_without_generation(&member, 2).await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn replaced_static_member_is_fenced_after_a_failover() {
    for has_expired in [false, true] {
        let mut old = Client::start_production().with_instance_id("worker");
        rebalance_clients(&mut [&mut old]).await;
        if has_expired {
            sleep_ms(2 * SESSION_TIMEOUT_MS).await;
            old.backend.set_term(Some(2));
        }
        let mut successor = old.create_peer(&["orders"]).with_instance_id("worker");
        successor.join_group().await.unwrap();
        successor.sync_group().await.unwrap();
        old.backend.set_term(Some(3));
        assert_eq!(old.send_heartbeat().await, Err(FencedInstanceId));
        assert_eq!(old.join_group().await, Err(FencedInstanceId));
        assert_eq!(successor.send_heartbeat().await, Ok(()));
    }
}

#[tokio::test(start_paused = true)]
async fn static_consumer_departs_on_a_connection_from_before_the_term() {
    let client = Client::start_production();
    let mut member = Consumer::new(&client, "member", &["orders"]).with_instance_id("worker");
    assert_eq!(member.send_heartbeat().await, Ok(4));
    member.client.delayed_origin = Some(create_origin(0));
    sleep_ms(1).await;
    client.backend.set_term(Some(2));
    assert_eq!(member.leave_group(-2).await, Ok(()));
    let mut successor = Consumer::new(&client, "successor", &["orders"]).with_instance_id("worker");
    assert_eq!(successor.send_heartbeat().await, Ok(4));
}

#[tokio::test(start_paused = true)]
async fn member_leaves_the_scope_with_which_it_shares_no_fork() {
    let client = Client::start_production();
    let mut moved = Consumer::new(&client, "moved", &["fork-a"]).with_instance_id("worker");
    let mut other = Consumer::new(&client, "other", &["fork-a"]);
    assert_eq!(reconcile_consumers(&mut [&mut moved, &mut other]).await, [2, 2]);
    moved.subscribe(&["fork-b"]);
    assert_eq!(reconcile_consumers(&mut [&mut moved, &mut other]).await, [4, 4]);
    let mut second = Consumer::new(&client, "second", &["fork-a"]).with_instance_id("worker");
    assert_eq!(reconcile_consumers(&mut [&mut moved, &mut other, &mut second]).await, [4, 2, 2]);
}

/// Returns a new connection of aiokafka.
fn reconnect_aiokafka(member: &Client) -> Client {
    Client { retries_refusals: true, ..member.create_peer(&[]) }
}

async fn commit_as_aiokafka(client: &Client, topic: &'static str, offset: i64) -> KafkaResult<()> {
    let request = client.create_commit_request(topic, offset);
    let response = client.coordinator.commit_offsets(&client.create_context(3), request).await;
    check_code(response.topics[0].partitions[0].error_code)
}

#[tokio::test(start_paused = true)]
async fn former_member_on_a_new_connection_replaces_no_reset_or_restored_offset() {
    for is_restored in [false, true] {
        let mut member = Client::start_production();
        rebalance_clients(&mut [&mut member]).await;
        member.commit_offset("orders", 0).await.unwrap();
        member.leave_group().await.unwrap();
        if is_restored {
            let command = GroupCommand::ClearMemberships { cluster_uid: 1, marks_offsets: true };
            member.backend.state.lock().store.apply(command, 0);
        } else {
            reset_offset(&member).await;
        }
        member.backend.set_term(Some(2));
        let client = reconnect_aiokafka(&member);
        assert_eq!(commit_as_aiokafka(&client, "orders", 100).await, Err(UnknownMemberId));
        assert_eq!(member.create_peer(&[]).fetch_offset("orders").await, Ok(0));
    }
}

#[tokio::test(start_paused = true)]
async fn aiokafka_with_its_own_assignment_commits_across_connections() {
    let first = reconnect_aiokafka(&Client::start_production());
    reset_offset(&Client { retries_refusals: false, ..first.clone() }).await;
    assert_eq!(commit_as_aiokafka(&first, "sensors", 1).await, Ok(()));
    assert_eq!(first.fetch_offset("orders").await, Ok(0));
    assert_eq!(commit_as_aiokafka(&first, "orders", 1).await, Ok(()));
    for topic in ["orders", "sensors"] {
        assert_eq!(commit_as_aiokafka(&reconnect_aiokafka(&first), topic, 2).await, Ok(()));
    }
}

#[tokio::test(start_paused = true)]
async fn former_member_with_its_own_assignment_commits_after_a_failover() {
    for is_aiokafka in [false, true] {
        let mut member = Client::start_production();
        rebalance_clients(&mut [&mut member]).await;
        member.fetch_offset("orders").await.unwrap();
        member.leave_group().await.unwrap();
        member.joined = Default::default();
        for term in [1, 2] {
            sleep_ms(1).await;
            member.backend.set_term(Some(term));
            member.describe_group().await;
            let result = match is_aiokafka {
                true => commit_without_generation(&member, 5).await,
                false => member.commit_offset("orders", 5).await,
            };
            assert_eq!(result, Ok(()));
        }
        reset_offset(&member).await;
        assert_eq!(commit_without_generation(&member, 6).await, Err(UnknownMemberId));
    }
}

#[tokio::test(start_paused = true)]
async fn aiokafka_replaces_a_reset_on_a_new_connection_if_the_group_never_had_members() {
    let operator = Client::start_production();
    reset_offset(&operator).await;
    assert_eq!(reconnect_aiokafka(&operator).fetch_offset("orders").await, Ok(0));
    assert_eq!(commit_as_aiokafka(&reconnect_aiokafka(&operator), "orders", 1).await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn member_that_left_before_an_upgrade_does_not_undo_a_reset() {
    let operator = Client::start_production();
    operator.backend.state.lock().lacks_member_history = true;
    reset_offset(&operator).await;
    let result = commit_as_aiokafka(&reconnect_aiokafka(&operator), "orders", 100).await;
    assert_eq!(result, Err(UnknownMemberId));
}

/// Returns a member that has committed the offset 1, and then left.
async fn create_former_member() -> Client {
    let mut member = Client::start_production();
    rebalance_clients(&mut [&mut member]).await;
    member.commit_offset("orders", 1).await.unwrap();
    member.leave_group().await.unwrap();
    member
}

#[tokio::test(start_paused = true)]
async fn former_member_on_a_new_connection_replaces_no_reset_of_a_deleted_group() {
    let member = create_former_member().await;
    delete_group(&member).await.unwrap();
    reset_offset(&member).await;
    assert_eq!(reconnect_aiokafka(&member).fetch_offset("orders").await, Ok(0));
    let result = commit_as_aiokafka(&reconnect_aiokafka(&member), "orders", 100).await;
    assert_eq!(result, Err(UnknownMemberId));
}

/// See `docs/reference/limits.md`.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "left: Ok(())")]
async fn former_member_on_a_new_connection_does_not_undo_a_deletion() {
    let member = create_former_member().await;
    delete_offset(&member, "orders").await.unwrap();
    sleep_ms(1).await;
    let result = commit_as_aiokafka(&reconnect_aiokafka(&member), "orders", 100).await;
    assert_eq!(result, Err(UnknownMemberId));
}

/// See `docs/known-issues.md`.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "left: Err(UnknownMemberId)")]
async fn aiokafka_with_its_own_assignment_replaces_a_reset_after_the_members_have_exited() {
    let member = create_former_member().await;
    reset_offset(&member).await;
    assert_eq!(reconnect_aiokafka(&member).fetch_offset("orders").await, Ok(0));
    assert_eq!(commit_as_aiokafka(&reconnect_aiokafka(&member), "orders", 1).await, Ok(()));
}
