//! The commits of a member that has lost its partitions.

use kafka_protocol::ResponseError::*;
use kafka_protocol::messages::TopicName;
use kafka_protocol::messages::TxnOffsetCommitRequest;
use kafka_protocol::messages::txn_offset_commit_request::{
    TxnOffsetCommitRequestPartition, TxnOffsetCommitRequestTopic,
};

use crate::client::*;
use crate::consumer::*;

#[tokio::test(start_paused = true)]
async fn member_that_rejoins_an_empty_group_gets_a_new_epoch() {
    for term in [None, Some(2)] {
        let client = Client::start_production();
        let mut member = Consumer::new(&client, "first", &["orders"]);
        let mut rejoined = member.clone();
        assert_eq!(member.send_heartbeat().await, Ok(4));
        member.leave_group(-1).await.unwrap();
        if term.is_some() {
            client.backend.set_term(term);
            sleep_ms(1000).await;
        }
        assert_eq!(rejoined.send_heartbeat().await, Ok(4));
        assert_eq!(member.commit_offset("orders", member.get_epoch()).await, Err(StaleMemberEpoch));
    }
}

#[tokio::test(start_paused = true)]
async fn transaction_with_only_an_instance_id_cannot_commit_beside_members() {
    let mut owner = Client::start_production();
    owner.join_group().await.unwrap();
    owner.sync_group().await.unwrap();
    let topic = TxnOffsetCommitRequestTopic::default()
        .with_name(TopicName("orders".into()))
        .with_partitions(vec![TxnOffsetCommitRequestPartition::default()]);
    let request = TxnOffsetCommitRequest::default()
        .with_group_id(GROUP_ID)
        .with_group_instance_id(Some("evicted".into()))
        .with_topics(vec![topic]);
    let response = owner.coordinator.stage_offsets(&owner.create_context(3), request).await;
    assert_eq!(check_code(response.topics[0].partitions[0].error_code), Err(UnknownMemberId));
}
