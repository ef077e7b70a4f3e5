//! Metadata comes only from a map that no completed change has outdated.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, ensure};
use forklog_api::AdminRequest;
use forklog_client::Connection;
use forklog_client::protocol::messages::MetadataRequest;
use forklog_simulator::{ClusterSettings, Node, wait_until};
use futures::future::{join, join_all};
use tokio::time::sleep;

use super::stale_maps::add_partitions;
use crate::scenario::*;

/// The partitions of all topics.
async fn count_partitions(connection: &Connection) -> Result<usize> {
    let response = connection.send(&MetadataRequest::default().with_topics(None)).await?;
    Ok(response.topics.iter().map(|topic| topic.partitions.len()).sum())
}

/// The counts that `node` reports on new connections during the next 5 s.
async fn collect_counts(scenario: &Scenario, node: &Node) -> BTreeSet<usize> {
    let requests = (0..5000).step_by(10).map(async |delay_ms| {
        sleep(Duration::from_millis(delay_ms)).await;
        count_partitions(&scenario.connect(node).await?).await
    });
    join_all(requests).await.into_iter().flatten().collect()
}

fn create_replay_settings() -> ClusterSettings {
    ClusterSettings { replay_node_count: 1, ..ClusterSettings::default() }
}

#[test]
fn replay_node_that_is_cut_off_with_a_storage_node_never_reports_the_old_count() {
    run_scenario_with(&create_replay_settings(), async |scenario| {
        let (leader, [follower, _]) = scenario.get_roles().await?;
        let node = &scenario.cluster.replay_nodes[0];
        scenario.cluster.isolate_nodes(&[follower.clone(), node.clone()]);
        assert_eq!(add_partitions(&scenario.connect(leader).await?).await?, "");
        assert_eq!(collect_counts(scenario, node).await, [].into());
        scenario.cluster.get_network().heal_links(1.0);
        assert_eq!(collect_counts(scenario, node).await, [8].into());
        Ok(())
    });
}

#[test]
fn node_that_resumes_while_it_is_cut_off_never_reports_the_old_count() {
    for is_replay_node in [false, true] {
        run_scenario_with(&create_replay_settings(), async |scenario| {
            let (leader, [follower, _]) = scenario.get_roles().await?;
            let node = if is_replay_node { &scenario.cluster.replay_nodes[0] } else { follower };
            assert_eq!(count_partitions(&scenario.connect(node).await?).await?, 1);
            node.host.set_paused(true);
            // Reports of the old map wait in its sockets.
            sleep(Duration::from_secs(1)).await;
            scenario.cluster.isolate_node(node);
            assert_eq!(add_partitions(&scenario.connect(leader).await?).await?, "");
            node.host.set_paused(false);
            assert_eq!(collect_counts(scenario, node).await, [].into(), "{is_replay_node}");
            Ok(())
        });
    }
}

/// Returns a node with an empty disk that reaches only a node that has missed `change`.
async fn erase_node_beside_old_map(
    scenario: &Scenario,
    change: impl AsyncFn(Connection) -> Result<()>,
) -> Result<&Node> {
    let cluster = &scenario.cluster;
    let (leader, [outdated, erased]) = scenario.get_roles().await?;
    cluster.isolate_node(outdated);
    sleep(Duration::from_secs(5)).await;
    change(scenario.connect(leader).await?).await?;
    erased.host.erase_disk();
    cluster.get_network().heal_links(1.0);
    cluster.isolate_node(leader);
    Ok(erased)
}

#[test]
fn erased_node_confirms_no_old_count() {
    run_scenario(async |scenario| {
        let grow_topic = async |connection| add_partitions(&connection).await.map(drop);
        let erased = erase_node_beside_old_map(scenario, grow_topic).await?;
        erased.start_server()?;
        for node in &scenario.cluster.nodes {
            assert!(!collect_counts(scenario, node).await.contains(&1), "node {}", node.get_id());
        }
        Ok(())
    });
}

#[test]
fn change_that_precedes_an_old_first_map_finds_the_recreated_topic() {
    run_scenario(async |scenario| {
        let recreate_topic = async |connection: Connection| {
            connection.delete_topic(TOPIC).await?;
            Ok(connection.create_topic(TOPIC, 1, &[]).await.map(drop)?)
        };
        let erased = erase_node_beside_old_map(scenario, recreate_topic).await?;
        let peers = scenario.cluster.list_other_nodes(erased);
        peers.iter().for_each(|peer| peer.host.set_paused(true));
        erased.start_server()?;
        let connection = wait_until(TIMEOUT, async || scenario.connect(erased).await).await?;
        let restore_peers = async {
            sleep(Duration::from_millis(50)).await;
            peers.iter().for_each(|peer| peer.host.set_paused(false));
            sleep(Duration::from_millis(1200)).await;
            scenario.cluster.get_network().heal_links(1.0);
        };
        let message = join(add_partitions(&connection), restore_peers).await.0?;
        assert_ne!(message, "no topic or fork has that name");
        Ok(())
    });
}

#[test]
fn removed_node_omits_no_later_topic() {
    let settings = ClusterSettings { node_count: 4, ..ClusterSettings::default() };
    run_scenario_with(&settings, async |scenario| {
        let (member, removed) = (scenario.cluster.get_node(1), scenario.cluster.get_node(4));
        let connections = [scenario.connect(member).await?, scenario.connect(removed).await?];
        member.execute_admin(AdminRequest::RemoveNode { node_id: 4 }).await?;
        wait_until(TIMEOUT, async || {
            let _ = count_partitions(&connections[1]).await;
            ensure!(member.get_cluster_status().await?.nodes.len() == 3, "node 4 is a member");
            Ok(())
        })
        .await?;
        connections[0].create_topic("later", 1, &[]).await?;
        assert_ne!(count_partitions(&connections[1]).await.ok(), Some(1));
        Ok(())
    });
}
