//! A fork expires only after a whole lease in which no node has seen a use of it.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use forklog_api::{AdminRequest, PageLimits, ReadRequest};
use forklog_client::protocol::messages::join_group_request::JoinGroupRequestProtocol;
use forklog_client::protocol::messages::{
    GroupId, HeartbeatRequest, JoinGroupRequest, SyncGroupRequest,
};
use forklog_client::{Connection, FetchOptions, ForkOptions, OffsetQuery, TopicPartition};
use forklog_simulator::{ClusterSettings, Node, wait_until};
use futures::future::{join, join_all};
use serde_json::json;
use tokio::time::{Instant, sleep, timeout};

use crate::scenario::*;

const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(2);

impl Scenario {
    pub(super) async fn create_leased_fork(
        &self,
        name: &str,
        parent: &str,
        lease_s: i64,
    ) -> Result<()> {
        let options = ForkOptions { lease_ms: Some(lease_s * 1000), ..ForkOptions::new(parent) };
        Ok(self.client.create_fork(name, &options).await.map(drop)?)
    }

    /// Renews no lease.
    pub(super) async fn list_live_forks(&self) -> Result<Vec<String>> {
        let page = self.execute_json(json!({"list_forks": {"limit": 100}})).await?;
        let forks = page["forks"].as_array().context("no forks")?;
        Ok(forks.iter().filter_map(|fork| Some(fork["name"].as_str()?.into())).collect())
    }

    pub(super) async fn wait_for_expiry(&self, name: &str, max_wait: Duration) -> Result<()> {
        wait_until(max_wait, async || {
            ensure!(!self.list_live_forks().await?.contains(&name.into()), "{name} exists");
            Ok(())
        })
        .await
    }

    pub(super) async fn find_lease_clock_node(&self) -> Result<&Node> {
        let status = self.get_roles().await?.0.get_cluster_status().await?;
        Ok(self.cluster.get_node(status.controller_leader.context("no controller")?))
    }
}

/// Returns the heartbeat of a new member that subscribes to `names`.
async fn join_group(
    connection: &Connection,
    group: &str,
    names: &[String],
) -> Result<HeartbeatRequest> {
    let group_id = GroupId(group.to_owned().into());
    let mut subscription = [&[0, 0][..], &(names.len() as u32).to_be_bytes()].concat();
    for name in names {
        subscription.extend((name.len() as u16).to_be_bytes().into_iter().chain(name.bytes()));
    }
    subscription.extend([0; 4]);
    let protocol = JoinGroupRequestProtocol::default()
        .with_name("range".into())
        .with_metadata(subscription.into());
    let mut request = JoinGroupRequest::default()
        .with_group_id(group_id.clone())
        .with_session_timeout_ms(10_000)
        .with_rebalance_timeout_ms(10_000)
        .with_protocol_type("consumer".into())
        .with_protocols(vec![protocol]);
    request.member_id = connection.send(&request).await?.member_id;
    let member = connection.send(&request).await?;
    let sync = SyncGroupRequest::default()
        .with_group_id(group_id.clone())
        .with_generation_id(member.generation_id)
        .with_member_id(member.member_id.clone());
    assert_eq!(connection.send(&sync).await?.error_code, 0);
    Ok(HeartbeatRequest::default()
        .with_group_id(group_id)
        .with_generation_id(member.generation_id)
        .with_member_id(member.member_id))
}

