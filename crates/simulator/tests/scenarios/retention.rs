//! Which records of a topic stay readable.

use std::time::Duration;

use anyhow::{Result, ensure};
use forklog_api::{RETENTION_BYTES, RETENTION_MS};
use forklog_client::OffsetQuery;
use forklog_simulator::ClusterSettings;
use tokio::time::{Instant, sleep};

use crate::scenario::*;

/// An expired record is unreadable after this time.
const EXPIRY_TIMEOUT: Duration = Duration::from_secs(15);

async fn get_start_offset(scenario: &Scenario) -> Result<i64> {
    Ok(scenario.client.list_offset(&get_partition(TOPIC), OffsetQuery::Earliest).await?.offset)
}

#[test]
fn retention_bytes_keeps_the_newest_records_and_frees_the_others() {
    const BATCH_COUNT: i64 = 30;
    run_scenario(async |scenario| {
        let batch_size = scenario.prepare_batch(0..10).await?.len() as i64;
        scenario.set_topic_config(RETENTION_BYTES, BATCH_COUNT * batch_size).await?;
        for end_offset in [2000, 4000] {
            scenario.append_records(TOPIC, end_offset - 2000..end_offset).await?;
            sleep(EXPIRY_TIMEOUT).await;
            let start_offset = get_start_offset(scenario).await?;
            // The start is at a chunk boundary, and a chunk of 8 KiB has at most 5 batches.
            let batch_count = (end_offset - start_offset) / 10;
            assert!((BATCH_COUNT..=BATCH_COUNT + 5).contains(&batch_count), "{batch_count} remain");
            scenario.check_records(TOPIC, start_offset..end_offset).await?;
            scenario.wait_until_disks_hold_only(&[end_offset - start_offset]).await?;
        }
        Ok(())
    });
}

#[test]
fn records_inside_an_old_chunk_expire_within_15_seconds_and_never_early() {
    const RETENTION: Duration = Duration::from_secs(120);
    let mut settings = ClusterSettings::default();
    settings.node_config.segment_size_kb = Some(256);
    run_scenario_with(&settings, async |scenario| {
        scenario.set_topic_config(RETENTION_MS, RETENTION.as_millis() as i64).await?;
        let mut append_times = Vec::new();
        for record_id in 0..90 {
            let send_time = Instant::now();
            scenario.append_records(TOPIC, record_id..record_id + 1).await?;
            append_times.push(send_time..Instant::now());
            sleep(Duration::from_secs(1)).await;
        }
        assert_eq!(scenario.cluster.nodes[0].get_segment_bytes(), 0, "expected one chunk");
        // These records seal the chunk, and the restart leaves only its summary in memory.
        scenario.append_records(TOPIC, 90..1500).await?;
        sleep(Duration::from_secs(2)).await;
        scenario.restart_cluster().await?;
        assert_ne!(scenario.cluster.nodes[0].get_segment_bytes(), 0, "expected a sealed chunk");

        loop {
            let overdue_count = append_times
                .partition_point(|time| time.end.elapsed() > RETENTION + EXPIRY_TIMEOUT);
            let start_offset = get_start_offset(scenario).await? as usize;
            let expired_count =
                append_times.partition_point(|time| time.start.elapsed() >= RETENTION);
            ensure!(
                (overdue_count..=expired_count).contains(&start_offset.min(append_times.len())),
                "the start is {start_offset}, but expected {overdue_count} to {expired_count}"
            );
            if start_offset >= append_times.len() {
                return Ok(());
            }
            sleep(Duration::from_millis(500)).await;
        }
    });
}

#[test]
fn changed_retention_applies_to_the_existing_records_of_a_live_topic() {
    run_scenario(async |scenario| {
        scenario.append_records(TOPIC, 0..1000).await?;
        sleep(Duration::from_secs(60)).await;
        scenario.append_records(TOPIC, 1000..1200).await?;

        scenario.set_topic_config(RETENTION_MS, 30_000).await?;
        sleep(EXPIRY_TIMEOUT).await;
        scenario.check_records(TOPIC, 1000..1200).await?;

        // A longer retention keeps what would have expired, and restores nothing.
        scenario.set_topic_config(RETENTION_MS, -1).await?;
        scenario.wait_until_disks_hold_only(&[200]).await?;
        sleep(Duration::from_secs(60)).await;
        scenario.restart_cluster().await?;
        scenario.append_records(TOPIC, 1200..1300).await?;
        sleep(EXPIRY_TIMEOUT).await;
        scenario.check_records(TOPIC, 1000..1300).await
    });
}

/// A known issue: each leader starts its own wait of `retention.ms`.
#[test]
#[should_panic(expected = "the postdated record has not expired")]
fn record_that_a_fast_clock_has_dated_expires_while_leaders_change() {
    check_expiry_while_leaders_change(86_400_000);
}

#[test]
fn record_expires_while_leaders_change() {
    check_expiry_while_leaders_change(0);
}

fn check_expiry_while_leaders_change(clock_offset_ms: i64) {
    const RETENTION: Duration = Duration::from_secs(60);
    run_scenario(async |scenario| {
        scenario.set_topic_config(RETENTION_MS, RETENTION.as_millis() as i64).await?;
        let (_, [fast, killed]) = scenario.get_roles().await?;
        killed.host.kill_process();
        fast.host.set_clock_offset_ms(clock_offset_ms);
        sleep(Duration::from_secs(10)).await;
        scenario.append_records(TOPIC, 0..1).await?;
        fast.host.set_clock_offset_ms(0);
        killed.start_server()?;
        for _ in 0..12 {
            sleep(RETENTION / 3).await;
            let (leader, _) = scenario.get_roles().await?;
            leader.host.kill_process();
            scenario.wait_for_successor(leader).await?;
            leader.start_server()?;
        }
        scenario.cluster.wait_until_healthy().await?;
        ensure!(get_start_offset(scenario).await? == 1, "the postdated record has not expired");
        Ok(())
    });
}

#[test]
fn records_that_a_fast_clock_has_dated_expire_and_never_early() {
    const RETENTION: Duration = Duration::from_secs(60);
    // The larger count seals the chunk.
    for record_count in [1, 300] {
        run_scenario(async |scenario| {
            scenario.set_topic_config(RETENTION_MS, RETENTION.as_millis() as i64).await?;
            let (_, [fast, killed]) = scenario.get_roles().await?;
            killed.host.kill_process();
            fast.host.set_clock_offset_ms(86_400_000);
            sleep(Duration::from_secs(10)).await;
            let first_time = Instant::now();
            scenario.append_records(TOPIC, 0..record_count).await?;
            fast.host.set_clock_offset_ms(0);
            killed.start_server()?;
            sleep(RETENTION / 2).await;
            let second_time = Instant::now();
            scenario.append_records(TOPIC, record_count..record_count + 1).await?;
            loop {
                let start_offset = get_start_offset(scenario).await?;
                ensure!(start_offset == 0 || first_time.elapsed() >= RETENTION);
                if start_offset > record_count {
                    ensure!(second_time.elapsed() >= RETENTION);
                    return Ok(());
                }
                ensure!(first_time.elapsed() < 3 * RETENTION, "the start is {start_offset}");
                sleep(Duration::from_secs(1)).await;
            }
        });
    }
}
