use forklog_env::Pool;
use futures::future::join_all;
use kafka_protocol::ResponseError::*;
use kafka_protocol::messages::{GroupId, ListGroupsRequest};

use crate::client::*;
use crate::consumer::Consumer;

async fn commit_in_group(client: &Client, topic: &'static str, index: usize) -> KafkaResult<()> {
    let request = client.create_commit_request(topic, 1);
    client.send_commit(request.with_group_id(GroupId(format!("group-{index:04}").into()))).await[0]
}

#[tokio::test(start_paused = true)]
async fn concurrent_commits_of_one_agent_leave_a_part_of_the_quota_to_others() {
    let agent = Client::start_coordinator(Pool::Fork);
    agent.backend.state.lock().quota_bytes = Some(10_000);
    agent.backend.state.lock().is_replication_paused = true;
    let commits = join_all((0..20).map(|index| commit_in_group(&agent, "orders", index)));
    let (results, ()) = tokio::join!(commits, async {
        tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        agent.backend.resume_replication();
    });
    assert_eq!(results, [&[Ok(()); 7][..], &[Err(PolicyViolation); 13]].concat());
    assert_eq!(commit_in_group(&agent, "orders", 0).await, Ok(()));
    assert_eq!(commit_in_group(&agent, "orders", 7).await, Err(PolicyViolation));
    let other_agent = Client { namespace: "agent-2", ..agent.clone() };
    assert_eq!(commit_in_group(&other_agent, "orders", 0).await, Ok(()));
    agent.backend.state.lock().store.remove_topics(&[1]);
    assert_eq!(commit_in_group(&agent, "sensors", 7).await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn production_offsets_neither_use_nor_need_the_quota() {
    let client = Client::start_production();
    client.backend.state.lock().quota_bytes = Some(2000);
    for index in 0..2500 {
        assert_eq!(commit_in_group(&client, "orders", index).await, Ok(()));
    }
    assert_eq!(commit_in_group(&client, "fork-a", 0).await, Ok(()));
    assert_eq!(commit_in_group(&client, "fork-a", 1).await, Err(PolicyViolation));
    assert_eq!(commit_in_group(&client, "sensors", 1).await, Ok(()));
    let context = client.create_context(5);
    let listing = client.coordinator.list_groups(&context, ListGroupsRequest::default()).await;
    assert_eq!(listing.groups.len(), 2500);
}

#[tokio::test(start_paused = true)]
async fn quota_refuses_only_new_members_of_forks() {
    let mut member = Client::start_production().create_peer(&["fork-a"]);
    rebalance_clients(&mut [&mut member]).await;
    member.backend.state.lock().quota_bytes = Some(2000);
    assert_eq!(member.create_peer(&["fork-b"]).join_group().await, Err(GroupMaxSizeReached));
    let mut consumer = Consumer::new(&member, "consumer", &["fork-b"]);
    assert_eq!(consumer.send_heartbeat().await, Err(GroupMaxSizeReached));
    rebalance_clients(&mut [&mut member.create_peer(&["orders"]), &mut member]).await;
}

#[tokio::test(start_paused = true)]
async fn two_agents_leave_a_part_of_the_offset_quota_to_a_third() {
    let client = Client::start_coordinator(Pool::Fork);
    client.backend.state.lock().quota_bytes = Some(100_000);
    for namespace in ["agent-1", "agent-2", "agent-3"] {
        let agent = Client { namespace, ..client.clone() };
        assert_eq!(commit_in_group(&agent, "orders", 0).await, Ok(()), "{namespace}");
        for index in 1..200 {
            let _ = commit_in_group(&agent, "orders", index).await;
        }
        assert_eq!(commit_in_group(&agent, "orders", 200).await, Err(PolicyViolation));
    }
}

#[tokio::test(start_paused = true)]
async fn one_agent_leaves_members_and_scopes_to_another() {
    for quota_bytes in [Some(100_000), None] {
        let client = Client::start_coordinator(Pool::Fork);
        client.backend.state.lock().quota_bytes = quota_bytes;
        let join_group = async |client: &Client, index: usize| {
            let mut member = Consumer::new(client, "member", &["fork-a"]);
            member.request.group_id = GroupId(format!("group-{index}").into());
            member.send_heartbeat().await
        };
        let mut group_count = 0;
        while join_group(&client, group_count).await.is_ok() {
            group_count += 1;
        }
        assert_eq!(join_group(&client, group_count).await, Err(GroupMaxSizeReached));
        assert_eq!(join_group(&Client { namespace: "agent-2", ..client }, 0).await, Ok(4));
    }
}

#[tokio::test(start_paused = true)]
async fn branches_of_one_agent_share_its_part_of_the_offset_quota() {
    let client = Client::start_coordinator(Pool::Fork);
    client.backend.state.lock().quota_bytes = Some(100_000);
    let mut commit_counts = Vec::new();
    for namespace in ["agent-1/a", "agent-1/b", "agent-1/c", "agent-1/d", "agent-2/a"] {
        let (agent, mut count) = (Client { namespace, ..client.clone() }, 0);
        while commit_in_group(&agent, "orders", count).await.is_ok() {
            count += 1;
        }
        commit_counts.push(count);
    }
    assert!(matches!(commit_counts[..], [60..100, 0, 0, 0, 15..100]), "{commit_counts:?}");
}
