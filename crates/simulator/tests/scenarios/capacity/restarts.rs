//! What a starting node reads, and how it fits its disk.

use anyhow::Result;
use forklog_client::{BatchBuilder, Compression};

use super::*;

async fn append_megabytes(scenario: &Scenario, megabyte_count: i32) -> Result<()> {
    let producer = scenario.client.init_producer_id().await?;
    for sequence in 0..4 * megabyte_count {
        let mut builder = BatchBuilder::new();
        builder.append_record(0, None, Some(&[7; 256 << 10]), &[]);
        let batch = builder.finish(Compression::None, producer.create_stamp(sequence));
        scenario.append_batch(&get_partition(TOPIC), &batch).await?;
        sleep(Duration::from_millis(200)).await;
    }
    Ok(())
}

fn create_settings(segment_size_kb: Option<u64>) -> ClusterSettings {
    let mut settings = ClusterSettings { node_count: 1, ..ClusterSettings::default() };
    let config = &mut settings.node_config;
    (config.memory_limit_mb, config.segment_size_kb) = (4096, segment_size_kb);
    (config.scrub_interval_ms, config.wal_file_size_kb) = (3_600_000, None);
    settings
}

#[test]
fn restart_reads_only_the_newest_segment_indexes() {
    run_scenario_with(&create_settings(Some(512)), async |scenario| {
        let mut read_sizes = Vec::new();
        for _ in 0..2 {
            append_megabytes(scenario, 12).await?;
            scenario.restart_cluster().await?;
            sleep(Duration::from_secs(5)).await;
            let name = r#"segment_read_bytes_total{class="repair"}"#;
            read_sizes.push(scenario.cluster.nodes[0].get_metric(name)?);
        }
        assert!(read_sizes[0] > 0 && read_sizes[1] == read_sizes[0], "{read_sizes:?}");
        Ok(())
    });
}

#[test]
fn wal_fits_a_disk_that_is_small_for_the_memory_limit() {
    run_scenario_with(&create_settings(None), async |scenario| {
        let node = &scenario.cluster.nodes[0];
        node.host.kill_process();
        node.host.get_disk().set_capacity_bytes(128 << 20);
        node.start_server()?;
        append_megabytes(scenario, 72).await
    });
}
