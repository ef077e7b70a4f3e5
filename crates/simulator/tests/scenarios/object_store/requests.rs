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
