use forklog_groups::{PartitionId, TopicReference};
use kafka_protocol::ResponseError::*;
use kafka_protocol::messages::offset_delete_request::{
    OffsetDeleteRequestPartition, OffsetDeleteRequestTopic,
};
use kafka_protocol::messages::txn_offset_commit_request::{
    TxnOffsetCommitRequestPartition, TxnOffsetCommitRequestTopic,
};
use kafka_protocol::messages::{
    DeleteGroupsRequest, ListGroupsRequest, OffsetDeleteRequest, TopicName, TxnOffsetCommitRequest,
};

use crate::client::*;

pub fn create_delete_request(topic: &'static str) -> OffsetDeleteRequest {
    let topic = OffsetDeleteRequestTopic::default()
        .with_name(TopicName(topic.into()))
        .with_partitions(vec![OffsetDeleteRequestPartition::default()]);
    OffsetDeleteRequest::default().with_group_id(GROUP_ID).with_topics(vec![topic])
}

pub async fn delete_offset(client: &Client, topic: &'static str) -> KafkaResult<()> {
    let response = client
        .coordinator
        .delete_offsets(&client.create_context(0), create_delete_request(topic))
        .await;
    check_code(response.error_code)?;
    check_code(response.topics[0].partitions[0].error_code)
}

pub async fn delete_group(client: &Client) -> KafkaResult<()> {
    let request = DeleteGroupsRequest::default().with_groups_names(vec![GROUP_ID]);
    let response = client.coordinator.delete_groups(&client.create_context(2), request).await;
    check_code(response.results[0].error_code)
}

async fn count_groups(client: &Client, state: &'static str) -> usize {
    let request = ListGroupsRequest::default().with_states_filter(vec![state.into()]);
    client.coordinator.list_groups(&client.create_context(5), request).await.groups.len()
}

#[tokio::test(start_paused = true)]
async fn commit_requires_the_current_generation() {
    let (mut leader, follower) = start_stable_pair().await;
    let previous_leader = leader.clone();
    follower.leave_group().await.unwrap();
    assert_eq!(follower.commit_offset("orders", 1).await, Err(UnknownMemberId));
    assert_eq!(leader.commit_offset("orders", 2).await, Ok(()));
    leader.join_group().await.unwrap();
    assert_eq!(leader.commit_offset("orders", 3).await, Err(RebalanceInProgress));
    leader.sync_group().await.unwrap();
    assert_eq!(previous_leader.commit_offset("orders", 4).await, Err(IllegalGeneration));
    assert_eq!(leader.fetch_offset("orders").await, Ok(2));
}

#[tokio::test(start_paused = true)]
async fn sole_member_commits_with_the_generation_before_its_rejoins() {
    let mut member = Client::start_production();
    rebalance_clients(&mut [&mut member]).await;
    let previous = member.clone();
    for offset in [1, 3] {
        member.join_group().await.unwrap();
        assert_eq!(previous.commit_offset("orders", offset).await, Ok(()));
        member.sync_group().await.unwrap();
        assert_eq!(previous.send_heartbeat().await, Ok(()));
        assert_eq!(previous.commit_offset("orders", offset + 1).await, Ok(()));
        assert_eq!(member.fetch_offset("orders").await, Ok(offset + 1));
    }
    assert_eq!(previous.sync_group().await, Err(IllegalGeneration));
    let partitions = vec![TxnOffsetCommitRequestPartition::default()];
    let topic = TxnOffsetCommitRequestTopic::default().with_name(TopicName("orders".into()));
    let request = TxnOffsetCommitRequest::default()
        .with_group_id(previous.create_heartbeat_request().group_id)
        .with_member_id(previous.joined.member_id.clone())
        .with_generation_id_or_member_epoch(previous.joined.generation_id)
        .with_topics(vec![topic.with_partitions(partitions)]);
    let response = member.coordinator.stage_offsets(&member.create_context(3), request).await;
    assert_eq!(check_code(response.topics[0].partitions[0].error_code), Err(IllegalGeneration));
}

