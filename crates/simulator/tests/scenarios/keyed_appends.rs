//! Appends of one request to several shards.

use std::time::Duration;

use forklog_simulator::{ClusterSettings, wait_until};
use futures::future::join;
use serde_json::json;

use crate::scenario::*;

#[test]
fn each_record_is_appended_once_whenever_a_node_loses_power() {
    const REQUEST_COUNT: usize = 8;
    let mut settings = ClusterSettings::default();
    settings.node_config.initial_shard_count = Some(3);
    run_scenario_with(&settings, async |scenario| {
        scenario.client.create_topic("wide", 7, &[]).await?;
        scenario.create_fork(FORK, "wide").await?;
        for (index, node) in scenario.cluster.nodes.iter().cycle().take(REQUEST_COUNT).enumerate() {
            let records =
                Vec::from_iter((0..30).map(|key| json!({"key": format!("{index}-{key}")})));
            let fields = json!({"name": FORK, "records": records, "partitioner": "crc32", "idempotency_key": index.to_string()});
            let append =
                async || scenario.execute_json(json!({"append_keyed_records": fields})).await;
            let cut_power = async {
                tokio::time::sleep(Duration::from_millis(3 * index as u64)).await;
                node.host.cut_power();
            };
            let receipt = join(wait_until(TIMEOUT, append), cut_power).await.0?;
            scenario.restart_cluster().await?;
            assert_eq!(wait_until(TIMEOUT, append).await?, receipt);
        }
        let fork = scenario.execute_json(json!({"describe_topic": {"name": FORK}})).await?;
        assert_eq!(fork["record_count"], 30 * REQUEST_COUNT);
        Ok(())
    });
}
