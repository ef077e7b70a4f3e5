//! The bases of compacted topics in the store.

use std::time::Duration;

use forklog_api::RETENTION_MS;
use tokio::time::sleep;

use super::*;

impl Scenario {
    /// The first occurrence of a key is literal in a compressed block too.
    pub(super) fn find_object_with_key(&self, record_id: i64) -> Option<String> {
        let (objects, key) = (self.get_store().list_objects(), record_id.to_string());
        let has_key = |content: &[u8]| content.windows(key.len()).any(|w| w == key.as_bytes());
        objects.into_iter().find(|(_, content)| has_key(content)).map(|(url, _)| url)
    }
}

#[test]
fn the_base_of_a_dropped_topic_leaves_the_store() {
    let settings = create_settings(|config| {
        (config.segment_size_kb, config.local_retention_ms) = (Some(256), 3_600_000)
    });
    run_scenario_with(&settings, async |scenario| {
        for (name, record_id) in [("customers", 7_654_321), ("settings", 8_765_439)] {
            scenario.client.create_topic(name, 1, &[]).await?;
            scenario.append_distinct_keys(name, record_id..record_id + 1).await?;
            scenario.enable_compaction(name).await?;
        }
        scenario.wait_for_passes(2).await?;
        scenario.append_distinct_keys(TOPIC, 0..3000).await?;
        scenario.wait_until_uploaded().await?;
        let is_stored = |record_id| scenario.find_object_with_key(record_id).is_some();
        ensure!(is_stored(7_654_321), "the base was not uploaded");
        scenario.client.delete_topic("customers").await?;
        sleep(TIMEOUT).await;
        ensure!(!is_stored(7_654_321) && is_stored(8_765_439));
        Ok(())
    });
}

#[test]
fn retention_passes_the_expired_records_of_an_evicted_base() {
    run_store_scenario(async |scenario| {
        scenario.set_topic_config(RETENTION_MS, 200_000).await?;
        scenario.append_distinct_keys(TOPIC, 0..5).await?;
        sleep(Duration::from_secs(100)).await;
        scenario.append_distinct_keys(TOPIC, 5..10).await?;
        scenario.enable_compaction(TOPIC).await?;
        scenario.wait_for_passes(1).await?;
        scenario.client.create_topic("other", 1, &[]).await?;
        scenario.append_records("other", 0..300).await?;
        scenario.cluster.wait_until_segments_are_deleted().await?;
        scenario.restart_cluster().await?;
        scenario.check_records(TOPIC, 0..10).await?;
        sleep(Duration::from_secs(120)).await;
        scenario.check_records(TOPIC, 5..10).await
    });
}
