//! Requests that arrive after a later request of another connection.

use forklog_groups::SendOrigin;
use kafka_protocol::ResponseError::*;

use crate::client::*;
use crate::consumer::*;
use crate::offsets::{delete_group, delete_offset};

/// A copy of `client` on another connection, whose requests are all sent now.
async fn create_delayed_client(client: &Client) -> Client {
    sleep_ms(1).await;
    let origin = create_origin(1);
    sleep_ms(1).await;
    Client { delayed_origin: Some(origin), connection_flags: Default::default(), ..client.clone() }
}

async fn commit_partitions(client: &Client, indexes: &[i32], offset: i64) -> KafkaResult<()> {
    let mut request = client.create_commit_request("orders", offset);
    let partition = request.topics[0].partitions.remove(0);
    let partitions = indexes.iter().map(|&index| partition.clone().with_partition_index(index));
    request.topics[0].partitions.extend(partitions);
    client.send_commit(request).await[0]
}

#[tokio::test(start_paused = true)]
async fn late_commit_is_refused_exactly_if_it_shares_a_partition_with_a_later_one() {
    let refusal = Err(CoordinatorLoadInProgress);
    let cases: [(&[_], &[_], _); 3] =
        [(&[0, 1], &[0], refusal), (&[0], &[0, 1], refusal), (&[1], &[0, 2], Ok(()))];
    for (late_indexes, later_indexes, expected) in cases {
        let client = Client::start_production();
        let delayed = create_delayed_client(&client).await;
        commit_partitions(&client, later_indexes, 90).await.unwrap();
        assert_eq!(commit_partitions(&delayed, late_indexes, 10).await, expected);
        assert_eq!(client.fetch_offset("orders").await, Ok(90));
    }
}

#[tokio::test(start_paused = true)]
async fn late_commit_or_deletion_does_not_undo_a_later_commit() {
    for is_member in [false, true] {
        let mut client = Client::start_production();
        let delayed = create_delayed_client(&client).await;
        if is_member {
            rebalance_clients(&mut [&mut client]).await;
        }
        client.commit_offset("orders", 90).await.unwrap();
        if is_member {
            client.leave_group().await.unwrap();
        }
        assert_eq!(delayed.commit_offset("orders", 10).await, Err(CoordinatorLoadInProgress));
        assert_eq!(delete_offset(&delayed, "orders").await, Err(CoordinatorLoadInProgress));
        assert_eq!(delete_group(&delayed).await, Err(CoordinatorLoadInProgress));
        assert_eq!(client.fetch_offset("orders").await, Ok(90));
    }
}

#[tokio::test(start_paused = true)]
async fn late_commit_does_not_undo_a_later_deletion() {
    for deletes_group in [false, true] {
        let client = Client::start_production();
        client.commit_offset("orders", 5).await.unwrap();
        let delayed = create_delayed_client(&client).await;
        match deletes_group {
            true => delete_group(&client).await.unwrap(),
            false => delete_offset(&client, "orders").await.unwrap(),
        }
        assert_eq!(delayed.commit_offset("orders", 10).await, Err(CoordinatorLoadInProgress));
    }
}

