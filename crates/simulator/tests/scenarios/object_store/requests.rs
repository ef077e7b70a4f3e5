//! The requests that uploads take.

use std::time::Duration;

use forklog_simenv::ObjectStoreFaults;
use tokio::time::sleep;

use super::*;

#[test]
fn throttled_uploads_back_off_and_then_complete() {
    run_store_scenario(async |scenario| {
        scenario.wait_until_uploaded().await?;
        let store = scenario.get_store();
        store.set_faults(ObjectStoreFaults { throttles_uploads: true, ..Default::default() });
        scenario.append_records(TOPIC, 0..300).await?;
        sleep(Duration::from_secs(60)).await;
        // Three replicas that each try once a second would send 180.
        let upload_count = store.get_counts().throttled_upload_count;
        assert!((3..=12).contains(&upload_count), "{upload_count} uploads were throttled");
        store.set_faults(Default::default());
        scenario.wait_until_uploaded().await?;
        scenario.cluster.wait_until_segments_are_deleted().await?;
        scenario.check_records(TOPIC, 0..300).await
    });
}

#[test]
fn blocks_are_compressed_only_from_protocol_version_6() {
    for (protocol_version, header_version) in [(5, 1), (6, 2)] {
        let settings =
            create_settings(|config| config.max_protocol_version = Some(protocol_version));
        run_scenario_with(&settings, async |scenario| {
            scenario.append_evicted_records(0..300).await?;
            let mut objects = scenario.get_store().list_objects();
            objects.retain(|_, content| content.starts_with(b"FLOGCHNK"));
            assert!(objects.values().all(|content| content[8] == header_version));
            // The values have 60,000 bytes.
            let byte_count: usize = objects.values().map(|content| content.len()).sum();
            assert_eq!((1..20_000).contains(&byte_count), protocol_version == 6, "{byte_count}");
            scenario.restart_cluster().await?;
            scenario.check_records(TOPIC, 0..300).await
        });
    }
}
