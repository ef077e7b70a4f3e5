//! Nodes whose wall clocks differ by more than a client needs for its next request.

use anyhow::{Context, Result, ensure};
use forklog_client::protocol::messages::ApiKey;
use forklog_simulator::ClusterSettings;
use serde_json::json;

use super::kafka::send_change;
use super::{Sender, send_json};
use crate::scenario::*;

/// Runs `test` with the replay node's clock ahead of the others, and behind them.
fn run_with_offsets(test: impl AsyncFn(&Scenario) -> Result<()>) {
    for clock_offsets_ms in [vec![-20, 20, 0, 45], vec![20, -20, 0, -45]] {
        let mut settings = ClusterSettings {
            replay_node_count: 1,
            clock_offsets_ms,
            ..ClusterSettings::default()
        };
        settings.node_config.name_reuse = true;
        run_scenario_with(&settings, async |scenario| test(scenario).await);
    }
}

#[test]
fn request_is_late_however_soon_after_its_last_response_it_is_superseded() {
    use ApiKey::*;
    run_with_offsets(async |scenario| {
        for node in scenario.cluster.iter_all_nodes() {
            let other = scenario.connect(scenario.cluster.list_other_nodes(node)[0]).await?;
            for (key, later_key) in [
                (AlterConfigs, AlterConfigs),
                (DeleteTopics, CreateTopics),
                (CreateTopics, DeleteTopics),
            ] {
                if key == CreateTopics {
                    send_change(&other, DeleteTopics).await?;
                }
                let sender = Sender::connect(scenario, node).await?;
                send_change(&other, key).await?;
                send_change(&other, later_key).await?;
                let result = send_change(&sender.connection, key).await;
                ensure!(
                    result.is_err_and(|e| e.is_retriable()),
                    "{key:?} ran on {}",
                    node.get_id()
                );
            }
            send_change(&other, CreateTopics).await?;
        }
        Ok(())
    });
}

#[test]
fn commit_through_a_replay_node_is_late_however_soon_it_is_superseded() {
    run_with_offsets(async |scenario| {
        let other = scenario.connect(scenario.get_roles().await?.0).await?;
        let sender = Sender::connect(scenario, &scenario.cluster.replay_nodes[0]).await?;
        tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        send_change(&other, ApiKey::OffsetCommit).await?;
        let result = send_change(&sender.connection, ApiKey::OffsetCommit).await;
        ensure!(result.is_err_and(|error| error.is_retriable()), "the commit ran");
        Ok(())
    });
}

#[test]
fn new_connection_is_not_refused_straight_after_a_change_through_another_node() {
    use ApiKey::*;
    run_with_offsets(async |scenario| {
        let mut nodes = Vec::from_iter(scenario.cluster.iter_all_nodes()).into_iter().cycle();
        let mut connect = async || scenario.connect(nodes.next().unwrap()).await;
        scenario.create_fork(FORK, TOPIC).await?;
        let renewal = json!({"renew_fork": {"name": FORK, "lease_ms": 600_000}});
        let share = json!({"share_fork": {"name": FORK, "added_users": [], "removed_users": []}});
        let deletion = json!({"drop_fork": {"name": FORK}});
        let creation = json!({"create_fork": {"name": FORK, "parent": TOPIC}});
        // A round has an odd number of requests, so each takes each node.
        for _ in 0..4 {
            for request in [&renewal, &renewal, &share, &share, &deletion, &creation, &renewal] {
                send_json(&connect().await?, request).await.with_context(|| request.to_string())?;
            }
            for key in [AlterConfigs, AlterConfigs, DeleteTopics, CreateTopics] {
                send_change(&connect().await?, key).await.with_context(|| format!("{key:?}"))?;
            }
        }
        Ok(())
    });
}

#[test]
fn first_reuse_of_a_name_is_not_refused_by_a_node_that_took_no_part_in_its_first_use() {
    run_with_offsets(async |scenario| {
        for is_first_reusable in [false, true] {
            for node in scenario.cluster.iter_all_nodes() {
                let name = format!("{FORK}-{is_first_reusable}-{}", node.get_id());
                let describe_creation = |reuse_name| json!({"create_fork": {"name": name, "parent": TOPIC, "reuse_name": reuse_name}});
                let other = scenario.connect(scenario.cluster.list_other_nodes(node)[0]).await?;
                send_json(&other, &describe_creation(is_first_reusable)).await?;
                send_json(&other, &json!({"drop_fork": {"name": name}})).await?;
                send_json(&scenario.connect(node).await?, &describe_creation(true)).await?;
            }
        }
        Ok(())
    });
}