#[tokio::test(start_paused = true)]
async fn commit_from_before_the_term_is_refused_once() {
    let client = Client::start_production();
    let delayed = create_delayed_client(&client).await;
    client.backend.set_term(Some(2));
    assert_eq!(delayed.commit_offset("orders", 10).await, Err(CoordinatorLoadInProgress));
    assert_eq!(create_delayed_client(&client).await.commit_offset("orders", 10).await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn commit_that_waits_for_the_controller_does_not_follow_a_later_one() {
    let client = Client::start_production();
    client.backend.state.lock().is_controller_down = true;
    let delayed = create_delayed_client(&client).await;
    let mut request = delayed.create_commit_request("orders", 10);
    request.topics.extend(delayed.create_commit_request("missing", 10).topics);
    let (_, later) = tokio::join!(delayed.send_commit(request), client.commit_offset("orders", 90));
    assert_eq!((later, client.fetch_offset("orders").await), (Ok(()), Ok(90)));
}

#[tokio::test(start_paused = true)]
async fn late_commit_is_refused_after_the_history_has_evicted_the_later_one() {
    let client = Client::start_production();
    let delayed = create_delayed_client(&client).await;
    client.commit_offset("orders", 90).await.unwrap();
    commit_partitions(&client, &Vec::from_iter(1..90_000), 1).await.unwrap();
    assert_eq!(delayed.commit_offset("orders", 10).await, Err(CoordinatorLoadInProgress));
}

#[tokio::test(start_paused = true)]
async fn late_join_does_not_replace_a_static_member() {
    let mut member = Client::start_production().with_instance_id("worker");
    let mut delayed = create_delayed_client(&member).await;
    rebalance_clients(&mut [&mut member]).await;
    assert_eq!(delayed.join_group().await, Err(NotCoordinator));
    assert_eq!(member.send_heartbeat().await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn late_join_does_not_restore_an_earlier_subscription() {
    let mut member = Client::start_production();
    rebalance_clients(&mut [&mut member]).await;
    let mut delayed = create_delayed_client(&member).await;
    member.topics = vec!["sensors"];
    rebalance_clients(&mut [&mut member]).await;
    assert_eq!(delayed.join_group().await, Err(NotCoordinator));
    assert_eq!(member.send_heartbeat().await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn late_consumer_request_neither_fences_nor_revives_its_member() {
    for member_id in ["member", ""] {
        let client = Client::start_production();
        let delayed_client = create_delayed_client(&client).await;
        let request = Consumer::new(&client, member_id, &["orders"]).request;
        let send_join = async |client: &Client| {
            let context = client.create_context(i16::from(!member_id.is_empty()));
            client.coordinator.heartbeat_consumer(&context, request.clone()).await.error_code
        };
        assert_eq!(check_code(send_join(&client).await), Ok(()));
        assert_eq!(check_code(send_join(&delayed_client).await), Err(CoordinatorLoadInProgress));
    }

    let mut member = Consumer::new(&Client::start_production(), "member", &["orders"]);
    member.send_heartbeat().await.unwrap();
    let delayed =
        Consumer { client: create_delayed_client(&member.client).await, ..member.clone() };
    member.leave_group(-1).await.unwrap();
    let mut member = Consumer::new(&member.client, "member", &["orders"]);
    assert_eq!(member.send_heartbeat().await, Ok(4));
    assert_eq!(delayed.leave_group(-1).await, Err(CoordinatorLoadInProgress));
    let commit = delayed.commit_offset("orders", delayed.get_epoch()).await;
    assert_eq!(commit, Err(CoordinatorLoadInProgress));
    assert_eq!(member.send_heartbeat().await, Ok(4));
}

#[tokio::test(start_paused = true)]
async fn idle_stock_admin_client_changes_the_offsets_of_a_stopped_member() {
    for kind in ["reset", "delete", "drop"] {
        let mut member = Client::start_production();
        let admin = Client { retries_refusals: false, ..create_delayed_client(&member).await };
        rebalance_clients(&mut [&mut member]).await;
        member.commit_offset("orders", 90).await.unwrap();
        member.leave_group().await.unwrap();
        let result = match kind {
            "reset" => admin.commit_offset("orders", 0).await,
            "delete" => delete_offset(&admin, "orders").await,
            _ => delete_group(&admin).await,
        };
        assert_eq!(result, Ok(()), "{kind}");
    }
}

#[tokio::test(start_paused = true)]
async fn wide_commits_of_another_group_make_no_commit_late() {
    let client = Client::start_production();
    let idle = create_delayed_client(&client).await;
    let mut request = client.create_commit_request("orders", 1);
    request.group_id.0 = "other".into();
    let partition = request.topics[0].partitions.remove(0);
    let partitions = (0..90_000).map(|index| partition.clone().with_partition_index(index));
    request.topics[0].partitions.extend(partitions);
    client.send_commit(request).await;
    assert_eq!(idle.commit_offset("orders", 10).await, Ok(()));
}

/// A stock client that has closed its connection when its request arrives.
async fn create_abandoning_client(client: &Client) -> Client {
    let mut client = create_delayed_client(client).await;
    client.delayed_origin = client.delayed_origin.map(|o| SendOrigin { is_abandoned: true, ..o });
    Client { retries_refusals: false, ..client }
}

#[tokio::test(start_paused = true)]
async fn abandoned_request_does_not_undo_a_later_change() {
    let mut member = Client::start_production().with_instance_id("worker");
    let admin = create_abandoning_client(&member).await;
    rebalance_clients(&mut [&mut member]).await;
    member.commit_offset("orders", 90).await.unwrap();
    assert_eq!(admin.leave_group().await, Err(CoordinatorLoadInProgress));
    assert_eq!(member.leave_group().await, Ok(()));
    assert_eq!(admin.commit_offset("orders", 0).await, Err(CoordinatorLoadInProgress));
    assert_eq!(delete_offset(&admin, "orders").await, Err(CoordinatorLoadInProgress));
    assert_eq!(delete_group(&admin).await, Err(CoordinatorLoadInProgress));
    assert_eq!(member.fetch_offset("orders").await, Ok(90));
    assert_eq!(delete_group(&create_abandoning_client(&member).await).await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn abandoned_retry_does_not_pass_for_following_its_refusal() {
    let client = Client::start_production();
    let first_attempt = create_delayed_client(&client).await;
    client.commit_offset("orders", 80).await.unwrap();
    assert_eq!(first_attempt.commit_offset("orders", 10).await, Err(CoordinatorLoadInProgress));
    let retry = Client { retries_refusals: true, ..create_abandoning_client(&client).await };
    client.commit_offset("orders", 90).await.unwrap();
    assert_eq!(retry.commit_offset("orders", 10).await, Err(CoordinatorLoadInProgress));
}

#[tokio::test(start_paused = true)]
async fn abandoned_first_join_adds_no_member() {
    let mut member = Client::start_production();
    let mut late = Client { join_version: 2, ..create_abandoning_client(&member).await };
    rebalance_clients(&mut [&mut member]).await;
    assert_eq!(late.join_group().await, Err(NotCoordinator));
    assert_eq!(member.send_heartbeat().await, Ok(()));
}