#[test]
fn fork_under_a_producer_and_a_consumer_outlives_a_cut_link_to_the_controller() {
    let mut settings = ClusterSettings::default();
    settings.node_config.initial_shard_count = Some(3);
    run_scenario_with(&settings, async |scenario| {
        scenario.client.create_topic("wide", 3, &[]).await?;
        let controller = scenario.find_lease_clock_node().await?;
        scenario.create_leased_fork(FORK, "wide", 30).await?;
        let metadata = scenario.client.get_topic_metadata(FORK).await?;
        let mut leaders =
            (0..3).filter_map(|index| Some((index, metadata.get_leader(index).ok()?)));
        let (index, leader_id) =
            leaders.find(|(_, id)| *id as u32 != controller.get_id()).context("one leader")?;
        let (partition, leader) =
            (&TopicPartition::new(FORK, index), scenario.cluster.get_node(leader_id as u32));
        let (writer, reader) = (scenario.connect(leader).await?, scenario.connect(leader).await?);
        let (producer, network) =
            (scenario.client.init_producer_id().await?, scenario.cluster.get_network());

        network.block_link(&leader.host, &controller.host);
        network.block_link(&controller.host, &leader.host);
        // Longer than the lease plus the time after which a silent node counts as dead.
        let (deadline, mut end_offset) = (Instant::now() + Duration::from_secs(120), 0);
        let create_next = |offset: i64| create_batch(producer, offset as i32, offset..offset + 1);
        while Instant::now() < deadline {
            let append = writer.produce(partition, create_next(end_offset));
            let fetch = reader.fetch(partition, end_offset, FetchOptions::default());
            end_offset += i64::from(join(append, fetch).await.0.is_ok());
            sleep(Duration::from_secs(1)).await;
        }
        network.heal_links(1.0);

        assert_eq!(scenario.list_live_forks().await?, [FORK]);
        assert_eq!(scenario.append_batch(partition, &create_next(end_offset)).await?, end_offset);
        scenario.wait_for_expiry(FORK, Duration::from_secs(45)).await
    });
}

#[test]
fn attempt_on_a_node_that_cannot_reach_the_controller_renews_the_lease() {
    const USES: [&str; 7] = ["child", "diff", "fetch", "offsets", "produce", "promotion", "read"];
    run_scenario(async |scenario| {
        let node = scenario.cluster.list_other_nodes(scenario.find_lease_clock_node().await?)[0];
        let batch = scenario.prepare_batch(0..1).await?;
        for name in USES.into_iter().chain(["unused"]) {
            scenario.create_leased_fork(name, TOPIC, 20).await?;
        }
        sleep(Duration::from_secs(19)).await;

        scenario.cluster.isolate_node(node);
        let use_fork = async |name: &str| -> Result<bool> {
            let (connection, partition) = (scenario.connect(node).await?, &get_partition(name));
            let limits = PageLimits { record_count: 1, byte_count: 1, max_value_bytes: None };
            let request = match name {
                "produce" => return Ok(connection.produce(partition, batch.clone()).await.is_ok()),
                "fetch" => {
                    return Ok(connection.fetch(partition, 0, Default::default()).await.is_ok());
                }
                "offsets" => {
                    return Ok(connection
                        .list_offset(partition, OffsetQuery::Latest)
                        .await
                        .is_ok());
                }
                "child" => json!({"create_fork": {"name": "new", "parent": name}}),
                "promotion" => json!({"promote_fork": {"name": name}}),
                "diff" => json!({"diff_fork": {
                    "name": name, "first_partition": 0, "partition_limit": 1,
                    "record_limit": 1, "max_bytes": 1,
                }}),
                _ => json!(AdminRequest::ReadRecords(ReadRequest::new(name.into(), 0, limits))),
            };
            Ok(node.execute_admin(serde_json::from_value(request)?).await.is_ok())
        };
        for result in join_all(USES.map(|name| timeout(ATTEMPT_TIMEOUT, use_fork(name)))).await {
            assert!(!result.unwrap_or(Ok(false))?, "an isolated node has served a fork");
        }
        sleep(Duration::from_secs(40)).await;
        scenario.cluster.get_network().heal_links(1.0);

        scenario.wait_for_expiry("unused", Duration::from_secs(15)).await?;
        let mut names = scenario.list_live_forks().await?;
        names.retain(|name| name != "new");
        assert_eq!(names, USES);
        Ok(())
    });
}

#[test]
fn fetch_that_waits_for_longer_than_the_lease_keeps_its_fork() {
    run_scenario(async |scenario| {
        let connection = scenario.connect(scenario.get_roles().await?.0).await?;
        scenario.create_leased_fork(FORK, TOPIC, 1).await?;
        let options = FetchOptions { max_wait: Duration::from_secs(10), ..FetchOptions::default() };
        connection.fetch(&get_partition(FORK), 0, options).await?;
        assert_eq!(scenario.list_live_forks().await?, [FORK]);
        scenario.wait_for_expiry(FORK, Duration::from_secs(6)).await
    });
}

