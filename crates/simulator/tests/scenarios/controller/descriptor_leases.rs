//! A node resolves a fork by itself only while no change of that fork can have been acknowledged.

use std::time::Duration;

use anyhow::{Context, Result};
use forklog_api::{AdminRequest, PageLimits, ReadRequest};
use forklog_client::Connection;
use forklog_client::protocol::messages::MetadataRequest;
use forklog_client::protocol::messages::metadata_request::MetadataRequestTopic;
use forklog_simulator::{ClusterSettings, Node};
use futures::future::join;
use serde_json::json;
use tokio::time::{Instant, sleep, timeout};

use crate::scenario::*;

/// A dead holder delays a drop by 1.7 s at most. The rest is for the drop's own requests.
const MAX_DROP_DURATION: Duration = Duration::from_millis(1800);
/// Far below a lease. Time is virtual.
const MAX_UNDELAYED_DURATION: Duration = Duration::from_millis(200);

struct LeasedFork<'a> {
    scenario: &'a Scenario,
    /// It has no replica of the controller or of the only shard.
    holder: &'a Node,
    connection: Connection,
}

impl LeasedFork<'_> {
    async fn use_fork(&self) -> Result<()> {
        let limits = PageLimits { record_count: 1, byte_count: 1, max_value_bytes: None };
        let request = AdminRequest::ReadRecords(ReadRequest::new(FORK.into(), 0, limits));
        self.holder.execute_admin(request).await.map(drop)
    }

    async fn is_fork_resolved(&self) -> bool {
        let topic = MetadataRequestTopic::default().with_name(Some(create_topic_name(FORK)));
        let request = MetadataRequest::default().with_topics(Some(vec![topic]));
        let response = self.connection.send(&request).await;
        response.is_ok_and(|response| response.topics[0].error_code == 0)
    }

    /// Returns the duration of the request.
    async fn drop_fork(&self, name: &str) -> Result<Duration> {
        let (node, start_time) = (self.scenario.cluster.get_node(4), Instant::now());
        node.execute_admin(serde_json::from_value(json!({"drop_fork": {"name": name}}))?).await?;
        Ok(start_time.elapsed())
    }
}

fn run_with_lease(test: impl AsyncFn(&LeasedFork) -> Result<()>) {
    let settings = ClusterSettings { node_count: 5, ..ClusterSettings::default() };
    run_scenario_with(&settings, async |scenario| {
        scenario.create_fork(FORK, TOPIC).await?;
        scenario.create_fork("unused", TOPIC).await?;
        sleep(Duration::from_secs(10)).await;
        let holder = scenario.cluster.get_node(5);
        let fork = LeasedFork { scenario, holder, connection: scenario.connect(holder).await? };
        fork.use_fork().await?;
        test(&fork).await
    });
}

#[test]
fn holder_resolves_a_fork_in_use_without_the_controller_until_its_lease_ends() {
    run_with_lease(async |fork| {
        // Only renewals can cover the lookup after these.
        for _ in 0..7 {
            sleep(Duration::from_millis(200)).await;
            assert!(fork.is_fork_resolved().await);
        }
        fork.scenario.cluster.isolate_node(fork.holder);
        sleep(Duration::from_millis(200)).await;
        assert!(fork.is_fork_resolved().await);
        sleep(Duration::from_millis(1300)).await;
        assert!(!fork.is_fork_resolved().await);
        Ok(())
    });
}

#[test]
fn drop_revokes_the_lease_of_a_live_holder_without_waiting_for_its_end() {
    run_with_lease(async |fork| {
        assert!(fork.drop_fork(FORK).await? < MAX_UNDELAYED_DURATION);
        assert!(!fork.is_fork_resolved().await);
        Ok(())
    });
}

#[test]
fn unreachable_holder_delays_only_the_drop_of_its_fork_by_one_lease() {
    run_with_lease(async |fork| {
        fork.scenario.cluster.isolate_node(fork.holder);
        let drop_unused = async {
            sleep(MAX_UNDELAYED_DURATION).await;
            fork.drop_fork("unused").await
        };
        let (duration, unused_duration) = join(fork.drop_fork(FORK), drop_unused).await;
        assert!(!fork.is_fork_resolved().await);
        assert!((Duration::from_secs(1)..MAX_DROP_DURATION).contains(&duration?));
        assert!(unused_duration? < MAX_UNDELAYED_DURATION);
        Ok(())
    });
}

#[test]
fn new_controller_leader_waits_for_the_leases_of_its_predecessor() {
    run_with_lease(async |fork| {
        let (cluster, grant_time) = (&fork.scenario.cluster, Instant::now());
        let status = cluster.get_node(4).get_cluster_status().await?;
        fork.use_fork().await?;
        cluster.isolate_node(fork.holder);
        let leader = cluster.get_node(status.controller_leader.context("no controller")?);
        let drop_after_handover = async {
            sleep(MAX_UNDELAYED_DURATION).await;
            fork.drop_fork(FORK).await?;
            assert!(grant_time.elapsed() > Duration::from_millis(1500));
            assert!(!fork.is_fork_resolved().await);
            Ok(())
        };
        join(leader.shut_down(), drop_after_handover).await.1
    });
}

#[test]
fn lease_of_a_holder_with_a_slow_clock_ends_before_the_drop() {
    run_with_lease(async |fork| {
        fork.scenario.cluster.isolate_node(fork.holder);
        // Over one lease, the holder's clocks lose 10%.
        fork.holder.host.set_frozen(true);
        sleep(Duration::from_millis(165)).await;
        fork.holder.host.set_frozen(false);
        fork.drop_fork(FORK).await?;
        assert!(!fork.is_fork_resolved().await);
        Ok(())
    });
}

#[test]
fn suspend_ends_a_lease() {
    run_with_lease(async |fork| {
        fork.scenario.cluster.isolate_node(fork.holder);
        assert!(fork.is_fork_resolved().await);
        fork.holder.host.add_suspended_time(Duration::from_secs(2));
        assert_ne!(timeout(MAX_UNDELAYED_DURATION, fork.is_fork_resolved()).await, Ok(true));
        Ok(())
    });
}
