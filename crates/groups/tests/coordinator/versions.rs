//! Every response, successful and failed, at every version of Kafka 3.8 that the codec supports.

use bytes::BytesMut;
use kafka_protocol::ResponseError;
use kafka_protocol::messages::offset_fetch_request::{
    OffsetFetchRequestGroup, OffsetFetchRequestTopics,
};
use kafka_protocol::messages::*;
use kafka_protocol::protocol::{Decodable, Encodable};

use crate::client::*;
use crate::offsets::create_delete_request;

/// Returns what a client decodes.
fn transcode_response<T: Encodable + Decodable>(response: T, version: i16) -> T {
    let mut buffer = BytesMut::new();
    response.encode(&mut buffer, version).unwrap();
    T::decode(&mut buffer.freeze(), version).unwrap()
}

/// For each version and with and without leadership, sends a request from a stable static member
/// that has committed an offset, and checks the error code that `$get_code` extracts.
macro_rules! test_versions {
    ($method:ident, $versions:expr, $create_request:expr, $get_code:expr) => {
        #[tokio::test(start_paused = true)]
        async fn $method() {
            for version in $versions {
                for (term, expected) in
                    [(Some(1), Ok(())), (None, Err(ResponseError::NotCoordinator))]
                {
                    let mut client = Client::start_production().with_instance_id("worker");
                    rebalance_clients(&mut [&mut client]).await;
                    client.commit_offset("orders", 7).await.unwrap();
                    client.backend.set_term(term);
                    let request = $create_request(&client);
                    let response =
                        client.coordinator.$method(&client.create_context(version), request).await;
                    let error_code = $get_code(transcode_response(response, version));
                    assert_eq!(check_code(error_code), expected, "version {version}");
                }
            }
        }
    };
}

fn create_restart_request(client: &Client) -> JoinGroupRequest {
    client.create_join_request().with_member_id(Default::default())
}

/// Sets the fields of all versions.
fn create_fetch_request(client: &Client) -> OffsetFetchRequest {
    let topic = OffsetFetchRequestTopics::default()
        .with_name(TopicName("orders".into()))
        .with_partition_indexes(vec![0]);
    let group =
        OffsetFetchRequestGroup::default().with_group_id(GROUP_ID).with_topics(Some(vec![topic]));
    client.create_fetch_request("orders").with_groups(vec![group])
}

/// The group's error code, and the error code and offset of its only partition.
fn parse_fetch_response(response: &OffsetFetchResponse) -> (i16, i16, i64) {
    match response.groups.first() {
        Some(group) => {
            let partition = &group.topics[0].partitions[0];
            (group.error_code, partition.error_code, partition.committed_offset)
        }
        None => {
            let partition = &response.topics[0].partitions[0];
            (response.error_code, partition.error_code, partition.committed_offset)
        }
    }
}

fn get_fetch_code(response: OffsetFetchResponse) -> i16 {
    let (group_code, partition_code, offset) = parse_fetch_response(&response);
    let expected_offset = match check_code(partition_code) {
        Ok(()) => 7,
        Err(ResponseError::UnstableOffsetCommit) => -1000,
        Err(_) => -1,
    };
    assert_eq!(offset, expected_offset);
    if group_code == 0 { partition_code } else { group_code }
}

test_versions!(join_group, 0..=9, create_restart_request, |r: JoinGroupResponse| r.error_code);
test_versions!(sync_group, 0..=5, Client::create_sync_request, |r: SyncGroupResponse| r.error_code);
test_versions!(heartbeat, 0..=4, Client::create_heartbeat_request, |r: HeartbeatResponse| r
    .error_code);
test_versions!(leave_group, 0..=5, Client::create_leave_request, |r: LeaveGroupResponse| r
    .error_code);
test_versions!(fetch_offsets, 1..=9, create_fetch_request, get_fetch_code);
test_versions!(
    commit_offsets,
    2..=9,
    |client: &Client| client.create_commit_request("orders", 8),
    |response: OffsetCommitResponse| response.topics[0].partitions[0].error_code
);
test_versions!(
    describe_groups,
    0..=5,
    |_| DescribeGroupsRequest::default().with_groups(vec![GROUP_ID]),
    |response: DescribeGroupsResponse| response.groups[0].error_code
);
test_versions!(
    delete_offsets,
    0..=0,
    |_| create_delete_request("sensors"),
    |r: OffsetDeleteResponse| r.error_code
);

#[tokio::test(start_paused = true)]
async fn list_and_delete_groups() {
    let client = Client::start_production();
    for version in 0..=5 {
        client.commit_offset("orders", 7).await.unwrap();
        let context = client.create_context(version);
        let response = client.coordinator.list_groups(&context, ListGroupsRequest::default()).await;
        assert_eq!(transcode_response(response, version).groups[0].group_id, GROUP_ID);
    }
    for version in 0..=2 {
        client.commit_offset("orders", 7).await.unwrap();
        let request = DeleteGroupsRequest::default().with_groups_names(vec![GROUP_ID]);
        let response =
            client.coordinator.delete_groups(&client.create_context(version), request).await;
        assert_eq!(transcode_response(response, version).results[0].error_code, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn leader_receives_the_members_at_every_version() {
    for join_version in 0..=9 {
        let mut client =
            Client { join_version, ..Client::start_production() }.with_instance_id("worker");
        client.join_group().await.unwrap();
        assert_eq!(transcode_response(client.joined, join_version).members.len(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn failed_offset_fetch_has_a_retriable_error_for_each_partition() {
    use ResponseError::*;
    let client = Client::start_production();
    client.backend.state.lock().is_quorum_lost = true;
    for (version, require_stable, partition_error, offset) in [
        (3, false, NotCoordinator, -1),
        (7, false, NotCoordinator, -1),
        (8, false, NotCoordinator, -1),
        (7, true, UnstableOffsetCommit, -1000),
        (9, false, UnstableOffsetCommit, -1000),
    ] {
        let request = create_fetch_request(&client).with_require_stable(require_stable);
        let context = client.create_context(version);
        let response = client.coordinator.fetch_offsets(&context, request).await;
        let expected = (NotCoordinator.code(), partition_error.code(), offset);
        assert_eq!(parse_fetch_response(&transcode_response(response, version)), expected);
    }
}
