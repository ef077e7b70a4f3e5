use kafka_protocol::ResponseError::{self, *};
use kafka_protocol::messages::consumer_protocol_subscription::TopicPartition;
use kafka_protocol::messages::{ConsumerProtocolSubscription, TopicName};
use kafka_protocol::protocol::Encodable;

use crate::backend::create_log_epoch;
use crate::client::*;
use crate::consumer::*;

const SUCCESSOR_ID: u64 = 9;

async fn commit_in_log(client: &Client, log_id: u64) -> Result<(), ResponseError> {
    let mut request = client.create_commit_request("orders", 5);
    request.topics[0].partitions[0].committed_leader_epoch = create_log_epoch(log_id).get_value();
    client.send_commit(request).await[0]
}

/// A member that joined for the predecessor of `name`, and has a new coordinator.
async fn start_outdated_member(name: &'static str) -> Client {
    let mut member = Client::start_production().create_peer(&[name]);
    rebalance_clients(&mut [&mut member]).await;
    member.backend.create_topic(name, SUCCESSOR_ID, name.starts_with("fork"));
    member.backend.set_term(Some(2));
    member
}

#[tokio::test(start_paused = true)]
async fn member_that_commits_in_a_recreated_log_keeps_its_membership() {
    for name in ["orders", "fork-a"] {
        let member = start_outdated_member(name).await;
        assert_eq!(member.commit_offset(name, 5).await, Ok(()));
        assert_eq!(member.send_heartbeat().await, Ok(()));
        assert_eq!(member.create_peer(&[]).fetch_offset(name).await, Ok(5));
    }
}

#[tokio::test(start_paused = true)]
async fn member_keeps_partitions_of_a_recreated_log_across_a_rebalance() {
    for name in ["orders", "fork-a"] {
        let member = start_outdated_member(name).await;
        let owned =
            TopicPartition::default().with_topic(TopicName(name.into())).with_partitions(vec![0]);
        let subscription = ConsumerProtocolSubscription::default()
            .with_topics(vec![name.into()])
            .with_owned_partitions(vec![owned]);
        let mut metadata = bytes::BytesMut::from(&1i16.to_be_bytes()[..]);
        subscription.encode(&mut metadata, 1).unwrap();
        let mut request = member.create_join_request();
        request.protocols[0].metadata = metadata.freeze();
        assert_eq!(check_code(member.send_join(request).await.error_code), Ok(()));

        let mut eager_member = start_outdated_member(name).await;
        rebalance_clients(&mut [&mut eager_member]).await;
        assert_eq!(eager_member.commit_offset(name, 1).await, Ok(()));
    }
}

#[tokio::test(start_paused = true)]
async fn offset_with_the_epoch_of_a_replaced_log_is_refused() {
    let member = start_outdated_member("orders").await;
    assert_eq!(commit_in_log(&member, 1).await, Err(OffsetOutOfRange));
    assert_eq!(commit_in_log(&member, SUCCESSOR_ID).await, Ok(()));
    member.leave_group().await.unwrap();
    let standalone = member.create_peer(&[]);
    assert_eq!(commit_in_log(&standalone, 1).await, Err(OffsetOutOfRange));
    assert_eq!(commit_in_log(&standalone, SUCCESSOR_ID).await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn consumer_revokes_a_replaced_log_before_it_gets_the_next() {
    for name in ["orders", "fork-a"] {
        let mut member = Consumer::new(&Client::start_production(), "member", &[name]);
        assert_eq!(member.send_heartbeat().await, Ok(4));
        member.client.backend.create_topic(name, SUCCESSOR_ID, name.starts_with("fork"));
        assert_eq!(member.send_heartbeat().await, Ok(0));
        member.client.backend.set_term(Some(2));
        assert_eq!(reconcile_consumers(&mut [&mut member]).await, [4]);
        assert_eq!(member.commit_offset(name, member.get_epoch()).await, Ok(()));
    }
}
