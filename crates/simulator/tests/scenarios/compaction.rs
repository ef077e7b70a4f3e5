//! The bases of compacted topics: their batches, and the usage of the forks that pin them.

use std::ops::Range;

use anyhow::{Result, ensure};
use forklog_client::{BatchBuilder, Compression, FetchOptions, ProducerIdentity};
use forklog_simulator::wait_until;
use serde_json::json;

use crate::scenario::*;

/// Each record has its ID as its key.
fn build_batch(
    producer: ProducerIdentity,
    sequence: i32,
    records: impl IntoIterator<Item = (i64, i64)>,
) -> bytes::Bytes {
    let mut builder = BatchBuilder::new();
    for (record_id, timestamp) in records {
        let (key, value) = (record_id.to_string(), create_value(record_id));
        builder.append_record(timestamp, Some(key.as_bytes()), Some(value.as_bytes()), &[]);
    }
    builder.finish(Compression::None, producer.create_stamp(sequence))
}

impl Scenario {
    /// Appends batches of up to 100 records with distinct keys to partition 0.
    pub async fn append_distinct_keys(&self, topic: &str, record_ids: Range<i64>) -> Result<()> {
        let producer = self.client.init_producer_id().await?;
        for first_id in record_ids.clone().step_by(100) {
            let records = (first_id..record_ids.end.min(first_id + 100)).map(|id| (id, id));
            let batch = build_batch(producer, (first_id - record_ids.start) as i32, records);
            self.append_batch(&get_partition(topic), &batch).await?;
        }
        Ok(())
    }

    /// Makes one pass due for all records of `topic`.
    pub async fn enable_compaction(&self, topic: &str) -> Result<()> {
        let configs = [("cleanup.policy", "compact,delete"), ("min.compaction.lag.ms", "0")];
        let changes = configs.map(|(name, value)| (name.into(), Some(value.into())));
        tokio::time::sleep(std::time::Duration::from_secs(3)).await;
        Ok(self.client.alter_configs(topic, &changes).await?)
    }

    pub async fn wait_for_passes(&self, expected_count: u64) -> Result<()> {
        wait_until(TIMEOUT, async || {
            let counts = self.cluster.nodes.iter();
            let counts = counts.map(|node| node.get_metric("compaction_passes_total"));
            let pass_count = counts.sum::<Result<u64>>()?;
            ensure!(pass_count >= expected_count, "{pass_count} passes have ended");
            Ok(())
        })
        .await
    }
}

#[test]
fn a_fork_that_alone_holds_the_current_base_is_charged_for_it() {
    run_scenario(async |scenario| {
        scenario.append_distinct_keys(TOPIC, 0..500).await?;
        scenario.enable_compaction(TOPIC).await?;
        scenario.wait_for_passes(1).await?;
        scenario.create_fork(FORK, TOPIC).await?;
        scenario.client.delete_records(&get_partition(TOPIC), 500).await?;
        wait_until(TIMEOUT, async || {
            let usage = scenario.execute_json(json!({"get_fork_usage": {"limit": 1}})).await?;
            let byte_count = usage[0]["pinned_bytes"].as_u64().unwrap_or(0);
            ensure!((100_000..120_000).contains(&byte_count), "{usage}");
            Ok(())
        })
        .await
    });
}

#[test]
fn a_base_has_no_batch_that_adds_a_delta_to_a_missing_timestamp() {
    run_scenario(async |scenario| {
        let (producer, partition) =
            (scenario.client.init_producer_id().await?, get_partition(TOPIC));
        for (record_id, timestamp) in (0..).zip([-1, -1, 1000, 2000, -1]) {
            let batch = build_batch(producer, record_id as i32, [(record_id, timestamp)]);
            scenario.append_batch(&partition, &batch).await?;
        }
        scenario.enable_compaction(TOPIC).await?;
        scenario.wait_for_passes(1).await?;
        let leader = scenario.connect(scenario.get_roles().await?.0).await?;
        let options = || FetchOptions { max_bytes: 1, ..FetchOptions::default() };
        for (offset, expected_ids) in [(0, &[0, 1][..]), (2, &[2, 3]), (4, &[4])] {
            let records = leader.fetch(&partition, offset, options()).await?;
            assert_eq!(parse_record_ids(&records)?, expected_ids);
        }
        Ok(())
    });
}
