use bytes::Bytes;
use futures::future::join_all;
use kafka_protocol::ResponseError::*;
use kafka_protocol::messages::{GroupId, JoinGroupRequest};
use tokio::join;

use crate::client::*;

#[tokio::test(start_paused = true)]
async fn members_that_keep_arriving_share_the_first_generation() {
    let template = Client::start_production();
    let clients = join_all((0..5).map(|index| {
        let mut client = template.clone();
        async move {
            sleep_ms(index * 80).await;
            client.join_group().await.map(|()| client).unwrap()
        }
    }))
    .await;
    assert!(clients.iter().all(|client| client.joined.generation_id == 1));
    assert_eq!(Vec::from_iter(clients.iter().map(|c| c.joined.members.len())), [5, 0, 0, 0, 0]);
}

#[tokio::test(start_paused = true)]
async fn member_id_is_required_since_version_4() {
    for (join_version, expected) in [(3, Ok(())), (4, Err(MemberIdRequired))] {
        let client = Client { join_version, ..Client::start_production() };
        let response = client.send_join(client.create_join_request()).await;
        assert_eq!(check_code(response.error_code), expected);
        assert!(response.member_id.starts_with("client-"));
    }
}

#[tokio::test(start_paused = true)]
async fn unused_member_id_delays_a_rebalance_by_one_second() {
    let mut client = Client::start_production();
    let unused_id = client.send_join(client.create_join_request()).await.member_id;
    let start = tokio::time::Instant::now();
    rebalance_clients(&mut [&mut client]).await;
    assert_eq!(start.elapsed().as_millis(), 1000);
    tokio::time::sleep(std::time::Duration::from_millis(SESSION_TIMEOUT_MS - 1000)).await;
    let response = client.send_join(client.create_join_request().with_member_id(unused_id)).await;
    assert_eq!(check_code(response.error_code), Err(UnknownMemberId));
}

#[tokio::test(start_paused = true)]
async fn sync_replies_wait_for_the_leader_and_for_replication() {
    let mut leader = Client::start_production();
    let mut follower = leader.clone();
    join_clients(&mut [&mut leader, &mut follower]).await;
    let expected = Bytes::from(follower.joined.member_id.clone());
    let follower_sync = tokio::spawn(async move { follower.sync_group().await });
    // The held reply suspends the follower's session timeout.
    leader.send_heartbeats(2 * SESSION_TIMEOUT_MS).await.unwrap();
    leader.backend.state.lock().is_replication_paused = true;
    let (leader_sync, ()) = join!(leader.sync_group(), async {
        sleep_ms(100).await;
        assert!(!follower_sync.is_finished());
        leader.backend.resume_replication();
    });
    leader_sync.unwrap();
    assert_eq!(follower_sync.await.unwrap(), Ok(expected));
}

#[tokio::test(start_paused = true)]
async fn leaving_and_session_expiry_start_a_rebalance() {
    for is_leaving in [true, false] {
        let (leader, mut follower) = start_stable_pair().await;
        if is_leaving {
            leader.leave_group().await.unwrap();
        } else {
            assert_eq!(follower.send_heartbeats(SESSION_TIMEOUT_MS - 1000).await, Ok(()));
            sleep_ms(1001).await;
        }
        assert_eq!(follower.send_heartbeat().await, Err(RebalanceInProgress));
        rebalance_clients(&mut [&mut follower]).await;
        assert_eq!(follower.joined.generation_id, 2);
        assert_eq!(follower.joined.leader, follower.joined.member_id);
        assert_eq!(leader.send_heartbeat().await, Err(UnknownMemberId));
    }
}