#[tokio::test(start_paused = true)]
async fn earlier_generation_of_a_sole_member_is_fenced_by_its_later_commit() {
    let mut member = Client::start_production();
    rebalance_clients(&mut [&mut member]).await;
    let first = member.clone();
    rebalance_clients(&mut [&mut member]).await;
    let second = member.clone();
    member.commit_offset("orders", 10).await.unwrap();
    assert_eq!(first.commit_offset("orders", 5).await, Err(IllegalGeneration));
    rebalance_clients(&mut [&mut member]).await;
    assert_eq!(second.commit_offset("orders", 11).await, Ok(()));
    assert_eq!(first.commit_offset("orders", 5).await, Err(IllegalGeneration));
    assert_eq!(member.fetch_offset("orders").await, Ok(11));
}

#[tokio::test(start_paused = true)]
async fn earlier_generation_of_a_sole_member_is_fenced_outside_the_connection_of_its_rejoin() {
    let mut member = Client::start_production();
    rebalance_clients(&mut [&mut member]).await;
    let mut delayed = member.clone();
    member.commit_offset("orders", 10).await.unwrap();
    rebalance_clients(&mut [&mut member]).await;
    sleep_ms(1).await;
    // The response to a heartbeat that was delayed with it makes the commit count as recent.
    delayed.delayed_origin = Some(create_origin(1));
    assert_eq!(delayed.commit_offset("orders", 5).await, Err(IllegalGeneration));
    assert_eq!(member.fetch_offset("orders").await, Ok(10));
}

#[tokio::test(start_paused = true)]
async fn generation_before_that_of_another_member_stays_fenced() {
    let mut member = Client::start_production();
    let mut other = member.clone();
    rebalance_clients(&mut [&mut member]).await;
    let previous = member.clone();
    other.joined.member_id = other.send_join(other.create_join_request()).await.member_id;
    rebalance_clients(&mut [&mut other, &mut member]).await;
    other.commit_offset("orders", 7).await.unwrap();
    other.leave_group().await.unwrap();
    rebalance_clients(&mut [&mut member]).await;
    assert_eq!(previous.commit_offset("orders", 1).await, Err(IllegalGeneration));
    assert_eq!(previous.send_heartbeat().await, Err(IllegalGeneration));
    assert_eq!(member.fetch_offset("orders").await, Ok(7));
}

#[tokio::test(start_paused = true)]
async fn commit_reports_errors_for_each_partition() {
    let client = Client::start_production();
    let mut request = client.create_commit_request("orders", 5);
    let valid = request.topics[0].partitions[0].clone();
    request.topics[0].partitions.extend([
        valid.clone().with_partition_index(4),
        valid.clone().with_partition_index(-1),
        valid.with_committed_offset(6).with_committed_metadata(Some("m".repeat(4097).into())),
    ]);
    request.topics.extend(client.create_commit_request("missing", 5).topics);
    let unknown = Err(UnknownTopicOrPartition);
    assert_eq!(
        client.send_commit(request).await,
        [Ok(()), unknown, unknown, Err(OffsetMetadataTooLarge), unknown]
    );
    assert_eq!(client.fetch_offset("orders").await, Ok(5));
}

#[tokio::test(start_paused = true)]
async fn recreated_name_and_other_namespace_have_no_offsets() {
    let client = Client::start_production();
    client.commit_offset("fork-a", 5).await.unwrap();
    client.commit_offset("orders", 6).await.unwrap();
    client.backend.create_topic("fork-a", 9, true);
    assert_eq!(client.fetch_offset("fork-a").await, Ok(-1));
    assert_eq!(client.fetch_offset("missing").await, Ok(-1));
    let request = client.create_fetch_request("orders").with_topics(None);
    let topics = client.coordinator.fetch_offsets(&client.create_context(7), request).await.topics;
    let [topic] = &topics[..] else { panic!("expected one topic: {topics:?}") };
    let partition = &topic.partitions[0];
    assert_eq!((topic.name.as_str(), partition.committed_offset), ("orders", 6));
    assert_eq!(
        (partition.committed_leader_epoch, partition.metadata.as_deref()),
        (3, Some("metadata"))
    );

    let agent = Client { namespace: "agent-1", ..client };
    assert_eq!(agent.fetch_offset("orders").await, Ok(-1));
    assert_eq!(count_groups(&agent, "Empty").await, 0);
}

