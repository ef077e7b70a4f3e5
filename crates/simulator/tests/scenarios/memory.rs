//! What forks keep in memory, and what a node does when its memory runs out.

use std::time::Duration;

use anyhow::{Result, ensure};
use forklog_api::RETENTION_MS;
use forklog_client::{ForkOptions, ResponseError};
use forklog_env::MemoryUsage;
use forklog_simulator::{ClusterSettings, wait_until};
use tokio::time::sleep;

use crate::scenario::*;

const FORK_COMPONENTS: [&str; 5] =
    ["catalog", "pin_table", "shard_logs", "descriptor_cache", "replay_cache"];
/// The longest that an unused descriptor stays cached, and then some collection.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(90);

/// Returns each component's bytes in all nodes.
fn measure_components(scenario: &Scenario) -> Result<Vec<u64>> {
    let nodes = &scenario.cluster.nodes;
    let sum_nodes = |component| nodes.iter().map(|node| node.get_memory_bytes(component)).sum();
    FORK_COMPONENTS.into_iter().map(sum_nodes).collect()
}

#[test]
fn memory_returns_to_the_level_without_forks_after_all_are_dropped() {
    run_scenario(async |scenario| {
        scenario.set_topic_config(RETENTION_MS, 10_000).await?;
        scenario.append_records(TOPIC, 0..1000).await?;
        sleep(2 * COLLECTION_TIMEOUT).await;
        let expected_levels = measure_components(scenario)?;

        scenario.append_records(TOPIC, 1000..2000).await?;
        for (name, parent) in [("parent", TOPIC), ("child", "parent"), ("sibling", TOPIC)] {
            scenario.create_fork(name, parent).await?;
            scenario.append_records(name, 0..100).await?;
        }
        scenario.client.delete_topic("parent").await?;
        sleep(COLLECTION_TIMEOUT).await;
        scenario.check_records("child", (1000..2000).chain(0..100).chain(0..100)).await?;
        sleep(Duration::from_secs(1)).await;
        let levels = measure_components(scenario)?;
        ensure!(
            levels.iter().zip(&expected_levels).all(|(level, expected)| level > expected),
            "{FORK_COMPONENTS:?} did not all grow: from {expected_levels:?} to {levels:?}"
        );

        for name in ["child", "sibling"] {
            scenario.client.delete_topic(name).await?;
        }
        wait_until(RELEASE_TIMEOUT, async || {
            let levels = measure_components(scenario)?;
            ensure!(levels == expected_levels, "expected {expected_levels:?}, but got {levels:?}");
            Ok(())
        })
        .await
    });
}

#[test]
fn exhausted_memory_shrinks_the_caches_and_refuses_forks_but_not_production() {
    const WRITE_CACHE_BYTES: u64 = 1 << 20;
    let mut settings = ClusterSettings::default();
    settings.node_config.segment_size_kb = Some(WRITE_CACHE_BYTES / 4 / 1024);
    run_scenario_with(&settings, async |scenario| {
        scenario.append_records(TOPIC, 0..6000).await?;
        scenario.create_fork(FORK, TOPIC).await?;
        let (leader, [follower, _]) = scenario.get_roles().await?;
        let connection = scenario.connect(leader).await?;
        assert!(follower.get_memory_bytes("write_cache")? > WRITE_CACHE_BYTES / 2);

        let usage = MemoryUsage { resident_bytes: 1 << 40, ..MemoryUsage::default() };
        follower.host.set_memory_usage(Some(usage));
        sleep(Duration::from_secs(3)).await;
        assert!(follower.get_memory_bytes("write_cache")? <= WRITE_CACHE_BYTES / 2);
        let configs = ForkOptions::new(TOPIC).to_configs();
        let batch = scenario.prepare_batch(0..1).await?;
        let append_error =
            connection.produce(&get_partition(FORK), batch.clone()).await.unwrap_err();
        let creation_error = connection.create_topic("second", -1, &configs).await.unwrap_err();
        assert!(append_error.is_retriable(), "{append_error}");
        assert_eq!(creation_error.get_code(), Some(ResponseError::PolicyViolation));
        for error in [append_error, creation_error] {
            let cause = format!("the memory of node {} is exhausted", follower.get_id());
            assert!(error.to_string().contains(&cause), "{error}");
        }
        scenario.append_records(TOPIC, 6000..6100).await?;
        scenario.check_records(TOPIC, 0..6100).await?;
        scenario.check_records(FORK, 0..6000).await?;

        follower.host.set_memory_usage(None);
        sleep(Duration::from_secs(3)).await;
        connection.create_topic("second", -1, &configs).await?;
        assert_eq!(connection.produce(&get_partition(FORK), batch).await?, 6000);
        Ok(())
    });
}
