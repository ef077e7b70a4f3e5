//! Nodes that are down or crash delay the expiry of an unused fork by a bounded time, and cause none
//! of a fork that is in use.

use std::time::Duration;

use anyhow::Result;
use forklog_api::{AdminRequest, PageLimits, ReadRequest};
use forklog_simulator::{ClusterSettings, Node};
use tokio::time::{Instant, sleep};

use crate::scenario::*;

const UNUSED_FORK: &str = "unused";

fn create_settings(rebuild_timeout_s: u64, replay_node_count: u32) -> ClusterSettings {
    let mut settings = ClusterSettings { replay_node_count, ..ClusterSettings::default() };
    settings.node_config.rebuild_timeout_ms = rebuild_timeout_s * 1000;
    settings
}

async fn find_controller_follower(scenario: &Scenario) -> Result<&Node> {
    Ok(scenario.cluster.list_other_nodes(scenario.find_lease_clock_node().await?)[0])
}

async fn expect_failed_read(node: &Node) {
    let limits = PageLimits { record_count: 1, byte_count: 1, max_value_bytes: None };
    let request = AdminRequest::ReadRecords(ReadRequest::new(FORK.into(), 0, limits));
    assert!(node.execute_admin(request).await.is_err());
}

/// While `faults` run, an unused fork must expire within `max_wait`, and a used one must stay.
async fn check_expiry_during(
    scenario: &Scenario,
    (lease_s, max_wait): (i64, Duration),
    faults: impl Future<Output = Result<()>>,
) -> Result<()> {
    for name in [FORK, UNUSED_FORK] {
        scenario.create_leased_fork(name, TOPIC, lease_s).await?;
    }
    let deadline = Instant::now() + 2 * max_wait;
    let use_fork = async {
        while Instant::now() < deadline {
            sleep(Duration::from_secs(5)).await;
            scenario.check_records(FORK, []).await?;
        }
        Ok(())
    };
    let checks =
        futures::future::try_join(use_fork, scenario.wait_for_expiry(UNUSED_FORK, max_wait));
    tokio::select! { biased; result = checks => result.map(drop), result = faults => result }
}

#[test]
fn dead_node_delays_expiry_by_a_bounded_time() {
    run_scenario_with(&create_settings(75, 0), async |scenario| {
        let node = find_controller_follower(scenario).await?;
        scenario.create_leased_fork(FORK, TOPIC, 3).await?;
        node.host.kill_process();
        sleep(Duration::from_secs(65)).await;
        assert_eq!(scenario.list_live_forks().await?, [FORK]);
        scenario.wait_for_expiry(FORK, Duration::from_secs(25)).await?;
        scenario.create_leased_fork(UNUSED_FORK, TOPIC, 3).await?;
        scenario.wait_for_expiry(UNUSED_FORK, Duration::from_secs(8)).await
    });
}

#[test]
fn dead_replay_node_delays_expiry_by_a_bounded_time() {
    run_scenario_with(&create_settings(30, 2), async |scenario| {
        scenario.create_leased_fork(FORK, TOPIC, 3).await?;
        scenario.cluster.replay_nodes[0].host.kill_process();
        sleep(Duration::from_secs(29)).await;
        assert_eq!(scenario.list_live_forks().await?, [FORK]);
        scenario.wait_for_expiry(FORK, Duration::from_secs(10)).await
    });
}

#[test]
fn no_fork_expires_while_no_replay_node_serves() {
    run_scenario_with(&create_settings(5, 1), async |scenario| {
        scenario.create_leased_fork(FORK, TOPIC, 3).await?;
        scenario.cluster.replay_nodes[0].host.kill_process();
        sleep(Duration::from_secs(30)).await;
        assert_eq!(scenario.list_live_forks().await?, [FORK]);
        Ok(())
    });
}

#[test]
fn removal_of_a_dead_node_ends_its_delay() {
    let settings = ClusterSettings { node_count: 4, ..ClusterSettings::default() };
    run_scenario_with(&settings, async |scenario| {
        let node = find_controller_follower(scenario).await?;
        scenario.create_leased_fork(FORK, TOPIC, 3).await?;
        node.destroy();
        sleep(Duration::from_secs(120)).await;
        assert_eq!(scenario.list_live_forks().await?, [FORK]);
        scenario.client.execute_admin(AdminRequest::RemoveNode { node_id: node.get_id() }).await?;
        scenario.wait_for_expiry(FORK, Duration::from_secs(25)).await
    });
}

#[test]
fn failed_uses_on_an_isolated_node_count_only_until_it_counts_as_dead() {
    for (isolation_s, expected_names) in [(50, &[FORK][..]), (80, &[])] {
        run_scenario_with(&create_settings(60, 0), async |scenario| {
            let node = find_controller_follower(scenario).await?;
            scenario.create_leased_fork(FORK, TOPIC, 10).await?;
            scenario.cluster.isolate_node(node);
            let deadline = Instant::now() + Duration::from_secs(isolation_s);
            while Instant::now() < deadline {
                sleep(Duration::from_secs(1)).await;
                expect_failed_read(node).await;
            }
            scenario.cluster.get_network().heal_links(1.0);
            sleep(Duration::from_secs(9)).await;
            assert_eq!(scenario.list_live_forks().await?, expected_names);
            Ok(())
        });
    }
}

#[test]
fn crashes_extend_an_unused_fork_once() {
    run_scenario(async |scenario| {
        let node = find_controller_follower(scenario).await?;
        let crash_repeatedly = async {
            loop {
                sleep(Duration::from_secs(10)).await;
                node.host.kill_process();
                node.start_server()?;
            }
        };
        check_expiry_during(scenario, (20, Duration::from_secs(50)), crash_repeatedly).await
    });
}

#[test]
fn use_after_an_extension_lets_the_next_crash_extend_the_lease_again() {
    run_scenario(async |scenario| {
        let node = find_controller_follower(scenario).await?;
        scenario.create_leased_fork(FORK, TOPIC, 40).await?;
        for _ in 0..2 {
            sleep(Duration::from_secs(35)).await;
            node.host.kill_process();
            node.start_server()?;
            sleep(Duration::from_secs(35)).await;
            scenario.check_records(FORK, []).await?;
        }
        Ok(())
    });
}

/// No node is silent for long enough to count as dead, and no leader of the controller lasts.
#[test]
fn unused_fork_expires_while_nodes_are_down_in_turn() {
    run_scenario_with(&create_settings(30, 2), async |scenario| {
        let crash_in_turn = async {
            scenario.cluster.replay_nodes[0].host.kill_process();
            for node in scenario.cluster.nodes.iter().cycle() {
                node.host.kill_process();
                sleep(Duration::from_secs(8)).await;
                node.start_server()?;
                sleep(Duration::from_secs(2)).await;
            }
            Ok(())
        };
        check_expiry_during(scenario, (15, Duration::from_secs(80)), crash_in_turn).await
    });
}
