//! A figure or a config states what is so, or that it is unknown.

use anyhow::ensure;
use forklog_client::TopicPartition;
use forklog_simulator::wait_until;
use serde_json::json;

use crate::scenario::*;

#[test]
fn lag_metric_is_not_zero_while_a_partition_has_records_but_no_commit() {
    run_scenario(async |scenario| {
        scenario.client.create_partitions(TOPIC, 3).await?;
        let (uncommitted, batch) = (TopicPartition::new(TOPIC, 1), scenario.prepare_batch(0..7));
        scenario.append_batch(&uncommitted, &batch.await?).await?;
        scenario.append_records(TOPIC, 0..10).await?;
        let (leader, _) = scenario.get_roles().await?;
        let read_gauge =
            |name| leader.get_metric(&format!(r#"{name}{{group="g",topic="{TOPIC}"}}"#)).ok();
        for (commit, expected) in [
            ((get_partition(TOPIC), 10), [None, Some(7)]),
            ((get_partition(TOPIC), 4), [Some(6), Some(7)]),
            ((uncommitted, 7), [Some(6), Some(0)]),
            ((get_partition(TOPIC), 10), [Some(0), Some(0)]),
        ] {
            scenario.client.commit_group_offsets("g", &[commit].into()).await?;
            wait_until(TIMEOUT, async || {
                let actual =
                    ["consumer_lag_records", "consumer_unknown_lag_records"].map(read_gauge);
                ensure!(actual == expected, "expected {expected:?}, but got {actual:?}");
                Ok(())
            })
            .await?;
        }
        Ok(())
    });
}

#[test]
fn pinned_bytes_include_unsealed_records_and_parts_of_chunks() {
    run_scenario(async |scenario| {
        let batch_size = scenario.prepare_batch(0..10).await?.len() as u64;
        let wait_for_pinned_batches = async |batch_count: u64| {
            wait_until(TIMEOUT, async || {
                let usage = scenario.execute_json(json!({"get_fork_usage": {"limit": 1}})).await?;
                let byte_count = usage[0]["pinned_bytes"].as_u64().unwrap_or(0);
                let expected = batch_count * batch_size;
                ensure!(byte_count.abs_diff(expected) < 50, "expected {expected}, but got {usage}");
                Ok(())
            })
            .await
        };
        // These fill no segment.
        scenario.append_records(TOPIC, 0..20).await?;
        scenario.create_fork(FORK, TOPIC).await?;
        scenario.client.delete_records(&get_partition(TOPIC), 10).await?;
        wait_for_pinned_batches(1).await?;
        scenario.append_records(TOPIC, 20..100).await?;
        scenario.client.delete_records(&get_partition(TOPIC), 20).await?;
        wait_for_pinned_batches(2).await
    });
}
