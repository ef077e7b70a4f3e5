//! A revocation that reports success holds on every node.

use std::time::Duration;

use forklog_api::AdminErrorKind;
use forklog_client::FetchOptions;
use forklog_simulator::ClusterSettings;
use futures::future::join;
use serde_json::json;
use tokio::time::sleep;

use crate::scenario::*;

#[test]
fn drop_of_a_user_fails_while_a_node_is_cut_off_and_then_survives_its_restart() {
    run_scenario(async |scenario| {
        let settings = json!({"role": "service", "grants": {"read": [TOPIC]}});
        let service = scenario.create_user("router", settings).await?;
        let (leader, [node, _]) = scenario.get_roles().await?;
        scenario.cluster.isolate_node(node);
        sleep(Duration::from_secs(5)).await;
        let request = serde_json::from_value(json!({"drop_user": {"name": "router"}}))?;
        let connection = scenario.connect(leader).await?.with_request_id(1);
        let error = connection.execute_admin(&request).await.unwrap_err();
        assert!(error.to_string().contains(&format!("nodes [{}]", node.get_id())), "{error}");
        assert_eq!(get_error_kind(&error.into()), Some(AdminErrorKind::Unavailable));

        scenario.cluster.get_network().heal_links(1.0);
        scenario.cluster.wait_until_healthy().await?;
        connection.execute_admin(&request).await?;
        node.host.cut_power();
        scenario.cluster.isolate_node(node);
        node.start_server()?;
        sleep(Duration::from_secs(3)).await;
        scenario.connect(node).await?;
        assert!(service.connect(node).await.is_err());
        Ok(())
    });
}

#[test]
fn paused_replay_node_delays_a_revocation_and_serves_nothing_after_it() {
    let settings = ClusterSettings { replay_node_count: 1, ..ClusterSettings::default() };
    run_scenario_with(&settings, async |scenario| {
        let settings = json!({"role": "agent", "grants": {"read": [TOPIC]}});
        let agent = scenario.create_user("reviewer", settings).await?;
        scenario.append_records(TOPIC, 0..10).await?;
        let (node, partition) = (&scenario.cluster.replay_nodes[0], get_partition(TOPIC));
        let connection = agent.connect(node).await?;
        connection.fetch(&partition, 0, FetchOptions::default()).await?;
        node.host.set_paused(true);
        scenario.execute_json(json!({"drop_user": {"name": "reviewer"}})).await?;
        let resume_node = async {
            sleep(Duration::from_millis(50)).await;
            node.host.set_paused(false);
        };
        let fetch = connection.fetch(&partition, 0, FetchOptions::default());
        assert!(join(fetch, resume_node).await.0.is_err());
        Ok(())
    });
}

#[test]
fn replay_node_restarts_only_if_no_storage_process_remains() {
    let settings = ClusterSettings { replay_node_count: 1, ..ClusterSettings::default() };
    run_scenario_with(&settings, async |scenario| {
        let (node, storage_nodes) = (&scenario.cluster.replay_nodes[0], &scenario.cluster.nodes);
        let process_id = node.get_process_id();
        for stopped_nodes in [&storage_nodes[..1], &storage_nodes[1..], storage_nodes] {
            assert_eq!(node.get_process_id(), process_id);
            stopped_nodes.iter().for_each(|node| node.host.cut_power());
            sleep(Duration::from_secs(3)).await;
            scenario.cluster.start_servers()?;
            scenario.cluster.wait_until_healthy().await?;
            scenario.cluster.wait_for_replay_nodes().await?;
        }
        assert_ne!(node.get_process_id(), process_id);
        Ok(())
    });
}

#[test]
fn drop_of_a_user_fails_while_a_replay_node_reaches_only_a_removed_node() {
    let settings =
        ClusterSettings { node_count: 4, replay_node_count: 1, ..ClusterSettings::default() };
    run_scenario_with(&settings, async |scenario| {
        let cluster = &scenario.cluster;
        scenario.create_user("reviewer", json!({"role": "agent"})).await?;
        cluster.isolate_nodes(&[cluster.get_node(4).clone(), cluster.replay_nodes[0].clone()]);
        sleep(Duration::from_secs(10)).await;
        let connection = scenario.connect(cluster.get_node(1)).await?;
        connection.execute_admin(&forklog_api::AdminRequest::RemoveNode { node_id: 4 }).await?;
        sleep(Duration::from_secs(60)).await;
        let connection = scenario.connect(cluster.get_node(1)).await?;
        let request = serde_json::from_value(json!({"drop_user": {"name": "reviewer"}}))?;
        let error = connection.execute_admin(&request).await.unwrap_err();
        assert!(error.to_string().contains("nodes [5]"), "{error}");
        Ok(())
    });
}
