//! A replay node's caches outlive no fork, share or grant.

use std::time::Duration;

use anyhow::Result;
use forklog_client::{Connection, FetchOptions};
use forklog_simulator::ClusterSettings;
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::scenario::*;

async fn fetch_records(connection: &Connection, name: &str) -> Result<Vec<i64>> {
    parse_record_ids(&connection.fetch(&get_partition(name), 0, FetchOptions::default()).await?)
}

/// An agent reads `name` through a replay node, until `revocation` is acknowledged and `delay` has passed.
fn check_revocation(name: &str, revocation: &Value, delay: Duration) {
    let settings = ClusterSettings { replay_node_count: 1, ..ClusterSettings::default() };
    for is_isolated in [false, true] {
        run_scenario_with(&settings, async |scenario| {
            let settings = json!({"role": "agent", "grants": {"read": [TOPIC]}});
            let agent = scenario.create_user("reviewer", settings).await?;
            scenario.append_records(TOPIC, 0..10).await?;
            scenario.create_fork(FORK, TOPIC).await?;
            let share = json!({"name": FORK, "added_users": ["reviewer"], "removed_users": []});
            scenario.execute_json(json!({"share_fork": share})).await?;
            let node = &scenario.cluster.replay_nodes[0];
            let connection = agent.connect(node).await?;
            assert_eq!(fetch_records(&connection, name).await?, Vec::from_iter(0..10));

            if is_isolated {
                scenario.cluster.isolate_node(node);
            }
            scenario.client.execute_admin(serde_json::from_value(revocation.clone())?).await?;
            sleep(delay).await;
            let result = fetch_records(&connection, name).await;
            assert!(result.is_err(), "is_isolated={is_isolated}: {result:?}");
            Ok(())
        });
    }
}

#[test]
fn replay_node_serves_no_dropped_fork() {
    check_revocation(FORK, &json!({"drop_fork": {"name": FORK}}), Duration::ZERO);
}

#[test]
fn replay_node_serves_no_unshared_fork() {
    let share = json!({"name": FORK, "added_users": [], "removed_users": ["reviewer"]});
    check_revocation(FORK, &json!({"share_fork": share}), Duration::ZERO);
}

#[test]
fn replay_node_serves_no_topic_after_its_grant_is_revoked() {
    let settings = json!({"name": "reviewer", "role": "agent"});
    // A node closes a changed user's connections within 250 ms.
    let delay = Duration::from_millis(250);
    check_revocation(TOPIC, &json!({"alter_user": {"settings": settings}}), delay);
}
