use forklog_env::Pool;
use kafka_protocol::ResponseError::*;
use tokio::join;

use crate::client::*;
use crate::consumer::*;

const DAY_MS: u64 = 24 * 60 * 60 * 1000;

async fn lose_leadership(client: &Client) {
    sleep_ms(10).await;
    client.backend.set_term(None);
}

#[tokio::test(start_paused = true)]
async fn failover_causes_no_rebalance() {
    for pool in [Pool::Production, Pool::Fork] {
        let mut client = Client::start_coordinator(pool);
        rebalance_clients(&mut [&mut client]).await;
        client.commit_offset("orders", 7).await.unwrap();
        lose_leadership(&client).await;
        assert_eq!(client.send_heartbeat().await, Err(NotCoordinator));
        sleep_ms(2 * SESSION_TIMEOUT_MS).await;
        client.backend.set_term(Some(3));
        assert_eq!(client.send_heartbeat().await, Ok(()));
        assert_eq!(client.sync_group().await.unwrap(), client.joined.member_id.as_bytes());
        assert_eq!(client.fetch_offset("orders").await, Ok(7));
    }
}

#[tokio::test(start_paused = true)]
async fn held_replies_fail_when_leadership_is_lost() {
    let (mut leader, mut follower) = start_stable_pair().await;
    assert_eq!(join!(leader.join_group(), lose_leadership(&follower)).0, Err(NotCoordinator));
    leader.backend.set_term(Some(2));
    join_clients(&mut [&mut leader, &mut follower]).await;
    assert_eq!(join!(follower.sync_group(), lose_leadership(&leader)).0, Err(NotCoordinator));

    // Generation 2 was never stored.
    leader.backend.set_term(Some(3));
    assert_eq!(leader.send_heartbeat().await, Err(IllegalGeneration));
    rebalance_clients(&mut [&mut leader, &mut follower]).await;
}

#[tokio::test(start_paused = true)]
async fn pending_commit_fails_when_leadership_is_lost() {
    let (leader, _) = start_stable_pair().await;
    leader.backend.state.lock().is_replication_paused = true;
    assert_eq!(
        join!(leader.commit_offset("orders", 7), lose_leadership(&leader)).0,
        Err(NotCoordinator)
    );
    leader.backend.set_term(Some(2));
    assert_eq!(leader.fetch_offset("orders").await, Ok(-1));
}

#[tokio::test(start_paused = true)]
async fn coordinator_without_quorum_confirms_nothing() {
    let (mut leader, mut follower) = start_stable_pair().await;
    leader.backend.state.lock().is_quorum_lost = true;
    assert_eq!(leader.fetch_offset("orders").await, Err(NotCoordinator));
    assert_eq!(leader.commit_offset("orders", 7).await, Err(CoordinatorNotAvailable));
    join_clients(&mut [&mut leader, &mut follower]).await;
    assert_eq!(leader.sync_group().await, Err(CoordinatorNotAvailable));
    assert_eq!(follower.send_heartbeat().await, Err(RebalanceInProgress));
}

#[tokio::test(start_paused = true)]
async fn superseded_write_does_not_complete_the_next_rebalance() {
    let (mut leader, mut follower) = start_stable_pair().await;
    join_clients(&mut [&mut leader, &mut follower]).await;
    leader.backend.state.lock().is_replication_paused = true;
    let (sync, _) = join!(leader.sync_group(), async {
        sleep_ms(1).await;
        follower.leave_group().await
    });
    assert_eq!(sync, Err(RebalanceInProgress));
    leader.join_group().await.unwrap();
    leader.backend.resume_replication();
    sleep_ms(1).await;
    assert_eq!(leader.describe_group().await.group_state.as_str(), "CompletingRebalance");
}

#[tokio::test(start_paused = true)]
async fn failed_write_of_an_empty_group_is_retried() {
    let (leader, follower) = start_stable_pair().await;
    leader.backend.state.lock().is_quorum_lost = true;
    leader.leave_group().await.unwrap();
    follower.leave_group().await.unwrap();
    sleep_ms(5000).await;
    leader.backend.state.lock().is_quorum_lost = false;
    sleep_ms(2000).await;
    assert_eq!(leader.describe_group().await.group_state.as_str(), "Dead");
}

