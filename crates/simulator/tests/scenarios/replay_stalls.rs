//! A replay node serves what a storage node would while a disk hangs or a group request waits.

use std::time::Duration;

use anyhow::Result;
use forklog_api::AdminRequest;
use forklog_client::protocol::messages::join_group_request::JoinGroupRequestProtocol;
use forklog_client::protocol::messages::sync_group_request::SyncGroupRequestAssignment;
use forklog_client::protocol::messages::{
    GroupId, JoinGroupRequest, JoinGroupResponse, SyncGroupRequest,
};
use forklog_client::{Connection, FetchOptions};
use forklog_simulator::{ClusterSettings, wait_until};
use futures::future::{join, join_all, try_join_all};
use serde_json::json;
use tokio::time::{sleep, timeout};

use crate::scenario::*;

/// Below the timeout of one peer call, and the groups' rebalance timeout.
const STALL_TIMEOUT: Duration = Duration::from_secs(20);

async fn fetch_all_records(connection: &Connection, end_offset: i64) -> Result<()> {
    let mut record_ids = Vec::new();
    while (record_ids.len() as i64) < end_offset {
        let (partition, offset) = (get_partition(TOPIC), record_ids.len() as i64);
        let records = connection.fetch(&partition, offset, FetchOptions::default()).await?;
        record_ids.extend(parse_record_ids(&records)?);
    }
    assert_eq!(record_ids, Vec::from_iter(0..end_offset));
    Ok(())
}

#[test]
fn a_follower_with_a_hung_disk_stalls_no_replay() {
    let settings = ClusterSettings { spare_replay_node_count: 1, ..ClusterSettings::default() };
    run_scenario_with(&settings, async |scenario| {
        scenario.append_records(TOPIC, 0..3000).await?;
        scenario.restart_cluster().await?;
        let (_, followers) = scenario.get_roles().await?;
        let node = scenario.cluster.start_spare_replay_node()?.expect("it has a spare");
        scenario.cluster.wait_for_replay_nodes().await?;
        followers[0].host.get_disk().set_hung(true);
        timeout(STALL_TIMEOUT, fetch_all_records(&scenario.connect(node).await?, 3000)).await?
    });
}

#[test]
fn a_replay_node_with_a_hung_disk_reaches_a_new_storage_node() {
    let settings =
        ClusterSettings { replay_node_count: 1, spare_node_count: 3, ..ClusterSettings::default() };
    run_scenario_with(&settings, async |scenario| {
        let (cluster, node) = (&scenario.cluster, &scenario.cluster.replay_nodes[0]);
        node.host.get_disk().set_hung(true);
        scenario.client.create_topic("other", 1, &[]).await?;
        sleep(Duration::from_secs(3)).await;
        while cluster.start_spare_node()?.is_some() {}
        cluster.wait_until_healthy().await?;
        for old_node in &cluster.nodes[..3] {
            old_node.execute_admin(AdminRequest::DrainNode { node_id: old_node.get_id() }).await?;
        }
        sleep(TIMEOUT).await;
        assert!(scenario.query_leader(&cluster.nodes[3]).await?.0.get_id() > 3);
        scenario.append_records(TOPIC, 0..10).await?;
        wait_until(TIMEOUT, async || fetch_all_records(&scenario.connect(node).await?, 10).await)
            .await
    });
}

/// A member on its own connection to the replay node.
struct Member {
    connection: Connection,
    request: JoinGroupRequest,
}

impl Member {
    /// Obtains a member ID.
    async fn register(agent: &Scenario, metadata_bytes: usize) -> Result<Self> {
        let mut metadata = vec![0; metadata_bytes];
        metadata[6..10].copy_from_slice(&(metadata_bytes as u32 - 10).to_be_bytes());
        let protocol = JoinGroupRequestProtocol::default().with_name("range".into());
        let mut request = JoinGroupRequest::default()
            .with_group_id(GroupId("replays".into()))
            .with_session_timeout_ms(60_000)
            .with_rebalance_timeout_ms(60_000)
            .with_protocol_type("consumer".into())
            .with_protocols(vec![protocol.with_metadata(metadata.into())]);
        let connection = agent.connect(&agent.cluster.replay_nodes[0]).await?;
        request.member_id = connection.send(&request).await?.member_id;
        assert!(!request.member_id.is_empty());
        Ok(Self { connection, request })
    }

    async fn join_group(&self) -> Result<JoinGroupResponse> {
        let response = self.connection.send(&self.request).await?;
        assert_eq!(response.error_code, 0);
        Ok(response)
    }
}

async fn create_agent(scenario: &Scenario, name: &str) -> Result<Scenario> {
    scenario.create_user(name, json!({"role": "agent", "grants": {"read": [TOPIC]}})).await
}

#[test]
fn waiting_joins_leave_memory_for_the_joins_that_they_wait_for() {
    let settings = ClusterSettings { replay_node_count: 1, ..ClusterSettings::default() };
    run_scenario_with(&settings, async |scenario| {
        let mut groups = Vec::new();
        for index in 0..16 {
            let agent = create_agent(scenario, &format!("agent-{index}")).await?;
            let small_member = Member::register(&agent, 2000).await?;
            small_member.join_group().await?;
            groups.push([Member::register(&agent, 500_000).await?, small_member]);
        }
        let join_members =
            |index: usize| try_join_all(groups.iter().map(move |group| group[index].join_group()));
        let late_joins = async {
            sleep(Duration::from_secs(2)).await;
            join_members(1).await
        };
        let (early, late) = timeout(STALL_TIMEOUT, join(join_members(0), late_joins)).await?;
        early.and(late).map(drop)
    });
}

#[test]
fn a_waiting_sync_request_delays_no_forwarded_append() {
    let settings = ClusterSettings { replay_node_count: 1, ..ClusterSettings::default() };
    run_scenario_with(&settings, async |scenario| {
        let (agent, writer) =
            (create_agent(scenario, "reader").await?, create_agent(scenario, "writer").await?);
        writer.create_fork(FORK, TOPIC).await?;
        let members = [Member::register(&agent, 100).await?, Member::register(&agent, 100).await?];
        let responses = join_all(members.iter().map(Member::join_group)).await;
        let (follower, response) = std::iter::zip(&members, responses.into_iter().flatten())
            .find(|(_, response)| response.leader != response.member_id)
            .expect("the group has a follower");
        let assignment =
            SyncGroupRequestAssignment::default().with_member_id("x".repeat(30_000).into());
        let request = SyncGroupRequest::default()
            .with_group_id(follower.request.group_id.clone())
            .with_generation_id(response.generation_id)
            .with_member_id(response.member_id)
            .with_assignments(vec![assignment; 730]);
        let append = async {
            sleep(Duration::from_secs(3)).await;
            timeout(STALL_TIMEOUT / 4, writer.append_records(FORK, 0..10)).await?
        };
        tokio::select! {
            biased;
            result = append => result,
            response = follower.connection.send(&request) => panic!("it got {response:?}"),
        }
    });
}
