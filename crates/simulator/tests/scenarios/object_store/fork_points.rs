//! Fork points by time in history that only the store has.

use std::time::Duration;

use forklog_client::ForkOptions;
use forklog_simenv::ObjectStoreFaults;
use serde_json::json;
use tokio::time::sleep;

use super::create_settings;
use crate::branches::create_branch;
use crate::scenario::*;

#[test]
fn fork_by_time_and_copied_group_with_a_known_fork_point_need_no_store() {
    let settings = create_settings(|config| config.object_manifest_chunks = 2);
    run_scenario_with(&settings, async |scenario| {
        for start in (0..10).map(|index| index * 2000) {
            scenario.append_evicted_records(start..start + 2000).await?;
        }
        let store = scenario.get_store();
        assert!(store.list_objects().values().any(|content| content.starts_with(b"FLOGMNFT")));
        let offsets = [(get_partition(TOPIC), 80)].into();
        scenario.client.commit_group_offsets("router", &offsets).await?;
        sleep(Duration::from_secs(10)).await;
        // A record's timestamp is its ID.
        let options = ForkOptions { timestamp: Some(25), ..ForkOptions::new(TOPIC) };
        scenario.client.create_fork("written", &options).await?;
        scenario.append_records("written", 0..1).await?;
        scenario.restart_cluster().await?;

        store.set_faults(ObjectStoreFaults { refusal_probability: 1.0, ..Default::default() });
        scenario.client.create_fork(FORK, &options).await?;
        let configs = scenario.client.describe_configs("written").await?;
        assert_eq!(configs["fork.offsets"].value.as_deref(), Some("0:25"));
        let options = json!({"name": "storm", "topics": [TOPIC], "timestamp": "-1ms", "copy_groups": ["router"]});
        let branch = create_branch(scenario, options).await?;
        let offsets = branch.client.fetch_group_offsets("router", None).await?;
        assert_eq!(Vec::from_iter(offsets.into_values()), [80]);
        store.set_faults(ObjectStoreFaults::default());
        scenario.check_records(FORK, 0..25).await
    });
}