#[tokio::test(start_paused = true)]
async fn group_that_nobody_contacts_after_failover_expires_and_timers_stop() {
    let (leader, _) = start_stable_pair().await;
    leader.commit_offset("orders", 7).await.unwrap();
    leader.backend.set_term(Some(2));
    sleep_ms(7 * DAY_MS).await;
    assert_eq!(leader.backend.state.lock().store.list_topic_ids(), [1]);
    sleep_ms(DAY_MS / 24).await;
    assert!(leader.backend.state.lock().store.list_topic_ids().is_empty());
    let read_count = leader.backend.state.lock().read_count;
    sleep_ms(DAY_MS).await;
    assert_eq!(leader.backend.state.lock().read_count, read_count);
}

#[tokio::test(start_paused = true)]
async fn one_check_expires_more_groups_than_one_command_deletes() {
    let client = Client::start_production();
    for index in 0..200 {
        let mut request = client.create_commit_request("orders", 7);
        request.group_id.0 = format!("group-{index}").into();
        assert_eq!(client.send_commit(request).await, [Ok(())]);
    }
    sleep_ms(7 * DAY_MS + 601_000).await;
    assert!(client.backend.state.lock().store.list_topic_ids().is_empty());
}

/// Joins a new member, and returns how long that took.
async fn measure_join(client: &Client) -> std::time::Duration {
    let start = tokio::time::Instant::now();
    Client { joined: Default::default(), ..client.clone() }.join_group().await.unwrap();
    start.elapsed()
}

#[tokio::test(start_paused = true)]
async fn join_does_not_wait_for_the_member_id_that_its_connection_gave_up() {
    let mut member = Client::start_production();
    rebalance_clients(&mut [&mut member]).await;
    member.backend.set_term(Some(2));
    member.commit_offset("orders", 1).await.unwrap();
    assert_eq!(measure_join(&member).await.as_secs(), 0);
}

#[tokio::test(start_paused = true)]
async fn neither_a_commit_nor_a_second_failover_extends_the_session_of_an_absent_member() {
    let (silent, leaving) = start_stable_pair().await;
    silent.backend.set_term(Some(2));
    tokio::time::sleep(std::time::Duration::from_millis(SESSION_TIMEOUT_MS - 900)).await;
    silent.commit_offset("orders", 1).await.unwrap();
    leaving.send_heartbeat().await.unwrap();
    leaving.leave_group().await.unwrap();
    tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    silent.backend.set_term(Some(3));
    assert_eq!(measure_join(&silent.create_peer(&["orders"])).await.as_secs(), 0);
}

#[tokio::test(start_paused = true)]
async fn deposed_coordinator_makes_no_member_give_up_its_id() {
    let (member, _) = start_stable_pair().await;
    member.backend.state.lock().is_quorum_lost = true;
    tokio::time::sleep(std::time::Duration::from_millis(SESSION_TIMEOUT_MS + 1)).await;
    assert_eq!(member.send_heartbeat().await, Err(CoordinatorNotAvailable));
    assert_eq!(member.commit_offset("orders", 1).await, Err(CoordinatorNotAvailable));
}

#[tokio::test(start_paused = true)]
async fn offsets_are_kept_for_their_retention() {
    for (retention_days, is_member) in [(30, false), (30, true), (1, false), (1, true)] {
        let mut client = Client::start_production();
        if is_member {
            rebalance_clients(&mut [&mut client]).await;
        }
        let request = client.create_commit_request("orders", 7);
        let request = request.with_retention_time_ms((retention_days * DAY_MS) as i64);
        assert_eq!(client.send_commit(request).await, [Ok(())]);
        sleep_ms(retention_days * DAY_MS - 1000).await;
        assert_eq!(client.fetch_offset("orders").await, Ok(7));
        sleep_ms(602_000).await;
        assert_eq!(client.fetch_offset("orders").await, Ok(-1));
    }
}

#[tokio::test(start_paused = true)]
async fn short_retention_applies_only_to_its_own_commit() {
    let client = Client::start_production();
    let commit_briefly = async |topic| {
        let request = client.create_commit_request(topic, 7).with_retention_time_ms(1000);
        assert_eq!(client.send_commit(request).await, [Ok(())]);
    };
    commit_briefly("orders").await;
    commit_briefly("sensors").await;
    client.commit_offset("orders", 8).await.unwrap();
    sleep_ms(3000).await;
    assert_eq!(client.fetch_offset("orders").await, Ok(8));
    assert_eq!(client.fetch_offset("sensors").await, Ok(-1));
}

