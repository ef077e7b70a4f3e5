//! Consumers of forks under the consumer protocol.

use forklog_env::Pool;
use kafka_protocol::ResponseError::*;
use tokio::time::Instant;

use crate::client::*;
use crate::consumer::*;

#[tokio::test(start_paused = true)]
async fn fork_consumer_with_the_production_identity_is_isolated() {
    let client = Client::start_production();
    let mut production = Consumer::new(&client, "first", &["orders"]).with_instance_id("pod-0");
    production.send_heartbeat().await.unwrap();
    let description = production.describe_group().await;

    let mut agent = Consumer::new(&client, "agent", &["fork-a"]).with_instance_id("pod-0");
    assert_eq!(agent.send_heartbeat().await, Ok(4));
    assert_eq!(agent.commit_offset("fork-a", agent.get_epoch()).await, Ok(()));
    assert_eq!(
        agent.commit_offset("orders", agent.get_epoch()).await,
        Err(TopicAuthorizationFailed)
    );
    rebalance_clients(&mut [&mut client.create_peer(&["fork-b"])]).await;
    let mut mixed = Consumer::new(&client, "mixed", &["orders", "fork-a"]);
    assert_eq!(mixed.send_heartbeat().await, Err(InvalidRequest));

    assert_eq!(production.send_request().await.unwrap().assignment, None);
    assert_eq!(production.describe_group().await, description);
    assert_eq!(client.fetch_offset("orders").await, Ok(-1));
}