#[tokio::test(start_paused = true)]
async fn rebalance_timeout_removes_a_member_that_only_heartbeats() {
    let (mut leader, follower) = start_stable_pair().await;
    let (join, heartbeat) =
        join!(leader.join_group(), follower.send_heartbeats(REBALANCE_TIMEOUT_MS + 1000));
    assert_eq!((join, heartbeat), (Ok(()), Err(UnknownMemberId)));
    assert_eq!(leader.joined.members.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn leader_that_never_syncs_is_removed() {
    let mut leader = Client::start_production();
    let mut follower = leader.clone();
    join_clients(&mut [&mut leader, &mut follower]).await;
    let results = join!(follower.sync_group(), leader.send_heartbeats(REBALANCE_TIMEOUT_MS + 1000));
    assert_eq!(results, (Err(RebalanceInProgress), Err(UnknownMemberId)));
}

#[tokio::test(start_paused = true)]
async fn follower_causes_a_rebalance_only_with_changed_metadata() {
    let (mut leader, mut follower) = start_stable_pair().await;
    rebalance_clients(&mut [&mut follower]).await;
    assert_eq!((follower.joined.generation_id, leader.send_heartbeat().await), (1, Ok(())));

    // The second round of a cooperative rebalance: the owned partitions changed.
    follower.user_data = Some(Bytes::from_static(b"revoked"));
    let previous_leader = leader.clone();
    rebalance_clients(&mut [&mut follower, &mut leader]).await;
    assert_eq!(follower.joined.generation_id, 2);
    assert_eq!(previous_leader.send_heartbeat().await, Err(IllegalGeneration));
    assert_eq!(previous_leader.sync_group().await, Err(IllegalGeneration));
}

#[tokio::test(start_paused = true)]
async fn majority_selects_a_protocol_that_all_members_support() {
    let template = Client::start_production();
    let create_client =
        |protocols: &[_]| Client { protocols: protocols.to_vec(), ..template.clone() };
    let mut leader = create_client(&["custom", "range", "sticky"]);
    let mut second = create_client(&["custom", "sticky", "range"]);
    rebalance_clients(&mut [&mut leader, &mut second, &mut create_client(&["sticky", "range"])])
        .await;
    assert_eq!(leader.joined.protocol_name.as_deref(), Some("sticky"));

    assert_eq!(create_client(&["custom"]).join_group().await, Err(InconsistentGroupProtocol));
    let request = template.create_join_request().with_protocol_type("connect".into());
    assert_eq!(
        check_code(template.send_join(request).await.error_code),
        Err(InconsistentGroupProtocol)
    );
    let request = leader.create_sync_request().with_protocol_name(Some("range".into()));
    assert_eq!(leader.send_sync(request).await, Err(InconsistentGroupProtocol));
    assert_eq!(leader.send_heartbeat().await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn invalid_join_requests_are_refused() {
    let client = Client::start_production();
    let create_request = || client.create_join_request();
    let oversized = Client { user_data: Some(vec![0; 1 << 20].into()), ..client.clone() };
    let cases: [(JoinGroupRequest, _); 8] = [
        (create_request().with_group_id(GroupId::default()), InvalidGroupId),
        (create_request().with_group_id(GroupId("g".repeat(1025).into())), InvalidGroupId),
        (create_request().with_session_timeout_ms(999), InvalidSessionTimeout),
        (create_request().with_session_timeout_ms(1_800_001), InvalidSessionTimeout),
        (create_request().with_protocols(Vec::new()), InconsistentGroupProtocol),
        (create_request().with_group_instance_id(Some("i".repeat(1025).into())), InvalidRequest),
        (create_request().with_member_id("unknown".into()), UnknownMemberId),
        (oversized.create_join_request(), MessageTooLarge),
    ];
    for (request, expected) in cases {
        assert_eq!(check_code(client.send_join(request).await.error_code), Err(expected));
    }
}

#[tokio::test(start_paused = true)]
async fn malformed_subscription_is_opaque() {
    let client = Client { join_version: 3, ..Client::start_production() };
    let mut request = client.create_join_request();
    request.protocols[0].metadata = Bytes::from_static(b"\0\0\x7f\xff\xff\xff\0\x09short");
    assert_eq!(client.send_join(request).await.generation_id, 1);
}

#[tokio::test(start_paused = true)]
async fn member_count_and_group_size_are_bounded() {
    let mut client = Client::start_production();
    for _ in 0..2000 {
        let response = client.send_join(client.create_join_request()).await;
        assert_eq!(check_code(response.error_code), Err(MemberIdRequired));
    }
    assert_eq!(client.join_group().await, Err(GroupMaxSizeReached));

    let large = Client { user_data: Some(vec![0; 1_000_000].into()), ..Client::start_production() };
    let mut clients = vec![large; 5];
    let results = join_all(clients.iter_mut().map(Client::join_group)).await;
    assert_eq!(results, [Ok(()), Ok(()), Ok(()), Ok(()), Err(GroupMaxSizeReached)]);
    let mut request = clients[0].create_sync_request();
    request.assignments[0].assignment = vec![0; 5 << 20].into();
    assert_eq!(clients[0].send_sync(request).await, Err(MessageTooLarge));
}
