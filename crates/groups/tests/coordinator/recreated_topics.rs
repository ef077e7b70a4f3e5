//! Running members whose topic is dropped and created again.

use forklog_groups::GroupCommand;

use crate::backend::get_first_offset;
use crate::client::*;
use crate::consumer::*;
use crate::offsets::{delete_group, delete_offset};

const SUCCESSOR_ID: u64 = 9;

fn drop_orders(client: &Client) {
    let mut state = client.backend.state.lock();
    let (name, topic) = state.topics.remove_entry("orders").unwrap();
    state.store.apply(GroupCommand::RecordTopicDeletion { topic_id: topic.id, name }, 0);
    state.store.remove_topics(&[topic.id]);
}

#[tokio::test(start_paused = true)]
async fn consumer_starts_at_the_first_record_of_its_recreated_topic() {
    let client = Client::start_production();
    let mut member = Consumer::new(&client, "member", &["orders"]);
    assert_eq!(member.send_heartbeat().await, Ok(4));
    drop_orders(&client);
    assert_eq!(reconcile_consumers(&mut [&mut member]).await, [0]);
    client.backend.create_topic("orders", SUCCESSOR_ID, false);
    client.backend.set_term(Some(2));
    assert_eq!(reconcile_consumers(&mut [&mut member]).await, [4]);
    assert_eq!(client.fetch_offset("orders").await, Ok(get_first_offset(SUCCESSOR_ID)));
    assert_eq!(client.fetch_offset("sensors").await, Ok(-1));
    member.commit_offset("orders", member.get_epoch()).await.unwrap();
    assert_eq!(client.fetch_offset("orders").await, Ok(7));
}

#[tokio::test(start_paused = true)]
async fn first_offset_outlives_the_members_until_it_is_deleted() {
    for deletes_group in [false, true] {
        let mut member = Client::start_production();
        rebalance_clients(&mut [&mut member]).await;
        drop_orders(&member);
        member.leave_group().await.unwrap();
        member.backend.create_topic("orders", SUCCESSOR_ID, false);
        assert_eq!(member.fetch_offset("orders").await, Ok(get_first_offset(SUCCESSOR_ID)));
        match deletes_group {
            true => delete_group(&member).await.unwrap(),
            false => delete_offset(&member, "orders").await.unwrap(),
        }
        assert_eq!(member.fetch_offset("orders").await, Ok(-1));
    }
}

#[tokio::test(start_paused = true)]
async fn group_that_was_not_consuming_the_dropped_topic_has_no_offset() {
    let mut client = Client::start_production().create_peer(&["sensors"]);
    rebalance_clients(&mut [&mut client]).await;
    drop_orders(&client);
    client.backend.create_topic("orders", SUCCESSOR_ID, false);
    assert_eq!(client.fetch_offset("orders").await, Ok(-1));
}

#[tokio::test(start_paused = true)]
async fn partition_of_a_recreated_log_waits_for_the_owner_of_its_name_and_index() {
    for name in ["orders", "fork-a"] {
        let client = Client::start_production();
        let mut first = Consumer::new(&client, "first", &[name]);
        assert_eq!(first.send_heartbeat().await, Ok(4));
        client.backend.create_topic(name, SUCCESSOR_ID, name.starts_with("fork"));
        let mut second = Consumer::new(&client, "second", &[name]);
        assert_eq!(reconcile_consumers(&mut [&mut second]).await, [0], "{name}");
        // It has not confirmed this revocation yet.
        assert_eq!(first.send_heartbeat().await, Ok(0));
        client.backend.set_term(Some(2));
        assert_eq!(reconcile_consumers(&mut [&mut second]).await, [0], "{name}");
        assert_eq!(reconcile_consumers(&mut [&mut first, &mut second]).await, [2, 2]);
    }
}

#[tokio::test(start_paused = true)]
async fn members_of_an_agent_leave_the_unresolved_scope_once_their_name_exists() {
    let agent = Client::start_coordinator(forklog_env::Pool::Fork);
    let (mut first, mut second) = (agent.create_peer(&["late"]), agent.create_peer(&["late"]));
    rebalance_clients(&mut [&mut first, &mut second]).await;
    agent.backend.create_topic("late", SUCCESSOR_ID, true);
    assert_eq!(first.send_heartbeat().await, Err(kafka_protocol::ResponseError::UnknownMemberId));
    first.joined = Default::default();
    rebalance_clients(&mut [&mut first]).await;
    assert!(!first.joined.member_id.ends_with(".unresolved"), "{:?}", first.joined.member_id);
}

