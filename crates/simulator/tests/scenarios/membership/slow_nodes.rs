//! A node whose link, disk or CPU is slow by about 20 ms.

use forklog_api::Health;
use forklog_simenv::Latency;

use super::*;

const DELAY: Duration = Duration::from_millis(20);
const MAX_DEMOTION_TIME: Duration = Duration::from_secs(5);

/// `slow_down` lasts until its future is dropped.
fn check_demotion(resource: &str, slow_down: impl AsyncFn(&Scenario, &Node)) {
    for is_controller_leader in [false, true] {
        run_scenario_with(&create_settings(3, 0, 6), async |scenario| {
            scenario.get_roles().await?;
            let nodes = &scenario.cluster.nodes;
            let controller_id = nodes[0].get_cluster_status().await?.controller_leader;
            let is_selected =
                |node: &&Node| (Some(node.get_id()) == controller_id) == is_controller_leader;
            let slow = nodes.iter().find(is_selected).expect("the controller has a leader");
            let observer = scenario.cluster.list_other_nodes(slow)[0];
            let expected_problem = format!("node {} is slow: its {resource}", slow.get_id());
            let check_status = async {
                sleep(MAX_DEMOTION_TIME).await;
                let first_shards = observer.get_cluster_status().await?.shards;
                assert!(
                    first_shards.iter().all(|s| s.leader.is_some_and(|id| id != slow.get_id()))
                );
                for _ in 0..8 {
                    let status = observer.get_cluster_status().await?;
                    assert_eq!(status.shards, first_shards);
                    assert_eq!((status.health, status.problems.len()), (Health::Degraded, 1));
                    assert!(status.problems[0].starts_with(&expected_problem), "{status:?}");
                    sleep(MAX_DEMOTION_TIME).await;
                }
                Ok(())
            };
            let append_forever = async {
                for index in 0.. {
                    scenario.append_records(TOPIC, index..index + 1).await?;
                    sleep(5 * DELAY).await;
                }
                Ok(())
            };
            tokio::select! {
                biased;
                (result, ()) = async { tokio::join!(append_forever, slow_down(scenario, slow)) } => result,
                result = check_status => result,
            }
        });
    }
}

#[test]
fn node_with_a_slow_link_stops_leading() {
    check_demotion("network", async |scenario, node| {
        scenario.cluster.get_network().set_send_delay(&node.host, DELAY)
    });
}

#[test]
fn node_with_a_slow_disk_stops_leading() {
    let latency = Latency { delay_probability: 1.0, max_delay_ms: 40, ..Latency::default() };
    check_demotion("disk", async |_, node| node.host.get_disk().set_latency(latency));
}

#[test]
fn node_with_a_throttled_cpu_stops_leading() {
    check_demotion("CPU", async |_, node| {
        loop {
            node.host.set_paused(true);
            sleep(2 * DELAY).await;
            node.host.set_paused(false);
            sleep(3 * DELAY).await;
        }
    });
}
