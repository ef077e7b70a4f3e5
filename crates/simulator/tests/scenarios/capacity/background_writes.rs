//! Compaction passes and splits yield disk space to production.

use anyhow::Result;
use forklog_api::{AdminRequest, RETENTION_MS};
use forklog_client::{ClientError, Connection};
use forklog_simenv::ObjectStoreFaults;
use forklog_simulator::OBJECT_STORE_URL;

use super::write_failures::{append_paced_records, create_settings};
use super::*;
use crate::promotion::create_keyed_batch;

/// With the WAL, they take about 60% of each disk.
const RECORD_COUNT: i64 = 36_000;

fn create_limited_settings() -> ClusterSettings {
    let mut settings = create_settings(1);
    settings.node_config.disk_limit_mb = Some(14);
    settings
}

/// Fails if a full disk refuses one of the appends to another topic within 30 s.
async fn check_production(scenario: &Scenario) -> Result<()> {
    scenario.client.create_topic("orders", 1, &[]).await?;
    let (producer, partition) =
        (scenario.client.init_producer_id().await?, &get_partition("orders"));
    for record_id in 0..600 {
        let batch = create_batch(producer, record_id as i32, record_id..record_id + 1);
        let append = async |leader: Connection| {
            let result = leader.produce(partition, batch.clone()).await;
            let code = result.as_ref().err().and_then(ClientError::get_code);
            assert_ne!(code, Some(ResponseError::KafkaStorageError), "{result:?}");
            result
        };
        scenario.retry_on_leader(partition, append).await?;
        sleep(Duration::from_millis(50)).await;
    }
    Ok(())
}

async fn check_refused_pass(scenario: &Scenario) -> Result<()> {
    scenario.enable_compaction(TOPIC).await?;
    check_production(scenario).await?;
    wait_until(2 * TIMEOUT, async || {
        let problems = scenario.cluster.nodes[0].get_cluster_status().await?.problems;
        ensure!(problems.iter().any(|text| text.contains("is not compacted")), "{problems:?}");
        Ok(())
    })
    .await
}

async fn start_split(scenario: &Scenario, first_partition: u32) -> Result<()> {
    let request = AdminRequest::SplitShard { shard_id: 0, first_partition };
    scenario.cluster.get_node(1).execute_admin(request).await.map(drop)
}

#[test]
fn a_pass_whose_few_survivors_are_large_is_refused() {
    run_scenario_with(&create_limited_settings(), async |scenario| {
        scenario.append_distinct_keys(TOPIC, 0..RECORD_COUNT).await?;
        let producer = scenario.client.init_producer_id().await?;
        for sequence in (0..100_000).step_by(1000) {
            let batch = create_keyed_batch(producer, sequence, &[("counter", 0); 1000]);
            scenario.append_batch(&get_partition(TOPIC), &batch).await?;
        }
        check_refused_pass(scenario).await
    });
}

#[test]
fn a_pass_yields_while_the_store_takes_no_upload() {
    let mut settings = create_limited_settings();
    settings.node_config.object_store_url = Some(OBJECT_STORE_URL.into());
    run_scenario_with(&settings, async |scenario| {
        sleep(Duration::from_secs(10)).await;
        let faults = ObjectStoreFaults { refusal_probability: 1.0, ..Default::default() };
        scenario.cluster.simulation.get_object_store().set_faults(faults);
        scenario.append_distinct_keys(TOPIC, 0..RECORD_COUNT).await?;
        check_refused_pass(scenario).await
    });
}

#[test]
fn a_pending_base_stops_no_continuous_fork() {
    run_scenario_with(&create_limited_settings(), async |scenario| {
        scenario.client.create_topic("table", 1, &[]).await?;
        scenario.append_distinct_keys("table", 0..21_000).await?;
        scenario.append_records(TOPIC, 0..10_000).await?;
        sleep(Duration::from_secs(5)).await;
        scenario.create_continuous_fork(FORK, TOPIC).await?;
        scenario.enable_compaction("table").await?;
        let node = scenario.cluster.get_node(1);
        let wait_for_exhaustion = async {
            while !node.get_cluster_status().await?.problems.concat().contains("pin budget") {
                sleep(Duration::from_millis(10)).await;
            }
            anyhow::Ok(())
        };
        timeout(TIMEOUT, wait_for_exhaustion).await??;
        scenario.append_records(TOPIC, 10_000..12_400).await?;
        scenario.cluster.wait_until_healthy().await?;
        scenario.append_records(TOPIC, 12_400..12_410).await?;
        scenario.check_records(FORK, 0..12_410).await
    });
}

#[test]
fn a_split_that_does_not_fit_is_abandoned_and_can_be_repeated() {
    run_scenario_with(&create_limited_settings(), async |scenario| {
        scenario.append_distinct_keys(TOPIC, 0..RECORD_COUNT).await?;
        start_split(scenario, 0).await?;
        scenario.cluster.wait_until_healthy().await?;
        check_production(scenario).await?;
        scenario.restart_cluster().await?;
        let first_id = RECORD_COUNT - 1000;
        scenario.client.delete_records(&get_partition(TOPIC), first_id).await?;
        sleep(COLLECTION_TIMEOUT).await;
        scenario.split_shard(0, 0).await?;
        scenario.check_records(TOPIC, first_id..RECORD_COUNT).await
    });
}

#[test]
fn a_split_ends_without_a_replica_that_dies_during_its_copy() {
    let mut settings = create_settings(1);
    settings.node_config.move_rate_mb = 1;
    run_scenario_with(&settings, async |scenario| {
        scenario.append_distinct_keys(TOPIC, 0..RECORD_COUNT).await?;
        let (node, victim) = (scenario.cluster.get_node(1), scenario.cluster.get_node(3));
        let initial_bytes = node.get_segment_bytes();
        start_split(scenario, 0).await?;
        while node.get_segment_bytes() < initial_bytes + (512 << 10) {
            sleep(Duration::from_millis(1)).await;
        }
        victim.host.kill_process();
        scenario.set_topic_config(RETENTION_MS, 4000).await?;
        append_paced_records(scenario, RECORD_COUNT..RECORD_COUNT + 20_000).await?;
        sleep(COLLECTION_TIMEOUT).await;
        ensure!(node.get_segment_bytes() < 1 << 20, "{} bytes remain", node.get_segment_bytes());
        victim.start_server()?;
        scenario.cluster.wait_until_healthy().await
    });
}