#[tokio::test(start_paused = true)]
async fn first_offset_outlives_a_join_and_the_end_of_a_session() {
    for has_committed in [false, true] {
        let client = Client::start_production();
        let mut member = Consumer::new(&client, "member", &["orders"]);
        assert_eq!(member.send_heartbeat().await, Ok(4));
        if has_committed {
            member.commit_offset("orders", member.get_epoch()).await.unwrap();
        }
        drop_orders(&client);
        client.backend.create_topic("orders", SUCCESSOR_ID, false);
        for _ in 0..2 {
            assert_eq!(reconcile_consumers(&mut [&mut member]).await, [4]);
            assert_eq!(client.fetch_offset("orders").await, Ok(get_first_offset(SUCCESSOR_ID)));
        }
        let mut other = Consumer::new(&client, "other", &["orders"]);
        assert_eq!(reconcile_consumers(&mut [&mut member, &mut other]).await, [2, 2]);
        assert_eq!(client.fetch_offset("orders").await, Ok(get_first_offset(SUCCESSOR_ID)));
        sleep_ms(600_000).await;
        assert_eq!(client.fetch_offset("orders").await, Ok(get_first_offset(SUCCESSOR_ID)));
    }
}

#[tokio::test(start_paused = true)]
async fn first_offset_outlives_a_leave_and_a_removal_by_instance_id() {
    for removed_instance_id in [None, Some("instance"), Some("unknown")] {
        let mut member = Client::start_production().with_instance_id("instance");
        rebalance_clients(&mut [&mut member]).await;
        drop_orders(&member);
        member.backend.create_topic("orders", SUCCESSOR_ID, false);
        let sender = removed_instance_id
            .map_or(member.clone(), |id| member.create_peer(&[]).with_instance_id(id));
        assert_eq!(sender.leave_group().await.is_ok(), removed_instance_id != Some("unknown"));
        assert_eq!(member.fetch_offset("orders").await, Ok(get_first_offset(SUCCESSOR_ID)));
    }
}

#[tokio::test(start_paused = true)]
async fn offset_fetch_of_a_monitor_does_not_end_the_first_offset() {
    let mut member = Client::start_production();
    rebalance_clients(&mut [&mut member]).await;
    drop_orders(&member);
    member.backend.create_topic("orders", SUCCESSOR_ID, false);
    let first_offset = Ok(get_first_offset(SUCCESSOR_ID));
    assert_eq!(member.create_peer(&[]).fetch_offset("orders").await, first_offset);
    sleep_ms(2 * SESSION_TIMEOUT_MS).await;
    let mut successor = member.create_peer(&["orders"]);
    rebalance_clients(&mut [&mut successor]).await;
    assert_eq!(successor.fetch_offset("orders").await, first_offset);
}

/// See `docs/reference/limits.md`.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "right: Ok(-1)")]
async fn first_offset_of_a_group_without_commits_ends_when_its_member_crashes() {
    let mut member = Client::start_production();
    rebalance_clients(&mut [&mut member]).await;
    drop_orders(&member);
    member.backend.create_topic("orders", SUCCESSOR_ID, false);
    member.send_heartbeat().await.unwrap();
    sleep_ms(2 * SESSION_TIMEOUT_MS).await;
    let mut successor = member.create_peer(&["orders"]);
    rebalance_clients(&mut [&mut successor]).await;
    assert_eq!(successor.fetch_offset("orders").await, Ok(-1));
}

/// The successor has 4 partitions.
async fn commit_partition(client: &Client, index: i32, offset: i64) -> KafkaResult<()> {
    let mut request = client.create_commit_request("orders", offset);
    request.topics[0].partitions[0].partition_index = index;
    client.send_commit(request).await[0]
}

#[tokio::test(start_paused = true)]
async fn old_position_in_a_dropped_partition_is_acknowledged_only_for_a_confirmed_count() {
    use kafka_protocol::ResponseError::{CoordinatorLoadInProgress, UnknownTopicOrPartition};

    let mut member = Client::start_production();
    let administrator = member.clone();
    rebalance_clients(&mut [&mut member]).await;
    drop_orders(&member);
    member.backend.create_topic("orders", SUCCESSOR_ID, false);
    let first_offset = get_first_offset(SUCCESSOR_ID);
    assert_eq!(commit_partition(&member, 4, first_offset).await, Ok(()));
    assert_eq!(commit_partition(&member, 4, first_offset + 1).await, Err(UnknownTopicOrPartition));
    assert_eq!(commit_partition(&member, -1, 0).await, Err(UnknownTopicOrPartition));
    member.backend.state.lock().is_controller_down = true;
    assert_eq!(commit_partition(&member, 4, 0).await, Err(CoordinatorLoadInProgress));
    member.backend.state.lock().is_controller_down = false;
    member.leave_group().await.unwrap();
    assert_eq!(commit_partition(&administrator, 4, 0).await, Err(UnknownTopicOrPartition));
}