#[tokio::test(start_paused = true)]
async fn forwarded_join_does_not_wait_for_the_member_id_that_its_connection_gave_up() {
    let mut member = Client::start_production();
    rebalance_clients(&mut [&mut member]).await;
    member.backend.set_term(Some(2));
    member.commit_offset("orders", 1).await.unwrap();
    member.connection_flags = Default::default();
    assert_eq!(measure_join(&member).await.as_secs(), 0);
}

#[tokio::test(start_paused = true)]
async fn repeated_failovers_do_not_extend_the_session_of_a_dead_classic_member() {
    let mut dead = Client::start_production();
    rebalance_clients(&mut [&mut dead]).await;
    let mut member = dead.create_peer(&["orders"]);
    for term in 2..4 {
        let join =
            tokio::time::timeout(std::time::Duration::from_millis(4500), member.join_group());
        assert!(join.await.is_err());
        member.backend.set_term(Some(term));
        member.joined = Default::default();
    }
    assert!(measure_join(&member).await.as_secs() <= 2);
}

#[tokio::test(start_paused = true)]
async fn failover_during_a_long_rebalance_gives_a_live_member_a_whole_session() {
    let mut live = Client::start_production();
    rebalance_clients(&mut [&mut live]).await;
    let mut member = live.create_peer(&["orders"]);
    let (_, ()) = join!(member.join_group(), async {
        sleep_ms(8000).await;
        assert_eq!(live.send_heartbeats(3000).await, Err(RebalanceInProgress));
        live.backend.set_term(Some(2));
    });
    sleep_ms(SESSION_TIMEOUT_MS - 100).await;
    assert_eq!(live.send_heartbeat().await, Ok(()));
}

/// Sends a heartbeat every 500 ms, and returns the last result.
async fn send_consumer_heartbeats(member: &mut Consumer, duration_ms: u64) -> KafkaResult<usize> {
    for _ in 1..duration_ms / 500 {
        member.send_heartbeat().await?;
        sleep_ms(500).await;
    }
    sleep_ms(500).await;
    member.send_heartbeat().await
}

#[tokio::test(start_paused = true)]
async fn repeated_failovers_do_not_extend_the_session_of_a_dead_consumer() {
    let (mut live, _dead) = start_consumer_pair().await;
    assert_eq!(send_consumer_heartbeats(&mut live, 7000).await, Ok(2));
    live.client.backend.set_term(Some(2));
    assert_eq!(send_consumer_heartbeats(&mut live, 2000).await, Ok(2));
    live.client.backend.set_term(Some(3));
    assert_eq!(send_consumer_heartbeats(&mut live, 3000).await, Ok(4));
}

#[tokio::test(start_paused = true)]
async fn consumer_that_returns_has_a_whole_session_after_a_failover() {
    let (mut live, mut paused) = start_consumer_pair().await;
    send_consumer_heartbeats(&mut live, 9000).await.unwrap();
    paused.send_heartbeat().await.unwrap();
    live.client.backend.set_term(Some(2));
    send_consumer_heartbeats(&mut live, 9000).await.unwrap();
    assert_eq!(paused.send_heartbeat().await, Ok(2));
}

#[tokio::test(start_paused = true)]
async fn consumer_is_not_blocked_by_its_own_join_whose_response_was_lost() {
    for (instance_id, has_failover) in
        [(None, false), (None, true), (Some("a"), false), (Some("a"), true)]
    {
        let client = Client::start_production();
        let mut member = Consumer::new(&client, "", &["orders"]);
        member.request.instance_id = instance_id.map(Into::into);
        let send_join = async || {
            let context = client.create_context(0);
            client.coordinator.heartbeat_consumer(&context, member.request.clone()).await
        };
        send_join().await;
        if has_failover {
            client.backend.set_term(Some(2));
        }
        let response = send_join().await;
        assert_eq!(check_code(response.error_code), Ok(()));
        assert_eq!(response.heartbeat_interval_ms, 250);
        member.request.member_id = response.member_id.unwrap();
        member.request.member_epoch = response.member_epoch;
        assert_eq!(member.send_heartbeat().await, Ok(4));
        if instance_id.is_some() {
            let request = Consumer::new(&client, "", &["orders"]).with_instance_id("a").request;
            let context = client.create_context(0);
            let response = client.coordinator.heartbeat_consumer(&context, request).await;
            assert_eq!(check_code(response.error_code), Err(UnreleasedInstanceId));
        }
    }
}
