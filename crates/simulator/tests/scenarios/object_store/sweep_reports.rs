//! What the status says of objects that a sweep finds truncated, or cannot list.

use forklog_simenv::ObjectStoreFaults;

use super::*;

#[test]
fn a_truncated_object_counts_as_missing() {
    run_store_scenario(async |scenario| {
        scenario.append_evicted_records(0..300).await?;
        let (url, length) = scenario.cluster.list_objects().pop_first().expect("it is uploaded");
        let content = scenario.get_store().list_objects()[&url].clone();
        scenario.get_store().replace_object(&url, Some(content.slice(..length - 1)));
        scenario.wait_for_problem("the object store lacks 1 objects").await?;
        scenario.get_store().replace_object(&url, Some(content));
        scenario.wait_until_uploaded().await
    });
}

#[test]
fn failing_sweeps_are_a_problem() {
    run_store_scenario(async |scenario| {
        scenario.append_evicted_records(0..300).await?;
        let faults = ObjectStoreFaults { denies_listings: true, ..ObjectStoreFaults::default() };
        scenario.get_store().set_faults(faults);
        scenario.wait_for_problem("the sweeps of 1 shards fail").await?;
        scenario.get_store().set_faults(ObjectStoreFaults::default());
        scenario.wait_until_uploaded().await
    });
}