#[tokio::test(start_paused = true)]
async fn deletion_requires_that_no_member_consumes_the_topic() {
    let (leader, follower) = start_stable_pair().await;
    leader.commit_offset("orders", 1).await.unwrap();
    leader.commit_offset("sensors", 2).await.unwrap();
    assert_eq!(delete_offset(&leader, "orders").await, Err(GroupSubscribedToTopic));
    assert_eq!(delete_offset(&leader, "sensors").await, Ok(()));
    assert_eq!(leader.fetch_offset("sensors").await, Ok(-1));
    assert_eq!(delete_group(&leader).await, Err(NonEmptyGroup));
    assert_eq!(
        (count_groups(&leader, "STABLE").await, count_groups(&leader, "Empty").await),
        (1, 0)
    );

    leader.leave_group().await.unwrap();
    follower.leave_group().await.unwrap();
    let description = leader.describe_group().await;
    assert_eq!((&*description.group_state, &*description.protocol_type), ("Empty", "consumer"));
    assert_eq!(count_groups(&leader, "Empty").await, 1);
    assert_eq!(delete_group(&leader).await, Ok(()));
    assert_eq!(leader.fetch_offset("orders").await, Ok(-1));
    assert_eq!(delete_group(&leader).await, Err(GroupIdNotFound));
    assert_eq!(delete_offset(&leader, "orders").await, Err(GroupIdNotFound));
}

/// Gives `orders` this ID and partition count in the catalog, but not in the coordinator's map.
fn change_topic_without_the_controller(client: &Client, id: u64, partition_count: u32) {
    let mut state = client.backend.state.lock();
    let topic = TopicReference { id, is_fork: false, partition_count };
    state.newer_topics = Some([("orders".to_owned(), topic)].into());
    state.is_controller_down = true;
}

#[tokio::test(start_paused = true)]
async fn old_map_does_not_apply_the_offsets_of_a_deleted_topic_to_its_successor() {
    let client = Client::start_production();
    client.commit_offset("orders", 100).await.unwrap();
    change_topic_without_the_controller(&client, 9, 4);
    client.backend.state.lock().closed_topic_ids.insert(1);
    assert_eq!(client.fetch_offset("orders").await, Err(CoordinatorLoadInProgress));
    assert_eq!(client.commit_offset("orders", 150).await, Err(CoordinatorLoadInProgress));
    assert_eq!(delete_offset(&client, "orders").await, Err(CoordinatorLoadInProgress));
    let request = client.create_fetch_request("orders").with_topics(None);
    let response = client.coordinator.fetch_offsets(&client.create_context(7), request).await;
    assert_eq!(check_code(response.error_code), Err(CoordinatorLoadInProgress));

    client.backend.state.lock().is_controller_down = false;
    assert_eq!(client.fetch_offset("orders").await, Ok(-1));
}

#[tokio::test(start_paused = true)]
async fn old_map_neither_hides_nor_refuses_the_offset_of_an_added_partition() {
    let client = Client::start_production();
    client.commit_offset("orders", 10).await.unwrap();
    client.backend.state.lock().topics.get_mut("orders").unwrap().partition_count = 0;
    change_topic_without_the_controller(&client, 1, 4);
    assert_eq!(client.fetch_offset("orders").await, Ok(10));
    assert_eq!(client.commit_offset("orders", 11).await, Err(CoordinatorLoadInProgress));
    assert_eq!(delete_offset(&client, "orders").await, Err(CoordinatorLoadInProgress));

    client.backend.state.lock().is_controller_down = false;
    assert_eq!(client.commit_offset("orders", 11).await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn initial_offset_is_computed_only_for_a_requested_partition_without_a_commit() {
    let client = Client::start_production();
    let partitions =
        [(1, 0), (1, 1), (2, 0)].map(|(topic_id, index)| PartitionId { topic_id, index });
    client.backend.state.lock().copied_offsets = partitions.map(|id| (id, 5)).into();
    assert_eq!(client.fetch_offset("orders").await, Ok(5));
    client.commit_offset("orders", 7).await.unwrap();
    assert_eq!(client.fetch_offset("orders").await, Ok(7));
    assert_eq!(client.backend.state.lock().computed_partitions, partitions[..1]);
}