#[tokio::test(start_paused = true)]
async fn fork_consumer_does_not_rebalance_a_classic_production_group() {
    let (leader, _follower) = start_stable_pair().await;
    let mut first = Consumer::new(&leader, "first", &["fork-a"]);
    let mut second = Consumer::new(&leader, "second", &["fork-a"]);
    assert_eq!(reconcile_consumers(&mut [&mut first, &mut second]).await, [2, 2]);
    assert_eq!(leader.send_heartbeat().await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn member_follows_a_fork_that_is_created_and_dropped_without_being_fenced() {
    let client = Client::start_production();
    let mut consumer = Consumer::new(&client, "first", &["later"]);
    assert_eq!(consumer.send_heartbeat().await, Ok(0));
    for topic_id in [8, 9] {
        client.backend.create_topic("later", topic_id, true);
        assert_eq!(reconcile_consumers(&mut [&mut consumer]).await, [4]);
        assert_eq!(consumer.list_owned()[0], (topic_id, 0));
    }
    client.backend.state.lock().topics.remove("later");
    assert_eq!(reconcile_consumers(&mut [&mut consumer]).await, [0]);
}

#[tokio::test(start_paused = true)]
async fn production_member_that_switches_to_a_fork_revokes_first() {
    let (mut first, mut second) = start_consumer_pair().await;
    second.subscribe(&["fork-a"]);
    assert_eq!(second.send_heartbeat().await, Ok(0));
    assert_eq!(first.send_heartbeat().await, Ok(2));
    assert_eq!(second.commit_offset("orders", second.get_epoch()).await, Ok(()));
    assert_eq!(reconcile_consumers(&mut [&mut first, &mut second]).await, [4, 4]);
    assert_eq!(first.describe_group().await.unwrap().members.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn members_keep_their_partitions_without_the_controller() {
    let client = Client::start_production();
    let mut production = Consumer::new(&client, "first", &["orders", "deleted"]);
    let mut agent = Consumer::new(&client, "agent", &["fork-a"]);
    assert_eq!(reconcile_consumers(&mut [&mut production, &mut agent]).await, [4, 4]);
    client.backend.state.lock().is_controller_down = true;
    client.backend.set_term(Some(2));

    let start = Instant::now();
    assert_eq!(production.send_heartbeat().await, Ok(4));
    assert_eq!(Instant::now(), start);
    assert_eq!(agent.send_heartbeat().await, Ok(4));
    let mut late_agent = Consumer::new(&client, "late", &["fork-a"]);
    assert_eq!(late_agent.send_heartbeat().await, Err(CoordinatorLoadInProgress));
}

#[tokio::test(start_paused = true)]
async fn agent_may_mix_topics_and_forks() {
    let client = Client::start_coordinator(Pool::Fork);
    let mut consumer = Consumer::new(&client, "first", &["orders", "later"]);
    assert_eq!(consumer.send_heartbeat().await, Ok(4));
    client.backend.create_topic("later", 9, true);
    assert_eq!(reconcile_consumers(&mut [&mut consumer]).await, [8]);
}

#[tokio::test(start_paused = true)]
async fn production_member_may_subscribe_to_a_topic_that_is_created_later() {
    let client = Client::start_production();
    let mut first = Consumer::new(&client, "first", &["orders"]);
    let mut second = Consumer::new(&client, "second", &["orders", "later"]);
    assert_eq!(reconcile_consumers(&mut [&mut first, &mut second]).await, [2, 2]);
    client.backend.create_topic("later", 9, false);
    reconcile_consumers(&mut [&mut first, &mut second]).await;
    assert!(second.list_owned().contains(&(9, 0)));
}

#[tokio::test(start_paused = true)]
async fn agents_members_divide_a_topic_when_only_one_also_consumes_a_fork() {
    for is_mixed_first in [false, true] {
        let client = Client::start_coordinator(Pool::Fork);
        let mut plain = Consumer::new(&client, "plain", &["orders"]);
        let mut mixed = Consumer::new(&client, "mixed", &["orders", "fork-a"]);
        if is_mixed_first {
            assert_eq!(mixed.send_heartbeat().await, Ok(8));
            assert_eq!(client.commit_offset("orders", 0).await, Err(UnknownMemberId));
        }
        assert_eq!(reconcile_consumers(&mut [&mut plain, &mut mixed]).await, [4, 4]);
    }
}

#[tokio::test(start_paused = true)]
async fn unconfirmed_name_does_not_enter_an_empty_production_group() {
    let mut mixed = Consumer::new(&Client::start_production(), "mixed", &["orders", "fork-a"]);
    mixed.client.backend.state.lock().is_controller_down = true;
    assert_eq!(mixed.send_heartbeat().await, Err(CoordinatorLoadInProgress));
}

fn create_pattern_consumer(client: &Client, pattern: &'static str) -> Consumer {
    let mut consumer = Consumer::new(client, "member", &[]);
    consumer.request.subscribed_topic_regex = Some(pattern.into());
    consumer
}

#[tokio::test(start_paused = true)]
async fn pattern_that_matches_a_topic_without_a_grant_joins_without_the_controller() {
    let client = Client::start_production();
    client.backend.state.lock().forbidden_topic = Some("sensors");
    client.backend.state.lock().is_controller_down = true;
    assert_eq!(create_pattern_consumer(&client, "orders|sensors").send_heartbeat().await, Ok(4));
}

#[tokio::test(start_paused = true)]
async fn agents_member_with_a_pattern_keeps_its_partitions_without_the_controller() {
    let client = Client::start_coordinator(Pool::Fork);
    client.backend.state.lock().lists_forks = true;
    let mut member = create_pattern_consumer(&client, "fork-.*");
    assert_eq!(member.send_heartbeat().await, Ok(8));
    client.backend.state.lock().is_controller_down = true;
    for _ in 0..4 {
        sleep_ms(SESSION_TIMEOUT_MS / 2).await;
        assert_eq!(member.send_heartbeat().await, Ok(8));
    }
}

#[tokio::test(start_paused = true)]
async fn instance_id_is_free_on_a_fork_once_its_partitions_are_revoked() {
    let client = Client::start_production();
    let mut first = Consumer::new(&client, "first", &["fork-a"]).with_instance_id("pod-0");
    assert_eq!(reconcile_consumers(&mut [&mut first]).await, [4]);
    first.subscribe(&["fork-b"]);
    assert_eq!(first.send_heartbeat().await, Ok(0));
    let mut second = Consumer::new(&client, "second", &["fork-a"]).with_instance_id("pod-0");
    assert_eq!(second.send_heartbeat().await, Err(UnreleasedInstanceId));
    assert_eq!(reconcile_consumers(&mut [&mut first]).await, [4]);
    assert_eq!(second.send_heartbeat().await, Ok(4));
    assert_eq!(first.send_heartbeat().await, Ok(4));
}
