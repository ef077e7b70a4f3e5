//! A replay node's caches outlive no fork, share, grant or leader.

use std::time::Duration;

use anyhow::Result;
use forklog_client::protocol::messages::{ApiVersionsRequest, ListGroupsRequest};
use forklog_client::{Connection, FetchOptions, OffsetQuery};
use forklog_simulator::ClusterSettings;
use futures::future::join;
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::scenario::*;

async fn fetch_records(connection: &Connection, name: &str) -> Result<Vec<i64>> {
    parse_record_ids(&connection.fetch(&get_partition(name), 0, FetchOptions::default()).await?)
}

/// An agent reads `name` through a replay node, until `revocation` is acknowledged.
fn check_revocation(name: &str, revocation: &Value) {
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
            let result = fetch_records(&connection, name).await;
            assert!(result.is_err(), "is_isolated={is_isolated}: {result:?}");
            Ok(())
        });
    }
}

#[test]
fn replay_node_serves_no_dropped_fork() {
    check_revocation(FORK, &json!({"drop_fork": {"name": FORK}}));
}

#[test]
fn replay_node_serves_no_unshared_fork() {
    let share = json!({"name": FORK, "added_users": [], "removed_users": ["reviewer"]});
    check_revocation(FORK, &json!({"share_fork": share}));
}

#[test]
fn replay_node_serves_no_topic_after_its_grant_is_revoked() {
    let settings = json!({"name": "reviewer", "role": "agent"});
    check_revocation(TOPIC, &json!({"alter_user": {"settings": settings}}));
}

#[test]
fn replay_node_takes_no_end_offset_from_a_deposed_leader() {
    let settings = ClusterSettings { replay_node_count: 1, ..ClusterSettings::default() };
    run_scenario_with(&settings, async |scenario| {
        let (leader, followers) = scenario.get_roles().await?;
        let (node, partition) = (&scenario.cluster.replay_nodes[0], &get_partition(TOPIC));
        scenario.append_records(TOPIC, 0..10).await?;
        let (reader, observer) = (scenario.connect(node).await?, scenario.connect(node).await?);
        assert_eq!(fetch_records(&reader, TOPIC).await?, Vec::from_iter(0..10));
        let batch = scenario.prepare_batch(10..20).await?;
        let writers =
            [scenario.connect(followers[0]).await?, scenario.connect(followers[1]).await?];

        scenario.cluster.isolate_nodes(&[leader.clone(), node.clone()]);
        [leader, node].iter().for_each(|node| node.host.set_paused(true));
        for writer in writers.iter().cycle() {
            if writer.produce(partition, batch.clone()).await.is_ok() {
                break;
            }
            sleep(Duration::from_millis(10)).await;
        }
        node.host.set_paused(false);
        let resume_leader = async {
            sleep(Duration::from_millis(20)).await;
            leader.host.set_paused(false);
        };
        let reads = join(
            fetch_records(&reader, TOPIC),
            observer.list_offset(partition, OffsetQuery::Latest),
        );
        let ((records, end), ()) = join(reads, resume_leader).await;
        assert!(records.is_err() && end.is_err(), "{records:?}, {end:?}");
        Ok(())
    });
}

/// librdkafka asks a restarted node for its groups only after a new connection has refreshed its brokers.
#[test]
fn stock_client_must_reconnect_to_list_groups_after_a_replay_node_returns() {
    let settings = ClusterSettings { replay_node_count: 2, ..ClusterSettings::default() };
    run_scenario_with(&settings, async |scenario| {
        let nodes = &scenario.cluster.replay_nodes;
        nodes[0].host.kill_process();
        sleep(Duration::from_secs(10)).await;
        let (connection, request) =
            (scenario.connect(&nodes[1]).await?, ListGroupsRequest::default());
        // Only `forklog-client` sends version 0 last.
        connection.send(&ApiVersionsRequest::default()).await?;
        assert_eq!(connection.send(&request).await?.error_code, 0);
        nodes[0].start_server()?;
        scenario.cluster.wait_for_replay_nodes().await?;
        sleep(Duration::from_secs(5)).await;
        assert!(connection.send(&request).await.is_err());
        Ok(())
    });
}