#[test]
fn fork_outlives_a_long_isolation_of_the_node_that_its_client_reaches() {
    run_scenario(async |scenario| {
        let node = scenario.cluster.list_other_nodes(scenario.find_lease_clock_node().await?)[0];
        scenario.create_leased_fork(FORK, TOPIC, 15).await?;
        scenario.cluster.isolate_node(node);
        let limits = PageLimits { record_count: 1, byte_count: 1, max_value_bytes: None };
        let request = AdminRequest::ReadRecords(ReadRequest::new(FORK.into(), 0, limits));
        for _ in 0..20 {
            sleep(Duration::from_secs(10)).await;
            assert!(node.execute_admin(request.clone()).await.is_err());
        }
        scenario.cluster.get_network().heal_links(1.0);
        sleep(Duration::from_secs(14)).await;
        assert_eq!(scenario.list_live_forks().await?, [FORK]);
        scenario.wait_for_expiry(FORK, Duration::from_secs(25)).await
    });
}

#[test]
fn failed_use_renews_the_lease_although_its_node_crashes_before_reporting_it() {
    run_scenario(async |scenario| {
        let node = scenario.cluster.list_other_nodes(scenario.find_lease_clock_node().await?)[0];
        scenario.create_leased_fork(FORK, TOPIC, 40).await?;
        sleep(Duration::from_secs(35)).await;
        scenario.cluster.isolate_node(node);
        let limits = PageLimits { record_count: 1, byte_count: 1, max_value_bytes: None };
        let request = AdminRequest::ReadRecords(ReadRequest::new(FORK.into(), 0, limits));
        assert!(node.execute_admin(request).await.is_err());
        node.host.kill_process();
        scenario.cluster.get_network().heal_links(1.0);
        node.start_server()?;
        sleep(Duration::from_secs(35)).await;
        assert_eq!(scenario.list_live_forks().await?, [FORK]);
        scenario.wait_for_expiry(FORK, Duration::from_secs(25)).await
    });
}

#[test]
fn graceful_restart_and_new_node_renew_no_lease() {
    let settings = ClusterSettings { spare_node_count: 1, ..ClusterSettings::default() };
    run_scenario_with(&settings, async |scenario| {
        let node = scenario.cluster.list_other_nodes(scenario.find_lease_clock_node().await?)[0];
        scenario.create_leased_fork(FORK, TOPIC, 60).await?;
        sleep(Duration::from_secs(45)).await;
        node.shut_down().await;
        node.start_server()?;
        scenario.cluster.start_spare_node()?;
        scenario.wait_for_expiry(FORK, Duration::from_secs(40)).await
    });
}

#[test]
fn heartbeats_of_a_member_that_fetches_nothing_keep_its_fork() {
    run_scenario(async |scenario| {
        let connection = scenario.connect(scenario.get_roles().await?.0).await?;
        scenario.create_leased_fork(FORK, TOPIC, 5).await?;
        let heartbeat = join_group(&connection, "readers", &[FORK.into()]).await?;
        for _ in 0..10 {
            assert_eq!(connection.send(&heartbeat).await?.error_code, 0);
            sleep(Duration::from_secs(3)).await;
        }
        assert_eq!(scenario.list_live_forks().await?, [FORK]);
        scenario.wait_for_expiry(FORK, Duration::from_secs(10)).await
    });
}

#[test]
fn heartbeat_keeps_its_fork_although_another_member_fills_the_report() {
    run_scenario(async |scenario| {
        let connection = scenario.connect(scenario.get_roles().await?.0).await?;
        let missing_names = Vec::from_iter((0..33_000).map(|index| format!("missing-{index}")));
        let wide_heartbeat = join_group(&connection, "wide", &missing_names).await?;
        scenario.create_leased_fork(FORK, TOPIC, 5).await?;
        let heartbeat = join_group(&connection, "readers", &[FORK.into()]).await?;
        for _ in 0..5 {
            assert_eq!(connection.send(&wide_heartbeat).await?.error_code, 0);
            assert_eq!(connection.send(&heartbeat).await?.error_code, 0);
            sleep(Duration::from_secs(3)).await;
        }
        assert_eq!(scenario.list_live_forks().await?, [FORK]);
        scenario.wait_for_expiry(FORK, Duration::from_secs(10)).await
    });
}
